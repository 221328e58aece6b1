//! Up to 600 mounts whose programs work at a set pace, to time and count what homes and read leases do for them.
//!
//! Each test prints its figures, which `journal/experiments/lease-timing.md` records.

mod contended_names;
mod failover;
mod hostile_writers;
mod inode_numbers;
mod limping;
mod lock_moves;
mod mixes;
mod pauses;
mod rebuilds;
mod recalls;
mod recoveries;
mod refusals;
mod relays;
mod removals;
mod repairs;
mod reverts;
mod rollbacks;
mod slowest_call;
mod split_sets;
mod streams;
mod unsound_fifth;
mod watches;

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

const SECOND: Duration = Duration::from_secs(1);
const MILLISECOND: Duration = Duration::from_millis(1);
/// A call that takes less has waited for no timer.
const PROMPT: Duration = Duration::from_millis(50);
const LINE: Bytes = Bytes::from_static(&[7; 100]);

/// One set and its mounts. A message takes up to 0.4 ms, and a sync up to 1 ms.
struct Farm {
    world: World,
    rng: Rng,
}

/// A routine that a mount repeats until this is dropped. The channel brings the time that each repeat took.
struct Program(Receiver<Result<Duration>>);

impl Program {
    /// The times of the repeats that have ended since this was last asked. None may have failed.
    fn times(&self) -> impl Iterator<Item = Duration> {
        self.0.try_iter().map(|time| time.expect("a routine has failed"))
    }
}

fn slowest<'a>(programs: impl IntoIterator<Item = &'a Program>) -> Duration {
    programs.into_iter().map(|program| program.times().max().expect("a program hangs")).max().unwrap()
}

/// Runs so many cases, which are mostly seeds, and panics if any fails.
pub(crate) fn on_cases(count: u64, run: impl Fn(u64) -> Verdict + Sync) {
    let failure = |case| Some(format!("case {case}: {}", run(case).err()?));
    let failures: Vec<_> = (0..count).into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{} of {count} failed: {failures:#?}", failures.len());
}

fn both_ways(pairs: impl Iterator<Item = (NodeId, NodeId)>) -> Vec<(NodeId, NodeId)> {
    pairs.flat_map(|(one, other)| [(one, other), (other, one)]).collect()
}

fn outcome(farm: &mut Farm, program: Program) -> Verdict {
    farm.pass(3 * SECOND);
    program.0.try_recv().expect("the call has ended").map(drop).map_err(|error| format!("it gave {error:?}"))
}

fn home_of(inode: InodeId) -> NodeId {
    inode.group().homes()[0]
}

async fn create(client: &Client, dir: InodeId, name: impl Into<Bytes>, kind: Kind) -> Result<InodeId> {
    let new = NewInode { kind, mode: 0o755, uid: 0, gid: 0, device: 0, target: Bytes::new() };
    Ok(client.create(dir, name.into(), new).await?.0)
}

impl Farm {
    fn new(seed: u64) -> Self {
        Self::of_sets(seed, 1)
    }

    fn of_sets(seed: u64, sets: usize) -> Self {
        Self::on(TrueTime::default(), seed, sets)
    }

    fn on(time: TrueTime, seed: u64, sets: usize) -> Self {
        let mut rng = Rng::with_seed(seed).fork();
        let (scenario, cache_bytes, drawn) = (Scenario::Calm, 64 << 20, Plan::draw(&mut rng));
        let (network_micros, disk_micros) = (400, 1000);
        let plan = Plan { scenario, sets, cache_bytes, network_micros, disk_micros, ..drawn };
        let mut farm = Self { world: World::on(time, &plan, rng.fork(), Trace::new(Detail::Silent)), rng };
        farm.pass(2 * LEASE_MAX);
        farm
    }

    /// A new mount, which is in touch with every server as soon as time passes.
    fn mount(&mut self) -> NodeId {
        let node = self.world.add_node(None, Locking::Home);
        self.client(node).connect(InodeId::ROOT.set());
        node
    }

    /// A new client that may look into the servers. Those that come after the plan's own clients may.
    fn admin(&mut self) -> NodeId {
        self.mounts(self.world.workers() + 1).pop().expect("there is at least one")
    }

    fn mounts(&mut self, count: usize) -> Vec<NodeId> {
        let mounts = (0..count).map(|_| self.mount()).collect();
        self.pass(PROMPT);
        mounts
    }

    fn client(&mut self, node: NodeId) -> Client {
        self.world.client(node).expect("the mount is running")
    }

    fn pass(&mut self, time: Duration) {
        let end = self.world.now() + time;
        while self.world.step(end) {}
    }

    /// Passes a random part of `time`, so that what follows meets the timers in another phase with each seed.
    fn pass_some_of(&mut self, time: Duration) {
        let time = time.mul_f32(self.rng.f32());
        self.pass(time);
    }

    /// Makes files on a mount that then leaves, and waits until they count as unchanged.
    fn make<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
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

    fn make_file(&mut self) -> InodeId {
        self.make(async |client| create(&client, InodeId::ROOT, "file", Kind::File).await)
    }

    /// Begins one call, as a program that does not repeat it.
    fn begin<T, F: Future<Output = Result<T>> + Send + 'static>(
        &mut self,
        node: NodeId,
        call: impl FnOnce(Client) -> F,
    ) -> Program {
        let client = self.client(node);
        let (call, began, (ended, program)) = (call(client.clone()), client.now(), mpsc::channel());
        client.clone().spawn(async move { _ = ended.send(call.await.map(|_| client.now() - began)) });
        Program(program)
    }

    /// Makes one call, which must succeed, and says how long it took.
    fn call<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &mut self,
        node: NodeId,
        call: impl FnOnce(Client) -> F,
    ) -> (T, Duration) {
        let (client, began) = (self.client(node), self.world.now());
        let (call, (answer, answered)) = (call(client.clone()), mpsc::channel());
        client.spawn(async move { _ = answer.send(call.await) });
        loop {
            match answered.try_recv() {
                Ok(answer) => return (answer.unwrap(), self.world.now() - began),
                Err(_) => assert!(self.world.step(began + 200 * SECOND), "a call hangs"),
            }
        }
    }

    /// Like `call`, but the call may fail.
    fn attempt<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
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
    fn repeat<T, F: Future<Output = Result<T>> + Send>(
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

    fn keep_appending(&mut self, node: NodeId, pause: Duration, file: InodeId) -> Program {
        self.repeat(node, pause, move |client| async move { client.append(file, LINE).await })
    }

    /// Has a mount open a file and read its start, again and again.
    fn keep_reading(&mut self, node: NodeId, pause: Duration, file: InodeId) -> Program {
        self.repeat(node, pause, move |client| async move {
            client.permissions(file).await?;
            client.read(file, 0, LINE.len()).await
        })
    }

    /// Whether a mount gets an exclusive `flock` without waiting.
    fn try_lock(&mut self, node: NodeId, file: InodeId) -> bool {
        let owner = FileLockOwner { client: self.client(node).id(), token: 1, flock: true };
        let lock = FileLock { owner, bytes: 0..u64::MAX, exclusive: true, pid: 0, serial: 0 };
        self.call(node, async move |client| client.try_file_lock(file, lock).await).0.is_none()
    }

    fn of_mounts(&mut self, mounts: &[NodeId]) -> Stats {
        mounts.iter().fold(Stats::default(), |sum, &node| sum + self.client(node).stats().log)
    }

    /// The counts of the clients inside all six servers, since those last started.
    fn of_homes(&self) -> Stats {
        (0..SET_SIZE).fold(Stats::default(), |sum, server| sum + self.world.server(server).stats().client.log)
    }
}
