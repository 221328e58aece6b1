//! Questions that need no lock. Servers ask them of each other to heal, and operators to see.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::activity::{Activity, Claim, Usage};
use crate::entry::{LogEntry, ReplicaState};
use crate::generation::{Greeting, Loss};
use crate::message::{Data, Participation, Space, Want};
use crate::metadata::{AdvisoryLockId, Metadata};
use crate::salvage::{Plan, Step};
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
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub enum Query {
    /// Asks for the server's [`Health`].
    Health,
    /// Tells a peer the sender's history, and what the sender remembers of that peer's.
    Greet(Box<Greeting>),
    /// Asks what the server tells its peers of its store, and what it remembers of theirs.
    Superblock,
    /// Asks for every inode that a salvage would find in these buckets. Unlike an inventory, this has the copies that
    /// are in quarantine, and a store that has lost data answers too.
    Holdings(Vec<u16>),
    /// Takes this step of a salvage.
    Salvage(Step, Plan),
    /// Starts to compare everything with the other servers. Gives the number of that anti-entropy pass.
    AntiEntropy,
    /// Asks for the buckets in which the server's digests differ from these.
    Compare(Vec<u64>),
    /// Asks for every inode that the server has in these buckets.
    Inventory(Vec<u16>),
    /// Asks what the server knows of these inodes.
    Inspect(Vec<InodeId>),
    /// Reads part of an inode at a version that will never be dropped, or at a later one that is committed.
    Copy(InodeId, Version, Want),
    /// Asks for the recovery entry that the server has prepared on an inode.
    RecoveryEntry(InodeId),
    /// Keeps this for operators to see, in place of the client's last report.
    Report(Box<Usage>),
    /// Asks what the server is doing, and for whom.
    Activity,
    /// Asks who holds this inode's lock, and who waits for it.
    Claims(InodeId),
    /// Ends this client's session, and refuses it any other.
    Evict(ClientId),
}

/// The answer to a [`Query`].
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub enum Answer {
    /// To [`Query::Health`].
    Health(Health),
    /// To [`Query::Greet`] and [`Query::Superblock`].
    Greeting(Box<Greeting>),
    /// To [`Query::AntiEntropy`].
    AntiEntropy(u64),
    /// To [`Query::Compare`]: the buckets that differ.
    Buckets(Vec<u16>),
    /// To [`Query::Inventory`] and [`Query::Holdings`].
    Inventory(Vec<(InodeId, ReplicaState)>),
    /// To [`Query::Inspect`], in the order asked. If their metadata is large, the answer has only the first few.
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
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Inspected {
    /// The state of the server's copy. It is all zeros if there is no copy.
    pub replica_state: ReplicaState,
    /// The run of the server, if it votes on this inode. If it does not, its copy or its lack of one proves nothing.
    pub voter: Option<BootId>,
    /// The metadata at `replica_state.committed`.
    pub metadata: Metadata,
    /// The metadata at `replica_state.last`, if that is a recovery entry.
    pub recovery_entry_metadata: Option<Metadata>,
    /// Some client has the inode open, or the server has not been up long enough to know.
    pub referenced: bool,
    /// The clients that have advisory locks on the inode, and from which the server has long heard nothing.
    pub absent: Vec<ClientId>,
    /// The advisory locks whose clients have told the server that they no longer hold them.
    pub given_up: Vec<AdvisoryLockId>,
}

/// One server's state of repair, and how full it is.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Health {
    /// Whether the server takes part in quorums.
    pub participation: Participation,
    /// Why its store lacks data, until it has caught up.
    pub loss: Option<Loss>,
    /// The number of the last anti-entropy pass that the server has finished since it started, or 0. The server then
    /// held everything that was acknowledged before that pass began.
    pub finished_pass: u64,
    /// Inodes of which the server knows its copy to be behind or damaged.
    pub behind: u64,
    /// Those of them with damaged fragments that the server may yet be able to rebuild.
    pub repairable: u64,
    /// Those of them with stripes that cannot be rebuilt, although all its peers answer.
    pub unrepairable: u64,
    /// Those of them for which the server has a newer version than its peers can have lost. Repair leaves these alone.
    pub disputed: u64,
    /// Inodes that its peers have forgotten, and that it keeps aside before it erases them.
    pub quarantined: u64,
    /// Inodes that it has repaired since it started.
    pub repaired_inodes: u64,
    /// Bytes that it has copied for them.
    pub repaired_bytes: u64,
    /// Inodes that it stores.
    pub inodes: u64,
    /// The live inodes among those, without the two that exist from the start. Tombstones are not counted.
    pub files: u64,
    /// Clients connected to it.
    pub sessions: u64,
    /// The room on its disk.
    pub space: Space,
    /// The step that a salvage has reached.
    pub salvage: Option<Step>,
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
