//! One inode's lock as this client sees it, from asking to releasing. One such spell is a **lock term**.
//!
//! A term first gathers grants. If they agree on a version, the term serves from that version at once. If not, an
//! earlier holder stopped in the middle of a log entry, and the term runs a [`Recovery`] first.
//!
//! The lock is readable only while four grants are under unexpired leases. Any writer needs five, so none can have
//! committed anything since. Writes do not rest on leases: a server refuses an entry whose grant it has revoked.

use std::time::Duration;

use sixfold_protocol::entry::ReplicaState;
use sixfold_protocol::message::{self, Grant, InodeReply, Mode, Needed};
use sixfold_protocol::metadata::{Life, Metadata};
use sixfold_protocol::timing::{HOSTED_LEASE, Timeout};
use sixfold_protocol::{
    InodeId, Instant, READ_QUORUM, SET_SIZE, TermId, Ticket, Version, WRITE_QUORUM, unless_planted,
};

use super::fetch::Offers;
use super::grants::{Grants, Held, Members, Quorum, count};
use super::handoff::Handoff;
use super::queue::Queue;
use super::recovery::Recovery;
use crate::StateMachine;
use crate::context::Context;
use crate::recovery::{Agreed, agreed};
use crate::session::QUORUMS;
use crate::slow::Wait;

/// How long a quorum of grants waits for the rest. Those usually make a recovery needless, and let a write do without
/// any one disk.
const GRANTS_GRACE: Timeout = Timeout::new(50, 2);
/// The furthest that a client dates a ticket ahead, to make up for the time that its request takes to arrive.
const TICKET_LEAD_MAX: Duration = Duration::from_secs(5);

pub(super) struct Lock {
    inode: InodeId,
    term: Option<Box<Term>>,
    /// This client's place in the lock's queue. A term that ends before it has served leaves it to the next.
    ticket: Option<Ticket>,
    /// That place was given in exchange for one that a server refused.
    was_refused: bool,
    /// No log entry may be sent until a recovery has run.
    needs_recovery: bool,
}

struct Term {
    grants: Grants,
    phase: Phase,
    handoff: Handoff,
    /// The grants that took part in the term's last recovery.
    recovered_under: Members,
    /// The highest `seq` that the term had used before that.
    seq_used: u64,
}

enum Phase {
    Asking(Asking),
    Recovering(Recovery),
    Serving,
}

#[derive(Default)]
struct Asking {
    /// The metadata at each version that a grant has shown.
    metadata: Vec<(Version, Metadata)>,
    offers: Offers,
    /// Since when there have been enough grants, and the term has been waiting for the rest.
    quorum_since: Option<Instant>,
}

/// What [`Lock::advance`] has brought about.
pub(super) enum Progress {
    Waiting,
    /// The grants agree on a version, and the term now serves from it.
    Agreed {
        version: Version,
        metadata: Metadata,
        offers: Offers,
        is_committed: bool,
        servers_know: bool,
    },
    /// The grants of a term in this mode call for a recovery.
    Disagreed(Mode),
    /// A recovery has sent its entry, which the term will build on.
    Proposed(Version, Metadata),
    /// That entry is decided, and the term now serves.
    Recovered,
    Ended(Ending),
}

/// Why a term must be released.
pub(super) enum Ending {
    /// The next term may begin at once.
    Release,
    /// The term is in other clients' way, and they should get their chance first.
    BackOff,
    /// The term has come to nothing, which counts as a failed attempt.
    Fail,
    /// The same, because the servers that answer know too little to recover the inode.
    Undecided,
}

/// An attempt has come to nothing.
pub(super) struct Failed;

impl Lock {
    pub(super) fn new(inode: InodeId) -> Self {
        Self { inode, term: None, ticket: None, was_refused: false, needs_recovery: false }
    }

    /// Begins a term. Its request replaces any older one at each server, so an upgrade needs no release.
    pub(super) fn begin(&mut self, cx: &mut Context, mode: Mode, fragments: Option<Needed>) {
        cx.stats.terms += 1;
        let ticket = *self.ticket.get_or_insert_with(|| {
            unless_planted!(
                cx.sessions.ticket(self.inode.set(), cx.now),
                "order-locks-by-the-wall-clock",
                Ticket(cx.wall.0 as u64)
            )
        });
        let mode = self.mode_for(mode);
        let request = message::Lock { term: cx.ids.term(), ticket, mode, fragments };
        self.term = Some(Box::new(Term {
            grants: Grants::new(self.inode, request),
            phase: Phase::Asking(Asking::default()),
            handoff: Handoff::default(),
            recovered_under: Members::default(),
            seq_used: 0,
        }));
    }

