//! Keeping a commit that the peers lack, without keeping this server out of its inode's quorums.
//!
//! Such a commit is a faulty writer's lie, or else the last trace of a write that the peers have lost unnoticed, and the
//! disks may not show which. The peers go on without it either way. So the server copies all that it has of the inode to
//! an [`Aside`], and is then repaired like any other.
//!
//! The dispute is **open** until the inode is next changed or deleted. For so long it is reported, the aside is never
//! erased, and a salvage puts it back. Afterwards the aside lasts as a copy in quarantine does. At any time it supplies
//! this server's fragment of a stripe that the peers cannot decode, as they cannot when three right folders return.

use sixfold_protocol::entry::{FragmentRange, ReplicaState};
use sixfold_protocol::item::Key;
use sixfold_protocol::{FRAGMENT, InodeId, Version};
use sixfold_store::{Aside, Patch, WalRecord};

use super::copy::{lost_stripes, steps};
use super::quarantine::may_erase_quarantined;
use super::repair::has_no_trace;
use super::{Healer, Result, RetryReason};
use crate::invariants;
use crate::node::Local;

/// Beyond this many, the peers are more likely to be wrong than a writer is, so the store keeps its copies in place.
const ASIDES_MAX: usize = 1000;

impl Healer {
    /// Moves the copy, which stands at `ours`, out of the way of a repair to the peers' version.
    pub(super) async fn set_aside(&self, aside: Aside, ours: ReplicaState) -> Result<()> {
        let inode = aside.inode;
        let id = self.with_local(|local| begin_aside(local, aside))?.ok_or(RetryReason::Disputed)?;
        self.copy_within_store(inode, ours, id).await?;
        tracing::error!(%inode, version = ?ours.committed, "keeping aside a commit that the peers lack; see `sixfold status`");
        self.while_at(inode, ours, |local| {
            local.drop_buffer(inode);
            local.restate(inode, WalRecord::Discard)?;
            review_asides(local)
        })
    }

    /// For a salvage, puts back each aside that no store has written past. Nothing else may have its names and attributes.
    pub(super) async fn put_asides_back(&self) -> Result<()> {
        let asides = self.local().store().asides().clone();
        for (id, aside) in asides {
            self.claim(aside.inode).await;
            let outcome = self.put_back(id, aside).await;
            self.local().backlog().unclaim(aside.inode);
            outcome?;
        }
        Ok(())
    }

    async fn put_back(&self, id: InodeId, aside: Aside) -> Result<()> {
        let inode = aside.inode;
        let views = self.inspect_for_salvage(inode).await?;
        let (kept, ours) =
            self.with_local(|local| Ok((local.copy(id)?.replica_state, local.copy(inode)?.replica_state)))?;
        let mut all = views.iter().map(|(_, view)| view.replica_state).chain([ours]);
        if all.any(|copy| copy.last > aside.replaced_by)
            || !self.with_local(|local| is_open(local, id, aside))?
        {
            return Ok(());
        }
        tracing::warn!(%inode, version = ?kept.committed, "putting a disputed commit back");
        self.while_at(inode, ours, |local| {
            local.drop_buffer(inode);
            let promise = (ours.promised > 0).then_some(WalRecord::Promise(ours.promised));
            let mut emptying =
                [WalRecord::Quarantine, WalRecord::Erase, WalRecord::Partial].into_iter().chain(promise);
            emptying.try_for_each(|record| local.restate(inode, record))
        })?;
        self.copy_within_store(id, kept, inode).await?;
        self.with_local(|local| local.log(id, WalRecord::Erase))
    }

    /// Fills the empty and partial copy `to` with all of the copy `from`, which must stay `at` that state, and syncs it.
    async fn copy_within_store(&self, from: InodeId, at: ReplicaState, to: InodeId) -> Result<()> {
        let add = async |patch| {
            self.pace(to).await?;
            self.with_local(|local| local.log(to, WalRecord::Patch(patch)))
        };
        let mut keys = Key::all();
        while keys.start < keys.end {
            let read = self.while_at(from, at, |local| local.items(from, keys.clone()))?;
            let page = self.load(read.ok_or(RetryReason::Moved)?).await?;
            let items = page.items.into_iter().map(|(key, value)| (key, Some(value))).collect();
            add(Patch { items, ..Patch::default() }).await?;
            keys.start = page.end;
        }
        let mut next = 0;
        while next < u64::MAX {
            let read = self.while_at(from, at, |local| local.extents(from, next..u64::MAX))?;
            let (extents, end) = self.load(read.ok_or(RetryReason::Moved)?).await?;
            let written =
                extents.into_iter().map(|extent| extent.stripes).filter(|it| !it.is_empty()).collect();
            for step in steps(&written) {
                let read = self.while_at(from, at, |local| local.fragments(from, at.committed, step))?;
                let fragment_range = self.load(read.ok_or(RetryReason::Moved)?).await?;
                add(Patch { fragment_range, ..Patch::default() }).await?;
            }
            next = end;
        }
        self.while_at(from, at, |local| {
            let copy = local.copy(from)?.clone();
            local.restate(to, WalRecord::Whole(at.committed, copy.metadata))?;
            for record in copy.superseded.into_iter().chain(copy.prepared).map(WalRecord::Accept) {
                // A later promise may have fenced an entry while it was aside.
                if local.store().asides().contains_key(&to)
                    || invariants::is_allowed(&record, local.copy(to)?)
                {
                    local.restate(to, record)?;
                }
            }
            Ok(())
        })?;
        self.wait_until_all_is_synced(&[to]).await
    }

