//! Records that have arrived but cannot be taken yet, and stamps that are known to be saved.
//!
//! Successive holders use different connections, so their records can overtake each other, and a
//! server may not be a record's member at all. Keeping such records for a moment spares a repair.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use sixfold_proto::record::{Record, Spare};
use sixfold_proto::{CELL, Instant, STRIPE, Stamp};

pub(crate) struct Parked {
    records: BTreeMap<Stamp, Arc<Record>>,
    /// Saved stamps that the server has not reached.
    saved: BTreeSet<Stamp>,
    /// When the server last moved on, or else when the first of these arrived.
    pub(crate) since: Instant,
    pub(crate) bytes: usize,
}

impl Parked {
    pub(crate) fn new(now: Instant) -> Self {
        Self { records: BTreeMap::new(), saved: BTreeSet::new(), since: now, bytes: 0 }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.records.is_empty() && self.saved.is_empty()
    }

    pub(crate) fn park(&mut self, record: Arc<Record>) {
        if record.is_barrier() || self.saved.contains(&record.stamp) {
            self.note_saved(record.prev);
        }
        self.bytes += weight(&record);
        self.bytes -= self.records.insert(record.stamp, record).map_or(0, |twin| weight(&twin));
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
        self.bytes -= self.records.remove(&stamp).map_or(0, |record| weight(&record));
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

    /// Drops the oldest records until no more than `bytes` are left.
    pub(crate) fn shrink_to(&mut self, bytes: usize) {
        while self.bytes > bytes
            && let Some((&oldest, _)) = self.records.first_key_value()
        {
            self.remove(oldest);
            self.saved = self.saved.split_off(&oldest.min(self.saved.last().copied().unwrap_or_default()));
        }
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

fn weight(record: &Record) -> usize {
    let spare = match &record.spare {
        Spare::None => 0,
        Spare::Neighbour(cells) => cells.count() * CELL,
        Spare::Whole(stripes) => stripes.count() * STRIPE,
    };
    let items: usize =
        record.change.items.values().map(|value| 64 + value.as_ref().map_or(0, |value| value.len())).sum();
    size_of::<Record>() + record.change.runs.count() * CELL + spare + items
}
