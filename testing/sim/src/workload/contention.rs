//! Calls that fight over two popular names, and the calls that can get in their way.

use sixfold_fs::Rename;
use sixfold_fs::inode::Kind;

use super::Workload;
use crate::call::{Call, Handle, Place, Tag, User};
use crate::dice::Dice;
use crate::file_lock::LockCall;

/// A kind of call, or of a few calls in a row.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Contention {
    /// Makes a file, and renames it over a popular name.
    Publish,
    Look,
    /// Publishes as a user, who may own the new file, the old one or the directory.
    PublishAsUser,
    /// Publishes a hard link, so that one file can be in a name's queue twice, or be its own victim.
    PublishLink,
    Remove,
    Create,
    /// Renames one popular name over the other, or exchanges the two.
    Cross(Rename),
    /// Renames a popular name away.
    Withdraw,
    Stat,
    /// Makes a popular name's directory sticky, or opens or closes it.
    SetMode,
    /// Makes a popular name a directory, and removes that again.
    Obstruct,
    /// Makes and removes a directory, while others create and publish in it.
    Scratch,
    /// Takes or frees a lock on a file that is about to be replaced. The reference cannot tell when a lost lock must stop a
    /// change of names, so only runs without faults have this.
    FileLock,
    /// Clears a directory's vote slots. A retry may then fail, so only storms have this.
    Prune,
    /// Makes a name that many want, and removes it whether or not that has worked.
    LockFile,
    /// Moves a file from one busy directory to a free name in the other, and back.
    Shuttle,
    /// Makes a directory in one busy directory, and moves it to the other, where it may replace an empty one.
    MoveDirectory,
}

impl Contention {
    /// Those that suit any scenario.
    pub(crate) const ALL: &[Self] = &[
        Self::Publish,
        Self::Look,
        Self::PublishAsUser,
        Self::PublishLink,
        Self::Remove,
        Self::Create,
        Self::Cross(Rename::Replace),
        Self::Cross(Rename::Exchange),
        Self::Withdraw,
        Self::Stat,
        Self::SetMode,
        Self::Obstruct,
        Self::Scratch,
    ];
    /// What else a farm's machines do in the directories that they share.
    pub(crate) const OF_A_FARM: &[Self] = &[Self::LockFile, Self::Shuttle, Self::MoveDirectory];
}

impl Workload {
    /// The calls of one move, in order.
    pub(super) fn contend(&mut self, how: Contention) -> Vec<Call> {
        let mut popular = [self.known[1], self.known[2]].map(|dir| Place { dir, letter: b'x' });
        if self.rng.one_in(4) {
            popular.reverse();
        }
        let [name, other] = popular;
        let dir = self.rng.pick(&[name.dir, name.dir, other.dir, Handle::ROOT]);
        let (draft, tag) = (Place { dir, letter: self.rng.u8(b'0'..=b'9') }, self.tag());
        let (create, publish) =
            (Call::Create(draft, tag, Kind::File), Call::Rename(draft, name, Rename::Replace));
        match how {
            // The kernel looks both names up first, and the client then starts from what it found.
            Contention::Publish if self.rng.one_in(4) => {
                vec![create, Call::Lookup(draft), Call::Lookup(name), publish]
            }
            Contention::Publish => vec![create, publish],
            Contention::Look => vec![Call::Lookup(name)],
            Contention::PublishAsUser => {
                let owners = [tag, name.dir.tag, self.likely(false).tag];
                vec![create, Call::As(User { uid: self.rng.pick(&owners), gid: 1 }, publish.into())]
            }
            Contention::PublishLink if self.rng.one_in(4) => vec![Call::Link(self.likely(false), name)],
            Contention::PublishLink => vec![Call::Link(self.likely(false), draft), publish],
            Contention::Remove => vec![Call::Unlink(name)],
            Contention::Create => vec![Call::Create(name, tag, Kind::File)],
            Contention::Cross(how) if self.rng.bool() => vec![Call::Rename(name, other, how)],
            Contention::Cross(how) => vec![Call::Rename(other, name, how)],
            Contention::Withdraw => vec![Call::Rename(name, draft, Rename::Replace)],
            Contention::Stat => vec![Call::Stat(self.likely(false))],
            Contention::SetMode => vec![Call::SetMode(dir, self.rng.pick(&[0o777, 0o1777, 0o1777, 0o755]))],
            Contention::Obstruct => {
                vec![Call::Unlink(name), Call::Create(name, tag, Kind::Directory), Call::Rmdir(name)]
            }
            Contention::Scratch => self.use_scratch_directory(draft, tag),
            Contention::FileLock => vec![Call::FileLock(self.likely(false), LockCall::draw(&mut self.rng))],
            Contention::Prune => vec![Call::Prune(dir)],
            Contention::LockFile => {
                let lock = Place { letter: b'l', ..name };
                vec![Call::Create(lock, tag, Kind::File), Call::Unlink(lock)]
            }
            Contention::Shuttle => {
                let [here, there] = popular.map(|it| Place { dir: it.dir, ..draft });
                let moves =
                    [(here, there), (there, here)].map(|it| Call::Rename(it.0, it.1, Rename::NoReplace));
                [&[Call::Create(here, tag, Kind::File)], &moves[..]].concat()
            }
            Contention::MoveDirectory => {
                let [here, there] = popular.map(|it| Place { letter: b'd', ..it });
                vec![Call::Create(here, tag, Kind::Directory), Call::Rename(here, there, Rename::Replace)]
            }
        }
    }

    fn use_scratch_directory(&mut self, draft: Place, tag: Tag) -> Vec<Call> {
        let newest = self.known.iter().rfind(|handle| handle.inode.is_directory());
        let inside = Place { dir: *newest.expect("the root is known"), letter: b'x' };
        let scratch = Place { dir: Handle::ROOT, letter: b's' };
        match self.rng.u32(..4) {
            0 => vec![Call::Rmdir(scratch), Call::Create(scratch, tag, Kind::Directory)],
            1 => vec![Call::Create(inside, tag, Kind::File), Call::Unlink(inside)],
            2 => vec![Call::Unlink(inside), Call::Rmdir(scratch)],
            _ => vec![Call::Create(draft, tag, Kind::File), Call::Rename(draft, inside, Rename::Replace)],
        }
    }
}
