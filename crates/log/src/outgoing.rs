//! What the engine has decided to send.
//!
//! Erasure coding takes longer than all the engine's other work on a large write. So the engine leaves a log entry's
//! data whole, and [`Leader`](crate::Leader) has it encoded after it has let other threads at the cache again. The order of
//! the messages is the engine's.

use std::sync::{Arc, OnceLock};

use sixfold_protocol::entry::{Batch, LogEntry, Redundancy};
use sixfold_protocol::machine::Action;
use sixfold_protocol::message::{InodeRequest, Request};
use sixfold_protocol::runs::Fragments;
use sixfold_protocol::{GrantId, InodeId, SET_SIZE, ServerId, Version, code};

pub(crate) enum Outgoing {
    Ready(Action),
    /// A server's share of a log entry: the fragments with this index.
    Share(ServerId, Arc<WholeEntry>, usize),
}

/// What all six shares of an entry have in common.
pub(crate) struct Header {
    pub(crate) inode: InodeId,
    pub(crate) version: Version,
    pub(crate) prev: Version,
    pub(crate) members: [Option<GrantId>; SET_SIZE],
    /// The news that goes with the entry.
    pub(crate) committed: Version,
    pub(crate) is_recovery_entry: bool,
}

/// A log entry before it is cut into shares.
pub(crate) struct WholeEntry {
    header: Header,
    batch: Batch,
    /// By index. The data fragments go to two servers, and are encoded once.
    fragments: [OnceLock<Fragments>; SET_SIZE],
}

impl Outgoing {
    pub(crate) fn shares(header: Header, batch: Batch) -> impl Iterator<Item = Self> {
        let inode = header.inode;
        let entry = Arc::new(WholeEntry { header, batch, fragments: Default::default() });
        let share = move |(index, slot)| Self::Share(inode.set().server(slot), entry.clone(), index);
        inode.slots().into_iter().enumerate().map(share)
    }

    /// The server that a request is for.
    pub(crate) fn server(&self) -> Option<ServerId> {
        match self {
            Self::Ready(Action::Send(server, _)) | Self::Share(server, ..) => Some(*server),
            Self::Ready(_) => None,
        }
    }

    pub(crate) fn encode(self) -> Action {
        match self {
            Self::Ready(action) => action,
            Self::Share(server, entry, index) => Action::Send(server, entry.share(index)),
        }
    }
}

impl WholeEntry {
    fn share(&self, index: usize) -> Request {
        let Header { inode, version, prev, members, committed, is_recovery_entry } = self.header;
        let runs = &self.batch.runs;
        let fragments =
            |index: usize| self.fragments[index].get_or_init(|| code::encode(runs, index)).clone();
        let redundancy = if is_recovery_entry {
            Redundancy::Whole(runs.clone())
        } else {
            Redundancy::in_ring(index, fragments)
        };
        let change = self.batch.with_runs(fragments(index));
        let entry = Arc::new(LogEntry { version, prev, members, change, redundancy });
        Request::Inode(inode, InodeRequest::Append { entry, committed })
    }
}
