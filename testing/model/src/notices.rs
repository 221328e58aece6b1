//! Notices: nobody is shown a change while a holder's kernel still answers from an older copy.
//!
//! One holder and one log entry. The leader may die at any moment, and its successors too. Servers restart
//! any number of times, and the holder may fall silent to any of them.
//!
//! Clocks appear only as the order that they enforce: the holder stops counting on a server before that
//! server stops waiting for it, or has been up for a lease. While it counts on too few, its kernel asks.

use sixfold_protocol::reference::{NOTICE_QUORUM, REFERENCE_QUORUM};
use sixfold_protocol::{READ_QUORUM, SET_SIZE, WRITE_QUORUM};

use crate::search::{Model, Next, Promise, require};

/// The change is shown when its author is answered, or when any read sees it.
pub const COPY_IS_CURRENT: Promise = "a copy that is trusted misses no change that has been shown";

/// This model needs no bounds.
#[derive(Clone, Copy, Debug)]
pub struct Notices {
    /// A rule to break.
    pub flaw: Option<Flaw>,
}

/// Ways to weaken the rules. Each breaks the promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The holder trusts its copy on the word of two servers.
    StandOnTwo,
    /// The leader shows the change once three servers are clear.
    ClearOnThree,
    /// A server stops waiting for a holder that it still vouches for.
    DropWhileVouching,
    /// One server's giving up on the holder counts for all.
    OneTimeoutWillDo,
    /// A server that has just started says that it has nobody to tell.
    AnswerAtOnce,
    /// A new leader serves without repeating the notice.
    NoRepeat,
    /// The servers hear of the commit before the notice is over, and a new leader takes their word.
    AnnounceBeforeNotice,
    /// The holder's read is ordered before an entry in flight.
    ReadOvertakes,
    /// A server that gets the reference again counts without a new read.
    CountWithoutReading,
}

/// What the holder believes of one server.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Belief {
    #[default]
    Nothing,
    /// It has the reference, and vouches.
    Confirmed,
    /// That has been so since before the holder's last read.
    Unbroken,
}

/// What the leader knows of one server.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Report {
    #[default]
    None,
    /// It has the entry, and the holder is in its audience.
    Audience,
    /// It has the entry, and nobody left to tell.
    Clear,
    /// It has answered the notice, without the entry.
    ClearWithoutEntry,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Server {
    has_reference: bool,
    /// A belief without the reference is in a server that started less than a lease ago.
    belief: Belief,
    report: Report,
}

/// The whole system.
#[derive(Clone, Default, Hash)]
pub struct State {
    servers: [Server; SET_SIZE],
    is_sent: bool,
    is_successor: bool,
    is_announced: bool,
    is_shown: bool,
    is_copy_new: bool,
}

impl State {
    fn count(&self, test: impl Fn(&Server) -> bool) -> usize {
        self.servers.iter().filter(|server| test(server)).count()
    }

    /// A successor needs only four grants that agree, or four copies of its recovery entry.
    fn is_decided(&self) -> bool {
        let quorum = if self.is_successor { READ_QUORUM } else { WRITE_QUORUM };
        self.count(|server| matches!(server.report, Report::Audience | Report::Clear)) >= quorum
    }

    /// Notes a server's answer. One that speaks `for_all` clears each server with the same audience.
    fn clear(&mut self, number: usize, for_all: bool) {
        for (other, Server { report, .. }) in self.servers.iter_mut().enumerate() {
            match *report {
                Report::None if other == number => *report = Report::ClearWithoutEntry,
                Report::Audience if other == number || for_all => *report = Report::Clear,
                _ => {}
            }
        }
    }
}

