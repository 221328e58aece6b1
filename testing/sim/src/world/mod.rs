//! The simulated world: machines, their clocks and disks, and the network between them.
//!
//! One thing happens at a time, and every choice comes from the seed.

mod attack;
mod clock;
mod drive;
mod forwards;
mod leases;
mod levels;
mod network;
mod node;
mod trap;
mod votes;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use sixfold_fs::{Client, Config, Locking};
use sixfold_protocol::access::Role;
use sixfold_protocol::entry::ReplicaState;
use sixfold_protocol::id::Era;
use sixfold_protocol::level::Stage;
use sixfold_protocol::machine::{Action, Event};
use sixfold_protocol::message::{InodeReply, InodeRequest, Reply, Request};
use sixfold_protocol::query::Query;
use sixfold_protocol::snapshot::Cut;
use sixfold_protocol::{ClientId, Clock, InodeId, SET_SIZE, ServerId, SetId, Ticket, VolumeId, is_planted};
use sixfold_store::Identity;

use self::attack::ATTACKER;
use self::clock::MachineClock;
pub(crate) use self::clock::TrueTime;
pub(crate) use self::drive::Damage;
use self::drive::Drive;
use self::forwards::Forwards;
use self::leases::Leases;
pub(crate) use self::network::Flaw;
use self::network::{Network, Notice};
use self::node::{Node, Process, node_of};
pub(crate) use self::trap::{Bait, Trap};
use self::votes::Votes;
use crate::dice::Dice;
use crate::fault::Fault;
use crate::hostile::Attacker;
use crate::plan::{Plan, Scenario};
use crate::tally::Tally;
use crate::trace::Trace;

/// Servers come first, by id, and then clients.
pub(crate) type NodeId = usize;

/// How a process ends.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Stop {
    /// Its kernel lives on, closes its connections and keeps what it wrote.
    Crash,
    PowerCut,
}

/// What the world has to tell whoever drives it.
pub(crate) enum News {
    Stopped(NodeId),
    /// The node is paused in the middle of a batch of sends.
    Trapped(NodeId),
}

/// The servers of the first set, as they were `at` some time.
#[cfg(test)]
pub(crate) struct Frozen {
    at: Duration,
    servers: Vec<Option<Node>>,
}

pub(crate) struct World {
    time: TrueTime,
    rng: Rng,
    plan: Plan,
    nodes: Vec<Node>,
    /// By set, the server that has lost synced data, and how.
    forgetful: Vec<Option<(NodeId, Damage)>>,
    /// When a node was stopped, paused or shut out, and when it then ran again.
    absences: Vec<(NodeId, Duration, Option<Duration>)>,
    asked_about: rustc_hash::FxHashMap<(NodeId, InodeId), Duration>,
    attacker: Option<Attacker>,
    /// A mount whose requests a test makes invalid.
    pub(crate) forger: Option<NodeId>,
    /// During an upgrade, the last stage that the administrator has signed.
    signed: Option<Stage>,
    /// What a planted bug keeps each node from sending for a while.
    held_back: Vec<(NodeId, Action)>,
    pub(crate) network: Network,
    pub(crate) trap: Option<Trap>,
    pub(crate) news: Vec<News>,
    /// Every inode that any request was about.
    pub(crate) inodes: BTreeSet<InodeId>,
    /// How many inodes servers have asked each other about.
    pub(crate) inspected: usize,
    /// When each node began to open the era after one that it had closed. That is the instant of its snapshot.
    pub(crate) cuts: BTreeMap<(NodeId, Era), Duration>,
    /// When the end of each era was first announced.
    pub(crate) announced: BTreeMap<Era, Duration>,
    pub(crate) trace: Trace,
    pub(crate) tally: Tally,
}

impl World {
    /// A world with the plan's servers running, and no clients.
    pub(crate) fn new(plan: &Plan, rng: Rng, trace: Trace) -> Self {
        Self::on(TrueTime::default(), plan, rng, trace)
    }

