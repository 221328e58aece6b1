//! What a client knows of one version of an inode. It may be trusted only under the inode's lock.
//!
//! Every write goes through the cache. Fetched data only fills gaps, so a fetch that was sent before a write and
//! answered after it cannot undo the write.

mod overwritten;
mod shelves;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use rangemap::RangeSet;
use sixfold_protocol::entry::Extent;
use sixfold_protocol::item::{Key, Page};
use sixfold_protocol::metadata::Metadata;
use sixfold_protocol::runs::{Stripes, stripes_of};
use sixfold_protocol::{InodeId, STRIPE, Version, unless_planted};

pub(crate) use self::overwritten::Overwritten;
pub(crate) use self::shelves::Shelves;
use crate::StateMachine;

/// What an item costs in memory besides its key and value.
const ITEM_OVERHEAD: usize = 128;
/// What a range of stripes costs in a set, whose tree is about half full.
const RANGE_BYTES: usize = 40;
/// The metadata is held encoded and decoded, and once more as it was last committed.
const METADATA_COPIES: usize = 3;

#[derive(Clone, Default)]
pub(crate) struct Cache<S> {
    /// The version that all of this belongs to.
    pub(crate) version: Version,
    pub(crate) metadata: Metadata,
    /// The state in `metadata`, decoded. While a batch runs, `state` is ahead of `metadata`.
    pub(crate) state: S,
    stripes: Stripes,
    /// Stripes that are known. Those without bytes in `stripes` are holes.
    known_stripes: RangeSet<u64>,
    /// Stripes that the servers store. They are tracked apart from the bytes, which are much more to fetch.
    allocated: RangeSet<u64>,
    /// Stripes that are known to be either in `allocated`, or holes.
    known_allocation: RangeSet<u64>,
    items: BTreeMap<Key, Bytes>,
    /// Keys that are known. Those not in `items` are absent.
    known_keys: RangeSet<Key>,
    /// Roughly the memory of `items` and `known_keys`.
    item_bytes: usize,
    /// The length of all the runs in `stripes`.
    stripe_bytes: usize,
    /// At least the bytes that have been cut off those runs. A run is a slice, and keeps its whole buffer alive.
    slack_bytes: usize,
    /// All the bytes that have ever been put into `stripes`, and all that have been read from there.
    taken_bytes: u64,
    read_bytes: Cell<u64>,
    /// The stripe from which runs are next forgotten to make room. It goes round the data.
    hand: u64,
}

impl<S: StateMachine> Cache<S> {
    /// A cache that knows only what follows from the metadata.
    pub(crate) fn new(id: InodeId, version: Version, metadata: Metadata) -> Self {
        let state = S::load(id, &metadata);
        Self::with_state(version, metadata, state)
    }

    fn with_state(version: Version, metadata: Metadata, state: S) -> Self {
        let mut cache = Self { version, state, ..Self::default() };
        let (size, allocated) = (metadata.length, metadata.stripes);
        let end = stripes_of(0..size).end;
        cache.known_stripes.insert(end..u64::MAX);
        cache.set_allocated(end..u64::MAX, false);
        // If there are no holes, or only holes, the count of stripes shows which are allocated.
        if allocated == end || allocated == 0 {
            cache.set_allocated(0..end, allocated > 0);
        }
        if version == Version::ZERO {
            cache.known_keys.insert(Key::all());
        } else if let Some(keys) = cache.state.empty_keys() {
            cache.known_keys.insert(keys);
        }
        cache.metadata = metadata;
        cache
    }

    /// Whether the inode has no log entry at all: it is about to be created, or was deleted long ago.
    pub(crate) fn is_blank(&self) -> bool {
        self.version == Version::ZERO && self.metadata == Metadata::default()
    }

    /// Whether this holds just what a log has at `version`. A leased copy may have deferred changes too, which have no version.
    pub(crate) fn is_at(&self, version: Version, metadata: &Metadata) -> bool {
        self.version == version && version != Version::ZERO && self.metadata.state == metadata.state
    }

    /// Roughly the memory in use.
    pub(crate) fn bytes(&self) -> usize {
        let rest = self.metadata.state.len() * METADATA_COPIES + self.known_stripes.len() * RANGE_BYTES;
        self.data_bytes() + self.item_bytes + self.allocation_bytes() + rest
    }

    /// The part of that which is data.
    pub(crate) fn data_bytes(&self) -> usize {
        self.stripe_bytes + self.slack_bytes
    }

    /// Whether much of the data has been read more than once.
    pub(crate) fn is_reread(&self) -> bool {
        self.read_bytes.get() / 3 > self.taken_bytes.min(self.metadata.length) / 2
    }

