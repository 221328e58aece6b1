//! The phase in which tasks make calls and faults strike.
//!
//! A call takes a millisecond and a lease two seconds. So that faults land among calls and yet leases
//! run out, both come in bursts, with gaps of any length between them.

use std::time::Duration;

use sixfold_fs::Open;
use sixfold_protocol::access::Role;

use super::Run;
use crate::Verdict;
use crate::call::{Call, Ending, Handle, Output};
use crate::check::{Harm, Service};
use crate::dice::Dice;
use crate::fault::{Fault, Remedy};
use crate::history::{Caller, TaskId};
use crate::plan::Scenario;
use crate::world::{Bait, Damage, NodeId, Trap};

/// How many moves an attacker makes in a run.
const ATTACKS: u32 = 300;
/// With more calls of every kind on one name at once, the search for their order gives up.
pub(super) const CONTENDERS_MAX: usize = 10;

/// A thread of a program on one client.
pub(super) struct Task {
    pub(super) node: NodeId,
    /// The calls that it has yet to make.
    credit: u32,
    /// They change nothing. A write would settle what a dead holder left, and so hide a wrong read.
    reads_only: bool,
    file: Option<OpenFile>,
    lined_up: Vec<Call>,
}

struct OpenFile {
    handle: Handle,
    /// It still had a name after it was opened.
    confirmed: bool,
    _open: Open,
}

impl Task {
    pub(super) fn new(node: NodeId) -> Self {
        Self { node, credit: 0, reads_only: false, file: None, lined_up: Vec::new() }
    }
}

/// Something that the run means to do later.
pub(super) enum Cue {
    Turn(TaskId),
    /// A client looks at something, in the gap between two bursts.
    Peek(NodeId),
    Hurry(NodeId),
    Strike(Fault, NodeId),
    Remedy(Remedy),
    Attack(Role),
    Snapshot,
    Nothing,
}

impl Run {
    /// Returns when every fault has been put right and every call has ended.
    pub(super) fn run_bursts(&mut self) -> Verdict {
        let eventful = self.rng.u32(..self.plan.bursts - 1);
        for burst in 0..self.plan.bursts {
            self.hand_out_calls();
            self.plan_faults(burst == eventful);
            self.plan_snapshots();
            let gap =
                if self.rng.one_in(4) { self.rng.millis(1_000..5_000) } else { self.rng.millis(5..1_000) };
            // A file lock takes longer to lose than a lease.
            let gap = if self.plan.has_file_locks() { 2 * gap } else { gap };
            self.plan_peeks(gap);
            self.pass(gap)?;
        }
        self.world.trap = None;
        self.run_until(|run| (run.cues.next_time() == Duration::MAX && run.history.is_idle()).then_some(()))?;
        self.tasks.iter_mut().for_each(|task| task.file = None);
        self.world.end_attack();
        Ok(())
    }

    pub(super) fn hand_out_calls(&mut self) {
        let takers = match self.plan.scenario {
            Scenario::Sequential => 1,
            _ if self.plan.has_popular_names() => self.rng.usize(3..=CONTENDERS_MAX),
            _ => self.rng.usize(1..=2 * self.tasks.len()),
        };
        // Often one client writes while the rest read, or nobody writes.
        let writer = match self.plan.sole_writer {
            _ if self.plan.has_popular_names() => None,
            true => Some(self.world.servers()),
            false => self.rng.bool().then(|| self.rng.usize(self.world.servers()..=self.world.nodes())),
        };
        for _ in 0..takers {
            let task = if self.plan.scenario == Scenario::Sequential {
                0
            } else {
                self.rng.usize(..self.tasks.len())
            };
            self.tasks[task].reads_only = writer.is_some_and(|writer| writer != self.tasks[task].node);
            self.tasks[task].credit = self.plan.burst_calls.div_ceil(takers as u32);
            self.cues.book(self.world.now() + self.rng.micros(10..2_000), Cue::Turn(task));
        }
    }

    /// Without these, nobody would be looking at the moment when a lease ends or a late message lands.
    pub(super) fn plan_peeks(&mut self, gap: Duration) {
        let peeks = self.plan.peeks_per_second * gap.as_millis() as u32 / 1000;
        for _ in 0..peeks {
            let node = self.any_client();
            let wait = Duration::from_nanos(self.rng.u64(..gap.as_nanos() as u64));
            self.cues.book(self.world.now() + wait, Cue::Peek(node));
        }
    }

