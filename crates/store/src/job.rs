//! Everything that blocks on the disk, packed up to run on any thread.

use std::sync::Arc;

use crate::checkpoint::Checkpoint;
use crate::drives::DriveWork;
use crate::error::Result;
use crate::extent_store::Pack;
use crate::kept_copies::{Copying, Look};
use crate::prefetch::Prefetch;
use crate::reclaim::Punch;
use crate::scrub::Step;
use crate::segments::SegmentCheck;
use crate::storage::Storage;
use crate::superblock::NumberedSuperblock;
use crate::verify;
use crate::wal_batch::WalBatch;

/// Blocking work for a store. Several jobs may run at once and finish in any order.
///
/// At most one WAL batch, two writes of bulk fragments, two prefetches and ten background jobs are out at a time, and with drives up to eighteen more and one for each. The caller must
/// not let a background job hold up an [urgent](Self::is_urgent) one.
pub struct Job {
    storage: Arc<Storage>,
    work: StoreWork,
}

/// A job that has run, for [`Store::handle_done`](crate::Store::handle_done).
pub struct Done {
    work: StoreWork,
    result: Result<()>,
}

pub(crate) enum StoreWork {
    WalBatch(WalBatch),
    Pack(Pack),
    Checkpoint(Box<Checkpoint>),
    /// Compacts the index. It also drops the last checkpoint, which takes milliseconds.
    Compact(Option<Box<Checkpoint>>),
    /// Only drops one, while an earlier compaction goes on.
    Drop(Option<Box<Checkpoint>>),
    Prefetch(Prefetch),
    Punch(Punch),
    Scrub(Step),
    Repack(Step),
    Verify(verify::Step),
    CheckSegments(SegmentCheck),
    Superblock(Box<NumberedSuperblock>),
    Copy(Copying),
    Look(Box<Look>),
    Drives(DriveWork),
}

impl Done {
    /// See [`Job::is_superblock`].
    pub fn is_superblock(&self) -> bool {
        matches!(self.work, StoreWork::Superblock(_))
    }
}

impl Job {
    pub(crate) fn new(storage: Arc<Storage>, work: StoreWork) -> Self {
        Self { storage, work }
    }

    /// Whether this job is a WAL batch or bulk fragments, which a writer is waiting for.
    pub fn is_urgent(&self) -> bool {
        matches!(self.work, StoreWork::WalBatch(_) | StoreWork::Pack(_))
    }

    /// Whether this job writes the superblock. At most one such job is out at a time.
    pub fn is_superblock(&self) -> bool {
        matches!(self.work, StoreWork::Superblock(_))
    }

    /// Does the work.
    pub fn run(mut self) -> Done {
        let result = self.work.run(&self.storage);
        Done { work: self.work, result }
    }
}

impl Done {
    pub(crate) fn into_parts(self) -> (StoreWork, Result<()>) {
        (self.work, self.result)
    }
}

impl StoreWork {
    /// Whether it may run while the store is being copied.
    pub(crate) fn is_read(&self) -> bool {
        matches!(self, Self::Prefetch(_) | Self::Drives(_))
    }

    fn run(&mut self, storage: &Storage) -> Result<()> {
        match self {
            Self::WalBatch(batch) => Ok(batch.write(storage)?),
            Self::Pack(pack) => Ok(pack.write(storage)?),
            Self::Checkpoint(checkpoint) => checkpoint.run(storage),
            Self::Compact(finished) => {
                *finished = None;
                storage.compact()
            }
            Self::Drop(finished) => {
                *finished = None;
                Ok(())
            }
            Self::Prefetch(prefetch) => prefetch.run(storage),
            Self::Punch(punch) => Ok(punch.run(storage.disk())?),
            Self::Scrub(step) | Self::Repack(step) => step.run(storage),
            Self::Verify(step) => step.run(storage),
            Self::CheckSegments(check) => check.run(storage),
            Self::Superblock(superblock) => {
                storage.test_reads();
                superblock.write(storage.disk(), storage.seed())
            }
            Self::Drives(work) => work.run(storage),
            Self::Copy(copying) => {
                copying.run(storage.disk());
                Ok(())
            }
            Self::Look(look) => {
                look.run(storage.disk());
                Ok(())
            }
        }
    }
}
