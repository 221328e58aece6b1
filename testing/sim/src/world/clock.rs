//! The world's true time, and each machine's own wrong idea of it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::time::Duration;

use fastrand::Rng;
use sixfold_protocol::{Clock, Instant, WallTime};

/// A day in 2027.
const WALL_START: i128 = 1_800_000_000_000_000_000;
/// Steady clocks run fast by up to this many parts in a million: the most that NTP will slew.
const DRIFT_MAX: u64 = 500;
/// The protocol allows one clock to run 3% slower than another.
const DRIFT_ALLOWED: u64 = 30_000;
const MILLION: u64 = 1_000_000;

/// The time since the world began. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct TrueTime(Arc<AtomicU64>);

impl TrueTime {
    pub(super) fn get(&self) -> Duration {
        Duration::from_nanos(self.0.load(Relaxed))
    }

    pub(super) fn set(&self, time: Duration) {
        self.0.store(time.as_nanos() as u64, Relaxed);
    }
}

pub(super) struct MachineClock {
    time: TrueTime,
    origin: AtomicU64,
    drift: u64,
    wall_error: AtomicI64,
    /// For how many nanoseconds the steady clock has stood still.
    missed: AtomicU64,
}

impl MachineClock {
    pub(super) fn new(time: TrueTime, drifts: bool, rng: &mut Rng) -> Self {
        let origin = if rng.bool() { 0 } else { rng.u64(..1 << 52) };
        let wall_error = AtomicI64::new(rng.i64(-2_000_000..2_000_000));
        let drift = if drifts { DRIFT_ALLOWED * rng.u64(..=1) } else { rng.u64(..=DRIFT_MAX) };
        Self { time, origin: origin.into(), drift, wall_error, missed: AtomicU64::new(0) }
    }

    pub(super) fn jump(&self, nanos: i64) {
        self.wall_error.fetch_add(nanos, Relaxed);
    }

    /// Makes both clocks seem to have stood still for the last `time`.
    #[cfg(test)]
    pub(super) fn miss(&self, time: Duration) {
        self.missed.fetch_add(time.as_nanos() as u64, Relaxed);
        self.jump(-(time.as_nanos() as i64));
    }

    #[cfg(test)]
    pub(super) fn leap(&self, time: Duration) {
        self.origin.fetch_add(time.as_nanos() as u64, Relaxed);
    }

    /// A true time by which this clock will show `instant`.
    pub(super) fn true_time_of(&self, instant: Instant) -> Duration {
        let elapsed = u128::from(instant.0.saturating_sub(self.origin.load(Relaxed)));
        let running = elapsed * u128::from(MILLION) / u128::from(MILLION + self.drift) + 2;
        Duration::from_nanos_u128(running + u128::from(self.missed.load(Relaxed)))
    }
}

impl Clock for MachineClock {
    fn now(&self) -> Instant {
        let elapsed = self.time.0.load(Relaxed) - self.missed.load(Relaxed);
        Instant(self.origin.load(Relaxed) + elapsed + elapsed * self.drift / MILLION)
    }

    fn wall(&self) -> WallTime {
        WallTime(
            WALL_START + i128::from(self.time.0.load(Relaxed)) + i128::from(self.wall_error.load(Relaxed)),
        )
    }
}
