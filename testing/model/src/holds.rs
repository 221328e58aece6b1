//! Holds: every kernel's lock on an inode is taken before a truncation commits, so no append starts from a false end.
//!
//! The mount does not follow these rules yet. `journal/decisions/holds.md` has them in words.
//!
//! Three machines have one file open. The log is taken for granted: it has one entry at a time, which commits once every
//! machine has confirmed its notice. There are no pages. Each kernel has these habits:
//!
//! - An append, a truncation, a `chmod` and a hold each keep the inode's lock until their thread **wakes,** which may be
//!   long after the answer.
//! - An append takes its position from the kernel's size as it begins.
//! - The other three set the size as they wake, to whatever their answer says. An error sets none.
//! - The mount can raise the size without the lock, but cannot lower it.

use crate::search::{Model, Next, Promise, require};

/// Overlapping a truncation is no excuse.
pub const POSITION_IS_TRUE: Promise = "an append that overlaps no other lands where its kernel thinks";
/// So `sendfile` and mappings, which take no lock, reach all that is committed.
pub const NO_EARLY_END: Promise = "no kernel's size falls short of the file";

const MACHINES: usize = 3;

/// The bounds of a search.
#[derive(Clone, Copy, Debug)]
pub struct Holds {
    /// How many calls, failures and lapses there are in all.
    pub events: u8,
    /// A rule to break.
    pub flaw: Option<Flaw>,
}

/// Ways to weaken the rules. Each breaks a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The machine that extends the file leaves its own kernel's size to the caller's wake.
    AuthorDoesNotRaise,
    /// A hold counts while it still waits for the inode's lock.
    CountQueuedHold,
    /// A rival truncation does not count as its machine's hold.
    RivalIsNoHold,
    /// A truncation that has been counted as a hold may still fail.
    CountedRivalFails,
    /// A truncation takes the exclusive lease before the others have their holds.
    LeaseBeforeHolds,
    /// A hold's answer waits for the exclusive lease, like any other that sets a size.
    HoldNeedsLease,
    /// A truncation's notice is confirmed when the hold is answered, and not when it has woken.
    ConfirmBeforeWaking,
    /// The lease ends with the answer, and not when the caller has woken.
    FreeLeaseBeforeWaking,
    /// A hold whose truncation has gone is answered with the present size, and not with an error.
    EndHoldWithSize,
    /// A truncation commits although its turn has lapsed.
    NoFencing,
}

