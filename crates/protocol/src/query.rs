//! Questions that need no lock. Servers ask them of each other to heal, and operators to see.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::activity::{Activity, Claim, Usage};
use crate::admission::{Admission, Testimony};
use crate::audit::{Arrears, DebtsOf};
use crate::chronicle::Stint;
use crate::entry::{LogEntry, ReplicaState};
use crate::generation::{Greeting, Loss};
use crate::id::Era;
use crate::inventory::{Page, Scope};
use crate::ledger::{Lane, LedgerPage};
use crate::message::{Data, Participation, Space, Surrender, Want};
use crate::metadata::{AdvisoryLockId, Metadata};
use crate::project::{Overdrawn, Uses};
use crate::salvage::{KeptCopy, Plan, Step};
use crate::snapshot::{Cut, Eras, Frozen};
use crate::timing::{HANGS_AFTER, OPEN_REPORTED_WITHIN};
use crate::{BootId, ClientId, GroupId, InodeId, Instant, OpId, ServerId, SetId, Version};

/// A set's inodes fall into this many buckets, so that two servers can find where they differ.
pub const BUCKETS: usize = GroupId::PER_SET as usize * BUCKETS_PER_GROUP as usize;

const BUCKETS_PER_GROUP: u16 = 64;

/// This many consecutive inode numbers share a bucket of their group.
const NUMBERS_TOGETHER: u64 = 256;

/// The most inodes that one [`Query::Inspect`] may ask about.
pub const INSPECT_MAX: usize = 512;

/// The most reads in one [`Query::CopyMany`].
pub const COPIES_MAX: usize = 256;

/// A client's advisory locks lapse once so many servers find it [absent](Inspected::absent), and five have
/// [missed](Inspected::missed) it. So a client that can read, which takes four servers, never loses them.
pub const ABSENCE_QUORUM: usize = crate::SET_SIZE - crate::READ_QUORUM + 1;

/// The most inodes that a server names in its [`Health`].
pub const NAMED_INODES_MAX: usize = 20;

/// A disk counts as full with less than one part in this many left, which is a quarter of its store's reserve.
const FULL_SHARE: u64 = 32;
const FULL_BYTES_MAX: u64 = 256 << 20;
/// Operators are warned once less than one part in this many is left.
const NEARLY_FULL_SHARE: u64 = 10;

