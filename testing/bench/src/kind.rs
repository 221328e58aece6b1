//! The kinds of operation that are timed separately.

use serde::{Deserialize, Serialize};

use crate::Workload;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Kind {
    // On a hot file.
    HotWrite,
    HotAppend,
    GreedyWrite,
    HotRead,
    HotStat,
    Tail,
    // On files that nobody else is changing.
    Write,
    Append,
    OpenWriteClose,
    Rewrite,
    Read,
    OpenReadClose,
    Stat,
    FailedLookup,
    List,
    // In busy directories.
    Rename,
    Replace,
    RaceWon,
    MoveDirectory,
    RaceLost,
    Create,
    Look,
    // On whole frames and trees.
    FrameWrite,
    FrameRead,
    Untar,
    ListTree,
    RemoveTree,
}

/// The kinds that a program chooses from, each with its weight.
pub(crate) type Mix = &'static [(Kind, u32)];

impl Kind {
    /// The kinds that make up a workload's score.
    pub(crate) fn headline(workload: Workload) -> &'static [Self] {
        match workload {
            Workload::Lone | Workload::Floor => &[Self::Write],
            Workload::Manifest | Workload::Log | Workload::Peak => &[Self::HotWrite, Self::HotAppend],
            Workload::Rename => &[Self::Rename, Self::Replace, Self::RaceWon, Self::MoveDirectory],
            Workload::Frames => &[Self::FrameWrite],
            Workload::Smallfiles => &[Self::Untar],
        }
    }
}
