//! An inode's metadata: the small state that every log entry and every grant carries whole.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::item::{DirEntry, NAME_BYTES_MAX, Name};
use crate::{ClientId, InodeId, OpId, WallTime};

/// The most ranges that may be locked on one file. Every log entry carries the whole list.
pub const FILE_LOCKS_MAX: usize = 4096;

/// Everything about an inode but its items and stripes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Metadata {
    /// Whether the inode exists, and its attributes if so.
    pub life: Life,
    /// Cached replies that were last written by the log entry with this `seq`, or earlier, may have been thrown
    /// away.
    pub low_water_mark: u64,
    /// A transaction can no longer commit here if its [`Primary::seen`] is below this.
    pub abort_watermark: u64,
    /// Edits that wait on a commit at another inode.
    pub intents: Vec<Intent>,
    /// Transactions that committed here, and may still have intents elsewhere.
    pub commits: Vec<Commit>,
    /// The locks that programs hold through `flock` and `fcntl`.
    pub file_locks: Vec<FileLock>,
    /// How many permits have ever been given to trust the mode, owner and group.
    pub permits: u64,
}

impl Metadata {
    /// The metadata of an inode that has no log entries. Two inodes exist from the start.
    pub fn initial(inode: InodeId) -> Self {
        let life = match inode {
            InodeId::ROOT => Life::Alive(Attrs::new(Kind::Directory, 0o755, WallTime(0))),
            InodeId::VOLUME => Life::Alive(Attrs::new(Kind::File, 0, WallTime(0))),
            _ => Life::Unborn,
        };
        Self { life, ..Self::default() }
    }

    /// Roughly the memory that it takes, which is more than its encoding does.
    pub fn weight(&self) -> usize {
        let edit = |edit: &Edit| match edit {
            Edit::Birth { target, .. } => 2 * size_of::<Edit>() + target.len(),
            _ => size_of::<Edit>() + NAME_BYTES_MAX,
        };
        let edits: usize = self.intents.iter().flat_map(|intent| &intent.edits).map(edit).sum();
        let transactions = self.intents.len() + self.commits.len();
        size_of::<Self>() + edits + transactions * 256 + self.file_locks.len() * 2 * size_of::<FileLock>()
    }

    /// Whether a client that died now would leave something here for the servers to tidy.
    pub fn needs_gc(&self) -> bool {
        let settled = matches!(&self.life, Life::Alive(attrs) if attrs.links > 0);
        !(settled && self.intents.is_empty() && self.commits.is_empty() && self.file_locks.is_empty())
    }
}

/// An inode passes through these once, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Life {
    /// Not created yet.
    #[default]
    Unborn,
    /// In use. With no links left, it lives until nobody has it open.
    Alive(Attrs),
    /// Deleted. It has no items or stripes.
    Gone,
}

/// What `stat` shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attrs {
    /// The type of file.
    pub kind: Kind,
    /// Permission, set-id and sticky bits.
    pub mode: u16,
    /// The owner.
    pub uid: u32,
    /// The group.
    pub gid: u32,
    /// Names that lead here, counting `.` and `..`.
    pub links: u32,
    /// Bytes in a file or a symlink's target; entries in a directory.
    pub size: u64,
    /// How many stripes hold data. The rest are holes.
    pub stripes: u64,
    /// The device that a device file stands for.
    pub device: u32,
    /// The directory above a directory.
    pub parent: InodeId,
    /// Set at birth and on request, never by a read.
    pub atime: WallTime,
    /// When the contents last changed.
    pub mtime: WallTime,
    /// When anything last changed.
    pub ctime: WallTime,
}

impl Attrs {
    /// An empty file of root's with one name, born at `time`.
    pub fn new(kind: Kind, mode: u16, time: WallTime) -> Self {
        Self {
            kind,
            mode,
            uid: 0,
            gid: 0,
            links: if kind == Kind::Directory { 2 } else { 1 },
            size: 0,
            stripes: 0,
            device: 0,
            parent: InodeId::ROOT,
            atime: time,
            mtime: time,
            ctime: time,
        }
    }
}

