//! Keeping aside the copies that healing would erase.
//!
//! A store that has gone back in time holds inodes that its peers have since deleted and forgotten. The only
//! evidence is that three intact peers lack them, and that evidence is wrong if those three have gone back
//! unnoticed themselves. So such a copy is put in **quarantine**: it counts for nothing, but stays on the disk.
//! Repair restores it if the peers turn out to have the inode after all, and so does a salvage.
//!
//! On an intact store such a copy shows as partial, since nobody has confirmed the deletion. But any number of stores can
//! go back in turn, and so many partial copies would leave too few servers to tell a client, or the next old store, that the
//! inode is gone. So a store that is known to have lost data **writes off** the copy: it stays on the disk just as long, but
//! shows as absent, and only a salvage restores it.
//!
//! Stores that went back in turn have each **forgotten** the same deleted inodes, and those copies would add up to a quorum. So
//! they are no evidence that an inode exists, and a salvage restores them only if it outlives the salvage without them.
//!
//! Any copy may be the last, so only an operator has it erased. The exception is what an old folder has forgotten on the word of
//! peers that have [outlived](crate::peering::Peering::has_outlived) it. That **expires** after a day, while all five peers are
//! there and intact and nothing is disputed. On a full disk four are enough, and it expires at once. Other copies are only
//! written off at that time.

use std::time::Duration;

use sixfold_protocol::entry::ReplicaState;
use sixfold_protocol::query::INSPECT_MAX;
use sixfold_protocol::salvage::Step;
use sixfold_protocol::{InodeId, Version, is_planted};
use sixfold_store::{Store, WalRecord};

use super::repair::{has_no_trace, has_prepared_deletion, is_forgotten};
use super::{Healer, Result};
use crate::node::Local;
use crate::peering::{Peering, WITNESSES_MIN};

/// A store that is not known to have lost data should hold no forgotten inode at all, but for the odd first log
/// entry that arrived late. Beyond this many in one run, the peers are more likely to be wrong than the store is,
/// so it keeps its copies.
const QUARANTINES_MAX: u64 = 1000;
/// How often quarantined copies are checked.
const QUARANTINE_POLL: Duration = Duration::from_secs(1);

/// Puts a copy in quarantine. Returns false if it has to stay as it is.
pub(super) fn quarantine(local: &mut Local, inode: InodeId) -> crate::Result<bool> {
    let replica = local.copy(inode)?;
    // A copy that has nothing but a deletion agrees with the peers, and a recovery may need its vote to commit that.
    let ReplicaState { committed, partial, .. } = replica.replica_state;
    let agrees = committed == Version::ZERO && !partial && has_prepared_deletion(replica);
    if has_no_trace(&replica.replica_state) || replica.quarantined.is_some() || replica.is_deleted() || agrees
    {
        return Ok(true);
    }
    let has_lost_data = local.peering().loss().is_some();
    let count = local.stats().quarantines + 1;
    if local.peering().salvage().is_some() || count > QUARANTINES_MAX && !has_lost_data {
        return Ok(false);
    }
    if count <= QUARANTINES_MAX || count.is_multiple_of(QUARANTINES_MAX) {
        tracing::warn!(%inode, count, "the peers have no trace of this inode; keeping its copy in quarantine");
    }
    let now = local.now();
    local.stats().quarantines = count;
    local.backlog().note_quarantine(now);
    local.restate(inode, if has_lost_data { WalRecord::Forget } else { WalRecord::Quarantine })?;
    if is_planted!("erase-without-a-quarantine") {
        local.restate(inode, WalRecord::Erase)?;
    }
    Ok(true)
}

pub(super) fn restore(local: &mut Local, inode: InodeId) -> crate::Result<()> {
    let is_preparing = local.peering().is_at(Step::Prepare) && !local.is_forgotten(inode)?;
    let copy = local.copy(inode)?;
    if copy.quarantined.is_some() && (is_preparing || !copy.is_written_off()) {
        tracing::info!(%inode, "restoring a copy from quarantine");
        local.restate(inode, WalRecord::Restore)?;
    }
    Ok(())
}

/// Why copies may leave the quarantine now.
#[derive(Clone, Copy, Default, PartialEq)]
struct Grounds {
    /// A salvage begins by restoring copies, and in its last step erases those that it has found no use for.
    salvage: Option<Step>,
    is_given_up: bool,
    has_expired: bool,
}

