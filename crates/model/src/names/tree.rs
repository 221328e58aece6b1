//! A tiny volume, and the edits that links, removals and renames make to it.

use std::fmt;
use std::iter::successors;

/// Numbers the inodes in the order in which transactions visit them.
pub(super) type Id = u8;

pub(super) const VOLUME: Id = 0;
const FILE: Id = 1;
pub(super) const ROOT: Id = 2;
pub(super) const INODES: usize = 6;
/// The names that each directory has room for.
const NAMES: usize = 2;

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Inode {
    entries: [Option<Id>; NAMES],
    /// Names that lead here. With none, the inode is gone.
    links: u8,
    pub(super) parent: Id,
}

pub(super) type Tree = [Inode; INODES];

/// The root holds directories 4 and 5. Directory 4 holds the file, and directory 5 the empty directory 3.
pub(super) fn first_tree() -> Tree {
    let inode = |entries, parent| Inode { entries, links: 1, parent };
    let empty = |parent| inode([None; NAMES], parent);
    let root = inode([Some(4), Some(5)], ROOT);
    [empty(ROOT), empty(ROOT), root, empty(5), inode([Some(FILE), None], ROOT), inode([Some(3), None], ROOT)]
}

/// Whether every link count and parent is right, and everything alive hangs from the root.
pub(super) fn is_sound(tree: &Tree) -> bool {
    let at = |id: Id| tree[usize::from(id)];
    (FILE..INODES as Id).filter(|&id| id != ROOT).all(|id| {
        let inode = at(id);
        let names = tree.iter().flat_map(|it| it.entries).filter(|&entry| entry == Some(id)).count();
        let rooted = successors(Some(id), |&id| Some(at(id).parent)).take(INODES).any(|id| id == ROOT);
        let placed = match inode.links {
            0 => inode.entries == [None; NAMES],
            _ => id == FILE || rooted && at(inode.parent).entries.contains(&Some(id)),
        };
        placed && names == usize::from(inode.links)
    })
}

/// One inode's part in a transaction.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Edits {
    /// What each name must lead to now, and what it will lead to.
    names: [Option<(Option<Id>, Option<Id>)>; NAMES],
    links: i8,
    pub(super) parent: Option<Id>,
    pub(super) guard: bool,
}

impl Edits {
    pub(super) fn are_possible(&self, inode: &Inode) -> bool {
        let as_expected = |name: usize| self.names[name].is_none_or(|(from, _)| inode.entries[name] == from);
        inode.links > 0 && (0..NAMES).all(as_expected) && (self.links >= 0 || inode.entries == [None; NAMES])
    }

    pub(super) fn apply(&self, inode: &mut Inode) {
        for (entry, edit) in inode.entries.iter_mut().zip(self.names) {
            *entry = edit.map_or(*entry, |(_, to)| to);
        }
        inode.links = inode.links.saturating_add_signed(self.links);
        inode.parent = self.parent.unwrap_or(inode.parent);
    }

    /// Whether both change the same thing.
    pub(super) fn overlap(&self, other: &Self) -> bool {
        (0..NAMES).any(|name| self.names[name].is_some() && other.names[name].is_some())
            || self.links != 0 && other.links != 0
            || self.parent.is_some() && other.parent.is_some()
            || self.guard && other.guard
    }

    /// Whether this removes a directory in which `other` changes a name.
    pub(super) fn undercut(&self, other: &Self) -> bool {
        self.links < 0 && other.names != [None; NAMES]
    }
}

/// A transaction's edits, by inode.
pub(super) type Plan = [Edits; INODES];

/// A name in a directory.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Path(Id, usize);

impl fmt::Debug for Path {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}/{}", self.0, ["a", "b"][self.1])
    }
}

/// What a program asks for.
#[derive(Clone, Copy, Debug)]
pub(super) enum Call {
    LinkFile(Path),
    Remove(Path),
    Rename(Path, Path),
}

impl Call {
    pub(super) fn all() -> impl Iterator<Item = Self> {
        let paths = || (ROOT..INODES as Id).flat_map(|dir| (0..NAMES).map(move |name| Path(dir, name)));
        let renames = paths().flat_map(move |from| paths().map(move |to| Self::Rename(from, to)));
        paths().map(Self::LinkFile).chain(paths().map(Self::Remove)).chain(renames)
    }

    /// The edits, going by lookups made now. `None` if those lookups end the call already.
    pub(super) fn plan(self, tree: &Tree) -> Option<Plan> {
        let mut plan = Plan::default();
        let look = |Path(dir, name)| tree[usize::from(dir)].entries[name];
        let mut point = |path: Path, to| plan[usize::from(path.0)].names[path.1] = Some((look(path), to));
        match self {
            Self::LinkFile(path) => {
                look(path).is_none().then(|| point(path, Some(FILE)))?;
                plan[usize::from(FILE)].links = 1;
            }
            Self::Remove(path) => {
                point(path, None);
                plan[usize::from(look(path)?)].links = -1;
            }
            Self::Rename(from, to) => {
                let moved = look(from)?;
                point(from, None);
                point(to, Some(moved));
                if let Some(victim) = look(to) {
                    let replaceable = victim != moved && (victim == FILE) == (moved == FILE);
                    replaceable.then(|| plan[usize::from(victim)].links = -1)?;
                }
                if moved != FILE && from.0 != to.0 {
                    plan[usize::from(moved)].parent = Some(to.0);
                    plan[usize::from(VOLUME)].guard = true;
                }
            }
        }
        Some(plan)
    }
}
