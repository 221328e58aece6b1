//! File handles, and the guide to Samba and NFS-Ganesha.

use std::ffi::CString;
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;
use std::thread;

use rustix::process::Signal;

use crate::posix::extra_mount::ExtraMount;
use crate::posix::may_switch_user;
use crate::support::{Cluster, Node, PROGRAM, Ran, eventually, unshare};

/// A `struct file_handle`, with room for its bytes.
pub(crate) struct Handle([u32; 16]);

impl Handle {
    pub(crate) fn of(path: &Path) -> Self {
        let (mut words, path) = ([0; 16], CString::new(path.as_os_str().as_bytes()).unwrap());
        words[0] = 56;
        // SAFETY: the buffer has the room that its first word states.
        let result = unsafe {
            libc::syscall(libc::SYS_name_to_handle_at, libc::AT_FDCWD, path.as_ptr(), &mut words, &mut 0, 0)
        };
        assert_eq!(result, 0, "{}", io::Error::last_os_error());
        Self(words)
    }

    pub(crate) fn open(&self, mount: &Path) -> Result<File, Option<i32>> {
        self.open_beside(&File::open(mount).unwrap(), libc::O_RDONLY)
    }

    pub(crate) fn open_beside(&self, mount: &File, flags: i32) -> Result<File, Option<i32>> {
        // SAFETY: the kernel has filled the buffer, and nothing else owns a descriptor that it gives.
        match unsafe { libc::syscall(libc::SYS_open_by_handle_at, mount.as_raw_fd(), &self.0, flags) } {
            -1 => Err(io::Error::last_os_error().raw_os_error()),
            // SAFETY: as above.
            opened => Ok(unsafe { File::from_raw_fd(opened as i32) }),
        }
    }

    pub(crate) fn read(&self, mount: &Path) -> Result<String, Option<i32>> {
        self.open(mount).map(|file| io::read_to_string(file).unwrap())
    }
}

#[test]
fn a_file_handle_outlives_a_move_and_a_remount_and_ends_with_its_file() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 2 --mounts 2");
    let at = |name| cluster.path(0, name);
    fs::create_dir_all(at("show/old/shot")).unwrap();
    fs::create_dir(at("show/new")).unwrap();
    ["show/old/shot/plate", "secret", "doomed"].into_iter().for_each(|it| fs::write(at(it), it).unwrap());
    let [shot, plate, secret, doomed] =
        ["show/old/shot", "show/old/shot/plate", "secret", "doomed"].map(|name| Handle::of(&at(name)));
    fs::rename(at("show/old/shot"), at("show/new/shot")).unwrap();
    fs::remove_file(at("doomed")).unwrap();
    cluster.crash_and_remount(0);

    for mount in [0, 1].map(|index| cluster.path(index, "")) {
        assert_eq!(plate.read(&mount).as_deref(), Ok("show/old/shot/plate"));
        assert_eq!(doomed.read(&mount), Err(Some(libc::ESTALE)));
        let dir = shot.open(&mount).unwrap();
        let through = Path::new("/proc/self/fd").join(dir.as_raw_fd().to_string());
        assert_eq!(through.canonicalize().unwrap(), mount.join("show/new/shot").canonicalize().unwrap());
        assert_eq!(
            through.join("plate").metadata().unwrap().ino(),
            plate.open(&mount).unwrap().metadata().unwrap().ino()
        );
    }
    let open = plate.open(&cluster.path(1, "")).unwrap();
    fs::write(at("show/new/shot/plate"), "a longer text than before").unwrap();
    assert_eq!(io::read_to_string(open).unwrap(), "a longer text than before");

    // A handle leads out of no subfolder, and takes no squashed root past a directory.
    for (option, opens) in [("--subfolder=/show", true), ("--root-squash", false)] {
        cluster.signal(Node::Client(1), Signal::TERM);
        eventually("the mount ends", || cluster.pid(Node::Client(1)).is_none());
        let (mut command, mount) = (Command::new(PROGRAM), cluster.dir.join("mnt/1"));
        cluster.start(
            Node::Client(1),
            command.args(["mount", option, "--volume"]).arg(cluster.volume_file()).arg(&mount),
        );
        assert_eq!([shot.open(&mount).is_ok(), plate.open(&mount).is_ok()], [opens; 2]);
        assert_eq!(secret.read(&mount), Err(Some(libc::ESTALE)));
    }
}

