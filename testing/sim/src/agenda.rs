//! Things that are due to happen, in order of time and then of booking.

use std::collections::BTreeMap;
use std::time::Duration;

pub(crate) struct Agenda<T> {
    entries: BTreeMap<(Duration, u64), T>,
    booked: u64,
}

impl<T> Agenda<T> {
    pub(crate) fn new() -> Self {
        Self { entries: BTreeMap::new(), booked: 0 }
    }

    pub(crate) fn book(&mut self, time: Duration, entry: T) {
        self.booked += 1;
        self.entries.insert((time, self.booked), entry);
    }

    pub(crate) fn next_time(&self) -> Duration {
        self.entries.first_key_value().map_or(Duration::MAX, |((time, _), _)| *time)
    }

    pub(crate) fn pop(&mut self) -> Option<T> {
        self.entries.pop_first().map(|(_, entry)| entry)
    }
}
