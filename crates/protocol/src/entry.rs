//! Log entries: the only way in which an object changes.
//!
//! An object is its [`Metadata`], a map of items and a row of stripes. Its history is a chain of log entries, each
//! written by the **leader**: the client that held its lock. A log entry is **prepared** on a server until that server
//! hears that it is **committed**, which means synced on five. Only then is it applied over what came before, so
//! nothing ever needs undoing.
//!
//! A log entry sets values and never reads them. Applying it twice, or over a copy that is already
//! partly newer, does no harm; recovery and repair both rely on that.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::Deserialize;

use crate::admission::{Dependencies, raise};
use crate::audit::Debts;
use crate::item::Key;
use crate::metadata::Metadata;
use crate::runs::{Fragments, Runs, Stripes};
use crate::{DATA_FRAGMENTS, FRAGMENT, GrantId, OpId, SET_SIZE, STRIPE, Version};

/// What a log entry does to an object. The leader has the data in whole stripes, and each server in fragments.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Change<const UNIT: usize> {
    /// The new metadata. If it says [`Gone`](crate::metadata::Life::Gone), all items and stripes are deleted too.
    pub metadata: Metadata,
    /// Items that are set, or removed.
    pub items: BTreeMap<Key, Option<Bytes>>,
    /// Stripes that become holes, before `runs` are written.
    pub holes: Vec<Range<u64>>,
    /// Stripes that are written.
    pub runs: Runs<UNIT>,
    /// The writes that have run, for the stores to keep as [receipts](crate::ledger).
    pub receipts: Vec<OpId>,
    /// What those writes rest on in other sets, for the stores to keep as [marks](crate::admission).
    pub dependencies: Dependencies,
    /// The receipts that their clients have had from those sets.
    pub debts: Debts,
    /// Stripes of `runs` that go on from the entry before, with the version that they share with that one's.
    pub sequel: Option<Extent>,
}

impl<const UNIT: usize> Change<UNIT> {
    /// Makes `stripes` a hole.
    pub fn punch(&mut self, stripes: Range<u64>) {
        self.runs.remove(stripes.clone());
        self.holes.push(stripes);
    }

    /// Makes this change do what `later` does as well.
    pub fn absorb(&mut self, later: Self) {
        (self.metadata, self.sequel) = (later.metadata, None);
        self.items.extend(later.items);
        self.receipts.extend(later.receipts);
        self.debts.extend(later.debts);
        self.depend_on(&later.dependencies);
        later.holes.into_iter().for_each(|hole| self.punch(hole));
        later.runs.iter().for_each(|(first, bytes)| self.runs.insert(first, bytes.clone()));
    }

    /// Notes that the change rests on what other sets had by then.
    pub fn depend_on(&mut self, dependencies: &Dependencies) {
        for (set, positions) in dependencies {
            raise(self.dependencies.entry(*set).or_default(), positions);
        }
    }

    /// The same change with its data in another form.
    pub fn with_runs<const OTHER: usize>(&self, runs: Runs<OTHER>) -> Change<OTHER> {
        Change {
            metadata: self.metadata.clone(),
            items: self.items.clone(),
            holes: self.holes.clone(),
            runs,
            receipts: self.receipts.clone(),
            dependencies: self.dependencies.clone(),
            debts: self.debts.clone(),
            sequel: self.sequel.clone(),
        }
    }

    /// The stripes that the change writes, with the versions that they get from the log entry that makes `version`.
    pub fn extents(&self, version: Version) -> impl Iterator<Item = Extent> {
        let Extent { stripes: shared, version: sequel } =
            self.sequel.clone().unwrap_or(Extent { stripes: 0..0, version: 0 });
        let own = version.stripe_version();
        self.runs.spans().flat_map(move |Range { start, end }| {
            let (from, to) = (shared.start.clamp(start, end), shared.end.clamp(start, end));
            let parts = [(start..from, own), (from..to, sequel), (to..end, own)].into_iter();
            parts
                .filter(|(stripes, _)| !stripes.is_empty())
                .map(|(stripes, version)| Extent { stripes, version })
        })
    }
}

/// The changes of a batch of operations, as their leader collects them.
pub type Batch = Change<STRIPE>;