    /// Does `work` unless the copy of an inode has left a state.
    fn while_at<T>(
        &self,
        inode: InodeId,
        state: ReplicaState,
        work: impl FnOnce(&mut Local) -> crate::Result<T>,
    ) -> Result<T> {
        self.with_local(|local| (local.copy(inode)?.replica_state == state).then(|| work(local)).transpose())?
            .ok_or(RetryReason::Moved)
    }

    /// Adds to a fragment range the fragments that it lacks, and of whose very version an aside has one.
    pub(super) async fn fill_from_asides(&self, inode: InodeId, range: &mut FragmentRange) -> Result<()> {
        let ids = asides_of(&self.local(), inode);
        for id in ids {
            let ReplicaState { committed, last, .. } =
                self.with_local(|local| Ok(local.copy(id)?.replica_state))?;
            for at in [committed, last] {
                for lost in lost_stripes(range) {
                    let Some(read) = self.with_local(|local| local.fragments(id, at, lost.clone()))? else {
                        break;
                    };
                    let kept = self.load(read).await?;
                    for stripe in lost {
                        if kept.version(stripe) == range.version(stripe) {
                            kept.fragments
                                .within(stripe..stripe + 1)
                                .for_each(|(_, it)| range.fragments.insert(stripe, it));
                        }
                    }
                }
            }
        }
        Ok(())
    }
}

/// Returns the id of a new and empty aside, unless the copy has to stay in place. It stays while anything
/// else suggests that the peers have the wrong folders, or a second copy would crowd the disk.
fn begin_aside(local: &mut Local, aside: Aside) -> crate::Result<Option<InodeId>> {
    let copy = local.copy(aside.inode)?;
    let (ours, bytes) = (copy.replica_state, copy.metadata.stripes.saturating_mul(FRAGMENT as u64));
    let peering = local.peering();
    if ours.partial || !peering.are_all_peers_intact() || peering.loss().is_some() {
        return Ok(None);
    }
    // These are left from tries that were cut short.
    for id in asides_of(local, aside.inode) {
        if [Version::ZERO, ours.committed].contains(&local.copy(id)?.replica_state.committed) {
            local.log(id, WalRecord::Erase)?;
        }
    }
    if local.store().asides().len() >= ASIDES_MAX || bytes > local.store().space().free_bytes / 2 {
        return Ok(None);
    }
    // No client that follows the rules uses these ids.
    let mut id = InodeId(InodeId::END.0 | InodeId(local.now().0).scatter() >> 2);
    while local.copy(id)?.replica_state != ReplicaState::default() {
        id.0 += 1;
    }
    local.log(id, WalRecord::SetAside(aside)).map(|()| Some(id))
}

fn asides_of(local: &Local, inode: InodeId) -> Vec<InodeId> {
    local.store().asides().iter().filter(|(_, aside)| aside.inode == inode).map(|(id, _)| *id).collect()
}

/// Whether an aside is complete, and its inode has been neither changed nor deleted since it made way.
fn is_open(local: &mut Local, id: InodeId, aside: Aside) -> crate::Result<bool> {
    let is_complete = local.copy(id)?.replica_state.committed != Version::ZERO;
    let copy = local.copy(aside.inode)?;
    let is_deleted = copy.is_tombstone() || has_no_trace(&copy.replica_state);
    Ok(is_complete && !is_deleted && copy.replica_state.committed <= aside.replaced_by)
}

/// Notes which disputes are open, and erases the other asides once their time is over.
pub(super) fn review_asides(local: &mut Local) -> crate::Result<()> {
    let mut open = Vec::new();
    for (id, aside) in local.store().asides().clone() {
        if is_open(local, id, aside)? {
            open.push(aside.inode);
        } else if may_erase_quarantined(local) && !local.backlog().has_work_on(aside.inode) {
            local.log(id, WalRecord::Erase)?;
        }
    }
    let now = local.now();
    local.backlog().note_set_aside(open, now);
    Ok(())
}
