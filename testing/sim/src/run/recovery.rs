//! What must hold once the faults have stopped: progress, healing and durability.
//!
//! Wall clocks stay as wrong as the faults left them.

use std::sync::mpsc::channel;
use std::time::Duration;

use sixfold_fs::Locking;
use sixfold_fs::inode::Kind;
use sixfold_protocol::access::Role;
use sixfold_protocol::{InodeId, SET_SIZE, ServerId};

use super::Run;
use crate::Verdict;
use crate::call::{Call, Ending, Handle, Output, Place};
use crate::check::{Census, Service};
use crate::dice::Dice;
use crate::fault::{Fault, some_of_set};
use crate::file_lock::{LockCall, PROGRAMS, Verb};

use crate::plan::Scenario;
use crate::workload::WHOLE_FILE;
use crate::world::{Damage, NodeId, Stop};

/// Time for stalled connections to clear, and for dead ones to be noticed and replaced.
const RECONNECTION: Duration = Duration::from_secs(5);
/// The longest that a lock may outlast its client, or an unlock that could not be committed.
const KEPT_OUT_MAX: Duration = Duration::from_secs(10);
/// Time for servers to catch up and to tidy away all that dead clients left.
const HEALING_MAX: Duration = Duration::from_secs(90);
/// Time for GC tasks that had begun when all was found tidy.
const LAST_GC_TASKS: Duration = Duration::from_secs(10);
/// Several times the longest period of anything that a server does, so that days would show nothing more.
const LONG_OUTAGE: Duration = Duration::from_secs(120);
/// Time for a scrub to rest and then to read everything.
const SCRUB: Duration = Duration::from_secs(15);

impl Run {
    /// Each client unlocks what its programs still hold, or dies. Soon no lock is left, not even one whose unlock
    /// had failed in a client that lives on.
    pub(super) fn check_file_locks_are_freed(&mut self) -> Verdict {
        if !self.plan.has_file_locks() {
            return Ok(());
        }
        self.pass(RECONNECTION)?;
        let (clients, file) = (self.world.servers()..self.world.nodes(), self.workload.shared[0]);
        let on_all_bytes =
            |verb| PROGRAMS.map(move |program| Call::FileLock(file, LockCall::on_all_bytes(verb, program)));
        let (dying, living): (Vec<_>, Vec<_>) = clients.partition(|_| self.rng.one_in(3));
        for node in living {
            on_all_bytes(Verb::Free)
                .try_for_each(|call| self.probe(node, call, Service::DELAYED).map(drop))?;
        }
        dying.iter().for_each(|&node| self.world.stop(node, self.rng.pick(&[Stop::Crash, Stop::PowerCut])));
        self.pass(KEPT_OUT_MAX)?;
        dying.into_iter().for_each(|node| self.world.start(node));
        // A client clears its own lost locks out of its way, so only a newcomer can tell.
        let newcomer = self.world.add_node(None, Locking::Eager);
        on_all_bytes(Verb::Test).try_for_each(|call| match self.probe(newcomer, call, Service::DELAYED)? {
            Ending::Ok(Output::Done) => Ok(()),
            other => Err(format!("a file lock was not freed within {KEPT_OUT_MAX:?}: {other:?}")),
        })
    }

    /// Every client can write again, and then leaves or dies.
    ///
    /// Some runs leave the files alone, so that the servers must settle them with no client's help.
    pub(super) fn check_progress(&mut self) -> Verdict {
        if self.plan.scenario.service().wait_max > Service::PROMPT.wait_max {
            self.pass(RECONNECTION)?;
        }
        let clients = self.world.servers()..self.world.nodes();
        let writing = if self.rng.one_in(3) { 0..0 } else { clients.clone() };
        for (node, letter) in writing.zip(b'A'..) {
            let file = self.rng.pick(&self.workload.shared);
            let create = Call::Create(Place { dir: Handle::ROOT, letter }, self.workload.tag(), Kind::File);
            for call in [self.workload.append(file), create] {
                self.probe(node, call, Service::DELAYED)?;
            }
        }
        for node in clients {
            if self.rng.bool() {
                self.world.client(node).inspect(|client| client.leave());
                self.pass(Duration::from_millis(20))?;
            }
            self.world.stop(node, self.rng.pick(&[Stop::Crash, Stop::PowerCut]));
        }
        Ok(())
    }

