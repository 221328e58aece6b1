//! What each WAL record does to an inode. A running store and the replay of its WAL both come through here.

use std::mem::take;

use serde::{Deserialize, Serialize};
use sixfold_protocol::entry::{LogEntry, ReplicaState};
use sixfold_protocol::metadata::{Life, Metadata};
use sixfold_protocol::{FRAGMENT, InodeId, Version};
use xxhash_rust::xxh3::xxh3_64;

use crate::memtable::{Below, Dead, Delta, Memtable};
use crate::record::{entry_without, last_recovery_entry};
use crate::span::{STRIDE, Span};
use crate::{Replica, WalRecord};

/// An inode's row in the index. It has the prepared entries, so they outlive the WAL.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct State {
    pub replica: Replica,
    /// For each superseded entry and then each prepared one, where its bulk fragments are.
    pub bulk: Vec<Vec<Span>>,
    /// False if the inode has had no WAL record, or was erased by its last.
    pub exists: bool,
}

/// For each [kind of row](crate::row::Kind) that an inode can have, whether it has one.
#[derive(Clone, Copy)]
pub(crate) struct Filing {
    pub inode: bool,
    pub tombstone: bool,
    pub unsettled: bool,
    pub bulk: bool,
    pub quarantined: bool,
}

impl State {
    pub(crate) fn absent(inode: InodeId) -> Self {
        let (replica_state, metadata) = (ReplicaState::default(), Metadata::initial(inode));
        let replica = Replica {
            replica_state,
            metadata,
            prepared: Vec::new(),
            superseded: Vec::new(),
            quarantined: None,
        };
        Self { replica, bulk: Vec::new(), exists: false }
    }

    /// Does what `record` says. `bulk` says where its bulk fragments went.
    pub(crate) fn apply(
        &mut self,
        inode: InodeId,
        record: WalRecord,
        bulk: Vec<Span>,
        memtable: &mut Memtable,
    ) {
        let (delta, dead) = (memtable.deltas.entry(inode).or_default(), &mut memtable.dead);
        let (fragments_before, stripes_before) = (delta.spans.fragments_in_memory, self.stripes());
        if !std::mem::replace(&mut self.exists, true) && delta.below == Below::Shown {
            delta.below = Below::Nothing;
        }
        match record {
            WalRecord::Accept(entry) => {
                self.replica.prepared.push(entry);
                self.bulk.push(bulk);
            }
            WalRecord::Committed(version) => self.commit_through(version, delta, dead),
            WalRecord::Learn(entry) => {
                self.commit(&entry, bulk, delta, dead);
                self.drop_passed(dead);
            }
            WalRecord::Promise(epoch) => self.promise(epoch),
            WalRecord::Partial => {
                self.retain(dead, LogEntry::is_recovery_entry);
                self.replica.replica_state.partial = true;
            }
            WalRecord::Patch(patch) => delta.patch(&patch, bulk, dead),
            WalRecord::Whole(version, metadata) => {
                if metadata.life == Life::Gone {
                    self.retain(dead, |_| false);
                    delta.clear(dead);
                }
                self.replica.replica_state =
                    ReplicaState { committed: version, partial: false, ..self.replica.replica_state };
                self.replica.metadata = metadata;
                self.drop_passed(dead);
            }
            WalRecord::Quarantine => {
                self.replica.quarantined.get_or_insert(self.replica.replica_state);
                self.replica.replica_state.partial = true;
            }
            WalRecord::Restore => {
                let Replica { replica_state, quarantined, .. } = &mut self.replica;
                replica_state.partial = quarantined.take().unwrap_or(*replica_state).partial;
            }
            WalRecord::Erase => {
                self.retain(dead, |_| false);
                delta.clear(dead);
                *self = Self::absent(inode);
            }
        }
        memtable.extent_store_bytes -= fragments_before * STRIDE as u64;
        memtable.extent_store_bytes += delta.spans.fragments_in_memory * STRIDE as u64;
        memtable.deleted_stripes =
            memtable.deleted_stripes.saturating_add(stripes_before.saturating_sub(self.stripes()));
        memtable.may_free |=
            delta.below == Below::Cleared || delta.spans.iter().len() > 0 || !dead.is_empty();
        self.restate();
    }

    /// Drops the log entries, superseded or prepared, that fail a test. It is given them in order.
    pub(crate) fn retain(&mut self, dead: &mut Dead, mut keep: impl FnMut(&LogEntry) -> bool) {
        let Replica { prepared, superseded, .. } = &mut self.replica;
        for (entry, bulk) in take(superseded).into_iter().chain(take(prepared)).zip(take(&mut self.bulk)) {
            if keep(&entry) {
                prepared.push(entry);
                self.bulk.push(bulk);
            } else {
                dead.extend(bulk.iter().filter_map(Span::addresses));
            }
        }
        self.restate();
    }

