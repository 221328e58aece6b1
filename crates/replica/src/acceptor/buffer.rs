//! Log entries that have arrived but cannot be taken yet, and versions that are known to be committed.
//!
//! Successive holders use different connections, so their log entries can overtake each other. A holder also sends its
//! entries to a server whose grant it lacks, and that server can take them only once they are committed. Keeping such
//! entries for a moment spares a repair.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::time::Duration;

use sixfold_protocol::entry::LogEntry;
use sixfold_protocol::{Instant, Version};

use crate::stalls::is_slow;

/// Roughly what an empty buffer and one committed version take in memory.
const INODE_BYTES: usize = 512;
const VERSION_BYTES: usize = 64;
/// Far more entries than the last few holders of a lock can have left uncommitted.
const UNCOMMITTED_MAX: usize = 64;

#[derive(Default)]
pub(crate) struct Buffer {
    entries: BTreeMap<Version, Arc<LogEntry>>,
    /// Committed versions that the server has not reached.
    committed: BTreeSet<Version>,
    /// When the copy last moved on, or else when the buffer was made.
    since: Instant,
    /// Since when an entry has been waiting, unless that has been reported as a stall.
    waiting_since: Option<Instant>,
    entry_bytes: usize,
}

impl Buffer {
    pub(super) fn new(now: Instant) -> Self {
        Self { since: now, ..Self::default() }
    }

    pub(super) fn note_progress(&mut self, now: Instant) {
        (self.since, self.waiting_since) = (now, self.waiting_since.and(Some(now)));
    }

    pub(super) fn stuck_for(&self, now: Instant) -> Duration {
        now - self.since
    }

    /// How long an entry has waited, if that is long and has not been returned before.
    pub(super) fn poll_slow_wait(&mut self, now: Instant) -> Option<Duration> {
        self.waiting_since.take_if(|since| is_slow(now - *since)).map(|since| now - since)
    }

    /// Roughly the memory that it takes.
    pub(super) fn bytes(&self) -> usize {
        INODE_BYTES + self.entry_bytes + self.committed.len() * VERSION_BYTES
    }

    pub(super) fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.committed.is_empty()
    }

    /// A recovery entry shows that the version on which it builds is committed.
    pub(super) fn insert(&mut self, entry: Arc<LogEntry>, now: Instant) {
        self.waiting_since.get_or_insert(now);
        if entry.is_recovery_entry() || self.committed.contains(&entry.version) {
            self.note_committed(entry.prev);
        }
        self.entry_bytes += entry.weight();
        self.entry_bytes -= self.entries.insert(entry.version, entry).map_or(0, |twin| twin.weight());
    }

    /// Whatever a committed entry builds on is committed too.
    pub(super) fn note_committed(&mut self, mut version: Version) {
        while self.committed.insert(version)
            && let Some(entry) = self.entries.get(&version)
        {
            version = entry.prev;
        }
    }

    /// The committed versions that the server has not reached, oldest first.
    pub(crate) fn committed(&self) -> impl DoubleEndedIterator<Item = Version> {
        self.committed.iter().copied()
    }

    pub(crate) fn get(&self, version: Version) -> Option<&Arc<LogEntry>> {
        self.entries.get(&version)
    }

    /// The log entries that may still be waiting for an acknowledgement, oldest first. These are searched at every
    /// arrival, so only the newest few count: a writer that buffered thousands would otherwise hold the server up.
    pub(super) fn uncommitted(&self) -> impl Iterator<Item = &Arc<LogEntry>> {
        let newest = self.committed.last().copied().unwrap_or_default();
        let mut newer = self.entries.range((Excluded(newest), Unbounded));
        let after = newer.nth_back(UNCOMMITTED_MAX).map_or(newest, |(version, _)| *version);
        self.entries.range((Excluded(after), Unbounded)).map(|(_, entry)| entry)
    }

    pub(super) fn remove(&mut self, version: Version) {
        self.entry_bytes -= self.entries.remove(&version).map_or(0, |entry| entry.weight());
    }

    /// Drops what a copy that has reached `version` has no more use for.
    pub(super) fn drop_through(&mut self, version: Version) {
        while let Some((&oldest, _)) =
            self.entries.first_key_value().filter(|(oldest, _)| **oldest <= version)
        {
            self.remove(oldest);
        }
        while self.committed.first().is_some_and(|oldest| *oldest <= version) {
            self.committed.pop_first();
        }
    }

    /// Drops the oldest log entries, and then the oldest versions, until no more than `bytes` are left.
    pub(super) fn shrink_to(&mut self, bytes: usize) {
        while self.bytes() > bytes
            && let Some((&oldest, _)) = self.entries.first_key_value()
        {
            self.remove(oldest);
            self.committed =
                self.committed.split_off(&oldest.min(self.committed.last().copied().unwrap_or_default()));
        }
        while self.bytes() > bytes && self.committed.pop_first().is_some() {}
    }

    /// Log entries that, applied in order, take a copy from the version `from` to the committed version `to`.
    pub(crate) fn bridge(&self, from: Version, mut to: Version) -> Option<VecDeque<Arc<LogEntry>>> {
        let mut chain = VecDeque::new();
        while to > from {
            let entry = self.entries.get(&to)?;
            chain.push_front(entry.clone());
            to = entry.prev;
        }
        Some(chain)
    }
}
