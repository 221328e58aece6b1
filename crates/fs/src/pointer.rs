//! Parent pointers: an inode's own list of its names.
//!
//! A name is stored twice: as an entry of its directory, and as a [`Pointer`] of its inode. One transaction
//! changes both, so they differ only if one side has gone back in time. Their [`Stamp`]s then say which.

use std::ops::Range;

use serde::Deserialize;
use sixfold_protocol::InodeId;
use sixfold_protocol::item::Key;

use crate::InodeState;
use crate::item::{DirEntry, Family, Name};

/// The ids that `link` draws. Those below are generations, and those above are inherited.
const DRAWN_IDS: Range<u64> = 1 << u32::BITS..1 << 63;

/// Tells one of an inode's links from the others, and from what that link was before a rename.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Stamp {
    /// A rename keeps this.
    pub id: u64,
    /// How often the link has been renamed.
    pub renames: u64,
}

impl Stamp {
    /// The stamp of the name with which an inode of this [generation](crate::inode::Attrs::generation) is born.
    pub(crate) fn first(generation: u32) -> Self {
        Self { id: generation.into(), renames: 0 }
    }

    /// The stamp of a further name.
    pub(crate) fn drawn(random: u64) -> Self {
        Self { id: DRAWN_IDS.start + random % (DRAWN_IDS.end - DRAWN_IDS.start), renames: 0 }
    }

    /// Whether the link was made before disk format 10, so that its inode may count it without listing it.
    pub(crate) fn is_inherited(self) -> bool {
        self.id >= DRAWN_IDS.end
    }

    /// Whether an inode of this generation can have had the link.
    pub(crate) fn suits(self, generation: u32) -> bool {
        self.id >= DRAWN_IDS.start || self.id == u64::from(generation)
    }

    /// The stamp after one more rename.
    pub(crate) fn next(self) -> Self {
        Self { renames: self.renames.wrapping_add(1), ..self }
    }

    /// The stamp before the last rename.
    pub(crate) fn previous(self) -> Self {
        Self { renames: self.renames.wrapping_sub(1), ..self }
    }
}

/// An item with one of an inode's names.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Pointer {
    /// The same as that of the directory's entry.
    pub stamp: Stamp,
    /// The directory.
    pub dir: InodeId,
    /// The name in it.
    pub name: Name,
}

impl Pointer {
    /// The pointer that matches an entry. One that was stored without a stamp gets an id from its place, so
    /// that no old directory need be rewritten.
    pub fn to(dir: InodeId, name: &Name, entry: DirEntry) -> Self {
        let mut stamp = entry.stamp;
        if stamp == Stamp::default() {
            stamp.id = DRAWN_IDS.end | xxhash_rust::xxh3::xxh3_64_with_seed(name, dir.0);
        }
        Self { stamp, dir, name: name.clone() }
    }

    /// The key of the pointer with this id.
    pub(crate) fn key(id: u64) -> Key {
        Family::Pointer.key(&id.to_be_bytes())
    }
}

/// What an inode's state says of its pointers. For an inode with one name that is the stamp itself, so a vote
/// fetches no item.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PointerSum {
    /// How many there are.
    pub count: u32,
    /// Their stamps, added up field by field.
    pub stamps: Stamp,
}

/// A [`PointerSum`] as every log entry carries it. It takes two bytes if the inode has only its first name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct PackedSum {
    pub(crate) count: u32,
    pub(crate) renames: u64,
    /// Less the generation.
    pub(crate) ids: u64,
}

impl InodeState {
    /// Sums up the items that list the inode's names.
    pub fn pointer_sum(&self) -> PointerSum {
        let PackedSum { count, renames, ids } = self.pointers;
        let id = if count == 0 { 0 } else { ids.wrapping_add(self.first_id()) };
        PointerSum { count, stamps: Stamp { id, renames } }
    }

    /// Counts a pointer that has been stored, if `times` is 1, or removed, if it is -1.
    pub(crate) fn count_pointer(&mut self, stamp: Stamp, times: i32) {
        let PointerSum { count, stamps } = self.pointer_sum();
        let add = |sum: u64, part: u64| sum.wrapping_add(part.wrapping_mul(times as u64));
        self.pointers = PackedSum {
            count: count.saturating_add_signed(times),
            renames: add(stamps.renames, stamp.renames),
            ids: add(stamps.id, stamp.id).wrapping_sub(self.first_id()),
        };
    }

    fn first_id(&self) -> u64 {
        self.attrs().map_or(0, |attrs| Stamp::first(attrs.generation).id)
    }
}
