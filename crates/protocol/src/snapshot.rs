//! What servers and clients agree on about snapshots. `docs/design/snapshots.md` has the rules.
//!
//! Every log entry carries an **era**, and a **cut** ends an era on all sets at once. The snapshot of an era is each
//! inode as its last entry of that era, or of an earlier one, has left it.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use serde::Deserialize;

use crate::id::Era;
use crate::metadata::Metadata;
use crate::{ServerId, Version};

/// The most snapshots that a volume can have.
pub const SNAPSHOTS_MAX: usize = 1000;

/// How long a server holds a new era's entries back, unless the cut opens it sooner or asks for more.
pub const PAUSE: Duration = Duration::from_millis(250);
/// The longest pause that a cut can ask for. Entries wait for a good deal longer before their leaders give them up.
pub const PAUSE_MAX: Duration = Duration::from_secs(2);

/// Whoever reads a snapshot says so this often.
pub const READING_TOLD_EVERY: Duration = Duration::from_secs(2);
/// A snapshot that nobody has spoken for in this time is not being read just now.
pub const READING_PAUSES_AFTER: Duration = Duration::from_secs(5);
/// A scheduled snapshot stays this long after it was last read. A writer that waits for its room waits longer.
pub const STAYS_AFTER_READING: Duration = Duration::from_secs(20);
/// It stays this long if its reader ran out of room, since a copy from it is then likely to be incomplete.
pub const STAYS_AFTER_REFUSAL: Duration = Duration::from_secs(24 * 3600);

impl Era {
    /// The era after this one.
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

/// What somebody knows of the eras. Nothing of it is ever taken back, so any two can be [joined](Self::joined_with).
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Eras {
    /// The latest era that a cut has announced to the set.
    pub newest: Era,
    /// No era below this can still become a snapshot.
    pub decided: Era,
    /// Those of them that are snapshots. The others are **dead**.
    pub live: BTreeSet<Era>,
}

impl Eras {
    /// Whether none of these eras is a snapshot, or ever will be.
    pub fn are_dead(&self, eras: &Range<Era>) -> bool {
        eras.is_empty() || eras.end <= self.decided && self.live.range(eras.clone()).next().is_none()
    }

    /// The same for one era.
    pub fn is_dead(&self, era: Era) -> bool {
        era < self.decided && !self.live.contains(&era)
    }

    /// The latest era that has ended and is not dead.
    pub fn last_snapshot(&self) -> Option<Era> {
        if self.decided < self.newest { Some(Era(self.newest.0 - 1)) } else { self.live.last().copied() }
    }

    /// The longest runs of dead eras, in order.
    pub fn dead(&self) -> impl Iterator<Item = Range<Era>> {
        let starts = [Era(0)].into_iter().chain(self.live.iter().map(|era| era.next()));
        let ends = self.live.iter().copied().chain([self.decided]);
        starts.zip(ends).map(|(start, end)| start..end).filter(|eras| !eras.is_empty())
    }

    /// All that either knows.
    #[must_use]
    pub fn joined_with(&self, other: &Self) -> Self {
        let live = self.live.union(&other.live).filter(|era| !self.is_dead(**era) && !other.is_dead(**era));
        Self {
            newest: self.newest.max(other.newest),
            decided: self.decided.max(other.decided),
            live: live.copied().collect(),
        }
    }

    /// The same for two sets, of which one may keep a snapshot that the other was told to do without.
    #[must_use]
    pub fn united_with(self, other: Self) -> Self {
        Self { live: &self.live | &other.live, ..self.joined_with(&other) }
    }
}

/// A step of the cut that ends an era.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum Cut {
    /// Has leaders turn to the next era, whose entries wait for at most this long. Those of the old era still pass.
    Announce(Duration),
    /// Refuses the old era from now on. It fails if the next has been opened.
    Close,
    /// Lets the next era's entries in. It fails unless the server was still closed.
    Open,
}

/// What one server has of an inode in a snapshot.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub enum Frozen {
    /// The snapshot has been deleted, or the set has gone back to before it.
    Dead,
    /// The server should have kept the version, and has not. It takes a salvage or a restore to lose one.
    Lost,
    /// The last entries of the snapshot's era have yet to be committed or dropped.
    Unsettled,
    /// If four servers say the same, this is the snapshot's version.
    At {
        /// The version.
        version: Version,
        /// The metadata at that version.
        metadata: Metadata,
        /// The recovery entry on which the answer rests, if that is only prepared.
        recovery: Option<Version>,
        /// The era of the next log entry, if the server has committed that.
        until: Option<Era>,
    },
}

/// A version on which enough servers agree.
#[derive(Clone, Debug, PartialEq)]
pub struct Agreed {
    /// The version.
    pub version: Version,
    /// Its metadata.
    pub metadata: Metadata,
    /// The era of the next log entry, if any of them knows it.
    pub until: Option<Era>,
    /// The servers.
    pub holders: Vec<ServerId>,
}

/// The version that the most of these servers show, if at least `needed` do. One that has committed the next entry
/// vouches for the version whatever recovery the others have prepared.
pub fn agreed(found: &[(ServerId, Frozen)], needed: usize) -> Option<Agreed> {
    let candidates = found.iter().filter_map(|(_, frozen)| {
        let Frozen::At { version, metadata, recovery, .. } = frozen else { return None };
        let mut agreed =
            Agreed { version: *version, metadata: metadata.clone(), until: None, holders: Vec::new() };
        for (server, other) in found {
            if let Frozen::At { version: theirs, recovery: rests_on, until, .. } = other
                && theirs == version
                && (rests_on == recovery || until.is_some())
            {
                agreed.until = agreed.until.max(*until);
                agreed.holders.push(*server);
            }
        }
        Some(agreed)
    });
    candidates.max_by_key(|it| (it.holders.len(), it.version)).filter(|it| it.holders.len() >= needed)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn eras<const N: usize>(decided: u32, live: [u32; N]) -> Eras {
        Eras { newest: Era(0), decided: Era(decided), live: live.map(Era).into() }
    }

    #[test]
    fn old_news_brings_no_snapshot_back_and_kills_no_later_one() {
        let (old, new) = (eras(4, [1, 3]), eras(7, [3, 5]));
        assert_eq!([old.joined_with(&new), new.joined_with(&old)], [new.clone(), new.clone()]);
        assert_eq!(Vec::from_iter(new.dead()), [Era(0)..Era(3), Era(4)..Era(5), Era(6)..Era(7)]);
        assert!(new.are_dead(&(Era(0)..Era(3))) && !new.are_dead(&(Era(6)..Era(8))));
    }
}
