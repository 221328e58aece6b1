//! Group commit: records gather while one batch is being synced, and all go in the next.
//!
//! A record with bulk fragments is held until those are synced, or a crash could leave a record that names fragments
//! which were never written. Later records of the same inode wait behind it, and other inodes' records pass.
//!
//! The usual bulk record, an ordinary prepared entry, is held only until the write of its fragments has begun, and is
//! synced alongside them. It counts as synced once both are done. If a crash loses the fragments, the restart finds
//! them bad and forgets the entry, which nobody was told of.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use sixfold_protocol::InodeId;

use crate::disk::BLOCK;
use crate::extent_store::ExtentStore;
use crate::record::LoggedRecord;
use crate::wal_batch::{self, Firsts, Seal, Start, WalBatch};
use crate::{Options, WalRecord};

/// The buffer of a larger batch is not kept for another.
const SPARE_BYTES_MAX: usize = 1 << 20;

/// Stands for all that had been logged for one inode at some moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position(u64);

/// Decides what goes in each batch, and tracks which records are synced. Each inode's records stay in order.
pub(crate) struct Wal {
    secret: u64,
    /// Where the next batch goes, and its number.
    file: bool,
    offset: u64,
    number: u64,
    /// How much of each file has ever been written.
    lengths: [u64; 2],
    /// What the batch that is being written adds to its file.
    growing_bytes: u64,
    firsts: Firsts,
    /// The serial of the last record.
    serial: u64,
    /// Whether records that nobody waits for get a batch of their own.
    draining: bool,
    /// Both files may have records that the index lacks, so nothing is written.
    is_closed: bool,
    gathering: Group,
    /// The emptied buffers of the last batch, in which the batch after the gathering one will gather.
    spare: Group,
    /// Who waits for the batch that is being written, if one is.
    writing: Option<Vec<Waiter>>,
    held: BTreeMap<InodeId, VecDeque<Held>>,
    /// How many syncs each waiter still needs: of its batch, and of its bulk fragments if it has any.
    unsynced: BTreeMap<Waiter, u8>,
    newly_synced: BTreeSet<InodeId>,
}

type Waiter = (InodeId, Position);

#[derive(Default)]
struct Group {
    records: Vec<u8>,
    waiters: Vec<Waiter>,
}

enum Held {
    /// A record that waits for what is before it in its inode's queue.
    Record(Group),
    /// The address of bulk fragments, which nothing passes until their write has begun.
    Start(u64),
    /// The address of a record's bulk fragments, which nothing passes until they are synced.
    Fragments(u64, Option<Waiter>),
}

impl Wal {
    pub(crate) fn new(secret: u64, start: Start, lengths: [u64; 2], firsts: Firsts) -> Self {
        Self {
            secret,
            file: start.file,
            offset: 0,
            number: start.number,
            lengths,
            growing_bytes: 0,
            firsts,
            serial: 0,
            draining: false,
            is_closed: true,
            gathering: Group::default(),
            spare: Group::default(),
            writing: None,
            held: BTreeMap::new(),
            unsynced: BTreeMap::new(),
            newly_synced: BTreeSet::new(),
        }
    }

    /// Takes note that the index has all that was replayed.
    pub(crate) fn open(&mut self) {
        self.is_closed = false;
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.is_closed
    }

    /// Returns the record's size.
    pub(crate) fn append(&mut self, logged: &LoggedRecord, extent_store: &ExtentStore) -> u64 {
        assert_eq!(logged.serial, self.serial + 1);
        self.serial = logged.serial;
        let is_awaited = match logged.record {
            WalRecord::Committed(_) => false,
            // It comes again with its commit, and a wait for it would stop all answers about the inode.
            WalRecord::Keep(_) => !self.is_closed,
            _ => true,
        };
        let waiter = is_awaited.then_some((logged.inode, Position(logged.serial)));
        let address = logged.bulk.first().and_then(|span| Some(span.addresses()?.start));
        self.unsynced.extend(waiter.map(|waiter| (waiter, 1 + u8::from(address.is_some()))));
        let add_to = |group: &mut Group| {
            let before = group.records.len();
            wal_batch::push(logged, &mut group.records);
            group.waiters.extend(waiter);
            (group.records.len() - before) as u64
        };
        if address.is_none() && !self.held.contains_key(&logged.inode) {
            return add_to(&mut self.gathering);
        }
        let mut group = Group::default();
        let bytes = add_to(&mut group);
        let (record, fragments) =
            (Some(Held::Record(group)), address.map(|address| Held::Fragments(address, waiter)));
        let order = match logged.record.can_be_forgotten() {
            true => [address.map(Held::Start), record, fragments],
            false => [fragments, record, None],
        };
        self.held.entry(logged.inode).or_default().extend(order.into_iter().flatten());
        self.release_inode(logged.inode, extent_store);
        bytes
    }

    /// Lets go of the records that no longer wait for the extent store.
    pub(crate) fn release(&mut self, extent_store: &ExtentStore) {
        for inode in Vec::from_iter(self.held.keys().copied()) {
            self.release_inode(inode, extent_store);
        }
    }

