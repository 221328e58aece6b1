//! The **mover** lays fragments on drives, in long **pieces** and in the order of their files.
//!
//! 1. A checkpoint says which large files it has written. After a rest, a [`Search`] of their rows makes pieces.
//! 2. A [`Move`] reads a piece, verifies it, and writes and syncs it on a drive.
//! 3. The next checkpoint gives each [`Moved`] row its new address, **unless the row has changed.** So the mover needs no
//!    lock and no WAL record, and a crash only leaves bytes on the drive that no row names.
//!
//! Nothing of this is saved. A store that starts searches all its rows, and so does one that must empty a drive.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::ops::Range;

use bytes::Bytes;
use rangemap::RangeSet;
use sixfold_protocol::{FRAGMENT, InodeId, Instant};

use super::moved::{Keys, Moved};
use crate::disk::{BLOCK, Bay, Cache, DriveId, Label};
use crate::error::Result;
use crate::extent_store::Pack;
use crate::format::row;
use crate::kept;
use crate::reclaim::ReadGuard;
use crate::span::{SEGMENT, STRIDE, Span, joined};
use crate::storage::Storage;
use crate::{Options, read};

/// A search ends after so many rows or pieces, and the next goes on from there.
pub(super) const SEARCHED_ROWS_MAX: usize = 20_000;
const PIECES_MAX: usize = 16;
/// If more ranges than this wait, one search of all rows replaces them.
const WAITING_RANGES_MAX: usize = 1 << 17;

/// How short of room the flash is.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Pressure {
    None,
    /// Fragments move without a rest.
    Some,
    /// Small files move too.
    High,
}

#[derive(Default)]
pub(super) struct Mover {
    waiting: VecDeque<Resting>,
    waiting_ranges: usize,
    /// What is left of a search of all rows. It has its turn when no other is due.
    survey: Option<Resting>,
    is_searching: bool,
    pieces: VecDeque<Piece>,
    /// The old addresses of all that has been found, until a checkpoint has moved it.
    claimed: RangeSet<u64>,
}

struct Resting {
    keys: Keys,
    until: Instant,
    /// Flash addresses rise with time, so those below this one have rested by then.
    flash_end: u64,
    /// Where a long run had come to when the last search ended. Its rest moves too, however short that is.
    long_run_end: Option<(InodeId, u64)>,
}

/// Rows whose fragments are to lie together.
#[derive(Default)]
pub(super) struct Piece {
    rows: Vec<(Bytes, Span)>,
    /// The most that it takes.
    pub bytes: u64,
    /// Some of it is on a drive already.
    pub leaves_drive: bool,
}

/// A job that looks for pieces.
pub(crate) struct Search {
    resting: Resting,
    is_survey: bool,
    rested_below: u64,
    /// Fewer neighbouring stripes than this stay on flash.
    stripes_min: u64,
    piece_bytes: u64,
    /// The drives that all is to leave.
    emptied: BTreeSet<DriveId>,
    claimed: RangeSet<u64>,
    pieces: Vec<Piece>,
}

/// The part of a job that writes a piece.
pub(super) struct Move {
    pub piece: Piece,
    pub address: u64,
    guard: Option<ReadGuard>,
    pub moved: Vec<Moved>,
}

impl Mover {
    pub(super) fn add(&mut self, keys: Keys, until: Instant, flash_end: u64) {
        self.waiting_ranges += keys.len();
        self.waiting.extend((!keys.is_empty()).then_some(Resting {
            keys,
            until,
            flash_end,
            long_run_end: None,
        }));
        if self.waiting_ranges > WAITING_RANGES_MAX {
            (self.waiting, self.waiting_ranges) = Default::default();
            self.add(all_spans(), until, flash_end);
        }
    }

    /// Does nothing unless the mover has come to the end of its last survey.
    pub(super) fn survey(&mut self, now: Instant, rested_below: u64) -> bool {
        let may_begin = self.survey.is_none() && !self.is_searching;
        if may_begin {
            self.survey =
                Some(Resting { keys: all_spans(), until: now, flash_end: rested_below, long_run_end: None });
        }
        may_begin
    }

