//! Taking records: accepting them under a grant, applying them once saved, and promising a takeover.
//!
//! Every record is first parked, and [`Core::take_parked`] then takes all that can be taken. So one path
//! serves a record that arrives in order, one that arrives early, and one that repair has caught up with.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use sixfold_proto::machine::LinkId;
use sixfold_proto::message::{InodeReply, Promise};
use sixfold_proto::record::{Record, Spare, Standing};
use sixfold_proto::validate::{HEAD_BYTES_MAX, STEP_MAX};
use sixfold_proto::wire::{self, MESSAGE_BYTES_MAX};
use sixfold_proto::{CELL, GrantId, InodeId, STRIPE, Stamp};
use sixfold_store::{Entry, Position, Replica};

use crate::core::{Core, Result};
use crate::parked::Parked;
use crate::quota::Limits;
use crate::room::frees_space;

/// A gap that has not closed by itself in this time needs repair.
const GAP_MAX: Duration = Duration::from_millis(50);
/// A record that nothing has followed for this long is dropped.
const PARKED_MAX: Duration = Duration::from_secs(4);
/// Bounds the size of a promise, and still covers all that the last few holders had in flight.
const PARKED_SHOWN_MAX: usize = 8;
/// Far more than an honest holder has in flight.
const PENDING_MAX: usize = 32;
/// Pending records must fit in one promise, and in one barrier, which has all their data.
const PENDING_BYTES_MAX: usize = MESSAGE_BYTES_MAX - 2 * HEAD_BYTES_MAX;
/// Each barrier shelves the one before it. Honest takeovers would have to fail dozens of times to get here.
const SHELVED_BYTES_MAX: usize = 1 << 30;
/// A shelved record counts as at least this large, which keeps the list short.
const SHELVED_BYTES_MIN: usize = 256 << 10;
/// An honest holder waits for a promise before it asks for another, and has only a few records in flight.
const UNSYNCED_MAX: usize = 2 * PENDING_MAX;

/// What an inode has logged and not yet synced, each with the reply that must wait for it.
pub(crate) type Unsynced = VecDeque<(Position, Option<(LinkId, InodeReply)>)>;

impl Core {
    pub(crate) fn handle_append(
        &mut self,
        link: LinkId,
        inode: InodeId,
        record: Arc<Record>,
        saved: Stamp,
    ) -> Result<()> {
        // Grants are easy to guess. Their holder would take the acknowledgement of this record for its own.
        if self.writer(inode, record.members[self.id.slot()]).is_some_and(|holder| holder != link) {
            return Ok(());
        }
        self.count_unaccepted(inode, &record, 1);
        self.park(inode, |parked| {
            parked.park(record);
            parked.note_saved(saved);
        })
    }

    pub(crate) fn handle_saved(&mut self, inode: InodeId, stamp: Stamp) -> Result<()> {
        self.park(inode, |parked| parked.note_saved(stamp))
    }

    /// Adds to what is parked, takes what can be taken, and keeps the rest within its limit.
    fn park(&mut self, inode: InodeId, add: impl FnOnce(&mut Parked)) -> Result<()> {
        let bytes = |core: &Self| core.parked.get(&inode).map_or(0, Parked::bytes);
        let before = bytes(self);
        add(self.parked.entry(inode).or_insert_with(|| Parked::new(self.now)));
        self.take_parked(inode)?;
        self.newly_parked_bytes += bytes(self).saturating_sub(before);
        if self.newly_parked_bytes > self.limits.parked_bytes / 4 {
            self.tick_parked();
        }
        Ok(())
    }

    pub(crate) fn handle_prepare(
        &mut self,
        link: LinkId,
        inode: InodeId,
        grant: GrantId,
        epoch: u64,
    ) -> Result<()> {
        let standing = self.standing(inode)?;
        let is_entitled = self.writer(inode, Some(grant)) == Some(link) && epoch > standing.promised;
        let is_backed_up = self.unsynced.get(&inode).is_some_and(|unsynced| unsynced.len() >= UNSYNCED_MAX);
        if !is_entitled || is_backed_up || standing.partial {
            return Ok(());
        }
        if standing == Standing::default() && !self.admit_bare_promise(link, inode)? {
            return Ok(());
        }
        // One message must not use up the epochs. Going part of the way lets a takeover whose epoch comes from
        // another server's high promise succeed at a later try.
        let furthest = standing.promised.saturating_add(STEP_MAX);
        if epoch > furthest {
            return self.log_synced(inode, Entry::Promise(furthest), None);
        }
        let Replica { head, pending, .. } = self.store.replica(inode)?;
        let mut room = PENDING_BYTES_MAX.checked_sub(wire::size(pending));
        let fits = |record: &&Arc<Record>| {
            room = room.and_then(|room| room.checked_sub(wire::size(record)));
            room.is_some()
        };
        let parked = self.parked.get(&inode).into_iter().flat_map(Parked::unsaved);
        let promise = Promise {
            boot: self.boot,
            saved: standing.saved,
            head: head.clone(),
            pending: pending.clone(),
            parked: parked.take(PARKED_SHOWN_MAX).take_while(fits).cloned().collect(),
        };
        self.log_synced(
            inode,
            Entry::Promise(epoch),
            Some((link, InodeReply::Promised(grant, Box::new(promise)))),
        )
    }

