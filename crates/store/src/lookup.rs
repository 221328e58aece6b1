//! Finding a read's spans in the index later, on the read's own thread.
//!
//! A read names a version. What the memtables have of that version is taken when the read is asked for, and the rest is
//! whatever the index has then. A checkpoint that begins afterwards would put newer spans in the index, and the read
//! would return them under the old version. So before it commits, a checkpoint does every earlier lookup that is still
//! outstanding. Neither ever waits for the other to be scheduled.

use std::ops::Range;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use sixfold_protocol::InodeId;

use crate::error::Result;
use crate::span::Span;
use crate::storage::Storage;

pub(crate) struct SpanLookup {
    inode: InodeId,
    stripes: Range<u64>,
    found: Mutex<Option<Vec<Span>>>,
}

impl SpanLookup {
    pub(crate) fn stripes(&self) -> Range<u64> {
        self.stripes.clone()
    }

    /// The whole of each span that has any of the stripes. Only the first call reads the index.
    pub(crate) fn spans(&self, storage: &Storage) -> Result<Vec<Span>> {
        let mut found = self.found.lock();
        if found.is_none() {
            *found = Some(storage.spans(self.inode, self.stripes()).collect::<Result<_>>()?);
        }
        Ok(found.clone().unwrap_or_default())
    }
}

/// The lookups of the reads that were asked for between the beginnings of two checkpoints.
#[derive(Default)]
pub(crate) struct SpanLookups(Vec<Weak<SpanLookup>>);

impl SpanLookups {
    pub(crate) fn add(&mut self, inode: InodeId, stripes: Range<u64>) -> Arc<SpanLookup> {
        // A store that is only read has no checkpoints, so the list drops its finished reads instead of growing.
        if self.0.len() == self.0.capacity() {
            self.0.retain(|lookup| lookup.strong_count() > 0);
            self.0.reserve(self.0.len());
        }
        let lookup = Arc::new(SpanLookup { inode, stripes, found: Mutex::default() });
        self.0.push(Arc::downgrade(&lookup));
        lookup
    }

    /// Does those whose reads have not finished.
    pub(crate) fn complete(&self, storage: &Storage) -> Result<()> {
        self.0.iter().filter_map(Weak::upgrade).try_for_each(|lookup| lookup.spans(storage).map(drop))
    }
}
