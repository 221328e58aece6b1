//! Forwarded operations: a write operation happens at most once, and what its client was told stays true.
//!
//! One client sends one write operation to each home in turn, for as long as it hears nothing. Any of them
//! may pause anywhere, and take the lock at any time. The client taking the lock itself is just one
//! more home. The six servers are reduced to what [`entries`](crate::entries) shows of them: a new
//! holder keeps or drops the log entry in flight, once and for all.

use crate::search::{Model, Next, Promise, require};

/// However many copies are run.
pub const AT_MOST_ONCE: Promise = "any write is applied at most once";
/// Done means applied, and refused means never applied.
pub const ANSWER_IS_TRUE: Promise = "an answer stays true";
/// A read that follows the answer, or the failure, shows how the write operation ends.
pub const READ_IS_FINAL: Promise = "a finished write operation stays as first seen";

/// Enough for one before the first copy is sent, and one after.
const PRUNES_MAX: u8 = 2;

/// The bounds of a search.
#[derive(Clone, Copy, Debug)]
pub struct Forward {
    /// How many homes the write operation may be sent to.
    pub homes: usize,
    /// A rule to break.
    pub flaw: Option<Flaw>,
}

/// Ways to weaken the rules. Each breaks a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Only a copy that is marked as a retry is looked up in the cached replies.
    OnlyRetriesConsultCache,
    /// A confirmed write operation leaves no trace in its client's cached reply.
    ConfirmErases,
    /// Cached replies are pruned without raising the low-water mark.
    NoLowWaterMark,
    /// A retry names the newest log entry that its client has seen, and not the one that the first copy named.
    RetryNamesNewerEntry,
    /// A retry that is refused leaves no cached reply.
    RefusalLeavesNoCachedReply,
    /// The client accepts an answer to an earlier copy.
    HeedEarlierCopy,
    /// The client reports failure while a copy's deadline has yet to pass.
    FailBeforeDeadline,
    /// A read is answered without waiting for the log entry in flight.
    ReadPastEntryInFlight,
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
enum ReplyCache {
    #[default]
    None,
    Listed(Answer),
    /// No longer listed, but the cached reply says that the client has finished with it.
    Confirmed,
}

#[derive(Clone, Copy, Default, Hash)]
struct Inode {
    applied: u8,
    reply_cache: ReplyCache,
    /// Stands for a place in the log. It rises whenever cached replies are pruned.
    low_water_mark: u8,
    /// Whether the write operation would succeed now, as a create does once the name is free.
    possible: bool,
}

#[derive(Clone, Copy, Default, Hash)]
struct Home {
    cache: Inode,
    /// It has a copy of the write operation and has not answered it.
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
    committed: Inode,
    holder: usize,
    /// The holder's uncommitted entry.
    in_flight: Option<Inode>,
    /// Those that the write operation has been sent to come first.
    homes: Vec<Home>,
    sent: usize,
    told: Option<Answer>,
    /// How many times a later read saw the write operation applied.
    seen: Option<u8>,
}

impl State {
    /// Commits a change by the holder.
    fn commit(&mut self, inode: Inode) {
        (self.committed, self.homes[self.holder].cache, self.in_flight) = (inode, inode, None);
    }

    fn answer(&mut self, answer: Answer) {
        let holder = &mut self.homes[self.holder];
        (holder.queued, holder.answer) = (false, Some(answer));
    }
}

impl Model for Forward {
    type State = State;

    fn start(&self) -> State {
        State { homes: vec![Home::default(); self.homes], ..State::default() }
    }

    fn steps(&self, state: &State, next: &mut Next<State>) {
        match state.told {
            None => self.client_steps(state, next),
            Some(_) => self.read_steps(state, next),
        }
        for number in 0..self.homes {
            for (verb, outcome) in [("keeps", state.in_flight), ("drops", None)] {
                next.step(format_args!("home {number} takes over, and {verb} the tail"), |state| {
                    state.holder = number;
                    state.commit(outcome.unwrap_or(state.committed));
                });
            }
            if number < state.sent {
                next.step(format_args!("the deadline passes at home {number}"), |state| {
                    state.homes[number].expired = true;
                });
            }
        }
        match state.in_flight {
            Some(entry) => next.step(format_args!("the log entry is committed"), |state| {
                state.commit(entry);
                if let ReplyCache::Listed(answer) = entry.reply_cache {
                    state.answer(answer);
                }
            }),
            None => self.holder_steps(state, next),
        }
    }

