//! Taking turns to replace one name.
//!
//! A rename must lay its intent on the file that it replaces, so of many that go for one name, all but one
//! find that file gone and start again. Chance alone would let one of them lose a hundred times. So a
//! rename that has lost once lays a **bid** on the directory, and the next loser's bid waits for it.
//! While there is a bid, a rename without one counts as having lost, so nobody jumps the queue.
//!
//! A bid is the intent of a transaction that never commits, and is cleared away like any other if its client
//! dies. Only other bids wait for it, and they have no intents yet, so it cannot make a deadlock.

use sixfold_proto::head::{Edit, Intent};
use sixfold_proto::item::Name;
use sixfold_proto::op::Update;
use sixfold_proto::{InodeId, OpId, Result};

use super::names::{may_be_outdated, nothing_changed};
use crate::Client;

impl Client {
    /// Waits until the earlier bids for a name have been withdrawn. There is none to make if the
    /// directory has been removed.
    pub(super) async fn bid(&self, dir: InodeId, name: Name) -> Result<Option<OpId>> {
        let tx = self.new_transaction_id();
        self.engine().shared.stats.bids += 1;
        let intent = Intent { tx, decider: dir, edits: vec![Edit::Bid(name)] };
        match self.update(dir, Update::Intend(intent)).await {
            Ok(_) => Ok(Some(tx)),
            Err(error) if may_be_outdated(&error) => Ok(None),
            Err(error) => Err(nothing_changed(error)),
        }
    }

    pub(super) fn withdraw_bid(&self, dir: InodeId, bid: OpId) {
        let client = self.clone();
        self.spawn(async move { _ = client.update(dir, Update::Resolve(bid, false)).await });
    }
}
