//! A short run in which clients keep reading a few things under read leases, while faults strike between them and the home.
//!
//! A stale answer needs a lease in use, a fault on the right connections, a change, and a read, all within the 0.6 s that
//! a lease lasts. The storms seldom line those up. So here each round aims its faults at one reader and at the home that
//! it reads from, makes a change soon after, and has every client read the moment that the change returns.

use std::time::Duration;

use sixfold_fs::inode::Kind;
use sixfold_fs::{Locking, Rename};
use sixfold_protocol::SET_SIZE;

use super::Run;
use super::bursts::Task;
use crate::Verdict;
use crate::agenda::Agenda;
use crate::call::{Call, Handle, Place};
use crate::check::{Harm, Service};
use crate::dice::Dice;
use crate::fault::{Fault, Remedy};
use crate::history::{Caller, TaskId};
use crate::workload::WHOLE_FILE;
use crate::world::NodeId;

const ROUNDS: usize = 8;

/// What a round is about: one kind of change, and the reads that show it.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Topic {
    /// The shared file's data and size.
    Contents,
    /// Its group, and its set-id bits, which an append drops.
    FilePermissions,
    DirectoryPermissions,
    /// The name `a` in its directory.
    Name,
}

/// A fault of the connections between a reader, its home and the other servers.
#[derive(Clone, Copy, Debug)]
enum Mishap {
    ToReader(Fault),
    ToHome(Fault),
    /// The home and the reader reach only each other.
    Stranded,
    /// The home reaches every client, and at most three of its peers.
    HomeWithoutPeers,
    ReaderIsDeaf,
    ReaderIsUnheard,
    ReadersConnectionBreaks,
    HomesConnectionsBreak,
    /// The home opens new sessions with all its peers, and the reader does not hear the recalls.
    HomeRedialsUnheard,
}

const MISHAPS: &[Mishap] = &[
    Mishap::ToReader(Fault::Pause),
    Mishap::ToReader(Fault::Isolate),
    Mishap::ToHome(Fault::Pause),
    Mishap::ToHome(Fault::Isolate),
    Mishap::ToHome(Fault::Crash),
    Mishap::ToHome(Fault::PowerCut),
    Mishap::ToReader(Fault::UnseenRestart),
    Mishap::Stranded,
    Mishap::HomeWithoutPeers,
    Mishap::ReaderIsDeaf,
    Mishap::ReaderIsUnheard,
    Mishap::ReadersConnectionBreaks,
    Mishap::HomesConnectionsBreak,
    Mishap::HomeRedialsUnheard,
];

enum Step {
    Read(NodeId),
    /// A read of another inode with the same home. It renews the lease on the topic, and tells the home nothing of that.
    ReadBeside(NodeId),
    Change(NodeId),
    /// A change beside the topic. It keeps the inode from being leased whole.
    Churn(NodeId),
    Strike(Mishap),
    Remedy(Remedy),
}

struct Round {
    topic: Topic,
    reader: NodeId,
    /// No client reads between the first fault and a remedy, so the home gets no call that would make it look at the inode.
    is_quiet: bool,
    steps: Agenda<Step>,
    /// The tasks whose changes have not returned.
    changing: Vec<TaskId>,
}

impl Run {
    pub(super) fn play_lease_faults(&mut self) -> Verdict {
        self.set_up()?;
        if self.rng.one_in(8) {
            self.shorten_the_homes_lease()?;
        }
        let topics = [Topic::Contents, Topic::FilePermissions, Topic::DirectoryPermissions, Topic::Name];
        let topics = [self.rng.pick(&topics), self.rng.pick(&topics)];
        // As in a storm, a run has only a few kinds of fault, so that they often meet each other.
        let mishaps = Vec::from_iter((0..self.rng.usize(1..=4)).map(|_| self.rng.pick(MISHAPS)));
        for _ in 0..ROUNDS {
            let topic = self.rng.pick(&topics);
            let round = self.draw_round(topic, &mishaps);
            self.play_round(round)?;
        }
        self.world.tally.add("world.lease_faults", 1);
        self.run_until(|run| run.history.is_idle().then_some(()))?;
        self.check_progress()
    }

