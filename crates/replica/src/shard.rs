//! All that a server keeps about single inodes: their locks, log entries, reads and repairs.
//!
//! A shard reaches the rest of the server only through a [`Context`], so it can neither end a session nor
//! change whether the server votes. A server has one shard, for all its inodes.

use std::sync::Arc;

use sixfold_protocol::admission::Admission;
use sixfold_protocol::entry::LogEntry;
use sixfold_protocol::machine::LinkId;
use sixfold_protocol::{InodeId, Instant, Version, is_planted};

use crate::acceptor::Acceptor;
use crate::context::Context;
use crate::heal::Backlog;
use crate::jobs::{DiskJobs, Done};
use crate::locks::LockTable;
use crate::notices::Notices;
use crate::parked::Parked;
use crate::reads::Reads;
use crate::relays::Relays;
use crate::stalls::Stalls;
use crate::told::Told;
use crate::{Limits, Result};

pub(crate) struct Shard {
    pub locks: LockTable,
    pub acceptor: Acceptor,
    pub notices: Notices,
    pub parked: Parked,
    pub reads: Reads,
    pub jobs: DiskJobs,
    pub backlog: Backlog,
    pub relays: Relays,
    stalls: Stalls,
}

impl Shard {
    pub(crate) fn new(limits: Limits, now: Instant) -> Self {
        Self {
            locks: LockTable::new(now),
            acceptor: Acceptor::new(limits),
            notices: Notices::default(),
            parked: Parked::new(limits.parked_bytes),
            reads: Reads::new(limits),
            jobs: DiskJobs::default(),
            backlog: Backlog::new(limits.wanted_repairs, now),
            relays: Relays::default(),
            stalls: Stalls::default(),
        }
    }

    pub(crate) fn append(
        &mut self,
        cx: &mut Context,
        link: LinkId,
        inode: InodeId,
        entry: Arc<LogEntry>,
        committed: Version,
    ) -> Result<()> {
        self.acceptor.append(cx, &mut self.locks, link, inode, entry, committed)?;
        self.note_received(cx);
        Ok(())
    }

    pub(crate) fn note_committed(
        &mut self,
        cx: &mut Context,
        inode: InodeId,
        version: Version,
    ) -> Result<()> {
        self.acceptor.receive(cx, &mut self.locks, inode, None, version)?;
        self.note_received(cx);
        Ok(())
    }

    /// One batch of requests can fill the disk, or pass the buffers' limit by far, so this cannot wait for the tick.
    fn note_received(&mut self, cx: &mut Context) {
        cx.room.note_change();
        if self.acceptor.have_buffers_grown() {
            self.acceptor.trim_buffers(cx, &self.locks, &mut self.backlog);
        }
    }

    /// Sends all that has waited for a sync. Call it before any lock is reviewed, so that a holder hears of its
    /// last log entry before its successor gets a grant.
    pub(crate) fn answer_synced(&mut self, cx: &mut Context, told: &mut Told) -> Result<()> {
        self.acceptor.retry_starved(cx, &mut self.locks)?;
        self.acceptor.acknowledge_synced(cx, &mut self.locks, told);
        self.reads.send_synced_answers(cx);
        self.backlog.forget_synced(cx.store);
        Ok(())
    }

    /// Grants or recalls the next lock whose queue has changed. Returns its inode, with the sessions that have
    /// ignored a recall and must end.
    pub(crate) fn review_next_lock(&mut self, cx: &mut Context) -> Result<Option<(InodeId, Vec<LinkId>)>> {
        let Some(inode) = self.locks.poll_touched() else {
            return Ok(None);
        };
        let is_ready = self.acceptor.is_synced(inode) && !cx.store.is_prefetching(inode);
        Ok(Some((inode, self.locks.review(cx, inode, is_ready)?)))
    }

    pub(crate) fn handle_done(&mut self, cx: &mut Context, done: Done) -> Result<()> {
        let may_have_found_damage = !done.is_group_commit();
        self.jobs.finish(cx, &mut self.reads, &mut self.stalls, done)?;
        cx.room.note_change();
        if may_have_found_damage {
            self.review_damage(cx);
        }
        Ok(())
    }

    /// Queues the bad fragments that reads have met for repair. A store that has lost data reads all that it
    /// keeps, no faster than the bad ones are rebuilt.
    pub(crate) fn review_damage(&mut self, cx: &mut Context) {
        while let Some((inode, stripes)) = cx.store.poll_damaged() {
            if !cx.store.asides().contains_key(&inode) {
                self.backlog.note_damage(inode, stripes);
            }
        }
        while let Some((inode, stripes)) = cx.store.poll_owed() {
            if !cx.store.asides().contains_key(&inode) {
                self.backlog.note_owed(inode, stripes);
            }
        }
        cx.store.remember_damaged(self.backlog.all_damage());
        let is_admitted = cx.peering.admission_for_mounts() == Admission::Admitted;
        let waits = is_planted!("free-drives-only-after-a-pass") && self.backlog.finished_pass() == 0;
        cx.store.set_sound(cx.peering.is_own_store_intact() && is_admitted && !waits);
        if cx.peering.loss().is_some() {
            cx.store.distrust_fragments();
        } else if self.backlog.count_repairable() == 0 {
            cx.store.handle_repaired();
        }
        if self.backlog.has_room_for_damage() {
            cx.store.verify_more();
        }
    }

    pub(crate) fn tick(&mut self, cx: &mut Context) -> Result<()> {
        self.reads.tick();
        self.relays.tick(cx.now);
        self.review_damage(cx);
        self.backlog.note_new_disks(cx.peering.has_two_lost_disks(), cx.now);
        self.acceptor.report_stalls(cx, &self.locks, &mut self.stalls)?;
        self.acceptor.trim_buffers(cx, &self.locks, &mut self.backlog);
        self.locks.tick(cx, &mut self.stalls, |inode| self.acceptor.is_synced(inode));
        Ok(())
    }

    /// Whether something waits for a time to pass, so that ticks must be frequent.
    pub(crate) fn is_busy(&self) -> bool {
        self.locks.has_waiters() || self.acceptor.buffered_inodes() > 0 || !self.notices.is_empty()
    }
}
