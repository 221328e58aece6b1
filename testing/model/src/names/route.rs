//! The steps that a client takes through a transaction, and the rule for each.

use super::tree::{Edits, INODES, Id, ROOT};
use super::{Flaw, Names, Stage, State};
use crate::search::Next;

#[derive(Clone, Copy)]
pub(super) enum Step {
    Intend(Id),
    /// Follows the ancestors of this directory's new parent to the top.
    Walk(Id),
    Commit(Id),
    /// Lays the two votes, in either order.
    Vote,
}

impl Names {
    /// A transaction's steps. They visit its inodes in the one order, and the last is its primary, unless two
    /// vote.
    pub(super) fn route(&self, state: &State, number: usize) -> Vec<Step> {
        let edits = |inode: Id| &state.transactions[number].plan[usize::from(inode)];
        let mut inodes: Vec<Id> = (0..INODES as Id).filter(|&it| *edits(it) != Edits::default()).collect();
        if number == 1 && self.has(Flaw::NoOrder) {
            inodes.reverse();
        }
        let primary = *inodes.last().expect("every call edits something");
        let voters = state.transactions[number].voters;
        let (last, primaries) = match voters.count() {
            0 => (Step::Commit(primary), voters.with(primary)),
            _ => (Step::Vote, voters),
        };
        let mut route = Vec::new();
        for inode in inodes.into_iter().filter(|&it| !primaries.has(it) || edits(it).loses_name(it)) {
            match (edits(inode).needs_walk, self.has(Flaw::WalkBeforeIntent)) {
                (false, _) => route.push(Step::Intend(inode)),
                (true, false) => route.extend([Step::Intend(inode), Step::Walk(inode)]),
                (true, true) => route.extend([Step::Walk(inode), Step::Intend(inode)]),
            }
        }
        route.push(last);
        route
    }

    /// Takes the next step, unless it must wait. A walk has reached `ancestor`, if it has begun.
    pub(super) fn advance(
        &self,
        state: &State,
        number: usize,
        (done, ancestor): (u8, Option<Id>),
        next: &mut Next<State>,
    ) {
        let plan = &state.transactions[number].plan;
        match self.route(state, number)[usize::from(done)] {
            Step::Intend(inode) => {
                if self.admits(state, number, inode, &plan[usize::from(inode)], next) {
                    next.step(format_args!("client {number} lays an intent on {inode}"), |state| {
                        let tx = &mut state.transactions[number];
                        (tx.intents, tx.stage) = (tx.intents.with(inode), Stage::UnderWay(done + 1, None));
                    });
                }
            }
            Step::Walk(moved) => {
                let ancestor = ancestor.or(plan[usize::from(moved)].parent).expect("it has a new parent");
                self.walk(state, number, done, (moved, ancestor), next);
            }
            Step::Commit(primary) => self.commit(state, number, primary, next),
            Step::Vote => self.vote(state, number, next),
        }
    }

    fn is_blocked(&self, state: &State, inode: Id, edits: &Edits) -> bool {
        let undercut = |other: &Edits| edits.undercut(other) || other.undercut(edits);
        let conflict =
            |other| edits.overlap(other) || undercut(other) && !self.has(Flaw::RemovalIgnoresIntents);
        state.intents(inode).any(|(_, other)| conflict(other))
    }

    /// Whether the edits can be made now. If they never can, offers the refusal.
    fn admits(&self, state: &State, number: usize, inode: Id, edits: &Edits, next: &mut Next<State>) -> bool {
        if self.is_blocked(state, inode, edits) {
            return false;
        }
        let possible = edits.are_possible(&state.stored[usize::from(inode)]);
        if !possible {
            next.step(format_args!("client {number} is refused at {inode}"), |state| state.abort(number));
        }
        possible
    }

    fn commit(&self, state: &State, number: usize, primary: Id, next: &mut Next<State>) {
        let edits = &state.transactions[number].plan[usize::from(primary)];
        // A primary that loses its name has its edits in an intent, like any other inode.
        let edits = (!edits.loses_name(primary)).then_some(edits);
        if number < usize::from(state.abort_watermarks[usize::from(primary)]) {
            next.step(format_args!("client {number} is below the abort watermark of {primary}"), |state| {
                state.abort(number)
            });
        } else if edits.is_none_or(|edits| self.admits(state, number, primary, edits, next)) {
            next.step(format_args!("client {number} commits at {primary}"), |state| {
                edits.inspect(|edits| edits.apply(&mut state.stored[usize::from(primary)]));
                state.commit(number);
            });
        }
    }

    fn vote(&self, state: &State, number: usize, next: &mut Next<State>) {
        let tx = &state.transactions[number];
        for voter in tx.voters.iter().filter(|&it| !tx.votes.has(it)) {
            let edits = &tx.plan[usize::from(voter)];
            let gives_way = self.is_blocked(state, voter, edits) && !self.has(Flaw::VoteWaits);
            if gives_way || number < usize::from(state.abort_watermarks[usize::from(voter)]) {
                next.step(format_args!("client {number} gets no vote from {voter}"), |state| {
                    state.abort(number)
                });
            } else if self.admits(state, number, voter, edits, next) {
                next.step(format_args!("client {number} lays a vote on {voter}"), |state| {
                    let tx = &mut state.transactions[number];
                    (tx.intents, tx.votes) = (tx.intents.with(voter), tx.votes.with(voter));
                    if tx.votes == tx.voters {
                        state.commit(number);
                    }
                });
            }
        }
    }

    /// Looks at one more ancestor of the new parent of `moved`.
    fn walk(
        &self,
        state: &State,
        number: usize,
        done: u8,
        (moved, ancestor): (Id, Id),
        next: &mut Next<State>,
    ) {
        let (tx, stored) = (&state.transactions[number], state.stored[usize::from(ancestor)]);
        let leaves = |edits: &Edits| edits.parent.is_some_and(|parent| parent != stored.parent);
        let is_moving = state.intents(ancestor).any(|(_, edits)| leaves(edits));
        let is_own_move = tx.intents.has(ancestor) && tx.plan[usize::from(ancestor)].needs_walk;
        if ancestor == moved || stored.links == 0 {
            next.step(format_args!("client {number} is refused at {ancestor}"), |state| state.abort(number));
        } else if !is_moving || self.has(Flaw::OverlookMovingAncestor) {
            let stage = match stored.parent {
                ROOT => Stage::UnderWay(done + 1, None),
                parent => Stage::UnderWay(done, Some(parent)),
            };
            next.step(format_args!("client {number} finds {} above {ancestor}", stored.parent), |state| {
                state.transactions[number].stage = stage;
            });
        } else if is_own_move && !self.has(Flaw::GiveWayToOwnMove) {
            next.step(format_args!("client {number} finds its plan outdated"), |state| state.abort(number));
        } else if !self.has(Flaw::WaitForMovingAncestor) {
            next.step(format_args!("client {number} gives way to the move of {ancestor}"), |state| {
                state.gave_way_to_itself |=
                    tx.intents.has(ancestor) && leaves(&tx.plan[usize::from(ancestor)]);
                state.abort(number);
            });
        }
    }
}
