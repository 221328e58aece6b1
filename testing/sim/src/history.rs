//! Makes calls on the world's clients, and writes down how each ends.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use sixfold_fs::Error;
use sixfold_fs::ops::{Op, Vote};
use sixfold_protocol::snapshot::PAUSE_MAX;
use sixfold_protocol::{ClientId, InodeId};

use crate::call::{Call, Ending, Handle, Observed, Output};
use crate::check::{self, Harm, LockContext, Picture, Service, Spell};
use crate::world::{NodeId, World};

/// The promised bound on how late a dead client's change may land, whatever deadline the client gave it.
const LATE_MAX: Duration = Duration::from_millis(2500);

/// Tells the calls that are under way apart.
pub(crate) type TaskId = usize;

/// Who makes a call, and what it may expect.
#[derive(Clone, Copy)]
pub(crate) struct Caller {
    pub(crate) task: TaskId,
    pub(crate) node: NodeId,
    pub(crate) service: Service,
    /// See [`Observed::referenced`].
    pub(crate) referenced: bool,
}

struct Running {
    caller: Caller,
    client: ClientId,
    call: Call,
    start: Duration,
    paused_before: Duration,
}

pub(crate) struct History {
    ended: Vec<Observed>,
    running: BTreeMap<TaskId, Running>,
    /// The client that last made a call on each node.
    clients: BTreeMap<NodeId, ClientId>,
    /// When a client was first stopped or excused.
    struck: BTreeMap<ClientId, Duration>,
    /// The faults so far, apart from stops and pauses, which the world knows of.
    pub(crate) spells: Vec<Spell>,
    /// The disks' losses that could not be repaired. Each counts only for the calls that need one of its inodes.
    losses: Vec<(Spell, Vec<InodeId>)>,
    /// What each snapshot has shown, with the time from its cut's announcement to the instant that it is to be of.
    pub(crate) pictures: Vec<(Range<Duration>, Picture)>,
    reporter: Sender<(TaskId, Ending)>,
    endings: Receiver<(TaskId, Ending)>,
}

impl History {
    pub(crate) fn new() -> Self {
        let (reporter, endings) = channel();
        Self {
            ended: Vec::new(),
            running: BTreeMap::new(),
            clients: BTreeMap::new(),
            struck: BTreeMap::new(),
            spells: Vec::new(),
            losses: Vec::new(),
            pictures: Vec::new(),
            reporter,
            endings,
        }
    }

    pub(crate) fn is_running(&self, task: TaskId) -> bool {
        self.running.contains_key(&task)
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.running.is_empty()
    }

    /// Starts a call. The caller's client must be running.
    pub(crate) fn begin(&mut self, world: &mut World, caller: Caller, call: Call) {
        let Caller { task, node, .. } = caller;
        world.note(format_args!("node {node} calls {call:?}"));
        let (client, reporter) = (world.client(node).expect("the client is running"), self.reporter.clone());
        let (start, paused_before) = (world.now(), world.paused(node));
        self.running
            .insert(task, Running { caller, client: client.id(), call: call.clone(), start, paused_before });
        self.clients.insert(node, client.id());
        client.clone().spawn(async move { drop(reporter.send((task, call.make(&client).await.into()))) });
    }

    /// Excuses the calls of a client that a fault has struck.
    pub(crate) fn excuse(&mut self, node: NodeId) {
        for running in self.running.values_mut().filter(|running| running.caller.node == node) {
            (running.caller.service, running.caller.referenced) = (Service::TIED, false);
        }
    }

    /// From now on the client on `node` may lose its file locks.
    pub(crate) fn note_struck(&mut self, node: NodeId, now: Duration) {
        if let Some(client) = self.clients.get(&node) {
            self.struck.entry(*client).or_insert(now);
        }
    }

    pub(crate) fn handle_stopped(&mut self, node: NodeId) {
        for Running { caller, .. } in self.running.values().filter(|running| running.caller.node == node) {
            self.reporter.send((caller.task, Ending::Crashed)).expect("we hold the receiver");
        }
    }

