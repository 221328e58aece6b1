//! A checkpoint moves one memtable to disk: first its fragments, then all its rows in one atomic commit.
//!
//! It overwrites nothing, so after a crash before the commit, the old index and the WAL still give the same state.
//! The commit also says where replay starts from now on, which is all that trimming the WAL takes.
//!
//! Its size follows that of the memtable. Beyond that it has one **budget** of rows, for all that is [left over](crate::leftover).

mod rows;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rangemap::RangeSet;
use sixfold_format::Form;
use sixfold_protocol::level::Level;
use sixfold_protocol::metadata::Life;
use sixfold_protocol::project::Uses;
use sixfold_protocol::query::bucket_of;
use sixfold_protocol::{InodeId, unless_planted};

use self::rows::Rows;
use crate::disk::{BLOCK, Batch, FileName};
use crate::drives::moved::{Keys, Moved};
use crate::error::Result;
use crate::extent_store::Pack;
use crate::format::{
    self,
    row::{self, Kind},
};
use crate::kept;
use crate::ledger::LedgerChanges;
use crate::leftover::{Leftover, Leftovers};
use crate::lookup::Lookups;
use crate::memtable::{Delta, Memtable};
use crate::replicas::{Changed, Counts};
use crate::segments::{SegmentChanges, SegmentRow};
use crate::span::{Dead, Place, Span, not_empty};
use crate::state::InodeRow;
use crate::storage::Storage;
use crate::tombstones::QueueChange;
use crate::wal_batch::{Firsts, Start};
use crate::{Options, Replica};

/// The mark is one row, and while punching lags there can be more freed ranges than a row holds. The ranges beyond this many are
/// punched too, but keep their space if the server stops first.
const FREED_NOTED_MAX: usize = 2 << 20;

/// About what it adds to the index to move a row, with the marker that this leaves.
pub(crate) const ROW_BYTES: u64 = 128;

/// What a restart needs to know of the last checkpoint. It is a row of that checkpoint's commit.
#[derive(Clone, Default)]
pub(crate) struct Mark {
    /// Where replay starts.
    pub start: Start,
    /// Records up to this serial are in the index, although some waited for their bulk fragments and so reached the
    /// WAL after `start`. Replay skips them.
    pub serial: u64,
    /// The index accounts for every address below this one, as live or as dead.
    pub extent_store_end: u64,
    /// Dead blocks that may not have been punched out yet.
    pub freed: Vec<Range<u64>>,
    /// The dead bytes in blocks that also have live fragments.
    pub stranded_bytes: u64,
    pub counts: Counts,
    pub uses: Uses,
    /// The numbers of the rows in the queue of tombstones.
    pub queued_tombstones: Range<u64>,
    /// The key at which the scrub goes on.
    pub scrub_cursor: Vec<u8>,
    /// The [seal](crate::wal_batch::Seal) of the batches from `start` on. A new store has none, and nor has format 7.
    pub wal_secret: Option<u64>,
    /// The holes under which the index still has spans. From format 12 on, these are [leftovers](crate::leftover) instead.
    pub carried_holes: Vec<Hole>,
    /// Likewise, the inodes that have been deleted or erased, and of which the index still has items.
    pub carried_inodes: Vec<InodeId>,
    /// The format that the store had. It is 0 if that was before format 9.
    pub format: u32,
    /// Counts the checkpoints since format 10. The superblock [allows](crate::superblock) each beforehand.
    pub number: u64,
    /// How the WAL's files began.
    pub wal_firsts: Firsts,
    /// See [`Store::level`](crate::Store::level).
    pub level: Level,
    /// No drive's segment that the index has known has this number or a higher one. It is 0 if there has been none.
    pub next_drive_segment: u64,
    /// No inode with [another number](crate::used_numbers) has a row. It is missing before format 11.
    pub used_numbers: Option<Vec<Range<u64>>>,
    /// The tombstones that have [no rows](crate::tombstones) of their own.
    pub young_tombstones: Vec<InodeRow>,
    /// The buckets that a [rescue](crate::rescue) has left out since. Replay leaves them out too.
    pub lost_buckets: Vec<u16>,
}

/// Stripes of an inode that have been deleted.
pub(crate) type Hole = (InodeId, Range<u64>);

