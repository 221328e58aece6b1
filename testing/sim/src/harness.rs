//! The harness of every test that stages its own calls and faults. The seeds have `run` instead.

use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use rayon::prelude::*;
use sixfold_fs::inode::{FileLock, FileLockOwner, Kind};
use sixfold_fs::{Client, Locking, NewInode, Result};
use sixfold_log::Stats;
use sixfold_protocol::timing::LEASE_MAX;
use sixfold_protocol::{InodeId, SET_SIZE};

use crate::Verdict;
use crate::plan::{Plan, Scenario};
use crate::trace::{Detail, Trace};
use crate::world::{NodeId, Stop, TrueTime, World};

pub(crate) const ROOT: InodeId = InodeId::ROOT;
pub(crate) const SECOND: Duration = Duration::from_secs(1);
pub(crate) const MILLISECOND: Duration = Duration::from_millis(1);
/// A call that takes less has waited for no timer.
pub(crate) const PROMPT: Duration = Duration::from_millis(50);
pub(crate) const LINE: Bytes = Bytes::from_static(&[7; 100]);

/// Servers and their mounts, in a world where nothing goes wrong unless the test says so.
pub(crate) struct Farm {
    pub(crate) world: World,
    pub(crate) rng: Rng,
    /// A call that takes longer has stalled.
    pub(crate) patience: Duration,
}

/// A routine that a mount repeats until this is dropped. The channel brings the time that each repeat took.
pub(crate) struct Program(pub(crate) Receiver<Result<Duration>>);

impl Program {
    /// The times of the repeats that have ended since this was last asked. None may have failed.
    pub(crate) fn times(&self) -> impl Iterator<Item = Duration> {
        self.0.try_iter().map(|time| time.expect("a routine has failed"))
    }
}

pub(crate) fn slowest<'a>(programs: impl IntoIterator<Item = &'a Program>) -> Duration {
    programs.into_iter().map(|program| program.times().max().expect("a program hangs")).max().unwrap()
}

