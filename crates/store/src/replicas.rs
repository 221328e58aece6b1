//! The inodes in memory, and what is known about all inodes without reading the index.
//!
//! An inode that is not in memory is exactly as the index has it, and has no log entries with bulk fragments. So a
//! miss can be served from the index at any time, also while a checkpoint is committing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::replace;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use indexmap::IndexMap;
use sixfold_protocol::InodeId;
use sixfold_protocol::hash::KeyedHasher;
use sixfold_protocol::inventory::{Page, Scope};
use sixfold_protocol::metadata::Life;
use sixfold_protocol::project::Uses;
use sixfold_protocol::query::{BUCKETS, bucket_of};

use crate::checkpoint::Mark;
use crate::error::{Result, StoreError};
use crate::format::{self, row};
use crate::lookup::Deferred;
use crate::memtable::Memtables;
use crate::prefetch::{Prefetch, Prefetcher};
use crate::state::{InodeRow, Rows, State};
use crate::storage::Storage;
use crate::tombstones::{QueueChange, TombstoneBatch, TombstoneQueue};
use crate::used_numbers::UsedNumbers;
use crate::uses::Charge;
use crate::{Aside, Options};

/// For each inode that comes into the cache, this many are considered for eviction.
const EVICTION_STEP: usize = 8;

/// A page of an inventory ends once it has taken this many rows.
const PAGE_ROWS: usize = 2000;
/// A row counts once more for each this many bytes, since a writer can make a row take megabytes.
const ROW_BYTES: usize = 4096;

/// Keeps the digests, the counts and the queue of tombstones in step with every change to an inode.
pub(crate) struct Replicas {
    storage: Arc<Storage>,
    cache: IndexMap<InodeId, Cached, KeyedHasher>,
    capacity: usize,
    used_numbers: UsedNumbers,
    /// Where in the cache the last inode was found. One request looks at its inode a dozen times.
    latest: usize,
    /// The hand of the clock: the next place in the cache to be considered for eviction.
    hand: usize,
    /// Checkpoints that have begun, and that have finished.
    begun: u64,
    finished: u64,
    /// The checkpoint that will finish next.
    unfinished: Arc<Written>,
    /// The inodes that it writes, once it has begun.
    being_written: Vec<InodeId>,
    /// For each bucket, the XOR of its inodes' digests.
    digests: Vec<u64>,
    /// For each bucket whose listing is under way, how far it has been checked against its digest.
    audits: BTreeMap<u16, Audit>,
    /// The inodes that were unsettled before a change or after it, each with whether it is now.
    unsettled_changes: BTreeMap<InodeId, bool>,
    tombstones: TombstoneQueue,
    /// By the ids under which they are kept.
    asides: BTreeMap<InodeId, Aside>,
    counts: Counts,
    pub(crate) uses: Uses,
    /// How often any inode's committed version has changed since the store was opened.
    commits: u64,
    /// No inode that has left the cache had a later [`Cached::last_commit`].
    last_evicted_commit: u64,
}

/// How many inodes a store holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    /// All of which it has any trace.
    pub inodes: u64,
    /// Those that have been created and not deleted. The two that exist from the start are left out.
    pub files: u64,
    /// Those that are deleted, and not yet erased.
    pub tombstones: u64,
    /// Roughly the memory that the metadata and log entries of the unsettled ones take.
    pub unsettled_bytes: u64,
    /// Those that are in quarantine.
    pub quarantined: u64,
    /// Those in quarantine that are [forgotten](crate::WalRecord::Forget).
    pub forgotten: u64,
}

impl Counts {
    fn of(inode: InodeId, state: &State) -> Self {
        let is_quarantined = state.replica().quarantined.is_some();
        let is_file = state.replica().metadata.life == Life::Alive
            && !is_quarantined
            && inode != InodeId::ROOT
            && !inode.is_counter();
        Self {
            inodes: state.exists().into(),
            files: is_file.into(),
            tombstones: state.replica().is_tombstone().into(),
            unsettled_bytes: if state.is_unsettled() { state.weight() as u64 } else { 0 },
            quarantined: is_quarantined.into(),
            forgotten: state.is_forgotten().into(),
        }
    }

