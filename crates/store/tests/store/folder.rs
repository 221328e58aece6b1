//! Promises about real folders.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::{FallocateFlags, fallocate};
use sixfold_disk::{LoopDisk, MemoryDisk};
use sixfold_protocol::entry::{Change, LogEntry, Redundancy};
use sixfold_protocol::generation::Loss;
use sixfold_protocol::item::Key;
use sixfold_protocol::query::bucket_of;
use sixfold_protocol::{InodeId, Instant, ServerId, Version, VolumeId};
use sixfold_store::{FolderDisk, Identity, Options, Store, StoreError, WalRecord};
use tempfile::{TempDir, tempdir};

use crate::support::*;

fn open_as(folder: &TempDir, identity: Identity) -> Result<Store, StoreError> {
    Store::open_or_format(FolderDisk::open(folder)?, identity, Options::default(), sixfold_store::Format::New)
}

fn open(folder: &TempDir) -> Store {
    open_as(folder, IDENTITY).unwrap()
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|record| record.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

pub(crate) fn contents(folder: impl AsRef<Path>) -> BTreeMap<PathBuf, Vec<u8>> {
    files(folder.as_ref()).into_iter().map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

pub(crate) fn extent_store_bytes(folder: impl AsRef<Path>) -> u64 {
    let segments =
        files(folder.as_ref()).into_iter().filter(|path| path.to_string_lossy().contains("extents-"));
    segments.map(|path| path.metadata().unwrap().blocks() * 512).sum()
}

fn inodes() -> impl Iterator<Item = InodeId> {
    (2..1000).map(|number| InodeId(number << 12))
}

/// A folder whose index has many blocks.
fn filled() -> TempDir {
    let folder = tempdir().unwrap();
    let mut store = open(&folder);
    inodes().for_each(|inode| store.log(inode, WalRecord::Learn(write(1, 0..2))).unwrap());
    rest(&mut store, &mut Instant(0));
    folder
}

#[test]
fn a_folder_in_use_or_of_another_server_is_refused_and_left_alone() {
    let folder = filled();
    let store = open(&folder);
    assert!(matches!(open_as(&folder, IDENTITY), Err(StoreError::InUse(_))));
    drop(store);
    let before = contents(&folder);
    for stranger in
        [Identity { volume: VolumeId(8), ..IDENTITY }, Identity { server: ServerId(4), ..IDENTITY }]
    {
        assert!(matches!(open_as(&folder, stranger), Err(StoreError::Foreign { found: IDENTITY, .. })));
    }
    assert!(contents(&folder) == before);
}

#[test]
fn a_backup_that_is_copied_over_a_newer_store_is_set_aside() {
    for is_restarted in [false, true] {
        let (folder, mut now) = (filled(), Instant(0));
        let mut store = open(&folder);
        let backup = contents(&folder);
        if is_restarted {
            drop(store);
            store = open(&folder);
        }
        sync(&mut store, FILE, WalRecord::Learn(write(2, 0..1)));
        rest(&mut store, &mut now);
        drop(store);
        let restore = || backup.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        restore();
        (0..2).for_each(|_| assert_eq!(open(&folder).superblock().loss, Some(Loss::Damaged)));
        assert!(folder.path().join("sixfold-damaged.1/index/tables").exists());
        fs::remove_dir_all(folder.path().join("sixfold-damaged.1")).unwrap();

        files(folder.path()).into_iter().for_each(|path| fs::remove_file(path).unwrap());
        restore();
        let mut store = open(&folder);
        assert_eq!((store.superblock().loss, committed(&mut store, FILE)), (None, version(1)));
    }
}

#[test]
fn a_backup_without_a_note_of_its_last_commit_is_noticed_over_a_newer_store() {
    let (folder, mut now) = (filled(), Instant(0));
    let mut store = open(&folder);
    let backup = contents(&folder);
    sync(&mut store, FILE, WalRecord::Learn(write(2, 0..1)));
    rest(&mut store, &mut now);
    drop(store);
    for (path, bytes) in backup.iter().filter(|(path, _)| !path.ends_with("last-commit")) {
        fs::write(path, bytes).unwrap();
    }
    assert!(open(&folder).superblock().loss.is_some(), "a folder from two times has opened");
}

#[test]
fn a_backup_is_noticed_over_a_newer_store_whichever_file_is_left_out() {
    for number in 0.. {
        let (folder, mut now) = (filled(), Instant(0));
        let mut store = open(&folder);
        let mut backup = contents(&folder);
        let Some(left_out) = backup.keys().nth(number).cloned() else { return assert!(number >= 7) };
        backup.remove(&left_out);
        sync(&mut store, FILE, WalRecord::Learn(write(2, 0..1)));
        rest(&mut store, &mut now);
        drop(store);
        backup.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        assert!(open(&folder).superblock().loss.is_some(), "without {left_out:?}");
    }
}

#[test]
#[ignore = "known issue: overlaid-backup"]
fn a_recent_backup_without_its_superblock_is_noticed_or_restored() {
    for (earlier, is_restarted, rests) in (0..12).map(|case| (case / 4, case & 1 == 1, case & 2 == 2)) {
        let (folder, mut now) = (filled(), Instant(0));
        let mut store = open(&folder);
        (0..earlier).for_each(|count| sync(&mut store, FILE, WalRecord::Learn(write(2 + count, 0..1))));
        let backup = contents(&folder);
        if is_restarted {
            drop(store);
            store = open(&folder);
        }
        sync(&mut store, FILE, WalRecord::Learn(write(2 + earlier, 0..1)));
        for _ in 0..2 {
            now = now + sixfold_protocol::timing::ADVANCE_EVERY;
            store.tick(now);
            store.write_superblock(&store.superblock().clone());
            run_jobs(&mut store);
        }
        if rests {
            rest(&mut store, &mut now);
        }
        drop(store);
        for (path, bytes) in backup.iter().filter(|(path, _)| !path.ends_with("superblock")) {
            fs::write(path, bytes).unwrap();
        }
        let mut store = open(&folder);
        let is_restored = committed(&mut store, FILE) == version(1 + earlier);
        assert!(
            store.superblock().loss.is_some() || is_restored,
            "nothing is restored: {earlier}, {is_restarted}, {rests}"
        );
    }
}

#[test]
fn a_backup_from_during_a_checkpoint_allows_that_checkpoint_and_no_later_one() {
    for is_noticed in [false, true] {
        let (folder, mut now) = (filled(), Instant(0));
        let (mut store, path) = (open(&folder), folder.path().join("sixfold-store/superblock"));
        sync(&mut store, FILE, WalRecord::Learn(write(2, 0..1)));
        store.tick(now);
        now = now + store.options().idle;
        store.tick(now);
        let jobs = Vec::from_iter(std::iter::from_fn(|| store.poll_job()));
        assert!(jobs.iter().any(|job| job.is_superblock()), "no checkpoint has begun");
        jobs.into_iter().for_each(|job| store.handle_done(job.run()).unwrap());
        assert_eq!(store.stats().checkpoints, 0);
        let during = fs::read(&path).unwrap();
        run_jobs(&mut store);
        if is_noticed {
            inodes().for_each(|inode| store.log(inode, delete(2 + u64::from(inode == FILE))).unwrap());
            rest(&mut store, &mut now);
        }
        drop(store);
        fs::write(&path, during).unwrap();
        assert_eq!(open(&folder).superblock().loss.is_some(), is_noticed);
    }
}

#[test]
fn either_slot_of_the_superblock_may_rot_just_after_a_checkpoint() {
    for slot in 0..2 {
        let folder = filled();
        let path = folder.path().join("sixfold-store/superblock");
        let mut bytes = fs::read(&path).unwrap();
        let start = slot * bytes.len() / 2;
        bytes[start] ^= 1;
        fs::write(path, bytes).unwrap();
        let mut store = open(&folder);
        assert_eq!((store.superblock().loss, committed(&mut store, FILE)), (None, version(1)));
    }
}

/// A checkpoint waits for the superblock, and not for the WAL.
#[test]
fn a_power_cut_may_leave_a_newer_index_beside_an_unchanged_wal_but_not_an_unchanged_superblock() {
    let (folder, mut now) = (filled(), Instant(0));
    let mut store = open(&folder);
    let mut before = contents(&folder);
    before.retain(|path, _| !path.to_string_lossy().contains("/index/"));
    store.log(FILE, WalRecord::Learn(write(2, 0..1))).unwrap();
    let unwritten = store.poll_job().filter(|job| job.is_urgent()).expect("the WAL has a batch");
    rest(&mut store, &mut now);
    drop((unwritten, store));
    for (path, bytes) in before {
        assert_eq!(fs::read(&path).unwrap() != bytes, path.ends_with("superblock"), "{path:?}");
    }
    let mut store = open(&folder);
    assert_eq!((store.superblock().loss, committed(&mut store, FILE)), (None, version(2)));
}

#[test]
fn a_folder_with_other_files_is_refused_and_left_alone() {
    let folder = tempdir().unwrap();
    fs::write(folder.path().join("thesis.tex"), "precious").unwrap();
    assert!(matches!(open_as(&folder, IDENTITY), Err(StoreError::Unrelated(_))));
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);
}

#[test]
fn only_the_servers_user_may_enter_a_store_or_one_that_was_set_aside() {
    let folder = tempdir().unwrap();
    let [live, aside] = ["sixfold-store", "sixfold-damaged.1"].map(|name| folder.path().join(name));
    let mode = |path: &Path| path.metadata().unwrap().mode() & 0o777;
    drop(open(&folder));
    assert_eq!(mode(&live), 0o700);
    fs::create_dir(&aside).unwrap();
    [&live, &aside]
        .into_iter()
        .for_each(|path| fs::set_permissions(path, PermissionsExt::from_mode(0o755)).unwrap());
    drop(open(&folder));
    assert_eq!([mode(&live), mode(&aside)], [0o700; 2]);
}

#[test]
fn a_folder_that_is_deleted_under_a_running_store_commits_nothing_more() {
    let folder = tempdir().unwrap();
    let mut store = open(&folder);
    sync(&mut store, FILE, WalRecord::Learn(write(1, 0..1)));
    fs::remove_dir_all(folder.path().join("sixfold-store")).unwrap();
    store.log(FILE, WalRecord::Learn(write(2, 0..1))).unwrap();
    let done = store.poll_job().unwrap().run();
    assert!(store.handle_done(done).is_err());
}

#[test]
fn a_store_with_bits_flipped_all_over_starts_and_keeps_the_damaged_files() {
    let (folder, mut rng) = (filled(), fastrand::Rng::with_seed(1));
    for (path, mut bytes) in contents(&folder) {
        bytes.chunks_mut(4096).for_each(|block| block[rng.usize(..block.len())] ^= 1 << rng.u8(..8));
        fs::write(path, bytes).unwrap();
    }
    let stranger = Identity { server: ServerId(4), ..IDENTITY };
    assert!(matches!(open_as(&folder, stranger), Err(StoreError::Foreign { .. })));
    let damaged = extent_store_bytes(&folder);
    let mut store = open(&folder);
    assert_eq!((store.stats().held.inodes, extent_store_bytes(&folder)), (0, damaged));
    sync(&mut store, FILE, WalRecord::Learn(write(1, 0..1)));
    drop(store);
    assert_eq!(committed(&mut open(&folder), FILE), version(1));
}

#[test]
fn an_index_that_lacks_any_one_of_its_files_never_passes_for_intact() {
    for number in 0.. {
        let folder = filled();
        let index_files =
            contents(&folder).into_keys().filter(|path| path.to_string_lossy().contains("/index/"));
        let Some(path) = index_files.into_iter().nth(number) else { return assert!(number >= 3) };
        fs::remove_file(&path).unwrap();
        let mut store = open(&folder);
        let has_all = inodes().all(|inode| committed(&mut store, inode) == version(1));
        assert!(has_all || store.superblock().loss.is_some(), "{path:?}");
    }
}

#[test]
fn damage_found_while_running_is_remembered_for_the_next_start() {
    let folder = filled();
    let mut store = open(&folder);
    let tables =
        contents(&folder).into_iter().filter(|(path, _)| path.to_string_lossy().contains("/tables/"));
    let (path, mut bytes) = tables.max_by_key(|(_, bytes)| bytes.len()).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(path, bytes).unwrap();
    let found = inodes().find_map(|inode| {
        store.replica(inode).map(|it| assert_eq!(it.replica_state.committed, version(1))).err()
    });
    assert!(matches!(found, Some(StoreError::Damaged(_))));
    drop(store);
    let mut store = open(&folder);
    assert_eq!(store.superblock().loss, Some(Loss::Damaged));
    store.check_index().unwrap();
    assert!(inodes().any(|inode| committed(&mut store, inode) == Version::ZERO));
    for inode in inodes() {
        let expected = if committed(&mut store, inode) == Version::ZERO { 0..0 } else { 0..2 };
        assert!(joined(&read(&mut store, inode, 0..2)) == fragments(expected, 1));
    }
}

#[test]
fn a_rotten_block_of_the_index_costs_under_a_hundredth_of_the_inodes_and_leaves_the_rest_whole() {
    const COUNT: u64 = 20_000;
    let inodes = || (1..=COUNT).map(|number| InodeId(number << 24 | (number % 64 * 256) << 1));
    let open = |folder: &TempDir| {
        open_with(
            FolderDisk::open(folder).unwrap(),
            Options { changed_inodes: 1 << 20, ..Options::default() },
        )
    };
    for eighth in [2, 4, 6] {
        let (folder, mut now) = (tempdir().unwrap(), Instant(0));
        let mut store = open(&folder);
        inodes().for_each(|inode| store.log(inode, WalRecord::Learn(write(1, 0..1))).unwrap());
        rest(&mut store, &mut now);
        inodes().for_each(|inode| store.log(inode, WalRecord::Accept(write(2, 1..2))).unwrap());
        run_jobs(&mut store);
        drop(store);
        let tables =
            contents(&folder).into_iter().filter(|(path, _)| path.to_string_lossy().contains("/tables/"));
        let (path, mut bytes) = tables.max_by_key(|(_, bytes)| bytes.len()).unwrap();
        let place = bytes.len() / 8 * eighth;
        bytes[place] ^= 1;
        fs::write(path, bytes).unwrap();

        _ = open(&folder).check_index();
        let mut store = open(&folder);
        assert_eq!((store.superblock().loss, store.other_stores().damaged.len()), (Some(Loss::Damaged), 0));
        let (lost, whole): (Vec<_>, Vec<_>) =
            inodes().partition(|inode| committed(&mut store, *inode) == Version::ZERO);
        assert!((1..COUNT / 100).contains(&(lost.len() as u64)), "{} are lost", lost.len());
        assert_eq!(store.stats().held.files, whole.len() as u64);
        for inode in lost {
            assert_eq!(store.replica(inode).unwrap().replica_state, Default::default());
            assert!(
                read(&mut store, inode, 0..2).extents.is_empty()
                    && store.digests()[usize::from(bucket_of(inode))] == 0
            );
        }
        for inode in whole {
            store.log(inode, WalRecord::Committed(version(2))).unwrap();
            assert!(
                joined(&read(&mut store, inode, 0..2)) == [fragments(0..1, 1), fragments(1..2, 2)].concat()
            );
            store.log(inode, delete(3)).unwrap();
        }
        rest(&mut store, &mut now);
        assert_eq!(store.stored_bytes(), 0);
    }
}

#[test]
fn a_file_that_spans_segments_reads_back_and_its_space_returns_to_the_host() {
    let (folder, mut now) = (tempdir().unwrap(), Instant(0));
    let mut store = open(&folder);
    let part = |seq: u64| (seq - 1) * 10_000..seq * 10_000;
    (1..=27).for_each(|seq| sync(&mut store, FILE, WalRecord::Learn(write(seq, part(seq)))));
    assert!((1..=27).all(|seq| joined(&read(&mut store, FILE, part(seq))) == fragments(part(seq), seq)));
    assert!(extent_store_bytes(&folder) > 256 << 20);
    sync(&mut store, FILE, delete(28));
    rest(&mut store, &mut now);
    assert!(extent_store_bytes(&folder) <= 4096);
    assert!(!folder.path().join("sixfold-store/extents-00000000").exists());
}

#[test]
fn a_key_that_the_index_cannot_hold_is_an_error_in_a_folder_and_in_memory_alike() {
    let folder = tempdir().unwrap();
    let in_memory =
        Store::open_or_format(MemoryDisk::new(), IDENTITY, Options::tiny(), sixfold_store::Format::New)
            .unwrap();
    for mut store in [open(&folder), in_memory] {
        let long = Key(vec![1; 70_000].into());
        let listed = store.items(FILE, Version::ZERO, long.clone()..Key::all().end).unwrap().unwrap().load();
        assert!(matches!(listed, Err(StoreError::KeyTooLong(_))), "{listed:?}");
        let change = Change { metadata: alive(), items: [(long, None)].into(), ..Change::default() };
        assert!(matches!(
            store.log(FILE, WalRecord::Learn(entry(1, change))),
            Err(StoreError::KeyTooLong(_))
        ));
        rest(&mut store, &mut Instant(0));
        assert_eq!(committed(&mut store, FILE), Version::ZERO);
    }
}

/// Together these entries are more than the index's library can hold in a row.
#[test]
fn ten_of_the_largest_recovery_entries_on_one_inode_cost_the_store_nothing() {
    let (folder, stripes) = (filled(), bytes::Bytes::from(vec![7; 28 << 20]));
    let mut store = open(&folder);
    let recovery_entry = |epoch| LogEntry {
        version: Version { epoch, ..version(1) },
        prev: Version::ZERO,
        redundancy: Redundancy::Whole([(0, stripes.clone())].into_iter().collect()),
        ..(*write(1, 0..1)).clone()
    };
    let inode = InodeId(1 << 40);
    (1..=10).for_each(|epoch| store.log(inode, WalRecord::Accept(recovery_entry(epoch).into())).unwrap());
    rest(&mut store, &mut Instant(0));
    drop(store);
    let mut store = open(&folder);
    assert_eq!(store.superblock().loss, None);
    assert_eq!(store.replica(inode).unwrap().replica_state.last.epoch, 10);
    assert!(inodes().all(|inode| committed(&mut store, inode) == version(1)));
}

#[test]
fn a_disk_with_no_free_inodes_has_no_room_for_data_and_still_takes_deletions() {
    let Some(disk) = LoopDisk::ext4(&["-N", "128"]) else { return };
    let mut store = open_with(FolderDisk::open(disk.top().join("data")).unwrap(), Options::default());
    store.tick(Instant(0));
    assert!(store.space().free_bytes > 0);
    (0..)
        .take_while(|number: &u32| fs::write(disk.top().join(number.to_string()), "").is_ok())
        .for_each(drop);
    store.tick(Instant(0));
    assert!(store.space().free_bytes == 0 && store.has_room());
    sync(&mut store, FILE, delete(1));
    assert!(store.position(FILE).is_none());
}

/// The WAL has more than the disk has room for, and each start finds the disk filled again.
#[test]
fn a_store_opens_on_a_disk_with_no_byte_free_and_checkpoints_once_there_is_room() {
    for disk in [LoopDisk::ext4(&["-m", "0"]), LoopDisk::xfs()].into_iter().flatten() {
        let open = || open_with(FolderDisk::open(disk.top().join("data")).unwrap(), Options::default());
        let (mut store, mut now) = (open(), Instant(0));
        (1..=400)
            .for_each(|seq| store.log(FILE, WalRecord::Learn(write(seq, seq * 16..seq * 16 + 16))).unwrap());
        run_jobs(&mut store);
        let (others, expected) = (disk.top().join("others"), joined(&read(&mut store, FILE, 0..7000)));
        let other = fs::File::create(&others).unwrap();
        for _ in 0..3 {
            let synced_batches = store.synced_batches();
            drop(store);
            for bytes in [1 << 20, 4096] {
                let grow =
                    || fallocate(&other, FallocateFlags::empty(), other.metadata().unwrap().len(), bytes);
                while grow().is_ok() {}
            }
            store = open();
            rest(&mut store, &mut now);
            assert!(store.superblock().loss.is_none() && store.next_batch() >= synced_batches);
            assert!(store.space().exhausted && joined(&read(&mut store, FILE, 0..7000)) == expected);
        }
        other.set_len(0).and_then(|()| other.sync_all()).unwrap();
        rest(&mut store, &mut now);
        sync(&mut store, OTHER, WalRecord::Learn(write(1, 0..1)));
        drop(store);
        let mut store = open();
        assert!(committed(&mut store, OTHER) == version(1) && store.superblock().loss.is_none());
        assert!(joined(&read(&mut store, FILE, 0..7000)) == expected);
    }
}

#[test]
fn a_segment_on_xfs_takes_no_more_room_than_its_fragments() {
    let Some(disk) = LoopDisk::xfs() else { return };
    let mut store = open_with(FolderDisk::open(disk.top().join("data")).unwrap(), Options::default());
    for seq in 1..=20 {
        sync(&mut store, FILE, WalRecord::Learn(write(seq, seq * 1000..(seq + 1) * 1000)));
        let segment = disk.top().join("data/sixfold-store/extents-00000000").metadata().unwrap();
        assert!(segment.blocks() * 512 < segment.len() + (1 << 20));
    }
}

/// Fills a disk with large items, and deletes a quarter of them. Also returns the bytes of those.
fn full_of_items_with_some_deleted(disk: &LoopDisk) -> (Store, u64) {
    const VALUE_BYTES: usize = 256 << 10;
    disk.fill(&disk.top().join("ballast"), 64 << 20);
    let options = Options { reserve_bytes: 8 << 20, wal_bytes: 1 << 20, ..Options::default() };
    let mut store = open_with(FolderDisk::open(disk.top().join("data")).unwrap(), options);
    let (key, mut count) = (|number: u64| Key::new(1, &number.to_be_bytes()), 0);
    while store.space().free_bytes > 0 {
        count += 1;
        sync(&mut store, FILE, set_items(count, [(key(count), Some(vec![7; VALUE_BYTES].into()))]));
        store.tick(Instant(0));
    }
    store.log(FILE, set_items(count + 1, (1..count).step_by(4).map(|number| (key(number), None)))).unwrap();
    (store, count / 4 * VALUE_BYTES as u64)
}

#[test]
fn a_disk_that_is_full_of_items_gets_the_room_of_deleted_ones_back() {
    let Some(disk) = LoopDisk::ext4(&["-m", "0"]) else { return };
    let ((mut store, deleted_bytes), mut now) = (full_of_items_with_some_deleted(&disk), Instant(0));
    run_jobs(&mut store);
    let space = store.space();
    assert!(space.free_bytes > 0 || space.reclaiming, "the room that the purge has freed is not measured");
    rest(&mut store, &mut now);
    assert!(store.space().free_bytes > deleted_bytes);
}

#[test]
fn a_full_disk_says_that_room_is_coming_as_soon_as_items_are_deleted() {
    let Some(disk) = LoopDisk::ext4(&["-m", "0"]) else { return };
    let ((mut store, _), mut now) = (full_of_items_with_some_deleted(&disk), Instant(0));
    while store.space().free_bytes == 0 {
        assert!(store.space().reclaiming, "a write would get ENOSPC, seconds before the room comes back");
        assert!(now - Instant(0) < store.options().idle, "the room is slow to come");
        now = now + Duration::from_millis(100);
        store.tick(now);
        store.poll_job().into_iter().for_each(|job| store.handle_done(job.run()).unwrap());
    }
}
