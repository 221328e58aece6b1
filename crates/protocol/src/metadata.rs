//! An object's metadata: the small state that every log entry and every grant carries whole.
//!
//! Most of it is the state machine's, and is opaque to the log and to its replicas. The other fields say the little
//! that a replica must know. They are derived from the opaque state, and a server checks that they match it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{ClientId, InodeId};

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
    /// Garbage collection would find nothing to do here, even if every client died now.
    pub is_settled: bool,
    /// The object is about to be deleted, so a writer that finds the disk full should wait for its space.
    pub is_dying: bool,
    /// The advisory locks that clients hold on the object. A replica reports those whose client has gone.
    pub locks: Vec<AdvisoryLockId>,
    /// The state machine's own encoding of its state. It is empty until a log entry first changes that state.
    pub state: Bytes,
}

impl Metadata {
    /// The metadata of an object that has no log entries. Two objects exist from the start.
    pub fn initial(inode: InodeId) -> Self {
        match inode {
            InodeId::ROOT | InodeId::VOLUME => {
                Self { life: Life::Alive, is_settled: true, ..Self::default() }
            }
            _ => Self::default(),
        }
    }

    /// Roughly the memory that it takes.
    pub fn weight(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.locks[..]) + self.state.len()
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

/// Names the advisory locks that one owner holds on one object, until that owner next locks or unlocks.
///
/// Each change takes a new serial, so an order to revoke that arrives late cannot free a lock taken since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AdvisoryLockId {
    /// The client in which the owner runs.
    pub client: ClientId,
    /// The number that the client gave to the owner's latest lock or unlock.
    pub serial: u64,
}
