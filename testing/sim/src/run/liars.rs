//! A writer's false commit, or a false greeting, may stop its set for a dispute. An operator then gives it up, as the manual says.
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
        // A thief with a server's credential needs no commit to begin one.
        let is_thief = matches!(self.plan.scenario, Scenario::Attack(Role::Server(_)));
        let has_begun = is_thief || !disputed.is_empty() || self.operator.is_some();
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

/// About one run in 600 draws such a lie by itself.
#[test]
fn a_thiefs_false_disputes_among_its_other_forgeries_cost_no_call_and_no_data() {
    use sixfold_protocol::generation::{Disputes, Superblock};

    crate::harness::on_cases(12, |seed| {
        let (role, mut rng) =
            (Role::Server(sixfold_protocol::ServerId(0)), fastrand::Rng::with_seed(seed).fork());
        let plan =
            crate::plan::Plan { scenario: Scenario::Attack(role), ..crate::plan::Plan::draw(&mut rng) };
        let report = Run::new(plan, rng, crate::Detail::Silent).follow_script(|run| {
            run.set_up()?;
            let lie = Superblock { disputes: Disputes { begun: 1, ended: 0 }, ..Superblock::default() };
            run.world.attack_with(role, |thief, _| thief.greet_all_with(lie));
            run.run_bursts()?;
            run.check_progress()?;
            run.check_healing()?;
            run.check_durability()
        });
        assert!(report.tally.count("attack.disputes_given_up") > 0, "the lie has stopped nothing");
        report.verdict
    });
}
