//! What the mounts notice when one server limps: it is slow, loses packets, has a hung disk, or is half cut off.
//!
//! Every call of a mixed load is timed: writes of 100 B to 1 MB to shared files, reads of those files, renames over shared
//! names, and the unpacking of trees. `journal/limping-servers.md` records the figures.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use rayon::prelude::*;
use sixfold_fs::inode::Kind;
use sixfold_fs::{Client, Rename, Result};
use sixfold_protocol::timing::REPORTED_FOR;
use sixfold_protocol::{InodeId, SET_SIZE};

use super::{Farm, LINE, MILLISECOND, PROMPT, Program, SECOND, create, home_of};
use crate::dice::Dice;
use crate::world::{Flaw, NodeId, World};

const SEEDS: u64 = 4;
const DIRS: usize = 6;
static MEGABYTE: [u8; 1_000_000] = [7; _];

/// The calls that have ended, each with the time that it took.
#[derive(Clone, Default)]
struct Times(Arc<Mutex<Vec<Duration>>>);

impl Times {
    async fn of<T>(&self, client: &Client, call: impl Future<Output = Result<T>>) -> Result<T> {
        let (began, result) = (client.now(), call.await);
        self.0.lock().unwrap().push(client.now() - began);
        result
    }
}

#[derive(Clone, Copy, Debug)]
struct Figures {
    p99: Duration,
    slowest: Duration,
}

struct Scene {
    farm: Farm,
    mounts: Vec<NodeId>,
    /// The home of the first shared directory, which is the server that limps.
    victim: NodeId,
    programs: Vec<Program>,
    times: Times,
}

impl Scene {
    fn new(seed: u64) -> Self {
        let mut farm = Farm::new(seed);
        let shared: Arc<[(InodeId, InodeId)]> = farm.make(async |client| {
            let mut shared = Vec::new();
            for name in 0..DIRS {
                let dir = create(&client, InodeId::ROOT, name.to_string(), Kind::Directory).await?;
                shared.push((dir, create(&client, dir, "shared", Kind::File).await?));
            }
            Ok(shared.into())
        });
        let (mounts, victim) = (farm.mounts(SET_SIZE), home_of(shared[0].0));
        let mut scene = Self { farm, mounts, victim, programs: Vec::new(), times: Times::default() };
        for node in scene.mounts.clone() {
            scene.add(node, 30, &shared, async |client, times, (_, file), mut rng| {
                let data = Bytes::from_static(&MEGABYTE[..rng.scale(100..1_000_000) as usize]);
                times.of(&client, client.write(file, rng.u64(..100_000), data)).await
            });
            scene.add(node, 30, &shared, async |client, times, (_, file), mut rng| {
                times.of(&client, client.read(file, rng.u64(..100_000), 4096)).await.map(drop)
            });
            scene.add(node, 100, &shared, async |client, times, (dir, _), mut rng| {
                let name = Bytes::from(rng.u64(..).to_string());
                let file = times.of(&client, create(&client, dir, name.clone(), Kind::File)).await?;
                times.of(&client, client.write(file, 0, LINE)).await?;
                times.of(&client, client.rename(dir, name, dir, "latest".into(), Rename::Replace)).await
            });
            scene.add(node, 200, &shared, async |client, times, (dir, _), mut rng| {
                let dir =
                    times.of(&client, create(&client, dir, rng.u64(..).to_string(), Kind::Directory)).await?;
                for name in 0..4 {
                    let file = times.of(&client, create(&client, dir, name.to_string(), Kind::File)).await?;
                    let data = Bytes::from_static(&MEGABYTE[..rng.scale(100..20_000) as usize]);
                    times.of(&client, client.write(file, 0, data)).await?;
                }
                Ok(())
            });
        }
        scene.run(SECOND);
        scene
    }

    /// Has a mount repeat a routine, each time in one of the `shared` directories.
    fn add<F: Future<Output = Result<()>> + Send>(
        &mut self,
        node: NodeId,
        pause_millis: u32,
        shared: &Arc<[(InodeId, InodeId)]>,
        routine: impl Fn(Client, Times, (InodeId, InodeId), Rng) -> F + Send + 'static,
    ) {
        let (times, shared, rng) = (self.times.clone(), shared.clone(), Mutex::new(self.farm.rng.fork()));
        self.programs.push(self.farm.repeat(node, pause_millis * MILLISECOND, move |client| {
            let mut rng = rng.lock().unwrap().fork();
            routine(client, times.clone(), rng.pick(&shared), rng)
        }));
    }

