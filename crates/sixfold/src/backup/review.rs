//! Finding out what a backup lacks: first from its folders, and then by reading all of it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use sixfold_fs::Client;
use sixfold_fs::tree::{self, Event, Fault, Problem};
use sixfold_protocol::admission::Marks;
use sixfold_protocol::id::Era;
use sixfold_protocol::query::Health;
use sixfold_protocol::{FORGETFUL_MAX, InodeId, READ_QUORUM, ServerId, SetId, WRITE_QUORUM};
use sixfold_store::{Identity, Options};

use super::Backup;
use super::align::align;
use super::folder::Folder;
use super::lacks::Lacks;
use super::snapshots::{align_catalog, align_eras, listed_in};
use crate::dev::Cluster;
use crate::process::{Progress, say};
use crate::survey::{POLL_EVERY, Survey};
use crate::words::name_servers;

const START_PATIENCE: Duration = Duration::from_secs(60);
/// All the servers share one machine, so a stall there cuts a walk through the names short.
const TRIES_MAX: usize = 5;

/// What the folders have shown.
#[derive(Default)]
pub(super) struct Review {
    /// Those whose folders count. No other is started, since it has not been aligned.
    pub servers: Vec<ServerId>,
    /// The inodes that may lack their last write.
    cut_short: BTreeSet<InodeId>,
    /// The eras of the snapshots that each set has.
    snapshots: BTreeMap<SetId, BTreeSet<Era>>,
    /// The sets that were copied before another.
    earlier: BTreeSet<SetId>,
    /// Some set is missing, or has too few folders for a change.
    is_short: bool,
    lacks_later_sets: bool,
}

impl Review {
    /// Makes the cluster's folders fit to be served, a set at a time.
    pub(super) fn prepare(backup: &Backup, cluster: &Cluster, options: Options) -> Result<Self> {
        // Six indexes may keep more files open than the usual limit allows.
        sixfold_transport::raise_file_limit();
        let (mut review, mut progress) = (Self::default(), Progress::start());
        let open = |server| {
            let folder = Folder::open(
                &cluster.data_folder(server),
                Identity { volume: backup.volume, server },
                options,
            )?;
            folder.store.superblock().loss.map_or(Ok(folder), |loss| Err(anyhow!("{loss}")))
        };
        let (sets, mut marks) = (|| (0..backup.sets).map(SetId), Vec::new());
        for set in sets() {
            let mut folders = Vec::new();
            for (&server, name) in backup.folders.iter().filter(|(server, _)| server.set() == set) {
                match open(server) {
                    Ok(folder) => folders.push(folder),
                    Err(error) => eprintln!("sixfold: warning: {} does not count: {error:#}", name.display()),
                }
            }
            let count = folders.len();
            ensure!(
                count >= READ_QUORUM,
                "{count} folders of set {set} count, and reading takes {READ_QUORUM}"
            );
            ensure!(
                folders.iter().all(|it| it.store.superblock().salvage_under_way().is_none()),
                "set {set} was copied in the middle of a salvage"
            );
            review.servers.extend(folders.iter().map(|folder| folder.server));
            let (eras, listed) = (align_eras(&mut folders)?, listed_in(&mut folders)?);
            review.cut_short.append(&mut align(&mut folders, &mut progress)?);
            for name in align_catalog(&mut folders, listed, &eras)? {
                say(format_args!(
                    "The snapshot {name} is left out, since fewer than four of these folders have it."
                ));
            }
            review.snapshots.insert(set, eras);
            for ledger in folders.iter().map(|folder| folder.store.ledger()) {
                marks.extend(sets().filter(|other| *other != set).map(|other| (other, ledger.marks(other))));
                review.lacks_later_sets |= ledger.marks(SetId(backup.sets)) != Marks::default();
                review.is_short |= count < WRITE_QUORUM || review.lacks_later_sets;
            }
            folders.into_iter().try_for_each(Folder::close)?;
        }
        for set in sets().filter(|_| backup.sets > 1 && !review.is_short) {
            let marks = Vec::from_iter(marks.iter().filter(|(of, _)| *of == set).map(|(_, marks)| *marks));
            let counted = review.servers.iter().copied().filter(|server| server.set() == set);
            if counted.flat_map(open).filter(|folder| falls_short(folder, &marks)).count() > FORGETFUL_MAX {
                review.earlier.insert(set);
            }
        }
        Ok(review)
    }

