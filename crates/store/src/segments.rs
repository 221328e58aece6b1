//! Which files of the extent store the index depends on, so that a store which opens notices if one has been lost.
//!
//! Each segment that spans refer to has a row, which changes in the same commit as theirs. A segment's file is deleted
//! only after the commit that removes its last span, so a row without a file is always damage.
//!
//! A large store has 200,000 segments. So it opens only the newest when it starts, and the others in jobs afterwards.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use sixfold_format::Form;

use crate::disk::{Batch, DriveId, FileName};
use crate::error::Result;
use crate::format::{self, row};
use crate::reclaim::ReadGuard;
use crate::span::{Span, numbered_segments};
use crate::storage::Storage;
use crate::superblock::SuperblockFile;

/// So many segments are opened at the start, and by each job.
const CHECKED_AT_ONCE: usize = 256;

/// The row of a segment.
#[derive(Clone, Copy)]
pub(crate) struct SegmentRow {
    pub number: u64,
    /// The bytes that the spans in the index refer to.
    pub live_bytes: u64,
    /// The file is at least this long. Once a file's loss has been noted, nothing is expected of it, and this is 0.
    pub length: u64,
    /// The drive that has the file, and so every address in it. Without one, the store's own folder has it.
    pub drive: Option<DriveId>,
}

/// What one commit does to the segments' rows, by number.
#[derive(Default)]
pub(crate) struct SegmentChanges(BTreeMap<u64, Change>);

#[derive(Default)]
struct Change {
    added_bytes: u64,
    removed_bytes: u64,
    length: u64,
}

impl SegmentChanges {
    /// Counts a span whose fragments are new to the index.
    pub(crate) fn add(&mut self, span: &Span) {
        for (number, offsets) in span.addresses().into_iter().flat_map(numbered_segments) {
            let change = self.0.entry(number).or_default();
            change.added_bytes += offsets.end - offsets.start;
            change.length = change.length.max(offsets.end);
        }
    }

    /// Counts addresses that the index no longer refers to.
    pub(crate) fn remove(&mut self, addresses: Range<u64>) {
        for (number, offsets) in numbered_segments(addresses) {
            self.0.entry(number).or_default().removed_bytes += offsets.end - offsets.start;
        }
    }

    pub(crate) fn growth(&self) -> i64 {
        self.0.values().map(|change| change.added_bytes as i64 - change.removed_bytes as i64).sum()
    }

    /// Returns the new rows, and those that are removed as rows without live bytes.
    pub(crate) fn write(self, storage: &Storage, batch: &mut Batch) -> Result<Vec<SegmentRow>> {
        let mut rows = Vec::new();
        for (number, change) in self.0 {
            let old = storage.get::<format::SegmentRow>(&row::segment(number))?;
            let (live_bytes, length, drive) = old.map_or((0, 0, storage.routes().drive_of(number)), |old| {
                (old.live_bytes, old.length, old.drive)
            });
            let live_bytes = (live_bytes + change.added_bytes).saturating_sub(change.removed_bytes);
            let length = length.max(change.length);
            rows.push(SegmentRow { number, live_bytes, length, drive });
        }
        batch.extend(rows.iter().map(|row| row.to_write()));
        Ok(rows)
    }
}

impl SegmentRow {
    pub(crate) fn to_write(self) -> (Vec<u8>, Option<Bytes>) {
        (row::segment(self.number), (self.live_bytes > 0).then(|| format::SegmentRow::to_bytes(&self)))
    }

    fn is_lost(&self, storage: &Storage) -> Result<bool> {
        let (disk, file) = (storage.disk(), FileName::Segment(self.number));
        let is_lost = self.length > 0 && (disk.length(file)? < self.length || disk.punch(file, &[])?);
        if is_lost {
            tracing::error!(%file, "a file of the extent store is missing or cut short");
        }
        Ok(is_lost)
    }
}

pub(crate) fn live_bytes(storage: &Storage) -> Result<u64> {
    storage.values::<format::SegmentRow>(row::all(row::Kind::Segment)).map(|row| Ok(row?.live_bytes)).sum()
}

/// Marks the store as damaged if a segment's file is missing, or one of the newest is cut short or all holes. Returns the
/// check of the others.
///
/// Each loss counts once. Fragments that no peer can rebuild would otherwise make every later start another loss.
pub(crate) fn check(storage: &Storage, superblock: &mut SuperblockFile) -> Result<SegmentChecker> {
    let files = BTreeSet::from_iter(storage.disk().files()?);
    let segments = storage.values::<format::SegmentRow>(row::all(row::Kind::Segment));
    let on_flash = segments.filter(|row| !row.as_ref().is_ok_and(|row| row.drive.is_some()));
    let (mut lost, mut unopened) = (Batch::new(), Vec::new());
    for (age, segment) in on_flash.collect::<Result<Vec<_>>>()?.into_iter().rev().enumerate() {
        if age >= CHECKED_AT_ONCE && files.contains(&FileName::Segment(segment.number)) {
            unopened.push(segment.number);
        } else if segment.is_lost(storage)? {
            lost.extend([SegmentRow { length: 0, ..segment }.to_write()]);
        }
    }
    if !lost.is_empty() {
        superblock.write_damaged(storage)?;
        storage.commit(lost)?;
    }
    Ok(SegmentChecker { unopened, is_running: false })
}

/// The segments that have not been opened since the store was.
#[derive(Default)]
pub(crate) struct SegmentChecker {
    unopened: Vec<u64>,
    is_running: bool,
}

/// One job of that check.
pub(crate) struct SegmentCheck {
    numbers: Vec<u64>,
    has_found_loss: bool,
    _guard: ReadGuard,
}

impl SegmentChecker {
    pub(crate) fn is_active(&self) -> bool {
        self.is_running || !self.unopened.is_empty()
    }

    pub(crate) fn poll_check(&mut self, guard: impl FnOnce() -> ReadGuard) -> Option<SegmentCheck> {
        (self.is_active() && !self.is_running).then(|| {
            self.is_running = true;
            let numbers = self.unopened.split_off(self.unopened.len().saturating_sub(CHECKED_AT_ONCE));
            SegmentCheck { numbers, has_found_loss: false, _guard: guard() }
        })
    }

    /// Returns whether the job has found a loss.
    pub(crate) fn handle_check(&mut self, check: &SegmentCheck) -> bool {
        self.is_running = false;
        check.has_found_loss
    }
}

impl SegmentCheck {
    pub(crate) fn run(&mut self, storage: &Storage) -> Result<()> {
        for &number in &self.numbers {
            if let Some(segment) = storage.get::<format::SegmentRow>(&row::segment(number))? {
                self.has_found_loss |= segment.is_lost(storage)?;
            }
        }
        Ok(())
    }
}
