//! The numbers of the places in which deciders keep a client's records (rule 5).

use std::collections::BTreeSet;

use crate::Client;

#[derive(Default)]
pub(super) struct VoteSlots {
    first: u32,
    count: u32,
    /// Those whose records can no longer be asked for.
    free: BTreeSet<u32>,
    /// How many the client had counted when it began with these slots.
    possible_reverts: u64,
}

impl VoteSlots {
    /// After a revert, any slot may have a record that the client has forgotten. So it goes on
    /// with others, far from those.
    pub(super) fn take(&mut self, client: &Client) -> u32 {
        let possible_reverts = client.count_possible_reverts();
        if possible_reverts != self.possible_reverts {
            *self = Self { first: client.draw() as u32, possible_reverts, ..Self::default() };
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
