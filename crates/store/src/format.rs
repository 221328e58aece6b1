//! The disk format: its version, its migrations, and the form of every value that reaches the disk.
//!
//! Any change to what is stored needs a new level, and is written only once the volume has that level.
//! `docs/contributing.md` has the steps. The keys of the index are in [`row`].

pub(crate) mod row;

use std::ops::Range;
use std::sync::Arc;

use sixfold_format::{Blob, Flaw, Form, Map, Set, Shared, Sink, Sparse, TokenReader, forms};
use sixfold_protocol::{
    FRAGMENT, STRIPE, admission, chronicle, entry, generation, id, item, ledger, level, metadata, project,
    runs, salvage, snapshot,
};

use crate::disk::Disk;
use crate::error::Result;
use crate::span::Place;
use crate::{
    Identity, Options, checkpoint, kept, leftover, migrate, record, replicas, run_ends, segments, span,
    state, superblock, wal_batch,
};

/// Brings a store from one version to the next, before anything else reads it. The new version is recorded only
/// afterwards, so after a crash a migration runs again, and must cope with what it has done already.
pub(crate) type Migration = fn(&Arc<dyn Disk>, Identity, &Options) -> Result<()>;

/// The first version that can be read.
pub(crate) const OLDEST_FORMAT: u32 = 7;
/// One migration for each version after [`OLDEST_FORMAT`], in order.
pub(crate) const MIGRATIONS: &[Migration] = &[
    migrate::to_format_8,
    migrate::to_format_9,
    migrate::to_format_10,
    migrate::renumber::<10>,
    migrate::renumber::<11>,
];
/// The version of all that a store writes, including the state machine's values, which it keeps as opaque bytes.
pub const FORMAT: u32 = OLDEST_FORMAT + MIGRATIONS.len() as u32;