/// The bucket of an inode. The index sorts by bucket, so this is part of the disk format.
///
/// Each group has a range of buckets to itself. Files that were made together share a bucket, and so are neighbours in
/// the index, but a large directory fills all its group's buckets evenly. The numbers are hashed because each client's
/// begin at a round number, which a remainder would send to the same bucket.
pub fn bucket_of(inode: InodeId) -> u16 {
    let hash = xxhash_rust::xxh3::xxh3_64(&(inode.number() / NUMBERS_TOGETHER).to_le_bytes());
    inode.group().index_in_set() * BUCKETS_PER_GROUP + hash as u16 % BUCKETS_PER_GROUP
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
    /// Asks for a page of the inodes that a salvage would find. Unlike an inventory, this has the copies that
    /// are in quarantine, and a store that has lost data answers too.
    Holdings(Scope),
    /// Orders a copy of the server's store. To ask how far that has come, repeat this with the same number.
    KeepCopy(u64),
    /// Gives the server the plan of a salvage, which begins once all six have it.
    Salvage(Plan),
    /// Has the server erase its disputed commits and its quarantine. It refuses during a salvage, or if its
    /// [`last_kept_at`](Health::last_kept_at) is no longer this.
    GiveUp(Instant),
    /// Ends the dispute with this number, unless the server still has a disputed commit, or a salvage is under way.
    EndDispute(u64),
    /// Has a server that is [unsure](Admission::Unsure) take changes without having heard the other sets.
    Admit,
    /// Asks a server of another set for its marks of the sender's set, and for its own word.
    Testimony,
    /// Asks for a page of the server's ledger, from this lane on.
    Ledger(Lane),
    /// Asks for a page of one set's debts.
    Debts(DebtsOf),
    /// Asks a peer which of these debts of its own set it lacks.
    Arrears(Vec<OpId>),
    /// Asks for stints that the chronicle no longer has.
    Stints {
        /// Whose they are.
        slot: u16,
        /// The number of the latest that is wanted.
        back_from: u32,
    },
    /// Starts to compare everything with the other servers. Gives the number of that anti-entropy pass.
    AntiEntropy,
    /// Asks for the buckets in which the server's digests differ from these.
    Compare(Vec<u64>),
    /// Asks for a page of the inodes that the server has.
    Inventory(Scope),
    /// Asks what the server knows of these inodes.
    Inspect(Vec<InodeId>),
    /// Reads part of an inode at a version that will never be dropped, or at a later one that is committed.
    Copy(InodeId, Version, Want),
    /// Several of those at once. Together they want no more fragments than one may.
    CopyMany(Vec<Wanted>),
    /// Asks for the next stripes whose fragments the server has lost with a drive, from the start or from a cursor that it gave.
    Owed(Bytes),
    /// Tells the server which eras are dead, and asks what it knows.
    Eras(Eras),
    /// Takes a step of the cut that ends this era.
    Cut(Era, Cut),
    /// Asks which version of an inode the snapshot of this era has.
    Frozen(InodeId, Era),
    /// The same for a salvage, in which a server that does not vote shows what it has kept. The answer is [`Answer::Frozen`].
    Kept(InodeId, Era),
    /// Reads part of an inode at exactly this version, which may be kept for a snapshot. The answer is [`Answer::Copied`].
    ReadFrozen(InodeId, Version, Want),
    /// Asks how many stripes only the snapshots of these eras hold, among the next versions that were left from this era and inode on.
    Held(Range<Era>, (Era, InodeId)),
    /// Tells a server of set 0 that a snapshot is being read, and whether its reader has just been refused a write for lack of room.
    Reading(Era, bool),
    /// Asks a server of set 0 for how long each snapshot must stay for its readers.
    Readers,
    /// Says whether a snapshot may soon go for room, so that the writers of a full set wait for that.
    ExpectRoom(bool),
    /// Asks what each project takes of the server's set. A server may also say which are overdrawn, for its sessions to hear.
    Uses(Option<Box<Overdrawn>>),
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
    /// Asks for an answer at once, to be timed. It carries [`probe_padding`].
    Probe(Bytes),
    /// Passes on what a client could not tell the server itself.
    Surrender(Surrender),
}

/// What a set has, if its servers have these amounts. A write needs five of them, so one that is worse off sets no limit.
pub fn of_write_quorum(amounts: impl IntoIterator<Item = u64>) -> Option<u64> {
    let mut amounts = Vec::from_iter(amounts);
    amounts.sort_unstable();
    amounts.get(amounts.len().saturating_sub(crate::WRITE_QUORUM)).copied()
}

/// What one [`Query::Copy`] would ask for.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Wanted {
    /// The inode.
    pub inode: InodeId,
    /// The oldest version that will do.
    pub oldest: Version,
    /// The part.
    pub want: Want,
}

/// What makes a probe and its answer too large for one packet of 1,500 bytes. A path whose MTU is set wrongly would
/// otherwise pass every probe and no log entry.
pub fn probe_padding() -> Bytes {
    Bytes::from_static(&[0; 1500])
}

