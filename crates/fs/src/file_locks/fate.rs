//! Makes the clients on one machine share a fate: each is [fenced](super::fence) by its **neighbours'** locks as by its own.
//!
//! A program can lock through one mount and write through another. So each client publishes until when its locks are sure to
//! stand. One that is paused, cut off or dead lets that time pass, and so stops the others without having to act.

use std::sync::Arc;
use std::time::Duration;

use sixfold_log::HardWait;
use sixfold_protocol::timing::{FORWARD_OVER_AFTER, OUTAGE_GRACE, RECHECK_AFTER};
use sixfold_protocol::{InodeId, Instant, LogError};

use super::fence::{FOR_EVER, Stop};
use crate::{Client, Error, Result};

/// A change starts within this time of a look at the neighbours' word, so they can take that back.
const WORD_BINDS_FOR: Duration = FORWARD_OVER_AFTER.saturating_add(Duration::from_secs(1));

/// Of some file locks, the one that could lapse first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct WeakestLock {
    /// It cannot lapse before this time on the machine's clock.
    pub sure_until: Instant,
    /// The locked file.
    pub inode: InodeId,
}

/// The volume's other clients on this machine.
pub trait Neighbours: Send + Sync {
    /// Says what this client holds, if anything. Whoever asks after this has returned must be told.
    fn publish(&self, own: Option<WeakestLock>);

    /// The weakest of the locks that they have published.
    fn weakest_lock(&self) -> Option<WeakestLock>;

    /// Whether there are any.
    fn exist(&self) -> bool;
}

impl Client {
    /// Must come before the first call.
    pub fn share_fate_with(&self, neighbours: Arc<dyn Neighbours>) {
        _ = self.file_locks().neighbours.set(neighbours);
    }

    /// A read-only client publishes nothing. No time vouches for its locks, and their loss binds only their own session.
    pub(super) fn publish(&self, inode: InodeId, until: Instant) {
        if let Some(neighbours) = self.file_locks().neighbours.get().filter(|_| !self.is_read_only()) {
            let weakest = || WeakestLock { sure_until: self.on_machine_clock(until.max(self.now())), inode };
            neighbours.publish((until != FOR_EVER).then(weakest));
        }
    }

    /// Whether every neighbour's locks are known to stand at this moment.
    pub fn are_neighbours_sure(&self) -> bool {
        self.neighbours_sure_until(|now, until| now < until).is_ok()
    }

    /// Gives the locked file if that time is too early.
    pub(super) fn neighbours_sure_until(
        &self,
        is_in_time: fn(Instant, Instant) -> bool,
    ) -> std::result::Result<Instant, InodeId> {
        let Some(weakest) = self.file_locks().neighbours.get().and_then(|it| it.weakest_lock()) else {
            return Ok(FOR_EVER);
        };
        let (now, until) = (self.now(), self.on_own_clock(weakest.sure_until));
        if is_in_time(now, until) { Ok(until.min(now + WORD_BINDS_FOR)) } else { Err(weakest.inode) }
    }

    /// Waits for that time to be late enough. A neighbour can renew no lock in an outage, so the wait begins anew after one.
    pub(super) async fn await_neighbours(&self, is_in_time: fn(Instant, Instant) -> bool) -> Result<Instant> {
        let (mut waited, mut was_outage) = (Duration::ZERO, false);
        loop {
            let locked = match self.neighbours_sure_until(is_in_time) {
                Ok(until) => return Ok(until),
                Err(locked) => locked,
            };
            let (set, down) = (locked.set(), self.down(locked.set()));
            let is_outage = !self.is_writable(set);
            let has_ended = std::mem::replace(&mut was_outage, is_outage) && !is_outage;
            if has_ended || is_outage && self.waits_for(set) {
                waited = Duration::ZERO;
            } else if is_outage && (waited >= OUTAGE_GRACE || HardWait::is_over()) {
                return Err(LogError::Unreachable { set, down }.into());
            } else if waited >= OUTAGE_GRACE {
                return Err(Error::FileLockLost(locked));
            }
            self.sleep(RECHECK_AFTER).await;
            waited += RECHECK_AFTER;
        }
    }

    /// Returns once no neighbour's change can start on the strength of what was published before the `stop`.
    pub(super) async fn outwait_neighbours(&self, stop: &Stop<'_>) {
        if self.file_locks().neighbours.get().is_some_and(|it| it.exist()) {
            self.sleep(stop.since + WORD_BINDS_FOR - self.now()).await;
        }
    }
}
