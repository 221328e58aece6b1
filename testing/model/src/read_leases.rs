//! Read leases: a mount never answers from a leased copy once somebody else's write is acknowledged.
//!
//! One inode, its home, six servers, one mount or two, and another writer. Servers and the home restart, drives are
//! replaced, connections break, and any lease may expire. The rules have the numbers of "Read leases" in
//! `docs/design/read-leases.md`. Rules 1 to 8 are modelled, with a lease that covers the whole inode. The rest bear only on delay.
//!
//! Time is only an order. A renewal lasts until the fourth latest of the home's six session leases, as they stood when
//! it was sent, so it is good until fewer than four of those are left. Only a mount's latest renewal is tracked: a
//! history in which an earlier one does harm is also a history in which the later one was never sent.

use sixfold_protocol::{READ_QUORUM, SET_SIZE, WRITE_QUORUM};

use crate::search::{Model, Next, Promise, require};

/// A mount may use a leased copy until the deadline of the renewal that it last received.
pub const LEASE_IS_CURRENT: Promise = "no mount answers from a lease on data that has changed";

const MOUNTS_MAX: usize = 2;
const IN_FLIGHT_MAX: usize = 4;

/// The bounds of a search.
#[derive(Clone, Copy, Debug)]
pub struct ReadLeases {
    /// One or two.
    pub mounts: usize,
    /// The most messages on their way from the home to one mount, up to four.
    pub in_flight: usize,
    /// The most restarts, replaced drives and broken connections, if there is a limit. Expiries are never limited.
    pub faults: Option<u8>,
    /// A rule to break.
    pub flaw: Option<Flaw>,
}

/// Ways to weaken the rules. Each breaks the promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Rule 1. A renewal has a fixed length, whatever is left of the home's session leases.
    FixedLength,
    /// Rule 1. A renewal lasts until the third latest of the home's session leases ends.
    ThirdLatest,
    /// Rule 2. The home gives a lease under three grants.
    LeasesUnderThree,
    /// Rule 2. The answer that gives a lease leaves the mount's earlier deadline in force.
    KeepsEarlierDeadline,
    /// Rule 3. A renewal can overtake a recall, as it could on a second connection.
    RenewalOvertakes,
    /// Rule 4. A mount keeps its leases in a new session with the home.
    LeasesOutliveSession,
    /// Rule 5. The home renews although it has lost a leased inode's quorum and has not sent the recall.
    RenewsBeforeRecall,
    /// Rule 5. A home that has lost its quorum locks again, and goes on renewing the leases that it gave before.
    LeasesOutliveTerm,
    /// Rule 6. The answer to an earlier recall counts for a later one.
    UnnumberedRecalls,
    /// Rule 6. The home forgets a mount's leases when the connection closes.
    ClosingEndsLeases,
    /// Rule 7. The home writes as soon as it has sent its recalls.
    WritesDuringRecall,
    /// Rule 7. A home that has fewer than four grants releases them without a recall.
    ReleasesWithoutQuorum,
    /// Rule 8. A home's new session frees the grants of its old one at once.
    NewSessionFrees,
    /// Rule 8. A server grants as soon as it has restarted.
    RestartDoesNotWait,
    /// Rule 8. A server grants as soon as its drive has been replaced.
    DriveDoesNotWait,
}

/// A server's grant, as the server sees it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Grant {
    /// The other writer may have it at any time.
    #[default]
    Free,
    /// By the home.
    Held,
    /// Given to nobody, until the session lease from before a new session, a restart or a drive's loss has ended.
    Withheld,
}

/// Which of the home's session leases at a server a mount's deadline rests on.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Basis {
    #[default]
    None,
    /// That of the present session.
    Present,
    /// The one that a withheld grant waits for.
    Former,
    /// One that the server does not wait for, so it may last for any time.
    Unwatched,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Server {
    grant: Grant,
    /// The home got the grant, and has not heard that it ended.
    is_believed: bool,
    /// The home's session lease here has run out.
    is_expired: bool,
    /// For each mount.
    basis: [Basis; MOUNTS_MAX],
}

impl Server {
    fn rebase(&mut self, from: Basis, to: Basis) {
        self.basis.iter_mut().filter(|basis| **basis == from).for_each(|basis| *basis = to);
    }

