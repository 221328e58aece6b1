//! What operators are shown. Nothing in the protocol depends on any of it.
//!
//! A server never hears of a read from a cache, nor of any file's name, and cannot tell how long a program
//! waited. So each busy mount leaves a [`Usage`] with one server, where `sixfold top` collects it.

use std::time::Duration;

use serde::Deserialize;

use crate::histogram::Histogram;
use crate::level::Release;
use crate::message::Mode;
use crate::query::Health;
use crate::{ClientId, InodeId, ServerId};

/// What one server is doing.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Activity {
    /// How it is.
    pub health: Health,
    /// Log entries accepted since it started.
    pub entries: u64,
    /// Holders recalled since it started.
    pub recalls: u64,
    /// How long its group commits have taken.
    pub flushes: Histogram,
    /// Requests for locks that wait now.
    pub waiters: u64,
    /// How long the oldest of them has waited.
    pub longest_wait: Duration,
    /// The clients that it knows.
    pub callers: Vec<ClientActivity>,
    /// The program that the server runs.
    pub release: Release,
}

/// A client, as one server knows it.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct ClientActivity {
    /// Its id.
    pub client: ClientId,
    /// What it calls itself.
    pub name: String,
    /// The server that it runs in, if it does.
    pub host: Option<ServerId>,
    /// How long ago it last asked for a lease.
    pub silent: Duration,
    /// Its report, if it has left one here lately.
    pub usage: Option<Box<Usage>>,
    /// The program that it runs.
    pub release: Release,
}

/// What programs have lately asked of one mount.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
pub struct Usage {
    /// The time that this covers.
    pub span: Duration,
    /// How long their requests took.
    pub latency: Histogram,
    /// Requests that failed through a fault of the cluster.
    pub failures: u64,
    /// Bytes that they read.
    pub read_bytes: u64,
    /// Bytes that they wrote.
    pub written_bytes: u64,
    /// The files and directories on which they spent most time.
    pub files: Vec<FileUsage>,
    /// Those that wait for a `flock` or `fcntl` lock, the longest first.
    pub waits: Vec<FileLockWait>,
    /// The processes that keep the mount cut off.
    pub lost_locks: Vec<LostLock>,
    /// The programs that asked most.
    pub programs: Vec<ProgramUsage>,
}

/// The part in a [`Usage`] of one user's processes of one program.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
pub struct ProgramUsage {
    /// The user.
    pub uid: u32,
    /// The program's name. It is empty for those that have ended, or have asked little.
    pub command: String,
    /// Their requests.
    pub requests: u64,
    /// Bytes that they read, but for mappings.
    pub read_bytes: u64,
    /// Bytes that they wrote, likewise.
    pub written_bytes: u64,
}

impl ProgramUsage {
    /// Adds another's counts.
    pub fn add(&mut self, other: &Self) {
        self.requests += other.requests;
        self.read_bytes += other.read_bytes;
        self.written_bytes += other.written_bytes;
    }

    /// How busy it is. A request costs about as much as 64 KiB of data.
    pub fn weight(&self) -> u64 {
        self.requests.saturating_add((self.read_bytes >> 16) + (self.written_bytes >> 16))
    }
}

/// One file's part in a [`Usage`].
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct FileUsage {
    /// The file.
    pub inode: InodeId,
    /// The path by which the mount last reached it.
    pub path: String,
    /// Requests about it, or about the names in it.
    pub requests: u64,
    /// The time that they took together.
    pub time: Duration,
}

/// A program that waits for a file lock.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct FileLockWait {
    /// The file.
    pub inode: InodeId,
    /// The program's process id.
    pub pid: u32,
    /// How long it has waited.
    pub time: Duration,
}

/// A process that has yet to let go of a lost file lock.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct LostLock {
    /// The file.
    pub inode: InodeId,
    /// The path by which the mount last reached it.
    pub path: String,
    /// The process's id.
    pub pid: u32,
    /// The name of its program.
    pub command: String,
}

impl Usage {
    /// The most files in a report, and the most waits.
    pub const LISTED_MAX: usize = 16;
    /// The most bytes in a path.
    pub const PATH_BYTES_MAX: usize = 2048;
    /// Linux keeps 15 bytes of a program's name, and each may become a replacement character.
    pub const COMMAND_BYTES_MAX: usize = 64;
}

/// One client's place in one server's queue for a lock.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Claim {
    /// The client.
    pub client: ClientId,
    /// What it asked for.
    pub mode: Mode,
    /// Whether it has the grant, or waits for it.
    pub held: bool,
    /// For how long it has held, or waited.
    pub time: Duration,
}
