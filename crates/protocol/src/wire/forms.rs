//! The form of every message on the wire. [`wire`](super) has the rules for changing one.

#![allow(missing_docs, reason = "a form is documented by the type that it stands for")]

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use sixfold_format::{Blob, Flaw, Form, Map, Set, Shared, Sink, Sparse, TokenReader, Wide, forms};

use crate::{
    FRAGMENT, STRIPE, activity, admission, audit, chronicle, entry, error, generation, histogram, id,
    inventory, item, ledger, level, message, metadata, progress, project, query, read_lease, reference,
    relay, runs, salvage, snapshot, time,
};

crate::encoded! {
    message::Request => Request, message::Reply => Reply,
    // These parts of a message are measured, to keep the message within its limits.
    message::Forward => Forward, message::Data => Data, message::InodeReply => InodeReply, query::Answer => Answer,
    query::Inspected => Inspected, activity::ClientActivity => ClientActivity,
    metadata::Metadata => Metadata, entry::LogEntry => LogEntry, Arc<entry::LogEntry> => Shared<LogEntry>,
    // These are signed.
    relay::Question => Question, relay::Finding => Finding,
}

forms! {
    enum Request for message::Request {
        0 Hello(0 hello: Hello), 1 Ping(0 lease: Lease), 2 Goodbye,
        14 References { 0 serial: Option<u64>, 1 references: Vec<(InodeId, Flags)> }, 15 EndVouch,
        4 Inode(0 inode: InodeId, 1 request: InodeRequest), 5 Query(0 serial: u64, 1 query: Query),
        6 HeldAdvisoryLocks(0 held_advisory_locks: HeldAdvisoryLocks), 7 RenewReadLeases(0 from: Instant),
        8 BulkFetch(0 fetch: BulkFetch), 9 Surrender(0 server: ServerId, 1 surrender: Surrender),
        30 Stints { 0 slot: u16, 1 back_from: u32 },
    }
    struct BulkFetch for message::BulkFetch {
        0 client: ClientId, 1 inode: InodeId, 2 serial: u64, 3 at: Version, 4 stripes: Range<u64>,
    }
    struct Surrender for message::Surrender { 0 client: ClientId, 1 before: Instant }
    struct HeldAdvisoryLocks for message::HeldAdvisoryLocks { 0 issued: u64, 1 serials: Set<u64> }
    struct Hello for message::Hello {
        0 volume: VolumeId, 1 server: ServerId, 2 client: ClientId, 3 serial: u64, 4 host: Option<ServerId>,
        5 name: String, 6 read_only: bool, 7 release: Release, 8 borrowed: Sparse<Vec<OpId>>,
        110 is_home: Sparse<bool>,
    }
    struct Lease for message::Lease { 0 from: Instant, 1 lasts: Duration }
    enum InodeRequest for message::InodeRequest {
        0 Lock(0 lock: Lock), 1 Yield(0 grant: GrantId), 2 Release { 0 confirm: bool },
        3 RequestPromise { 0 grant: GrantId, 1 epoch: u64 },
        4 Append { 0 entry: Shared<LogEntry>, 1 committed: Version }, 5 Committed(0 version: Version), 6 CatchUp,
        7 Forward(0 forward: Box<Forward>), 8 Fetch { 0 serial: u64, 1 at: Version, 2 want: Want },
        9 ReturnLease(0 part: Part, 1 serial: u64), 110 SpareLease(0 serial: u64),
        22 Notify(0 notice: Box<Notice>), 23 Unnoticed(0 version: Version, 1 change: NoticedChange), 18 Heeded(0 id: OpId),
        19 OfferRelay(0 offer: Offer), 20 Relayed(0 serial: u64, 1 signed: Option<Box<Signed>>),
        21 Attest(0 serial: u64, 1 question: Box<Question>), 40 Heeding(0 id: OpId),
    }
    struct Offer for relay::Offer { 0 grant: GrantId, 1 sources: [bool; 6] }
    struct Question for relay::Question { 0 boot: BootId, 1 serial: u64, 2 subject: Subject }
    enum Subject for relay::Subject {
        0 State, 1 Data(0 at: Version, 1 want: Want), 2 Revocations,
        3 Frozen(0 era: Era), 4 FrozenData(0 at: Version, 1 want: Want),
    }
    enum Finding for relay::Finding {
        0 State(0 state: Box<Inspected>), 1 Data(0 data: Data), 2 Revocations { 0 server: ServerId, 1 version: u64, 2 votes: bool },
        3 Frozen(0 frozen: Box<Frozen>),
    }
    struct Signed for relay::Signed { 0 finding: Finding, 1 signature: Blob }
    struct Flags(u16) for reference::Flags;
    struct Audiences([u64; 4]) for reference::Audiences;
    struct NoticedChange for reference::Change { 0 concerns: Flags, 1 author: Option<ClientId> }
    struct Notice for reference::Notice {
        0 serial: u64, 1 change: NoticedChange, 2 value: Option<(Version, Metadata)>, 3 is_race: bool,
        4 recipient: Option<ClientId>,
    }
    struct Notified for reference::Notified {
        0 serial: u64, 1 told: Option<Audiences>, 2 is_still_held: bool, 3 has_given_up: Sparse<bool>,
    }
    struct Lock for message::Lock {
        0 term: TermId, 1 ticket: Ticket, 2 mode: Mode, 3 fragments: Option<Needed>,
    }
    enum Needed for message::Needed { 0 Stripes(0 stripes: Range<u64>), 1 Tail }
    struct Forward for message::Forward {
        0 serial: u64, 1 id: OpId, 2 op: Blob, 3 in_doubt: bool, 4 confirmed: u64, 5 seen: Option<u64>,
        6 start_by: Instant, 7 lease_from: Option<Instant>, 8 reaches_five: bool, 9 is_clean: bool, 10 park_for: Duration,
        11 receipt: Option<u64>, 12 due_at: Instant,
    }
    enum Forwarded for message::Forwarded {
        0 Done { 0 result: Blob, 1 take_lock: bool, 2 seen: Option<u64> },
        1 BelowLowWaterMark(0 mark: u64),
        2 Late { 0 in_doubt: bool, 1 has_moved: bool }, 3 Declined { 0 in_doubt: bool },
        4 Leased(0 version: Version), 5 Kept,
    }
    enum Part for read_lease::Part { 0 Whole, 1 Stable, 2 Item(0 key: Key) }
    struct ReadLease for read_lease::ReadLease {
        0 serial: u64, 1 renewal: Lease, 2 seen: Option<u64>, 3 metadata: Metadata, 4 covered: Covered,
    }
    enum Covered for read_lease::Covered {
        0 Whole { 0 version: Version, 1 items: Option<(Key, Page)>, 2 stripes: Runs<STRIPE> },
        1 Stable(0 item: Option<(Key, Option<Blob>)>),
    }
    enum Mode for message::Mode { 0 Shared, 1 Exclusive }
    enum Want for message::Want {
        0 Items(0 keys: Range<Key>), 1 Fragments(0 stripes: Range<u64>), 2 Extents(0 from: u64),
    }
    enum Data for message::Data {
        0 Items(0 page: Page), 1 Fragments(0 range: FragmentRange),
        2 Extents(0 extents: Vec<Extent>, 1 end: u64),
    }
    enum Reply for message::Reply {
        0 Welcome, 1 Rejected(0 reason: String), 2 Evicted,
        3 Pong {
            0 lease: Lease, 1 clock: Instant, 2 ticket: Ticket, 3 disk_time: Duration, 4 sync_age: Duration, 5 batches: u64,
            6 queue: Duration, 7 vouches_for: Duration, 8 lacks_peers: Sparse<bool>, 9 progress: Option<Progress>,
            10 home_queue: Option<Duration>, 11 missed: Sparse<Duration>,
        },
        180 Eras(0 eras: Eras), 181 Quotas(0 overdrawn: Box<Overdrawn>),
        4 Space(0 space: Space), 5 Participation(0 participation: Participation),
        6 Inode(0 inode: InodeId, 1 reply: InodeReply), 7 Answer(0 serial: u64, 1 answer: Answer),
        8 Renewal(0 lease: Lease), 9 Receiving, 10 Lineage(0 lineage: Box<Lineage>), 11 Lagging(0 peer: Option<ServerId>),
        30 Stints(0 slot: u16, 1 stints: Vec<Stint>), 16 Referenced(0 serial: u64), 20 Admission(0 admission: Admission),
        12 Progress(0 progress: Shared<[Option<Progress>; 6]>), 130 HandsOver(0 heirs: Map<u16, u16>),
    }
    struct Progress for progress::Progress { 0 stint: u32, 1 synced: Synced, 2 receipt: Option<OpId> }
    enum Participation for message::Participation { 0 Voting, 1 Starting, 2 LostData }
    struct Space for message::Space {
        0 total_bytes: u64, 1 free_bytes: u64, 2 reclaiming: bool, 3 spare_bytes: u64, #[default] 4 exhausted: bool,
        5 holds_streams: Sparse<bool>,
    }
    enum InodeReply for message::InodeReply {
        0 Granted(0 term: TermId, 1 grant: Box<Grant>), 1 Leased(0 lease: Box<ReadLease>),
        2 TicketTooOld(0 term: TermId, 1 ticket: Ticket), 3 Forwarded(0 serial: u64, 1 forwarded: Forwarded),
        4 CaughtUp(0 grant: Box<Grant>), 5 Recall(0 grant: GrantId, 1 waiter: Waiter), 6 Revoked(0 grant: GrantId),
        7 Released, 8 Promised(0 grant: GrantId, 1 promise: Box<Promise>),
        9 Accepted(0 version: Version, 1 batches: u64, 2 audiences: Option<Audiences>),
        10 Fetched(0 serial: u64, 1 data: Option<Data>), 11 RecallLease(0 part: Part, 1 serial: u64),
        180 EraEnded(0 version: Version),
        12 WritersFirst(0 term: TermId),
        13 CannotPromise(0 grant: GrantId), 21 MovedUp(0 term: TermId), 30 CatchingUp,
        14 Notice(0 sender: ClientId, 1 notice: Box<Notice>), 15 Notified(0 notified: Notified), 16 Dropped,
        22 Relay(0 source: ServerId, 1 question: Box<Question>), 23 Attested(0 serial: u64, 1 signed: Option<Box<Signed>>),
    }
    enum Waiter for message::Waiter { 0 Older, 1 Younger }
    struct Grant for message::Grant {
        0 id: GrantId, 1 replica_state: ReplicaState, 2 metadata: Metadata, 3 waiter: Option<Waiter>,
        4 fragments: Option<(Range<u64>, FragmentRange)>, 5 audiences: Option<Audiences>,
        6 unnoticed: Option<NoticedChange>,
    }
    struct Promise for message::Promise {
        0 boot: BootId, 1 committed: Version, 2 metadata: Metadata, 3 prepared: Vec<Shared<LogEntry>>,
        4 buffered: Vec<Shared<LogEntry>>, 5 has_had_loss: bool,
    }

    enum Query for query::Query {
        0 Health, 1 Greet(0 greeting: Box<Greeting>), 2 Salvage(0 plan: Plan), 3 AntiEntropy,
        4 Compare(0 digests: Vec<u64>), 5 Inventory(0 scope: Scope), 6 Inspect(0 inodes: Vec<InodeId>),
        7 Copy(0 inode: InodeId, 1 version: Version, 2 want: Want), 8 RecoveryEntry(0 inode: InodeId),
        9 Report(0 usage: Box<Usage>), 10 Activity, 11 Claims(0 inode: InodeId), 12 Evict(0 client: ClientId),
        20 Testimony, 21 Ledger(0 from: (ClientId, u16)), 22 Debts(0 page: DebtsOf), 23 Arrears(0 debts: Vec<OpId>),
        24 Stints { 0 slot: u16, 1 back_from: u32 }, 34 GiveUp(0 last_kept_at: Instant), 35 EndDispute(0 number: u64),
        32 KeepCopy(0 order: u64), 33 Admit,
        160 CopyMany(0 reads: Vec<Wanted>), 161 Owed(0 cursor: Blob),
        180 Eras(0 eras: Eras), 181 Cut(0 era: Era, 1 step: Cut), 182 Frozen(0 inode: InodeId, 1 era: Era),
        183 ReadFrozen(0 inode: InodeId, 1 version: Version, 2 want: Want), 184 Held(0 eras: Range<Era>, 1 from: (Era, InodeId)),
        185 Kept(0 inode: InodeId, 1 era: Era), 186 Uses(0 told: Option<Box<Overdrawn>>),
        187 Reading(0 era: Era, 1 was_refused: bool), 188 Readers, 189 ExpectRoom(0 is_expected: bool),
        13 Superblock, 14 Holdings(0 scope: Scope), 15 Probe(0 padding: Blob), 16 Surrender(0 surrender: Surrender),
    }
    struct Wanted for query::Wanted { 0 inode: InodeId, 1 oldest: Version, 2 want: Want }
    struct Scope for inventory::Scope { 0 buckets: Vec<u16>, 1 from: Option<InodeId> }
    struct InventoryPage for inventory::Page { 0 inodes: Map<InodeId, ReplicaState>, 1 next: Option<InodeId> }
    enum Step for salvage::Step { 0 Prepare, 1 Run, 2 Settle, 3 Settled, 4 Agreed, 5 Prepared, 6 Done }
    struct Plan for salvage::Plan { 0 roles: [Role; 6], 1 boots: [BootId; 6], 2 timeline: u64 }
    enum KeptCopy for salvage::KeptCopy { 0 Awaited, 1 Made(0 name: String), 2 Failed(0 reason: String) }
    enum Role for salvage::Role { 0 Complete, 1 Incomplete, 2 Rejected }
    enum Answer for query::Answer {
        0 Health(0 health: Box<Health>), 1 Greeting(0 greeting: Box<Greeting>), 2 AntiEntropy(0 pass: u64),
        3 Buckets(0 buckets: Vec<u16>), 4 Inventory(0 page: InventoryPage),
        5 Inspected(0 inspected: Vec<Inspected>), 6 Copied(0 version: Version, 1 data: Data),
        7 RecoveryEntry(0 entry: Shared<LogEntry>), 8 Activity(0 activity: Box<Activity>),
        9 Claims(0 claims: Vec<Claim>), 10 Done, 11 Unable,
        160 CopiedMany(0 copies: Vec<Option<(Version, Data)>>),
        161 Owed(0 stripes: Vec<(InodeId, Range<u64>)>, 1 cursor: Option<Blob>),
        180 Eras(0 eras: Eras), 181 Frozen(0 frozen: Box<Frozen>), 182 Held(0 stripes: u64, 1 next: Option<(Era, InodeId)>),
        183 Uses(0 uses: Map<ProjectId, Use>), 184 Readers(0 stays: Map<Era, Duration>),
        20 Testimony(0 testimony: Box<Testimony>), 21 Ledger(0 page: LedgerPage), 22 Debts(0 debts: Vec<OpId>),
        23 Arrears(0 arrears: Arrears), 24 Stints(0 stints: Vec<Stint>), 32 KeptCopy(0 outcome: KeptCopy),
        12 Probed {
            0 boot: BootId, 1 disk_time: Duration, 2 sync_age: Duration, 3 padding: Blob,
            4 slowest: Option<(ServerId, Duration)>,
        },
    }
    struct Inspected for query::Inspected {
        0 replica_state: ReplicaState, 1 voter: Option<BootId>, 2 metadata: Metadata,
        3 recovery_entry_metadata: Option<Metadata>, 4 referenced: bool, 5 absent: Vec<ClientId>,
        6 given_up: Vec<AdvisoryLockId>, 7 locks: Vec<AdvisoryLockId>, 8 report_lag: Duration, 9 is_impaired: bool,
        14 missed: Option<Vec<ClientId>>, 15 has_history: Sparse<bool>,
    }
    pub struct Eras for snapshot::Eras { 0 newest: Era, 1 decided: Era, 2 live: Set<Era> }
    struct Use for project::Use { 0 stripes: u64, 1 files: u64 }
    struct Overdrawn for project::Overdrawn { 0 edition: u64, 1 bytes: Set<ProjectId>, 2 files: Set<ProjectId> }
    enum Cut for snapshot::Cut { 0 Announce(0 pause: Duration), 1 Close, 2 Open }
    enum Frozen for snapshot::Frozen {
        0 Dead, 1 Lost, 2 Unsettled,
        3 At { 0 version: Version, 1 metadata: Metadata, 2 recovery: Option<Version>, 3 until: Option<Era> },
    }
    struct Health for query::Health {
        0 participation: Participation, 1 loss: Option<Loss>, 2 finished_pass: u64, 3 behind: u64,
        4 unrepairable: u64, 5 disputed: u64, 6 quarantined: u64, 7 repaired_inodes: u64, 8 repaired_bytes: u64,
        9 inodes: u64, 10 files: u64, 11 sessions: u64, 12 space: Space, 13 salvage: Option<Step>,
        14 repairable: u64, 15 short_of_grants: u64, 16 ruined: u64, 17 beyond_repair: Vec<InodeId>, 18 forgotten: u64,
        19 sync_seconds: u64, 24 admission: Admission, 25 awaited_set: Option<SetId>,
        #[default] 31 unreached: Vec<ServerId>, 32 obstacle: Option<String>,
        40 reads_fail: Sparse<bool>, 41 is_left_behind: Sparse<bool>,
        54 dispute: Option<u64>, 55 last_kept_at: Instant,
        60 damaged_stores: Sparse<Vec<String>>, 61 kept_copies: Sparse<Vec<String>>,
        160 drives: Sparse<Vec<DriveHealth>>, 161 stored_bytes: Sparse<u64>, 162 flash_bytes: Sparse<u64>,
        163 flash_free_bytes: Sparse<u64>, 164 room_bytes: Sparse<u64>, 165 overdrawn_bytes: Sparse<u64>,
        166 is_freeing: Sparse<bool>, 167 is_sweeping: Sparse<bool>,
        170 unrepairable_in_snapshots: Sparse<u64>,
    }
    struct DriveHealth for crate::drive::DriveHealth {
        0 name: String, 1 state: DriveState, 2 total_bytes: u64, 3 free_bytes: u64, 4 held_bytes: u64, 5 owed_bytes: u64,
        6 is_drained: Sparse<bool>,
    }
    enum DriveState for crate::drive::DriveState { 0 Working, 1 Draining, 2 Failing, 3 Away, 4 Unformatted, 5 Foreign }

    struct VolumeId(u64) for id::VolumeId;
    pub struct TermId(u64) for id::TermId;
    pub struct BootId(u32) for id::BootId;
    struct Instant(u64) for time::Instant;
    struct GrantId for id::GrantId { 0 boot: BootId, 1 serial: u64 }
    struct Version for id::Version { 0 epoch: u64, 1 seq: u64, 2 term: TermId }
    pub struct Ticket(u64) for time::Ticket;

    struct Key(Blob) for item::Key;
    struct Page for item::Page { 0 items: Vec<(Key, Blob)>, 1 end: Key }
    struct Metadata for metadata::Metadata {
        0 life: Life, 1 length: u64, 2 stripes: u64, 3 low_water_mark: u64, 4 is_settled: bool, 5 is_dying: bool,
        6 is_locked: bool, 7 state: Blob, 8 tag: Sparse<Tag>, 9 is_recovered: Sparse<bool>,
    }
    struct Tag for metadata::Tag {
        0 level: Level, 1 era: Sparse<Era>, 2 born: Sparse<Era>, 3 project: Sparse<ProjectId>,
    }
    pub struct Level(u16) for level::Level;
    struct Release for level::Release { 0 number: ReleaseNumber, 1 level: Level }
    struct ReleaseNumber for level::ReleaseNumber { 0 major: u16, 1 minor: u16, 2 patch: u16 }
    pub struct ProjectId(u16) for id::ProjectId;
    enum Life for metadata::Life { 0 Unborn, 1 Alive, 2 Gone }
    struct Change for entry::Change<FRAGMENT> {
        0 metadata: Metadata, 1 items: Map<Key, Option<Blob>>, 2 holes: Vec<Range<u64>>, 3 runs: Runs<FRAGMENT>,
        4 receipts: Sparse<Vec<OpId>>, 5 dependencies: Sparse<Map<SetId, [Option<Synced>; 6]>>,
        6 debts: Sparse<Set<(SetId, OpId)>>, 16 sequel: Option<Extent>,
    }
    struct LogEntry for entry::LogEntry {
        0 version: Version, 1 prev: Version, 2 members: [Option<GrantId>; 6], 3 change: Change,
        4 redundancy: Redundancy,
    }
    enum Redundancy for entry::Redundancy {
        0 None, 1 Neighbour(0 fragments: Runs<FRAGMENT>), 2 Whole(0 stripes: Runs<STRIPE>),
        3 First(0 fragments: Runs<FRAGMENT>),
    }
    struct ReplicaState for entry::ReplicaState {
        0 committed: Version, 1 last: Version, 2 recovery_entry: bool, 3 promised: u64, 4 partial: bool,
    }
    struct Extent for entry::Extent { 0 stripes: Range<u64>, 1 version: u64 }
    struct FragmentRange for entry::FragmentRange { 0 extents: Vec<Extent>, 1 fragments: Runs<FRAGMENT> }

    struct Generation for generation::Generation { 0 rebuilds: u64, 1 boot: BootId, 2 number: u64, 3 ended_at: Option<u64> }
    struct Lineage for generation::Lineage {
        0 boot: BootId, 1 chronicle: Option<Shared<Chronicle>>, 2 is_stored: bool, 3 told_max: Option<u64>,
        4 receipts: Option<Vec<OpId>>, 5 lacked_borrowed: Sparse<Vec<OpId>>,
    }
    struct Chronicle for chronicle::Chronicle { 0 stints: [Vec<Stint>; 6] }
    struct Stint for chronicle::Stint {
        0 number: u32, 1 boot: BootId, 2 resumed_at: u64, 3 loss: Option<Loss>, 4 has_voted: bool,
        5 caught_up: Option<[u32; 6]>, 6 started_at: u64,
    }
    pub struct Synced for generation::Synced { 0 boot: BootId, 1 batches: u64 }
    struct History for generation::History { 0 runs: Vec<Generation>, 1 unlisted_through: u64, 2 signature: Option<Blob> }
    enum Loss for generation::Loss { 0 Empty, 1 Old, 2 Damaged, 3 Diverged, 4 Rejected }
    struct Superblock for generation::Superblock {
        0 loss: Option<Loss>, 1 history: History, 2 peers: [History; 6], 3 chronicle: Shared<Chronicle>,
        4 stint_signatures: [Option<Blob>; 6], 5 timelines: Timelines, 6 salvage: Option<(Step, Plan)>,
        7 leftover: Sparse<Leftover>, 8 disputes: Sparse<Disputes>;
        without last_pass, matched_runs, outlived_by, held_since
    }
    struct Greeting for generation::Greeting {
        0 boot: BootId, 1 votes: bool, 2 superblock: Superblock, 3 batches: u64, 4 standing: Standing,
        5 evicted: Sparse<Vec<ClientId>>,
    }
    struct Disputes for generation::Disputes { 0 begun: u64, 1 ended: u64 }
    struct Leftover for admission::Leftover { 0 serial: u64, 1 full_set: Option<SetId>, 2 is_whole: bool, 3 was_alone: bool }
    struct Timelines for admission::Timelines { 0 begun: u64, 1 mended: u64 }
    struct Word for admission::Word { 0 rebuilds: u64, 1 synced: Synced }
    struct Marks for admission::Marks { 0 timeline: u64, 1 words: [Option<Word>; 6], 2 hearsay: [Option<Synced>; 6] }
    struct LedgerPage for ledger::LedgerPage { 0 receipts: Vec<OpId>, 1 marks: Map<SetId, Marks>; without debts, stints }
    struct Bookmark for audit::Bookmark { 0 connection: (BootId, u64), 1 count: u64 }
    struct Accounts for audit::Accounts { 0 latest: Bookmark, 1 now: Instant, 2 audited_through: Instant }
    struct DebtsOf for audit::DebtsOf { 0 set: SetId, 1 since: Option<Bookmark>, 2 from: (ClientId, u16) }
    struct Arrears for audit::Arrears { 0 lacked: Set<OpId>, 1 forgiven: Set<OpId>, 2 is_mending: bool }
    enum Standing for admission::Standing { 0 Unchecked, 1 Clear, 2 Short(0 timeline: u64), 3 Admitted, 4 Mends, 5 Waived }
    enum Admission for admission::Admission { 0 Admitted, 1 Unsure, 2 Suspect, 3 Mending, 4 Disputed }
    struct Testimony for admission::Testimony {
        0 marks: Marks, 1 is_intact: bool, 2 timeline: u64, 3 admission: Admission, 4 word: Word, 5 accounts: Accounts,
        6 writable_for: Duration,
    }

    struct Activity for activity::Activity {
        0 health: Health, 1 entries: u64, 2 recalls: u64, 3 flushes: Histogram, 4 waiters: u64,
        5 longest_wait: Duration, 6 callers: Vec<ClientActivity>, 7 release: Release,
    }
    struct ClientActivity for activity::ClientActivity {
        0 client: ClientId, 1 name: String, 2 host: Option<ServerId>, 3 silent: Duration,
        4 usage: Option<Box<Usage>>, 5 release: Release,
    }
    struct Usage for activity::Usage {
        0 span: Duration, 1 latency: Histogram, 2 failures: u64, 3 read_bytes: u64, 4 written_bytes: u64,
        5 files: Vec<FileUsage>, 6 waits: Vec<FileLockWait>, 7 lost_locks: Vec<LostLock>, 8 programs: Vec<ProgramUsage>,
    }
    struct ProgramUsage for activity::ProgramUsage {
        0 uid: u32, 1 command: String, 2 requests: u64, 3 read_bytes: u64, 4 written_bytes: u64,
    }
    struct LostLock for activity::LostLock { 0 inode: InodeId, 1 path: String, 2 pid: u32, 3 command: String }
    struct FileUsage for activity::FileUsage { 0 inode: InodeId, 1 path: String, 2 requests: u64, 3 time: Duration }
    struct FileLockWait for activity::FileLockWait { 0 inode: InodeId, 1 pid: u32, 2 time: Duration }
    struct Claim for activity::Claim { 0 client: ClientId, 1 mode: Mode, 2 held: bool, 3 time: Duration }
    struct Histogram for histogram::Histogram { 0 buckets: [u64; 26], 1 sum: u64 }
}

