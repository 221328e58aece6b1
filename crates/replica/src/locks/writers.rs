//! The inodes whose locks writers have lately wanted. Read-only clients get no grants on those, and read through a home.
//!
//! A writer that lacks a fifth grant leaves all six queues now and then, to let readers in. If read-only clients could take
//! fresh grants at such a moment, two servers at a time, they could keep the writer out for ever.

use sixfold_protocol::hash::HashSet;
use sixfold_protocol::timing::WRITERS_FIRST_FOR;
use sixfold_protocol::{InodeId, Instant};

#[derive(Default)]
pub(super) struct RecentWriters {
    current: HashSet<InodeId>,
    previous: HashSet<InodeId>,
    current_since: Instant,
}

impl RecentWriters {
    pub(super) fn note(&mut self, inode: InodeId) {
        self.current.insert(inode);
    }

    pub(super) fn contains(&self, inode: InodeId) -> bool {
        self.current.contains(&inode) || self.previous.contains(&inode)
    }

    pub(super) fn tick(&mut self, now: Instant) {
        if now - self.current_since >= WRITERS_FIRST_FOR {
            (self.previous, self.current_since) = (std::mem::take(&mut self.current), now);
        }
    }
}
