//! The middle step of a salvage, which leaves only one chain of each inode's log in the set.
//!
//! The last step gives every server the newest committed version of each inode. Without this step, that goes wrong in
//! two ways:
//!
//! - Four old data folders that run without the newer ones can recover an inode for a reader. The recovery gives the
//!   old contents a higher epoch, which would outrank everything on the right folders. So the stores that took part in
//!   such a fork discard their side of it.
//! - The last acknowledged entries of each inode are still only prepared. Once the lost stores have been rebuilt without
//!   those entries, a recovery would drop them silently. So the stores that have such entries commit them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sixfold_protocol::entry::ReplicaState;
use sixfold_protocol::generation::SalvageRole;
use sixfold_protocol::query::{Answer, BUCKETS, Query, Salvage};
use sixfold_protocol::{InodeId, READ_QUORUM, SET_SIZE, Version, WRITE_QUORUM};
use sixfold_store::WalRecord;

use super::{Healer, Result, RetryReason};
use crate::node::Local;
use crate::sync_point::SyncPoint;

const POLL: Duration = Duration::from_millis(100);
/// How many buckets are listed at a time.
const PIECE: usize = 16;

type Inventory = BTreeMap<InodeId, ReplicaState>;

impl Healer {
    pub(super) async fn settle_when_asked(self) {
        loop {
            self.peers.sleep(POLL).await;
            if self.local().peering().salvage() == Some(Salvage::Settle)
                && let Err(reason) = self.settle_for_salvage().await
            {
                tracing::debug!(%reason, "a salvage must wait");
            }
        }
    }

    async fn settle_for_salvage(&self) -> Result<()> {
        let roles = self.local().peering().salvage_roles().ok_or(RetryReason::TooFewSources)?;
        let (slot, mut changed) = (self.id.slot(), 0_u64);
        for buckets in Vec::from_iter(0..BUCKETS as u16).chunks(PIECE) {
            let inventories = self.inventories(buckets).await?;
            for inode in BTreeSet::from_iter(inventories.iter().flat_map(Inventory::keys).copied()) {
                let copies = inventories.each_ref().map(|list| list.get(&inode).copied().unwrap_or_default());
                let copies: [_; SET_SIZE] = std::array::from_fn(|slot| (roles[slot], copies[slot]));
                changed += u64::from(self.with_local(|local| match roles[slot] {
                    SalvageRole::Forked => discard_if_forked(local, inode, &copies),
                    SalvageRole::Complete => commit_if_acknowledged(local, inode, &copies),
                    SalvageRole::Incomplete => Ok(false),
                })?);
            }
        }
        let point = SyncPoint::all(self.local().store());
        self.wait_until_synced(point).await?;
        tracing::warn!(role = ?roles[slot], inodes = changed, "this store is settled for a salvage");
        if roles[slot] == SalvageRole::Forked {
            self.local().leave_fork();
            while !self.with_local(|local| Ok(local.peering().has_synced_loss(local.store())))? {
                self.peers.sleep(POLL).await;
            }
        }
        self.local().set_salvage(Some(Salvage::Prepare));
        Ok(())
    }

    /// What each of the six servers has in these buckets, by slot.
    async fn inventories(&self, buckets: &[u16]) -> Result<[Inventory; SET_SIZE]> {
        let mut all: [Option<Inventory>; SET_SIZE] = Default::default();
        for (peer, answer) in self.ask_each(&self.others(), Query::Inventory(buckets.to_vec())).await {
            if let Answer::Inventory(list) = answer {
                all[peer.slot()] = Some(list.into_iter().collect());
            }
        }
        let ours = all[self.id.slot()].insert(Inventory::new());
        for &bucket in buckets {
            ours.extend(self.with_local(|local| local.inventory(bucket))?);
        }
        let is_complete = all.iter().all(Option::is_some);
        is_complete.then(|| all.map(Option::unwrap_or_default)).ok_or(RetryReason::TooFewSources)
    }
}

/// Discards this store's copy, unless it ends at a version that a store outside the fork has too.
fn discard_if_forked(
    local: &mut Local,
    inode: InodeId,
    copies: &[(SalvageRole, ReplicaState)],
) -> crate::Result<bool> {
    // An inventory leaves out tombstones, and the fork may have deleted the inode.
    let last = local.copy(inode)?.replica_state.last;
    let mut others = copies.iter().filter(|(role, _)| *role != SalvageRole::Forked);
    let is_forked = last != Version::ZERO
        && !others.any(|(_, copy)| !copy.partial && [copy.committed, copy.last].contains(&last));
    if is_forked {
        local.drop_buffer(inode);
        local.log(inode, WalRecord::Discard)?;
    }
    Ok(is_forked)
}

/// Commits the prepared entries that may have been acknowledged, if too few servers have them for a recovery to keep
/// them. Their stripes may then be unreadable, which is better than silently reading as they were before.
fn commit_if_acknowledged(
    local: &mut Local,
    inode: InodeId,
    copies: &[(SalvageRole, ReplicaState)],
) -> crate::Result<bool> {
    let complete = copies.iter().filter(|(role, _)| *role == SalvageRole::Complete);
    if complete.clone().count() >= READ_QUORUM {
        return Ok(false);
    }
    // An acknowledged entry has missed at most one of the complete stores.
    let mut ends = Vec::from_iter(complete.filter(|(_, copy)| !copy.partial).map(|(_, copy)| copy.last));
    ends.sort_unstable();
    let Some(&version) = ends.get(SET_SIZE - WRITE_QUORUM).or(ends.last()) else { return Ok(false) };
    let has_it = |(role, copy): &&(SalvageRole, ReplicaState)| {
        !copy.partial && (copy.last == version || copy.last > version && *role != SalvageRole::Forked)
    };
    let ours = local.copy(inode)?;
    let is_at_risk = ours.replica_state.committed < version
        && ours.holds(version)
        && copies.iter().filter(has_it).count() < READ_QUORUM;
    if is_at_risk {
        local.note_committed(inode, version)?;
    }
    Ok(is_at_risk)
}
