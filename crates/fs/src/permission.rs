//! Who may do what to an inode. These are Linux's rules, and every check in Sixfold is made here.
//!
//! The leader of an inode's log calls them from an operation, in the same step as the change, so no `chmod` or
//! `chown` can come between the check and its use. Reads and writes through an open file are not checked again.
//!
//! A caller's groups and capabilities cost a mount some system calls to find, and most checks do not depend on
//! them. So each condition has three values, where `None` means that it depends on what is not known. A rule
//! that ends in `None` fails as [`Error::Undetermined`], and the mount tries again with more.

use std::ops::{BitOr, Range};

use crate::access_list::{Grants, Lists, digest};
use crate::identity::{Capability, Identity, Permissions, Privileges, Vouch};
use crate::inode::{Attrs, Kind};
use crate::item::NTACL;
use crate::ops::{Heritage, SetAttrs, SetTime};
use crate::{Error, Result};

const SET_UID: u16 = 0o4000;
const SET_GID: u16 = 0o2000;
const STICKY: u16 = 0o1000;
const MASK: u16 = 0o070;
const GROUP_EXECUTE: u16 = 0o010;
const ANY_EXECUTE: u16 = 0o111;

/// Some of the rights to read, write and execute.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rights(u16);

impl Rights {
    /// To read a file, or list a directory.
    pub const READ: Self = Self(4);
    /// To write a file, or change a directory's entries.
    pub const WRITE: Self = Self(2);
    /// To run a file, or look a name up in a directory.
    pub const EXECUTE: Self = Self(1);

    /// Whether any of them is among the last three `bits`.
    pub(crate) fn meet(self, bits: u16) -> bool {
        bits & self.0 != 0
    }

    fn are_in(self, bits: u16) -> bool {
        bits & self.0 == self.0
    }
}

impl BitOr for Rights {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

/// One caller before one inode.
#[derive(Clone, Copy)]
pub(crate) struct Check<'a> {
    pub(crate) caller: &'a Identity,
    pub(crate) file: Permissions,
    pub(crate) lists: &'a Lists,
}

