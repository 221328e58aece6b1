//! A checkpoint moves one memtable to disk: first its fragments, then all its rows in one atomic commit.
//!
//! It overwrites nothing, so until the commit the old index and the WAL still give the same state.
//! The commit also says where replay starts from now on, which is all that trimming the WAL takes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sixfold_protocol::item::Key;
use sixfold_protocol::query::bucket_of;
use sixfold_protocol::{InodeId, wire};

use crate::disk::{BLOCK, Batch, FileName};
use crate::error::Result;
use crate::extent_store::Pack;
use crate::memtable::{Below, Dead, Delta, Memtable};
use crate::replicas::{Changed, Counts};
use crate::row;
use crate::span::{Place, Spans, merged};
use crate::storage::Storage;
use crate::tombstones::QueueChange;
use crate::wal_batch::Start;

/// What a restart needs to know of the last checkpoint.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Mark {
    /// Where replay starts.
    pub start: Start,
    /// WAL records up to this serial are in the index, although some reached the WAL after `start`.
    pub serial: u64,
    /// The index accounts for every address below this one, as live or as dead.
    pub extent_store_end: u64,
    /// Dead blocks that may not have been punched out yet.
    pub freed: Vec<Range<u64>>,
    /// The dead bytes in blocks that also have live fragments.
    pub stranded_bytes: u64,
    pub counts: Counts,
    /// The numbers of the rows in the queue of tombstones.
    pub queued_tombstones: Range<u64>,
    /// The key at which the scrub goes on.
    pub scrub_cursor: Vec<u8>,
}

pub(crate) struct Checkpoint {
    pub memtable: Arc<Memtable>,
    /// One for each of the memtable's deltas.
    pub changed: Vec<Changed>,
    pub tombstones: QueueChange,
    /// Where the memtable's fragments go.
    pub room: Range<u64>,
    pub mark: Mark,
    /// The length to which the finished WAL file is cut, if a burst has made it longer.
    pub wal_kept_bytes: u64,
    /// Set by `run`: the blocks that this checkpoint freed, the bytes of fragments that it wrote, and the mark's
    /// new count.
    pub freed: Vec<Range<u64>>,
    pub written_bytes: u64,
    pub stranded_bytes: u64,
}

impl Checkpoint {
    /// All bulk fragments below `mark.extent_store_end` must be synced. After an error it can be run again.
    pub(crate) fn run(&mut self, storage: &Storage) -> Result<()> {
        let mut writes = Writes {
            storage,
            batch: Batch::new(),
            pack: Pack::at(self.room.start),
            dead: self.memtable.dead.clone(),
        };
        for ((&inode, delta), changed) in self.memtable.deltas.iter().zip(&self.changed) {
            writes.add_inode(inode, changed);
            writes.add_items(inode, delta)?;
            writes.add_spans(inode, delta)?;
        }
        writes.change_queue(&self.tombstones);
        writes.dead.push(writes.pack.addresses.end..self.room.end);
        self.stranded_bytes = self.mark.stranded_bytes;
        self.freed = writes.count_dead(&mut self.stranded_bytes)?;
        self.written_bytes = writes.pack.bytes();
        let freed = [&self.mark.freed[..], &self.freed].concat();
        let mark = Mark { freed, stranded_bytes: self.stranded_bytes, ..self.mark.clone() };
        writes.set(row::mark(), Some(&mark));

        writes.pack.write(storage)?;
        storage.commit(writes.batch)?;
        if let Err(error) = storage.disk.shorten(FileName::Wal(!mark.start.file), self.wal_kept_bytes) {
            tracing::warn!(%error, "cannot shorten the WAL");
        }
        Ok(())
    }
}

/// What a checkpoint is about to write.
struct Writes<'a> {
    storage: &'a Storage,
    batch: Batch,
    pack: Pack,
    dead: Dead,
}

