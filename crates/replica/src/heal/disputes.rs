//! Keeping a commit that the peers lack, until an operator has decided about it.
//!
//! Such a commit is a faulty writer's lie, or else the last trace of a write that the peers have lost unnoticed, and the
//! disks may not show which. So the server **disputes** the inode: it tells its clients, the homes among them, and they
//! run no call on it. It also copies all that it has of the inode to an [`Aside`], and is then repaired like any other.
//!
//! The dispute is open for just as long as its aside says so. An operator ends it, by giving the aside up or by any salvage.
//! A salvage puts the aside back if [`Spare::comes_back`], and otherwise leaves it in quarantine, with the versions that it rejects.
//! No aside is erased unasked. At any time it supplies this server's fragment of a stripe that the peers
//! cannot decode, as they cannot when three right folders return.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use rangemap::RangeMap;
use sixfold_protocol::entry::{FragmentRange, ReplicaState};
use sixfold_protocol::generation::Disputed;
use sixfold_protocol::item::{Key, Page};
use sixfold_protocol::query::DISPUTED_MAX;
use sixfold_protocol::salvage::{Copies, Plan, Spare};
use sixfold_protocol::{FRAGMENT, InodeId, Instant, SET_SIZE, Version};
use sixfold_store::{Aside, Patch, Store, WalRecord};

use super::copy::{lost_stripes, steps};
use super::repair::has_no_trace;
use super::{Healer, Result, RetryReason};
use crate::invariants;
use crate::node::Local;

/// A store keeps the list of its asides in memory. Beyond this many, a disputed copy stays in place.
const ASIDES_MAX: usize = DISPUTED_MAX / 2;
/// How often a salvage looks for the room to keep a copy.
const ROOM_POLL: Duration = Duration::from_secs(1);

/// The inodes on which clients must run no call.
#[derive(Default)]
pub(crate) struct Disputes {
    /// Those whose commit is in an aside.
    set_aside: BTreeSet<InodeId>,
    /// Those whose commit is still in place, since no repair has moved it or proved it false.
    in_place: BTreeSet<InodeId>,
    /// Those whose commits an operator has given up, until they are erased.
    given_up: BTreeSet<InodeId>,
    /// By the id of an aside, the state of its inode with which it was last compared, and whether it was harmless.
    weighed: BTreeMap<InodeId, (ReplicaState, bool)>,
    spares: Vec<Spare>,
    has_news: bool,
    /// A pass of this run has been through all inodes.
    is_complete: bool,
    /// The inode for whose copy a salvage awaits room.
    pub unkept: Option<InodeId>,
    /// The salvage that an operator has told to go on without such copies.
    pub overwrites_for: Option<Plan>,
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

