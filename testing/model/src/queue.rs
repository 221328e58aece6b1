//! The queue for a lock: however the votes split, everybody who can reach a quorum gets a turn.
//!
//! Three clients ask once each, and client 0 has the oldest ticket. Requests reach the servers in any
//! order. A holder is eager: it keeps the lock until it is recalled. No timer rescues anybody, except
//! that a silent client's leases run out. A client whose ticket is refused leaves all six queues and asks
//! again, so it is just a later client.

use sixfold_protocol::message::{Mode, Waiter};
use sixfold_protocol::{READ_QUORUM, SET_SIZE, WRITE_QUORUM};

use crate::search::{Model, Next, Promise, require};

/// A writer's turn overlaps nobody else's.
pub const ONE_WRITER: Promise = "a writer holds the lock alone";

const CLIENTS: usize = 3;

/// The bounds of a search.
#[derive(Clone, Copy, Debug)]
pub struct Queue {
    /// What each client asks for.
    pub modes: [Mode; CLIENTS],
    /// How many servers are down.
    pub down: usize,
    /// A client that may fall silent at any moment.
    pub mortal: Option<usize>,
    /// A rule to break.
    pub flaw: Option<Flaw>,
}

/// Ways to weaken the rules. Each ends in deadlock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A client keeps the grants that it has while it waits for the rest.
    NeverYield,
    /// A holder is told of the first waiter, but not of an older one that comes later.
    RecallOnce,
    /// A grant does not say that somebody is waiting already.
    GrantOmitsWaiter,
    /// A client that cannot reach a quorum keeps its grants from younger tickets.
    NeverGiveUp,
}

/// Where one client's request to one server has got to.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Place {
    Absent,
    Sent,
    Waiting,
    /// With what the holder has been told of waiters.
    Holding(Option<Waiter>),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Client {
    Asking,
    Serving,
    Done,
    Silent,
}

/// The whole system.
#[derive(Clone, Hash)]
pub struct State {
    /// Each server's lock table, by client.
    tables: [[Place; CLIENTS]; SET_SIZE],
    clients: [Client; CLIENTS],
}

impl Model for Queue {
    type State = State;

    fn start(&self) -> State {
        let table = |number| [if number < self.down { Place::Absent } else { Place::Sent }; CLIENTS];
        State { tables: std::array::from_fn(table), clients: [Client::Asking; CLIENTS] }
    }

    fn steps(&self, state: &State, next: &mut Next<State>) {
        for client in 0..CLIENTS {
            self.client_steps(state, client, next);
            for number in 0..SET_SIZE {
                let asking = state.clients[client] == Client::Asking && !self.has(Flaw::NeverYield);
                let (verb, place) = match state.tables[number][client] {
                    Place::Sent => ("reaches", Place::Waiting),
                    Place::Holding(Some(_)) if state.clients[client] == Client::Silent => {
                        ("is revoked by", Place::Absent)
                    }
                    Place::Holding(Some(Waiter::Older)) if asking => ("yields at", Place::Waiting),
                    _ => continue,
                };
                next.step(format_args!("client {client} {verb} server {number}"), |state| {
                    self.update(&mut state.tables[number], client, place);
                });
            }
        }
    }

    fn check(&self, state: &State) -> Result<(), Promise> {
        let serving = || (0..CLIENTS).filter(|&client| state.clients[client] == Client::Serving);
        require(
            serving().count() == 1 || serving().all(|client| self.modes[client] == Mode::Shared),
            ONE_WRITER,
        )
    }

    fn sort(&self, state: &mut State) {
        state.tables.sort_unstable();
    }

    fn is_finished(&self, state: &State) -> bool {
        (0..CLIENTS).all(|client| state.clients[client] != Client::Asking || self.is_hopeless(client))
    }
}

impl Queue {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn quorum(&self, client: usize) -> usize {
        if self.modes[client] == Mode::Shared { READ_QUORUM } else { WRITE_QUORUM }
    }

    fn is_hopeless(&self, client: usize) -> bool {
        SET_SIZE - self.down < self.quorum(client)
    }

    fn client_steps(&self, state: &State, client: usize, next: &mut Next<State>) {
        let places = state.tables.map(|table| table[client]);
        let grants = places.iter().filter(|place| matches!(place, Place::Holding(_))).count();
        let recalled = places.iter().any(|place| matches!(place, Place::Holding(Some(_))));
        let (asking, serving) =
            (state.clients[client] == Client::Asking, state.clients[client] == Client::Serving);
        if asking && grants >= self.quorum(client) {
            next.step(format_args!("client {client} begins"), |state| {
                state.clients[client] = Client::Serving
            });
        }
        if recalled && (serving || asking && self.is_hopeless(client) && !self.has(Flaw::NeverGiveUp)) {
            next.step(format_args!("client {client} lets go"), |state| {
                state.clients[client] = Client::Done;
                state.tables.iter_mut().for_each(|table| self.update(table, client, Place::Absent));
            });
        }
        if self.mortal == Some(client) && (asking || serving) {
            next.step(format_args!("client {client} falls silent"), |state| {
                state.clients[client] = Client::Silent
            });
        }
    }

    /// Moves one client in a table. The server then grants, oldest first, and recalls whoever is in the way.
    fn update(&self, table: &mut [Place; CLIENTS], client: usize, place: Place) {
        table[client] = place;
        let before = *table;
        while let Some(waiter) = table.iter().position(|&place| place == Place::Waiting) {
            let mut blocked = false;
            for holder in 0..CLIENTS {
                let Place::Holding(told) = &mut table[holder] else { continue };
                if self.modes[holder].max(self.modes[waiter]) == Mode::Exclusive {
                    blocked = true;
                    let untold = match self.flaw {
                        Some(Flaw::RecallOnce) => told.is_some(),
                        Some(Flaw::GrantOmitsWaiter) => before[holder] == Place::Waiting,
                        _ => false,
                    };
                    let age = if waiter < holder { Waiter::Older } else { Waiter::Younger };
                    *told = if untold { *told } else { Some(told.map_or(age, |told| told.min(age))) };
                }
            }
            if blocked {
                return;
            }
            table[waiter] = Place::Holding(None);
        }
    }
}
