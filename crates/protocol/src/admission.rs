//! What sets keep of each other, so that one which has gone back in time finds that out.
//!
//! A name lies with its directory, and its file may lie on another set. If one of the two sets goes back to a
//! backup, they disagree, and nothing in that set shows it. So every store keeps [`Marks`] of each other set.
//! `docs/design/admission.md` has the rules.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::audit::Accounts;
use crate::progress::Synced;
use crate::{SET_SIZE, SetId};

/// By slot, how far a set's stores had come.
pub type Positions = [Option<Synced>; SET_SIZE];

/// Raises each position to the other's, if that is further.
pub fn raise(positions: &mut Positions, others: &Positions) {
    for (position, other) in positions.iter_mut().zip(others) {
        if other.map(|it| it.batches) > position.map(|it| it.batches) {
            *position = *other;
        }
    }
}

/// How far the other sets had come, on whose answers a change rests.
pub type Dependencies = BTreeMap<SetId, Positions>;

/// A server's own word on how far its store has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Word {
    /// How often the store has been rebuilt. Each rebuild makes the positions before it meaningless.
    pub rebuilds: u64,
    /// Its position.
    pub synced: Synced,
}

/// What one store knows of another set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Marks {
    /// The latest timeline that the set is known to have begun. The positions are from that timeline.
    pub timeline: u64,
    /// By slot, what each server has last said.
    pub words: [Option<Word>; SET_SIZE],
    /// What log entries have said since. A writer can make this up.
    pub hearsay: Positions,
}

impl Marks {
    /// The word and the hearsay about one slot.
    pub fn of(&self, slot: usize) -> [Option<Synced>; 2] {
        [self.words[slot].map(|word| word.synced), self.hearsay[slot]]
    }

    /// How often a slot's store is known to have been rebuilt.
    pub fn rebuilds(&self, slot: usize) -> u64 {
        self.words[slot].map_or(0, |word| word.rebuilds)
    }

    /// Adds what another store knows.
    pub fn merge(&mut self, other: &Self) {
        if other.timeline > self.timeline {
            *self = *other;
        } else if other.timeline == self.timeline {
            // A new disk counts from the start, so hearsay about the old one would outrank all that follows.
            let mut hearsay = other.hearsay;
            for (slot, theirs) in hearsay.iter_mut().enumerate() {
                match self.rebuilds(slot).cmp(&other.rebuilds(slot)) {
                    Ordering::Less => self.hearsay[slot] = None,
                    Ordering::Equal => {}
                    Ordering::Greater => *theirs = None,
                }
            }
            raise(&mut self.hearsay, &hearsay);
            let progress = |word: Option<Word>| word.map(|it| (it.rebuilds, it.synced.batches));
            for (word, other) in self.words.iter_mut().zip(other.words) {
                if progress(other) > progress(*word) {
                    *word = other;
                }
            }
        }
    }
}

/// A set begins a new **timeline** whenever it has gone back, and must then be mended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Timelines {
    /// The latest timeline that has begun.
    pub begun: u64,
    /// The latest timeline in which the set has been mended.
    pub mended: u64,
}

impl Timelines {
    /// Whether the set has gone back since it was last mended.
    pub fn is_mend_due(self) -> bool {
        self.mended < self.begun
    }
}

/// What a set's last mend has left to do. Peers pass it on, and the greater wins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Leftover {
    /// Rises with each change.
    pub serial: u64,
    /// A set that had no room for some names. The mend is repeated once it has.
    pub full_set: Option<SetId>,
    /// The mend was also about names within one set.
    pub is_whole: bool,
    /// No other set had gone back too.
    pub was_alone: bool,
}

impl Leftover {
    /// Whether a whole mend is to be repeated.
    pub fn awaits_whole_mend(self) -> bool {
        self.is_whole && self.full_set.is_some()
    }
}

/// What a server has found out about its own store, and tells its peers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
pub enum Standing {
    /// It has yet to hear enough servers of some other set.
    #[default]
    Unchecked,
    /// Its store has all that the other sets know of.
    Clear,
    /// Its store lacks what a mark from this timeline shows.
    Short(u64),
    /// It knows that its set has not gone back, or has been mended.
    Admitted,
    /// It is running its set's mend.
    Mends,
    /// It has yet to hear some other set, and an operator has told it to serve without that.
    Waived,
}

/// What a server lets mounts do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Admission {
    /// Everything.
    #[default]
    Admitted,
    /// The set cannot tell whether it has gone back, because another is silent. A name may lead to a file that has moved, so
    /// mounts only read.
    Unsure,
    /// Nothing. This store has gone back, and the server has yet to hear whether its peers have too.
    Suspect,
    /// Nothing. The set has gone back, and has yet to be mended.
    Mending,
    /// Nothing, and nor may the clients inside servers. The set has an open [dispute](crate::generation::Disputes).
    Disputed,
}

impl Admission {
    /// Whether the server works for clients that are not inside servers.
    pub fn serves_mounts(self) -> bool {
        matches!(self, Self::Admitted | Self::Unsure)
    }

    /// Whether it works for a client, which may be one that [does upkeep](crate::message::Hello::does_upkeep).
    pub fn serves(self, does_upkeep: bool) -> bool {
        self.serves_mounts() || does_upkeep && self != Self::Disputed
    }

    /// Whether the server knows if its set has gone back.
    pub fn is_decided(self) -> bool {
        matches!(self, Self::Admitted | Self::Mending)
    }
}

/// What a server tells one of another set.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Testimony {
    /// Its marks of the asker's set.
    pub marks: Marks,
    /// Its store is intact, so it has every mark that it has acknowledged.
    pub is_intact: bool,
    /// The timeline that its own set has begun, by its disk.
    pub timeline: u64,
    /// How far it is admitted.
    pub admission: Admission,
    /// How long ago it first let mounts make changes in this run, or zero.
    pub writable_for: Duration,
    /// Its position. That counts only if its store is intact and its admission is decided.
    pub word: Word,
    /// Where the audits stand.
    pub accounts: Accounts,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::BootId;

    #[test]
    fn hearsay_about_a_replaced_disk_ends_with_the_new_disks_word() {
        let [old, new] = [(0, 900), (1, 5)].map(|(rebuilds, batches)| {
            let synced = Synced { boot: BootId(rebuilds as u32), batches };
            Marks {
                timeline: 0,
                words: [Some(Word { rebuilds, synced }); SET_SIZE],
                hearsay: [Some(synced); SET_SIZE],
            }
        });
        for (mut ours, theirs) in [(old, new), (new, old)] {
            ours.merge(&theirs);
            assert_eq!(ours, new);
        }
    }
}