/// Runs so many cases, which are mostly seeds, and panics if any fails.
pub(crate) fn on_cases(count: u64, run: impl Fn(u64) -> Verdict + Sync) {
    let failure = |case| Some(format!("case {case}: {}", run(case).err()?));
    let failures: Vec<_> = (0..count).into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{} of {count} failed: {failures:#?}", failures.len());
}

pub(crate) fn both_ways(pairs: impl Iterator<Item = (NodeId, NodeId)>) -> Vec<(NodeId, NodeId)> {
    pairs.flat_map(|(one, other)| [(one, other), (other, one)]).collect()
}

pub(crate) fn outcome(farm: &mut Farm, program: Program) -> Verdict {
    farm.pass(3 * SECOND);
    program.0.try_recv().expect("the call has ended").map(drop).map_err(|error| format!("it gave {error:?}"))
}

pub(crate) fn home_of(inode: InodeId) -> NodeId {
    inode.group().homes()[0]
}

pub(crate) fn new(kind: Kind) -> NewInode {
    NewInode { kind, mode: 0o777, uid: 0, gid: 0, device: 0, target: Bytes::new() }
}

pub(crate) async fn create(
    client: &Client,
    dir: InodeId,
    name: impl Into<Bytes>,
    kind: Kind,
) -> Result<InodeId> {
    Ok(client.create(dir, name.into(), NewInode { mode: 0o755, ..new(kind) }).await?.0)
}

impl Plan {
    /// One set, with delays and caches as they are drawn.
    pub(crate) fn calm(rng: &mut Rng) -> Self {
        Self { scenario: Scenario::Calm, sets: 1, ..Self::draw(rng) }
    }

    /// One set, whose messages take up to 0.4 ms and whose syncs take up to 1 ms.
    pub(crate) fn quick(rng: &mut Rng) -> Self {
        Self { cache_bytes: 64 << 20, network_micros: 400, disk_micros: 1000, ..Self::calm(rng) }
    }
}

impl Farm {
    /// A [quick](Plan::quick) set that is serving.
    pub(crate) fn new(seed: u64) -> Self {
        Self::of_sets(seed, 1)
    }

    pub(crate) fn of_sets(seed: u64, sets: usize) -> Self {
        Self::on(TrueTime::default(), seed, sets)
    }

    pub(crate) fn on(time: TrueTime, seed: u64, sets: usize) -> Self {
        let mut rng = Rng::with_seed(seed).fork();
        let plan = Plan { sets, ..Plan::quick(&mut rng) };
        let mut farm = Self::around(World::on(time, &plan, rng.fork(), Trace::new(Detail::Silent)), rng);
        farm.pass(2 * LEASE_MAX);
        farm
    }

    /// A set that is serving, whose messages take up to a millisecond and whose syncs take up to two.
    pub(crate) fn slower(seed: u64) -> Self {
        Self::slower_with(seed, |plan| plan)
    }

    /// The same, with some changes to the plan.
    pub(crate) fn slower_with(seed: u64, change: impl FnOnce(Plan) -> Plan) -> Self {
        let slower =
            |rng: &mut Rng| change(Plan { network_micros: 1000, disk_micros: 2000, ..Plan::quick(rng) });
        let mut farm = Self { patience: 60 * SECOND, ..Self::starting(Rng::with_seed(seed).fork(), slower) };
        farm.pass(8 * SECOND);
        farm
    }

    /// The servers of any plan, at the moment of their start.
    pub(crate) fn starting(mut rng: Rng, plan: impl FnOnce(&mut Rng) -> Plan) -> Self {
        Self::around(World::new(&plan(&mut rng), rng.fork(), Trace::new(Detail::Silent)), rng)
    }

    /// A quick set at the moment of its start, for tests that are too long to repeat with many seeds.
    pub(crate) fn unseeded() -> Self {
        let mut rng = Rng::with_seed(1);
        Self::around(World::new(&Plan::quick(&mut rng), rng.clone(), Trace::new(Detail::Silent)), rng)
    }

    fn around(world: World, rng: Rng) -> Self {
        Self { world, rng, patience: 200 * SECOND }
    }

    /// A new mount, which connects at its first call.
    pub(crate) fn idle_mount(&mut self) -> NodeId {
        self.world.add_node(None, Locking::Home)
    }

    /// A new mount, which is in touch with every server as soon as time passes.
    pub(crate) fn mount(&mut self) -> NodeId {
        let node = self.idle_mount();
        self.client(node).connect(InodeId::ROOT.set());
        node
    }

    /// A new client that may look into the servers. Those that come after the plan's own clients may.
    pub(crate) fn admin(&mut self) -> NodeId {
        self.mounts(self.world.workers() + 1).pop().expect("there is at least one")
    }

    pub(crate) fn mounts(&mut self, count: usize) -> Vec<NodeId> {
        let mounts = (0..count).map(|_| self.mount()).collect();
        self.pass(PROMPT);
        mounts
    }

    pub(crate) fn client(&mut self, node: NodeId) -> Client {
        self.world.client(node).expect("the mount is running")
    }

    pub(crate) fn pass(&mut self, time: Duration) {
        let end = self.world.now() + time;
        while self.world.step(end) {}
    }

    /// Passes a random part of `time`, so that what follows meets the timers in another phase with each seed.
    pub(crate) fn pass_some_of(&mut self, time: Duration) {
        let time = time.mul_f32(self.rng.f32());
        self.pass(time);
    }

    /// Makes files on a mount that then leaves, and waits until they count as unchanged.
    pub(crate) fn make<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &mut self,
        make: impl FnOnce(Client) -> F,
    ) -> T {
        let maker = self.mount();
        let made = self.call(maker, make).0;
        self.pass(SECOND);
        self.world.stop(maker, Stop::Crash);
        self.pass(2 * LEASE_MAX);
        made
    }

    pub(crate) fn make_file(&mut self) -> InodeId {
        self.make(async |client| create(&client, InodeId::ROOT, "file", Kind::File).await)
    }

    /// Begins one call. The channel brings its answer.
    pub(crate) fn start<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &mut self,
        node: NodeId,
        call: impl FnOnce(Client) -> F,
    ) -> Receiver<T> {
        let client = self.client(node);
        let (call, (answer, answered)) = (call(client.clone()), mpsc::channel());
        client.spawn(async move { _ = answer.send(call.await) });
        answered
    }

    /// The answer, if it comes in time.
    pub(crate) fn wait<T>(&mut self, answered: Receiver<T>, time: Duration) -> Option<T> {
        let end = self.world.now() + time;
        loop {
            match answered.try_recv() {
                Err(_) if self.world.step(end) => {}
                answer => return answer.ok(),
            }
        }
    }

    /// Makes one call, and gives whatever it answers.
    #[track_caller]
    pub(crate) fn answer<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &mut self,
        node: NodeId,
        call: impl FnOnce(Client) -> F,
    ) -> T {
        let (began, answered) = (self.world.now(), self.start(node, call));
        let Some(answer) = self.wait(answered, self.patience) else {
            panic!("a call has stalled: node {node} began it at {began:?}, and waited {:?}", self.patience);
        };
        answer
    }

    #[track_caller]
    pub(crate) fn create(
        &mut self,
        node: NodeId,
        dir: InodeId,
        name: &'static str,
        new: NewInode,
    ) -> InodeId {
        self.answer(node, async move |client| client.create(dir, name.into(), new).await).unwrap().0
    }

    /// Begins one call, as a program that does not repeat it.
    pub(crate) fn begin<T, F: Future<Output = Result<T>> + Send + 'static>(
        &mut self,
        node: NodeId,
        call: impl FnOnce(Client) -> F,
    ) -> Program {
        Program(self.start(node, |client| {
            let (call, began) = (call(client.clone()), client.now());
            async move { call.await.map(|_| client.now() - began) }
        }))
    }

    /// Makes one call, which must succeed, and says how long it took.
    #[track_caller]
    pub(crate) fn call<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &mut self,
        node: NodeId,
        call: impl FnOnce(Client) -> F,
    ) -> (T, Duration) {
        let began = self.world.now();
        (self.answer(node, call).unwrap(), self.world.now() - began)
    }

    /// Like `call`, but the call may fail.
    pub(crate) fn attempt<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &mut self,
        node: NodeId,
        call: impl FnOnce(Client) -> F,
    ) -> std::result::Result<T, String> {
        let (result, took) = self.call(node, |client| {
            let call = call(client);
            async move { Ok(call.await) }
        });
        result.map_err(|error| format!("after {took:.0?}: {error}"))
    }

    /// Has a mount repeat a routine with this `pause` after each, beginning at a random moment of the first pause.
    pub(crate) fn repeat<T, F: Future<Output = Result<T>> + Send>(
        &mut self,
        node: NodeId,
        pause: Duration,
        routine: impl Fn(Client) -> F + Send + 'static,
    ) -> Program {
        let (client, (ended, program), mut wait) =
            (self.client(node), mpsc::channel(), pause.mul_f32(self.rng.f32()));
        client.clone().spawn(async move {
            loop {
                client.sleep(std::mem::replace(&mut wait, pause)).await;
                let began = client.now();
                let result = routine(client.clone()).await.map(drop);
                if ended.send(result.map(|()| client.now() - began)).is_err() {
                    return;
                }
            }
        });
        Program(program)
    }

    pub(crate) fn keep_appending(&mut self, node: NodeId, pause: Duration, file: InodeId) -> Program {
        self.repeat(node, pause, move |client| async move { client.append(file, LINE).await })
    }

    /// Has a mount open a file and read its start, again and again.
    pub(crate) fn keep_reading(&mut self, node: NodeId, pause: Duration, file: InodeId) -> Program {
        self.repeat(node, pause, move |client| async move {
            client.permissions(file).await?;
            client.read(file, 0, LINE.len()).await
        })
    }

    /// Whether a mount gets an exclusive `flock` without waiting.
    pub(crate) fn try_lock(&mut self, node: NodeId, file: InodeId) -> bool {
        let owner = FileLockOwner { client: self.client(node).id(), token: 1, flock: true };
        let lock = FileLock { owner, bytes: 0..u64::MAX, exclusive: true, pid: 0, serial: 0 };
        self.call(node, async move |client| client.try_file_lock(file, lock).await).0.is_none()
    }

    pub(crate) fn of_mounts(&mut self, mounts: &[NodeId]) -> Stats {
        mounts.iter().fold(Stats::default(), |sum, &node| sum + self.client(node).stats().log)
    }

    /// The counts of the clients inside all six servers, since those last started.
    pub(crate) fn of_homes(&self) -> Stats {
        (0..SET_SIZE).fold(Stats::default(), |sum, server| sum + self.world.server(server).stats().client.log)
    }
}
