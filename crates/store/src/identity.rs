//! Whose folder this is, and in which format.
//!
//! The file has one block with eight copies of a label, whose layout no format may change. So a flipped
//! bit never passes for another server or version, and never makes a store take over a stranger's data.

use std::fmt;

use sixfold_protocol::{ServerId, VolumeId};
use xxhash_rust::xxh3::xxh3_64;

use crate::disk::{BLOCK, Blocks, Disk, FileName};
use crate::error::{Result, StoreError};

/// The version of all that a store writes, including the types of `sixfold_protocol` that it keeps.
pub(crate) const FORMAT: u32 = 5;

const MAGIC: u64 = u64::from_le_bytes(*b"sixfold\0");
const SECTOR: usize = 512;

/// Whom a store belongs to. The server also fixes which fragment of each stripe the store holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity {
    /// The volume.
    pub volume: VolumeId,
    /// The server in it.
    pub server: ServerId,
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "server {} of volume {}", self.server, self.volume)
    }
}

impl Identity {
    pub(crate) fn seed(self) -> u64 {
        xxh3_64(&self.label(FORMAT))
    }

    pub(crate) fn write(self, disk: &dyn Disk) -> Result<()> {
        Ok(disk.write(FileName::Identity, 0, &self.block(FORMAT))?)
    }

    /// Whether the disk has a label that can be read. It is an error if that is not ours.
    pub(crate) fn is_on(self, disk: &dyn Disk) -> Result<bool> {
        let block = Blocks::read(disk, FileName::Identity, BLOCK)?;
        match block.chunks_exact(SECTOR).find_map(Self::parse) {
            None => Ok(false),
            Some((format, _)) if format != FORMAT => Err(StoreError::Format(format)),
            Some((_, found)) if found != self => Err(StoreError::Foreign { found, expected: self }),
            Some(_) => {
                if *block != *self.block(FORMAT) {
                    tracing::error!("the store's identity is damaged; restoring it from a redundant copy");
                    self.write(disk)?;
                }
                Ok(true)
            }
        }
    }

    fn label(self, format: u32) -> Vec<u8> {
        let mut label =
            [MAGIC, format.into(), self.volume.0, self.server.0.into()].map(u64::to_le_bytes).concat();
        label.extend(xxh3_64(&label).to_le_bytes());
        label
    }

    fn block(self, format: u32) -> Blocks {
        let (label, mut block) = (self.label(format), Blocks::zeros(BLOCK));
        block.chunks_exact_mut(SECTOR).for_each(|sector| sector[..label.len()].copy_from_slice(&label));
        block
    }

    fn parse(sector: &[u8]) -> Option<(u32, Self)> {
        let [_, format, volume, server] = sector.as_chunks().0.first_chunk()?.map(u64::from_le_bytes);
        let identity = Self { volume: VolumeId(volume), server: ServerId(server as u16) };
        sector.starts_with(&identity.label(format as u32)).then_some((format as u32, identity))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MemoryDisk, Options, Store};

    #[test]
    fn another_format_is_refused_and_left_alone() {
        let (disk, identity) = (MemoryDisk::new(), Identity { volume: VolumeId(1), server: ServerId(2) });
        disk.write(FileName::Identity, 0, &identity.block(FORMAT + 1)).unwrap();
        let opened = Store::open_or_format(disk.clone(), identity, Options::tiny(), crate::Format::New);
        assert!(matches!(opened, Err(StoreError::Format(found)) if found == FORMAT + 1));
        assert_eq!(disk.files().unwrap(), [FileName::Identity]);
        assert_eq!(*Blocks::read(&disk, FileName::Identity, BLOCK).unwrap(), *identity.block(FORMAT + 1));
    }
}
