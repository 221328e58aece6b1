//! The kernel's inodes, which FUSE calls nodes. All that the mount knows of one is in its [`NodeRecord`].
//!
//! A record lasts from the first answer that gives the kernel the node, until the kernel has forgotten them all.

mod naming;

use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Instant;

use fuser::INodeNo;
use parking_lot::{Mutex, MutexGuard};
use sixfold_fs::ops::Seal;
use sixfold_fs::pointer::Stamp;
use sixfold_protocol::hash::{HashMap, KeyedHasher};
use sixfold_protocol::{InodeId, WallTime};

use self::naming::Naming;
pub(crate) use self::naming::{Found, LEVELS_MAX};
use crate::notices::NodeCopy;
use crate::pages::Pages;

/// Far above any inode's id.
const ALIAS_MIN: u64 = InodeId::END.0;

/// The owner of every record. Its lock is never held across an `await`, or taken twice.
pub(crate) struct Nodes {
    /// The inode of the kernel's root, whose node always has the number 1.
    pub(crate) top: InodeId,
    table: Mutex<NodeTable>,
}

#[derive(Default)]
pub(crate) struct NodeTable {
    /// The first that is not retired is the one that lookups are offered.
    by_inode: HashMap<InodeId, Vec<NodeRecord>>,
    aliases: HashMap<INodeNo, InodeId>,
    aliases_made: u64,
    /// By the hash of a name, the directory's node that was put there last.
    directories: HashMap<u64, INodeNo>,
}

pub(crate) struct NodeRecord {
    pub(crate) inode: InodeId,
    pub(crate) number: INodeNo,
    /// How often the kernel has been given the node, less what it has forgotten.
    lookups: u64,
    /// No lookup gets this node again. It lasts while the threads that have it do.
    is_retired: bool,
    naming: Naming,
    namings: u32,
    /// The ctime that lookups have found, and since when. A move changes it.
    ctime: Option<(WallTime, Instant)>,
    /// The link that lookups have found, and since when.
    link: Option<(Stamp, Instant)>,

    /// The highest that any read has found.
    pub(crate) seal: Seal,
    /// The last names by which the kernel has reached it. Only a gateway keeps them.
    pub(crate) last_names: Option<Arc<[crate::ops::Place]>>,
    /// Absent while the node is idle.
    pub(crate) pages: Option<Arc<Pages>>,
    /// Absent until the first reply with attributes.
    pub(crate) copy: Option<Box<NodeCopy>>,
}

impl NodeRecord {
    fn new(inode: InodeId, number: INodeNo, naming: Naming) -> Self {
        Self {
            inode,
            number,
            lookups: 0,
            is_retired: false,
            naming,
            namings: 0,
            ctime: None,
            link: None,
            seal: Seal::None,
            last_names: None,
            pages: None,
            copy: None,
        }
    }
}

impl Nodes {
    /// The kernel has the root from the start.
    pub(crate) fn new(top: InodeId) -> Self {
        let root = NodeRecord { lookups: u64::MAX, ..NodeRecord::new(top, INodeNo::ROOT, Naming::Root) };
        // A file handle may have the number of another mount's alias.
        let mut table =
            NodeTable { aliases_made: KeyedHasher::default().hash_one(top) >> 16, ..NodeTable::default() };
        table.by_inode.insert(top, vec![root]);
        table.aliases.insert(INodeNo::ROOT, top);
        Self { top, table: Mutex::new(table) }
    }

