//! Transactions on names: each is atomic, the tree stays a tree, and nobody deadlocks.
//!
//! Each client makes any one link, removal, rename or exchange. An operation on a single inode is one step,
//! which the other models justify. A retry has a new id, and so is just another client.

mod route;
mod tree;

use self::route::Step;
use self::tree::{Call, Edits, INODES, Id, Plan, Tree, first_tree, is_sound};
use crate::search::{Model, Next, Promise, require};
use crate::set::Set;

/// What each inode holds, with its committed intents, is what the commits alone would have left.
pub const ATOMIC: Promise = "a transaction happens everywhere or nowhere";
/// After every commit.
pub const SOUND_TREE: Promise = "there is no loop, orphan or wrong link count";
/// A mover that gives way tries the same plan again, so it would do so for ever.
pub const NO_LIVELOCK: Promise = "no transaction gives way to itself";

/// The bounds of a search.
#[derive(Clone, Copy, Debug)]
pub struct Names {
    /// How many clients there are, up to three.
    pub clients: u8,
    /// How many of them may put a transaction to the vote of its two directories.
    pub voting: u8,
    /// Whether they only move directories to new parents.
    pub moves_only: bool,
    /// Whether clients may crash, and anybody may ask a primary at any time. Without this, nothing
    /// would break a deadlock.
    pub impatient: bool,
    /// A rule to break.
    pub flaw: Option<Flaw>,
}

/// Ways to weaken the rules. Each breaks a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A mover follows the ancestors first, and lays its intent afterwards.
    WalkBeforeIntent,
    /// The walk reads a parent that an intent is about to change.
    OverlookMovingAncestor,
    /// The walk waits for such an intent, instead of withdrawing its own.
    WaitForMovingAncestor,
    /// An exchange takes the move of its other directory for somebody else's.
    GiveWayToOwnMove,
    /// Removing a directory does not conflict with intents on its names.
    RemovalIgnoresIntents,
    /// A primary says "not committed" without raising its abort watermark.
    NoAbortWatermark,
    /// A commit is forgotten while intents remain.
    ForgetEarly,
    /// One client visits inodes in the opposite order.
    NoOrder,
    /// Whoever meets an intent takes one vote for a commit.
    OneVoteDecides,
    /// A vote waits for an intent that is in its way.
    VoteWaits,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Unplanned,
    /// It has taken this many steps of its route. A walk that has begun has reached this ancestor.
    UnderWay(u8, Option<Id>),
    /// Its client has finished, or crashed.
    Over,
}

/// A transaction. Its number is also its time, so clocks need not agree with the order of events.
#[derive(Clone, Copy, Default, Hash)]
struct Transaction {
    plan: Plan,
    stage: Stage,
    /// The two directories that vote on it, if any do.
    voters: Set,
    /// Those of them on which a vote has ever been laid.
    votes: Set,
    /// The primaries that have said yes to somebody who asked.
    ayes: Set,
    /// The truth, which no rule may look at.
    committed: bool,
    /// Whether its primaries still have the commit: in metadata, or as votes and then in vote slots.
    remembered: bool,
    /// The inodes that have its intents.
    intents: Set,
    /// Whether somebody has been told that it did not commit, and that it did. They may act much later.
    heard: [bool; 2],
}

/// The whole system.
#[derive(Clone, Default, Hash)]
pub struct State {
    stored: Tree,
    /// The tree as it would be if each commit took effect everywhere at once.
    truth: Tree,
    /// By inode, transactions numbered below this cannot commit there. The number stands for the place in that
    /// inode's log at which a transaction began.
    abort_watermarks: [u8; INODES],
    transactions: [Transaction; 3],
    gave_way_to_itself: bool,
}

impl State {
    fn intents(&self, inode: Id) -> impl Iterator<Item = (&Transaction, &Edits)> {
        self.transactions
            .iter()
            .filter(move |it| it.intents.has(inode))
            .map(move |it| (it, &it.plan[usize::from(inode)]))
    }

    fn abort(&mut self, number: usize) {
        self.transactions[number].stage = Stage::Over;
        self.transactions[number].heard[usize::from(false)] = true;
    }

    fn commit(&mut self, number: usize) {
        let tx = &mut self.transactions[number];
        (tx.stage, tx.committed, tx.remembered, tx.heard[usize::from(true)]) =
            (Stage::Over, true, true, true);
        tx.plan.iter().zip(&mut self.truth).for_each(|(edits, inode)| edits.apply(inode));
    }
}

impl Model for Names {
    type State = State;

    fn start(&self) -> State {
        State { stored: first_tree(), truth: first_tree(), ..State::default() }
    }

