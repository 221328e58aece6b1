//! Changes to items and fragments that the index does not have yet.
//!
//! A change never looks at what it replaces on disk; the checkpoint does that, in the background. So a write reads
//! nothing, and deleting a huge file costs its caller no more than deleting a small one.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use indexmap::IndexMap;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use rangemap::RangeSet;
use sixfold_protocol::entry::Change;
use sixfold_protocol::hash::KeyedHasher;
use sixfold_protocol::item::{Key, deletes_users_item};
use sixfold_protocol::metadata::{Life, Metadata};
use sixfold_protocol::{FRAGMENT, InodeId, Version};

use crate::Patch;
use crate::kept::{Stage, Step};
use crate::leftover::{Leftover, Leftovers};
use crate::record::{change_spans, fragment_range_spans, lost_spans};
use crate::span::{Dead, STRIDE, Span, Spans, not_empty};

/// Bounds the time that one read may have to spend on sorting.
const UNSORTED_ITEMS_MAX: usize = 2048;

/// The memtable that takes changes, and the one before it while a checkpoint is writing that.
#[derive(Default)]
pub(crate) struct Memtables {
    active: Memtable,
    frozen: Option<Arc<Memtable>>,
    /// As the last checkpoint that has finished has left them. They lie below both memtables.
    leftovers: Leftovers,
}

/// All changes between two checkpoints.
#[derive(Default)]
pub(crate) struct Memtable {
    /// Every inode that has had a WAL record has a delta, even if the record changed no item or fragment.
    deltas: IndexMap<InodeId, Delta, KeyedHasher>,
    dead: Dead,
    fragments_in_memory: u64,
    /// The fragments that went straight to the extent store.
    bulk_fragments: u64,
    /// About this many stripes have been deleted or cut off.
    deleted_stripes: u64,
    /// Some change hides fragments or items, if the index has any there. Only the checkpoint finds out whether it has.
    may_free: bool,
    /// The next checkpoint is due at once.
    is_urgent: bool,
    /// The bytes of the records, and of the rows that they do not spell out.
    charged_bytes: u64,
}

/// The changes to one inode. A fragment that is written again replaces the last, so a hot file stays small.
#[derive(Default)]
pub(crate) struct Delta {
    older: Older,
    /// A frozen memtable is shared with its checkpoint, and whichever thread first reads the items sorts them.
    items: Mutex<Items>,
    deletes_items: bool,
    spans: Spans,
    /// The changes that came before all these, if any [kept version](crate::kept) has come or gone since.
    stages: Vec<Stage>,
    /// The stripes that have only been stored afresh, and of which no kept version needs the old fragments.
    moved: RangeSet<u64>,
}

/// Items are written far more often than a server reads them, since their leader has them in its cache. So a write only
/// appends, and the sorting is usually left to the checkpoint.
#[derive(Default)]
struct Items {
    sorted: BTreeMap<Key, Option<Bytes>>,
    /// These are newer than the sorted ones, and the newest is last.
    unsorted: Vec<(Key, Option<Bytes>)>,
}

impl Items {
    fn sorted(&mut self) -> &mut BTreeMap<Key, Option<Bytes>> {
        self.sorted.extend(self.unsorted.drain(..));
        &mut self.sorted
    }
}

/// What becomes of all that older memtables and the index have for an inode.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Older {
    /// It shows wherever the delta has nothing.
    #[default]
    Shown,
    /// It is deleted.
    Cleared,
    /// They have nothing, because the inode is new. That spares reads and the checkpoint a search of the index.
    Absent,
}

impl Memtables {
    pub(crate) fn over(leftovers: Leftovers) -> Self {
        Self { leftovers, ..Self::default() }
    }

    /// Lets `change` alter an inode's delta in the active memtable. It returns how many stripes it has deleted.
    pub(crate) fn edit(
        &mut self,
        inode: InodeId,
        bulk_fragments: u64,
        change: impl FnOnce(&mut Delta, &mut Dead) -> u64,
    ) {
        let active = &mut self.active;
        let delta = active.deltas.entry(inode).or_default();
        active.fragments_in_memory -= delta.fragments_in_memory();
        active.deleted_stripes = active.deleted_stripes.saturating_add(change(delta, &mut active.dead));
        active.fragments_in_memory += delta.fragments_in_memory();
        active.bulk_fragments += bulk_fragments;
        active.may_free |= delta.older == Older::Cleared
            || delta.deletes_items
            || !delta.stages.is_empty()
            || !delta.spans.is_empty()
            || !active.dead.is_empty();
        match delta.stages.last().map(|stage| &stage.step) {
            // Reads show a mend only once the index has it.
            Some(Step::Mend(_)) => active.is_urgent = true,
            // Only the checkpoint finds out how much that frees.
            Some(Step::Drop(_)) => active.deleted_stripes = u64::MAX,
            Some(Step::Keep(..)) | None => {}
        }
    }

