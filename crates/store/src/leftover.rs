//! What checkpoints have yet to do for an inode.
//!
//! One record can delete any number of rows, or drop a [layer](crate::kept) that has as many. A checkpoint only notes that
//! here, and then works off as much as its budget allows. Until the rest is done, reads look past the rows that are
//! still in their old place, and a change first puts those in order that it touches.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use rangemap::{RangeMap, RangeSet};
use sixfold_protocol::InodeId;

use crate::error::Result;
use crate::format::{self, row};
use crate::storage::Storage;

/// The layer that is to get some rows, wherever it has none of its own. The others are freed, and so are all if there is none.
pub(crate) type Heir = Option<u32>;

/// Each is a row of the index too. None is empty.
pub(crate) type Leftovers = BTreeMap<InodeId, Arc<Leftover>>;

/// The rows of one inode that are not where they belong.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct Leftover {
    /// Stripes that have been deleted, although the head may have spans there. A layer that has been begun since has no rows there.
    pub holes: RangeMap<u64, Heir>,
    /// Likewise for all of the head's items.
    pub items: Option<Heir>,
    /// The layers that have been dropped and may have rows, each with the stripe below which it has none.
    pub dropped: BTreeMap<u32, u64>,
}

/// A [`Leftover`] as the index has it.
pub(crate) struct LeftoverRow {
    pub inode: InodeId,
    pub holes: Vec<(Range<u64>, Heir)>,
    pub has_items: bool,
    pub heir_of_items: Heir,
    pub dropped: BTreeMap<u32, u64>,
}

impl Leftover {
    pub(crate) fn is_empty(&self) -> bool {
        self.holes.is_empty() && self.items.is_none() && self.dropped.is_empty()
    }

    /// Stripes that are deleted already keep their heir.
    pub(crate) fn add_hole(&mut self, stripes: &Range<u64>, heir: Heir) {
        Vec::from_iter(self.holes.gaps(stripes)).into_iter().for_each(|gap| self.holes.insert(gap, heir));
    }

    /// What the layer was to get goes to its own `heir`.
    pub(crate) fn drop_layer(&mut self, layer: u32, heir: Heir) {
        let passed_on = |old| if old == Some(layer) { heir } else { old };
        self.holes = self.holes.iter().map(|(stripes, old)| (stripes.clone(), passed_on(*old))).collect();
        self.items = self.items.map(passed_on);
        self.dropped.insert(layer, 0);
    }

    /// The holes that have any of `stripes`, cut down to those, by heir.
    pub(crate) fn holes_in(&self, stripes: &RangeSet<u64>) -> BTreeMap<Heir, RangeSet<u64>> {
        let mut holes = BTreeMap::<_, RangeSet<_>>::new();
        for wanted in stripes.iter() {
            for (hole, heir) in self.holes.overlapping(wanted) {
                holes
                    .entry(*heir)
                    .or_default()
                    .insert(hole.start.max(wanted.start)..hole.end.min(wanted.end));
            }
        }
        holes
    }

    pub(crate) fn to_row(&self, inode: InodeId) -> LeftoverRow {
        LeftoverRow {
            inode,
            holes: self.holes.iter().map(|(stripes, heir)| (stripes.clone(), *heir)).collect(),
            has_items: self.items.is_some(),
            heir_of_items: self.items.flatten(),
            dropped: self.dropped.clone(),
        }
    }
}

pub(crate) fn read_all(storage: &Storage) -> Result<Leftovers> {
    let of_row = |LeftoverRow { inode, holes, has_items, heir_of_items, dropped }| {
        let holes = holes.into_iter().filter(|(stripes, _)| !stripes.is_empty()).collect();
        (inode, Arc::new(Leftover { holes, items: has_items.then_some(heir_of_items), dropped }))
    };
    storage.values::<format::LeftoverRow>(row::all(row::Kind::Leftover)).map(|row| row.map(of_row)).collect()
}
