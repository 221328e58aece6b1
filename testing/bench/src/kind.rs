//! The kinds of operation that are timed separately.

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

use crate::Workload;

/// A kind of operation. `journal/experiments/load-generator.md` describes each under its workload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
#[expect(missing_docs)]
pub enum Kind {
    // On a hot file.
    HotWrite,
    HotAppend,
    GreedyWrite,
    HotRead,
    HotStat,
    Tail,
    RotatedAppend,
    Rotation,
    // On files that nobody else is changing.
    Write,
    Append,
    OpenWriteClose,
    Rewrite,
    Read,
    OpenReadClose,
    Stat,
    LibraryStat,
    FailedLookup,
    LibraryRead,
    List,
    // On files that the whole farm shares, and that change.
    ToolRead,
    Release,
    Publish,
    PublishedRead,
    // In busy directories.
    Rename,
    Replace,
    RaceWon,
    MoveDirectory,
    RaceLost,
    Create,
    Look,
    SpoolCreate,
    SpoolUnlink,
    SpoolList,
    // Under locks.
    FlockTurn,
    LockFileTurn,
    OwnLockFile,
    // In jobs.
    TaskStart,
    JobAppend,
    TaskEnd,
    JobRemoval,
    // On whole frames and trees.
    FrameWrite,
    FrameRead,
    Untar,
    ListTree,
    RemoveTree,
    // In a day at one desk.
    WriteBy8k,
    WriteBy128k,
    ColdRead,
    RereadBy8k,
    RereadByEightThreads,
    ColdTreeRead,
    WarmTreeRead,
    ThousandStats,
}

/// The kinds that a program chooses from, each with its weight.
pub(crate) type Mix = &'static [(Kind, u32)];

impl Kind {
    /// The kinds that make up a workload's score.
    pub(crate) fn headline(workload: Workload) -> &'static [Self] {
        match workload {
            Workload::Lone | Workload::Floor => &[Self::Write],
            Workload::Manifest | Workload::Log | Workload::Peak | Workload::FarmFloor => {
                &[Self::HotWrite, Self::HotAppend]
            }
            Workload::Rename => &[Self::Rename, Self::Replace, Self::RaceWon, Self::MoveDirectory],
            Workload::Publish => &[Self::Publish],
            Workload::Rotation => &[Self::RotatedAppend],
            Workload::Flock => &[Self::FlockTurn],
            Workload::LockFile => &[Self::LockFileTurn],
            Workload::Frames => &[Self::FrameWrite],
            Workload::Paths => &[Self::Stat],
            Workload::Smallfiles | Workload::Everyday => &[Self::Untar],
        }
    }
}
