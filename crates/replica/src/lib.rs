//! The server's side of the replicated logs. It does no I/O, and does not know what an operation means.
//!
//! A server keeps one copy of each inode's log. It grants the inode's lock (`locks`) to clients that have a session
//! (`sessions`), accepts log entries from the lock's holder (`acceptor`), has them synced (`jobs`), and reads them
//! back (`reads`). It votes only once its peers have shown that its store has lost nothing (`peering`), and background
//! tasks copy what it has missed (`heal`) and time its peers (`laggards`). What concerns single inodes is
//! gathered in a `shard`. The rest belongs to the server as a whole, in `node`. Start reading there.
//!
//! Every request must have passed a [`Validator`](sixfold_protocol::validate::Validator) before it gets here.

mod acceptor;
mod audit;
mod context;
mod era_gate;
mod evictions;
mod frozen;
mod heal;
mod invariants;
mod jobs;
mod laggards;
mod locks;
mod node;
mod notices;
mod operator;
mod parked;
mod peer_limits;
mod peering;
mod queries;
mod readers;
mod reads;
mod references;
mod relays;
mod roll_call;
mod room;
mod sessions;
mod shard;
mod stalls;
mod surrenders;
mod sync_point;
mod told;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use parking_lot::Mutex;
use sixfold_protocol::entry::ReplicaState;
use sixfold_protocol::generation::Generation;
use sixfold_protocol::histogram::Histogram;
use sixfold_protocol::level::{Release, Stage};
use sixfold_protocol::machine::{Action, LinkId};
use sixfold_protocol::message::Request;
use sixfold_protocol::query::Health;
use sixfold_protocol::relay::Signer;
use sixfold_protocol::{BootId, Clock, InodeId, Instant, ServerId, Ticket, VolumeId};
use sixfold_store::{Store, StoreError};

use crate::heal::Healer;
pub use crate::heal::{Abandoned, Collector, Peers, View};
pub use crate::jobs::{Done, Job, JobQueue};
use crate::laggards::Prober;
use crate::node::ServerState;
pub use crate::peer_limits::{Footprint, Limits};
pub use crate::sessions::OpenSessions;

/// An error of the store is final: the server stops answering.
type Result<T> = std::result::Result<T, StoreError>;

/// A replica server's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// The volume that it belongs to.
    pub volume: VolumeId,
    /// The volume's level and floor when the server starts.
    pub stage: Stage,
    /// What its release speaks.
    pub release: Release,
    /// Which server it is.
    pub id: ServerId,
    /// Must be random, and new at every start.
    pub boot: BootId,
    /// How much memory and work its clients may take.
    pub limits: Limits,
    /// The store has names from before disk format 10, of which no other set has marks.
    pub predates_marks: bool,
    /// Signs what leaders relay to its peers, and checks what they relay to it.
    pub signer: Arc<dyn Signer>,
}

