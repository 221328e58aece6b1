//! The scrub reads every row and every fragment at a gentle pace, to find damage that no client runs into.
//!
//! It also finds small spans that keep a block from being freed, because the block's other fragments have died. The
//! store writes those spans again, close together. A pass of the scrub can take weeks, so a store that runs short of
//! room makes a pass that reads only what it moves: it **repacks**.
//!
//! Repacking also empties whole regions of the extent store that have many holes. A hole's two ends each keep part
//! of a block, so moving only the spans beside a hole makes it larger and frees nothing until two holes meet.
//!
//! A step reads the index while writes go on. If a checkpoint finishes meanwhile, a span that the step read may have
//! been overwritten with no memtable left to show it, so nothing from that step is moved.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use sixfold_protocol::entry::{Extent, FragmentRange};
use sixfold_protocol::runs::Fragments;
use sixfold_protocol::{FRAGMENT, InodeId, Instant};

use crate::disk::{BLOCK, Cache};
use crate::error::Result;
use crate::format::{self, row};
use crate::reclaim::ReadGuard;
use crate::span::Span;
use crate::storage::Storage;
use crate::{Options, kept, read};

/// The scrub moves no fewer spans than this, since a few would only leave another block partly dead.
const MOVED_SPANS_MIN: usize = 8;
/// The most reads in one step of the scrub. With a limit on bytes alone, a store of small files would get thousands a second.
const STEP_READS_MAX: u64 = 25;
/// A store repacks only for the sake of one part in this many of its disk.
const REPACK_SHARE: u64 = 128;
const REPACK_STEP_BYTES: u64 = 2 << 20;
/// What looking at a span counts for in that budget.
const REPACK_ROW_BYTES: u64 = 256;
/// A region of this many blocks is emptied once more than [`REGION_STRANDED_MAX`] bytes are dead in its partly
/// dead blocks. So repacking moves at most 16 bytes for each that it frees.
const REGION_BLOCKS: u64 = 32;
const REGION_STRANDED_MAX: u64 = 2 * BLOCK;
/// A step of the scrub reads this much time's share of bytes.
const SCRUB_STEP: Duration = Duration::from_millis(100);
/// Only a checkpoint saves the scrub's place. An idle store makes one whenever half of this run's steps are unsaved,
/// within these bounds: a second and a minute. So short runs get on too, and long ones seldom write.
const UNSAVED_STEPS_MIN: u32 = 10;
const UNSAVED_STEPS_MAX: u32 = 600;

#[derive(Default)]
pub(crate) struct Scrubber {
    /// The key of the next row; empty between passes.
    cursor: Vec<u8>,
    /// Where a restart would resume.
    saved_cursor: Vec<u8>,
    /// The steps of this run before a checkpoint last took the cursor, and since.
    saved_steps: u32,
    unsaved_steps: u32,
    next: Instant,
    running: bool,
    /// Whether a checkpoint has finished since the step began, which may have outdated what it read.
    overtaken: bool,
}

#[derive(Default)]
pub(crate) struct Repacker {
    /// The key of the next row, during a pass.
    cursor: Option<Vec<u8>>,
    running: bool,
    overtaken: bool,
    /// The dead bytes in blocks that also have live fragments.
    stranded_bytes: u64,
    /// The least that `stranded_bytes` has been since the last pass ended. That much is not worth repacking for.
    unmovable_bytes: u64,
    /// What the latest pass has moved.
    moved_bytes: u64,
    /// Whether clients have written since the latest pass began, and so may have left holes behind its cursor.
    is_outdated: bool,
}

/// One job of the scrub or of repacking.
pub(crate) struct Step {
    repacks: bool,
    cursor: Vec<u8>,
    budget_bytes: u64,
    to_move: Vec<(InodeId, FragmentRange)>,
    _guard: ReadGuard,
}

impl Scrubber {
    pub(crate) fn new(cursor: Vec<u8>) -> Self {
        Self { saved_cursor: cursor.clone(), cursor, ..Self::default() }
    }

    /// The end of a pass is saved too, or runs that are shorter than the rest would only ever repeat its last steps.
    pub(crate) fn needs_checkpoint(&self) -> bool {
        let is_far = self.unsaved_steps >= self.saved_steps.clamp(UNSAVED_STEPS_MIN, UNSAVED_STEPS_MAX);
        self.cursor != self.saved_cursor && (is_far || self.cursor.is_empty())
    }