#[test]
fn an_outage_does_not_make_a_handle_stale() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 2");
    fs::write(cluster.path(0, "plate"), "text").unwrap();
    let (plate, mount) = (Handle::of(&cluster.path(0, "plate")), File::open(cluster.path(1, "")).unwrap());
    cluster.kill((0..3).map(Node::Server));
    assert_eq!(plate.open_beside(&mount, libc::O_RDONLY).err(), Some(Some(libc::ENOMEM)));
}

const GUIDE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/gateways.md");

/// It still needs the gateway's mount and another.
fn gateway(section: &str) -> Command {
    let mut command = unshare("--net --mount --pid --fork --kill-child --mount-proc bash -x");
    command.args([concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/gateways.sh"), GUIDE, section]);
    command
}

fn follow_the_guide(section: &str) {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 2 --hard");
    fs::write(cluster.path(0, "notes"), "first\n").unwrap();
    cluster.tool("snapshot create auto-2027-01-10T090000Z").succeeded();
    Ran::new(gateway(section).args([0, 1].map(|mount| cluster.path(mount, "")))).succeeded();
    cluster.tool("fsck").succeeded();
}

#[test]
fn samba_keeps_windows_permissions_and_shows_previous_versions() {
    follow_the_guide("Samba");
}

#[test]
fn an_nfs_client_carries_on_when_its_gateway_comes_back_on_another_mount() {
    follow_the_guide("NFS");
}

/// The words of the guide's first line that has both `before` and `after`, between those.
fn in_the_guide(before: &str, after: &str) -> String {
    let guide = fs::read_to_string(GUIDE).unwrap();
    guide.lines().find_map(|line| Some(line.split_once(before)?.1.split_once(after)?.0)).unwrap().into()
}

fn mount_by_the_guide(cluster: &Cluster, more: &[&str]) -> ExtraMount {
    let options = in_the_guide("OPTIONS=", " --server");
    ExtraMount::start(cluster, &Vec::from_iter(options.split(' ').chain(more.iter().copied())))
}

/// Runs a function of `gateways/cases.py` on a gateway. The `other` machine is the cluster's first mount.
fn run_case(cluster: &Cluster, mount: &Path, section: &str, case: &str) -> Ran {
    Ran::new(gateway(section).arg(mount).arg(cluster.path(0, "")).arg(case).env("SIXFOLD", PROGRAM))
}

fn try_case(section: &str, case: &str) {
    if may_switch_user() {
        let cluster = Cluster::in_memory("--sets 1 --mounts 1");
        run_case(&cluster, &mount_by_the_guide(&cluster, &[]).path, section, case).succeeded();
    }
}

/// The case finds the same files in `live`, in `sealed` and in a snapshot.
fn try_nfs_with_a_snapshot(name: &str, is_gateway: bool) {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::in_memory("--sets 1 --mounts 1");
    let mount = if is_gateway { mount_by_the_guide(&cluster, &[]) } else { ExtraMount::start(&cluster, &[]) };
    let script = "mkdir live live/closed; cd live; echo text | tee open denied read-only closed/file; chmod 666 open denied read-only
        setfacl -m user:2002:- denied closed; setfacl -m user:2002:r read-only; chown 2001:2001 *; cp -a ../live ../sealed; $0 seal ../sealed";
    Ran::new(Command::new("bash").args(["-ec", script, PROGRAM]).current_dir(cluster.path(0, "")))
        .succeeded();
    cluster.tool("snapshot create noon").succeeded();
    run_case(&cluster, &mount.path, "NFS", name).succeeded();
}

#[test]
fn nfs_gives_nobody_what_an_access_list_denies() {
    try_nfs_with_a_snapshot("nfs_obeys_lists", true);
}

#[test]
fn nfs_fails_closed_on_a_mount_that_is_no_gateways() {
    try_nfs_with_a_snapshot("nfs_refuses_lists", false);
}

#[test]
fn nfs_grants_shared_locks_in_sealed_trees_and_snapshots() {
    try_nfs_with_a_snapshot("nfs_locks_immutable_files", false);
}

#[test]
fn a_gateway_that_has_been_shut_out_carries_out_no_old_call() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::in_memory("--sets 1 --mounts 1");
    cluster.tool("credential issue gateway1").succeeded();
    let old =
        mount_by_the_guide(&cluster, &["--credential", cluster.credential("gateway1").to_str().unwrap()]);
    old.signal(Signal::STOP);
    eventually("the mount has stopped", || old.is_stopped());
    let mut write =
        Command::new("sh").args(["-c", r#"echo older >"$0""#]).arg(old.path.join("file")).spawn().unwrap();
    let fenced = cluster.tool(&in_the_guide("sixfold ", " && sleep"));
    let saved = fs::write(cluster.path(0, "file"), "newer");
    old.signal(Signal::CONT);
    assert!(!write.wait().unwrap().success());
    fenced.succeeded();
    saved.unwrap();
    assert_eq!(fs::read_to_string(cluster.path(0, "file")).unwrap(), "newer");
}

#[test]
fn an_nfs_client_cannot_reclaim_a_lock_after_a_restart() {
    try_case("NFS", "nfs_reclaims_no_lock");
}

#[test]
fn nfs_saves_each_write_and_has_a_verifier_of_its_own() {
    try_case("NFS", "nfs_saves_writes");
}

#[test]
fn ganesha_lets_go_of_files_and_of_a_moved_folders_parent() {
    try_case("NFS", "nfs_lets_go");
}

#[test]
fn a_rename_through_samba_replaces_no_file_that_has_just_been_made() {
    try_case("Samba", "samba_renames");
}

#[test]
fn a_second_samba_gateway_knows_the_owners_and_a_show_folder_is_shared() {
    try_case("Samba", "samba_shares");
}

#[test]
fn samba_lists_the_present_mtime_of_an_open_file() {
    try_case("Samba", "samba_lists_mtime");
}

#[test]
#[ignore = "known issue: nfs-parent-is-stale"]
fn nfs_finds_the_new_parent_of_a_folder_at_once() {
    try_case("NFS", "nfs_parent");
}

#[test]
#[ignore = "known issue: nfs-listing-fails"]
fn nfs_lists_a_folder_in_which_names_come_and_go() {
    try_case("NFS", "nfs_listing");
}

#[test]
#[ignore = "known issue: nfs-ignores-grants"]
fn nfs_lets_in_whom_an_access_list_names() {
    try_case("NFS", "nfs_grants");
}

#[test]
#[ignore = "known issue: nfs-shared-lock-refused"]
fn nfs_grants_a_shared_lock_on_a_read_only_mount() {
    try_case("NFS", "nfs_read_only_lock");
}

#[test]
#[ignore = "known issue: samba-shows-old-mtime"]
fn samba_tells_the_present_mtime_of_an_open_file() {
    try_case("Samba", "samba_tells_mtime");
}

#[test]
#[ignore = "known issue: share-modes-are-local"]
fn an_exclusive_open_through_samba_binds_another_gateway() {
    try_case("Samba", "samba_share_modes");
}

#[test]
#[ignore = "known issue: samba-acts-on-the-name"]
fn samba_deletes_the_folder_that_is_open_and_not_its_successor() {
    try_case("Samba", "samba_deletes_a_folder");
}

#[test]
fn samba_deletes_the_file_that_is_open_and_not_its_successor() {
    try_case("Samba", "samba_deletes");
}

#[test]
#[ignore = "known issue: samba-misses-a-replaced-name"]
fn samba_opens_a_name_that_is_being_replaced() {
    try_case("Samba", "samba_opens");
}

/// The case holds a lock on `lock`, and makes `ready`. The gateway is then paused until the other machine has the lock.
#[test]
#[ignore = "known issue: samba-listing-ends-early"]
fn a_listing_through_samba_is_whole_or_fails_when_a_lock_is_lost() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::in_memory("--sets 1 --mounts 1");
    let (mount, lock) = (mount_by_the_guide(&cluster, &[]), File::create(cluster.path(0, "lock")).unwrap());
    thread::scope(|scope| {
        let ran = scope.spawn(|| run_case(&cluster, &mount.path, "Samba", "samba_listing"));
        while !ran.is_finished() && !cluster.path(0, "ready").exists() {
            thread::sleep(std::time::Duration::from_millis(100));
        }
        mount.signal(Signal::STOP);
        let taken = rustix::fs::fcntl_lock(&lock, rustix::fs::FlockOperation::LockExclusive);
        mount.signal(Signal::CONT);
        taken.unwrap();
        ran.join().unwrap().succeeded();
    });
}

#[test]
#[ignore = "known issue: gateway-handles-go-stale"]
fn the_handle_of_a_file_in_a_snapshot_opens_on_another_mount() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 2");
    fs::write(cluster.path(0, "file"), "text").unwrap();
    cluster.tool("snapshot create noon").succeeded();
    let read = Handle::of(&cluster.path(0, ".snapshots/noon/file")).read(&cluster.path(1, ""));
    assert_ne!(read, Err(Some(libc::ESTALE)), "the handle is stale");
    assert_eq!(read.as_deref(), Ok("text"));
}