    fn release_inode(&mut self, inode: InodeId, extent_store: &ExtentStore) {
        let mut queue = self.held.remove(&inode).unwrap_or_default();
        let is_free = |held: &mut Held| match *held {
            Held::Record(_) => true,
            Held::Start(address) => extent_store.is_begun(address),
            Held::Fragments(address, _) => extent_store.is_written(address),
        };
        while let Some(held) = queue.pop_front_if(is_free) {
            match held {
                Held::Record(group) => {
                    self.gathering.records.extend(group.records);
                    self.gathering.waiters.extend(group.waiters);
                }
                Held::Start(_) => {}
                Held::Fragments(_, waiter) => waiter.into_iter().for_each(|waiter| self.count_sync(waiter)),
            }
        }
        self.held.extend((!queue.is_empty()).then_some((inode, queue)));
    }

    fn count_sync(&mut self, waiter: Waiter) {
        if let Some(left @ 2..) = self.unsynced.get_mut(&waiter) {
            *left -= 1;
        } else {
            self.unsynced.remove(&waiter);
            self.newly_synced.insert(waiter.0);
        }
    }

    pub(crate) fn serial(&self) -> u64 {
        self.serial
    }

    pub(crate) fn next_batch(&self) -> u64 {
        self.number
    }

    /// The number of the first batch that is not synced.
    pub(crate) fn synced_below(&self) -> u64 {
        self.number - u64::from(self.writing.is_some())
    }

    pub(crate) fn firsts(&self) -> Firsts {
        self.firsts
    }

    pub(crate) fn secret(&self) -> u64 {
        self.secret
    }

    pub(crate) fn drain(&mut self) -> bool {
        self.draining = true;
        self.is_closed || self.writing.is_none() && self.gathering.records.is_empty()
    }

    /// If it `is_last` before a pause, the batch need have no record that anybody waits for.
    pub(crate) fn poll_batch(&mut self, is_last: bool, options: &Options) -> Option<WalBatch> {
        let is_due = !self.gathering.waiters.is_empty()
            || (self.draining || is_last) && !self.gathering.records.is_empty();
        if self.is_closed || self.writing.is_some() || !is_due {
            return None;
        }
        self.growing_bytes = self.next_growth_bytes(0, options);
        let Group { records, waiters } =
            std::mem::replace(&mut self.gathering, std::mem::take(&mut self.spare));
        self.writing = Some(waiters);
        let (offset, number) = (self.offset, self.number);
        self.offset += wal_batch::size(&records);
        self.number += 1;
        let length = &mut self.lengths[usize::from(self.file)];
        *length += self.growing_bytes;
        let end = if self.growing_bytes > 0 { *length } else { self.offset };
        Some(WalBatch {
            seal: Seal::of_secret(self.secret),
            file: self.file,
            offset,
            number,
            records,
            length: end - offset,
        })
    }

    /// What the gathering batch would add to its file, with so many more bytes of records.
    fn next_growth_bytes(&self, more_bytes: u64, options: &Options) -> u64 {
        let end = self.offset + wal_batch::size(&self.gathering.records) + more_bytes;
        let length = self.lengths[usize::from(self.file)];
        if end <= length || self.gathering.records.is_empty() && more_bytes == 0 {
            return 0;
        }
        (end + options.wal_growth_bytes).next_multiple_of(BLOCK) - length
    }

    /// The room that the files will still take from the disk, for all that has been logged and so many more bytes.
    pub(crate) fn claimed_bytes(&self, more_bytes: u64, options: &Options) -> u64 {
        self.growing_bytes + self.next_growth_bytes(more_bytes, options)
    }

    /// Returns by how much the batch has made its file grow.
    pub(crate) fn handle_synced(&mut self, batch: WalBatch) -> u64 {
        let WalBatch { file, offset, number, mut records, .. } = batch;
        if offset == 0 {
            self.firsts[usize::from(file)] = number;
        }
        let mut waiters = self.writing.take().unwrap_or_default();
        waiters.drain(..).for_each(|waiter| self.count_sync(waiter));
        if records.capacity() <= SPARE_BYTES_MAX {
            records.clear();
            self.spare = Group { records, waiters };
        }
        std::mem::take(&mut self.growing_bytes)
    }

    /// Goes on at the start of the other file, whose records must all be in the index by now. The file that is left
    /// will be cut down to `kept_bytes`.
    pub(crate) fn switch_files(&mut self, kept_bytes: u64) -> Start {
        let length = &mut self.lengths[usize::from(self.file)];
        *length = kept_bytes.min(*length);
        (self.file, self.offset) = (!self.file, 0);
        Start { file: self.file, number: self.number }
    }

    /// The bytes logged since the last switch.
    pub(crate) fn bytes(&self) -> u64 {
        self.offset + self.gathering.records.len() as u64
    }

    pub(crate) fn position(&self, inode: InodeId) -> Option<Position> {
        self.unsynced
            .range((inode, Position(0))..=(inode, Position(u64::MAX)))
            .next_back()
            .map(|(waiter, _)| waiter.1)
    }

    pub(crate) fn positions(&self) -> impl Iterator<Item = Waiter> {
        self.unsynced.keys().copied()
    }

    pub(crate) fn is_synced(&self, inode: InodeId, position: Position) -> bool {
        self.unsynced.range((inode, Position(0))..=(inode, position)).next().is_none()
    }

    pub(crate) fn poll_synced(&mut self) -> Option<InodeId> {
        self.newly_synced.pop_first()
    }
}