    fn check(&self, state: &State) -> Result<(), Promise> {
        let applied = state.committed.applied;
        require(applied <= 1, AT_MOST_ONCE)?;
        let untrue = Some(if applied == 0 { Answer::Done } else { Answer::Refused });
        require(state.told != untrue, ANSWER_IS_TRUE)?;
        require(state.seen.is_none_or(|seen| seen == applied), READ_IS_FINAL)
    }
}

impl Forward {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn client_steps(&self, state: &State, next: &mut Next<State>) {
        if state.sent < self.homes {
            next.step(format_args!("the client sends to home {}", state.sent), |state| {
                let is_afresh = state.sent == 0 || self.has(Flaw::RetryNamesNewerEntry);
                let seen = if is_afresh { state.committed.low_water_mark } else { state.homes[0].seen };
                state.homes[state.sent] = Home { queued: true, seen, ..state.homes[state.sent] };
                state.sent += 1;
            });
        }
        let copies = &state.homes[..state.sent];
        for (number, home) in copies.iter().enumerate() {
            if let Some(answer) = home.answer
                && (number + 1 == state.sent || self.has(Flaw::HeedEarlierCopy))
            {
                next.step(format_args!("the client hears {answer:?}"), |state| state.told = Some(answer));
            }
        }
        if copies.iter().all(|home| home.expired) || self.has(Flaw::FailBeforeDeadline) {
            next.step(format_args!("the client reports failure"), |state| state.told = Some(Answer::Unknown));
        }
    }

    fn read_steps(&self, state: &State, next: &mut Next<State>) {
        let settled = state.in_flight.is_none() || self.has(Flaw::ReadPastEntryInFlight);
        for (number, home) in state.homes.iter().enumerate() {
            if state.seen.is_none() && settled && (number == state.holder || self.has(Flaw::ReadWithoutLease))
            {
                next.step(format_args!("home {number} answers a read"), |state| {
                    state.seen = Some(home.cache.applied);
                });
            }
        }
    }

    fn holder_steps(&self, state: &State, next: &mut Next<State>) {
        let (inode, holder) = (state.committed, state.homes[state.holder]);
        if holder.queued && !holder.expired {
            next.step(format_args!("home {} runs the write operation", state.holder), |state| {
                self.run(state)
            });
        }
        next.step(
            format_args!("another client makes the write operation possible, or impossible"),
            |state| {
                state.commit(Inode { possible: !inode.possible, ..inode });
            },
        );
        if inode.low_water_mark < PRUNES_MAX {
            next.step(format_args!("cached replies are pruned"), |state| {
                let low_water_mark = inode.low_water_mark + u8::from(!self.has(Flaw::NoLowWaterMark));
                state.commit(Inode { reply_cache: ReplyCache::None, low_water_mark, ..inode });
            });
        }
        if state.told.is_some() {
            let reply_cache =
                if self.has(Flaw::ConfirmErases) { ReplyCache::None } else { ReplyCache::Confirmed };
            next.step(format_args!("the client's next write operation confirms this one"), |state| {
                state.commit(Inode { reply_cache, ..inode });
            });
        }
    }

    fn run(&self, state: &mut State) {
        let (inode, retry) = (state.committed, state.holder > 0);
        let looks = retry || !self.has(Flaw::OnlyRetriesConsultCache);
        match inode.reply_cache {
            ReplyCache::Listed(answer) if looks => state.answer(answer),
            ReplyCache::Confirmed if looks => state.answer(Answer::Unknown),
            _ if state.homes[state.holder].seen < inode.low_water_mark => state.answer(Answer::Unknown),
            _ if inode.possible => {
                let reply_cache = ReplyCache::Listed(Answer::Done);
                state.in_flight = Some(Inode { applied: inode.applied + 1, reply_cache, ..inode });
            }
            _ if retry && !self.has(Flaw::RefusalLeavesNoCachedReply) => {
                state.in_flight = Some(Inode { reply_cache: ReplyCache::Listed(Answer::Refused), ..inode });
            }
            _ => state.answer(Answer::Refused),
        }
    }
}
