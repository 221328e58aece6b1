//! One server, whose clock and disk move only when told to, and whose peers say only what they are told to.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use sixfold_cluster::{Access, Authority, Volume};
use sixfold_disk::MemoryDisk;
use sixfold_protocol::access::Role;
use sixfold_protocol::entry::{Change, LogEntry, Redundancy, ReplicaState};
use sixfold_protocol::generation::{Greeting, Superblock};
use sixfold_protocol::level::{Level, Stage};
use sixfold_protocol::machine::{Action, Event, LinkId, Machine};
use sixfold_protocol::message::{Hello, InodeReply, InodeRequest, Lease, Lock, Mode, Reply, Request};
use sixfold_protocol::metadata::Metadata;
use sixfold_protocol::query::{Answer, Inspected, Query};
use sixfold_protocol::time::ManualClock;
use sixfold_protocol::timing::LEASE_MAX;
use sixfold_protocol::{
    BootId, ClientId, GrantId, InodeId, SET_SIZE, ServerId, TermId, Ticket, Version, VolumeId,
};
use sixfold_server::{Config, Home, Limits, Server};
use sixfold_store::{Identity, Options, Store};

const SERVER: Identity = Identity { volume: VolumeId(1), server: ServerId(0) };
/// What every test is about.
pub(crate) const INODE: InodeId = InodeId::ROOT;

/// The run in which every peer is.
pub(crate) const PEERS_BOOT: BootId = BootId(2);

pub(crate) type Replies = Vec<(LinkId, Reply)>;

pub(crate) struct Rig {
    pub(crate) server: Server,
    pub(crate) home: Home,
    pub(crate) authority: Authority,
    clock: Arc<ManualClock>,
    disk: MemoryDisk,
    rows_read_in_jobs: u64,
    /// Peers that have just restarted, and so answer only pings.
    starting: Vec<ServerId>,
    /// Peers that answer nothing.
    pub(crate) silent: Vec<ServerId>,
    /// What the server has asked its peers, and they have yet to answer.
    pub(crate) asked: Vec<(ServerId, u64, Query)>,
    /// The inodes whose locks the server's own client has asked for.
    pub(crate) locks_asked: BTreeSet<InodeId>,
}

impl Rig {
    pub(crate) fn new() -> Self {
        Self::with_starting_peers([])
    }

    pub(crate) fn with_starting_peers(starting: impl IntoIterator<Item = ServerId>) -> Self {
        Self::start(starting, Limits { parked_bytes: 0, ..Limits::default() }, Options::default())
    }

    /// Like the rigs above, it parks no request, so that a test needs no job for a request to take effect.
    pub(crate) fn with_limits(limits: Limits) -> Self {
        Self::start(None, Limits { parked_bytes: 0, ..limits }, Options::default())
    }

    /// A server that keeps only the inodes in use in memory, and parks the requests about the others.
    pub(crate) fn forgetful(limits: Limits) -> Self {
        Self::start(None, limits, Options { cached_replicas: 0, number_ranges: 0, ..Options::default() })
    }

    /// A server whose store may have any inode in its index.
    pub(crate) fn with_all_numbers_used() -> Self {
        let options = Options { number_ranges: 0, ..Options::default() };
        Self::start(None, Limits { parked_bytes: 0, ..Limits::default() }, options)
    }

    fn start(starting: impl IntoIterator<Item = ServerId>, limits: Limits, options: Options) -> Self {
        Self::start_at(Level::NEWEST, starting, limits, options)
    }

    pub(crate) fn at_first_level() -> Self {
        Self::start_at(
            Level::FIRST,
            None,
            Limits { parked_bytes: 0, ..Limits::default() },
            Options::default(),
        )
    }

    fn start_at(
        level: Level,
        starting: impl IntoIterator<Item = ServerId>,
        limits: Limits,
        options: Options,
    ) -> Self {
        let disk = MemoryDisk::default();
        let store = Store::open_or_format(disk.clone(), SERVER, options, sixfold_store::Format::New).unwrap();
        let mut client = sixfold_fs::Config::new(SERVER.volume, 1, ClientId(0));
        (client.host, client.stage) = (Some(SERVER.server), Stage::at(level));
        let clock = Arc::new(ManualClock::default());
        let authority = Authority::generate(SERVER.volume);
        let signer = Arc::new(access(&authority, SERVER.server));
        let (server, home) =
            Server::new(Config { client, boot: BootId(1), limits, signer }, store, clock.clone());
        let mut rig = Self {
            server,
            home,
            authority,
            clock,
            disk,
            rows_read_in_jobs: 0,
            starting: Vec::from_iter(starting),
            silent: Vec::new(),
            asked: Vec::new(),
            locks_asked: BTreeSet::new(),
        };
        // The server votes only once its superblock has a record of this run.
        for _ in 0..8 {
            rig.pass(LEASE_MAX / 4);
            rig.sync();
        }
        rig
    }

