//! What a client and a server say to each other.
//!
//! A **session** is one connection. Messages on it arrive in order or it ends, and whatever was
//! granted in it means nothing in the next.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::admission::Admission;
use crate::chronicle::Stint;
use crate::entry::{Extent, FragmentRange, LogEntry, ReplicaState};
use crate::generation::Lineage;
use crate::item::{Key, Page};
use crate::level::Release;
use crate::metadata::Metadata;
use crate::progress::{Progress, SetProgress};
use crate::project::Overdrawn;
use crate::query::{Answer, Query};
use crate::read_lease::{Part, ReadLease};
use crate::reference::{Audiences, Change, Flags, Notice, Notified};
use crate::relay::{Offer, Question, Signed};
use crate::snapshot::Eras;
use crate::{
    BootId, ClientId, FRAGMENT, GrantId, InodeId, Instant, OpId, ServerId, TermId, Ticket, Version, VolumeId,
    unless_planted,
};

/// The most that a client may have asked one server for and not yet received, by [`Want::credit`].
pub const CREDIT_BYTES: usize = 8 << 20;

/// From a client to a server.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub enum Request {
    /// Opens a session. It comes first, and is answered by [`Reply::Welcome`] or [`Reply::Rejected`].
    Hello(Hello),
    /// Asks for a new lease.
    Ping(Lease),
    /// Ends the session, and gives up everything that it holds.
    Goodbye,
    /// Changes some of this client's [references](crate::reference).
    References {
        /// Asks for [`Reply::Referenced`] with this number, and for pongs to vouch again if they have stopped.
        serial: Option<u64>,
        /// The flags of each from now on. The set's [counter](InodeId::counter) stands for an inode that a slow
        /// search has yet to find.
        references: Vec<(InodeId, Flags)>,
    },
    /// Concerns one inode's lock or log entries.
    Inode(InodeId, InodeRequest),
    /// A question that needs no lock, with a number for its answer.
    Query(u64, Query),
    /// Replaces the list of advisory locks that this client still holds.
    HeldAdvisoryLocks(HeldAdvisoryLocks),
    /// Asks the server's home to renew this client's read leases, as from this time on the client's clock.
    RenewReadLeases(Instant),
    /// A fetch that needs no session, and no order with any other message. So it may use a connection of its own.
    BulkFetch(BulkFetch),
    /// Asks the server to tell a peer, which this client cannot reach, that the client has given up its lease there.
    Surrender(ServerId, Surrender),
    /// Asks for stints that the chronicle no longer has. The answer is [`Reply::Stints`].
    Stints {
        /// Whose they are.
        slot: u16,
        /// The number of the latest that is wanted.
        back_from: u32,
    },
    /// The client counts on no vouch that it has been sent, so a notice need wait only for its sweep.
    EndVouch,
}

impl Request {
    /// Whether this goes to a server's home, and not to its replica.
    pub fn is_for_home(&self) -> bool {
        matches!(
            self,
            Self::RenewReadLeases(_)
                | Self::Inode(
                    _,
                    InodeRequest::Forward(_) | InodeRequest::ReturnLease(..) | InodeRequest::SpareLease(_)
                )
        )
    }
}

/// A client's word that it no longer trusts a lease, so that a server need not wait for the lease to run out.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
pub struct Surrender {
    /// The client.
    pub client: ClientId,
    /// It covers the leases that were asked for before this time, on the client's clock.
    pub before: Instant,
}

/// Asks for a stream's fragments. The answer is [`InodeReply::Fetched`].
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct BulkFetch {
    /// Who asks, since the connection may have had no hello.
    pub client: ClientId,
    /// The inode.
    pub inode: InodeId,
    /// A number for the answer.
    pub serial: u64,
    /// The version.
    pub at: Version,
    /// At most [`Want::STRIPES_MAX`] stripes.
    pub stripes: Range<u64>,
}

/// The advisory locks that a client holds or is taking, by their serials.
///
/// A serial that has left the list never returns to it, so even an old list is right about what it lacks.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
pub struct HeldAdvisoryLocks {
    /// The client's latest serial. The list says nothing about later ones.
    pub issued: u64,
    /// At most [`Self::MAX`] serials.
    pub serials: BTreeSet<u64>,
}

impl HeldAdvisoryLocks {
    /// The longest list that a server keeps for a session.
    pub const MAX: usize = 1 << 17;

