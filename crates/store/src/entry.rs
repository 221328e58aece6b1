//! What a server tells its store, and what it gets back.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sixfold_proto::head::{Head, Life};
use sixfold_proto::item::Key;
use sixfold_proto::record::{Fragment, Record, Standing};
use sixfold_proto::runs::Cells;
use sixfold_proto::wire::MESSAGE_BYTES_MAX;
use sixfold_proto::{CELL, InodeId, STRIPE, Stamp};

use crate::span::{Place, Span};

/// One change to one replica. The server has checked that it is allowed.
///
/// An entry that brings a stamp also raises the promise to that stamp's epoch. One that moves the
/// saved stamp drops the records that it passes by, but never a barrier from a later epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Entry {
    /// Makes a record pending. A barrier shelves all that was.
    Accept(Arc<Record>),
    /// Applies the records that lead to this one, pending or shelved. Nobody waits for it to be synced.
    Saved(Stamp),
    /// Applies this saved record. A partial copy stays partial.
    Learn(Arc<Record>),
    /// Raises the promise.
    Promise(u64),
    /// Repair begins: drops all records but barriers, and marks the copy partial.
    Partial,
    /// Overwrites items and cells, to repair a partial copy or mend a whole one. Stamps stay.
    Patch(Patch),
    /// Repair ends: the copy is this saved version.
    Whole(Stamp, Head),
    /// Keeps the copy aside: it shows as partial and sweeps pass it over, but all that it holds stays.
    Quarantine,
    /// Ends the quarantine.
    Restore,
    /// Leaves no trace of the inode, not even its promise.
    Erase,
}

/// Part of an inode, copied from other servers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Patch {
    /// Items that are set, or removed.
    pub items: BTreeMap<Key, Option<Bytes>>,
    /// Stripes that become holes, before `fragment` is written.
    pub holes: Vec<Range<u64>>,
    /// Stripes that are written. One that has a version and no cell is stored as damaged.
    pub fragment: Fragment,
}

/// This server's copy of an inode, but for its items and cells.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replica {
    /// Where it stands.
    pub standing: Standing,
    /// The head at `standing.saved`.
    pub head: Head,
    /// The records after that, in order.
    pub pending: Vec<Arc<Record>>,
    /// Records that the pending barrier has superseded, in order. They count for nothing in a takeover.
    /// But one may be saved without this server knowing it, and then its cells are still needed.
    pub shelved: Vec<Arc<Record>>,
    /// While the copy is in quarantine, the standing that it had before.
    pub quarantined: Option<Standing>,
}

impl Replica {
    /// Whether this is the saved version, or that of a pending or shelved record.
    pub fn holds(&self, stamp: Stamp) -> bool {
        self.records_through(stamp).is_some()
    }

    /// Whether this is a whole copy of an inode that has been deleted.
    pub fn is_tombstone(&self) -> bool {
        self.head.life == Life::Gone && !self.standing.partial
    }

    /// The pending record, if that is a barrier and nothing follows it.
    pub fn barrier(&self) -> Option<&Arc<Record>> {
        self.pending.last().filter(|last| last.is_barrier())
    }

    /// The records that lead from the saved version to `stamp`, if any do.
    pub(crate) fn records_through(&self, stamp: Stamp) -> Option<&[Arc<Record>]> {
        if stamp == self.standing.saved {
            return Some(&[]);
        }
        [&self.pending, &self.shelved].into_iter().find_map(|records| {
            let through = &records[..=records.iter().position(|record| record.stamp == stamp)?];
            Some(&through[last_barrier(through)..])
        })
    }

    /// The shelved records, then the pending ones.
    pub(crate) fn records_mut(&mut self) -> impl Iterator<Item = &mut Arc<Record>> {
        self.shelved.iter_mut().chain(&mut self.pending)
    }
}

/// Where the records that count begin: at the last barrier, if there is one.
pub(crate) fn last_barrier(records: &[Arc<Record>]) -> usize {
    records.iter().rposition(|record| record.is_barrier()).unwrap_or(0)
}

