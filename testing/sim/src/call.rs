//! The calls that a simulated program makes, and the record that is kept of each.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use sixfold_fs::identity::{Identity, Privileges};
use sixfold_fs::inode::{Attrs, Kind};
use sixfold_fs::item::DirEntry;
use sixfold_fs::ops::{
    Allocate, Edit, FreeFileLock, Op, RunErrand, SetAttrs, SetName, SetXattr, TakeFileLock, Vote, Write,
};
use sixfold_fs::transaction::Change;
use sixfold_fs::{Client, Error, LogError, NewInode, Rename, Result};
use sixfold_protocol::InodeId;

use crate::check::LockContext;
use crate::file_lock::{Conflict, LockCall, Verb};
use crate::ink::Ink;

pub(crate) const XATTR: Bytes = Bytes::from_static(b"user.note");

/// The workload's own name for an inode, stored as its owner. Unlike the id, it is known even if
/// the call that creates the inode never returns.
pub(crate) type Tag = u32;

/// An inode that some call has shown to exist.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Handle {
    pub(crate) tag: Tag,
    pub(crate) inode: InodeId,
}

impl Handle {
    pub(crate) const ROOT: Self = Self { tag: 0, inode: InodeId::ROOT };
}

impl fmt::Debug for Handle {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "#{}={}", self.tag, self.inode)
    }
}

/// A name of one letter in a directory.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Place {
    pub(crate) dir: Handle,
    pub(crate) letter: u8,
}

impl Place {
    fn name(self) -> Bytes {
        vec![self.letter].into()
    }

    /// What this name leads to before and after, if one of the `edits` is about it.
    fn change_by(self, edits: &[Edit]) -> Option<(Option<DirEntry>, Option<DirEntry>)> {
        edits.iter().find_map(|edit| match edit {
            Edit::SetName(SetName { name, from, to }) if *name == self.name() => Some((*from, *to)),
            _ => None,
        })
    }

    /// Whether this write operation of `inode` commits an edit of this name, or an intent on its directory.
    fn is_committed_by(self, inode: InodeId, write_op: &Op) -> bool {
        let Op::Vote(Vote { intent, decides: Some(others), .. }) = write_op else { return false };
        let edits_name = inode == self.dir.inode && self.change_by(&intent.edits).is_some();
        intent.deciders.len() == 1 && (others.contains(&self.dir.inode) || edits_name)
    }
}

impl fmt::Debug for Place {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:?}/{}", self.dir, char::from(self.letter))
    }
}

/// An ordinary user, with one group.
#[derive(Clone, Copy, Debug)]
pub(crate) struct User {
    pub(crate) uid: Tag,
    pub(crate) gid: u32,
}

impl User {
    fn on(self, client: &Client) -> Client {
        let privileges = Privileges::Known(Default::default());
        client.acting_as(Identity { uid: self.uid, gid: self.gid, privileges })
    }
}

#[derive(Clone, Debug)]
pub(crate) enum Call {
    /// A call on names, or a change of mode, by somebody other than root.
    As(User, Box<Call>),
    /// What a snapshot shows of this file, or of this tree. All these reads must fit at one instant.
    AtOnce(Handle, Vec<Observed>),
    SetMode(Handle, u16),
    Stat(Handle),
    Read(Handle, Range<u64>),
    Write(Handle, u64, Ink),
    /// By an ordinary user, so it drops the set-user-id bit.
    Append(Handle, Ink),
    Truncate(Handle, u64),
    Punch(Handle, Range<u64>),
    /// Gives only the group and the mode, which may come from a lease on the stable part.
    Permissions(Handle),
    SetGroup(Handle, u32),
    Xattr(Handle),
    SetXattr(Handle, Ink),
    /// What a holder does by itself once in thousands of log entries, but to every cached reply. Nothing may show
    /// for it.
    Prune(Handle),
    FileLock(Handle, LockCall),
    Lookup(Place),
    List(Handle),
    Create(Place, Tag, Kind),
    Link(Handle, Place),
    Unlink(Place),
    Rmdir(Place),
    Rename(Place, Place, Rename),
}

