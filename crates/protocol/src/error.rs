//! Why the log could not run an operation. The state machine has errors of its own.

use serde::Deserialize;

use crate::{InodeId, ServerId, SetId};

/// After any error but [`LogError::Unknown`], the operation has changed nothing and never will.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum LogError {
    #[error("inode {0} has been deleted")]
    Gone(InodeId),
    #[error("set {0} is full; delete files or add a set")]
    Full(SetId),
    /// The caller should try again, and report [`LogError::Full`] if no room comes.
    #[error("set {0} has no room until it has freed the space of overwritten or deleted data")]
    Reclaiming(SetId),
    #[error("set {set} is read-only: a change needs 5 of its 6 servers, and {down:?} do not answer")]
    ReadOnly { set: SetId, down: Vec<ServerId> },
    #[error("set {set} is out of reach: a read needs 4 of its 6 servers, and {down:?} do not answer")]
    Unreachable { set: SetId, down: Vec<ServerId> },
    #[error("set {set} has stopped, because {servers:?} have lost data; see `sixfold status`")]
    LostData { set: SetId, servers: Vec<ServerId>, is_readable: bool },
    #[error(
        "the disks of {servers:?} have gone back in time, and set {set} may lack what this client has seen; put \
         their newest folders back, or mount the volume again to use it as it is"
    )]
    RolledBack { set: SetId, servers: Vec<ServerId> },
    #[error("set {0} has gone back in time, and serves nobody until it is mended; see `sixfold status`")]
    Mending(SetId),
    #[error(
        "set {0} has just started, and takes no change until the other sets have shown that it has not gone back \
         in time; see `sixfold status`"
    )]
    Unadmitted(SetId),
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
    #[error(
        "inode {0} holds something that no honest client could have stored; see the log, and run `sixfold fsck`"
    )]
    Damaged(InodeId),
    #[error(
        "set {0} has stopped, because one server has a change that the others lack; see `sixfold status`"
    )]
    Disputed(SetId),
    #[error("server {0} does not answer")]
    Silent(ServerId),
    #[error("server {server} turned this client away: {reason}")]
    Rejected { server: ServerId, reason: String },
}

fn silent(down: &[ServerId]) -> String {
    if down.is_empty() { "all its servers answer".into() } else { format!("{down:?} do not answer") }
}