    fn draw_round(&mut self, topic: Topic, mishaps: &[Mishap]) -> Round {
        let mut steps = Agenda::new();
        let (start, clients) = (self.world.now(), self.world.servers()..self.world.nodes());
        // What has just changed is not leased for a second.
        let mut time = start + Duration::from_millis(self.rng.u64(200..1_800));
        let (first_fault, is_quiet, mut end) = (time, self.rng.one_in(4), time);
        for _ in 0..self.rng.pick(&[0, 1, 1, 2, 2, 3]) {
            steps.book(time, Step::Strike(self.rng.pick(mishaps)));
            time += self.rng.millis(1..800);
        }
        for _ in 0..self.rng.pick(&[1, 1, 2, 4]) {
            // Some reads cross the change, or the messages that follow from it.
            let span = 4 * (self.plan.network_micros + self.plan.disk_micros);
            for _ in 0..if is_quiet { 0 } else { self.rng.usize(..6) } {
                steps.book(time + self.rng.micros(10..span), Step::Read(self.rng.usize(clients.clone())));
            }
            steps.book(time + self.rng.micros(10..span), Step::Change(self.rng.usize(clients.clone())));
            if self.rng.one_in(8) {
                steps.book(time + self.rng.micros(span / 8..span), Step::Strike(self.rng.pick(mishaps)));
            }
            end = time + Duration::from_millis(self.rng.u64(300..2_000));
            time += self.rng.millis(1..500);
        }
        // A client that reads less often than every 0.6 s has its leases suspended each time.
        let reading = start..if is_quiet { first_fault } else { end };
        for (node, locking) in clients.clone().zip(self.plan.lockings.clone()) {
            let pause = if locking == Locking::Home { self.rng.pick(&[60, 150, 150, 250, 900]) } else { 900 };
            self.repeat(&mut steps, reading.clone(), pause, || Step::Read(node));
        }
        if self.rng.one_in(if topic == Topic::Contents { 8 } else { 2 }) {
            let node = self.rng.usize(clients.clone());
            self.repeat(&mut steps, reading, 400, || Step::Churn(node));
        }
        // The first clients are those that use leases.
        let reader = clients.start + self.rng.usize(..2);
        Round { topic, reader, is_quiet, steps, changing: Vec::new() }
    }

    fn repeat(
        &mut self,
        steps: &mut Agenda<Step>,
        mut span: std::ops::Range<Duration>,
        pause_millis: u64,
        step: impl Fn() -> Step,
    ) {
        span.start += Duration::from_millis(self.rng.u64(..pause_millis));
        while !span.is_empty() {
            steps.book(span.start, step());
            span.start += Duration::from_micros(self.rng.u64(500 * pause_millis..1_500 * pause_millis));
        }
    }

    fn play_round(&mut self, mut round: Round) -> Verdict {
        self.world.note(format_args!("a round about {:?}, aimed at node {}", round.topic, round.reader));
        while round.steps.next_time() < Duration::MAX {
            let due = round.steps.next_time();
            let has_returned = |run: &Self, task: &TaskId| !run.history.is_running(*task);
            self.wait_until(due, |run| round.changing.iter().any(|task| has_returned(run, task)))?;
            if round.changing.extract_if(.., |task| has_returned(self, task)).count() > 0 {
                let readers = if round.is_quiet { 0..0 } else { self.world.servers()..self.world.nodes() };
                readers.for_each(|node| self.read_soon(&mut round, node, self.world.now()));
            } else if let Some(step) = round.steps.pop() {
                self.take_step(&mut round, step);
            }
        }
        Ok(())
    }

    /// A read may only ask for the renewal, or the lease, that a later one would wrongly trust.
    fn read_soon(&mut self, round: &mut Round, node: NodeId, time: Duration) {
        let first = if self.rng.one_in(3) { Step::ReadBeside(node) } else { Step::Read(node) };
        round.steps.book(time + self.rng.micros(1..100), first);
        round.steps.book(time + self.rng.millis(1..300), Step::Read(node));
    }

