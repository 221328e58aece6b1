//! The advisory locks of `flock` and `fcntl`. They are part of the inode's state, so they are as durable as data.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::Deserialize;
use sixfold_log::Properties;
use sixfold_protocol::access::Role;
use sixfold_protocol::metadata::AdvisoryLockId;
use sixfold_protocol::validate::{Checked, Sender, count, range};

use super::view::refuse;
use super::{Edit, Operation, Step, View};
use crate::inode::{FILE_LOCKS_MAX, FileLock, FileLockOwner};
use crate::{Conflict, Error, validate};

/// Gives the lowest of the locks that are in the way of this one, if any.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct TestFileLock(pub FileLock);

impl Operation for TestFileLock {
    type Output = Option<FileLock>;
    const PROPERTIES: Properties = Properties::READ;

    fn validate(&self, _: Sender) -> Checked {
        validate::file_lock(&self.0)
    }

    fn apply(&self, inode: &mut View) -> Step<Option<FileLock>> {
        inode.attrs()?;
        let Self(wanted) = self;
        let conflicts = |held: &&FileLock| {
            held.owner != wanted.owner
                && held.owner.flock == wanted.owner.flock
                && (held.exclusive || wanted.exclusive)
                && held.bytes.start < wanted.bytes.end
                && wanted.bytes.start < held.bytes.end
        };
        Ok(inode.state().file_locks.iter().filter(conflicts).min_by_key(|held| held.bytes.start).cloned())
    }
}

/// Takes a file lock, or fails with [`Conflict::FileLock`].
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct TakeFileLock(pub FileLock);

impl Operation for TakeFileLock {
    type Output = ();
    const PROPERTIES: Properties = Properties::WRITE;

    fn validate(&self, sender: Sender) -> Checked {
        validate::own_lock(sender, &self.0.owner).and_then(|()| validate::file_lock(&self.0))
    }

    fn apply(&self, inode: &mut View) -> Step<()> {
        let mut lock = self.0.clone();
        if let Some(other) = TestFileLock(lock.clone()).apply(inode)? {
            return refuse(Conflict::FileLock(Box::new(other)));
        }
        // A client that has since lost its lock may have begun to change one of the file's names. That change must
        // commit or abort now, or it could land under the new holder's lock.
        inode.wait_for_intents(|edit| matches!(edit, Edit::Link(_) | Edit::Unlink(_) | Edit::Move(_)))?;
        let mut locks = locks_without(inode, lock.owner, &lock.bytes, lock.serial);
        locks.retain(|held| {
            let touches = held.bytes.end == lock.bytes.start || lock.bytes.end == held.bytes.start;
            let merges = touches && held.owner == lock.owner && held.exclusive == lock.exclusive;
            if merges {
                lock.bytes = lock.bytes.start.min(held.bytes.start)..lock.bytes.end.max(held.bytes.end);
            }
            !merges
        });
        locks.push(lock);
        store_locks(inode, locks)
    }
}

/// Frees an owner's locks on some bytes.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct FreeFileLock {
    pub owner: FileLockOwner,
    pub bytes: Range<u64>,
    /// The new [`FileLock::serial`] of the locks that the owner keeps.
    pub serial: u64,
}

impl Operation for FreeFileLock {
    type Output = ();
    const PROPERTIES: Properties = Properties::WRITE;

    fn validate(&self, sender: Sender) -> Checked {
        let Self { owner, bytes, serial: _ } = self;
        validate::own_lock(sender, owner).and_then(|()| range("an unlock", bytes, u64::MAX))
    }

    fn apply(&self, inode: &mut View) -> Step<()> {
        store_locks(inode, locks_without(inode, self.owner, &self.bytes, self.serial))
    }
}

/// Frees file locks whose client has fallen silent or has given them up.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct RevokeFileLocks(pub BTreeSet<AdvisoryLockId>);

impl Operation for RevokeFileLocks {
    type Output = ();
    const PROPERTIES: Properties = Properties::WRITE;

    fn validate(&self, sender: Sender) -> Checked {
        count("the number of file locks to revoke", self.0.len(), FILE_LOCKS_MAX)?;
        self.0.iter().try_for_each(|AdvisoryLockId { client, serial: _ }| {
            sender.needs(Role::Admin).or_else(|_| sender.is("a file lock", *client))
        })
    }

    fn apply(&self, inode: &mut View) -> Step<()> {
        let kept = inode.state().file_locks.iter().filter(|held| !self.0.contains(&held.id()));
        store_locks(inode, kept.cloned().collect())
    }
}

/// The file's locks, with `bytes` cut out of those of `owner`, and `serial` on the pieces that the owner keeps.
fn locks_without(inode: &View, owner: FileLockOwner, bytes: &Range<u64>, serial: u64) -> Vec<FileLock> {
    let (own, mut locks): (Vec<_>, Vec<_>) =
        inode.state().file_locks.iter().cloned().partition(|held| held.owner == owner);
    for held in own {
        let Range { start, end } = held.bytes;
        let pieces = [start..end.min(bytes.start), start.max(bytes.end)..end];
        let pieces = pieces.into_iter().filter(|piece| !piece.is_empty());
        locks.extend(pieces.map(|bytes| FileLock { bytes, serial, ..held.clone() }));
    }
    locks
}

/// Every change to the list passes through here, because an unlock or a conversion can lengthen it too.
fn store_locks(inode: &mut View, locks: Vec<FileLock>) -> Step<()> {
    if locks.len() > FILE_LOCKS_MAX {
        return Err(Error::TooManyFileLocks.into());
    }
    if locks != inode.state().file_locks {
        inode.state_mut().file_locks = locks;
    }
    Ok(())
}
