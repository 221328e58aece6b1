//! The store as its server sees it. It owns the parts, and orders the calls to them.

mod history;
mod on_drives;
mod room;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use serde::Serialize;
use sixfold_protocol::entry::{Extent, FragmentRange};
use sixfold_protocol::generation::{Superblock, Synced};
use sixfold_protocol::inventory::{self, Scope};
use sixfold_protocol::item::{Key, Page};
use sixfold_protocol::level::Level;
use sixfold_protocol::message::Space;
use sixfold_protocol::salvage::KeptCopy;
use sixfold_protocol::{BootId, FRAGMENT, InodeId, Instant, Version, unless_planted};

pub use self::history::At;
use crate::capacity::Capacity;
use crate::checkpoint::{self, Checkpoint, Mark};
use crate::disk::{Disk, FileName, OtherStores};
use crate::drives::Drives;
use crate::drives::mover::Pressure;
use crate::drives::owed::{self, Runs as OwedRuns};
use crate::error::{Result, StoreError};
use crate::extent_store::ExtentStore;
use crate::format::row;
use crate::job::{Done, Job, StoreWork};
use crate::kept_copies::{Copying, KeptCopies};
use crate::ledger::Ledger;
use crate::lookup::{Deferred, Lookups};
use crate::memtable::Memtables;
use crate::prefetch::Prefetcher;
use crate::reclaim::Reclaimer;
use crate::record::LoggedRecord;
use crate::recover::{Recovered, recover};
use crate::replicas::{InventoryRows, Replicas};
use crate::run_ends::RunEnds;
use crate::schedule::{CheckpointTimer, JobQueue};
use crate::scrub::{Repacker, Scrubber};
use crate::segments::SegmentChecker;
use crate::span::SEGMENT;
use crate::storage::{Storage, check_key};
use crate::superblock::{Notes, SuperblockFile};
use crate::verify::Verifier;
use crate::view::View;
use crate::wal::Wal;
use crate::wal_batch::WalFiles;
use crate::{
    Aside, Counts, Format, Identity, Options, Patch, Position, Read, Replica, TombstoneBatch, WalRecord,
    read, segments,
};

/// A page of extents takes at most this many spans from each memtable, and from the index.
const PAGE_SPANS: usize = 2048;

/// Extents in order, and the stripe up to which they are complete.
pub type Extents = (Vec<Extent>, u64);

/// One server's replicas, durable and checksummed.
///
/// After a batch of calls to [`log`](Self::log), after [`tick`](Self::tick) and after
/// [`handle_done`](Self::handle_done), drain [`poll_job`](Self::poll_job), [`poll_synced`](Self::poll_synced) and
/// [`poll_damaged`](Self::poll_damaged). Every error is final. Once the store is open, its methods may read the
/// index, but none writes or syncs.
pub struct Store {
    storage: Arc<Storage>,
    options: Options,
    superblock: SuperblockFile,
    replicas: Replicas,
    memtables: Memtables,
    ledger: Ledger,
    wal: Wal,
    extent_store: ExtentStore,
    reclaimer: Reclaimer,
    lookups: Lookups,
    prefetcher: Prefetcher,
    scrubber: Scrubber,
    repacker: Repacker,
    verifier: Verifier,
    segment_checker: SegmentChecker,
    /// The first of the stripes that are known to be damaged: at most one more than the notes can list.
    damaged: Vec<(InodeId, Range<u64>)>,
    timer: CheckpointTimer,
    /// The number of the last checkpoint that has begun.
    checkpoint: u64,
    level: Level,
    jobs: JobQueue,
    capacity: Capacity,
    /// Where the checkpoint that has begun puts its fragments, until it has finished.
    checkpoint_room: Option<u64>,
    /// How many jobs that may write are out.
    writing_jobs: usize,
    kept_copies: KeptCopies,
    run_ends: RunEnds,
    drives: Drives,
    is_sound: bool,
    /// The bytes of all segments that the index refers to.
    indexed_bytes: u64,
    stats: Stats,
}

/// What a store holds, and what it has done since it was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, documented::DocumentedFields)]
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
    /// Bytes moved to drives.
    pub moved_bytes: u64,
    /// Times that a read or the scrub met a damaged fragment.
    pub damaged_fragments: u64,
}

impl Store {
    /// Opens the store on `disk`, and refuses an empty disk.
    pub fn open(disk: impl Disk, identity: Identity, options: Options) -> Result<Self> {
        recover(Arc::new(disk), identity, &options, None, |recovered| {
            Self::resume(recovered, identity, options)
        })
    }

    /// Opens the store on `disk`, or makes one if the disk is empty.
    pub fn open_or_format(
        disk: impl Disk,
        identity: Identity,
        options: Options,
        format: Format,
    ) -> Result<Self> {
        recover(Arc::new(disk), identity, &options, Some(format), |recovered| {
            Self::resume(recovered, identity, options)
        })
    }

