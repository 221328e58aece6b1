//! A short run in which clients with wrong wall clocks fight over one file, and must get equal shares of it.
//!
//! The other runs ask only that each call ends in time, and their bursts are too short to starve anybody.

use std::time::Duration;

use sixfold_fs::Locking;
use sixfold_protocol::timing::LEASE_MAX;
use sixfold_protocol::{SET_SIZE, Ticket};

use super::Run;
use super::bursts::Task;
use crate::Verdict;
use crate::call::Call;
use crate::check::{Service, shares_are_fair};
use crate::dice::Dice;
use crate::history::Caller;
use crate::world::Stop;

/// The contest ends when the clients have had this many turns on average, or else after `CONTEST_MAX`.
const TURNS: usize = 40;
/// With only two, one rightly writes on alone whenever a reply to the other is late. That takes longer to even out.
const TURNS_OF_TWO: usize = 160;
/// Long enough for a starved call to break the promise of one second.
const CONTEST_MAX: Duration = Duration::from_millis(1500);

impl Run {
    /// Draws how the clients lock, and whether some others send false tickets.
    pub(super) fn play_contest(&mut self) -> Verdict {
        let locking = self.rng.pick(&[Locking::PerOp, Locking::Eager, Locking::Eager, Locking::Home]);
        let false_ticket = self.rng.pick(&[None, None, Some(Ticket(0)), Some(Ticket(u64::MAX))]);
        self.contest(locking, false_ticket)
    }

    fn contest(&mut self, locking: Locking, false_ticket: Option<Ticket>) -> Verdict {
        self.plan.lockings.fill(locking);
        self.plan.tasks_per_client = 1;
        self.set_up()?;
        self.restart_some_servers()?;
        let (file, honest) = (self.workload.shared[0], self.tasks.len());
        // The first client has the lock when the contest begins, so that it is recalled for a false ticket.
        let first = self.workload.append(file);
        self.probe(self.tasks[0].node, first, Service::DELAYED)?;
        let liars_read = self.rng.bool();
        for ticket in [false_ticket; 3].into_iter().flatten() {
            let node = self.world.add_node(None, Locking::PerOp);
            self.world.forge_tickets(node, ticket);
            self.tasks.push(Task::new(node));
            self.probe(node, Call::Stat(file), Service::PROMPT)?;
        }
        self.set_clocks_wrong();

        let (mut turns, end) = (vec![0; honest], self.world.now() + CONTEST_MAX);
        let turns_each = if honest == 2 { TURNS_OF_TWO } else { TURNS };
        while turns.iter().sum::<usize>() < turns_each * honest && self.world.now() < end {
            for task in 0..self.tasks.len() {
                if self.history.is_running(task) {
                    continue;
                }
                let is_liar = turns.get_mut(task).map(|turns| *turns += 1).is_none();
                let call = if is_liar && liars_read { Call::Stat(file) } else { self.workload.append(file) };
                let service = if is_liar { Service::DELAYED } else { Service::PROMPT };
                let caller = Caller { task, node: self.tasks[task].node, service, referenced: false };
                self.history.begin(&mut self.world, caller, call);
            }
            self.pass(Duration::from_micros(self.plan.network_micros / 4))?;
        }
        self.run_until(|run| run.history.is_idle().then_some(()))?;
        self.world.tally.add("world.contests", 1);
        shares_are_fair(&turns)
    }

    /// A server's ticket clock starts again with it, and must catch up with the others'.
    fn restart_some_servers(&mut self) -> Verdict {
        for server in 0..self.rng.pick(&[0, 1, 3, SET_SIZE]) {
            self.world.stop(server, Stop::Crash);
            self.world.start(server);
            let pause = self.rng.millis(1..2_000);
            self.pass(pause)?;
        }
        self.pass(2 * LEASE_MAX)
    }

    /// Each machine's wall clock is right, or off by anything from a millisecond to a year.
    fn set_clocks_wrong(&mut self) {
        for node in 0..self.world.nodes() {
            let error = self.rng.scale(1 << 20..1 << 55) as i64 * self.rng.pick(&[-1, 0, 1]);
            self.world.jump_clock(node, error);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::run::check_calm_runs;

    #[test]
    fn a_wrong_wall_clock_neither_starves_a_client_nor_favours_it() {
        check_calm_runs(20, |run| run.contest(Locking::Eager, None));
    }

    #[test]
    fn the_latest_possible_ticket_costs_no_other_client_a_write() {
        check_calm_runs(10, |run| run.contest(Locking::Home, Some(Ticket(u64::MAX))));
    }

    #[test]
    fn the_earliest_possible_ticket_starves_nobody() {
        check_calm_runs(10, |run| run.contest(Locking::Eager, Some(Ticket(0))));
    }
}
