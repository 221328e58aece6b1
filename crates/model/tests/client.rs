//! The client's real decisions are the model's, in every state and with every quorum.

use std::sync::Arc;

use bytes::Bytes;
use sixfold_client::takeover::{self, Promises};
use sixfold_model::records::Records;
use sixfold_model::records::state::{Disk, Id, Kind, Log, State};
use sixfold_model::search::{Model, Next, Promise, require, search};
use sixfold_model::set::Set;
use sixfold_proto::head::Head;
use sixfold_proto::record::{Draft, Record, Spare, Standing};
use sixfold_proto::runs::Stripes;
use sixfold_proto::{
    BootId, GrantId, InodeId, READ_QUORUM, SET_SIZE, STRIPE, Stamp, TenureId, WRITE_QUORUM, code, message,
};

const INODE: InodeId = InodeId(2 << 12);

#[test]
fn the_client_decides_as_the_model_does() {
    let none = Records::default();
    for bounds in [
        Records { writes: 1, varied: true, rollback: true, ..none },
        Records { writes: 2, varied: true, ..none },
        Records { writes: 2, takeovers: 1, ..none },
        Records { takeovers: 2, ..none },
    ] {
        let states = search(&Compared(bounds)).unwrap();
        println!("{bounds:?}: the same in {states} states");
    }
}

struct Compared(Records);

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
            require(self.same_verdict(state, quorum, &promises), "a takeover keeps the same data")?;
            require(serves_only_as_modelled(state, quorum), "the usual case is one that the model covers")
        })
    }
}

impl Compared {
    fn same_verdict(&self, state: &State, quorum: Set, promises: &Promises) -> bool {
        let log = &state.log;
        let modelled = self.0.decide(state, &state.reports(quorum));
        takeover::decide(INODE, promises).map(|real| (real.prev, real.tip, real.draft.runs))
            == modelled.map(|it| (stamp(log, it.prev), stamp(log, it.tip), data(log, it.prev, it.tip)))
    }
}

fn serves_only_as_modelled(state: &State, quorum: Set) -> bool {
    let log = &state.log;
    let disks: Vec<Disk> = state.reports(quorum).iter().flatten().map(|report| report.disk).collect();
    let standings: Vec<Standing> = disks.iter().map(|&disk| standing(log, disk)).collect();
    takeover::agreed(&standings).is_none_or(|agreed| {
        let version = agreed.stamp.tenure.0 as Id;
        let level = disks.iter().filter(|disk| disk.last == version && disk.promised <= log[version].epoch);
        let saved = usize::from(log[version].accepts) >= WRITE_QUORUM;
        level.count() >= READ_QUORUM && (saved || log.is_barrier(version) && !agreed.saved)
    })
}

fn stamp(log: &Log, id: Id) -> Stamp {
    Stamp { epoch: log[id].epoch.into(), seq: log[id].seq.into(), tenure: TenureId(id.into()) }
}

fn standing(log: &Log, disk: Disk) -> Standing {
    let barrier = log.pending(disk).iter().any(|id| log.is_barrier(id));
    let (saved, last) = (stamp(log, disk.saved), stamp(log, disk.last));
    Standing { saved, last, barrier, promised: disk.promised.into(), partial: false }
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
        parked: Vec::new(),
        boot: BootId(server.restarted.into()),
        saved: stamp(&state.log, server.disk.saved),
        head: Head::default(),
        pending: state.log.pending(server.disk).iter().map(|id| Arc::new(share(state, id, slot))).collect(),
    }
}

fn share(state: &State, id: Id, slot: usize) -> Record {
    let (log, index) = (&state.log, INODE.cell_index(slot));
    let stripes = data(log, log[id].prev, id);
    let change = Draft::default().with_runs(code::encode(&stripes, index));
    let spare = match log[id].kind {
        Kind::Small => Spare::Neighbour(code::encode(&stripes, (index + 1) % SET_SIZE)),
        Kind::Bulk => Spare::None,
        Kind::Barrier => Spare::Whole(stripes),
    };
    let members = state.servers.map(|server| {
        let run = server.member.iter().position(|records| records.has(id))?;
        Some(GrantId { boot: BootId(run as u32), serial: 0 })
    });
    Record { stamp: stamp(log, id), prev: stamp(log, log[id].prev), members, change, spare }
}
