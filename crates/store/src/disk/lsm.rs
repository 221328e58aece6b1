//! The index in a folder: an LSM tree that only ever takes whole batches, each as one new file.
//!
//! The library checks its manifest and every block that it reads. Its reads take no lock that a commit holds while
//! syncing, which matters because the server waits for them. It compacts only when asked, so that can be a job.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use lsm_tree::compaction::{CompactionAction, Leveled};
use lsm_tree::config::{LocatorPolicy, ManifestRecoveryMode, PinningPolicy};
use lsm_tree::{AbstractTree, AnyTree, Cache, Config, Guard, SeqNo, SequenceNumberCounter};
use parking_lot::Mutex;

use super::{Batch, Index, Scan};
use crate::error::{Result, StoreError};

/// The kernel's page cache is behind this one, so a miss costs little.
const CACHE_BYTES: u64 = 4 << 20;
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
        let sequence = SequenceNumberCounter::default();
        let tree = Config::new(folder, sequence.clone(), SequenceNumberCounter::default())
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
            .open()
            .map_err(reading)?;
        sequence.fetch_max(tree.get_highest_seqno().map_or(1, |last| last + 1));
        Ok(Self { tree, sequence, compacting: Mutex::new(()) })
    }

    /// Returns whether there was anything to do. Nobody reads old versions of a row, so all may be dropped.
    fn compact_once(&self) -> Result<bool> {
        let _compacting = self.compacting.lock();
        let strategy = Arc::new(Leveled::default().with_table_target_size(FILE_BYTES));
        Ok(self.tree.compact(strategy, self.sequence.get()).map_err(writing)?.action
            != CompactionAction::Nothing)
    }
}

impl Index for LsmIndex {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        Ok(self.tree.get(key, SeqNo::MAX).map_err(reading)?.map(Bytes::from))
    }

    fn scan(&self, keys: Range<Vec<u8>>) -> Scan<'_> {
        let rows = self.tree.range(keys, SeqNo::MAX, None).map(Guard::into_inner);
        Box::new(rows.map(|row| row.map(|(key, value)| (key.into(), value.into())).map_err(reading)))
    }

    fn commit(&self, batch: Batch) -> Result<()> {
        while self.tree.l0_run_count() >= RUNS_MAX && self.compact_once()? {}
        let mut ingestion = self.tree.ingestion().map_err(writing)?;
        for (key, value) in batch {
            match value {
                Some(value) => ingestion.write(key, value),
                None => ingestion.write_tombstone(key),
            }
            .map_err(writing)?;
        }
        ingestion.finish().map_err(writing)
    }

    fn compact(&self) -> Result<()> {
        while self.compact_once()? {}
        Ok(())
    }
}

/// A read that failed for want of permission, memory or descriptors is no reason to give up on the files. The
/// library keeps only the kind of an error, and files `EIO` under `Other`.
fn reading(error: lsm_tree::Error) -> StoreError {
    match writing(error) {
        StoreError::Io(error)
            if error.kind() == ErrorKind::Other && error.to_string().contains("(os error 5)") =>
        {
            StoreError::Damaged(error.to_string())
        }
        other => other,
    }
}

/// A write that fails leaves the old index as good as it was. A compaction also reads, and so may find damage.
fn writing(error: lsm_tree::Error) -> StoreError {
    use ErrorKind::{InvalidData, InvalidInput, NotFound, UnexpectedEof};
    match error {
        lsm_tree::Error::Io(error) => match io::Error::from(error) {
            error if matches!(error.kind(), InvalidData | InvalidInput | NotFound | UnexpectedEof) => {
                StoreError::Damaged(format!("the index cannot be read: {error}"))
            }
            error => StoreError::Io(error),
        },
        // A crash would leave either the old index or the new, whole, and the next commit writes a fresh manifest.
        lsm_tree::Error::InstallOutcomeUnknown(cause) => writing(*cause),
        other => StoreError::Damaged(format!("the index cannot be read: {other}")),
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::FileExt;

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
