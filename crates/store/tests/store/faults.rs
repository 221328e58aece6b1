//! One promise at a time, on a simulated disk.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rustix::io::Errno;
use sixfold_disk::MemoryDisk;
use sixfold_protocol::entry::{Change, FragmentRange};
use sixfold_protocol::inventory::{Cursor, Scope};
use sixfold_protocol::item::Key;
use sixfold_protocol::message::Space;
use sixfold_protocol::query::bucket_of;
use sixfold_protocol::{FRAGMENT, InodeId, Instant};
use sixfold_store::{Disk, FileName, Index, Job, Options, Patch, Store, StoreError, WalRecord};

use crate::model::stripes_of;
use crate::support::*;

fn open(disk: &MemoryDisk) -> Store {
    Store::open_or_format(
        disk.clone(),
        IDENTITY,
        Options { wal_bytes: 1 << 20, ..Options::tiny() },
        sixfold_store::Format::New,
    )
    .unwrap()
}

fn new() -> (MemoryDisk, Store, Instant) {
    let disk = MemoryDisk::new();
    (disk.clone(), open(&disk), Instant(0))
}

fn append(store: &mut Store, seqs: Range<u64>) {
    seqs.for_each(|seq| sync(store, FILE, WalRecord::Learn(write(seq, seq - 1..seq))));
}

/// The WAL file that the first checkpoint chose.
const WAL: FileName = FileName::Wal(true);

#[test]
fn a_batch_shares_one_sync_and_writes_no_row() {
    let (_, mut store, mut now) = new();
    (1..=20).for_each(|seq| store.log(FILE, WalRecord::Accept(write(seq, 0..1))).unwrap());
    run_jobs(&mut store);
    sync(&mut store, FILE, WalRecord::Committed(version(20)));
    assert_eq!((store.stats().syncs, store.stats().index_writes), (1, 0));
    rest(&mut store, &mut now);
    assert_eq!(
        (store.stats().index_writes, store.stats().extent_store_bytes),
        (1, 4096),
        "overwrites coalesce"
    );
}

#[test]
fn a_copy_that_is_written_off_shows_as_absent_and_comes_back_whole() {
    for has_checkpoint in [false, true] {
        let (disk, mut store, mut now) = new();
        append(&mut store, 1..4);
        sync(&mut store, FILE, WalRecord::Accept(write(4, 0..1)));
        let before = store.replica(FILE).unwrap().clone();
        sync(&mut store, FILE, WalRecord::WriteOff);
        if has_checkpoint {
            rest(&mut store, &mut now);
        }
        drop(store);

        let mut store = open(&disk);
        assert_eq!(store.replica(FILE).unwrap().replica_state, Default::default());
        assert!(store.fragments(FILE, sixfold_protocol::Version::ZERO, 0..3).unwrap().is_none());
        let scope = Scope::of_bucket(bucket_of(FILE));
        assert_eq!(inventory(&mut store, scope.clone()).unwrap().inodes, [].into());
        let rows = store.inventory_rows(scope).load().unwrap();
        assert_eq!(store.holdings(rows).unwrap().inodes, [(FILE, before.replica_state)].into());
        sync(&mut store, FILE, WalRecord::Restore);
        assert_eq!(*store.replica(FILE).unwrap(), before);
        assert_eq!(joined(&read(&mut store, FILE, 2..3)), fragments(2..3, 3));
    }
}

#[test]
fn a_drained_store_remembers_what_is_committed() {
    let (disk, mut store, _) = new();
    sync(&mut store, FILE, WalRecord::Accept(write(1, 0..1)));
    sync(&mut store, FILE, WalRecord::Committed(version(1)));
    assert!(!store.drain());
    run_jobs(&mut store);
    assert!(store.drain());
    drop(store);
    assert_eq!(committed(&mut open(&disk), FILE), version(1));
}