    /// Whether the client no longer holds the locks with this serial.
    pub fn has_given_up(&self, serial: u64) -> bool {
        unless_planted!(serial, "revoke-locks-taken-since-the-list", 1) <= self.issued
            && !self.serials.contains(&serial)
    }
}

/// Who is calling, and whom it expects.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Hello {
    /// The volume that the client wants.
    pub volume: VolumeId,
    /// The server that it believes this to be.
    pub server: ServerId,
    /// The client.
    pub client: ClientId,
    /// Counts its sessions. A later one shows that it has given up the earlier ones.
    pub serial: u64,
    /// The server that the client runs in, if it does.
    pub host: Option<ServerId>,
    /// What operators call it.
    pub name: String,
    /// It only reads, and so gets no lock that a writer wants. Nobody with a read-only credential may say otherwise.
    pub read_only: bool,
    /// The program that it runs.
    pub release: Release,
    /// The last few receipts that this server's store has [lent](Reply::Progress).
    pub borrowed: Vec<OpId>,
    /// It is a home, and so acts for mounts.
    pub is_home: bool,
}

impl Hello {
    /// Whether the client is served even while mounts must wait for the set to be audited or mended.
    pub fn does_upkeep(&self) -> bool {
        self.host.is_some_and(|host| !self.is_home || host.set() == self.server.set())
    }
}

/// A time for which a client trusts its locks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
pub struct Lease {
    /// When the client asked for the lease, by its own clock.
    pub from: Instant,
    /// How long the lease lasts, which is never more than [`LEASE_MAX`](crate::timing::LEASE_MAX).
    pub lasts: Duration,
}

/// From a client to a server, about one inode.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub enum InodeRequest {
    /// Joins the queue for the lock, in place of any earlier request in this session.
    Lock(Lock),
    /// Gives a grant back to an older ticket, and stays in the queue. Otherwise two clients with three grants each
    /// would wait for each other for ever.
    Yield(GrantId),
    /// Gives up the grant, or the place in the queue.
    Release {
        /// Answer with [`InodeReply::Released`].
        confirm: bool,
    },
    /// Begins a recovery: asks for a promise to refuse earlier epochs, and for the prepared entries.
    RequestPromise {
        /// The grant that must still stand.
        grant: GrantId,
        /// The epoch of the recovery.
        epoch: u64,
    },
    /// Adds a log entry.
    Append {
        /// This server's share.
        entry: Arc<LogEntry>,
        /// The newest version known to be committed.
        committed: Version,
    },
    /// Tells of a committed version when there is no log entry to carry the news.
    Committed(Version),
    /// Tells a server that is behind to compare the inode with its peers and repair it at once, because a quorum needs
    /// it.
    CatchUp,
    /// Asks the server's home to run an operation.
    Forward(Box<Forward>),
    /// Gives a read lease back, unless the home has given it again under a later serial than this one. It also answers
    /// the recall with this serial.
    ReturnLease(Part, u64),
    /// The client's own writes need not recall its lease on the whole inode, if that has at most this serial. It sees to
    /// its copy itself.
    SpareLease(u64),
    /// Reads from the version `at`.
    Fetch {
        /// A number for the answer.
        serial: u64,
        /// The version.
        at: Version,
        /// The part of the inode to read.
        want: Want,
    },
    /// Has a notice passed on to the holders of references. The answer is [`InodeReply::Notified`].
    Notify(Box<Notice>),
    /// Goes ahead of a release with log entries in flight. It has the last one's version, and what they change.
    Unnoticed(Version, Change),
    /// Confirms the [`InodeReply::Notice`] with this sender and serial.
    Heeded(OpId),
    /// The client has that notice, and needs more time for it.
    Heeding(OpId),
    /// Offers a server that is behind to read for it from peers that it may be unable to reach.
    OfferRelay(Offer),
    /// Passes on the question of an [`InodeReply::Relay`]. The answer is [`InodeReply::Attested`] with this number.
    Attest(u64, Box<Question>),
    /// Brings back the answer to the [`Question`] with this number, if there is one.
    Relayed(u64, Option<Box<Signed>>),
}

/// A request for an inode's lock.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Lock {
    /// The lock term that would begin.
    pub term: TermId,
    /// Every server serves the oldest ticket first, and of equal tickets that of the lowest client id.
    pub ticket: Ticket,
    /// Whether others may hold it too.
    pub mode: Mode,
    /// Fragments that the client will need first. The grant brings them if they are in memory.
    pub fragments: Option<Needed>,
}

