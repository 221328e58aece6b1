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
pub(crate) struct Seal {
    /// The first word of each batch.
    pub word: u64,
    /// With a batch's offset, the seed of its checksum.
    pub key: u64,
}

impl Seal {
    /// A secret is drawn at random for each store, and kept only in its folder.
    pub(crate) fn of_secret(secret: u64) -> Self {
        Self { word: secret, key: secret }
    }

    fn checksum(self, batch: &[u8], offset: u64) -> u64 {
        xxh3_64_with_seed(&batch[CHECKED_FROM..], self.key ^ offset)
    }
}

/// By file, the number of the batch that is synced at its start, or 0 if none is known to be.
pub(crate) type Firsts = [u64; 2];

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
        let words = [self.seal.word, 0, self.number, self.records.len() as u64];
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
    pub(crate) fn read(disk: &dyn Disk, seal: Seal) -> Result<Self> {
        let read = |file| {
            let name = FileName::Wal(file);
            Blocks::read(disk, name, disk.length(name)?)
        };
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

    pub(crate) fn firsts(&self) -> Firsts {
        [false, true].map(|file| self.batch_at(file, 0).map_or(0, |(number, _)| number))
    }

    /// Whether a file begins with a batch that had been overwritten when `firsts` was noted. Rot cannot bring
    /// one back, so the file is an old copy.
    pub(crate) fn is_older_than(&self, firsts: Firsts) -> bool {
        self.firsts().into_iter().zip(firsts).any(|(found, noted)| (1..noted).contains(&found))
    }

    /// `synced_below` is what the superblock has noted, if anything: the files exist, and all batches below that number
    /// were synced.
    pub(crate) fn replay(&self, start: Start, synced_below: Option<u64>) -> Result<Replay<'_>> {
        self.check_index_is_not_older(start)?;
        self.follow(start, synced_below, |file, end, _| self.numbers_from(file, end).map(|it| it.1).max())
    }

    pub(crate) fn check_index_is_not_older(&self, start: Start) -> Result<()> {
        if self.firsts()[usize::from(start.file)] > start.number {
            return Err(StoreError::Damaged("the index is older than the WAL".into()));
        }
        Ok(())
    }

    /// Reads batches for as long as each has the next number. `latest_beyond` is then given a file, where it
    /// has ended, and the number that is missing, and finds the highest number that lies further on.
    pub(crate) fn follow(
        &self,
        start: Start,
        synced_below: Option<u64>,
        latest_beyond: impl Fn(bool, u64, u64) -> Option<u64>,
    ) -> Result<Replay<'_>> {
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
        let later = ends.into_iter().filter_map(|(file, end)| latest_beyond(file, end, next)).max();
        let later = later.filter(|&number| number >= next);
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

    /// The offset and number of each batch in a file, from an offset on.
    pub(crate) fn numbers_from(&self, file: bool, from: u64) -> impl Iterator<Item = (u64, u64)> {
        let offsets = (from..self.lengths()[usize::from(file)]).step_by(BLOCK as usize);
        offsets.filter_map(move |offset| Some((offset, self.batch_at(file, offset)?.0)))
    }

    fn batch_at(&self, file: bool, offset: u64) -> Option<(u64, &[u8])> {
        let bytes = self.files[usize::from(file)].get(offset as usize..)?;
        let [seal, checksum, number, length] = bytes.as_chunks().0.first_chunk()?.map(u64::from_le_bytes);
        let batch = bytes.get(..HEADER.checked_add(length as usize)?)?;
        let good = seal == self.seal.word && checksum == self.seal.checksum(batch, offset);
        good.then(|| (number, &batch[HEADER..]))
    }
}
