//! Drops the pages of a mount that does not answer.
//!
//! The will leaves out the pages that are being read. But the kernel may read a page again, or have to write it back, and a drop
//! waits there for the mount. So a drop that is slow is split, and its parts
//! are made by other threads. Those that have no such page come to their end.
//!
//! Exclusive leases have no limit on their pages, and each page with stores keeps a thread for as long as the mount is paused.
//! So if their sweep is late, the programs that map those files are [halted](super::halt) until it ends.
//! If one may have got away, the connection is aborted.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Seek, Write};
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use fuser::INodeNo;
use parking_lot::Mutex;
use sixfold_protocol::InodeId;
use sixfold_protocol::hash::HashMap;
use sixfold_protocol::timing::SWEEP_TIME_MAX;

use super::census::IS_BLIND;
use super::halt::Halt;
use super::mappers::Mappers;
use super::spares::Spares;
use super::watch::Alarm;
use super::{Bequest, Watch};
use crate::kernel::{notifications, page_bytes};
use crate::mount_point::is_connected;
use crate::slots::read_rows;

const LOOK_EVERY: Duration = Duration::from_micros(200);
const SLOW_DROP: Duration = Duration::from_millis(1);
/// An exclusive lease can lapse 1.3 s after its alarm, and a halt may take half of that.
const LATE_AFTER: Duration = Duration::from_millis(300);
const ABORT_AFTER: Duration = Duration::from_millis(1100);
const PARTS: u64 = 8;
/// How many threads are at work besides those whose drops have been split, and how many there may be in all.
const WORKERS: usize = 8;
const THREADS_MAX: usize = 1024;
/// So many pages can be dropped even if all have stores. Each split makes at least two parts, so they keep fewer than two threads each.
pub(crate) const WRITABLE_PAGES_MAX: u64 = THREADS_MAX as u64 / 2;

#[derive(Default)]
struct Work {
    queue: VecDeque<(INodeNo, Range<u64>)>,
    /// By thread, the drops that are under way and have not been split.
    fresh: HashMap<thread::ThreadId, (INodeNo, Range<u64>, Instant)>,
    threads: usize,
    slow_threads: usize,
}

#[derive(Clone, Copy)]
pub(super) struct Sweeper {
    pub(super) watch: &'static Watch,
    pub(super) spares: &'static Spares,
    pub(super) proc: Option<&'static File>,
}

impl Sweeper {
    /// Drops the pages in the will that are under one kind of lease. Unless it is late, the sweep is left to a mount that puts
    /// its `alarm` off again. A sweep with no alarm is for a mount that has just died, whose calls must not fail yet.
    pub(super) fn drop_pages(self, is_shared: bool, alarm: Option<&Alarm>) {
        let is_back = || alarm.is_some_and(Alarm::is_pending);
        let runs = Vec::from_iter(will().filter(|it| it.is_shared == is_shared));
        let queue = runs.iter().map(|it| (it.node, it.bytes.clone())).collect();
        let (shared, began) = (Arc::new(Mutex::new(Work { queue, ..Work::default() })), Instant::now());
        let mut halt = None;
        // Pages that were served before their file was opened with `O_RDWR` can take a blind mount beyond its limit.
        let bytes: u64 = runs.iter().map(|it| it.bytes.end - it.bytes.start).sum();
        let needs_sight = *IS_BLIND && bytes > WRITABLE_PAGES_MAX * page_bytes();
        while halt.is_some() || began.elapsed() < SWEEP_TIME_MAX && !is_back() {
            if !self.keep_busy(&shared) {
                return;
            }
            if !is_shared && began.elapsed() >= LATE_AFTER {
                halt = halt.or_else(|| Halt::start(self.watch, Mappers::of(&runs, self.watch, self.proc)?));
            }
            let has_failed = !is_shared && (needs_sight || halt.as_ref().is_none_or(Halt::has_failed));
            if alarm.is_some() && began.elapsed() >= ABORT_AFTER && has_failed && !is_back() {
                _ = io::stderr().write_all(b"1");
                self.spares.drop_pages_after_abort();
            }
            thread::sleep(if halt.is_some() { SLOW_DROP } else { LOOK_EVERY });
        }
        shared.lock().queue.clear();
    }

    /// Starts the threads that the work needs. Returns whether any is left.
    fn keep_busy(self, shared: &Arc<Mutex<Work>>) -> bool {
        let mut work = shared.lock();
        work.split_slow_drops();
        let left = work.queue.len() + work.fresh.len();
        for _ in work.threads..THREADS_MAX.min(work.slow_threads + WORKERS.min(left)) {
            let shared = shared.clone();
            work.threads +=
                usize::from(thread::Builder::new().spawn(move || work_off(&shared, self.spares)).is_ok());
        }
        left > 0
    }
}

pub(super) fn will() -> impl Iterator<Item = Bequest> {
    static POSITION: Mutex<()> = Mutex::new(());
    let read = || {
        let (_position, mut file) = (POSITION.lock(), File::from(io::stdin().as_fd().try_clone_to_owned()?));
        file.rewind().and_then(|()| read_rows(file))
    };
    let bequest = |[node, start, end, rest]: [u64; 4]| Bequest {
        node: INodeNo(node),
        bytes: start..end,
        inode: InodeId(rest >> 1),
        is_shared: rest & 1 != 0,
    };
    read().unwrap_or_default().into_iter().map(bequest)
}

impl Work {
    fn split_slow_drops(&mut self) {
        for (_, (node, Range { start, end }, _)) in self.fresh.extract_if(|_, it| it.2.elapsed() >= SLOW_DROP)
        {
            self.slow_threads += 1;
            let step = (end - start).div_ceil(PARTS).next_multiple_of(page_bytes());
            if step < end - start {
                self.queue
                    .extend((start..end).step_by(step as usize).map(|at| (node, at..end.min(at + step))));
            }
        }
    }
}

fn work_off(shared: &Mutex<Work>, spares: &Spares) {
    let (mut work, own) = (shared.lock(), thread::current().id());
    while let Some((node, bytes)) = work.queue.pop_front() {
        work.fresh.insert(own, (node, bytes.clone(), Instant::now()));
        drop(work);
        let has_failed = notifications::drop_pages(io::stdout().as_raw_fd(), node, bytes).is_err();
        if has_failed && !is_connected(io::stdout().as_fd()) {
            spares.drop_pages_after_abort();
        }
        work = shared.lock();
        work.slow_threads -= usize::from(work.fresh.remove(&own).is_none());
    }
    work.threads -= 1;
}
