//! The work and the memory of a store are bounded, whatever has been written and deleted before.

use std::ops::Range;

use sixfold_disk::MemoryDisk;
use sixfold_protocol::entry::Change;
use sixfold_protocol::inventory::Scope;
use sixfold_protocol::item::Key;
use sixfold_protocol::query::BUCKETS;
use sixfold_protocol::{InodeId, Instant, SetId};
use sixfold_store::{BLOCK, Deferred, Index, Job, Options, Store, WalRecord};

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
    let options = Options { deleted_rows: 100, ..Options::default() };
    for checkpoints in 1..5 {
        let (disk, mut now) = (MemoryDisk::new(), Instant(0));
        let mut store = open_with(disk.clone(), options);
        sync(&mut store, FILE, sparse(1, 1000));
        rest(&mut store, &mut now);
        erase_in_part(&mut store, &disk, &mut now, checkpoints);

        sync_wal(&mut store, WalRecord::Learn(write(1, 1500..1501)));
        let mut store = open_with(disk.clone(), options);
        for _ in 0..2 {
            assert_eq!(joined(&read(&mut store, FILE, 0..2000)), fragments(1500..1501, 1));
            rest(&mut store, &mut now);
        }
        assert_eq!(disk.used_bytes(is_extent_store), BLOCK);
    }
}

/// As when a server that has missed the emptying of a directory hears that it is gone.
#[test]
fn the_items_of_an_erased_copy_are_deleted_a_few_at_a_time() {
    let options = Options { deleted_rows: 100, ..Options::default() };
    let item = |number: u64| (Key(number.to_be_bytes().to_vec().into()), Some("name".into()));
    for checkpoints in 1..4 {
        let (disk, mut now) = (MemoryDisk::new(), Instant(0));
        let mut store = open_with(disk.clone(), options);
        sync(&mut store, FILE, set_items(1, (0..1000).map(item)));
        rest(&mut store, &mut now);
        erase_in_part(&mut store, &disk, &mut now, checkpoints);

        sync_wal(&mut store, set_items(1, [item(900)]));
        let mut store = open_with(disk.clone(), options);
        let page = store.items(FILE, version(1), Key::all()).unwrap().unwrap().load().unwrap();
        assert_eq!(page.items, [(item(900).0, "name".into())]);
    }
}

#[test]
fn an_inode_that_is_erased_and_made_again_has_none_of_its_old_locks() {
    let (disk, mut now) = (MemoryDisk::new(), Instant(0));
    let mut store = open_with(disk.clone(), Options::tiny());
    let key = |number: u64| Key::new(Key::ADVISORY_LOCKS, &number.to_be_bytes());
    let take = |numbers: Range<u64>| set_items(1, numbers.map(|number| (key(number), Some("lock".into()))));
    sync(&mut store, FILE, take(0..100));
    rest(&mut store, &mut now);
    erase_in_part(&mut store, &disk, &mut now, 1);
    sync(&mut store, FILE, take(100..101));
    rest(&mut store, &mut now);
    assert_eq!(store.lock_keys(FILE, version(1)).unwrap(), [key(100)].into());
}

/// Erases the file, and checks that so many checkpoints remove only their share of its rows.
fn erase_in_part(store: &mut Store, disk: &MemoryDisk, now: &mut Instant, checkpoints: u64) {
    sync(store, FILE, WalRecord::Erase);
    let (rows, finished) = (disk.scan(vec![0]..vec![u8::MAX]).count(), store.stats().checkpoints);
    while store.stats().checkpoints < finished + checkpoints {
        *now = *now + store.options().age;
        store.tick(*now);
        store.poll_job().into_iter().for_each(|job| store.handle_done(job.run()).unwrap());
    }
    assert!(rows - disk.scan(vec![0]..vec![u8::MAX]).count() < 110 * checkpoints as usize);
}

