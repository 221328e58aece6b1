//! A home that its clients still reach must not hold them up, whatever is or was wrong between it and its peers.
//!
//! The seeds set no limit on calls during a partition, so these tests time every call on one busy file.

use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use fastrand::Rng;
use sixfold_fs::inode::Kind;
use sixfold_fs::{Locking, NewInode, Result};
use sixfold_protocol::timing::{LEASE_AFTER, LEASE_MAX, LOCK_MOVE_PAYS_AFTER};
use sixfold_protocol::{InodeId, SET_SIZE};

use crate::plan::{Plan, Scenario};
use crate::trace::{Detail, Trace};
use crate::world::{NodeId, Stop, World};

const READER: NodeId = SET_SIZE;
const WRITERS: [NodeId; 2] = [SET_SIZE + 1, SET_SIZE + 2];
const EVERYBODY: [NodeId; 3] = [READER, WRITERS[0], WRITERS[1]];
const STEP: Duration = Duration::from_millis(5);

struct Scene {
    world: World,
    rng: Rng,
    file: InodeId,
    /// Each client's call that is under way, and when it began.
    calls: [Option<(Receiver<Result<()>>, Duration)>; 3],
    slowest: Duration,
}

impl Scene {
    fn new(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed).fork();
        let plan = Plan { scenario: Scenario::Calm, sets: 1, ..Plan::draw(&mut rng) };
        let mut world = World::new(&plan, rng.fork(), Trace::new(Detail::Silent));
        EVERYBODY.iter().for_each(|_| _ = world.add_node(None, Locking::Home));
        let mut scene =
            Self { world, rng, file: InodeId::ROOT, calls: Default::default(), slowest: Duration::ZERO };
        scene.run(&[], 2 * LEASE_MAX);
        let (client, (answer, answered)) = (scene.world.client(WRITERS[1]).unwrap(), mpsc::channel());
        client.clone().spawn(async move {
            let new = NewInode { kind: Kind::File, mode: 0, uid: 0, gid: 0, device: 0, target: "".into() };
            _ = answer.send(client.create(InodeId::ROOT, "file".into(), new).await);
        });
        scene.run(&[], LEASE_AFTER);
        scene.file = answered.try_recv().unwrap().unwrap().0;
        // Two writers leave the lock with the home.
        scene.run(&EVERYBODY, Duration::from_millis(200));
        scene
    }

    fn home(&self) -> NodeId {
        self.file.group().homes()[0]
    }

    /// Cuts the links between the home and this many of its peers, in both directions.
    fn cut_home_off_from(&mut self, count: usize) {
        let (home, mut peers) = (self.home(), self.file.group().homes()[1..].to_vec());
        self.rng.shuffle(&mut peers);
        let cut = Vec::from_iter(peers[..count].iter().flat_map(|&peer| [(home, peer), (peer, home)]));
        self.world.network.block(&cut);
    }

    /// Lets `time` pass, in which the `busy` clients keep making calls. Every call must succeed.
    fn run(&mut self, busy: &[NodeId], time: Duration) {
        for _ in 0..time.as_millis() / STEP.as_millis() {
            let now = self.world.now();
            for (node, call) in (READER..).zip(&mut self.calls) {
                if let Some((answered, began)) = call {
                    self.slowest = self.slowest.max(now - *began);
                    if answered.try_recv().map(Result::unwrap).is_ok() {
                        *call = None;
                    }
                } else if busy.contains(&node) && self.rng.bool() {
                    let (client, file) = (self.world.client(node).unwrap(), self.file);
                    let (answer, answered) = mpsc::channel();
                    client.clone().spawn(async move {
                        _ = answer.send(match node {
                            READER => client.stat(file).await.map(drop),
                            _ => client.write(file, 0, "data".into()).await.map(drop),
                        });
                    });
                    *call = Some((answered, now));
                }
            }
            while self.world.step(now + STEP) {}
        }
    }
}

#[test]
fn a_home_that_is_cut_off_from_two_peers_leaves_its_work_to_the_next() {
    for seed in 0..40 {
        let mut scene = Scene::new(seed);
        scene.cut_home_off_from(2);
        scene.run(&EVERYBODY, Duration::from_secs(6));
        assert!(scene.slowest < Duration::from_secs(2), "seed {seed}: a call took {:?}", scene.slowest);
    }
}