/// One server's copy of a log entry, with that server's fragments of the data.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct LogEntry {
    /// The version that the entry makes.
    pub version: Version,
    /// The version that the entry builds on.
    pub prev: Version,
    /// By slot, the grant under which each server may accept the entry. A server with no grant buffers the entry, and
    /// applies it only once it has committed.
    pub members: [Option<GrantId>; SET_SIZE],
    /// What the entry does, with this server's fragments.
    pub change: Change<FRAGMENT>,
    /// More of the data, which is kept only while the entry is prepared.
    pub redundancy: Redundancy,
}

/// What lets a recovery decode a prepared entry from fewer than four servers.
///
/// The four servers with data fragments form a ring, and each has the next one's fragments too. Any
/// three servers of the six include one to three of the ring, so one of those has fragments that are not the three's own.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub enum Redundancy {
    /// Nothing: this server has parity fragments.
    None,
    /// The fragments with the next index.
    Neighbour(Fragments),
    /// The fragments with index 0, which close the ring.
    First(Fragments),
    /// All the data. This makes the log entry a **recovery entry**: the verdict of a recovery, which stands in
    /// for everything prepared after `prev`.
    Whole(Stripes),
}

impl Redundancy {
    /// What a log entry adds for the server that has the fragments with `index`. `fragments` gives those of any index.
    pub fn in_ring(index: usize, fragments: impl FnOnce(usize) -> Fragments) -> Self {
        match index + 1 {
            next @ ..DATA_FRAGMENTS => Self::Neighbour(fragments(next)),
            DATA_FRAGMENTS => Self::First(fragments(0)),
            _ => Self::None,
        }
    }
}

impl LogEntry {
    /// Whether this log entry is the verdict of a recovery.
    pub fn is_recovery_entry(&self) -> bool {
        matches!(self.redundancy, Redundancy::Whole(_))
    }

    /// Roughly the memory that it takes, which is more than its encoding does.
    pub fn weight(&self) -> usize {
        let Change { metadata, items, holes, runs, receipts, dependencies, debts, sequel: _ } = &self.change;
        let redundancy = match &self.redundancy {
            Redundancy::None => 0,
            Redundancy::Neighbour(fragments) | Redundancy::First(fragments) => fragments.count() * FRAGMENT,
            Redundancy::Whole(stripes) => stripes.count() * STRIPE,
        };
        let item =
            |(key, value): (&Key, &Option<Bytes>)| 128 + key.0.len() + value.as_ref().map_or(0, Bytes::len);
        let changes = items.iter().map(item).sum::<usize>() + holes.len() * 256 + runs.count() * FRAGMENT;
        let for_ledger = size_of_val(&receipts[..]) + (dependencies.len() + debts.len()) * 256;
        size_of::<Self>() + metadata.weight() + changes + redundancy + for_ledger
    }
}

/// How far one server's copy of a log has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Deserialize)]
pub struct ReplicaState {
    /// The newest version that the server knows to be committed, and has applied.
    pub committed: Version,
    /// The version of the last prepared entry, or `committed` if there is none.
    pub last: Version,
    /// Whether the prepared entry is a recovery entry.
    pub recovery_entry: bool,
    /// The server has promised to accept nothing from an epoch before this one.
    pub promised: u64,
    /// The copy counts for nothing. Repair has begun to overwrite it, it is in quarantine, or its store has lost
    /// data and has not compared this inode with its peers.
    pub partial: bool,
}

/// Neighbouring stripes that one log entry wrote.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Extent {
    /// The stripes.
    pub stripes: Range<u64>,
    /// The [`stripe_version`](Version::stripe_version) of the log entry, or that of its [sequel](Change::sequel). Versions are
    /// compared only for equality.
    pub version: u64,
}

/// One server's fragments for a range of stripes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct FragmentRange {
    /// The stripes that are not holes, in order.
    pub extents: Vec<Extent>,
    /// Their fragments. One that failed its checksum is left out.
    pub fragments: Fragments,
}

impl Extent {
    /// Whether the two give some stripe the same version, which only one log entry can have done.
    pub fn shares_a_stripe_with(&self, other: &Self) -> bool {
        self.version == other.version
            && self.stripes.start < other.stripes.end
            && other.stripes.start < self.stripes.end
    }
}

impl FragmentRange {
    /// The version of a stripe, or `None` for a hole.
    pub fn version(&self, stripe: u64) -> Option<u64> {
        let extent = self.extents.get(self.extents.partition_point(|extent| extent.stripes.end <= stripe))?;
        extent.stripes.contains(&stripe).then_some(extent.version)
    }
}