/// A few stripes that a waiter needs.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub enum Needed {
    /// These, of which there are at most [`Needed::STRIPES_MAX`].
    Stripes(Range<u64>),
    /// The last one, wherever the file ends by then.
    Tail,
}

impl Needed {
    /// The most stripes that a grant brings.
    pub const STRIPES_MAX: u64 = 4;
}

/// An operation that a client hands to a home.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Forward {
    /// A number for the answer.
    pub serial: u64,
    /// The operation's id, which stays the same however often it is tried.
    pub id: OpId,
    /// The operation, as the state machine encodes it. It is empty if the home has [kept](Forwarded::Kept) it.
    pub op: Bytes,
    /// Another try may have taken effect, or may yet.
    pub in_doubt: bool,
    /// The client has had the answers to all its writes to this inode whose counters are below this.
    pub confirmed: u64,
    /// None of the client's unanswered writes to this inode had been tried when this request was sent.
    pub is_clean: bool,
    /// The `seq` of a log entry of this inode that was committed before any try that may have run. A write that has
    /// none is not run: it is answered with [`Forwarded::BelowLowWaterMark`].
    pub seen: Option<u64>,
    /// A write must not start from this time on, by the home's steady clock. After that its client may report it as
    /// failed.
    pub start_by: Instant,
    /// If the client wants a read lease, the time on its own clock from which the lease's renewal counts.
    pub lease_from: Option<Instant>,
    /// Whether the client reaches enough servers to write. If not, no other home is likely to reach more than this one.
    /// For a write, five do not count as enough if one of them is full, lags or has a hung disk.
    pub reaches_five: bool,
    /// For how much longer a read may be parked until an item changes. The time does not start again at another home.
    pub park_for: Duration,
    /// The counter of the write's [receipt](crate::ledger), if that is not its id's.
    pub receipt: Option<u64>,
    /// When the request would arrive if it met no queue, by the home's steady clock.
    pub due_at: Instant,
}

/// What became of a [`Forward`].
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub enum Forwarded {
    /// The operation has run.
    Done {
        /// The committed answer, as the state machine encodes it.
        result: Bytes,
        /// The client keeps changing the inode alone, and would do better with the lock itself.
        take_lock: bool,
        /// The `seq` of a committed entry, for the client's next [`Forward::seen`].
        seen: Option<u64>,
    },
    /// The read has not run, because the client has been sent a lease on the whole inode. This version was the latest
    /// during the request, so the read may be answered from it even if the lease has ended since.
    Leased(Version),
    /// The operation has not run, because its [`Forward::seen`] is missing or too old. The `seq` given here will do.
    BelowLowWaterMark(u64),
    /// The operation's time ran out while it waited behind other work, or its client has taken the lock meanwhile.
    Late {
        /// This try or an earlier one may have run.
        in_doubt: bool,
        /// Other writes to the inode were committed while it waited, so it has only not had its turn.
        has_moved: bool,
    },
    /// The home can make no progress on the inode.
    Declined {
        /// This try or an earlier one may have run.
        in_doubt: bool,
    },
    /// The operation is large, and its time ran out on the way. The home keeps it for the session's next try, which
    /// need not bring it again.
    Kept,
}

/// The two kinds of lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
pub enum Mode {
    /// For reading.
    Shared,
    /// For writing.
    Exclusive,
}

/// A part of an inode.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub enum Want {
    /// The first [`Page`] of these items.
    Items(Range<Key>),
    /// This server's fragments of these stripes, of which there are at most [`Want::STRIPES_MAX`].
    Fragments(Range<u64>),
    /// The first few extents from this stripe on.
    Extents(u64),
}

impl Want {
    /// The most stripes in one fetch.
    pub const STRIPES_MAX: u64 = 512;

    /// The credit that a valid fetch of this spends, if any. The size of a page of items or extents is not known ahead.
    pub fn credit(&self) -> Option<usize> {
        let Self::Fragments(stripes) = self else { return None };
        Some(stripes.end.saturating_sub(stripes.start).max(1) as usize * FRAGMENT)
    }
}

/// The answer to a [`Want`].
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub enum Data {
    /// Items.
    Items(Page),
    /// Fragments.
    Fragments(FragmentRange),
    /// Extents in order, complete up to the given stripe, which is `u64::MAX` after the last.
    Extents(Vec<Extent>, u64),
}

