//! Notices an index over which an older copy of the folder has been laid.
//!
//! The index's files are numbered, and the highest wins. So a backup that is copied over a folder replaces the WAL, the
//! superblock and the segments, but leaves the newer index in force. It also replaces this file, whose name never changes,
//! and which says how new the index can be.
//!
//! The file is raised before each commit, so no crash leaves it too low. One that is missing or garbled makes no claim.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use crate::error::{Result, StoreError};

/// A file of two words: the number of the last commit that was begun, and that number's complement.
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
            Some([last, complement]) if last == !complement && commits > last => {
                Err(StoreError::of_two_times())
            }
            _ => Ok(()),
        }
    }

    /// Durably allows the index so many `commits`. It writes in place, so that only the first commit needs room.
    pub(super) fn allow(&self, commits: u64) -> io::Result<()> {
        let file = File::options().write(true).create(true).truncate(false).open(&self.0)?;
        file.write_all_at([commits, !commits].map(u64::to_le_bytes).as_flattened(), 0)?;
        file.sync_data()
    }
}
