//! What an inode does when it is asked for its vote.

use super::state::{
    ATTRIBUTES, At, Ballot, CLIENTS, DIRECTORY, Edit, Intent, Part, Queueing, Refusal, State, Waits,
};
use super::tree::{IDS, Id, Inode, NAMES, Name, Outcome};
use super::{Call, Flaw, LEASE_IS_CURRENT, LINEARIZABLE, Names};
use crate::search::Next;
use crate::set::Set;

/// Why a vote or a walk cannot go on.
#[derive(Clone, Copy, Debug)]
pub(super) enum Stop {
    Waits,
    /// The client must wait for this intent to go, and then try again.
    Outranked(At),
    /// It must wait for this client's earmark to go, and then try again.
    Earmarked(usize),
    Refused(Refusal),
}

fn fail<T>(error: Outcome) -> Result<T, Stop> {
    Err(Stop::Refused(Refusal::Error(error)))
}

impl Names {
    pub(super) fn vote_steps(&self, state: &State, at @ (client, _): At, next: &mut Next<State>) {
        let Part { inode, ballot: Ballot::Asked, .. } = *state.part(at) else { return };
        let answer = self.answer(state, at);
        if matches!(answer, Err(Stop::Waits)) || self.is_behind_a_vote(state, at) {
            return;
        }
        self.step(next, format_args!("{inode:?} answers client {client}: {answer:?}"), |state| {
            state.part_mut(at).ballot =
                answer.map_or_else(|stop| Ballot::Refused(state.heed(client, stop)), |()| Ballot::Voted);
            if answer.is_ok() {
                self.write(state, at);
            }
            self.take_answers(state, client);
        });
    }

    pub(super) fn answer(&self, state: &State, at @ (client, index): At) -> Result<(), Stop> {
        let part = state.part(at);
        if index == DIRECTORY && self.is_request_over(state, client) {
            return Err(Stop::Refused(Refusal::Conflict));
        }
        let is_birth = part.edits().any(Edit::is_birth);
        let heeds_bar = !self.has(if is_birth { Flaw::BirthInAnyTerm } else { Flaw::NoAbortWatermark });
        if part.is_barred && part.deciders.has(index as u8) && heeds_bar {
            return Err(Stop::Refused(Refusal::Conflict));
        }
        let in_the_way = |laid| part.edits().any(|edit| self.conflicts(edit, laid, part.inode));
        self.give_way_to_earmarks(state, client, part)?;
        self.wait_by_rank(state, client, part.inode, part.waits, in_the_way)?;
        if state.is_held(part.inode, Edit::is_birth) {
            return Err(Stop::Waits);
        }
        let has_place = matches!(state.clients[client].attempt.queueing, Queueing::At(_));
        if has_place && index == DIRECTORY && self.has(Flaw::TrustsForecast) {
            return Ok(());
        }
        check(part.edits(), &state.view(part.inode))
    }

    /// Whether an edit of an inode must keep clear of one that is laid there.
    fn conflicts(&self, edit: Edit, laid: Edit, inode: Id) -> bool {
        match (edit, laid) {
            (Edit::SetName { .. }, Edit::SetName { .. }) => edit.name() == laid.name(),
            (Edit::SetName { .. }, Edit::PauseNames) => true,
            (Edit::SetName { .. }, Edit::Unlink) => !self.has(Flaw::NamePassesRemoval),
            (Edit::Unlink, Edit::SetName { .. }) => !self.has(Flaw::RemovalPassesName),
            (Edit::Link, Edit::Unlink) => !self.has(Flaw::LinkPassesLostLink),
            (Edit::Unlink, Edit::Link) => !self.has(Flaw::LostLinkPassesLink),
            (Edit::Link, Edit::Link) => true,
            (Edit::Unlink, Edit::Move(_)) | (Edit::Move(_), Edit::Move(_) | Edit::Unlink) => {
                inode.is_directory()
            }
            _ => false,
        }
    }

    /// Rule 8.
    pub(super) fn wait_by_rank(
        &self,
        state: &State,
        client: usize,
        inode: Id,
        waits: Waits,
        in_the_way: impl Fn(Edit) -> bool,
    ) -> Result<(), Stop> {
        let mut result = Ok(());
        for (at @ (other, _), _) in state.intents_on(inode).filter(|(_, part)| part.holds(&in_the_way)) {
            match waits {
                Waits::Always => {}
                Waits::ForLowerRanks if self.rank(state, other) < self.rank(state, client) => {}
                _ => return Err(Stop::Outranked(at)),
            }
            result = Err(Stop::Waits);
        }
        result
    }

    /// Rule 12.
    fn give_way_to_earmarks(&self, state: &State, client: usize, part: &Part) -> Result<(), Stop> {
        let is_set = |Name(id, name)| id == part.inode && part.edits().any(|edit| edit.name() == Some(name));
        let is_in_the_way = |&other: &usize| {
            let outranks = |earmark| match self.has(Flaw::EarmarkRefusesAnyRank) {
                true => other != client,
                false => (earmark, other) > rank_of_call(state, client),
            };
            state.clients[other].earmark.is_some_and(outranks)
                && self.call(other).names().into_iter().flatten().any(is_set)
        };
        match (0..CLIENTS).find(is_in_the_way) {
            Some(_) if self.has(Flaw::VoteWaitsForEarmark) => Err(Stop::Waits),
            holder => holder.map_or(Ok(()), |holder| Err(Stop::Earmarked(holder))),
        }
    }

