//! Group commit: entries gather while one frame is being synced, and all go in the next.
//!
//! An entry with bulk cells is held back until those are synced, and so are later entries of the same
//! inode. Other inodes' entries pass them.
//!
//! The usual bulk entry, an ordinary pending record, waits only until its cells set off, and is synced
//! alongside them. So records that share a write to the heap share a frame too. Such an entry counts only
//! once both are done, and if its cells never arrive a restart forgets it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use sixfold_proto::InodeId;

use crate::disk::BLOCK;
use crate::entry::Logged;
use crate::frame::{self, Frame, Start};
use crate::heap::Heap;
use crate::{Entry, Options};

/// Stands for all that had been logged for one inode at some moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position(u64);

pub(crate) struct Log {
    /// Where the next frame goes, and its number.
    file: bool,
    offset: u64,
    number: u64,
    /// How much of each file has ever been written.
    lengths: [u64; 2],
    /// The serial of the last entry.
    pub serial: u64,
    /// Entries that nobody waits for get a frame too.
    draining: bool,
    gathering: Group,
    /// Who waits for the frame that is being written, if one is.
    writing: Option<Vec<Waiter>>,
    held: BTreeMap<InodeId, VecDeque<Held>>,
    /// How many syncs each has yet to see.
    unsynced: BTreeMap<Waiter, u8>,
    newly_synced: BTreeSet<InodeId>,
}

type Waiter = (InodeId, Position);

#[derive(Default)]
struct Group {
    entries: Vec<u8>,
    waiters: Vec<Waiter>,
}

enum Held {
    /// An entry that waits for what is before it.
    Entry(Group),
    /// The address of bulk cells, which nothing passes until their write has begun.
    Start(u64),
    /// The address of an entry's bulk cells, which nothing passes until they are synced.
    Cells(u64, Option<Waiter>),
}

impl Log {
    pub(crate) fn new(start: Start, lengths: [u64; 2]) -> Self {
        Self {
            file: start.file,
            offset: 0,
            number: start.number,
            lengths,
            serial: 0,
            draining: false,
            gathering: Group::default(),
            writing: None,
            held: BTreeMap::new(),
            unsynced: BTreeMap::new(),
            newly_synced: BTreeSet::new(),
        }
    }

    pub(crate) fn append(&mut self, logged: &Logged, heap: &Heap) {
        self.serial = logged.serial;
        let waiter =
            (!matches!(logged.entry, Entry::Saved(_))).then_some((logged.inode, Position(logged.serial)));
        let address = logged.bulk.first().and_then(|span| Some(span.addresses()?.start));
        self.unsynced.extend(waiter.map(|waiter| (waiter, 1 + u8::from(address.is_some()))));
        let add_to = |group: &mut Group| {
            frame::push(logged, &mut group.entries);
            group.waiters.extend(waiter);
        };
        if address.is_none() && !self.held.contains_key(&logged.inode) {
            return add_to(&mut self.gathering);
        }
        let mut group = Group::default();
        add_to(&mut group);
        let (entry, cells) = (Some(Held::Entry(group)), address.map(|address| Held::Cells(address, waiter)));
        let order = match logged.entry.can_be_forgotten() {
            true => [address.map(Held::Start), entry, cells],
            false => [cells, entry, None],
        };
        self.held.entry(logged.inode).or_default().extend(order.into_iter().flatten());
        self.release_inode(logged.inode, heap);
    }

    /// Lets go of the entries that no longer wait for the heap.
    pub(crate) fn release(&mut self, heap: &Heap) {
        for inode in Vec::from_iter(self.held.keys().copied()) {
            self.release_inode(inode, heap);
        }
    }

    fn release_inode(&mut self, inode: InodeId, heap: &Heap) {
        let mut queue = self.held.remove(&inode).unwrap_or_default();
        let is_free = |held: &mut Held| match *held {
            Held::Entry(_) => true,
            Held::Start(address) => heap.is_begun(address),
            Held::Cells(address, _) => heap.is_written(address),
        };
        while let Some(held) = queue.pop_front_if(is_free) {
            match held {
                Held::Entry(group) => {
                    self.gathering.entries.extend(group.entries);
                    self.gathering.waiters.extend(group.waiters);
                }
                Held::Start(_) => {}
                Held::Cells(_, waiter) => waiter.into_iter().for_each(|waiter| self.count_sync(waiter)),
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

    pub(crate) fn drain(&mut self) -> bool {
        self.draining = true;
        self.writing.is_none() && self.gathering.entries.is_empty()
    }

    pub(crate) fn poll_frame(&mut self, options: &Options) -> Option<Frame> {
        let is_due =
            !self.gathering.waiters.is_empty() || self.draining && !self.gathering.entries.is_empty();
        if self.writing.is_some() || !is_due {
            return None;
        }
        let Group { entries, waiters } = std::mem::take(&mut self.gathering);
        self.writing = Some(waiters);
        let (offset, number) = (self.offset, self.number);
        self.offset += frame::size(&entries);
        self.number += 1;
        let mut end = self.offset;
        let length = &mut self.lengths[usize::from(self.file)];
        if end > *length {
            end = (end + options.log_growth_bytes).next_multiple_of(BLOCK);
            *length = end;
        }
        Some(Frame { file: self.file, offset, number, entries, length: end - offset })
    }

    pub(crate) fn handle_synced(&mut self) {
        self.writing.take().into_iter().flatten().for_each(|waiter| self.count_sync(waiter));
    }

    /// Goes on in the other file, all of which the table must have. The one that is left will be cut
    /// down to `kept_bytes`.
    pub(crate) fn switch_files(&mut self, kept_bytes: u64) -> Start {
        let length = &mut self.lengths[usize::from(self.file)];
        *length = kept_bytes.min(*length);
        (self.file, self.offset) = (!self.file, 0);
        Start { file: self.file, number: self.number }
    }

    /// The bytes logged since the last switch.
    pub(crate) fn bytes(&self) -> u64 {
        self.offset + self.gathering.entries.len() as u64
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
