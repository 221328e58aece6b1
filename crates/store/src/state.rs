//! What each WAL record does to an inode. A running store and the replay of its WAL both come through here.

use std::mem::take;
use std::sync::Arc;

use sixfold_protocol::entry::{Change, LogEntry, ReplicaState};
use sixfold_protocol::metadata::{Life, Metadata};
use sixfold_protocol::runs::Fragments;
use sixfold_protocol::{FRAGMENT, InodeId, Version};
use xxhash_rust::xxh3::xxh3_64;

use crate::memtable::{Delta, Memtables};
use crate::record::{entry_without, last_recovery_entry, leading_to};
use crate::span::{Dead, Span};
use crate::{Aside, Replica, WalRecord};

/// All that the store has of an inode but its items and committed fragments.
#[derive(Clone)]
pub(crate) struct State {
    replica: Replica,
    /// For each superseded entry and then each prepared one, where its bulk fragments are.
    bulk: Vec<Vec<Span>>,
    /// False if the inode has had no WAL record, or was erased by its last.
    exists: bool,
    /// While the replica is written off, the absent one that is shown in its place.
    stand_in: Option<Box<Replica>>,
    /// It was written off by [`WalRecord::Forget`].
    is_forgotten: bool,
    aside: Option<Box<Aside>>,
    /// It is known that the inode's deletion has cleared all its items and fragments, and that none has come since.
    is_cleared: bool,
}

/// A [`State`] as the index has it. The prepared entries are there too, so that they outlive the WAL, but without
/// their bulk fragments.
#[derive(Clone, PartialEq)]
pub(crate) struct InodeRow {
    pub inode: InodeId,
    pub replica: Replica,
    pub bulk: Vec<Vec<Span>>,
    pub is_written_off: bool,
    pub is_forgotten: bool,
    pub aside: Option<Aside>,
}

/// Which [kinds of row](crate::format::row::Kind) an inode has in the index.
#[derive(Clone, Copy)]
pub(crate) struct Rows {
    pub inode: bool,
    pub tombstone: bool,
    pub unsettled: bool,
    pub bulk: bool,
    pub quarantined: bool,
    pub aside: bool,
}

impl State {
    pub(crate) fn absent(inode: InodeId) -> Self {
        let (replica_state, prepared, superseded, quarantined, history) = Default::default();
        let replica = Replica {
            replica_state,
            metadata: Metadata::initial(inode),
            prepared,
            superseded,
            quarantined,
            history,
        };
        Self {
            replica,
            bulk: Vec::new(),
            exists: false,
            stand_in: None,
            is_forgotten: false,
            aside: None,
            is_cleared: false,
        }
    }

    /// Does what `record` says. `bulk` says where its bulk fragments went.
    pub(crate) fn apply(
        &mut self,
        inode: InodeId,
        record: WalRecord,
        bulk: Vec<Span>,
        memtables: &mut Memtables,
    ) {
        if let WalRecord::Keep(_) = record {
            // An inode that has been erased has lost its count.
            let made = &mut self.replica.history.layers_made;
            *made = memtables.dropped_layers(inode).map(|layer| layer + 1).fold(*made, u32::max);
        }
        memtables.edit(inode, bulk.iter().map(Span::count).sum(), |delta, dead| {
            let stripes_before = self.stripes();
            if !std::mem::replace(&mut self.exists, true) {
                delta.mark_new();
            }
            let stays_clear = (self.is_cleared || !self.is_gone()) && !matches!(record, WalRecord::Patch(_));
            self.apply_to(inode, record, bulk, delta, dead);
            self.is_cleared = stays_clear && self.is_gone();
            self.replica.replica_state.partial |= self.aside.is_some();
            self.derive_replica_state();
            stripes_before.saturating_sub(self.stripes())
        });
    }