#[test]
fn bulk_fragments_are_written_once_and_hold_up_only_their_own_inode() {
    let (_, mut store, mut now) = new();
    store.log(FILE, WalRecord::Learn(write(1, 0..1024))).unwrap();
    let slow = store.poll_job().unwrap();
    sync(&mut store, FILE, WalRecord::Promise(1));
    sync(&mut store, OTHER, WalRecord::Promise(1));
    assert!(store.position(FILE).is_some() && store.position(OTHER).is_none());
    store.handle_done(slow.run()).unwrap();
    rest(&mut store, &mut now);
    assert!(store.position(FILE).is_none());
    assert!(store.stats().extent_store_bytes + store.stats().wal_bytes < 1050 * FRAGMENT as u64);
}

#[test]
fn bulk_entries_that_arrive_during_a_write_share_the_next_one_and_one_wal_batch() {
    let (_, mut store, jobs) = accepting_bulk();
    store.log(OTHER, WalRecord::Accept(write(2, 0..16))).unwrap();
    for job in jobs {
        assert!(store.poll_job().is_none());
        store.handle_done(job.run()).unwrap();
    }
    store.log(FILE, WalRecord::Accept(write(3, 0..16))).unwrap();
    let jobs: Vec<_> = std::iter::from_fn(|| store.poll_job()).collect();
    assert_eq!(jobs.len(), 2);
    jobs.into_iter().for_each(|job| store.handle_done(job.run()).unwrap());
    assert!(store.position(FILE).is_none() && store.position(OTHER).is_none());
}

/// A store that has just accepted a bulk entry, and the jobs for its WAL record and for its fragments.
fn accepting_bulk() -> (MemoryDisk, Store, [Job; 2]) {
    let (disk, mut store, _) = new();
    append(&mut store, 1..2);
    store.log(FILE, WalRecord::Accept(write(2, 0..100))).unwrap();
    let jobs = [(); 2].map(|()| store.poll_job().expect("both syncs run at once"));
    (disk, store, jobs)
}

#[test]
fn a_bulk_entry_counts_only_when_both_its_record_and_its_fragments_are_synced() {
    for first in [0, 1] {
        let (disk, mut store, mut jobs) = accepting_bulk();
        jobs.rotate_left(first);
        let [first, second] = jobs;
        store.handle_done(first.run()).unwrap();
        assert!(store.position(FILE).is_some());
        let restarted = MemoryDisk::new();
        restarted.restore(&disk.snapshot());
        assert_eq!(open(&restarted).replica(FILE).unwrap().replica_state.last, version(1));

        store.handle_done(second.run()).unwrap();
        assert!(store.position(FILE).is_none());
        assert_eq!(open(&disk).replica(FILE).unwrap().prepared, [write(2, 0..100)]);
    }
}

#[test]
fn unsynced_fragments_that_a_restart_has_shown_survive_a_power_cut() {
    let (disk, _, [record, fragments]) = accepting_bulk();
    record.run();
    disk.fail_syncs(true);
    fragments.run();
    disk.fail_syncs(false);
    for seed in 0..4 {
        assert_eq!(open(&disk).replica(FILE).unwrap().replica_state.last, version(2));
        disk.power_cut(seed);
    }
}

#[test]
fn a_read_that_fails_at_a_restart_stops_the_store_and_discards_nothing() {
    use FileName::{Identity, Segment, Superblock, Wal};
    for file in [Identity, Superblock, Wal(true), Segment(0)] {
        for errno in [Errno::IO, Errno::MFILE, Errno::NOMEM, Errno::INVAL] {
            let (disk, store, jobs) = accepting_bulk();
            jobs.into_iter().for_each(|job| drop(job.run()));
            drop(store);
            disk.fail_reads(Some((file, errno.raw_os_error())));
            let refusal = Store::open(disk.clone(), IDENTITY, Options::default()).err();
            assert!(matches!(refusal, Some(StoreError::Io(_))), "{errno} in {file}: {refusal:?}");
            disk.fail_reads(None);
            let mut store = open(&disk);
            assert_eq!(store.superblock().loss, None);
            assert_eq!(store.replica(FILE).unwrap().replica_state.last, version(2));
        }
    }
}

