//! Bringing this server's copy of one inode up to a version that will never be dropped.
//!
//! Repair takes no lock, so writers carry on. A pass of [`copy`](super::copy) therefore yields a blend:
//! the target version, except where later records have touched it. Those records have been parked
//! here meanwhile, and learning them makes the blend whole, because a record only ever sets values.

use std::sync::Arc;
use std::time::Duration;

use sixfold_proto::head::{Head, Life};
use sixfold_proto::query::{Answer, Query, Salvage};
use sixfold_proto::record::{Record, Spare, Standing};
use sixfold_proto::{
    DATA_CELLS, FORGETFUL_MAX, InodeId, READ_QUORUM, SET_SIZE, ServerId, Stamp, WRITE_QUORUM, code,
};
use sixfold_store::Entry;

use super::copy::Pass;
use super::{Healer, Result, Setback, View};
use crate::core::{self, Core};
use crate::peering::WITNESSES_MIN;

/// Passes before a repair gives other inodes a turn.
const PASSES_MAX: usize = 8;
const RETRY_AFTER: Duration = Duration::from_millis(100);

/// Only this many servers can lack a saved inode: one that it missed, and one that lost its disk.
const LACKING_MAX: usize = SET_SIZE - WRITE_QUORUM + FORGETFUL_MAX;

#[derive(PartialEq)]
pub(super) enum Found {
    /// The copy has all that is decided.
    Level,
    /// The inode has been deleted.
    Deleted,
}

pub(super) fn has_no_trace(standing: &Standing) -> bool {
    standing.last == Stamp::ZERO && !standing.partial
}

/// Whether too many of the others have no trace of an inode for it to be saved and not deleted.
pub(super) fn is_forgotten(views: &[View]) -> bool {
    views.iter().filter(|(_, view)| has_no_trace(&view.standing)).count() > LACKING_MAX
}

