//! Where a write lands, and the space that it takes.

use std::fs::{self, File};
use std::io::{IoSlice, Seek, Write};
use std::os::unix::fs::{FileExt, MetadataExt};

use memmap2::MmapMut;
use rustix::io::{Errno, ReadWriteFlags, pwritev2};

use super::{open, together};
use crate::support::Cluster;

#[test]
fn the_flags_of_a_write_decide_whether_it_appends() {
    const NO_APPEND: ReadWriteFlags = ReadWriteFlags::from_bits_retain(libc::RWF_NOAPPEND as u32);
    let cluster = Cluster::up("--sets 1");
    let (plain, other) = (open(&cluster, 0), open(&cluster, 1));
    let appending = File::options().append(true).open(cluster.path(0, "file")).unwrap();
    let write = |file: &File, text: &str, offset, flags| {
        pwritev2(file, &[IoSlice::new(text.as_bytes())], offset, flags)
    };

    write(&appending, "aaaa", 0, ReadWriteFlags::empty()).unwrap();
    // Linux has had this flag since 6.9.
    if write(&appending, "B", 1, NO_APPEND) == Err(Errno::OPNOTSUPP) {
        plain.write_all_at(b"B", 1).unwrap();
    }
    // From here on, the size that the first mount's kernel has is too small.
    other.write_all_at(b"cc", 4).unwrap();
    write(&plain, "D", 0, ReadWriteFlags::APPEND).unwrap();
    other.write_all_at(b"ee", 7).unwrap();
    plain.write_all_at(b"F", 5).unwrap();
    assert_eq!(fs::read_to_string(cluster.path(1, "file")).unwrap(), "aBaacFDee");

    // The offset is now exactly the first mount's size, as it would be for an append.
    assert_eq!(plain.metadata().unwrap().len(), 9);
    other.write_all_at(b"gg", 9).unwrap();
    if write(&appending, "H", 9, NO_APPEND) != Err(Errno::OPNOTSUPP) {
        assert_eq!(fs::read_to_string(cluster.path(1, "file")).unwrap(), "aBaacFDeeHg");
    }
}

#[test]
fn an_append_just_after_an_open_ends_at_the_true_position() {
    let cluster = Cluster::up("--sets 1");
    for round in 0..10 {
        let mut log = File::options().create(true).append(true).open(cluster.path(round % 2, "log")).unwrap();
        log.write_all(b"line").unwrap();
        assert_eq!(log.stream_position().unwrap(), 4 * (round as u64 + 1));
    }
}

#[test]
#[ignore = "known issue: torn-stripe"]
fn a_large_write_from_an_unaligned_buffer_tears_no_stripe() {
    const LENGTH: usize = 1 << 20;
    let cluster = Cluster::up("--sets 1");
    let files = [open(&cluster, 0), open(&cluster, 1)];
    files[0].set_len(LENGTH as u64).unwrap();
    together(2, |role| {
        let (mut buffer, mut stripe) = (MmapMut::map_anon(2 * LENGTH).unwrap(), [0; 4096]);
        for round in 0..[500, 5000][role] {
            if role == 0 {
                buffer.fill(round as u8);
                files[0].write_all_at(&buffer[16..][..LENGTH], 0).unwrap();
            } else {
                files[1].read_exact_at(&mut stripe, (LENGTH - 4096) as u64).unwrap();
                assert!(stripe.iter().all(|&byte| byte == stripe[0]), "a stripe is torn");
            }
        }
    });
}

#[test]
fn a_file_shows_exactly_the_blocks_that_hold_data() {
    const BLOCK: u64 = 4096;
    let cluster = Cluster::up("--sets 1");
    let files = [open(&cluster, 0), open(&cluster, 1)];
    let mut holds_data = [false; 64];
    let mut rng = fastrand::Rng::with_seed(1);
    for step in 0..300 {
        let (file, first) = (&files[rng.usize(..2)], rng.usize(..56));
        let blocks = first..first + rng.usize(1..8);
        let (offset, length) = (first as u64 * BLOCK, blocks.len() as u64 * BLOCK);
        match rng.u8(..8) {
            0 => {
                file.set_len(offset).unwrap();
                holds_data[first..].fill(false);
            }
            1 | 2 => {
                let punch = rustix::fs::FallocateFlags::PUNCH_HOLE | rustix::fs::FallocateFlags::KEEP_SIZE;
                rustix::fs::fallocate(file, punch, offset, length).unwrap();
                holds_data[blocks].fill(false);
            }
            _ => {
                let margin = rng.u64(..2) * 100;
                file.write_all_at(&vec![1; (length - 2 * margin) as usize], offset + margin).unwrap();
                holds_data[blocks].fill(true);
            }
        }
        let expected = holds_data.iter().filter(|holds| **holds).count() as u64 * BLOCK / 512;
        assert_eq!(file.metadata().unwrap().blocks(), expected, "step {step}");
    }
}
