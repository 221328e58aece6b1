//! Levels, by which releases that differ serve one volume.
//!
//! A volume has one **level**, which says what may be sent and stored. A release speaks every level from
//! [`Level::OLDEST_SPOKEN`] up to its own. It accepts all that it understands, since nodes hear of a new level at different
//! times. But it sends and stores only what the volume's level allows, so the release before it can be put back.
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
    /// The first level of this [version of the wire](crate::wire::VERSION). No release that ends below it can connect, so
    /// a volume is served at this level even while its description names a lower one.
    pub const OLDEST_SPOKEN: Self = Self(5);
    /// This release's own level.
    pub const NEWEST: Self = Self::OLDEST_SPOKEN;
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

/// The program that a node runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// What `sixfold --version` says of it.
    pub number: ReleaseNumber,
    /// The highest level that it speaks.
    pub level: Level,
}

impl Release {
    /// This release, as if its own level were `level`.
    pub fn ending_at(level: Level) -> Self {
        let part = |text: &str| text.parse().expect("Cargo gives each part as a number");
        let number = ReleaseNumber {
            major: part(env!("CARGO_PKG_VERSION_MAJOR")),
            minor: part(env!("CARGO_PKG_VERSION_MINOR")),
            patch: part(env!("CARGO_PKG_VERSION_PATCH")),
        };
        Self { number, level }
    }
}

/// This one.
impl Default for Release {
    fn default() -> Self {
        Self::ending_at(Level::NEWEST)
    }
}

/// A release's version, such as 0.3.0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[expect(missing_docs, reason = "these are the parts of a semantic version")]
pub struct ReleaseNumber {
    pub major: u16,
    pub minor: u16,
    pub patch: u16,
}

impl fmt::Display for ReleaseNumber {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}.{}.{}", self.major, self.minor, self.patch)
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

    /// Checks that a node of this release may take part.
    pub fn admits(self, release: Release) -> Result<(), TooOld> {
        if release.level < self.floor {
            Err(TooOld { own: release.level, floor: self.floor })
        } else {
            Ok(())
        }
    }
}

/// Why a release cannot take part in a volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the volume needs level {floor}, and this release ends at level {own}; install a newer one")]
pub struct TooOld {
    own: Level,
    floor: Level,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_release_serves_every_level_up_to_its_own_until_the_floor_passes_it() {
        let admitted = |level, floor| {
            let stage = Stage { level: Level(level), floor: Level(floor) };
            Vec::from_iter((1..6).filter(|&own| stage.admits(Release::ending_at(Level(own))).is_ok()))
        };
        assert_eq!([admitted(1, 1), admitted(1, 3)], [vec![1, 2, 3, 4, 5], vec![3, 4, 5]]);
        assert_eq!([admitted(3, 3), admitted(3, 4), admitted(4, 4)], [vec![3, 4, 5], vec![4, 5], vec![4, 5]]);
    }
}