impl Writes<'_> {
    fn set(&mut self, key: Vec<u8>, value: Option<impl Serialize>) {
        self.batch.insert(key, value.map(|value| wire::encode(&value).into()));
    }

    fn change_queue(&mut self, QueueChange { removed, added, .. }: &QueueChange) {
        self.batch.extend(removed.clone().map(|number| (row::queued_tombstones(number), None)));
        added.iter().for_each(|(number, inodes)| self.set(row::queued_tombstones(*number), Some(inodes)));
    }

    fn add_inode(&mut self, inode: InodeId, Changed { state, filed, bucket_digest }: &Changed) {
        let filing = state.filing();
        for (key, had, has) in [
            (row::inode(inode), filed.inode, filing.inode),
            (row::tombstone(inode), filed.tombstone, filing.tombstone),
        ] {
            if had || has {
                self.set(key, has.then(|| (inode, state.without_bulk_fragments())));
            }
        }
        for (key, had, has) in [
            (row::unsettled(inode), filed.unsettled, filing.unsettled),
            (row::bulk(inode), filed.bulk, filing.bulk),
            (row::quarantined(inode), filed.quarantined, filing.quarantined),
        ] {
            if had != has {
                self.set(key, has.then_some(inode));
            }
        }
        self.set(row::digest(bucket_of(inode)), Some((bucket_of(inode), bucket_digest)));
    }

    fn add_items(&mut self, inode: InodeId, delta: &Delta) -> Result<()> {
        if delta.below == Below::Cleared {
            for old in self.storage.scan(row::items(inode, &Key::all())) {
                self.batch.insert(old?.0.to_vec(), None);
            }
        }
        self.batch.extend(delta.items.iter().map(|(key, value)| (row::item(inode, key), value.clone())));
        Ok(())
    }

    fn add_spans(&mut self, inode: InodeId, delta: &Delta) -> Result<()> {
        let covered = match delta.below {
            Below::Shown => merged(delta.spans.iter().map(|span| span.stripes.clone()).collect()),
            Below::Cleared => Vec::from_iter(Some(0..u64::MAX)),
            Below::Nothing => Vec::new(),
        };
        let mut spans = Spans::default();
        for old in covered.into_iter().flat_map(|stripes| self.storage.spans(inode, stripes)) {
            let old = old?;
            self.batch.insert(row::span(inode, old.stripes.end), None);
            if delta.below == Below::Cleared {
                self.dead.extend(old.addresses());
            } else {
                spans.extend([old]);
            }
        }
        for span in delta.spans.iter() {
            spans.cover(self.pack.add(inode, span.clone()), &mut self.dead);
        }
        for span in spans.iter().filter(|span| span.place != Place::Hole) {
            self.set(row::span(inode, span.stripes.end), Some(span));
        }
        Ok(())
    }

    /// Returns the blocks that are now wholly dead. Those that are partly dead keep a count in the index.
    fn count_dead(&mut self, stranded_bytes: &mut u64) -> Result<Vec<Range<u64>>> {
        let (mut freed, mut partly) = (Vec::new(), BTreeMap::<u64, u64>::new());
        for Range { start, end } in merged(std::mem::take(&mut self.dead)) {
            let whole_start = start.next_multiple_of(BLOCK).min(end);
            let whole_end = (end / BLOCK * BLOCK).max(whole_start);
            freed.push(whole_start..whole_end);
            for edge in [start..whole_start, whole_end..end].into_iter().filter(|edge| !edge.is_empty()) {
                *partly.entry(edge.start / BLOCK).or_default() += edge.end - edge.start;
            }
        }
        for (block, bytes) in partly {
            *stranded_bytes += bytes;
            let bytes = bytes + self.storage.get::<u64>(&row::dead(block))?.unwrap_or(0);
            self.set(row::dead(block), (bytes != BLOCK).then_some(bytes));
            if bytes == BLOCK {
                freed.push(block * BLOCK..(block + 1) * BLOCK);
                *stranded_bytes = stranded_bytes.saturating_sub(BLOCK);
            }
        }
        Ok(merged(freed))
    }
}
