//! Keeps this machine's own changes and its cached pages apart.
//!
//! After a truncation, a hole or a copy, the kernel zeroes or discards a part of a page, whenever its caller wakes.
//! Such an **edit** would undo a change that had come in between, so the file stays leased until the call has returned.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use fuser::{Errno, INodeNo};
use futures::future::{Either, select};
use sixfold_fs::Error;
use tokio::sync::OwnedRwLockReadGuard;

use super::lease::{Hold, Holder};
use super::sweep::END;
use super::{Pages, State};
use crate::failure::Result;
use crate::kernel::page_bytes;
use crate::mount::Mount;

/// An edit that has not returned after this long is taken to be waiting for a locked page.
const EDIT_RETURNS_WITHIN: Duration = Duration::from_millis(200);

pub(super) struct Edit {
    epoch: u64,
    hold: Option<Hold>,
    /// The bytes that it zeroes inside the file.
    hole: Range<u64>,
}

/// No page is served while this lives. It must be dropped as soon as its change has committed or failed.
pub(crate) struct Change {
    pages: Arc<Pages>,
    _turn: OwnedRwLockReadGuard<()>,
}

impl Drop for Change {
    fn drop(&mut self) {
        self.pages.update(|state| state.changes -= 1);
    }
}

impl Pages {
    async fn begin_change(self: &Arc<Self>) -> Change {
        let _turn = self.turn.clone().read_owned().await;
        self.update(|state| (state.changes, state.epoch) = (state.changes + 1, state.epoch + 1));
        Change { pages: self.clone(), _turn }
    }

    /// Notes that the edits up to the one in this epoch have returned.
    fn end_edit(&self, epoch: u64) {
        if self.look(|state| state.edit.is_some()) {
            drop(self.update(|state| state.edit.take_if(|edit| edit.epoch <= epoch)));
        }
    }
}

fn cuts_a_page(bytes: &Range<u64>) -> bool {
    !(bytes.start | bytes.end).is_multiple_of(page_bytes())
}

impl Mount {
    /// Must come before a write of so many bytes at `offset`, or else at the end. The kernel drops those pages
    /// before it sends the request, but a program may have had them served again since.
    pub(crate) async fn begin_write(
        &self,
        node: INodeNo,
        offset: Option<u64>,
        length: u64,
    ) -> Result<Change> {
        let (pages, start) = (self.pages_or_new(node)?, offset.unwrap_or(END - 1));
        let change = pages.begin_change().await;
        if pages.look(|state| state.tail.is_some() || !state.served.is_empty()) {
            Box::pin(self.sweep(&pages, start..start.saturating_add(length))).await;
        }
        pages.await_early_answers().await;
        pages.check_alive().map(|()| change)
    }

    /// Must come before a truncation to `size`, which `may_shrink` the kernel's. This drops no page, because the
    /// kernel writes none back until it has the answer.
    pub(crate) async fn begin_truncation(
        self: &Arc<Self>,
        node: INodeNo,
        size: u64,
        may_shrink: bool,
    ) -> Result<Change> {
        let pages = self.pages_or_new(node)?;
        if may_shrink && size > 0 || pages.look(|state| state.is_used) {
            self.begin_edit(&pages, 0..0, |state| state.readers > 0).await?;
        }
        let change = pages.begin_change().await;
        pages.update(|state| {
            if may_shrink && state.is_used {
                state.tail = Some(state.tail.map_or(size, |tail| tail.min(size)));
            }
        });
        self.await_stores(node).await.map(|()| change)
    }

    /// Must come before an allocation, which may `zero` its bytes.
    pub(crate) async fn begin_allocation(
        self: &Arc<Self>,
        node: INodeNo,
        bytes: &Range<u64>,
        zero: bool,
    ) -> Result<Change> {
        let pages = self.pages_or_new(node)?;
        if zero && cuts_a_page(bytes) || pages.look(|state| state.is_used) {
            let hole = if zero { bytes.clone() } else { 0..0 };
            self.begin_edit(&pages, hole, |state| state.readers > 0).await?;
        }
        self.begin_write(node, Some(bytes.start), bytes.end - bytes.start).await
    }

    /// Must come before a copy into these bytes. The kernel goes on to discard their pages, with any stores to other
    /// bytes. Where there may be such stores, `EOPNOTSUPP` has it make the copy itself, with a plain write.
    pub(crate) async fn begin_copy(self: &Arc<Self>, node: INodeNo, bytes: Range<u64>) -> Result<Change> {
        let pages = self.pages_or_new(node)?;
        if cuts_a_page(&bytes) && pages.look(|state| state.mappers > 0) {
            return Err(Errno::EOPNOTSUPP.into());
        } else if cuts_a_page(&bytes) {
            self.begin_edit(&pages, 0..0, |_| false).await?;
        }
        self.begin_write(node, Some(bytes.start), bytes.end - bytes.start).await
    }

    async fn begin_edit(
        self: &Arc<Self>,
        pages: &Arc<Pages>,
        hole: Range<u64>,
        needs_lease: fn(&State) -> bool,
    ) -> Result<()> {
        // This call has the kernel's lock on the node, so the last one has returned.
        pages.end_edit(u64::MAX);
        let mut hold = None;
        if pages.look(needs_lease) {
            hold = match self.hold_or_take(pages, Holder::Call).await {
                Err(Error::TooManyFileLocks) => None,
                hold => Some(hold?),
            };
        }
        let is_leased = hold.is_some();
        let (epoch, _replaced) = pages.update(|state| {
            state.epoch += 1;
            (state.epoch, state.edit.replace(Edit { epoch: state.epoch, hold, hole }))
        });
        if is_leased {
            let (this, pages) = (self.clone(), pages.clone());
            self.client.spawn(async move { this.await_edit(&pages, epoch).await });
        }
        Ok(())
    }

    /// An edit takes no lease if no open file could have the page, so the next `open` waits for it.
    pub(super) async fn await_unleased_edit(self: &Arc<Self>, pages: &Pages) {
        if let Some((epoch, false)) =
            pages.look(|state| state.edit.as_ref().map(|edit| (edit.epoch, edit.hold.is_some())))
        {
            self.await_edit(pages, epoch).await;
        }
    }

    /// Must come before `data` is served at `offset`. If a hole has lost its lease, another machine may have written
    /// into it, and the kernel must not zero those bytes. Only a failure unlocks a page without filling it.
    pub(super) async fn keep_clear_of_hole(&self, pages: &Pages, offset: u64, data: &[u8]) -> Result<()> {
        let would_zero = |Edit { hold, hole, .. }: &Edit| {
            hold.as_ref().is_some_and(|hold| hold.lease.is_lost())
                && (offset..).zip(data).any(|(at, byte)| *byte != 0 && hole.contains(&at))
        };
        let is_clear = |state: &State| !state.edit.as_ref().is_some_and(would_zero);
        if !pages.look(is_clear)
            && let Either::Right(_) =
                select(pin!(pages.until(is_clear)), pin!(self.client.sleep(EDIT_RETURNS_WITHIN))).await
        {
            return Err(Errno::EINTR.into());
        }
        Ok(())
    }

    async fn await_edit(self: &Arc<Self>, pages: &Pages, epoch: u64) {
        self.kernel.barrier(pages.node).await;
        self.await_cut(pages.node).await;
        pages.end_edit(epoch);
    }
}