/// What a call gave back.
#[derive(Clone, PartialEq)]
pub(crate) enum Output {
    Done,
    Offset(u64),
    Permissions {
        group: u32,
        mode: u16,
    },
    Bytes(Bytes),
    Stat {
        size: u64,
        links: u32,
    },
    /// A directory's link count, without so many changes whose calls cannot have succeeded.
    StatInDoubt {
        links: u32,
        left_out: u32,
    },
    Found(Handle),
    Letters(Vec<u8>),
    Conflict(Conflict),
    /// An unlock has found that its program had lost its locks.
    LockWasLost,
    /// A wait for a file lock has ended without that lock.
    Interrupted,
}

impl fmt::Debug for Output {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Done => write!(f, "done"),
            Self::Conflict(conflict) => write!(f, "{conflict:?}"),
            Self::LockWasLost => write!(f, "the lock was lost"),
            Self::Interrupted => write!(f, "interrupted"),
            Self::Offset(offset) => write!(f, "at {offset}"),
            Self::Permissions { group, mode } => write!(f, "group {group}, mode {mode:o}"),
            Self::Bytes(bytes) => write!(f, "{} bytes", bytes.len()),
            Self::Stat { size, links } => write!(f, "size {size}, {links} links"),
            Self::StatInDoubt { links, left_out } => write!(f, "{links} links, without {left_out} changes"),
            Self::Found(handle) => write!(f, "{handle:?}"),
            Self::Letters(letters) => write!(f, "[{}]", letters.escape_ascii()),
        }
    }
}

impl Call {
    /// The inode that the call is about: a file, or the directory of its first name.
    pub(crate) fn subject(&self) -> Handle {
        match self {
            Self::Stat(it) | Self::Read(it, _) | Self::Xattr(it) | Self::List(it) => *it,
            Self::AtOnce(it, _) => *it,
            Self::As(_, call) => call.subject(),
            Self::Permissions(it) | Self::SetGroup(it, _) | Self::SetMode(it, _) | Self::FileLock(it, _) => {
                *it
            }
            Self::Write(it, ..) | Self::Append(it, _) | Self::Truncate(it, _) => *it,
            Self::Prune(it) | Self::Punch(it, _) | Self::SetXattr(it, _) | Self::Link(it, _) => *it,
            Self::Lookup(at) | Self::Create(at, ..) | Self::Unlink(at) | Self::Rmdir(at) => at.dir,
            Self::Rename(from, ..) => from.dir,
        }
    }

    /// What is called, whoever calls it.
    pub(crate) fn bare(&self) -> &Self {
        if let Self::As(_, call) = self { call } else { self }
    }

    /// Every inode that the caller names.
    pub(crate) fn handles(&self) -> [Handle; 2] {
        match self.bare() {
            Self::Link(_, to) | Self::Rename(_, to, _) => [self.subject(), to.dir],
            _ => [self.subject(); 2],
        }
    }

    /// The names that the call looks up or changes.
    pub(crate) fn places(&self) -> impl Iterator<Item = Place> {
        let places = match self.bare() {
            Self::Lookup(at) | Self::Create(at, ..) | Self::Link(_, at) => [Some(at), None],
            Self::Unlink(at) | Self::Rmdir(at) => [Some(at), None],
            Self::Rename(from, to, _) => [Some(from), Some(to)],
            _ => [None; 2],
        };
        places.into_iter().flatten().copied()
    }

    pub(crate) fn is_read(&self) -> bool {
        matches!(
            self.bare(),
            Self::Stat(_)
                | Self::AtOnce(..)
                | Self::Permissions(_)
                | Self::Read(..)
                | Self::Xattr(_)
                | Self::Lookup(_)
                | Self::List(_)
                | Self::FileLock(_, LockCall { verb: Verb::Test, .. })
        )
    }

