//! One server that is neither dead nor well. The other five are enough, so no call may take a second.

mod verdicts;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use sixfold_fs::inode::Kind;
use sixfold_fs::{Client, Rename, Result};
use sixfold_protocol::timing::IDLE_AFTER;
use sixfold_protocol::{InodeId, SET_SIZE};

use super::failover::stop_gently;
use super::slowest_call::Slowest;
use super::{Farm, LINE, MILLISECOND, PROMPT, Program, SECOND, both_ways, create, home_of, on_cases};
use crate::Verdict;
use crate::dice::Dice;
use crate::world::{Flaw, NodeId, Stop};

const BUSY: Limp = Limp::Processor(Duration::from_micros(150));
static MEGABYTE: [u8; 1_000_000] = [7; _];

/// Six mounts that write and read six shared files, and publish files by rename. The load is light.
struct LightLoad {
    farm: Farm,
    mounts: Vec<NodeId>,
    /// The home of the first shared file.
    victim: NodeId,
    programs: Vec<Program>,
    slowest: Slowest,
}

impl LightLoad {
    fn new(seed: u64) -> Self {
        let mut farm = Farm::new(seed);
        let shared: Arc<[(InodeId, InodeId)]> = farm.make(async |client| {
            let mut shared = Vec::new();
            for name in 0..6 {
                let dir = create(&client, InodeId::ROOT, name.to_string(), Kind::Directory).await?;
                shared.push((dir, create(&client, dir, "shared", Kind::File).await?));
            }
            Ok(shared.into())
        });
        let (mounts, victim) = (farm.mounts(SET_SIZE), home_of(shared[0].0));
        let mut load = Self { farm, mounts, victim, programs: Vec::new(), slowest: Slowest::default() };
        for node in load.mounts.clone() {
            load.add(node, 30, &shared, async |client, slowest, [(_, file), _], mut rng| {
                let data = Bytes::from_static(&MEGABYTE[..rng.scale(100..1_000_000) as usize]);
                slowest.of("write", &client, client.write(file, rng.u64(..100_000), data)).await
            });
            load.add(node, 30, &shared, async |client, slowest, [(_, file), _], mut rng| {
                slowest.of("read", &client, client.read(file, rng.u64(..100_000), 4096)).await.map(drop)
            });
            load.add(node, 50, &shared, async |client, slowest, [(from, _), (to, _)], mut rng| {
                let name = Bytes::from(rng.u64(..).to_string());
                slowest.of("create", &client, create(&client, from, name.clone(), Kind::File)).await?;
                slowest
                    .of("rename", &client, client.rename(from, name, to, "latest".into(), Rename::Replace))
                    .await
            });
            load.add(node, 200, &shared, async |client, slowest, [(dir, _), _], mut rng| {
                let name = rng.u64(..).to_string();
                let dir = slowest.of("mkdir", &client, create(&client, dir, name, Kind::Directory)).await?;
                for name in 0..4 {
                    let file = slowest
                        .of("create", &client, create(&client, dir, name.to_string(), Kind::File))
                        .await?;
                    slowest.of("write", &client, client.write(file, 0, LINE)).await?;
                }
                Ok(())
            });
        }
        load.farm.pass(SECOND);
        load.farm.pass_some_of(SECOND / 2);
        load
    }

    /// Has a mount repeat a routine, each time with two of the `shared` directories and their files.
    fn add<F: Future<Output = Result<()>> + Send>(
        &mut self,
        node: NodeId,
        pause_millis: u32,
        shared: &Arc<[(InodeId, InodeId)]>,
        routine: impl Fn(Client, Slowest, [(InodeId, InodeId); 2], Rng) -> F + Send + 'static,
    ) {
        let (slowest, shared, rng) = (self.slowest.clone(), shared.clone(), Mutex::new(self.farm.rng.fork()));
        self.programs.push(self.farm.repeat(node, pause_millis * MILLISECOND, move |client| {
            let mut rng = rng.lock().unwrap().fork();
            routine(client, slowest.clone(), [rng.pick(&shared), rng.pick(&shared)], rng)
        }));
    }

    fn cut(&mut self, pairs: Vec<(NodeId, NodeId)>, is_cut: bool) {
        if is_cut { self.farm.world.network.block(&pairs) } else { self.farm.world.network.unblock(&pairs) }
    }

    fn deafen(&mut self, is_deaf: bool) {
        let others = self.peers().chain(self.mounts.clone());
        self.cut(others.map(|other| (other, self.victim)).collect(), is_deaf)
    }

