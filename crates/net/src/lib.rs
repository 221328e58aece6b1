//! Runs clients and servers on real sockets, clocks and threads.
//!
//! A [`Volume`] says where the servers are, a [`Credential`] who a node is, and an [`Access`] holds both.
//! A [`Runtime`] drives any [`Machine`](sixfold_proto::machine::Machine) over TLS. A program that wants to
//! use a volume without mounting it starts from [`Connection`], and [`serve`] runs a server.

mod access;
mod channel;
mod connection;
mod credential;
mod door;
mod fault;
mod frame;
mod handshake;
mod intake;
mod lane;
mod lanes;
mod links;
mod pipe;
mod pool;
mod quota;
mod runtime;
mod service;
mod system;
mod volume;

pub use access::{Access, AccessError, credential_path};
pub use connection::{Connection, OpenError, Options};
pub use credential::{Authority, Credential, CredentialError};
pub use door::listen;
pub use pool::Pool;
pub use runtime::{Runtime, Station};
pub use service::{Probe, ServeError, serve, with_kept_volume};
pub use system::{SystemClock, random, replace_file};
pub use volume::{Volume, VolumeError};
