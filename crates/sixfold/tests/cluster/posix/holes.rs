//! `SEEK_DATA` and `SEEK_HOLE` find holes, and never take data for one.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use memmap2::MmapMut;
use rustix::fs::{FallocateFlags, SeekFrom, fallocate, seek};
use rustix::io::Errno;

use super::{open, shell};
use crate::support::Cluster;

const STRIPE: u64 = sixfold_protocol::STRIPE as u64;

fn runs_of_data(file: &File) -> Vec<Range<u64>> {
    let mut runs: Vec<Range<u64>> = Vec::new();
    loop {
        match seek(file, SeekFrom::Data(runs.last().map_or(0, |run| run.end))) {
            Err(Errno::NXIO) => return runs,
            start => runs.push(start.unwrap()..seek(file, SeekFrom::Hole(start.unwrap())).unwrap()),
        }
        assert!(!runs.last().unwrap().is_empty(), "{runs:?}");
    }
}

#[test]
fn seeks_on_every_mount_match_a_model_of_the_holes() {
    let cluster = Cluster::up("--sets 1 --mounts 2");
    let (files, mut random) = ([0, 1].map(|mount| open(&cluster, mount)), fastrand::Rng::with_seed(1));
    let (mut has_data, mut size) = ([false; 64], 0);
    for step in 0..300 {
        let (file, start) = (&files[random.usize(..2)], random.u64(..50 * STRIPE));
        let end = start + random.u64(1..8 * STRIPE);
        let touched = (start / STRIPE) as usize..end.div_ceil(STRIPE) as usize;
        match random.u8(..5) {
            0 => {
                file.set_len(start).unwrap();
                has_data[start.div_ceil(STRIPE) as usize..].fill(false);
                size = start;
            }
            1 | 2 => {
                let how = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                fallocate(file, how, touched.start as u64 * STRIPE, touched.len() as u64 * STRIPE).unwrap();
                has_data[touched].fill(false);
            }
            _ => {
                file.write_all_at(&vec![1; (end - start) as usize], start).unwrap();
                has_data[touched].fill(true);
                size = size.max(end);
            }
        }
        for (file, from) in files.iter().flat_map(|file| [0, start, end, size].map(|from| (file, from))) {
            let first = |wanted| {
                let stripe = (from / STRIPE..64).find(|stripe| has_data[*stripe as usize] == wanted)?;
                Some(from.max(stripe * STRIPE)).filter(|found| *found < size)
            };
            let expected = [first(true), first(false).or((from < size).then_some(size))];
            let found = [SeekFrom::Data(from), SeekFrom::Hole(from)].map(|to| seek(file, to));
            assert_eq!(found, expected.map(|it| it.ok_or(Errno::NXIO)), "from {from} at step {step}");
        }
    }
}

#[test]
fn a_store_into_a_mapped_hole_is_data_before_it_is_saved() {
    let cluster = Cluster::up("--sets 1 --mounts 2");
    let file = open(&cluster, 0);
    file.set_len(1 << 30).unwrap();
    // SAFETY: nobody else changes the file.
    let mut map = unsafe { MmapMut::map_mut(&file) }.unwrap();
    for (mount, offset) in [(0, 500 << 20), (1, 700 << 20), (0, 100 << 20), (0, (1 << 30) - 1)] {
        let seeker = File::open(cluster.path(mount, "file")).unwrap();
        runs_of_data(&seeker);
        map[offset as usize] = 1;
        let runs = runs_of_data(&seeker);
        assert!(runs.iter().any(|run| run.contains(&offset)), "{offset} is not in {runs:?}");
        assert!(runs[0].start > 50 << 20, "{runs:?}");
    }
}

/// Otherwise the hole would come back between two seeks, whenever the pages were dropped.
#[test]
fn a_load_from_a_mapped_hole_leaves_it_a_hole() {
    let cluster = Cluster::up("--sets 1 --mounts 1");
    let file = open(&cluster, 0);
    file.set_len(1 << 20).unwrap();
    let mut pages = super::mappings::map(&file);
    assert_eq!(runs_of_data(&file), []);
    pages[STRIPE as usize] = 1;
    assert_eq!(runs_of_data(&file), Vec::from_iter(Some(STRIPE..2 * STRIPE)));
}

#[test]
fn a_copy_skips_the_holes() {
    let cluster = Cluster::up("--sets 1 --mounts 2");
    let file = open(&cluster, 0);
    file.set_len(1 << 50).unwrap();
    file.write_all_at(b"payload", 1 << 45).unwrap();
    shell(&cluster.path(1, ""), "timeout 60 cp file copy");
    let (copy, mut seen) = (File::open(cluster.path(0, "copy")).unwrap(), [0; 7]);
    copy.read_exact_at(&mut seen, 1 << 45).unwrap();
    assert_eq!((&seen, copy.metadata().unwrap().len()), (b"payload", 1 << 50));
    assert_eq!(runs_of_data(&copy), runs_of_data(&file));
}
