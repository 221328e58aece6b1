//! Intents that never commit, and only make others wait until they are withdrawn.
//!
//! A rename must lay its intent on the file that it replaces, so of many that go for one name, all but one find that
//! file gone and start again. Chance alone would let one of them lose a hundred times. So a rename that has lost once
//! lays a **reservation** on the directory, and waits until the earlier reservations for that name have been
//! withdrawn. While there is a reservation, a rename without one counts as having lost, so nobody jumps the queue.
//! The only renames that wait for a reservation have no other intents yet, so the wait cannot deadlock.
//!
//! A `chmod` of a busy directory likewise lays an [`Edit::PauseNames`], so that it gets its turn.
//!
//! If its client dies, a claim is cleared away like any other intent.

use sixfold_protocol::{InodeId, OpId};

use super::Attempt;
use crate::inode::{Edit, Primary};
use crate::item::Name;
use crate::ops::{AwaitTurn, Resolve};
use crate::{Client, Error, Result};

/// A call's claim on a directory, once it has tried to lay one.
pub(crate) struct Claim<'a> {
    client: &'a Client,
    dir: InodeId,
    tx: Option<OpId>,
}

impl<'a> Claim<'a> {
    pub(crate) fn new(client: &'a Client, dir: InodeId) -> Self {
        Self { client, dir, tx: None }
    }

    pub(crate) fn is_laid(&self) -> bool {
        self.tx.is_some()
    }

    /// Lays the claim, in place of an earlier one that somebody has taken for abandoned and cleared away.
    pub(crate) async fn lay(&mut self, edit: Edit) -> Result<OpId> {
        let tx = *self.tx.insert(self.client.new_id());
        // A claim never commits, so whoever aborts it need not raise the watermark past the start of the log.
        let attempt = Attempt { tx, primaries: vec![Primary { inode: self.dir, seen: 0 }] };
        let laid = self.client.apply(self.dir, attempt.intend(self.client, vec![edit])).await;
        laid.map(|()| tx).map_err(Error::nothing_changed)
    }

    /// Joins the queue for a name, and waits for its turn.
    pub(crate) async fn reserve(&mut self, name: Name) -> Result<()> {
        self.client.count(|stats| stats.reservations += 1);
        let reservation = self.lay(Edit::Reservation(name)).await?;
        self.client.apply(self.dir, AwaitTurn(reservation)).await
    }

    /// Withdraws the claim in the background.
    pub(crate) fn withdraw(self) {
        if let Some(tx) = self.tx {
            let (client, dir) = (self.client.clone(), self.dir);
            self.client.spawn(async move { _ = client.apply(dir, Resolve { tx, committed: false }).await });
        }
    }
}
