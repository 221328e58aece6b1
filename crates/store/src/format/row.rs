//! The keys of the index. Numbers are big-endian, so that they sort.
//!
//! Inodes, items, spans and tombstones sort by [bucket](bucket_of) and then by inode. So a bucket is one range of each
//! of those kinds, and so is a group, whose buckets are consecutive. The short lists of inodes sort by inode alone.

use std::collections::BTreeSet;
use std::ops::Range;

use rangemap::RangeSet;
use sixfold_protocol::id::Era;
use sixfold_protocol::item::Key;
use sixfold_protocol::ledger::Lane;
use sixfold_protocol::query::{BUCKETS, bucket_of};
use sixfold_protocol::{BootId, InodeId, SetId};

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
    /// A bucket, an inode and an item's key: the item.
    Item = 6,
    /// A bucket, an inode and the stripe at which a span ends: the [`Span`](super::Span).
    Span = 7,
    /// An inode whose prepared entries have bulk fragments, which a restart must check: the inode.
    Bulk = 8,
    /// A deleted inode: as for `Inode`. These are apart so that listing a bucket does not read them.
    Tombstone = 9,
    /// A place in the [queue of tombstones](crate::tombstones): some inodes.
    QueuedTombstones = 10,
    /// An inode in quarantine: the inode.
    Quarantined = 11,
    /// A segment that spans refer to: its [`SegmentRow`](super::SegmentRow).
    Segment = 12,
    /// An inode that has advisory locks: [their keys](crate::lock_keys).
    LockKeys = 13,
    /// A run of the server: [where it ended](super::RunRow).
    Run = 14,
    /// The id under which a copy is kept [aside](crate::Aside): that id.
    Aside = 30,
    /// A client and a lane: its [receipt](super::OpId).
    Receipt = 20,
    /// Another set: its [marks](super::MarksRow).
    Marks = 21,
    /// A set, a client and a lane: that set's latest [debt](crate::debts).
    Debt = 22,
    /// A slot and a number: that [stint](super::StintRow).
    Stint = 23,
    /// A bucket, an inode, a [layer](crate::kept) and an item's key: the [item or its absence](super::KeptItem).
    KeptItem = 40,
    /// A bucket, an inode, a layer and the stripe at which a span or a hole ends: [that](super::LayerSpan).
    KeptSpan = 41,
    /// The era in which a kept version was left, and its inode: the [version](super::Keep).
    KeptVersion = 42,
    /// Nothing: what the store knows of the [eras](super::Eras).
    Eras = 43,
    /// An inode of which some rows are not where they belong: its [leftover](super::LeftoverRow).
    Leftover = 44,
}

/// A longer span is stored as several. So a search for the spans of some stripes knows at which key to stop, and does
/// not pass every deleted row from there to the end of the file.
pub(crate) const SPAN_STRIPES_MAX: u64 = 256;

/// The bytes before an item's key or a span's end.
pub(crate) const INODE_PREFIX: usize = 1 + size_of::<u16>() + size_of::<InodeId>();

/// The same in a layer.
pub(crate) const LAYER_PREFIX: usize = INODE_PREFIX + size_of::<u32>();

fn key(kind: Kind, rest: &[u8]) -> Vec<u8> {
    [&[kind as u8], rest].concat()
}

fn in_bucket(kind: Kind, inode: InodeId, rest: &[u8]) -> Vec<u8> {
    [&[kind as u8][..], &bucket_of(inode).to_be_bytes(), &inode.0.to_be_bytes(), rest].concat()
}

pub(crate) fn all(kind: Kind) -> Range<Vec<u8>> {
    vec![kind as u8]..vec![kind as u8 + 1]
}

pub(crate) fn mark() -> Vec<u8> {
    key(Kind::Mark, &[])
}

pub(crate) fn digest(bucket: u16) -> Vec<u8> {
    key(Kind::Digest, &bucket.to_be_bytes())
}

/// The key of a row that is keyed by its inode alone.
pub(crate) fn of(kind: Kind, inode: InodeId) -> Vec<u8> {
    key(kind, &inode.0.to_be_bytes())
}