    fn replace(&mut self, old: Self, new: Self) {
        self.inodes = self.inodes + new.inodes - old.inodes;
        self.files = self.files + new.files - old.files;
        self.tombstones = self.tombstones + new.tombstones - old.tombstones;
        self.unsettled_bytes =
            (self.unsettled_bytes + new.unsettled_bytes).saturating_sub(old.unsettled_bytes);
        self.quarantined = self.quarantined + new.quarantined - old.quarantined;
        self.forgotten = self.forgotten + new.forgotten - old.forgotten;
    }
}

/// Adds an inode to the sums that a mark keeps.
pub(crate) fn count_in(mark: &mut Mark, row: InodeRow) -> Result<()> {
    let inode = row.inode;
    let state = state_in(row, inode)?;
    mark.counts.replace(Counts::default(), Counts::of(inode, &state));
    Charge::default().replace(Charge::of(state.replica()), &mut mark.uses);
    Ok(())
}

/// The XOR of the digests of a bucket's inodes that come before `next`.
#[derive(Default)]
struct Audit {
    next: InodeId,
    digest: u64,
}

pub(crate) struct Cached {
    /// Shared with a checkpoint that is writing it.
    state: Arc<State>,
    /// The index has the state once this many checkpoints have finished.
    due: u64,
    /// The count of commits when its committed version last changed, or some later one.
    last_commit: u64,
    /// The rows that the index has, once the last checkpoint that began has finished.
    rows: Rows,
    /// Those that the next checkpoint is to give it.
    next_rows: Rows,
    /// What the state adds to its bucket's digest, and to the counts.
    digest: u64,
    counts: Counts,
    /// Whether anybody has asked for the inode since the hand last passed.
    used: bool,
}

/// The inodes that a checkpoint has written, and the checkpoint after it. It is empty until that checkpoint finishes, and lasts
/// only as long as some inventory that was asked for before then.
#[derive(Default)]
struct Written(OnceLock<(Vec<InodeId>, Arc<Written>)>);

impl Written {
    /// The inodes that this checkpoint and all later ones have written.
    fn inodes(&self) -> impl Iterator<Item = InodeId> {
        let finished = std::iter::successors(self.0.get(), |(_, next)| next.0.get());
        finished.flat_map(|(inodes, _)| inodes.iter().copied())
    }
}

/// Without recursion, since the chain can be long.
impl Drop for Written {
    fn drop(&mut self) {
        let mut rest = self.0.take();
        while let Some(mut next) = rest.and_then(|(_, next)| Arc::into_inner(next)) {
            rest = next.0.take();
        }
    }
}

/// What the index had for a page of an inventory, and one row more if there is one.
pub struct InventoryRows {
    scope: Scope,
    /// The first checkpoint that had not finished when the rows were asked for.
    overtaking: Arc<Written>,
    rows: VecDeque<(InodeId, State)>,
}

impl InventoryRows {
    fn read(storage: &Storage, scope: Scope, overtaking: Arc<Written>) -> Result<Self> {
        let (mut rows, mut from, mut room) = (VecDeque::new(), scope.from, PAGE_ROWS);
        'page: for &bucket in &scope.buckets {
            let mut keys = row::bucket(bucket);
            keys.start = from.take().map_or(keys.start, row::inode);
            for row in storage.values::<format::InodeRow>(keys) {
                let row = row?;
                let (inode, is_beyond) = (row.inode, room == 0);
                if bucket_of(inode) != bucket {
                    return Err(StoreError::Bug(format!("the row of inode {inode} is in bucket {bucket}")));
                }
                let state = state_in(row, inode)?;
                room = room.saturating_sub(1 + state.weight() / ROW_BYTES);
                rows.push_back((inode, state));
                if is_beyond {
                    break 'page;
                }
            }
        }
        Ok(Self { scope, overtaking, rows })
    }
}

