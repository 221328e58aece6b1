//! How an attempt is cleared away: by its client, by whoever finishes it instead, and by garbage collection.
//!
//! Finishers are not processes here. Once somebody can have reached a verdict on an intent, a resolve with that verdict
//! may arrive at any later time. That covers any number of finishers, however slow.

use super::state::{At, Attempt, Ballot, Client, DIRECTORY, Edit, PARTS, Part, Queueing, Stage, State};
use super::tree::{IDS, Id, Inode};
use super::{Faults, Flaw, Names};
use crate::search::Next;
use crate::set::Set;

impl Names {
    /// Whether a decider says that it has voted, to somebody who has met the intent of the part `asker`.
    pub(super) fn has_voted(&self, state: &State, at @ (_, index): At, asker: usize) -> bool {
        let decider = state.part(at);
        let names_asker =
            |record: Set| asker == index || record.has(asker as u8) || self.has(Flaw::RecordCommitsAnyIntent);
        decider.holds(|_| true) || decider.record.is_some_and(names_asker) || self.shows_vote(state, at)
    }

    /// Rule 6.
    fn shows_vote(&self, state: &State, at: At) -> bool {
        let Part { inode: id, edits, .. } = *state.part(at);
        match edits[0] {
            Some(Edit::Birth(_)) => state.view(id).is_alive && !self.has(Flaw::NewInodeShowsNoVote),
            Some(Edit::Unlink) if !self.has(Flaw::VictimShowsNoVote) => {
                let is_being_born = state.is_held(id, Edit::is_birth);
                state.view(id).links == 0 && (!is_being_born || self.has(Flaw::UnbornVictimShowsVote))
            }
            _ => false,
        }
    }

    /// Rule 2: a decider that is asked before it has voted never votes.
    pub(super) fn decide(&self, state: &mut State, at: At) {
        if !self.has_voted(state, at, at.1) {
            state.part_mut(at).is_barred = true;
        }
    }

    pub(super) fn resolve_steps(&self, state: &State, at @ (client, _): At, next: &mut Next<State>) {
        let part = state.part(at);
        let (Some(_), inode) = (part.open_intent(), part.inode) else { return };
        for committed in [false, true].into_iter().filter(|&verdict| part.verdicts[usize::from(verdict)]) {
            let name = format_args!("client {client}'s intent on {inode:?} is resolved: {committed}");
            self.step(next, name, |new| {
                set_resolved(new, at, committed);
                if committed && part.deciders.has(at.1 as u8) && self.needs_record(new, at) {
                    new.part_mut(at).record = Some(part.deciders.without(Set::of(at.1 as u8)));
                }
                if self.faults < Faults::LostResolves {
                    new.commit_deferred(inode);
                }
            });
        }
    }

    fn needs_record(&self, state: &State, at: At) -> bool {
        match state.part(at) {
            Part { edits: [Some(Edit::Birth(_)), _], .. } => false,
            Part { edits: [Some(Edit::Unlink), _], inode, .. } => {
                state.view(*inode).links > 0 && !self.has(Flaw::VictimKeepsNoRecord)
            }
            _ => true,
        }
    }

    pub(super) fn fault_steps(&self, state: &State, client: usize, next: &mut Next<State>) {
        let (stage, attempt) = (state.clients[client].stage, &state.clients[client].attempt);
        let nobody_is_dead = state.clients.iter().all(|it| it.stage != Stage::Dead);
        if self.faults == Faults::Death
            && nobody_is_dead
            && attempt.parts.iter().any(|it| it.intent.is_some())
        {
            self.step(next, format_args!("client {client} dies"), |state| {
                let home = self.programs[client].home;
                let shares_fate =
                    |&other: &usize| other == client || home.is_some() && self.programs[other].home == home;
                for this in (0..self.programs.len()).filter(shares_fate) {
                    die(&mut state.clients[this]);
                }
            });
        }
        if self.faults < Faults::Timeouts {
            return;
        }
        for (index, &Part { inode, ballot, is_barred, is_unheard, .. }) in attempt.used() {
            let at = (client, index);
            // This needs no intent, since a watermark that is raised against one attempt can bar others too.
            if attempt.deciders.has(index as u8) && !is_barred && !self.has_voted(state, at, index) {
                let name = format_args!("somebody asks {inode:?} about client {client}, and it says no");
                self.step(next, name, |state| self.decide(state, at));
            }
            // A mount that never hears from the directory returns `EIO`, and does no more than one that is slow.
            let goes_on = index != DIRECTORY || self.programs[client].home.is_some();
            let is_awaited = stage == Stage::Voting && goes_on && ballot == Ballot::Asked;
            if self.faults >= Faults::LostAnswers && is_awaited && !is_unheard {
                self.step(next, format_args!("client {client} will not hear from {inode:?}"), |state| {
                    state.part_mut(at).is_unheard = true;
                    self.take_answers(state, client);
                });
            }
        }
        if attempt.parts[DIRECTORY].record.is_some() && self.may_forget(attempt, DIRECTORY) {
            self.step(next, format_args!("client {client}'s vote slot is pruned"), |state| {
                let attempt = &mut state.clients[client].attempt;
                (attempt.parts[DIRECTORY].record, attempt.is_pruned) =
                    (None, !self.has(Flaw::PruningLeavesNoMark));
            });
        }
    }

