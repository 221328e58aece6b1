//! The bytes of one value of every form, against those that were recorded for this version of the format.

use std::fmt::Write;
use std::sync::Arc;

use bytes::Bytes;
use sixfold_format::Form;
use sixfold_protocol::admission::{Marks, Timelines, Word};
use sixfold_protocol::chronicle::{Chronicle, Stint};
use sixfold_protocol::entry::{Change, Extent, FragmentRange, LogEntry, Redundancy, ReplicaState};
use sixfold_protocol::generation::{Disputes, Generation, History, Loss, Pass, Superblock, Synced};
use sixfold_protocol::id::{Era, ProjectId};
use sixfold_protocol::item::Key;
use sixfold_protocol::ledger::LedgerPage;
use sixfold_protocol::level::Level;
use sixfold_protocol::metadata::{Life, Metadata, Tag};
use sixfold_protocol::runs::Runs;
use sixfold_protocol::salvage::{Plan, Role, Step};
use sixfold_protocol::snapshot::Eras;
use sixfold_protocol::{
    BootId, ClientId, GrantId, InodeId, OpId, ServerId, SetId, TermId, Version, VolumeId,
};

use super::row::{self, Kind};
use crate::checkpoint::Mark;
use crate::kept::{Keep, Kept, LayerSpan};
use crate::record::LoggedRecord;
use crate::segments::SegmentRow;
use crate::span::{Place, Span};
use crate::state::{InodeRow, State};
use crate::superblock::{Notes, NumberedSuperblock};
use crate::wal_batch::Start;
use crate::{Aside, Counts, DriveId, FORMAT, Identity, Patch, Replica, WalRecord, extent_store, format};

const INODE: InodeId = InodeId(0x1234_5678);

/// One line for each sample: its name, then its bytes.
#[derive(Default)]
struct Listing(String);

impl Listing {
    /// Shortens each long run of one byte, as in `07*1024`.
    fn bytes(&mut self, name: &str, bytes: &[u8]) {
        let hex = |run: &[u8]| match run.len() {
            ..16 => format!("{:02x}", run[0]).repeat(run.len()),
            length => format!(" {:02x}*{length} ", run[0]),
        };
        writeln!(self.0, "{name}: {}", bytes.chunk_by(u8::eq).map(hex).collect::<String>().trim_end())
            .unwrap();
    }

    fn value<F: Form>(&mut self, name: &str, value: &F::Live) {
        let bytes = F::to_bytes(value);
        assert_eq!(F::to_bytes(&F::parse(&bytes).unwrap()), bytes, "{name}");
        self.bytes(name, &bytes);
    }
}

fn version(seq: u64) -> Version {
    Version { epoch: 1, seq, term: TermId(3) }
}

fn runs<const UNIT: usize>() -> Runs<UNIT> {
    [(4, Bytes::from(vec![7; UNIT]))].into_iter().collect()
}

/// The samples name every field, so that a new field cannot be left out of them, and no two neighbours are equal.
fn metadata(life: Life) -> Metadata {
    Metadata {
        life,
        length: 5,
        stripes: 6,
        low_water_mark: 7,
        is_recovered: true,
        is_settled: true,
        is_dying: false,
        is_locked: true,
        state: "state".into(),
        tag: Tag { level: Level(8), era: Era(9), born: Era(10), project: ProjectId(11) },
    }
}

fn entry(redundancy: Redundancy) -> Arc<LogEntry> {
    let items = [(Key("set".into()), Some("value".into())), (Key("removed".into()), None)].into();
    let change = Change {
        metadata: metadata(Life::Alive),
        items,
        holes: vec![1..2, 3..4],
        runs: runs(),
        receipts: vec![RECEIPT],
        dependencies: [(SetId(1), marks().hearsay)].into(),
        sequel: None,
        debts: [(SetId(2), RECEIPT)].into(),
    };
    let members =
        std::array::from_fn(|slot| (slot > 0).then_some(GrantId { boot: BootId(9), serial: slot as u64 }));
    Arc::new(LogEntry { version: version(5), prev: version(4), members, change, redundancy })
}

const RECEIPT: OpId = OpId { client: ClientId(1), counter: 1026 };

