//! The two decisions that a new holder makes, as pure functions. `docs/design/log.md` has the reasons.
//!
//! [`agreed`] is the usual case: the grants alone show where the inode stands. When they do not,
//! [`decide()`] settles the fate of the log entries that a dead holder left prepared.

mod decide;

use sixfold_protocol::entry::ReplicaState;
use sixfold_protocol::{READ_QUORUM, Version, WRITE_QUORUM, unless_planted};

pub use self::decide::{Promises, Verdict, decide};

/// A version that no recovery will drop, and after which none will keep anything that exists now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Agreed {
    /// The version.
    pub version: Version,
    /// Whether it is on five servers. If not, it is a recovery entry on four, which can be read but not built on.
    pub committed: bool,
}

/// Whether a server holds `version`, nothing after it, and no promise to a later recovery.
pub fn is_in_sync(replica_state: &ReplicaState, version: Version) -> bool {
    replica_state.last == version && replica_state.promised <= version.epoch && !replica_state.partial
}

/// The version to serve from, given the replica states in grants that all stand at this moment.
pub fn agreed(replica_states: &[ReplicaState]) -> Option<Agreed> {
    replica_states.iter().find_map(|candidate| {
        let version = candidate.last;
        let in_sync =
            replica_states.iter().filter(|replica_state| is_in_sync(replica_state, version)).count();
        let committed = in_sync >= WRITE_QUORUM
            || replica_states.iter().any(|replica_state| replica_state.committed == version);
        // Such a server is about to dispute the inode, unless its copy is a stale one of an inode that has been erased.
        let is_passed =
            |other: &ReplicaState| !other.partial && other.committed > version && version != Version::ZERO;
        (in_sync >= READ_QUORUM
            && !replica_states.iter().any(is_passed)
            && (committed
                || unless_planted!(
                    candidate.recovery_entry,
                    "read-from-four-without-a-recovery-entry",
                    true
                )))
        .then_some(Agreed { version, committed })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn five_grants_do_not_outvote_a_later_commit() {
        let at = |seq| {
            let version = Version { seq, ..Version::ZERO };
            ReplicaState { committed: version, last: version, ..ReplicaState::default() }
        };
        assert!(agreed(&[2, 2, 2, 2, 2, 1].map(at)).is_some());
        assert_eq!(agreed(&[2, 2, 2, 2, 2, 3].map(at)), None);
    }
}
