//! A tiny volume, and the edits that links, removals, renames and exchanges make to it.

use std::fmt;
use std::iter::successors;

/// Numbers the inodes in the order in which transactions visit them.
pub(super) type Id = u8;

const FILE: Id = 0;
pub(super) const ROOT: Id = 1;
pub(super) const INODES: usize = 5;
/// The names that each directory has room for.
const NAMES: usize = 2;

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Inode {
    entries: [Option<Id>; NAMES],
    /// Names that lead here. With none, the inode is gone.
    pub(super) links: u8,
    pub(super) parent: Id,
}

pub(super) type Tree = [Inode; INODES];

/// The root holds directories 3 and 4. Directory 3 holds the file, and directory 4 the empty directory 2.
pub(super) fn first_tree() -> Tree {
    let inode = |entries, parent| Inode { entries, links: 1, parent };
    let empty = |parent| inode([None; NAMES], parent);
    let root = inode([Some(3), Some(4)], ROOT);
    [empty(ROOT), root, empty(4), inode([Some(FILE), None], ROOT), inode([Some(2), None], ROOT)]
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
    /// Whether that parent was seen to be a new one.
    pub(super) needs_walk: bool,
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

    /// Whether these edits take a name from a directory.
    pub(super) fn loses_name(&self, inode: Id) -> bool {
        inode != FILE && self.changes_place()
    }

    /// Whether a directory with these edits can vote.
    pub(super) fn are_only_names(&self) -> bool {
        self.names != [None; NAMES] && !self.changes_place()
    }

    fn changes_place(&self) -> bool {
        self.links != 0 || self.parent.is_some()
    }

    /// Whether both change the same thing.
    pub(super) fn overlap(&self, other: &Self) -> bool {
        (0..NAMES).any(|name| self.names[name].is_some() && other.names[name].is_some())
            || self.changes_place() && other.changes_place()
    }

    /// Whether this removes a directory in which `other` changes a name.
    pub(super) fn undercut(&self, other: &Self) -> bool {
        self.links < 0 && other.names != [None; NAMES]
    }
}

/// A transaction's edits, by inode.
pub(super) type Plan = [Edits; INODES];

/// A name in a directory.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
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
    Exchange(Path, Path),
}

impl Call {
    pub(super) fn all() -> impl Iterator<Item = Self> {
        let paths = || (ROOT..INODES as Id).flat_map(|dir| (0..NAMES).map(move |name| Path(dir, name)));
        let pairs = || paths().flat_map(move |from| paths().map(move |to| (from, to)));
        let renames = pairs().map(|(from, to)| Self::Rename(from, to));
        let exchanges =
            pairs().filter(|(one, other)| one < other).map(|(one, other)| Self::Exchange(one, other));
        paths().map(Self::LinkFile).chain(paths().map(Self::Remove)).chain(renames).chain(exchanges)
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
                note_move(&mut plan, moved, from, to);
            }
            Self::Exchange(one, other) => {
                let (first, second) = look(one).zip(look(other)).filter(|(first, second)| first != second)?;
                point(one, Some(second));
                point(other, Some(first));
                note_move(&mut plan, first, one, other);
                note_move(&mut plan, second, other, one);
            }
        }
        Some(plan)
    }
}

fn note_move(plan: &mut Plan, moved: Id, Path(from, _): Path, Path(to, _): Path) {
    if moved != FILE {
        let edits = &mut plan[usize::from(moved)];
        (edits.parent, edits.needs_walk) = (Some(to), from != to);
    }
}
