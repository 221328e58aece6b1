//! Page leases: a mapped file is one memory on all machines, and a store that is lost is reported.
//!
//! Two machines share a file of one page. Programs store into its first byte. A truncation cuts the second
//! byte off, and a write puts a new one there. The log is taken for granted, so a commit is one step.
//!
//! Each machine has a kernel with the habits that make this hard:
//!
//! - A page-in keeps its page locked until it is answered.
//! - A kernel that takes a smaller size zeroes the rest of the page later, once it gets that lock: the **cut**.
//! - A write-back zeroes the page beyond the kernel's size, and leaves those bytes out.
//! - Nothing is written back while a truncation waits for its answer.

use crate::search::{Model, Next, Promise, require};

/// A machine that has yet to confirm a notice, or that has been silent for long, is excused.
pub const COHERENT: Promise = "a page shows the last store or write";
/// No write-back puts old bytes over new ones, and no lease ends with stores unsaved.
pub const SAVED: Promise = "a file that nobody has leased holds the last store or write";
/// Stores are lost only when another machine takes the lease of a silent one.
pub const REPORTED: Promise = "a store that is lost kills its node";
/// A page that is served under too large a size shows zeroes that the file never had.
pub const NO_FALSE_ZEROES: Promise = "no page reaches beyond the end of the file";

/// The bounds of a search.
#[derive(Clone, Copy, Debug)]
pub struct Pages {
    /// Which machines have the file open to read and write, and so page in under the exclusive lease.
    pub may_store: [bool; 2],
    /// How many faults, stores, writes, truncations and silences there are in all.
    pub events: u8,
    /// A rule to break.
    pub flaw: Option<Flaw>,
}

/// Ways to weaken the rules. Each breaks a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A page that can take stores is served under a shared lease.
    StoreUnderSharedLease,
    /// A lease is given back once its pages are dropped, while their write-back is still on its way.
    FreeBeforeSaving,
    /// A write-back does not name its lease.
    NoFencing,
    /// A write-back that is refused leaves its node alive.
    SurviveRefusal,
    /// A page-in is served although a notice or a write has come since its read began.
    ServeOvertakenRead,
    /// This machine's own write leaves the page cached.
    OwnWriteKeepsPage,
    /// A drop also waits for a page that has not been served.
    DropWaitingPage,
    /// The holder's truncation waits until a recall is over.
    TruncateAfterRecall,
    /// A notice waits for a page that is under the exclusive lease, which its holder may have lost.
    NoticeDropsLeasedPage,
    /// A smaller size is confirmed only after the cut.
    ConfirmAfterCut,
    /// The size rises while a cut is still to come.
    RaiseBeforeCut,
    /// A page that a late cut has zeroed stays cached when the size rises.
    KeepCutPage,
    /// A page-in is served while the kernel's size is too large.
    ServeUnderLargerSize,
    /// A page-in is served while the kernel's size is too small.
    ServeUnderSmallerSize,
}

/// The bytes beyond `size` are zero.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Contents {
    bytes: [u8; 2],
    size: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Page {
    #[default]
    Absent,
    /// Locked and empty.
    Asked,
    /// The same, and the leader has run the read.
    Read {
        contents: Contents,
        is_overtaken: bool,
    },
    Cached {
        bytes: [u8; 2],
        is_dirty: bool,
    },
}

/// What a mount believes of its exclusive lease.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Lease {
    #[default]
    None,
    Held,
    Leaving,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Call {
    truncates: bool,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Stage {
    Arrived,
    Sent,
    Committed,
    /// The leader has answered the mount, and the kernel has yet to take the new size.
    Confirmed,
}

/// What a mount does next about a notice.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Notice {
    DropPages,
    MoveSize,
}

#[derive(Clone, Copy, Default, Hash)]
struct Machine {
    page: Page,
    kernel_size: u8,
    /// The kernel has taken a smaller size, and the mount has yet to drop what its cut may have zeroed.
    is_cutting: bool,
    has_cut: bool,
    call: Option<Call>,
    lease: Lease,
    unsaved: Option<Contents>,
    notice: Option<Notice>,
    is_silent: bool,
    is_dead: bool,
    has_lost_stores: bool,
}

/// The whole system.
#[derive(Clone, Default, Hash)]
pub struct State {
    file: Contents,
    /// What the file would hold on a local disk.
    truth: [u8; 2],
    holder: Option<usize>,
    is_wanted: bool,
    machines: [Machine; 2],
    events: u8,
}

impl Machine {
    fn is_paging_in(&self) -> bool {
        matches!(self.page, Page::Asked | Page::Read { .. })
    }

