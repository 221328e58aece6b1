//! One inode's log entries, and what each of its six servers holds of them.

use std::iter::successors;
use std::ops::Index;

use sixfold_protocol::SET_SIZE;

use crate::set::Set;

/// Numbers log entries in the order of their making. Log entry 0 is the empty inode.
pub type Id = u8;

/// How much of its data a log entry gives each server.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
#[repr(u8)]
pub enum Kind {
    /// Its own fragments, and perhaps a neighbour's, so that any three servers can decode it.
    #[default]
    Small,
    /// Its own fragments, so that it takes four.
    Bulk,
    /// All of it.
    RecoveryEntry,
}

/// A log entry, without its data.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct LogEntry {
    /// The epoch in its version.
    pub epoch: u8,
    /// The sequence number in its version.
    pub seq: u8,
    /// What it builds on.
    pub prev: Id,
    /// What it carries.
    pub kind: Kind,
    /// The writes that the inode contains at this version.
    pub writes: Set,
    /// How many servers have accepted it, counted until it is committed. No server knows this.
    pub accepts: u8,
}

/// Every log entry made so far.
#[derive(Clone, Default, Hash)]
pub struct Log {
    entries: [LogEntry; 8],
    count: u8,
}

impl Log {
    /// The log entries, oldest first.
    pub fn ids(&self) -> impl Iterator<Item = Id> + use<> {
        0..self.count
    }

    /// The id that the next log entry will get.
    pub(super) fn next_id(&self) -> Id {
        self.count
    }

    pub(super) fn push(&mut self, entry: LogEntry) {
        self.entries[usize::from(self.count)] = entry;
        self.count += 1;
    }

    pub(super) fn count_accept(&mut self, id: Id) {
        self.entries[usize::from(id)].accepts += 1;
    }

    /// Sorts as a real version does. The id stands in for the lock term.
    pub fn version(&self, id: Id) -> (u8, u8, Id) {
        (self[id].epoch, self[id].seq, id)
    }

    /// Whether a log entry is a recovery's verdict.
    pub fn is_recovery_entry(&self, id: Id) -> bool {
        self[id].kind == Kind::RecoveryEntry
    }

    /// The log entries that are prepared on a disk.
    pub fn prepared(&self, disk: Disk) -> Set {
        successors(Some(disk.last), |&id| (!self.is_recovery_entry(id)).then_some(self[id].prev))
            .take_while(|&id| id != disk.committed)
            .collect()
    }

    /// Whether a server whose last entry is `last` would take it for a repeat of `id`, on hearing that `id` is committed.
    pub(super) fn repeats(&self, last: Id, id: Id) -> bool {
        let (prev, middle, newest) = (self[self[last].prev], self[id], self[last]);
        self.is_recovery_entry(last)
            && (prev.epoch + 1..newest.epoch).contains(&middle.epoch)
            && (prev.seq + 1..newest.seq).contains(&middle.seq)
    }

    /// Whether a disk has the fragments of a version, or has gone on to a later committed one.
    pub(super) fn has_fragments(&self, disk: Disk, id: Id) -> bool {
        self.version(disk.committed) >= self.version(id)
            || self.prepared(disk).has(id)
            || disk.superseded.has(id)
    }
}

impl Index<Id> for Log {
    type Output = LogEntry;

    fn index(&self, id: Id) -> &LogEntry {
        &self.entries[usize::from(id)]
    }
}

/// What a server has synced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Disk {
    /// The newest log entry that it knows to be committed.
    pub committed: Id,
    /// Its last prepared entry, or `committed`.
    pub last: Id,
    /// It accepts nothing from an earlier epoch.
    pub promised: u8,
    /// Ordinary entries that a recovery entry has superseded. They count for nothing, but it still has their fragments.
    pub superseded: Set,
}

/// What a server tells a recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Report {
    /// Its copy of the inode.
    pub disk: Disk,
    /// Whether this comes from its second run.
    pub restarted: bool,
}

/// One server. Whatever concerns it alone is kept here, so that servers can be sorted.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Server {
    /// Its copy of the inode.
    pub disk: Disk,
    /// The log entries that name it as a member, in its first run and in its second.
    pub member: [Set; 2],
    /// Whether it is in its second run.
    pub restarted: bool,
    /// The log entries that it may yet accept, because the grant that they name stands.
    pub(super) open: Set,
    /// The old disk that it may come back with.
    pub(super) backup: Option<Disk>,
    /// Whether the slow recovery's grant stands.
    pub(super) asked: bool,
    /// What it told the slow recovery.
    pub(super) report: Option<Report>,
}

impl Server {
    /// What it would tell a recovery now.
    pub fn report(&self) -> Report {
        Report { disk: self.disk, restarted: self.restarted }
    }

    /// Ends every grant that it has given.
    pub(super) fn abort_watermark(&mut self) {
        self.open = Set::default();
        self.asked = false;
    }
}

/// The whole system.
#[derive(Clone, Default, Hash)]
pub struct State {
    /// The log entries.
    pub log: Log,
    /// The servers.
    pub servers: [Server; SET_SIZE],
    /// The epoch of a recovery that has some of its promises, while others come and go.
    pub(super) slow_epoch: Option<u8>,
    /// The version that a reader was shown, and the writes made by then that it lacked.
    pub(super) read: Option<(Id, Set)>,
}

impl State {
    /// Each server with its number.
    pub(super) fn numbered(&self) -> impl Iterator<Item = (u8, &Server)> {
        (0..).zip(&self.servers)
    }

    /// The servers that pass a test.
    pub(super) fn servers_where(&self, test: impl Fn(&Server) -> bool) -> Set {
        self.numbered().filter(|(_, server)| test(server)).map(|(number, _)| number).collect()
    }

    pub(super) fn server(&mut self, number: u8) -> &mut Server {
        &mut self.servers[usize::from(number)]
    }

    /// What the servers of `quorum` would tell a recovery now.
    pub fn reports(&self, quorum: Set) -> [Option<Report>; SET_SIZE] {
        std::array::from_fn(|number| quorum.has(number as u8).then(|| self.servers[number].report()))
    }
}
