//! Records that have arrived but cannot be taken yet, and stamps that are known to be saved.
//!
//! Successive holders use different connections, so their records can overtake each other, and a
//! server may not be a record's member at all. Keeping such records for a moment spares a repair.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use sixfold_proto::record::Record;
use sixfold_proto::{Instant, Stamp};

/// Roughly what an entry takes in the maps.
const INODE_BYTES: usize = 512;
const STAMP_BYTES: usize = 64;

pub(crate) struct Parked {
    records: BTreeMap<Stamp, Arc<Record>>,
    /// Saved stamps that the server has not reached.
    saved: BTreeSet<Stamp>,
    /// When the server last moved on, or else when the first of these arrived.
    pub(crate) since: Instant,
    record_bytes: usize,
}

impl Parked {
    pub(crate) fn new(now: Instant) -> Self {
        Self { records: BTreeMap::new(), saved: BTreeSet::new(), since: now, record_bytes: 0 }
    }

    /// Roughly the memory that it takes.
    pub(crate) fn bytes(&self) -> usize {
        INODE_BYTES + self.record_bytes + self.saved.len() * STAMP_BYTES
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.records.is_empty() && self.saved.is_empty()
    }

    pub(crate) fn park(&mut self, record: Arc<Record>) {
        if record.is_barrier() || self.saved.contains(&record.stamp) {
            self.note_saved(record.prev);
        }
        self.record_bytes += record.weight();
        self.record_bytes -= self.records.insert(record.stamp, record).map_or(0, |twin| twin.weight());
    }

    /// Whatever a saved record builds on is saved too.
    pub(crate) fn note_saved(&mut self, mut stamp: Stamp) {
        while self.saved.insert(stamp)
            && let Some(record) = self.records.get(&stamp)
        {
            stamp = record.prev;
        }
    }

    /// The saved stamps that the server has not reached, oldest first.
    pub(crate) fn saved(&self) -> impl DoubleEndedIterator<Item = Stamp> {
        self.saved.iter().copied()
    }

    pub(crate) fn get(&self, stamp: Stamp) -> Option<&Arc<Record>> {
        self.records.get(&stamp)
    }

    /// The records that may still be waiting for an acknowledgement.
    pub(crate) fn unsaved(&self) -> impl Iterator<Item = &Arc<Record>> {
        let newest = self.saved.last().copied().unwrap_or_default();
        self.records.range((Excluded(newest), Unbounded)).map(|(_, record)| record)
    }

    pub(crate) fn remove(&mut self, stamp: Stamp) {
        self.record_bytes -= self.records.remove(&stamp).map_or(0, |record| record.weight());
    }

    /// Drops what a server that has reached `stamp` has no more use for.
    pub(crate) fn drop_through(&mut self, stamp: Stamp) {
        while let Some((&oldest, _)) = self.records.first_key_value().filter(|(oldest, _)| **oldest <= stamp)
        {
            self.remove(oldest);
        }
        while self.saved.first().is_some_and(|oldest| *oldest <= stamp) {
            self.saved.pop_first();
        }
    }

    /// Drops the oldest records, and then the oldest stamps, until no more than `bytes` are left.
    pub(crate) fn shrink_to(&mut self, bytes: usize) {
        while self.bytes() > bytes
            && let Some((&oldest, _)) = self.records.first_key_value()
        {
            self.remove(oldest);
            self.saved = self.saved.split_off(&oldest.min(self.saved.last().copied().unwrap_or_default()));
        }
        while self.bytes() > bytes && self.saved.pop_first().is_some() {}
    }

    /// Records that, applied in order, take a copy from the version `from` to the saved version `to`.
    pub(crate) fn bridge(&self, from: Stamp, mut to: Stamp) -> Option<VecDeque<Arc<Record>>> {
        let mut chain = VecDeque::new();
        while to > from {
            let record = self.records.get(&to)?;
            chain.push_front(record.clone());
            to = record.prev;
        }
        Some(chain)
    }
}
