//! Waiting in a file's queue for a lock.
//!
//! A waiter has a record of its own in the inode, with a serial of its own. It does not keep its owner's turn, so the
//! owner's other threads can lock and unlock meanwhile, and they leave that record alone even once it has been granted.
//! However a wait ends, its record is taken over by the owner, removed, or given up to lapse.

use std::pin::{Pin, pin};
use std::time::Duration;

use futures::future::{Either, MaybeDone, maybe_done, select};
use sixfold_log::{HardWait, HeldLocks};
use sixfold_protocol::metadata::AdvisoryLockId;
use sixfold_protocol::timing::{PARKED_MAX, UNLOCK_WITHIN};
use sixfold_protocol::{InodeId, Instant, unless_planted};

use super::patience::PATIENCE_WITH_READERS;
use crate::inode::{FileLock, Standing};
use crate::ops::{AwaitFileLock, Queueing, RevokeFileLocks, WithdrawFileLock};
use crate::retries::Retries;
use crate::{Client, Conflict, Error, Result};

/// How one stay in the queue has ended.
enum Left {
    /// The owner holds the lock, and the waiter's record has become the owner's.
    Adopted,
    /// The owner holds the lock, and the waiter has no record.
    Merged,
    /// The waiter has been withdrawn or revoked.
    Removed,
    /// The waiter has had no news for too long. If it had been granted the lock, it would be keeping everybody else out.
    OutOfTouch,
}

impl Client {
    /// Takes a lock on a file that is [open](Self::open), and waits its turn for as long as that takes. Returns false
    /// if `interrupt` comes first. An unknown outcome costs what it does in [`try_file_lock`](Self::try_file_lock).
    pub async fn wait_for_file_lock(
        &self,
        inode: InodeId,
        lock: FileLock,
        interrupt: impl Future,
    ) -> Result<bool> {
        let mut interrupt = pin!(maybe_done(interrupt));
        loop {
            let lock = FileLock { serial: self.with_held_locks(HeldLocks::issue), ..lock.clone() };
            let left = self.stay_in_queue(inode, &lock, interrupt.as_mut()).await;
            self.with_held_locks(|held| match left {
                Ok(Left::Adopted) => {}
                Ok(Left::Merged | Left::Removed) => held.retire(lock.serial),
                Ok(Left::OutOfTouch) | Err(_) => {
                    unless_planted!(held.give_up(lock.serial), "queue-abandon-a-place")
                }
            });
            match left? {
                Left::Adopted | Left::Merged => return Ok(true),
                Left::Removed => {}
                // The servers would let the old record lapse, but only after some seconds. Until then it could be granted
                // the lock, so even an interrupted call must not return before this.
                Left::OutOfTouch => {
                    HardWait::interruptible(self.apply(inode, RevokeFileLocks([lock.id()].into())))
                        .await
                        .map_err(Error::nothing_changed)?
                }
            }
            if interrupt.as_mut().output_mut().is_some() {
                return Ok(false);
            }
        }
    }

    async fn stay_in_queue(
        &self,
        inode: InodeId,
        lock: &FileLock,
        mut interrupt: Pin<&mut MaybeDone<impl Future>>,
    ) -> Result<Left> {
        let issued = self.now();
        let mut last = self.join_queue(inode, lock).await?;
        if last == Standing::Granted {
            return Ok(Left::Merged);
        }
        let mut kept_out_for = Duration::ZERO;
        loop {
            let asked_at = self.now();
            let news = pin!(self.next_standing(inode, lock.id(), interrupt.as_mut()));
            let too_late = pin!(self.sleep(PARKED_MAX + self.allow(UNLOCK_WITHIN, inode.set())));
            let Either::Left((Ok(standing), _)) = HardWait::interruptible(select(news, too_late)).await
            else {
                return Ok(Left::OutOfTouch);
            };
            let is_kept_out = standing == Standing::BlockedByReaders;
            if is_kept_out && standing == last {
                kept_out_for += self.now() - asked_at;
            }
            let may_take = match standing {
                Standing::Granted if self.adopt(inode, lock, issued).await => return Ok(Left::Adopted),
                Standing::Granted | Standing::Reserved => true,
                // The waiter ahead has not moved for a whole period. Its holder may be waiting for this caller, through
                // another file or a pipe. Linux would grant the lock, so to go on waiting could be a deadlock of our making.
                Standing::Behind(_) => {
                    unless_planted!(standing == last, "queue-never-pass-a-waiter-that-is-stuck", false)
                }
                Standing::Blocked => {
                    self.lapse_locks_if_split(inode).await;
                    false
                }
                Standing::BlockedByReaders => kept_out_for >= PATIENCE_WITH_READERS,
                Standing::Absent => return Ok(Left::Removed),
            };
            if may_take {
                match self.take_file_lock(inode, lock, Queueing::Leave(lock.serial), is_kept_out).await {
                    Err(Error::Conflict(Conflict::FileLock(_))) => {}
                    taken => return taken.map(|_| Left::Merged),
                }
            }
            last = standing;
        }
    }

    /// A waiter cannot queue behind a lapsed lock. If that is this client's own, it is renewed or cleared away.
    async fn join_queue(&self, inode: InodeId, lock: &FileLock) -> Result<Standing> {
        let mut retries = Retries::default();
        loop {
            match self.take_file_lock(inode, lock, Queueing::Join(lock.serial), false).await {
                Err(Error::Conflict(Conflict::FileLock(own))) => self.settle_own(inode, &own).await,
                result => return result,
            }
            retries.next(self, inode).await?;
        }
    }

    async fn settle_own(&self, inode: InodeId, lapsed: &FileLock) {
        if !self.clear_own_unlocked(inode, lapsed).await {
            // If this fails, the lock is met again.
            _ = self.confirm_file_locks(inode, lapsed.owner).await;
        }
    }

    async fn next_standing(
        &self,
        inode: InodeId,
        waiter: AdvisoryLockId,
        interrupt: impl Future + Unpin,
    ) -> Result<Standing> {
        match select(interrupt, pin!(self.apply(inode, AwaitFileLock(waiter)))).await {
            Either::Left(_) => self.apply(inode, WithdrawFileLock(waiter)).await,
            Either::Right((standing, _)) => standing,
        }
    }

    /// Makes a granted record the owner's at no cost, unless the owner has locks with which it must be merged.
    async fn adopt(&self, inode: InodeId, lock: &FileLock, issued: Instant) -> bool {
        let turn = self.take_turn(inode, lock.owner).await;
        let belief = &mut *turn.state.belief.lock();
        let is_first = unless_planted!(belief.bytes.is_empty(), "queue-adopt-beside-other-locks", true);
        if is_first {
            (belief.token, belief.serial, belief.issued) = (lock.serial, lock.serial, issued);
            belief.gain(lock);
        }
        is_first
    }
}
