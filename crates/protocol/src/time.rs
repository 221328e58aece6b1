//! Three kinds of time. Leases use a steady clock, lock queues a clock that a set's servers share, and only
//! file times the wall clock.

use std::ops::Add;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use crate::timing::PEAK_FADES_IN;
use serde::Deserialize;
pub use sixfold_machine::{Clock, Instant, WallTime};

/// A place in a lock's queue: the time of asking, in nanoseconds on the **ticket clock** of the inode's set.
///
/// That clock runs with the servers' steady clocks, and each server moves its own up to its peers'. Clients read it
/// from pongs. No client can move it, and no client is shown another's ticket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
pub struct Ticket(pub u64);

impl Add<Duration> for Ticket {
    type Output = Self;

    fn add(self, later: Duration) -> Self {
        Self(self.0.saturating_add(later.as_nanos() as u64))
    }
}

/// The longest that something has taken lately. It fades, and is forgotten a few seconds later.
#[derive(Clone, Copy, Debug, Default)]
pub struct Peak {
    took: Duration,
    noted_at: Instant,
}

impl Peak {
    /// Takes note of one more time.
    pub fn note(&mut self, took: Duration, now: Instant) {
        if took >= self.at(now) {
            *self = Self { took, noted_at: now };
        }
    }

    /// What is left of it.
    pub fn at(&self, now: Instant) -> Duration {
        let left = PEAK_FADES_IN.saturating_sub(now - self.noted_at);
        (self.took / PEAK_FADES_IN.as_millis() as u32) * left.as_millis() as u32
    }
}

/// A clock that moves only when told to, for tests and fuzzers.
#[derive(Default)]
pub struct ManualClock(AtomicU64);

impl ManualClock {
    /// Moves it on.
    pub fn pass(&self, time: Duration) {
        self.0.fetch_add(time.as_nanos() as u64, Ordering::Relaxed);
    }
}

impl Clock for ManualClock {
    fn now(&self) -> Instant {
        Instant(self.0.load(Ordering::Relaxed))
    }

    fn wall(&self) -> WallTime {
        WallTime(self.now().0.into())
    }
}
