//! Log entries and recovery: what is committed stays committed, and what was read stands.
//!
//! This model has no lock table, and so allows more than any real one would. Anybody may write on top
//! of any committed version at any time, however stale, and anybody may take over. That covers
//! overlapping lock terms, revoked grants and late ones. A client that dies just takes no more steps.
//! Only the reader relies on its grants, in the way that [`leases`](crate::leases) justifies.

pub mod recovery;
pub mod state;

use sixfold_protocol::{DATA_FRAGMENTS, READ_QUORUM, SET_SIZE, WRITE_QUORUM};

use self::state::{Disk, Id, Kind, Log, LogEntry, Server, State};
use crate::search::{Model, Next, Promise, require};
use crate::set::Set;

/// Committed entries and decided recovery entries lie on one chain, which every recovery extends.
pub const ONE_CHAIN: Promise = "what is committed or decided stays, in order";
/// A reader misses no acknowledged write, and no recovery contradicts it.
pub const READS_STAND: Promise = "what was read stays, and what was absent stays absent";
/// Six servers can decide; so can five unless one restarted, and four that agree.
pub const DECIDABLE: Promise = "a recovery waits only when it must";
/// Four servers have the fragments of whatever a repair copies, or a recovery that must decide builds on.
pub const DECODABLE: Promise = "the committed version can be decoded";

/// A server keeps only its newest recovery entry, and takes from it the change of an earlier one that was committed.
pub const REPEATED: Promise =
    "a recovery entry repeats whatever is decided in an epoch between its base's and its own";

/// The bounds of a search.
#[derive(Clone, Copy, Debug, Default)]
pub struct LogEntries {
    /// How many ordinary log entries are made.
    pub writes: usize,
    /// Whether they may be bulk, and may leave one server out of their members.
    pub varied: bool,
    /// How many recoveries write a recovery entry. One more is tried, with every quorum, in every state.
    pub recoveries: usize,
    /// How many promises a slow recovery may get before the rest.
    pub early_promises: usize,
    /// Whether one server may restart, with any disk that it ever had.
    pub rollback: bool,
    /// A rule to break.
    pub flaw: Option<Flaw>,
}

/// Ways to weaken the rules. Each breaks a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A write is acknowledged once it is on four servers.
    CommitOnFour,
    /// A server accepts a log entry under a grant that has ended.
    NoFencing,
    /// A server that accepts a recovery entry throws away the log entries that were prepared.
    RecoveryEntryDiscardsPrepared,
    /// A server makes no use of the recovery entry for which it has dropped an earlier one.
    AdoptedEntryIsLost,
    /// A server that learns a committed version drops a prepared recovery entry from a later epoch.
    LearningDropsRecoveryEntry,
    /// A server that could learn a decided recovery entry in one step makes its copy partial instead.
    RepairToUncommittedRecoveryEntry,
    /// A reader ignores the promises in its grants.
    InSyncIgnoresPromise,
    /// A reader serves from any log entry that is last on four servers.
    ReadUndecided,
    /// A recovery allows for a lost disk even though no server has restarted.
    TrustNobody,
    /// A recovery keeps a log entry that two servers hold.
    KeepOnTwo,
    /// A recovery drops whatever it does not keep.
    NeverWait,
    /// A recovery believes a restarted server that says it never had a log entry.
    TrustRestartedServer,
    /// A recovery adopts the recovery entry with the lowest epoch.
    AdoptOldestRecoveryEntry,
    /// A server promises an epoch that it has promised before.
    PromiseEpochTwice,
    /// A recovery counts promises made under grants that arrived after it began.
    PromiseUnderLateGrants,
}

impl Model for LogEntries {
    type State = State;

    fn start(&self) -> State {
        let mut state = State::default();
        state.log.push(LogEntry { accepts: WRITE_QUORUM as u8, ..LogEntry::default() });
        state
    }

    fn steps(&self, state: &State, next: &mut Next<State>) {
        self.write_steps(state, next);
        self.recovery_steps(state, next);
        self.read_steps(state, next);
        for (number, server) in state.numbered() {
            // A twin would only lead to the same states under other names.
            if !state.servers[..usize::from(number)].contains(server) {
                self.server_steps(state, number, server, next);
            }
        }
    }

