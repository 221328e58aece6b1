//! The leader's side of page leases, under which a mount lets its kernel cache a file.
//!
//! A shared lease is a flag on the mount's reference, and needs nothing here. The exclusive lease is a file lock on
//! a byte that no program can name. So it outlasts any leader, lapses when its holder falls silent, and has a token
//! that fences a late write-back. While it stands, no other client reads or changes the contents.
//!
//! A lease may name a **seal**: a byte by which the file's programs tell that its contents are whole. Unless the
//! holder gives the lease back with every store saved, that byte is zeroed before another client uses the file.

use std::ops::Range;

use bytes::Bytes;
use serde::Deserialize;
use sixfold_log::{Data, Growth, Object, Properties, Stop};
use sixfold_protocol::metadata::AdvisoryLockId;
use sixfold_protocol::reference::Flags;
use sixfold_protocol::timing::INTENT_PATIENCE;
use sixfold_protocol::validate::{Checked, Sender, count};
use sixfold_protocol::{IO_BYTES_MAX, Instant, OpId, unless_planted};

use super::file_lock::Table;
use super::lulls::{note_page_read, wait_for_lulls};
use super::view::refuse;
use super::{Op, Operation, Read, Step, View, Write};
use crate::inode::{FileLock, FileLockOwner, InodeState, LockRecord};
use crate::{Conflict, validate};

const LEASED_BYTES: Range<u64> = u64::MAX - 2..u64::MAX - 1;

/// Who has a file's exclusive page lease. The state repeats this from the lock's record, so that a read or a write
/// need fetch no item.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct PageHolder {
    /// The client, and the lease's fencing token.
    pub token: AdvisoryLockId,
    /// Another client is waiting.
    pub is_recalled: bool,
    /// The holder has fallen silent, so whoever needs the file may end the lease.
    pub has_lapsed: bool,
    /// The offset of the seal.
    pub seal: Option<u64>,
    /// It is a [write lease](crate::behind), so the holder may be ahead of the size and the times too.
    pub holds_writes: bool,
}

impl PageHolder {
    /// The holder among a file's `records`, which had the holder `before`. One with a seal outlasts its record, which
    /// may have been revoked or cleared away, until that seal has been broken.
    pub(super) fn among(records: &[LockRecord], before: Option<Self>) -> Option<Self> {
        let Some(record) = records.iter().find(|record| record.locks[0].is_page_lease()) else {
            return before.filter(|it| it.seal.is_some()).map(|it| Self { has_lapsed: true, ..it });
        };
        let (token, has_lapsed) = (record.locks[0].id(), record.lapsed_at.is_some());
        Some(match before {
            Some(before) if before.token == token => Self { has_lapsed, ..before },
            _ => Self { token, is_recalled: false, has_lapsed, seal: None, holds_writes: false },
        })
    }
}

impl FileLock {
    /// Whether this is a mount's exclusive page lease, and no program's lock.
    pub fn is_page_lease(&self) -> bool {
        self.bytes == LEASED_BYTES
    }
}

impl Op {
    /// Whether another client's cached stores must be saved before the operation runs. A new mtime counts, because a
    /// later write-back would move it.
    pub(super) fn meets_pages(&self) -> bool {
        match self {
            Self::Read(_)
            | Self::ReadPages(_)
            | Self::Seek(_)
            | Self::Write(_)
            | Self::AppendToEdge(_)
            | Self::SaveWrites(_)
            | Self::WriteBack(_) => true,
            Self::Allocate(_) | Self::EmptyInTurn(_) | Self::TakePageLease(_) | Self::TakeWriteLease(_) => {
                true
            }
            Self::SetAttrs(set) => set.size.is_some() || set.mtime.is_some(),
            _ => false,
        }
    }
}

