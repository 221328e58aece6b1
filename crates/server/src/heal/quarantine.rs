//! Keeping aside the copies that healing would erase.
//!
//! A store that has gone back in time holds inodes that its peers have since deleted and forgotten. The only
//! evidence is that three intact peers lack them, and that evidence is wrong if those three have gone back
//! unnoticed themselves. So such a copy is put in **quarantine**: it counts for nothing, but stays on the disk.
//! Repair restores it if the peers turn out to have the inode after all, and so does a salvage. It is erased only
//! after a day, or when the disk is full, and only while all five peers are there and intact.

use std::time::Duration;

use sixfold_protocol::InodeId;
use sixfold_protocol::query::{INSPECT_MAX, Salvage};
use sixfold_store::WalRecord;

use super::repair::{has_no_trace, is_forgotten};
use super::{Healer, Result};
use crate::core::{self, Core};

/// A store that is not known to have lost data should hold no forgotten inode at all, but for the odd first log
/// entry that arrived late. Beyond this many in one run the peers are the likelier to be wrong, and it keeps its
/// copies.
pub(crate) const QUARANTINES_MAX: u64 = 1000;
const POLL: Duration = Duration::from_secs(1);

impl Core {
    /// Returns false if the copy has to stay as it is.
    pub(super) fn quarantine(&mut self, inode: InodeId) -> core::Result<bool> {
        let replica = self.store.replica(inode)?;
        if has_no_trace(&replica.replica_state) || replica.quarantined.is_some() || replica.is_tombstone() {
            return Ok(true);
        }
        let (count, salvage) = (self.stats.quarantines + 1, self.peering.salvage);
        let is_expected = self.peering.loss().is_some() || salvage == Some(Salvage::Run);
        if salvage == Some(Salvage::RequestPromise) || count > QUARANTINES_MAX && !is_expected {
            return Ok(false);
        }
        if count <= QUARANTINES_MAX || count.is_multiple_of(QUARANTINES_MAX) {
            tracing::warn!(%inode, count, "the peers have no trace of this inode; keeping its copy in quarantine");
        }
        (self.stats.quarantines, self.backlog.quarantined_at) = (count, self.now);
        self.wal_synced(inode, WalRecord::Quarantine, None)?;
        self.note_caught_up(inode);
        Ok(true)
    }

    pub(super) fn restore(&mut self, inode: InodeId) -> core::Result<()> {
        if self.store.replica(inode)?.quarantined.is_some() {
            tracing::info!(%inode, "restoring a copy from quarantine");
            self.wal_synced(inode, WalRecord::Restore, None)?;
            self.note_caught_up(inode);
        }
        Ok(())
    }

    fn may_erase_quarantined(&self) -> bool {
        let kept = self.now - self.backlog.quarantined_at.max(self.started_at);
        let is_due = kept >= self.store.options().quarantine || self.store.space().free_bytes == 0;
        is_due && self.peering.are_all_peers_intact() && self.peering.salvage.is_none()
    }
}

impl Healer {
    pub(super) async fn end_quarantines_for_ever(self) {
        while self.end_quarantines().await.is_ok() {
            self.client.sleep(POLL).await;
        }
    }

    /// Goes once through the quarantined copies, if they are to be restored or erased.
    async fn end_quarantines(&self) -> Result<()> {
        let mut from = InodeId(0);
        loop {
            let (inodes, restores) = self.with_core(|core| {
                let restores = core.peering.salvage == Some(Salvage::RequestPromise);
                let has_work =
                    core.store.stats().held.quarantined > 0 && (restores || core.may_erase_quarantined());
                let inodes =
                    if has_work { core.store.quarantined_in_index(from, INSPECT_MAX)? } else { Vec::new() };
                Ok((inodes, restores))
            })?;
            if restores {
                self.with_core(|core| inodes.iter().try_for_each(|&inode| core.restore(inode)))?;
            } else if !inodes.is_empty() {
                self.erase_forgotten(&inodes).await?;
            }
            self.wait_until_all_is_synced(&inodes).await?;
            let Some(next) = inodes.last().and_then(|last| last.0.checked_add(1)) else { return Ok(()) };
            from = InodeId(next);
        }
    }

    async fn erase_forgotten(&self, inodes: &[InodeId]) -> Result<()> {
        let views = self.inspect(inodes, |_| false).await;
        self.with_core(|core| {
            for (&inode, views) in inodes.iter().zip(views) {
                if core.store.replica(inode)?.quarantined.is_none() || !core.may_erase_quarantined() {
                    continue;
                }
                if is_forgotten(&views) {
                    core.store.log(inode, WalRecord::Erase)?;
                } else {
                    core.backlog.want(inode, false);
                }
            }
            tracing::info!(
                left = core.store.stats().held.quarantined,
                "erasing copies whose quarantine is over"
            );
            Ok(())
        })
    }
}
