//! When a program's operations are due.

use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand_distr::Exp1;

use crate::kind::{Kind, Mix};

const BURST_FACTOR: f64 = 3.0;
const BURST_PERIOD_SECONDS: f64 = 5.0;
/// The share of each period that its burst takes.
const BURST_SHARE: f64 = 0.1;

/// What a program does, and when.
pub(crate) enum Schedule {
    /// Kinds are drawn from `mix`, and those that are not `wanted` are skipped.
    Drawn { pace: Pace, mix: Mix, wanted: Vec<Kind> },
    /// An endless script, for programs that act together. Its steps have these `kinds`.
    Fixed { kinds: &'static [Kind], steps: Box<dyn Iterator<Item = (Duration, Kind)> + Send> },
}

#[derive(Clone, Copy)]
pub(crate) enum Pace {
    /// Each operation starts when the last has ended.
    Closed,
    /// Operations fall due at random, whether or not earlier ones have ended. `per_second` is the mean,
    /// bursts included. Programs with the same `burst_phase` (0 to 1) burst together.
    Open { per_second: f64, burst_phase: Option<f64> },
}

impl Schedule {
    /// Leaves out the kinds that are not to be kept, and says whether any are left. A script is kept or left whole.
    pub(super) fn retain(&mut self, keep: impl Fn(Kind) -> bool) -> bool {
        match self {
            Self::Drawn { wanted, .. } => {
                wanted.retain(|&kind| keep(kind));
                !wanted.is_empty()
            }
            Self::Fixed { kinds, .. } => kinds.iter().any(|&kind| keep(kind)),
        }
    }

    pub(super) fn has(&self, kind: Kind) -> bool {
        match self {
            Self::Drawn { mix, .. } => mix.iter().any(|&(its, _)| its == kind),
            Self::Fixed { kinds, .. } => kinds.contains(&kind),
        }
    }

    /// The operation after the one due at `last`. In a closed loop it has no time.
    pub(super) fn next(&mut self, mut last: Duration, random: &mut SmallRng) -> (Option<Duration>, Kind) {
        match self {
            Self::Drawn { pace, mix, wanted } => loop {
                let due = pace.next_due(last, random);
                let (kind, _) =
                    *mix.choose_weighted(random, |&(_, weight)| weight).expect("a mix has weights");
                if wanted.contains(&kind) {
                    return (due, kind);
                }
                last = due.unwrap_or(last);
            },
            Self::Fixed { steps, .. } => {
                let (due, kind) = steps.next().expect("a script is endless");
                (Some(due), kind)
            }
        }
    }
}

impl Pace {
    pub(crate) fn of(self, mix: Mix) -> Schedule {
        Schedule::Drawn { pace: self, mix, wanted: mix.iter().map(|&(kind, _)| kind).collect() }
    }

    pub(crate) fn steady(per_second: f64) -> Self {
        Self::Open { per_second, burst_phase: None }
    }

    /// The pace of one of `programs` that share a total rate, if there is one.
    pub(crate) fn share_of(rate: Option<u32>, programs: u32) -> Self {
        rate.map_or(Self::Closed, |rate| Self::steady(f64::from(rate) / f64::from(programs)))
    }

    /// When the operation after the one due at `last` is due, counted from the start of the run.
    fn next_due(self, last: Duration, random: &mut SmallRng) -> Option<Duration> {
        let Self::Open { per_second, burst_phase } = self else { return None };
        let factor = if burst_phase.is_some() { BURST_FACTOR } else { 1.0 };
        let highest_rate = per_second * factor / (1.0 + (factor - 1.0) * BURST_SHARE);
        // Draw arrivals at the rate of a burst, and thin out those that fall between bursts.
        let mut due = last.as_secs_f64();
        loop {
            due += random.sample::<f64, _>(Exp1) / highest_rate;
            let in_burst = |phase: f64| (due / BURST_PERIOD_SECONDS + phase).fract() < BURST_SHARE;
            if burst_phase.is_none_or(in_burst) || random.random_bool(1.0 / factor) {
                return Some(Duration::from_secs_f64(due));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn bursts_triple_the_rate_and_keep_the_mean() {
        let pace = Pace::Open { per_second: 480.0, burst_phase: Some(0.0) };
        let mut random = SmallRng::seed_from_u64(1);
        let (burst, quiet): (Vec<_>, Vec<_>) =
            std::iter::successors(Some(Duration::ZERO), |&last| pace.next_due(last, &mut random))
                .take_while(|due| due.as_secs() < 100)
                .partition(|due| due.as_millis() % 5000 < 500);
        assert!((1150..1250).contains(&(burst.len() / 10)), "{}", burst.len());
        assert!((390..410).contains(&(quiet.len() / 90)), "{}", quiet.len());
    }
}
