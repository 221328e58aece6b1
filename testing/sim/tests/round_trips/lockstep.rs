//! A network that moves in lockstep, on which messages and syncs can be counted.
//!
//! In one round the clients send, the servers and their homes do all that they can, disks included, and the replies
//! arrive. So a call takes as many rounds as it has round trips from its client. That also makes it easy to stage one
//! exact order of events. Homes reach the other servers, but healing and garbage collection do not.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use sixfold_disk::MemoryDisk;
use sixfold_fs::inode::Kind;
use sixfold_fs::{Client, Config, Locking, NewInode};
use sixfold_protocol::generation::{Greeting, Superblock};
use sixfold_protocol::item::Key;
use sixfold_protocol::machine::{Action, Event, LinkId, Machine, Sixfold};
use sixfold_protocol::message::{Hello, InodeReply, InodeRequest, Mode, Reply, Request};
use sixfold_protocol::query::Query;
use sixfold_protocol::time::ManualClock;
use sixfold_protocol::timing::LEASE_MAX;
use sixfold_protocol::{
    BootId, ClientId, Clock, InodeId, SET_SIZE, STRIPE, ServerId, SetId, Ticket, VolumeId, wire,
};
use sixfold_server::{Home, Limits, Server};
use sixfold_sim::signer::SimulatedSigner;
use sixfold_store::{Identity, Options, Store};

pub(crate) const VOLUME: VolumeId = VolumeId(1);
pub(crate) const ROUND: Duration = Duration::from_millis(1);
pub(crate) const UNTIL_CHECKPOINT: Duration = Duration::from_secs(5);
pub(crate) const NAME: Bytes = Bytes::from_static(b"file");

const CLIENTS: usize = 4;
const CALLERS: usize = CLIENTS + SET_SIZE;
const STRANGER: LinkId = LinkId(1 << 40);

/// The kinds of the requests about inodes that were sent in one round.
pub(crate) type Round = Vec<&'static str>;

pub(crate) struct Lockstep {
    pub(crate) time: Arc<ManualClock>,
    pub(crate) round_takes: Duration,
    servers: Vec<Server>,
    homes: Vec<Home>,
    /// Only this many of them hear anything.
    pub(crate) reachable: usize,
    /// While this is set, no server's disk does anything.
    pub(crate) disks_hang: bool,
    pub(crate) clients: [Client; CLIENTS],
    /// The present connection to each server of each client, and then of each home. Divided by [`CALLERS`], a
    /// connection's number leaves its caller's.
    links: [[LinkId; SET_SIZE]; CALLERS],
    /// How often the servers have had to wait for their disks to sync, which they do all at once, before they could answer.
    pub(crate) syncs_in_series: usize,
    /// The syncs since a client last got an answer, and whether one has in this round.
    syncs_unanswered: (usize, bool),
    /// The encoded bytes of the messages about inodes, but for those between a home and its own server.
    pub(crate) wire_bytes: usize,
    /// The number of those messages.
    pub(crate) messages: usize,
    /// Three stripes long. Client 0 has written it often enough to have its lock.
    pub(crate) file: InodeId,
    /// The servers are sent bytes that do not decode in place of every item of this family.
    pub(crate) spoiled: Option<u8>,
    /// The servers are sent these items with every log entry.
    pub(crate) forged: Vec<(Key, Option<Bytes>)>,
    /// While there is a list, client 1's requests for exclusive locks wait in it.
    pub(crate) delayed: Option<Vec<(ServerId, Request)>>,
    /// Client 1's requests about this inode never arrive.
    pub(crate) lost_requests: Option<InodeId>,
    /// Client 1 hears nothing about this inode.
    pub(crate) lost_answers: Option<InodeId>,
    /// If there is one, only the requests for this inode's lock are delayed.
    pub(crate) delayed_inode: Option<InodeId>,
    /// The size of the last log entry that a client sent.
    pub(crate) last_entry_bytes: usize,
}

impl Lockstep {
    pub(crate) fn new(locking: Locking) -> Self {
        Self::with_limits(locking, Limits::default())
    }