    /// The part of the memory which records where the holes are.
    pub(crate) fn allocation_bytes(&self) -> usize {
        (self.allocated.len() + self.known_allocation.len()) * RANGE_BYTES
    }

    /// Forgets all items, all stripes but `kept`, and where the holes are unless it `keeps_allocation`.
    pub(crate) fn shed(&mut self, kept: Range<u64>, keeps_allocation: bool) {
        self.forget_stripes(0..kept.start);
        self.forget_stripes(kept.end..u64::MAX);
        let old = std::mem::take(self);
        *self = Self::with_state(old.version, old.metadata, old.state);
        old.stripes.spans().for_each(|span| self.known_stripes.insert(span));
        (self.stripes, self.stripe_bytes, self.slack_bytes) =
            (old.stripes, old.stripe_bytes, old.slack_bytes);
        if keeps_allocation {
            (self.allocated, self.known_allocation) = (old.allocated, old.known_allocation);
        }
    }

    /// Forgets whole runs outside `kept`, until they come to `bytes`. Of a stream, the oldest go.
    pub(crate) fn forget_runs(&mut self, mut bytes: usize, kept: &Range<u64>) {
        let runs = self.stripes.by_first_stripe();
        let spans = (runs.range(self.hand..).chain(runs.range(..self.hand)))
            .map(|(&first, run)| first..first + (run.len() / STRIPE) as u64)
            .filter(|span| span.end <= kept.start || kept.end <= span.start);
        let is_needed = |span: &Range<u64>| {
            let left = bytes.saturating_sub((span.end - span.start) as usize * STRIPE);
            std::mem::replace(&mut bytes, left) > 0
        };
        for span in Vec::from_iter(spans.take_while(is_needed)) {
            self.hand = span.end;
            self.forget_stripes(span);
        }
    }

    /// Forgets all the data, and nothing else.
    pub(crate) fn forget_data(&mut self) {
        self.forget_stripes(stripes_of(0..self.metadata.length));
    }

    /// Forgets these stripes, and nothing else.
    pub(crate) fn forget_stripes(&mut self, stripes: Range<u64>) {
        if !stripes.is_empty() {
            self.punch(stripes.clone());
            self.known_stripes.remove(stripes);
        }
    }

    /// The parts of `stripes` that are not known.
    pub(crate) fn gaps(&self, stripes: Range<u64>) -> Vec<Range<u64>> {
        if stripes.is_empty() { Vec::new() } else { self.known_stripes.gaps(&stripes).collect() }
    }

    /// These bytes of the data. They must all be known, because an unknown stripe would read as a hole.
    pub(crate) fn read(&self, bytes: Range<u64>) -> Bytes {
        assert!(self.gaps(stripes_of(bytes.clone())).is_empty(), "a read of stripes that were not fetched");
        let length = (bytes.end - bytes.start) as usize;
        self.read_bytes.set(self.read_bytes.get() + length as u64);
        let mut out = Vec::new();
        for (first, run) in self.stripes.within(stripes_of(bytes.clone())) {
            let start = first * STRIPE as u64;
            let from = bytes.start.saturating_sub(start) as usize;
            let part = run.slice(from..run.len().min((bytes.end - start) as usize));
            if part.len() == length {
                return part;
            }
            out.reserve(length - out.len());
            out.resize(start.saturating_sub(bytes.start) as usize, 0);
            out.extend_from_slice(&part);
        }
        out.resize(length, 0);
        out.into()
    }

    /// `bytes` must have their buffer to themselves.
    pub(crate) fn write_stripes(&mut self, first: u64, bytes: Bytes) {
        self.stripe_bytes += bytes.len();
        self.taken_bytes += bytes.len() as u64;
        self.punch(first..first + (bytes.len() / STRIPE) as u64);
        self.stripes.insert(first, bytes);
    }

    pub(crate) fn punch(&mut self, stripes: Range<u64>) {
        for (first, removed) in self.stripes.within(stripes.clone()) {
            let is_whole_run =
                self.stripes.by_first_stripe().get(&first).map(Bytes::len) == Some(removed.len());
            self.stripe_bytes -= removed.len();
            self.slack_bytes += if is_whole_run { 0 } else { removed.len() };
        }
        self.stripes.remove(stripes.clone());
        self.known_stripes.insert(stripes);
        self.trim_slack();
    }

    pub(crate) fn fill_stripes(&mut self, first: u64, bytes: Bytes) {
        let offset = |stripe: u64| (stripe - first) as usize * STRIPE;
        for gap in self.gaps(first..first + (bytes.len() / STRIPE) as u64) {
            let part = bytes.slice(offset(gap.start)..offset(gap.end));
            let own = if part.len() == bytes.len() { part } else { Bytes::copy_from_slice(&part) };
            self.write_stripes(gap.start, own);
        }
    }