    /// Asks the servers that have not been asked yet. `latest` is the last log entry of a term that is past asking.
    pub(super) fn ask_missing_servers(&mut self, cx: &mut Context, latest: Version) {
        match self.term.as_deref_mut() {
            Some(Term { grants, phase: Phase::Asking(_), .. }) => {
                grants.ask_missing_servers(cx, Version::ZERO)
            }
            Some(Term { grants, .. }) if !grants.is_recalled() => grants.ask_missing_servers(cx, latest),
            _ => {}
        }
    }

    pub(super) fn handle_reply(
        &mut self,
        cx: &mut Context,
        slot: usize,
        reply: InodeReply,
    ) -> Option<Ending> {
        let term = self.term.as_deref_mut()?;
        let (is_asking, grants) = (matches!(term.phase, Phase::Asking(_)), &mut term.grants);
        grants.drop_ended_sessions(cx);
        match reply {
            InodeReply::Granted(id, grant) if id == grants.term() && grants.has_asked(slot) => {
                // A late grant joins only while four leases stand. Otherwise another holder may have come and gone.
                if unless_planted!(
                    !is_asking && grants.leased(cx).count() < READ_QUORUM,
                    "lease-05-take-a-late-grant-without-four-unexpired-ones",
                    false
                ) {
                    return Some(Ending::Release);
                }
                term.note_grant(slot, *grant);
            }
            InodeReply::CaughtUp(grant) if grants.holds(slot, grant.id) => term.note_grant(slot, *grant),
            InodeReply::TicketTooOld(id, clock) if id == grants.term() => {
                cx.sessions.note_ticket_clock(self.inode.set().server(slot), clock, cx.now);
                // Without a lead, a client whose requests are always slow to arrive would be refused for ever.
                let ticket = clock + cx.session(self.inode, slot).latency().round_trip().min(TICKET_LEAD_MAX);
                if is_asking {
                    // All six are asked again, so that their queues keep one order.
                    self.ticket = Some(ticket);
                    // Asking at once after every refusal would only add to the queues that make the requests late.
                    let is_repeat = std::mem::replace(&mut self.was_refused, true);
                    return Some(if is_repeat { Ending::BackOff } else { Ending::Release });
                }
                // A holder yields to nobody, so its place at one more server cannot split a vote.
                grants.ask_again(slot, ticket);
            }
            // The calls go to a home again after the pause.
            InodeReply::WritersFirst(id) if id == grants.term() => return Some(Ending::Fail),
            InodeReply::Promised(id, promise) => {
                if let Phase::Recovering(recovery) = &mut term.phase {
                    recovery.handle_promise(slot, id, *promise);
                }
            }
            // A server makes the recovery instead.
            InodeReply::EraEnded(version)
                if version.term == grants.term() && matches!(term.phase, Phase::Recovering(_)) =>
            {
                return Some(Ending::Fail);
            }
            InodeReply::CannotPromise(id) => {
                if let Phase::Recovering(recovery) = &mut term.phase {
                    recovery.handle_refusal(slot, id);
                }
            }
            reply => grants.handle_reply(slot, &reply),
        }
        // The read leases must be recalled before the pong that follows a revocation can lead to a renewal.
        self.has_lost_quorum(cx).then_some(Ending::Release)
    }

    /// Whether a term that is past asking has fewer than four grants left.
    pub(super) fn has_lost_quorum(&mut self, cx: &Context) -> bool {
        let Some(Term { grants, phase, .. }) = self.term.as_deref_mut() else { return false };
        grants.drop_ended_sessions(cx);
        !matches!(phase, Phase::Asking(_))
            && unless_planted!(
                grants.held().count(),
                "lease-05-keep-leases-when-grants-are-revoked",
                (0..SET_SIZE).filter(|&slot| cx.session(self.inode, slot).serial().is_some()).count()
            ) < READ_QUORUM
    }

    /// Whether the term has lost its quorum, or is asking for a lock that is not `wanted` or with a stale ticket.
    pub(super) fn is_useless(&mut self, cx: &Context, wanted: bool) -> bool {
        if self.has_lost_quorum(cx) {
            return true;
        }
        let Some(Term { grants, phase: Phase::Asking(_), .. }) = self.term.as_deref() else { return false };
        // The ticket clock starts again if a whole set does. A ticket from before would stay last in the queue.
        let outdated = cx.has_quorum(self.inode, Mode::Shared)
            && grants.ticket() > cx.sessions.ticket(self.inode.set(), cx.now) + 2 * TICKET_LEAD_MAX;
        self.ticket.take_if(|_| outdated);
        unless_planted!(outdated, "order-locks-by-the-wall-clock", false) || !wanted
    }

