//! Checking and mending a volume's whole tree, in memory that does not grow with the volume.
//!
//! Each name is stored twice, as an entry and as a [pointer](crate::pointer), so it can be judged by itself.
//! There are four passes:
//!
//! 1. A [sweep](sweep) reads every inode's state and every directory, and notes in a [sieve](sieve) which
//!    inodes may disagree with their entries. It takes no file's lock.
//! 2. Each [entry](entries) of those inodes is compared with its pointer. If a directory has had two names, the
//!    [orphans](orphans) beneath it are given one.
//! 3. Each of their [pointers](pointers) is compared with its entry.
//! 4. Each directory's parents are followed upwards, to find [loops](loops).
//!
//! The volume may be in use. A judgement reads one side before and after the other, and a stamp never comes
//! back, so no rename under way passes for a fault. Each step of a mend is one transaction that checks what it
//! rests on, so a mend may be cut short, or run beside another.

mod contents;
mod entries;
mod inventory;
mod loops;
mod orphans;
mod pointers;
mod report;
mod sieve;
mod snapshot;
mod sweep;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use sixfold_protocol::{InodeId, READ_QUORUM, SET_SIZE, SetId};

pub use self::contents::{UNREADABLE_IN_SNAPSHOT_MAX, Unreadable, Unreadables, check_contents};
pub use self::report::{Event, Fault, Problem, Report, Totals, path_of};
use self::sieve::Sieve;
pub use self::snapshot::check_snapshot;
use crate::item::DirEntry;
use crate::ops::{NoteFilledIn, Repoint};
use crate::transaction::{self, Transaction};
use crate::{Client, Conflict, Error, LogError, Result};

/// How many directories are worked on at once, and how many names in each.
const AT_ONCE: usize = 16;
/// The same for filling in, which must leave the servers to the volume's users.
const AT_ONCE_IN_BACKGROUND: usize = 4;

/// Hears how the work goes.
pub type Listener<'a> = &'a (dyn Fn(Event) + Sync);

/// Finds the volume's problems, and changes nothing. It needs every server.
pub async fn check(client: &Client, listener: Listener<'_>) -> Result<Report> {
    Walk::run_on(SET_SIZE, client, Goal::Check, listener).await
}

/// Like [`check`], but any four servers of each set will do.
pub async fn check_readable(client: &Client, listener: Listener<'_>) -> Result<Report> {
    Walk::run(client, Goal::Check, listener).await
}

/// Mends the tree after the sets in `gone_back` have gone back in time, and logs each step.
///
/// It fails if a set cannot be read or written, and must then be called again. What it cannot mend for any
/// other reason, such as a ruined inode, is in the report. So is each name in another set that leads nowhere: the
/// folders that have its inode may yet come back.
pub async fn mend(client: &Client, gone_back: &[SetId]) -> Result<Report> {
    mend_logging(client, Goal::Mend { gone_back, is_whole: true, is_asked_for: false }).await
}

/// Like [`mend`], but only for uncounted names, and those whose directories and inodes are on different sets.
pub async fn mend_across_sets(client: &Client, gone_back: &[SetId]) -> Result<Report> {
    mend_logging(client, Goal::Mend { gone_back, is_whole: false, is_asked_for: false }).await
}

async fn mend_logging(client: &Client, goal: Goal<'_>) -> Result<Report> {
    let log = |event: Event| match event {
        Event::Mended { .. } => tracing::info!("{event}"),
        Event::Progress { .. } => tracing::debug!("{event}"),
    };
    let report = mend_up_to_twice(client, goal, &log).await?;
    for Problem { kind, inode, detail } in &report.problems {
        tracing::warn!(%kind, "inode {inode} {detail}");
    }
    Ok(report)
}

/// Like [`mend`], but for an operator. It drops every name that leads nowhere, and tells `listener` of each step.
pub async fn mend_telling(client: &Client, gone_back: &[SetId], listener: Listener<'_>) -> Result<Report> {
    mend_up_to_twice(client, Goal::Mend { gone_back, is_whole: true, is_asked_for: true }, listener).await
}

async fn mend_up_to_twice(client: &Client, goal: Goal<'_>, listener: Listener<'_>) -> Result<Report> {
    let first = Walk::run(client, goal, listener).await?;
    if first.has_only_dangling_names() {
        return Ok(first);
    }
    // An inode whose servers were still catching up may have passed for ruined.
    let second = Walk::run(client, goal, listener).await?;
    Ok(Report { mended: first.mended + second.mended, ..second })
}

/// Gives a pointer to each name from before disk format 10. If it meets no problem, it notes on every set that
/// this is done. A name that leads nowhere needs no pointer.
pub async fn fill_in(client: &Client) -> Result<Report> {
    let mut report = Walk::run(client, Goal::FillIn, &|event| tracing::debug!("{event}")).await?;
    // The older program may have missed a restore.
    if report.problems.iter().any(|problem| !problem.kind.may_pass()) {
        report = mend(client, &[]).await?;
    }
    if report.has_only_dangling_names() {
        for set in sets(client) {
            client.apply(InodeId::counter(set), NoteFilledIn).await?;
        }
    }
    Ok(report)
}

#[derive(Clone, Copy, PartialEq)]
enum Goal<'a> {
    Check,
    FillIn,
    Mend { gone_back: &'a [SetId], is_whole: bool, is_asked_for: bool },
}

