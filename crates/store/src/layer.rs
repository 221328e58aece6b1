//! Changes to items and cells that the table does not have yet.
//!
//! A change never looks at what it replaces on disk; the checkpoint does, in the background. So a write
//! reads nothing, and deleting a huge file costs its caller no more than deleting a small one.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use sixfold_proto::InodeId;
use sixfold_proto::head::Life;
use sixfold_proto::item::Key;
use sixfold_proto::record::Record;

use crate::Patch;
use crate::entry::{fragment_spans, lost_spans, record_spans};
use crate::span::{Span, Spans};

/// Bytes of the heap that nothing refers to any more.
pub(crate) type Dead = Vec<Range<u64>>;

/// All changes between two checkpoints.
#[derive(Default)]
pub(crate) struct Layer {
    /// Every inode that has an entry, whatever that did.
    pub deltas: BTreeMap<InodeId, Delta>,
    pub dead: Dead,
    /// The checkpoint will write no more than this to the heap.
    pub heap_bytes: u64,
    /// Some change hides cells, if the table has any there. Only the checkpoint finds out whether it has.
    pub may_free: bool,
    /// About this many stripes have been deleted or cut off.
    pub deleted_stripes: u64,
}

/// The changes to one inode. A cell that is written again replaces the last, so a hot file stays small.
#[derive(Default)]
pub(crate) struct Delta {
    pub below: Below,
    pub items: BTreeMap<Key, Option<Bytes>>,
    pub spans: Spans,
}

/// What becomes of all that older layers and the table have for an inode.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Below {
    /// It shows wherever the delta has nothing.
    #[default]
    Shown,
    /// It is deleted.
    Cleared,
    /// There is none, because the inode is new. Nobody need search the table for it.
    Nothing,
}

impl Delta {
    pub(crate) fn clear(&mut self, dead: &mut Dead) {
        dead.extend(self.spans.iter().filter_map(Span::addresses));
        let below = if self.below == Below::Nothing { Below::Nothing } else { Below::Cleared };
        *self = Self { below, ..Self::default() };
    }

    pub(crate) fn hides_any(&self, stripes: Range<u64>) -> bool {
        self.below != Below::Shown || self.spans.within(stripes).next().is_some()
    }

    /// Applies a record, whose cells are in `bulk` if they are in the heap already.
    pub(crate) fn apply(&mut self, record: &Record, bulk: Vec<Span>, dead: &mut Dead) {
        let change = &record.change;
        self.write(&change.items, &change.holes, record_spans(record).chain(bulk), dead);
        if change.head.life == Life::Gone {
            self.clear(dead);
        }
    }

    pub(crate) fn patch(&mut self, patch: &Patch, bulk: Vec<Span>, dead: &mut Dead) {
        let spans = lost_spans(&patch.fragment).chain(fragment_spans(&patch.fragment)).chain(bulk);
        self.write(&patch.items, &patch.holes, spans, dead);
    }

    fn write(
        &mut self,
        items: &BTreeMap<Key, Option<Bytes>>,
        holes: &[Range<u64>],
        spans: impl Iterator<Item = Span>,
        dead: &mut Dead,
    ) {
        self.items.extend(items.iter().map(|(key, value)| (key.clone(), value.clone())));
        holes.iter().cloned().map(Span::hole).chain(spans).for_each(|span| self.spans.cover(span, dead));
    }
}
