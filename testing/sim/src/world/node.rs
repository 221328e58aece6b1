//! One machine, and the production client or server that runs on it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use sixfold_fs::{Client, Config};
use sixfold_protocol::access::{Principal, Role};
use sixfold_protocol::machine::{Action, Event, Machine};
use sixfold_protocol::message::Request;
use sixfold_protocol::{BootId, ClientId, CredentialId, Instant, ServerId, Ticket};
use sixfold_server::{Home, Limits, Server};
use sixfold_store::{Format, Identity, Store};

use super::clock::MachineClock;
use super::drive::Drive;
use super::forwards::Forwards;
use super::leases::Leases;
use super::network::SocketId;
use super::votes::Votes;
use super::{NodeId, Stop};
use crate::signer::SimulatedSigner;
use crate::tally::Tally;

pub(super) enum Process {
    Client(Client),
    Server(Box<Server>, Box<Home>),
}

/// A home has connections of its own. To the network, it calls each server by an id with this bit set.
const BY_HOME: u16 = 1 << 15;

/// The node that a call to `server` reaches.
pub(super) fn node_of(server: ServerId) -> NodeId {
    usize::from(server.0 & !BY_HOME)
}

impl Process {
    pub(super) fn handle(&mut self, mut event: Event) {
        match self {
            Self::Client(client) => client.handle(event),
            Self::Server(server, home) => {
                if let Event::Reply(called, _) | Event::Lost(called) = &mut event
                    && called.0 & BY_HOME != 0
                {
                    called.0 &= !BY_HOME;
                    home.handle(event);
                } else if let Event::Reconfigured(configuration) = event {
                    server.handle(event);
                    home.handle(Event::Reconfigured(configuration));
                } else if Home::wants(&event) {
                    home.handle(event);
                } else {
                    server.handle(event);
                }
            }
        }
    }

    fn run(&mut self, actions: &mut Vec<Action>) -> Instant {
        match self {
            Self::Client(client) => client.run(actions),
            Self::Server(server, home) => {
                let (server_due, from) = (server.run(actions), actions.len());
                let home_due = home.run(actions);
                for action in &mut actions[from..] {
                    if let Action::Connect(called)
                    | Action::Send(called, _)
                    | Action::Disconnect(called)
                    | Action::Suspect { server: called, .. } = action
                    {
                        called.0 |= BY_HOME;
                    }
                }
                server_due.min(home_due)
            }
        }
    }

    /// Ends it, and counts what it did.
    pub(super) fn end(self, tally: &mut Tally) {
        match self {
            Self::Client(client) => {
                client.halt();
                tally.add_fields("client", &client.stats());
            }
            Self::Server(server, _) => {
                let stats = server.stats();
                tally.add_fields("server", &stats.replica);
                tally.add_fields("store", &stats.replica.store);
                tally.add_fields("client", &stats.client);
                tally.add("store.checkpoints", stats.replica.store.checkpoints);
                tally.add("store.damaged_fragments", stats.replica.store.damaged_fragments);
            }
        }
    }
}

type Tamperer = Box<dyn FnMut(&mut Request) + Send>;

pub(super) struct Node {
    /// It is a server's if it names a host.
    pub(super) config: Config,
    pub(super) role: Role,
    pub(super) limits: Limits,
    pub(super) clock: Arc<MachineClock>,
    pub(super) drive: Drive,
    pub(super) process: Option<Process>,
    /// How it last stopped.
    pub(super) stop: Stop,
    /// When the process must next run, or be started again after an error.
    pub(super) wake: Duration,
    /// How long it takes over each message that it gets or sends, and when it will be through with the last.
    pub(super) message_time: Duration,
    pub(super) busy_until: Duration,
    pub(super) paused_since: Option<Duration>,
    pub(super) paused_before: Duration,
    pub(super) readable: VecDeque<SocketId>,
    /// What is left of a batch in which it was halted.
    pub(super) unsent: VecDeque<Action>,
    /// When another node last got a message from it.
    pub(super) heard: Duration,
    /// What every request for a lock says as it leaves, whatever the client chose.
    pub(super) false_ticket: Option<Ticket>,
    /// Changes each request as it leaves.
    pub(super) tamperer: Option<Tamperer>,
    /// Its answers to the recalls of read leases never leave.
    pub(super) loses_returned_leases: bool,
    /// It is a server in a virtual machine.
    pub(super) doubts_clock: bool,
    pub(super) leases: Leases,
    pub(super) forwards: Forwards,
    pub(super) votes: Votes,
}

impl Node {
    pub(super) fn new(config: Config, role: Role, clock: MachineClock, drive: Drive) -> Self {
        Self {
            config: Config { is_admin: role >= Role::Admin, ..config },
            role,
            limits: Limits::default(),
            clock: Arc::new(clock),
            drive,
            process: None,
            stop: Stop::Crash,
            wake: Duration::MAX,
            message_time: Duration::ZERO,
            busy_until: Duration::ZERO,
            paused_since: None,
            paused_before: Duration::ZERO,
            readable: VecDeque::new(),
            unsent: VecDeque::new(),
            heard: Duration::ZERO,
            false_ticket: None,
            tamperer: None,
            loses_returned_leases: false,
            doubts_clock: false,
            leases: Leases::default(),
            forwards: Forwards::default(),
            votes: Votes::default(),
        }
    }

    /// Each process has a credential of its own, which goes with its id.
    pub(super) fn principal(&self) -> Principal {
        Principal { volume: self.config.volume, credential: CredentialId(self.config.id.0), role: self.role }
    }

    pub(super) fn next_time(&self) -> Duration {
        let due = self.wake.min(self.drive.next_time()).max(self.busy_until);
        if self.paused_since.is_some() { Duration::MAX } else { due }
    }

    pub(super) fn boot(&mut self, rng: &mut Rng) -> Result<(), String> {
        (self.config.id, self.leases) = (ClientId(rng.u64(..)), Leases::default());
        let config = self.config.clone();
        let Some(server) = config.host else {
            self.process = Some(Process::Client(Client::new(config, self.clock.clone())));
            return Ok(());
        };
        self.drive.do_damage();
        let identity = Identity { volume: config.volume, server };
        let format = std::mem::replace(&mut self.drive.format, Format::Replacement);
        let store = Store::open_or_format(self.drive.disk.clone(), identity, self.drive.options, format);
        let (boot, signer) = (BootId(rng.u32(..)), Arc::new(SimulatedSigner(server)));
        let config = sixfold_server::Config { client: config, boot, limits: self.limits, signer };
        let (server, home) =
            Server::new(config, store.map_err(|error| error.to_string())?, self.clock.clone());
        if self.doubts_clock {
            server.doubt_clock();
        }
        self.process = Some(Process::Server(Box::new(server), Box::new(home)));
        Ok(())
    }

    /// Runs the process once, and its disk. An error is one that a server stops with.
    pub(super) fn run(&mut self, now: Duration) -> Result<(), String> {
        let Some(process) = &mut self.process else { return Ok(()) };
        if let Process::Server(server, _) = process {
            while let Some(done) = self.drive.poll_done(now) {
                server.handle_done(done);
            }
        }
        let mut actions = Vec::from(std::mem::take(&mut self.unsent));
        self.wake = self.clock.true_time_of(process.run(&mut actions));
        self.unsent = actions.into();
        let Process::Server(server, _) = process else { return Ok(()) };
        while let Some(job) = server.poll_job() {
            self.drive.submit(job, now);
        }
        server.failure().map_or(Ok(()), |error| Err(error.to_string()))
    }
}
