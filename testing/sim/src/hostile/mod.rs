//! A peer with a good credential and bad intentions. The simulator and the fuzzers both use it.
//!
//! A writer may ruin any inode that it likes, and no check could tell that from a bug. So the attacker writes
//! only to inodes of its own. To the honest clients' inodes it does whatever must not change their answers.

mod forge;

use std::collections::BTreeMap;
use std::sync::Arc;

use sixfold_fs::inode::{self, Attrs, Decider, InodeState, Kind, Life, TxRecord};
use sixfold_fs::item::vote_slot_key;
use sixfold_fs::ops::{self, Decide, HasVoted, Op, Read, Seize};
use sixfold_protocol::access::{Principal, Role};
use sixfold_protocol::entry::{Change, LogEntry, Redundancy, ReplicaState};
use sixfold_protocol::item::Key;
use sixfold_protocol::machine::{Action, Event};
use sixfold_protocol::message::{
    Forward, Hello, InodeReply, InodeRequest, Lease, Lock, Mode, Reply, Request,
};
use sixfold_protocol::query::Query;
use sixfold_protocol::reference::Flags;
use sixfold_protocol::timing::LEASE_MAX;
use sixfold_protocol::{
    ClientId, GrantId, InodeId, Instant, OpId, SET_SIZE, ServerId, SetId, TermId, Ticket, Version, WallTime,
    wire,
};
use sixfold_server::Limits;

pub use self::forge::{Choose, Forge};

/// No honest client gets inode numbers from here up to `END_NUMBER`: theirs follow the wall clock, and are higher.
const FIRST_NUMBER: u64 = 1 << 40;
const END_NUMBER: u64 = 1 << 44;
/// A flood asks for this many times a limit.
const FLOOD_TIMES: usize = 4;

/// Attacks the servers of set 0.
pub struct Attacker {
    principal: Principal,
    limits: Limits,
    client: ClientId,
    /// Counts its sessions, and the inodes and ids that it has made up.
    serial: u64,
    is_connected: [bool; SET_SIZE],
    /// What it has of the locks on its own inodes.
    grants: BTreeMap<InodeId, [Option<(GrantId, ReplicaState)>; SET_SIZE]>,
    /// The last request of an honest client that it has seen, of each kind.
    overheard: [Option<(InodeId, InodeRequest)>; 3],
    /// What it wants done. Whoever drives it takes these.
    pub actions: Vec<Action>,
}

impl Attacker {
    /// It holds `principal`, and floods servers that have these `limits`.
    pub fn new(principal: Principal, limits: Limits) -> Self {
        let (is_connected, grants, overheard, actions) = Default::default();
        Self {
            principal,
            limits,
            client: principal.client_id(0),
            serial: 0,
            is_connected,
            grants,
            overheard,
            actions,
        }
    }

    /// Its credential.
    pub fn principal(&self) -> Principal {
        self.principal
    }

    /// The inodes that it writes to, apart from floods. The last is on a set that does not exist.
    pub fn inodes() -> [InodeId; 5] {
        [(0, 0, false), (1, 0, false), (2, 0, true), (3, 0, true), (4, 7, true)]
            .map(|(number, set, is_directory)| InodeId::new(FIRST_NUMBER + number, SetId(set), is_directory))
    }

    /// Whether an inode is one that no honest client uses.
    pub fn owns(inode: InodeId) -> bool {
        inode >= InodeId::END || (FIRST_NUMBER..END_NUMBER).contains(&inode.number())
    }

    /// Shows it an honest request. A real attacker would have to guess, but ids and grants are no secrets.
    pub fn overhear(&mut self, inode: InodeId, request: &InodeRequest) {
        let kind = match request {
            _ if inode.set() != SetId(0) || Self::owns(inode) => return,
            InodeRequest::Lock(_) => 0,
            InodeRequest::Append { .. } => 1,
            InodeRequest::Forward(_) => 2,
            _ => return,
        };
        self.overheard[kind] = Some((inode, request.clone()));
    }