/// Only a bug can have written a row that passes its checksum and means nothing.
#[test]
fn a_row_that_makes_no_sense_stops_the_store_and_discards_nothing() {
    let (disk, mut store, mut now) = new();
    sync(&mut store, FILE, WalRecord::Learn(write(1, 0..1)));
    rest(&mut store, &mut now);
    drop(store);
    let (key, good) = disk.scan(vec![0]..vec![u8::MAX]).next().unwrap().unwrap();
    let set_row = |value| disk.commit([(key.to_vec(), Some(value))].into()).unwrap();
    set_row("nonsense".into());
    assert!(Store::open(disk.clone(), IDENTITY, Options::default()).is_err());
    set_row(good);
    assert_eq!(committed(&mut open(&disk), FILE), version(1));
}

#[test]
fn the_wal_goes_on_while_a_checkpoint_is_slow_until_it_lags_too_far() {
    let mut store =
        Store::open_or_format(MemoryDisk::new(), IDENTITY, Options::tiny(), sixfold_store::Format::New)
            .unwrap();
    let (mut slow, mut seq) = (Vec::new(), 0);
    while store.has_room() {
        seq += 1;
        store.log(FILE, WalRecord::Learn(write(seq, 0..1))).unwrap();
        while let Some(job) = store.poll_job() {
            if job.is_urgent() { store.handle_done(job.run()).unwrap() } else { slow.push(job) }
        }
        assert!(store.position(FILE).is_none() && seq < 1000);
    }
    slow.into_iter().for_each(|job| store.handle_done(job.run()).unwrap());
    run_jobs(&mut store);
    assert!(store.has_room() && seq > 100);
}

#[test]
fn a_failed_sync_is_never_taken_for_committed() {
    for stripes in [0..1, 0..100] {
        let (disk, mut store, _) = new();
        disk.fail_syncs(true);
        store.log(FILE, WalRecord::Accept(write(1, stripes))).unwrap();
        let done = store.poll_job().unwrap().run();
        assert!(matches!(store.handle_done(done), Err(StoreError::Io(_))));
        disk.fail_syncs(false);
        sync(&mut store, FILE, WalRecord::Promise(1));
        assert_eq!(store.poll_synced(), None);
    }
}

#[test]
fn records_after_damage_to_the_wal_never_come_back() {
    let (disk, mut store, _) = new();
    append(&mut store, 1..6);
    disk.write_and_sync(WAL, 2 * 4096, &[0; 4096]).unwrap();
    assert_eq!(committed(&mut open(&disk), FILE), version(2));
    assert!(disk.length(FileName::DamagedWal(true)).unwrap() > 0);
    // New WAL batches end right where the old fourth and fifth begin, in one file and then in the other.
    for epoch in 0..3 {
        let mut store = open(&disk);
        assert_eq!(committed(&mut store, FILE), version(2));
        (0..3).for_each(|_| sync(&mut store, OTHER, WalRecord::Promise(epoch)));
    }
}

#[test]
fn wal_batches_in_the_other_wal_file_never_continue_a_later_run() {
    let disk = MemoryDisk::new();
    let mut store =
        Store::open_or_format(disk.clone(), IDENTITY, Options::tiny(), sixfold_store::Format::New).unwrap();
    // No checkpoint runs, so both files have WAL batches that replay needs.
    for seq in 1..20 {
        store.log(FILE, WalRecord::Learn(write(seq, 0..1))).unwrap();
        let jobs: Vec<_> = std::iter::from_fn(|| store.poll_job()).filter(Job::is_urgent).collect();
        jobs.into_iter().for_each(|job| store.handle_done(job.run()).unwrap());
    }
    disk.write_and_sync(WAL, 2 * 4096, &[0; 4096]).unwrap();
    let damaged = disk.snapshot();
    for wal_batches in 0..20 {
        disk.restore(&damaged);
        let mut store = open(&disk);
        (1..=wal_batches).for_each(|epoch| sync(&mut store, FILE, WalRecord::Promise(epoch)));
        let replica_state = open(&disk).replica(FILE).unwrap().replica_state;
        assert_eq!((replica_state.committed, replica_state.promised), (version(2), wal_batches));
    }
}

