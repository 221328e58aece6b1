//! The command line. To compare two versions, run one build's generator against both.

use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use clap::{ValueEnum, value_parser};
use serde::Serialize;

use crate::Kind;
use crate::programs::library::Library;

/// What to run, and where.
#[derive(Clone, Debug, clap::Args, Serialize)]
pub struct Args {
    /// The load to apply.
    pub workload: Workload,
    /// Mounts of one volume, one for each client. If there are too few, clients share them.
    #[arg(value_name = "MOUNT")]
    #[serde(skip)]
    pub mounts: Vec<PathBuf>,
    /// How long to apply the load.
    #[arg(long, default_value_t = 10, value_parser = value_parser!(u64).range(1..=1_000_000))]
    pub seconds: u64,

    /// Apply the load for this long first, checked but not measured, so that caches are warm.
    #[arg(long, default_value_t = 0, value_name = "SECONDS", value_parser = value_parser!(u64).range(..=1_000_000))]
    pub warm_up: u64,
    /// Decides the keys, sizes and arrival times. The data is fresh in every run.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Print the report as JSON.
    #[arg(long)]
    #[serde(skip)]
    pub json: bool,

    /// Writing clients [frames: 8; others: 40].
    #[arg(long, value_parser = value_parser!(u32).range(1..=100_000))]
    pub writers: Option<u32>,
    /// Reading clients [manifest, log, publish: 3; frames: 8].
    #[arg(long, value_parser = value_parser!(u32).range(0..=100_000))]
    pub readers: Option<u32>,
    /// Clients [rename, peak: one for each given mount, or else 40 and 600; farm-floor: 600; smallfiles: 1].
    #[arg(long, value_parser = value_parser!(u32).range(1..=100_000))]
    pub clients: Option<u32>,
    /// Operations a second over all writers or clients, in an open loop [peak: 150 a client; others:
    /// as fast as they can].
    #[arg(long, value_parser = value_parser!(u32).range(1..=100_000_000))]
    pub rate: Option<u32>,
    /// Hot files, over which the writers and readers are spread (manifest, log).
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..=100_000))]
    pub files: u32,
    /// Add a client that tries to keep the first hot file to itself (manifest, log).
    #[arg(long)]
    pub greedy: Option<Greedy>,
    /// The share of writes to a hot file for which it is opened and closed (manifest, log, peak).
    #[arg(long, value_name = "PERCENT", default_value_t = 25, value_parser = value_parser!(u32).range(0..=100))]
    pub reopening: u32,
    /// Writers open the hot file only to write, and not to read too (manifest, log).
    #[arg(long)]
    pub write_only: bool,
    /// Where each new version is written before it is renamed (publish).
    #[arg(long, default_value = "apart")]
    pub drafts: Drafts,
    /// Files in the library (peak).
    #[arg(long, value_name = "FILES", default_value_t = 65_536)]
    #[arg(value_parser = value_parser!(u32).range(Library::FILES_MIN as i64..))]
    pub library: u32,
    /// Leave out all other kinds of operation, to see what these cost. The rate of these stays the same.
    #[arg(long, value_name = "KIND", value_delimiter = ',', hide_possible_values = true)]
    pub only: Vec<Kind>,
    /// Do only this stage. Restart the file system between the two, so that the load meets cold caches.
    #[arg(long, requires = "run_name")]
    pub stage: Option<Stage>,

    /// Run part I of N, counted from 0. Start the same command on N machines; part 0 prints the total.
    #[arg(long, value_name = "I/N", default_value = "0/1")]
    #[serde(skip)]
    pub part: Part,
    /// Where part 0 listens for the other machines of the run.
    #[arg(long, value_name = "HOST:PORT")]
    #[serde(skip)]
    pub meet: Option<String>,
    /// The servers' machines, if they join the run to say what it costs them. In farm-floor, its servers listen here.
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', requires = "meet")]
    pub servers: Vec<String>,
    /// Run no clients, since this machine is that one of --servers, counted from 0.
    #[arg(long, value_name = "I", requires = "servers", conflicts_with = "part")]
    #[serde(skip)]
    pub server: Option<usize>,
    /// A name, not yet in use, for the run's directory on the volume. All its parts and stages need the same.
    #[arg(long)]
    pub run_name: Option<String>,
    /// Leave the run's directory on the volume.
    #[arg(long)]
    #[serde(skip)]
    pub keep: bool,
    /// Fail the run when calls have hung for this long.
    #[arg(long, value_name = "SECONDS", default_value_t = 60, value_parser = value_parser!(u64).range(1..=100_000))]
    pub patience: u64,
    /// Accept a read that shows part of a write still under way, as local file systems give.
    // Gains runs on file systems whose reads are not atomic: on tmpfs, `manifest` and `log` failed within 3 s without
    // it. It has no measured effect on speed. Off because Sixfold promises whole writes. Turn it on only for another
    // file system. See journal/experiments/load-generator.md.
    #[arg(long)]
    pub allow_torn_reads: bool,
}

