//! A read that meets a write lease in a set that cannot write. Nobody can save the holder's writes then, or let its lease lapse.
//!
//! So the read fails, and misses nothing. But it goes on once the holder is as good as dead, or has said that it keeps no writes.

use std::time::Duration;

use sixfold_protocol::metadata::AdvisoryLockId;
use sixfold_protocol::query::Inspected;
use sixfold_protocol::timing::{GIVE_UP_AFTER, OPEN_REF_LEASE};
use sixfold_protocol::{InodeId, READ_QUORUM, unless_planted};

use crate::{Client, HardWait, LogError, Result};

/// By then the servers have found a holder silent that has died with the outage, and an idle one has given its lease up.
const WAIT_MAX: Duration = OPEN_REF_LEASE.saturating_add(Duration::from_secs(1));

impl Client {
    /// Gives the lease if a read may pass it. Otherwise it rests before the next try, or fails once the read has `waited` for long enough.
    pub(crate) async fn outwait_write_lease(
        &self,
        inode: InodeId,
        lease: AdvisoryLockId,
        waited: &mut Duration,
    ) -> Result<Option<AdvisoryLockId>> {
        let (began, views) = (self.now(), self.inspect_everywhere(inode).await);
        let has_missed =
            |view: &&Inspected| view.missed.as_ref().is_some_and(|it| it.contains(&lease.client));
        let is_over = views.iter().any(|view| view.given_up.contains(&lease))
            || views.iter().filter(has_missed).count() >= READ_QUORUM;
        if unless_planted!(is_over, "behind-read-past-a-live-writer", true) {
            return Ok(Some(lease));
        }
        HardWait::meet_outage();
        if HardWait::is_over() || *waited >= WAIT_MAX && !HardWait::goes_on() {
            return Err(LogError::Interrupted { inode, down: self.down(inode.set()) }.into());
        }
        self.sleep(GIVE_UP_AFTER).await;
        *waited += self.now() - began;
        Ok(None)
    }
}
