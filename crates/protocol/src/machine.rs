//! The shape of a node: events go in, actions come out, and something else does the I/O.
//!
//! Real sockets and the simulator drive the very same code through this trait.

use crate::message::{Reply, Request};
use crate::{Instant, ServerId};

/// A connection that a server has accepted. Never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// Something that happened to a node.
#[derive(Debug)]
pub enum Event {
    /// A message came from a server.
    Reply(ServerId, Reply),
    /// The connection to a server could not be made, or has broken.
    Lost(ServerId),
    /// A message came from a client.
    Request(LinkId, Request),
    /// A client's connection has broken.
    Closed(LinkId),
    /// The volume has grown, and this many sets now take new inodes.
    Grown(usize),
}

/// Something that a node wants done, in the order given.
#[derive(Debug)]
pub enum Action {
    /// Connect to a server. Messages for it may follow at once, and wait for the connection.
    Connect(ServerId),
    /// Send a message to a server. It is dropped if the connection is lost.
    Send(ServerId, Request),
    /// Drop the connection to a server and whatever is unsent. No more events come from it.
    Disconnect(ServerId),
    /// A server is silent. If its connection is dead and another would work, get one ready for the next connect.
    Doubt {
        /// The silent server.
        server: ServerId,
        /// Once the other connection is ready, the dead one is to be lost.
        may_end: bool,
    },
    /// Send a message to a client. It is dropped if the connection is closed.
    Reply(LinkId, Reply),
    /// Close a client's connection, after a try at sending what is queued. No more events come from it.
    Close(LinkId),
}

/// A client or a server.
pub trait Machine: Send {
    /// Takes note of an event. Most of the work waits for [`run`](Self::run), so that it is batched.
    fn handle(&mut self, event: Event);

    /// Does all that can be done now, and adds what the outside must do to `actions`.
    ///
    /// Call it after a batch of events, after giving the node other work, and at the time returned.
    /// Carry the actions out before handling another event.
    fn run(&mut self, actions: &mut Vec<Action>) -> Instant;
}
