//! Bringing this server's copy of one inode up to a version that will never be dropped.
//!
//! Repair takes no lock, so writers carry on. A [`Copier`] therefore yields a blend: the target version, except where
//! later log entries have touched it. Those entries are buffered here meanwhile, and learning them makes the blend
//! whole, because a log entry only ever sets values. Until then the copy is marked partial, and counts for nothing.

use std::pin::pin;
use std::sync::Arc;

use futures::future::{Either, select};
use sixfold_protocol::entry::{LogEntry, Redundancy, ReplicaState};
use sixfold_protocol::metadata::{Life, Metadata};
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::salvage::Step;
use sixfold_protocol::timing::REPAIR_RETRY_AFTER;
use sixfold_protocol::{
    DATA_FRAGMENTS, FORGETFUL_MAX, InodeId, READ_QUORUM, SET_SIZE, ServerId, Version, WRITE_QUORUM, code,
    unless_planted,
};
use sixfold_store::{Replica, WalRecord};

use super::backlog::Lost;
use super::copy::{Copier, learn_buffered};
use super::history::Route;
use super::quarantine::{quarantine, restore};
use super::{Healer, Result, RetryReason, View};
use crate::node::Local;
use crate::peering::WITNESSES_MIN;
use crate::sync_point::SyncPoint;

/// How often a repair chases an inode that keeps changing, before it gives other inodes a turn.
const TRIES_MAX: usize = 8;

/// Only this many servers can lack a committed inode: one that it missed, and one that lost its disk.
const LACKING_MAX: usize = SET_SIZE - WRITE_QUORUM + FORGETFUL_MAX;

#[derive(PartialEq)]
pub(super) enum Found {
    /// The copy has all that is decided.
    InSync,
    /// The inode has been deleted.
    Deleted,
}

pub(super) fn has_no_trace(replica_state: &ReplicaState) -> bool {
    replica_state.last == Version::ZERO && !replica_state.partial
}

/// Whether a peer has no trace of an inode, or only a recovery entry that deletes it.
fn lacks_inode((_, view): &&View) -> bool {
    let ReplicaState { committed, partial, .. } = view.replica_state;
    let deletes = view.recovery_entry_metadata.as_ref().is_some_and(|metadata| metadata.life == Life::Gone);
    has_no_trace(&view.replica_state) || !partial && committed == Version::ZERO && deletes
}

/// Whether a copy ends in a recovery entry that deletes the inode.
pub(super) fn has_prepared_deletion(copy: &Replica) -> bool {
    copy.recovery_entry().is_some_and(|entry| entry.change.metadata.life == Life::Gone)
}

/// Whether so many peers lack an inode that it was either never committed, or has been deleted.
pub(super) fn is_forgotten(views: &[View]) -> bool {
    views.iter().filter(lacks_inode).count() > LACKING_MAX
}

/// Whether enough peers have an inode for an old store to keep its own copy. One is not enough, because that one may have
/// been away since before the deletion. Old stores that took its word in turn would add up to a quorum.
fn is_remembered(views: &[View]) -> bool {
    whole(views).filter(|view| !lacks_inode(view)).count() > 1
}

/// Whether few enough of these copies lack a version for it to have been committed before they were read. A writer
/// can tell one server that a log entry is committed when it is not, and the others must not wait for ever to
/// catch up with that.
pub(super) fn may_be_committed<'a>(
    version: Version,
    copies: impl IntoIterator<Item = &'a ReplicaState>,
) -> bool {
    copies.into_iter().filter(|copy| !copy.partial && copy.last < version).count() <= LACKING_MAX
}

/// Whether a higher version cannot have been built on what a copy has committed, because it has no more log entries.
fn has_forked(ours: ReplicaState, theirs: Version) -> bool {
    !ours.partial && theirs > ours.committed && theirs.seq <= ours.committed.seq
}

/// Whether too many of these copies lack what `ours` has committed, or are on another chain, for it to be a true commit.
pub(super) fn is_contradicted<'a>(
    ours: ReplicaState,
    copies: impl IntoIterator<Item = &'a ReplicaState>,
) -> bool {
    let lacks = |copy: &&ReplicaState| {
        !copy.partial
            && (copy.last < ours.committed || has_forked(ours, copy.committed) || has_forked(ours, copy.last))
    };
    copies.into_iter().filter(lacks).count() > LACKING_MAX
}

