//! One run, from an empty volume to the last check.
//!
//! This module has the order of the phases and the loop that they share. [`bursts`] has the phase with
//! the load and the faults in it, and [`recovery`] has what must hold afterwards. Some seeds add a short run
//! with a script of its own: a [`contest`], a [`brief_cut`], [`wrong_folders`], a [`divergence`], an [`overtaken_rename`],
//! a [`lock_queue`], one of the two about [`contended_names`], or the two about read leases, [`lease_faults`] and [`lease_costs`].

mod brief_cut;
mod bursts;
mod contended_names;
mod contest;
mod divergence;
#[cfg(test)]
mod first_readers;
#[cfg(test)]
mod flood;
mod lease_costs;
mod lease_faults;
mod liars;
mod lock_queue;
mod long_life;
mod overtaken_rename;
mod recovery;
#[cfg(test)]
mod salvage;
mod snapshots;
mod upgrade;
mod wrong_folders;

use std::collections::BTreeSet;
use std::time::Duration;

use fastrand::Rng;
use sixfold_fs::inode::Kind;
use sixfold_protocol::InodeId;
use sixfold_protocol::timing::LEASE_MAX;

use self::bursts::{Cue, Task};
pub(crate) use self::long_life::run_long_life;
pub(crate) use self::snapshots::run_snapshots;
pub(crate) use self::upgrade::run_upgrade;
use crate::agenda::Agenda;
use crate::call::{Call, Ending, Handle, Output, Place};
use crate::check::Service;
use crate::dice::Dice;
use crate::fault::{Fault, Remedy};
use crate::history::{Caller, History, TaskId};
use crate::plan::{Plan, Scenario};
use crate::trace::{Detail, Trace};
use crate::workload::{FIRST_SHARED_LETTER, Workload};
use crate::world::{News, NodeId, Stop, World};
use crate::{Report, Verdict};

/// A run that needs more steps than this is spinning.
const STEPS_MAX: u64 = 20_000_000;
/// The task of the calls that set up and look back.
const PROBE: TaskId = TaskId::MAX;

type Script = fn(&mut Run) -> Verdict;

struct Run {
    plan: Plan,
    rng: Rng,
    world: World,
    workload: Workload,
    history: History,
    tasks: Vec<Task>,
    cues: Agenda<Cue>,
    /// What strikes the node that springs the trap.
    trap_fault: Fault,
    /// The client that a scenario has lost on purpose.
    lost: Option<NodeId>,
    /// The server of a long outage, and what will bring it back.
    outage: Option<(NodeId, Vec<Remedy>)>,
    /// The deleted inodes that a fault beyond the budget may have brought back, without their names.
    revivable: BTreeSet<InodeId>,
    probe_ending: Option<Ending>,
    album: Option<snapshots::Album>,
    /// Whoever has come to end a [liar's](liars) dispute.
    operator: Option<NodeId>,
    steps: u64,
}

/// Runs a seed's plan, and then any short run that it draws and any run with ordinary users, unless something has failed.
pub(crate) fn run_seed(seed: u64, detail: Detail) -> Report {
    let mut report = run_plan(seed, detail);
    // These have dice of their own, so that no seed's plan depends on them.
    let mut rng = Rng::with_seed(!seed).fork();
    let script: Script = rng.pick(&[Run::play_contest, Run::play_brief_cut]);
    let mut scripts = Vec::from_iter(rng.one_in(4).then_some((rng, script)));
    let mut rng = Rng::with_seed(seed.rotate_left(32)).fork().fork();
    scripts.extend(rng.one_in(8).then_some((rng, Run::play_wrong_folders as Script)));
    for (rng, script) in scripts {
        report = report.followed_by(|| Run::calm(rng, detail).follow_script(script));
    }
    if seed % 8 == 3 {
        let mut rng = Rng::with_seed(seed.rotate_left(32)).fork();
        report = report.followed_by(|| match seed % 32 {
            27 => Run::calm(rng, detail).follow_script(Run::play_overtaken_rename),
            _ => Run::new(Plan::draw(&mut rng).with_users(), rng, detail).finish(),
        });
    }
    if seed % 32 == 6 {
        let rng = Rng::with_seed(seed.rotate_left(32)).fork();
        report = report.followed_by(|| Run::calm(rng, detail).follow_script(Run::play_divergence));
    }
    if seed % 4 == 2 {
        report = report.followed_by(|| run_names(seed, detail));
    }
    if seed % 8 == 6 {
        report = report.followed_by(|| run_lock_waits(seed, detail));
    }
    if seed % 4 == 1 { report.followed_by(|| run_leases(seed, detail)) } else { report }
}

