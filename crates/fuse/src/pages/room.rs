//! Keeps a mapping from taking more stores than its set or its quota has room for.
//!
//! Write-backs may use a part of the servers' reserve, and a fault in a hole fails on a full set. But a page-in does not say
//! whether it is for a store, and loads must go on. So a node gets only so many pages of zeroes before a sweep shows whether
//! it stores, and only one that does is refused.

use std::ops::Range;
use std::sync::Arc;

use sixfold_fs::ops::{RoomForHoles, Seek, UNLIMITED};
use sixfold_fs::{Error, LogError};

use super::Pages;
use super::sweep::END;
use crate::kernel::page_bytes;
use crate::mount::Mount;

/// With fewer, an access to several pages might never have them all.
const BLANK_BYTES_MIN: u64 = 1 << 20;

#[derive(Default)]
pub(super) struct Room {
    /// The pages of zeroes that could take a store, and have been served since the last sweep for room.
    blank_bytes: u64,
    /// The set was full at the last write-back.
    has_stored_when_full: bool,
    /// How many bytes of such pages have ever been served, and at how many the file's quota is next asked.
    all_blank_bytes: u64,
    ask_at: u64,
    /// A quota does not count the stores into those that it has allowed until they are saved.
    has_uncounted: bool,
}

impl Room {
    pub(super) fn note_served(&mut self, data: &[u8]) {
        let bytes = blank_bytes(data);
        (self.blank_bytes, self.all_blank_bytes) = (self.blank_bytes + bytes, self.all_blank_bytes + bytes);
    }
}

fn blank_bytes(data: &[u8]) -> u64 {
    data.chunks(page_bytes() as usize).filter(|page| page.iter().all(|byte| *byte == 0)).count() as u64
        * page_bytes()
}

impl Mount {
    /// Whether a page-in of `data` must first [find room](Self::find_room).
    pub(super) fn lacks_room(&self, pages: &Pages, data: &[u8]) -> bool {
        pages.look(|state| state.mappers > 0)
            && (self.has_too_many_blanks(pages) || self.stores_when_full(pages) || self.must_ask_quota(pages))
            && blank_bytes(data) > 0
    }

    /// Fails if these pages have a hole, and a store there would not fit. A page-in that `may_wait` allows for room to come back.
    pub(super) async fn find_room(
        self: &Arc<Self>,
        pages: &Arc<Pages>,
        asked: &Range<u64>,
        may_wait: bool,
    ) -> sixfold_fs::Result<()> {
        let must_ask_quota = self.must_ask_quota(pages);
        if self.has_too_many_blanks(pages) || must_ask_quota && pages.look(|state| state.room.has_uncounted) {
            self.sweep_apart(pages.clone(), 0..END).await;
            pages.update(|state| state.room.blank_bytes = 0);
        }
        if must_ask_quota && !self.ask_quota(pages).await && self.has_hole(pages, asked).await {
            return Err(Error::QuotaExceeded);
        }
        if !self.stores_when_full(pages) || !self.has_hole(pages, asked).await {
            Ok(())
        } else if may_wait {
            self.client.await_room(pages.inode.set(), page_bytes()).await
        } else {
            Err(Error::Log(LogError::Full(pages.inode.set())))
        }
    }

    /// Once the set is full, the pages that have been served already must take no more stores unasked.
    pub(super) fn note_write_back(&self, pages: &Pages) {
        let is_full = self.client.is_full(pages.inode.set());
        pages.update(|state| {
            let was_full = std::mem::replace(&mut state.room.has_stored_when_full, is_full);
            state.is_recalled |= is_full && !was_full && state.exclusive.is_some();
        });
    }

    /// Each server takes a quarter of the bytes, so one node may use a quarter of what is left.
    fn has_too_many_blanks(&self, pages: &Pages) -> bool {
        let blank_bytes = pages.look(|state| state.room.blank_bytes);
        blank_bytes >= BLANK_BYTES_MIN
            && self.client.room(pages.inode.set()).is_some_and(|space| blank_bytes >= space.spare_bytes)
    }

    fn must_ask_quota(&self, pages: &Pages) -> bool {
        pages.look(|state| state.room.all_blank_bytes >= state.room.ask_at) && self.client.has_quotas()
    }

    /// Returns whether any hole may be filled. Any error is left for the read to meet.
    async fn ask_quota(&self, pages: &Pages) -> bool {
        let bytes = self.client.apply(pages.inode, RoomForHoles).await.unwrap_or(RoomForHoles::TRIAL);
        pages.update(|state| {
            state.room.ask_at = state.room.all_blank_bytes + bytes.min(RoomForHoles::SLACK);
            state.room.has_uncounted = (1..UNLIMITED).contains(&bytes);
        });
        bytes > 0
    }

    fn stores_when_full(&self, pages: &Pages) -> bool {
        pages.look(|state| state.room.has_stored_when_full) && self.client.is_full(pages.inode.set())
    }

    /// Any error is left for the read to meet.
    async fn has_hole(&self, pages: &Pages, bytes: &Range<u64>) -> bool {
        let seek = Seek { from: bytes.start, wants_data: false, unsaved: 0..0 };
        let Ok(hole) = self.client.apply(pages.inode, seek).await else { return false };
        hole.start < bytes.end
            && self.client.stat(pages.inode).await.is_ok_and(|attrs| hole.start < attrs.size)
    }
}
