//! Rounds of notices: a home tells a holder of a new size beside the commit, and reads pass the entries that nobody was told of.
//!
//! One holder, and two leaders in turn. Every entry makes the file longer. The second leader keeps some of the entries that the
//! first had in flight, and the sizes of the rest never come to be. A notice may arrive after any delay.
//!
//! [`notices`](crate::notices) shows that a round ends only once the holder has confirmed, or knows that it is not sure.

use crate::notices::COPY_IS_CURRENT;
use crate::search::{Model, Next, Promise, require};

/// The kernel shows its size to `FIONREAD`.
pub const NO_READ_GOES_BACK: Promise = "no read is answered with less than a kernel has shown";
/// The holder reads the inode soon after a notice that was ahead, unless another has come.
pub const FALSE_SIZE_IS_CORRECTED: Promise = "a holder that has a size which was lost is going to read again";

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
    /// A read passes an entry whose notice has left.
    ReadPassesNotice,
    /// It does so once the holder has confirmed, although the entry is not on five.
    ReadPassesConfirmedNotice,
    /// The holder orders a notice that is ahead by its own entry, and not by the committed one before.
    OrderByOwnEntry,
    /// The holder takes such a notice although it has seen a later commit than the one before.
    LateByOwnEntry,
    /// A leader is ahead of an entry that its predecessor has written.
    AheadOfAnotherTerm,
    /// The holder takes a size that is ahead for committed.
    NoSecondLook,
    /// Any later notice spares the holder its read, even one that it ignores.
    AnyNoticeSettles,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Version {
    seq: u8,
    term: u8,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Notice {
    of: Version,
    /// The newest committed entry, if the notice has left before its own was on five.
    ahead_of: Option<Version>,
}

/// The whole system.
#[derive(Clone, Default, Hash)]
pub struct State {
    /// The last `seq` that the second leader has kept, once it leads.
    kept: Option<u8>,
    committed: u8,
    on_five: u8,
    sent: u8,
    /// The notice under way, and whether the leader has stopped waiting for the holder.
    round: Option<(Notice, bool)>,
    in_transit: Vec<Notice>,
    copy: Version,
    /// The place of the holder's last notice in their order.
    heard: (Version, bool),
    seen: u8,
    is_unsure: bool,
    will_read: bool,
    has_gone_back: bool,
}

impl State {
    fn version(&self, seq: u8) -> Version {
        Version { seq, term: self.kept.is_some_and(|kept| seq > kept).into() }
    }

    fn is_copy_lost(&self) -> bool {
        self.copy != self.version(self.copy.seq)
    }

    fn begin_round(&mut self, seq: u8, ahead_of: Option<Version>) {
        let notice = Notice { of: self.version(seq), ahead_of };
        self.round = Some((notice, false));
        self.in_transit.push(notice);
    }
}

impl Model for Rounds {
    type State = State;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, next: &mut Next<State>) {
        self.leader_steps(state, next);
        for kept in (state.on_five..=state.sent).filter(|_| state.kept.is_none()) {
            next.step(format_args!("another leader takes over at entry {kept}"), |state| {
                (state.kept, state.on_five, state.sent, state.round) = (Some(kept), kept, kept, None);
                if kept > state.committed {
                    state.begin_round(kept, None);
                }
            });
        }
        for (index, notice) in state.in_transit.iter().enumerate() {
            next.step(format_args!("the notice of entry {} arrives", notice.of.seq), |state| {
                state.in_transit.remove(index);
                self.take(state, *notice);
            });
        }
        if state.committed == state.sent {
            next.step(format_args!("the holder reads the inode"), |state| {
                (state.copy, state.seen) = (state.version(state.committed), state.committed);
                (state.is_unsure, state.will_read) = (false, false);
            });
        }
        let may_pass = state.round.is_none_or(|(_, is_over)| {
            self.has(Flaw::ReadPassesNotice) || is_over && self.has(Flaw::ReadPassesConfirmedNotice)
        });
        if may_pass {
            next.step(format_args!("a read passes the entries in flight"), |state| {
                state.has_gone_back = state.copy.seq > state.committed && !state.is_copy_lost();
                state.seen = state.committed;
            });
        }
    }

    fn check(&self, state: &State) -> Result<(), Promise> {
        let has_up_to = state.kept.filter(|_| state.is_copy_lost()).unwrap_or(state.copy.seq);
        require(state.is_unsure || has_up_to >= state.committed, COPY_IS_CURRENT)?;
        require(!state.is_copy_lost() || state.will_read || state.is_unsure, FALSE_SIZE_IS_CORRECTED)?;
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
        let (base, term) = (state.version(state.committed), u8::from(state.kept.is_some()));
        match state.round {
            None if state.committed < state.on_five => {
                next.step(format_args!("a round begins"), |state| state.begin_round(state.on_five, None))
            }
            None if state.committed < state.sent
                && (base.term == term || self.has(Flaw::AheadOfAnotherTerm)) =>
            {
                next.step(format_args!("a round begins ahead"), |state| {
                    state.begin_round(state.sent, Some(base))
                })
            }
            Some((notice, false)) => next.step(format_args!("the servers give the holder up"), |state| {
                (state.round, state.is_unsure) = (Some((notice, true)), true);
            }),
            Some((notice, true)) if notice.of.seq <= state.on_five => {
                next.step(format_args!("the round's entries commit"), |state| {
                    (state.committed, state.round) = (notice.of.seq, None);
                })
            }
            _ => {}
        }
    }

    /// The holder confirms every notice, whether or not it is news.
    fn take(&self, state: &mut State, notice: Notice) {
        let (base, is_ahead) = (notice.ahead_of.unwrap_or(notice.of), notice.ahead_of.is_some());
        let place = (if self.has(Flaw::OrderByOwnEntry) { notice.of } else { base }, is_ahead);
        let first_seq =
            if self.has(Flaw::LateByOwnEntry) { notice.of.seq } else { base.seq + u8::from(is_ahead) };
        state.will_read &= !self.has(Flaw::AnyNoticeSettles);
        if place > state.heard && first_seq > state.seen {
            (state.copy, state.heard) = (notice.of, place);
            state.will_read = is_ahead && !self.has(Flaw::NoSecondLook);
        }
        if let Some((_, is_over)) = state.round.as_mut().filter(|(awaited, _)| *awaited == notice) {
            *is_over = true;
        }
    }
}