    pub(crate) fn on(time: TrueTime, plan: &Plan, mut rng: Rng, trace: Trace) -> Self {
        // Not drawn from `rng`, so that the keys change nothing but the order in which tables are iterated.
        sixfold_protocol::hash::seed_keys(rng.get_seed());
        let mut world = Self {
            network: Network::new(time.clone(), rng.fork(), plan.network_micros),
            time,
            rng,
            plan: plan.clone(),
            nodes: Vec::new(),
            forgetful: vec![None; plan.sets],
            absences: Vec::new(),
            asked_about: Default::default(),
            attacker: None,
            forger: None,
            signed: None,
            held_back: Vec::new(),
            trap: None,
            news: Vec::new(),
            inodes: BTreeSet::from([InodeId::VOLUME, InodeId::ROOT]),
            inspected: 0,
            cuts: BTreeMap::new(),
            announced: BTreeMap::new(),
            trace,
            tally: Tally::default(),
        };
        for server in 0..world.servers() as u16 {
            world.add_node(Some(ServerId(server)), Locking::default());
        }
        world
    }

    pub(crate) fn add_node(&mut self, host: Option<ServerId>, locking: Locking) -> NodeId {
        self.add_node_with(host, locking, false)
    }

    pub(crate) fn add_read_only_node(&mut self) -> NodeId {
        self.add_node_with(None, Locking::Home, true)
    }

    fn add_node_with(&mut self, host: Option<ServerId>, locking: Locking, read_only: bool) -> NodeId {
        let Plan { sets, cache_bytes, disk_micros, .. } = self.plan;
        let (release, stage) = self.installation();
        let config = Config {
            host,
            locking,
            read_only,
            cache_bytes,
            release,
            stage,
            ..Config::new(VolumeId(1), sets, ClientId(0))
        };
        let clock = MachineClock::new(self.time.clone(), self.plan.clocks_drift, &mut self.rng);
        let lies =
            self.plan.scenario.has(Fault::Ambush) || self.plan.scenario.has(Fault::Forget(Damage::LostSyncs));
        // The clients that come after the workload's also look into the servers.
        let works = self.nodes() < self.servers() + self.workers();
        let role = host.map_or(if works { Role::Client } else { Role::Admin }, Role::Server);
        let role = if read_only { Role::ReadOnly } else { role };
        let mut drive = Drive::new(self.rng.fork(), disk_micros, lies);
        host.into_iter()
            .for_each(|server| drive.add_drives(Identity { volume: VolumeId(1), server }, self.plan.drives));
        self.nodes.push(Node::new(config, role, clock, drive));
        if let (Scenario::Attack(_), Some(node)) = (&self.plan.scenario, self.nodes.last_mut()) {
            node.limits = sixfold_server::Limits::tiny();
        }
        self.start(self.nodes() - 1);
        self.nodes() - 1
    }

    pub(crate) fn now(&self) -> Duration {
        self.time.get()
    }

    pub(crate) fn servers(&self) -> usize {
        self.plan.sets * SET_SIZE
    }

    /// How many clients the plan's workload has.
    pub(crate) fn workers(&self) -> usize {
        self.plan.lockings.len()
    }

    pub(crate) fn nodes(&self) -> usize {
        self.nodes.len()
    }

    /// The limits with which a server will next start.
    #[cfg(test)]
    pub(crate) fn limits(&mut self, server: NodeId) -> &mut sixfold_server::Limits {
        &mut self.nodes[server].limits
    }

    /// Gives a node a volume file with so many sets, for its next start.
    #[cfg(test)]
    pub(crate) fn describe_sets(&mut self, node: NodeId, sets: usize) {
        self.nodes[node].config.sets = sets;
    }

    pub(crate) fn drive(&mut self, server: NodeId) -> &mut Drive {
        &mut self.nodes[server].drive
    }

    /// The client on `node`, unless it is stopped or paused. It runs next, to do whatever it is given.
    pub(crate) fn client(&mut self, node: NodeId) -> Option<Client> {
        let Node { process: Some(Process::Client(client)), paused_since: None, wake, .. } =
            &mut self.nodes[node]
        else {
            return None;
        };
        *wake = self.time.get();
        Some(client.clone())
    }

    /// How long `node` has been paused in all.
    pub(crate) fn paused(&self, node: NodeId) -> Duration {
        let Node { paused_before, paused_since, .. } = self.nodes[node];
        paused_before + paused_since.map_or(Duration::ZERO, |since| self.now() - since)
    }

