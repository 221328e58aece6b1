//! Adding up what the stores count.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use sixfold_protocol::id::ProjectId;
use sixfold_protocol::project::{Overdrawn, Use, Uses};
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::{LogError, READ_QUORUM, STRIPE, SetId};

use super::{Quotas, UNLIMITED};
use crate::snapshots::cut::ask_until;
use crate::{Capacity, Client, Result};

/// The quotas, and what each project takes with those within it.
#[derive(Default)]
pub(super) struct Accounts {
    pub(super) quotas: Quotas,
    totals: Uses,
}

impl Accounts {
    pub(super) async fn fetch(client: &Client, quotas: Quotas) -> Result<Self> {
        let sets = (0..client.sets() as u16).map(|set| uses_of(client, SetId(set), None));
        Ok(Self::new(quotas, &try_join_all(sets).await?))
    }

    pub(super) fn new(quotas: Quotas, sets: &[Uses]) -> Self {
        let mut totals = Uses::new();
        for (id, part) in sets.iter().flatten() {
            for (around, _) in quotas.around(*id) {
                totals.entry(around).and_modify(|sum| *sum = sum.plus(*part)).or_insert(*part);
            }
        }
        Self { quotas, totals }
    }

    /// Its bytes and its files.
    pub(super) fn taken_by(&self, id: ProjectId) -> (u64, u64) {
        let Use { stripes, files } = self.totals.get(&id).copied().unwrap_or_default();
        (stripes.saturating_mul(STRIPE as u64).min(UNLIMITED - 1), files)
    }

    pub(super) fn overdrawn(&self) -> Overdrawn {
        let mut overdrawn = Overdrawn { edition: self.quotas.edition, ..Overdrawn::default() };
        for &id in self.quotas.projects.keys() {
            for (around, limits) in self.quotas.around(id) {
                let (bytes, files) = self.taken_by(around);
                overdrawn.bytes.extend((bytes >= limits.bytes).then_some(id));
                overdrawn.files.extend((files >= limits.files).then_some(id));
            }
        }
        overdrawn
    }

    /// Whether some project would reach a limit by changing so many `times` as much as it has since an `earlier` account.
    pub(super) fn is_closing_in(&self, earlier: &Self, times: u64) -> bool {
        let nears = |then: u64, now: u64, limit: u64| {
            then != now && now.abs_diff(limit) <= now.abs_diff(then).saturating_mul(times)
        };
        self.quotas.projects.iter().any(|(id, limits)| {
            let (then, now) = (earlier.taken_by(*id), self.taken_by(*id));
            nears(then.0, now.0, limits.bytes) || nears(then.1, now.1, limits.files)
        })
    }

    /// By each measure, the quota around a project that leaves it the least room stands in for the volume.
    pub(super) fn narrow(&self, mut space: Capacity, id: ProjectId) -> Capacity {
        let tightest = |pick: fn((u64, u64)) -> u64| {
            let quotas =
                self.quotas.around(id).map(|(id, it)| (pick((it.bytes, it.files)), pick(self.taken_by(id))));
            quotas
                .filter(|(limit, _)| *limit != UNLIMITED)
                .min_by_key(|(limit, taken)| limit.saturating_sub(*taken))
        };
        if let Some((limit, taken)) = tightest(|(bytes, _)| bytes) {
            space.total_bytes = limit.min(taken.saturating_add(space.free_bytes));
            space.free_bytes = space.total_bytes.saturating_sub(taken);
        }
        if let Some((limit, taken)) = tightest(|(_, files)| files) {
            (space.files, space.free_files) = (taken, Some(limit.saturating_sub(taken)));
        }
        space
    }
}

/// What each project takes of a set. One of the four servers may be behind, so it is the median of their counts.
pub(super) async fn uses_of(client: &Client, set: SetId, told: Option<&Overdrawn>) -> Result<Uses> {
    let answers =
        ask_until(client, set.servers(), Query::Uses(told.cloned().map(Box::new)), READ_QUORUM).await;
    let counts = Vec::from_iter(
        answers.into_iter().filter_map(|(_, it)| if let Answer::Uses(uses) = it { Some(uses) } else { None }),
    );
    if counts.len() < READ_QUORUM {
        return Err(LogError::Unreachable { set, down: client.down(set) }.into());
    }
    let median = |id, pick: fn(&Use) -> u64| {
        let mut all = Vec::from_iter(counts.iter().map(|uses| uses.get(id).map_or(0, pick)));
        all.sort_unstable();
        all[all.len() / 2]
    };
    let ids = BTreeSet::from_iter(counts.iter().flat_map(Uses::keys));
    let uses = ids
        .into_iter()
        .map(|id| (*id, Use { stripes: median(id, |it| it.stripes), files: median(id, |it| it.files) }));
    Ok(uses.filter(|(_, it)| it.files > 0).collect())
}
