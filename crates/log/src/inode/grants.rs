//! What each server has granted in one lock term, and which quorums follow from that.
//!
//! A grant counts only in the session that it came in, and only until it is yielded or revoked. A server is **in sync**
//! if it holds the version that the term started from, or one of the term's own log entries, and has promised
//! nothing to a later recovery. Only such a server can be a member of the next log entry.

use sixfold_protocol::entry::ReplicaState;
use sixfold_protocol::message::{InodeReply, InodeRequest, Lock, Mode, Waiter};
use sixfold_protocol::reference::{Audiences, Change};
use sixfold_protocol::relay::Offer;
use sixfold_protocol::timing::Timeout;
use sixfold_protocol::{
    DATA_FRAGMENTS, GrantId, InodeId, Instant, SET_SIZE, TermId, Ticket, Version, WRITE_QUORUM,
};

use super::notice::Reports;
use crate::context::Context;

/// A server that lags is told so again and again, because it may have been busy repairing to an older version.
const PROMPT_EVERY: Timeout = Timeout::new(100, 1);

/// For each server, the grant under which it may accept a log entry.
pub(super) type Members = [Option<GrantId>; SET_SIZE];

/// Five or six servers that can accept the next log entry of a term.
#[derive(Clone, Copy)]
pub(super) struct Quorum {
    pub(super) term: TermId,
    pub(super) members: Members,
}

pub(super) struct Grants {
    inode: InodeId,
    /// What each server is asked for.
    request: Lock,
    followers: [Follower; SET_SIZE],
    /// The version that the term builds on. A recovery moves it.
    start: Version,
}

/// One server's part in a lock term.
#[derive(Default)]
struct Follower {
    /// The session in which the server was asked. From then on it has been sent every log entry.
    session: Option<u64>,
    /// The last log entry that the server was not sent.
    missed: Version,
    held: Option<Held>,
    /// The grant that was last yielded. A server that had revoked it already has forgotten the request too.
    yielded: Option<GrantId>,
    /// When the server may next be told that it lags.
    prompt_at: Instant,
}

/// A grant that has not been yielded or revoked.
pub(super) struct Held {
    pub(super) id: GrantId,
    pub(super) state: ReplicaState,
    pub(super) waiter: Option<Waiter>,
    /// As of when the server had the term's start, unless that surely needs no notice.
    pub(super) audiences: Option<Box<Audiences>>,
    pub(super) unnoticed: Option<Box<Change>>,
    /// Who hears of every size, as of the server's last word.
    pub(super) audience: u64,
}

impl Grants {
    pub(super) fn new(inode: InodeId, request: Lock) -> Self {
        Self { inode, request, followers: Default::default(), start: Version::ZERO }
    }

    pub(super) fn term(&self) -> TermId {
        self.request.term
    }

    pub(super) fn mode(&self) -> Mode {
        self.request.mode
    }

    pub(super) fn ticket(&self) -> Ticket {
        self.request.ticket
    }

    pub(super) fn start(&self) -> Version {
        self.start
    }

    pub(super) fn start_from(&mut self, version: Version, now: Instant) {
        self.start = version;
        self.followers.iter_mut().for_each(|follower| follower.prompt_at = now);
    }

    /// From now on a server is asked only in order to join a lock that is held already.
    pub(super) fn note_serving(&mut self) {
        self.request.fragments = None;
    }

    /// Asks every server that has not been asked in its present session. Such a server lacks the entries up to `missed`.
    pub(super) fn ask_missing_servers(&mut self, cx: &mut Context, missed: Version) {
        for (slot, follower) in self.followers.iter_mut().enumerate() {
            if let (None, session @ Some(_)) = (follower.session, cx.session(self.inode, slot).serial()) {
                *follower = Follower { session, missed, ..Follower::default() };
                cx.sessions.send_about(self.inode, slot, InodeRequest::Lock(self.request.clone()));
            }
        }
    }

    /// Forgets a server's refusal, so that it is asked again with `ticket`.
    pub(super) fn ask_again(&mut self, slot: usize, ticket: Ticket) {
        (self.request.ticket, self.followers[slot]) = (ticket, Follower::default());
    }

