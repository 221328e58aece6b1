//! Letting an anti-entropy pass end beside an inode that can never be repaired.
//!
//! A faulty writer can **ruin** an inode, for instance by telling three servers that an entry is committed. If a pass waited
//! for such an inode, a replaced disk would never catch up, and the next replacement would stop the whole set. But a pass
//! that gave up too soon would call a store healed that still lacks a saved write. So an inode counts as ruined only if it
//! has kept failing while nothing else could explain that: all five peers were intact and answered, all six servers had
//! room and reached each other, and no writer or garbage collection was still within its time.
//! An inode that only a lost disk could settle is passed over in the same way.

use std::time::Duration;

use sixfold_protocol::entry::ReplicaState;
use sixfold_protocol::timing::SLOW_ENTRY_MAX;
use sixfold_protocol::{DATA_FRAGMENTS, InodeId, SET_SIZE, Version};
use sixfold_store::WalRecord;

use super::repair::{may_be_committed, whole};
use super::{Healer, Result, RetryReason, View};

/// An inode counts as ruined once its repair has failed for this many of garbage collection's grace periods, although no
/// server is missing or impaired. That is 20 s in an idle set.
const RUINED_AFTER_GRACE_PERIODS: u32 = 8;

impl Healer {
    /// Whether an entry is on two of four whole copies, of which `ours` may be one, and the other two stores were lost
    /// together. It was acknowledged if both of those had it, and a third has gone back.
    pub(super) fn is_undecided(&self, ours: Option<ReplicaState>, views: &[View], are_rebuilt: bool) -> bool {
        let theirs = whole(views).map(|(peer, view)| (peer.slot(), view.replica_state));
        let mut copies = Vec::from_iter(theirs.chain(ours.map(|ours| (self.id.slot(), ours))));
        copies.sort_unstable_by_key(|(_, copy)| copy.last);
        let others = Vec::from_iter((0..SET_SIZE).filter(|slot| copies.iter().all(|it| it.0 != *slot)));
        let Ok(others) = others.try_into() else { return false };
        let (on_three, on_two, local) = (copies[1].1.last, copies[2].1.last, self.local());
        copies.iter().all(|(_, copy)| on_three.max(copy.committed) < on_two)
            && local.peering().were_lost_together(others, are_rebuilt, local.store())
    }

    /// Takes a pass's failure on an inode, and gives it back unless the inode is ruined.
    pub(super) async fn pass_over_if_ruined(&self, inode: InodeId, reason: RetryReason) -> Result<()> {
        let are_all_intact = self.local().peering().are_all_peers_intact();
        let has_loss = self.local().peering().loss().is_some();
        let is_unsettled = matches!(reason, RetryReason::Unsettled);
        let views = if are_all_intact || has_loss && is_unsettled {
            self.inspect(&[inode], |_| false).await.concat()
        } else {
            Vec::new()
        };
        let committed = whole(&views).map(|(_, view)| view.replica_state.committed).max().unwrap_or_default();
        // Two lost folders that are put back together can settle such an entry only once they have caught up.
        let ours = self.with_local(|local| Ok(local.copy(inode)?.replica_state))?;
        if matches!(reason, RetryReason::Undecided)
            || is_unsettled
                && !ours.partial
                && self.is_undecided(Some(ours).filter(|_| !has_loss), &views, true)
        {
            let now = self.now();
            self.local().backlog().ruins().note_failure(inode, Version::ZERO, now, Duration::ZERO);
            return Ok(());
        }
        // Garbage collection leaves a prepared entry to a slow writer at first.
        let patience = self.peers.grace_period() * RUINED_AFTER_GRACE_PERIODS
            + if is_unsettled { SLOW_ENTRY_MAX } else { Duration::ZERO };
        let are_peers_sound = views.iter().filter(|(_, view)| !view.is_impaired).count() == SET_SIZE - 1;
        let is_ruined = self.with_local(|local| {
            let now = local.now();
            // Nobody can settle an entry during a dispute, though one that rivals the disputed commit never would.
            let awaits_operator = is_unsettled
                && local.peering().dispute().is_some()
                && may_be_committed(committed, views.iter().map(|(_, view)| &view.replica_state));
            let is_ruined = if !(are_peers_sound
                && !awaits_operator
                && local.peering().are_all_peers_intact()
                && local.store().has_room())
            {
                local.backlog().ruins().note_excuse(inode)
            } else if is_unsettled || !can_supply(&views, committed) {
                local.backlog().ruins().note_failure(inode, committed, now, patience)
            } else {
                false
            };
            // Once the store is intact again, its copy or its lack of one would count.
            let may_lack_commit = is_ruined && !is_unsettled && local.peering().loss().is_some();
            if may_lack_commit && !local.copy(inode)?.replica_state.partial {
                local.restate(inode, WalRecord::Partial)?;
            }
            Ok(is_ruined)
        })?;
        is_ruined.then_some(()).ok_or(reason)
    }
}

/// Whether enough peers have a committed version for a repair to copy it.
fn can_supply(views: &[View], version: Version) -> bool {
    let holds = |ReplicaState { committed, last, .. }| committed == version || last == version;
    whole(views).filter(|(_, view)| holds(view.replica_state)).count() >= DATA_FRAGMENTS
}
