//! File locks, kept byte by byte.
//!
//! They are as on a local disk, with three differences that `docs/guarantees.md` states. FUSE never hears of a lock on
//! a directory, so that binds one mount only. FUSE reports a last `close` after it has returned, so other mounts may
//! still meet the locks that it frees. And a mount that was silent for long may lose its locks.

use std::fmt;
use std::ops::Range;

use super::{Flow, Id, Inode, Step, Stop};
use crate::call::{Call, HEAD, LockApi, LockMode, LockRequest, Outcome, Time};

/// `flock` locks never meet range locks, so the model keeps them on a byte that no range includes.
const FLOCK_BYTE: u8 = HEAD as u8 + 1;
/// Takes the place of a description in a lock that was handed to a waiter, which has not heard of it.
const WAITING: u32 = u32::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Standing {
    Held,
    /// Its mount has been silent, so it may or may not keep others out.
    InDoubt,
    /// Another owner has been given a lock in its place, and its own owner has not unlocked it yet.
    Lost,
    /// Freed by a last `close`, which other mounts may not have heard of.
    Closed,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Owner {
    mount: u8,
    process: u8,
    /// None for an `fcntl` lock, which belongs to the process.
    description: Option<u32>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Lock {
    pub(super) inode: Id,
    owner: Owner,
    byte: u8,
    is_exclusive: bool,
    standing: Standing,
    /// When its owner was first told that it had a lock on the file.
    known_from: Time,
}

impl fmt::Display for Lock {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let what = match (self.byte, self.owner.description) {
            (FLOCK_BYTE, _) => "flock".into(),
            (byte, Some(_)) => format!("OFD byte {byte}"),
            (byte, None) => format!("fcntl byte {byte}"),
        };
        let mode = if self.is_exclusive { "exclusive" } else { "shared" };
        write!(f, "{what} {mode} by process {} ({:?})", self.owner.process, self.standing)
    }
}

fn bytes(request: &LockRequest) -> Range<u8> {
    if request.api == LockApi::Flock { FLOCK_BYTE..FLOCK_BYTE + 1 } else { request.bytes.clone() }
}

impl Step<'_> {
    fn owner(&self, description: Option<u32>) -> Owner {
        Owner { mount: self.record.caller.mount, process: self.record.caller.process, description }
    }

    fn requester(&self, request: &LockRequest) -> Owner {
        self.owner((request.api != LockApi::Fcntl).then_some(self.record.used[0].serial))
    }

    /// The locks that may be in the way of a request. Those that are `Standing::Held` must be.
    fn conflicts(&self, inode: Inode, request: &LockRequest) -> Vec<Lock> {
        let owner = self.requester(request);
        let conflicts = |lock: &&Lock| {
            let is_local = lock.owner.mount == owner.mount;
            lock.inode == inode.id
                && lock.owner != owner
                && bytes(request).contains(&lock.byte)
                && (lock.is_exclusive || request.mode == LockMode::Exclusive)
                && (is_local || !inode.is_directory())
                && lock.standing != if is_local { Standing::Closed } else { Standing::Lost }
        };
        self.tree.locks.iter().filter(conflicts).copied().collect()
    }

    fn unlock(&mut self, inode: Id, owner: Owner, bytes: Range<u8>) {
        self.tree
            .locks
            .retain(|lock| !(lock.inode == inode && lock.owner == owner && bytes.contains(&lock.byte)));
    }

    fn end_fence_if_unlocked(&mut self, inode: Id) {
        let mount = self.record.caller.mount;
        if !self.tree.locks.iter().any(|lock| lock.inode == inode && lock.owner.mount == mount) {
            self.tree.edit(inode).fenced &= !self.mount_bit();
        }
    }

    /// `refusals` are the errors that a conflict may give.
    pub(super) fn lock(&mut self, request: &LockRequest, refusals: &[i32]) -> Flow {
        let (inode, owner, bytes) = (self.held()?, self.requester(request), bytes(request));
        let is_exclusive = request.mode == LockMode::Exclusive;
        if request.mode == LockMode::Unlock {
            let excuse = self.excuse_cut_off_mount().and(self.excuse_fenced(inode));
            self.unlock(inode.id, owner, bytes);
            self.end_fence_if_unlocked(inode.id);
            return excuse.and_then(|()| self.succeed());
        }
        self.excuse_fenced(inode)?;
        // A waiter that is unaware of its lock holds it apart from any that its owner had before.
        let waiter = self.owner(Some(WAITING));
        let may_hold_unaware = self.entry.may_hold_unaware();
        if self.progress.stage == 1 {
            let is_held =
                self.tree.locks.iter().any(|it| (it.owner, it.standing) == (waiter, Standing::Held));
            self.unlock(inode.id, waiter, bytes);
            self.end_fence_if_unlocked(inode.id);
            return Err(if is_held { Stop::Disagrees } else { Stop::Returned });
        }
        let is_converted = |lock: &Lock| {
            (lock.inode, lock.owner, lock.byte) == (inode.id, owner, FLOCK_BYTE)
                && lock.is_exclusive != is_exclusive
        };
        if request.api == LockApi::Flock && self.tree.locks.iter().any(is_converted) {
            // flock(2): a conversion first removes the old lock, and may then fail.
            self.unlock(inode.id, owner, bytes);
            return Ok(());
        }
        let conflicts = self.conflicts(inode, request);
        if refusals.iter().any(|errno| self.failed_with(*errno)) && !conflicts.is_empty() {
            return Err(Stop::Returned);
        }
        if conflicts.iter().any(|lock| lock.standing == Standing::Held) {
            return Err(Stop::Disagrees);
        }
        // A lock that has let this request pass is gone, and can keep out no later request.
        self.tree.locks.retain(|lock| !(lock.standing == Standing::Closed && conflicts.contains(lock)));
        for lock in self.tree.locks.iter_mut().filter(|lock| conflicts.contains(lock)) {
            lock.standing = Standing::Lost;
        }
        let owner = if may_hold_unaware { waiter } else { owner };
        let earlier = self.tree.locks.iter().find(|lock| (lock.inode, lock.owner) == (inode.id, owner));
        let told_at = if self.record.outcome == Outcome::Done { self.record.end } else { Time::MAX };
        let known_from = earlier.map_or(told_at, |lock| lock.known_from.min(told_at));
        self.unlock(inode.id, owner, bytes.clone());
        let taken = bytes.map(|byte| Lock {
            inode: inode.id,
            owner,
            byte,
            is_exclusive,
            standing: Standing::Held,
            known_from,
        });
        self.tree.locks.extend(taken);
        self.tree.locks.sort();
        if may_hold_unaware { self.next_stage() } else { self.succeed() }
    }

    /// Linux reports a whole lock of any one owner, and the lowest of that owner's that conflict.
    pub(super) fn get_lock(&mut self, request: &LockRequest) -> Flow {
        let Outcome::Conflict(reported) = &self.record.outcome else { return Err(Stop::Disagrees) };
        let inode = self.held()?;
        let conflicts = self.conflicts(inode, request);
        let mut certain = conflicts.iter().filter(|lock| lock.standing == Standing::Held);
        let Some((mode, range)) = reported else { return self.answer(certain.next().is_none()) };
        let is_reported = |conflict: &Lock| {
            let standing = |byte: u8| {
                let sought = (inode.id, conflict.owner, byte, *mode == LockMode::Exclusive);
                let mut locks = self.tree.locks.iter();
                locks
                    .find(|it| (it.inode, it.owner, it.byte, it.is_exclusive) == sought)
                    .map(|it| it.standing)
            };
            range.contains(&conflict.byte)
                && range.clone().all(|byte| standing(byte).is_some())
                && ![range.start.wrapping_sub(1), range.end].map(standing).contains(&Some(Standing::Held))
                && !certain.clone().any(|lock| lock.owner == conflict.owner && lock.byte < range.start)
        };
        self.answer(conflicts.iter().any(is_reported))
    }

    /// Any `close` frees the process's `fcntl` locks on the file. Each description's locks then go in two more
    /// steps, its range locks first, if its last descriptor has been closed.
    pub(super) fn close(&mut self) -> Flow {
        let stage = usize::from(self.progress.stage);
        if stage == 0 {
            if let Call::Close(_) = self.record.call {
                let inode = self.held()?.id;
                self.unlock(inode, self.owner(None), 0..FLOCK_BYTE);
                self.end_fence_if_unlocked(inode);
            }
            return self.next_stage();
        }
        let Some(released) = self.record.released.get((stage - 1) / 2) else { return self.succeed() };
        let (owner, is_flock) = (self.owner(Some(released.serial)), stage % 2 == 0);
        let is_freed = |lock: &Lock| lock.owner == owner && (lock.byte == FLOCK_BYTE) == is_flock;
        self.tree
            .locks
            .iter_mut()
            .filter(|lock| is_freed(lock))
            .for_each(|lock| lock.standing = Standing::Closed);
        self.next_stage()
    }

    pub(super) fn lose_locks(&mut self) -> Flow {
        for index in 0..self.tree.locks.len() {
            let Lock { inode, owner, standing, .. } = self.tree.locks[index];
            if owner.mount == self.record.caller.mount && !self.tree.get(inode).is_directory() {
                self.tree.edit(inode).fenced |= self.mount_bit();
                self.tree.locks[index].standing = standing.max(Standing::InDoubt);
            }
        }
        self.succeed()
    }

    /// Until a lock that may be lost has been unlocked or closed, its mount may refuse any call but a `close`. The call then
    /// does not happen.
    pub(super) fn excuse_cut_off_mount(&self) -> Flow {
        let (mount, call) = (self.record.caller.mount, &self.record.call);
        let is_read = matches!(call, Call::Pread(_) | Call::PreadByte(..));
        let is_refused = self.failed_with(libc::EIO) && !matches!(call, Call::Close(_))
            || is_read && self.failed_with(libc::ENOLCK);
        // The kernel can keep a file for a moment after an asynchronous call, and only then reports its last `close`.
        let may_linger = self.record.caller.is_asynchronous();
        let stands = |lock: &Lock| match lock.standing {
            Standing::Held => false,
            Standing::InDoubt | Standing::Lost => true,
            Standing::Closed => may_linger && self.tree.get(lock.inode).fenced & self.mount_bit() != 0,
        };
        let may_have_lost = self.tree.locks.iter().any(|it| it.owner.mount == mount && stands(it));
        // A call that the pause itself has cut short may also be whole.
        let is_excused =
            is_refused && !self.entry.is_cut_short && (may_have_lost || self.entry.may_be_cut_off);
        if is_excused { Err(Stop::Returned) } else { Ok(()) }
    }

    /// A mount that has lost any lock must not change a file's bytes, attributes or names. A call that began
    /// before the lock was known to be held cannot be counting on it.
    pub(super) fn check_fence(&self, file: Inode) -> Flow {
        self.excuse_fenced(file)?;
        let lost = (self.record.caller.mount, Standing::Lost);
        let has_lost =
            self.tree.locks.iter().any(|lock| {
                (lock.owner.mount, lock.standing) == lost && lock.known_from <= self.record.start
            });
        if has_lost { Err(Stop::Disagrees) } else { Ok(()) }
    }
}
