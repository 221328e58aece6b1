//! An open file outlives its last name, and no longer than it must.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use rustix::fs::{Mode, OFlags};
use rustix::process::{Pid, Signal, kill_process};
use sixfold_cluster::Connection;
use sixfold_fs::Error;
use sixfold_protocol::InodeId;
use sixfold_protocol::access::Role;
use sixfold_protocol::timing::{OPEN_REF_LEASE, OPEN_WITHIN};

use super::{may_switch_user, shell};
use crate::support::{Cluster, Node, eventually, noise};

const SIZE: usize = 48 << 20;

pub(super) fn wait_until_deleted(cluster: &Cluster, inode: InodeId) {
    let connection = Connection::open(&cluster.access(Role::Admin), <_>::default()).unwrap();
    eventually("the file is deleted", || {
        let client = connection.client().clone();
        connection.block_on(async move { client.stat(inode).await }) == Err(Error::Gone(inode))
    });
}

/// Writes a file through mount 0, and opens it through mount 1.
fn open_elsewhere(cluster: &Cluster, name: &str) -> File {
    fs::write(cluster.path(0, name), noise(1, SIZE)).unwrap();
    File::options().read(true).write(true).open(cluster.path(1, name)).unwrap()
}

fn bytes_on_disk(cluster: &Cluster) -> usize {
    // A file may vanish while `du` counts.
    shell(&cluster.dir, "du -s -B1 server | cut -f1 || true").trim().parse().unwrap()
}

/// Demands that `end` makes the servers delete the file, and give most of its space back.
fn is_deleted_after(cluster: &Cluster, file: File, end: impl FnOnce(File)) {
    let (inode, before) = (InodeId(file.metadata().unwrap().ino()), bytes_on_disk(cluster));
    end(file);
    wait_until_deleted(cluster, inode);
    eventually("its space comes back", || bytes_on_disk(cluster) + SIZE < before);
}

#[test]
fn a_file_that_another_machine_removes_or_replaces_lives_until_it_is_closed() {
    let cluster = Cluster::up("--sets 1");
    let files = ["removed", "replaced"].map(|name| open_elsewhere(&cluster, name));
    shell(&cluster.path(0, ""), "rm removed; echo new > draft; mv draft replaced");
    thread::sleep(2 * OPEN_REF_LEASE);

    for file in files {
        assert_eq!(file.metadata().unwrap().nlink(), 0);
        file.write_all_at(b"more", SIZE as u64).unwrap();
        let mut seen = vec![0; SIZE + 4];
        file.read_exact_at(&mut seen, 0).unwrap();
        assert!(seen[..SIZE] == noise(1, SIZE) && &seen[SIZE..] == b"more");
        is_deleted_after(&cluster, file, drop);
    }
    assert_eq!(fs::read(cluster.path(1, "replaced")).unwrap(), b"new\n");
}

#[test]
fn a_removed_file_is_deleted_when_the_machine_that_has_it_open_dies() {
    let cluster = Cluster::up("--sets 1");
    let file = open_elsewhere(&cluster, "file");
    fs::remove_file(cluster.path(0, "file")).unwrap();
    is_deleted_after(&cluster, file, |_still_open| cluster.kill([Node::Client(1)]));
}

#[test]
#[ignore = "known issue: open-unlinked-file-goes"]
fn a_removed_file_outlives_a_pause_of_the_machine_that_has_it_open() {
    let cluster = Cluster::up("--sets 1 --hard");
    fs::write(cluster.path(0, "file"), "kept").unwrap();
    let file = File::open(cluster.path(1, "file")).unwrap();
    fs::remove_file(cluster.path(0, "file")).unwrap();
    cluster.pause(Node::Client(1));
    thread::sleep(3 * OPEN_REF_LEASE);
    cluster.signal(Node::Client(1), rustix::process::Signal::CONT);
    assert_eq!(io::read_to_string(file).expect("a read of the open file"), "kept");
}

/// An `O_PATH` descriptor lets the `open` come as long after its lookup as the test likes.
#[test]
fn a_late_open_of_a_file_without_a_name_fails_unless_the_file_is_open_already() {
    let cluster = Cluster::up("--sets 1");
    let [named, held, lost] = ["named", "held", "lost"].map(|name| {
        fs::write(cluster.path(0, name), "saved").unwrap();
        rustix::fs::open(cluster.path(1, name), OFlags::PATH, Mode::empty()).unwrap()
    });
    let reopen = |file: &OwnedFd| {
        let path = format!("/proc/self/fd/{}", file.as_raw_fd());
        thread::spawn(|| File::open(path)).join().unwrap()
    };
    let _holder = reopen(&held).unwrap();
    shell(&cluster.path(0, ""), "rm held lost");

    assert_eq!(reopen(&lost).unwrap_err().kind(), io::ErrorKind::StaleNetworkFileHandle);
    for file in [named, held] {
        assert_eq!(io::read_to_string(reopen(&file).unwrap()).unwrap(), "saved");
    }
}

