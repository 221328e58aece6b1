//! Sixfold's clients and servers as [`Machine`]s: events go in, actions come out, and something else does the I/O.

pub use sixfold_machine::{LinkId, Machine};

use crate::ServerId;
use crate::message::{Reply, Request};

/// Names the messages that Sixfold's machines exchange.
#[derive(Debug)]
pub enum Sixfold {}

impl sixfold_machine::Messages for Sixfold {
    type ServerId = ServerId;
    type Request = Request;
    type Reply = Reply;
    /// How many of the volume's sets take new inodes.
    type Configuration = usize;
}

/// Something that happened to a client or a server.
pub type Event = sixfold_machine::Event<Sixfold>;

/// Something that a client or a server wants done.
pub type Action = sixfold_machine::Action<Sixfold>;
