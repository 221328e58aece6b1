//! Records: the only way in which an inode changes.
//!
//! An inode is a [`Head`], a map of items and a row of stripes. Its history is a chain of records,
//! each written by the holder of its lock. A record is **pending** on a server until that server
//! hears that it is **saved**, which means synced on five. Only then is it applied over what came
//! before, so nothing ever needs undoing.
//!
//! A record sets values and never reads them. Applying it twice, or over a copy that is already
//! partly newer, does no harm; takeover and repair both rely on that.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::head::Head;
use crate::item::Key;
use crate::runs::{Cells, Runs, Stripes};
use crate::{CELL, GrantId, SET_SIZE, STRIPE, Stamp};

/// What a record does to an inode. The holder has it in whole stripes, and each server in cells.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change<const UNIT: usize> {
    /// The new head. One that is [`Gone`](crate::head::Life::Gone) takes all items and stripes with it.
    pub head: Head,
    /// Items that are set, or removed.
    pub items: BTreeMap<Key, Option<Bytes>>,
    /// Stripes that become holes, before `runs` are written.
    pub holes: Vec<Range<u64>>,
    /// Stripes that are written.
    pub runs: Runs<UNIT>,
}

impl<const UNIT: usize> Change<UNIT> {
    /// Makes `stripes` a hole.
    pub fn punch(&mut self, stripes: Range<u64>) {
        self.runs.remove(stripes.clone());
        self.holes.push(stripes);
    }

    /// Makes this change do what `later` does as well.
    pub fn absorb(&mut self, later: Self) {
        self.head = later.head;
        self.items.extend(later.items);
        later.holes.into_iter().for_each(|hole| self.punch(hole));
        later.runs.iter().for_each(|(first, bytes)| self.runs.insert(first, bytes.clone()));
    }

    /// The same change with its data in another form.
    pub fn with_runs<const OTHER: usize>(&self, runs: Runs<OTHER>) -> Change<OTHER> {
        Change { head: self.head.clone(), items: self.items.clone(), holes: self.holes.clone(), runs }
    }
}

/// A change as its holder drafts it.
pub type Draft = Change<STRIPE>;

/// One server's share of a change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// The version that it makes.
    pub stamp: Stamp,
    /// The version that it builds on.
    pub prev: Stamp,
    /// By slot, the grant under which each server may accept it. The rest only learn it once saved.
    pub members: [Option<GrantId>; SET_SIZE],
    /// What it does, with this server's cells.
    pub change: Change<CELL>,
    /// More of its data, kept only while it is pending.
    pub spare: Spare,
}

/// What lets a takeover decode a pending record from fewer than four servers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Spare {
    /// Nothing: the record is too large to send twice.
    None,
    /// The cells with the next index, so that any three servers have four cells between them.
    Neighbour(Cells),
    /// All the data. This makes the record a **barrier**: the verdict of a takeover, which stands in
    /// for everything pending after `prev`.
    Whole(Stripes),
}

impl Record {
    /// Whether this record is the verdict of a takeover.
    pub fn is_barrier(&self) -> bool {
        matches!(self.spare, Spare::Whole(_))
    }

    /// Roughly the memory that it takes, which is more than its encoding does.
    pub fn weight(&self) -> usize {
        let Change { head, items, holes, runs } = &self.change;
        let spare = match &self.spare {
            Spare::None => 0,
            Spare::Neighbour(cells) => cells.count() * CELL,
            Spare::Whole(stripes) => stripes.count() * STRIPE,
        };
        let item =
            |(key, value): (&Key, &Option<Bytes>)| 128 + key.0.len() + value.as_ref().map_or(0, Bytes::len);
        let changes = items.iter().map(item).sum::<usize>() + holes.len() * 256 + runs.count() * CELL;
        size_of::<Self>() + head.weight() + changes + spare
    }
}

/// Where one server's copy of an inode stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Standing {
    /// The newest stamp that it knows to be saved, and has applied.
    pub saved: Stamp,
    /// The stamp of its last pending record, or `saved` if it has none.
    pub last: Stamp,
    /// Whether its pending record is a barrier.
    pub barrier: bool,
    /// It accepts nothing from an epoch before this one.
    pub promised: u64,
    /// The copy counts for nothing. Repair has begun to overwrite it, it is in quarantine, or its store has lost
    /// data and has not compared this inode with its peers.
    pub partial: bool,
}

/// Neighbouring stripes that one record wrote.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// The stripes.
    pub stripes: Range<u64>,
    /// The [`stripe_version`](Stamp::stripe_version) of the record. Versions are compared only for equality.
    pub version: u64,
}

/// One server's cells for a range of stripes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fragment {
    /// The stripes that are not holes, in order.
    pub extents: Vec<Extent>,
    /// Their cells. One that failed its checksum is left out.
    pub cells: Cells,
}

impl Fragment {
    /// The version of a stripe, or `None` for a hole.
    pub fn version(&self, stripe: u64) -> Option<u64> {
        let extent = self.extents.get(self.extents.partition_point(|extent| extent.stripes.end <= stripe))?;
        extent.stripes.contains(&stripe).then_some(extent.version)
    }
}
