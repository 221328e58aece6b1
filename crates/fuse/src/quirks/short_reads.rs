//! Keeps a read through `io_uring` atomic when it reaches the end of the file.
//!
//! After a short read, `io_uring` asks for the rest of the buffer, and gives the program both parts as one result. If
//! the file was overwritten and extended in between, those would be bytes that it never held. So the second request
//! reads the first part again, and is refused if that has changed. The kernel then returns the first part alone.
//!
//! The second request looks like one that the program makes itself, so it cannot be answered with a false end of file.
//! Only for a read at offset -1 does the file's position tell them apart, and there an error would leave that position unmoved.

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use fuser::PollEvents;
use parking_lot::Mutex;
use sixfold_protocol::IO_BYTES_MAX;
use xxhash_rust::xxh3::xxh3_128;

use crate::kernel::page_bytes;

/// The kernel does not ask for the rest if it knows of no more bytes, so most short reads are never followed up.
const REMEMBERED_MAX: usize = 1024;

/// Whether any program has used `io_uring` on the mount.
#[derive(Default)]
pub(crate) struct Rings(AtomicBool);

impl Rings {
    /// `io_uring` polls a file before it asks for the rest. `poll`, `epoll` and `select` ask about more than it does.
    pub(crate) fn note_poll(&self, events: PollEvents) {
        let is_a_rings = events.intersects(PollEvents::POLLIN | PollEvents::POLLOUT)
            && !events.intersects(PollEvents::POLLHUP | PollEvents::POLLWRBAND);
        self.0.fetch_or(is_a_rings, Ordering::Relaxed);
    }

