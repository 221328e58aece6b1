//! Whose folder this is, and in which format.
//!
//! The file has one block with eight copies of a label, whose layout no format may change. So a flipped
//! bit never passes for another server or version, and never makes a store take over a stranger's data.

use std::fmt;
use std::sync::Arc;

use sixfold_protocol::{ServerId, VolumeId};
use xxhash_rust::xxh3::xxh3_64;

use crate::Options;
use crate::disk::{BLOCK, Blocks, Disk, FileName};
use crate::error::{Result, StoreError};
use crate::format::{FORMAT, Migration, OLDEST_FORMAT};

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
    /// The seed of the store's checksums. It leaves out the format's version, or a migration would void them all.
    pub(crate) fn seed(self) -> u64 {
        xxh3_64(&self.label(0))
    }

    /// The format and the owner in the first copy of the label that can be read.
    pub(crate) fn find(block: &[u8]) -> Option<(u32, Self)> {
        block.chunks_exact(SECTOR).find_map(Self::parse)
    }

    pub(crate) fn write(self, disk: &dyn Disk) -> Result<()> {
        Ok(disk.write_and_sync(FileName::Identity, 0, &self.block(FORMAT))?)
    }

    /// Returns whether the disk has a label that can be read, and if so brings the store up to the newest format.
    /// A store of another server, or of a format that `migrations` do not cover, is an error and is not written to.
    pub(crate) fn check_and_migrate(
        self,
        disk: &Arc<dyn Disk>,
        migrations: &[Migration],
        options: &Options,
    ) -> Result<bool> {
        let block = Blocks::read(&**disk, FileName::Identity, BLOCK)?;
        let Some((format, found)) = Self::find(&block) else {
            return Ok(false);
        };
        let due = format.checked_sub(OLDEST_FORMAT).and_then(|done| migrations.get(done as usize..));
        let due = due.ok_or(StoreError::Format(format))?;
        if found != self {
            return Err(StoreError::Foreign { found, expected: self });
        }
        if *block != *self.block(format) {
            tracing::error!("the store's identity is damaged; restoring it from a good copy");
            disk.write_and_sync(FileName::Identity, 0, &self.block(format))?;
        }
        for (migrate, format) in due.iter().zip(format + 1..) {
            tracing::info!(format, "migrating the store to a newer format");
            migrate(disk, self, options)?;
            disk.write_and_sync(FileName::Identity, 0, &self.block(format))?;
        }
        Ok(true)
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
    use crate::{FolderDisk, Store};

    const IDENTITY: Identity = Identity { volume: VolumeId(1), server: ServerId(2) };

    fn disk_of(folder: &tempfile::TempDir, format: u32) -> FolderDisk {
        let disk = FolderDisk::open(folder).unwrap();
        disk.write_and_sync(FileName::Identity, 0, &IDENTITY.block(format)).unwrap();
        disk
    }

    fn has_format(disk: &dyn Disk, format: u32) -> bool {
        *Blocks::read(disk, FileName::Identity, BLOCK).unwrap() == *IDENTITY.block(format)
    }

    #[test]
    fn another_format_is_refused_and_left_alone() {
        for format in [OLDEST_FORMAT - 1, FORMAT + 1] {
            let folder = tempfile::tempdir().unwrap();
            let opened = Store::open_or_format(
                disk_of(&folder, format),
                IDENTITY,
                Options::tiny(),
                crate::Format::New,
            );
            assert!(matches!(opened, Err(StoreError::Format(found)) if found == format));
            let disk = FolderDisk::open(&folder).unwrap();
            assert_eq!(disk.files().unwrap(), [FileName::Identity]);
            assert!(has_format(&disk, format));
        }
    }

    #[test]
    fn migrations_run_in_order_and_go_on_from_the_one_that_failed() {
        let succeed: Migration = |_, _, _| Ok(());
        let fail: Migration = |_, _, _| Err(std::io::Error::other("cut short").into());
        let folder = tempfile::tempdir().unwrap();
        let disk: Arc<dyn Disk> = Arc::new(disk_of(&folder, OLDEST_FORMAT));
        assert!(IDENTITY.check_and_migrate(&disk, &[succeed, fail, succeed], &Options::tiny()).is_err());
        assert!(has_format(&*disk, OLDEST_FORMAT + 1));
        assert!(IDENTITY.check_and_migrate(&disk, &[fail, succeed, succeed], &Options::tiny()).unwrap());
        assert!(has_format(&*disk, OLDEST_FORMAT + 3));
    }
}
