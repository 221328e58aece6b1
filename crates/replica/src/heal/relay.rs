//! Repairing a copy through the inode's leader, when too few peers are in reach.
//!
//! A leader that reaches five servers reaches four that have the latest version. If the fifth is behind, writes wait for
//! it, and it may be cut off from some of those four. So the leader names the version, and passes the server's reads on.
//!
//! A writer is believed about what is committed in any case. But it is no witness to the state of the stores, so a relay
//! never confirms, restores, discards or deletes a copy.

use futures::FutureExt;
use futures::future::select;
use sixfold_protocol::machine::LinkId;
use sixfold_protocol::message::{Data, RelayOffer, Want};
use sixfold_protocol::validate::STEP_MAX;
use sixfold_protocol::{DATA_FRAGMENTS, InodeId, ServerId, Version};

use super::copy::Copier;
use super::repair::{Found, begin_repair, finish_repair, is_behind, learn_recovery_entry};
use super::{Healer, Result, RetryReason};
use crate::node::Local;

impl Healer {
    /// The offer to take up for an inode, if there is one and the peers in reach will not do.
    pub(super) fn relay_offer(&self, inode: InodeId) -> Option<(LinkId, RelayOffer)> {
        let offer = self.local().take_relay_offer(inode);
        offer.filter(|_| self.needs_relay())
    }

    fn needs_relay(&self) -> bool {
        let (down, local) = (self.peers.down(), self.local());
        let peering = local.peering();
        let sources =
            self.others().into_iter().filter(|peer| !down.contains(peer) && peering.is_source(*peer));
        sources.count() < DATA_FRAGMENTS
            && peering.votes()
            && peering.loss().is_none()
            && peering.salvage().is_none()
    }

    pub(super) async fn repair_by_relay(
        &self,
        inode: InodeId,
        link: LinkId,
        offer: RelayOffer,
    ) -> Result<Found> {
        let RelayOffer { grant: _, version: target, is_committed, metadata, sources } = offer;
        let is_source = |peer: &ServerId| sources[peer.slot()] && !self.local().peering().is_old(*peer);
        let sources = Vec::from_iter(self.others().into_iter().filter(is_source));
        if !self.with_local(|local| is_behind(local, inode, target))? {
            return Ok(Found::InSync);
        }
        if sources.len() < DATA_FRAGMENTS || !self.with_local(|local| may_follow(local, inode, target))? {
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
        let (reached, horizon) =
            Copier::new(self, inode, target, sources).through(link).all_that_differs().await?;
        self.with_local(|local| finish_repair(local, inode, (target, metadata), reached, horizon))?
            .then_some(Found::InSync)
            .ok_or(RetryReason::Moved)
    }

    /// A whole copy may be one of only five of the version that a recovery entry builds on, and must then stay whole. The
    /// leader has sent it the entry, which shows whether that is so.
    fn learn_buffered_recovery_entry(&self, inode: InodeId, version: Version) -> Result<bool> {
        if self.with_local(|local| Ok(local.copy(inode)?.replica_state.partial))? {
            return Ok(false);
        }
        let entry = self.local().buffer(inode).and_then(|buffer| buffer.get(version).cloned());
        let entry = entry.filter(|entry| entry.is_recovery_entry()).ok_or(RetryReason::TooFewSources)?;
        self.check_room()?;
        self.with_local(|local| learn_recovery_entry(local, inode, (*entry).clone()))
    }

    /// Reads exactly the version `at`. A relay is given up as soon as the peers will do again.
    pub(super) async fn read_through(
        &self,
        link: LinkId,
        inode: InodeId,
        source: ServerId,
        (at, want): (Version, Want),
    ) -> Option<Data> {
        let answer =
            self.needs_relay().then(|| self.local().ask_relay(link, inode, source, (at, want)))??;
        let timeout = self.peers.sleep(self.peers.grace_period()).map(|()| None);
        select(answer.map(|answer| answer.ok().flatten()), timeout).await.factor_first().0
    }
}

/// Whether a leader's word is enough to bring the copy to `target`. One offer must not use up the epochs or the sequence numbers.
fn may_follow(local: &mut Local, inode: InodeId, target: Version) -> crate::Result<bool> {
    let copy = local.copy(inode)?;
    let (committed, promised) = (copy.replica_state.committed, copy.replica_state.promised);
    let is_later =
        target > committed && target.seq > committed.seq || target == committed && target != Version::ZERO;
    let is_near = target.seq <= committed.seq.saturating_add(STEP_MAX)
        && target.epoch <= promised.saturating_add(STEP_MAX);
    Ok(is_later && is_near && copy.quarantined.is_none() && !copy.is_tombstone())
}