    /// Runs the server until it has nothing more to say. Its peers keep their sessions going.
    pub(crate) fn pass(&mut self, time: Duration) -> Replies {
        self.clock.pass(time);
        let mut replies = Vec::new();
        loop {
            let mut actions = Vec::new();
            self.server.run(&mut actions);
            if actions.is_empty() {
                return replies;
            }
            for action in actions {
                match action {
                    Action::Reply(link, reply) => replies.push((link, reply)),
                    Action::Send(peer, request) => self.play_peer(peer, request),
                    _ => {}
                }
            }
        }
    }

    pub(crate) fn now(&self) -> sixfold_protocol::Instant {
        sixfold_protocol::Clock::now(&*self.clock)
    }

    pub(crate) fn play_peer(&mut self, peer: ServerId, request: Request) {
        let reply = match request {
            _ if self.silent.contains(&peer) => return,
            Request::Hello(_) if !self.starting.contains(&peer) => Reply::Welcome,
            Request::Ping(lease) => {
                let (disk_time, sync_age, batches, queue) = Default::default();
                Reply::Pong {
                    vouches_for: Duration::ZERO,
                    lacks_peers: false,
                    progress: None,
                    home_queue: None,
                    missed: Duration::ZERO,
                    lease,
                    clock: lease.from,
                    ticket: Ticket(0),
                    disk_time,
                    sync_age,
                    batches,
                    queue,
                }
            }
            Request::Query(serial, Query::Greet(_)) => {
                let greeting = Greeting {
                    boot: PEERS_BOOT,
                    votes: true,
                    batches: 0,
                    standing: Default::default(),
                    evicted: Vec::new(),
                    superblock: Superblock::default(),
                };
                Reply::Answer(serial, Answer::Greeting(greeting.into()))
            }
            Request::Query(serial, Query::Probe(padding)) => {
                let (boot, (disk_time, sync_age, slowest)) = (PEERS_BOOT, Default::default());
                Reply::Answer(serial, Answer::Probed { boot, disk_time, sync_age, slowest, padding })
            }
            Request::Query(serial, Query::Ledger(_)) => {
                Reply::Answer(serial, Answer::Ledger(Default::default()))
            }
            Request::Query(serial, query) => return self.asked.push((peer, serial, query)),
            Request::Inode(inode, InodeRequest::Lock(_)) => {
                self.locks_asked.insert(inode);
                return;
            }
            _ => return,
        };
        self.server.handle(Event::Reply(peer, reply));
    }

    /// Has a peer answer the first of its questions that `reply` has an answer to.
    pub(crate) fn answer(&mut self, peer: u16, reply: impl Fn(&Query) -> Option<Answer>) {
        let fits = |(to, _, query): &(ServerId, u64, Query)| to.0 == peer && reply(query).is_some();
        let index = self.asked.iter().position(fits);
        let index = index.unwrap_or_else(|| panic!("peer {peer} has not been asked that"));
        let (peer, serial, query) = self.asked.remove(index);
        self.server.handle(Event::Reply(peer, Reply::Answer(serial, reply(&query).unwrap())));
        self.pass(Duration::ZERO);
    }

    /// Has a peer say where its copy of an inode stands, and in which run it votes on that inode.
    pub(crate) fn show(
        &mut self,
        peer: u16,
        inode: InodeId,
        replica_state: ReplicaState,
        voter: Option<BootId>,
    ) {
        self.show_with(peer, inode, replica_state, voter, Metadata::initial(inode));
    }

    /// Like `show`, with the metadata of the peer's recovery entry.
    pub(crate) fn show_with(
        &mut self,
        peer: u16,
        inode: InodeId,
        replica_state: ReplicaState,
        voter: Option<BootId>,
        prepared: Metadata,
    ) {
        let copy = Inspected {
            replica_state,
            voter,
            recovery_entry_metadata: replica_state.recovery_entry.then_some(prepared),
            metadata: Metadata::initial(inode),
            has_history: false,
            referenced: false,
            report_lag: Duration::ZERO,
            locks: Vec::new(),
            absent: Vec::new(),
            missed: Some(Vec::new()),
            given_up: Vec::new(),
            is_impaired: false,
        };
        self.answer(peer, |query| {
            (*query == Query::Inspect(vec![inode])).then(|| Answer::Inspected(vec![copy.clone()]))
        });
    }

