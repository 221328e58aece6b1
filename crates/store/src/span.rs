//! Spans say where a file's fragments are: in memory, in the extent store, or nowhere.

use std::ops::Range;

use bytes::Bytes;
use rangemap::{RangeMap, RangeSet};
use sixfold_protocol::FRAGMENT;

/// In the extent store, a checksum of this size comes before each fragment.
pub(crate) const CHECKSUM: usize = 4;
/// The distance from one fragment of a span to the next, in the extent store.
pub(crate) const STRIDE: usize = CHECKSUM + FRAGMENT;

/// The extent store's addresses are cut into files of this size.
pub(crate) const SEGMENT: u64 = 256 << 20;

/// Each segment that the addresses touch, with their offsets in it.
pub(crate) fn numbered_segments(addresses: Range<u64>) -> impl Iterator<Item = (u64, Range<u64>)> {
    (addresses.start / SEGMENT..addresses.end.div_ceil(SEGMENT)).filter_map(move |number| {
        let base = number * SEGMENT;
        let offsets = addresses.start.saturating_sub(base)..SEGMENT.min(addresses.end - base);
        (!offsets.is_empty()).then_some((number, offsets))
    })
}

/// Bytes of the extent store that nothing refers to any more.
pub(crate) type Dead = RangeSet<u64>;

/// Neighbouring stripes of one version, whose fragments lie together.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Span {
    pub stripes: Range<u64>,
    pub version: u64,
    pub place: Place,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Place {
    /// The stripes have no data. This hides what older memtables and the index have for them.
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
        let stripes = first..first + (fragments.len() / FRAGMENT) as u64;
        Self { stripes, version, place: Place::Memory(fragments) }
    }

    pub(crate) fn count(&self) -> u64 {
        self.stripes.end - self.stripes.start
    }

    /// The bytes of the extent store that the span takes, if any.
    pub(crate) fn addresses(&self) -> Option<Range<u64>> {
        let Place::ExtentStore { address, tail } = self.place else { return None };
        Some(address..address + self.count() * STRIDE as u64 - (FRAGMENT as u64 - u64::from(tail)))
    }

    pub(crate) fn is_continued_by(&self, next: &Self) -> bool {
        (self.stripes.end, self.version) == (next.stripes.start, next.version)
    }

    /// One span in the extent store for this and the `next`, if that lies right behind it.
    pub(crate) fn with(&self, next: &Self) -> Option<Self> {
        let (Place::ExtentStore { address, .. }, Place::ExtentStore { address: behind, tail }) =
            (&self.place, &next.place)
        else {
            return None;
        };
        let fits = self.is_continued_by(next)
            && self.addresses()?.end == *behind
            && behind - address == self.count() * STRIDE as u64;
        let place = Place::ExtentStore { address: *address, tail: *tail };
        fits.then_some(Self { stripes: self.stripes.start..next.stripes.end, version: self.version, place })
    }

    fn fragments_in_memory(&self) -> u64 {
        if matches!(self.place, Place::Memory(_)) { self.count() } else { 0 }
    }

    /// The part of the span that lies within `stripes`, if any does.
    pub(crate) fn within(&self, stripes: &Range<u64>) -> Option<Self> {
        let part = self.stripes.start.max(stripes.start)..self.stripes.end.min(stripes.end);
        (!part.is_empty()).then(|| self.part(part))
    }

    /// The span in parts of at most `count` stripes.
    pub(crate) fn parts(&self, count: u64) -> impl Iterator<Item = Self> {
        let starts = self.stripes.clone().step_by(count as usize);
        starts.map(move |start| self.part(start..self.stripes.end.min(start.saturating_add(count))))
    }

    /// The part of the span that has `stripes`, all of which must be in the span.
    fn part(&self, stripes: Range<u64>) -> Self {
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
        Self { stripes, version: self.version, place }
    }
}

/// Spans laid over each other, of which the newest shows at each stripe.
#[derive(Debug, Default)]
pub(crate) struct Spans {
    /// Each value is a span as it was inserted, and its key is the part that still shows.
    shown: RangeMap<u64, Span>,
    fragments_in_memory: u64,
}

impl Spans {
    /// Lays `span` over the others, and tells `hidden` of each range of the extent store that it hides.
    pub(crate) fn cover(&mut self, span: Span, mut hidden: impl FnMut(Range<u64>)) {
        if span.stripes.is_empty() {
            return;
        }
        let mut fragments_in_memory = self.fragments_in_memory + span.fragments_in_memory();
        for old in self.within(span.stripes.clone()) {
            fragments_in_memory -= old.fragments_in_memory();
            old.addresses().map(&mut hidden);
        }
        self.fragments_in_memory = fragments_in_memory;
        self.shown.insert(span.stripes.clone(), span);
    }

    /// What shows within `stripes`, in order.
    pub(crate) fn within(&self, stripes: Range<u64>) -> impl Iterator<Item = Span> {
        self.shown.overlapping(stripes.clone()).filter_map(move |(shown, span)| {
            let part = shown.start.max(stripes.start)..shown.end.min(stripes.end);
            (!part.is_empty()).then(|| span.part(part))
        })
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = Span> {
        self.within(0..u64::MAX)
    }

    /// The parts of `stripes` at which no span shows.
    pub(crate) fn gaps(&self, stripes: &Range<u64>) -> Vec<Range<u64>> {
        self.shown.gaps(stripes).collect()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.shown.is_empty()
    }

    pub(crate) fn fragments_in_memory(&self) -> u64 {
        self.fragments_in_memory
    }
}

/// Joins neighbours in memory that have one version, so that they share their rows.
pub(crate) fn joined(spans: impl Iterator<Item = Span>) -> Vec<Span> {
    let in_memory =
        |span: &Span| if let Place::Memory(bytes) = &span.place { Some(bytes.clone()) } else { None };
    let joins = |a: &Span, b: &Span| {
        a.is_continued_by(b) && a.fragments_in_memory() > 0 && b.fragments_in_memory() > 0
    };
    let join = |run: &[Span]| match run {
        [lone] => lone.clone(),
        _ => {
            let fragments = Vec::from_iter(run.iter().filter_map(in_memory)).concat();
            Span::in_memory(run[0].stripes.start, run[0].version, fragments.into())
        }
    };
    Vec::from_iter(spans).chunk_by(joins).map(join).collect()
}

/// Leaves out empty ranges, on which a `RangeSet` panics.
pub(crate) fn not_empty(ranges: impl IntoIterator<Item = Range<u64>>) -> impl Iterator<Item = Range<u64>> {
    ranges.into_iter().filter(|range| !range.is_empty())
}