/// Whoever has a kernel's lock on the inode.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Call {
    kind: Kind,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Kind {
    Append { at: u8, overlaps: bool },
    Truncate { to: u8 },
    Chmod,
    Hold { truncator: usize },
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Stage {
    Arrived,
    Proposed,
    /// With the size that it will set, unless it has failed.
    Answered(Option<u8>),
}

#[derive(Clone, Copy, Default, Hash)]
struct Machine {
    size: u8,
    call: Option<Call>,
    /// While this mount believes that it has the turn: who has reported a hold.
    holders: Option<[bool; MACHINES]>,
}

#[derive(Clone, Copy, Hash)]
struct Entry {
    author: usize,
    size: u8,
    confirmed: [bool; MACHINES],
}

/// The file at its leader, and the machines.
#[derive(Clone, Hash)]
pub struct State {
    size: u8,
    entry: Option<Entry>,
    /// The hidden file lock that a truncation takes first.
    turn: Option<usize>,
    /// The exclusive page lease, which keeps other machines' changes in the leader's queue.
    lease: Option<usize>,
    machines: [Machine; MACHINES],
    events: u8,
    has_misplaced: bool,
}

fn only(machine: usize) -> [bool; MACHINES] {
    std::array::from_fn(|it| it == machine)
}

impl State {
    fn begin(&mut self, m: usize, kind: Kind) {
        self.machines[m].call = Some(Call { kind, stage: Stage::Arrived });
    }

    fn advance(&mut self, m: usize, stage: Stage) {
        self.machines[m].call = self.machines[m].call.map(|call| Call { stage, ..call });
    }

    fn propose(&mut self, m: usize, size: u8) {
        self.entry = Some(Entry { author: m, size, confirmed: [false; MACHINES] });
        self.advance(m, Stage::Proposed);
    }

    /// What a machine's mount has been asked, and has done nothing about yet.
    fn arrived(&self, m: usize) -> Option<Kind> {
        self.machines[m].call.filter(|call| call.stage == Stage::Arrived).map(|call| call.kind)
    }

    fn leader_serves(&self, m: usize) -> bool {
        self.entry.is_none() && self.lease.is_none_or(|holder| holder == m)
    }

    /// The machine whose announcement this one has yet to answer.
    fn announcer(&self, m: usize) -> Option<usize> {
        self.turn.filter(|&it| self.machines[it].holders.is_some_and(|holders| !holders[m]))
    }

    fn end_turn(&mut self, m: usize) {
        self.turn.take_if(|it| *it == m);
        self.machines[m].holders = None;
    }
}

impl Holds {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn events(&self, state: &State, m: usize, next: &mut Next<State>) {
        let mut event = |name: &str, change: &dyn Fn(&mut State)| {
            next.step(format_args!("{m}: {name}"), |state| {
                state.events -= 1;
                change(state);
            })
        };
        if state.machines[m].call.is_none() {
            event("an append begins", &|state| {
                let mut is_second = false;
                for call in state.machines.iter_mut().flat_map(|it| &mut it.call) {
                    if let Kind::Append { overlaps, .. } = &mut call.kind {
                        (*overlaps, is_second) = (true, true);
                    }
                }
                state.begin(m, Kind::Append { at: state.machines[m].size, overlaps: is_second });
            });
            event("a chmod begins", &|state| state.begin(m, Kind::Chmod));
            event("a truncation to 0 begins", &|state| state.begin(m, Kind::Truncate { to: 0 }));
            event("a truncation to 2 begins", &|state| state.begin(m, Kind::Truncate { to: 2 }));
        }
        if let Some(Kind::Truncate { .. }) = state.arrived(m) {
            let counts_on_it =
                |other: usize| other != m && state.machines[other].holders.is_some_and(|it| it[m]);
            let is_relied_on = (0..MACHINES).any(counts_on_it) || state.machines[m].size != state.size;
            if !is_relied_on || self.has(Flaw::CountedRivalFails) {
                event("the truncation fails", &|state| {
                    state.advance(m, Stage::Answered(None));
                    state.end_turn(m);
                });
            }
            if state.turn == Some(m) {
                event("its turn and its lease lapse", &|state| {
                    state.turn = None;
                    state.lease.take_if(|it| *it == m);
                });
            }
        }
    }

    fn answer_announcement(&self, state: &State, m: usize, truncator: usize, next: &mut Next<State>) {
        if state.machines[m].call.is_none() {
            next.step(format_args!("{m}: a hold arrives"), |state| state.begin(m, Kind::Hold { truncator }));
        }
        let is_held = match state.arrived(m) {
            Some(Kind::Truncate { .. }) => !self.has(Flaw::RivalIsNoHold),
            Some(Kind::Append { .. }) => self.has(Flaw::CountQueuedHold),
            kind => kind == Some(Kind::Hold { truncator }),
        };
        if is_held {
            next.step(format_args!("{m}: reports its hold"), |state| {
                state.machines[truncator].holders.iter_mut().for_each(|holders| holders[m] = true)
            });
        }
    }

    fn serve(&self, state: &State, m: usize, kind: Kind, next: &mut Next<State>) {
        match kind {
            Kind::Append { at, overlaps } if state.leader_serves(m) => {
                next.step(format_args!("{m}: the append is proposed"), |state| {
                    state.has_misplaced |= at != state.size && !overlaps;
                    state.propose(m, state.size + 1);
                })
            }
            Kind::Chmod if state.leader_serves(m) => {
                next.step(format_args!("{m}: the chmod is answered"), |state| {
                    state.lease = Some(m).filter(|_| !self.has(Flaw::FreeLeaseBeforeWaking));
                    state.advance(m, Stage::Answered(Some(state.size)));
                })
            }
            Kind::Truncate { to } => self.truncate(state, m, to, next),
            Kind::Hold { truncator } if state.turn != Some(truncator) => {
                let size = Some(state.size).filter(|_| self.has(Flaw::EndHoldWithSize));
                next.step(format_args!("{m}: the hold is ended"), |state| {
                    state.advance(m, Stage::Answered(size))
                })
            }
            _ => {}
        }
    }

    fn truncate(&self, state: &State, m: usize, to: u8, next: &mut Next<State>) {
        let Some(holders) = state.machines[m].holders else {
            if state.turn.is_none() {
                next.step(format_args!("{m}: takes the turn, and announces itself"), |state| {
                    (state.turn, state.machines[m].holders) = (Some(m), Some(only(m)))
                });
            }
            return;
        };
        if state.turn != Some(m) && !self.has(Flaw::NoFencing) {
            next.step(format_args!("{m}: finds its turn gone"), |state| state.end_turn(m));
        } else if state.leader_serves(m) && holders == [true; MACHINES] {
            next.step(format_args!("{m}: takes the lease, and the truncation is proposed"), |state| {
                state.lease = Some(m);
                state.propose(m, to);
            });
        } else if state.turn != Some(m) {
            next.step(format_args!("{m}: gives up waiting for holds"), |state| state.end_turn(m));
        } else if state.lease.is_none() && self.has(Flaw::LeaseBeforeHolds) {
            next.step(format_args!("{m}: takes the lease"), |state| state.lease = Some(m));
        }
    }

    fn heed_notice(&self, state: &State, m: usize, entry: Entry, next: &mut Next<State>) {
        let is_truncation =
            matches!(state.machines[entry.author].call, Some(Call { kind: Kind::Truncate { .. }, .. }));
        let is_its_hold = |call: &Call| is_truncation && call.kind == Kind::Hold { truncator: entry.author };
        match state.machines[m].call.filter(is_its_hold).map(|hold| hold.stage) {
            Some(Stage::Arrived) if self.has(Flaw::HoldNeedsLease) && !state.leader_serves(m) => {}
            Some(Stage::Arrived) => next.step(format_args!("{m}: the hold is answered"), |state| {
                state.advance(m, Stage::Answered(Some(entry.size)))
            }),
            Some(_) if !self.has(Flaw::ConfirmBeforeWaking) => {}
            _ => next.step(format_args!("{m}: raises its size, and confirms"), |state| {
                if m != entry.author || !self.has(Flaw::AuthorDoesNotRaise) {
                    state.machines[m].size = state.machines[m].size.max(entry.size);
                }
                state.entry.iter_mut().for_each(|entry| entry.confirmed[m] = true);
            }),
        }
    }
}

impl Model for Holds {
    type State = State;

    fn start(&self) -> State {
        let machines = [Machine { size: 1, ..Machine::default() }; MACHINES];
        State {
            size: 1,
            entry: None,
            turn: None,
            lease: None,
            machines,
            events: self.events,
            has_misplaced: false,
        }
    }

    fn steps(&self, state: &State, next: &mut Next<State>) {
        for m in 0..MACHINES {
            if state.events > 0 {
                self.events(state, m, next);
            }
            if let Some(truncator) = state.announcer(m) {
                self.answer_announcement(state, m, truncator, next);
            }
            if let Some(kind) = state.arrived(m) {
                self.serve(state, m, kind, next);
            }
            if let Some(entry) = state.entry.filter(|entry| !entry.confirmed[m]) {
                self.heed_notice(state, m, entry, next);
            }
            if let Some(Call { kind, stage: Stage::Answered(answer) }) = state.machines[m].call {
                next.step(format_args!("{m}: the caller wakes"), |state| {
                    let machine = &mut state.machines[m];
                    machine.size = match kind {
                        Kind::Append { at, .. } => machine.size.max(at + 1),
                        _ => answer.unwrap_or(machine.size),
                    };
                    machine.call = None;
                    state.lease.take_if(|it| *it == m);
                    state.end_turn(m);
                });
            }
        }
        if let Some(Entry { author, size, confirmed: [true, true, true] }) = state.entry {
            next.step(format_args!("the entry commits, and is answered"), |state| {
                (state.size, state.entry) = (size, None);
                state.advance(author, Stage::Answered(Some(size)));
            });
        }
    }

    fn check(&self, state: &State) -> Result<(), Promise> {
        let least = state.entry.map_or(state.size, |entry| entry.size.min(state.size));
        require(!state.has_misplaced, POSITION_IS_TRUE)?;
        require(state.machines.iter().all(|machine| machine.size >= least), NO_EARLY_END)
    }

    fn is_finished(&self, state: &State) -> bool {
        state.machines.iter().all(|machine| machine.call.is_none())
    }
}
