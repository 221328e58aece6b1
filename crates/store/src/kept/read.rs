//! Reading kept versions from the index.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rangemap::RangeSet;
use sixfold_protocol::InodeId;
use sixfold_protocol::id::Era;
use sixfold_protocol::item::Key;
use sixfold_protocol::metadata::Metadata;

use super::{History, Keep, Kept, Step};
use crate::disk::Cache;
use crate::error::{Result, StoreError};
use crate::format::{self, row};
use crate::leftover::{Heir, Leftover};
use crate::lookup::Deferred;
use crate::memtable::Memtables;
use crate::read;
use crate::span::{Place, Span, Spans};
use crate::storage::Storage;
use crate::view::{Items, stored_page, take_page};

/// So many rows of spans are read from the head and from each layer at a time.
const WINDOW_ROWS: usize = 1024;

/// What the index has of one version of an inode: its head, under these layers.
#[derive(Clone)]
pub(crate) struct Base {
    inode: InodeId,
    /// The newest is first.
    layers: Vec<u32>,
    leftover: Option<Arc<Leftover>>,
}

impl Base {
    pub(crate) fn head(inode: InodeId, memtables: &Memtables) -> Self {
        Self { inode, layers: Vec::new(), leftover: memtables.leftovers().get(&inode).cloned() }
    }

    /// A layer that has been dropped counts until checkpoints have moved its rows.
    pub(crate) fn of(inode: InodeId, kept: &Kept, history: &History, memtables: &Memtables) -> Self {
        let all = history.layers().into_iter().chain(memtables.dropped_layers(inode));
        let mut layers = Vec::from_iter(all.filter(|layer| *layer >= kept.layer));
        layers.sort_unstable_by(|a, b| b.cmp(a));
        Self { layers, ..Self::head(inode, memtables) }
    }

    /// Whether this version has the rows that wait in the head for an heir.
    fn inherits(&self, heir: Heir) -> bool {
        self.layers.last().zip(heir).is_some_and(|(own, heir)| *own <= heir)
    }

    /// The head's spans that have any of `stripes`, as far as this version has them.
    fn head_spans(&self, storage: &Storage, stripes: Range<u64>) -> impl Iterator<Item = Result<Span>> {
        let holes = self.leftover.iter().flat_map(|it| it.holes.overlapping(&stripes));
        let hidden = holes.filter(|(_, heir)| !self.inherits(**heir)).map(|(hole, _)| hole.clone());
        let shown = Vec::from_iter(RangeSet::from_iter(hidden).gaps(&stripes));
        shown.into_iter().flat_map(move |shown| {
            let spans = storage.spans(self.inode, shown.clone());
            spans.filter_map(move |span| span.map(|span| span.within(&shown)).transpose())
        })
    }

    /// The first page of `keys`, and where it ends. It may have absent items.
    pub(crate) fn page(&self, storage: &Storage, keys: Range<Key>) -> Result<(Items, Key)> {
        let _still = (!self.layers.is_empty()).then(|| storage.hold_commits());
        let (mut items, mut end) = match self.leftover.as_ref().and_then(|it| it.items) {
            Some(heir) if !self.inherits(heir) => (Items::new(), keys.end.clone()),
            _ => stored_page(storage, self.inode, keys.clone())?,
        };
        for &layer in &self.layers {
            let mut failure = Ok(());
            let rows = storage.scan(row::kept_items(self.inode, layer, &(keys.start.clone()..end.clone())));
            let rows = rows.map(|row| -> Result<_> {
                let (key, value) = row?;
                let key = Key(Bytes::copy_from_slice(&key[row::LAYER_PREFIX..]));
                Ok((key, storage.decode::<format::KeptItem>(&value)?))
            });
            take_page(
                rows.map_while(|row| row.map_err(|error| failure = Err(error)).ok()),
                &mut items,
                &mut end,
            );
            failure?;
        }
        Ok((items, end))
    }

