//! A checkpoint's work on one inode's items and spans, in its head and in any [layers](crate::kept).
//!
//! An inode's changes come in stages, each of which builds on the rows that the one before has left. So every read here
//! lays the checkpoint's batch over the index. What a change names one by one is done at once. What it deletes or drops
//! wholesale joins the inode's [`Leftover`], which alone spends the budget.

use std::ops::Range;

use bytes::Bytes;
use rangemap::RangeSet;
use sixfold_format::Form;
use sixfold_protocol::item::Key;
use sixfold_protocol::runs::stripes_of;
use sixfold_protocol::{InodeId, unless_planted};

use super::{ROW_BYTES, Writes, span_rows};
use crate::error::Result;
use crate::format::{self, row};
use crate::kept::{self, Keep, Stage, Step, is_kept};
use crate::leftover::{Heir, Leftover};
use crate::lock_keys;
use crate::memtable::{Delta, Older};
use crate::span::{Place, Span, Spans, joined, not_empty};

const ALL_STRIPES: Range<u64> = 0..u64::MAX;

/// Where spans are.
#[derive(Clone, Copy)]
enum Source {
    Head,
    /// The head, with a hole wherever it has no span.
    WholeHead,
    Layer(u32),
}

/// One inode's rows.
pub(super) struct Rows<'a, 'b> {
    writes: &'a mut Writes<'b>,
    inode: InodeId,
    leftover: Leftover,
    /// The layers of the versions that are kept at the present stage, oldest first.
    layers: &'a [u32],
    /// The index has no row of the inode, so only the batch is searched.
    is_new: bool,
}

impl<'a, 'b> Rows<'a, 'b> {
    /// `layers` are those that the inode has after the last of its changes.
    pub(super) fn new(
        writes: &'a mut Writes<'b>,
        inode: InodeId,
        leftover: Leftover,
        layers: &'a [u32],
    ) -> Self {
        Self { writes, inode, leftover, layers, is_new: false }
    }

    pub(super) fn add(&mut self, changes: &'a Delta) -> Result<()> {
        let last_layers = self.layers;
        self.is_new =
            self.leftover.is_empty() && changes.stages().is_empty() && changes.older() == Older::Absent;
        for Stage { delta, layers, step } in changes.stages() {
            self.layers = layers;
            self.apply(delta)?;
            match step {
                Step::Keep(layer, keep) => self.begin_layer(*layer, keep),
                Step::Drop(kept) => {
                    self.writes.batch.insert(row::kept_version(kept.eras.end, self.inode), None);
                    self.leftover.drop_layer(kept.layer, self.heir_of(kept.layer));
                }
                Step::Mend(spans) => self.mend(spans)?,
            }
        }
        self.layers = last_layers;
        self.apply(changes)
    }

    /// Works off about so many rows of the leftover, and returns the rest of it. Dropped layers go first, oldest first,
    /// since an heir must get their rows before those that lie below them.
    pub(super) fn work_off(mut self, budget: &mut usize) -> Result<Leftover> {
        while let Some((&layer, &from)) = self.leftover.dropped.first_key_value() {
            let items = row::kept_items(self.inode, layer, &Key::all());
            if !self
                .for_items(items, row::LAYER_PREFIX, budget, |rows, key| rows.hand_down_item(layer, key))?
            {
                return Ok(self.leftover);
            }
            let stripes = RangeSet::from_iter(not_empty(Some(from..u64::MAX)));
            let until = self.hand_down(Source::Layer(layer), self.heir_of(layer), &stripes, budget)?;
            if until < u64::MAX {
                self.leftover.dropped.insert(layer, until);
                return Ok(self.leftover);
            }
            self.leftover.dropped.remove(&layer);
        }
        self.clear_items(budget)?;
        if !self.leftover.holes.is_empty() {
            self.clear_holes(&[ALL_STRIPES].into(), budget)?;
        }
        Ok(self.leftover)
    }

    fn heir_of(&self, layer: u32) -> Heir {
        let heir = self.layers.iter().copied().rfind(|older| *older < layer);
        unless_planted!(heir, "snapshot-free-what-an-older-version-shares", None)
    }

    fn apply(&mut self, delta: &Delta) -> Result<()> {
        let newest = self.layers.last().copied();
        if delta.older() == Older::Cleared {
            self.leftover.items.get_or_insert(newest);
            self.leftover.add_hole(&ALL_STRIPES, newest);
            self.writes.batch.extend([lock_keys::to_write(self.inode, &Default::default())]);
        }
        self.set_items(delta, newest)?;
        self.set_spans(delta, newest)
    }

