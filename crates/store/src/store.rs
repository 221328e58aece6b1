//! The store as its server sees it. [`schedule`] decides which jobs it hands out.

mod schedule;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use sixfold_proto::generation::Superblock;
use sixfold_proto::item::{Key, Page};
use sixfold_proto::message::Space;
use sixfold_proto::record::{Extent, Standing};
use sixfold_proto::{CELL, InodeId, Stamp};

use self::schedule::Schedule;
use crate::entry::Logged;
use crate::error::Result;
use crate::heap::Heap;
use crate::job::Work;
use crate::layer::Layer;
use crate::log::Log;
use crate::reclaim::Reclaimer;
use crate::recover::Recovered;
use crate::replicas::Replicas;
use crate::scrub::{Repacker, Scrubber};
use crate::storage::{Storage, check_key};
use crate::superblock::Numbered;
use crate::view::View;
use crate::{Counts, Entry, Options, Position, Read, Replica, TombstoneBatch, read, row};

/// A page of extents takes at most this many spans from each layer.
const PAGE_SPANS: usize = 2048;
/// The log may outgrow its size this many times over while a checkpoint is slow.
const LAG_MAX: u64 = 16;

/// One server's replicas, durable and checked.
///
/// After a batch of [`log`](Self::log), after [`tick`](Self::tick) and after
/// [`handle_done`](Self::handle_done), drain [`poll_job`](Self::poll_job),
/// [`poll_synced`](Self::poll_synced) and [`poll_damaged`](Self::poll_damaged). Every error is final.
/// Methods may read the table, but none writes or syncs.
pub struct Store {
    storage: Arc<Storage>,
    options: Options,
    /// The last that was synced.
    superblock: Numbered,
    replicas: Replicas,
    /// The changes since the last checkpoint began.
    active: Layer,
    /// Those that a checkpoint is writing.
    frozen: Option<Arc<Layer>>,
    log: Log,
    heap: Heap,
    reclaimer: Reclaimer,
    scrubber: Scrubber,
    repacker: Repacker,
    schedule: Schedule,
    ready: VecDeque<Work>,
    /// The disk's room when last measured, less what has been written since.
    space: Space,
    stats: Stats,
}

/// What a store holds, and what it has done since it was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Stats {
    /// The inodes that it holds.
    #[serde(skip)]
    pub held: Counts,
    /// Entries logged.
    pub entries: u64,
    /// Group commits.
    pub syncs: u64,
    /// Inode rows written to the table.
    pub table_writes: u64,
    /// Checkpoints finished.
    pub checkpoints: u64,
    /// Bytes written to the log.
    pub log_bytes: u64,
    /// Bytes written to the heap.
    pub heap_bytes: u64,
    /// Times that a read or the scrub met a damaged cell.
    pub damaged_cells: u64,
}

impl Store {
    pub(crate) fn resume(recovered: Recovered, options: Options) -> Result<Self> {
        let Recovered { storage, superblock, replicas, layer, mark, log_start, log_lengths, heap_end } =
            recovered;
        let mut store = Self {
            space: storage.disk.space()?,
            storage,
            options,
            superblock,
            replicas,
            active: layer,
            frozen: None,
            log: Log::new(log_start, log_lengths),
            heap: Heap::new(heap_end),
            reclaimer: Reclaimer::default(),
            scrubber: Scrubber::new(mark.scrub_cursor),
            repacker: Repacker::new(mark.stranded_bytes),
            schedule: Schedule::default(),
            ready: VecDeque::new(),
            stats: Stats::default(),
        };
        store.reclaimer.handle_checkpoint(mark.freed, mark.heap_end);
        store.checkpoint_now()?;
        // A superblock shows that the table has had a checkpoint. Both its blocks get their room now, so that a
        // full disk cannot keep the store from noting that it has lost data.
        for _ in 0..2 {
            store.superblock = store.superblock.next(store.superblock.superblock.clone());
            store.superblock.write(&store.storage)?;
        }
        store.stats = Stats::default();
        Ok(store)
    }

