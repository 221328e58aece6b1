//! No power cut loses a synced record, or makes a store call itself damaged.

use std::process::Command;
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, thread};

use sixfold_disk::{LoopDisk, MemoryDisk};
use sixfold_protocol::Instant;
use sixfold_protocol::generation::{Loss, Superblock};
use sixfold_store::{FolderDisk, Format, Options, Store, StoreError, WalRecord};

use crate::support::*;

#[test]
fn a_store_whose_formatting_is_cut_short_is_not_damaged() {
    for (syncs, seed) in (0..10).flat_map(|syncs| (0..16).map(move |seed| (syncs, seed))) {
        let disk = MemoryDisk::new();
        disk.fail_syncs_after(syncs);
        drop(Store::open_or_format(disk.clone(), IDENTITY, Options::tiny(), Format::New));
        disk.power_cut(seed);
        assert_eq!(open_with(disk, Options::tiny()).superblock().loss, None, "after {syncs} syncs");
    }
}

#[test]
fn a_store_whose_syncs_fail_at_one_start_after_another_is_not_damaged_by_a_power_cut() {
    for (syncs, seed) in (0..10).flat_map(|syncs| (0..16).map(move |seed| (syncs, seed))) {
        let disk = MemoryDisk::new();
        drop(open_with(disk.clone(), Options::tiny()));
        for syncs in [syncs, 0, 0, 0] {
            disk.fail_syncs_after(syncs);
            drop(Store::open(disk.clone(), IDENTITY, Options::tiny()));
        }
        disk.power_cut(seed);
        assert_eq!(open_with(disk, Options::tiny()).superblock().loss, None, "after {syncs} syncs");
    }
}

#[test]
fn a_store_that_was_being_set_aside_starts_empty_without_being_formatted_by_hand() {
    let folder = tempfile::tempdir().unwrap();
    drop(open_with(FolderDisk::open(&folder).unwrap(), Options::tiny()));
    fs::rename(folder.path().join("sixfold-store"), folder.path().join("sixfold-damaged.1")).unwrap();
    let store = Store::open(FolderDisk::open_formatted(&folder).unwrap(), IDENTITY, Options::tiny()).unwrap();
    assert_eq!(store.superblock().loss, Some(Loss::Damaged));
}

/// Small writes and bulk ones in turn, over a few stripes, so that checkpoints free blocks.
fn stripes_of_write(seq: u64) -> std::ops::Range<u64> {
    seq % 7..seq % 7 + 1 + seq % 2 * 8
}

/// Opens a store and writes until the disk fails. Tells `synced` of each write, as a server would tell its client.
fn write_until_it_fails(ext4: &LoopDisk, synced: &mpsc::Sender<u64>) -> Result<(), StoreError> {
    let disk = FolderDisk::open(ext4.top().join("data"))?;
    let mut store = Store::open_or_format(disk, IDENTITY, Options::tiny(), Format::New)?;
    loop {
        let seq = store.replica(FILE)?.replica_state.committed.seq + 1;
        store.log(FILE, WalRecord::Learn(write(seq, stripes_of_write(seq))))?;
        store.write_superblock(&Superblock::default());
        while let Some(job) = store.poll_job() {
            store.handle_done(job.run())?;
            if store.position(FILE).is_none() {
                synced.send(seq).unwrap();
            }
        }
    }
}

/// The power fails at a random moment of formatting, recovery, writing, a checkpoint or a compaction. Where that is
/// differs from run to run, and every moment must do.
#[test]
fn what_was_synced_survives_power_cuts_on_ext4() {
    let Some(ext4) = LoopDisk::ext4(&[]) else { return };
    let (mut rng, mut acknowledged) = (fastrand::Rng::with_seed(1), 0);
    for _ in 0..std::env::var("STORE_CUTS").map_or(12, |count| count.parse().unwrap()) {
        let (sender, synced) = mpsc::channel();
        let ext4 = &ext4;
        thread::scope(|scope| {
            scope.spawn(move || write_until_it_fails(ext4, &sender));
            let syncs = if rng.u8(..3) == 0 { 0 } else { rng.usize(..60) };
            acknowledged = synced.iter().take(syncs).last().unwrap_or(acknowledged);
            thread::sleep(Duration::from_micros(rng.u64(..5000)));
            ext4.commit_journal();
            ext4.cut_power();
        });
        acknowledged = synced.iter().last().unwrap_or(acknowledged);
        ext4.reboot();

        let mut store = open_with(FolderDisk::open(ext4.top().join("data")).unwrap(), Options::tiny());
        assert_eq!(store.superblock().loss, None);
        let seq = committed(&mut store, FILE).seq;
        assert!(seq >= acknowledged, "write {acknowledged} was synced, and the store ends at {seq}");
        for stripe in 0..16 {
            let last = (1..=seq).rev().find(|&seq| stripes_of_write(seq).contains(&stripe));
            let expected = last.map(|seq| fragments(stripe..stripe + 1, seq)).unwrap_or_default();
            assert!(joined(&read(&mut store, FILE, stripe..stripe + 1)) == expected);
        }
    }
}

/// With many files the whole file system is synced, and with few each by itself.
#[test]
fn a_folder_that_has_just_been_copied_survives_a_power_cut_once_it_is_open() {
    for (make, more_files) in [(0, 0), (0, 300), (1, 0), (1, 300)] {
        let Some(disk) = [|| LoopDisk::ext4(&[]), LoopDisk::xfs][make]() else { return };
        let (original, copy) = (tempfile::tempdir().unwrap(), disk.top().join("new/data"));
        let part = |seq: u64| (seq - 1) * 100..seq * 100;
        // Each run writes to a segment of its own.
        for seq in 1..=3 {
            let mut store = open_with(FolderDisk::open(&original).unwrap(), Options::tiny());
            sync(&mut store, FILE, WalRecord::Learn(write(seq, part(seq))));
            rest(&mut store, &mut Instant(0));
        }
        let names = Vec::from_iter((0..=more_files).map(|number| format!("sixfold-volume.{number}")));
        names.iter().for_each(|name| fs::write(original.path().join(name), name).unwrap());
        fs::create_dir(disk.top().join("new")).unwrap();
        assert!(Command::new("cp").arg("-a").args([original.path(), &copy]).status().unwrap().success());

        let mut store = open_with(FolderDisk::open(&copy).unwrap(), Options::tiny());
        sync(&mut store, FILE, WalRecord::Learn(write(4, part(4))));
        disk.commit_journal();
        disk.cut_power();
        drop(store);
        disk.reboot();

        let mut store = open_with(FolderDisk::open(&copy).unwrap(), Options::tiny());
        assert_eq!(store.superblock().loss, None);
        assert!((1..=4).all(|seq| joined(&read(&mut store, FILE, part(seq))) == fragments(part(seq), seq)));
        assert!(names.iter().all(|name| fs::read_to_string(copy.join(name)).unwrap() == *name));
    }
}