    fn apply_to(
        &mut self,
        inode: InodeId,
        record: WalRecord,
        bulk: Vec<Span>,
        delta: &mut Delta,
        dead: &mut Dead,
    ) {
        match record {
            WalRecord::Accept(entry) => {
                if entry.is_recovery_entry() {
                    let mut is_before_recovery = true;
                    self.retain(dead, |earlier| {
                        is_before_recovery &= !earlier.is_recovery_entry();
                        is_before_recovery
                    });
                }
                self.replica.prepared.push(entry);
                self.bulk.push(bulk);
            }
            WalRecord::Committed(version) => self.commit_through(version, delta, dead),
            WalRecord::Learn(entry) => {
                self.commit(entry, bulk, delta, dead);
                self.drop_passed(dead);
            }
            WalRecord::Promise(epoch) => self.promise(epoch),
            WalRecord::Partial => {
                self.retain(dead, LogEntry::is_recovery_entry);
                self.replica.replica_state.partial = true;
            }
            WalRecord::Patch(patch) => {
                if !self.replica.history.kept.is_empty() {
                    delta.note_patch(&patch, !self.replica.replica_state.partial);
                }
                delta.patch(patch, bulk, dead);
            }
            WalRecord::Keep(keep) => self.replica.history.keep(keep, delta),
            WalRecord::Unkeep(eras) => self
                .replica
                .history
                .drop_where(delta, |it| eras.start <= it.eras.start && it.eras.end <= eras.end),
            WalRecord::Mend(fragments) => self.replica.history.mend(&fragments, delta),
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
            WalRecord::Quarantine | WalRecord::WriteOff | WalRecord::Forget => {
                self.replica.quarantined.get_or_insert(self.replica.replica_state);
                self.replica.replica_state.partial = true;
                self.stand_in =
                    (!matches!(record, WalRecord::Quarantine)).then(|| stand_in(inode, &self.replica));
                self.is_forgotten = matches!(record, WalRecord::Forget);
            }
            WalRecord::Restore => {
                (self.stand_in, self.is_forgotten) = (None, false);
                let Replica { replica_state, quarantined, .. } = &mut self.replica;
                replica_state.partial = quarantined.take().unwrap_or(*replica_state).partial;
            }
            WalRecord::Discard => {
                self.retain(dead, |_| false);
                let promised = self.replica.replica_state.promised;
                self.replica =
                    Replica { history: take(&mut self.replica.history), ..Self::absent(inode).replica };
                self.replica.replica_state =
                    ReplicaState { promised, partial: true, ..ReplicaState::default() };
            }
            WalRecord::SetAside(aside) => self.aside = Some(Box::new(aside)),
            WalRecord::Note(_) | WalRecord::Eras(_) => unreachable!("the ledger has taken it"),
            WalRecord::Erase => {
                self.retain(dead, |_| false);
                self.replica.history.drop_where(delta, |_| true);
                // To clear it again would cost the checkpoint two scans.
                if !self.is_cleared {
                    delta.clear(dead);
                }
                *self = Self::absent(inode);
            }
        }
    }

    /// Puts the bulk fragments back into the log entries after a restart. `loaded` has the good fragments of each
    /// list in [`bulk`](Self::bulk). If one is missing, its entry and all after it are forgotten, as if the disk were
    /// older: a recovery relies on all of any entry that it is shown. Returns whether every fragment was good.
    pub(crate) fn load_bulk(&mut self, dead: &mut Dead, loaded: Vec<Fragments>) -> bool {
        let first_bad =
            self.replica.entries_mut().zip(&self.bulk).zip(loaded).position(|((entry, bulk), fragments)| {
                let runs = &mut Arc::make_mut(entry).change.runs;
                for (first, run) in bulk.iter().flat_map(|span| fragments.within(span.stripes.clone())) {
                    runs.insert(first, run);
                }
                fragments.count() as u64 != bulk.iter().map(Span::count).sum::<u64>()
            });
        let Some(mut good) = first_bad.map(|count| 0..count) else { return true };
        self.retain(dead, |_| good.next().is_some());
        false
    }

    pub(crate) fn to_row(&self, inode: InodeId) -> InodeRow {
        assert!(
            self.exists && self.is_consistent(),
            "inode {inode} would be stored as {:?}",
            self.replica.replica_state
        );
        let mut replica = self.replica.clone();
        for (entry, bulk) in replica.entries_mut().zip(&self.bulk) {
            *entry = entry_without(entry, bulk);
        }
        let (is_written_off, is_forgotten) = (self.stand_in.is_some(), self.is_forgotten);
        InodeRow {
            inode,
            replica,
            bulk: self.bulk.clone(),
            is_written_off,
            is_forgotten,
            aside: self.aside(),
        }
    }

