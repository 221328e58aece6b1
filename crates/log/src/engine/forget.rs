//! Which inodes a client lets go of, so that neither it nor the servers keep growing.
//!
//! The cache has a limit, and a smaller one while the client is idle. An inode that is forgotten gives up
//! its lock, so none is forgotten while it is busy.

use std::time::Duration;

use sixfold_protocol::{InodeId, Instant};

use super::{Engine, TICK};
use crate::StateMachine;
use crate::inode::Inode;

/// A client that has had no call for this long keeps only a part of its cache.
pub(super) const IDLE_AFTER: Duration = Duration::from_secs(5);
const IDLE_CACHE_DIVISOR: usize = 8;
/// After a walk over more inodes than this it keeps none, for a scattered few would pin most pages.
const IDLE_INODES_MAX: usize = 4096;
const EMPTYING_STEP_BYTES: usize = 2 << 20;
/// A kept lock takes memory on six servers, so it must not outlast its use by much.
const UNUSED_MAX: Duration = Duration::from_secs(300);

impl<S: StateMachine> Engine<S> {
    pub(super) fn forget_what_is_due(&mut self, now: Instant) {
        self.trim_cache(self.shared.config.cache_bytes, now);
        if self.idle_at.take_if(|at| now >= *at).is_some() {
            self.go_idle(now);
        }
    }

    /// The contents of large files go first, so that one of them does not push out many small ones.
    fn go_idle(&mut self, now: Instant) {
        let limit = self.shared.config.cache_bytes / IDLE_CACHE_DIVISOR;
        self.emptying |= self.inodes.len() > IDLE_INODES_MAX;
        if self.emptying {
            self.empty_further(now);
        } else if self.cached_bytes > limit {
            self.inodes.values_mut().for_each(|inode| inode.shed_idle(limit / 4));
            self.cached_bytes = self.inodes.values().map(|inode| inode.bytes()).sum();
            self.trim_cache(limit, now);
            (self.on_idle)();
        }
    }

    /// A step at a time, because the buffers that carry the releases stay as large as they have been.
    fn empty_further(&mut self, now: Instant) {
        let before = self.cached_bytes;
        self.trim_cache(before.saturating_sub(EMPTYING_STEP_BYTES), now);
        if self.cached_bytes < before {
            self.idle_at = Some(now + TICK);
        } else {
            self.emptying = false;
            self.inodes.shrink_to_fit();
            (self.on_idle)();
        }
    }

    /// Forgets the inodes that have gone unused for longest, until the rest are recent and fit.
    fn trim_cache(&mut self, limit: usize, now: Instant) {
        let is_due = |bytes: usize, inode: &Inode<S>| bytes > limit || now >= inode.used_at + UNUSED_MAX;
        while let Some((&id, _)) = (self.inodes.iter())
            .take_while(|(_, inode)| is_due(self.cached_bytes, inode))
            .find(|(id, _)| !self.busy.contains(id))
        {
            self.forget(id);
        }
    }

    /// Drops an inode that is not busy, and gives up its lock.
    pub(super) fn forget(&mut self, id: InodeId) {
        let Some(mut inode) = self.inodes.remove(&id) else { return };
        let mut cx = self.shared.context();
        self.cached_bytes -= inode.bytes();
        inode.release(&mut cx);
    }
}
