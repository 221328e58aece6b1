//! The extent store holds the fragments. It is one endless range of addresses, cut into files called segments.
//!
//! An address is written once and never used again: dead blocks are punched out, and the host file
//! system finds room for new ones. So there is no free list to keep in memory or to rebuild, and no
//! write can land on fragments that somebody still needs.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;

use bytes::Bytes;
use sixfold_protocol::{FRAGMENT, InodeId};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::disk::{AWAY, BLOCK, Blocks, Cache, FileName};
use crate::span::{CHECKSUM, Dead, Place, SEGMENT, STRIDE, Span, not_empty, numbered_segments};
use crate::storage::Storage;

/// With two writes at once, one is being copied and checksummed while the other is with the disk.
const WRITES_MAX: usize = 2;
/// Fewer bytes than this wait while a write is under way, so that they share the next one and its syncs.
const SECOND_WRITE_BYTES_MIN: u64 = 1 << 20;

/// Hands out addresses, and knows which bulk fragments are not on disk yet.
pub(crate) struct ExtentStore {
    gathering: Pack,
    queued: VecDeque<Pack>,
    writing: usize,
    /// By address, the bulk spans that are not synced, with their fragments.
    unwritten: BTreeMap<u64, Bytes>,
    unwritten_bytes: u64,
}

/// Fragments that are written together, to blocks of their own.
pub(crate) struct Pack {
    addresses: Range<u64>,
    spans: Vec<(InodeId, Span, Bytes)>,
}

impl ExtentStore {
    pub(crate) fn new(end: u64) -> Self {
        let (queued, unwritten) = Default::default();
        Self { gathering: Pack::at(end), queued, writing: 0, unwritten, unwritten_bytes: 0 }
    }

    /// Finds a place for a span that is in memory, and queues its fragments to be written.
    pub(crate) fn place(&mut self, inode: InodeId, span: Span) -> Span {
        if let Place::Memory(fragments) = &span.place {
            self.unwritten.insert(self.gathering.addresses.end, fragments.clone());
            self.unwritten_bytes += fragments.len() as u64;
        }
        self.gathering.add(inode, span)
    }

    /// Sets whole blocks apart for a checkpoint to write. Every span that is placed later comes after them.
    pub(crate) fn reserve(&mut self, bytes: u64, dead: &mut Dead) -> Range<u64> {
        let used = self.gathering.addresses.end;
        let start = used.next_multiple_of(BLOCK);
        let end = start + bytes.next_multiple_of(BLOCK);
        let pack = std::mem::replace(&mut self.gathering, Pack::at(end));
        if !pack.spans.is_empty() {
            dead.extend(not_empty(Some(used..start)));
            self.queued.push_back(pack);
        }
        start..end
    }

    /// Places nothing more in the segments that have been begun.
    pub(crate) fn begin_segment(&mut self, dead: &mut Dead) {
        let end = self.reserve(0, dead).end;
        self.gathering = Pack::at(end.next_multiple_of(SEGMENT));
        dead.extend(not_empty(Some(end..self.gathering.end())));
    }

    /// No span will be written below this address.
    pub(crate) fn first_unwritten(&self) -> u64 {
        self.unwritten.keys().next().copied().unwrap_or(self.gathering.end())
    }

    pub(crate) fn poll_pack(&mut self, dead: &mut Dead) -> Option<Pack> {
        let is_small = self.queued.is_empty() && self.gathering.bytes() < SECOND_WRITE_BYTES_MIN;
        if self.writing >= if is_small { 1 } else { WRITES_MAX } {
            return None;
        }
        if self.queued.is_empty() && !self.gathering.spans.is_empty() {
            self.reserve(0, dead);
        }
        self.queued.pop_front().inspect(|_| self.writing += 1)
    }

    pub(crate) fn handle_written(&mut self, pack: &Pack) {
        self.writing -= 1;
        let written = self.unwritten.extract_if(pack.addresses.clone(), |_, _| true);
        self.unwritten_bytes -= written.map(|(_, fragments)| fragments.len() as u64).sum::<u64>();
    }

    /// Whether the span that was placed at `address` has been handed out to be written.
    pub(crate) fn is_begun(&self, address: u64) -> bool {
        address < self.queued.front().unwrap_or(&self.gathering).addresses.start
    }

    /// Whether the span that was placed at `address` is synced.
    pub(crate) fn is_written(&self, address: u64) -> bool {
        !self.unwritten.contains_key(&address)
    }

    pub(crate) fn unwritten_bytes(&self) -> u64 {
        self.unwritten_bytes
    }

    pub(crate) fn is_written_below(&self, address: u64) -> bool {
        self.unwritten.range(..address).next().is_none()
    }