/// An inode as a checkpoint is to write it.
pub(crate) struct Changed {
    pub state: Arc<State>,
    pub old_rows: Rows,
    pub rows: Rows,
    pub bucket_digest: u64,
}

impl Replicas {
    /// Reads the digests of an index whose last checkpoint left `mark`.
    pub(crate) fn open(storage: Arc<Storage>, mark: &Mark, options: &Options) -> Result<Self> {
        let mut digests = vec![0; BUCKETS];
        for row in storage.values::<(u16, u64)>(row::all(row::Kind::Digest)) {
            let (bucket, digest) = row?;
            digests[usize::from(bucket) % BUCKETS] = digest;
        }
        let mut asides = BTreeMap::new();
        for id in storage.inodes(row::Kind::Aside, InodeId(0)) {
            let id = id?;
            asides.extend(Cached::read(&storage, id, false)?.state.aside().map(|aside| (id, aside)));
        }
        let mut replicas = Self {
            used_numbers: UsedNumbers::open(&storage, mark.used_numbers.as_deref(), options.number_ranges)?,
            storage,
            asides,
            cache: IndexMap::default(),
            capacity: options.cached_replicas,
            latest: 0,
            hand: 0,
            begun: 0,
            finished: 0,
            unfinished: Arc::default(),
            being_written: Vec::new(),
            digests,
            audits: BTreeMap::new(),
            unsettled_changes: BTreeMap::new(),
            tombstones: TombstoneQueue::new(mark.queued_tombstones.clone(), options),
            counts: mark.counts,
            uses: mark.uses.clone(),
            commits: 0,
            last_evicted_commit: 0,
        };
        for row in &mark.young_tombstones {
            let mut cached = Cached::of(row.inode, state_in(row.clone(), row.inode)?);
            (cached.rows.tombstone, cached.next_rows.tombstone) = (false, false);
            replicas.tombstones.keep_young(row.inode, cached.state.clone(), 0);
            replicas.cache.insert(row.inode, cached);
        }
        Ok(replicas)
    }

    pub(crate) fn get(&mut self, inode: InodeId) -> Result<&State> {
        Ok(&self.load(inode)?.state)
    }

    pub(crate) fn is_in_memory(&self, inode: InodeId) -> bool {
        self.cache.contains_key(&inode) || !self.used_numbers.may_have(inode)
    }

    pub(crate) fn used_numbers(&self) -> Vec<Range<u64>> {
        self.used_numbers.to_save()
    }

    pub(crate) fn poll_prefetch(&self, prefetcher: &mut Prefetcher) -> Option<Prefetch> {
        prefetcher.poll_job(self.finished, self.counts.tombstones > 0)
    }

    /// Keeps what a job has read, unless a checkpoint has finished meanwhile. After the job read an inode's row, the
    /// inode may have been used, changed, checkpointed and evicted, and the old row would then take it back in time.
    pub(crate) fn finish_prefetch(&mut self, prefetch: Prefetch) {
        if prefetch.checkpoints == self.finished {
            for (inode, cached) in prefetch.found {
                if !self.is_in_memory(inode) {
                    self.admit(inode, cached);
                }
            }
        }
    }

