//! Makes a lost file lock equal to a crash: a [fenced](Client::fenced) client changes nothing, and shows nothing, until
//! the lock has been let go. Nothing says which files a lock guards, nor which processes work for its holder.
//!
//! Only the locked file's leader can check a token, so this rests on time. Locks lapse under a serial, on the word of
//! five servers. Pongs show [until when](sixfold_log::Leader::present_until) two servers cannot give that word. A change
//! gets a [`Permit`] to start before then, and what was read is shown only before then. That costs no message.
//!
//! After a longer silence an order to let the locks lapse may be on its way, so it is not enough to find them in place.
//! They must get a new serial, which voids that order. If they cannot, they are lost.
//!
//! Locks also lapse when this client gives them up. It first [stops](Client::stop_changes) the changes that are under way.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::{Either, join_all, select};
use futures::{StreamExt, stream};
use sixfold_log::{HardWait, Permit};
use sixfold_protocol::timing::{GIVE_UP_AFTER, OUTAGE_GRACE, RECHECK_AFTER, WAIT_MAX};
use sixfold_protocol::{InodeId, Instant, LogError, READ_QUORUM, SET_SIZE, SetId};

use super::{Belief, FileLocks, LockState, Turn};
use crate::inode::{FileLock, FileLockOwner};
use crate::ops::{Output, Request, TestFileLock};
use crate::{Client, Conflict, Error, Result};

pub(super) const FOR_EVER: Instant = Instant(u64::MAX);
/// A read waits this long for a lost lock to be let go. The kernel reports a last `close` only after it has returned.
const CLOSE_REPORTED_WITHIN: Duration = Duration::from_millis(100);
/// The same for an earlier client's lock, whose end takes a search to notice.
const CLOSE_FOUND_WITHIN: Duration = OUTAGE_GRACE;

/// How many locks one task looks for or renews at once. Thousands would keep the client from its pings.
const AT_ONCE: usize = 32;

/// The looks for all the locks that may be lost, numbered as they begin.
#[derive(Default)]
pub(super) struct Looks {
    begun: AtomicU64,
    /// How many searches for the holders of an earlier client's locks have ended.
    searches: AtomicU64,
    /// The last that has found each lock in place, or lost. It is held through a look that others may wait for.
    succeeded: futures::lock::Mutex<u64>,
}

/// While this lives, an owner's locks are in doubt.
pub(super) struct Stop<'a> {
    state: &'a LockState,
    /// The neighbours have known of it since then.
    pub(super) since: Instant,
}

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.state.belief.lock().stops -= 1;
    }
}

