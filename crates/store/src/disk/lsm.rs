//! The index in a folder: an LSM tree that only ever takes whole batches, each as one new file.
//!
//! The library checks its manifest and every block that it reads. Its reads take no lock that a commit holds while
//! syncing, which matters because the server waits for them. It compacts only when asked, so that can be a job.
//!
//! The library's errors do not say whether the files are at fault. A block that is too large to write and a block whose
//! length has rotted give the same error, and so do a manifest that cannot be read and one that fails its checksum. So
//! no error is reported as damage until the files have been read again, and found wrong.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use lsm_tree::compaction::{CompactionAction, Leveled};
use lsm_tree::config::{LocatorPolicy, ManifestRecoveryMode, PinningPolicy};
use lsm_tree::fs::{Fs, FsOpenOptions, StdFs};
use lsm_tree::io::ErrorKind;
use lsm_tree::verify::{IntegrityError, verify_integrity};
use lsm_tree::{AbstractTree, AnyTree, Cache, Config, Guard, SeqNo, SequenceNumberCounter};
use parking_lot::Mutex;

use super::{Batch, Index, Scan};
use crate::error::{Result, StoreError};

/// A point read consults a filter in every run, so the filters of a few million rows should all fit.
const CACHE_BYTES: u64 = 64 << 20;
/// Small files keep each compaction short.
const FILE_BYTES: u64 = 16 << 20;
/// Each commit adds a run that reads must search, until a compaction merges it. At this many runs, commits wait.
const RUNS_MAX: usize = 32;

pub(super) struct LsmIndex {
    tree: AnyTree,
    sequence: SequenceNumberCounter,
    compacting: Mutex<()>,
}

impl LsmIndex {
    pub(super) fn open(folder: &Path) -> Result<Self> {
        Self::open_on(Arc::new(StdFs), folder)
    }

    fn open_on(fs: Arc<dyn Fs>, folder: &Path) -> Result<Self> {
        match Self::try_open(fs.clone(), folder) {
            Err(error) if blames_the_files(&error) => read_every_file(&*fs, folder)?,
            opened => return opened.map_err(failure),
        }
        Self::try_open(fs, folder).map_err(|error| match blames_the_files(&error) {
            true => StoreError::Damaged(format!("the index cannot be opened: {error}")),
            false => failure(error),
        })
    }

    fn try_open(fs: Arc<dyn Fs>, folder: &Path) -> lsm_tree::Result<Self> {
        let sequence = SequenceNumberCounter::default();
        let tree = Config::new(folder, sequence.clone(), SequenceNumberCounter::default())
            .with_shared_fs(fs)
            .use_cache(Arc::new(Cache::with_capacity_bytes(CACHE_BYTES)))
            // With block indexes and filters in parts that share the cache, memory does not grow with the index.
            .index_block_partitioning_policy(PinningPolicy::all(true))
            .filter_block_partitioning_policy(PinningPolicy::all(true))
            // A locator spares a point read one binary search, but every compaction would have to build it.
            .locator_policy(LocatorPolicy::disabled())
            // A power cut may tear the manifest's last edit. Its commit never returned, so the WAL still has it all.
            .manifest_recovery_mode(ManifestRecoveryMode::TolerateCorruptedTailRecords)
            // The store's folder is locked already, and a commit is too rare to need files made ahead by a thread.
            .with_directory_lock(false)
            .table_file_pool(0)
            .open()?;
        sequence.fetch_max(tree.get_highest_seqno().map_or(1, |last| last + 1));
        Ok(Self { tree, sequence, compacting: Mutex::new(()) })
    }

    /// Returns whether there was anything to do. Nobody reads old versions of a row, so all may be dropped.
    fn compact_once(&self) -> Result<bool> {
        let _compacting = self.compacting.lock();
        let strategy = Arc::new(Leveled::default().with_table_target_size(FILE_BYTES));
        let compacted = self.tree.compact(strategy, self.sequence.get());
        Ok(compacted.map_err(|error| self.diagnose(error))?.action != CompactionAction::Nothing)
    }

    fn ingest(&self, batch: Batch) -> lsm_tree::Result<()> {
        let mut ingestion = self.tree.ingestion()?;
        for (key, value) in batch {
            match value {
                Some(value) => ingestion.write(key, value)?,
                None => ingestion.write_tombstone(key)?,
            }
        }
        ingestion.finish()
    }

