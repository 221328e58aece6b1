//! Whole runs, with one local directory standing in for every mount. A local file system lets a read see
//! half of a write that is under way, so these runs allow that; the last check of each file does not.

use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use sixfold_bench::{Args, Cost, Costs, Kind, Report};
use tempfile::TempDir;

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    args: Args,
}

fn run_metered(line: &str, volume: &Path, meter: &dyn Fn() -> Costs) -> Result<Option<Report>> {
    let line = format!("bench --allow-torn-reads --library 200 {line}");
    let Command { args } = Command::parse_from(line.split(' '));
    sixfold_bench::run(&args, &vec![volume.to_owned(); args.mounts_needed().max(1)], meter)
}

fn run(line: &str, volume: &Path) -> Result<Report> {
    run_metered(line, volume, &Costs::new).map(Option::unwrap)
}

/// A loopback address that no other test has.
fn host() -> String {
    let [second, third] = rand::random::<[u8; 2]>();
    format!("127.{second}.{third}.8")
}

fn side_by_side<T: Send>(count: usize, machine: impl Fn(usize) -> T + Sync) -> Vec<T> {
    let machine = &machine;
    thread::scope(|scope| {
        let threads: Vec<_> = (0..count).map(|index| scope.spawn(move || machine(index))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

fn entries(directory: &Path) -> Vec<PathBuf> {
    directory.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect()
}

#[test]
fn every_workload_passes_on_a_sound_file_system_and_leaves_nothing_behind() {
    for (line, kind) in [
        ("lone", Kind::OpenWriteClose),
        ("manifest --writers 5 --greedy stream", Kind::GreedyWrite),
        ("log --writers 6 --files 2 --rate 500 --greedy threads", Kind::Tail),
        ("log --writers 3 --write-only", Kind::HotAppend),
        ("rotation --writers 5", Kind::Rotation),
        ("flock --writers 5", Kind::FlockTurn),
        ("lock-file --writers 5", Kind::LockFileTurn),
        ("rename --clients 5", Kind::Rename),
        ("frames --writers 1 --readers 2", Kind::FrameRead),
        ("peak --clients 12", Kind::FailedLookup),
        ("paths", Kind::FailedLookup),
        ("smallfiles", Kind::Untar),
        ("everyday", Kind::RemoveTree),
        ("floor --writers 1", Kind::Write),
        ("floor --writers 5", Kind::Write),
        ("farm-floor --clients 12", Kind::Rename),
    ] {
        let volume = TempDir::new().unwrap();
        let report = run(&format!("{line} --seconds 1"), volume.path()).unwrap();
        assert!(report.kinds.contains_key(&kind), "{report}");
        assert!(report.to_string().lines().last().unwrap().starts_with("RESULT "), "{report}");
        assert_eq!(entries(volume.path()), [] as [PathBuf; 0]);
    }
}

#[test]
fn peak_runs_in_parts_on_files_that_an_earlier_stage_made() {
    let (volume, host) = (TempDir::new().unwrap(), host());
    let stage = |stage: &str| {
        let line = format!("peak --clients 9 --rate 4000 --seconds 3 --run-name x --meet {host}:9000");
        let part = |index| format!("{line} --stage {stage} --part {index}/3");
        side_by_side(3, |index| run_metered(&part(index), volume.path(), &Costs::new).unwrap())
    };
    assert!(stage("set-up").iter().all(Option::is_none));
    let [total, second, third] = <[_; 3]>::try_from(stage("load")).unwrap().map(Option::unwrap);
    assert_eq!((total.mounts, second.mounts), (9, 3));
    assert!(
        total.offered_per_second.unwrap()
            > second.offered_per_second.unwrap() + third.offered_per_second.unwrap()
    );
    assert!(total.all.max_ms >= second.all.max_ms.max(third.all.max_ms));
    for kind in [
        Kind::TaskEnd,
        Kind::Release,
        Kind::Publish,
        Kind::SpoolUnlink,
        Kind::FlockTurn,
        Kind::LockFileTurn,
        Kind::RotatedAppend,
    ] {
        assert!(total.kinds.contains_key(&kind), "{total}");
    }
    assert!(entries(volume.path()).is_empty());
}

#[test]
fn no_part_is_left_out_of_the_total_when_there_are_many() {
    const PARTS: usize = 40;
    let (volume, host) = (TempDir::new().unwrap(), host());
    let line = format!(
        "manifest --writers {PARTS} --readers 0 --rate 200 --seconds 1 --run-name x --meet {host}:9000"
    );
    let reports = side_by_side(PARTS, |index| run(&format!("{line} --part {index}/{PARTS}"), volume.path()));
    assert_eq!(reports[0].as_ref().unwrap().mounts, PARTS);
}

#[test]
fn the_farms_floor_runs_on_separate_machines_and_a_cost_that_one_lacks_is_missing() {
    let (volume, host) = (TempDir::new().unwrap(), host());
    let servers = Vec::from_iter((9001..9007).map(|port| format!("{host}:{port}"))).join(",");
    let line = format!("farm-floor --clients 4 --seconds 1 --meet {host}:9000 --servers {servers}");
    let reports = side_by_side(8, |machine| {
        let role =
            if machine < 2 { format!("--part {machine}/2") } else { format!("--server {}", machine - 2) };
        let readings = std::cell::Cell::new(0.0);
        let meter = || {
            let amount = readings.replace(readings.get() + 1.0);
            [Cost::Syncs]
                .into_iter()
                .chain((machine < 7).then_some(Cost::Messages))
                .map(|cost| (cost, amount))
                .collect()
        };
        run_metered(&format!("{line} {role}"), volume.path(), &meter).unwrap().unwrap()
    });
    assert_eq!(reports[0].machines.iter().filter(|it| it.name.starts_with("server")).count(), 6);
    assert!(reports[0].headline.served > 0, "{}", reports[0]);
    assert_eq!(Vec::from_iter(reports[0].costs_per_operation.keys()), [&Cost::Syncs]);
    assert!(reports[0].to_string().contains("messages=missing"), "{}", reports[0]);
}

#[test]
fn only_the_kinds_that_are_asked_for_are_run() {
    let volume = TempDir::new().unwrap();
    let report = run("peak --clients 4 --seconds 1 --only hot-write,library-stat", volume.path()).unwrap();
    assert_eq!(Vec::from_iter(report.kinds.into_keys()), [Kind::HotWrite, Kind::LibraryStat]);
}

#[test]
fn a_wrong_answer_in_one_part_leaves_the_whole_run_without_a_score() {
    let (volume, host) = (TempDir::new().unwrap(), host());
    let line = format!("lone --seconds 2 --run-name x --meet {host}:9000");
    let part = |index| run(&format!("{line} --part {index}/2"), volume.path());
    let victim = volume.path().join("bench-x/homes/client-1/scene/cache-0");
    thread::scope(|scope| {
        let parts = [0, 1].map(|index| scope.spawn(move || part(index)));
        while !victim.metadata().is_ok_and(|file| file.len() > 0) {
            thread::sleep(Duration::from_millis(10));
        }
        std::fs::write(&victim, "").unwrap();
        for part in parts {
            let error = format!("{:#}", part.join().unwrap().unwrap_err());
            assert!(error.contains("no score") && error.contains("client-1/scene/cache-0"), "{error}");
        }
    });
}

#[test]
fn a_name_in_use_is_refused_and_its_files_are_kept() {
    let volume = TempDir::new().unwrap();
    run("lone --seconds 1 --run-name x --keep", volume.path()).unwrap();
    run("lone --seconds 1 --run-name x", volume.path()).unwrap_err();
    assert!(volume.path().join("bench-x/homes").exists());
}
