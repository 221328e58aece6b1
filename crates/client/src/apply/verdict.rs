//! What a decider remembers of transactions, and what it says when asked.
//!
//! A commit is in the head until it is forgotten. One that was voted for hangs on a peg until its client uses that
//! peg again. What a client leaves there for good is in the end moved to the head, where the servers see to it.

use std::ops::Range;

use sixfold_proto::head::{Attrs, Commit, Kind, Life};
use sixfold_proto::item::{Family, Key};
use sixfold_proto::op::Outcome;
use sixfold_proto::{OpId, WallTime, wire};

use super::{Step, View};

/// Every record carries the head, so pegs are cleared only while it has fewer commits than this.
const COMMITS_MAX: usize = 256;

impl View<'_> {
    /// Whether a transaction has committed here, or has this inode's vote.
    pub(super) fn has_committed(&mut self, tx: OpId) -> Step<bool> {
        let head = &self.cache.head;
        Ok(head.commits.iter().any(|commit| commit.tx == tx)
            || head.intents.iter().any(|intent| intent.tx == tx && intent.is_vote())
            || self.pegs(Key::pegs(tx.client))?.iter().any(|(_, commit)| commit.tx == tx))
    }

    pub(super) fn decide(&mut self, tx: OpId) -> Step<Outcome> {
        let committed = self.has_committed(tx)?;
        let head = &self.cache.head;
        // A commit may be waiting here for the inode's own birth to be resolved.
        let may_commit = matches!(head.life, Life::Alive(_)) || !head.intents.is_empty();
        if !committed && head.fence < tx.time && may_commit {
            self.head_mut().fence = tx.time;
        }
        Ok(Outcome::Committed(committed))
    }

    pub(super) fn forget(&mut self, txs: &[OpId]) -> Outcome {
        if self.cache.head.commits.iter().any(|commit| txs.contains(&commit.tx)) {
            self.head_mut().commits.retain(|commit| !txs.contains(&commit.tx));
        }
        Outcome::Done
    }

    pub(super) fn hang(&mut self, peg: u32, commit: &Commit) {
        self.store_item(Key::peg(commit.tx.client, peg), Some(wire::encode(commit).into()));
    }

    /// Moves commits from their pegs to the head, if they are from before some time.
    pub(super) fn clear_pegs(&mut self, before: WallTime) -> Step<()> {
        let old = self.pegs(Family::Peg.keys())?.into_iter().filter(|(_, commit)| commit.tx.time < before);
        for (key, commit) in old.take(COMMITS_MAX.saturating_sub(self.cache.head.commits.len())) {
            self.store_item(key, None);
            self.head_mut().commits.push(commit);
        }
        Ok(())
    }

    fn pegs(&mut self, keys: Range<Key>) -> Step<Vec<(Key, Commit)>> {
        if !matches!(self.cache.head.life, Life::Alive(Attrs { kind: Kind::Directory, .. })) {
            return Ok(Vec::new());
        }
        let items = self.items(keys, usize::MAX)?.into_iter();
        Ok(items.filter_map(|(key, value)| Some((key, wire::decode(&value).ok()?))).collect())
    }
}
