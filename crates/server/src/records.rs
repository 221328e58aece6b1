//! Taking records: accepting them under a grant, applying them once saved, and promising a takeover.
//!
//! Every record is first parked, and [`Core::take_parked`] then takes all that can be taken. So one path
//! serves a record that arrives in order, one that arrives early, and one that repair has caught up with.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use sixfold_proto::machine::LinkId;
use sixfold_proto::message::{InodeReply, Promise};
use sixfold_proto::record::Record;
use sixfold_proto::{GrantId, InodeId, Stamp};
use sixfold_store::{Entry, Position, Replica};

use crate::core::{Core, Result};
use crate::parked::Parked;
use crate::room::frees_space;

/// A gap that has not closed by itself in this time needs repair.
const GAP_MAX: Duration = Duration::from_millis(50);
/// A record that nothing has followed for this long is dropped.
const PARKED_MAX: Duration = Duration::from_secs(4);
const PARKED_BYTES_MAX: usize = 256 << 20;
/// Bounds the size of a promise, and still covers all that the last few holders had in flight.
const PARKED_SHOWN_MAX: usize = 8;
/// Far more than an honest holder has in flight.
const PENDING_MAX: usize = 32;

/// What an inode has logged and not yet synced, each with the reply that must wait for it.
pub(crate) type Unsynced = VecDeque<(Position, Option<(LinkId, InodeReply)>)>;

impl Core {
    pub(crate) fn handle_append(&mut self, inode: InodeId, record: Arc<Record>, saved: Stamp) -> Result<()> {
        self.count_unaccepted(inode, &record, 1);
        self.parked_mut(inode).park(record);
        self.handle_saved(inode, saved)
    }

    pub(crate) fn handle_saved(&mut self, inode: InodeId, stamp: Stamp) -> Result<()> {
        self.parked_mut(inode).note_saved(stamp);
        self.take_parked(inode)
    }

    pub(crate) fn handle_prepare(&mut self, inode: InodeId, grant: GrantId, epoch: u64) -> Result<()> {
        let writer = self.writer(inode, Some(grant));
        let Replica { standing, head, pending, .. } = self.store.replica(inode)?;
        if let Some(link) = writer.filter(|_| epoch > standing.promised && !standing.partial) {
            let parked = self.parked.get(&inode).into_iter().flat_map(Parked::unsaved);
            let promise = Promise {
                boot: self.boot,
                saved: standing.saved,
                head: head.clone(),
                pending: pending.clone(),
                parked: parked.take(PARKED_SHOWN_MAX).cloned().collect(),
            };
            self.log_synced(
                inode,
                Entry::Promise(epoch),
                Some((link, InodeReply::Promised(grant, Box::new(promise)))),
            )?;
        }
        Ok(())
    }

    pub(crate) fn handle_synced(&mut self, inode: InodeId) {
        let Some(mut unsynced) = self.unsynced.remove(&inode) else { return };
        while let Some((_, reply)) =
            unsynced.pop_front_if(|(position, _)| self.store.is_synced(inode, *position))
        {
            reply.into_iter().for_each(|(link, reply)| self.reply_about(link, inode, reply));
        }
        if unsynced.is_empty() {
            self.touched.insert(inode);
        } else {
            self.unsynced.insert(inode, unsynced);
        }
    }

    /// Logs an entry that nobody may hear of until it is synced, and then sends `reply`.
    pub(crate) fn log_synced(
        &mut self,
        inode: InodeId,
        entry: Entry,
        reply: Option<(LinkId, InodeReply)>,
    ) -> Result<()> {
        self.store.log(inode, entry)?;
        let position = self.store.position(inode).expect("what was logged a moment ago is not synced");
        self.unsynced.entry(inode).or_default().push_back((position, reply));
        Ok(())
    }

    /// Applies what is known to be saved, and accepts what builds on that.
    pub(crate) fn take_parked(&mut self, inode: InodeId) -> Result<()> {
        let Some(mut parked) = self.parked.remove(&inode) else { return Ok(()) };
        loop {
            parked.drop_through(self.store.replica(inode)?.standing.saved);
            if !(self.apply_saved(inode, &parked)? || self.accept_next(inode, &mut parked)?) {
                break;
            }
            parked.since = self.now;
        }
        if !parked.is_empty() {
            self.parked.insert(inode, parked);
        }
        Ok(())
    }

