//! An inode's state: all that the file system keeps for it besides items and data.
//!
//! Every log entry and every grant carries the state whole, as the opaque part of the object's [`Metadata`].

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::Deserialize;
use sixfold_protocol::id::ProjectId;
use sixfold_protocol::metadata::{self, AdvisoryLockId, Metadata, Tag};
use sixfold_protocol::wire::{self, Malformed};
use sixfold_protocol::{BootId, ClientId, InodeId, Instant, OpId, STRIPE, ServerId, Ticket, WallTime};

use crate::access_list::Lists;
pub use crate::numbers::{Count, Numbering};
use crate::ops::{DecodedLocks, Edit, Lulls, PageHolder, Scribe, TurnId};
use crate::pointer::PackedSum;

/// The most ranges that may be locked or waited for on one file. Each lock and unlock looks at them all.
pub const FILE_LOCKS_MAX: usize = 4096;

/// One inode's state. This is the log's [state machine](sixfold_log::StateMachine).
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct InodeState {
    /// Whether the inode exists, and its attributes if so.
    pub life: Life,
    /// A transaction can no longer commit here if its [`Decider::seen`] is below this.
    pub abort_watermark: u64,
    /// Edits that wait for their transactions to be decided, in the order in which they were laid.
    pub intents: Vec<Intent>,
    /// Records that have been cleared out of vote slots, and whose transactions may still have intents elsewhere.
    pub tx_records: Vec<TxRecord>,
    /// How many of the inode's items are [`LockRecord`]s.
    pub file_locks: u32,
    /// How many of those have [lapsed](LockRecord::lapsed_at), if any have.
    pub lapsed_locks: Option<u32>,
    /// How many exclusive file locks have been granted.
    pub exclusive_grants: u64,
    /// Who has the exclusive page lease, which is among those records.
    pub page_holder: Option<PageHolder>,
    /// Who has last extended the file, unless another client has changed its contents since.
    pub extender: Option<Extender>,
    /// Whose [early writes](Attrs::writes_behind) may land.
    pub scribe: Scribe,
    /// What the file may write again although its project is over its quota.
    pub refill: Option<Box<Refill>>,
    /// Only a set's counter of inode numbers has this.
    pub numbering: Option<Box<Numbering>>,
    /// Sums up the items that list the inode's names.
    pub pointers: PackedSum,
    /// Its access lists.
    pub lists: Lists,
    /// The `seq` after which this leader last changed the mode, owner, group or lists. It is not stored.
    #[serde(skip)]
    pub permissions_changed_after: Option<u64>,
    /// The lulls that this leader has granted. They are not stored.
    #[serde(skip)]
    pub lulls: Option<Box<Lulls>>,
    /// The [`LockRecord`]s, if this leader has decoded them. It is not stored.
    #[serde(skip)]
    pub decoded_locks: DecodedLocks,
    /// When this leader first saw each intent while an operation was held up. It is not stored.
    #[serde(skip)]
    pub intents_seen_at: BTreeMap<OpId, Instant>,
    /// The intents for which an operation is waiting that cannot pause the inode, and that others like them would starve. It is not stored.
    #[serde(skip)]
    pub awaited: Vec<OpId>,
}

impl InodeState {
    /// The state in the metadata of the inode `id`.
    pub fn decode(id: InodeId, metadata: &Metadata) -> Result<Self, Malformed> {
        if !metadata.state.is_empty() {
            return wire::decode(&metadata.state);
        }
        // The top directory and the counters of inode numbers are alive before any log entry has given them a state.
        let life = match metadata.life {
            metadata::Life::Unborn => Life::Unborn,
            metadata::Life::Alive if id.is_directory() => {
                Life::Alive(Attrs::new(Kind::Directory, 0o755, WallTime(0)))
            }
            metadata::Life::Alive => Life::Alive(Attrs::new(Kind::File, 0, WallTime(0))),
            metadata::Life::Gone => Life::Gone,
        };
        Ok(Self { life, ..Self::default() })
    }

    /// The metadata that holds this state, with a low-water mark of 0.
    pub fn encode(&self) -> Metadata {
        self.describe(wire::encode(self).into())
    }

