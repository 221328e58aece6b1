//! Where each run of the server has ended. Another set's mark may name any of them.

use sixfold_format::Form;
use sixfold_protocol::BootId;
use sixfold_protocol::generation::{Superblock, Synced};

use crate::error::Result;
use crate::format::{self, row};
use crate::storage::Storage;

pub(crate) struct RunRow {
    /// How often the store had been rebuilt by then.
    pub rebuilds: u64,
    /// The number of the WAL batch at which the next run began.
    pub ended_at: u64,
}

/// Notes the end of the last run in a slot, unless an earlier start has done so.
pub(crate) fn note_end(storage: &Storage, superblock: &Superblock, slot: usize, ended_at: u64) -> Result<()> {
    let Some(key) = superblock.chronicle.last_run(slot).map(row::run) else { return Ok(()) };
    if superblock.loss.is_some() || storage.get::<format::RunRow>(&key)?.is_some() {
        return Ok(());
    }
    let row = RunRow { rebuilds: superblock.history.rebuilds(), ended_at };
    storage.commit([(key, Some(format::RunRow::to_bytes(&row)))].into())
}

/// A store that has been rebuilt since has what its peers had, which may be less.
pub(crate) fn end_of(storage: &Storage, superblock: &Superblock, boot: BootId) -> Result<Option<Synced>> {
    let row = storage.get::<format::RunRow>(&row::run(boot))?;
    Ok(row
        .filter(|row| row.rebuilds == superblock.history.rebuilds())
        .map(|row| Synced { boot, batches: row.ended_at }))
}