/// An entry as the log has it: in place of its bulk cells, where they went.
#[derive(Serialize, Deserialize)]
pub(crate) struct Logged {
    /// Counts the entries since the store was opened.
    pub serial: u64,
    pub inode: InodeId,
    pub entry: Entry,
    pub bulk: Vec<Span>,
}

impl Logged {
    /// A good checksum shows only that these bytes were written. This checks that replaying them is safe.
    pub(crate) fn is_sound(&self, heap_end_max: u64) -> bool {
        let is_placed = |span: &Span| {
            let count = span.stripes.end.saturating_sub(span.stripes.start);
            matches!(span.place, Place::Heap { address, tail } if address < heap_end_max && usize::from(tail) <= CELL)
                && (1..=(MESSAGE_BYTES_MAX / CELL) as u64).contains(&count)
                && span.stripes.end <= u64::MAX / STRIPE as u64 + count
        };
        let cells = match &self.entry {
            Entry::Accept(record) | Entry::Learn(record) => &record.change.runs,
            Entry::Patch(patch) => &patch.fragment.cells,
            _ => return self.bulk.is_empty(),
        };
        cells.is_well_formed() && self.bulk.iter().all(is_placed)
    }
}

impl Entry {
    /// The cells that the entry writes.
    pub(crate) fn spans(&self) -> Vec<Span> {
        match self {
            Self::Accept(record) | Self::Learn(record) => record_spans(record).collect(),
            Self::Patch(patch) => fragment_spans(&patch.fragment).collect(),
            _ => Vec::new(),
        }
    }

    /// The keys of the items that the entry sets or removes.
    pub(crate) fn keys(&self) -> impl Iterator<Item = &Key> {
        let items = match self {
            Self::Accept(record) | Self::Learn(record) => Some(&record.change.items),
            Self::Patch(patch) => Some(&patch.items),
            _ => None,
        };
        items.into_iter().flat_map(BTreeMap::keys)
    }

    /// Whether all that it does is to add a pending record, so that dropping the record undoes it. The
    /// first record of an inode or of an epoch does more.
    pub(crate) fn can_be_forgotten(&self) -> bool {
        let Self::Accept(record) = self else { return false };
        record.prev != Stamp::ZERO && record.prev.epoch == record.stamp.epoch && !record.is_barrier()
    }

    /// The entry without the cells of `bulk`.
    pub(crate) fn without(&self, bulk: &[Span]) -> Self {
        match self {
            Self::Accept(record) => Self::Accept(record_without(record, bulk)),
            Self::Learn(record) => Self::Learn(record_without(record, bulk)),
            Self::Patch(patch) => {
                let mut patch = patch.clone();
                remove(&mut patch.fragment.cells, bulk);
                Self::Patch(patch)
            }
            other => other.clone(),
        }
    }
}

pub(crate) fn record_spans(record: &Record) -> impl Iterator<Item = Span> {
    record
        .change
        .runs
        .iter()
        .map(|(first, cells)| Span::in_memory(first, record.stamp.stripe_version(), cells.clone()))
}

pub(crate) fn fragment_spans(fragment: &Fragment) -> impl Iterator<Item = Span> {
    fragment.extents.iter().flat_map(|extent| {
        let runs = fragment.cells.within(extent.stripes.clone());
        runs.map(|(first, cells)| Span::in_memory(first, extent.version, cells))
    })
}

/// The stripes to which a fragment gives a version, as if it had none of their cells.
pub(crate) fn lost_spans(fragment: &Fragment) -> impl Iterator<Item = Span> {
    let extents = fragment.extents.iter();
    extents.map(|extent| Span {
        stripes: extent.stripes.clone(),
        version: extent.version,
        place: Place::Lost,
    })
}

pub(crate) fn record_without(record: &Arc<Record>, bulk: &[Span]) -> Arc<Record> {
    let mut record = record.clone();
    if !bulk.is_empty() {
        remove(&mut Arc::make_mut(&mut record).change.runs, bulk);
    }
    record
}

fn remove(cells: &mut Cells, bulk: &[Span]) {
    bulk.iter().for_each(|span| cells.remove(span.stripes.clone()));
}