    /// Adds to the encoded `state` the fields that tell replicas what they must know of it.
    pub(crate) fn describe(&self, state: Bytes) -> Metadata {
        let (life, length, stripes, links) = match self.life {
            Life::Unborn => (metadata::Life::Unborn, 0, 0, 0),
            Life::Alive(attrs) => (metadata::Life::Alive, attrs.size, attrs.stripes, attrs.links),
            Life::Gone => (metadata::Life::Gone, 0, 0, 0),
        };
        let is_locked = self.is_locked();
        let is_settled = links > 0 && self.intents.is_empty() && self.tx_records.is_empty() && !is_locked;
        let is_dying = links == 1 && self.edits().any(|edit| matches!(edit, Edit::Unlink(_)));
        // A removal frees a quota at once, unless a program goes on writing to the file.
        let is_charged = |it: &Attrs| if links == 0 { it.mtime == it.ctime } else { !is_dying };
        let project = self.attrs().filter(is_charged).map_or(ProjectId(0), |attrs| attrs.project);
        let tag = Tag { project, ..Tag::default() };
        Metadata { life, length, stripes, is_settled, is_dying, is_locked, state, tag, ..Metadata::default() }
    }

    /// Whether a file lock is held or waited for by a client that has not fallen silent.
    pub fn is_locked(&self) -> bool {
        self.file_locks > self.lapsed_locks.unwrap_or(0)
    }

    /// Whether a client has the [write lease](crate::behind).
    pub(crate) fn may_lack_writes(&self) -> bool {
        let is_held = self.page_holder.is_some_and(|holder| holder.holds_writes);
        sixfold_protocol::unless_planted!(is_held, "behind-stat-past-the-lease", false)
    }

    /// The attributes, if the inode is alive.
    pub fn attrs(&self) -> Option<Attrs> {
        if let Life::Alive(attrs) = self.life { Some(attrs) } else { None }
    }

    /// How many entries should lead to the inode `id`.
    pub fn names(&self, id: InodeId) -> u32 {
        match self.attrs().filter(|_| id != InodeId::ROOT && !id.is_counter()) {
            Some(attrs) if attrs.kind == Kind::Directory => attrs.links.min(1),
            Some(attrs) => attrs.links,
            None => 0,
        }
    }

    /// How many of those have no pointer, because they were made before disk format 10.
    pub fn unlisted_names(&self, id: InodeId) -> u32 {
        self.names(id).saturating_sub(self.pointers.count)
    }

    /// Gives since when a transaction's intent has been known to stand. An operation is thus only as patient as the intent
    /// is young, and does not wait afresh for each of several that were abandoned together.
    pub(crate) fn note_in_the_way(&mut self, tx: OpId, now: Instant) -> Instant {
        if let Some(since) = self.intents_seen_at.get(&tx) {
            return *since;
        }
        let seen_at = |it: &Intent| (it.tx, self.intents_seen_at.get(&it.tx).copied().unwrap_or(now));
        self.intents_seen_at = self.intents.iter().map(seen_at).collect();
        now
    }

    /// Dates the `count` oldest intents to a later change, so that they do not take the times back when they are
    /// carried out.
    pub(crate) fn postdate_intents(&mut self, count: usize, time: WallTime, moves_mtime: bool) {
        for intent in self.intents.iter_mut().take(count) {
            let keeps_mtime = !moves_mtime && intent.edits.iter().any(Edit::changes_name);
            intent.mtime = if keeps_mtime { intent.mtime.or(Some(intent.time)) } else { None };
            intent.time = time;
        }
    }

    /// Keeps new edits of one `kind` back until those that are under way have been resolved.
    pub(crate) fn keep_back(&mut self, kind: fn(&Edit) -> bool) {
        let awaited = self.intents.iter().filter(|intent| intent.edits.iter().any(kind));
        self.awaited = awaited.map(|intent| intent.tx).collect();
    }

    /// Whether edits are being kept back. In a directory they are the changes of its link count, and in a file its moves.
    pub(crate) fn is_keeping_back(&self) -> bool {
        self.awaited.iter().any(|tx| self.intents.iter().any(|intent| intent.tx == *tx))
    }

    /// Whether new edits of names are being kept out.
    pub(crate) fn is_paused(&self) -> bool {
        self.edits().any(|edit| matches!(edit, Edit::PauseNames(_)))
    }

