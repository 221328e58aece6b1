//! A mount of the type `fuseblk` leaves no loop device behind, and no process waiting for its last request.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;

use rustix::fs::{major, minor, syncfs};
use rustix::mount::{UnmountFlags, unmount};
use rustix::process::{Pid, PidfdFlags, Signal, kill_process, pidfd_open};

use crate::lifetime::{
    children, ends_within, mount_command, start_mount, stop_mount, threads_named, with_requests_unread,
};
use crate::support::{Cluster, Node, PROGRAM, Ran, eventually};

/// Gives a test of whether the mount's loop device has been detached since. A mount of the type `fuse` has none.
fn watch_device(top: &Path) -> impl Fn() -> bool + use<> {
    let device = top.metadata().unwrap().dev();
    let path = format!("/sys/dev/block/{}:{}/diskseq", major(device), minor(device));
    let attachment = fs::read(&path).ok();
    move || attachment.is_none() || fs::read(&path).ok() != attachment
}

#[test]
fn a_paused_mount_holds_up_neither_its_unmount_nor_the_sync_of_another_file_system() {
    let cluster = Cluster::up("--sets 1 --mounts 3");
    for (mount, flags) in [UnmountFlags::empty(), UnmountFlags::DETACH].into_iter().enumerate() {
        let (top, other) = (cluster.path(mount, ""), File::open(cluster.path(2, "")).unwrap());
        let is_detached = watch_device(&top);
        cluster.pause(Node::Client(mount));
        let calls = thread::spawn(move || syncfs(other).and_then(|()| unmount(top, flags)));
        eventually("the calls return", || calls.is_finished());
        calls.join().unwrap().unwrap();
        cluster.signal(Node::Client(mount), Signal::CONT);
        eventually("the mount ends", || cluster.pid(Node::Client(mount)).is_none());
        eventually("its loop device is detached", &is_detached);
    }
}

#[test]
fn the_loop_device_of_a_killed_mount_goes_when_that_is_replaced() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let is_detached = watch_device(&cluster.path(0, ""));
    cluster.crash_and_remount(0);
    eventually("the loop device is detached", is_detached);
}

/// As when a container is killed.
#[test]
fn a_mount_ends_when_it_is_killed_with_its_keeper_as_the_last_of_its_namespace() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let (at, mut command) = (cluster.dir.join("apart"), Command::new("unshare"));
    let mut mount =
        start_mount(command.args(["--mount", PROGRAM]).args(mount_command(&cluster, &at).get_args()));
    let pid = Pid::from_child(&mount);
    let is_detached = watch_device(format!("/proc/{}/root{}", mount.id(), at.display()).as_ref());
    let [keeper] = children(pid)[..] else { panic!("the mount has no child but its fd keeper") };
    for (process, signal) in [(pid, Signal::STOP), (keeper, Signal::KILL), (pid, Signal::KILL)] {
        kill_process(process, signal).unwrap();
    }
    eventually("the mount ends", || mount.try_wait().unwrap().is_some());
    eventually("its loop device is detached", is_detached);
}

/// As when a container ends just after `umount -l`.
#[test]
fn a_mount_ends_when_it_is_killed_with_its_keeper_while_its_pin_awaits_the_last_answer() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let (top, mount) = (cluster.path(0, ""), cluster.pid(Node::Client(0)).unwrap());
    let device = top.metadata().unwrap().dev();
    if major(device) == 0 {
        return;
    }
    let (process, is_detached) = (pidfd_open(mount, PidfdFlags::empty()).unwrap(), watch_device(&top));
    let [keeper] = children(mount)[..] else { panic!("the mount has no child but its fd keeper") };
    let abort = format!("/proc/{}/fd", keeper.as_raw_nonzero());
    let is_abort = |link: &PathBuf| link.read_link().is_ok_and(|it| it.ends_with("abort"));
    let abort = fs::read_dir(abort).unwrap().flatten().map(|it| it.path()).find(is_abort).unwrap();
    let mut abort = File::options().write(true).open(abort).unwrap();
    with_requests_unread(&cluster, || {
        unmount(&top, UnmountFlags::DETACH).unwrap();
        let waits = |thread: &PathBuf| {
            fs::read_to_string(thread.join("stack")).is_ok_and(|stack| stack.contains("fuse_conn_destroy"))
        };
        eventually("the pin waits", || threads_named(mount, "pin").iter().any(waits));
        _ = [keeper, mount].map(|it| kill_process(it, Signal::KILL));
    });
    let has_ended = ends_within(&process, 10);
    // A pin that hangs would hold up every `sync` on this machine.
    _ = abort.write(b"1");
    assert!(has_ended, "the mount has waited for itself");
    eventually("its loop device is detached", is_detached);
}

#[test]
fn a_mount_needs_only_the_control_device_and_says_so_if_that_is_missing() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let needs_one = major(cluster.path(0, "").metadata().unwrap().dev()) != 0;
    let in_container = |devices: &str| {
        let script = format!(
            "cd $0; mkdir -p dev; mount -t tmpfs none dev; cp -a /dev/{{null,{devices}}} dev
            mkdir dev/shm; mount --rbind /dev/shm dev/shm; mount --rbind dev /dev; exec \"$@\""
        );
        let mut command = Command::new("unshare");
        command.args(["--mount", "bash", "-ec", &script]).arg(&cluster.dir).arg(PROGRAM);
        command.args(mount_command(&cluster, &cluster.dir.join("apart")).get_args());
        command
    };
    stop_mount(&mut start_mount(&mut in_container("fuse,loop-control")));
    if needs_one {
        Ran::new(&mut in_container("fuse")).failed_with(&["loop device", "--device /dev/loop-control"]);
    }
}
