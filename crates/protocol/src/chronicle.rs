//! What a set remembers of its servers' restarts and repairs, for the sake of clients that were out of touch.
//!
//! Only a client knows that a store once had more than it resumed with. One such loss at a time is within the fault budget,
//! and several at once are not. The client may hear of them long afterwards, when the stores have been repaired, restarted or
//! replaced. So all six servers keep, and pass on, the order in which each store resumed and caught up.

use serde::Deserialize;

use crate::generation::Loss;
use crate::{BootId, SET_SIZE, ServerId};

/// The most stints in a message that goes back beyond the chronicle.
pub const PAGE_STINTS_MAX: usize = 32;

/// One store's time from a start of its server, or from the discovery of a loss, until the next of either.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Stint {
    /// One more than that of the stint before. A set that has gone back to a backup uses numbers again.
    pub number: u32,
    /// The run of the server.
    pub boot: BootId,
    /// The number of the WAL batch at which the store went on from the last stint that came to anything.
    pub resumed_at: u64,
    /// The number of the run's first WAL batch. It is higher if runs have come between that the chronicle lacks.
    pub started_at: u64,
    /// Why the store was known to lack data.
    pub loss: Option<Loss>,
    /// The server has voted. Until then, what the store lacks can do no harm.
    pub has_voted: bool,
    /// Once the store has caught up with its peers, the number of the latest stint in each slot at that moment.
    pub caught_up: Option<[u32; SET_SIZE]>,
}

impl Stint {
    /// What tells it from the other stints in its slot.
    pub fn key(&self) -> (u32, BootId) {
        (self.number, self.boot)
    }

    /// Whether the set has not relied on the store in this stint, or only as far as it allows for a known loss.
    pub fn is_provisional(&self) -> bool {
        self.caught_up.is_none() && (self.loss.is_some() || !self.has_voted)
    }
}

/// A time during which one store lacked data.
#[derive(Clone, Copy)]
pub struct Spell {
    /// The store's slot.
    pub slot: usize,
    /// The number of its first stint.
    pub since: u32,
    /// As in [`Stint::caught_up`].
    pub until: Option<[u32; SET_SIZE]>,
}

impl Spell {
    /// Whether these are two stores, of which neither had caught up before the other's spell began.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.slot != other.slot && !self.precedes(other) && !other.precedes(self)
    }

    fn precedes(&self, other: &Self) -> bool {
        self.until.is_some_and(|latest| latest[other.slot] < other.since)
    }
}

/// The latest stints of a set's stores.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Chronicle {
    /// By slot, oldest first.
    pub stints: [Vec<Stint>; SET_SIZE],
}

impl Chronicle {
    /// The most stints that are kept of one slot.
    pub const STINTS_MAX: usize = 18;

    /// The number of the latest stint in each slot, or 0.
    pub fn latest(&self) -> [u32; SET_SIZE] {
        self.stints.each_ref().map(|stints| stints.last().map_or(0, |stint| stint.number))
    }

    /// The latest run of a slot's server.
    pub fn last_run(&self, slot: usize) -> Option<BootId> {
        Some(self.stints[slot].last()?.boot)
    }

    /// Adds the next stint of a slot, or replaces the last.
    pub fn note(&mut self, slot: usize, stint: Stint) {
        let stints = &mut self.stints[slot];
        stints.pop_if(|last| last.number == stint.number);
        stints.push(stint);
        stints.drain(..stints.len().saturating_sub(Self::STINTS_MAX));
    }

    /// What a server signs of its own stints. Signatures outlive releases, so this is neither the disk's
    /// layout nor the wire's.
    pub fn statement(&self, server: ServerId) -> Vec<u8> {
        let mut text = format!("sixfold stints of server {server}");
        for Stint { number, boot, resumed_at, started_at, loss, has_voted, caught_up } in
            &self.stints[server.slot()]
        {
            let loss = loss.map_or(0, |loss| loss as u8 + 1);
            text += &format!("\n{number} {} {resumed_at} {started_at} {loss} {has_voted}", boot.0);
            for latest in caught_up.iter().flatten() {
                text += &format!(" {latest}");
            }
        }
        text.into_bytes()
    }

    /// Whether, in some slot, this no longer reaches back to anything that `other` has.
    pub fn has_outgrown(&self, other: &Self) -> bool {
        self.stints
            .iter()
            .zip(other.latest())
            .any(|(stints, last)| stints.first().is_some_and(|it| it.number > last))
    }

    /// Whether this has later news of a slot than `other` has.
    pub fn is_ahead_of(&self, other: &Self, slot: usize) -> bool {
        let progress = |chronicle: &Self| {
            let last = chronicle.stints[slot].last()?;
            Some((last.number, last.caught_up.is_some(), last.loss.is_some(), last.has_voted))
        };
        progress(self) > progress(other)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every signature that a server has on disk would fail its check if this changed.
    #[test]
    fn the_signed_statement_is_as_it_always_was() {
        let (mut chronicle, loss, caught_up) =
            (Chronicle::default(), Some(Loss::Rejected), Some([9; SET_SIZE]));
        chronicle.note(
            1,
            Stint {
                number: 1,
                boot: BootId(2),
                resumed_at: 3,
                started_at: 4,
                loss,
                has_voted: true,
                caught_up,
            },
        );
        assert_eq!(
            chronicle.statement(ServerId(7)),
            b"sixfold stints of server 7\n1 2 3 4 5 true 9 9 9 9 9 9"
        );
    }
}
