//! The index in a folder: an LSM tree that only ever takes whole batches, each as one new file.
//!
//! The library checks its manifest and every block that it reads. Its reads of rows take no lock that a commit holds
//! while syncing, which matters because the server waits for them. Its sizes and counts do take that lock, so only jobs may
//! ask for those. It compacts only when asked, so that can be a job.
//!
//! A deleted row leaves a marker, which every scan has to pass, and keeps its room until a compaction brings the two
//! together. Markers are too small to set one off. So once there are many, a **purge** merges all that the index
//! has into one run. The library drops a marker in no smaller merge. Commits go on meanwhile, and their runs are merged
//! among themselves. A disk that has no room for the copy gets it in slices.
//!
//! The library's errors do not say whether the files are at fault. A block that is too large to write and a block whose
//! length has rotted give the same error, and so do a manifest that cannot be read and one that fails its checksum. So
//! no error is reported as damage until the files have been read again, and found wrong.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use lsm_tree::compaction::{CompactionAction, CompactionResult, Leveled, MoveDown, PullDown, SizeTiered};
use lsm_tree::config::{LocatorPolicy, ManifestRecoveryMode, PinningPolicy};
use lsm_tree::fs::{Fs, FsOpenOptions, StdFs};
use lsm_tree::io::ErrorKind;
use lsm_tree::verify::{IntegrityError, verify_integrity};
use lsm_tree::{AbstractTree, AnyTree, Cache, Config, Guard, SeqNo, SequenceNumberCounter, Table, TableId};
use parking_lot::{Mutex, MutexGuard};

use super::{Batch, Index, Scan, edit_log};
use crate::error::{Result, StoreError};

/// A point read consults a filter in every run, so the filters of a few million rows should all fit.
const CACHE_BYTES: u64 = 64 << 20;
/// Small files keep each compaction short.
const FILE_BYTES: u64 = 16 << 20;
/// Each commit adds a run that reads must search, until a compaction merges it. So many are merged even on a full disk.
const MANY_RUNS: usize = 32;
/// The library cannot list many more runs in a level, so a commit that finds this many has to merge them itself.
const RUNS_MAX: usize = 192;
/// The library's deepest level.
const LAST_LEVEL: u8 = 6;
/// A purge is due when one part in this many of the rows, or of the bytes, is deleted.
const PURGE_SHARE: u64 = 16;
/// Fewer markers than this cost a scan a few milliseconds.
const PURGED_MARKERS_MIN: u64 = 16_384;
const PURGED_BYTES_MIN: u64 = 1 << 20;
/// About so many of the rows that a commit sets are compared with what they replace.
const SAMPLED_ROWS: usize = 512;
/// A purge in slices that reads have stopped this often waits for more rows to be deleted.
const SLICED_PASSES_MAX: usize = 16;
/// How often a purge measures the room that it has taken, and looks for new runs.
const BESIDE_PURGE_EVERY: Duration = Duration::from_millis(20);

/// The reads that have begun since some moment. Each holds a sender, and nothing is ever sent.
type Reads = (mpsc::Sender<()>, mpsc::Receiver<()>);

