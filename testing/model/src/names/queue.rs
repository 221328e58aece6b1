//! The queue that a home keeps in its memory for each name, so that replaces and unlinks learn their victims in advance.

use super::client::add_edit;
use super::state::{At, Ballot, CLIENTS, DIRECTORY, Edit, Queueing, Refusal, State};
use super::tree::Id;
use super::vote::Stop;
use super::{Flaw, Names};
use crate::search::Next;
use crate::set::Set;

impl Names {
    pub(super) fn queue_steps(&self, state: &State, client: usize, next: &mut Next<State>) {
        let has_asked = |other| state.part((other, DIRECTORY)).ballot == Ballot::Asked;
        let lets_on = |other| has_asked(other) && !self.has(Flaw::AwaitsOutcomeAhead);
        match state.clients[client].attempt.queueing {
            Queueing::Later => self.take_place(state, client, next),
            Queueing::At(_) if self.ahead_of(state, client).all(lets_on) => {
                self.step(next, format_args!("client {client} asks its directory"), |state| {
                    self.ask(state, client, Set::of(DIRECTORY as u8))
                })
            }
            Queueing::Dropped => {
                self.step(next, format_args!("client {client} has lost its place"), |state| {
                    self.abort(state, client, Refusal::Conflict)
                })
            }
            _ => {}
        }
    }

    fn take_place(&self, state: &State, client: usize, next: &mut Next<State>) {
        let (directory, (name, to)) = (state.part((client, DIRECTORY)).inode, target(state, client));
        let last = self.queue(state, client).max().map(|(_, last)| last);
        let victim =
            last.map_or(state.view(directory).names[usize::from(name)], |last| target(state, last).1);
        // The call then has more to decide than which file loses a link.
        if victim == to || victim.is_some_and(Id::is_directory) {
            if last.is_none() || !self.has(Flaw::AwaitsEmptyQueue) {
                self.step(next, format_args!("client {client} cannot replace {victim:?}"), |state| {
                    self.count_queueing(state, client);
                    self.abort(state, client, Refusal::Conflict);
                });
            }
            return;
        }
        self.step(next, format_args!("client {client} takes a place, to replace {victim:?}"), |state| {
            self.count_queueing(state, client);
            let attempt = &mut state.clients[client].attempt;
            let last_edit = attempt.parts[DIRECTORY].edits().count() - 1;
            attempt.parts[DIRECTORY].edits[last_edit] = Some(Edit::SetName { name, from: victim, to });
            attempt.queueing = Queueing::At(CLIENTS as u8);
            let guess = attempt.parts.iter_mut().find(|part| part.edits[0] == Some(Edit::Unlink));
            if guess.as_ref().map(|guess| guess.inode) != victim {
                if let Some(guess) = guess {
                    (guess.is_wrong_guess, guess.verdicts[usize::from(false)]) = (true, true);
                }
                victim.into_iter().for_each(|victim| add_edit(attempt, victim, Edit::Unlink));
            }
            self.ask_next(state, client);
        });
    }

    fn count_queueing(&self, state: &mut State, client: usize) {
        state.clients[client].times_queued += u8::from(!self.has(Flaw::QueuesForEver));
    }

    /// The directory tries a queue's votes in order, but passes over one that has to wait.
    pub(super) fn is_behind_a_vote(&self, state: &State, (client, index): At) -> bool {
        let is_ready = |other| !matches!(self.answer(state, (other, DIRECTORY)), Err(Stop::Waits));
        index == DIRECTORY && self.ahead_of(state, client).any(is_ready)
    }

    /// Gives up a client's place. Unless it has `committed`, the forecasts behind it are wrong now.
    pub(super) fn leave_queue(&self, state: &mut State, client: usize, committed: bool) {
        let Some(own) = place(state, client) else { return };
        let leaves = |(at, _): &(u8, usize)| *at == own || *at > own && !committed;
        for (_, other) in Vec::from_iter(self.queue(state, client).filter(leaves)) {
            state.clients[other].attempt.queueing = Queueing::Dropped;
        }
    }

    /// The places that a client's home has given for its target, each with its client.
    pub(super) fn queue(&self, state: &State, client: usize) -> impl Iterator<Item = (u8, usize)> {
        let key = |client: usize| (self.programs[client].home, self.call(client).names()[0]);
        let places = (0..self.programs.len()).filter_map(|other| Some((place(state, other)?, other)));
        places.filter(move |(_, other)| key(*other) == key(client))
    }

    fn ahead_of(&self, state: &State, client: usize) -> impl Iterator<Item = usize> {
        let own = place(state, client);
        self.queue(state, client).filter(move |(at, _)| Some(*at) < own).map(|(_, other)| other)
    }
}

fn place(state: &State, client: usize) -> Option<u8> {
    if let Queueing::At(place) = state.clients[client].attempt.queueing { Some(place) } else { None }
}

/// The target's name, and what it will lead to.
fn target(state: &State, client: usize) -> (u8, Option<Id>) {
    let Some(Edit::SetName { name, to, .. }) = state.part((client, DIRECTORY)).edits().last() else {
        unreachable!("a directory's last edit is of its target")
    };
    (name, to)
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
