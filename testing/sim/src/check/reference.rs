//! The reference: a file system in memory that does one call at a time.
//!
//! Where a call has several things wrong with it, POSIX allows any of their errors, and so does this.

mod rights;

use std::collections::BTreeMap;
use std::rc::Rc;

use sixfold_fs::inode::Kind;
use sixfold_fs::{Error, Rename};

use super::contents::Contents;
use super::file_locks::FileLocks;
use crate::call::{Call, Ending, Handle, Observed, Output, Place, Tag};
use crate::ink::Ink;

const SET_UID: u16 = 0o4000;

#[derive(Clone, Debug, Hash)]
pub(super) struct Reference {
    /// An inode stays here after its last name, until some call finds it deleted.
    inodes: BTreeMap<Tag, Rc<Inode>>,
    names: BTreeMap<(Tag, u8), Tag>,
}

#[derive(Clone, Debug, Default, Hash)]
struct Inode {
    directory: bool,
    contents: Contents,
    xattr: Option<Ink>,
    group: u32,
    locks: FileLocks,
    /// Set once the mode has been changed.
    new_mode: Option<u16>,
}

impl Inode {
    fn mode(&self) -> u16 {
        self.new_mode.unwrap_or(0o755)
    }
}

impl Reference {
    /// A file system with nothing in it but `top`, whose one name lies outside it.
    pub(super) fn new(top: Handle) -> Self {
        let inode = Inode { directory: top.inode.is_directory(), ..Inode::default() };
        Self { inodes: [(top.tag, Rc::new(inode))].into(), names: [((Tag::MAX, 0), top.tag)].into() }
    }

    /// The state after `observed` takes effect here, unless it could not have ended as it did.
    pub(super) fn after(&self, observed: &Observed) -> Option<Self> {
        let Observed { call, ending, referenced, .. } = observed;
        if let Call::AtOnce(_, reads) = call {
            return reads.iter().all(|read| self.after(read).is_some()).then(|| self.clone());
        }
        if let Ending::Refused(Error::Gone(inode)) = ending {
            let deleted = call.handles().into_iter().find(|handle| handle.inode == *inode)?;
            let mut next = self.clone();
            next.inodes.remove(&deleted.tag);
            let kept_open = *referenced && deleted == call.subject();
            return (self.links(deleted.tag) == 0 && !kept_open).then_some(next);
        }
        let locks = self.inodes.get(&call.subject().tag).map(|inode| &inode.locks);
        if let Call::FileLock(file, call) = call {
            let mut next = self.clone();
            next.inode_mut(file).locks = locks?.after(call, observed)?;
            return Some(next);
        } else if let Ending::Refused(Error::FileLockLost(_)) = ending {
            return (call.is_fenced() && locks?.may_refuse(observed)).then(|| self.clone());
        } else if call.is_fenced() && locks.is_some_and(|locks| locks.fences(observed)) {
            return None;
        }
        let mut refusals = self.refusals(call.bare());
        if let Call::As(user, call) = call {
            refusals.extend(self.denials(*user, call));
        }
        let call = call.bare();
        let exists = call.handles().iter().all(|handle| self.inodes.contains_key(&handle.tag));
        let possible = match ending {
            // Until it is deleted, a directory that has been removed may also be listed as empty.
            Ending::Refused(Error::NotFound) if let Call::List(dir) = call => self.links(dir.tag) == 0,
            Ending::Refused(error) => return refusals.contains(error).then(|| self.clone()),
            Ending::Ok(output) => exists && refusals.is_empty() && self.gives(call, output),
            Ending::Unknown(_) | Ending::Pending | Ending::Crashed => exists && refusals.is_empty(),
            Ending::Failed(_) => false,
        };
        possible.then(|| self.clone().changed_by(call))
    }

    /// Whether `call` would wipe out, for good, bytes or a file that `later` has yet to see.
    pub(super) fn spoils(&self, call: &Call, later: &Observed) -> bool {
        later.parts().iter().any(|later| self.takes_last_name(call, later) || self.wipes_bytes(call, later))
    }

