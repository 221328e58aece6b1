//! The record of the inodes that may be [ruined](super::ruins).

use std::collections::BTreeMap;
use std::time::Duration;

use sixfold_protocol::{InodeId, Instant, Version};

/// The inodes on which the passes have been failing for no fault of any server.
#[derive(Default)]
pub(crate) struct Ruins(BTreeMap<InodeId, Suspect>);

struct Suspect {
    /// The newest version that a peer has committed.
    committed: Version,
    since: Instant,
    is_ruined: bool,
    /// Whether it has failed since a pass last finished.
    has_failed_again: bool,
}

impl Ruins {
    pub(super) fn has(&self, inode: InodeId) -> bool {
        self.0.get(&inode).is_some_and(|suspect| suspect.is_ruined)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = InodeId> {
        self.0.iter().filter(|(_, suspect)| suspect.is_ruined).map(|(inode, _)| *inode)
    }

    /// Forgets the inodes that have given a finished pass no trouble.
    pub(super) fn note_pass(&mut self) {
        self.0.retain(|_, suspect| std::mem::take(&mut suspect.has_failed_again));
    }

    /// Returns whether the inode counts as ruined now.
    pub(super) fn note_failure(
        &mut self,
        inode: InodeId,
        committed: Version,
        now: Instant,
        patience: Duration,
    ) -> bool {
        let new = || Suspect { committed, since: now, is_ruined: false, has_failed_again: true };
        let suspect = self.0.entry(inode).or_insert_with(new);
        if suspect.committed != committed {
            *suspect = new();
        }
        let is_ruined = suspect.is_ruined || now - suspect.since >= patience;
        if is_ruined && !suspect.is_ruined {
            tracing::error!(%inode, "the copies of this inode cannot be made to agree; healing goes on without it");
        }
        (suspect.is_ruined, suspect.has_failed_again) = (is_ruined, true);
        is_ruined
    }

    /// A failure that a missing or impaired server may explain starts a suspect's time again. Returns whether the inode is known to be ruined.
    pub(super) fn note_excuse(&mut self, inode: InodeId) -> bool {
        let Some(suspect) = self.0.remove(&inode).filter(|suspect| suspect.is_ruined) else { return false };
        self.0.insert(inode, Suspect { has_failed_again: true, ..suspect });
        true
    }
}
