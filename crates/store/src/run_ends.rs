//! Where each run of the server has ended. Another set's mark may name any of them.

use std::collections::BTreeMap;

use sixfold_format::Form;
use sixfold_protocol::BootId;
use sixfold_protocol::generation::{Superblock, Synced};

use crate::disk::Batch;
use crate::error::Result;
use crate::format::{self, row};
use crate::storage::Storage;

#[derive(Clone, Copy)]
pub(crate) struct RunRow {
    /// How often the store had been rebuilt by then.
    pub rebuilds: u64,
    /// The number of the WAL batch at which the next run began.
    pub ended_at: u64,
}

/// The ends that the index lacked when the store was opened. Its first checkpoint saves them.
#[derive(Default)]
pub(crate) struct RunEnds(BTreeMap<BootId, RunRow>);

impl RunEnds {
    /// The last run in a slot has `ended_at` this start. If it never had room for a checkpoint, so has the one before.
    pub(crate) fn find(
        storage: &Storage,
        superblock: &Superblock,
        slot: usize,
        ended_at: u64,
    ) -> Result<Self> {
        let earlier = superblock.history.runs.iter().filter(|run| run.ended_at == Some(ended_at));
        let mut ends = BTreeMap::new();
        for boot in earlier.map(|run| run.boot).chain(superblock.chronicle.last_run(slot)) {
            if superblock.loss.is_none() && storage.get_bytes(&row::run(boot))?.is_none() {
                ends.insert(boot, RunRow { rebuilds: superblock.history.rebuilds(), ended_at });
            }
        }
        Ok(Self(ends))
    }

    pub(crate) fn rows(&self) -> Batch {
        self.0.iter().map(|(boot, end)| (row::run(*boot), Some(format::RunRow::to_bytes(end)))).collect()
    }

    /// Takes them back, because the store has turned out to have lost data.
    pub(crate) fn withdraw(&mut self, storage: &Storage) -> Result<()> {
        let rows =
            Batch::from_iter(std::mem::take(&mut self.0).into_keys().map(|boot| (row::run(boot), None)));
        if rows.is_empty() { Ok(()) } else { storage.commit(rows) }
    }

    /// A store that has been rebuilt since has what its peers had, which may be less.
    pub(crate) fn of(
        &self,
        storage: &Storage,
        superblock: &Superblock,
        boot: BootId,
    ) -> Result<Option<Synced>> {
        let row = storage.get::<format::RunRow>(&row::run(boot))?.or(self.0.get(&boot).copied());
        Ok(row
            .filter(|row| row.rebuilds == superblock.history.rebuilds())
            .map(|row| Synced { boot, batches: row.ended_at }))
    }
}
