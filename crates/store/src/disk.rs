//! What a store needs from a disk: a few flat files, and one ordered index.

mod ballast;
mod bay;
mod conversion;
mod edit_log;
mod folder;
mod folder_bay;
mod lsm;
mod postponed;
mod tree;
mod watched;

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut, Range};
use std::{fmt, io};

use bytes::Bytes;
use sixfold_protocol::message::Space;

pub use self::bay::{AWAY, Bay, Bays, DriveId, Found, Label};
pub use self::conversion::convert_to_drive;
pub use self::folder::FolderDisk;
pub use self::folder_bay::FolderBay;
use crate::error::Result;

/// Reads, writes and punches are of whole blocks.
pub const BLOCK: u64 = 4096;

/// A store's files. One that does not exist behaves as an empty one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FileName {
    /// Whose store this is.
    Identity,
    /// The store's generations and its peers', and whether it has lost data.
    Superblock,
    /// Exists if the index was found damaged.
    Damaged,
    /// How many commits the index could have had, in format 9. It is not among the [`Disk::files`].
    LastCommit,
    /// One of the WAL's two files.
    Wal(bool),
    /// A copy of a WAL file, from when the WAL was last found damaged.
    DamagedWal(bool),
    /// A part of the extent store.
    Segment(u64),
}

impl fmt::Display for FileName {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            Self::Identity => write!(f, "identity"),
            Self::Superblock => write!(f, "superblock"),
            Self::Damaged => write!(f, "damaged"),
            Self::LastCommit => write!(f, "index/last-commit"),
            Self::Wal(file) => write!(f, "wal-{}", u8::from(file)),
            Self::DamagedWal(file) => write!(f, "damaged-wal-{}", u8::from(file)),
            Self::Segment(number) => write!(f, "extents-{number:08}"),
        }
    }
}

/// Whether a read or write goes through the host's page cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cache {
    /// For what clients read, since many may want the same.
    Use,
    /// The same for rebuilding and moving, which leave most of a drive's time to clients.
    Spare,
    /// For checks of what the disk really has. Those leave it to them too.
    Bypass,
}

/// What else takes room in a store's data folder.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OtherStores {
    /// The names of the stores that were set aside as damaged.
    pub damaged: Vec<String>,
    /// The names of the kept copies.
    pub kept: Vec<String>,
    /// Whether any punch has been postponed for a copy.
    pub has_postponed: bool,
}

/// Where a store keeps its bytes. Offsets, lengths and the addresses of buffers are multiples of 4 KiB.
pub trait Disk: Send + Sync + 'static {
    /// The files that exist.
    fn files(&self) -> io::Result<Vec<FileName>>;
    /// A file's length.
    fn length(&self, file: FileName) -> io::Result<u64>;
    /// Reads into a buffer of zeros. Holes, and what lies past the end, stay zeros.
    fn read(&self, file: FileName, offset: u64, buffer: &mut [u8], cache: Cache) -> io::Result<()>;
    /// Writes and syncs. Only a failure of the write itself may say that the disk is full.
    fn write_and_sync(&self, file: FileName, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Syncs whatever an earlier process wrote to a file.
    fn sync(&self, file: FileName) -> io::Result<()>;
    /// Cuts a file that is longer than `length`.
    fn shorten(&self, file: FileName, length: u64) -> io::Result<()>;
    /// Frees parts of a file, and says whether it now holds nothing. That is postponed while a copy shares the file.
    fn punch(&self, file: FileName, ranges: &[Range<u64>]) -> io::Result<bool>;
    /// Deletes a file.
    fn remove(&self, file: FileName) -> io::Result<()>;
    /// Opens the index, or makes an empty one.
    fn open_index(&self) -> Result<Box<dyn Index>>;
    /// One row of the index, which must not be open. Unlike opening it, this leaves all its files as they are.
    fn peek_row(&self, key: &[u8]) -> Result<Option<Bytes>> {
        self.open_index()?.get(key)
    }
    /// Makes an empty index beside the first, if the disk can have two.
    fn open_new_index(&self) -> Result<Option<Box<dyn Index>>> {
        Ok(None)
    }
    /// Puts that in the first one's place in one step. Both must be closed. The first is kept until the next time.
    fn take_new_index(&self) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
    /// Moves all files and the closed index out of the way in one step, beside any that were set aside before.
    fn set_aside(&self) -> io::Result<()>;
    /// The stores that lie beside this one. Only an operator removes them.
    fn other_stores(&self) -> io::Result<OtherStores>;
    /// Makes a durable copy of a store to which nobody is writing, and gives its name. It shares the segments before the
    /// `unfinished` one, and the rest may take up to `room_bytes`.
    fn keep_copy(&self, unfinished: FileName, room_bytes: u64) -> io::Result<String>;
    /// Makes the postponed punches in the segments that no copy shares any more. Deletes those before the `unfinished` one
    /// that then hold nothing.
    fn punch_postponed(&self, unfinished: FileName) -> io::Result<()>;
    /// The size of the disk, and all that is free on it.
    fn space(&self) -> io::Result<Space>;
    /// How many more files the disk can hold.
    fn free_files(&self) -> io::Result<u64>;
    /// The bays, unless the store has no place for any. This touches no drive.
    fn bays(&self) -> io::Result<Option<Bays>> {
        Ok(None)
    }
}

/// Rows to set, or to remove.
pub type Batch = BTreeMap<Vec<u8>, Option<Bytes>>;
/// Keys and values, in order.
pub type Scan<'a> = Box<dyn Iterator<Item = Result<(Bytes, Bytes)>> + 'a>;

/// An ordered map. Damage gives [`Damaged`](crate::StoreError::Damaged), never a wrong or missing row. Nothing else
/// gives that error.
pub trait Index: Send + Sync {
    /// One row's value.
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>>;
    /// The rows in a range that is not empty.
    fn scan(&self, keys: Range<Vec<u8>>) -> Scan<'_>;
    /// Makes all of a batch durable, or none of it.
    fn commit(&self, batch: Batch) -> Result<()>;
    /// Does whatever keeps the index small and quick. It may run alongside a commit.
    fn compact(&self) -> Result<()>;
    /// Whether a compaction that is due or under way will free the room of deleted rows.
    fn is_purging(&self) -> bool;
    /// The most room that such a compaction would take before it frees any, less what one has taken already. The
    /// server asks at every tick, so this must wait neither for the disk nor for a commit.
    fn purge_bytes(&self) -> u64;
}

/// A buffer of whole blocks that is aligned as direct I/O needs.
pub struct Blocks {
    bytes: Vec<u8>,
    start: usize,
}

impl Blocks {
    /// At least `length` zeros.
    pub fn zeros(length: u64) -> Self {
        let length = length.next_multiple_of(BLOCK) as usize;
        let mut bytes = vec![0; length + BLOCK as usize];
        let start = bytes.as_ptr().addr().wrapping_neg() % BLOCK as usize;
        bytes.truncate(start + length);
        Self { bytes, start }
    }

    /// The start of a file.
    pub(crate) fn read(disk: &dyn Disk, file: FileName, length: u64) -> Result<Self> {
        let mut blocks = Self::zeros(length);
        disk.read(file, 0, &mut blocks, Cache::Bypass)?;
        Ok(blocks)
    }
}

impl Deref for Blocks {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[self.start..]
    }
}

impl DerefMut for Blocks {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.bytes[self.start..]
    }
}