    /// Lets the disk do one round of jobs, and does `meanwhile` after they have begun.
    pub(crate) fn sync_while(&mut self, meanwhile: impl FnOnce(&mut Self)) -> Replies {
        let jobs: Vec<_> = std::iter::from_fn(|| self.server.poll_job()).collect();
        meanwhile(self);
        for job in jobs {
            let (before, done) = (self.disk.rows_read(), job.run());
            self.rows_read_in_jobs += self.disk.rows_read() - before;
            self.server.handle_done(done);
        }
        self.pass(Duration::from_millis(1))
    }

    /// The rows of the index that the server has stood still for.
    pub(crate) fn rows_read_outside_jobs(&self) -> u64 {
        self.disk.rows_read() - self.rows_read_in_jobs
    }

    pub(crate) fn sync(&mut self) -> Replies {
        self.sync_while(|_| ())
    }

    /// A request for a lock finds its inode in memory, so that its grant waits for no job.
    pub(crate) fn send(&mut self, link: u64, request: Request) -> Replies {
        if let Request::Inode(inode, InodeRequest::Lock(_)) = request {
            let old_news = Request::Inode(inode, InodeRequest::Committed(Version::ZERO));
            self.server.handle(Event::Request(LinkId(link), old_news));
        }
        self.send_cold(link, request)
    }

    pub(crate) fn send_cold(&mut self, link: u64, request: Request) -> Replies {
        self.server.handle(Event::Request(LinkId(link), request));
        self.pass(Duration::ZERO)
    }

    pub(crate) fn hello(&mut self, link: u64, client: u64) -> Replies {
        self.hello_as(link, client, false)
    }

    pub(crate) fn hello_as(&mut self, link: u64, client: u64, read_only: bool) -> Replies {
        self.open(link, client, None, read_only)
    }

    /// Opens the session of a client inside one of the server's peers.
    pub(crate) fn hello_from_peer(&mut self, link: u64) {
        self.open(link, link, Some(ServerId(1)), false);
    }

    fn open(&mut self, link: u64, client: u64, host: Option<ServerId>, read_only: bool) -> Replies {
        let (Identity { volume, server }, client, name) =
            (SERVER, ClientId(client), format!("mount {client}"));
        let hello = Hello {
            volume,
            server,
            client,
            serial: link,
            host,
            name,
            read_only,
            release: Default::default(),
            borrowed: Vec::new(),
            is_home: false,
        };
        let replies = self.send(link, Request::Hello(hello));
        if replies.iter().any(|(_, reply)| *reply == Reply::Welcome) {
            self.send(link, Request::Ping(Lease { lasts: LEASE_MAX, ..Lease::default() }));
        }
        replies
    }
}

pub(crate) fn access(authority: &Authority, server: ServerId) -> Access {
    let volume =
        Volume::new(SERVER.volume, &Vec::from_iter((1..=6).map(|port| format!("host:{port}")))).unwrap();
    Access::new(volume, authority.issue_in_memory(Role::Server(server))).unwrap()
}

pub(crate) fn lock(client: u64) -> Request {
    let (term, ticket) = (TermId(client), Ticket(0));
    let lock = Lock { term, ticket, mode: Mode::Exclusive, fragments: None };
    Request::Inode(INODE, InodeRequest::Lock(lock))
}

pub(crate) fn granted(replies: &Replies) -> Option<GrantId> {
    replies.iter().find_map(|(_, reply)| match reply {
        Reply::Inode(_, InodeReply::Granted(_, grant)) => Some(grant.id),
        _ => None,
    })
}

pub(crate) fn answers(replies: Replies) -> Vec<Answer> {
    let answer = |(_, reply)| if let Reply::Answer(_, answer) = reply { Some(answer) } else { None };
    replies.into_iter().filter_map(answer).collect()
}

/// The log entry after `prev`, which changes nothing.
pub(crate) fn entry(prev: Version, grant: Option<GrantId>) -> LogEntry {
    let change = Change { metadata: Metadata::initial(INODE), ..Change::default() };
    let version = Version { seq: prev.seq + 1, ..prev };
    LogEntry { version, prev, members: [grant; SET_SIZE], change, redundancy: Redundancy::None }
}

/// A recovery entry that is the inode's first log entry.
pub(crate) fn recovery_entry(grant: Option<GrantId>) -> LogEntry {
    let version = Version { epoch: 1, seq: 1, ..Version::ZERO };
    LogEntry { version, redundancy: Redundancy::Whole(Default::default()), ..entry(Version::ZERO, grant) }
}
