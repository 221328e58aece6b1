//! The keys of an inode's advisory locks, listed once more in a row of their own.
//!
//! A server looks at these while it holds its mutex. Locks come and go, so a scan of their items would pass any number
//! of deleted rows. A checkpoint that changes a lock makes that scan instead, in the background.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use sixfold_format::Form;
use sixfold_protocol::InodeId;
use sixfold_protocol::item::Key;

use crate::disk::Batch;
use crate::error::Result;
use crate::format::{self, row};
use crate::memtable::Delta;
use crate::storage::Storage;

/// An inode has fewer locks than this, unless a faulty writer has made them up. Then only the first are listed.
const LISTED_MAX: usize = 16_384;
/// No real lock has a longer key.
const KEY_BYTES_MAX: usize = 64;

/// The keys with `deltas` laid over the index's, oldest first.
pub(crate) fn read(
    storage: &Storage,
    inode: InodeId,
    deltas: &[&Delta],
    shows_index: bool,
) -> Result<BTreeSet<Key>> {
    let stored = if shows_index {
        storage.get::<format::LockKeys>(&row::of(row::Kind::LockKeys, inode))?
    } else {
        None
    };
    Ok(deltas.iter().fold(stored.unwrap_or_default(), |keys, delta| changed_by(delta, keys)))
}

/// Makes the row of an inode from its items.
pub(crate) fn rebuild(storage: &Storage, inode: InodeId, batch: &mut Batch) -> Result<()> {
    let keys = listed(storage.scan(items(inode)))?;
    batch.extend((!keys.is_empty()).then(|| to_write(inode, &keys)));
    Ok(())
}

/// The rows of an inode's locks.
pub(crate) fn items(inode: InodeId) -> Range<Vec<u8>> {
    row::items(inode, &Key::family(Key::ADVISORY_LOCKS))
}

/// The keys that are listed of those.
pub(crate) fn listed(rows: impl Iterator<Item = Result<(Bytes, Bytes)>>) -> Result<BTreeSet<Key>> {
    let keys = rows.map(|row| Ok(Key(Bytes::copy_from_slice(&row?.0[row::INODE_PREFIX..]))));
    keys.filter(|key| key.as_ref().map_or(true, is_listable)).take(LISTED_MAX).collect()
}

fn changed_by(delta: &Delta, mut keys: BTreeSet<Key>) -> BTreeSet<Key> {
    for (key, value) in delta.items().range(Key::family(Key::ADVISORY_LOCKS)) {
        if value.is_none() {
            keys.remove(key);
        } else if is_listable(key) {
            keys.insert(key.clone());
        }
    }
    keys.into_iter().take(LISTED_MAX).collect()
}

fn is_listable(key: &Key) -> bool {
    key.0.len() <= KEY_BYTES_MAX
}

pub(crate) fn to_write(inode: InodeId, keys: &BTreeSet<Key>) -> (Vec<u8>, Option<Bytes>) {
    (row::of(row::Kind::LockKeys, inode), (!keys.is_empty()).then(|| format::LockKeys::to_bytes(keys)))
}
