//! Keeps a program that has lost a file lock from changing any other file. Nothing says which files a lock guards.
//!
//! Only the locked file's leader can check a token, so this rests on time. Locks are revoked for silence under a serial, on the
//! word of five servers. Pongs show [until when](sixfold_log::Leader::present_until) two servers cannot give that word, and a
//! change gets a [`Permit`] to start before then. That costs no message.
//!
//! After a longer silence an order to revoke may be on its way, so it is not enough to find the locks still in place. They must
//! get a new serial, which voids that order. If they cannot, they are lost.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{Either, join_all, select};
use sixfold_log::Permit;
use sixfold_protocol::timing::{OUTAGE_GRACE, RECHECK_AFTER, WAIT_MAX};
use sixfold_protocol::{InodeId, Instant, LogError};

use super::{Belief, LockState, Turn};
use crate::inode::FileLockOwner;
use crate::ops::{Output, Request};
use crate::{Client, Error, Result};

const FOR_EVER: Instant = Instant(u64::MAX);

/// Whoever makes a change.
pub trait Program: Send + Sync {
    /// Whether it may be counting on an owner's locks on a file. This is asked only about locks that are in doubt.
    fn counts_on(&self, inode: InodeId, owner: FileLockOwner) -> bool;
}

impl Client {
    /// Runs a change, provided that it starts while the locks that `program` has on other files still stand.
    pub(crate) async fn call_guarded(
        &self,
        program: &dyn Program,
        inode: InodeId,
        request: Request,
    ) -> Result<Output> {
        let (permit, mut lapses) = Permit::new(self.confirm_locks(program, inode).await?);
        let mut answer = pin!(self.call_with(inode, request, Some(permit.clone())));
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

    /// Until when a program's locks are sure to stand, apart from those on the file that is to be `changed`.
    async fn confirm_locks(&self, program: &dyn Program, changed: InodeId) -> Result<Instant> {
        let (now, all_sure_until) = (self.now(), *self.file_locks().all_sure_until.lock());
        if Permit::is_in_time(now, all_sure_until) {
            return Ok(all_sure_until);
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
        doubtful.retain(|(inode, state)| {
            *inode != changed && state.is_relied_on() && program.counts_on(*inode, state.owner)
        });
        let confirmed = join_all(doubtful.iter().map(|(inode, state)| self.confirm(*inode, state))).await;
        confirmed.into_iter().try_fold(sure_until, |earliest, until| Ok(earliest.min(until?)))
    }

    /// Waits for pongs, and gives the locks a new serial if the pongs come too late for the old one.
    async fn confirm(&self, inode: InodeId, state: &Arc<LockState>) -> Result<Instant> {
        let (set, mut waited) = (inode.set(), Duration::ZERO);
        loop {
            let (now, until) = (self.now(), self.sure_until(inode, state));
            if state.is_lost() {
                return Err(Error::FileLockLost(inode));
            } else if Permit::is_in_time(now, until) {
                return Ok(until);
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
        let Belief { serial, issued, is_lost, .. } = *state.belief.lock();
        if !state.is_relied_on() {
            FOR_EVER
        } else if is_lost || self.with_held_locks(|held| held.has_dropped(serial)) {
            Instant(0)
        } else {
            self.present_until(inode.set(), issued)
        }
    }
}

impl LockState {
    /// A program that has asked for its last unlock has let go, and may not be waiting for the answer.
    fn is_relied_on(&self) -> bool {
        self.holds_any() && !self.belief.lock().is_ending
    }
}