/// How things stand here before the peers are asked. What is committed here has reached five servers by then, so if the
/// peers lack it, that cannot be because it is still on its way to them.
#[derive(Clone, Copy)]
pub(super) struct Outset {
    pub(super) ours: ReplicaState,
    /// The server has been told of a commit.
    heard_of: bool,
    pub(super) is_salvage: bool,
    /// No peer was still to be brought up to date by a salvage.
    may_dispute: bool,
}

/// What the peers show of one inode.
struct Evidence {
    views: Vec<View>,
    is_forgotten: bool,
}

impl Healer {
    /// Repairs an inode that has been claimed from the backlog.
    pub(super) async fn repair_wanted(self, inode: InodeId) {
        let result = match self.repair(inode).await {
            Ok(Found::InSync) => self.repair_fragments(inode).await,
            Ok(Found::Deleted) if self.is_retired(inode) => self.repair_fragments(inode).await,
            // No peer has the fragments of a copy in quarantine. If it is ever restored, the scrub finds its damage again.
            Ok(Found::Deleted) => return self.local().backlog().unclaim_deleted(inode),
            Err(reason) => Err(reason),
        };
        let Err(reason) = result else { return self.local().backlog().unclaim(inode) };
        tracing::debug!(%inode, %reason, "a repair must wait");
        self.peers.sleep(REPAIR_RETRY_AFTER).await;
        let now = self.now();
        let rest = self.local().backlog().begin_rest(inode, now);
        self.local().backlog().unclaim(inode);
        if let Some(rest) = rest {
            self.peers.sleep(rest).await;
            self.local().backlog().end_rest(inode);
        }
    }

    pub(super) async fn repair(&self, inode: InodeId) -> Result<Found> {
        // A hostile writer can use the id of an aside on the other servers.
        if self.local().store().asides().contains_key(&inode) {
            return Ok(Found::Deleted);
        }
        for _ in 0..TRIES_MAX {
            match self.repair_once(inode).await {
                Err(RetryReason::Moved) => {}
                Ok(found) => {
                    self.note_whole(inode);
                    return Ok(found);
                }
                reason => return reason,
            }
        }
        Err(RetryReason::Moved)
    }

    pub(super) fn note_whole(&self, inode: InodeId) {
        let point = SyncPoint::of(self.local().store(), &[inode]);
        self.local().backlog().note_whole(inode, point);
    }

    async fn repair_once(&self, inode: InodeId) -> Result<Found> {
        let (link, offer) = match self.relay_offer(inode) {
            Some(offer) => offer,
            None if self.peers.down().is_empty() => return self.repair_from_peers(inode).await,
            // With one peer down, a repair waits for each of the others, and so for a hung disk. It may be dropped at any
            // step, as it would be by a crash.
            None => {
                match select(pin!(self.repair_from_peers(inode)), pin!(self.await_relay_offer(inode))).await {
                    Either::Left((found, _)) => return found,
                    Either::Right((offer, _)) => offer,
                }
            }
        };
        self.repair_by_relay(inode, link, offer).await
    }

    async fn repair_from_peers(&self, inode: InodeId) -> Result<Found> {
        let outset = self.outset(inode)?;
        let views = match outset.is_salvage {
            true => self.inspect_for_salvage(inode).await?,
            false => self.inspect(&[inode], four_agree).await.concat(),
        };
        self.repair_as_shown(inode, outset, views).await
    }

    pub(super) fn outset(&self, inode: InodeId) -> Result<Outset> {
        self.with_local(|local| {
            Ok(Outset {
                ours: local.copy(inode)?.replica_state,
                heard_of: local.buffer(inode).is_some_and(|buffered| buffered.committed().next().is_some()),
                is_salvage: local.peering().is_at(Step::Run),
                may_dispute: !local.peering().is_set_salvaging(),
            })
        })
    }

    pub(super) async fn repair_as_shown(
        &self,
        inode: InodeId,
        outset: Outset,
        views: Vec<View>,
    ) -> Result<Found> {
        if !self.local().peering().may_heal() {
            return Err(RetryReason::TooFewSources);
        }
        let evidence = Evidence { is_forgotten: !outset.is_salvage && is_forgotten(&views), views };
        let found = self.follow(inode, outset, &evidence).await?;
        if !outset.is_salvage {
            self.with_local(|local| confirm(local, inode, &evidence.views))?;
        }
        Ok(found)
    }

