//! Rule 12 of read leases: one that outlasts its mount's own writes shows nothing old, and goes on covering a reference.
//!
//! One file, its home, one mount and another writer. [`read_leases`](crate::read_leases) has shown that a lease is not trusted
//! once its recall is over, so nothing here expires. The messages in each direction arrive in order.

use std::collections::VecDeque;

use crate::read_leases::LEASE_IS_CURRENT;
use crate::search::{Model, Next, Promise, require};

/// The servers have the reference by then, so that its holder gets a notice.
pub const COVER_HOLDS: Promise = "nobody else writes while a reference rests on a lease";

/// The most leases that are given, and the most writes by the mount.
const EVENTS_MAX: u8 = 3;

/// The rules, with one that may be broken.
#[derive(Debug)]
pub struct SparedLeases(pub Option<Flaw>);

/// Ways to weaken the rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The mount's word counts for a lease that it has not got yet.
    SparesNewerLease,
    /// It counts for a write that has come before it.
    SparesForEarlierWrite,
    /// The mount goes on reading a copy that its write of data changes.
    ReadsPastOwnWrite,
    /// The mount does not run its resolve on the copy.
    LeavesCopyUnresolved,
    /// Another's write spares the lease too.
    SparesForAll,
    /// The mount answers a recall before the servers have its reference.
    AnswersUnderCover,
}

#[derive(Clone, Copy, Hash)]
enum Request {
    Spare(u8),
    Return(u8),
    Write,
}

#[derive(Clone, Copy, Hash)]
enum Reply {
    Lease { serial: u8, writes: [u8; 2] },
    Recall(u8),
}

#[derive(Clone, Copy, Hash)]
struct Record {
    serial: u8,
    is_spared: bool,
    is_recalled: bool,
}

/// All that the rule looks at.
#[derive(Clone, Default, Hash)]
pub struct State {
    /// Those that have run, of the mount and of the other writer.
    writes: [u8; 2],
    /// The mount's writes that have arrived, and wait for recalls: those that came while no lease was spared, and the rest.
    waiting: [u8; 2],
    given: u8,
    record: Option<Record>,
    requests: VecDeque<Request>,
    replies: VecDeque<Reply>,
    /// The rest is the mount's. This is that of its latest lease.
    serial: u8,
    sent: u8,
    /// The writes that its copy has, if it may read that.
    copy: Option<[u8; 2]>,
    /// If a reference rests on the lease, the other's writes when that began.
    cover: Option<u8>,
    /// A recall whose answer waits for the servers to have the reference.
    delayed: Option<u8>,
}

impl Model for SparedLeases {
    type State = State;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, next: &mut Next<State>) {
        self.home_steps(state, next);
        self.mount_steps(state, next);
    }

    /// A copy may be ahead by resolves, which only record what is decided.
    fn check(&self, state: &State) -> Result<(), Promise> {
        let [own, others] = state.writes;
        require(state.cover.is_none_or(|heard| heard == others), COVER_HOLDS)?;
        require(state.copy.is_none_or(|copy| copy[0] >= own && copy[1] == others), LEASE_IS_CURRENT)
    }
}

impl SparedLeases {
    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    fn home_steps(&self, state: &State, next: &mut Next<State>) {
        if let Some(&request) = state.requests.front() {
            next.step(format_args!("the home gets a request"), |it| {
                it.requests.pop_front();
                match (request, &mut it.record) {
                    (Request::Write, record) => {
                        it.waiting[usize::from(record.is_some_and(|it| it.is_spared))] += 1
                    }
                    (Request::Spare(serial), Some(record)) => {
                        record.is_spared |= record.serial <= serial || self.has(Flaw::SparesNewerLease)
                    }
                    (Request::Return(serial), record) => _ = record.take_if(|it| it.serial <= serial),
                    (Request::Spare(_), None) => {}
                }
            });
        }
        if state.given < EVENTS_MAX
            && state.waiting == [0; 2]
            && state.record.is_none_or(|it| !it.is_recalled)
        {
            next.step(format_args!("the home gives a lease"), |it| {
                it.given += 1;
                it.record = Some(Record { serial: it.given, is_spared: false, is_recalled: false });
                it.replies.push_back(Reply::Lease { serial: it.given, writes: it.writes });
            });
        }
        if let Some(record) = state.record.filter(|record| !record.is_recalled) {
            next.step(format_args!("the home recalls the lease"), |it| {
                it.record = Some(Record { is_recalled: true, ..record });
                it.replies.push_back(Reply::Recall(record.serial));
            });
        }
        for came_later in [false, true] {
            let (kind, spares) =
                (usize::from(came_later), came_later || self.has(Flaw::SparesForEarlierWrite));
            if state.waiting[kind] > 0 && state.record.is_none_or(|record| record.is_spared && spares) {
                next.step(format_args!("the mount's write runs"), |it| {
                    (it.waiting[kind], it.writes[0]) = (it.waiting[kind] - 1, it.writes[0] + 1)
                });
            }
        }
        if state.writes[1] == 0 && state.record.is_none_or(|it| it.is_spared && self.has(Flaw::SparesForAll))
        {
            next.step(format_args!("the other's write runs"), |it| it.writes[1] += 1);
        }
    }

    fn mount_steps(&self, state: &State, next: &mut Next<State>) {
        if let Some(&reply) = state.replies.front() {
            next.step(format_args!("the mount gets a reply"), |it| {
                it.replies.pop_front();
                match reply {
                    Reply::Lease { serial, writes } => (it.serial, it.copy) = (serial, Some(writes)),
                    Reply::Recall(serial) if it.cover.is_some() && !self.has(Flaw::AnswersUnderCover) => {
                        (it.copy, it.delayed) = (None, Some(serial))
                    }
                    Reply::Recall(serial) => {
                        it.copy = None;
                        it.requests.push_back(Request::Return(serial));
                    }
                }
            });
        }
        match (state.cover, state.copy) {
            (None, Some([_, others])) => {
                next.step(format_args!("a reference begins"), |it| it.cover = Some(others))
            }
            (None, None) => {}
            (Some(_), _) => next.step(format_args!("the servers have the reference"), |it| {
                it.cover = None;
                it.requests.extend(it.delayed.take().map(Request::Return));
            }),
        }
        for is_resolve in [false, true].into_iter().filter(|_| state.sent < EVENTS_MAX) {
            next.step(format_args!("the mount writes (a resolve: {is_resolve})"), |it| {
                it.sent += 1;
                it.requests.extend([Request::Spare(it.serial), Request::Write]);
                it.copy = it.copy.filter(|_| is_resolve || self.has(Flaw::ReadsPastOwnWrite));
                if is_resolve && !self.has(Flaw::LeavesCopyUnresolved) {
                    it.copy.iter_mut().for_each(|copy| copy[0] += 1);
                }
            });
        }
    }
}