pub(super) struct LsmIndex {
    tree: AnyTree,
    sequence: SequenceNumberCounter,
    compacting: Mutex<()>,
    /// Held by a commit. While a purge is about to choose its files, it has the id that the purge's first file will get.
    committing: Mutex<Option<TableId>>,
    /// About this many bytes of rows have been deleted since the last purge.
    deleted_bytes: AtomicU64,
    is_purging: AtomicBool,
    /// The free and the deleted bytes together when a purge began that then found no room, or 0.
    too_little_room: AtomicU64,
    /// The answer to [`Index::purge_bytes`], as a job has last measured it.
    purge_bytes: AtomicU64,
    /// Keeps an older measurement from replacing a newer one.
    measuring: Mutex<()>,
    reads: Mutex<Reads>,
    /// The first damage that has been found in its files.
    damage: OnceLock<String>,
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
        edit_log::drop_torn_edits(folder)?;
        Self::try_open(fs, folder).map_err(|error| match blames_the_files(&error) {
            true => StoreError::Damaged(format!("the index cannot be opened: {error}")),
            false => failure(error),
        })
    }

    fn try_open(fs: Arc<dyn Fs>, folder: &Path) -> lsm_tree::Result<Self> {
        let sequence = SequenceNumberCounter::default();
        let tree = Config::new(folder, sequence.clone(), SequenceNumberCounter::default())
            .with_shared_fs(fs)
            // The store caches the rows that it needs again. Here they would outlast their files, and take thrice what they count for.
            .use_cache(Arc::new(Cache::with_capacity_bytes(CACHE_BYTES).with_row_cache(false)))
            // With block indexes and filters in parts that share the cache, memory does not grow with the index.
            .index_block_partitioning_policy(PinningPolicy::all(true))
            .filter_block_partitioning_policy(PinningPolicy::all(true))
            // A locator spares a point read one binary search, but every compaction would have to build it.
            .locator_policy(LocatorPolicy::disabled())
            // Each change writes a whole manifest and renames it, since a power cut can tear an append to the old one.
            .manifest_log_rotate_bytes(0)
            // Format 7 appended edits, and the last may be too short.
            .manifest_recovery_mode(ManifestRecoveryMode::TolerateCorruptedTailRecords)
            // The store's folder is locked already, and a commit is too rare to need files made ahead by a thread.
            .with_directory_lock(false)
            .table_file_pool(0)
            .open()?;
        sequence.fetch_max(tree.get_highest_seqno().map_or(1, |last| last + 1));
        // All that is known of earlier deletions is their markers. Each is taken to hide one row of average size.
        let row_bytes = tree.disk_space() / (tree.approximate_len() as u64).max(1);
        let deleted_bytes = (2 * tree.tombstone_count() * row_bytes).into();
        let (compacting, committing, is_purging, too_little_room, measuring) = Default::default();
        let purge_bytes = tree.disk_space().into();
        let reads = Mutex::new(mpsc::channel());
        Ok(Self {
            tree,
            sequence,
            compacting,
            committing,
            deleted_bytes,
            is_purging,
            too_little_room,
            purge_bytes,
            measuring,
            reads,
            damage: OnceLock::new(),
        })
    }

    /// Returns what a read must keep until it ends.
    fn begin_read(&self) -> mpsc::Sender<()> {
        self.reads.lock().0.clone()
    }

    /// Later reads are neither waited for nor held up.
    fn wait_for_earlier_reads(&self) {
        let have_ended = std::mem::replace(&mut *self.reads.lock(), mpsc::channel()).1;
        _ = have_ended.recv();
    }

    /// Drops the deletions of rows that the index does not have, and returns the bytes by which the batch shrinks the others.
    /// That is an estimate in any case, so of the rows that are set only a sample is looked up.
    fn drop_needless_deletions(&self, batch: &mut Batch) -> lsm_tree::Result<u64> {
        let (mut deleted_bytes, mut needless, _read) = (0, Vec::new(), self.begin_read());
        let step = batch.len() / SAMPLED_ROWS + 1;
        for (_, (key, value)) in
            (1..).zip(batch.iter()).filter(|(count, (_, value))| value.is_none() || count % step == 0)
        {
            match (self.tree.size_of(key, SeqNo::MAX)?.map(u64::from), value) {
                (Some(size), None) => deleted_bytes += key.len() as u64 + size,
                (Some(size), Some(value)) => {
                    deleted_bytes += size.saturating_sub(value.len() as u64) * step as u64
                }
                (None, None) => needless.push(key.clone()),
                (None, Some(_)) => {}
            }
        }
        needless.iter().for_each(|key| drop(batch.remove(key)));
        Ok(deleted_bytes)
    }

    fn is_purge_due(&self) -> bool {
        let (markers, deleted_bytes) = (self.tree.tombstone_count(), self.deleted_bytes.load(Relaxed));
        let (rows, bytes) = (self.tree.approximate_len() as u64, self.tree.disk_space());
        let has_room = || self.has_room_to_purge(bytes, deleted_bytes);
        // A purge in slices keeps the markers, so it is done only for the sake of room.
        markers >= PURGED_MARKERS_MIN.max(rows / PURGE_SHARE) && has_room()
            || deleted_bytes >= PURGED_BYTES_MIN.max(bytes / PURGE_SHARE)
                && (has_room() || self.free_bytes() + deleted_bytes >= self.room_for_another_try(bytes))
    }

    fn room_for_another_try(&self, bytes: u64) -> u64 {
        self.too_little_room.load(Relaxed) + bytes / (2 * PURGE_SHARE)
    }

    /// Whether a copy of the rows that stay would fit. `deleted_bytes` is an estimate, and one that has proved too high
    /// must not fill the disk again after every commit.
    fn has_room_to_purge(&self, bytes: u64, deleted_bytes: u64) -> bool {
        let free_bytes = self.free_bytes();
        let needed = (bytes + bytes / (2 * PURGE_SHARE)).max(self.room_for_another_try(bytes));
        free_bytes >= bytes || free_bytes + deleted_bytes >= needed
    }

    fn free_bytes(&self) -> u64 {
        rustix::fs::statvfs(&self.tree.tree_config().path).map_or(0, |disk| disk.f_bavail * disk.f_frsize)
    }

    fn purge(&self) -> Result<()> {
        let _compacting = self.compacting.lock();
        let (free_bytes, deleted_bytes) = (self.free_bytes(), self.deleted_bytes.load(Relaxed));
        let has_room = self.has_room_to_purge(self.tree.disk_space(), deleted_bytes);
        if has_room && self.merge_all_beside_commits()? || self.merge_all_in_slices()? {
            self.deleted_bytes.fetch_sub(deleted_bytes, Relaxed);
            self.too_little_room.store(0, Relaxed);
        } else {
            // Nobody waits for a purge, and a later commit asks for another.
            self.too_little_room.store(free_bytes + deleted_bytes, Relaxed);
        }
        Ok(())
    }

    /// No other compaction can run meanwhile. Returns false if the disk had no room.
    fn merge_all(&self) -> Result<bool> {
        unless_full(self.merge(|| self.tree.major_compact(FILE_BYTES, self.sequence.get())))
    }

    /// Likewise, but the runs of later commits are merged meanwhile, so that they never pile up however long it takes.
    fn merge_all_beside_commits(&self) -> Result<bool> {
        if self.tree.current_version().iter_levels().map(|level| level.run_count()).sum::<usize>() >= RUNS_MAX
        {
            return self.merge_all();
        }
        let merged = self.gather_runs().and_then(|()| {
            let merge =
                || self.tree.compact(Arc::new(PullDown(LAST_LEVEL - 1, LAST_LEVEL)), self.sequence.get());
            // An error is met again by the compaction that follows the purge.
            let mut is_merging = true;
            let beside = || is_merging = is_merging && self.merge_new_runs().is_ok();
            repeat_during(beside, || self.merge(merge))
        });
        *self.committing.lock() = None;
        unless_full(merged)
    }

    /// Moves all runs but the last level's to the level above it, in their order. That writes only the manifest.
    ///
    /// A merge keeps its markers if it begins with any run outside it, so the next commit is told to let it begin.
    fn gather_runs(&self) -> Result<()> {
        let move_down = |level: u8| match self.tree.level_table_count(level.into()) {
            Some(1..) => {
                self.tree.compact(Arc::new(MoveDown(level, LAST_LEVEL - 1)), 0).map(drop).map_err(failure)
            }
            _ => Ok(()),
        };
        (1..LAST_LEVEL - 1).rev().try_for_each(move_down)?;
        let mut committing = self.committing.lock();
        move_down(0)?;
        *committing = Some(self.tree.next_table_id());
        Ok(())
    }

    fn merge_new_runs(&self) -> Result<()> {
        let strategy = Arc::new(SizeTiered::default().with_table_target_size(FILE_BYTES));
        while self.tree.l0_run_count() >= MANY_RUNS / 2
            && self.merge(|| self.tree.compact(strategy.clone(), self.sequence.get()))?
        {}
        Ok(())
    }

    fn begin_commit(&self) -> MutexGuard<'_, Option<TableId>> {
        let mut committing = self.committing.lock();
        while *committing == Some(self.tree.next_table_id()) {
            MutexGuard::unlocked(&mut committing, || thread::sleep(Duration::from_millis(1)));
        }
        committing
    }

    /// The library merges as many keys as fit, commits them, and punches them out of the old files before it goes on.
    fn merge_all_in_slices(&self) -> Result<bool> {
        let AnyTree::Standard(tree) = &self.tree else { return Ok(false) };
        let allow_slices = |are_allowed| {
            tree.update_runtime_config(|config| {
                (config.storage_admission_check, config.tight_space_compaction) = (are_allowed, are_allowed);
            })
        };
        allow_slices(true).map_err(failure)?;
        let merged = self.merge_until_no_old_file_is_left();
        allow_slices(false).map_err(failure).and(merged)
    }

    /// The library stops after a slice whose old files some read is still using. It does not keep later compactions from
    /// punching or deleting more of those files, so none may begin before that read has ended.
    fn merge_until_no_old_file_is_left(&self) -> Result<bool> {
        for _ in 0..SLICED_PASSES_MAX {
            let (before, has_merged) = (self.tables(), self.merge_all());
            self.wait_for_earlier_reads();
            if !matches!(has_merged, Ok(true)) || self.tables().is_disjoint(&before) {
                return has_merged;
            }
        }
        Ok(false)
    }

    /// This can wait for the syncs of a commit or a compaction, and for the file system's journal.
    fn measure(&self) {
        let (_measuring, bytes) = (self.measuring.lock(), self.tree.disk_space());
        let in_folder = if self.is_purging() { self.bytes_in_folder().unwrap_or(bytes) } else { bytes };
        self.purge_bytes.store(bytes.saturating_sub(in_folder.saturating_sub(bytes)), Relaxed);
    }

    /// The bytes of the files in the index's folder, including those that a compaction has not finished with.
    fn bytes_in_folder(&self) -> io::Result<u64> {
        let files = std::fs::read_dir(self.tree.tree_config().path.join("tables"))?;
        Ok(files.filter_map(|file| file.ok()?.metadata().ok()).map(|metadata| metadata.len()).sum())
    }

    /// Returns whether there was anything to do. Nobody reads old versions of a row, so all may be dropped.
    fn compact_once(&self) -> Result<bool> {
        let _compacting = self.compacting.lock();
        let strategy = Arc::new(Leveled::default().with_table_target_size(FILE_BYTES));
        self.merge(|| self.tree.compact(strategy, self.sequence.get()))
    }

    /// A full disk must not stop commits, since only they can delete rows. So if an ordinary compaction finds no room,
    /// the merge goes in slices. A slice that has outgrown the disk still keeps those before it, so it is tried again.
    fn merge_runs_below(&self, runs_max: usize) -> Result<()> {
        let mut tries = 0..SLICED_PASSES_MAX;
        while self.tree.l0_run_count() >= runs_max {
            match self.compact_once() {
                Ok(true) => {}
                Err(error) if error.is_full() && tries.next().is_some() => {
                    let (_compacting, before) = (self.compacting.lock(), self.tables());
                    self.merge_all_in_slices()?;
                    if self.tables().is_superset(&before) {
                        return Err(error);
                    }
                }
                ended => return ended.map(drop),
            }
        }
        Ok(())
    }

    /// Runs a compaction, and returns whether it did anything. The library would keep a file of which it has taken a slice
    /// open after deleting it, and so keep its room.
    fn merge(&self, compaction: impl FnOnce() -> lsm_tree::Result<CompactionResult>) -> Result<bool> {
        let (before, merged) = (self.tables(), compaction());
        if let Some(open_files) = &self.tree.tree_config().descriptor_table {
            before
                .difference(&self.tables())
                .for_each(|&gone| open_files.remove_for_table(&(self.tree.id(), gone).into()));
        }
        Ok(merged.map_err(|error| self.diagnose(error))?.action != CompactionAction::Nothing)
    }

    fn tables(&self) -> BTreeSet<TableId> {
        self.tree.current_version().iter_tables().map(Table::id).collect()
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
    /// reads the whole index, so damage is looked for only until some has been found.
    fn diagnose(&self, error: lsm_tree::Error) -> StoreError {
        let failure = failure(error);
        if failure.is_full() {
            return failure;
        }
        let is_damage = |finding: &IntegrityError| match finding {
            IntegrityError::IoError { error, .. } => error.kind() == ErrorKind::NotFound,
            other => matches!(other, IntegrityError::SstFileCorrupted { .. }),
        };
        let find = || Some(verify_integrity(&self.tree).errors.into_iter().find(is_damage)?.to_string());
        let damage =
            self.damage.get().cloned().or_else(find).map(|finding| self.damage.get_or_init(|| finding));
        damage.map_or(failure, |finding| StoreError::Damaged(format!("in the index, {finding}")))
    }
}