    /// With nobody asking, the servers come to hold six equal copies of one sound tree.
    pub(super) fn check_healing(&mut self) -> Verdict {
        if self.plan.scenario.has(Fault::Forget(Damage::FlippedBits)) {
            self.pass(SCRUB)?;
        }
        self.await_tidiness(None)
    }

    /// Within the fault budget no set takes itself for restored, unless a writer has made up the evidence.
    pub(super) fn check_nothing_was_mended(&self) -> Verdict {
        let running = (0..self.world.servers()).map(|server| self.world.server(server).stats().replica.mends);
        let mends = self.world.tally.count("server.mends") + running.sum::<u64>();
        match self.plan.scenario {
            Scenario::Attack(role) if role != Role::ReadOnly => Ok(()),
            _ if mends > 0 => Err("a set that has not gone back was mended".into()),
            _ => Ok(()),
        }
    }

    /// With a server still away, the others tidy away all but tombstones, and those cost nothing while they wait.
    pub(super) fn check_long_outage(&mut self) -> Verdict {
        let Some((server, remedies)) = self.outage.take() else { return Ok(()) };
        self.await_tidiness(Some(ServerId(server as u16)))?;
        self.pass(LAST_GC_TASKS)?;
        let before = self.world.inspected;
        self.pass(LONG_OUTAGE)?;
        if self.world.inspected > before {
            return Err(format!("idle servers asked about {} inodes", self.world.inspected - before));
        }
        self.world.tally.add("world.long_outages", 1);
        remedies.into_iter().for_each(|remedy| remedy.apply(&mut self.world));
        Ok(())
    }

    fn await_tidiness(&mut self, away: Option<ServerId>) -> Verdict {
        let node = self.world.add_node(None, Locking::PerOp);
        let deadline = self.world.now() + HEALING_MAX;
        loop {
            self.pass(Duration::from_secs(1))?;
            match self.take_census(node, away)?.and_then(|census| census.check(&self.revivable)) {
                Err(complaint) if self.world.now() < deadline => self.world.note(format_args!("{complaint}")),
                verdict => return verdict,
            }
        }
    }

    /// A new client reads all that was ever made, from six servers or from any four.
    pub(super) fn check_durability(&mut self) -> Verdict {
        let reader = self.world.add_node(None, Locking::Eager);
        self.read_everything(reader)?;
        for set in 0..self.plan.sets {
            let server = set * SET_SIZE + self.rng.usize(..SET_SIZE);
            for server in some_of_set(server, 2, &mut self.rng) {
                self.world.stop(server, Stop::PowerCut);
            }
        }
        let reader = self.world.add_node(None, Locking::Eager);
        self.read_everything(reader)
    }

    fn take_census(
        &mut self,
        node: NodeId,
        away: Option<ServerId>,
    ) -> Result<Result<Census, String>, String> {
        let client = self.world.client(node).expect("the faults have stopped");
        let (sets, inodes) = (self.plan.sets, self.world.inodes.iter().copied().collect::<Vec<InodeId>>());
        let may_have_ruined = matches!(self.plan.scenario, Scenario::Attack(role) if role != Role::ReadOnly);
        let (sender, taken) = channel();
        client.clone().spawn(async move {
            drop(sender.send(Census::take(&client, sets, &inodes, away, may_have_ruined).await))
        });
        self.run_until(|_| taken.try_recv().ok())
    }

    /// The calls only go into the history, where the search for an order will judge them.
    pub(super) fn read_everything(&mut self, node: NodeId) -> Verdict {
        let look = |run: &mut Self, call| run.probe(node, call, Service::DELAYED);
        for file in self.workload.shared.clone() {
            look(self, Call::Read(file, WHOLE_FILE))?;
        }
        // Looking names up may add to the list.
        let mut next = 0;
        while let Some(&handle) = self.workload.known.get(next) {
            next += 1;
            match look(self, Call::Stat(handle))? {
                Ending::Ok(Output::Stat { links: 0, .. }) => {
                    return Err(format!("{handle:?} was never deleted"));
                }
                Ending::Ok(_) => drop(look(self, Call::Xattr(handle))?),
                _ => continue,
            }
            if !handle.inode.is_directory() {
                look(self, Call::Read(handle, WHOLE_FILE))?;
            } else if let Ending::Ok(Output::Letters(letters)) = look(self, Call::List(handle))? {
                for letter in letters {
                    look(self, Call::Lookup(Place { dir: handle, letter }))?;
                }
            }
        }
        Ok(())
    }
}
