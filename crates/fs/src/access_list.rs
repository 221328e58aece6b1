//! POSIX access lists, as they are stored. The `permission` module has the rules that use them.
//!
//! They are part of an inode's state, and so of every lease on its permissions. The entries for the owner, the mask and
//! others are not stored twice: they are the mode. So a `chmod` need not know of lists.

use std::sync::Arc;

use serde::Deserialize;

use crate::Rights;
use crate::inode::{Attrs, Kind};

/// The most users and groups that one list names. With its four other entries, it then fills the 4 KiB that FUSE reads.
pub const NAMED_MAX: usize = 507;

/// The two lists that an inode can have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum ListKind {
    /// Says who may use the inode itself.
    Access,
    /// What a directory hands down to new inodes.
    Default,
}

impl ListKind {
    /// Both of them.
    pub const ALL: [Self; 2] = [Self::Access, Self::Default];

    /// The extended attribute as which programs see the list.
    pub fn xattr_name(self) -> &'static [u8] {
        match self {
            Self::Access => b"system.posix_acl_access",
            Self::Default => b"system.posix_acl_default",
        }
    }
}

/// A whole list.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct AccessList {
    /// Nine permission bits. If there are `grants`, the middle three are their mask.
    pub mode: u16,
    /// The entries for which a mode has no room.
    pub grants: Option<Arc<Grants>>,
}

/// The entries that a mask limits. Each has three permission bits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Grants {
    /// For the inode's group.
    pub own_group: u16,
    /// For users, by their ids.
    pub users: Vec<(u32, u16)>,
    /// For groups, by their ids.
    pub groups: Vec<(u32, u16)>,
}

/// Tells one list's grants from another's. Peers compare these, so the way to compute them never changes.
pub fn digest(grants: Option<&Grants>) -> u64 {
    let Some(Grants { own_group, users, groups }) = grants else { return 0 };
    let head = (users.len() as u32, *own_group);
    let entries = [&head].into_iter().chain(users).chain(groups);
    let bytes = entries.flat_map(|&(id, bits)| (u64::from(id) << 16 | u64::from(bits)).to_le_bytes());
    xxhash_rust::xxh3::xxh3_64(&Vec::from_iter(bytes))
}

/// What one inode stores.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Lists {
    /// With the inode's mode, these make its access list.
    pub grants: Option<Arc<Grants>>,
    /// A directory's default list.
    pub default: Option<AccessList>,
    /// Grants have been removed, so an earlier mode may have had a mask in place of the group's bits.
    pub has_lost_grants: bool,
}

/// An inode's permissions and its lists, as of one moment.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Access {
    /// Only the type, mode, owner and group are sure to be current.
    pub attrs: Attrs,
    /// The lists.
    pub lists: Lists,
}

impl Access {
    /// The mode, less each right that the list denies to anybody whom the mode alone would give it. It is for those who know no lists.
    pub fn safe_mode(&self) -> u16 {
        let Attrs { mode, uid, gid, .. } = self.attrs;
        let Some(Grants { own_group, users, groups }) = self.lists.grants.as_deref() else { return mode };
        let common = |entries: &[(u32, u16)], own| {
            entries.iter().filter(|(id, _)| *id != own).fold(7, |all, (_, bits)| all & bits & mode >> 3)
        };
        // A named user may be in the inode's group or not. A named group takes nothing from the members of that.
        let named = common(users, uid);
        mode & (!0o77 | (own_group & named) << 3 | named & common(groups, gid))
    }

    /// Whether the mode alone would give somebody one of these rights, or the right to search a directory, against the list.
    pub fn mode_overstates(&self, rights: Rights) -> bool {
        let rights = if self.attrs.kind == Kind::Directory { rights | Rights::EXECUTE } else { rights };
        let excess = self.attrs.mode & !self.safe_mode();
        rights.meet(excess | excess >> 3)
    }

    /// One list as programs see it. An access list that says no more than the mode counts as none.
    pub fn list(&self, kind: ListKind) -> Option<AccessList> {
        match kind {
            ListKind::Access => {
                Some(AccessList { mode: self.attrs.mode & 0o777, grants: Some(self.lists.grants.clone()?) })
            }
            ListKind::Default => self.lists.default.clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use sixfold_protocol::WallTime;

    use super::*;

    #[test]
    fn a_safe_mode_gives_nobody_more_than_the_list() {
        let safe = |mode, own_group, users: &[_], groups: &[_]| {
            let grants = Some(Grants { own_group, users: users.into(), groups: groups.into() }.into());
            let attrs = Attrs { uid: 1, gid: 1, ..Attrs::new(Kind::File, mode, WallTime(0)) };
            Access { attrs, lists: Lists { grants, ..Lists::default() } }.safe_mode()
        };
        assert_eq!(safe(0o2774, 4, &[(1, 0)], &[(1, 0)]), 0o2744);
        assert_eq!(safe(0o664, 6, &[(2, 0)], &[]), 0o600);
        assert_eq!(safe(0o666, 6, &[(2, 4), (3, 6)], &[]), 0o644);
        assert_eq!(safe(0o664, 6, &[], &[(2, 0)]), 0o660);
        assert_eq!(safe(0o646, 6, &[(2, 6)], &[]), 0o644);
        assert_eq!(safe(0o660, 0, &[(2, 6)], &[(2, 6)]), 0o600);
    }
}
