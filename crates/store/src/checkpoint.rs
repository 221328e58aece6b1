//! A checkpoint moves one memtable to disk: first its fragments, then all its rows in one atomic commit.
//!
//! It overwrites nothing, so after a crash before the commit, the old index and the WAL still give the same state.
//! The commit also says where replay starts from now on, which is all that trimming the WAL takes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rangemap::RangeSet;
use sixfold_format::Form;
use sixfold_protocol::item::Key;
use sixfold_protocol::level::Level;
use sixfold_protocol::metadata::Life;
use sixfold_protocol::project::Uses;
use sixfold_protocol::query::bucket_of;
use sixfold_protocol::{InodeId, unless_planted};

use crate::Options;
use crate::disk::{BLOCK, Batch, FileName};
use crate::drives::moved::{Keys, Moved};
use crate::error::Result;
use crate::extent_store::Pack;
use crate::format::{
    self,
    row::{self, Kind},
};
use crate::kept::{self, Mover};
use crate::ledger::LedgerChanges;
use crate::lock_keys;
use crate::lookup::Lookups;
use crate::memtable::{Delta, Memtable, Older};
use crate::replicas::{Changed, Counts};
use crate::segments::{SegmentChanges, SegmentRow};
use crate::span::{Dead, Place, Span, Spans, joined, not_empty};
use crate::state::InodeRow;
use crate::storage::Storage;
use crate::tombstones::QueueChange;
use crate::wal_batch::{Firsts, Start};

