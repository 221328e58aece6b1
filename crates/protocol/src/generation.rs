//! Generation numbers, by which a set tells that one of its stores has gone back in time.
//!
//! A store that is an old copy of itself is consistent, so nothing in it shows what it has lost. Each store
//! therefore counts its changes, and each of its peers remembers the newest count that it has been told. A
//! store whose history lacks a generation that a peer remembers has lost data.

use serde::{Deserialize, Serialize};

use crate::{BootId, SET_SIZE};

/// One moment in the life of a store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation {
    /// How often the server's store has been rebuilt from its peers. A rebuild supersedes all before it.
    pub rebuilds: u64,
    /// The run of the server. An old copy that is started counts on from where it was copied, so the number
    /// alone would soon pass for a later state of the original.
    pub boot: BootId,
    /// Rises a few times a second while the store changes, and carries on across runs.
    pub number: u64,
}

/// The generations that a store has passed through.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// The last generation of each of the latest runs since the last rebuild, oldest first.
    pub runs: Vec<Generation>,
    /// Runs that ended at or before this number are no longer listed.
    pub unlisted_through: u64,
}

impl History {
    /// The most runs that are listed.
    pub const RUNS_MAX: usize = 64;

    /// The newest generation, unless the store has never changed.
    pub fn latest(&self) -> Option<Generation> {
        self.runs.last().copied()
    }

    /// How often the store has been rebuilt.
    pub fn rebuilds(&self) -> u64 {
        self.latest().map_or(0, |latest| latest.rebuilds)
    }

    /// Whether the store has all that it had at `generation`, or has since been rebuilt.
    pub fn includes(&self, generation: Generation) -> bool {
        let Generation { rebuilds, boot, number } = generation;
        let listed = self.runs.iter().any(|run| run.boot == boot && run.number >= number);
        rebuilds < self.rebuilds()
            || rebuilds == self.rebuilds() && (listed || number <= self.unlisted_through)
    }

    /// Begins the next generation. If `rebuilds` is higher than before, it begins a new history.
    pub fn advance(&mut self, boot: BootId, rebuilds: u64) {
        if rebuilds > self.rebuilds() {
            *self = Self::default();
        }
        let rebuilds = rebuilds.max(self.rebuilds());
        let number = self.latest().map_or(0, |latest| latest.number) + 1;
        self.runs.pop_if(|run| run.boot == boot);
        self.runs.push(Generation { rebuilds, boot, number });
        if self.runs.len() > Self::RUNS_MAX {
            self.unlisted_through = self.runs.remove(0).number;
        }
    }
}

/// Why a store lacks data that its server has acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "kebab-case")]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum Loss {
    #[error("it was formatted empty")]
    Empty,
    #[error("it is older than its peers remember")]
    Old,
    #[error("it was found damaged")]
    Damaged,
}

/// What a store knows of itself and of the rest of its set.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Superblock {
    /// Set from when the store is known to have lost data until it has caught up. With none, it is **intact**.
    pub loss: Option<Loss>,
    /// The store's own generations.
    pub history: History,
    /// By slot, the newest generation at which each peer is known to have voted.
    pub peers: [Option<Generation>; SET_SIZE],
}

/// What the servers of a set tell each other when they start, and whenever any of it changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Greeting {
    /// The run of the server that is speaking.
    pub boot: BootId,
    /// Whether it grants locks and accepts log entries.
    pub votes: bool,
    /// Its history is one that it has synced, so that a power cut cannot make it look old.
    pub superblock: Superblock,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(history: &History, boot: u32, changes: usize) -> History {
        let mut history = history.clone();
        (0..changes).for_each(|_| history.advance(BootId(boot), 0));
        history
    }

    #[test]
    fn an_old_copy_never_passes_for_its_original_however_long_it_runs() {
        let copy = after(&History::default(), 1, 3);
        let original = after(&after(&copy, 1, 2), 2, 2);
        let remembered = original.latest().unwrap();
        assert!(original.includes(remembered) && original.includes(copy.latest().unwrap()));
        assert!(!copy.includes(remembered));
        assert!(!after(&copy, 3, 100).includes(remembered));
        assert!(!History::default().includes(remembered));
    }

    #[test]
    fn a_peer_that_was_away_for_many_restarts_or_for_a_rebuild_accuses_nobody() {
        let first = after(&History::default(), 0, 1);
        let restarted = (1..1000).fold(first.clone(), |history, boot| after(&history, boot, 1));
        assert!(restarted.includes(first.latest().unwrap()));
        assert_eq!(restarted.runs.len(), History::RUNS_MAX);

        let mut rebuilt = History::default();
        rebuilt.advance(BootId(7), 1);
        assert!(rebuilt.includes(restarted.latest().unwrap()));
        assert!(!restarted.includes(rebuilt.latest().unwrap()));
    }
}
