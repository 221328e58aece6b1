//! A set of servers in the simulated world, for the tests of the mount.

use std::ops::Range;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use fastrand::Rng;
use sixfold_fs::{Client, Locking};
use sixfold_protocol::timing::LEASE_MAX;

use crate::plan::{Plan, Scenario};
use crate::trace::{Detail, Trace};
use crate::world::{NodeId, Stop, World};

/// A call that takes longer has stalled.
const PATIENCE: Duration = Duration::from_secs(200);

/// One set, in a world where nothing goes wrong unless the test says so.
pub struct Stage(World);

/// A client's machine.
#[derive(Clone, Copy)]
pub struct Host(NodeId);

impl Stage {
    /// The seed decides every delay.
    pub fn new(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed).fork();
        let (scenario, sets, cache_bytes) = (Scenario::Calm, 1, 64 << 20);
        let plan = Plan {
            scenario,
            sets,
            cache_bytes,
            network_micros: 400,
            disk_micros: 1000,
            ..Plan::draw(&mut rng)
        };
        let mut stage = Self(World::new(&plan, rng.fork(), Trace::new(Detail::Silent)));
        stage.pass(2 * LEASE_MAX);
        stage
    }

    /// Starts a client on a machine of its own.
    pub fn add_host(&mut self) -> (Host, Client) {
        self.add_host_with(Locking::Home)
    }

    /// The same for one that may take locks itself.
    pub fn add_host_with(&mut self, locking: Locking) -> (Host, Client) {
        let node = self.0.add_node(None, locking);
        (Host(node), self.0.client(node).expect("the client has just started"))
    }

    /// The same with a read-only credential.
    pub fn add_read_only_host(&mut self) -> (Host, Client) {
        let node = self.0.add_read_only_node();
        (Host(node), self.0.client(node).expect("the client has just started"))
    }

    /// The time since the world began.
    pub fn now(&self) -> Duration {
        self.0.now()
    }

    /// Lets the world run.
    pub fn pass(&mut self, time: Duration) {
        let end = self.0.now() + time;
        while self.0.step(end) {}
    }

    /// Begins a task on a client. The channel brings its result.
    pub fn start<T: Send + 'static>(
        &mut self,
        host: Host,
        task: impl Future<Output = T> + Send + 'static,
    ) -> Receiver<T> {
        let (answer, answered) = mpsc::channel();
        self.0
            .client(host.0)
            .expect("the client is running")
            .spawn(async move { _ = answer.send(task.await) });
        answered
    }

    /// Lets the world run until a task has ended.
    #[track_caller]
    pub fn finish<T>(&mut self, answered: Receiver<T>) -> T {
        let end = self.0.now() + PATIENCE;
        loop {
            match answered.try_recv() {
                Err(_) if self.0.step(end) => {}
                answer => return answer.expect("a call has stalled"),
            }
        }
    }

    /// Crashes the servers with these numbers.
    pub fn stop_servers(&mut self, servers: Range<usize>) {
        servers.for_each(|server| self.0.stop(server, Stop::Crash));
    }

    /// Starts them again.
    pub fn start_servers(&mut self, servers: Range<usize>) {
        servers.for_each(|server| self.0.start(server));
    }

    /// Stops a client with all its tasks, or lets it go on.
    pub fn pause(&mut self, Host(node): Host, is_paused: bool) {
        if is_paused { self.0.pause(node) } else { self.0.resume(node) }
    }

    /// Keeps a client from hearing these servers, or ends that.
    pub fn deafen(&mut self, Host(node): Host, servers: &[usize], is_deaf: bool) {
        let links = Vec::from_iter(servers.iter().map(|&server| (server, node)));
        if is_deaf { self.0.network.block(&links) } else { self.0.network.unblock(&links) }
    }

    /// Cuts a client off from every server, or ends that.
    pub fn cut_off(&mut self, host: Host, is_cut_off: bool) {
        self.cut_off_from(host, 0..self.0.servers(), is_cut_off);
    }

    /// The same for some of the servers.
    pub fn cut_off_from(&mut self, Host(node): Host, servers: Range<usize>, is_cut_off: bool) {
        let links = Vec::from_iter(servers.flat_map(|server| [(node, server), (server, node)]));
        if is_cut_off { self.0.network.block(&links) } else { self.0.network.unblock(&links) }
    }

    /// Cuts the servers below `boundary` off from the others.
    pub fn split_servers(&mut self, boundary: usize) {
        (0..boundary).for_each(|server| self.cut_off_from(Host(server), boundary..self.0.servers(), true));
    }
}
