//! Repairing a copy through the inode's leader, when too few peers are in reach.
//!
//! A leader that reaches five servers reaches four that have the latest version. If the fifth is behind, writes wait for
//! it, and it may be cut off from some of those four. So the leader passes the server's questions on.
//!
//! The peers sign their answers, and the leader is believed in nothing. But it chooses whom the server hears, and when. So a
//! relay never confirms, restores, discards or deletes a copy.

use futures::FutureExt;
use futures::future::{join_all, select};
use sixfold_protocol::machine::LinkId;
use sixfold_protocol::metadata::Life;
use sixfold_protocol::relay::{Finding, Offer, Subject};
use sixfold_protocol::timing::REPAIR_RETRY_AFTER;
use sixfold_protocol::{DATA_FRAGMENTS, InodeId, ServerId, Version};

use super::copy::Copier;
use super::history::Route;
use super::repair::{
    Found, begin_repair, decided_version, finish_repair, is_behind, learn_recovery_entry, whole,
};
use super::{Healer, Result, RetryReason, View};
use crate::node::Local;

impl Healer {
    /// The offer to take up for an inode, if there is one that can be used and the peers in reach will not do.
    pub(super) fn relay_offer(&self, inode: InodeId) -> Option<(LinkId, Offer)> {
        let offer = self.local().take_relay_offer(inode);
        offer.filter(|(_, offer)| {
            let is_in_use = |local: &mut Local| {
                local.copy(inode).map(|copy| copy.quarantined.is_none() && !copy.is_deleted())
            };
            self.needs_relay(inode)
                && self.others().iter().filter(|peer| offer.sources[peer.slot()]).count() >= DATA_FRAGMENTS
                && self.with_local(is_in_use).unwrap_or(false)
        })
    }

    /// Ends once there is such an offer.
    pub(super) async fn await_relay_offer(&self, inode: InodeId) -> (LinkId, Offer) {
        loop {
            self.peers.sleep(REPAIR_RETRY_AFTER).await;
            if let Some(offer) = self.relay_offer(inode) {
                return offer;
            }
        }
    }

    /// Ends once `peer` is the laggard, and an offer shows that writes wait for this server and that four others are in sync.
    /// A salvage hears every peer out, since it takes what a silent one has for lost.
    pub(super) async fn await_better_sources(&self, inode: InodeId, peer: ServerId) {
        let does_without = |offer: Offer| {
            let others = self.others().into_iter().filter(|other| *other != peer);
            others.filter(|other| offer.sources[other.slot()]).count() >= DATA_FRAGMENTS
        };
        loop {
            self.peers.sleep(REPAIR_RETRY_AFTER).await;
            if self.peers.laggard() == Some(peer) {
                let local = self.local();
                if local.relay_offer(inode).is_some_and(does_without) && local.peering().salvage().is_none() {
                    return;
                }
            }
        }
    }

    /// The laggard does not count as a source, since its disk may hang. Nor does a peer that the leader finds behind.
    fn needs_relay(&self, inode: InodeId) -> bool {
        let (down, laggard, local) = (self.peers.down(), self.peers.laggard(), self.local());
        let peering = local.peering();
        let is_source = |peer| !down.contains(&peer) && Some(peer) != laggard && peering.is_source(peer);
        let sources =
            self.others().into_iter().filter(|&peer| is_source(peer) && !local.relay_leaves_out(inode, peer));
        sources.count() < DATA_FRAGMENTS
            && peering.votes()
            && peering.loss().is_none()
            && peering.salvage().is_none()
    }