    pub(crate) fn cursor_to_save(&mut self) -> Vec<u8> {
        self.saved_steps = self.saved_steps.saturating_add(std::mem::take(&mut self.unsaved_steps));
        self.saved_cursor.clone_from(&self.cursor);
        self.cursor.clone()
    }

    /// It goes faster than the options say if it would not get through the bytes `on_drives` in time.
    pub(crate) fn poll_step(
        &mut self,
        now: Instant,
        guard: ReadGuard,
        on_drives: u64,
        options: &Options,
    ) -> Option<Step> {
        let bytes_per_second =
            options.scrub_bytes_per_second.max(on_drives / options.scrub_drives_within.as_secs());
        let budget_bytes = (bytes_per_second as f64 * SCRUB_STEP.as_secs_f64()) as u64;
        if self.running || now < self.next || options.scrub_bytes_per_second == 0 {
            return None;
        }
        (self.running, self.overtaken, self.next) = (true, false, now + SCRUB_STEP);
        Some(Step {
            repacks: false,
            cursor: self.cursor.clone(),
            budget_bytes,
            to_move: Vec::new(),
            _guard: guard,
        })
    }

    pub(crate) fn handle_checkpoint(&mut self) {
        self.overtaken = true;
    }

    /// Returns the spans to move.
    pub(crate) fn handle_step(&mut self, step: Step, options: &Options) -> Vec<(InodeId, FragmentRange)> {
        (self.running, self.cursor) = (false, step.cursor);
        self.unsaved_steps = self.unsaved_steps.saturating_add(1);
        if self.cursor.is_empty() {
            (self.next, self.unsaved_steps) = (self.next + options.scrub_rest, 0);
        }
        let count: usize = step.to_move.iter().map(|(_, fragment_range)| fragment_range.extents.len()).sum();
        if self.overtaken || count < MOVED_SPANS_MIN { Vec::new() } else { step.to_move }
    }
}

impl Repacker {
    pub(crate) fn new(stranded_bytes: u64) -> Self {
        Self { stranded_bytes, ..Self::default() }
    }

    /// Whether a pass is under way, or might free enough of a disk of this size to be worth making.
    pub(crate) fn has_work(&self, disk_bytes: u64) -> bool {
        let worthwhile = disk_bytes / REPACK_SHARE;
        self.cursor.is_some()
            || self.stranded_bytes - self.unmovable_bytes > worthwhile
            || self.is_outdated && self.moved_bytes > worthwhile
    }

    pub(crate) fn is_running(&self) -> bool {
        self.running
    }

    pub(crate) fn stranded_bytes(&self) -> u64 {
        self.stranded_bytes
    }

    pub(crate) fn handle_client_write(&mut self) {
        self.is_outdated = true;
    }

    /// The step moves about `bytes_max` at most.
    pub(crate) fn begin_step(&mut self, guard: ReadGuard, bytes_max: u64) -> Step {
        (self.running, self.overtaken) = (true, false);
        if self.cursor.is_none() {
            (self.moved_bytes, self.is_outdated) = (0, false);
        }
        let cursor = self.cursor.get_or_insert(row::all(row::Kind::Span).start).clone();
        Step {
            repacks: true,
            cursor,
            budget_bytes: REPACK_STEP_BYTES.min(bytes_max),
            to_move: Vec::new(),
            _guard: guard,
        }
    }

    pub(crate) fn handle_checkpoint(&mut self, stranded_bytes: u64) {
        (self.overtaken, self.stranded_bytes) = (true, stranded_bytes);
        self.unmovable_bytes = self.unmovable_bytes.min(stranded_bytes);
    }

    /// Returns the spans to move. A step that a checkpoint overtook is made again.
    pub(crate) fn handle_step(&mut self, step: Step) -> Vec<(InodeId, FragmentRange)> {
        self.running = false;
        if self.overtaken {
            return Vec::new();
        }
        self.moved_bytes +=
            step.to_move.iter().map(|(_, it)| (it.fragments.count() * FRAGMENT) as u64).sum::<u64>();
        self.cursor = Some(step.cursor).filter(|cursor| !cursor.is_empty());
        if self.cursor.is_none() {
            self.unmovable_bytes = self.stranded_bytes;
        }
        step.to_move
    }
}

