//! Random system calls on several real mounts, checked against a model. `docs/contributing.md` says how to run it by hand.
//!
//! A seed draws a round of trials (`plan`). In each trial (`trial`), a few processes (`worker`) race on a few names
//! and record every call (`call`). The history must have an explanation (`search`) in the reference file system
//! (`model`), or else the test prints the calls that show it has none (`witness`). Some rounds are
//! drawn to put read leases at stake (`leases`).

#[allow(dead_code, reason = "the cluster tests use the rest")]
#[path = "../cluster/asynchronous_io.rs"]
mod asynchronous_io;
mod call;
mod examples;
mod leases;
mod model;
mod plan;
mod search;
#[allow(dead_code, reason = "the cluster tests use the rest")]
#[path = "../cluster/support.rs"]
mod support;
mod trial;
mod witness;
mod worker;

use std::path::{Path, PathBuf};
use std::time::Instant;
use std::{env, fs};

use crate::call::{Call, Outcome, Record, Rings};
use crate::plan::{MOUNTS, Round};
use crate::support::Cluster;
use crate::trial::{Subject, Verdict};

/// Set in the environment of a worker process.
const WORKER: &str = "HISTORIES_WORKER";

type Filter = fn(&Record) -> bool;

/// Only some trials make these calls, and those can fail, so a run says how many have done their work.
const TALLIED: [(&str, Filter); 4] = [
    ("mapped stores", |it| matches!((&it.call, &it.outcome), (Call::Store(..), Outcome::Done))),
    ("copies", |it| matches!((&it.call, &it.outcome), (Call::CopyRange(..), Outcome::Done))),
    ("asynchronous reads", |it| {
        it.caller.is_asynchronous()
            && matches!((&it.call, &it.outcome), (Call::Pread(_), Outcome::Contents(_)))
    }),
    ("asynchronous writes", |it| {
        it.caller.is_asynchronous()
            && matches!((&it.call, &it.outcome), (Call::Pwrite(..) | Call::Append(_), Outcome::Done))
    }),
];

#[test]
fn every_history_on_several_mounts_is_one_that_a_local_disk_could_give() {
    match env::var_os("HISTORIES_CLUSTER") {
        Some(dir) => run_races(&Subject::Cluster(dir.into()), 30),
        None => {
            let cluster = Cluster::up(&format!("--mounts {MOUNTS}"));
            run_races(&Subject::Cluster(cluster.dir.clone()), 30);
        }
    }
}

#[test]
#[ignore = "known issue: refusals-after-a-gap"]
fn so_is_every_history_of_mapped_stores_copies_and_asynchronous_calls() {
    let cluster = Cluster::up(&format!("--sets 1 --mounts {MOUNTS}"));
    let subject = Subject::Cluster(cluster.dir.clone());
    let tallies = run_rounds("bytes", 0, 10, |seed| {
        let round = Round::draw_for_bytes(seed);
        let verdicts = trial::run(&subject, &round, |_| ());
        (round, verdicts)
    });
    assert!(!tallies.contains(&0), "a kind of call was never made");
}

fn run_with_rings(rings: Rings) {
    if !asynchronous_io::has_rings() {
        return;
    }
    let cluster = Cluster::up(&format!("--sets 1 --io-uring --mounts {MOUNTS}"));
    let subject = Subject::Cluster(cluster.dir.clone());
    run_rounds("rings", 0, 10, |seed| {
        let mut round = Round::draw_for_bytes(seed);
        round.trials.iter_mut().for_each(|trial| trial.rings = rings);
        let verdicts = trial::run(&subject, &round, |_| ());
        (round, verdicts)
    });
}

#[test]
fn so_is_every_history_with_a_rings_writes() {
    run_with_rings(Rings::Write);
}

#[test]
#[ignore = "known issue: ring-tears"]
fn so_is_every_history_with_a_rings_reads_too() {
    run_with_rings(Rings::WriteAndRead);
}

