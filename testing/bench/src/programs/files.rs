//! File calls as every program makes them. Writes ask for `O_DSYNC`, so that on any file system an
//! acknowledged write is a durable one.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Result, ensure};

use crate::fs::{self, File, OFlags};

/// Opens a file to write, and to read too unless `flags` has `O_WRONLY`.
pub(super) fn open(path: &Path, flags: OFlags) -> Result<File> {
    let access = if flags.contains(OFlags::WRONLY) { OFlags::WRONLY } else { OFlags::RDWR };
    Ok(File::open_with(path, flags | access | OFlags::DSYNC)?)
}

pub(super) fn close(file: File) -> Result<()> {
    Ok(file.close()?)
}

/// One `pwrite`, or with no offset one `write`. A second call for a remainder would not be atomic.
pub(super) fn write(file: &File, offset: Option<usize>, bytes: &[u8]) -> Result<()> {
    let written = file.write(bytes, offset.map(|offset| offset as u64))?;
    ensure!(written == bytes.len(), "{} took {written} of {} bytes", file.path().display(), bytes.len());
    Ok(())
}

pub(super) fn open_write_close(
    path: &Path,
    flags: OFlags,
    offset: Option<usize>,
    bytes: &[u8],
) -> Result<()> {
    let file = open(path, flags)?;
    write(&file, offset, bytes)?;
    close(file)
}

pub(super) fn create(path: &Path, bytes: &[u8]) -> Result<()> {
    open_write_close(path, OFlags::CREATE | OFlags::EXCL, None, bytes)
}

/// Creates a file and the directories above it.
pub(super) fn create_deep(path: &Path, bytes: &[u8]) -> Result<()> {
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    create(path, bytes)
}

/// One `pread`, which is short only at the end of the file.
pub(super) fn read(file: &File, offset: usize, length: usize) -> Result<Vec<u8>> {
    let mut bytes = vec![0; length];
    let length = file.read_at(&mut bytes, offset as u64)?;
    bytes.truncate(length);
    Ok(bytes)
}

pub(super) fn expect_bytes(path: &Path, found: &[u8], expected: &[u8]) -> Result<()> {
    expect_size(path, found.len() as u64, expected.len())?;
    ensure!(found == expected, "{} gave other bytes than were written", path.display());
    Ok(())
}

/// Opens, reads and closes the file. Asking for one byte more shows a file that is too long.
pub(super) fn expect_file(path: &Path, expected: &[u8]) -> Result<()> {
    expect_bytes(path, &read(&File::open(path)?, 0, expected.len() + 1)?, expected)
}

pub(super) fn expect_size(path: &Path, found: u64, expected: usize) -> Result<()> {
    ensure!(found == expected as u64, "{} gave a size of {found}, not {expected}", path.display());
    Ok(())
}

pub(super) fn expect_stat(path: &Path, size: usize) -> Result<()> {
    expect_size(path, fs::stat(path)?.size, size)
}

pub(super) fn expect_absent(path: &Path) -> Result<()> {
    ensure!(!fs::exists(path)?, "{} should not exist", path.display());
    Ok(())
}

/// Of the names in `directory` that are `relevant`, there must be exactly those `expected`, once each.
pub(super) fn expect_names(
    directory: &Path,
    relevant: impl Fn(&str) -> bool,
    expected: impl IntoIterator<Item = String>,
) -> Result<()> {
    let mut missing: BTreeSet<String> = expected.into_iter().collect();
    for (name, _) in fs::list(directory)? {
        let name = name.to_string_lossy();
        ensure!(missing.remove(&*name) || !relevant(&name), "{} has a stray {name}", directory.display());
    }
    ensure!(missing.is_empty(), "{} lacks {missing:?}", directory.display());
    Ok(())
}
