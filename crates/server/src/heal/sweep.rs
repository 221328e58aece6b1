//! Finding out what this server has missed, whether it was down, cut off, or given an old or empty disk.
//!
//! It compares a digest of each bucket of inodes with the other servers, lists the buckets that
//! differ, and repairs each inode on which somebody is ahead. When a sweep has finished, the server
//! has synced everything that was acknowledged before the sweep began.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, stream};
use sixfold_proto::query::{Answer, Query};
use sixfold_proto::record::Standing;
use sixfold_proto::{InodeId, ServerId, Stamp};

use super::backlog::REPAIRS_MAX;
use super::repair::Found;
use super::{Healer, Result, Setback};
use crate::sync_point::SyncPoint;

const SWEEP_EVERY: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(100);
/// What this server lacks of the acknowledged is on four others, so this many cannot all miss it.
const PEERS_MIN: usize = 3;
/// Inventories are asked for in pieces of about this many inodes.
const PIECE: usize = 2000;
/// How many polls a pending record may take to be saved or dropped. That outlasts a dead holder.
const SETTLE_POLLS: usize = 100;

impl Healer {
    pub(super) async fn sweep_for_ever(self) {
        loop {
            let number = {
                let backlog = &mut self.core.lock().backlog;
                backlog.begun += 1;
                backlog.begun
            };
            let result = self.sweep().await;
            self.core.lock().backlog.buckets_left = 0;
            let rest = match result {
                Ok(()) => {
                    self.core.lock().backlog.finished = number;
                    SWEEP_EVERY
                }
                Err(setback) => {
                    tracing::debug!(%setback, "a sweep did not finish");
                    5 * POLL
                }
            };
            for _ in 0..rest.div_duration_f32(POLL) as u32 {
                self.client.sleep(POLL).await;
                if self.core.lock().backlog.requested > number {
                    break;
                }
            }
        }
    }

    async fn sweep(&self) -> Result<()> {
        // A bucket that is equal at any moment needs no more. Those that differ only because a write
        // is on its way are mostly equal a moment later.
        let mut differing = self.compare(self.peers()).await?;
        if differing.values().any(|buckets| !buckets.is_empty()) {
            self.client.sleep(POLL).await;
            let again = self.compare(differing.keys().copied().collect()).await?;
            differing.retain(|peer, _| again.contains_key(peer));
            for (peer, buckets) in &mut differing {
                buckets.retain(|bucket| again[peer].contains(bucket));
            }
        }
        let mut buckets: Vec<u16> =
            differing.values().flatten().copied().collect::<BTreeSet<_>>().into_iter().collect();
        let (mut width, mut result) = (1, Ok(()));
        let repaired_before = self.core.lock().stats.repaired_inodes;
        while !buckets.is_empty() {
            let piece = buckets.split_off(buckets.len().saturating_sub(width));
            let (targets, listed) = self.targets(&piece, &differing).await?;
            width = if listed < PIECE { width * 2 } else { width.div_ceil(2) };
            let mut repairs = stream::iter(targets)
                .map(|(inode, target)| self.reach(inode, target))
                .buffer_unordered(REPAIRS_MAX);
            while let Some(repair) = repairs.next().await {
                // One inode that cannot be repaired must not keep the rest from it.
                result = result.and(repair);
                let core = &mut *self.core.lock();
                core.backlog.buckets_left =
                    if core.stats.repaired_inodes > repaired_before { buckets.len() } else { 0 };
            }
        }
        result?;
        // It has compared and repaired what was logged, and that is not yet what is on the disk.
        let point = SyncPoint::all(&self.core.lock().store);
        self.wait_until_synced(point).await
    }

    /// By peer, the buckets in which it differs from this server.
    async fn compare(&self, peers: Vec<ServerId>) -> Result<BTreeMap<ServerId, BTreeSet<u16>>> {
        let digests = self.core.lock().store.digests().to_vec();
        let mut differing = BTreeMap::new();
        for (peer, answer) in self.ask_each(&peers, Query::Compare(digests)).await {
            if let Answer::Buckets(buckets) = answer {
                differing.insert(peer, buckets.into_iter().collect());
            }
        }
        if differing.len() >= PEERS_MIN { Ok(differing) } else { Err(Setback::TooFewSources) }
    }

    /// The inodes of these buckets that need a look, each with the newest stamp that a peer has. `None`
    /// means that a peer lacks it altogether. Also says how long the longest inventory was.
    async fn targets(
        &self,
        buckets: &[u16],
        differing: &BTreeMap<ServerId, BTreeSet<u16>>,
    ) -> Result<(BTreeMap<InodeId, Option<Stamp>>, usize)> {
        let mut ours = BTreeMap::new();
        for &bucket in buckets {
            ours.extend(self.with_core(|core| core.store.inventory(bucket))?);
        }
        let peers: Vec<ServerId> = differing.keys().copied().collect();
        let answers = self.ask_each(&peers, Query::Inventory(buckets.to_vec())).await;
        let inventories: Vec<BTreeMap<_, _>> = answers
            .into_iter()
            .filter_map(|(_, answer)| {
                if let Answer::Inventory(list) = answer { Some(list.into_iter().collect()) } else { None }
            })
            .collect();
        if inventories.len() < PEERS_MIN {
            return Err(Setback::TooFewSources);
        }
        let mut targets: BTreeMap<InodeId, Option<Stamp>> = BTreeMap::new();
        for (&inode, theirs) in inventories.iter().flatten() {
            let lags = |ours: &Standing| ours.partial || ours.last != theirs.last && ours.saved < theirs.last;
            if ours.get(&inode).is_none_or(lags) {
                let target = targets.entry(inode).or_default();
                *target = Some(theirs.last).max(*target);
            }
        }
        // Perhaps it was deleted while this server was away. That one peer lacks it means nothing.
        for (&inode, ours) in &ours {
            if ours.partial || inventories.iter().filter(|theirs| !theirs.contains_key(&inode)).count() > 1 {
                targets.entry(inode).or_default();
            }
        }
        Ok((targets, inventories.iter().map(BTreeMap::len).max().unwrap_or(0)))
    }

    /// Repairs an inode until it has `target`, or something saved that supersedes it.
    async fn reach(&self, inode: InodeId, target: Option<Stamp>) -> Result<()> {
        let reached = || {
            self.with_core(|core| {
                let replica = core.store.replica(inode)?;
                let has = |target| replica.standing.saved >= target || replica.holds(target);
                Ok(!replica.standing.partial && target.is_none_or(has))
            })
        };
        if target.is_some() && reached()? {
            return Ok(());
        }
        for _ in 0..SETTLE_POLLS {
            while !self.core.lock().backlog.claim(inode) {
                self.client.sleep(POLL).await;
            }
            let found = self.repair(inode).await;
            self.core.lock().backlog.unclaim(inode);
            if found? == Found::Deleted || reached()? {
                return Ok(());
            }
            self.client.sleep(POLL).await;
        }
        Err(Setback::Moved)
    }
}
