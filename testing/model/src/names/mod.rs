//! Transactions on names: each call takes effect at one moment, link counts included, and every call ends.
//!
//! Up to three clients each make one call. An operation on a single inode is one step, which the other models justify, and
//! any request may be delayed for any time. The rules that are cited by number are those under "Transactions" in
//! `docs/design/transactions.md`.
//!
//! A call is run by its own mount, as by an eager holder, or as an `errand` by a home, which keeps a `queue` for each name.
//!
//! Linearizability is checked against a reference tree, on which a call runs at the moment when its last decider votes.
//! What the inodes store must then always equal the reference, once the committed intents are counted. An error, or the
//! answer to a read, must be one that the reference had at some moment of the call.

mod client;
pub mod doubt;
mod errand;
mod finish;
mod flaws;
pub mod pointers;
mod queue;
mod reader;
pub mod scenarios;
mod state;
mod tree;
mod vote;

use std::fmt;

pub use self::flaws::Flaw;
use self::reader::Reader;
pub use self::reader::{Question, Read};
use self::state::{PARTS, Stage, State};
pub use self::tree::{Call, Id, Name};
use self::tree::{IDS, Tree};
use crate::search::{Counterexample, Model, Next, Promise, require, search, search_to_the_end};
use crate::set::Set;

/// In the stored tree, with the committed intents.
pub const NAME_HAS_LINK: Promise = "no name leads to an inode that is freed, or that does not count it";
/// Likewise.
pub const LINK_HAS_NAME: Promise = "no inode is left with a link that has no name";
/// Likewise.
pub const NO_LOOP: Promise = "no directory is inside itself";
/// By the reference.
pub const LINEARIZABLE: Promise =
    "each call and each read takes effect whole, at one moment between its start and its end";
/// However many homes it is sent to.
pub const AT_MOST_ONCE: Promise = "a call takes effect once, or else never after it has been answered";
/// Whenever a call takes effect.
pub const LEASE_IS_CURRENT: Promise = "nothing changes under a read lease";

/// A scenario, all of whose histories are searched.
#[derive(Clone, Debug)]
pub struct Names {
    /// One for each client, up to three. Of two clients, the later ranks higher.
    pub programs: Vec<Program>,
    /// A read that runs beside them.
    pub read: Option<Read>,
    /// What may go wrong.
    pub faults: Faults,
    /// A rule to break.
    pub flaw: Option<Flaw>,
}

/// What a client does.
#[derive(Clone, Copy)]
pub struct Program {
    /// Its call.
    pub call: Call,
    /// What its first attempt takes the target's name and the source's to lead to. Without these, it looks them up.
    pub hints: Option<[Option<Id>; 2]>,
    /// The home that runs it as an errand, unless its mount runs it.
    pub home: Option<u8>,
    /// It is the call of the client before it, which the mount begins afresh once it has closed that errand.
    pub is_afresh: bool,
    /// It never has two deciders, like a client that releases each lock after one operation.
    pub decides_alone: bool,
    /// It earmarks its names once an attempt has been outdated, without waiting for a second.
    pub earmarks: bool,
    /// During its walk to the root it may reach only four servers, and so be unable to resolve an intent.
    pub walks_with_four: bool,
}

impl From<Call> for Program {
    fn from(call: Call) -> Self {
        Self {
            call,
            hints: None,
            home: None,
            is_afresh: false,
            decides_alone: false,
            earmarks: false,
            walks_with_four: false,
        }
    }
}

impl fmt::Debug for Program {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:?}{}", self.call, if self.decides_alone { " with one decider" } else { "" })?;
        write!(f, "{}", if self.is_afresh { " afresh" } else { "" })?;
        self.home.map_or(Ok(()), |home| write!(f, " at home {home}"))?;
        write!(f, "{}", if self.earmarks { " with earmarks" } else { "" })?;
        write!(f, "{}", if self.walks_with_four { " with four servers" } else { "" })?;
        self.hints.map_or(Ok(()), |hints| write!(f, " by the hints {hints:?}"))
    }
}

/// From `Timeouts` on, each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Faults {
    /// Nobody ever times out, so nothing would break a deadlock.
    None,
    /// One mount or home may die at any step, and only its attempts are finished by others.
    Death,
    /// Anybody may finish any attempt at any time, and inodes without links are deleted. A client that has died is no
    /// different from one that is slow. Calls need not end, since every attempt may be aborted.
    Timeouts,
    /// The answer to a vote may be lost.
    LostAnswers,
    /// A resolve may be seen, and then lost before it commits.
    LostResolves,
}