    /// Gives each run a buffer of its own, once that copies less than has been cut off since the last time.
    fn trim_slack(&mut self) {
        if self.slack_bytes > self.stripe_bytes {
            self.stripes =
                self.stripes.iter().map(|(first, run)| (first, Bytes::copy_from_slice(run))).collect();
            self.slack_bytes = 0;
        }
    }

    /// How many of `stripes` the servers store, or else the first for which that is not known.
    pub(crate) fn count_allocated(&self, stripes: &Range<u64>) -> Result<u64, u64> {
        if stripes.is_empty() {
            return Ok(0);
        }
        if let Some(gap) = self.known_allocation.gaps(stripes).next() {
            return Err(gap.start);
        }
        let within = |run: &Range<u64>| run.end.min(stripes.end) - run.start.max(stripes.start);
        unless_planted!(
            Ok(self.allocated.overlapping(stripes).map(within).sum()),
            "count-a-rewritten-stripe-again",
            Ok(self.allocated.overlapping(stripes).take(1).map(within).sum())
        )
    }

    /// The first stripe from `from` on that `is_allocated` or else is a hole, or the first for which that is not known.
    pub(crate) fn find_stripe(&self, from: u64, is_allocated: bool) -> Result<u64, u64> {
        let known = from..self.known_allocation.get(&from).ok_or(from)?.end;
        let found = match is_allocated {
            true => self.allocated.overlapping(&known).next().map(|run| run.start.max(from)),
            false => self.allocated.gaps(&known).next().map(|hole| hole.start),
        };
        found.ok_or(known.end)
    }

    pub(crate) fn set_allocated(&mut self, stripes: Range<u64>, is_allocated: bool) {
        if stripes.is_empty() {
            return;
        }
        self.known_allocation.insert(stripes.clone());
        if is_allocated { self.allocated.insert(stripes) } else { self.allocated.remove(stripes) }
    }

    /// Takes in all the extents that a server has among `stripes`.
    pub(crate) fn fill_allocation(&mut self, stripes: Range<u64>, extents: &[Extent]) {
        if stripes.is_empty() {
            return;
        }
        for gap in self.known_allocation.gaps(&stripes).collect::<Vec<_>>() {
            self.set_allocated(gap.clone(), false);
            let from = extents.partition_point(|extent| extent.stripes.end <= gap.start);
            for Extent { stripes, .. } in extents[from..].iter().take_while(|it| it.stripes.start < gap.end) {
                self.set_allocated(stripes.start.max(gap.start)..stripes.end.min(gap.end), true);
            }
        }
    }

    /// An item's value or its absence; `None` if that is not known.
    pub(crate) fn item(&self, key: &Key) -> Option<Option<&Bytes>> {
        self.known_keys.contains(key).then(|| self.items.get(key))
    }

    /// The items at the start of `keys`, and the first key that is not known, if that lies within.
    pub(crate) fn items(&self, keys: &Range<Key>) -> (impl Iterator<Item = (&Key, &Bytes)>, Option<Key>) {
        let known_to =
            self.known_keys.get(&keys.start).map_or(&keys.start, |known| &known.end).min(&keys.end);
        (
            self.items.range(keys.start.clone()..known_to.clone()),
            (*known_to < keys.end).then(|| known_to.clone()),
        )
    }

    pub(crate) fn write_item(&mut self, key: Key, value: Option<Bytes>) {
        if !self.known_keys.contains(&key) {
            self.known_keys.insert(key.clone()..key.next());
            self.item_bytes += 2 * key.0.len() + ITEM_OVERHEAD;
        }
        let overhead = key.0.len() + ITEM_OVERHEAD;
        let cost = |value: &Bytes| value.len() + overhead;
        self.item_bytes += value.as_ref().map_or(0, cost);
        let old = match value {
            Some(value) => self.items.insert(key, value),
            None => self.items.remove(&key),
        };
        self.item_bytes -= old.as_ref().map_or(0, cost);
    }

    pub(crate) fn fill_items(&mut self, start: Key, page: Page) {
        for (key, value) in page.items.into_iter().filter(|(key, _)| !self.known_keys.contains(key)) {
            self.item_bytes += key.0.len() + value.len() + ITEM_OVERHEAD;
            self.items.insert(key, value);
        }
        if start < page.end {
            self.item_bytes += start.0.len() + page.end.0.len() + ITEM_OVERHEAD;
            self.known_keys.insert(start..page.end);
        }
    }
}
