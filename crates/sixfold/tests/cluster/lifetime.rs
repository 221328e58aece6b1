//! A mount ends when it is stopped or killed, whatever it is doing, and takes no other mount with it.

use std::fs::{self, DirEntry, File};
use std::io::{BufRead, BufReader, Write};
use std::num::NonZero;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Advice, fadvise};
use rustix::mount::{MountFlags, UnmountFlags, mount, unmount};
use rustix::process::{Pid, PidfdFlags, Signal, kill_process, pidfd_open};
use sixfold_protocol::SET_SIZE;
use sixfold_protocol::timing::FORWARD_OVER_AFTER;

use crate::posix::may_switch_user;
use crate::support::{Cluster, Node, PROGRAM, eventually, noise};

fn mount_again(cluster: &Cluster, at: &Path) -> Child {
    let mut command = Command::new(PROGRAM);
    command.args(["mount", "--volume"]).arg(cluster.volume_file()).arg(at);
    let mut process = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    BufReader::new(process.stdout.take().unwrap()).read_line(&mut String::new()).unwrap();
    process
}

fn stop(cluster: &Cluster, mount: usize) {
    cluster.signal(Node::Client(mount), Signal::TERM);
    eventually("the mount's process ends", || cluster.pid(Node::Client(mount)).is_none());
}

#[test]
fn stopping_a_mount_that_was_taken_off_spares_its_successor() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    let _open = File::create(cluster.path(0, "frame")).unwrap();
    unmount(cluster.path(0, ""), UnmountFlags::DETACH).unwrap();
    let mut successor = mount_again(&cluster, &cluster.path(0, ""));
    stop(&cluster, 0);
    fs::write(cluster.path(0, "result"), "saved").unwrap();
    kill_process(Pid::from_child(&successor), Signal::TERM).unwrap();
    assert!(successor.wait().unwrap().success());
    assert_eq!(fs::read_to_string(cluster.path(1, "result")).unwrap(), "saved");
}

#[test]
fn stopping_a_mount_spares_another_that_covers_it() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --mounts 1");
    mount("tmpfs", cluster.path(0, ""), "tmpfs", MountFlags::empty(), None).unwrap();
    fs::write(cluster.path(0, "scratch"), "kept").unwrap();
    stop(&cluster, 0);
    assert_eq!(fs::read_to_string(cluster.path(0, "scratch")).unwrap(), "kept");
    unmount(cluster.path(0, ""), UnmountFlags::DETACH).unwrap();
}

/// Whether the mount stays in a notification to the kernel.
fn is_stuck(cluster: &Cluster) -> bool {
    let threads = format!("/proc/{}/task", cluster.pid(Node::Client(0)).unwrap().as_raw_nonzero());
    let waits = |thread: DirEntry| {
        fs::read_to_string(thread.path().join("stat")).is_ok_and(|it| it.contains("notifier) D "))
    };
    (0..3).all(|_| {
        thread::sleep(Duration::from_millis(50));
        fs::read_dir(&threads).unwrap().flatten().any(waits)
    })
}

fn signal_servers(cluster: &Cluster, signal: Signal) {
    (0..SET_SIZE).for_each(|server| cluster.signal(Node::Server(server), signal));
}

/// A `stat` after a write has the mount notify the kernel, which waits if the file's last page is being read. With
/// the servers paused, the mount can answer that `stat` for as long as it holds the file's lock, but cannot read the page.
///
/// That read comes after `reads_ahead` others. Leaves the servers paused, and returns the threads that are in those calls.
fn catch_mount_waiting(cluster: &Cluster, reads_ahead: u64) -> Vec<JoinHandle<()>> {
    let mut stats = Vec::new();
    eventually("the mount is caught waiting", || {
        signal_servers(cluster, Signal::CONT);
        let name = stats.len().to_string();
        fs::write(cluster.path(1, &name), noise(1, 1 << 20)).unwrap();
        fs::write(cluster.path(1, "other"), noise(2, 1 << 20)).unwrap();
        let other = File::open(cluster.path(0, "other")).unwrap();
        // With a descriptor that could map the file for writing, the write itself would raise the kernel's size.
        let file = File::open(cluster.path(0, &name)).unwrap();
        File::options().append(true).open(cluster.path(0, &name)).unwrap().write_all(b"line").unwrap();
        signal_servers(cluster, Signal::STOP);
        for read in 0..reads_ahead {
            fadvise(&other, read << 13, NonZero::new(1), Advice::WillNeed).unwrap();
        }
        let last = file.try_clone().unwrap();
        stats.push(thread::spawn(move || _ = fadvise(last, 15 << 16, None, Advice::WillNeed)));
        thread::sleep(Duration::from_millis(20));
        stats.push(thread::spawn(move || drop((file.metadata(), other))));
        is_stuck(cluster)
    });
    stats
}