/// Whether few enough of these copies lack a version for it to have been saved before they were read. A writer can
/// tell one server that a record is saved when it is not, and the others must not wait for ever to catch up with that.
pub(super) fn may_be_saved<'a>(stamp: Stamp, copies: impl IntoIterator<Item = &'a Standing>) -> bool {
    copies.into_iter().filter(|copy| !copy.partial && copy.last < stamp).count() <= LACKING_MAX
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
            Ok(_) => self.mend(inode).await,
            Err(setback) => Err(setback),
        };
        if let Err(setback) = &result {
            tracing::debug!(%inode, %setback, "a repair must wait");
            self.client.sleep(RETRY_AFTER).await;
        }
        self.core.lock().backlog.unclaim(inode);
    }

    pub(super) async fn repair(&self, inode: InodeId) -> Result<Found> {
        for _ in 0..PASSES_MAX {
            match self.repair_once(inode).await {
                Err(Setback::Moved) => {}
                Ok(found) => {
                    let Core { backlog, store, .. } = &mut *self.core.lock();
                    backlog.note_whole(inode, store);
                    return Ok(found);
                }
                setback => return setback,
            }
        }
        Err(Setback::Moved)
    }

    async fn repair_once(&self, inode: InodeId) -> Result<Found> {
        // Read before the others are asked: what was saved here by now had reached five by now.
        let (ours, heard_of, salvage) = self.with_core(|core| {
            let heard_of = core.parked.get(&inode).is_some_and(|parked| parked.saved().next().is_some());
            Ok((core.store.replica(inode)?.standing, heard_of, core.peering.salvage))
        })?;
        let evidence = if salvage == Some(Salvage::Run) {
            self.inspect_for_salvage(inode).await?
        } else {
            let views = self.inspect(&[inode], four_agree).await.concat();
            Evidence { is_forgotten: is_forgotten(&views), views, is_salvage: false }
        };
        if !self.core.lock().peering.may_heal() {
            return Err(Setback::TooFewSources);
        }
        let found = self.follow(inode, ours, heard_of, &evidence).await?;
        if !evidence.is_salvage {
            self.with_core(|core| core.confirm(inode, &evidence.views))?;
        }
        Ok(found)
    }

    /// Every copy counts, for the newest may be on a store that has lost others. Only an intact store's lack of
    /// an inode still means something: a saved inode can have missed one such store, but not two.
    async fn inspect_for_salvage(&self, inode: InodeId) -> Result<Evidence> {
        let answers = self.ask_each(&self.peers(), Query::Inspect(vec![inode])).await;
        let view = |(peer, answer)| match answer {
            Answer::Inspected(mut copies) => Some((peer, copies.pop()?)),
            _ => None,
        };
        let views: Vec<View> = answers.into_iter().filter_map(view).collect();
        if views.len() < SET_SIZE - 1 {
            return Err(Setback::TooFewSources);
        }
        self.with_core(|core| {
            let lacks = |(peer, view): &&View| core.peering.is_intact(*peer) && has_no_trace(&view.standing);
            let lacking = views.iter().filter(lacks).count();
            let lacks_too =
                core.peering.loss().is_none() && has_no_trace(&core.store.replica(inode)?.standing);
            let is_forgotten = lacking + usize::from(lacks_too) > SET_SIZE - WRITE_QUORUM;
            Ok(Evidence { views, is_forgotten, is_salvage: true })
        })
    }

    /// Brings the copy, which stood at `ours` before the peers were asked, to what they show.
    async fn follow(
        &self,
        inode: InodeId,
        ours: Standing,
        heard_of: bool,
        evidence: &Evidence,
    ) -> Result<Found> {
        let Evidence { views, is_forgotten, is_salvage } = evidence;
        let (target, head) = decided_version(views, *is_salvage).ok_or(Setback::TooFewSources)?;
        // A partial copy is no version at all, so it cannot be the fifth.
        let saved = whole(views).any(|(_, view)| view.standing.saved == target);
        if head.life == Life::Gone {
            return self.with_core(|core| core.adopt_tombstone(inode, target, head, saved));
        }
        if *is_forgotten {
            let once_saved = ours.saved != Stamp::ZERO || ours.partial || heard_of;
            return self
                .with_core(|core| core.set_forgotten_aside(inode, once_saved, target))?
                .ok_or(Setback::Disputed);
        }
        if target != Stamp::ZERO {
            self.with_core(|core| core.restore(inode))?;
        }
        // What was saved on this store and is on none of three intact ones was written to other folders than theirs.
        if !is_salvage && !may_be_saved(ours.saved, views.iter().map(|(_, view)| &view.standing)) {
            return Err(Setback::Disputed);
        }
        if !self.with_core(|core| core.is_behind(inode, target))? {
            return Ok(Found::Level);
        }
        self.core.lock().backlog.behind.insert(inode);
        let sources = whole(views).filter(|(_, view)| view.standing.last.seq >= target.seq);
        let sources: Vec<ServerId> = sources.map(|(server, _)| *server).collect();
        if !saved && self.learn_barrier(inode, target, &sources).await? {
            return Ok(Found::Level);
        }
        if sources.len() < DATA_CELLS && !is_salvage {
            return Err(Setback::TooFewSources);
        }
        if !self.with_core(|core| core.begin_repair(inode, target))? {
            return Ok(Found::Level);
        }
        let horizon =
            Pass::new(self, inode, target, sources).salvaging(*is_salvage).all_that_differs().await?;
        self.with_core(|core| core.finish_repair(inode, target, head, horizon))?
            .then_some(Found::Level)
            .ok_or(Setback::Moved)
    }

    /// Takes a barrier that is on four in one step, if this server has what it builds on. The
    /// server may then be one of the five that keep the last saved version, and must not become partial.
    async fn learn_barrier(&self, inode: InodeId, stamp: Stamp, holders: &[ServerId]) -> Result<bool> {
        let mut answers = self.ask_each(holders, Query::Barrier(inode)).await.into_iter();
        let barrier = answers.find_map(|(_, answer)| match answer {
            Answer::Barrier(record) if record.stamp == stamp => Some(record),
            _ => None,
        });
        let mut record = Arc::unwrap_or_clone(barrier.ok_or(Setback::Moved)?);
        let Spare::Whole(stripes) = &record.spare else { return Err(Setback::TooFewSources) };
        record.change.runs = code::encode(stripes, inode.cell_index(self.id.slot()));
        self.check_room()?;
        self.with_core(|core| core.learn_barrier(inode, record))
    }

    /// Rebuilds the cells of a whole copy that have failed their checksums.
    async fn mend(&self, inode: InodeId) -> Result<()> {
        let Some(damaged) = self.core.lock().backlog.damaged.get(&inode).cloned() else { return Ok(()) };
        let mut is_unrepairable = false;
        for stripes in damaged {
            let saved = self.with_core(|core| Ok(core.store.replica(inode)?.standing.saved))?;
            if saved != Stamp::ZERO {
                match Pass::new(self, inode, saved, self.peers()).mend(stripes.clone()).await {
                    Err(Setback::Unrepairable) => {
                        is_unrepairable = true;
                        continue;
                    }
                    mended => mended?,
                }
            }
            self.core.lock().backlog.note_mended(inode, stripes);
        }
        self.core.lock().backlog.note_repairable(inode, !is_unrepairable);
        Ok(())
    }
}

