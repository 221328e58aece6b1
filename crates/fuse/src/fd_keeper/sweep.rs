//! Drops the pages of a mount that does not answer.
//!
//! The will leaves out the pages that are being read. But the kernel may read a page again, or have to write it back, and a drop
//! waits there for the mount. So a drop that is slow is split, and its parts
//! are made by other threads. Those that have no such page come to their end.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Seek};
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use fuser::INodeNo;
use parking_lot::Mutex;
use sixfold_protocol::hash::HashMap;
use sixfold_protocol::timing::SWEEP_TIME_MAX;

use super::Bequest;
use crate::kernel::{notifications, page_bytes};
use crate::slots::read_rows;

const LOOK_EVERY: Duration = Duration::from_micros(200);
const SLOW_DROP: Duration = Duration::from_millis(1);
const PARTS: u64 = 8;
/// How many threads are at work besides those whose drops have been split, and how many there may be in all.
const WORKERS: usize = 8;
const THREADS_MAX: usize = 1024;

#[derive(Default)]
struct Work {
    queue: VecDeque<(INodeNo, Range<u64>)>,
    /// By thread, the drops that are under way and have not been split.
    fresh: HashMap<thread::ThreadId, (INodeNo, Range<u64>, Instant)>,
    threads: usize,
    slow_threads: usize,
}

/// Drops those pages in the will that are `wanted`, until the mount `is_back`.
pub(super) fn drop_pages(wanted: impl Fn(&Bequest) -> bool, is_back: impl Fn() -> bool) {
    let queue = will().filter(wanted).map(|pages| (pages.node, pages.bytes)).collect();
    let (shared, began) = (Arc::new(Mutex::new(Work { queue, ..Work::default() })), Instant::now());
    while began.elapsed() < SWEEP_TIME_MAX && !is_back() {
        let mut work = shared.lock();
        work.split_slow_drops();
        if work.queue.is_empty() && work.fresh.is_empty() {
            return;
        }
        let wanted = THREADS_MAX.min(work.slow_threads + WORKERS.min(work.queue.len() + work.fresh.len()));
        for _ in work.threads..wanted {
            let shared = shared.clone();
            work.threads += usize::from(thread::Builder::new().spawn(move || work_off(&shared)).is_ok());
        }
        drop(work);
        thread::sleep(LOOK_EVERY);
    }
    shared.lock().queue.clear();
}

fn will() -> impl Iterator<Item = Bequest> {
    static POSITION: Mutex<()> = Mutex::new(());
    let read = || {
        let (_position, mut file) = (POSITION.lock(), File::from(io::stdin().as_fd().try_clone_to_owned()?));
        file.rewind().and_then(|()| read_rows(file))
    };
    let bequest = |[node, start, end, is_shared]: [u64; 4]| Bequest {
        node: INodeNo(node),
        bytes: start..end,
        is_shared: is_shared != 0,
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

fn work_off(shared: &Mutex<Work>) {
    let (mut work, own) = (shared.lock(), thread::current().id());
    while let Some((node, bytes)) = work.queue.pop_front() {
        work.fresh.insert(own, (node, bytes.clone(), Instant::now()));
        drop(work);
        _ = notifications::drop_pages(io::stdout().as_raw_fd(), node, bytes);
        work = shared.lock();
        work.slow_threads -= usize::from(work.fresh.remove(&own).is_none());
    }
    work.threads -= 1;
}
