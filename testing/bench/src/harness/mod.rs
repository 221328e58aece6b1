//! Takes a plan through its stages: set up, apply the load, audit what is left, clean up.
//!
//! The calling thread never touches a mount, so a call that hangs cannot keep a run from ending.

mod crew;
mod load;
mod machine;
pub(crate) mod pace;
pub(crate) mod parts;
mod sighting;
pub(crate) mod tally;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};

pub use self::machine::allow_many_open_files;
use crate::fs;
use crate::programs::Program;
use crate::site::Site;
use crate::{Args, Kind, Meter, Stage};
use crew::{Crew, Job};
use pace::Schedule;
use parts::Parts;
use sighting::Sighting;
use tally::Tally;

/// How many fixtures a mount makes at a time. Thousands at once would overload the servers, and finish no sooner.
const FIXTURES_PER_MOUNT: usize = 8;
/// How many fixtures, starts of programs or audits a whole part has under way.
const UNTIMED_JOBS_MAX: usize = 256;

/// This part's share of a workload.
#[derive(Default)]
pub(crate) struct Plan {
    fixtures: Vec<Job<()>>,
    programs: Vec<Planned>,
    audits: Vec<Job<()>>,
    sightings: Vec<Job<Sighting>>,
    shared_threads: SharedThreads,
}

/// In each row are the kinds by which those programs of a client are known that take turns on one thread.
type SharedThreads = &'static [&'static [Kind]];

struct Planned {
    client: u32,
    schedule: Schedule,
    start: Job<Box<dyn Program>>,
}

struct Runner {
    program: Box<dyn Program>,
    schedule: Schedule,
}

impl Plan {
    /// Makes files, before any program in any part starts. Fixtures run in any order, and perhaps in an earlier
    /// process than the programs.
    pub(crate) fn fixture(&mut self, make: impl FnOnce() -> Result<()> + Send + 'static) {
        self.fixtures.push(Box::new(make));
    }

    pub(crate) fn program<P: Program + 'static>(
        &mut self,
        client: u32,
        schedule: Schedule,
        start: impl FnOnce() -> Result<P> + Send + 'static,
    ) {
        self.programs.push(Planned { client, schedule, start: Box::new(move || Ok(Box::new(start()?))) });
    }

    /// Every other program has a thread of its own, so its slow call delays nobody else's.
    pub(crate) fn share_threads(&mut self, rows: SharedThreads) {
        self.shared_threads = rows;
    }

    /// Keeps only some kinds of operation.
    pub(crate) fn retain(&mut self, keep: impl Fn(Kind) -> bool) {
        self.programs.retain_mut(|planned| planned.schedule.retain(&keep));
    }

    /// Keeps only the schedules, and has each followed by a stand-in for its client.
    pub(crate) fn replace_programs<P: Program + 'static>(&mut self, stand_in: impl Fn(u32) -> P) {
        let fresh = Self { shared_threads: self.shared_threads, ..Self::default() };
        for Planned { client, schedule, .. } in std::mem::replace(self, fresh).programs {
            let program = stand_in(client);
            self.program(client, schedule, move || Ok(program));
        }
    }

    /// Checks something that several clients share, after every program in every part has stopped.
    pub(crate) fn audit(&mut self, check: impl FnOnce() -> Result<()> + Send + 'static) {
        self.audits.push(Box::new(check));
    }

    /// Demands that a file which several parts write ends up the same under `root` as in every other part.
    pub(crate) fn compare(&mut self, root: PathBuf, path: PathBuf) {
        self.sightings.push(Box::new(move || Sighting::of(&root, path)));
    }
}

/// Returns the total in part 0, and a machine's own share in the others.
pub(crate) fn run(args: &Args, site: &Site, plan: Plan, meter: Meter) -> Result<Option<Tally>> {
    allow_many_open_files();
    let mut parts = Parts::join(args)?;
    if let Err(error) = make_directory(args, site) {
        parts.give_up(&error);
        return Err(error);
    }
    let outcome = run_stages(args, site, &mut parts, plan, meter).inspect_err(|error| parts.give_up(error));

    // After a failure the other parts may still be at work.
    let last_to_leave = args.leads() && (outcome.is_ok() || site.part.count == 1);
    let removes = last_to_leave && site.has_directory && !args.keep && args.stage != Some(Stage::SetUp);
    let cleaned = if removes { clean_up(site.roots(), args.patience()) } else { Ok(()) };
    outcome.and_then(|tally| cleaned.context("cleaning up").map(|()| tally)).context("the run has no score")
}

