//! A checkpoint's work on an inode that has kept versions, or has lately had some.
//!
//! Such an inode's changes come in stages, each of which builds on the rows that the one before has left. So every read
//! here lays the checkpoint's batch over the index. Nothing is carried over to the next checkpoint, by which time a
//! newer layer might take what belongs to this one.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use rangemap::RangeSet;
use sixfold_format::Form;
use sixfold_protocol::item::Key;
use sixfold_protocol::runs::stripes_of;
use sixfold_protocol::{InodeId, unless_planted};

use super::{Keep, Kept, LayerSpan, Stage, Step, is_kept};
use crate::checkpoint::{Writes, span_rows};
use crate::error::Result;
use crate::format::{self, row};
use crate::memtable::{Delta, Older};
use crate::span::{Place, Span, Spans, joined};

const ALL_STRIPES: Range<u64> = 0..u64::MAX;

/// Moves one inode's rows between its head and its layers.
pub(crate) struct Mover<'a, 'b> {
    pub writes: &'a mut Writes<'b>,
    pub inode: InodeId,
}

impl Mover<'_, '_> {
    /// `layers` are those that the inode has after the last of its changes.
    pub(crate) fn run(&mut self, changes: &Delta, layers: &[u32]) -> Result<()> {
        for Stage { delta, layers, step } in changes.stages() {
            self.apply(delta, layers.last().copied())?;
            match step {
                Step::Keep(layer, keep) => self.begin_layer(*layer, keep),
                Step::Drop(kept) => self.drop_layer(kept, layers)?,
                Step::Mend(spans) => self.mend(spans, layers)?,
            }
        }
        self.apply(changes, layers.last().copied())
    }

    fn apply(&mut self, delta: &Delta, layer: Option<u32>) -> Result<()> {
        if delta.older() == Older::Cleared {
            for key in self.scan(row::items(self.inode, &Key::all()), |_| Ok(true))?.into_keys() {
                self.set_item(&Key(Bytes::copy_from_slice(&key[row::INODE_PREFIX..])), None, layer)?;
            }
        }
        for (key, value) in delta.items().iter() {
            self.set_item(key, value.clone(), layer)?;
        }
        self.set_spans(delta, layer)
    }

    /// A layer has a row only where it differs from what lies below it. So a name that comes and goes leaves none.
    fn set_item(&mut self, key: &Key, value: Option<Bytes>, layer: Option<u32>) -> Result<()> {
        let in_head = row::item(self.inode, key);
        if let Some(layer) = layer.filter(|_| is_kept(key)) {
            let stored = self.kept_item(layer, key)?;
            let kept = stored.clone().map_or_else(|| self.get(&in_head), Ok)?;
            if stored.is_some() == (kept == value) {
                self.set_kept_item(layer, key, stored.is_none().then_some(kept));
            }
        }
        self.writes.batch.insert(in_head, value);
        Ok(())
    }

    fn set_spans(&mut self, delta: &Delta, layer: Option<u32>) -> Result<()> {
        let cleared = (delta.older() == Older::Cleared).then(|| Span::hole(ALL_STRIPES));
        let new = Vec::from_iter(cleared.into_iter().chain(joined(delta.spans().iter())));
        let mut written: RangeSet<u64> = new.iter().map(|span| span.stripes.clone()).collect();
        let mut head = Spans::default();
        head.cover(Span::hole(ALL_STRIPES), drop);
        for stripes in written.iter() {
            let decode = |value: &[u8]| self.writes.storage.decode::<format::Span>(value);
            let rows = self
                .scan(row::spans(self.inode, stripes), |row| Ok(decode(row)?.stripes.start < stripes.end))?;
            for (key, value) in rows {
                head.cover(self.writes.storage.decode::<format::Span>(&value)?, drop);
                self.writes.batch.insert(key, None);
            }
        }
        delta.moved().for_each(|stripes| written.remove(stripes.clone()));
        let spared = layer.map_or(Ok(RangeSet::new()), |layer| self.fill(layer, &written, &head))?;
        for span in new {
            let span = self.writes.place(self.inode, span);
            head.cover(span, |hidden| spared.gaps(&hidden).for_each(|dead| self.writes.free(dead)));
        }
        for span in head.iter().filter(|span| span.place != Place::Hole) {
            self.writes.batch.extend(span_rows(self.inode, &span));
        }
        Ok(())
    }

    /// Gives a layer what `below` has of those `stripes` for which it has no row. Returns the addresses that it has taken.
    fn fill(&mut self, layer: u32, stripes: &RangeSet<u64>, below: &Spans) -> Result<RangeSet<u64>> {
        let mut taken = RangeSet::new();
        for stripes in stripes.iter() {
            for gap in self.layer_spans(layer, stripes)?.gaps(stripes) {
                for span in below.within(gap) {
                    taken.extend(span.addresses());
                    self.put(layer, span);
                }
            }
        }
        Ok(taken)
    }

    /// One hole from the version's end on spares every later append a row.
    fn begin_layer(&mut self, layer: u32, keep: &Keep) {
        self.writes
            .batch
            .insert(row::kept_version(keep.until, self.inode), Some(format::Keep::to_bytes(keep)));
        if !self.inode.is_directory() {
            self.put(layer, Span::hole(stripes_of(0..keep.metadata.length).end..u64::MAX));
        }
    }