    /// Lets `change` alter an inode, which the next checkpoint must then write.
    pub(crate) fn update(&mut self, inode: InodeId, change: impl FnOnce(&mut State)) -> Result<()> {
        let (due, commit) = (self.begun + 1, self.commits + 1);
        let cached = self.load(inode)?;
        cached.due = due;
        let state = Arc::make_mut(&mut cached.state);
        let (was_unsettled, committed) = (state.is_unsettled(), state.replica().replica_state.committed);
        let old_charge = Charge::of(state.replica());
        change(state);
        let charge = Charge::of(state.replica());
        cached.next_rows = state.rows();
        let aside = state.aside();
        let is_commit = state.replica().replica_state.committed != committed;
        let (digest, counts, is_unsettled) =
            (state.digest(inode), Counts::of(inode, state), cached.next_rows.unsettled);
        let (old_digest, old_counts) =
            (replace(&mut cached.digest, digest), replace(&mut cached.counts, counts));
        if is_commit {
            cached.last_commit = commit;
            self.commits = commit;
        }
        self.digests[usize::from(bucket_of(inode))] ^= old_digest ^ digest;
        if let Some(audit) = self.audits.get_mut(&bucket_of(inode)).filter(|audit| inode < audit.next) {
            audit.digest ^= old_digest ^ digest;
        }
        self.counts.replace(old_counts, counts);
        old_charge.replace(charge, &mut self.uses);
        if counts.inodes > old_counts.inodes {
            self.used_numbers.add(inode);
        }
        match aside {
            Some(aside) => self.asides.insert(inode, aside),
            None => self.asides.remove(&inode),
        };
        if was_unsettled || is_unsettled {
            self.unsettled_changes.insert(inode, is_unsettled);
        }
        if old_counts.tombstones > 0 {
            self.tombstones.handle_change(inode, counts.tombstones > 0);
        } else if counts.tombstones > 0 {
            let cached = &mut self.cache[self.latest];
            cached.next_rows.tombstone = !self.tombstones.push(inode, &cached.state, self.begun);
        }
        Ok(())
    }

    pub(crate) fn poll_unsettled(&mut self) -> Option<(InodeId, bool)> {
        self.unsettled_changes.pop_first()
    }

    pub(crate) fn has_prepared_in_cache(&self) -> bool {
        self.cache.values().any(|cached| !cached.state.replica().prepared.is_empty())
    }

    pub(crate) fn commits(&self) -> u64 {
        self.commits
    }

    pub(crate) fn last_commit(&mut self, inode: InodeId) -> Result<u64> {
        Ok(self.load(inode)?.last_commit)
    }

    pub(crate) fn asides(&self) -> &BTreeMap<InodeId, Aside> {
        &self.asides
    }

    pub(crate) fn counts(&self) -> Counts {
        self.counts
    }

    pub(crate) fn digests(&self) -> &[u64] {
        &self.digests
    }

    pub(crate) fn tombstones(&self) -> &TombstoneQueue {
        &self.tombstones
    }

    pub(crate) fn oldest_tombstones(&self, count: usize) -> Deferred<TombstoneBatch> {
        self.tombstones.oldest(self.storage.clone(), count, self.finished)
    }

    /// Has the checkpoint that is about to begin give rows to the tombstones that are young no more.
    pub(crate) fn age_tombstones(&mut self, memtables: &mut Memtables) {
        for inode in self.tombstones.outgrown(self.begun) {
            self.tombstones.handle_change(inode, true);
            let cached = &mut self.cache[&inode];
            (cached.due, cached.next_rows.tombstone) = (self.begun + 1, true);
            memtables.edit(inode, 0, |_, _| 0);
        }
    }

    pub(crate) fn requeue_tombstones(&mut self, batch: TombstoneBatch) {
        self.tombstones.requeue(batch);
    }

    pub(crate) fn inventory_rows(&self, scope: Scope) -> Deferred<InventoryRows> {
        let (storage, overtaking) = (self.storage.clone(), self.unfinished.clone());
        Deferred::new(true, move || InventoryRows::read(&storage, scope, overtaking))
    }

