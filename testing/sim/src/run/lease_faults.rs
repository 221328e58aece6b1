//! A short run in which clients keep reading a few things under read leases, while faults strike between them and the home.
//!
//! A stale answer needs a lease in use, a fault on the right connections, a change, and a read, all within the 0.6 s that
//! a lease lasts. The storms seldom line those up. So here each round aims its faults at one reader and at the home that
//! it reads from, makes a change soon after, and has every client read the moment that the change returns.

use std::time::Duration;

use sixfold_fs::Rename;
use sixfold_fs::inode::Kind;
use sixfold_protocol::SET_SIZE;

use super::Run;
use super::bursts::Task;
use crate::Verdict;
use crate::agenda::Agenda;
use crate::call::{Call, Handle, Place};
use crate::check::Service;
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
];

enum Step {
    Read(NodeId),
    Change(NodeId),
    /// A change beside the topic. It keeps the inode from being leased whole.
    Churn(NodeId),
    Strike(Mishap),
    Remedy(Remedy),
}

struct Round {
    topic: Topic,
    reader: NodeId,
    steps: Agenda<Step>,
    /// The tasks whose changes have not returned.
    changing: Vec<TaskId>,
}

impl Run {
    pub(super) fn play_lease_faults(&mut self) -> Verdict {
        self.set_up()?;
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
        let mut end = time;
        for _ in 0..self.rng.pick(&[0, 1, 1, 2, 2, 3]) {
            steps.book(time, Step::Strike(self.rng.pick(mishaps)));
            time += self.rng.millis(1..800);
        }
        for _ in 0..self.rng.pick(&[1, 1, 2, 4]) {
            // Some reads cross the change, or the messages that follow from it.
            let span = 4 * (self.plan.network_micros + self.plan.disk_micros);
            for _ in 0..self.rng.usize(..6) {
                steps.book(time + self.rng.micros(10..span), Step::Read(self.rng.usize(clients.clone())));
            }
            steps.book(time + self.rng.micros(10..span), Step::Change(self.rng.usize(clients.clone())));
            end = time + Duration::from_millis(self.rng.u64(300..2_000));
            time += self.rng.millis(1..500);
        }
        // A client that reads less often than every 0.6 s has its leases suspended each time.
        for node in clients.clone() {
            let pause = self.rng.pick(&[60, 150, 150, 250, 900]);
            self.repeat(&mut steps, start..end, pause, || Step::Read(node));
        }
        if self.rng.one_in(if topic == Topic::Contents { 8 } else { 2 }) {
            let node = self.rng.usize(clients.clone());
            self.repeat(&mut steps, start..end, 400, || Step::Churn(node));
        }
        // The first clients are those that use leases.
        let reader = clients.start + self.rng.usize(..2);
        Round { topic, reader, steps, changing: Vec::new() }
    }

    fn repeat(
        &mut self,
        steps: &mut Agenda<Step>,
        mut span: std::ops::Range<Duration>,
        pause_millis: u64,
        step: impl Fn() -> Step,
    ) {
        while !span.is_empty() {
            span.start += Duration::from_micros(self.rng.u64(500 * pause_millis..1_500 * pause_millis));
            steps.book(span.start, step());
        }
    }

    fn play_round(&mut self, mut round: Round) -> Verdict {
        self.world.note(format_args!("a round about {:?}, aimed at node {}", round.topic, round.reader));
        while round.steps.next_time() < Duration::MAX {
            let due = round.steps.next_time();
            let has_returned = |run: &Self, task: &TaskId| !run.history.is_running(*task);
            self.wait_until(due, |run| round.changing.iter().any(|task| has_returned(run, task)))?;
            if round.changing.extract_if(.., |task| has_returned(self, task)).count() > 0 {
                self.read_soon(&mut round, self.world.servers()..self.world.nodes());
            } else if let Some(step) = round.steps.pop() {
                self.take_step(&mut round, step);
            }
        }
        Ok(())
    }

    /// The first read may only ask for the renewal, or the lease, that a later one would wrongly trust.
    fn read_soon(&mut self, round: &mut Round, nodes: impl IntoIterator<Item = NodeId>) {
        for node in nodes {
            for wait in [self.rng.micros(1..100), self.rng.millis(1..300)] {
                round.steps.book(self.world.now() + wait, Step::Read(node));
            }
        }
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
                (Topic::Name, _) => (node, Call::Lookup(name)),
            },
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
                return self.read_soon(round, [round.reader]);
            }
        };
        if let Some(task) = self.begin_on(node, call, Service::BOUNDED)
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
    pub(super) fn begin_on(&mut self, node: NodeId, call: Call, service: Service) -> Option<TaskId> {
        self.world.client(node)?;
        let is_free = |(id, task): &(TaskId, &Task)| task.node == node && !self.history.is_running(*id);
        let (task, _) = self.tasks.iter().enumerate().find(is_free)?;
        self.history.begin(&mut self.world, Caller { task, node, service, referenced: false }, call);
        Some(task)
    }

    fn inflict(&mut self, round: &mut Round, mishap: Mishap, subject: Handle) {
        let (reader, nodes) = (round.reader, self.world.nodes());
        let home = self.world.leases(reader).home(subject.inode).unwrap_or(subject.inode.group().homes()[0]);
        self.world.note(format_args!("fault: {mishap:?}, with node {home} as the home"));
        self.world.tally.add(&format!("mishaps.{mishap:?}"), 1);
        let mut peers = Vec::from_iter((0..SET_SIZE).filter(|server| *server != home));
        self.rng.shuffle(&mut peers);
        peers.truncate(self.rng.pick(&[2, 3, 4, 5, 5, 5]));
        let both_ways = |(one, other)| [(one, other), (other, one)];
        let (mut remedies, mut cut) = (Vec::new(), Vec::new());
        match mishap {
            Mishap::ToReader(fault) => remedies = fault.strike(reader, &mut self.world, &mut self.rng),
            Mishap::ToHome(fault) => remedies = fault.strike(home, &mut self.world, &mut self.rng),
            Mishap::Stranded => {
                let others = (0..nodes).filter(|node| ![home, reader].contains(node));
                cut.extend(others.flat_map(|other| [(home, other), (reader, other)]).flat_map(both_ways));
            }
            Mishap::HomeWithoutPeers => {
                cut.extend(peers.iter().map(|peer| (home, *peer)).flat_map(both_ways))
            }
            Mishap::ReaderIsDeaf => cut.push((home, reader)),
            Mishap::ReaderIsUnheard => cut.push((reader, home)),
            Mishap::ReadersConnectionBreaks => self.world.network.break_calls(reader, &[home]),
            Mishap::HomesConnectionsBreak => self.world.network.break_calls(home, &peers),
        }
        if !cut.is_empty() {
            self.world.network.block(&cut);
            remedies.push(Remedy::Unblock(cut));
        }
        let until = self.world.now() + Duration::from_millis(self.rng.u64(50..2_500));
        remedies.into_iter().for_each(|remedy| round.steps.book(until, Step::Remedy(remedy)));
    }
}
