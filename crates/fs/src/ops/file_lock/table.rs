//! One file's locks and their queue, as an operation reads them from the inode's items and writes them back.
//!
//! A waiter is granted its lock once no holder and no earlier waiter is in its way. The second condition keeps readers from
//! starving a writer. It does not apply to an owner that holds a lock on the file already, because the earlier waiter may be
//! waiting for that very owner.
//!
//! A lapsed record is in nobody's way. The log entry that grants a conflicting lock removes it, and so its token.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use sixfold_log::Object;
use sixfold_protocol::item::Key;
use sixfold_protocol::metadata::AdvisoryLockId;
use sixfold_protocol::{InodeId, WallTime, unless_planted, wire};

use crate::inode::{FILE_LOCKS_MAX, FileLock, FileLockOwner, InodeState, LockRecord, Standing};
use crate::ops::{PageHolder, Step};
use crate::{Error, validate};

/// One is kept for the page lease.
pub(super) const RECORDS_MAX: usize = FILE_LOCKS_MAX + 1;
/// A change to a file's locks clears away those that lapsed longer ago than this.
const LAPSED_KEPT_FOR: Duration = Duration::from_secs(7 * 24 * 3600);

/// A file's table as its leader last read or wrote it. Every waiter asks for news every few seconds, and to decode all
/// the records for each would keep the leader from its other inodes.
///
/// It lives in the cached state, and so is dropped whenever another leader may have changed the records.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DecodedLocks(OnceLock<Arc<Table>>);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(in crate::ops) struct Table {
    /// Lapsed ones too.
    holders: Vec<LockRecord>,
    /// The locks that are waited for, by their places.
    queue: BTreeMap<u64, FileLock>,
    /// The records that must be written or removed. Only these go into the log entry.
    changed: BTreeSet<Slot>,
    /// How many exclusive locks those changes grant to programs.
    exclusive_grants: u64,
}

/// Where a record is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Slot {
    Live(AdvisoryLockId),
    /// Its key is one byte longer. So it names no lock to a replica, which leaves it alone.
    Lapsed(AdvisoryLockId),
}

impl Slot {
    fn key(self) -> Key {
        match self {
            Self::Live(id) => id.key(),
            Self::Lapsed(id) => id.key().next(),
        }
    }
}

impl Table {
    /// The table, to be read.
    pub(super) fn of(inode: &mut Object<InodeState>) -> Step<Arc<Self>> {
        if let Some(table) = inode.state().decoded_locks.0.get() {
            return Ok(table.clone());
        }
        let mut table = Self::default();
        for record in records(inode, Key::family(Key::ADVISORY_LOCKS))? {
            match record.place {
                Some(place) => table.queue.extend(record.locks.into_iter().map(|lock| (place, lock))),
                None => table.holders.push(record),
            }
        }
        Ok(inode.state().decoded_locks.0.get_or_init(|| table.into()).clone())
    }

    /// A copy of the table, to be changed and [stored](Self::store).
    pub(in crate::ops) fn load(inode: &mut Object<InodeState>) -> Step<Self> {
        Self::of(inode).map(Arc::unwrap_or_clone)
    }

    /// Grants what can now be granted, and writes the changes. So a lock is handed on by the log entry that frees it.
    pub(in crate::ops) fn store(mut self, inode: &mut Object<InodeState>) -> Step<()> {
        // An unlock or a conversion can add a range too.
        let of_readers = self.held().chain(self.queue.values()).filter(|lock| lock.id().is_readers()).count();
        // A page lease takes none of the ranges that programs may have.
        let held = self.held().filter(|lock| !lock.is_page_lease()).count();
        if held + self.queue.len() > FILE_LOCKS_MAX || of_readers > FILE_LOCKS_MAX / 2 {
            return Err(Error::TooManyFileLocks.into());
        }
        unless_planted!(self.serve_queue(), "queue-hand-nothing-on");
        if self.changed.is_empty() {
            return Ok(());
        }
        self.prune_lapsed(inode.wall());
        for (key, value) in self.take_changes() {
            inode.store_item(key, value);
        }
        let grants = std::mem::take(&mut self.exclusive_grants);
        let state = inode.state_mut();
        state.exclusive_grants = state.exclusive_grants.wrapping_add(grants);
        state.file_locks = (self.holders.len() + self.queue.len()) as u32;
        let lapsed = self.holders.iter().filter(|record| record.has_lapsed()).count() as u32;
        state.lapsed_locks = (lapsed > 0).then_some(lapsed);
        state.page_holder = PageHolder::among(&self.holders, state.page_holder);
        state.decoded_locks = DecodedLocks(Arc::new(self).into());
        Ok(())
    }

