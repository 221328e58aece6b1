//! Healing the versions that are kept for snapshots, and dropping those whose snapshots have been deleted.
//!
//! A whole copy keeps a version for each live era since its inode's birth. So a repair first brings the copy to each
//! version that it lacks, oldest first, and keeps that. Every step copies only what differs from the one before, so the
//! versions share here what they share on the peers.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use sixfold_protocol::id::Era;
use sixfold_protocol::machine::LinkId;
use sixfold_protocol::metadata::{Metadata, Tag};
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::relay::{Finding, Subject};
use sixfold_protocol::snapshot::{Frozen, agreed};
use sixfold_protocol::timing::GC_STAGGER;
use sixfold_protocol::{InodeId, READ_QUORUM, SET_SIZE, ServerId, Version, is_planted, unless_planted};
use sixfold_store::{Keep, WalRecord};

use super::copy::Copier;
use super::quarantine::restore;
use super::{Healer, Result, RetryReason};
use crate::invariants::is_allowed;
use crate::node::Local;

/// So many kept versions are looked at in one step, and the pause after one that has dropped any.
const SWEEP_BATCH: usize = 512;
const SWEEP_PAUSE: Duration = Duration::from_millis(20);

/// How a repair reaches its sources.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Route {
    Direct,
    /// Any one peer's word will do.
    Salvage,
    Relay(LinkId),
}

impl Healer {
    /// Gives the copy every kept version that goes with a later one, which has the metadata `target`. If that takes any copying,
    /// the copy is left partial.
    pub(super) async fn copy_history(&self, inode: InodeId, target: &Metadata, route: Route) -> Result<()> {
        let Tag { born, era: end, .. } = target.tag;
        // A copy that has been discarded, or comes from another folder, may have the versions of another chain.
        let is_trusted = self.with_local(|local| {
            Ok(local.copy(inode)?.replica_state.committed != Version::ZERO && !local.is_unconfirmed(inode))
        })? && route != Route::Salvage;
        let mut from = unless_planted!(
            if inode.is_counter() { end } else { born },
            "snapshot-repair-only-the-head",
            end
        );
        while let Some(era) = self.first_live(from..end) {
            let ours = self.with_local(|local| Ok(local.copy(inode)?.history.of(era).cloned()))?;
            if let Some(ours) = ours.as_ref().filter(|_| is_trusted) {
                from = ours.eras.end;
                continue;
            }
            let Some((keep, sources)) = self.find_kept(inode, era, end, route).await? else {
                from = era.next();
                continue;
            };
            from = keep.until;
            if ours.is_none_or(|ours| ours.version != keep.version) {
                self.copy_kept(keep, sources, route).await?;
            }
        }
        if is_trusted { Ok(()) } else { self.with_local(|local| drop_after(local, inode, end)) }
    }

    /// The same before a copy takes a tombstone, which ends any quarantine.
    pub(super) async fn copy_history_of_deleted(
        &self,
        inode: InodeId,
        last: &Metadata,
        route: Route,
    ) -> Result<()> {
        if self.first_live(last.tag.born..last.tag.era).is_none() {
            return Ok(());
        }
        self.with_local(|local| restore(local, inode))?;
        self.copy_history(inode, last, route).await
    }

    pub(super) fn is_retired(&self, inode: InodeId) -> bool {
        self.with_local(|local| local.copy(inode).map(|it| it.is_deleted() && !it.is_tombstone()))
            .unwrap_or(false)
    }

    fn first_live(&self, eras: Range<Era>) -> Option<Era> {
        let local = self.local();
        let known = local.store().ledger().eras();
        let undecided = eras.start.max(known.decided);
        let first = known.live.range(eras.start..).next().copied().unwrap_or(undecided);
        eras.contains(&first).then_some(first)
    }

