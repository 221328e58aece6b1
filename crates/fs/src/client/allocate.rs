//! `fallocate`.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::timing::{FREED_WITHIN, ROOM_POLL};
use sixfold_protocol::{DATA_FRAGMENTS, FILE_BYTES_MAX, InodeId, LogError, STRIPE, SetId, WRITE_QUORUM};

use crate::ops::Allocate;
use crate::{Client, Result};

/// A set that is not full takes a write of this size, so its servers need not be asked how much room they have.
const UNCHECKED_ALLOCATION_MAX: u64 = 1 << 20;

impl Client {
    /// Grows a file, or zeroes part of it. It reserves nothing, but fails unless the bytes would fit now.
    pub async fn allocate(&self, inode: InodeId, allocate: Allocate) -> Result<()> {
        let Allocate { bytes, zero, keep_size } = &allocate;
        let length = bytes.end.saturating_sub(bytes.start);
        if length > UNCHECKED_ALLOCATION_MAX && bytes.end <= FILE_BYTES_MAX && !(*zero && *keep_size) {
            // To count the holes exactly could mean reading the whole file, so all its data is taken to lie here.
            let attrs = self.stat(inode).await?;
            let within = bytes.end.min(attrs.size).saturating_sub(bytes.start);
            let unwritten = length - within.min(attrs.stripes.saturating_mul(STRIPE as u64));
            if unwritten > UNCHECKED_ALLOCATION_MAX {
                self.await_room(inode.set(), unwritten).await?;
            }
        }
        self.apply_under_file_locks(inode, allocate).await
    }

    /// Fails unless five servers of a set have room for their shares of `bytes`. The space of a file that has just been
    /// removed takes a while to come back, so this waits for as long as that could help.
    pub async fn await_room(&self, set: SetId, bytes: u64) -> Result<()> {
        let (share, began) = (bytes.div_ceil(DATA_FRAGMENTS as u64), self.now());
        loop {
            let mut answers =
                FuturesUnordered::from_iter(set.servers().map(|it| self.ask(it, Query::Health)));
            let (mut with_room, mut lacking, mut too_small) = (0, 0, 0);
            while with_room < WRITE_QUORUM
                && let Some(answer) = answers.next().await
            {
                if let Ok(Answer::Health(health)) = answer {
                    with_room += usize::from(health.usable_bytes() >= share);
                    lacking += usize::from(health.usable_bytes() < share);
                    too_small += usize::from(health.space.total_bytes < share);
                }
            }
            // If servers are only missing, the allocation itself waits for them, or says so.
            if with_room == WRITE_QUORUM || lacking == 0 {
                return Ok(());
            }
            if too_small == lacking || self.now() - began >= FREED_WITHIN {
                return Err(LogError::Full(set).into());
            }
            self.sleep(ROOM_POLL.end).await;
        }
    }
}
