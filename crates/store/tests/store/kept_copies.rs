//! A kept copy has all that its store had, never changes, and costs no room once it is gone.

use std::fs;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use sixfold_disk::LoopDisk;
use sixfold_protocol::Instant;
use sixfold_protocol::salvage::KeptCopy;
use sixfold_store::{FolderDisk, Options, OtherStores, Store, StoreError, WalRecord};
use tempfile::{TempDir, tempdir};

use crate::folder::{contents, extent_store_bytes};
use crate::support::*;

const STRIPES: Range<u64> = 0..4000;
const FIRST: &str = "sixfold-kept.1";

fn open(folder: &Path) -> Store {
    Store::open(FolderDisk::open_formatted(folder).unwrap(), IDENTITY, Options::default()).unwrap()
}

fn with_file(folder: &Path) -> Store {
    let mut store = open_with(FolderDisk::open(folder).unwrap(), Options::default());
    sync(&mut store, FILE, WalRecord::Learn(write(1, STRIPES)));
    store
}

fn keep_copy(store: &mut Store, order: u64, now: &mut Instant) -> KeptCopy {
    assert_eq!(store.keep_copy(order), KeptCopy::Awaited);
    run_jobs(store);
    rest(store, now);
    store.keep_copy(order)
}

/// A store with a copy, which has then overwritten half of the file.
fn with_copy(now: &mut Instant) -> (TempDir, Store) {
    let folder = tempdir().unwrap();
    let mut store = with_file(folder.path());
    assert_eq!(keep_copy(&mut store, 1, now), KeptCopy::Made(FIRST.into()));
    sync(&mut store, FILE, WalRecord::Learn(write(2, 0..2000)));
    rest(&mut store, now);
    (folder, store)
}

fn assert_has(store: &mut Store, stripes: Range<u64>, seq: u64) {
    assert_eq!(store.superblock().loss, None);
    assert!(joined(&read(store, FILE, stripes.clone())) == fragments(stripes, seq));
}

#[test]
fn a_copy_and_its_store_change_nothing_of_each_other() {
    let mut now = Instant(0);
    let (folder, mut store) = with_copy(&mut now);
    let copy = folder.path().join(FIRST);
    let before = contents(&copy);
    sync(&mut store, OTHER, WalRecord::Learn(write(1, STRIPES)));
    sync(&mut store, FILE, WalRecord::Learn(write(3, 0..3000)));
    rest(&mut store, &mut now);
    drop(store);
    rest(&mut open(folder.path()), &mut now);
    assert!(contents(&copy) == before);

    let mut kept = open(&copy);
    assert_has(&mut kept, STRIPES, 1);
    sync(&mut kept, FILE, delete(2));
    rest(&mut kept, &mut now);
    assert_has(&mut open(folder.path()), 3000..4000, 1);
}

#[test]
fn the_room_of_dead_blocks_comes_back_when_the_last_copy_is_removed() {
    for is_running in [true, false] {
        let mut now = Instant(0);
        let (folder, mut store) = with_copy(&mut now);
        let live = folder.path().join("sixfold-store");
        assert_eq!(keep_copy(&mut store, 2, &mut now), KeptCopy::Made("sixfold-kept.2".into()));
        fs::remove_dir_all(folder.path().join(FIRST)).unwrap();
        rest(&mut store, &mut now);
        assert!(extent_store_bytes(&live) > 6_000_000 && store.other_stores().kept == ["sixfold-kept.2"]);

        let running = Some(store).filter(|_| is_running);
        fs::remove_dir_all(folder.path().join("sixfold-kept.2")).unwrap();
        let mut store = running.unwrap_or_else(|| open(folder.path()));
        rest(&mut store, &mut now);
        assert!(extent_store_bytes(&live) < 4_200_000);
        assert_eq!(*store.other_stores(), OtherStores::default());
        assert_has(&mut store, 0..2000, 2);
        assert_has(&mut store, 2000..4000, 1);
    }
}

#[test]
#[ignore = "known issue: unlisted-blocks-keep-their-room"]
fn the_room_of_dead_blocks_comes_back_although_their_list_had_none() {
    let (folder, mut now) = (tempdir().unwrap(), Instant(0));
    let (mut store, live) = (with_file(folder.path()), folder.path().join("sixfold-store"));
    assert_eq!(keep_copy(&mut store, 1, &mut now), KeptCopy::Made(FIRST.into()));
    let (list, aside) = (live.join("postponed/extents-00000000"), folder.path().join("aside"));
    fs::rename(&list, &aside).unwrap();
    std::os::unix::fs::symlink("/dev/full", &list).unwrap();
    sync(&mut store, FILE, WalRecord::Learn(write(2, 0..2000)));
    rest(&mut store, &mut now);

    fs::rename(aside, list).unwrap();
    fs::remove_dir_all(folder.path().join(FIRST)).unwrap();
    rest(&mut store, &mut now);
    assert!(extent_store_bytes(&live) < 4_200_000, "dead blocks keep their room");
}