    /// Every stop or pause of a node, as far as it has come.
    pub(crate) fn absences(&self) -> impl Iterator<Item = (NodeId, Range<Duration>)> {
        self.absences.iter().map(|(node, from, until)| (*node, *from..until.unwrap_or(self.now())))
    }

    fn end_absence(&mut self, node: NodeId) {
        let runs = self.nodes[node].process.is_some();
        for (.., until) in self.absences.iter_mut().filter(|(absent, ..)| runs && *absent == node) {
            until.get_or_insert(self.time.get());
        }
    }

    /// When another node last got a message from each server of `set`.
    pub(crate) fn heard(&self, set: SetId) -> Vec<Duration> {
        set.servers().map(|server| self.nodes[usize::from(server.0)].heard).collect()
    }

    pub(crate) fn forwards(&self, node: NodeId) -> &Forwards {
        &self.nodes[node].forwards
    }

    pub(crate) fn leases(&self, node: NodeId) -> &Leases {
        &self.nodes[node].leases
    }

    pub(crate) fn votes(&self, node: NodeId) -> &Votes {
        &self.nodes[node].votes
    }

    /// Does the next thing, if that is due before `limit`. If not, moves time on and returns false.
    pub(crate) fn step(&mut self, limit: Duration) -> bool {
        let times = self.nodes.iter().map(Node::next_time).zip(0..);
        let (wake, node) = times.min().expect("there are servers");
        let next = wake.min(self.network.next_time());
        // Time always moves, so that the order of any two things can be told from it.
        self.time.set(next.min(limit).max(self.now() + Duration::from_nanos(1)));
        if next >= limit {
            return false;
        } else if next == wake {
            self.run(node);
        } else if let Some((socket, node)) = self.network.pop_arrival() {
            if node == ATTACKER {
                self.deliver_to_attacker(socket);
                return true;
            }
            // A process takes a moment to wake, so that some events come in batches.
            let wake = self.now() + self.rng.micros(1..30);
            let node = &mut self.nodes[node];
            if node.process.is_some() {
                node.readable.push_back(socket);
                node.wake = node.wake.min(wake);
            }
        }
        true
    }

    pub(crate) fn start(&mut self, node: NodeId) {
        if self.nodes[node].process.is_none() {
            self.note(format_args!("node {node} starts"));
            self.nodes[node].wake = self.now();
            if let Err(error) = self.nodes[node].boot(&mut self.rng) {
                self.fail(node, &error);
            }
            if self.nodes[node].paused_since.is_none() {
                self.end_absence(node);
            }
        }
    }

    pub(crate) fn stop(&mut self, node: NodeId, how: Stop) {
        self.note(format_args!("node {node} stops: {how:?}"));
        self.resume(node);
        self.absences.push((node, self.now(), None));
        self.network.close_all(node, how.notice());
        let Node { process, drive, stop, wake, readable, unsent, .. } = &mut self.nodes[node];
        drive.abandon_jobs(how);
        (*stop, *wake, *readable, *unsent) = (how, Duration::MAX, Default::default(), Default::default());
        if let Some(process) = process.take() {
            process.end(&mut self.tally);
            self.news.push(News::Stopped(node));
        }
    }

    /// Lets a node finish its batch, and has the network keep what it has sent for about `wait`.
    pub(crate) fn hold_up_last_words(&mut self, node: NodeId, wait: Duration) {
        self.send(node);
        self.network.hold_up_last_words(node, wait);
    }

    pub(crate) fn pause(&mut self, node: NodeId) {
        self.nodes[node].paused_since.get_or_insert(self.time.get());
        self.absences.push((node, self.now(), None));
    }

    pub(crate) fn resume(&mut self, node: NodeId) {
        self.end_absence(node);
        let paused = self.paused(node);
        let node = &mut self.nodes[node];
        (node.paused_before, node.paused_since) = (paused, None);
        // It may act on its timers and its callers before it reads what came meanwhile.
        if self.rng.bool() {
            node.readable.drain(..).for_each(|socket| self.network.revisit(socket, self.rng.millis(1..5)));
        }
    }

    /// Resumes a node whose clocks have stood still during its one pause, as those of a virtual machine may.
    #[cfg(test)]
    pub(crate) fn thaw(&mut self, node: NodeId) {
        self.nodes[node].clock.miss(self.paused(node));
        self.resume(node);
    }