    fn set_items(&mut self, delta: &Delta, newest: Heir) -> Result<()> {
        let items = delta.items();
        if !items.is_empty() {
            // Only a repair gives items to an inode that has lost all. A leftover could not tell those from the old ones.
            self.clear_items(&mut { usize::MAX })?;
        }
        items.iter().try_for_each(|(key, value)| self.set_item(key, value.clone(), newest))?;
        if items.range(Key::family(Key::ADVISORY_LOCKS)).next().is_some() {
            let keys = lock_keys::listed(self.scan(lock_keys::items(self.inode)))?;
            self.writes.batch.extend([lock_keys::to_write(self.inode, &keys)]);
        }
        Ok(())
    }

    /// A layer has a row only where it differs from what lies below it. So a name that comes and goes leaves none.
    fn set_item(&mut self, key: &Key, value: Option<Bytes>, heir: Heir) -> Result<()> {
        let in_head = row::item(self.inode, key);
        if let Some(layer) = heir.filter(|_| is_kept(key)) {
            for dropped in Vec::from_iter(self.leftover.dropped.keys().copied()) {
                self.hand_down_item(dropped, key)?;
            }
            let stored = self.kept_item(layer, key)?;
            let kept = stored.clone().map_or_else(|| self.get(&in_head), Ok)?;
            if stored.is_some() == (kept == value) {
                self.set_kept_item(layer, key, stored.is_none().then_some(kept));
            }
        }
        self.writes.batch.insert(in_head, value);
        Ok(())
    }

    fn clear_items(&mut self, budget: &mut usize) -> Result<()> {
        let Some(heir) = self.leftover.items else { return Ok(()) };
        let items = row::items(self.inode, &Key::all());
        if self.for_items(items, row::INODE_PREFIX, budget, |rows, key| rows.set_item(key, None, heir))? {
            self.leftover.items = None;
        }
        Ok(())
    }

    /// Has `remove` deal with the first items among `keys`, and returns whether that was all. A large one counts for several rows.
    fn for_items(
        &mut self,
        keys: Range<Vec<u8>>,
        prefix: usize,
        budget: &mut usize,
        remove: impl Fn(&mut Self, &Key) -> Result<()>,
    ) -> Result<bool> {
        let (mut items, mut is_all) = (Vec::new(), true);
        for row in self.scan(keys) {
            let (key, value) = row?;
            if *budget == 0 {
                is_all = false;
                break;
            }
            *budget = budget.saturating_sub(1 + (key.len() + value.len()) / ROW_BYTES as usize);
            items.push(Key(Bytes::copy_from_slice(&key[prefix..])));
        }
        items.iter().try_for_each(|key| remove(self, key)).map(|()| is_all)
    }

    /// Takes an item out of a dropped layer.
    fn hand_down_item(&mut self, layer: u32, key: &Key) -> Result<()> {
        let Some(value) = self.kept_item(layer, key)? else { return Ok(()) };
        self.set_kept_item(layer, key, None);
        if let Some(heir) = self.heir_of(layer) {
            let value = self.kept_item(heir, key)?.unwrap_or(value);
            let differs = value != self.item_below(layer, key)?;
            self.set_kept_item(heir, key, differs.then_some(value));
        }
        Ok(())
    }

    /// What an item is in the version after a layer's.
    fn item_below(&self, layer: u32, key: &Key) -> Result<Option<Bytes>> {
        let all = self.layers.iter().chain(self.leftover.dropped.keys());
        let mut newer = Vec::from_iter(all.copied().filter(|newer| *newer > layer));
        newer.sort_unstable();
        for newer in newer {
            if let Some(value) = self.kept_item(newer, key)? {
                return Ok(value);
            }
        }
        self.get(&row::item(self.inode, key))
    }

