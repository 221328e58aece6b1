//! Notices an index over which an older copy of the folder has been laid.
//!
//! The index's files are numbered, and the highest wins. So a backup that is copied over a folder replaces the WAL, the
//! superblock and the segments, but leaves the newer index in force. It also replaces this file, whose name never changes,
//! and which says how new the index can be.
//!
//! The file makes no claim while a commit is under way. One that is missing or garbled makes none either.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use crate::error::{Result, StoreError};

/// A file of two words: the number of commits that the index has had, and that number's complement.
pub(super) struct LastCommit(PathBuf);

impl LastCommit {
    pub(super) fn new(index_folder: &Path) -> Self {
        Self(index_folder.join("last-commit"))
    }

    /// Fails if an index that has had so many `commits` is newer than the file allows.
    pub(super) fn check(&self, commits: u64) -> Result<()> {
        let bytes = match fs::read(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            read => read?,
        };
        match bytes.as_chunks().0.first_chunk().map(|words| words.map(u64::from_le_bytes)) {
            Some([last, complement]) if last == !complement && commits > last => Err(StoreError::Damaged(
                "its files are from two different times, as when a backup is copied over a newer store"
                    .into(),
            )),
            _ => Ok(()),
        }
    }

    /// Withdraws the claim, durably.
    pub(super) fn begin(&self) -> io::Result<()> {
        self.write([0, 0])?.sync_data()
    }

    /// The commit has happened whether or not this is written, so it is not synced and cannot fail.
    pub(super) fn end(&self, commits: u64) {
        _ = self.write([commits, !commits]);
    }

    /// Writes in place, so that only the first commit needs room.
    fn write(&self, words: [u64; 2]) -> io::Result<File> {
        let file = File::options().write(true).create(true).truncate(false).open(&self.0)?;
        file.write_all_at(words.map(u64::to_le_bytes).as_flattened(), 0).map(|()| file)
    }
}
