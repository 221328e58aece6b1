//! Getting the lock, and finding out where the inode stands.

use std::time::Duration;

use sixfold_proto::head::{Head, Life};
use sixfold_proto::message::{InodeReply, InodeRequest, Lock, Mode, Waiter};
use sixfold_proto::record::Standing;
use sixfold_proto::{READ_QUORUM, SET_SIZE, Stamp, TenureId, Ticket};

use super::commit::Pipeline;
use super::tenure::{Phase, Seat, Tenure};
use super::{Context, Inode};
use crate::Timeout;
use crate::cache::Cache;
use crate::call::Call;
use crate::session::QUORUMS;
use crate::takeover::{self, Agreed};

/// How long grants that disagree wait for the rest, which usually spare a takeover.
const GRACE: Timeout = Timeout::new(50, 2);
/// How long a client may keep some grants from others while it cannot get enough.
const PARTIAL_MAX: Timeout = Timeout::new(200, 3);
/// The pause after a try that failed, in which others get their chance.
const BACK_OFF: Duration = Duration::from_millis(40);
/// The furthest that a client dates a ticket ahead, to make up for the time that its request takes to arrive.
const LEAD_MAX: Duration = Duration::from_secs(5);

impl Inode {
    pub(super) fn handle_lock_reply(&mut self, cx: &mut Context, slot: usize, reply: InodeReply) {
        let Some(tenure) = &mut self.tenure else { return };
        tenure.drop_dead_seats(cx);
        match reply {
            InodeReply::Granted(id, grant)
                if id == tenure.lock.tenure && tenure.seats[slot].session.is_some() =>
            {
                // Unless we hold the lock right now, somebody may have come and gone at this server.
                if !tenure.is_asking() && tenure.leased(cx).count() < READ_QUORUM {
                    return self.release(cx);
                }
                tenure.note_grant(slot, *grant);
            }
            InodeReply::CaughtUp(grant) if tenure.held_mut(slot, grant.id).is_some() => {
                tenure.note_grant(slot, *grant)
            }
            InodeReply::Recall(id, waiter) => {
                if let Some(held) = tenure.held_mut(slot, id) {
                    held.waiter = Some(waiter);
                }
            }
            InodeReply::Revoked(id)
                if tenure.held_mut(slot, id).is_some() || tenure.seats[slot].yielded == Some(id) =>
            {
                tenure.seats[slot] = Seat::default()
            }
            InodeReply::Accepted(stamp) if stamp.tenure == tenure.lock.tenure => {
                if let Some(held) = &mut tenure.seats[slot].held {
                    held.standing.last = stamp;
                }
            }
            InodeReply::Promised(id, promise) => {
                if let Phase::Preparing { asked, promises, .. } = &mut tenure.phase
                    && asked[slot] == Some(id)
                {
                    promises[slot] = Some(*promise);
                }
            }
            _ => {}
        }
    }

    /// Goes to the end of the queue, on all six servers, so that their orders stay the same.
    pub(super) fn handle_ticket_too_old(&mut self, cx: &mut Context, slot: usize, id: TenureId, now: Ticket) {
        let Some(tenure) = self.tenure.as_mut().filter(|tenure| tenure.lock.tenure == id) else { return };
        cx.sessions.note_ticket_clock(tenure.set.server(slot), now, cx.now);
        // A client whose requests are always slow on their way would otherwise be refused again and again.
        let ticket = now + cx.sessions[tenure.set.server(slot)].round_trip().min(LEAD_MAX);
        if tenure.is_asking() {
            self.ticket = Some(ticket);
            self.release(cx);
        } else {
            // It has the lock and yields to nobody, so its place on one more server cannot split a vote.
            (tenure.lock.ticket, tenure.seats[slot]) = (ticket, Seat::default());
        }
    }

