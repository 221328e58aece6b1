//! The store as its server sees it. [`schedule`] decides which jobs it hands out.

mod schedule;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use sixfold_protocol::entry::{Extent, ReplicaState};
use sixfold_protocol::generation::Superblock;
use sixfold_protocol::item::{Key, Page};
use sixfold_protocol::message::Space;
use sixfold_protocol::{FRAGMENT, InodeId, Version};

use self::schedule::Schedule;
use crate::error::Result;
use crate::extent_store::ExtentStore;
use crate::job::Work;
use crate::memtable::Memtable;
use crate::reclaim::Reclaimer;
use crate::record::Logged;
use crate::recover::Recovered;
use crate::replicas::Replicas;
use crate::scrub::{Repacker, Scrubber};
use crate::storage::{Storage, check_key};
use crate::superblock::Numbered;
use crate::view::View;
use crate::wal::Wal;
use crate::{Counts, Options, Position, Read, Replica, TombstoneBatch, WalRecord, read, row};

/// A page of extents takes at most this many spans from each memtable.
const PAGE_SPANS: usize = 2048;
/// The WAL may outgrow its size this many times over while a checkpoint is slow.
const LAG_MAX: u64 = 16;

/// One server's replicas, durable and checked.
///
/// After a batch of [`wal`](Self::wal), after [`tick`](Self::tick) and after
/// [`handle_done`](Self::handle_done), drain [`poll_job`](Self::poll_job),
/// [`poll_synced`](Self::poll_synced) and [`poll_damaged`](Self::poll_damaged). Every error is final.
/// Methods may read the index, but none writes or syncs.
pub struct Store {
    storage: Arc<Storage>,
    options: Options,
    /// The last that was synced.
    superblock: Numbered,
    replicas: Replicas,
    /// The changes since the last checkpoint began.
    active: Memtable,
    /// Those that a checkpoint is writing.
    frozen: Option<Arc<Memtable>>,
    wal: Wal,
    extent_store: ExtentStore,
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
    /// WAL records logged.
    pub records: u64,
    /// Group commits.
    pub syncs: u64,
    /// Inode rows written to the index.
    pub index_writes: u64,
    /// Checkpoints finished.
    pub checkpoints: u64,
    /// Bytes written to the WAL.
    pub wal_bytes: u64,
    /// Bytes written to the extent store.
    pub extent_store_bytes: u64,
    /// Times that a read or the scrub met a damaged fragment.
    pub damaged_fragments: u64,
}