    /// Puts a node's steady clock forward, as a hypervisor may after a pause.
    #[cfg(test)]
    pub(crate) fn leap(&mut self, node: NodeId, time: Duration) {
        self.nodes[node].clock.leap(time);
    }

    /// Has every server run as in a virtual machine, also after a restart.
    #[cfg(test)]
    pub(crate) fn doubt_servers_clocks(&mut self) {
        for node in &mut self.nodes {
            if let Some(Process::Server(server, _)) = &node.process {
                node.doubts_clock = true;
                server.doubt_clock();
            }
        }
    }

    /// Moves a stopped node to another machine, whose clocks have nothing to do with the old ones.
    #[cfg(test)]
    pub(crate) fn replace_machine(&mut self, node: NodeId) {
        let clock = MachineClock::new(self.time.clone(), self.plan.clocks_drift, &mut self.rng);
        self.nodes[node].clock = clock.into();
    }

    /// Keeps the servers as a snapshot with their memory. Also gives the time, set back for a world that takes the same course.
    #[cfg(test)]
    pub(crate) fn freeze(mut self) -> (Frozen, TrueTime) {
        let frozen =
            Frozen { at: self.now(), servers: self.nodes.drain(..).take(SET_SIZE).map(Some).collect() };
        self.time.set(Duration::ZERO);
        (frozen, self.time)
    }

    /// Reverts a server to a snapshot, with its clocks. Its connections do not survive that.
    #[cfg(test)]
    pub(crate) fn revert(&mut self, server: NodeId, frozen: &mut Frozen) {
        for other in 0..self.nodes() {
            self.network.break_calls(other, &[server], true);
            self.network.break_calls(server, &[other], true);
        }
        let node = frozen.servers[server].take().expect("a snapshot serves once");
        node.clock.miss(self.now() - frozen.at);
        self.nodes[server] = Node { wake: self.now(), readable: Default::default(), ..node };
    }

    /// The same, for a machine that sets its clocks right at once.
    #[cfg(test)]
    pub(crate) fn revert_but_for_clocks(&mut self, server: NodeId, frozen: &mut Frozen) {
        frozen.at = self.now();
        self.revert(server, frozen);
    }

    /// Makes a node take `time` over each message.
    #[cfg(test)]
    pub(crate) fn slow_down(&mut self, node: NodeId, time: Duration) {
        self.nodes[node].message_time = time;
    }

    /// The server on `node`, which must be running.
    pub(crate) fn server(&self, node: NodeId) -> &sixfold_server::Server {
        self.running_server(node).unwrap_or_else(|| panic!("{node} is down"))
    }

    pub(crate) fn running_server(&self, node: NodeId) -> Option<&sixfold_server::Server> {
        if let Some(Process::Server(server, _)) = &self.nodes[node].process { Some(server) } else { None }
    }

    /// Makes a node put `ticket` on all its requests for locks.
    pub(crate) fn forge_tickets(&mut self, node: NodeId, ticket: Ticket) {
        self.nodes[node].false_ticket = Some(ticket);
    }

    /// Lets a test change each request of a node as it leaves.
    #[cfg(test)]
    pub(crate) fn tamper(&mut self, node: NodeId, tamper: impl FnMut(&mut Request) + Send + 'static) {
        self.nodes[node].tamperer = Some(Box::new(tamper));
    }

    /// Makes a client seem to ignore every recall of a read lease, while it goes on renewing.
    pub(crate) fn lose_returned_leases(&mut self, node: NodeId) {
        self.nodes[node].loses_returned_leases = true;
    }

    pub(crate) fn jump_clock(&mut self, node: NodeId, nanos: i64) {
        self.nodes[node].clock.jump(nanos);
    }

