//! What the [`ServerState`](crate::node::ServerState) lends to one of its parts for the length of a call.

use sixfold_protocol::entry::ReplicaState;
use sixfold_protocol::machine::{Action, LinkId};
use sixfold_protocol::message::{InodeReply, Reply};
use sixfold_protocol::relay::Signer;
use sixfold_protocol::{InodeId, Instant};
use sixfold_store::Store;

use crate::era_gate::EraGate;
use crate::peering::Peering;
use crate::room::Room;
use crate::sessions::Sessions;
use crate::{Result, Stats, invariants};

/// The arguments that most calls need. Only the node changes who has a session, and whether the server votes.
pub(crate) struct Context<'a> {
    pub now: Instant,
    pub peering: &'a Peering,
    pub gate: &'a EraGate,
    pub sessions: &'a Sessions,
    pub signer: &'a dyn Signer,
    pub store: &'a mut Store,
    pub room: &'a mut Room,
    pub stats: &'a mut Stats,
    pub outbox: &'a mut Outbox,
}

impl Context<'_> {
    /// Where this server's copy of an inode stands, as clients are told. A copy on which the server does not vote
    /// shows as partial, so that nobody counts it in a quorum or takes its emptiness for a deletion.
    pub(crate) fn replica_state(&mut self, inode: InodeId) -> Result<ReplicaState> {
        let copy = self.store.replica(inode)?;
        invariants::check_copy(inode, copy);
        let partial = copy.replica_state.partial || !self.peering.votes_on(inode);
        Ok(ReplicaState { partial, ..copy.replica_state })
    }
}

/// What the server has to send, in order.
#[derive(Default)]
pub(crate) struct Outbox(Vec<Action>);

impl Outbox {
    pub(crate) fn reply(&mut self, link: LinkId, reply: Reply) {
        self.0.push(Action::Reply(link, reply));
    }

    pub(crate) fn reply_about(&mut self, link: LinkId, inode: InodeId, reply: InodeReply) {
        self.reply(link, Reply::Inode(inode, reply));
    }

    pub(crate) fn close(&mut self, link: LinkId) {
        self.0.push(Action::Close(link));
    }

    pub(crate) fn drain(&mut self) -> impl Iterator<Item = Action> {
        self.0.drain(..)
    }
}