    /// For how long the call may rightly wait for other programs.
    pub(crate) fn patience(&self) -> Option<Duration> {
        if let Self::FileLock(_, call) = self { call.patience } else { None }
    }

    /// Whether a machine that has lost a file lock on the subject must be refused this call.
    pub(crate) fn is_fenced(&self) -> bool {
        use Call::{Append, Punch, SetGroup, SetXattr, Truncate, Write};
        matches!(self, Write(..) | Append(..) | Truncate(..) | Punch(..) | SetGroup(..) | SetXattr(..))
    }

    /// Whether this is the write operation with which the call takes effect. Intents alone change nothing.
    pub(crate) fn is_decided_by(&self, inode: InodeId, write_op: &Op) -> bool {
        let commits = |places: &[&Place]| places.iter().all(|place| place.is_committed_by(inode, write_op));
        let fits = match (self.bare(), write_op) {
            (Self::Write(_, at, ink), Op::Write(Write { offset, data, .. })) => {
                *offset == Some(*at) && data == ink.as_slice()
            }
            (Self::Append(_, ink), Op::Write(Write { offset: None, data, .. })) => data == ink.as_slice(),
            (Self::Truncate(_, size), Op::SetAttrs(set)) => set.size == Some(*size),
            (Self::SetGroup(_, group), Op::SetAttrs(set)) => set.gid == Some(*group),
            (Self::SetMode(_, mode), Op::SetAttrs(set)) => set.mode == Some(*mode),
            (Self::FileLock(_, call), Op::TakeFileLock(TakeFileLock { lock, .. })) => {
                call.verb == Verb::Take && call.bytes == lock.bytes
            }
            (Self::FileLock(_, call), Op::FreeFileLock(FreeFileLock { bytes, .. })) => {
                call.verb == Verb::Free && call.bytes == *bytes
            }
            (Self::Punch(_, bytes), Op::Allocate(allocate)) => allocate.bytes == *bytes,
            (Self::SetXattr(_, ink), Op::SetXattr(SetXattr { value: Some(value), .. })) => {
                value == ink.as_slice()
            }
            (call, Op::RunErrand(errand)) => call.is_asked_for_by(inode, errand),
            (Self::Create(at, ..) | Self::Link(_, at) | Self::Unlink(at) | Self::Rmdir(at), _) => {
                commits(&[at])
            }
            (Self::Rename(from, to, _), _) => commits(&[from, to]),
            _ => false,
        };
        fits && self.handles().iter().any(|handle| handle.inode == inode)
    }

    /// Whether an errand that is sent to `dir` asks for this very change.
    fn is_asked_for_by(&self, dir: InodeId, RunErrand { name, change, .. }: &RunErrand) -> bool {
        let is = |at: &Place, dir, name: &Bytes| at.dir.inode == dir && at.name() == *name;
        match (self, change) {
            (Self::Create(at, tag, _), Change::Create { birth, .. }) => {
                is(at, dir, name) && birth.attrs.uid == *tag
            }
            (Self::Link(file, at), Change::Link(entry)) => is(at, dir, name) && entry.inode == file.inode,
            (Self::Unlink(at), Change::Remove { is_directory: false, .. })
            | (Self::Rmdir(at), Change::Remove { is_directory: true, .. }) => is(at, dir, name),
            (Self::Rename(from, to, how), Change::Rename { source, how: asked, .. }) => {
                is(from, source.0, &source.1) && is(to, dir, name) && how == asked
            }
            _ => false,
        }
    }

