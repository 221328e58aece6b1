//! The WAL on disk: numbered batches, each one group commit, in two files that are used in turn.
//!
//! A batch starts on a block of its own, so a torn write cannot harm the batch before. Numbers are never used twice,
//! and replay accepts only the very next number, so it never takes bytes that an earlier use of the file left behind.
//! One batch is written at a time. So a bad batch at the end was torn, and a bad batch before a good one is damage.
//!
//! Replay has to look for batches in blocks that may be the middle of a record, where users' bytes lie as they were
//! given. So a batch is marked with a [`Seal`], which no user can know.

use std::io;

use sixfold_format::Form;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::disk::{BLOCK, Blocks, Disk, FileName};
use crate::error::{Result, StoreError};
use crate::format;
use crate::record::LoggedRecord;
use crate::storage::Storage;

/// How many numbers a run leaves out before its first batch.
pub(crate) const SKIPPED_AT_START: u64 = 2;

/// Four words: the store's seal, a checksum of all that follows it, the batch's number, and its records' length.
const HEADER: usize = 32;
const CHECKED_FROM: usize = 16;

/// The first WAL batch of one of the two files.
#[derive(Clone, Copy, Default)]
pub(crate) struct Start {
    pub file: bool,
    pub number: u64,
}

/// What tells a store's batches from all other bytes.
#[derive(Clone, Copy)]
pub(crate) enum Seal {
    /// Drawn at random for each store, and kept only in its folder.
    Secret(u64),
    /// The store's seed, which anybody can work out. Format 7 wrote such batches, and they are replayed once.
    Public(u64),
}

impl Seal {
    fn word(self) -> u64 {
        let (Self::Secret(word) | Self::Public(word)) = self;
        word
    }

    fn checksum(self, batch: &[u8], offset: u64) -> u64 {
        let seed = if let Self::Secret(secret) = self { secret ^ offset } else { offset };
        xxh3_64_with_seed(&batch[CHECKED_FROM..], seed)
    }
}

pub(crate) struct WalBatch {
    pub seal: Seal,
    pub file: bool,
    pub offset: u64,
    pub number: u64,
    /// Each record has its length before it.
    pub records: Vec<u8>,
    /// The bytes to write, which include zeros beyond the WAL batch when the file must grow.
    pub length: u64,
}

/// The room that a WAL batch takes.
pub(crate) fn size(records: &[u8]) -> u64 {
    ((HEADER + records.len()) as u64).next_multiple_of(BLOCK)
}

/// Appends a record to the records of a batch.
pub(crate) fn push(record: &LoggedRecord, records: &mut Vec<u8>) {
    let start = records.len();
    records.extend([0; 4]);
    format::LoggedRecord::append(record, records);
    let length = (records.len() - start - 4) as u32;
    records[start..start + 4].copy_from_slice(&length.to_le_bytes());
}

impl WalBatch {
    pub(crate) fn write(&self, storage: &Storage) -> io::Result<()> {
        let mut blocks = Blocks::zeros(self.length);
        let (header, rest) = blocks.split_at_mut(HEADER);
        let words = [self.seal.word(), 0, self.number, self.records.len() as u64];
        header.copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
        rest[..self.records.len()].copy_from_slice(&self.records);
        let checksum = self.seal.checksum(&blocks[..HEADER + self.records.len()], self.offset);
        blocks[8..CHECKED_FROM].copy_from_slice(&checksum.to_le_bytes());
        storage.disk().write_and_sync(FileName::Wal(self.file), self.offset, &blocks)
    }
}

/// The two files as they were found.
pub(crate) struct WalFiles {
    files: [Blocks; 2],
    seal: Seal,
}

/// What the WAL has after the last checkpoint.
pub(crate) struct Replay<'a> {
    pub records: Vec<&'a [u8]>,
    /// Whether synced WAL batches are bad or missing.
    pub cut_short: bool,
    /// Where the WAL goes on. Its number follows no batch on disk, so no replay can run on from the old batches into the new.
    pub next: Start,
}

impl WalFiles {
    pub(crate) fn read(storage: &Storage, secret: Option<u64>) -> Result<Self> {
        let read = |file| {
            let name = FileName::Wal(file);
            Blocks::read(storage.disk(), name, storage.disk().length(name)?)
        };
        let seal = secret.map_or(Seal::Public(storage.seed()), Seal::Secret);
        Ok(Self { files: [read(false)?, read(true)?], seal })
    }

    /// Gives each file a block if it has none. From then on, a file that is missing or empty has been lost.
    pub(crate) fn create(disk: &dyn Disk) -> io::Result<()> {
        for file in [false, true].map(FileName::Wal) {
            match disk.length(file)? {
                0 => disk.write_and_sync(file, 0, &Blocks::zeros(BLOCK))?,
                // The last process may have died between making the file and syncing it.
                _ => disk.sync(file)?,
            }
        }
        Ok(())
    }

    pub(crate) fn lengths(&self) -> [u64; 2] {
        self.files.each_ref().map(|file| file.len() as u64)
    }

