//! Runs clients and servers on real sockets, clocks and threads.
//!
//! A [`Volume`] says where the servers are. A [`Runtime`] drives any
//! [`Machine`](sixfold_proto::machine::Machine) over TCP. A program that wants to use a volume without
//! mounting it starts from [`Connection`], and [`serve`] runs a server.

mod connection;
mod frame;
mod links;
mod pool;
mod runtime;
mod service;
mod stream;
mod system;
mod volume;

pub use connection::{Connection, OpenError, Options};
pub use links::listen;
pub use runtime::Runtime;
pub use service::{ServeError, serve};
pub use system::{SystemClock, random};
pub use volume::{Volume, VolumeError};
