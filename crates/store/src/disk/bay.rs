//! What a store needs from the places where its drives are.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::{fmt, io};

use sixfold_protocol::generation::Generation;

use super::{Blocks, Cache};
use crate::Identity;

/// The kind of error that a drive gives while it does not answer. It says nothing of what is stored there.
pub const AWAY: io::ErrorKind = io::ErrorKind::ResourceBusy;

/// A store's bays, by name.
pub type Bays = BTreeMap<String, Arc<dyn Bay>>;

/// Names a drive, wherever it is mounted. It is drawn at random when the drive is added.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DriveId(pub u64);

impl fmt::Display for DriveId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// Which drive this is, and whose.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    /// The store that may use it.
    pub owner: Identity,
    /// The drive.
    pub id: DriveId,
}

/// What a look into a bay has found there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Found {
    /// The drive's label.
    pub label: Label,
    /// Differs if a copy has been put in the drive's place.
    pub stamp: u64,
    /// An operator has asked for it to be emptied.
    pub is_draining: bool,
    /// How far the last store to use it had come, unless none has said.
    pub note: Option<Generation>,
    /// The size of its file system.
    pub total_bytes: u64,
    /// What is free there.
    pub free_bytes: u64,
}

/// A place where a drive may be mounted. Drives come and go, so each call names the one that it means, and fails with
/// `NotFound` if that is not there. No call blocks for long: if the drive hangs, it fails with [`AWAY`].
pub trait Bay: Send + Sync {
    /// The drive that is there, if any is.
    fn look(&self) -> io::Result<Option<Found>>;
    /// Makes all that is on it durable.
    fn sync(&self, drive: Label) -> io::Result<()>;
    /// Replaces its [note](Found::note).
    fn note(&self, drive: Label, generation: Generation) -> io::Result<()>;
    /// The length of each segment, by number.
    fn segments(&self, drive: Label) -> io::Result<BTreeMap<u64, u64>>;
    /// The length of one, which is 0 if it is missing.
    fn length(&self, drive: Label, segment: u64) -> io::Result<u64>;
    /// Reads whole blocks of a segment. Holes, what lies past the end, and a file that is missing give zeros.
    fn read(&self, drive: Label, segment: u64, offsets: Range<u64>, cache: Cache) -> io::Result<Blocks>;
    /// Has the host's cache fetch a part of a segment, which is about to be read.
    fn read_ahead(&self, drive: Label, segment: u64, offsets: Range<u64>, cache: Cache) -> io::Result<()>;
    /// Writes and syncs at the end of a segment, and fails with `NotFound` unless that is at `offset`.
    fn append(&self, drive: Label, segment: u64, offset: u64, blocks: Blocks) -> io::Result<()>;
    /// Frees parts of a segment, if it exists.
    fn punch(&self, drive: Label, segment: u64, offsets: Vec<Range<u64>>) -> io::Result<()>;
    /// Deletes a segment, if it exists.
    fn remove(&self, drive: Label, segment: u64) -> io::Result<()>;
}