/// A kind of load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Workload {
    /// One client, on files that nobody else touches.
    Lone,
    /// Many clients overwrite rows of one file, while a few read it.
    Manifest,
    /// Many clients append lines to one file, while a few follow it.
    Log,
    /// Many clients append lines to a log that is renamed away each second.
    Rotation,
    /// Many clients rewrite one small file in turn, under flock.
    Flock,
    /// The same, under a lock file.
    LockFile,
    /// Many clients move files between busy directories.
    Rename,
    /// Many clients replace one name by rename, while a few read it.
    Publish,
    /// Some clients write large files, and others read them.
    Frames,
    /// The whole studio at once, in an open loop with bursts.
    Peak,
    /// One client stats a file six names deep, and a missing name beside it.
    Paths,
    /// Unpack, list and remove a tree of small files.
    Smallfiles,
    /// One desk's day, at least once through: a tree of 2,400 files, and a file of 256 MiB in calls of several sizes.
    Everyday,
    /// The physical limit: the same durable write, with only sockets and fdatasync. MOUNT is a
    /// directory on the local disk to measure [default: /var/tmp].
    Floor,
    /// The physical limit for peak: its arrivals, with only sockets and fdatasync. MOUNT is as for floor.
    FarmFloor,
}

/// Where a file is written before it replaces a published name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Drafts {
    /// In one other directory.
    Apart,
    /// In the name's own directory.
    Beside,
}

/// One half of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Stage {
    /// Make the files, and leave them. Give --clients, since a few mounts will do.
    SetUp,
    /// Apply the load to the files that set-up made with the same options.
    Load,
}

/// How a greedy client behaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Greedy {
    /// 64 threads make small writes as fast as they can.
    Threads,
    /// One thread makes large writes as fast as it can.
    Stream,
}

/// One machine's share of a run. Clients are dealt to the parts in turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    pub(crate) index: u32,
    pub(crate) count: u32,
}

impl Args {
    /// How many mounts this machine needs so that each of its clients has its own.
    pub fn mounts_needed(&self) -> usize {
        match self.workload {
            Workload::Floor | Workload::FarmFloor => 0,
            _ if self.server.is_some() => 0,
            // The second one makes the path.
            Workload::Paths => 2,
            // The last one only reads what the one before it has written.
            Workload::Everyday => self.part.share(0..self.clients()).count() + 1,
            _ => self.part.share(0..self.clients()).count(),
        }
    }

    /// Whether this machine makes the run's directory, and reports the total.
    pub(crate) fn leads(&self) -> bool {
        self.part.index == 0 && self.server.is_none()
    }

    /// Clients over all parts.
    pub(crate) fn clients(&self) -> u32 {
        let given = (self.mounts.len() as u32).checked_mul(self.part.count).filter(|&given| given > 0);
        match self.workload {
            Workload::Lone | Workload::Paths => self.part.count,
            Workload::Manifest | Workload::Log => {
                self.writers() + self.readers() + u32::from(self.greedy.is_some())
            }
            Workload::Frames | Workload::Publish => self.writers() + self.readers(),
            Workload::Rename => self.clients.or(given).unwrap_or(40),
            Workload::Peak => self.clients.or(given).unwrap_or(600),
            Workload::FarmFloor => self.clients.unwrap_or(600),
            Workload::Smallfiles | Workload::Everyday => self.clients.unwrap_or(1),
            Workload::Floor | Workload::Rotation | Workload::Flock | Workload::LockFile => self.writers(),
        }
    }

    pub(crate) fn writers(&self) -> u32 {
        self.writers.unwrap_or(if self.workload == Workload::Frames { 8 } else { 40 })
    }

    pub(crate) fn readers(&self) -> u32 {
        self.readers.unwrap_or(if self.workload == Workload::Frames { 8 } else { 3 })
    }

    pub(crate) fn patience(&self) -> Duration {
        Duration::from_secs(self.patience)
    }
}

impl Part {
    pub(crate) fn has(self, client: u32) -> bool {
        client % self.count == self.index
    }

    /// Those of `clients` that run in this part.
    pub(crate) fn share(self, clients: std::ops::Range<u32>) -> impl Iterator<Item = u32> + Clone {
        clients.filter(move |&client| self.has(client))
    }
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.split_once('/')
            .and_then(|(index, count)| Some(Self { index: index.parse().ok()?, count: count.parse().ok()? }))
            .filter(|part| part.index < part.count)
            .ok_or("expected I/N with I below N, such as 0/4")
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use clap::{Args as _, Command, FromArgMatches};

    use super::*;

    pub(crate) fn parse(line: &str) -> Args {
        let command = Args::augment_args(Command::new("bench")).no_binary_name(true);
        Args::from_arg_matches(&command.get_matches_from(line.split(' '))).unwrap()
    }

    #[test]
    fn a_time_that_would_overflow_the_clock_is_refused() {
        for flag in ["--seconds", "--warm-up", "--patience"] {
            let words = ["bench", "lone", flag, &u64::MAX.to_string()];
            assert!(Args::augment_args(Command::new("bench")).try_get_matches_from(words).is_err(), "{flag}");
        }
    }

    #[test]
    fn each_client_of_this_part_needs_a_mount() {
        for (line, mounts) in [
            ("lone", 1),
            ("manifest", 43),
            ("log --writers 5 --greedy stream", 9),
            ("peak", 600),
            ("peak --clients 10 --part 2/4", 2),
            ("floor", 0),
        ] {
            assert_eq!(parse(line).mounts_needed(), mounts, "{line}");
        }
    }
}
