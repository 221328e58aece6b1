//! The table in a folder: an LSM tree from `lsm-tree`, which has no threads or log of its own.
//!
//! The library checks each block that it reads. It trusts its list of files, though, so that is checked
//! here first.

use std::fs;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use lsm_tree::compaction::Leveled;
use lsm_tree::config::PinningPolicy;
use lsm_tree::{AbstractTree, AnyTree, Cache, Config, Guard, SeqNo, SequenceNumberCounter};
use xxhash_rust::xxh3::xxh3_128;

use super::{Batch, Scan, Table};
use crate::error::{Result, StoreError};

const CACHE_BYTES: u64 = 64 << 20;
/// Small files keep each compaction short.
const FILE_BYTES: u64 = 16 << 20;

pub(super) struct LsmTable {
    tree: AnyTree,
    commits: SequenceNumberCounter,
}

impl LsmTable {
    pub(super) fn open(folder: &Path) -> Result<Self> {
        check_manifest(folder)?;
        let commits = SequenceNumberCounter::default();
        // With indexes and filters in parts that share the cache, memory does not grow with the table.
        let config = Config::new(folder, commits.clone(), SequenceNumberCounter::default())
            .use_cache(Arc::new(Cache::with_capacity_bytes(CACHE_BYTES)))
            .index_block_partitioning_policy(PinningPolicy::all(true))
            .filter_block_partitioning_policy(PinningPolicy::all(true));
        let opened = catch_unwind(AssertUnwindSafe(|| config.open()));
        let tree =
            opened.map_err(|_| StoreError::Damaged("the table cannot be parsed".into()))?.map_err(reading)?;
        commits.set(tree.get_highest_seqno().map_or(1, |last| last + 1));
        Ok(Self { tree, commits })
    }
}

impl Table for LsmTable {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        Ok(self.tree.get(key, SeqNo::MAX).map_err(reading)?.map(Bytes::from))
    }

    fn scan(&self, keys: Range<Vec<u8>>) -> Scan<'_> {
        Box::new(self.tree.range(keys, SeqNo::MAX, None).map(|row| {
            let (key, value) = row.into_inner().map_err(reading)?;
            Ok((key.into(), value.into()))
        }))
    }

    fn commit(&self, batch: Batch) -> Result<()> {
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
        let strategy = Arc::new(Leveled::default().with_table_target_size(FILE_BYTES));
        loop {
            let before = self.commits.get();
            self.tree.compact(strategy.clone(), before).map_err(writing)?;
            if self.commits.get() == before {
                return Ok(());
            }
        }
    }
}

/// `current` has the number of the manifest, which lists the tree's files, and then its checksum.
fn check_manifest(folder: &Path) -> Result<()> {
    let current = folder.join("current");
    if !current.try_exists()? {
        // Without it the library makes a new tree, and would trip over the files of an old one.
        let has_files = fs::read_dir(folder.join("tables")).is_ok_and(|mut files| files.next().is_some());
        return if has_files { Err(StoreError::Damaged("the table has no manifest".into())) } else { Ok(()) };
    }
    let current = fs::read(current).map_err(StoreError::reading)?;
    if let Some((number, rest)) = current.split_first_chunk() {
        let manifest = fs::read(folder.join(format!("v{}", u64::from_le_bytes(*number))));
        if rest.starts_with(&xxh3_128(&manifest.map_err(StoreError::reading)?).to_le_bytes()) {
            return Ok(());
        }
    }
    Err(StoreError::Damaged("the table's manifest fails its checksum".into()))
}

fn reading(error: lsm_tree::Error) -> StoreError {
    match error {
        lsm_tree::Error::Io(error) => StoreError::reading(error),
        other => StoreError::Damaged(format!("the table cannot be read: {other}")),
    }
}

/// A write that fails leaves the old table as good as it was.
fn writing(error: lsm_tree::Error) -> StoreError {
    match error {
        lsm_tree::Error::Io(error) if error.raw_os_error().is_some() => StoreError::Io(error),
        other => reading(other),
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    fn rows(table: &LsmTable, keys: impl Iterator<Item = u8>) -> Result<Vec<Option<Bytes>>> {
        let scanned = table.scan(vec![0]..vec![u8::MAX]).map(|row| row.map(|(_, value)| Some(value)));
        scanned.chain(keys.map(|key| table.get(&[key]))).collect()
    }

    #[test]
    fn no_flipped_bit_gives_a_wrong_or_missing_row() {
        let folder = tempfile::tempdir().unwrap();
        let table = LsmTable::open(folder.path()).unwrap();
        for commit in 1..3 {
            let row = |key: u8| (vec![key], (key != commit).then(|| Bytes::from(vec![commit, key])));
            table.commit((commit..9).map(row).collect()).unwrap();
        }
        let expected = rows(&table, 0..10).unwrap();
        drop(table);
        let in_folder = |folder: &Path| fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
        drop(LsmTable::open(folder.path()).unwrap());
        for path in in_folder(folder.path()).chain(in_folder(&folder.path().join("tables"))) {
            let Ok(good) = fs::read(&path) else { continue };
            let file = fs::File::options().write(true).open(&path).unwrap();
            for (at, flip) in (0..good.len()).flat_map(|at| [(at, 1), (at, 128)]) {
                file.write_all_at(&[good[at] ^ flip], at as u64).unwrap();
                match LsmTable::open(folder.path()).and_then(|table| rows(&table, 0..10)) {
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
