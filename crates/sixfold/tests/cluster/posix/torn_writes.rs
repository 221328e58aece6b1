//! Writes that the kernel cuts inside a stripe, beside a fault or another machine's appends.

use std::fs::{self, File};
use std::io::{IoSlice, Write};
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering};

use memmap2::MmapMut;
use rustix::process::Signal;
use sixfold_protocol::STRIPE;

use super::stale_ends::BlindMount;
use super::{may_switch_user, shell, together};
use crate::asynchronous_io::{Interface, has_rings, ring_list, submit_list};
use crate::support::{Cluster, Node, eventually, noise};

const MEBIBYTE: usize = 1 << 20;
const WRITERS: usize = 16;

type Writer = fn(&File, &[IoSlice]) -> rustix::io::Result<usize>;

/// Has threads `write` so many equal bytes to a file each, again and again, and kills their mount.
/// Gives what is left in the files.
fn write_until_killed(length: usize, write: impl Fn(&File, &[u8]) -> bool + Sync) -> Vec<Vec<u8>> {
    let (cluster, mut command) = (Cluster::up("--sets 1 --mounts 1"), Command::new("sh"));
    command.args(["-c", r#"echo $$ > "$0"; exec "$@""#]).arg(cluster.dir.join("pid"));
    let (mount, under_way) = (BlindMount::under(command, &cluster, "doomed"), AtomicUsize::new(0));
    together(WRITERS + 1, |thread| {
        if thread == WRITERS {
            eventually("every thread writes", || under_way.load(Ordering::Relaxed) == WRITERS);
            return drop(shell(&cluster.dir, "kill -KILL $(cat pid)"));
        }
        let file = File::create(mount.0.join(thread.to_string())).unwrap();
        let mut memory = MmapMut::map_anon(16 + length).unwrap();
        for round in 1..100_000 {
            memory.fill(round as u8);
            if !write(&file, &memory[16..]) {
                break;
            }
            under_way.fetch_add((round == 2).into(), Ordering::Relaxed);
        }
    });
    together(WRITERS, |thread| fs::read(cluster.path(0, &thread.to_string())).unwrap())
}

#[track_caller]
fn assert_whole(files: &[Vec<u8>]) {
    let is_torn = |stripe: &&[u8]| **stripe != [stripe[0]; STRIPE];
    assert_eq!(
        files.iter().flat_map(|file| file.chunks(STRIPE)).filter(is_torn).count(),
        0,
        "stripes are torn"
    );
}

fn small_buffers(bytes: &[u8]) -> Vec<IoSlice<'_>> {
    bytes.chunks(8).map(IoSlice::new).collect()
}

/// A ring's write is refused, and the program then falls back on another call.
#[test]
fn a_mount_that_dies_during_a_long_list_tears_no_stripe() {
    let has_rings = has_rings();
    for write in [|file, list| rustix::io::pwritev(file, list, 0), |file, list| submit_list(file, list, 0)]
        as [Writer; 2]
    {
        assert_whole(&write_until_killed(STRIPE, |file, bytes| {
            let list = small_buffers(bytes);
            has_rings && ring_list(file, &list, 0).is_ok() || write(file, &list) == Ok(STRIPE)
        }));
    }
}

#[test]
fn a_mount_that_dies_during_a_large_write_tears_no_stripe() {
    let has_rings = has_rings();
    for length in [MEBIBYTE, 2 * MEBIBYTE] {
        assert_whole(&write_until_killed(length, |file, bytes| {
            has_rings && Interface::Ring.write(file, bytes, 0, 0).is_ok()
                || file.write_all_at(bytes, 0).is_ok()
        }));
    }
}

#[test]
fn other_machines_appends_land_in_a_long_one_only_at_the_edges_of_stripes() {
    const LENGTH: usize = 8 * MEBIBYTE;
    let cluster = Cluster::up("--sets 1");
    let bytes = vec![1; LENGTH];
    for (name, is_submitted) in [("plain", false), ("submitted", true)] {
        let [ours, theirs] =
            [0, 1].map(|it| File::options().create(true).append(true).open(cluster.path(it, name)).unwrap());
        std::thread::scope(|scope| {
            let write = || {
                if is_submitted {
                    Interface::Native.write(&ours, &bytes, 0, 0)
                } else {
                    rustix::io::write(&ours, &bytes)
                }
            };
            let long = scope.spawn(move || assert_eq!(write(), Ok(LENGTH)));
            while !long.is_finished() {
                (&theirs).write_all(&[2; 101]).unwrap();
            }
        });
        let (mut end, mut left) = (0, LENGTH);
        for run in fs::read(cluster.path(1, name)).unwrap().chunk_by(u8::eq) {
            (end, left) = (end + run.len(), if run[0] == 1 { left - run.len() } else { left });
            assert!(run[0] == 2 || left == 0 || end % STRIPE == 0, "a stripe is torn at {end}");
        }
        assert_eq!(left, 0);
    }
}

#[test]
fn a_program_that_goes_on_after_a_short_append_is_told_if_its_bytes_may_be_there() {
    let cluster = Cluster::up("--sets 1");
    let mut log = File::options().create(true).append(true).open(cluster.path(0, "file")).unwrap();
    let (bytes, own) = (noise(1, 64 * MEBIBYTE), log.try_clone().unwrap());
    let written = std::thread::scope(|scope| {
        let append = scope.spawn(|| log.write(&bytes).unwrap());
        while own.metadata().unwrap().len() < 2 * MEBIBYTE as u64 {}
        (0..2).for_each(|server| cluster.pause(Node::Server(server)));
        append.join().unwrap()
    });
    (0..2).for_each(|server| cluster.signal(Node::Server(server), Signal::CONT));
    cluster.tool("heal --wait 120").succeeded();
    let is_told = (0..3).all(|_| log.write_all(&bytes[written..]).is_err());
    let found = fs::read(cluster.path(1, "file")).unwrap();
    assert!(found == bytes || is_told && bytes.starts_with(&found), "bytes have landed twice");
}

/// A piece that begins long after the pause is cleanly refused, so there may be several tries.
#[test]
fn the_rest_of_a_short_write_is_not_called_refused_if_its_bytes_may_be_there() {
    let (cluster, bytes) = (Cluster::up("--sets 1"), vec![1; 64 * MEBIBYTE]);
    let is_left_in_doubt = |name: &str| {
        let [file, second] = [0; 2].map(|mount| File::create(cluster.path(mount, name)).unwrap());
        let written = std::thread::scope(|scope| {
            let write = scope.spawn(|| file.write_at(&bytes, 0).unwrap());
            while file.metadata().unwrap().len() < 2 * MEBIBYTE as u64 {}
            (4..6).for_each(|server| cluster.pause(Node::Server(server)));
            write.join().unwrap()
        });
        drop(file);
        let rest = rustix::io::pwrite(&second, &bytes[written..], written as u64);
        (4..6).for_each(|server| cluster.signal(Node::Server(server), Signal::CONT));
        cluster.tool("heal --wait 120").succeeded();
        let (is_told, found) = (rest == Err(rustix::io::Errno::IO), fs::read(cluster.path(1, name)).unwrap());
        assert!(is_told || found.len() == written, "refused bytes have landed");
        is_told
    };
    assert!(["1", "2", "3"].into_iter().any(is_left_in_doubt));
}

#[test]
fn a_hidden_large_write_that_is_served_does_not_end_short() {
    if may_switch_user() {
        let cluster = Cluster::up("--sets 1 --mounts 1");
        let blind = BlindMount::new(&cluster);
        let file = File::create(blind.0.join("file")).unwrap();
        assert_eq!(file.write_at(&vec![1; 3 * MEBIBYTE], 101).unwrap(), 3 * MEBIBYTE);
    }
}
