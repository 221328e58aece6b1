//! A set that has gone back in time is mended before it is admitted, and no other set is.
//!
//! One set restarts, and has its folders swapped with a backup. Its six stores go back together, so they are
//! one disk here. The servers of another set are its witnesses, and keep marks of it. Four of those stand
//! for six, and each step may miss one. So one is left that has heard of the timeline, has taken the entry and is
//! asked, as with five, five and three of six.

use crate::search::{Model, Next, Promise, require};

/// Otherwise the removal of an old name could delete a file that has a new one.
pub const ADMITTED_SETS_AGREE: Promise = "a set is admitted only if its names agree with the other set's";
/// A power cut costs no mend, and a false mark costs none while the set keeps running.
pub const NO_NEEDLESS_MEND: Promise = "a set that has lost nothing is not stopped";

const WITNESSES: usize = 4;
const RUNS_MAX: usize = 4;
const FALSE_MARK: Position = Position { batches: u8::MAX, run: 0 };

/// The bounds of a search.
#[derive(Clone, Copy, Debug)]
pub struct Admission {
    /// How many names move between the sets.
    pub moves: u8,
    /// How often the set starts again, on its own folders or on others. At most 3.
    pub starts: u8,
    /// Whether a writer makes up a mark.
    pub lies: bool,
    /// A rule to weaken.
    pub flaw: Option<Flaw>,
}

/// One weakened rule.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// A move carries no mark, so a witness knows only what the set has last told it.
    NoHearsay,
    /// An answer ends all hearsay, also what came after the question.
    AnswerEndsLaterHearsay,
    /// A witness takes the word of a set that has not been admitted.
    BelievesAnyWord,
    /// A running set judges itself by hearsay.
    RunningSetHeedsHearsay,
    /// A mend begins before the witnesses know of its timeline.
    MendsUnannounced,
    /// Positions are compared by their counts, whatever their runs.
    IgnoresRuns,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Position {
    batches: u8,
    run: u8,
}

#[derive(Clone, Copy, Default, Hash)]
struct Disk {
    /// How far each run has come on these folders, or 0 for a run that they have never had.
    ends: [u8; RUNS_MAX],
    timeline: u8,
    is_mend_due: bool,
    /// The last move or mend that these folders have.
    names: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Witness {
    timeline: u8,
    word: Option<Position>,
    hearsay: Option<Position>,
    /// The answer that is on its way, and the hearsay that has come since the question.
    asking: Option<(u8, Option<Position>, Option<Position>)>,
}

/// Both sets.
#[derive(Clone, Default, Hash)]
pub struct State {
    disk: Disk,
    backup: Option<Disk>,
    run: u8,
    is_admitted: bool,
    witnesses: [Witness; WITNESSES],
    /// The last move or mend that the witnesses' set has.
    names: u8,
    moves: u8,
    has_lied: bool,
    /// The set has had other folders, or has started after a lie.
    has_cause: bool,
}

impl State {
    fn position(&self) -> Position {
        Position { batches: self.disk.ends[usize::from(self.run)], run: self.run }
    }

    fn write(&mut self) {
        self.disk.ends[usize::from(self.run)] = self.disk.ends.into_iter().max().unwrap_or(0) + 1;
    }

    fn change_names(&mut self) {
        self.write();
        self.names += 1;
        self.disk.names = self.names;
    }

    fn restart(&mut self) {
        (self.run, self.is_admitted) = (self.run + 1, false);
        self.has_cause |= self.has_lied;
        self.write();
    }

    fn spread(&mut self, mark: Position, missed: usize) {
        for (_, witness) in self.witnesses.iter_mut().enumerate().filter(|(index, _)| *index != missed) {
            witness.hearsay = witness.hearsay.max(Some(mark));
            if let Some((_, _, since)) = &mut witness.asking {
                *since = Some(mark).max(*since);
            }
        }
    }
}

impl Admission {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn falls_short(&self, state: &State, witness: &Witness) -> bool {
        let is_unsure = !state.is_admitted && !state.disk.is_mend_due;
        let hearsay = witness.hearsay.filter(|_| is_unsure || self.has(Flaw::RunningSetHeedsHearsay));
        let lacks = |mark: Position| {
            let run = if self.has(Flaw::IgnoresRuns) { state.run } else { mark.run };
            state.disk.ends[usize::from(run)] < mark.batches
        };
        witness.timeline > state.disk.timeline
            || witness.timeline == state.disk.timeline && witness.word.into_iter().chain(hearsay).any(lacks)
    }

