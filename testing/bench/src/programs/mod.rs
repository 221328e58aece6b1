//! What the studio's programs do with files. Each knows what the right answer to its calls is, and
//! returns an error on any other.

pub(crate) mod content;
pub(crate) mod everyday;
pub(crate) mod farm_floor;
mod files;
pub(crate) mod floor;
pub(crate) mod frames;
mod history;
pub(crate) mod hot;
pub(crate) mod jobs;
mod keys;
pub(crate) mod library;
pub(crate) mod log;
pub(crate) mod manifest;
pub(crate) mod own;
pub(crate) mod paths;
pub(crate) mod published;
pub(crate) mod queues;
mod race;
pub(crate) mod releases;
pub(crate) mod rotation;
pub(crate) mod spool;
#[cfg(test)]
mod testing;
pub(crate) mod tree;
pub(crate) mod turns;

use anyhow::Result;
use rand::rngs::SmallRng;

use crate::kind::Kind;

pub(crate) trait Program: Send {
    /// Does one operation of a kind from the program's mix, and checks its answers.
    fn operate(&mut self, kind: Kind, random: &mut SmallRng) -> Result<Done>;

    /// Whether the program goes on although the time is up, because some of its kinds have yet to be timed.
    fn is_unfinished(&self) -> bool {
        false
    }

    /// Checks, once all is quiet, that what the program was told is saved really is there.
    fn audit(self: Box<Self>) -> Result<()> {
        Ok(())
    }
}

/// An operation that went well. Its kind can differ from the one asked for, as when a race is lost.
#[derive(Debug)]
pub(crate) struct Done {
    pub(crate) kind: Kind,
    pub(crate) bytes: u64,
}

impl Done {
    fn moved(kind: Kind, bytes: usize) -> Self {
        Self { kind, bytes: bytes as u64 }
    }
}

impl From<Kind> for Done {
    fn from(kind: Kind) -> Self {
        Self::moved(kind, 0)
    }
}
