//! A store that has lost a file, or the contents of one, says so when it opens.

use sixfold_disk::MemoryDisk;
use sixfold_protocol::Instant;
use sixfold_protocol::generation::{Loss, Superblock};
use sixfold_store::{BLOCK, Disk, FileName, Options, Store, WalRecord};

use crate::support::*;

type Mishap = fn(&MemoryDisk, FileName);

const REMOVE: Mishap = |disk, file| disk.remove(file).unwrap();
const EMPTY: Mishap = |disk, file| disk.shorten(file, 0).unwrap();
const CUT_SHORT: Mishap = |disk, file| disk.shorten(file, BLOCK).unwrap();
const PUNCH: Mishap = |disk, file| _ = disk.punch(file, std::slice::from_ref(&(0..u64::MAX))).unwrap();

fn open(disk: &MemoryDisk) -> Store {
    open_with(disk.clone(), Options { scrub_bytes_per_second: 0, ..Options::default() })
}

/// A store with three large writes in its WAL.
fn written() -> (MemoryDisk, Store) {
    let disk = MemoryDisk::new();
    let mut store = open(&disk);
    (1..=3)
        .for_each(|seq| sync(&mut store, FILE, WalRecord::Learn(write(seq, seq * 3000..(seq + 1) * 3000))));
    (disk, store)
}

/// Does what a server does a few times a second, and what ends a loss.
fn write_intact_superblock(store: &mut Store) {
    store.write_superblock(&Superblock::default());
    run_jobs(store);
}

#[test]
fn a_wal_file_that_is_missing_or_empty_is_a_loss() {
    for (mishap, file) in [REMOVE, EMPTY].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (disk, _) = written();
        mishap(&disk, FileName::Wal(file));
        assert_eq!(open(&disk).superblock().loss, Some(Loss::Damaged));
    }
}

#[test]
fn a_wal_that_ends_sooner_than_the_superblock_says_is_a_loss() {
    for mishap in [CUT_SHORT, PUNCH] {
        let (disk, mut store) = written();
        write_intact_superblock(&mut store);
        mishap(&disk, FileName::Wal(true));
        assert_eq!(open(&disk).superblock().loss, Some(Loss::Damaged));
    }
}

#[test]
fn a_segment_that_is_missing_or_emptied_is_a_loss_and_counts_once() {
    for mishap in [REMOVE, EMPTY, CUT_SHORT, PUNCH] {
        for has_checkpoint in [false, true] {
            let (disk, mut store) = written();
            if has_checkpoint {
                rest(&mut store, &mut Instant(0));
            }
            sync(&mut store, OTHER, WalRecord::Learn(write(1, 0..1)));
            mishap(&disk, FileName::Segment(0));
            let mut store = open(&disk);
            assert_eq!(store.superblock().loss, Some(Loss::Damaged));
            write_intact_superblock(&mut store);
            assert_eq!(open(&disk).superblock().loss, None);
        }
    }
}

/// Each run of a store begins a segment.
#[test]
fn an_old_segment_is_missed_at_the_start_but_is_opened_only_afterwards() {
    for (mishap, is_missing) in [(REMOVE, true), (EMPTY, false), (CUT_SHORT, false), (PUNCH, false)] {
        let (disk, _) = written();
        (1..=300).for_each(|seq| sync(&mut open(&disk), OTHER, WalRecord::Learn(write(seq, seq..seq + 1))));
        let mut store = open(&disk);
        assert!(store.may_lack_fragments());
        run_jobs(&mut store);
        assert!(!store.may_lack_fragments() && !store.is_unverified());

        mishap(&disk, FileName::Segment(0));
        let mut store = open(&disk);
        assert_eq!(store.superblock().loss, is_missing.then_some(Loss::Damaged));
        run_jobs(&mut store);
        assert_eq!(store.is_unverified(), !is_missing);
    }
}

#[test]
fn a_segment_whose_data_has_all_been_deleted_is_not_missed() {
    let (disk, _) = written();
    let mut store = open(&disk);
    sync(&mut store, FILE, delete(4));
    rest(&mut store, &mut Instant(0));
    assert!(!disk.files().unwrap().into_iter().any(is_extent_store));
    assert_eq!(open(&disk).superblock().loss, None);
}

#[test]
fn a_store_stays_unverified_across_restarts_until_it_has_read_every_fragment() {
    let (disk, mut store) = written();
    rest(&mut store, &mut Instant(0));
    disk.write_and_sync(FileName::Segment(0), 2200 * BLOCK, &[0; BLOCK as usize]).unwrap();
    store.distrust_fragments();
    write_intact_superblock(&mut store);

    let (mut store, mut bad) = (open(&disk), Vec::new());
    while store.is_unverified() {
        store.verify_more();
        run_jobs(&mut store);
        bad.extend(std::iter::from_fn(|| store.poll_damaged()));
        store.handle_repaired();
    }
    assert_eq!(bad, [(FILE, 11_765..11_770)]);
    write_intact_superblock(&mut store);
    assert!(!open(&disk).is_unverified());
}