    fn peek(&mut self, node: NodeId) {
        let idle = |id: &TaskId| self.tasks[*id].node == node && !self.history.is_running(*id);
        if let Some(id) = (0..self.tasks.len()).rfind(idle) {
            if self.tasks[id].credit == 0 {
                (self.tasks[id].credit, self.tasks[id].reads_only) = (1, true);
            }
            self.take_turn(id);
        }
    }

    pub(super) fn plan_faults(&mut self, eventful: bool) {
        match self.plan.scenario.clone() {
            Scenario::LostServer if eventful => {
                let forgets = [Fault::Forget(Damage::Empty), Fault::Forget(Damage::Rollback)];
                let server = self.rng.usize(..self.world.servers());
                self.strike_soon(&[Fault::LOSSES, &forgets].concat(), server);
            }
            Scenario::LostServerAndConnection if eventful => {
                let server = self.rng.usize(..self.world.servers());
                self.strike_soon(Fault::LOSSES, server);
                self.strike_soon(&[Fault::DeadConnection], server);
            }
            Scenario::LongOutage if eventful => {
                let server = self.rng.usize(..self.world.servers());
                self.strike_soon(Fault::LOSSES, server);
            }
            Scenario::LostHolder | Scenario::LostPair if eventful => {
                let fault = self.rng.pick(Fault::LOSSES);
                self.set_trap(Bait::LogEntry, fault);
            }
            Scenario::Attack(role) => {
                let span = 20 * self.plan.burst_calls as u64 * self.plan.network_micros;
                for _ in 0..ATTACKS / self.plan.bursts {
                    self.cues.book(
                        self.world.now() + Duration::from_micros(self.rng.u64(..span)),
                        Cue::Attack(role),
                    );
                }
            }
            Scenario::Storm(faults) => {
                for _ in 0..self.rng.pick(&[0, 0, 1, 1, 2]) {
                    let node = if self.rng.one_in(3) || self.plan.has_file_locks() && self.rng.bool() {
                        self.any_client()
                    } else {
                        self.rng.usize(..self.world.nodes())
                    };
                    self.strike_soon(&faults, node);
                }
                if self.rng.bool() {
                    self.set_any_trap(&faults);
                }
            }
            _ => {}
        }
        if self.rng.one_in(self.plan.bursts_per_backup) {
            (0..self.world.servers()).for_each(|server| self.world.drive(server).back_up());
        }
    }

    /// Some strike before a burst's first call, while clients still have their locks from the last.
    fn strike_soon(&mut self, faults: &[Fault], node: NodeId) {
        let wait = if self.rng.one_in(3) { 1..10 } else { 200..30 * self.plan.network_micros };
        self.cues.book(self.world.now() + self.rng.micros(wait), Cue::Strike(self.rng.pick(faults), node));
    }

    fn any_client(&mut self) -> NodeId {
        self.rng.usize(self.world.servers()..self.world.nodes())
    }

    fn set_any_trap(&mut self, faults: &[Fault]) {
        let (bait, fault) = (self.rng.pick(&self.plan.baits), self.rng.pick(faults));
        self.set_trap(bait, fault);
    }

    fn set_trap(&mut self, bait: Bait, fault: Fault) {
        // Most messages go to six servers in a row.
        let spared =
            6 * self.rng.pick(&[0, 0, 0, 1, 2, 3]) + if bait == Bait::News { 0 } else { self.rng.u32(..6) };
        (self.world.trap, self.trap_fault) = (Some(Trap { bait, spared }), fault);
    }

    pub(super) fn follow(&mut self, cue: Cue) {
        match cue {
            Cue::Turn(task) => self.take_turn(task),
            Cue::Peek(node) => self.peek(node),
            Cue::Hurry(node) => self.hurry(node),
            Cue::Strike(fault, node) => self.strike(fault, node),
            Cue::Remedy(remedy) => {
                self.world.note(format_args!("remedy: {remedy:?}"));
                let resumed = if let Remedy::Resume(node) = remedy { Some(node) } else { None };
                remedy.apply(&mut self.world);
                // A client that wakes must not answer from what it knew before.
                resumed.into_iter().for_each(|node| self.peek(node));
            }
            Cue::Attack(role) => self.world.attack(role),
            Cue::Snapshot => self.use_snapshots(),
            Cue::Nothing => {}
        }
    }