    /// Whether the votes of a transaction's two deciders make this very change.
    pub(crate) fn is_voted_for<'a>(&self, vote_of: impl Fn(InodeId) -> &'a [Edit]) -> bool {
        let change = |at: &Place| at.change_by(vote_of(at.dir.inode));
        let (from, to, how) = match self.bare() {
            Self::Create(at, tag, _) => {
                let Some((None, Some(new))) = change(at) else { return false };
                return matches!(vote_of(new.inode), [Edit::Birth(birth)] if birth.attrs.uid == *tag);
            }
            call @ (Self::Unlink(at) | Self::Rmdir(at)) => {
                let Some((Some(victim), None)) = change(at) else { return false };
                return victim.inode.is_directory() == matches!(call, Self::Rmdir(_))
                    && matches!(vote_of(victim.inode), [Edit::Unlink(_)]);
            }
            Self::Rename(from, to, how) => (from, to, how),
            _ => return false,
        };
        let changes = [from, to].map(change);
        let [Some((moved, left_behind)), Some((replaced, arrived))] = changes else { return false };
        let leaves = replaced.filter(|_| *how == Rename::Exchange);
        let is_allowed = replaced.is_none() || *how != Rename::NoReplace;
        is_allowed && moved.is_some() && arrived == moved && left_behind == leaves
    }

    /// Makes the call on a real client.
    pub(crate) async fn make(self, client: &Client) -> Result<Output> {
        let inode = self.subject().inode;
        let found = |(inode, attrs): (InodeId, Attrs)| Output::Found(Handle { tag: attrs.uid, inode });
        match self {
            Self::As(user, call) => return Box::pin(call.make(&user.on(client))).await,
            Self::AtOnce(..) => unreachable!("only the checker makes these"),
            Self::SetMode(_, mode) => {
                client.set_attrs(inode, SetAttrs { mode: Some(mode), ..SetAttrs::default() }).await?;
            }
            Self::Stat(_) => {
                let doubts_before = client.stats().links_in_doubt;
                let Attrs { size, links, .. } = client.stat(inode).await?;
                let left_out = (client.stats().links_in_doubt - doubts_before) as u32;
                if inode.is_directory() && left_out > 0 {
                    return Ok(Output::StatInDoubt { links, left_out });
                }
                return Ok(Output::Stat { size, links });
            }
            Self::Read(_, bytes) => {
                let length = (bytes.end - bytes.start) as usize;
                return client.read(inode, bytes.start, length).await.map(Output::Bytes);
            }
            Self::FileLock(_, call) => return call.make(client, inode).await,
            Self::Permissions(_) => {
                let Attrs { gid: group, mode, .. } = client.permissions(inode).await?;
                return Ok(Output::Permissions { group, mode });
            }
            Self::Xattr(_) => return client.xattr(inode, XATTR).await.map(Output::Bytes),
            Self::Lookup(at) => {
                // Half the names are looked up as for an `open`.
                let will_read = || at.name()[0] % 2 == 0;
                let result = client.lookup_with(inode, at.name(), |_| false, will_read).await;
                return result.map(|it| found((it.inode, it.attrs)));
            }
            Self::List(_) => {
                let listed = client.list(inode, 0).await?;
                let mut letters: Vec<u8> = listed.into_iter().flat_map(|line| line.name).collect();
                letters.sort_unstable();
                return Ok(Output::Letters(letters));
            }
            Self::Append(_, ink) => {
                let write = Write { offset: None, data: ink.to_bytes(), drop_set_id: true };
                return User { uid: Tag::MAX, gid: 0 }
                    .on(client)
                    .write_with(inode, write)
                    .await
                    .map(Output::Offset);
            }
            Self::Create(at, uid, kind) => {
                let new = NewInode { kind, mode: 0o755, uid, gid: 0, device: 0, target: Bytes::new() };
                return client.create(inode, at.name(), new).await.map(found);
            }
            Self::Write(_, offset, ink) => client.write(inode, offset, ink.to_bytes()).await?,
            Self::Truncate(_, size) => {
                client.set_attrs(inode, SetAttrs { size: Some(size), ..SetAttrs::default() }).await?;
            }
            Self::SetGroup(_, group) => {
                client.set_attrs(inode, SetAttrs { gid: Some(group), ..SetAttrs::default() }).await?;
            }
            Self::Punch(_, bytes) => {
                client.allocate(inode, Allocate { bytes, zero: true, keep_size: true }).await?;
            }
            Self::SetXattr(_, ink) => client.set_xattr(inode, XATTR, ink.to_bytes(), None).await?,
            Self::Prune(_) => client.prune_all(inode).await?,
            Self::Link(_, to) => drop(client.link(inode, to.dir.inode, to.name()).await?),
            Self::Unlink(at) => client.unlink(inode, at.name()).await?,
            Self::Rmdir(at) => client.rmdir(inode, at.name()).await?,
            Self::Rename(from, to, how) => {
                client.rename(inode, from.name(), to.dir.inode, to.name(), how).await?;
            }
        }
        Ok(Output::Done)
    }
}

