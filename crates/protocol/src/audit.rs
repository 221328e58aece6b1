//! What lets a running set find out that it has lost its half of a move.
//!
//! A position cannot show that, because new writes soon make up for lost ones. A [receipt](crate::ledger) can.
//! So a change that rests on votes in another set brings their receipts, and its stores keep those as that set's
//! **debts**. A server **audits** its set by comparing those debts with its own receipts.
//! `docs/design/admission.md` has the rules.

use std::collections::BTreeSet;

use serde::Deserialize;

use crate::ledger::Lane;
use crate::{BootId, Instant, OpId, SetId};

/// Receipts, each with the set that has given it.
pub type Debts = BTreeSet<(SetId, OpId)>;

/// A point in the order in which debts have reached one server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Bookmark {
    /// The run and the link on which it was told, and on which alone it counts. A revert of either end takes
    /// that end's counts back, and breaks the link.
    pub connection: (BootId, u64),
    /// How many debts had come.
    pub count: u64,
}

/// What a server tells one of another set about debts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Accounts {
    /// The latest debt of the asker's set.
    pub latest: Bookmark,
    /// The speaker's clock. It only orders the speaker's own steps, so its rate does not matter.
    pub now: Instant,
    /// The speaker's set has all that it owed at this time, or has been mended since.
    pub audited_through: Instant,
}

/// Names a page of debts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct DebtsOf {
    /// The debtor.
    pub set: SetId,
    /// Those up to here may be left out.
    pub since: Option<Bookmark>,
    /// The first lane.
    pub from: Lane,
}

/// What an intact store says of some of its set's debts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Arrears {
    /// Those that it has no receipt for, and has not forgiven.
    pub lacked: BTreeSet<OpId>,
    /// Those that a mend has made good.
    pub forgiven: BTreeSet<OpId>,
    /// Its server is running a mend.
    pub is_mending: bool,
}
