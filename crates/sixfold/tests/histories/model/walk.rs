//! Walks a call's paths, one permission check or one name at a time.

use libc::{EACCES, ELOOP, ENOENT, ENOTDIR};

use super::{Flow, Id, Step, Stop};
use crate::call::{Call, Kind, Name, Opening, Path};

/// Linux follows this many symbolic links in one path.
const SYMLINKS_MAX: u8 = 40;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Walk {
    pub(super) at: Id,
    /// How many of the path's names lie behind.
    passed: u8,
    /// The target of a symbolic link, which stands in for the path's next name.
    detour: Option<Name>,
    symlinks: u8,
    may_search: bool,
}

/// What a walk does about the path's last name.
#[derive(Clone, Copy, PartialEq)]
enum Last {
    Follow,
    NoFollow,
    /// The walk ends in the directory, and the operation looks the name up.
    Leave,
}

fn paths(call: &Call) -> [Option<(&Path, Last)>; 2] {
    use Call::*;
    match call {
        Link(from, to) => [Some((from, Last::NoFollow)), Some((to, Last::Leave))],
        Rename(from, to, _) => [Some((from, Last::Leave)), Some((to, Last::Leave))],
        Open(path, _, Opening::Create(_) | Opening::Exclusive(_), _) => [Some((path, Last::Leave)), None],
        Mkdir(path, _) | Symlink(path, _) | Unlink(path) | Rmdir(path) => [Some((path, Last::Leave)), None],
        Lstat(path) | Readlink(path) => [Some((path, Last::NoFollow)), None],
        Open(path, ..) | Stat(path) | Access(path, _) | Chmod(path, _) | Chown(path, _) | Chgrp(path, _) => {
            [Some((path, Last::Follow)), None]
        }
        _ => [None, None],
    }
}

impl Step<'_> {
    /// Takes one step along a path, unless all paths have been walked. Says whether it took one.
    pub(super) fn walk(&mut self) -> Flow<bool> {
        let index = self.progress.reached.iter().flatten().count();
        let Some(&Some((path, last))) = paths(&self.record.call).get(index) else { return Ok(false) };
        let mut walk = match self.progress.walk.take() {
            Some(walk) => walk,
            None => {
                let at = self.tree.numbered(self.record.used[index].number).ok_or(Stop::Disagrees)?.id;
                Walk { at, passed: 0, detour: None, symlinks: 0, may_search: false }
            }
        };
        let names_left = |walk: Walk| path.names.len() - usize::from(walk.passed);
        if walk.may_search {
            let name = walk.detour.unwrap_or(path.names[usize::from(walk.passed)]);
            let Some(child) = self.tree.child(walk.at, name) else {
                return self.answer(self.failed_with(ENOENT));
            };
            if child.kind == Kind::Symlink && (names_left(walk) > 1 || last == Last::Follow) {
                self.refuse(&[(walk.symlinks == SYMLINKS_MAX, ELOOP)])?;
                walk = Walk {
                    detour: Some(child.target),
                    symlinks: walk.symlinks + 1,
                    may_search: false,
                    ..walk
                };
            } else {
                walk =
                    Walk { at: child.id, passed: walk.passed + 1, detour: None, may_search: false, ..walk };
            }
        } else if names_left(walk) > 0 {
            let directory = self.tree.get(walk.at);
            self.refuse(&[(!directory.is_directory(), ENOTDIR)])?;
            if directory.links == 0 && self.failed_with(ENOENT) {
                return Err(Stop::Returned);
            }
            self.refuse(&[(!directory.permits(self.user, 1), EACCES)])?;
            walk.may_search = true;
        }
        if names_left(walk) == 0 || (last == Last::Leave && names_left(walk) == 1 && walk.may_search) {
            self.progress.reached[index] = Some(walk.at);
        } else {
            self.progress.walk = Some(walk);
        }
        Ok(true)
    }
}