pub(crate) struct Checkpoint {
    memtable: Arc<Memtable>,
    /// One for each of the memtable's deltas, in the same order.
    changed: Vec<Changed>,
    tombstones: QueueChange,
    ledger: Arc<LedgerChanges>,
    /// What the mover has done, if the store has drives.
    moved: Option<Vec<Moved>>,
    /// The leftovers of the memtable's inodes, and of the first others.
    leftovers: Leftovers,
    /// How many rows of those it may work off.
    budget: usize,
    other_rows: Batch,
    /// The reads that need the index as it is before this checkpoint.
    lookups: Lookups,
    /// The addresses that are reserved for the memtable's fragments.
    room: Range<u64>,
    /// As of when the checkpoint began. Running it adds what it frees.
    mark: Mark,
    options: Options,
    outcome: Option<Outcome>,
}

/// What a checkpoint has done.
pub(crate) struct Outcome {
    pub inodes: u64,
    pub written_bytes: u64,
    /// The blocks that it left wholly dead.
    pub freed: Vec<Range<u64>>,
    pub stranded_bytes: u64,
    /// Those that it has changed. An empty one is gone.
    pub leftovers: Vec<(InodeId, Leftover)>,
    pub segments: Vec<SegmentRow>,
    /// By how many bytes those have grown together.
    pub growth: i64,
    /// The rows among which the mover may find new pieces.
    pub movable: Keys,
}

impl Checkpoint {
    pub(crate) fn new(
        memtable: Arc<Memtable>,
        changed: Vec<Changed>,
        tombstones: QueueChange,
        lookups: Lookups,
        room: Range<u64>,
        mark: Mark,
        options: Options,
    ) -> Self {
        assert_eq!(memtable.deltas().len(), changed.len());
        Self {
            memtable,
            changed,
            tombstones,
            lookups,
            room,
            mark,
            options,
            ledger: Arc::default(),
            moved: None,
            leftovers: Leftovers::new(),
            budget: 0,
            other_rows: Batch::new(),
            outcome: None,
        }
    }

    pub(crate) fn with_ledger(self, ledger: Arc<LedgerChanges>) -> Self {
        Self { ledger, ..self }
    }

    pub(crate) fn with_moved(self, moved: Option<Vec<Moved>>) -> Self {
        Self { moved, ..self }
    }

    pub(crate) fn with_rows(self, other_rows: Batch) -> Self {
        Self { other_rows, ..self }
    }

    /// Each leftover costs at least a row, so the budget reaches no more than so many of `all`.
    pub(crate) fn with_leftovers(self, all: &Leftovers, budget: usize) -> Self {
        let own = self.memtable.deltas().filter_map(|(inode, _)| all.get_key_value(&inode));
        let leftovers = all.iter().take(budget).chain(own).map(|(inode, it)| (*inode, it.clone())).collect();
        Self { leftovers, budget, ..self }
    }

    /// The rows of the large files' new spans, with enough of their neighbours to tell whether they make a long run.
    fn movable(&self) -> Keys {
        let (near, mut keys) = (self.options.moved_stripes_min, Keys::new());
        for ((inode, delta), changed) in self.memtable.deltas().zip(&self.changed) {
            let metadata = &changed.state.replica().metadata;
            // A repair gives a copy its metadata last.
            if self.moved.is_some()
                && (metadata.stripes >= near
                    || metadata.life != Life::Alive
                    || changed.state.replica().replica_state.partial)
            {
                let written = delta.spans().iter().filter(|span| span.place != Place::Hole);
                let around = written
                    .map(|it| it.stripes.start.saturating_sub(near)..it.stripes.end.saturating_add(near));
                keys.extend(RangeSet::from_iter(around).iter().map(|stripes| row::spans(inode, stripes)));
            }
        }
        keys
    }

    /// All bulk fragments below this address must be synced before the checkpoint runs, since its rows name them.
    pub(crate) fn extent_store_end(&self) -> u64 {
        self.mark.extent_store_end
    }

