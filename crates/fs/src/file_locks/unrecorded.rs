//! Shared locks that are taken while only four servers are in reach, and so cannot be committed.
//!
//! Such a lock is **unrecorded.** Its client holds a reference with [`Flags::SHARES`], and a client that wants an exclusive lock
//! first takes one with [`Flags::EXCLUDES`]. Each asks for the other's flag after taking its own, so they never both go ahead.
//! The lock is recorded as soon as there are five servers, and is then like any other.
//!
//! Servers pass over a silent client's flags. So a writer's request may start only while pongs vouch for its flag, and a reader's
//! lock stands for as long as the file's count of [exclusive grants](crate::InodeState::exclusive_grants) has not moved.

use std::sync::Arc;

use sixfold_log::{HeldLocks, Permit};
use sixfold_protocol::reference::Flags;
use sixfold_protocol::{InodeId, Instant, READ_QUORUM, SET_SIZE};

use super::{FileLocks, LockState, Turn};
use crate::inode::FileLock;
use crate::ops::{CountExclusiveGrants, Op, Queueing, Request, RevokeFileLocks, TakeFileLock};
use crate::retries::Retries;
use crate::{Client, Conflict, Error, Reference, Result};

pub(super) struct Unrecorded {
    exclusive_grants: u64,
    _flag: Reference,
    _counted: Arc<()>,
}

impl FileLocks {
    pub(super) fn has_unrecorded(&self) -> bool {
        Arc::strong_count(&self.unrecorded) > 1
    }
}

impl LockState {
    pub(super) fn is_unrecorded(&self) -> bool {
        self.belief.lock().unrecorded.is_some()
    }

    pub(super) fn end_unrecorded(&self) {
        let _dropped_outside_the_mutex = self.belief.lock().unrecorded.take();
    }

    fn exclusive_grants(&self) -> Option<u64> {
        self.belief.lock().unrecorded.as_ref().map(|it| it.exclusive_grants)
    }
}

impl Client {
    /// Takes a shared lock without a record, if just four servers are in reach. Returns false if the lock needs a fifth after
    /// all, and fails with [`Conflict::FileLock`] if another is in its way.
    pub async fn try_unrecorded_lock(&self, inode: InodeId, lock: &FileLock) -> Result<bool> {
        let has_four =
            !self.is_writable(inode.set()) && SET_SIZE - self.down(inode.set()).len() == READ_QUORUM;
        if lock.exclusive || !has_four {
            return Ok(false);
        }
        let turn = self.take_turn(inode, lock.owner).await;
        if turn.state.has_record() {
            return Ok(false);
        }
        let issued = self.now();
        let Some(flag) = self.claim(inode, Flags::SHARES).await? else { return Ok(false) };
        let exclusive_grants =
            match self.apply(inode, CountExclusiveGrants { wanted: Some(lock.clone()) }).await {
                Err(Error::Conflict(Conflict::Busy)) => return Ok(false),
                count => count?,
            };
        // The servers tell a client only of other clients' flags. A writer here keeps its own until it has had this turn.
        if self.reference_flags(inode).contains(Flags::EXCLUDES) || turn.state.is_lost() {
            return Ok(false);
        }
        if turn.state.exclusive_grants().is_some_and(|earlier| earlier != exclusive_grants) {
            turn.lose();
            return Err(Error::FileLockLost(inode));
        }
        let belief = &mut *turn.state.belief.lock();
        if belief.unrecorded.is_none() {
            let _counted = self.file_locks().unrecorded.clone();
            (belief.unrecorded, belief.issued) =
                (Some(Unrecorded { exclusive_grants, _flag: flag, _counted }), issued);
        }
        belief.gain(lock);
        Ok(true)
    }

    /// While the result lives, an exclusive lock that would pass an unrecorded one fails with [`Conflict::Busy`]. Gives nothing if
    /// another client has one now, and cannot record it.
    pub async fn exclude_unrecorded_locks(&self, inode: InodeId) -> Result<Option<Reference>> {
        // The flag would keep readers out for as long as this waits.
        self.await_fifth_server(inode).await?;
        let Some(flag) = self.claim(inode, Flags::EXCLUDES).await? else { return Ok(None) };
        if self.reference_flags(inode).contains(Flags::SHARES) {
            self.record_file_locks(inode).await?;
        }
        Ok(Some(flag))
    }

    /// Whether a request takes a lock for which unrecorded ones have been [excluded](Self::exclude_unrecorded_locks).
    pub(crate) fn rests_on_claim(&self, inode: InodeId, request: &Request) -> bool {
        matches!(&request.op, Op::TakeFileLock(take) if take.lock.exclusive)
            && self.reference_flags(inode).contains(Flags::EXCLUDES)
    }

    /// Until when they stay excluded. Fails with [`Conflict::Busy`] if a reader has come while this client was silent.
    pub(super) async fn confirm_claim(&self, inode: InodeId) -> Result<Instant> {
        let in_time = || {
            Some(self.claimed_until(inode, Flags::EXCLUDES))
                .filter(|until| Permit::is_in_time(self.now(), *until))
        };
        let mut retries = Retries::default();
        loop {
            if let Some(until) = in_time() {
                return Ok(until);
            }
            retries.next(self, inode).await?;
            self.await_fifth_server(inode).await?;
            let asked_at = self.now();
            self.try_claim(inode, Flags::EXCLUDES, || ()).await?.ok_or(Error::Conflict(Conflict::Busy))?;
            self.note_claimed(inode, Flags::EXCLUDES, asked_at);
        }
    }

