//! Sends a combiner's records in waves.
//!
//! A busy combiner leads dozens of inodes. Sent as they come, each of their records is five packets, five
//! syncs and five answers. Sent together, a whole wave costs no more than that. A wave waits for a small
//! share of the time that a record takes anyway, so the pause grows with the load, and a record that comes
//! after a lull does not wait at all.

use std::collections::BTreeSet;
use std::time::Duration;

use sixfold_proto::{InodeId, Instant};

/// This many waves leave in the time that it takes to save a record.
const WAVES_PER_RECORD: u32 = 3;
/// A longer time is a stall, which says nothing about the next record.
const RECORD_TIME_MAX: Duration = Duration::from_millis(8);
/// Each record moves the average by one part in this many.
const SMOOTHING: u32 = 32;

#[derive(Default)]
pub(crate) struct Waves {
    record_time: Duration,
    /// When the last wave left, and when the next may.
    sent_at: Instant,
    next_at: Instant,
    /// Inodes that had calls left over between waves.
    waiting: BTreeSet<InodeId>,
}

impl Waves {
    /// Whether a record may be sent. All the inodes that advance together go by one reading of the clock.
    pub(crate) fn is_leaving(&self, now: Instant) -> bool {
        now == self.sent_at || now >= self.next_at
    }

    pub(crate) fn note_sent(&mut self, now: Instant) {
        (self.sent_at, self.next_at) = (now, now + self.record_time / WAVES_PER_RECORD);
    }

    pub(crate) fn note_saved(&mut self, took: Duration) {
        self.record_time = (self.record_time * (SMOOTHING - 1) + took.min(RECORD_TIME_MAX)) / SMOOTHING;
    }

    pub(crate) fn wait(&mut self, inode: InodeId) {
        self.waiting.insert(inode);
    }

    /// The inodes whose wait is over.
    pub(crate) fn take_due(&mut self, now: Instant) -> BTreeSet<InodeId> {
        if self.is_leaving(now) { std::mem::take(&mut self.waiting) } else { BTreeSet::new() }
    }

    pub(crate) fn wake_at(&self) -> Option<Instant> {
        (!self.waiting.is_empty()).then_some(self.next_at)
    }
}
