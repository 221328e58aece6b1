//! The index in a folder: an LSM tree from `lsm-tree`, which has no threads or log of its own.
//!
//! The library checks each block that it reads. It trusts its list of files, though, and one count in
//! each file, so those are checked here first.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use lsm_tree::compaction::Leveled;
use lsm_tree::config::PinningPolicy;
use lsm_tree::table::filter::standard_bloom;
use lsm_tree::{AbstractTree, AnyTree, Cache, Config, SeqNo, SequenceNumberCounter, Tree};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_128;

use super::{Batch, Index, Scan};
use crate::error::{Result, StoreError};

/// The library leaves the blocks of deleted files in its cache, which so fills up whatever its size. The
/// kernel's cache is behind it, and a miss costs little.
const CACHE_BYTES: u64 = 4 << 20;
/// Small files keep each compaction short.
const FILE_BYTES: u64 = 16 << 20;
/// Each commit adds a run that reads must look at, until a compaction merges it. At this many, commits
/// wait. The manifest could not count more than 255.
const RUNS_MAX: usize = 32;
/// No file of the tree has anything like this many sections.
const SECTIONS_MAX: u32 = 1000;

pub(super) struct LsmIndex {
    tree: AnyTree,
    commits: SequenceNumberCounter,
    reader: Mutex<Arc<Reader>>,
    /// Held while the reader is replaced, so that an older one never replaces a newer.
    publishing: Mutex<()>,
    compacting: Mutex<()>,
}

/// One version of the tree. The tree's own reads wait for a lock that it holds through several syncs at
/// each commit and compaction, and that would stop the whole server. These wait for nothing.
///
/// They are closures because the library does not export the types that they hold.
struct Reader {
    get: Box<Get>,
    scan: Box<dyn Fn(Range<Vec<u8>>) -> Scan<'static> + Send + Sync>,
}

type Get = dyn Fn(&[u8]) -> lsm_tree::Result<Option<Bytes>> + Send + Sync;

impl Reader {
    fn of(tree: &AnyTree) -> Arc<Self> {
        let (files, whole) = (tree.current_version(), tree.get_version_history_lock().latest_version());
        let get = move |key: &[u8]| {
            let hash = standard_bloom::Builder::get_hash(key);
            let newest_first = files.iter_levels().flat_map(|level| level.iter());
            let mut candidates = newest_first.filter_map(|run| run.get_for_key(key));
            let row = candidates.find_map(|file| file.get(key, SeqNo::MAX, hash).transpose()).transpose()?;
            Ok(row.filter(|row| !row.is_tombstone()).map(|row| row.value.into()))
        };
        let scan = move |keys| -> Scan<'static> {
            let rows = Tree::create_internal_range(whole.clone(), &keys, SeqNo::MAX, None);
            Box::new(
                rows.map(|row| row.map(|row| (row.key.user_key.into(), row.value.into())).map_err(reading)),
            )
        };
        Arc::new(Self { get: Box::new(get), scan: Box::new(scan) })
    }
}

impl LsmIndex {
    pub(super) fn open(folder: &Path) -> Result<Self> {
        check_manifest(folder)?;
        check_section_counts(folder)?;
        let commits = SequenceNumberCounter::default();
        // With indexes and filters in parts that share the cache, memory does not grow with the index.
        let config = Config::new(folder, commits.clone(), SequenceNumberCounter::default())
            .use_cache(Arc::new(Cache::with_capacity_bytes(CACHE_BYTES)))
            .index_block_partitioning_policy(PinningPolicy::all(true))
            .filter_block_partitioning_policy(PinningPolicy::all(true));
        let opened = catch_unwind(AssertUnwindSafe(|| config.open()));
        let tree =
            opened.map_err(|_| StoreError::Damaged("the index cannot be parsed".into()))?.map_err(reading)?;
        commits.set(tree.get_highest_seqno().map_or(1, |last| last + 1));
        let (publishing, compacting) = Default::default();
        Ok(Self { reader: Mutex::new(Reader::of(&tree)), publishing, compacting, tree, commits })
    }

    fn reader(&self) -> Arc<Reader> {
        self.reader.lock().clone()
    }

