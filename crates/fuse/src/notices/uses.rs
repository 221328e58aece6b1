//! Keeps this machine from both writing and running a file. Linux does not check that where reads meet the [turnstile](crate::turnstile).

use std::sync::Arc;

use parking_lot::Mutex;
use sixfold_protocol::InodeId;
use sixfold_protocol::hash::HashMap;
use sixfold_protocol::reference::Flags;

/// How many open files and calls write each file, and how many run it.
#[derive(Clone, Default)]
pub(crate) struct Uses(Arc<Mutex<HashMap<(InodeId, bool), u32>>>);

/// Counts for as long as it lives.
pub(crate) struct Use(Uses, (InodeId, bool));

impl Uses {
    pub(super) fn add(&self, inode: InodeId, flag: Flags) -> Use {
        self.add_to(&mut self.0.lock(), (inode, flag == Flags::RUNS))
    }

    /// Gives nothing if the file has a use of the other kind.
    pub(super) fn try_add(&self, inode: InodeId, flag: Flags) -> Option<Use> {
        let (counts, runs) = (&mut *self.0.lock(), flag == Flags::RUNS);
        (!counts.contains_key(&(inode, !runs))).then(|| self.add_to(counts, (inode, runs)))
    }

    fn add_to(&self, counts: &mut HashMap<(InodeId, bool), u32>, key: (InodeId, bool)) -> Use {
        *counts.entry(key).or_default() += 1;
        Use(self.clone(), key)
    }
}

impl Drop for Use {
    fn drop(&mut self) {
        let counts = &mut *self.0.0.lock();
        if let Some(count @ 2..) = counts.remove(&self.1) {
            counts.insert(self.1, count - 1);
        }
    }
}