/// The views of whole copies, and of no copy at all.
fn whole(views: &[View]) -> impl Iterator<Item = &View> + Clone {
    views.iter().filter(|(_, view)| !view.standing.partial)
}

/// Whether four whole copies end at one stamp. They can supply all that is decided, so the fifth is
/// not needed.
fn four_agree(views: &[View]) -> bool {
    let ends = || whole(views).map(|(_, view)| view.standing.last);
    ends().any(|end| ends().filter(|other| *other == end).count() >= READ_QUORUM)
}

/// The newest version that the others show to be final: a saved one, or a barrier on four of them.
fn decided_version(views: &[View], is_salvage: bool) -> Option<(Stamp, Head)> {
    let whole = || whole(views).map(|(_, view)| view);
    let saved = whole().map(|view| (view.standing.saved, &view.head));
    // Deletion is final, and nobody will ever save a barrier that follows it.
    let tombstone = saved.clone().filter(|(_, head)| head.life == Life::Gone).max_by_key(|(stamp, _)| *stamp);
    let barriers = whole().filter_map(|view| Some((view.standing.last, view.barrier_head.as_ref()?)));
    let decided = barriers
        .clone()
        .filter(|(stamp, _)| barriers.clone().filter(|(other, _)| other == stamp).count() >= READ_QUORUM);
    let saved =
        saved.filter(|(stamp, _)| is_salvage || may_be_saved(*stamp, whole().map(|view| &view.standing)));
    let newest = saved.chain(decided).max_by_key(|(stamp, _)| *stamp);
    tombstone.or(newest).map(|(stamp, head)| (stamp, head.clone()))
}

impl Core {
    fn is_behind(&mut self, inode: InodeId, target: Stamp) -> core::Result<bool> {
        let replica = self.store.replica(inode)?;
        let Standing { saved, last, barrier, partial, .. } = replica.standing;
        // A later barrier does all that the target did, and this may be a copy of it that is needed.
        let has_target = saved >= target || replica.holds(target) || barrier && last > target;
        Ok(partial || !has_target)
    }