/// The home has not yet given up on its two peers when a read makes it recover, so the recovery entry is on four servers.
/// Each of the two reaches only three of those, which is too few to learn it from.
#[test]
fn a_recovery_by_a_home_that_is_cut_off_from_two_peers_holds_no_write_up() {
    let mut staged = 0;
    for seed in 0..45 {
        let mut scene = Scene::new(seed);
        // A lone writer takes the lock, and dies before it has announced its last commit.
        scene.run(&WRITERS[..1], 2 * LEASE_AFTER);
        if !scene.world.client(WRITERS[0]).unwrap().is_ours(scene.file) {
            // The lock has moved once already while the scene was set, so the home waits longer.
            scene.run(&WRITERS[..1], LOCK_MOVE_PAYS_AFTER);
        }
        scene.world.stop(WRITERS[0], Stop::Crash);
        scene.calls = Default::default();
        scene.run(&[], Duration::from_millis(1500 + 10 * seed));
        scene.cut_home_off_from(2);
        scene.run(&[READER], Duration::from_millis(500));
        scene.run(&[READER, WRITERS[1]], Duration::from_secs(6));
        // Now and then the home gives up first, and the next one recovers.
        let recoveries = scene.world.server(scene.home()).stats().client.log.recoveries_on_four;
        assert!(recoveries <= 1, "seed {seed}: {recoveries} recoveries");
        assert!(scene.slowest < Duration::from_secs(1), "seed {seed}: a call took {:?}", scene.slowest);
        staged += recoveries;
    }
    assert!(staged >= 40, "only {staged} runs had a recovery on four servers");
}

#[test]
fn a_home_that_hears_too_few_peers_holds_calls_up_for_under_a_second() {
    for seed in 0..40 {
        let mut scene = Scene::new(seed);
        scene.run(&EVERYBODY, Duration::from_millis(5 * seed));
        scene.cut_home_off_from(2 + seed as usize % 4);
        scene.run(&EVERYBODY, Duration::from_secs(6));
        assert!(scene.slowest < Duration::from_secs(1), "seed {seed}: a call took {:?}", scene.slowest);
    }
}

/// The pongs that a pause or a partition has held up must not lengthen the home's own leases.
#[test]
fn the_work_of_a_home_that_is_lost_just_after_a_hiccup_moves_within_a_second() {
    for seed in 0..40 {
        let mut scene = Scene::new(seed);
        scene.run(&[], Duration::from_millis(100));
        let home = scene.home();
        let cut = Vec::from_iter((0..SET_SIZE).filter(|&peer| peer != home).map(|peer| (peer, home)));
        let is_paused = seed % 2 == 0;
        if is_paused {
            scene.world.pause(home)
        } else {
            scene.world.network.block(&cut)
        }
        scene.run(&[], Duration::from_millis(2000));
        if is_paused {
            scene.world.resume(home)
        } else {
            scene.world.network.unblock(&cut)
        }
        scene.run(&[], Duration::from_millis(500));
        scene.run(&EVERYBODY, Duration::from_millis(200 + 50 * seed));
        scene.world.pause(home);
        scene.run(&EVERYBODY, Duration::from_secs(3));
        assert!(scene.slowest < Duration::from_secs(1), "seed {seed}: a call took {:?}", scene.slowest);
    }
}

/// The pongs that a partition has held up are no sign of a slow set, and must not lengthen the read leases.
#[test]
fn a_lost_reader_holds_a_write_up_for_under_a_second_just_after_its_home_was_cut_off() {
    for seed in 0..40 {
        let mut scene = Scene::new(seed);
        // The calls that are under way end first.
        scene.run(&[], Duration::from_millis(100));
        let home = scene.home();
        let cut = Vec::from_iter((0..SET_SIZE).filter(|&peer| peer != home).map(|peer| (peer, home)));
        scene.world.network.block(&cut);
        scene.run(&[], Duration::from_millis(2000));
        scene.world.network.unblock(&cut);
        scene.run(&[], Duration::from_millis(500));
        scene.run(&[READER], Duration::from_millis(700 + 20 * seed));
        scene.run(&[], Duration::from_millis(50));
        scene.world.pause(READER);
        scene.run(&WRITERS[..1], Duration::from_secs(3));
        assert!(scene.slowest < Duration::from_secs(1), "seed {seed}: a call took {:?}", scene.slowest);
    }
}

/// With the home gone, the late pongs of one other server set the latency, and so every timeout.
#[test]
fn a_read_waits_for_no_renewal_from_a_home_that_its_client_has_given_up() {
    for seed in 0..40 {
        let mut scene = Scene::new(seed);
        scene.run(&[READER], 2 * LEASE_AFTER);
        let cut = [(scene.file.group().homes()[SET_SIZE - 1], READER)];
        scene.world.network.block(&cut);
        scene.run(&[READER], Duration::from_secs(2));
        scene.world.network.unblock(&cut);
        scene.run(&[READER], Duration::from_millis(300 + 10 * seed));
        scene.world.pause(scene.home());
        scene.run(&[READER], Duration::from_secs(4));
        assert!(scene.slowest < Duration::from_secs(1), "seed {seed}: a call took {:?}", scene.slowest);
    }
}