/// The answer to a [`Query`].
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub enum Answer {
    /// To [`Query::Health`].
    Health(Box<Health>),
    /// To [`Query::Greet`] and [`Query::Superblock`].
    Greeting(Box<Greeting>),
    /// To [`Query::KeepCopy`].
    KeptCopy(KeptCopy),
    /// To [`Query::Testimony`].
    Testimony(Box<Testimony>),
    /// To [`Query::Ledger`].
    Ledger(LedgerPage),
    /// To [`Query::Debts`], in the order of their lanes.
    Debts(Vec<OpId>),
    /// To [`Query::Arrears`].
    Arrears(Arrears),
    /// To [`Query::Stints`], the latest first.
    Stints(Vec<Stint>),
    /// To [`Query::AntiEntropy`].
    AntiEntropy(u64),
    /// To [`Query::Compare`]: the buckets that differ.
    Buckets(Vec<u16>),
    /// To [`Query::Inventory`] and [`Query::Holdings`].
    Inventory(Page),
    /// To [`Query::Inspect`], in the order asked. If their metadata is large, the answer has only the first few.
    Inspected(Vec<Inspected>),
    /// To [`Query::Copy`]: the version that was read, and the data.
    Copied(Version, Data),
    /// To [`Query::CopyMany`], in the order asked. If they are large, the answer has only the first few.
    CopiedMany(Vec<Option<(Version, Data)>>),
    /// To [`Query::Owed`]: the stripes, and where to go on.
    Owed(Vec<(InodeId, Range<u64>)>, Option<Bytes>),
    /// To [`Query::Eras`].
    Eras(Eras),
    /// To [`Query::Frozen`].
    Frozen(Box<Frozen>),
    /// To [`Query::Readers`].
    Readers(BTreeMap<Era, Duration>),
    /// To [`Query::Held`]: the stripes, and where to go on.
    Held(u64, Option<(Era, InodeId)>),
    /// To [`Query::Uses`].
    Uses(Uses),
    /// To [`Query::RecoveryEntry`].
    RecoveryEntry(Arc<LogEntry>),
    /// To [`Query::Activity`].
    Activity(Box<Activity>),
    /// To [`Query::Claims`]: the holders, then the waiters in order.
    Claims(Vec<Claim>),
    /// To [`Query::Report`], [`Query::Evict`], [`Query::Salvage`], [`Query::GiveUp`] and [`Query::Surrender`].
    Done,
    /// To [`Query::Probe`].
    Probed {
        /// The run of the server.
        boot: BootId,
        /// The longest that the server's disk has lately taken over a sync or a read.
        disk_time: Duration,
        /// How long the oldest sync that writers wait for has been under way.
        sync_age: Duration,
        /// The peer that the server's own probes find slowest, and for how long that one has been late.
        slowest: Option<(ServerId, Duration)>,
        /// See [`probe_padding`].
        padding: Bytes,
    },
    /// The server cannot answer that now.
    Unable,
}

impl Answer {
    /// What it says, if it answers [`Query::Health`].
    pub fn into_health(self) -> Option<Health> {
        if let Self::Health(health) = self { Some(*health) } else { None }
    }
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
    /// The server keeps earlier versions for snapshots.
    pub has_history: bool,
    /// Some client has the inode open, or the server has not been up long enough to know.
    pub referenced: bool,
    /// Every present client has sent a ping within this time, and was not then in a slow search for a file to open.
    /// One may have opened any inode since.
    pub report_lag: Duration,
    /// The advisory locks that are held or waited for at `replica_state.committed`.
    pub locks: Vec<AdvisoryLockId>,
    /// The clients that have advisory locks on the inode, and from which the server has long heard nothing.
    pub absent: Vec<ClientId>,
    /// Those, and the ones from which it has heard nothing since it started. There is no list for the first
    /// [few seconds](crate::timing::MISSED_AFTER).
    pub missed: Option<Vec<ClientId>>,
    /// The advisory locks whose clients have told the server that they no longer hold them.
    pub given_up: Vec<AdvisoryLockId>,
    /// The server is short of room, or cannot reach a peer. A recovery may fail for that alone.
    pub is_impaired: bool,
}

impl Inspected {
    /// Whether different servers' `views` show a client as silent for so long that its advisory locks must lapse. A client
    /// that some of them cannot hear may be alive, and may count on the others.
    pub fn find_silent<'a>(views: impl Iterator<Item = &'a Self> + Clone, client: ClientId) -> bool {
        let has_missed = |view: &&Self| view.missed.as_ref().is_some_and(|it| it.contains(&client));
        views.clone().filter(has_missed).count() >= crate::WRITE_QUORUM
            && views.filter(|view| view.absent.contains(&client)).count() >= ABSENCE_QUORUM
    }

    /// Whether `referenced` covers every `open` of an inode that has had no name for so long.
    pub fn has_all_opens_of(&self, nameless_for: Duration) -> bool {
        self.report_lag <= nameless_for.saturating_sub(OPEN_REPORTED_WITHIN)
    }
}

