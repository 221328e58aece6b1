//! Getting the lock, and finding out where the inode stands.

use std::time::Duration;

use sixfold_protocol::entry::ReplicaState;
use sixfold_protocol::message::{InodeReply, InodeRequest, Lock, Mode, Waiter};
use sixfold_protocol::metadata::{Life, Metadata};
use sixfold_protocol::{READ_QUORUM, SET_SIZE, TermId, Ticket, Version};

use super::commit::Pipeline;
use super::term::{Follower, Phase, Term};
use super::{Context, Inode};
use crate::StateMachine;
use crate::Timeout;
use crate::cache::Cache;
use crate::call::Call;
use crate::recovery::{self, Agreed};
use crate::session::QUORUMS;

/// How long grants that disagree wait for the rest, which usually spare a recovery.
const GRACE: Timeout = Timeout::new(50, 2);
/// How long a client may keep some grants from others while it cannot get enough.
const PARTIAL_MAX: Timeout = Timeout::new(200, 3);
/// The pause after a try that failed, in which others get their chance.
const BACK_OFF: Duration = Duration::from_millis(40);
/// The furthest that a client dates a ticket ahead, to make up for the time that its request takes to arrive.
const LEAD_MAX: Duration = Duration::from_secs(5);

impl<S: StateMachine> Inode<S> {
    pub(super) fn handle_lock_reply(&mut self, cx: &mut Context, slot: usize, reply: InodeReply) {
        let Some(term) = &mut self.term else { return };
        term.drop_dead_followers(cx);
        match reply {
            InodeReply::Granted(id, grant)
                if id == term.lock.term && term.followers[slot].session.is_some() =>
            {
                // Unless we hold the lock right now, somebody may have come and gone at this server.
                if !term.is_asking() && term.leased(cx).count() < READ_QUORUM {
                    return self.release(cx);
                }
                term.note_grant(slot, *grant);
            }
            InodeReply::CaughtUp(grant) if term.held_mut(slot, grant.id).is_some() => {
                term.note_grant(slot, *grant)
            }
            InodeReply::Recall(id, waiter) => {
                if let Some(held) = term.held_mut(slot, id) {
                    held.waiter = Some(waiter);
                }
            }
            InodeReply::Revoked(id)
                if term.held_mut(slot, id).is_some() || term.followers[slot].yielded == Some(id) =>
            {
                term.followers[slot] = Follower::default()
            }
            InodeReply::Accepted(version) if version.term == term.lock.term => {
                if let Some(held) = &mut term.followers[slot].held {
                    held.replica_state.last = version;
                }
            }
            InodeReply::Promised(id, promise) => {
                if let Phase::Preparing { asked, promises, .. } = &mut term.phase
                    && asked[slot] == Some(id)
                {
                    promises[slot] = Some(*promise);
                }
            }
            _ => {}
        }
    }

    /// Goes to the end of the queue, on all six servers, so that their orders stay the same.
    pub(super) fn handle_ticket_too_old(&mut self, cx: &mut Context, slot: usize, id: TermId, now: Ticket) {
        let Some(term) = self.term.as_mut().filter(|term| term.lock.term == id) else { return };
        cx.sessions.note_ticket_clock(term.set.server(slot), now, cx.now);
        // A client whose requests are always slow on their way would otherwise be refused again and again.
        let ticket = now + cx.sessions[term.set.server(slot)].latency().round_trip().min(LEAD_MAX);
        if term.is_asking() {
            self.ticket = Some(ticket);
            self.release(cx);
        } else {
            // It has the lock and yields to nobody, so its place on one more server cannot split a vote.
            (term.lock.ticket, term.followers[slot]) = (ticket, Follower::default());
        }
    }

