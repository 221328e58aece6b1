//! Which log entries a copy can take. These are pure functions of the entry and the copy.

use std::sync::Arc;

use sixfold_protocol::entry::{LogEntry, Redundancy, ReplicaState};
use sixfold_protocol::validate::{METADATA_BYTES_MAX, STEP_MAX};
use sixfold_protocol::wire::{self, MESSAGE_BYTES_MAX};
use sixfold_protocol::{FRAGMENT, STRIPE, Version};
use sixfold_store::Replica;

/// Far more entries than an honest holder has in flight.
pub(super) const PREPARED_MAX: usize = 32;
/// The prepared entries must fit in one promise, and in one recovery entry, which carries all their data.
const PREPARED_BYTES_MAX: usize = MESSAGE_BYTES_MAX - 2 * METADATA_BYTES_MAX;
/// Bounds the size of a promise, and still covers all that the last few holders had in flight.
const BUFFERED_SHOWN_MAX: usize = 8;

/// What a log entry is waiting for. Each message completes the phrase "waited for".
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub(super) enum Obstacle {
    #[error("this server's copy to be repaired, or confirmed by its peers")]
    Partial,
    #[error("the outcome of a recovery in epoch {0}, which has fenced the entry")]
    Fenced(u64),
    #[error("its predecessor {prev:?}; this server's copy ends at {last:?}")]
    Predecessor { prev: Version, last: Version },
    #[error("the entries before it to be committed")]
    Commit,
    #[error("its era to be opened")]
    Era,
    #[error("nothing, since a cut has ended its era")]
    EraEnded,
    #[error("memory, because unsettled inodes take too much")]
    TooMuchUnsettled,
    #[error("room, because the disk is full or its checkpoints lag")]
    NoRoom,
    #[error("the disk to sync")]
    Sync,
}

/// Whether a log entry whose grant stands may join the prepared entries of `copy`, which clients see at `state`.
pub(super) fn may_prepare(entry: &LogEntry, state: ReplicaState, copy: &Replica) -> Result<(), Obstacle> {
    let ensure = |holds: bool, obstacle| if holds { Ok(()) } else { Err(obstacle) };
    let predecessor = Obstacle::Predecessor { prev: entry.prev, last: state.last };
    ensure(!state.partial, Obstacle::Partial)?;
    ensure(entry.version.epoch >= state.promised, Obstacle::Fenced(state.promised))?;
    if entry.is_recovery_entry() {
        ensure(builds_on(entry, state, true) && entry.version > state.last, predecessor)
    } else {
        ensure(entry.prev == state.last, predecessor)?;
        let bytes: usize = copy.prepared.iter().map(|earlier| recovery_weight(earlier)).sum();
        let fits = copy.prepared.len() < PREPARED_MAX && bytes + recovery_weight(entry) <= PREPARED_BYTES_MAX;
        // A recovery adopts a prepared recovery entry as it is, and so would lose whatever had been built on it.
        // And it merges the entries that it keeps, so those must be of one era.
        let era = |entry: &LogEntry| entry.change.metadata.tag.era;
        let begins_era = copy.prepared.last().is_some_and(|last| era(last) != era(entry));
        ensure(fits && !state.recovery_entry && !begins_era, Obstacle::Commit)
    }
}

/// Whether a log entry can be applied to a copy's committed version.
///
/// A recovery entry repeats all that has happened since its `prev`, so any version from there on will do. But a store
/// that has lost data may hold a version that was written to old data folders, and lies on another chain. Until its
/// copy `is_confirmed`, only `prev` itself will do.
pub(super) fn builds_on(entry: &LogEntry, state: ReplicaState, is_confirmed: bool) -> bool {
    let ReplicaState { committed, promised, .. } = state;
    if !entry.is_recovery_entry() {
        return entry.prev == committed;
    }
    // One entry must not use up the epochs or the sequence numbers.
    let is_near = entry.prev.seq <= committed.seq && entry.version.epoch <= promised.saturating_add(STEP_MAX);
    (entry.prev == committed || is_confirmed && entry.prev < committed)
        && committed < entry.version
        && is_near
}

/// The recovery entry with the version `committed`, if the prepared recovery entry of `copy` has adopted it.
///
/// A server keeps only its newest recovery entry, or failed recoveries would pile up without end. Yet an older one may be
/// committed without the server knowing. Say that A to E accept R1, and then only A and B accept R2. A recovery that hears
/// from C to F builds on R1, and if C fails, R1's fragments must come from A or B.
///
/// A and B do have them. Every recovery after a committed R1 either builds on R1 or later, or adopts R1 and repeats its
/// change. So if a version is committed in an epoch between that of R2's `prev` and R2's own, R2 is that entry under a later
/// version. This holds only on one chain, so the copy must be confirmed, as for [`builds_on`].
pub(super) fn adopted_entry(copy: &Replica, committed: Version) -> Option<Arc<LogEntry>> {
    let newest = copy.recovery_entry()?;
    // Each adoption adds one to the sequence number. Checking that keeps false news from using the numbers up.
    let lies_between = [|it: Version| it.epoch, |it: Version| it.seq]
        .iter()
        .all(|part| part(newest.prev) < part(committed) && part(committed) < part(newest.version));
    lies_between.then(|| Arc::new(LogEntry { version: committed, ..(**newest).clone() }))
}

/// Whether a log entry's metadata is larger than any that the copy has now.
pub(super) fn grows_metadata(entry: &LogEntry, copy: &Replica) -> bool {
    let prepared = copy.prepared.iter().map(|earlier| earlier.change.metadata.weight());
    entry.change.metadata.weight() > prepared.fold(copy.metadata.weight(), usize::max)
}

/// The first of the `buffered` entries that fit in a promise beside the `prepared` ones. A recovery can use their
/// fragments for decoding.
pub(super) fn as_many_as_fit_in_promise<'a>(
    buffered: impl Iterator<Item = &'a Arc<LogEntry>>,
    prepared: &[Arc<LogEntry>],
) -> Vec<Arc<LogEntry>> {
    let mut bytes = prepared.iter().map(wire::size).sum::<usize>();
    let fits = |entry: &&Arc<LogEntry>| {
        bytes += wire::size(*entry);
        bytes <= PREPARED_BYTES_MAX
    };
    buffered.take(BUFFERED_SHOWN_MAX).take_while(fits).cloned().collect()
}

/// At least what a log entry adds to a promise, and to the recovery entry that would stand in for it.
fn recovery_weight(entry: &LogEntry) -> usize {
    let redundancy = match &entry.redundancy {
        Redundancy::Neighbour(fragments) | Redundancy::First(fragments) => fragments.count() * FRAGMENT,
        Redundancy::None | Redundancy::Whole(_) => 0,
    };
    // Metadata takes far less encoded than in memory. Without the cap, the largest could never be replaced.
    let metadata = entry.change.metadata.weight();
    entry.weight() - metadata
        + metadata.min(METADATA_BYTES_MAX)
        + (entry.change.runs.count() * STRIPE).saturating_sub(redundancy)
}