    fn take_step(&mut self, round: &mut Round, step: Step) {
        let (file, dir) = (self.workload.shared[0], self.workload.known[1]);
        let [name, beside] = b"ab".map(|letter| Place { dir, letter });
        let elsewhere = Place { dir: Handle::ROOT, letter: b'a' };
        let is_about_file = matches!(round.topic, Topic::Contents | Topic::FilePermissions);
        let (node, call) = match step {
            Step::Read(node) => match (round.topic, self.rng.u32(..8)) {
                (Topic::Contents, 0..4) => (node, Call::Stat(file)),
                (Topic::Contents, _) => (node, Call::Read(file, WHOLE_FILE)),
                (Topic::FilePermissions, _) => (node, Call::Permissions(file)),
                (Topic::DirectoryPermissions, _) => (node, Call::Permissions(dir)),
                (Topic::Name, 0) => (node, Call::List(dir)),
                (Topic::Name, 1 | 2) => (node, Call::Lookup(beside)),
                (Topic::Name, _) => (node, Call::Lookup(name)),
            },
            Step::ReadBeside(node) => (node, Call::Permissions(if is_about_file { dir } else { file })),
            Step::Change(node) => match (round.topic, self.rng.u32(..6)) {
                (Topic::Contents, _) | (Topic::FilePermissions, 0) => (node, self.workload.append(file)),
                (Topic::FilePermissions, 1 | 2) => (node, Call::SetMode(file, 0o4755)),
                (Topic::FilePermissions, _) => (node, Call::SetGroup(file, self.workload.tag())),
                (Topic::DirectoryPermissions, _) => (node, Call::SetGroup(dir, self.workload.tag())),
                (Topic::Name, 0) => (node, Call::Rename(elsewhere, name, Rename::Replace)),
                (Topic::Name, 1) => (node, Call::Rename(name, elsewhere, Rename::Replace)),
                (Topic::Name, _) => (node, self.flip(name)),
            },
            Step::Churn(node) if is_about_file => (node, self.workload.append(file)),
            Step::Churn(node) => (node, self.flip(beside)),
            Step::Strike(mishap) => {
                return self.inflict(round, mishap, if is_about_file { file } else { dir });
            }
            Step::Remedy(remedy) => {
                self.world.note(format_args!("remedy: {remedy:?}"));
                remedy.apply(&mut self.world);
                let wait = if round.is_quiet { self.rng.millis(100..1_000) } else { Duration::ZERO };
                return self.read_soon(round, round.reader, self.world.now() + wait);
            }
        };
        if let Some(task) = self.begin_on(node, call, Service::TIED)
            && let Step::Change(_) = step
        {
            round.changing.push(task);
        }
    }

    /// Makes a name, or removes it.
    fn flip(&mut self, at: Place) -> Call {
        if self.rng.bool() { Call::Unlink(at) } else { Call::Create(at, self.workload.tag(), Kind::File) }
    }

    /// Starts a call on one of a client's idle tasks, unless it has none or is paused.
    fn begin_on(&mut self, node: NodeId, call: Call, service: Service) -> Option<TaskId> {
        self.world.client(node)?;
        let is_free = |(id, task): &(TaskId, &Task)| task.node == node && !self.history.is_running(*id);
        let (task, _) = self.tasks.iter().enumerate().find(is_free)?;
        self.history.begin(&mut self.world, Caller { task, node, service, referenced: false }, call);
        Some(task)
    }