    pub(super) fn has_work(&self) -> bool {
        self.is_searching || self.survey.is_some() || !self.waiting.is_empty() || !self.claimed.is_empty()
    }

    pub(super) fn has_pieces_from_flash(&self) -> bool {
        self.pieces.iter().any(|piece| !piece.leaves_drive)
    }

    pub(super) fn poll_search(
        &mut self,
        now: Instant,
        pressure: Pressure,
        emptied: impl FnOnce() -> BTreeSet<DriveId>,
        options: &Options,
    ) -> Option<Search> {
        if self.is_searching || self.pieces.len() >= PIECES_MAX {
            return None;
        }
        let due = self.waiting.pop_front_if(|first| first.until <= now || pressure > Pressure::None);
        self.waiting_ranges -= due.as_ref().map_or(0, |due| due.keys.len());
        let (is_survey, resting) = (due.is_none(), due.or_else(|| self.survey.take())?);
        self.is_searching = true;
        Some(Search {
            rested_below: if pressure > Pressure::None { u64::MAX } else { resting.flash_end },
            resting,
            is_survey,
            stripes_min: if pressure == Pressure::High { 1 } else { options.moved_stripes_min },
            piece_bytes: options.piece_bytes,
            emptied: emptied(),
            claimed: self.claimed.clone(),
            pieces: Vec::new(),
        })
    }

    pub(super) fn handle_search(&mut self, Search { resting, is_survey, pieces, .. }: Search) {
        self.is_searching = false;
        self.claimed.extend(pieces.iter().flat_map(Piece::addresses));
        self.pieces.extend(pieces);
        if is_survey {
            self.survey = Some(resting).filter(|rest| !rest.keys.is_empty());
        } else if !resting.keys.is_empty() {
            self.waiting_ranges += resting.keys.len();
            self.waiting.push_front(resting);
        }
    }

    pub(super) fn poll_piece(&mut self, suits: impl Fn(&Piece) -> bool) -> Option<Piece> {
        self.pieces.remove(self.pieces.iter().position(suits)?)
    }

    /// Takes back a piece that a drive has not taken.
    pub(super) fn put_back(&mut self, piece: Piece) {
        self.pieces.push_front(piece);
    }

    /// Forgets the pieces that were to leave drives. A later survey finds them again.
    pub(super) fn forget_leaving(&mut self) {
        while let Some(piece) = self.poll_piece(|piece| piece.leaves_drive) {
            self.release(&piece);
        }
    }

    pub(super) fn release(&mut self, piece: &Piece) {
        piece.addresses().for_each(|addresses| self.claimed.remove(addresses));
    }
}

fn all_spans() -> Keys {
    kept::all_spans_from(&[]).into()
}

fn owner(key: &[u8]) -> InodeId {
    row::inode_in_bucket(key).unwrap_or(InodeId::END)
}

impl Piece {
    fn addresses(&self) -> impl Iterator<Item = Range<u64>> {
        self.rows.iter().filter_map(|(_, span)| span.addresses())
    }
}

