//! The system calls that the test makes, and the record that it keeps of each.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Nanoseconds on `CLOCK_MONOTONIC`, which all processes of a machine share.
pub(crate) type Time = u64;
pub(crate) const MILLISECOND: Time = 1_000_000;

/// Every directory uses only these names.
pub(crate) const NAMES: [&str; 3] = ["a", "b", "c"];
/// An index into `NAMES`.
pub(crate) type Name = u8;

/// Overwrites, truncation and range locks keep to this many bytes at the start of a file.
pub(crate) const HEAD: usize = 4;
/// Every append adds this byte. Appends therefore commute, and the search need not try their orders.
pub(crate) const APPENDED: u8 = b'+';

/// The offset from which bytes are copied. Stores keep below it, since a copy could see one that is not yet committed.
pub(crate) const COPIED: u8 = 2;

/// A place in a caller's table of descriptors.
pub(crate) type Slot = usize;
pub(crate) const SLOTS: [&str; 4] = ["top", "dir", "fd1", "fd2"];
/// Always holds the top directory of the trial.
pub(crate) const TOP: Slot = 0;
pub(crate) const DIR: Slot = 1;
pub(crate) const FILES: Range<Slot> = 2..4;

/// Names to walk from a descriptor. With no names, the call acts on the descriptor, as `fchmod` does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Path {
    pub(crate) from: Slot,
    pub(crate) names: Vec<Name>,
}

impl Path {
    pub(crate) fn of(slot: Slot) -> Self {
        Self { from: slot, names: Vec::new() }
    }

