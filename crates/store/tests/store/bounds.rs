//! The work and the memory of a store are bounded, whatever has been written and deleted before.

use std::ops::Range;

use sixfold_disk::MemoryDisk;
use sixfold_protocol::Instant;
use sixfold_protocol::entry::Change;
use sixfold_protocol::item::Key;
use sixfold_store::{BLOCK, Index, Job, Options, Store, WalRecord};

use crate::support::*;

/// One fragment at every other stripe.
fn sparse(seq: u64, count: u64) -> WalRecord {
    let fragment = fragments(0..1, seq);
    let runs = (0..count).map(|number| (2 * number, fragment.clone())).collect();
    WalRecord::Learn(entry(seq, Change { metadata: alive(), runs, ..Change::default() }))
}

#[test]
fn neither_a_checkpoint_nor_a_read_of_a_hole_passes_all_the_deleted_spans_of_a_file() {
    let (disk, mut now) = (MemoryDisk::new(), Instant(0));
    let mut store = open_with(disk.clone(), Options { scrub_bytes_per_second: 0, ..Options::default() });
    let truncation =
        Change { metadata: alive(), holes: Vec::from_iter(Some(0..u64::MAX)), ..Change::default() };
    for record in [sparse(1, 10_000), WalRecord::Learn(entry(2, truncation))] {
        sync(&mut store, FILE, record);
        rest(&mut store, &mut now);
    }
    let before = disk.deleted_rows_passed();
    assert!(read(&mut store, FILE, 100..101).extents.is_empty());
    assert!(disk.deleted_rows_passed() - before < 200);
    sync(&mut store, FILE, sparse(3, 2000));
    rest(&mut store, &mut now);
    assert!(disk.deleted_rows_passed() - before < 3000);
}

#[test]
fn listing_a_files_locks_passes_none_that_are_gone() {
    let (disk, mut now) = (MemoryDisk::new(), Instant(0));
    let mut store = open_with(disk.clone(), Options::default());
    let key = |number: u64| Key::new(Key::ADVISORY_LOCKS, &number.to_be_bytes());
    let mut change = |seq, taken: Range<u64>, given_up: Range<u64>, expected: Range<u64>| {
        let taken = taken.map(|number| (key(number), Some("lock".into())));
        sync(&mut store, FILE, set_items(seq, taken.chain(given_up.map(|number| (key(number), None)))));
        for _ in 0..2 {
            let before = disk.deleted_rows_passed();
            assert!(store.lock_keys(FILE, version(seq)).unwrap().into_iter().eq(expected.clone().map(key)));
            assert_eq!(disk.deleted_rows_passed(), before);
            rest(&mut store, &mut now);
        }
    };
    change(1, 0..1000, 0..0, 0..1000);
    change(2, 1000..1010, 0..995, 995..1010);
    change(3, 0..0, 995..1010, 0..0);
}

#[test]
fn a_store_takes_no_more_while_many_bulk_fragments_wait_for_a_slow_disk() {
    let mut store = open_with(MemoryDisk::new(), Options::tiny());
    let mut seq = 0;
    while store.has_room() {
        seq += 1;
        store.log(FILE, WalRecord::Learn(write(seq, 0..100))).unwrap();
        assert!(seq < 100);
    }
    run_jobs(&mut store);
    assert!(store.has_room());
}

/// Whichever checkpoint the power fails after, what has been deleted stays so, and its space comes back.
#[test]
fn a_file_of_many_spans_is_deleted_a_few_at_a_time() {
    let options = Options { deleted_spans: 100, ..Options::default() };
    for checkpoints in 1..5 {
        let (disk, mut now) = (MemoryDisk::new(), Instant(0));
        let mut store = open_with(disk.clone(), options);
        sync(&mut store, FILE, sparse(1, 1000));
        rest(&mut store, &mut now);
        sync(&mut store, FILE, WalRecord::Erase);
        let (rows, finished) = (disk.scan(vec![0]..vec![u8::MAX]).count(), store.stats().checkpoints);
        while store.stats().checkpoints < finished + checkpoints {
            now = now + options.age;
            store.tick(now);
            store.poll_job().into_iter().for_each(|job| store.handle_done(job.run()).unwrap());
        }
        assert!(rows - disk.scan(vec![0]..vec![u8::MAX]).count() < 110 * checkpoints as usize);

        sync_wal(&mut store, WalRecord::Learn(write(1, 1500..1501)));
        let mut store = open_with(disk.clone(), options);
        for _ in 0..2 {
            assert_eq!(joined(&read(&mut store, FILE, 0..2000)), fragments(1500..1501, 1));
            rest(&mut store, &mut now);
        }
        assert_eq!(disk.used_bytes(is_extent_store), BLOCK);
    }
}

/// Syncs a record, and runs no job in the background.
fn sync_wal(store: &mut Store, record: WalRecord) {
    store.log(FILE, record).unwrap();
    std::iter::from_fn(|| store.poll_job()).filter(Job::is_urgent).for_each(|job| drop(job.run()));
}