    /// The settings with which it was opened.
    pub fn options(&self) -> &Options {
        &self.options
    }

    /// The last superblock that was synced.
    pub fn superblock(&self) -> &Superblock {
        &self.superblock.superblock
    }

    /// This server's copy of an inode, with all that has been logged, synced or not.
    pub fn replica(&mut self, inode: InodeId) -> Result<&Replica> {
        Ok(&self.replicas.get(inode)?.replica)
    }

    /// Applies an entry at once, and queues it to be synced.
    pub fn log(&mut self, inode: InodeId, entry: Entry) -> Result<()> {
        // Once in the log, a key that the table cannot hold would fail every checkpoint, also after a restart.
        entry.keys().try_for_each(|key| check_key(row::INODE_PREFIX + key.0.len()))?;
        let bulk = entry.spans().into_iter().filter(|span| span.count() >= self.options.bulk_cells);
        let bulk: Vec<_> = bulk.map(|span| self.heap.place(inode, span)).collect();
        self.schedule.bulk_bytes += bulk.iter().map(|span| span.count() * CELL as u64).sum::<u64>();
        self.repacker.is_outdated |=
            matches!(&entry, Entry::Accept(record) | Entry::Learn(record) if !record.change.runs.is_empty());
        let logged = Logged { serial: self.log.serial + 1, inode, entry: entry.without(&bulk), bulk };
        self.replicas
            .update(inode, |state| state.apply(inode, entry, logged.bulk.clone(), &mut self.active))?;
        self.log.append(&logged, &self.heap);
        self.stats.entries += 1;
        Ok(())
    }

    /// Stands for all that has been logged for an inode; `None` if that is synced already.
    pub fn position(&self, inode: InodeId) -> Option<Position> {
        self.log.position(inode)
    }

    /// Positions that together stand for all that has been logged and is not synced yet.
    pub fn positions(&self) -> impl Iterator<Item = (InodeId, Position)> {
        self.log.positions()
    }

    /// Whether all that a position stands for would survive a power cut.
    pub fn is_synced(&self, inode: InodeId, position: Position) -> bool {
        self.log.is_synced(inode, position)
    }

    /// An inode of which more has been synced since it was last returned.
    pub fn poll_synced(&mut self) -> Option<InodeId> {
        self.log.poll_synced()
    }

    /// The first items in `keys`, at a version that the replica [holds](Replica::holds); else `None`.
    pub fn items(&mut self, inode: InodeId, at: Stamp, keys: Range<Key>) -> Result<Option<Page>> {
        self.view(inode, at)?.map(|view| view.items(keys)).transpose()
    }

    /// The first extents from stripe `from` on, and the stripe up to which they are complete.
    pub fn extents(&mut self, inode: InodeId, at: Stamp, from: u64) -> Result<Option<(Vec<Extent>, u64)>> {
        let Some(view) = self.view(inode, at)? else { return Ok(None) };
        let (spans, end) = view.spans(from..u64::MAX, PAGE_SPANS)?;
        Ok(Some((read::extents(&spans), end)))
    }

    /// Prepares to read the cells of `stripes`.
    pub fn cells(&mut self, inode: InodeId, at: Stamp, stripes: Range<u64>) -> Result<Option<Read>> {
        let Some(view) = self.view(inode, at)? else { return Ok(None) };
        let (spans, _) = view.spans(stripes, usize::MAX)?;
        let spans = spans.into_iter().map(|span| self.heap.readable(span)).collect();
        Ok(Some(Read { storage: self.storage.clone(), inode, spans, _guard: self.reclaimer.guard() }))
    }

    /// Cells that a read or the scrub found bad. They may have been overwritten since.
    pub fn poll_damaged(&mut self) -> Option<(InodeId, Range<u64>)> {
        self.storage.bad_cells.lock().reports.pop_front()
    }

    /// For each bucket, a digest of its [`inventory`](Self::inventory): last stamps and partial marks.
    pub fn digests(&self) -> &[u64] {
        &self.replicas.digests
    }