impl Step {
    pub(crate) fn run(&mut self, storage: &Storage) -> Result<()> {
        let (mut spans, mut bytes, mut next) = (Vec::new(), 0, Vec::new());
        let (mut regions, mut last_end) = (Regions::default(), None);
        let read_bytes_min = if self.repacks { BLOCK } else { BLOCK.max(self.budget_bytes / STEP_READS_MAX) };
        let end = if self.repacks { row::all(row::Kind::Span).end } else { vec![u8::MAX] };
        for row in storage.scan(self.cursor.clone()..end) {
            let (key, value) = row?;
            if bytes >= self.budget_bytes {
                next = key.to_vec();
                break;
            }
            bytes += (key.len() + value.len()) as u64;
            bytes += kept::check_row(storage, &key, &value)?.map_or(0, |read| read.max(read_bytes_min));
            if let Some(inode) = row::span_owner(&key) {
                let span = storage.decode::<format::Span>(&value)?;
                if self.repacks
                    && !pins_dead_block(storage, &span)?
                    && !regions.is_fragmented(storage, &span)?
                {
                    bytes += REPACK_ROW_BYTES;
                    continue;
                }
                // However few its fragments, a span costs a read of its own, unless it goes on with a piece.
                if let Some(Range { start, end }) = span.addresses() {
                    let goes_on = last_end.replace((inode, end)) == Some((inode, start))
                        && !storage.routes().is_on_flash(start);
                    bytes += if goes_on { end - start } else { read_bytes_min.max(end - start) };
                }
                spans.push((inode, span));
            }
        }
        self.to_move.clear();
        for spans in spans.chunk_by(|a, b| a.0 == b.0) {
            self.check(storage, spans[0].0, spans.iter().map(|(_, span)| span.clone()).collect())?;
        }
        self.cursor = next;
        Ok(())
    }

    fn check(&mut self, storage: &Storage, inode: InodeId, spans: Vec<Span>) -> Result<()> {
        let good = read::load(storage, inode, &spans, Cache::Bypass);
        let mut fragment_range = FragmentRange::default();
        for span in spans {
            let fragments: Fragments = good.within(span.stripes.clone()).collect();
            if fragments.count() as u64 == span.count() && (self.repacks || pins_dead_block(storage, &span)?)
            {
                fragments.iter().for_each(|(first, run)| {
                    fragment_range.fragments.insert(first, Bytes::copy_from_slice(run))
                });
                fragment_range.extents.push(Extent { stripes: span.stripes, version: span.version });
            }
        }
        self.to_move.extend((!fragment_range.extents.is_empty()).then_some((inode, fragment_range)));
        Ok(())
    }
}

/// For the regions of the extent store that one step has looked at, the dead bytes in their partly dead blocks.
#[derive(Default)]
struct Regions(BTreeMap<u64, u64>);

impl Regions {
    /// Whether a span is no larger than a region, and has an end in one that should be emptied.
    fn is_fragmented(&mut self, storage: &Storage, span: &Span) -> Result<bool> {
        let Some(stored) = span.addresses().filter(|stored| {
            storage.routes().is_on_flash(stored.start) && stored.end - stored.start <= REGION_BLOCKS * BLOCK
        }) else {
            return Ok(false);
        };
        Ok(self.stranded(storage, stored.start)?.max(self.stranded(storage, stored.end - 1)?)
            > REGION_STRANDED_MAX)
    }

    fn stranded(&mut self, storage: &Storage, address: u64) -> Result<u64> {
        let first = address / BLOCK / REGION_BLOCKS * REGION_BLOCKS;
        if let Some(&bytes) = self.0.get(&first) {
            return Ok(bytes);
        }
        let bytes =
            storage.values::<u64>(row::dead(first)..row::dead(first + REGION_BLOCKS)).sum::<Result<u64>>()?;
        self.0.insert(first, bytes);
        Ok(bytes)
    }
}

/// Whether a span is small, and lies in a block of which much is dead.
fn pins_dead_block(storage: &Storage, span: &Span) -> Result<bool> {
    let Some(stored) = span.addresses().filter(|stored| {
        storage.routes().is_on_flash(stored.start) && stored.end - stored.start <= 2 * BLOCK
    }) else {
        return Ok(false);
    };
    let dead = |address: u64| storage.get::<u64>(&row::dead(address / BLOCK));
    Ok(dead(stored.start)?.max(dead(stored.end - 1)?) > Some(BLOCK / 5))
}
