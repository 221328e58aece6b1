//! The scrub reads every row and every cell at a gentle pace, to find damage that no client runs into.
//!
//! It also finds **stragglers**: small spans that keep a block whose other cells have died. The store
//! writes those again, close together, so that their blocks can be freed.

use std::time::Duration;

use bytes::Bytes;
use sixfold_proto::record::{Extent, Fragment};
use sixfold_proto::runs::Cells;
use sixfold_proto::{InodeId, Instant};

use crate::disk::{BLOCK, Cache};
use crate::error::Result;
use crate::reclaim::ReadGuard;
use crate::span::Span;
use crate::storage::Storage;
use crate::{Options, read, row};

/// A step reads this much time's share of bytes.
const STEP: Duration = Duration::from_millis(100);
/// Fewer stragglers than this stay, for moving them would only make as many new ones.
const STRAGGLERS_MIN: usize = 8;

#[derive(Default)]
pub(crate) struct Scrubber {
    /// The key of the next row; empty between passes.
    pub cursor: Vec<u8>,
    next: Instant,
    running: bool,
    /// Whether a checkpoint has finished since the step began, which may have outdated what it read.
    overtaken: bool,
}

pub(crate) struct Step {
    cursor: Vec<u8>,
    budget_bytes: u64,
    stragglers: Vec<(InodeId, Fragment)>,
    _guard: ReadGuard,
}

impl Scrubber {
    pub(crate) fn new(cursor: Vec<u8>) -> Self {
        Self { cursor, ..Self::default() }
    }

    pub(crate) fn poll_step(&mut self, now: Instant, guard: ReadGuard, options: &Options) -> Option<Step> {
        let budget_bytes = (options.scrub_bytes_per_second as f64 * STEP.as_secs_f64()) as u64;
        if self.running || now < self.next || budget_bytes == 0 {
            return None;
        }
        (self.running, self.overtaken, self.next) = (true, false, now + STEP);
        Some(Step { cursor: self.cursor.clone(), budget_bytes, stragglers: Vec::new(), _guard: guard })
    }

    pub(crate) fn handle_checkpoint(&mut self) {
        self.overtaken = true;
    }

    /// Returns stragglers that are worth moving, and are still as the table has them.
    pub(crate) fn handle_step(&mut self, step: Step, options: &Options) -> Vec<(InodeId, Fragment)> {
        (self.running, self.cursor) = (false, step.cursor);
        if self.cursor.is_empty() {
            self.next = self.next + options.scrub_rest;
        }
        let count: usize = step.stragglers.iter().map(|(_, fragment)| fragment.extents.len()).sum();
        if self.overtaken || count < STRAGGLERS_MIN { Vec::new() } else { step.stragglers }
    }
}

impl Step {
    pub(crate) fn run(&mut self, storage: &Storage) -> Result<()> {
        let (mut spans, mut bytes, mut next) = (Vec::new(), 0, Vec::new());
        for row in storage.scan(self.cursor.clone()..vec![u8::MAX]) {
            let (key, value) = row?;
            if bytes >= self.budget_bytes {
                next = key.to_vec();
                break;
            }
            bytes += (key.len() + value.len()) as u64;
            if let Some(inode) = row::span_owner(&key) {
                let span: Span = storage.decode(&value)?;
                // However few its cells, a span may cost a read of its own.
                bytes += span.addresses().map_or(0, |stored| BLOCK.max(stored.end - stored.start));
                spans.push((inode, span));
            }
        }
        self.stragglers.clear();
        for spans in spans.chunk_by(|a, b| a.0 == b.0) {
            self.check(storage, spans[0].0, spans.iter().map(|(_, span)| span.clone()).collect())?;
        }
        self.cursor = next;
        Ok(())
    }

    fn check(&mut self, storage: &Storage, inode: InodeId, spans: Vec<Span>) -> Result<()> {
        let good = read::load(storage, inode, &spans, Cache::Bypass);
        let mut fragment = Fragment::default();
        for span in spans {
            let cells: Cells = good.within(span.stripes.clone()).collect();
            if cells.count() as u64 == span.count() && is_straggler(storage, &span)? {
                cells
                    .iter()
                    .for_each(|(first, run)| fragment.cells.insert(first, Bytes::copy_from_slice(run)));
                fragment.extents.push(Extent { stripes: span.stripes, version: span.version });
            }
        }
        self.stragglers.extend((!fragment.extents.is_empty()).then_some((inode, fragment)));
        Ok(())
    }
}

/// Whether a span is small, and lies in a block of which much is dead.
fn is_straggler(storage: &Storage, span: &Span) -> Result<bool> {
    let Some(stored) = span.addresses().filter(|stored| stored.end - stored.start <= 2 * BLOCK) else {
        return Ok(false);
    };
    let dead = |address: u64| storage.get::<u64>(&row::dead(address / BLOCK));
    Ok(dead(stored.start)?.max(dead(stored.end - 1)?) > Some(BLOCK / 5))
}