    /// Has all the tasks of a client that has been away make a few calls at once, so that its changes race with the
    /// unlocks of any file locks that it has lost.
    fn hurry(&mut self, node: NodeId) {
        for (id, task) in self.tasks.iter_mut().enumerate().filter(|(_, task)| task.node == node) {
            (task.credit, task.reads_only) = (4, false);
            self.cues.book(self.world.now() + self.rng.micros(1..300), Cue::Turn(id));
        }
    }

    fn strike(&mut self, fault: Fault, node: NodeId) {
        self.world.note(format_args!("fault: {fault:?} at node {node}"));
        if self.plan.scenario == Scenario::LongOutage {
            return self.outage = Some((node, fault.strike(node, &mut self.world, &mut self.rng)));
        }
        let mut time = self.world.now() + Remedy::delay(&mut self.rng);
        if self.plan.scenario == Scenario::LostHolder || self.plan.has_file_locks() {
            // Long enough that the others cannot just wait for it to come back.
            time += Service::DELAYED.wait_max * u32::from(self.rng.bool());
        }
        let (now, remedies) = (self.world.now(), fault.strike(node, &mut self.world, &mut self.rng));
        if remedies.is_empty() && fault != Fault::ClockJump {
            self.history.spells.push((Harm::Upset, now..now));
        }
        for remedy in remedies {
            self.history.spells.extend(remedy.harm().map(|harm| (harm, now..time)));
            self.world.note(format_args!("until {:.6}: {remedy:?}", time.as_secs_f64()));
            self.cues.book(time, Cue::Remedy(remedy));
            time += self.rng.millis(1..2_000);
        }
        if self.plan.has_file_locks() {
            self.cues.book(time, Cue::Hurry(node));
        }
    }

    pub(super) fn handle_trapped(&mut self, node: NodeId) {
        self.world.tally.add("world.traps_sprung", 1);
        // It goes on with its batch afterwards, unless the fault is one that stops it.
        self.world.resume(node);
        if self.plan.scenario == Scenario::LostPair {
            self.strike(Fault::TwoDown, node);
            if self.rng.bool() || node < self.world.servers() {
                return;
            }
        }
        self.strike(self.trap_fault, node);
        match self.plan.scenario.clone() {
            // Next comes whoever tidies up after it, or else it is struck again.
            Scenario::Storm(faults) if self.rng.bool() => self.set_any_trap(&faults),
            Scenario::Storm(faults) => self.strike_soon(&faults, node),
            _ => {
                self.lost = Some(node);
                self.history.excuse(node);
                self.history.note_struck(node, self.world.now());
            }
        }
    }

    pub(super) fn handle_stopped(&mut self, node: NodeId) {
        self.history.handle_stopped(node);
        self.history.note_struck(node, self.world.now());
        self.tasks.iter_mut().filter(|task| task.node == node).for_each(|task| task.file = None);
    }

    pub(super) fn handle_ending(&mut self, id: TaskId, ending: &Ending) {
        let Some(task) = self.tasks.get_mut(id) else { return };
        let named = matches!(ending, Ending::Ok(Output::Stat { links: 1.., .. }));
        task.file = task.file.take().filter(|file| file.confirmed || named);
        task.file.iter_mut().for_each(|file| file.confirmed = true);
        if task.credit > 0 {
            self.cues.book(self.world.now() + self.rng.micros(1..1_000), Cue::Turn(id));
        }
    }

    fn take_turn(&mut self, id: TaskId) {
        if self.history.is_running(id) || self.tasks[id].credit == 0 {
            return;
        }
        let sequential = self.plan.scenario == Scenario::Sequential;
        let node = if sequential { self.any_client() } else { self.tasks[id].node };
        let Some(client) = self.world.client(node) else { return };
        let task = &mut self.tasks[id];
        task.credit -= 1;
        task.file.take_if(|_| self.rng.one_in(20));
        let open = task.file.as_ref().map(|file| file.handle);
        let mut call = self.workload.next(open, &mut task.lined_up, task.reads_only);
        let handle = call.subject();
        if open.is_none() && self.workload.may_vanish(handle) && self.rng.bool() {
            task.file = Some(OpenFile { handle, confirmed: false, _open: client.open(handle.inode) });
            call = Call::Stat(handle);
        }
        let lost = self.lost == Some(node);
        let service = if lost { Service::TIED } else { self.plan.scenario.service() };
        let referenced =
            open == Some(handle) && self.plan.scenario.keeps_open_refs() && self.lost != Some(task.node);
        self.history.begin(&mut self.world, Caller { task: id, node, service, referenced }, call);
    }
}
