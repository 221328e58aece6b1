//! The [`Superblock`] on disk: two blocks that are written in turn, so that a torn write leaves the one before.

use sixfold_protocol::generation::Superblock;
use sixfold_protocol::wire;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::disk::{BLOCK, Blocks, FileName};
use crate::error::Result;
use crate::storage::Storage;

/// A block begins with a checksum of the rest.
const CHECKSUM: usize = size_of::<u64>();

/// A superblock, and how many were written before it.
#[derive(Clone)]
pub(crate) struct Numbered {
    pub number: u64,
    pub superblock: Superblock,
}

impl Numbered {
    /// The newer of the blocks that can be read.
    pub(crate) fn read(storage: &Storage) -> Result<Option<Self>> {
        let blocks = Blocks::read(&*storage.disk, FileName::Superblock, 2 * BLOCK)?;
        let parse = |block: &[u8]| {
            let (checksum, rest) = block.split_first_chunk::<CHECKSUM>()?;
            (u64::from_le_bytes(*checksum) == xxh3_64_with_seed(rest, storage.seed)).then_some(())?;
            let (length, rest) = rest.split_first_chunk()?;
            let (number, superblock) = wire::decode(rest.get(..u16::from_le_bytes(*length).into())?).ok()?;
            Some(Self { number, superblock })
        };
        Ok(blocks.chunks_exact(BLOCK as usize).filter_map(parse).max_by_key(|found| found.number))
    }

    pub(crate) fn write(&self, storage: &Storage) -> Result<()> {
        let bytes = wire::encode(&(self.number, &self.superblock));
        let body = [&(bytes.len() as u16).to_le_bytes()[..], &bytes].concat();
        let mut block = Blocks::zeros(BLOCK);
        let (checksum, rest) = block.split_at_mut(CHECKSUM);
        rest[..body.len()].copy_from_slice(&body);
        checksum.copy_from_slice(&xxh3_64_with_seed(rest, storage.seed).to_le_bytes());
        Ok(storage.disk.write(FileName::Superblock, self.number % 2 * BLOCK, &block)?)
    }

    pub(crate) fn next(&self, superblock: Superblock) -> Self {
        Self { number: self.number + 1, superblock }
    }
}

#[cfg(test)]
mod tests {
    use sixfold_protocol::generation::{Generation, History, Loss};
    use sixfold_protocol::{BootId, SET_SIZE};

    use super::*;

    #[test]
    fn the_largest_superblock_fits_its_block() {
        let largest = Generation { rebuilds: u64::MAX, boot: BootId(u32::MAX), number: u64::MAX };
        let history = History { runs: vec![largest; History::RUNS_MAX], unlisted_through: u64::MAX };
        let superblock = Superblock { loss: Some(Loss::Old), history, peers: [Some(largest); SET_SIZE] };
        assert!(CHECKSUM + size_of::<u16>() + wire::encode(&(u64::MAX, superblock)).len() <= BLOCK as usize);
    }
}