/// With `eager`, even a file's second write returns early. A mount that has lost its lock keeps no such promise, so none is paused for long.
#[test]
fn so_is_every_history_under_write_behind() {
    let cluster = Cluster::up(&format!("--sets 1 --locking eager --mounts {MOUNTS}"));
    support::sixfold("policy --write-behind on {}", &[&cluster.path(0, "")]).succeeded();
    let subject = Subject::Cluster(cluster.dir.clone());
    run_rounds("behind", 15, 10, |seed| {
        let round = if seed % 2 == 0 { Round::draw(seed, false) } else { Round::draw_for_bytes(seed) };
        let verdicts = trial::run(&subject, &round, |_| ());
        (round, verdicts)
    });
}

/// The model demands that inode numbers are not used again, which holds for tmpfs and not for ext4.
#[test]
fn the_model_accepts_what_tmpfs_does() {
    let dir = PathBuf::from(format!("/dev/shm/sixfold-histories-{}", std::process::id()));
    fs::create_dir(&dir).unwrap();
    let subject = Subject::Local(dir.clone());
    run_races(&subject, 4);
    // tmpfs has had users' extended attributes since Linux 6.6.
    let has_xattrs = rustix::fs::setxattr(&dir, worker::XATTR, &[], rustix::fs::XattrFlags::empty()).is_ok();
    run_rounds("local-leases", 0, 2, |seed| {
        let (round, ..) = Round::draw_for_leases(seed, has_xattrs);
        let verdicts = trial::run(&subject, &round, |_| ());
        (round, verdicts)
    });
    fs::remove_dir(dir).unwrap();
}

#[test]
#[ignore = "not a test: the other tests start it as a process"]
fn worker() {
    if env::var_os(WORKER).is_some() {
        worker::serve();
    }
}

fn setting(name: &str) -> Option<u64> {
    Some(env::var(name).ok()?.parse().unwrap_or_else(|_| panic!("{name} must be a number")))
}

fn run_races(subject: &Subject, seconds: u64) {
    run_rounds("history", seconds, 1, |seed| {
        let round = Round::draw(seed, matches!(subject, Subject::Cluster(_)));
        let verdicts = trial::run(subject, &round, |_| ());
        (round, verdicts)
    });
}

/// Runs rounds until it has had both `seconds` and `rounds`, printing a witness for each trial that fails.
/// Returns the count of each kind of call in `TALLIED`.
fn run_rounds(
    name: &str,
    seconds: u64,
    rounds: usize,
    mut run: impl FnMut(u64) -> (Round, Vec<Verdict>),
) -> [usize; TALLIED.len()] {
    let (seconds, started) = (setting("HISTORIES_SECONDS").unwrap_or(seconds), Instant::now());
    let (first, step) = (setting("HISTORIES_SEED").unwrap_or(0), setting("HISTORIES_STEP").unwrap_or(1));
    let (mut trials, mut calls, mut failures) = (0, 0, Vec::new());
    let mut tallies = [0; TALLIED.len()];
    for index in (0..).take_while(|&index| index < rounds || started.elapsed().as_secs() < seconds) {
        let seed = first + step * index as u64;
        let (round, verdicts) = run(seed);
        for (index, Verdict { history, witness }) in verdicts.into_iter().enumerate() {
            (trials, calls) = (trials + 1, calls + history.len());
            for (tally, (_, is_it)) in tallies.iter_mut().zip(TALLIED) {
                *tally += history.iter().filter(|record| is_it(record)).count();
            }
            let Some(witness) = witness else { continue };
            let file = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("{name}-{seed}-{index}.txt"));
            let lines: String = history.iter().map(|record| format!("{record}\n")).collect();
            fs::write(&file, format!("{witness}\n{lines}\n{:?}\n", round.trials[index])).unwrap();
            let heading = format!("Seed {seed}, trial {index}, after {} s", started.elapsed().as_secs());
            println!("{heading}: {witness}The whole history is in {}\n", file.display());
            failures.push(format!("{heading}: {}", witness.lines().next().unwrap()));
        }
    }
    println!("{trials} trials made {calls} calls, and {} failed.", failures.len());
    TALLIED.iter().zip(tallies).for_each(|((what, _), tally)| println!("{tally} were {what}."));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    tallies
}