impl Model for Names {
    type State = State;

    fn start(&self) -> State {
        let mut state = State { stored: Tree::first(), truth: Tree::first(), ..State::default() };
        self.settle(&mut state);
        state
    }

    fn steps(&self, state: &State, next: &mut Next<State>) {
        for client in 0..self.programs.len() {
            self.client_steps(state, client, next);
            for part in 0..PARTS {
                self.vote_steps(state, (client, part), next);
                self.resolve_steps(state, (client, part), next);
            }
            self.fault_steps(state, client, next);
            self.request_steps(state, client, next);
        }
        self.upkeep_steps(state, next);
        self.reader_steps(state, next);
    }

    fn check(&self, state: &State) -> Result<(), Promise> {
        let mut tree = state.stored;
        for ((client, _), part) in state.intents() {
            let is_committed = state.clients[client].attempt.is_committed && !part.is_wrong_guess;
            if part.intent.is_some_and(|it| it.resolved.unwrap_or(is_committed)) {
                part.edits().for_each(|edit| edit.make(&mut tree[part.inode]));
            }
        }
        check_shape(&tree)?;
        state.broken.map_or(Ok(()), Err)?;
        let is_deleted = |id| !tree[id].is_alive && state.truth[id].links == 0;
        require(IDS.into_iter().all(|id| tree[id] == state.truth[id] || is_deleted(id)), LINEARIZABLE)
    }

    fn is_finished(&self, state: &State) -> bool {
        let is_over = |client: usize| match state.clients[client].stage {
            Stage::NotCalled => !self.may_call(state, client),
            Stage::Returned | Stage::Dead => !state.clients[client].attempt.has_remains(),
            _ => false,
        };
        (0..self.programs.len()).all(is_over) && !matches!(state.reader, Reader::UnderWay(_))
    }
}

fn check_shape(tree: &Tree) -> Result<(), Promise> {
    let mut names = [0; IDS.len()];
    names[Id::Root as usize] = 1;
    for directory in IDS {
        for entry in tree[directory].names.into_iter().flatten() {
            names[entry as usize] += 1;
            names[directory as usize] += u8::from(entry.is_directory());
        }
    }
    require(IDS.into_iter().all(|id| tree[id].links >= names[id as usize]), NAME_HAS_LINK)?;
    require(IDS.into_iter().all(|id| tree[id].links <= names[id as usize]), LINK_HAS_NAME)?;
    require(IDS.into_iter().all(|id| tree[id].links == 0 || tree.is_inside(id, Id::Root)), NO_LOOP)
}

impl Names {
    /// Checks every state, and counts them. Where calls must end, it also checks that they do.
    pub fn search(&self) -> Result<usize, Counterexample> {
        let must_end = self.faults < Faults::Timeouts && !matches!(self.read, Some(Read::Passing(_)));
        if must_end { search_to_the_end(self) } else { search(self) }
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn call(&self, client: usize) -> Call {
        self.programs[client].call
    }

    fn step(&self, next: &mut Next<State>, name: fmt::Arguments, change: impl FnOnce(&mut State)) {
        next.step(name, |state| {
            change(state);
            self.settle(state);
        });
    }

    /// Does what follows from any step, and erases what can no longer matter, so that fewer states differ.
    fn settle(&self, state: &mut State) {
        self.follow_read(state);
        self.give_leases(state);
        queue::close_up(state);
        for client in 0..self.programs.len() {
            self.forget_and_learn(state, client);
            let awaits = state.clients[client].awaits;
            let awaits = awaits
                .filter(|&(other, part)| state.part((other.into(), part.into())).open_intent().is_some());
            let this = &mut state.clients[client];
            this.awaits = awaits;
            match this.stage {
                Stage::NotCalled => {}
                Stage::Returned | Stage::Dead => {
                    (this.allowed, this.looked_up, this.awaits) = (Set::default(), None, None);
                    this.attempts *= u8::from(this.attempt.has_remains());
                    (this.awaits_earmark, this.shuns_queue) = (None, false);
                    state.set_earmark(client, None);
                }
                _ => this.allowed = this.allowed.union(state.truth.outcomes(self.call(client))),
            }
        }
    }
}
