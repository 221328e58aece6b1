//! Noticing by other clients' [receipts](sixfold_protocol::ledger) that a server has been reverted with its memory.
//!
//! A client that only reads has none of its own. So the [progress](sixfold_protocol::progress) that goes ahead of each answer
//! names the newest that each store has synced, and the client **borrows** that. At the next session the server says whether it
//! still has it. Only the write's author could raise it again. That one refuses the set if it has had its answer, and
//! otherwise leaves the lane.
//!
//! The write may never be committed, so its receipt proves something only of the store that has named it. And that store may
//! lose it within the fault budget, which the chronicle then shows.

use sixfold_protocol::OpId;
use sixfold_protocol::chronicle::Stint;
use sixfold_protocol::ledger::BORROWED_MAX;
use sixfold_protocol::progress::Progress;

/// What a client has borrowed from one store.
#[derive(Default)]
pub(super) struct Borrowed {
    /// Each has the receipt of a different client, and the newest comes last.
    lent: Vec<Progress>,
    /// Those that the last hello has named.
    asked: Vec<Progress>,
}

impl Borrowed {
    /// A home may pass on an older word than the client has had already.
    pub(super) fn note(&mut self, progress: Progress) {
        let age = |it: &Progress| (it.stint, it.synced.batches);
        if let Some(receipt) = progress.receipt
            && self.lent.last().is_none_or(|last| age(last) <= age(&progress))
        {
            self.lent.retain(|earlier| earlier.receipt.is_some_and(|it| it.client != receipt.client));
            self.lent.push(progress);
            self.lent.drain(..self.lent.len().saturating_sub(BORROWED_MAX));
        }
    }

    /// The receipts to name in a hello.
    pub(super) fn ask(&mut self) -> Vec<OpId> {
        self.asked.clone_from(&self.lent);
        self.asked.iter().filter_map(|it| it.receipt).collect()
    }

    /// Returns whether the store has `lacked` one, although its `stints` show no loss since it lent that. It does so once for
    /// each loss.
    pub(super) fn is_forgotten(&mut self, lacked: &[OpId], stints: &[Stint]) -> bool {
        let is_unbroken = |lent: &Progress| {
            let is_whole = |stint: &Stint| stint.loss.is_none() && stint.resumed_at >= lent.synced.batches;
            let since = stints.iter().position(|stint| stint.key() == lent.stint_key());
            since.is_some_and(|since| stints[since + 1..].iter().all(is_whole))
        };
        self.lent.retain(is_unbroken);
        self.asked.retain(is_unbroken);
        let is_forgotten = self.asked.iter().filter_map(|it| it.receipt).any(|it| lacked.contains(&it));
        if is_forgotten {
            *self = Self::default();
        }
        is_forgotten
    }
}
