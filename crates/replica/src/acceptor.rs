//! The way of a log entry through a server, from its arrival to its acknowledgement.
//!
//! 1. [`Acceptor::append`] checks who sent the entry. Nearly every entry follows the last one, and is accepted at once.
//! 2. Any other goes in its inode's [`Buffer`]. [`Acceptor::take_buffered`] applies what is known to be committed, and
//!    accepts each entry that the same [`rules`] then allow.
//! 3. [`Acceptor::log_before_reply`] appends the entry to the write-ahead log, and holds its acknowledgement back.
//! 4. [`Acceptor::acknowledge_synced`] sends the acknowledgement once the store has synced the entry.
//!
//! The acceptor guarantees that it accepts an entry only under a grant that its sender holds, and never from an epoch
//! before its promise. No acknowledgement or promise leaves before it would survive a power cut.

mod buffer;
mod rules;

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use sixfold_protocol::access::CredentialPrefix;
use sixfold_protocol::entry::{LogEntry, ReplicaState};
use sixfold_protocol::hash::HashMap;
use sixfold_protocol::machine::LinkId;
use sixfold_protocol::message::{InodeReply, Promise};
use sixfold_protocol::timing::BUFFERED_MAX;
use sixfold_protocol::validate::STEP_MAX;
use sixfold_protocol::{GrantId, InodeId, Instant, OpId, Version, unless_planted};
use sixfold_store::{Position, Replica, Store, WalRecord};

pub(crate) use self::buffer::Buffer;
use self::rules::{Obstacle, PREPARED_MAX};
use crate::context::Context;
use crate::heal::{Backlog, Chores};
use crate::locks::LockTable;
use crate::room::frees_space;
use crate::stalls::{Stalls, Wait, is_slow};
use crate::told::Told;
use crate::{Limits, Result, invariants};

/// An honest holder waits for a promise before it asks for another, and has only a few log entries in flight.
const UNSYNCED_MAX: usize = 2 * PREPARED_MAX;
/// A gap in the log that has not closed by itself in this time needs repair.
const LOG_GAP_MAX: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct Acceptor {
    limits: Limits,
    buffers: BTreeMap<InodeId, Buffer>,
    /// How much the buffers have grown since they were last trimmed.
    newly_buffered_bytes: usize,
    /// Inodes with a log entry that the store had no room for.
    starved: BTreeSet<InodeId>,
    /// By inode, the WAL records that are not synced yet, oldest first.
    unsynced: HashMap<InodeId, VecDeque<Unsynced>>,
    /// By credential, the inodes that had no log entry when they were promised, oldest first.
    bare_promises: HashMap<CredentialPrefix, VecDeque<InodeId>>,
    has_warned_of_unsettled: bool,
    pub chores: Chores,
}

struct Unsynced {
    position: Position,
    reply: Option<(LinkId, InodeReply)>,
    /// One that clients may borrow once the record is synced.
    receipt: Option<OpId>,
    /// When the record was logged, until its wait has been reported as a stall.
    since: Option<Instant>,
}

/// A buffered entry whose grant still stands: the grant's holder, the entry, and what the entry still waits for.
type Candidate = (LinkId, Arc<LogEntry>, Option<Obstacle>);

impl Acceptor {
    pub(crate) fn new(limits: Limits) -> Self {
        Self { limits, ..Self::default() }
    }

    /// Takes a log entry, and with it the news that an earlier version is `committed`.
    pub(crate) fn append(
        &mut self,
        cx: &mut Context,
        locks: &mut LockTable,
        link: LinkId,
        inode: InodeId,
        mut entry: Arc<LogEntry>,
        committed: Version,
    ) -> Result<()> {
        // Grants are easy to guess, also before they are issued. Whoever holds this one, now or later, would take the
        // entry's acknowledgement for that of its own. So an entry keeps its grant only if its sender holds that grant.
        let grant = grant_of(cx, &entry);
        if unless_planted!(
            locks.writer(inode, grant) == Some(link),
            "accept-log-entries-under-anothers-grant",
            true
        ) {
            if self.commit_at_once(cx, locks, inode, committed)?
                && !entry.is_recovery_entry()
                && self.obstacle(cx, link, inode, &entry)?.is_none()
            {
                return self.accept(cx, link, inode, entry);
            }
            locks.count_unaccepted(inode, grant, 1);
        } else {
            Arc::make_mut(&mut entry).members[cx.peering.id().slot()] = None;
        }
        self.receive(cx, locks, inode, Some(entry), committed)
    }

