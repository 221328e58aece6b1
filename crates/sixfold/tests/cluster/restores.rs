//! After the restore of one set of two, its servers mend the tree by themselves, and no file is lost.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::Duration;

use rustix::process::Signal;
use sixfold_cluster::Volume;
use sixfold_protocol::timing::OPEN_REF_LEASE;
use sixfold_protocol::{InodeId, SetId};

use crate::support::{Cluster, Node, PROGRAM, Ran, eventually};

/// A cluster with a directory on each of its two sets.
fn two_sets() -> (Cluster, [PathBuf; 2]) {
    two_sets_with("--mounts 1")
}

pub(crate) fn two_sets_with(flags: &str) -> (Cluster, [PathBuf; 2]) {
    let cluster = Cluster::up(&format!("--sets 2 {flags}"));
    let dirs = [0, 1].map(|set| make_dir(&cluster.path(0, ""), set));
    (cluster, dirs)
}

pub(crate) fn make_dir(parent: &Path, set: u16) -> PathBuf {
    let is_in_set = |dir: &PathBuf| {
        fs::create_dir(dir).is_ok() && InodeId(dir.metadata().unwrap().ino()).set() == SetId(set)
    };
    (0..1000).map(|count| parent.join(count.to_string())).find(is_in_set).unwrap()
}

fn back_up(cluster: &Cluster) {
    cluster.dev("down").succeeded();
    for folder in (0..12).map(|server| cluster.data(server)) {
        Ran::new(Command::new("cp").arg("-a").args([&folder, &folder.with_extension("backup")])).succeeded();
    }
    cluster.dev("up").succeeded();
}

fn restore(cluster: &Cluster, sets: &[usize]) {
    cluster.dev("down").succeeded();
    for folder in sets.iter().flat_map(|set| 6 * set..6 * set + 6).map(|server| cluster.data(server)) {
        fs::remove_dir_all(&folder).unwrap();
        fs::rename(folder.with_extension("backup"), folder).unwrap();
    }
    cluster.dev("up").succeeded();
}

#[test]
fn names_that_a_restore_brings_back_are_mended() {
    let (cluster, [new, old]) = two_sets();
    fs::create_dir(old.join("dir")).unwrap();
    ["file", "dir/file"].iter().for_each(|name| fs::write(old.join(name), "text").unwrap());
    back_up(&cluster);
    ["file", "dir"].iter().for_each(|name| fs::rename(old.join(name), new.join(name)).unwrap());
    restore(&cluster, &[1]);

    cluster.tool("heal --wait 60").succeeded();
    cluster.tool("fsck").succeeded();
    assert!(!old.join("file").exists());
    assert_eq!(new.join("file").metadata().unwrap().nlink(), 1);
    assert_eq!([old, new].iter().filter(|dir| dir.join("dir/file").exists()).count(), 1);
}

#[test]
fn a_link_that_a_restore_leaves_uncounted_keeps_its_file() {
    let (cluster, [here, there]) = two_sets();
    fs::write(here.join("file"), "text").unwrap();
    back_up(&cluster);
    fs::hard_link(here.join("file"), there.join("link")).unwrap();
    restore(&cluster, &[0]);
    fs::remove_file(there.join("link")).unwrap();
    assert_eq!(here.join("file").metadata().unwrap().nlink(), 1);
}

#[test]
fn sets_that_go_back_together_need_no_repair() {
    let (cluster, [here, there]) = two_sets();
    fs::write(here.join("file"), "text").unwrap();
    back_up(&cluster);
    fs::rename(here.join("file"), there.join("file")).unwrap();
    restore(&cluster, &[0, 1]);
    cluster.tool("fsck").succeeded();
    fs::rename(here.join("file"), there.join("file")).unwrap();
    fs::remove_file(there.join("file")).unwrap();
}

#[test]
fn a_directory_that_a_restore_has_taken_may_have_been_private_and_one_that_was_deleted_hides_nothing() {
    let (cluster, [here, there]) = two_sets();
    let (deal, deleted) = (make_dir(&there, 0), make_dir(&there, 0));
    let staging = make_dir(&deleted, 1);
    let shot = make_dir(&staging, 1);
    back_up(&cluster);
    let vault = make_dir(&here, 1);
    fs::set_permissions(&vault, PermissionsExt::from_mode(0o700)).unwrap();
    fs::rename(&deal, make_dir(&vault, 0).join("deal")).unwrap();
    fs::rename(shot, here.join("shot")).unwrap();
    fs::remove_dir_all(deleted).unwrap();
    restore(&cluster, &[1]);
    cluster.tool("heal --wait 60").succeeded();
    assert_eq!((deal.exists(), here.join("shot").exists()), (false, true));
    cluster.tool("fsck").failed_with(&["dangling-name", "fsck --repair", "Problems: 1."]);
    cluster.tool("fsck --repair").succeeded();
    assert_eq!((deal.exists(), here.join("shot").exists()), (false, true));
}

