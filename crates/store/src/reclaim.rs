//! Giving dead blocks back to the host file system.
//!
//! A block is punched out only after a checkpoint has made its death durable, or a restart could find a row that
//! names it. The punch also waits for every read that began before that checkpoint finished, since such a read may
//! have looked up the block's address and not yet read it.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use rangemap::RangeSet;

use crate::disk::{Disk, FileName};
use crate::extent_store::segments;
use crate::span::{SEGMENT, not_empty};

/// While a guard lives, no block that was in use when it was made is punched out.
pub(crate) type ReadGuard = Arc<()>;

#[derive(Default)]
pub(crate) struct Reclaimer {
    guard: ReadGuard,
    /// What each checkpoint freed, with the guard of the reads that began before it finished.
    waiting: VecDeque<(ReadGuard, Vec<Range<u64>>)>,
    /// How many entries of `waiting` are being punched.
    punching: usize,
    /// Nothing more will be written below this address, so an empty segment there can be deleted.
    extent_store_end: u64,
}

pub(crate) struct Punch {
    blocks: Vec<Range<u64>>,
    extent_store_end: u64,
}

impl Reclaimer {
    pub(crate) fn guard(&self) -> ReadGuard {
        self.guard.clone()
    }

    pub(crate) fn handle_checkpoint(&mut self, freed: Vec<Range<u64>>, extent_store_end: u64) {
        self.waiting.push_back((std::mem::take(&mut self.guard), freed));
        self.extent_store_end = extent_store_end;
    }

    /// What a restart would have to punch.
    pub(crate) fn backlog(&self) -> Vec<Range<u64>> {
        self.blocks(self.waiting.len())
    }

    pub(crate) fn has_backlog(&self) -> bool {
        self.waiting.iter().any(|(_, freed)| !freed.is_empty())
    }

    pub(crate) fn poll_punch(&mut self) -> Option<Punch> {
        if self.punching > 0 {
            return None;
        }
        self.punching = self.waiting.iter().take_while(|(guard, _)| Arc::strong_count(guard) == 1).count();
        let blocks = self.blocks(self.punching);
        if blocks.is_empty() {
            self.handle_punched();
            return None;
        }
        Some(Punch { blocks, extent_store_end: self.extent_store_end })
    }

    pub(crate) fn handle_punched(&mut self) {
        self.waiting.drain(..std::mem::take(&mut self.punching));
    }

    fn blocks(&self, checkpoints: usize) -> Vec<Range<u64>> {
        self.waiting.iter().take(checkpoints).flat_map(|(_, freed)| freed.iter().cloned()).collect()
    }
}

impl Punch {
    pub(crate) fn run(&self, disk: &dyn Disk) -> io::Result<()> {
        let joined = RangeSet::from_iter(not_empty(self.blocks.iter().cloned()));
        let pieces: Vec<_> = joined.into_iter().flat_map(segments).collect();
        for pieces in pieces.chunk_by(|a, b| a.0 == b.0) {
            let file = pieces[0].0;
            let is_empty =
                disk.punch(file, &pieces.iter().map(|piece| piece.1.clone()).collect::<Vec<_>>())?;
            if is_empty && file < FileName::Segment(self.extent_store_end / SEGMENT) {
                disk.remove(file)?;
            }
        }
        Ok(())
    }
}
