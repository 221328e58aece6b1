//! The client: it plans an attempt, asks for the votes, and adds up their answers.

use super::errand::Mount;
use super::state::{
    Attempt, Ballot, Client, DIRECTORY, Edit, PARTS, Part, Queueing, Refusal, Stage, State, Waits, Walk,
};
use super::tree::{Call, Id, Name, Outcome};
use super::vote::Stop;
use super::{Flaw, LINEARIZABLE, Names};
use crate::search::Next;
use crate::set::Set;

/// Where ranks rise for ever, the most by which one may lead the lowest, so that the states are finite.
const LEAD_MAX: u8 = 4;

impl Names {
    pub(super) fn client_steps(&self, state: &State, client: usize, next: &mut Next<State>) {
        let Client { stage, awaits, awaits_earmark, .. } = state.clients[client];
        match (stage, self.programs[client].hints) {
            (Stage::NotCalled, _) if !self.may_call(state, client) => {}
            (Stage::NotCalled, Some(hints)) => {
                self.step(next, format_args!("client {client} begins with the hints {hints:?}"), |state| {
                    self.begin(state, client, hints, true)
                });
            }
            (Stage::NotCalled, None) => self.look_up(state, client, None, next),
            (Stage::Retrying(refusal), _)
                if awaits.is_none() && awaits_earmark.is_none() || self.has(Flaw::RetriesAtOnce) =>
            {
                self.look_up(state, client, refusal, next)
            }
            (Stage::Walking(walk), _) => self.walk(state, client, walk, next),
            (Stage::Queueing, _) => self.queue_steps(state, client, next),
            (Stage::InDoubt(verdict), _) => self.find_outcome(state, client, verdict, next),
            (Stage::Pausing, _) => self.chmod(state, client, next),
            _ => {}
        }
    }

    /// Nobody knows of a new inode before its creation has committed.
    pub(super) fn may_call(&self, state: &State, client: usize) -> bool {
        let call = self.call(client);
        let linked = if let Call::Link(file, _) = call { Some(file) } else { None };
        call.names().into_iter().flatten().map(|name| name.0).chain(linked).all(|id| state.truth[id].is_alive)
            && (!self.programs[client].is_afresh
                || state.clients[client - 1].request.mount == Mount::BeginsAfresh)
    }

    /// Looks up the names of a removal or a rename, and goes on with what they lead to.
    fn look_up(
        &self,
        state: &State,
        client: usize,
        refusal: Option<(Outcome, [Option<Id>; 2])>,
        next: &mut Next<State>,
    ) {
        let call = self.call(client);
        let names = call.names().map(|name| name.filter(|_| call.arrival(client).is_none()));
        let is_hidden =
            |&Name(id, name): &Name| state.is_held(id, |it| it.name() == Some(name) || it.is_birth());
        if names.iter().flatten().any(is_hidden) {
            return;
        }
        let entries =
            names.map(|name| name.and_then(|Name(id, name)| state.view(id).names[usize::from(name)]));
        if let Some((error, _)) = refusal.filter(|(_, before)| *before == entries) {
            self.step(next, format_args!("client {client} finds its names as before: {error:?}"), |state| {
                self.fail(state, client, error)
            });
        } else if !state.clients[client].attempt.has_remains() {
            self.step(
                next,
                format_args!("client {client} begins an attempt, having found {entries:?}"),
                |state| self.begin(state, client, entries, false),
            );
        }
    }

    fn begin(&self, state: &mut State, client: usize, entries: [Option<Id>; 2], are_hints: bool) {
        self.count_attempt(state, client);
        let mut plan = self.plan(client, entries, !state.clients[client].shuns_queue);
        if let Some(attempt) = plan.as_mut().ok().filter(|it| it.queueing == Queueing::Later) {
            self.guess_victim(state, client, attempt);
        }
        let this = &mut state.clients[client];
        this.allowed = this.allowed.union(state.truth.outcomes(self.call(client)));
        (this.looked_up, this.awaits, this.awaits_earmark) = ((!are_hints).then_some(entries), None, None);
        match plan {
            Ok(attempt) => {
                (this.stage, this.attempt) = (Stage::Voting, attempt);
                match self.flaw {
                    Some(Flaw::WalksBeforeVoting) => self.start_walk(state, client, 0),
                    Some(Flaw::QueuesBeforeSourceVotes) if attempt.queueing == Queueing::Later => {
                        this.stage = Stage::Queueing
                    }
                    _ => self.ask_next(state, client),
                }
            }
            Err(_) if are_hints => this.stage = Stage::Retrying(None),
            Err(error) => self.fail(state, client, error),
        }
    }

