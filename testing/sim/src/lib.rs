//! Runs the production client, server and store in a simulated world, and checks the promises.
//!
//! A seed decides everything: the `plan`, the calls of the `workload`, each `fault`, and every delay
//! in the `world`. The `run` takes these through their phases and writes a `history`, which `check`
//! holds against a reference file system. `docs/contributing.md` says how to use it.

mod agenda;
mod call;
mod check;
#[cfg(test)]
mod crowd;
mod dice;
#[cfg(test)]
mod farm;
mod fault;
mod file_lock;
#[cfg(test)]
mod guarded_changes;
#[cfg(test)]
mod harness;
mod history;
pub mod hostile;
#[cfg(test)]
mod impaired_homes;
mod ink;
#[cfg(test)]
mod limits;
#[cfg(test)]
mod outage;
mod plan;
#[cfg(test)]
mod room;
#[cfg(test)]
mod ruined_inodes;
mod run;
pub mod signer;
pub mod stage;
#[cfg(test)]
mod stuck_garbage;
#[cfg(test)]
mod stuck_intents;
mod tally;
mod trace;
#[cfg(test)]
mod uncommitted_unlocks;
mod workload;
mod world;

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::catch_unwind;

use rayon::prelude::*;

pub use tally::Tally;
pub use trace::Detail;

/// If it is an error, it says which promise was broken.
pub type Verdict = Result<(), String>;

/// What came of one seed.
#[derive(Debug, PartialEq)]
pub struct Report {
    /// The first failure, if any.
    pub verdict: Verdict,
    /// Sums up when every message arrived and every call ended.
    pub fingerprint: u64,
    /// The paths that it took.
    pub tally: Tally,
}

impl Report {
    /// Adds the seed's `next` run, unless something has failed already.
    fn followed_by(self, next: impl FnOnce() -> Self) -> Self {
        if self.verdict.is_err() {
            return self;
        }
        let mut next = next();
        self.tally.counts().for_each(|(name, count)| next.tally.add(name, count));
        Self { fingerprint: next.fingerprint ^ self.fingerprint.rotate_left(1), ..next }
    }
}

/// Which of a seed's runs to make.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Runs {
    /// Those that the seed draws.
    #[default]
    Drawn,
    /// Only the two short ones about read leases, which one seed in four draws.
    Leases,
    /// Only one about contended names, which one seed in four draws.
    Names,
    /// Only one in which crowds and lone holders change a few directories amid all the faults, which no seed draws.
    Crowds,
    /// Only the two in which programs wait for file locks, which one seed in eight draws.
    Waits,
    /// Only one in which servers limp, which no seed draws.
    Limps,
    /// Only one in which the volume is upgraded amid faults, which no seed draws.
    Upgrades,
    /// Only one in which two sets live through many healed mishaps in turn, which no seed draws.
    Lives,
    /// Only one in which the servers have drives, which fail too. No seed draws it.
    Drives,
    /// Only one in which snapshots are taken, read and deleted among any plan's faults, which no seed draws.
    Snapshots,
}

/// What came of many seeds.
#[derive(Debug, Default)]
pub struct Summary {
    /// What went wrong, by seed.
    pub failures: BTreeMap<u64, String>,
    /// How often each path was taken.
    pub times: Tally,
    /// In how many runs each path was taken.
    pub runs: Tally,
}

/// Runs one seed. A panic in the code under test is a failure like any other.
pub fn simulate(seed: u64, runs: Runs, detail: Detail) -> Report {
    let run = match runs {
        Runs::Drawn => run::run_seed,
        Runs::Leases => run::run_leases,
        Runs::Names => run::run_names,
        Runs::Crowds => run::run_crowds,
        Runs::Waits => run::run_lock_waits,
        Runs::Limps => run::run_limps,
        Runs::Upgrades => run::run_upgrade,
        Runs::Lives => run::run_long_life,
        Runs::Drives => run::run_drives,
        Runs::Snapshots => run::run_snapshots,
    };
    catch_unwind(|| run(seed, detail)).unwrap_or_else(|panic| {
        let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
        let verdict = Err(format!("panicked: {}", message.unwrap_or_default()));
        Report { verdict, fingerprint: 0, tally: Tally::default() }
    })
}

/// Runs seeds on all cores, and starts no more once `failures_max` have failed.
pub fn simulate_all(seeds: Range<u64>, runs: Runs, failures_max: usize) -> Summary {
    let summary = std::sync::Mutex::new(Summary::default());
    let lock = || summary.lock().expect("nothing panics under the lock");
    seeds.par_bridge().any(|seed| {
        let Report { verdict, tally, .. } = simulate(seed, runs, Detail::Silent);
        let mut summary = lock();
        for (name, count) in tally.counts().chain([("world.runs", 1)]) {
            summary.times.add(name, count);
            summary.runs.add(name, count.min(1));
        }
        summary.failures.extend(verdict.err().map(|failure| (seed, failure)));
        summary.failures.len() >= failures_max
    });
    std::mem::take(&mut lock())
}
