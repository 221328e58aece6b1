//! Counts the calls that have a node's lock in the kernel while they wait for the mount.
//!
//! Such a call may be waiting for the leader, and the leader for a notice here. So while there is one, a
//! notice must not wait for anything that needs the lock: a barrier, or the `chown` of a refresh.

use std::sync::Arc;
use std::time::Duration;

use fuser::INodeNo;

use crate::mount::Mount;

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
        let _locked = self.count_locked_call(node);
        if Box::pin(self.is_checked_under_lock(thread)).await {
            self.note_lock_holder(node);
        }
        std::future::pending().await
    }
}
