//! Writes that the kernel cuts inside a stripe, by callers whose calls `/proc` does not show.

use std::fs::{self, File};
use std::io::{IoSlice, Write};
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering};

use memmap2::MmapMut;
use rustix::process::Signal;
use sixfold_protocol::STRIPE;

use super::stale_ends::BlindMount;
use super::unprivileged::blindfolded;
use super::writes::{in_both_modes, overwrite_beside_a_reader};
use super::{may_switch_user, open, shell, together};
use crate::asynchronous_io::{Interface, ring_list_around, submit_list_around};
use crate::support::{Cluster, Node, eventually, noise};

const MEBIBYTE: usize = 1 << 20;
const WRITERS: usize = 16;

/// Has threads `write` so many equal bytes to a file each, again and again, and kills their mount, which the shell in `command` starts.
/// Gives what is left in the files.
fn write_until_killed(
    mut command: Command,
    length: usize,
    write: impl Fn(&File, &[u8]) -> bool + Sync,
) -> Vec<Vec<u8>> {
    let cluster = Cluster::up("--sets 1 --mounts 1");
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

fn has_rings() -> bool {
    Interface::all().contains(&Interface::Ring)
}

#[test]
fn a_mount_that_dies_during_a_rings_long_list_tears_no_stripe() {
    if has_rings() {
        assert_whole(&write_until_killed(Command::new("sh"), STRIPE, |file, bytes| {
            ring_list_around(file, &mut small_buffers(bytes), 0, |_| ()) == Ok(STRIPE)
        }));
    }
}

/// That stands for a ring which another thread has just unmapped. The writers' rings come to lie between its mappings.
#[test]
fn nor_does_it_beside_a_ring_that_cannot_be_read() {
    if has_rings() {
        // SAFETY: the array is as large as a ring's parameters, and nothing uses the mappings.
        unsafe {
            let ring = libc::syscall(libc::SYS_io_uring_setup, 1, [0_u32; 30].as_mut_ptr()) as i32;
            let map =
                |_| libc::mmap(std::ptr::null_mut(), 64, libc::PROT_NONE, libc::MAP_SHARED, ring, 1 << 28);
            for entries in [(); 256].map(map).into_iter().step_by(2) {
                assert_eq!(libc::munmap(entries, 64), 0);
            }
        }
        a_mount_that_dies_during_a_rings_long_list_tears_no_stripe();
    }
}

#[test]
fn a_mount_that_dies_during_a_rings_large_write_tears_no_stripe() {
    if has_rings() {
        assert_whole(&write_until_killed(Command::new("sh"), 2 * MEBIBYTE, |file, bytes| {
            Interface::Ring.write(file, bytes, 0, 0) == Ok(bytes.len())
        }));
    }
}

#[test]
#[ignore = "known issue: torn-unforecast-write"]
fn a_mount_that_dies_during_a_large_write_that_it_cannot_read_tears_no_stripe() {
    if may_switch_user() {
        let write = |file: &File, bytes: &[u8]| file.write_all_at(bytes, 0).is_ok();
        assert_whole(&write_until_killed(blindfolded("sh"), 2 * MEBIBYTE, write));
    }
}

/// The program changes its list once the kernel has a copy, and before the mount reads it.
#[test]
fn a_list_that_is_used_again_after_its_submission_lends_the_write_no_bytes() {
    let cluster = Cluster::up("--sets 1");
    // From now on, a submission asks the mount nothing.
    if !has_rings() || Interface::Ring.write(open(&cluster, 0), b"x", 0, 0) != Ok(1) {
        return assert!(!has_rings());
    }
    for (appends, length) in [(false, 4096), (true, 4096), (false, 2048), (true, 2048), (true, 7000)] {
        let name = format!("{appends}{length}");
        let file = &File::options()
            .create_new(true)
            .write(true)
            .append(appends)
            .open(cluster.path(0, &name))
            .unwrap();
        let mut buffers = small_buffers(&[1; 7000][..length]);
        buffers.resize(buffers.len().max(512), IoSlice::new(&[]));
        cluster.pause(Node::Client(0));
        let written = ring_list_around(file, &mut buffers, 0, |buffers| {
            buffers[256..].fill(IoSlice::new(&[2; 8]));
            cluster.signal(Node::Client(0), Signal::CONT);
        });
        assert_eq!((written, fs::read(cluster.path(1, &name)).unwrap()), (Ok(length), vec![1; length]));
    }
}

#[test]
fn an_asynchronous_write_is_not_taken_for_a_plain_one_of_its_first_pieces_length() {
    const BUFFER: usize = 512;
    in_both_modes(|cluster, path, writer| {
        let (other, offset) =
            (File::create(path.with_extension("other")).unwrap(), MEBIBYTE + STRIPE / 2 - 256 * BUFFER);
        overwrite_beside_a_reader(&writer, &open(cluster, 1), |file, memory| {
            let plain = || other.write_all_at(&memory[..256 * BUFFER], 0).unwrap();
            let buffers = [IoSlice::new(&memory[..BUFFER]); 512];
            assert_eq!(submit_list_around(file, &buffers, offset as u64, plain), Ok(512 * BUFFER));
        });
    });
}

#[test]
#[ignore = "known issue: torn-unforecast-write"]
fn a_mount_that_dies_during_a_long_list_that_it_cannot_read_tears_no_stripe() {
    if may_switch_user() {
        let write =
            |file: &File, bytes: &[u8]| rustix::io::pwritev(file, &small_buffers(bytes), 0) == Ok(STRIPE);
        assert_whole(&write_until_killed(blindfolded("sh"), STRIPE, write));
    }
}

#[test]
fn other_machines_appends_land_in_a_long_one_only_at_the_edges_of_stripes() {
    const LENGTH: usize = 8 * MEBIBYTE;
    let cluster = Cluster::up("--sets 1");
    let bytes = vec![1; LENGTH];
    for interface in Interface::all() {
        let name = format!("{interface:?}");
        let [ours, theirs] =
            [0, 1].map(|it| File::options().create(true).append(true).open(cluster.path(it, &name)).unwrap());
        std::thread::scope(|scope| {
            let long = scope.spawn(|| assert_eq!(interface.write(&ours, &bytes, 0, 0), Ok(LENGTH)));
            while !long.is_finished() {
                (&theirs).write_all(&[2; 101]).unwrap();
            }
        });
        let (mut end, mut left) = (0, LENGTH);
        for run in fs::read(cluster.path(1, &name)).unwrap().chunk_by(u8::eq) {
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
fn a_large_write_that_has_no_forecast_does_not_end_short() {
    if may_switch_user() {
        let cluster = Cluster::up("--sets 1 --mounts 1");
        let blind = BlindMount::new(&cluster);
        let file = File::create(blind.0.join("file")).unwrap();
        assert_eq!(file.write_at(&vec![1; 3 * MEBIBYTE], 101).unwrap(), 3 * MEBIBYTE);
    }
}