    /// Explains a failed read or compaction, by checking each file against the checksum that it was written with. That
    /// reads the whole index, but only a full disk lets the store go on after an error.
    fn diagnose(&self, error: lsm_tree::Error) -> StoreError {
        let failure = failure(error);
        if failure.is_full() {
            return failure;
        }
        let is_damage = |finding: &IntegrityError| match finding {
            IntegrityError::IoError { error, .. } => error.kind() == ErrorKind::NotFound,
            other => matches!(other, IntegrityError::SstFileCorrupted { .. }),
        };
        let damage = verify_integrity(&self.tree).errors.into_iter().find(is_damage);
        damage.map_or(failure, |finding| StoreError::Damaged(format!("in the index, {finding}")))
    }
}

impl Index for LsmIndex {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        Ok(self.tree.get(key, SeqNo::MAX).map_err(|error| self.diagnose(error))?.map(Bytes::from))
    }

    fn scan(&self, keys: Range<Vec<u8>>) -> Scan<'_> {
        Box::new(self.tree.range(keys, SeqNo::MAX, None).map(|row| {
            let (key, value) = row.into_inner().map_err(|error| self.diagnose(error))?;
            Ok((key.into(), value.into()))
        }))
    }

    fn commit(&self, batch: Batch) -> Result<()> {
        while self.tree.l0_run_count() >= RUNS_MAX && self.compact_once()? {}
        self.ingest(batch).map_err(failure)
    }

    fn compact(&self) -> Result<()> {
        while self.compact_once()? {}
        Ok(())
    }
}

/// An error that leaves the files as good as they were.
fn failure(error: lsm_tree::Error) -> StoreError {
    match error {
        lsm_tree::Error::Io(error) => StoreError::Io(error.into()),
        // A crash would leave either the old index or the new, whole, and the next commit writes a fresh manifest.
        lsm_tree::Error::InstallOutcomeUnknown(cause) => failure(*cause),
        other => StoreError::Bug(format!("the index's library has failed: {other}")),
    }
}

/// Whether the library would not open the index because a file is missing, cut short, or fails a check. A limit, another
/// version's format, and any error that a later release of the library adds are not of that kind.
fn blames_the_files(error: &lsm_tree::Error) -> bool {
    use ErrorKind::{InvalidData, InvalidInput, NotFound, UnexpectedEof};
    use lsm_tree::Error::*;
    match error {
        // An offset that has rotted makes a seek fail with `EINVAL`.
        Io(error) => matches!(error.kind(), InvalidData | InvalidInput | NotFound | UnexpectedEof),
        ChecksumMismatch { .. } | ManifestFrameChecksumMismatch { .. } | TornManifestEditLog { .. } => true,
        ManifestFooterInvalid(_) | ManifestSectionInvalid(_) | Unrecoverable => true,
        InvalidHeader(_) | InvalidTag(_) | InvalidTrailer => true,
        _ => false,
    }
}