    fn set_spans(&mut self, delta: &Delta, newest: Heir) -> Result<()> {
        if delta.spans().is_empty() {
            return Ok(());
        }
        let (holes, new): (Vec<_>, Vec<_>) =
            joined(delta.spans().iter()).into_iter().partition(|span| span.place == Place::Hole);
        for hole in holes.into_iter().filter(|_| !self.is_new) {
            delta.moved().gaps(&hole.stripes).for_each(|stripes| self.leftover.add_hole(&stripes, newest));
            self.leftover.add_hole(&hole.stripes, None);
        }
        let written: RangeSet<u64> = new.iter().map(|span| span.stripes.clone()).collect();
        self.put_in_order(&written)?;
        let changed = written.iter().flat_map(|stripes| delta.moved().gaps(stripes)).collect();
        self.hand_down(Source::WholeHead, newest, &changed, &mut { usize::MAX })?;
        self.hand_down(Source::Head, None, &(&written & delta.moved()), &mut { usize::MAX })?;
        for span in new {
            let span = self.writes.place(self.inode, span);
            self.put(Source::Head, span);
        }
        Ok(())
    }

    /// Works off the part of the leftover that lies within `stripes`.
    fn put_in_order(&mut self, stripes: &RangeSet<u64>) -> Result<()> {
        for layer in Vec::from_iter(self.leftover.dropped.keys().copied()) {
            self.hand_down(Source::Layer(layer), self.heir_of(layer), stripes, &mut { usize::MAX })?;
        }
        self.clear_holes(stripes, &mut { usize::MAX })
    }

    fn clear_holes(&mut self, stripes: &RangeSet<u64>, budget: &mut usize) -> Result<()> {
        for (heir, holes) in self.leftover.holes_in(stripes) {
            let until = self.hand_down(Source::Head, heir, &holes, budget)?;
            below(&holes, until).into_iter().for_each(|done| self.leftover.holes.remove(done));
        }
        Ok(())
    }

    /// Takes `stripes` out of their `source`. The `heir` gets those for which it has no row, and the others are freed.
    /// Returns the stripe at which the budget has ended this.
    fn hand_down(
        &mut self,
        source: Source,
        heir: Heir,
        stripes: &RangeSet<u64>,
        budget: &mut usize,
    ) -> Result<u64> {
        let (mut old, mut until) = self.spans_in(source, stripes, *budget)?;
        let has_gaps = matches!(source, Source::WholeHead) && heir.is_some();
        if old.is_empty() && !has_gaps {
            return Ok(until);
        }
        let mut own = Vec::new();
        if let Some(heir) = heir {
            let end;
            (own, end) = self.spans_in(Source::Layer(heir), &below(stripes, until), *budget)?;
            until = until.min(end);
            old.retain(|span| span.stripes.start < until);
        }
        *budget = budget.saturating_sub(old.len() + own.len());
        let own: RangeSet<u64> = own.into_iter().map(|span| span.stripes).collect();
        let (stripes, mut taken) = (below(stripes, until), Spans::default());
        for span in old {
            self.writes.batch.insert(self.key(source, &span), None);
            stripes
                .gaps(&span.stripes)
                .flat_map(|it| span.within(&it))
                .for_each(|rest| self.put(source, rest));
            for part in stripes.overlapping(&span.stripes).flat_map(|it| span.within(it)) {
                if has_gaps { taken.cover(part, drop) } else { self.bequeath(part, heir, &own) }
            }
        }
        for stripes in stripes.iter().filter(|_| has_gaps) {
            let gaps = taken.gaps(stripes).into_iter().map(Span::hole);
            taken.within(stripes.clone()).chain(gaps).for_each(|span| self.bequeath(span, heir, &own));
        }
        Ok(until)
    }

    /// `own` are stripes for which the heir has rows.
    fn bequeath(&mut self, span: Span, heir: Heir, own: &RangeSet<u64>) {
        let Some(heir) = heir else {
            return span.addresses().into_iter().for_each(|it| self.writes.free(it));
        };
        for stripes in own.overlapping(&span.stripes) {
            span.within(stripes)
                .and_then(|it| it.addresses())
                .into_iter()
                .for_each(|it| self.writes.free(it));
        }
        own.gaps(&span.stripes)
            .flat_map(|it| span.within(&it))
            .for_each(|it| self.put(Source::Layer(heir), it));
    }

    /// One hole from the version's end on spares every later append a row.
    fn begin_layer(&mut self, layer: u32, keep: &Keep) {
        self.writes.set::<format::Keep>(row::kept_version(keep.until, self.inode), Some(keep));
        if !self.inode.is_directory() {
            let beyond = stripes_of(0..keep.metadata.length).end..u64::MAX;
            for stripes in Vec::from_iter(self.leftover.holes.gaps(&beyond)) {
                self.put(Source::Layer(layer), Span::hole(stripes));
            }
        }
    }

