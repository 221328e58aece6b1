//! A read that meets an exclusive page lease in a set that cannot write. Nobody can save the holder's stores or writes then, or let its lease lapse.
//!
//! So the read fails, and misses nothing. But it goes on once the holder is as good as dead, or has said that it keeps none.

use std::time::Duration;

use sixfold_protocol::metadata::AdvisoryLockId;
use sixfold_protocol::query::Inspected;
use sixfold_protocol::timing::{GIVE_UP_AFTER, OPEN_REF_LEASE};
use sixfold_protocol::{InodeId, Instant, READ_QUORUM, unless_planted};

use crate::ops::RecallPageLease;
use crate::{Client, HardWait, LogError, Result};

/// By then the servers have found a holder silent that has died with the outage, and one with nothing to save has given its lease up.
const WAIT_MAX: Duration = OPEN_REF_LEASE.saturating_add(Duration::from_secs(2));

impl Client {
    /// Gives the lease if a read may pass it. Otherwise it rests before the next try, or fails if the read `began` long ago.
    pub(crate) async fn outwait_lease(
        &self,
        inode: InodeId,
        lease: AdvisoryLockId,
        began: Instant,
    ) -> Result<Option<AdvisoryLockId>> {
        let views = self.inspect_everywhere(inode).await;
        let has_missed =
            |view: &&Inspected| view.missed.as_ref().is_some_and(|it| it.contains(&lease.client));
        // The outage has cut the taking of such a lease short, and only a recovery on four has kept it.
        let is_uncommitted =
            views.len() >= READ_QUORUM && views.iter().all(|view| !view.locks.contains(&lease));
        let is_over = is_uncommitted
            || views.iter().any(|view| view.given_up.contains(&lease))
            || views.iter().filter(has_missed).count() >= READ_QUORUM;
        if unless_planted!(is_over, "pages-read-past-a-live-holder", true) {
            return Ok(Some(lease));
        }
        if self.is_writable(inode.set()) {
            // Only that leader lacks servers, and the holder may be listening at another.
            _ = self.apply_once(inode, RecallPageLease).await;
        }
        HardWait::meet_outage();
        if HardWait::is_over() || self.now() - began >= WAIT_MAX && !HardWait::goes_on() {
            return Err(LogError::Interrupted { inode, down: self.down(inode.set()) }.into());
        }
        self.sleep(GIVE_UP_AFTER).await;
        Ok(None)
    }
}