    /// Checkpoints what was replayed, so that the WAL can start afresh. On a full disk that waits, and the store is only read
    /// meanwhile.
    fn resume(recovered: Recovered, identity: Identity, options: Options) -> Result<Self> {
        let Recovered { storage, superblock, replicas, memtables, ledger, wal, extent_store, mark, unused } =
            recovered;
        let space = storage.disk().space()?;
        let mut store = Self {
            capacity: Capacity::new(space, options.reserve_bytes),
            kept_copies: KeptCopies::new(storage.disk().other_stores()?),
            run_ends: RunEnds::find(&storage, superblock.synced(), identity.server.slot(), wal.next_batch())?,
            drives: Drives::open(storage.clone(), identity, options, mark.next_drive_segment)?,
            is_sound: false,
            indexed_bytes: segments::live_bytes(&storage)?,
            storage,
            options: options.for_disk(space.total_bytes),
            verifier: Verifier::new(superblock.notes().is_some_and(|notes| notes.is_unverified)),
            damaged: superblock.notes().map_or(Vec::new(), |notes| notes.damaged),
            superblock,
            replicas,
            memtables,
            ledger,
            wal,
            extent_store,
            reclaimer: Reclaimer::default(),
            lookups: Lookups::default(),
            prefetcher: Prefetcher::default(),
            scrubber: Scrubber::new(mark.scrub_cursor),
            repacker: Repacker::new(mark.stranded_bytes),
            segment_checker: SegmentChecker::default(),
            timer: CheckpointTimer::default(),
            checkpoint: mark.number,
            level: mark.level,
            jobs: JobQueue::default(),
            checkpoint_room: None,
            writing_jobs: 0,
            stats: Stats::default(),
        };
        store.reclaim(mark.freed, Vec::new(), mark.extent_store_end);
        let mut checkpoint = Box::new(store.freeze().with_rows(store.run_ends.rows()));
        store.superblock.allow_now(store.checkpoint, &store.storage)?;
        let was_whole = store.superblock().loss.is_none();
        match checkpoint.run(&store.storage) {
            Ok(()) => store.finish_checkpoint(checkpoint),
            Err(error) if error.is_full() && store.superblock.notes().is_some() && !options.is_backup => {
                // A checkpoint that the last run did not finish may have taken the room.
                store.reclaim(if was_whole { unused } else { Vec::new() }, Vec::new(), mark.extent_store_end);
                store.stall(StoreWork::Checkpoint(checkpoint), &error);
            }
            Err(error) => return Err(error),
        }
        store.segment_checker = segments::check(&store.storage, &mut store.superblock)?;
        if store.superblock().loss.is_some() {
            store.run_ends.withdraw(&store.storage)?;
        }
        store.begin_run()?;
        for (inode, stripes) in store.damaged.iter().filter(|(_, stripes)| !stripes.is_empty()) {
            store.storage.report_bad_fragments(*inode, stripes.clone());
        }
        store.stats = Stats::default();
        Ok(store)
    }

    /// A superblock shows that the index has had a checkpoint, so it is written after the first. Both of its slots get
    /// their room now, so that a full disk cannot later keep the store from noting that it has lost data.
    ///
    /// A WAL with no superblock is damage, and so are notes with no WAL. So the WAL's files are made between the two.
    fn begin_run(&mut self) -> Result<()> {
        let mut superblock = self.superblock.synced().clone();
        superblock.history.end_run(self.wal.next_batch());
        self.superblock.write_now(superblock.clone(), self.superblock.notes(), &self.storage)?;
        WalFiles::create(self.storage.disk())?;
        self.superblock.write_now(superblock, Some(self.notes()), &self.storage)
    }

    fn notes(&self) -> Notes {
        let is_listed = self.damaged.len() <= Notes::DAMAGED_MAX;
        // Until its first checkpoint, the next start would replay the WAL as this one has.
        let before = self.superblock.notes().filter(|_| self.wal.is_closed());
        Notes {
            wal_synced_below: before.map_or(self.wal.synced_below(), |notes| notes.wal_synced_below),
            is_unverified: self.is_unverified() || !is_listed,
            damaged: if is_listed { self.damaged.clone() } else { Vec::new() },
            last_checkpoint: Some(self.checkpoint),
        }
    }

