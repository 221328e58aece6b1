//! The advisory locks of `flock` and `fcntl`. They and their waiters are items of the inode, and as durable as data.

mod orphans;
mod table;
mod waits;

use std::collections::BTreeSet;
use std::ops::Range;

use serde::Deserialize;
use sixfold_log::{Growth, Properties, Reads};
use sixfold_protocol::access::Role;
use sixfold_protocol::item::Key;
use sixfold_protocol::metadata::AdvisoryLockId;
use sixfold_protocol::unless_planted;
use sixfold_protocol::validate::{Checked, Sender, count, range};

pub use self::orphans::*;
pub use self::table::DecodedLocks;
use self::table::{RECORDS_MAX, record};
pub(super) use self::table::{Table, check_tokens};
pub use self::waits::*;
use super::view::refuse;
use super::{Edit, Op, Operation, Step, View};
use crate::inode::{FileLock, InodeState, Standing};
use crate::{Conflict, validate};

impl Op {
    /// Whether a read-only client may ask for this write. It must leave only shared locks that a writer can oust, and none
    /// on the bytes that stand for page leases and claims.
    pub(super) fn is_open_to_readers(&self) -> bool {
        let is_programs =
            |bytes: &Range<u64>, is_flock| bytes.end <= 1 << 63 || is_flock && *bytes == (0..u64::MAX);
        let is_shared = |lock: &FileLock| !lock.exclusive && is_programs(&lock.bytes, lock.owner.flock);
        match self {
            Self::TakeFileLock(TakeFileLock { lock, queueing, .. }) => {
                let serial = if let Queueing::Join(serial) = *queueing { serial } else { lock.serial };
                is_shared(lock)
                    && lock.id().is_readers()
                    && AdvisoryLockId { serial, ..lock.id() }.is_readers()
            }
            Self::FreeFileLock(FreeFileLock { token, bytes, serial }) => {
                is_programs(bytes, true) && AdvisoryLockId { serial: *serial, ..*token }.is_readers()
            }
            Self::ContestFileLock(ContestFileLock(lock)) => is_shared(lock),
            Self::WithdrawFileLock(_)
            | Self::RevokeFileLocks(_)
            | Self::FindToken(_)
            | Self::RecallPageLease(_) => true,
            _ => false,
        }
    }
}

/// Gives the lowest of the held locks that are in the way of this one, if any.
///
/// If only lapsed locks are, it fails with [`Conflict::FileLock`]. To call those bytes free takes a
/// [`ContestFileLock`], or their owner could come back and still have them.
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
        let table = Table::of(inode)?;
        match (table.lowest_conflict(&self.0), table.lapsed_conflicts(&self.0).next()) {
            (None, Some(lapsed)) => refuse(Conflict::FileLock(Box::new(lapsed.clone()))),
            (held, _) => Ok(held.cloned()),
        }
    }

    fn reads(&self, state: &InodeState) -> Reads {
        all_records(state)
    }
}

fn all_records(state: &InodeState) -> Reads {
    Reads { items: (state.file_locks > 0).then(|| Key::family(Key::ADVISORY_LOCKS)), ..Reads::default() }
}

/// Gives [`InodeState::exclusive_grants`], for a shared lock that cannot be recorded.
///
/// It fails with [`Conflict::FileLock`] if a lock that is held is in the way of the `wanted` one. It fails with
/// [`Conflict::Busy`] if one has lapsed, or if a waiter could be handed an exclusive lock.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct CountExclusiveGrants {
    pub wanted: Option<FileLock>,
}

impl Operation for CountExclusiveGrants {
    type Output = u64;
    const PROPERTIES: Properties = Properties::READ;

    fn validate(&self, _: Sender) -> Checked {
        self.wanted.iter().try_for_each(validate::file_lock)
    }

    fn apply(&self, inode: &mut View) -> Step<u64> {
        inode.attrs()?;
        if let Some(wanted) = &self.wanted {
            let table = Table::of(inode)?;
            if let Some(held) = table.lowest_conflict(wanted) {
                return refuse(Conflict::FileLock(Box::new(held.clone())));
            } else if table.lapsed_conflicts(wanted).next().is_some()
                || table.waiters().any(|it| it.exclusive)
            {
                return refuse(Conflict::Busy);
            }
        }
        Ok(inode.state().exclusive_grants)
    }

