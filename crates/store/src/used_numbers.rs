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

/// A gap this short is most likely left by creates that have failed, and not the rest of a client's block.
const SHORT_GAP: u64 = 16;

pub(crate) struct UsedNumbers {
    ranges: RangeSet<u64>,
    ranges_max: usize,
}

impl UsedNumbers {
    /// A store that has `saved` none is new, or has just been migrated. All its inodes' keys are then read.
    pub(crate) fn open(storage: &Storage, saved: Option<&[Range<u64>]>, ranges_max: usize) -> Result<Self> {
        let all = (ranges_max == 0).then_some(0..InodeId::NUMBERS);
        let mut used =
            Self { ranges: not_empty(saved.into_iter().flatten().cloned()).chain(all).collect(), ranges_max };
        for kind in [row::Kind::Inode, row::Kind::Tombstone].into_iter().filter(|_| saved.is_none()) {
            for row in storage.scan(row::all(kind)) {
                row::inode_in_bucket(&row?.0).into_iter().for_each(|inode| used.add(inode));
            }
        }
        Ok(used)
    }

    pub(crate) fn may_have(&self, inode: InodeId) -> bool {
        self.ranges.contains(&inode.number())
    }

    pub(crate) fn add(&mut self, inode: InodeId) {
        self.ranges.insert(inode.number()..inode.number() + 1);
        if self.ranges.len() > self.ranges_max.max(2) {
            // Numbers rise with time, so of the long gaps the lowest are least likely to be used yet.
            let mut gaps = Vec::from_iter(self.ranges.gaps(&(0..InodeId::NUMBERS)));
            gaps.sort_by_key(|gap| gap.end - gap.start > SHORT_GAP);
            let closed = gaps.drain(..self.ranges.len() / 2).filter(|gap| gap.end < InodeId::NUMBERS);
            self.ranges.extend(closed);
        }
    }

    pub(crate) fn to_save(&self) -> Vec<Range<u64>> {
        self.ranges.iter().cloned().collect()
    }
}