    /// `changed` are the inodes that have been updated since the last finished checkpoint began. Their rows are out of date,
    /// and so may be those that checkpoints have written since the rows were asked for.
    pub(crate) fn inventory(
        &mut self,
        read: InventoryRows,
        with_quarantined: bool,
        changed: impl Iterator<Item = InodeId>,
    ) -> Result<Page> {
        let InventoryRows { scope, overtaking, mut rows } = read;
        let buckets = BTreeSet::from_iter(&scope.buckets);
        let changed: BTreeSet<_> = changed
            .chain(overtaking.inodes())
            .map(|inode| (bucket_of(inode), inode))
            .filter(|(bucket, _)| buckets.contains(bucket))
            .collect();
        let summary = |inode, state: &State| {
            let holding = state.holding().filter(|_| with_quarantined || state.is_listed());
            holding.map(|replica_state| (replica_state, state.digest(inode)))
        };
        let (mut page, mut from, mut room) = (Page::default(), scope.from, PAGE_ROWS);
        for &bucket in &scope.buckets {
            let from = from.take().unwrap_or_default();
            let mut cached = changed.range((bucket, from)..=(bucket, InodeId(u64::MAX))).peekable();
            let mut digests = Vec::new();
            while let next_row = rows.front().map(|row| row.0).filter(|&inode| bucket_of(inode) == bucket)
                && let Some(inode) = cached.peek().map(|key| key.1).into_iter().chain(next_row).min()
            {
                if room == 0 {
                    page.next = Some(inode);
                    break;
                }
                let stored = rows.pop_front_if(|row| row.0 == inode).map(|row| row.1);
                let newest = cached.next_if(|key| key.1 == inode).map(|_| self.peek(inode)).transpose()?;
                let weight = stored.iter().chain(newest.as_deref()).map(State::weight).max();
                room = room.saturating_sub(1 + weight.unwrap_or(0) / ROW_BYTES);
                if let Some((state, digest)) =
                    newest.as_deref().or(stored.as_ref()).and_then(|state| summary(inode, state))
                {
                    page.inodes.insert(inode, state);
                    digests.push((inode, digest));
                }
            }
            self.audit(bucket, from, page.next, &digests)?;
            if page.next.is_some() {
                break;
            }
        }
        Ok(page)
    }

    /// Takes the `digests` of a bucket's inodes in `from..next`. Once pages have covered the whole bucket, their sum must
    /// be the bucket's digest, or a row has gone missing. Several peers may be listing at once, so pages can overlap.
    fn audit(
        &mut self,
        bucket: u16,
        from: InodeId,
        next: Option<InodeId>,
        digests: &[(InodeId, u64)],
    ) -> Result<()> {
        let audit = self.audits.entry(bucket).or_default();
        if from > audit.next {
            return Ok(());
        }
        let unseen = digests.iter().filter(|(inode, _)| *inode >= audit.next);
        audit.digest = unseen.fold(audit.digest, |sum, (_, digest)| sum ^ digest);
        if let Some(next) = next {
            audit.next = audit.next.max(next);
        } else if self
            .audits
            .remove(&bucket)
            .is_some_and(|audit| audit.digest != self.digests[usize::from(bucket)])
        {
            return Err(StoreError::Bug(format!("the inodes of bucket {bucket} do not match its digest")));
        }
        Ok(())
    }

    /// A checkpoint begins. `inodes` are those that have been updated since the last one began.
    pub(crate) fn begin_checkpoint(
        &mut self,
        inodes: impl Iterator<Item = InodeId>,
    ) -> (Vec<Changed>, QueueChange) {
        self.begun += 1;
        // Each search is a miss of the processor's cache, and in a short loop of their own those overlap.
        self.being_written.extend(inodes);
        let find = |inode| self.cache.get_index_of(inode).expect("a changed inode stays in memory");
        let places = Vec::from_iter(self.being_written.iter().map(find));
        let changed = places.into_iter().zip(&self.being_written).map(|(place, &inode)| {
            let cached = &mut self.cache[place];
            Changed {
                state: cached.state.clone(),
                old_rows: replace(&mut cached.rows, cached.next_rows),
                rows: cached.next_rows,
                bucket_digest: self.digests[usize::from(bucket_of(inode))],
            }
        });
        (changed.collect(), self.tombstones.begin_checkpoint())
    }

