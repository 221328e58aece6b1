//! Spans say where a file's fragments are. The same type serves in memory, in the WAL and in the index.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sixfold_protocol::FRAGMENT;

/// In the extent store, a checksum of this size comes before each fragment.
pub(crate) const CHECKSUM: usize = 4;
/// From one fragment of a span in the extent store to the next.
pub(crate) const STRIDE: usize = CHECKSUM + FRAGMENT;

/// Neighbouring stripes of one version, whose fragments lie together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Span {
    pub stripes: Range<u64>,
    pub version: u64,
    pub place: Place,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Place {
    /// Nowhere: this hides what older memtables have.
    Hole,
    /// The stripes have data, but this server lacks its fragments.
    Lost,
    Memory(Bytes),
    /// Only `tail` bytes of the last fragment are stored. The rest are zeros.
    ExtentStore {
        address: u64,
        tail: u16,
    },
}

impl Span {
    pub(crate) fn hole(stripes: Range<u64>) -> Self {
        Self { stripes, version: 0, place: Place::Hole }
    }

    pub(crate) fn in_memory(first: u64, version: u64, fragments: Bytes) -> Self {
        Self {
            stripes: first..first + (fragments.len() / FRAGMENT) as u64,
            version,
            place: Place::Memory(fragments),
        }
    }

    pub(crate) fn count(&self) -> u64 {
        self.stripes.end - self.stripes.start
    }

    fn fragments_in_memory(&self) -> u64 {
        if matches!(self.place, Place::Memory(_)) { self.count() } else { 0 }
    }

    /// The bytes of the extent store that the span takes, if any.
    pub(crate) fn addresses(&self) -> Option<Range<u64>> {
        let Place::ExtentStore { address, tail } = self.place else { return None };
        Some(address..address + self.count() * STRIDE as u64 - (FRAGMENT as u64 - u64::from(tail)))
    }

    /// The part within `stripes`, if any.
    pub(crate) fn clip(&self, stripes: Range<u64>) -> Option<Self> {
        let stripes = stripes.start.max(self.stripes.start)..stripes.end.min(self.stripes.end);
        if stripes.is_empty() {
            return None;
        }
        let (from, to) = (stripes.start - self.stripes.start, stripes.end - self.stripes.start);
        let place = match &self.place {
            Place::Memory(fragments) => {
                Place::Memory(fragments.slice(from as usize * FRAGMENT..to as usize * FRAGMENT))
            }
            &Place::ExtentStore { address, tail } => Place::ExtentStore {
                address: address + from * STRIDE as u64,
                tail: if to == self.count() { tail } else { FRAGMENT as u16 },
            },
            nowhere => nowhere.clone(),
        };
        Some(Self { stripes, version: self.version, place })
    }
}

/// Spans that do not overlap.
#[derive(Debug, Default)]
pub(crate) struct Spans {
    by_end: BTreeMap<u64, Span>,
    pub fragments_in_memory: u64,
}

impl Spans {
    /// Lays `span` over the others, and adds to `dead` the bytes of the extent store that it hides.
    pub(crate) fn cover(&mut self, span: Span, dead: &mut Vec<Range<u64>>) {
        let Range { start, end } = span.stripes;
        if start >= end {
            return;
        }
        while let Some((&key, old)) = self.by_end.range(start + 1..).next()
            && old.stripes.start < end
            && let Some(old) = self.by_end.remove(&key)
        {
            self.fragments_in_memory -= old.fragments_in_memory();
            dead.extend(old.clip(start..end).and_then(|hidden| hidden.addresses()));
            self.extend(old.clip(0..start).into_iter().chain(old.clip(end..u64::MAX)));
        }
        self.extend([span]);
    }

    /// The parts of spans within `stripes`, in order.
    pub(crate) fn within(&self, stripes: Range<u64>) -> impl Iterator<Item = Span> {
        let later = self.by_end.range(stripes.start.saturating_add(1)..);
        later.map_while(move |(_, span)| span.clip(stripes.clone()))
    }

    pub(crate) fn iter(&self) -> impl ExactSizeIterator<Item = &Span> {
        self.by_end.values()
    }
}

/// Adds spans that overlap none of the others, unless they are the very same span in the extent store.
impl Extend<Span> for Spans {
    fn extend<I: IntoIterator<Item = Span>>(&mut self, spans: I) {
        for span in spans {
            self.fragments_in_memory += span.fragments_in_memory();
            self.by_end.insert(span.stripes.end, span);
        }
    }
}

/// The same numbers in order, in as few ranges as can be.
pub(crate) fn merged(mut ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
    ranges.retain(|range| !range.is_empty());
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, last| {
        let joins = next.start <= last.end;
        if joins {
            last.end = last.end.max(next.end);
        }
        joins
    });
    ranges
}

/// The parts of `whole` that `taken` leaves. `taken` must be in order and within `whole`.
pub(crate) fn gaps(whole: Range<u64>, taken: impl Iterator<Item = Range<u64>>) -> Vec<Range<u64>> {
    let mut from = whole.start;
    let edges = taken.chain(std::iter::once(whole.end..whole.end));
    edges
        .map(|next| std::mem::replace(&mut from, next.end)..next.start)
        .filter(|gap| !gap.is_empty())
        .collect()
}
