//! Leases: nobody answers from a cache once another client's write may count.
//!
//! One writer and one reader, with no queue: a server grants to either whenever the other does not hold
//! it. Clocks appear only as the order that they enforce. A client stops trusting a grant before its
//! server revokes it, and before a server that forgot it stops being young. Until then the client may
//! notice nothing. A lease that lapsed and was renewed is the same as one that never lapsed.

use sixfold_proto::{READ_QUORUM, SET_SIZE, WRITE_QUORUM};

use crate::search::{Model, Next, Promise, require};

/// While a reader trusts its cache, a write that it lacks is on two servers at most. Such a write is
/// not acknowledged, and no takeover keeps it.
pub const CACHE_IS_CURRENT: Promise = "a cache misses no write that is saved or may be kept";

/// Grants that must not be young when a tenure begins. Any four grants include one of these servers.
const SEASONED_MIN: usize = SET_SIZE - READ_QUORUM + 1;

const WRITER: usize = 0;
const READER: usize = 1;
const NAMES: [&str; 2] = ["the writer", "the reader"];

/// The bounds of a search.
#[derive(Clone, Copy, Debug)]
pub struct Leases {
    /// How many times servers restart, all within one lease if need be.
    pub restarts: u8,
    /// A rule to break.
    pub flaw: Option<Flaw>,
}

/// Ways to weaken the rules. Each breaks a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A server revokes a grant that its client still trusts.
    RevokeWithinLease,
    /// Young grants count like any others.
    IgnoreYouth,
    /// Only writers need grants that are not young.
    ReadersIgnoreYouth,
    /// A tenure begins on unexpired grants, without knowing that they stood together.
    BeginUnconfirmed,
    /// A late grant joins a tenure whose other leases have lapsed.
    JoinAfterLapse,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Grant {
    /// The server's view.
    stands: bool,
    /// The client's view.
    trusted: bool,
    young: bool,
    /// It showed the reader that the write is there.
    showed_write: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Server {
    grants: [Grant; 2],
    young: bool,
    /// The write names a grant that still stands here.
    open: bool,
    has_write: bool,
}

/// The whole system.
#[derive(Clone, Default, Hash)]
pub struct State {
    servers: [Server; SET_SIZE],
    serving: [bool; 2],
    written: bool,
    restarts: u8,
}

impl State {
    fn count(&self, client: usize, test: impl Fn(Grant) -> bool) -> usize {
        self.servers.iter().map(|server| server.grants[client]).filter(|&it| it.trusted && test(it)).count()
    }

    fn trusted(&self, client: usize) -> usize {
        self.count(client, |_| true)
    }
}

impl Model for Leases {
    type State = State;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, next: &mut Next<State>) {
        for client in [WRITER, READER] {
            if !state.serving[client] && self.may_begin(state, client) {
                next.step(format_args!("{} begins", NAMES[client]), |state| state.serving[client] = true);
            }
            (0..SET_SIZE).for_each(|number| self.grant_steps(state, number, client, next));
        }
        if state.serving[WRITER] && !state.written && state.trusted(WRITER) >= WRITE_QUORUM {
            next.step(format_args!("the writer sends its record"), |state| {
                state.written = true;
                state.servers.iter_mut().for_each(|server| server.open = server.grants[WRITER].stands);
            });
        }
        (0..SET_SIZE).for_each(|number| self.server_steps(state, number, next));
    }

    fn check(&self, state: &State) -> Result<(), Promise> {
        let reading = state.serving[READER] && state.trusted(READER) >= READ_QUORUM;
        let holders = state.servers.iter().filter(|server| server.has_write || server.open).count();
        require(!reading || holders <= SET_SIZE - READ_QUORUM, CACHE_IS_CURRENT)
    }

    fn sort(&self, state: &mut State) {
        state.servers.sort_unstable();
    }
}

impl Leases {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// The writer may begin on four grants, as a takeover does, and get its fifth late. The reader begins
    /// only on the version before the write, since no other can be stale.
    fn may_begin(&self, state: &State, client: usize) -> bool {
        let counts = |grant: Grant| (grant.stands || self.has(Flaw::BeginUnconfirmed)) && !grant.showed_write;
        let careless = self.has(Flaw::IgnoreYouth) || client == READER && self.has(Flaw::ReadersIgnoreYouth);
        let seasoned = state.count(client, |grant| counts(grant) && !grant.young);
        state.count(client, counts) >= READ_QUORUM && (seasoned >= SEASONED_MIN || careless)
    }

    /// Ends a tenure that is down to too few leases. Another may begin.
    fn review(&self, state: &mut State, client: usize) {
        state.serving[client] &= state.trusted(client) >= READ_QUORUM || self.has(Flaw::JoinAfterLapse);
    }

    fn grant_steps(&self, state: &State, number: usize, client: usize, next: &mut Next<State>) {
        let (server, name) = (state.servers[number], NAMES[client]);
        if !server.grants.iter().any(|grant| grant.stands) {
            next.step(format_args!("server {number} grants to {name}"), |state| {
                state.servers[number].grants[client] = Grant::default();
                self.review(state, client);
                let showed_write = server.has_write && client == READER;
                let grant = Grant { stands: true, trusted: true, young: server.young, showed_write };
                state.servers[number].grants[client] = grant;
            });
        }
        let grant = server.grants[client];
        if grant.trusted {
            next.step(format_args!("{name} gives up or loses its lease on server {number}"), |state| {
                let early = grant.stands && self.has(Flaw::RevokeWithinLease);
                let server = &mut state.servers[number];
                server.grants[client] =
                    if early { Grant { stands: false, ..grant } } else { Grant::default() };
                server.open &= client == READER;
                self.review(state, client);
            });
        }
    }

    fn server_steps(&self, state: &State, number: usize, next: &mut Next<State>) {
        let server = state.servers[number];
        if server.open {
            next.step(format_args!("server {number} accepts the record"), |state| {
                state.servers[number] = Server { open: false, has_write: true, ..server };
            });
        }
        if state.restarts < self.restarts {
            next.step(format_args!("server {number} restarts"), |state| {
                let grants = server.grants.map(|grant| Grant { stands: false, ..grant });
                state.servers[number] = Server { grants, young: true, open: false, ..server };
                state.restarts += 1;
            });
        }
        if server.young {
            next.step(format_args!("server {number} has been up for a lease"), |state| {
                let aged =
                    |it: Grant| if it.stands { Grant { young: false, ..it } } else { Grant::default() };
                state.servers[number] = Server { grants: server.grants.map(aged), young: false, ..server };
                [WRITER, READER].into_iter().for_each(|client| self.review(state, client));
            });
        }
    }
}