    fn rank(&self, state: &State, client: usize) -> (u8, usize) {
        match self.call(client) {
            Call::Link(..) if !self.has(Flaw::LinkHasARank) => (0, 0),
            Call::Chmod(_) if !self.has(Flaw::PauseHasARank) => (u8::MAX, 0),
            _ => rank_of_call(state, client),
        }
    }

    /// Writes the log entry for a vote.
    fn write(&self, state: &mut State, at @ (client, index): At) {
        let part = *state.part(at);
        self.recall_leases(state, &part);
        state.commit_deferred(part.inode);
        // Rule 6: a victim that has no link left needs no intent. Its directory is going to refuse.
        if part.edits[0] == Some(Edit::Unlink) && state.stored[part.inode].links == 0 {
            return;
        }
        let attempt = &mut state.clients[client].attempt;
        attempt.votes = attempt.votes.with(index as u8);
        if part.deciders == Set::of(index as u8) {
            let others = attempt.used().filter(|(other, it)| *other != index && !it.is_wrong_guess);
            attempt.parts[index].record = Some(others.map(|(other, _)| other as u8).collect());
            attempt.parts[index].intent = None;
            part.edits().for_each(|edit| edit.make(&mut state.stored[part.inode]));
        } else {
            attempt.parts[index].intent = Some(Intent::default());
        }
        let attempt = &mut state.clients[client].attempt;
        if attempt.deciders.has(index as u8) && attempt.deciders.iter().all(|it| attempt.votes.has(it)) {
            attempt.is_committed = true;
            self.cache_reply(state, client);
            self.run_on_reference(state, client);
        }
    }

    fn recall_leases(&self, state: &mut State, part: &Part) {
        let keeps_names = self.has(Flaw::VoteKeepsNameLease);
        let is_recalled = |lease| match lease {
            ATTRIBUTES => !self.has(Flaw::VoteKeepsAttributeLease),
            name => !keeps_names && part.edits().any(|edit| edit.name() == Some(name)),
        };
        let leases = &mut state.leases[part.inode as usize];
        *leases = leases.filter(|lease| !is_recalled(lease));
    }

    /// Gives every lease that may be given. A lease that is given later, or not at all, can do no more harm.
    pub(super) fn give_leases(&self, state: &mut State) {
        let mut withheld = [Set::default(); IDS.len()];
        for (_, part) in state.intents().filter(|(_, part)| part.open_intent().is_some()) {
            let is_withheld = |lease| match lease {
                ATTRIBUTES => !self.has(Flaw::LeasesAttributesUnderIntent),
                name => !self.has(Flaw::LeasesNameUnderIntent) && part.holds(|it| it.name() == Some(name)),
            };
            let withheld = &mut withheld[part.inode as usize];
            *withheld = withheld.union(Set::below(ATTRIBUTES + 1).filter(is_withheld));
        }
        for id in IDS {
            let leasable = Set::below(ATTRIBUTES + 1).without(withheld[id as usize]);
            let leases = &mut state.leases[id as usize];
            *leases = if state.stored[id].is_alive { leases.union(leasable) } else { Set::default() };
        }
    }

    /// The moment at which a call takes effect.
    pub(super) fn run_on_reference(&self, state: &mut State, client: usize) {
        let (call, before) = (self.call(client), state.truth);
        let outcome = self.outcome_of_commit(state, client);
        let is_allowed = before.outcomes(call).has(outcome as u8);
        state.require(is_allowed, LINEARIZABLE);
        if is_allowed && outcome == Outcome::Done {
            state.truth.run(call, client);
        }
        for id in IDS {
            let (old, new) = (before[id], state.truth[id]);
            let is_current = |lease| match lease {
                ..NAMES => old.names[usize::from(lease)] == new.names[usize::from(lease)],
                _ => Inode { names: new.names, ..old } == new,
            };
            state.require(state.leases[id as usize].iter().all(is_current), LEASE_IS_CURRENT);
        }
    }
}

/// The client's number stands for its call's age.
fn rank_of_call(state: &State, client: usize) -> (u8, usize) {
    (state.clients[client].attempts, client)
}

fn check(edits: impl Iterator<Item = Edit>, inode: &Inode) -> Result<(), Stop> {
    let mut writes = false;
    for edit in edits {
        match edit {
            Edit::Birth(_) | Edit::PauseNames => {}
            Edit::Unlink if inode.is_empty() => {}
            Edit::Unlink => return fail(Outcome::NotEmpty),
            _ if inode.links == 0 => return fail(Outcome::NotFound),
            Edit::SetName { name, from, .. } if inode.names[usize::from(name)] != from => {
                return Err(Stop::Refused(Refusal::Outdated));
            }
            Edit::SetName { from, to, .. } => writes |= from != to,
            Edit::Move(parent) => writes |= parent != inode.parent,
            Edit::Link => {}
        }
    }
    // A transaction that has the wrong idea of a name must hear that first, for it may need no change at all.
    if writes && inode.is_read_only { fail(Outcome::Denied) } else { Ok(()) }
}

impl State {
    /// Notes the intent that a refused client must wait for, if any.
    pub(super) fn heed(&mut self, client: usize, stop: Stop) -> Refusal {
        match stop {
            Stop::Refused(refusal) => return refusal,
            Stop::Outranked((other, part)) => self.clients[client].awaits = Some((other as u8, part as u8)),
            Stop::Earmarked(other) => self.clients[client].awaits_earmark = Some(other as u8),
            Stop::Waits => unreachable!("a wait is not a step"),
        }
        Refusal::Conflict
    }
}