fn make_directory(args: &Args, site: &Site) -> Result<()> {
    if !args.leads() || !site.has_directory {
        return Ok(());
    }
    let (root, stage) = (site.roots()[0].clone(), args.stage);
    crew::within(args.patience(), move || {
        if stage != Some(Stage::Load) {
            return Ok(fs::create_dir(root)?);
        }
        // A second load would find the files changed, and blame the file system.
        fs::create_dir(root.join("loaded")).context("each load needs a set-up of its own")
    })
}

fn run_stages(
    args: &Args,
    site: &Site,
    parts: &mut Parts,
    plan: Plan,
    meter: Meter,
) -> Result<Option<Tally>> {
    let (Plan { fixtures, programs, mut audits, sightings, shared_threads }, patience) =
        (plan, args.patience());
    parts.meet()?;
    let look = |root: PathBuf| Box::new(move || Ok(fs::stat(root).map(drop)?)) as Job<()>;
    Crew::start_with_at_most(FIXTURES_PER_MOUNT, site.roots().iter().cloned().map(look).collect())?
        .finish(patience)
        .context("the mounts must all show one volume")?;
    if args.stage != Some(Stage::Load) {
        eprintln!("setting up");
        let threads = UNTIMED_JOBS_MAX.min(FIXTURES_PER_MOUNT * site.roots().len());
        Crew::start_with_at_most(threads, fixtures)?.finish(patience).context("making the files")?;
        parts.meet()?;
    }
    if args.stage == Some(Stage::SetUp) {
        return Ok(None);
    }

    eprintln!("starting {} programs", programs.len());
    let start = |Planned { client, schedule, start }| {
        Box::new(move || Ok((client, Runner { program: start()?, schedule }))) as Job<_>
    };
    let runners = Crew::start_with_at_most(UNTIMED_JOBS_MAX, programs.into_iter().map(start).collect())?;
    let threads = deal(runners.finish(patience).context("starting the programs")?, shared_threads);
    let (programs, mut tally) = load::apply(args, threads, meter, || parts.meet()).context("under load")?;
    parts.meet()?;

    eprintln!("checking what is left on the volume");
    audits.extend(programs.into_iter().map(|program| Box::new(move || program.audit()) as Job<()>));
    Crew::start_with_at_most(UNTIMED_JOBS_MAX, audits)?.finish(patience).context("after the load")?;
    tally.sightings =
        Crew::start_with_at_most(UNTIMED_JOBS_MAX, sightings)?.finish(patience).context("after the load")?;
    // The servers' machines have no audits, and whoever ran them may stop the servers as soon as they return.
    parts.meet()?;
    tally.mounts = site.roots().len().min(args.mounts_needed());
    tally.note_machine(args);
    let total = parts.add_up(tally)?;
    sighting::compare(&total.sightings).map(|()| Some(total))
}

/// Sorts the clients' programs into threads.
fn deal(runners: Vec<(u32, Runner)>, rows: SharedThreads) -> Vec<Vec<Runner>> {
    let mut threads = BTreeMap::<_, Vec<_>>::new();
    for (index, (client, runner)) in runners.into_iter().enumerate() {
        let row = rows.iter().position(|kinds| kinds.iter().any(|&kind| runner.schedule.has(kind)));
        threads.entry(row.map(|row| (client, row)).ok_or(index)).or_default().push(runner);
    }
    threads.into_values().collect()
}

/// Removes the run's directory, with the subtrees two levels down shared out among the mounts.
fn clean_up(roots: &[PathBuf], patience: Duration) -> Result<()> {
    let root = roots[0].clone();
    let subtrees = crew::within(patience, move || {
        let mut subtrees = Vec::new();
        for (area, _) in fs::list(&root)? {
            let directories =
                fs::list(root.join(&area))?.into_iter().filter(|&(_, is_directory)| is_directory);
            subtrees.extend(directories.map(|(name, _)| PathBuf::from(&area).join(name)));
        }
        Ok(subtrees)
    })?;
    let removal = |path: PathBuf| Box::new(move || Ok(fs::remove_dir_all(path)?)) as Job<()>;
    let removals = subtrees.iter().zip(roots.iter().cycle()).map(|(path, root)| removal(root.join(path)));
    Crew::start(removals.collect())?.finish(patience)?;
    crew::within(patience, removal(roots[0].clone()))
}