    /// Returns whether there was anything to do.
    fn compact_once(&self) -> Result<bool> {
        let (_compacting, before) = (self.compacting.lock(), self.commits.get());
        let strategy = Leveled::default().with_table_target_size(FILE_BYTES);
        self.tree.compact(Arc::new(strategy), before).map_err(writing)?;
        // Left to itself, the tree keeps the files that it has just merged until it next merges some.
        let folder = &self.tree.tree_config().path;
        self.tree.get_version_history_lock().maintenance(folder, SeqNo::MAX).map_err(writing)?;
        self.publish();
        Ok(self.commits.get() != before)
    }

    fn publish(&self) {
        let (_publishing, mut reader) = (self.publishing.lock(), Reader::of(&self.tree));
        // Dropping the old reader may delete files, so that happens after the lock is released.
        std::mem::swap(&mut *self.reader.lock(), &mut reader);
    }
}

impl Index for LsmIndex {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        (self.reader().get)(key).map_err(reading)
    }

    fn scan(&self, keys: Range<Vec<u8>>) -> Scan<'_> {
        (self.reader().scan)(keys)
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
        ingestion.finish().map_err(writing)?;
        self.publish();
        Ok(())
    }

    fn compact(&self) -> Result<()> {
        while self.compact_once()? {}
        Ok(())
    }
}

/// `current` has the number of the manifest, which lists the tree's files, and then its checksum.
fn check_manifest(folder: &Path) -> Result<()> {
    let current = folder.join("current");
    if !current.try_exists()? {
        // Without it the library makes a new tree, and would trip over the files of an old one.
        let has_files = fs::read_dir(folder.join("tables")).is_ok_and(|mut files| files.next().is_some());
        return if has_files { Err(StoreError::Damaged("the index has no manifest".into())) } else { Ok(()) };
    }
    let current = fs::read(current).map_err(StoreError::reading)?;
    if let Some((number, rest)) = current.split_first_chunk() {
        let manifest = fs::read(folder.join(format!("v{}", u64::from_le_bytes(*number))));
        if rest.starts_with(&xxh3_128(&manifest.map_err(StoreError::reading)?).to_le_bytes()) {
            return Ok(());
        }
    }
    Err(StoreError::Damaged("the index's manifest fails its checksum".into()))
}

/// A file's last 16 bytes locate its list of sections, which starts with a tag and a count. The library
/// allocates by that count before it checks the list, and a failed allocation would end the process.
fn check_section_counts(folder: &Path) -> Result<()> {
    let count = |path: &Path| {
        let (file, mut offset, mut start) = (fs::File::open(path).ok()?, [0; 8], [[0; 4]; 2]);
        file.read_exact_at(&mut offset, file.metadata().ok()?.len().checked_sub(16)?).ok()?;
        file.read_exact_at(start.as_flattened_mut(), u64::from_le_bytes(offset)).ok()?;
        (start[0] == *b"TOC!").then_some(u32::from_le_bytes(start[1]))
    };
    // A file with no such list is either refused by the library, or was left half written by a crash.
    let mut files = fs::read_dir(folder.join("tables")).into_iter().flatten().flatten();
    match files.find(|file| count(&file.path()) > Some(SECTIONS_MAX)) {
        Some(file) => Err(StoreError::Damaged(format!("{} is malformed", file.path().display()))),
        None => Ok(()),
    }
}

fn reading(error: lsm_tree::Error) -> StoreError {
    match error {
        lsm_tree::Error::Io(error) => StoreError::reading(error),
        other => StoreError::Damaged(format!("the index cannot be read: {other}")),
    }
}

/// A write that fails leaves the old index as good as it was.
fn writing(error: lsm_tree::Error) -> StoreError {
    match error {
        lsm_tree::Error::Io(error) if error.raw_os_error().is_some() => StoreError::Io(error),
        other => reading(other),
    }
}

#[cfg(test)]
mod tests {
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
            let path = folder.path().join("tables/3");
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
        let in_folder = |folder: &Path| fs::read_dir(folder).unwrap().map(|record| record.unwrap().path());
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
