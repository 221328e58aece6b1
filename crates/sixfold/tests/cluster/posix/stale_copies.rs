//! Calls that go by the kernel's own copy of a file's size or link count. The kernel discards a fresh one if a
//! write, or another answer, has overtaken it.

use std::fs::{self, File};
use std::hint::black_box;
use std::io::{Read, Seek, SeekFrom, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::SystemTime;

use memmap2::MmapOptions;
use rustix::fs::{
    AtFlags, MemfdFlags, Mode, OFlags, StatxFlags, copy_file_range, memfd_create, sendfile, statx,
};
use rustix::process::Signal;
use sixfold_protocol::timing::{COVER_USED_FOR, LEASE_AFTER};

use super::{open, together};
use crate::support::{Cluster, Node, eventually};

const ROUNDS: u64 = 200;

/// Counts the rounds that give a wrong answer, all in one spell of disturbance.
fn wrong_rounds(cluster: &Cluster, disturb: fn(&File), is_right: impl Fn(u64) -> bool + Send) -> usize {
    while_disturbed(cluster, disturb, move || (1..=ROUNDS).filter(|round| !is_right(*round)).count())
}

/// Runs `work` while four threads on mount 0 each repeat `disturb` on `file`, which they create if need be.
fn while_disturbed<T: Send>(cluster: &Cluster, disturb: fn(&File), work: impl FnOnce() -> T + Send) -> T {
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
        let outcome = scope.spawn(work).join();
        done.store(true, Ordering::Relaxed);
        outcome.unwrap()
    })
}

fn write(file: &File) {
    file.write_all_at(b"x", 0).unwrap();
}

fn stat(file: &File) {
    file.metadata().unwrap();
}

/// The kernel's copy of the size. This sends no request.
pub(super) fn kernel_size(file: impl AsFd) -> u64 {
    statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::SIZE).unwrap().stx_size
}

/// What `sendfile` finds in the file, through a new descriptor on mount 0.
fn sent(cluster: &Cluster) -> Vec<u8> {
    sent_from(&File::open(cluster.path(0, "file")).unwrap())
}

fn sent_from(file: &File) -> Vec<u8> {
    let (mut sink, mut bytes) = (File::from(memfd_create("sink", MemfdFlags::CLOEXEC).unwrap()), Vec::new());
    while sendfile(&sink, file, None, 1 << 20).unwrap() > 0 {}
    sink.rewind().and_then(|()| sink.read_to_end(&mut bytes)).unwrap();
    bytes
}

#[test]
fn sendfile_reaches_the_end_of_what_was_appended_before_the_open() {
    let cluster = Cluster::up("--sets 1");
    let there = open(&cluster, 1);
    let is_right = |round| {
        there.write_all_at(b"y", round).unwrap();
        sent(&cluster).len() as u64 == round + 1
    };
    assert_eq!(wrong_rounds(&cluster, write, is_right), 0);
}

#[test]
fn sendfile_adds_nothing_to_a_file_that_was_truncated_before_the_open() {
    let cluster = Cluster::up("--sets 1");
    let there = open(&cluster, 1);
    let is_right = |_| {
        there.set_len(100).unwrap();
        let before = sent(&cluster).len();
        there.set_len(10).unwrap();
        (before, sent(&cluster).len()) == (100, 10)
    };
    assert_eq!(wrong_rounds(&cluster, write, is_right), 0);
}

#[test]
fn sendfile_sends_no_zeroes_while_this_machine_truncates_the_file() {
    let cluster = Cluster::up("--sets 1");
    let refill = |file: &File| file.set_len(0).and_then(|()| file.write_all_at(b"xxxx", 0)).unwrap();
    let is_right = |_| (0..5).all(|_| !sent(&cluster).contains(&0));
    assert_eq!(wrong_rounds(&cluster, refill, is_right), 0);
}

/// A mapping shows the very page that `sendfile` would send, and can be read so often that it meets any moment.
#[test]
fn the_last_page_of_a_growing_file_shows_no_zeroes_below_the_kernels_size() {
    let cluster = Cluster::up("--sets 1");
    let [here, there] = [0, 1].map(|mount| open(&cluster, mount));
    write(&here);
    // SAFETY: any bytes will do, and the file never shrinks.
    let page = unsafe { MmapOptions::new().len(4096).map(&here) }.unwrap();
    let (size_seen, zeroes) = (AtomicU64::new(0), AtomicU64::new(0));
    together(2, |role| {
        while let size @ ..40 = size_seen.load(Ordering::Relaxed) {
            if role == 0 {
                let size = kernel_size(&here);
                zeroes.fetch_add((black_box(&page)[size as usize - 1] == 0).into(), Ordering::Relaxed);
                size_seen.store(size, Ordering::Relaxed);
            } else {
                [&here, &there][size as usize % 2].write_all_at(b"x", size).unwrap();
                stat(&here);
            }
        }
    });
    assert_eq!(zeroes.into_inner(), 0);
}