    /// Every copy counts, for the newest may be on a store that has lost others. No lack of a copy counts, because the
    /// salvage has written off the deleted inodes by now.
    async fn inspect_for_salvage(&self, inode: InodeId) -> Result<Vec<View>> {
        let answers = self.ask_each(&self.others(), Query::Inspect(vec![inode])).await;
        let view = |(peer, answer)| match answer {
            Answer::Inspected(mut copies) => Some((peer, copies.pop()?)),
            _ => None,
        };
        let views: Vec<View> = answers.into_iter().filter_map(view).collect();
        if views.len() < SET_SIZE - 1 {
            return Err(RetryReason::TooFewSources);
        }
        Ok(views)
    }

    /// Brings the copy to what the peers show.
    async fn follow(&self, inode: InodeId, outset: Outset, evidence: &Evidence) -> Result<Found> {
        let (&Outset { ours, heard_of, ref is_salvage, ref may_dispute }, Evidence { views, is_forgotten }) =
            (&outset, evidence);
        let (target, metadata) = decided_version(views, *is_salvage).ok_or(RetryReason::TooFewSources)?;
        if !is_salvage && self.with_local(|local| would_lose_held_commit(local, inode, target))? {
            self.local().dispute(inode, ours.committed);
            return Err(RetryReason::Disputed);
        }
        // A target that no peer has committed is a recovery entry on four servers, and still needs a fifth copy.
        let committed = whole(views).any(|(_, view)| view.replica_state.committed == target);
        let route = if *is_salvage { Route::Salvage } else { Route::Direct };
        if metadata.life == Life::Gone {
            self.copy_history_of_deleted(inode, &metadata, route).await?;
            return self.with_local(|local| adopt_tombstone(local, inode, target, metadata, committed));
        }
        // What an old store has only prepared may have been committed since, and deleted.
        let may_be_stale = ours.last != Version::ZERO && self.local().is_unconfirmed(inode);
        if unless_planted!(*is_forgotten, "keep-deleted-inodes-from-old-disks", false) {
            let once_committed = ours.committed != Version::ZERO || ours.partial || heard_of || may_be_stale;
            return self
                .with_local(|local| set_forgotten_aside(local, inode, once_committed, target))?
                .ok_or(RetryReason::Disputed);
        }
        if may_be_stale && !is_salvage && !is_remembered(views) {
            return Err(RetryReason::TooFewSources);
        }
        if target != Version::ZERO {
            self.with_local(|local| restore(local, inode))?;
        }
        // A version that is committed here, and that three intact peers lack, was written together with other data
        // folders than theirs, or is a faulty writer's lie. It may be the only copy left, so it is kept unless the lie is proven.
        let has_forked = has_forked(ours, target);
        if !is_salvage
            && (has_forked
                || !may_be_committed(ours.committed, views.iter().map(|(_, view)| &view.replica_state)))
        {
            if !may_dispute {
                return Err(RetryReason::Disputed);
            }
            // The fifth peer may have the third alibi, and so spare an operator.
            let all = self.inspect(&[inode], |_| false).await.concat();
            if !self.with_local(|local| discard_or_dispute(local, inode, ours, has_forked, &all))? {
                return Err(RetryReason::Disputed);
            }
        }
        let has_loss = self.local().peering().loss().is_some();
        // Two whole copies on new disks would make four that lack the entry. An intact store's lack of it is evidence,
        // and so is that of a lost folder which has been put back.
        let may_have_lost =
            ours.last == Version::ZERO && (ours.partial || self.local().peering().may_lack_its_own());
        let is_undecided = !is_salvage && may_have_lost && self.is_undecided(None, views, false);
        if is_undecided && !ours.partial {
            self.with_local(|local| local.restate(inode, WalRecord::Partial))?;
        }
        if is_undecided && target == Version::ZERO {
            return Err(RetryReason::Undecided);
        }
        if !self.with_local(|local| is_behind(local, inode, target))? {
            return Ok(Found::InSync);
        }
        let now = self.now();
        self.local().backlog().note_behind(inode, now);
        let sources = whole(views).filter(|(_, view)| view.replica_state.last.seq >= target.seq);
        let sources: Vec<ServerId> = sources.map(|(server, _)| *server).collect();
        if !committed && self.learn_recovery_entry(inode, target, &sources).await? {
            return Ok(Found::InSync);
        }
        // Two new disks need a fourth source. So the server that had missed a commit takes it from the three that are left,
        // with its stripes as damaged. Those three keep their fragments, and one right folder would still be the fourth.
        let is_fourth = committed && !has_loss && self.local().backlog().has_given_up_two_disks(now);
        if sources.len() + usize::from(is_fourth) < DATA_FRAGMENTS && !is_salvage {
            return Err(RetryReason::TooFewSources);
        }
        // Log entries that the peers have only prepared do not end a quarantine, so they must not overwrite the copy.
        if target == Version::ZERO && self.with_local(|local| Ok(local.copy(inode)?.quarantined.is_some()))? {
            return Err(RetryReason::TooFewSources);
        }
        Copier::new(self, inode, target, sources.clone()).commit_what_the_sources_show().await?;
        if !self.with_local(|local| begin_repair(local, inode, target))? {
            return Ok(Found::InSync);
        }
        self.copy_history(inode, &metadata, route).await?;
        let copier = Copier::new(self, inode, target, sources).salvaging(*is_salvage).committed(committed);
        let (reached, horizon) = match copier.all_that_differs().await {
            // A lost stripe would wait for the other new store's fragment, which a partial copy never gives.
            Ok(_) | Err(RetryReason::TooFewSources) if is_undecided => return Err(RetryReason::Undecided),
            copied => copied?,
        };
        self.with_local(|local| finish_repair(local, inode, (target, metadata), reached, horizon))?
            .then_some(Found::InSync)
            .ok_or(RetryReason::Moved)
    }