    /// Takes note of what a server says. It lets go when it is recalled, because any client can sit on a lock.
    pub fn handle(&mut self, event: Event) {
        match event {
            Event::Reply(server, Reply::Inode(inode, InodeReply::Granted(_, grant)))
                if grant.waiter.is_none() =>
            {
                let own = Self::owns(inode).then(|| self.grants.entry(inode).or_default());
                own.into_iter()
                    .for_each(|grants| grants[server.slot()] = Some((grant.id, grant.replica_state)));
            }
            Event::Reply(server, Reply::Inode(inode, InodeReply::Granted(..) | InodeReply::Recall(..))) => {
                self.grants.remove(&inode);
                self.send(server, Request::Inode(inode, InodeRequest::Release { confirm: false }));
            }
            Event::Reply(_, Reply::Evicted) => self.take_new_id(),
            Event::Reply(server, Reply::Rejected(_)) | Event::Lost(server) => {
                self.is_connected[server.slot()] = false
            }
            _ => {}
        }
    }

    /// Makes one move.
    pub fn strike(&mut self, choose: Choose) {
        let inodes = Self::inodes();
        let forge = &mut Forge::new(choose, &inodes, self.client);
        let own = forge.pick(&inodes[..4]);
        let honest = self.overheard[0].as_ref().map_or(InodeId::ROOT, |(inode, _)| *inode);
        let either = forge.pick(&[own, honest]);
        match forge.below(16) {
            0..2 => self.send_to_all(own, forge.any()),
            2..6 => self.write(forge, own),
            6..9 => {
                let op = any_op(forge, true);
                self.forward(forge, own, op, Vec::new());
            }
            9 => {
                let verdicts = if forge.one_in(4) { forge.any() } else { Vec::new() };
                let op = any_op(forge, false);
                self.forward(forge, either, op, verdicts);
            }
            10 => {
                let at = self
                    .grants
                    .get(&either)
                    .and_then(|grants| grants[0])
                    .map_or(Version::ZERO, |(_, held)| held.last);
                self.send_to_all(either, InodeRequest::Fetch { serial: forge.any(), at, want: forge.any() });
            }
            // One such request once gave all of its victim's operations the same id.
            11 => {
                let ticket = Ticket(forge.pick(&[0, u64::MAX, u64::MAX / 2]));
                self.send_to_all(
                    honest,
                    InodeRequest::Lock(Lock { ticket, mode: Mode::Shared, ..forge.any() }),
                );
            }
            12 => self.meddle(forge, honest),
            13 => {
                let request = Request::Query(forge.any(), forge.any());
                self.send(ServerId(forge.below(SET_SIZE) as u16), request);
            }
            14 => self.send(ServerId(forge.below(SET_SIZE) as u16), forge.any()),
            _ if forge.one_in(8) => self.flood(forge),
            _ => self.send_to_all(own, InodeRequest::Release { confirm: forge.any() }),
        }
    }

    /// Greets a server, and says anything at all, about its peers too. That may rightly stop the set.
    pub fn slander(&mut self, choose: Choose) {
        let inodes = Self::inodes();
        let forge = &mut Forge::new(choose, &inodes, self.client);
        let greeting = Request::Query(forge.any(), Query::Greet(forge.any()));
        self.send(ServerId(forge.below(SET_SIZE) as u16), greeting);
    }

    /// Greets every server with what the thief likes.
    #[cfg(test)]
    pub(crate) fn greet_all_with(&mut self, superblock: sixfold_protocol::generation::Superblock) {
        let boot = sixfold_protocol::BootId(1);
        let greeting = sixfold_protocol::generation::Greeting {
            boot,
            votes: true,
            batches: 0,
            standing: Default::default(),
            evicted: Vec::new(),
            superblock,
        };
        for server in SetId(0).servers() {
            self.send(server, Request::Query(0, Query::Greet(greeting.clone().into())));
        }
    }

    /// Forwards an operation on an inode that nobody has used, to a server that may take as long as it likes.
    #[cfg(test)]
    pub(crate) fn forward_to_new_inode(&mut self, server: ServerId, op: Op) {
        let inode = InodeId::new(2 * FIRST_NUMBER + self.serial + 1, SetId(0), false);
        self.forward_to(server, inode, None, op);
    }