impl Store {
    pub(crate) fn resume(recovered: Recovered, options: Options) -> Result<Self> {
        let Recovered {
            storage,
            superblock,
            replicas,
            memtable,
            mark,
            wal_start,
            wal_lengths,
            extent_store_end,
        } = recovered;
        let mut store = Self {
            space: storage.disk.space()?,
            storage,
            options,
            superblock,
            replicas,
            active: memtable,
            frozen: None,
            wal: Wal::new(wal_start, wal_lengths),
            extent_store: ExtentStore::new(extent_store_end),
            reclaimer: Reclaimer::default(),
            scrubber: Scrubber::new(mark.scrub_cursor),
            repacker: Repacker::new(mark.stranded_bytes),
            schedule: Schedule::default(),
            ready: VecDeque::new(),
            stats: Stats::default(),
        };
        store.reclaimer.handle_checkpoint(mark.freed, mark.extent_store_end);
        store.checkpoint_now()?;
        // A superblock shows that the index has had a checkpoint. Both its blocks get their room now, so that a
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

    /// Applies a WAL record at once, and queues it to be synced.
    pub fn log(&mut self, inode: InodeId, record: WalRecord) -> Result<()> {
        // Once in the WAL, a key that the index cannot hold would fail every checkpoint, also after a restart.
        record.keys().try_for_each(|key| check_key(row::INODE_PREFIX + key.0.len()))?;
        let bulk = record.spans().into_iter().filter(|span| span.count() >= self.options.bulk_fragments);
        let bulk: Vec<_> = bulk.map(|span| self.extent_store.place(inode, span)).collect();
        self.schedule.bulk_bytes += bulk.iter().map(|span| span.count() * FRAGMENT as u64).sum::<u64>();
        self.repacker.is_outdated |= matches!(&record, WalRecord::Accept(entry) | WalRecord::Learn(entry) if !entry.change.runs.is_empty());
        let logged = Logged { serial: self.wal.serial + 1, inode, record: record.without(&bulk), bulk };
        self.replicas
            .update(inode, |state| state.apply(inode, record, logged.bulk.clone(), &mut self.active))?;
        self.wal.append(&logged, &self.extent_store);
        self.stats.records += 1;
        Ok(())
    }

    /// Stands for all that has been logged for an inode; `None` if that is synced already.
    pub fn position(&self, inode: InodeId) -> Option<Position> {
        self.wal.position(inode)
    }

    /// Positions that together stand for all that has been logged and is not synced yet.
    pub fn positions(&self) -> impl Iterator<Item = (InodeId, Position)> {
        self.wal.positions()
    }

    /// Whether all that a position stands for would survive a power cut.
    pub fn is_synced(&self, inode: InodeId, position: Position) -> bool {
        self.wal.is_synced(inode, position)
    }

    /// An inode of which more has been synced since it was last returned.
    pub fn poll_synced(&mut self) -> Option<InodeId> {
        self.wal.poll_synced()
    }

    /// The first items in `keys`, at a version that the replica [holds](Replica::holds); else `None`.
    pub fn items(&mut self, inode: InodeId, at: Version, keys: Range<Key>) -> Result<Option<Page>> {
        self.view(inode, at)?.map(|view| view.items(keys)).transpose()
    }

    /// The first extents from stripe `from` on, and the stripe up to which they are complete.
    pub fn extents(&mut self, inode: InodeId, at: Version, from: u64) -> Result<Option<(Vec<Extent>, u64)>> {
        let Some(view) = self.view(inode, at)? else { return Ok(None) };
        let (spans, end) = view.spans(from..u64::MAX, PAGE_SPANS)?;
        Ok(Some((read::extents(&spans), end)))
    }

    /// Prepares to read the fragments of `stripes`.
    pub fn fragments(&mut self, inode: InodeId, at: Version, stripes: Range<u64>) -> Result<Option<Read>> {
        let Some(view) = self.view(inode, at)? else { return Ok(None) };
        let (spans, _) = view.spans(stripes, usize::MAX)?;
        let spans = spans.into_iter().map(|span| self.extent_store.readable(span)).collect();
        Ok(Some(Read { storage: self.storage.clone(), inode, spans, _guard: self.reclaimer.guard() }))
    }

    /// Fragments that a read or the scrub found bad. They may have been overwritten since.
    pub fn poll_damaged(&mut self) -> Option<(InodeId, Range<u64>)> {
        self.storage.bad_fragments.lock().reports.pop_front()
    }

    /// For each bucket, a digest of its [`inventory`](Self::inventory): last versions and partial marks.
    pub fn digests(&self) -> &[u64] {
        &self.replicas.digests
    }

    /// The inodes of a bucket that have a log entry or are partial, and are not deleted.
    pub fn inventory(&mut self, bucket: u16) -> Result<Vec<(InodeId, ReplicaState)>> {
        self.replicas.inventory(bucket)
    }

    /// An inode that has changed since it was last returned, and was **unsettled** before the change or after it:
    /// it had prepared entries, an unused promise or GC tasks, or was partial. Also says whether it is unsettled
    /// now.
    pub fn poll_unsettled(&mut self) -> Option<(InodeId, bool)> {
        self.replicas.news.pop_first()
    }

    /// Roughly the memory that the metadata and log entries of all unsettled inodes take.
    pub fn unsettled_bytes(&self) -> u64 {
        self.replicas.counts.unsettled_bytes
    }

    /// Whether an inode is unsettled. A tombstone is not.
    pub fn is_unsettled(&mut self, inode: InodeId) -> Result<bool> {
        Ok(self.replicas.get(inode)?.is_unsettled())
    }

    /// In order, the first inodes from `from` on that were unsettled at the last checkpoint. With
    /// [`poll_unsettled`](Self::poll_unsettled), one pass through these after opening finds every unsettled inode.
    pub fn unsettled_in_index(&self, from: InodeId, limit: usize) -> Result<Vec<InodeId>> {
        self.storage.values(row::unsettled(from)..row::all(row::Kind::Unsettled).end).take(limit).collect()
    }

    /// In order, the first inodes from `from` on that were in quarantine at the last checkpoint.
    pub fn quarantined_in_index(&self, from: InodeId, limit: usize) -> Result<Vec<InodeId>> {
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
        self.unclaimed_bytes() > self.floor_bytes() && self.wal.bytes() < LAG_MAX * self.options.wal_bytes
    }

    /// Counts, for operators and tests.
    pub fn stats(&self) -> Stats {
        Stats {
            held: self.replicas.counts,
            damaged_fragments: self.storage.bad_fragments.lock().count,
            ..self.stats
        }
    }

    fn view(&mut self, inode: InodeId, at: Version) -> Result<Option<View<'_>>> {
        let memtables = [self.frozen.as_deref(), Some(&self.active)];
        let prepared = self.replicas.get(inode)?.replica.entries_through(at);
        Ok(prepared.map(|entries| View::new(&self.storage, inode, memtables, entries)))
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
        let memtables = self.active.extent_store_bytes
            + self.frozen.as_ref().map_or(0, |memtable| memtable.extent_store_bytes);
        self.space.free_bytes.saturating_sub(memtables + self.extent_store.unwritten_bytes)
    }
}
