//! `flock` and `fcntl` locks across machines.
//!
//! The servers evict a client that has been silent for too long. So that it cannot write on unaware,
//! each of its changes to a locked file names the locks that it believes it holds, and fails without
//! them until the program has unlocked or closed the file.

use std::ops::Range;
use std::time::Duration;

use futures::channel::oneshot;
use rustc_hash::FxHashMap;
use sixfold_proto::head::{FileLock, FileLockOwner};
use sixfold_proto::op::{Look, Op, Outcome, Update};
use sixfold_proto::{Error, InodeId, Result};

use super::take;
use crate::Client;

/// The file locks that this client believes it holds.
#[derive(Default)]
pub(super) struct Held {
    owners: FxHashMap<InodeId, Vec<Belief>>,
    /// Counts unlocks that have ended.
    frees: u64,
    /// Owners for which a lock, or the retry of an unlock, is on its way, and who waits for its end.
    in_turn: FxHashMap<(InodeId, FileLockOwner), Vec<oneshot::Sender<()>>>,
}

struct Belief {
    owner: FileLockOwner,
    /// False while it is in doubt: a lock or an unlock is on its way, or has failed as unknown.
    sure: bool,
}

impl Held {
    fn sure_owners(&self, inode: InodeId) -> Vec<FileLockOwner> {
        let beliefs = self.owners.get(&inode).into_iter().flatten();
        beliefs.filter(|belief| belief.sure).map(|belief| belief.owner).collect()
    }

    /// Begins an owner's turn, or else gives what is cancelled when the present one ends.
    fn begin_turn(&mut self, inode: InodeId, owner: FileLockOwner) -> Option<oneshot::Receiver<()>> {
        let Some(waiters) = self.in_turn.get_mut(&(inode, owner)) else {
            self.in_turn.insert((inode, owner), Vec::new());
            return None;
        };
        let (waiter, ended) = oneshot::channel();
        waiters.push(waiter);
        Some(ended)
    }

    /// Replaces the belief about one owner, where `None` means no lock, and returns the old one.
    fn set(&mut self, inode: InodeId, owner: FileLockOwner, sure: Option<bool>) -> Option<bool> {
        let beliefs = self.owners.entry(inode).or_default();
        let old = beliefs.extract_if(.., |belief| belief.owner == owner).next();
        beliefs.extend(sure.map(|sure| Belief { owner, sure }));
        if beliefs.is_empty() {
            self.owners.remove(&inode);
        }
        self.frees += u64::from(sure != Some(true));
        old.map(|belief| belief.sure)
    }
}

/// Ends an owner's turn when dropped.
struct Turn<'a>(&'a Client, InodeId, FileLockOwner);

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.0.local().file_locks.lock().in_turn.remove(&(self.1, self.2));
    }
}

impl Client {
    /// The lock that stands in the way of `lock`, if any.
    pub async fn test_file_lock(&self, inode: InodeId, lock: FileLock) -> Result<Option<FileLock>> {
        Ok(conflict(self.look(inode, Look::TestFileLock(lock)).await?))
    }

    /// Takes a lock on a file that is [open](Self::open), or returns the one that is in the way.
    pub async fn try_file_lock(&self, inode: InodeId, lock: FileLock) -> Result<Option<FileLock>> {
        self.in_turn(inode, lock.owner, self.take_file_lock(inode, lock)).await
    }

    /// Keeps a lock and the retry of an earlier unlock apart, or that could land second and free it.
    async fn in_turn<T>(&self, inode: InodeId, owner: FileLockOwner, work: impl Future<Output = T>) -> T {
        let begin_turn = || self.local().file_locks.lock().begin_turn(inode, owner);
        while let Some(ended) = begin_turn() {
            _ = ended.await;
        }
        let _turn = Turn(self, inode, owner);
        work.await
    }

    async fn take_file_lock(&self, inode: InodeId, lock: FileLock) -> Result<Option<FileLock>> {
        let (owner, serial) = (lock.owner, self.engine().shared.ids.serial());
        let lock = FileLock { serial, ..lock };
        let result = self.update_under_file_locks(inode, Update::TakeFileLock(lock)).await.map(conflict);
        let mut held = self.local().file_locks.lock();
        match result {
            Ok(None) => _ = held.set(inode, owner, Some(true)),
            Err(Error::Unknown { .. }) if !held.sure_owners(inode).contains(&owner) => {
                held.set(inode, owner, Some(false));
            }
            _ => {}
        }
        result
    }

    /// Frees an owner's locks on some bytes. It costs nothing if the owner has none on the file.
    pub async fn free_file_lock(
        &self,
        inode: InodeId,
        owner: FileLockOwner,
        bytes: Range<u64>,
    ) -> Result<()> {
        let set = |sure| self.local().file_locks.lock().set(inode, owner, sure);
        let Some(sure) = set(Some(false)) else {
            set(None);
            return Ok(());
        };
        // An owner that lost its locks starts afresh only by freeing them all.
        let all = bytes.start == 0 && bytes.end >= i64::MAX as u64;
        let owners = if sure && !all { vec![owner] } else { Vec::new() };
        match self.call(inode, Op::Update(Update::FreeFileLock(owner, bytes), owners)).await {
            Ok(outcome) => _ = set((take!(outcome, Number)? > 0).then_some(true)),
            Err(error) => {
                set(Some(sure && !all));
                if all {
                    self.spawn(self.clone().free_later(inode, owner));
                }
                return Err(error);
            }
        }
        Ok(())
    }

    /// A program that has closed its file will not unlock again, and the servers evict only the dead.
    async fn free_later(self, inode: InodeId, owner: FileLockOwner) {
        loop {
            self.sleep(Duration::from_secs(1)).await;
            let is_settled = async {
                self.local().file_locks.lock().sure_owners(inode).contains(&owner)
                    || self.update(inode, Update::FreeFileLock(owner, 0..u64::MAX)).await.is_ok()
            };
            if self.in_turn(inode, owner, is_settled).await {
                return;
            }
        }
    }

    pub(super) async fn update_under_file_locks(&self, inode: InodeId, update: Update) -> Result<Outcome> {
        loop {
            let (owners, frees) = {
                let held = self.local().file_locks.lock();
                (held.sure_owners(inode), held.frees)
            };
            match self.call(inode, Op::Update(update.clone(), owners)).await {
                // One of our own unlocks may have overtaken the update.
                Err(Error::FileLockLost(_)) if self.local().file_locks.lock().frees != frees => {}
                result => return result,
            }
        }
    }
}

fn conflict(outcome: Outcome) -> Option<FileLock> {
    if let Outcome::Conflict(lock) = outcome { Some(lock) } else { None }
}