const STINT: Stint = Stint {
    number: 7,
    boot: BootId(8),
    resumed_at: 9,
    started_at: 10,
    loss: None,
    has_voted: true,
    caught_up: None,
};

fn marks() -> Marks {
    let synced = Synced { boot: BootId(2), batches: 3 };
    Marks { timeline: 1, words: [Some(Word { rebuilds: 4, synced }); 6], hearsay: [Some(synced); 6] }
}

fn aside() -> Aside {
    Aside { inode: InodeId(9), replaced_by: version(2), ..Aside::default() }
}

fn span() -> Span {
    Span { stripes: 10..50, version: 8, place: Place::ExtentStore { address: 4096, tail: 100 } }
}

fn list_wal_records(listing: &mut Listing) {
    let fragment_range =
        FragmentRange { extents: vec![Extent { stripes: 4..6, version: 7 }], fragments: runs() };
    let patch = Patch { items: [(Key("key".into()), None)].into(), holes: vec![1..2, 8..9], fragment_range };
    let mut with_sequel = Arc::unwrap_or_clone(entry(Redundancy::None));
    with_sequel.change.sequel = Some(Extent { stripes: 4..5, version: 12 });
    for (name, record) in [
        ("accept", WalRecord::Accept(entry(Redundancy::Neighbour(runs())))),
        ("accept a sequel", WalRecord::Accept(Arc::new(with_sequel))),
        ("committed", WalRecord::Committed(version(2))),
        ("learn", WalRecord::Learn(entry(Redundancy::None))),
        ("promise", WalRecord::Promise(4)),
        ("partial", WalRecord::Partial),
        ("patch", WalRecord::Patch(patch)),
        ("whole", WalRecord::Whole(version(2), metadata(Life::Gone))),
        ("quarantine", WalRecord::Quarantine),
        ("write off", WalRecord::WriteOff),
        ("forget", WalRecord::Forget),
        ("restore", WalRecord::Restore),
        ("discard", WalRecord::Discard),
        ("erase", WalRecord::Erase),
        ("set aside", WalRecord::SetAside(aside())),
        (
            "note",
            WalRecord::Note(LedgerPage {
                receipts: vec![RECEIPT],
                marks: [(SetId(1), marks())].into(),
                debts: [(SetId(2), RECEIPT)].into(),
                stints: vec![(1, STINT)],
            }),
        ),
    ] {
        listing.value::<format::LoggedRecord>(
            name,
            &LoggedRecord { serial: 1, inode: INODE, record, bulk: vec![span()] },
        );
    }
}

fn inode_row() -> InodeRow {
    let replica_state = ReplicaState {
        committed: version(4),
        last: version(5),
        recovery_entry: true,
        promised: 2,
        partial: false,
    };
    let replica = Replica {
        replica_state,
        metadata: metadata(Life::Unborn),
        prepared: vec![entry(Redundancy::Whole(runs()))],
        superseded: vec![entry(Redundancy::None)],
        quarantined: Some(ReplicaState { promised: 3, ..replica_state }),
        history: Default::default(),
    };
    InodeRow {
        inode: INODE,
        replica,
        bulk: vec![vec![span()], Vec::new()],
        is_written_off: true,
        is_forgotten: false,
        aside: None,
    }
}