    /// After an error it can be run again. It then attempts less, since the disk may have been too full.
    pub(crate) fn run(&mut self, storage: &Storage) -> Result<()> {
        let mut writes = Writes {
            storage,
            batch: self.other_rows.clone(),
            pack: Pack::at(self.room.start),
            dead: self.memtable.dead().clone(),
            segments: SegmentChanges::default(),
            leftovers: Vec::new(),
            budget: self.budget,
        };
        self.budget = self.budget.div_ceil(8);
        for ((inode, delta), changed) in self.memtable.deltas().zip(&self.changed) {
            writes.add_inode(inode, changed);
            let (leftover, layers) = (self.leftovers.get(&inode), changed.state.layers());
            writes.add_rows(inode, leftover, &layers, Some(delta), self.options.own_rows())?;
        }
        for (&inode, leftover) in self.leftovers.iter().filter(|(inode, _)| !self.memtable.has(**inode)) {
            let Some(budget) = writes.budget.checked_sub(1) else { break };
            writes.budget = budget;
            let row = storage.get::<format::InodeRow>(&row::inode(inode))?;
            let layers = row.map_or(Vec::new(), |row| row.replica.history.layers());
            writes.add_rows(inode, Some(leftover), &layers, None, 1)?;
        }
        writes.add_moved(self.moved.as_deref().unwrap_or_default())?;
        writes.change_queue(&self.tombstones);
        self.ledger.write(storage, &mut writes.batch)?;
        assert!(writes.pack.end() <= self.room.end, "the addresses beyond the room belong to later writes");
        writes.dead.extend(not_empty(Some(writes.pack.end()..self.room.end)));
        let mut mark = Mark {
            young_tombstones: self
                .tombstones
                .young
                .iter()
                .map(|(inode, state)| state.to_row(*inode))
                .collect(),
            ..self.mark.clone()
        };
        let freed = writes.count_dead(&mut mark.stranded_bytes)?;
        mark.freed.extend(freed.iter().cloned());
        mark.freed.truncate(FREED_NOTED_MAX);
        writes.set::<format::Mark>(row::mark(), Some(&mark));
        let growth = writes.segments.growth();
        let segments = writes.segments.write(storage, &mut writes.batch)?;

        writes.pack.write(storage)?;
        self.lookups.complete(storage)?;
        storage.commit(writes.batch)?;
        if let Err(error) =
            storage.disk().shorten(FileName::Wal(!mark.start.file), self.options.wal_kept_bytes())
        {
            tracing::warn!(%error, "cannot shorten the WAL");
        }
        let (inodes, written_bytes) = (self.changed.len() as u64, writes.pack.bytes());
        self.outcome = Some(Outcome {
            inodes,
            written_bytes,
            freed,
            stranded_bytes: mark.stranded_bytes,
            leftovers: writes.leftovers,
            segments,
            growth,
            movable: self.movable(),
        });
        Ok(())
    }

    pub(crate) fn take_outcome(&mut self) -> Outcome {
        self.outcome.take().expect("only a checkpoint that has run is finished")
    }
}

/// About what a checkpoint writes for an inode beyond what its records say: its row, and the few that go with that.
pub(crate) fn inode_bytes(replica: &Replica) -> u64 {
    3 * ROW_BYTES + replica.history.kept.len() as u64 * ROW_BYTES / 4
}

/// The rows in which a span is stored.
pub(crate) fn span_rows(inode: InodeId, span: &Span) -> impl Iterator<Item = (Vec<u8>, Option<Bytes>)> {
    let parts = span.parts(row::SPAN_STRIPES_MAX);
    parts.map(move |part| (row::span(inode, part.stripes.end), Some(format::Span::to_bytes(&part))))
}

/// What a checkpoint is about to write.
struct Writes<'a> {
    storage: &'a Storage,
    batch: Batch,
    pack: Pack,
    dead: Dead,
    segments: SegmentChanges,
    leftovers: Vec<(InodeId, Leftover)>,
    /// How many more rows of leftovers may be worked off.
    budget: usize,
}

