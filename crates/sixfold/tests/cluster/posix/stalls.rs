//! Calls that wait for a refresh of the kernel's attributes which cannot come.

use std::fs::{self, File};
use std::process::Command;
use std::time::{Duration, Instant};

use rustix::fs::{FallocateFlags, fallocate};

use super::stale_ends::BlindMount;
use super::{may_switch_user, shell, together};
use crate::support::Cluster;

/// Such a wait takes 0.4 s or more. A busy machine can hold up a call as long, so the tests count the stalls.
fn stalls(call: impl FnOnce()) -> bool {
    let began = Instant::now();
    call();
    began.elapsed() >= Duration::from_millis(350)
}

#[test]
fn hidden_callers_extend_a_file_through_two_links_without_a_stall() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    let blind = BlindMount::new(&cluster);
    shell(&blind.0, "touch 0; ln 0 1");
    let files =
        ["0", "1"].map(|name| File::options().read(true).write(true).open(blind.0.join(name)).unwrap());
    for truncates in [false, true] {
        let stalled = together(2, |index| {
            let extend = |size| {
                if truncates {
                    files[index].set_len(size % 5).unwrap();
                }
                fallocate(&files[index], FallocateFlags::empty(), 0, size).unwrap();
            };
            let sizes = (8192 + index as u64..).step_by(2).take(300);
            sizes.filter(|&size| stalls(|| extend(size))).nth(15).is_some()
        });
        assert_eq!(stalled, [false; 2], "the calls have waited for refreshes");
    }
}

#[test]
fn a_moved_mount_runs_a_program_that_was_once_longer_without_a_stall() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    let mut mount = BlindMount::under(Command::new("env"), &cluster, "old");
    shell(&cluster.dir, "mkdir 'new place'; mount --bind old 'new place'; umount --lazy old");
    mount.0 = cluster.dir.join("new place");
    shell(&mount.0, "cp /bin/bash program; ./program -c true");
    fs::write(cluster.path(1, "program"), fs::read("/bin/true").unwrap()).unwrap();
    let prompt = (0..24).filter(|_| !stalls(|| _ = shell(&mount.0, "./program")));
    assert_eq!(prompt.take(4).count(), 4, "the runs have waited for refreshes");
}
