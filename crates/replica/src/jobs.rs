//! Work that blocks on the disk. The server hands it out as jobs, and whoever drives the server runs them.

use std::collections::VecDeque;
use std::time::Duration;

use futures::channel::oneshot::{self, Receiver};
use sixfold_protocol::Instant;
use sixfold_protocol::machine::LinkId;
use sixfold_protocol::message::Data;
use sixfold_protocol::query::Answer;
use sixfold_protocol::time::Peak;
use sixfold_store::{Deferred, InventoryRows, Store};

use crate::context::Context;
use crate::reads::{Queued, ReadRequest, Reads};
use crate::stalls::{Stalls, Wait, is_slow};
use crate::sync_point::SyncPoint;
use crate::{Result, queries};

/// Bounds the memory that the rows of inventories take.
const INVENTORIES_MAX: usize = 128;

/// The kinds of job that must not wait for each other. Each needs threads of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobQueue {
    /// Syncs that a writer waits for.
    Syncs,
    /// Reads that are large enough to be part of a stream.
    Streams,
    /// Reads for this server's healing, or for a peer's.
    Healing,
    /// Small reads, and the few background jobs of the store.
    Other,
}

/// The query that an inventory will answer.
#[derive(Clone, Copy)]
pub(crate) struct Lister {
    pub link: LinkId,
    pub serial: u64,
    pub with_quarantined: bool,
}

/// Disk work, to be done on any thread.
pub struct Job(DiskWork);

enum DiskWork {
    /// A group commit comes with the time at which it began.
    Store(sixfold_store::Job, Option<Instant>),
    Read(Queued),
    Inventory(Lister, Deferred<InventoryRows>),
    /// The answer to the query with this number, and what it shows.
    Answer(LinkId, u64, Deferred<Answer>, SyncPoint),
    /// A read for a healing task, which is sent the result.
    ForTask(Box<dyn FnOnce() + Send>),
}

/// A job that has run.
pub struct Done(Finished);

impl Done {
    pub(crate) fn is_group_commit(&self) -> bool {
        matches!(self.0, Finished::Store(_, Some(_)))
    }
}

enum Finished {
    Store(sixfold_store::Done, Option<Instant>),
    Read(ReadRequest, Result<Data>, Instant),
    Inventory(Lister, Result<InventoryRows>),
    Answer(LinkId, u64, Result<Answer>, SyncPoint),
    ForTask,
}

impl Job {
    /// Does the work. It blocks.
    pub fn run(self) -> Done {
        Done(match self.0 {
            DiskWork::Store(job, began) => Finished::Store(job.run(), began),
            DiskWork::Read(Queued { reader, read, asked_at, .. }) => {
                Finished::Read(reader, read.load(), asked_at)
            }
            DiskWork::Inventory(lister, rows) => Finished::Inventory(lister, rows.load()),
            DiskWork::Answer(link, serial, answer, shown) => {
                Finished::Answer(link, serial, answer.load(), shown)
            }
            DiskWork::ForTask(read) => {
                read();
                Finished::ForTask
            }
        })
    }

    /// Where it is to wait for a thread.
    pub fn queue(&self) -> JobQueue {
        match &self.0 {
            DiskWork::Store(job, _) if job.is_urgent() => JobQueue::Syncs,
            DiskWork::Store(..) => JobQueue::Other,
            DiskWork::Read(read) => read.queue,
            DiskWork::Inventory(..) | DiskWork::Answer(..) | DiskWork::ForTask(_) => JobQueue::Healing,
        }
    }
}

/// Hands jobs out, takes them back, and times those that a client waits for. Each pong carries those times, so that
/// clients can tell a busy server from a dead one.
#[derive(Default)]
pub(crate) struct DiskJobs {
    /// How long syncs and reads have lately taken, with their time in any queue.
    disk_time: Peak,
    /// When each running group commit began, oldest first.
    syncs: Vec<Instant>,
    /// When the running write of the superblock began. It may be the only sync that shows a hung disk.
    superblock: Option<Instant>,
    /// The reads for healing that have not been handed out yet.
    healing: VecDeque<DiskWork>,
    inventories: usize,
}