    /// Learns in one step a recovery entry that is on four servers, if this server has the version that it builds on.
    /// This may be one of only five copies of that version, so it must not become partial on the way.
    async fn learn_recovery_entry(
        &self,
        inode: InodeId,
        version: Version,
        holders: &[ServerId],
    ) -> Result<bool> {
        let mut answers = self.ask_each(holders, Query::RecoveryEntry(inode)).await.into_iter();
        let recovery_entry = answers.find_map(|(_, answer)| match answer {
            Answer::RecoveryEntry(entry) if entry.version == version => Some(entry),
            _ => None,
        });
        let mut entry = Arc::unwrap_or_clone(recovery_entry.ok_or(RetryReason::Moved)?);
        let Redundancy::Whole(stripes) = &entry.redundancy else { return Err(RetryReason::TooFewSources) };
        entry.change.runs = code::encode(stripes, inode.fragment_index(self.id.slot()));
        self.check_room()?;
        self.with_local(|local| learn_recovery_entry(local, inode, entry))
    }

    /// Rebuilds the fragments of a whole copy that have failed their checksums.
    async fn repair_fragments(&self, inode: InodeId) -> Result<()> {
        let Some(damaged) = self.local().backlog().damage(inode) else { return Ok(()) };
        let mut lost = None;
        for stripes in damaged {
            let committed = self.with_local(|local| Ok(local.copy(inode)?.replica_state.committed))?;
            if committed != Version::ZERO {
                let head =
                    Copier::new(self, inode, committed, self.others()).repair_fragments(stripes.clone());
                let head = head.await;
                let place = if head.is_ok() { Lost::InSnapshots } else { Lost::InHead };
                match head.and(self.mend_history(inode, stripes.clone()).await) {
                    Err(RetryReason::Unrepairable) => {
                        lost = lost.max(Some(place));
                        continue;
                    }
                    repaired => repaired?,
                }
            }
            self.local().backlog().note_fragments_repaired(inode, stripes);
        }
        self.local().backlog().note_loss(inode, lost);
        Ok(())
    }
}

/// The views of whole copies, and of no copy at all.
pub(super) fn whole(views: &[View]) -> impl Iterator<Item = &View> + Clone {
    views.iter().filter(|(_, view)| !view.replica_state.partial)
}

/// Whether four whole copies end at one version. They can supply all that is decided, so the fifth is
/// not needed.
pub(super) fn four_agree(views: &[View]) -> bool {
    let ends = || whole(views).map(|(_, view)| view.replica_state.last);
    ends().any(|end| ends().filter(|other| *other == end).count() >= READ_QUORUM)
}

/// The newest version that the others show to be final: a committed one, or a recovery entry on four of them.
pub(super) fn decided_version(views: &[View], is_salvage: bool) -> Option<(Version, Metadata)> {
    let whole = || whole(views).map(|(_, view)| view);
    let committed = whole().map(|view| (view.replica_state.committed, &view.metadata));
    // Deletion is final, and nobody will ever commit a recovery entry that follows it.
    let tombstone = committed
        .clone()
        .filter(|(_, metadata)| metadata.life == Life::Gone)
        .max_by_key(|(version, _)| *version);
    let recovery_entries =
        whole().filter_map(|view| Some((view.replica_state.last, view.recovery_entry_metadata.as_ref()?)));
    let decided = recovery_entries.clone().filter(|(version, _)| {
        recovery_entries.clone().filter(|(other, _)| other == version).count() >= READ_QUORUM
    });
    let committed = committed.filter(|(version, _)| {
        is_salvage || may_be_committed(*version, whole().map(|view| &view.replica_state))
    });
    let newest = committed.chain(decided).max_by_key(|(version, _)| *version);
    tombstone.or(newest).map(|(version, metadata)| (version, metadata.clone()))
}

