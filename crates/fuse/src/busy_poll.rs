//! Keeps the thread that reads requests awake for a moment after it has answered one.
//!
//! The walk of a path is a dozen requests, each sent as soon as the last has been answered. A reader that slept in
//! between would let its core halt, and waking a core costs several times as much as an answer from the cache.
//!
//! Polling does harm in two cases, and stops in both. If every core has work, it takes time from other programs and
//! spares no wake-up. If the caller shares the reader's core, or has nothing more to ask, no request can come.

use std::fs::File;
use std::num::NonZero;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::thread;
use std::time::Instant;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use sixfold_protocol::timing::{BUSY_POLL_MAX, LOAD_CHECK_EVERY};

/// Every walk ends with a poll that finds nothing, so one such miss is no reason to stop.
const MISSES_MAX: u64 = 3;
/// Once polling has stopped, it is tried again after this many answers.
const RETRY_EVERY: u64 = 128;

pub(crate) struct BusyPoll {
    device: OwnedFd,
    load: Load,
    /// Answers since a poll last caught a request.
    misses: u64,
}

impl BusyPoll {
    pub(crate) fn new(device: OwnedFd) -> Self {
        Self { device, load: Load::new(), misses: 0 }
    }

    /// Returns once the kernel has another request, or when waiting for one is not worth a core.
    pub(crate) fn wait_for_request(&mut self) {
        let began = Instant::now();
        if self.misses >= MISSES_MAX && !self.misses.is_multiple_of(RETRY_EVERY) {
            self.misses += 1;
            return;
        }
        // A request that is there already says nothing for polling: its caller may have run on this very core.
        if !self.load.has_spare_core(began) || self.has_request() {
            return;
        }
        self.misses += 1;
        while began.elapsed() < *POLL {
            if self.has_request() {
                self.misses = 0;
                return;
            }
        }
    }

    /// An error counts as a request, and the read that follows reports it.
    fn has_request(&self) -> bool {
        poll(&mut [PollFd::new(&self.device, PollFlags::IN)], Some(&Timespec::default())) != Ok(0)
    }
}

pub(crate) fn knob(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}
static POLL: std::sync::LazyLock<std::time::Duration> = std::sync::LazyLock::new(|| std::time::Duration::from_micros(knob("POLL", BUSY_POLL_MAX.as_micros() as u64)));

/// Whether the machine has a core for every thread that wants one.
struct Load {
    /// `/proc/loadavg`. Without it the machine counts as busy.
    file: Option<File>,
    /// The cores that this process may use. The count of threads is the whole machine's, so a container polls less.
    cores: usize,
    checked: Option<(Instant, bool)>,
}

impl Load {
    fn new() -> Self {
        let cores = knob("CORES", thread::available_parallelism().map_or(1, NonZero::get) as u64) as usize;
        Self { file: File::open("/proc/loadavg").ok(), cores, checked: None }
    }

    fn has_spare_core(&mut self, now: Instant) -> bool {
        if let Some((_, has_spare)) = self.checked.filter(|(at, _)| now - *at < LOAD_CHECK_EVERY) {
            return has_spare;
        }
        // The count includes the reader, and the caller that it has just woken.
        let has_spare = self.runnable_threads().is_some_and(|threads| threads <= self.cores);
        self.checked = Some((now, has_spare));
        has_spare
    }

    /// The line is like `0.20 0.18 0.12 3/80 11206`, in which 3 of 80 threads are runnable at this moment.
    fn runnable_threads(&self) -> Option<usize> {
        let mut line = [0; 128];
        let length = self.file.as_ref()?.read_at(&mut line, 0).ok()?;
        str::from_utf8(&line[..length]).ok()?.split([' ', '/']).nth(3)?.parse().ok()
    }
}