/// From a server to a client.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub enum Reply {
    /// The session is open. A server that has just started holds this back for a lease, until no
    /// client can still trust a grant that the server has forgotten. It welcomes other servers at once, as they
    /// must greet it, and grants them nothing for as long.
    Welcome,
    /// The session is refused, for this reason.
    Rejected(String),
    /// An administrator has evicted the client. It must not come back, even if the server forgets this.
    Evicted,
    /// Every grant of this session that has not been revoked still stands.
    Pong {
        /// What the ping asked for. A client inside a server that lags gets less, or none.
        lease: Lease,
        /// The server's own steady clock.
        clock: Instant,
        /// Its ticket clock.
        ticket: Ticket,
        /// The longest that its disk has lately taken over a sync or a read.
        disk_time: Duration,
        /// How long the oldest sync that writers wait for has been under way.
        sync_age: Duration,
        /// How far its store has come, as in [`Synced`](crate::generation::Synced).
        batches: u64,
        /// The longest that its own pings to its set have lately been queued. No client's link adds to that.
        queue: Duration,
        /// For this long from the ping, the server waits for the client to confirm any later notice.
        vouches_for: Duration,
        /// It hears too few of its peers, or has too much garbage to collect, to let a silent client's advisory locks lapse in time.
        lacks_peers: bool,
        /// What [`Reply::Progress`] would say of its store.
        progress: Option<Progress>,
        /// How late forwarded calls have been reaching its home, unless that takes no group from a peer.
        home_queue: Option<Duration>,
        /// How far its home's clock is ahead of `clock`, for the time in which that has stood still.
        missed: Duration,
    },
    /// How full the disk is. Sent after the welcome, and again when it has changed enough to matter.
    Space(Space),
    /// Whether the server takes part in quorums. Sent before the welcome, and again when it has changed.
    Participation(Participation),
    /// What the server lets mounts do. Sent before the welcome unless that is everything, and when it changes.
    Admission(Admission),
    /// Concerns one inode's lock or log entries.
    Inode(InodeId, InodeReply),
    /// Answers the query with this number.
    Answer(u64, Answer),
    /// Replaces the deadline of all the client's read leases from this server's home.
    Renewal(Lease),
    /// A request is arriving slowly, and any pings are behind it.
    Receiving,
    /// Where the store comes from. Sent before the welcome, and again when there is news.
    Lineage(Box<Lineage>),
    /// What the server knows of the eras. Sent before the welcome unless that is nothing, and when it changes.
    Eras(Eras),
    /// The volume has quotas, and these projects have reached theirs.
    Quotas(Box<Overdrawn>),
    /// The peer that this server finds much slower than the rest, if any. Sent when that changes, and to a new session if
    /// there is one.
    Lagging(Option<ServerId>),
    /// The answer to [`Request::Stints`]: the slot, and its stints from that one backwards.
    Stints(u16, Vec<Stint>),
    /// The server has the [`Request::References`] with this number.
    Referenced(u64),
    /// The answers that follow rest on nothing later than this.
    Progress(Arc<SetProgress>),
    /// Replaces the list of the groups that the server's home has handed over.
    HandsOver(Heirs),
}

/// By a group's [index](crate::GroupId::index_in_set), the slot of the server that its first home has handed it over to.
pub type Heirs = BTreeMap<u16, u16>;

/// Whether a server grants locks and accepts log entries. One that does not still answers queries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Participation {
    /// The server takes part in quorums.
    #[default]
    Voting,
    /// The server has started, and waits for three intact peers to show that its store is not an old one.
    Starting,
    /// The server's store has lost data, and too few of its peers are intact for it to vote before it has caught up.
    LostData,
}

/// The room on one server's disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    /// The size of the disk.
    pub total_bytes: u64,
    /// What is left for new data. At 0, only the reserve remains.
    pub free_bytes: u64,
    /// What is left for names and file locks, which may use a part of the reserve. The rest is for recoveries and deletions.
    pub spare_bytes: u64,
    /// Nothing is left, but the server is freeing the space of overwritten or deleted data. Writers should wait.
    pub reclaiming: bool,
    /// Even the reserve is used up, so the server takes no log entry at all.
    pub exhausted: bool,
    /// Its drives are behind, and what is left of its flash is for small writes. Large ones should wait.
    #[serde(default)]
    pub holds_streams: bool,
}