    /// How many calls may have changed the names in `dir`, without having succeeded before `time`.
    fn unacknowledged_in(&self, dir: Handle, time: Duration) -> u32 {
        let is_open =
            |it: &&Observed| it.end >= time || matches!(it.ending, Ending::Unknown(_) | Ending::Crashed);
        let ended = self.ended.iter().filter(is_open).map(|observed| &observed.call);
        let calls = ended.chain(self.running.values().map(|running| &running.call));
        calls.filter(|call| !call.is_read() && call.places().any(|place| place.dir == dir)).count() as u32
    }

    /// The next call that has ended, provided that it was served as promised.
    pub(crate) fn poll(&mut self, world: &mut World) -> Result<Option<(TaskId, &Observed)>, String> {
        let Ok((task, ending)) = self.endings.try_recv() else { return Ok(None) };
        let service = self.running[&task].owed(self, world);
        if service.is_tied {
            world
                .tally
                .add(if service.writes_succeed { "calls.owed_among_faults" } else { "calls.excused" }, 1);
        }
        // A call that was served badly stays in the history, or its effect would pass for a wrong answer to others.
        let mut observed = self.running[&task].end(service, ending, world)?;
        let running = self.running.remove(&task).expect("a call ends once");
        if let Ending::Ok(Output::StatInDoubt { left_out, .. }) = &mut observed.ending {
            let is_healthy = service.writes_succeed;
            let allowed =
                if is_healthy { 0 } else { self.unacknowledged_in(observed.call.subject(), running.start) };
            *left_out = allowed.min(*left_out);
        }
        if observed.ending == Ending::Crashed {
            // A dead client cannot take back what it has forwarded, and nobody else knows of it.
            let (forwards, votes) = (world.forwards(running.caller.node), world.votes(running.caller.node));
            let is_its_own = |inode, write_op: &Op| match write_op {
                Op::Vote(Vote { intent, .. }) if intent.deciders.len() == 2 => {
                    intent.deciders.iter().all(|decider| !votes.edits(intent.tx, decider.inode).is_empty())
                        && observed.call.is_voted_for(|dir| votes.edits(intent.tx, dir))
                }
                _ => observed.call.is_decided_by(inode, write_op),
            };
            if let Some(until) = forwards.last_start(observed.start, is_its_own) {
                world.tally.add("calls.crashed_with_a_forward", 1);
                observed.end = until.clamp(observed.end, observed.end + LATE_MAX);
            }
        }
        world.note(format_args!("node {} ends {observed}", running.caller.node));
        world.tally.add(observed.ending.name(), 1);
        match observed.ending {
            Ending::Refused(Error::FileLockLost(_)) => world.tally.add("calls.fenced", 1),
            Ending::Ok(Output::Interrupted) => world.tally.add("calls.waits_interrupted", 1),
            Ending::Ok(Output::LockWasLost) => world.tally.add("calls.unlocked_after_loss", 1),
            Ending::Unknown(_) if matches!(observed.call, Call::FileLock(..)) => {
                world.tally.add("calls.locks_unknown", 1)
            }
            Ending::Refused(Error::Denied | Error::NotPermitted) if matches!(observed.call, Call::As(..)) => {
                world.tally.add("calls.denied", 1)
            }
            _ => {}
        }
        check::quorum_answered(&observed, &world.heard(observed.call.subject().inode.set()))?;
        self.ended.push(observed);
        Ok(self.ended.last().map(|observed| (task, observed)))
    }

    /// Has a disk's loss count for as long as other faults leave it fewer than four sources.
    pub(crate) fn note_unrepairable_losses(&mut self, world: &mut World) {
        for server in Vec::from_iter(world.forgetful()) {
            let absences = absences(world);
            let spells =
                self.spells.iter().chain(&absences).chain(self.losses.iter().map(|(spell, _)| spell));
            let Some(spell) = check::unrepairable(spells, server, world.now()) else { continue };
            let inodes = world.left_on_four(server);
            if !inodes.is_empty() || world.lacks_sources(server) {
                world.tally.add("disk.unrepairable", u64::from(!inodes.is_empty()));
                self.losses.push((spell, inodes));
            }
        }
    }