    pub(crate) fn with_limits(locking: Locking, limits: Limits) -> Self {
        let time = Arc::new(ManualClock::default());
        time.pass(Duration::from_secs(1000));
        // Some tests have a client play the part of garbage collection.
        let config = |id| Config { locking, is_admin: true, ..Config::new(VOLUME, 1, ClientId(id)) };
        let server = |server: ServerId| {
            let identity = Identity { volume: VOLUME, server };
            let store = Store::open_or_format(
                MemoryDisk::new(),
                identity,
                Options::default(),
                sixfold_store::Format::New,
            )
            .unwrap();
            let client = Config { host: Some(server), ..config(healer(server).0) };
            let signer = Arc::new(SimulatedSigner(server));
            Server::new(
                sixfold_server::Config { client, boot: BootId(1), limits, signer },
                store,
                time.clone(),
            )
        };
        let (servers, homes) = (0..SET_SIZE as u16).map(ServerId).map(server).collect();
        let clients = [1, 2, 11, 12].map(|id| Client::new(config(id), time.clone()));
        let links = std::array::from_fn(|caller| [LinkId(caller as u64); SET_SIZE]);
        let mut world = Self {
            time,
            round_takes: ROUND,
            servers,
            homes,
            reachable: SET_SIZE,
            disks_hang: false,
            clients,
            links,
            syncs_in_series: 0,
            syncs_unanswered: (0, false),
            wire_bytes: 0,
            messages: 0,
            file: InodeId::ROOT,
            spoiled: None,
            forged: Vec::new(),
            delayed: None,
            lost_requests: None,
            lost_answers: None,
            delayed_inode: None,
            last_entry_bytes: 0,
        };
        // A server votes only once its superblock has a record of this run, which begins with the greetings.
        world.pass(LEASE_MAX * 7 / 4);
        world.introduce_servers();
        world.pass(LEASE_MAX / 4);
        world.file = world.create(NAME);
        world.call(1, async |client, _| client.stat(InodeId::ROOT).await).0.unwrap();
        world.clients[0].advise_lock(world.file);
        (0..4).for_each(|_| drop(world.write(0, 0, 3 * STRIPE)));
        world.pass(UNTIL_CHECKPOINT);
        world
    }

    /// Has each server greeted by its peers, without which it would not vote. After that, it only hears their ticket clocks.
    fn introduce_servers(&mut self) {
        for (server, machine) in SetId(0).servers().zip(&mut self.servers) {
            for peer in SetId(0).servers().filter(|peer| *peer != server) {
                let (link, client) = (LinkId(u64::MAX - u64::from(peer.0)), healer(peer));
                let hello = Hello {
                    volume: VOLUME,
                    server,
                    client,
                    serial: 1,
                    host: Some(peer),
                    name: String::new(),
                    read_only: false,
                    release: Default::default(),
                    borrowed: Vec::new(),
                    is_home: false,
                };
                let greeting = Greeting {
                    boot: BootId(1),
                    votes: true,
                    batches: 0,
                    standing: Default::default(),
                    evicted: Vec::new(),
                    superblock: Superblock::default(),
                };
                machine.handle(Event::Request(link, Request::Hello(hello)));
                machine.handle(Event::Request(link, Request::Query(0, Query::Greet(greeting.into()))));
            }
        }
    }

    pub(crate) fn pass(&mut self, time: Duration) {
        (0..time.as_nanos() / ROUND.as_nanos()).for_each(|_| drop(self.round()));
    }

