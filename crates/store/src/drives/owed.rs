//! Finding the fragments that a store **owes**: those whose rows name a lost segment.
//!
//! A search reads only the index. The server rebuilds what it reports as it would damaged fragments, so they land on flash, and
//! the mover takes them from there. Unlike damage, they need not be remembered for a restart.

use std::ops::Range;

use sixfold_protocol::{InodeId, Instant};

use super::mover::SEARCHED_ROWS_MAX;
use crate::error::Result;
use crate::format::row;
use crate::kept;
use crate::storage::Storage;

/// Fewer than the store keeps reports of.
const REPORTS_MAX: usize = 1024;

/// Some stripes of each of some inodes.
pub(crate) type Runs = Vec<(InodeId, Range<u64>)>;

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

    pub(super) fn poll_search(&mut self) -> Option<OwedSearch> {
        let cursor = self.cursor.take_if(|_| !self.is_searching)?;
        self.is_searching = true;
        Some(OwedSearch { cursor: Some(cursor) })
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
        let owed;
        (owed, self.cursor) = page(storage, &cursor)?;
        owed.into_iter().for_each(|(inode, stripes)| storage.report_owed(inode, stripes));
        Ok(())
    }
}

/// The first stripes that are owed from a key on, and the key at which to go on.
pub(crate) fn page(storage: &Storage, cursor: &[u8]) -> Result<(Runs, Option<Vec<u8>>)> {
    let (mut owed, ranges) = (Runs::new(), kept::all_spans_from(cursor));
    for (count, row) in ranges.into_iter().flat_map(|keys| storage.scan(keys)).enumerate() {
        let (key, value) = row?;
        if count == SEARCHED_ROWS_MAX || owed.len() == REPORTS_MAX {
            return Ok((owed, Some(key.to_vec())));
        }
        add_if_owed(storage, &key, &value, &(0..u64::MAX), &mut owed)?;
    }
    Ok((owed, None))
}

/// Those of some stripes that are owed, in the head or in any kept version.
pub(crate) fn among(storage: &Storage, runs: Runs) -> Result<Runs> {
    let mut owed = Runs::new();
    for (inode, stripes) in runs {
        let in_layers = row::kept_span(inode, 0, 0)..row::kept_span(inode, u32::MAX, 0);
        for row in [row::spans(inode, &stripes), in_layers].into_iter().flat_map(|keys| storage.scan(keys)) {
            let (key, value) = row?;
            add_if_owed(storage, &key, &value, &stripes, &mut owed)?;
        }
    }
    Ok(owed)
}

fn add_if_owed(
    storage: &Storage,
    key: &[u8],
    value: &[u8],
    within: &Range<u64>,
    owed: &mut Runs,
) -> Result<()> {
    let span =
        kept::span_in(storage, key, value)?.within(within).filter(|span| storage.routes().is_owed(span));
    let Some((inode, span)) = row::inode_in_bucket(key).zip(span) else { return Ok(()) };
    match owed.last_mut() {
        Some((last, stripes)) if (*last, stripes.end) == (inode, span.stripes.start) => {
            stripes.end = span.stripes.end
        }
        _ => owed.push((inode, span.stripes)),
    }
    Ok(())
}
