//! What a store should hold for one inode, worked out in the plainest way, stripe by stripe.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use sixfold_proto::head::{Head, Life};
use sixfold_proto::item::Key;
use sixfold_proto::record::{Fragment, Record, Standing};
use sixfold_proto::{CELL, InodeId, Stamp};
use sixfold_store::{Entry, Replica};

/// Each stripe's version, and its cell unless that is missing.
pub(crate) type Stripes = BTreeMap<u64, (u64, Option<Bytes>)>;

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Model {
    pub exists: bool,
    pub saved: Stamp,
    pub promised: u64,
    pub partial: bool,
    pub quarantined: Option<Standing>,
    pub head: Head,
    /// The shelved records, then the pending ones.
    pub records: Vec<Arc<Record>>,
    pub items: BTreeMap<Key, Bytes>,
    pub stripes: Stripes,
}

pub(crate) fn stripes_of(fragment: &Fragment) -> Stripes {
    let stripes =
        fragment.extents.iter().flat_map(|extent| extent.stripes.clone().map(|at| (at, extent.version)));
    stripes.map(|(at, version)| (at, (version, fragment.cells.get(at).map(Bytes::copy_from_slice)))).collect()
}

impl Model {
    pub(crate) fn new(inode: InodeId) -> Self {
        Self { head: Head::initial(inode), ..Self::default() }
    }

    pub(crate) fn last(&self) -> Stamp {
        self.records.last().map_or(self.saved, |record| record.stamp)
    }

    pub(crate) fn replica(&self) -> Replica {
        let Self { saved, promised, partial, .. } = *self;
        let pending = self.way_to(self.last()).expect("the last record leads back to the saved one");
        let shelved = self.records[..self.records.len() - pending.len()].to_vec();
        let barrier = pending.iter().any(|record| record.is_barrier());
        let standing = Standing { saved, last: self.last(), barrier, promised, partial };
        Replica { standing, head: self.head.clone(), pending, shelved, quarantined: self.quarantined }
    }

    pub(crate) fn is_listed(&self) -> bool {
        (self.last() != Stamp::ZERO || self.partial)
            && self.head.life != Life::Gone
            && self.quarantined.is_none()
    }

    pub(crate) fn is_unsettled(&self) -> bool {
        let undecided = !self.records.is_empty() || self.promised > self.last().epoch;
        let is_tombstone = self.head.life == Life::Gone && !self.partial;
        self.exists
            && !is_tombstone
            && self.quarantined.is_none()
            && (undecided || self.partial || self.head.has_chores())
    }

    pub(crate) fn after(mut self, inode: InodeId, entry: &Entry) -> Self {
        self.exists = true;
        match entry {
            Entry::Accept(record) => self.records.push(record.clone()),
            Entry::Saved(stamp) => self.way_to(*stamp).iter().flatten().for_each(|record| self.save(record)),
            Entry::Learn(record) => self.save(record),
            Entry::Promise(epoch) => self.promised = self.promised.max(*epoch),
            Entry::Partial => {
                self.records.retain(|record| record.is_barrier());
                self.partial = true;
            }
            Entry::Patch(patch) => self.write(&patch.items, &patch.holes, stripes_of(&patch.fragment)),
            Entry::Whole(stamp, head) => {
                self.records.retain(|_| head.life != Life::Gone);
                self.partial = false;
                self.set_head(*stamp, head);
            }
            Entry::Quarantine => (self.quarantined, self.partial) = (Some(self.replica().standing), true),
            Entry::Restore => self.partial = self.quarantined.take().unwrap().partial,
            Entry::Erase => return Self::new(inode),
        }
        let ahead = |record: &&Arc<Record>| record.stamp > self.saved && self.way_to(record.stamp).is_some();
        self.records = self.records.iter().filter(ahead).cloned().collect();
        Self { promised: self.promised.max(self.last().epoch), ..self }
    }

    /// The records to apply to reach `stamp`, if it can be reached.
    fn way_to(&self, stamp: Stamp) -> Option<Vec<Arc<Record>>> {
        if stamp == self.saved {
            return Some(Vec::new());
        }
        let record = self.records.iter().find(|record| record.stamp == stamp && stamp > self.saved)?;
        let mut way = if record.is_barrier() { Vec::new() } else { self.way_to(record.prev)? };
        way.push(record.clone());
        Some(way)
    }

    fn save(&mut self, record: &Record) {
        let change = &record.change;
        let cells = change
            .runs
            .iter()
            .flat_map(|(first, run)| (first..).zip(run.chunks(CELL).map(|c| run.slice_ref(c))));
        self.write(
            &change.items,
            &change.holes,
            cells.map(|(at, cell)| (at, (record.stamp.stripe_version(), Some(cell)))).collect(),
        );
        self.set_head(record.stamp, &change.head);
    }

    fn set_head(&mut self, stamp: Stamp, head: &Head) {
        (self.saved, self.head) = (stamp, head.clone());
        if head.life == Life::Gone {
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
