//! How long a writer puts up with [readers' locks](AdvisoryLockId::is_readers) before it takes them away.
//!
//! The writer keeps the time, because a reader is not trusted to, and a leader forgets it whenever the lock moves.
//! Safety does not rest on it: a reader looks for its locks after every read.

use std::ops::Range;
use std::time::Duration;

use sixfold_protocol::hash::HashMap;
use sixfold_protocol::metadata::AdvisoryLockId;
use sixfold_protocol::{InodeId, Instant};

use crate::inode::FileLock;

/// For how long readers may keep a writer out.
pub(super) const PATIENCE_WITH_READERS: Duration = Duration::from_secs(10);
/// Refusals that are further apart count together only if they have met the very same lock.
const REFUSALS_APART_MAX: Duration = Duration::from_secs(5);
const REMEMBERED_MAX: usize = 1024;

/// The locks that this client has been refused for readers' sake, by their files, families and bytes. A program that does
/// not wait may make each try as another owner.
#[derive(Default)]
pub(super) struct Refusals(HashMap<(InodeId, bool, Range<u64>), Streak>);

#[derive(Clone, Copy)]
struct Streak {
    first: Instant,
    last: Instant,
    met: AdvisoryLockId,
}

impl Refusals {
    /// Notes that a reader's lock is in the way of the `wanted` one. Returns whether that has gone on for too long.
    pub(super) fn note(
        &mut self,
        inode: InodeId,
        wanted: &FileLock,
        met: AdvisoryLockId,
        now: Instant,
    ) -> bool {
        let goes_on = |streak: &Streak| streak.met == met || now - streak.last <= REFUSALS_APART_MAX;
        let first = self.0.remove(&key(inode, wanted)).filter(goes_on).map_or(now, |streak| streak.first);
        if self.0.len() >= REMEMBERED_MAX {
            let oldest = self.0.values().map(|streak| streak.last).min();
            self.0.retain(|_, streak| Some(streak.last) != oldest);
        }
        self.0.insert(key(inode, wanted), Streak { first, last: now, met });
        now - first >= PATIENCE_WITH_READERS
    }

    pub(super) fn note_granted(&mut self, inode: InodeId, lock: &FileLock) {
        if lock.exclusive {
            self.0.remove(&key(inode, lock));
        }
    }
}

fn key(inode: InodeId, lock: &FileLock) -> (InodeId, bool, Range<u64>) {
    (inode, lock.owner.flock, lock.bytes.clone())
}
