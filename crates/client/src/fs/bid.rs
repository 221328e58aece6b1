//! Taking turns to replace one name.
//!
//! A rename must lay its intent on the file that it replaces, so of many that go for one name, all but one
//! find that file gone and start again. Chance alone would let one of them lose a hundred times. So a
//! rename that has lost once lays a **bid** on the directory, and waits until the earlier bids for that name
//! have been withdrawn. While there is a bid, a rename without one counts as having lost, so nobody jumps
//! the queue. The queue is in the directory's metadata, and so is the same whoever holds the lock.
//!
//! A bid is the intent of a transaction that never commits, and is cleared away like any other if its client
//! dies. Only later bidders wait for it, and they have no other intents yet, so it cannot make a deadlock.

use sixfold_protocol::item::Name;
use sixfold_protocol::metadata::{Edit, Primary};
use sixfold_protocol::op::{ReadOp, WriteOp};
use sixfold_protocol::{InodeId, OpId, Result};

use super::names::{not_found_if_gone, nothing_changed};
use super::transaction::Begun;
use crate::Client;

impl Client {
    /// Joins the queue for a name, and waits for its turn.
    pub(super) async fn bid(&self, dir: InodeId, name: Name, bid: OpId) -> Result<()> {
        self.engine().shared.stats.bids += 1;
        self.claim(dir, Edit::Bid(name), bid).await.map_err(not_found_if_gone)?;
        self.read_op(dir, ReadOp::Turn(bid)).await.map(drop).map_err(not_found_if_gone)
    }

    /// Lays an intent that never commits, and only makes others wait until it is withdrawn.
    pub(super) async fn claim(&self, dir: InodeId, edit: Edit, tx: OpId) -> Result<()> {
        // It never commits, so whoever aborts it need not fence off anything newer than the start of the log.
        let begun = Begun { tx, primaries: vec![Primary { inode: dir, seen: 0 }] };
        let intent = self.intent(&begun, vec![edit]);
        self.write_op(dir, WriteOp::Intend(intent)).await.map(drop).map_err(nothing_changed)
    }

    pub(super) fn withdraw_claim(&self, dir: InodeId, tx: OpId) {
        let client = self.clone();
        self.spawn(async move { _ = client.write_op(dir, WriteOp::Resolve(tx, false)).await });
    }
}
