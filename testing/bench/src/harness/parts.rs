//! Keeps the parts of a run in step, through notes on the volume under test and nothing else.
//!
//! To meet, every other part leaves a note and waits for part 0's, which comes once it has seen them
//! all. So the parts leave a meeting within about one poll of each other, whatever their clocks say.
//!
//! Notes for part 0 go in a directory that only it watches. The one that everybody watches changes once
//! for each meeting, so a thousand waiting parts ask their caches, and put no load on the volume.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use fs_err as fs;

use super::crew::{self, Crew, Job};
use super::tally::Tally;
use crate::site::Site;
use crate::{Args, Part};

const POLL: Duration = Duration::from_millis(50);
/// A part may be late because it is slow or was started late, so it gets longer than a call does.
const PATIENCE_FACTOR: u32 = 5;
const FAILED: &str = "failed";
const TALLY: &str = "tally";
const TALLY_READERS: usize = 32;

#[derive(Clone)]
pub(super) struct Parts {
    part: Part,
    mounts: usize,
    notices: PathBuf,
    inbox: PathBuf,
    patience: Duration,
}

impl Parts {
    /// Part 0 makes the run's directory. The others wait for it, and check that they run the same command.
    pub(super) fn join(args: &Args, site: &Site) -> Result<Self> {
        let roots = site.roots().to_vec();
        let parts = Self {
            part: args.part,
            mounts: roots.len().min(args.mounts_needed()),
            notices: roots[0].join("notices"),
            inbox: roots[0].join("inbox"),
            patience: args.patience(),
        };
        let command = serde_json::to_string(&(args, args.clients(), args.part.count))?;
        parts.visit(move |parts| {
            if parts.part.index == 0 {
                fs::create_dir(&roots[0])?;
                fs::create_dir(&parts.notices)?;
                fs::create_dir(&parts.inbox)?;
                parts.post(&parts.notices, "command", &command)?;
            }
            let first = parts.wait_until("command", || parts.notice("command"))?;
            ensure!(first == command, "part 0 runs {first}, but this part runs {command}");
            for root in roots {
                fs::metadata(root).context("the mounts must all show one volume")?;
            }
            Ok(parts)
        })
    }

    pub(super) fn meet(&self, stage: &'static str) -> Result<()> {
        if self.part.count == 1 {
            return Ok(());
        }
        self.visit(move |parts| {
            if parts.part.index == 0 {
                parts.wait_for_others(stage)?;
                fs::File::create(parts.notices.join(stage))?;
            } else {
                fs::File::create(parts.inbox.join(note_name(stage, parts.part.index)))?;
            }
            parts.wait_until(stage, || Ok(parts.notices.join(stage).try_exists()?.then_some(())))
        })
    }

    /// Hands this part's tally to part 0, or in part 0 adds the others' to it.
    pub(super) fn add_up(&self, mut tally: Tally) -> Result<Tally> {
        tally.mounts = self.mounts;
        self.visit(move |parts| {
            if parts.part.index == 0 {
                parts.collect_tallies()?.into_iter().for_each(|other| tally.add(other));
            } else {
                let name = note_name(TALLY, parts.part.index);
                parts.post(&parts.inbox, &name, &serde_json::to_string(&tally)?)?;
            }
            Ok(tally)
        })
    }

    /// Tells the other parts not to wait. If the volume is too broken for that, they time out.
    pub(super) fn give_up(&self, error: &anyhow::Error) {
        if self.part.count > 1 {
            let (parts, note) = (self.clone(), format!("part {} failed: {error:#}", self.part.index));
            drop(crew::within(self.patience, move || parts.post(&parts.notices, FAILED, &note)));
        }
    }

    fn visit<T: Send + 'static>(&self, job: impl FnOnce(Self) -> Result<T> + Send + 'static) -> Result<T> {
        let parts = self.clone();
        // A little longer than `wait_until`, whose message says more.
        let patience =
            if self.part.count == 1 { self.patience } else { self.patience * (PATIENCE_FACTOR + 1) };
        crew::within(patience, move || job(parts))
    }

    fn collect_tallies(&self) -> Result<Vec<Tally>> {
        let paths = self.wait_for_others(TALLY)?;
        let reader = |path: PathBuf| -> Job<Tally> {
            Box::new(move || Ok(serde_json::from_str(&fs::read_to_string(path)?)?))
        };
        let mut tallies = Vec::new();
        for batch in paths.chunks(TALLY_READERS) {
            let readers = batch.iter().cloned().map(reader).collect();
            tallies.extend(Crew::start(readers)?.finish(self.patience)?);
        }
        Ok(tallies)
    }

    /// Returns the other parts' notes, once all are there. One listing sees them all.
    fn wait_for_others(&self, stage: &str) -> Result<Vec<PathBuf>> {
        let notes: Vec<_> =
            (1..self.part.count).map(|index| self.inbox.join(note_name(stage, index))).collect();
        let mut missing: BTreeSet<_> = notes.iter().cloned().collect();
        let waited = self.wait_until(stage, || {
            for entry in fs::read_dir(&self.inbox)? {
                missing.remove(&entry?.path());
            }
            Ok(missing.is_empty().then_some(()))
        });
        let first = missing.first().unwrap_or(&self.inbox).display();
        waited.with_context(|| format!("waiting for {} notes, such as {first}", missing.len()))?;
        Ok(notes)
    }

    /// A note appears whole or not at all.
    fn post(&self, directory: &Path, name: &str, text: &str) -> Result<()> {
        let draft = self.inbox.join(note_name("draft", self.part.index));
        fs::write(&draft, text)?;
        Ok(fs::rename(draft, directory.join(name))?)
    }

    fn wait_until<T>(&self, stage: &str, mut look: impl FnMut() -> Result<Option<T>>) -> Result<T> {
        let began = Instant::now();
        while began.elapsed() < self.patience * PATIENCE_FACTOR {
            if let Some(found) = look()? {
                return Ok(found);
            }
            if let Some(failure) = self.notice(FAILED)? {
                bail!(failure);
            }
            thread::sleep(POLL);
        }
        bail!("{} never appeared: are all parts running?", self.notices.join(stage).display())
    }

    fn notice(&self, name: &str) -> Result<Option<String>> {
        match fs::read_to_string(self.notices.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            other => Ok(Some(other?)),
        }
    }
}

fn note_name(stage: &str, part: u32) -> String {
    format!("{stage}-{part}")
}