    /// Notes that the next checkpoint may write so many more bytes, as rows or as fragments.
    pub(crate) fn charge(&mut self, bytes: u64) {
        self.active.charged_bytes += bytes;
    }

    /// The bytes of the extent store that the next checkpoint is to free.
    pub(crate) fn dead(&mut self) -> &mut Dead {
        &mut self.active.dead
    }

    /// Hands the active memtable to a checkpoint. Reads go on seeing it until [`forget_frozen`](Self::forget_frozen).
    pub(crate) fn freeze(&mut self) -> Arc<Memtable> {
        assert!(self.frozen.is_none(), "checkpoints never overlap");
        self.frozen.insert(Arc::new(std::mem::take(&mut self.active))).clone()
    }

    /// Takes the leftovers that its checkpoint has changed.
    pub(crate) fn forget_frozen(&mut self, leftovers: Vec<(InodeId, Leftover)>) {
        self.frozen = None;
        for (inode, leftover) in leftovers {
            match leftover.is_empty() {
                true => self.leftovers.remove(&inode),
                false => self.leftovers.insert(inode, Arc::new(leftover)),
            };
        }
    }

    pub(crate) fn leftovers(&self) -> &Leftovers {
        &self.leftovers
    }

    /// The layers of an inode that have been dropped, and of which the index may have rows.
    pub(crate) fn dropped_layers(&self, inode: InodeId) -> impl Iterator<Item = u32> {
        let lately = self.stages_of(inode).filter_map(|stage| match &stage.step {
            Step::Drop(dropped) => Some(dropped.layer),
            _ => None,
        });
        self.leftovers.get(&inode).into_iter().flat_map(|it| it.dropped.keys().copied()).chain(lately)
    }

    /// Whether any of the spans that the index has in an inode's head at these stripes may be outdated.
    pub(crate) fn hide_any(&self, inode: InodeId, stripes: &Range<u64>) -> bool {
        let hides =
            |it: &Delta| it.older != Older::Shown || it.spans.within(stripes.clone()).next().is_some();
        self.deltas_of(inode).any(hides)
            || self.leftovers.get(&inode).is_some_and(|it| it.holes.overlaps(stripes))
    }

    pub(crate) fn has_frozen(&self) -> bool {
        self.frozen.is_some()
    }

    pub(crate) fn active(&self) -> &Memtable {
        &self.active
    }

    /// The inodes whose state may differ from the index's. One may come twice.
    pub(crate) fn inodes(&self) -> impl Iterator<Item = InodeId> {
        self.both().flat_map(|memtable| memtable.deltas.keys().copied())
    }

    /// An inode's deltas, oldest first.
    pub(crate) fn deltas_of(&self, inode: InodeId) -> impl Iterator<Item = &Delta> {
        self.both().filter_map(move |memtable| memtable.deltas.get(&inode)).flat_map(Delta::in_order)
    }

    /// Those that came before a version was kept in this layer. There are none if the index has the layer.
    pub(crate) fn deltas_before(&self, inode: InodeId, layer: u32) -> Vec<&Delta> {
        let is_it = |stage: &&Stage| matches!(stage.step, Step::Keep(made, _) if made == layer);
        let Some(last) = self.stages_of(inode).filter(is_it).last() else { return Vec::new() };
        let earlier = self.deltas_of(inode).take_while(|delta| !std::ptr::eq(*delta, &last.delta));
        earlier.chain([&last.delta]).collect()
    }

    pub(crate) fn stages_of(&self, inode: InodeId) -> impl Iterator<Item = &Stage> {
        self.both().filter_map(move |memtable| memtable.deltas.get(&inode)).flat_map(Delta::stages)
    }

    /// The most that checkpoints will write to the extent store for the changes so far.
    pub(crate) fn unwritten_bytes(&self) -> u64 {
        self.both().map(|memtable| memtable.fragments_in_memory * STRIDE as u64).sum()
    }

    /// About what they will write to the index, at most.
    pub(crate) fn row_bytes(&self) -> u64 {
        self.both().map(|it| it.charged_bytes.saturating_sub(it.fragments_in_memory * FRAGMENT as u64)).sum()
    }

    pub(crate) fn bulk_bytes(&self) -> u64 {
        self.both().map(Memtable::bulk_bytes).sum()
    }

    pub(crate) fn may_free(&self) -> bool {
        self.both().any(Memtable::may_free) || !self.leftovers.is_empty()
    }

    fn both(&self) -> impl Iterator<Item = &Memtable> {
        self.frozen.as_deref().into_iter().chain([&self.active])
    }
}

impl Memtable {
    pub(crate) fn deltas(&self) -> impl ExactSizeIterator<Item = (InodeId, &Delta)> {
        self.deltas.iter().map(|(&inode, delta)| (inode, delta))
    }

    pub(crate) fn dead(&self) -> &Dead {
        &self.dead
    }

    pub(crate) fn bulk_bytes(&self) -> u64 {
        self.bulk_fragments * FRAGMENT as u64
    }

    pub(crate) fn deleted_stripes(&self) -> u64 {
        self.deleted_stripes
    }

