//! The reference file system: what POSIX and Linux allow a call to answer.
//!
//! A call is a short sequence of atomic steps, as on a local disk. Its paths are walked first, with one step to
//! check each directory's search permission and one to look up each name. The operation is then one step, except
//! where a comment says that Linux splits it too. If several errors apply at once, POSIX allows any of them.
//!
//! The model is given the call's recorded outcome, and only says whether a step agrees with that.

mod files;
mod locks;
mod names;
mod walk;

use std::fmt;

use libc::{EINTR, EIO, ESTALE};

use self::locks::Lock;
use self::walk::Walk;
use crate::call::{
    Attributes, COPIED, Call, Contents, Kind, LockMode, MILLISECOND, NAMES, Name, Opening, Outcome, Record,
    Time, User,
};
use crate::plan::MOUNTS;

/// The model's name for an inode: the index of the call that made it, plus one.
pub(crate) type Id = u32;
const TOP_ID: Id = 0;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Inode {
    id: Id,
    /// `st_ino`, once a call has been told it.
    number: Option<u64>,
    /// When the call that made it started.
    born: Time,
    kind: Kind,
    mode: u32,
    uid: u32,
    gid: u32,
    /// How many names it has, so a directory has one until it is removed.
    links: u32,
    contents: Contents,
    entries: [Option<Id>; NAMES.len()],
    target: Name,
    xattr: Option<u8>,
    /// A bit for each mount that may have lost a lock on this file, and has held one ever since.
    fenced: u8,
    /// For each mount, the latest return of a rename on any other mount that has moved or replaced this directory.
    moved_until: [Option<Time>; MOUNTS as usize],
}

impl Inode {
    fn is_directory(&self) -> bool {
        self.kind == Kind::Directory
    }

    fn permits(&self, user: User, bits: u32) -> bool {
        let shift = match () {
            () if user.uid == self.uid => 6,
            () if user.groups.contains(&self.gid) => 3,
            () => 0,
        };
        user.uid == 0 || (self.mode >> shift) & bits == bits
    }

    fn obeys(&self, user: User) -> bool {
        user.uid == 0 || user.uid == self.uid
    }
}

/// The whole state of one trial's tree.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct Tree {
    /// In order of id.
    inodes: Vec<Inode>,
    /// Sorted.
    locks: Vec<Lock>,
    /// A bit for each mount that may have lost its leases.
    lapsed: u8,
}

impl Tree {
    /// An empty top directory of mode 777.
    pub(crate) fn new(number: u64, owner: User) -> Self {
        let top = Inode { number: Some(number), ..Self::newborn(TOP_ID, 0, Kind::Directory, 0o777, owner) };
        Self { inodes: vec![top], locks: Vec::new(), lapsed: 0 }
    }

    fn newborn(id: Id, born: Time, kind: Kind, mode: u32, owner: User) -> Inode {
        Inode {
            id,
            number: None,
            born,
            kind,
            mode,
            uid: owner.uid,
            gid: owner.groups[0],
            links: 1,
            contents: Contents::default(),
            entries: [None; NAMES.len()],
            target: 0,
            xattr: None,
            fenced: 0,
            moved_until: [None; MOUNTS as usize],
        }
    }

    /// Drops the inodes that have no name and are not `needed`, so that equal trees compare equal.
    pub(crate) fn forget(&mut self, needed: impl Fn(Id, Option<u64>) -> bool) {
        self.inodes.retain(|inode| inode.links > 0 || needed(inode.id, inode.number));
        self.locks.retain(|lock| self.inodes.iter().any(|inode| inode.id == lock.inode));
    }

    fn get(&self, id: Id) -> Inode {
        *self.inodes.iter().find(|inode| inode.id == id).expect("an inode in use is never forgotten")
    }

    fn edit(&mut self, id: Id) -> &mut Inode {
        self.inodes.iter_mut().find(|inode| inode.id == id).expect("an inode in use is never forgotten")
    }

    fn numbered(&self, number: u64) -> Option<Inode> {
        self.inodes.iter().find(|inode| inode.number == Some(number)).copied()
    }

    fn child(&self, directory: Id, name: Name) -> Option<Inode> {
        self.get(directory).entries[usize::from(name)].map(|id| self.get(id))
    }

