//! A writer's false commit may stop its set for a dispute. An operator then gives that commit up, as the manual says.
//!
//! The honest calls are owed as much as ever, since they wait 5 s for a set. A dispute about one of their inodes is left to fail them.

use sixfold_fs::Locking;
use sixfold_protocol::access::Role;
use sixfold_protocol::query::Query;
use sixfold_protocol::{SET_SIZE, SetId};

use super::Run;
use crate::hostile::Attacker;
use crate::plan::Scenario;

impl Run {
    pub(super) fn end_liars_dispute(&mut self) {
        if !matches!(self.plan.scenario, Scenario::Attack(role) if role != Role::ReadOnly) {
            return;
        }
        let shown = (0..SET_SIZE).filter_map(|slot| Some((slot, self.world.running_server(slot)?.health())));
        let shown = Vec::from_iter(shown.filter(|(_, health)| health.dispute.is_some()));
        let holders = shown.iter().filter(|(_, health)| health.disputed > 0);
        let disputed = Vec::from_iter(holders.flat_map(|(_, health)| health.beyond_repair.clone()));
        let has_begun = !disputed.is_empty() || self.operator.is_some();
        if shown.is_empty() || !has_begun || !disputed.into_iter().all(Attacker::owns) {
            return;
        }
        let operator = *self.operator.get_or_insert_with(|| self.world.add_node(None, Locking::Home));
        let Some(client) = self.world.client(operator) else { return };
        self.world.tally.add("attack.disputes_given_up", 1);
        let erasures = shown.iter().map(|(slot, health)| (*slot, Query::GiveUp(health.last_kept_at)));
        let ends =
            shown.iter().filter_map(|(slot, health)| Some((*slot, Query::EndDispute(health.dispute?))));
        let orders = Vec::from_iter(erasures.chain(ends));
        client.clone().spawn(async move {
            for (slot, query) in orders {
                // What is refused is ordered again at the next look.
                _ = client.ask(SetId(0).server(slot), query).await;
            }
        });
    }
}
