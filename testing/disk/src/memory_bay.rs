//! A drive in memory, and the bay that it is in.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use sixfold_protocol::generation::Generation;
use sixfold_store::{AWAY, BLOCK, Bay, Blocks, Cache, DriveId, Found, Identity, Label};

/// A simulated bay. Clones are the same bay.
#[derive(Clone, Default)]
pub struct MemoryBay(Arc<Mutex<Contents>>);

/// All that is on a drive. A clone is a copy of it.
#[derive(Clone)]
pub struct MemoryDrive {
    label: Label,
    is_draining: bool,
    note: Option<Generation>,
    /// Each segment's length, and its blocks by offset.
    segments: BTreeMap<u64, (u64, BTreeMap<u64, Bytes>)>,
}

/// What is wrong with a drive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DriveFault {
    /// No call is answered. A write lands all the same, as one may that has been given up.
    Hangs,
    /// Every call fails.
    IsDead,
    /// Reads of segments fail.
    FailsReads,
    /// A write leaves its first block, and fails.
    FailsWrites,
    /// Another program has taken all its room.
    IsFull,
}

#[derive(Default)]
struct Contents {
    drive: Option<MemoryDrive>,
    /// How many drives have been put in.
    stamp: u64,
    /// The drive has just been copied, and not synced since.
    is_dirty: bool,
    capacity: Option<u64>,
    fault: Option<DriveFault>,
    reads: u64,
    /// The segment and the offsets of each reading ahead.
    cached: Vec<(u64, Range<u64>)>,
}

impl MemoryDrive {
    /// A drive that has just been added.
    pub fn new(owner: Identity, id: u64) -> Self {
        Self {
            label: Label { owner, id: DriveId(id) },
            is_draining: false,
            note: None,
            segments: BTreeMap::new(),
        }
    }

    /// The bytes that its segments take.
    pub fn used_bytes(&self) -> u64 {
        self.segments.values().map(|(_, blocks)| blocks.len() as u64 * BLOCK).sum()
    }
}

impl MemoryBay {
    /// Puts a drive in, or none, and returns the one that was there.
    pub fn swap(&self, drive: Option<MemoryDrive>) -> Option<MemoryDrive> {
        let contents = &mut *self.0.lock();
        contents.stamp += 1;
        std::mem::replace(&mut contents.drive, drive)
    }

    /// Puts in a copy that has not been synced.
    pub fn copy_in(&self, drive: Option<MemoryDrive>) {
        self.swap(drive);
        self.0.lock().is_dirty = true;
    }

    /// Loses what has not been synced.
    pub fn power_cut(&self) {
        let contents = &mut *self.0.lock();
        if std::mem::take(&mut contents.is_dirty) {
            contents.drive.iter_mut().for_each(|drive| drive.segments.clear());
        }
    }

    /// Puts a copy of the whole device in its place, which no look can tell from the drive itself.
    pub fn revert(&self, copy: Option<MemoryDrive>) {
        self.0.lock().drive = copy;
    }

    /// A copy of the drive that is there.
    pub fn copy(&self) -> Option<MemoryDrive> {
        self.0.lock().drive.clone()
    }

    /// Sets the size of any drive in it, which is otherwise 1 TiB.
    pub fn set_capacity(&self, bytes: u64) {
        self.0.lock().capacity = Some(bytes);
    }

    /// Begins a fault, or ends one.
    pub fn set_fault(&self, fault: Option<DriveFault>) {
        self.0.lock().fault = fault;
    }

    /// Asks for the drive to be emptied, or to be used again.
    pub fn set_draining(&self, is_draining: bool) {
        self.0.lock().drive.iter_mut().for_each(|drive| drive.is_draining = is_draining);
    }

    /// The bytes that its drive's segments take.
    pub fn used_bytes(&self) -> u64 {
        self.0.lock().drive.as_ref().map_or(0, MemoryDrive::used_bytes)
    }

    /// How many reads have missed the cache, each of which may take a seek.
    pub fn reads(&self) -> u64 {
        self.0.lock().reads
    }
}

impl Contents {
    fn answer(&self) -> io::Result<()> {
        match self.fault {
            Some(DriveFault::Hangs) => Err(AWAY.into()),
            Some(DriveFault::IsDead) => Err(io::Error::other("the drive is dead")),
            _ => Ok(()),
        }
    }

    fn drive(&mut self, label: Label) -> io::Result<&mut MemoryDrive> {
        self.drive.as_mut().filter(|drive| drive.label == label).ok_or(ErrorKind::NotFound.into())
    }

    fn total_bytes(&self) -> u64 {
        self.capacity.unwrap_or(1 << 40)
    }