    /// The first `limit` spans that have any of `stripes`. They may reach beyond those.
    pub(crate) fn spans(
        &self,
        storage: &Storage,
        mut stripes: Range<u64>,
        limit: usize,
    ) -> Result<Vec<Span>> {
        if self.layers.is_empty() {
            return self.head_spans(storage, stripes).take(limit).collect();
        }
        let (_still, mut found) = (storage.hold_commits(), Vec::new());
        while !stripes.is_empty() && found.len() < limit {
            let (mut window, mut spans) = (stripes.clone(), Spans::default());
            lay(self.head_spans(storage, window.clone()), &mut window, &mut spans)?;
            for &layer in &self.layers {
                let rows =
                    storage.values::<format::LayerSpan>(row::kept_spans(self.inode, layer, window.start));
                lay(rows.map(|row| row.map(Span::from)), &mut window, &mut spans)?;
            }
            stripes.start = window.end;
            found.extend(spans.within(window).filter(|span| span.place != Place::Hole));
        }
        found.truncate(limit);
        Ok(found)
    }
}

/// Lays the first `rows` over `spans`, and ends the `window` where those end.
fn lay(rows: impl Iterator<Item = Result<Span>>, window: &mut Range<u64>, spans: &mut Spans) -> Result<()> {
    for (count, span) in rows.enumerate() {
        let span = span?;
        if span.stripes.start >= window.end || count == WINDOW_ROWS {
            window.end = window.end.min(span.stripes.start);
            break;
        }
        spans.cover(span, drop);
    }
    Ok(())
}

/// The metadata of a kept version.
pub(crate) fn find_metadata(
    storage: &Storage,
    memtables: &Memtables,
    inode: InodeId,
    kept: &Kept,
) -> Result<Metadata> {
    let steps = memtables.stages_of(inode).filter_map(|stage| match &stage.step {
        Step::Keep(layer, keep) if *layer == kept.layer => Some(keep.metadata.clone()),
        _ => None,
    });
    if let Some(metadata) = steps.last() {
        return Ok(metadata);
    }
    let row = storage.get::<format::Keep>(&row::kept_version(kept.eras.end, inode))?;
    let row = row.filter(|row| row.version == kept.version);
    Ok(row.ok_or_else(|| StoreError::Bug(format!("inode {inode} lacks the row of a kept version")))?.metadata)
}

/// Prepares to read the first `limit` kept versions that end in an era from `from` up to `last`, by that era and then by inode.
pub(crate) fn listed(
    storage: Arc<Storage>,
    from: (Era, InodeId),
    last: Era,
    limit: usize,
) -> Deferred<Vec<Keep>> {
    let keys = row::kept_version(from.0, from.1)..row::kept_version(last, InodeId::END);
    Deferred::new(true, move || storage.values::<format::Keep>(keys).take(limit).collect())
}

/// The keys of the spans in heads and in layers, from `cursor` on.
pub(crate) fn all_spans_from(cursor: &[u8]) -> [Range<Vec<u8>>; 2] {
    let from = |keys: Range<Vec<u8>>| cursor.to_vec().clamp(keys.start, keys.end.clone())..keys.end;
    [row::Kind::Span, row::Kind::KeptSpan].map(row::all).map(from)
}

/// What such a row says.
pub(crate) fn span_in(storage: &Storage, key: &[u8], value: &[u8]) -> Result<Span> {
    match row::kept_span_owner(key) {
        Some(_) => storage.decode::<format::LayerSpan>(value).map(Span::from),
        None => storage.decode::<format::Span>(value),
    }
}

/// The same for a row that may not exist.
pub(crate) fn span_at(storage: &Storage, key: &[u8]) -> Result<Option<Span>> {
    storage.get_bytes(key)?.map(|value| span_in(storage, key, &value)).transpose()
}

/// If a row is a layer's span, reads its fragments, so that bad ones are reported. Returns how many bytes those take.
pub(crate) fn check_row(storage: &Storage, key: &[u8], value: &[u8]) -> Result<Option<u64>> {
    let Some(inode) = row::kept_span_owner(key) else { return Ok(None) };
    let Some(span) = storage.decode::<format::LayerSpan>(value)?.span else { return Ok(None) };
    let bytes = span.addresses().map_or(0, |stored| stored.end - stored.start);
    read::load(storage, inode, &[span], Cache::Bypass);
    Ok(Some(bytes))
}