    pub(crate) fn spares(&self) -> &[Spare] {
        &self.spares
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

    /// Keeps a copy that the salvage of this `plan` is about to overwrite with the version of the stores `outvoted_by`.
    /// Without room it waits, until an operator has given such copies up.
    pub(super) async fn keep_outvoted(
        &self,
        inode: InodeId,
        plan: Plan,
        outvoted_by: [bool; SET_SIZE],
    ) -> Result<()> {
        let aside = Aside { inode, outvoted_by: Some(outvoted_by), ..Aside::default() };
        let outcome = loop {
            let ours = self.with_local(|local| Ok(local.copy(inode)?.replica_state))?;
            if ours.committed == Version::ZERO || ours.partial {
                break Ok(());
            }
            match self.copy_aside(aside, ours).await {
                Ok(false) | Err(RetryReason::Full) => {}
                outcome => break outcome.map(drop),
            }
            if self.local().backlog().disputes.overwrites_for == Some(plan) {
                break Ok(());
            }
            self.local().backlog().disputes.unkept = Some(inode);
            self.peers.sleep(ROOM_POLL).await;
            if self.local().peering().salvage().is_none_or(|(_, followed)| followed != plan) {
                break Err(RetryReason::Moved);
            }
        };
        self.local().backlog().disputes.unkept = None;
        outcome
    }

    /// The inodes of which an aside says that this store lacked them.
    pub(super) fn absences(&self) -> BTreeSet<InodeId> {
        self.local().store().asides().values().filter(|it| it.is_absence).map(|it| it.inode).collect()
    }

    /// Notes that a salvage is about to give this rejected store an inode. If that is taken back, the inode must go again,
    /// or a mend would let the moves that it knows of win. No data rests on this, so beyond the limit nothing is noted.
    pub(super) fn keep_absence(
        &self,
        inode: InodeId,
        plan: Plan,
        absences: &mut BTreeSet<InodeId>,
    ) -> Result<()> {
        if absences.len() < ASIDES_MAX && absences.insert(inode) {
            let aside = Aside { inode, outvoted_by: Some(plan.kept()), is_absence: true, ..Aside::default() };
            self.with_local(|local| local.add_aside(aside))?;
        }
        Ok(())
    }

    /// Whether an aside has this version of an inode.
    pub(super) fn has_aside(&self, inode: InodeId, version: Version) -> Result<bool> {
        self.with_local(|local| {
            let mut ids = asides_of(local, inode).into_iter();
            ids.try_fold(false, |has, id| Ok(has || local.copy(id)?.replica_state.committed == version))
        })
    }

    /// Returns false if the copy is partial, or there is no room for a second.
    async fn copy_aside(&self, aside: Aside, ours: ReplicaState) -> Result<bool> {
        let Some(id) = self.with_local(|local| begin_aside(local, aside))? else { return Ok(false) };
        self.copy_within_store(aside.inode, ours, id).await.map(|()| true)
    }

    /// For a salvage that keeps this store, puts back the asides that its `plan` calls for. Nothing else may have their names
    /// and attributes.
    pub(super) async fn put_asides_back(&self, plan: Plan) -> Result<()> {
        let asides = own_asides(&self.local());
        for (id, aside) in asides {
            self.claim(aside.inode).await;
            let outcome = self.put_back(id, aside, plan).await;
            self.local().backlog().unclaim(aside.inode);
            outcome?;
        }
        Ok(())
    }

    async fn comes_back(&self, id: InodeId, aside: Aside, plan: Plan) -> Result<bool> {
        self.weigh(id, aside).await?;
        let views = self.inspect_for_salvage(aside.inode).await?;
        self.with_local(|local| {
            let ours = local.copy(aside.inode)?.replica_state;
            let mut copies = Copies(plan.roles.map(|role| (role, ours)));
            views.iter().for_each(|(peer, view)| copies.0[peer.slot()].1 = view.replica_state);
            Ok(spare(local, id, aside)?.is_some_and(|spare| spare.comes_back(self.id.slot(), &copies)))
        })
    }

    /// Works out what a salvage's forecast must know of the disputes.
    pub(super) async fn weigh_disputes(&self) {
        let asides = own_asides(&self.local());
        for (id, aside) in asides {
            // One that has changed meanwhile is weighed after the next pass.
            _ = self.weigh(id, aside).await;
        }
        self.local().unless_failed(review_asides);
    }

    /// Notes whether an aside [is harmless](Spare::is_harmless). One store's fragments decode nothing, so every stripe in
    /// which it differs would be lost.
    async fn weigh(&self, id: InodeId, aside: Aside) -> Result<()> {
        let inode = aside.inode;
        if !aside.is_disputed {
            return Ok(());
        }
        let (spare, present) =
            self.with_local(|local| Ok((local.copy(id)?.clone(), local.copy(inode)?.clone())))?;
        let (kept, ours) = (spare.replica_state, present.replica_state);
        let is_known = self.local().backlog().disputes.weighed.get(&id).is_some_and(|(at, _)| *at == ours);
        if !is_known {
            let is_harmless = !ours.partial
                && kept.committed > ours.last
                && self.collector.may_replace(inode, &spare.metadata, &present.metadata)
                && self.stripe_versions(id, kept).await? == self.stripe_versions(inode, ours).await?
                && self.has_all_links((id, kept), (inode, ours)).await?;
            self.local().backlog().disputes.weighed.insert(id, (ours, is_harmless));
        }
        Ok(())
    }

    /// Whether an aside has every link that its directory has now, under the same name or a later one. The mend that follows
    /// a salvage then finishes each rename, and no file can lose its name.
    async fn has_all_links(
        &self,
        spare: (InodeId, ReplicaState),
        present: (InodeId, ReplicaState),
    ) -> Result<bool> {
        let mut missing = BTreeMap::new();
        for (id, at) in [present, spare] {
            let mut keys = Key::all();
            while keys.start < keys.end {
                let page = self.items_at(id, at, keys.clone()).await?;
                for (link, renames) in
                    page.items.iter().filter_map(|(key, value)| self.collector.link_in(present.0, key, value))
                {
                    if id == present.0 {
                        missing.insert(link, renames);
                    } else if missing.get(&link) <= Some(&renames) {
                        missing.remove(&link);
                    }
                }
                keys.start = page.end;
            }
        }
        Ok(missing.is_empty())
    }

    async fn items_at(&self, inode: InodeId, at: ReplicaState, keys: Range<Key>) -> Result<Page> {
        let read = self.while_at(inode, at, |local| local.items(inode, keys))?;
        self.load(read.ok_or(RetryReason::Moved)?).await
    }

    async fn stripe_versions(&self, inode: InodeId, at: ReplicaState) -> Result<RangeMap<u64, u64>> {
        let (mut versions, mut next) = (RangeMap::new(), 0);
        while next < u64::MAX {
            let read = self.while_at(inode, at, |local| local.extents(inode, next..u64::MAX))?;
            let (extents, end) = self.load(read.ok_or(RetryReason::Moved)?).await?;
            let written = extents.into_iter().filter(|it| !it.stripes.is_empty());
            versions.extend(written.map(|it| (it.stripes, it.version)));
            next = end;
        }
        Ok(versions)
    }

    async fn put_back(&self, id: InodeId, aside: Aside, plan: Plan) -> Result<()> {
        let inode = aside.inode;
        let (kept, ours) =
            self.with_local(|local| Ok((local.copy(id)?.replica_state, local.copy(inode)?.replica_state)))?;
        if aside.is_absence && has_no_trace(&ours) || !self.comes_back(id, aside, plan).await? {
            return Ok(());
        }
        let is_harmless = self.local().backlog().disputes.weighed.get(&id) == Some(&(ours, true));
        if !is_harmless && ours.committed != kept.committed {
            self.keep_outvoted(inode, plan, plan.kept()).await?;
        }
        tracing::warn!(%inode, version = ?kept.committed, "putting back a version that was kept aside");
        self.while_at(inode, ours, |local| {
            local.drop_buffer(inode);
            let promise = (ours.promised > 0).then_some(WalRecord::Promise(ours.promised));
            let refilling = [WalRecord::Partial].into_iter().chain(promise).filter(|_| !aside.is_absence);
            let mut records = [WalRecord::Quarantine, WalRecord::Erase].into_iter().chain(refilling);
            records.try_for_each(|record| local.restate(inode, record))
        })?;
        if aside.is_absence { Ok(()) } else { self.copy_within_store(id, kept, inode).await }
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

/// Gives `None` for an aside that is not finished.
fn spare(local: &mut Local, id: InodeId, aside: Aside) -> crate::Result<Option<Spare>> {
    let (version, ours) = (local.copy(id)?.replica_state.committed, local.copy(aside.inode)?.replica_state);
    let peers = std::array::from_fn(|slot| slot != local.peering().id().slot());
    Ok((version != Version::ZERO || aside.is_absence).then(|| Spare {
        inode: aside.inode,
        version,
        outvoted_by: aside.outvoted_by.unwrap_or(peers),
        is_harmless: aside.is_disputed && local.backlog().disputes.weighed.get(&id) == Some(&(ours, true)),
    }))
}

/// A salvage decides every dispute. At its end, this erases each aside that has been put back, and leaves the rest in quarantine.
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
    let (mut open, mut spares) = (BTreeSet::new(), Vec::new());
    let asides = own_asides(local);
    for (&id, &aside) in &asides {
        let spare = spare(local, id, aside)?;
        let is_over = match aside.is_disputed {
            _ if local.peering().is_choosing() => false,
            _ if spare.is_none() => !local.backlog().has_work_on(aside.inode),
            true => local.backlog().disputes.given_up.contains(&aside.inode),
            false => local.backlog().is_quarantine_given_up(),
        };
        if is_over {
            local.log(id, WalRecord::Erase)?;
        } else if let Some(spare) = spare {
            spares.push(spare);
            open.extend(aside.is_disputed.then_some(aside.inode));
        }
    }
    // Nobody can decide a dispute in a backup, which shows what its other folders have.
    if local.store().options().is_backup {
        open.clear();
    }
    let disputes = &mut local.backlog().disputes;
    disputes.has_news |= open != disputes.set_aside;
    (disputes.set_aside, disputes.spares) = (open, spares);
    disputes.given_up = &disputes.given_up & &disputes.all();
    disputes.weighed.retain(|id, _| asides.contains_key(id));
    Ok(())
}