    /// Moves towards a lock that is good enough for the waiting calls.
    pub(super) fn acquire(&mut self, cx: &mut Context) {
        if let Some(tenure) = &mut self.tenure {
            tenure.drop_dead_seats(cx);
            let lost = !tenure.is_asking() && tenure.held().count() < READ_QUORUM;
            let unwanted = tenure.is_asking() && self.queue.is_empty() && cx.now >= self.heat.expects_until;
            // The ticket clock starts again if a whole set does. A ticket from before would stay last in the queue.
            let outdated = tenure.is_asking()
                && cx.sessions.has_quorum(tenure.set, Mode::Shared)
                && tenure.lock.ticket > cx.sessions.ticket(tenure.set, cx.now) + 2 * LEAD_MAX;
            self.ticket.take_if(|_| outdated);
            if lost || unwanted || outdated {
                self.release(cx);
            }
        }
        let needs_lock = !self.queue.is_empty() && !self.relays.forced && !self.relays.paced;
        if needs_lock && cx.sessions.has_quorum(self.id.set(), Mode::Shared) {
            let mode = if self.needs_takeover { Mode::Exclusive } else { self.mode_for_calls(cx) };
            if self.tenure.as_ref().is_none_or(|tenure| tenure.lock.mode < mode) && cx.now >= self.retry_at {
                self.begin_tenure(cx, mode);
            }
            self.ask_missing_servers(cx);
        }
        match self.tenure.as_ref().map(|tenure| &tenure.phase) {
            Some(Phase::Asking { .. }) => self.judge_grants(cx),
            Some(Phase::Preparing { .. } | Phase::Deciding { .. }) => self.continue_takeover(cx),
            Some(Phase::Serving) | None => {}
        }
        self.gather_fifth(cx);
    }