/// What a job loads does not hold the server up, and may pass any number.
#[test]
fn no_list_of_inodes_passes_a_deleted_row_outside_its_job() {
    let (disk, mut now) = (MemoryDisk::new(), Instant(0));
    let mut store = open_with(disk.clone(), Options::default());
    for record in [WalRecord::Promise(1), WalRecord::Erase] {
        (2..10_000).for_each(|number| store.log(InodeId(number << 12), record.clone()).unwrap());
        rest(&mut store, &mut now);
    }
    let scope = Scope { buckets: (0..BUCKETS as u16).collect(), from: None };
    let overtaken = store.inventory_rows(scope).load().unwrap();
    sync(&mut store, FILE, WalRecord::Whole(version(1), alive()));
    rest(&mut store, &mut now);

    let before = disk.deleted_rows_passed();
    assert!(store.inventory(overtaken).unwrap().inodes.keys().eq([&FILE]));
    let lists = [store.unsettled_in_index(InodeId(0), 100), store.quarantined_in_index(InodeId(0), 100)];
    assert!(lists.iter().all(Deferred::needs_disk));
    assert_eq!(disk.deleted_rows_passed(), before);
}

/// Syncs a record, and runs no job in the background.
fn sync_wal(store: &mut Store, record: WalRecord) {
    store.log(FILE, record).unwrap();
    std::iter::from_fn(|| store.poll_job()).filter(Job::is_urgent).for_each(|job| drop(job.run()));
}

/// Each of 600 clients counts up through a block of its own, and some of its creates fail.
#[test]
fn a_new_inode_needs_no_search_of_the_index_and_an_old_one_is_never_taken_for_new() {
    let (disk, mut rng, mut now) = (MemoryDisk::new(), fastrand::Rng::with_seed(0), Instant(0));
    let mut store = open_with(disk.clone(), Options::default());
    let (mut next, mut made) = (Vec::from_iter((1..=600).map(|client| client << 20)), Vec::new());
    for count in 1..=30_000 {
        let number = &mut next[rng.usize(..600)];
        *number += rng.u64(1..3);
        let (inode, before) = (InodeId::new(*number, SetId(0), false), disk.rows_read());
        assert!(store.is_in_memory(inode));
        store.log(inode, WalRecord::Whole(version(1), alive())).unwrap();
        assert_eq!(disk.rows_read(), before);
        made.push(inode);
        if count % 10_000 == 0 {
            rest(&mut store, &mut now);
            store = open_with(disk.clone(), Options::default());
        }
    }
    assert!(
        made.into_iter()
            .all(|inode| !store.is_in_memory(inode) && committed(&mut store, inode) == version(1))
    );
}

#[test]
fn files_that_live_for_seconds_cost_the_index_no_row_and_no_search() {
    let (disk, mut now) = (MemoryDisk::new(), Instant(0));
    let options = Options { scrub_bytes_per_second: 0, ..Options::default() };
    let mut store = open_with(disk.clone(), options);
    let (files, rows) = (Vec::from_iter((2..1000).map(|it| InodeId::new(it, SetId(0), false))), || {
        disk.scan(vec![3]..vec![u8::MAX]).count()
    });
    let (rows_before, searches) = (rows(), disk.rows_read());
    for &file in &files {
        [WalRecord::Learn(write(1, 0..1)), delete(2)].into_iter().for_each(|it| store.log(file, it).unwrap());
    }
    rest(&mut store, &mut now);
    let saved = disk.snapshot();
    let mut batch = store.oldest_tombstones(usize::MAX).load().unwrap();
    assert!(batch.inodes.len() == files.len() && store.stats().checkpoints > 0);
    batch.inodes.drain(..).for_each(|file| store.log(file, WalRecord::Erase).unwrap());
    store.requeue_tombstones(batch);
    rest(&mut store, &mut now);
    assert_eq!((disk.rows_read(), rows(), disk.deleted_rows_passed()), (searches, rows_before, 0));

    // Those that are not erased outlast a restart, and get their rows in the end.
    disk.restore(&saved);
    let mut store = open_with(disk.clone(), options);
    for seq in 1..=options.young_checkpoints {
        assert_eq!(store.oldest_tombstones(usize::MAX).load().unwrap().inodes.len(), files.len());
        sync(&mut store, InodeId::ROOT, set_items(seq, []));
        rest(&mut store, &mut now);
    }
    let mut store = open_with(disk.clone(), options);
    assert!(rows() > files.len() && files.iter().all(|file| store.replica(*file).unwrap().is_tombstone()));
    assert_eq!(store.oldest_tombstones(usize::MAX).load().unwrap().inodes.len(), files.len());
}
