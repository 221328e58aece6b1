//! Reading fragments, on any thread. Each one is checked, and a bad one is left out and reported.

use std::ops::Range;
use std::sync::Arc;

use bytes::BytesMut;
use sixfold_protocol::entry::{Extent, FragmentRange};
use sixfold_protocol::runs::Fragments;
use sixfold_protocol::{FRAGMENT, InodeId};

use crate::disk::{BLOCK, Cache};
use crate::extent_store;
use crate::reclaim::ReadGuard;
use crate::span::{CHECKSUM, Place, STRIDE, Span, gaps, merged};
use crate::storage::Storage;

/// Some fragments of one version of an inode, whatever is logged or freed before they are loaded.
pub struct Read {
    pub(crate) storage: Arc<Storage>,
    pub(crate) inode: InodeId,
    /// In order, and without holes.
    pub(crate) spans: Vec<Span>,
    pub(crate) _guard: ReadGuard,
}

impl Read {
    /// Whether [`load`](Self::load) will block.
    pub fn needs_disk(&self) -> bool {
        self.spans.iter().any(|span| span.addresses().is_some())
    }

    /// How many fragments it covers.
    pub fn count(&self) -> u64 {
        self.spans.iter().map(Span::count).sum()
    }

    /// Gets the fragments. Damaged ones are left out.
    pub fn load(self) -> FragmentRange {
        FragmentRange {
            extents: extents(&self.spans),
            fragments: load(&self.storage, self.inode, &self.spans, Cache::Use),
        }
    }
}

/// The versions of `spans`. They come out the same on every server, however each has stored them.
pub(crate) fn extents(spans: &[Span]) -> Vec<Extent> {
    let joined = spans.chunk_by(|a, b| a.stripes.end == b.stripes.start && a.version == b.version);
    let extent = |run: &[Span]| Extent {
        stripes: run[0].stripes.start..run[run.len() - 1].stripes.end,
        version: run[0].version,
    };
    joined.map(extent).collect()
}

/// The good fragments of `spans`, which must be in order.
pub(crate) fn load(storage: &Storage, inode: InodeId, spans: &[Span], cache: Cache) -> Fragments {
    let blocks = |bytes: Range<u64>| bytes.start / BLOCK * BLOCK..bytes.end.next_multiple_of(BLOCK);
    // Spans that were written by small appends are neighbours on disk, and take one read together.
    let wanted = merged(spans.iter().filter_map(Span::addresses).map(blocks).collect());
    let fetched: Vec<_> =
        wanted.into_iter().map(|range| (range.start, extent_store::read(storage, range, cache))).collect();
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
                if sum == extent_store::checksum(storage.seed, inode, stripe, span.version, body) {
                    runs.push(stripe, body);
                }
            }
        }
    }
    runs.flush();
    for stripes in merged(spans.iter().map(|span| span.stripes.clone()).collect()) {
        let good = runs
            .fragments
            .within(stripes.clone())
            .map(|(first, run)| first..first + (run.len() / FRAGMENT) as u64);
        gaps(stripes, good).into_iter().for_each(|bad| storage.report_bad_fragments(inode, bad));
    }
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