    fn count_attempt(&self, state: &mut State, client: usize) {
        let attempts = state.clients[client].attempts + 1;
        if !self.has(Flaw::RanksRiseForEver) {
            state.clients[client].attempts = 1;
            return;
        }
        // Only the differences matter.
        state.clients[client].attempts = attempts.min(LEAD_MAX);
        let clients = &mut state.clients[..self.programs.len()];
        if clients.iter().all(|it| it.attempts > 1) {
            clients.iter_mut().for_each(|it| it.attempts -= 1);
        }
    }

    /// Works out each inode's edits, and who decides.
    fn plan(
        &self,
        client: usize,
        [found, moved]: [Option<Id>; 2],
        may_queue: bool,
    ) -> Result<Attempt, Outcome> {
        let (call, mut attempt) = (self.call(client), Attempt::default());
        let (at_target, at_source) = match (call, found, moved) {
            (Call::Chmod(directory), ..) => {
                attempt.parts[DIRECTORY].inode = directory;
                add_edit(&mut attempt, directory, Edit::PauseNames);
                return Ok(attempt);
            }
            (Call::Create(_) | Call::Mkdir(_) | Call::Link(..), ..) => (call.arrival(client), None),
            (Call::Unlink(_) | Call::Rmdir(_), Some(victim), _) => {
                if victim.is_directory() != matches!(call, Call::Rmdir(_)) {
                    return Err(Outcome::WrongKind);
                }
                (None, None)
            }
            (Call::Exchange(..), Some(_), Some(_)) => (moved, found),
            // Nothing is to change, but the answer rests on both names at one moment.
            (Call::Rename(..), Some(a), Some(b)) if a == b || a.is_directory() != b.is_directory() => {
                (found, moved)
            }
            (Call::Rename(..), _, Some(_)) => (moved, None),
            _ => return Err(Outcome::NotFound),
        };
        let [Some(target), source] = call.names() else { unreachable!("only a chmod has no target") };
        let changes = [source.map(|it| (it, moved, at_source)), Some((target, found, at_target))];
        let (program, keeps_source) = (self.programs[client], at_source.is_some());
        let is_replace =
            matches!(call, Call::Rename(..)) && !keeps_source && !moved.is_some_and(Id::is_directory);
        if may_queue && program.home.is_some() && (is_replace || matches!(call, Call::Unlink(_))) {
            attempt.queueing = Queueing::Later;
        }
        attempt.parts[DIRECTORY].inode = target.0;
        for (Name(directory, name), from, to) in changes.into_iter().flatten() {
            add_edit(&mut attempt, directory, Edit::SetName { name, from, to });
        }
        for (_, from, to) in changes.into_iter().flatten() {
            let Some(inode) = from.filter(|_| from != to) else { continue };
            match changes.into_iter().flatten().find(|(_, _, to)| *to == from) {
                None => add_edit(&mut attempt, inode, Edit::Unlink),
                Some((Name(parent, _), ..)) if inode.is_directory() => {
                    add_edit(&mut attempt, inode, Edit::Move(parent))
                }
                // A file votes too, but only for its ctime. That intent neither waits for another nor holds one up.
                Some(_) => {}
            }
        }
        match (call, call.arrival(client)) {
            (Call::Link(..), Some(file)) => add_edit(&mut attempt, file, Edit::Link),
            (Call::Mkdir(_), Some(new)) => add_edit(&mut attempt, new, Edit::Birth(target.0)),
            (_, Some(new)) => add_edit(&mut attempt, new, Edit::Birth(Id::Root)),
            _ => {}
        }

        let [directory, second, third, _] = attempt.parts;
        let may_decide =
            source.is_none() && matches!(second.edits, [Some(Edit::Birth(_) | Edit::Unlink), None]);
        let is_pair =
            may_decide && third.edits[0].is_none() && directory.edits().all(|it| it.name().is_some());
        attempt.deciders =
            Set::below(1 + u8::from(is_pair && !program.decides_alone && program.home.is_none()));
        Ok(attempt)
    }

    /// What a call returns if its attempt commits.
    pub(super) fn outcome_of_commit(&self, state: &State, client: usize) -> Outcome {
        let attempt = &state.clients[client].attempt;
        let mut edits = attempt.used().flat_map(|(_, part)| part.edits());
        let confirms = |edit| match edit {
            Edit::SetName { from: Some(entry), to, .. } if to == Some(entry) => Some(entry),
            _ => None,
        };
        match edits.find_map(confirms).zip(edits.find_map(confirms)) {
            Some((one, other)) if one != other => Outcome::WrongKind,
            _ => Outcome::Done,
        }
    }

