//! What a store should hold for one inode, worked out in the plainest way, stripe by stripe.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use sixfold_protocol::entry::{FragmentRange, LogEntry, ReplicaState};
use sixfold_protocol::item::Key;
use sixfold_protocol::metadata::{Life, Metadata};
use sixfold_protocol::{FRAGMENT, InodeId, Version};
use sixfold_store::{Replica, WalRecord};

/// Each stripe's version, and its fragment unless that is missing.
pub(crate) type Stripes = BTreeMap<u64, (u64, Option<Bytes>)>;

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Model {
    pub exists: bool,
    pub committed: Version,
    pub promised: u64,
    pub partial: bool,
    pub quarantined: Option<ReplicaState>,
    pub metadata: Metadata,
    /// The superseded entries, then the prepared ones.
    pub entries: Vec<Arc<LogEntry>>,
    pub items: BTreeMap<Key, Bytes>,
    pub stripes: Stripes,
}

pub(crate) fn stripes_of(fragment_range: &FragmentRange) -> Stripes {
    let stripes = fragment_range
        .extents
        .iter()
        .flat_map(|extent| extent.stripes.clone().map(|at| (at, extent.version)));
    stripes
        .map(|(at, version)| (at, (version, fragment_range.fragments.get(at).map(Bytes::copy_from_slice))))
        .collect()
}

/// The same entry with a run for each stripe. A restart may divide its runs where their versions change.
pub(crate) fn by_stripe(entry: &Arc<LogEntry>) -> Arc<LogEntry> {
    let (mut entry, runs) = (LogEntry::clone(entry), &entry.change.runs);
    entry.change.runs = runs.spans().flatten().flat_map(|stripe| runs.within(stripe..stripe + 1)).collect();
    Arc::new(entry)
}

impl Model {
    pub(crate) fn new(inode: InodeId) -> Self {
        Self { metadata: Metadata::initial(inode), ..Self::default() }
    }

    pub(crate) fn last(&self) -> Version {
        self.entries.last().map_or(self.committed, |entry| entry.version)
    }

    pub(crate) fn replica(&self) -> Replica {
        let Self { committed, promised, partial, .. } = *self;
        let prepared = self.way_to(self.last()).expect("the last log entry leads back to the committed one");
        let superseded = self.entries[..self.entries.len() - prepared.len()].to_vec();
        let recovery_entry = prepared.iter().any(|entry| entry.is_recovery_entry());
        let replica_state = ReplicaState { committed, last: self.last(), recovery_entry, promised, partial };
        Replica {
            replica_state,
            metadata: self.metadata.clone(),
            prepared,
            superseded,
            quarantined: self.quarantined,
            history: Default::default(),
        }
    }

    pub(crate) fn is_listed(&self) -> bool {
        (self.last() != Version::ZERO || self.partial)
            && self.metadata.life != Life::Gone
            && self.quarantined.is_none()
    }

    pub(crate) fn is_unsettled(&self) -> bool {
        let undecided = !self.entries.is_empty() || self.promised > self.last().epoch;
        let is_tombstone = self.metadata.life == Life::Gone && !self.partial;
        self.exists
            && !is_tombstone
            && self.quarantined.is_none()
            && (undecided || self.partial || !self.metadata.is_settled)
    }

    pub(crate) fn after(mut self, inode: InodeId, record: &WalRecord) -> Self {
        self.exists = true;
        match record {
            WalRecord::Note(_) | WalRecord::Eras(_) => unreachable!("the model has no ledger"),
            WalRecord::Keep(_) | WalRecord::Unkeep(_) | WalRecord::Mend(_) => {
                unreachable!("the model is of one version")
            }
            WalRecord::Accept(entry) => {
                let replaced = self.entries.iter().position(|earlier| earlier.is_recovery_entry());
                if let Some(replaced) = replaced.filter(|_| entry.is_recovery_entry()) {
                    self.entries.truncate(replaced);
                }
                self.entries.push(by_stripe(entry))
            }
            WalRecord::Committed(version) => {
                self.way_to(*version).iter().flatten().for_each(|entry| self.commit(entry))
            }
            WalRecord::Learn(entry) => self.commit(entry),
            WalRecord::Promise(epoch) => self.promised = self.promised.max(*epoch),
            WalRecord::Partial => {
                self.entries.retain(|entry| entry.is_recovery_entry());
                self.partial = true;
            }
            WalRecord::Patch(patch) => {
                self.write(&patch.items, &patch.holes, stripes_of(&patch.fragment_range))
            }
            WalRecord::Whole(version, metadata) => {
                self.entries.retain(|_| metadata.life != Life::Gone);
                self.partial = false;
                self.set_metadata(*version, metadata);
            }
            WalRecord::Quarantine => {
                (self.quarantined, self.partial) = (Some(self.replica().replica_state), true)
            }
            WalRecord::WriteOff | WalRecord::Forget | WalRecord::SetAside(_) => {
                unreachable!("the model is of what a store shows, and this hides the copy")
            }
            WalRecord::Restore => self.partial = self.quarantined.take().unwrap().partial,
            WalRecord::Discard => {
                self.entries.clear();
                (self.committed, self.metadata, self.partial) =
                    (Version::ZERO, Metadata::initial(inode), true);
            }
            WalRecord::Erase => return Self::new(inode),
        }
        let ahead =
            |entry: &&Arc<LogEntry>| entry.version > self.committed && self.way_to(entry.version).is_some();
        self.entries = self.entries.iter().filter(ahead).cloned().collect();
        Self { promised: self.promised.max(self.last().epoch), ..self }
    }

    /// The log entries to apply to reach `version`, if it can be reached.
    fn way_to(&self, version: Version) -> Option<Vec<Arc<LogEntry>>> {
        if version == self.committed {
            return Some(Vec::new());
        }
        let entry = self.entries.iter().find(|entry| entry.version == version && version > self.committed)?;
        let mut way = if entry.is_recovery_entry() { Vec::new() } else { self.way_to(entry.prev)? };
        way.push(entry.clone());
        Some(way)
    }

    fn commit(&mut self, entry: &LogEntry) {
        let change = &entry.change;
        let version_of = |stripe| match &change.sequel {
            Some(sequel) if sequel.stripes.contains(&stripe) => sequel.version,
            _ => entry.version.stripe_version(),
        };
        let fragments = change
            .runs
            .iter()
            .flat_map(|(first, run)| (first..).zip(run.chunks(FRAGMENT).map(|c| run.slice_ref(c))));
        self.write(
            &change.items,
            &change.holes,
            fragments.map(|(at, fragment)| (at, (version_of(at), Some(fragment)))).collect(),
        );
        self.set_metadata(entry.version, &change.metadata);
    }

    fn set_metadata(&mut self, version: Version, metadata: &Metadata) {
        (self.committed, self.metadata) = (version, metadata.clone());
        if metadata.life == Life::Gone {
            (self.items, self.stripes) = Default::default();
        }
    }

    fn write(&mut self, items: &BTreeMap<Key, Option<Bytes>>, holes: &[Range<u64>], stripes: Stripes) {
        self.items.retain(|key, _| !items.contains_key(key));
        self.items.extend(items.iter().filter_map(|(key, value)| Some((key.clone(), value.clone()?))));
        self.stripes.retain(|stripe, _| !holes.iter().any(|hole| hole.contains(stripe)));
        self.stripes.extend(stripes);
    }
}