    /// Checks that no call that is still under way has taken too long already.
    pub(crate) fn check_waits(&self, world: &World) -> Result<(), String> {
        self.running
            .values()
            .try_for_each(|running| running.end(running.owed(self, world), Ending::Pending, world).map(drop))
    }

    /// Checks each of the `shared` files by itself, and then everything else together. Unless clients
    /// `stay_in_touch`, any of them may lose its file locks at any time.
    pub(crate) fn check_order(&self, shared: &[Handle], stay_in_touch: bool) -> Result<(), String> {
        let pending = self.running.values().map(|running| running.observed(Ending::Pending, Duration::MAX));
        let calls: Vec<Observed> = pending.chain(self.ended.iter().cloned()).collect();
        let top = |call: &Call| Some(call.subject()).filter(|it| shared.contains(it)).unwrap_or(Handle::ROOT);
        let struck = |client| match stay_in_touch {
            true => self.struck.get(&client).copied().unwrap_or(Duration::MAX),
            false => Duration::ZERO,
        };
        shared.iter().chain([&Handle::ROOT]).try_for_each(|part| {
            let mut calls: Vec<_> =
                calls.iter().filter(|observed| top(&observed.call) == *part).cloned().collect();
            check::note_excuses(&mut calls, struck);
            check::linearizable(*part, &calls)?;
            if self.pictures.is_empty() {
                return Ok(());
            }
            // The entry of a client that dies during a cut waits in the servers' buffers until the cut is over.
            for call in calls.iter_mut().filter(|it| it.ending == Ending::Crashed) {
                let cuts = self.pictures.iter().map(|(cut, _)| cut);
                let awaited = cuts.filter(|cut| cut.start <= call.end && cut.end < call.end + PAUSE_MAX);
                call.end = awaited.map(|cut| cut.end + Duration::from_nanos(2)).fold(call.end, Duration::max);
            }
            for (Range { end: at, .. }, picture) in &self.pictures {
                // A read may pass a change that is still under way, which the snapshot has all the same.
                let begun = calls.iter().filter(|it| !it.call.is_read() && it.start < *at);
                let last_end = begun.map(|it| it.end).max().unwrap_or_default();
                let passing = calls.iter_mut().filter(|it| it.call.is_read() && it.start < last_end);
                passing
                    .filter(|it| !matches!(it.call, Call::AtOnce(..)))
                    .for_each(|it| it.start = it.start.min(*at));
                calls.push(picture.as_call(*at, *part, top));
            }
            check::linearizable(*part, &calls).map_err(|why| format!("a snapshot is {why}"))
        })
    }
}

fn absences(world: &World) -> Vec<Spell> {
    world.absences().map(|(node, time)| (Harm::Node(node), time)).collect()
}

impl Running {
    fn observed(&self, ending: Ending, end: Duration) -> Observed {
        Observed {
            call: self.call.clone(),
            ending,
            start: self.start,
            end,
            referenced: self.caller.referenced,
            locks: LockContext::of(self.client),
        }
    }

    fn owed(&self, history: &History, world: &World) -> Service {
        let Caller { node, service, .. } = self.caller;
        if !service.is_tied {
            return service;
        }
        let absences = absences(world);
        let losses =
            history.losses.iter().filter(|(_, inodes)| inodes.iter().any(|it| self.needs(*it, world)));
        let losses = losses.map(|(spell, _)| spell);
        service.and(check::owed(
            history.spells.iter().chain(&absences).chain(losses),
            (node, world.servers()),
            self.start..world.now(),
        ))
    }

    /// A call in a directory also needs the inodes that its names lead to, which only its client's requests show.
    fn needs(&self, inode: InodeId, world: &World) -> bool {
        let named =
            || self.call.places().map(|place| place.dir).chain([self.call.subject()]).map(|it| it.inode);
        named().any(|it| it == inode)
            || named().any(InodeId::is_directory)
                && world.has_asked_about(self.caller.node, inode, self.start)
    }

    fn end(&self, service: Service, ending: Ending, world: &World) -> Result<Observed, String> {
        let node = self.caller.node;
        let observed = self.observed(ending, world.now());
        service.check(&observed, world.paused(node) - self.paused_before)?;
        Ok(observed)
    }
}