/// Runs one of the two runs about contended names.
pub(crate) fn run_names(seed: u64, detail: Detail) -> Report {
    let mut rng = Rng::with_seed(seed.rotate_left(24)).fork();
    match rng.one_in(4) {
        true => Run::new(Plan::for_crowd_of_replacers(&mut rng), rng, detail)
            .follow_script(Run::play_crowd_of_replacers),
        false => {
            Run::new(Plan::for_popular_names(&mut rng), rng, detail).follow_script(Run::play_contended_names)
        }
    }
}

/// Runs the run in which crowds change a few directories amid all the faults.
pub(crate) fn run_crowds(seed: u64, detail: Detail) -> Report {
    let mut rng = Rng::with_seed(seed.rotate_left(56)).fork();
    Run::new(Plan::for_busy_directories(&mut rng), rng, detail).follow_script(Run::play_busy_directories)
}

/// Runs the two runs in which programs wait for file locks: an orderly queue, and random calls.
pub(crate) fn run_lock_waits(seed: u64, detail: Detail) -> Report {
    let mut dice = Rng::with_seed(seed.rotate_left(48)).fork();
    Run::calm(dice.fork(), detail)
        .follow_script(Run::play_lock_queue)
        .followed_by(|| Run::new(Plan::draw(&mut dice).with_lock_waits(&mut dice), dice, detail).finish())
}

/// Runs the run in which servers limp.
pub(crate) fn run_limps(seed: u64, detail: Detail) -> Report {
    let mut rng = Rng::with_seed(seed.rotate_left(40)).fork();
    Run::new(Plan::for_limps(&mut rng), rng, detail).finish()
}

/// Runs the run in which the servers have drives.
pub(crate) fn run_drives(seed: u64, detail: Detail) -> Report {
    let mut rng = Rng::with_seed(seed.rotate_left(8)).fork();
    Run::new(Plan::for_drives(&mut rng), rng, detail).finish()
}

/// Runs the two short runs about read leases.
pub(crate) fn run_leases(seed: u64, detail: Detail) -> Report {
    let mut dice = Rng::with_seed(seed.rotate_left(16)).fork();
    let mut run = |scenario, script: Script| {
        let mut rng = dice.fork();
        Run::new(Plan::for_leases(scenario, &mut rng), rng, detail).follow_script(script)
    };
    run(Scenario::LeaseFaults, Run::play_lease_faults)
        .followed_by(|| run(Scenario::Calm, Run::play_lease_costs))
}

/// Follows a script under each of the first `seeds`, and panics if any fails.
#[cfg(test)]
fn check_calm_runs(seeds: u64, script: impl Fn(&mut Run) -> Verdict) {
    let run = |seed| Run::calm(Rng::with_seed(seed).fork(), Detail::Silent).follow_script(&script);
    let failures: Vec<_> = (0..seeds).filter_map(|seed| Some((seed, run(seed).verdict.err()?))).collect();
    assert!(failures.is_empty(), "{} of {seeds} failed: {failures:#?}", failures.len());
}

/// Runs a seed's plan, and then its sequel and its run with file locks if it has them, until one fails.
fn run_plan(seed: u64, detail: Detail) -> Report {
    let mut rng = Rng::with_seed(seed).fork();
    let mut plan = Plan::draw(&mut rng);
    let mut report = Run::new(plan.clone(), rng.clone(), detail).finish();
    let sequel = plan.sequel.take().map(|scenario| Plan { scenario, ..plan.clone() });
    for plan in sequel.into_iter().chain(plan.with_file_locks(&mut rng.clone().fork())) {
        report = report.followed_by(|| Run::new(plan, rng.clone(), detail).finish());
    }
    report
}

impl Run {
    fn new(plan: Plan, mut rng: Rng, detail: Detail) -> Self {
        let mut trace = Trace::new(detail);
        trace.note(Duration::ZERO, format_args!("{plan:?}"));
        Self {
            world: World::new(&plan, rng.fork(), trace),
            workload: Workload::new(rng.fork(), plan.moves.clone()),
            plan,
            rng,
            history: History::new(),
            tasks: Vec::new(),
            cues: Agenda::new(),
            trap_fault: Fault::Crash,
            lost: None,
            outage: None,
            revivable: BTreeSet::new(),
            probe_ending: None,
            album: None,
            operator: None,
            steps: 0,
        }
    }

