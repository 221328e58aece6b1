//! The two decisions that a new holder makes, as pure functions. `docs/PROTOCOL.md` has the reasons.
//!
//! [`agreed`] is the usual case: the grants alone show where the inode stands. When they do not,
//! [`decide()`] settles the fate of the records that a dead holder left pending.

mod decide;

use sixfold_proto::record::Standing;
use sixfold_proto::{READ_QUORUM, Stamp, WRITE_QUORUM};

pub use self::decide::{Promises, Verdict, decide};

/// A version that no takeover will drop, and after which none will keep anything that exists now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Agreed {
    /// The version.
    pub stamp: Stamp,
    /// It is on five servers. If not, it is a barrier on four, which can be read but not built on.
    pub saved: bool,
}

/// Whether a server holds `stamp`, nothing after it, and no promise to a later takeover.
pub fn is_level(standing: &Standing, stamp: Stamp) -> bool {
    standing.last == stamp && standing.promised <= stamp.epoch && !standing.partial
}

/// The version to serve from, given the standings in grants that all stand at this moment.
pub fn agreed(standings: &[Standing]) -> Option<Agreed> {
    standings.iter().find_map(|candidate| {
        let stamp = candidate.last;
        let level = standings.iter().filter(|standing| is_level(standing, stamp)).count();
        let saved = level >= WRITE_QUORUM || standings.iter().any(|standing| standing.saved == stamp);
        (level >= READ_QUORUM && (saved || candidate.barrier)).then_some(Agreed { stamp, saved })
    })
}
