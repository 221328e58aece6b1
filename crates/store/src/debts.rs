//! The [debts](sixfold_protocol::audit) of other sets: for each set and lane, the latest.
//!
//! The store's own set has rows too. Those are the debts that it has been forgiven.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use sixfold_protocol::ledger::{LANES, Lane};
use sixfold_protocol::{ClientId, OpId, SetId};

use crate::disk::Batch;
use crate::error::Result;
use crate::format::row;
use crate::ledger::{first_page, raise_row, read_page};
use crate::lookup::Deferred;
use crate::storage::Storage;

/// Some seconds of a busy set. A server that is further behind reads all of its set's debts again.
const RECENT_MAX: usize = 1 << 16;

type Counters = BTreeMap<(SetId, Lane), OpId>;

/// A store's part of the ledger for debts.
pub struct DebtBook {
    storage: Arc<Storage>,
    /// Those that have come since the last checkpoint began.
    new: Counters,
    /// What the last checkpoint was given, which may still be running.
    frozen: FrozenDebts,
    /// The last debts to have come, in that order.
    recent: VecDeque<(SetId, OpId)>,
    /// How many have come since the store was opened.
    count: u64,
    /// That count at each set's last debt.
    latest: BTreeMap<SetId, u64>,
}

#[derive(Clone, Default)]
pub(crate) struct FrozenDebts(Arc<Counters>);

impl DebtBook {
    pub(crate) fn new(storage: Arc<Storage>) -> Self {
        let (new, frozen, recent, count, latest) = Default::default();
        Self { storage, new, frozen, recent, count, latest }
    }

    pub(crate) fn add(&mut self, set: SetId, debt: OpId) {
        let known = self.new.entry((set, debt.lane())).or_insert(debt);
        known.counter = known.counter.max(debt.counter);
        if self.recent.len() == RECENT_MAX {
            self.recent.pop_front();
        }
        self.recent.push_back((set, debt));
        self.count += 1;
        self.latest.insert(set, self.count);
    }

    /// How many debts had come, since the store was opened, by the last one of this set.
    pub fn latest(&self, set: SetId) -> u64 {
        self.latest.get(&set).copied().unwrap_or(0)
    }

    /// Prepares to read a set's first debts from a lane on. Those up to the count `since` may be left out.
    pub fn page(&self, set: SetId, since: Option<u64>, from: Lane) -> Deferred<Vec<OpId>> {
        let unseen = since.and_then(|since| self.count.checked_sub(since));
        if let Some(first) = unseen.and_then(|unseen| self.recent.len().checked_sub(unseen as usize)) {
            let wanted = self.recent.range(first..).filter(|it| it.0 == set && it.1.lane() >= from);
            let found = Vec::from_iter(wanted.map(|(_, debt)| *debt));
            return Deferred::new(false, move || Ok(first_page(found)));
        }
        let end = (ClientId(u64::MAX), LANES);
        let in_memory = [&self.new, &self.frozen.0].into_iter().flat_map(|it| it.range((set, from)..));
        let found = in_memory.filter(|((debtor, _), _)| *debtor == set).map(|(_, debt)| *debt).collect();
        read_page(self.storage.clone(), row::debt(set, from.min(end))..row::debt(set, end), found)
    }

    /// Whether this debt, or a later one in its lane, has come too lately to be in the index for sure.
    pub(crate) fn has_in_memory(&self, set: SetId, debt: OpId) -> bool {
        let known = [&self.new, &self.frozen.0].map(|it| it.get(&(set, debt.lane())));
        known.into_iter().flatten().any(|known| known.counter >= debt.counter)
    }

    pub(crate) fn freeze(&mut self) -> FrozenDebts {
        self.frozen = FrozenDebts(Arc::new(std::mem::take(&mut self.new)));
        self.frozen.clone()
    }
}

impl FrozenDebts {
    pub(crate) fn write(&self, storage: &Storage, batch: &mut Batch) -> Result<()> {
        self.0
            .iter()
            .try_for_each(|(&(set, lane), &debt)| raise_row(storage, batch, row::debt(set, lane), debt))
    }
}