/// Holds an operation up behind another client's lease or lull. It waits in the leader's queue, and so runs in the
/// log entry that ends the lease, before the holder can take another.
///
/// `since` keeps when the operation was first held up. A client that `may_write` can end a lease that has lapsed.
/// It may have [`passed`](super::Request::passed_lease) one.
pub(super) fn wait_for_pages(
    inode: &mut Object<InodeState>,
    op: &Op,
    since: &mut Option<Instant>,
    may_write: bool,
    passed: Option<AdvisoryLockId>,
) -> Step<()> {
    let (holder, caller, set) = (inode.state().page_holder, inode.caller(), inode.id().set());
    let meets_writes = inode.state().may_lack_writes() && op.follows_writes();
    if !op.meets_pages() && !meets_writes {
        return Ok(());
    }
    if holder.is_none() {
        return wait_for_lulls(inode, op);
    }
    let is_write = op.properties().is_write;
    let is_rival = |holder: &PageHolder| holder.token.client != caller || op.ends_write_lease();
    let Some(holder) = holder.filter(is_rival) else { return Ok(()) };
    // Such a read gets what is committed, since the holder is as good as dead.
    let is_passed = match holder {
        PageHolder { has_lapsed: true, .. } => !inode.is_writable(set) || !may_write,
        _ => passed == Some(holder.token),
    };
    if !is_write && unless_planted!(is_passed, "pages-read-past-a-lease", true) {
        return Ok(());
    }
    if !holder.is_recalled {
        inode.with_notes(|state| state.page_holder = Some(PageHolder { is_recalled: true, ..holder }));
        inode.wake(holder.token.key());
    }
    // Nothing can be saved or ended. Only the servers can tell the caller whether the holder still counts.
    if !is_write && !inode.is_writable(set) {
        return refuse(Conflict::Unsaved(holder.token));
    }
    if holder.has_lapsed || inode.is_overdue(INTENT_PATIENCE, set, *since.get_or_insert(inode.now())) {
        return refuse(Conflict::PageLease);
    }
    Err(Stop::Blocked(OpId { client: holder.token.client, counter: holder.token.serial }))
}

/// Takes the exclusive lease, under this token and with the seal at this offset.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct TakePageLease {
    pub token: AdvisoryLockId,
    pub seal: Option<u64>,
}

impl Operation for TakePageLease {
    type Output = ();
    const PROPERTIES: Properties =
        Properties { concerns: Flags::PAGES, is_worth_a_lock: false, ..Properties::WRITE };

    fn validate(&self, sender: Sender) -> Checked {
        let Self { token, seal: _ } = self;
        validate::own_lock(sender, token)
    }

    fn apply(&self, inode: &mut View) -> Step<()> {
        inode.file()?;
        let AdvisoryLockId { client, serial } = self.token;
        let owner = FileLockOwner { client, token: LEASED_BYTES.start, flock: false };
        let mut table = Table::load(inode)?;
        table.lock(serial, FileLock { owner, bytes: LEASED_BYTES, exclusive: true, pid: 0, serial });
        table.store(inode)?;
        if let Some(holder) = &mut inode.state_mut().page_holder {
            holder.seal = self.seal;
        }
        Ok(())
    }
}

/// Ends the lease with this token, if it stands, and leaves its seal whole.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct EndPageLease(pub AdvisoryLockId);

impl Operation for EndPageLease {
    type Output = ();
    // The calls that have waited then run next, and not the holder's request for another lease.
    const PROPERTIES: Properties = Properties {
        jumps_queue: true,
        needs_no_credit: true,
        tries_any_home: true,
        waits_for_room: true,
        ..Properties::IDEMPOTENT_WRITE
    };

    fn validate(&self, sender: Sender) -> Checked {
        validate::own_lock(sender, &self.0)
    }

    fn apply(&self, inode: &mut View) -> Step<()> {
        let mut table = Table::load(inode)?;
        table.remove(self.0);
        table.store(inode)?;
        if inode.state().page_holder.is_some_and(|holder| holder.token == self.0) {
            inode.state_mut().page_holder = None;
        }
        Ok(())
    }
}

/// Tells a holder whether it must give its lease back. The answer is held back while it need not.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct AwaitPageRecall(pub AdvisoryLockId);

impl Operation for AwaitPageRecall {
    type Output = bool;
    // A recall is first only a note at the home.
    const PROPERTIES: Properties = Properties { may_park: true, prefers_home: true, ..Properties::READ };

    fn validate(&self, sender: Sender) -> Checked {
        validate::own_lock(sender, &self.0)
    }

    fn apply(&self, inode: &mut View) -> Step<bool> {
        let is_undisturbed = |it: PageHolder| it.token == self.0 && !it.is_recalled && !it.has_lapsed;
        if !inode.state().page_holder.is_some_and(is_undisturbed) {
            return Ok(true);
        }
        inode.park_until_changed(self.0.key()).map(|()| false)
    }
}