    fn describe(&self, f: &mut fmt::Formatter, path: &str, inode: Inode) -> fmt::Result {
        let Inode { kind, mode, uid, gid, .. } = inode;
        let number = inode.number.map_or("?".into(), |number| number.to_string());
        write!(f, "  {path:<8} #{number} {kind:?} {mode:o} {uid}:{gid}")?;
        match kind {
            Kind::File => write!(f, ", {}", inode.contents)?,
            Kind::Symlink => write!(f, " -> {}", NAMES[usize::from(inode.target)])?,
            Kind::Directory => {}
        }
        inode.xattr.iter().try_for_each(|byte| write!(f, "; attribute {:?}", char::from(*byte)))?;
        self.locks.iter().filter(|lock| lock.inode == inode.id).try_for_each(|lock| write!(f, "; {lock}"))?;
        writeln!(f)?;
        let children = NAMES.iter().zip(inode.entries).filter_map(|(name, id)| Some((name, self.get(id?))));
        children.into_iter().try_for_each(|(name, child)| self.describe(f, &format!("{path}/{name}"), child))
    }
}

impl fmt::Display for Tree {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.describe(f, ".", self.get(TOP_ID))?;
        let mut removed = self.inodes.iter().filter(|inode| inode.links == 0);
        removed.try_for_each(|inode| self.describe(f, "removed", *inode))
    }
}

/// How far a call has come.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Progress {
    walk: Option<Walk>,
    /// Where each of the call's paths has led.
    reached: [Option<Id>; 2],
    /// Which step of the operation is next. A call that looks at several things in turn has a bit for each.
    stage: u8,
    /// The inodes that an earlier step found under the call's last names.
    found: [Option<Id>; 2],
    /// The open directory that the call has found, and that another mount must move to explain an `ESTALE`.
    awaits_move: Option<Id>,
    /// The byte that a copy has read.
    copied: u8,
}

impl Progress {
    pub(crate) fn refers_to(&self, id: Id) -> bool {
        self.walk.is_some_and(|walk| walk.at == id)
            || self.awaits_move == Some(id)
            || [self.reached, self.found].as_flattened().contains(&Some(id))
    }
}

/// A recorded call, with what only the whole history can tell about it.
pub(crate) struct Entry<'a> {
    pub(crate) record: &'a Record,
    /// The id for an inode that it makes.
    pub(crate) id: Id,
    /// The earliest end of any call that knew the inode number that this call was told.
    pub(crate) number_known: Time,
    /// Whether a call that adds or removes a link ran at the same time.
    pub(crate) races_with_links: bool,
    /// What `open_if_stale` gives.
    pub(crate) open_if_stale: Vec<u64>,
    /// What `shown_later` gives.
    pub(crate) shown_later: Vec<u8>,
    /// What `racing_stores` gives.
    pub(crate) racing_stores: Vec<(u8, u8)>,
    /// What `is_rightly_interrupted` gives.
    pub(crate) is_rightly_interrupted: bool,
    /// Whether a call that failed with `ESTALE` ran at the same time.
    pub(crate) races_with_stale: bool,
    /// Whether it ran across a long pause of its mount.
    pub(crate) spans_silence: bool,
    /// Whether another trial's lock may have cut its mount off meanwhile.
    pub(crate) may_be_cut_off: bool,
    /// Whether it failed with `EIO` across a long pause of its mount. Such a call is whole or absent.
    pub(crate) is_cut_short: bool,
}

impl Entry<'_> {
    /// A waiter on a silent mount may be handed the lock, lose it without hearing of either, and then be interrupted.
    pub(crate) fn may_hold_unaware(&self) -> bool {
        matches!(self.record.call, Call::LockWait(..))
            && self.record.outcome == Outcome::Failed(EINTR)
            && self.spans_silence
    }
}

/// A change waits a little longer than this for a mount that has its file open.
pub(crate) const BEHIND_AFTER: Time = 500 * MILLISECOND;

/// Whether `other` shows that the mount of `record` may have fallen behind.
fn shows_lag(other: &Record, record: &Record) -> bool {
    match other.call {
        Call::FallBehind => other.caller.mount == record.caller.mount,
        Call::LockWait(..) | Call::AwaitUnlocked(_) => false,
        _ => other.end - other.start >= BEHIND_AFTER,
    }
}

