//! The scrub reads every row and every cell at a gentle pace, to find damage that no client runs into.

use std::time::Duration;

use sixfold_proto::Instant;

use crate::disk::{BLOCK, Cache};
use crate::error::Result;
use crate::reclaim::Pin;
use crate::span::Span;
use crate::storage::Storage;
use crate::{Options, read, row};

/// A step reads this much time's share of bytes.
const STEP: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Scrubber {
    /// The key of the next row; empty between passes.
    pub cursor: Vec<u8>,
    next: Instant,
    running: bool,
}

pub(crate) struct Step {
    cursor: Vec<u8>,
    budget_bytes: u64,
    _pin: Pin,
}

impl Scrubber {
    pub(crate) fn new(cursor: Vec<u8>) -> Self {
        Self { cursor, ..Self::default() }
    }

    pub(crate) fn poll_step(&mut self, now: Instant, pin: Pin, options: &Options) -> Option<Step> {
        let budget_bytes = (options.scrub_bytes_per_second as f64 * STEP.as_secs_f64()) as u64;
        if self.running || now < self.next || budget_bytes == 0 {
            return None;
        }
        (self.running, self.next) = (true, now + STEP);
        Some(Step { cursor: self.cursor.clone(), budget_bytes, _pin: pin })
    }

    pub(crate) fn handle_step(&mut self, step: Step, options: &Options) {
        (self.running, self.cursor) = (false, step.cursor);
        if self.cursor.is_empty() {
            self.next = self.next + options.scrub_rest;
        }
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
        for spans in spans.chunk_by(|a, b| a.0 == b.0) {
            let (inode, spans): (_, Vec<_>) =
                (spans[0].0, spans.iter().map(|(_, span)| span.clone()).collect());
            read::load(storage, inode, &spans, Cache::Bypass);
        }
        self.cursor = next;
        Ok(())
    }
}
