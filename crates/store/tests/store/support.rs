//! What the tests share.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use sixfold_proto::head::{Head, Life};
use sixfold_proto::record::{Change, Fragment, Record, Spare};
use sixfold_proto::{CELL, InodeId, Instant, ServerId, Stamp, TenureId, VolumeId};
use sixfold_store::{Entry, FileName, Identity, Store};

pub(crate) const IDENTITY: Identity = Identity { volume: VolumeId(7), server: ServerId(3) };
pub(crate) const FILE: InodeId = InodeId(2 << 12);
pub(crate) const OTHER: InodeId = InodeId(3 << 12);

pub(crate) fn is_heap(file: FileName) -> bool {
    matches!(file, FileName::Segment(_))
}

pub(crate) fn stamp(seq: u64) -> Stamp {
    Stamp { epoch: 0, seq, tenure: TenureId(1) }
}

pub(crate) fn alive() -> Head {
    Head::initial(InodeId::ROOT)
}

/// Cells without a zero in them, that tell their stripe and version.
pub(crate) fn cells(stripes: Range<u64>, seq: u64) -> Bytes {
    stripes.flat_map(|stripe| [((stripe * 31 + seq) % 255 + 1) as u8; CELL]).collect()
}

pub(crate) fn record(seq: u64, change: Change<CELL>) -> Arc<Record> {
    Arc::new(Record {
        stamp: stamp(seq),
        prev: stamp(seq - 1),
        members: [None; 6],
        change,
        spare: Spare::None,
    })
}

pub(crate) fn write(seq: u64, stripes: Range<u64>) -> Arc<Record> {
    let runs = [(stripes.start, cells(stripes, seq))].into_iter().collect();
    record(seq, Change { head: alive(), runs, ..Change::default() })
}

pub(crate) fn delete(seq: u64) -> Entry {
    Entry::Learn(record(seq, Change { head: Head { life: Life::Gone, ..alive() }, ..Change::default() }))
}

pub(crate) fn run_jobs(store: &mut Store) {
    while let Some(job) = store.poll_job() {
        store.handle_done(job.run()).unwrap();
    }
}

/// Logs an entry and syncs it.
pub(crate) fn sync(store: &mut Store, inode: InodeId, entry: Entry) {
    store.log(inode, entry).unwrap();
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

pub(crate) fn saved(store: &mut Store, inode: InodeId) -> Stamp {
    store.replica(inode).unwrap().standing.saved
}

pub(crate) fn read(store: &mut Store, inode: InodeId, stripes: Range<u64>) -> Fragment {
    let at = saved(store, inode);
    store.cells(inode, at, stripes).unwrap().unwrap().load()
}

/// A fragment's cells, one after the other.
pub(crate) fn joined(fragment: &Fragment) -> Bytes {
    fragment.cells.iter().flat_map(|(_, run)| run.clone()).collect()
}