    /// Buffers the news that a version is `committed`, and any entry that came with it. Then takes what can be taken.
    pub(crate) fn receive(
        &mut self,
        cx: &mut Context,
        locks: &mut LockTable,
        inode: InodeId,
        entry: Option<Arc<LogEntry>>,
        committed: Version,
    ) -> Result<()> {
        if entry.is_none() && self.commit_at_once(cx, locks, inode, committed)? {
            return Ok(());
        }
        let before = self.buffer(inode).map_or(0, Buffer::bytes);
        let buffer = self.buffers.entry(inode).or_insert_with(|| Buffer::new(cx.now));
        entry.into_iter().for_each(|entry| buffer.insert(entry, cx.now));
        buffer.note_committed(committed);
        self.take_buffered(cx, locks, inode)?;
        self.newly_buffered_bytes += self.buffer(inode).map_or(0, Buffer::bytes).saturating_sub(before);
        Ok(())
    }

    /// Brings the copy to a `committed` version that it holds, unless something is buffered that may have to go first.
    /// Returns whether the news needs nothing more.
    fn commit_at_once(
        &self,
        cx: &mut Context,
        locks: &mut LockTable,
        inode: InodeId,
        committed: Version,
    ) -> Result<bool> {
        if self.buffers.contains_key(&inode) {
            return Ok(false);
        }
        let copy = cx.store.replica(inode)?;
        let ReplicaState { committed: reached, partial, .. } = copy.replica_state;
        Ok(committed <= reached
            || !partial
                && copy.holds(committed)
                && log_commit(cx, locks, inode, WalRecord::Committed(committed))?)
    }

    /// Applies what is known to be committed, and accepts what builds on that, until neither gets further.
    pub(crate) fn take_buffered(
        &mut self,
        cx: &mut Context,
        locks: &mut LockTable,
        inode: InodeId,
    ) -> Result<()> {
        let Some(mut buffer) = self.buffers.remove(&inode) else { return Ok(()) };
        loop {
            buffer.drop_through(cx.store.replica(inode)?.replica_state.committed);
            if !(self.apply_committed(cx, locks, inode, &buffer)?
                || self.accept_next(cx, locks, inode, &mut buffer)?)
            {
                break;
            }
            buffer.note_progress(cx.now);
        }
        if !buffer.is_empty() {
            self.buffers.insert(inode, buffer);
        }
        Ok(())
    }

    /// Looks at every buffer again, because the era that the server accepts has changed.
    pub(crate) fn take_all_buffered(&mut self, cx: &mut Context, locks: &mut LockTable) -> Result<()> {
        let inodes = Vec::from_iter(self.buffers.keys().copied());
        inodes.into_iter().try_for_each(|inode| self.take_buffered(cx, locks, inode))
    }

    /// Moves the committed version on by one step, if it can: to an entry that is prepared here, or else to one that is
    /// buffered or [adopted](rules::adopted_entry). A committed entry needs no grant, and nobody waits for it to be synced.
    fn apply_committed(
        &self,
        cx: &mut Context,
        locks: &mut LockTable,
        inode: InodeId,
        buffer: &Buffer,
    ) -> Result<bool> {
        let has_room = cx.store.has_room() && !self.has_too_much_unsettled(cx.store);
        let is_confirmed = cx.peering.votes_on(inode);
        let copy = cx.store.replica(inode)?;
        let before = copy.replica_state;
        let Some(oldest) = buffer.committed().next().filter(|_| !before.partial) else { return Ok(false) };
        let newest_held = buffer.committed().take(PREPARED_MAX).filter(|version| copy.holds(*version)).last();
        let learnable = || {
            let adopted = buffer.committed().take(PREPARED_MAX).filter(|_| is_confirmed);
            let adopted = adopted.filter_map(|version| rules::adopted_entry(copy, version)).take(1);
            let buffered =
                buffer.get(oldest).filter(|entry| cx.gate.may_learn(entry.change.metadata.tag.era));
            let mut entries = buffered.cloned().into_iter().chain(adopted);
            entries.find(|entry| rules::builds_on(entry, before, is_confirmed))
        };
        let record = if let Some(version) = newest_held {
            WalRecord::Committed(version)
        } else if let Some(entry) = has_room.then(learnable).flatten()
            && cx.store.has_room_to_follow(entry.change.runs.count())
        {
            cx.stats.entries_learned += 1;
            WalRecord::Learn(entry)
        } else {
            return Ok(false);
        };
        log_commit(cx, locks, inode, record)
    }

