//! Waiting for the disk to catch up with one moment. Whatever is logged later does not prolong the wait.

use sixfold_protocol::InodeId;
use sixfold_store::{Position, Store};

/// What had been logged at some moment, and may not be synced yet.
#[derive(Default)]
pub(crate) struct SyncPoint(Vec<(InodeId, Position)>);

impl SyncPoint {
    /// All that has been logged for these inodes by now.
    pub(crate) fn of(store: &Store, inodes: &[InodeId]) -> Self {
        Self(inodes.iter().filter_map(|&inode| Some((inode, store.position(inode)?))).collect())
    }

    /// All that has been logged by now.
    pub(crate) fn all(store: &Store) -> Self {
        Self(store.positions().collect())
    }

    pub(crate) fn is_synced(&mut self, store: &Store) -> bool {
        while self.0.pop_if(|(inode, position)| store.is_synced(*inode, *position)).is_some() {}
        self.0.is_empty()
    }
}
