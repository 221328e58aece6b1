//! A whole set of servers under the simulator's attacker, whose choices are the fuzzer's input.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use sixfold_fs::InodeState;
use sixfold_protocol::access::{Principal, Role};
use sixfold_protocol::machine::{Action, Event, LinkId, Machine};
use sixfold_protocol::message::{InodeReply, Reply};
use sixfold_protocol::time::ManualClock;
use sixfold_protocol::timing::LEASE_MAX;
use sixfold_protocol::validate::{Validator, Verdict};
use sixfold_protocol::{BootId, ClientId, CredentialId, SET_SIZE, ServerId, SetId, VolumeId};
use sixfold_server::{Config, Home, Limits, Server};
use sixfold_sim::hostile::{Attacker, Choose, Forge};
use sixfold_sim::signer::SimulatedSigner;
use sixfold_store::{FolderDisk, Identity, Options, Store};
use tempfile::TempDir;

const VOLUME: VolumeId = VolumeId(1);
const ROLES: [Role; 4] = [Role::Client, Role::ReadOnly, Role::Admin, Role::Server(ServerId(0))];
const STEPS_MAX: usize = 48;
/// Long enough for a checkpoint, for a gap to need repair, for a GC task to fall due, and for nothing.
const PAUSES_MILLIS: [u64; 8] = [0, 0, 0, 1, 1, 60, 600, 3000];
/// Work that a lie has made endless goes on at the next step.
const ROUNDS_MAX: usize = 40;
/// Machines are numbered: the servers, their homes, and then the attacker.
const ATTACKER: usize = 2 * SET_SIZE;

/// How far an input got, so that a test can tell that the fuzzer still reaches the servers' insides.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reached {
    /// Log entries that a server took under a grant.
    pub entries_accepted: u64,
    /// Operations that a home took.
    pub forwards: u64,
    /// Checkpoints, which write to the index.
    pub checkpoints: u64,
    /// Replies between servers that were replaced.
    pub lies: u64,
}

/// Whatever a caller asks, and whatever one server tells the others, no server panics, stops, or says something
/// for which another would end its session.
pub fn requests(bytes: &[u8]) -> Reached {
    let mut rest = bytes.iter();
    let role = ROLES[rest.next().map_or(0, |byte| usize::from(*byte) % ROLES.len())];
    let mut set = Set::start(role);
    for _ in 0..STEPS_MAX {
        set.step(&mut |end| rest.next().map_or(0, |byte| usize::from(*byte) % end));
        if rest.as_slice().is_empty() {
            break;
        }
    }
    set.reached()
}

/// A connection from a machine to a server.
struct Link {
    caller: usize,
    server: ServerId,
    validator: Validator,
}

struct Set {
    clock: Arc<ManualClock>,
    servers: Vec<Server>,
    homes: Vec<Home>,
    attacker: Attacker,
    /// The open connections.
    links: BTreeMap<LinkId, Link>,
    /// Each machine's latest connection to each server.
    calls: BTreeMap<(usize, ServerId), LinkId>,
    last_link: LinkId,
    /// What each machine has yet to do.
    actions: VecDeque<(usize, Action)>,
    /// The server that lies to the others, during this step.
    liar: Option<ServerId>,
    lies: u64,
    /// Last, so that the stores are closed before it is removed.
    _folder: TempDir,
}

fn principal(machine: usize, role: Role) -> Principal {
    Principal { volume: VOLUME, credential: CredentialId((machine as u64) << 48), role }
}

impl Set {
    fn start(role: Role) -> Self {
        let (clock, folder) = (Arc::<ManualClock>::default(), crate::scratch_folder());
        let servers = SetId(0).servers().map(|server| {
            let disk = FolderDisk::open(folder.path().join(server.to_string())).unwrap();
            let store = Store::open_or_format(
                disk,
                Identity { volume: VOLUME, server },
                Options::tiny(),
                sixfold_store::Format::New,
            )
            .unwrap();
            let id = principal(server.slot(), Role::Server(server)).client_id(0);
            let client = sixfold_fs::Config { host: Some(server), ..sixfold_fs::Config::new(VOLUME, 1, id) };
            let signer = Arc::new(SimulatedSigner(server));
            Server::new(
                Config { client, boot: BootId(0), limits: Limits::tiny(), signer },
                store,
                clock.clone(),
            )
        });
        let (servers, homes) = servers.collect();
        let attacker = Attacker::new(principal(ATTACKER, role), Limits::tiny());
        let (links, calls, actions) = Default::default();
        let mut set = Self {
            clock,
            servers,
            homes,
            attacker,
            links,
            calls,
            last_link: LinkId(0),
            actions,
            liar: None,
            lies: 0,
            _folder: folder,
        };
        set.wait(2 * LEASE_MAX, &mut |_| 0);
        set
    }

    fn step(&mut self, choose: Choose) {
        self.attacker.strike(choose);
        let pause = Duration::from_millis(PAUSES_MILLIS[choose(PAUSES_MILLIS.len())]);
        self.liar = (choose(4) == 3).then(|| ServerId(choose(SET_SIZE) as u16));
        self.settle(choose);
        self.wait(pause, choose);
    }