/// One server's state of repair, and how full it is.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Health {
    /// Whether the server takes part in quorums.
    pub participation: Participation,
    /// Why its store lacks data, until it has caught up.
    pub loss: Option<Loss>,
    /// The number of the last anti-entropy pass that the server has finished since it started, or 0. The server then
    /// held everything that was acknowledged before that pass began. It is 0 again once a pass has failed for lack of peers.
    pub finished_pass: u64,
    /// Inodes of which the server knows its copy to be behind or damaged.
    pub behind: u64,
    /// Those of them with damaged fragments that the server may yet be able to rebuild.
    pub repairable: u64,
    /// Those of them with stripes that cannot be rebuilt, although all its peers answer.
    pub unrepairable: u64,
    /// Those of them in which only snapshots have such stripes.
    #[serde(default)]
    pub unrepairable_in_snapshots: u64,
    /// Inodes of which the server keeps a newer version than its peers can have lost.
    pub disputed: u64,
    /// The number of the dispute for which its set has stopped.
    pub dispute: Option<u64>,
    /// When it last began to keep something that only an operator may erase, or else when it started, by its own clock.
    #[serde(default, skip_serializing)]
    pub last_kept_at: Instant,
    /// Inodes whose copies cannot be made to agree. They do not count as behind, and it heals without them.
    pub ruined: u64,
    /// The first [few](NAMED_INODES_MAX) of the inodes that are [beyond repair](Self::count_beyond_repair).
    pub beyond_repair: Vec<InodeId>,
    /// Copies that count for nothing, because its peers have forgotten the inode.
    pub quarantined: u64,
    /// Those of them that it set aside while it had lost data. A salvage does not begin by restoring these.
    pub forgotten: u64,
    /// Inodes that it has repaired since it started.
    pub repaired_inodes: u64,
    /// Bytes that it has copied for them.
    pub repaired_bytes: u64,
    /// Inodes that it stores.
    pub inodes: u64,
    /// The live inodes among those, without the ones that exist from the start. Tombstones are not counted.
    pub files: u64,
    /// Clients connected to it.
    pub sessions: u64,
    /// The room on its disk.
    pub space: Space,
    /// The folders beside its store that hold stores which it has found damaged.
    pub damaged_stores: Vec<String>,
    /// Those that hold [kept copies](KeptCopy).
    pub kept_copies: Vec<String>,
    /// The step that a salvage has reached.
    pub salvage: Option<Step>,
    /// What it lets mounts do.
    pub admission: Admission,
    /// A set that must answer before its own can be admitted or mended.
    pub awaited_set: Option<SetId>,
    /// Inodes that its home has leased, and for which it may yet have to ask a server that was away for a new grant.
    pub short_of_grants: u64,
    /// For how many whole seconds its oldest sync, of log entries or of the superblock, has been under way.
    pub sync_seconds: u64,
    /// The peers that it cannot reach.
    pub unreached: Vec<ServerId>,
    /// Why its last anti-entropy pass did not finish, if it did not.
    pub obstacle: Option<String>,
    /// Its disk gave an error when it was last tested with a read.
    pub reads_fail: bool,
    /// Its set was salvaged or restored with another folder in its place, so it does not catch up without a salvage.
    pub is_left_behind: bool,
    /// Its drives. `space` counts those that work.
    #[serde(default)]
    pub drives: Vec<crate::drive::DriveHealth>,
    /// About how many bytes of fragments it has, on flash and on drives.
    #[serde(default)]
    pub stored_bytes: u64,
    /// The size of its data folder's disk alone.
    #[serde(default)]
    pub flash_bytes: u64,
    /// The room for new data there.
    #[serde(default)]
    pub flash_free_bytes: u64,
    /// The room for new data on flash and drives together, whether or not a write could begin now.
    #[serde(default)]
    pub room_bytes: u64,
    /// How much of its reserve is used, which must be freed before there is any room.
    #[serde(default)]
    pub overdrawn_bytes: u64,
    /// Some room may be on its way back.
    #[serde(default)]
    pub is_freeing: bool,
    /// It has yet to drop all the versions of the snapshots that have been deleted.
    #[serde(default)]
    pub is_sweeping: bool,
}

impl Health {
    /// Whether the server has caught up, as far as it knows.
    pub fn is_in_sync(&self) -> bool {
        self.participation == Participation::Voting
            && self.loss.is_none()
            && self.admission.serves_mounts()
            && self.finished_pass > 0
            && self.behind == 0
            && !self.disk_fails()
    }

