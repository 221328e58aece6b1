//! Keeps the thread that reads requests awake for a moment after it has answered one.
//!
//! The walk of a path is a dozen requests, each sent as soon as the last has been answered. A reader that slept in
//! between would let its core halt, and waking a core costs several times as much as an answer from the cache.
//!
//! Polling does harm in two cases, and stops in both. If every core has work, polling takes time from other programs.
//! And if the caller shares the reader's core, or has nothing more to ask, no request can come.

use std::fs::File;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::time::Instant;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use sixfold_protocol::timing::{BUSY_POLL_MAX, LOAD_CHECK_EVERY};

/// However often polling has failed, it is tried again after this many answers.
const RETRY_EVERY: u64 = 256;
/// The reader counts as crowded once it has changed between callers this often without sleeping.
const CROWDED_AT: u32 = 32;

pub(crate) struct BusyPoll {
    device: Option<OwnedFd>,
    load: Load,
    /// Answers since a poll last caught a request.
    misses: u64,
    last_caller: u32,
    /// Rises with each request from another thread than the last, and falls with each from the same thread.
    crowding: u32,
}

impl BusyPoll {
    pub(crate) fn new(cores: usize) -> Self {
        let load = Load { file: File::open("/proc/loadavg").ok(), cores, checked: None };
        Self { device: None, load, misses: 0, last_caller: 0, crowding: 0 }
    }

    /// Supplies the device, which exists only once the volume is mounted.
    pub(crate) fn attach(&mut self, device: OwnedFd) {
        self.device = Some(device);
    }

    /// Whether several callers keep the reader busy, although the machine has cores to spare.
    pub(crate) fn is_crowded(&self) -> bool {
        self.crowding >= CROWDED_AT && *CROWD == 1
    }

    /// Follows an answer to `caller`. Returns once the kernel has another request, or when it is time to sleep.
    pub(crate) fn wait_for_request(&mut self, caller: u32) {
        let is_other = std::mem::replace(&mut self.last_caller, caller) != caller;
        self.crowding = match self.catch_request() {
            true if is_other => (2 * CROWDED_AT).min(self.crowding + 1),
            true => self.crowding.saturating_sub(1),
            false => 0,
        };
    }

    fn catch_request(&mut self) -> bool {
        if !is_time_to_poll(self.misses) || POLL.is_zero() {
            self.misses += 1;
            return false;
        }
        let began = Instant::now();
        if !self.load.has_spare_core(began) {
            return false;
        }
        // A request that is there already is no success for polling: its caller may have run on this very core.
        if self.has_request() {
            return true;
        }
        while began.elapsed() < *POLL {
            if self.has_request() {
                self.misses = 0;
                return true;
            }
            if *YIELD == 1 {
                std::thread::yield_now();
            }
        }
        self.misses += 1;
        false
    }

    /// An error counts as a request, and the read that follows reports it.
    fn has_request(&self) -> bool {
        let at_once = Some(&Timespec { tv_sec: 0, tv_nsec: 0 });
        self.device.as_ref().is_none_or(|device| poll(&mut [PollFd::new(device, PollFlags::IN)], at_once) != Ok(0))
    }
}

pub(crate) fn knob(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}
static POLL: std::sync::LazyLock<std::time::Duration> = std::sync::LazyLock::new(|| std::time::Duration::from_micros(knob("POLL", BUSY_POLL_MAX.as_micros() as u64)));
static YIELD: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| knob("YIELD", 0));
static CROWD: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| knob("CROWD", 1));

/// Every walk ends with a poll that finds nothing, so polling backs off by degrees.
fn is_time_to_poll(misses: u64) -> bool {
    misses.is_multiple_of(RETRY_EVERY) || misses.is_power_of_two()
}

/// Tells whether the machine has a core for every thread that wants one.
struct Load {
    /// `/proc/loadavg`. Without it the machine counts as busy.
    file: Option<File>,
    /// The cores that this process may use. The count of threads is the whole machine's, so a container polls less.
    cores: usize,
    checked: Option<(Instant, bool)>,
}

impl Load {
    fn has_spare_core(&mut self, now: Instant) -> bool {
        if let Some((_, has_spare)) = self.checked.filter(|(at, _)| now - *at < LOAD_CHECK_EVERY) {
            return has_spare;
        }
        // The count includes the reader, and the caller that the reader has just woken.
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