/// The mark is one row, and while punching lags there can be more freed ranges than a row holds. The ranges beyond this many are
/// punched too, but keep their space if the server stops first.
const FREED_NOTED_MAX: usize = 2 << 20;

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
    /// The holes under which the index still has spans. They go back into the memtable, below all that is newer.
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
    pub carried_holes: Vec<Hole>,
    pub carried_inodes: Vec<InodeId>,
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
            outcome: None,
        }
    }

    pub(crate) fn with_ledger(self, ledger: Arc<LedgerChanges>) -> Self {
        Self { ledger, ..self }
    }

    pub(crate) fn with_moved(self, moved: Option<Vec<Moved>>) -> Self {
        Self { moved, ..self }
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

    /// After an error it can be run again.
    pub(crate) fn run(&mut self, storage: &Storage) -> Result<()> {
        let (pack, dead) = (Pack::at(self.room.start), self.memtable.dead().clone());
        let mut writes = Writes {
            storage,
            batch: Batch::new(),
            pack,
            dead,
            segments: SegmentChanges::default(),
            deletable_rows: self.options.deleted_rows,
            carried_holes: Vec::new(),
            carried_inodes: Vec::new(),
        };
        for ((inode, delta), changed) in self.memtable.deltas().zip(&self.changed) {
            writes.add_inode(inode, changed);
            let layers = changed.state.layers();
            if !(layers.is_empty() && delta.stages().is_empty()) {
                lock_keys::update_in_stages(storage, inode, delta, &mut writes.batch)?;
                Mover { writes: &mut writes, inode }.run(delta, &layers)?;
                continue;
            }
            writes.add_items(inode, delta)?;
            lock_keys::update(storage, inode, delta, &mut writes.batch)?;
            writes.add_spans(inode, delta)?;
        }
        writes.add_moved(self.moved.as_deref().unwrap_or_default())?;
        writes.change_queue(&self.tombstones);
        self.ledger.write(storage, &mut writes.batch)?;
        assert!(writes.pack.end() <= self.room.end, "the addresses beyond the room belong to later writes");
        writes.dead.extend(not_empty(Some(writes.pack.end()..self.room.end)));
        let mut mark = Mark {
            carried_holes: std::mem::take(&mut writes.carried_holes),
            carried_inodes: std::mem::take(&mut writes.carried_inodes),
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
        let Mark { stranded_bytes, carried_holes, carried_inodes, .. } = mark;
        self.outcome = Some(Outcome {
            inodes,
            written_bytes,
            freed,
            stranded_bytes,
            carried_holes,
            carried_inodes,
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

/// The rows in which a span is stored.
pub(crate) fn span_rows(inode: InodeId, span: &Span) -> impl Iterator<Item = (Vec<u8>, Option<Bytes>)> {
    let parts = span.parts(row::SPAN_STRIPES_MAX);
    parts.map(move |part| (row::span(inode, part.stripes.end), Some(format::Span::to_bytes(&part))))
}

/// What a checkpoint is about to write.
pub(crate) struct Writes<'a> {
    pub storage: &'a Storage,
    pub batch: Batch,
    pack: Pack,
    dead: Dead,
    segments: SegmentChanges,
    /// How many more rows may be removed that the memtable does not name one by one.
    deletable_rows: usize,
    carried_holes: Vec<Hole>,
    carried_inodes: Vec<InodeId>,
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

    fn add_items(&mut self, inode: InodeId, delta: &Delta) -> Result<()> {
        if delta.older() == Older::Cleared {
            self.clear_items(inode, delta)?;
        }
        self.batch.extend(delta.items().iter().map(|(key, value)| (row::item(inode, key), value.clone())));
        Ok(())
    }

    /// Removes this checkpoint's share of an inode's items, and carries the inode over if more are left. That makes the
    /// next checkpoint clear it again, so it cannot be done once the delta has put anything in their place.
    fn clear_items(&mut self, inode: InodeId, delta: &Delta) -> Result<()> {
        let can_be_carried = delta.items().is_empty() && delta.spans().is_empty();
        for old in self.storage.scan(row::items(inode, &Key::all())) {
            if can_be_carried && self.deletable_rows == 0 {
                self.carried_inodes.push(inode);
                break;
            }
            self.batch.insert(old?.0.to_vec(), None);
            self.deletable_rows = self.deletable_rows.saturating_sub(1);
        }
        Ok(())
    }

    /// Replaces each row that the delta overlaps by what is left of it, and adds the delta's own spans.
    fn add_spans(&mut self, inode: InodeId, delta: &Delta) -> Result<()> {
        let mut spans = Spans::default();
        for old in self.overlapped_spans(inode, delta)? {
            self.batch.insert(row::span(inode, old.stripes.end), None);
            spans.cover(old, drop);
        }
        let cleared = (delta.older() == Older::Cleared).then(|| Span::hole(0..u64::MAX));
        for span in cleared.into_iter().chain(joined(delta.spans().iter())) {
            spans.cover(self.place(inode, span), |hidden| self.free(hidden));
        }
        for span in spans.iter().filter(|span| span.place != Place::Hole) {
            self.batch.extend(span_rows(inode, &span));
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
    pub(crate) fn place(&mut self, inode: InodeId, span: Span) -> Span {
        let span = self.pack.add(inode, span);
        self.segments.add(&span);
        span
    }

    /// Counts addresses that no row will refer to any more.
    pub(crate) fn free(&mut self, addresses: Range<u64>) {
        self.segments.remove(addresses.clone());
        self.dead.insert(addresses);
    }

    /// The spans in the index that a delta overlaps. One may come twice. A hole may hide any number, so those beyond
    /// this checkpoint's share stay where they are, and that part of the hole is carried over.
    fn overlapped_spans(&mut self, inode: InodeId, delta: &Delta) -> Result<Vec<Span>> {
        let stripes_of = |are_holes| -> RangeSet<u64> {
            let spans = delta.spans().iter().filter(|span| (span.place == Place::Hole) == are_holes);
            spans.map(|span| span.stripes).collect()
        };
        let (written, mut holes) = match delta.older() {
            Older::Absent => return Ok(Vec::new()),
            Older::Shown => (stripes_of(false), stripes_of(true)),
            Older::Cleared => (stripes_of(false), stripes_of(false).gaps(&(0..u64::MAX)).collect()),
        };
        let mut spans = self.storage.spans_in(inode, &holes, self.deletable_rows + 1)?;
        if let Some(first_left) = spans.split_off(self.deletable_rows.min(spans.len())).pop() {
            not_empty(Some(0..first_left.stripes.start)).for_each(|done| holes.remove(done));
            self.carried_holes.extend(holes.into_iter().map(|stripes| (inode, stripes)));
        }
        self.deletable_rows -= spans.len();
        spans.extend(self.storage.spans_in(inode, &written, usize::MAX)?);
        Ok(spans)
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