    /// The figures of the calls that end in the next `time`. Every program must get on, and none may fail.
    fn run(&mut self, time: Duration) -> Figures {
        self.farm.pass(time);
        assert!(self.programs.iter().all(|program| program.times().count() > 0), "a program hangs");
        let mut times = std::mem::take(&mut *self.times.0.lock().unwrap());
        times.sort_unstable();
        Figures { p99: times[times.len() * 99 / 100], slowest: times[times.len() - 1] }
    }

    fn cut(&mut self, pairs: Vec<(NodeId, NodeId)>, is_cut: bool) {
        if is_cut { self.farm.world.network.block(&pairs) } else { self.farm.world.network.unblock(&pairs) }
    }

    fn set_flaw(&mut self, flaw: Flaw, is_on: bool) {
        self.farm.world.network.set_flaw(self.victim, is_on.then_some(flaw));
    }

    /// How often the servers have begun to report a peer, added up.
    fn reports(&self) -> u64 {
        (0..SET_SIZE).map(|server| self.farm.world.server(server).stats().replica.lag_reports).sum()
    }

    fn forwarded_to_victim(&self) -> u64 {
        self.farm.world.server(self.victim).stats().client.log.executed
    }

    fn starve(&mut self, is_on: bool) {
        self.farm.world.slow_down(self.victim, u32::from(is_on) * MILLISECOND / 2);
    }

    fn peers(&self) -> impl Iterator<Item = NodeId> + use<> {
        let victim = self.victim;
        (0..SET_SIZE).filter(move |peer| *peer != victim)
    }
}

fn both_ways(pairs: impl Iterator<Item = (NodeId, NodeId)>) -> Vec<(NodeId, NodeId)> {
    pairs.flat_map(|(one, other)| [(one, other), (other, one)]).collect()
}

/// Has a `fault` last 5 s, and requires that no call takes a second. Returns for each seed the healthy 99th percentile, and
/// that from the fault's third second on.
fn stalls_nothing(fault: impl Fn(&mut Scene, bool) + Sync) -> Vec<(Duration, Duration)> {
    let run = |seed| {
        let mut scene = Scene::new(seed);
        scene.farm.pass_some_of(SECOND / 2);
        let healthy = scene.run(SECOND).p99;
        fault(&mut scene, true);
        let (onset, steady) = (scene.run(2 * SECOND), scene.run(3 * SECOND));
        fault(&mut scene, false);
        let slowest = onset.slowest.max(steady.slowest).max(scene.run(2 * SECOND).slowest);
        println!("seed {seed}: p99 {healthy:.1?}, then {:.1?}; slowest call {slowest:.1?}", steady.p99);
        assert!(slowest < SECOND, "seed {seed}: a call took {slowest:?}");
        (healthy, steady.p99)
    };
    (0..SEEDS).into_par_iter().map(run).collect()
}

/// Requires too that the fault at most doubles the 99th percentile.
fn slows_little(fault: impl Fn(&mut Scene, bool) + Sync) {
    for (seed, (healthy, limping)) in stalls_nothing(fault).into_iter().enumerate() {
        assert!(limping <= 2 * healthy, "seed {seed}: the p99 rose from {healthy:?} to {limping:?}");
    }
}

#[test]
fn a_server_that_loses_all_large_packets_slows_little() {
    slows_little(|scene, is_on| scene.set_flaw(Flaw::NoLargePackets, is_on));
}

#[test]
fn a_server_that_loses_a_fifth_of_its_packets_slows_little() {
    slows_little(|scene, is_on| scene.set_flaw(Flaw::Loss(5), is_on));
}

#[test]
fn a_server_whose_round_trips_take_20_ms_slows_little() {
    slows_little(|scene, is_on| scene.set_flaw(Flaw::Delay(10 * MILLISECOND), is_on));
}

#[test]
fn a_server_whose_round_trips_take_200_ms_slows_little() {
    slows_little(|scene, is_on| scene.set_flaw(Flaw::Delay(100 * MILLISECOND), is_on));
}

