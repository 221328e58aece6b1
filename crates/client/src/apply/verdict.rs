//! What a decider remembers of transactions, and what it says when asked.
//!
//! A commit is in the head until it is forgotten. One that was voted for hangs on a peg until its client uses that
//! peg again. What a client leaves there for good is in the end moved to the head, where the servers see to it.

use std::ops::Range;

use bytes::Bytes;
use sixfold_proto::head::{Attrs, Commit, Kind, Life};
use sixfold_proto::item::{Family, Key};
use sixfold_proto::op::Outcome;
use sixfold_proto::{ClientId, Error, OpId, validate, wire};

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

    pub(super) fn decide(&mut self, tx: OpId, seen: u64) -> Step<Outcome> {
        let committed = self.has_committed(tx)?;
        let head = &self.cache.head;
        // A commit may be waiting here for the inode's own birth to be resolved.
        let may_commit = matches!(head.life, Life::Alive(_)) || !head.intents.is_empty();
        // No transaction can have seen a record that is not written yet, so the fence never gets ahead of the log.
        let fence = seen.min(self.cache.stamp.seq).saturating_add(1);
        if !committed && head.fence < fence && may_commit {
            self.head_mut().fence = fence;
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

    /// Moves commits from their pegs to the head, for the `chosen` clients.
    pub(super) fn clear_pegs(&mut self, chosen: impl Fn(ClientId) -> bool) -> Step<()> {
        let old = self.pegs(Family::Peg.keys())?.into_iter().filter(|(_, commit)| chosen(commit.tx.client));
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
        let peg = |(key, value): (Key, Bytes)| {
            // The commit may be moved to the head, and a server refuses a record with an invalid one.
            let commit = self.decode(&key, &value)?;
            validate::commit(&commit).map_err(|_| Error::Damaged(self.inode))?;
            Ok((key, commit))
        };
        items.map(peg).collect()
    }
}
