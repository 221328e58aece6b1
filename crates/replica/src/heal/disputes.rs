//! Keeping a commit that the peers lack, until an operator has decided about it.
//!
//! Such a commit is a faulty writer's lie, or else the last trace of a write that the peers have lost unnoticed, and the
//! disks may not show which. So the server **disputes** the inode: it tells its clients, the homes among them, and they
//! run no call on it. It also copies all that it has of the inode to an [`Aside`], and is then repaired like any other.
//!
//! The dispute is open for just as long as its aside says so. An operator ends it, by giving the aside up or by any salvage.
//! A salvage leaves the aside in quarantine.
//! No aside is erased unasked. At any time it supplies this server's fragment of a stripe that the peers
//! cannot decode, as they cannot when three right folders return.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use sixfold_protocol::entry::{FragmentRange, ReplicaState};
use sixfold_protocol::generation::Disputed;
use sixfold_protocol::item::{Key, Page};
use sixfold_protocol::query::DISPUTED_MAX;
use sixfold_protocol::{FRAGMENT, InodeId, Instant, Version};
use sixfold_store::{Aside, Patch, Store, WalRecord};

use super::copy::{lost_stripes, steps};
use super::{Healer, Result, RetryReason};
use crate::invariants;
use crate::node::Local;

/// A store keeps the list of its asides in memory. Beyond this many, a disputed copy stays in place.
const ASIDES_MAX: usize = DISPUTED_MAX / 2;

/// The inodes on which clients must run no call.
#[derive(Default)]
pub(crate) struct Disputes {
    /// Those whose commit is in an aside.
    set_aside: BTreeSet<InodeId>,
    /// Those whose commit is still in place, since no repair has moved it or proved it false.
    in_place: BTreeSet<InodeId>,
    /// Those whose commits an operator has given up, until they are erased.
    given_up: BTreeSet<InodeId>,
    has_news: bool,
    /// A pass of this run has been through all inodes.
    is_complete: bool,
}

impl Disputes {
    pub(crate) fn all(&self) -> BTreeSet<InodeId> {
        &self.set_aside | &self.in_place
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.set_aside.is_empty() && self.in_place.is_empty()
    }

    pub(crate) fn set_aside(&self) -> &BTreeSet<InodeId> {
        &self.set_aside
    }

    pub(crate) fn in_place(&self) -> &BTreeSet<InodeId> {
        &self.in_place
    }

    pub(crate) fn for_peers(&self) -> Disputed {
        Disputed { inodes: self.all(), is_complete: self.is_complete }
    }

    /// Whether the inodes have changed since this was last asked.
    pub(crate) fn poll_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    pub(super) fn note_in_place(&mut self, inode: InodeId, is_disputed: bool) {
        self.has_news |= match is_disputed {
            true => self.in_place.len() < DISPUTED_MAX - ASIDES_MAX && self.in_place.insert(inode),
            false => self.in_place.remove(&inode),
        };
        if !is_disputed && !self.set_aside.contains(&inode) {
            self.given_up.remove(&inode);
        }
    }

    /// Takes the copies that a pass through all inodes has left in place.
    pub(super) fn note_pass(&mut self, left: &BTreeSet<InodeId>) {
        self.is_complete = true;
        (&self.in_place - left).into_iter().for_each(|inode| self.note_in_place(inode, false));
    }

    pub(super) fn give_up(&mut self, inodes: &BTreeSet<InodeId>) {
        self.given_up = &self.all() & inodes;
    }
}

impl Healer {
    /// Moves the copy, which stands at `ours`, out of the way of a repair to the peers' version. It stays while anything
    /// else suggests that the peers have the wrong folders, or a second copy would crowd the disk, unless it has been given up.
    pub(super) async fn set_aside(
        &self,
        inode: InodeId,
        ours: ReplicaState,
        replaced_by: Version,
    ) -> Result<()> {
        if !self.local().backlog().disputes.given_up.contains(&inode) {
            let is_set_intact = self
                .with_local(|it| Ok(it.peering().are_all_peers_intact() && it.peering().loss().is_none()))?;
            let aside = Aside { inode, replaced_by, is_disputed: true, ..Aside::default() };
            if !is_set_intact || !self.copy_aside(aside, ours).await? {
                return Err(RetryReason::Disputed);
            }
            tracing::error!(%inode, version = ?ours.committed, "keeping aside a commit that the peers lack; see `sixfold status`");
        }
        self.while_at(inode, ours, |local| {
            local.drop_buffer(inode);
            local.restate(inode, WalRecord::Discard)?;
            review_asides(local)
        })
    }

    /// Returns false if the copy is partial, or there is no room for a second.
    async fn copy_aside(&self, aside: Aside, ours: ReplicaState) -> Result<bool> {
        let Some(id) = self.with_local(|local| begin_aside(local, aside))? else { return Ok(false) };
        self.copy_within_store(aside.inode, ours, id).await.map(|()| true)
    }

