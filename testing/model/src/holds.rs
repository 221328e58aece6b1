//! Truncations: every kernel's lock on the inode is taken before the commit, and every cut is over before the next write.
//!
//! docs/design/truncations.md has the rules in words.
//!
//! Three machines share a file of one page. The log is taken for granted: it has one entry at a time, which commits once every
//! machine that follows the file has confirmed its notice. Each kernel has these habits:
//!
//! - An append, a truncation and a hold each keep the inode's lock until their thread **wakes,** which may be long after the answer.
//! - An append takes its position from the kernel's size as it begins, and takes the size up to its own end as it wakes.
//! - A truncation sets the size as it wakes, unless it has failed. Until then the kernel takes no smaller size, and writes no store back.
//! - After taking a smaller size the kernel **cuts** its page, for which it waits until any page-in is answered.
//!   The size must not rise before that.

use crate::search::{Model, Next, Promise, require};

/// Overlapping a truncation is no excuse.
pub const POSITION_IS_TRUE: Promise = "an append that overlaps no other lands where its kernel thinks";
/// So `sendfile` and mappings, which take no lock, reach all that is committed.
pub const NO_EARLY_END: Promise = "no kernel's size falls short of the file";

const MACHINES: usize = 3;
/// This machine starts without the file open. The others have it open to write, and the first also to store.
const LATECOMER: usize = 2;

/// The bounds of a search.
#[derive(Clone, Copy, Debug)]
pub struct Holds {
    /// How many calls, failures and silences there are in all.
    pub events: u8,
    /// A rule to break.
    pub flaw: Option<Flaw>,
}

/// Ways to weaken the rules, or to ask more of them than a kernel allows. Each breaks a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The machine that extends the file leaves its own kernel's size to the caller's wake.
    AuthorDoesNotRaise,
    /// A hold counts while it still waits for the inode's lock.
    CountQueuedHold,
    /// A rival truncation does not count as its machine's hold.
    RivalIsNoHold,
    /// A truncation keeps the exclusive lease while it waits for the holds.
    LeaseBeforeHolds,
    /// A truncation commits although its turn has been ended.
    NoFencing,
    /// An `open` for writing returns during a turn without a hold.
    OpenWithoutHold,
    /// A turn ends while a kernel is still cutting.
    EndBeforeCuts,
    /// Only the holds keep writes back while a turn is cutting.
    LeaderLetsWritesPass,
    /// A write that the leader has refused goes on keeping its machine's page-ins back.
    RefusedWriteKeepsPages,
    /// A truncation waits for holds although its kernel has stores that others need.
    NeverUrgent,
    /// Positions are promised beside such a truncation too.
    UrgentIsExact,
    /// They are promised after a rival has failed, and so has left its kernel the old size.
    FailedRivalIsExact,
}

/// Whoever has a kernel's lock on the inode.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Call {
    Append {
        at: u8,
        overlaps: bool,
    },
    /// Once it believes that it has the turn, it knows who has reported a hold.
    Truncate {
        holders: Option<[bool; MACHINES]>,
    },
    Hold,
    /// It sets this size as it wakes, or else raises the size to it.
    Answered {
        size: u8,
        sets: bool,
    },
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Page {
    /// Absent or clean.
    #[default]
    Idle,
    Asked,
    /// It has stores, under the exclusive lease.
    Dirty,
}

#[derive(Clone, Copy, Default, Hash)]
struct Machine {
    is_open: bool,
    writes: bool,
    /// The servers have given it up, for good. What follows a gap is no matter of holds.
    is_silent: bool,
    size: u8,
    call: Option<Call>,
    page: Page,
    is_cutting: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Phase {
    Quiet,
    Holding(usize),
    Cutting,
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
    phase: Phase,
    machines: [Machine; MACHINES],
    events: u8,
    /// A kernel has been left with an old size and a free lock.
    is_excused: bool,
    has_misplaced: bool,
    has_rival_failed: bool,
}

impl Machine {
    fn follows(&self) -> bool {
        self.is_open && !self.is_silent
    }

    fn is_truncating(&self) -> bool {
        matches!(self.call, Some(Call::Truncate { .. } | Call::Answered { sets: true, .. }))
    }

