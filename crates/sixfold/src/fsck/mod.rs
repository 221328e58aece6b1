//! `sixfold fsck`: compares the tree with what the servers store. If asked, it first [mends](repair) the names.
//!
//! A `census` is not a snapshot, and the servers need a few seconds to clean up after a dead client. So the
//! census is taken again and again, until the problems have gone or cannot be expected to.

mod census;
mod problems;
mod repair;

use std::collections::BTreeSet;
use std::fmt;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde::Serialize;
use sixfold_fs::ops::TallyStep;
use sixfold_protocol::SetId;

use self::census::{Census, Totals};
use self::problems::Problem;
use crate::process::{Progress, report};
use crate::survey::Survey;
use crate::words::size;

const CENSUS_EVERY: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    inquiry: crate::access::Inquiry,
    /// How long to wait for the servers to collect garbage, before it counts as a problem.
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    wait: u32,
    /// Mend what a salvage or the restore of one set leaves: raise link counts that are too low, leave each directory one
    /// name, and put what has no name in /lost+found. Nothing is deleted.
    // Gains that no file is lost with a stale name; nothing was measured. Off because a check should change nothing
    // unasked. Turn it on after a restore, before anybody mounts the volume. See journal/bugs/restores/restored-name-deletes-a-file.md.
    #[arg(long, alias = "raise-link-counts")]
    repair: bool,
}

#[derive(Serialize)]
struct Report {
    clean: bool,
    #[serde(flatten)]
    totals: Totals,
    problems: Vec<Problem>,
}

pub(crate) fn run(args: &Args) -> Result<()> {
    let survey = Survey::start(&args.inquiry.access.as_admin()?)?;
    let (mut census, mut progress) = (Census::default(), Progress::start());
    census.refresh(&survey, &mut progress)?;
    let wait = Duration::from_secs(args.wait.into());
    if args.repair {
        let gone_back = Vec::from_iter(disagreements(&survey, false).iter().map(Problem::set));
        repair::run(&mut census, &survey, &mut progress, wait, &gone_back)?;
    }
    let deadline = Instant::now() + wait;
    let mut problems = lasting_problems(&mut census, &survey, &mut progress, deadline)?;
    if problems.is_empty() && !census.is_still() {
        // Garbage that the servers have collected meanwhile may have hidden another problem, so look once more.
        thread::sleep(CENSUS_EVERY);
        census.refresh(&survey, &mut progress)?;
        problems = lasting_problems(&mut census, &survey, &mut progress, deadline)?;
    }
    // A repair lets the mounts go on even if problems are left, since it can take a removal to solve one.
    problems.extend(disagreements(&survey, args.repair));
    let clean = problems.is_empty();
    report(&Report { clean, totals: census.totals(), problems }, args.inquiry.json)?;
    ensure!(clean, "the volume is not clean");
    Ok(())
}

/// Finds the sets that have gone back without their peers. If the tree `is_mended`, their tallies go on instead.
fn disagreements(survey: &Survey, is_mended: bool) -> Vec<Problem> {
    let sets = Vec::from_iter(survey.sets().filter(|&set| survey.is_open(set)));
    let compare = |pair: [SetId; 2], step| {
        let behind = survey.run(async move |client| client.compare_tallies(pair, step).await);
        let warn = |error: &_| {
            eprintln!("sixfold: warning: cannot compare sets {} and {}: {error}", pair[0], pair[1])
        };
        behind.inspect_err(warn)
    };
    let mut problems = Vec::new();
    for pair in sets.iter().flat_map(|&other| (0..other.0).map(move |one| [SetId(one), other])) {
        let Ok(Some(behind)) = compare(pair, TallyStep::Look) else { continue };
        let ahead = if behind == pair[0] { pair[1] } else { pair[0] };
        match is_mended && compare(pair, TallyStep::Resume) == Ok(None) {
            true => eprintln!("sixfold: set {behind} had gone back, and now goes on with set {ahead}"),
            false => problems.push(Problem::of_set_that_went_back(behind, ahead)),
        }
    }
    problems
}

/// Returns the problems that persist. While the volume changes, a problem counts only if every census shows it.
fn lasting_problems(
    census: &mut Census,
    survey: &Survey,
    progress: &mut Progress,
    deadline: Instant,
) -> Result<Vec<Problem>> {
    let mut suspects = problems::find(census);
    while !suspects.is_empty() {
        progress.tell(|| format!("waiting to see which of {} problems last", suspects.len()));
        thread::sleep(CENSUS_EVERY);
        census.refresh(survey, progress)?;
        let before: BTreeSet<_> = suspects.iter().map(Problem::identity).collect();
        suspects = problems::find(census);
        let is_still = census.is_still();
        suspects.retain(|problem| {
            is_still || before.contains(&problem.identity()) && !problem.is_blurred(census)
        });
        let is_final = is_still && suspects.iter().all(|problem| !problem.may_pass());
        if is_final || Instant::now() >= deadline {
            break;
        }
    }
    Ok(suspects)
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.problems.iter().try_for_each(|problem| writeln!(f, "{problem}"))?;
        let Totals { directories, files, bytes, open_without_name, changing } = self.totals;
        write!(f, "Directories: {directories}. Files: {files}, of {}.", size(bytes))?;
        if open_without_name > 0 {
            write!(f, " Deleted but still open: {open_without_name}.")?;
        }
        if changing > 0 {
            write!(f, " Changing, and so not fully checked: {changing}.")?;
        }
        if self.clean { write!(f, " Clean.") } else { write!(f, " Problems: {}.", self.problems.len()) }
    }
}
