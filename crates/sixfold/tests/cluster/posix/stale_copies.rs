//! Calls that go by the kernel's own copy of a file's size or link count. The kernel discards a fresh one if a
//! write, or another answer, has overtaken it.

use std::fs::{self, File};
use std::io::{Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use rustix::fs::{MemfdFlags, copy_file_range, memfd_create, sendfile};

use super::open;
use crate::support::Cluster;

const ROUNDS: u64 = 200;

/// Counts the rounds that give a wrong answer, while four threads on mount 0 each repeat `disturb` on `file`.
fn wrong_rounds(cluster: &Cluster, disturb: fn(&File), is_right: impl Fn(u64) -> bool + Send) -> usize {
    let done = AtomicBool::new(false);
    thread::scope(|scope| {
        for file in [0; 4].map(|mount| open(cluster, mount)) {
            let done = &done;
            scope.spawn(move || {
                while !done.load(Ordering::Relaxed) {
                    disturb(&file);
                }
            });
        }
        let wrong = scope.spawn(move || (1..=ROUNDS).filter(|round| !is_right(*round)).count()).join();
        done.store(true, Ordering::Relaxed);
        wrong.unwrap()
    })
}

fn write(file: &File) {
    file.write_all_at(b"x", 0).unwrap();
}

fn stat(file: &File) {
    file.metadata().unwrap();
}

/// How many bytes `sendfile` finds in the file, through a new descriptor on mount 0.
fn bytes_sent(cluster: &Cluster) -> u64 {
    let (file, sink) =
        (File::open(cluster.path(0, "file")).unwrap(), memfd_create("sink", MemfdFlags::CLOEXEC).unwrap());
    (0..).map(|_| sendfile(&sink, &file, None, 1 << 20).unwrap() as u64).take_while(|sent| *sent > 0).sum()
}

#[test]
fn sendfile_reaches_the_end_of_what_was_appended_before_the_open() {
    let cluster = Cluster::up("--sets 1");
    let there = open(&cluster, 1);
    let is_right = |round| {
        there.write_all_at(b"y", round).unwrap();
        bytes_sent(&cluster) == round + 1
    };
    assert_eq!(wrong_rounds(&cluster, write, is_right), 0);
}

#[test]
fn sendfile_adds_nothing_to_a_file_that_was_truncated_before_the_open() {
    let cluster = Cluster::up("--sets 1");
    let there = open(&cluster, 1);
    let is_right = |_| {
        // Each round has writers of its own, since a mount gives up what the last ones had open.
        let writers = [0; 4].map(|mount| open(&cluster, mount));
        let done = AtomicBool::new(false);
        writers[0].set_len(100).unwrap();
        thread::scope(|scope| {
            for file in &writers {
                scope.spawn(|| {
                    while !done.load(Ordering::Relaxed) {
                        write(file);
                    }
                });
            }
            let sent = there.set_len(10).map(|()| bytes_sent(&cluster));
            done.store(true, Ordering::Relaxed);
            sent.unwrap() == 10
        })
    };
    assert_eq!((0..ROUNDS).filter(|round| !is_right(*round)).count(), 0);
}

#[test]
fn a_copy_reaches_the_end_of_what_was_appended_before_the_open() {
    let cluster = Cluster::up("--sets 1");
    let (there, copy) = (open(&cluster, 1), File::create(cluster.path(0, "copy")).unwrap());
    let is_right = |mut round| {
        there.write_all_at(b"y", round).unwrap();
        copy_file_range(open(&cluster, 0), Some(&mut round), &copy, None, 1) == Ok(1)
    };
    assert_eq!(wrong_rounds(&cluster, write, is_right), 0);
}

#[test]
fn a_seek_to_the_end_finds_what_was_appended_while_others_stat_the_file() {
    let cluster = Cluster::up("--sets 1");
    let [here, there] = [0, 1].map(|mount| open(&cluster, mount));
    let is_right = |round: u64| {
        (10 * round..10 * round + 10).all(|end| {
            there.write_all_at(b"y", end).unwrap();
            (&here).seek(SeekFrom::End(0)).unwrap() == end + 1
        })
    };
    assert_eq!(wrong_rounds(&cluster, stat, is_right), 0);
}

#[test]
fn a_seek_to_the_end_follows_a_file_that_grows_and_shrinks() {
    let cluster = Cluster::up("--sets 1");
    let [mut here, there] = [0, 1].map(|mount| open(&cluster, mount));
    for size in [100, 300, 200, 250, 50, 400] {
        there.set_len(size).unwrap();
        if size == 300 {
            // The kernel is told of this one by a lookup, and so may or may not have it.
            drop(File::options().write(true).open(cluster.path(0, "file")).unwrap());
        } else {
            assert_eq!(here.seek(SeekFrom::End(0)).unwrap(), size);
        }
    }
}

#[test]
fn a_file_can_be_linked_from_a_name_that_another_machine_gave_it() {
    let cluster = Cluster::up("--sets 1");
    let path = |mount, name| cluster.path(mount, name);
    let is_right = |_| {
        // Each round has a writer of its own, since a mount gives up what the last one had open.
        let (writer, done) = (open(&cluster, 0), AtomicBool::new(false));
        thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| {
                    while !done.load(Ordering::Relaxed) {
                        write(&writer);
                    }
                });
            }
            let linked = fs::hard_link(path(1, "file"), path(1, "other"))
                .and_then(|()| fs::remove_file(path(0, "file")))
                .map(|()| fs::hard_link(path(0, "other"), path(0, "file")));
            done.store(true, Ordering::Relaxed);
            fs::remove_file(path(0, "other")).unwrap();
            linked.unwrap().is_ok()
        })
    };
    assert_eq!((0..ROUNDS).filter(|round| !is_right(*round)).count(), 0);
}
