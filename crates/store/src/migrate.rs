//! The migrations from one version of the disk format to the next.

pub(crate) mod unsealed_wal;

use std::sync::Arc;

use sixfold_format::Form;
use sixfold_protocol::InodeId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::checkpoint::span_rows;
use crate::disk::{BLOCK, Batch, Blocks, Disk, FileName};
use crate::error::{Result, StoreError};
use crate::format::{self, row};
use crate::lock_keys;
use crate::segments::SegmentChanges;
use crate::storage::Storage;
use crate::superblock::{CHECKSUM, NumberedSuperblock};
use crate::{Identity, Options};

/// A migration commits about this many rows at a time.
const BATCH_ROWS: usize = 100_000;
const FORMAT_9_SLOT: u64 = 3 * BLOCK;

/// Cuts long spans into parts, and makes the rows of segments and of locks' keys.
/// The WAL needs nothing: the store's first checkpoint seals it.
pub(crate) fn to_format_8(disk: &Arc<dyn Disk>, identity: Identity, options: &Options) -> Result<()> {
    let storage = open_index_of_format(7, disk, identity, options)?;
    forget_earlier_attempt(&storage)?;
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

/// Copies the superblock, whose slots were one block each, to the second of the larger slots. That lies beyond both old
/// ones, so the folder is still sound in format 8 if this is cut short.
pub(crate) fn to_format_9(disk: &Arc<dyn Disk>, identity: Identity, options: &Options) -> Result<()> {
    open_index_of_format(8, disk, identity, options)?;
    let Some(newest) = read_old_superblock(&**disk, identity.seed(), BLOCK)? else { return Ok(()) };
    let (body, mut slot) = (newest.body(), Blocks::zeros(FORMAT_9_SLOT));
    let (checksum, rest) = slot.split_at_mut(CHECKSUM);
    rest[..body.len()].copy_from_slice(&body);
    checksum.copy_from_slice(&xxh3_64_with_seed(rest, identity.seed()).to_le_bytes());
    Ok(disk.write_and_sync(FileName::Superblock, FORMAT_9_SLOT, &slot)?)
}

/// Moves the superblock to a larger slot once more. No row changes, since every new field has a default.
pub(crate) fn to_format_10(disk: &Arc<dyn Disk>, identity: Identity, options: &Options) -> Result<()> {
    check_last_commit(&open_index_of_format(9, disk, identity, options)?)?;
    disk.remove(FileName::LastCommit)?;
    let newest = read_old_superblock(&**disk, identity.seed(), FORMAT_9_SLOT)?;
    newest.map_or(Ok(()), |newest| newest.write(&**disk, identity.seed()))
}

/// Rewrites nothing. The next number keeps earlier releases, which would skip what a new level stores, from opening the store.
pub(crate) fn renumber<const FROM: u32>(
    disk: &Arc<dyn Disk>,
    identity: Identity,
    options: &Options,
) -> Result<()> {
    open_index_of_format(FROM, disk, identity, options).map(drop)
}

/// Format 9 counted the index's commits in a row, and beforehand in a file, with the count's complement. A row
/// that is ahead shows that a backup has been copied over the folder.
fn check_last_commit(storage: &Storage) -> Result<()> {
    let key = vec![u8::MAX; 2];
    let row = storage.scan(key.clone()..row::after(&key)).next().transpose()?;
    let commits = row.and_then(|(_, value)| value.first_chunk().copied()).map_or(0, u64::from_le_bytes);
    let file = Blocks::read(storage.disk(), FileName::LastCommit, BLOCK)?;
    match file.as_chunks().0.first_chunk().map(|words| words.map(u64::from_le_bytes)) {
        Some([last, complement]) if last == !complement && commits > last => Err(StoreError::of_two_times()),
        _ => Ok(()),
    }
}

/// The newer of two slots whose checksums cover their padding too, numbered for a second slot.
fn read_old_superblock(disk: &dyn Disk, seed: u64, slot_bytes: u64) -> Result<Option<NumberedSuperblock>> {
    let slots = Blocks::read(disk, FileName::Superblock, 2 * slot_bytes)?;
    let newest = (slots.chunks_exact(slot_bytes as usize).map(|slot| slot.split_at(CHECKSUM)))
        .filter(|(checksum, rest)| **checksum == xxh3_64_with_seed(rest, seed).to_le_bytes())
        .filter_map(|(_, rest)| NumberedSuperblock::from_body(rest))
        .max_by_key(|found| found.number);
    Ok(newest.map(|newest| NumberedSuperblock { number: newest.number | 1, ..newest }))
}

/// Opens the index, unless the folder must not be migrated. One whose WAL is refused is left as it is.
///
/// A backup from before a migration that is copied over the folder takes the identity back, but leaves the newer index in
/// force. A migration that was cut short looks different: no checkpoint comes before the identity has the new format.
fn open_index_of_format(
    format: u32,
    disk: &Arc<dyn Disk>,
    identity: Identity,
    options: &Options,
) -> Result<Storage> {
    if !options.replay_old_wal
        && let Some(Ok(mark)) = disk.peek_row(&row::mark())?.map(|row| format::Mark::parse(&row))
        && mark.wal_secret.is_none()
    {
        unsealed_wal::check_empty(&**disk, identity.seed(), mark.start)?;
    }
    let storage = Storage::open(disk.clone(), identity.seed())?;
    match storage.get::<format::Mark>(&row::mark())? {
        Some(mark) if mark.format > format => Err(StoreError::of_two_times()),
        _ => Ok(storage),
    }
}

/// Removes the rows that a migration has made before it was cut short. The folder was still of format 7 then, so the old
/// program may have served it since, and left those rows out of date.
fn forget_earlier_attempt(storage: &Storage) -> Result<()> {
    let kinds = [row::Kind::Segment, row::Kind::LockKeys];
    let rows = kinds.into_iter().flat_map(|kind| storage.scan(row::all(kind)));
    let batch = rows.map(|row| Ok((row?.0.to_vec(), None))).collect::<Result<Batch>>()?;
    if batch.is_empty() { Ok(()) } else { storage.commit(batch) }
}

#[cfg(test)]
mod tests {
    use sixfold_protocol::{ServerId, VolumeId};

    use super::*;
    use crate::FolderDisk;
    use crate::span::SEGMENT;
    use crate::span::{Place, Span};

    #[test]
    fn a_migration_that_runs_again_expects_no_segment_that_the_old_program_has_emptied_since() {
        let folder = tempfile::tempdir().unwrap();
        let disk: Arc<dyn Disk> = Arc::new(FolderDisk::open(&folder).unwrap());
        let open = || Storage::open(disk.clone(), 0).unwrap();
        for number in 0..2 {
            let place = Place::ExtentStore { address: number * SEGMENT, tail: 0 };
            let span = Span { stripes: 0..1, version: number, place };
            open().commit(span_rows(InodeId::ROOT, &span).collect()).unwrap();
            to_format_8(&disk, Identity { volume: VolumeId(1), server: ServerId(2) }, &Options::tiny())
                .unwrap();
            let storage = open();
            let segments = storage.values::<format::SegmentRow>(row::all(row::Kind::Segment));
            assert!(segments.map(|segment| segment.unwrap().number).eq([number]));
        }
    }
}