#[test]
fn an_index_that_is_older_than_the_wal_is_not_used() {
    let (disk, mut store, mut now) = new();
    append(&mut store, 1..3);
    rest(&mut store, &mut now);
    let index = disk.open_index().unwrap();
    let old = index
        .scan(vec![0]..vec![255])
        .map(Result::unwrap)
        .map(|(key, row)| (key.to_vec(), Some(row)))
        .collect();
    for seq in 3..6 {
        append(&mut store, seq..seq + 1);
        rest(&mut store, &mut now);
    }
    index.commit(old).unwrap();
    assert_eq!(open(&disk).stats().held.inodes, 0);
}

#[test]
fn the_scrub_finds_bad_fragments_and_a_patch_repairs_them() {
    let (disk, mut store, mut now) = new();
    sync(&mut store, FILE, WalRecord::Learn(write(1, 0..100)));
    rest(&mut store, &mut now);
    let extents = read(&mut store, FILE, 0..100).extents;
    disk.flip_bits_in(1, is_extent_store);
    rest(&mut store, &mut now);
    let bad: Vec<_> = std::iter::from_fn(|| store.poll_damaged()).collect();
    assert!(!bad.is_empty());
    assert_eq!(read(&mut store, FILE, 0..100).extents, extents, "a bad fragment is not a hole");
    for (inode, stripes) in bad {
        let mut fragment_range = FragmentRange { extents: extents.clone(), ..FragmentRange::default() };
        fragment_range.fragments.insert(stripes.start, fragments(stripes.clone(), 1));
        fragment_range.extents[0].stripes = stripes;
        sync(&mut store, inode, WalRecord::Patch(Patch { fragment_range, ..Patch::default() }));
    }
    assert_eq!(joined(&read(&mut open(&disk), FILE, 0..100)), fragments(0..100, 1));
}

#[test]
fn the_scrub_of_an_idle_store_goes_on_after_a_restart() {
    scrub_in_two_runs_of(70);
}

#[test]
fn the_scrub_of_an_idle_store_goes_on_after_a_short_run() {
    scrub_in_two_runs_of(30);
}

/// Each of the longer runs could end a pass, but is over before the rest that follows.
#[test]
fn the_scrub_of_an_idle_store_makes_pass_after_pass_however_short_its_runs() {
    let all = rot_found_by_each_run(1, 400).concat();
    for seconds in [100, 3] {
        let found = rot_found_by_each_run(1500 / seconds, seconds).concat();
        for stripe in &all {
            let times = found.iter().filter(|it| *it == stripe).count();
            assert!(times >= 3, "runs of {seconds} s have read stripe {stripe} {times} times");
        }
    }
}

fn scrub_in_two_runs_of(seconds: u32) {
    let furthest_rot =
        Vec::from_iter(rot_found_by_each_run(2, seconds).into_iter().map(|it| it.into_iter().max().unwrap()));
    assert!(furthest_rot[0] < furthest_rot[1], "both runs have found the same rot: {furthest_rot:?}");
}

/// A pass takes over three minutes, and nothing is repaired.
fn rot_found_by_each_run(runs: u32, seconds: u32) -> Vec<Vec<u64>> {
    let (disk, mut store, mut now) = new();
    (1..=2000).for_each(|seq| sync(&mut store, FILE, WalRecord::Learn(write(seq, 2 * seq..2 * seq + 1))));
    rest(&mut store, &mut now);
    drop(store);
    (0..60).for_each(|seed| disk.flip_bits_in(seed, is_extent_store));
    let scrub_rest = Options::default().scrub_rest;
    Vec::from_iter((0..runs).map(|_| {
        let options = Options { scrub_bytes_per_second: 10 << 10, scrub_rest, ..Options::tiny() };
        let mut store = Store::open(disk.clone(), IDENTITY, options).unwrap();
        for _ in 0..10 * seconds {
            now = now + std::time::Duration::from_millis(100);
            store.tick(now);
            run_jobs(&mut store);
        }
        std::iter::from_fn(|| store.poll_damaged()).map(|(_, stripes)| stripes.start).collect()
    }))
}