    /// Makes a call about the file, and lists the rounds that passed before its answer.
    pub(crate) fn call<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &mut self,
        client: usize,
        call: impl FnOnce(Client, InodeId) -> F,
    ) -> (T, Vec<Round>) {
        let (call, (answer, answered)) = (call(self.clients[client].clone(), self.file), mpsc::channel());
        self.clients[client].spawn(async move { answer.send(call.await).unwrap() });
        self.syncs_unanswered.0 = 0;
        let mut rounds = Vec::new();
        while rounds.len() < 1000 {
            let round = self.round();
            if let Ok(answer) = answered.try_recv() {
                // What goes out together with the answer is counted too.
                rounds.extend((!round.is_empty()).then_some(round));
                return (answer, rounds);
            }
            rounds.push(round);
        }
        panic!("no answer after {rounds:?}");
    }

    pub(crate) fn create(&mut self, name: Bytes) -> InodeId {
        self.create_kind(InodeId::ROOT, name, Kind::File)
    }

    pub(crate) fn create_kind(&mut self, dir: InodeId, name: Bytes, kind: Kind) -> InodeId {
        let new = NewInode { kind, mode: 0o644, uid: 0, gid: 0, device: 0, target: Bytes::new() };
        self.call(0, async move |client, _| client.create(dir, name, new).await).0.unwrap().0
    }

    pub(crate) fn write(&mut self, client: usize, offset: usize, length: usize) -> Vec<Round> {
        let data = Bytes::from(vec![7; length]);
        self.call(client, async move |client, file| client.write(file, offset as u64, data).await.unwrap()).1
    }

    pub(crate) fn round(&mut self) -> Round {
        self.time.pass(self.round_takes);
        for server in &mut self.servers {
            SetId(0).servers().for_each(|peer| server.handle_pong(peer, self.time.now(), Ticket(0)));
        }
        let mut round = Round::new();
        for client in 0..CLIENTS {
            for mut action in run(&mut self.clients[client]) {
                if let Action::Send(server, request) = &mut action {
                    self.spoiled.into_iter().for_each(|family| spoil(request, family));
                    if let Request::Inode(_, InodeRequest::Append { entry, .. }) = request {
                        Arc::make_mut(entry).change.items.extend(self.forged.clone());
                        self.last_entry_bytes = wire::size(&**entry);
                    }
                    round.extend(kind(request));
                    let is_exclusive = matches!(request, Request::Inode(inode, InodeRequest::Lock(lock))
                        if lock.mode == Mode::Exclusive && self.delayed_inode.is_none_or(|only| only == *inode));
                    if let Some(delayed) = self.delayed.as_mut().filter(|_| is_exclusive && client == 1) {
                        delayed.push((*server, request.clone()));
                        continue;
                    }
                }
                self.perform(client, action);
            }
        }
        loop {
            while self.run_servers() {}
            if self.disks_hang || !self.run_disks() {
                // Nobody has waited for a sync that comes after the round's last answer.
                if self.syncs_unanswered.1 {
                    self.syncs_unanswered = (0, false);
                }
                return round;
            }
        }
    }

    /// Lets the requests that were [`delayed`](Self::delayed) reach their servers, and returns how many there were.
    pub(crate) fn end_delay(&mut self) -> usize {
        let delayed = self.delayed.take().unwrap();
        delayed.iter().for_each(|(server, request)| self.perform(1, Action::Send(*server, request.clone())));
        delayed.len()
    }

    /// Runs each server and each home once, and returns whether any had something to say.
    fn run_servers(&mut self) -> bool {
        let mut has_spoken = false;
        for slot in 0..self.reachable {
            let mut actions = run(&mut self.servers[slot]);
            actions.retain(|action| matches!(action, Action::Reply(..)));
            actions.extend(run(&mut self.homes[slot]));
            has_spoken |= !actions.is_empty();
            actions.into_iter().for_each(|action| self.perform(CLIENTS + slot, action));
        }
        has_spoken
    }

    /// Does the jobs that are waiting, on all disks at once, and returns whether there were any.
    fn run_disks(&mut self) -> bool {
        let (mut has_worked, mut has_synced) = (false, false);
        for server in &mut self.servers {
            for job in Vec::from_iter(std::iter::from_fn(|| server.poll_job())) {
                let syncs = server.stats().replica.store.syncs;
                server.handle_done(job.run());
                has_worked = true;
                has_synced |= server.stats().replica.store.syncs > syncs;
            }
        }
        self.syncs_unanswered.0 += usize::from(has_synced);
        has_worked
    }

    fn deliver(&mut self, server: ServerId, event: Event) {
        match Home::wants(&event) {
            true => self.homes[server.slot()].handle(event),
            false => self.servers[server.slot()].handle(event),
        }
    }

    fn perform(&mut self, from: usize, action: Action) {
        let bytes = match &action {
            Action::Send(server, request @ Request::Inode(..)) if from != CLIENTS + server.slot() => {
                wire::size(request)
            }
            Action::Reply(link, reply @ Reply::Inode(..)) if from != link.0 as usize % CALLERS => {
                wire::size(reply)
            }
            _ => 0,
        };
        self.wire_bytes += bytes;
        self.messages += usize::from(bytes > 0);
        match action {
            Action::Connect(server) => self.links[from][server.slot()].0 += CALLERS as u64,
            Action::Send(_, Request::Inode(inode, _)) if from == 1 && self.lost_requests == Some(inode) => {}
            Action::Reply(link, Reply::Inode(inode, _))
                if link.0 % CALLERS as u64 == 1 && self.lost_answers == Some(inode) => {}
            Action::Send(server, request) if server.slot() < self.reachable => {
                self.deliver(server, Event::Request(self.links[from][server.slot()], request))
            }
            // A test that has a client stand in for a home does not want its answers.
            Action::Reply(link, reply) if from >= CLIENTS => {
                let (caller, slot) = ((link.0 % CALLERS as u64) as usize, from - CLIENTS);
                if caller < CLIENTS
                    && matches!(
                        reply,
                        Reply::Inode(
                            _,
                            InodeReply::Forwarded(..)
                                | InodeReply::Accepted(..)
                                | InodeReply::Granted(..)
                                | InodeReply::Fetched(..)
                        )
                    )
                {
                    self.syncs_in_series += std::mem::replace(&mut self.syncs_unanswered, (0, true)).0;
                }
                let event = Event::Reply(SetId(0).server(slot), reply);
                match caller.checked_sub(CLIENTS) {
                    _ if self.links[caller][slot] != link => {}
                    Some(home) => self.homes[home].handle(event),
                    None => self.clients[caller].handle(event),
                }
            }
            _ => {}
        }
    }

    /// Sends a request as a client that hears nothing, and that is none of the [`clients`](Self::clients).
    pub(crate) fn send_as_stranger(&mut self, server: ServerId, request: Request) {
        self.deliver(server, Event::Request(STRANGER, request));
    }

    /// The counts of the clients inside all six servers.
    pub(crate) fn of_homes(&self) -> sixfold_log::Stats {
        self.servers.iter().fold(Default::default(), |sum, server| sum + server.stats().client.log)
    }

    /// How many transactions anybody has aborted for another.
    pub(crate) fn count_aborts(&self) -> u64 {
        let of_servers = self.servers.iter().map(|server| server.stats().client);
        self.clients.iter().map(Client::stats).chain(of_servers).map(|it| it.transactions_aborted).sum()
    }

    pub(crate) fn index_writes(&self) -> u64 {
        self.servers.iter().map(|server| server.stats().replica.store.index_writes).sum()
    }
}