    /// What happens to an inode without any client's doing.
    pub(super) fn upkeep_steps(&self, state: &State, next: &mut Next<State>) {
        for id in IDS.into_iter().filter(|_| self.faults >= Faults::Timeouts) {
            if state.intents_on(id).any(|(_, part)| part.open_intent().is_none()) {
                self.step(next, format_args!("{id:?} commits its resolves"), |state| {
                    state.commit_deferred(id)
                });
                self.step(next, format_args!("{id:?} loses its resolves"), |state| {
                    lose_deferred(state, id);
                    self.restart_read(state, id);
                });
            } else if state.stored[id].is_alive && state.stored[id].links == 0 && self.may_delete(state, id) {
                self.step(next, format_args!("{id:?} is deleted"), |state| {
                    state.stored[id] = Inode::default();
                    state.parts_on(id).for_each(|part| part.record = None);
                });
            }
        }
    }

    /// A file's records are those of a victim, and go with the file.
    fn may_delete(&self, state: &State, id: Id) -> bool {
        let needs_records = id.is_directory() && !self.has(Flaw::DeletesDirectoryWithRecords);
        let mut parts =
            state.clients.iter().flat_map(|client| &client.attempt.parts).filter(|it| it.inode == id);
        parts.all(|part| part.intent.is_none() && !(needs_records && part.record.is_some()))
    }

    /// Rule 5. It makes no difference whether the client uses the slot again or garbage collection clears it.
    fn may_forget(&self, attempt: &Attempt, decider: usize) -> bool {
        let is_resolved = |part: &Part| match self.flaw {
            Some(Flaw::ForgetsAtOnce) => true,
            Some(Flaw::ForgetsBeforeResolvesCommit) => part.open_intent().is_none(),
            _ => part.intent.is_none(),
        };
        let Part { record, intent, .. } = attempt.parts[decider];
        intent.is_none()
            && record.unwrap_or_default().iter().all(|other| is_resolved(&attempt.parts[usize::from(other)]))
    }

    /// Forgets every record that may be forgotten, and lets the finishers learn all that they can without changing
    /// anything. To do either later could only make less happen.
    pub(super) fn forget_and_learn(&self, state: &mut State, client: usize) {
        let this = &mut state.clients[client];
        let is_over = matches!(this.stage, Stage::Retrying(_) | Stage::Returned | Stage::Dead);
        if is_over && !this.attempt.has_remains() {
            this.attempt = Attempt::default();
            return;
        }
        for index in 0..PARTS {
            // A client that does not know the outcome keeps its slot.
            if is_over && self.may_forget(&this.attempt, index) {
                this.attempt.parts[index].record = None;
            }
            let part = &mut this.attempt.parts[index];
            if is_over && part.ballot != Ballot::Asked {
                (part.ballot, part.is_barred, part.is_unheard) = (Ballot::Unasked, true, false);
            }
            if !part.has_remains() {
                (part.ayes, part.verdicts) = Default::default();
            }
        }
        let has_finishers = self.faults >= Faults::Timeouts || this.stage == Stage::Dead;
        for index in (0..PARTS).filter(|_| has_finishers && !self.has(Flaw::NoFinishers)) {
            let Part { intent: Some(_), deciders, mut ayes, mut verdicts, .. } = *state.part((client, index))
            else {
                continue;
            };
            for decider in deciders.iter() {
                let at = (client, usize::from(decider));
                if self.has_voted(state, at, index) {
                    ayes = ayes.with(decider);
                } else {
                    verdicts[usize::from(false)] |= state.part(at).is_barred;
                }
            }
            verdicts[usize::from(true)] |=
                ayes == deciders || self.has(Flaw::OneDeciderIsEnough) && ayes.count() > 0;
            let part = state.part_mut((client, index));
            (part.ayes, part.verdicts) = (ayes, verdicts);
        }
    }
}

/// A request that arrives after the death might as well have arrived before it.
fn die(client: &mut Client) {
    if client.stage != Stage::NotCalled {
        for part in &mut client.attempt.parts {
            (part.ballot, part.verdicts) = (Ballot::Unasked, [false; 2]);
        }
        (client.stage, client.attempt.queueing) = (Stage::Dead, Queueing::Never);
    }
}

fn set_resolved(state: &mut State, at: At, committed: bool) {
    state.part_mut(at).intent.as_mut().expect("only an intent is resolved").resolved = Some(committed);
}

/// The leader has lost its lock, or died, before the entry was committed.
fn lose_deferred(state: &mut State, id: Id) {
    for part in state.parts_on(id) {
        if part.intent.as_mut().is_some_and(|intent| intent.resolved.take().is_some()) {
            part.record = None;
        }
    }
}