    /// Lapsed locks must not fill the table, nor stay for ever.
    fn prune_lapsed(&mut self, now: WallTime) {
        let ranges = self.holders.iter().map(|record| record.locks.len()).sum::<usize>();
        let is_full = ranges + self.queue.len() > FILE_LOCKS_MAX;
        let is_old = |at: WallTime| now.0.saturating_sub(at.0) > LAPSED_KEPT_FOR.as_nanos() as i128;
        self.remove_holders(|record| record.lapsed_at.is_some_and(|at| is_full || is_old(at)));
    }

    /// The records that have changed, each encoded unless it has been removed.
    fn take_changes(&mut self) -> BTreeMap<Key, Option<Bytes>> {
        let changed = std::mem::take(&mut self.changed);
        let holders = self.holders.iter().filter(|record| changed.contains(&record.slot())).cloned();
        let waiters = self.queue.iter().filter(|(_, lock)| changed.contains(&Slot::Live(lock.id())));
        let records =
            holders.chain(waiters.map(|(place, lock)| LockRecord::first(lock.clone(), Some(*place))));
        let mut changes = BTreeMap::from_iter(changed.iter().map(|slot| (slot.key(), None)));
        changes.extend(records.map(|record| (record.slot().key(), Some(wire::encode(&record).into()))));
        changes
    }

    fn serve_queue(&mut self) {
        for place in Vec::from_iter(self.queue.keys().copied()) {
            if self.obstacle(&self.queue[&place], place).is_none()
                && let Some(lock) = self.queue.remove(&place)
            {
                self.begin_grant(&lock);
                self.add_holder(LockRecord::first(lock, None));
            }
        }
    }

    fn begin_grant(&mut self, lock: &FileLock) {
        self.evict_lapsed(lock);
        self.exclusive_grants += u64::from(lock.exclusive && !lock.is_page_lease());
    }

    pub(super) fn waiters(&self) -> impl Iterator<Item = &FileLock> {
        self.queue.values()
    }

    /// The holders, lapsed or not, without that of the page lease.
    pub(super) fn programs(&self) -> impl Iterator<Item = &LockRecord> {
        self.holders.iter().filter(|record| !record.locks[0].is_page_lease())
    }

    /// The holders that keep an owner waiting, each with only the first lock that does.
    pub(super) fn awaited_by(&self, owner: FileLockOwner) -> impl Iterator<Item = LockRecord> {
        let wanted = Vec::from_iter(self.waiters().filter(|lock| lock.owner == owner));
        self.programs().filter(|record| !record.has_lapsed()).filter_map(move |record| {
            let held = record.locks.iter().find(|held| wanted.iter().any(|lock| conflict(held, lock)))?;
            Some(LockRecord { locks: vec![held.clone()], ..*record })
        })
    }

    pub(super) fn note_wait(&mut self, token: AdvisoryLockId, at: InodeId) {
        for record in self.remove_holders(|record| record.has_token(token) && record.waits_at != Some(at)) {
            self.add_holder(LockRecord { waits_at: Some(at), ..record });
        }
    }

    /// What keeps a request at this place in the queue from being granted, if anything does.
    pub(super) fn obstacle(&self, wanted: &FileLock, place: u64) -> Option<Standing> {
        let mut in_the_way = self.held().filter(|held| conflict(held, wanted)).peekable();
        if in_the_way.peek().is_some() {
            let are_readers = in_the_way.all(|held| held.id().is_readers());
            return Some(if are_readers { Standing::BlockedByReaders } else { Standing::Blocked });
        }
        let is_holder = self.held().any(|held| held.owner == wanted.owner);
        let is_holder = unless_planted!(is_holder, "queue-let-readers-pass-a-writer", true);
        let is_holder = unless_planted!(is_holder, "queue-keep-a-holder-behind-its-waiter", false);
        let mut earlier = self.queue.range(..place).map(|(_, lock)| lock).filter(|_| !is_holder);
        earlier.find(|waiter| conflict(waiter, wanted)).map(|waiter| Standing::Behind(waiter.id()))
    }