    /// Damages a disk at its server's next start, unless that would overdraw the set's fault budget.
    pub(crate) fn damage(&mut self, server: NodeId, mut damage: Damage) {
        let budget = &mut self.forgetful[server / SET_SIZE];
        if let Some((other, earlier)) = *budget {
            // A server cannot know of flipped bits until it has read them all.
            let Node { process, drive, .. } = &self.nodes[other];
            let in_sync = matches!(process, Some(Process::Server(server, _)) if server.health().is_in_sync());
            if other != server && !(in_sync && drive.damage.is_none() && earlier != Damage::FlippedBits) {
                return;
            }
        }
        self.nodes[server].drive.damage = Some(damage);
        self.tally.add(&format!("disk.{damage:?}").to_lowercase(), 1);
        self.trace.note(self.time.get(), format_args!("fault: the disk of node {server} suffers {damage:?}"));
        if *budget == Some((server, Damage::FlippedBits)) {
            damage = Damage::FlippedBits;
        }
        *budget = Some((server, damage));
        self.forget_stage(server);
    }

    /// The servers whose disks were the last of their sets to be damaged.
    pub(crate) fn forgetful(&self) -> impl Iterator<Item = NodeId> {
        self.forgetful.iter().flatten().map(|(server, _)| *server)
    }

    /// Whether too few of a server's peers run to repair anything.
    pub(crate) fn lacks_sources(&self, server: NodeId) -> bool {
        let is_running = |other: &NodeId| *other != server && self.running_server(*other).is_some();
        let set = ServerId(server as u16).set();
        set.servers().map(|it| it.0.into()).filter(is_running).count() < sixfold_protocol::DATA_FRAGMENTS
    }

    /// The inodes of which this server and another both lack a commit. It takes all the other four to read or repair one.
    pub(crate) fn left_on_four(&self, server: NodeId) -> Vec<InodeId> {
        let set = ServerId(server as u16).set();
        let is_left_on_four = |&inode: &InodeId| {
            let copy = |server: NodeId| self.running_server(server)?.replica_state(inode);
            let copies = Vec::from_iter(set.servers().filter_map(|it| copy(it.0.into())));
            let newest = copies.iter().map(|it| it.committed).max().unwrap_or_default();
            let lacks = |it: &ReplicaState| it.partial || it.last < newest;
            copy(server).is_some_and(|it| lacks(&it)) && copies.iter().filter(|it| lacks(it)).count() > 1
        };
        self.inodes.iter().copied().filter(|inode| inode.set() == set).filter(is_left_on_four).collect()
    }

    /// Whether a node has sent a request about an inode `since` then. It is known only once a disk has been damaged.
    pub(crate) fn has_asked_about(&self, node: NodeId, inode: InodeId, since: Duration) -> bool {
        self.asked_about.get(&(node, inode)).is_some_and(|at| *at >= since)
    }

    pub(crate) fn note(&mut self, line: std::fmt::Arguments) {
        self.trace.note(self.time.get(), line);
    }

    fn run(&mut self, id: NodeId) {
        let now = self.now();
        if self.nodes[id].process.is_none() {
            return self.start(id);
        } else if !self.nodes[id].unsent.is_empty() {
            return self.send(id);
        }
        let mut received = 0;
        while let Some(socket) = self.nodes[id].readable.pop_front() {
            while let Some((from, event)) = self.network.receive(socket) {
                received += 1;
                self.pass_stage_on(from, id);
                self.trace.event(now, from, id, &event);
                if let Event::Request(_, Request::Inode(inode, _)) = &event
                    && self.forgetful().next().is_some()
                {
                    self.asked_about.insert((from, *inode), now);
                }
                if let Event::Request(link, request) = &event
                    && !self.admit(from, id, *link, request)
                {
                    continue;
                }
                if from != id && matches!(event, Event::Reply(..)) {
                    self.nodes[from].heard = now;
                }
                if let Event::Reply(_, Reply::Inode(_, InodeReply::Forwarded(serial, answer))) = &event {
                    self.nodes[id].forwards.note_answer(*serial, answer);
                    self.nodes[id].votes.note_answer(*serial, answer);
                }
                let Node { leases, clock, .. } = &mut self.nodes[id];
                leases.note_received(from, &event, clock.now(), &mut self.tally);
                self.nodes[id].process.as_mut().expect("checked above").handle(event);
            }
        }
        self.check_footprint(id);
        let node = &mut self.nodes[id];
        match node.run(now) {
            Ok(()) if node.message_time.is_zero() => self.send(id),
            Ok(()) => {
                node.busy_until = now + node.message_time * (received + node.unsent.len() as u32);
                node.wake = if node.unsent.is_empty() { node.wake } else { now };
            }
            Err(error) => self.fail(id, &error),
        }
    }