#[test]
fn a_server_that_is_starved_of_processor_time_slows_little() {
    slows_little(Scene::starve);
}

#[test]
fn a_server_whose_disk_is_slow_slows_little() {
    slows_little(|scene, is_on| {
        scene.farm.world.drive(scene.victim).slow_down(u32::from(is_on) * 50 * MILLISECOND)
    });
}

#[test]
fn a_server_whose_disk_hangs_slows_little() {
    slows_little(|scene, is_on| {
        scene.farm.world.drive(scene.victim).slow_down(u32::from(is_on) * 5 * SECOND)
    });
}

#[test]
fn a_server_that_loses_its_peers_but_not_its_clients_slows_little() {
    slows_little(|scene, is_on| scene.cut(both_ways(scene.peers().map(|peer| (scene.victim, peer))), is_on));
}

/// Its home's pings still arrive, and would keep its grants alive.
#[test]
fn a_server_that_can_send_but_not_hear_slows_little() {
    slows_little(|scene, is_on| {
        let others = scene.peers().chain(scene.mounts.clone());
        scene.cut(others.map(|other| (other, scene.victim)).collect(), is_on)
    });
}

/// The mounts disagree about every home, so the locks keep moving and the 99th percentile does rise.
#[test]
fn mounts_that_each_miss_a_different_server_stall_nothing() {
    stalls_nothing(|scene, is_on| scene.cut(both_ways(scene.mounts.iter().copied().zip(0..)), is_on));
}

/// The holder's release misses one of the five servers that the waiter reaches.
#[test]
fn a_lock_moves_within_a_second_between_mounts_that_miss_different_servers() {
    for seed in 0..20 {
        let mut farm = Farm::new(seed);
        let (file, mounts) = (farm.make_file(), farm.mounts(2));
        let write =
            async move |client: Client| client.write(file, 0, Bytes::from_static(&MEGABYTE[..300_000])).await;
        farm.call(mounts[0], write);
        farm.pass_some_of(SECOND);
        farm.world.network.block(&both_ways(mounts.iter().copied().zip(0..)));
        let took = farm.call(mounts[1], write).1;
        assert!(took < SECOND, "seed {seed}: the write took {took:?}");
    }
}

#[test]
fn a_home_gets_its_work_back_without_a_stall_once_it_keeps_up() {
    let mut scene = Scene::new(0);
    scene.set_flaw(Flaw::Delay(10 * MILLISECOND), true);
    scene.run(SECOND);
    let before = scene.forwarded_to_victim();
    scene.farm.world.network.set_flaw(scene.victim, None);
    scene.run(REPORTED_FOR.start);
    assert_eq!(scene.forwarded_to_victim(), before);
    let slowest = scene.run(2 * SECOND).slowest;
    assert!(scene.forwarded_to_victim() > before && slowest < PROMPT, "a call took {slowest:?}");
}

/// A server whose link is slow for half of every 6 s would otherwise lose and regain its work each time.
#[test]
fn a_server_that_keeps_relapsing_gets_its_work_back_less_and_less_often() {
    let mut scene = Scene::new(0);
    for is_on in [true, false].repeat(4) {
        scene.set_flaw(Flaw::Delay(10 * MILLISECOND), is_on);
        scene.run(3 * SECOND);
    }
    assert_eq!(scene.reports(), 2 * (SET_SIZE as u64 - 1));
}

#[test]
fn a_set_that_is_evenly_slow_hands_nothing_round() {
    let slowdowns: [fn(&mut World, NodeId); 3] = [
        |world, server| world.slow_down(server, MILLISECOND / 2),
        |world, server| world.drive(server).slow_down(50 * MILLISECOND),
        |world, server| world.network.set_flaw(server, Some(Flaw::Delay(20 * MILLISECOND))),
    ];
    slowdowns.into_par_iter().enumerate().for_each(|(index, slow_down)| {
        let mut scene = Scene::new(0);
        (0..SET_SIZE).for_each(|server| slow_down(&mut scene.farm.world, server));
        scene.run(20 * SECOND);
        assert_eq!(scene.reports(), 0, "slowdown {index}");
    });
}