#[test]
fn a_read_keeps_its_fragments_when_the_file_is_deleted() {
    let (disk, mut store, mut now) = new();
    sync(&mut store, FILE, WalRecord::Learn(write(1, 0..100)));
    let read = store.fragments(FILE, version(1), 0..100).unwrap().unwrap();
    assert!(read.needs_disk());
    sync(&mut store, FILE, delete(2));
    rest(&mut store, &mut now);
    assert_eq!(joined(&read.load().unwrap()), fragments(0..100, 1));
    rest(&mut store, &mut now);
    assert_eq!(disk.used_bytes(is_extent_store), 0);
}

#[test]
fn files_take_little_more_than_their_fragments() {
    let (disk, mut store, mut now) = new();
    append(&mut store, 1..2001);
    rest(&mut store, &mut now);
    let appended = disk.used_bytes(is_extent_store);
    assert!(appended < 2000 * FRAGMENT as u64 * 102 / 100);

    let mut fragment = vec![0; FRAGMENT];
    fragment[..100].fill(1);
    let runs = [(0, Bytes::from(fragment))].into_iter().collect();
    let small = entry(1, Change { metadata: alive(), runs, ..Change::default() });
    (10..1010).for_each(|number| store.log(InodeId(number << 12), WalRecord::Learn(small.clone())).unwrap());
    rest(&mut store, &mut now);
    assert!(disk.used_bytes(is_extent_store) - appended < 1000 * 110);
}

/// A file of 400 stripes from which three in every four have been punched out.
fn thinned() -> (MemoryDisk, Store, Instant) {
    let (disk, mut store, now) = new();
    let holes = (0..100).map(|group| 4 * group + 1..4 * group + 4).collect();
    sync(&mut store, FILE, WalRecord::Learn(write(1, 0..400)));
    sync(
        &mut store,
        FILE,
        WalRecord::Learn(entry(2, Change { metadata: alive(), holes, ..Change::default() })),
    );
    drop(store);
    let options = Options { scrub_bytes_per_second: 1 << 30, ..Options::tiny() };
    let mut store =
        Store::open_or_format(disk.clone(), IDENTITY, options, sixfold_store::Format::New).unwrap();
    run_jobs(&mut store);
    (disk, store, now)
}

#[test]
fn blocks_that_are_mostly_dead_come_back_too() {
    let (disk, mut store, mut now) = thinned();
    let before = stripes_of(&read(&mut store, FILE, 0..400));
    assert!(disk.used_bytes(is_extent_store) > 390 * FRAGMENT as u64);
    (0..2).for_each(|_| rest(&mut store, &mut now));
    assert!(disk.used_bytes(is_extent_store) < 110 * FRAGMENT as u64);
    assert_eq!(stripes_of(&read(&mut store, FILE, 0..400)), before);
}

#[test]
fn moving_fragments_never_undoes_a_write() {
    for is_checkpointed in [false, true] {
        let (_, mut store, mut now) = thinned();
        store.tick(now);
        let scrubbed = store.poll_job().unwrap().run();
        sync(&mut store, FILE, WalRecord::Learn(write(3, 0..1)));
        if is_checkpointed {
            rest(&mut store, &mut now);
        }
        store.handle_done(scrubbed).unwrap();
        assert_eq!(joined(&read(&mut store, FILE, 0..1)), fragments(0..1, 3));
    }
}

#[test]
fn a_full_disk_keeps_a_reserve_for_deleting() {
    let (disk, mut store, mut now) = new();
    disk.set_capacity(16 << 20);
    rest(&mut store, &mut now);
    let mut seq = 0;
    while store.space().free_bytes > 0 {
        seq += 1;
        sync(&mut store, FILE, WalRecord::Learn(write(seq, seq * 100..seq * 100 + 100)));
        assert!(store.has_room() && store.position(FILE).is_none());
    }
    sync(&mut store, FILE, delete(seq + 1));
    rest(&mut store, &mut now);
    assert!(store.space().free_bytes > 12 << 20);
}

