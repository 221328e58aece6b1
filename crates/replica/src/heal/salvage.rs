//! The middle step of a salvage, which leaves only one chain of each inode's log in the set.
//!
//! The last step gives every server the newest committed version of each inode. Before that, this step gives each copy
//! the [`Fate`] that follows from the plan which the operator has confirmed. It keeps nothing that it replaces, since
//! each server has a [kept copy](sixfold_protocol::salvage::KeptCopy) of its whole store.

use std::time::Duration;

use sixfold_protocol::inventory::{Cursor, Page, Scope};
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::salvage::{Copies, Fate, Plan, Role, Step};
use sixfold_protocol::{InodeId, SET_SIZE, Version, unless_planted};
use sixfold_store::WalRecord;

use super::{Healer, Result, RetryReason};
use crate::node::Local;
use crate::sync_point::SyncPoint;

const POLL: Duration = Duration::from_millis(100);

impl Healer {
    pub(super) async fn salvage_when_asked(self) {
        loop {
            self.peers.sleep(POLL).await;
            let salvage = self.local().peering().salvage();
            let outcome = match salvage {
                Some((Step::Prepare, plan)) => self.end_preparing(plan).await,
                Some((Step::Settle, plan)) => self.settle_for_salvage(plan).await,
                _ => Ok(()),
            };
            if let Err(reason) = outcome {
                tracing::debug!(%reason, "a salvage must wait");
            }
        }
    }

    /// The task that ends quarantines does most of this step.
    async fn end_preparing(&self, plan: Plan) -> Result<()> {
        let now = self.now();
        self.local().backlog().note_quarantine(now);
        let held = self.local().store().stats().held;
        if held.quarantined > held.forgotten {
            return Ok(());
        }
        self.end_step(Step::Prepare, Step::Prepared, plan).await
    }

    async fn end_step(&self, step: Step, next: Step, plan: Plan) -> Result<()> {
        let point = SyncPoint::all(self.local().store());
        self.wait_until_synced(point).await?;
        self.check_plan(step, plan)?;
        self.local().take_step(next, plan);
        Ok(())
    }

    async fn settle_for_salvage(&self, plan: Plan) -> Result<()> {
        let (slot, mut changed) = (self.id.slot(), 0_u64);
        // A salvage that is cut short and run again must not take a half discarded store for one of the kept.
        while !self.with_local(|local| Ok(local.peering().has_synced_loss(local.store())))? {
            self.peers.sleep(POLL).await;
        }
        let mut cursor = Cursor::over_all_buckets();
        while let Some(scope) = cursor.scope() {
            let mut pages = self.pages_of_all(scope).await?;
            cursor.advance(&mut pages);
            self.check_plan(Step::Settle, plan)?;
            for (inode, mut copies) in plan.copies_in(&pages) {
                self.with_local(|local| restore_if_needed(local, inode, &mut copies, slot))?;
                changed += u64::from(self.with_local(|local| settle_copy(local, inode, &copies, slot))?);
            }
        }
        tracing::warn!(role = ?plan.roles[slot], inodes = changed, "this store is settled for a salvage");
        self.end_step(Step::Settle, Step::Settled, plan).await
    }

    /// Fails if the salvage has been called off, or begun anew.
    fn check_plan(&self, step: Step, plan: Plan) -> Result<()> {
        (self.local().peering().salvage() == Some((step, plan))).then_some(()).ok_or(RetryReason::Moved)
    }

    /// Each of the six servers' pages of `scope`, by slot. This server's page is read first. If the peers then
    /// lack an inode that is committed here, that cannot be because a client is creating it just now.
    async fn pages_of_all(&self, scope: Scope) -> Result<[Page; SET_SIZE]> {
        let mut all: [Option<Page>; SET_SIZE] = Default::default();
        all[self.id.slot()] = Some(self.own_inventory(&scope).await?);
        for (peer, answer) in self.ask_each(&self.others(), Query::Inventory(scope)).await {
            if let Answer::Inventory(page) = answer {
                all[peer.slot()] = Some(page);
            }
        }
        let is_complete = all.iter().all(Option::is_some);
        is_complete.then(|| all.map(Option::unwrap_or_default)).ok_or(RetryReason::TooFewSources)
    }
}

/// A forgotten copy of an inode that the other stores keep alive may have its fourth fragments.
fn restore_if_needed(
    local: &mut Local,
    inode: InodeId,
    copies: &mut Copies,
    slot: usize,
) -> crate::Result<()> {
    if local.is_forgotten(inode)? && !copies.is_gone() {
        local.restate(inode, WalRecord::Restore)?;
        copies.0[slot].1 = local.copy(inode)?.replica_state;
    }
    Ok(())
}

/// Returns whether the copy has changed.
fn settle_copy(local: &mut Local, inode: InodeId, copies: &Copies, slot: usize) -> crate::Result<bool> {
    let ((role, listed), votes) = (copies.0[slot], local.peering().votes_on(inode));
    let ours = local.copy(inode)?;
    let record = match copies.fate(slot) {
        // An inventory leaves tombstones out. One on a rejected store would go on to delete the inode on the kept stores.
        _ if ours.is_tombstone() && role == Role::Rejected && !copies.is_gone() => WalRecord::Discard,
        _ if ours.is_tombstone() => return Ok(false),
        // The first entry of a new inode may still be on its way to the peers.
        Fate::WrittenOff if votes && listed.committed == Version::ZERO && !listed.partial => {
            return Ok(false);
        }
        // Only a copy that is in quarantine may be erased.
        Fate::WrittenOff => local.restate(inode, WalRecord::WriteOff).map(|()| WalRecord::Erase)?,
        Fate::Discarded => unless_planted!(WalRecord::Discard, "keep-both-sides-of-a-fork", return Ok(false)),
        Fate::Committed(version) if ours.holds(version) => {
            return local.note_committed(inode, version).map(|()| true);
        }
        Fate::Committed(_) | Fate::Stays => return Ok(false),
    };
    local.drop_buffer(inode);
    local.restate(inode, record).map(|()| true)
}
