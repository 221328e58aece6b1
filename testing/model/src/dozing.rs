//! Dozing: a file that a mount opens is kept, although the servers did not wait for that mount's pings a moment before.
//!
//! One file, the six servers of its set, and a mount that finds the file's name in another set. Time is only an order: the
//! file is **old** once it has had no name for so long that every `open` has been told with a ping.

use sixfold_protocol::{READ_QUORUM, SET_SIZE};

use crate::search::{Model, Next, Promise, require};

/// A file is deleted only when nobody has it open.
pub const OPEN_FILE_STAYS: Promise = "no open file is deleted";

/// The bounds of a search.
#[derive(Clone, Copy, Debug)]
pub struct Dozing {
    /// How often the mount may doze.
    pub dozes: u8,
    /// A rule to break.
    pub flaw: Option<Flaw>,
}

/// Ways to weaken the rules. Each breaks the promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The mount dozes while it has the file open.
    DozesWithOpenFile,
    /// It reads from the set once two servers have answered.
    WakesOnTwo,
    /// It takes the answer to a ping from before it woke for one since.
    TakesOldPong,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Server {
    /// How many of the mount's dozes and wakings it has heard of. They come in turn, and in order.
    heard: u8,
    /// The mount has had its answer since it last woke.
    has_answered: bool,
    /// It has had a ping that was sent when the file was old, and with it the word that the file is not open.
    knows_it_closed: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum File {
    #[default]
    Named,
    Nameless,
    Old,
    Deleted,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Program {
    #[default]
    Idle,
    HasFoundName,
    HasOpened,
}

/// The whole system.
#[derive(Clone, Default, Hash)]
pub struct State {
    servers: [Server; SET_SIZE],
    /// How many dozes and wakings the mount has sent.
    sent: u8,
    file: File,
    program: Program,
}

fn dozes(dozes_and_wakings: u8) -> bool {
    dozes_and_wakings % 2 == 1
}

impl State {
    fn count(&self, test: impl Fn(&Server) -> bool) -> usize {
        self.servers.iter().filter(|server| test(server)).count()
    }

    fn doze_or_wake(&mut self) {
        self.sent += 1;
        self.servers.iter_mut().for_each(|server| server.has_answered = false);
    }
}

impl Model for Dozing {
    type State = State;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, next: &mut Next<State>) {
        self.mount_steps(state, next);
        (0..SET_SIZE).for_each(|number| self.server_steps(state, number, next));
        let clear = state.count(|server| dozes(server.heard) || server.knows_it_closed);
        match state.file {
            File::Named => next.step(format_args!("the name goes"), |state| state.file = File::Nameless),
            File::Nameless => next.step(format_args!("the file grows old"), |state| {
                state.file = File::Old;
                // So slow a search is made again.
                if state.program == Program::HasFoundName {
                    state.program = Program::Idle;
                }
            }),
            File::Old if clear >= READ_QUORUM => {
                next.step(format_args!("the file is deleted"), |state| state.file = File::Deleted)
            }
            File::Old | File::Deleted => {}
        }
    }

    fn check(&self, state: &State) -> Result<(), Promise> {
        require((state.file, state.program) != (File::Deleted, Program::HasOpened), OPEN_FILE_STAYS)
    }

    fn sort(&self, state: &mut State) {
        state.servers.sort_unstable();
    }
}

impl Dozing {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn mount_steps(&self, state: &State, next: &mut Next<State>) {
        let is_open = state.program == Program::HasOpened;
        if dozes(state.sent) {
            next.step(format_args!("the mount wakes"), State::doze_or_wake);
        } else if state.sent < 2 * self.dozes && (!is_open || self.has(Flaw::DozesWithOpenFile)) {
            next.step(format_args!("the mount dozes"), State::doze_or_wake);
        }
        let needed = if self.has(Flaw::WakesOnTwo) { 2 } else { READ_QUORUM };
        let is_awake = !dozes(state.sent) && state.count(|server| server.has_answered) >= needed;
        let (name, program) = match state.program {
            Program::Idle if state.file == File::Named => ("finds the name", Program::HasFoundName),
            Program::HasFoundName if is_awake => ("reads the inode, and opens it", Program::HasOpened),
            Program::HasOpened => ("closes the file", Program::Idle),
            Program::Idle | Program::HasFoundName => return,
        };
        next.step(format_args!("the mount {name}"), |state| state.program = program);
    }

    fn server_steps(&self, state: &State, number: usize, next: &mut Next<State>) {
        let is_up_to_date = state.servers[number].heard == state.sent;
        if !is_up_to_date {
            next.step(format_args!("server {number} hears of a doze or a waking"), |state| {
                state.servers[number].heard += 1
            });
        }
        if is_up_to_date || self.has(Flaw::TakesOldPong) {
            next.step(format_args!("server {number} answers a ping"), |state| {
                state.servers[number].has_answered = true
            });
        }
        if is_up_to_date && state.file == File::Old && state.program != Program::HasOpened {
            next.step(format_args!("server {number} hears that the file is not open"), |state| {
                state.servers[number].knows_it_closed = true
            });
        }
    }
}
