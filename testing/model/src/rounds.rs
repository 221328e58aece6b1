//! Rounds of notices, and the reads that pass entries of which nobody has been told.
//!
//! One holder, and two leaders in turn. Every entry makes the file longer. The second leader keeps some of the entries that the
//! first had in flight, and the sizes of the rest never come to be. A notice may arrive after any delay.
//!
//! [`notices`](crate::notices) shows that a round ends only once the holder has confirmed, or knows that it is not sure.

use crate::notices::COPY_IS_CURRENT;
use crate::search::{Model, Next, Promise, require};

/// The kernel shows its size to `FIONREAD`.
pub const NO_READ_GOES_BACK: Promise = "no read is answered with less than a kernel or a read has shown";
/// A new leader could correct such a size, but only after it has been shown.
pub const NO_FALSE_SIZE: Promise = "a kernel gets no size that the file will not have had";

/// The entries that each leader writes.
const ENTRIES: u8 = 3;

/// This model needs no bounds.
#[derive(Clone, Copy, Debug)]
pub struct Rounds {
    /// A rule to break.
    pub flaw: Option<Flaw>,
}

/// Ways to weaken the rules. Each breaks a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A notice leaves beside its entries, before five servers have them.
    NoticeBeforeFive,
    /// A read passes an entry whose notice has left.
    ReadPassesNotice,
    /// A read that waits for a round gets the newest entry, and not the round's.
    ReadBehindRoundSeesAll,
    /// A round also commits the entries that have reached five servers meanwhile.
    CommitBeyondRound,
    /// A new leader answers reads before it has repeated the notice.
    ReadBeforeRepeat,
    /// The holder takes a notice although it has seen a later commit.
    TakeLateNotice,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Version {
    seq: u8,
    term: u8,
}

#[derive(Clone, Copy, Hash)]
struct Round {
    of: Version,
    is_over: bool,
    /// What a read that waits for the round will be answered with.
    read: Option<u8>,
}

/// The whole system.
#[derive(Clone, Default, Hash)]
pub struct State {
    /// The last `seq` that the second leader has kept, once it leads.
    kept: Option<u8>,
    committed: u8,
    on_five: u8,
    sent: u8,
    round: Option<Round>,
    in_transit: Vec<Version>,
    copy: Version,
    /// The holder's newest notice, and the newest commit that an answer has shown it.
    heard: Version,
    seen: u8,
    is_unsure: bool,
    /// The most that any read has been answered with.
    read: u8,
    has_gone_back: bool,
}

impl State {
    fn version(&self, seq: u8) -> Version {
        Version { seq, term: self.kept.is_some_and(|kept| seq > kept).into() }
    }

    fn begin_round(&mut self, seq: u8) {
        self.round = Some(Round { of: self.version(seq), is_over: false, read: None });
        self.in_transit.push(self.version(seq));
    }

    fn answer(&mut self, seq: u8) {
        self.has_gone_back = seq < self.copy.seq.max(self.read);
        (self.read, self.seen) = (seq, self.committed);
    }
}

impl Model for Rounds {
    type State = State;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, next: &mut Next<State>) {
        self.leader_steps(state, next);
        self.read_steps(state, next);
        for kept in (state.on_five..=state.sent).filter(|_| state.kept.is_none()) {
            next.step(format_args!("another leader takes over at entry {kept}"), |state| {
                (state.kept, state.on_five, state.sent, state.round) = (Some(kept), kept, kept, None);
                if kept > state.committed && !self.has(Flaw::ReadBeforeRepeat) {
                    state.begin_round(kept);
                }
            });
        }
        for (index, &of) in state.in_transit.iter().enumerate() {
            next.step(format_args!("the notice of entry {} arrives", of.seq), |state| {
                state.in_transit.remove(index);
                if of > state.heard && (of.seq > state.seen || self.has(Flaw::TakeLateNotice)) {
                    (state.copy, state.heard) = (of, of);
                }
                state.round.iter_mut().for_each(|round| round.is_over |= round.of == of);
            });
        }
    }

    fn check(&self, state: &State) -> Result<(), Promise> {
        require(state.copy == state.version(state.copy.seq), NO_FALSE_SIZE)?;
        require(state.is_unsure || state.copy.seq >= state.committed.max(state.read), COPY_IS_CURRENT)?;
        require(!state.has_gone_back, NO_READ_GOES_BACK)
    }
}

impl Rounds {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn leader_steps(&self, state: &State, next: &mut Next<State>) {
        if state.sent < state.kept.unwrap_or(0) + ENTRIES {
            next.step(format_args!("the leader sends an entry"), |state| state.sent += 1);
        }
        if state.on_five < state.sent {
            next.step(format_args!("five servers have the next entry"), |state| state.on_five += 1);
        }
        let due = if self.has(Flaw::NoticeBeforeFive) { state.sent } else { state.on_five };
        match state.round {
            None if state.committed < due => {
                next.step(format_args!("a round begins"), |it| it.begin_round(due))
            }
            Some(round) if !round.is_over => {
                next.step(format_args!("the servers give the holder up"), |state| {
                    (state.round, state.is_unsure) = (Some(Round { is_over: true, ..round }), true);
                })
            }
            Some(Round { of, read, .. }) if of.seq <= state.on_five => {
                next.step(format_args!("the round's entries commit"), |state| {
                    state.committed = if self.has(Flaw::CommitBeyondRound) { state.on_five } else { of.seq };
                    state.round = None;
                    read.into_iter().for_each(|seq| state.answer(seq));
                })
            }
            _ => {}
        }
    }

    fn read_steps(&self, state: &State, next: &mut Next<State>) {
        if state.committed == state.sent {
            next.step(format_args!("the holder reads the inode"), |state| {
                (state.copy, state.seen) = (state.version(state.committed), state.committed);
                state.is_unsure = false;
            });
        }
        match state.round.filter(|_| !self.has(Flaw::ReadPassesNotice)) {
            None => {
                next.step(format_args!("a read passes the entries in flight"), |it| it.answer(it.committed))
            }
            Some(round) => next.step(format_args!("a read waits for the round"), |state| {
                let seq = if self.has(Flaw::ReadBehindRoundSeesAll) { state.sent } else { round.of.seq };
                state.round = Some(Round { read: Some(seq), ..round });
            }),
        }
    }
}