    /// Whether `observed` cannot have ended as it did while the name `at` leads where it does now.
    pub(super) fn belies(&self, observed: &Observed, at: &Place) -> bool {
        let is_taken = || self.find(at).is_some();
        match (observed.call.bare(), &observed.ending) {
            (Call::AtOnce(_, reads), _) => reads.iter().any(|read| self.belies(read, at)),
            (Call::Lookup(it), Ending::Ok(Output::Found(seen))) if it == at => {
                self.find(at) != Some(seen.tag)
            }
            (Call::List(dir), Ending::Ok(Output::Letters(letters))) if *dir == at.dir => {
                is_taken() != letters.contains(&at.letter)
            }
            (Call::Lookup(it), Ending::Refused(Error::NotFound))
            | (Call::Create(it, ..) | Call::Link(_, it), Ending::Ok(_)) => it == at && is_taken(),
            (Call::Create(it, ..) | Call::Link(_, it), Ending::Refused(Error::Exists))
            | (Call::Unlink(it) | Call::Rmdir(it) | Call::Rename(it, ..), Ending::Ok(_)) => {
                it == at && !is_taken()
            }
            _ => false,
        }
    }

    fn takes_last_name(&self, call: &Call, later: &Observed) -> bool {
        let ((Call::Lookup(_), Ending::Ok(Output::Found(seen)))
        | (Call::Link(seen, _), Ending::Ok(_))
        | (Call::Stat(seen), Ending::Ok(Output::Stat { links: 1.., .. }))) =
            (later.call.bare(), &later.ending)
        else {
            return false;
        };
        let victim = match call.bare() {
            Call::Unlink(at) => self.find(at),
            Call::Rename(from, to, Rename::Replace) if from != to => self.find(to),
            _ => None,
        };
        victim == Some(seen.tag) && self.links(seen.tag) == 1
    }

    fn wipes_bytes(&self, call: &Call, later: &Observed) -> bool {
        let (Call::Read(file, read), Ending::Ok(Output::Bytes(seen))) = (&later.call, &later.ending) else {
            return false;
        };
        let wiped = match call {
            Call::Write(_, offset, ink) => *offset..offset + ink.length,
            Call::Truncate(_, size) => *size..u64::MAX,
            Call::Punch(_, bytes) => bytes.clone(),
            _ => return false,
        };
        let inode = self.inodes.get(&file.tag).filter(|_| call.subject() == *file);
        inode.is_some_and(|inode| inode.contents.shows_in(&wiped, read.start, seen))
    }

    /// Every reason to refuse `call`.
    fn refusals(&self, call: &Call) -> Vec<Error> {
        let unnamed = |handle: &Handle| self.links(handle.tag) == 0;
        let missing = |at: &Place| self.find(at).is_none();
        let reasons = match call {
            Call::Xattr(it) => {
                vec![(self.inodes.get(&it.tag).is_some_and(|it| it.xattr.is_none()), Error::NoXattr)]
            }
            Call::Lookup(at) => vec![(missing(at), Error::NotFound)],
            Call::Create(at, ..) => vec![(unnamed(&at.dir), Error::NotFound), (!missing(at), Error::Exists)],
            Call::Link(file, to) => vec![
                (unnamed(file) || unnamed(&to.dir), Error::NotFound),
                (!missing(to), Error::Exists),
                (file.inode.is_directory(), Error::NotPermitted),
            ],
            Call::Unlink(at) => self.removal_refusals(self.find(at), false),
            Call::Rmdir(at) => self.removal_refusals(self.find(at), true),
            Call::Rename(from, to, how) => self.rename_refusals(from, to, *how),
            _ => Vec::new(),
        };
        reasons.into_iter().filter_map(|(applies, error)| applies.then_some(error)).collect()
    }

    fn removal_refusals(&self, victim: Option<Tag>, as_directory: bool) -> Vec<(bool, Error)> {
        let Some(victim) = victim else { return vec![(true, Error::NotFound)] };
        let directory = self.inodes[&victim].directory;
        vec![
            (directory && !as_directory, Error::IsDirectory),
            (!directory && as_directory, Error::NotDirectory),
            (self.children(victim).next().is_some(), Error::NotEmpty),
        ]
    }

    fn rename_refusals(&self, from: &Place, to: &Place, how: Rename) -> Vec<(bool, Error)> {
        let (moved, victim) = (self.find(from), self.find(to));
        let mut reasons = vec![
            (moved.is_none() || self.links(to.dir.tag) == 0, Error::NotFound),
            (victim.is_none() && how == Rename::Exchange, Error::NotFound),
            (victim.is_some() && how == Rename::NoReplace, Error::Exists),
            (moved.is_some_and(|moved| self.contains(moved, to.dir.tag)), Error::Invalid),
        ];
        match (moved, victim, how) {
            (Some(moved), Some(victim), Rename::Replace) if moved != victim => {
                reasons.extend(self.removal_refusals(Some(victim), self.inodes[&moved].directory));
            }
            (_, Some(victim), Rename::Exchange) => {
                reasons.push((self.contains(victim, from.dir.tag), Error::Invalid));
            }
            _ => {}
        }
        reasons
    }

