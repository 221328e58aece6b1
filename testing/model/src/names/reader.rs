//! A lookup or a `stat` that takes several steps.
//!
//! One that meets no intent needs no steps of its own, because every state is checked against the reference.

use super::state::{CLIENTS, Edit, Part, State};
use super::tree::{Id, Inode, Name};
use super::{Flaw, LINEARIZABLE, Names};
use crate::search::Next;
use crate::set::Set;

/// What is read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Question {
    /// What a name leads to.
    Lookup(Name),
    /// An inode's link count.
    Stat(Id),
}

/// A read, and how it deals with intents.
#[derive(Clone, Copy, Debug)]
pub enum Read {
    /// It waits for the intents that were there when it arrived.
    Waiting(Question),
    /// It has only four servers, so it asks the deciders and resolves nothing.
    Passing(Question),
}

impl Question {
    fn inode(self) -> Id {
        let (Self::Lookup(Name(id, _)) | Self::Stat(id)) = self;
        id
    }

    fn depends_on(self, edit: Edit) -> bool {
        match self {
            Self::Lookup(Name(_, name)) => edit.name() == Some(name),
            Self::Stat(_) => edit.changes_stat(),
        }
    }

    /// The answer, as a number below 16.
    fn answer(self, inode: &Inode) -> u8 {
        match self {
            Self::Lookup(Name(_, name)) => inode.names[usize::from(name)].unwrap_or(Id::Root) as u8,
            Self::Stat(_) => inode.links,
        }
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) enum Reader {
    #[default]
    NotCalled,
    UnderWay(Progress),
    Returned,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Progress {
    /// The clients whose intents it has met.
    met: Set,
    /// The least and the most that the link count may have been when it met those.
    links: (u8, u8),
    /// By client, the deciders that it has asked in this round.
    asked: [Set; CLIENTS],
    /// The clients for which a decider has said no in this round.
    refused: Set,
    /// The last round's `met`, `refused` and answer.
    last_round: Option<(Set, Set, u8)>,
    /// The answers that the reference has had since the call, as bits. No rule may look at this.
    allowed: u16,
}

impl Progress {
    fn with_new_round(self, met: Set, last_round: Option<(Set, Set, u8)>) -> Self {
        Self { met, last_round, asked: Default::default(), refused: Set::default(), ..self }
    }
}

impl Names {
    pub(super) fn reader_steps(&self, state: &State, next: &mut Next<State>) {
        let Some(read @ (Read::Waiting(question) | Read::Passing(question))) = self.read else { return };
        let inode = question.inode();
        let blockers =
            state.intents_on(inode).filter(|(_, part)| part.holds(|edit| question.depends_on(edit)));
        let blockers: Set = blockers.map(|((client, _), _)| client as u8).collect();
        match (state.reader, read) {
            (Reader::NotCalled, _) if blockers.count() > 0 => {
                self.step(next, format_args!("the reader meets the intents of {blockers:?}"), |state| {
                    let (asked, refused, last_round) = Default::default();
                    let links = possible_links(state, inode);
                    state.reader = Reader::UnderWay(Progress {
                        met: blockers,
                        links,
                        asked,
                        refused,
                        last_round,
                        allowed: 0,
                    });
                });
            }
            (Reader::UnderWay(progress), Read::Waiting(_))
                if blockers.without(progress.met) == blockers || self.has(Flaw::ReadPassesAllIntents) =>
            {
                self.pass_later_intents(state, progress, question, blockers, next)
            }
            (Reader::UnderWay(progress), Read::Passing(_)) => {
                self.read_past(state, progress, question, blockers, next)
            }
            _ => {}
        }
    }

    /// The stored link count may show a later change without an earlier one. But a count moves in steps of one, so it was
    /// true at some moment if it lies between the true count at the read's arrival and the true count now.
    fn pass_later_intents(
        &self,
        state: &State,
        progress: Progress,
        question: Question,
        blockers: Set,
        next: &mut Next<State>,
    ) {
        let stored = question.answer(&state.view(question.inode()));
        let [then, now] = [progress.links, possible_links(state, question.inode())];
        let may_miscount = then.1 > stored && now.1 > stored || then.0 < stored && now.0 < stored;
        if may_miscount && matches!(question, Question::Stat(_)) && !self.has(Flaw::StatTrustsStoredCount) {
            let reader = Reader::UnderWay(Progress { met: blockers, links: now, ..progress });
            self.step(next, format_args!("the reader waits again, for {blockers:?}"), |state| {
                state.reader = reader
            });
        } else {
            self.return_answer(next, progress, stored);
        }
    }

    fn read_past(
        &self,
        state: &State,
        progress: Progress,
        question: Question,
        blockers: Set,
        next: &mut Next<State>,
    ) {
        let (Progress { met, refused, last_round, .. }, inode) = (progress, question.inode());
        let mut has_asked_all = true;
        for ((client, asker), &Part { deciders, .. }) in
            state.intents_on(inode).filter(|(at, _)| met.has(at.0 as u8))
        {
            for decider in deciders.without(progress.asked[client]).iter() {
                has_asked_all = false;
                let says_yes = self.has_voted(state, (client, decider.into()), asker);
                self.step(
                    next,
                    format_args!("the reader asks client {client}'s part {decider}: {says_yes}"),
                    |state| {
                        let mut progress = progress;
                        progress.asked[client] = progress.asked[client].with(decider);
                        progress.refused = if says_yes { refused } else { refused.with(client as u8) };
                        state.reader = Reader::UnderWay(progress);
                    },
                );
            }
        }
        if !has_asked_all {
            return;
        }
        let supposed = state.view_with(inode, |client, intent| {
            intent.resolved.unwrap_or(met.has(client as u8) && !refused.has(client as u8))
        });
        let round = (met, refused, question.answer(&supposed));
        if blockers != met {
            self.step(next, format_args!("the reader finds the intents of {blockers:?}"), |state| {
                state.reader = Reader::UnderWay(progress.with_new_round(blockers, None));
            });
        } else if self.has(Flaw::ReadsPastOnce) {
            self.return_answer(next, progress, round.2);
        } else if let Some((.., answer)) = last_round.filter(|last| (last.0, last.1) == (met, refused)) {
            self.return_answer(next, progress, answer);
        } else {
            self.step(next, format_args!("the reader's round gives {}", round.2), |state| {
                state.reader = Reader::UnderWay(progress.with_new_round(met, Some(round)));
            });
        }
    }

    fn return_answer(&self, next: &mut Next<State>, progress: Progress, answer: u8) {
        self.step(next, format_args!("the reader returns {answer}"), |state| {
            state.require(progress.allowed >> answer & 1 == 1, LINEARIZABLE);
            state.reader = Reader::Returned;
        });
    }

    /// An intent that a waiting read never met, because it was resolved, may be back. So the read arrives anew.
    pub(super) fn restart_read(&self, state: &mut State, id: Id) {
        if matches!((self.read, state.reader), (Some(Read::Waiting(it)), Reader::UnderWay(_)) if it.inode() == id)
        {
            state.reader = Reader::NotCalled;
        }
    }

    /// Notes the reference's answer, and which of the intents that the reader has met are gone for good.
    pub(super) fn follow_read(&self, state: &mut State) {
        let (Some(read), Reader::UnderWay(mut progress)) = (self.read, state.reader) else { return };
        let (Read::Waiting(question) | Read::Passing(question)) = read;
        progress.allowed |= 1 << question.answer(&state.truth[question.inode()]);
        let left = progress
            .met
            .filter(|it| state.intents_on(question.inode()).any(|((client, _), _)| client == it.into()));
        state.reader = match read {
            _ if left == progress.met => Reader::UnderWay(progress),
            Read::Waiting(_) => Reader::UnderWay(Progress { met: left, ..progress }),
            // Its next read of the inode tells it to begin again.
            Read::Passing(_) => Reader::NotCalled,
        };
    }
}

/// The least and the most that an inode's link count can be, whichever of its intents have committed.
fn possible_links(state: &State, id: Id) -> (u8, u8) {
    let edits =
        || state.intents_on(id).filter(|(_, part)| part.holds(|_| true)).flat_map(|(_, part)| part.edits());
    let count = |change: i8| edits().filter(|edit| edit.added_links() == change).count() as u8;
    let stored = state.view(id).links;
    (stored.saturating_sub(count(-1)), stored + count(1))
}
