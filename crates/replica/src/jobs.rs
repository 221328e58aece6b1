//! Work that blocks on the disk. The server hands it out as jobs, and whoever drives the server runs them.

use std::time::Duration;

use sixfold_protocol::Instant;
use sixfold_protocol::message::Data;
use sixfold_protocol::time::Peak;
use sixfold_store::{Read, Store};

use crate::Result;
use crate::context::Context;
use crate::reads::{Reader, Reads};
use crate::stalls::{Stalls, Wait, is_slow};

const LARGE_READ_FRAGMENTS: u64 = 64;

/// Disk work, to be done on any thread.
pub struct Job(Work);

enum Work {
    /// A group commit comes with the time at which it began.
    Store(sixfold_store::Job, Option<Instant>),
    /// A read comes with the time at which it was asked for.
    Read(Reader, Read, Instant),
}

/// A job that has run.
pub struct Done(Finished);

enum Finished {
    Store(sixfold_store::Done, Option<Instant>),
    Read(Reader, Result<Data>, Instant),
}

impl Job {
    /// Does the work. It blocks.
    pub fn run(self) -> Done {
        Done(match self.0 {
            Work::Store(job, began) => Finished::Store(job.run(), began),
            Work::Read(reader, read, asked_at) => {
                Finished::Read(reader, read.load().map(Data::Fragments), asked_at)
            }
        })
    }

    /// Whether this is a sync that a writer waits for, which must never queue behind other work.
    pub fn is_urgent(&self) -> bool {
        matches!(&self.0, Work::Store(job, _) if job.is_urgent())
    }

    /// Whether this reads enough to be part of a stream.
    pub fn is_large_read(&self) -> bool {
        matches!(&self.0, Work::Read(_, read, _) if read.count() >= LARGE_READ_FRAGMENTS)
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
}

impl DiskJobs {
    pub(crate) fn poll(&mut self, store: &mut Store, reads: &mut Reads, now: Instant) -> Option<Job> {
        let Some(job) = store.poll_job() else {
            return reads
                .poll_queued()
                .map(|(reader, read, asked_at)| Job(Work::Read(reader, read, asked_at)));
        };
        let began = job.is_urgent().then_some(now);
        self.syncs.extend(began);
        Some(Job(Work::Store(job, began)))
    }

    pub(crate) fn finish(
        &mut self,
        cx: &mut Context,
        reads: &mut Reads,
        stalls: &mut Stalls,
        done: Done,
    ) -> Result<()> {
        match done.0 {
            Finished::Store(done, None) => cx.store.handle_done(done),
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
                self.disk_time.note(took, cx.now);
                if is_slow(took) {
                    stalls.report(Wait::Read, cx.now, || reader.explain_wait(cx, took));
                }
                reads.finish(cx, reader, data?);
                Ok(())
            }
        }
    }

    pub(crate) fn disk_time(&self, now: Instant) -> Duration {
        self.disk_time.at(now)
    }

    /// How long the oldest running group commit has lasted.
    pub(crate) fn sync_age(&self, now: Instant) -> Duration {
        self.syncs.first().map_or(Duration::ZERO, |&began| now - began)
    }
}