    /// The same span, but in memory if the disk may not have it yet.
    pub(crate) fn readable(&self, span: Span) -> Span {
        let Place::ExtentStore { address, .. } = span.place else { return span };
        let Some((start, fragments)) = self.unwritten.range(..=address).next_back() else { return span };
        if address - start >= stored_bytes(fragments) {
            return span;
        }
        let from = (address - start) as usize / STRIDE * FRAGMENT;
        Span::in_memory(
            span.stripes.start,
            span.version,
            fragments.slice(from..from + span.count() as usize * FRAGMENT),
        )
    }
}

impl Pack {
    pub(crate) fn at(address: u64) -> Self {
        assert!(address.is_multiple_of(BLOCK), "two packs in one block would overwrite each other");
        Self { addresses: address..address, spans: Vec::new() }
    }

    /// Takes the fragments of a span that is in memory, and returns it as it will be in the extent store.
    pub(crate) fn add(&mut self, inode: InodeId, span: Span) -> Span {
        let Place::Memory(fragments) = span.place else { return span };
        let place = Place::ExtentStore { address: self.addresses.end, tail: tail(&fragments) as u16 };
        let span = Span { place, ..span };
        self.addresses.end += stored_bytes(&fragments);
        self.spans.push((inode, span.clone(), fragments));
        span
    }

    pub(crate) fn end(&self) -> u64 {
        self.addresses.end
    }

    /// The bytes that writing the pack takes, in whole blocks.
    pub(crate) fn bytes(&self) -> u64 {
        self.addresses.end.next_multiple_of(BLOCK) - self.addresses.start
    }

    /// The fragments as they are stored.
    pub(crate) fn to_blocks(&self, storage: &Storage) -> Blocks {
        let mut blocks = Blocks::zeros(self.bytes());
        for (inode, span, fragments) in &self.spans {
            let Some(Range { start, end }) = span.addresses() else { continue };
            let stored =
                &mut blocks[(start - self.addresses.start) as usize..(end - self.addresses.start) as usize];
            for ((slot, fragment), stripe) in
                stored.chunks_mut(STRIDE).zip(fragments.chunks(FRAGMENT)).zip(span.stripes.clone())
            {
                let (sum, body) = slot.split_at_mut(CHECKSUM);
                body.copy_from_slice(&fragment[..body.len()]);
                sum.copy_from_slice(&checksum(storage.seed(), *inode, stripe, span.version, body));
            }
        }
        blocks
    }

    /// Writes and syncs the fragments.
    pub(crate) fn write(&self, storage: &Storage) -> io::Result<()> {
        let blocks = self.to_blocks(storage);
        let mut rest = &blocks[..];
        for (file, offsets) in segments(self.addresses.start..self.addresses.start + self.bytes()) {
            let (part, later) = rest.split_at((offsets.end - offsets.start) as usize);
            storage.disk().write_and_sync(file, offsets.start, part)?;
            rest = later;
        }
        Ok(())
    }
}

/// Reads whole blocks. Those that cannot be read come back as zeros, which fail their checksums, and `failure`
/// gets the error.
pub(crate) fn read(
    storage: &Storage,
    addresses: Range<u64>,
    cache: Cache,
    failure: &mut io::Result<()>,
) -> Blocks {
    let mut blocks = Blocks::zeros(addresses.end - addresses.start);
    let mut rest = &mut blocks[..];
    for (number, offsets) in numbered_segments(addresses) {
        let (file, (part, later)) =
            (FileName::Segment(number), rest.split_at_mut((offsets.end - offsets.start) as usize));
        let read = match storage.routes().drive_of(number) {
            Some(drive) => {
                storage.routes().read(drive, number, offsets, cache).map(|read| part.copy_from_slice(&read))
            }
            None => storage.disk().read(file, offsets.start, part, cache),
        };
        if let Err(error) = read {
            if error.kind() != AWAY {
                tracing::error!(%error, %file, "cannot read fragments");
            }
            *failure = Err(error);
        }
        rest = later;
    }
    blocks
}

/// The files that have `addresses`, each with the offsets in it.
pub(crate) fn segments(addresses: Range<u64>) -> impl Iterator<Item = (FileName, Range<u64>)> {
    numbered_segments(addresses).map(|(number, offsets)| (FileName::Segment(number), offsets))
}

/// Covers where a fragment belongs as well as its bytes, so that a misplaced or outdated fragment fails.
pub(crate) fn checksum(seed: u64, inode: InodeId, stripe: u64, version: u64, body: &[u8]) -> [u8; CHECKSUM] {
    let words = [inode.0, stripe, version, xxh3_64(body)];
    (xxh3_64_with_seed(words.map(u64::to_le_bytes).as_flattened(), seed) as u32).to_le_bytes()
}

/// The length of the last fragment without its trailing zeros. Most fragments of a small file are all zeros.
fn tail(fragments: &[u8]) -> usize {
    fragments[fragments.len() - FRAGMENT..].iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)
}

fn stored_bytes(fragments: &[u8]) -> u64 {
    (fragments.len() / FRAGMENT * STRIDE - FRAGMENT + tail(fragments)) as u64
}