/// The id of a server's client for healing. Its home has the next.
fn healer(server: ServerId) -> ClientId {
    ClientId(100 + 2 * u64::from(server.0))
}

fn run(machine: &mut impl Machine<Sixfold>) -> Vec<Action> {
    let mut actions = Vec::new();
    machine.run(&mut actions);
    actions
}

fn spoil(request: &mut Request, family: u8) {
    if let Request::Inode(_, InodeRequest::Append { entry, .. }) = request {
        for (_, value) in Arc::make_mut(entry).change.items.range_mut(Key::family(family)) {
            value.iter_mut().for_each(|value| *value = Bytes::from_static(&[0xff]));
        }
    }
}

/// `None` for what only keeps a session going.
fn kind(request: &Request) -> Option<&'static str> {
    Some(match request {
        Request::Hello(_) | Request::Ping(_) => return None,
        Request::Inode(_, InodeRequest::Lock(_)) => "lock",
        Request::Inode(_, InodeRequest::Append { .. }) => "append",
        Request::Inode(_, InodeRequest::Committed(_)) => "committed",
        Request::Inode(_, InodeRequest::Release { .. }) => "release",
        Request::Inode(_, InodeRequest::Fetch { .. }) => "fetch",
        Request::Inode(_, InodeRequest::Forward(_)) => "forward",
        Request::Inode(_, InodeRequest::ReturnLease(..) | InodeRequest::SpareLease(_)) => "return lease",
        Request::RenewReadLeases(_) => "renew",
        _ => "other",
    })
}

pub(crate) fn to_all(kinds: &[&'static str]) -> Round {
    kinds.iter().flat_map(|kind| [*kind; SET_SIZE]).collect()
}
