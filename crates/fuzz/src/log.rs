//! A store that opens a log which somebody has edited.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use sixfold_proto::head::Head;
use sixfold_proto::item::Key;
use sixfold_proto::record::{Change, Record, Spare};
use sixfold_proto::{CELL, InodeId, ServerId, Stamp, VolumeId};
use sixfold_store::{Entry, FileName, FolderDisk, Identity, Options, Store};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const IDENTITY: Identity = Identity { volume: VolumeId(1), server: ServerId(0) };
const INODES: [InodeId; 2] = [InodeId::ROOT, InodeId(4096)];
const BLOCK: usize = 4096;

/// Whatever has become of its log, a store opens or gives an error, and can then be read.
///
/// The input is a row of bytes to overwrite in a real log. Checksums would stop nearly all of that at the
/// first step, so the first byte can ask for them to be put right.
pub fn log(bytes: &[u8]) {
    let Some((mend_checksums, edits)) = bytes.split_first() else { return };
    let folder = crate::scratch_folder();
    write_log(folder.path());
    let files =
        [false, true].map(|file| folder.path().join("sixfold-store").join(FileName::Log(file).to_string()));
    assert!(files.iter().any(|file| file.exists()), "the log has moved, so the edits would miss it");
    for file in files.into_iter().filter(|file| file.exists()) {
        let mut log = fs::read(&file).unwrap();
        for &[block, offset, byte] in edits.as_chunks().0 {
            log.get_mut(usize::from(block % 8) * BLOCK + usize::from(offset))
                .into_iter()
                .for_each(|old| *old = byte);
        }
        if mend_checksums & 1 == 1 {
            (0..log.len()).step_by(BLOCK).for_each(|offset| mend_checksum(&mut log[offset..], offset));
        }
        fs::write(file, log).unwrap();
    }
    let disk = FolderDisk::open(folder.path()).unwrap();
    let Ok(mut store) = Store::open(disk, IDENTITY, Options::tiny()) else { return };
    for inode in INODES {
        let Ok(at) = store.replica(inode).map(|replica| replica.standing.last) else { return };
        let _ = (store.items(inode, at, Key::all()), store.extents(inode, at, 0));
        let _ = store.cells(inode, at, 0..16).map(|read| read.map(|read| read.load()));
    }
}

/// Leaves a log with a frame for each of several kinds of entry.
fn write_log(folder: &Path) {
    let mut store = Store::open_or_format(
        FolderDisk::open(folder).unwrap(),
        IDENTITY,
        Options::tiny(),
        sixfold_store::Format::New,
    )
    .unwrap();
    let stamp = |seq| Stamp { seq, ..Stamp::ZERO };
    let record = |seq: u64, cells: usize| {
        let mut change = Change::default();
        change.items.insert(Key::all().start, Some("value".into()));
        change.punch(seq..seq + 2);
        change.runs.insert(seq, vec![7; cells * CELL].into());
        Arc::new(Record {
            stamp: stamp(seq),
            prev: stamp(seq - 1),
            members: [None; 6],
            change,
            spare: Spare::None,
        })
    };
    let [first, second] = INODES;
    for (inode, entry) in [
        (first, Entry::Accept(record(1, 8))),
        (first, Entry::Saved(stamp(1))),
        (first, Entry::Learn(record(2, 1))),
        (first, Entry::Accept(record(3, 8))),
        (first, Entry::Promise(2)),
        (second, Entry::Partial),
        (second, Entry::Whole(stamp(5), Head::default())),
    ] {
        store.log(inode, entry).unwrap();
        while let Some(job) = store.poll_job() {
            store.handle_done(job.run()).unwrap();
        }
    }
}

/// A frame begins with four words: a seed, a checksum of all after it, a number, and a length.
fn mend_checksum(frame: &mut [u8], offset: usize) {
    let length = usize::from_le_bytes(frame[24..32].try_into().unwrap());
    if let Some(checked) = frame.get(16..length.saturating_add(32)) {
        let checksum = xxh3_64_with_seed(checked, offset as u64);
        frame[8..16].copy_from_slice(&checksum.to_le_bytes());
    }
}
