//! The inode numbers that a store may have rows for, so that a new inode needs no search of the index.
//!
//! Each client numbers its inodes upwards through a block of its own, so the used numbers are few ranges. When they
//! become too many, gaps are closed, which only sends some new inodes to the index after all.

use std::ops::Range;

use rangemap::RangeSet;
use sixfold_protocol::InodeId;

use crate::error::Result;
use crate::format::row;
use crate::span::not_empty;
use crate::storage::Storage;

/// Half of this is more than the clients that make files at one time.
const RANGES_MAX: usize = 4096;
/// A gap this short is most likely left by creates that have failed, and not the rest of a client's block.
const SHORT_GAP: u64 = 16;

#[derive(Default)]
pub(crate) struct UsedNumbers(RangeSet<u64>);

impl UsedNumbers {
    /// A store that has `saved` none is new, or has just been migrated. All its inodes' keys are then read.
    pub(crate) fn open(storage: &Storage, saved: Option<&[Range<u64>]>) -> Result<Self> {
        let mut used = Self(not_empty(saved.into_iter().flatten().cloned()).collect());
        for kind in [row::Kind::Inode, row::Kind::Tombstone].into_iter().filter(|_| saved.is_none()) {
            for row in storage.scan(row::all(kind)) {
                row::inode_in_bucket(&row?.0).into_iter().for_each(|inode| used.add(inode));
            }
        }
        Ok(used)
    }

    pub(crate) fn may_have(&self, inode: InodeId) -> bool {
        self.0.contains(&inode.number())
    }

    pub(crate) fn add(&mut self, inode: InodeId) {
        self.0.insert(inode.number()..inode.number() + 1);
        if self.0.len() > RANGES_MAX {
            // Numbers rise with time, so of the long gaps the lowest are least likely to be used yet.
            let mut gaps = Vec::from_iter(self.0.gaps(&(0..InodeId::NUMBERS)));
            gaps.sort_by_key(|gap| gap.end - gap.start > SHORT_GAP);
            let closed = gaps.drain(..RANGES_MAX / 2).filter(|gap| gap.end < InodeId::NUMBERS);
            self.0.extend(closed);
        }
    }

    pub(crate) fn to_save(&self) -> Vec<Range<u64>> {
        self.0.iter().cloned().collect()
    }
}
