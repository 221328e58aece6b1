//! Counts the calls that have a node's lock in the kernel while they wait for the mount.
//!
//! Such a call may be waiting for the leader, and the leader for a notice here. So while there is one, a
//! notice must not wait for anything that needs the lock: a barrier, or the `chown` of a refresh.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use fuser::INodeNo;
use futures::future::{Either, select};
use sixfold_protocol::InodeId;

use crate::mount::Mount;

/// A refresh gets this long to finish, or else to join the queue for the lock.
const QUEUED_WITHIN: Duration = Duration::from_millis(50);
const SLOW_AFTER: Duration = Duration::from_millis(50);

/// Must live until its call is answered.
pub(crate) struct LockedCall<'a> {
    mount: &'a Arc<Mount>,
    node: INodeNo,
}

impl Drop for LockedCall<'_> {
    fn drop(&mut self) {
        self.mount.change_copy(self.node, |copy| copy.locked_calls = copy.locked_calls.saturating_sub(1));
    }
}

impl Mount {
    /// For a call that surely has the lock, so that the last caller has let go of it.
    pub(crate) fn begin_locked_call(self: &Arc<Self>, node: INodeNo) -> LockedCall<'_> {
        let call = self.count_locked_call(node);
        self.note_lock_holder(node);
        call
    }

    /// For a call that may have the lock.
    pub(crate) fn count_locked_call(self: &Arc<Self>, node: INodeNo) -> LockedCall<'_> {
        self.change_copy(node, |copy| copy.locked_calls += 1);
        LockedCall { mount: self, node }
    }

    /// Runs beside a `GETATTR`, and never returns. If that is slow, it may be waiting for something that needs its caller's lock.
    pub(super) async fn count_if_locked<T>(self: &Arc<Self>, node: INodeNo, thread: u32) -> T {
        self.client.sleep(SLOW_AFTER).await;
        let has_lock = Box::pin(self.is_checked_under_lock(node, thread)).await;
        let _locked = has_lock.then(|| self.begin_locked_call(node));
        std::future::pending().await
    }

    /// Gives the kernel a notice's permissions, or leaves the refresh queued behind a locked call. An `fchmod`
    /// then queues behind the refresh, and every other check asks the mount first.
    pub(super) async fn heed_permissions(self: &Arc<Self>, inode: InodeId, node: INodeNo) {
        let this = self.clone();
        let given = Box::pin(async move { this.give_permissions(inode, node).await });
        let queued = async {
            loop {
                self.until_copy(node, |copy| copy.locked_calls > 0).await;
                self.sleep_while_running(QUEUED_WITHIN).await;
                if self.with_copy(node, |copy| copy.locked_calls) != Some(0) {
                    return;
                }
            }
        };
        if let Either::Right((_, given)) = select(given, pin!(queued)).await {
            self.client.spawn(given);
        }
    }
}
