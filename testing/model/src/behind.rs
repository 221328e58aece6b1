//! Write-behind: what a mount has answered early is seen by others, lands in order, and is never lost unreported.
//!
//! One writer makes a few writes, each a piece of its own, and then closes its file. A rival reads and writes whenever no
//! write lease stands. The writer can fall silent until that has lapsed, or die, and its pieces can arrive in any order, fail, or land although they are reported as failed.

use crate::search::{Model, Next, Promise, require};

/// Unless the writer's lease has lapsed with those writes unsaved.
pub const READS_SEE_ALL: Promise = "a read sees every write that has returned";
/// Also after the writer's death, or a failure.
pub const LEAVES_A_PREFIX: Promise = "the file has a prefix of the writer's writes";
/// The rival's write began after that one had returned.
pub const KEEPS_LATER_WRITES: Promise = "no write lands over a later one";
/// The lease has lapsed, and the rival has then written.
pub const LOSES_ONLY_IN_SILENCE: Promise = "a write is lost only with its machine";
/// A close that succeeds.
pub const CLOSE_SAVES_ALL: Promise = "a close has saved every write";

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Behind {
    /// How many writes the writer makes, at most 7.
    pub writes: u8,
    /// A rule to break.
    pub flaw: Option<Flaw>,
}

/// Ways to weaken the rules. Each breaks a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A write is answered early without the lease.
    AnswersUnlocked,
    /// The lease is given back before all is saved.
    ReleasesUnsaved,
    /// A piece lands whatever the scribe's count is.
    IgnoresCount,
    /// A rival's write leaves the scribe alone.
    IgnoresRival,
    /// A piece that has failed is not sent again.
    GivesUp,
    /// A piece that has landed is refused if it comes again.
    RefusesRepeat,
    /// A write is taken after a loss.
    WritesOnAfterLoss,
    /// A close does not wait.
    ClosesAtOnce,
    /// A close does not report a loss.
    ForgetsLoss,
}

/// The whole system. The writes are numbered from 0, and sets of them are bits.
#[derive(Clone, Default, Hash)]
pub struct State {
    // The file.
    landed: u8,
    count: u8,
    rival_wrote_last: bool,
    // The writer.
    has_lease: bool,
    is_dead: bool,
    is_closed: bool,
    has_lost: bool,
    returned: u8,
    /// The run's unsaved pieces, the oldest first.
    pieces: Vec<Piece>,
    // What the promises look at.
    /// So many writes had returned when the rival last wrote.
    before_rival: u8,
    is_excused: bool,
    broken: Option<Promise>,
}

#[derive(Clone, Copy, Hash)]
struct Piece {
    write: u8,
    count: u8,
    stage: Stage,
    was_sent_first: bool,
}

#[derive(Clone, Copy, PartialEq, Hash)]
enum Stage {
    Unsent,
    Sent,
    Saved,
    Outdated,
    Failed,
}

impl State {
    fn demand(&mut self, kept: bool, promise: Promise) {
        self.broken = self.broken.or(require(kept, promise).err());
    }

    fn has_all(&self) -> bool {
        self.landed == (1 << self.returned) - 1
    }

    fn land(&mut self, write: u8) {
        self.demand(write >= self.before_rival, KEEPS_LATER_WRITES);
        self.demand(self.landed == (1 << write) - 1, LEAVES_A_PREFIX);
        self.landed |= 1 << write;
    }
}

impl Model for Behind {
    type State = State;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, next: &mut Next<State>) {
        if !state.is_dead {
            self.program_steps(state, next);
            self.mount_steps(state, next);
        }
        (0..state.pieces.len()).for_each(|index| self.piece_steps(state, index, next));
        if !state.has_lease {
            next.step(format_args!("the rival reads"), |it| {
                it.demand(it.has_all() || it.is_excused, READS_SEE_ALL)
            });
            next.step(format_args!("the rival writes"), |it| {
                it.before_rival = it.returned;
                it.rival_wrote_last = !self.has(Flaw::IgnoresRival);
            });
        }
    }

    fn check(&self, state: &State) -> Result<(), Promise> {
        state.broken.map_or(Ok(()), Err)
    }
}

