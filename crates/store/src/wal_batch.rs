//! The WAL on disk: numbered batches, each one group commit, in two files that are used in turn.
//!
//! A batch starts on a block of its own, so a torn write cannot harm the batch before. Numbers are never used twice,
//! and replay accepts only the very next number, so it never takes bytes that an earlier use of the file left behind.
//! One batch is written at a time. So a bad batch at the end was torn, and a bad batch before a good one is damage.

use std::io;

use sixfold_format::Form;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::disk::{BLOCK, Blocks, Disk, FileName};
use crate::error::{Result, StoreError};
use crate::format;
use crate::record::LoggedRecord;
use crate::storage::Storage;

/// Four words: the store's seed, a checksum of all that follows it, the batch's number, and its records' length.
const HEADER: usize = 32;
const CHECKED_FROM: usize = 16;

/// The first WAL batch of one of the two files.
#[derive(Clone, Copy, Default)]
pub(crate) struct Start {
    pub file: bool,
    pub number: u64,
}

pub(crate) struct WalBatch {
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
        let words = [storage.seed(), 0, self.number, self.records.len() as u64];
        header.copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
        rest[..self.records.len()].copy_from_slice(&self.records);
        let checksum = xxh3_64_with_seed(&blocks[CHECKED_FROM..HEADER + self.records.len()], self.offset);
        blocks[8..CHECKED_FROM].copy_from_slice(&checksum.to_le_bytes());
        storage.disk().write_and_sync(FileName::Wal(self.file), self.offset, &blocks)
    }
}

/// The two files as they were found.
pub(crate) struct WalFiles {
    files: [Blocks; 2],
    seed: u64,
}

/// What the WAL has after the last checkpoint.
pub(crate) struct Replay<'a> {
    pub records: Vec<&'a [u8]>,
    /// Whether there are good WAL batches beyond a bad one.
    pub cut_short: bool,
    /// Where the WAL goes on. Its number follows no batch on disk, so no replay can run on from the old batches into the new.
    pub next: Start,
}

impl WalFiles {
    pub(crate) fn read(storage: &Storage) -> Result<Self> {
        let read = |file| {
            let name = FileName::Wal(file);
            Blocks::read(storage.disk(), name, storage.disk().length(name)?)
        };
        Ok(Self { files: [read(false)?, read(true)?], seed: storage.seed() })
    }

    pub(crate) fn lengths(&self) -> [u64; 2] {
        self.files.each_ref().map(|file| file.len() as u64)
    }

    pub(crate) fn replay(&self, start: Start) -> Result<Replay<'_>> {
        if self.batch_at(start.file, 0).is_some_and(|(number, _)| number > start.number) {
            return Err(StoreError::Damaged("the index is older than the WAL".into()));
        }
        let (mut records, mut next) = (Vec::new(), start.number);
        for file in [start.file, !start.file] {
            let mut offset = 0;
            while let Some((number, mut batch)) = self.batch_at(file, offset)
                && number == next
            {
                (offset, next) = (offset + size(batch), next + 1);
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
        let later = self.numbers().filter(|&number| number >= next).max();
        let next = Start { file: start.file, number: later.unwrap_or(next) + 2 };
        Ok(Replay { records, cut_short: later.is_some(), next })
    }

    /// Keeps a copy, in place of any earlier one, for what follows the damage is about to be overwritten.
    pub(crate) fn copy_aside(&self, disk: &dyn Disk) -> io::Result<()> {
        [false, true].into_iter().zip(&self.files).try_for_each(|(file, blocks)| {
            disk.shorten(FileName::DamagedWal(file), 0)?;
            disk.write_and_sync(FileName::DamagedWal(file), 0, blocks)
        })
    }

    /// The number of every good WAL batch, wherever it is.
    fn numbers(&self) -> impl Iterator<Item = u64> {
        [false, true].into_iter().zip(self.lengths()).flat_map(move |(file, length)| {
            (0..length).step_by(BLOCK as usize).filter_map(move |offset| Some(self.batch_at(file, offset)?.0))
        })
    }

    fn batch_at(&self, file: bool, offset: u64) -> Option<(u64, &[u8])> {
        let bytes = self.files[usize::from(file)].get(offset as usize..)?;
        let [seed, checksum, number, length] = bytes.as_chunks().0.first_chunk()?.map(u64::from_le_bytes);
        let batch = bytes.get(..HEADER.checked_add(length as usize)?)?;
        let good = seed == self.seed && checksum == xxh3_64_with_seed(&batch[CHECKED_FROM..], offset);
        good.then(|| (number, &batch[HEADER..]))
    }
}