    fn reads(&self, state: &InodeState) -> Reads {
        all_records(state)
    }
}

/// Like [`TestFileLock`], but takes away other clients' lapsed locks if nothing else is in the way.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct ContestFileLock(pub FileLock);

impl Operation for ContestFileLock {
    type Output = Option<FileLock>;
    const PROPERTIES: Properties = Properties::IDEMPOTENT_WRITE;

    fn validate(&self, sender: Sender) -> Checked {
        validate::own_lock(sender, &self.0.id()).and_then(|()| validate::file_lock(&self.0))
    }

    fn apply(&self, inode: &mut View) -> Step<Option<FileLock>> {
        inode.attrs()?;
        let mut table = Table::load(inode)?;
        if let Some(other) = table.lowest_conflict(&self.0).or(table.own_lapsed_conflict(&self.0)) {
            return Ok(Some(other.clone()));
        }
        table.evict_lapsed(&self.0);
        table.store(inode).map(|()| None)
    }
}

/// Takes a file lock. If it cannot, it joins the queue or fails with [`Conflict::FileLock`].
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct TakeFileLock {
    pub lock: FileLock,
    /// The [token](crate::inode::LockRecord::token) of the owner's locks, or the serial of `lock` if that is its first.
    pub token: u64,
    pub queueing: Queueing,
    /// If only [readers' locks](AdvisoryLockId::is_readers) are in the way, their owners lose them.
    pub ousts_readers: bool,
}

/// What a request for a lock has to do with the file's queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum Queueing {
    /// Nothing. POSIX lets only a lock that is held refuse a request that does not wait.
    Ignore,
    /// It waits under this serial, if a holder or a waiter is in its way.
    Join(u64),
    /// It has waited under this serial. If no holder is in its way, it takes the lock and gives up that record.
    Leave(u64),
}

impl Operation for TakeFileLock {
    type Output = Standing;
    const PROPERTIES: Properties = Properties::WRITE;

    /// An owner's unlocks wait behind its request for a further lock.
    fn properties(&self) -> Properties {
        Properties { tries_any_home: self.token != self.lock.serial, ..Self::PROPERTIES }
    }

    fn validate(&self, sender: Sender) -> Checked {
        let Self { lock, token: _, queueing: _, ousts_readers: _ } = self;
        validate::own_lock(sender, &lock.id()).and_then(|()| validate::file_lock(lock))
    }

    fn apply(&self, inode: &mut View) -> Step<Standing> {
        let Self { lock, token, queueing, ousts_readers } = self;
        inode.attrs()?;
        let has_waited = matches!(queueing, Queueing::Leave(_));
        if !has_waited {
            inode.check_room(Growth::Slight)?;
        }
        let mut table = Table::load(inode)?;
        if *ousts_readers {
            table.oust_readers(lock);
        }
        if !has_waited && let Some(own) = table.own_lapsed_conflict(lock) {
            let lowest = table.lowest_conflict(lock).filter(|_| *queueing == Queueing::Ignore);
            return refuse(Conflict::FileLock(Box::new(lowest.unwrap_or(own).clone())));
        }
        if let Queueing::Join(serial) = *queueing
            && let Some(standing) = table.obstacle(lock, u64::MAX)
        {
            table.enqueue(FileLock { serial, ..lock.clone() });
            return table.store(inode).map(|()| standing);
        }
        if let Some(other) = table.lowest_conflict(lock) {
            return refuse(Conflict::FileLock(Box::new(other.clone())));
        }
        // A client that has since lost its lock may have begun to change one of the file's names. That change must commit or
        // abort before the next holder is told of its lock, or it could land under that lock.
        inode.wait_for_own_names()?;
        if let Queueing::Leave(serial) = *queueing {
            table.remove(AdvisoryLockId { serial, ..lock.id() });
        }
        table.lock(*token, lock.clone());
        table.store(inode).map(|()| Standing::Granted)
    }
}

/// Tells a waiter where it stands. The answer is held back while the waiter's record stays as it is.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct AwaitFileLock(pub AdvisoryLockId);

impl Operation for AwaitFileLock {
    type Output = Standing;
    const PROPERTIES: Properties = Properties { may_park: true, ..Properties::READ };

    fn validate(&self, sender: Sender) -> Checked {
        validate::own_lock(sender, &self.0)
    }