    /// Makes the server forget the home's grant, and the home know it.
    fn forget_grant(&mut self, withholds: bool) {
        let waits = withholds && self.grant != Grant::Withheld;
        self.rebase(Basis::Present, if waits { Basis::Former } else { Basis::Unwatched });
        self.is_believed = false;
        if self.grant != Grant::Withheld {
            self.grant = if withholds { Grant::Withheld } else { Grant::Free };
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Message {
    Lease { is_stale: bool },
    Recall,
    Renewal,
}

/// What the home knows of a mount's lease.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Record {
    #[default]
    None,
    Given,
    Recalled,
}

#[derive(Clone, Copy, Default, Hash)]
struct Mount {
    record: Record,
    /// From the home, oldest first. There is room for the two that one step may add beyond the bound.
    in_flight: [Option<Message>; IN_FLIGHT_MAX + 2],
    /// The home has closed the connection, which the mount may not know.
    is_closed: bool,
    has_lease: bool,
    is_stale: bool,
}

impl Mount {
    fn send(&mut self, message: Message) {
        if !self.is_closed {
            self.in_flight[self.messages()] = Some(message);
        }
    }

    fn messages(&self) -> usize {
        self.in_flight.iter().flatten().count()
    }

    fn remove(&mut self, at: usize) -> Option<Message> {
        let message = self.in_flight[at].take();
        self.in_flight[at..].rotate_left(1);
        message
    }

    fn last(&self, message: Message) -> Option<usize> {
        self.in_flight.iter().rposition(|&place| place == Some(message))
    }
}

/// The whole system.
#[derive(Clone, Default, Hash)]
pub struct State {
    servers: [Server; SET_SIZE],
    mounts: [Mount; MOUNTS_MAX],
    faults_left: Option<u8>,
}

impl State {
    fn count(&self, test: impl Fn(&Server) -> bool) -> usize {
        self.servers.iter().filter(|server| test(server)).count()
    }

    fn believed_grants(&self) -> usize {
        self.count(|server| server.is_believed)
    }

    fn unexpired_grants(&self) -> usize {
        self.count(|server| server.is_believed && !server.is_expired)
    }

    fn has_record(&self, record: Record) -> bool {
        self.mounts.iter().any(|mount| mount.record == record)
    }

    fn is_leased(&self) -> bool {
        self.has_record(Record::Given) || self.has_record(Record::Recalled)
    }

    fn end_renewal(&mut self, mount: usize) {
        self.servers.iter_mut().for_each(|server| server.basis[mount] = Basis::None);
        if let Some(at) = self.mounts[mount].last(Message::Renewal) {
            self.mounts[mount].remove(at);
        }
    }

    /// Makes every leased copy stale, also those that are on their way.
    fn write(&mut self) {
        for mount in &mut self.mounts {
            mount.is_stale = mount.has_lease;
            for message in mount.in_flight.iter_mut().flatten() {
                if let Message::Lease { is_stale } = message {
                    *is_stale = true;
                }
            }
        }
    }
}

impl Model for ReadLeases {
    type State = State;

    fn start(&self) -> State {
        assert!(self.mounts <= MOUNTS_MAX && self.in_flight <= IN_FLIGHT_MAX, "the bounds are too large");
        State { faults_left: self.faults, ..State::default() }
    }

    fn steps(&self, state: &State, next: &mut Next<State>) {
        // A step that would pass the bound is taken, and the history ends there.
        if state.mounts.iter().any(|mount| mount.messages() > self.in_flight) {
            return;
        }
        // Of servers that are alike, one stands for all.
        let servers = (0..SET_SIZE).filter(|&at| !state.servers[..at].contains(&state.servers[at]));
        servers.clone().for_each(|number| self.grant_steps(state, number, next));
        (0..self.mounts).for_each(|number| self.lease_steps(state, number, next));
        (0..self.mounts).for_each(|number| self.mount_steps(state, number, next));
        if state.faults_left != Some(0) {
            self.fault_steps(servers, next);
        }

        let is_recalled = !state.has_record(Record::Given) && self.has(Flaw::WritesDuringRecall);
        if state.unexpired_grants() >= WRITE_QUORUM && (!state.is_leased() || is_recalled) {
            next.step(format_args!("the home writes"), State::write);
        }
        if state.count(|server| server.grant == Grant::Free) >= WRITE_QUORUM {
            next.step(format_args!("another client locks, writes and releases"), State::write);
        }
    }

    fn check(&self, state: &State) -> Result<(), Promise> {
        state.mounts.iter().enumerate().try_for_each(|(number, mount)| {
            let is_in_force = self.is_renewed(state, number) && mount.last(Message::Renewal).is_none();
            require(!(mount.is_stale && is_in_force), LEASE_IS_CURRENT)
        })
    }

    fn sort(&self, state: &mut State) {
        state.servers.sort_unstable();
    }
}

impl ReadLeases {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Rule 1: whether the deadline of the mount's latest renewal is still ahead.
    fn is_renewed(&self, state: &State, mount: usize) -> bool {
        let needed = READ_QUORUM - usize::from(self.has(Flaw::ThirdLatest));
        state.count(|server| server.basis[mount] != Basis::None) >= needed
    }

    fn renew(&self, state: &mut State, mount: usize) {
        state.end_renewal(mount);
        let basis = if self.has(Flaw::FixedLength) { Basis::Unwatched } else { Basis::Present };
        for server in state.servers.iter_mut().filter(|server| !server.is_expired) {
            server.basis[mount] = basis;
        }
        state.mounts[mount].send(Message::Renewal);
        self.forget_passed_renewals(state);
    }

    fn forget_passed_renewals(&self, state: &mut State) {
        for mount in 0..self.mounts {
            if !self.is_renewed(state, mount) {
                state.end_renewal(mount);
            }
        }
    }

    /// Rule 8: the grant outlasts the session that got it.
    fn end_session(&self, server: &mut Server) {
        server.forget_grant(server.grant == Grant::Held && !self.has(Flaw::NewSessionFrees));
        server.is_expired = true;
    }

    /// Between the home and one server.
    fn grant_steps(&self, state: &State, number: usize, next: &mut Next<State>) {
        let server = state.servers[number];
        let has_quorum = state.unexpired_grants() >= READ_QUORUM;
        // Rule 5.
        let may_lock = has_quorum || !state.has_record(Record::Given) || self.has(Flaw::LeasesOutliveTerm);
        if server.grant == Grant::Free && !server.is_expired && may_lock {
            next.step(format_args!("server {number} grants to the home"), |state| {
                state.servers[number].grant = Grant::Held;
                state.servers[number].is_believed = true;
            });
        }
        // Rule 7.
        let may_release = !state.is_leased() || !has_quorum && self.has(Flaw::ReleasesWithoutQuorum);
        if server.grant == Grant::Held && may_release {
            next.step(format_args!("the home releases the grant of server {number}"), |state| {
                state.servers[number].grant = Grant::Free;
                state.servers[number].is_believed = false;
            });
        }
        if server.is_expired {
            // The news of a revoked grant comes before the pong.
            next.step(format_args!("the home renews its session with server {number}"), |state| {
                state.servers[number].is_expired = false;
                state.servers[number].is_believed &= server.grant == Grant::Held;
            });
        } else {
            next.step(format_args!("the home's session lease at server {number} ends"), |state| {
                state.servers[number].is_expired = true;
                state.servers[number].rebase(Basis::Present, Basis::None);
                self.forget_passed_renewals(state);
            });
        }
        if server.grant == Grant::Held && server.is_expired {
            next.step(format_args!("server {number} revokes its grant"), |state| {
                state.servers[number].grant = Grant::Free;
            });
        }
        if server.grant == Grant::Withheld {
            next.step(format_args!("server {number} has waited for a lease"), |state| {
                state.servers[number].grant = Grant::Free;
                state.servers[number].rebase(Basis::Former, Basis::None);
                self.forget_passed_renewals(state);
            });
        }
    }

    /// What the home does about one mount.
    fn lease_steps(&self, state: &State, number: usize, next: &mut Next<State>) {
        let mount = state.mounts[number];
        // Rule 2.
        let needed = READ_QUORUM - usize::from(self.has(Flaw::LeasesUnderThree));
        if state.unexpired_grants() >= needed && mount.record == Record::None && !mount.is_closed {
            next.step(format_args!("the home gives mount {number} a lease"), |state| {
                if !self.has(Flaw::KeepsEarlierDeadline) {
                    self.renew(state, number);
                }
                state.mounts[number].record = Record::Given;
                state.mounts[number].send(Message::Lease { is_stale: false });
            });
        }
        // Rule 5.
        let owes_recall = mount.record == Record::Given && state.believed_grants() < READ_QUORUM;
        if !mount.is_closed && (!owes_recall || self.has(Flaw::RenewsBeforeRecall)) {
            next.step(format_args!("the home sends mount {number} a renewal"), |state| {
                self.renew(state, number)
            });
        }
        if mount.record == Record::Given {
            next.step(format_args!("the home recalls the lease of mount {number}"), |state| {
                state.mounts[number].record = Record::Recalled;
                state.mounts[number].send(Message::Recall);
            });
        }
        // Rule 6.
        if mount.record == Record::Recalled {
            let recall = mount.last(Message::Recall);
            if !mount.is_closed && recall.is_none() {
                next.step(format_args!("the home hears the answer of mount {number}"), |state| {
                    state.mounts[number].record = Record::None;
                });
            }
            next.step(format_args!("the renewals before the recall to mount {number} run out"), |state| {
                state.mounts[number].record = Record::None;
                if mount.is_closed || mount.last(Message::Renewal) < recall {
                    state.end_renewal(number);
                }
            });
        }
    }

    fn mount_steps(&self, state: &State, number: usize, next: &mut Next<State>) {
        let before = state.mounts[number];
        if before.messages() > 0 {
            // Rule 3.
            let overtakes = before.has_lease && self.has(Flaw::RenewalOvertakes);
            let at = before.last(Message::Renewal).filter(|_| overtakes).unwrap_or(0);
            next.step(format_args!("mount {number} handles a message"), |state| {
                let mount = &mut state.mounts[number];
                match mount.remove(at) {
                    Some(Message::Lease { is_stale }) => (mount.has_lease, mount.is_stale) = (true, is_stale),
                    Some(Message::Recall) => {
                        (mount.has_lease, mount.is_stale) = (false, false);
                        if self.has(Flaw::UnnumberedRecalls) && mount.record == Record::Recalled {
                            mount.record = Record::None;
                        }
                    }
                    Some(Message::Renewal) | None => {}
                }
            });
        }
        if before.is_closed {
            // Rule 4.
            next.step(format_args!("mount {number} opens a new session"), |state| {
                let Mount { has_lease, is_stale, .. } =
                    if self.has(Flaw::LeasesOutliveSession) { before } else { Mount::default() };
                state.mounts[number] = Mount { has_lease, is_stale, ..Mount::default() };
                state.end_renewal(number);
            });
        }
    }

    fn fault_steps(&self, servers: impl Iterator<Item = usize>, next: &mut Next<State>) {
        let mut fault = |name: std::fmt::Arguments, change: &dyn Fn(&mut State)| {
            next.step(name, |state| {
                state.faults_left = state.faults_left.map(|left| left - 1);
                change(state);
            });
        };
        for number in servers {
            fault(format_args!("the home reconnects to server {number}"), &|state| {
                self.end_session(&mut state.servers[number]);
            });
            fault(format_args!("server {number} restarts"), &|state| {
                state.servers[number].forget_grant(!self.has(Flaw::RestartDoesNotWait));
                state.servers[number].is_expired = true;
            });
            fault(format_args!("server {number} has its drive replaced"), &|state| {
                state.servers[number].forget_grant(!self.has(Flaw::DriveDoesNotWait));
            });
        }
        for number in 0..self.mounts {
            fault(format_args!("the home's connection to mount {number} closes"), &|state| {
                state.mounts[number].is_closed = true;
                if self.has(Flaw::ClosingEndsLeases) {
                    state.mounts[number].record = Record::None;
                }
            });
        }
        fault(format_args!("the home restarts"), &|state| {
            state.servers.iter_mut().for_each(|server| self.end_session(server));
            for mount in &mut state.mounts[..self.mounts] {
                (mount.record, mount.is_closed) = (Record::None, true);
            }
        });
    }
}
