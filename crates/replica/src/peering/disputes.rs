//! Stopping the set for a commit that only some stores have.
//!
//! Such a commit is a faulty writer's lie, or else the last trace of a write that the peers have lost unnoticed, and the
//! disks may not show which. So its holder keeps it in place, and begins a [dispute](Disputes). Greetings spread the two
//! counters, and every superblock has them. The dispute therefore outlasts its holder, and needs no room on a disk.
//!
//! Only an operator ends it, by a salvage or by giving the commit up. A holder that was not told begins the next. Its
//! peers may have written past its commit meanwhile, so it then lets no repair replace any commit.

use sixfold_protocol::Instant;
use sixfold_protocol::generation::{Disputes, Superblock};
use sixfold_store::Store;

use super::{Peering, believable};

impl Peering {
    /// The number of the open dispute. Nobody can decide one in a backup, which shows what most of its folders have.
    pub(crate) fn dispute(&self) -> Option<u64> {
        self.superblock.disputes.open().filter(|_| !self.is_backup())
    }

    /// Before disk format 11, a dispute was stored as an aside.
    pub(crate) fn with_disputes_of(mut self, store: &Store) -> Self {
        if store.asides().values().any(|aside| aside.is_disputed) {
            self.merge_disputes(Disputes { begun: 1, ended: 0 });
        }
        self
    }

    /// Notes whether the store holds a commit that no operator has decided about.
    pub(crate) fn note_holding(&mut self, holds: bool) {
        let Superblock { held_since, disputes, .. } = self.superblock;
        self.superblock.held_since = holds.then(|| held_since.unwrap_or(disputes.ended.saturating_add(1)));
        if self.superblock.held_since != held_since {
            self.written_at = Instant(0);
        }
    }

    pub(crate) fn is_holding(&self) -> bool {
        self.superblock.held_since.is_some()
    }

    /// Whether the set has gone on without the commit that this store holds.
    pub(crate) fn was_passed_over(&self) -> bool {
        self.superblock.held_since.is_some_and(|since| since <= self.superblock.disputes.ended)
    }

    pub(crate) fn review_dispute(&mut self) {
        if self.is_holding() && self.salvage().is_none() {
            self.merge_disputes(Disputes {
                begun: self.superblock.disputes.ended.saturating_add(1),
                ended: 0,
            });
        }
    }

    pub(crate) fn end_dispute(&mut self, number: u64) {
        self.merge_disputes(Disputes { begun: 0, ended: number });
    }

    pub(super) fn merge_disputes(&mut self, told: Disputes) {
        let known = self.superblock.disputes;
        let begun = known.begun.max(believable(told.begun, known.begun));
        let merged = Disputes { begun, ended: known.ended.max(told.ended.min(begun)) };
        if merged != known {
            match merged.open() {
                Some(_) => tracing::error!(
                    "a store has a commit that its peers lack, so the set stops; see `sixfold status`"
                ),
                None => tracing::warn!("an administrator has ended the set's dispute"),
            }
            (self.superblock.disputes, self.written_at) = (merged, Instant(0));
            self.greet_all();
        }
    }
}