    /// Accepts one log entry, if there is one whose grant still stands and that may be prepared now.
    fn accept_next(
        &mut self,
        cx: &mut Context,
        locks: &mut LockTable,
        inode: InodeId,
        buffer: &mut Buffer,
    ) -> Result<bool> {
        let Some((link, entry, obstacle)) = self.next_entry(cx, locks, inode, buffer)? else {
            return Ok(false);
        };
        if obstacle == Some(Obstacle::NoRoom) {
            self.starved.insert(inode);
        }
        if obstacle.is_some_and(|obstacle| obstacle != Obstacle::EraEnded) {
            return Ok(false);
        }
        buffer.remove(entry.version);
        locks.count_unaccepted(inode, grant_of(cx, &entry), -1);
        if obstacle.is_none() {
            return self.accept(cx, link, inode, entry).map(|()| true);
        }
        cx.stats.entries_cut_off += 1;
        cx.outbox.reply_about(link, inode, InodeReply::EraEnded(entry.version));
        if entry.is_recovery_entry() {
            self.chores.want_recovery(inode);
        }
        Ok(true)
    }

    fn accept(&mut self, cx: &mut Context, link: LinkId, inode: InodeId, entry: Arc<LogEntry>) -> Result<()> {
        cx.stats.entries_accepted += 1;
        if frees_space(&entry) {
            cx.room.expect(cx.now);
        }
        // The count of batches is filled in once the entry is synced.
        let reply = InodeReply::Accepted(entry.version, 0, None);
        let answer = unless_planted!(Some((link, reply)), "answer-before-the-sync", {
            cx.outbox.reply_about(link, inode, reply);
            None
        });
        let answer = unless_planted!(
            answer,
            "accept-log-entries-without-a-grant",
            answer.filter(|_| link != LinkId(u64::MAX))
        );
        self.log_before_reply(cx, inode, WalRecord::Accept(entry), answer)?;
        Ok(())
    }

    /// What an entry whose grant stands would have to wait for.
    fn obstacle(
        &self,
        cx: &mut Context,
        link: LinkId,
        inode: InodeId,
        entry: &LogEntry,
    ) -> Result<Option<Obstacle>> {
        match cx.gate.place_of(entry.change.metadata.tag.era) {
            Ordering::Greater => return Ok(Some(Obstacle::Era)),
            // What a recovery keeps of an ended era is part of a snapshot, so only a server may say what that is.
            Ordering::Less if !(entry.is_recovery_entry() && cx.sessions.host(link).is_some()) => {
                unless_planted!(return Ok(Some(Obstacle::EraEnded)), "snapshot-accept-an-ended-era")
            }
            _ => {}
        }
        let state = cx.replica_state(inode)?;
        match rules::may_prepare(entry, state, cx.store.replica(inode)?) {
            Ok(()) => self.lack_of_room(cx, link, inode, entry),
            Err(obstacle) => Ok(Some(obstacle)),
        }
    }

