//! Finding, in fixed memory, the few inodes whose entries do not add up to what their states say.
//!
//! Each inode falls into one cell. An entry adds a checksum of itself to that cell, and the inode takes away the
//! checksum that its [`PointerSum`] stands for. The checksum is linear in the stamps, so a cell ends at zero if
//! all its inodes are sound, and otherwise only by chance. The inodes of the other cells are **suspects**.

use sixfold_protocol::InodeId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::inode::{InodeState, Kind};
use crate::item::DirEntry;
use crate::pointer::{Pointer, PointerSum};

/// They take 3 MiB. With a thousand faults, one sound inode in 130 is a suspect too.
const CELLS: usize = 1 << 17;

pub(super) struct Sieve(Vec<Cell>);

#[derive(Clone, Copy, Default)]
struct Cell {
    /// Covers the number of names, the kind, and a directory's parent.
    names: u64,
    stamps: u64,
    /// An inode does not list all its names, so `stamps` says nothing.
    has_unlisted: bool,
    is_accused: bool,
}

impl Cell {
    fn has_suspects(&self) -> bool {
        self.is_accused || self.names != 0 || self.stamps != 0 && !self.has_unlisted
    }
}

impl Default for Sieve {
    fn default() -> Self {
        Self(vec![Cell::default(); CELLS])
    }
}

impl Sieve {
    pub(super) fn add_entry(&mut self, entry: DirEntry, pointer: &Pointer) {
        let sum = PointerSum { count: 1, stamps: pointer.stamp };
        let (names, stamps) = checksums(entry.inode, entry.kind, pointer.dir, sum);
        let cell = &mut self.0[index(entry.inode)];
        (cell.names, cell.stamps) = (cell.names.wrapping_add(names), cell.stamps.wrapping_add(stamps));
    }

    pub(super) fn add_inode(&mut self, inode: InodeId, state: &InodeState) {
        let Some(attrs) = state.attrs() else { return };
        let sum = PointerSum { count: state.names(inode), ..state.pointer_sum() };
        let (names, stamps) = checksums(inode, attrs.kind, attrs.parent, sum);
        let cell = &mut self.0[index(inode)];
        (cell.names, cell.stamps) = (cell.names.wrapping_sub(names), cell.stamps.wrapping_sub(stamps));
        cell.has_unlisted |= state.unlisted_names(inode) > 0;
    }

    /// Makes an inode a suspect, whatever its cell adds up to.
    pub(super) fn accuse(&mut self, inode: InodeId) {
        self.0[index(inode)].is_accused = true;
    }

    pub(super) fn suspects(&self, inode: InodeId) -> bool {
        self.0[index(inode)].has_suspects()
    }

    pub(super) fn has_suspects(&self) -> bool {
        self.0.iter().any(Cell::has_suspects)
    }
}

fn index(inode: InodeId) -> usize {
    inode.scatter() as usize % CELLS
}

fn checksums(inode: InodeId, kind: Kind, dir: InodeId, sum: PointerSum) -> (u64, u64) {
    // A file may have names in several directories.
    let parent = if inode.is_directory() { dir.0 } else { 0 };
    let bytes = [inode.0, kind as u64, parent].map(u64::to_le_bytes);
    let weigh = |value: u64, seed| value.wrapping_mul(xxh3_64_with_seed(bytes.as_flattened(), seed) | 1);
    (weigh(sum.count.into(), 0), weigh(sum.stamps.id, 1).wrapping_add(weigh(sum.stamps.renames, 2)))
}