    /// Whether a session may add a row for an inode that has no record. At the limit, one of its credential's
    /// earlier rows must have been tidied away or written to.
    fn admit_bare_promise(&mut self, link: LinkId, inode: InodeId) -> Result<bool> {
        let limit = self.limits.bare_promises;
        let earlier = &mut self.account(link).bare_promises;
        if earlier.len() >= limit
            && let Some(oldest) = earlier.pop_front()
        {
            let Standing { last, promised, .. } = self.store.replica(oldest)?.standing;
            if last == Stamp::ZERO && promised > 0 {
                self.account(link).bare_promises.push_back(oldest);
                return Ok(false);
            }
        }
        self.account(link).bare_promises.push_back(inode);
        Ok(true)
    }

    pub(crate) fn handle_synced(&mut self, inode: InodeId) {
        let Some(mut unsynced) = self.unsynced.remove(&inode) else { return };
        while let Some((_, reply)) =
            unsynced.pop_front_if(|(position, _)| self.store.is_synced(inode, *position))
        {
            reply.into_iter().for_each(|(link, reply)| self.reply_about(link, inode, reply));
        }
        if unsynced.is_empty() {
            self.touched.insert(inode);
        } else {
            self.unsynced.insert(inode, unsynced);
        }
    }

    /// Logs an entry that nobody may hear of until it is synced, and then sends `reply`.
    pub(crate) fn log_synced(
        &mut self,
        inode: InodeId,
        entry: Entry,
        reply: Option<(LinkId, InodeReply)>,
    ) -> Result<()> {
        self.store.log(inode, entry)?;
        let position = self.store.position(inode).expect("what was logged a moment ago is not synced");
        self.unsynced.entry(inode).or_default().push_back((position, reply));
        Ok(())
    }

    /// Applies what is known to be saved, and accepts what builds on that.
    pub(crate) fn take_parked(&mut self, inode: InodeId) -> Result<()> {
        let Some(mut parked) = self.parked.remove(&inode) else { return Ok(()) };
        loop {
            parked.drop_through(self.store.replica(inode)?.standing.saved);
            if !(self.apply_saved(inode, &parked)? || self.accept_next(inode, &mut parked)?) {
                break;
            }
            parked.since = self.now;
        }
        if !parked.is_empty() {
            self.parked.insert(inode, parked);
        }
        Ok(())
    }

    /// Moves the saved stamp on by one step, if it can.
    fn apply_saved(&mut self, inode: InodeId, parked: &Parked) -> Result<bool> {
        let has_room = self.store.has_room() && !self.has_too_much_unsettled();
        let is_confirmed = self.peering.votes_on(inode);
        let replica = self.store.replica(inode)?;
        let before = replica.standing;
        let Some(oldest) = parked.saved().next().filter(|_| !before.partial) else { return Ok(false) };
        let newest_held = parked.saved().take(PENDING_MAX).filter(|stamp| replica.holds(*stamp)).last();
        let entry = match (newest_held, parked.get(oldest)) {
            (Some(stamp), _) => Entry::Saved(stamp),
            (None, Some(record)) if builds_on(record, before, is_confirmed) && has_room => {
                self.stats.records_learned += 1;
                Entry::Learn(record.clone())
            }
            _ => return Ok(false),
        };
        self.store.log(inode, entry)?;
        let after = self.store.replica(inode)?.standing;
        if after.last != before.last {
            self.note_caught_up(inode);
        }
        Ok(after.saved != before.saved)
    }

    /// Accepts one record, if there is one whose grant stands and that builds on what is here.
    fn accept_next(&mut self, inode: InodeId, parked: &mut Parked) -> Result<bool> {
        let (standing, replica) = (self.standing(inode)?, self.store.replica(inode)?);
        let full = replica.pending.len() >= PENDING_MAX;
        let (pending, shelved) = (&replica.pending, &replica.shelved);
        if parked.unsaved().next().is_none() {
            return Ok(false);
        }
        let pending_bytes: usize = pending.iter().map(|record| barrier_weight(record)).sum();
        let shelved_bytes: usize = shelved.iter().map(|record| record.weight().max(SHELVED_BYTES_MIN)).sum();
        let acceptable = |record: &Arc<Record>| {
            let fits = if record.is_barrier() {
                builds_on(record, standing, !standing.partial)
                    && record.stamp > standing.last
                    && shelved_bytes < SHELVED_BYTES_MAX
            } else {
                let has_room = || pending_bytes + barrier_weight(record) <= PENDING_BYTES_MAX;
                record.prev == standing.last && !standing.barrier && !full && has_room()
            };
            let writer = self.writer(inode, record.members[self.id.slot()])?;
            (fits && record.stamp.epoch >= standing.promised && !standing.partial)
                .then(|| (writer, record.clone()))
        };
        let Some((link, record)) = parked.unsaved().find_map(acceptable) else { return Ok(false) };
        if self.has_too_much_unsettled() && !self.is_tidying(link, inode, &record)? {
            return Ok(false);
        }
        if !self.store.has_room() {
            self.starved.insert(inode);
            return Ok(false);
        }
        parked.remove(record.stamp);
        self.count_unaccepted(inode, &record, -1);
        self.stats.records_accepted += 1;
        if frees_space(&record) {
            self.expect_room();
        }
        let reply = InodeReply::Accepted(record.stamp);
        self.log_synced(inode, Entry::Accept(record), Some((link, reply)))?;
        Ok(true)
    }

