//! What servers and clients agree on about quotas. `docs/design/quotas.md` has the rules.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::Deserialize;

use crate::id::ProjectId;

/// The most trees that can have a quota.
pub const PROJECTS_MAX: usize = 4096;

/// Within this time of a change, every leader knows what it has done to a quota.
pub const QUOTA_NEWS_WITHIN: Duration = Duration::from_secs(1);

/// What some inodes take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Use {
    /// Their stripes that are no holes.
    pub stripes: u64,
    /// How many they are.
    pub files: u64,
}

impl Use {
    /// Both together. A faulty leader can store any count of stripes, so the sum wraps, and is right again once that file has gone.
    #[must_use]
    pub fn plus(self, other: Self) -> Self {
        Self {
            stripes: self.stripes.wrapping_add(other.stripes),
            files: self.files.wrapping_add(other.files),
        }
    }

    /// The reverse of [`plus`](Self::plus).
    #[must_use]
    pub fn minus(self, other: Self) -> Self {
        Self {
            stripes: self.stripes.wrapping_sub(other.stripes),
            files: self.files.wrapping_sub(other.files),
        }
    }
}

/// What each project takes. Project 0 is left out, and so are those that take nothing.
pub type Uses = BTreeMap<ProjectId, Use>;

/// What a quota limits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "see `Use`")]
pub enum Measure {
    Bytes,
    Files,
}

/// The projects that may not grow, because they or one around them have reached a limit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Overdrawn {
    /// The edition of the list of quotas from which this follows.
    pub edition: u64,
    /// Those that may get no more data.
    pub bytes: BTreeSet<ProjectId>,
    /// Those that may get no more inodes.
    pub files: BTreeSet<ProjectId>,
}

impl Overdrawn {
    /// Whether a project may not grow by this measure.
    pub fn has(&self, project: ProjectId, measure: Measure) -> bool {
        if measure == Measure::Bytes { &self.bytes } else { &self.files }.contains(&project)
    }
}
