//! Tracks whether the kernel's copy of each inode's mode, owner and group is current.
//!
//! The kernel checks permissions by its copy before it sends a request, and for a FIFO, a socket, `access` or
//! `chdir` it sends no request at all. It asks for fresh attributes first, but discards the reply if a write on this
//! machine has ended meanwhile. The check would then use permissions that another machine has already changed. So a
//! reply with new permissions waits until the `refresher` has seen the kernel take them.

use fuser::{FileAttr, INodeNo};
use parking_lot::Mutex;
use sixfold_fs::identity::Permissions;
use sixfold_protocol::InodeId;
use sixfold_protocol::hash::HashMap;

const SET_ID_BITS: u16 = 0o6000;

/// What the kernel has been told, for each of its nodes. An inode has several nodes if it has aliases.
#[derive(Default)]
pub(super) struct KernelPermissions {
    by_inode: Mutex<HashMap<InodeId, Vec<KernelCopy>>>,
}

struct KernelCopy {
    node: INodeNo,
    /// How often the kernel has been given the node, less what it has forgotten.
    lookups: u64,
    /// The permissions in the last reply.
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

impl KernelPermissions {
    /// Whether the kernel has made its checks of this inode against these permissions.
    ///
    /// The kernel is not told when a write here drops a set-id bit. Such a bit lets nobody pass a check.
    pub(super) fn are_surely(&self, permissions: Permissions) -> bool {
        let by_inode = self.by_inode.lock();
        let is_same = |told: Permissions| {
            told == Permissions { mode: permissions.mode | told.mode & SET_ID_BITS, ..permissions }
        };
        by_inode.get(&permissions.inode).into_iter().flatten().any(|it| it.is_sure && is_same(it.told))
    }

    pub(super) fn forget(&self, inode: InodeId, node: INodeNo, lookups: u64) {
        self.with(inode, node, |copy| copy.lookups = copy.lookups.saturating_sub(lookups));
        let by_inode = &mut *self.by_inode.lock();
        let Some(copies) = by_inode.get_mut(&inode) else { return };
        copies.retain(|copy| copy.node != node || copy.lookups > 0);
        if copies.is_empty() {
            by_inode.remove(&inode);
        }
    }

    /// Notes that the kernel was seen to have `taken`, in a refresh that began when `note` gave `changes`.
    pub(super) fn confirm(&self, node: INodeNo, changes: u64, taken: Permissions) {
        self.with(taken.inode, node, |copy| copy.is_sure |= copy.changes == changes && taken == copy.told);
    }

    fn with<R>(&self, inode: InodeId, node: INodeNo, work: impl FnOnce(&mut KernelCopy) -> R) -> Option<R> {
        self.by_inode.lock().get_mut(&inode)?.iter_mut().find(|copy| copy.node == node).map(work)
    }

    /// If the kernel may discard this reply and keep other permissions, gives the count of changes so far.
    pub(super) fn note(
        &self,
        inode: InodeId,
        node: INodeNo,
        attr: &FileAttr,
        reply: ReplyKind,
    ) -> Option<u64> {
        let told = Permissions { inode, mode: attr.perm, uid: attr.uid, gid: attr.gid };
        let by_inode = &mut *self.by_inode.lock();
        let copies = by_inode.entry(inode).or_insert_with(|| Vec::with_capacity(1));
        let index = copies.iter().position(|copy| copy.node == node).unwrap_or_else(|| {
            copies.push(KernelCopy { node, lookups: 0, told, changes: 0, is_sure: true });
            copies.len() - 1
        });
        let copy = &mut copies[index];
        copy.lookups += u64::from(reply == ReplyKind::Entry);
        if copy.told != told {
            (copy.told, copy.changes, copy.is_sure) = (told, copy.changes + 1, false);
        }
        copy.is_sure |= reply == ReplyKind::Setattr;
        (!copy.is_sure).then_some(copy.changes)
    }
}