    fn apply(&self, inode: &mut View) -> Step<Standing> {
        let Some(record) = record(inode, self.0)? else { return Ok(Standing::Absent) };
        let Some(place) = record.place else { return Ok(granted(inode)) };
        inode.park_until_changed(self.0.key())?;
        Ok(Table::of(inode)?.obstacle(&record.locks[0], place).unwrap_or(Standing::Reserved))
    }
}

/// An unlock or a revocation hands a lock on without waiting for intents, which may never be resolved. So the waiter
/// checks for them when it hears of its lock.
fn granted(inode: &View) -> Standing {
    if inode.state().edits().any(Edit::changes_own_name) { Standing::Reserved } else { Standing::Granted }
}

/// Takes a waiter out of the queue, unless it has been granted its lock or no holder is in its way.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct WithdrawFileLock(pub AdvisoryLockId);

impl Operation for WithdrawFileLock {
    type Output = Standing;
    const PROPERTIES: Properties = Properties { needs_no_credit: true, ..Properties::IDEMPOTENT_WRITE };

    fn validate(&self, sender: Sender) -> Checked {
        validate::own_lock(sender, &self.0)
    }

    fn apply(&self, inode: &mut View) -> Step<Standing> {
        let Some(record) = record(inode, self.0)? else { return Ok(Standing::Absent) };
        if record.place.is_none() {
            return Ok(unless_planted!(
                granted(inode),
                "queue-withdraw-and-leave-the-lock",
                Standing::Absent
            ));
        }
        let mut table = Table::load(inode)?;
        // Linux would have granted this lock, so a timeout must not make the call fail.
        if table.lowest_conflict(&record.locks[0]).is_none() {
            return Ok(Standing::Reserved);
        }
        table.remove(self.0);
        table.store(inode).map(|()| Standing::Absent)
    }
}

/// Frees an owner's locks on some bytes.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct FreeFileLock {
    /// The client, and the [token](crate::inode::LockRecord::token) of the owner's locks.
    pub token: AdvisoryLockId,
    pub bytes: Range<u64>,
    /// The new [`FileLock::serial`] of the locks that the owner keeps.
    pub serial: u64,
}

impl Operation for FreeFileLock {
    type Output = ();
    const PROPERTIES: Properties =
        Properties { needs_no_credit: true, tries_any_home: true, waits_for_room: true, ..Properties::WRITE };

    fn validate(&self, sender: Sender) -> Checked {
        let Self { token, bytes, serial: _ } = self;
        validate::own_lock(sender, token).and_then(|()| range("an unlock", bytes, u64::MAX))
    }

    fn apply(&self, inode: &mut View) -> Step<()> {
        let mut table = Table::load(inode)?;
        table.unlock(self.token, &self.bytes, self.serial);
        table.store(inode)
    }
}

/// Lets the locks [lapse](crate::inode::LockRecord::lapsed_at) whose client has fallen silent or has given them
/// up. Its waiters lose their places.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct LapseFileLocks(pub BTreeSet<AdvisoryLockId>);

impl Operation for LapseFileLocks {
    type Output = ();
    const PROPERTIES: Properties = Properties::WRITE;

    fn validate(&self, sender: Sender) -> Checked {
        count("the number of file locks that lapse", self.0.len(), RECORDS_MAX)?;
        sender.needs(Role::Client)
    }

    fn apply(&self, inode: &mut View) -> Step<()> {
        let mut table = Table::load(inode)?;
        for id in &self.0 {
            table.lapse(*id, inode.wall());
        }
        table.store(inode)
    }
}

/// Frees file locks, and places in the queue, without their tokens.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct RevokeFileLocks(pub BTreeSet<AdvisoryLockId>);

impl Operation for RevokeFileLocks {
    type Output = ();
    const PROPERTIES: Properties = Properties::WRITE;

    fn validate(&self, sender: Sender) -> Checked {
        count("the number of file locks to revoke", self.0.len(), RECORDS_MAX)?;
        self.0.iter().try_for_each(|id| sender.needs(Role::Admin).or_else(|_| validate::own_lock(sender, id)))
    }

    fn apply(&self, inode: &mut View) -> Step<()> {
        let mut table = Table::load(inode)?;
        self.0.iter().for_each(|id| table.remove(*id));
        table.store(inode)
    }
}
