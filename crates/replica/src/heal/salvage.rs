//! The middle step of a salvage, which leaves only one chain of each inode's log in the set.
//!
//! The last step gives every server the newest committed version of each inode. Before that, this step gives each copy
//! the [`Fate`] that follows from the plan which the operator has confirmed.

use std::collections::BTreeSet;
use std::time::Duration;

use sixfold_protocol::inventory::{Cursor, Page, Scope};
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::salvage::{Copies, Fate, Plan, Role, Step};
use sixfold_protocol::{InodeId, SET_SIZE, Version, unless_planted};
use sixfold_store::WalRecord;

use super::repair::has_no_trace;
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
        if plan.roles[self.id.slot()] != Role::Rejected {
            self.put_asides_back(plan).await?;
        }
        self.keep_rivals_of_doubtful_versions(plan).await?;
        self.end_step(Step::Prepare, Step::Prepared, plan).await
    }

    /// A later salvage that rejects the holders brings these back. No peer may have settled yet, since that ends the doubt.
    async fn keep_rivals_of_doubtful_versions(&self, plan: Plan) -> Result<()> {
        let (slot, mut cursor) = (self.id.slot(), Cursor::over_all_buckets());
        while let Some(page) = self.next_copies(&mut cursor, Step::Prepare, plan).await? {
            for (inode, copies) in page {
                if let Some(holders) = copies.doubtful_holders().filter(|_| copies.advances(slot))
                    && !inode.is_counter()
                    && !self.has_aside(inode, copies.0[slot].1.committed)?
                {
                    self.keep_outvoted(inode, plan, holders).await?;
                }
            }
        }
        Ok(())
    }

    async fn next_copies(
        &self,
        cursor: &mut Cursor,
        step: Step,
        plan: Plan,
    ) -> Result<Option<Vec<(InodeId, Copies)>>> {
        let Some(scope) = cursor.scope() else { return Ok(None) };
        let mut pages = self.pages_of_all(scope).await?;
        cursor.advance(&mut pages);
        self.check_plan(step, plan)?;
        let copies = |inode| {
            let copy = |slot: usize| pages[slot].inodes.get(&inode).copied().unwrap_or_default();
            (inode, Copies(std::array::from_fn(|slot| (plan.roles[slot], copy(slot)))))
        };
        let inodes = BTreeSet::from_iter(pages.iter().flat_map(|page| page.inodes.keys().copied()));
        Ok(Some(inodes.into_iter().map(copies).collect()))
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
        let (mut cursor, mut absences) = (Cursor::over_all_buckets(), self.absences());
        while let Some(page) = self.next_copies(&mut cursor, Step::Settle, plan).await? {
            for (inode, mut copies) in page {
                self.with_local(|local| restore_if_needed(local, inode, &mut copies, slot))?;
                if copies.fate(slot) == Fate::Discarded {
                    self.keep_outvoted(inode, plan, plan.kept()).await?;
                } else if !plan.kept()[slot]
                    && has_no_trace(&copies.0[slot].1)
                    && !copies.is_gone()
                    && inode.number() > 0
                {
                    self.keep_absence(inode, plan, &mut absences)?;
                }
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
    // A disputed version may name the inode, and a later salvage may choose that.
    let is_a_side = !local.backlog().disputes.is_empty();
    let ours = local.copy(inode)?;
    let record = match copies.fate(slot) {
        // An inventory leaves tombstones out. One on a rejected store would go on to delete the inode on the kept stores.
        _ if ours.is_tombstone() && role == Role::Rejected && !copies.is_gone() => WalRecord::Discard,
        _ if ours.is_tombstone() => return Ok(false),
        // The first entry of a new inode may still be on its way to the peers.
        Fate::WrittenOff if votes && listed.committed == Version::ZERO && !listed.partial => {
            return Ok(false);
        }
        Fate::WrittenOff if copies.is_gone_on_every_side() && !is_a_side => WalRecord::Forget,
        Fate::WrittenOff => WalRecord::WriteOff,
        Fate::Discarded => unless_planted!(WalRecord::Discard, "keep-both-sides-of-a-fork", return Ok(false)),
        Fate::Committed(version) if ours.holds(version) => {
            return local.note_committed(inode, version).map(|()| true);
        }
        Fate::Committed(_) | Fate::Stays => return Ok(false),
    };
    let now = local.now();
    local.backlog().note_quarantine(now);
    local.drop_buffer(inode);
    local.restate(inode, record).map(|()| true)
}
