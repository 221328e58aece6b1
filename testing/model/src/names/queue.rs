//! The queue that a home keeps in its memory for each name, so that replaces and unlinks learn their victims in advance.
//!
//! A place counts here only once its source has voted. Until then it holds others up for a bounded time, which is a mere delay.

use super::client::add_edit;
use super::state::{At, Attempt, Ballot, CLIENTS, DIRECTORY, Edit, PARTS, Queueing, Refusal, Stage, State};
use super::tree::Id;
use super::vote::Stop;
use super::{Flaw, Names};
use crate::search::Next;
use crate::set::Set;

/// Any limit will do.
const RACES_MAX: u8 = 2;

impl Names {
    pub(super) fn queue_steps(&self, state: &State, client: usize, next: &mut Next<State>) {
        let attempt @ Attempt { queueing, forecast, .. } = &state.clients[client].attempt;
        let lets_on = |other| has_asked(state, other) && !self.has(Flaw::AwaitsOutcomeAhead);
        let mut step = |name: &str, change: &dyn Fn(&mut State)| {
            self.step(next, format_args!("client {client} {name}"), change)
        };
        match (queueing, *forecast) {
            (Queueing::Later, _) => step("takes a place", &|state| {
                let last = self.queue(state, client).max().map(|(_, last)| last);
                let forecast = last.map(|last| target(&state.clients[last].attempt).2);
                let attempt = &mut state.clients[client].attempt;
                (attempt.queueing, attempt.forecast) = (Queueing::At(CLIENTS as u8), forecast);
                self.ask_next(state, client);
            }),
            (Queueing::At(_), None) => step("peeks at its name", &|state| {
                let found = state.view(attempt.parts[DIRECTORY].inode).names[usize::from(target(attempt).0)];
                state.clients[client].attempt.forecast = Some(found);
            }),
            (Queueing::At(_), Some(victim)) if victim == target(attempt).1 => {
                if self.ahead_of(state, client).is_none_or(lets_on) {
                    step("asks its directory", &|state| self.ask(state, client, Set::of(DIRECTORY as u8)))
                }
            }
            (Queueing::At(_), Some(victim)) if may_replace(attempt, victim) => {
                step("changes its victim", &|state| {
                    change_victim(&mut state.clients[client].attempt, victim);
                    self.ask_next(state, client);
                })
            }
            (Queueing::At(_), _)
                if self.has(Flaw::AwaitsEmptyQueue) && self.ahead_of(state, client).is_some() => {}
            (Queueing::Dropped, _) if self.has(Flaw::FallsWithItsLine) => {
                step("falls with its line", &|state| self.abort(state, client, Refusal::Conflict))
            }
            _ => step("gives its place up", &|state| self.abort(state, client, Refusal::Outdated)),
        }
    }

    /// A new attempt takes for its victim what another is putting there, whether or not that has its place yet.
    pub(super) fn guess_victim(&self, state: &State, client: usize, attempt: &mut Attempt) {
        let is_rival = |&other: &usize| {
            other != client
                && self.shares_queue(client, other)
                && matches!(state.clients[other].stage, Stage::Voting | Stage::Queueing)
                && state.clients[other].attempt.queueing != Queueing::Never
        };
        let guess = (0..self.programs.len()).rfind(is_rival).map(|it| target(&state.clients[it].attempt).2);
        if let Some(guess) = guess.filter(|guess| may_replace(attempt, *guess)) {
            let is_old = |edits: [_; 2]| edits[0] == Some(Edit::Unlink);
            attempt.parts.iter_mut().filter(|it| is_old(it.edits)).for_each(|it| *it = Default::default());
            change_victim(attempt, guess);
        }
    }

    /// Whether a client keeps its place and its intents, now that the directory has found its vote outdated.
    pub(super) fn keeps_place(&self, state: &mut State, client: usize) -> bool {
        if place(state, client).is_none() {
            return false;
        }
        let ahead = self.ahead_of(state, client);
        if let Some(blocked) = ahead.filter(|&it| has_asked(state, it) && !self.has(Flaw::PassesNobodyOver)) {
            self.leave_queue(state, blocked, false);
        }
        let this = &mut state.clients[client];
        let (victim, attempt) = (target(&this.attempt).1, &mut this.attempt);
        if ahead.is_none() && attempt.forecast.take_if(|it| *it == victim).is_some() {
            attempt.races += u8::from(!self.has(Flaw::StaysFirstForEver));
        }
        (attempt.parts[DIRECTORY].ballot, this.stage) = (Ballot::Unasked, Stage::Queueing);
        attempt.races < RACES_MAX
    }

