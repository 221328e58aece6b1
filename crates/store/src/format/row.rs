//! The keys of the index. Numbers are big-endian, so that they sort.

use std::ops::Range;

use sixfold_protocol::InodeId;
use sixfold_protocol::item::Key;
use sixfold_protocol::query::bucket_of;

/// A key's first byte. Each comment gives the rest of the key, then the value. The numbers are on disk.
#[derive(Clone, Copy)]
#[repr(u8)]
pub(crate) enum Kind {
    /// Nothing: the [`Mark`](super::Mark) of the last checkpoint.
    Mark = 1,
    /// A bucket: the bucket and its digest.
    Digest = 2,
    /// An inode that is unsettled: the inode.
    Unsettled = 3,
    /// A block of the extent store that is partly dead: how many of its bytes are.
    Dead = 4,
    /// A bucket and an inode: an [`InodeRow`](super::InodeRow).
    Inode = 5,
    /// An inode and an item's key: the item.
    Item = 6,
    /// An inode and the stripe at which a span ends: the [`Span`](super::Span).
    Span = 7,
    /// An inode whose prepared entries have bulk fragments, which a restart must check: the inode.
    Bulk = 8,
    /// A deleted inode: as for `Inode`. These are apart so that listing a bucket does not read them.
    Tombstone = 9,
    /// A place in the [queue of tombstones](crate::tombstones): some inodes.
    QueuedTombstones = 10,
    /// An inode in quarantine: the inode.
    Quarantined = 11,
}

/// The bytes before an item's key or a span's end.
pub(crate) const INODE_PREFIX: usize = 1 + size_of::<InodeId>();

fn key(kind: Kind, first: &[u8], second: &[u8]) -> Vec<u8> {
    [&[kind as u8], first, second].concat()
}

pub(crate) fn all(kind: Kind) -> Range<Vec<u8>> {
    vec![kind as u8]..vec![kind as u8 + 1]
}

pub(crate) fn mark() -> Vec<u8> {
    key(Kind::Mark, &[], &[])
}

pub(crate) fn digest(bucket: u16) -> Vec<u8> {
    key(Kind::Digest, &bucket.to_be_bytes(), &[])
}

/// The key of a row that is keyed by its inode alone.
pub(crate) fn of(kind: Kind, inode: InodeId) -> Vec<u8> {
    key(kind, &inode.0.to_be_bytes(), &[])
}

pub(crate) fn queued_tombstones(number: u64) -> Vec<u8> {
    key(Kind::QueuedTombstones, &number.to_be_bytes(), &[])
}

pub(crate) fn dead(block: u64) -> Vec<u8> {
    key(Kind::Dead, &block.to_be_bytes(), &[])
}

pub(crate) fn inode(inode: InodeId) -> Vec<u8> {
    key(Kind::Inode, &bucket_of(inode).to_be_bytes(), &inode.0.to_be_bytes())
}

pub(crate) fn bucket(bucket: u16) -> Range<Vec<u8>> {
    key(Kind::Inode, &bucket.to_be_bytes(), &[])..key(Kind::Inode, &(bucket + 1).to_be_bytes(), &[])
}

pub(crate) fn item(inode: InodeId, item: &Key) -> Vec<u8> {
    key(Kind::Item, &inode.0.to_be_bytes(), &item.0)
}

pub(crate) fn items(inode: InodeId, keys: &Range<Key>) -> Range<Vec<u8>> {
    item(inode, &keys.start)..item(inode, &keys.end)
}

pub(crate) fn span(inode: InodeId, end: u64) -> Vec<u8> {
    key(Kind::Span, &inode.0.to_be_bytes(), &end.to_be_bytes())
}

/// The spans of an inode that have `stripe` or later ones.
pub(crate) fn spans_from(inode: InodeId, stripe: u64) -> Range<Vec<u8>> {
    after(&span(inode, stripe))..after(&span(inode, u64::MAX))
}

/// The inode whose span has this key, if it is the key of a span.
pub(crate) fn span_owner(key: &[u8]) -> Option<InodeId> {
    Some(InodeId(u64::from_be_bytes(*key.strip_prefix(&[Kind::Span as u8])?.first_chunk()?)))
}

/// The least key above this one.
pub(crate) fn after(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}
