//! What can go wrong with a store, and what to do about it.

use std::io;
use std::path::PathBuf;

use sixfold_protocol::level::Level;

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
    /// The folder has format 7, and records in its WAL.
    #[error(
        "the data folder has format 7, and has been left as it is, because its WAL is not empty and a user \
         could have forged records in it. Start the set with the program that wrote it, stop every mount, wait \
         five seconds, and stop the servers. If that program is gone, and you trust all who could write to \
         the volume, start this server once with --replay-old-wal"
    )]
    UnsealedWal,
    /// The folder holds something of this level, which is later than the program's.
    #[error("the data folder needs level {0}, and this release ends before it; install a newer one")]
    Level(Level),
    /// Bytes of the index or the identity that were synced have been read, and are wrong or missing. Drop the store and
    /// open it again: it will then keep what it can, or set its files aside, and be filled from the other servers.
    ///
    /// No other error discards anything. Rot strikes one server, but a limit or a bug strikes all six at once.
    #[error("the store is damaged: {0}")]
    Damaged(String),
    /// The disk has just what was written to it, and yet the store cannot go on.
    #[error("{0}; this is a bug and not damage, so the store's files have been left as they are")]
    Bug(String),
    /// The caller gave a key of this many bytes, which it should have refused itself. Nothing was changed.
    #[error("a key has {0} bytes, and the index holds {KEY_BYTES_MAX} at most", KEY_BYTES_MAX = crate::storage::KEY_BYTES_MAX)]
    KeyTooLong(usize),
    /// The disk failed. Nothing that was waiting for it counts as synced.
    #[error("disk error: {0}")]
    Io(io::Error),
}

// `#[from]` would make it the source too, and a command would print it twice.
impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        Self::Io(error)
    }
}

impl StoreError {
    pub(crate) fn of_two_times() -> Self {
        Self::Damaged(
            "its files are from two different times, as when a backup is copied over a newer store".into(),
        )
    }

    /// Whether the same write may succeed once there is room.
    pub(crate) fn is_full(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Self::Io(error) if matches!(error.kind(), StorageFull | QuotaExceeded))
    }
}
