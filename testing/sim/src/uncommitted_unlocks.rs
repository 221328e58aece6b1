//! A client that cannot commit its unlock must not keep others out, however many servers still hear it.
//!
//! No fault in the seeds lasts as long as the promised bound, so these tests cut a client off for good.

use std::ops::Range;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use fastrand::Rng;
use sixfold_fs::inode::{FileLock, FileLockOwner, Kind};
use sixfold_fs::{Client, Error, Locking, NewInode, Open, Result};
use sixfold_protocol::timing::LEASE_MAX;
use sixfold_protocol::{InodeId, SET_SIZE};

use crate::fault::some_of_set;
use crate::plan::{Plan, Scenario};
use crate::trace::{Detail, Trace};
use crate::world::{NodeId, World};

const KEPT_OUT_MAX: Duration = Duration::from_secs(10);
const HOLDER: NodeId = SET_SIZE;
const WAITER: NodeId = SET_SIZE + 1;

struct Scene {
    world: World,
    rng: Rng,
    file: InodeId,
    /// Servers stop looking at a locked file while its holder has it open.
    _open: Option<Open>,
}

fn owner(client: &Client) -> FileLockOwner {
    FileLockOwner { client: client.id(), token: 1, flock: false }
}

impl Scene {
    /// A file whose first 20 bytes `HOLDER` has locked.
    fn new(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed).fork();
        let plan = Plan { scenario: Scenario::Calm, sets: 1, ..Plan::draw(&mut rng) };
        let mut world = World::new(&plan, rng.fork(), Trace::new(Detail::Silent));
        [HOLDER, WAITER].iter().for_each(|_| _ = world.add_node(None, Locking::Home));
        let mut scene = Self { world, rng, file: InodeId::ROOT, _open: None };
        scene.pass(2 * LEASE_MAX);
        let create = async |client: Client, root| {
            let new = NewInode { kind: Kind::File, mode: 0, uid: 0, gid: 0, device: 0, target: "".into() };
            client.create(root, "file".into(), new).await
        };
        scene.file = scene.call(HOLDER, create).unwrap().0;
        scene._open = scene.world.client(HOLDER).map(|client| client.open(scene.file));
        assert_eq!(scene.try_lock(HOLDER, 0..20), Ok(true));
        let held_for = Duration::from_millis(scene.rng.u64(..20_000));
        scene.pass(held_for);
        scene
    }

    fn pass(&mut self, time: Duration) {
        let end = self.world.now() + time;
        while self.world.step(end) {}
    }

    fn start<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &mut self,
        node: NodeId,
        call: impl FnOnce(Client, InodeId) -> F,
    ) -> Receiver<T> {
        let client = self.world.client(node).expect("no client is stopped");
        let (call, (answer, answered)) = (call(client.clone(), self.file), mpsc::channel());
        client.spawn(async move { _ = answer.send(call.await) });
        answered
    }

    fn call<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &mut self,
        node: NodeId,
        call: impl FnOnce(Client, InodeId) -> F,
    ) -> T {
        let (answered, limit) = (self.start(node, call), self.world.now() + 6 * KEPT_OUT_MAX);
        loop {
            match answered.try_recv() {
                Ok(answer) => return answer,
                Err(_) => assert!(self.world.step(limit), "a call hangs"),
            }
        }
    }

    fn try_lock(&mut self, node: NodeId, bytes: Range<u64>) -> Result<bool> {
        self.call(node, async move |client, file| {
            let lock = FileLock { owner: owner(&client), bytes, exclusive: true, pid: 0, serial: 0 };
            Ok(client.try_file_lock(file, lock).await?.is_none())
        })
    }

    /// Cuts `HOLDER` off from some servers, and returns the pairs of nodes that are blocked.
    fn cut_holder(&mut self, servers: usize) -> Vec<(NodeId, NodeId)> {
        let servers = some_of_set(self.rng.usize(..SET_SIZE), servers, &mut self.rng);
        let pairs: Vec<_> = servers.iter().flat_map(|&server| [(HOLDER, server), (server, HOLDER)]).collect();
        self.world.network.block(&pairs);
        pairs
    }

    /// Has `HOLDER` unlock some bytes, and demands that `WAITER` gets bytes 10 to 20 in time.
    fn hand_over(&mut self, bytes: Range<u64>, case: &str) {
        let began = self.world.now();
        self.start(HOLDER, async move |client, file| {
            client.free_file_lock(file, owner(&client), bytes).await
        });
        loop {
            let is_taken = self.try_lock(WAITER, 10..20) == Ok(true);
            assert!(self.world.now() - began < KEPT_OUT_MAX, "the waiter is kept out: {case}");
            if is_taken {
                return;
            }
            self.pass(Duration::from_millis(32));
        }
    }
}

#[test]
fn a_client_that_cannot_commit_its_unlock_keeps_nobody_out_for_ten_seconds() {
    for seed in 0..100 {
        let (mut scene, servers) = (Scene::new(seed), 2 + seed as usize % 5);
        scene.cut_holder(servers);
        scene.pass(Duration::from_millis(40 * seed));
        scene.hand_over(0..u64::MAX, &format!("seed {seed}, cut from {servers}"));
    }
}

#[test]
fn a_client_that_cannot_commit_a_partial_unlock_loses_the_rest_and_cannot_write() {
    for seed in 0..100 {
        let (mut scene, servers) = (Scene::new(seed), 2 + seed as usize % 5);
        let cut = scene.cut_holder(servers);
        // Until the holder has noticed the cut, it may yet get its unlock committed by forwarding it to a home.
        scene.pass(LEASE_MAX + Duration::from_millis(20 * seed));
        scene.hand_over(10..20, &format!("seed {seed}, cut from {servers}"));
        scene.world.network.unblock(&cut);
        scene.pass(KEPT_OUT_MAX);
        let write = async |client: Client, file| client.write(file, 0, "late".into()).await;
        assert_eq!(scene.call(HOLDER, write), Err(Error::FileLockLost(scene.file)), "seed {seed}");
    }
}

#[test]
fn a_client_that_four_servers_hear_keeps_the_locks_that_it_has_not_unlocked() {
    let mut scene = Scene::new(0);
    let unlocked = scene.file;
    let create = async |client: Client, _| {
        let new = NewInode { kind: Kind::File, mode: 0, uid: 0, gid: 0, device: 0, target: "".into() };
        client.create(InodeId::ROOT, "other".into(), new).await
    };
    let kept = scene.call(HOLDER, create).unwrap().0;
    scene.file = kept;
    assert_eq!(scene.try_lock(HOLDER, 0..20), Ok(true));
    scene.cut_holder(2);
    scene.file = unlocked;
    scene.hand_over(0..u64::MAX, "one file of two");
    scene.file = kept;
    scene.pass(2 * KEPT_OUT_MAX);
    assert_eq!(scene.try_lock(WAITER, 0..20), Ok(false));
}