/// One run of the passes.
struct Walk<'a> {
    client: &'a Client,
    goal: Goal<'a>,
    /// How many servers of a set must answer.
    servers_min: usize,
    listener: Listener<'a>,
    sieve: Mutex<Sieve>,
    report: Mutex<Report>,
    inherited: Mutex<entries::Inherited>,
    twice_named: Mutex<orphans::TwiceNamed>,
}

impl<'a> Walk<'a> {
    fn new(servers_min: usize, client: &'a Client, goal: Goal<'a>, listener: Listener<'a>) -> Self {
        let (sieve, report, inherited, twice_named) = Default::default();
        Self { client, goal, servers_min, listener, sieve, report, inherited, twice_named }
    }

    /// Four servers will do, since five have whatever is committed.
    async fn run(client: &'a Client, goal: Goal<'a>, listener: Listener<'a>) -> Result<Report> {
        Self::run_on(READ_QUORUM, client, goal, listener).await
    }

    async fn run_on(
        servers_min: usize,
        client: &'a Client,
        goal: Goal<'a>,
        listener: Listener<'a>,
    ) -> Result<Report> {
        let walk = Self::new(servers_min, client, goal, listener);
        walk.sweep().await?;
        let has_suspects = walk.sieve.lock().has_suspects();
        if has_suspects {
            walk.judge_entries().await?;
        }
        if goal != Goal::FillIn {
            if has_suspects {
                walk.judge_pointers().await?;
            }
            walk.find_loops().await?;
        }
        Ok(walk.report.into_inner())
    }

    /// Whether the walk is only for names that join two of the volume's sets, and this is none.
    fn skips_name(&self, dir: InodeId, inode: InodeId) -> bool {
        matches!(self.goal, Goal::Mend { is_whole: false, .. })
            && (dir.set() == inode.set() || !self.has_set(dir.set()))
    }

    fn is_suspect(&self, inode: InodeId) -> bool {
        self.sieve.lock().suspects(inode)
    }

    /// Runs some of the `tasks` at a time, until one fails.
    async fn together(&self, tasks: Vec<impl Future<Output = Result<()>>>) -> Result<()> {
        let at_once = if self.goal == Goal::FillIn { AT_ONCE_IN_BACKGROUND } else { AT_ONCE };
        // A transaction that was dropped half way would count as under way for ever.
        let mut failure = None;
        let mut running = stream::iter(tasks).buffer_unordered(at_once);
        while let Some(outcome) = running.next().await {
            if let Err(error) = outcome {
                failure.get_or_insert(error);
                *running.get_mut() = stream::iter(Vec::new());
            }
        }
        failure.map_or(Ok(()), Err)
    }

    fn note_problem(&self, kind: Fault, inode: InodeId, detail: String) {
        self.report.lock().add(Problem { kind, inode, detail });
    }

    fn note_mended(&self, inode: InodeId, deed: String) {
        self.report.lock().mended += 1;
        (self.listener)(Event::Mended { inode, deed });
    }

    /// Passes over an inode that cannot be dealt with, unless that is due to an outage.
    fn pass_over(&self, inode: InodeId, what: &str, outcome: Result<()>) -> Result<()> {
        if let Err(Error::Log(LogError::Full(set))) = outcome {
            self.report.lock().full_set = Some(set);
        }
        match outcome {
            Err(error) if self.goal != Goal::Check && self.is_outage(&error) => return Err(error),
            Err(error) => self.note_problem(Fault::Unreadable, inode, format!("{what}: {error}")),
            Ok(()) => {}
        }
        Ok(())
    }

    fn is_outage(&self, error: &Error) -> bool {
        match error {
            Error::Log(LogError::Full(_)) => false,
            Error::Log(LogError::ReadOnly { set, .. } | LogError::Unreachable { set, .. }) => {
                self.has_set(*set)
            }
            error => matches!(error, Error::Log(_)) && !error.is_ruin(),
        }
    }

    fn has_set(&self, set: SetId) -> bool {
        usize::from(set.0) < self.client.sets()
    }

    /// Sets a pointer, and in the same step changes its entry from `from` to `to`.
    async fn repoint(&self, repoint: Repoint, from: Option<DirEntry>, to: DirEntry) -> Result<bool> {
        let change = Transaction::new(&(repoint.to.dir, repoint.to.name.clone()), from, Some(to));
        self.try_once(Transaction { arrival: Some(repoint.into()), ..change }).await
    }

    /// Makes a change, and returns `false` if what it rests on is no longer so.
    async fn try_once(&self, change: Transaction) -> Result<bool> {
        let plan = |_| std::future::ready(Ok(change.clone()));
        match transaction::run(
            &self.client.acting_as(crate::identity::Identity::PAST_SEALS),
            change.target.0,
            &[],
            plan,
        )
        .await
        {
            Err(Error::Conflict(Conflict::Outdated) | Error::NotFound | Error::StaleName(_)) => Ok(false),
            outcome => outcome.map(|()| true),
        }
    }
}

/// The volume's sets, including those that the client hears of meanwhile.
fn sets(client: &Client) -> impl Iterator<Item = SetId> + Send + use<'_> {
    (0..).take_while(|&set| usize::from(set) < client.sets()).map(SetId)
}