    /// Asks the inodes that do not decide. If all those have voted, it goes on to the queue or to the deciders.
    pub(super) fn ask_next(&self, state: &mut State, client: usize) {
        let attempt = &state.clients[client].attempt;
        let unasked = attempt.used().filter(|(_, part)| part.ballot == Ballot::Unasked);
        match Set::from_iter(unasked.map(|(index, _)| index as u8)).without(attempt.deciders) {
            first if first.count() > 0 => self.ask(state, client, first),
            _ if attempt.queueing == Queueing::Never => self.ask(state, client, attempt.deciders),
            _ => state.clients[client].stage = Stage::Queueing,
        }
    }

    pub(super) fn ask(&self, state: &mut State, client: usize, parts: Set) {
        let attempt = &mut state.clients[client].attempt;
        for index in parts.iter().map(usize::from) {
            let (waits, deciders) = (self.waits(attempt, index), attempt.deciders);
            attempt.parts[index] = Part { ballot: Ballot::Asked, waits, deciders, ..attempt.parts[index] };
        }
        state.clients[client].stage = Stage::Voting;
    }

    /// Rule 8.
    fn waits(&self, attempt: &Attempt, voter: usize) -> Waits {
        let can_be_waited_for = |part: &Part| {
            let is_removal = part.inode.is_directory() && !self.has(Flaw::RemovalHoldsNothing);
            part.edits().any(|edit| !edit.is_birth() && (edit != Edit::Unlink || is_removal))
        };
        let is_asked_later = |index: usize| attempt.deciders == Set::of(index as u8);
        let mut others = attempt.used().filter(|(index, _)| *index != voter && !is_asked_later(*index));
        match self.flaw {
            Some(Flaw::AlwaysWaits) => Waits::Always,
            Some(Flaw::NeverWaits) => Waits::Never,
            _ if others.any(|(_, part)| can_be_waited_for(part)) => Waits::ForLowerRanks,
            _ => Waits::Always,
        }
    }

    /// Goes on, if the client has all the answers that it is going to get.
    pub(super) fn take_answers(&self, state: &mut State, client: usize) {
        let Client { stage, attempt, .. } = state.clients[client];
        let parts = || attempt.used().map(|(_, part)| part);
        if stage != Stage::Voting || parts().any(|part| part.ballot == Ballot::Asked && !part.is_unheard) {
            return;
        }
        let directory = attempt.parts[DIRECTORY];
        let refusals = parts().filter_map(|part| match part.ballot {
            Ballot::Refused(refusal) if !part.is_unheard => Some(refusal),
            _ => None,
        });
        if let Some(refusal) = refusals.min_by_key(|refusal| matches!(refusal, Refusal::Error(_))) {
            if !(directory.ballot == Ballot::Refused(Refusal::Outdated) && self.keeps_place(state, client)) {
                self.abort(state, client, refusal);
            }
        } else if parts().any(|part| part.is_unheard) {
            // Rule 4.
            if directory.is_unheard && !self.has(Flaw::ErrandGoesOnInDoubt) {
                self.leave_queue(state, client, false);
                state.clients[client].stage = Stage::Returned;
            } else if directory.ballot == Ballot::Voted && !self.has(Flaw::DropsInDoubt) {
                state.clients[client].stage = Stage::InDoubt(None);
            } else {
                self.leave_queue(state, client, false);
                end_attempt(state, client, false, Stage::Returned);
            }
        } else if directory.edits[0] == Some(Edit::PauseNames) {
            state.clients[client].stage = Stage::Pausing;
        } else if directory.ballot == Ballot::Voted {
            self.leave_queue(state, client, true);
            succeed(state, client);
        } else if self.has(Flaw::WalksBeforeVoting) {
            self.ask_next(state, client);
        } else {
            self.start_walk(state, client, 0);
        }
    }

    /// Begins the walk for the next moved directory among the parts from `first` on. If there is none, the voting goes on.
    fn start_walk(&self, state: &mut State, client: usize, first: usize) {
        let parts = &state.clients[client].attempt.parts;
        let [target, source] = self.call(client).names().map(|name| name.map(|Name(directory, _)| directory));
        let next = (first..PARTS).find_map(|index| Some((index as u8, new_parent(&parts[index])?)));
        match next.filter(|_| source != target) {
            Some((part, at)) => {
                state.clients[client].stage =
                    Stage::Walking(Walk { part, at, path: Set::default(), last_path: None, ahead: None })
            }
            None => self.ask_next(state, client),
        }
    }

