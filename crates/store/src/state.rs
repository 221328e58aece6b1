//! What each entry does to an inode. A running store and the replay of its log both come through here.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sixfold_proto::head::{Head, Life};
use sixfold_proto::record::{Record, Standing};
use sixfold_proto::{InodeId, Stamp};
use xxhash_rust::xxh3::xxh3_64;

use crate::entry::record_without;
use crate::layer::{Dead, Delta, Layer};
use crate::span::{STRIDE, Span};
use crate::{Entry, Replica};

/// An inode's row in the table. It has the pending records, so they outlive the log.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct State {
    pub replica: Replica,
    /// For each pending record, where its bulk cells are.
    pub bulk: Vec<Vec<Span>>,
    /// False if the inode has had no entry, or was erased by its last.
    pub exists: bool,
}

impl State {
    pub(crate) fn absent(inode: InodeId) -> Self {
        let replica =
            Replica { standing: Standing::default(), head: Head::initial(inode), pending: Vec::new() };
        Self { replica, bulk: Vec::new(), exists: false }
    }

    /// Does what `entry` says. `bulk` says where its bulk cells went.
    pub(crate) fn apply(&mut self, inode: InodeId, entry: Entry, bulk: Vec<Span>, layer: &mut Layer) {
        let (delta, dead) = (layer.deltas.entry(inode).or_default(), &mut layer.dead);
        let cells_before = delta.spans.cells_in_memory;
        // This spares reads of a new inode a search of the table.
        delta.cleared |= !std::mem::replace(&mut self.exists, true);
        match entry {
            Entry::Accept(record) => {
                if record.is_barrier() {
                    self.keep_pending(0, dead);
                }
                self.replica.pending.push(record);
                self.bulk.push(bulk);
            }
            Entry::Saved(stamp) => {
                let count = self.pending_through(stamp).map_or(0, <[_]>::len);
                for _ in 0..count {
                    let (record, bulk) = (self.replica.pending.remove(0), self.bulk.remove(0));
                    self.save(&record, bulk, delta, dead);
                }
            }
            Entry::Learn(record) => {
                self.keep_pending(0, dead);
                self.save(&record, bulk, delta, dead);
            }
            Entry::Promise(epoch) => self.promise(epoch),
            Entry::Partial => {
                self.keep_pending(0, dead);
                self.replica.standing.partial = true;
            }
            Entry::Patch(patch) => delta.patch(&patch, bulk, dead),
            Entry::Whole(stamp, head) => {
                self.keep_pending(0, dead);
                if head.life == Life::Gone {
                    delta.clear(dead);
                }
                self.replica.standing = Standing { saved: stamp, partial: false, ..self.replica.standing };
                self.replica.head = head;
            }
            Entry::Erase => {
                self.keep_pending(0, dead);
                delta.clear(dead);
                *self = Self::absent(inode);
            }
        }
        layer.heap_bytes -= cells_before * STRIDE as u64;
        layer.heap_bytes += delta.spans.cells_in_memory * STRIDE as u64;
        self.restate();
    }

    /// Drops all but the first `count` pending records.
    pub(crate) fn keep_pending(&mut self, count: usize, dead: &mut Dead) {
        self.replica.pending.truncate(count);
        dead.extend(self.bulk.drain(count..).flatten().filter_map(|span| span.addresses()));
        self.restate();
    }

    /// The pending records that lead from the saved version to `stamp`, if they do.
    pub(crate) fn pending_through(&self, stamp: Stamp) -> Option<&[Arc<Record>]> {
        let Replica { standing, pending, .. } = &self.replica;
        if stamp == standing.saved {
            return Some(&[]);
        }
        Some(&pending[..=pending.iter().position(|record| record.stamp == stamp)?])
    }

    /// The state as the table has it.
    pub(crate) fn without_bulk_cells(&self) -> Self {
        let mut state = self.clone();
        for (record, bulk) in state.replica.pending.iter_mut().zip(&self.bulk) {
            *record = record_without(record, bulk);
        }
        state
    }

    /// Whether sweeps compare this inode.
    pub(crate) fn is_listed(&self) -> bool {
        let Replica { standing, head, .. } = &self.replica;
        (standing.last != Stamp::ZERO || standing.partial) && head.life != Life::Gone
    }

    /// What the inode adds to its bucket's digest.
    pub(crate) fn digest(&self, inode: InodeId) -> u64 {
        let Standing { last, partial, .. } = self.replica.standing;
        let words = [inode.0, last.epoch.into(), last.seq, last.tenure.0, partial.into()];
        if self.is_listed() { xxh3_64(words.map(u64::to_le_bytes).as_flattened()) } else { 0 }
    }

    /// Whether a server may have to do something about this inode unasked.
    pub(crate) fn is_unsettled(&self) -> bool {
        let Replica { standing, head, pending } = &self.replica;
        let undecided = !pending.is_empty() || standing.promised > standing.last.epoch;
        self.exists && (undecided || standing.partial || head.has_chores())
    }

    fn save(&mut self, record: &Record, bulk: Vec<Span>, delta: &mut Delta, dead: &mut Dead) {
        delta.apply(record, bulk, dead);
        self.replica.head.clone_from(&record.change.head);
        self.replica.standing.saved = record.stamp;
    }

    fn promise(&mut self, epoch: u32) {
        self.replica.standing.promised = self.replica.standing.promised.max(epoch);
    }

    /// Brings up to date the parts of the standing that follow from the rest.
    fn restate(&mut self) {
        let Replica { standing, pending, .. } = &mut self.replica;
        standing.last = pending.last().map_or(standing.saved, |record| record.stamp);
        standing.barrier = pending.first().is_some_and(|record| record.is_barrier());
        let epoch = standing.last.epoch;
        self.promise(epoch);
    }
}
