//! Bringing this server's copy of one inode up to a version that will never be dropped.
//!
//! Repair takes no lock, so writers carry on. A pass of [`copy`](super::copy) therefore yields a blend:
//! the target version, except where later log entries have touched it. Those log entries have been buffered
//! here meanwhile, and learning them makes the blend whole, because a log entry only ever sets values.

use std::sync::Arc;
use std::time::Duration;

use sixfold_protocol::entry::{LogEntry, Redundancy, ReplicaState};
use sixfold_protocol::metadata::{Life, Metadata};
use sixfold_protocol::query::{Answer, Query, Salvage};
use sixfold_protocol::{
    DATA_FRAGMENTS, FORGETFUL_MAX, InodeId, READ_QUORUM, SET_SIZE, ServerId, Version, WRITE_QUORUM, code,
};
use sixfold_store::WalRecord;

use super::copy::Pass;
use super::{Healer, Result, RetryReason, View};
use crate::core::{self, Core};
use crate::peering::WITNESSES_MIN;

/// Passes before a repair gives other inodes a turn.
const PASSES_MAX: usize = 8;
const RETRY_AFTER: Duration = Duration::from_millis(100);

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

/// Whether too many of the others have no trace of an inode for it to be committed and not deleted.
pub(super) fn is_forgotten(views: &[View]) -> bool {
    views.iter().filter(|(_, view)| has_no_trace(&view.replica_state)).count() > LACKING_MAX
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

/// What the peers show of one inode.
struct Evidence {
    views: Vec<View>,
    is_forgotten: bool,
    is_salvage: bool,
}

impl Healer {
    /// Repairs an inode that has been claimed from the backlog.
    pub(super) async fn repair_wanted(self, inode: InodeId) {
        let result = match self.repair(inode).await {
            Ok(_) => self.repair_fragments(inode).await,
            Err(reason) => Err(reason),
        };
        if let Err(reason) = &result {
            tracing::debug!(%inode, %reason, "a repair must wait");
            self.client.sleep(RETRY_AFTER).await;
        }
        self.core.lock().backlog.unclaim(inode);
    }

    pub(super) async fn repair(&self, inode: InodeId) -> Result<Found> {
        for _ in 0..PASSES_MAX {
            match self.repair_once(inode).await {
                Err(RetryReason::Moved) => {}
                Ok(found) => {
                    let Core { backlog, store, .. } = &mut *self.core.lock();
                    backlog.note_whole(inode, store);
                    return Ok(found);
                }
                reason => return reason,
            }
        }
        Err(RetryReason::Moved)
    }

    async fn repair_once(&self, inode: InodeId) -> Result<Found> {
        // Read before the others are asked: what was committed here by now had reached five by now.
        let (ours, heard_of, salvage) = self.with_core(|core| {
            let heard_of =
                core.buffered.get(&inode).is_some_and(|buffered| buffered.committed().next().is_some());
            Ok((core.store.replica(inode)?.replica_state, heard_of, core.peering.salvage))
        })?;
        let evidence = if salvage == Some(Salvage::Run) {
            self.inspect_for_salvage(inode).await?
        } else {
            let views = self.inspect(&[inode], four_agree).await.concat();
            Evidence { is_forgotten: is_forgotten(&views), views, is_salvage: false }
        };
        if !self.core.lock().peering.may_heal() {
            return Err(RetryReason::TooFewSources);
        }
        let found = self.follow(inode, ours, heard_of, &evidence).await?;
        if !evidence.is_salvage {
            self.with_core(|core| core.confirm(inode, &evidence.views))?;
        }
        Ok(found)
    }

    /// Every copy counts, for the newest may be on a store that has lost others. Only an intact store's lack of
    /// an inode still means something: a committed inode can have missed one such store, but not two.
    async fn inspect_for_salvage(&self, inode: InodeId) -> Result<Evidence> {
        let answers = self.ask_each(&self.peers(), Query::Inspect(vec![inode])).await;
        let view = |(peer, answer)| match answer {
            Answer::Inspected(mut copies) => Some((peer, copies.pop()?)),
            _ => None,
        };
        let views: Vec<View> = answers.into_iter().filter_map(view).collect();
        if views.len() < SET_SIZE - 1 {
            return Err(RetryReason::TooFewSources);
        }
        self.with_core(|core| {
            let lacks =
                |(peer, view): &&View| core.peering.is_intact(*peer) && has_no_trace(&view.replica_state);
            let lacking = views.iter().filter(lacks).count();
            let lacks_too =
                core.peering.loss().is_none() && has_no_trace(&core.store.replica(inode)?.replica_state);
            let is_forgotten = lacking + usize::from(lacks_too) > SET_SIZE - WRITE_QUORUM;
            Ok(Evidence { views, is_forgotten, is_salvage: true })
        })
    }

    /// Brings the copy, which stood at `ours` before the peers were asked, to what they show.
    async fn follow(
        &self,
        inode: InodeId,
        ours: ReplicaState,
        heard_of: bool,
        evidence: &Evidence,
    ) -> Result<Found> {
        let Evidence { views, is_forgotten, is_salvage } = evidence;
        let (target, metadata) = decided_version(views, *is_salvage).ok_or(RetryReason::TooFewSources)?;
        // A partial copy is no version at all, so it cannot be the fifth.
        let committed = whole(views).any(|(_, view)| view.replica_state.committed == target);
        if metadata.life == Life::Gone {
            return self.with_core(|core| core.adopt_tombstone(inode, target, metadata, committed));
        }
        if *is_forgotten {
            let once_committed = ours.committed != Version::ZERO || ours.partial || heard_of;
            return self
                .with_core(|core| core.set_forgotten_aside(inode, once_committed, target))?
                .ok_or(RetryReason::Disputed);
        }
        if target != Version::ZERO {
            self.with_core(|core| core.restore(inode))?;
        }
        // What was committed on this store and is on none of three intact ones was written to other folders than
        // theirs.
        if !is_salvage && !may_be_committed(ours.committed, views.iter().map(|(_, view)| &view.replica_state))
        {
            return Err(RetryReason::Disputed);
        }
        if !self.with_core(|core| core.is_behind(inode, target))? {
            return Ok(Found::InSync);
        }
        self.core.lock().backlog.behind.insert(inode);
        let sources = whole(views).filter(|(_, view)| view.replica_state.last.seq >= target.seq);
        let sources: Vec<ServerId> = sources.map(|(server, _)| *server).collect();
        if !committed && self.learn_recovery_entry(inode, target, &sources).await? {
            return Ok(Found::InSync);
        }
        if sources.len() < DATA_FRAGMENTS && !is_salvage {
            return Err(RetryReason::TooFewSources);
        }
        if !self.with_core(|core| core.begin_repair(inode, target))? {
            return Ok(Found::InSync);
        }
        let horizon =
            Pass::new(self, inode, target, sources).salvaging(*is_salvage).all_that_differs().await?;
        self.with_core(|core| core.finish_repair(inode, target, metadata, horizon))?
            .then_some(Found::InSync)
            .ok_or(RetryReason::Moved)
    }

    /// Takes a recovery entry that is on four in one step, if this server has what it builds on. The
    /// server may then be one of the five that keep the last committed version, and must not become partial.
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
        self.with_core(|core| core.learn_recovery_entry(inode, entry))
    }

    /// Rebuilds the fragments of a whole copy that have failed their checksums.
    async fn repair_fragments(&self, inode: InodeId) -> Result<()> {
        let Some(damaged) = self.core.lock().backlog.damaged.get(&inode).cloned() else { return Ok(()) };
        let mut is_unrepairable = false;
        for stripes in damaged {
            let committed = self.with_core(|core| Ok(core.store.replica(inode)?.replica_state.committed))?;
            if committed != Version::ZERO {
                match Pass::new(self, inode, committed, self.peers()).repair_fragments(stripes.clone()).await
                {
                    Err(RetryReason::Unrepairable) => {
                        is_unrepairable = true;
                        continue;
                    }
                    repaired => repaired?,
                }
            }
            self.core.lock().backlog.note_fragments_repaired(inode, stripes);
        }
        self.core.lock().backlog.note_repairable(inode, !is_unrepairable);
        Ok(())
    }
}

