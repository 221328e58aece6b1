//! Tracks whether the kernel's copy of each inode's mode, owner and group is current.
//!
//! The kernel checks permissions by its copy before it sends a request, and for a FIFO, a socket, `access` or
//! `chdir` it sends no request at all. It asks for fresh attributes first, but discards the reply if a write on this
//! machine has ended meanwhile. The check would then use permissions that another machine has already changed. So a
//! reply with new permissions waits until a refresh has seen the kernel take them. An `fchmod` asks for nothing
//! first (`setattr_prepare`), so a notice waits for the same.

use std::sync::Arc;
use std::time::Instant;

use fuser::INodeNo;
use sixfold_fs::identity::Permissions;
use sixfold_fs::inode::Attrs;
use sixfold_protocol::InodeId;
use sixfold_protocol::timing::PERMISSION_REFRESH_MAX;

use super::copy::CALLER_DELAY_MAX;
use super::resize::RESIZE_MAX;
use crate::kernel::Goal;
use crate::mount::Mount;
use crate::nodes::Nodes;

const SET_ID_BITS: u16 = 0o6000;
/// Each try fails only if a move of the size or a drop of pages overtakes it.
const REFUSAL_TRIES_MAX: usize = 20;

/// What the kernel has been told of one node.
pub(super) struct ToldPermissions {
    told: Permissions,
    /// How often `told` has changed.
    changes: u64,
    /// When the kernel was last seen to take other permissions than it had.
    replaced_at: Option<Instant>,
    /// The last that the kernel is known to have taken.
    taken: Permissions,
    /// It still has those.
    is_sure: bool,
    /// A `SETATTR` has the node's lock, and waits for a refresh before it fails.
    pub(super) is_refusing: bool,
}

impl ToldPermissions {
    /// For a node that is new to the kernel.
    pub(super) fn new(told: Permissions) -> Self {
        Self { told, changes: 0, replaced_at: None, taken: told, is_sure: true, is_refusing: false }
    }

    /// If the kernel may have other permissions, gives the count of changes so far.
    pub(super) fn note_told(&mut self, told: Permissions) -> Option<u64> {
        if self.told != told {
            (self.told, self.changes, self.is_sure) = (told, self.changes + 1, false);
        }
        if self.is_sure { None } else { Some(self.changes) }
    }

    pub(super) fn has_taken(&self, attrs: &Attrs) -> bool {
        self.is_sure && self.taken == Permissions::of(self.taken.inode, attrs)
    }

    pub(super) fn note_taken(&mut self, taken: Permissions) {
        if self.note_told(taken).is_some() {
            self.replaced_at = Some(Instant::now());
        }
        (self.taken, self.is_sure) = (taken, true);
    }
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
        let mut copies = table.of(permissions.inode).iter().flat_map(|record| &record.copy);
        copies.any(|copy| copy.permissions.is_sure && is_same(copy.permissions.told))
    }
}

impl Mount {
    /// Waits until the kernel has taken the newest permissions that the mount knows.
    pub(crate) async fn give_permissions(&self, inode: InodeId, node: INodeNo) {
        let told =
            self.with_copy(node, |copy| copy.permissions.note_told(Permissions::of(inode, &copy.attrs)));
        if let Some(Some(changes)) = told
            && let Some(seen) = self.refresh(inode, node, Goal::Permissions).await
        {
            self.with_copy(node, |copy| {
                if (copy.permissions.changes, copy.permissions.told) == (changes, seen.permissions) {
                    copy.permissions.note_taken(seen.permissions);
                }
            });
        }
    }

    /// The same for a `SETATTR` that is refused for `attrs`, which a read that `began` then has found. An error
    /// carries no attributes, so the kernel would judge a repeat by the old ones too.
    pub(crate) async fn give_permissions_before_refusal(
        self: &Arc<Self>,
        inode: InodeId,
        node: INodeNo,
        attrs: &Attrs,
        began: Instant,
    ) {
        self.with_copy(node, |copy| {
            copy.learn_permissions(attrs, began);
            copy.permissions.is_refusing = true;
        });
        // The caller has the lock, and only a refresh of the size never falls back on a `chown`.
        for _ in 0..REFUSAL_TRIES_MAX {
            // Every reply is voided while the size moves, so one slow move could use up all tries.
            if !self.await_copy(node, RESIZE_MAX, |copy| !copy.size.is_moving()).await {
                break;
            }
            let refresh = self.refresh_within(PERMISSION_REFRESH_MAX, inode, node, Goal::Size);
            let Some(seen) = refresh.await else { break };
            if seen.map(|it| it.permissions.gid) == self.with_copy(node, |copy| copy.attrs.gid) {
                break;
            }
        }
        self.give_permissions(inode, node).await;
        self.with_copy(node, |copy| copy.permissions.is_refusing = false);
    }

    /// Whether a check that is under way may have found other permissions than the `present` ones in the kernel's copy.
    pub(crate) fn may_check_by_other(&self, node: INodeNo, present: Permissions) -> bool {
        let is_settled = |it: &ToldPermissions| {
            it.is_sure
                && it.taken == present
                && it.replaced_at.is_none_or(|at| at.elapsed() > CALLER_DELAY_MAX)
        };
        self.with_copy(node, |copy| is_settled(&copy.permissions)) != Some(true)
    }

    /// The oldest group by which the kernel may have judged the request that has just come.
    pub(crate) fn kernels_group(&self, node: INodeNo) -> Option<u32> {
        self.with_copy(node, |copy| copy.permissions.taken.gid)
    }
}