    /// `synced_below` is what the superblock has noted, if anything: the files exist, and all batches below that number
    /// were synced.
    pub(crate) fn replay(&self, start: Start, synced_below: Option<u64>) -> Result<Replay<'_>> {
        // A forged number could make format 7 count from 0 or 1 again. The index is none the older for that.
        let has_wrapped = matches!(self.seal, Seal::Public(_)) && start.number < 2;
        if !has_wrapped && self.batch_at(start.file, 0).is_some_and(|(number, _)| number > start.number) {
            return Err(StoreError::Damaged("the index is older than the WAL".into()));
        }
        let (mut records, mut next) = (Vec::new(), start.number);
        let mut ends = [(start.file, 0), (!start.file, 0)];
        for (file, offset) in &mut ends {
            while let Some((number, mut batch)) = self.batch_at(*file, *offset)
                && number == next
            {
                (*offset, next) = (*offset + size(batch), next.saturating_add(1));
                while let Some((length, rest)) = batch.split_first_chunk()
                    && let Some((record, rest)) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)
                {
                    records.push(record);
                    batch = rest;
                }
                if !batch.is_empty() {
                    return Err(StoreError::Bug("a WAL batch ends in the middle of a record".into()));
                }
            }
        }
        let later = ends.into_iter().filter_map(|(file, end)| self.latest_beyond(file, end, next)).max();
        let lacks_synced = synced_below.is_some_and(|synced| next < synced || self.lengths().contains(&0));
        let highest = later.max(synced_below).unwrap_or(next).max(next);
        let next = Start { file: start.file, number: highest.saturating_add(SKIPPED_AT_START) };
        Ok(Replay { records, cut_short: later.is_some() || lacks_synced, next })
    }

    /// Keeps a copy, in place of any earlier one, for what follows the damage is about to be overwritten.
    pub(crate) fn copy_aside(&self, disk: &dyn Disk) -> io::Result<()> {
        [false, true].into_iter().zip(&self.files).try_for_each(|(file, blocks)| {
            disk.shorten(FileName::DamagedWal(file), 0)?;
            disk.write_and_sync(FileName::DamagedWal(file), 0, blocks)
        })
    }

    /// The highest number from `next` on among a file's batches beyond `end`, where replay has stopped.
    fn latest_beyond(&self, file: bool, end: u64, next: u64) -> Option<u64> {
        let offsets = (end..self.lengths()[usize::from(file)]).step_by(BLOCK as usize);
        let mut batches = offsets.filter_map(|offset| Some((offset, self.batch_at(file, offset)?.0)));
        let latest = match self.seal {
            Seal::Secret(_) => batches.map(|(_, number)| number).max(),
            // Such a batch may be forged, unless it starts the file. So only the first counts, which lies in no good
            // batch, and only if the batches that its number skips would have fitted before it.
            Seal::Public(_) => batches.next().and_then(|(offset, number)| {
                (offset == 0 || number.saturating_sub(next) <= (offset - end) / BLOCK).then_some(number)
            }),
        };
        latest.filter(|&number| number >= next)
    }

    fn batch_at(&self, file: bool, offset: u64) -> Option<(u64, &[u8])> {
        let bytes = self.files[usize::from(file)].get(offset as usize..)?;
        let [seal, checksum, number, length] = bytes.as_chunks().0.first_chunk()?.map(u64::from_le_bytes);
        let batch = bytes.get(..HEADER.checked_add(length as usize)?)?;
        let good = seal == self.seal.word() && checksum == self.seal.checksum(batch, offset);
        good.then(|| (number, &batch[HEADER..]))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::FolderDisk;

    #[test]
    fn a_format_7_store_whose_numbers_a_forger_has_wrapped_round_keeps_its_index() {
        let folder = tempfile::tempdir().unwrap();
        let storage = Storage::open(Arc::new(FolderDisk::open(&folder).unwrap()), 7).unwrap();
        let seal = Seal::Public(storage.seed());
        let old = WalBatch { seal, file: true, offset: 0, number: 500, records: Vec::new(), length: BLOCK };
        old.write(&storage).unwrap();
        let files = WalFiles::read(&storage, None).unwrap();
        assert!(files.replay(Start { file: true, number: 1 }, None).unwrap().next.number > 500);
        assert!(matches!(files.replay(Start { file: true, number: 2 }, None), Err(StoreError::Damaged(_))));
    }

    #[test]
    #[ignore = "known issue: forged-old-wal"]
    fn a_forged_batch_just_beyond_the_end_of_a_format_7_wal_is_no_sign_of_damage() {
        let folder = tempfile::tempdir().unwrap();
        let storage = Storage::open(Arc::new(FolderDisk::open(&folder).unwrap()), 7).unwrap();
        let seal = Seal::Public(storage.seed());
        let batch = |offset, number| WalBatch {
            seal,
            file: true,
            offset,
            number,
            records: Vec::new(),
            length: BLOCK,
        };
        let (real, left_by_an_old_item) = (batch(0, 5), batch(2 * BLOCK, 7));
        real.write(&storage).and_then(|()| left_by_an_old_item.write(&storage)).unwrap();
        let files = WalFiles::read(&storage, None).unwrap();
        let replay = files.replay(Start { file: true, number: 5 }, None).unwrap();
        assert!(!replay.cut_short, "a user's bytes have made an upgraded store call its WAL damaged");
    }
}
