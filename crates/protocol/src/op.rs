//! Operations on one inode. Whoever holds its lock runs them, each atomically and at most once.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::item::{DirEntry, Name};
use crate::metadata::{Attrs, Commit, Edit, FileLock, FileLockId, FileLockOwner, Intent};
use crate::{InodeId, OpId, WallTime};

/// An operation on one inode.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Op {
    /// One that changes nothing, and needs only a shared lock.
    Read(ReadOp),
    /// Looks as if these transactions' intents had been carried out (`true`) or dropped. It does not
    /// wait for other intents, and gives [`Outcome::Outdated`] if one of these is no longer there.
    Supposing(Vec<(OpId, bool)>, ReadOp),
    /// One that may change the inode. It fails unless each of these owners still has a file lock here.
    Write(WriteOp, Vec<FileLockOwner>),
}

/// Operations that change nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadOp {
    /// Gives [`Outcome::Attrs`].
    Stat,
    /// Gives these bytes of a file, as far as they exist.
    Read(Range<u64>),
    /// Gives the [`Outcome::DirEntry`] for a name.
    Lookup(Name),
    /// Gives some of the [`Outcome::DirEntries`] after a position.
    List(u64),
    /// Gives a directory's [`Outcome::Parent`], without waiting for a move.
    Parent,
    /// Gives the bytes of a symlink's target.
    Target,
    /// Gives the bytes of an extended attribute.
    Xattr(Name),
    /// Gives the [`Outcome::Names`] of the extended attributes.
    Xattrs,
    /// Gives the [`Outcome::Conflict`] that taking this file lock would meet, if any.
    TestFileLock(FileLock),
    /// Gives [`Outcome::Committed`] as things stand. Unlike [`WriteOp::Decide`], it settles nothing.
    Committed(OpId),
    /// Waits until no earlier bid for the same name is ahead of this one, and gives [`Outcome::Done`].
    Turn(OpId),
    /// Like `Stat`, without waiting for this transaction, which the caller knows has not committed.
    StatBefore(OpId),
}

/// Operations that may change an inode.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteOp {
    /// Writes bytes, and gives the [`Outcome::Number`] of the offset at which they start.
    Write {
        /// Where, or `None` to append.
        offset: Option<u64>,
        /// What.
        data: Bytes,
        /// See [`SetAttrs::drop_set_id`].
        drop_set_id: bool,
    },
    /// Changes attributes, and gives the new ones.
    SetAttrs(SetAttrs),
    /// Makes room in a file.
    Allocate(Allocate),
    /// Sets or removes an extended attribute.
    SetXattr {
        /// Which.
        name: Name,
        /// Its new value, if any.
        value: Option<Bytes>,
        /// Whether it must exist beforehand, or must not.
        exists: Option<bool>,
    },
    /// Takes a file lock, or gives the [`Outcome::Conflict`] that prevents it.
    TakeFileLock(FileLock),
    /// Frees some of an owner's file locks.
    FreeFileLock {
        /// Whose.
        owner: FileLockOwner,
        /// Where.
        bytes: Range<u64>,
        /// The new [`FileLock::serial`] of the locks that the owner keeps.
        serial: u64,
    },
    /// Frees file locks whose client has fallen silent or has given them up.
    RevokeFileLocks(BTreeSet<FileLockId>),
    /// Checks a transaction's edits here, and keeps them possible.
    Intend(Intent),
    /// Checks and makes a transaction's last edits. This alone decides it. The number is its intents'
    /// [`seen`](crate::metadata::Primary::seen).
    Commit(Commit, Vec<Edit>, u64),
    /// Gives [`Outcome::Committed`], and if the transaction has no commit or vote here, sees that it never will.
    /// The number is its intents' [`seen`](crate::metadata::Primary::seen) for this inode.
    Decide(OpId, u64),
    /// Carries out a transaction's intent if it committed, or else drops it.
    Resolve(OpId, bool),
    /// Drops the commits of transactions that have no intents left.
    Forget(Vec<OpId>),
    /// Gives the [`Outcome::Number`] of a block of inode numbers that nobody else will use.
    Reserve,
    /// Deletes an inode that has no names.
    CollectOrphan {
        /// Whether it had been born when it was found abandoned. If not, and it has been since, somebody may have it open.
        was_born: bool,
    },
    /// Counts one more permit, and gives the [`Outcome::Attrs`] that it is for.
    Permit,
    /// Changes nothing, but needs the lock to itself for a moment.
    Hold,
    /// Throws away old cached replies, and clears the pegs of clients that have none left.
    Prune {
        /// Only cached replies that were last written before the log entry with this `seq` go.
        before: u64,
        /// So many of the newest stay in any case.
        keep: usize,
    },
    /// Changes nothing, but goes through a recovery, which clears away whatever a dead holder left.
    Settle,
}

/// The attributes to change. With none, only the ctime moves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "see `Attrs`")]
pub struct SetAttrs {
    pub mode: Option<u16>,
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    pub size: Option<u64>,
    pub atime: Option<SetTime>,
    pub mtime: Option<SetTime>,
    /// Drop the set-id bits that the caller may not keep, as a write, a truncation or a `chown` does.
    pub drop_set_id: bool,
    /// The size is set through a file that was opened for writing, which settled the right to do so.
    pub is_through_open_file: bool,
    /// This many of the inode's permits are known to have ended. The client fills it in.
    pub permits_ended: u64,
}

impl SetAttrs {
    /// Whether this is a `chmod` or a `chown`.
    pub fn changes_permissions(&self) -> bool {
        self.mode.is_some() || self.uid.is_some() || self.gid.is_some()
    }
}

/// A new time for a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SetTime {
    /// The moment of the change.
    Now,
    /// A given time.
    To(WallTime),
}

/// What `fallocate` asks for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allocate {
    /// The bytes concerned.
    pub bytes: Range<u64>,
    /// Turn them into zeros.
    pub zero: bool,
    /// Do not grow the file to cover them.
    pub keep_size: bool,
}

/// What came of an operation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// It was done.
    Done,
    /// An offset, a count or a block of inode numbers, as the operation says.
    Number(u64),
    /// Part of a file, a symlink's target, or an extended attribute's value.
    Bytes(Bytes),
    /// The inode's attributes.
    Attrs(Attrs),
    /// What a name leads to, if anything.
    DirEntry(Option<DirEntry>),
    /// The next entries of a directory. An empty list means that it has ended.
    DirEntries(Vec<Listed>),
    /// The directory above; `None` if it is being moved.
    Parent(Option<InodeId>),
    /// Names of extended attributes.
    Names(Vec<Name>),
    /// A file lock that is in the way.
    Conflict(FileLock),
    /// Whether a transaction committed, as far as this inode decides that.
    Committed(bool),
    /// Nothing was done, because a name no longer leads where the transaction thought.
    Outdated,
    /// Nothing was done, because the inode's [fence](crate::metadata::Metadata::abort_watermark) has risen to
    /// this.
    BelowAbortWatermark(u64),
    /// Nothing was done, because transactions that the present permissions have let through are under way.
    Busy,
    /// Nothing was done, because this many permits have been given, and some may still stand.
    Permits(u64),
    /// Nothing was done, because this intent has been in the way for too long, or in the way of a vote.
    Blocked(Box<Intent>),
}

/// One line of a listing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    /// Listing from here gives the entries after this one. Always above 2, and below 2^63.
    pub position: u64,
    /// The name.
    pub name: Name,
    /// What it leads to.
    pub entry: DirEntry,
}