    fn send(&mut self, id: NodeId) {
        while let Some(mut action) = self.nodes[id].unsent.pop_front() {
            if let Action::Send(_, Request::Inode(_, InodeRequest::Lock(lock))) = &mut action {
                lock.ticket = self.nodes[id].false_ticket.unwrap_or(lock.ticket);
            }
            if let (Action::Send(_, request), Some(tamper)) = (&mut action, &mut self.nodes[id].tamperer) {
                tamper(request);
            }
            if self.trap.take_if(|trap| trap.is_sprung_by(&action)).is_some() {
                self.nodes[id].unsent.push_front(action);
                self.nodes[id].wake = self.now();
                self.pause(id);
                return self.news.push(News::Trapped(id));
            }
            self.watch(id, &action);
            match action {
                // An attacker can name inodes of a set that does not exist.
                Action::Connect(server) | Action::Suspect { server, .. }
                    if node_of(server) >= self.servers() => {}
                Action::Connect(server) => {
                    let Node { process, stop, .. } = &self.nodes[node_of(server)];
                    let refusal = process.is_none().then(|| stop.notice());
                    self.network.connect(id, self.nodes[id].principal(), server, refusal);
                }
                Action::Suspect { server, may_end } => {
                    let Node { process, paused_since, .. } = &self.nodes[node_of(server)];
                    if may_end && process.is_some() && paused_since.is_none() {
                        self.network.end_if_dead(id, server);
                    }
                }
                Action::Send(_, Request::Inode(_, InodeRequest::ReturnLease(..)))
                    if self.nodes[id].loses_returned_leases => {}
                action if is_planted!("lease-03-let-renewals-overtake-recalls") => {
                    self.hold_back_recalls(id, action)
                }
                action => self.network.perform(id, action),
            }
        }
    }

    /// Sends a node's recalls only with one of its later pings.
    fn hold_back_recalls(&mut self, id: NodeId, action: Action) {
        match action {
            Action::Reply(_, Reply::Inode(_, InodeReply::RecallLease(..))) => {
                return self.held_back.push((id, action));
            }
            Action::Send(_, Request::Ping(_)) if self.rng.one_in(60) => {
                for (_, recall) in self.held_back.extract_if(.., |(node, _)| *node == id) {
                    self.network.perform(id, recall);
                }
            }
            _ => {}
        }
        self.network.perform(id, action);
    }

    fn watch(&mut self, id: NodeId, action: &Action) {
        self.nodes[id].leases.note_sent(action, self.time.get(), &mut self.tally);
        if let (Action::Send(_, Request::Query(_, Query::Inspect(inodes))), true) =
            (action, id < self.servers())
        {
            self.inspected += inodes.len();
        }
        if let Action::Send(_, Request::Query(_, Query::Cut(era, step))) = action {
            self.announced.entry(*era).or_insert(self.time.get());
            if *step == Cut::Open {
                self.cuts.entry((id, *era)).or_insert(self.time.get());
            }
        }
        let Action::Send(server, Request::Inode(inode, request)) = action else { return };
        if Attacker::owns(*inode) {
            return;
        }
        self.attacker.iter_mut().for_each(|attacker| attacker.overhear(*inode, request));
        self.inodes.insert(*inode);
        self.watch_tag(request);
        self.nodes[id].votes.note_sent(*inode, request);
        if let InodeRequest::Forward(forward) = request {
            let deadline = self.nodes[node_of(*server)].clock.true_time_of(forward.start_by);
            self.nodes[id].forwards.note_sent(*inode, forward, self.time.get(), deadline);
        }
    }

    /// A server has exited with an error, and its supervisor will start it again.
    fn fail(&mut self, server: NodeId, error: &str) {
        assert!(self.nodes[server].drive.has_misbehaved, "server {server} failed on a sound disk: {error}");
        self.note(format_args!("node {server} fails: {error}"));
        self.tally.add("disk.stopped_its_server", 1);
        self.stop(server, Stop::Crash);
        self.nodes[server].wake = self.now() + self.rng.millis(100..1_000);
    }
}

impl Stop {
    fn notice(self) -> Notice {
        if self == Self::Crash { Notice::Soon } else { Notice::LateOrNever }
    }
}