    fn is_dirty(&self) -> bool {
        matches!(self.page, Page::Cached { is_dirty: true, .. })
    }

    fn is_truncating(&self) -> bool {
        self.call.is_some_and(|call| call.truncates)
    }

    fn is_changing(&self) -> bool {
        self.call.is_some_and(|call| call.stage != Stage::Confirmed)
    }

    fn may_write_back(&self) -> bool {
        !self.is_truncating() && self.unsaved.is_none()
    }

    fn write_back(&mut self) {
        if let Page::Cached { bytes, is_dirty: is_dirty @ true } = &mut self.page {
            bytes[self.kernel_size.into()..].fill(0);
            *is_dirty = false;
            self.unsaved = Some(Contents { bytes: *bytes, size: self.kernel_size });
        }
    }

    fn drop_page(&mut self) {
        self.write_back();
        match &mut self.page {
            Page::Cached { .. } => self.page = Page::Absent,
            Page::Read { is_overtaken, .. } => *is_overtaken = true,
            Page::Absent | Page::Asked => {}
        }
    }

    fn take_size(&mut self, size: u8) {
        if size < self.kernel_size {
            (self.is_cutting, self.has_cut) = (true, false);
        }
        self.kernel_size = size;
    }
}

impl State {
    fn is_confirmed(&self) -> bool {
        self.machines.iter().all(|machine| machine.notice.is_none() || machine.is_silent)
    }

    fn notify_other(&mut self, author: usize) {
        self.machines[1 - author].notice = Some(Notice::DropPages);
    }
}

impl Model for Pages {
    type State = State;

    fn start(&self) -> State {
        let (file, machine) = (Contents { bytes: [1, 1], size: 2 }, Machine::default());
        let machines = [Machine { kernel_size: file.size, ..machine }; 2];
        State { file, truth: file.bytes, machines, ..State::default() }
    }

    fn steps(&self, state: &State, next: &mut Next<State>) {
        for at in 0..2 {
            if state.events < self.events {
                self.program_steps(state, at, next);
            }
            self.kernel_steps(state, at, next);
            if state.machines[at].is_silent {
                next.step(format_args!("{at} is back"), |state| state.machines[at].is_silent = false);
            } else {
                self.page_in_steps(state, at, next);
                self.call_steps(state, at, next);
                self.lease_steps(state, at, next);
                self.size_steps(state, at, next);
            }
        }
    }

    fn check(&self, state: &State) -> Result<(), Promise> {
        require(state.holder.is_some() || state.file.bytes == state.truth, SAVED)?;
        for (at, machine) in state.machines.iter().enumerate() {
            let may_yet_fail = machine.is_dirty() || machine.unsaved.is_some();
            require(!machine.has_lost_stores || machine.is_dead || may_yet_fail, REPORTED)?;
            let has_lost_lease = machine.lease != Lease::None && state.holder != Some(at);
            let is_excused = machine.notice.is_some() || has_lost_lease || machine.is_truncating();
            if let (Page::Cached { bytes, .. }, false) = (machine.page, is_excused) {
                require(machine.kernel_size <= state.file.size, NO_FALSE_ZEROES)?;
                let shown = ..usize::from(machine.kernel_size);
                require(bytes[shown] == state.truth[shown], COHERENT)?;
            }
        }
        Ok(())
    }

    fn is_finished(&self, state: &State) -> bool {
        state.machines.iter().all(|it| !it.is_paging_in() && it.call.is_none() && it.notice.is_none())
    }
}

impl Pages {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn may_drop(&self, machine: &Machine) -> bool {
        let is_locked = machine.is_paging_in() && self.has(Flaw::DropWaitingPage);
        !is_locked && (!machine.is_dirty() || machine.may_write_back())
    }

    fn program_steps(&self, state: &State, at: usize, next: &mut Next<State>) {
        let (machine, value) = (state.machines[at], state.events + 2);
        let mut event = |name: &str, change: &dyn Fn(&mut State)| {
            next.step(format_args!("{at} {name}"), |state| {
                state.events += 1;
                change(state);
            });
        };
        match machine.page {
            _ if machine.is_dead => return,
            Page::Absent => event("faults", &|state| state.machines[at].page = Page::Asked),
            Page::Cached { bytes, .. } if self.may_store[at] => event("stores", &|state| {
                state.machines[at].page = Page::Cached { bytes: [value, bytes[1]], is_dirty: true };
                if machine.lease == Lease::None || state.holder == Some(at) {
                    state.truth[0] = value;
                } else {
                    state.machines[at].has_lost_stores = true;
                }
            }),
            _ => {}
        }
        if machine.call.is_none() {
            for (name, truncates) in [("writes", false), ("truncates", true)] {
                let call = Call { truncates, stage: Stage::Arrived };
                event(name, &|state| state.machines[at].call = Some(call));
            }
        }
        if !machine.is_silent {
            event("falls silent", &|state| state.machines[at].is_silent = true);
        }
    }

