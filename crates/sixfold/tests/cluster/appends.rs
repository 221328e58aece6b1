//! Every acknowledged append is in the file once, whole, and in its writer's order.

use std::fs::{self, File};
use std::io::{self, Write};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use crate::support::{Cluster, Node, eventually};

/// A line that says who wrote it and when. The lengths vary, so that lines straddle fragments and stripes.
fn line(writer: usize, number: usize) -> String {
    format!("{writer} {number} {}\n", "x".repeat((writer * 131 + number * 37) % 700))
}

fn open_log(cluster: &Cluster, mount: usize) -> File {
    File::options().create(true).append(true).open(cluster.path(mount, "log")).unwrap()
}

fn append(mut log: &File, writer: usize, number: usize) -> io::Result<()> {
    let line = line(writer, number);
    log.write(line.as_bytes()).map(|written| assert_eq!(written, line.len()))
}

/// Checks that the log holds only whole lines, each writer's in order from 0, and counts each writer's.
fn count_lines(cluster: &Cluster, mount: usize, writers: usize) -> Vec<usize> {
    let mut counts = vec![0; writers];
    for found in fs::read_to_string(cluster.path(mount, "log")).unwrap().split_inclusive('\n') {
        let writer = found.split(' ').next().and_then(|writer| writer.parse::<usize>().ok());
        let writer = writer.unwrap_or_else(|| panic!("a torn line: {found:?}"));
        assert_eq!(found, line(writer, counts[writer]));
        counts[writer] += 1;
    }
    counts
}

fn append_together(flags: &str, writers: usize, lines: usize) {
    let cluster = &Cluster::up(&format!("--mounts {} {flags}", writers + 1));
    thread::scope(|scope| {
        for writer in 0..writers {
            scope.spawn(move || {
                let log = open_log(cluster, writer);
                (0..lines).for_each(|number| append(&log, writer, number).unwrap());
            });
        }
    });
    assert_eq!(count_lines(cluster, writers, writers), vec![lines; writers]);
}

#[test]
fn forty_mounts_append_to_one_log() {
    append_together("", 40, 100);
}

#[test]
fn mounts_that_lock_for_each_operation_append_to_one_log() {
    append_together("--locking per-op", 5, 100);
}

#[test]
fn acknowledged_appends_survive_the_death_of_the_holder() {
    const ROUNDS: usize = 3;
    let cluster = Cluster::up("--sets 1");
    let mut settled = Vec::new();
    for round in 0..ROUNDS {
        let (log, acknowledged) = (open_log(&cluster, 0), AtomicUsize::new(0));
        thread::scope(|scope| {
            scope.spawn(|| {
                while append(&log, round, acknowledged.load(Ordering::SeqCst)).is_ok() {
                    acknowledged.fetch_add(1, Ordering::SeqCst);
                }
            });
            eventually("appends are acknowledged", || acknowledged.load(Ordering::SeqCst) >= 200);
            cluster.kill([Node::Client(0)]);
        });

        // The append that was cut short may be there too. What earlier rounds showed must stand.
        let (counts, acknowledged) = (count_lines(&cluster, 1, round + 1), acknowledged.into_inner());
        assert!((acknowledged..=acknowledged + 1).contains(&counts[round]), "{counts:?} of {acknowledged}");
        assert_eq!(counts[..round], settled);
        settled = counts;
        cluster.dev("start --mount 0").succeeded();
    }
    assert_eq!(count_lines(&cluster, 0, ROUNDS), settled);
}
