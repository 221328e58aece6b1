//! The files that have lost writes, and who has yet to hear of that.

use std::collections::{BTreeMap, BTreeSet};

use sixfold_protocol::{InodeId, unless_planted};

use super::Writer;
use crate::{Error, Result};

#[derive(Default)]
pub(super) struct Losses {
    files: BTreeMap<InodeId, Loss>,
    count: u64,
}

/// It is kept until an `fsync` has reported it, and its writers are closed. A gateway may ignore the error of a `close`, and then
/// vouch for the writes by an `fsync` of another descriptor.
#[derive(Default)]
struct Loss {
    /// Those that have lost writes, and are open.
    writers: BTreeSet<Writer>,
    is_reported: bool,
    /// A `syncfs` does not say which file it means, so it counts only for later ones.
    is_reported_to_all: bool,
}

impl Losses {
    pub(super) fn add(&mut self, inode: InodeId, writers: impl Iterator<Item = Writer>) {
        let earlier = self.files.remove(&inode).unwrap_or_default().writers;
        self.files.insert(inode, Loss { writers: writers.chain(earlier).collect(), ..Loss::default() });
        self.count += 1;
    }

    pub(super) fn count(&self) -> u64 {
        self.count
    }

    pub(super) fn check(&self, inode: InodeId) -> Result<()> {
        if self.files.contains_key(&inode) { Err(Error::WritesLost(inode)) } else { Ok(()) }
    }

    pub(super) fn check_writer(&self, inode: InodeId, writer: Writer) -> Result<()> {
        let has_lost = self.files.get(&inode).is_some_and(|loss| loss.writers.contains(&writer));
        if has_lost { self.check(inode) } else { Ok(()) }
    }

    pub(super) fn report(&mut self, inode: InodeId) -> Result<()> {
        let outcome = self.check(inode);
        self.change(inode, |loss| loss.is_reported = true);
        outcome
    }

    pub(super) fn report_all(&mut self) -> Result<()> {
        let mut outcome = Ok(());
        for (inode, loss) in &mut self.files {
            if !std::mem::replace(&mut loss.is_reported_to_all, true) || !loss.writers.is_empty() {
                outcome = Err(Error::WritesLost(*inode));
            }
        }
        outcome
    }

    pub(super) fn close_writer(&mut self, inode: InodeId, writer: Writer) {
        self.change(inode, |loss| _ = loss.writers.remove(&writer));
    }

    fn change(&mut self, inode: InodeId, change: impl FnOnce(&mut Loss)) {
        let Some(loss) = self.files.get_mut(&inode) else { return };
        change(loss);
        if loss.writers.is_empty() && unless_planted!(loss.is_reported, "behind-forget-a-loss-at-close", true)
        {
            self.files.remove(&inode);
        }
    }
}
