//! Why an operation did not succeed.

use serde::{Deserialize, Serialize};

use crate::identity::Permissions;
use crate::{InodeId, ServerId, SetId};

/// The result of an operation on a volume.
pub type Result<T> = std::result::Result<T, Error>;

/// After any error but [`Error::Unknown`], the operation has changed nothing and never will.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum Error {
    #[error("no such name")]
    NotFound,
    #[error("the name is taken")]
    Exists,
    #[error("not a directory")]
    NotDirectory,
    #[error("is a directory")]
    IsDirectory,
    #[error("the directory is not empty")]
    NotEmpty,
    #[error("the name is too long")]
    NameTooLong,
    #[error("the argument is not valid")]
    Invalid,
    #[error("not permitted for this caller, or for this kind of file")]
    NotPermitted,
    #[error("the mode does not give the caller that right")]
    Denied,
    #[error("whether inode {} allows that depends on groups or capabilities that were not given", .0.inode)]
    Undetermined(Permissions),
    #[error("directory {0} is sticky, so the caller must be shown to own what the name leads to")]
    Sticky(InodeId),
    #[error("the directory no longer hands down the group that the new inode was given")]
    GroupChanged,
    #[error("the file has too many links")]
    TooManyLinks,
    #[error("the file would be too large")]
    FileTooLarge,
    #[error("the value is too large")]
    ValueTooLarge,
    #[error("no such extended attribute")]
    NoXattr,
    #[error("inode {0} has been deleted")]
    Gone(InodeId),
    #[error(
        "the file lock on inode {0} was lost while this client was out of touch; unlock it, and lock it again"
    )]
    FileLockLost(InodeId),
    #[error("the file or this client would have too many file locks")]
    TooManyFileLocks,
    #[error("set {0} is full; delete files or add a set")]
    Full(SetId),
    /// A client tries again by itself, and gives its caller [`Error::Full`] if no room comes.
    #[error("set {0} has no room until it has freed the space of overwritten or deleted data")]
    Reclaiming(SetId),
    #[error("set {set} is read-only: a change needs 5 of its 6 servers, and {down:?} do not answer")]
    ReadOnly { set: SetId, down: Vec<ServerId> },
    #[error("set {set} is out of reach: a read needs 4 of its 6 servers, and {down:?} do not answer")]
    Unreachable { set: SetId, down: Vec<ServerId> },
    #[error("set {set} has stopped, because {servers:?} have lost data; see `sixfold status`")]
    LostData { set: SetId, servers: Vec<ServerId>, is_readable: bool },
    #[error("too few servers agree on inode {inode} ({}); see `sixfold status`", silent(.down))]
    Undecided { inode: InodeId, down: Vec<ServerId> },
    #[error(
        "the servers of inode {0} answer, but do not get to it; they are overloaded, or their disks hang"
    )]
    Stalled(InodeId),
    #[error("a change to inode {inode} was cut short, and is whole or absent ({})", silent(.down))]
    Unknown { inode: InodeId, down: Vec<ServerId> },
    #[error("a step on inode {inode} was cut short, and nothing has changed ({})", silent(.down))]
    Interrupted { inode: InodeId, down: Vec<ServerId> },
    #[error("inode {0} holds an item that cannot be decoded; see the log, and run `sixfold fsck`")]
    Damaged(InodeId),
    #[error("server {0} does not answer")]
    Silent(ServerId),
    #[error("server {server} turned this client away: {reason}")]
    Rejected { server: ServerId, reason: String },
}

fn silent(down: &[ServerId]) -> String {
    if down.is_empty() { "all its servers answer".into() } else { format!("{down:?} do not answer") }
}