    /// An unrecorded lock of this client's that is in the way of an exclusive one.
    pub fn unrecorded_conflict(
        &self,
        inode: InodeId,
        FileLock { owner, bytes, .. }: &FileLock,
    ) -> Option<FileLock> {
        let is_in_the_way = |it: &LockState| {
            it.is_unrecorded()
                && it.owner != *owner
                && it.owner.flock == owner.flock
                && it.belief.lock().bytes.overlaps(bytes)
        };
        self.own_file_lock(inode, self.lock_state(inode, is_in_the_way)?.owner, bytes)
    }

    /// Whether another client has one on any byte of a file.
    pub async fn have_others_unrecorded_locks(&self, inode: InodeId) -> Result<bool> {
        Ok(self.try_claim(inode, Flags::EXCLUDES, || ()).await?.is_none())
    }

    /// Whether this client has any unrecorded lock on a file.
    pub fn has_unrecorded_locks(&self, inode: InodeId) -> bool {
        self.file_locks().has_unrecorded() && self.lock_state(inode, LockState::is_unrecorded).is_some()
    }

    /// Records them, and those that are being taken. It fails as any change does, and has then changed nothing.
    pub async fn record_file_locks(&self, inode: InodeId) -> Result<()> {
        // No turn is held meanwhile, so the owners can unlock.
        self.await_fifth_server(inode).await?;
        let states = self.file_locks().states.lock().get(&inode).cloned();
        for state in states.unwrap_or_default().into_iter().filter(|state| !state.has_record()) {
            self.take_turn(inode, state.owner).await.record().await?;
        }
        Ok(())
    }

    async fn await_fifth_server(&self, inode: InodeId) -> Result<()> {
        if self.is_writable(inode.set()) {
            return Ok(());
        }
        let no_change = self.apply(inode, RevokeFileLocks([].into()));
        crate::HardWait::interruptible(no_change).await.map_err(Error::nothing_changed)
    }

    /// Fails if an exclusive lock has been granted while a state was unrecorded.
    pub(super) async fn find_unrecorded(&self, inode: InodeId, state: &LockState) -> Result<()> {
        let count = match self.apply(inode, CountExclusiveGrants { wanted: None }).await {
            Err(Error::Gone(_)) => u64::MAX,
            count => count?,
        };
        // The state may have been recorded meanwhile, and the count have moved only since.
        if state.exclusive_grants().is_some_and(|earlier| earlier != count) {
            self.lose_file_locks(inode, state);
        }
        if state.is_lost() { Err(Error::FileLockLost(inode)) } else { Ok(()) }
    }
}

impl Turn<'_> {
    /// Commits the owner's locks, if they are unrecorded. After a failure they still are, and any part of a record lapses.
    pub(super) async fn record(&self) -> Result<()> {
        let Self { client, state, .. } = self;
        if !state.is_unrecorded() {
            return Ok(());
        }
        let (issued, serial) = (client.now(), client.with_held_locks(HeldLocks::issue));
        if let Err(error) = Box::pin(self.commit_unrecorded(serial)).await {
            client.with_held_locks(|held| held.give_up(serial));
            return Err(error.nothing_changed());
        }
        {
            let belief = &mut *state.belief.lock();
            (belief.token, belief.serial, belief.issued) = (serial, serial, issued);
        }
        state.end_unrecorded();
        Ok(())
    }

    async fn commit_unrecorded(&self, serial: u64) -> Result<()> {
        let Self { client, inode, state, .. } = self;
        let ranges = state.belief.lock().bytes.clone();
        for (bytes, exclusive) in ranges {
            let lock =
                FileLock { owner: state.owner, bytes, exclusive, pid: state.belief.lock().pid, serial };
            let take = TakeFileLock { lock, token: serial, queueing: Queueing::Ignore, ousts_readers: false };
            match client.apply(*inode, take).await {
                Err(Error::Conflict(Conflict::FileLock(_)) | Error::Gone(_)) => self.lose(),
                taken => _ = taken?,
            }
        }
        client.find_unrecorded(*inode, state).await
    }

    /// Makes the locks sure again after a silence, in which a writer may have been told that there are none.
    pub(super) async fn renew_unrecorded(&self) -> Result<()> {
        let Self { client, inode, state, .. } = self;
        let issued = client.now();
        if client.is_writable(inode.set()) || client.try_claim(*inode, Flags::SHARES, || ()).await?.is_none()
        {
            return self.record().await;
        }
        client.find_unrecorded(*inode, state).await.map(|()| state.belief.lock().issued = issued)
    }

    /// An unlock has nothing to commit, but the last one reports a loss.
    pub(super) async fn free_without_record(&self, is_last: bool) -> Result<()> {
        if is_last && self.state.is_unrecorded() {
            _ = self.client.find_unrecorded(self.inode, &self.state).await;
            self.state.end_unrecorded();
        }
        if self.state.is_lost() { Err(Error::FileLockLost(self.inode)) } else { Ok(()) }
    }
}
