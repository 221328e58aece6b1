//! `sixfold fsck`: [checks](tree::check) the tree against what the servers store. If asked, it first mends it.
//!
//! The servers need a few seconds to clean up after a dead client. So the check is made again and again, until
//! the problems have gone or cannot be expected to.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{fmt, thread};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use sixfold_fs::snapshots::Reader;
use sixfold_fs::tree::{self, Event, Fault, Problem, Totals};

use crate::advice::command;
use crate::process::{Progress, report};
use crate::survey::Survey;
use crate::words::size;

const CHECK_EVERY: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    inquiry: crate::access::Inquiry,
    /// How long to wait for the servers to collect garbage, before it counts as a problem.
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    wait: u32,
    /// Make the directories and the inodes' own lists of names agree, and put what has no way to the top in
    /// /lost+found. No file is deleted, and the volume may be in use.
    // Gains a sound tree after a faulty writer. Off because a check should change nothing unasked, and the servers
    // mend a set that has gone back. Turn it on if a check says so. See journal/decisions/mending.md.
    #[arg(long, alias = "raise-link-counts")]
    repair: bool,
    /// Check the tree of this snapshot instead.
    #[arg(long, value_name = "NAME", conflicts_with = "repair")]
    snapshot: Option<String>,
}

#[derive(Serialize)]
struct Report {
    clean: bool,
    #[serde(flatten)]
    totals: Totals,
    problems: Vec<Located>,
    /// Those that are too many to list.
    more_problems: u64,
}

#[derive(Serialize)]
struct Located {
    #[serde(flatten)]
    problem: Problem,
    /// One of its inode's names, if any leads to it from the top.
    path: Option<String>,
    #[serde(skip)]
    is_in_snapshot: bool,
}

struct Checker {
    survey: Survey,
    progress: Arc<Mutex<Progress>>,
}

pub(crate) fn run(args: &Args) -> Result<()> {
    let survey = Survey::start(&args.inquiry.access.as_admin()?)?;
    let is_disputed = survey.health().iter().flatten().any(|health| health.dispute.is_some());
    ensure!(!is_disputed, "a change is disputed, so its set has stopped; see {}", command("status"));
    let checker = Checker { survey, progress: Arc::new(Mutex::new(Progress::start())) };
    if args.repair {
        checker.mend()?;
    }
    let found = match args.snapshot.clone() {
        None => checker.lasting_problems(Duration::from_secs(args.wait.into()))?,
        Some(name) => checker.survey.run(async move |client| {
            let era = crate::snapshot::find(&client, &name).await?;
            anyhow::Ok(tree::check_snapshot(&Reader::new(&client), era).await?)
        })?,
    };
    let is_in_snapshot = args.snapshot.is_some();
    let (clean, totals, more_problems) = (found.problems.is_empty(), found.totals, found.more_problems);
    let problems = checker.survey.run(async move |client| {
        let mut located = Vec::new();
        for problem in BTreeSet::from_iter(found.problems) {
            let path = if is_in_snapshot { None } else { tree::path_of(&client, problem.inode).await };
            located.push(Located { path, problem, is_in_snapshot });
        }
        located
    });
    report(&Report { clean, totals, problems, more_problems }, args.inquiry.json)?;
    ensure!(clean, "the volume is not clean");
    Ok(())
}

impl Checker {
    fn listener(&self) -> impl Fn(Event) + Send + Sync + use<> {
        let progress = self.progress.clone();
        move |event| match event {
            Event::Mended { .. } => eprintln!("sixfold: {event}"),
            Event::Progress { .. } => tell(&progress, || event.to_string()),
        }
    }

    fn mend(&self) -> Result<()> {
        let listener = self.listener();
        let left = self.survey.run(async move |client| tree::mend_telling(&client, &[], &listener).await);
        for Problem { inode, detail, .. } in
            left.context("the repair is not complete; run it again")?.problems
        {
            eprintln!("sixfold: warning: inode {inode} {detail}");
        }
        Ok(())
    }

    fn check(&self) -> Result<tree::Report> {
        let listener = self.listener();
        let found = self.survey.run(async move |client| tree::check(&client, &listener).await);
        found.with_context(|| format!("a check needs every server (see {})", command("status")))
    }

    /// While the volume changes, a problem that may pass counts only if every check shows it.
    fn lasting_problems(&self, wait: Duration) -> Result<tree::Report> {
        let (mut found, mut has_looked_again) = (self.check()?, false);
        let deadline = Instant::now() + wait;
        while found.problems.iter().any(|problem| problem.kind.may_pass()) {
            tell(&self.progress, || {
                format!("waiting to see which of {} problems last", found.problems.len())
            });
            thread::sleep(CHECK_EVERY);
            let before = std::mem::replace(&mut found, self.check()?);
            let (is_still, suspects) = (before.digest == found.digest, BTreeSet::from_iter(before.problems));
            let counts =
                |problem: &Problem| is_still || !problem.kind.may_pass() || suspects.contains(problem);
            // Garbage that the servers have collected meanwhile may have hidden another problem.
            let has_all_passed = !found.problems.iter().any(|it| it.kind.may_pass() && counts(it));
            if has_all_passed && !std::mem::replace(&mut has_looked_again, true) {
                continue;
            }
            found.problems.retain(counts);
            if Instant::now() >= deadline {
                break;
            }
        }
        Ok(found)
    }
}

fn tell(progress: &Mutex<Progress>, news: impl FnOnce() -> String) {
    progress.lock().expect("nothing panics under this lock").tell(news);
}

impl fmt::Display for Located {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Problem { inode, kind, detail } = &self.problem;
        let path = self.path.as_ref().map_or(String::new(), |path| format!(" ({path})"));
        let can_be_mended = match kind {
            _ if self.is_in_snapshot => false,
            Fault::WrongEntryCount => false,
            Fault::WrongLinkCount => !inode.is_directory(),
            kind => !kind.may_pass(),
        };
        let advice =
            if can_be_mended { format!("; run {}", command("fsck --repair")) } else { String::new() };
        write!(f, "{kind}: inode {inode}{path} {detail}{advice}")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.problems.iter().try_for_each(|problem| writeln!(f, "{problem}"))?;
        let Totals { directories, files, bytes, open_without_name, changing, unlisted_names } = self.totals;
        write!(f, "Directories: {directories}. Files: {files}, of {}.", size(bytes))?;
        for (what, count) in [
            ("Deleted but still open", open_without_name),
            ("Changing, and so not fully checked", changing),
            ("Names that the servers have yet to upgrade", unlisted_names),
        ] {
            if count > 0 {
                write!(f, " {what}: {count}.")?;
            }
        }
        match self.clean {
            true => write!(f, " Clean."),
            false => write!(f, " Problems: {}.", self.problems.len() as u64 + self.more_problems),
        }
    }
}