    /// Moves towards a lock that is good enough for the waiting calls.
    pub(super) fn acquire(&mut self, cx: &mut Context) {
        if let Some(term) = &mut self.term {
            term.drop_dead_followers(cx);
            let lost = !term.is_asking() && term.held().count() < READ_QUORUM;
            let unwanted =
                term.is_asking() && self.queue.is_empty() && cx.now >= self.contention.expects_until;
            // The ticket clock starts again if a whole set does. A ticket from before would stay last in the queue.
            let outdated = term.is_asking()
                && cx.sessions.has_quorum(term.set, Mode::Shared)
                && term.lock.ticket > cx.sessions.ticket(term.set, cx.now) + 2 * LEAD_MAX;
            self.ticket.take_if(|_| outdated);
            if lost || unwanted || outdated {
                self.release(cx);
            }
        }
        let needs_lock = !self.queue.is_empty() && !self.forwards.forced && !self.forwards.paced;
        if needs_lock && cx.sessions.has_quorum(self.id.set(), Mode::Shared) {
            let mode = if self.needs_recovery { Mode::Exclusive } else { self.mode_for_calls(cx) };
            if self.term.as_ref().is_none_or(|term| term.lock.mode < mode) && cx.now >= self.retry_at {
                self.begin_term(cx, mode);
            }
            self.ask_missing_servers(cx);
        }
        match self.term.as_ref().map(|term| &term.phase) {
            Some(Phase::Asking { .. }) => self.judge_grants(cx),
            Some(Phase::Preparing { .. } | Phase::Deciding { .. }) => self.continue_recovery(cx),
            Some(Phase::Serving) | None => {}
        }
        self.gather_fifth(cx);
    }

    /// Ends the lock term. Log entries in flight carry on, and the calls that wait ask again.
    pub(crate) fn release(&mut self, cx: &mut Context) {
        self.tell_committed(cx);
        if self.term.take().is_some() {
            self.drop_deferred();
            let confirm = self.per_op.begin_unlock(cx, self.id.set());
            self.send_to_all(cx, InodeRequest::Release { confirm });
            self.fetches.cancel();
        }
    }

    pub(super) fn back_off(&mut self, cx: &mut Context) {
        self.release(cx);
        self.retry_at = cx.now + BACK_OFF;
    }

    /// Write operations that cannot be committed anyway must not keep readers out.
    pub(super) fn mode_for_calls(&self, cx: &Context) -> Mode {
        let writes =
            self.queue.iter().any(Call::is_write) && cx.sessions.has_quorum(self.id.set(), Mode::Exclusive);
        if writes { Mode::Exclusive } else { Mode::Shared }
    }

    /// A new request replaces the old one at each server, so an upgrade needs no release of its own.
    fn begin_term(&mut self, cx: &mut Context, mode: Mode) {
        cx.stats.terms += 1;
        self.fetches.cancel();
        let ticket = *self.ticket.get_or_insert_with(|| cx.sessions.ticket(self.id.set(), cx.now));
        let (prefers_forwarding, fragments) = (self.would_forward(cx), self.first_needed(cx));
        let lock = Lock { term: cx.ids.term(), ticket, mode, prefers_forwarding, fragments };
        self.term = Some(Box::new(Term::new(lock, self.id.set(), cx.now)));
    }

    /// Asks every server that has not been asked in its present session.
    fn ask_missing_servers(&mut self, cx: &mut Context) {
        let Some(term) = self.term.as_mut().filter(|term| term.is_asking() || !term.is_recalled()) else {
            return;
        };
        let missed = if term.is_asking() { Version::ZERO } else { self.cache.version };
        for (slot, follower) in
            term.followers.iter_mut().enumerate().filter(|(_, follower)| follower.session.is_none())
        {
            if let session @ Some(_) = cx.sessions[self.id.set().server(slot)].serial() {
                *follower = Follower { session, missed, ..Follower::default() };
                cx.sessions.send_about(self.id, slot, InodeRequest::Lock(term.lock.clone()));
            }
        }
    }

