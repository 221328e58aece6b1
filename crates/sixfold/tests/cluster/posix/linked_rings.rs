//! A ring's entry can run while `/proc` still shows the system call that its thread has just finished.

use std::fs::{self, File};
use std::os::unix::fs::OpenOptionsExt;

use rustix::io::Errno;

use super::fence::{after_a_missed_append, four_bytes};
use super::notices::lose_touch;
use crate::asynchronous_io::Interface::{self, LinkedRing};

#[test]
fn a_linked_append_overwrites_none_that_its_mount_has_missed() {
    if !Interface::all().contains(&Interface::Ring) {
        return;
    }
    let cluster = four_bytes();
    // Without this flag, a worker would make the write.
    let file =
        File::options().write(true).custom_flags(libc::O_DIRECT).open(cluster.path(0, "file")).unwrap();
    assert_eq!(LinkedRing.write(&file, b"old.", 0, 0), Ok(4));
    let append = || LinkedRing.write(&file, b"ring", 0, libc::RWF_APPEND);
    let results = after_a_missed_append(&cluster, 1, |_| match append() {
        Err(Errno::INTR) => append(),
        result => result,
    });
    assert_eq!(results, [Ok(4)]);
    assert_eq!(fs::read_to_string(cluster.path(1, "file")).unwrap(), "old.new.ring");
}

#[test]
fn a_linked_read_finds_no_end_of_file_on_a_mount_that_is_cut_off() {
    if !Interface::all().contains(&Interface::Ring) {
        return;
    }
    let cluster = four_bytes();
    let file = File::open(cluster.path(0, "file")).unwrap();
    assert_eq!(LinkedRing.read(&file, &mut [0; 4], 0), Ok(4));
    lose_touch(&cluster);
    assert_eq!(LinkedRing.read(&file, &mut [0; 4], 4).ok(), None);
}
