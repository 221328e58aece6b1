//! Refusing the changes of names that have queued behind one which waited in vain for a set's servers.
//!
//! The kernel locks a directory for a whole change, so each change that waits for servers keeps the directory's readers and its
//! other writers waiting too. If all of those waited afresh, a listing would take as many waits as there are writers.

use std::time::Duration;

use parking_lot::Mutex;
use sixfold_protocol::timing::{RECHECK_AFTER, RECONNECT_AFTER};
use sixfold_protocol::{Instant, LogError, SetId};

use crate::{Client, Error, Result};

/// A change of names that begins this soon after one has waited in vain has probably been waiting behind it, in the kernel.
const REFUSAL_REPEATED_FOR: Duration = Duration::from_millis(100);

/// When a change of names was last refused because a set was read-only, and which set.
#[derive(Default)]
pub(super) struct LastRefusal(Mutex<Option<(SetId, Instant)>>);

impl LastRefusal {
    pub(super) fn note<T>(&self, outcome: &Result<T>, now: Instant) {
        if let Err(Error::Log(LogError::ReadOnly { set, .. })) = outcome {
            *self.0.lock() = Some((*set, now));
        }
    }

    /// Refuses a call that begins right after a refusal, once the missing servers have turned away connections that are newer
    /// than the call. Servers that are merely silent may be back already, so the call then waits as usual.
    pub(super) async fn repeat(&self, client: &Client, set: SetId) -> Result<()> {
        let (began, last) = (client.now(), *self.0.lock());
        if !last.is_some_and(|(refused, at)| refused == set && began - at < REFUSAL_REPEATED_FOR) {
            return Ok(());
        }
        while let Some(at) =
            client.found_read_only_at(set).filter(|at| client.now() - *at < 2 * RECONNECT_AFTER)
        {
            if at >= began {
                return Err(LogError::ReadOnly { set, down: client.down(set) }.into());
            }
            client.sleep(RECHECK_AFTER).await;
        }
        Ok(())
    }
}
