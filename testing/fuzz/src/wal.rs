//! A store that opens a WAL which somebody has edited.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use sixfold_protocol::entry::{Change, LogEntry, Redundancy};
use sixfold_protocol::item::Key;
use sixfold_protocol::metadata::Metadata;
use sixfold_protocol::{FRAGMENT, InodeId, ServerId, Version, VolumeId};
use sixfold_store::{FileName, FolderDisk, Identity, Options, Store, WalRecord};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const IDENTITY: Identity = Identity { volume: VolumeId(1), server: ServerId(0) };
const INODES: [InodeId; 2] = [InodeId::ROOT, InodeId(4096)];
const BLOCK: usize = 4096;

/// Whatever has become of its WAL, a store opens or gives an error, and can then be read.
///
/// The input is a row of bytes to overwrite in a real WAL. Checksums would stop nearly all of that at the
/// first step, so the first byte can ask for them to be put right.
pub fn wal(bytes: &[u8]) {
    let Some((repair_checksums, edits)) = bytes.split_first() else { return };
    let folder = crate::scratch_folder();
    write_wal(folder.path());
    let files =
        [false, true].map(|file| folder.path().join("sixfold-store").join(FileName::Wal(file).to_string()));
    assert!(files.iter().any(|file| file.exists()), "the WAL has moved, so the edits would miss it");
    for file in files.into_iter().filter(|file| file.exists()) {
        let mut wal = fs::read(&file).unwrap();
        for &[block, offset, byte] in edits.as_chunks().0 {
            wal.get_mut(usize::from(block % 8) * BLOCK + usize::from(offset))
                .into_iter()
                .for_each(|old| *old = byte);
        }
        if repair_checksums & 1 == 1 {
            (0..wal.len()).step_by(BLOCK).for_each(|offset| repair_checksum(&mut wal[offset..], offset));
        }
        fs::write(file, wal).unwrap();
    }
    let disk = FolderDisk::open(folder.path()).unwrap();
    let Ok(mut store) = Store::open(disk, IDENTITY, Options::tiny()) else { return };
    for inode in INODES {
        let Ok(at) = store.replica(inode).map(|replica| replica.replica_state.last) else { return };
        let _ = store.items(inode, at, Key::all()).map(|read| read.map(|read| read.load()));
        let _ = store.extents(inode, at, 0..u64::MAX).map(|read| read.map(|read| read.load()));
        let _ = store.fragments(inode, at, 0..16).map(|read| read.map(|read| read.load()));
    }
}

/// Leaves a WAL with one batch for each of several kinds of record.
fn write_wal(folder: &Path) {
    let mut store = Store::open_or_format(
        FolderDisk::open(folder).unwrap(),
        IDENTITY,
        Options::tiny(),
        sixfold_store::Format::New,
    )
    .unwrap();
    let version = |seq| Version { seq, ..Version::ZERO };
    let entry = |seq: u64, fragments: usize| {
        let mut change = Change::default();
        change.items.insert(Key::all().start, Some("value".into()));
        change.punch(seq..seq + 2);
        change.runs.insert(seq, vec![7; fragments * FRAGMENT].into());
        Arc::new(LogEntry {
            version: version(seq),
            prev: version(seq - 1),
            members: [None; 6],
            change,
            redundancy: Redundancy::None,
        })
    };
    let [first, second] = INODES;
    for (inode, record) in [
        (first, WalRecord::Accept(entry(1, 8))),
        (first, WalRecord::Committed(version(1))),
        (first, WalRecord::Learn(entry(2, 1))),
        (first, WalRecord::Accept(entry(3, 8))),
        (first, WalRecord::Promise(2)),
        (second, WalRecord::Partial),
        (second, WalRecord::Whole(version(5), Metadata::default())),
    ] {
        store.log(inode, record).unwrap();
        while let Some(job) = store.poll_job() {
            store.handle_done(job.run()).unwrap();
        }
    }
}

/// A WAL batch begins with four words: the store's secret, a checksum of all after it, a number, and a length.
fn repair_checksum(wal_batch: &mut [u8], offset: usize) {
    let length = usize::from_le_bytes(wal_batch[24..32].try_into().unwrap());
    if let Some(checked) = wal_batch.get(16..length.saturating_add(32)) {
        let secret = u64::from_le_bytes(wal_batch[..8].try_into().unwrap());
        let checksum = xxh3_64_with_seed(checked, secret ^ offset as u64);
        wal_batch[8..16].copy_from_slice(&checksum.to_le_bytes());
    }
}
