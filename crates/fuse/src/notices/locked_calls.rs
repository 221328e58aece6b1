//! Counts the calls that have a node's lock in the kernel while they wait for the mount.
//!
//! Such a call may be waiting for the leader, and the leader for a notice here. So while there is one, a
//! notice must not wait for anything that needs the lock: a barrier, or the `chown` of a refresh.

use std::sync::Arc;
use std::time::Duration;

use fuser::INodeNo;

use crate::mount::Mount;

const SLOW_AFTER: Duration = Duration::from_millis(50);
const STRANDED_AFTER: Duration = Duration::from_secs(1);

/// Must live until its call is answered.
pub(crate) struct LockedCall<'a> {
    mount: &'a Arc<Mount>,
    node: INodeNo,
}

impl Drop for LockedCall<'_> {
    fn drop(&mut self) {
        self.mount.count_locked_calls(self.node, -1);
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
        self.count_locked_calls(node, 1);
        LockedCall { mount: self, node }
    }

    fn count_locked_calls(self: &Arc<Self>, node: INodeNo, change: i32) {
        let now = self.client.now();
        self.change_copy(node, |copy| {
            (copy.locked_calls, copy.locked_at) = (copy.locked_calls.saturating_add_signed(change), now)
        });
    }

    /// Whether such a call has outlasted any change of its home, on a machine that misses a server. It may wait for as long as that lasts.
    pub(super) fn has_stranded_call(&self, node: INodeNo) -> bool {
        let now = self.client.now();
        self.with_copy(node, |copy| copy.locked_calls > 0 && now - copy.locked_at >= STRANDED_AFTER)
            == Some(true)
            && !self.client.down(self.nodes.inode(node).set()).is_empty()
    }

    /// Runs beside a `GETATTR`, and never returns. If that is slow, it may be waiting for something that needs its caller's lock.
    pub(super) async fn count_if_locked<T>(self: &Arc<Self>, node: INodeNo, thread: u32) -> T {
        self.client.sleep(SLOW_AFTER).await;
        let _locked = self.count_locked_call(node);
        if Box::pin(self.is_checked_under_lock(thread)).await {
            self.note_lock_holder(node);
        }
        std::future::pending().await
    }
}
