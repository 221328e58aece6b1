//! Takes a plan through its stages: set up, apply the load, audit what is left, clean up.
//!
//! The calling thread never touches a mount, so a call that hangs cannot keep a run from ending.

mod crew;
mod load;
mod machine;
pub(crate) mod pace;
mod parts;
pub(crate) mod tally;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use fs_err as fs;

use crate::Args;
use crate::kind::Mix;
use crate::programs::Program;
use crate::site::Site;
use crew::{Crew, Job};
use pace::Pace;
use parts::Parts;
use tally::Tally;

/// This part's share of a workload.
#[derive(Default)]
pub(crate) struct Plan {
    fixtures: Vec<Job<()>>,
    runners: Vec<Job<Runner>>,
    audits: Vec<Job<()>>,
}

/// A program with a thread of its own, as on a real machine: its slow call delays nobody else's.
struct Runner {
    program: Box<dyn Program>,
    mix: Mix,
    pace: Pace,
}

impl Plan {
    /// Makes something that several clients share, before any program in any part starts.
    pub(crate) fn fixture(&mut self, make: impl FnOnce() -> Result<()> + Send + 'static) {
        self.fixtures.push(Box::new(make));
    }

    pub(crate) fn program<P: Program + 'static>(
        &mut self,
        mix: Mix,
        pace: Pace,
        start: impl FnOnce() -> Result<P> + Send + 'static,
    ) {
        self.runners.push(Box::new(move || Ok(Runner { program: Box::new(start()?), mix, pace })));
    }

    /// Checks something that several clients share, after every program in every part has stopped.
    pub(crate) fn audit(&mut self, check: impl FnOnce() -> Result<()> + Send + 'static) {
        self.audits.push(Box::new(check));
    }
}

/// Returns the total in part 0, and a part's own share in the others.
pub(crate) fn run(args: &Args, site: &Site, plan: Plan) -> Result<Tally> {
    machine::allow_many_open_files();
    let parts = Parts::join(args, site)?;
    let outcome = run_stages(args, &parts, plan);
    if let Err(error) = &outcome {
        parts.give_up(error);
    }

    // After a failure the other parts may still be at work, and have yet to read why it failed.
    let last_to_leave = site.part.index == 0 && (outcome.is_ok() || site.part.count == 1);
    let cleaned = if last_to_leave && !args.keep { clean_up(site.roots(), args.patience()) } else { Ok(()) };
    outcome.and_then(|tally| cleaned.context("cleaning up").map(|()| tally)).context("the run has no score")
}

fn run_stages(args: &Args, parts: &Parts, plan: Plan) -> Result<Tally> {
    let Plan { fixtures, runners, mut audits } = plan;
    eprintln!("setting up {} programs", runners.len());
    Crew::start(fixtures)?.finish(args.patience()).context("making the shared files")?;
    parts.meet("made")?;
    let runners = Crew::start(runners)?.finish(args.patience()).context("starting the programs")?;
    parts.meet("started")?;

    let (programs, tally) = load::apply(args, runners).context("under load")?;
    parts.meet("stopped")?;

    eprintln!("checking what is left on the volume");
    audits.extend(programs.into_iter().map(|program| Box::new(move || program.audit()) as Job<()>));
    Crew::start(audits)?.finish(args.patience()).context("after the load")?;
    parts.add_up(tally)
}

/// Removes the run's directory, with the subtrees two levels down shared out among the mounts.
fn clean_up(roots: &[PathBuf], patience: Duration) -> Result<()> {
    let root = roots[0].clone();
    let subtrees = crew::within(patience, move || {
        let mut subtrees = Vec::new();
        for area in fs::read_dir(&root)? {
            for entry in fs::read_dir(area?.path())? {
                let entry = entry?;
                if entry.file_type()?.is_dir() {
                    subtrees.push(entry.path().strip_prefix(&root)?.to_owned());
                }
            }
        }
        Ok(subtrees)
    })?;
    let removal = |path: PathBuf| Box::new(move || Ok(fs::remove_dir_all(path)?)) as Job<()>;
    let removals = subtrees.iter().zip(roots.iter().cycle()).map(|(path, root)| removal(root.join(path)));
    Crew::start(removals.collect())?.finish(patience)?;
    crew::within(patience, removal(roots[0].clone()))
}