/// Counts since the server started.
#[derive(Clone, Debug, Default, serde::Serialize, documented::DocumentedFields)]
pub struct Stats {
    /// Locks granted.
    pub grants: u64,
    /// Requests that were refused because their tickets would have jumped the queue.
    pub tickets_refused: u64,
    /// Holders asked to release a lock.
    pub recalls: u64,
    /// Grants taken from holders whose leases had run out.
    pub revocations: u64,
    /// Leases that clients have surrendered through other servers.
    pub surrenders: u64,
    /// Times that this server began to report a peer as much slower than the rest.
    pub lag_reports: u64,
    /// Log entries accepted under a grant.
    pub entries_accepted: u64,
    /// Log entries taken without a grant, on hearing that they were committed.
    pub entries_learned: u64,
    /// Log entries refused because a snapshot's cut had ended their era.
    pub entries_cut_off: u64,
    /// Inodes copied from the other servers.
    pub repaired_inodes: u64,
    /// Bytes copied from the other servers.
    pub repaired_bytes: u64,
    /// Repairs that ended by learning the log entries that had arrived meanwhile.
    pub repairs_bridged: u64,
    /// Recovery entries that were on four servers, and that this server copied to be the fifth.
    pub recovery_entries_learned: u64,
    /// Damaged fragments replaced.
    pub repaired_fragments: u64,
    /// Inodes on which a store that had lost data began to vote before it had caught up on all.
    pub confirmed_inodes: u64,
    /// Copies that were put in quarantine because the peers have no trace of their inodes.
    pub quarantines: u64,
    /// Steps that garbage collection took on behalf of clients that had gone.
    pub gc_tasks: u64,
    /// Mends of the whole tree that this server has begun.
    pub mends: u64,
    /// Inspections of unsettled inodes and of tombstones.
    pub gc_inspections: u64,
    /// How long requests for a lock waited for their grants.
    #[serde(skip)]
    pub lock_waits: Histogram,
    /// How long group commits took.
    #[serde(skip)]
    pub flushes: Histogram,
    /// The store's own counts.
    #[serde(skip)]
    pub store: sixfold_store::Stats,
}

/// What a server's pongs say for its home.
#[derive(Clone, Copy, Default)]
pub struct OfHome {
    /// How far its clock is ahead of the server's. Forwarded writes have their deadlines on that clock.
    pub missed: Duration,
    /// How late forwarded calls have been reaching it, unless it takes no group from a peer.
    pub queue: Option<Duration>,
}

/// One server's copies of all its set's logs, with the tasks that heal them.
pub struct ReplicaServer {
    /// Shared with the healing tasks, which run on the same thread and so never contend for it.
    node: Arc<Mutex<ServerState>>,
    healer: Healer,
    prober: Prober,
    failure: Option<StoreError>,
}

impl ReplicaServer {
    /// Starts on an open store. The healing tasks run on `peers`, which the caller must drive.
    pub fn new(
        config: Config,
        store: Store,
        clock: Arc<dyn Clock>,
        peers: Arc<dyn Peers>,
        collector: Arc<dyn Collector>,
    ) -> Self {
        let id = config.id;
        let node = Arc::new(Mutex::new(ServerState::new(config, store, clock)));
        let prober = Prober::start(id, node.clone(), peers.clone());
        Self { healer: Healer::start(id, node.clone(), peers, collector), prober, node, failure: None }
    }

    /// Takes a client's request. The replies come out of the next [`run`](Self::run).
    pub fn handle_request(&mut self, link: LinkId, request: Request) {
        self.unless_failed(|node| node.handle_request(link, request));
    }

    /// Notes that a client's request is arriving slowly.
    pub fn handle_receiving(&mut self, link: LinkId) {
        self.unless_failed(|node| {
            node.handle_receiving(link);
            Ok(())
        });
    }

    /// Notes that a client's connection has broken.
    pub fn handle_closed(&mut self, link: LinkId) {
        self.node.lock().handle_closed(link);
    }

    /// Goes by a new level or floor, and ends the sessions of the clients that cannot.
    pub fn handle_stage(&mut self, stage: Stage) {
        self.node.lock().handle_stage(stage);
    }

    /// Takes the evictions that an earlier run has saved. Call it before the first request.
    pub fn restore_evictions(&mut self, clients: &[sixfold_protocol::ClientId]) {
        let evictions = &mut self.node.lock().evictions;
        clients.iter().for_each(|client| _ = evictions.add(*client));
    }

    /// All the evicted clients, if they are more than `known`. The list never shrinks.
    pub fn evictions_beyond(&self, known: usize) -> Option<Vec<sixfold_protocol::ClientId>> {
        let evictions = &self.node.lock().evictions;
        (evictions.count() > known).then(|| evictions.all())
    }

