//! Taking log entries: accepting them under a grant, applying them once committed, and promising a recovery.
//!
//! Every log entry is first buffered, and [`Core::take_buffered`] then takes all that can be taken. So one path
//! serves a log entry that arrives in order, one that arrives early, and one that repair has caught up with.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use sixfold_protocol::entry::{LogEntry, Redundancy, ReplicaState};
use sixfold_protocol::machine::LinkId;
use sixfold_protocol::message::{InodeReply, Promise};
use sixfold_protocol::validate::{METADATA_BYTES_MAX, STEP_MAX};
use sixfold_protocol::wire::{self, MESSAGE_BYTES_MAX};
use sixfold_protocol::{FRAGMENT, GrantId, InodeId, STRIPE, Version};
use sixfold_store::{Position, Replica, WalRecord};

use crate::buffered::Buffered;
use crate::core::{Core, Result};
use crate::quota::Limits;
use crate::room::frees_space;

/// A gap that has not closed by itself in this time needs repair.
const GAP_MAX: Duration = Duration::from_millis(50);
/// A log entry that nothing has followed for this long is dropped.
const BUFFERED_MAX: Duration = Duration::from_secs(4);
/// Bounds the size of a promise, and still covers all that the last few holders had in flight.
const BUFFERED_SHOWN_MAX: usize = 8;
/// Far more than an honest holder has in flight.
const PREPARED_MAX: usize = 32;
/// Prepared entries must fit in one promise, and in one recovery entry, which has all their data.
const PREPARED_BYTES_MAX: usize = MESSAGE_BYTES_MAX - 2 * METADATA_BYTES_MAX;
/// Each recovery entry supersedes the one before it. Honest recoveries would have to fail dozens of times to get
/// here.
const SUPERSEDED_BYTES_MAX: usize = 1 << 30;
/// A superseded entry counts as at least this large, which keeps the list short.
const SUPERSEDED_BYTES_MIN: usize = 256 << 10;
/// An honest holder waits for a promise before it asks for another, and has only a few log entries in flight.
const UNSYNCED_MAX: usize = 2 * PREPARED_MAX;

/// What an inode has logged and not yet synced, each with the reply that must wait for it.
pub(crate) type Unsynced = VecDeque<(Position, Option<(LinkId, InodeReply)>)>;

impl Core {
    pub(crate) fn handle_append(
        &mut self,
        link: LinkId,
        inode: InodeId,
        entry: Arc<LogEntry>,
        committed: Version,
    ) -> Result<()> {
        // Grants are easy to guess. Their holder would take the acknowledgement of this log entry for its own.
        if self.writer(inode, entry.members[self.id.slot()]).is_some_and(|holder| holder != link) {
            return Ok(());
        }
        self.count_unaccepted(inode, &entry, 1);
        self.buffer(inode, |buffered| {
            buffered.buffer(entry);
            buffered.note_committed(committed);
        })
    }

    pub(crate) fn handle_committed(&mut self, inode: InodeId, version: Version) -> Result<()> {
        self.buffer(inode, |buffered| buffered.note_committed(version))
    }

    /// Adds to what is buffered, takes what can be taken, and keeps the rest within its limit.
    fn buffer(&mut self, inode: InodeId, add: impl FnOnce(&mut Buffered)) -> Result<()> {
        let bytes = |core: &Self| core.buffered.get(&inode).map_or(0, Buffered::bytes);
        let before = bytes(self);
        add(self.buffered.entry(inode).or_insert_with(|| Buffered::new(self.now)));
        self.take_buffered(inode)?;
        self.newly_buffered_bytes += bytes(self).saturating_sub(before);
        if self.newly_buffered_bytes > self.limits.buffered_bytes / 4 {
            self.tick_buffered();
        }
        Ok(())
    }

    pub(crate) fn handle_request_promise(
        &mut self,
        link: LinkId,
        inode: InodeId,
        grant: GrantId,
        epoch: u64,
    ) -> Result<()> {
        let replica_state = self.replica_state(inode)?;
        let is_entitled = self.writer(inode, Some(grant)) == Some(link) && epoch > replica_state.promised;
        let is_backed_up = self.unsynced.get(&inode).is_some_and(|unsynced| unsynced.len() >= UNSYNCED_MAX);
        if !is_entitled || is_backed_up || replica_state.partial {
            return Ok(());
        }
        if replica_state == ReplicaState::default() && !self.admit_bare_promise(link, inode)? {
            return Ok(());
        }
        // One message must not use up the epochs. Going part of the way lets a recovery whose epoch comes from
        // another server's high promise succeed at a later try.
        let furthest = replica_state.promised.saturating_add(STEP_MAX);
        if epoch > furthest {
            return self.wal_synced(inode, WalRecord::Promise(furthest), None);
        }
        let Replica { metadata, prepared, .. } = self.store.replica(inode)?;
        let mut room = PREPARED_BYTES_MAX.checked_sub(wire::size(prepared));
        let fits = |entry: &&Arc<LogEntry>| {
            room = room.and_then(|room| room.checked_sub(wire::size(entry)));
            room.is_some()
        };
        let buffered = self.buffered.get(&inode).into_iter().flat_map(Buffered::uncommitted);
        let promise = Promise {
            boot: self.boot,
            committed: replica_state.committed,
            metadata: metadata.clone(),
            prepared: prepared.clone(),
            buffered: buffered.take(BUFFERED_SHOWN_MAX).take_while(fits).cloned().collect(),
        };
        self.wal_synced(
            inode,
            WalRecord::Promise(epoch),
            Some((link, InodeReply::Promised(grant, Box::new(promise)))),
        )
    }