impl Behind {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn program_steps(&self, state: &State, next: &mut Next<State>) {
        if state.is_closed {
            return;
        }
        let write = state.returned;
        if write < self.writes && (!state.has_lost || self.has(Flaw::WritesOnAfterLoss)) {
            if (state.has_lease || self.has(Flaw::AnswersUnlocked)) && !state.rival_wrote_last {
                next.step(format_args!("write {write} is answered early"), |it| {
                    let count = it.pieces.last().map_or(it.count, |last| last.count + 1);
                    it.pieces.push(Piece { write, count, stage: Stage::Unsent, was_sent_first: false });
                    it.returned += 1;
                });
            }
            if state.pieces.is_empty() {
                next.step(format_args!("write {write} is saved, and answered"), |it| {
                    it.land(write);
                    it.returned += 1;
                });
            }
        }
        if state.pieces.is_empty() || self.has(Flaw::ClosesAtOnce) {
            next.step(format_args!("the writer closes"), |it| {
                it.is_closed = true;
                it.demand(it.has_all() || it.has_lost && !self.has(Flaw::ForgetsLoss), CLOSE_SAVES_ALL);
            });
        }
    }

    fn mount_steps(&self, state: &State, next: &mut Next<State>) {
        if !state.has_lease && state.pieces.is_empty() {
            next.step(format_args!("the writer takes the lease"), |it| {
                (it.has_lease, it.rival_wrote_last, it.count) = (true, false, 0);
            });
        } else if state.has_lease && (state.pieces.is_empty() || self.has(Flaw::ReleasesUnsaved)) {
            next.step(format_args!("the writer gives the lease back"), |it| it.has_lease = false);
        }
        for dies in [false, true].into_iter().filter(|dies| state.has_lease || *dies) {
            next.step(
                format_args!("the writer {}", if dies { "dies" } else { "is silent for too long" }),
                |it| {
                    (it.has_lease, it.is_dead) = (false, dies);
                    it.is_excused |= !it.pieces.is_empty();
                },
            );
        }
        if let Some(index) = state.pieces.iter().position(|piece| piece.stage == Stage::Unsent) {
            next.step(format_args!("write {} is sent", state.pieces[index].write), |it| {
                (it.pieces[index].stage, it.pieces[index].was_sent_first) = (Stage::Sent, index == 0);
            });
        }
        let is_quiet = state.pieces.iter().all(|piece| piece.stage != Stage::Sent);
        match state.pieces.first().map(|oldest| (oldest.stage, oldest.was_sent_first)) {
            Some((Stage::Saved, _)) => {
                next.step(format_args!("the writer hears of a save"), |it| _ = it.pieces.remove(0))
            }
            Some(oldest @ ((Stage::Outdated, false) | (Stage::Failed, _)))
                if is_quiet && !(oldest.0 == Stage::Failed && self.has(Flaw::GivesUp)) =>
            {
                next.step(format_args!("the writer starts again"), |it| {
                    it.pieces.iter_mut().for_each(|piece| piece.stage = Stage::Unsent);
                })
            }
            Some((Stage::Outdated | Stage::Failed, _)) if is_quiet => {
                next.step(format_args!("the run ends in a loss"), |it| {
                    it.demand(it.is_excused, LOSES_ONLY_IN_SILENCE);
                    (it.has_lost, it.pieces) = (true, Vec::new());
                });
            }
            _ => {}
        }
    }

    fn piece_steps(&self, state: &State, index: usize, next: &mut Next<State>) {
        let Piece { write, count, stage: Stage::Sent, .. } = state.pieces[index] else { return };
        next.step(format_args!("write {write} fails"), |it| it.pieces[index].stage = Stage::Failed);
        if !state.rival_wrote_last && count < state.count && !self.has(Flaw::RefusesRepeat) {
            return next.step(format_args!("write {write} is found to have landed"), |it| {
                it.pieces[index].stage = Stage::Saved
            });
        }
        if state.rival_wrote_last || count != state.count && !self.has(Flaw::IgnoresCount) {
            return next.step(format_args!("write {write} is refused"), |it| {
                it.pieces[index].stage = Stage::Outdated
            });
        }
        for (stage, words) in [(Stage::Saved, "lands"), (Stage::Failed, "lands, but seems to fail")] {
            next.step(format_args!("write {write} {words}"), |it| {
                it.land(write);
                (it.count, it.pieces[index].stage) = (count + 1, stage);
            });
        }
    }
}