impl Index for LsmIndex {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        let _read = self.begin_read();
        Ok(self.tree.get(key, SeqNo::MAX).map_err(|error| self.diagnose(error))?.map(Bytes::from))
    }

    fn scan(&self, keys: Range<Vec<u8>>) -> Scan<'_> {
        let read = self.begin_read();
        Box::new(self.tree.range(keys, SeqNo::MAX, None).map(move |row| {
            let _lasts_as_long_as_the_scan = &read;
            let (key, value) = row.into_inner().map_err(|error| self.diagnose(error))?;
            Ok((key.into(), value.into()))
        }))
    }

    fn commit(&self, mut batch: Batch) -> Result<()> {
        self.merge_runs_below(RUNS_MAX)?;
        let deleted_bytes = self.drop_needless_deletions(&mut batch).map_err(|error| self.diagnose(error))?;
        if !batch.is_empty() {
            let _committing = self.begin_commit();
            self.ingest(batch).map_err(failure)?;
        }
        self.deleted_bytes.fetch_add(deleted_bytes, Relaxed);
        self.is_purging.fetch_or(self.is_purge_due(), Relaxed);
        self.measure();
        Ok(())
    }

    fn compact(&self) -> Result<()> {
        if self.is_purge_due() {
            self.is_purging.store(true, Relaxed);
            // The library does not report its progress, and the room that a purge has taken must not be held back twice.
            repeat_during(|| self.measure(), || self.purge())?;
        }
        self.is_purging.store(false, Relaxed);
        self.merge_runs_below(MANY_RUNS)?;
        self.measure();
        while self.compact_once()? {
            self.measure();
        }
        Ok(())
    }

    fn is_purging(&self) -> bool {
        self.is_purging.load(Relaxed)
    }

    fn purge_bytes(&self) -> u64 {
        self.purge_bytes.load(Relaxed)
    }
}

