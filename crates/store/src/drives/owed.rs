//! Finding the fragments that a store **owes**: those whose rows name a lost segment.
//!
//! A search reads only the index, and reports them as damaged. The server rebuilds them as it would any others, so they land
//! on flash, and the mover takes them from there.

use std::collections::BTreeSet;
use std::ops::Range;

use sixfold_protocol::{InodeId, Instant};

use super::mover::SEARCHED_ROWS_MAX;
use crate::error::Result;
use crate::extent_store::SEGMENT;
use crate::format::row;
use crate::kept;
use crate::storage::Storage;

/// Fewer than the store keeps reports of.
const REPORTS_MAX: usize = 1024;

#[derive(Default)]
pub(super) struct Owed {
    /// The key at which the pass goes on.
    cursor: Option<Vec<u8>>,
    is_searching: bool,
    /// A pass has begun, and not all that it finds has been dealt with.
    is_active: bool,
    /// When the pass is repeated, if any segment is still lost by then.
    repeat_at: Instant,
}

pub(crate) struct OwedSearch {
    cursor: Option<Vec<u8>>,
    lost: BTreeSet<u64>,
}

impl Owed {
    /// Begins from the start, also in the middle of a pass.
    pub(super) fn begin(&mut self) {
        (self.cursor, self.is_active) = (Some(row::all(row::Kind::Span).start), true);
    }

    pub(super) fn is_active(&self) -> bool {
        self.is_active
    }

    pub(super) fn tick(&mut self, now: Instant, has_lost: bool) {
        if !has_lost {
            self.cursor = None;
        } else if !self.is_active && now >= self.repeat_at {
            self.begin();
        }
    }

    pub(super) fn poll_search(&mut self, lost: impl FnOnce() -> BTreeSet<u64>) -> Option<OwedSearch> {
        let cursor = self.cursor.take_if(|_| !self.is_searching)?;
        self.is_searching = true;
        Some(OwedSearch { cursor: Some(cursor), lost: lost() })
    }

    pub(super) fn handle_search(&mut self, search: OwedSearch) {
        (self.cursor, self.is_searching) = (self.cursor.take().or(search.cursor), false);
    }

    pub(super) fn handle_repaired(&mut self, repeat_at: Instant) {
        if self.is_active && !self.is_searching && self.cursor.is_none() {
            (self.is_active, self.repeat_at) = (false, repeat_at);
        }
    }
}

impl OwedSearch {
    pub(super) fn run(&mut self, storage: &Storage) -> Result<()> {
        let Some(cursor) = self.cursor.take() else { return Ok(()) };
        let mut owed = Vec::<(InodeId, Range<u64>)>::new();
        for (count, row) in
            kept::all_spans_from(&cursor).into_iter().flat_map(|keys| storage.scan(keys)).enumerate()
        {
            let (key, value) = row?;
            if count == SEARCHED_ROWS_MAX || owed.len() == REPORTS_MAX {
                self.cursor = Some(key.to_vec());
                break;
            }
            let span = kept::span_in(storage, &key, &value)?;
            let is_lost =
                span.addresses().is_some_and(|stored| self.lost.contains(&(stored.start / SEGMENT)));
            let Some(inode) = row::inode_in_bucket(&key).filter(|_| is_lost) else { continue };
            match owed.last_mut() {
                Some((last, stripes)) if (*last, stripes.end) == (inode, span.stripes.start) => {
                    stripes.end = span.stripes.end
                }
                _ => owed.push((inode, span.stripes)),
            }
        }
        owed.into_iter().for_each(|(inode, stripes)| storage.report_bad_fragments(inode, stripes));
        Ok(())
    }
}
