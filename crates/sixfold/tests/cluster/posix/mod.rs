//! What `docs/guarantees.md` tells programs to expect.

mod access_lists;
mod attributes;
mod binds;
mod busy_programs;
mod callers;
mod confined_mounts;
mod contents;
mod cut_logs;
mod deadlocks;
mod directories;
pub(crate) mod edits;
mod exerciser;
pub(crate) mod extra_mount;
mod file_locks;
mod guarded_mappings;
mod halts;
pub(crate) mod hidden_callers;
mod holes;
mod hot;
mod i386;
mod in_use;
mod killed_keepers;
mod late_stats;
mod lock_failures;
mod locks_in_outages;
mod lost_creates;
mod lost_locks;
mod many_locks;
mod mapped_mutexes;
mod mappings;
mod mixed_load;
mod moves;
mod neighbours;
mod notices;
mod other_sets;
mod outages;
mod page_leases;
mod permissions;
mod positions;
pub(crate) mod programs;
mod races;
mod racing_names;
mod racing_truncations;
mod readers_locks;
mod rings;
mod saved_stores;
mod scenarios;
mod setters;
mod slow_buffers;
mod slow_mappers;
mod stale_copies;
mod stale_ends;
mod stalls;
mod sweeps;
mod torn_writes;
mod true_ends;
mod turnstile;
mod two_nodes;
mod unlinked;
mod unprivileged;
mod writes;

use std::fmt::Debug;
use std::fs::File;
use std::path::Path;
use std::process::Command;
use std::{io, thread};

use rustix::io::Errno;

use crate::support::{Cluster, Ran};

/// Runs a script in `dir`, demands that every command succeeds, and gives what was printed.
#[track_caller]
fn shell(dir: &Path, script: &str) -> String {
    Ran::new(Command::new("bash").args(["-euo", "pipefail", "-c", script]).current_dir(dir)).succeeded()
}

/// Opens `file` to read and write, creating it if need be.
fn open(cluster: &Cluster, mount: usize) -> File {
    open_named(cluster, mount, "file")
}

fn open_named(cluster: &Cluster, mount: usize, name: &str) -> File {
    File::options()
        .read(true)
        .write(true)
        .create(true)
        .truncate(false)
        .open(cluster.path(mount, name))
        .unwrap()
}

#[track_caller]
fn errno<T: Debug>(result: io::Result<T>) -> Errno {
    Errno::from_io_error(&result.unwrap_err()).unwrap()
}

/// Runs `work` on `count` threads at once, giving each its number.
pub(crate) fn together<T: Send>(count: usize, work: impl Fn(usize) -> T + Sync) -> Vec<T> {
    thread::scope(|scope| {
        let work = &work;
        let threads: Vec<_> = (0..count).map(|index| scope.spawn(move || work(index))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

/// Only root can act as another user. For anyone else, says that the test has been skipped.
pub(crate) fn may_switch_user() -> bool {
    let is_root = rustix::process::geteuid().is_root();
    if !is_root {
        eprintln!("skipped: this test needs root");
    }
    is_root
}

/// Put before a command in a script, runs it as an ordinary user.
const AS_NOBODY: &str = "setpriv --reuid 65534 --regid 65534 --clear-groups";
