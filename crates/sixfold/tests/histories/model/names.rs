//! Calls that make, move, remove and list names.
//!
//! Linux holds the directory's lock from its permission check to the change, so those are one step. Checks that
//! depend on the owner or mode of the named inode come before that inode's lock is taken, so they are an earlier step.

use libc::{EACCES, EEXIST, EINVAL, EISDIR, ENOENT, ENOTDIR, ENOTEMPTY, EPERM};

use super::{Flow, Id, Inode, Step, Stop, Tree};
use crate::call::{Kind, Name, Outcome, Path, Renaming};

const WRITE_AND_SEARCH: u32 = 3;
const STICKY: u32 = 0o1000;

pub(super) fn last_name(path: &Path) -> Name {
    *path.names.last().expect("only calls on a descriptor have no names")
}

impl Tree {
    fn set_entry(&mut self, directory: Id, path: &Path, child: Option<Id>) {
        let old = std::mem::replace(&mut self.edit(directory).entries[usize::from(last_name(path))], child);
        child.into_iter().for_each(|id| self.edit(id).links += 1);
        old.into_iter().for_each(|id| self.edit(id).links -= 1);
    }

    fn is_within(&self, id: Id, ancestor: Inode) -> bool {
        id == ancestor.id
            || ancestor.entries.iter().flatten().any(|child| self.is_within(id, self.get(*child)))
    }
}

impl Inode {
    fn has_entries(&self) -> bool {
        self.entries.iter().any(Option::is_some)
    }
}

