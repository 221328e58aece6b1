//! Holds something that happens very often to a steady rate, and lets it be while it is rare.

use std::time::Duration;

use sixfold_machine::Instant;

/// So many may come ahead of the pace. One call's messages and disk jobs are fewer.
pub(crate) const BURST: u32 = 32;

#[derive(Default)]
pub(crate) struct Pace {
    /// When all so far would have been over, if each had taken its gap.
    paced_until: Instant,
    next_at: Instant,
}

impl Pace {
    pub(crate) fn note(&mut self, gap: Duration, now: Instant) {
        self.paced_until = (self.paced_until.max(now) + gap).min(now + BURST * gap);
        self.next_at = now + (self.paced_until - now).saturating_sub((BURST - 1) * gap);
    }

    /// How long the next must wait.
    pub(crate) fn pause(&self, now: Instant) -> Duration {
        self.next_at - now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GAP: Duration = Duration::from_millis(1);

    /// The time that `count` take, if each is ready `apart` from the last.
    fn time_of(pace: &mut Pace, now: &mut Instant, count: u32, apart: Duration) -> Duration {
        let began = *now;
        for _ in 0..count {
            *now = *now + apart.max(pace.pause(*now));
            pace.note(GAP, *now);
        }
        *now - began
    }

    #[test]
    fn only_what_has_long_been_too_frequent_waits() {
        let (pace, now) = (&mut Pace::default(), &mut Instant(0));
        assert_eq!(time_of(pace, now, BURST, Duration::ZERO), Duration::ZERO);
        assert_eq!(time_of(pace, now, 1000, GAP / 10), 1000 * GAP);
        assert_eq!(time_of(pace, now, BURST, 2 * GAP), 2 * BURST * GAP);
        assert_eq!(time_of(pace, now, BURST - 1, Duration::ZERO), Duration::ZERO);
    }
}
