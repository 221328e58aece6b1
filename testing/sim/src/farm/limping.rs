//! One server that is neither dead nor well. The other five are enough, so no call may take a second.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use fastrand::Rng;
use sixfold_fs::inode::Kind;
use sixfold_fs::{Client, Rename, Result};
use sixfold_protocol::{InodeId, SET_SIZE};

use super::slowest_call::Slowest;
use super::{Farm, LINE, MILLISECOND, Program, SECOND, both_ways, create, home_of, on_cases};
use crate::Verdict;
use crate::dice::Dice;
use crate::world::NodeId;

static MEGABYTE: [u8; 1_000_000] = [7; _];

/// Six mounts that write and read six shared files, and publish files by rename. The load is light.
struct Scene {
    farm: Farm,
    mounts: Vec<NodeId>,
    /// The home of the first shared file.
    victim: NodeId,
    programs: Vec<Program>,
    slowest: Slowest,
}

impl Scene {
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
        let mut scene = Self { farm, mounts, victim, programs: Vec::new(), slowest: Slowest::default() };
        for node in scene.mounts.clone() {
            scene.add(node, 30, &shared, async |client, slowest, [(_, file), _], mut rng| {
                let data = Bytes::from_static(&MEGABYTE[..rng.scale(100..1_000_000) as usize]);
                slowest.of("write", &client, client.write(file, rng.u64(..100_000), data)).await
            });
            scene.add(node, 30, &shared, async |client, slowest, [(_, file), _], mut rng| {
                slowest.of("read", &client, client.read(file, rng.u64(..100_000), 4096)).await.map(drop)
            });
            scene.add(node, 50, &shared, async |client, slowest, [(from, _), (to, _)], mut rng| {
                let name = Bytes::from(rng.u64(..).to_string());
                slowest.of("create", &client, create(&client, from, name.clone(), Kind::File)).await?;
                slowest
                    .of("rename", &client, client.rename(from, name, to, "latest".into(), Rename::Replace))
                    .await
            });
            scene.add(node, 200, &shared, async |client, slowest, [(dir, _), _], mut rng| {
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
        scene.farm.pass(SECOND);
        scene.farm.pass_some_of(SECOND / 2);
        scene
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

    fn verdict(&self) -> Verdict {
        match self.programs.iter().flat_map(|program| program.0.try_iter()).find_map(Result::err) {
            Some(error) => Err(format!("a call failed: {error}")),
            None => self.slowest.check(SECOND),
        }
    }
}

/// Has a `fault` last 8 s. Five servers and every mount are healthy throughout, so no call may take a second.
fn stalls_nothing(fault: impl Fn(&mut Scene, bool) + Sync) {
    on_cases(3, |seed| {
        let mut scene = Scene::new(seed);
        fault(&mut scene, true);
        scene.farm.pass(8 * SECOND);
        fault(&mut scene, false);
        scene.farm.pass(2 * SECOND);
        scene.verdict()
    });
}

/// This shows that the load alone is not at fault.
#[test]
fn control_one_server_that_is_paused_stalls_nothing() {
    stalls_nothing(|scene, is_on| match is_on {
        true => scene.farm.world.pause(scene.victim),
        false => scene.farm.world.resume(scene.victim),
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
#[ignore = "known issue: limping-server"]
fn one_server_that_is_starved_of_processor_time_stalls_nothing() {
    stalls_nothing(|scene, is_on| scene.farm.world.slow_down(scene.victim, u32::from(is_on) * MILLISECOND));
}

#[test]
#[ignore = "known issue: limping-server"]
fn one_server_that_can_send_but_not_hear_stalls_nothing() {
    stalls_nothing(|scene, is_on| {
        let others = (0..SET_SIZE).filter(|peer| *peer != scene.victim).chain(scene.mounts.clone());
        scene.cut(others.map(|other| (other, scene.victim)).collect(), is_on)
    });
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
#[ignore = "known issue: limping-server"]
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