#[test]
fn df_counts_the_inodes_in_use_and_no_tombstones() {
    let cluster = Cluster::up("--sets 2 --mounts 1");
    let await_count = |count: u64| {
        eventually(&format!("{count} inodes are in use"), || {
            let volume = rustix::fs::statvfs(cluster.path(0, "")).unwrap();
            volume.f_files - volume.f_ffree == count
        })
    };
    await_count(1);
    // With a server of each set down, no tombstone can be erased.
    cluster.kill([0, 6].map(Node::Server));
    fs::create_dir(cluster.path(0, "dir")).unwrap();
    (0..30).for_each(|name| fs::write(cluster.path(0, &format!("dir/{name}")), "text").unwrap());
    fs::hard_link(cluster.path(0, "dir/29"), cluster.path(0, "link")).unwrap();
    await_count(32);
    (0..20).for_each(|name| fs::remove_file(cluster.path(0, &format!("dir/{name}"))).unwrap());
    await_count(12);
}

/// The kernel asks for a new file's attributes before the `open` returns, and would repeat the call on `ESTALE`.
#[test]
fn a_create_runs_once_although_its_file_is_collected_before_the_open_returns() {
    if !may_switch_user() {
        return;
    }
    let (cluster, mount) = (Cluster::up("--sets 1"), Node::Client(0));
    let pid = cluster.pid(mount).unwrap().as_raw_nonzero().to_string();
    let slow_requests =
        ["-f", "-P/dev/fuse", "--inject=read:delay_exit=2s", "--output=/dev/null", "-p", &pid];
    let mut strace = Command::new("strace").args(slow_requests).stderr(Stdio::piped()).spawn().unwrap();
    let mut messages = BufReader::new(strace.stderr.take().unwrap()).lines();
    assert!(messages.next().unwrap().unwrap().contains("attached"));
    let path = cluster.path(0, "new");
    let creator = thread::spawn(|| File::options().append(true).create(true).open(path).map(drop));
    eventually("the file is created", || cluster.path(1, "new").exists());
    // The tracer stays until the pause is over. One that left now could swallow the signal.
    cluster.signal(mount, Signal::STOP);
    let id = InodeId(cluster.path(1, "new").metadata().unwrap().ino());
    fs::remove_file(cluster.path(1, "new")).unwrap();
    wait_until_deleted(&cluster, id);
    let was_waiting = !creator.is_finished();
    cluster.signal(mount, Signal::CONT);
    let created = creator.join().unwrap();
    kill_process(Pid::from_child(&strace), Signal::TERM).unwrap();
    strace.wait().unwrap();
    cluster.signal(mount, Signal::CONT);
    assert!(was_waiting && created.is_ok(), "{was_waiting} {created:?}");
    assert!(!cluster.path(1, "new").exists());
}

/// In the call and in the kernel's repeat of it, the file loses its name long before the `open` arrives.
#[test]
fn a_slow_open_of_a_name_that_keeps_being_replaced_succeeds() {
    if !may_switch_user() {
        return;
    }
    let (cluster, is_over) = (Cluster::up("--sets 1"), AtomicBool::new(false));
    let replace = || {
        fs::write(cluster.path(1, "draft"), "saved").unwrap();
        fs::rename(cluster.path(1, "draft"), cluster.path(1, "current")).unwrap();
    };
    replace();
    let pid = cluster.pid(Node::Client(0)).unwrap().as_raw_nonzero().to_string();
    let delay = format!("--inject=read:delay_exit={}ms", OPEN_WITHIN.as_millis() * 2 / 3);
    let slow_requests = ["-f", "-P/dev/fuse", &delay, "--output=/dev/null", "-p", &pid];
    let mut strace = Command::new("strace").args(slow_requests).stderr(Stdio::piped()).spawn().unwrap();
    let mut messages = BufReader::new(strace.stderr.take().unwrap()).lines();
    assert!(messages.next().unwrap().unwrap().contains("attached"));
    let result = thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Ordering::Relaxed) {
                replace();
                thread::sleep(Duration::from_millis(100));
            }
        });
        let result = File::open(cluster.path(0, "current"));
        is_over.store(true, Ordering::Relaxed);
        result
    });
    kill_process(Pid::from_child(&strace), Signal::TERM).unwrap();
    strace.wait().unwrap();
    assert_eq!(io::read_to_string(result.unwrap()).unwrap(), "saved");
}
