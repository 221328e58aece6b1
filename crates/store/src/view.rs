//! One version of an inode's items and fragments: the index, with the memtables and prepared entries over it.
//!
//! A checkpoint may commit the frozen memtable to the index in the middle of a read. The read still sees the same,
//! because it lays that memtable over the index in either case, and a memtable laid over itself is unchanged.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use sixfold_protocol::InodeId;
use sixfold_protocol::entry::LogEntry;
use sixfold_protocol::item::{Key, Page};

use crate::error::Result;
use crate::format::row;
use crate::kept::{Base, History, Kept};
use crate::lock_keys;
use crate::lookup::{Deferred, Lookups};
use crate::memtable::{Delta, Memtables, Older};
use crate::span::{Dead, Place, Span, Spans};
use crate::storage::Storage;

const PAGE_ITEMS: usize = 512;
const PAGE_BYTES: usize = 256 << 10;

/// An item without a value is one that has been deleted.
pub(crate) type Items = BTreeMap<Key, Option<Bytes>>;

pub(crate) struct View<'a> {
    storage: &'a Arc<Storage>,
    inode: InodeId,
    memtables: &'a Memtables,
    prepared: Delta,
    /// The layer of the version, if that is a kept one.
    layer: Option<u32>,
    base: Base,
}

impl<'a> View<'a> {
    pub(crate) fn new(
        storage: &'a Arc<Storage>,
        inode: InodeId,
        memtables: &'a Memtables,
        entries: &[Arc<LogEntry>],
    ) -> Self {
        let mut prepared = Delta::default();
        entries.iter().for_each(|entry| {
            prepared.apply(entry.version, entry.change.clone(), Vec::new(), &mut Dead::new());
        });
        Self { storage, inode, memtables, prepared, layer: None, base: Base::head(inode, memtables) }
    }

    /// The view of a kept version instead.
    pub(crate) fn of_kept(self, kept: &Kept, history: &History) -> Self {
        Self { layer: Some(kept.layer), base: Base::of(self.inode, kept, history, self.memtables), ..self }
    }

    pub(crate) fn base(&self) -> Base {
        self.base.clone()
    }

    /// The first items in `keys`. The page may be empty although there are more, if many have just been deleted.
    pub(crate) fn items(&self, mut keys: Range<Key>, lookups: &mut Lookups) -> Deferred<Page> {
        let (deltas, shows_index) = if keys.is_empty() { (Vec::new(), false) } else { self.deltas() };
        let mut newer = Items::new();
        for delta in deltas {
            let changed = delta.items();
            let changed = changed.range(keys.clone()).map(|(key, value)| (key.clone(), value.clone()));
            take_page(changed, &mut newer, &mut keys.end);
        }
        let (storage, base, end) = (self.storage.clone(), self.base(), keys.end.clone());
        let lookup = shows_index.then(|| lookups.add(move |storage| base.page(storage, keys.clone())));
        Deferred::new(shows_index, move || {
            let stored = lookup.map(|lookup| lookup.found(&storage)).transpose()?;
            let (mut items, mut end) = stored.unwrap_or((Items::new(), end));
            items.extend(newer);
            items.split_off(&end);
            let mut page = Items::new();
            take_page(items.into_iter().filter(|(_, value)| value.is_some()), &mut page, &mut end);
            Ok(Page { items: page.into_iter().filter_map(|(key, value)| Some((key, value?))).collect(), end })
        })
    }

    pub(crate) fn lock_keys(&self) -> Result<BTreeSet<Key>> {
        let (deltas, shows_index) = self.deltas();
        lock_keys::read(self.storage, self.inode, &deltas, shows_index)
    }

    /// The spans in `stripes` that are not holes, and the stripe up to which that is all of them. It
    /// stops early rather than take more than `limit` spans from one memtable or from the index.
    pub(crate) fn spans(
        &self,
        mut stripes: Range<u64>,
        limit: usize,
        lookups: &mut Lookups,
    ) -> Deferred<(Vec<Span>, u64)> {
        let (newer, in_index) = self.newer_spans(&mut stripes, limit);
        let (storage, base) = (self.storage.clone(), self.base());
        let lookup = in_index
            .map(|stripes| lookups.add(move |storage| base.spans(storage, stripes.clone(), limit + 1)));
        Deferred::new(lookup.is_some(), move || {
            let mut stored: Vec<Span> = lookup.map_or(Ok(Vec::new()), |lookup| lookup.found(&storage))?;
            if stored.len() > limit {
                stripes.end = stored.pop().map_or(stripes.end, |span| span.stripes.start);
            }
            let mut spans = Spans::default();
            stored.into_iter().chain(newer.iter()).for_each(|span| spans.cover(span, drop));
            Ok((
                spans.within(stripes.clone()).filter(|span| span.place != Place::Hole).collect(),
                stripes.end,
            ))
        })
    }

    /// The spans and holes in `stripes` that lie over the index, and the stripes, if any, that take in all the gaps at
    /// which the index shows. `stripes` is cut short rather than take more than `limit` spans from one memtable.
    pub(crate) fn newer_spans(&self, stripes: &mut Range<u64>, limit: usize) -> (Spans, Option<Range<u64>>) {
        let (deltas, shows_index) = self.deltas();
        let mut spans = Spans::default();
        for delta in deltas {
            let mut newer = delta.spans().within(stripes.clone());
            newer.by_ref().take(limit).for_each(|span| spans.cover(span, drop));
            stripes.end = newer.next().map_or(stripes.end, |span| span.stripes.start);
        }
        let open = if shows_index { spans.gaps(stripes) } else { Vec::new() };
        let in_index = open.first().zip(open.last()).map(|(first, last)| first.start..last.end);
        (spans, in_index)
    }

    /// The deltas that show, oldest first, and whether the index shows under them.
    fn deltas(&self) -> (Vec<&Delta>, bool) {
        let mut deltas: Vec<&Delta> = match self.layer {
            None => self.memtables.deltas_of(self.inode).chain([&self.prepared]).collect(),
            Some(layer) => self.memtables.deltas_before(self.inode, layer),
        };
        let lowest = deltas.iter().rposition(|delta| delta.older() != Older::Shown);
        deltas.drain(..lowest.unwrap_or(0));
        (deltas, lowest.is_none())
    }
}

/// The first page of `keys` in the index, and where it ends.
pub(crate) fn stored_page(storage: &Storage, inode: InodeId, mut keys: Range<Key>) -> Result<(Items, Key)> {
    let (mut items, mut failure) = (Items::new(), Ok(()));
    let rows = storage
        .scan(row::items(inode, &keys))
        .map_while(|row| row.map_err(|error| failure = Err(error)).ok());
    // A row shares the memory of its whole block of the index, which the home's cache would then keep.
    let copy = Bytes::copy_from_slice;
    let rows = rows.map(|(key, value)| (Key(copy(&key[row::INODE_PREFIX..])), Some(copy(&value))));
    take_page(rows, &mut items, &mut keys.end);
    failure.map(|()| (items, keys.end))
}

/// Moves at most a page from `items` to `page`. If there are more, `end` comes down to the first of them.
pub(crate) fn take_page(items: impl Iterator<Item = (Key, Option<Bytes>)>, page: &mut Items, end: &mut Key) {
    let mut bytes = 0;
    for (count, (key, value)) in items.enumerate() {
        if count == PAGE_ITEMS || bytes >= PAGE_BYTES {
            *end = key;
            break;
        }
        bytes += key.0.len() + value.as_ref().map_or(0, Bytes::len);
        page.insert(key, value);
    }
}