    /// Of the buffered entries whose grant still stands, the first that the copy can take, or else the first of all.
    fn next_entry(
        &self,
        cx: &mut Context,
        locks: &LockTable,
        inode: InodeId,
        buffer: &Buffer,
    ) -> Result<Option<Candidate>> {
        let mut first = None;
        for entry in buffer.uncommitted() {
            let Some(link) = locks.writer(inode, grant_of(cx, entry)).or(unless_planted!(
                None,
                "accept-log-entries-without-a-grant",
                Some(LinkId(u64::MAX))
            )) else {
                continue;
            };
            match self.obstacle(cx, link, inode, entry)? {
                room @ (None | Some(Obstacle::NoRoom | Obstacle::TooMuchUnsettled | Obstacle::EraEnded)) => {
                    return Ok(Some((link, entry.clone(), room)));
                }
                Some(obstacle) => _ = first.get_or_insert((link, entry, obstacle)),
            }
        }
        Ok(first.map(|(link, entry, obstacle)| (link, entry.clone(), Some(obstacle))))
    }

    /// When unsettled inodes take too much memory, a server's garbage collection must still be able to settle them. So
    /// its entries pass, provided that they add neither an unsettled inode nor anything to the metadata of one.
    fn lack_of_room(
        &self,
        cx: &mut Context,
        link: LinkId,
        inode: InodeId,
        entry: &LogEntry,
    ) -> Result<Option<Obstacle>> {
        if self.has_too_much_unsettled(cx.store) {
            let adds_nothing =
                !rules::grows_metadata(entry, cx.store.replica(inode)?) && cx.store.is_unsettled(inode)?;
            if !(adds_nothing && cx.sessions.host(link).is_some()) {
                return Ok(Some(Obstacle::TooMuchUnsettled));
            }
        }
        let is_needed = entry.is_recovery_entry() || frees_space(entry);
        // The counter has the list of snapshots, and no mount may lock it.
        let fits = cx.store.has_room_to_accept(entry, is_needed)
            || inode.is_counter() && cx.store.has_room_to_delete_snapshots();
        Ok((!fits).then_some(Obstacle::NoRoom))
    }

    /// Unsettled inodes stay in memory, and a writer can leave inodes that never settle.
    fn has_too_much_unsettled(&self, store: &Store) -> bool {
        store.unsettled_bytes() > self.limits.unsettled_bytes as u64
    }

    /// Logs a record that no client may hear of until it is synced. `reply` waits for that, and so does any grant.
    pub(crate) fn log_before_reply(
        &mut self,
        cx: &mut Context,
        inode: InodeId,
        record: WalRecord,
        reply: Option<(LinkId, InodeReply)>,
    ) -> Result<()> {
        // A server's own clients are reverted with it, and would then raise their receipts again.
        let hosted = reply.as_ref().filter(|(link, _)| cx.sessions.host(*link).is_some());
        let hosted = hosted.map(|(link, _)| cx.sessions.client(*link));
        let receipt = match &record {
            WalRecord::Accept(entry) => {
                // One that comes a second time says nothing of the writes in between.
                let is_new = |receipt: &OpId| !cx.store.ledger().covers_in_memory(receipt);
                entry.change.receipts.iter().copied().rfind(|it| Some(it.client) != hosted && is_new(it))
            }
            _ => None,
        };
        invariants::append_checked(cx.store, inode, record)?;
        let position = cx.store.position(inode).expect("what was logged a moment ago is not synced");
        self.unsynced.entry(inode).or_default().push_back(Unsynced {
            position,
            reply,
            receipt,
            since: Some(cx.now),
        });
        Ok(())
    }

    /// Sends the replies whose records the store has synced, and lets the lock table grant those inodes again.
    pub(crate) fn acknowledge_synced(&mut self, cx: &mut Context, locks: &mut LockTable, told: &mut Told) {
        while let Some(inode) = cx.store.poll_synced() {
            let Some(unsynced) = self.unsynced.get_mut(&inode) else { continue };
            while let Some(synced) = unsynced.pop_front_if(|first| cx.store.is_synced(inode, first.position))
            {
                told.newest_receipt = synced.receipt.or(told.newest_receipt);
                let Some((link, mut reply)) = synced.reply else { continue };
                if let InodeReply::Accepted(_, batches, audiences) = &mut reply {
                    *batches = cx.store.synced_batches();
                    told.note(cx.sessions.client(link), *batches);
                    *audiences = cx.sessions.references.audiences(inode);
                }
                cx.outbox.reply_about(link, inode, reply);
            }
            if unsynced.is_empty() {
                self.unsynced.remove(&inode);
                locks.note_ready(inode);
            }
        }
    }