    fn inflict(&mut self, round: &mut Round, mishap: Mishap, subject: Handle) {
        let reader = round.reader;
        let home = self.world.leases(reader).home(subject.inode).unwrap_or(subject.inode.group().homes()[0]);
        self.world.note(format_args!("fault: {mishap:?}, with node {home} as the home"));
        self.world.tally.add(&format!("mishaps.{mishap:?}"), 1);
        let mut peers = peers_of(home);
        self.rng.shuffle(&mut peers);
        peers.truncate(self.rng.pick(&[2, 3, 4, 5, 5, 5]));
        let (mut remedies, mut cut) = (Vec::new(), Vec::new());
        match mishap {
            Mishap::ToReader(fault) => remedies = fault.strike(reader, &mut self.world, &mut self.rng),
            Mishap::ToHome(fault) => remedies = fault.strike(home, &mut self.world, &mut self.rng),
            Mishap::Stranded => cut = self.around(&[home, reader]),
            Mishap::HomeWithoutPeers => cut = between(&[home], &peers),
            Mishap::ReaderIsDeaf => cut.push((home, reader)),
            Mishap::ReaderIsUnheard => cut.push((reader, home)),
            Mishap::ReadersConnectionBreaks => self.world.network.break_calls(reader, &[home], false),
            Mishap::HomeRedialsUnheard => {
                cut.push((home, reader));
                self.world.network.break_calls(home, &peers_of(home), true);
            }
            Mishap::HomesConnectionsBreak => self.world.network.break_calls(home, &peers, self.rng.bool()),
        }
        if !cut.is_empty() {
            self.world.network.block(&cut);
            remedies.push(Remedy::Unblock(cut));
        }
        // The longer ones outlast the connections.
        let millis = if self.rng.one_in(4) { 3_000..5_000 } else { 50..2_500 };
        let until = self.world.now() + Duration::from_millis(self.rng.u64(millis));
        let now = self.world.now();
        if remedies.is_empty() || matches!(mishap, Mishap::HomeRedialsUnheard) {
            self.history.spells.push((Harm::Upset, now..now));
        }
        for remedy in remedies {
            self.history.spells.extend(remedy.harm().map(|harm| (harm, now..until)));
            round.steps.book(until, Step::Remedy(remedy));
        }
    }

    /// Has a home take long session leases, lose those sessions, and lock a file under short ones. The reader's old
    /// deadline is then too late for that file (rule 2). Chance does not put three faults in this order.
    fn shorten_the_homes_lease(&mut self) -> Verdict {
        // The first client has made the directory, and still holds its lock.
        let (file, dir, reader) = (self.workload.shared[0], self.workload.known[1], self.world.servers() + 1);
        let (home, writer) = (file.inode.group().homes()[0], self.world.add_node(None, Locking::Eager));
        let appends = [(); 2].map(|()| self.workload.append(file));
        let [before, after] =
            appends.map(|call| move |run: &mut Self| run.probe(writer, call, Service::DELAYED));
        before(self)?;
        // A home asks for longer leases only if pong after pong comes late, so each direction is held up in turn.
        let (pings, pongs): (Vec<_>, Vec<_>) =
            peers_of(home).into_iter().map(|peer| ((home, peer), (peer, home))).unzip();
        for cut in [&pings, &pongs].repeat(4) {
            self.world.network.block(cut);
            self.pass_about(300)?;
            self.world.network.unblock(cut);
        }
        self.pass_about(600)?;
        self.probe(reader, Call::Permissions(dir), Service::DELAYED)?;
        self.world.network.break_calls(home, &peers_of(home), true);
        self.pass_about(300)?;
        self.probe(reader, Call::Permissions(file), Service::DELAYED)?;
        let cut = self.around(&[home, reader]);
        self.world.network.block(&cut);
        after(self)?;
        self.begin_on(reader, Call::Stat(file), Service::BOUNDED);
        self.pass_about(100)?;
        self.world.network.unblock(&cut);
        self.history.spells.push((Harm::Links(cut), Duration::ZERO..self.world.now()));
        Ok(())
    }

    fn pass_about(&mut self, millis: u64) -> Verdict {
        let time = Duration::from_millis(self.rng.u64(millis / 2..millis * 3 / 2));
        self.pass(time)
    }

    /// The pairs to block so that these nodes reach only each other.
    fn around(&self, nodes: &[NodeId]) -> Vec<(NodeId, NodeId)> {
        between(nodes, &Vec::from_iter((0..self.world.nodes()).filter(|node| !nodes.contains(node))))
    }
}

fn between(some: &[NodeId], others: &[NodeId]) -> Vec<(NodeId, NodeId)> {
    some.iter().flat_map(|&one| others.iter().flat_map(move |&other| [(one, other), (other, one)])).collect()
}

fn peers_of(server: NodeId) -> Vec<NodeId> {
    (0..SET_SIZE).filter(|peer| *peer != server).collect()
}