    pub(crate) fn are_used(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

/// The recent short reads through one handle.
#[derive(Default)]
pub(crate) struct ShortReads {
    recent: Mutex<VecDeque<ShortRead>>,
    forgotten: Mutex<Option<Forgotten>>,
}

/// The rests of the reads that have been forgotten all start within `starts`, and are no longer than this.
struct Forgotten {
    starts: RangeInclusive<u64>,
    length_max: u64,
}

struct ShortRead {
    given: Range<u64>,
    /// Where the request ended.
    limit: u64,
    hash: u128,
}

impl ShortReads {
    /// Older kernels first poll after the first short read, so the latest is remembered even if no ring has been used.
    pub(crate) fn note(&self, asked: Range<u64>, data: &[u8], rings: &Rings) {
        let given = asked.start..asked.start + data.len() as u64;
        if !given.is_empty() && given.end < asked.end {
            let (read, recent) =
                (ShortRead { given, limit: asked.end, hash: xxh3_128(data) }, &mut *self.recent.lock());
            if !rings.are_used() {
                recent.clear();
            } else if recent.len() >= REMEMBERED_MAX
                // A read into a larger buffer need not be atomic.
                && let Some(oldest) = recent.pop_front().filter(|oldest| !oldest.may_be_cut())
            {
                self.forget(oldest.given.end..oldest.limit);
            }
            recent.push_back(read);
        }
    }

    fn forget(&self, Range { start, end }: Range<u64>) {
        let forgotten = &mut *self.forgotten.lock();
        let Forgotten { starts, length_max } =
            forgotten.get_or_insert(Forgotten { starts: start..=start, length_max: 0 });
        (*starts, *length_max) =
            (start.min(*starts.start())..=start.max(*starts.end()), (end - start).max(*length_max));
    }

    /// Whether these bytes may be the rest of a read that has been forgotten. A program that follows a file
    /// asks for a whole buffer, which is longer than any rest.
    pub(crate) fn may_be_forgotten(&self, asked: &Range<u64>) -> bool {
        let forgotten = self.forgotten.lock();
        forgotten
            .as_ref()
            .is_some_and(|it| it.starts.contains(&asked.start) && asked.end - asked.start <= it.length_max)
    }

    pub(crate) fn may_be_rest(&self, asked: &Range<u64>) -> bool {
        self.start(asked).is_some() || self.may_be_forgotten(asked)
    }

    /// If these bytes are the rest of an earlier read, where that began.
    pub(crate) fn start(&self, asked: &Range<u64>) -> Option<u64> {
        self.recent.lock().iter().filter(|read| read.leaves(asked)).map(|read| read.given.start).min()
    }

    /// Cuts the rest out of what has been read again from `start`. Gives nothing if it might be joined to older bytes.
    pub(crate) fn rest(&self, asked: &Range<u64>, start: u64, whole: &Bytes) -> Option<Bytes> {
        let recent = &mut *self.recent.lock();
        let index = |offset: u64| whole.len().min((offset - start) as usize);
        let mut hashed = (0..0, 0);
        let (unchanged, changed): (Vec<_>, Vec<_>) = (0..recent.len())
            .filter(|&at| recent[at].leaves(asked) && recent[at].given.start >= start)
            .partition(|&at| {
                let ShortRead { given, hash, .. } = &recent[at];
                if hashed.0 != *given {
                    hashed = (given.clone(), xxh3_128(&whole[index(given.start)..index(given.end)]));
                }
                hashed.1 == *hash
            });
        // Nothing says which of them this request follows, so those that have changed are kept the longest.
        if let Some(&at) = unchanged.first().or(changed.first()) {
            recent.remove(at);
        }
        Some(whole.slice(index(asked.start)..)).filter(|rest| rest.is_empty() || changed.is_empty())
    }
}

impl ShortRead {
    /// The kernel cuts a request for a large buffer.
    fn may_be_cut(&self) -> bool {
        self.limit - self.given.start + page_bytes() > IO_BYTES_MAX as u64
    }

    /// Whether these bytes are just those that it did not give.
    fn leaves(&self, bytes: &Range<u64>) -> bool {
        bytes.start == self.given.end
            && (bytes.end == self.limit || self.may_be_cut() && bytes.end > self.limit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RINGS: fn() -> Rings = || Rings(true.into());

    fn after_reading(files: &[&str]) -> ShortReads {
        let reads = ShortReads::default();
        files.iter().for_each(|file| reads.note(0..9, file.as_bytes(), &RINGS()));
        reads
    }

    fn rest(reads: &ShortReads, file: &'static str) -> Option<Bytes> {
        reads.rest(&(3..9), reads.start(&(3..9)).unwrap(), &Bytes::from(file))
    }

    #[test]
    fn the_rest_is_refused_once_if_the_file_has_both_changed_and_grown() {
        for (file, expected) in [("old+", "+"), ("new", ""), ("", "")] {
            assert_eq!(rest(&after_reading(&["old"]), file).unwrap(), expected);
        }
        let reads = after_reading(&["old"]);
        assert_eq!(reads.start(&(3..12)), None);
        assert_eq!(rest(&reads, "new+"), None);
        assert_eq!(reads.start(&(3..9)), None);
    }

    #[test]
    fn a_third_part_depends_on_the_first() {
        let reads = after_reading(&["old"]);
        assert_eq!(rest(&reads, "old+").unwrap(), "+");
        reads.note(0..9, b"old+", &RINGS());
        assert_eq!(reads.rest(&(4..9), reads.start(&(4..9)).unwrap(), &Bytes::from("new++")), None);
    }

    #[test]
    fn a_newer_read_does_not_vouch_for_an_older_one() {
        let reads = after_reading(&["old", "new"]);
        assert_eq!([rest(&reads, "new+"), rest(&reads, "new+")], [None, None]);
    }

    #[test]
    fn the_rest_is_refused_however_many_short_reads_are_under_way() {
        let reads = after_reading(&["old"; REMEMBERED_MAX + 1]);
        (0..REMEMBERED_MAX).for_each(|_| assert_eq!(rest(&reads, "new+"), None));
        assert_eq!([3..9, 3..12, 0..6].map(|asked| reads.may_be_forgotten(&asked)), [true, false, false]);
    }

    #[test]
    fn no_other_kind_of_poll_passes_for_a_rings() {
        let rings = Rings::default();
        rings.note_poll(PollEvents::POLLIN | PollEvents::POLLHUP);
        // These come from a `select` for writing, and from one for exceptions.
        rings.note_poll(
            PollEvents::POLLOUT | PollEvents::POLLWRBAND | PollEvents::POLLERR | PollEvents::POLLPRI,
        );
        rings.note_poll(PollEvents::POLLPRI);
        assert!(!rings.are_used());
        rings.note_poll(PollEvents::POLLIN);
        assert!(rings.are_used());
    }
}
