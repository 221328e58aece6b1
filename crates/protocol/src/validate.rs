//! Every check of what a peer sends: its role, its lengths, its ranges and its ids.
//!
//! A request passes [`Validator::judge`] before a server sees it, on real sockets, in the simulator and in the fuzzers.
//! A reply passes [`reply()`] before a client sees it, which includes the clients inside a server. Code behind those two
//! may rely on what they check. Both hand the opaque parts of a message to the state machine's [`Payloads`].
//! `docs/security.md` lists the main limits.
//!
//! The checks name every variant and every field, with no `..` and no wildcard arm, so a new one does not
//! compile until somebody has decided its limits. A field bound to `_` may have any value.
//!
//! # Choosing a limit
//!
//! A leader builds its log entries on what the previous leader wrote. If a number or a list could be left just
//! under a limit, the next leader would pass that limit in good faith, and lose its session with all its
//! locks. So a value may be [refused](Verdict::Refuse) only if no honest client can derive it from valid
//! state. Whatever else is too large is [ignored](Verdict::Ignore), which holds up one inode and no other.

#![deny(clippy::wildcard_enum_match_arm, clippy::rest_pat_in_fully_bound_structs)]

mod entry;
mod reply;
mod request;

use std::ops::Range;

pub use self::reply::reply;
pub use self::request::{Validator, Verdict};
use crate::access::Role;
use crate::metadata::Metadata;
use crate::{ClientId, FILE_BYTES_MAX, InodeId, STRIPE, SetId, wire};

/// The most bytes in an item's key, or in either bound of a range of keys.
pub const KEY_BYTES_MAX: usize = 512;
/// The longest value of an item. Servers read hundreds of items at once, and learn their sizes only then.
pub const ITEM_BYTES_MAX: usize = 2 << 20;
/// The most bytes in a client's name, or in the reason for a refusal.
pub const TEXT_BYTES_MAX: usize = 1024;
/// The most references in one [message](crate::message::Request::References).
pub const REFERENCES_MAX: usize = 2048;
/// No log entry has larger metadata.
pub const METADATA_BYTES_MAX: usize = 3 << 19;
/// The most that one message may raise an inode's epoch or sequence number. Failed recoveries would need a
/// week to leave a server so far behind.
pub const STEP_MAX: u64 = 1 << 24;

/// One past the last stripe of the largest object.
pub const STRIPES_END: u64 = FILE_BYTES_MAX.div_ceil(STRIPE as u64);

/// What is wrong with a message.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum Invalid {
    #[error("that takes the role {needed}, and this credential has {held}")]
    Role { needed: Role, held: Role },
    #[error("the id {0} goes with another credential")]
    ForeignId(ClientId),
    #[error("a {0} credential is not that server's")]
    ForeignHost(Role),
    #[error("{what} is in the name of client {named}, which is not the sender")]
    ForeignClient { what: &'static str, named: ClientId },
    #[error("inode {0} belongs to another set")]
    ForeignInode(InodeId),
    #[error("{what} is {size}, and the limit is {limit}")]
    TooLarge { what: &'static str, size: u64, limit: u64 },
    #[error("{0}")]
    Malformed(&'static str),
}

impl From<wire::Malformed> for Invalid {
    fn from(_: wire::Malformed) -> Self {
        Self::Malformed("the state machine cannot decode its part of a message")
    }
}

/// The result of a check.
pub type Checked = Result<(), Invalid>;

/// The state machine's checks of what messages carry as opaque bytes.
pub trait Payloads {
    /// Checks an object's state, and that the rest of the metadata matches it. Returns the highest `seq` that the state
    /// relies on, which must not be ahead of the log.
    fn check_state(metadata: &Metadata) -> Result<u64, Invalid>;

    /// Checks a forwarded operation, and that its sender may ask for it.
    fn check_op(inode: InodeId, op: &[u8], sender: Sender) -> Checked;
}

/// Who sent a request.
#[derive(Clone, Copy)]
pub struct Sender {
    role: Role,
    /// Absent until its hello.
    client: Option<ClientId>,
}

impl Sender {
    /// A client that has this role.
    pub fn new(role: Role, client: ClientId) -> Self {
        Self { role, client: Some(client) }
    }

    /// Checks that the sender has this role or a higher one.
    pub fn needs(self, needed: Role) -> Checked {
        if self.role >= needed { Ok(()) } else { Err(Invalid::Role { needed, held: self.role }) }
    }

    /// Checks that the sender is the client that `what` names.
    pub fn is(self, what: &'static str, named: ClientId) -> Checked {
        if self.client == Some(named) { Ok(()) } else { Err(Invalid::ForeignClient { what, named }) }
    }
}

/// Checks that a condition holds.
pub fn ensure(holds: bool, complaint: &'static str) -> Checked {
    if holds { Ok(()) } else { Err(Invalid::Malformed(complaint)) }
}

/// Checks a number against its limit.
pub fn at_most(what: &'static str, size: u64, limit: u64) -> Checked {
    if size <= limit { Ok(()) } else { Err(Invalid::TooLarge { what, size, limit }) }
}

/// Checks a length against its limit.
pub fn count(what: &'static str, count: usize, limit: usize) -> Checked {
    at_most(what, count as u64, limit as u64)
}

/// Checks that a range runs forwards, and is no longer than its limit.
pub fn range(what: &'static str, range: &Range<u64>, length_max: u64) -> Checked {
    ensure(range.start <= range.end, "a range ends before it starts")?;
    at_most(what, range.end - range.start, length_max)
}

/// Checks that a volume can have each of these sets.
pub fn sets<'a>(mut sets: impl Iterator<Item = &'a SetId>) -> Checked {
    ensure(sets.all(|set| usize::from(set.0) < SetId::COUNT_MAX), "there can be no such set")
}

fn in_set(set: SetId, inode: InodeId) -> Checked {
    if inode.set() == set { Ok(()) } else { Err(Invalid::ForeignInode(inode)) }
}