    fn kernel_steps(&self, state: &State, at: usize, next: &mut Next<State>) {
        let machine = state.machines[at];
        if machine.is_cutting && !machine.has_cut && !machine.is_paging_in() {
            next.step(format_args!("{at}'s kernel cuts the page"), |state| {
                state.machines[at].has_cut = true;
                if let Page::Cached { bytes, .. } = &mut state.machines[at].page {
                    bytes[1] = 0;
                }
            });
        }
        if machine.is_dirty() && machine.may_write_back() {
            next.step(format_args!("{at}'s kernel writes back"), |state| state.machines[at].write_back());
        }
    }

    /// Offers a step at the leader. If the other machine has the lease, that is recalled or taken instead.
    fn at_leader(state: &State, at: usize, next: &mut Next<State>, name: &str, run: impl Fn(&mut State)) {
        let other = 1 - at;
        if state.holder != Some(other) {
            next.step(format_args!("{at} {name}"), run);
        } else if state.machines[other].is_silent {
            next.step(format_args!("{at} ends the lease of the silent machine"), |state| {
                let loser = &mut state.machines[other];
                loser.has_lost_stores |= loser.is_dirty() || loser.unsaved.is_some();
                (state.holder, state.is_wanted, state.truth) = (None, false, state.file.bytes);
            });
        } else if !state.is_wanted {
            next.step(format_args!("{at} recalls the lease"), |state| state.is_wanted = true);
        }
    }

    fn take_lease(state: &State, at: usize, next: &mut Next<State>) {
        if state.machines[at].lease == Lease::None {
            Self::at_leader(state, at, next, "takes the lease", |state| {
                (state.holder, state.machines[at].lease) = (Some(at), Lease::Held);
                state.machines[at].drop_page();
                state.notify_other(at);
            });
        }
    }

    fn page_in_steps(&self, state: &State, at: usize, next: &mut Next<State>) {
        let machine = state.machines[at];
        let is_leased =
            machine.lease == Lease::Held || !self.may_store[at] || self.has(Flaw::StoreUnderSharedLease);
        let mut step = |name: &str, change: &dyn Fn(&mut Machine)| {
            next.step(format_args!("{at} {name}"), |state| change(&mut state.machines[at]));
        };
        match machine.page {
            Page::Absent | Page::Cached { .. } => {}
            _ if machine.is_dead => step("fails the page-in", &|machine| machine.page = Page::Absent),
            _ if machine.is_changing() || machine.unsaved.is_some() => {}
            Page::Asked if !is_leased => Self::take_lease(state, at, next),
            // The read names the lease, and is refused if that has been taken.
            Page::Asked if machine.lease == Lease::Held && state.holder != Some(at) => {}
            Page::Asked => Self::at_leader(state, at, next, "reads", |state| {
                state.machines[at].page = Page::Read { contents: state.file, is_overtaken: false };
            }),
            Page::Read { .. } if !state.is_confirmed() => {}
            Page::Read { contents: Contents { bytes, size }, is_overtaken } => {
                let must_lower = machine.kernel_size > size && !self.has(Flaw::ServeUnderLargerSize);
                let must_raise = machine.kernel_size < size && !self.has(Flaw::ServeUnderSmallerSize);
                if !is_leased || is_overtaken && !self.has(Flaw::ServeOvertakenRead) {
                    step("discards its read", &|machine| machine.page = Page::Asked);
                } else if !(must_lower || must_raise && !machine.is_cutting) {
                    step("serves the page", &|it| it.page = Page::Cached { bytes, is_dirty: false });
                } else if !machine.is_truncating() {
                    step("fits the size", &|machine| machine.take_size(size));
                }
            }
        }
    }

