//! Work that blocks on the disk. The server hands it out, and whoever drives the server runs it.

use sixfold_protocol::Instant;
use sixfold_protocol::access::CredentialPrefix;
use sixfold_protocol::machine::LinkId;
use sixfold_protocol::message::Data;
use sixfold_store::Read;

use crate::core::{Core, Result};
use crate::reads::Asker;

const LARGE_READ_FRAGMENTS: u64 = 64;

/// Where a read is to be sent, and whose quota it counts against even if that session has ended.
type Reader = (LinkId, CredentialPrefix);

/// Disk work, to be done on any thread.
pub struct Job(Work);

enum Work {
    /// A group commit comes with the time at which it began.
    Store(sixfold_store::Job, Option<Instant>),
    /// A read comes with the time at which it was asked for.
    Read(Reader, Asker, Read, Instant),
}

/// A job that has run.
pub struct Done(Finished);

enum Finished {
    Store(sixfold_store::Done, Option<Instant>),
    Read(Reader, Asker, Data, Instant),
}

impl Job {
    pub(crate) fn read(reader: Reader, asker: Asker, read: Read, now: Instant) -> Self {
        Self(Work::Read(reader, asker, read, now))
    }

    /// Does the work. It blocks.
    pub fn run(self) -> Done {
        Done(match self.0 {
            Work::Store(job, began) => Finished::Store(job.run(), began),
            Work::Read(reader, asker, read, asked_at) => {
                Finished::Read(reader, asker, Data::Fragments(read.load()), asked_at)
            }
        })
    }

    /// Whether this is a sync that a writer waits for, which must never queue behind other work.
    pub fn is_urgent(&self) -> bool {
        matches!(&self.0, Work::Store(job, _) if job.is_urgent())
    }

    /// Whether this reads enough to be part of a stream.
    pub fn is_large_read(&self) -> bool {
        matches!(&self.0, Work::Read(_, _, read, _) if read.count() >= LARGE_READ_FRAGMENTS)
    }
}

impl Core {
    pub(crate) fn poll_job(&mut self) -> Option<Job> {
        let Some(job) = self.store.poll_job() else { return self.jobs.pop_front() };
        let began = job.is_urgent().then_some(self.now);
        self.syncs.extend(began);
        Some(Job(Work::Store(job, began)))
    }

    pub(crate) fn handle_done(&mut self, Done(finished): Done) -> Result<()> {
        match finished {
            Finished::Store(done, began) => {
                if let Some(began) = began {
                    self.syncs.extract_if(.., |at| *at == began).next();
                    self.stats.flushes.add_time(self.now - began);
                    self.disk_time.note(self.now - began, self.now);
                }
                self.store.handle_done(done)?;
            }
            Finished::Read((link, credential), asker, data, asked_at) => {
                self.accounts.entry(credential).or_default().reads -= 1;
                self.disk_time.note(self.now - asked_at, self.now);
                self.send_data(link, asker, Some(data));
            }
        }
        Ok(())
    }
}
