//! The evidence by which a client can later tell that a store has gone back from what an answer rested on.
//!
//! It goes ahead of the answer on the same connection, and only if it has changed since that connection last had it.

use std::sync::Arc;

use serde::Deserialize;

use crate::generation::Synced;
use crate::hash::HashSet;
use crate::machine::{Action, LinkId};
use crate::message::Reply;
use crate::{BootId, OpId, SET_SIZE};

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

/// The connections that have had the latest progress.
#[derive(Default)]
pub struct Informed {
    latest: Arc<SetProgress>,
    links: HashSet<LinkId>,
}

impl Informed {
    /// Passes `outgoing` on to `actions`, with `progress` ahead of each reply that `needs` it and would come without it.
    pub fn pass_on(
        &mut self,
        progress: SetProgress,
        needs: impl Fn(LinkId, &Reply) -> bool,
        outgoing: impl Iterator<Item = Action>,
        actions: &mut Vec<Action>,
    ) {
        if *self.latest != progress {
            self.latest = Arc::new(progress);
            self.links.clear();
        }
        for action in outgoing {
            if let Action::Reply(link, reply) = &action
                && progress.iter().any(Option::is_some)
                && needs(*link, reply)
                && self.links.insert(*link)
            {
                actions.push(Action::Reply(*link, Reply::Progress(self.latest.clone())));
            }
            actions.push(action);
        }
    }

    /// Forgets the connections that have ended.
    pub fn sweep(&mut self, is_open: impl Fn(LinkId) -> bool) {
        self.links.retain(|link| is_open(*link));
    }
}