    /// Forgets the grants and requests of sessions that have ended.
    pub(super) fn drop_ended_sessions(&mut self, cx: &Context) {
        for (slot, follower) in self.followers.iter_mut().enumerate() {
            if follower.session != cx.session(self.inode, slot).serial() {
                *follower = Follower::default();
            }
        }
    }

    pub(super) fn has_asked(&self, slot: usize) -> bool {
        self.followers[slot].session.is_some()
    }

    pub(super) fn holds(&self, slot: usize, id: GrantId) -> bool {
        self.get(slot).is_some_and(|held| held.id == id)
    }

    pub(super) fn insert(&mut self, slot: usize, held: Held) {
        assert!(self.has_asked(slot), "a grant counts only in the session that asked for it");
        self.followers[slot].held = Some(held);
    }

    /// Notes what a server says about a grant that it has given.
    pub(super) fn handle_reply(&mut self, slot: usize, reply: &InodeReply) {
        let follower = &mut self.followers[slot];
        match (reply, &mut follower.held) {
            (InodeReply::Accepted(version, _, audiences), Some(held))
                if version.term == self.request.term =>
            {
                (held.state.last, held.unnoticed) = (*version, None);
                held.audience = audiences.unwrap_or_default().of_sizes();
                if *version == self.start {
                    held.audiences = audiences.map(Box::new);
                }
            }
            (InodeReply::Recall(id, waiter), Some(held)) if held.id == *id => held.waiter = Some(*waiter),
            (InodeReply::Revoked(id), Some(held)) if held.id == *id => *follower = Follower::default(),
            (InodeReply::Revoked(id), _) if follower.yielded == Some(*id) => *follower = Follower::default(),
            _ => {}
        }
    }

    /// Gives back the grants that an older ticket waits for. The oldest ticket thus wins every split vote.
    pub(super) fn yield_to_older(&mut self, cx: &mut Context) {
        for (slot, follower) in self.followers.iter_mut().enumerate() {
            if let Some(held) = follower.held.take_if(|held| held.waiter == Some(Waiter::Older)) {
                follower.yielded = Some(held.id);
                cx.sessions.send_about(self.inode, slot, InodeRequest::Yield(held.id));
            }
        }
    }

    /// Tells the servers that lag to catch up, and returns whether any was told. They usually hear what is
    /// `committed` with each log entry, but without them no entry can be sent.
    ///
    /// They may also be offered a relay, in case they reach too few peers.
    pub(super) fn prompt_laggards(
        &mut self,
        cx: &mut Context,
        committed: Version,
        offers_relay: bool,
    ) -> bool {
        let mut prompted = false;
        for slot in 0..SET_SIZE {
            let Some((grant, is_partial)) = self.get(slot).map(|held| (held.id, held.state.partial)) else {
                continue;
            };
            if self.is_in_sync(slot) || cx.now < self.followers[slot].prompt_at {
                continue;
            }
            prompted = true;
            self.followers[slot].prompt_at =
                cx.now + cx.sessions.allow(PROMPT_EVERY, self.inode.set(), cx.now);
            if committed >= self.start {
                cx.sessions.send_about(self.inode, slot, InodeRequest::Committed(committed));
            }
            // A partial copy may be up to date, and only wait to be told to check that.
            if committed < self.start
                || is_partial
                || cx.sessions.needs_reserve_of(self.inode.set().server(slot))
            {
                cx.sessions.send_about(self.inode, slot, InodeRequest::CatchUp);
            }
            if offers_relay {
                let offer = Offer { grant, sources: self.sources(cx) };
                cx.sessions.send_about(self.inode, slot, InodeRequest::OfferRelay(offer));
            }
        }
        prompted
    }

    /// The members to repair from. A relay hears each of them out, so a stuck one is named only if it is needed.
    fn sources(&self, cx: &Context) -> [bool; SET_SIZE] {
        let members = self.members(cx);
        let quick = std::array::from_fn(|slot| {
            members[slot].filter(|_| !cx.sessions.is_stuck(self.inode.set().server(slot)))
        });
        if count(&quick) >= DATA_FRAGMENTS { quick } else { members }.map(|it| it.is_some())
    }