    /// Notes that a peer has answered the ping that was `sent` then, and what its ticket clock showed.
    pub fn handle_pong(&mut self, peer: ServerId, sent: Instant, ticket: Ticket) {
        self.node.lock().handle_pong(peer, sent, ticket);
    }

    /// Takes what another server has said of the eras.
    pub fn handle_eras(&mut self, peer: ServerId, eras: &sixfold_protocol::snapshot::Eras) {
        self.unless_failed(|node| node.handle_peers_eras(peer, eras));
    }

    /// Notes how long this server's own pings to its set have lately been queued, and what its home has to say.
    pub fn note_for_pongs(&mut self, queue: Duration, of_home: OfHome) {
        self.node.lock().note_for_pongs(queue, of_home);
    }

    /// Does all that can be done now, and returns when to run next, or `None` once the store has failed.
    pub fn run(&mut self, actions: &mut Vec<Action>) -> Option<Instant> {
        self.unless_failed(|node| node.run(actions))
    }

    /// Spawns the greetings and repairs that are due. Call it after a run, and before the tasks are polled.
    pub fn start_tasks(&self) {
        self.healer.start_tasks();
    }

    /// The next piece of disk work. Take all there is after every run.
    pub fn poll_job(&mut self) -> Option<Job> {
        self.failure.is_none().then(|| self.node.lock().poll_job())?
    }

    /// Takes a finished job. Run the server afterwards.
    pub fn handle_done(&mut self, done: Done) {
        self.unless_failed(|node| node.handle_done(done));
    }

    /// Gets ready to stop, and says whether it is. Stopping sooner is safe, but may cost recoveries at the next start.
    pub fn drain(&mut self) -> bool {
        self.node.lock().drain()
    }

    /// What went wrong with the disk. From then on the server answers nobody.
    pub fn failure(&self) -> Option<&StoreError> {
        self.failure.as_ref()
    }

    /// A list of the open sessions that stays up to date, and that another thread can read.
    pub fn open_sessions(&self) -> OpenSessions {
        self.node.lock().open_sessions()
    }

    /// Where the server's home keeps [`Health::short_of_grants`] up to date, from another thread.
    pub fn short_of_grants(&self) -> Arc<AtomicU64> {
        self.node.lock().short_of_grants()
    }

    /// Call this when [`Peers::laggard`] or [`Peers::accused`] may have changed.
    pub fn follow_reports(&self) {
        self.prober.follow_reports();
    }

    /// What it has done so far.
    pub fn stats(&self) -> Stats {
        self.node.lock().stats()
    }

    /// Its state, as `sixfold status` shows it.
    pub fn health(&self) -> Health {
        self.node.lock().health()
    }

    /// How far its copy of an inode has come, if that can be read.
    pub fn replica_state(&self, inode: InodeId) -> Option<ReplicaState> {
        node::Local::lock(&self.node).copy(inode).ok().map(|copy| copy.replica_state)
    }

    /// The last generation that its store has synced, if it is admitted.
    pub fn admitted_generation(&self) -> Option<Generation> {
        node::Local::lock(&self.node).peering().admitted_generation()
    }

    /// Takes such a generation from an earlier run. A store that lacks it has been restored, and serves no mount until it is admitted.
    pub fn compare_with(&self, earlier: Generation) {
        self.node.lock().compare_with(earlier);
    }

    /// Starts a sync, unless one was asked for lately, so that its health will show a hung disk even while
    /// nobody writes.
    pub fn test_disk(&mut self) {
        self.node.lock().test_disk();
    }

    /// What it keeps for its clients.
    pub fn footprint(&self) -> Footprint {
        self.node.lock().footprint()
    }

    fn unless_failed<T>(&mut self, work: impl FnOnce(&mut ServerState) -> Result<T>) -> Option<T> {
        if self.failure.is_some() {
            return None;
        }
        let node = &mut *self.node.lock();
        node.wake().and_then(|()| work(node)).map_err(|error| self.failure = Some(error)).ok()
    }
}