    /// Forwards an operation, in a request that is otherwise honest.
    #[cfg(test)]
    pub(crate) fn forward_to(&mut self, server: ServerId, inode: InodeId, seen: Option<u64>, op: Op) {
        self.serial += 1;
        let forward = Forward {
            serial: self.serial,
            id: OpId { client: self.client, counter: self.serial },
            op: ops::Request::new(op, Default::default()).encode(),
            in_doubt: false,
            confirmed: 0,
            lease_from: None,
            reaches_five: true,
            is_clean: false,
            park_for: Default::default(),
            due_at: Default::default(),
            receipt: None,
            seen,
            start_by: Instant(u64::MAX),
        };
        self.send(server, Request::Inode(inode, InodeRequest::Forward(Box::new(forward))));
    }

    /// Tells the servers in `slots` that an inode's first log entry is committed, and has given the inode this state.
    #[cfg(test)]
    pub(crate) fn plant(
        &mut self,
        inode: InodeId,
        term: u64,
        slots: std::ops::Range<usize>,
        state: &InodeState,
    ) {
        self.plant_change(inode, term, slots, Change { metadata: state.encode(), ..Change::default() });
    }

    /// Like [`plant`](Self::plant), with items too.
    #[cfg(test)]
    pub(crate) fn plant_change(
        &mut self,
        inode: InodeId,
        term: u64,
        slots: std::ops::Range<usize>,
        change: Change<{ sixfold_protocol::FRAGMENT }>,
    ) {
        let version = Version { epoch: 0, seq: 1, term: TermId(term) };
        let (prev, members, redundancy) = (Version::ZERO, [None; SET_SIZE], Redundancy::None);
        let entry = Arc::new(LogEntry { version, prev, members, change, redundancy });
        let append = Request::Inode(inode, InodeRequest::Append { entry, committed: version });
        slots.for_each(|slot| self.send(SetId(0).server(slot), append.clone()));
    }

    /// Asks all of the first set for an inode's exclusive lock.
    #[cfg(test)]
    pub(crate) fn lock(&mut self, inode: InodeId) {
        let lock = Lock {
            term: TermId(1),
            ticket: sixfold_protocol::Ticket(0),
            mode: Mode::Exclusive,
            fragments: None,
        };
        SetId(0)
            .servers()
            .for_each(|server| self.send(server, Request::Inode(inode, InodeRequest::Lock(lock.clone()))));
    }

    /// Under that lock, gives each server a different stripe as the inode's first log entry, and leaves that prepared.
    #[cfg(test)]
    pub(crate) fn prepare_nonsense(&mut self, inode: InodeId, state: &InodeState) {
        let members = self.grants.remove(&inode).unwrap_or_default().map(|held| Some(held?.0));
        let (prev, version) = (Version::ZERO, Version { epoch: 0, seq: 1, term: TermId(1) });
        for slot in 0..SET_SIZE {
            let mut change = Change { metadata: state.encode(), ..Change::default() };
            change.runs.insert(slot as u64, vec![0; sixfold_protocol::FRAGMENT].into());
            let entry = Arc::new(LogEntry { version, prev, members, change, redundancy: Redundancy::None });
            self.send(
                SetId(0).server(slot),
                Request::Inode(inode, InodeRequest::Append { entry, committed: prev }),
            );
        }
    }

    /// Ends its sessions.
    pub fn leave(&mut self) {
        SetId(0).servers().for_each(|server| self.actions.push(Action::Send(server, Request::Goodbye)));
    }

    /// Takes the lock on an inode, or uses it. Chance alone would hardly get a log entry's versions and grants
    /// right.
    fn write(&mut self, forge: &mut Forge, inode: InodeId) {
        let grants = self.grants.remove(&inode).unwrap_or_default();
        if let Some((_, replica_state)) = grants.into_iter().flatten().next() {
            let members = grants.map(|held| Some(held?.0));
            let mut entry = LogEntry { members, ..self.entry(forge, inode, replica_state.last) };
            if entry.is_recovery_entry() {
                let [epochs, entries] = [(); 2].map(|()| if forge.one_in(3) { forge.extreme() } else { 1 });
                let (epoch, seq) = (
                    replica_state.promised.saturating_add(epochs),
                    replica_state.last.seq.saturating_add(entries),
                );
                (entry.prev, entry.version.epoch, entry.version.seq) = (replica_state.committed, epoch, seq);
                for (server, grant) in SetId(0).servers().zip(members) {
                    let request_promise = grant
                        .map(|grant| Request::Inode(inode, InodeRequest::RequestPromise { grant, epoch }));
                    request_promise
                        .into_iter()
                        .for_each(|request_promise| self.send(server, request_promise));
                }
            }
            let committed =
                if forge.one_in(8) { forge.any() } else { forge.pick(&[entry.version, replica_state.last]) };
            self.send_to_all(inode, InodeRequest::Append { entry: Arc::new(entry), committed });
        }
        self.send_to_all(inode, lock(Mode::Exclusive));
    }