/// A small fragment takes room in the WAL and again in the extent store, and no tick measures either.
#[test]
fn all_that_a_store_takes_in_one_burst_fits_its_disk() {
    for (mib, is_synced) in [(16, false), (16, true), (64, false), (64, true)] {
        let (disk, mut now, mut seq) = (MemoryDisk::new(), Instant(0), 0);
        disk.set_capacity(mib << 20);
        let mut store = open_with(disk.clone(), Options::default());
        while store.has_room() {
            seq += 1;
            store.log(FILE, WalRecord::Learn(write(seq, seq * 16..seq * 16 + 16))).unwrap();
            if is_synced {
                run_jobs(&mut store);
            }
        }
        run_jobs(&mut store);
        rest(&mut store, &mut now);
        assert!(store.position(FILE).is_none() && disk.space().unwrap().free_bytes > 0, "{mib} MiB");
        sync(&mut store, FILE, delete(seq + 1));
        rest(&mut store, &mut now);
        assert!(store.space().free_bytes > (mib << 20) / 4, "{mib} MiB: {:?}", store.space());
    }
}

#[test]
fn a_write_that_finds_the_disk_full_waits_for_room() {
    let (disk, mut store, mut now) = new();
    disk.set_capacity(100 << 10);
    sync(&mut store, FILE, WalRecord::Learn(write(1, 0..200)));
    rest(&mut store, &mut now);
    assert!(!store.has_room() && store.position(FILE).is_some());
    disk.set_capacity(16 << 20);
    rest(&mut store, &mut now);
    assert!(store.has_room() && store.position(FILE).is_none());
    assert_eq!(joined(&read(&mut open(&disk), FILE, 0..200)), fragments(0..200, 1));
}

#[test]
fn pages_of_items_and_extents_leave_nothing_out() {
    let (_, mut store, mut now) = new();
    let key = |number: u64| Key::new(1, &number.to_be_bytes());
    let log = |store: &mut Store, seq, numbers: Vec<u64>, present: bool| {
        let mut change = Change { metadata: alive(), ..Change::default() };
        for number in numbers {
            change.items.insert(key(number), present.then(Bytes::new));
            change.punch(2 * number..2 * number + 1);
            change.runs.insert(2 * number, fragments(0..present.into(), 1));
        }
        store.log(FILE, WalRecord::Learn(entry(seq, change))).unwrap();
    };
    log(&mut store, 1, (0..9000).step_by(2).collect(), true);
    rest(&mut store, &mut now);
    log(&mut store, 2, (1..9000).step_by(2).collect(), true);
    log(&mut store, 3, (1000..4000).collect(), false);
    let expected: Vec<u64> = (0..1000).chain(4000..9000).collect();

    let (mut keys, mut seen) = (Key::all(), Vec::new());
    while !keys.is_empty() {
        let page = store.items(FILE, version(3), keys.clone()).unwrap().unwrap().load().unwrap();
        assert!(page.items.len() <= 512 && page.end > keys.start);
        seen.extend(page.items.into_iter().map(|(key, _)| key));
        keys.start = page.end;
    }
    assert!(seen.into_iter().eq(expected.iter().copied().map(key)));

    let (mut from, mut seen) = (0, Vec::new());
    while from < u64::MAX {
        let (extents, end) =
            store.extents(FILE, version(3), from..u64::MAX).unwrap().unwrap().load().unwrap();
        assert!(extents.len() < expected.len());
        seen.extend(extents.into_iter().map(|extent| extent.stripes.start / 2));
        from = end;
    }
    assert_eq!(seen, expected);
}

/// So many inodes of `FILE`'s bucket, in order.
fn one_bucket(count: usize) -> Vec<InodeId> {
    (2..).map(InodeId).filter(|inode| bucket_of(*inode) == bucket_of(FILE)).take(count).collect()
}

/// Lists `FILE`'s bucket, and calls `meanwhile` after each page.
fn pages(store: &mut Store, mut meanwhile: impl FnMut(&mut Store)) -> Result<Vec<Vec<InodeId>>, StoreError> {
    let (mut cursor, mut pages) = (Cursor::new([bucket_of(FILE)]), Vec::new());
    while let Some(scope) = cursor.scope() {
        let mut page = inventory(store, scope)?;
        cursor.advance([&mut page]);
        pages.push(page.inodes.into_keys().collect());
        meanwhile(store);
    }
    Ok(pages)
}

