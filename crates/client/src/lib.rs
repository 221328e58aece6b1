//! Sixfold's client, with no I/O in it.
//!
//! It has two layers. The **engine** runs operations on one inode at a time, each atomically and at
//! most once: it takes the inode's lock, keeps it, and commits log entries (`inode`), decides what a dead
//! holder left (`recovery`), and knows what each operation means (`apply`). The **file system** (`fs`)
//! is ordinary async code that builds names and transactions from those operations.
//!
//! A [`Client`] is a [`Machine`](sixfold_protocol::machine::Machine). The transport gives it sockets.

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
mod open_refs;
mod permission;
mod queries;
pub mod recovery;
mod session;
mod stats;
mod tasks;

pub use client::Client;
pub use config::{Config, Locking};
pub use fs::{NewInode, Open, Rename, Unlocked, Write};
pub use inode::FORWARD_OVER_AFTER;
pub use permission::Rights;
pub use session::Timeout;
pub use stats::Stats;
