//! Drives a [`Machine`](sixfold_machine::Machine) over TLS connections, with real clocks and threads.
//!
//! This crate moves frames of bytes. A [`Policy`] tells it what the bytes mean, where the servers are, and who may
//! connect. [`Runtime::start`] runs a client, and [`ServerIo`] runs a server.
//!
//! The modules, from the socket up:
//!
//! | Module | Job |
//! |---|---|
//! | `addresses` | A host name has an address, even while no name server answers |
//! | `endpoint`, `handshake`, `acceptor` | Both ends of a new connection prove who they are |
//! | `frame`, `channel` | An authenticated socket carries encrypted frames |
//! | `pipe`, `peer_limits`, `credit` | A channel never blocks, and its buffers are bounded |
//! | `links` | One thread's connections turn frames into events, and actions into frames |
//! | `loopback` | A server's own machines reach it through queues in memory |
//! | `read_ahead`, `io_station`, `io_stations` | Reading, writing and encryption happen outside the machine's mutex |
//! | `readiness`, `pace`, `crew` | As few threads as keep up wait for the sockets, and do the work |
//! | `runtime` | The mutex that guards the machine, and what runs it |

mod acceptor;
mod addresses;
mod channel;
mod credit;
mod crew;
mod endpoint;
mod fault;
mod frame;
mod handshake;
mod io_station;
mod io_stations;
mod links;
mod loopback;
mod memory;
mod pace;
mod peer_limits;
mod pipe;
mod policy;
mod pool;
mod read_ahead;
mod readiness;
mod runtime;
mod system;
mod timing;

pub use acceptor::listen;
pub use channel::Channel;
pub use endpoint::{Endpoint, SERVER_NAME};
pub use fault::Fault;
pub use frame::FRAME_BYTES_MAX;
pub use handshake::connect;
pub use memory::Memory;
pub use pipe::messages_received;
pub use policy::{Cost, Incoming, Outgoing, Policy, Terms};
pub use pool::Pool;
pub use runtime::{Runtime, ServerIo};
pub use system::{SystemClock, raise_file_limit, random};
