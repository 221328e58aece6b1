//! How many bytes of fragments a client may have asked a server for, and which inode's fetch goes next.
//!
//! Without a limit, every stream would ask for megabytes at once, and they would wait in the server's memory and on the
//! client's link. So a fetch spends **credit** at each server that it asks, and gets it back with the answer, even if
//! the fetch has been dropped meanwhile. A server ends a connection that has more than [`CREDIT_BYTES`] unanswered.

use std::collections::{BTreeMap, VecDeque};

use sixfold_protocol::hash::HashMap;
use sixfold_protocol::message::CREDIT_BYTES;
use sixfold_protocol::{DATA_FRAGMENTS, FRAGMENT, InodeId, SetId};

/// Each [`Class`] has half of the credit.
const CLASS_BYTES: usize = CREDIT_BYTES / 2;
/// New fetches take only half of that. The rest is for fetches that have to turn to another server.
const WINDOW_BYTES: usize = CLASS_BYTES / 2;
/// A fetch of more than 128 KiB of a file.
const SMALL_BYTES_MAX: usize = 32 * FRAGMENT;

/// The two kinds of fetch, or of write, which never wait for each other.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Class {
    Small,
    Stream,
}

impl Class {
    /// The class of a fetch that asks each server for this many bytes.
    pub(crate) fn of(bytes: usize) -> Self {
        if bytes > SMALL_BYTES_MAX { Self::Stream } else { Self::Small }
    }

    /// The class of a write of this many bytes.
    pub(super) fn of_write(bytes: usize) -> Self {
        Self::of(bytes / DATA_FRAGMENTS)
    }
}

/// The credit of one session.
#[derive(Default)]
pub(crate) struct Credit {
    /// The bytes of each unanswered fetch, by its serial.
    unanswered: HashMap<u64, usize>,
    /// Those bytes, added up by class.
    spent: [usize; 2],
}

impl Credit {
    /// Whether a new fetch may ask this server.
    pub(crate) fn has_room(&self, class: Class) -> bool {
        self.spent[class as usize] < WINDOW_BYTES
    }

    pub(super) fn is_in_use(&self, class: Class) -> bool {
        self.spent[class as usize] > 0
    }

    /// Returns whether there was enough.
    pub(super) fn spend(&mut self, serial: u64, bytes: usize) -> bool {
        let spent = &mut self.spent[Class::of(bytes) as usize];
        let is_enough = *spent + bytes <= CLASS_BYTES;
        if is_enough {
            *spent += bytes;
            self.unanswered.insert(serial, bytes);
        }
        is_enough
    }

    /// Returns the class of the fetch that has been answered, if it had spent any credit.
    pub(super) fn refund(&mut self, serial: u64) -> Option<Class> {
        let bytes = self.unanswered.remove(&serial)?;
        self.spent[Class::of(bytes) as usize] -= bytes;
        Some(Class::of(bytes))
    }
}

/// The inodes that wait for credit. Each sends one fetch in its turn, so a long read-ahead holds up no other file.
#[derive(Default)]
pub(super) struct Turns(BTreeMap<(SetId, Class), VecDeque<InodeId>>);

impl Turns {
    pub(super) fn is_empty(&self, set: SetId, class: Class) -> bool {
        !self.0.contains_key(&(set, class))
    }

    pub(super) fn push(&mut self, inode: InodeId, class: Class) {
        self.0.entry((inode.set(), class)).or_default().push_back(inode);
    }

    pub(super) fn queues(&self) -> impl Iterator<Item = (SetId, Class)> {
        self.0.keys().copied()
    }

    pub(super) fn pop(&mut self, set: SetId, class: Class) -> Option<InodeId> {
        let queue = self.0.get_mut(&(set, class))?;
        let inode = queue.pop_front();
        if queue.is_empty() {
            self.0.remove(&(set, class));
        }
        inode
    }
}