    /// Drops the log entries that the committed version has passed by. A later recovery entry may be decided, so
    /// it stays.
    fn drop_passed(&mut self, dead: &mut Dead) {
        let committed = self.replica.replica_state.committed;
        let mut tip = committed;
        self.retain(dead, |entry| {
            let ahead = if entry.is_recovery_entry() { entry.version > committed } else { entry.prev == tip };
            tip = if ahead { entry.version } else { tip };
            ahead
        });
    }

    fn commit_through(&mut self, version: Version, delta: &mut Delta, dead: &mut Dead) {
        for entry in self.replica.entries_through(version).unwrap_or_default().to_vec() {
            let mut held = self.replica.entries_mut().zip(&mut self.bulk);
            let bulk = held.find_map(|(held, bulk)| (held.version == entry.version).then(|| take(bulk)));
            drop(held);
            self.commit(&entry, bulk.unwrap_or_default(), delta, dead);
        }
        self.drop_passed(dead);
    }

    pub(crate) fn has_bulk(&self) -> bool {
        self.bulk.iter().any(|spans| !spans.is_empty())
    }

    /// Roughly the memory that it takes with its bulk fragments. It comes out the same when read from the index,
    /// which lacks those.
    pub(crate) fn weight(&self) -> usize {
        let Replica { metadata, prepared, superseded, .. } = &self.replica;
        let entries = superseded.iter().chain(prepared).zip(&self.bulk).map(|(entry, bulk)| {
            let is_left_out = |span: &&Span| entry.change.runs.get(span.stripes.start).is_none();
            entry.weight()
                + bulk.iter().filter(is_left_out).map(|span| span.count() as usize * FRAGMENT).sum::<usize>()
        });
        metadata.weight() + entries.sum::<usize>()
    }

    /// The state as the index has it.
    pub(crate) fn without_bulk_fragments(&self) -> Self {
        let mut state = self.clone();
        for (entry, bulk) in state.replica.entries_mut().zip(&self.bulk) {
            *entry = entry_without(entry, bulk);
        }
        state
    }

    /// Whether anti-entropy passes compare this inode.
    pub(crate) fn is_listed(&self) -> bool {
        let Replica { replica_state, metadata, quarantined, .. } = &self.replica;
        (replica_state.last != Version::ZERO || replica_state.partial)
            && metadata.life != Life::Gone
            && quarantined.is_none()
    }

    /// What the inode adds to its bucket's digest.
    pub(crate) fn digest(&self, inode: InodeId) -> u64 {
        let ReplicaState { last, partial, .. } = self.replica.replica_state;
        let words = [inode.0, last.epoch, last.seq, last.term.0, partial.into()];
        if self.is_listed() { xxh3_64(words.map(u64::to_le_bytes).as_flattened()) } else { 0 }
    }

    /// Whether a server may have to finish something here unasked. Tombstones have a queue of their own.
    pub(crate) fn is_unsettled(&self) -> bool {
        let Replica { replica_state, metadata, prepared, .. } = &self.replica;
        let undecided = !prepared.is_empty() || replica_state.promised > replica_state.last.epoch;
        let is_set_apart = self.replica.is_tombstone() || self.replica.quarantined.is_some();
        self.exists && !is_set_apart && (undecided || replica_state.partial || !metadata.is_settled)
    }

    /// Which rows of the index the state takes.
    pub(crate) fn filing(&self) -> Filing {
        let tombstone = self.replica.is_tombstone();
        Filing {
            inode: self.exists && !tombstone,
            tombstone,
            unsettled: self.is_unsettled(),
            bulk: self.has_bulk(),
            quarantined: self.replica.quarantined.is_some(),
        }
    }

    fn commit(&mut self, entry: &LogEntry, bulk: Vec<Span>, delta: &mut Delta, dead: &mut Dead) {
        delta.apply(entry, bulk, dead);
        self.replica.metadata.clone_from(&entry.change.metadata);
        self.replica.replica_state.committed = entry.version;
    }

    fn stripes(&self) -> u64 {
        self.replica.metadata.stripes
    }

    fn promise(&mut self, epoch: u64) {
        self.replica.replica_state.promised = self.replica.replica_state.promised.max(epoch);
    }

    /// Brings up to date what follows from the rest: which log entries are superseded, and the replica state.
    fn restate(&mut self) {
        let Replica { replica_state, prepared, superseded, .. } = &mut self.replica;
        superseded.extend(prepared.drain(..last_recovery_entry(prepared)));
        replica_state.last = prepared.last().map_or(replica_state.committed, |entry| entry.version);
        replica_state.recovery_entry = prepared.first().is_some_and(|entry| entry.is_recovery_entry());
        let epoch = replica_state.last.epoch;
        self.promise(epoch);
    }
}