/// How a call ended.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Ending {
    /// It was done.
    Ok(Output),
    /// The state of the files did not allow it, as when a name is missing.
    Refused(Error),
    /// The volume could not serve it, and says that nothing has changed.
    Failed(Error),
    /// It is whole or absent.
    Unknown(Error),
    /// It has not ended yet.
    Pending,
    /// Its client died first, so it too is whole or absent.
    Crashed,
}

impl Ending {
    /// The name under which such endings are counted.
    pub(crate) fn name(&self) -> &'static str {
        match self {
            Self::Ok(_) => "calls.ok",
            Self::Refused(_) => "calls.refused",
            Self::Failed(_) => "calls.failed",
            Self::Unknown(_) => "calls.unknown",
            Self::Pending => "calls.pending",
            Self::Crashed => "calls.crashed",
        }
    }
}

impl From<Result<Output>> for Ending {
    fn from(result: Result<Output>) -> Self {
        match result {
            Ok(output) => Self::Ok(output),
            Err(error) => match error {
                Error::Log(LogError::Unknown { .. }) => Self::Unknown(error),
                Error::Log(LogError::Full(_))
                | Error::Log(LogError::ReadOnly { .. })
                | Error::Log(LogError::Unreachable { .. })
                | Error::Log(LogError::RolledBack { .. } | LogError::Mending(_) | LogError::Unadmitted(_))
                | Error::Log(LogError::LostData { .. } | LogError::Disputed(_)) => Self::Failed(error),
                Error::Log(LogError::Undecided { .. })
                | Error::Log(LogError::Stalled(_))
                | Error::Log(LogError::Silent(_)) => Self::Failed(error),
                Error::Log(LogError::Interrupted { .. }) => Self::Failed(error),
                _ => Self::Refused(error),
            },
        }
    }
}

/// One call in a history.
#[derive(Clone, Debug)]
pub(crate) struct Observed {
    pub(crate) call: Call,
    pub(crate) ending: Ending,
    pub(crate) start: Duration,
    pub(crate) end: Duration,
    /// The caller has the subject open and has never been out of touch, so it cannot be deleted.
    pub(crate) referenced: bool,
    pub(crate) locks: LockContext,
}

impl Observed {
    /// The reads of a snapshot, or else the call itself.
    pub(crate) fn parts(&self) -> &[Self] {
        if let Call::AtOnce(_, reads) = &self.call { reads } else { std::slice::from_ref(self) }
    }
}

impl fmt::Display for Observed {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:.6?} to {:.6?}: {:?} gave {:?}", self.start, self.end, self.call, self.ending)
    }
}

#[cfg(test)]
mod tests {
    use sixfold_fs::inode::{Decider, Intent, Role};
    use sixfold_fs::ops::{Birth, Unlink};
    use sixfold_protocol::{ClientId, OpId, WallTime};

    use super::*;

