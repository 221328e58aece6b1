//! An object's metadata: the small state that every log entry and every grant carries whole.
//!
//! Most of it is the state machine's, and is opaque to the log and to its replicas. The other fields say the little
//! that a replica must know. They are derived from the opaque state, and a server checks that they match it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::id::{Era, ProjectId};
use crate::item::Key;
use crate::level::Level;
use crate::{ClientId, InodeId, Version};

/// Everything about an object but its items and stripes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Metadata {
    /// Whether the object exists.
    pub life: Life,
    /// The length of its data in bytes. Every stripe past that length is a hole.
    pub length: u64,
    /// How many stripes hold data. The rest are holes.
    pub stripes: u64,
    /// The reply cache may have dropped the replies that were written by the log entry with this `seq`, or earlier.
    pub low_water_mark: u64,
    /// The last log entry is a recovery's. A repair may commit such an entry before its [notice](crate::reference) is over.
    pub is_recovered: bool,
    /// Garbage collection would find nothing to do here, even if every client died now.
    pub is_settled: bool,
    /// The object is about to be deleted, so a writer that finds the disk full should wait for its space.
    pub is_dying: bool,
    /// There are [advisory locks](AdvisoryLockId::key) among its items. A replica reports those whose client has gone.
    pub is_locked: bool,
    /// The state machine's own encoding of its state. It is empty until a log entry first changes that state.
    pub state: Bytes,
    /// What the log notes of the object, whatever its state.
    pub tag: Tag,
}

/// When an object was written, and on whose account. Below [`Level::TAGS`] it is the default, which takes
/// no bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tag {
    /// The highest level at which it has been changed. Its state and items need no later one to be read.
    pub level: Level,
    /// The [era](crate::snapshot) of its last change.
    pub era: Era,
    /// The era of its first log entry. Every later snapshot has some version of it.
    pub born: Era,
    /// The [project](crate::project) that its room counts against. The state machine sets it.
    pub project: ProjectId,
}

impl Tag {
    /// Marks the log entry that builds on the version `prev` as one of this era.
    pub fn enter(&mut self, era: Era, prev: Version) {
        self.era = era;
        if prev == Version::ZERO {
            self.born = era;
        }
    }
}

impl Metadata {
    /// The metadata of an object that has no log entries. The top directory and each set's counter exist from the start.
    pub fn initial(inode: InodeId) -> Self {
        match inode == InodeId::ROOT || inode.is_counter() {
            true => Self { life: Life::Alive, is_settled: true, ..Self::default() },
            false => Self::default(),
        }
    }

    /// The metadata of an object that has been deleted.
    pub fn deleted() -> Self {
        Self { life: Life::Gone, ..Self::default() }
    }

    /// Roughly the memory that it takes.
    pub fn weight(&self) -> usize {
        size_of::<Self>() + self.state.len()
    }
}

/// An object passes through these stages once, in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Life {
    /// It has not been created yet.
    #[default]
    Unborn,
    /// It is in use.
    Alive,
    /// It has been deleted, and has no items or stripes.
    Gone,
}

/// Names the advisory locks that one owner holds on one object. It may also name a lock that the owner waits for.
///
/// A change takes a new serial unless the old one is too young to have been revoked for silence, and has not been given up.
/// So an order to revoke that arrives late cannot free a lock taken since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AdvisoryLockId {
    /// The client in which the owner runs.
    pub client: ClientId,
    /// The number that the client gave to one of the owner's latest locks or unlocks.
    pub serial: u64,
}

impl AdvisoryLockId {
    /// A read-only client counts its serials from here, and the servers take no others from it.
    pub const READERS_SERIALS_FROM: u64 = 1 << 62;

    /// Whether these are a read-only client's locks, which a writer may take away.
    pub fn is_readers(self) -> bool {
        self.serial >= Self::READERS_SERIALS_FROM
    }

    /// The key of the item that records these locks. Its value is the state machine's.
    pub fn key(self) -> Key {
        Key::new(Key::ADVISORY_LOCKS, [self.client.0, self.serial].map(u64::to_be_bytes).as_flattened())
    }

    /// The locks that a key names, if it names any.
    pub fn from_key(key: &Key) -> Option<Self> {
        let ([client, serial], []) = key.0.strip_prefix(&[Key::ADVISORY_LOCKS])?.as_chunks() else {
            return None;
        };
        Some(Self { client: ClientId(u64::from_be_bytes(*client)), serial: u64::from_be_bytes(*serial) })
    }
}
