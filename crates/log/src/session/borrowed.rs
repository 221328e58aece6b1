//! Noticing by other clients' [receipts](sixfold_protocol::ledger) that a server has been reverted with its memory.
//!
//! A client that only reads has none of its own. So each pong names the newest that its store has synced, and the client
//! **borrows** that. At the next session the server says whether it still has it. Only the write's author could raise it again, and
//! that one refuses a set which has lost its write.
//!
//! The write may never be committed, so its receipt proves something only of the store that has named it. And that store may
//! lose it within the fault budget, which the chronicle then shows.

use sixfold_protocol::chronicle::Stint;
use sixfold_protocol::generation::{Lineage, Synced};
use sixfold_protocol::ledger::BORROWED_MAX;
use sixfold_protocol::{BootId, OpId};

/// What a client has borrowed from one store.
#[derive(Default)]
pub(super) struct Borrowed {
    /// Each is another client's, and the newest comes last.
    receipts: Vec<OpId>,
    /// The key of the store's stint, by its server's last word.
    stint: Option<(u32, BootId)>,
    /// The same at the last pong.
    lent_in: Option<(u32, BootId)>,
    /// The hello has named receipts that the store must have, and it has yet to answer for them.
    is_asking: bool,
}

impl Borrowed {
    pub(super) fn note_pong(&mut self, receipt: Option<OpId>) {
        self.lent_in = self.stint;
        if let Some(receipt) = receipt {
            self.receipts.retain(|earlier| earlier.client != receipt.client);
            self.receipts.push(receipt);
            self.receipts.drain(..self.receipts.len().saturating_sub(BORROWED_MAX));
        }
    }

    /// The receipts to name in a hello.
    pub(super) fn ask(&mut self) -> Vec<OpId> {
        self.is_asking = !self.receipts.is_empty();
        self.receipts.clone()
    }

    /// Returns whether this shows the store to lack one, although its `stints` show no loss of what it had `synced` by the last pong.
    /// It does so once for each loss.
    pub(super) fn is_forgotten(
        &mut self,
        lineage: &Lineage,
        stints: &[Stint],
        synced: Option<Synced>,
    ) -> bool {
        self.stint = stints.last().map(Stint::key);
        let since = stints.iter().position(|stint| Some(stint.key()) == self.lent_in);
        let is_whole = |stint: &Stint| {
            stint.loss.is_none() && synced.is_some_and(|synced| stint.resumed_at >= synced.batches)
        };
        let is_unbroken = since.is_some_and(|since| stints[since + 1..].iter().all(is_whole));
        let is_forgotten = is_unbroken && self.is_asking && lineage.lacks_borrowed;
        if is_forgotten || !is_unbroken {
            self.receipts.clear();
            self.is_asking = false;
        }
        is_forgotten
    }
}
