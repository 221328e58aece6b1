//! The numbers of the places in which deciders keep a client's records (rule 5).

use std::collections::BTreeSet;
use std::time::Duration;

use crate::Client;

#[derive(Default)]
pub(super) struct VoteSlots {
    first: u32,
    count: u32,
    /// Those whose records can no longer be asked for.
    free: BTreeSet<u32>,
    /// What the client's clock had missed when it began with these.
    missed_time: Duration,
}

impl VoteSlots {
    /// A stop of the clock may be a revert, and any slot may then have a record that the client has forgotten. So it goes on
    /// with others, far from those.
    pub(super) fn take(&mut self, client: &Client) -> u32 {
        let missed_time = client.missed_time();
        if missed_time != self.missed_time {
            *self = Self { first: client.draw() as u32, missed_time, ..Self::default() };
        }
        self.free.pop_first().unwrap_or_else(|| {
            self.count += 1;
            self.first.wrapping_add(self.count - 1)
        })
    }

    pub(super) fn free(&mut self, slot: u32) {
        if slot.wrapping_sub(self.first) < self.count {
            self.free.insert(slot);
        }
    }
}