forms! {
    pub(crate) struct InodeId(u64) for id::InodeId;
    struct TermId(u64) for id::TermId;
    struct BootId(u32) for id::BootId;
    pub(crate) struct Key(Blob) for item::Key;
    struct Version for id::Version { 0 epoch: u64, 1 seq: u64, 2 term: TermId }
    struct GrantId for id::GrantId { 0 boot: BootId, 1 serial: u64 }

    struct Metadata for metadata::Metadata {
        0 life: Life, 1 length: u64, 2 stripes: u64, 3 low_water_mark: u64, 4 is_settled: bool, 5 is_dying: bool,
        7 state: Blob, 8 is_locked: bool, 9 tag: Sparse<Tag>, 10 is_recovered: Sparse<bool>,
    }
    struct Tag for metadata::Tag {
        0 level: Level, 1 era: Sparse<Era>, 2 born: Sparse<Era>, 3 project: Sparse<ProjectId>,
    }
    struct Level(u16) for level::Level;
    struct Era(u32) for id::Era;
    struct ProjectId(u16) for id::ProjectId;
    struct Use for project::Use { 0 stripes: u64, 1 files: u64 }
    enum Life for metadata::Life { 0 Unborn, 1 Alive, 2 Gone }

    struct LogEntry for entry::LogEntry {
        0 version: Version, 1 prev: Version, 2 members: [Option<GrantId>; 6], 3 change: Change, 4 redundancy: Redundancy,
    }
    struct Change for entry::Change<FRAGMENT> {
        0 metadata: Metadata, 1 items: Map<Key, Option<Blob>>, 2 holes: Vec<Range<u64>>, 3 runs: Runs<FRAGMENT>,
        4 receipts: Sparse<Vec<OpId>>, 5 dependencies: Sparse<Map<SetId, [Option<Synced>; 6]>>,
        6 debts: Sparse<Set<(SetId, OpId)>>, 16 sequel: Option<Extent>,
    }
    enum Redundancy for entry::Redundancy {
        0 None, 1 Neighbour(0 runs: Runs<FRAGMENT>), 2 Whole(0 runs: Runs<STRIPE>), 3 First(0 runs: Runs<FRAGMENT>),
    }

    /// A record in the WAL.
    pub(crate) struct LoggedRecord for record::LoggedRecord {
        0 serial: u64, 1 inode: InodeId, 2 record: WalRecord, 3 bulk: Vec<Span>,
    }
    enum WalRecord for record::WalRecord {
        0 Accept(0 entry: Shared<LogEntry>), 1 Committed(0 version: Version), 2 Learn(0 entry: Shared<LogEntry>),
        3 Promise(0 epoch: u64), 4 Partial, 5 Patch(0 patch: Patch), 6 Whole(0 version: Version, 1 metadata: Metadata),
        7 Quarantine, 8 Restore, 9 Erase, 10 Discard, 11 WriteOff, 12 Forget,
        20 Note(0 page: LedgerPage), 30 SetAside(0 aside: Aside),
        40 Keep(0 keep: Box<Keep>), 41 Unkeep(0 eras: Range<Era>), 42 Mend(0 fragments: FragmentRange), 43 Eras(0 eras: Eras),
    }
    struct Aside for record::Aside {
        0 inode: InodeId, 1 replaced_by: Version, 2 outvoted_by: Option<[bool; 6]>, 3 is_disputed: Sparse<bool>,
        4 heard_from: Option<u16>, 5 is_absence: Sparse<bool>,
    }
    struct Patch for record::Patch {
        0 items: Map<Key, Option<Blob>>, 1 holes: Vec<Range<u64>>, 2 fragment_range: FragmentRange,
    }
    struct FragmentRange for entry::FragmentRange { 0 extents: Vec<Extent>, 1 fragments: Runs<FRAGMENT> }
    struct Extent for entry::Extent { 0 stripes: Range<u64>, 1 version: u64 }

    /// The row of an inode or of a tombstone.
    pub(crate) struct InodeRow for state::InodeRow {
        0 inode: InodeId, 1 replica: Replica, 2 bulk: Vec<Vec<Span>>, 3 is_written_off: bool,
        #[default] 4 is_forgotten: bool, 10 aside: Option<Aside>,
    }
    struct Replica for record::Replica {
        0 replica_state: ReplicaState, 1 metadata: Metadata, 2 prepared: Vec<Shared<LogEntry>>,
        3 superseded: Vec<Shared<LogEntry>>, 4 quarantined: Option<ReplicaState>, 5 history: Sparse<KeptVersions>,
    }
    struct KeptVersions for kept::History { 0 kept: Vec<Kept>, 1 layers_made: u32 }
    struct Kept for kept::Kept { 0 version: Version, 1 eras: Range<Era>, 2 layer: u32 }
    pub(crate) struct Keep for kept::Keep { 0 inode: InodeId, 1 version: Version, 2 metadata: Metadata, 3 until: Era }
    pub(crate) struct LayerSpan for kept::LayerSpan { 0 stripes: Range<u64>, 1 span: Option<Span> }
    pub(crate) struct LeftoverRow for leftover::LeftoverRow {
        0 inode: InodeId, 1 holes: Vec<(Range<u64>, Option<u32>)>, 2 has_items: bool, 3 heir_of_items: Option<u32>,
        4 dropped: Map<u32, u64>,
    }
    pub(crate) struct Eras for snapshot::Eras { 0 newest: Era, 1 decided: Era, 2 live: Set<Era> }
    struct ReplicaState for entry::ReplicaState {
        0 committed: Version, 1 last: Version, 2 recovery_entry: bool, 3 promised: u64, 4 partial: bool,
    }

    /// The row that the last checkpoint left for a restart.
    pub(crate) struct Mark for checkpoint::Mark {
        0 start: Start, 1 serial: u64, 2 extent_store_end: u64, 3 freed: Vec<Range<u64>>, 4 stranded_bytes: u64,
        5 counts: Counts, 6 queued_tombstones: Range<u64>, 7 scrub_cursor: Vec<u8>, 8 wal_secret: Option<u64>,
        #[default] 9 carried_holes: Vec<(InodeId, Range<u64>)>, #[default] 10 carried_inodes: Vec<InodeId>,
        #[default] 11 format: u32, 12 number: Sparse<u64>, 13 wal_firsts: Sparse<[u64; 2]>,
        14 level: Sparse<Level>, 20 next_drive_segment: Sparse<u64>,
        21 used_numbers: Option<Vec<Range<u64>>>, 22 young_tombstones: Sparse<Vec<InodeRow>>,
        23 lost_buckets: Sparse<Vec<u16>>, 27 uses: Sparse<Map<ProjectId, Use>>,
    }
    pub(crate) struct SegmentRow for segments::SegmentRow {
        0 number: u64, 1 live_bytes: u64, 2 length: u64, 3 drive: Option<DriveId>,
    }
    struct DriveId(u64) for crate::DriveId;
    struct Start for wal_batch::Start { 0 file: bool, 1 number: u64 }
    struct Counts for replicas::Counts {
        0 inodes: u64, 1 files: u64, 2 tombstones: u64, 3 quarantined: u64, 4 unsettled_bytes: u64,
        #[default] 5 forgotten: u64,
    }

    struct ClientId(u64) for id::ClientId;
    pub(crate) struct SetId(u16) for id::SetId;
    /// A receipt.
    pub(crate) struct OpId for id::OpId { 0 client: ClientId, 1 counter: u64 }
    struct Synced for generation::Synced { 0 boot: BootId, 1 batches: u64 }
    struct Timelines for admission::Timelines { 0 begun: u64, 1 mended: u64 }
    struct Word for admission::Word { 0 rebuilds: u64, 1 synced: Synced }
    pub(crate) struct Marks for admission::Marks { 0 timeline: u64, 1 words: [Option<Word>; 6], 2 hearsay: [Option<Synced>; 6] }
    struct LedgerPage for ledger::LedgerPage {
        0 receipts: Vec<OpId>, 1 marks: Map<SetId, Marks>, 2 debts: Sparse<Set<(SetId, OpId)>>,
        3 stints: Sparse<Vec<(u16, Stint)>>,
    }

    pub(crate) struct NumberedSuperblock for superblock::NumberedSuperblock {
        0 number: u64, 1 superblock: Superblock, 2 notes: Option<Notes>,
    }
    struct Notes for superblock::Notes {
        0 wal_synced_below: u64, 1 is_unverified: bool, #[default] 2 damaged: Vec<(InodeId, Range<u64>)>,
        3 last_checkpoint: Option<u64>,
    }
    pub(crate) struct Superblock for generation::Superblock {
        0 loss: Option<Loss>, 1 history: History, 2 peers: [History; 6], 3 last_pass: Option<Pass>,
        #[default] 4 chronicle: Shared<Chronicle>,
        #[default] 5 matched_runs: [Option<BootId>; 6], #[default] 6 stint_signatures: [Option<Blob>; 6],
        8 timelines: Sparse<Timelines>, 9 salvage: Option<(Step, Plan)>, 10 leftover: Sparse<Leftover>,
        11 outlived_by: Sparse<[bool; 6]>, 12 disputes: Sparse<Disputes>, 13 held_since: Option<u64>,
    }
    struct Disputes for generation::Disputes { 0 begun: u64, 1 ended: u64 }
    struct Leftover for admission::Leftover { 0 serial: u64, 1 full_set: Option<SetId>, 2 is_whole: bool, 3 was_alone: bool }
    enum Step for salvage::Step { 0 Prepare, 1 Run, 2 Settle, 3 Settled, 4 Agreed, 5 Prepared, 6 Done }
    struct Plan for salvage::Plan { 0 roles: [Role; 6], 1 boots: [BootId; 6], 2 timeline: u64 }
    enum Role for salvage::Role { 0 Complete, 1 Incomplete, 2 Rejected }
    struct Chronicle for chronicle::Chronicle { 0 stints: [Vec<Stint>; 6] }
    pub(crate) struct Stint for chronicle::Stint {
        0 number: u32, 1 boot: BootId, 2 resumed_at: u64, 3 loss: Option<Loss>, 4 has_voted: bool,
        5 caught_up: Option<[u32; 6]>, 6 started_at: u64,
    }
    pub(crate) struct RunRow for run_ends::RunRow { 0 rebuilds: u64, 1 ended_at: u64 }
    struct Pass for generation::Pass { 0 own: Generation, 1 witnesses: [Option<Generation>; 6] }
    enum Loss for generation::Loss { 0 Empty, 1 Old, 2 Damaged, 3 Diverged, 4 Rejected }
    struct History for generation::History { 0 runs: Vec<Generation>, 1 unlisted_through: u64, 2 signature: Option<Blob> }
    struct Generation for generation::Generation { 0 rebuilds: u64, 1 boot: BootId, 2 number: u64, 3 ended_at: Option<u64> }
}

