//! How long a file's other users wait for a machine that has mapped it to write.

use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use rustix::process::Signal;

use super::mappings::{map, shared_file};
use crate::support::Node;

#[test]
#[ignore = "known issue: dead-mapper"]
fn a_silent_machines_writable_mapping_holds_a_file_for_about_two_seconds() {
    let (cluster, here, there) = shared_file(b"old");
    let _pages = map(&here);
    cluster.pause(Node::Client(0));
    let began = Instant::now();
    let (written, took) = (there.write_all_at(b"new", 0), began.elapsed());
    cluster.signal(Node::Client(0), Signal::CONT);
    written.unwrap();
    assert!(took < Duration::from_secs(3), "a write has waited {took:?}");
}

#[test]
#[ignore = "known issue: large-mapping-recall"]
fn a_read_waits_under_a_second_for_another_machines_scattered_stores() {
    let (_cluster, here, there) = shared_file(b"old");
    here.set_len(128 << 20).unwrap();
    let mut pages = map(&here);
    // The first round only faults the pages in.
    for byte in [1, 2] {
        pages.iter_mut().step_by(8192).for_each(|it| *it = byte);
    }
    let began = Instant::now();
    there.read_exact_at(&mut [0], 0).unwrap();
    assert!(began.elapsed() < Duration::from_secs(1), "a read has waited {:?}", began.elapsed());
}
