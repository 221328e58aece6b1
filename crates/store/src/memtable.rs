//! Changes to items and fragments that the index does not have yet.
//!
//! A change never looks at what it replaces on disk; the checkpoint does, in the background. So a write
//! reads nothing, and deleting a huge file costs its caller no more than deleting a small one.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use sixfold_protocol::InodeId;
use sixfold_protocol::entry::LogEntry;
use sixfold_protocol::item::Key;
use sixfold_protocol::metadata::Life;

use crate::Patch;
use crate::record::{entry_spans, fragment_range_spans, lost_spans};
use crate::span::{Span, Spans};

/// Bytes of the extent store that nothing refers to any more.
pub(crate) type Dead = Vec<Range<u64>>;

/// All changes between two checkpoints.
#[derive(Default)]
pub(crate) struct Memtable {
    /// Every inode that has a WAL record, whatever that did.
    pub deltas: BTreeMap<InodeId, Delta>,
    pub dead: Dead,
    /// The checkpoint will write no more than this to the extent store.
    pub extent_store_bytes: u64,
    /// Some change hides fragments, if the index has any there. Only the checkpoint finds out whether it has.
    pub may_free: bool,
    /// About this many stripes have been deleted or cut off.
    pub deleted_stripes: u64,
}

/// The changes to one inode. A fragment that is written again replaces the last, so a hot file stays small.
#[derive(Default)]
pub(crate) struct Delta {
    pub below: Below,
    pub items: BTreeMap<Key, Option<Bytes>>,
    pub spans: Spans,
}

/// What becomes of all that older memtables and the index have for an inode.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Below {
    /// It shows wherever the delta has nothing.
    #[default]
    Shown,
    /// It is deleted.
    Cleared,
    /// There is none, because the inode is new. Nobody need search the index for it.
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

    /// Applies a log entry, whose fragments are in `bulk` if they are in the extent store already.
    pub(crate) fn apply(&mut self, entry: &LogEntry, bulk: Vec<Span>, dead: &mut Dead) {
        let change = &entry.change;
        self.write(&change.items, &change.holes, entry_spans(entry).chain(bulk), dead);
        if change.metadata.life == Life::Gone {
            self.clear(dead);
        }
    }

    pub(crate) fn patch(&mut self, patch: &Patch, bulk: Vec<Span>, dead: &mut Dead) {
        let spans =
            lost_spans(&patch.fragment_range).chain(fragment_range_spans(&patch.fragment_range)).chain(bulk);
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