    /// Mends the names if the sets disagree about them, and names all that cannot be read. Returns whether all can.
    pub(super) fn finish(self, survey: &Survey) -> Result<bool> {
        let (review, mut tries) = (Arc::new(self), 1);
        loop {
            let shared = review.clone();
            match survey.run(async move |client| shared.go_through_tree(&client).await) {
                Err(error) if tries < TRIES_MAX => {
                    eprintln!("sixfold: warning: beginning again, because {error:#}")
                }
                outcome => return outcome,
            }
            tries += 1;
            await_readable(survey, &review.servers)?;
        }
    }

    async fn go_through_tree(&self, client: &Client) -> Result<bool> {
        let progress = Mutex::new(Progress::start());
        let listener = |event: Event| match event {
            Event::Mended { .. } => say(event),
            Event::Progress { .. } => {
                progress.lock().expect("telling never panics").tell(|| event.to_string())
            }
        };
        let matters = |problem: &&Problem| problem.kind <= Fault::Unreadable;
        let mut report = tree::check_readable(client, &listener).await?;
        // A check passes over what it cannot read, even if a stall was the only reason.
        if report.problems.iter().any(|problem| problem.kind == Fault::Unreadable) {
            report = tree::check_readable(client, &listener).await?;
        }
        if report.problems.iter().any(|problem| matters(&problem)) {
            say(
                "The names disagree, as they do if a set is missing or the folders are from different moments.",
            );
            if !self.is_short {
                report = tree::mend_telling(client, &Vec::from_iter(self.earlier.clone()), &listener).await?;
            }
        }
        // A mend may have given these their names.
        let unreadable = tree::check_contents(client, &self.snapshots, &listener).await?;
        let Self { cut_short, snapshots, lacks_later_sets, .. } = self;
        let lacks = Lacks { unreadable, cut_short, snapshots, lacks_later_sets: *lacks_later_sets };
        let mut count = lacks.tell(client).await?;
        for Problem { inode, detail, .. } in
            BTreeSet::from_iter(report.problems.iter().filter(matters).cloned())
        {
            tell(client, inode, &detail).await;
            count += 1;
        }
        if report.more_problems > 0 && report.problems.iter().all(|problem| matters(&problem)) {
            say(format_args!("Up to {} more are not listed.", report.more_problems));
        }
        say(match count {
            0 if report.mended > 0 => "After those changes, the folders have every file that has a name.",
            0 => "The folders have every file that the backup names.",
            _ => {
                "The backup is not whole: see the lines above. Another choice of its folders or drives may help."
            }
        });
        Ok(count == 0)
    }
}

/// Returns once the mount could read from every set.
pub(super) fn await_readable(survey: &Survey, servers: &[ServerId]) -> Result<()> {
    let began = Instant::now();
    loop {
        let heard = servers.iter().zip(survey.health_of(servers));
        let late = Vec::from_iter(
            heard.filter(|(_, it)| !it.as_ref().is_ok_and(Health::counts_for_reads)).map(|it| *it.0),
        );
        if late.is_empty() {
            return Ok(());
        }
        ensure!(began.elapsed() < START_PATIENCE, "nothing can be read from {}", name_servers(late));
        thread::sleep(POLL_EVERY);
    }
}

/// Whether another set has heard of more from this folder's server than the folder has.
fn falls_short(Folder { server, store }: &Folder, marks: &[Marks]) -> bool {
    let timeline = store.superblock().timelines.begun;
    marks.iter().any(|marks| {
        let word = marks.words[server.slot()].filter(|_| marks.timeline == timeline).map(|word| word.synced);
        let reached = |boot| store.end_of_run(boot).ok().flatten().map(|end| end.batches);
        marks.timeline > timeline || word.is_some_and(|word| reached(word.boot) < Some(word.batches))
    })
}

async fn tell(client: &Client, inode: InodeId, words: &str) {
    match tree::path_of(client, inode).await {
        Some(path) => say(format_args!("{path} (inode {inode}) {words}")),
        None => say(format_args!("inode {inode} {words}")),
    }
}
