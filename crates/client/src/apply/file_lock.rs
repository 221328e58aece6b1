//! The advisory locks of `flock` and `fcntl`. They live in the metadata, so they are as durable as data.

use std::collections::BTreeSet;
use std::ops::Range;

use sixfold_protocol::Error;
use sixfold_protocol::metadata::{FILE_LOCKS_MAX, FileLock, FileLockId, FileLockOwner};
use sixfold_protocol::op::Outcome;

use super::{Step, View};

impl View<'_> {
    /// Stops a client whose locks were revoked from changing the file as though it still had them.
    pub(super) fn check_file_locks(&self, owners: &[FileLockOwner]) -> Step<()> {
        let holds =
            |owner: &FileLockOwner| self.cache.metadata.file_locks.iter().any(|held| held.owner == *owner);
        if owners.iter().all(holds) { Ok(()) } else { Err(Error::FileLockLost(self.inode).into()) }
    }

    /// The lowest of the locks that are in the way of `wanted`.
    pub(super) fn conflict(&self, wanted: &FileLock) -> Option<FileLock> {
        let conflicts = |held: &&FileLock| {
            held.owner != wanted.owner
                && held.owner.flock == wanted.owner.flock
                && (held.exclusive || wanted.exclusive)
                && overlap(&held.bytes, &wanted.bytes)
        };
        self.cache.metadata.file_locks.iter().filter(conflicts).min_by_key(|held| held.bytes.start).cloned()
    }

    pub(super) fn take_file_lock(&mut self, lock: &FileLock) -> Step<Outcome> {
        self.attrs()?;
        if let Some(conflict) = self.conflict(lock) {
            return Ok(Outcome::Conflict(conflict));
        }
        let (mut locks, mut lock) =
            (self.file_locks_without(lock.owner, &lock.bytes, lock.serial), lock.clone());
        locks.retain(|held| {
            let touches = held.bytes.end == lock.bytes.start || lock.bytes.end == held.bytes.start;
            let merges = touches && held.owner == lock.owner && held.exclusive == lock.exclusive;
            if merges {
                lock.bytes = lock.bytes.start.min(held.bytes.start)..lock.bytes.end.max(held.bytes.end);
            }
            !merges
        });
        locks.push(lock);
        self.store_file_locks(locks)
    }

    pub(super) fn free_file_lock(
        &mut self,
        owner: FileLockOwner,
        bytes: &Range<u64>,
        serial: u64,
    ) -> Step<Outcome> {
        self.store_file_locks(self.file_locks_without(owner, bytes, serial))
    }

    pub(super) fn revoke_file_locks(&mut self, ids: &BTreeSet<FileLockId>) -> Step<Outcome> {
        let kept = self.cache.metadata.file_locks.iter().filter(|held| !ids.contains(&held.id()));
        self.store_file_locks(kept.cloned().collect())
    }

    /// The file's locks, with `bytes` cut out of those of `owner`, and `serial` on the pieces that it keeps.
    fn file_locks_without(&self, owner: FileLockOwner, bytes: &Range<u64>, serial: u64) -> Vec<FileLock> {
        let (own, mut locks): (Vec<_>, Vec<_>) =
            self.cache.metadata.file_locks.iter().cloned().partition(|held| held.owner == owner);
        for held in own {
            let Range { start, end } = held.bytes;
            let pieces = [start..end.min(bytes.start), start.max(bytes.end)..end];
            let pieces = pieces.into_iter().filter(|piece| !piece.is_empty());
            locks.extend(pieces.map(|bytes| FileLock { bytes, serial, ..held.clone() }));
        }
        locks
    }

    /// Every change to the list passes through here, because an unlock or a conversion can lengthen it too.
    fn store_file_locks(&mut self, locks: Vec<FileLock>) -> Step<Outcome> {
        if locks.len() > FILE_LOCKS_MAX {
            return Err(Error::TooManyFileLocks.into());
        }
        if locks != self.cache.metadata.file_locks {
            self.metadata_mut().file_locks = locks;
        }
        Ok(Outcome::Done)
    }
}

fn overlap(a: &Range<u64>, b: &Range<u64>) -> bool {
    a.start < b.end && b.start < a.end
}