fn list_rows(listing: &mut Listing) {
    let mark = Mark {
        uses: Default::default(),
        start: Start { file: true, number: 1 },
        serial: 2,
        extent_store_end: 3,
        freed: vec![4..5, 6..7],
        stranded_bytes: 8,
        counts: Counts {
            inodes: 9,
            files: 10,
            tombstones: 11,
            quarantined: 12,
            unsettled_bytes: 13,
            forgotten: 20,
        },
        queued_tombstones: 14..15,
        scrub_cursor: vec![16],
        wal_secret: Some(17),
        carried_holes: vec![(INODE, 18..19)],
        carried_inodes: vec![INODE],
        format: 21,
        number: 22,
        level: Level(25),
        wal_firsts: [23, 24],
        ..Mark::default()
    };
    listing.value::<format::Mark>("mark", &mark);
    let uses = [(ProjectId(1), sixfold_protocol::project::Use { stripes: 2, files: 3 })].into();
    listing.value::<format::Mark>("mark with projects", &Mark { uses, ..Mark::default() });
    listing.value::<format::Mark>("mark of a rescue", &Mark { lost_buckets: vec![7], ..Mark::default() });
    listing.value::<format::Mark>("mark with drives", &Mark { next_drive_segment: 1, ..Mark::default() });
    let used_numbers = Some(vec![1..2, 3..4]);
    listing.value::<format::Mark>("mark with numbers", &Mark { used_numbers, ..Mark::default() });
    let young_tombstones = vec![inode_row()];
    listing.value::<format::Mark>("mark with tombstones", &Mark { young_tombstones, ..Mark::default() });
    listing.value::<format::InodeRow>("inode", &inode_row());
    listing.value::<format::InodeRow>("aside", &InodeRow { aside: Some(aside()), ..inode_row() });
    listing.value::<format::SegmentRow>(
        "segment",
        &SegmentRow { number: 1, live_bytes: 2, length: 3, drive: Some(DriveId(4)) },
    );
    listing.value::<format::LockKeys>("lock keys", &[Key("lock".into())].into());
    listing.value::<format::RunRow>("run", &crate::run_ends::RunRow { rebuilds: 1, ended_at: 2 });
    listing.value::<format::OpId>("receipt", &RECEIPT);
    listing.value::<format::MarksRow>("marks", &(SetId(1), marks()));
    listing.value::<format::StintRow>("stint", &(1, STINT));
    listing.value::<format::Span>("span", &span());
    listing.value::<format::Span>("lost span", &Span { place: Place::Lost, ..span() });
    let by_inode = [Kind::Unsettled, Kind::Bulk, Kind::Quarantined, Kind::LockKeys, Kind::Aside]
        .map(|kind| row::of(kind, INODE));
    let others = [
        row::mark(),
        row::digest(1),
        row::dead(2),
        row::inode(INODE),
        row::tombstone(INODE),
        row::queued_tombstones(3),
        row::segment(5),
        row::run(BootId(6)),
        row::receipt(RECEIPT.lane()),
        row::marks(SetId(1)),
        row::debt(SetId(2), RECEIPT.lane()),
        row::stint(1, 7),
    ];
    for key in
        by_inode.into_iter().chain(others).chain([row::item(INODE, &Key("key".into())), row::span(INODE, 4)])
    {
        listing.bytes("key", &key);
    }
}

fn list_kept_versions(listing: &mut Listing) {
    let keep = Keep { inode: INODE, version: version(2), metadata: metadata(Life::Alive), until: Era(12) };
    let eras = Eras { newest: Era(3), decided: Era(2), live: [Era(1)].into() };
    listing.value::<format::Keep>("kept version", &keep);
    listing.value::<format::Eras>("eras", &eras);
    listing.value::<format::KeptItem>("kept item", &Some("value".into()));
    listing.value::<format::LayerSpan>("kept span", &LayerSpan { stripes: 10..50, span: Some(span()) });
    let (mend, mut row) = (FragmentRange { extents: Vec::new(), fragments: runs() }, inode_row());
    for record in [
        WalRecord::Keep(keep.into()),
        WalRecord::Unkeep(Era(1)..Era(2)),
        WalRecord::Mend(mend),
        WalRecord::Eras(eras),
    ] {
        listing.value::<format::LoggedRecord>(
            "history",
            &LoggedRecord { serial: 1, inode: INODE, record, bulk: Vec::new() },
        );
    }
    row.replica.history.kept.push(Kept { version: version(2), eras: Era(1)..Era(3), layer: 4 });
    row.replica.history.layers_made = 5;
    listing.value::<format::InodeRow>("inode with history", &row);
    let leftover = crate::leftover::Leftover {
        holes: [(1..2, None), (3..4, Some(5))].into(),
        items: Some(Some(6)),
        dropped: [(7, 8)].into(),
    };
    listing.value::<format::LeftoverRow>("leftover", &leftover.to_row(INODE));
    listing.bytes("key", &row::of(Kind::Leftover, INODE));
    let item = row::kept_item(INODE, 1, &Key("key".into()));
    for key in [item, row::kept_span(INODE, 1, 4), row::kept_version(Era(2), INODE), row::eras()] {
        listing.bytes("key", &key);
    }
}

