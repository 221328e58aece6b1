//! Levels, by which releases that differ serve one volume.
//!
//! A volume has one **level**, which says what may be sent and stored. A release speaks every level up
//! to its own. It accepts all that it understands, since nodes hear of a new level at different times.
//! But it sends and stores only what the volume's level allows, so the release before it can be put back.
//!
//! To agree on each connection would not be enough. A leader skips the fields of an inode that it does not
//! know, and would write the inode back without them. So before a level begins, the volume's **floor** rises
//! to it, and a server that knows the floor has no session with a node that cannot reach it. Once five
//! servers of a set know, such a node has no quorum there, even if one of the five forgets.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::timing::{LEASE_MAX, outlasting};

/// How long after five servers of each set have the floor its level may begin. By then every lease of a node
/// that they have shut out has ended.
pub const FLOOR_SETTLES_IN: Duration = outlasting(LEASE_MAX);

/// A step in what a volume's nodes may send and store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Level(pub u16);

impl Level {
    /// The level of a volume that was made before there were levels.
    pub const FIRST: Self = Self(1);
    /// Leaders [tag](crate::metadata::Tag) the inodes that they change.
    pub const TAGS: Self = Self(2);
    /// The messages and records that release 0.2.0 does not know.
    pub const THIRD: Self = Self(3);
    /// This release's own level.
    pub const NEWEST: Self = Self::THIRD;
}

impl Default for Level {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for Level {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The levels that a node speaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Levels {
    /// The lowest.
    pub oldest: Level,
    /// The highest.
    pub newest: Level,
}

impl Levels {
    /// What the release speaks whose own level is `newest`. It keeps all earlier ones, or old backups would not open.
    pub fn up_to(newest: Level) -> Self {
        Self { oldest: Level::FIRST, newest }
    }
}

/// This release's.
impl Default for Levels {
    fn default() -> Self {
        Self::up_to(Level::NEWEST)
    }
}

/// How far a volume has been upgraded. Neither number ever falls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stage {
    /// What may be sent and stored.
    pub level: Level,
    /// The level that every node must be able to speak. It is above `level` only during an upgrade.
    pub floor: Level,
}

impl Stage {
    /// The stage of a volume at which `level` has begun.
    pub fn at(level: Level) -> Self {
        Self { level, floor: level }
    }

    /// The earliest stage that is behind neither.
    pub fn joined_with(self, other: Self) -> Self {
        Self { level: self.level.max(other.level), floor: self.floor.max(other.floor) }
    }

    /// Checks that a node which speaks `levels` may take part.
    pub fn admits(self, levels: Levels) -> Result<(), Misfit> {
        if levels.newest < self.floor {
            Err(Misfit::TooOld { newest: levels.newest, floor: self.floor })
        } else if levels.oldest > self.level {
            Err(Misfit::TooNew { oldest: levels.oldest, level: self.level })
        } else {
            Ok(())
        }
    }
}

/// Why a release cannot take part in a volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum Misfit {
    #[error("the volume needs level {floor}, and this release ends at level {newest}; install a newer one")]
    TooOld { newest: Level, floor: Level },
    #[error(
        "the volume is at level {level}, and this release begins at level {oldest}; install the release \
         before it, and run `sixfold upgrade`"
    )]
    TooNew { oldest: Level, level: Level },
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_release_serves_every_level_up_to_its_own_until_the_floor_passes_it() {
        let admitted = |level, floor| {
            let stage = Stage { level: Level(level), floor: Level(floor) };
            Vec::from_iter((1..6).filter(|&own| stage.admits(Levels::up_to(Level(own))).is_ok()))
        };
        assert_eq!([admitted(1, 1), admitted(1, 3)], [vec![1, 2, 3, 4, 5], vec![3, 4, 5]]);
        assert_eq!([admitted(3, 3), admitted(3, 4), admitted(4, 4)], [vec![3, 4, 5], vec![4, 5], vec![4, 5]]);
    }
}