/// Whether all the threads of a process end within so many seconds.
fn ends_within(process: &OwnedFd, seconds: i64) -> bool {
    poll(&mut [PollFd::new(process, PollFlags::IN)], Some(&Timespec { tv_sec: seconds, tv_nsec: 0 })) == Ok(1)
}

#[test]
fn a_mount_ends_even_while_it_waits_for_a_page_that_it_has_yet_to_read() {
    if !may_switch_user() {
        return;
    }
    for signal in [Signal::KILL, Signal::TERM] {
        let cluster = Cluster::up("--sets 1 --locking eager");
        let stats = catch_mount_waiting(&cluster, 0);
        let process = pidfd_open(cluster.pid(Node::Client(0)).unwrap(), PidfdFlags::empty()).unwrap();
        cluster.signal(Node::Client(0), signal);
        eventually("the calls end", || stats.iter().all(JoinHandle::is_finished));
        eventually("all the mount's threads end", || ends_within(&process, 0));
        signal_servers(&cluster, Signal::CONT);
    }
}

fn children(parent: Pid) -> Vec<Pid> {
    let line = format!("\nPPid:\t{}\n", parent.as_raw_nonzero());
    let child = |process: DirEntry| {
        fs::read_to_string(process.path().join("status")).ok().filter(|status| status.contains(&line))?;
        Pid::from_raw(process.file_name().to_str()?.parse().ok()?)
    };
    fs::read_dir("/proc").unwrap().flatten().filter_map(child).collect()
}

/// The kill of a control group, or the end of a container, spares no process.
fn kill_with_fd_keeper(reads_ahead: u64) {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1 --locking eager");
    let mount = cluster.pid(Node::Client(0)).unwrap();
    let process = pidfd_open(mount, PidfdFlags::empty()).unwrap();
    let [keeper] = children(mount)[..] else { panic!("the mount has no child but its fd keeper") };
    catch_mount_waiting(&cluster, reads_ahead);
    _ = [keeper, mount].map(|it| kill_process(it, Signal::KILL));
    let has_ended = ends_within(&process, 10);

    // This aborts the connection, which frees the mount's last thread and its callers.
    _ = unmount(cluster.path(0, ""), UnmountFlags::FORCE | UnmountFlags::DETACH);
    signal_servers(&cluster, Signal::CONT);
    eventually("`umount -f` ends the mount", || ends_within(&process, 0));
    assert!(has_ended, "a mount that was killed together with its fd keeper hung until `umount -f`");
}

#[test]
fn a_mount_ends_even_if_its_fd_keeper_is_killed_with_it() {
    kill_with_fd_keeper(0);
}

/// By default the kernel would hold a read back while 16 others are under way, and the mount would die without seeing it.
#[test]
fn a_mount_that_is_killed_with_its_fd_keeper_waits_for_no_read_that_it_never_saw() {
    kill_with_fd_keeper(16);
}

/// The servers are paused, so the write is sent, unanswered, and able to land.
#[test]
#[ignore = "known issue: killed-keeper"]
fn a_call_on_a_mount_that_is_killed_with_its_fd_keeper_fails_only_once_it_can_no_longer_take_effect() {
    let cluster = Cluster::up("--sets 1");
    let mount = cluster.pid(Node::Client(0)).unwrap();
    let [keeper] = children(mount)[..] else { panic!("the mount has no child but its fd keeper") };
    let mut log = File::create(cluster.path(0, "log")).unwrap();
    signal_servers(&cluster, Signal::STOP);
    let writer = thread::spawn(move || log.write_all(b"line").map_err(|_| Instant::now()));
    thread::sleep(Duration::from_millis(200));
    let killed_at = Instant::now();
    _ = [keeper, mount].map(|it| kill_process(it, Signal::KILL));
    let failed_at = writer.join().unwrap().unwrap_err();
    signal_servers(&cluster, Signal::CONT);
    assert!(failed_at - killed_at >= FORWARD_OVER_AFTER, "a write has failed while it could still land");
}
