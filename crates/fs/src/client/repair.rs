//! Changes of names that no program can ask for. `sixfold fsck` mends a tree with them.

use sixfold_protocol::InodeId;

use super::names::check_name;
use crate::item::{DirEntry, Name};
use crate::ops::Move;
use crate::transaction::{self, Transaction};
use crate::{Client, Error, Result};

impl Client {
    /// Makes a name that the inode counts already. The caller must know that the inode lacks one.
    pub async fn name_orphan(&self, place: (InodeId, Name), entry: DirEntry) -> Result<()> {
        check_name(&place.1)?;
        self.set_parent_and_name(place, None, entry).await
    }

    /// Makes the directory that has this name for a subdirectory its parent.
    pub async fn reparent(&self, place: (InodeId, Name), entry: DirEntry) -> Result<()> {
        self.set_parent_and_name(place, Some(entry), entry).await
    }

    /// Removes one of two names of a directory, provided that the `kept` one still leads to it. That one gives it its parent.
    pub async fn drop_second_name(
        &self,
        second: (InodeId, Name),
        kept: (InodeId, Name),
        entry: DirEntry,
    ) -> Result<()> {
        if second == kept || !entry.inode.is_directory() {
            return Err(Error::Invalid);
        }
        let entry = Some(entry);
        let plan = async |_| Ok(Transaction::new(&kept, entry, entry).and(&second, entry, None));
        transaction::run(self, kept.0, &[], plan).await.map(drop)
    }

    async fn set_parent_and_name(
        &self,
        place: (InodeId, Name),
        from: Option<DirEntry>,
        to: DirEntry,
    ) -> Result<()> {
        let plan = async |_| {
            Ok(Transaction {
                arrival: Some(Move(place.0).into()),
                ..Transaction::new(&place, from, Some(to))
            })
        };
        transaction::run(self, place.0, &[], plan).await.map(drop)
    }
}
