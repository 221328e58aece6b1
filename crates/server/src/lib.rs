//! Sixfold's server, with no I/O in it.
//!
//! A server does not know what operations mean. It keeps a lock table (`locks`), accepts the log entries
//! of whoever holds a lock (`entries`), has them synced (`jobs`), and reads them back (`reads`). Beside
//! that run two ordinary clients. One runs the operations that others forward to it (`executor`). Through
//! the other the server catches up, and tidies after clients that died (`heal`). It takes part in none of this
//! until its peers have shown that its store has lost nothing (`peering`).
//!
//! Whoever drives a server must pass every request through a
//! [`Validator`](sixfold_protocol::validate::Validator) first. The code here relies on what that checks.

mod buffered;
mod core;
mod entries;
mod executor;
mod heal;
mod jobs;
mod locks;
mod operator;
mod peering;
mod queries;
mod quota;
mod reads;
mod room;
mod service;
mod sessions;
mod sync_point;
mod voting;

use std::sync::Arc;

use parking_lot::Mutex;
use sixfold_fs::{Client, Locking};
use sixfold_protocol::histogram::Histogram;
use sixfold_protocol::machine::{Action, Event, Machine, Sixfold};
use sixfold_protocol::message::Reply;
use sixfold_protocol::query::Health;
use sixfold_protocol::{BootId, ClientId, Clock, Instant};
use sixfold_store::{Store, StoreError};

use crate::core::Core;
pub use crate::executor::Executor;
use crate::heal::Healer;
pub use crate::jobs::{Done, Job};
pub use crate::quota::{Footprint, Limits};
pub use crate::service::{Probe, ServeError, serve, with_kept_volume};

/// A server's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// The settings of the clients inside it. `host` says which server this is.
    pub client: sixfold_fs::Config,
    /// Must be random, and new at every start.
    pub boot: BootId,
    /// How much it keeps for its peers.
    pub limits: Limits,
}

/// Counts since the server started.
#[derive(Clone, Debug, Default, serde::Serialize)]
pub struct Stats {
    /// Locks granted.
    pub grants: u64,
    /// Requests that prefer forwarding for a hot lock that were turned away.
    pub turned_away: u64,
    /// Requests that were turned away because their tickets would have jumped the queue.
    pub tickets_refused: u64,
    /// Holders asked to let go.
    pub recalls: u64,
    /// Grants taken from holders whose leases had run out.
    pub revocations: u64,
    /// Log entries accepted under a grant.
    pub entries_accepted: u64,
    /// Log entries taken without a grant, on hearing that they were committed.
    pub entries_learned: u64,
    /// Inodes copied from the other servers.
    pub repaired_inodes: u64,
    /// Bytes copied for them.
    pub repaired_bytes: u64,
    /// Repairs that ended by learning the log entries that had arrived meanwhile.
    pub repairs_bridged: u64,
    /// Recovery entries on four servers that this one made the fifth copy of, without a grant.
    pub recovery_entries_learned: u64,
    /// Damaged fragments replaced.
    pub repaired_fragments: u64,
    /// Inodes on which a store that had lost data began to vote before it had caught up on all.
    pub confirmed_inodes: u64,
    /// Copies of inodes that the peers have forgotten, put in quarantine.
    pub quarantines: u64,
    /// Things done on behalf of clients that had gone.
    pub gc_tasks: u64,
    /// Times that an inode was looked at for a GC task, or a tombstone to be erased.
    pub gc_inspections: u64,
    /// How long requests for a lock waited for their grants.
    #[serde(skip)]
    pub lock_waits: Histogram,
    /// How long group commits took.
    #[serde(skip)]
    pub flushes: Histogram,
    /// Of the two clients inside.
    #[serde(skip)]
    pub client: sixfold_fs::Stats,
    /// Of the disk.
    #[serde(skip)]
    pub store: sixfold_store::Stats,
}

