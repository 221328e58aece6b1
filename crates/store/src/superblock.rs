//! The [`Superblock`] on disk: two blocks that are written in turn, so that a torn write leaves the one before.

use sixfold_format::Form;
use sixfold_protocol::generation::Superblock;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::disk::{BLOCK, Blocks, FileName};
use crate::error::Result;
use crate::format;
use crate::storage::Storage;

/// A block begins with a checksum of the rest.
const CHECKSUM: usize = size_of::<u64>();

/// A length of two bytes follows the checksum, and then the number and the superblock in this form.
type Body = (u64, format::Superblock);

/// The superblock as it is on disk. One write is under way at a time, so a torn write can harm only one block.
pub(crate) struct SuperblockFile {
    synced: NumberedSuperblock,
    is_writing: bool,
}

/// A superblock, and how many were written before it.
pub(crate) struct NumberedSuperblock {
    number: u64,
    superblock: Superblock,
}

impl SuperblockFile {
    /// Reads the newer of the blocks that pass their checksums. If neither does, starts from `fallback`.
    pub(crate) fn read(storage: &Storage, fallback: Superblock) -> Result<Self> {
        let blocks = Blocks::read(storage.disk(), FileName::Superblock, 2 * BLOCK)?;
        let parse = |block: &[u8]| {
            let (checksum, rest) = block.split_first_chunk::<CHECKSUM>()?;
            (u64::from_le_bytes(*checksum) == xxh3_64_with_seed(rest, storage.seed())).then_some(())?;
            let (length, rest) = rest.split_first_chunk()?;
            let (number, superblock) = Body::parse(rest.get(..u16::from_le_bytes(*length).into())?).ok()?;
            Some(NumberedSuperblock { number, superblock })
        };
        let newest = blocks.chunks_exact(BLOCK as usize).filter_map(parse).max_by_key(|found| found.number);
        let synced = newest.unwrap_or(NumberedSuperblock { number: 0, superblock: fallback });
        Ok(Self { synced, is_writing: false })
    }

    pub(crate) fn synced(&self) -> &Superblock {
        &self.synced.superblock
    }

    /// Returns what to write, unless the disk has `superblock` already or another is being written.
    pub(crate) fn begin_write(&mut self, superblock: &Superblock) -> Option<NumberedSuperblock> {
        if self.is_writing || superblock == self.synced() {
            return None;
        }
        self.is_writing = true;
        Some(NumberedSuperblock { number: self.synced.number + 1, superblock: superblock.clone() })
    }

    pub(crate) fn handle_written(&mut self, written: NumberedSuperblock) {
        (self.synced, self.is_writing) = (written, false);
    }

    /// Writes on the caller's thread, while the store is being opened.
    pub(crate) fn write_now(&mut self, superblock: Superblock, storage: &Storage) -> Result<()> {
        self.synced = NumberedSuperblock { number: self.synced.number + 1, superblock };
        self.synced.write(storage)
    }
}

impl NumberedSuperblock {
    pub(crate) fn write(&self, storage: &Storage) -> Result<()> {
        let bytes = Body::to_bytes(&(self.number, self.superblock.clone()));
        let body = [&(bytes.len() as u16).to_le_bytes()[..], &bytes].concat();
        let mut block = Blocks::zeros(BLOCK);
        let (checksum, rest) = block.split_at_mut(CHECKSUM);
        rest[..body.len()].copy_from_slice(&body);
        checksum.copy_from_slice(&xxh3_64_with_seed(rest, storage.seed()).to_le_bytes());
        Ok(storage.disk().write_and_sync(FileName::Superblock, self.number % 2 * BLOCK, &block)?)
    }
}

#[cfg(test)]
mod tests {
    use sixfold_protocol::BootId;
    use sixfold_protocol::generation::{Generation, History, Loss};

    use super::*;

    #[test]
    fn the_largest_superblock_fits_its_block() {
        let largest = Generation {
            rebuilds: u64::MAX,
            boot: BootId(u32::MAX),
            number: u64::MAX,
            ended_at: Some(u64::MAX),
        };
        let history = History { runs: vec![largest; History::RUNS_MAX], unlisted_through: u64::MAX };
        let superblock =
            Superblock { loss: Some(Loss::Old), peers: std::array::from_fn(|_| history.clone()), history };
        assert!(
            CHECKSUM + size_of::<u16>() + Body::to_bytes(&(u64::MAX, superblock)).len() <= BLOCK as usize
        );
    }
}