    /// Whether `call`, which is not refused, gives `output`.
    fn gives(&self, call: &Call, output: &Output) -> bool {
        let tag = call.subject().tag;
        let inode @ Inode { directory, contents, xattr, .. } = &*self.inodes[&tag];
        match (call, output) {
            (Call::Stat(_), Output::Stat { size, links }) => {
                (*directory || *size == contents.size) && *links == self.links(tag)
            }
            (Call::Stat(_), Output::StatInDoubt { links, left_out }) => {
                links.abs_diff(self.links(tag)) <= *left_out
            }
            (Call::Permissions(_), Output::Permissions { group, mode }) => {
                (*group, *mode) == (inode.group, inode.mode())
            }
            (Call::Read(_, bytes), Output::Bytes(seen)) => contents.gives(bytes, seen),
            (Call::Xattr(_), Output::Bytes(seen)) => xattr.is_some_and(|ink| ink.as_slice() == seen),
            (Call::Append(..), Output::Offset(offset)) => *offset == contents.size,
            (Call::Lookup(at), Output::Found(found)) => self.find(at) == Some(found.tag),
            (Call::Create(_, tag, _), Output::Found(found)) => *tag == found.tag,
            (Call::List(_), Output::Letters(letters)) => {
                self.children(tag).map(|(letter, _)| letter).eq(letters.iter().copied())
            }
            (_, output) => *output == Output::Done,
        }
    }

    fn changed_by(mut self, call: &Call) -> Self {
        match call {
            Call::Write(file, offset, ink) => self.inode_mut(file).contents.write(*offset, *ink),
            Call::Append(file, ink) => {
                let Inode { contents, new_mode, .. } = self.inode_mut(file);
                contents.write(contents.size, *ink);
                *new_mode = new_mode.map(|mode| mode & !SET_UID);
            }
            Call::Truncate(file, size) => self.inode_mut(file).contents.truncate(*size),
            Call::Punch(file, bytes) => self.inode_mut(file).contents.punch(bytes.clone()),
            Call::As(_, call) => return self.changed_by(call),
            Call::SetMode(it, mode) => self.inode_mut(it).new_mode = Some(*mode),
            Call::SetGroup(it, group) => self.inode_mut(it).group = *group,
            Call::SetXattr(it, ink) => self.inode_mut(it).xattr = Some(*ink),
            Call::Create(at, tag, kind) => {
                let inode = Inode { directory: *kind == Kind::Directory, ..Inode::default() };
                self.inodes.insert(*tag, Rc::new(inode));
                self.point(at, Some(*tag));
            }
            Call::Link(file, to) => self.point(to, Some(file.tag)),
            Call::Unlink(at) | Call::Rmdir(at) => self.point(at, None),
            Call::Rename(from, to, how) => {
                let (moved, victim) = (self.find(from), self.find(to));
                if moved != victim {
                    self.point(from, victim.filter(|_| *how == Rename::Exchange));
                    self.point(to, moved);
                }
            }
            Call::Stat(_) | Call::Read(..) | Call::Xattr(_) | Call::Lookup(_) | Call::List(_) => {}
            Call::Permissions(_) | Call::Prune(_) | Call::FileLock(..) | Call::AtOnce(..) => {}
        }
        self
    }

    fn inode_mut(&mut self, handle: &Handle) -> &mut Inode {
        Rc::make_mut(self.inodes.get_mut(&handle.tag).expect("the caller checked that it exists"))
    }

    fn point(&mut self, at: &Place, to: Option<Tag>) {
        match to {
            Some(tag) => self.names.insert((at.dir.tag, at.letter), tag),
            None => self.names.remove(&(at.dir.tag, at.letter)),
        };
    }

    pub(super) fn find(&self, at: &Place) -> Option<Tag> {
        self.names.get(&(at.dir.tag, at.letter)).copied()
    }

    fn children(&self, dir: Tag) -> impl Iterator<Item = (u8, Tag)> {
        self.names.range((dir, 0)..=(dir, u8::MAX)).map(|((_, letter), child)| (*letter, *child))
    }

    /// Whether `tag` is `top` or lies below it.
    fn contains(&self, top: Tag, tag: Tag) -> bool {
        top == tag || self.children(top).any(|(_, child)| self.contains(child, tag))
    }

    fn links(&self, tag: Tag) -> u32 {
        let names = self.names.values().filter(|named| **named == tag).count() as u32;
        if names == 0 || !self.inodes[&tag].directory {
            return names;
        }
        2 + self.children(tag).filter(|(_, child)| self.inodes[child].directory).count() as u32
    }
}