/// The views of whole copies, and of no copy at all.
fn whole(views: &[View]) -> impl Iterator<Item = &View> + Clone {
    views.iter().filter(|(_, view)| !view.replica_state.partial)
}

/// Whether four whole copies end at one version. They can supply all that is decided, so the fifth is
/// not needed.
fn four_agree(views: &[View]) -> bool {
    let ends = || whole(views).map(|(_, view)| view.replica_state.last);
    ends().any(|end| ends().filter(|other| *other == end).count() >= READ_QUORUM)
}

/// The newest version that the others show to be final: a committed one, or a recovery entry on four of them.
fn decided_version(views: &[View], is_salvage: bool) -> Option<(Version, Metadata)> {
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

impl Core {
    fn is_behind(&mut self, inode: InodeId, target: Version) -> core::Result<bool> {
        let replica = self.store.replica(inode)?;
        let ReplicaState { committed, last, recovery_entry, partial, .. } = replica.replica_state;
        // A later recovery entry does all that the target did, and this may be a copy of it that is needed.
        let has_target = committed >= target || replica.holds(target) || recovery_entry && last > target;
        Ok(partial || !has_target)
    }

    /// Returns whether the copy has reached the recovery entry.
    fn learn_recovery_entry(&mut self, inode: InodeId, recovery_entry: LogEntry) -> core::Result<bool> {
        self.handle_committed(inode, recovery_entry.prev)?;
        let ReplicaState { committed, partial, .. } = self.store.replica(inode)?.replica_state;
        let may_be_on_another_chain = committed > recovery_entry.prev && !self.peering.votes_on(inode);
        if partial || committed < recovery_entry.prev || may_be_on_another_chain {
            return Ok(false);
        }
        if self.is_behind(inode, recovery_entry.version)? {
            self.stats.recovery_entries_learned += 1;
            self.wal_synced(inode, WalRecord::Learn(Arc::new(recovery_entry)), None)?;
            self.note_caught_up(inode);
            self.take_buffered(inode)?;
        }
        Ok(true)
    }

    /// Returns false, and keeps the copy, if it has caught up by itself meanwhile.
    fn begin_repair(&mut self, inode: InodeId, target: Version) -> core::Result<bool> {
        let behind = self.is_behind(inode, target)?;
        if behind {
            self.wal_synced(inode, WalRecord::Partial, None)?;
        }
        Ok(behind)
    }

    /// Makes a blend of versions from `target` to `horizon` whole, if the log entries between are buffered.
    fn finish_repair(
        &mut self,
        inode: InodeId,
        target: Version,
        mut metadata: Metadata,
        horizon: Version,
    ) -> core::Result<bool> {
        if horizon > target {
            let Some(entries) =
                self.buffered.get(&inode).and_then(|buffered| buffered.bridge(target, horizon))
            else {
                return Ok(false);
            };
            self.stats.repairs_bridged += 1;
            for entry in entries {
                metadata = entry.change.metadata.clone();
                self.store.log(inode, WalRecord::Learn(entry))?;
            }
        }
        self.stats.repaired_inodes += 1;
        self.make_whole(inode, horizon, metadata).map(|()| true)
    }

    fn make_whole(&mut self, inode: InodeId, version: Version, metadata: Metadata) -> core::Result<()> {
        self.wal_synced(inode, WalRecord::Whole(version, metadata), None)?;
        self.note_caught_up(inode);
        self.take_buffered(inode)
    }

    /// A server with nothing to delete needs no tombstone, unless that still lacks its fifth copy.
    fn adopt_tombstone(
        &mut self,
        inode: InodeId,
        version: Version,
        metadata: Metadata,
        committed: bool,
    ) -> core::Result<Found> {
        self.restore(inode)?;
        let ours = self.store.replica(inode)?.replica_state;
        let lacks = if committed {
            !has_no_trace(&ours) && (ours.partial || ours.committed < version)
        } else {
            self.is_behind(inode, version)?
        };
        if lacks {
            self.make_whole(inode, version, metadata)?;
        }
        self.buffered.remove(&inode);
        Ok(Found::Deleted)
    }

    /// Most servers have no trace of the inode. If it was ever committed, it has been deleted and forgotten.
    /// Returns `None` if the copy may not be put in quarantine.
    fn set_forgotten_aside(
        &mut self,
        inode: InodeId,
        once_committed: bool,
        target: Version,
    ) -> core::Result<Option<Found>> {
        if once_committed {
            self.buffered.remove(&inode);
            if !self.quarantine(inode)? {
                return Ok(None);
            }
        }
        Ok(Some(if once_committed || target != Version::ZERO { Found::Deleted } else { Found::InSync }))
    }

    /// Lets a store that has lost data vote on an inode that it has just repaired.
    ///
    /// With four intact peers it is the one forgetful server that a recovery allows for, and the recovery may need
    /// its answer. With three it may be one of several, so it must also have every prepared entry and promise that
    /// they have. Whatever it has lost that a quorum relied on is then back, or superseded.
    fn confirm(&mut self, inode: InodeId, views: &[View]) -> core::Result<()> {
        let witnesses = whole(views).count();
        if self.peering.votes_on(inode) || witnesses < WITNESSES_MIN {
            return Ok(());
        }
        let promised = self.store.replica(inode)?.replica_state.promised;
        for (_, view) in whole(views).filter(|_| witnesses < READ_QUORUM) {
            if view.replica_state.promised > promised || self.is_behind(inode, view.replica_state.last)? {
                return Ok(());
            }
        }
        if self.peering.confirm(inode, |other| self.locks.contains_key(&other)) {
            self.stats.confirmed_inodes += 1;
            self.note_caught_up(inode);
        }
        Ok(())
    }
}