    /// The edits of all the intents.
    pub(crate) fn edits(&self) -> impl Iterator<Item = &Edit> {
        self.intents.iter().flat_map(|intent| &intent.edits)
    }
}

/// A client whose kernel may have yet to take the size that its own calls have given a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Extender {
    /// The client.
    pub client: ClientId,
}

/// Data that a file has given up while its project was over its quota. Until the project is below that, nobody else can have
/// taken the room, so the file may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Refill {
    /// How many stripes the file had.
    pub stripes: u64,
    /// When it gave them up.
    pub since: WallTime,
}

/// An inode passes through these once, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
pub enum Life {
    /// Not created yet.
    #[default]
    Unborn,
    /// In use. With no links left, it lives until nobody has it open.
    Alive(Attrs),
    /// Deleted. It has no items or stripes.
    Gone,
}

/// How much of an inode can no longer change. It only ever rises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub enum Seal {
    /// Anything can.
    #[default]
    None,
    /// Only its own names can, and with them its link count and ctime.
    Top,
    /// Nothing can, since its only name is in a sealed directory.
    Fixed,
    /// It was the top of a tree that is now being removed. No program enters it.
    Ending,
}

/// What `stat` shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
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
    /// Drawn at birth, to tell the inode from a lost one that had its id. It is 0 if the inode was made before
    /// disk format 10.
    pub generation: u32,
    /// The tree whose [quota](crate::quotas) it counts against. It comes from the directory, at birth.
    pub project: ProjectId,
    /// The file has lost its last execute bit, and so may be running without one.
    pub was_executable: bool,
    /// Counts the changes of the contents while the file [may be running](Self::may_be_running).
    pub revision: u32,
    /// A mount has the exclusive page lease, so these attributes may lack its stores. Only a `stat` says so, and it is never stored.
    pub is_leased: bool,
    /// How far the truncations have got that other mounts had to prepare for.
    pub turn: TurnId,
    /// Whether it can still be changed.
    pub seal: Seal,
    /// Writes may be answered before they are saved. What is made in a directory inherits this.
    pub writes_behind: bool,
    /// A seal is [being prepared](crate::ops::PrepareSeal), and may yet be refused.
    pub is_being_sealed: bool,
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
            generation: 0,
            project: ProjectId(0),
            was_executable: false,
            revision: 0,
            is_leased: false,
            turn: TurnId(0),
            seal: Seal::None,
            writes_behind: false,
            is_being_sealed: false,
        }
    }

    /// Whether it has a seal, or is about to get one.
    pub fn is_closed(&self) -> bool {
        self.seal != Seal::None || self.is_being_sealed
    }

    /// Whether any machine can have run the file as a program.
    pub fn may_be_running(&self) -> bool {
        self.kind == Kind::File && (self.mode & 0o111 != 0 || self.was_executable)
    }

    /// The attributes as programs see them. A directory's count of entries lags behind its unresolved intents, so
    /// a directory shows a fixed size.
    pub(crate) fn shown(self) -> Self {
        if self.kind == Kind::Directory { Self { size: STRIPE as u64, ..self } } else { self }
    }
}

/// The types of file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Deserialize)]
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

/// Edits that have been checked and are kept possible, but happen only if their transaction commits.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Intent {
    /// The transaction.
    pub tx: OpId,
    /// The number of the vote slot in which its deciders keep their records.
    pub slot: u32,
    /// Says which of two transactions may wait for the other.
    pub rank: u64,
    /// The transaction has committed once each of these has voted. With none, it never commits.
    pub deciders: Vec<Decider>,
    /// What is to happen here.
    pub edits: Vec<Edit>,
    /// When the inode voted, or has changed since. The ctime moves to this if the transaction commits.
    pub time: WallTime,
    /// Where a directory's mtime moves, if not to `time`, because what has changed since is none of its names.
    pub mtime: Option<WallTime>,
    /// How much longer than usual its client asks to be waited for, because its earlier attempts were too slow.
    pub patience_ms: u16,
    /// What its set's ticket clock showed when the inode voted. Nobody waits for one that is long overdue.
    pub laid_at: Option<Ticket>,
    /// The run of the server whose home makes the attempt, if no mount does. Nobody waits for one that is lost.
    pub host: Option<(ServerId, BootId)>,
}