    fn steps(&self, state: &State, next: &mut Next<State>) {
        for number in 0..usize::from(self.clients) {
            let stage = state.transactions[number].stage;
            match stage {
                Stage::Unplanned => self.plan_steps(state, number, next),
                Stage::UnderWay(done, ancestor) => self.advance(state, number, (done, ancestor), next),
                Stage::Over => {}
            }
            if self.impatient
                && matches!(stage, Stage::UnderWay(..))
                && state.transactions[number].intents.count() > 0
            {
                next.step(format_args!("client {number} crashes"), |state| {
                    state.transactions[number].stage = Stage::Over;
                });
            }
            self.asking_steps(state, number, next);
            self.resolver_steps(state, number, next);
        }
    }

    fn check(&self, state: &State) -> Result<(), Promise> {
        let mut resolved = state.stored;
        for (id, inode) in (0..).zip(&mut resolved) {
            state.intents(id).filter(|(tx, _)| tx.committed).for_each(|(_, edits)| edits.apply(inode));
        }
        require(resolved == state.truth, ATOMIC)?;
        require(!state.gave_way_to_itself, NO_LIVELOCK)?;
        require(is_sound(&state.truth), SOUND_TREE)
    }

    fn sort(&self, state: &mut State) {
        // A transaction that has left no trace can do nothing more, whatever it was.
        for tx in state.transactions.iter_mut().filter(|tx| tx.stage == Stage::Over && !tx.remembered) {
            if tx.intents.count() == 0 {
                *tx = Transaction { stage: Stage::Over, ..Transaction::default() };
            }
        }
    }

    fn is_finished(&self, state: &State) -> bool {
        state.transactions.iter().all(|tx| tx.intents.count() == 0 && !tx.remembered)
    }
}

impl Names {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn plan_steps(&self, state: &State, number: usize, next: &mut Next<State>) {
        for call in Call::all() {
            let Some(plan) = call.plan(&state.truth) else { continue };
            if plan.iter().any(|edits| edits.needs_walk) || !self.moves_only {
                let named = (0..INODES as Id).filter(|&it| plan[usize::from(it)].are_only_names());
                let may_vote = |named: &Set| named.count() == 2 && number < usize::from(self.voting);
                for voters in Some(named.collect()).filter(may_vote).into_iter().chain([Set::default()]) {
                    next.step(
                        format_args!("client {number} plans {call:?}, with voters {voters:?}"),
                        |state| {
                            let stage = Stage::UnderWay(0, None);
                            state.transactions[number] =
                                Transaction { plan, voters, stage, ..Transaction::default() };
                        },
                    );
                }
            }
        }
    }

    /// Somebody who has met an intent asks the primaries, one at a time.
    fn asking_steps(&self, state: &State, number: usize, next: &mut Next<State>) {
        let tx = &state.transactions[number];
        // Asking once the intents have gone could only raise an abort watermark, which refuses and nothing more.
        if !self.impatient || tx.intents.count() == 0 || tx.heard[usize::from(tx.remembered)] {
            return;
        }
        let primaries = match self.route(state, number).pop() {
            Some(Step::Commit(primary)) => Set::default().with(primary),
            _ => tx.voters,
        };
        for primary in primaries.iter() {
            next.step(format_args!("somebody asks {primary} about transaction {number}"), |state| {
                let tx = &mut state.transactions[number];
                if tx.remembered || tx.voters.has(primary) && tx.intents.has(primary) {
                    tx.ayes = tx.ayes.with(primary);
                    tx.heard[usize::from(true)] |= tx.ayes == primaries || self.has(Flaw::OneVoteDecides);
                    return;
                }
                tx.heard[usize::from(false)] = true;
                if !self.has(Flaw::NoAbortWatermark) {
                    let abort_watermark = &mut state.abort_watermarks[usize::from(primary)];
                    *abort_watermark = (*abort_watermark).max(number as u8 + 1);
                }
            });
        }
    }

    /// What the owner, a waiter or a server that is tidying up may do.
    fn resolver_steps(&self, state: &State, number: usize, next: &mut Next<State>) {
        let tx = &state.transactions[number];
        for committed in [false, true].into_iter().filter(|&it| tx.heard[usize::from(it)]) {
            for inode in tx.intents.iter() {
                next.step(
                    format_args!("transaction {number} is resolved as {committed} on {inode}"),
                    |state| {
                        state.transactions[number].intents = tx.intents.filter(|other| other != inode);
                        if committed {
                            tx.plan[usize::from(inode)].apply(&mut state.stored[usize::from(inode)]);
                        }
                    },
                );
            }
        }
        if tx.remembered && (tx.intents.count() == 0 || self.has(Flaw::ForgetEarly)) {
            next.step(format_args!("commit {number} is forgotten"), |state| {
                state.transactions[number].remembered = false;
            });
        }
    }
}
