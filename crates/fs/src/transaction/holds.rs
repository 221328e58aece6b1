//! Holding a call's names, so that they stay as they are between its lookup and its votes (rule 12).
//!
//! A hold is an intent that has no decider, and so never commits. If its client dies, it is cleared away like any other. No
//! answer rests on it, because the votes check the names as always.

use futures::future::join_all;
use sixfold_protocol::{InodeId, OpId};

use super::Place;
use crate::inode::Intent;
use crate::ops::{HoldName, Resolve, Vote};
use crate::{Client, Conflict, Error, Result};

/// The holds that a call has tried to lay, each with its directory.
pub(super) struct Holds<'a>(Vec<(InodeId, OpId)>, &'a Client);

impl<'a> Holds<'a> {
    pub(super) fn new(client: &'a Client) -> Self {
        Self(Vec::new(), client)
    }

    /// Holds the `names` against the ranks below `rank`. The call's earlier holds go only once these are in place.
    pub(super) async fn lay(&mut self, names: &[Place], rank: u64) -> Result<()> {
        let client = self.1;
        let laid = names.iter().map(|(dir, _)| (*dir, client.new_id())).collect();
        let earlier = std::mem::replace(self, Self(laid, client));
        let lay = async |(&(dir, tx), (_, name)): (&(InodeId, OpId), &Place)| {
            let (edits, time) = (vec![HoldName(name.clone()).into()], client.wall());
            let intent = Intent {
                tx,
                slot: 0,
                rank,
                deciders: Vec::new(),
                edits,
                time,
                mtime: None,
                patience_ms: 0,
                host: client.host(),
            };
            match client.apply(dir, Vote::new(intent)).await {
                Ok(_) | Err(Error::Conflict(Conflict::Busy)) => Ok(()),
                Err(error) => Err(error.nothing_changed().not_found_if_gone()),
            }
        };
        let answers = join_all(self.0.iter().zip(names).map(lay)).await;
        drop(earlier);
        answers.into_iter().collect()
    }
}

impl Drop for Holds<'_> {
    /// Resolves the holds in the background.
    fn drop(&mut self) {
        for (dir, tx) in self.0.drain(..) {
            let owner = self.1.clone();
            self.1.spawn(async move { _ = owner.apply(dir, Resolve { tx, committed: false }).await });
        }
    }
}
