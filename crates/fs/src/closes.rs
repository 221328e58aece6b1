//! The inodes that this client has closed, and that the servers may still take to be open.
//!
//! They hear of a close with the next ping. If the file has no name, its room is coming back before they can say so.

use std::collections::VecDeque;

use parking_lot::Mutex;
use sixfold_protocol::timing::CLOSE_HEARD_WITHIN;
use sixfold_protocol::{InodeId, Instant, SetId};

/// A call that finds a set full asks about each of them.
const CLOSES_MAX: usize = 256;

/// Oldest first.
#[derive(Default)]
pub(crate) struct Closes(Mutex<VecDeque<(Instant, InodeId)>>);

impl Closes {
    pub(crate) fn note(&self, inode: InodeId, now: Instant) {
        let mut closes = self.0.lock();
        if closes.len() == CLOSES_MAX {
            closes.pop_front();
        }
        closes.push_back((now, inode));
    }

    pub(crate) fn unheard(&self, set: SetId, now: Instant) -> Vec<InodeId> {
        let closes = self.0.lock();
        let recent = closes.iter().rev().take_while(|(at, _)| now < *at + CLOSE_HEARD_WITHIN);
        recent.map(|(_, inode)| *inode).filter(|inode| inode.set() == set).collect()
    }
}