    fn peers(&self) -> impl Iterator<Item = NodeId> + use<> {
        let victim = self.victim;
        (0..SET_SIZE).filter(move |peer| *peer != victim)
    }

    /// Lets `time` pass, and returns the 99th percentile of the routines that have ended meanwhile. Every program must get on.
    fn run(&mut self, time: Duration) -> Duration {
        self.farm.pass(time);
        let by_program = Vec::from_iter(self.programs.iter().map(|program| Vec::from_iter(program.times())));
        assert!(by_program.iter().all(|times| !times.is_empty()), "a program hangs");
        let mut times = by_program.concat();
        times.sort_unstable();
        times[times.len() * 99 / 100]
    }

    fn verdict(&self) -> Verdict {
        match self.programs.iter().flat_map(|program| program.0.try_iter()).find_map(Result::err) {
            Some(error) => Err(format!("a call failed: {error}")),
            None => self.slowest.check(SECOND),
        }
    }
}

/// Has a `fault` last 8 s. Five servers and every mount are healthy throughout, so no call may take a second.
fn stalls_nothing(fault: impl Fn(&mut LightLoad, bool) + Sync) {
    on_cases(3, |seed| {
        let mut load = LightLoad::new(seed);
        fault(&mut load, true);
        load.farm.pass(8 * SECOND);
        fault(&mut load, false);
        load.farm.pass(SECOND);
        load.verdict()?;
        // A call that never ends is not timed, so every program must be seen to get on in the last second.
        load.run(SECOND);
        load.verdict()
    });
}

/// What may be wrong with a server that still answers.
#[derive(Clone, Copy, Debug)]
pub(super) enum Limp {
    Link(Flaw),
    /// It takes this long over each message.
    Processor(Duration),
    /// It takes this long over each sync or read.
    Disk(Duration),
}

impl Limp {
    pub(super) fn set(self, farm: &mut Farm, server: NodeId, is_on: bool) {
        match self {
            Self::Link(flaw) => farm.world.network.set_flaw(server, is_on.then_some(flaw)),
            Self::Processor(time) => farm.world.slow_down(server, u32::from(is_on) * time),
            Self::Disk(time) => farm.world.drive(server).slow_down(u32::from(is_on) * time),
        }
    }
}

/// Has a `fault` last 5 s. No call may take a second, and from the third second on the 99th percentile may at most double.
fn slows_little(fault: impl Fn(&mut LightLoad, bool) + Sync) {
    on_cases(4, |seed| {
        let mut load = LightLoad::new(seed);
        let healthy = load.run(SECOND);
        fault(&mut load, true);
        load.run(2 * SECOND);
        let limping = load.run(3 * SECOND);
        fault(&mut load, false);
        load.farm.pass(2 * SECOND);
        load.verdict()?;
        if limping <= 2 * healthy {
            Ok(())
        } else {
            Err(format!("the p99 rose from {healthy:?} to {limping:?}"))
        }
    });
}

fn limp_slows_little(limp: Limp) {
    slows_little(|load, is_on| limp.set(&mut load.farm, load.victim, is_on));
}

#[test]
fn a_server_that_loses_all_large_packets_slows_little() {
    limp_slows_little(Limp::Link(Flaw::NoLargePackets));
}

#[test]
fn a_server_that_loses_a_fifth_of_its_packets_slows_little() {
    limp_slows_little(Limp::Link(Flaw::Loss(5)));
}

#[test]
fn a_server_whose_round_trips_take_20_ms_slows_little() {
    limp_slows_little(Limp::Link(Flaw::Delay(10 * MILLISECOND)));
}

#[test]
fn a_server_whose_round_trips_take_200_ms_slows_little() {
    limp_slows_little(Limp::Link(Flaw::Delay(100 * MILLISECOND)));
}

#[test]
fn a_server_that_is_short_of_processor_time_slows_little() {
    limp_slows_little(Limp::Processor(MILLISECOND / 2));
}

#[test]
fn a_server_whose_disk_is_slow_slows_little() {
    limp_slows_little(Limp::Disk(50 * MILLISECOND));
}

#[test]
fn a_server_whose_disk_hangs_slows_little() {
    limp_slows_little(Limp::Disk(5 * SECOND));
}

#[test]
fn a_server_that_loses_its_peers_but_not_its_clients_slows_little() {
    slows_little(|load, is_on| load.cut(both_ways(load.peers().map(|peer| (load.victim, peer))), is_on));
}