#[test]
fn a_set_removes_names_while_another_that_was_mended_is_down() {
    let (cluster, [here, there]) = two_sets();
    fs::write(there.join("file"), "text").unwrap();
    fs::write(here.join("spare"), "").unwrap();
    back_up(&cluster);
    fs::hard_link(there.join("file"), here.join("link")).unwrap();
    restore(&cluster, &[1]);
    cluster.tool("heal --wait 60").succeeded();
    cluster.kill((6..12).map(Node::Server));
    fs::remove_file(here.join("spare")).unwrap();
}

#[test]
fn a_set_that_starts_alone_says_why_it_takes_no_change() {
    let (cluster, [here, _]) = two_sets();
    fs::write(here.join("file"), "text").unwrap();
    (6..12).for_each(|server| cluster.pause(Node::Server(server)));
    cluster.kill((0..6).map(Node::Server));
    cluster.dev("start --servers").succeeded();
    eventually("the set serves data", || fs::read(here.join("file")).is_ok_and(|it| it == b"text"));
    assert_eq!(fs::write(here.join("file"), "more").unwrap_err().kind(), ErrorKind::ReadOnlyFilesystem);
    assert_eq!(fs::remove_file(here.join("file")).unwrap_err().kind(), ErrorKind::ReadOnlyFilesystem);
    cluster.tool("status").failed_with(&[
        "set 0: unsure",
        "see that the servers of set 1 are up",
        "--admit 0",
    ]);
    cluster.tool("heal --admit 0").failed_with(&["destroys the moved file", "--force"]);
    assert_eq!(fs::read(here.join("file")).unwrap(), b"text");
    (6..12).for_each(|server| cluster.signal(Node::Server(server), Signal::CONT));
    cluster.tool("heal --wait 60").succeeded();
    fs::remove_file(here.join("file")).unwrap();
}

#[test]
fn a_mount_that_has_slept_through_a_backup_and_its_restore_removes_no_old_name() {
    let (cluster, [here, there]) = two_sets_with("--mounts 2");
    let on_mount_1 = |dir: &PathBuf| cluster.path(1, dir.file_name().unwrap().to_str().unwrap());
    let with_set_1_stopped = |change: &dyn Fn(PathBuf)| {
        cluster.kill((6..12).map(Node::Server));
        (6..12).for_each(|server| change(cluster.data(server)));
        cluster.dev("start --servers").succeeded();
    };
    fs::write(there.join("file"), "text").unwrap();
    cluster.pause(Node::Client(0));
    std::thread::sleep(OPEN_REF_LEASE);
    with_set_1_stopped(&|folder| {
        Ran::new(Command::new("cp").arg("-a").args([&folder, &folder.with_extension("backup")])).succeeded();
    });
    cluster.crash_and_remount(1);
    fs::rename(on_mount_1(&there).join("file"), on_mount_1(&here).join("file")).unwrap();
    with_set_1_stopped(&|folder| {
        fs::remove_dir_all(&folder).unwrap();
        fs::rename(folder.with_extension("backup"), folder).unwrap();
    });
    cluster.signal(Node::Client(0), Signal::CONT);
    eventually("the old name is gone", || {
        fs::remove_file(there.join("file")).expect_err("it was removed").kind() == ErrorKind::NotFound
    });
    assert_eq!(fs::read_to_string(here.join("file")).unwrap(), "text");
}

#[test]
fn a_server_whose_data_is_restored_still_knows_of_a_set_that_was_added_since() {
    let cluster = Cluster::up("--sets 1 --mounts 0");
    let (own_file, kept) = (cluster.dir.join("etc/volume.toml"), cluster.data(0).join("sixfold-volume.toml"));
    Ran::new(Command::new("install").args(["-D", "-m", "644"]).args([&cluster.volume_file(), &own_file]))
        .succeeded();
    let absent = Vec::from_iter((1..=6).map(|port| format!("{}:{port}", cluster.host)));
    cluster.tool(&format!("volume add-set {}", absent.join(" "))).succeeded();
    // It first hears from its peers, and then starts alone, on a folder that has no description.
    for stopped in [0..1, 1..6] {
        cluster.kill(stopped.map(Node::Server));
        _ = fs::remove_file(&kept);
        let _server = Installed::start(&cluster, 0, &own_file);
        eventually("the server knows both sets", || {
            Volume::load(&kept).is_ok_and(|volume| volume.sets() == 2)
        });
    }
}

