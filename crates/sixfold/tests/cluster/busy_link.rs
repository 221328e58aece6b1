//! Small calls on a mount whose link is full of its own large writes.

use std::fs;
use std::path::Path;

use crate::posix::may_switch_user;
use crate::support::{PROGRAM, Ran, unshare};

/// The simulator's `streams::writers` holds such appends to the same limit on any machine.
#[test]
#[ignore = "times busy processes, so it needs a machine to itself"]
fn an_append_beside_six_hundred_written_streams_takes_under_a_second() {
    if !may_switch_user() {
        return;
    }
    let dir = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("busy-link-{}", fastrand::u64(..)));
    let mut command = unshare("--net --mount --pid --fork --kill-child --mount-proc bash -c");
    let ran = Ran::new(command.args([include_str!("busy_link.sh"), "busy_link.sh", PROGRAM]).arg(&dir));
    _ = fs::remove_dir_all(dir);
    let seconds: f64 = ran.succeeded().trim().parse().unwrap();
    assert!(seconds < 1.0, "an append waited behind the streams for {seconds} s");
}
