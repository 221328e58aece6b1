//! Rescuing a damaged index, so that a rotten block costs the inodes near it and not the whole store.
//!
//! The rows that can be read go to a new index. A bucket of which any row cannot be read is left out whole, so each inode is either
//! as it was, or as on an empty disk. The store then counts as having lost data, and its peers refill those buckets. Damage to
//! any row that belongs to no bucket is beyond this, and the store is set aside.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use sixfold_format::Form;
use sixfold_protocol::InodeId;
use sixfold_protocol::generation::{Loss, Superblock};
use sixfold_protocol::query::{BUCKETS, bucket_of};

use crate::Identity;
use crate::checkpoint::Mark;
use crate::disk::{Batch, Disk, FileName, Index};
use crate::error::{Result, StoreError};
use crate::format::{self, row};
use crate::kept;
use crate::replicas::count_in;
use crate::segments::SegmentRow;
use crate::span::numbered_segments;
use crate::storage::Storage;
use crate::superblock::SuperblockFile;

/// A disk that has lost more is not worth trusting with the rest.
const LOST_BUCKETS_MAX: usize = BUCKETS / 16;
const BATCH_BYTES: usize = 32 << 20;

/// Fails with [`StoreError::Damaged`] if the store cannot be rescued.
pub(crate) fn rescue(disk: &Arc<dyn Disk>, identity: Identity) -> Result<()> {
    let beyond = |why: &str| StoreError::Damaged(why.into());
    let new = disk.open_new_index()?.ok_or_else(|| beyond("its disk has no place for a second index"))?;
    let storage = Storage::open(disk.clone(), identity.seed())?;
    let mark = storage.get::<format::Mark>(&row::mark())?.ok_or_else(|| beyond("the index is empty"))?;
    let mut lost = BTreeSet::new();
    for (bucket, keys) in row::buckets() {
        match storage.scan(keys).try_for_each(|row| row.map(drop)) {
            Err(StoreError::Damaged(_)) if lost.len() < LOST_BUCKETS_MAX => _ = lost.insert(bucket),
            read => read?,
        }
    }
    let fallback = Superblock { loss: Some(Loss::Damaged), ..Superblock::default() };
    let mut superblock = SuperblockFile::read(&storage, fallback, mark.number)?;
    copy(&storage, &*new, mark, &lost)?;
    superblock.write_damaged(&storage)?;
    drop((storage, new));
    disk.take_new_index()?;
    tracing::error!(
        buckets = lost.len(),
        "the index was damaged, and has been rescued but for these of its {BUCKETS} buckets"
    );
    Ok(disk.remove(FileName::Damaged)?)
}

/// All that sums up the inodes or their fragments is counted again.
fn copy(old: &Storage, new: &dyn Index, mut mark: Mark, lost: &BTreeSet<u16>) -> Result<()> {
    let is_kept = |inode: InodeId| !lost.contains(&bucket_of(inode));
    mark.young_tombstones.retain(|row| is_kept(row.inode));
    mark.carried_inodes.retain(|inode| is_kept(*inode));
    mark.carried_holes.retain(|(inode, _)| is_kept(*inode));
    mark.lost_buckets.extend(lost);
    (mark.counts, mark.uses) = Default::default();
    mark.young_tombstones.clone().into_iter().try_for_each(|row| count_in(&mut mark, row))?;

    let (mut batch, mut bytes, mut live_bytes) = (Batch::new(), 0, BTreeMap::<u64, u64>::new());
    for row in row::outside(lost).into_iter().flat_map(|keys| old.scan(keys)) {
        let (key, value) = row?;
        if key[0] == row::Kind::Segment as u8
            || row::bucket_in(&key).is_some_and(|bucket| lost.contains(&bucket))
        {
            continue;
        }
        if [row::Kind::Inode as u8, row::Kind::Tombstone as u8].contains(&key[0]) {
            count_in(&mut mark, old.decode::<format::InodeRow>(&value)?)?;
        } else if row::span_owner(&key).or(row::kept_span_owner(&key)).is_some() {
            for (number, offsets) in
                kept::span_in(old, &key, &value)?.addresses().into_iter().flat_map(numbered_segments)
            {
                *live_bytes.entry(number).or_default() += offsets.end - offsets.start;
            }
        }
        bytes += key.len() + value.len();
        batch.insert(key.to_vec(), Some(value));
        if bytes >= BATCH_BYTES {
            new.commit(std::mem::take(&mut batch)).and_then(|()| new.compact())?;
            bytes = 0;
        }
    }
    for segment in old.values::<format::SegmentRow>(row::all(row::Kind::Segment)) {
        let segment = segment?;
        let live_bytes = live_bytes.get(&segment.number).copied().unwrap_or(0);
        batch.extend([SegmentRow { live_bytes, ..segment }.to_write()]);
    }
    batch.insert(row::mark(), Some(format::Mark::to_bytes(&mark)));
    new.commit(batch)
}
