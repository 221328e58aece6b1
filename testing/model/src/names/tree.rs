//! The reference: what each call does to a small tree when it runs alone.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::iter::successors;
use std::ops::{Index, IndexMut};

use self::Id::*;
use crate::set::Set;

/// An inode. Those from `F` to `File2` are files, and the rest are directories.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[expect(missing_docs, reason = "`scenarios` says where each is")]
pub enum Id {
    #[default]
    Root,
    P,
    Q,
    R,
    S,
    F,
    G,
    H,
    I,
    // One of each kind for each client to create.
    File0,
    File1,
    File2,
    Directory0,
    Directory1,
    Directory2,
}

pub(super) const IDS: [Id; 15] =
    [Root, P, Q, R, S, F, G, H, I, File0, File1, File2, Directory0, Directory1, Directory2];
/// How many names each directory has room for.
pub(super) const NAMES: u8 = 4;

impl Id {
    pub(super) fn is_directory(self) -> bool {
        !(F..=File2).contains(&self)
    }
}

/// A directory, and which of its names.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Name(pub Id, pub u8);

impl fmt::Debug for Name {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:?}/{}", self.0, char::from(b'a' + self.1))
    }
}

/// What a program asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Call {
    /// Makes a file.
    Create(Name),
    /// Makes a directory.
    Mkdir(Name),
    /// Gives a file another name.
    Link(Id, Name),
    /// Removes a file's name.
    Unlink(Name),
    /// Removes an empty directory.
    Rmdir(Name),
    /// Moves the first name to the second, and replaces whatever is there.
    Rename(Name, Name),
    /// Swaps two names.
    Exchange(Name, Name),
    /// Takes away the right to write a directory.
    Chmod(Id),
}

impl Call {
    /// The name that is made, replaced or removed, and a rename's other name.
    pub(super) fn names(self) -> [Option<Name>; 2] {
        match self {
            Self::Create(name) | Self::Mkdir(name) | Self::Link(_, name) => [Some(name), None],
            Self::Unlink(name) | Self::Rmdir(name) => [Some(name), None],
            Self::Rename(source, target) | Self::Exchange(source, target) => [Some(target), Some(source)],
            Self::Chmod(_) => [None, None],
        }
    }

    /// The inode that a create or a link gives a name to.
    pub(super) fn arrival(self, client: usize) -> Option<Id> {
        match self {
            Self::Create(_) => Some([File0, File1, File2][client]),
            Self::Mkdir(_) => Some([Directory0, Directory1, Directory2][client]),
            Self::Link(file, _) => Some(file),
            _ => None,
        }
    }
}

/// What a call returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Outcome {
    Done,
    NotFound,
    Exists,
    /// `EISDIR` or `ENOTDIR`.
    WrongKind,
    NotEmpty,
    /// A directory would be inside itself.
    Invalid,
    Denied,
}

/// The default is an inode with a blank log: it is not born yet, or has been deleted.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Inode {
    pub(super) is_alive: bool,
    pub(super) names: [Option<Id>; NAMES as usize],
    /// A directory counts its own name and its subdirectories.
    pub(super) links: u8,
    pub(super) parent: Id,
    pub(super) is_read_only: bool,
}

impl Hash for Inode {
    /// In one piece, because a search spends much of its time here.
    fn hash<T: Hasher>(&self, hasher: &mut T) {
        let [a, b, c, d] = self.names.map(|entry| entry.unwrap_or(Root) as u8);
        let Self { is_alive, links, parent, is_read_only, names: _ } = *self;
        hasher.write(&[a, b, c, d, is_alive.into(), links, parent as u8, is_read_only.into()]);
    }
}

impl Inode {
    pub(super) fn born_in(parent: Id) -> Self {
        Self { is_alive: true, links: 1, parent, ..Self::default() }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.names.iter().all(Option::is_none)
    }

    pub(super) fn set_name(&mut self, name: u8, to: Option<Id>) {
        let from = std::mem::replace(&mut self.names[usize::from(name)], to);
        self.links = (self.links + subdirectories(to)).saturating_sub(subdirectories(from));
    }
}