    pub(super) fn lowest_conflict(&self, wanted: &FileLock) -> Option<&FileLock> {
        self.held().filter(|held| conflict(held, wanted)).min_by_key(|held| {
            unless_planted!(held.bytes.start, "give-the-highest-conflict", !held.bytes.start)
        })
    }

    pub(super) fn lapsed_conflicts(&self, wanted: &FileLock) -> impl Iterator<Item = &FileLock> {
        let lapsed = self.holders.iter().filter(|record| record.has_lapsed());
        lapsed.flat_map(|record| &record.locks).filter(|lapsed| conflict(lapsed, wanted))
    }

    /// A client that asks is not silent, and must not take a lock from one of its own programs.
    pub(super) fn own_lapsed_conflict(&self, wanted: &FileLock) -> Option<&FileLock> {
        self.lapsed_conflicts(wanted).find(|lapsed| lapsed.owner.client == wanted.owner.client)
    }

    /// Removes each lapsed record that has a lock in the way of this one.
    pub(super) fn evict_lapsed(&mut self, wanted: &FileLock) {
        self.remove_holders(|it| it.has_lapsed() && it.locks.iter().any(|lapsed| conflict(lapsed, wanted)));
    }

    /// The same for each read-only client's record.
    pub(super) fn oust_readers(&mut self, wanted: &FileLock) {
        self.remove_holders(|it| it.id().is_readers() && it.locks.iter().any(|held| conflict(held, wanted)));
    }

    /// Lets a holder's locks lapse, or removes a waiter.
    pub(super) fn lapse(&mut self, id: AdvisoryLockId, now: WallTime) {
        self.remove_waiter(id);
        for record in self.remove_holders(|record| record.id() == id && !record.has_lapsed()) {
            self.add_holder(LockRecord { lapsed_at: Some(now), ..record });
        }
    }

    pub(super) fn enqueue(&mut self, lock: FileLock) {
        let place = unless_planted!(
            self.queue.last_key_value().map_or(0, |(last, _)| last.saturating_add(1)),
            "queue-serve-the-newest-first",
            self.queue.first_key_value().map_or(1 << 40, |(first, _)| first - 1)
        );
        self.changed.insert(Slot::Live(lock.id()));
        self.queue.insert(place, lock);
    }

    /// Adds a lock to those with this token, in place of whatever they have on its bytes.
    pub(in crate::ops) fn lock(&mut self, token: u64, mut lock: FileLock) {
        self.begin_grant(&lock);
        let mut locks =
            self.take_out(AdvisoryLockId { serial: token, ..lock.id() }, &lock.bytes, lock.serial);
        locks.retain(|held| {
            let touches = held.bytes.end == lock.bytes.start || lock.bytes.end == held.bytes.start;
            let merges = touches && held.exclusive == lock.exclusive;
            if merges {
                lock.bytes = lock.bytes.start.min(held.bytes.start)..lock.bytes.end.max(held.bytes.end);
            }
            !merges
        });
        locks.push(lock);
        self.add_holder(LockRecord { token, place: None, locks, lapsed_at: None, waits_at: None });
    }

    pub(super) fn unlock(&mut self, token: AdvisoryLockId, bytes: &Range<u64>, serial: u64) {
        let locks = self.take_out(token, bytes, serial);
        if !locks.is_empty() {
            self.add_holder(LockRecord {
                token: token.serial,
                place: None,
                locks,
                lapsed_at: None,
                waits_at: None,
            });
        }
    }

    /// Removes a holder or a waiter, if it is there.
    pub(in crate::ops) fn remove(&mut self, id: AdvisoryLockId) {
        self.remove_holders(|record| record.id() == id);
        self.remove_waiter(id);
    }

