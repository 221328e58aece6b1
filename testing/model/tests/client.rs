//! The client's real decisions are the model's, in every state and with every quorum.

use std::sync::Arc;

use bytes::Bytes;
use sixfold_log::recovery::{self, Promises};
use sixfold_model::entries::LogEntries;
use sixfold_model::entries::state::{Disk, Id, Kind, Log, State};
use sixfold_model::search::{Model, Next, Promise, require, search};
use sixfold_model::set::Set;
use sixfold_protocol::entry::{Batch, LogEntry, Redundancy, ReplicaState};
use sixfold_protocol::metadata::Metadata;
use sixfold_protocol::runs::Stripes;
use sixfold_protocol::{
    BootId, GrantId, InodeId, READ_QUORUM, SET_SIZE, STRIPE, TermId, Version, WRITE_QUORUM, code, message,
};

/// The model's inode is alive before its first entry, as the top directory is. Births are in the model `lives`.
const INODE: InodeId = InodeId::ROOT;

#[test]
fn the_client_decides_as_the_model_does() {
    let none = LogEntries::default();
    for bounds in [
        LogEntries { writes: 1, varied: true, rollback: true, ..none },
        LogEntries { writes: 2, varied: true, ..none },
        LogEntries { writes: 2, recoveries: 1, ..none },
        LogEntries { recoveries: 2, ..none },
    ] {
        let states = search(&Compared(bounds)).unwrap();
        println!("{bounds:?}: the same in {states} states");
    }
}

struct Compared(LogEntries);

impl Model for Compared {
    type State = State;

    fn start(&self) -> State {
        self.0.start()
    }

    fn steps(&self, state: &State, next: &mut Next<State>) {
        self.0.steps(state, next);
    }

    fn sort(&self, state: &mut State) {
        self.0.sort(state);
    }

    fn check(&self, state: &State) -> Result<(), Promise> {
        let all: [_; SET_SIZE] = std::array::from_fn(|slot| promise(state, slot));
        Set::quorums(READ_QUORUM).try_for_each(|quorum| {
            let promises = std::array::from_fn(|slot| quorum.has(slot as u8).then(|| all[slot].clone()));
            require(self.same_verdict(state, quorum, &promises), "a recovery keeps the same data")?;
            require(serves_only_as_modelled(state, quorum), "the usual case is one that the model covers")
        })
    }
}

impl Compared {
    fn same_verdict(&self, state: &State, quorum: Set, promises: &Promises) -> bool {
        let log = &state.log;
        let modelled = self.0.decide(state, &state.reports(quorum));
        recovery::decide(INODE, promises).map(|real| (real.prev, real.tip, real.batch.runs))
            == modelled.map(|it| (version(log, it.prev), version(log, it.tip), data(log, it.prev, it.tip)))
    }
}

fn serves_only_as_modelled(state: &State, quorum: Set) -> bool {
    let log = &state.log;
    let disks: Vec<Disk> = state.reports(quorum).iter().flatten().map(|report| report.disk).collect();
    let replica_states: Vec<ReplicaState> = disks.iter().map(|&disk| replica_state(log, disk)).collect();
    recovery::agreed(&replica_states).is_none_or(|agreed| {
        let version = agreed.version.term.0 as Id;
        let in_sync = disks.iter().filter(|disk| disk.last == version && disk.promised <= log[version].epoch);
        let committed = usize::from(log[version].accepts) >= WRITE_QUORUM;
        in_sync.count() >= READ_QUORUM && (committed || log.is_recovery_entry(version) && !agreed.committed)
    })
}

fn version(log: &Log, id: Id) -> Version {
    Version { epoch: log[id].epoch.into(), seq: log[id].seq.into(), term: TermId(id.into()) }
}

fn replica_state(log: &Log, disk: Disk) -> ReplicaState {
    let recovery_entry = log.prepared(disk).iter().any(|id| log.is_recovery_entry(id));
    let (committed, last) = (version(log, disk.committed), version(log, disk.last));
    ReplicaState { committed, last, recovery_entry, promised: disk.promised.into(), partial: false }
}

/// What is written between two versions. Each write has a stripe of its own.
fn data(log: &Log, from: Id, to: Id) -> Stripes {
    let writes = log[to].writes.filter(|id| !log[from].writes.has(id));
    let stripe = |id: Id| (0..STRIPE).map(|at| (at / 5) as u8 ^ id).collect::<Bytes>();
    writes.iter().map(|id| (2 * u64::from(id), stripe(id))).collect()
}

fn promise(state: &State, slot: usize) -> message::Promise {
    let server = &state.servers[slot];
    message::Promise {
        buffered: Vec::new(),
        has_had_loss: false,
        boot: BootId(server.restarted.into()),
        committed: version(&state.log, server.disk.committed),
        metadata: Metadata::default(),
        prepared: state.log.prepared(server.disk).iter().map(|id| Arc::new(share(state, id, slot))).collect(),
    }
}

fn share(state: &State, id: Id, slot: usize) -> LogEntry {
    let (log, index) = (&state.log, INODE.fragment_index(slot));
    let stripes = data(log, log[id].prev, id);
    let change = Batch::default().with_runs(code::encode(&stripes, index));
    let redundancy = match log[id].kind {
        Kind::Small => Redundancy::in_ring(index, |index| code::encode(&stripes, index)),
        Kind::Bulk => Redundancy::None,
        Kind::RecoveryEntry => Redundancy::Whole(stripes),
    };
    let members = state.servers.map(|server| {
        let run = server.member.iter().position(|entries| entries.has(id))?;
        Some(GrantId { boot: BootId(run as u32), serial: 0 })
    });
    LogEntry { version: version(log, id), prev: version(log, log[id].prev), members, change, redundancy }
}
