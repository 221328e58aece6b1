//! Watches: a server's promise to tell a client of each change to an inode, before the change's author is answered.
//!
//! A read lease ends before a change. That is no use to a cache which cannot be emptied, but only given the new value, as
//! the kernel's copy of a file's size. All six servers record a watch, so it outlasts any holder of the inode's lock.

use serde::Deserialize;

use crate::{ClientId, SET_SIZE, WRITE_QUORUM};

/// A watch stands while this many servers have it.
pub const WATCH_QUORUM: usize = 3;
/// A writer waits until this many servers have notified their watchers.
pub const NOTIFY_QUORUM: usize = 4;
/// A server names this many watchers of an inode, so that one of them is not the writer.
pub const WATCHERS_NAMED_MAX: usize = 2;
/// See [`Interest::SizeAmongFew`].
pub const FEW_APPENDERS: usize = 4;

// One of the servers that a writer waits for has the watch, and so has one of those that accept its log entry.
const _: () = assert!(WATCH_QUORUM + NOTIFY_QUORUM > SET_SIZE && NOTIFY_QUORUM <= WRITE_QUORUM);

/// Which changes a watcher hears of. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub enum Interest {
    /// The rare ones. For a file, those are truncations and new permissions or times.
    Attributes,
    /// New sizes too, while no more than [`FEW_APPENDERS`] clients ask for just this. Each of them appends, so the notices
    /// would grow with the square of their number.
    SizeAmongFew,
    /// New sizes in any case.
    Size,
    /// Every write.
    Contents,
}

/// A client that watches an inode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Watcher {
    /// The client.
    pub client: ClientId,
    /// What it wants to hear of.
    pub interest: Interest,
}