impl Intent {
    /// Whether a `stat` of `inode` shows this intent only once it is resolved (rule 14). Every path through a
    /// directory needs its `stat`, which therefore must not need another set.
    pub(crate) fn shows_once_resolved(&self, inode: InodeId) -> bool {
        self.only_moves_times_or_subdirectories()
            && self.deciders.iter().any(|it| it.inode.set() != inode.set())
    }

    /// Whether its driver is a home on another set than `inode`.
    pub(crate) fn has_far_host(&self, inode: InodeId) -> bool {
        self.host.is_some_and(|(server, _)| server.set() != inode.set())
    }

    pub(crate) fn only_moves_times_or_subdirectories(&self) -> bool {
        self.edits.iter().all(|edit| matches!(edit, Edit::SetName(_) | Edit::Move(_) | Edit::Touch(_)))
    }
}

/// One of the inodes that a transaction asks last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Decider {
    /// The inode.
    pub inode: InodeId,
    /// What it is to the transaction.
    pub role: Role,
    /// The `seq` of one of that inode's log entries that was committed before the attempt began, or 0. Raising the inode's
    /// [abort watermark](InodeState::abort_watermark) above this aborts the attempt.
    pub seen: u64,
}

/// What a decider is to its transaction, and so how it shows that it has voted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum Role {
    /// Its names change. It keeps a record.
    Directory,
    /// It is being created. Once it is alive, it has voted.
    NewInode,
    /// It loses a name. Once it has no link, it has voted, and until then it keeps a record.
    Victim,
}

/// The proof that a transaction committed, which is kept until all its intents are resolved.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct TxRecord {
    /// The transaction.
    pub tx: OpId,
    /// The other inodes on which it laid intents.
    pub others: Vec<InodeId>,
}

/// An advisory lock, held by a program.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct FileLock {
    /// Who holds it.
    pub owner: FileLockOwner,
    /// The bytes that it covers. A `flock` covers `0..u64::MAX`.
    pub bytes: Range<u64>,
    /// Whether it keeps readers' locks out too.
    pub exclusive: bool,
    /// The holder's process id on its own machine.
    pub pid: u32,
    /// Numbers one of its owner's latest locks or unlocks on this file. The client fills it in.
    pub serial: u64,
}

impl FileLock {
    /// The name by which the lock can be revoked.
    pub fn id(&self) -> AdvisoryLockId {
        AdvisoryLockId { client: self.owner.client, serial: self.serial }
    }
}

/// An item with the locks that one owner holds on a file, or with one lock that it waits for.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct LockRecord {
    /// The fencing token: the serial that the record first had. It lasts until the owner has unlocked its last byte.
    pub token: u64,
    /// While the owner waits, its place in the file's queue. Lower places are served first.
    pub place: Option<u64>,
    /// There is at least one, and all have the same owner and serial.
    pub locks: Vec<FileLock>,
    /// When the servers found that its client had fallen silent, or had given the serial up. Locks that have
    /// **lapsed** keep no other client out, but stay their owner's until one asks for them.
    pub lapsed_at: Option<WallTime>,
    /// A file on which the owner has been waiting for a lock. Only that file's queue says whether it still is.
    pub waits_at: Option<InodeId>,
}

/// What has come of a request that waits for a lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum Standing {
    /// The lock is the owner's.
    Granted,
    /// No lock is in the way, but the owner must still take this one by a write, which waits for any transaction on the
    /// file's names.
    Reserved,
    /// A lock that is held is in the way.
    Blocked,
    /// The same, but all such locks are [readers'](AdvisoryLockId::is_readers).
    BlockedByReaders,
    /// Only other waiters are in the way, of which this is the first.
    Behind(AdvisoryLockId),
    /// The request has been withdrawn or revoked.
    Absent,
}

/// Locks with the same owner replace each other. Others may conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Deserialize)]
pub struct FileLockOwner {
    /// The machine.
    pub client: ClientId,
    /// The process or open file there.
    pub token: u64,
    /// `flock` and `fcntl` locks do not see each other.
    pub flock: bool,
}