    #[test]
    fn a_call_is_decided_only_by_its_own_write_or_commit() {
        let (root, ink) = (InodeId::ROOT, Ink::default().next(16));
        let append = |ink: Ink| Op::Write(Write { offset: None, data: ink.to_bytes(), drop_set_id: false });
        assert!(Call::Append(Handle::ROOT, ink).is_decided_by(root, &append(ink)));
        assert!(!Call::Append(Handle::ROOT, ink).is_decided_by(root, &append(ink.next(16))));
        assert!(!Call::Append(Handle::ROOT, ink).is_decided_by(InodeId(2), &append(ink)));

        let tx = OpId { client: ClientId(0), counter: 0 };
        let vote = |deciders, decides| {
            let deciders = vec![Decider { inode: root, role: Role::Directory, seen: 0 }; deciders];
            let edits = vec![SetName { name: "a".into(), from: None, to: None }.into()];
            let intent = Intent {
                tx,
                slot: 0,
                rank: 0,
                deciders,
                edits,
                time: WallTime(0),
                mtime: None,
                patience_ms: 0,
                laid_at: None,
                host: None,
            };
            Op::from(Vote { decides, ..Vote::new(intent) })
        };
        let unlink = |letter| Call::Unlink(Place { dir: Handle::ROOT, letter });
        assert!(unlink(b'a').is_decided_by(root, &vote(1, Some(Vec::new()))));
        assert!(!unlink(b'a').is_decided_by(root, &vote(2, Some(Vec::new()))));
        assert!(!unlink(b'b').is_decided_by(root, &vote(1, Some(Vec::new()))));
        assert!(!unlink(b'a').is_decided_by(root, &vote(1, None)));
    }

    #[test]
    fn a_rename_is_voted_for_only_by_both_of_its_own_votes() {
        let other = Handle { tag: 1, inode: InodeId(3) };
        let [a, b, c] =
            [(Handle::ROOT, b'a'), (other, b'b'), (other, b'c')].map(|(dir, letter)| Place { dir, letter });
        let file = Some(DirEntry::new(InodeId(2), Kind::File));
        let votes = [(a, file, None), (b, None, file)]
            .map(|(at, from, to)| (at.dir.inode, [Edit::from(SetName { name: at.name(), from, to })]));
        let is_voted_for = |call: Call, votes: &[(InodeId, [Edit; 1])]| {
            call.is_voted_for(|dir| votes.iter().find(|vote| vote.0 == dir).map_or(&[], |vote| &vote.1))
        };
        let rename = |from, to| Call::Rename(from, to, Rename::Replace);
        assert!(is_voted_for(rename(a, b), &votes));
        assert!(!is_voted_for(rename(a, b), &votes[..1]) && !is_voted_for(rename(a, b), &votes[1..]));
        assert!(!is_voted_for(rename(a, c), &votes) && !is_voted_for(rename(b, a), &votes));
        assert!(
            !is_voted_for(Call::Unlink(a), &votes) && !is_voted_for(Call::Create(b, 2, Kind::File), &votes)
        );
    }

    #[test]
    fn a_create_or_an_unlink_is_voted_for_only_together_with_its_own_file() {
        let (at, inode) = (Place { dir: Handle::ROOT, letter: b'a' }, InodeId(2));
        let file = Some(DirEntry::new(inode, Kind::File));
        let is_voted_for = |call: Call, from, to, of_file: Edit| {
            let votes = [[SetName { name: at.name(), from, to }.into()], [of_file]];
            call.is_voted_for(|voter| &votes[usize::from(voter == inode)])
        };
        let attrs = Attrs { uid: 7, ..Attrs::new(Kind::File, 0, WallTime(0)) };
        let birth = || Birth { attrs, target: Bytes::new(), pointer: None, lists: Default::default() }.into();
        assert!(is_voted_for(Call::Create(at, 7, Kind::File), None, file, birth()));
        assert!(!is_voted_for(Call::Create(at, 8, Kind::File), None, file, birth()));
        assert!(is_voted_for(Call::Unlink(at), file, None, Unlink::default().into()));
        assert!(!is_voted_for(Call::Rmdir(at), file, None, Unlink::default().into()));
    }
}
