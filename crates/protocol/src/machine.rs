//! Sixfold's clients and servers as [`Machine`]s: events go in, actions come out, and something else does the I/O.

pub use sixfold_machine::{LinkId, Machine};

use crate::ServerId;
use crate::level::Stage;
use crate::message::{Reply, Request};

/// Names the messages that Sixfold's machines exchange.
#[derive(Debug)]
pub enum Sixfold {}

impl sixfold_machine::Messages for Sixfold {
    type ServerId = ServerId;
    type Request = Request;
    type Reply = Reply;
    type Configuration = Configuration;
}

/// What a machine is told of a new description of the volume.
#[derive(Clone, Copy, Debug)]
pub struct Configuration {
    /// How many of the volume's sets take new inodes.
    pub sets: usize,
    /// Its level and floor.
    pub stage: Stage,
}

/// Something that happened to a client or a server.
pub type Event = sixfold_machine::Event<Sixfold>;

/// Something that a client or a server wants done.
pub type Action = sixfold_machine::Action<Sixfold>;