impl Check<'_> {
    /// Whether the mode or the access list gives the caller these rights, or a capability overrides it.
    pub(crate) fn access(self, rights: Rights) -> Result<()> {
        let Permissions { inode, mode, gid, .. } = self.file;
        let (as_member, as_stranger) = (rights.are_in(mode >> 3), rights.are_in(mode));
        let by_mode = if self.is_owner() {
            Some(rights.are_in(mode >> 6))
        } else if let Some(grants) = self.lists.grants.as_deref().filter(|_| mode & MASK != 0) {
            // Linux reads no list whose mask is empty, and so counts those whom it names among the others.
            self.is_granted(grants, rights)
        } else if as_member == as_stranger {
            Some(as_stranger)
        } else {
            self.is_in_group(gid).map(|is_member| if is_member { as_member } else { as_stranger })
        };
        let only_reads =
            if inode.is_directory() { !Rights::WRITE.are_in(rights.0) } else { rights == Rights::READ };
        // Not even the superuser may run a file that nobody may run.
        let can_override =
            inode.is_directory() || !Rights::EXECUTE.are_in(rights.0) || mode & ANY_EXECUTE != 0;
        let by_capability = either(
            if only_reads { self.has(Capability::DacReadSearch) } else { Some(false) },
            if can_override { self.has(Capability::DacOverride) } else { Some(false) },
        );
        match either(by_mode, by_capability) {
            None if self.has_another_list() => Err(Error::Undetermined(self.file)),
            condition => self.demand(condition, Error::Denied),
        }
    }

    /// Whether the caller's kernel has gone by an access list that has been replaced since.
    fn has_another_list(self) -> bool {
        let seen =
            self.vouch().and_then(|it| it.list).filter(|_| !self.is_owner() && self.file.mode & MASK != 0);
        seen.is_some_and(|seen| seen != digest(self.lists.grants.as_deref()))
    }

    fn vouch(self) -> Option<Vouch> {
        let Privileges::Vouched(vouches) = &self.caller.privileges else { return None };
        vouches.iter().copied().find(|it| *it == Vouch::new(self.file, it.list))
    }

    /// What a list says of a caller who is not the owner. Of the caller's groups, one must have all the rights by itself.
    fn is_granted(self, grants: &Grants, rights: Rights) -> Option<bool> {
        let Permissions { mode, gid, .. } = self.file;
        let suffice = |bits: u16| rights.are_in(bits & mode >> 3);
        if let Some((_, bits)) = grants.users.iter().find(|(uid, _)| *uid == self.caller.uid) {
            return Some(suffice(*bits));
        }
        let is_in_any = |that_suffices: bool| {
            let groups = grants.groups.iter().copied().chain([(gid, grants.own_group)]);
            let chosen = groups.filter(|(_, bits)| suffice(*bits) == that_suffices);
            chosen.map(|(gid, _)| self.is_in_group(gid)).fold(Some(false), either)
        };
        let as_stranger =
            if rights.are_in(mode) { is_in_any(false).map(|is_in| !is_in) } else { Some(false) };
        either(is_in_any(true), as_stranger)
    }

    /// Whether the caller owns the inode, or may act as if it did.
    pub(crate) fn ownership(self) -> Result<()> {
        self.demand(self.acts_as_owner(), Error::NotPermitted)
    }

    /// Whether this directory lets the caller remove only the names of what the caller owns.
    pub(crate) fn is_restricted_by_sticky_bit(self) -> bool {
        self.file.mode & STICKY != 0
            && !self.is_owner()
            && !matches!(self.caller.privileges, Privileges::All | Privileges::PastSeals)
    }

    /// Checks a change of attributes, and gives the mode that the inode is to have after it.
    pub(crate) fn set_attrs(self, set: &SetAttrs) -> Result<u16> {
        if set.size.is_some() && !set.is_through_open_file {
            self.access(Rights::WRITE)?;
        }
        let or_chown =
            |allowed| self.demand(either(allowed, self.has(Capability::Chown)), Error::NotPermitted);
        if let Some(uid) = set.uid {
            or_chown(Some(self.is_owner() && uid == self.file.uid))?;
        }
        if let Some(gid) = set.gid {
            let is_callers = either(Some(gid == self.file.gid), self.is_in_group(gid));
            or_chown(if self.is_owner() { is_callers } else { Some(false) })?;
        }
        match (set.atime, set.mtime) {
            (None, None) => {}
            // A truncation moves the mtime, as a write does.
            (None, Some(SetTime::Now)) if set.size.is_some() => {}
            (Some(SetTime::Now), Some(SetTime::Now)) => self.touch()?,
            _ => self.ownership()?,
        }
        match set.mode {
            Some(mode) => {
                self.ownership()?;
                self.mode_for_group(mode & 0o7777, set.gid.unwrap_or(self.file.gid))
            }
            None if set.drop_set_id && (set.uid.is_some() || set.gid.is_some()) => self.mode_without_set_id(),
            None if set.drop_set_id && set.size.is_none() => self.mode_after_empty_chown(),
            None if set.drop_set_id => self.mode_after_write(),
            None => Ok(self.file.mode),
        }
    }

    /// The mode of a file once the caller has changed its contents.
    pub(crate) fn mode_after_write(self) -> Result<u16> {
        if self.file.mode & (SET_UID | SET_GID) == 0 || self.keeps(self.has_globally(Capability::Fsetid))? {
            return Ok(self.file.mode);
        }
        self.mode_without_set_id()
    }

    /// The mode after a `chown` that names neither owner nor group. Anybody may ask for that, unless it drops a bit.
    fn mode_after_empty_chown(self) -> Result<u16> {
        let mode = self.mode_without_set_id()?;
        if mode == self.file.mode || self.keeps(self.acts_as_owner())? {
            Ok(mode)
        } else {
            Err(Error::NotPermitted)
        }
    }

    /// Gives a new inode in this directory all that it takes from there. A default list takes the place of the umask.
    ///
    /// The directory's vote checks the `heritage`, so nothing may come from the directory in any other way.
    pub(crate) fn inherit(self, heritage: &Heritage, child: Attrs, umask: u16) -> Result<(Attrs, Lists)> {
        let &Heritage { group, ref list, project, writes_behind } = heritage;
        let is_directory = child.kind == Kind::Directory;
        let mode = match group {
            Some(_) if is_directory => child.mode | SET_GID,
            Some(gid) if child.mode & GROUP_EXECUTE != 0 => self.mode_for_group(child.mode, gid)?,
            _ => child.mode,
        };
        let (mode, lists) = match list {
            _ if child.kind == Kind::Symlink => (mode, Lists::default()),
            None => (mode & !(umask & 0o777), Lists::default()),
            Some(list) => {
                let default = is_directory.then(|| list.clone());
                let lists = Lists { grants: list.grants.clone(), default, has_lost_grants: false };
                (mode & (list.mode | !0o777), lists)
            }
        };
        Ok((Attrs { mode, gid: group.unwrap_or(child.gid), project, writes_behind, ..child }, lists))
    }

    /// Whether the caller may read or write the extended attribute called `name`.
    pub(crate) fn xattr(self, name: &[u8], rights: Rights) -> Result<()> {
        if name == NTACL && rights != Rights::WRITE {
            return Ok(());
        }
        if name.starts_with(b"trusted.") || name == NTACL {
            let refusal = if rights == Rights::WRITE { Error::NotPermitted } else { Error::NoXattr };
            return self.demand(self.has_globally(Capability::SysAdmin), refusal);
        }
        if rights == Rights::WRITE && self.file.inode.is_directory() && self.file.mode & STICKY != 0 {
            self.ownership()?;
        }
        self.access(rights)
    }

    /// Setting both times to the present needs ownership or the right to write.
    fn touch(self) -> Result<()> {
        match (self.ownership(), self.access(Rights::WRITE)) {
            (Ok(()), _) | (_, Ok(())) => Ok(()),
            (Err(Error::NotPermitted), refusal) | (refusal, _) => refusal,
        }
    }

    /// Nobody may make a program run as a group to which they do not belong. The bit is dropped in silence.
    fn mode_for_group(self, mode: u16, gid: u32) -> Result<u16> {
        if mode & SET_GID == 0 {
            return Ok(mode);
        }
        Ok(if self.decide(self.speaks_for_group(gid))? { mode } else { mode & !SET_GID })
    }

    /// A set-group-id bit on a file that its group cannot run survives a change by a member of that group.
    fn mode_without_set_id(self) -> Result<u16> {
        let Permissions { mode, gid, .. } = self.file;
        let keeps_gid =
            mode & (SET_GID | GROUP_EXECUTE) == SET_GID && self.keeps(self.speaks_for_group(gid))?;
        Ok(mode & !if keeps_gid { SET_UID } else { SET_UID | SET_GID })
    }

    /// A kernel that lets a write through vouches for no privilege, so a set-id bit in doubt is dropped.
    fn keeps(self, condition: Option<bool>) -> Result<bool> {
        match self.caller.privileges {
            Privileges::Vouched(_) => Ok(condition == Some(true)),
            _ => self.decide(condition),
        }
    }

    fn demand(self, condition: Option<bool>, refusal: Error) -> Result<()> {
        if self.decide(condition)? { Ok(()) } else { Err(refusal) }
    }

    fn decide(self, condition: Option<bool>) -> Result<bool> {
        condition.or_else(|| self.vouch().map(|_| true)).ok_or(Error::Undetermined(self.file))
    }

    fn is_owner(self) -> bool {
        self.caller.uid == self.file.uid
    }

    fn acts_as_owner(self) -> Option<bool> {
        either(Some(self.is_owner()), self.has(Capability::Fowner))
    }

    fn speaks_for_group(self, gid: u32) -> Option<bool> {
        either(self.is_in_group(gid), self.has(Capability::Fsetid))
    }

    fn is_in_group(self, gid: u32) -> Option<bool> {
        match &self.caller.privileges {
            _ if gid == self.caller.gid => Some(true),
            Privileges::All | Privileges::PastSeals => Some(false),
            Privileges::Known(known) => Some(known.groups.contains(&gid)),
            Privileges::Unread | Privileges::Vouched(_) => None,
        }
    }

    /// Whether the caller has a capability that counts for this inode.
    fn has(self, capability: Capability) -> Option<bool> {
        let maps = |ranges: &[Range<u32>], id| ranges.iter().any(|range| range.contains(&id));
        match &self.caller.privileges {
            Privileges::All | Privileges::PastSeals => Some(true),
            Privileges::Known(known) => Some(
                known.capabilities & capability.bit() != 0
                    && known.namespace.as_ref().is_none_or(|namespace| {
                        maps(&namespace.uids, self.file.uid) && maps(&namespace.gids, self.file.gid)
                    }),
            ),
            Privileges::Unread => None,
            // The kernel may have taken a former owner for the owner, so its word gives no user a capability.
            Privileges::Vouched(_) => (self.caller.uid != 0).then_some(false),
        }
    }

    /// Whether the caller has a capability that does not count when it is held in a user namespace.
    fn has_globally(self, capability: Capability) -> Option<bool> {
        match &self.caller.privileges {
            Privileges::Known(known) if known.namespace.is_some() => Some(false),
            _ => self.has(capability),
        }
    }
}

impl Heritage {
    /// All that a new inode takes from a directory with these attributes and lists.
    pub(crate) fn of(directory: &Attrs, lists: &Lists) -> Self {
        let &Attrs { mode, gid, project, writes_behind, .. } = directory;
        Self {
            group: (mode & SET_GID != 0).then_some(gid),
            list: lists.default.clone(),
            project,
            writes_behind,
        }
    }
}

fn either(one: Option<bool>, other: Option<bool>) -> Option<bool> {
    if one == Some(true) || other == Some(true) { Some(true) } else { one.and(other) }
}

#[cfg(test)]
mod tests;
