//! Runs clients and servers on real sockets, clocks and threads.
//!
//! A [`Volume`] says where the servers are, a [`Credential`] who a node is, and an [`Access`] holds both.
//! A [`Runtime`] drives any [`Machine`](sixfold_protocol::machine::Machine) over TLS. A program that wants to
//! use a volume without mounting it starts from [`Connection`], and [`serve`] runs a server.

mod acceptor;
mod access;
mod channel;
mod connection;
mod credential;
mod fault;
mod frame;
mod handshake;
mod intake;
mod io_thread;
mod io_threads;
mod links;
mod pipe;
mod pool;
mod quota;
mod runtime;
mod service;
mod system;
mod volume;

pub use acceptor::listen;
pub use access::{Access, AccessError, credential_path};
pub use connection::{Connection, OpenError, Options};
pub use credential::{Authority, Credential, CredentialError};
pub use pool::Pool;
pub use runtime::{Runtime, ServerIo};
pub use service::{Probe, ServeError, serve, with_kept_volume};
pub use system::{SystemClock, random, replace_file};
pub use volume::{Volume, VolumeError};