    fn drop_layer(&mut self, &Kept { layer, ref eras, .. }: &Kept, layers: &[u32]) -> Result<()> {
        let heir = layers.iter().copied().rfind(|older| *older < layer);
        let heir = unless_planted!(heir, "snapshot-free-what-an-older-version-shares", None);
        self.writes.batch.insert(row::kept_version(eras.end, self.inode), None);
        for (key, value) in self.scan(row::kept_items(self.inode, layer, &Key::all()), |_| Ok(true))? {
            let item = Key(Bytes::copy_from_slice(&key[row::LAYER_PREFIX..]));
            self.writes.batch.insert(key, None);
            if let Some(heir) = heir {
                let value = self.writes.storage.decode::<format::KeptItem>(&value)?;
                let value = self.kept_item(heir, &item)?.unwrap_or(value);
                let differs = value != self.item_below(layer, layers, &item)?;
                self.set_kept_item(heir, &item, differs.then_some(value));
            }
        }
        let spans = self.take_layer_spans(layer, &ALL_STRIPES)?;
        let stripes = spans.iter().map(|span| span.stripes).collect();
        let spared = heir.map_or(Ok(RangeSet::new()), |heir| self.fill(heir, &stripes, &spans))?;
        for addresses in spans.iter().filter_map(|span| span.addresses()) {
            spared.gaps(&addresses).for_each(|dead| self.writes.free(dead));
        }
        Ok(())
    }

    /// What an item is in the version after a layer's.
    fn item_below(&self, layer: u32, layers: &[u32], key: &Key) -> Result<Option<Bytes>> {
        for &newer in layers.iter().filter(|newer| **newer > layer) {
            if let Some(value) = self.kept_item(newer, key)? {
                return Ok(value);
            }
        }
        self.get(&row::item(self.inode, key))
    }

    fn mend(&mut self, good: &[Span], layers: &[u32]) -> Result<()> {
        for (&layer, good) in layers.iter().flat_map(|layer| good.iter().map(move |good| (layer, good))) {
            let mut spans = self.take_layer_spans(layer, &good.stripes)?;
            let is_same = |old: &Span| old.place != Place::Hole && old.version == good.version;
            for old in Vec::from_iter(spans.within(good.stripes.clone()).filter(is_same)) {
                let new = self.writes.place(self.inode, good.within(&old.stripes).expect("it lies within"));
                spans.cover(new, |hidden| self.writes.free(hidden));
            }
            spans.iter().for_each(|span| self.put(layer, span));
        }
        Ok(())
    }

    fn kept_item(&self, layer: u32, key: &Key) -> Result<Option<Option<Bytes>>> {
        let row = self.get(&row::kept_item(self.inode, layer, key))?;
        row.map(|row| self.writes.storage.decode::<format::KeptItem>(&row)).transpose()
    }

    fn set_kept_item(&mut self, layer: u32, key: &Key, row: Option<Option<Bytes>>) {
        let row = row.as_ref().map(format::KeptItem::to_bytes);
        self.writes.batch.insert(row::kept_item(self.inode, layer, key), row);
    }

    /// The whole of each span and hole in a layer that has any of `stripes`.
    fn layer_spans(&self, layer: u32, stripes: &Range<u64>) -> Result<Spans> {
        let decode = |row: &[u8]| self.writes.storage.decode::<format::LayerSpan>(row).map(Span::from);
        let keys = row::kept_spans(self.inode, layer, stripes.start);
        let mut spans = Spans::default();
        for row in self.scan(keys, |row| Ok(decode(row)?.stripes.start < stripes.end))?.values() {
            spans.cover(decode(row)?, drop);
        }
        Ok(spans)
    }

    fn take_layer_spans(&mut self, layer: u32, stripes: &Range<u64>) -> Result<Spans> {
        let spans = self.layer_spans(layer, stripes)?;
        let keys = spans.iter().map(|span| (row::kept_span(self.inode, layer, span.stripes.end), None));
        self.writes.batch.extend(keys);
        Ok(spans)
    }

    fn put(&mut self, layer: u32, span: Span) {
        let key = row::kept_span(self.inode, layer, span.stripes.end);
        let row =
            LayerSpan { stripes: span.stripes.clone(), span: (span.place != Place::Hole).then_some(span) };
        self.writes.batch.insert(key, Some(format::LayerSpan::to_bytes(&row)));
    }

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        self.writes.batch.get(key).map_or_else(|| self.writes.storage.get_bytes(key), |row| Ok(row.clone()))
    }

    /// The rows among `keys`, up to the first whose value is not `wanted`.
    fn scan(
        &self,
        keys: Range<Vec<u8>>,
        wanted: impl Fn(&[u8]) -> Result<bool>,
    ) -> Result<BTreeMap<Vec<u8>, Bytes>> {
        let mut rows = BTreeMap::new();
        for row in self.writes.storage.scan(keys.clone()) {
            let (key, value) = row?;
            if !wanted(&value)? {
                break;
            }
            if !self.writes.batch.contains_key(&key[..]) {
                rows.insert(key.to_vec(), value);
            }
        }
        for (key, value) in self.writes.batch.range(keys).filter_map(|(key, row)| Some((key, row.as_ref()?)))
        {
            if !wanted(value)? {
                break;
            }
            rows.insert(key.clone(), value.clone());
        }
        Ok(rows)
    }
}

/// The value for a span's key, which is in a head or in a layer.
pub(crate) fn span_row(key: &[u8], span: &Span) -> Bytes {
    match row::kept_span_owner(key) {
        Some(_) => format::LayerSpan::to_bytes(&LayerSpan {
            stripes: span.stripes.clone(),
            span: Some(span.clone()),
        }),
        None => format::Span::to_bytes(span),
    }
}

impl From<LayerSpan> for Span {
    fn from(LayerSpan { stripes, span }: LayerSpan) -> Self {
        span.unwrap_or(Self::hole(stripes))
    }
}
