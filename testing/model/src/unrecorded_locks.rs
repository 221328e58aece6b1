//! Unrecorded locks: a shared file lock that is taken on four servers keeps a writer out, or else its reader is told.
//!
//! One reader and one writer. The file's log is taken for granted, so a read or a commit is one step. Each client sends its flag
//! and then its question down the same connections, and any four answers decide. The writer may commit at any time, as it can if
//! only the reader lacks the fifth server. A server forgets a flag when it restarts, or finds its client silent.

use sixfold_protocol::SET_SIZE;
use sixfold_protocol::reference::NOTICE_QUORUM;

use crate::search::{Model, Next, Promise, require};

/// This holds unless a server has forgotten a flag.
pub const WRITER_STAYS_OUT: Promise = "no writer gets past a shared lock";
/// This always holds.
pub const READER_IS_TOLD: Promise = "nothing is shown under a lock that a writer has got past";

const READER: usize = 0;
const WRITER: usize = 1;
const NAMES: [&str; 2] = ["the reader", "the writer"];

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct UnrecordedLocks {
    /// Whether servers forget flags.
    pub forgets: bool,
    /// A rule to break.
    pub flaw: Option<Flaw>,
}

/// Ways to weaken the rules. Each breaks a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The writer asks, but takes no flag of its own.
    WriterOnlyAsks,
    /// Three answers decide.
    ThreeAnswers,
    /// The reader looks at the file's locks before it has its answers.
    LooksFirst,
    /// The reader drops its flag before its lock is recorded.
    DropsFlagFirst,
    /// The reader does not compare the count of exclusive grants after a read.
    TrustsFlag,
    /// Nor after it has recorded its lock.
    TrustsRecord,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Server {
    has_flag: [bool; 2],
    /// It has told that client that the other has no flag.
    consents: [bool; 2],
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Asking,
    /// For the reader, with no record.
    Holding,
    Recorded,
    Over,
}

/// The whole system.
#[derive(Clone, Default, Hash)]
pub struct State {
    servers: [Server; SET_SIZE],
    phases: [Phase; 2],
    exclusive_grants: u8,
    /// That count, when the reader found no lock in its way.
    seen: Option<u8>,
    is_passed: bool,
    has_shown_since: bool,
}

impl State {
    fn drop_flag(&mut self, client: usize) {
        self.servers.iter_mut().for_each(|server| server.has_flag[client] = false);
    }
}

impl Model for UnrecordedLocks {
    type State = State;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, next: &mut Next<State>) {
        for (number, client) in (0..SET_SIZE).flat_map(|number| [(number, READER), (number, WRITER)]) {
            let (server, name) = (state.servers[number], NAMES[client]);
            if state.phases[client] == Phase::Asking {
                next.step(format_args!("server {number} hears {name}"), |state| {
                    state.servers[number].has_flag[client] =
                        client == READER || !self.has(Flaw::WriterOnlyAsks);
                    state.servers[number].consents[client] = !server.has_flag[1 - client];
                });
            }
            if self.forgets && server.has_flag[client] {
                next.step(format_args!("server {number} forgets {name}"), |state| {
                    state.servers[number].has_flag[client] = false;
                });
            }
        }
        self.reader_steps(state, next);
        if self.has_consent(state, WRITER) && state.phases[READER] != Phase::Recorded {
            next.step(format_args!("the writer commits its lock"), |state| {
                state.is_passed = state.phases[READER] == Phase::Holding;
                (state.phases[WRITER], state.exclusive_grants) = (Phase::Holding, 1);
                state.drop_flag(WRITER);
            });
        }
        if state.phases[WRITER] == Phase::Holding {
            next.step(format_args!("the writer unlocks"), |state| state.phases[WRITER] = Phase::Over);
        }
    }

    fn check(&self, state: &State) -> Result<(), Promise> {
        require(!state.is_passed || self.forgets, WRITER_STAYS_OUT)?;
        require(!state.has_shown_since, READER_IS_TOLD)
    }

    fn sort(&self, state: &mut State) {
        state.servers.sort_unstable();
    }
}

impl UnrecordedLocks {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn has_consent(&self, state: &State, client: usize) -> bool {
        let needed = NOTICE_QUORUM - usize::from(self.has(Flaw::ThreeAnswers));
        state.phases[client] == Phase::Asking
            && state.servers.iter().filter(|it| it.consents[client]).count() >= needed
    }

    fn reader_steps(&self, state: &State, next: &mut Next<State>) {
        let (phase, has_consent) = (state.phases[READER], self.has_consent(state, READER));
        let is_in_place = state.seen == Some(state.exclusive_grants);
        if (has_consent || self.has(Flaw::LooksFirst))
            && state.seen.is_none()
            && state.phases[WRITER] != Phase::Holding
        {
            next.step(format_args!("the reader looks"), |state| state.seen = Some(state.exclusive_grants));
        }
        if has_consent && state.seen.is_some() {
            next.step(format_args!("the reader has its lock"), |state| {
                state.phases[READER] = Phase::Holding;
                state.is_passed = state.phases[WRITER] == Phase::Holding;
            });
        }
        if phase == Phase::Holding {
            let stands =
                is_in_place || self.has(Flaw::TrustsRecord) && state.phases[WRITER] != Phase::Holding;
            next.step(format_args!("the reader records its lock"), |state| {
                state.phases[READER] = if stands { Phase::Recorded } else { Phase::Over };
                state.drop_flag(READER);
            });
            if self.has(Flaw::DropsFlagFirst) {
                next.step(format_args!("the reader drops its flag"), |state| state.drop_flag(READER));
            }
        }
        if phase == Phase::Recorded || phase == Phase::Holding && (is_in_place || self.has(Flaw::TrustsFlag))
        {
            next.step(format_args!("the reader shows a read"), |state| {
                state.has_shown_since = state.is_passed
            });
        }
    }
}