    /// Returns whether the copy has reached the barrier.
    fn learn_barrier(&mut self, inode: InodeId, barrier: Record) -> core::Result<bool> {
        self.handle_saved(inode, barrier.prev)?;
        let Standing { saved, partial, .. } = self.store.replica(inode)?.standing;
        let may_be_on_another_chain = saved > barrier.prev && !self.peering.votes_on(inode);
        if partial || saved < barrier.prev || may_be_on_another_chain {
            return Ok(false);
        }
        if self.is_behind(inode, barrier.stamp)? {
            self.stats.barriers_learned += 1;
            self.log_synced(inode, Entry::Learn(Arc::new(barrier)), None)?;
            self.note_caught_up(inode);
            self.take_parked(inode)?;
        }
        Ok(true)
    }

    /// Returns false, and keeps the copy, if it has caught up by itself meanwhile.
    fn begin_repair(&mut self, inode: InodeId, target: Stamp) -> core::Result<bool> {
        let behind = self.is_behind(inode, target)?;
        if behind {
            self.log_synced(inode, Entry::Partial, None)?;
        }
        Ok(behind)
    }

    /// Makes a blend of versions from `target` to `horizon` whole, if the records between are parked.
    fn finish_repair(
        &mut self,
        inode: InodeId,
        target: Stamp,
        mut head: Head,
        horizon: Stamp,
    ) -> core::Result<bool> {
        if horizon > target {
            let Some(records) = self.parked.get(&inode).and_then(|parked| parked.bridge(target, horizon))
            else {
                return Ok(false);
            };
            self.stats.repairs_bridged += 1;
            for record in records {
                head = record.change.head.clone();
                self.store.log(inode, Entry::Learn(record))?;
            }
        }
        self.stats.repaired_inodes += 1;
        self.make_whole(inode, horizon, head).map(|()| true)
    }

    fn make_whole(&mut self, inode: InodeId, stamp: Stamp, head: Head) -> core::Result<()> {
        self.log_synced(inode, Entry::Whole(stamp, head), None)?;
        self.note_caught_up(inode);
        self.take_parked(inode)
    }

    /// A server with nothing to delete needs no tombstone, unless that still lacks its fifth copy.
    fn adopt_tombstone(
        &mut self,
        inode: InodeId,
        stamp: Stamp,
        head: Head,
        saved: bool,
    ) -> core::Result<Found> {
        self.restore(inode)?;
        let ours = self.store.replica(inode)?.standing;
        let lacks = if saved {
            !has_no_trace(&ours) && (ours.partial || ours.saved < stamp)
        } else {
            self.is_behind(inode, stamp)?
        };
        if lacks {
            self.make_whole(inode, stamp, head)?;
        }
        self.parked.remove(&inode);
        Ok(Found::Deleted)
    }

    /// Most servers have no trace of the inode. If it was ever saved, it has been deleted and forgotten.
    /// Returns `None` if the copy may not be put in quarantine.
    fn set_forgotten_aside(
        &mut self,
        inode: InodeId,
        once_saved: bool,
        target: Stamp,
    ) -> core::Result<Option<Found>> {
        if once_saved {
            self.parked.remove(&inode);
            if !self.quarantine(inode)? {
                return Ok(None);
            }
        }
        Ok(Some(if once_saved || target != Stamp::ZERO { Found::Deleted } else { Found::Level }))
    }

    /// Lets a store that has lost data vote on an inode that it has just repaired.
    ///
    /// With four intact peers it is the one forgetful server that a takeover allows for, and the takeover may need
    /// its answer. With three it may be one of several, so it must also have every pending record and promise that
    /// they have. Whatever it has lost that a quorum relied on is then back, or superseded.
    fn confirm(&mut self, inode: InodeId, views: &[View]) -> core::Result<()> {
        let witnesses = whole(views).count();
        if self.peering.votes_on(inode) || witnesses < WITNESSES_MIN {
            return Ok(());
        }
        let promised = self.store.replica(inode)?.standing.promised;
        for (_, view) in whole(views).filter(|_| witnesses < READ_QUORUM) {
            if view.standing.promised > promised || self.is_behind(inode, view.standing.last)? {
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
