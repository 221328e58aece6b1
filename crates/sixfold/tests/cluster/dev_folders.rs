//! `sixfold dev`, and any command that root runs, obeys no folder that another user could have prepared.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, lchown, symlink};
use std::path::Path;

use crate::posix::may_switch_user;
use crate::support::{BASE_PORT, Cluster, sixfold};

const NOBODY: Option<u32> = Some(65534);

/// Demands a refusal with this complaint. A cluster that does start is stopped again.
#[track_caller]
fn assert_refused(place: &Cluster, dir: &Path, complaint: &str) {
    let line = format!("dev up --sets 1 --mounts 0 --host {} --base-port {BASE_PORT} --dir {{}}", place.host);
    let ran = sixfold(&line, &[dir]);
    sixfold("dev down --dir {}", &[dir]);
    ran.failed_with(&[complaint, "--dir"]);
}

#[test]
fn a_folder_that_others_may_write_to_is_refused_and_so_is_one_beneath_it() {
    let place = Cluster::planned();
    let open = place.dir.join("open");
    fs::create_dir(&open).unwrap();
    for (mode, dir) in [(0o777, open.join("beneath")), (0o777, open.clone()), (0o1777, open.clone())] {
        fs::set_permissions(&open, Permissions::from_mode(mode)).unwrap();
        assert_refused(&place, &dir, "other users may write to");
    }
    assert_eq!(fs::read_dir(&open).unwrap().count(), 0);
}

#[test]
fn root_refuses_another_users_folder_or_link_anywhere_on_the_way() {
    if !may_switch_user() {
        return;
    }
    let place = Cluster::planned();
    let path = |name| place.dir.join(name);
    for folder in ["theirs/server/0", "theirs/ours", "ours", "inner/server/0"] {
        fs::create_dir_all(path(folder)).unwrap();
    }
    fs::write(path("secret"), "kept").unwrap();
    symlink(path("secret"), path("theirs/server/0/pid")).unwrap();
    symlink(path("secret"), path("inner/server/0/pid")).unwrap();
    symlink("ours", path("their link")).unwrap();
    symlink("theirs/ours", path("our link")).unwrap();
    for theirs in ["theirs", "their link", "inner/server/0"] {
        lchown(path(theirs), NOBODY, NOBODY).unwrap();
    }
    for dir in ["theirs", "theirs/ours", "their link", "their link/new", "our link", "inner"] {
        assert_refused(&place, &path(dir), "is another user's");
    }
    assert_eq!(fs::read_to_string(path("secret")).unwrap(), "kept");
    assert_eq!(fs::read_dir(path("ours")).unwrap().count(), 0);
}

/// The owner of such a folder can swap the store for one whose files are links, and root would write through them.
#[test]
fn a_server_that_root_starts_by_hand_refuses_another_users_data_folder() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 0");
    cluster.dev("down").succeeded();
    let theirs = cluster.dir.join("theirs");
    fs::create_dir(&theirs).and_then(|()| lchown(&theirs, NOBODY, NOBODY)).unwrap();
    sixfold("server --id 0 --volume {} --data {}", &[&cluster.volume_file(), &theirs])
        .failed_with(&["is another user's"]);
}

/// Each command gets a sound path but for one thing, and must name that thing.
#[test]
fn no_command_of_roots_goes_by_a_path_that_another_user_controls() {
    if !may_switch_user() {
        return;
    }
    let place = Cluster::planned();
    let path = |name: &str| place.dir.join(name);
    let create = format!(
        "volume create {} --volume {{}}",
        (1..=6).map(|port| format!("{}:{port} ", place.host)).collect::<String>()
    );
    for folder in ["ours", "theirs/inner", "open", "planted"] {
        sixfold(&create, &[&path(folder).join("volume.toml")]).succeeded();
    }
    for folder in ["secret", "store/sixfold"] {
        fs::create_dir_all(path(folder)).unwrap();
    }
    for (link, target) in [("their-link", "secret"), ("our-link", "theirs/inner"), ("store/sixfold/wal", "/")]
    {
        symlink(target, path(link)).unwrap();
    }
    for theirs in ["theirs", "their-link", "store/sixfold/wal", "planted/credentials/client.pem"] {
        lchown(path(theirs), NOBODY, NOBODY).unwrap();
    }
    fs::set_permissions(path("open"), Permissions::from_mode(0o775)).unwrap();

    let ours = format!("--volume {}", path("ours/volume.toml").display());
    let (server, mount) =
        (format!("server --id 0 --format {ours} --data {{}}"), format!("mount {ours} {{}}"));
    for (line, given, culprit) in [
        (&*create, "theirs/new/volume.toml", "theirs is"),
        (&create, "their-link/volume.toml", "their-link is"),
        (&create, "missing/../theirs/volume.toml", "theirs is"),
        ("volume show --volume {}", "our-link/volume.toml", "theirs is"),
        ("credential issue more --volume {}", "open/volume.toml", "may write to"),
        ("credential revoke client --volume {}", "planted/volume.toml", "client.pem is"),
        ("status --volume {}", "theirs/inner/volume.toml", "theirs is"),
        ("status --server localhost --credential {}", "open/credentials/admin.pem", "may write to"),
        (&server, "their-link/data", "their-link is"),
        (&server, "open/data", "may write to"),
        (&server, "store", "wal is"),
        (&mount, "theirs/inner", "theirs is"),
        ("bench floor {}", "our-link", "theirs is"),
        (&mount, "our-link", "theirs is"),
        (&mount, "their-link/.", "their-link is"),
    ] {
        sixfold(line, &[&path(given)]).failed_with(&["only if no other user controls it", culprit]);
    }
    assert_eq!(fs::read_dir(path("secret")).unwrap().count(), 0);
    assert!(!path("theirs/new").exists() && !path("open/data").exists());
}