/// Whether so many peers lack a commit, and have no alibi, that the rest could not prove it false.
pub(super) fn is_beyond_proof(
    local: &mut Local,
    inode: InodeId,
    committed: Version,
    theirs: impl Iterator<Item = (ServerId, ReplicaState)>,
) -> crate::Result<bool> {
    let mut lacking = Vec::from_iter(theirs.filter(|(_, copy)| !copy.partial && copy.last < committed));
    if lacking.len() > LACKING_MAX {
        let commit = local.last_commit(inode)?;
        lacking.retain(|(peer, _)| !local.peering().may_have_alibi(*peer, commit));
    }
    Ok(lacking.len() > LACKING_MAX)
}

/// Whether the peers may have written past a disputed commit, which then looks like any that is merely old.
fn would_lose_held_commit(local: &mut Local, inode: InodeId, target: Version) -> crate::Result<bool> {
    let ReplicaState { committed, partial, .. } = local.copy(inode)?.replica_state;
    let may_be_held = local.peering().was_passed_over() || local.backlog().is_contested(inode);
    Ok(may_be_held && !partial && committed != Version::ZERO && is_behind(local, inode, target)?)
}

/// Discards a copy whose committed version three peers lack although they cannot have lost it. That version then never
/// was on five servers. Any other is disputed, until an operator gives it up. Returns whether the copy is gone.
fn discard_or_dispute(
    local: &mut Local,
    inode: InodeId,
    ours: ReplicaState,
    has_forked: bool,
    views: &[View],
) -> crate::Result<bool> {
    let (committed, commit) = (ours.committed, local.last_commit(inode)?);
    let has_alibi =
        |(peer, view): &&View| view.voter.is_some_and(|boot| local.peering().has_alibi(*peer, boot, commit));
    let steady = Vec::from_iter(views.iter().filter(has_alibi).map(|(_, view)| &view.replica_state));
    // A true commit is not lost with one store.
    let may_be_lost = views.len() - steady.len() > FORGETFUL_MAX;
    if !is_contradicted(ours, steady) && !local.backlog().is_given_up(inode, committed) {
        // A peer that has yet to answer may bring the proof, or show that the other chain is the false one.
        let theirs = views.iter().map(|(peer, view)| (*peer, view.replica_state));
        let is_outvoted = four_agree(views) && (has_forked || whole(views).count() == SET_SIZE - 1);
        if is_outvoted && may_be_lost || is_beyond_proof(local, inode, committed, theirs)? {
            local.dispute(inode, committed);
        }
        return Ok(false);
    }
    // A repair needs four sources. Until it has them, the copy may be one of too few that have the version before.
    let may_go = four_agree(views)
        && local.peering().salvage().is_none()
        && local.copy(inode)?.replica_state.committed == committed;
    if may_go {
        tracing::warn!(%inode, ?committed, "discarding a commit that never was, or that an administrator has given up");
        local.drop_buffer(inode);
        local.restate(inode, WalRecord::Discard)?;
    }
    Ok(may_go)
}

pub(super) fn is_behind(local: &mut Local, inode: InodeId, target: Version) -> crate::Result<bool> {
    let replica = local.copy(inode)?;
    let ReplicaState { committed, last, recovery_entry, partial, .. } = replica.replica_state;
    // A later recovery entry does all that the target did, and may be decided only thanks to this copy.
    let has_target = committed >= target || replica.holds(target) || recovery_entry && last > target;
    Ok(partial || !has_target)
}

