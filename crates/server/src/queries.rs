//! Answering the questions of other servers as they heal, and of operators. None needs a lock.
//!
//! An answer shows only what would survive a power cut, because the asker may count this copy as one of
//! four or five and throw its own away. It is worked out at once, and then held back until all that it
//! shows has been synced. So an inode that is written without a pause delays it by one sync or two.

use serde::Serialize;
use sixfold_protocol::InodeId;
use sixfold_protocol::machine::LinkId;
use sixfold_protocol::message::Reply;
use sixfold_protocol::query::{Answer, BUCKETS, Health, Inspected, Query};
use sixfold_protocol::time::OPEN_REF_LEASE;
use sixfold_protocol::wire::{self, MESSAGE_BYTES_MAX};

use crate::core::{Core, Result};
use crate::reads::Asker;
use crate::sync_point::SyncPoint;

/// Bounds the memory that answers take while the disk is stuck.
const HELD_ANSWERS_MAX: usize = 512;

/// An inventory of more inodes might not fit in a message.
const INVENTORY_MAX: usize = MESSAGE_BYTES_MAX / 96;

/// The start of a list, as far as it fits in half a message. A larger message would end the asker's connection.
pub(crate) fn as_many_as_fit<T: Serialize>(all: impl Iterator<Item = T>) -> Vec<T> {
    let mut bytes = 0;
    all.take_while(|next| {
        bytes += wire::size(next);
        bytes <= MESSAGE_BYTES_MAX / 2
    })
    .collect()
}

/// An answer that waits for what it shows to be synced.
pub(crate) struct HeldAnswer {
    link: LinkId,
    serial: u64,
    answer: Answer,
    shown: SyncPoint,
}

impl Core {
    pub(crate) fn handle_query(&mut self, link: LinkId, serial: u64, query: Query) -> Result<()> {
        if self.account(link).answer_bytes >= self.limits.answer_bytes {
            self.reply(link, Reply::Answer(serial, Answer::Unable));
            return Ok(());
        }
        let shown = match &query {
            Query::Compare(_) | Query::Inventory(_) => SyncPoint::all(&self.store),
            Query::Inspect(inodes) => SyncPoint::of(&self.store, inodes),
            Query::RecoveryEntry(inode) => SyncPoint::of(&self.store, &[*inode]),
            // A copy is held back once it has been read, and health counts only what is synced.
            _ => SyncPoint::default(),
        };
        let answer = match query {
            Query::Health => Answer::Health(self.health()),
            Query::Greet(greeting) => self.handle_greet(link, &greeting),
            Query::Salvage(step) => self.handle_salvage(step),
            // What a store lacks after a loss says nothing about what exists.
            Query::Compare(_) | Query::Inventory(_)
                if self.peering.loss().is_some() && self.peering.salvage.is_none() =>
            {
                Answer::Unable
            }
            Query::AntiEntropy => Answer::AntiEntropy(self.backlog.request_anti_entropy()),
            Query::Compare(theirs) => {
                let ours = self.store.digests();
                Answer::Buckets(
                    (0..BUCKETS as u16).filter(|&i| ours[usize::from(i)] != theirs[usize::from(i)]).collect(),
                )
            }
            Query::Inventory(buckets) => {
                let mut inodes = Vec::new();
                for bucket in buckets {
                    if inodes.len() <= INVENTORY_MAX {
                        inodes.append(&mut self.store.inventory(bucket)?);
                    }
                }
                // A part of an inventory would show the rest as missing.
                if inodes.len() <= INVENTORY_MAX { Answer::Inventory(inodes) } else { Answer::Unable }
            }
            Query::Inspect(inodes) => {
                let mut failure = Ok(());
                let copies = inodes
                    .into_iter()
                    .map_while(|inode| self.inspect(inode).map_err(|error| failure = Err(error)).ok());
                let copies = as_many_as_fit(copies);
                failure.map(|()| Answer::Inspected(copies))?
            }
            Query::Copy(inode, oldest, want) => {
                // A later version is of use only if it surely follows from the one that is asked for.
                let replica_state = self.replica_state(inode)?;
                let at = if replica_state.partial { oldest } else { oldest.max(replica_state.committed) };
                return self.read(link, Asker::Copy { inode, serial, at }, inode, at, want);
            }
            Query::RecoveryEntry(inode) => self
                .store
                .replica(inode)?
                .recovery_entry()
                .cloned()
                .map_or(Answer::Unable, Answer::RecoveryEntry),
            Query::Report(usage) => self.handle_report(link, usage),
            Query::Activity => Answer::Activity(Box::new(self.activity())),
            Query::Claims(inode) => Answer::Claims(self.claims(inode)),
            Query::Evict(client) => self.handle_evict(client),
        };
        self.account(link).answer_bytes += wire::size(&answer);
        self.answer(link, serial, answer, shown);
        Ok(())
    }

    /// Sends an answer as soon as what it shows is synced.
    pub(crate) fn answer(&mut self, link: LinkId, serial: u64, answer: Answer, mut shown: SyncPoint) {
        if shown.is_synced(&self.store) {
            self.reply(link, Reply::Answer(serial, answer));
        } else if self.held_answers.len() < HELD_ANSWERS_MAX {
            self.held_answers.push(HeldAnswer { link, serial, answer, shown });
        } else {
            self.reply(link, Reply::Answer(serial, Answer::Unable));
        }
    }

    pub(crate) fn send_synced_answers(&mut self) {
        let synced: Vec<HeldAnswer> =
            self.held_answers.extract_if(.., |held| held.shown.is_synced(&self.store)).collect();
        for HeldAnswer { link, serial, answer, .. } in synced {
            self.reply(link, Reply::Answer(serial, answer));
        }
    }

    pub(crate) fn inspect(&mut self, inode: InodeId) -> Result<Inspected> {
        let replica = self.store.replica(inode)?;
        // Clients that were here before a restart get as long to come back as they would have had.
        let knows_all = self.now - self.started_at >= OPEN_REF_LEASE;
        let lockers = replica.metadata.locks.iter().map(|lock| lock.client);
        let ids = replica.metadata.locks.iter().copied();
        Ok(Inspected {
            replica_state: replica.replica_state,
            voter: self.peering.votes_on(inode).then_some(self.boot),
            metadata: replica.metadata.clone(),
            recovery_entry_metadata: replica
                .recovery_entry()
                .map(|recovery_entry| recovery_entry.change.metadata.clone()),
            referenced: !knows_all || self.sessions.is_referenced(inode, self.now),
            absent: lockers
                .filter(|&client| knows_all && !self.sessions.is_present(client, self.now))
                .collect(),
            given_up: ids.filter(|&id| self.sessions.has_given_up(id)).collect(),
        })
    }

    pub(crate) fn health(&self) -> Health {
        Health {
            participation: self.peering.participation(),
            loss: self.peering.loss(),
            finished_pass: self.backlog.finished_pass(),
            behind: self.backlog.size(),
            unrepairable: self.backlog.count_unrepairable(),
            disputed: self.backlog.disputed,
            quarantined: self.store.stats().held.quarantined,
            repaired_inodes: self.stats.repaired_inodes,
            repaired_bytes: self.stats.repaired_bytes,
            inodes: self.store.stats().held.inodes,
            files: self.store.stats().held.files,
            sessions: self.sessions.count_open() as u64,
            space: self.space(),
        }
    }
}