    /// Ends the tenure. Records in flight carry on, and the calls that wait ask again.
    pub(crate) fn release(&mut self, cx: &mut Context) {
        self.tell_saved(cx);
        if self.tenure.take().is_some() {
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

    /// Updates that cannot be saved anyway must not keep readers out.
    pub(super) fn mode_for_calls(&self, cx: &Context) -> Mode {
        let writes =
            self.queue.iter().any(Call::is_update) && cx.sessions.has_quorum(self.id.set(), Mode::Exclusive);
        if writes { Mode::Exclusive } else { Mode::Shared }
    }

    /// A new request replaces the old one at each server, so an upgrade needs no release of its own.
    fn begin_tenure(&mut self, cx: &mut Context, mode: Mode) {
        cx.stats.tenures += 1;
        self.fetches.cancel();
        let ticket = *self.ticket.get_or_insert_with(|| cx.sessions.ticket(self.id.set(), cx.now));
        let (polite, cells) = (self.would_relay(cx), self.first_needed(cx));
        let lock = Lock { tenure: cx.ids.tenure(), ticket, mode, polite, cells };
        self.tenure = Some(Box::new(Tenure::new(lock, self.id.set(), cx.now)));
    }

    /// Asks every server that has not been asked in its present session.
    fn ask_missing_servers(&mut self, cx: &mut Context) {
        let Some(tenure) = self.tenure.as_mut().filter(|tenure| tenure.is_asking() || !tenure.is_recalled())
        else {
            return;
        };
        let missed = if tenure.is_asking() { Stamp::ZERO } else { self.cache.stamp };
        for (slot, seat) in tenure.seats.iter_mut().enumerate().filter(|(_, seat)| seat.session.is_none()) {
            if let session @ Some(_) = cx.sessions[self.id.set().server(slot)].serial() {
                *seat = Seat { session, missed, ..Seat::default() };
                cx.sessions.send_about(self.id, slot, InodeRequest::Lock(tenure.lock.clone()));
            }
        }
    }

    fn judge_grants(&mut self, cx: &mut Context) {
        let needed = QUORUMS[self.mode_for_calls(cx) as usize];
        let Some(tenure) = &mut self.tenure else { return };
        let standings: Vec<Standing> = tenure.leased(cx).map(|(_, held)| held.standing).collect();
        let all_in = tenure.answering(cx).count() == SET_SIZE - cx.sessions.down(tenure.set).len();
        let Phase::Asking { heads, offers, disagreeing_since } = &mut tenure.phase else { return };
        if standings.len() < needed {
            return self.stand_aside(cx);
        }
        // Our own records may yet move the inode on, or come back to be run again.
        if !self.pipeline.is_empty() {
            return;
        }
        let agreed = tombstone(&standings, heads).or_else(|| takeover::agreed(&standings));
        let exclusive = tenure.lock.mode == Mode::Exclusive;
        if let Some(agreed) = agreed.filter(|_| !self.needs_takeover)
            && let Some(index) = heads.iter().position(|(stamp, _)| *stamp == agreed.stamp)
        {
            let (head, offers) = (heads.swap_remove(index).1, std::mem::take(offers));
            self.begin_from(
                agreed.stamp,
                if agreed.stamp == Stamp::ZERO { Head::initial(self.id) } else { head },
            );
            self.take_offers(offers);
            self.begin_serving(agreed.saved);
        } else if !all_in && !cx.is_overdue(GRACE, self.id, *disagreeing_since.get_or_insert(cx.now)) {
            self.stand_aside(cx);
        } else if exclusive {
            self.begin_takeover(cx);
        } else if cx.config.read_only {
            self.relays.forced = true;
            self.release(cx);
            self.relay(cx);
        } else {
            self.needs_takeover = true;
            self.begin_tenure(cx, Mode::Exclusive);
            self.ask_missing_servers(cx);
        }
    }

    /// With too few grants to serve, gives them to older tickets. That settles every split vote.
    fn stand_aside(&mut self, cx: &mut Context) {
        let Some(tenure) = &mut self.tenure else { return };
        for (slot, seat) in tenure.seats.iter_mut().enumerate() {
            if let Some(held) = seat.held.take_if(|held| held.waiter == Some(Waiter::Older)) {
                seat.yielded = Some(held.id);
                cx.sessions.send_about(self.id, slot, InodeRequest::Yield(held.id));
            }
        }
        tenure.recalled_at = tenure.is_recalled().then(|| tenure.recalled_at.unwrap_or(cx.now));
        if tenure.recalled_at.is_some_and(|since| cx.is_overdue(PARTIAL_MAX, self.id, since)) {
            self.back_off(cx);
        }
    }

    /// Makes `stamp` the version that the tenure starts from. The cache survives if nothing changed.
    pub(super) fn begin_from(&mut self, stamp: Stamp, head: Head) {
        if self.cache.stamp != stamp || stamp == Stamp::ZERO {
            self.cache = Cache::new(stamp, head);
        }
        if stamp == Stamp::ZERO {
            // If we knew of a saved stamp, the inode has since been deleted and forgotten.
            self.pipeline = Pipeline::default();
        }
        if let Some(tenure) = &mut self.tenure {
            tenure.start = stamp;
        }
    }

    pub(super) fn begin_serving(&mut self, saved: bool) {
        let Some(tenure) = &mut self.tenure else { return };
        (tenure.phase, tenure.recalled_at) = (Phase::Serving, None);
        self.queue.iter_mut().for_each(|call| call.blocked = false);
        (tenure.lock.polite, tenure.lock.cells) = (false, None);
        (self.ticket, self.needs_takeover, self.relays.insist) = (None, false, false);
        if saved {
            let known = tenure.held().any(|(_, held)| held.standing.saved == tenure.start);
            self.pipeline.note_saved(tenure.start, known);
        }
    }
}

/// Deletion is final, so one server that has seen it saved is proof enough.
fn tombstone(standings: &[Standing], heads: &[(Stamp, Head)]) -> Option<Agreed> {
    let is_saved = |stamp: Stamp| standings.iter().any(|standing| standing.saved == stamp);
    let (stamp, _) = heads.iter().find(|(stamp, head)| head.life == Life::Gone && is_saved(*stamp))?;
    Some(Agreed { stamp: *stamp, saved: true })
}
