//! The leader of an object's replicated log. It touches no socket, clock or disk, and knows nothing of files.
//!
//! An **object** is a little metadata, a sorted map of items, and a row of stripes. Six servers keep its log, and
//! whoever holds its lock leads that log. A [`Leader`] runs each operation atomically and at most once: it takes the
//! lock and keeps it, lets a [`StateMachine`] apply the operation to an [`Object`], and answers when five servers
//! have the log entry. It recovers what a dead leader left.
//!
//! The usual holder of a lock is the object's **home**, a leader inside one of its servers. Other clients forward their
//! operations to the home, and read under the leases that it gives them. A client takes the lock itself when it keeps
//! changing the object alone.
//!
//! A write goes from [`Leader::call`] through `engine.rs` to its object's leader in `inode/mod.rs`, which is the
//! place to start reading.

mod cache;
mod call;
mod client;
mod company;
mod config;
mod context;
mod engine;
mod errand;
mod follow_ups;
mod frozen;
mod gate_place;
mod hard_wait;
mod held_locks;
mod ids;
mod inode;
mod inodes;
mod lessor;
mod notices;
mod object;
mod outgoing;
mod per_op;
mod permit;
mod queries;
pub mod recovery;
mod references;
mod relays;
mod reply_cache;
mod session;
mod slow;
mod state_machine;
mod stats;
mod tasks;

pub use client::{Leader, Leftover};
pub use config::{Config, Locking};
pub use errand::Errand;
pub use frozen::FrozenReader;
pub use gate_place::GatePlace;
pub use hard_wait::HardWait;
pub use held_locks::HeldLocks;
pub use notices::News;
pub use object::{CommittedView, Object, ragged_ends, with_detached_object};
pub use permit::Permit;
pub use reply_cache::{ExpiredReplies, forge_replies, has_replied_since};
pub use session::Growth;
pub use state_machine::{Answer, COPY_BYTES, Data, Outline, Properties, Reads, StateMachine, Stop};
pub use stats::Stats;
