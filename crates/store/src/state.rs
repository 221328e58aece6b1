//! What each entry does to an inode. A running store and the replay of its log both come through here.

use std::mem::take;

use serde::{Deserialize, Serialize};
use sixfold_proto::head::{Head, Life};
use sixfold_proto::record::{Record, Standing};
use sixfold_proto::{CELL, InodeId, Stamp};
use xxhash_rust::xxh3::xxh3_64;

use crate::entry::{last_barrier, record_without};
use crate::layer::{Below, Dead, Delta, Layer};
use crate::span::{STRIDE, Span};
use crate::{Entry, Replica};

/// An inode's row in the table. It has the pending records, so they outlive the log.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct State {
    pub replica: Replica,
    /// For each shelved record and then each pending one, where its bulk cells are.
    pub bulk: Vec<Vec<Span>>,
    /// False if the inode has had no entry, or was erased by its last.
    pub exists: bool,
}

/// For each [kind of row](crate::row::Kind) that an inode can have, whether it has one.
#[derive(Clone, Copy)]
pub(crate) struct Filing {
    pub inode: bool,
    pub tombstone: bool,
    pub unsettled: bool,
    pub bulk: bool,
    pub quarantined: bool,
}

impl State {
    pub(crate) fn absent(inode: InodeId) -> Self {
        let (standing, head) = (Standing::default(), Head::initial(inode));
        let replica = Replica { standing, head, pending: Vec::new(), shelved: Vec::new(), quarantined: None };
        Self { replica, bulk: Vec::new(), exists: false }
    }

    /// Does what `entry` says. `bulk` says where its bulk cells went.
    pub(crate) fn apply(&mut self, inode: InodeId, entry: Entry, bulk: Vec<Span>, layer: &mut Layer) {
        let (delta, dead) = (layer.deltas.entry(inode).or_default(), &mut layer.dead);
        let (cells_before, stripes_before) = (delta.spans.cells_in_memory, self.stripes());
        if !std::mem::replace(&mut self.exists, true) && delta.below == Below::Shown {
            delta.below = Below::Nothing;
        }
        match entry {
            Entry::Accept(record) => {
                self.replica.pending.push(record);
                self.bulk.push(bulk);
            }
            Entry::Saved(stamp) => self.save_through(stamp, delta, dead),
            Entry::Learn(record) => {
                self.save(&record, bulk, delta, dead);
                self.drop_passed(dead);
            }
            Entry::Promise(epoch) => self.promise(epoch),
            Entry::Partial => {
                self.retain(dead, Record::is_barrier);
                self.replica.standing.partial = true;
            }
            Entry::Patch(patch) => delta.patch(&patch, bulk, dead),
            Entry::Whole(stamp, head) => {
                if head.life == Life::Gone {
                    self.retain(dead, |_| false);
                    delta.clear(dead);
                }
                self.replica.standing = Standing { saved: stamp, partial: false, ..self.replica.standing };
                self.replica.head = head;
                self.drop_passed(dead);
            }
            Entry::Quarantine => {
                self.replica.quarantined.get_or_insert(self.replica.standing);
                self.replica.standing.partial = true;
            }
            Entry::Restore => {
                let Replica { standing, quarantined, .. } = &mut self.replica;
                standing.partial = quarantined.take().unwrap_or(*standing).partial;
            }
            Entry::Erase => {
                self.retain(dead, |_| false);
                delta.clear(dead);
                *self = Self::absent(inode);
            }
        }
        layer.heap_bytes -= cells_before * STRIDE as u64;
        layer.heap_bytes += delta.spans.cells_in_memory * STRIDE as u64;
        layer.deleted_stripes =
            layer.deleted_stripes.saturating_add(stripes_before.saturating_sub(self.stripes()));
        layer.may_free |= delta.below == Below::Cleared || delta.spans.iter().len() > 0 || !dead.is_empty();
        self.restate();
    }

    /// Drops the records, shelved or pending, that fail a test. It is given them in order.
    pub(crate) fn retain(&mut self, dead: &mut Dead, mut keep: impl FnMut(&Record) -> bool) {
        let Replica { pending, shelved, .. } = &mut self.replica;
        for (record, bulk) in take(shelved).into_iter().chain(take(pending)).zip(take(&mut self.bulk)) {
            if keep(&record) {
                pending.push(record);
                self.bulk.push(bulk);
            } else {
                dead.extend(bulk.iter().filter_map(Span::addresses));
            }
        }
        self.restate();
    }