    fn get(&self, slot: usize) -> Option<&Held> {
        self.followers[slot].held.as_ref()
    }

    /// The grants, by slot.
    pub(super) fn held(&self) -> impl Iterator<Item = (usize, &Held)> {
        (0..SET_SIZE).filter_map(|slot| Some((slot, self.get(slot)?)))
    }

    /// The grants that surely stand at this moment.
    pub(super) fn leased<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = (usize, &'a Held)> {
        self.held().filter(|(slot, _)| cx.session(self.inode, *slot).is_leased(cx.now))
    }

    /// The grants of the servers that are answering.
    pub(super) fn answering<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = (usize, &'a Held)> {
        self.held().filter(|(slot, _)| cx.session(self.inode, *slot).is_answering())
    }

    /// Whether a writer with five grants should wait a moment for the last. A log entry can commit only on servers that had
    /// granted when it was sent, and one of the five may have a disk that is slow, hung or full.
    ///
    /// If others wait for the lock, one of them may have the sixth grant. It is then awaited only if one of the five is
    /// known to limp.
    pub(super) fn expects_sixth(&self, cx: &Context) -> bool {
        if self.mode() != Mode::Exclusive || self.held().count() != WRITE_QUORUM {
            return false;
        }
        let is_limping = |slot| cx.sessions.is_limping(self.inode.set().server(slot));
        let is_expected = |slot| {
            self.get(slot).is_none() && cx.session(self.inode, slot).is_answering() && !is_limping(slot)
        };
        (0..SET_SIZE).any(is_expected) && (!self.is_recalled() || (0..SET_SIZE).any(is_limping))
    }

    pub(super) fn is_recalled(&self) -> bool {
        self.held().any(|(_, held)| held.waiter.is_some())
    }

    /// Whether a server has, or is about to have, everything up to the term's last log entry.
    pub(super) fn is_in_sync(&self, slot: usize) -> bool {
        self.get(slot).is_some_and(|Held { state, .. }| {
            let is_ours =
                state.last == self.start || state.last > self.start && state.last.term == self.term();
            let has_gap = state.last < self.followers[slot].missed;
            is_ours && !has_gap && state.promised <= self.start.epoch && !state.partial
        })
    }

    /// Who may not have heard of the version that the term starts from.
    pub(super) fn unnoticed(&self) -> (Change, Reports) {
        let in_sync = |slot| self.get(slot).filter(|_| self.is_in_sync(slot));
        let change = (0..SET_SIZE).find_map(|slot| in_sync(slot)?.unnoticed.as_deref().copied());
        let report = |slot| Some(in_sync(slot)?.audiences.as_deref().copied().unwrap_or_default());
        (change.unwrap_or(Change::UNKNOWN), std::array::from_fn(report))
    }

    pub(super) fn audiences(&self) -> [Option<u64>; SET_SIZE] {
        std::array::from_fn(|slot| self.get(slot).map(|held| held.audience))
    }

    pub(super) fn count_in_sync(&self) -> usize {
        (0..SET_SIZE).filter(|&slot| self.is_in_sync(slot)).count()
    }

    /// Whether a server holds a stray log entry or promise, which only a recovery can clear.
    pub(super) fn any_diverged(&self, cx: &Context) -> bool {
        self.answering(cx).any(|(_, Held { state, .. })| {
            let has_stray_entry = state.last > self.start && state.last.term != self.term();
            !state.partial && (state.promised > self.start.epoch || has_stray_entry)
        })
    }

    /// The grants under which the next log entry can be accepted.
    pub(super) fn members(&self, cx: &Context) -> Members {
        std::array::from_fn(|slot| {
            let session = cx.session(self.inode, slot);
            let is_member = session.is_leased(cx.now)
                && session.is_answering()
                && self.is_in_sync(slot)
                && !cx.sessions.is_left_out(self.inode.set().server(slot));
            self.get(slot).filter(|_| is_member).map(|held| held.id)
        })
    }
}

pub(super) fn count<T>(by_slot: &[Option<T>; SET_SIZE]) -> usize {
    by_slot.iter().flatten().count()
}