    /// Unsettled inodes stay in memory, and a writer can leave inodes that never settle.
    fn has_too_much_unsettled(&self) -> bool {
        self.store.unsettled_bytes() > self.limits.unsettled_bytes as u64
    }

    /// Whether a record comes from a server, and adds neither an unsettled inode nor anything to the head of one.
    fn is_tidying(&mut self, link: LinkId, inode: InodeId, record: &Record) -> Result<bool> {
        let by_server = self.sessions.get_mut(link).is_some_and(|session| session.hello.host.is_some());
        let Replica { head, pending, .. } = self.store.replica(inode)?;
        let largest =
            pending.iter().map(|earlier| earlier.change.head.weight()).fold(head.weight(), usize::max);
        Ok(by_server && record.change.head.weight() <= largest && self.store.is_unsettled(inode)?)
    }

    pub(crate) fn note_caught_up(&mut self, inode: InodeId) {
        if let Some(lock) = self.locks.get_mut(&inode) {
            lock.caught_up = true;
            self.touched.insert(inode);
        }
    }

    /// Asks for repair where news of a saved stamp has led nowhere, and bounds what is parked.
    pub(crate) fn tick_parked(&mut self) {
        self.newly_parked_bytes = 0;
        let is_over = self.has_too_much_unsettled();
        if is_over && !self.was_over_unsettled {
            let limit = self.limits.unsettled_bytes;
            tracing::warn!(
                limit,
                "unsettled inodes take too much memory, so writes wait until some are settled"
            );
        }
        self.was_over_unsettled = is_over;
        let Limits { parked_bytes, wanted_repairs, .. } = self.limits;
        let total: usize = self.parked.values().map(Parked::bytes).sum();
        let share = if total > parked_bytes { parked_bytes / self.parked.len() } else { usize::MAX };
        let (now, backlog, locks) = (self.now, &mut self.backlog, &self.locks);
        self.parked.retain(|&inode, parked| {
            parked.shrink_to(share);
            if parked.saved().next().is_some() && now - parked.since >= GAP_MAX {
                backlog.want_if_room(inode, locks.contains_key(&inode), wanted_repairs);
            }
            !parked.is_empty() && (now - parked.since < PARKED_MAX || backlog.is_repairing(inode))
        });
    }

    fn writer(&self, inode: InodeId, grant: Option<GrantId>) -> Option<LinkId> {
        self.locks.get(&inode)?.writer(grant?)
    }

    fn count_unaccepted(&mut self, inode: InodeId, record: &Record, change: isize) {
        if let Some(lock) = self.locks.get_mut(&inode) {
            lock.count_unaccepted(record.members[self.id.slot()], change);
        }
    }
}

/// Whether a record can be applied to a copy's saved version. A barrier repeats all that has happened since
/// its `prev`, so any version from there on will do, but it may not leap towards the last epoch or `seq`.
///
/// A store that has lost data may hold a version that was written to old folders, and is on another chain. So until
/// its copy `is_confirmed`, that must be exactly the record's `prev`.
fn builds_on(record: &Record, Standing { saved, promised, .. }: Standing, is_confirmed: bool) -> bool {
    if !record.is_barrier() {
        return record.prev == saved;
    }
    let is_near = record.prev.seq <= saved.seq && record.stamp.epoch <= promised.saturating_add(STEP_MAX);
    (record.prev == saved || is_confirmed && record.prev < saved) && saved < record.stamp && is_near
}

/// At least what a record adds to a promise, and to the barrier that would stand in for it.
fn barrier_weight(record: &Record) -> usize {
    let spare = if let Spare::Neighbour(cells) = &record.spare { cells.count() * CELL } else { 0 };
    // A head takes far less encoded than in memory, and the largest must be able to shrink.
    let head = record.change.head.weight();
    record.weight() - head
        + head.min(HEAD_BYTES_MAX)
        + (record.change.runs.count() * STRIPE).saturating_sub(spare)
}