    fn free_bytes(&self) -> u64 {
        let used_bytes = self.drive.as_ref().map_or(0, MemoryDrive::used_bytes);
        if self.fault == Some(DriveFault::IsFull) { 0 } else { self.total_bytes().saturating_sub(used_bytes) }
    }
}

impl Bay for MemoryBay {
    fn look(&self) -> io::Result<Option<Found>> {
        let contents = self.0.lock();
        contents.answer()?;
        let (stamp, total_bytes, free_bytes) =
            (contents.stamp, contents.total_bytes(), contents.free_bytes());
        let found = |&MemoryDrive { label, is_draining, note, .. }| Found {
            label,
            stamp,
            is_draining,
            note,
            total_bytes,
            free_bytes,
        };
        Ok(contents.drive.as_ref().map(found))
    }

    fn sync(&self, drive: Label) -> io::Result<()> {
        let contents = &mut *self.0.lock();
        contents.answer()?;
        contents.drive(drive)?;
        sixfold_protocol::unless_planted!(contents.is_dirty = false, "sync-no-drive");
        Ok(())
    }

    fn note(&self, drive: Label, generation: Generation) -> io::Result<()> {
        let contents = &mut *self.0.lock();
        contents.answer()?;
        contents.drive(drive)?.note = Some(generation);
        Ok(())
    }

    fn segments(&self, drive: Label) -> io::Result<BTreeMap<u64, u64>> {
        let contents = &mut *self.0.lock();
        contents.answer()?;
        Ok(contents.drive(drive)?.segments.iter().map(|(number, (length, _))| (*number, *length)).collect())
    }

    fn length(&self, drive: Label, segment: u64) -> io::Result<u64> {
        Ok(self.segments(drive)?.get(&segment).copied().unwrap_or(0))
    }

    fn read(&self, drive: Label, segment: u64, offsets: Range<u64>, _: Cache) -> io::Result<Blocks> {
        let contents = &mut *self.0.lock();
        let is_cached = |(other, ahead): &(u64, Range<u64>)| {
            *other == segment && ahead.start < offsets.start + BLOCK && offsets.end < ahead.end + BLOCK
        };
        contents.reads += u64::from(!contents.cached.iter().any(is_cached));
        contents.answer()?;
        if contents.fault == Some(DriveFault::FailsReads) {
            return Err(io::Error::other("a read has failed"));
        }
        let (stored, mut read) =
            (contents.drive(drive)?.segments.get(&segment), Blocks::zeros(offsets.end - offsets.start));
        for (at, block) in stored.into_iter().flat_map(|(_, blocks)| blocks.range(offsets.clone())) {
            read[(at - offsets.start) as usize..][..block.len()].copy_from_slice(block);
        }
        Ok(read)
    }

    fn read_ahead(&self, _: Label, segment: u64, offsets: Range<u64>, _: Cache) -> io::Result<()> {
        let contents = &mut *self.0.lock();
        contents.reads += 1;
        contents.cached.push((segment, offsets));
        contents.answer()
    }

    fn append(&self, drive: Label, segment: u64, offset: u64, bytes: Blocks) -> io::Result<()> {
        let contents = &mut *self.0.lock();
        let (fitting, outcome) = match contents.fault {
            Some(DriveFault::IsDead | DriveFault::FailsWrites) => {
                (BLOCK, Err(io::Error::other("a write has failed")))
            }
            _ if contents.free_bytes() < bytes.len() as u64 => {
                (contents.free_bytes(), Err(ErrorKind::StorageFull.into()))
            }
            _ => (u64::MAX, contents.answer()),
        };
        let segments = &mut contents.drive(drive)?.segments;
        if segments.get(&segment).map(|(length, _)| *length) != (offset > 0).then_some(offset) {
            return Err(ErrorKind::NotFound.into());
        }
        let (length, blocks) = segments.entry(segment).or_default();
        for block in bytes.chunks(BLOCK as usize).take((fitting / BLOCK) as usize) {
            blocks.insert(*length, Bytes::copy_from_slice(block));
            *length += BLOCK;
        }
        outcome
    }

    fn punch(&self, drive: Label, segment: u64, offsets: Vec<Range<u64>>) -> io::Result<()> {
        let contents = &mut *self.0.lock();
        contents.answer()?;
        if let Some((_, blocks)) = contents.drive(drive)?.segments.get_mut(&segment) {
            offsets.into_iter().for_each(|offsets| blocks.extract_if(offsets, |_, _| true).for_each(drop));
        }
        Ok(())
    }

    fn remove(&self, drive: Label, segment: u64) -> io::Result<()> {
        let contents = &mut *self.0.lock();
        contents.answer()?;
        contents.drive(drive)?.segments.remove(&segment);
        Ok(())
    }
}