impl Model for Notices {
    type State = State;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, next: &mut Next<State>) {
        // Nothing can go wrong after that.
        if state.is_copy_new {
            return;
        }
        if !state.is_sent || state.is_shown || self.has(Flaw::ReadOvertakes) {
            next.step(format_args!("the holder reads"), |state| {
                state.is_copy_new = state.is_shown;
                for server in state.servers.iter_mut().filter(|it| it.belief == Belief::Confirmed) {
                    server.belief = Belief::Unbroken;
                }
            });
        }
        for number in 0..SET_SIZE {
            self.reference_steps(state, number, next);
            if state.is_sent && !state.is_shown {
                self.notice_steps(state, number, next);
            }
        }
        if !state.is_shown {
            self.leader_steps(state, next);
        }
    }

    fn check(&self, state: &State) -> Result<(), Promise> {
        let quorum = REFERENCE_QUORUM - usize::from(self.has(Flaw::StandOnTwo));
        let is_trusted = state.count(|server| server.belief == Belief::Unbroken) >= quorum;
        require(!(is_trusted && state.is_shown) || state.is_copy_new, COPY_IS_CURRENT)
    }

    fn sort(&self, state: &mut State) {
        if state.is_shown {
            state.servers.iter_mut().for_each(|server| server.report = Report::None);
        }
        state.servers.sort_unstable();
    }
}

impl Notices {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn leader_steps(&self, state: &State, next: &mut Next<State>) {
        if !state.is_sent {
            return next.step(format_args!("the leader sends the entry"), |state| state.is_sent = true);
        }
        let quorum = NOTICE_QUORUM - usize::from(self.has(Flaw::ClearOnThree));
        let is_noticed = state.count(|server| server.report >= Report::Clear) >= quorum;
        let needs_no_notice = state.is_successor && (state.is_announced || self.has(Flaw::NoRepeat));
        if state.is_decided() && (is_noticed || needs_no_notice) {
            next.step(format_args!("the leader shows the change"), |state| state.is_shown = true);
        }
        if state.is_decided() && self.has(Flaw::AnnounceBeforeNotice) {
            next.step(format_args!("the leader announces the commit"), |state| state.is_announced = true);
        }
        next.step(format_args!("another leader takes over"), |state| {
            state.is_successor = true;
            state.servers.iter_mut().for_each(|server| server.report = Report::None);
        });
    }

    fn reference_steps(&self, state: &State, number: usize, next: &mut Next<State>) {
        let server = state.servers[number];
        if server.has_reference {
            next.step(format_args!("server {number} restarts"), |state| {
                state.servers[number].has_reference = false;
            });
        } else if server.belief == Belief::Nothing {
            let belief =
                if self.has(Flaw::CountWithoutReading) { Belief::Unbroken } else { Belief::Confirmed };
            next.step(format_args!("server {number} confirms the reference"), |state| {
                state.servers[number] = Server { has_reference: true, belief, ..server };
            });
        } else {
            next.step(format_args!("the last vouch of server {number} runs out"), |state| {
                state.servers[number].belief = Belief::Nothing;
            });
        }
    }

    fn notice_steps(&self, state: &State, number: usize, next: &mut Next<State>) {
        let server = state.servers[number];
        let is_young = !server.has_reference && server.belief != Belief::Nothing;
        if server.report == Report::None && !is_young {
            next.step(format_args!("server {number} accepts or grants, and names its audience"), |state| {
                state.servers[number].report =
                    if server.has_reference { Report::Audience } else { Report::Clear };
            });
        }
        if !state.is_decided() || server.report >= Report::Clear {
            return;
        }
        if server.has_reference {
            next.step(format_args!("the holder heeds the notice through server {number}"), |state| {
                state.is_copy_new = true;
                state.clear(number, true);
            });
            next.step(format_args!("server {number} stops waiting, and drops the reference"), |state| {
                state.servers[number].has_reference = false;
                if !self.has(Flaw::DropWhileVouching) {
                    state.servers[number].belief = Belief::Nothing;
                }
                state.clear(number, self.has(Flaw::OneTimeoutWillDo));
            });
        } else if !is_young || self.has(Flaw::AnswerAtOnce) {
            next.step(format_args!("server {number} has nobody to tell"), |state| state.clear(number, false));
        }
    }
}
