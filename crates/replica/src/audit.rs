//! How far this server's [audits](sixfold_protocol::audit) have come, and those of the other sets.
//!
//! Every time here is that of a question, on this server's clock. It orders steps, and measures nothing.

use std::collections::{BTreeMap, BTreeSet};

use sixfold_protocol::audit::{Accounts, Bookmark};
use sixfold_protocol::{Instant, OpId, READ_QUORUM, SET_SIZE, ServerId, SetId};

/// A debt is on five stores, or on three if a recovery has committed its log entry.
const WITNESSES_MIN: usize = READ_QUORUM;

#[derive(Default)]
pub(crate) struct Audit {
    witnesses: BTreeMap<SetId, [Witness; SET_SIZE]>,
    /// The debts that this set has lost, until a mend has made them good.
    pub lost: BTreeSet<OpId>,
}

/// A server of another set.
#[derive(Default)]
struct Witness {
    is_being_audited: bool,
    /// This set has all the debts that the witness had up to here, and by `paid_through`.
    bookmark: Option<Bookmark>,
    paid_through: Instant,
    /// A question and its answer, until the witness has finished an audit that began after that.
    awaited: Option<(Instant, Accounts)>,
    /// The last question after which it has.
    sound_through: Instant,
}

impl Audit {
    pub(crate) fn add_set(&mut self, set: SetId) {
        self.witnesses.entry(set).or_default();
    }

    fn witness(&mut self, server: ServerId) -> &mut Witness {
        &mut self.witnesses.entry(server.set()).or_default()[server.slot()]
    }

    /// Takes an intact witness's answer. Returns whether an audit of its debts is to begin.
    pub(crate) fn handle_accounts(&mut self, from: ServerId, asked_at: Instant, said: Accounts) -> bool {
        let witness = self.witness(from);
        witness.awaited.take_if(|(_, then)| then.latest.connection != said.latest.connection);
        if let Some((asked_at, _)) = witness.awaited.take_if(|(_, then)| then.now < said.audited_through) {
            witness.sound_through = asked_at;
        }
        witness.awaited.get_or_insert((asked_at, said));
        !std::mem::replace(&mut witness.is_being_audited, true)
    }

    pub(crate) fn bookmark(&mut self, witness: ServerId) -> Option<Bookmark> {
        self.witness(witness).bookmark
    }

    /// Ends an audit. If it has finished, `paid` has the question with which it began, and how far it has come.
    pub(crate) fn end(&mut self, witness: ServerId, paid: Option<(Instant, Bookmark)>) {
        let witness = self.witness(witness);
        witness.is_being_audited = false;
        if let Some((asked_at, bookmark)) = paid {
            (witness.paid_through, witness.bookmark) = (asked_at, Some(bookmark));
        }
    }

    /// This set has all that it owed at this time, or has been mended since.
    pub(crate) fn paid_through(&self) -> Instant {
        self.by_every_set(|witness| witness.paid_through)
    }

    /// So have all the other sets.
    pub(crate) fn all_paid_through(&self) -> Instant {
        self.paid_through().min(self.by_every_set(|witness| witness.sound_through))
    }

    fn by_every_set(&self, time: fn(&Witness) -> Instant) -> Instant {
        let by_enough = |witnesses: &[Witness; SET_SIZE]| {
            let mut times = witnesses.each_ref().map(time);
            times.sort_unstable();
            times[SET_SIZE - WITNESSES_MIN]
        };
        self.witnesses.values().map(by_enough).min().unwrap_or(Instant(u64::MAX))
    }
}