    pub(crate) fn relative(&self) -> String {
        self.names.iter().map(|&name| NAMES[usize::from(name)]).collect::<Vec<_>>().join("/")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Access {
    Read,
    Write,
    ReadWrite,
}

impl Access {
    /// The permission bits that it needs.
    pub(crate) fn bits(self) -> u32 {
        match self {
            Self::Read => 4,
            Self::Write => 2,
            Self::ReadWrite => 6,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Opening {
    Existing,
    /// `O_TRUNC`.
    Truncate,
    /// `O_CREAT | O_NOFOLLOW`, with this mode.
    Create(u32),
    /// `O_CREAT | O_EXCL`, with this mode.
    Exclusive(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Renaming {
    Replace,
    NoReplace,
    Exchange,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum LockApi {
    Flock,
    Fcntl,
    Ofd,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum LockMode {
    Shared,
    Exclusive,
    Unlock,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct LockRequest {
    pub(crate) api: LockApi,
    pub(crate) mode: LockMode,
    /// A range that ends at `HEAD` has no end, as with an `l_len` of 0. `flock` ignores the range.
    pub(crate) bytes: Range<u8>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Call {
    Open(Path, Access, Opening, Slot),
    Close(Slot),
    Mkdir(Path, u32),
    /// Makes a symbolic link to a name in the link's own directory.
    Symlink(Path, Name),
    Link(Path, Path),
    Unlink(Path),
    Rmdir(Path),
    Rename(Path, Path, Renaming),
    Stat(Path),
    Lstat(Path),
    Readlink(Path),
    Readdir(Slot),
    Access(Path, Access),
    Chmod(Path, u32),
    Chown(Path, u32),
    Chgrp(Path, u32),
    Truncate(Slot, u8),
    /// Writes one byte at an offset: `Pwrite(slot, offset, byte)`.
    Pwrite(Slot, u8, u8),
    Append(Slot),
    /// Like `Pwrite`, through a new shared mapping, with an `fstat` before and an `msync` after. It ends with no byte if
    /// the file is too short.
    Store(Slot, u8, u8),
    /// Copies the byte at `COPIED` to an offset of the same file, after an `fstat`. It ends with no byte if the file is
    /// too short.
    CopyRange(Slot, u8),
    /// Reads the whole file.
    Pread(Slot),
    /// Reads one byte at an offset.
    PreadByte(Slot, u8),
    /// Reads the whole file through the page cache. That is close-to-open, so the record starts with the `open`.
    Sendfile(Slot),
    /// Sets a file's only extended attribute to one byte, or removes the attribute.
    SetXattr(Slot, Option<u8>),
    GetXattr(Slot),
    /// Takes or frees a lock without waiting.
    Lock(Slot, LockRequest),
    /// Takes a lock, waiting until a timer's signal interrupts the wait.
    LockWait(Slot, LockRequest),
    GetLock(Slot, LockRequest),
    /// Waits up to 10 s for a file to have no lock. It is made only after every caller has closed its files.
    AwaitUnlocked(Slot),
    /// Starts a child that only holds copies of the caller's descriptors.
    Fork,
    /// Ends that child.
    Reap,
    /// Not a system call: the mount has been paused for so long that others may have stopped waiting for it.
    FallBehind,
    /// Not a system call: the mount has been paused for so long that its leases may have ended.
    LoseLeases,
    /// Not a system call: the mount has been paused for so long that its file locks may have been freed.
    LoseLocks,
    /// Not a system call: another trial has yet to let go of a lock that this mount may have lost.
    CutOff,
}

impl Call {
    /// Whether it changes a file's bytes through a descriptor.
    pub(crate) fn writes(&self) -> bool {
        use Call::*;
        matches!(self, Pwrite(..) | Append(_) | Truncate(..) | Store(..) | CopyRange(..))
    }

    /// The slots of the descriptors that the call uses.
    pub(crate) fn slots(&self) -> Vec<Slot> {
        use Call::*;
        match self {
            Link(from, to) | Rename(from, to, _) => vec![from.from, to.from],
            Open(path, ..) | Mkdir(path, _) | Symlink(path, _) | Unlink(path) | Rmdir(path) => {
                vec![path.from]
            }
            Stat(path) | Lstat(path) | Readlink(path) | Access(path, _) => vec![path.from],
            Chmod(path, _) | Chown(path, _) | Chgrp(path, _) => vec![path.from],
            Close(slot) | Readdir(slot) | Pwrite(slot, ..) | Append(slot) | Pread(slot) => vec![*slot],
            Sendfile(slot) | Lock(slot, _) | LockWait(slot, _) | GetLock(slot, _) => vec![*slot],
            Truncate(slot, _) | AwaitUnlocked(slot) | PreadByte(slot, _) => vec![*slot],
            SetXattr(slot, _) | GetXattr(slot) | Store(slot, ..) | CopyRange(slot, _) => vec![*slot],
            Fork | Reap | FallBehind | LoseLeases | LoseLocks | CutOff => Vec::new(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Kind {
    File,
    Directory,
    Symlink,
}

/// A file's bytes. All beyond the head are `APPENDED`, and the head is zero beyond the size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Contents {
    pub(crate) size: u64,
    pub(crate) head: [u8; HEAD],
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Attributes {
    pub(crate) number: u64,
    pub(crate) kind: Kind,
    pub(crate) mode: u32,
    pub(crate) uid: u32,
    pub(crate) gid: u32,
    pub(crate) links: u32,
    pub(crate) size: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Outcome {
    Done,
    Failed(i32),
    /// The inode's number.
    Opened(u64),
    Attributes(Attributes),
    /// Whether each of `NAMES` was listed.
    Listing([bool; NAMES.len()]),
    Contents(Contents),
    /// A byte of a file or an extended attribute, or `None` beyond the end of a file.
    Byte(Option<u8>),
    /// What a symbolic link leads to.
    Target(Name),
    /// What `F_GETLK` found, if anything.
    Conflict(Option<(LockMode, Range<u8>)>),
    /// An answer that no state could explain, such as a name listed twice.
    Nonsense(String),
}

/// An open file description.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Description {
    /// Unique within its process.
    pub(crate) serial: u32,
    /// The inode's number.
    pub(crate) number: u64,
}

/// A user, and the groups that it is in. The first is the group of the files that it makes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct User {
    pub(crate) uid: u32,
    pub(crate) groups: [u32; 2],
}

/// A process that makes calls.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Caller {
    pub(crate) process: u8,
    pub(crate) mount: u8,
    pub(crate) user: User,
}

/// What asynchronous callers do through `io_uring`.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
pub(crate) enum Rings {
    Unused,
    Write,
    WriteAndRead,
}

impl Caller {
    /// Whether it reads and writes through `io_submit` or a ring.
    pub(crate) fn is_asynchronous(self) -> bool {
        self.process % 3 == 2
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Record {
    pub(crate) caller: Caller,
    pub(crate) call: Call,
    /// What was in each of `Call::slots`.
    pub(crate) used: Vec<Description>,
    /// The descriptions whose last descriptor this call closed.
    pub(crate) released: Vec<Description>,
    pub(crate) outcome: Outcome,
    pub(crate) start: Time,
    pub(crate) end: Time,
}

impl Record {
    /// The inode numbers that the call used or was told.
    pub(crate) fn numbers(&self) -> impl Iterator<Item = u64> {
        let told = match self.outcome {
            Outcome::Opened(number) | Outcome::Attributes(Attributes { number, .. }) => Some(number),
            _ => None,
        };
        self.used.iter().chain(&self.released).map(|description| description.number).chain(told)
    }

    /// Whether the call cannot have changed anything, so that a legal history stays legal without it.
    pub(crate) fn is_look(&self) -> bool {
        use Call::*;
        match (&self.call, &self.outcome) {
            (Stat(_) | Lstat(_) | Readdir(_) | Access(..) | Pread(_) | Sendfile(_) | GetLock(..), _) => true,
            (Open(_, _, Opening::Existing, _) | Readlink(_) | PreadByte(..) | GetXattr(_), _) => true,
            (Lock(_, request) | LockWait(_, request), _) if request.api == LockApi::Flock => false,
            (_, outcome) => matches!(outcome, Outcome::Failed(errno) if *errno != libc::EIO),
        }
    }

    fn path(&self, index: usize, path: &Path) -> String {
        match (path.from, path.names.is_empty()) {
            (TOP, false) => path.relative(),
            (_, false) => format!("{}/{}", self.slot(index, path.from), path.relative()),
            (_, true) => self.slot(index, path.from),
        }
    }

    fn slot(&self, index: usize, slot: Slot) -> String {
        format!("{}<#{}>", SLOTS[slot], self.used[index].number)
    }
}

impl fmt::Display for Record {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        use Call::*;
        let Caller { process, mount, user } = self.caller;
        let [start, end] = [self.start, self.end].map(|time| time as f64 / MILLISECOND as f64);
        let (path, slot) = (|path| self.path(0, path), |slot: &Slot| self.slot(0, *slot));
        let arguments = match &self.call {
            Open(at, access, Opening::Create(mode), to) => {
                format!("{}, {access:?}, Create {mode:o} as {}", path(at), SLOTS[*to])
            }
            Open(at, access, Opening::Exclusive(mode), to) => {
                format!("{}, {access:?}, Exclusive {mode:o} as {}", path(at), SLOTS[*to])
            }
            Open(at, access, opening, to) => {
                format!("{}, {access:?}, {opening:?} as {}", path(at), SLOTS[*to])
            }
            Mkdir(at, mode) | Chmod(at, mode) => format!("{}, {mode:o}", path(at)),
            Symlink(at, target) => format!("{} -> {}", path(at), NAMES[usize::from(*target)]),
            Link(from, to) => format!("{}, {}", path(from), self.path(1, to)),
            Rename(from, to, how) => format!("{}, {}, {how:?}", path(from), self.path(1, to)),
            Unlink(at) | Rmdir(at) | Stat(at) | Lstat(at) | Readlink(at) => path(at),
            Access(at, access) => format!("{}, {access:?}", path(at)),
            Chown(at, id) | Chgrp(at, id) => format!("{}, {id}", path(at)),
            Truncate(at, count) | PreadByte(at, count) | CopyRange(at, count) => {
                format!("{}, {count}", slot(at))
            }
            SetXattr(at, value) => format!("{}, {:?}", slot(at), value.map(char::from)),
            GetXattr(at) => slot(at),
            Pwrite(at, offset, byte) | Store(at, offset, byte) => {
                format!("{}, '{}' at {offset}", slot(at), char::from(*byte))
            }
            Close(at) | Readdir(at) | Append(at) | Pread(at) | Sendfile(at) | AwaitUnlocked(at) => slot(at),
            Lock(at, request) | LockWait(at, request) if request.api == LockApi::Flock => {
                format!("{}, Flock {:?}", slot(at), request.mode)
            }
            Lock(at, request) | LockWait(at, request) | GetLock(at, request) => {
                format!("{}, {:?} {:?} {:?}", slot(at), request.api, request.mode, request.bytes)
            }
            Fork | Reap | FallBehind | LoseLeases | LoseLocks | CutOff => String::new(),
        };
        let name: String = format!("{:?}", self.call).chars().take_while(char::is_ascii_alphabetic).collect();
        write!(f, "{start:9.3} to {end:9.3} ms  mount {mount} process {process:<2} uid {:<4}  ", user.uid)?;
        let is_transfer = matches!(self.call, Pwrite(..) | Append(_) | Pread(_) | PreadByte(..));
        let manner = if is_transfer && self.caller.is_asynchronous() { "asynchronous " } else { "" };
        write!(f, "{manner}{name}({arguments}) = {}", self.outcome)
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Done => write!(f, "0"),
            Self::Failed(errno) => write!(f, "{:?}", nix::errno::Errno::from_raw(*errno)),
            Self::Opened(number) => write!(f, "#{number}"),
            Self::Attributes(Attributes { number, kind, mode, uid, gid, links, size }) => {
                write!(f, "#{number} {kind:?} {mode:o} {uid}:{gid}, {links} links, {size} bytes")
            }
            Self::Listing(listed) => {
                f.debug_list().entries(NAMES.iter().zip(listed).filter(|it| *it.1).map(|it| it.0)).finish()
            }
            Self::Contents(contents) => write!(f, "{contents}"),
            Self::Byte(byte) => write!(f, "{:?}", byte.map(char::from)),
            Self::Target(name) => write!(f, "{}", NAMES[usize::from(*name)]),
            Self::Conflict(conflict) => write!(f, "{conflict:?}"),
            Self::Nonsense(what) => write!(f, "{what}"),
        }
    }
}

impl fmt::Display for Contents {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} bytes \"{}\"", self.size, self.head[..HEAD.min(self.size as usize)].escape_ascii())
    }
}
