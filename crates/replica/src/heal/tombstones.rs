//! Erasing the tombstones of deleted inodes.
//!
//! A tombstone is erased only when all five peers have answered that they have the tombstone too, or no trace of
//! the inode. Until then a peer may hold a live copy, and needs the tombstone to learn of the deletion. So while a
//! peer is down this task does nothing at all, and the tombstones wait in the store's queue, on disk.

use std::time::Duration;

use sixfold_protocol::metadata::Life;
use sixfold_protocol::query::INSPECT_MAX;
use sixfold_protocol::{FORGETFUL_MAX, InodeId, SET_SIZE, Version, unless_planted};
use sixfold_store::WalRecord;

use super::repair::has_no_trace;
use super::{Healer, Result, View};

/// How many tombstones are in memory at once.
const BATCH: usize = 32 * INSPECT_MAX;
/// The pause after each batch of tombstones, which leaves the servers time for their clients.
const TOMBSTONE_PAUSE: Duration = Duration::from_millis(100);
/// The pause if none of them could be erased, as when a peer is still catching up.
const TOMBSTONE_LONG_PAUSE: Duration = Duration::from_secs(2);
/// How often to check whether there are tombstones, and whether all peers are back.
const TOMBSTONE_POLL: Duration = Duration::from_millis(500);

impl Healer {
    pub(super) async fn erase_tombstones_for_ever(self) {
        while self.erase_oldest_tombstones().await.is_ok() {
            self.peers.sleep(TOMBSTONE_POLL).await;
        }
    }

    async fn await_every_peer(&self) {
        while self
            .peers
            .down()
            .iter()
            .any(|&down| unless_planted!(down != self.id, "ask-about-tombstones-while-a-peer-is-down", false))
        {
            self.peers.sleep(TOMBSTONE_POLL).await;
        }
    }

    async fn erase_oldest_tombstones(&self) -> Result<()> {
        self.await_every_peer().await;
        let oldest = self.local().store().oldest_tombstones(BATCH);
        let mut batch = self.load(oldest).await?;
        if batch.inodes.is_empty() {
            return Ok(());
        }
        // A slow peer has no trace of an inode whose first log entry is still on its way. If the tombstones went
        // now, that peer would be left with a stale copy, which repair could tell only by the others' lack.
        self.peers.sleep(self.peers.grace_period()).await;
        for piece in std::mem::take(&mut batch.inodes).chunks(INSPECT_MAX) {
            self.await_every_peer().await;
            let kept = self.erase_where_peers_agree(piece).await?;
            self.peers
                .sleep(if kept.len() < piece.len() { TOMBSTONE_PAUSE } else { TOMBSTONE_LONG_PAUSE })
                .await;
            batch.inodes.extend(kept);
        }
        self.local().requeue_tombstones(batch);
        Ok(())
    }

    /// Returns the tombstones that have to stay.
    async fn erase_where_peers_agree(&self, inodes: &[InodeId]) -> Result<Vec<InodeId>> {
        let views = self.inspect(inodes, |_| false).await;
        self.load_copies(inodes).await;
        self.with_local(|local| {
            let mut kept = Vec::new();
            local.stats().gc_inspections += inodes.len() as u64;
            for (&inode, views) in inodes.iter().zip(views) {
                if !local.copy(inode)?.is_tombstone() {
                    continue;
                }
                if no_peer_needs_it(&views) && local.store().has_room() {
                    local.log(inode, WalRecord::Erase)?;
                } else {
                    kept.push(inode);
                }
            }
            Ok(kept)
        })
    }
}

/// A peer that is rebuilding proves nothing by its lack of the inode, but it has no copy that needs the tombstone, and
/// its rebuild may never end. If its old folder is put back, the other peers' lack shows that copy to be stale. That
/// argument holds for only one such peer.
fn no_peer_needs_it(views: &[View]) -> bool {
    let knows = |(_, view): &&View| {
        view.metadata.life == Life::Gone && !view.has_history || has_no_trace(&view.replica_state)
    };
    let is_empty = |(_, view): &View| view.replica_state.last == Version::ZERO;
    let others: Vec<_> = views.iter().filter(|view| !knows(view)).collect();
    views.len() == SET_SIZE - 1 && others.len() <= FORGETFUL_MAX && others.into_iter().all(is_empty)
}
