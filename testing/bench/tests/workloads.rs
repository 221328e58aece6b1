//! Whole runs, with one local directory standing in for every mount. A local file system lets a read see
//! half of a write that is under way, so these runs allow that; the last check of each file does not.

use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use sixfold_bench::{Args, Report};
use tempfile::TempDir;

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    args: Args,
}

fn run(line: &str, volume: &Path) -> Result<Report> {
    let Command { args } = Command::parse_from(format!("bench --allow-torn-reads {line}").split(' '));
    sixfold_bench::run(&args, &vec![volume.to_owned(); args.mounts_needed().max(1)])
}

fn entries(directory: &Path) -> Vec<PathBuf> {
    directory.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect()
}

#[test]
fn every_workload_passes_on_a_sound_file_system_and_leaves_nothing_behind() {
    for (line, kind) in [
        ("lone", "open-write-close"),
        ("manifest --writers 5 --greedy stream", "greedy-write"),
        ("log --writers 6 --files 2 --rate 500 --greedy threads", "tail"),
        ("rename --clients 5", "rename"),
        ("frames --writers 1 --readers 2", "frame-read"),
        ("peak --clients 12", "failed-lookup"),
        ("smallfiles", "untar"),
        ("floor --writers 1", "write"),
        ("floor --writers 5", "write"),
    ] {
        let volume = TempDir::new().unwrap();
        let report = run(&format!("{line} --seconds 1"), volume.path()).unwrap();
        assert!(report.kind(kind).is_some(), "{report}");
        assert!(report.to_string().lines().last().unwrap().starts_with("RESULT "), "{report}");
        assert_eq!(entries(volume.path()), [] as [PathBuf; 0]);
    }
}

#[test]
fn part_zero_reports_the_total_of_all_parts() {
    let volume = TempDir::new().unwrap();
    let part =
        |index| run(&format!("peak --clients 9 --seconds 1 --run-name x --part {index}/3"), volume.path());
    let [total, second, third] = thread::scope(|scope| {
        [0, 1, 2].map(|index| scope.spawn(move || part(index).unwrap())).map(|part| part.join().unwrap())
    });
    assert_eq!((total.mounts, second.mounts), (9, 3));
    assert!(
        total.offered_per_second.unwrap()
            > second.offered_per_second.unwrap() + third.offered_per_second.unwrap()
    );
    assert!(total.all.max_ms >= second.all.max_ms.max(third.all.max_ms));
    assert!(entries(volume.path()).is_empty());
}

#[test]
fn no_part_is_left_out_of_the_total_when_there_are_many() {
    const PARTS: usize = 40;
    let volume = TempDir::new().unwrap();
    let line = format!("manifest --writers {PARTS} --readers 0 --rate 200 --seconds 1 --run-name x");
    let part = |index| run(&format!("{line} --part {index}/{PARTS}"), volume.path());
    let reports: Vec<Report> = thread::scope(|scope| {
        let parts: Vec<_> = (0..PARTS).map(|index| scope.spawn(move || part(index).unwrap())).collect();
        parts.into_iter().map(|part| part.join().unwrap()).collect()
    });
    assert_eq!(reports[0].mounts, PARTS);
}

#[test]
fn a_wrong_answer_in_one_part_leaves_the_whole_run_without_a_score() {
    let volume = TempDir::new().unwrap();
    let part = |index| run(&format!("lone --seconds 2 --run-name x --part {index}/2"), volume.path());
    thread::scope(|scope| {
        let parts = [0, 1].map(|index| scope.spawn(move || part(index)));
        while !volume.path().join("bench-x/notices/started").exists() {
            thread::sleep(Duration::from_millis(10));
        }
        std::fs::write(volume.path().join("bench-x/homes/client-1/scene/cache-0"), "").unwrap();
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