    pub(super) async fn repair_by_relay(&self, inode: InodeId, link: LinkId, offer: Offer) -> Result<Found> {
        let views = self.inspect_through(link, inode, offer).await;
        let (target, metadata) = decided_version(&views, false).ok_or(RetryReason::TooFewSources)?;
        // Without its peers a server misses cuts, and would take no entry of a later era.
        self.with_local(|local| local.note_era(metadata.tag.era))?;
        let is_committed = whole(&views).any(|(_, view)| view.replica_state.committed == target);
        let sources = whole(&views).filter(|(_, view)| view.replica_state.last.seq >= target.seq);
        let sources = Vec::from_iter(sources.map(|(server, _)| *server));
        if sources.len() < DATA_FRAGMENTS || metadata.life == Life::Gone {
            return Err(RetryReason::TooFewSources);
        }
        if !self.with_local(|local| is_behind(local, inode, target))? {
            return Ok(Found::InSync);
        }
        if !self.with_local(|local| may_follow(local, inode, target))? {
            return Err(RetryReason::TooFewSources);
        }
        let now = self.now();
        self.local().backlog().note_behind(inode, now);
        if !is_committed && self.learn_buffered_recovery_entry(inode, target)? {
            return Ok(Found::InSync);
        }
        if !self.with_local(|local| begin_repair(local, inode, target))? {
            return Ok(Found::InSync);
        }
        self.copy_history(inode, &metadata, Route::Relay(link)).await?;
        let (reached, horizon) = Copier::new(self, inode, target, sources)
            .through(link)
            .committed(is_committed)
            .all_that_differs()
            .await?;
        self.with_local(|local| finish_repair(local, inode, (target, metadata), reached, horizon))?
            .then_some(Found::InSync)
            .ok_or(RetryReason::Moved)
    }

    /// Where the offered sources stand, as far as they vote on the inode.
    async fn inspect_through(&self, link: LinkId, inode: InodeId, offer: Offer) -> Vec<View> {
        let inspect = async |peer: ServerId| match self.ask_through(link, inode, peer, Subject::State).await?
        {
            Finding::State(view) if view.voter.is_some() && !self.local().peering().is_old(peer) => {
                Some((peer, *view))
            }
            _ => None,
        };
        let sources = self.others().into_iter().filter(|peer| offer.sources[peer.slot()]);
        join_all(sources.map(inspect)).await.into_iter().flatten().collect()
    }

    /// A whole copy may be one of only five of the version that a recovery entry builds on, and must then stay whole. The
    /// leader has sent it the entry, which shows whether that is so.
    fn learn_buffered_recovery_entry(&self, inode: InodeId, version: Version) -> Result<bool> {
        if self.with_local(|local| Ok(local.copy(inode)?.replica_state.partial))? {
            return Ok(false);
        }
        let entry = self.local().buffer(inode).and_then(|buffer| buffer.get(version).cloned());
        let entry = entry.filter(|entry| self.local().gate().may_learn(entry.change.metadata.tag.era));
        let entry = entry.filter(|entry| entry.is_recovery_entry()).ok_or(RetryReason::TooFewSources)?;
        self.check_room()?;
        self.with_local(|local| learn_recovery_entry(local, inode, (*entry).clone()))
    }

    /// A relay is given up as soon as the peers will do again.
    pub(super) async fn ask_through(
        &self,
        link: LinkId,
        inode: InodeId,
        source: ServerId,
        subject: Subject,
    ) -> Option<Finding> {
        let (question, answer) =
            self.needs_relay(inode).then(|| self.local().ask_relay(link, inode, source, subject))??;
        let timeout = self.peers.sleep(self.peers.grace_period()).map(|()| None);
        let signed = select(answer.map(|answer| answer.ok().flatten()), timeout).await.factor_first().0?;
        self.local().verify_relayed(link, inode, source, (&question, *signed))
    }
}

/// Whether the copy can be brought to `target` without discarding or restoring anything.
fn may_follow(local: &mut Local, inode: InodeId, target: Version) -> crate::Result<bool> {
    let copy = local.copy(inode)?;
    let committed = copy.replica_state.committed;
    let is_later =
        target > committed && target.seq > committed.seq || target == committed && target != Version::ZERO;
    Ok(is_later && copy.quarantined.is_none() && !copy.is_deleted())
}
