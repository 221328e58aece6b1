//! Chooses calls: on a few shared files, and on a few names in a small tree, so that they collide.

mod contention;

use std::ops::Range;

use fastrand::Rng;
use sixfold_fs::Rename;
use sixfold_fs::inode::Kind;
use sixfold_protocol::{IO_BYTES_MAX, STRIPE};

pub(crate) use self::contention::Contention;
use crate::call::{Call, Ending, Handle, Observed, Output, Place, Tag, User};
use crate::dice::Dice;
use crate::file_lock::LockCall;
use crate::ink::Ink;

const STRIPE_BYTES: u64 = STRIPE as u64;
/// Most calls fall in a file's first few stripes.
const HOT_BYTES: u64 = 4 * STRIPE_BYTES;
/// A bulk write is too large for a server's log.
const BULK_BYTES: Range<u64> = 65 * STRIPE_BYTES..80 * STRIPE_BYTES;
/// More would cost time and find little.
const BULK_WRITES_MAX: u32 = 6;
/// The name of the first shared file, and of its directory.
pub(crate) const FIRST_SHARED_LETTER: u8 = b'p';
/// Every byte of any file.
pub(crate) const WHOLE_FILE: Range<u64> = 0..IO_BYTES_MAX as u64;

/// A kind of call.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Move {
    Overwrite,
    ReadAll,
    OverwriteStripes,
    OverwriteBulk,
    Append,
    Truncate,
    Punch,
    ReadPart,
    Stat,
    Permissions,
    SetGroup,
    /// Opens a directory to some users, or closes it.
    SetMode,
    /// A call on names by a user who may own one of the inodes, and may be in their group.
    AsUser,
    /// A retry may then find no cached reply and fail, so only storms have it.
    Prune,
    FileLock,
    WaitForFileLock,
    SetXattr,
    Create,
    Lookup,
    Mkdir,
    Link,
    Unlink,
    Rmdir,
    Rename(Rename),
    /// Puts one of the first directories inside another, so that two moves often cross.
    Nest,
    List,
    /// Any call on a file that may lose its names at any time.
    Use,
    /// Fills a directory, lists it and empties it again, in one task's next calls.
    Clear,
    Contend(Contention),
}

impl Move {
    pub(crate) const ON_FILES: &[Self] = &[
        Self::Overwrite,
        Self::ReadAll,
        Self::OverwriteStripes,
        Self::OverwriteBulk,
        Self::Append,
        Self::Append,
        Self::Truncate,
        Self::Punch,
        Self::ReadPart,
        Self::Stat,
    ];
    pub(crate) const ON_NAMES: &[Self] = &[
        Self::Create,
        Self::Lookup,
        Self::Mkdir,
        Self::Link,
        Self::Unlink,
        Self::Rmdir,
        Self::Rename(Rename::Replace),
        Self::Rename(Rename::Replace),
        Self::Rename(Rename::NoReplace),
        Self::Rename(Rename::Exchange),
        Self::List,
        Self::Use,
    ];
    pub(crate) const CLEARING: &[Self] = &[Self::Clear, Self::Use, Self::Use];
}

pub(crate) struct Workload {
    rng: Rng,
    moves: Vec<Move>,
    /// The files that all clients write. Their names never change, so each has a history of its own.
    pub(crate) shared: Vec<Handle>,
    /// Every other inode that a call has come across, oldest first, deleted or not.
    pub(crate) known: Vec<Handle>,
    /// Those of them that have not been seen deleted.
    likely: Vec<Handle>,
    last_tag: Tag,
    last_ink: Ink,
    bulk_writes: u32,
}

impl Workload {
    pub(crate) fn new(rng: Rng, moves: Vec<Move>) -> Self {
        let (known, likely) = (vec![Handle::ROOT], vec![Handle::ROOT]);
        Self {
            rng,
            moves,
            shared: vec![],
            known,
            likely,
            last_tag: 0,
            last_ink: Ink::default(),
            bulk_writes: 0,
        }
    }