impl DiskJobs {
    /// Returns false if there are too many already.
    pub(crate) fn add_inventory(&mut self, lister: Lister, rows: Deferred<InventoryRows>) -> bool {
        self.add_listing(DiskWork::Inventory(lister, rows))
    }

    /// Likewise.
    pub(crate) fn add_answer(
        &mut self,
        link: LinkId,
        serial: u64,
        answer: Deferred<Answer>,
        shown: SyncPoint,
    ) -> bool {
        self.add_listing(DiskWork::Answer(link, serial, answer, shown))
    }

    fn add_listing(&mut self, work: DiskWork) -> bool {
        let has_room = self.inventories < INVENTORIES_MAX;
        if has_room {
            self.inventories += 1;
            self.healing.push_back(work);
        }
        has_room
    }

    pub(crate) fn add_for_task<T: Send + 'static>(&mut self, read: Deferred<T>) -> Receiver<Result<T>> {
        let (sender, result) = oneshot::channel();
        // A task that has gone away needs no result.
        self.healing.push_back(DiskWork::ForTask(Box::new(move || drop(sender.send(read.load())))));
        result
    }

    pub(crate) fn poll(&mut self, store: &mut Store, reads: &mut Reads, now: Instant) -> Option<Job> {
        let Some(job) = store.poll_job() else {
            return reads.poll_queued().map(DiskWork::Read).or_else(|| self.healing.pop_front()).map(Job);
        };
        let began = job.is_urgent().then_some(now);
        self.syncs.extend(began);
        if job.is_superblock() {
            self.superblock = Some(now);
        }
        Some(Job(DiskWork::Store(job, began)))
    }

    pub(crate) fn finish(
        &mut self,
        cx: &mut Context,
        reads: &mut Reads,
        stalls: &mut Stalls,
        done: Done,
    ) -> Result<()> {
        match done.0 {
            Finished::Store(done, None) => {
                self.superblock.take_if(|_| done.is_superblock());
                cx.store.handle_done(done)
            }
            Finished::Store(done, Some(began)) => {
                let took = cx.now - began;
                self.syncs.extract_if(.., |at| *at == began).next();
                self.disk_time.note(took, cx.now);
                cx.stats.flushes.add_time(took);
                if is_slow(took) {
                    stalls
                        .report(Wait::Sync, cx.now, || format!("slow sync: a group commit took {took:.1?}"));
                }
                cx.store.handle_done(done)
            }
            Finished::Read(reader, data, asked_at) => {
                let took = cx.now - asked_at;
                if reader.is_timed(cx.store) {
                    self.disk_time.note(took, cx.now);
                    if is_slow(took) {
                        stalls.report(Wait::Read, cx.now, || reader.explain_wait(cx, took));
                    }
                }
                reads.finish(cx, reader, data?);
                Ok(())
            }
            Finished::Inventory(Lister { link, serial, with_quarantined }, rows) => {
                self.inventories -= 1;
                let (answer, shown) =
                    (queries::inventory(cx, rows?, with_quarantined)?, SyncPoint::all(cx.store));
                reads.answer(cx, link, serial, answer, shown);
                Ok(())
            }
            Finished::Answer(link, serial, answer, shown) => {
                self.inventories -= 1;
                reads.answer(cx, link, serial, answer?, shown);
                Ok(())
            }
            Finished::ForTask => Ok(()),
        }
    }

    pub(crate) fn disk_time(&self, now: Instant) -> Duration {
        self.disk_time.at(now)
    }

    /// Like [`sync_age`](Self::sync_age), but counts a write of the superblock too.
    pub(crate) fn any_sync_age(&self, now: Instant) -> Duration {
        self.sync_age(now).max(self.superblock.map_or(Duration::ZERO, |began| now - began))
    }

    /// How long the oldest running group commit has lasted.
    pub(crate) fn sync_age(&self, now: Instant) -> Duration {
        self.syncs.first().map_or(Duration::ZERO, |&began| now - began)
    }
}
