//! The advisory locks of `flock` and `fcntl`. They live in the head, so they are as durable as data.

use std::ops::Range;

use sixfold_proto::head::{FileLock, FileLockOwner};
use sixfold_proto::op::Outcome;
use sixfold_proto::{ClientId, Error};

use super::{Step, View};

/// Every record carries the whole list.
const FILE_LOCKS_MAX: usize = 4096;

impl View<'_> {
    /// Stops a client that was evicted from writing on as though it had its locks.
    pub(super) fn check_file_locks(&self, owners: &[FileLockOwner]) -> Step<()> {
        let all_held = owners.iter().all(|&owner| self.count_file_locks(owner) > 0);
        if all_held { Ok(()) } else { Err(Error::FileLockLost(self.inode).into()) }
    }

    pub(super) fn conflict(&self, wanted: &FileLock) -> Option<FileLock> {
        let conflicts = |held: &&FileLock| {
            held.owner != wanted.owner
                && held.owner.flock == wanted.owner.flock
                && (held.exclusive || wanted.exclusive)
                && overlap(&held.bytes, &wanted.bytes)
        };
        self.cache.head.file_locks.iter().find(conflicts).cloned()
    }

    pub(super) fn take_file_lock(&mut self, lock: &FileLock) -> Step<Outcome> {
        self.attrs()?;
        if let Some(conflict) = self.conflict(lock) {
            return Ok(Outcome::Conflict(conflict));
        }
        if self.cache.head.file_locks.len() >= FILE_LOCKS_MAX {
            return Err(Error::ValueTooLarge.into());
        }
        self.free_file_lock(lock.owner, &lock.bytes);
        let mut lock = lock.clone();
        let locks = &mut self.head_mut().file_locks;
        locks.retain(|held| {
            let touches = held.bytes.end == lock.bytes.start || lock.bytes.end == held.bytes.start;
            let merges = touches && held.owner == lock.owner && held.exclusive == lock.exclusive;
            if merges {
                lock.bytes = lock.bytes.start.min(held.bytes.start)..lock.bytes.end.max(held.bytes.end);
            }
            !merges
        });
        locks.push(lock);
        Ok(Outcome::Done)
    }

    pub(super) fn free_file_lock(&mut self, owner: FileLockOwner, bytes: &Range<u64>) -> Outcome {
        let freed = |held: &FileLock| held.owner == owner && overlap(&held.bytes, bytes);
        if self.cache.head.file_locks.iter().any(freed) {
            let locks = &mut self.head_mut().file_locks;
            for held in locks.extract_if(.., |held| freed(held)).collect::<Vec<_>>() {
                let rest = [held.bytes.start..bytes.start, bytes.end..held.bytes.end];
                let rest = rest.into_iter().filter(|part| !part.is_empty());
                locks.extend(rest.map(|bytes| FileLock { bytes, ..held.clone() }));
            }
        }
        Outcome::Number(self.count_file_locks(owner) as u64)
    }

    pub(super) fn free_all_file_locks(&mut self, client: ClientId, latest: u64) -> Outcome {
        if self.cache.head.latest_file_lock(client).is_some_and(|serial| serial <= latest) {
            self.head_mut().file_locks.retain(|held| held.owner.client != client);
        }
        Outcome::Done
    }

    fn count_file_locks(&self, owner: FileLockOwner) -> usize {
        self.cache.head.file_locks.iter().filter(|held| held.owner == owner).count()
    }
}

fn overlap(a: &Range<u64>, b: &Range<u64>) -> bool {
    a.start < b.end && b.start < a.end
}
