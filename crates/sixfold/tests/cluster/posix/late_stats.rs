//! A caller of `stat` may wake long after its answer. If another thread is extending the file just then, Linux 7.3 shows
//! the smaller of that answer and its own size. So until then, its own size must be either true or no smaller.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::{AtFlags, FallocateFlags, StatxFlags, copy_file_range, fallocate, statx};
use rustix::thread::{CpuSet, gettid, sched_getcpu, sched_setaffinity};

use super::open;
use crate::support::{Cluster, eventually};

const ANSWER: u64 = 100;
const TRUNCATED: u64 = 40;

/// A `stat` is answered, its machine truncates the file, and another machine resizes it to `elsewhere`. Then the first
/// machine makes its `change`.
fn check(cluster: &Cluster, name: &str, elsewhere: u64, change: impl Fn(&File)) {
    let here = File::create(cluster.path(0, name)).unwrap();
    let there = File::options().write(true).open(cluster.path(1, name)).unwrap();
    here.set_len(ANSWER).unwrap();
    assert_eq!(here.metadata().unwrap().len(), ANSWER);
    here.set_len(TRUNCATED).unwrap();
    there.set_len(elsewhere).unwrap();
    change(&here);
    assert_no_false_size(name, &here, &there);
}

fn assert_no_false_size(name: &str, here: &File, there: &File) {
    let kept = statx(here, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::SIZE).unwrap();
    let shown = kept.stx_size.min(ANSWER);
    assert!([ANSWER, there.metadata().unwrap().len()].contains(&shown), "{name}: {shown}");
}

#[test]
fn a_write_copy_or_allocation_leaves_no_false_size_for_a_late_stat() {
    let cluster = Cluster::up("--sets 1");
    fs::write(cluster.path(0, "source"), "new").unwrap();
    let source = File::open(cluster.path(0, "source")).unwrap();
    check(&cluster, "write", 70, |file| file.write_all_at(b"new", 50).unwrap());
    check(&cluster, "allocation", 70, |file| fallocate(file, FallocateFlags::empty(), 50, 3).unwrap());
    check(&cluster, "copy", 70, |file| _ = copy_file_range(&source, None, file, Some(&mut 50), 3).unwrap());
}

#[test]
fn an_append_leaves_no_false_size_for_a_late_stat() {
    let cluster = Cluster::up("--sets 1");
    for (name, elsewhere) in [("longer", 70), ("shorter", 10)] {
        check(&cluster, name, elsewhere, |mut file| {
            rustix::fs::fcntl_setfl(file, rustix::fs::OFlags::APPEND).unwrap();
            file.write_all(b"new").unwrap();
        });
    }
}

/// Has another thread take this one's processor for a while, from when this one next sleeps. That needs the right to a
/// real-time priority. Without it, this thread is merely not late.
fn wake_late() {
    let mut processor = CpuSet::new();
    processor.set(sched_getcpu());
    sched_setaffinity(None, &processor).unwrap();
    _ = Command::new("chrt").args(["--fifo", "--pid", "1", &gettid().as_raw_nonzero().to_string()]).output();
    let began = Instant::now();
    thread::spawn(move || while began.elapsed() < Duration::from_millis(300) {});
}

#[test]
fn a_writer_that_wakes_late_leaves_no_false_size_for_a_late_stat() {
    let cluster = Cluster::up("--sets 1");
    let [here, there] = [0, 1].map(|mount| open(&cluster, mount));
    here.set_len(TRUNCATED).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| {
            wake_late();
            here.write_all_at(b"new", TRUNCATED).unwrap();
        });
        eventually("the write lands", || there.metadata().unwrap().len() > TRUNCATED);
        for size in [ANSWER, 10] {
            there.set_len(size).unwrap();
            assert_eq!(here.metadata().unwrap().len(), size);
        }
    });
    assert_no_false_size("late writer", &here, &there);
}