/// The earliest time at which a call can take a step. That is its start, with one exception.
///
/// The kernel refuses `fchmod` and `fchown` by its own copy of the owner and group, and then sends FUSE no request.
/// So if a mount may have fallen behind, their `EPERM` may rest on any moment since it last fetched that inode's attributes.
pub(crate) fn earliest_step(record: &Record, history: &[&Record]) -> Time {
    let is_on_descriptor = |record: &Record| matches!(&record.call, Call::Chmod(path, _) | Call::Chown(path, _) | Call::Chgrp(path, _) if path.names.is_empty());
    let may_be_behind = || history.iter().any(|other| other.start < record.start && shows_lag(other, record));
    if !is_on_descriptor(record) || record.outcome != Outcome::Failed(libc::EPERM) || !may_be_behind() {
        return record.start;
    }
    let number = record.used[0].number;
    let has_fetched = |other: &Record| match other.outcome {
        Outcome::Opened(found) | Outcome::Attributes(Attributes { number: found, .. }) => found == number,
        Outcome::Done => is_on_descriptor(other) && other.used[0].number == number,
        _ => false,
    };
    let earlier =
        history.iter().filter(|other| other.caller.mount == record.caller.mount && other.end < record.start);
    earlier.filter(|other| has_fetched(other)).map(|other| other.start).max().unwrap_or(record.start)
}

/// If a call failed with `ESTALE`, the inodes that its mount had open.
pub(crate) fn open_if_stale(record: &Record, history: &[&Record]) -> Vec<u64> {
    let is_here = |other: &Record| other.caller.mount == record.caller.mount;
    if record.outcome != Outcome::Failed(ESTALE) {
        return Vec::new();
    }
    let opens = history.iter().filter(|other| is_here(other) && other.start <= record.end);
    let opened = opens
        .filter_map(|other| if let Outcome::Opened(number) = other.outcome { Some(number) } else { None });
    let mut open: Vec<_> = opened.collect();
    for closed in
        history.iter().filter(|other| is_here(other) && other.end < record.start).flat_map(|it| &it.released)
    {
        if let Some(place) = open.iter().position(|number| *number == closed.number) {
            open.swap_remove(place);
        }
    }
    open
}

/// For a write at an offset, the bytes that any call shows afterwards there, or where a copy may have put them.
pub(crate) fn shown_later(record: &Record, history: &[&Record]) -> Vec<u8> {
    let (Call::Pwrite(_, offset, _) | Call::Store(_, offset, _) | Call::CopyRange(_, offset)) = record.call
    else {
        return Vec::new();
    };
    let places = usize::from(if offset == COPIED { 0 } else { offset })..=offset.into();
    let later = history.iter().filter(|other| other.end >= record.start);
    let shown = later.flat_map(|other| match &other.outcome {
        Outcome::Contents(seen) => &seen.head[places.clone()],
        Outcome::Byte(byte) => byte.as_slice(),
        _ => &[],
    });
    shown.copied().collect()
}

/// For a `sendfile`, the offset and byte of each store into the same file that ran on its mount at the same time.
pub(crate) fn racing_stores(record: &Record, history: &[&Record]) -> Vec<(u8, u8)> {
    let Call::Sendfile(_) = record.call else { return Vec::new() };
    let races = |other: &Record| {
        other.caller.mount == record.caller.mount
            && other.used[0].number == record.used[0].number
            && other.start <= record.end
            && record.start <= other.end
    };
    let store = |other: &&Record| match other.call {
        Call::Store(_, offset, byte) if races(other) => Some((offset, byte)),
        _ => None,
    };
    history.iter().filter_map(store).collect()
}

/// Whether a `sendfile` or a copy got `EINTR` because its mount could not give the kernel a smaller size. For that, another
/// mount must have truncated the file, and this one must be writing or setting attributes, or have tried for half a second.
pub(crate) fn is_rightly_interrupted(record: &Record, history: &[&Record]) -> bool {
    if !matches!(record.call, Call::Sendfile(_) | Call::CopyRange(..))
        || record.outcome != Outcome::Failed(EINTR)
    {
        return false;
    }
    let number = record.used[0].number;
    let truncates = |other: &Record| match (&other.call, &other.outcome) {
        (Call::Truncate(..), _) => other.used[0].number == number,
        (Call::Open(_, _, Opening::Truncate, _), Outcome::Opened(opened)) => *opened == number,
        (Call::Open(_, _, Opening::Truncate, _), outcome) => *outcome == Outcome::Failed(EIO),
        _ => false,
    };
    let holds_up = |other: &Record| match other.call {
        Call::Append(_) | Call::Pwrite(..) => other.used[0].number == number,
        Call::Chmod(..) | Call::Chown(..) | Call::Chgrp(..) => true,
        _ => truncates(other),
    };
    let (here, elsewhere): (Vec<&Record>, Vec<_>) = history
        .iter()
        .filter(|other| other.start <= record.end)
        .partition(|other| other.caller.mount == record.caller.mount);
    let is_held_up = here.into_iter().any(|other| record.start <= other.end && holds_up(other));
    elsewhere.into_iter().any(truncates) && (is_held_up || record.end - record.start >= BEHIND_AFTER)
}