    /// Whether all that a grant would show of an inode would survive a power cut.
    pub(crate) fn is_synced(&self, inode: InodeId) -> bool {
        !self.unsynced.contains_key(&inode)
    }

    /// Goes on with the log entries that the store had no room for.
    pub(crate) fn retry_starved(&mut self, cx: &mut Context, locks: &mut LockTable) -> Result<()> {
        // An entry that still does not fit puts its inode back.
        let mut from = InodeId(0);
        while let Some(&inode) =
            self.starved.range(from..).next().filter(|_| cx.store.has_room_to_delete_snapshots())
        {
            self.starved.remove(&inode);
            self.take_buffered(cx, locks, inode)?;
            from = InodeId(inode.0 + 1);
        }
        Ok(())
    }

    /// The first phase of a recovery: promises the lock's exclusive holder to accept nothing from before `epoch`, and
    /// shows it the prepared entries. A request that is over a limit gets no answer.
    pub(crate) fn promise(
        &mut self,
        cx: &mut Context,
        link: LinkId,
        inode: InodeId,
        grant: GrantId,
        epoch: u64,
    ) -> Result<()> {
        let state = cx.replica_state(inode)?;
        // A promise that is never synced would keep readers from their grants.
        if state.partial || cx.store.is_read_only() {
            cx.outbox.reply_about(link, inode, InodeReply::CannotPromise(grant));
            return Ok(());
        }
        let is_backed_up = self.unsynced.get(&inode).is_some_and(|unsynced| unsynced.len() >= UNSYNCED_MAX);
        if epoch <= state.promised || is_backed_up {
            return Ok(());
        }
        if state == ReplicaState::default() && !self.admit_bare_promise(cx, link, inode)? {
            return Ok(());
        }
        // One message must not use up all the epochs. The promise still goes part of the way, so that a recovery whose
        // epoch comes from another server's high promise succeeds at a later try.
        let furthest = state.promised.saturating_add(STEP_MAX);
        if epoch > furthest {
            return self.log_before_reply(cx, inode, WalRecord::Promise(furthest), None);
        }
        let Replica { metadata, prepared, .. } = cx.store.replica(inode)?;
        let buffered = self.buffer(inode).into_iter().flat_map(Buffer::uncommitted);
        let promise = Promise {
            boot: cx.peering.boot(),
            has_had_loss: cx.peering.has_had_loss(),
            committed: state.committed,
            metadata: metadata.clone(),
            prepared: prepared.clone(),
            buffered: rules::as_many_as_fit_in_promise(buffered, prepared),
        };
        let reply = InodeReply::Promised(grant, Box::new(promise));
        self.log_before_reply(cx, inode, WalRecord::Promise(epoch), Some((link, reply)))
    }

    /// A promise on an inode that has no log entry takes a new row in the index. A credential that is at its limit of
    /// those gets another only if its oldest has been written to or collected.
    fn admit_bare_promise(&mut self, cx: &mut Context, link: LinkId, inode: InodeId) -> Result<bool> {
        let earlier = self.bare_promises.entry(cx.sessions.credential(link)).or_default();
        if earlier.len() >= self.limits.bare_promises
            && let Some(oldest) = earlier.pop_front()
        {
            let ReplicaState { last, promised, .. } = cx.store.replica(oldest)?.replica_state;
            if last == Version::ZERO && promised > 0 {
                earlier.push_back(oldest);
                return Ok(false);
            }
        }
        earlier.push_back(inode);
        Ok(true)
    }

    pub(crate) fn buffer(&self, inode: InodeId) -> Option<&Buffer> {
        self.buffers.get(&inode)
    }

    pub(crate) fn drop_buffer(&mut self, inode: InodeId) {
        self.buffers.remove(&inode);
    }

