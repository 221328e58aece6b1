//! Commits what programs have stored into shared mappings, and no other byte of the pages that the kernel writes back.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use fuser::FileHandle;
use parking_lot::Mutex;
use sixfold_fs::ops::{PATCH_BYTES_MAX, Patch};
use sixfold_fs::{Client, Error, LogError, Result};
use sixfold_protocol::hash::HashMap;
use sixfold_protocol::timing::{WRITE_BACK_RETRY_AFTER, WRITE_BACK_RETRY_FOR};
use sixfold_protocol::{InodeId, SetId};
use tokio::sync::Semaphore;

use super::Position;
use crate::handles::Handles;
use crate::meter::Meter;
use crate::quirks::{MappedRead, Pages};

/// The kernel sends all of a mapping's pages at once, and this many write-backs are committed at a time.
const AT_ONCE_MAX: usize = 16;

pub(crate) struct WriteBacks {
    client: Client,
    pages: Arc<Pages>,
    handles: Arc<Handles>,
    meter: Meter,
    /// The kernel may send a mapping's pages one by one, so the time for retries is counted by the outage.
    outages: Mutex<HashMap<SetId, Outage>>,
    turns: Semaphore,
}

/// When the first and the last of an unbroken series of write-backs failed.
struct Outage {
    first: Instant,
    last: Instant,
}

impl WriteBacks {
    pub(crate) fn new(client: Client, pages: Arc<Pages>, handles: Arc<Handles>, meter: Meter) -> Self {
        Self { client, pages, handles, meter, outages: Mutex::default(), turns: Semaphore::new(AT_ONCE_MAX) }
    }

    /// Commits the stores in pages that were mapped through `handle`, and returns whether there were any.
    pub(super) async fn commit(&self, to: Position, handle: FileHandle, data: Bytes) -> Result<bool> {
        let began = Instant::now();
        let _turn = self.turns.acquire().await;
        let stored = self.pages.stored(to.node, to.offset, &data);
        for (stored, start) in stored.chunks(PATCH_BYTES_MAX).zip((0..).step_by(PATCH_BYTES_MAX)) {
            let (offset, piece) = (to.offset + start as u64, data.slice(start..start + stored.len()));
            if let Some(patch) = Patch::new(offset, &piece, stored) {
                self.persist(to.inode, patch, || self.handles.may_write_back(handle, began)).await?;
            }
            self.pages.note_committed(to.node, offset, &piece);
        }
        Ok(stored.contains(&true))
    }

    /// Commits the bytes that a read is about to put into a mapping, whose pages may have left the page cache.
    pub(super) async fn commit_read(&self, MappedRead { inode, offset, data }: MappedRead) -> Result<()> {
        let (bytes, began) = (offset..offset.saturating_add(data.len() as u64), Instant::now());
        // Earlier stores to these bytes must be committed first.
        self.pages.drop_mapped(inode, bytes.clone()).await;
        for (piece, offset) in data.chunks(PATCH_BYTES_MAX).zip(bytes.clone().step_by(PATCH_BYTES_MAX)) {
            if let Some(patch) = Patch::new(offset, &data.slice_ref(piece), &vec![true; piece.len()]) {
                self.persist(inode, patch, || self.handles.may_all_write_back(inode, began)).await?;
            }
        }
        self.pages.drop_mapped(inode, bytes).await;
        Ok(())
    }

    /// The kernel forgets the stores of a write-back that fails, and `munmap` cannot tell the program. So this waits for
    /// servers that are away.
    async fn persist(&self, inode: InodeId, patch: Patch, is_allowed: impl Fn() -> bool) -> Result<()> {
        let set = inode.set();
        // The pages may have been changed under a file lock that has since been lost.
        while is_allowed() {
            match self.client.patch(inode, patch.clone()).await {
                Ok(()) => {
                    self.outages.lock().remove(&set);
                    self.meter.note(|usage| usage.written_bytes += patch.data.len() as u64);
                    return Ok(());
                }
                Err(error) if may_pass(&error) && self.has_time_to_retry(set) => {
                    self.client.sleep(WRITE_BACK_RETRY_AFTER).await;
                }
                Err(error) => return Err(error),
            }
        }
        Err(Error::FileLockLost(inode))
    }

    /// Notes a failure.
    fn has_time_to_retry(&self, set: SetId) -> bool {
        let (outages, now) = (&mut *self.outages.lock(), Instant::now());
        outages.retain(|_, outage| now - outage.last < WRITE_BACK_RETRY_FOR);
        let outage = outages.entry(set).or_insert(Outage { first: now, last: now });
        outage.last = now;
        now - outage.first < WRITE_BACK_RETRY_FOR
    }
}

/// Whether the error ends by itself once the servers are back.
pub(super) fn may_pass(error: &Error) -> bool {
    use LogError::{Interrupted, ReadOnly, Stalled, Undecided, Unknown, Unreachable};
    matches!(
        error,
        Error::Log(
            ReadOnly { .. }
                | Unreachable { .. }
                | Undecided { .. }
                | Stalled(_)
                | Unknown { .. }
                | Interrupted { .. }
        )
    )
}
