//! The inodes in memory, and what is known about all inodes without reading the table.
//!
//! An inode that is not in memory is exactly as the table has it, and has no records with bulk cells.

use std::collections::{BTreeMap, BTreeSet, btree_map};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use sixfold_proto::InodeId;
use sixfold_proto::query::{BUCKETS, bucket_of};
use sixfold_proto::record::Standing;

use crate::error::Result;
use crate::row;
use crate::state::State;
use crate::storage::Storage;

/// For each inode that comes into the cache, this many are looked at.
const THIN_STEP: usize = 8;

pub(crate) struct Replicas {
    storage: Arc<Storage>,
    cache: BTreeMap<(u16, InodeId), Cached>,
    capacity: usize,
    /// The last inode that thinning looked at.
    hand: (u16, InodeId),
    /// Checkpoints that have begun, and that have finished.
    begun: u64,
    finished: u64,
    pub digests: Vec<u64>,
    pub unsettled: BTreeSet<InodeId>,
    pub count: u64,
}

struct Cached {
    /// Shared with a checkpoint that is writing it.
    state: Arc<State>,
    /// The table has the state once this many checkpoints have finished.
    due: u64,
    used: bool,
}

/// An inode as a checkpoint is to write it.
pub(crate) struct Changed {
    pub state: Arc<State>,
    pub bucket_digest: u64,
}

impl Replicas {
    /// Reads the digests of a table that has `count` inodes.
    pub(crate) fn open(storage: Arc<Storage>, count: u64, capacity: usize) -> Result<Self> {
        let mut digests = vec![0; BUCKETS];
        for row in storage.values::<(u16, u64)>(row::all(row::Kind::Digest)) {
            let (bucket, digest) = row?;
            digests[usize::from(bucket) % BUCKETS] = digest;
        }
        let cache = BTreeMap::new();
        Ok(Self {
            storage,
            cache,
            capacity,
            hand: Default::default(),
            begun: 0,
            finished: 0,
            digests,
            unsettled: BTreeSet::new(),
            count,
        })
    }

    /// Reads which inodes are unsettled, and returns those whose records have bulk cells.
    pub(crate) fn load_unsettled(&mut self) -> Result<BTreeSet<InodeId>> {
        let mut with_bulk = BTreeSet::new();
        for row in self.storage.values::<(InodeId, bool)>(row::all(row::Kind::Unsettled)) {
            let (inode, has_bulk) = row?;
            self.unsettled.insert(inode);
            with_bulk.extend(has_bulk.then_some(inode));
        }
        Ok(with_bulk)
    }

    pub(crate) fn get(&mut self, inode: InodeId) -> Result<&State> {
        Ok(&self.load(inode)?.state)
    }

    /// Lets `change` alter an inode, which the next checkpoint must then write.
    pub(crate) fn update(&mut self, inode: InodeId, change: impl FnOnce(&mut State)) -> Result<()> {
        let due = self.begun + 1;
        let cached = self.load(inode)?;
        cached.due = due;
        let state = Arc::make_mut(&mut cached.state);
        let (old_digest, existed) = (state.digest(inode), state.exists);
        change(state);
        let (digest, exists, unsettled) = (state.digest(inode), state.exists, state.is_unsettled());
        self.digests[usize::from(bucket_of(inode))] ^= old_digest ^ digest;
        self.count = self.count + u64::from(exists) - u64::from(existed);
        if unsettled {
            self.unsettled.insert(inode);
        } else {
            self.unsettled.remove(&inode);
        }
        Ok(())
    }

    pub(crate) fn inventory(&self, bucket: u16) -> Result<Vec<(InodeId, Standing)>> {
        let Some(&expected) = self.digests.get(usize::from(bucket)) else { return Ok(Vec::new()) };
        let summary =
            |inode, state: &State| state.is_listed().then(|| (state.replica.standing, state.digest(inode)));
        let mut found = BTreeMap::new();
        for row in self.storage.values::<(InodeId, State)>(row::bucket(bucket)) {
            let (inode, state) = row?;
            found.insert(inode, summary(inode, &state));
        }
        for (&(_, inode), cached) in self.cache.range((bucket, InodeId(0))..=(bucket, InodeId(u64::MAX))) {
            found.insert(inode, summary(inode, &cached.state));
        }
        if found.values().flatten().fold(0, |sum, (_, digest)| sum ^ digest) != expected {
            return Err(self
                .storage
                .damaged(format!("the inodes of bucket {bucket} do not match its digest")));
        }
        Ok(found.into_iter().filter_map(|(inode, summary)| Some((inode, summary?.0))).collect())
    }

    /// A checkpoint begins. `inodes` are those updated since the last began.
    pub(crate) fn begin_checkpoint(&mut self, inodes: impl Iterator<Item = InodeId>) -> Vec<Changed> {
        self.begun += 1;
        let changed = inodes.map(|inode| {
            let bucket = bucket_of(inode);
            let state = self.cache[&(bucket, inode)].state.clone();
            Changed { state, bucket_digest: self.digests[usize::from(bucket)] }
        });
        changed.collect()
    }

    pub(crate) fn finish_checkpoint(&mut self) {
        self.finished += 1;
    }

    fn load(&mut self, inode: InodeId) -> Result<&mut Cached> {
        let key = (bucket_of(inode), inode);
        if !self.cache.contains_key(&key) {
            self.thin();
        }
        let cached = match self.cache.entry(key) {
            btree_map::Entry::Occupied(entry) => entry.into_mut(),
            btree_map::Entry::Vacant(entry) => {
                let row = self.storage.get::<(InodeId, State)>(&row::inode(inode))?;
                let state = row.map_or_else(|| State::absent(inode), |(_, state)| state);
                entry.insert(Cached { state: Arc::new(state), due: 0, used: false })
            }
        };
        cached.used = true;
        Ok(cached)
    }

    /// Looks at the next few inodes, and forgets those that the table has and that nobody has used
    /// since the hand last passed, unless they exist and there is room. Doing all at once would stop the
    /// server for milliseconds.
    fn thin(&mut self) {
        let has_room = self.cache.len() < self.capacity;
        let (mut idle, from) = (Vec::new(), std::mem::take(&mut self.hand));
        for (&key, cached) in self.cache.range_mut((Excluded(from), Unbounded)).take(THIN_STEP) {
            let needed = cached.due > self.finished || cached.state.has_bulk();
            let worth_room = has_room && cached.state.exists;
            if !(std::mem::take(&mut cached.used) || needed || worth_room) {
                idle.push(key);
            }
            self.hand = key;
        }
        idle.iter().for_each(|key| drop(self.cache.remove(key)));
    }
}
