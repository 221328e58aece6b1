//! One spell with an inode's lock, from asking to letting go, and what each server has said of it.

use sixfold_proto::head::Head;
use sixfold_proto::message::{Grant, Lock, Waiter};
use sixfold_proto::record::Standing;
use sixfold_proto::{GrantId, Instant, SET_SIZE, SetId, Stamp};

use super::fetch::Offer;
use super::{Context, Members};
use crate::takeover::Promises;

pub(super) struct Tenure {
    pub(super) lock: Lock,
    pub(super) set: SetId,
    pub(super) phase: Phase,
    pub(super) seats: [Seat; SET_SIZE],
    /// The version that it began from. A takeover makes it begin again.
    pub(super) start: Stamp,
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
        /// The head at each stamp that a grant has shown.
        heads: Vec<(Stamp, Head)>,
        /// The cells that came with the grants.
        offers: Vec<Offer>,
        /// Since when it has had enough grants, but grants that disagree.
        disagreeing_since: Option<Instant>,
    },
    /// Taking over: gathering promises.
    Preparing { epoch: u64, asked: [Option<GrantId>; SET_SIZE], promises: Box<Promises>, since: Instant },
    /// Taking over: waiting for the barrier to be on four.
    Deciding { members: Members, since: Instant },
    /// Running calls.
    Serving,
}

/// One server's part in a tenure.
#[derive(Default)]
pub(super) struct Seat {
    /// The session in which the server was asked. From then on it is sent every record.
    pub(super) session: Option<u64>,
    /// The last record that it was not sent.
    pub(super) missed: Stamp,
    pub(super) held: Option<Held>,
    /// The grant that it was last given back. If it had revoked that already, it has forgotten the request too.
    pub(super) yielded: Option<GrantId>,
    /// When it may next be told that it is behind.
    pub(super) prompt_at: Instant,
}

/// A grant that has not been given back or revoked.
pub(super) struct Held {
    pub(super) id: GrantId,
    pub(super) standing: Standing,
    /// Whether somebody waits for it.
    pub(super) waiter: Option<Waiter>,
}

impl Tenure {
    pub(super) fn new(lock: Lock, set: SetId, now: Instant) -> Self {
        let phase = Phase::Asking { heads: Vec::new(), offers: Vec::new(), disagreeing_since: None };
        Self {
            lock,
            set,
            phase,
            seats: Default::default(),
            start: Stamp::ZERO,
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
    pub(super) fn drop_dead_seats(&mut self, cx: &Context) {
        for (slot, seat) in self.seats.iter_mut().enumerate() {
            if seat.session != cx.sessions[self.set.server(slot)].serial() {
                *seat = Seat::default();
            }
        }
    }

    pub(super) fn note_grant(&mut self, slot: usize, grant: Grant) {
        let Grant { id, standing, head, waiter, cells } = grant;
        self.seats[slot].held = Some(Held { id, standing, waiter });
        if let (Phase::Asking { heads, offers, .. }, false) = (&mut self.phase, standing.partial) {
            if heads.iter().all(|(stamp, _)| *stamp != standing.last) {
                heads.push((standing.last, head));
            }
            offers.extend(cells.map(|(stripes, fragment)| Offer {
                slot,
                at: standing.last,
                stripes,
                fragment,
            }));
        }
    }

    pub(super) fn held_mut(&mut self, slot: usize, id: GrantId) -> Option<&mut Held> {
        self.seats[slot].held.as_mut().filter(|held| held.id == id)
    }

    /// The grants, by slot.
    pub(super) fn held(&self) -> impl Iterator<Item = (usize, &Held)> {
        self.seats.iter().enumerate().filter_map(|(slot, seat)| Some((slot, seat.held.as_ref()?)))
    }

    /// The grants that surely stand at this moment.
    pub(super) fn leased<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = (usize, &'a Held)> {
        self.held().filter(|(slot, _)| cx.sessions[self.set.server(*slot)].is_leased(cx.now))
    }

    /// The grants of servers that are answering.
    pub(super) fn answering<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = (usize, &'a Held)> {
        self.held().filter(|(slot, _)| cx.sessions[self.set.server(*slot)].is_answering())
    }

    /// Whether a server has, or is about to have, everything up to our last record.
    pub(super) fn is_in_step(&self, slot: usize) -> bool {
        self.seats[slot].held.as_ref().is_some_and(|Held { standing, .. }| {
            let ours = standing.last == self.start
                || standing.last > self.start && standing.last.tenure == self.lock.tenure;
            ours && standing.last >= self.seats[slot].missed
                && standing.promised <= self.start.epoch
                && !standing.partial
        })
    }

    /// Whether a server's copy counts for nothing. It may be up to date, and only wait to be told to check that.
    pub(super) fn is_partial(&self, slot: usize) -> bool {
        self.seats[slot].held.as_ref().is_some_and(|held| held.standing.partial)
    }

    pub(super) fn count_in_step(&self) -> usize {
        (0..SET_SIZE).filter(|&slot| self.is_in_step(slot)).count()
    }

    /// Whether a server holds a stray record or promise, which only a takeover can clear.
    pub(super) fn is_astray(&self, held: &Held) -> bool {
        let Standing { last, promised, partial, .. } = held.standing;
        !partial && (promised > self.start.epoch || last > self.start && last.tenure != self.lock.tenure)
    }

    /// The grants under which the next record can be accepted.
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
