//! A disk in memory that fails on request, for tests and the simulator. A seed decides every fault.
//!
//! [`LoopDisk`] is for the faults that only a real file system has.

mod loop_disk;
mod memory_bay;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::{Bound, Range};
use std::sync::Arc;

use bytes::Bytes;
use fastrand::Rng;
use parking_lot::Mutex;
use sixfold_protocol::message::Space;
use sixfold_store::{BLOCK, Batch, Bay, Bays, Cache, Disk, FileName, Index, OtherStores, Scan, StoreError};

pub use crate::loop_disk::LoopDisk;
pub use crate::memory_bay::{DriveFault, MemoryBay, MemoryDrive};

type Result<T> = std::result::Result<T, StoreError>;

const SECTOR: usize = 512;

/// A simulated disk. Clones are the same disk.
///
/// A job writes and syncs in one go. To cut the power in the middle of some, call
/// [`fail_syncs`](Self::fail_syncs), run them, and then call [`power_cut`](Self::power_cut). Drop the
/// store and its other jobs before opening the disk again.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<Drive>>);

/// All that was on a [`MemoryDisk`] at one moment.
#[derive(Clone, Default)]
pub struct Snapshot {
    /// Each file's blocks, by offset.
    files: BTreeMap<FileName, BTreeMap<u64, Bytes>>,
    /// Each file's length, which punching leaves as it is.
    lengths: BTreeMap<FileName, u64>,
    rows: BTreeMap<Vec<u8>, Bytes>,
    /// The rows that have been deleted, which a scan of an LSM tree has to pass until they are compacted away.
    deleted_rows: BTreeSet<Vec<u8>>,
    /// The rows that would fail their checksum.
    bad_rows: BTreeSet<Vec<u8>>,
}

#[derive(Default)]
struct Drive {
    contents: Snapshot,
    /// What was in each block before a write that is not synced.
    unsynced: BTreeMap<(FileName, u64), Option<Bytes>>,
    /// A commit that failed, and may yet be found after a power cut.
    uncommitted: Option<Batch>,
    /// How many more syncs succeed, if not all.
    syncs_left: Option<u32>,
    /// The file that cannot be read, and the `errno` that reading it gives.
    unreadable: Option<(FileName, i32)>,
    capacity: Option<u64>,
    kept_copies: Vec<Snapshot>,
    /// The bytes of the blocks that have been punched out, and that a kept copy still has.
    kept_bytes: u64,
    rows_read: u64,
    deleted_rows_passed: u64,
    bays: Vec<MemoryBay>,
    /// If the index takes room: the bytes of all that has been committed since the last compaction, and of the rows then.
    index_bytes: Option<u64>,
    largest_commit: usize,
    /// What another program has taken.
    foreign_bytes: u64,
}

impl MemoryDisk {
    /// An empty disk of 1 TiB.
    pub fn new() -> Self {
        Self::default()
    }

    /// Sets the size of the disk. Writes that would pass it fail.
    pub fn set_capacity(&self, bytes: u64) {
        self.0.lock().capacity = Some(bytes);
    }

    /// Has another program take all the room but so much, or give back what it has taken beyond that.
    pub fn take_all_but(&self, free_bytes: u64) {
        let drive = &mut *self.0.lock();
        drive.foreign_bytes = (drive.foreign_bytes + drive.space().free_bytes).saturating_sub(free_bytes);
    }

    /// Has the index take room from now on. What a commit replaces keeps its room until a compaction.
    pub fn charge_for_rows(&self) {
        let drive = &mut *self.0.lock();
        drive.index_bytes = Some(drive.contents.row_bytes());
    }

    /// The most rows that a commit has had since this was last asked.
    pub fn take_largest_commit(&self) -> usize {
        std::mem::take(&mut self.0.lock().largest_commit)
    }

    /// Makes all syncs fail from now on, or work again.
    pub fn fail_syncs(&self, fail: bool) {
        self.0.lock().syncs_left = fail.then_some(0);
    }

    /// Lets `count` more syncs succeed, and fails the rest.
    pub fn fail_syncs_after(&self, count: u32) {
        self.0.lock().syncs_left = Some(count);
    }

    /// Makes every read of one file fail with an `errno`, or makes all reads work again.
    pub fn fail_reads(&self, unreadable: Option<(FileName, i32)>) {
        self.0.lock().unreadable = unreadable;
    }