    fn take_size(&mut self, size: u8) {
        self.is_cutting |= size < self.size;
        self.size = size;
    }
}

impl State {
    /// The size that a mount which follows the file knows.
    fn known_size(&self) -> u8 {
        self.entry.map_or(self.size, |entry| entry.size)
    }

    /// A misplaced append takes its kernel's size too far, and a rival that fails leaves it there.
    fn may_cut_out_of_turn(&self) -> bool {
        self.has_misplaced || self.has_rival_failed
    }

    fn is_proposing(&self, m: usize) -> bool {
        self.entry.is_some_and(|entry| entry.author == m)
    }

    fn propose(&mut self, m: usize, size: u8) {
        self.entry = Some(Entry { author: m, size, confirmed: self.machines.map(|it| !it.follows()) });
    }

    fn shrink(&mut self, m: usize) {
        self.propose(m, self.size.saturating_sub(1));
        self.phase = Phase::Cutting;
    }
}

impl Holds {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Another machine's exclusive lease keeps a call in the leader's queue.
    fn leader_serves(&self, state: &State, m: usize) -> bool {
        let has_lease = |other: usize| {
            let Machine { page, is_silent, .. } = state.machines[other];
            let is_kept = self.has(Flaw::LeaseBeforeHolds) && state.phase == Phase::Holding(other);
            other != m && !is_silent && (page == Page::Dirty || is_kept)
        };
        state.entry.is_none() && !(0..MACHINES).any(has_lease)
    }

    fn events(&self, state: &State, m: usize, next: &mut Next<State>) {
        let machine = state.machines[m];
        let mut event = |name: &str, change: &dyn Fn(&mut State)| {
            next.step(format_args!("{m}: {name}"), |state| {
                state.events -= 1;
                change(state);
            })
        };
        if !machine.is_open {
            let must_hold = matches!(state.phase, Phase::Holding(_)) && !self.has(Flaw::OpenWithoutHold);
            for (name, writes) in [("opens to read", false), ("opens to write", true)] {
                let call = (writes && must_hold).then_some(Call::Hold);
                let opened = Machine { is_open: true, writes, size: state.size, call, ..machine };
                state.entry.is_none().then(|| event(name, &|state| state.machines[m] = opened));
            }
            return;
        }
        if machine.call.is_none() && machine.writes {
            event("an append begins", &|state| {
                let mut is_second = false;
                for call in state.machines.iter_mut().flat_map(|it| &mut it.call) {
                    if let Call::Append { overlaps, .. } = call {
                        (*overlaps, is_second) = (true, true);
                    }
                }
                state.machines[m].call = Some(Call::Append { at: machine.size, overlaps: is_second });
            });
            event("a truncation begins", &|it| it.machines[m].call = Some(Call::Truncate { holders: None }));
        }
        if machine.page == Page::Idle {
            event("a program faults", &|state| state.machines[m].page = Page::Asked);
        }
        if matches!(machine.call, Some(Call::Truncate { .. })) && !state.is_proposing(m) {
            let counts_on_it = |it: &Machine| matches!(it.call, Some(Call::Truncate { holders: Some(holders) }) if holders[m]);
            event("the truncation fails", &|state| {
                state.machines[m].call = None;
                let is_rival = state.machines.iter().any(counts_on_it) || machine.size > state.known_size();
                state.has_rival_failed |= is_rival;
                state.is_excused |= is_rival && !self.has(Flaw::FailedRivalIsExact);
            });
        }
        if state.phase == Phase::Holding(m) {
            event("its turn is taken for abandoned", &|state| state.phase = Phase::Quiet);
        }
        if state.machines.iter().all(|it| !it.is_silent) {
            event("falls silent", &|state| state.machines[m].is_silent = true);
        }
    }

