//! A file that holds the room which the index needs in order to open, since its library then writes a new manifest.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use rustix::fs::FallocateFlags;

use super::BLOCK;
use super::folder::if_found;
use crate::error::Result;

const NAME: &str = "ballast";
const BYTES_MAX: u64 = 2 << 20;
/// It takes at most one part in this many of the disk.
const SHARE: u64 = 256;

/// Calls `open`, and again without the ballast in a store's `folder` if the disk is full. Then takes back what it can.
pub(super) fn with_its_room<T>(folder: &Path, open: impl Fn() -> Result<T>) -> Result<T> {
    let opened = match open() {
        Err(error) if error.is_full() => {
            if_found(fs::remove_file(folder.join(NAME)))?;
            File::open(folder)?.sync_all()?;
            open()?
        }
        opened => opened?,
    };
    if let Err(error) = lay_in(&folder.join(NAME)) {
        tracing::warn!(%error, "cannot set room aside for the next start");
    }
    Ok(opened)
}

fn lay_in(path: &Path) -> io::Result<()> {
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    let disk = rustix::fs::fstatvfs(&file)?;
    let mut bytes = BYTES_MAX.min(disk.f_blocks * disk.f_frsize / SHARE).max(BLOCK);
    while let Err(error) = rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, bytes) {
        bytes = bytes * 7 / 8;
        if bytes < BLOCK {
            return Err(error.into());
        }
    }
    Ok(())
}