    async fn items_at(&self, inode: InodeId, at: ReplicaState, keys: Range<Key>) -> Result<Page> {
        let read = self.while_at(inode, at, |local| local.items(inode, keys))?;
        self.load(read.ok_or(RetryReason::Moved)?).await
    }

    /// Fills the empty and partial copy `to` with all of the copy `from`, which must stay `at` that state, and syncs it.
    async fn copy_within_store(&self, from: InodeId, at: ReplicaState, to: InodeId) -> Result<()> {
        let add = async |patch| {
            self.pace(to).await?;
            self.with_local(|local| local.log(to, WalRecord::Patch(patch)))
        };
        let mut keys = Key::all();
        while keys.start < keys.end {
            let page = self.items_at(from, at, keys.clone()).await?;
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

/// Returns the id of a new and empty aside.
fn begin_aside(local: &mut Local, aside: Aside) -> crate::Result<Option<InodeId>> {
    let copy = local.copy(aside.inode)?;
    let (ours, bytes) = (copy.replica_state, copy.metadata.stripes.saturating_mul(FRAGMENT as u64));
    if ours.partial {
        return Ok(None);
    }
    // These are left from tries that were cut short.
    for id in asides_of(local, aside.inode) {
        if [Version::ZERO, ours.committed].contains(&local.copy(id)?.replica_state.committed) {
            local.log(id, WalRecord::Erase)?;
        }
    }
    let count = local.store().asides().values().filter(|aside| is_copy(aside)).count();
    let has_room = count < ASIDES_MAX && bytes <= local.store().space().free_bytes / 2;
    has_room.then(|| local.add_aside(aside)).transpose()
}

/// Returns the id of the new aside, which is empty.
pub(crate) fn add_aside(store: &mut Store, aside: Aside, now: Instant) -> crate::Result<InodeId> {
    // No client that follows the rules uses these ids.
    let mut id = InodeId(InodeId::END.0 | InodeId(now.0 ^ aside.inode.0).scatter() >> 2);
    while store.replica(id)?.replica_state != ReplicaState::default() {
        id.0 += 1;
    }
    invariants::append_checked(store, id, WalRecord::SetAside(aside)).map(|()| id)
}

/// Leaves out those that only note a peer's dispute.
fn own_asides(local: &Local) -> BTreeMap<InodeId, Aside> {
    let own = local.store().asides().iter().filter(|(_, aside)| aside.heard_from.is_none());
    own.map(|(id, aside)| (*id, *aside)).collect()
}

fn is_copy(aside: &Aside) -> bool {
    aside.heard_from.is_none() && !aside.is_absence
}

fn asides_of(local: &Local, inode: InodeId) -> Vec<InodeId> {
    let is_wanted = |aside: &Aside| aside.inode == inode && is_copy(aside);
    local.store().asides().iter().filter(|(_, aside)| is_wanted(aside)).map(|(id, _)| *id).collect()
}

/// A salvage decides every dispute. At its end, this erases each aside whose version has won, and leaves the rest in quarantine.
pub(super) fn end_disputes(local: &mut Local) -> crate::Result<()> {
    for (id, aside) in own_asides(local) {
        let (kept, now) = (local.copy(id)?.replica_state.committed, local.copy(aside.inode)?.replica_state);
        if now.committed == kept && !now.partial {
            local.log(id, WalRecord::Erase)?;
        } else if aside.is_disputed {
            let decided = Aside { replaced_by: Version::ZERO, is_disputed: false, ..aside };
            local.log(id, WalRecord::SetAside(decided))?;
        }
    }
    Ok(())
}

/// Notes which disputes are open, and erases the asides that an operator has given up, or that were never finished.
pub(super) fn review_asides(local: &mut Local) -> crate::Result<()> {
    let mut open = BTreeSet::new();
    for (id, aside) in own_asides(local) {
        let is_finished = local.copy(id)?.replica_state.committed != Version::ZERO || aside.is_absence;
        let is_over = match aside.is_disputed {
            _ if local.peering().is_choosing() => false,
            _ if !is_finished => !local.backlog().has_work_on(aside.inode),
            true => local.backlog().disputes.given_up.contains(&aside.inode),
            false => local.backlog().is_quarantine_given_up(),
        };
        if is_over {
            local.log(id, WalRecord::Erase)?;
        } else if is_finished {
            open.extend(aside.is_disputed.then_some(aside.inode));
        }
    }
    // Nobody can decide a dispute in a backup, which shows what its other folders have.
    if local.store().options().is_backup {
        open.clear();
    }
    let disputes = &mut local.backlog().disputes;
    disputes.has_news |= open != disputes.set_aside;
    disputes.set_aside = open;
    disputes.given_up = &disputes.given_up & &disputes.all();
    Ok(())
}