    /// The version that the snapshot of an era has, and the peers that have it. There is none if too few ever will.
    async fn find_kept(
        &self,
        inode: InodeId,
        era: Era,
        end: Era,
        route: Route,
    ) -> Result<Option<(Keep, Vec<ServerId>)>> {
        let query = if route == Route::Salvage { Query::Kept } else { Query::Frozen };
        let ask = async |peer| match route {
            Route::Relay(link) => match self.ask_through(link, inode, peer, Subject::Frozen(era)).await? {
                Finding::Frozen(frozen) => Some((peer, *frozen)),
                _ => None,
            },
            _ => match self.ask(peer, query(inode, era)).await? {
                (_, Answer::Frozen(frozen)) => Some((peer, *frozen)),
                _ => None,
            },
        };
        let found = Vec::from_iter(join_all(self.others().into_iter().map(ask)).await.into_iter().flatten());
        let needed = if route == Route::Salvage { 1 } else { READ_QUORUM };
        // As with the head, three holders will do once two disks have been given up, if one has gone on from the version.
        let now = self.now();
        let lost_disks = if self.local().backlog().has_given_up_two_disks(now)
            && !is_planted!("snapshot-await-two-new-disks")
        {
            SET_SIZE - READ_QUORUM
        } else {
            0
        };
        let on_three = || agreed(&found, READ_QUORUM - 1).filter(|it| lost_disks > 0 && it.until.is_some());
        let is_new = usize::from(lost_disks > 0 && self.local().peering().loss().is_some());
        match agreed(&found, needed).or_else(on_three) {
            Some(it) if it.version == Version::ZERO => Ok(None),
            Some(it) => {
                let until = it.until.unwrap_or(end).clamp(era.next(), end);
                Ok(Some((Keep { inode, version: it.version, metadata: it.metadata, until }, it.holders)))
            }
            // A version that is beyond repair must not keep the inode itself from being repaired.
            None if route == Route::Salvage && found.len() == SET_SIZE - 1 => Ok(None),
            None if route != Route::Salvage
                && is_beyond_repair(&found, SET_SIZE - 1 + is_new - lost_disks) =>
            {
                Ok(None)
            }
            None => Err(RetryReason::TooFewSources),
        }
    }

    async fn copy_kept(&self, keep: Keep, sources: Vec<ServerId>, route: Route) -> Result<()> {
        let Keep { inode, version, .. } = keep;
        let is_here = self.with_local(|local| {
            drop_after(local, inode, keep.metadata.tag.era)?;
            if local.copy(inode)?.holds(version) {
                local.note_committed(inode, version)?;
            }
            let state = local.copy(inode)?.replica_state;
            let is_here = !state.partial && state.committed == version;
            if !is_here && local.copy(inode)?.history.of(keep.metadata.tag.era).is_none() {
                local.restate(inode, WalRecord::Partial)?;
            }
            Ok(is_here)
        })?;
        if !self.with_local(|local| Ok(local.copy(inode)?.history.of(keep.metadata.tag.era).is_none()))? {
            return Ok(());
        }
        if !is_here {
            Copier::new(self, inode, version, sources).frozen(route).all_that_differs().await?;
        }
        self.with_local(|local| {
            if local.store().ledger().eras().are_dead(&(keep.metadata.tag.era..keep.until)) {
                return Ok(Ok(()));
            }
            // A salvage may have written the copy off meanwhile.
            let record = WalRecord::Keep(Box::new(keep));
            if !is_allowed(&record, local.copy(inode)?) {
                return Ok(Err(RetryReason::Moved));
            }
            local.log(inode, record).map(Ok)
        })?
    }

    /// Rebuilds the damaged fragments that kept versions have among `stripes`.
    pub(super) async fn mend_history(&self, inode: InodeId, stripes: Range<u64>) -> Result<()> {
        let history = self.with_local(|local| Ok(local.copy(inode)?.history.clone()))?;
        let (mut mended, mut outcome) = (BTreeSet::new(), Ok(()));
        for kept in history.kept {
            let copier = Copier::new(self, inode, kept.version, self.others()).frozen(Route::Direct);
            match copier.mend_kept(stripes.clone(), &mut mended).await {
                Err(RetryReason::Unrepairable) => outcome = Err(RetryReason::Unrepairable),
                other => other?,
            }
        }
        outcome
    }

    pub(super) fn start_chores(&self, local: &mut Local) {
        while let Some(inode) = local.chores().unrecovered.pop_first() {
            local.chores().recovering.insert(inode);
            self.spawn(self.clone().recover_for_mount(inode));
        }
        if !local.chores().is_sweeping
            && !std::mem::replace(&mut local.chores().is_swept, true)
            && local.store().ledger().eras().decided > Era(0)
        {
            local.chores().is_sweeping = true;
            self.spawn(self.clone().sweep());
        }
    }

