//! Calls that wait for a refresh of the kernel's attributes which cannot come.

use std::fs::{self, File};
use std::process::Command;
use std::time::{Duration, Instant};

use rustix::fs::{FallocateFlags, fallocate};

use super::stale_ends::BlindMount;
use super::{may_switch_user, shell, together};
use crate::support::Cluster;

#[track_caller]
fn assert_prompt(call: impl FnOnce()) {
    let began = Instant::now();
    call();
    assert!(began.elapsed() < Duration::from_millis(350), "the call has waited for a refresh");
}

#[test]
#[ignore = "known issue: futile-refresh"]
fn hidden_callers_extend_a_file_through_two_links_without_a_stall() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    let blind = BlindMount::new(&cluster);
    shell(&blind.0, "touch 0; ln 0 1");
    let files =
        ["0", "1"].map(|name| File::options().read(true).write(true).open(blind.0.join(name)).unwrap());
    together(2, |index| {
        for size in (8192 + index as u64..).step_by(2).take(500) {
            assert_prompt(|| fallocate(&files[index], FallocateFlags::empty(), 0, size).unwrap());
        }
    });
}

#[test]
#[ignore = "known issue: futile-refresh"]
fn a_moved_mount_runs_a_program_that_was_once_longer_without_a_stall() {
    if !may_switch_user() {
        return;
    }
    let cluster = Cluster::up("--sets 1");
    let mut mount = BlindMount::under(Command::new("env"), &cluster, "old");
    shell(&cluster.dir, "mkdir new; mount --bind old new; umount --lazy old");
    mount.0 = cluster.dir.join("new");
    shell(&mount.0, "cp /bin/bash program; ./program -c true");
    fs::write(cluster.path(1, "program"), fs::read("/bin/true").unwrap()).unwrap();
    for _ in 0..4 {
        assert_prompt(|| _ = shell(&mount.0, "./program"));
    }
}
