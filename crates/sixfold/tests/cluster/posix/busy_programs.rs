//! A start or a write that is refused with `ETXTBSY` harms nobody else.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};

use super::{shell, together};
use crate::support::Cluster;

/// Runs `work` while four threads keep making a call that must be `refused`.
fn beside_refusals<T: Send>(
    refused: impl Fn() -> Option<ErrorKind> + Sync,
    work: impl Fn() -> T + Sync,
) -> T {
    let is_over = AtomicBool::new(false);
    let mut results = together(5, |thread| {
        while thread > 0 && !is_over.load(Ordering::Relaxed) {
            assert_eq!(refused(), Some(ErrorKind::ExecutableFileBusy));
        }
        (thread == 0).then(&work).inspect(|_| is_over.store(true, Ordering::Relaxed))
    });
    results.swap_remove(0).unwrap()
}

#[test]
fn refused_starts_do_not_fail_the_programs_writer() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let path = cluster.path(0, "program");
    let file = File::options().write(true).create_new(true).mode(0o755).open(&path).unwrap();
    let start = || Command::new(&path).status().err().map(|error| error.kind());
    beside_refusals(start, || (0..500).try_for_each(|_| (&file).write_all(&[1; 10_000]))).unwrap();
}

#[test]
fn refused_writers_do_not_keep_a_third_machine_from_starting_the_program() {
    let cluster = Cluster::up("--sets 1 --mounts 3");
    shell(&cluster.path(0, ""), "cp /bin/sh .");
    let mut running = Command::new(cluster.path(0, "sh")).stdin(Stdio::piped()).spawn().unwrap();
    let write =
        || fs::OpenOptions::new().write(true).open(cluster.path(1, "sh")).err().map(|error| error.kind());
    let is_refused = |_: &u32| Command::new(cluster.path(2, "sh")).args(["-c", ":"]).status().is_err();
    let refusals = beside_refusals(write, || (0..100).filter(is_refused).count());
    running.wait().unwrap();
    assert_eq!(refusals, 0, "starts are refused");
}

#[test]
fn one_machine_may_write_a_program_exactly_while_it_does_not_run_it() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let script =
        "for round in {1..50}; do cp /bin/sh .; ./sh -c '! cp /bin/true sh; exit $?' 2> /dev/null; done";
    shell(&cluster.path(0, ""), script);
}

#[test]
fn refused_starts_do_not_keep_a_third_machine_from_writing_the_program() {
    let cluster = Cluster::up("--sets 1 --mounts 3");
    shell(&cluster.path(0, ""), "cp /bin/sh .");
    let open = |mount| File::options().write(true).open(cluster.path(mount, "sh"));
    let _held = open(0).unwrap();
    let start = || Command::new(cluster.path(1, "sh")).status().err().map(|error| error.kind());
    let refusals = beside_refusals(start, || (0..300).filter(|_| open(2).is_err()).count());
    assert_eq!(refusals, 0, "writers are refused");
}