pub(crate) fn queued_tombstones(number: u64) -> Vec<u8> {
    key(Kind::QueuedTombstones, &number.to_be_bytes())
}

pub(crate) fn segment(number: u64) -> Vec<u8> {
    key(Kind::Segment, &number.to_be_bytes())
}

pub(crate) fn run(boot: BootId) -> Vec<u8> {
    key(Kind::Run, &boot.0.to_be_bytes())
}

pub(crate) fn receipt((client, lane): Lane) -> Vec<u8> {
    key(Kind::Receipt, &[&client.0.to_be_bytes()[..], &lane.to_be_bytes()].concat())
}

pub(crate) fn marks(set: SetId) -> Vec<u8> {
    key(Kind::Marks, &set.0.to_be_bytes())
}

pub(crate) fn debt(set: SetId, (client, lane): Lane) -> Vec<u8> {
    key(Kind::Debt, &[&set.0.to_be_bytes()[..], &client.0.to_be_bytes(), &lane.to_be_bytes()].concat())
}

pub(crate) fn stint(slot: u16, number: u32) -> Vec<u8> {
    key(Kind::Stint, &[&slot.to_be_bytes()[..], &number.to_be_bytes()].concat())
}

pub(crate) fn dead(block: u64) -> Vec<u8> {
    key(Kind::Dead, &block.to_be_bytes())
}

pub(crate) fn inode(inode: InodeId) -> Vec<u8> {
    in_bucket(Kind::Inode, inode, &[])
}

pub(crate) fn tombstone(inode: InodeId) -> Vec<u8> {
    in_bucket(Kind::Tombstone, inode, &[])
}

pub(crate) fn bucket(bucket: u16) -> Range<Vec<u8>> {
    in_one_bucket(Kind::Inode, bucket)
}

pub(crate) fn item(inode: InodeId, item: &Key) -> Vec<u8> {
    in_bucket(Kind::Item, inode, &item.0)
}

pub(crate) fn items(inode: InodeId, keys: &Range<Key>) -> Range<Vec<u8>> {
    item(inode, &keys.start)..item(inode, &keys.end)
}

pub(crate) fn span(inode: InodeId, end: u64) -> Vec<u8> {
    in_bucket(Kind::Span, inode, &end.to_be_bytes())
}

/// The spans of an inode that have any of `stripes`, and perhaps a few later ones.
pub(crate) fn spans(inode: InodeId, stripes: &Range<u64>) -> Range<Vec<u8>> {
    after(&span(inode, stripes.start))..after(&span(inode, stripes.end.saturating_add(SPAN_STRIPES_MAX)))
}

/// The inode whose span has this key, if it is the key of a span.
pub(crate) fn span_owner(key: &[u8]) -> Option<InodeId> {
    inode_in_bucket(key).filter(|_| key[0] == Kind::Span as u8)
}

/// The same for a span in a layer.
pub(crate) fn kept_span_owner(key: &[u8]) -> Option<InodeId> {
    inode_in_bucket(key).filter(|_| key[0] == Kind::KeptSpan as u8)
}

/// Whether two spans' keys are of one inode's head, or of one of its layers.
pub(crate) fn are_spans_of_one_layer(a: &[u8], b: &[u8]) -> bool {
    a[..a.len() - size_of::<u64>()] == b[..b.len() - size_of::<u64>()]
}

/// The inode in a key of a kind that sorts by bucket.
pub(crate) fn inode_in_bucket(key: &[u8]) -> Option<InodeId> {
    Some(InodeId(u64::from_be_bytes(*key.get(..INODE_PREFIX)?.last_chunk()?)))
}

pub(crate) fn kept_item(inode: InodeId, layer: u32, item: &Key) -> Vec<u8> {
    in_bucket(Kind::KeptItem, inode, &[&layer.to_be_bytes(), &item.0[..]].concat())
}

