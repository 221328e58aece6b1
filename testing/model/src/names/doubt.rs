//! Rule 14: a `stat` that cannot reach an intent's decider shows nothing that is taken back, and misses no call
//! that has returned.
//!
//! One inode has one intent, whose decider is on another set. Any `stat` may or may not reach that decider, and
//! may or may not be able to write.

use crate::search::{Model, Next, Promise, require};

/// By any later `stat`, or by an abort.
pub const NOTHING_TAKEN_BACK: Promise = "no time or link count that a stat has shown is taken back";
/// By any `stat` that begins afterwards.
pub const RETURNED_CALL_SHOWS: Promise = "a call that has succeeded is seen";

/// The rules, with one that may be broken.
#[derive(Debug)]
pub struct Doubt(pub Option<Flaw>);

/// Ways to weaken the rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A `stat` in doubt shows the change.
    Guesses,
    /// A `stat` that reaches the decider shows its verdict without storing it.
    ShowsVerdict,
    /// A resolve is seen before its log entry is committed.
    DefersResolve,
    /// The call returns as soon as it is decided.
    ReturnsEarly,
}

/// All that the rule looks at.
#[derive(Clone, Default, Hash)]
pub struct State {
    committed: Option<bool>,
    is_resolving: bool,
    is_carried_out: bool,
    has_returned: bool,
    has_shown_change: bool,
    broken: Option<Promise>,
}

impl Model for Doubt {
    type State = State;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, next: &mut Next<State>) {
        let (has, is_committed) = (|flaw| self.0 == Some(flaw), state.committed == Some(true));
        if state.committed.is_none() {
            next.step(format_args!("the decider votes"), |it| it.committed = Some(true));
            next.step(format_args!("the call is aborted"), |it| it.committed = Some(false));
        }
        if state.is_resolving {
            next.step(format_args!("the resolve is lost"), |it| it.is_resolving = false);
            next.step(format_args!("the resolve commits"), |it| {
                (it.is_resolving, it.is_carried_out) = (false, true)
            });
        } else if is_committed && !state.is_carried_out {
            next.step(format_args!("somebody resolves the intent"), |it| it.is_resolving = true);
        }
        if state.is_carried_out || is_committed && has(Flaw::ReturnsEarly) {
            next.step(format_args!("the call succeeds"), |it| it.has_returned = true);
        }
        for reaches in [false, true] {
            let is_stored = state.is_carried_out || state.is_resolving && has(Flaw::DefersResolve);
            let shows = is_stored
                || if reaches { is_committed && has(Flaw::ShowsVerdict) } else { has(Flaw::Guesses) };
            next.step(
                format_args!("a stat (reaches the decider: {reaches}, shows the change: {shows})"),
                |it| {
                    it.broken = require(shows || !it.has_shown_change, NOTHING_TAKEN_BACK)
                        .and(require(shows || !it.has_returned, RETURNED_CALL_SHOWS))
                        .err();
                    it.has_shown_change = shows;
                },
            );
        }
    }

    fn check(&self, state: &State) -> Result<(), Promise> {
        state.broken.map_or(Ok(()), Err)?;
        require(!state.has_shown_change || state.committed != Some(false), NOTHING_TAKEN_BACK)
    }
}