    fn remove_waiter(&mut self, id: AdvisoryLockId) {
        self.changed.extend(self.queue.extract_if(.., |_, lock| lock.id() == id).map(|_| Slot::Live(id)));
    }

    fn remove_holders(&mut self, chosen: impl Fn(&LockRecord) -> bool) -> Vec<LockRecord> {
        let removed = Vec::from_iter(self.holders.extract_if(.., |record| chosen(record)));
        self.changed.extend(removed.iter().map(LockRecord::slot));
        removed
    }

    /// Removes the holder with this token. Returns what is left of its locks without `bytes`, under a new `serial`.
    fn take_out(&mut self, token: AdvisoryLockId, bytes: &Range<u64>, serial: u64) -> Vec<FileLock> {
        let mut kept = Vec::new();
        for held in self.remove_holders(|it| it.has_token(token)).into_iter().flat_map(|it| it.locks) {
            let Range { start, end } = held.bytes;
            let pieces = [start..end.min(bytes.start), start.max(bytes.end)..end];
            let pieces = pieces.into_iter().filter(|piece| !piece.is_empty());
            kept.extend(pieces.map(|bytes| FileLock { bytes, serial, ..held.clone() }));
        }
        kept
    }

    fn add_holder(&mut self, record: LockRecord) {
        self.changed.insert(record.slot());
        self.holders.push(record);
    }

    fn held(&self) -> impl Iterator<Item = &FileLock> {
        self.holders.iter().filter(|record| !record.has_lapsed()).flat_map(|record| &record.locks)
    }
}

impl LockRecord {
    fn first(lock: FileLock, place: Option<u64>) -> Self {
        Self { token: lock.serial, place, locks: vec![lock], lapsed_at: None, waits_at: None }
    }

    fn id(&self) -> AdvisoryLockId {
        self.locks[0].id()
    }

    fn slot(&self) -> Slot {
        if self.has_lapsed() { Slot::Lapsed(self.id()) } else { Slot::Live(self.id()) }
    }

    fn has_lapsed(&self) -> bool {
        self.lapsed_at.is_some()
    }

    fn has_token(&self, token: AdvisoryLockId) -> bool {
        token == AdvisoryLockId { serial: self.token, ..self.id() }
    }
}

fn conflict(a: &FileLock, b: &FileLock) -> bool {
    a.owner != b.owner
        && a.owner.flock == b.owner.flock
        && (a.exclusive || b.exclusive)
        && a.bytes.start < b.bytes.end
        && b.bytes.start < a.bytes.end
}

/// Fails unless each of one client's fencing tokens still has a lock.
pub(in crate::ops) fn check_tokens(inode: &mut Object<InodeState>, tokens: &[AdvisoryLockId]) -> Step<()> {
    if tokens.is_empty() {
        return Ok(());
    }
    let table = Table::of(inode)?;
    let stand = tokens.iter().all(|token| table.holders.iter().any(|record| record.has_token(*token)));
    if stand { Ok(()) } else { Err(Error::FileLockLost(inode.id()).into()) }
}

pub(super) fn record(inode: &mut Object<InodeState>, id: AdvisoryLockId) -> Step<Option<LockRecord>> {
    Ok(records(inode, id.key()..id.key().next())?.pop())
}

/// The records among `keys`. A miss fetches all the file's records, because the next lock or unlock needs them.
fn records(inode: &mut Object<InodeState>, keys: Range<Key>) -> Step<Vec<LockRecord>> {
    if inode.state().file_locks == 0 {
        inode.note_empty(Key::family(Key::ADVISORY_LOCKS));
        return Ok(Vec::new());
    }
    inode.item_among(&keys.start, || Key::family(Key::ADVISORY_LOCKS))?;
    let items = inode.items(keys, RECORDS_MAX)?;
    let decode = |(key, value): (Key, Bytes)| {
        let record: LockRecord = inode.decode(&key, &value)?;
        let is_sound = |lock: &FileLock| lock.id() == record.id() && validate::file_lock(lock).is_ok();
        if record.locks.is_empty() || record.slot().key() != key || !record.locks.iter().all(is_sound) {
            return Err(inode.damaged(&key).into());
        }
        Ok(record)
    };
    items.into_iter().map(decode).collect()
}