    /// Whether it can be one of the five that a write needs, if it has room.
    pub fn counts_for_writes(&self) -> bool {
        self.participation == Participation::Voting
            && self.admission.serves_mounts()
            && self.reaches_quorum()
            && !self.disk_fails()
    }

    /// Whether it can be one of the five that a deletion needs.
    pub fn takes_changes(&self) -> bool {
        self.counts_for_writes() && !self.space.exhausted
    }

    /// Whether it can be one of the four that any read needs. A store that is being rebuilt votes only on the
    /// inodes that it has repaired, and it takes four others to repair one.
    pub fn counts_for_reads(&self) -> bool {
        self.counts_for_writes() && self.loss.is_none()
    }

    /// Whether it and the peers that it reaches are enough to read.
    pub fn reaches_quorum(&self) -> bool {
        self.unreached.len() <= crate::SET_SIZE - crate::READ_QUORUM
    }

    /// Whether its disk has no room for new data, or so little that the store's own upkeep can take it at any moment.
    pub fn is_full(&self) -> bool {
        self.space.free_bytes < FULL_BYTES_MAX.min(self.space.total_bytes / FULL_SHARE)
    }

    /// What can be written to it. A full flash that its drives are emptying only delays that.
    pub fn usable_bytes(&self) -> u64 {
        if self.space.reclaiming { self.room_bytes } else { self.space.free_bytes }
    }

    /// Whether it is time to delete files or add a set.
    pub fn is_nearly_full(&self) -> bool {
        self.usable_bytes() < self.space.total_bytes / NEARLY_FULL_SHARE
    }

    /// Whether it has drives, and so little flash left that they have to take small files too.
    pub fn is_short_of_flash(&self) -> bool {
        !self.drives.is_empty() && self.flash_free_bytes < self.flash_bytes / NEARLY_FULL_SHARE
    }

    /// The bytes that it has lost with drives, and has yet to rebuild.
    pub fn owed_bytes(&self) -> u64 {
        self.drives.iter().fold(0, |sum, drive| sum.saturating_add(drive.owed_bytes))
    }

    /// How many inodes are ruined, unrepairable or disputed.
    pub fn count_beyond_repair(&self) -> u64 {
        self.unrepairable.saturating_add(self.disputed).saturating_add(self.ruined)
    }

    /// Whether its disk has stopped. The server still answers, but can accept no write.
    pub fn disk_hangs(&self) -> bool {
        self.sync_seconds >= HANGS_AFTER.as_secs()
    }

    /// Whether its disk hangs, or cannot be read.
    pub fn disk_fails(&self) -> bool {
        self.disk_hangs() || self.reads_fail
    }

    /// Whether it has any trouble that a salvage could end.
    pub fn may_need_salvage(&self) -> bool {
        self.loss.is_some() || self.dispute.is_some() || self.disputed + self.ruined > 0
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    fn file(group: u64, number: u64) -> InodeId {
        InodeId(number << 15 | group << 1)
    }

    #[test]
    fn each_group_of_a_set_has_a_range_of_buckets_to_itself() {
        for set in [0, 255] {
            for index in 0..64 {
                let buckets = (0..1000).map(|number| bucket_of(file(index * 256 + set, number << 30)));
                assert!(buckets.into_iter().all(|bucket| u64::from(bucket) / 64 == index));
            }
        }
    }

    #[test]
    fn a_directory_of_a_million_files_fills_its_groups_buckets_evenly() {
        for clients in [1, 600, 10_000] {
            let mut sizes = BTreeMap::<u16, u64>::new();
            for count in 0..1_000_000 {
                let number = ((count % clients) << 20) + count / clients;
                *sizes.entry(bucket_of(file(7, number))).or_default() += 1;
            }
            let largest = sizes.into_values().max().unwrap();
            assert!(largest < 3 * 1_000_000 / 64 / 2, "{clients} clients make a bucket of {largest}");
        }
    }

    #[test]
    fn files_made_together_share_a_bucket() {
        assert!((0..256).all(|count| bucket_of(file(7, (5 << 20) + count)) == bucket_of(file(7, 5 << 20))));
    }
}
