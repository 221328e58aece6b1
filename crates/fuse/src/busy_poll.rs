//! Keeps the thread that reads requests, the **reader**, awake for a moment after it has answered one.
//!
//! The walk of a path is a dozen requests, each sent as soon as the last has been answered. A reader that slept in
//! between would let its core halt, and waking a core costs several times as much as an answer from the cache.
//!
//! Polling does harm in two cases, and stops in both. If every core has work, polling takes time from the programs,
//! which run at a lower priority. And if the caller shares the reader's core, it cannot send a request during a poll.

use std::fs::File;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::time::Duration;
use std::time::Instant;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use sixfold_protocol::timing::BUSY_POLL_MAX;

/// However often polling has failed, it is tried again after this many answers.
const RETRY_EVERY: u64 = 256;
/// How often the mount checks that the machine has a core to spare for that.
const LOAD_CHECK_EVERY: Duration = Duration::from_millis(2);

pub(crate) struct BusyPoll {
    device: OwnedFd,
    load: Load,
    /// Answers since a poll last caught a request: of those that may end their call, and of those that cannot.
    misses: [u64; 2],
}

/// How a wait for the next request has ended.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Polled {
    /// A request is there, and the machine has a core to spare.
    Request,
    /// No request came in time.
    Nothing,
    /// Polling would have done harm.
    Skipped,
}

impl BusyPoll {
    /// `cores` is how many cores this process may use.
    pub(crate) fn new(device: OwnedFd, cores: usize) -> Self {
        Self {
            device,
            load: Load { file: File::open("/proc/loadavg").ok(), cores, checked: None },
            misses: [0; 2],
        }
    }

    /// Returns once the kernel has another request, or when it is time to sleep.
    ///
    /// Only some programs follow one call with another at once. So polls back off apart after an answer that `is_mid_call`.
    pub(crate) fn wait_for_request(&mut self, is_mid_call: bool) -> Polled {
        let kind = usize::from(is_mid_call);
        // Every burst of requests ends with a poll that finds nothing, so polling backs off by degrees.
        if !self.misses[kind].is_multiple_of(RETRY_EVERY) && !self.misses[kind].is_power_of_two() {
            self.misses[kind] += 1;
            return Polled::Skipped;
        }
        let began = Instant::now();
        if !self.load.has_spare_core(began) {
            return Polled::Skipped;
        }
        // A request that is there already is no success for polling: its caller may have run on this very core.
        if self.has_request() {
            return Polled::Request;
        }
        while began.elapsed() < BUSY_POLL_MAX {
            if self.has_request() {
                self.misses[kind] = 0;
                return Polled::Request;
            }
        }
        self.misses[kind] += 1;
        Polled::Nothing
    }

    /// An error counts as a request, and the read that follows reports it.
    fn has_request(&self) -> bool {
        poll(&mut [PollFd::new(&self.device, PollFlags::IN)], Some(&Timespec::default())) != Ok(0)
    }
}

/// Tells whether the machine has a core for every thread that wants one.
struct Load {
    /// `/proc/loadavg`. Without it the machine counts as busy.
    file: Option<File>,
    /// The count of threads is the whole machine's, so a mount that is confined to some cores polls less.
    cores: usize,
    checked: Option<(Instant, bool)>,
}

impl Load {
    fn has_spare_core(&mut self, now: Instant) -> bool {
        if let Some((_, has_spare)) = self.checked.filter(|(at, _)| now - *at < LOAD_CHECK_EVERY) {
            return has_spare;
        }
        // The reader needs a core, and so does the caller that it has just answered, which may not be counted yet.
        let has_spare = self.runnable_threads().is_some_and(|threads| threads.max(2) <= self.cores);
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

#[cfg(test)]
mod tests {
    use std::io::{self, PipeWriter, Write};

    use rustix::fs::{MemfdFlags, memfd_create};

    use super::*;

    /// A pipe stands in for the device, and a byte in the pipe for a request.
    fn machine(runnable: usize, cores: usize) -> (BusyPoll, PipeWriter) {
        let mut file = File::from(memfd_create("loadavg", MemfdFlags::CLOEXEC).unwrap());
        writeln!(file, "90.20 90.18 90.12 {runnable}/800 11206").unwrap();
        let (device, kernel) = io::pipe().unwrap();
        let load = Load { file: Some(file), cores, checked: None };
        (BusyPoll { device: device.into(), load, misses: [0; 2] }, kernel)
    }

    #[test]
    fn the_reader_polls_only_if_it_and_its_caller_take_nobodys_core() {
        let polls = |runnable, cores| machine(runnable, cores).0.wait_for_request(false) == Polled::Nothing;
        assert!(polls(2, 2) && polls(32, 32));
        assert!(!polls(3, 2) && !polls(33, 32) && !polls(1, 1));
    }

    #[test]
    fn polls_that_find_nothing_become_rare_and_never_cease() {
        let (mut reader, _kernel) = machine(2, 8);
        let mut polls =
            |answers| (0..answers).filter(|_| reader.wait_for_request(false) == Polled::Nothing).count();
        assert_eq!([polls(RETRY_EVERY), polls(4 * RETRY_EVERY)], [9, 4]);
    }

    #[test]
    fn a_request_that_was_there_before_the_poll_does_not_undo_the_backoff() {
        let (mut reader, mut kernel) = machine(2, 8);
        reader.misses[0] = RETRY_EVERY;
        kernel.write_all(b"x").unwrap();
        assert_eq!((reader.wait_for_request(false), reader.misses[0]), (Polled::Request, RETRY_EVERY));
    }

    #[test]
    fn polls_within_a_call_go_on_while_those_after_a_call_find_nothing() {
        let (mut reader, _kernel) = machine(2, 8);
        (0..5).for_each(|_| _ = reader.wait_for_request(false));
        assert_eq!([false, true].map(|it| reader.wait_for_request(it)), [Polled::Skipped, Polled::Nothing]);
    }

    #[test]
    fn the_real_count_of_threads_can_be_read() {
        let reader = BusyPoll::new(io::pipe().unwrap().0.into(), 1);
        assert!(reader.load.runnable_threads().is_some());
    }
}