#[test]
fn a_damaged_list_of_postponed_punches_frees_no_live_block() {
    let mut now = Instant(0);
    let (folder, mut store) = with_copy(&mut now);
    let list = folder.path().join("sixfold-store/postponed/extents-00000000");
    let mut entries = fs::read(&list).unwrap();
    // The end of each range.
    entries.chunks_mut(24).for_each(|entry| entry[11] ^= 1);
    fs::write(list, entries).unwrap();
    fs::remove_dir_all(folder.path().join(FIRST)).unwrap();
    rest(&mut store, &mut now);
    assert_has(&mut store, 2000..4000, 1);
}

/// The order comes after any number of the jobs of a bulk write and a checkpoint, and while others are out.
#[test]
fn a_copy_of_a_busy_store_has_all_that_was_synced_and_does_not_change() {
    for (finished, out) in (0..6).flat_map(|finished| (0..3).map(move |out| (finished, out))) {
        let (folder, mut now) = (tempdir().unwrap(), Instant(0));
        let mut store = with_file(folder.path());
        store.log(FILE, WalRecord::Learn(write(2, 0..1))).unwrap();
        store.log(OTHER, WalRecord::Learn(write(1, STRIPES))).unwrap();
        store.tick(now);
        now = now + Duration::from_secs(60);
        store.tick(now);
        for _ in 0..finished {
            store.poll_job().into_iter().for_each(|job| store.handle_done(job.run()).unwrap());
        }
        let (jobs, is_synced) =
            (Vec::from_iter((0..out).filter_map(|_| store.poll_job())), store.position(OTHER).is_none());
        store.keep_copy(1);
        run_jobs(&mut store);
        let copy = folder.path().join(FIRST);
        assert_eq!(copy.exists(), jobs.is_empty(), "the copy must wait for the jobs that are out");
        jobs.into_iter().for_each(|job| store.handle_done(job.run()).unwrap());
        run_jobs(&mut store);
        let before = contents(&copy);
        rest(&mut store, &mut now);
        assert!(contents(&copy) == before && store.position(OTHER).is_none(), "{finished}, {out}");

        let mut kept = open(&copy);
        assert_has(&mut kept, 0..1, 2);
        assert_has(&mut kept, 1..4000, 1);
        assert!(!is_synced || joined(&read(&mut kept, OTHER, STRIPES)) == fragments(STRIPES, 1));
    }
}

#[test]
fn a_copy_has_the_commits_that_nobody_has_waited_for_and_outlasts_a_power_cut() {
    let Some(disk) = LoopDisk::ext4(&[]) else { return };
    let folder = disk.top().join("data");
    let mut store = with_file(&folder);
    sync(&mut store, FILE, WalRecord::Accept(write(2, 0..1)));
    sync(&mut store, FILE, WalRecord::Committed(version(2)));
    store.keep_copy(1);
    run_jobs(&mut store);
    disk.cut_power();
    drop(store);
    disk.reboot();
    let mut kept = open(&folder.join(FIRST));
    assert_has(&mut kept, 0..1, 2);
    assert_has(&mut kept, 1..4000, 1);
}

#[test]
fn a_store_without_room_for_a_copy_goes_on_and_leaves_nothing_of_it() {
    let Some(disk) = LoopDisk::ext4(&["-m", "0"]) else { return };
    let (folder, ballast, mut now) = (disk.top().join("data"), disk.top().join("ballast"), Instant(0));
    let mut store = with_file(&folder);
    disk.fill(&ballast, 20 << 20);
    store.tick(now);
    assert!(matches!(keep_copy(&mut store, 1, &mut now), KeptCopy::Failed(why) if why.contains("No space")));
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);
    sync(&mut store, FILE, WalRecord::Learn(write(2, 0..1)));
    assert!(store.position(FILE).is_none());

    fs::remove_file(ballast).unwrap();
    store.tick(now);
    assert_eq!(keep_copy(&mut store, 2, &mut now), KeptCopy::Made(FIRST.into()));
}

#[test]
fn half_a_copy_is_removed_and_a_whole_one_never_passes_for_the_store() {
    let (folder, store) = with_copy(&mut Instant(0));
    drop(store);
    fs::create_dir_all(folder.path().join("sixfold-kept.unfinished/sixfold-store")).unwrap();
    assert_eq!(open(folder.path()).other_stores().kept, [FIRST]);
    fs::remove_dir_all(folder.path().join("sixfold-store")).unwrap();
    assert!(matches!(FolderDisk::open_formatted(&folder), Err(StoreError::Unformatted)));
}
