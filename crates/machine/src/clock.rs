//! The two clocks of a node. Leases and timeouts use the monotonic clock, and only file times use the wall clock.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::Deserialize;

/// Nanoseconds on one node's monotonic clock, which keeps running while the node is suspended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
pub struct Instant(pub u64);

impl Add<Duration> for Instant {
    type Output = Self;

    #[inline]
    fn add(self, later: Duration) -> Self {
        Self(self.0.saturating_add(later.as_nanos() as u64))
    }
}

impl Sub for Instant {
    type Output = Duration;

    #[inline]
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

/// Nanoseconds since 1970. This clock may jump, and nodes may disagree on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
pub struct WallTime(pub i128);

/// A node's clocks, real or simulated.
pub trait Clock: Send + Sync {
    /// Reads the monotonic clock.
    fn now(&self) -> Instant;
    /// Reads the wall clock.
    fn wall(&self) -> WallTime;
}
