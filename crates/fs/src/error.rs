//! Why a call to the file system did not succeed.

use serde::Deserialize;
use sixfold_protocol::{InodeId, LogError, OpId};

use crate::identity::Permissions;
use crate::inode::{FileLock, Intent};

/// The result of a call to the file system.
pub type Result<T> = std::result::Result<T, Error>;

/// After any error but [`LogError::Unknown`], the call has changed nothing and never will.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, thiserror::Error)]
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
    #[error("the file has too many links")]
    TooManyLinks,
    #[error("the file would be too large")]
    FileTooLarge,
    #[error("the value is too large")]
    ValueTooLarge,
    #[error("no such extended attribute")]
    NoXattr,
    #[error("the file has nothing of that kind from this offset on")]
    NothingAhead,
    #[error("inode {0} has been deleted")]
    Gone(InodeId),
    #[error(
        "the file lock on inode {0} has been lost, or another mount on this machine cannot vouch for it, and its holder has yet \
         to unlock or close that file"
    )]
    FileLockLost(InodeId),
    #[error("the file or this client would have too many file locks")]
    TooManyFileLocks,
    #[error("the counter of inode numbers has given a false answer")]
    NoInodeNumbers,
    #[error("another operation was in the way: {0:?}")]
    Conflict(Conflict),
    #[error(transparent)]
    Log(LogError),
    #[error("a call on inode {0} met a conflict at every try, and has changed nothing; run `sixfold fsck`")]
    TooManyRetries(InodeId),
    #[error("inode {0} does not list that name, so it can only be removed; run `sixfold fsck --repair`")]
    StaleName(InodeId),
    #[error("it is sealed")]
    Sealed,
    #[error("a program has it locked, or open for writing")]
    InUse,
    #[error("writes to inode {0} that were answered early have been lost, or may have been")]
    WritesLost(InodeId),
    #[error("the tree has reached its quota")]
    QuotaExceeded,
    #[error("the two are under different quotas")]
    OtherProject,
}

/// What another operation has put in the way of this one. The client deals with these, and programs never see them.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[expect(missing_docs, reason = "each variant's documentation covers its fields")]
pub enum Conflict {
    /// A name no longer leads where the transaction thought, or an intent that a read supposed has been resolved.
    Outdated,
    /// The inode's [abort watermark](crate::inode::InodeState::abort_watermark) has risen to this.
    BelowAbortWatermark { inode: InodeId, mark: u64 },
    /// Another client has ended the attempt, or may have.
    Aborted,
    /// The vote may not wait for this transaction's intent on the inode.
    Outranked { inode: InodeId, tx: OpId },
    /// This directory is sticky, so the caller must be shown to own what loses a name in it. Or it no longer is.
    Sticky(InodeId),
    /// The directory no longer hands down what the new inode was given.
    GroupChanged,
    /// Transactions that the present permissions have let through are still under way, or a directory has no room for an earmark.
    Busy,
    /// This intent is in the way, and is not worth waiting for any longer.
    Blocked(Box<Intent>),
    /// This file lock is in the way.
    FileLock(Box<FileLock>),
    /// Another client's page lease has lapsed, or is slow to come back.
    PageLease,
    /// Another client has this page lease, and the set cannot take what that keeps back.
    Unsaved(sixfold_protocol::metadata::AdvisoryLockId),
    /// This write may have run, but the inode no longer has its reply.
    Forgotten(OpId),
    /// The driver has given the call up, for the other of its mount and its home to go on.
    HandedBack,
    /// A truncation's turn is in the way.
    Turn(crate::ops::TurnId),
    /// The change would shrink a file that other mounts [may have open](sixfold_log::Object::company).
    Company(u64),
}

impl From<LogError> for Error {
    fn from(error: LogError) -> Self {
        if let LogError::Gone(inode) = error { Self::Gone(inode) } else { Self::Log(error) }
    }
}

impl Error {
    /// Whether the change may or may not have been made.
    pub fn is_unknown(&self) -> bool {
        matches!(self, Self::Log(LogError::Unknown { .. }))
    }

    /// Whether an inode cannot be read although all its servers answer.
    pub fn is_ruin(&self) -> bool {
        match self {
            Self::Log(LogError::Undecided { down, .. }) => down.is_empty(),
            error => matches!(error, Self::Log(LogError::Damaged(_))),
        }
    }

    /// For an error in a step that the caller cannot see: whatever became of the step, the caller's change was not
    /// made.
    #[must_use]
    pub fn nothing_changed(self) -> Self {
        match self {
            Self::Log(LogError::Unknown { inode, down }) => Self::Log(LogError::Interrupted { inode, down }),
            error => error,
        }
    }

    /// To a program, a deleted directory simply has no names in it.
    pub(crate) fn not_found_if_gone(self) -> Self {
        if let Self::Gone(_) = self { Self::NotFound } else { self }
    }

    /// Whether a transaction can have met this error only because a name has changed since it was looked up.
    pub(crate) fn may_be_outdated(&self) -> bool {
        use Error::{
            Denied, Exists, FileLockLost, Gone, Invalid, IsDirectory, NotDirectory, NotEmpty, NotFound,
            NotPermitted, StaleName,
        };
        matches!(
            self,
            NotFound
                | Exists
                | NotDirectory
                | IsDirectory
                | NotEmpty
                | Invalid
                | Gone(_)
                | Denied
                | FileLockLost(_)
                | NotPermitted
                | StaleName(_)
                | Error::Sealed
        )
    }
}
