//! Tracks whether the kernel's copy of each inode's mode, owner and group is current.
//!
//! The kernel checks permissions by its copy before it sends a request, and for a FIFO, a socket, `access` or
//! `chdir` it sends no request at all. It asks for fresh attributes first, but discards the reply if a write on this
//! machine has ended meanwhile. The check would then use permissions that another machine has already changed. So a
//! reply with new permissions waits until the `refresher` has seen the kernel take them.

use fuser::{FileAttr, INodeNo};
use sixfold_fs::identity::Permissions;

use crate::nodes::Nodes;

const SET_ID_BITS: u16 = 0o6000;

/// What the kernel has been told of one node.
pub(crate) struct ToldPermissions {
    /// Those in the last reply.
    told: Permissions,
    /// How often `told` has changed.
    changes: u64,
    /// The kernel is known to have taken `told`.
    is_sure: bool,
}

/// The kinds of reply that carry attributes.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum ReplyKind {
    /// Gives the kernel a node for a name. If the node is new, the kernel takes the attributes.
    Entry,
    Getattr,
    /// The kernel never discards this reply.
    Setattr,
}

impl Nodes {
    /// Whether the kernel has made its checks of this inode against these permissions.
    ///
    /// The kernel is not told when a write here drops a set-id bit. Such a bit lets nobody pass a check.
    pub(crate) fn has_checked_against(&self, permissions: Permissions) -> bool {
        let is_same = |told: Permissions| {
            told == Permissions { mode: permissions.mode | told.mode & SET_ID_BITS, ..permissions }
        };
        let table = self.lock();
        let mut copies = table.of(permissions.inode).iter().flat_map(|record| &record.permissions);
        copies.any(|copy| copy.is_sure && is_same(copy.told))
    }

    /// Notes that the kernel was seen to have `taken`, in a refresh that began after so many `changes`.
    pub(super) fn confirm_permissions(&self, node: INodeNo, changes: u64, taken: Permissions) {
        self.with(node, |record| {
            if let Some(copy) = &mut record.permissions {
                copy.is_sure |= copy.changes == changes && taken == copy.told;
            }
        });
    }

    /// If the kernel may discard this reply and keep other permissions, gives the count of changes so far.
    pub(super) fn note_permissions(&self, node: INodeNo, attr: &FileAttr, reply: ReplyKind) -> Option<u64> {
        self.with(node, |record| {
            let told = Permissions { inode: record.inode, mode: attr.perm, uid: attr.uid, gid: attr.gid };
            let copy = record.permissions.get_or_insert(ToldPermissions { told, changes: 0, is_sure: true });
            if copy.told != told {
                *copy = ToldPermissions { told, changes: copy.changes + 1, is_sure: false };
            }
            copy.is_sure |= reply == ReplyKind::Setattr;
            if copy.is_sure { None } else { Some(copy.changes) }
        })?
    }
}
