//! Answering the questions of other servers as they heal, and of operators. None needs a lock.

use sixfold_proto::InodeId;
use sixfold_proto::machine::LinkId;
use sixfold_proto::message::Reply;
use sixfold_proto::query::{Answer, BUCKETS, Health, INSPECT_MAX, Inspected, Query};
use sixfold_proto::record::Standing;
use sixfold_proto::time::PIN_LEASE;

use crate::core::{Core, Result};
use crate::reads::Asker;

impl Core {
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
            Query::Copy(inode, ..) if self.has_unsynced_repair(inode) => Answer::Unable,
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

    /// A barrier that this server has taken from four others is saved only once it is synced here. Until
    /// then nobody may hear that it is, or they would apply it and throw its whole data away.
    fn has_unsynced_repair(&self, inode: InodeId) -> bool {
        self.unsynced.get(&inode).is_some_and(|entries| entries.iter().any(|(_, reply)| reply.is_none()))
    }

    pub(crate) fn inspect(&mut self, inode: InodeId) -> Result<Inspected> {
        let unsynced_repair = self.has_unsynced_repair(inode);
        let replica = self.store.replica(inode)?;
        // Clients that were here before a restart get as long to come back as they would have had.
        let knows_all = self.now - self.started_at >= PIN_LEASE;
        let lockers = replica.head.file_locks.iter().map(|lock| lock.owner.client);
        Ok(Inspected {
            standing: Standing { partial: replica.standing.partial || unsynced_repair, ..replica.standing },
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