    fn mend(&mut self, good: &[Span]) -> Result<()> {
        self.put_in_order(&good.iter().map(|span| span.stripes.clone()).collect())?;
        for (&layer, good) in self.layers.iter().flat_map(|layer| good.iter().map(move |good| (layer, good)))
        {
            let (source, stripes) = (Source::Layer(layer), [good.stripes.clone()].into());
            let old = self.spans_in(source, &stripes, usize::MAX)?.0.into_iter();
            let same = old.filter(|old| old.place != Place::Hole && old.version == good.version);
            let new = Vec::from_iter(same.filter_map(|old| good.within(&old.stripes)));
            let stripes = new.iter().map(|span| span.stripes.clone()).collect();
            self.hand_down(source, None, &stripes, &mut { usize::MAX })?;
            for span in new {
                let span = self.writes.place(self.inode, span);
                self.put(source, span);
            }
        }
        Ok(())
    }

    fn kept_item(&self, layer: u32, key: &Key) -> Result<Option<Option<Bytes>>> {
        let row = self.get(&row::kept_item(self.inode, layer, key))?;
        row.map(|row| self.writes.storage.decode::<format::KeptItem>(&row)).transpose()
    }

    fn set_kept_item(&mut self, layer: u32, key: &Key, row: Option<Option<Bytes>>) {
        self.writes.set::<format::KeptItem>(row::kept_item(self.inode, layer, key), row.as_ref());
    }

    /// The whole of the first `limit` rows that have any of `stripes`, and the stripe up to which that is all of them.
    ///
    /// A search passes the deleted rows up to the next live one. The next search begins where that one has ended, so that
    /// many ranges close together do not each pass the same rows.
    fn spans_in(&self, source: Source, stripes: &RangeSet<u64>, limit: usize) -> Result<(Vec<Span>, u64)> {
        let (mut found, mut searched) = (Vec::new(), 0);
        for range in stripes.iter() {
            let from = searched.max(range.start);
            let keys;
            (keys, searched) = match source {
                Source::Layer(layer) => (row::kept_spans(self.inode, layer, from), u64::MAX),
                _ => (
                    row::spans(self.inode, &(from..range.end)),
                    range.end.saturating_add(row::SPAN_STRIPES_MAX),
                ),
            };
            for row in self.scan(keys) {
                let (key, value) = row?;
                let span = kept::span_in(self.writes.storage, &key, &value)?;
                if span.stripes.start >= range.end {
                    searched = span.stripes.end - 1;
                    break;
                } else if found.len() == limit {
                    return Ok((found, span.stripes.start));
                }
                found.push(span);
            }
        }
        Ok((found, u64::MAX))
    }

    fn key(&self, source: Source, span: &Span) -> Vec<u8> {
        match source {
            Source::Layer(layer) => row::kept_span(self.inode, layer, span.stripes.end),
            _ => row::span(self.inode, span.stripes.end),
        }
    }

    fn put(&mut self, source: Source, span: Span) {
        if let Source::Layer(_) = source {
            self.writes
                .batch
                .insert(self.key(source, &span), Some(format::LayerSpan::to_bytes(&span.into())));
        } else {
            self.writes.batch.extend(span_rows(self.inode, &span));
        }
    }

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        self.writes.batch.get(key).map_or_else(|| self.writes.storage.get_bytes(key), |row| Ok(row.clone()))
    }

    /// The rows among `keys` as they will be.
    fn scan(&self, keys: Range<Vec<u8>>) -> impl Iterator<Item = Result<(Bytes, Bytes)>> {
        let written = (!keys.is_empty()).then(|| self.writes.batch.range(keys.clone()));
        let stored = (!self.is_new).then(|| self.writes.storage.scan(keys));
        let (mut written, mut stored) =
            (written.into_iter().flatten().peekable(), stored.into_iter().flatten().peekable());
        std::iter::from_fn(move || {
            while let Some(&(key, value)) = written.peek() {
                if let Some(row) = stored.next_if(|row| row.as_ref().map_or(true, |row| row.0 < key[..])) {
                    return Some(row);
                }
                stored.next_if(|row| row.as_ref().is_ok_and(|row| row.0 == key[..]));
                written.next();
                if let Some(value) = value {
                    return Some(Ok((Bytes::copy_from_slice(key), value.clone())));
                }
            }
            stored.next()
        })
    }
}

fn below(stripes: &RangeSet<u64>, until: u64) -> RangeSet<u64> {
    not_empty(stripes.iter().map(|range| range.start..range.end.min(until))).collect()
}
