//! What the tests share.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use sixfold_protocol::entry::{Change, FragmentRange, LogEntry, Redundancy};
use sixfold_protocol::inventory::{Page, Scope};
use sixfold_protocol::item::Key;
use sixfold_protocol::message::Participation;
use sixfold_protocol::metadata::{Life, Metadata};
use sixfold_protocol::query::Health;
use sixfold_protocol::warrant::Warrant;
use sixfold_protocol::{FRAGMENT, InodeId, Instant, ServerId, SetId, TermId, Version, VolumeId};
use sixfold_store::{Disk, FileName, Format, Identity, Options, Store, StoreError, WalRecord};

pub(crate) const IDENTITY: Identity = Identity { volume: VolumeId(7), server: ServerId(3) };
pub(crate) const FILE: InodeId = InodeId(2 << 12);
pub(crate) const OTHER: InodeId = InodeId(3 << 12);

pub(crate) fn is_extent_store(file: FileName) -> bool {
    matches!(file, FileName::Segment(_))
}

pub(crate) fn open_with(disk: impl Disk, options: Options) -> Store {
    Store::open_or_format(disk, IDENTITY, options, Format::New).unwrap()
}

/// Does what a server does for its store's drives while nothing is in doubt.
pub(crate) fn free_leftovers(store: &mut Store) {
    let whole = Health { participation: Participation::Voting, finished_pass: 1, ..Health::default() };
    if store.wants_warrant() {
        store.free_leftovers(Warrant::for_leftovers(SetId(0), &vec![whole; 4]).unwrap());
    }
}

pub(crate) fn inventory(store: &mut Store, scope: Scope) -> Result<Page, StoreError> {
    store.inventory(store.inventory_rows(scope).load()?)
}

pub(crate) fn version(seq: u64) -> Version {
    Version { epoch: 0, seq, term: TermId(1) }
}

pub(crate) fn alive() -> Metadata {
    Metadata::initial(InodeId::ROOT)
}

/// Fragments without a zero in them, that tell their stripe and version.
pub(crate) fn fragments(stripes: Range<u64>, seq: u64) -> Bytes {
    stripes.flat_map(|stripe| [((stripe * 31 + seq) % 255 + 1) as u8; FRAGMENT]).collect()
}

pub(crate) fn entry(seq: u64, change: Change<FRAGMENT>) -> Arc<LogEntry> {
    Arc::new(LogEntry {
        version: version(seq),
        prev: version(seq - 1),
        members: [None; 6],
        change,
        redundancy: Redundancy::None,
    })
}

pub(crate) fn write(seq: u64, stripes: Range<u64>) -> Arc<LogEntry> {
    let runs = [(stripes.start, fragments(stripes, seq))].into_iter().collect();
    entry(seq, Change { metadata: alive(), runs, ..Change::default() })
}

pub(crate) fn set_items(seq: u64, items: impl IntoIterator<Item = (Key, Option<Bytes>)>) -> WalRecord {
    WalRecord::Learn(entry(
        seq,
        Change { metadata: alive(), items: items.into_iter().collect(), ..Change::default() },
    ))
}

pub(crate) fn delete(seq: u64) -> WalRecord {
    WalRecord::Learn(entry(
        seq,
        Change { metadata: Metadata { life: Life::Gone, ..alive() }, ..Change::default() },
    ))
}

pub(crate) fn run_jobs(store: &mut Store) {
    while let Some(job) = store.poll_job() {
        store.handle_done(job.run()).unwrap();
    }
}

/// Logs a WAL record and syncs it.
pub(crate) fn sync(store: &mut Store, inode: InodeId, record: WalRecord) {
    store.log(inode, record).unwrap();
    run_jobs(store);
}

/// Leaves the store alone for long enough to checkpoint and to give space back.
pub(crate) fn rest(store: &mut Store, now: &mut Instant) {
    for _ in 0..3 {
        *now = *now + Duration::from_secs(60);
        store.tick(*now);
        run_jobs(store);
    }
}

pub(crate) fn committed(store: &mut Store, inode: InodeId) -> Version {
    store.replica(inode).unwrap().replica_state.committed
}

pub(crate) fn read(store: &mut Store, inode: InodeId, stripes: Range<u64>) -> FragmentRange {
    let at = committed(store, inode);
    store.fragments(inode, at, stripes).unwrap().unwrap().load().unwrap()
}

/// A range's fragments, one after the other.
pub(crate) fn joined(fragment_range: &FragmentRange) -> Bytes {
    fragment_range.fragments.iter().flat_map(|(_, run)| run.clone()).collect()
}