    pub(crate) fn finish_checkpoint(&mut self) {
        self.finished += 1;
        assert_eq!(self.finished, self.begun, "checkpoints never overlap");
        self.tombstones.finish_checkpoint();
        let finished = std::mem::take(&mut self.unfinished);
        finished.0.get_or_init(|| (std::mem::take(&mut self.being_written), self.unfinished.clone()));
    }

    /// An inode as it is now, which this does not bring into the cache.
    fn peek(&self, inode: InodeId) -> Result<Arc<State>> {
        match self.cache.get(&inode) {
            Some(cached) => Ok(cached.state.clone()),
            None => Ok(Cached::read(&self.storage, inode, self.counts.tombstones > 0)?.state),
        }
    }

    fn load(&mut self, inode: InodeId) -> Result<&mut Cached> {
        if self.cache.get_index(self.latest).is_none_or(|(latest, _)| *latest != inode) {
            self.latest = match self.cache.get_index_of(&inode) {
                Some(place) => place,
                None if !self.used_numbers.may_have(inode) => {
                    self.admit(inode, Cached::of(inode, State::absent(inode)))
                }
                None => self.admit(inode, Cached::read(&self.storage, inode, self.counts.tombstones > 0)?),
            };
        }
        let cached = &mut self.cache[self.latest];
        cached.used = true;
        Ok(cached)
    }

    /// Returns the inode's place in the cache.
    fn admit(&mut self, inode: InodeId, cached: Cached) -> usize {
        self.evict();
        self.cache.insert_full(inode, Cached { last_commit: self.last_evicted_commit, ..cached }).0
    }

    /// Moves the clock's hand past a few inodes, since passing all at once would stop the server for milliseconds.
    /// An inode that is unused and that the index has is evicted, unless it exists and the cache has room.
    fn evict(&mut self) {
        let has_room = self.cache.len() < self.capacity;
        for _ in 0..EVICTION_STEP.min(self.cache.len()) {
            let place = if self.hand < self.cache.len() { self.hand } else { 0 };
            let Cached { due, rows, used, last_commit, counts, .. } = &mut self.cache[place];
            let is_young_tombstone = counts.tombstones > 0 && !rows.tombstone;
            let needed = *due > self.finished || rows.bulk || is_young_tombstone;
            let worth_room = has_room && (rows.inode || rows.tombstone);
            if !(std::mem::take(used) || needed || worth_room) {
                self.last_evicted_commit = self.last_evicted_commit.max(*last_commit);
                self.cache.swap_remove_index(place);
            }
            self.hand = place + 1;
        }
    }
}

impl Cached {
    /// An inode as the index has it.
    pub(crate) fn read(storage: &Storage, inode: InodeId, has_tombstones: bool) -> Result<Self> {
        let mut row = storage.get::<format::InodeRow>(&row::inode(inode))?;
        if row.is_none() && has_tombstones {
            row = storage.get::<format::InodeRow>(&row::tombstone(inode))?;
        }
        Ok(Self::of(inode, row.map_or_else(|| Ok(State::absent(inode)), |row| state_in(row, inode))?))
    }

    fn of(inode: InodeId, state: State) -> Self {
        let (rows, digest, counts) = (state.rows(), state.digest(inode), Counts::of(inode, &state));
        Self {
            state: Arc::new(state),
            due: 0,
            last_commit: 0,
            rows,
            next_rows: rows,
            digest,
            counts,
            used: true,
        }
    }
}

fn state_in(row: InodeRow, inode: InodeId) -> Result<State> {
    let state = (row.inode == inode).then(|| State::from_row(row)).flatten();
    state.ok_or_else(|| StoreError::Bug(format!("the row of inode {inode} contradicts itself")))
}