    fn check(&self, state: &State) -> Result<(), Promise> {
        let log = &state.log;
        let decided: Set = log.ids().filter(|&id| self.is_decided(log, id)).collect();
        let stands = |earlier: Id, later: Id| {
            let writes_then = log[later].writes.filter(|id| log.version(id) <= log.version(earlier));
            writes_then == log[earlier].writes && (earlier == later || log[earlier].seq < log[later].seq)
        };
        let tips = self.try_recoveries(state)?;
        // Repair is one step here. In truth every server that lacks a committed version may be partial.
        let targets = decided
            .filter(|id| self.is_committed(log, id) || self.has(Flaw::RepairToUncommittedRecoveryEntry));
        let sources = |id| state.servers_where(|server| self.can_supply(log, server.disk, id)).count();
        require(targets.iter().all(|id| sources(id) >= DATA_FRAGMENTS), DECODABLE)?;
        for earlier in decided.iter() {
            let later = decided.filter(|id| log.version(id) > log.version(earlier));
            require(later.iter().chain(tips.iter()).all(|id| stands(earlier, id)), ONE_CHAIN)?;
        }
        for (earlier, later) in
            decided.iter().flat_map(|earlier| log.ids().map(move |later| (earlier, later)))
        {
            let change = |id: Id| (log[id].kind, log[id].prev, log[id].writes);
            require(!log.repeats(later, earlier) || change(later) == change(earlier), REPEATED)?;
        }
        let Some((shown, absent)) = state.read else { return Ok(()) };
        let agrees = |tip| stands(shown, tip) && !absent.iter().any(|id| log[tip].writes.has(id));
        require(tips.iter().all(agrees), READS_STAND)
    }

    fn sort(&self, state: &mut State) {
        for server in &mut state.servers {
            let Server { disk, open, .. } = *server;
            server.open = open.filter(|id| Self::is_ahead(&state.log, id, disk));
        }
        state.servers.sort_unstable();
    }
}

impl LogEntries {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Whether a disk has the fragments of a committed version, once it has heard that the version is committed.
    fn can_supply(&self, log: &Log, disk: Disk, id: Id) -> bool {
        log.has_fragments(disk, id) || log.repeats(disk.last, id) && !self.has(Flaw::AdoptedEntryIsLost)
    }

    /// Tries a recovery with every quorum, and returns the versions that they would keep.
    fn try_recoveries(&self, state: &State) -> Result<Set, Promise> {
        let enough =
            if state.servers.iter().any(|server| server.restarted) { SET_SIZE } else { WRITE_QUORUM };
        let mut tips = Set::default();
        for quorum in Set::quorums(READ_QUORUM) {
            let reports = state.reports(quorum);
            let disks = || reports.iter().flatten().map(|report| report.disk);
            let may_wait =
                quorum.count() < enough && disks().map(|disk| disk.last).collect::<Set>().count() > 1;
            let Some(verdict) = self.decide(state, &reports) else {
                require(may_wait, DECIDABLE)?;
                continue;
            };
            let sources = || disks().filter(|&disk| self.can_supply(&state.log, disk, verdict.prev)).count();
            require(may_wait || sources() >= DATA_FRAGMENTS, DECODABLE)?;
            tips = tips.with(verdict.tip);
        }
        Ok(tips)
    }

    fn is_committed(&self, log: &Log, id: Id) -> bool {
        usize::from(log[id].accepts) >= WRITE_QUORUM - usize::from(self.has(Flaw::CommitOnFour))
    }

    fn is_decided(&self, log: &Log, id: Id) -> bool {
        self.is_committed(log, id) || log.is_recovery_entry(id) && usize::from(log[id].accepts) >= READ_QUORUM
    }

    /// Whether a disk has yet to pass a log entry by. Once it has, it can never accept it.
    fn is_ahead(log: &Log, id: Id, disk: Disk) -> bool {
        log[id].epoch >= disk.promised
            && (log[id].epoch, log[id].seq) > (log[disk.committed].epoch, log[disk.committed].seq)
    }

    /// A write builds on a committed version, or is pipelined behind another write.
    fn write_steps(&self, state: &State, next: &mut Next<State>) {
        let (log, id) = (&state.log, state.log.next_id());
        if log.ids().skip(1).filter(|&id| !log.is_recovery_entry(id)).count() == self.writes {
            return;
        }
        let (kinds, members_min): (&[_], _) =
            if self.varied { (&[Kind::Small, Kind::Bulk], WRITE_QUORUM) } else { (&[Kind::Small], SET_SIZE) };
        for prev in log.ids().filter(|&prev| self.is_committed(log, prev) || !log.is_recovery_entry(prev)) {
            let LogEntry { epoch, seq, writes, .. } = log[prev];
            for (&kind, members) in
                kinds.iter().flat_map(|kind| Set::quorums(members_min).map(move |it| (kind, it)))
            {
                next.step(format_args!("{kind:?} log entry {id} on {prev} goes to {members:?}"), |state| {
                    state.log.push(LogEntry {
                        epoch,
                        seq: seq + 1,
                        prev,
                        kind,
                        writes: writes.with(id),
                        accepts: 0,
                    });
                    for number in members.iter() {
                        let server = state.server(number);
                        let run = &mut server.member[usize::from(server.restarted)];
                        (*run, server.open) = (run.with(id), server.open.with(id));
                    }
                });
            }
        }
    }

