//! Read leases: a home's promise not to change a part of an inode without first telling the client that has a copy.
//!
//! Only the home and that client know of a read lease. `sixfold_log` has the rules by which both behave.

use bytes::Bytes;
use serde::Deserialize;

use crate::Version;
use crate::item::{Key, Page};
use crate::message::Lease;
use crate::metadata::Metadata;
use crate::runs::Stripes;

/// What a read lease covers.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub enum Part {
    /// All of one version of the inode. Every write recalls this lease.
    Whole,
    /// The part of the state that seldom changes, as the state machine defines it. For a file, that is its permissions.
    Stable,
    /// One item or its absence. This lease also ends with the same client's lease on the stable part.
    Item(Key),
}

/// A read lease, with a copy of what it covers.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct ReadLease {
    /// Higher than the serial of every lease and recall that this home has sent before.
    pub serial: u64,
    /// The new deadline of all the client's read leases from this home.
    pub renewal: Lease,
    /// The `seq` of a committed entry, for the client's next [`Forward::seen`](crate::message::Forward::seen).
    pub seen: Option<u64>,
    /// The inode's committed metadata.
    pub metadata: Metadata,
    /// Which parts are leased.
    pub covered: Covered,
}

/// The parts that one message leases.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub enum Covered {
    /// [`Part::Whole`], with as much of the inode as the client is expected to read next.
    Whole {
        /// The version that the lease is on.
        version: Version,
        /// The items from this key on.
        items: Option<(Key, Page)>,
        /// Some of the data.
        stripes: Stripes,
    },
    /// [`Part::Stable`], and perhaps one [`Part::Item`] with its value.
    Stable(Option<(Key, Option<Bytes>)>),
}