    /// Whether a session may add a row for an inode that has no log entry. At the limit, one of its credential's
    /// earlier rows must have been tidied away or written to.
    fn admit_bare_promise(&mut self, link: LinkId, inode: InodeId) -> Result<bool> {
        let limit = self.limits.bare_promises;
        let earlier = &mut self.account(link).bare_promises;
        if earlier.len() >= limit
            && let Some(oldest) = earlier.pop_front()
        {
            let ReplicaState { last, promised, .. } = self.store.replica(oldest)?.replica_state;
            if last == Version::ZERO && promised > 0 {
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
    pub(crate) fn wal_synced(
        &mut self,
        inode: InodeId,
        record: WalRecord,
        reply: Option<(LinkId, InodeReply)>,
    ) -> Result<()> {
        self.store.log(inode, record)?;
        let position = self.store.position(inode).expect("what was logged a moment ago is not synced");
        self.unsynced.entry(inode).or_default().push_back((position, reply));
        Ok(())
    }

    /// Applies what is known to be committed, and accepts what builds on that.
    pub(crate) fn take_buffered(&mut self, inode: InodeId) -> Result<()> {
        let Some(mut buffered) = self.buffered.remove(&inode) else { return Ok(()) };
        loop {
            buffered.drop_through(self.store.replica(inode)?.replica_state.committed);
            if !(self.apply_committed(inode, &buffered)? || self.accept_next(inode, &mut buffered)?) {
                break;
            }
            buffered.since = self.now;
        }
        if !buffered.is_empty() {
            self.buffered.insert(inode, buffered);
        }
        Ok(())
    }

    /// Moves the committed version on by one step, if it can.
    fn apply_committed(&mut self, inode: InodeId, buffered: &Buffered) -> Result<bool> {
        let has_room = self.store.has_room() && !self.has_too_much_unsettled();
        let is_confirmed = self.peering.votes_on(inode);
        let replica = self.store.replica(inode)?;
        let before = replica.replica_state;
        let Some(oldest) = buffered.committed().next().filter(|_| !before.partial) else { return Ok(false) };
        let newest_held =
            buffered.committed().take(PREPARED_MAX).filter(|version| replica.holds(*version)).last();
        let record = match (newest_held, buffered.get(oldest)) {
            (Some(version), _) => WalRecord::Committed(version),
            (None, Some(entry)) if builds_on(entry, before, is_confirmed) && has_room => {
                self.stats.entries_learned += 1;
                WalRecord::Learn(entry.clone())
            }
            _ => return Ok(false),
        };
        self.store.log(inode, record)?;
        let after = self.store.replica(inode)?.replica_state;
        if after.last != before.last {
            self.note_caught_up(inode);
        }
        Ok(after.committed != before.committed)
    }

    /// Accepts one log entry, if there is one whose grant stands and that builds on what is here.
    fn accept_next(&mut self, inode: InodeId, buffered: &mut Buffered) -> Result<bool> {
        let (replica_state, replica) = (self.replica_state(inode)?, self.store.replica(inode)?);
        let full = replica.prepared.len() >= PREPARED_MAX;
        let (prepared, superseded) = (&replica.prepared, &replica.superseded);
        if buffered.uncommitted().next().is_none() {
            return Ok(false);
        }
        let prepared_bytes: usize = prepared.iter().map(|entry| recovery_entry_weight(entry)).sum();
        let superseded_bytes: usize =
            superseded.iter().map(|entry| entry.weight().max(SUPERSEDED_BYTES_MIN)).sum();
        let acceptable = |entry: &Arc<LogEntry>| {
            let fits = if entry.is_recovery_entry() {
                builds_on(entry, replica_state, !replica_state.partial)
                    && entry.version > replica_state.last
                    && superseded_bytes < SUPERSEDED_BYTES_MAX
            } else {
                let has_room = || prepared_bytes + recovery_entry_weight(entry) <= PREPARED_BYTES_MAX;
                entry.prev == replica_state.last && !replica_state.recovery_entry && !full && has_room()
            };
            let writer = self.writer(inode, entry.members[self.id.slot()])?;
            (fits && entry.version.epoch >= replica_state.promised && !replica_state.partial)
                .then(|| (writer, entry.clone()))
        };
        let Some((link, entry)) = buffered.uncommitted().find_map(acceptable) else { return Ok(false) };
        if self.has_too_much_unsettled() && !self.is_tidying(link, inode, &entry)? {
            return Ok(false);
        }
        if !self.store.has_room() {
            self.starved.insert(inode);
            return Ok(false);
        }
        buffered.remove(entry.version);
        self.count_unaccepted(inode, &entry, -1);
        self.stats.entries_accepted += 1;
        if frees_space(&entry) {
            self.expect_room();
        }
        let reply = InodeReply::Accepted(entry.version);
        self.wal_synced(inode, WalRecord::Accept(entry), Some((link, reply)))?;
        Ok(true)
    }

    /// Unsettled inodes stay in memory, and a writer can leave inodes that never settle.
    fn has_too_much_unsettled(&self) -> bool {
        self.store.unsettled_bytes() > self.limits.unsettled_bytes as u64
    }

    /// Whether a log entry comes from a server, and adds neither an unsettled inode nor anything to the metadata
    /// of one.
    fn is_tidying(&mut self, link: LinkId, inode: InodeId, entry: &LogEntry) -> Result<bool> {
        let by_server = self.sessions.get_mut(link).is_some_and(|session| session.hello.host.is_some());
        let Replica { metadata, prepared, .. } = self.store.replica(inode)?;
        let largest = prepared
            .iter()
            .map(|earlier| earlier.change.metadata.weight())
            .fold(metadata.weight(), usize::max);
        Ok(by_server && entry.change.metadata.weight() <= largest && self.store.is_unsettled(inode)?)
    }

    pub(crate) fn note_caught_up(&mut self, inode: InodeId) {
        if let Some(lock) = self.locks.get_mut(&inode) {
            lock.caught_up = true;
            self.touched.insert(inode);
        }
    }

    /// Asks for repair where news of a committed version has led nowhere, and bounds what is buffered.
    pub(crate) fn tick_buffered(&mut self) {
        self.newly_buffered_bytes = 0;
        let is_over = self.has_too_much_unsettled();
        if is_over && !self.was_over_unsettled {
            let limit = self.limits.unsettled_bytes;
            tracing::warn!(
                limit,
                "unsettled inodes take too much memory, so writes wait until some are settled"
            );
        }
        self.was_over_unsettled = is_over;
        let Limits { buffered_bytes, wanted_repairs, .. } = self.limits;
        let total: usize = self.buffered.values().map(Buffered::bytes).sum();
        let share = if total > buffered_bytes { buffered_bytes / self.buffered.len() } else { usize::MAX };
        let (now, backlog, locks) = (self.now, &mut self.backlog, &self.locks);
        self.buffered.retain(|&inode, buffered| {
            buffered.shrink_to(share);
            if buffered.committed().next().is_some() && now - buffered.since >= GAP_MAX {
                backlog.want_if_room(inode, locks.contains_key(&inode), wanted_repairs);
            }
            !buffered.is_empty() && (now - buffered.since < BUFFERED_MAX || backlog.is_repairing(inode))
        });
    }

    fn writer(&self, inode: InodeId, grant: Option<GrantId>) -> Option<LinkId> {
        self.locks.get(&inode)?.writer(grant?)
    }

    fn count_unaccepted(&mut self, inode: InodeId, entry: &LogEntry, change: isize) {
        if let Some(lock) = self.locks.get_mut(&inode) {
            lock.count_unaccepted(entry.members[self.id.slot()], change);
        }
    }
}

/// Whether a log entry can be applied to a copy's committed version. A recovery entry repeats all that has
/// happened since its `prev`, so any version from there on will do, but it may not leap towards the last epoch or
/// `seq`.
///
/// A store that has lost data may hold a version that was written to old folders, and is on another chain. So until
/// its copy `is_confirmed`, that must be exactly the log entry's `prev`.
fn builds_on(
    entry: &LogEntry,
    ReplicaState { committed, promised, .. }: ReplicaState,
    is_confirmed: bool,
) -> bool {
    if !entry.is_recovery_entry() {
        return entry.prev == committed;
    }
    let is_near = entry.prev.seq <= committed.seq && entry.version.epoch <= promised.saturating_add(STEP_MAX);
    (entry.prev == committed || is_confirmed && entry.prev < committed)
        && committed < entry.version
        && is_near
}

/// At least what a log entry adds to a promise, and to the recovery entry that would stand in for it.
fn recovery_entry_weight(entry: &LogEntry) -> usize {
    let redundancy = if let Redundancy::Neighbour(fragments) = &entry.redundancy {
        fragments.count() * FRAGMENT
    } else {
        0
    };
    // Metadata takes far less encoded than in memory, and the largest must be able to shrink.
    let metadata = entry.change.metadata.weight();
    entry.weight() - metadata
        + metadata.min(METADATA_BYTES_MAX)
        + (entry.change.runs.count() * STRIPE).saturating_sub(redundancy)
}