    fn kernel_steps(state: &State, m: usize, next: &mut Next<State>) {
        let machine = state.machines[m];
        let mut step = |name: &str, change: &dyn Fn(&mut Machine)| {
            next.step(format_args!("{m}: {name}"), |state| change(&mut state.machines[m]));
        };
        if let Some(Call::Answered { size, sets }) = machine.call {
            step("the caller wakes", &|machine| {
                machine.take_size(if sets { size } else { size.max(machine.size) });
                machine.call = None;
            });
        }
        if machine.is_cutting && machine.page != Page::Asked {
            step("the kernel cuts its page", &|machine| machine.is_cutting = false);
        }
        if machine.page == Page::Dirty && !machine.is_truncating() {
            step("the stores are saved, and the lease ends", &|machine| machine.page = Page::Idle);
        }
    }

    fn hold_steps(&self, state: &State, m: usize, next: &mut Next<State>) {
        let machine = state.machines[m];
        let Phase::Holding(truncator) = state.phase else {
            if machine.call == Some(Call::Hold) && state.phase == Phase::Quiet {
                next.step(format_args!("{m}: ends its hold"), |state| state.machines[m].call = None);
            }
            return;
        };
        if machine.call.is_none() && machine.writes {
            next.step(format_args!("{m}: its hold arrives"), |it| it.machines[m].call = Some(Call::Hold));
        }
        let is_held = match machine.call {
            Some(Call::Truncate { .. }) => !self.has(Flaw::RivalIsNoHold),
            Some(Call::Append { .. }) => self.has(Flaw::CountQueuedHold),
            call => call == Some(Call::Hold) || !machine.writes,
        };
        match state.machines[truncator] {
            Machine {
                call: Some(Call::Truncate { holders: Some(mut holders) }), is_silent: false, ..
            } => {
                if is_held && !std::mem::replace(&mut holders[m], true) {
                    next.step(format_args!("{m}: reports its hold"), |state| {
                        state.machines[truncator].call = Some(Call::Truncate { holders: Some(holders) })
                    });
                }
            }
            _ => next.step(format_args!("{m}: ends the abandoned turn"), |state| state.phase = Phase::Quiet),
        }
    }

    fn call_steps(&self, state: &State, m: usize, next: &mut Next<State>) {
        let (machine, is_served) = (state.machines[m], self.leader_serves(state, m));
        let is_refused = state.phase == Phase::Cutting && !self.has(Flaw::LeaderLetsWritesPass);
        let mut keeps_pages_back = false;
        match machine.call {
            Some(Call::Append { .. }) if is_refused => {
                keeps_pages_back = self.has(Flaw::RefusedWriteKeepsPages)
            }
            Some(Call::Append { at, overlaps }) if is_served => {
                keeps_pages_back = true;
                next.step(format_args!("{m}: the append is proposed"), |state| {
                    state.has_misplaced |= at > state.size || at < state.size && !overlaps;
                    state.propose(m, state.size + 1);
                })
            }
            Some(Call::Truncate { holders }) if state.entry.is_none() => {
                self.truncate(state, m, holders, next)
            }
            _ => {}
        }
        if machine.page == Page::Asked && is_served && machine.size <= state.size && !keeps_pages_back {
            let page = if m == 0 { Page::Dirty } else { Page::Idle };
            next.step(format_args!("{m}: the page is served"), |state| state.machines[m].page = page);
        }
        // A rival's page-in cannot be served under its old size, so its cut waits for its own turn.
        let is_over = |it: &Machine| {
            let is_to_come = matches!(it.call, Some(Call::Answered { sets: true, .. }));
            !it.follows() || !is_to_come && (!it.is_cutting || it.is_truncating() && it.size > state.size)
        };
        if state.phase == Phase::Cutting
            && state.entry.is_none()
            && (state.machines.iter().all(is_over) || self.has(Flaw::EndBeforeCuts))
        {
            next.step(format_args!("{m}: ends the turn"), |state| state.phase = Phase::Quiet);
        }
    }