/// The row that lists the keys of an inode's advisory locks.
pub(crate) type LockKeys = Set<Key>;

/// The row of an item in a layer.
pub(crate) type KeptItem = Option<Blob>;

/// The row of another set's marks.
pub(crate) type MarksRow = (SetId, Marks);

/// The row of a slot's stint.
pub(crate) type StintRow = (u16, Stint);

/// A span in a row or a WAL record. It is never a hole or in memory, and has no place if its fragments are lost.
pub(crate) enum Span {}

struct StoredSpan {
    stripes: Range<u64>,
    version: u64,
    address_and_tail: Option<(u64, u16)>,
}

// Field 3 is kept for spans whose checksums lie apart from their fragments.
forms! {
    struct StoredSpanForm for StoredSpan { 0 stripes: Range<u64>, 1 version: u64, 2 address_and_tail: Option<(u64, u16)> }
}

impl Form for Span {
    type Live = span::Span;

    fn write(span: &span::Span, sink: &mut impl Sink) {
        assert!(!span.stripes.is_empty(), "an empty span would replace the row of the span before it");
        let address_and_tail = match span.place {
            Place::ExtentStore { address, tail } => Some((address, tail)),
            Place::Lost => None,
            Place::Hole | Place::Memory(_) => panic!("stripes {:?} have no place on disk", span.stripes),
        };
        let stored = StoredSpan { stripes: span.stripes.clone(), version: span.version, address_and_tail };
        StoredSpanForm::write(&stored, sink);
    }

    fn read(reader: &mut TokenReader) -> std::result::Result<span::Span, Flaw> {
        let StoredSpan { stripes, version, address_and_tail } = StoredSpanForm::read(reader)?;
        if stripes.is_empty() || address_and_tail.is_some_and(|(_, tail)| usize::from(tail) > FRAGMENT) {
            return Err(Flaw::Unsound);
        }
        let place =
            address_and_tail.map_or(Place::Lost, |(address, tail)| Place::ExtentStore { address, tail });
        Ok(span::Span { stripes, version, place })
    }
}

/// Runs of stripes or of fragments, each with its first stripe.
enum Runs<const UNIT: usize> {}

impl<const UNIT: usize> Form for Runs<UNIT> {
    type Live = runs::Runs<UNIT>;

    fn write(runs: &Self::Live, sink: &mut impl Sink) {
        Map::<u64, Blob>::write(runs.by_first_stripe(), sink);
    }

    fn read(reader: &mut TokenReader) -> std::result::Result<Self::Live, Flaw> {
        runs::Runs::checked(Map::<u64, Blob>::read(reader)?).ok_or(Flaw::Unsound)
    }
}

#[cfg(test)]
mod tests;