    /// Rule 11.
    fn walk(&self, state: &State, client: usize, walk: Walk, next: &mut Next<State>) {
        let (Walk { at, path, .. }, moved) = (walk, *state.part((client, walk.part.into())));
        let is_inside = at == moved.inode || path.has(at as u8);
        self.read_ahead(state, client, walk, next);
        let parent = match walk.ahead {
            _ if at == Id::Root || is_inside => Ok(at),
            Some((guess, parent)) if guess == at => Ok(parent),
            _ => self.read_parent(state, client, walk),
        };
        if matches!(parent, Err(Stop::Waits)) {
            return self.walk_with_four(client, walk, next);
        }
        self.step(
            next,
            format_args!("client {client} walks from {at:?}: {parent:?}"),
            |state| match parent {
                Err(stop) => {
                    let refusal = state.heed(client, stop);
                    self.abort(state, client, refusal);
                }
                Ok(_) if at == Id::Root => self.start_walk(state, client, usize::from(walk.part) + 1),
                Ok(_) if is_inside && (walk.last_path == Some(path) || self.has(Flaw::OnePathIsEnough)) => {
                    self.abort(state, client, Refusal::Error(Outcome::Invalid))
                }
                Ok(_) if is_inside => {
                    let at = new_parent(&moved).expect("the walk is for a move");
                    state.clients[client].stage = Stage::Walking(Walk {
                        at,
                        path: Set::default(),
                        last_path: Some(path),
                        ahead: None,
                        ..walk
                    });
                }
                Ok(parent) => state.clients[client].stage = step_up(walk, parent),
            },
        );
    }

    /// A walk asks the ancestors that it knows all at once, so any directory may be the first to answer.
    fn read_ahead(&self, state: &State, client: usize, walk: Walk, next: &mut Next<State>) {
        if walk.ahead.is_some() || walk.path.count() > 0 || walk.at == Id::Root {
            return;
        }
        for at in [Id::P, Id::Q, Id::R, Id::S].into_iter().filter(|at| *at != walk.at) {
            if let Ok(parent) = self.read_parent(state, client, Walk { at, ..walk }) {
                self.step(next, format_args!("client {client} reads {at:?} ahead"), |state| {
                    state.clients[client].stage = Stage::Walking(Walk { ahead: Some((at, parent)), ..walk })
                });
            }
        }
    }

    /// The walk has met an intent that it cannot resolve. The call fails, and has changed nothing.
    fn walk_with_four(&self, client: usize, walk: Walk, next: &mut Next<State>) {
        if !self.programs[client].walks_with_four {
            return;
        }
        self.step(next, format_args!("client {client} cannot resolve an intent on {:?}", walk.at), |state| {
            if self.has(Flaw::WalkReadsPast) {
                let supposed = state.view_with(walk.at, |other, _| state.clients[other].attempt.is_committed);
                state.clients[client].stage = step_up(walk, supposed.parent);
            } else {
                end_attempt(state, client, false, Stage::Returned);
            }
        });
    }

    fn read_parent(&self, state: &State, client: usize, Walk { at, path, .. }: Walk) -> Result<Id, Stop> {
        let inode = state.view(at);
        if inode.links == 0 {
            // An ancestor can have been removed only after the walk's way had been moved out of it.
            let is_error = path.count() == 0 || self.has(Flaw::RemovedAncestorIsAnError);
            return Err(Stop::Refused(if is_error {
                Refusal::Error(Outcome::NotFound)
            } else {
                Refusal::Outdated
            }));
        }
        let waits = if self.has(Flaw::WalkAlwaysWaits) { Waits::Always } else { Waits::ForLowerRanks };
        let in_the_way = |edit| match edit {
            Edit::Move(to) => to != inode.parent && !self.has(Flaw::WalkPassesMoves),
            _ => edit == Edit::Unlink && !self.has(Flaw::WalkPassesRemovals),
        };
        self.wait_by_rank(state, client, at, waits, in_the_way).map(|()| inode.parent)
    }

