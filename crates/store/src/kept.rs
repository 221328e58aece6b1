//! The versions of an inode that the store keeps for snapshots, although the inode has moved on.
//!
//! Keeping a version copies nothing. It begins an empty **layer**, and whatever a later change hides in the **head**,
//! which is the inode as it is now, moves to the newest layer: an item's old value or its absence, a span or a hole. So a
//! kept version is the head under its own layer and all newer ones, and of those the oldest shows. Each stored byte
//! has one row, and nothing counts references. To drop a version is to move its rows to the layer before, as far as that
//! has none of its own, and to free the rest.
//!
//! The write path reads nothing for this. A memtable only notes where in an inode's changes each [`Step`] falls, and the
//! checkpoint moves the rows.

mod held;
mod read;

use std::ops::Range;

use bytes::Bytes;
use sixfold_format::Form;
use sixfold_protocol::id::Era;
use sixfold_protocol::item::Key;
use sixfold_protocol::metadata::{Life, Metadata};
use sixfold_protocol::snapshot::Eras;
use sixfold_protocol::{InodeId, Version};

pub(crate) use self::held::held_alone;
pub(crate) use self::read::{Base, all_spans_from, check_row, find_metadata, listed, span_at, span_in};
use crate::format::{self, row};
use crate::memtable::Delta;
use crate::record::fragment_range_spans;
use crate::span::{Place, Span};
use crate::{Replica, WalRecord};

/// A version that is kept.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Kept {
    /// The version.
    pub version: Version,
    /// The eras whose snapshots have it: from that of its own log entry up to that of the next.
    pub eras: Range<Era>,
    /// Names its rows. No number comes twice, since the index may still have the rows of a layer that has been dropped.
    pub(crate) layer: u32,
}

/// An inode's kept versions.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct History {
    /// The oldest is first.
    pub kept: Vec<Kept>,
    pub(crate) layers_made: u32,
}

/// A version to keep.
#[derive(Clone, Debug)]
pub struct Keep {
    /// The inode.
    pub inode: InodeId,
    /// The version.
    pub version: Version,
    /// The metadata at that version.
    pub metadata: Metadata,
    /// The era of the next log entry.
    pub until: Era,
}

/// What a checkpoint must do to the layers between two of an inode's changes.
pub(crate) enum Step {
    Keep(u32, Box<Keep>),
    Drop(Kept),
    Mend(Vec<Span>),
}

/// The changes that came before a step, with the layers that the inode had then.
pub(crate) struct Stage {
    pub delta: Delta,
    pub layers: Vec<u32>,
    pub step: Step,
}

/// The row of a span or a hole in a layer.
pub(crate) struct LayerSpan {
    pub stripes: Range<u64>,
    pub span: Option<Span>,
}

impl From<LayerSpan> for Span {
    fn from(LayerSpan { stripes, span }: LayerSpan) -> Self {
        span.unwrap_or(Self::hole(stripes))
    }
}

impl From<Span> for LayerSpan {
    fn from(span: Span) -> Self {
        Self { stripes: span.stripes.clone(), span: (span.place != Place::Hole).then_some(span) }
    }
}

/// The value for a span's key, which is in a head or in a layer.
pub(crate) fn span_row(key: &[u8], span: &Span) -> Bytes {
    match row::kept_span_owner(key) {
        Some(_) => format::LayerSpan::to_bytes(&span.clone().into()),
        None => format::Span::to_bytes(span),
    }
}

impl History {
    /// The version that the snapshot of an era has, if that is a kept one.
    pub fn of(&self, era: Era) -> Option<&Kept> {
        self.kept.iter().find(|kept| kept.eras.contains(&era))
    }

    pub(crate) fn layers(&self) -> Vec<u32> {
        self.kept.iter().map(|kept| kept.layer).collect()
    }

    pub(crate) fn keep(&mut self, keep: Box<Keep>, delta: &mut Delta) {
        let (layer, eras) = (self.layers_made, keep.metadata.tag.era..keep.until);
        let kept = Kept { version: keep.version, eras, layer };
        delta.end_stage(self.layers(), Step::Keep(layer, keep));
        self.kept.push(kept);
        self.layers_made += 1;
    }

    /// The oldest goes first, so that no rows move to a layer that is about to go too.
    pub(crate) fn drop_where(&mut self, delta: &mut Delta, is_dropped: impl Fn(&Kept) -> bool) {
        while let Some(place) = self.kept.iter().position(&is_dropped) {
            let layers = self.layers();
            delta.end_stage(layers, Step::Drop(self.kept.remove(place)));
        }
    }

    pub(crate) fn mend(&self, fragments: &sixfold_protocol::entry::FragmentRange, delta: &mut Delta) {
        delta.end_stage(self.layers(), Step::Mend(fragment_range_spans(fragments).collect()));
    }
}

impl Replica {
    /// What must be kept before `record` takes this copy into a later era. No server accepts an era's first entry on a
    /// version that is not committed, so only the first entry that a record commits can do so.
    pub(crate) fn left_by(&self, inode: InodeId, record: &WalRecord, eras: &Eras) -> Option<Box<Keep>> {
        let next = match record {
            WalRecord::Committed(version) => &self.entries_through(*version)?.first()?.change.metadata,
            WalRecord::Learn(entry) => &entry.change.metadata,
            WalRecord::Whole(_, metadata) => metadata,
            _ => return None,
        };
        let (version, left) = (self.replica_state.committed, self.metadata.tag.era..next.tag.era);
        let is_wanted = !eras.are_dead(&left)
            && self.history.kept.last().is_none_or(|kept| kept.eras.end <= left.start)
            && !self.replica_state.partial
            && version != Version::ZERO
            && self.metadata.life != Life::Gone
            && !inode.is_counter();
        is_wanted.then(|| Box::new(Keep { inode, version, metadata: self.metadata.clone(), until: left.end }))
    }
}

/// Replies and locks come and go all the time, and mean nothing in a snapshot. A kept version shows the head's.
pub(crate) fn is_kept(key: &Key) -> bool {
    !matches!(key.0.first(), Some(&(Key::REPLY_CACHE | Key::ADVISORY_LOCKS)))
}
