//! Calls on one inode: its attributes and its bytes.

use libc::{EACCES, EINVAL, EISDIR, ELOOP, ENODATA, EPERM};

use super::names::last_name;
use super::{Flow, Id, Inode, Step, Stop};
use crate::call::{Access, COPIED, HEAD, Kind, Opening, Outcome, Path};

impl Step<'_> {
    /// Linux finds or creates the file, then checks its permissions, and then truncates it.
    pub(super) fn open(&mut self, path: &Path, access: Access, opening: Opening) -> Flow {
        if let (Opening::Create(mode) | Opening::Exclusive(mode), 0) = (opening, self.progress.stage) {
            let existing = self.tree.child(self.reached(0).id, last_name(path));
            if let (Some(existing), Opening::Create(_)) = (existing, opening) {
                self.progress.reached[0] = Some(existing.id);
                return self.next_stage();
            }
            let id = self.make(path, Kind::File, mode, 0)?;
            return self.opened(id);
        }
        let (inode, truncates) = (self.reached(0), opening == Opening::Truncate);
        if opening == Opening::Existing && self.await_move(Some(inode)) {
            return Ok(());
        }
        if truncates && self.progress.stage == 1 {
            self.truncate(inode, 0)?;
            return self.opened(inode.id);
        }
        self.refuse(&[
            (inode.kind == Kind::Symlink, ELOOP),
            (inode.is_directory() && (access != Access::Read || opening != Opening::Existing), EISDIR),
            (!inode.permits(self.user, access.bits() | if truncates { 2 } else { 0 }), EACCES),
        ])?;
        if truncates { self.next_stage() } else { self.opened(inode.id) }
    }

    fn opened(&mut self, id: Id) -> Flow {
        let Outcome::Opened(number) = self.record.outcome else { return self.answer(false) };
        self.identify(id, number)?;
        Err(Stop::Returned)
    }

    /// Linux changes a link count a moment before or after the name, so a count that races is not judged.
    pub(super) fn stat(&mut self) -> Flow {
        let Outcome::Attributes(seen) = self.record.outcome else { return Err(Stop::Disagrees) };
        let inode = self.reached(0);
        self.identify(inode.id, seen.number)?;
        self.answer(
            (seen.kind, seen.mode, seen.uid, seen.gid) == (inode.kind, inode.mode, inode.uid, inode.gid)
                && (inode.kind != Kind::File || seen.size == inode.contents.size)
                && (inode.is_directory() || self.entry.races_with_links || seen.links == inode.links),
        )
    }

    pub(super) fn readlink(&mut self) -> Flow {
        let inode = self.reached(0);
        self.refuse(&[(inode.kind != Kind::Symlink, EINVAL)])?;
        self.answer(self.record.outcome == Outcome::Target(inode.target))
    }

    pub(super) fn access(&mut self, access: Access) -> Flow {
        self.refuse(&[(!self.reached(0).permits(self.user, access.bits()), EACCES)])?;
        self.succeed()
    }

    pub(super) fn chmod(&mut self, mode: u32) -> Flow {
        self.change_attributes(true, |inode| inode.mode = mode)
    }

    pub(super) fn chown(&mut self, uid: u32) -> Flow {
        self.change_attributes(uid == self.reached(0).uid, |inode| inode.uid = uid)
    }

    pub(super) fn chgrp(&mut self, gid: u32) -> Flow {
        let owner_may = gid == self.reached(0).gid || self.user.groups.contains(&gid);
        self.change_attributes(owner_may, |inode| inode.gid = gid)
    }

    fn change_attributes(&mut self, owner_may: bool, change: impl FnOnce(&mut Inode)) -> Flow {
        let inode = self.reached(0);
        self.excuse_fenced(inode)?;
        self.refuse(&[(!inode.obeys(self.user) || (self.user.uid != 0 && !owner_may), EPERM)])?;
        self.check_fence(inode)?;
        change(self.tree.edit(inode.id));
        self.succeed()
    }

    pub(super) fn set_xattr(&mut self, value: Option<u8>) -> Flow {
        let file = self.held()?;
        self.refuse(&[(!file.permits(self.user, 2), EACCES), (value.or(file.xattr).is_none(), ENODATA)])?;
        self.check_fence(file)?;
        self.tree.edit(file.id).xattr = value;
        self.succeed()
    }

    pub(super) fn get_xattr(&mut self) -> Flow {
        let file = self.held()?;
        self.refuse(&[(!file.permits(self.user, 4), EACCES), (file.xattr.is_none(), ENODATA)])?;
        self.answer(self.record.outcome == Outcome::Byte(file.xattr))
    }

    pub(super) fn truncate(&mut self, file: Inode, size: u8) -> Flow {
        self.check_fence(file)?;
        let contents = &mut self.tree.edit(file.id).contents;
        contents.size = size.into();
        contents.head[usize::from(size)..].fill(0);
        Ok(())
    }

    /// All bytes that no call will show count as one, which nobody writes. The search then has fewer trees to tell apart.
    pub(super) fn if_shown(&self, byte: u8) -> u8 {
        let shown = &self.entry.shown_later;
        if shown.contains(&byte) || shown.contains(&b'?') { byte } else { b'?' }
    }

    /// Writes one byte at an offset, or else at the end.
    pub(super) fn write(&mut self, offset: Option<u8>, byte: u8) -> Flow {
        let file = self.held()?;
        self.check_fence(file)?;
        let contents = &mut self.tree.edit(file.id).contents;
        let offset = offset.map_or(contents.size, u64::from);
        contents.size = contents.size.max(offset + 1);
        if let Some(place) = contents.head.get_mut(offset as usize) {
            *place = byte;
        }
        self.succeed()
    }

    pub(super) fn read_byte(&mut self, offset: u8) -> Flow {
        let contents = self.held()?.contents;
        let byte = (u64::from(offset) < contents.size).then_some(contents.head[usize::from(offset)]);
        self.answer(self.record.outcome == Outcome::Byte(byte))
    }

    /// A store beyond the end of the file is dropped, even if the file was long enough when it was mapped.
    pub(super) fn store(&mut self, offset: u8, byte: u8) -> Flow {
        if u64::from(offset) < self.held()?.contents.size {
            return self.write(Some(offset), byte);
        }
        self.answer(matches!(self.record.outcome, Outcome::Done | Outcome::Byte(None)))
    }

    /// A copy reads, and then writes.
    pub(super) fn copy(&mut self, offset: u8) -> Flow {
        if self.progress.stage == 1 {
            return self.write(Some(offset), self.progress.copied);
        }
        let contents = self.held()?.contents;
        if contents.size <= COPIED.into() {
            return self.answer(self.record.outcome == Outcome::Byte(None));
        }
        self.progress.copied = self.if_shown(contents.head[usize::from(COPIED)]);
        self.next_stage()
    }

    /// `sendfile` takes no lock, so the size and each byte may come from different moments. It shares its pages with the
    /// mappings on its mount, and so may see a store that is not yet committed.
    pub(super) fn sendfile(&mut self) -> Flow {
        let Outcome::Contents(seen) = self.record.outcome else { return Err(Stop::Disagrees) };
        let (contents, stores) = (self.held()?.contents, &self.entry.racing_stores);
        self.look_in_turn((0..HEAD + 1).map(|index| match seen.head.get(index) {
            Some(&byte) => {
                index as u64 >= seen.size
                    || byte == contents.head[index]
                    || stores.contains(&(index as u8, byte))
            }
            None => seen.size == contents.size,
        }))
    }
}