/// Why a call has no next step.
pub(crate) enum Stop {
    /// It has returned what was recorded.
    Returned,
    /// It would now return something else.
    Disagrees,
}

type Flow<T = ()> = Result<T, Stop>;

/// Takes a call's next step. After `Stop::Disagrees`, the tree and the progress must be thrown away.
pub(crate) fn step(tree: &mut Tree, progress: &mut Progress, entry: &Entry) -> Flow {
    Step { tree, progress, entry, record: entry.record, user: entry.record.caller.user }.take()
}

struct Step<'a> {
    tree: &'a mut Tree,
    progress: &'a mut Progress,
    entry: &'a Entry<'a>,
    record: &'a Record,
    user: User,
}

impl Step<'_> {
    fn take(&mut self) -> Flow {
        use Call::*;
        self.excuse_stale_descriptor()?;
        // An unlock that reports a loss frees its bytes all the same.
        if !matches!(&self.record.call, Lock(_, request) | LockWait(_, request) if request.mode == LockMode::Unlock)
        {
            self.excuse_cut_off_mount()?;
        }
        if let Some(directory) = self.progress.awaits_move {
            return self.excuse_moved_directory(directory);
        }
        if self.walk()? {
            return Ok(());
        }
        match &self.record.call {
            Open(path, access, opening, _) => self.open(path, *access, *opening),
            Mkdir(path, mode) => self.make(path, Kind::Directory, *mode, 0).and_then(|_| self.succeed()),
            Symlink(path, target) => {
                self.make(path, Kind::Symlink, 0o777, *target).and_then(|_| self.succeed())
            }
            Link(_, to) => self.link(to),
            Unlink(path) => self.remove(path, false),
            Rmdir(path) => self.remove(path, true),
            Rename(from, to, how) => self.rename([from, to], *how),
            Readdir(_) => self.list(),
            Stat(_) | Lstat(_) => self.stat(),
            Readlink(_) => self.readlink(),
            Access(_, access) => self.access(*access),
            Chmod(_, mode) => self.chmod(*mode),
            Chown(_, uid) => self.chown(*uid),
            Chgrp(_, gid) => self.chgrp(*gid),
            Truncate(_, size) => self.truncate(self.held()?, *size).and_then(|()| self.succeed()),
            Pwrite(_, offset, byte) => self.write(Some(*offset), self.if_shown(*byte)),
            CopyRange(..) | Sendfile(_) if self.entry.is_rightly_interrupted => Err(Stop::Returned),
            Append(_) => self.write(None, crate::call::APPENDED),
            Store(_, offset, byte) => self.store(*offset, self.if_shown(*byte)),
            CopyRange(_, offset) => self.copy(*offset),
            Pread(_) => self.answer(self.record.outcome == Outcome::Contents(self.held()?.contents)),
            PreadByte(_, offset) => self.read_byte(*offset),
            Sendfile(_) => self.sendfile(),
            SetXattr(_, value) => self.set_xattr(*value),
            GetXattr(_) => self.get_xattr(),
            Lock(_, request) => self.lock(request, &[libc::EAGAIN]),
            LockWait(_, request) => self.lock(request, &[EINTR, libc::EDEADLK]),
            GetLock(_, request) => self.get_lock(request),
            Close(_) | Reap => self.close(),
            Fork | AwaitUnlocked(_) | FallBehind | CutOff => self.succeed(),
            LoseLocks => self.lose_locks(),
            LoseLeases => {
                self.tree.lapsed |= self.mount_bit();
                self.succeed()
            }
        }
    }

    /// Ends the call, which `agrees` with its record or does not.
    fn answer<T>(&self, agrees: bool) -> Flow<T> {
        Err(if agrees || self.entry.is_cut_short { Stop::Returned } else { Stop::Disagrees })
    }

    fn succeed(&self) -> Flow {
        self.answer(self.record.outcome == Outcome::Done)
    }

    fn failed_with(&self, errno: i32) -> bool {
        self.record.outcome == Outcome::Failed(errno)
    }

    /// Ends the call if any of the errors applies.
    fn refuse(&self, errors: &[(bool, i32)]) -> Flow {
        if errors.iter().any(|(applies, _)| *applies) {
            self.answer(errors.iter().any(|(applies, errno)| *applies && self.failed_with(*errno)))
        } else {
            Ok(())
        }
    }

    fn next_stage(&mut self) -> Flow {
        self.progress.stage += 1;
        Ok(())
    }

    /// For a call that looks at several things, each at a moment of its own. It ends once each has agreed.
    fn look_in_turn(&mut self, agreements: impl ExactSizeIterator<Item = bool>) -> Flow {
        let all = (1 << agreements.len()) - 1;
        self.progress.stage |=
            agreements.enumerate().map(|(bit, agrees)| u8::from(agrees) << bit).sum::<u8>();
        if self.progress.stage == all { Err(Stop::Returned) } else { Ok(()) }
    }

    /// The inode of the call's first descriptor.
    fn held(&self) -> Flow<Inode> {
        self.tree.numbered(self.record.used[0].number).ok_or(Stop::Disagrees)
    }

    /// The inode to which one of the call's paths has led.
    fn reached(&self, path: usize) -> Inode {
        self.tree.get(self.progress.reached[path].expect("paths are walked first"))
    }

    /// Demands that an inode has this number. A number is never given to a second inode.
    fn identify(&mut self, id: Id, number: u64) -> Flow {
        let inode = self.tree.get(id);
        if inode.number.is_none()
            && self.tree.numbered(number).is_none()
            && self.entry.number_known > inode.born
        {
            self.tree.edit(id).number = Some(number);
        }
        if self.tree.get(id).number == Some(number) { Ok(()) } else { Err(Stop::Disagrees) }
    }

    fn mount_bit(&self) -> u8 {
        1 << self.record.caller.mount
    }

    /// An open file that has no name may be deleted while its mount has no lease.
    fn excuse_stale_descriptor(&self) -> Flow {
        let is_removed = |number| self.tree.numbered(number).is_some_and(|inode| inode.links == 0);
        let is_excused = self.failed_with(ESTALE)
            && self.tree.lapsed & self.mount_bit() != 0
            && self.record.used.iter().any(|description| is_removed(description.number));
        if is_excused { Err(Stop::Returned) } else { Ok(()) }
    }

    /// The kernel repeats a call only once, and would mark a live directory as dead if the mount removed another in
    /// its place. So a call may refuse to remove, replace or open a directory that is open here, if another mount
    /// moves or replaces that very directory during the call. Says whether the call now rests on such a move.
    fn await_move(&mut self, found: Option<Inode>) -> bool {
        let is_open = |inode: &Inode| inode.number.is_some_and(|it| self.entry.open_if_stale.contains(&it));
        self.progress.awaits_move = found.filter(Inode::is_directory).filter(is_open).map(|it| it.id);
        self.progress.awaits_move.is_some()
    }

    fn excuse_moved_directory(&self, directory: Id) -> Flow {
        let moved_until = self.tree.get(directory).moved_until[usize::from(self.record.caller.mount)];
        Err(if moved_until >= Some(self.record.start) { Stop::Returned } else { Stop::Disagrees })
    }

    /// Notes that this rename has moved or replaced an inode. Moves that can excuse nothing are left out, since they
    /// would only give the search more states to tell apart.
    fn note_move(&mut self, inode: Inode) {
        if inode.is_directory() && self.entry.races_with_stale {
            for (mount, until) in (0..).zip(&mut self.tree.edit(inode.id).moved_until) {
                if mount != self.record.caller.mount {
                    *until = Some(self.record.end).max(*until);
                }
            }
        }
    }

    /// A mount that may have lost a lock on a file may refuse to change that file.
    fn excuse_fenced(&self, inode: Inode) -> Flow {
        if self.failed_with(EIO) && inode.fenced & self.mount_bit() != 0 {
            Err(Stop::Returned)
        } else {
            Ok(())
        }
    }
}