    /// Moves the term towards serving calls that need `mode`. Grants are judged only once the log `is_settled`, because
    /// this client's own entries in flight may yet move the inode on, or come back to be run again.
    pub(super) fn advance(&mut self, cx: &mut Context, mode: Mode, is_settled: bool) -> Progress {
        let Some(term) = self.term.as_deref_mut() else { return Progress::Waiting };
        let progress = match &mut term.phase {
            Phase::Asking(_) if term.grants.leased(cx).count() < QUORUMS[mode as usize] => None,
            Phase::Asking(asking) if is_settled => {
                asking.judge(cx, self.inode, &term.grants, self.needs_recovery)
            }
            Phase::Recovering(recovery) => Some(recovery.advance(cx, self.inode, &term.grants)),
            Phase::Asking(_) | Phase::Serving => Some(Progress::Waiting),
        };
        let Some(progress) = progress else {
            term.grants.yield_to_older(cx);
            let is_in_the_way =
                term.handoff.has_held_part_too_long(cx, self.inode, term.grants.is_recalled());
            return if is_in_the_way { Progress::Ended(Ending::BackOff) } else { Progress::Waiting };
        };
        if let Progress::Agreed { version, .. } | Progress::Proposed(version, _) = progress {
            term.grants.start_from(version, cx.now);
        }
        if let Progress::Agreed { .. } | Progress::Recovered = progress {
            term.phase = Phase::Serving;
            term.grants.note_serving();
            term.handoff.note_serving();
            (self.ticket, self.was_refused, self.needs_recovery) = (None, false, false);
        }
        progress
    }

    /// `latest` is the last version that this client has sent or seen.
    pub(super) fn begin_recovery(&mut self, cx: &mut Context, latest: Version) -> Result<(), Failed> {
        let term = self.term.as_deref_mut().expect("only a lock term can call for a recovery");
        if latest.term == term.grants.term() {
            term.seq_used = term.seq_used.max(latest.seq);
        }
        let recovery = Recovery::begin(cx, self.inode, &term.grants, term.seq_used)?;
        (term.recovered_under, term.phase) = (recovery.members(), Phase::Recovering(recovery));
        Ok(())
    }

    /// The version that a serving term started from, once five servers have it.
    pub(super) fn committed_start(&self) -> Option<Version> {
        self.serving().filter(|grants| grants.count_in_sync() >= WRITE_QUORUM).map(Grants::start)
    }

    /// Whether a write lacks a fifth server that a recovery would bring in. That is one with a stray log entry or promise,
    /// or one that lacks a recovery entry which is not `committed`. The latter could learn that entry only by hearing from
    /// all four servers that have it, and one of those may be cut off from it.
    pub(super) fn must_recover_to_write(&self, cx: &Context, committed: Version) -> bool {
        let (Some(grants), Some(term)) = (self.writing(), &self.term) else { return false };
        let was_left_out = |(slot, held): (usize, &Held)| {
            let could_take_part = !held.state.partial && cx.session(self.inode, slot).is_leased(cx.now);
            could_take_part && !grants.is_in_sync(slot) && term.recovered_under[slot] != Some(held.id)
        };
        let lacks_start = || committed < grants.start() && grants.answering(cx).any(was_left_out);
        self.needs_recovery
            || count(&grants.members(cx)) < WRITE_QUORUM && (grants.any_diverged(cx) || lacks_start())
    }

    /// Prompts the servers that lag, if a write cannot do without them. Returns whether any was prompted.
    pub(super) fn prompt_laggards(
        &mut self,
        cx: &mut Context,
        committed: Version,
        offers_relay: bool,
    ) -> bool {
        let is_short = self.writing().is_some_and(|grants| {
            let members = self.inode.set().servers().zip(grants.members(cx));
            members.filter(|(server, grant)| grant.is_some() && !cx.sessions.is_stuck(*server)).count()
                < WRITE_QUORUM
        });
        is_short
            && self.term.as_mut().is_some_and(|term| term.grants.prompt_laggards(cx, committed, offers_relay))
    }

    /// Whether the cache may be shown to a reader at this moment.
    pub(super) fn is_readable(&self, cx: &Context) -> bool {
        self.serving().is_some_and(|grants| grants.leased(cx).count() >= READ_QUORUM)
    }

    /// Whether the lock is readable for a new call. A recalled term runs only the calls that it has already.
    pub(super) fn is_undisturbed(&mut self, cx: &Context) -> bool {
        self.term.iter_mut().for_each(|term| term.grants.drop_ended_sessions(cx));
        !self.is_recalled() && self.is_readable(cx)
    }

