//! What a primary remembers of transactions, and what it says when asked.
//!
//! A commit is in the metadata until it is forgotten. One that was voted for hangs on a peg until its client uses
//! that peg again. What a client leaves there for good is in the end moved to the metadata, where the servers see
//! to it.

use std::ops::Range;

use bytes::Bytes;
use sixfold_protocol::item::{Family, Key};
use sixfold_protocol::metadata::{Attrs, Commit, Kind, Life};
use sixfold_protocol::op::Outcome;
use sixfold_protocol::{ClientId, Error, OpId, validate, wire};

use super::{Step, View};

/// Every log entry carries the metadata, so pegs are cleared only while it has fewer commits than this.
const COMMITS_MAX: usize = 256;

impl View<'_> {
    /// Whether a transaction has committed here, or has this inode's vote.
    pub(super) fn has_committed(&mut self, tx: OpId) -> Step<bool> {
        let metadata = &self.cache.metadata;
        Ok(metadata.commits.iter().any(|commit| commit.tx == tx)
            || metadata.intents.iter().any(|intent| intent.tx == tx && intent.is_vote())
            || self.pegs(Key::pegs(tx.client))?.iter().any(|(_, commit)| commit.tx == tx))
    }

    pub(super) fn decide(&mut self, tx: OpId, seen: u64) -> Step<Outcome> {
        let committed = self.has_committed(tx)?;
        let metadata = &self.cache.metadata;
        // A commit may be waiting here for the inode's own birth to be resolved.
        let may_commit = matches!(metadata.life, Life::Alive(_)) || !metadata.intents.is_empty();
        // No transaction can have seen a log entry that is not written yet, so the abort watermark never gets
        // ahead of the log.
        let abort_watermark = seen.min(self.cache.version.seq).saturating_add(1);
        if !committed && metadata.abort_watermark < abort_watermark && may_commit {
            self.metadata_mut().abort_watermark = abort_watermark;
        }
        Ok(Outcome::Committed(committed))
    }

    pub(super) fn forget(&mut self, txs: &[OpId]) -> Outcome {
        if self.cache.metadata.commits.iter().any(|commit| txs.contains(&commit.tx)) {
            self.metadata_mut().commits.retain(|commit| !txs.contains(&commit.tx));
        }
        Outcome::Done
    }

    pub(super) fn hang(&mut self, peg: u32, commit: &Commit) {
        self.store_item(Key::peg(commit.tx.client, peg), Some(wire::encode(commit).into()));
    }

    /// Moves commits from their pegs to the metadata, for the `chosen` clients.
    pub(super) fn clear_pegs(&mut self, chosen: impl Fn(ClientId) -> bool) -> Step<()> {
        let old = self.pegs(Family::Peg.keys())?.into_iter().filter(|(_, commit)| chosen(commit.tx.client));
        for (key, commit) in old.take(COMMITS_MAX.saturating_sub(self.cache.metadata.commits.len())) {
            self.store_item(key, None);
            self.metadata_mut().commits.push(commit);
        }
        Ok(())
    }

    fn pegs(&mut self, keys: Range<Key>) -> Step<Vec<(Key, Commit)>> {
        if !matches!(self.cache.metadata.life, Life::Alive(Attrs { kind: Kind::Directory, .. })) {
            return Ok(Vec::new());
        }
        let items = self.items(keys, usize::MAX)?.into_iter();
        let peg = |(key, value): (Key, Bytes)| {
            // The commit may be moved to the metadata, and a server refuses a log entry with an invalid one.
            let commit = self.decode(&key, &value)?;
            validate::commit(&commit).map_err(|_| Error::Damaged(self.inode))?;
            Ok((key, commit))
        };
        items.map(peg).collect()
    }
}
