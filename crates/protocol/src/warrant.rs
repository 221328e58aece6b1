//! The right to destroy something that no operator has asked to destroy.
//!
//! To a store or a set that has gone back in time, all that is newer looks like garbage. And while a file is beyond repair,
//! its last fragments may lie in just such garbage. So whatever frees of its own accord takes a [`Warrant`], and only this
//! module makes one. `docs/design/healing.md` has the rules.

use std::marker::PhantomData;

use crate::admission::Admission;
use crate::message::Participation;
use crate::query::Health;
use crate::{Instant, READ_QUORUM, SetId};

/// Shows that nothing was in doubt a moment ago. Get one for each use.
#[derive(Debug)]
#[must_use]
pub struct Warrant<Over = Leftovers>(PhantomData<Over>);

/// What only Sixfold itself has found no use for: old snapshots, unlisted eras, and what lies on a drive without a row.
#[derive(Debug)]
pub enum Leftovers {}

/// An inode whose last name a user has removed.
#[derive(Debug)]
pub enum Orphan {}

/// Why there is no warrant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Doubt {
    /// The set has yet to be mended, or has a dispute.
    #[error("set {0} has gone back in time")]
    GoneBack(SetId),
    /// A server of the set has a file that it cannot repair.
    #[error("set {0} has files that are beyond repair")]
    BeyondRepair(SetId),
    /// The set's servers that are whole could not decode it by themselves.
    #[error("too few servers of set {0} are known to have all their data")]
    Unproven(SetId),
    /// The servers keep snapshots that the catalog has lost.
    #[error("the list of snapshots has gone back in time")]
    Stranded,
}

impl Warrant {
    /// Judges each set that the leftovers belong to, by those of its servers that have answered.
    pub fn judge(sets: impl IntoIterator<Item = (SetId, Vec<Health>)>) -> Result<Self, Doubt> {
        for (set, servers) in sets {
            if servers.iter().any(|it| matches!(it.admission, Admission::Mending | Admission::Disputed)) {
                return Err(Doubt::GoneBack(set));
            } else if servers.iter().any(|it| it.count_beyond_repair() > 0) {
                return Err(Doubt::BeyondRepair(set));
            } else if servers.iter().filter(|it| it.is_whole()).count() < READ_QUORUM {
                return Err(Doubt::Unproven(set));
            }
        }
        Ok(Self(PhantomData))
    }
}

impl Warrant<Orphan> {
    /// The name may have been one that a set had back only because it had gone back, unless every set has been
    /// [audited](crate::audit) since. Files that are beyond repair are no obstacle, since deleting them is how that ends.
    pub fn for_orphan(nameless_since: Instant, audited_through: Instant) -> Option<Self> {
        (nameless_since < audited_through).then_some(Self(PhantomData))
    }
}

impl Health {
    /// Whether the server has compared its store with its peers, and knows of no fragment that it lacks.
    pub fn is_whole(&self) -> bool {
        self.participation == Participation::Voting
            && self.loss.is_none()
            && self.admission == Admission::Admitted
            && self.finished_pass > 0
            && self.repairable == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::generation::Loss;

    #[test]
    fn it_takes_four_whole_servers_of_each_set_and_no_bad_news_from_any() {
        let whole = Health { participation: Participation::Voting, finished_pass: 1, ..Health::default() };
        let judge = |count, last: Health| {
            let second = vec![whole.clone(); count].into_iter().chain([last]).collect();
            Warrant::judge([(SetId(0), vec![whole.clone(); 4]), (SetId(1), second)]).err()
        };
        for unproven in [
            Health { loss: Some(Loss::Old), ..whole.clone() },
            Health { finished_pass: 0, ..whole.clone() },
            Health { repairable: 1, ..whole.clone() },
            Health { admission: Admission::Unsure, ..whole.clone() },
        ] {
            assert_eq!(
                [judge(4, unproven.clone()), judge(3, unproven)],
                [None, Some(Doubt::Unproven(SetId(1)))]
            );
        }
        assert_eq!(judge(5, Health { ruined: 1, ..whole.clone() }), Some(Doubt::BeyondRepair(SetId(1))));
        let mending = Health { admission: Admission::Mending, ..whole.clone() };
        assert_eq!(judge(5, mending), Some(Doubt::GoneBack(SetId(1))));
    }
}
