//! Keeps a program that has lost a file lock from changing any other file. Nothing says which files a lock guards.
//!
//! Only the locked file's leader can check a token, so this rests on time. Locks are revoked for silence under a serial, on the
//! word of five servers. Pongs show [until when](sixfold_log::Leader::present_until) two servers cannot give that word, and a
//! change gets a [`Permit`] to start before then. That costs no message.
//!
//! After a longer silence an order to revoke may be on its way, so it is not enough to find the locks still in place. They must
//! get a new serial, which voids that order. If they cannot, they are lost.
//!
//! Locks are also revoked when this client gives them up. It first [stops](Client::stop_changes) the changes that are under way.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{Either, join_all, select};
use sixfold_log::Permit;
use sixfold_protocol::timing::{OUTAGE_GRACE, RECHECK_AFTER, WAIT_MAX};
use sixfold_protocol::{InodeId, Instant, LogError};

use super::{Belief, FileLocks, LockState, Turn};
use crate::inode::{FileLock, FileLockOwner};
use crate::ops::{Output, Request, TestFileLock};
use crate::{Client, Error, Result};

const FOR_EVER: Instant = Instant(u64::MAX);

/// Whoever makes a change, or reads a locked file.
pub trait Program: Send + Sync {
    /// Whether it may be counting on an owner's locks on a file. This is asked only about locks that are in doubt.
    fn counts_on(&self, inode: InodeId, owner: FileLockOwner) -> bool;

    /// A file on which it still counts on a lock that it had through an earlier client.
    fn lost_earlier(&self) -> Option<InodeId> {
        None
    }
}

/// While this lives, an owner's locks are in doubt.
pub(super) struct Stop<'a>(&'a LockState);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.belief.lock().stops -= 1;
    }
}

impl Client {
    /// Runs a change, provided that it starts while the locks that `program` has on other files still stand.
    pub(crate) async fn call_guarded(
        &self,
        program: &dyn Program,
        inode: InodeId,
        request: Request,
    ) -> Result<Output> {
        if let Some(locked) = program.lost_earlier() {
            return Err(Error::FileLockLost(locked));
        }
        let (permit, mut lapses) = Permit::new(self.confirm_locks(program, inode).await?);
        let permit = self.file_locks().note_permit(inode, permit);
        let mut answer = pin!(self.call_with(inode, request, Some(Permit::clone(&permit))));
        let refusal = loop {
            if let Either::Left((answer, _)) = select(&mut answer, lapses.next()).await {
                return answer;
            }
            match self.confirm_locks(program, inode).await {
                Ok(until) => permit.renew(until),
                Err(refusal) => break refusal,
            }
        };
        permit.withdraw();
        match answer.await {
            Err(Error::Log(LogError::Stalled(_))) => Err(refusal),
            answer => answer,
        }
    }

    /// Must follow a read of a file. Fails unless the locks that `program` has on that file have stood until now.
    ///
    /// A token that has lost its locks never gets them back, and a later revocation does a finished read no harm. So this needs
    /// no new serial, and works while the set can only be read.
    pub async fn confirm_read(&self, program: &dyn Program, inode: InodeId) -> Result<()> {
        let states = self.file_locks().states.lock().get(&inode).cloned();
        for state in states.unwrap_or_default() {
            let is_sure = Permit::is_in_time(self.now(), self.sure_until(inode, &state));
            if is_sure || !program.counts_on(inode, state.owner) {
                continue;
            }
            let stands = match state.is_lost() {
                true => Err(Error::FileLockLost(inode)),
                false => {
                    // Only the token matters. But a `stat` can be answered from the cache, with no look at the locks.
                    let any =
                        FileLock { owner: state.owner, bytes: 0..1, exclusive: false, pid: 0, serial: 0 };
                    Box::pin(self.apply_with_tokens(inode, TestFileLock(any), vec![state.token()], false))
                        .await
                        .map(drop)
                }
            };
            // The program's own unlock may have overtaken the question.
            if state.is_relied_on() {
                stands?;
            }
        }
        Ok(())
    }

