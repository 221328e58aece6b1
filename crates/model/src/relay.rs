//! Relayed operations: an update happens at most once, and what its client was told stays true.
//!
//! One client sends one update to each combiner in turn, for as long as it hears nothing. Any of them
//! may pause anywhere, and take the lock at any time. The client taking the lock itself is just one
//! more combiner. The six servers are reduced to what [`records`](crate::records) shows of them: a new
//! holder keeps or drops the record in flight, once and for all.

use crate::search::{Model, Next, Promise, require};

/// However many copies are run.
pub const AT_MOST_ONCE: Promise = "an update is applied at most once";
/// Done means applied, and refused means never applied.
pub const ANSWER_IS_TRUE: Promise = "an answer stays true";
/// A read that follows the answer, or the failure, shows how the update ends.
pub const READ_IS_FINAL: Promise = "a finished update stays as first seen";

/// Enough for one before the first copy is sent, and one after.
const PRUNES_MAX: u8 = 2;

/// The bounds of a search.
#[derive(Clone, Copy, Debug)]
pub struct Relay {
    /// How many combiners the update may be sent to.
    pub combiners: usize,
    /// A rule to break.
    pub flaw: Option<Flaw>,
}

/// Ways to weaken the rules. Each breaks a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Only a copy that is marked as a retry is looked up in the receipts.
    OnlyRetriesLook,
    /// A confirmed update leaves no trace in its client's receipt.
    ConfirmErases,
    /// Receipts are pruned without raising the floor.
    NoFloor,
    /// A retry names the newest record that its client has seen, and not the one that the first copy named.
    RetryNamesNewerRecord,
    /// A retry that is refused leaves no receipt.
    RefusalLeavesNoReceipt,
    /// The client accepts an answer to an earlier copy.
    HeedEarlierCopy,
    /// The client reports failure while a copy's deadline has yet to pass.
    FailBeforeDeadline,
    /// A read is answered without waiting for the record in flight.
    ReadPastRecordInFlight,
    /// A read is answered from a cache whose lease has ended.
    ReadWithoutLease,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Answer {
    Done,
    Refused,
    Unknown,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Receipt {
    #[default]
    None,
    Listed(Answer),
    /// No longer listed, but the receipt says that the client has finished with it.
    Confirmed,
}

#[derive(Clone, Copy, Default, Hash)]
struct Inode {
    applied: u8,
    receipt: Receipt,
    /// Stands for a place in the log. It rises whenever receipts are pruned.
    floor: u8,
    /// Whether the update would succeed now, as a create does once the name is free.
    possible: bool,
}

#[derive(Clone, Copy, Default, Hash)]
struct Combiner {
    cache: Inode,
    /// It has a copy of the update and has not answered it.
    queued: bool,
    /// That copy's deadline has passed.
    expired: bool,
    /// The place in the log that the copy names.
    seen: u8,
    answer: Option<Answer>,
}

/// The whole system.
#[derive(Clone, Default, Hash)]
pub struct State {
    saved: Inode,
    holder: usize,
    /// The holder's unsaved record.
    in_flight: Option<Inode>,
    /// Those that the update has been sent to come first.
    combiners: Vec<Combiner>,
    sent: usize,
    told: Option<Answer>,
    /// How many times a later read saw the update applied.
    seen: Option<u8>,
}

impl State {
    /// Saves a change by the holder.
    fn save(&mut self, inode: Inode) {
        (self.saved, self.combiners[self.holder].cache, self.in_flight) = (inode, inode, None);
    }

    fn answer(&mut self, answer: Answer) {
        let holder = &mut self.combiners[self.holder];
        (holder.queued, holder.answer) = (false, Some(answer));
    }
}

impl Model for Relay {
    type State = State;

    fn start(&self) -> State {
        State { combiners: vec![Combiner::default(); self.combiners], ..State::default() }
    }

    fn steps(&self, state: &State, next: &mut Next<State>) {
        match state.told {
            None => self.client_steps(state, next),
            Some(_) => self.read_steps(state, next),
        }
        for number in 0..self.combiners {
            for (verb, outcome) in [("keeps", state.in_flight), ("drops", None)] {
                next.step(format_args!("combiner {number} takes over, and {verb} the tail"), |state| {
                    state.holder = number;
                    state.save(outcome.unwrap_or(state.saved));
                });
            }
            if number < state.sent {
                next.step(format_args!("the deadline passes at combiner {number}"), |state| {
                    state.combiners[number].expired = true;
                });
            }
        }
        match state.in_flight {
            Some(record) => next.step(format_args!("the record is saved"), |state| {
                state.save(record);
                if let Receipt::Listed(answer) = record.receipt {
                    state.answer(answer);
                }
            }),
            None => self.holder_steps(state, next),
        }
    }

    fn check(&self, state: &State) -> Result<(), Promise> {
        let applied = state.saved.applied;
        require(applied <= 1, AT_MOST_ONCE)?;
        let untrue = Some(if applied == 0 { Answer::Done } else { Answer::Refused });
        require(state.told != untrue, ANSWER_IS_TRUE)?;
        require(state.seen.is_none_or(|seen| seen == applied), READ_IS_FINAL)
    }
}

impl Relay {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn client_steps(&self, state: &State, next: &mut Next<State>) {
        if state.sent < self.combiners {
            next.step(format_args!("the client sends to combiner {}", state.sent), |state| {
                let is_afresh = state.sent == 0 || self.has(Flaw::RetryNamesNewerRecord);
                let seen = if is_afresh { state.saved.floor } else { state.combiners[0].seen };
                state.combiners[state.sent] = Combiner { queued: true, seen, ..state.combiners[state.sent] };
                state.sent += 1;
            });
        }
        let copies = &state.combiners[..state.sent];
        for (number, combiner) in copies.iter().enumerate() {
            if let Some(answer) = combiner.answer
                && (number + 1 == state.sent || self.has(Flaw::HeedEarlierCopy))
            {
                next.step(format_args!("the client hears {answer:?}"), |state| state.told = Some(answer));
            }
        }
        if copies.iter().all(|combiner| combiner.expired) || self.has(Flaw::FailBeforeDeadline) {
            next.step(format_args!("the client reports failure"), |state| state.told = Some(Answer::Unknown));
        }
    }

    fn read_steps(&self, state: &State, next: &mut Next<State>) {
        let settled = state.in_flight.is_none() || self.has(Flaw::ReadPastRecordInFlight);
        for (number, combiner) in state.combiners.iter().enumerate() {
            if state.seen.is_none() && settled && (number == state.holder || self.has(Flaw::ReadWithoutLease))
            {
                next.step(format_args!("combiner {number} answers a read"), |state| {
                    state.seen = Some(combiner.cache.applied);
                });
            }
        }
    }

    fn holder_steps(&self, state: &State, next: &mut Next<State>) {
        let (inode, holder) = (state.saved, state.combiners[state.holder]);
        if holder.queued && !holder.expired {
            next.step(format_args!("combiner {} runs the update", state.holder), |state| self.run(state));
        }
        next.step(format_args!("another client makes the update possible, or impossible"), |state| {
            state.save(Inode { possible: !inode.possible, ..inode });
        });
        if inode.floor < PRUNES_MAX {
            next.step(format_args!("receipts are pruned"), |state| {
                let floor = inode.floor + u8::from(!self.has(Flaw::NoFloor));
                state.save(Inode { receipt: Receipt::None, floor, ..inode });
            });
        }
        if state.told.is_some() {
            let receipt = if self.has(Flaw::ConfirmErases) { Receipt::None } else { Receipt::Confirmed };
            next.step(format_args!("the client's next update confirms this one"), |state| {
                state.save(Inode { receipt, ..inode });
            });
        }
    }

    fn run(&self, state: &mut State) {
        let (inode, retry) = (state.saved, state.holder > 0);
        let looks = retry || !self.has(Flaw::OnlyRetriesLook);
        match inode.receipt {
            Receipt::Listed(answer) if looks => state.answer(answer),
            Receipt::Confirmed if looks => state.answer(Answer::Unknown),
            _ if state.combiners[state.holder].seen < inode.floor => state.answer(Answer::Unknown),
            _ if inode.possible => {
                let receipt = Receipt::Listed(Answer::Done);
                state.in_flight = Some(Inode { applied: inode.applied + 1, receipt, ..inode });
            }
            _ if retry && !self.has(Flaw::RefusalLeavesNoReceipt) => {
                state.in_flight = Some(Inode { receipt: Receipt::Listed(Answer::Refused), ..inode });
            }
            _ => state.answer(Answer::Refused),
        }
    }
}
