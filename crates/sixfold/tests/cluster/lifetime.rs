//! A mount ends when it is stopped or killed, whatever it is doing, and takes no other mount with it.

use std::fs::{self, DirEntry, File};
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Advice, fadvise};
use rustix::mount::{MountFlags, UnmountFlags, mount, unmount};
use rustix::process::{Pid, PidfdFlags, Signal, kill_process, pidfd_open};
use sixfold_protocol::SET_SIZE;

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

/// A `stat` after a write has the mount notify the kernel, which waits if the file's last page is being read. With
/// the servers paused, the mount can answer that `stat` for as long as it holds the file's lock, but cannot read the page.
#[test]
fn a_mount_ends_even_while_it_waits_for_a_page_that_it_has_yet_to_read() {
    if !may_switch_user() {
        return;
    }
    for signal in [Signal::KILL, Signal::TERM] {
        let cluster = Cluster::up("--sets 1 --locking eager");
        let signal_servers = |signal| (0..SET_SIZE).for_each(|it| cluster.signal(Node::Server(it), signal));
        let mut stats = Vec::new();
        eventually("the mount is caught waiting", || {
            signal_servers(Signal::CONT);
            let name = stats.len().to_string();
            fs::write(cluster.path(1, &name), noise(1, 1 << 20)).unwrap();
            let mut file = File::options().read(true).append(true).open(cluster.path(0, &name)).unwrap();
            file.write_all(b"line").unwrap();
            signal_servers(Signal::STOP);
            fadvise(&file, 15 << 16, None, Advice::WillNeed).unwrap();
            stats.push(thread::spawn(move || drop(file.metadata())));
            is_stuck(&cluster)
        });
        let process = pidfd_open(cluster.pid(Node::Client(0)).unwrap(), PidfdFlags::empty()).unwrap();
        cluster.signal(Node::Client(0), signal);
        eventually("the calls end", || stats.iter().all(JoinHandle::is_finished));
        let has_ended =
            || poll(&mut [PollFd::new(&process, PollFlags::IN)], Some(&Timespec::default())) == Ok(1);
        eventually("all the mount's threads end", has_ended);
        signal_servers(Signal::CONT);
    }
}
