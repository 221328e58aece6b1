//! What is left to do about kept versions.

use std::collections::BTreeSet;
use std::ops::Range;

use sixfold_protocol::InodeId;
use sixfold_protocol::id::Era;

/// The work on history that a server has yet to start.
#[derive(Default)]
pub(crate) struct Chores {
    /// The runs of dead eras whose kept versions have been dropped since the server started, or are being.
    pub(super) swept: Vec<Range<Era>>,
    pub(super) is_sweeping: bool,
    /// No more eras have died since the last sweep began.
    pub(super) is_swept: bool,
    /// The inodes whose recovery a mount has had to leave to the servers.
    pub(super) unrecovered: BTreeSet<InodeId>,
    pub(super) recovering: BTreeSet<InodeId>,
}

impl Chores {
    pub(crate) fn want_sweep(&mut self) {
        self.is_swept = false;
    }

    pub(crate) fn has_to_sweep(&self) -> bool {
        self.is_sweeping || !self.is_swept
    }

    pub(crate) fn want_recovery(&mut self, inode: InodeId) {
        if !self.recovering.contains(&inode) {
            self.unrecovered.insert(inode);
        }
    }
}