// A state machine may put these in its own values, which reach the disk. So to change one is to change the disk format.
forms! {
    pub struct InodeId(u64) for id::InodeId;
    pub struct ClientId(u64) for id::ClientId;
    pub struct WallTime(Wide) for time::WallTime;
    pub struct OpId for id::OpId { 0 client: ClientId, 1 counter: u64 }
    pub struct AdvisoryLockId for metadata::AdvisoryLockId { 0 client: ClientId, 1 serial: u64 }
    pub struct SetId(u16) for id::SetId;
    pub struct ServerId(u16) for id::ServerId;
    pub struct Era(u32) for id::Era;
    pub enum LogError for error::LogError {
        0 Gone(0 inode: InodeId), 1 Full(0 set: SetId), 2 Reclaiming(0 set: SetId),
        3 ReadOnly { 0 set: SetId, 1 down: Vec<ServerId> }, 4 Unreachable { 0 set: SetId, 1 down: Vec<ServerId> },
        5 LostData { 0 set: SetId, 1 servers: Vec<ServerId>, 2 is_readable: bool },
        6 Undecided { 0 inode: InodeId, 1 down: Vec<ServerId> }, 7 Stalled(0 inode: InodeId),
        8 Unknown { 0 inode: InodeId, 1 down: Vec<ServerId> },
        9 Interrupted { 0 inode: InodeId, 1 down: Vec<ServerId> }, 10 Damaged(0 inode: InodeId),
        11 Silent(0 server: ServerId), 12 Rejected { 0 server: ServerId, 1 reason: String },
        13 RolledBack { 0 set: SetId, 1 servers: Vec<ServerId> },
        16 Mending(0 set: SetId), 17 Unadmitted(0 set: SetId), 32 Disputed(0 set: SetId),
    }
}

