//! File calls as every program makes them. Writes ask for `O_DSYNC`, so that on any file system an
//! acknowledged write is a durable one.

use std::collections::BTreeSet;
use std::io::{ErrorKind, Write};
use std::os::fd::IntoRawFd;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use fs_err::os::unix::fs::{FileExt, OpenOptionsExt};
use fs_err::{self as fs, File, OpenOptions};
use rustix::fs::OFlags;

/// Opens a file to write, and to read too unless `flags` has `O_WRONLY`.
pub(super) fn open(path: &Path, flags: OFlags) -> Result<File> {
    let (reads, flags) = (!flags.contains(OFlags::WRONLY), (flags | OFlags::DSYNC).bits() as i32);
    Ok(OpenOptions::new().read(reads).write(true).custom_flags(flags).open(path)?)
}

/// Unlike dropping the file, this reports an error, which is how some file systems refuse a write.
pub(super) fn close(file: File) -> Result<()> {
    let (file, path) = file.into_parts();
    // SAFETY: the descriptor was just taken from its only owner, and is not used again.
    unsafe { rustix::io::try_close(file.into_raw_fd()) }
        .with_context(|| format!("closing {}", path.display()))
}

/// One `pwrite`, or with no offset one `write`. A second call for a remainder would not be atomic.
pub(super) fn write(mut file: &File, offset: Option<usize>, bytes: &[u8]) -> Result<()> {
    let written = match offset {
        Some(offset) => file.write_at(bytes, offset as u64)?,
        None => file.write(bytes)?,
    };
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
    expect_size(path, fs::metadata(path)?.len(), size)
}

pub(super) fn expect_absent(path: &Path) -> Result<()> {
    match fs::symlink_metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        Err(error) => Err(error.into()),
        Ok(_) => bail!("{} should not exist", path.display()),
    }
}

/// Of the names in `directory` that are `relevant`, there must be exactly those `expected`, once each.
pub(super) fn expect_names(
    directory: &Path,
    relevant: impl Fn(&str) -> bool,
    expected: impl IntoIterator<Item = String>,
) -> Result<()> {
    let mut missing: BTreeSet<String> = expected.into_iter().collect();
    for entry in fs::read_dir(directory)? {
        let name = entry?.file_name();
        let name = name.to_string_lossy();
        ensure!(missing.remove(&*name) || !relevant(&name), "{} has a stray {name}", directory.display());
    }
    ensure!(missing.is_empty(), "{} lacks {missing:?}", directory.display());
    Ok(())
}
