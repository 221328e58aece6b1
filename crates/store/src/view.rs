//! One version of an inode's items and fragments: the index, with the memtables and prepared entries over it.
//!
//! A checkpoint may commit the frozen memtable to the index in the middle of a read. The read still sees the same,
//! because it lays that memtable over the index in either case, and a memtable laid over itself is unchanged.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use sixfold_protocol::InodeId;
use sixfold_protocol::entry::LogEntry;
use sixfold_protocol::item::{Key, Page};

use crate::error::Result;
use crate::format::row;
use crate::memtable::{Delta, Memtables, Older};
use crate::span::{Dead, Place, Span, Spans};
use crate::storage::Storage;

const PAGE_ITEMS: usize = 512;
const PAGE_BYTES: usize = 256 << 10;

pub(crate) struct View<'a> {
    storage: &'a Storage,
    inode: InodeId,
    memtables: &'a Memtables,
    prepared: Delta,
}

impl<'a> View<'a> {
    pub(crate) fn new(
        storage: &'a Storage,
        inode: InodeId,
        memtables: &'a Memtables,
        entries: &[Arc<LogEntry>],
    ) -> Self {
        let mut prepared = Delta::default();
        entries.iter().for_each(|entry| {
            prepared.apply(entry.version, entry.change.clone(), Vec::new(), &mut Dead::new());
        });
        Self { storage, inode, memtables, prepared }
    }

    /// The first items in `keys`. The page is empty only if there are none.
    pub(crate) fn items(&self, mut keys: Range<Key>) -> Result<Page> {
        while !keys.is_empty() {
            let page = self.page(keys.clone())?;
            if !page.items.is_empty() {
                return Ok(page);
            }
            keys.start = page.end;
        }
        Ok(Page { items: Vec::new(), end: keys.end })
    }

    /// The spans in `stripes` that are not holes, and the stripe up to which that is all of them. It
    /// stops early rather than take more than `limit` spans from one memtable or from the index.
    pub(crate) fn spans(&self, mut stripes: Range<u64>, limit: usize) -> Result<(Vec<Span>, u64)> {
        let (mut spans, in_index) = self.newer_spans(&mut stripes, limit);
        if let Some(in_index) = in_index {
            let mut rows = self.storage.spans(self.inode, in_index);
            let stored = rows.by_ref().take(limit).collect::<Result<Vec<_>>>()?;
            if stored.len() == limit {
                stripes.end = rows.next().transpose()?.map_or(stripes.end, |span| span.stripes.start);
            }
            let newer = std::mem::take(&mut spans);
            stored.into_iter().chain(newer.iter()).for_each(|span| spans.cover(span, drop));
        }
        Ok((spans.within(stripes.clone()).filter(|span| span.place != Place::Hole).collect(), stripes.end))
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

    fn page(&self, mut keys: Range<Key>) -> Result<Page> {
        let (deltas, shows_index) = self.deltas();
        let mut items = BTreeMap::new();
        if shows_index {
            let rows = self.storage.scan(row::items(self.inode, &keys));
            // A row shares the memory of its whole block of the index, which the home's cache would then keep.
            let copy = Bytes::copy_from_slice;
            let rows = rows.map(|row| {
                row.map(|(key, value)| (Key(copy(&key[row::INODE_PREFIX..])), Some(copy(&value))))
            });
            take_page(rows, &mut items, &mut keys.end)?;
        }
        for delta in deltas {
            let changed = delta.items();
            let newer = changed.range(keys.clone()).map(|(key, value)| Ok((key.clone(), value.clone())));
            take_page(newer, &mut items, &mut keys.end)?;
        }
        items.split_off(&keys.end);
        let mut page = BTreeMap::new();
        take_page(items.into_iter().filter(|(_, value)| value.is_some()).map(Ok), &mut page, &mut keys.end)?;
        Ok(Page {
            items: page.into_iter().filter_map(|(key, value)| Some((key, value?))).collect(),
            end: keys.end,
        })
    }

    /// The deltas that show, oldest first, and whether the index shows under them.
    fn deltas(&self) -> (Vec<&Delta>, bool) {
        let mut deltas: Vec<&Delta> = self.memtables.deltas_of(self.inode).chain([&self.prepared]).collect();
        let lowest = deltas.iter().rposition(|delta| delta.older() != Older::Shown);
        deltas.drain(..lowest.unwrap_or(0));
        (deltas, lowest.is_none())
    }
}

/// Moves at most a page from `items` to `page`. If there are more, `end` comes down to the first of them.
fn take_page(
    items: impl Iterator<Item = Result<(Key, Option<Bytes>)>>,
    page: &mut BTreeMap<Key, Option<Bytes>>,
    end: &mut Key,
) -> Result<()> {
    let mut bytes = 0;
    for (count, item) in items.enumerate() {
        let (key, value) = item?;
        if count == PAGE_ITEMS || bytes >= PAGE_BYTES {
            *end = key;
            break;
        }
        bytes += key.0.len() + value.as_ref().map_or(0, Bytes::len);
        page.insert(key, value);
    }
    Ok(())
}