    /// A log entry that follows `prev`, and usually leaves the inode alive.
    fn entry(&self, forge: &mut Forge, inode: InodeId, prev: Version) -> LogEntry {
        let mut change: Change<_> = if forge.one_in(2) { forge.any() } else { Change::default() };
        if !forge.one_in(8) {
            let kind = if inode.is_directory() { Kind::Directory } else { Kind::File };
            let [links, size] =
                [(); 2].map(|()| if forge.one_in(4) { forge.extreme() } else { forge.below(3) as u64 });
            let attrs = Attrs { links: links as u32, size, ..Attrs::new(kind, 0o777, WallTime(0)) };
            let state = InodeState::decode(inode, &change.metadata).unwrap_or_default();
            change.metadata = InodeState { life: Life::Alive(attrs), abort_watermark: 0, ..state }.encode();
        }
        // The next holder decodes these, and moves a vote slot's commit to the metadata.
        if forge.one_in(4) {
            change.items.insert(Key::new(Key::REPLY_CACHE, &self.client.0.to_be_bytes()), forge.any());
            change
                .items
                .insert(vote_slot_key(self.client, 0), Some(wire::encode(&forge.any::<TxRecord>()).into()));
        }
        let version = Version { seq: prev.seq.saturating_add(1), term: TermId(self.serial), ..prev };
        LogEntry { version, prev, members: [None; SET_SIZE], change, redundancy: forge.any() }
    }

    fn forward(&mut self, forge: &mut Forge, inode: InodeId, op: Op, verdicts: Vec<(OpId, bool)>) {
        self.serial += 1;
        let mut request = ops::Request::new(op, forge.any());
        request.verdicts = verdicts;
        let mut forward = Forward { start_by: Instant(u64::MAX), ..forge.any() };
        if !forge.one_in(4) {
            let id = OpId { client: self.client, counter: self.serial };
            forward = Forward { id, seen: Some(u64::MAX), ..forward };
            request.identity = Default::default();
        }
        forward.op = request.encode();
        self.send(
            SetId(0).server(inode.group().homes()[0]),
            Request::Inode(inode, InodeRequest::Forward(Box::new(forward))),
        );
    }

    /// Tries to act in an honest client's name, or to upset its inode without changing it.
    fn meddle(&mut self, forge: &mut Forge, honest: InodeId) {
        match self.overheard[1 + forge.below(2)].take() {
            // A log entry that empties the inode, under the holder's own grants.
            Some((inode, InodeRequest::Append { entry, .. })) => {
                let version =
                    Version { seq: entry.version.seq + 1, term: TermId(self.serial), ..entry.version };
                let (prev, change) = (entry.version, Change::default());
                let entry = Arc::new(LogEntry {
                    version,
                    prev,
                    members: entry.members,
                    change,
                    redundancy: Redundancy::None,
                });
                self.send_to_all(inode, InodeRequest::Append { entry, committed: Version::ZERO });
            }
            // A write operation with its client's id, that confirms all of that client's write operations to come.
            Some((inode, InodeRequest::Forward(mut forward))) => {
                (forward.id.counter, forward.confirmed) = (u64::MAX, u64::MAX);
                self.send(
                    SetId(0).server(inode.group().homes()[0]),
                    Request::Inode(inode, InodeRequest::Forward(forward)),
                );
            }
            _ => {
                let tx = OpId { client: self.client, counter: forge.extreme() };
                let op = if forge.one_in(2) {
                    Seize { recover: false }.into()
                } else {
                    // Only as a directory is the inode sure not to count as having voted, and to raise its abort watermark.
                    let role = if forge.one_in(2) { inode::Role::Directory } else { forge.any() };
                    let decider = Decider { inode: honest, role, seen: forge.extreme() };
                    Decide(HasVoted { tx, decider, ..forge.any() }).into()
                };
                self.forward(forge, honest, op, Vec::new());
            }
        }
    }

