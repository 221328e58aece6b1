//! What can go wrong with a store, and what to do about it.

use std::io;
use std::path::PathBuf;

use crate::Identity;
use crate::format::{FORMAT, OLDEST_FORMAT};

pub(crate) type Result<T> = std::result::Result<T, StoreError>;

/// Why a store cannot be opened, or cannot go on.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// Another store has the folder open. So has a dropped one, until its jobs and reads are dropped too.
    #[error("the data folder {0} is in use by another server")]
    InUse(PathBuf),
    /// The folder holds this file, which no store made.
    #[error("{0} is not Sixfold's; a server needs an empty data folder, or its own")]
    Unrelated(PathBuf),
    /// The folder holds no store.
    #[error("the data folder holds no store")]
    Unformatted,
    /// The folder is another server's.
    #[error("the data folder belongs to {found}, not to {expected}")]
    Foreign {
        /// Whose it is.
        found: Identity,
        /// Who opened it.
        expected: Identity,
    },
    /// The folder has this version of the format, which is too old to migrate or is newer than the program.
    #[error(
        "the data folder has format {0}, and has been left as it is; {advice}",
        advice = if *.0 < OLDEST_FORMAT {
            format!("formats before {OLDEST_FORMAT} cannot be migrated, so serve it with the program that wrote it, and copy its files to a new volume")
        } else {
            format!("this program knows formats up to {FORMAT}, so use a newer one")
        }
    )]
    Format(u32),
    /// The index cannot be trusted. Drop the store and open it again: it will then set its files aside
    /// and start empty, to be filled from the other servers.
    #[error("the store is damaged: {0}")]
    Damaged(String),
    /// The caller gave a key of this many bytes, which it should have refused itself. Nothing was changed.
    #[error("a key has {0} bytes, and the index holds {KEY_BYTES_MAX} at most", KEY_BYTES_MAX = crate::storage::KEY_BYTES_MAX)]
    KeyTooLong(usize),
    /// The disk failed. Nothing that was waiting for it counts as synced.
    #[error("disk error: {0}")]
    Io(#[from] io::Error),
}

impl StoreError {
    /// Tells a read that failed for what is on the disk from one that failed for want of permission,
    /// memory or descriptors. Only the first is a reason to give up on the files.
    pub(crate) fn reading(error: io::Error) -> Self {
        use rustix::io::Errno;
        match Errno::from_io_error(&error) {
            None | Some(Errno::IO | Errno::NOENT | Errno::INVAL) => Self::Damaged(error.to_string()),
            Some(_) => Self::Io(error),
        }
    }

    /// Whether the same write may succeed once there is room.
    pub(crate) fn is_full(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Self::Io(error) if matches!(error.kind(), StorageFull | QuotaExceeded))
    }
}