/// The types of file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[expect(missing_docs, reason = "these are POSIX's")]
pub enum Kind {
    File,
    Directory,
    Symlink,
    Fifo,
    Socket,
    CharDevice,
    BlockDevice,
}

/// One inode's part in a transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edit {
    /// Points a name elsewhere, provided that it points where the transaction thought.
    Name {
        /// The name in this directory.
        name: Name,
        /// What it must lead to now.
        from: Option<DirEntry>,
        /// What it will lead to.
        to: Option<DirEntry>,
    },
    /// Creates the inode.
    Birth {
        /// Its first attributes.
        attrs: Attrs,
        /// Where it points, if it is a symlink.
        target: Bytes,
    },
    /// Counts one more name.
    Link,
    /// Counts one name fewer. A directory must be empty.
    Unlink,
    /// Gives a directory a new parent.
    Parent(InodeId),
    /// Changes nothing, but requires that the caller owns this inode, as a sticky directory demands.
    RequireOwner,
    /// Tells a sticky directory that whatever loses a name in it has an [`Edit::RequireOwner`].
    OwnerRequired,
    /// Changes nothing, but requires that this directory hands this group down to a new inode, or none.
    RequireInheritedGroup(Option<u32>),
    /// Changes nothing, but keeps new edits of names out of this directory, so that a `chmod` gets its turn.
    PauseNames,
    /// Changes nothing, but holds a place in the queue for this name.
    Bid(Name),
    /// Changes nothing, but counts as outdated while there is a bid for this name.
    HeedBids(Name),
    /// Makes the intent count as this directory's half of the commit.
    Vote {
        /// Which of its client's pegs remembers that, once the intent has been carried out.
        peg: u32,
        /// What hangs there.
        commit: Commit,
    },
}

/// Edits that have been checked and are kept possible, but happen only if their transaction commits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Intent {
    /// The transaction.
    pub tx: OpId,
    /// The inode on which it commits, or the two that vote on it.
    pub primaries: Vec<Primary>,
    /// What is to happen here.
    pub edits: Vec<Edit>,
    /// When it was asked for. A read that finds it committed, but cannot resolve it, shows this as the ctime.
    pub time: WallTime,
}

/// An inode on which a transaction commits or votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Primary {
    /// The inode.
    pub inode: InodeId,
    /// The `seq` of one of its log entries that was committed before the transaction began, or 0. This is the
    /// transaction's age there: raising the inode's [fence](Metadata::abort_watermark) above it aborts the
    /// transaction.
    pub seen: u64,
}

impl Intent {
    /// Whether it is one of the two that together commit their transaction.
    pub fn is_vote(&self) -> bool {
        self.edits.iter().any(|edit| matches!(edit, Edit::Vote { .. }))
    }
}

/// The proof that a transaction committed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// The transaction.
    pub tx: OpId,
    /// The inodes on which it laid intents.
    pub others: Vec<InodeId>,
}

/// An advisory lock, held by a program.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileLock {
    /// Who holds it.
    pub owner: FileLockOwner,
    /// The bytes that it covers. A `flock` covers `0..u64::MAX`.
    pub bytes: Range<u64>,
    /// Whether it keeps readers' locks out too.
    pub exclusive: bool,
    /// The holder's process id on its own machine.
    pub pid: u32,
    /// Numbers its owner's latest lock or unlock on this file. The client fills it in.
    pub serial: u64,
}

impl FileLock {
    /// The name by which it can be revoked.
    pub fn id(&self) -> FileLockId {
        FileLockId { client: self.owner.client, serial: self.serial }
    }
}

/// Names all the locks of one owner on one file, as they stand until that owner next locks or unlocks. So an
/// order to revoke them that arrives late cannot free a lock that has been taken since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[expect(missing_docs, reason = "see `FileLock`")]
pub struct FileLockId {
    pub client: ClientId,
    pub serial: u64,
}

/// Locks with the same owner replace each other. Others may conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileLockOwner {
    /// The machine.
    pub client: ClientId,
    /// The process or open file there. The client replaces a program's token by one that it never uses again.
    pub token: u64,
    /// `flock` and `fcntl` locks do not see each other.
    pub flock: bool,
}