/// One server.
pub struct Server {
    core: Arc<Mutex<Core>>,
    healer_client: Client,
    /// Kept only for its counts.
    executor_client: Client,
    healer: Healer,
    failure: Option<StoreError>,
}

impl Server {
    /// A server on an open store, and its executor. Both must be driven.
    ///
    /// # Panics
    /// If the configuration names no host.
    pub fn new(config: Config, store: Store, clock: Arc<dyn Clock>) -> (Self, Executor) {
        // The two ids differ in their last bit, which is random.
        let [healer_client, executor_client] = [0, 1].map(|bit| {
            let id = ClientId(config.client.id.0 ^ bit);
            Client::new(
                sixfold_fs::Config { id, locking: Locking::Eager, ..config.client.clone() },
                clock.clone(),
            )
        });
        let core = Core::new(&config, store, clock);
        let executor = Executor::new(
            executor_client.clone(),
            core.id.set(),
            core.sessions.remote_callers.clone(),
            config.limits,
        );
        let core = Arc::new(Mutex::new(core));
        let healer = Healer::start(core.clone(), healer_client.clone());
        (Self { core, healer_client, executor_client, healer, failure: None }, executor)
    }

    /// The next piece of disk work. Take all there is after every run.
    pub fn poll_job(&mut self) -> Option<Job> {
        self.failure.is_none().then(|| self.core.lock().poll_job())?
    }

    /// Takes note of a finished job. Run the server afterwards.
    pub fn handle_done(&mut self, done: Done) {
        self.try_core(|core| core.handle_done(done));
    }

    /// Gets ready to stop, and says whether it is. Stopping sooner is safe, but may cost recoveries at the next
    /// start.
    pub fn drain(&mut self) -> bool {
        self.core.lock().store.drain()
    }

    /// What went wrong with the disk. From then on the server says nothing.
    pub fn failure(&self) -> Option<&StoreError> {
        self.failure.as_ref()
    }

    /// What it has done so far.
    pub fn stats(&self) -> Stats {
        let core = self.core.lock();
        Stats {
            client: self.healer_client.stats() + self.executor_client.stats(),
            store: core.store.stats(),
            ..core.stats.clone()
        }
    }

    /// How it is, as it would tell an operator.
    pub fn health(&self) -> Health {
        self.core.lock().health()
    }

    /// What it keeps for its peers.
    pub fn footprint(&self) -> Footprint {
        self.core.lock().footprint()
    }

    fn try_core<T>(&mut self, work: impl FnOnce(&mut Core) -> Result<T, StoreError>) -> Option<T> {
        if self.failure.is_some() {
            return None;
        }
        let core = &mut *self.core.lock();
        core.now = core.clock.now();
        core.failure.take().map_or_else(|| work(core), Err).map_err(|error| self.failure = Some(error)).ok()
    }
}

impl Machine<Sixfold> for Server {
    fn handle(&mut self, event: Event) {
        if let Event::Reply(peer, Reply::Pong { ticket, .. }) = event {
            let core = &mut *self.core.lock();
            core.now = core.clock.now();
            if peer.set() == core.id.set() {
                core.follow_ticket_clock(ticket);
            }
        }
        match event {
            Event::Request(link, request) => _ = self.try_core(|core| core.handle_request(link, request)),
            Event::Closed(link) => self.core.lock().handle_closed(link),
            Event::Reply(..) | Event::Lost(_) | Event::Reconfigured(_) => self.healer_client.handle(event),
        }
    }

    fn run(&mut self, actions: &mut Vec<Action>) -> Instant {
        if self.try_core(|core| core.run(actions)).is_none() {
            return Instant(u64::MAX);
        }
        self.healer.start_tasks();
        let client_due = self.healer_client.run(actions);
        // The healer runs among the client's tasks, and may have moved inodes on.
        self.try_core(|core| core.run(actions)).map_or(Instant(u64::MAX), |due| due.min(client_due))
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.healer_client.halt();
    }
}