    /// Keeps, loses or tears each write that is not synced. Syncs work again afterwards.
    pub fn power_cut(&self, seed: u64) {
        let (drive, mut rng) = (&mut *self.0.lock(), Rng::with_seed(seed));
        let lost_sectors_in_eight = [0, 1, 4, 8][rng.u8(..4) as usize];
        for ((file, offset), old) in std::mem::take(&mut drive.unsynced) {
            let Some(block) = drive.contents.files.get_mut(&file).and_then(|blocks| blocks.get_mut(&offset))
            else {
                continue;
            };
            let mut torn = old.map_or(vec![0; block.len()], Vec::from);
            for (old, new) in torn.chunks_mut(SECTOR).zip(block.chunks(SECTOR)) {
                if rng.u8(..8) >= lost_sectors_in_eight {
                    old.copy_from_slice(new);
                }
            }
            *block = torn.into();
        }
        if let Some(batch) = drive.uncommitted.take().filter(|_| rng.bool()) {
            drive.contents.apply(batch);
        }
        drive.syncs_left = None;
    }

    /// Flips a bit in a quarter of the blocks or rows of each of the identity, the WAL, the extent store and the
    /// index that the seed picks.
    pub fn flip_bits(&self, seed: u64) {
        let mut rng = Rng::with_seed(seed);
        let [identity, wal, extent_store, index] = [(); 4].map(|()| rng.bool());
        self.flip_bits_in(rng.u64(..), |file| match file {
            FileName::Segment(_) => extent_store,
            FileName::Identity => identity,
            _ => wal,
        });
        let contents = &mut self.0.lock().contents;
        contents.bad_rows.extend(contents.rows.keys().filter(|_| index && rng.u8(..4) == 0).cloned());
    }

    /// Flips a bit in a quarter of the blocks of the chosen files.
    pub fn flip_bits_in(&self, seed: u64, chosen: impl Fn(FileName) -> bool) {
        let (contents, mut rng) = (&mut self.0.lock().contents, Rng::with_seed(seed));
        let files = contents.files.iter_mut().filter(|(file, _)| chosen(**file));
        for block in files.flat_map(|(_, blocks)| blocks.values_mut()) {
            if rng.u8(..4) == 0
                && let Some(last) = block.iter().rposition(|&byte| byte != 0)
            {
                let mut flipped = block.to_vec();
                flipped[rng.u32(..=last as u32) as usize] ^= 1 << rng.u8(..8);
                *block = flipped.into();
            }
        }
    }

    /// A copy of the disk. The default snapshot is an empty disk.
    pub fn snapshot(&self) -> Snapshot {
        self.0.lock().contents.clone()
    }

    /// Gives the server one more bay, which is empty. It must have its first before its store opens.
    pub fn add_bay(&self) -> MemoryBay {
        let bay = MemoryBay::default();
        self.0.lock().bays.push(bay.clone());
        bay
    }

    /// Those bays. No snapshot covers them.
    pub fn memory_bays(&self) -> Vec<MemoryBay> {
        self.0.lock().bays.clone()
    }

    /// Puts a copy back.
    pub fn restore(&self, snapshot: &Snapshot) {
        let drive = &mut *self.0.lock();
        *drive = Drive {
            contents: snapshot.clone(),
            capacity: drive.capacity,
            bays: drive.bays.clone(),
            ..Drive::default()
        };
    }

    /// The copy that the store has last kept of itself.
    pub fn kept_copy(&self) -> Option<Snapshot> {
        self.0.lock().kept_copies.last().cloned()
    }

    /// Removes all such copies, as an operator would.
    pub fn remove_kept_copies(&self) {
        let drive = &mut *self.0.lock();
        (drive.kept_copies, drive.kept_bytes) = Default::default();
    }

    /// How many rows of the index have been looked up or scanned.
    pub fn rows_read(&self) -> u64 {
        self.0.lock().rows_read
    }

    /// How many deleted rows the scans of an index that is never compacted would have passed.
    pub fn deleted_rows_passed(&self) -> u64 {
        self.0.lock().deleted_rows_passed
    }

    /// The bytes that the chosen files take.
    pub fn used_bytes(&self, chosen: impl Fn(FileName) -> bool) -> u64 {
        self.0.lock().contents.file_bytes(chosen)
    }
}