    /// The next call of a task, which may have a file open, and calls lined up with the next one last.
    pub(crate) fn next(&mut self, open: Option<Handle>, lined_up: &mut Vec<Call>, reads_only: bool) -> Call {
        loop {
            let call = lined_up.pop().unwrap_or_else(|| self.any_call(open, lined_up));
            if call.is_read() || !reads_only {
                return call;
            }
        }
    }

    fn any_call(&mut self, open: Option<Handle>, lined_up: &mut Vec<Call>) -> Call {
        let file = self.rng.pick(&self.shared);
        match self.rng.pick(&self.moves) {
            _ if let Some(open) = open.filter(|_| self.rng.one_in(3)) => self.any_use(open),
            Move::OverwriteBulk if self.bulk_writes < BULK_WRITES_MAX => {
                self.bulk_writes += 1;
                Call::Write(file, self.offset(), self.ink(BULK_BYTES))
            }
            Move::Overwrite | Move::OverwriteBulk => Call::Write(file, self.offset(), self.ink(1..10_000)),
            Move::OverwriteStripes => {
                let length = self.rng.u64(1..4) * STRIPE_BYTES;
                Call::Write(file, self.rng.u64(..4) * STRIPE_BYTES, self.ink(length..length + 1))
            }
            Move::Append => self.append(file),
            Move::Truncate => Call::Truncate(file, self.offset()),
            Move::Punch => Call::Punch(file, self.bytes()),
            Move::ReadAll => Call::Read(file, WHOLE_FILE),
            Move::ReadPart => Call::Read(file, self.bytes()),
            Move::Stat => Call::Stat(file),
            Move::Permissions => Call::Permissions(Handle::ROOT),
            Move::SetGroup => Call::SetGroup(Handle::ROOT, self.tag()),
            Move::SetMode => self.set_mode(),
            Move::AsUser => self.as_user(),
            Move::Prune => Call::Prune(file),
            Move::FileLock => Call::FileLock(file, LockCall::draw(&mut self.rng)),
            Move::WaitForFileLock => Call::FileLock(file, LockCall::draw_wait(&mut self.rng)),
            Move::SetXattr => Call::SetXattr(file, self.ink(8..100)),
            Move::Create => Call::Create(self.place(), self.tag(), Kind::File),
            Move::Mkdir => Call::Create(self.place(), self.tag(), Kind::Directory),
            Move::Lookup => Call::Lookup(self.place()),
            Move::Link => Call::Link(self.likely(false), self.place()),
            Move::Unlink => Call::Unlink(self.place()),
            Move::Rmdir => Call::Rmdir(self.place()),
            Move::Rename(how) => Call::Rename(self.place(), self.place(), how),
            Move::Nest => self.nest(),
            Move::List if self.rng.bool() => Call::List(self.likely(true)),
            Move::List => Call::Stat(self.likely(true)),
            Move::Use => {
                let file = self.likely(false);
                self.any_use(file)
            }
            Move::Clear => {
                let dir = self.likely(true);
                let mut places = b"abc".map(|letter| Place { dir, letter });
                self.rng.shuffle(&mut places);
                lined_up.extend(places.map(Call::Unlink));
                lined_up.push(Call::List(dir));
                lined_up.extend(places.map(|place| Call::Create(place, self.tag(), Kind::File)));
                Call::Stat(dir)
            }
            Move::Contend(how) => {
                lined_up.extend(self.contend(how).into_iter().rev());
                lined_up.pop().expect("a move has a call")
            }
        }
    }

    /// Takes note of the inodes that a call has shown, and checks that no two share an id.
    pub(crate) fn learn(&mut self, observed: &Observed) -> Result<(), String> {
        match &observed.ending {
            Ending::Ok(Output::Found(found)) => {
                let mut all = self.known.iter().chain(&self.shared);
                match all.find(|known| known.tag == found.tag || known.inode == found.inode) {
                    Some(known) if known == found => {}
                    Some(known) => {
                        return Err(format!("{known:?} is mixed up with another inode: {observed}"));
                    }
                    None => {
                        [&mut self.known, &mut self.likely].into_iter().for_each(|list| list.push(*found))
                    }
                }
            }
            Ending::Refused(sixfold_fs::Error::Gone(inode)) if *inode != Handle::ROOT.inode => {
                self.likely.retain(|handle| handle.inode != *inode);
            }
            _ => {}
        }
        Ok(())
    }