    /// In steps that are shorter than the servers' leases, or they would do nothing but renew those.
    fn wait(&mut self, mut pause: Duration, choose: Choose) {
        while !pause.is_zero() {
            let step = pause.min(Duration::from_millis(150));
            pause -= step;
            self.clock.pass(step);
            self.settle(choose);
        }
    }

    /// Runs the machines until they have nothing more to say to each other.
    fn settle(&mut self, choose: Choose) {
        for _ in 0..ROUNDS_MAX {
            (0..=ATTACKER).for_each(|machine| self.run(machine));
            if self.actions.is_empty() {
                return;
            }
            while let Some((machine, action)) = self.actions.pop_front() {
                self.perform(machine, action, choose);
            }
        }
    }

    fn run(&mut self, machine: usize) {
        let mut actions = Vec::new();
        if machine == ATTACKER {
            actions.append(&mut self.attacker.actions);
        } else if let Some(server) = self.servers.get_mut(machine) {
            server.run(&mut actions);
            while let Some(job) = server.poll_job() {
                server.handle_done(job.run());
                server.run(&mut actions);
            }
            assert!(server.failure().is_none(), "server {machine} has stopped: {:?}", server.failure());
        } else {
            self.homes[machine - SET_SIZE].run(&mut actions);
        }
        self.actions.extend(actions.into_iter().map(|action| (machine, action)));
    }

    fn perform(&mut self, machine: usize, action: Action, choose: Choose) {
        match action {
            Action::Connect(server) if server.set() == SetId(0) => {
                let own = ServerId((machine % SET_SIZE) as u16);
                let principal = if machine == ATTACKER {
                    self.attacker.principal()
                } else {
                    principal(own.slot(), Role::Server(own))
                };
                self.last_link.0 += 1;
                self.calls.insert((machine, server), self.last_link);
                let validator = Validator::new(principal, SetId(0));
                self.links.insert(self.last_link, Link { caller: machine, server, validator });
            }
            Action::Connect(_) | Action::Suspect { .. } => {}
            Action::Send(server, request) => {
                let Some(&id) = self.calls.get(&(machine, server)) else { return };
                let Some(link) = self.links.get_mut(&id) else { return };
                match (link.validator.judge::<InodeState>(&request), Event::Request(id, request)) {
                    (Verdict::Allow, event) if Home::wants(&event) => self.homes[server.slot()].handle(event),
                    (Verdict::Allow, event) => self.servers[server.slot()].handle(event),
                    (Verdict::Ignore, _) => {}
                    (Verdict::Refuse(invalid), event) => {
                        assert_eq!(
                            machine, ATTACKER,
                            "a server's own client is refused: {invalid}: {event:?}"
                        );
                        self.close(id);
                    }
                }
            }
            Action::Disconnect(server) => {
                self.calls.remove(&(machine, server)).into_iter().for_each(|id| self.close(id))
            }
            Action::Close(id) => self.close(id),
            Action::Reply(id, mut reply) => {
                let Some(&Link { caller, server, .. }) = self.links.get(&id) else { return };
                if self.liar == Some(server) && caller != ATTACKER && falsify(&mut reply, choose) {
                    self.lies += 1;
                }
                self.tell_caller(id, caller, server, Event::Reply(server, reply));
            }
        }
    }

    fn close(&mut self, id: LinkId) {
        if let Some(Link { caller, server, .. }) = self.links.remove(&id) {
            self.servers[server.slot()].handle(Event::Closed(id));
            self.tell_caller(id, caller, server, Event::Lost(server));
        }
    }

    fn tell_caller(&mut self, id: LinkId, caller: usize, server: ServerId, event: Event) {
        match caller {
            _ if self.calls.get(&(caller, server)) != Some(&id) => {}
            ATTACKER => self.attacker.handle(event),
            ..SET_SIZE => self.servers[caller].handle(event),
            _ => self.homes[caller - SET_SIZE].handle(event),
        }
    }

    fn reached(&self) -> Reached {
        let sum = |count: fn(sixfold_server::Stats) -> u64| {
            self.servers.iter().map(|server| count(server.stats())).sum()
        };
        Reached {
            entries_accepted: sum(|stats| stats.replica.entries_accepted),
            forwards: sum(|stats| stats.client.executed),
            checkpoints: sum(|stats| stats.replica.store.checkpoints),
            lies: self.lies,
        }
    }
}

/// Replaces what a reply says, if the input asks for that. It keeps what ties the reply to its request.
fn falsify(reply: &mut Reply, choose: Choose) -> bool {
    let inodes = Attacker::inodes();
    let mut forge = Forge::new(choose, &inodes[..4], ClientId(0));
    // Most replies are pongs, which would use up the input.
    if !forge.one_in(if matches!(reply, Reply::Pong { .. }) { 64 } else { 2 }) {
        return false;
    }
    match reply {
        Reply::Inode(_, InodeReply::Granted(_, grant) | InodeReply::CaughtUp(grant)) => {
            let id = grant.id;
            *grant = forge.any();
            grant.id = id;
        }
        Reply::Inode(_, InodeReply::Promised(_, promise)) => *promise = forge.any(),
        Reply::Inode(_, InodeReply::Fetched(_, data)) => *data = Some(forge.any()),
        Reply::Inode(_, other) => *other = forge.any(),
        Reply::Answer(_, answer) => *answer = forge.like(answer),
        other => *other = forge.like(other),
    }
    true
}
