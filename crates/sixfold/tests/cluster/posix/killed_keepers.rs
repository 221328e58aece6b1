//! The kill of a control group, or the end of a container, spares no process of a mount.

use std::fs::{self, DirEntry, File};
use std::io::Write;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use memmap2::MmapOptions;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::sendfile;
use rustix::mount::{UnmountFlags, unmount};
use rustix::process::{PidfdFlags, Signal, kill_process, pidfd_open};

use super::may_switch_user;
use crate::lifetime::children;
use crate::support::{Cluster, Node};

/// A raise of the size waits for the last page, and no signal ends that. A pause makes sure that the mount never sees that page's read.
#[test]
#[ignore = "known issue: killed-keeper-hang"]
fn a_mount_ends_if_it_is_killed_with_its_fd_keeper_while_a_mapped_file_grows() {
    if !may_switch_user() {
        return;
    }
    let (cluster, is_over) = (Cluster::up("--sets 1"), AtomicBool::new(false));
    let mount = cluster.pid(Node::Client(0)).unwrap();
    let (process, victims) =
        (pidfd_open(mount, PidfdFlags::empty()).unwrap(), [children(mount), vec![mount]].concat());
    let (mut growing, sink) =
        (File::create(cluster.path(1, "file")).unwrap(), File::create("/dev/null").unwrap());
    let (file, goes_on) = (File::open(cluster.path(0, "file")).unwrap(), || !is_over.load(Ordering::Relaxed));
    let is_caught = |_| {
        for signal in [Signal::CONT, Signal::STOP] {
            cluster.signal(Node::Client(0), signal);
            thread::sleep(Duration::from_millis(20));
        }
        let waits =
            |it: DirEntry| fs::read_to_string(it.path().join("stat")).is_ok_and(|it| it.contains(") D "));
        fs::read_dir(format!("/proc/{}/task", mount.as_raw_nonzero())).unwrap().flatten().any(waits)
    };
    let has_ended = thread::scope(|scope| {
        scope.spawn(|| while goes_on() && growing.write_all(&[1; 10]).is_ok() {});
        for _ in 0..6 {
            // Each new mapping empties the kernel's cache.
            let read = || {
                (
                    MmapOptions::new().len(1).map_raw_read_only(&file),
                    sendfile(&sink, &file, Some(&mut 0), 1 << 20),
                )
            };
            scope.spawn(move || {
                while goes_on() {
                    drop(read())
                }
            });
        }
        _ = (0..500).any(is_caught);
        victims.into_iter().for_each(|it| _ = kill_process(it, Signal::KILL));
        is_over.store(true, Ordering::Relaxed);
        let ended =
            poll(&mut [PollFd::new(&process, PollFlags::IN)], Some(&Timespec { tv_sec: 10, tv_nsec: 0 }));
        _ = unmount(cluster.path(0, ""), UnmountFlags::FORCE | UnmountFlags::DETACH);
        ended == Ok(1)
    });
    assert!(has_ended, "a mount that was killed together with its fd keeper hung until `umount -f`");
}
