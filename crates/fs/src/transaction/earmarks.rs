//! Earmarking a call's names, so that they stay as they are between its lookup and its votes (rule 12).
//!
//! An earmark is an intent that has no decider, and so never commits. If its client dies, it is cleared away like any other. No
//! answer rests on it, because the votes check the names as always.

use futures::future::join_all;
use sixfold_protocol::InodeId;

use super::Place;
use super::abandoned::resolve_after_outage;
use crate::inode::Intent;
use crate::item::Name;
use crate::ops::{Earmark, Resolve, Vote};
use crate::{Client, Conflict, Error, Result};

/// The earmarks that a call has tried to lay, each with its directory.
pub(super) struct Earmarks<'a>(Vec<(InodeId, Intent)>, &'a Client);

impl<'a> Earmarks<'a> {
    pub(super) fn new(client: &'a Client) -> Self {
        Self(Vec::new(), client)
    }

    /// Earmarks the `names` against the ranks below `rank`. The call's earlier earmarks go only once these are in place.
    pub(super) async fn lay(&mut self, names: &[Place], rank: u64) -> Result<()> {
        let client = self.1;
        let earmark = |name: &Name| Intent {
            tx: client.new_id(),
            slot: 0,
            rank,
            deciders: Vec::new(),
            edits: vec![Earmark(name.clone()).into()],
            time: client.wall(),
            mtime: None,
            patience_ms: 0,
            laid_at: None,
            host: client.host(),
        };
        let laid = names.iter().map(|(dir, name)| (*dir, earmark(name))).collect();
        let earlier = std::mem::replace(self, Self(laid, client));
        let lay = async |(dir, earmark): &(InodeId, Intent)| match client
            .apply(*dir, Vote::new(earmark.clone()))
            .await
        {
            Ok(_) | Err(Error::Conflict(Conflict::Busy)) => Ok(()),
            Err(error) => Err(error.nothing_changed().not_found_if_gone()),
        };
        let answers = join_all(self.0.iter().map(lay)).await;
        drop(earlier);
        answers.into_iter().collect()
    }
}

impl Drop for Earmarks<'_> {
    /// Resolves the earmarks in the background.
    fn drop(&mut self) {
        for (dir, earmark) in self.0.drain(..) {
            let owner = self.1.clone();
            self.1.spawn(async move {
                if let Err(Error::Log(_)) =
                    owner.apply(dir, Resolve { tx: earmark.tx, committed: false }).await
                {
                    Box::pin(resolve_after_outage(&owner, &earmark, &[dir].into())).await;
                }
            });
        }
    }
}