    /// Asks one server to keep far more of something than it should.
    fn flood(&mut self, forge: &mut Forge) {
        let (server, kind) = (ServerId(forge.below(SET_SIZE) as u16), forge.below(7));
        let Limits {
            sessions,
            locks,
            open_refs,
            buffered_bytes,
            wanted_repairs,
            evictions,
            forward_bytes,
            ..
        } = self.limits;
        let limit = [
            sessions,
            locks,
            open_refs,
            buffered_bytes / 512,
            wanted_repairs,
            evictions,
            forward_bytes >> 20,
        ][kind];
        for _ in 0..FLOOD_TIMES * limit {
            self.serial += 1;
            let (inode, version) = (
                InodeId::new(2 * FIRST_NUMBER + self.serial, SetId(0), false),
                Version { seq: 9, ..Version::ZERO },
            );
            let request = match kind {
                0 => {
                    self.connect(server, self.principal.client_id(self.serial));
                    self.is_connected[server.slot()] = false;
                    continue;
                }
                1 => Request::Inode(inode, lock(Mode::Shared)),
                2 => Request::References { serial: None, references: vec![(inode, Flags::KEEPS)] },
                3 => Request::Inode(inode, InodeRequest::Committed(version)),
                4 => Request::Inode(inode, InodeRequest::CatchUp),
                5 => Request::Query(0, Query::Evict(self.principal.client_id(self.serial))),
                _ => {
                    let (id, op) = (
                        OpId { client: self.client, counter: 0 },
                        ops::Request::new(Read(0..1 << 20), Default::default()).encode(),
                    );
                    let forward = Forward { id, op, ..forge.any() };
                    Request::Inode(inode, InodeRequest::Forward(Box::new(forward)))
                }
            };
            self.send(server, request);
        }
    }

    fn send_to_all(&mut self, inode: InodeId, request: InodeRequest) {
        SetId(0).servers().for_each(|server| self.send(server, Request::Inode(inode, request.clone())));
    }

    fn send(&mut self, server: ServerId, request: Request) {
        if !std::mem::replace(&mut self.is_connected[server.slot()], true) {
            self.connect(server, self.client);
        }
        let ping = Request::Ping(Lease { lasts: LEASE_MAX, ..Lease::default() });
        self.actions.extend([request, ping].map(|request| Action::Send(server, request)));
    }

    fn connect(&mut self, server: ServerId, client: ClientId) {
        self.serial += 1;
        let host = if let Role::Server(host) = self.principal.role { Some(host) } else { None };
        let hello = Hello {
            volume: self.principal.volume,
            server,
            client,
            serial: self.serial,
            host,
            name: "attacker".into(),
            read_only: self.principal.role == Role::ReadOnly,
            release: Default::default(),
            borrowed: Vec::new(),
            is_home: false,
        };
        self.actions.extend([Action::Connect(server), Action::Send(server, Request::Hello(hello))]);
    }

    fn take_new_id(&mut self) {
        self.leave();
        self.serial += 1;
        (self.client, self.is_connected) = (self.principal.client_id(self.serial), [false; SET_SIZE]);
    }
}

fn lock(mode: Mode) -> InodeRequest {
    InodeRequest::Lock(Lock { term: TermId(0), ticket: Ticket(u64::MAX), mode, fragments: None })
}

/// Any write, or any read. An input that has run out gives the same operation for ever, so the tries are few.
fn any_op(forge: &mut Forge, is_write: bool) -> Op {
    let made_up = (0..8).map(|_| forge.any::<Op>()).find(|op| op.properties().is_write == is_write);
    made_up.unwrap_or(if is_write { Seize { recover: false }.into() } else { ops::Stat.into() })
}