    /// The servers for the next log entry. Nothing is built on the term's start until that is `committed`.
    pub(super) fn write_quorum(&self, cx: &Context, committed: Version) -> Option<Quorum> {
        let grants = self.writing().filter(|grants| committed >= grants.start() && !self.needs_recovery)?;
        let members = grants.members(cx);
        (count(&members) >= WRITE_QUORUM).then_some(Quorum { term: grants.term(), members })
    }

    /// Whether the next log entry would have five members of which none is unsound. Until a term serves, any sound
    /// server is expected to be one.
    pub(super) fn has_five_sound_members(&self, cx: &Context) -> bool {
        let members = self.writing().map(|grants| grants.members(cx));
        let is_sound = |server| cx.sessions[server].is_answering() && !cx.sessions.is_limping(server);
        let is_member = |&slot: &usize| match members {
            Some(members) => {
                members[slot].is_some() && !cx.sessions.is_unsound(self.inode.set().server(slot))
            }
            None => is_sound(self.inode.set().server(slot)),
        };
        (0..SET_SIZE).filter(is_member).count() >= WRITE_QUORUM
    }

    /// A term that [`is_kept`](super::keeping) runs every call.
    pub(super) fn fix_cutoff<S: StateMachine>(&mut self, cx: &mut Context, queue: &Queue<S>, is_kept: bool) {
        if let Some(term) = &mut self.term {
            term.handoff.fix_cutoff(cx, term.grants.is_recalled() && !is_kept, queue);
        }
    }

    /// The term runs only the calls whose serials are below this.
    pub(super) fn cutoff(&self) -> u64 {
        self.term.as_ref().map_or(u64::MAX, |term| term.handoff.cutoff())
    }

    /// Whether a recalled term must end now.
    pub(super) fn hand_off<S: StateMachine>(
        &mut self,
        cx: &mut Context,
        queue: &Queue<S>,
        has_deferred: bool,
        has_more: bool,
        is_kept: bool,
    ) -> Option<Ending> {
        let Term { grants, phase, handoff, .. } = self.term.as_deref_mut()?;
        if matches!(phase, Phase::Serving) && grants.is_recalled() {
            let may_write = grants.answering(cx).count() >= WRITE_QUORUM;
            let has_work = has_more || may_write && has_deferred || handoff.owes_any(queue, may_write);
            let stays = is_kept && may_write;
            if !stays && (handoff.has_served_too_long(cx, self.inode) || !has_work) {
                cx.stats.handoffs += 1;
                return Some(Ending::Release);
            }
        }
        let ending = if matches!(phase, Phase::Recovering(_)) { Ending::Fail } else { Ending::Release };
        handoff.risks_revocation(cx.now, grants.is_recalled()).then_some(ending)
    }

    pub(super) fn release(&mut self, cx: &mut Context, confirm: bool) {
        if self.term.take().is_some() {
            cx.sessions.note_release(self.inode.set(), cx.now);
            let (lessor, out) = &mut cx.lessor();
            lessor.release(out, self.inode, confirm);
        }
    }

    /// Gives up this client's place in the queue, once no call is left that waited for the lock.
    pub(super) fn forget_ticket(&mut self) {
        (self.ticket, self.was_refused) = (None, false);
    }

    pub(super) fn require_recovery(&mut self) {
        self.needs_recovery = true;
    }

    pub(super) fn needs_recovery(&self) -> bool {
        self.needs_recovery
    }

    pub(super) fn term(&self) -> Option<TermId> {
        self.grants().map(Grants::term)
    }

    pub(super) fn grants(&self) -> Option<&Grants> {
        self.term.as_ref().map(|term| &term.grants)
    }

    /// Whether there is a term that will do for calls that need `mode`.
    pub(super) fn covers(&self, mode: Mode) -> bool {
        self.grants().is_some_and(|grants| grants.mode() >= self.mode_for(mode))
    }

    pub(super) fn is_serving(&self) -> bool {
        self.serving().is_some()
    }

    pub(super) fn is_recalled(&self) -> bool {
        self.grants().is_some_and(Grants::is_recalled)
    }

    /// Whether there is a term that has yet to serve, or is about to end.
    pub(super) fn is_in_transition(&self) -> bool {
        self.term.is_some() && (!self.is_serving() || self.is_recalled())
    }