/// Runs of stripes or of fragments, each with its first stripe.
///
/// A file's last stripe is mostly zeros, so a run leaves out the trailing zeros of its last unit, all but that unit's first
/// byte. The reader puts them back. Only a short list may do so, or a small message could take a great deal of memory.
enum Runs<const UNIT: usize> {}

impl<const UNIT: usize> Runs<UNIT> {
    const TRIMMED_RUNS_MAX: usize = STRIPE / UNIT;

    fn trimmed(run: &[u8]) -> &[u8] {
        let words = run.as_rchunks::<16>().1.iter().rev().take(UNIT / 16);
        let zeros = 16 * words.take_while(|word| **word == [0; 16]).count();
        &run[..run.len() - zeros.min(UNIT - 1)]
    }
}

impl<const UNIT: usize> Form for Runs<UNIT> {
    type Live = runs::Runs<UNIT>;

    fn write(runs: &Self::Live, sink: &mut impl Sink) {
        let count = runs.by_first_stripe().len();
        sink.array(count);
        for (first, run) in runs.iter() {
            sink.array(2);
            sink.number(first);
            sink.bytes(if count <= Self::TRIMMED_RUNS_MAX { Self::trimmed(run) } else { run });
        }
    }

    fn read(reader: &mut TokenReader) -> Result<Self::Live, Flaw> {
        let (count, mut runs) = (reader.array()?, BTreeMap::new());
        let unit = if count <= Self::TRIMMED_RUNS_MAX as u64 { UNIT } else { 1 };
        for _ in 0..count {
            reader.array_of(2)?;
            let (first, sent) = (reader.number()?, reader.bytes()?);
            let length = sent.len().next_multiple_of(unit);
            let mut run = Vec::with_capacity(length);
            run.extend_from_slice(sent);
            run.resize(length, 0);
            runs.insert(first, run.into());
        }
        runs::Runs::checked(runs).ok_or(Flaw::Unsound)
    }
}