    fn faults(&self, state: &State, next: &mut Next<State>) {
        if state.backup.is_none() {
            next.step(format_args!("a backup is taken"), |it| it.backup = Some(it.disk));
        }
        if state.run < self.starts {
            next.step(format_args!("the set restarts"), State::restart);
            if let Some(backup) = state.backup {
                next.step(format_args!("the set starts on its other folders"), |it| {
                    (it.backup, it.disk, it.has_cause) = (Some(it.disk), backup, true);
                    it.restart();
                });
            }
        }
        if self.lies && !state.has_lied {
            next.step(format_args!("a writer makes up a mark"), |it| {
                it.has_lied = true;
                it.has_cause |= !it.is_admitted;
                it.spread(FALSE_MARK, WITNESSES);
            });
        }
    }

    fn witness_steps(&self, state: &State, index: usize, next: &mut Next<State>) {
        let Some((timeline, position, since)) = state.witnesses[index].asking else {
            // Witnesses have no dealings with each other, so one question at a time is enough.
            if state.witnesses.iter().any(|other| other.asking.is_some()) {
                return;
            }
            let speaks = state.is_admitted || state.disk.is_mend_due || self.has(Flaw::BelievesAnyWord);
            let answer = (state.disk.timeline, Some(state.position()).filter(|_| speaks), None);
            return next
                .step(format_args!("witness {index} asks"), |it| it.witnesses[index].asking = Some(answer));
        };
        next.step(format_args!("witness {index} gets its answer"), |it| {
            let witness = &mut it.witnesses[index];
            if timeline > witness.timeline {
                *witness = Witness { timeline, hearsay: since, ..Witness::default() };
            }
            if timeline == witness.timeline && position.is_some() {
                witness.word = position;
                witness.hearsay = since.filter(|_| !self.has(Flaw::AnswerEndsLaterHearsay));
            }
            witness.asking = None;
        });
    }

    /// The steps that need all witnesses but the `missed` one.
    fn quorum_steps(&self, state: &State, missed: usize, next: &mut Next<State>) {
        let mut quorum = (0..WITNESSES).filter(|index| *index != missed).map(|index| &state.witnesses[index]);
        if state.disk.is_mend_due {
            if quorum.all(|witness| witness.timeline == state.disk.timeline)
                || self.has(Flaw::MendsUnannounced)
            {
                next.step(format_args!("the set is mended"), |it| {
                    it.change_names();
                    (it.disk.is_mend_due, it.is_admitted) = (false, true);
                });
            }
        } else if !state.is_admitted {
            if !quorum.any(|witness| self.falls_short(state, witness)) {
                next.step(format_args!("the set is admitted without witness {missed}"), |it| {
                    it.is_admitted = true
                });
            }
        } else if state.moves < self.moves {
            next.step(format_args!("a name moves, and witness {missed} misses it"), |it| {
                it.moves += 1;
                it.change_names();
                if !self.has(Flaw::NoHearsay) {
                    it.spread(it.position(), missed);
                }
            });
        }
    }
}

impl Model for Admission {
    type State = State;

    fn start(&self) -> State {
        let mut state = State { is_admitted: true, ..State::default() };
        state.write();
        state
    }

    fn steps(&self, state: &State, next: &mut Next<State>) {
        self.faults(state, next);
        for (index, witness) in state.witnesses.iter().enumerate() {
            self.witness_steps(state, index, next);
            self.quorum_steps(state, index, next);
            if self.falls_short(state, witness) {
                next.step(format_args!("witness {index} shows that the set has gone back"), |it| {
                    (it.disk.timeline, it.disk.is_mend_due, it.is_admitted) =
                        (witness.timeline + 1, true, false);
                });
            }
        }
    }

    fn check(&self, state: &State) -> Result<(), Promise> {
        require(!state.is_admitted || state.disk.names == state.names, ADMITTED_SETS_AGREE)?;
        require(!state.disk.is_mend_due || state.has_cause, NO_NEEDLESS_MEND)
    }

    fn sort(&self, state: &mut State) {
        state.witnesses.sort_unstable();
    }
}