    /// Returns `None` for a row that [`to_row`](Self::to_row) cannot have made.
    pub(crate) fn from_row(row: InodeRow) -> Option<Self> {
        let InodeRow { inode, replica, bulk, is_written_off, is_forgotten, aside } = row;
        let stand_in = is_written_off.then(|| stand_in(inode, &replica));
        Some(Self {
            replica,
            bulk,
            exists: true,
            stand_in,
            is_forgotten,
            aside: aside.map(Box::new),
            is_cleared: false,
        })
        .filter(Self::is_consistent)
    }

    /// Whether what [`derive_replica_state`](Self::derive_replica_state) derives agrees with the log entries.
    fn is_consistent(&self) -> bool {
        let Replica { replica_state, prepared, superseded, .. } = &self.replica;
        self.bulk.len() == superseded.len() + prepared.len()
            && replica_state.last == prepared.last().map_or(replica_state.committed, |entry| entry.version)
            && replica_state.promised >= replica_state.last.epoch
    }

    pub(crate) fn replica(&self) -> &Replica {
        self.stand_in.as_deref().unwrap_or(&self.replica)
    }

    /// Where the copy stands, or would stand if its quarantine ended. It is `None` if nothing is left to compare.
    pub(crate) fn holding(&self) -> Option<ReplicaState> {
        let quarantined = self.replica.quarantined.filter(|_| !self.is_forgotten);
        quarantined.or(self.is_listed().then_some(self.replica.replica_state))
    }

    /// The layers of the kept versions, also of a copy that is written off.
    pub(crate) fn layers(&self) -> Vec<u32> {
        self.replica.history.layers()
    }

    pub(crate) fn is_forgotten(&self) -> bool {
        self.is_forgotten
    }

    pub(crate) fn aside(&self) -> Option<Aside> {
        self.aside.as_deref().copied()
    }

    pub(crate) fn exists(&self) -> bool {
        self.exists
    }

    pub(crate) fn bulk(&self) -> &[Vec<Span>] {
        &self.bulk
    }

    pub(crate) fn has_bulk(&self) -> bool {
        self.bulk.iter().any(|spans| !spans.is_empty())
    }

    /// Whether anti-entropy compares this inode.
    pub(crate) fn is_listed(&self) -> bool {
        let Replica { replica_state, metadata, quarantined, history, .. } = &self.replica;
        (replica_state.last != Version::ZERO || replica_state.partial)
            && (metadata.life != Life::Gone || !history.kept.is_empty())
            && quarantined.is_none()
            && self.aside.is_none()
    }

    /// What the inode adds to its bucket's digest. The index keeps the digests, so this is part of the disk format.
    pub(crate) fn digest(&self, inode: InodeId) -> u64 {
        let ReplicaState { committed, last, partial, .. } = self.replica.replica_state;
        // Nobody will ever commit a recovery entry that follows a deletion.
        let last = if self.replica.is_deleted() { committed } else { last };
        let words = [inode.0, last.epoch, last.seq, last.term.0, partial.into()];
        if self.is_listed() { xxh3_64(words.map(u64::to_le_bytes).as_flattened()) } else { 0 }
    }

    /// Roughly the memory that the state takes with its bulk fragments. It comes out the same for a state that was
    /// read from the index, which lacks those.
    pub(crate) fn weight(&self) -> usize {
        let Replica { metadata, prepared, superseded, .. } = &self.replica;
        let entries = superseded.iter().chain(prepared).zip(&self.bulk).map(|(entry, bulk)| {
            let is_left_out = |span: &&Span| entry.change.runs.get(span.stripes.start).is_none();
            entry.weight()
                + bulk.iter().filter(is_left_out).map(|span| span.count() as usize * FRAGMENT).sum::<usize>()
        });
        metadata.weight() + entries.sum::<usize>()
    }

