//! When a server loses its work to its peers, and when it gets that work back.

use sixfold_protocol::SET_SIZE;
use sixfold_protocol::timing::REPORTED_FOR;

use super::{Limp, Scene};
use crate::farm::{MILLISECOND, PROMPT, SECOND, on_cases, slowest};
use crate::world::Flaw;

const FAR: Limp = Limp::Link(Flaw::Delay(std::time::Duration::from_millis(10)));

impl Scene {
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
    let mut scene = Scene::new(0);
    scene.limp_for(FAR, SECOND);
    let before = scene.forwarded_to_victim();
    scene.run(REPORTED_FOR.start);
    assert_eq!(scene.forwarded_to_victim(), before);
    scene.farm.pass(2 * SECOND);
    let slowest = slowest(&scene.programs);
    assert!(scene.forwarded_to_victim() > before && slowest < PROMPT, "a routine took {slowest:?}");
}

/// The servers compare their peers seldom then, but must renew the home's leases as soon as the clients return to it.
#[test]
fn a_home_gets_its_work_back_without_a_stall_in_a_set_that_has_become_busy() {
    on_cases(4, |seed| {
        let mut scene = Scene::new(seed);
        FAR.set(&mut scene.farm, scene.victim, true);
        scene.farm.pass(SECOND);
        (0..SET_SIZE).for_each(|server| scene.farm.world.slow_down(server, MILLISECOND * 3 / 20));
        scene.farm.pass(3 * SECOND);
        FAR.set(&mut scene.farm, scene.victim, false);
        scene.farm.pass(7 * SECOND);
        scene.verdict()
    });
}

/// A server whose link is slow for half of every 6 s would otherwise lose and regain its work each time.
#[test]
fn a_server_that_keeps_relapsing_gets_its_work_back_less_and_less_often() {
    let mut scene = Scene::new(0);
    for _ in 0..4 {
        scene.limp_for(FAR, 3 * SECOND);
        scene.run(3 * SECOND);
    }
    assert_eq!(scene.reports(), 2 * (SET_SIZE as u64 - 1));
}

/// The first has relapsed, so its report would have lasted until after the second's trouble.
#[test]
fn a_server_that_limps_takes_the_place_of_one_that_has_recovered() {
    let mut scene = Scene::new(0);
    for rest in [3 * SECOND, SECOND] {
        scene.limp_for(FAR, SECOND);
        scene.farm.pass(rest);
    }
    scene.victim = (scene.victim + 1) % SET_SIZE;
    scene.limp_for(Limp::Link(Flaw::Loss(5)), 3 * SECOND);
    scene.farm.pass(SECOND);
    scene.verdict().unwrap();
}

#[test]
fn a_set_that_is_evenly_slow_hands_nothing_round() {
    let far = Limp::Link(Flaw::Delay(20 * MILLISECOND));
    let limps = [Limp::Processor(MILLISECOND / 2), Limp::Disk(50 * MILLISECOND), far];
    on_cases(limps.len() as u64, |case| {
        let mut scene = Scene::new(0);
        (0..SET_SIZE).for_each(|server| limps[case as usize].set(&mut scene.farm, server, true));
        scene.run(20 * SECOND);
        if scene.reports() == 0 { Ok(()) } else { Err(format!("{} reports", scene.reports())) }
    });
}
