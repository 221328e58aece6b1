//! The store's calls about [kept versions](crate::kept).

use std::collections::BTreeSet;

use sixfold_protocol::id::Era;
use sixfold_protocol::metadata::Metadata;
use sixfold_protocol::{InodeId, Version};

use super::Store;
use crate::error::Result;
use crate::lookup::Deferred;
use crate::{History, Keep, Kept, WalRecord, kept};

/// The version that a read names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum At {
    /// One that the replica [holds](crate::Replica::holds).
    Held(Version),
    /// The same, or one that is kept. The replies and locks among its items may be those of any later version.
    Frozen(Version),
}

impl From<Version> for At {
    fn from(version: Version) -> Self {
        Self::Held(version)
    }
}

impl At {
    /// The version.
    pub fn version(self) -> Version {
        let (Self::Held(version) | Self::Frozen(version)) = self;
        version
    }

    /// The kept version that this names, if any.
    pub fn kept_in(self, history: &History) -> Option<&Kept> {
        let Self::Frozen(version) = self else { return None };
        history.kept.iter().find(|kept| kept.version == version)
    }
}

impl Store {
    pub(super) fn keep_what_is_left(&mut self, inode: InodeId, record: &WalRecord) -> Result<()> {
        if !matches!(record, WalRecord::Committed(_) | WalRecord::Learn(_) | WalRecord::Whole(..)) {
            return Ok(());
        }
        let keep = self.replicas.get(inode)?.replica().left_by(inode, record, self.ledger.eras());
        keep.map_or(Ok(()), |keep| self.log(inode, WalRecord::Keep(keep)))
    }

    /// The metadata of one of an inode's kept versions. This may read one row of the index.
    pub fn kept_metadata(&self, inode: InodeId, kept: &Kept) -> Result<Metadata> {
        kept::find_metadata(&self.storage, &self.memtables, inode, kept)
    }

    /// Prepares to read the first versions that were kept at the last checkpoint, and were left in an era from that of `from` up
    /// to `last`. They come by that era, and then by inode.
    pub fn kept_in_index(&self, from: (Era, InodeId), last: Era, limit: usize) -> Deferred<Vec<Keep>> {
        kept::listed(self.storage.clone(), from, last, limit)
    }

    /// Prepares to count the stripes that only the snapshots of some eras hold, in a page of those versions. Also gives where the next begins.
    pub fn held_alone(
        &self,
        going: std::ops::Range<Era>,
        from: (Era, InodeId),
    ) -> Deferred<(u64, Option<(Era, InodeId)>)> {
        let (storage, eras) = (self.storage.clone(), self.ledger.eras().clone());
        Deferred::new(true, move || kept::held_alone(&storage, &eras, going, from))
    }

    /// The inodes that may have kept versions which the index lacks.
    pub fn lately_kept(&self) -> BTreeSet<InodeId> {
        self.memtables.inodes().filter(|inode| self.memtables.stages_of(*inode).next().is_some()).collect()
    }
}
