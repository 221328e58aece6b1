//! The right to destroy something that no operator has asked to destroy.
//!
//! To a store or a set that has gone back in time, all that is newer looks like garbage. And while a file is beyond repair,
//! its last fragments may lie in just such garbage. So whatever frees of its own accord takes a [`Warrant`], and only this
//! module makes one. `docs/design/healing.md` has the rules.

use std::marker::PhantomData;

use crate::admission::Admission;
use crate::message::Participation;
use crate::query::Health;
use crate::{Instant, READ_QUORUM, SetId, is_planted};

/// Shows that nothing was in doubt a moment ago. Get one for each use.
#[derive(Debug)]
#[must_use]
pub struct Warrant<Over>(PhantomData<Over>);

/// What lies on a drive without a row.
#[derive(Debug)]
pub enum Leftovers {}

/// Scheduled snapshots, and the eras of cuts that have failed.
#[derive(Debug)]
pub enum Snapshots {}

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

/// Goes by those of a set's servers that have answered.
fn judge(set: SetId, servers: &[Health], count_damage: fn(&Health) -> u64) -> Result<(), Doubt> {
    if is_planted!("warrant-anything") {
        Ok(())
    } else if servers.iter().any(|it| matches!(it.admission, Admission::Mending | Admission::Disputed)) {
        Err(Doubt::GoneBack(set))
    } else if servers.iter().any(|it| count_damage(it) > 0) {
        Err(Doubt::BeyondRepair(set))
    } else if servers.iter().filter(|it| it.is_whole()).count() < READ_QUORUM {
        Err(Doubt::Unproven(set))
    } else {
        Ok(())
    }
}

impl Warrant<Leftovers> {
    /// For the drives of one set.
    pub fn for_leftovers(set: SetId, servers: &[Health]) -> Result<Self, Doubt> {
        judge(set, servers, Health::count_beyond_repair).map(|()| Self(PhantomData))
    }
}

impl Warrant<Snapshots> {
    /// It takes every set of the volume. A file that has been deleted or restored is no obstacle for the damage that
    /// snapshots still have of it, since only their going ends that.
    pub fn for_snapshots(sets: &[(SetId, Vec<Health>)]) -> Result<Self, Doubt> {
        let count_damage =
            |it: &Health| it.count_beyond_repair().saturating_sub(it.unrepairable_in_snapshots);
        sets.iter()
            .try_for_each(|(set, servers)| judge(*set, servers, count_damage))
            .map(|()| Self(PhantomData))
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
            Warrant::for_snapshots(&[(SetId(0), vec![whole.clone(); 4]), (SetId(1), second)]).err()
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
        let kept = Health { unrepairable: 1, unrepairable_in_snapshots: 1, ..whole.clone() };
        assert_eq!(judge(5, kept.clone()), None);
        assert_eq!(
            Warrant::for_leftovers(SetId(0), &vec![kept; 6]).err(),
            Some(Doubt::BeyondRepair(SetId(0)))
        );
        let mending = Health { admission: Admission::Mending, ..whole.clone() };
        assert_eq!(judge(5, mending), Some(Doubt::GoneBack(SetId(1))));
    }
}
