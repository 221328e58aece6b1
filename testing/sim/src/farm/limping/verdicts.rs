//! When a server loses its work to its peers, and when it gets that work back.

use sixfold_protocol::SET_SIZE;
use sixfold_protocol::timing::REPORTED_FOR;

use super::{LightLoad, Limp};
use crate::farm::{MILLISECOND, PROMPT, SECOND, on_cases, slowest};
use crate::world::Flaw;

const FAR: Limp = Limp::Link(Flaw::Delay(std::time::Duration::from_millis(10)));

impl LightLoad {
    /// How often the servers have begun to report a peer, added up.
    fn reports(&self) -> u64 {
        (0..SET_SIZE).map(|server| self.farm.world.server(server).stats().replica.lag_reports).sum()
    }

    fn forwarded_to_victim(&self) -> u64 {
        self.farm.world.server(self.victim).stats().client.log.executed
    }

    fn limp_for(&mut self, limp: Limp, time: std::time::Duration) {
        limp.set(&mut self.farm, self.victim, true);
        self.farm.pass(time);
        limp.set(&mut self.farm, self.victim, false);
    }
}

#[test]
fn a_home_gets_its_work_back_without_a_stall_once_it_keeps_up() {
    let mut load = LightLoad::new(0);
    load.limp_for(FAR, SECOND);
    let before = load.forwarded_to_victim();
    load.run(REPORTED_FOR.start);
    assert_eq!(load.forwarded_to_victim(), before);
    load.farm.pass(2 * SECOND);
    let slowest = slowest(&load.programs);
    assert!(load.forwarded_to_victim() > before && slowest < PROMPT, "a routine took {slowest:?}");
}

/// The servers compare their peers seldom then, but must renew the home's leases as soon as the clients return to it.
#[test]
fn a_home_gets_its_work_back_without_a_stall_in_a_set_that_has_become_busy() {
    on_cases(4, |seed| {
        let mut load = LightLoad::new(seed);
        FAR.set(&mut load.farm, load.victim, true);
        load.farm.pass(SECOND);
        (0..SET_SIZE).for_each(|server| load.farm.world.slow_down(server, MILLISECOND * 3 / 20));
        load.farm.pass(3 * SECOND);
        FAR.set(&mut load.farm, load.victim, false);
        load.farm.pass(7 * SECOND);
        load.verdict()
    });
}

/// A server whose link is slow for half of every 6 s would otherwise lose and regain its work each time.
#[test]
fn a_server_that_keeps_relapsing_gets_its_work_back_less_and_less_often() {
    let mut load = LightLoad::new(0);
    for _ in 0..4 {
        load.limp_for(FAR, 3 * SECOND);
        load.run(3 * SECOND);
    }
    assert_eq!(load.reports(), 2 * (SET_SIZE as u64 - 1));
}

/// The first has relapsed, so its report would have lasted until after the second's trouble.
#[test]
fn a_server_that_limps_takes_the_place_of_one_that_has_recovered() {
    on_cases(6, |seed| {
        let mut load = LightLoad::new(seed);
        for rest in [3 * SECOND, SECOND] {
            load.limp_for(FAR, SECOND);
            load.farm.pass(rest);
        }
        load.victim = (load.victim + 1) % SET_SIZE;
        load.limp_for(Limp::Link(Flaw::Loss(5)), 3 * SECOND);
        load.farm.pass(SECOND);
        load.verdict()
    });
}

#[test]
fn a_set_that_is_evenly_slow_hands_nothing_round() {
    let far = Limp::Link(Flaw::Delay(20 * MILLISECOND));
    let limps = [Limp::Processor(MILLISECOND / 2), Limp::Disk(50 * MILLISECOND), far];
    on_cases(limps.len() as u64, |case| {
        let mut load = LightLoad::new(0);
        (0..SET_SIZE).for_each(|server| limps[case as usize].set(&mut load.farm, server, true));
        load.run(20 * SECOND);
        if load.reports() == 0 { Ok(()) } else { Err(format!("{} reports", load.reports())) }
    });
}
