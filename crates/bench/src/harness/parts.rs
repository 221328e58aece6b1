//! Keeps the parts of a run in step, through notes on the volume under test and nothing else.
//!
//! To meet, every other part leaves a note and waits for part 0's, which comes once it has seen them
//! all. So the parts leave a meeting within about one poll of each other, whatever their clocks say.

use std::io::ErrorKind;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use fs_err as fs;

use super::crew;
use super::tally::Tally;
use crate::site::Site;
use crate::{Args, Part};

const POLL: Duration = Duration::from_millis(50);
/// A part may be late because it is slow or was started late, so it gets longer than a call does.
const PATIENCE_FACTOR: u32 = 5;
const FAILED: &str = "failed";

#[derive(Clone)]
pub(super) struct Parts {
    part: Part,
    mounts: usize,
    notes: PathBuf,
    patience: Duration,
}

impl Parts {
    /// Part 0 makes the run's directory. The others wait for it, and check that they run the same command.
    pub(super) fn join(args: &Args, site: &Site) -> Result<Self> {
        let roots = site.roots().to_vec();
        let parts = Self {
            part: args.part,
            mounts: roots.len().min(args.mounts_needed()),
            notes: roots[0].join("parts"),
            patience: args.patience(),
        };
        let command = serde_json::to_string(&(args, args.clients(), args.part.count))?;
        parts.visit(move |parts| {
            if parts.part.index == 0 {
                fs::create_dir(&roots[0])?;
                fs::create_dir(&parts.notes)?;
                parts.post("command", &command)?;
            }
            let first = parts.wait_for("command")?;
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
                parts.collect(stage)?;
            }
            parts.post(&format!("{stage}-{}", parts.part.index), "")?;
            parts.wait_for(&format!("{stage}-0")).map(drop)
        })
    }

    /// Hands this part's tally to part 0, or in part 0 adds the others' to it.
    pub(super) fn add_up(&self, mut tally: Tally) -> Result<Tally> {
        tally.mounts = self.mounts;
        self.visit(move |parts| {
            if parts.part.index == 0 {
                for note in parts.collect("tally")? {
                    tally.add(serde_json::from_str(&note)?);
                }
            } else {
                parts.post(&format!("tally-{}", parts.part.index), &serde_json::to_string(&tally)?)?;
            }
            Ok(tally)
        })
    }

    /// Tells the other parts not to wait. If the volume is too broken for that, they time out.
    pub(super) fn give_up(&self, error: &anyhow::Error) {
        if self.part.count > 1 {
            let (parts, note) = (self.clone(), format!("part {} failed: {error:#}", self.part.index));
            drop(crew::within(self.patience, move || parts.post(FAILED, &note)));
        }
    }

    fn visit<T: Send + 'static>(&self, job: impl FnOnce(Self) -> Result<T> + Send + 'static) -> Result<T> {
        let parts = self.clone();
        // A little longer than `wait_for`, whose message says more.
        let patience =
            if self.part.count == 1 { self.patience } else { self.patience * (PATIENCE_FACTOR + 1) };
        crew::within(patience, move || job(parts))
    }

    fn collect(&self, stage: &str) -> Result<Vec<String>> {
        (1..self.part.count).map(|index| self.wait_for(&format!("{stage}-{index}"))).collect()
    }

    /// A note appears whole or not at all.
    fn post(&self, name: &str, text: &str) -> Result<()> {
        let draft = self.notes.join(format!("draft-{}", self.part.index));
        fs::write(&draft, text)?;
        Ok(fs::rename(draft, self.notes.join(name))?)
    }

    fn wait_for(&self, name: &str) -> Result<String> {
        let began = Instant::now();
        while began.elapsed() < self.patience * PATIENCE_FACTOR {
            if let Some(note) = self.read(name)? {
                return Ok(note);
            }
            if let Some(failure) = self.read(FAILED)? {
                bail!(failure);
            }
            thread::sleep(POLL);
        }
        bail!("{} never appeared: are all parts running?", self.notes.join(name).display())
    }

    fn read(&self, name: &str) -> Result<Option<String>> {
        match fs::read_to_string(self.notes.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            other => Ok(Some(other?)),
        }
    }
}