impl Snapshot {
    fn file_bytes(&self, chosen: impl Fn(FileName) -> bool) -> u64 {
        self.files
            .iter()
            .filter(|(file, _)| chosen(**file))
            .map(|(_, blocks)| blocks.len() as u64 * BLOCK)
            .sum()
    }

    fn row_bytes(&self) -> u64 {
        self.rows.iter().map(|(key, value)| (key.len() + value.len()) as u64).sum()
    }

    fn apply(&mut self, batch: Batch) {
        for (key, value) in batch {
            self.bad_rows.remove(&key);
            if let Some(value) = value {
                self.deleted_rows.remove(&key);
                self.rows.insert(key, value);
            } else {
                self.rows.remove(&key);
                self.deleted_rows.insert(key);
            }
        }
    }

    fn checked(&self, key: &[u8], value: &Bytes) -> Result<Bytes> {
        if self.bad_rows.contains(key) {
            return Err(StoreError::Damaged("a row fails its checksum".into()));
        }
        Ok(value.clone())
    }
}

impl Drive {
    fn space(&self) -> Space {
        let total_bytes = self.capacity.unwrap_or(1 << 40);
        let other_bytes = self.kept_bytes + self.foreign_bytes + self.index_bytes.unwrap_or(0);
        let free_bytes = total_bytes.saturating_sub(self.contents.file_bytes(|_| true) + other_bytes);
        Space { total_bytes, free_bytes, ..Space::default() }
    }

    fn sync(&mut self) -> io::Result<()> {
        if let Some(left) = &mut self.syncs_left {
            *left = left.checked_sub(1).ok_or_else(|| io::Error::other("sync failed"))?;
        }
        Ok(())
    }
}

impl Disk for MemoryDisk {
    fn files(&self) -> io::Result<Vec<FileName>> {
        Ok(self.0.lock().contents.files.keys().copied().collect())
    }

    fn length(&self, file: FileName) -> io::Result<u64> {
        Ok(self.0.lock().contents.lengths.get(&file).copied().unwrap_or(0))
    }

    fn read(&self, file: FileName, offset: u64, buffer: &mut [u8], _: Cache) -> io::Result<()> {
        let drive = self.0.lock();
        if let Some((_, errno)) = drive.unreadable.filter(|(unreadable, _)| *unreadable == file) {
            return Err(io::Error::from_raw_os_error(errno));
        }
        if let Some(blocks) = drive.contents.files.get(&file) {
            for (at, block) in blocks.range(offset..offset + buffer.len() as u64) {
                buffer[(at - offset) as usize..][..block.len()].copy_from_slice(block);
            }
        }
        Ok(())
    }

    fn write_and_sync(&self, file: FileName, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let drive = &mut *self.0.lock();
        let (mut room, offsets) = (drive.space().free_bytes / BLOCK, offset..offset + bytes.len() as u64);
        let blocks = drive.contents.files.entry(file).or_default();
        for (at, block) in offsets.clone().step_by(BLOCK as usize).zip(bytes.chunks(BLOCK as usize)) {
            room = room.checked_sub(u64::from(!blocks.contains_key(&at))).ok_or(ErrorKind::StorageFull)?;
            let old = blocks.insert(at, Bytes::copy_from_slice(block));
            drive.unsynced.entry((file, at)).or_insert(old);
            let length = drive.contents.lengths.entry(file).or_default();
            *length = (at + BLOCK).max(*length);
        }
        drive.sync()?;
        drive.unsynced.retain(|(other, at), _| *other != file || !offsets.contains(at));
        Ok(())
    }

    fn sync(&self, file: FileName) -> io::Result<()> {
        let drive = &mut *self.0.lock();
        drive.sync()?;
        drive.unsynced.retain(|(other, _), _| *other != file);
        Ok(())
    }

    fn shorten(&self, file: FileName, length: u64) -> io::Result<()> {
        self.0.lock().contents.lengths.entry(file).and_modify(|old| *old = length.min(*old));
        self.punch(file, std::slice::from_ref(&(length..u64::MAX))).map(drop)
    }

    fn punch(&self, file: FileName, ranges: &[Range<u64>]) -> io::Result<bool> {
        let Drive { contents, kept_copies, kept_bytes, .. } = &mut *self.0.lock();
        let Some(blocks) = contents.files.get_mut(&file) else { return Ok(false) };
        for range in ranges {
            for (at, _) in blocks.extract_if(range.clone(), |_, _| true) {
                let has_it = |copy: &Snapshot| copy.files.get(&file).is_some_and(|it| it.contains_key(&at));
                *kept_bytes += if kept_copies.iter().any(has_it) { BLOCK } else { 0 };
            }
        }
        Ok(blocks.is_empty())
    }

