//! A calm world, in which a test stages calls by hand.

use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use fastrand::Rng;
use sixfold_fs::inode::Kind;
use sixfold_fs::{Client, Locking, NewInode};
use sixfold_protocol::InodeId;

use crate::plan::{Plan, Scenario};
use crate::trace::{Detail, Trace};
use crate::world::{NodeId, World};

pub(crate) const ROOT: InodeId = InodeId::ROOT;
pub(crate) const SECOND: Duration = Duration::from_secs(1);

pub(crate) struct Scene(pub(crate) World);

impl Scene {
    /// One set, whose messages take up to a millisecond and whose syncs take up to two.
    pub(crate) fn new(seed: u64) -> Self {
        Self::with(seed, |plan| plan)
    }

    /// The same, with some changes to the plan.
    pub(crate) fn with(seed: u64, change: impl FnOnce(Plan) -> Plan) -> Self {
        let mut rng = Rng::with_seed(seed).fork();
        let (scenario, cache_bytes, drawn) = (Scenario::Calm, 64 << 20, Plan::draw(&mut rng));
        let plan = Plan { scenario, sets: 1, cache_bytes, network_micros: 1000, disk_micros: 2000, ..drawn };
        let mut scene = Self(World::new(&change(plan), rng.fork(), Trace::new(Detail::Silent)));
        scene.pass(8 * SECOND);
        scene
    }

    pub(crate) fn mount(&mut self) -> NodeId {
        self.0.add_node(None, Locking::Home)
    }

    pub(crate) fn pass(&mut self, time: Duration) {
        let end = self.0.now() + time;
        while self.0.step(end) {}
    }

    pub(crate) fn start<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &mut self,
        node: NodeId,
        call: impl FnOnce(Client) -> F,
    ) -> Receiver<T> {
        let client = self.0.client(node).expect("the client is running");
        let (call, (answer, answered)) = (call(client.clone()), mpsc::channel());
        client.spawn(async move { _ = answer.send(call.await) });
        answered
    }

    /// The answer, if it comes in time.
    pub(crate) fn wait<T>(&mut self, answered: Receiver<T>, time: Duration) -> Option<T> {
        let end = self.0.now() + time;
        loop {
            match answered.try_recv() {
                Err(_) if self.0.step(end) => {}
                answer => return answer.ok(),
            }
        }
    }

    pub(crate) fn call<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &mut self,
        node: NodeId,
        call: impl FnOnce(Client) -> F,
    ) -> T {
        let answered = self.start(node, call);
        self.wait(answered, 60 * SECOND).expect("the call ends")
    }

    pub(crate) fn create(
        &mut self,
        node: NodeId,
        dir: InodeId,
        name: &'static str,
        new: NewInode,
    ) -> InodeId {
        self.call(node, async move |client| client.create(dir, name.into(), new).await).unwrap().0
    }
}

pub(crate) fn new(kind: Kind) -> NewInode {
    NewInode { kind, mode: 0o777, uid: 0, gid: 0, device: 0, target: "".into() }
}