pub(crate) fn kept_items(inode: InodeId, layer: u32, keys: &Range<Key>) -> Range<Vec<u8>> {
    kept_item(inode, layer, &keys.start)..kept_item(inode, layer, &keys.end)
}

pub(crate) fn kept_span(inode: InodeId, layer: u32, end: u64) -> Vec<u8> {
    in_bucket(Kind::KeptSpan, inode, &[&layer.to_be_bytes()[..], &end.to_be_bytes()].concat())
}

/// The spans and holes of a layer that have a stripe from this one on.
pub(crate) fn kept_spans(inode: InodeId, layer: u32, from: u64) -> Range<Vec<u8>> {
    after(&kept_span(inode, layer, from))..after(&kept_span(inode, layer, u64::MAX))
}

pub(crate) fn kept_version(until: Era, inode: InodeId) -> Vec<u8> {
    key(Kind::KeptVersion, &[&until.0.to_be_bytes()[..], &inode.0.to_be_bytes()].concat())
}

pub(crate) fn eras() -> Vec<u8> {
    key(Kind::Eras, &[])
}

/// The kinds whose keys go on with a bucket, in order.
const BY_BUCKET: [Kind; 6] =
    [Kind::Inode, Kind::Item, Kind::Span, Kind::Tombstone, Kind::KeptItem, Kind::KeptSpan];

fn in_one_bucket(kind: Kind, bucket: u16) -> Range<Vec<u8>> {
    key(kind, &bucket.to_be_bytes())..key(kind, &(bucket + 1).to_be_bytes())
}

/// The part with this `number`, of so many even `parts` that together have all rows of a kind which sorts by bucket.
pub(crate) fn share(kind: Kind, number: usize, parts: usize) -> Range<Vec<u8>> {
    let start = |number| key(kind, &((BUCKETS * number / parts) as u16).to_be_bytes());
    start(number)..start(number + 1)
}

/// Each bucket's range of each of those kinds.
pub(crate) fn buckets() -> impl Iterator<Item = (u16, Range<Vec<u8>>)> {
    BY_BUCKET
        .into_iter()
        .flat_map(|kind| (0..BUCKETS as u16).map(move |bucket| (bucket, in_one_bucket(kind, bucket))))
}

/// All keys but those ranges of some buckets.
pub(crate) fn outside(buckets: &BTreeSet<u16>) -> Vec<Range<Vec<u8>>> {
    let ranges =
        BY_BUCKET.into_iter().flat_map(|kind| buckets.iter().map(move |bucket| in_one_bucket(kind, *bucket)));
    RangeSet::from_iter(ranges).gaps(&(Vec::new()..vec![u8::MAX])).collect()
}

/// The bucket that a row of any other kind belongs to, if it belongs to one.
pub(crate) fn bucket_in(key: &[u8]) -> Option<u16> {
    let ends_in_inode = [
        Kind::Unsettled,
        Kind::Bulk,
        Kind::Quarantined,
        Kind::LockKeys,
        Kind::Aside,
        Kind::KeptVersion,
        Kind::Leftover,
    ];
    match key[0] {
        kind if kind == Kind::Digest as u8 => Some(u16::from_be_bytes(*key.last_chunk()?)),
        kind if ends_in_inode.iter().any(|it| *it as u8 == kind) => {
            Some(bucket_of(InodeId(u64::from_be_bytes(*key.last_chunk()?))))
        }
        _ => None,
    }
}

/// The least key above this one.
pub(crate) fn after(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_groups_rows_of_each_kind_are_one_range() {
        let inodes =
            (0..5000_u64).map(|count| InodeId((count * 77) << 15 | (count % 64 * 256 + 3) << 1 | count & 1));
        let kinds: [fn(InodeId) -> Vec<u8>; _] =
            [inode, tombstone, |id| item(id, &Key("name".into())), |id| span(id, id.scatter())];
        for key_of in kinds {
            let mut sorted = Vec::from_iter(inodes.clone());
            sorted.sort_by_key(|id| key_of(*id));
            assert!(sorted.is_sorted_by_key(|id| (id.group(), bucket_of(*id))));
        }
    }
}
