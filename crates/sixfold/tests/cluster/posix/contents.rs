//! A file's bytes are the same through every mount and every way of reaching them.

use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use memmap2::MmapMut;
use rustix::fs::{FallocateFlags, OFlags, copy_file_range, fallocate, fcntl_setfl, sendfile};
use rustix::io::Errno;

use super::{open, together};
use crate::support::{Cluster, noise};

fn read_all(file: &File) -> Vec<u8> {
    let mut bytes = vec![0; 1020 << 10];
    let length = file.read_at(&mut bytes, 0).unwrap();
    bytes.truncate(length);
    bytes
}

/// Makes one random change to `bytes` of the file, and the same to the model.
fn change(cluster: &Cluster, mount: usize, model: &mut Vec<u8>, bytes: Range<usize>, step: u64) {
    let file = open(cluster, mount);
    let (offset, length) = (bytes.start as u64, bytes.len() as u64);
    let data = noise(step, bytes.len());
    let old_size = model.len();
    model.resize(old_size.max(bytes.end), 0);
    match data[0] % 6 {
        0 => {
            file.write_all_at(&data, offset).unwrap();
            model[bytes].copy_from_slice(&data);
        }
        1 => {
            file.set_len(model.len() as u64).unwrap();
            // SAFETY: nobody else changes the file while it is mapped.
            let mut map = unsafe { MmapMut::map_mut(&file) }.unwrap();
            assert!(map[..] == model[..], "the mapping differs at step {step}");
            map[bytes.clone()].copy_from_slice(&data);
            map.flush().unwrap();
            model[bytes].copy_from_slice(&data);
        }
        2 => {
            file.set_len(offset).unwrap();
            model.truncate(bytes.start);
        }
        3 => {
            fallocate(&file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, length).unwrap();
            model[bytes].fill(0);
            model.truncate(old_size);
        }
        4 => {
            fallocate(&file, FallocateFlags::ZERO_RANGE, offset, length).unwrap();
            model[bytes].fill(0);
        }
        _ => fallocate(&file, FallocateFlags::empty(), offset, length).unwrap(),
    }
}

#[test]
fn random_writes_maps_truncations_and_holes_match_a_model_on_every_mount() {
    let cluster = Cluster::up("--sets 1 --mounts 3");
    let (watcher, mut model, mut random) = (open(&cluster, 2), Vec::new(), fastrand::Rng::with_seed(1));
    for step in 0..1500 {
        let (start, length_max) = (random.usize(..200_000), 1 << random.usize(..17));
        change(&cluster, random.usize(..2), &mut model, start..start + random.usize(1..=length_max), step);
        assert!(read_all(&watcher) == model, "the file differs at step {step}");
    }
}

#[test]
fn a_reader_never_sees_half_of_a_write_of_1020_kib() {
    const LENGTH: usize = 1020 << 10;
    let cluster = Cluster::up("--sets 1 --mounts 3");
    open(&cluster, 0).write_all(&[0; LENGTH]).unwrap();
    together(3, |mount| {
        let file = open(&cluster, mount);
        for round in 0..20 {
            let buffer = vec![(3 * round + mount) as u8; LENGTH + 1];
            assert_eq!(file.write_at(&buffer[1..], 0).unwrap(), LENGTH);
            let seen = read_all(&file);
            assert!(seen.len() == LENGTH && seen.iter().all(|&byte| byte == seen[0]));
        }
    });
}

#[test]
fn the_size_that_the_kernel_last_saw_decides_nothing() {
    let cluster = Cluster::up("--sets 1 --mounts 2");
    let (mut ours, mut theirs) = (open(&cluster, 0), open(&cluster, 1));
    let mut text = String::new();

    theirs.write_all(b"one ").unwrap();
    ours.read_to_string(&mut text).unwrap();
    assert_eq!(text, "one ");

    theirs.write_all(b"two ").unwrap();
    assert_eq!(ours.seek(SeekFrom::End(0)).unwrap(), 8);

    theirs.write_all(b"three ").unwrap();
    fcntl_setfl(&ours, OFlags::APPEND).unwrap();
    ours.write_all(b"four").unwrap();
    fcntl_setfl(&ours, OFlags::empty()).unwrap();
    ours.write_all_at(b"ONE", 0).unwrap();
    assert_eq!(read_all(&theirs), b"ONE two three four");

    File::create(cluster.path(1, "file")).unwrap();
    assert_eq!(read_all(&ours), b"");
}

#[test]
fn a_copy_in_the_kernel_takes_the_bytes_that_are_there_after_a_stat() {
    let cluster = Cluster::up("--sets 1 --mounts 2");
    let (source, copy) = (open(&cluster, 0), File::create(cluster.path(0, "copy")).unwrap());
    for seed in 0..2 {
        open(&cluster, 1).write_all(&noise(seed, 50_000)).unwrap();
        source.metadata().unwrap();
        assert_eq!(copy_file_range(&source, Some(&mut 0), &copy, Some(&mut 0), 1 << 30), Ok(50_000));
        assert!(fs::read(cluster.path(1, "copy")).unwrap() == noise(seed, 50_000));
        assert_eq!(
            sendfile(File::create(cluster.path(0, "sent")).unwrap(), &source, Some(&mut 0), 1 << 30),
            Ok(50_000)
        );
        assert!(fs::read(cluster.path(1, "sent")).unwrap() == noise(seed, 50_000));
    }
}

#[test]
fn a_hole_costs_nothing_however_large() {
    let cluster = Cluster::up("--sets 1 --mounts 2");
    let file = open(&cluster, 0);
    file.write_all_at(b"end", 1 << 60).unwrap();
    let mut seen = [1; 8];
    assert_eq!(open(&cluster, 1).read_at(&mut seen, (1 << 60) - 2).unwrap(), 5);
    assert_eq!(&seen[..5], b"\0\0end");
    assert_eq!(rustix::fs::fstat(&file).unwrap().st_blocks, 8);
    assert_eq!(fallocate(&file, FallocateFlags::COLLAPSE_RANGE, 0, 4096), Err(Errno::OPNOTSUPP));
}