    pub(crate) fn buffered_inodes(&self) -> usize {
        self.buffers.len()
    }

    pub(crate) fn buffered_bytes(&self) -> usize {
        self.buffers.values().map(Buffer::bytes).sum()
    }

    pub(crate) fn have_buffers_grown(&self) -> bool {
        self.newly_buffered_bytes
            > unless_planted!(
                self.limits.buffered_bytes / 4,
                "buffer-without-limit",
                self.limits.buffered_bytes * 100
            )
    }

    /// Brings the buffers within their limit, and asks for repair where a committed version has stayed out of reach.
    pub(crate) fn trim_buffers(&mut self, cx: &Context, locks: &LockTable, backlog: &mut Backlog) {
        self.newly_buffered_bytes = 0;
        let limit = self.limits.buffered_bytes;
        let share = if self.buffered_bytes() > limit { limit / self.buffers.len() } else { usize::MAX };
        self.buffers.retain(|&inode, buffer| {
            buffer.shrink_to(share);
            let stuck_for = buffer.stuck_for(cx.now);
            if buffer.committed().next().is_some() && stuck_for >= LOG_GAP_MAX {
                backlog.want_if_room(inode, locks.is_in_use(inode));
            }
            !buffer.is_empty() && (stuck_for < BUFFERED_MAX || backlog.is_repairing(inode))
        });
    }

    /// Explains each log entry that has waited long to be accepted, or to be synced.
    pub(crate) fn report_stalls(
        &mut self,
        cx: &mut Context,
        locks: &LockTable,
        stalls: &mut Stalls,
    ) -> Result<()> {
        let (now, is_over) = (cx.now, self.has_too_much_unsettled(cx.store));
        if !std::mem::replace(&mut self.has_warned_of_unsettled, is_over) && is_over {
            let limit = self.limits.unsettled_bytes;
            tracing::warn!(
                limit,
                "unsettled inodes take too much memory, so writes wait until some are settled"
            );
        }
        let slow = self.buffers.iter_mut().filter_map(|(&inode, it)| Some((inode, it.poll_slow_wait(now)?)));
        for (inode, waited) in Vec::from_iter(slow) {
            if let Some((link, entry, Some(obstacle))) =
                self.next_entry(cx, locks, inode, &self.buffers[&inode])?
            {
                let what = format_args!("log entry {:?}", entry.version);
                stalls.report(Wait::Entry, now, || explain(cx, link, inode, what, waited, obstacle));
            }
        }
        for (&inode, unsynced) in &mut self.unsynced {
            if let Some(Unsynced { reply: Some((link, reply)), since, .. }) = unsynced.front_mut()
                && let Some(since) = since.take_if(|since| is_slow(now - *since))
            {
                let what = match reply {
                    InodeReply::Accepted(version, ..) => format!("log entry {version:?}"),
                    _ => "promise".into(),
                };
                stalls.report(Wait::Entry, now, || {
                    explain(cx, *link, inode, what, now - since, Obstacle::Sync)
                });
            }
        }
        Ok(())
    }
}

/// Logs a record that commits a version, and returns whether the copy's committed version has moved.
fn log_commit(cx: &mut Context, locks: &mut LockTable, inode: InodeId, record: WalRecord) -> Result<bool> {
    let before = cx.store.replica(inode)?.replica_state;
    invariants::append_checked(cx.store, inode, record)?;
    let after = cx.store.replica(inode)?.replica_state;
    if after.last != before.last {
        locks.note_caught_up(inode);
    }
    Ok(after.committed != before.committed)
}

/// The grant under which this server may accept a log entry. It has none if the entry's writer left it out.
fn grant_of(cx: &Context, entry: &LogEntry) -> Option<GrantId> {
    entry.members[cx.peering.id().slot()]
}

fn explain(
    cx: &Context,
    link: LinkId,
    inode: InodeId,
    what: impl Display,
    waited: Duration,
    obstacle: Obstacle,
) -> String {
    format!("slow {what}: {} has waited {waited:.1?} on inode {inode} for {obstacle}", cx.sessions.name(link))
}