#[test]
fn a_crowded_bucket_is_listed_in_pages_while_its_inodes_change_and_another_peer_lists_it() {
    let ((disk, mut store, mut now), inodes) = (new(), one_bucket(7000));
    let create = |store: &mut Store, inode, seq| sync(store, inode, WalRecord::Whole(version(seq), alive()));
    inodes.iter().step_by(2).for_each(|inode| create(&mut store, *inode, 1));
    rest(&mut store, &mut now);
    // Half are in the index and half in memory.
    let mut store = open(&disk);
    inodes.iter().skip(1).step_by(2).for_each(|inode| create(&mut store, *inode, 1));
    let mut seq = 1;
    let pages = pages(&mut store, |store| {
        seq += 1;
        inodes.iter().step_by(100).for_each(|inode| create(store, *inode, seq));
        inventory(store, Scope::of_bucket(bucket_of(FILE))).unwrap();
    });
    let pages = pages.unwrap();
    assert_eq!((pages.len(), pages.concat()), (4, inodes));
}

#[test]
fn an_inventory_whose_rows_were_read_before_a_checkpoint_shows_what_is_there_now() {
    let (_, mut store, mut now) = new();
    sync(&mut store, FILE, WalRecord::Whole(version(1), alive()));
    rest(&mut store, &mut now);
    let rows = store.inventory_rows(Scope::of_bucket(bucket_of(FILE))).load().unwrap();
    sync(&mut store, FILE, WalRecord::Whole(version(2), alive()));
    rest(&mut store, &mut now);
    assert_eq!(store.inventory(rows).unwrap().inodes[&FILE].last, version(2));
}

#[test]
fn an_inventory_shows_what_several_checkpoints_have_made_and_erased_since_its_rows_were_read() {
    let ((_, mut store, mut now), inodes) = (new(), one_bucket(300));
    let mut log_all = |store: &mut Store, inodes: &[InodeId], record: WalRecord| {
        inodes.iter().for_each(|inode| sync(store, *inode, record.clone()));
        rest(store, &mut now);
    };
    log_all(&mut store, &inodes[..200], WalRecord::Whole(version(1), alive()));
    let rows = store.inventory_rows(Scope::of_bucket(bucket_of(FILE))).load().unwrap();
    log_all(&mut store, &inodes[..100], WalRecord::Erase);
    log_all(&mut store, &inodes[200..], WalRecord::Whole(version(1), alive()));
    assert!(store.inventory(rows).unwrap().inodes.keys().eq(&inodes[100..]));
}

#[test]
fn a_row_that_has_gone_missing_from_a_crowded_bucket_stops_the_listing() {
    let ((disk, mut store, mut now), inodes) = (new(), one_bucket(5000));
    inodes.iter().for_each(|inode| sync(&mut store, *inode, WalRecord::Whole(version(1), alive())));
    rest(&mut store, &mut now);
    let keys = disk.scan(vec![0]..vec![u8::MAX]).map(|row| row.unwrap().0);
    let lost = Vec::from_iter(keys.filter(|key| key.ends_with(&inodes[2500].0.to_be_bytes())));
    disk.commit(lost.into_iter().map(|key| (key.to_vec(), None)).collect()).unwrap();
    assert!(matches!(pages(&mut open(&disk), |_| ()), Err(StoreError::Bug(_))));
}

#[test]
fn listing_every_bucket_reads_no_tombstone() {
    let (disk, mut store, mut now) = new();
    (2..2000).for_each(|number| store.log(InodeId(number << 12), delete(1)).unwrap());
    rest(&mut store, &mut now);
    let buckets = 0..sixfold_protocol::query::BUCKETS as u16;
    let (mut store, before) = (open(&disk), disk.rows_read());
    assert!(
        buckets
            .clone()
            .all(|bucket| inventory(&mut store, Scope::of_bucket(bucket)).unwrap().inodes.is_empty())
    );
    assert_eq!(disk.rows_read() - before, buckets.len() as u64);
}

