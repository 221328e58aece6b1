//! What a store keeps of its log entries apart from any inode: receipts, [marks](crate::admission) and
//! [debts](crate::audit).
//!
//! A **receipt** is the id of a client's latest write that the store has taken. No other client's work and no
//! restart raises it, so a client can always tell a set that has lost its acknowledged write.
//!
//! Writes overtake each other, so one number for each client would not do. A client gives each write that is
//! under way a **lane** to itself, and a store keeps a receipt for each lane.

use std::collections::BTreeMap;

use serde::Deserialize;

use crate::admission::Marks;
use crate::audit::Debts;
use crate::chronicle::Stint;
use crate::{ClientId, FORGETFUL_MAX, OpId, SET_SIZE, SetId, WRITE_QUORUM};

/// How many lanes a client has. Further writes that are under way at once share the last.
pub const LANES: u16 = 1024;

/// The most receipts of other clients that one may ask a store about.
pub const BORROWED_MAX: usize = 4;

/// The most receipts of its own.
pub const OWN_RECEIPTS_MAX: usize = 16;

/// The most receipts in one [`LedgerPage`].
pub const PAGE_RECEIPTS_MAX: usize = 8192;

/// One store may have missed a write, and one may have lost it. If a third lacks it, the set has gone back.
pub const LACKING_MAX: usize = SET_SIZE - WRITE_QUORUM + FORGETFUL_MAX;

/// One lane of one client.
pub type Lane = (ClientId, u16);

impl OpId {
    /// The lane of a write, which is the low bits of its counter.
    pub fn lane(self) -> Lane {
        (self.client, (self.counter % u64::from(LANES)) as u16)
    }
}

/// A part of a store's ledger. Peers copy the receipts and marks in this form, and ask for the rest apart.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct LedgerPage {
    /// Receipts, in the order of their lanes. If there are [`PAGE_RECEIPTS_MAX`], more may follow.
    pub receipts: Vec<OpId>,
    /// The marks of other sets.
    pub marks: BTreeMap<SetId, Marks>,
    /// Debts, of any sets.
    pub debts: Debts,
    /// Stints that the chronicle is going to drop, each with its slot.
    pub stints: Vec<(u16, Stint)>,
}

impl LedgerPage {
    /// Leaves out all that `known` has. Gives `None` if nothing is left.
    pub fn without(mut self, known: &Self) -> Option<Self> {
        self.receipts.retain(|receipt| !is_covered(*receipt, &known.receipts));
        self.marks.retain(|set, marks| {
            let before = known.marks.get(set).copied().unwrap_or_default();
            let mut merged = before;
            merged.merge(marks);
            merged != before
        });
        Some(self).filter(|news| *news != Self::default())
    }
}

/// Where the page after these receipts or debts begins, if there may be one. It repeats their last.
pub fn next_page(page: &[OpId], from: Lane) -> Option<Lane> {
    page.get(PAGE_RECEIPTS_MAX - 1).map(|last| last.lane()).filter(|next| *next > from)
}

/// Whether `receipts`, which are in the order of their lanes, show a write or a later one in its lane.
pub fn is_covered(write: OpId, receipts: &[OpId]) -> bool {
    let place = receipts.binary_search_by_key(&write.lane(), |receipt| receipt.lane());
    place.is_ok_and(|place| receipts[place].counter >= write.counter)
}
