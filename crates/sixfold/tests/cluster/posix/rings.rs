//! Calls through `io_uring` do what plain ones do, beside another machine's changes.

use std::fs::{self, File};
use std::io::Seek;
use std::os::unix::fs::FileExt;

use rustix::io::Errno;

use super::fence::{after_a_missed_append, four_bytes};
use super::in_use::beside;
use super::open;
use crate::asynchronous_io::{Interface, read_around, read_registered_around, truncate_through_ring};
use crate::support::Node;

/// Reads `old.` from the position, while another machine overwrites and extends it between the ring's two requests.
fn read_from_the_position_beside_a_change(
    read: impl Fn(&File, &mut [u8], &dyn Fn()) -> rustix::io::Result<usize>,
) {
    let cluster = four_bytes();
    let writer = open(&cluster, 1);
    for room in [100, 2 << 20] {
        writer.set_len(0).unwrap();
        writer.write_all_at(b"old.", 0).unwrap();
        let (mut file, mut buffer) = (open(&cluster, 0), vec![0; room]);
        let length = match read(&file, &mut buffer, &|| writer.write_all_at(b"OLD.new.", 0).unwrap()) {
            Err(Errno::INVAL | Errno::NOSYS | Errno::PERM) => return eprintln!("skipped: no such ring"),
            Err(Errno::OPNOTSUPP) if cluster.log(Node::Client(0)).contains("position unmoved") => 0,
            length => length.unwrap(),
        };
        assert!([&b""[..], b"old.", b"OLD.new."].contains(&&buffer[..length]));
        assert_eq!(file.stream_position().unwrap(), length as u64, "the position has stayed");
    }
}

#[test]
fn a_rings_short_read_moves_the_position_although_the_file_changes() {
    read_from_the_position_beside_a_change(|file, buffer, change| {
        read_around(file, buffer, u64::MAX, change)
    });
}

#[test]
#[ignore = "known issue: unseen-ring-read-repeats"]
fn a_registered_files_short_read_moves_the_position_although_the_file_changes() {
    read_from_the_position_beside_a_change(|file, buffer, change| {
        read_registered_around(file, buffer, change)
    });
}

#[test]
#[ignore = "known issue: hidden-noappend"]
fn a_rings_write_that_must_not_append_lands_at_its_offset() {
    let cluster = four_bytes();
    let log = File::options().append(true).open(cluster.path(0, "file")).unwrap();
    open(&cluster, 1).write_all_at(b"new.", 4).unwrap();
    assert_eq!(Interface::Ring.write(&log, b"N", 4, libc::RWF_NOAPPEND), Ok(1));
    assert_eq!(fs::read_to_string(cluster.path(1, "file")).unwrap(), "old.New.");
}

#[test]
#[ignore = "known issue: hidden-calls-refused"]
fn a_rings_append_at_an_old_end_is_not_refused() {
    let cluster = four_bytes();
    let (file, log) =
        (open(&cluster, 0), File::options().append(true).open(cluster.path(1, "file")).unwrap());
    let append = |_| Interface::Ring.write(&file, b"N", 0, libc::RWF_APPEND).map(drop);
    assert_eq!(beside(|| _ = rustix::io::write(&log, b"line"), || (0..100).try_for_each(append)), Ok(()));
}

#[test]
#[ignore = "known issue: hidden-calls-refused"]
fn a_rings_truncation_to_an_old_end_is_not_refused() {
    let cluster = four_bytes();
    let file = open(&cluster, 0);
    assert_eq!(after_a_missed_append(&cluster, 1, |_| truncate_through_ring(&file, 4)), [Ok(0)]);
}

#[test]
#[ignore = "known issue: hidden-calls-refused"]
fn a_ring_reads_the_rest_of_a_file_that_has_been_overwritten_and_extended() {
    let cluster = four_bytes();
    let (file, mut buffer) = (open(&cluster, 0), [0; 100]);
    Interface::Ring.write(&file, b"o", 0, 0).unwrap();
    assert_eq!(file.read_at(&mut buffer, 0).unwrap(), 4);
    open(&cluster, 1).write_all_at(b"OLD.new.", 0).unwrap();
    assert_eq!(Interface::Ring.read(&file, &mut buffer[4..], 4), Ok(4));
}
