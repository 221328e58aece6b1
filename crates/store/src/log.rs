//! Group commit: entries gather while one frame is being synced, and all go in the next.
//!
//! An entry with bulk cells is held back until those are synced, and so are later entries of the same
//! inode. Other inodes' entries pass them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use sixfold_proto::InodeId;

use crate::disk::BLOCK;
use crate::entry::Logged;
use crate::frame::{self, Frame, Start};
use crate::heap::Heap;
use crate::{Entry, Options};

/// Stands for all that had been logged for one inode at some moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(u64);

pub(crate) struct Log {
    /// Where the next frame goes, and its number.
    file: bool,
    offset: u64,
    number: u64,
    /// How much of each file has ever been written.
    lengths: [u64; 2],
    /// The serial of the last entry.
    pub serial: u64,
    gathering: Group,
    /// Who waits for the frame that is being written, if one is.
    writing: Option<Vec<Waiter>>,
    held: BTreeMap<InodeId, VecDeque<Held>>,
    unsynced: BTreeSet<Waiter>,
    newly_synced: BTreeSet<InodeId>,
}

type Waiter = (InodeId, Ticket);

#[derive(Default)]
struct Group {
    entries: Vec<u8>,
    waiters: Vec<Waiter>,
}

struct Held {
    group: Group,
    /// An address in the batch that has the entry's bulk cells.
    address: Option<u64>,
}

impl Log {
    pub(crate) fn new(start: Start, lengths: [u64; 2]) -> Self {
        Self {
            file: start.file,
            offset: 0,
            number: start.number,
            lengths,
            serial: 0,
            gathering: Group::default(),
            writing: None,
            held: BTreeMap::new(),
            unsynced: BTreeSet::new(),
            newly_synced: BTreeSet::new(),
        }
    }

    pub(crate) fn append(&mut self, logged: &Logged) {
        self.serial = logged.serial;
        let waiter =
            (!matches!(logged.entry, Entry::Saved(_))).then_some((logged.inode, Ticket(logged.serial)));
        self.unsynced.extend(waiter);
        let address = logged.bulk.first().and_then(|span| Some(span.addresses()?.start));
        let add_to = |group: &mut Group| {
            frame::push(logged, &mut group.entries);
            group.waiters.extend(waiter);
        };
        if address.is_some() || self.held.contains_key(&logged.inode) {
            let mut group = Group::default();
            add_to(&mut group);
            self.held.entry(logged.inode).or_default().push_back(Held { group, address });
        } else {
            add_to(&mut self.gathering);
        }
    }

    /// Lets go of the entries that no longer wait for the heap.
    pub(crate) fn release(&mut self, heap: &Heap) {
        self.held.retain(|_, queue| {
            while let Some(held) =
                queue.pop_front_if(|held| held.address.is_none_or(|at| heap.is_written(at)))
            {
                self.gathering.entries.extend(held.group.entries);
                self.gathering.waiters.extend(held.group.waiters);
            }
            !queue.is_empty()
        });
    }

    pub(crate) fn poll_frame(&mut self, options: &Options) -> Option<Frame> {
        if self.writing.is_some() || self.gathering.waiters.is_empty() {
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
        for waiter in self.writing.take().into_iter().flatten() {
            self.unsynced.remove(&waiter);
            self.newly_synced.insert(waiter.0);
        }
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

    pub(crate) fn ticket(&self, inode: InodeId) -> Option<Ticket> {
        self.unsynced.range((inode, Ticket(0))..=(inode, Ticket(u64::MAX))).next_back().map(|waiter| waiter.1)
    }

    pub(crate) fn is_synced(&self, inode: InodeId, ticket: Ticket) -> bool {
        self.unsynced.range((inode, Ticket(0))..=(inode, ticket)).next().is_none()
    }

    pub(crate) fn poll_synced(&mut self) -> Option<InodeId> {
        self.newly_synced.pop_first()
    }
}