    /// Finishes the attempt as another client would. The second decider may have been deleted since somebody else did
    /// that, so only the directory's vote slot has the outcome.
    fn find_outcome(&self, state: &State, client: usize, verdict: Option<bool>, next: &mut Next<State>) {
        let (attempt, second) = (&state.clients[client].attempt, (client, DIRECTORY + 1));
        let directory = &attempt.parts[DIRECTORY];
        let Some(verdict) = verdict else {
            let verdict = self.has_voted(state, second, DIRECTORY);
            return self.step(
                next,
                format_args!("client {client} asks its second decider: {verdict}"),
                |state| {
                    self.decide(state, second);
                    state.part_mut((client, DIRECTORY)).verdicts[usize::from(verdict)] = true;
                    state.clients[client].stage = Stage::InDoubt(Some(verdict));
                },
            );
        };
        if directory.intent.is_some() {
            return;
        }
        let outcome = match directory.record {
            _ if self.has(Flaw::TrustsSecondDecider) => Some(verdict),
            Some(_) => Some(true),
            None if attempt.is_pruned || state.view(directory.inode).links == 0 => None,
            None => Some(false),
        };
        self.step(next, format_args!("client {client} reads its vote slot: {outcome:?}"), |state| {
            match outcome {
                Some(true) => succeed(state, client),
                Some(false) => self.abort(state, client, Refusal::Conflict),
                None => state.clients[client].stage = Stage::Returned,
            }
        });
    }

    fn chmod(&self, state: &State, client: usize, next: &mut Next<State>) {
        let pause = state.part((client, DIRECTORY));
        if state.is_held(pause.inode, |edit| edit != Edit::PauseNames) && !self.has(Flaw::ChmodPassesIntents)
        {
            return;
        }
        self.step(next, format_args!("client {client} changes the mode of {:?}", pause.inode), |state| {
            state.commit_deferred(pause.inode);
            if state.stored[pause.inode].links == 0 {
                self.fail(state, client, Outcome::NotFound);
            } else {
                (state.stored[pause.inode].is_read_only, state.leases[pause.inode as usize]) =
                    (true, Set::default());
                self.run_on_reference(state, client);
            }
            end_attempt(state, client, false, Stage::Returned);
        });
    }

    pub(super) fn abort(&self, state: &mut State, client: usize, refusal: Refusal) {
        state.require(!state.clients[client].attempt.is_committed, LINEARIZABLE);
        self.leave_queue(state, client, false);
        if self.is_request_over(state, client) {
            return end_attempt(state, client, false, Stage::Returned);
        }
        end_attempt(state, client, false, Stage::Retrying(None));
        let this = &mut state.clients[client];
        this.shuns_queue |= refusal != Refusal::Conflict && this.attempt.queueing != Queueing::Never;
        let looks_up = self.call(client).arrival(client).is_none();
        if self.programs[client].earmarks && refusal != Refusal::Conflict {
            let this = &mut state.clients[client];
            this.awaits_earmark = None;
            let attempts = this.attempts;
            state.set_earmark(client, Some(attempts));
        }
        match (refusal, state.clients[client].looked_up) {
            (Refusal::Outdated, _) if !looks_up => self.fail(state, client, Outcome::Exists),
            (Refusal::Error(error), _) if !looks_up => self.fail(state, client, error),
            (Refusal::Error(error), Some(before)) => {
                state.clients[client].stage = Stage::Retrying(Some((error, before)))
            }
            _ => {}
        }
    }

    fn fail(&self, state: &mut State, client: usize, error: Outcome) {
        state.require(state.clients[client].allowed.has(error as u8), LINEARIZABLE);
        self.note_refusal(state, client);
        state.clients[client].stage = Stage::Returned;
    }
}

fn step_up(walk: Walk, parent: Id) -> Stage {
    Stage::Walking(Walk { at: parent, path: walk.path.with(walk.at as u8), ..walk })
}

fn succeed(state: &mut State, client: usize) {
    state.require(state.clients[client].attempt.is_committed, LINEARIZABLE);
    end_attempt(state, client, true, Stage::Returned);
}

/// The client sends its resolves, and does not wait for them.
fn end_attempt(state: &mut State, client: usize, committed: bool, then: Stage) {
    for part in state.clients[client].attempt.parts.iter_mut() {
        part.verdicts[usize::from(committed && !part.is_wrong_guess)] = true;
    }
    state.clients[client].stage = then;
}

/// Adds an edit to an inode's part, or gives the inode the first spare part.
pub(super) fn add_edit(attempt: &mut Attempt, inode: Id, edit: Edit) {
    let is_spare = |index: usize| index != DIRECTORY && attempt.parts[index].edits[0].is_none();
    let index = (0..PARTS).find(|&it| is_spare(it) || attempt.parts[it].inode == inode);
    let part = &mut attempt.parts[index.expect("no attempt has more parts")];
    part.edits[part.edits().count()] = Some(edit);
    part.inode = inode;
}

fn new_parent(part: &Part) -> Option<Id> {
    part.edits().find_map(|edit| if let Edit::Move(parent) = edit { Some(parent) } else { None })
}