    /// The directory tries a queue's votes in order, but passes over one that has to wait.
    pub(super) fn is_behind_a_vote(&self, state: &State, (client, index): At) -> bool {
        let is_ready = |(at, other)| {
            Some(at) < place(state, client)
                && has_asked(state, other)
                && !matches!(self.answer(state, (other, DIRECTORY)), Err(Stop::Waits))
        };
        index == DIRECTORY && self.queue(state, client).any(is_ready)
    }

    /// Gives up a client's place. Unless it has `committed`, the one behind it gets its victim.
    pub(super) fn leave_queue(&self, state: &mut State, client: usize, committed: bool) {
        let Some(own) = place(state, client) else { return };
        let behind = Vec::from_iter(self.queue(state, client).filter(|(at, _)| *at > own && !committed));
        let attempt = &mut state.clients[client].attempt;
        attempt.queueing = Queueing::Dropped;
        let forecast = attempt.forecast.take();
        behind
            .iter()
            .min()
            .into_iter()
            .for_each(|(_, next)| state.clients[*next].attempt.forecast = forecast);
        for (_, other) in behind.into_iter().filter(|_| self.has(Flaw::FallsWithItsLine)) {
            state.clients[other].attempt.queueing = Queueing::Dropped;
        }
    }

    fn shares_queue(&self, one: usize, other: usize) -> bool {
        let key = |client: usize| (self.programs[client].home, self.call(client).names()[0]);
        key(one) == key(other)
    }

    /// The places that a client's home has given for its target, each with its client.
    fn queue(&self, state: &State, client: usize) -> impl Iterator<Item = (u8, usize)> {
        let places = (0..self.programs.len()).filter_map(|other| Some((place(state, other)?, other)));
        places.filter(move |(_, other)| self.shares_queue(client, *other))
    }

    fn ahead_of(&self, state: &State, client: usize) -> Option<usize> {
        let own = place(state, client);
        self.queue(state, client).filter(|(at, _)| Some(*at) < own).max().map(|(_, other)| other)
    }
}

fn place(state: &State, client: usize) -> Option<u8> {
    if let Queueing::At(place) = state.clients[client].attempt.queueing { Some(place) } else { None }
}

fn has_asked(state: &State, client: usize) -> bool {
    state.part((client, DIRECTORY)).ballot == Ballot::Asked
}

/// The target's name, and what it leads to before and after.
fn target(attempt: &Attempt) -> (u8, Option<Id>, Option<Id>) {
    let Some(Edit::SetName { name, from, to }) = attempt.parts[DIRECTORY].edits().last() else {
        unreachable!("a directory's last edit is of its target")
    };
    (name, from, to)
}

/// With any other victim, the call has more to decide than which file loses a link. And no file votes twice in an attempt.
fn may_replace(attempt: &Attempt, victim: Option<Id>) -> bool {
    let is_new = |id: Id| !id.is_directory() && attempt.used().all(|(_, part)| part.inode != id);
    victim != target(attempt).2 && victim.is_none_or(|id| is_new(id) && attempt.used().count() < PARTS)
}

fn change_victim(attempt: &mut Attempt, victim: Option<Id>) {
    let ((name, _, to), last) = (target(attempt), attempt.parts[DIRECTORY].edits().count() - 1);
    attempt.parts[DIRECTORY].edits[last] = Some(Edit::SetName { name, from: victim, to });
    attempt.parts.iter_mut().for_each(|part| part.is_wrong_guess = part.edits[0] == Some(Edit::Unlink));
    victim.into_iter().for_each(|victim| add_edit(attempt, victim, Edit::Unlink));
}

/// Numbers the places from 0. All queues are numbered together, which keeps the order of each.
pub(super) fn close_up(state: &mut State) {
    let places: [_; CLIENTS] = std::array::from_fn(|client| place(state, client));
    for (client, own) in state.clients.iter_mut().zip(places) {
        if let Some(own) = own {
            let ahead = places.iter().flatten().filter(|&&other| other < own);
            client.attempt.queueing = Queueing::At(ahead.count() as u8);
        }
    }
}
