//! Leases: nobody answers from a cache once another client's write may count.
//!
//! One writer and one reader, with no queue: a server grants to either whenever the other does not hold
//! it. Servers restart any number of times, and a client may notice nothing until its lease ends.
//!
//! Clocks appear only as the order that they enforce: a client stops trusting a grant before its server
//! revokes it, or has been up for a lease since forgetting it. A lease that lapsed and was renewed is the
//! same as one that never lapsed.

use sixfold_protocol::{READ_QUORUM, SET_SIZE, WRITE_QUORUM};

use crate::search::{Model, Next, Promise, require};

/// While a reader trusts its cache, a write that it lacks can reach two servers at most. Such a write is
/// not acknowledged, and no recovery keeps it.
pub const CACHE_IS_CURRENT: Promise = "a cache misses no write that is committed or may be kept";

const WRITER: usize = 0;
const READER: usize = 1;
const NAMES: [&str; 2] = ["the writer", "the reader"];

/// This model needs no bounds.
#[derive(Clone, Copy, Debug)]
pub struct Leases {
    /// A rule to break.
    pub flaw: Option<Flaw>,
}

/// Ways to weaken the rules. Each breaks a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A server revokes a grant that its client still trusts.
    RevokeWithinLease,
    /// A server that has just started grants at once.
    WelcomeAtOnce,
    /// A late grant joins a lock term whose other leases have lapsed.
    JoinAfterLapse,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Server {
    holder: Option<u8>,
    /// Which clients believe that they hold it.
    trusted: [bool; 2],
    /// It started less than a lease ago.
    young: bool,
    /// The write names a grant that still stands here.
    open: bool,
    has_write: bool,
    /// Its grant to the reader did not show the write.
    showed_old: bool,
}

/// The whole system.
#[derive(Clone, Default, Hash)]
pub struct State {
    servers: [Server; SET_SIZE],
    serving: [bool; 2],
    written: bool,
}

impl State {
    fn count(&self, test: impl Fn(&Server) -> bool) -> usize {
        self.servers.iter().filter(|server| test(server)).count()
    }

    fn trusted(&self, client: usize) -> usize {
        self.count(|server| server.trusted[client])
    }
}

impl Model for Leases {
    type State = State;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, next: &mut Next<State>) {
        // The writer may begin on four grants, as a recovery does, and get its fifth late. The reader
        // begins only on the version before the write, since no other can be stale.
        let grants = [state.trusted(WRITER), state.count(|server| server.showed_old)];
        for client in [WRITER, READER] {
            if !state.serving[client] && grants[client] >= READ_QUORUM {
                next.step(format_args!("{} begins", NAMES[client]), |state| state.serving[client] = true);
            }
            (0..SET_SIZE).for_each(|number| self.grant_steps(state, number, client, next));
        }
        if state.serving[WRITER] && !state.written && state.trusted(WRITER) >= WRITE_QUORUM {
            next.step(format_args!("the writer sends its log entry"), |state| {
                state.written = true;
                state.servers.iter_mut().for_each(|server| server.open = server.holder == Some(WRITER as u8));
            });
        }
        (0..SET_SIZE).for_each(|number| self.server_steps(state, number, next));
    }

    fn check(&self, state: &State) -> Result<(), Promise> {
        let reading = state.serving[READER] && state.trusted(READER) >= READ_QUORUM;
        let holders = state.count(|server| server.has_write || server.open);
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

    /// Ends a client's trust in a grant, and with it a lock term that is down to too few.
    fn distrust(&self, state: &mut State, number: usize, client: usize) {
        state.servers[number].trusted[client] = false;
        state.servers[number].showed_old &= client != READER;
        state.serving[client] &= state.trusted(client) >= READ_QUORUM || self.has(Flaw::JoinAfterLapse);
    }

    fn grant_steps(&self, state: &State, number: usize, client: usize, next: &mut Next<State>) {
        let (server, name) = (state.servers[number], NAMES[client]);
        if server.holder.is_none() && (!server.young || self.has(Flaw::WelcomeAtOnce)) {
            next.step(format_args!("server {number} grants to {name}"), |state| {
                let server = &mut state.servers[number];
                (server.holder, server.trusted[client]) = (Some(client as u8), true);
                if client == READER {
                    server.showed_old = !server.has_write;
                }
            });
        }
        if server.trusted[client] {
            next.step(format_args!("{name} stops trusting server {number}"), |state| {
                self.distrust(state, number, client);
            });
        }
        if server.holder == Some(client as u8)
            && (!server.trusted[client] || self.has(Flaw::RevokeWithinLease))
        {
            next.step(format_args!("server {number} ends its grant to {name}"), |state| {
                state.servers[number] = Server { holder: None, open: false, ..server };
            });
        }
    }

    fn server_steps(&self, state: &State, number: usize, next: &mut Next<State>) {
        let server = state.servers[number];
        if server.open {
            next.step(format_args!("server {number} accepts the log entry"), |state| {
                state.servers[number] = Server { open: false, has_write: true, ..server };
            });
        }
        next.step(format_args!("server {number} restarts"), |state| {
            state.servers[number] = Server { holder: None, young: true, open: false, ..server };
        });
        if server.young && !self.has(Flaw::WelcomeAtOnce) {
            next.step(format_args!("server {number} has been up for a lease"), |state| {
                state.servers[number].young = false;
                [WRITER, READER].into_iter().for_each(|client| self.distrust(state, number, client));
            });
        }
    }
}
