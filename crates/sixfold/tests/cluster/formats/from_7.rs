//! Format 7 folders migrate, whatever a power cut or a user has left in them.

use std::fs;
use std::path::PathBuf;

use sixfold_disk::MemoryDisk;
use sixfold_protocol::generation::Loss;
use sixfold_store::{BLOCK, Disk, FolderDisk, Index, Store};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{contents, identity, open_store, trusting, try_server, unpack};
use crate::support::Cluster;

fn store_file(cluster: &Cluster, server: usize, name: &str) -> PathBuf {
    cluster.data(server).join("sixfold-store").join(name)
}

/// The files of a folder of the store whose names begin with `prefix`.
fn files_named(folder: PathBuf, prefix: &str) -> impl Iterator<Item = PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap());
    entries
        .filter(move |entry| entry.file_name().to_string_lossy().starts_with(prefix))
        .map(|entry| entry.path())
}

/// The offset of a batch, and its seed, checksum, number and length.
type Header = (usize, [u64; 4]);

/// The WAL file that a server was writing, its bytes, and its batches.
fn live_wal(cluster: &Cluster, server: usize) -> (PathBuf, Vec<u8>, Vec<Header>) {
    let parse = |path: PathBuf| {
        let (bytes, mut headers, mut offset) = (fs::read(&path).unwrap(), Vec::<Header>::new(), 0);
        while let header = bytes[offset..].as_chunks().0.first_chunk().unwrap().map(u64::from_le_bytes)
            && headers.last().is_none_or(|(_, last)| (last[0], last[2] + 1) == (header[0], header[2]))
        {
            headers.push((offset, header));
            offset += (32 + header[3]).next_multiple_of(BLOCK) as usize;
        }
        (path, bytes, headers)
    };
    files_named(store_file(cluster, server, ""), "wal-")
        .map(parse)
        .max_by_key(|(.., headers)| headers[0].1[2])
        .unwrap()
}

#[test]
fn a_wal_that_is_not_empty_is_refused_unchanged_until_the_operator_vouches_for_it() {
    let cluster = unpack(7);
    let before = contents(&cluster.data(5));
    for flags in [&[][..], &["--format"], &["--format=new"]] {
        let refusal = try_server(&cluster, 5, flags).unwrap_err();
        assert!(
            refusal.contains("the program that wrote it") && refusal.contains("--replay-old-wal"),
            "{refusal}"
        );
        let after = contents(&cluster.data(5));
        assert_eq!(Vec::from_iter(after.keys()), Vec::from_iter(before.keys()));
        assert!(after == before, "with {flags:?}");
    }
    try_server(&cluster, 5, &["--replay-old-wal"]).unwrap();
    try_server(&cluster, 5, &[]).unwrap();
    assert_eq!(open_store(&cluster, 5).superblock().loss, None);
}

/// Server 0 of a stored volume has had one more checkpoint than the others.
#[test]
fn an_empty_wal_needs_no_flag() {
    let cluster = unpack(7);
    try_server(&cluster, 0, &[]).unwrap();
    assert_eq!(open_store(&cluster, 0).superblock().loss, None);
}

#[test]
fn forged_batches_beyond_the_end_of_the_wal_are_not_taken_for_a_sign_of_damage() {
    let cluster = unpack(7);
    for (server, ahead) in [(1, 100), (2, 1 << 40), (3, u64::MAX)] {
        let (path, mut bytes, headers) = live_wal(&cluster, server);
        let (last, [seed, _, number, length]) = *headers.last().unwrap();
        let end = last + (32 + length).next_multiple_of(BLOCK) as usize;
        for offset in (end..bytes.len()).step_by(BLOCK as usize) {
            let checked = [number.saturating_add(ahead), 0].map(u64::to_le_bytes).concat();
            let words = [seed, xxh3_64_with_seed(&checked, offset as u64)].map(u64::to_le_bytes).concat();
            bytes[offset..offset + 32].copy_from_slice(&[words, checked].concat());
        }
        fs::write(path, bytes).unwrap();
        (0..2).for_each(|_| assert_eq!(open_store(&cluster, server as u16).superblock().loss, None));
    }
}

#[test]
fn a_damaged_wal_and_a_lost_segment_are_still_noticed() {
    let cluster = unpack(7);
    let (path, mut bytes, headers) = live_wal(&cluster, 1);
    bytes[headers[headers.len() / 2].0 + 32] ^= 1;
    fs::write(path, bytes).unwrap();
    fs::remove_file(store_file(&cluster, 2, "extents-00000000")).unwrap();
    for server in [1, 2] {
        assert_eq!(open_store(&cluster, server).superblock().loss, Some(Loss::Damaged));
    }
}

#[test]
fn a_torn_edit_of_the_index_is_dropped() {
    let cluster = unpack(7);
    let header_only = [&[200, 0, 0, 0][..], &[7; 8], &[0; 200]].concat();
    for (server, tail) in [(1, vec![0; 212]), (2, header_only), (3, [[0; 100], [7; 100]].concat())] {
        let path = files_named(store_file(&cluster, server, "index"), "edits-").next().unwrap();
        fs::write(&path, [fs::read(&path).unwrap(), tail].concat()).unwrap();
        assert_eq!(open_store(&cluster, server as u16).superblock().loss, None);
    }
}

fn copy_to_memory(cluster: &Cluster, server: usize) -> MemoryDisk {
    let (folder, disk) = (FolderDisk::open(cluster.data(server)).unwrap(), MemoryDisk::new());
    for file in folder.files().unwrap() {
        disk.write_and_sync(file, 0, &fs::read(store_file(cluster, server, &file.to_string())).unwrap())
            .unwrap();
    }
    let index = folder.open_index().unwrap();
    let rows = index.scan(vec![0]..vec![u8::MAX]).map(|row| row.unwrap());
    disk.commit(rows.map(|(key, value)| (key.to_vec(), Some(value))).collect()).unwrap();
    disk
}

#[test]
fn the_power_may_fail_at_any_sync_of_the_migration() {
    [7, 8, 9].into_iter().map(unpack).for_each(cut_the_power_at_each_sync);
}

fn cut_the_power_at_each_sync(cluster: Cluster) {
    let (disk, identity) = (copy_to_memory(&cluster, 5), identity(&cluster, 5));
    let (before, open) = (disk.snapshot(), || Store::open(disk.clone(), identity, trusting()));
    let summary = |store: Store| {
        let superblock = store.superblock();
        let first_run = superblock.history.runs.first().map(|run| (run.boot, run.number));
        (superblock.loss, first_run, superblock.peers.clone(), store.digests().to_vec(), store.stats().held)
    };
    let expected = summary(open().unwrap());
    assert!(expected.0.is_none() && expected.1.is_some(), "the superblock is lost");
    for syncs in 0.. {
        for seed in 0..8 {
            disk.restore(&before);
            disk.fail_syncs_after(syncs);
            if open().is_ok() {
                return assert!(syncs > 5);
            }
            disk.power_cut(seed);
            assert!(summary(open().unwrap()) == expected, "after {syncs} syncs");
        }
    }
}
