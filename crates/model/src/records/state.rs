//! One inode's records, and what each of its six servers holds of them.

use std::iter::successors;
use std::ops::Index;

use sixfold_proto::SET_SIZE;

use crate::set::Set;

/// Numbers records in the order of their making. Record 0 is the empty inode.
pub type Id = u8;

/// How much of its data a record gives each server.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
#[repr(u8)]
pub enum Kind {
    /// Its own cells and a spare, so that three holders can decode it.
    #[default]
    Small,
    /// Its own cells, so that it takes four.
    Bulk,
    /// All of it.
    Barrier,
}

/// A record, without its data.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Record {
    /// The epoch in its stamp.
    pub epoch: u8,
    /// The sequence number in its stamp.
    pub seq: u8,
    /// What it builds on.
    pub prev: Id,
    /// What it carries.
    pub kind: Kind,
    /// The writes that the inode contains at this version.
    pub writes: Set,
    /// How many servers have accepted it, counted until it is saved. No server knows this.
    pub accepts: u8,
}

/// Every record made so far.
#[derive(Clone, Default, Hash)]
pub struct Log {
    records: [Record; 8],
    count: u8,
}

impl Log {
    /// The records, oldest first.
    pub fn ids(&self) -> impl Iterator<Item = Id> + use<> {
        0..self.count
    }

    /// The id that the next record will get.
    pub(super) fn next_id(&self) -> Id {
        self.count
    }

    pub(super) fn push(&mut self, record: Record) {
        self.records[usize::from(self.count)] = record;
        self.count += 1;
    }

    pub(super) fn count_accept(&mut self, id: Id) {
        self.records[usize::from(id)].accepts += 1;
    }

    /// Sorts as a real stamp does. The id stands in for the tenure.
    pub fn stamp(&self, id: Id) -> (u8, u8, Id) {
        (self[id].epoch, self[id].seq, id)
    }

    /// Whether a record is a takeover's verdict.
    pub fn is_barrier(&self, id: Id) -> bool {
        self[id].kind == Kind::Barrier
    }

    /// The records that are pending on a disk.
    pub fn pending(&self, disk: Disk) -> Set {
        successors(Some(disk.last), |&id| (!self.is_barrier(id)).then_some(self[id].prev))
            .take_while(|&id| id != disk.saved)
            .collect()
    }

    /// Whether a disk has the cells of a version, or has gone on to a later saved one.
    pub(super) fn has_cells(&self, disk: Disk, id: Id) -> bool {
        self.stamp(disk.saved) >= self.stamp(id) || self.pending(disk).has(id) || disk.shelved.has(id)
    }
}

impl Index<Id> for Log {
    type Output = Record;

    fn index(&self, id: Id) -> &Record {
        &self.records[usize::from(id)]
    }
}

/// What a server has synced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Disk {
    /// The newest record that it knows to be saved.
    pub saved: Id,
    /// Its last pending record, or `saved`.
    pub last: Id,
    /// It accepts nothing from an earlier epoch.
    pub promised: u8,
    /// Records that a barrier has superseded. They count for nothing, but it still has their cells.
    pub shelved: Set,
}

/// What a server tells a takeover.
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
    /// The records that name it as a member, in its first run and in its second.
    pub member: [Set; 2],
    /// Whether it is in its second run.
    pub restarted: bool,
    /// The records that it may yet accept, because the grant that they name stands.
    pub(super) open: Set,
    /// The old disk that it may come back with.
    pub(super) backup: Option<Disk>,
    /// Whether the slow takeover's grant stands.
    pub(super) asked: bool,
    /// What it told the slow takeover.
    pub(super) report: Option<Report>,
}

impl Server {
    /// What it would tell a takeover now.
    pub fn report(&self) -> Report {
        Report { disk: self.disk, restarted: self.restarted }
    }

    /// Ends every grant that it has given.
    pub(super) fn fence(&mut self) {
        self.open = Set::default();
        self.asked = false;
    }
}

/// The whole system.
#[derive(Clone, Default, Hash)]
pub struct State {
    /// The records.
    pub log: Log,
    /// The servers.
    pub servers: [Server; SET_SIZE],
    /// The epoch of a takeover that has some of its promises, while others come and go.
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

    /// What the servers of `quorum` would tell a takeover now.
    pub fn reports(&self, quorum: Set) -> [Option<Report>; SET_SIZE] {
        std::array::from_fn(|number| quorum.has(number as u8).then(|| self.servers[number].report()))
    }
}