/// Does `work`, and every [`BESIDE_PURGE_EVERY`] a `chore` on another thread, if one can be had.
fn repeat_during<T>(mut chore: impl FnMut() + Send, work: impl FnOnce() -> T) -> T {
    thread::scope(|threads| {
        let (_working, has_ended) = mpsc::channel::<()>();
        _ = thread::Builder::new().spawn_scoped(threads, move || {
            while has_ended.recv_timeout(BESIDE_PURGE_EVERY) == Err(mpsc::RecvTimeoutError::Timeout) {
                chore();
            }
        });
        work()
    })
}

fn unless_full(merged: Result<bool>) -> Result<bool> {
    merged.or_else(|error| if error.is_full() { Ok(false) } else { Err(error) })
}

/// An error that leaves the files as good as they were.
fn failure(error: lsm_tree::Error) -> StoreError {
    match error {
        lsm_tree::Error::Io(error) => StoreError::Io(error.into()),
        // A slice has outgrown its estimate, and found the disk full.
        lsm_tree::Error::StorageFull { .. } => StoreError::Io(io::ErrorKind::StorageFull.into()),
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
    use sixfold_disk::LoopDisk;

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

    fn numbered(numbers: Range<u32>, value: Option<&[u8]>) -> Batch {
        let value = value.map(Bytes::copy_from_slice);
        numbers.map(|number| (number.to_be_bytes().to_vec(), value.clone())).collect()
    }

    /// As for a file lock that was taken and given up between two checkpoints.
    #[test]
    fn deleting_a_row_that_was_never_committed_leaves_no_marker() {
        let folder = tempfile::tempdir().unwrap();
        let index = LsmIndex::open(folder.path()).unwrap();
        index.commit(numbered(0..10, Some(b"lock"))).unwrap();
        index.commit(numbered(5..1000, None)).unwrap();
        index.commit(numbered(5..1000, None)).unwrap();
        assert_eq!((index.tree.tombstone_count(), index.scan(vec![0]..vec![1]).count()), (5, 5));
    }

    #[test]
    fn markers_that_an_earlier_program_has_left_are_purged() {
        let folder = tempfile::tempdir().unwrap();
        let index = LsmIndex::open(folder.path()).unwrap();
        index.commit(numbered(0..10, Some(b"lock"))).unwrap();
        index.ingest(numbered(5..50_000, None)).unwrap();
        drop(index);
        let index = LsmIndex::open(folder.path()).unwrap();
        index.compact().unwrap();
        assert_eq!((index.tree.tombstone_count(), index.scan(vec![0]..vec![1]).count()), (0, 5));
    }

    #[test]
    fn the_room_of_deleted_rows_comes_back_with_no_further_commit() {
        for is_restarted in [false, true] {
            let folder = tempfile::tempdir().unwrap();
            let mut index = LsmIndex::open(folder.path()).unwrap();
            index.commit(numbered(0..100, Some(&[7; 60_000]))).and_then(|()| index.compact()).unwrap();
            index.commit(numbered(1..100, None)).unwrap();
            assert!(index.is_purging());
            if is_restarted {
                drop(index);
                index = LsmIndex::open(folder.path()).unwrap();
            }
            index.compact().unwrap();
            assert!(index.tree.disk_space() < 100_000 && !index.is_purging());
            assert_eq!(index.scan(vec![0]..vec![1]).count(), 1);
        }
    }

    /// As when large attributes are set to nothing.
    #[test]
    fn the_room_of_rows_that_have_shrunk_comes_back() {
        let folder = tempfile::tempdir().unwrap();
        let index = LsmIndex::open(folder.path()).unwrap();
        for value in [&[7; 60_000][..], b""] {
            index.commit(numbered(0..100, Some(value))).and_then(|()| index.compact()).unwrap();
        }
        assert!(index.tree.disk_space() < 100_000);
    }

    #[test]
    fn the_same_holds_for_a_commit_that_is_only_sampled() {
        let folder = tempfile::tempdir().unwrap();
        let index = LsmIndex::open(folder.path()).unwrap();
        for value in [&[7; 1000][..], b""] {
            index.commit(numbered(0..10_000, Some(value))).and_then(|()| index.compact()).unwrap();
        }
        assert!(index.tree.disk_space() < 1_000_000);
    }

    /// An index that has just opened takes each marker to hide a row of average size, which here is far too much.
    #[test]
    fn a_purge_that_fills_the_disk_leaves_nothing_behind_and_waits_for_more_room() {
        let Some(ext4) = LoopDisk::ext4(&["-m", "0"]) else { return };
        let (folder, ballast) = (ext4.top().join("index"), ext4.top().join("ballast"));
        let index = LsmIndex::open(&folder).unwrap();
        index.commit(numbered(0..300, Some(&[7; 60_000]))).and_then(|()| index.compact()).unwrap();
        index.ingest(numbered(300..20_000, None)).unwrap();
        drop(index);
        let index = LsmIndex::open(&folder).unwrap();
        ext4.fill(&ballast, 10 << 20);
        index.commit(numbered(0..1, None)).unwrap();
        assert!(index.is_purging());
        index.compact().unwrap();
        assert!(index.free_bytes() > 9 << 20);

        index.commit(numbered(1..2, None)).unwrap();
        assert!(!index.is_purging());
        fs::File::create(ballast).and_then(|emptied| emptied.sync_all()).unwrap();
        index.commit(numbered(2..3, None)).and_then(|()| index.compact()).unwrap();
        assert_eq!((index.tree.tombstone_count(), index.scan(vec![0]..vec![1]).count()), (0, 297));
    }

    /// The threads interleave differently on each run, and every way must do.
    #[test]
    fn purges_beside_commits_neither_drop_a_row_nor_bring_one_back() {
        let folder = tempfile::tempdir_in("/dev/shm").unwrap();
        let (mut rng, mut expected) = (fastrand::Rng::with_seed(1), std::collections::BTreeMap::new());
        for _ in 0..std::env::var("STORE_SEEDS").map_or(5, |count| count.parse().unwrap()) {
            let index = LsmIndex::open(folder.path()).unwrap();
            std::thread::scope(|scope| {
                let writer = scope.spawn(|| {
                    for _ in 0..20 {
                        let first = rng.u32(..3000);
                        let value = rng.bool().then(|| vec![rng.u8(..); rng.usize(..2000)]);
                        let batch = numbered(first..first + rng.u32(1..1500), value.as_deref());
                        index.commit(batch.clone()).unwrap();
                        expected.extend(batch);
                        let rows = index.scan(vec![0]..vec![1]).map(Result::unwrap);
                        let rows = rows.map(|(key, value)| (key.to_vec(), Some(value)));
                        assert!(rows.eq(expected.clone().into_iter().filter(|(_, value)| value.is_some())));
                    }
                });
                while !writer.is_finished() {
                    index.compact().unwrap();
                    std::thread::yield_now();
                }
            });
        }
    }

    #[test]
    fn commits_do_not_wait_for_a_purge() {
        let folder = tempfile::tempdir_in("/dev/shm").unwrap();
        let index = LsmIndex::open(folder.path()).unwrap();
        let purge = index.compacting.lock();
        (0..RUNS_MAX).for_each(|_| index.commit(numbered(0..2, Some(b"row"))).unwrap());
        drop(purge);
        index.compact().unwrap();
        assert!(index.tree.l0_run_count() < MANY_RUNS);
    }

    /// The purge is slowed until it outlasts three times as many commits as the first level can hold.
    #[test]
    fn a_long_purge_holds_no_commit_up_and_still_drops_its_markers() {
        let folder = tempfile::tempdir_in("/dev/shm").unwrap();
        let index = LsmIndex::open(folder.path()).unwrap();
        index.commit(numbered(0..4000, Some(&[7; 60_000]))).and_then(|()| index.compact()).unwrap();
        index.commit(numbered(0..1000, None)).unwrap();
        let (pace, old_tables) = (index.tree.compaction_rate_limiter(), index.tables());
        pace.set_rate(1 << 20);
        thread::scope(|threads| {
            threads.spawn(|| index.compact().unwrap());
            while index.tree.l0_run_count() > 0 {
                thread::yield_now();
            }
            for commit in 0..3 * RUNS_MAX {
                index
                    .commit(
                        [(vec![0], Some(commit.to_string().into())), (vec![1], Some(Bytes::new()))].into(),
                    )
                    .unwrap();
                let is_merged = |_| {
                    thread::sleep(Duration::from_millis(1));
                    index.tree.l0_run_count() < MANY_RUNS
                };
                if !(0..30_000).any(is_merged) {
                    break;
                }
            }
            let is_purging = index.tables().is_superset(&old_tables);
            pace.set_rate(0);
            assert!(is_purging, "the commits have waited for the purge");
        });
        assert_eq!(index.get(&[0]).unwrap(), Some((3 * RUNS_MAX - 1).to_string().into()));
        assert_eq!((index.tree.tombstone_count(), index.scan(vec![0]..vec![2]).count()), (0, 3002));
    }

    /// The library holds this lock through the syncs of its manifest.
    #[test]
    fn nothing_that_the_server_waits_for_waits_for_a_commit() {
        let folder = tempfile::tempdir_in("/dev/shm").unwrap();
        let index = &LsmIndex::open(folder.path()).unwrap();
        index.commit([(vec![1], Some(Bytes::from("row")))].into()).unwrap();
        let (bytes, (answer, answered)) = (index.tree.disk_space(), mpsc::channel());
        thread::scope(|threads| {
            let _committing = index.tree.get_version_history_lock();
            threads.spawn(move || {
                _ = answer.send((rows(index, 1..2).unwrap().len(), index.is_purging(), index.purge_bytes()));
            });
            assert_eq!(answered.recv_timeout(Duration::from_secs(30)), Ok((2, false, bytes)));
        });
    }

    #[test]
    fn the_room_for_a_purge_follows_the_index_and_what_the_purge_has_taken() {
        let folder = tempfile::tempdir_in("/dev/shm").unwrap();
        let index = LsmIndex::open(folder.path()).unwrap();
        index.commit(numbered(0..100, Some(&[7; 60_000]))).unwrap();
        index.commit(numbered(50..100, None)).unwrap();
        let bytes = index.purge_bytes();
        assert!(bytes > 99 * 60_000);
        let copy = folder.path().join("tables/copy");
        thread::scope(|threads| {
            let _holds_the_purge_up = index.compacting.lock();
            fs::write(&copy, [0; 1000]).unwrap();
            threads.spawn(|| index.compact().unwrap());
            let is_measured = |_| {
                thread::sleep(BESIDE_PURGE_EVERY);
                index.purge_bytes() == bytes - 1000
            };
            assert!((0..1500).any(is_measured));
            fs::remove_file(&copy).unwrap();
        });
        assert!(index.purge_bytes() == index.tree.disk_space() && index.purge_bytes() < bytes);
        drop(index);
        assert!(LsmIndex::open(folder.path()).unwrap().purge_bytes() > 50 * 60_000);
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

    /// Stops a commit and a compaction at each of their syncs, with all before it written.
    #[test]
    fn no_power_cut_on_ext4_is_taken_for_damage_or_loses_a_row() {
        let Some(ext4) = LoopDisk::ext4(&[]) else { return };
        let row = |key: u8| Batch::from([(vec![key], Some(Bytes::from(vec![key])))]);
        for op in [FaultOp::SyncData, FaultOp::SyncAll, FaultOp::SyncDirectory] {
            for skip in 0.. {
                let (folder, fs) = (ext4.top().join(format!("{op:?}-{skip}")), Arc::new(FaultFs::new(StdFs)));
                let index = LsmIndex::open_on(fs.clone(), &folder).unwrap();
                (1..4).for_each(|key| index.commit(row(key)).unwrap());
                fs.injector()
                    .arm(FaultRule::new(op, Fault::Error(ErrorKind::Other)).skip(skip).times(u64::MAX));
                let is_committed = index.commit(row(4)).is_ok();
                let has_finished = is_committed && index.compact().is_ok();
                ext4.commit_journal();
                ext4.cut_power();
                drop(index);
                ext4.reboot();
                let index = LsmIndex::open(&folder).unwrap();
                assert!((1..4 + u8::from(is_committed)).all(|key| index.get(&[key]).unwrap().is_some()));
                assert!(fs::read_dir(&folder).unwrap().map(|entry| entry.unwrap()).all(|entry| {
                    !entry.file_name().to_string_lossy().starts_with("edits-")
                        || entry.metadata().unwrap().len() == 0
                }));
                if has_finished {
                    break;
                }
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
            let path = BTreeSet::from_iter(files).into_iter().nth(3).unwrap();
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
        let folder = tempfile::tempdir_in("/dev/shm").unwrap();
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

    /// A store keeps that room from its own writers, but not from another program, nor from an earlier release.
    #[test]
    fn deleted_rows_give_their_room_back_on_a_disk_that_has_none_for_a_copy_of_the_rest() {
        let Some(ext4) = LoopDisk::ext4(&[]) else { return };
        let index = LsmIndex::open(&ext4.top().join("index")).unwrap();
        index.commit(numbered(0..4000, Some(&[7; 60_000]))).and_then(|()| index.compact()).unwrap();
        index.commit(numbered(0..2000, None)).and_then(|()| index.compact()).unwrap();
        assert!(index.tree.disk_space() < 3000 * 60_000, "the deleted rows still take their room");
    }

    /// Each commit spans all keys, so merging the commits means rewriting all rows, for which there is no room.
    #[test]
    fn commits_go_on_although_the_disk_has_no_room_for_a_compaction() {
        let Some(ext4) = LoopDisk::ext4(&["-m", "0"]) else { return };
        let index = LsmIndex::open(&ext4.top().join("index")).unwrap();
        for commit in 0..4 {
            let rows =
                (commit..600u32).step_by(4).map(|it| (it.to_be_bytes().to_vec(), Some(large_value(it))));
            index.commit(rows.collect()).and_then(|()| index.compact()).unwrap();
        }
        ext4.fill(&ext4.top().join("ballast"), 12 << 20);
        for commit in 0..2 * RUNS_MAX as u32 {
            let value = Some(Bytes::from(commit.to_string()));
            index.commit([0, 600u32].map(|it| (it.to_be_bytes().to_vec(), value.clone())).into()).unwrap();
            _ = commit % 32 == 0 && index.compact().is_ok();
        }
        let rows = index.scan(1u32.to_be_bytes().to_vec()..600u32.to_be_bytes().to_vec());
        assert!(rows.map(|row| row.unwrap().1).eq((1..600).map(large_value)));
        index.commit(numbered(0..601, None)).and_then(|()| index.compact()).unwrap();
        assert!(index.tree.disk_space() < 1 << 20, "the deleted rows still take their room");
    }

    fn large_value(number: u32) -> Bytes {
        number.to_be_bytes().repeat(15_000).into()
    }

    /// Fills two thirds of 26 MiB with 300 rows, and deletes every fourth.
    fn make_slices_due(index: &LsmIndex) {
        let batch = |step, value: &dyn Fn(u32) -> Option<Bytes>| -> Batch {
            (0..300).step_by(step).map(|number: u32| (number.to_be_bytes().to_vec(), value(number))).collect()
        };
        index.commit(batch(1, &|number| Some(large_value(number)))).and_then(|()| index.compact()).unwrap();
        index.commit(batch(4, &|_| None)).unwrap();
        assert!(index.is_purging() && !index.has_room_to_purge(18_000_000, 4_500_000));
    }

    fn assert_has_the_rest(scan: Scan) {
        assert!(
            scan.map(|row| row.unwrap().1).eq((0..300).filter(|number| number % 4 != 0).map(large_value))
        );
    }

    #[test]
    fn a_purge_in_slices_spares_the_rows_of_a_slow_scan_and_then_goes_on() {
        for disk in [LoopDisk::ext4(&["-m", "0"]), LoopDisk::xfs()].into_iter().flatten() {
            disk.fill(&disk.top().join("ballast"), 26 << 20);
            let index = LsmIndex::open(&disk.top().join("index")).unwrap();
            make_slices_due(&index);
            let (scan, (purged, is_purged)) = (index.scan(vec![0]..vec![1]), mpsc::channel());
            std::thread::scope(|threads| {
                threads.spawn(|| {
                    index.compact().unwrap();
                    purged.send(()).unwrap();
                });
                _ = is_purged.recv_timeout(Duration::from_secs(1));
                assert_has_the_rest(scan);
            });
            assert!(index.tree.disk_space() < 14_000_000, "the purge has stopped halfway");
        }
    }

    /// Stops such a purge at each of its steps, with all before it written.
    #[test]
    fn no_power_cut_in_a_purge_in_slices_is_taken_for_damage_or_changes_a_row() {
        let Some(ext4) = LoopDisk::ext4(&["-m", "0"]) else { return };
        let folder = ext4.top().join("index");
        let assert_intact = |index: &LsmIndex| {
            assert_has_the_rest(index.scan(vec![0]..vec![1]));
            assert!(verify_integrity(&index.tree).errors.is_empty());
        };
        ext4.fill(&ext4.top().join("ballast"), 26 << 20);
        for op in [FaultOp::SyncData, FaultOp::SyncAll, FaultOp::SyncDirectory, FaultOp::PunchHole] {
            for skip in 0.. {
                assert!(skip < 100, "the purge never finishes");
                let fs = Arc::new(FaultFs::new(StdFs));
                let index = LsmIndex::open_on(fs.clone(), &folder).unwrap();
                make_slices_due(&index);
                fs.injector()
                    .arm(FaultRule::new(op, Fault::Error(ErrorKind::Other)).skip(skip).times(u64::MAX));
                let has_finished = index.compact().is_ok() && index.tree.disk_space() < 14_000_000;
                ext4.commit_journal();
                ext4.cut_power();
                drop(index);
                ext4.reboot();
                let index = LsmIndex::open(&folder).unwrap();
                assert_intact(&index);
                index.compact().unwrap();
                assert_intact(&index);
                assert!(index.free_bytes() > 11 << 20, "{op:?} {skip}: only {} are free", index.free_bytes());
                drop(index);
                fs::remove_dir_all(&folder).unwrap();
                ext4.commit_journal();
                if has_finished {
                    break;
                }
            }
        }
    }
}
