//! Tracks whether the kernel's copy of each inode's mode, owner and group is current.
//!
//! The kernel checks permissions by its copy before it sends a request, and for a FIFO, a socket, `access` or
//! `chdir` it sends no request at all. It asks for fresh attributes first, but discards the reply if a write on this
//! machine has ended meanwhile. The check would then use permissions that another machine has already changed. So a
//! reply with new permissions waits until a refresh has seen the kernel take them. An `fchmod` asks for nothing
//! first (`setattr_prepare`), so a notice waits for the same.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::INodeNo;
use futures::channel::oneshot;
use futures::future::{Either, select};
use sixfold_fs::identity::Permissions;
use sixfold_fs::inode::Attrs;
use sixfold_protocol::InodeId;

use super::NodeCopy;
use super::copy::CALLER_DELAY_MAX;
use super::resize::RESIZE_MAX;
use crate::kernel::Goal;
use crate::mount::Mount;
use crate::nodes::Nodes;

const SET_ID_BITS: u16 = 0o6000;
const RETRY_AFTER: Duration = Duration::from_millis(1);
/// A kernel that discards so many replies in a row is taking none.
const DISCARDS_MIN: u32 = 10;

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
    pub(super) is_sure: bool,
}

impl ToldPermissions {
    /// For a node that is new to the kernel.
    pub(super) fn new(told: Permissions) -> Self {
        Self { told, changes: 0, replaced_at: None, taken: told, is_sure: true }
    }

    /// If the kernel may have other permissions, gives the count of changes so far.
    pub(super) fn note_told(&mut self, told: Permissions) -> Option<u64> {
        if self.told != told {
            (self.told, self.changes, self.is_sure) = (told, self.changes + 1, false);
        }
        if self.is_sure { None } else { Some(self.changes) }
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
    /// Waits until the kernel has taken the newest permissions that the mount knows, and fails if it does not.
    pub(crate) async fn give_permissions(
        self: &Arc<Self>,
        inode: InodeId,
        node: INodeNo,
    ) -> sixfold_fs::Result<()> {
        if self.untaken_permissions(inode, node).is_none() {
            return Ok(());
        }
        let given = Box::pin(self.insist_on_permissions(inode, node, |_, _| false));
        match select(given, Box::pin(self.sleep_while_running(RESIZE_MAX))).await {
            Either::Left(_) => Ok(()),
            Either::Right(_) => Err(self.stuck_copy(node)),
        }
    }

    /// The same for a notice. The kernel takes no reply during a truncation, an allocation, a copy or an `unlink` here, which may be
    /// waiting for this very notice. The refresh is then left in the queue for the inode's lock, which an `fchmod` must join too.
    pub(super) async fn heed_permissions(self: &Arc<Self>, inode: InodeId, node: INodeNo) {
        // A program's `SETATTR` waits for the leader, and its answer has the newest permissions.
        let is_locked = |copy: &NodeCopy, discards| {
            let may_wait = !copy.is_held() && (copy.locked_calls > 0 || !copy.locked_pages.is_empty());
            copy.size.is_being_set && copy.size.is_set_by_program || may_wait && discards >= DISCARDS_MIN
        };
        if self.untaken_permissions(inode, node).is_some() {
            Box::pin(self.insist_on_permissions(inode, node, is_locked)).await;
        }
    }

    /// A `chown` is sure to work, but needs the inode's lock, whose holder may be waiting for this. So plain replies are tried beside it.
    async fn insist_on_permissions(
        self: &Arc<Self>,
        inode: InodeId,
        node: INodeNo,
        may_leave: fn(&NodeCopy, u32) -> bool,
    ) {
        // No reply is taken until the size of a closed file has been settled for it.
        self.until_copy(node, |copy| copy.opens.all > 0 || !copy.size.is_moving()).await;
        if self.try_permissions(inode, node, Goal::Reply).await {
            return;
        }
        let (this, (report, forced)) = (self.clone(), oneshot::channel());
        self.client.spawn(async move {
            _ = report.send(this.try_permissions(inode, node, Goal::Permissions).await)
        });
        let replied = async {
            let goes_on =
                |discards: &u32| self.with_copy(node, |copy| may_leave(copy, *discards)) == Some(false);
            for tries in (1..).take_while(goes_on) {
                // Every reply is voided while a writer or a step has yet to move the size.
                self.change_copy(node, |copy| copy.size.overtake_writer());
                self.client.sleep(RETRY_AFTER * tries.min(DISCARDS_MIN)).await;
                self.until_copy(node, |copy| !copy.size.is_moving()).await;
                if self.try_permissions(inode, node, Goal::Reply).await {
                    return;
                }
            }
        };
        select(forced, pin!(replied)).await;
    }

    /// Returns false if the kernel is seen to have other permissions still.
    async fn try_permissions(&self, inode: InodeId, node: INodeNo, goal: Goal) -> bool {
        let Some((changes, told)) = self.untaken_permissions(inode, node) else { return true };
        let Some(seen) = self.refresh_without_limit(inode, node, goal).await else { return true };
        self.with_copy(node, |copy| {
            if (copy.permissions.changes, told) == (changes, seen.permissions) {
                copy.permissions.note_taken(told);
            }
        });
        seen.permissions == told
    }

    /// The newest permissions and their number, unless the kernel is known to have them.
    fn untaken_permissions(&self, inode: InodeId, node: INodeNo) -> Option<(u64, Permissions)> {
        self.with_copy(node, |copy| {
            let newest = Permissions::of(inode, &copy.attrs);
            Some((copy.permissions.note_told(newest)?, newest))
        })?
    }

    /// Must come before a `SETATTR` is refused for `attrs`, which a read that `began` then has found. An error
    /// carries no attributes, so the kernel would judge a repeat by the old ones too.
    pub(crate) async fn give_permissions_before_refusal(
        self: &Arc<Self>,
        inode: InodeId,
        node: INodeNo,
        attrs: &Attrs,
        began: Instant,
    ) -> sixfold_fs::Result<()> {
        self.with_copy(node, |copy| copy.learn_permissions(attrs, began));
        self.pass_late_notice(inode, node, attrs, began).await?;
        self.give_permissions(inode, node).await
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