/// The mounts disagree about every home, so the locks keep moving and the 99th percentile does rise.
#[test]
fn mounts_that_each_miss_a_different_server_stall_nothing() {
    stalls_nothing(|load, is_on| load.cut(both_ways(load.mounts.iter().copied().zip(0..)), is_on));
}

const LIMPS: [Limp; 7] = [
    Limp::Link(Flaw::NoLargePackets),
    Limp::Link(Flaw::Loss(5)),
    Limp::Link(Flaw::Delay(Duration::from_millis(100))),
    Limp::Link(Flaw::Delay(Duration::from_millis(400))),
    Limp::Processor(Duration::from_millis(5)),
    Limp::Disk(Duration::from_millis(500)),
    Limp::Disk(Duration::from_secs(100)),
];

/// Runs each of the [`LIMPS`] under so many seeds.
pub(super) fn on_limps(seeds: u64, run: impl Fn(Farm, Limp) -> Verdict + Sync) {
    on_cases(seeds * LIMPS.len() as u64, |case| {
        let limp = LIMPS[case as usize % LIMPS.len()];
        run(Farm::new(case), limp).map_err(|failure| format!("{limp:?}: {failure}"))
    });
}

/// The file's home is also the first to collect its garbage.
#[test]
fn a_dead_machine_loses_its_file_lock_within_ten_seconds_while_the_home_limps() {
    on_limps(4, |mut farm, limp| {
        let (file, mounts) = (farm.make_file(), farm.mounts(2));
        assert!(farm.try_lock(mounts[0], file));
        limp.set(&mut farm, home_of(file), true);
        farm.pass_some_of(2 * SECOND);
        farm.world.stop(mounts[0], Stop::PowerCut);
        farm.pass(9900 * MILLISECOND);
        if farm.try_lock(mounts[1], file) { Ok(()) } else { Err("it is still locked".into()) }
    });
}

/// The set has no other work, so its servers have been probing each other seldom.
#[test]
fn the_first_writers_of_an_idle_set_wait_under_a_second_for_a_home_that_limps() {
    on_limps(4, |mut farm, limp| {
        let (file, mounts) = (farm.make_file(), farm.mounts(4));
        farm.call(mounts[0], async move |client| client.append(file, LINE).await);
        farm.pass(IDLE_AFTER + SECOND);
        farm.pass_some_of(SECOND);
        limp.set(&mut farm, home_of(file), true);
        let writers = mounts.into_iter().zip([100, 100, 20_000, 300_000]).map(|(node, bytes)| {
            let data = Bytes::from_static(&MEGABYTE[..bytes]);
            farm.repeat(node, PROMPT, move |client| {
                let data = data.clone();
                async move { client.write(file, 0, data).await }
            })
        });
        let writers = Vec::from_iter(writers);
        farm.pass(4 * SECOND);
        let took = super::slowest(&writers);
        if took < SECOND { Ok(()) } else { Err(format!("a write took {took:.2?}")) }
    });
}

/// The other servers have short queues, and keep up.
fn limp_in_a_busy_set_stalls_nothing(limp: Limp) {
    stalls_nothing(|load, is_on| {
        load.peers().for_each(|peer| BUSY.set(&mut load.farm, peer, is_on));
        load.farm.pass(SECOND);
        limp.set(&mut load.farm, load.victim, is_on);
    });
}

#[test]
#[ignore = "known issue: limping-in-a-busy-set"]
fn one_far_server_of_a_busy_set_stalls_nothing() {
    limp_in_a_busy_set_stalls_nothing(Limp::Link(Flaw::Delay(400 * MILLISECOND)));
}

#[test]
fn one_hung_disk_in_a_busy_set_stalls_nothing() {
    limp_in_a_busy_set_stalls_nothing(Limp::Disk(5 * SECOND));
}

#[test]
#[ignore = "known issue: limping-in-a-busy-set"]
fn a_server_of_a_busy_set_whose_round_trips_take_200_ms_stalls_nothing() {
    limp_in_a_busy_set_stalls_nothing(Limp::Link(Flaw::Delay(100 * MILLISECOND)));
}

#[test]
fn a_rolling_restart_of_a_busy_set_stalls_nothing() {
    on_cases(2, |seed| {
        let mut load = LightLoad::new(seed);
        (0..SET_SIZE).for_each(|server| BUSY.set(&mut load.farm, server, true));
        for server in 0..SET_SIZE {
            load.run(SECOND);
            stop_gently(&mut load.farm, server);
            load.farm.world.start(server);
            load.farm.await_health()?;
        }
        load.run(SECOND);
        load.verdict()
    });
}

