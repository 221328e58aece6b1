//! Whose data goes first when the cache is full.
//!
//! Data that has been read only once lies on a shelf of its own, and goes first unless that shelf is nearly empty. So a stream
//! of any length pushes out little that is read again and again.

use hashlink::LinkedHashMap;
use sixfold_protocol::InodeId;
use sixfold_protocol::hash::KeyedHasher;

/// New data may keep this fraction of the cache, so that it lasts until its second read.
const FRESH_DIVISOR: usize = 4;

#[derive(Default)]
pub(crate) struct Shelves {
    fresh: Shelf,
    reread: Shelf,
}

#[derive(Default)]
struct Shelf {
    /// The bytes of each inode's data, the least recently used first.
    inodes: LinkedHashMap<InodeId, usize, KeyedHasher>,
    bytes: usize,
}

impl Shelves {
    /// Notes the use of an inode, which now has so many `bytes` of data.
    pub(crate) fn note(&mut self, id: InodeId, bytes: usize, is_reread: bool) {
        self.remove(id);
        if bytes > 0 {
            let shelf = if is_reread { &mut self.reread } else { &mut self.fresh };
            shelf.inodes.insert(id, bytes);
            shelf.bytes += bytes;
        }
    }

    pub(crate) fn remove(&mut self, id: InodeId) {
        for shelf in [&mut self.fresh, &mut self.reread] {
            shelf.bytes -= shelf.inodes.remove(&id).unwrap_or(0);
        }
    }

    pub(crate) fn bytes(&self) -> usize {
        self.fresh.bytes + self.reread.bytes
    }

    /// The inodes in the order in which they give up their data, in a cache with this `limit`.
    pub(crate) fn by_turn(&self, limit: usize) -> impl Iterator<Item = InodeId> {
        let (fresh, reread) = (self.fresh.inodes.keys(), self.reread.inodes.keys());
        if self.fresh.bytes > limit / FRESH_DIVISOR { fresh.chain(reread) } else { reread.chain(fresh) }
            .copied()
    }
}