    /// What keeps the lock from serving calls that need `mode`, if anything does.
    pub(super) fn wait(&self, cx: &Context, mode: Mode) -> Option<Wait> {
        let Term { grants, phase, .. } = self.term.as_deref()?;
        let lacks_grant = |slot| grants.leased(cx).all(|(other, _)| other != slot);
        let members = grants.members(cx);
        match phase {
            Phase::Recovering(recovery) => Some(recovery.wait(self.inode, grants)),
            _ if grants.leased(cx).count() < QUORUMS[mode as usize] => {
                Some(Wait::on("waiting for the lock from", self.inode, lacks_grant))
            }
            Phase::Serving if count(&members) < QUORUMS[mode as usize] => {
                Some(Wait::on("waiting for catch-up by", self.inode, |slot| members[slot].is_none()))
            }
            _ => None,
        }
    }

    fn mode_for(&self, calls: Mode) -> Mode {
        if self.needs_recovery { Mode::Exclusive } else { calls }
    }

    fn serving(&self) -> Option<&Grants> {
        self.term.as_ref().filter(|term| matches!(term.phase, Phase::Serving)).map(|term| &term.grants)
    }

    fn writing(&self) -> Option<&Grants> {
        self.serving().filter(|grants| grants.mode() == Mode::Exclusive)
    }
}

impl Term {
    fn note_grant(&mut self, slot: usize, grant: Grant) {
        let Grant { id, replica_state: state, metadata, waiter, fragments, audiences, unnoticed } = grant;
        let (audience, unnoticed) = (audiences.unwrap_or_default().of_sizes(), unnoticed.map(Box::new));
        let audiences =
            audiences.filter(|_| state.committed < state.last || metadata.is_recovered).map(Box::new);
        self.grants.insert(slot, Held { id, state, waiter, audiences, unnoticed, audience });
        if let (Phase::Asking(asking), false) = (&mut self.phase, state.partial) {
            if asking.metadata.iter().all(|(version, _)| *version != state.last) {
                asking.metadata.push((state.last, metadata));
            }
            asking.offers.add(slot, state.last, fragments);
        }
    }
}

impl Asking {
    /// What a quorum of grants shows, or `None` if it is worth waiting for the rest.
    fn judge(
        &mut self,
        cx: &Context,
        inode: InodeId,
        grants: &Grants,
        needs_recovery: bool,
    ) -> Option<Progress> {
        let since = *self.quorum_since.get_or_insert(cx.now);
        // The grant that would replace the laggard's may have to wait for the lease of the laggard's home to end.
        let has_laggard = grants.held().any(|(slot, _)| cx.lags(inode, slot));
        let grace = if has_laggard { HOSTED_LEASE } else { GRANTS_GRACE };
        if !cx.is_overdue(grace, inode, since) && grants.expects_sixth(cx) {
            return None;
        }
        let states: Vec<ReplicaState> = grants.leased(cx).map(|(_, held)| held.state).collect();
        // Blank logs have nothing to recover. A recovery would delete the inode, whose birth may be yet to come.
        let is_blank = states.iter().all(|state| state.partial || *state == ReplicaState::default());
        let agreed =
            self.tombstone(&states).or_else(|| agreed(&states)).filter(|_| !needs_recovery || is_blank);
        if let Some(Agreed { version, committed: is_committed }) = agreed
            && let Some(index) = self.metadata.iter().position(|(other, _)| *other == version)
        {
            let reported = self.metadata.swap_remove(index).1;
            let metadata = if version == Version::ZERO { Metadata::initial(inode) } else { reported };
            let servers_know = grants.held().any(|(_, held)| held.state.committed == version);
            let offers = std::mem::take(&mut self.offers);
            return Some(Progress::Agreed { version, metadata, offers, is_committed, servers_know });
        }
        // A server that this client has only just called counts as down, but is about to grant.
        let is_awaited = |slot| {
            let is_due =
                cx.session(inode, slot).is_answering() && grants.held().all(|(other, _)| other != slot);
            let server = inode.set().server(slot);
            let is_coming = !cx.sessions[server].is_answering() && cx.sessions.is_expected(server, cx.now);
            is_due && !cx.is_slow(inode, slot) || is_coming
        };
        let may_wait = (0..SET_SIZE).any(is_awaited) && !cx.is_overdue(GRANTS_GRACE, inode, since);
        (!may_wait).then_some(Progress::Disagreed(grants.mode()))
    }

    /// Deletion is final, so one server that has seen it committed is proof enough.
    fn tombstone(&self, states: &[ReplicaState]) -> Option<Agreed> {
        let deletions = self.metadata.iter().filter(|(_, metadata)| metadata.life == Life::Gone);
        let mut agreed = deletions.map(|&(version, _)| Agreed { version, committed: true });
        agreed.find(|agreed| states.iter().any(|state| state.committed == agreed.version))
    }
}