    fn judge_grants(&mut self, cx: &mut Context) {
        let needed = QUORUMS[self.mode_for_calls(cx) as usize];
        let Some(term) = &mut self.term else { return };
        let replica_states: Vec<ReplicaState> = term.leased(cx).map(|(_, held)| held.replica_state).collect();
        let all_in = term.answering(cx).count() == SET_SIZE - cx.sessions.down(term.set).len();
        let Phase::Asking { reported_metadata, offers, disagreeing_since } = &mut term.phase else { return };
        if replica_states.len() < needed {
            return self.stand_aside(cx);
        }
        // Our own log entries may yet move the inode on, or come back to be run again.
        if !self.pipeline.is_empty() {
            return;
        }
        let agreed =
            tombstone(&replica_states, reported_metadata).or_else(|| recovery::agreed(&replica_states));
        let exclusive = term.lock.mode == Mode::Exclusive;
        if let Some(agreed) = agreed.filter(|_| !self.needs_recovery)
            && let Some(index) = reported_metadata.iter().position(|(version, _)| *version == agreed.version)
        {
            let (metadata, offers) = (reported_metadata.swap_remove(index).1, std::mem::take(offers));
            self.begin_from(
                agreed.version,
                if agreed.version == Version::ZERO { Metadata::initial(self.id) } else { metadata },
            );
            self.take_offers(offers);
            self.begin_serving(agreed.committed);
        } else if !all_in && !cx.is_overdue(GRACE, self.id, *disagreeing_since.get_or_insert(cx.now)) {
            self.stand_aside(cx);
        } else if exclusive {
            self.begin_recovery(cx);
        } else if cx.config.read_only {
            self.forwards.forced = true;
            self.release(cx);
            self.forward(cx);
        } else {
            self.needs_recovery = true;
            self.begin_term(cx, Mode::Exclusive);
            self.ask_missing_servers(cx);
        }
    }

    /// With too few grants to serve, gives them to older tickets. That settles every split vote.
    fn stand_aside(&mut self, cx: &mut Context) {
        let Some(term) = &mut self.term else { return };
        for (slot, follower) in term.followers.iter_mut().enumerate() {
            if let Some(held) = follower.held.take_if(|held| held.waiter == Some(Waiter::Older)) {
                follower.yielded = Some(held.id);
                cx.sessions.send_about(self.id, slot, InodeRequest::Yield(held.id));
            }
        }
        term.recalled_at = term.is_recalled().then(|| term.recalled_at.unwrap_or(cx.now));
        if term.recalled_at.is_some_and(|since| cx.is_overdue(PARTIAL_MAX, self.id, since)) {
            self.back_off(cx);
        }
    }

    /// Makes `version` the version that the lock term starts from. The cache survives if nothing changed.
    pub(super) fn begin_from(&mut self, version: Version, metadata: Metadata) {
        if self.cache.version != version || version == Version::ZERO {
            self.cache = Cache::new(self.id, version, metadata);
        }
        if version == Version::ZERO {
            // If we knew of a committed version, the inode has since been deleted and forgotten.
            self.pipeline = Pipeline::default();
        }
        if let Some(term) = &mut self.term {
            term.start = version;
        }
    }

    pub(super) fn begin_serving(&mut self, committed: bool) {
        let Some(term) = &mut self.term else { return };
        (term.phase, term.recalled_at) = (Phase::Serving, None);
        self.queue.iter_mut().for_each(|call| call.blocked_by = None);
        (term.lock.prefers_forwarding, term.lock.fragments) = (false, None);
        (self.ticket, self.needs_recovery, self.forwards.insist) = (None, false, false);
        if committed {
            let known = term.held().any(|(_, held)| held.replica_state.committed == term.start);
            self.pipeline.note_committed(term.start, known);
        }
    }
}

/// Deletion is final, so one server that has seen it committed is proof enough.
fn tombstone(replica_states: &[ReplicaState], reported_metadata: &[(Version, Metadata)]) -> Option<Agreed> {
    let is_committed =
        |version: Version| replica_states.iter().any(|replica_state| replica_state.committed == version);
    let (version, _) = reported_metadata
        .iter()
        .find(|(version, metadata)| metadata.life == Life::Gone && is_committed(*version))?;
    Some(Agreed { version: *version, committed: true })
}