    fn truncate(&self, state: &State, m: usize, holders: Option<[bool; MACHINES]>, next: &mut Next<State>) {
        let is_served = self.leader_serves(state, m);
        let wait_for = |state: &mut State, holders| state.machines[m].call = Some(Call::Truncate { holders });
        if state.machines[m].page == Page::Dirty && is_served && !self.has(Flaw::NeverUrgent) {
            next.step(format_args!("{m}: the truncation is proposed as urgent"), |state| {
                state.is_excused |= !self.has(Flaw::UrgentIsExact);
                state.shrink(m);
            });
        }
        match holders {
            None if state.phase == Phase::Quiet => next.step(format_args!("{m}: takes the turn"), |state| {
                state.phase = Phase::Holding(m);
                wait_for(state, Some(std::array::from_fn(|it| it == m || !state.machines[it].is_open)));
            }),
            Some(holders)
                if (0..MACHINES).all(|it| holders[it] || state.machines[it].is_silent)
                    && (state.phase == Phase::Holding(m) || self.has(Flaw::NoFencing)) =>
            {
                is_served
                    .then(|| next.step(format_args!("{m}: the truncation is proposed"), |it| it.shrink(m)));
            }
            Some(_) if state.phase != Phase::Holding(m) => {
                next.step(format_args!("{m}: finds its turn gone"), |state| wait_for(state, None))
            }
            _ => {}
        }
    }

    fn size_steps(&self, state: &State, m: usize, next: &mut Next<State>) {
        let (machine, goal) = (state.machines[m], state.known_size());
        let is_left = state.is_proposing(m) && self.has(Flaw::AuthorDoesNotRaise);
        let may_be_undone = matches!(machine.call, Some(Call::Answered { .. }));
        let may_move =
            if goal < machine.size { !machine.is_truncating() } else { !machine.is_cutting && !is_left };
        if machine.size != goal && may_move && !may_be_undone {
            next.step(format_args!("{m}: moves the size"), |state| state.machines[m].take_size(goal));
        }
        let falls_behind = state.may_cut_out_of_turn() && machine.is_cutting;
        let is_heeded = machine.size == goal || machine.size > goal && machine.is_truncating() || is_left;
        if state.entry.is_some_and(|entry| !entry.confirmed[m])
            && (is_heeded || falls_behind)
            && !may_be_undone
        {
            next.step(format_args!("{m}: confirms"), |state| {
                state.entry.iter_mut().for_each(|entry| entry.confirmed[m] = true)
            });
        }
    }
}

impl Model for Holds {
    type State = State;

    fn start(&self) -> State {
        let mut machines = [Machine { is_open: true, writes: true, size: 2, ..Machine::default() }; MACHINES];
        machines[LATECOMER] = Machine::default();
        let (entry, is_excused, has_misplaced, has_rival_failed) = Default::default();
        State {
            size: 2,
            entry,
            phase: Phase::Quiet,
            machines,
            events: self.events,
            is_excused,
            has_misplaced,
            has_rival_failed,
        }
    }

    fn steps(&self, state: &State, next: &mut Next<State>) {
        for m in (0..MACHINES).filter(|&m| !state.machines[m].is_silent) {
            if state.events > 0 {
                self.events(state, m, next);
            }
            if state.machines[m].is_open {
                Self::kernel_steps(state, m, next);
                self.hold_steps(state, m, next);
                self.call_steps(state, m, next);
                self.size_steps(state, m, next);
            }
        }
        if let Some(Entry { author, size, confirmed }) = state.entry
            && (0..MACHINES).all(|m| confirmed[m] || state.machines[m].is_silent)
        {
            next.step(format_args!("the entry commits, and is answered"), |state| {
                (state.size, state.entry) = (size, None);
                state.machines[author].call = Some(match state.machines[author].call {
                    Some(Call::Append { at, .. }) => Call::Answered { size: at + 1, sets: false },
                    _ => Call::Answered { size, sets: true },
                });
            });
        }
    }

    fn check(&self, state: &State) -> Result<(), Promise> {
        let least = state.known_size().min(state.size);
        let reach_end = state.machines.iter().all(|it| !it.follows() || it.size >= least);
        require(!state.has_misplaced || state.is_excused, POSITION_IS_TRUE)?;
        require(reach_end || state.may_cut_out_of_turn(), NO_EARLY_END)
    }

    fn is_finished(&self, state: &State) -> bool {
        state.machines.iter().all(|it| it.is_silent || it.call.is_none() && it.page != Page::Asked)
    }
}