/// The reply to a `SETATTR` has the size too, and Linux 7.3 zeroes in place what that adds to a cached page.
#[test]
fn a_change_of_attributes_here_zeroes_nothing_that_another_machine_has_just_appended() {
    let cluster = Cluster::up("--sets 1");
    let there = open(&cluster, 1);
    write(&there);
    let here = File::open(cluster.path(0, "file")).unwrap();
    // SAFETY: any bytes will do, and the file never shrinks.
    let page = unsafe { MmapOptions::new().len(4096).map(&here) }.unwrap();
    let (size_written, zeroes) = (AtomicU64::new(1), AtomicU64::new(0));
    together(4, |role| {
        while let size @ ..60 = size_written.load(Ordering::Relaxed) {
            match role {
                0 => here.set_modified(SystemTime::UNIX_EPOCH).unwrap(),
                1 => {
                    there.write_all_at(b"x", size).unwrap();
                    size_written.store(size + 1, Ordering::Relaxed);
                }
                _ => {
                    let last = kernel_size(&here) as usize - 1;
                    zeroes.fetch_add((black_box(&page)[last] == 0).into(), Ordering::Relaxed);
                }
            }
        }
    });
    assert_eq!(zeroes.into_inner(), 0);
}

/// Such a file has no read lease. Another program's mapping keeps fetching the page, which `sendfile` then finds cached.
#[test]
fn sendfile_through_a_read_only_descriptor_sees_each_overwrite_of_a_busy_file() {
    let cluster = Cluster::up("--sets 1");
    let there = open(&cluster, 1);
    write(&there);
    let here = File::open(cluster.path(0, "file")).unwrap();
    // SAFETY: any bytes will do, and the file never shrinks.
    let page = unsafe { MmapOptions::new().len(1).map(&here) }.unwrap();
    for byte in 1..60 {
        black_box(black_box(&page)[0]);
        there.write_all_at(&[byte], 0).unwrap();
        (&here).rewind().unwrap();
        assert_eq!(sent_from(&here), [byte]);
        if byte == 30 {
            thread::sleep(LEASE_AFTER);
        }
    }
}

/// The reply to a lookup of a file that keeps changing repeats the last size that the mount has given the kernel.
#[test]
fn a_read_beyond_the_end_does_not_lengthen_what_sendfile_sends() {
    let cluster = Cluster::up("--sets 1");
    let (here, there) = (open(&cluster, 0), open(&cluster, 1));
    let look_up = || rustix::fs::open(cluster.path(0, "file"), OFlags::PATH, Mode::empty()).unwrap();
    let is_right = |round| {
        let size = 10 + round % 2;
        there.set_len(size).unwrap();
        let file = File::open(cluster.path(0, "file")).unwrap();
        assert_eq!(here.read_at(&mut [0], 1000).unwrap(), 0);
        (kernel_size(look_up()), sent_from(&file).len() as u64) == (size, size)
    };
    assert_eq!((1..=ROUNDS).filter(|round| !is_right(*round)).count(), 0);
}

#[test]
fn sendfile_sends_a_length_that_the_file_has_had_while_others_read_beyond_its_end() {
    let cluster = Cluster::up("--sets 1");
    let there = open(&cluster, 1);
    let read_and_look_up = |file: &File| {
        assert_eq!(file.read_at(&mut [0], 1000).unwrap(), 0);
        let path = fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).unwrap();
        rustix::fs::open(path, OFlags::PATH, Mode::empty()).unwrap();
    };
    let is_right = |_| {
        [10, 100].into_iter().all(|size| {
            there.set_len(size).unwrap();
            sent(&cluster).len() as u64 == size
        })
    };
    assert_eq!(wrong_rounds(&cluster, read_and_look_up, is_right), 0);
}

/// The kernel adds an append's length to its own size, which here is from before the truncation.
#[test]
fn the_kernel_gets_the_true_size_after_an_append_to_a_file_that_was_truncated_elsewhere() {
    let cluster = Cluster::up("--sets 1");
    let there = open(&cluster, 1);
    there.set_len(10).unwrap();
    let mut here = File::options().read(true).append(true).open(cluster.path(0, "file")).unwrap();
    there.set_len(9).unwrap();
    here.write_all(b"+").unwrap();
    eventually("the kernel has the true size", || kernel_size(&here) == 10);
}

/// The kernel takes a write's end for the size when the write returns, and by then it may have been told of the truncation.
#[test]
fn the_kernel_gets_the_true_size_after_a_write_that_races_with_a_truncation_elsewhere() {
    let cluster = Cluster::up("--sets 1 --mounts 3");
    let [here, there] = [0, 1].map(|mount| open(&cluster, mount));
    // The write is not answered while a third machine, which has the file open, is paused.
    let third = 2;
    let _open = open(&cluster, third);
    thread::sleep(COVER_USED_FOR);
    cluster.pause(Node::Client(third));
    together(2, |role| match role {
        0 => write(&here),
        _ => {
            while there.metadata().unwrap().len() == 0 {}
            there.set_len(0).unwrap();
        }
    });
    cluster.signal(Node::Client(third), Signal::CONT);
    eventually("the kernel has the true size", || kernel_size(&here) == 0);
}