    /// A run of one set in which nothing goes wrong unless its script says so.
    fn calm(mut rng: Rng, detail: Detail) -> Self {
        let plan = Plan { scenario: Scenario::Calm, sets: 1, ..Plan::draw(&mut rng) };
        Self::new(plan, rng, detail)
    }

    fn finish(self) -> Report {
        self.follow_script(Self::play)
    }

    fn follow_script(mut self, script: impl FnOnce(&mut Self) -> Verdict) -> Report {
        let served = script(&mut self);
        // A wrong answer comes first, since it may well be the cause of any other failure.
        let verdict = self.history.check_order(&self.workload.shared, self.plan.scenario.keeps_open_refs());
        (0..self.world.nodes()).for_each(|node| self.world.stop(node, Stop::Crash));
        self.world.tally.add("world.steps", self.steps);
        self.world.tally.add("world.seconds", self.world.now().as_secs());
        Report {
            verdict: verdict.and(served),
            fingerprint: self.world.trace.fingerprint(),
            tally: self.world.tally,
        }
    }

    fn play(&mut self) -> Verdict {
        self.set_up()?;
        self.run_bursts()?;
        self.check_file_locks_are_freed()?;
        self.check_progress()?;
        self.check_long_outage()?;
        self.check_healing()?;
        self.check_nothing_was_mended()?;
        self.check_durability()
    }

    /// Starts the clients, and makes a few directories with the shared files in them.
    fn set_up(&mut self) -> Verdict {
        self.pass(LEASE_MAX + Duration::from_millis(400))?;
        for locking in self.plan.lockings.clone() {
            let node = self.world.add_node(None, locking);
            self.tasks.extend((0..self.plan.tasks_per_client).map(|_| Task::new(node)));
        }
        for letter in (FIRST_SHARED_LETTER..).take(self.plan.shared_files) {
            let dir = self.create(Place { dir: Handle::ROOT, letter }, Kind::Directory)?;
            self.create(Place { dir, letter }, Kind::File)?;
            self.workload.share_newest();
        }
        Ok(())
    }

    fn create(&mut self, at: Place, kind: Kind) -> Result<Handle, String> {
        let call = Call::Create(at, self.workload.tag(), kind);
        match self.probe(self.tasks[0].node, call, Service::PROMPT)? {
            Ending::Ok(Output::Found(handle)) => Ok(handle),
            other => Err(format!("setting up {at:?} gave {other:?}")),
        }
    }

    /// Makes one call, and waits for it.
    fn probe(&mut self, node: NodeId, call: Call, service: Service) -> Result<Ending, String> {
        self.world.step(Duration::ZERO);
        self.history.begin(&mut self.world, Caller { task: PROBE, node, service, referenced: false }, call);
        self.run_until(|run| run.probe_ending.take())
    }

    fn pass(&mut self, time: Duration) -> Verdict {
        self.wait_until(self.world.now() + time, |_| false)
    }

    /// Lets time pass until `end`, or until the wait `is_over`.
    fn wait_until(&mut self, end: Duration, is_over: impl Fn(&Self) -> bool) -> Verdict {
        self.cues.book(end, Cue::Nothing);
        self.run_until(|run| (run.world.now() >= end || is_over(run)).then_some(()))
    }

    fn run_until<T>(&mut self, mut outcome: impl FnMut(&mut Self) -> Option<T>) -> Result<T, String> {
        loop {
            self.hear_news()?;
            if let Some(outcome) = outcome(self) {
                return Ok(outcome);
            }
            if !self.world.step(self.cues.next_time()) {
                let cue = self.cues.pop().expect("servers always have a timer, so only a cue can come first");
                self.follow(cue);
            }
            self.steps += 1;
            if self.steps.is_multiple_of(1024) {
                self.history.note_unrepairable_losses(&mut self.world);
                self.history.check_waits(&self.world)?;
                self.end_liars_dispute();
            }
            if self.steps > STEPS_MAX {
                return Err(format!("still busy at {:?}, after {STEPS_MAX} steps", self.world.now()));
            }
        }
    }

    fn hear_news(&mut self) -> Verdict {
        loop {
            if let Some((task, observed)) = self.history.poll(&mut self.world)? {
                self.workload.learn(observed)?;
                let ending = observed.ending.clone();
                match task {
                    PROBE => self.probe_ending = Some(ending),
                    _ => self.handle_ending(task, &ending),
                }
                continue;
            }
            match self.world.news.pop() {
                Some(News::Stopped(node)) => self.handle_stopped(node),
                Some(News::Trapped(node)) => self.handle_trapped(node),
                None => return self.hear_admins(),
            }
        }
    }
}
