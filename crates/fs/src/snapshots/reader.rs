//! Reading the files of a snapshot.
//!
//! A snapshot has intents as they were. A read that meets one asks its deciders *in the same snapshot*, and goes on as if
//! it had been resolved. Those answers never change, so no transaction shows by half.

use futures::future::try_join_all;
use sixfold_log::FrozenReader;
use sixfold_protocol::id::Era;
use sixfold_protocol::{InodeId, OpId, Version, unless_planted};

use crate::inode::Intent;
use crate::ops::{HasVoted, Operation, run_frozen};
use crate::{Client, Conflict, Error, InodeState, LogError, Result};

/// Reads any snapshot, as the superuser. Clones share what they have fetched.
#[derive(Clone)]
pub struct Reader(FrozenReader<InodeState>);

impl Reader {
    /// A reader that has fetched nothing.
    pub fn new(client: &Client) -> Self {
        Self(FrozenReader::new((**client).clone()))
    }

    /// Runs a read on an inode as the snapshot of an era has it. It gives [`Error::Gone`] if the snapshot lacks that inode, or has been deleted.
    pub async fn apply<O: Operation>(&self, era: Era, inode: InodeId, op: O) -> Result<O::Output> {
        assert!(!O::PROPERTIES.is_write, "a snapshot never changes");
        let mut verdicts = Vec::new();
        loop {
            let intent = match self.supposing(era, inode, &op, &verdicts).await {
                Err(Error::Conflict(Conflict::Blocked(intent))) => intent,
                result => return result,
            };
            if verdicts.iter().any(|(tx, _)| *tx == intent.tx) {
                return Err(LogError::Damaged(inode).into());
            }
            let committed = unless_planted!(self.verdict(era, inode, &intent).await?, "snapshot-drop-every-intent", false);
            verdicts.push((intent.tx, committed));
        }
    }

    /// The version of an inode's log that a snapshot has, and whether it has intents. Two snapshots show an inode alike if
    /// they have the same version, and that has none.
    pub async fn version(&self, era: Era, inode: InodeId) -> Result<(Version, bool)> {
        let has_intents = self.0.read(era, inode, |object| Ok(!object.state().intents.is_empty())).await?;
        Ok((self.0.version(era, inode).await?, has_intents))
    }

    async fn supposing<O: Operation>(
        &self,
        era: Era,
        inode: InodeId,
        op: &O,
        verdicts: &[(OpId, bool)],
    ) -> Result<O::Output> {
        self.0.read(era, inode, |object| run_frozen(op, verdicts, object)).await
    }

    async fn verdict(&self, era: Era, asker: InodeId, &Intent { tx, slot, ref deciders, .. }: &Intent) -> Result<bool> {
        let ask = async |&decider: &crate::inode::Decider| {
            self.supposing(era, decider.inode, &HasVoted { tx, slot, decider, asker }, &[]).await
        };
        Ok(!deciders.is_empty() && !try_join_all(Vec::from_iter(deciders.iter().map(ask))).await?.contains(&false))
    }
}
