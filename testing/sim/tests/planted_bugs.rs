//! Shows that the simulator's checks bite, by planting bugs in a scratch copy of the code.
//!
//! It builds the code once for each bug, so it runs only on request. `BUG=name` picks one.
//!
//! ```sh
//! cargo test -p sixfold-sim --test planted_bugs -- --ignored --nocapture
//! ```

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use sixfold_sim::{Runs, simulate};

const SEEDS: &str = "0..20000";

#[derive(serde::Deserialize)]
struct Bug {
    file: PathBuf,
    edits: Vec<(String, String)>,
    /// The test, in `round_trips` or in the library, that stages the race, if the seeds seldom do.
    caught_by: Option<String>,
}

impl Bug {
    fn all() -> BTreeMap<String, Self> {
        toml::from_str(include_str!("planted_bugs.toml")).unwrap()
    }

    fn planted_in(&self, source: &str) -> String {
        self.edits.iter().fold(source.into(), |source, (right, wrong)| {
            let count = source.matches(right).count();
            assert_eq!(count, 1, "update planted_bugs.toml: {:?} has `{right}` {count} times", self.file);
            source.replace(right, wrong)
        })
    }
}

fn workspace() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

#[test]
fn every_bug_still_fits_the_code() {
    for bug in Bug::all().values() {
        bug.planted_in(&fs::read_to_string(workspace().join("crates").join(&bug.file)).unwrap());
    }
}

#[test]
#[ignore = "builds the simulator once for each bug"]
fn every_bug_is_caught() {
    let scratch = Path::new(env!("CARGO_TARGET_TMPDIR")).join("planted-bugs");
    _ = fs::remove_dir_all(scratch.join("crates"));
    _ = fs::remove_dir_all(scratch.join("testing"));
    fs::create_dir_all(&scratch).unwrap();
    let mut copy = Command::new("cp");
    copy.current_dir(workspace()).args(["-r", "Cargo.toml", "Cargo.lock", "crates", "testing"]).arg(&scratch);
    assert!(copy.status().unwrap().success());

    let mut missed = Vec::new();
    for (name, bug) in Bug::all() {
        if std::env::var("BUG").is_ok_and(|chosen| !name.contains(&chosen)) {
            continue;
        }
        let file = scratch.join("crates").join(&bug.file);
        let source = fs::read_to_string(&file).unwrap();
        fs::write(&file, bug.planted_in(&source)).unwrap();
        let runs = match name.split('-').next() {
            Some("lease") => Runs::Leases,
            Some("transaction") => Runs::Names,
            Some("queue") => Runs::Waits,
            _ => Runs::Drawn,
        };
        let failure = match &bug.caught_by {
            Some(test) => staged_failure(&scratch, test),
            None => first_failure(&scratch, runs),
        };
        match failure {
            Some(failure) => println!("{name}: {failure:.200}"),
            None => missed.push(name),
        }
        fs::write(&file, source).unwrap();
    }
    assert!(missed.is_empty(), "not caught in seeds {SEEDS}: {missed:?}");
}

fn cargo(scratch: &Path) -> Command {
    let mut cargo = Command::new(env!("CARGO"));
    cargo.current_dir(scratch).env("CARGO_TARGET_DIR", scratch.join("target"));
    // Optimizing across crates would take longer than finding the bug.
    cargo.env("CARGO_PROFILE_RELEASE_LTO", "false").env("CARGO_PROFILE_RELEASE_CODEGEN_UNITS", "64");
    cargo.env("CARGO_INCREMENTAL", "1").env("CARGO_PROFILE_RELEASE_DEBUG", "0");
    // One bug shows only as an overflow.
    cargo.env("CARGO_PROFILE_RELEASE_OVERFLOW_CHECKS", "true");
    cargo
}

/// Builds and runs one test in `scratch`.
fn staged_failure(scratch: &Path, test: &str) -> Option<String> {
    let output = cargo(scratch)
        .args(["test", "--release", "-p", "sixfold-sim", "--lib", "--test", "round_trips", test])
        .output()
        .unwrap();
    let report = String::from_utf8(output.stdout).unwrap();
    assert!(report.contains("running 1 test"), "{report}{}", String::from_utf8_lossy(&output.stderr));
    report.lines().find(|line| line.ends_with("FAILED")).map(String::from)
}

/// Builds and runs the simulator in `scratch`. A seed counts only if it passes without the bug.
fn first_failure(scratch: &Path, runs: Runs) -> Option<String> {
    let mut cargo = cargo(scratch);
    cargo.args(["run", "--release", "-p", "sixfold-sim", "--", "--failures", "1", "--seeds", SEEDS]);
    cargo.args(["--runs", &format!("{runs:?}").to_lowercase()]);
    let output = cargo.output().unwrap();
    let report = String::from_utf8(output.stdout).unwrap();
    assert!(!report.is_empty(), "{}", String::from_utf8_lossy(&output.stderr));
    let line = report.lines().find(|line| line.starts_with("seed "))?;
    let seed = line.split(' ').nth(1).unwrap().parse().unwrap();
    assert_eq!(simulate(seed, runs, Default::default()).verdict, Ok(()), "seed {seed} fails anyway");
    Some(line.into())
}
