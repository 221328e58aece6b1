//! Every check of what a peer sends: its role, its lengths, its ranges and its ids.
//!
//! A request passes [`Validator::judge`] before a server sees it, on real sockets, in the simulator and in
//! the fuzzers. A reply passes [`reply`] before a client sees it, which includes the clients inside a server.
//! Code behind those two may rely on what they check. `docs/SECURITY.md` lists the limits.
//!
//! The checks name every variant and every field, with no `..` and no wildcard arm, so a new one does not
//! compile until somebody has decided its limits. A field bound to `_` may have any value.
//!
//! # Choosing a limit
//!
//! A holder builds its log entries on what the previous holder wrote. If a number or a list could be left just
//! under a limit, the next holder would pass that limit in good faith, and lose its session with all its
//! locks. So a value may be [refused](Verdict::Refuse) only if no honest client can derive it from valid
//! state. Whatever else is too large is [ignored](Verdict::Ignore), which holds up one inode and no other.

#![deny(clippy::wildcard_enum_match_arm, clippy::rest_pat_in_fully_bound_structs)]

mod entry;
mod op;
mod reply;
mod request;

use std::ops::Range;

pub use self::op::{commit, own_op};
pub use self::reply::{outcome, reply};
pub use self::request::{Validator, Verdict};
use crate::access::Role;
use crate::{ClientId, Error, FILE_BYTES_MAX, InodeId, STRIPE, SetId};

/// The most bytes in an item's key, or in either bound of a range of keys.
pub const KEY_BYTES_MAX: usize = 512;
/// The most bytes in a client's name, or in the reason for a refusal.
pub const TEXT_BYTES_MAX: usize = 1024;
/// The most inodes that one [`OpenRef`](crate::message::Request::OpenRef) adds, and the most that it removes.
pub const OPEN_REFS_MAX: usize = 2048;
/// Metadata that encodes to more bytes than this takes no new intent or commit.
pub const METADATA_BYTES_FULL: usize = 1 << 20;
/// No log entry has larger metadata. The room above [`METADATA_BYTES_FULL`] is for file locks.
pub const METADATA_BYTES_MAX: usize = METADATA_BYTES_FULL * 3 / 2;
/// The most that one message may raise an inode's epoch or sequence number. Failed recoveries would need a
/// week to leave a server so far behind.
pub const STEP_MAX: u64 = 1 << 24;

/// One past the last stripe of the largest file.
const STRIPES_END: u64 = FILE_BYTES_MAX.div_ceil(STRIPE as u64);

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
    #[error("a name has {0} bytes, which is too many")]
    NameTooLong(usize),
    #[error("{what} is {size}, and the limit is {limit}")]
    TooLarge { what: &'static str, size: u64, limit: u64 },
    #[error("{0}")]
    Malformed(&'static str),
}

/// What a program is told if its own operation is invalid.
impl From<Invalid> for Error {
    fn from(invalid: Invalid) -> Self {
        match invalid {
            Invalid::Role { .. } | Invalid::ForeignClient { .. } => Self::NotPermitted,
            Invalid::NameTooLong(_) => Self::NameTooLong,
            Invalid::TooLarge { .. } => Self::ValueTooLarge,
            Invalid::ForeignId(_)
            | Invalid::ForeignHost(_)
            | Invalid::ForeignInode(_)
            | Invalid::Malformed(_) => Self::Invalid,
        }
    }
}

type Checked = Result<(), Invalid>;

/// Who sent a request.
#[derive(Clone, Copy)]
struct Sender {
    role: Role,
    /// Absent until its hello.
    client: Option<ClientId>,
}

impl Sender {
    fn needs(self, needed: Role) -> Checked {
        if self.role >= needed { Ok(()) } else { Err(Invalid::Role { needed, held: self.role }) }
    }

    fn is(self, what: &'static str, named: ClientId) -> Checked {
        if self.client == Some(named) { Ok(()) } else { Err(Invalid::ForeignClient { what, named }) }
    }
}

fn ensure(holds: bool, complaint: &'static str) -> Checked {
    if holds { Ok(()) } else { Err(Invalid::Malformed(complaint)) }
}

fn at_most(what: &'static str, size: u64, limit: u64) -> Checked {
    if size <= limit { Ok(()) } else { Err(Invalid::TooLarge { what, size, limit }) }
}

fn count(what: &'static str, count: usize, limit: usize) -> Checked {
    at_most(what, count as u64, limit as u64)
}

fn range(what: &'static str, range: &Range<u64>, length_max: u64) -> Checked {
    ensure(range.start <= range.end, "a range ends before it starts")?;
    at_most(what, range.end - range.start, length_max)
}

fn in_set(set: SetId, inode: InodeId) -> Checked {
    if inode.set() == set { Ok(()) } else { Err(Invalid::ForeignInode(inode)) }
}
