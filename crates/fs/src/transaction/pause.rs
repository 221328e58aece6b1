//! Pausing the changes of names in a busy directory, so that a `chmod`, a `touch` or a `stat` gets its turn.
//!
//! The pause is an intent that has no decider, and so never commits. If its client dies, it is cleared away like any other.

use sixfold_protocol::{InodeId, OpId};

use crate::inode::Intent;
use crate::ops::{PauseNames, Resolve, Vote};
use crate::{Client, Error, Result};

/// Above that of any attempt. The call waits for the earlier intents, so no vote that holds one may wait for the pause.
const RANK: u64 = u64::MAX - 1;

/// A call's pause of a directory, once it has tried to lay one.
pub(crate) struct Pause {
    dir: InodeId,
    tx: Option<OpId>,
}

impl Pause {
    pub(crate) fn new(dir: InodeId) -> Self {
        Self { dir, tx: None }
    }

    /// Lays the pause, in place of an earlier one that somebody has taken for abandoned and cleared away.
    pub(crate) async fn lay(&mut self, client: &Client) -> Result<()> {
        let (tx, time) = (*self.tx.insert(client.new_id()), client.wall());
        let intent = Intent {
            tx,
            slot: 0,
            rank: RANK,
            deciders: Vec::new(),
            edits: vec![PauseNames.into()],
            time,
            mtime: None,
            patience_ms: 0,
            laid_at: None,
            host: None,
        };
        client.apply(self.dir, Vote::new(intent)).await.map(drop).map_err(Error::nothing_changed)
    }

    /// Ends the pause in the background.
    pub(crate) fn end(self, client: &Client) {
        if let Some(tx) = self.tx {
            let (owner, dir) = (client.clone(), self.dir);
            client.spawn(async move { _ = owner.apply(dir, Resolve { tx, committed: false }).await });
        }
    }
}