    pub(crate) fn lock(&self) -> MutexGuard<'_, NodeTable> {
        self.table.lock()
    }

    pub(crate) fn inode(&self, node: INodeNo) -> InodeId {
        match node {
            INodeNo::ROOT => self.top,
            INodeNo(..ALIAS_MIN) => InodeId(node.0),
            _ => self.lock().inode(node),
        }
    }

    /// Gives nothing if the kernel does not have the node.
    pub(crate) fn with<T>(&self, node: INodeNo, work: impl FnOnce(&mut NodeRecord) -> T) -> Option<T> {
        self.lock().get_mut(node).map(work)
    }

    /// An inode's nodes. It has more than one only if [`naming`] needs an alias, or one has been retired.
    pub(crate) fn of(&self, inode: InodeId) -> Vec<INodeNo> {
        self.lock().of(inode).iter().map(|record| record.number).collect()
    }

    /// What `pick` gives for each record. The kernel may have millions of nodes, so this is for rare events.
    pub(crate) fn all<T>(&self, pick: impl FnMut(&mut NodeRecord) -> Option<T>) -> Vec<T> {
        self.lock().by_inode.values_mut().flatten().filter_map(pick).collect()
    }

    pub(crate) fn directories(&self) -> usize {
        self.lock().directories.len()
    }

    /// Has lookups get a new node from now on.
    pub(crate) fn retire(&self, node: INodeNo) {
        self.with(node, |record| record.is_retired = true);
    }
}

impl NodeTable {
    pub(crate) fn inode(&self, number: INodeNo) -> InodeId {
        self.aliases.get(&number).copied().unwrap_or(InodeId(number.0))
    }

    pub(crate) fn of(&self, inode: InodeId) -> &[NodeRecord] {
        self.by_inode.get(&inode).map_or(&[], Vec::as_slice)
    }

    /// Gives the record, if that was the node's last lookup.
    pub(crate) fn forget(&mut self, number: INodeNo, lookups: u64) -> Option<NodeRecord> {
        let record = self.get_mut(number)?;
        let inode = record.inode;
        record.lookups = record.lookups.saturating_sub(lookups);
        if record.lookups > 0 {
            return None;
        }
        self.unlist(number);
        self.aliases.remove(&number);
        let records = self.by_inode.get_mut(&inode)?;
        let record = records.extract_if(.., |record| record.number == number).next();
        if records.is_empty() {
            self.by_inode.remove(&inode);
        }
        record
    }

    pub(crate) fn note_link(&mut self, number: INodeNo, stamp: Stamp) {
        if let Some(record) = self.get_mut(number).filter(|it| it.link.is_none_or(|(old, _)| old != stamp)) {
            record.link = Some((stamp, Instant::now()));
        }
    }

    /// Whether a link that has this `stamp` now is known to have kept its name from `since` on.
    pub(crate) fn has_kept_name(&self, inode: InodeId, stamp: Stamp, since: Instant) -> bool {
        self.of(inode)
            .iter()
            .filter_map(|it| it.link)
            .any(|(known, seen_at)| known == stamp && seen_at <= since)
    }

    pub(crate) fn note_ctime(&mut self, number: INodeNo, ctime: WallTime) {
        if let Some(record) = self.get_mut(number).filter(|it| it.ctime.is_none_or(|(old, _)| old != ctime)) {
            record.ctime = Some((ctime, Instant::now()));
        }
    }

    /// Whether an inode that has this `ctime` now is known to have kept its names from `since` on.
    pub(crate) fn has_stayed(&self, inode: InodeId, ctime: WallTime, since: Instant) -> bool {
        self.of(inode)
            .iter()
            .filter_map(|it| it.ctime)
            .any(|(known, seen_at)| known == ctime && seen_at <= since)
    }

    /// A [handle](crate::exports) has the inode's own number, so a node that `is_private` leaves that to another.
    fn add(&mut self, inode: InodeId, naming: Naming, is_private: bool) -> INodeNo {
        let records = self.by_inode.entry(inode).or_insert_with(|| Vec::with_capacity(1));
        let mut number = INodeNo(inode.0);
        if is_private || records.iter().any(|record| record.number == number) {
            self.aliases_made += 1;
            number = INodeNo(ALIAS_MIN + self.aliases_made);
            self.aliases.insert(number, inode);
        }
        records.push(NodeRecord::new(inode, number, naming));
        number
    }

    fn get(&self, number: INodeNo) -> Option<&NodeRecord> {
        self.of(self.inode(number)).iter().find(|record| record.number == number)
    }

    fn get_mut(&mut self, number: INodeNo) -> Option<&mut NodeRecord> {
        self.by_inode.get_mut(&self.inode(number))?.iter_mut().find(|record| record.number == number)
    }
}