    /// The usual case, on four servers. A fifth would only fence more. One read is enough, because it
    /// changes nothing and can happen at any moment.
    fn read_steps(&self, state: &State, next: &mut Next<State>) {
        let log = &state.log;
        for version in log.ids().filter(|_| state.read.is_none()) {
            let usable = self.is_committed(log, version)
                || log.is_recovery_entry(version)
                || self.has(Flaw::ReadUndecided);
            let absent: Set =
                log.ids().filter(|&id| log[id].writes.has(id) && !log[version].writes.has(id)).collect();
            let says_nothing_new = absent.count() == 0 && self.is_decided(log, version);
            let in_sync = state.servers_where(|server| {
                let promised_later = server.disk.promised > log[version].epoch;
                server.disk.last == version && (!promised_later || self.has(Flaw::InSyncIgnoresPromise))
            });
            if !usable || says_nothing_new || in_sync.count() < READ_QUORUM {
                continue;
            }
            for quorum in Set::quorums(READ_QUORUM).filter(|it| it.count() == READ_QUORUM) {
                if quorum.iter().all(|number| in_sync.has(number)) {
                    next.step(format_args!("a reader sees {version} on {quorum:?}"), |state| {
                        state.read = Some((version, absent));
                        quorum
                            .iter()
                            .filter(|_| !self.has(Flaw::NoFencing))
                            .for_each(|it| state.server(it).abort_watermark());
                    });
                }
            }
        }
    }

    fn server_steps(&self, state: &State, number: u8, server: &Server, next: &mut Next<State>) {
        let log = &state.log;
        for id in log.ids() {
            if let Some(disk) = self.accept(log, id, server.disk).filter(|_| server.open.has(id)) {
                next.step(format_args!("server {number} accepts {id}"), |state| {
                    let server = state.server(number);
                    (server.disk, server.open) = (disk, server.open.filter(|other| other != id));
                    if !self.is_committed(log, id) {
                        state.log.count_accept(id);
                    }
                });
            }
            if self.is_committed(log, id) && log.version(id) > log.version(server.disk.committed) {
                next.step(format_args!("server {number} hears that {id} is committed"), |state| {
                    state.server(number).disk = self.hear(log, id, server.disk);
                });
            } else if self.is_decided(log, id)
                && !log.has_fragments(server.disk, id)
                && !log.repeats(server.disk.last, id)
            {
                next.step(format_args!("server {number} learns recovery entry {id}"), |state| {
                    state.server(number).disk = self.hear(log, id, server.disk);
                    state.log.count_accept(id);
                });
            }
        }
        if let Some(disk) = server.backup {
            next.step(format_args!("server {number} restarts from its backup"), |state| {
                let server = state.server(number);
                (server.disk, server.backup, server.restarted) = (disk, None, true);
                server.abort_watermark();
            });
        } else if self.rollback && state.servers.iter().all(|it| it.backup.is_none() && !it.restarted) {
            next.step(format_args!("server {number} is backed up"), |state| {
                state.server(number).backup = Some(server.disk);
            });
        }
    }

    fn accept(&self, log: &Log, id: Id, disk: Disk) -> Option<Disk> {
        let LogEntry { epoch, prev, .. } = log[id];
        if !Self::is_ahead(log, id, disk) {
            None
        } else if log.is_recovery_entry(id) {
            let replaced = disk.superseded.iter().chain(log.prepared(disk).iter());
            let is_kept =
                |&id: &Id| !log.is_recovery_entry(id) && !self.has(Flaw::RecoveryEntryDiscardsPrepared);
            let superseded = replaced.filter(is_kept).collect();
            let fits = log.version(disk.committed) >= log.version(prev);
            fits.then_some(Disk { last: id, promised: epoch, superseded, ..disk })
        } else {
            // Nobody writes on a recovery entry before it is committed, and the log entry carries that news.
            let informed = if log.is_recovery_entry(prev) { self.hear(log, prev, disk) } else { disk };
            (disk.last == prev).then_some(Disk { last: id, promised: epoch, ..informed })
        }
    }

    /// Applies the log entries up to a committed one, or else learns it or repairs to it.
    fn hear(&self, log: &Log, id: Id, disk: Disk) -> Disk {
        let later_recovery_entry =
            log[disk.last].epoch > log[id].epoch && !self.has(Flaw::LearningDropsRecoveryEntry);
        let last = if log.prepared(disk).has(id) || later_recovery_entry { disk.last } else { id };
        let superseded = disk.superseded.filter(|other| log.version(other) > log.version(id));
        Disk { committed: id, last, promised: disk.promised.max(log[id].epoch), superseded }
    }
}
