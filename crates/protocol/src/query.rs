//! Questions that need no lock. Servers ask them of each other to heal, and operators to see.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::activity::{Activity, Claim, Usage};
use crate::entry::{LogEntry, ReplicaState};
use crate::generation::{Greeting, Loss};
use crate::message::{Data, Participation, Space, Want};
use crate::metadata::{AdvisoryLockId, Metadata};
use crate::{BootId, ClientId, InodeId, Version};

/// Inodes fall into this many buckets, so that two servers can find where they differ.
pub const BUCKETS: usize = 4096;

/// The most inodes that one [`Query::Inspect`] may ask about.
pub const INSPECT_MAX: usize = 512;

/// The bucket of an inode.
pub fn bucket_of(inode: InodeId) -> u16 {
    (inode.scatter() >> 32) as u16 % BUCKETS as u16
}

/// A question to one server.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Query {
    /// How is it?
    Health,
    /// From a peer: this is my history, and what I remember of yours.
    Greet(Box<Greeting>),
    /// Take this step towards making one state of the set from whatever its stores still hold.
    Salvage(Salvage),
    /// Start to compare everything with the other servers. Gives the number of that anti-entropy pass.
    AntiEntropy,
    /// The buckets in which its digests differ from these.
    Compare(Vec<u64>),
    /// Every inode that it has in these buckets.
    Inventory(Vec<u16>),
    /// What it knows of these inodes.
    Inspect(Vec<InodeId>),
    /// Part of an inode at a version that will never be dropped, or at a later one that is committed.
    Copy(InodeId, Version, Want),
    /// The recovery entry that it has prepared on an inode.
    RecoveryEntry(InodeId),
    /// Keep this for operators to see, in place of the client's last report.
    Report(Box<Usage>),
    /// What is it doing, and for whom?
    Activity,
    /// Who holds this inode's lock, and who waits?
    Claims(InodeId),
    /// End this client's session, and give it no other.
    Evict(ClientId),
}

/// The steps of a salvage. Every server of the set must have taken the first before any takes the second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Salvage {
    /// Show the peers all that the store holds, and bring back what is in quarantine.
    RequestPromise,
    /// Take the newest version of each inode from any peer, even if some of its stripes can no longer be decoded.
    Run,
}

/// The answer to a [`Query`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    /// To [`Query::Health`].
    Health(Health),
    /// To [`Query::Greet`].
    Greeting(Box<Greeting>),
    /// To [`Query::AntiEntropy`].
    AntiEntropy(u64),
    /// To [`Query::Compare`]: the buckets that differ.
    Buckets(Vec<u16>),
    /// To [`Query::Inventory`].
    Inventory(Vec<(InodeId, ReplicaState)>),
    /// To [`Query::Inspect`], in the order asked. If the metadata are large, it has only the first few.
    Inspected(Vec<Inspected>),
    /// To [`Query::Copy`]: the version that was read, and the data.
    Copied(Version, Data),
    /// To [`Query::RecoveryEntry`].
    RecoveryEntry(Arc<LogEntry>),
    /// To [`Query::Activity`].
    Activity(Box<Activity>),
    /// To [`Query::Claims`]: the holders, then the waiters in order.
    Claims(Vec<Claim>),
    /// To [`Query::Report`], [`Query::Evict`] and [`Query::Salvage`].
    Done,
    /// The server cannot answer that now.
    Unable,
}

/// What one server knows of one inode.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Inspected {
    /// The state of its copy. All zeros if it has none.
    pub replica_state: ReplicaState,
    /// The run of the server, if it votes on this inode. If it does not, its copy or its lack of one proves nothing.
    pub voter: Option<BootId>,
    /// The metadata at `replica_state.committed`.
    pub metadata: Metadata,
    /// The metadata at `replica_state.last`, if that is a recovery entry.
    pub recovery_entry_metadata: Option<Metadata>,
    /// Some client has it open, or the server has not been up long enough to know.
    pub referenced: bool,
    /// The clients with file locks on it of whom the server has heard nothing for a long time.
    pub absent: Vec<ClientId>,
    /// Its file locks whose clients have told the server that they no longer hold them.
    pub given_up: Vec<AdvisoryLockId>,
}

/// How one server is.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Health {
    /// Whether it takes part in quorums.
    pub participation: Participation,
    /// Why its store lacks data, until it has caught up.
    pub loss: Option<Loss>,
    /// The number of the last anti-entropy pass that it finished since it started; 0 if none. It then held
    /// everything that was acknowledged before that anti-entropy pass began.
    pub finished_pass: u64,
    /// Inodes on which it knows that it is behind or damaged.
    pub behind: u64,
    /// Those of them with stripes that cannot be rebuilt, although all its peers answer.
    pub unrepairable: u64,
    /// Those of them of which it has newer versions than its peers can have lost, and which it leaves alone.
    pub disputed: u64,
    /// Inodes that its peers have forgotten, and that it keeps aside before it erases them.
    pub quarantined: u64,
    /// Inodes that it has repaired since it started.
    pub repaired_inodes: u64,
    /// Bytes that it has copied for them.
    pub repaired_bytes: u64,
    /// Inodes that it stores.
    pub inodes: u64,
    /// The files and directories among those, without the top directory. Tombstones are not counted.
    pub files: u64,
    /// Clients connected to it.
    pub sessions: u64,
    /// The room on its disk.
    pub space: Space,
}

impl Health {
    /// Whether the server has caught up, as far as it knows.
    pub fn is_in_sync(&self) -> bool {
        self.participation == Participation::Voting
            && self.loss.is_none()
            && self.finished_pass > 0
            && self.behind == 0
    }
}