/// Stores a recall of the lease, so that whichever client leads next knows of it. A read-only client may ask for this.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct RecallPageLease;

impl Operation for RecallPageLease {
    type Output = ();
    // A client that misses the file's home is the one whose recall the holder does not hear.
    const PROPERTIES: Properties =
        Properties { tries_any_home: true, waits_for_room: true, ..Properties::IDEMPOTENT_WRITE };
    no_limits!();

    fn apply(&self, inode: &mut View) -> Step<()> {
        if let Some(holder) = inode.state().page_holder {
            inode.state_mut().page_holder = Some(PageHolder { is_recalled: true, ..holder });
        }
        Ok(())
    }
}

/// Ends a lease that has lapsed, and breaks its seal. Any other is [recalled](RecallPageLease).
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct ContestPageLease;

impl Operation for ContestPageLease {
    type Output = ();
    const PROPERTIES: Properties = Properties { concerns: Flags::PAGES, ..RecallPageLease::PROPERTIES };
    no_limits!();

    fn apply(&self, inode: &mut View) -> Step<()> {
        let Some(holder) = inode.state().page_holder else { return Ok(()) };
        if unless_planted!(holder.has_lapsed, "pages-end-a-live-lease", true) {
            let size = inode.state().attrs().map_or(0, |attrs| attrs.size);
            let whole_seal = match holder.seal {
                Some(at) if at < size && inode.read(at..at + 1)?[..] != [0] => Some(at),
                _ => None,
            };
            EndPageLease(holder.token).apply(inode)?;
            // This takes no new room, so a full set allows it too.
            if let Some(at) = whole_seal {
                inode.overwrite(at, Bytes::from_static(&[0]));
            }
            return Ok(());
        }
        RecallPageLease.apply(inode)
    }
}

/// A [`Read`] for a page cache.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct ReadPages {
    pub read: Read,
    /// Keep others' changes back for a [lull](super::Lulls), or until this client reads pages without this.
    pub asks_for_lull: bool,
}

impl Operation for ReadPages {
    type Output = Bytes;
    const PROPERTIES: Properties = Read::PROPERTIES;

    fn properties(&self) -> Properties {
        self.read.properties()
    }

    fn validate(&self, sender: Sender) -> Checked {
        let Self { read, asks_for_lull: _ } = self;
        read.validate(sender)
    }

    fn apply(&self, inode: &mut View) -> Step<Bytes> {
        let mut data = self.read.apply(inode)?;
        // A reader that has passed a lapsed lease could not break its seal, and must not trust that either.
        let passed =
            inode.state().page_holder.filter(|it| it.has_lapsed && it.token.client != inode.caller());
        if let Some(at) = passed.and_then(|it| it.seal?.checked_sub(self.read.0.start))
            && at < data.len() as u64
        {
            data = [&data[..at as usize], &[0], &data[at as usize + 1..]].concat().into();
        }
        note_page_read(inode, self.asks_for_lull);
        Ok(data)
    }
}

/// Overwrites bytes as far as the file reaches, and leaves its size alone.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct WriteBack {
    pub offset: u64,
    pub data: Bytes,
}

impl Operation for WriteBack {
    type Output = ();
    // The lock would only have to go back to the home for the caller that has recalled the pages.
    const PROPERTIES: Properties = Properties { is_worth_a_lock: false, ..Write::PROPERTIES };

    fn properties(&self) -> Properties {
        let bytes = self.data.len();
        let data = Data::Write(self.offset..self.offset.saturating_add(bytes as u64));
        Properties { data, bytes, ..Self::PROPERTIES }
    }

    fn validate(&self, _: Sender) -> Checked {
        let Self { offset: _, data } = self;
        count("the length of a write-back", data.len(), IO_BYTES_MAX)
    }

    fn apply(&self, inode: &mut View) -> Step<()> {
        let length = inode.file()?.size.saturating_sub(self.offset).min(self.data.len() as u64);
        let data = self.data.slice(..length as usize);
        // These stores have been accepted, and a refusal would lose them.
        Write { offset: Some(self.offset), data, drop_set_id: false }
            .apply_within(inode, Growth::Slight)
            .map(drop)
    }
}