    /// All six have refused the mount's entry, so they take turns, and one is usually enough.
    async fn recover_for_mount(self, inode: InodeId) {
        let down = self.peers.down();
        let before_us = inode.group().homes().into_iter().take_while(|slot| *slot != self.id.slot());
        let turn = before_us.filter(|slot| !down.contains(&self.id.set().server(*slot))).count();
        self.peers.sleep(GC_STAGGER * turn as u32).await;
        let state = self.with_local(|local| Ok(local.copy(inode)?.replica_state));
        if state.is_ok_and(|state| state.promised > state.last.epoch) {
            self.collector.settle(inode).await;
        }
        self.local().chores().recovering.remove(&inode);
    }

    /// Each server drops dead versions by itself, with no log entry.
    async fn sweep(self) {
        let dead = Vec::from_iter(self.local().store().ledger().eras().dead());
        let swept = std::mem::replace(&mut self.local().chores().swept, dead.clone());
        for eras in dead.into_iter().filter(|eras| !swept.contains(eras)) {
            if self.sweep_eras(eras).await.is_err() {
                return;
            }
        }
        self.local().chores().is_sweeping = false;
    }

    async fn sweep_eras(&self, dead: Range<Era>) -> Result<()> {
        let lately = Vec::from_iter(self.local().store().lately_kept());
        for inodes in lately.chunks(SWEEP_BATCH) {
            self.drop_dead(inodes, &dead).await?;
        }
        let mut from = (dead.start.next(), InodeId(0));
        loop {
            let read = self.local().store().kept_in_index(from, dead.end, SWEEP_BATCH);
            let page = self.load(read).await?;
            let Some(last) = page.last() else { return Ok(()) };
            from = (last.until, InodeId(last.inode.0 + 1));
            let inodes =
                page.iter().filter(|keep| keep.metadata.tag.era >= dead.start).map(|keep| keep.inode);
            self.drop_dead(&Vec::from_iter(inodes), &dead).await?;
        }
    }

    /// Goes no faster than checkpoints take the versions, and may use the last of the disk's room.
    async fn drop_dead(&self, mut inodes: &[InodeId], dead: &Range<Era>) -> Result<()> {
        while !inodes.is_empty() {
            self.load_copies(inodes).await;
            self.with_local(|local| {
                while let Some((&inode, rest)) = inodes.split_first() {
                    let mut kept = local.copy(inode)?.history.kept.iter();
                    if kept.any(|kept| dead.start <= kept.eras.start && kept.eras.end <= dead.end) {
                        if !local.store().has_room_to_delete_snapshots() {
                            break;
                        }
                        local.expect_room();
                        if local.store().is_behind() {
                            break;
                        }
                        local.log(inode, WalRecord::Unkeep(dead.clone()))?;
                    }
                    inodes = rest;
                }
                Ok(())
            })?;
            self.peers.sleep(SWEEP_PAUSE).await;
        }
        Ok(())
    }
}

/// Whether so many peers will never have a version that it could not be decoded. Only so many `old_peers` have their disks.
fn is_beyond_repair(found: &[(ServerId, Frozen)], old_peers: usize) -> bool {
    let is_final = |(_, it): &&(_, Frozen)| !matches!(it, Frozen::Unsettled | Frozen::At { until: None, .. });
    let lacking = found.iter().filter(|(_, it)| matches!(it, Frozen::Dead | Frozen::Lost)).count();
    lacking > SET_SIZE - 1 - READ_QUORUM || found.iter().filter(is_final).count() >= old_peers
}

/// Drops the versions that the snapshots from an era on have.
fn drop_after(local: &mut Local, inode: InodeId, era: Era) -> crate::Result<()> {
    let first =
        local.copy(inode)?.history.kept.iter().find(|kept| kept.eras.end > era).map(|kept| kept.eras.start);
    first.map_or(Ok(()), |first| local.log(inode, WalRecord::Unkeep(first..Era(u32::MAX))))
}
