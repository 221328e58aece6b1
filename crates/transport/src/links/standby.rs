//! Replaces a connection that has died unnoticed while its server lives.
//!
//! A server that is busy or paused still has a kernel that acknowledges what is sent to it. So only a connection that
//! is retransmitting gets a **standby**: a second connection, on which nothing is sent. The first is ended only if the
//! standby has got through while the first still has not. So an outage that strikes both ends no session.

use std::hash::Hash;

use sixfold_machine::LinkId;
use sixfold_machine::hash::HashMap;

use crate::Channel;

/// For each server that has a standby, the id under which it was dialled, and its channel if it has got through.
pub(super) struct Standbys<S>(HashMap<S, (LinkId, Option<Channel>)>);

impl<S: Eq + Hash> Standbys<S> {
    pub(super) fn new() -> Self {
        Self(HashMap::default())
    }

    /// Notes that a standby is to be dialled under `id`, and returns true, unless the server has one already.
    pub(super) fn begin(&mut self, server: S, id: LinkId) -> bool {
        self.0.entry(server).or_insert((id, None)).0 == id
    }

    /// Records the outcome of a standby's handshake, unless the standby has been dropped meanwhile.
    pub(super) fn attach(&mut self, id: LinkId, channel: Option<Channel>) {
        if let Some(standby) = self.0.values_mut().find(|standby| standby.0 == id) {
            standby.1 = channel;
        }
    }

    pub(super) fn is_ready(&self, server: S) -> bool {
        matches!(self.0.get(&server), Some((_, Some(_))))
    }

    /// Forgets a server's standby, and returns its channel if it had got through.
    pub(super) fn take(&mut self, server: S) -> Option<Channel> {
        self.0.remove(&server)?.1
    }
}
