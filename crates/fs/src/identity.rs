//! On whose behalf an operation runs. The `permission` module has the rules that use this.

use std::ops::Range;
use std::sync::Arc;

use serde::Deserialize;

use sixfold_protocol::InodeId;

use crate::inode::Attrs;

/// The most supplementary groups that Linux gives a process.
pub const GROUPS_MAX: usize = 65_536;
/// The most ranges of ids that Linux maps into a user namespace.
pub const ID_RANGES_MAX: usize = 340;

/// The user behind an operation. The default is the superuser, as whom the servers and the tools act.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Identity {
    /// The user id for file access.
    pub uid: u32,
    /// The group id for file access.
    pub gid: u32,
    /// The supplementary groups and capabilities, as far as they are known.
    pub privileges: Privileges,
}

impl Identity {
    /// Whoever mends a tree, or removes a sealed one.
    pub(crate) const PAST_SEALS: Self = Self { uid: 0, gid: 0, privileges: Privileges::PastSeals };
}

/// What is known of a caller's supplementary groups and capabilities. FUSE sends neither.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
pub enum Privileges {
    /// The caller has every capability, so its groups do not matter.
    #[default]
    All,
    /// The same, and it may change the names in a [sealed](crate::ops::Seal) directory. No program has this.
    PastSeals,
    /// Nobody has looked yet. A check that depends on them fails as undetermined.
    Unread,
    /// The caller has exactly these.
    Known(Arc<KnownPrivileges>),
    /// The mount cannot read them, as when the caller is outside its PID namespace. The caller's kernel can, and
    /// has allowed this operation against each of the permissions listed. A check that depends on groups or
    /// capabilities passes if it meets the very same permissions, and otherwise fails as undetermined.
    Vouched(Vec<Vouch>),
}

/// What a caller's kernel has checked an operation against.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[expect(missing_docs, reason = "see `Attrs`")]
pub struct Vouch {
    pub inode: InodeId,
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
    /// The [digest](crate::access_list::digest) of the access list, if the kernel has asked for that.
    pub list: Option<u64>,
}

impl Vouch {
    /// For a check against these permissions, and the list with this digest.
    pub fn new(Permissions { inode, mode, uid, gid }: Permissions, list: Option<u64>) -> Self {
        Self { inode, mode, uid, gid, list }
    }
}

/// A caller's supplementary groups and capabilities.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct KnownPrivileges {
    /// The supplementary groups.
    pub groups: Vec<u32>,
    /// The effective capabilities, with the bit of each [`Capability`].
    pub capabilities: u64,
    /// The caller's user namespace, unless that is the mount's own.
    pub namespace: Option<Namespace>,
}

/// The ids that are mapped into a user namespace. Capabilities held there count only for files of these ids.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Namespace {
    /// The owners.
    pub uids: Vec<Range<u32>>,
    /// The groups.
    pub gids: Vec<Range<u32>>,
}

/// The capabilities that bear on files, with Linux's numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "see capabilities(7)")]
pub enum Capability {
    Chown = 0,
    DacOverride = 1,
    DacReadSearch = 2,
    Fowner = 3,
    Fsetid = 4,
    SysAdmin = 21,
}

impl Capability {
    /// The bits of all six.
    pub const ALL: u64 = 0b1_1111 | Self::SysAdmin.bit();

    /// Its bit in a set of capabilities.
    pub const fn bit(self) -> u64 {
        1 << self as u32
    }
}

/// All that a permission check needs to know of an inode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[expect(missing_docs, reason = "see `Attrs`")]
pub struct Permissions {
    pub inode: InodeId,
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
}

impl Permissions {
    /// The permissions among an inode's attributes.
    pub fn of(inode: InodeId, attrs: &Attrs) -> Self {
        Self { inode, mode: attrs.mode, uid: attrs.uid, gid: attrs.gid }
    }
}