    /// Drops the records that the saved version has passed by. A later barrier may be decided, so it stays.
    fn drop_passed(&mut self, dead: &mut Dead) {
        let saved = self.replica.standing.saved;
        let mut tip = saved;
        self.retain(dead, |record| {
            let ahead = if record.is_barrier() { record.stamp > saved } else { record.prev == tip };
            tip = if ahead { record.stamp } else { tip };
            ahead
        });
    }

    fn save_through(&mut self, stamp: Stamp, delta: &mut Delta, dead: &mut Dead) {
        for record in self.replica.records_through(stamp).unwrap_or_default().to_vec() {
            let mut held = self.replica.records_mut().zip(&mut self.bulk);
            let bulk = held.find_map(|(held, bulk)| (held.stamp == record.stamp).then(|| take(bulk)));
            drop(held);
            self.save(&record, bulk.unwrap_or_default(), delta, dead);
        }
        self.drop_passed(dead);
    }

    pub(crate) fn has_bulk(&self) -> bool {
        self.bulk.iter().any(|spans| !spans.is_empty())
    }

    /// Roughly the memory that it takes with its bulk cells. It comes out the same when read from the table,
    /// which lacks those.
    pub(crate) fn weight(&self) -> usize {
        let Replica { head, pending, shelved, .. } = &self.replica;
        let records = shelved.iter().chain(pending).zip(&self.bulk).map(|(record, bulk)| {
            let is_left_out = |span: &&Span| record.change.runs.get(span.stripes.start).is_none();
            record.weight()
                + bulk.iter().filter(is_left_out).map(|span| span.count() as usize * CELL).sum::<usize>()
        });
        head.weight() + records.sum::<usize>()
    }

    /// The state as the table has it.
    pub(crate) fn without_bulk_cells(&self) -> Self {
        let mut state = self.clone();
        for (record, bulk) in state.replica.records_mut().zip(&self.bulk) {
            *record = record_without(record, bulk);
        }
        state
    }

    /// Whether sweeps compare this inode.
    pub(crate) fn is_listed(&self) -> bool {
        let Replica { standing, head, quarantined, .. } = &self.replica;
        (standing.last != Stamp::ZERO || standing.partial) && head.life != Life::Gone && quarantined.is_none()
    }

    /// What the inode adds to its bucket's digest.
    pub(crate) fn digest(&self, inode: InodeId) -> u64 {
        let Standing { last, partial, .. } = self.replica.standing;
        let words = [inode.0, last.epoch, last.seq, last.tenure.0, partial.into()];
        if self.is_listed() { xxh3_64(words.map(u64::to_le_bytes).as_flattened()) } else { 0 }
    }

    /// Whether a server may have to finish something here unasked. Tombstones have a queue of their own.
    pub(crate) fn is_unsettled(&self) -> bool {
        let Replica { standing, head, pending, .. } = &self.replica;
        let undecided = !pending.is_empty() || standing.promised > standing.last.epoch;
        let is_set_apart = self.replica.is_tombstone() || self.replica.quarantined.is_some();
        self.exists && !is_set_apart && (undecided || standing.partial || head.has_chores())
    }

    /// Which rows of the table the state takes.
    pub(crate) fn filing(&self) -> Filing {
        let tombstone = self.replica.is_tombstone();
        Filing {
            inode: self.exists && !tombstone,
            tombstone,
            unsettled: self.is_unsettled(),
            bulk: self.has_bulk(),
            quarantined: self.replica.quarantined.is_some(),
        }
    }

    fn save(&mut self, record: &Record, bulk: Vec<Span>, delta: &mut Delta, dead: &mut Dead) {
        delta.apply(record, bulk, dead);
        self.replica.head.clone_from(&record.change.head);
        self.replica.standing.saved = record.stamp;
    }

    fn stripes(&self) -> u64 {
        if let Life::Alive(attrs) = &self.replica.head.life { attrs.stripes } else { 0 }
    }

    fn promise(&mut self, epoch: u64) {
        self.replica.standing.promised = self.replica.standing.promised.max(epoch);
    }

    /// Brings up to date what follows from the rest: which records are shelved, and the standing.
    fn restate(&mut self) {
        let Replica { standing, pending, shelved, .. } = &mut self.replica;
        shelved.extend(pending.drain(..last_barrier(pending)));
        standing.last = pending.last().map_or(standing.saved, |record| record.stamp);
        standing.barrier = pending.first().is_some_and(|record| record.is_barrier());
        let epoch = standing.last.epoch;
        self.promise(epoch);
    }
}
