//! Receipts that vouch for a step which has none of its own, such as a resolve.
//!
//! A revert takes a whole set back to one moment, so a set that has a later receipt has the step too. That holds unless the
//! revert came between the two, and then it has ended the client's sessions.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use sixfold_protocol::audit::Debts;
use sixfold_protocol::{InodeId, SetId, is_planted};

use crate::ops::{Resolve, ResolveNow};
use crate::{Client, Result};

/// A time in which a client deals with some sets.
pub(super) struct Spell(BTreeMap<SetId, u64>);

impl Spell {
    /// Begins one with the sets of these inodes.
    pub(super) fn begin<'a>(client: &Client, inodes: impl IntoIterator<Item = &'a InodeId>) -> Self {
        Self(inodes.into_iter().map(|inode| (inode.set(), client.count_sessions(inode.set()))).collect())
    }

    pub(super) fn sets(&self) -> impl Iterator<Item = SetId> {
        self.0.keys().copied()
    }

    /// Whether no revert lies between any two answers that the sets have given meanwhile.
    pub(super) fn is_unbroken(&self, client: &Client) -> bool {
        self.0.iter().all(|(set, sessions)| client.count_sessions(*set) == *sessions)
            || is_planted!("trust-a-receipt-from-after-a-revert")
    }
}

/// Has each set give a receipt now. Its counter is never deleted, and has no intent to resolve.
pub(super) async fn receipts_of_counters(
    client: &Client,
    sets: impl IntoIterator<Item = SetId>,
) -> Result<Debts> {
    let (tx, client) = (client.new_id(), &client.wanting_receipts());
    let receipts = sets.into_iter().map(|set| async move {
        match client.apply_once(InodeId::counter(set), ResolveNow(Resolve { tx, committed: false })).await {
            // A damaged counter must hold no transaction up. That leaves a revert of its set to the marks.
            Err(error) if !error.is_ruin() => Err(error),
            _ => Ok(client.receipts_after(set, tx).into_iter().map(move |receipt| (set, receipt))),
        }
    });
    Ok(try_join_all(Vec::from_iter(receipts)).await?.into_iter().flatten().collect())
}