/// From a server to a client, about one inode. A server reports only what it has synced.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub enum InodeReply {
    /// The lock is the client's, as far as this server is concerned.
    Granted(TermId, Box<Grant>),
    /// A request is turned away, because it would go ahead of one that has waited too long to be overtaken.
    /// The server's ticket clock shows this.
    TicketTooOld(TermId, Ticket),
    /// A read-only client's request is turned away, because a writer has the lock or has lately wanted it.
    WritersFirst(TermId),
    /// A request that has waited long has moved up in the lock's queue.
    MovedUp(TermId),
    /// Answers the forwarded request with this number.
    Forwarded(u64, Forwarded),
    /// The server's home gives a read lease.
    Leased(Box<ReadLease>),
    /// The server's home wants a read lease back. The answer is [`InodeRequest::ReturnLease`] with the same serial.
    RecallLease(Part, u64),
    /// A repair that writes are waiting for is getting on. The server says so when it is told to catch up or is offered
    /// a relay, and a home passes that on with the calls that it hands back.
    CatchingUp,
    /// The server has caught up since it gave this grant.
    CaughtUp(Box<Grant>),
    /// Somebody waits for a grant that the client holds.
    Recall(GrantId, Waiter),
    /// The grant is void, and nothing more will be accepted under it. The lease ran out while another
    /// client waited, or the grant was released while a log entry still waited for the one before it.
    Revoked(GrantId),
    /// This log entry is refused, because a cut has ended its era. The grant still stands.
    EraEnded(Version),
    /// The release has been carried out.
    Released,
    /// The promise for a recovery's epoch.
    Promised(GrantId, Box<Promise>),
    /// The server cannot give that promise, because its copy is under repair.
    CannotPromise(GrantId),
    /// This log entry, and all before it, are synced here.
    ///
    /// The number says how far the store had come by then, as in [`Synced`](crate::generation::Synced). The audiences are absent if no log
    /// entry could concern anybody.
    Accepted(Version, u64, Option<Audiences>),
    /// Answers the fetch with this number; `None` if the server does not have that version.
    Fetched(u64, Option<Data>),
    /// Passes on this client's notice. The answer is [`InodeRequest::Heeded`].
    Notice(ClientId, Box<Notice>),
    /// Answers [`InodeRequest::Notify`].
    Notified(Notified),
    /// The client has let a notice run out, and its reference has lost [`Flags::FOLLOWS`] here.
    Dropped,
    /// Has the client put a question to another server. The answer is [`InodeRequest::Relayed`].
    Relay(ServerId, Box<Question>),
    /// Answers the [`InodeRequest::Attest`] with this number; `None` if the server cannot.
    Attested(u64, Option<Box<Signed>>),
}

/// How the oldest ticket that waits for a grant compares with the holder's own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
pub enum Waiter {
    /// A holder that is still gathering grants yields this one.
    Older,
    /// The holder may first run the operations that it has.
    Younger,
}

/// One server's grant of a lock.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Grant {
    /// The grant's name.
    pub id: GrantId,
    /// The state of the server's copy.
    pub replica_state: ReplicaState,
    /// The metadata at `replica_state.last`.
    pub metadata: Metadata,
    /// Whether somebody waits for this grant already.
    pub waiter: Option<Waiter>,
    /// The fragments that the request asked for, at `replica_state.last`.
    pub fragments: Option<(Range<u64>, FragmentRange)>,
    /// As in [`InodeReply::Accepted`].
    pub audiences: Option<Audiences>,
    /// What the last holder had yet to tell of, if it [has said](InodeRequest::Unnoticed).
    pub unnoticed: Option<Change>,
}

/// What one server tells a recovery.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Promise {
    /// The run of the server that is speaking.
    pub boot: BootId,
    /// Its store has been known to have lost data in that run, even if it has caught up since. Or it has been rebuilt, and
    /// has finished no ordinary anti-entropy pass since.
    pub has_had_loss: bool,
    /// The newest version that the server knows to be committed.
    pub committed: Version,
    /// The metadata at that version.
    pub metadata: Metadata,
    /// Its prepared entries, in order.
    pub prepared: Vec<Arc<LogEntry>>,
    /// Log entries that the server was sent but could not accept. They count towards no quorum, but have fragments to
    /// decode from.
    pub buffered: Vec<Arc<LogEntry>>,
}