    /// Makes the newest file a shared one.
    pub(crate) fn share_newest(&mut self) {
        self.likely.pop();
        self.shared.extend(self.known.pop());
    }

    /// Whether `handle` is a file that some call may unlink.
    pub(crate) fn may_vanish(&self, handle: Handle) -> bool {
        !handle.inode.is_directory() && !self.shared.contains(&handle)
    }

    pub(crate) fn tag(&mut self) -> Tag {
        self.last_tag += 1;
        self.last_tag
    }

    pub(crate) fn append(&mut self, file: Handle) -> Call {
        Call::Append(file, self.ink(8..1_500))
    }

    /// The directories of the shared files come right after the root, and each keeps its letter.
    fn nest(&mut self) -> Call {
        let dirs = &self.known[..=self.shared.len()];
        let moved = self.rng.usize(1..dirs.len());
        let others = [&dirs[..moved], &dirs[moved + 1..]].concat();
        let letter = FIRST_SHARED_LETTER + moved as u8 - 1;
        let from = self.rng.usize(..others.len());
        let [from, to] = [from, (from + self.rng.usize(1..others.len())) % others.len()];
        let [from, to] = [from, to].map(|index| Place { dir: others[index], letter });
        Call::Rename(from, to, Rename::NoReplace)
    }

    fn set_mode(&mut self) -> Call {
        let mode = self.rng.pick(&[0o777, 0o777, 0o777, 0o1777, 0o1777, 0o775, 0o555, 0o707, 0]);
        Call::SetMode(self.likely(true), mode)
    }

    fn as_user(&mut self) -> Call {
        let owns_directory = self.rng.bool();
        let user = User { uid: self.likely(owns_directory).tag, gid: self.rng.u32(..2) };
        let call = match self.rng.u32(..12) {
            0 => self.set_mode(),
            1 | 2 => Call::Create(self.place(), self.tag(), self.rng.pick(&[Kind::File, Kind::Directory])),
            3 | 4 => Call::Lookup(self.place()),
            5 => Call::Link(self.likely(false), self.place()),
            6 => Call::Unlink(self.place()),
            7 => Call::Rmdir(self.place()),
            _ => {
                Call::Rename(self.place(), self.place(), self.rng.pick(&[Rename::Replace, Rename::Exchange]))
            }
        };
        Call::As(user, call.into())
    }

    fn any_use(&mut self, file: Handle) -> Call {
        match self.rng.u32(..6) {
            0 => Call::SetXattr(file, self.ink(8..100)),
            1 => Call::Xattr(file),
            2 if !file.inode.is_directory() => self.append(file),
            3 if !file.inode.is_directory() => Call::Read(file, WHOLE_FILE),
            _ => Call::Stat(file),
        }
    }

    /// A directory or a file that probably exists. With no file yet, the root stands in.
    fn likely(&mut self, directory: bool) -> Handle {
        let mut fitting = self.likely.clone();
        fitting.retain(|handle| handle.inode.is_directory() == directory);
        // The oldest directories hold most of the names, and the newest files still have one.
        if !directory {
            fitting.reverse();
        }
        let index = self.rng.scale(2..fitting.len().max(1) as u64 + 2) - 2;
        fitting.get(index as usize).copied().unwrap_or(Handle::ROOT)
    }

    fn place(&mut self) -> Place {
        Place { dir: self.likely(true), letter: self.rng.pick(b"aabbc") }
    }

    fn offset(&mut self) -> u64 {
        let spread = self.rng.pick(&[1, 100, HOT_BYTES, HOT_BYTES, HOT_BYTES, HOT_BYTES, 3 * HOT_BYTES]);
        self.rng.u64(..spread)
    }

    fn bytes(&mut self) -> Range<u64> {
        let start = self.offset();
        start..start + self.rng.scale(16..HOT_BYTES)
    }

    fn ink(&mut self, lengths: Range<u64>) -> Ink {
        self.last_ink = self.last_ink.next(self.rng.scale(lengths));
        self.last_ink
    }
}
