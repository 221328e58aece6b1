//! Answering fetches and queries. None of them needs a lock, because each names its version.

use sixfold_proto::machine::LinkId;
use sixfold_proto::message::{Data, InodeReply, Reply, Want};
use sixfold_proto::query::{Answer, BUCKETS, Health, INSPECT_MAX, Inspected, Query};
use sixfold_proto::time::PIN_LEASE;
use sixfold_proto::{InodeId, Instant, Stamp};
use sixfold_store::Read;

use crate::core::{Core, Result};

const LARGE_READ_CELLS: u64 = 64;

/// Disk work, to be done on any thread.
pub struct Job(Work);

enum Work {
    /// A group commit comes with the time at which it began.
    Store(sixfold_store::Job, Option<Instant>),
    Read(LinkId, Asker, Read),
}

/// A job that has run.
pub struct Done(Finished);

enum Finished {
    Store(sixfold_store::Done, Option<Instant>),
    Read(LinkId, Reply),
}

/// The request that some data will answer.
#[derive(Clone, Copy)]
enum Asker {
    Fetch { inode: InodeId, serial: u64 },
    Copy { serial: u64, at: Stamp },
}

impl Asker {
    fn reply(self, data: Option<Data>) -> Reply {
        match self {
            Self::Fetch { inode, serial } => Reply::Inode(inode, InodeReply::Fetched(serial, data)),
            Self::Copy { serial, at } => {
                Reply::Answer(serial, data.map_or(Answer::Unable, |data| Answer::Copied(at, data)))
            }
        }
    }
}

impl Job {
    /// Does the work. It blocks.
    pub fn run(self) -> Done {
        Done(match self.0 {
            Work::Store(job, began) => Finished::Store(job.run(), began),
            Work::Read(link, asker, read) => {
                Finished::Read(link, asker.reply(Some(Data::Cells(read.load()))))
            }
        })
    }

    /// Whether this is a sync that a writer waits for, which must never queue behind other work.
    pub fn is_urgent(&self) -> bool {
        matches!(&self.0, Work::Store(job, _) if job.is_urgent())
    }

    /// Whether this reads enough to be part of a stream.
    pub fn is_large_read(&self) -> bool {
        matches!(&self.0, Work::Read(_, _, read) if read.count() >= LARGE_READ_CELLS)
    }
}

impl Core {
    pub(crate) fn poll_job(&mut self) -> Option<Job> {
        let Some(job) = self.store.poll_job() else { return self.jobs.pop_front() };
        let began = job.is_urgent().then_some(self.now);
        Some(Job(Work::Store(job, began)))
    }

    pub(crate) fn handle_done(&mut self, Done(finished): Done) -> Result<()> {
        match finished {
            Finished::Store(done, began) => {
                if let Some(began) = began {
                    self.stats.flushes.add_time(self.now - began);
                }
                self.store.handle_done(done)?;
            }
            Finished::Read(link, reply) => self.reply(link, reply),
        }
        Ok(())
    }

    pub(crate) fn handle_fetch(
        &mut self,
        link: LinkId,
        inode: InodeId,
        serial: u64,
        at: Stamp,
        want: Want,
    ) -> Result<()> {
        self.read(link, Asker::Fetch { inode, serial }, inode, at, want)
    }

    pub(crate) fn handle_query(&mut self, link: LinkId, serial: u64, query: Query) -> Result<()> {
        let answer = match query {
            Query::Health => Answer::Health(self.health()),
            Query::Sweep => Answer::Sweep(self.backlog.request_sweep()),
            Query::Compare(theirs) if theirs.len() == BUCKETS => {
                let ours = self.store.digests();
                Answer::Buckets(
                    (0..BUCKETS as u16).filter(|&i| ours[usize::from(i)] != theirs[usize::from(i)]).collect(),
                )
            }
            Query::Inventory(buckets)
                if buckets.len() <= BUCKETS && buckets.iter().all(|&i| usize::from(i) < BUCKETS) =>
            {
                let lists = buckets.into_iter().map(|bucket| self.store.inventory(bucket));
                Answer::Inventory(lists.collect::<Result<Vec<_>>>()?.concat())
            }
            Query::Inspect(inodes) if inodes.len() <= INSPECT_MAX => {
                Answer::Inspected(inodes.into_iter().map(|inode| self.inspect(inode)).collect::<Result<_>>()?)
            }
            Query::Copy(inode, oldest, want) => {
                let at = oldest.max(self.store.replica(inode)?.standing.saved);
                return self.read(link, Asker::Copy { serial, at }, inode, at, want);
            }
            Query::Barrier(inode) => {
                let barrier = self.store.replica(inode)?.pending.last().filter(|last| last.is_barrier());
                barrier.cloned().map_or(Answer::Unable, Answer::Barrier)
            }
            Query::Report(usage) => self.handle_report(link, usage),
            Query::Activity => Answer::Activity(Box::new(self.activity())),
            Query::Claims(inode) => Answer::Claims(self.claims(inode)),
            Query::Evict(client) => self.handle_evict(client),
            Query::Compare(_) | Query::Inventory(_) | Query::Inspect(_) => Answer::Unable,
        };
        self.reply(link, Reply::Answer(serial, answer));
        Ok(())
    }

    fn read(&mut self, link: LinkId, asker: Asker, inode: InodeId, at: Stamp, want: Want) -> Result<()> {
        let data = match want {
            _ if self.store.replica(inode)?.standing.partial => None,
            Want::Items(keys) if keys.start < keys.end => self.store.items(inode, at, keys)?.map(Data::Items),
            Want::Extents(from) => {
                self.store.extents(inode, at, from)?.map(|(extents, end)| Data::Extents(extents, end))
            }
            Want::Cells(stripes)
                if !stripes.is_empty() && stripes.end - stripes.start <= Want::STRIPES_MAX =>
            {
                match self.store.cells(inode, at, stripes)? {
                    Some(read) if read.needs_disk() => {
                        self.jobs.push_back(Job(Work::Read(link, asker, read)));
                        return Ok(());
                    }
                    read => read.map(|read| Data::Cells(read.load())),
                }
            }
            Want::Items(_) | Want::Cells(_) => None,
        };
        self.reply(link, asker.reply(data));
        Ok(())
    }

    pub(crate) fn inspect(&mut self, inode: InodeId) -> Result<Inspected> {
        let replica = self.store.replica(inode)?;
        // Clients that were here before a restart get as long to come back as they would have had.
        let knows_all = self.now - self.started_at >= PIN_LEASE;
        let lockers = replica.head.file_locks.iter().map(|lock| lock.owner.client);
        Ok(Inspected {
            standing: replica.standing,
            head: replica.head.clone(),
            barrier_head: replica
                .pending
                .last()
                .filter(|last| last.is_barrier() && !self.unsynced.contains_key(&inode))
                .map(|last| last.change.head.clone()),
            pinned: !knows_all || self.sessions.is_pinned(inode, self.now),
            absent: lockers
                .filter(|&client| knows_all && !self.sessions.is_present(client, self.now))
                .collect(),
        })
    }

    pub(crate) fn health(&self) -> Health {
        Health {
            swept: self.backlog.swept(),
            behind: self.backlog.size(),
            repaired_inodes: self.stats.repaired_inodes,
            repaired_bytes: self.stats.repaired_bytes,
            inodes: self.store.stats().inodes,
            sessions: self.sessions.count_open() as u64,
            space: self.store.space(),
        }
    }
}