impl Step<'_> {
    fn reasons_not_to_add(&self, directory: Inode, path: &Path) -> [(bool, i32); 3] {
        [
            (directory.links == 0, ENOENT),
            (self.tree.child(directory.id, last_name(path)).is_some(), EEXIST),
            (!directory.permits(self.user, WRITE_AND_SEARCH), EACCES),
        ]
    }

    fn is_kept_by_sticky_bit(&self, directory: Inode, child: Option<Inode>) -> bool {
        directory.mode & STICKY != 0
            && !directory.obeys(self.user)
            && child.is_some_and(|child| !child.obeys(self.user))
    }

    /// Says whether the step just checked was the first of two. The second must find the same inodes.
    fn is_first_check(&mut self, children: [Option<Inode>; 2]) -> Flow<bool> {
        let found = children.map(|child| child.map(|child| child.id));
        if self.progress.stage == 0 {
            (self.progress.found, self.progress.stage) = (found, 1);
            return Ok(true);
        }
        if self.progress.found == found { Ok(false) } else { Err(Stop::Disagrees) }
    }

    pub(super) fn make(&mut self, path: &Path, kind: Kind, mode: u32, target: Name) -> Flow<Id> {
        let (directory, id) = (self.reached(0), self.entry.id);
        self.refuse(&self.reasons_not_to_add(directory, path))?;
        let inode = Inode { links: 0, target, ..Tree::newborn(id, self.record.start, kind, mode, self.user) };
        self.tree.inodes.insert(self.tree.inodes.partition_point(|other| other.id < id), inode);
        self.tree.set_entry(directory.id, path, Some(id));
        Ok(id)
    }

    pub(super) fn link(&mut self, to: &Path) -> Flow {
        let (source, directory) = (self.reached(0), self.reached(1));
        self.excuse_fenced(source)?;
        let mut errors = self.reasons_not_to_add(directory, to).to_vec();
        errors.extend([(source.is_directory(), EPERM), (source.links == 0, ENOENT)]);
        if self.progress.stage == 0 {
            // With `fs.protected_hardlinks`, which a machine may or may not have set.
            let is_unprotected =
                source.obeys(self.user) || (source.kind == Kind::File && source.permits(self.user, 6));
            if !is_unprotected && crate::trial::hard_links_are_protected() {
                errors.push((true, EPERM));
                return self.refuse(&errors);
            }
            return self.next_stage();
        }
        self.refuse(&errors)?;
        self.check_fence(source)?;
        self.tree.set_entry(directory.id, to, Some(source.id));
        self.succeed()
    }

    pub(super) fn remove(&mut self, path: &Path, is_rmdir: bool) -> Flow {
        let directory = self.reached(0);
        let victim = self.tree.child(directory.id, last_name(path));
        let is_first = self.progress.stage == 0;
        if is_rmdir && self.await_move(victim) {
            return Ok(());
        }
        victim.into_iter().try_for_each(|victim| self.excuse_fenced(victim))?;
        self.refuse(&[
            (victim.is_none(), ENOENT),
            (!directory.permits(self.user, WRITE_AND_SEARCH), EACCES),
            (is_first && self.is_kept_by_sticky_bit(directory, victim), EPERM),
            (
                victim.is_some_and(|victim| victim.is_directory() != is_rmdir),
                if is_rmdir { ENOTDIR } else { EISDIR },
            ),
            (victim.is_some_and(|victim| is_rmdir && victim.has_entries()), ENOTEMPTY),
        ])?;
        if self.is_first_check([victim, None])? {
            return Ok(());
        }
        victim.into_iter().try_for_each(|victim| self.check_fence(victim))?;
        self.tree.set_entry(directory.id, path, None);
        self.succeed()
    }

    pub(super) fn rename(&mut self, paths: [&Path; 2], how: Renaming) -> Flow {
        let directories = [self.reached(0), self.reached(1)];
        let children @ [source, target] =
            [0, 1].map(|side| self.tree.child(directories[side].id, last_name(paths[side])));
        let (is_exchange, is_first) = (how == Renaming::Exchange, self.progress.stage == 0);
        children.into_iter().flatten().try_for_each(|child| self.excuse_fenced(child))?;
        if how == Renaming::Replace && self.await_move(target) {
            return Ok(());
        }
        let holds_other_side = |side: usize| {
            children[side].is_some_and(|child| self.tree.is_within(directories[1 - side].id, child))
        };
        let mut errors = vec![
            (source.is_none() || directories[1].links == 0 || (is_exchange && target.is_none()), ENOENT),
            (how == Renaming::NoReplace && target.is_some(), EEXIST),
            (holds_other_side(0), EINVAL),
            (holds_other_side(1), if is_exchange { EINVAL } else { ENOTEMPTY }),
        ];
        if source.is_some() && source == target {
            return self.refuse(&errors).and_then(|()| self.succeed());
        }
        for side in [0, 1] {
            let (directory, child) = (directories[side], children[side]);
            let changes_parent = directories[0].id != directories[1].id && (side == 0 || is_exchange);
            let is_read_only_directory =
                child.is_some_and(|it| it.is_directory() && !it.permits(self.user, 2));
            errors.extend([
                (!directory.permits(self.user, WRITE_AND_SEARCH), EACCES),
                (is_first && self.is_kept_by_sticky_bit(directory, child), EPERM),
                (is_first && changes_parent && is_read_only_directory, EACCES),
            ]);
        }
        if let (Some(source), Some(target), false) = (source, target, is_exchange) {
            errors.extend([
                (source.is_directory() && !target.is_directory(), ENOTDIR),
                (!source.is_directory() && target.is_directory(), EISDIR),
                (target.has_entries(), ENOTEMPTY),
            ]);
        }
        self.refuse(&errors)?;
        if self.is_first_check(children)? {
            return Ok(());
        }
        children.into_iter().flatten().try_for_each(|child| self.check_fence(child))?;
        children.into_iter().flatten().for_each(|child| self.note_move(child));
        self.tree.set_entry(directories[1].id, paths[1], source.map(|source| source.id));
        self.tree.set_entry(
            directories[0].id,
            paths[0],
            target.filter(|_| is_exchange).map(|target| target.id),
        );
        self.succeed()
    }

    /// POSIX leaves it open whether a listing shows a name that comes or goes meanwhile.
    pub(super) fn list(&mut self) -> Flow {
        let Outcome::Listing(listed) = self.record.outcome else { return Err(Stop::Disagrees) };
        let entries = self.held()?.entries;
        self.look_in_turn(entries.iter().zip(listed).map(|(entry, is_listed)| entry.is_some() == is_listed))
    }
}
