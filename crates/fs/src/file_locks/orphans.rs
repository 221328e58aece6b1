//! Locks on a file that has no name, and that is deleted while their client is silent.
//!
//! Nobody can take such a lock any more, so its owner has lost nothing unless a rival took it before. To tell the two apart,
//! whoever deletes the file notes its tokens on the set's counter. Without that note a lock counts as lost.

use std::time::Duration;

use sixfold_protocol::InodeId;
use sixfold_protocol::metadata::AdvisoryLockId;
use sixfold_protocol::timing::HELD_UP;

use super::LockState;
use crate::ops::{CollectLockedOrphan, CollectOrphan, FindToken, KeepTokens, Stat};
use crate::{Client, Error, Result};

/// The note follows the deletion, so an owner waits this long for it.
const NOTED_WITHIN: Duration = Duration::from_secs(1);

impl Client {
    pub(crate) async fn collect_with_locks(&self, inode: InodeId, collect: CollectOrphan) -> Result<()> {
        let holders = self.apply(inode, CollectLockedOrphan(collect)).await?.into_iter();
        let tokens = Vec::from_iter(holders.filter_map(|record| {
            Some(AdvisoryLockId { client: record.locks.first()?.owner.client, serial: record.token })
        }));
        if !tokens.is_empty() {
            _ = self.apply_once(InodeId::counter(inode.set()), KeepTokens(tokens)).await;
        }
        Ok(())
    }

    /// Finds out whether a token is missing only because its file is.
    pub(super) async fn has_outlived_file(&self, inode: InodeId, state: &LockState) -> bool {
        let may_be_noted = !state.is_lost() && state.has_record();
        if !may_be_noted || !matches!(self.apply(inode, Stat).await, Err(Error::Gone(_))) {
            return false;
        }
        let until = self.now() + NOTED_WITHIN;
        loop {
            match self.apply(InodeId::counter(inode.set()), FindToken(state.token())).await {
                Ok(true) => {
                    state.belief.lock().has_outlived_file = true;
                    return true;
                }
                Ok(false) if self.now() < until => self.sleep(HELD_UP).await,
                _ => return false,
            }
        }
    }
}