impl Writes<'_> {
    fn set<F: Form>(&mut self, key: Vec<u8>, value: Option<&F::Live>) {
        self.batch.insert(key, value.map(F::to_bytes));
    }

    fn change_queue(&mut self, QueueChange { removed, added, .. }: &QueueChange) {
        self.batch.extend(removed.clone().map(|number| (row::queued_tombstones(number), None)));
        added.iter().for_each(|(number, inodes)| {
            self.set::<Vec<format::InodeId>>(row::queued_tombstones(*number), Some(inodes))
        });
    }

    fn add_inode(&mut self, inode: InodeId, Changed { state, old_rows, rows, bucket_digest }: &Changed) {
        for (key, had, has) in [
            (row::inode(inode), old_rows.inode, rows.inode),
            (row::tombstone(inode), old_rows.tombstone, rows.tombstone),
        ] {
            if had || has {
                self.set::<format::InodeRow>(key, has.then(|| state.to_row(inode)).as_ref());
            }
        }
        for (kind, had, has) in [
            (Kind::Unsettled, old_rows.unsettled, rows.unsettled),
            (Kind::Bulk, old_rows.bulk, rows.bulk),
            (Kind::Quarantined, old_rows.quarantined, rows.quarantined),
            (Kind::Aside, old_rows.aside, rows.aside),
        ] {
            if had != has {
                self.set::<format::InodeId>(row::of(kind, inode), has.then_some(&inode));
            }
        }
        self.set::<(u16, u64)>(row::digest(bucket_of(inode)), Some(&(bucket_of(inode), *bucket_digest)));
    }

    /// Adds an inode's changes, and works off its leftover. The first `own_rows` of that cost no budget.
    fn add_rows(
        &mut self,
        inode: InodeId,
        before: Option<&Arc<Leftover>>,
        layers: &[u32],
        delta: Option<&Delta>,
        own_rows: usize,
    ) -> Result<()> {
        let (none, mut budget) = (Leftover::default(), self.budget + own_rows);
        let before = before.map_or(&none, |it| it);
        let mut rows = Rows::new(self, inode, before.clone(), layers);
        delta.map_or(Ok(()), |delta| rows.add(delta))?;
        let after = rows.work_off(&mut budget)?;
        self.budget = self.budget.min(budget);
        if after != *before {
            let row = (!after.is_empty()).then(|| after.to_row(inode));
            self.set::<format::LeftoverRow>(row::of(Kind::Leftover, inode), row.as_ref());
            self.leftovers.push((inode, after));
        }
        Ok(())
    }

    /// Gives each row its new address, unless this checkpoint or an earlier one has changed the row since the mover read it.
    /// Neighbours that have come to lie together become one row.
    fn add_moved(&mut self, all: &[Moved]) -> Result<()> {
        let mut last: Option<(&Bytes, Span)> = None;
        for Moved { key, old, new } in all {
            let is_unchanged = !self.batch.contains_key(&key[..])
                && unless_planted!(
                    kept::span_at(self.storage, key)?.as_ref() == Some(old),
                    "move-rows-that-have-changed",
                    true
                );
            self.segments.add(new);
            if is_unchanged { old } else { new }.addresses().into_iter().for_each(|unused| self.free(unused));
            if !is_unchanged {
                continue;
            }
            let mut span = new.clone();
            if let Some((before, first)) = last.filter(|(before, _)| row::are_spans_of_one_layer(before, key))
                && let Some(both) = first.with(new).filter(|both| both.count() <= row::SPAN_STRIPES_MAX)
            {
                self.batch.insert(before.to_vec(), None);
                span = both;
            }
            self.batch.insert(key.to_vec(), Some(kept::span_row(key, &span)));
            last = Some((key, span));
        }
        Ok(())
    }

    /// Counts a span that is new to the index, and returns it as its row is to have it.
    fn place(&mut self, inode: InodeId, span: Span) -> Span {
        let span = self.pack.add(inode, span);
        self.segments.add(&span);
        span
    }

    /// Counts addresses that no row will refer to any more.
    fn free(&mut self, addresses: Range<u64>) {
        self.segments.remove(addresses.clone());
        self.dead.insert(addresses);
    }

    /// Returns the blocks that are now wholly dead. Each that is partly dead keeps a count in the index.
    fn count_dead(&mut self, stranded_bytes: &mut u64) -> Result<Vec<Range<u64>>> {
        let (mut freed, mut partly) = (RangeSet::new(), BTreeMap::<u64, u64>::new());
        for Range { start, end } in std::mem::take(&mut self.dead) {
            let whole_start = start.next_multiple_of(BLOCK).min(end);
            let whole_end = (end / BLOCK * BLOCK).max(whole_start);
            freed.extend(not_empty(Some(whole_start..whole_end)));
            for edge in not_empty([start..whole_start, whole_end..end]) {
                *partly.entry(edge.start / BLOCK).or_default() += edge.end - edge.start;
            }
        }
        for (block, bytes) in partly {
            // Only flash is repacked.
            let stranded_bytes =
                if self.storage.routes().is_on_flash(block * BLOCK) { &mut *stranded_bytes } else { &mut 0 };
            *stranded_bytes += bytes;
            let bytes = bytes + self.storage.get::<u64>(&row::dead(block))?.unwrap_or(0);
            self.set::<u64>(row::dead(block), (bytes != BLOCK).then_some(&bytes));
            if bytes == BLOCK {
                freed.insert(block * BLOCK..(block + 1) * BLOCK);
                *stranded_bytes = stranded_bytes.saturating_sub(BLOCK);
            }
        }
        Ok(freed.into_iter().collect())
    }
}