impl Grounds {
    fn of(local: &mut Local) -> Self {
        let now = local.now();
        let kept = local.backlog().quarantine_age(now);
        let is_over = kept >= local.store().options().quarantine && local.peering().are_all_peers_intact();
        let needs_room = local.store().space().free_bytes == 0 && local.peering().may_free_quarantine();
        Self {
            salvage: [Step::Prepare, Step::Run].into_iter().find(|step| local.peering().is_at(*step)),
            is_given_up: local.backlog().is_quarantine_given_up() && !local.peering().is_choosing(),
            has_expired: (is_over || needs_room)
                && local.peering().dispute().is_none()
                && local.peering().salvage().is_none(),
        }
    }
}

pub(crate) fn has_copies_that_expire(store: &Store, peering: &Peering) -> bool {
    let witnesses = peering.id().set().servers().filter(|peer| peering.has_outlived(*peer));
    store.stats().held.forgotten > 0 && witnesses.count() >= WITNESSES_MIN
}

/// What is to become of a copy now, if the peers still lack its inode.
fn due(local: &mut Local, inode: InodeId) -> crate::Result<Option<WalRecord>> {
    let grounds = Grounds::of(local);
    let expires = local.is_forgotten(inode)? && has_copies_that_expire(local.store(), local.peering());
    let copy = local.copy(inode)?;
    Ok(match copy.quarantined {
        Some(_) if grounds.is_given_up || grounds.has_expired && expires => Some(WalRecord::Erase),
        Some(_) if grounds.salvage == Some(Step::Run) && copy.is_written_off() => Some(WalRecord::Erase),
        Some(_) if grounds.has_expired && !copy.is_written_off() => Some(WalRecord::WriteOff),
        _ => None,
    })
}

/// Releases before disk format 11 kept second copies of inodes, which count as quarantine.
fn erase_asides(local: &mut Local) -> crate::Result<()> {
    let ids = Vec::from_iter(local.store().asides().keys().copied());
    ids.into_iter().try_for_each(|id| local.log(id, WalRecord::Erase))
}

impl Healer {
    pub(super) async fn end_quarantines_for_ever(self) {
        // Copies may wait for months, so they are not gone through again until something has changed.
        let mut idle_at = None;
        loop {
            let (grounds, held) = {
                let local = &mut self.local();
                (Grounds::of(local), local.store().stats().held)
            };
            if grounds.is_given_up && self.with_local(erase_asides).is_err() {
                return;
            }
            let state = Some((grounds, held.quarantined, held.forgotten));
            idle_at = idle_at.filter(|_| idle_at == state);
            if held.quarantined > 0 && grounds != Grounds::default() && idle_at.is_none() {
                let Ok(had_work) = self.end_quarantines().await else { return };
                idle_at = state.filter(|_| !had_work);
            }
            self.peers.sleep(QUARANTINE_POLL).await;
        }
    }

    /// Goes once through the quarantined copies. Returns whether any was due, or has yet to reach the index.
    async fn end_quarantines(&self) -> Result<bool> {
        let (mut next, mut idle) = (Some(0), 0);
        while let Some(from) = next {
            let read = self.local().store().quarantined_in_index(InodeId(from), INSPECT_MAX);
            let inodes = self.load(read).await?;
            let restores = self.local().peering().is_at(Step::Prepare);
            if restores {
                self.with_local(|local| inodes.iter().try_for_each(|&inode| restore(local, inode)))?;
            } else {
                idle += inodes.len() - self.end_due(&inodes).await?;
            }
            self.wait_until_all_is_synced(&inodes).await?;
            next = inodes.last().and_then(|last| last.0.checked_add(1));
        }
        Ok(self.local().store().stats().held.quarantined != idle as u64)
    }

    /// Returns how many of these copies were due.
    async fn end_due(&self, listed: &[InodeId]) -> Result<usize> {
        let mut inodes = Vec::new();
        for &inode in listed {
            inodes.extend(self.with_local(|local| due(local, inode))?.map(|_| inode));
        }
        let views = self.inspect(&inodes, |_| false).await;
        self.with_local(|local| {
            for (&inode, mut views) in inodes.iter().zip(views) {
                let Some(record) = due(local, inode)? else { continue };
                if matches!(record, WalRecord::Erase) && !Grounds::of(local).is_given_up {
                    views.retain(|(peer, _)| local.peering().has_outlived(*peer));
                }
                // A salvage may have too few voters to confirm what it has itself decided.
                let is_decided = local.peering().is_at(Step::Run) && local.copy(inode)?.is_written_off();
                if is_decided || is_forgotten(&views) {
                    local.log(inode, record)?;
                } else {
                    local.backlog().want(inode, false);
                }
            }
            if !inodes.is_empty() {
                tracing::info!(left = local.store().stats().held.quarantined, "clearing the quarantine");
            }
            Ok(inodes.len())
        })
    }
}
