//! Reading fragments, on any thread. A fragment that fails its checksum is left out, and reported for repair.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::BytesMut;
use rangemap::RangeSet;
use sixfold_protocol::entry::{Extent, FragmentRange};
use sixfold_protocol::runs::Fragments;
use sixfold_protocol::{FRAGMENT, InodeId, is_planted};

use crate::disk::{AWAY, BLOCK, Cache};
use crate::error::Result;
use crate::extent_store;
use crate::lookup::Lookup;
use crate::reclaim::ReadGuard;
use crate::span::{CHECKSUM, Place, STRIDE, Span, Spans};
use crate::storage::Storage;

/// Some stripes, and the search for the whole of each span in the index that has any of them.
pub(crate) type SpanLookup = (Range<u64>, Arc<Lookup<Vec<Span>>>);

/// Some fragments of one version of an inode, whatever is logged or freed before they are loaded.
pub struct Read {
    storage: Arc<Storage>,
    inode: InodeId,
    /// The spans and holes that lie over the index, in order.
    newer: Vec<Span>,
    lookup: Option<SpanLookup>,
    cache: Cache,
    skips_owed: bool,
    _guard: ReadGuard,
}

impl Read {
    pub(crate) fn new(
        storage: Arc<Storage>,
        inode: InodeId,
        newer: Vec<Span>,
        lookup: Option<SpanLookup>,
        guard: ReadGuard,
    ) -> Self {
        assert!(newer.is_sorted_by(|a, b| a.stripes.end <= b.stripes.start));
        Self { storage, inode, newer, lookup, cache: Cache::Use, skips_owed: false, _guard: guard }
    }

    /// The same read, for a rebuild. It leaves most of a drive's time to clients.
    pub fn in_spare_time(self) -> Self {
        Self { cache: Cache::Spare, ..self }
    }

    /// The same read, without the fragments in lost segments. An old copy of a drive has some of those, and they must leave too.
    pub fn without_owed(self) -> Self {
        Self { skips_owed: true, ..self }
    }

    /// Whether [`load`](Self::load) will block, on the index or on the extent store.
    pub fn needs_disk(&self) -> bool {
        self.lookup.is_some() || self.newer.iter().any(|span| span.addresses().is_some())
    }

    /// At most how many fragments it covers.
    pub fn count(&self) -> u64 {
        let looked_up = self.lookup.as_ref().map_or(0..0, |(stripes, _)| stripes.clone());
        let others = self.newer.iter().filter(|span| !looked_up.contains(&span.stripes.start));
        others.map(Span::count).sum::<u64>() + (looked_up.end - looked_up.start)
    }

    /// Gets the fragments. Damaged ones are left out. An error is of the index, and is final for the store.
    pub fn load(self) -> Result<FragmentRange> {
        let mut spans = self.newer;
        if let Some((stripes, lookup)) = self.lookup {
            let stored = lookup.found(&self.storage)?.into_iter().filter_map(|span| span.within(&stripes));
            let mut all = Spans::default();
            stored.chain(spans).for_each(|span| all.cover(span, drop));
            spans = all.iter().collect();
        }
        spans.retain(|span| span.place != Place::Hole);
        let extents = extents(&spans);
        spans.retain(|span| !(self.skips_owed && self.storage.routes().is_owed(span)));
        self.storage.streams().read_ahead(&self.storage, self.inode, &spans, self.cache)?;
        Ok(FragmentRange { extents, fragments: load(&self.storage, self.inode, &spans, self.cache) })
    }
}

/// The versions of `spans`. They come out the same on every server, however each has stored them.
pub(crate) fn extents(spans: &[Span]) -> Vec<Extent> {
    let joined = spans.chunk_by(Span::is_continued_by);
    let extent = |run: &[Span]| Extent {
        stripes: run[0].stripes.start..run[run.len() - 1].stripes.end,
        version: run[0].version,
    };
    joined.map(extent).collect()
}

/// The good fragments of `spans`, which must be in order. Those that cannot be read are left out, like damaged ones.
pub(crate) fn load(storage: &Storage, inode: InodeId, spans: &[Span], cache: Cache) -> Fragments {
    gather(storage, inode, spans, cache, &mut Ok(()))
}

/// Like [`load`], for a caller that gives up for good on whatever is left out. So a read that fails is an error.
pub(crate) fn try_load(storage: &Storage, inode: InodeId, spans: &[Span]) -> io::Result<Fragments> {
    let mut failure = Ok(());
    let fragments = gather(storage, inode, spans, Cache::Bypass, &mut failure);
    failure.map(|()| fragments)
}

fn gather(
    storage: &Storage,
    inode: InodeId,
    spans: &[Span],
    cache: Cache,
    failure: &mut io::Result<()>,
) -> Fragments {
    let blocks = |bytes: Range<u64>| bytes.start / BLOCK * BLOCK..bytes.end.next_multiple_of(BLOCK);
    // Spans that were written by small appends are neighbours on disk, and take one read together.
    let wanted: RangeSet<u64> = spans.iter().filter_map(Span::addresses).map(blocks).collect();
    let fetched: Vec<_> = wanted
        .into_iter()
        .map(|range| (range.start, extent_store::read(storage, range, cache, failure)))
        .collect();
    let stored_fragments: u64 = spans.iter().filter(|span| span.addresses().is_some()).map(Span::count).sum();
    let mut runs =
        Gather { run: BytesMut::with_capacity(stored_fragments as usize * FRAGMENT), ..Gather::default() };
    for span in spans {
        if let Place::Memory(fragments) = &span.place {
            runs.fragments.insert(span.stripes.start, fragments.clone());
        } else if let Some(Range { start, end }) = span.addresses() {
            let (base, blocks) = &fetched[fetched.partition_point(|&(base, _)| base <= start) - 1];
            let stored = &blocks[(start - base) as usize..(end - base) as usize];
            for (slot, stripe) in stored.chunks(STRIDE).zip(span.stripes.clone()) {
                let (sum, body) = slot.split_at(CHECKSUM);
                if is_planted!("check-no-fragment")
                    || sum == extent_store::checksum(storage.seed(), inode, stripe, span.version, body)
                {
                    runs.push(stripe, body);
                }
            }
        }
    }
    runs.flush();
    // Nothing is known to be wrong with the fragments on a drive that is only away.
    if failure.as_ref().is_err_and(|error| error.kind() == AWAY) {
        return runs.fragments;
    }
    let mut bad: RangeSet<u64> = spans.iter().map(|span| span.stripes.clone()).collect();
    runs.fragments.spans().for_each(|good| bad.remove(good));
    if !bad.is_empty() {
        for owed in spans.iter().filter(|span| storage.routes().is_owed(span)) {
            storage.report_owed(inode, owed.stripes.clone());
            bad.remove(owed.stripes.clone());
        }
    }
    bad.into_iter().for_each(|stripes| storage.report_bad_fragments(inode, stripes));
    runs.fragments
}

/// Joins fragments into runs as they come.
#[derive(Default)]
struct Gather {
    fragments: Fragments,
    first: u64,
    run: BytesMut,
}

impl Gather {
    fn push(&mut self, stripe: u64, body: &[u8]) {
        if stripe != self.first + (self.run.len() / FRAGMENT) as u64 {
            self.flush();
            self.first = stripe;
        }
        let end = self.run.len() + FRAGMENT;
        self.run.extend_from_slice(body);
        self.run.resize(end, 0);
    }

    fn flush(&mut self) {
        if !self.run.is_empty() {
            self.fragments.insert(self.first, self.run.split().freeze());
        }
    }
}
