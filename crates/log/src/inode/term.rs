//! One spell with an inode's lock, from asking to letting go, and what each server has said of it.

use sixfold_protocol::entry::ReplicaState;
use sixfold_protocol::message::{Grant, Lock, Waiter};
use sixfold_protocol::metadata::Metadata;
use sixfold_protocol::{GrantId, Instant, SET_SIZE, SetId, Version};

use super::fetch::Offer;
use super::{Context, Members};
use crate::recovery::Promises;

pub(super) struct Term {
    pub(super) lock: Lock,
    pub(super) set: SetId,
    pub(super) phase: Phase,
    pub(super) followers: [Follower; SET_SIZE],
    /// The version that it began from. A recovery makes it begin again.
    pub(super) start: Version,
    pub(super) asked_at: Instant,
    /// When it first heard that somebody waits. Its turn begins anew once it serves.
    pub(super) recalled_at: Option<Instant>,
    /// The same through all phases, which is how the servers count.
    pub(super) in_the_way_since: Option<Instant>,
    /// Once recalled, it runs only the calls that arrived before this serial.
    pub(super) cutoff: Option<u64>,
}

pub(super) enum Phase {
    /// Gathering grants.
    Asking {
        /// The metadata at each version that a grant has shown.
        reported_metadata: Vec<(Version, Metadata)>,
        /// The fragments that came with the grants.
        offers: Vec<Offer>,
        /// Since when it has had enough grants, but grants that disagree.
        disagreeing_since: Option<Instant>,
    },
    /// Recovery: gathering promises.
    Preparing { epoch: u64, asked: [Option<GrantId>; SET_SIZE], promises: Box<Promises>, since: Instant },
    /// Recovery: waiting for the recovery entry to be on four.
    Deciding { members: Members, since: Instant },
    /// Running calls.
    Serving,
}

/// One server's part in a lock term.
#[derive(Default)]
pub(super) struct Follower {
    /// The session in which the server was asked. From then on it is sent every log entry.
    pub(super) session: Option<u64>,
    /// The last log entry that it was not sent.
    pub(super) missed: Version,
    pub(super) held: Option<Held>,
    /// The grant that it was last given back. If it had revoked that already, it has forgotten the request too.
    pub(super) yielded: Option<GrantId>,
    /// When it may next be told that it is behind.
    pub(super) prompt_at: Instant,
}

/// A grant that has not been given back or revoked.
pub(super) struct Held {
    pub(super) id: GrantId,
    pub(super) replica_state: ReplicaState,
    /// Whether somebody waits for it.
    pub(super) waiter: Option<Waiter>,
}

impl Term {
    pub(super) fn new(lock: Lock, set: SetId, now: Instant) -> Self {
        let phase =
            Phase::Asking { reported_metadata: Vec::new(), offers: Vec::new(), disagreeing_since: None };
        Self {
            lock,
            set,
            phase,
            followers: Default::default(),
            start: Version::ZERO,
            asked_at: now,
            recalled_at: None,
            in_the_way_since: None,
            cutoff: None,
        }
    }

    pub(super) fn is_asking(&self) -> bool {
        matches!(self.phase, Phase::Asking { .. })
    }

    pub(super) fn is_serving(&self) -> bool {
        matches!(self.phase, Phase::Serving)
    }

    pub(super) fn is_recalled(&self) -> bool {
        self.held().any(|(_, held)| held.waiter.is_some())
    }

    /// Forgets the grants and requests of sessions that have ended.
    pub(super) fn drop_dead_followers(&mut self, cx: &Context) {
        for (slot, follower) in self.followers.iter_mut().enumerate() {
            if follower.session != cx.sessions[self.set.server(slot)].serial() {
                *follower = Follower::default();
            }
        }
    }

    pub(super) fn note_grant(&mut self, slot: usize, grant: Grant) {
        let Grant { id, replica_state, metadata, waiter, fragments } = grant;
        self.followers[slot].held = Some(Held { id, replica_state, waiter });
        if let (Phase::Asking { reported_metadata, offers, .. }, false) =
            (&mut self.phase, replica_state.partial)
        {
            if reported_metadata.iter().all(|(version, _)| *version != replica_state.last) {
                reported_metadata.push((replica_state.last, metadata));
            }
            offers.extend(fragments.map(|(stripes, fragment_range)| Offer {
                slot,
                at: replica_state.last,
                stripes,
                fragment_range,
            }));
        }
    }

    pub(super) fn held_mut(&mut self, slot: usize, id: GrantId) -> Option<&mut Held> {
        self.followers[slot].held.as_mut().filter(|held| held.id == id)
    }

    /// The grants, by slot.
    pub(super) fn held(&self) -> impl Iterator<Item = (usize, &Held)> {
        self.followers.iter().enumerate().filter_map(|(slot, follower)| Some((slot, follower.held.as_ref()?)))
    }

    /// The grants that surely stand at this moment.
    pub(super) fn leased<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = (usize, &'a Held)> {
        self.held().filter(|(slot, _)| cx.sessions[self.set.server(*slot)].is_leased(cx.now))
    }

    /// The grants of servers that are answering.
    pub(super) fn answering<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = (usize, &'a Held)> {
        self.held().filter(|(slot, _)| cx.sessions[self.set.server(*slot)].is_answering())
    }

    /// Whether a server has, or is about to have, everything up to our last log entry.
    pub(super) fn is_in_step(&self, slot: usize) -> bool {
        self.followers[slot].held.as_ref().is_some_and(|Held { replica_state, .. }| {
            let ours = replica_state.last == self.start
                || replica_state.last > self.start && replica_state.last.term == self.lock.term;
            ours && replica_state.last >= self.followers[slot].missed
                && replica_state.promised <= self.start.epoch
                && !replica_state.partial
        })
    }

    /// Whether a server's copy counts for nothing. It may be up to date, and only wait to be told to check that.
    pub(super) fn is_partial(&self, slot: usize) -> bool {
        self.followers[slot].held.as_ref().is_some_and(|held| held.replica_state.partial)
    }

    pub(super) fn count_in_step(&self) -> usize {
        (0..SET_SIZE).filter(|&slot| self.is_in_step(slot)).count()
    }

    /// Whether a server holds a stray log entry or promise, which only a recovery can clear.
    pub(super) fn has_diverged(&self, held: &Held) -> bool {
        let ReplicaState { last, promised, partial, .. } = held.replica_state;
        !partial && (promised > self.start.epoch || last > self.start && last.term != self.lock.term)
    }

    /// The grants under which the next log entry can be accepted.
    pub(super) fn members(&self, cx: &Context) -> Members {
        let mut members = [None; SET_SIZE];
        for (slot, held) in self.leased(cx) {
            if self.is_in_step(slot) && cx.sessions[self.set.server(slot)].is_answering() {
                members[slot] = Some(held.id);
            }
        }
        members
    }
}
