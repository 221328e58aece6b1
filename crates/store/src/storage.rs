//! What a store shares with its jobs and reads: the disk, the index, and reports of bad fragments.
//!
//! Every use of the index comes through here, so that damage to it is always noted on disk for the next start.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use sixfold_format::Form;
use sixfold_protocol::InodeId;

use crate::disk::{BLOCK, Batch, Blocks, Disk, FileName, Index};
use crate::drives::{Routes, Streams};
use crate::error::{Result, StoreError};
use crate::format::{self, row};
use crate::span::Span;

/// Bad fragments that find no room among the reports are found again by the next read or scrub.
const REPORTS_MAX: usize = 4096 * crate::verify::LANES_MAX;

/// The index in a folder panics on a longer key. The limit is kept here, so that an index in memory has it too.
pub(crate) const KEY_BYTES_MAX: usize = u16::MAX as usize;

pub(crate) fn check_key(bytes: usize) -> Result<()> {
    if bytes <= KEY_BYTES_MAX { Ok(()) } else { Err(StoreError::KeyTooLong(bytes)) }
}

pub(crate) struct Storage {
    // Before `disk`, so that it is closed before the folder is unlocked.
    index: Box<dyn Index>,
    disk: Arc<dyn Disk>,
    routes: Routes,
    streams: Streams,
    seed: u64,
    commits: RwLock<()>,
    bad_fragments: Mutex<BadFragments>,
    is_read_test_due: AtomicBool,
    reads_fail: AtomicBool,
}

#[derive(Default)]
struct BadFragments {
    reports: VecDeque<(InodeId, Range<u64>)>,
    count: u64,
    /// Those that were lost with a drive.
    owed: VecDeque<(InodeId, Range<u64>)>,
}

impl Storage {
    pub(crate) fn open(disk: Arc<dyn Disk>, seed: u64) -> Result<Self> {
        let (routes, commits, bad_fragments, is_read_test_due, reads_fail) = Default::default();
        Ok(Self {
            index: disk.open_index()?,
            disk,
            routes,
            streams: Streams::default(),
            seed,
            commits,
            bad_fragments,
            is_read_test_due,
            reads_fail,
        })
    }

    pub(crate) fn disk(&self) -> &dyn Disk {
        &*self.disk
    }

    pub(crate) fn routes(&self) -> &Routes {
        &self.routes
    }

    pub(crate) fn streams(&self) -> &Streams {
        &self.streams
    }

    /// Stands for the volume and the server in every checksum, so that no other store's bytes pass.
    pub(crate) fn seed(&self) -> u64 {
        self.seed
    }

    pub(crate) fn get<F: Form>(&self, key: &[u8]) -> Result<Option<F::Live>> {
        self.get_bytes(key)?.map(|value| self.decode::<F>(&value)).transpose()
    }

    pub(crate) fn get_bytes(&self, key: &[u8]) -> Result<Option<Bytes>> {
        check_key(key.len())?;
        self.checked(self.index.get(key))
    }

    /// Keeps the index as it is, for a read of several ranges between which a commit moves rows.
    pub(crate) fn hold_commits(&self) -> RwLockReadGuard<'_, ()> {
        self.commits.read()
    }

    pub(crate) fn scan(&self, keys: Range<Vec<u8>>) -> impl Iterator<Item = Result<(Bytes, Bytes)>> {
        let refusal = check_key(keys.start.len().max(keys.end.len())).err();
        let rows = (refusal.is_none() && !keys.is_empty()).then(|| self.index.scan(keys));
        refusal.map(Err).into_iter().chain(rows.into_iter().flatten().map(|row| self.checked(row)))
    }

    pub(crate) fn values<F: Form>(&self, keys: Range<Vec<u8>>) -> impl Iterator<Item = Result<F::Live>> {
        self.scan(keys).map(|row| self.decode::<F>(&row?.1))
    }

    /// The inodes from `from` on that have a row of a kind whose value is the inode itself.
    pub(crate) fn inodes(&self, kind: row::Kind, from: InodeId) -> impl Iterator<Item = Result<InodeId>> {
        self.values::<format::InodeId>(row::of(kind, from)..row::all(kind).end)
    }

    /// The whole of each span in the index that has any of `stripes`.
    pub(crate) fn spans(&self, inode: InodeId, stripes: Range<u64>) -> impl Iterator<Item = Result<Span>> {
        let spans = self.values::<format::Span>(row::spans(inode, &stripes));
        spans.take_while(move |span| !matches!(span, Ok(span) if span.stripes.start >= stripes.end))
    }

    pub(crate) fn commit(&self, batch: Batch) -> Result<()> {
        batch.keys().try_for_each(|key| check_key(key.len()))?;
        let _alone = self.commits.write();
        self.checked(self.index.commit(batch))
    }

    pub(crate) fn compact(&self) -> Result<()> {
        self.checked(self.index.compact())
    }

    pub(crate) fn is_purging(&self) -> bool {
        self.index.is_purging()
    }

    pub(crate) fn purge_bytes(&self) -> u64 {
        self.index.purge_bytes()
    }

    pub(crate) fn decode<F: Form>(&self, bytes: &[u8]) -> Result<F::Live> {
        F::parse(bytes).map_err(|error| StoreError::Bug(format!("a stored value cannot be decoded: {error}")))
    }

    pub(crate) fn report_bad_fragments(&self, inode: InodeId, stripes: Range<u64>) {
        let mut bad = self.bad_fragments.lock();
        bad.count = bad.count.saturating_add(stripes.end - stripes.start);
        let report = (inode, stripes);
        if bad.reports.len() < REPORTS_MAX && !bad.reports.contains(&report) {
            bad.reports.push_back(report);
        }
    }

    pub(crate) fn poll_bad_fragments(&self) -> Option<(InodeId, Range<u64>)> {
        self.bad_fragments.lock().reports.pop_front()
    }

    pub(crate) fn report_owed(&self, inode: InodeId, stripes: Range<u64>) {
        let owed = &mut self.bad_fragments.lock().owed;
        owed.extend((owed.len() < REPORTS_MAX).then_some((inode, stripes)));
    }

    pub(crate) fn poll_owed(&self) -> Option<(InodeId, Range<u64>)> {
        self.bad_fragments.lock().owed.pop_front()
    }

    pub(crate) fn bad_fragment_count(&self) -> u64 {
        self.bad_fragments.lock().count
    }

    pub(crate) fn request_read_test(&self) {
        self.is_read_test_due.store(true, Ordering::Relaxed);
    }

    /// Reads past the page cache, if that has been requested. A disk that fails only reads seems sound to all else, since
    /// each fragment that it fails is repaired.
    pub(crate) fn test_reads(&self) {
        if self.is_read_test_due.swap(false, Ordering::Relaxed) {
            let read = Blocks::read(self.disk(), FileName::Identity, BLOCK);
            let read = read.inspect_err(|error| tracing::error!(%error, "the disk cannot be read"));
            self.reads_fail.store(read.is_err(), Ordering::Relaxed);
        }
    }

    pub(crate) fn reads_fail(&self) -> bool {
        self.reads_fail.load(Ordering::Relaxed)
    }

    /// If the index has found damage, leaves a note that makes the next [`Store::open`](crate::Store::open) start afresh.
    fn checked<T>(&self, result: Result<T>) -> Result<T> {
        if let Err(StoreError::Damaged(_)) = result
            && let Err(error) = self.disk.write_and_sync(FileName::Damaged, 0, &[])
        {
            tracing::error!(%error, "cannot note on disk that the store is damaged");
        }
        result
    }
}