impl Client {
    /// Runs a change, provided that it starts while the votes or the claim that it rests on still stand, and if it is
    /// guarded, this client's locks on other files too.
    pub(crate) async fn call_guarded(&self, inode: InodeId, request: Request) -> Result<Output> {
        let (is_guarded, rests_on_claim) = (request.is_guarded, self.rests_on_claim(inode, &request));
        let confirm = async || {
            if rests_on_claim {
                return Box::pin(self.confirm_claim(inode)).await;
            }
            let until = self.confirm_far_votes().await?;
            Ok::<_, Error>(if is_guarded { until.min(self.confirm_locks(inode).await?) } else { until })
        };
        let (permit, mut lapses) = Permit::new(confirm().await?);
        let permit = if is_guarded { self.file_locks().note_permit(inode, permit) } else { Arc::new(permit) };
        let mut answer = pin!(self.call_with(inode, request, Some(Permit::clone(&permit))));
        let refusal = loop {
            if let Either::Left((answer, _)) = select(&mut answer, lapses.next()).await {
                return answer;
            }
            match confirm().await {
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

    /// Whether every file lock of this client's and its neighbours' is known to stand at this moment. It is cheap to ask.
    pub fn are_file_locks_sure(&self) -> bool {
        self.file_locks().inherited.lock().is_none()
            && self.are_neighbours_sure()
            && if self.is_read_only() {
                !self.has_file_locks_in_use()
            } else {
                self.locks_to_look_for().is_empty()
            }
    }

    /// Whether they also cannot lapse within the time that a change may take to start.
    pub fn may_start_changes(&self) -> bool {
        self.file_locks().inherited.lock().is_none()
            && self.neighbours_sure_until(Permit::is_in_time).is_ok()
            && self.sort_locks(Permit::is_in_time).1.is_empty()
    }

    /// The locks that may have been lost by now.
    fn locks_to_look_for(&self) -> Vec<(InodeId, Arc<LockState>)> {
        if !self.is_read_only() && !self.file_locks().has_unrecorded() {
            return self.sort_locks(|now, until| now < until).1;
        }
        let mut all = self.sort_locks(|_, until| until == FOR_EVER).1;
        all.retain(|(inode, state)| self.may_be_lost(*inode, state));
        all
    }

    /// No pong vouches for a read-only client's lock, since a writer can oust it, nor for one that a restart makes a server forget.
    fn may_be_lost(&self, inode: InodeId, state: &LockState) -> bool {
        self.is_read_only() || state.is_unrecorded() || self.now() >= self.sure_until(inode, state)
    }

    /// Must come between a read and its answer. Fails unless all this machine's file locks have stood until now.
    pub async fn confirm_read(&self) -> Result<()> {
        self.confirm_read_under(|_, _| true).await
    }

    /// The same, but on a client that cannot write, a lost lock counts only if it `binds` the reader. That is told the locked
    /// file and the process that took the lock.
    pub async fn confirm_read_under(&self, binds: impl Fn(InodeId, u32) -> bool) -> Result<()> {
        let searches = || self.file_locks().looks.searches.load(Ordering::Acquire);
        // The search that is under way may have passed the holder before it let go.
        let (too_early, mut first_failed_at) = (searches() + 1, None);
        loop {
            let found_within = if searches() > too_early { CLOSE_FOUND_WITHIN } else { WAIT_MAX };
            let inherited = *self.file_locks().inherited.lock();
            let (confirmed, patience) = match inherited {
                Some(locked) => (Err(Error::FileLockLost(locked)), found_within),
                None => {
                    let looked = self.share_look().await;
                    let mut lost = self.lost_states().into_iter();
                    let lost =
                        lost.find(|(inode, it)| !self.is_read_only() || binds(*inode, it.belief.lock().pid));
                    (lost.map_or(looked, |(inode, _)| Err(Error::FileLockLost(inode))), CLOSE_REPORTED_WITHIN)
                }
            };
            if !matches!(confirmed, Err(Error::FileLockLost(_)))
                || self.now() - *first_failed_at.get_or_insert(self.now()) >= patience
            {
                confirmed?;
                return self.await_neighbours(|now, until| now < until).await.map(drop);
            }
            self.sleep(RECHECK_AFTER).await;
        }
    }

    /// One look serves all the reads that had ended when it began. But in an outage each read waits, and fails, by itself.
    async fn share_look(&self) -> Result<()> {
        let Looks { begun, succeeded, .. } = &self.file_locks().looks;
        let (too_early, mut turn) = (begun.load(Ordering::Relaxed), succeeded.lock());
        let is_readable = |set| SET_SIZE - self.down(set).len() >= READ_QUORUM;
        let mut succeeded = loop {
            if let Either::Left((succeeded, _)) = select(&mut turn, pin!(self.sleep(GIVE_UP_AFTER))).await {
                break Some(succeeded);
            }
            let sets = BTreeSet::from_iter(self.file_locks().states.lock().keys().map(|it| it.set()));
            if !sets.into_iter().all(is_readable) || HardWait::is_over() {
                break None;
            }
        };
        drop(turn);
        if succeeded.as_ref().is_some_and(|number| **number > too_early) {
            return Ok(());
        }
        let number = begun.fetch_add(1, Ordering::Relaxed) + 1;
        // A look that would have served has failed, so the next is likely to fail too.
        succeeded.take_if(|_| number > too_early + 1);
        self.look_for_all().await?;
        succeeded.iter_mut().for_each(|succeeded| **succeeded = number);
        Ok(())
    }

    /// Fails unless each lock is in place, or is known to be lost.
    async fn look_for_all(&self) -> Result<()> {
        let look = async |(inode, state): &(InodeId, Arc<LockState>)| {
            // Others may have renewed it by now.
            let found = if self.may_be_lost(*inode, state) {
                self.find_in_place(*inode, state).await
            } else {
                Ok(())
            };
            if state.is_lost() { Ok(()) } else { found }
        };
        for some in self.locks_to_look_for().chunks(AT_ONCE) {
            join_all(some.iter().map(look)).await.into_iter().collect::<Result<()>>()?;
        }
        Ok(())
    }

    /// Must come last before a program is told that it has a lock, since the grant may be old news by then. Fails unless the
    /// owner's locks stand, and cannot lapse within the time that a change may take to start.
    pub async fn confirm_grant(&self, inode: InodeId, owner: FileLockOwner) -> Result<()> {
        let Some(state) = self.lock_state(inode, |state| state.owner == owner) else { return Ok(()) };
        if self.is_read_only() || state.is_unrecorded() {
            self.find_in_place(inode, &state).await?;
        }
        self.confirm(inode, &state).await
    }

    /// A token that has lost its locks never gets them back, and a later loss does a finished read no harm. So a read needs
    /// no new serial, and works while the set can only be read.
    async fn find_in_place(&self, inode: InodeId, state: &Arc<LockState>) -> Result<()> {
        let found = if state.is_lost() {
            Err(Error::FileLockLost(inode))
        } else if state.is_unrecorded() {
            self.find_unrecorded(inode, state).await
        } else {
            // Only the token matters. But a `stat` can be answered from the cache, with no look at the locks.
            let any = FileLock { owner: state.owner, bytes: 0..1, exclusive: false, pid: 0, serial: 0 };
            self.apply_with_tokens(inode, TestFileLock(any), vec![state.token()], false).await.map(drop)
        };
        if let Err(Error::FileLockLost(_)) = found {
            // An unlock may be waiting for its turn behind a renewal.
            drop(state.turn.lock().await);
            if state.is_relied_on() {
                Box::pin(self.has_outlived_file(inode, state)).await;
            }
        }
        match found {
            // The program's own unlock may have overtaken the question.
            _ if !state.is_relied_on() => Ok(()),
            Ok(()) | Err(Error::Conflict(Conflict::FileLock(_))) => Ok(()),
            // No renewal would come upon this loss, since the pongs are in time.
            Err(lost @ Error::FileLockLost(_)) if self.is_read_only() => {
                self.lose_file_locks(inode, state);
                Err(lost)
            }
            Err(Error::Gone(_)) => Err(Error::FileLockLost(inode)),
            Err(error) => Err(error),
        }
    }

    /// Begins to give new serials to the locks that are in doubt, so that they are not left lapsed for others to take. It does
    /// the same for those that few servers still vouch for, or one more restart would put them all in doubt at once.
    pub fn renew_file_locks(&self) {
        self.review_file_locks();
        let mut due = BTreeMap::<SetId, Vec<_>>::new();
        for (&inode, states) in self.file_locks().states.lock().iter() {
            for state in states.iter().filter(|state| self.is_due(inode, state)) {
                due.entry(inode.set()).or_default().push((inode, state.clone()));
            }
        }
        due.retain(|set, _| self.file_locks().renewing.lock().insert(*set));
        for (set, locks) in due {
            let client = self.clone();
            self.spawn(async move {
                let client = &client;
                let renew = |(inode, state): (_, Arc<LockState>)| async move {
                    if client.is_due(inode, &state) {
                        _ = client.try_to_renew(inode, &state).await;
                    }
                };
                // Calls begin at the other end.
                stream::iter(locks.into_iter().rev()).for_each_concurrent(AT_ONCE, renew).await;
                client.file_locks().renewing.lock().remove(&set);
                client.review_file_locks();
            });
        }
    }

    fn is_due(&self, inode: InodeId, state: &LockState) -> bool {
        let (set, issued) = (inode.set(), state.belief.lock().issued);
        state.is_relied_on()
            && !state.is_lost()
            && (state.is_unrecorded()
                || issued < self.well_known_since(set)
                || !Permit::is_in_time(self.now(), self.sure_until(inode, state)))
            && self.is_writable(set)
    }

    /// The locks that are known to be lost, and have not been let go. Any thread may ask.
    pub fn lost_file_locks(&self) -> Vec<(InodeId, FileLockOwner)> {
        self.lost_states().into_iter().map(|(inode, state)| (inode, state.owner)).collect()
    }

    fn lost_states(&self) -> Vec<(InodeId, Arc<LockState>)> {
        let all = self.file_locks().states.lock();
        let states = all.iter().flat_map(|(inode, states)| states.iter().map(move |state| (*inode, state)));
        states
            .filter(|(_, it)| it.is_lost() && it.is_relied_on())
            .map(|(inode, it)| (inode, it.clone()))
            .collect()
    }

    /// Whether an owner's locks on a file are among those.
    pub fn has_lost_file_lock(&self, inode: InodeId, owner: FileLockOwner) -> bool {
        self.lock_state(inode, |state| state.owner == owner && state.is_lost() && state.is_relied_on())
            .is_some()
    }

    /// Names a file on which a program may still count on a lock that it had through an earlier client, or says that there
    /// is none any more. It must follow each search, since a read is refused only on the word of one that began after it.
    pub fn inherit_lost_file_lock(&self, locked: Option<InodeId>) {
        *self.file_locks().inherited.lock() = locked;
        self.file_locks().looks.searches.fetch_add(1, Ordering::Release);
    }

    /// Must come before locks are given up that their program may count on. Returns once no change can start.
    pub(super) async fn stop_changes<'a>(&self, inode: InodeId, state: &'a LockState) -> Stop<'a> {
        state.belief.lock().stops += 1;
        self.note_change_of_locks(inode, state);
        let stop = Stop { state, since: self.now() };
        if state.is_relied_on() {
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

    /// Until when this machine's locks are sure to stand, apart from this client's on the file that is to be `changed`.
    pub async fn confirm_locks(&self, changed: InodeId) -> Result<Instant> {
        loop {
            if let Some(locked) = *self.file_locks().inherited.lock() {
                return Err(Error::FileLockLost(locked));
            }
            let neighbours_sure_until = self.await_neighbours(Permit::is_in_time).await?;
            let (sure_until, mut doubtful) = self.sort_locks(Permit::is_in_time);
            doubtful.retain(|(inode, _)| *inode != changed);
            if doubtful.is_empty() {
                return Ok(sure_until.min(neighbours_sure_until));
            }
            // Other locks may come into doubt meanwhile.
            for some in doubtful.chunks(AT_ONCE) {
                let confirmed = join_all(some.iter().map(|(inode, state)| self.confirm(*inode, state))).await;
                confirmed.into_iter().collect::<Result<()>>()?;
            }
        }
    }

    /// Gives the locks that are in doubt, and the time until which all the others are sure to stand.
    fn sort_locks(
        &self,
        is_in_time: fn(Instant, Instant) -> bool,
    ) -> (Instant, Vec<(InodeId, Arc<LockState>)>) {
        // This stays locked, so that a change of locks on another thread is noted after the result.
        let mut known = self.file_locks().all_sure_until.lock();
        let all_sure_until = *known;
        if all_sure_until == FOR_EVER || is_in_time(self.now(), all_sure_until) {
            return (all_sure_until, Vec::new());
        }
        let (now, mut sure_until, mut doubtful) = (self.now(), FOR_EVER, Vec::new());
        for (&inode, states) in self.file_locks().states.lock().iter() {
            for state in states {
                match self.sure_until(inode, state) {
                    until if is_in_time(now, until) => sure_until = sure_until.min(until),
                    _ => doubtful.push((inode, state.clone())),
                }
            }
        }
        if doubtful.is_empty() {
            *known = sure_until;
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
            } else if !self.is_writable(set) && self.waits_for(set) {
                waited = Duration::ZERO;
            } else if waited >= WAIT_MAX || waited >= OUTAGE_GRACE && self.is_out_of_reach(set) {
                return Err(LogError::Unreachable { set, down: self.down(set) }.into());
            }
            match self.try_to_renew(inode, state).await {
                Ok(()) => {}
                Err(_) if state.is_lost() => {}
                Err(error @ Error::Log(LogError::Unreachable { .. } | LogError::ReadOnly { .. })) => {
                    return Err(error);
                }
                // The caller would take any other error for an answer about the inode that it is changing.
                Err(_) => return Err(LogError::Stalled(inode).into()),
            }
            self.sleep(RECHECK_AFTER).await;
            waited += RECHECK_AFTER;
        }
    }

    /// Does nothing if the pongs are late, or another call has the turn. That call may be waiting for this one's caller.
    async fn try_to_renew(&self, inode: InodeId, state: &Arc<LockState>) -> Result<()> {
        let now = self.now();
        if Permit::is_in_time(now, self.present_until(inode.set(), now))
            && state.is_relied_on()
            && let Some(guard) = state.turn.clone().try_lock_owned()
        {
            Turn { client: self, inode, state: state.clone(), _guard: guard }.renew().await?;
        }
        Ok(())
    }

    /// Must follow whatever may have put an owner's locks in doubt, or given it its first.
    pub(super) fn note_change_of_locks(&self, inode: InodeId, state: &LockState) {
        let (until, earliest) =
            (self.sure_until(inode, state), &mut *self.file_locks().all_sure_until.lock());
        if until < *earliest {
            *earliest = until;
            self.publish(inode, until);
        }
    }

    /// Tells the neighbours of what has made the locks surer: pongs, renewals and unlocks.
    pub(super) fn review_file_locks(&self) {
        let (mut earliest, all) = (self.file_locks().all_sure_until.lock(), self.file_locks().states.lock());
        let each = all.iter().flat_map(|(&inode, states)| states.iter().map(move |state| (inode, state)));
        let weakest = each.map(|(inode, state)| (self.sure_until(inode, state), inode)).min();
        let (until, inode) = weakest.unwrap_or((FOR_EVER, InodeId::ROOT));
        *earliest = until;
        self.publish(inode, until);
    }

    /// Until when an owner's locks cannot have lapsed.
    fn sure_until(&self, inode: InodeId, state: &LockState) -> Instant {
        let Belief { serial, issued, is_lost, stops, .. } = *state.belief.lock();
        if !state.is_relied_on() {
            FOR_EVER
        } else if is_lost
            || stops > 0
            || state.has_record() && self.with_held_locks(|held| held.has_dropped(serial))
        {
            Instant(0)
        } else if state.is_unrecorded() {
            self.heard_until(inode.set(), issued)
        } else {
            self.present_until(inode.set(), issued)
        }
    }
}

impl FileLocks {
    /// The inodes on which this client may have locks, unless there are more than so many.
    pub(crate) fn inodes(&self, count_max: usize) -> Option<Vec<InodeId>> {
        let states = self.states.lock();
        (states.len() <= count_max).then(|| BTreeSet::from_iter(states.keys().copied()).into_iter().collect())
    }

    /// Whether a change that begins now may be one that a program makes under a lock.
    pub(crate) fn may_be_relied_on(&self) -> bool {
        !self.states.lock().is_empty()
            || self.inherited.lock().is_some()
            || self.neighbours.get().is_some_and(|it| it.weakest_lock().is_some())
    }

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
    pub(super) fn is_relied_on(&self) -> bool {
        let belief = self.belief.lock();
        !belief.bytes.is_empty() && !belief.is_ending && !belief.has_outlived_file
    }
}