    /// Moves the saved stamp on by one step, if it can.
    fn apply_saved(&mut self, inode: InodeId, parked: &Parked) -> Result<bool> {
        let has_room = self.store.has_room();
        let replica = self.store.replica(inode)?;
        let before = replica.standing;
        let Some(oldest) = parked.saved().next().filter(|_| !before.partial) else { return Ok(false) };
        let newest_held = parked.saved().take(PENDING_MAX).filter(|stamp| replica.holds(*stamp)).last();
        let entry = match (newest_held, parked.get(oldest)) {
            (Some(stamp), _) => Entry::Saved(stamp),
            (None, Some(record)) if builds_on(record, before.saved) && has_room => {
                self.stats.records_learned += 1;
                Entry::Learn(record.clone())
            }
            _ => return Ok(false),
        };
        self.store.log(inode, entry)?;
        let after = self.store.replica(inode)?.standing;
        if after.last != before.last {
            self.note_caught_up(inode);
        }
        Ok(after.saved != before.saved)
    }

    /// Accepts one record, if there is one whose grant stands and that builds on what is here.
    fn accept_next(&mut self, inode: InodeId, parked: &mut Parked) -> Result<bool> {
        let replica = self.store.replica(inode)?;
        let (standing, full) = (replica.standing, replica.pending.len() >= PENDING_MAX);
        let acceptable = |record: &Arc<Record>| {
            let fits = if record.is_barrier() {
                builds_on(record, standing.saved) && record.stamp > standing.last
            } else {
                record.prev == standing.last && !standing.barrier && !full
            };
            let writer = self.writer(inode, record.members[self.id.slot()])?;
            (fits && record.stamp.epoch >= standing.promised && !standing.partial)
                .then(|| (writer, record.clone()))
        };
        let Some((link, record)) = parked.unsaved().find_map(acceptable) else { return Ok(false) };
        if !self.store.has_room() {
            self.starved.insert(inode);
            return Ok(false);
        }
        parked.remove(record.stamp);
        self.count_unaccepted(inode, &record, -1);
        self.stats.records_accepted += 1;
        if frees_space(&record) {
            self.expect_room();
        }
        self.gathering.note_record(link, self.now);
        let reply = InodeReply::Accepted(record.stamp);
        self.log_synced(inode, Entry::Accept(record), Some((link, reply)))?;
        Ok(true)
    }

    pub(crate) fn note_caught_up(&mut self, inode: InodeId) {
        if let Some(lock) = self.locks.get_mut(&inode) {
            lock.caught_up = true;
            self.touched.insert(inode);
        }
    }

    /// Asks for repair where news of a saved stamp has led nowhere, and bounds what is parked.
    pub(crate) fn tick_parked(&mut self) {
        let total: usize = self.parked.values().map(|parked| parked.bytes).sum();
        let share = if total > PARKED_BYTES_MAX { PARKED_BYTES_MAX / self.parked.len() } else { usize::MAX };
        let (now, backlog, locks) = (self.now, &mut self.backlog, &self.locks);
        self.parked.retain(|&inode, parked| {
            parked.shrink_to(share);
            if parked.saved().next().is_some() && now - parked.since >= GAP_MAX {
                backlog.want(inode, locks.contains_key(&inode));
            }
            now - parked.since < PARKED_MAX || backlog.is_repairing(inode)
        });
    }

    fn writer(&self, inode: InodeId, grant: Option<GrantId>) -> Option<LinkId> {
        self.locks.get(&inode)?.writer(grant?)
    }

    fn count_unaccepted(&mut self, inode: InodeId, record: &Record, change: isize) {
        if let Some(lock) = self.locks.get_mut(&inode) {
            lock.count_unaccepted(record.members[self.id.slot()], change);
        }
    }

    fn parked_mut(&mut self, inode: InodeId) -> &mut Parked {
        self.parked.entry(inode).or_insert_with(|| Parked::new(self.now))
    }
}

/// Whether a record can be applied to the saved version `saved`. A barrier repeats all that has
/// happened since its `prev`, so any version from there on will do.
fn builds_on(record: &Record, saved: Stamp) -> bool {
    if record.is_barrier() { record.prev <= saved && saved < record.stamp } else { record.prev == saved }
}
