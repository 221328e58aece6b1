//! Keeps a read through `io_uring` atomic when it reaches the end of the file.
//!
//! After a short read, `io_uring` asks for the rest of the buffer, and gives the program both parts as one result. If
//! the file was overwritten and extended in between, those would be bytes that it never held. So the second request
//! reads the first part again, and is refused if that has changed. The kernel then returns the first part alone.
//!
//! The second request looks like one that the program makes itself, so it cannot be answered with a false end of file.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use fuser::PollEvents;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_128;

/// The kernel does not ask for the rest if it knows of no more bytes, so most short reads are never followed up.
const REMEMBERED_MAX: usize = 64;

/// The recent short reads through one handle.
#[derive(Default)]
pub(crate) struct ShortReads(Mutex<State>);

#[derive(Default)]
struct State {
    is_read_by_ring: bool,
    recent: VecDeque<ShortRead>,
}

struct ShortRead {
    given: Range<u64>,
    /// Where the request ended.
    limit: u64,
    hash: u128,
}

impl ShortReads {
    /// `io_uring` polls a file before it asks for the rest. `poll`, `select` and `epoll` always ask about hang-ups too.
    pub(crate) fn note_poll(&self, events: PollEvents) {
        self.0.lock().is_read_by_ring |=
            events.contains(PollEvents::POLLIN) && !events.contains(PollEvents::POLLHUP);
    }

    /// Where to start reading, for a request of these bytes.
    pub(crate) fn start(&self, asked: &Range<u64>) -> u64 {
        let state = self.0.lock();
        let followed = state.recent.iter().filter(|read| state.is_read_by_ring && read.leaves(asked));
        followed.map(|read| read.given.start).min().unwrap_or(asked.start)
    }

    /// Cuts the reply out of what has been read from `start`. Gives nothing if it might be joined to older bytes.
    pub(crate) fn reply(&self, asked: &Range<u64>, start: u64, data: &Bytes) -> Option<Bytes> {
        let state = &mut *self.0.lock();
        let index = |offset: u64| data.len().min((offset - start) as usize);
        let rest = data.slice(index(asked.start)..);
        let (unchanged, changed): (Vec<_>, Vec<_>) = (0..state.recent.len())
            .filter(|&at| state.recent[at].leaves(asked) && state.recent[at].given.start >= start)
            .partition(|&at| {
                let read = &state.recent[at];
                read.hash == xxh3_128(&data[index(read.given.start)..index(read.given.end)])
            });
        // Nothing says which of them this request follows, so those that have changed are kept the longest.
        if let Some(&at) = unchanged.first().or(changed.first()) {
            state.recent.remove(at);
        }
        if rest.is_empty() {
            return Some(rest);
        }
        if !changed.is_empty() {
            return None;
        }
        let given = start..start + data.len() as u64;
        if given.end < asked.end {
            state.remember(ShortRead { given, limit: asked.end, hash: xxh3_128(data) });
        }
        Some(rest)
    }
}

impl State {
    /// Older kernels first poll after the first short read, so one is remembered for every handle.
    fn remember(&mut self, read: ShortRead) {
        if self.recent.len() >= if self.is_read_by_ring { REMEMBERED_MAX } else { 1 } {
            self.recent.pop_front();
        }
        self.recent.push_back(read);
    }
}

impl ShortRead {
    /// Whether these bytes are exactly those that it did not give.
    fn leaves(&self, bytes: &Range<u64>) -> bool {
        *bytes == (self.given.end..self.limit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(reads: &ShortReads, file: &'static str, asked: Range<u64>) -> Option<Bytes> {
        let start = reads.start(&asked);
        reads.reply(&asked, start, &Bytes::from(file.get(start as usize..).unwrap_or_default()))
    }

    fn polled_for(events: PollEvents) -> ShortReads {
        let reads = ShortReads::default();
        assert_eq!(read(&reads, "old", 0..9).unwrap(), "old");
        reads.note_poll(events);
        reads
    }

    #[test]
    fn the_rest_is_refused_once_if_the_file_has_both_changed_and_grown() {
        let ring = || polled_for(PollEvents::POLLIN);
        assert_eq!(read(&ring(), "old+", 3..9).unwrap(), "+");
        assert_eq!(read(&ring(), "new", 3..9).unwrap(), "");
        assert_eq!(read(&ring(), "", 3..9).unwrap(), "");
        assert_eq!(read(&ring(), "new+", 3..12).unwrap(), "+");
        let reads = ring();
        assert_eq!(read(&reads, "new+", 3..9), None);
        assert_eq!(read(&reads, "new+", 3..9).unwrap(), "+");
    }

    #[test]
    fn a_third_part_depends_on_the_first() {
        let reads = polled_for(PollEvents::POLLIN);
        assert_eq!(read(&reads, "old+", 3..9).unwrap(), "+");
        assert_eq!(read(&reads, "new++", 4..9), None);
    }

    #[test]
    fn a_newer_read_does_not_vouch_for_an_older_one() {
        let reads = polled_for(PollEvents::POLLIN);
        assert_eq!(read(&reads, "new", 0..9).unwrap(), "new");
        assert_eq!([read(&reads, "new+", 3..9), read(&reads, "new+", 3..9)], [None, None]);
    }

    #[test]
    fn a_program_without_a_ring_is_never_refused() {
        assert_eq!(read(&polled_for(PollEvents::POLLIN | PollEvents::POLLHUP), "new+", 3..9).unwrap(), "+");
    }
}
