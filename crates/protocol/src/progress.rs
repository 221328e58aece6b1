//! The evidence by which a client can later tell that a store has gone back from what an answer rested on.
//!
//! It goes ahead of the answer on the same connection, and only if it has changed since that connection last had it.

use serde::Deserialize;

use crate::{BootId, OpId, SET_SIZE};

/// How far one server's write-ahead log has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Synced {
    /// The run of the server.
    pub boot: BootId,
    /// Batches are numbered across runs. The next run begins at this number or above, unless the store has lost one.
    pub batches: u64,
}

impl Synced {
    /// Whether this is an earlier point of the same run.
    pub fn falls_short_of(self, other: Self) -> bool {
        self.boot == other.boot && self.batches < other.batches
    }
}

/// How far the store of a server that votes has come.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
pub struct Progress {
    /// The number of its [stint](crate::chronicle::Stint).
    pub stint: u32,
    /// Its run and its count of batches.
    pub synced: Synced,
    /// The newest [receipt](crate::ledger) of a mount's that it has synced in this run.
    pub receipt: Option<OpId>,
}

/// By slot. A server tells of its own store, and its home of all that it has heard of.
pub type SetProgress = [Option<Progress>; SET_SIZE];

impl Progress {
    /// The [key](crate::chronicle::Stint::key) of its stint.
    pub fn stint_key(&self) -> (u32, BootId) {
        (self.stint, self.synced.boot)
    }
}