#[test]
#[ignore = "known issue: far-fifth"]
fn a_far_server_stalls_nothing_while_another_is_down() {
    stalls_nothing(|load, is_on| {
        let (dead, limp) = (load.peers().next().unwrap(), Limp::Link(Flaw::Delay(100 * MILLISECOND)));
        limp.set(&mut load.farm, load.victim, is_on);
        if is_on { load.farm.world.stop(dead, Stop::Crash) } else { load.farm.world.start(dead) }
    });
}

#[test]
fn one_server_whose_disk_is_full_stalls_nothing() {
    stalls_nothing(|load, is_on| match is_on {
        true => load.farm.world.drive(load.victim).fill(),
        false => load.farm.world.drive(load.victim).fix(),
    });
}

/// It stalls for up to 1.5 s at a time, and wakes for just long enough to seem well.
#[test]
fn one_server_that_keeps_stalling_stalls_nothing() {
    on_cases(3, |seed| {
        let mut load = LightLoad::new(seed);
        for _ in 0..10 {
            let (stall, wake) =
                (load.farm.rng.pick(&[50, 200, 500, 1500]), load.farm.rng.pick(&[10, 50, 300]));
            load.farm.world.pause(load.victim);
            load.farm.pass(stall * MILLISECOND);
            load.farm.world.resume(load.victim);
            load.farm.pass(wake * MILLISECOND);
        }
        load.farm.pass(SECOND);
        load.verdict()
    });
}

/// This shows that the load alone is not at fault.
#[test]
fn control_one_server_that_is_paused_stalls_nothing() {
    stalls_nothing(|load, is_on| match is_on {
        true => load.farm.world.pause(load.victim),
        false => load.farm.world.resume(load.victim),
    });
}

/// The hung server's grant is among the first five, because another is a few milliseconds late.
#[test]
fn one_server_whose_disk_hangs_stalls_nothing() {
    on_cases(5, |seed| {
        let mut farm = Farm::new(seed);
        let (file, writer) = (farm.make_file(), farm.mounts(1)[0]);
        let [.., hung, late] = file.group().homes();
        farm.world.drive(hung).slow_down(100 * SECOND);
        farm.world.network.block(&[(late, writer)]);
        let write = farm
            .begin(writer, async move |client| client.write(file, 0, Bytes::from_static(&MEGABYTE)).await);
        farm.pass(5 * MILLISECOND);
        farm.world.network.unblock(&[(late, writer)]);
        farm.pass(10 * SECOND);
        let took = super::slowest([&write]);
        if took < SECOND { Ok(()) } else { Err(format!("a write took {took:.2?}")) }
    });
}

#[test]
fn one_server_that_is_starved_of_processor_time_stalls_nothing() {
    stalls_nothing(|load, is_on| load.farm.world.slow_down(load.victim, u32::from(is_on) * MILLISECOND));
}

#[test]
fn one_server_that_can_send_but_not_hear_stalls_nothing() {
    stalls_nothing(LightLoad::deafen);
}

#[test]
fn a_server_that_can_send_but_not_hear_slows_little() {
    slows_little(LightLoad::deafen);
}

#[test]
fn a_home_that_can_send_but_not_hear_loses_its_lock_within_a_second() {
    on_cases(10, |seed| {
        let mut farm = Farm::new(seed);
        let (file, writer) = (farm.make_file(), farm.mounts(1)[0]);
        let append = async move |client: Client| client.append(file, LINE).await;
        farm.call(writer, append);
        farm.pass_some_of(SECOND);
        let others = (0..SET_SIZE).filter(|peer| *peer != home_of(file)).chain([writer]);
        farm.world.network.block(&Vec::from_iter(others.map(|other| (other, home_of(file)))));
        let took = farm.call(writer, append).1;
        if took < SECOND { Ok(()) } else { Err(format!("a write took {took:.2?}")) }
    });
}

/// The holder's release misses one of the five servers that the waiter reaches.
#[test]
fn a_lock_moves_within_a_second_between_mounts_that_miss_different_servers() {
    on_cases(10, |seed| {
        let mut farm = Farm::new(seed);
        let (file, mounts) = (farm.make_file(), farm.mounts(2));
        let write = async move |client: Client| client.write(file, 0, Bytes::from_static(&MEGABYTE)).await;
        farm.call(mounts[0], write);
        farm.pass_some_of(SECOND);
        farm.world.network.block(&both_ways(mounts.iter().copied().zip(0..)));
        let took = farm.call(mounts[1], write).1;
        if took < SECOND { Ok(()) } else { Err(format!("a write took {took:.2?}")) }
    });
}