/// Fails if the disk does, with the error that the library may have hidden.
fn read_every_file(fs: &dyn Fs, folder: &Path) -> io::Result<()> {
    for entry in fs.read_dir(folder)? {
        if entry.is_dir {
            read_every_file(fs, &entry.path)?;
        } else {
            io::copy(&mut fs.open(&entry.path, &FsOpenOptions::new().read(true))?, &mut io::sink())?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::FileExt;

    use lsm_tree::fs::{Fault, FaultFs, FaultOp, FaultRule};

    use super::*;

    fn rows(index: &LsmIndex, keys: impl Iterator<Item = u8>) -> Result<Vec<Option<Bytes>>> {
        let scanned = index.scan(vec![0]..vec![u8::MAX]).map(|row| row.map(|(_, value)| Some(value)));
        scanned.chain(keys.map(|key| index.get(&[key]))).collect()
    }

    #[test]
    fn commits_survive_when_compaction_falls_behind() {
        let folder = tempfile::tempdir().unwrap();
        let index = LsmIndex::open(folder.path()).unwrap();
        let value = |commit: u16| Some(Bytes::from(commit.to_string()));
        (0..=300).for_each(|commit| index.commit([(vec![1], value(commit))].into()).unwrap());
        drop(index);
        assert_eq!(LsmIndex::open(folder.path()).unwrap().get(&[1]).unwrap(), value(300));
    }

    #[test]
    fn a_row_beyond_the_librarys_limit_is_not_taken_for_damage() {
        let folder = tempfile::tempdir().unwrap();
        let index = LsmIndex::open(folder.path()).unwrap();
        let failure = index.commit([(vec![1], Some(vec![0; 257 << 20].into()))].into()).unwrap_err();
        assert!(!matches!(failure, StoreError::Damaged(_)), "{failure}");
    }

    /// Fails each call that the library makes of the file system: that call alone, or all of its kind from then on.
    #[test]
    fn no_failed_system_call_is_taken_for_damage_or_loses_a_row() {
        use ErrorKind::{InvalidInput, Other, StorageFull, TooManyOpenFiles};
        use FaultOp::{Metadata, Open, Read, ReadAt, Rename, SyncAll, SyncData, SyncDirectory, Write};
        let row = |key: u8| Batch::from([(vec![key], Some(Bytes::from(vec![key])))]);
        let ops = [Open, Read, ReadAt, Metadata, Write, Rename, SyncAll, SyncData, SyncDirectory];
        let faults = [
            (Other, 1),
            (Other, u64::MAX),
            (InvalidInput, 1),
            (TooManyOpenFiles, u64::MAX),
            (StorageFull, 1),
        ];
        for (op, (kind, times)) in ops.into_iter().flat_map(|op| faults.map(|fault| (op, fault))) {
            for skip in 0..24 {
                let (folder, fs) = (tempfile::tempdir_in("/dev/shm").unwrap(), Arc::new(FaultFs::new(StdFs)));
                let folder = folder.path();
                let index = LsmIndex::open_on(fs.clone(), folder).unwrap();
                (1..4).for_each(|key| index.commit(row(key)).unwrap());
                drop(index);
                fs.injector().arm(FaultRule::new(op, Fault::Error(kind)).skip(skip).times(times));
                let outcome = LsmIndex::open_on(fs.clone(), folder).and_then(|index| {
                    rows(&index, 1..4).and_then(|_| index.commit(row(4))).and_then(|()| index.compact())
                });
                let case = format!("{kind:?} in {op:?} after {skip}, {times} times: {outcome:?}");
                assert!(!matches!(outcome, Err(StoreError::Damaged(_))), "{case}");
                fs.injector().clear();
                let index = LsmIndex::open_on(fs, folder).expect(&case);
                assert!((1..4).all(|key| index.get(&[key]).unwrap().is_some()), "{case}");
            }
        }
    }

    #[test]
    fn compaction_does_not_turn_damage_into_missing_rows() {
        for tenths in 0..9 {
            let folder = tempfile::tempdir().unwrap();
            let index = LsmIndex::open(folder.path()).unwrap();
            for commit in 0..8 {
                let row = |key: u8| (vec![key], Some(Bytes::from(vec![key; 2000])));
                index.commit((commit..160).step_by(8).map(row).collect()).unwrap();
            }
            let files =
                fs::read_dir(folder.path().join("tables")).unwrap().map(|entry| entry.unwrap().path());
            let path = std::collections::BTreeSet::from_iter(files).into_iter().nth(3).unwrap();
            let mut bytes = fs::read(&path).unwrap();
            let at = bytes.len() * tenths / 10;
            bytes[at] ^= 1;
            fs::write(path, bytes).unwrap();
            assert!(matches!(index.compact(), Err(StoreError::Damaged(_))));
            assert!(matches!(rows(&index, 0..0), Err(StoreError::Damaged(_))));
        }
    }

    #[test]
    fn no_flipped_bit_gives_a_wrong_or_missing_row() {
        let folder = tempfile::tempdir().unwrap();
        let index = LsmIndex::open(folder.path()).unwrap();
        for commit in 1..3 {
            let row = |key: u8| (vec![key], (key != commit).then(|| Bytes::from(vec![commit, key])));
            index.commit((commit..9).map(row).collect()).unwrap();
        }
        let expected = rows(&index, 0..10).unwrap();
        drop(index);
        let in_folder = |folder: &Path| fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
        drop(LsmIndex::open(folder.path()).unwrap());
        for path in in_folder(folder.path()).chain(in_folder(&folder.path().join("tables"))) {
            let Ok(good) = fs::read(&path) else { continue };
            let file = fs::File::options().write(true).open(&path).unwrap();
            for (at, flip) in (0..good.len()).flat_map(|at| [(at, 1), (at, 128)]) {
                file.write_all_at(&[good[at] ^ flip], at as u64).unwrap();
                match LsmIndex::open(folder.path()).and_then(|index| rows(&index, 0..10)) {
                    Ok(seen) => assert_eq!(seen, expected, "{path:?} at {at}"),
                    Err(error) => {
                        assert!(matches!(error, StoreError::Damaged(_)), "{path:?} at {at}: {error}")
                    }
                }
                file.write_all_at(&[good[at]], at as u64).unwrap();
            }
        }
    }
}