    /// The inodes of a bucket that have a record or are partial, and are not deleted.
    pub fn inventory(&mut self, bucket: u16) -> Result<Vec<(InodeId, Standing)>> {
        self.replicas.inventory(bucket)
    }

    /// An inode that has changed since it was last returned, and was **unsettled** before the change or after it:
    /// it had pending records, an unused promise or chores, or was partial. Also says whether it is unsettled now.
    pub fn poll_unsettled(&mut self) -> Option<(InodeId, bool)> {
        self.replicas.news.pop_first()
    }

    /// Roughly the memory that the heads and records of all unsettled inodes take.
    pub fn unsettled_bytes(&self) -> u64 {
        self.replicas.counts.unsettled_bytes
    }

    /// Whether an inode is unsettled. A tombstone is not.
    pub fn is_unsettled(&mut self, inode: InodeId) -> Result<bool> {
        Ok(self.replicas.get(inode)?.is_unsettled())
    }

    /// In order, the first inodes from `from` on that were unsettled at the last checkpoint. With
    /// [`poll_unsettled`](Self::poll_unsettled), one pass through these after opening finds every unsettled inode.
    pub fn unsettled_in_table(&self, from: InodeId, limit: usize) -> Result<Vec<InodeId>> {
        self.storage.values(row::unsettled(from)..row::all(row::Kind::Unsettled).end).take(limit).collect()
    }

    /// In order, the first inodes from `from` on that were in quarantine at the last checkpoint.
    pub fn quarantined_in_table(&self, from: InodeId, limit: usize) -> Result<Vec<InodeId>> {
        self.storage
            .values(row::quarantined(from)..row::all(row::Kind::Quarantined).end)
            .take(limit)
            .collect()
    }

    /// About `count` of the tombstones that have waited longest. A tombstone joins the queue at a checkpoint.
    pub fn oldest_tombstones(&self, count: usize) -> Result<TombstoneBatch> {
        self.replicas.tombstones.oldest(&self.storage, count)
    }

    /// Takes a batch off the front of the queue, and puts the inodes that are still in the batch at the back.
    pub fn requeue_tombstones(&mut self, batch: TombstoneBatch) {
        self.replicas.tombstones.requeue(batch);
    }

    /// The room for new data, which leaves out the reserve.
    pub fn space(&self) -> Space {
        let free_bytes = self.free_bytes();
        Space { free_bytes, reclaiming: free_bytes == 0 && self.is_reclaiming(), ..self.space }
    }

    /// Whether anything at all may be logged: not if the reserve is nearly gone, or checkpoints lag far behind.
    pub fn has_room(&self) -> bool {
        self.unclaimed_bytes() > self.floor_bytes() && self.log.bytes() < LAG_MAX * self.options.log_bytes
    }

    /// Counts, for operators and tests.
    pub fn stats(&self) -> Stats {
        Stats { held: self.replicas.counts, damaged_cells: self.storage.bad_cells.lock().count, ..self.stats }
    }

    fn view(&mut self, inode: InodeId, at: Stamp) -> Result<Option<View<'_>>> {
        let layers = [self.frozen.as_deref(), Some(&self.active)];
        let pending = self.replicas.get(inode)?.replica.records_through(at);
        Ok(pending.map(|records| View::new(&self.storage, inode, layers, records)))
    }

    fn free_bytes(&self) -> u64 {
        self.unclaimed_bytes().saturating_sub(self.reserve_bytes())
    }

    fn reserve_bytes(&self) -> u64 {
        self.options.reserve_bytes.min(self.space.total_bytes / 8)
    }

    /// The last of the reserve is for the checkpoints that free space.
    fn floor_bytes(&self) -> u64 {
        self.reserve_bytes() / 4
    }

    /// What will be free once all that has been logged is in its place.
    fn unclaimed_bytes(&self) -> u64 {
        let layers = self.active.heap_bytes + self.frozen.as_ref().map_or(0, |layer| layer.heap_bytes);
        self.space.free_bytes.saturating_sub(layers + self.heap.unwritten_bytes)
    }
}