fn list_superblocks_and_checksums(listing: &mut Listing) {
    let generation = |number| Generation { rebuilds: 1, boot: BootId(2), number, ended_at: Some(6) };
    for loss in [Loss::Empty, Loss::Old, Loss::Damaged, Loss::Diverged, Loss::Rejected] {
        let history =
            History { runs: vec![generation(3)], unlisted_through: 4, signature: Some("said".into()) };
        let mut peers: [History; 6] = Default::default();
        peers[1].runs.push(generation(5));
        let pass = Pass { own: generation(3), witnesses: peers.each_ref().map(History::latest) };
        let last_pass = (loss == Loss::Diverged).then_some(pass);
        let matched_runs = peers.each_ref().map(|history| Some(history.latest()?.boot));
        let mut chronicle = Chronicle::default();
        let caught_up = last_pass.is_some().then_some([1, 2, 3, 4, 5, 6]);
        chronicle.note(1, Stint { loss: Some(loss), caught_up, ..STINT });
        listing.value::<format::Superblock>(
            "superblock",
            &Superblock {
                outlived_by: Default::default(),
                loss: Some(loss),
                history,
                peers,
                last_pass,
                matched_runs,
                chronicle: chronicle.into(),
                stint_signatures: [None, Some("seen".into()), None, None, None, None],
                timelines: Timelines { begun: 2, mended: 1 },
                leftover: Default::default(),
                disputes: Default::default(),
                held_since: None,
                salvage: Some((
                    Step::Prepared,
                    Plan { roles: [Role::Incomplete; 6], boots: [BootId(3); 6], timeline: 2 },
                )),
            },
        );
    }
    let disputed = Superblock {
        disputes: Disputes { begun: 2, ended: 1 },
        held_since: Some(2),
        ..Superblock::default()
    };
    listing.value::<format::Superblock>("disputed superblock", &disputed);
    let notes = Some(Notes {
        wal_synced_below: 2,
        is_unverified: true,
        damaged: vec![(INODE, 3..4)],
        last_checkpoint: Some(5),
    });
    let numbered = NumberedSuperblock { number: 1, superblock: Superblock::default(), notes };
    listing.value::<format::NumberedSuperblock>("numbered superblock", &numbered);
    let seed = Identity { volume: VolumeId(1), server: ServerId(2) }.seed();
    listing.bytes("fragment checksum", &extent_store::checksum(seed, INODE, 3, 4, b"fragment"));
    let mut row = inode_row();
    (row.replica.quarantined, row.is_written_off) = (None, false);
    listing.bytes("digest", &State::from_row(row).unwrap().digest(INODE).to_le_bytes());
}

#[test]
fn no_encoding_changes_without_a_new_version_of_the_format() {
    let mut listing = Listing::default();
    list_wal_records(&mut listing);
    list_rows(&mut listing);
    list_superblocks_and_checksums(&mut listing);
    list_kept_versions(&mut listing);
    let path = format!("{}/tests/encodings/{FORMAT}.txt", env!("CARGO_MANIFEST_DIR"));
    let Ok(recorded) = std::fs::read_to_string(&path) else {
        std::fs::write(&path, &listing.0).unwrap();
        panic!("format {FORMAT} is new, so its encodings have been recorded in {path}; commit that file");
    };
    let changed: Vec<_> =
        listing.0.lines().filter(|line| !recorded.lines().any(|old| old == *line)).collect();
    assert!(
        listing.0 == recorded,
        "add a level, as docs/contributing.md says; these have changed: {changed:#?}"
    );
}

#[test]
fn a_row_that_contradicts_itself_is_refused() {
    assert!(State::from_row(InodeRow { bulk: Vec::new(), ..inode_row() }).is_none());
    let too_long = Span { place: Place::ExtentStore { address: 0, tail: 2000 }, ..span() };
    assert!(format::Span::parse(&format::Span::to_bytes(&too_long)).is_err());
}
