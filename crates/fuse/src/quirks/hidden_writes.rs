//! Finds out how a write goes on when `/proc` does not show its call, as with `io_uring` and 32-bit programs.
//!
//! The kernel adds a call's whole length to its thread's `write_bytes` before it sends the first piece. So that count, less what
//! has arrived, is the most that can be left of the call. It is exact unless the thread has also written to another file system.
//!
//! The bytes are sought among the entries of the process's rings, and in the thread's registers. A program may use an entry or a
//! list of buffers again once it has submitted them, so what is found is a **forecast**, which the next piece must bear out.

use std::collections::BTreeSet;
use std::fs;
use std::ops::Range;

use bytes::Bytes;
use parking_lot::Mutex;
use procfs_core::FromRead;
use procfs_core::process::{Io, Stat, StatFlags};
use sixfold_protocol::Clock;
use sixfold_protocol::hash::HashMap;
use sixfold_transport::SystemClock;

use super::ring_entries::{RingEntry, ring_entries};
use super::source::{Buffers, Source};
use super::syscall::MAY_READ_PROC;

/// All are forgotten when there are more. That makes a count too high, which is safe.
const THREADS_MAX: usize = 1 << 16;
/// How many of the writes in a process's rings are looked at.
const CANDIDATES_MAX: usize = 4096;
/// So many of them are compared in full.
const LOOKALIKES_MAX: usize = 256;

/// By thread, how much of its `write_bytes` is accounted for.
#[derive(Default)]
pub(crate) struct Tallies(Mutex<HashMap<u32, Tally>>);

#[derive(Default)]
struct Tally {
    /// Nanoseconds after the machine's start. A younger thread is another with the same number.
    since: u64,
    /// The part of the count that the last look found to be new.
    call: Range<u64>,
    sent: u64,
}

/// What `/proc` says of a thread that waits for the answer to a piece.
#[derive(Clone, Copy)]
pub(crate) struct Writer {
    thread: u32,
    started_at: u64,
    pub(crate) write_bytes: Option<u64>,
    /// It works for a loop device, say.
    pub(crate) is_kernels: bool,
    /// It is a worker of `io_uring`.
    pub(crate) is_rings: bool,
}

/// How many of a call's bytes lie before a piece, and how many at most after it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Extent {
    pub(crate) before: u64,
    pub(crate) after: u64,
}

impl Writer {
    /// This reads `/proc`, so no task may call it.
    pub(crate) fn of(thread: u32) -> Option<Self> {
        (*MAY_READ_PROC).then_some(())?;
        let stat = Stat::from_read(&*fs::read(format!("/proc/{thread}/task/{thread}/stat")).ok()?).ok()?;
        Some(Self {
            thread,
            started_at: stat.starttime * (1_000_000_000 / rustix::param::clock_ticks_per_second()),
            write_bytes: Io::from_file(format!("/proc/{thread}/task/{thread}/io"))
                .ok()
                .map(|io| io.write_bytes),
            is_kernels: stat.flags & StatFlags::PF_KTHREAD.bits() != 0,
            is_rings: stat.flags & libc::PF_IO_WORKER as u32 != 0,
        })
    }
}

impl Tallies {
    /// Must be called for every piece.
    pub(crate) fn count(&self, thread: u32, length: usize) {
        let tallies = &mut *self.0.lock();
        if tallies.len() >= THREADS_MAX {
            tallies.clear();
        }
        tallies.entry(thread).or_insert_with(Tally::from_now).sent += length as u64;
    }

    /// Where in its call the piece lies that has been counted last. All that the `writer` had sent when it was seen must have been counted.
    pub(crate) fn extent(&self, writer: Writer, length: usize) -> Option<Extent> {
        let (tallies, count, length) = (&mut *self.0.lock(), writer.write_bytes?, length as u64);
        let tally = tallies.get_mut(&writer.thread)?;
        if writer.started_at > tally.since {
            *tally = Tally { sent: length, ..Tally::from_now() };
        }
        if count != tally.call.end {
            // The call before may have ended short, or been overrated.
            tally.call = tally.call.end.max(tally.sent.saturating_sub(length))..count;
            tally.sent = tally.call.start + length;
        }
        Some(Extent {
            before: tally.sent.checked_sub(tally.call.start + length)?,
            after: count.checked_sub(tally.sent)?,
        })
    }
}

impl Tally {
    fn from_now() -> Self {
        Self { since: SystemClock.now().0, ..Self::default() }
    }
}

impl Extent {
    /// The next `wanted` bytes after a piece, if every write of the call's length that has that piece agrees on them. Only an append
    /// has no `offset`. This reads the thread's memory, so no task may call it.
    pub(crate) fn forecast(
        self,
        thread: u32,
        offset: Option<u64>,
        piece: &[u8],
        wanted: u64,
    ) -> Option<Bytes> {
        let (start, end) = (self.before, self.before + piece.len() as u64);
        let may_be_it = |entry: &RingEntry| {
            entry.is_write && entry.offset.zip(offset).is_none_or(|(its, own)| its.wrapping_add(start) == own)
        };
        let in_rings =
            BTreeSet::from_iter(ring_entries(thread).into_iter().filter(may_be_it).map(|it| it.buffers));
        let candidates = in_registers(thread).into_iter().flatten().chain(in_rings);
        let sources = candidates.take(CANDIDATES_MAX).filter_map(|it| it.source(thread));
        let ends_alike =
            |source: &Source| piece.ends_with(&source.read(start.max(end.saturating_sub(256))..end));
        let mut sequels = sources
            .filter(|source| source.length() == end + self.after && ends_alike(source))
            .take(LOOKALIKES_MAX)
            .map(|source| (source.read(end..end + wanted), source))
            .collect::<Vec<_>>()
            .into_iter();
        let has_piece = |source: &Source| source.read(start..end) == piece;
        let (found, _) = sequels.find(|(_, source)| has_piece(source))?;
        let is_disputed = sequels.any(|(other, source)| other != found && has_piece(&source));
        (found.len() as u64 == wanted && !is_disputed).then(|| found.into())
    }
}

/// Every call that writes, in any numbering, has its buffer or its list as its second argument, and their length as its third.
fn in_registers(thread: u32) -> Option<[Buffers; 3]> {
    let line = fs::read_to_string(format!("/proc/{thread}/syscall")).ok()?;
    let mut arguments =
        line.split(' ').skip(2).map(|word| u64::from_str_radix(word.strip_prefix("0x")?, 16).ok());
    let (address, count) = (arguments.next()??, arguments.next()??);
    Some([None, Some(4), Some(8)].map(|list_word| Buffers { address, count, list_word }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_is_never_taken_for_shorter_than_it_is() {
        let tallies = Tallies::default();
        let piece = |length, write_bytes, started_at| {
            tallies.count(1, length);
            let writer = Writer {
                thread: 1,
                started_at,
                write_bytes: Some(write_bytes),
                is_kernels: false,
                is_rings: false,
            };
            tallies.extent(writer, length).map(|it| (it.before, it.after))
        };
        // Nobody looks at a short write.
        tallies.count(1, 10);
        assert_eq!([piece(300, 710, 0), piece(300, 710, 0)], [Some((0, 400)), Some((300, 100))]);
        // That call has ended short, and the thread has then written 4,096 bytes elsewhere.
        assert_eq!([piece(300, 5106, 0), piece(300, 5406, 0)], [Some((0, 4096)), Some((0, 0))]);
        // Another thread has the number now.
        assert_eq!(piece(300, 5706, u64::MAX), Some((0, 5406)));
    }
}