/// What an entry adds to its directory's link count.
pub(super) fn subdirectories(entry: Option<Id>) -> u8 {
    entry.is_some_and(Id::is_directory).into()
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Tree([Inode; IDS.len()]);

impl Index<Id> for Tree {
    type Output = Inode;

    fn index(&self, id: Id) -> &Inode {
        &self.0[id as usize]
    }
}

impl IndexMut<Id> for Tree {
    fn index_mut(&mut self, id: Id) -> &mut Inode {
        &mut self.0[id as usize]
    }
}

impl Tree {
    /// `F` has two names, and `S` is empty.
    pub(super) fn first() -> Self {
        let mut tree = Self::default();
        tree[Root] = Inode::born_in(Root);
        for (directory, entries) in [(Root, &[P, Q, R][..]), (P, &[F, G, I]), (Q, &[F, H]), (R, &[S])] {
            (0..).zip(entries).for_each(|(name, &id)| tree.add_link(id, Name(directory, name)));
        }
        tree
    }

    pub(super) fn at(&self, Name(directory, name): Name) -> Option<Id> {
        self[directory].names[usize::from(name)]
    }

    /// Whether a directory is `ancestor` or below it. The walk is bounded, in case the parents form a loop.
    pub(super) fn is_inside(&self, directory: Id, ancestor: Id) -> bool {
        successors(Some(directory), |&at| Some(self[at].parent)).take(6).any(|at| at == ancestor)
    }

    /// What the call may return now. If several errors apply, any of them will do.
    pub(super) fn outcomes(&self, call: Call) -> Set {
        use Outcome::*;
        let mut outcomes = Set::default();
        let mut note = |outcome: Outcome, applies: bool| {
            outcomes = if applies { outcomes.with(outcome as u8) } else { outcomes };
        };
        for Name(directory, _) in call.names().into_iter().flatten() {
            note(NotFound, self[directory].links == 0);
            note(Denied, self[directory].is_read_only);
        }
        let [found, moved] = call.names().map(|name| self.at(name?));
        let is_full = found.is_some_and(|victim| !self[victim].is_empty());
        match call {
            Call::Create(_) | Call::Mkdir(_) => note(Exists, found.is_some()),
            Call::Link(file, _) => {
                note(Exists, found.is_some());
                note(NotFound, self[file].links == 0);
            }
            Call::Unlink(_) | Call::Rmdir(_) => {
                note(NotFound, found.is_none());
                note(WrongKind, found.is_some_and(|it| it.is_directory() != matches!(call, Call::Rmdir(_))));
                note(NotEmpty, is_full);
            }
            Call::Rename(..) | Call::Exchange(..) if moved.is_some() && moved == found => note(Done, true),
            Call::Rename(source, target) | Call::Exchange(source, target) => {
                let is_exchange = matches!(call, Call::Exchange(..));
                note(NotFound, moved.is_none() || is_exchange && found.is_none());
                let differ = moved.zip(found).is_some_and(|(a, b)| a.is_directory() != b.is_directory());
                note(WrongKind, !is_exchange && differ);
                note(NotEmpty, !is_exchange && is_full);
                for (entry, parent) in [(moved, target.0), (found.filter(|_| is_exchange), source.0)] {
                    let Some(entry) = entry.filter(|it| it.is_directory() && source.0 != target.0) else {
                        continue;
                    };
                    note(Invalid, self.is_inside(parent, entry));
                    note(Denied, self[entry].is_read_only);
                }
            }
            Call::Chmod(directory) => note(NotFound, self[directory].links == 0),
        }
        if outcomes.count() == 0 { outcomes.with(Done as u8) } else { outcomes }
    }

    /// Runs a call that succeeds.
    pub(super) fn run(&mut self, call: Call, client: usize) {
        match (call, call.names().map(|name| self.at(name?))) {
            (Call::Create(name) | Call::Mkdir(name) | Call::Link(_, name), _) => {
                self.add_link(call.arrival(client).expect("these calls name an inode"), name)
            }
            (Call::Unlink(name) | Call::Rmdir(name), _) => self.remove_link(name),
            (Call::Rename(..), [found, moved]) if found == moved => {}
            (Call::Rename(source, target), [_, moved]) => {
                self.remove_link(target);
                self.put(target, moved);
                self.put(source, None);
            }
            (Call::Exchange(source, target), [found, moved]) => {
                self.put(target, moved);
                self.put(source, found);
            }
            (Call::Chmod(directory), _) => self[directory].is_read_only = true,
        }
    }

    fn add_link(&mut self, id: Id, name: Name) {
        (self[id].is_alive, self[id].links) = (true, self[id].links + 1);
        self.put(name, Some(id));
    }

    fn remove_link(&mut self, name: Name) {
        if let Some(victim) = self.at(name) {
            self[victim].links -= 1;
        }
        self.put(name, None);
    }

    fn put(&mut self, Name(directory, name): Name, entry: Option<Id>) {
        self[directory].set_name(name, entry);
        if let Some(subdirectory) = entry.filter(|it| it.is_directory()) {
            self[subdirectory].parent = directory;
        }
    }
}
