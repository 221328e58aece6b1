//! The queue of tombstones that wait to be erased. It is kept in the index.
//!
//! While a server of the set is down no tombstone can be erased, and days of deletions add up to millions. So
//! memory holds only those that are newer than the last checkpoint. Each checkpoint appends them to the queue in
//! numbered rows, and the oldest rows are read by number, so that no step depends on the length of the queue.
//!
//! Most are erased within seconds, though. So a **young** tombstone gets no row and no place in the queue. It stays in memory,
//! and each checkpoint saves it in its mark. One that is still there after several, or that changes, becomes an ordinary one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use sixfold_protocol::InodeId;

use crate::Options;
use crate::error::{Result, StoreError};
use crate::format::{self, row};
use crate::lookup::Deferred;
use crate::state::State;
use crate::storage::Storage;

/// The most ids in one row.
const ROW_IDS_MAX: usize = 512;
/// A quiet volume leaves one id in a row, so the rows of a batch are limited too.
const BATCH_ROWS_MAX: usize = 256;

/// The oldest tombstones of a store. They stay in its queue until it is [told](crate::Store::requeue_tombstones).
pub struct TombstoneBatch {
    /// Some may have been erased already, or be listed twice.
    pub inodes: Vec<InodeId>,
    /// The number of the first row that is not in the batch.
    end: u64,
}

pub(crate) struct TombstoneQueue {
    /// The rows that are in the index and have not been dealt with.
    waiting: Range<u64>,
    /// The rows that the index will have once the last checkpoint that began has finished.
    written: Range<u64>,
    /// What the next checkpoint appends.
    fresh: BTreeSet<InodeId>,
    /// Each with how many checkpoints had begun before it came.
    young: BTreeMap<InodeId, (u64, Arc<State>)>,
    young_max: usize,
    young_for: u64,
}

/// What one checkpoint does to the queue.
pub(crate) struct QueueChange {
    pub removed: Range<u64>,
    pub added: Vec<(u64, Vec<InodeId>)>,
    /// The rows that the index then has.
    pub rows: Range<u64>,
    pub young: Vec<(InodeId, Arc<State>)>,
}

impl TombstoneQueue {
    pub(crate) fn new(rows: Range<u64>, options: &Options) -> Self {
        let ((fresh, young), young_for) = (Default::default(), options.young_checkpoints);
        Self {
            waiting: rows.clone(),
            written: rows,
            fresh,
            young,
            young_max: 2 * options.changed_inodes,
            young_for,
        }
    }

    /// Takes an inode that has just become a tombstone, after so many checkpoints have `begun`. Returns whether it is young.
    pub(crate) fn push(&mut self, inode: InodeId, state: &Arc<State>, begun: u64) -> bool {
        let rows = state.rows();
        let is_young = self.young.len() < self.young_max && !(rows.bulk || rows.quarantined || rows.aside);
        if is_young {
            self.keep_young(inode, state.clone(), begun);
        } else {
            self.fresh.insert(inode);
        }
        is_young
    }

    pub(crate) fn keep_young(&mut self, inode: InodeId, state: Arc<State>, begun: u64) {
        self.young.insert(inode, (begun, state));
    }

    /// Takes note of a change to what was a tombstone, and perhaps `is_still` one.
    pub(crate) fn handle_change(&mut self, inode: InodeId, is_still: bool) {
        if self.young.remove(&inode).is_some() && is_still {
            self.fresh.insert(inode);
        }
    }

    /// The young ones that came before so many checkpoints had `begun`.
    fn young_before(&self, begun: u64) -> impl Iterator<Item = InodeId> {
        self.young.iter().filter(move |(_, (since, _))| *since < begun).map(|(inode, _)| *inode)
    }

    /// Those to which the next checkpoint is to give rows.
    pub(crate) fn outgrown(&self, begun: u64) -> Vec<InodeId> {
        self.young_before((begun + 1).saturating_sub(self.young_for)).collect()
    }

    /// Whether the next checkpoint has tombstones to append.
    pub(crate) fn has_fresh(&self) -> bool {
        !self.fresh.is_empty()
    }

    /// No checkpoint removes these rows before their batch has been [requeued](Self::requeue).
    pub(crate) fn oldest(
        &self,
        storage: Arc<Storage>,
        about: usize,
        finished: u64,
    ) -> Deferred<TombstoneBatch> {
        let (rows, young) = (self.waiting.clone(), Vec::from_iter(self.young_before(finished).take(about)));
        Deferred::new(!rows.is_empty(), move || {
            let mut batch = Self::read(&storage, rows, about)?;
            batch.inodes.extend(young.into_iter().take(about.saturating_sub(batch.inodes.len())));
            Ok(batch)
        })
    }

    fn read(storage: &Storage, rows: Range<u64>, about: usize) -> Result<TombstoneBatch> {
        let mut batch = TombstoneBatch { inodes: Vec::new(), end: rows.start };
        for number in rows.take(BATCH_ROWS_MAX) {
            let ids = storage.get::<Vec<format::InodeId>>(&row::queued_tombstones(number))?;
            batch.inodes.extend(ids.ok_or_else(|| StoreError::Bug("a row of tombstones is missing".into()))?);
            batch.end = number + 1;
            if batch.inodes.len() >= about {
                break;
            }
        }
        Ok(batch)
    }

    /// One checkpoint both removes the batch's rows and appends what is left of them, so a crash loses none.
    pub(crate) fn requeue(&mut self, batch: TombstoneBatch) {
        self.waiting.start = batch.end;
        self.fresh.extend(batch.inodes.into_iter().filter(|inode| !self.young.contains_key(inode)));
    }

    pub(crate) fn begin_checkpoint(&mut self) -> QueueChange {
        let fresh = Vec::from_iter(std::mem::take(&mut self.fresh));
        let added: Vec<_> = (self.written.end..).zip(fresh.chunks(ROW_IDS_MAX).map(<[_]>::to_vec)).collect();
        let removed = self.written.start..self.waiting.start;
        self.written = removed.end..self.written.end + added.len() as u64;
        let young = self.young.iter().map(|(inode, (_, state))| (*inode, state.clone())).collect();
        QueueChange { removed, added, rows: self.written.clone(), young }
    }

    pub(crate) fn finish_checkpoint(&mut self) {
        self.waiting.end = self.written.end;
    }
}