    /// Applies a record at once, and queues it to be synced.
    pub fn log(&mut self, inode: InodeId, record: WalRecord) -> Result<()> {
        // Once in the WAL, a key that the index cannot hold would fail every checkpoint, also after a restart.
        record.keys().try_for_each(|key| check_key(row::INODE_PREFIX + key.0.len()))?;
        self.level = self.level.max(record.level());
        self.keep_what_is_left(inode, &record)?;
        let bulk = record.spans_of_at_least(self.options.bulk_fragments).into_iter();
        let bulk: Vec<_> = bulk.map(|span| self.extent_store.place(inode, span)).collect();
        if record.entry().is_some_and(|entry| !entry.change.runs.is_empty()) {
            self.repacker.handle_client_write();
        }
        let logged =
            LoggedRecord { serial: self.wal.serial() + 1, inode, record: record.without(&bulk), bulk };
        let mut bytes = 0;
        if let Some(record) = self.ledger.apply(record) {
            self.replicas.update(inode, |state| {
                let changed = self.memtables.active().deltas().len();
                state.apply(inode, record, logged.bulk.clone(), &mut self.memtables);
                if self.memtables.active().deltas().len() > changed {
                    bytes += checkpoint::inode_bytes(state.replica());
                }
            })?;
        }
        self.memtables.charge(bytes + self.wal.append(&logged, &self.extent_store));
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

    /// The number that the next WAL batch will get.
    pub fn next_batch(&self) -> u64 {
        self.wal.next_batch()
    }

    /// How often any inode's committed version has changed since the store was opened.
    pub fn commits(&self) -> u64 {
        self.replicas.commits()
    }

    /// A count of [`commits`](Self::commits) by which an inode had its present committed version.
    pub fn last_commit(&mut self, inode: InodeId) -> Result<u64> {
        self.replicas.last_commit(inode)
    }

    /// The least that [`next_batch`](Self::next_batch) can be when the store is next opened, unless it has lost a batch that
    /// is synced by now.
    pub fn synced_batches(&self) -> u64 {
        let skipped = if self.wal.is_closed() { 0 } else { crate::wal_batch::SKIPPED_AT_START };
        self.wal.synced_below().saturating_add(skipped)
    }

    /// An inode of which more has been synced since it was last returned.
    pub fn poll_synced(&mut self) -> Option<InodeId> {
        self.wal.poll_synced()
    }

    /// Makes [`WalRecord::Committed`] sync without waiting for other records, as a server that is stopping needs.
    /// Returns whether all have been synced.
    pub fn drain(&mut self) -> bool {
        self.wal.drain()
    }

    /// Whether an inode that was used lately has a log entry that is not known to be committed. This looks through the cache.
    pub fn awaits_commits(&self) -> bool {
        self.replicas.has_prepared_in_cache()
    }

    /// This server's copy of an inode, with all that has been logged, synced or not.
    pub fn replica(&mut self, inode: InodeId) -> Result<&Replica> {
        Ok(self.replicas.get(inode)?.replica())
    }

    /// The receipts and the marks that the store keeps.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// The same, for the changes that need no WAL record.
    pub fn ledger_mut(&mut self) -> &mut Ledger {
        &mut self.ledger
    }

    /// Where an earlier run of the server ended, if this store goes on from there.
    pub fn end_of_run(&self, boot: BootId) -> Result<Option<Synced>> {
        self.run_ends.of(&self.storage, self.superblock(), boot)
    }

    /// Whether this server's copy of an inode is [forgotten](WalRecord::Forget).
    pub fn is_forgotten(&mut self, inode: InodeId) -> Result<bool> {
        Ok(self.replicas.get(inode)?.is_forgotten())
    }

    /// The copies that are kept aside, by the ids under which they can be read.
    pub fn asides(&self) -> &BTreeMap<InodeId, Aside> {
        self.replicas.asides()
    }

    /// Has a job bring an inode's replica into memory, unless it is there. Any other call about an inode that is not in
    /// memory reads the index itself.
    pub fn prefetch(&mut self, inode: InodeId) {
        if !self.replicas.is_in_memory(inode) {
            self.prefetcher.add(inode);
        }
    }

    /// Whether a call about an inode would not have to read the index.
    pub fn is_in_memory(&self, inode: InodeId) -> bool {
        self.replicas.is_in_memory(inode)
    }

    /// Whether an inode waits for that job. [`poll_prefetched`](Self::poll_prefetched) will then return it.
    pub fn is_prefetching(&self, inode: InodeId) -> bool {
        self.prefetcher.is_waiting(inode)
    }

    /// An inode whose prefetch has ended.
    pub fn poll_prefetched(&mut self) -> Option<InodeId> {
        self.prefetcher.poll_finished()
    }

    /// Prepares to read the first items in `keys`, at a version that the replica [holds](Replica::holds); else `None`.
    /// Like the next two methods, this reads nothing but the inode's own row.
    pub fn items(
        &mut self,
        inode: InodeId,
        at: impl Into<At>,
        keys: Range<Key>,
    ) -> Result<Option<Deferred<Page>>> {
        Ok(self.view(inode, at)?.map(|(view, lookups)| view.items(keys, lookups)))
    }

    /// Prepares to read the first extents in `stripes`.
    pub fn extents(
        &mut self,
        inode: InodeId,
        at: impl Into<At>,
        stripes: Range<u64>,
    ) -> Result<Option<Deferred<Extents>>> {
        let Some((view, lookups)) = self.view(inode, at)? else { return Ok(None) };
        Ok(Some(view.spans(stripes, PAGE_SPANS, lookups).map(|(spans, end)| (read::extents(&spans), end))))
    }

    /// Prepares to read the fragments of `stripes`.
    pub fn fragments(
        &mut self,
        inode: InodeId,
        at: impl Into<At>,
        stripes: Range<u64>,
    ) -> Result<Option<Read>> {
        let Some((view, lookups)) = self.view(inode, at)? else { return Ok(None) };
        let (newer, in_index) = view.newer_spans(&mut stripes.clone(), usize::MAX);
        let lookup = in_index.map(|stripes| {
            let base = view.base();
            (stripes.clone(), lookups.add(move |storage| base.spans(storage, stripes.clone(), usize::MAX)))
        });
        let spans = newer.within(stripes).map(|span| self.extent_store.readable(span)).collect();
        Ok(Some(Read::new(self.storage.clone(), inode, spans, lookup, self.reclaimer.guard())))
    }

    /// The keys of an inode's advisory locks at a version that the replica holds. This reads one more row, and scans nothing.
    pub fn lock_keys(&mut self, inode: InodeId, at: Version) -> Result<BTreeSet<Key>> {
        self.view(inode, at)?.map_or(Ok(BTreeSet::new()), |(view, _)| view.lock_keys())
    }

    fn view(&mut self, inode: InodeId, at: impl Into<At>) -> Result<Option<(View<'_>, &mut Lookups)>> {
        let (replica, at) = (self.replicas.get(inode)?.replica(), at.into());
        let new = |entries| View::new(&self.storage, inode, &self.memtables, entries);
        let view = match at.kept_in(&replica.history) {
            Some(kept) => Some(new(&[]).of_kept(kept, &replica.history)),
            None => replica.entries_through(at.version()).filter(|_| !replica.is_written_off()).map(new),
        };
        Ok(view.map(|view| (view, &mut self.lookups)))
    }

    /// Fragments that a read or the scrub found bad. They may have been overwritten since.
    pub fn poll_damaged(&mut self) -> Option<(InodeId, Range<u64>)> {
        self.storage.poll_bad_fragments()
    }

    /// Fragments that have been lost with a drive. The store finds them again after a restart.
    pub fn poll_owed(&mut self) -> Option<(InodeId, Range<u64>)> {
        self.storage.poll_owed()
    }

    /// Whether there are any such fragments.
    pub fn owes(&self) -> bool {
        self.storage.routes().has_lost()
    }

    /// Prepares to list the next of them, and to say where that ends. The first cursor is empty.
    pub fn owed_from(&self, cursor: Vec<u8>) -> Deferred<(OwedRuns, Option<Vec<u8>>)> {
        let (storage, owes) = (self.storage.clone(), self.owes());
        Deferred::new(owes, move || if owes { owed::page(&storage, &cursor) } else { Ok(Default::default()) })
    }

    /// Prepares to find those that are among `runs`.
    pub fn owed_among(&self, runs: OwedRuns) -> Deferred<OwedRuns> {
        let storage = self.storage.clone();
        Deferred::new(true, move || owed::among(&storage, runs))
    }

    /// Has the store [report](Self::poll_damaged) these stripes again after a restart, in place of any that it was given before.
    pub fn remember_damaged(&mut self, damaged: impl Iterator<Item = (InodeId, Range<u64>)>) {
        self.damaged = damaged.take(Notes::DAMAGED_MAX + 1).collect();
    }

    /// Whether these stripes would be reported after a power cut.
    pub fn remembers_damage(&self, inode: InodeId, stripes: &Range<u64>) -> bool {
        let covers = |(other, run): &(InodeId, Range<u64>)| {
            *other == inode && run.start <= stripes.start && stripes.end <= run.end
        };
        self.superblock.notes().is_some_and(|notes| notes.is_unverified || notes.damaged.iter().any(covers))
    }

    /// Reads every row, on the caller's thread, so that any damage to the index shows now.
    pub fn check_index(&self) -> Result<()> {
        self.storage.scan(Vec::new()..vec![u8::MAX]).try_for_each(|row| row.map(drop))
    }

    /// Makes the store [unverified](Self::is_unverified), also across restarts, because something has happened to its folder.
    pub fn distrust_fragments(&mut self) {
        self.verifier.begin();
    }

    /// Whether the store may have bad fragments that have not been reported and dealt with.
    pub fn is_unverified(&self) -> bool {
        self.verifier.is_active()
    }

    /// Whether jobs are still opening the older segments, a drive is unchecked, or fragments are owed for one.
    pub fn may_lack_fragments(&self) -> bool {
        self.segment_checker.is_active() || self.drives.may_lack_fragments()
    }

    /// About how many bytes its fragments take. Those that have been replaced count until the next checkpoint.
    pub fn stored_bytes(&self) -> u64 {
        self.indexed_bytes + self.memtables.bulk_bytes()
    }

    /// Has jobs read the next fragments of an unverified store, unless enough are doing so. The bad ones are
    /// [reported](Self::poll_damaged).
    pub fn verify_more(&mut self) {
        while let Some(step) = self.verifier.poll_step(&self.drives, self.reclaimer.guard()) {
            self.jobs.push(StoreWork::Verify(step));
        }
        self.drives
            .poll_owed(self.unclaimed().pressure())
            .into_iter()
            .for_each(|work| self.jobs.push(StoreWork::Drives(work)));
    }

    /// Takes note that all reported fragments have been dealt with. If none is left to read, the store is verified.
    pub fn handle_repaired(&mut self) {
        self.verifier.end_if_all_read(&self.drives);
        self.drives.handle_repaired();
    }

    /// For each bucket, a digest of its [`inventory`](Self::inventory): last versions and partial marks.
    pub fn digests(&self) -> &[u64] {
        self.replicas.digests()
    }

    /// Prepares to read what the index has for a page of an [`inventory`](Self::inventory).
    pub fn inventory_rows(&self, scope: Scope) -> Deferred<InventoryRows> {
        self.replicas.inventory_rows(scope)
    }

    /// A page of the inodes that have a log entry or are partial, and are not deleted, as they are now.
    pub fn inventory(&mut self, rows: InventoryRows) -> Result<inventory::Page> {
        self.replicas.inventory(rows, false, self.memtables.inodes())
    }

    /// What the [`inventory`](Self::inventory) would be if every quarantine ended, but for those of forgotten copies.
    pub fn holdings(&mut self, rows: InventoryRows) -> Result<inventory::Page> {
        self.replicas.inventory(rows, true, self.memtables.inodes())
    }

    /// Whether an inode is **unsettled**: it has prepared entries, an unused promise or work for garbage collection,
    /// or is partial. A tombstone is not.
    pub fn is_unsettled(&mut self, inode: InodeId) -> Result<bool> {
        Ok(self.replicas.get(inode)?.is_unsettled())
    }

    /// An inode that has changed since it was last returned, and was unsettled before the change or after it. Also
    /// says whether the inode is unsettled now.
    pub fn poll_unsettled(&mut self) -> Option<(InodeId, bool)> {
        self.replicas.poll_unsettled()
    }

    /// Roughly the memory that the metadata and log entries of all unsettled inodes take.
    pub fn unsettled_bytes(&self) -> u64 {
        self.replicas.counts().unsettled_bytes
    }

    /// Prepares to read, in order, the first inodes from `from` on that were unsettled at the last checkpoint. With
    /// [`poll_unsettled`](Self::poll_unsettled), one pass through these after opening finds every unsettled inode.
    pub fn unsettled_in_index(&self, from: InodeId, limit: usize) -> Deferred<Vec<InodeId>> {
        self.inodes_in_index(row::Kind::Unsettled, from, limit)
    }

    /// Likewise for the inodes that were in quarantine.
    pub fn quarantined_in_index(&self, from: InodeId, limit: usize) -> Deferred<Vec<InodeId>> {
        self.inodes_in_index(row::Kind::Quarantined, from, limit)
    }

    fn inodes_in_index(&self, kind: row::Kind, from: InodeId, limit: usize) -> Deferred<Vec<InodeId>> {
        let storage = self.storage.clone();
        Deferred::new(true, move || storage.inodes(kind, from).take(limit).collect())
    }

    /// About `count` of the tombstones that have waited longest. A tombstone joins the queue at a checkpoint.
    pub fn oldest_tombstones(&self, count: usize) -> Deferred<TombstoneBatch> {
        self.replicas.oldest_tombstones(count)
    }

    /// Takes a batch off the front of the queue, and puts the inodes that are still in the batch at the back.
    pub fn requeue_tombstones(&mut self, batch: TombstoneBatch) {
        self.replicas.requeue_tombstones(batch);
    }

    /// The last superblock that was synced.
    pub fn superblock(&self) -> &Superblock {
        self.superblock.synced()
    }

    /// Begins to write a superblock, unless the disk has it already or another is being written.
    pub fn write_superblock(&mut self, superblock: &Superblock) {
        if let Some(next) = self.superblock.begin_write(superblock, self.notes()) {
            self.jobs.push(StoreWork::Superblock(Box::new(next)));
        }
    }

    /// Has the next [superblock](Self::write_superblock) written even if the disk has it already, to see whether the disk still syncs and reads.
    pub fn probe(&mut self) {
        self.superblock.is_probing = true;
        self.storage.request_read_test();
    }

    /// Whether the read of the last [`probe`](Self::probe) has failed.
    pub fn reads_fail(&self) -> bool {
        self.storage.reads_fail()
    }

    /// Whether no write of the superblock has ended since the last [`probe`](Self::probe).
    pub fn is_probing(&self) -> bool {
        self.superblock.is_probing
    }

    /// Says what has become of an order for a kept copy, and begins one that is new. Nothing is synced while a copy is made.
    pub fn keep_copy(&mut self, order: u64) -> KeptCopy {
        self.kept_copies.order(order, self.wal.next_batch())
    }

    /// What else was in the data folder, a moment ago.
    pub fn other_stores(&self) -> &OtherStores {
        self.kept_copies.others()
    }

    /// The size of the disk without the drives, and its room for new data.
    pub fn flash_space(&self) -> (u64, u64) {
        (self.capacity.total_bytes(), self.unclaimed().free_bytes())
    }

    /// The room for new data on flash and drives together, and how much of the reserve is used beyond that. One of them is 0.
    pub fn balance(&self) -> (u64, u64) {
        let (room, overdrawn) = (
            self.flash_space().1 + unless_planted!(self.drives.space().1, "expire-for-a-full-flash", 0),
            self.unclaimed().overdrawn_bytes(),
        );
        (room.saturating_sub(overdrawn), overdrawn.saturating_sub(room))
    }

    /// Whether some room may be on its way back, on flash or on a drive.
    pub fn is_freeing(&self) -> bool {
        self.is_reclaiming() || self.drives.has_dead()
    }

    /// What a write that begins now may use, which leaves out the reserve.
    pub fn space(&self) -> Space {
        let (total_bytes, free_bytes) = self.flash_space();
        let (spare_bytes, exhausted) = (self.unclaimed().spare_bytes(), !self.after_rows().may_delete());
        let reclaiming = free_bytes == 0 && self.is_reclaiming();
        let (on_drives, free_on_drives) = self.drives.space();
        // Every write lands on flash.
        let (total_bytes, free_bytes) =
            (total_bytes + on_drives, if free_bytes == 0 { 0 } else { free_bytes + free_on_drives });
        let holds_streams = unless_planted!(self.drives.is_behind(), "hold-no-streams", false)
            && self.unclaimed().pressure() == Pressure::High;
        Space { total_bytes, free_bytes, spare_bytes, reclaiming, exhausted, holds_streams }
    }

    /// What each project takes.
    pub fn uses(&self) -> &sixfold_protocol::project::Uses {
        &self.replicas.uses
    }

    /// The highest level of anything that the store has ever held. That level has begun, whatever a volume file says.
    pub fn level(&self) -> Level {
        self.level
    }

    /// The settings with which the store was opened.
    pub fn options(&self) -> &Options {
        &self.options
    }

    /// Counts, for operators and tests.
    pub fn stats(&self) -> Stats {
        Stats {
            held: self.replicas.counts(),
            damaged_fragments: self.storage.bad_fragment_count(),
            ..self.stats
        }
    }

    /// Lets time pass. Call it about every 100 ms.
    pub fn tick(&mut self, now: Instant) {
        self.capacity.measure(&self.storage);
        self.kept_copies.tick(now);
        self.drives.tick(now);
        let has_changes = self.memtables.active().deltas().len() > 0
            || self.replicas.tombstones().has_fresh()
            || self.drives.unsaved().is_some()
            || self.scrubber.needs_checkpoint();
        // Whoever deletes a large file expects its space soon, also on a server that is never idle.
        let moved_stripes = self.drives.unsaved().map_or(0, |(bytes, _)| bytes / FRAGMENT as u64);
        let frees_much = self.memtables.active().deleted_stripes().max(moved_stripes)
            >= self.options.much_deleted_bytes() / FRAGMENT as u64;
        // Only a checkpoint shows how far a drive's rebuild or drain has come.
        let age_max = has_changes.then_some(if frees_much || self.owes() || self.drives.is_emptying() {
            self.options.idle
        } else {
            self.options.age
        });
        if self.timer.is_due(now, self.wal.serial(), age_max, &self.options) {
            self.begin_checkpoint();
        }
        self.jobs.tick(now, self.capacity.has_any_room());
        if let Some(step) =
            self.scrubber.poll_step(now, self.reclaimer.guard(), self.drives.held_bytes(), &self.options)
        {
            self.jobs.push(StoreWork::Scrub(step));
        }
    }

    /// The next job. All that has been logged by now shares one sync, so call this after a batch of records.
    pub fn poll_job(&mut self) -> Option<Job> {
        let work = if self.kept_copies.is_paused() { self.poll_in_pause() } else { self.poll_work() }?;
        self.writing_jobs += usize::from(!work.is_read());
        Some(Job::new(self.storage.clone(), work))
    }

    fn poll_in_pause(&mut self) -> Option<StoreWork> {
        if let Some(prefetch) = self.replicas.poll_prefetch(&mut self.prefetcher) {
            return Some(StoreWork::Prefetch(prefetch));
        }
        if self.wal.next_batch() == self.kept_copies.last_batch()?
            && let Some(batch) = self.wal.poll_batch(true, &self.options)
        {
            return Some(StoreWork::WalBatch(batch));
        }
        (self.writing_jobs == 0).then(|| {
            self.kept_copies.handle_begun();
            self.extent_store.begin_segment(self.memtables.dead());
            let (unfinished, room_bytes) = (self.unfinished_segment(), self.unclaimed().spare_bytes());
            StoreWork::Copy(Copying { unfinished, room_bytes, outcome: KeptCopy::Awaited })
        })
    }

    /// The first segment that may yet be written to.
    fn unfinished_segment(&self) -> FileName {
        FileName::Segment(
            self.extent_store.first_unwritten().min(self.checkpoint_room.unwrap_or(u64::MAX)) / SEGMENT,
        )
    }

    fn poll_work(&mut self) -> Option<StoreWork> {
        if self.is_checkpoint_needed() {
            self.begin_checkpoint();
        }
        let is_checkpoint_allowed = self.superblock.allows(self.checkpoint);
        if !is_checkpoint_allowed && !self.superblock.is_writing() {
            self.write_superblock(&self.superblock().clone());
        }
        if let Some(pack) = self.extent_store.poll_pack(self.memtables.dead()) {
            self.wal.release(&self.extent_store);
            self.jobs.push(StoreWork::Pack(pack));
        }
        (self.wal.poll_batch(false, &self.options).map(StoreWork::WalBatch))
            .or_else(|| self.replicas.poll_prefetch(&mut self.prefetcher).map(StoreWork::Prefetch))
            .or_else(|| self.jobs.pop(&self.extent_store, is_checkpoint_allowed))
            .or_else(|| self.reclaimer.poll_punch().map(StoreWork::Punch))
            .or_else(|| self.poll_drives())
            .or_else(|| self.poll_repack())
            .or_else(|| {
                self.segment_checker.poll_check(|| self.reclaimer.guard()).map(StoreWork::CheckSegments)
            })
            .or_else(|| {
                Some(StoreWork::Look(Box::new(self.kept_copies.poll_look(self.unfinished_segment())?)))
            })
    }

    /// Takes note of a finished job. A write that found the disk full is kept, and tried again later.
    pub fn handle_done(&mut self, done: Done) -> Result<()> {
        let (work, result) = done.into_parts();
        self.writing_jobs -= usize::from(!work.is_read());
        match result {
            Ok(()) => self.finish(work)?,
            Err(error) if error.is_full() => self.stall(work, &error),
            Err(error) => {
                unless_planted!(return Err(error), "count-a-failed-sync-as-done", self.finish(work)?)
            }
        }
        Ok(())
    }

    fn stall(&mut self, work: StoreWork, error: &StoreError) {
        tracing::warn!(%error, "the disk is full; a write waits for room");
        self.capacity = self.capacity.less(u64::MAX);
        self.jobs.stall(work);
    }

    fn finish(&mut self, work: StoreWork) -> Result<()> {
        match work {
            StoreWork::WalBatch(batch) => {
                self.stats.syncs += 1;
                self.stats.wal_bytes += batch.length;
                self.capacity = self.capacity.less(self.wal.handle_synced(batch));
            }
            StoreWork::Pack(pack) => {
                self.extent_store.handle_written(&pack);
                self.wal.release(&self.extent_store);
                self.count_extent_store_bytes(pack.bytes());
            }
            StoreWork::Checkpoint(checkpoint) => self.finish_checkpoint(checkpoint),
            StoreWork::Drop(_) => {}
            StoreWork::Compact(_) => {
                self.jobs.handle_compacted();
                self.capacity.measure(&self.storage);
            }
            StoreWork::Prefetch(prefetch) => {
                self.prefetcher.handle_done(&prefetch);
                self.replicas.finish_prefetch(prefetch);
            }
            StoreWork::Punch(_) => {
                self.reclaimer.handle_punched();
                self.capacity.measure(&self.storage);
            }
            StoreWork::Scrub(step) => {
                let spans = self.scrubber.handle_step(step, &self.options);
                self.rewrite(spans)?;
            }
            StoreWork::Repack(step) => {
                let spans = self.repacker.handle_step(step);
                self.rewrite(spans)?;
            }
            StoreWork::Verify(step) => self.verifier.handle_step(step),
            StoreWork::CheckSegments(check) => {
                if self.segment_checker.handle_check(&check) {
                    self.distrust_fragments();
                }
            }
            StoreWork::Superblock(written) => self.superblock.handle_written(*written),
            StoreWork::Drives(work) => self.drives.handle_done(work, self.memtables.dead()),
            StoreWork::Copy(copying) => self.kept_copies.handle_copied(copying),
            StoreWork::Look(look) => self.kept_copies.handle_look(*look),
        }
        Ok(())
    }

    /// Whether a limit on the WAL, on memory or on disk space calls for a checkpoint now.
    fn is_checkpoint_needed(&self) -> bool {
        let free_bytes = self.unclaimed().free_bytes();
        self.wal.bytes() >= self.options.wal_bytes.min(self.unclaimed().wal_bytes().max(1))
            || self.memtables.active().deltas().len() >= self.options.changed_inodes
            || self.memtables.active().is_urgent()
            || !self.memtables.leftovers().is_empty() && self.budget() > 0
            || self.drives.unsaved().is_some_and(|(bytes, rows)| bytes > free_bytes / 4 || rows >= self.options.deleted_rows)
            // Bulk fragments take next to no room in the WAL, but may replace as many that only a checkpoint frees.
            || self.memtables.active().bulk_bytes() > free_bytes / 4
            || free_bytes == 0 && self.memtables.active().may_free() && !self.repacker.is_running()
    }

    /// Does nothing while the last checkpoint is still running. The WAL then grows meanwhile.
    fn begin_checkpoint(&mut self) {
        if !self.memtables.has_frozen() {
            let checkpoint = self.freeze();
            self.jobs.push(StoreWork::Checkpoint(Box::new(checkpoint)));
        }
    }

    /// Takes what a checkpoint needs from every part, at one instant.
    fn freeze(&mut self) -> Checkpoint {
        self.stats.moved_bytes += self.drives.unsaved().map_or(0, |(bytes, _)| bytes);
        self.replicas.age_tombstones(&mut self.memtables);
        let room = self.extent_store.reserve(self.memtables.unwritten_bytes(), self.memtables.dead());
        self.checkpoint_room = Some(room.start).filter(|_| !room.is_empty());
        let memtable = self.memtables.freeze();
        let (changed, tombstones) = self.replicas.begin_checkpoint(memtable.deltas().map(|(inode, _)| inode));
        self.checkpoint += 1;
        let mark = Mark {
            number: self.checkpoint,
            level: self.level,
            wal_firsts: self.wal.firsts(),
            start: self.wal.switch_files(self.options.wal_kept_bytes()),
            serial: self.wal.serial(),
            extent_store_end: room.end,
            freed: self.reclaimer.backlog().into_iter().chain(self.drives.backlog()).collect(),
            next_drive_segment: self.drives.next_segment(),
            stranded_bytes: self.repacker.stranded_bytes(),
            counts: self.replicas.counts(),
            uses: self.uses().clone(),
            used_numbers: Some(self.replicas.used_numbers()),
            queued_tombstones: tombstones.rows.clone(),
            scrub_cursor: self.scrubber.cursor_to_save(),
            wal_secret: Some(self.wal.secret()),
            carried_holes: Vec::new(),
            young_tombstones: Vec::new(),
            lost_buckets: Vec::new(),
            carried_inodes: Vec::new(),
            format: crate::FORMAT,
        };
        self.timer.handle_checkpoint_begun();
        Checkpoint::new(
            memtable,
            changed,
            tombstones,
            std::mem::take(&mut self.lookups),
            room,
            mark,
            self.options,
        )
        .with_ledger(self.ledger.freeze())
        .with_leftovers(self.memtables.leftovers(), self.budget())
        .with_moved((!self.drives.is_unused()).then(|| self.drives.begin_checkpoint()))
    }

    fn finish_checkpoint(&mut self, mut checkpoint: Box<Checkpoint>) {
        let (extent_store_end, outcome) = (checkpoint.extent_store_end(), checkpoint.take_outcome());
        self.memtables.forget_frozen(outcome.leftovers);
        self.jobs.push(StoreWork::Compact(Some(checkpoint)));
        self.checkpoint_room = None;
        self.wal.open();
        self.replicas.finish_checkpoint();
        self.scrubber.handle_checkpoint();
        self.repacker.handle_checkpoint(outcome.stranded_bytes);
        let unused = self.drives.finish_checkpoint(outcome.segments, outcome.movable, extent_store_end);
        self.reclaim(outcome.freed, unused, extent_store_end);
        self.indexed_bytes = self.indexed_bytes.saturating_add_signed(outcome.growth);
        self.stats.checkpoints += 1;
        self.stats.index_writes += outcome.inodes;
        self.count_extent_store_bytes(outcome.written_bytes);
    }

    fn reclaim(&mut self, mut freed: Vec<Range<u64>>, unused_segments: Vec<u64>, extent_store_end: u64) {
        self.drives.handle_freed(&mut freed, unused_segments, &self.reclaimer.guard());
        self.reclaimer.handle_checkpoint(freed, extent_store_end);
    }

    /// A checkpoint that finishes during a step of repacking wastes the step, so the two take turns.
    fn poll_repack(&mut self) -> Option<StoreWork> {
        let is_due = self.wants_repacking() && !self.repacker.is_running() && !self.memtables.has_frozen();
        is_due.then(|| {
            StoreWork::Repack(
                self.repacker.begin_step(self.reclaimer.guard(), self.unclaimed().repacked_bytes()),
            )
        })
    }

    fn wants_repacking(&self) -> bool {
        self.unclaimed().calls_for_repacking() && self.repacker.has_work(self.capacity.total_bytes())
    }

    /// Whether work that is under way or due may yet free space. Only punching goes on while a write is stalled.
    fn is_reclaiming(&self) -> bool {
        let may_free = self.memtables.may_free()
            || self.storage.is_purging()
            || self.jobs.is_compacting()
            || self.drives.may_free_flash()
            || self.repacker.is_running()
            || self.wants_repacking();
        self.reclaimer.has_backlog() || may_free && !self.jobs.is_stalled()
    }

    /// Logs fragments that were read from the extent store, so that the next checkpoint moves them. Stripes that a
    /// memtable has changed since are left out, or the old bytes would overwrite the new.
    fn rewrite(&mut self, spans: Vec<(InodeId, FragmentRange)>) -> Result<()> {
        for (inode, mut fragment_range) in spans {
            fragment_range.extents.retain(|extent| !self.memtables.hide_any(inode, &extent.stripes));
            if !fragment_range.extents.is_empty() && self.has_room_to_store(fragment_range.fragments.count())
            {
                self.log(inode, WalRecord::Patch(Patch { fragment_range, ..Patch::default() }))?;
            }
        }
        Ok(())
    }

    fn count_extent_store_bytes(&mut self, bytes: u64) {
        self.stats.extent_store_bytes += bytes;
        self.capacity = self.capacity.less(bytes);
    }

    /// The capacity that will be left once all that has been logged is in the WAL and the extent store.
    fn unclaimed(&self) -> Capacity {
        self.unclaimed_after(0)
    }

    /// The same if so many more bytes go to the WAL.
    fn unclaimed_after(&self, wal_bytes: u64) -> Capacity {
        if self.wal.is_closed() {
            return self.capacity.less(u64::MAX);
        }
        let claimed_bytes = self.memtables.unwritten_bytes() + self.extent_store.unwritten_bytes();
        self.capacity.less(claimed_bytes + self.wal.claimed_bytes(wal_bytes, &self.options))
    }
}
