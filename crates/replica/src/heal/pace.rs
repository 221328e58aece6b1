//! How many repairs run at once.
//!
//! A rebuild needs dozens to keep every drive of five peers busy. But its fragments share connections and threads with log
//! entries, so what it adds to a round trip is added to writes. While all places are taken, the server therefore times
//! probes. It adds places as long as those are nearly as quick as the quickest, and otherwise takes some away.

use std::time::Duration;

use sixfold_protocol::query::{Query, probe_padding};

use super::Healer;

/// So many run whatever that costs, or a farm that is never idle would keep the data at risk for ever.
const PLACES_MIN: usize = 8;
const PLACES_MAX: usize = 64;
const PROBE_EVERY: Duration = Duration::from_millis(50);
/// Beside the work of clients, a round trip may take twice the quickest, and this much more.
const SLACK: Duration = Duration::from_micros(500);
/// Otherwise it may take this much more, which is far from what would make a peer seem slow.
const IDLE_SLACK: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Pace {
    added: usize,
    /// The quickest round trip, while a task is probing.
    quickest: Option<Duration>,
}

impl Pace {
    pub(super) fn places(&self) -> usize {
        PLACES_MIN + self.added
    }

    /// How many of the shortest steps a repair takes at once. Each costs its sources and itself several wake-ups.
    pub(super) fn stride(&self) -> u64 {
        (self.places() as u64 / 12).clamp(1, 4)
    }

    /// Whether a task must be started that calls [`Healer::keep_pace`].
    pub(super) fn begin(&mut self, repairs: usize) -> bool {
        let is_due = self.quickest.is_none() && repairs >= PLACES_MIN;
        self.quickest = self.quickest.or(is_due.then_some(Duration::MAX));
        is_due
    }

    fn note(&mut self, round_trip: Duration, must_yield: bool) {
        let quickest = *self.quickest.insert(self.quickest.map_or(round_trip, |it| it.min(round_trip)));
        let places = match round_trip > 2 * quickest + if must_yield { SLACK } else { IDLE_SLACK } {
            true => self.places() * 3 / 4,
            false => self.places() + 2,
        };
        self.added = places.clamp(PLACES_MIN, PLACES_MAX) - PLACES_MIN;
    }
}

impl Healer {
    /// Ends once there has been little to repair for a second.
    pub(super) async fn keep_pace(self) {
        let mut lulls = 0;
        while PROBE_EVERY * lulls < Duration::from_secs(1) {
            let work = self.local().count_work();
            self.peers.sleep(PROBE_EVERY).await;
            if self.local().backlog().count_repairing() < PLACES_MIN {
                lulls += 1;
                continue;
            }
            let asked_at = self.now();
            self.ask_each(&self.others(), Query::Probe(probe_padding())).await;
            let local = &mut self.local();
            let must_yield = local.count_work() > work && local.backlog().count_weakest() == 0;
            let round_trip = local.now() - asked_at;
            local.backlog().pace.note(round_trip, must_yield);
            lulls = 0;
        }
        self.local().backlog().pace = Pace::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repairs_may_double_a_round_trip_of_a_farm_that_works_and_add_20_ms_to_that_of_an_idle_one() {
        let settled = |micros_for_each_step: u64, must_yield| {
            let mut pace = Pace::default();
            let mut round = || {
                let round_trip = micros_for_each_step * pace.places() as u64 * pace.stride();
                pace.note(Duration::from_micros(round_trip), must_yield);
                round_trip
            };
            (0..100).map(|_| round()).collect::<Vec<_>>()[50..].iter().sum::<u64>() / 50
        };
        assert!((1600..=2100).contains(&settled(100, true)));
        assert!((15_000..=21_600).contains(&settled(100, false)));
        assert_eq!(settled(10, false), 10 * 64 * 4);
    }
}