impl Search {
    pub(crate) fn run(&mut self, storage: &Storage) -> Result<()> {
        let mut rows = 0;
        while let Some(keys) = self.resting.keys.pop_front() {
            // The latest neighbouring rows on flash that are not in a piece yet, and how far their run has come.
            let (mut run, mut run_end, mut run_stripes) =
                (Vec::<(Bytes, Span)>::new(), self.resting.long_run_end.take(), self.stripes_min);
            for row in storage.scan(keys.clone()) {
                let (key, value) = row?;
                rows += 1;
                if run.is_empty() && (rows > SEARCHED_ROWS_MAX || self.pieces.len() > PIECES_MAX) {
                    self.resting.long_run_end = run_end.filter(|_| run_stripes >= self.stripes_min);
                    self.resting.keys.push_front(key.to_vec()..keys.end);
                    return Ok(());
                }
                let (inode, span) = (owner(&key), kept::span_in(storage, &key, &value)?);
                let Some(stored) = span.addresses().filter(|stored| !self.claimed.overlaps(stored)) else {
                    run.clear();
                    continue;
                };
                if run_end.replace((inode, span.stripes.end)) != Some((inode, span.stripes.start)) {
                    (run, run_stripes) = (Vec::new(), 0);
                }
                // A row shares the memory of its whole block of the index.
                let row = || (Bytes::copy_from_slice(&key), span.clone());
                match storage.routes().drive_with(stored.clone()) {
                    None if stored.start < self.rested_below => {
                        run_stripes += span.count();
                        run.push(row());
                        if run_stripes >= self.stripes_min {
                            run.drain(..).for_each(|row| self.take(row, false));
                        } else if rows > SEARCHED_ROWS_MAX && run_stripes == span.count() {
                            self.resting.keys.push_front(key.to_vec()..keys.end);
                            return Ok(());
                        }
                    }
                    drive => {
                        (run, run_stripes) = (Vec::new(), 0);
                        if drive.is_some_and(|drive| self.emptied.contains(&drive)) {
                            self.take(row(), true);
                        }
                    }
                }
            }
        }
        Ok(())
    }

    fn take(&mut self, (key, span): (Bytes, Span), leaves_drive: bool) {
        let is_closed = |last: &Piece| last.bytes >= self.piece_bytes || last.leaves_drive != leaves_drive;
        if self.pieces.last().is_none_or(is_closed) {
            self.pieces.push(Piece { bytes: BLOCK, leaves_drive, ..Piece::default() });
        }
        let (Some(piece), Some(stored)) = (self.pieces.last_mut(), span.addresses()) else { return };
        piece.bytes += span.count() * STRIDE as u64;
        piece.rows.push((key, span));
        self.claimed.insert(stored);
    }
}

impl Move {
    pub(super) fn new(piece: Piece, address: u64, guard: ReadGuard) -> Self {
        Self { piece, address, guard: Some(guard), moved: Vec::new() }
    }

    /// The outer error is the index's, and the inner the drive's. A row with a bad fragment stays where it is.
    pub(super) fn run(&mut self, storage: &Storage, bay: &dyn Bay, drive: Label) -> Result<io::Result<()>> {
        let mut pack = Pack::at(self.address);
        for rows in self
            .piece
            .rows
            .chunk_by(|a, b| owner(&a.0) == owner(&b.0) && a.1.stripes.end <= b.1.stripes.start)
        {
            let (inode, mut current) = (owner(&rows[0].0), Vec::new());
            // The blocks of a row that has changed since the search may have been punched out.
            for (key, span) in rows {
                if kept::span_at(storage, key)?.as_ref() == Some(span) {
                    current.push((key.clone(), span.clone()));
                }
            }
            let spans = Vec::from_iter(current.iter().map(|(_, span)| span.clone()));
            let good = read::load(storage, inode, &spans, Cache::Spare);
            let whole = |(key, old): (Bytes, Span)| {
                let (first, run) = good.within(old.stripes.clone()).next()?;
                ((run.len() / FRAGMENT) as u64 == old.count())
                    .then(|| (Span::in_memory(first, old.version, run), (key, old)))
            };
            let (loaded, rows): (Vec<_>, Vec<_>) = current.into_iter().filter_map(whole).unzip();
            let mut rows = rows.into_iter().peekable();
            for run in joined(loaded.into_iter()) {
                let placed = pack.add(inode, run);
                while let Some((key, old)) = rows.next_if(|(_, old)| old.stripes.end <= placed.stripes.end) {
                    self.moved.extend(placed.within(&old.stripes).map(|new| Moved { key, old, new }));
                }
            }
        }
        // A slow drive must not keep dead blocks from being freed.
        self.guard = None;
        if self.moved.is_empty() {
            return Ok(Ok(()));
        }
        Ok(bay.append(drive, self.address / SEGMENT, self.address % SEGMENT, pack.to_blocks(storage)))
    }

    /// Where the last fragment that has been written ends.
    pub(super) fn end(&self) -> u64 {
        self.moved.last().and_then(|last| last.new.addresses()).map_or(self.address, |last| last.end)
    }
}