    fn call_steps(&self, state: &State, at: usize, next: &mut Next<State>) {
        let machine = state.machines[at];
        let Some(Call { truncates, stage }) = machine.call else { return };
        let go_on = |state: &mut State, stage| state.machines[at].call = Some(Call { truncates, stage });
        match stage {
            Stage::Arrived if truncates && machine.lease == Lease::None => Self::take_lease(state, at, next),
            Stage::Arrived if truncates && state.is_wanted && self.has(Flaw::TruncateAfterRecall) => {}
            Stage::Arrived if truncates || self.may_drop(&machine) => {
                next.step(format_args!("{at} sends its change"), |state| {
                    let keeps_page = truncates || self.has(Flaw::OwnWriteKeepsPage);
                    if machine.is_paging_in() || !keeps_page {
                        state.machines[at].drop_page();
                    }
                    go_on(state, Stage::Sent);
                });
            }
            Stage::Sent if machine.unsaved.is_none() => {
                Self::at_leader(state, at, next, "commits", |state| {
                    let (byte, size) = if truncates { (0, 1) } else { (state.file.bytes[1] % 3 + 1, 2) };
                    (state.file.bytes[1], state.truth[1], state.file.size) = (byte, byte, size);
                    state.notify_other(at);
                    go_on(state, Stage::Committed);
                })
            }
            Stage::Committed if state.is_confirmed() => {
                next.step(format_args!("{at} hears of its commit"), |state| go_on(state, Stage::Confirmed));
            }
            Stage::Confirmed if truncates || !machine.is_cutting => {
                next.step(format_args!("{at} answers its call"), |state| {
                    state.machines[at].call = None;
                    state.machines[at].take_size(if truncates { 1 } else { state.file.size });
                });
            }
            _ => {}
        }
    }

    fn lease_steps(&self, state: &State, at: usize, next: &mut Next<State>) {
        let (machine, is_holder) = (state.machines[at], state.holder == Some(at));
        if let Some(Contents { bytes, size }) = machine.unsaved {
            next.step(format_args!("{at} sends its write-back"), |state| {
                state.machines[at].unsaved = None;
                if is_holder || self.has(Flaw::NoFencing) {
                    let saved = ..usize::from(size.min(state.file.size));
                    state.file.bytes[saved].copy_from_slice(&bytes[saved]);
                }
                state.machines[at].is_dead |= !is_holder && !self.has(Flaw::SurviveRefusal);
            });
        }
        let is_saved = machine.unsaved.is_none() || self.has(Flaw::FreeBeforeSaving);
        match machine.lease {
            Lease::Held if state.is_wanted || !is_holder => {
                next.step(format_args!("{at} hears the recall"), |it| it.machines[at].lease = Lease::Leaving);
            }
            Lease::Leaving if !self.may_drop(&machine) => {}
            Lease::Leaving if matches!(machine.page, Page::Cached { .. }) => {
                next.step(format_args!("{at} drops the page"), |state| state.machines[at].drop_page());
            }
            Lease::Leaving if is_saved && !machine.is_truncating() => {
                next.step(format_args!("{at} gives the lease back"), |state| {
                    state.machines[at].drop_page();
                    state.machines[at].lease = Lease::None;
                    if is_holder {
                        (state.holder, state.is_wanted) = (None, false);
                    }
                });
            }
            _ => {}
        }
    }

    /// A size that could not be moved before its notice was confirmed is moved afterwards.
    fn size_steps(&self, state: &State, at: usize, next: &mut Next<State>) {
        let (machine, size) = (state.machines[at], state.file.size);
        let mut step = |name: &str, change: &dyn Fn(&mut Machine)| {
            next.step(format_args!("{at} {name}"), |state| change(&mut state.machines[at]));
        };
        if machine.has_cut && self.may_drop(&machine) {
            step("sees that the cut is over", &|machine| {
                (machine.is_cutting, machine.has_cut) = (false, false);
                if !self.has(Flaw::KeepCutPage) {
                    machine.drop_page();
                }
            });
        }
        if machine.notice == Some(Notice::DropPages) {
            if machine.lease != Lease::None && !self.has(Flaw::NoticeDropsLeasedPage) {
                step("leaves the page to its lease", &|machine| machine.notice = Some(Notice::MoveSize));
            } else if self.may_drop(&machine) {
                step("drops the page for a notice", &|machine| {
                    machine.drop_page();
                    machine.notice = Some(Notice::MoveSize);
                });
            }
            return;
        }
        let may_raise = !machine.is_cutting || self.has(Flaw::RaiseBeforeCut);
        if machine.call.is_none() && (machine.kernel_size > size || machine.kernel_size < size && may_raise) {
            step("moves the size", &|machine| machine.take_size(size));
        }
        let is_put_off = machine.is_paging_in() || machine.call.is_some();
        let awaits_cut = machine.is_cutting && self.has(Flaw::ConfirmAfterCut);
        if machine.notice.is_some() && (machine.kernel_size == size || is_put_off) && !awaits_cut {
            step("confirms", &|machine| machine.notice = None);
        }
    }
}