    /// Must come before locks are given up that their program may count on. Returns once none of its changes can start.
    ///
    /// Nothing says which changes are that program's, so all permits are suspended. The others are renewed at once.
    pub(super) async fn stop_changes<'a>(&self, inode: InodeId, state: &'a LockState) -> Stop<'a> {
        state.belief.lock().stops += 1;
        let stop = Stop(state);
        if state.is_relied_on() {
            self.note_change_of_locks(inode, state);
            let permits = self.file_locks().permits.lock().clone();
            // The token fences the changes to the locked file.
            let others = permits.iter().filter(|(changed, _)| *changed != inode);
            let suspended = Vec::from_iter(others.filter_map(|(_, it)| Some((it, it.upgrade()?.suspend()))));
            for (permit, tries_end) in suspended {
                while permit.strong_count() > 0 && self.now() < tries_end {
                    self.sleep(RECHECK_AFTER).await;
                }
            }
        }
        stop
    }

    /// Whether any program is counting on a file lock of this client's.
    pub fn has_file_locks_in_use(&self) -> bool {
        self.file_locks().states.lock().values().flatten().any(|state| state.is_relied_on())
    }

    /// Until when a program's locks are sure to stand, apart from those on the file that is to be `changed`.
    async fn confirm_locks(&self, program: &dyn Program, changed: InodeId) -> Result<Instant> {
        loop {
            let (sure_until, mut doubtful) = self.sort_locks();
            doubtful.retain(|(inode, state)| {
                *inode != changed && state.is_relied_on() && program.counts_on(*inode, state.owner)
            });
            if doubtful.is_empty() {
                return Ok(sure_until);
            }
            // Other locks may come into doubt meanwhile.
            let confirmed = join_all(doubtful.iter().map(|(inode, state)| self.confirm(*inode, state))).await;
            confirmed.into_iter().collect::<Result<()>>()?;
        }
    }

    /// Gives the locks that are in doubt, and the time until which all the others are sure to stand.
    fn sort_locks(&self) -> (Instant, Vec<(InodeId, Arc<LockState>)>) {
        let (now, all_sure_until) = (self.now(), *self.file_locks().all_sure_until.lock());
        if Permit::is_in_time(now, all_sure_until) {
            return (all_sure_until, Vec::new());
        }
        let (mut sure_until, mut doubtful) = (FOR_EVER, Vec::new());
        for (&inode, states) in self.file_locks().states.lock().iter() {
            for state in states {
                match self.sure_until(inode, state) {
                    until if Permit::is_in_time(now, until) => sure_until = sure_until.min(until),
                    _ => doubtful.push((inode, state.clone())),
                }
            }
        }
        if doubtful.is_empty() {
            *self.file_locks().all_sure_until.lock() = sure_until;
        }
        (sure_until, doubtful)
    }

    /// Waits for pongs, and gives the locks a new serial if the pongs come too late for the old one.
    async fn confirm(&self, inode: InodeId, state: &Arc<LockState>) -> Result<()> {
        let (set, mut waited) = (inode.set(), Duration::ZERO);
        loop {
            let (now, until) = (self.now(), self.sure_until(inode, state));
            if state.is_lost() {
                return Err(Error::FileLockLost(inode));
            } else if Permit::is_in_time(now, until) {
                return Ok(());
            } else if waited >= WAIT_MAX || waited >= OUTAGE_GRACE && self.is_out_of_reach(set) {
                return Err(LogError::Unreachable { set, down: self.down(set) }.into());
            }
            // The wait for the turn has a limit too, since a lock that has the turn may be waiting for this very change.
            let is_in_touch = Permit::is_in_time(now, self.present_until(set, now));
            if is_in_touch && let Some(guard) = state.turn.clone().try_lock_owned() {
                let turn = Turn { client: self, inode, state: state.clone(), _guard: guard };
                state.belief.lock().recent_serials = 0;
                match turn.free(0..0).await {
                    // The silence has cost this client its hold on a file that had no name.
                    Err(Error::Gone(_)) => turn.lose(),
                    Ok(()) => {}
                    Err(_) if state.is_lost() => {}
                    Err(error @ Error::Log(LogError::Unreachable { .. } | LogError::ReadOnly { .. })) => {
                        return Err(error);
                    }
                    // The caller would take any other error for an answer about the inode that it is changing.
                    Err(_) => return Err(LogError::Stalled(inode).into()),
                }
            }
            self.sleep(RECHECK_AFTER).await;
            waited += RECHECK_AFTER;
        }
    }

    /// Must follow whatever may have put an owner's locks in doubt, or given it its first.
    pub(super) fn note_change_of_locks(&self, inode: InodeId, state: &LockState) {
        let (until, earliest) =
            (self.sure_until(inode, state), &mut *self.file_locks().all_sure_until.lock());
        *earliest = until.min(*earliest);
    }

    /// Until when an owner's locks cannot have been revoked.
    fn sure_until(&self, inode: InodeId, state: &LockState) -> Instant {
        let Belief { serial, issued, is_lost, stops, .. } = *state.belief.lock();
        if !state.is_relied_on() {
            FOR_EVER
        } else if is_lost || stops > 0 || self.with_held_locks(|held| held.has_dropped(serial)) {
            Instant(0)
        } else {
            self.present_until(inode.set(), issued)
        }
    }
}

impl FileLocks {
    /// The change counts as under way for as long as the result lives.
    fn note_permit(&self, changed: InodeId, permit: Permit) -> Arc<Permit> {
        let (permit, permits) = (Arc::new(permit), &mut *self.permits.lock());
        permits.retain(|(_, other)| other.strong_count() > 0);
        permits.push((changed, Arc::downgrade(&permit)));
        permit
    }
}

impl LockState {
    /// A program that has asked for its last unlock has let go, and may not be waiting for the answer.
    fn is_relied_on(&self) -> bool {
        self.holds_any() && !self.belief.lock().is_ending
    }
}
