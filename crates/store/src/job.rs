//! Everything that blocks on the disk, packed up to run on any thread.

use std::sync::Arc;

use crate::checkpoint::Checkpoint;
use crate::error::Result;
use crate::extent_store::Pack;
use crate::memtable::Memtable;
use crate::reclaim::Punch;
use crate::scrub::Step;
use crate::storage::Storage;
use crate::superblock::Numbered;
use crate::wal_batch::WalBatch;

/// Blocking work for a store. Several may run at once and finish in any order.
///
/// At most six background jobs and two of bulk fragments are out at a time. None may hold up a group commit.
pub struct Job {
    pub(crate) storage: Arc<Storage>,
    pub(crate) work: Work,
}

/// A job that has run, for [`Store::handle_done`](crate::Store::handle_done).
pub struct Done {
    pub(crate) work: Work,
    pub(crate) result: Result<()>,
}

pub(crate) enum Work {
    WalBatch(WalBatch),
    Pack(Pack),
    Checkpoint(Box<Checkpoint>),
    /// Also frees the last checkpoint's memtable, which would take the store's own thread milliseconds.
    Compact(Option<Arc<Memtable>>),
    Punch(Punch),
    Scrub(Step),
    Superblock(Box<Numbered>),
    /// Deletes the files that were set aside, because the store needs their room.
    Discard,
}

impl Job {
    /// Does the work.
    pub fn run(mut self) -> Done {
        let result = self.work.run(&self.storage);
        Done { work: self.work, result }
    }

    /// Whether this job is a group commit or bulk fragments, which a writer is waiting for.
    pub fn is_urgent(&self) -> bool {
        matches!(self.work, Work::WalBatch(_) | Work::Pack(_))
    }
}

impl Work {
    fn run(&mut self, storage: &Storage) -> Result<()> {
        match self {
            Self::WalBatch(wal_batch) => Ok(wal_batch.write(storage)?),
            Self::Pack(pack) => Ok(pack.write(storage)?),
            Self::Checkpoint(checkpoint) => checkpoint.run(storage),
            Self::Compact(memtable) => {
                *memtable = None;
                storage.compact()
            }
            Self::Punch(punch) => Ok(punch.run(&*storage.disk)?),
            Self::Scrub(step) => step.run(storage),
            Self::Superblock(superblock) => superblock.write(storage),
            Self::Discard => Ok(storage.disk.discard_aside()?),
        }
    }
}