/// A server that is started as on a machine of its own.
struct Installed(Child);

impl Installed {
    fn start(cluster: &Cluster, server: usize, volume_file: &Path) -> Self {
        let mut command = Command::new(PROGRAM);
        command.args(["server", "--volume"]).arg(volume_file).arg("--data").arg(cluster.data(server));
        Self(
            command.arg("--credential").arg(cluster.credential(&format!("server-{server}"))).spawn().unwrap(),
        )
    }
}

impl Drop for Installed {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn a_restored_set_serves_nobody_while_the_other_is_down_although_one_that_has_lost_power_does() {
    let (cluster, [old, new]) = two_sets();
    let start =
        || Vec::from_iter((0..6).map(|server| Installed::start(&cluster, server, &cluster.volume_file())));
    let await_condition = |condition: &str| {
        eventually(condition, || {
            String::from_utf8_lossy(&cluster.tool("status").output.stdout).contains(condition)
        });
    };
    fs::write(old.join("out"), "frame 1").unwrap();
    cluster.kill((0..6).map(Node::Server));
    for folder in (0..6).map(|server| cluster.data(server)) {
        Ran::new(Command::new("cp").arg("-a").args([&folder, &folder.with_extension("backup")])).succeeded();
    }
    let servers = start();
    cluster.tool("heal --wait 120").succeeded();
    fs::rename(old.join("out"), new.join("frame")).unwrap();
    // By then each server has noted a generation of this run.
    std::thread::sleep(Duration::from_secs(6));
    cluster.kill((6..12).map(Node::Server));
    drop(servers);
    let servers = start();
    await_condition("set 0: unsure");
    cluster.tool("heal --admit 0 --force").succeeded();
    eventually("the set takes a file", || fs::write(old.join("draft"), "frame 2").is_ok());
    fs::rename(old.join("draft"), old.join("done")).unwrap();
    fs::remove_file(old.join("done")).unwrap();
    drop(servers);
    for folder in (0..6).map(|server| cluster.data(server)) {
        fs::remove_dir_all(&folder).unwrap();
        fs::rename(folder.with_extension("backup"), folder).unwrap();
    }
    let _servers = start();
    await_condition("set 0: mending");
    cluster.tool("heal --admit 0 --force").failed_with(&["nothing has been changed"]);
}

#[test]
#[ignore = "known issue: mount-brings-a-set-back"]
fn a_volume_goes_back_to_before_a_set_was_added_although_a_mount_runs_on() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let first = fs::read(cluster.volume_file()).unwrap();
    let absent = Vec::from_iter((1..=6).map(|port| format!("{}:{port}", cluster.host)));
    cluster.tool(&format!("volume add-set {}", absent.join(" "))).succeeded();
    eventually("the mount has heard", || cluster.log(Node::Client(0)).contains("the volume has changed"));
    cluster.kill((0..6).map(Node::Server));
    let kept = |server| cluster.data(server).join("sixfold-volume.toml");
    (0..6).for_each(|server| fs::write(kept(server), &first).unwrap());
    fs::write(cluster.volume_file(), &first).unwrap();
    cluster.dev("start --servers").succeeded();
    eventually("the mount writes", || fs::write(cluster.path(0, "file"), "text").is_ok());
    assert!((0..6).all(|server| Volume::load(&kept(server)).unwrap().sets() == 1), "the set is back");
}

#[test]
#[ignore = "known issue: locked-set-stops-others"]
fn a_mount_writes_to_a_sound_set_while_that_of_its_file_lock_is_down() {
    let (cluster, [here, there]) = two_sets();
    let locked = fs::File::create(there.join("locked")).unwrap();
    locked.lock().unwrap();
    cluster.kill((6..12).map(Node::Server));
    std::thread::sleep(OPEN_REF_LEASE);
    let written = fs::write(here.join("file"), "text");
    cluster.dev("start --servers").succeeded();
    written.expect("the sound set is refused");
}
