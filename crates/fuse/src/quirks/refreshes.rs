//! Limits the wait for a refresh.

use std::pin::pin;
use std::time::Duration;

use fuser::INodeNo;
use futures::future::{Either, select};
use sixfold_protocol::InodeId;
use sixfold_protocol::timing::PERMISSION_REFRESH_MAX;

use crate::kernel::{Goal, KernelCopy};
use crate::mount::Mount;

const WAIT_STEPS: u32 = 8;
/// A refresh of the size needs no lock that the caller holds. This limit is for a pool full of refreshes that do.
const SIZE_REFRESH_MAX: Duration = Duration::from_secs(10);

impl Mount {
    pub(crate) async fn sleep_while_running(&self, time: Duration) {
        wait_in_steps(time, |step| self.client.sleep(step)).await;
    }

    /// Gives the copy that the kernel has afterwards, unless the refresh fails or takes too long.
    pub(crate) async fn refresh(&self, inode: InodeId, node: INodeNo, goal: Goal) -> Option<KernelCopy> {
        let limit = if goal == Goal::Links { PERMISSION_REFRESH_MAX } else { SIZE_REFRESH_MAX };
        self.refresh_within(limit, inode, node, goal.clone()).await.unwrap_or_else(|| {
            tracing::warn!(%inode, ?goal, "waited {limit:?} for the kernel to take an inode's attributes");
            None
        })
    }

    /// Gives nothing if the time runs out.
    pub(crate) async fn refresh_within(
        &self,
        limit: Duration,
        inode: InodeId,
        node: INodeNo,
        goal: Goal,
    ) -> Option<Option<KernelCopy>> {
        let refresh = self.refresh_without_limit(inode, node, goal);
        let wait = self.sleep_while_running(limit);
        let Either::Left((taken, _)) = select(pin!(refresh), pin!(wait)).await else { return None };
        Some(taken)
    }

    pub(crate) async fn refresh_without_limit(
        &self,
        inode: InodeId,
        node: INodeNo,
        goal: Goal,
    ) -> Option<KernelCopy> {
        self.kernel.refresh(inode, node, self.generation(node), goal).await
    }

    /// The kernel opens a node by its number only together with this.
    pub(crate) fn generation(&self, node: INodeNo) -> u32 {
        self.with_copy(node, |copy| copy.generation()).unwrap_or(0)
    }
}

/// Waits for `limit` while the mount is running. A pause of the mount stops the refresher too, so a pause must use up
/// one step of the wait, and not all of it.
pub(super) async fn wait_in_steps<F: Future>(limit: Duration, sleep: impl Fn(Duration) -> F) {
    for _ in 0..WAIT_STEPS {
        sleep(limit / WAIT_STEPS).await;
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::poll_fn;
    use std::task::Poll;

    use futures::FutureExt;

    use super::*;

    const LIMIT: Duration = Duration::from_secs(1);

    /// For how long a mount runs until its wait is over, if it is paused for `pause` after its first millisecond.
    fn running_time(pause: Duration) -> Duration {
        let now = &Cell::new(Duration::ZERO);
        let sleep = |time| {
            let until = now.get() + time;
            poll_fn(move |_| if now.get() < until { Poll::Pending } else { Poll::Ready(()) })
        };
        let (mut wait, mut pause_to_come) = (pin!(wait_in_steps(LIMIT, sleep)), pause);
        while wait.as_mut().now_or_never().is_none() {
            now.set(now.get() + Duration::from_millis(1) + std::mem::take(&mut pause_to_come));
        }
        now.get() - pause
    }

    #[test]
    fn a_long_pause_of_the_mount_leaves_the_refresher_most_of_its_time() {
        assert_eq!(running_time(Duration::ZERO), LIMIT);
        assert!((LIMIT * 3 / 4..LIMIT).contains(&running_time(60 * LIMIT)));
    }
}