#[test]
fn sendfile_sends_what_the_file_holds_after_a_resize_elsewhere_and_an_append_here() {
    let cluster = Cluster::up("--sets 1");
    let there = open(&cluster, 1);
    let is_right = |round: u64| {
        there.write_all_at(&[b'x'; 30], 0).and_then(|()| there.set_len(20)).unwrap();
        let mut here = File::options().read(true).append(true).open(cluster.path(0, "file")).unwrap();
        let size = if round.is_multiple_of(2) { 10 } else { 30 };
        there.write_all_at(&[b'x'; 30], 0).and_then(|()| there.set_len(size)).unwrap();
        here.write_all(b"x").and_then(|()| here.rewind()).unwrap();
        sent_from(&here) == vec![b'x'; size as usize + 1]
    };
    assert_eq!((1..=ROUNDS).filter(|round| !is_right(*round)).count(), 0);
}

/// A write makes the kernel ignore that a read of its pages has stopped short.
#[test]
fn sendfile_sends_no_zeroes_for_what_another_machine_has_cut_off() {
    let cluster = Cluster::up("--sets 1");
    let there = open(&cluster, 1);
    let is_right = |_| {
        there.write_all_at(&[b'x'; 9000], 0).unwrap();
        let here = File::open(cluster.path(0, "file")).unwrap();
        there.set_len(5000).unwrap();
        !sent_from(&here).contains(&0)
    };
    assert_eq!(wrong_rounds(&cluster, write, is_right), 0);
}

#[test]
fn sendfile_through_a_kept_descriptor_sees_another_machines_write() {
    let cluster = Cluster::up("--sets 1");
    let there = open(&cluster, 1);
    there.write_all_at(b"old", 0).unwrap();
    thread::sleep(2 * LEASE_AFTER);
    let mut here = open(&cluster, 0);
    let mut send = || here.rewind().map(|()| sent_from(&here)).unwrap();
    assert_eq!(send(), b"old");
    there.write_all_at(b"NEW", 0).unwrap();
    assert_eq!(send(), b"NEW");
    // The file now counts as changing, and has no lease.
    there.write_all_at(b"HOT", 0).unwrap();
    eventually("the pages are dropped", || send() == b"HOT");
}

#[test]
fn sendfile_through_a_kept_descriptor_follows_a_file_that_another_machine_keeps_growing() {
    let cluster = Cluster::up("--sets 1");
    let [mut here, there] = [0, 1].map(|mount| open(&cluster, mount));
    for size in 1..=ROUNDS as usize {
        there.write_all_at(&vec![size as u8; size], 0).unwrap();
        here.rewind().unwrap();
        assert_eq!(sent_from(&here), vec![size as u8; size], "the kernel went by its old copy");
    }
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
fn a_seek_to_the_end_follows_growth_and_truncation_while_others_stat_the_file() {
    let cluster = Cluster::up("--sets 1");
    let [here, there] = [0, 1].map(|mount| open(&cluster, mount));
    let is_right = |round: u64| {
        [100, 300, 200, 250, 50].map(|size| size + round).into_iter().all(|size| {
            there.set_len(size).unwrap();
            (&here).seek(SeekFrom::End(0)).unwrap() == size
        })
    };
    assert_eq!(wrong_rounds(&cluster, stat, is_right), 0);
}

#[test]
fn a_file_can_be_linked_from_a_name_that_another_machine_gave_it() {
    let cluster = Cluster::up("--sets 1");
    let path = |mount, name| cluster.path(mount, name);
    let link_after_unlink = |round: u64| {
        fs::hard_link(path(1, "file"), path(1, "other"))?;
        let unlink = || fs::remove_file(path(0, "file")).unwrap();
        let link = || fs::hard_link(path(0, "other"), path(0, "third"));
        if round.is_multiple_of(2) {
            unlink();
            return link();
        }
        // Here the unlink can fall between the link's lookup and its check of the count.
        thread::scope(|scope| (scope.spawn(unlink), link()).1)
    };
    let is_right = |round| {
        let linked = while_disturbed(&cluster, write, || link_after_unlink(round));
        ["other", "third"].into_iter().for_each(|name| _ = fs::remove_file(path(1, name)));
        linked.is_ok()
    };
    assert_eq!((0..ROUNDS).filter(|round| !is_right(*round)).count(), 0);
}

/// The kernel refuses a `link` while its copy is zero. That race is far narrower than this look at the copy.
#[test]
fn the_kernel_subtracts_an_unlink_once_while_others_stat_the_file() {
    let cluster = Cluster::up("--sets 1");
    let (file, [name, other]) = (open(&cluster, 0), ["file", "other"].map(|name| cluster.path(0, name)));
    let is_right = |_| {
        fs::hard_link(&name, &other).and_then(|()| fs::remove_file(&other)).unwrap();
        statx(&file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::NLINK).unwrap().stx_nlink
            > 0
    };
    assert_eq!(wrong_rounds(&cluster, stat, is_right), 0);
}