/// Returns whether the copy has reached the recovery entry.
pub(super) fn learn_recovery_entry(
    local: &mut Local,
    inode: InodeId,
    recovery_entry: LogEntry,
) -> crate::Result<bool> {
    local.note_committed(inode, recovery_entry.prev)?;
    let ReplicaState { committed, partial, .. } = local.copy(inode)?.replica_state;
    let may_be_on_another_chain = committed > recovery_entry.prev && !local.peering().votes_on(inode);
    if partial || committed < recovery_entry.prev || may_be_on_another_chain {
        return Ok(false);
    }
    if is_behind(local, inode, recovery_entry.version)? {
        local.stats().recovery_entries_learned += 1;
        local.restate(inode, WalRecord::Learn(Arc::new(recovery_entry)))?;
        local.take_buffered(inode)?;
    }
    Ok(true)
}

/// Returns false, and keeps the copy, if it has caught up by itself meanwhile.
pub(super) fn begin_repair(local: &mut Local, inode: InodeId, target: Version) -> crate::Result<bool> {
    let behind = is_behind(local, inode, target)?;
    if behind {
        local.restate(inode, WalRecord::Partial)?;
    }
    Ok(behind)
}

/// Makes a blend of versions from `reached` to `horizon` whole, if the log entries between are buffered.
pub(super) fn finish_repair(
    local: &mut Local,
    inode: InodeId,
    (target, mut metadata): (Version, Metadata),
    reached: Version,
    horizon: Version,
) -> crate::Result<bool> {
    if unless_planted!(horizon > target, "repair-ignores-writes-meanwhile", false) {
        if horizon > reached && !learn_buffered(local, inode, reached, horizon)? {
            return Ok(false);
        }
        // A blend cannot be kept, so the next try copies the version that an era has ended on.
        if local.copy(inode)?.metadata.tag.era != metadata.tag.era {
            return Ok(false);
        }
        local.stats().repairs_bridged += 1;
        metadata = local.copy(inode)?.metadata.clone();
    }
    local.stats().repaired_inodes += 1;
    make_whole(local, inode, horizon, metadata).map(|()| true)
}

fn make_whole(local: &mut Local, inode: InodeId, version: Version, metadata: Metadata) -> crate::Result<()> {
    local.restate(inode, WalRecord::Whole(version, metadata))?;
    local.take_buffered(inode)
}

/// A server with nothing to delete needs no tombstone, unless that still lacks its fifth copy.
fn adopt_tombstone(
    local: &mut Local,
    inode: InodeId,
    version: Version,
    metadata: Metadata,
    committed: bool,
) -> crate::Result<Found> {
    restore(local, inode)?;
    // A recovery that finds only blank logs numbers its deletion from the start, so a stale copy may have a higher version.
    let copy = local.copy(inode)?;
    let ReplicaState { committed: reached, last, .. } = copy.replica_state;
    if !copy.is_deleted() && (reached > version || last > version && !has_prepared_deletion(copy)) {
        local.restate(inode, WalRecord::Discard)?;
    }
    let ours = local.copy(inode)?.replica_state;
    let lacks = if committed {
        !has_no_trace(&ours) && (ours.partial || ours.committed < version)
    } else {
        is_behind(local, inode, version)?
    };
    if lacks {
        make_whole(local, inode, version, metadata)?;
    }
    local.drop_buffer(inode);
    Ok(Found::Deleted)
}

/// Deals with an inode of which most peers have no trace. If it was ever committed, it has been deleted and forgotten.
/// Returns `None` if the copy may not be put in quarantine.
fn set_forgotten_aside(
    local: &mut Local,
    inode: InodeId,
    once_committed: bool,
    target: Version,
) -> crate::Result<Option<Found>> {
    if once_committed {
        local.drop_buffer(inode);
        if !quarantine(local, inode)? {
            return Ok(None);
        }
    }
    Ok(Some(if once_committed || target != Version::ZERO { Found::Deleted } else { Found::InSync }))
}

/// Lets a store that has lost data vote on an inode that it has just repaired.
///
/// With four intact peers, this is the one forgetful server that a recovery allows for, and the recovery may need its
/// answer. With three, it may be one of several, so its copy must also have every prepared entry and promise that those
/// three have. Whatever the store has lost that a quorum relied on is then back, or superseded.
fn confirm(local: &mut Local, inode: InodeId, views: &[View]) -> crate::Result<()> {
    let witnesses = whole(views).count();
    if local.peering().votes_on(inode) || witnesses < WITNESSES_MIN {
        return Ok(());
    }
    let promised = local.copy(inode)?.replica_state.promised;
    for (_, view) in whole(views).filter(|_| witnesses < READ_QUORUM) {
        if view.replica_state.promised > promised || is_behind(local, inode, view.replica_state.last)? {
            return Ok(());
        }
    }
    local.confirm(inode);
    Ok(())
}