    fn remove(&self, file: FileName) -> io::Result<()> {
        let contents = &mut self.0.lock().contents;
        contents.files.remove(&file);
        contents.lengths.remove(&file);
        Ok(())
    }

    fn open_index(&self) -> Result<Box<dyn Index>> {
        Ok(Box::new(self.clone()))
    }

    fn set_aside(&self) -> io::Result<()> {
        self.restore(&Snapshot::default());
        Ok(())
    }

    fn other_stores(&self) -> io::Result<OtherStores> {
        let kept = (1..=self.0.lock().kept_copies.len()).map(|number| number.to_string()).collect();
        Ok(OtherStores { kept, ..OtherStores::default() })
    }

    fn keep_copy(&self, _: FileName, room_bytes: u64) -> io::Result<String> {
        let Drive { contents, kept_copies, .. } = &mut *self.0.lock();
        let unshared_bytes = contents.file_bytes(|file| !matches!(file, FileName::Segment(_)));
        room_bytes.checked_sub(unshared_bytes).ok_or(ErrorKind::StorageFull)?;
        kept_copies.push(contents.clone());
        Ok(kept_copies.len().to_string())
    }

    fn punch_postponed(&self, _: FileName) -> io::Result<()> {
        Ok(())
    }

    fn space(&self) -> io::Result<Space> {
        Ok(self.0.lock().space())
    }

    fn free_files(&self) -> io::Result<u64> {
        Ok(u64::MAX)
    }

    fn bays(&self) -> io::Result<Option<Bays>> {
        let named = |(number, bay): (usize, _)| (number.to_string(), Arc::new(bay) as Arc<dyn Bay>);
        Ok(Some(Bays::from_iter(self.memory_bays().into_iter().enumerate().map(named)))
            .filter(|it| !it.is_empty()))
    }
}

impl Index for MemoryDisk {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        let Drive { contents, rows_read, .. } = &mut *self.0.lock();
        *rows_read += 1;
        contents.rows.get(key).map(|value| contents.checked(key, value)).transpose()
    }

    fn scan(&self, keys: Range<Vec<u8>>) -> Scan<'_> {
        let mut from = Bound::Included(keys.start);
        Box::new(std::iter::from_fn(move || {
            let Drive { contents, rows_read, deleted_rows_passed, .. } = &mut *self.0.lock();
            *rows_read += 1;
            let next = contents.rows.range::<Vec<u8>, _>((from.as_ref(), Bound::Excluded(&keys.end))).next();
            let passed = (from.as_ref(), Bound::Excluded(next.map_or(&keys.end, |(key, _)| key)));
            *deleted_rows_passed += contents.deleted_rows.range::<Vec<u8>, _>(passed).count() as u64;
            let (key, value) = next?;
            from = Bound::Excluded(key.clone());
            Some(contents.checked(key, value).map(|value| (key.clone().into(), value)))
        }))
    }

    fn commit(&self, batch: Batch) -> Result<()> {
        let drive = &mut *self.0.lock();
        drive.uncommitted = None;
        drive.largest_commit = drive.largest_commit.max(batch.len());
        if let Some(used) = drive.index_bytes {
            let bytes =
                batch.iter().map(|(key, value)| (key.len() + value.as_ref().map_or(0, Bytes::len)) as u64);
            let bytes = bytes.sum::<u64>().next_multiple_of(BLOCK);
            drive.space().free_bytes.checked_sub(bytes).ok_or(io::Error::from(ErrorKind::StorageFull))?;
            drive.index_bytes = Some(used + bytes);
        }
        if let Err(error) = drive.sync() {
            drive.uncommitted = Some(batch);
            return Err(error.into());
        }
        drive.contents.apply(batch);
        Ok(())
    }

    fn compact(&self) -> Result<()> {
        let drive = &mut *self.0.lock();
        drive.index_bytes = drive.index_bytes.map(|_| drive.contents.row_bytes());
        Ok(())
    }

    fn is_purging(&self) -> bool {
        false
    }

    fn purge_bytes(&self) -> u64 {
        0
    }
}
