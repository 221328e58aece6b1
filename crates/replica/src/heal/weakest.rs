//! Rebuilding the least protected stripes first.
//!
//! While a peer has lost a drive too, the stripes that both lack are down to four fragments. The peer lists what it owes from
//! its index alone, so they are all found long before the rebuild would have come to them.

use std::time::Duration;

use sixfold_protocol::ServerId;
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::timing::REPAIR_RETRY_AFTER;

use super::{Healer, Result};
use crate::node::Local;

/// The search pauses while so many of the inodes that it has found wait for repair.
const FOUND_MAX: usize = 4096;
/// The least time between two searches. It grows with the time that they take.
const REST_MIN: Duration = Duration::from_secs(2);

/// Whether the server is being rebuilt, in whole or in part, in a set whose servers have drives.
pub(super) fn is_rebuilding(local: &Local) -> bool {
    local.store().owes() || local.store().has_drives() && local.peering().loss().is_some()
}

impl Healer {
    pub(super) async fn find_weakest(self) {
        while is_rebuilding(&self.local()) {
            let began = self.now();
            for peer in self.others() {
                if self.find_owed_by(peer).await.is_err() {
                    return;
                }
            }
            self.peers.sleep(REST_MIN.max(self.now() - began)).await;
        }
        self.local().backlog().is_finding_weakest = false;
    }

    async fn find_owed_by(&self, peer: ServerId) -> Result<()> {
        let mut next = Some(Default::default());
        while let Some(cursor) = next.filter(|_| self.local().peering().may_heal())
            && let Some((_, Answer::Owed(theirs, cursor))) = self.ask(peer, Query::Owed(cursor)).await
        {
            next = cursor;
            if self.local().peering().loss().is_some() {
                let local = &mut self.local();
                for (inode, _) in theirs {
                    if local.is_unconfirmed(inode) {
                        local.backlog().note_weakest(inode);
                    }
                }
            } else if !theirs.is_empty() {
                let read = self.local().store().owed_among(theirs);
                for (inode, stripes) in self.load(read).await? {
                    let local = &mut self.local();
                    local.backlog().note_owed(inode, stripes);
                    local.backlog().note_weakest(inode);
                }
            }
            while self.local().backlog().count_weakest() >= FOUND_MAX {
                self.peers.sleep(REPAIR_RETRY_AFTER).await;
            }
        }
        Ok(())
    }
}