    pub(crate) fn may_free(&self) -> bool {
        self.may_free
    }

    pub(crate) fn is_urgent(&self) -> bool {
        self.is_urgent
    }

    pub(crate) fn has(&self, inode: InodeId) -> bool {
        self.deltas.contains_key(&inode)
    }
}

impl Delta {
    pub(crate) fn older(&self) -> Older {
        self.older
    }

    pub(crate) fn items(&self) -> MappedMutexGuard<'_, BTreeMap<Key, Option<Bytes>>> {
        MutexGuard::map(self.items.lock(), Items::sorted)
    }

    pub(crate) fn spans(&self) -> &Spans {
        &self.spans
    }

    pub(crate) fn stages(&self) -> &[Stage] {
        &self.stages
    }

    pub(crate) fn moved(&self) -> &RangeSet<u64> {
        &self.moved
    }

    /// The deltas of the stages, and then this one.
    pub(crate) fn in_order(&self) -> impl Iterator<Item = &Self> {
        self.stages.iter().map(|stage| &stage.delta).chain([self])
    }

    fn fragments_in_memory(&self) -> u64 {
        // A mend may be stored once in each layer.
        let mended = |stage: &Stage| match &stage.step {
            Step::Mend(spans) => spans.iter().map(Span::count).sum::<u64>() * stage.layers.len() as u64,
            _ => 0,
        };
        let earlier = self.stages.iter().map(|stage| stage.delta.spans.fragments_in_memory() + mended(stage));
        self.spans.fragments_in_memory() + earlier.sum::<u64>()
    }

    /// Sets the changes so far apart from those to come.
    pub(crate) fn end_stage(&mut self, layers: Vec<u32>, step: Step) {
        let mut stages = std::mem::take(&mut self.stages);
        stages.push(Stage { delta: std::mem::take(self), layers, step });
        self.stages = stages;
    }

    /// Notes a patch that is about to be applied. On a whole copy it stores stripes as they are.
    pub(crate) fn note_patch(&mut self, patch: &Patch, is_whole: bool) {
        let extents = patch.fragment_range.extents.iter().map(|extent| extent.stripes.clone());
        for stripes in not_empty(extents.chain(patch.holes.clone())) {
            match is_whole && self.older == Older::Shown {
                true => self.moved.extend(self.spans.gaps(&stripes)),
                false => self.moved.remove(stripes),
            }
        }
    }

    /// Notes that the store had no trace of the inode. If the delta erased it or has a hole, the index still has rows to delete.
    pub(crate) fn mark_new(&mut self) {
        if self.older == Older::Shown && self.spans.is_empty() {
            self.older = Older::Absent;
        }
    }

    /// Deletes all of the inode's items and fragments.
    pub(crate) fn clear(&mut self, dead: &mut Dead) {
        dead.extend(self.spans.iter().filter_map(|span| span.addresses()));
        let older = if self.older == Older::Absent { Older::Absent } else { Older::Cleared };
        *self = Self { older, stages: std::mem::take(&mut self.stages), ..Self::default() };
    }

    /// Applies a log entry's change, and returns the new metadata. `bulk` has those of its fragments that are in the
    /// extent store already.
    pub(crate) fn apply(
        &mut self,
        version: Version,
        change: Change<FRAGMENT>,
        bulk: Vec<Span>,
        dead: &mut Dead,
    ) -> Metadata {
        let spans = Vec::from_iter(change_spans(&change, version));
        let Change { metadata, items, holes, runs, receipts: _, dependencies: _, debts: _, sequel: _ } =
            change;
        if !self.moved.is_empty() {
            // After a restart, the runs lack the bulk fragments.
            let written = runs.spans().chain(bulk.iter().map(|span| span.stripes.clone()));
            not_empty(written.chain(holes.clone())).for_each(|stripes| self.moved.remove(stripes));
        }
        self.write(items, holes, spans.into_iter().chain(bulk), dead);
        if metadata.life == Life::Gone {
            self.clear(dead);
        }
        metadata
    }

    pub(crate) fn patch(
        &mut self,
        Patch { items, holes, fragment_range }: Patch,
        bulk: Vec<Span>,
        dead: &mut Dead,
    ) {
        let spans = lost_spans(&fragment_range).chain(fragment_range_spans(&fragment_range));
        self.write(items, holes, spans.chain(bulk), dead);
    }

    fn write(
        &mut self,
        items: BTreeMap<Key, Option<Bytes>>,
        holes: Vec<Range<u64>>,
        spans: impl Iterator<Item = Span>,
        dead: &mut Dead,
    ) {
        self.deletes_items |= deletes_users_item(&items);
        let held = self.items.get_mut();
        held.unsorted.extend(items);
        if held.unsorted.len() >= UNSORTED_ITEMS_MAX {
            held.sorted();
        }
        for span in holes.into_iter().map(Span::hole).chain(spans) {
            self.spans.cover(span, |hidden| dead.insert(hidden));
        }
    }
}