    /// Whether a server may have to finish something here unasked. Tombstones have a queue of their own.
    pub(crate) fn is_unsettled(&self) -> bool {
        let Replica { replica_state, metadata, prepared, .. } = &self.replica;
        let undecided = !prepared.is_empty() || replica_state.promised > replica_state.last.epoch;
        let is_set_apart =
            self.replica.is_deleted() || self.replica.quarantined.is_some() || self.aside.is_some();
        self.exists && !is_set_apart && (undecided || replica_state.partial || !metadata.is_settled)
    }

    pub(crate) fn rows(&self) -> Rows {
        let tombstone = self.replica.is_tombstone();
        Rows {
            inode: self.exists && !tombstone,
            tombstone,
            unsettled: self.is_unsettled(),
            bulk: self.has_bulk(),
            quarantined: self.replica.quarantined.is_some(),
            aside: self.aside.is_some(),
        }
    }

    /// Drops the log entries that fail a test, which is given the superseded and then the prepared ones, in order.
    fn retain(&mut self, dead: &mut Dead, mut keep: impl FnMut(&LogEntry) -> bool) {
        let Replica { prepared, superseded, .. } = &mut self.replica;
        prepared.splice(..0, take(superseded));
        let mut kept = 0;
        prepared.retain(|entry| {
            let is_kept = keep(entry);
            if is_kept {
                kept += 1;
            } else {
                dead.extend(self.bulk.remove(kept).iter().filter_map(Span::addresses));
            }
            is_kept
        });
        self.derive_replica_state();
    }

    /// Drops the log entries that no longer follow on from the committed version. A recovery entry with a later
    /// version stays, since its recovery may have been decided with this server's vote.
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
        let Replica { replica_state, prepared, superseded, metadata, .. } = &mut self.replica;
        let lists = [(superseded.len(), prepared), (0, superseded)];
        let found = lists
            .into_iter()
            .find_map(|(first, entries)| Some((first, leading_to(entries, version)?, entries)));
        if let Some((first, places, entries)) = found.filter(|_| version != replica_state.committed) {
            // The spans move to the delta with their entries, and so are not counted as dead.
            let bulk = self.bulk.drain(first + places.start..first + places.end);
            for (entry, bulk) in entries.drain(places).zip(bulk) {
                *metadata = delta.apply(entry.version, change_of(entry), bulk, dead);
            }
            replica_state.committed = version;
        }
        self.drop_passed(dead);
    }

    fn commit(&mut self, entry: Arc<LogEntry>, bulk: Vec<Span>, delta: &mut Delta, dead: &mut Dead) {
        self.replica.replica_state.committed = entry.version;
        self.replica.metadata = delta.apply(entry.version, change_of(entry), bulk, dead);
    }

    fn is_gone(&self) -> bool {
        self.replica.metadata.life == Life::Gone
    }

    fn stripes(&self) -> u64 {
        self.replica.metadata.stripes
    }

    fn promise(&mut self, epoch: u64) {
        self.replica.replica_state.promised = self.replica.replica_state.promised.max(epoch);
    }

    /// Brings up to date what follows from the log entries: which are superseded, the last version, and the promise.
    fn derive_replica_state(&mut self) {
        let Replica { replica_state, prepared, superseded, .. } = &mut self.replica;
        superseded.extend(prepared.drain(..last_recovery_entry(prepared)));
        replica_state.last = prepared.last().map_or(replica_state.committed, |entry| entry.version);
        replica_state.recovery_entry = prepared.first().is_some_and(|entry| entry.is_recovery_entry());
        let epoch = replica_state.last.epoch;
        self.promise(epoch);
    }
}

/// Usually nothing else refers to a committed entry, and its parts need no copies.
fn change_of(entry: Arc<LogEntry>) -> Change<FRAGMENT> {
    Arc::try_unwrap(entry).map_or_else(|shared| shared.change.clone(), |entry| entry.change)
}

fn stand_in(inode: InodeId, written_off: &Replica) -> Box<Replica> {
    Box::new(Replica { quarantined: written_off.quarantined, ..State::absent(inode).replica })
}
