//! The migrations from one version of the disk format to the next.

use std::sync::Arc;

use sixfold_protocol::InodeId;

use crate::Identity;
use crate::checkpoint::span_rows;
use crate::disk::{Batch, Disk};
use crate::error::Result;
use crate::format::{self, row};
use crate::lock_keys;
use crate::segments::SegmentChanges;
use crate::storage::Storage;

/// A migration commits about this many rows at a time.
const BATCH_ROWS: usize = 100_000;

/// Cuts long spans into parts, and makes the rows of segments and of locks' keys.
/// The WAL needs nothing: the store's first checkpoint seals it.
pub(crate) fn to_format_8(disk: &Arc<dyn Disk>, identity: Identity) -> Result<()> {
    let storage = Storage::open(disk.clone(), identity.seed())?;
    // The segments' rows are the last commit, and must not be counted twice.
    if storage.scan(row::all(row::Kind::Segment)).next().transpose()?.is_some() {
        return Ok(());
    }
    let (mut batch, mut segments, mut keys) =
        (Batch::new(), SegmentChanges::default(), row::all(row::Kind::Span));
    loop {
        let rows = storage.scan(keys.clone()).take(BATCH_ROWS).collect::<Result<Vec<_>>>()?;
        let Some((last, _)) = rows.last() else { break };
        keys.start = row::after(last);
        for (key, value) in rows {
            let span = storage.decode::<format::Span>(&value)?;
            segments.add(&span);
            if let Some(inode) = row::span_owner(&key).filter(|_| span.count() > row::SPAN_STRIPES_MAX) {
                // The last part takes over the key.
                batch.extend(span_rows(inode, &span));
            }
        }
        if batch.len() >= BATCH_ROWS {
            storage.commit(std::mem::take(&mut batch))?;
        }
    }
    // A file's locks keep it unsettled, unless it is in quarantine.
    for kind in [row::Kind::Unsettled, row::Kind::Quarantined] {
        storage
            .inodes(kind, InodeId(0))
            .try_for_each(|inode| lock_keys::rebuild(&storage, inode?, &mut batch))?;
    }
    segments.write(&storage, &mut batch)?;
    if batch.is_empty() { Ok(()) } else { storage.commit(batch) }
}
