//! Sixfold's client, with no I/O in it.
//!
//! It has two layers. The **engine** runs operations on one inode at a time, each atomically and at
//! most once: it takes the inode's lock, keeps it, and commits records (`inode`), decides what a dead
//! holder left (`takeover`), and knows what each operation means (`apply`). The **file system** (`fs`)
//! is ordinary async code that builds names and transactions from those operations.
//!
//! A [`Client`] is a [`Machine`](sixfold_proto::machine::Machine). `sixfold-net` gives it sockets.

mod apply;
mod cache;
mod call;
mod client;
mod config;
mod engine;
mod fs;
mod held_locks;
mod ids;
mod inode;
mod permission;
mod pins;
mod queries;
mod session;
mod stats;
pub mod takeover;
mod tasks;

pub use client::Client;
pub use config::{Config, Locking};
pub use fs::{NewInode, Open, Rename, Unlocked, Write};
pub use inode::RELAY_OVER_AFTER;
pub use permission::Rights;
pub use session::Timeout;
pub use stats::Stats;