#[test]
fn a_tombstone_that_goes_to_the_back_of_the_queue_is_not_lost_in_a_crash() {
    for checkpoints in [false, true] {
        let (disk, mut now) = (MemoryDisk::new(), Instant(0));
        let mut store = open_with(disk.clone(), Options { young_checkpoints: 0, ..Options::default() });
        [FILE, OTHER].into_iter().for_each(|inode| sync(&mut store, inode, delete(1)));
        rest(&mut store, &mut now);
        let mut batch = store.oldest_tombstones(10).load().unwrap();
        assert_eq!(batch.inodes, [FILE, OTHER]);
        sync(&mut store, batch.inodes.remove(0), WalRecord::Erase);
        store.requeue_tombstones(batch);
        if checkpoints {
            rest(&mut store, &mut now);
        }
        let expected: &[InodeId] = if checkpoints { &[OTHER] } else { &[FILE, OTHER] };
        assert_eq!(open(&disk).oldest_tombstones(10).load().unwrap().inodes, expected);
    }
}

/// Logs `count` writes to a file on a disk of 32 MiB, as a client would that waits only while the store says that it
/// is reclaiming. Returns how many were logged.
fn write_while_there_is_room(count: u64, mut stripes: impl FnMut(u64) -> Range<u64>) -> u64 {
    let (disk, mut now) = (MemoryDisk::new(), Instant(0));
    disk.set_capacity(32 << 20);
    let options = Options { wal_bytes: 1 << 20, wal_growth_bytes: 8 << 10, ..Options::default() };
    let mut store = Store::open_or_format(disk, IDENTITY, options, sixfold_store::Format::New).unwrap();
    for seq in 1..=count {
        for waited in 0.. {
            assert!(waited < 1000, "the store says that it is reclaiming, and no room comes");
            match store.space() {
                Space { free_bytes: 1.., .. } => break,
                Space { reclaiming: true, .. } => store.tick(now),
                _ => return seq - 1,
            }
            store.poll_job().into_iter().for_each(|job| store.handle_done(job.run()).unwrap());
        }
        store.log(FILE, WalRecord::Learn(write(seq, stripes(seq - 1)))).unwrap();
        if seq % 32 == 0 {
            now = now + std::time::Duration::from_millis(1);
            store.tick(now);
            run_jobs(&mut store);
        }
    }
    count
}

#[test]
fn large_overwrites_never_fill_a_disk() {
    assert_eq!(write_while_there_is_room(2000, |index| index % 64 * 128..(index % 64 + 1) * 128), 2000);
}

/// The file takes 24 of the 26 MiB that there are for fragments. Four fragments are a little more than a block, so
/// overwriting them frees none, and moving only the fragments beside the hole just makes the hole larger.
#[test]
fn small_random_overwrites_never_fill_a_disk() {
    for length in [1, 4, 9, 32] {
        let (mut rng, count) = (fastrand::Rng::with_seed(1), 12_000 / length);
        let stripes = |index: u64| match rng.u64(..192 * 128 / length) * length {
            _ if index < 192 => index * 128..(index + 1) * 128,
            first => first..first + length,
        };
        assert_eq!(write_while_there_is_room(count, stripes), count, "{length} stripes at a time");
    }
}

#[test]
fn a_large_deletion_is_freed_within_seconds_although_the_store_is_never_quiet() {
    let (disk, mut now) = (MemoryDisk::new(), Instant(0));
    let mut store =
        Store::open_or_format(disk.clone(), IDENTITY, Options::default(), sixfold_store::Format::New)
            .unwrap();
    let mut large = Arc::unwrap_or_clone(write(1, 0..20_000));
    large.change.metadata.stripes = 20_000;
    sync(&mut store, FILE, WalRecord::Learn(large.into()));
    rest(&mut store, &mut now);
    sync(&mut store, FILE, delete(2));
    for seq in 1..=4 {
        sync(&mut store, OTHER, WalRecord::Learn(write(seq, 0..1)));
        now = now + std::time::Duration::from_secs(1);
        store.tick(now);
    }
    run_jobs(&mut store);
    assert!(disk.used_bytes(is_extent_store) < 1 << 20);
}

#[test]
fn a_disk_that_live_data_has_filled_says_that_no_room_is_coming() {
    let written = write_while_there_is_room(1000, |index| index * 128..(index + 1) * 128);
    assert!((190..230).contains(&written), "{written}");
}
