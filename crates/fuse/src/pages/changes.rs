//! Keeps this machine's own changes and its cached pages apart.
//!
//! After a truncation, a hole or a copy, the kernel zeroes or discards a part of a page, whenever its caller wakes.
//! Such an **edit** would undo a change that had come in between. A lease keeps other machines' changes out until the call
//! has returned. This machine's stores ask nobody, so no page that could take one is served to an edit's bytes meanwhile.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use fuser::{Errno, INodeNo, OpenAccMode};
use futures::future::{Either, select};
use tokio::sync::{OwnedRwLockReadGuard, RwLock};

use super::lease::{Holder, LeaseUse};
use super::sweep::END;
use super::{Pages, State};
use crate::failure::Result;
use crate::kernel::page_bytes;
use crate::mount::Mount;
use crate::order::Lock;
use crate::quirks::Syscall;

/// An edit that has not returned after this long is taken to be waiting for a locked page.
const EDIT_RETURNS_WITHIN: Duration = Duration::from_millis(200);
/// A drop of clean pages takes microseconds.
const DROP_STUCK_AFTER: Duration = Duration::from_millis(32);
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// How long an edit may be all that keeps a lease from another machine.
const EDIT_KEEPS_LEASE_FOR: Duration = Duration::from_secs(5);

pub(super) struct Edit {
    epoch: u64,
    lease_use: Option<LeaseUse>,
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

impl State {
    pub(super) fn has_leased_edit(&self) -> bool {
        self.edit.as_ref().is_some_and(|edit| edit.lease_use.is_some())
    }

    /// Whether another thread has been seen to use pages into which it could store.
    fn may_store_beside(&self, thread: u32) -> bool {
        self.mappers > 0 && self.is_used && self.sole_user != Some(thread)
    }
}

impl Pages {
    async fn begin_change(self: &Arc<Self>, turn: &Arc<RwLock<()>>, lock: Lock) -> Change {
        lock.is_awaited();
        let _turn = turn.clone().read_owned().await;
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
        let change = pages.begin_change(&pages.turn, Lock::Turn).await;
        if pages.look(|state| state.tail.is_some() || !state.served.is_empty()) {
            Box::pin(Lock::Turn.is_held_by(self.sweep(&pages, start..start.saturating_add(length)))).await;
        }
        pages.await_early_answers().await?;
        pages.check_alive().map(|()| change)
    }

    /// Must come before a truncation to `size`, which `may_shrink` the kernel's. The kernel zeroes the page
    /// that it cuts, also for a pipe that has been given it, so that one is dropped first.
    pub(crate) async fn begin_truncation(
        self: &Arc<Self>,
        node: INodeNo,
        size: u64,
        may_shrink: bool,
        thread: u32,
    ) -> Result<Change> {
        let pages = self.pages_or_new(node)?;
        if may_shrink && size > 0 || pages.look(|state| state.is_used) {
            let epoch = self.begin_edit(&pages, 0..0, Some(thread)).await?;
            self.client.spawn(self.clone().watch_truncation(pages.clone(), epoch));
        }
        let change = pages.begin_change(&pages.page_read, Lock::PageRead).await;
        if may_shrink && cuts_a_page(&(0..size)) && pages.look(|state| state.served.contains(&size)) {
            // A drop that waits for its write-back has the page's lock, and so still comes before the cut.
            let (this, own) = (self.clone(), pages.clone());
            self.client.spawn(async move { this.sweep(&own, size - 1..size).await });
            let dropped = pages.until(|state| !state.served.contains(&size));
            select(pin!(dropped), pin!(self.until_sweep_is_stuck(&pages))).await;
        }
        pages.update(|state| {
            if may_shrink && state.is_used {
                state.tail = Some(state.tail.map_or(size, |tail| tail.min(size)));
            }
        });
        match select(pin!(self.await_stores(node)), pin!(self.until_stores_must_go(node))).await {
            Either::Left((saved, _)) => saved.map(|()| change),
            Either::Right(_) => Err(Errno::EIO.into()),
        }
    }

    /// Returns once a recall waits for a write-back, which the kernel keeps back until a truncation here is answered.
    pub(crate) async fn until_stores_are_stuck(&self, node: INodeNo) {
        let Ok(pages) = self.pages_or_new(node) else { return };
        // Machines that take turns at storing would wait for the proof at every truncation.
        let has_stored = pages.until(|state| state.is_recalled && state.may_be_dirty() && state.arrived > 0);
        select(pin!(has_stored), pin!(self.until_stuck(node, |state| state.is_recalled))).await;
    }

    /// The same for a lease that may soon lapse. The truncation must fail then, or its pages would outlast that.
    pub(crate) async fn until_stores_must_go(&self, node: INodeNo) {
        self.until_stuck(node, |state| state.is_doubted).await
    }

    async fn until_stuck(&self, node: INodeNo, matters: fn(&State) -> bool) {
        let Ok(pages) = self.pages_or_new(node) else { return };
        loop {
            pages.until(matters).await;
            self.until_sweep_is_stuck(&pages).await;
            if pages.look(matters) {
                return;
            }
        }
    }

    pub(crate) fn is_lease_recalled(&self, node: INodeNo) -> bool {
        self.pages(node).is_some_and(|pages| pages.look(|state| state.is_recalled))
    }

    pub(crate) fn may_be_dirty(&self, node: INodeNo) -> bool {
        self.pages(node).is_some_and(|pages| pages.look(State::may_be_dirty))
    }

    /// Nothing else shows that a page has stores.
    async fn until_sweep_is_stuck(&self, pages: &Pages) {
        let left = |state: &State| (state.sweeps > 0 && state.may_be_dirty()).then_some(state.served.bytes);
        loop {
            pages.until(|state| left(state).is_some()).await;
            let before = pages.look(left);
            let progress = pin!(pages.until(|state| left(state) < before));
            if let Either::Right(_) = select(progress, pin!(self.client.sleep(DROP_STUCK_AFTER))).await {
                return;
            }
        }
    }

    /// For a call that has the kernel's lock on the node, and has yet to commit anything. No barrier can pass it.
    pub(crate) fn end_edits(&self, node: INodeNo) {
        self.pages(node).into_iter().for_each(|pages| pages.end_edit(u64::MAX));
    }

    /// Must come before an allocation, which may `zero` its bytes. That is refused where a fault could be expected to meet it.
    pub(crate) async fn begin_allocation(
        self: &Arc<Self>,
        node: INodeNo,
        bytes: &Range<u64>,
        zero: bool,
        thread: u32,
    ) -> Result<Change> {
        let pages = self.pages_or_new(node)?;
        let check = || match zero && pages.look(|state| state.may_store_beside(thread)) {
            true => Err(Errno::EOPNOTSUPP),
            false => Ok(()),
        };
        check()?;
        let zeroer = (zero && cuts_a_page(bytes) || pages.look(|state| state.is_used)).then_some(thread);
        if zero || zeroer.is_some() {
            let epoch = self.begin_edit(&pages, if zero { bytes.clone() } else { 0..0 }, zeroer).await?;
            if zeroer.is_none() && pages.look(|state| state.readers > 0) {
                self.client.spawn(self.clone().await_edit(pages.clone(), epoch));
            }
        }
        let change = self.begin_write(node, Some(bytes.start), bytes.end - bytes.start).await?;
        Ok(check().map(|()| change)?)
    }

    /// Must come just before a hole is answered. If another thread's first fault has come meanwhile, that or the hole must
    /// fail. The kernel edits nothing after an error, and a hole can be repeated.
    pub(crate) fn finish_hole(&self, node: INodeNo, thread: u32) -> Result<()> {
        if self.pages(node).is_some_and(|pages| pages.look(|state| state.may_store_beside(thread))) {
            self.end_edits(node);
            return Err(Errno::EINTR.into());
        }
        Ok(())
    }

    /// Must come before a copy into these bytes. The kernel goes on to discard their pages, with any stores.
    /// Where there may be some, `EOPNOTSUPP` has it make the copy itself, with a plain write.
    pub(crate) async fn begin_copy(self: &Arc<Self>, node: INodeNo, bytes: Range<u64>) -> Result<Change> {
        let pages = self.pages_or_new(node)?;
        if pages.look(|state| state.mappers > 0) {
            return Err(Errno::EOPNOTSUPP.into());
        }
        self.begin_edit(&pages, 0..0, None).await?;
        self.begin_write(node, Some(bytes.start), bytes.end - bytes.start).await
    }

    /// An edit that zeroes bytes names its thread, and takes the lease if any open file could have the page. Gives its epoch.
    async fn begin_edit(
        self: &Arc<Self>,
        pages: &Arc<Pages>,
        hole: Range<u64>,
        zeroer: Option<u32>,
    ) -> Result<u64> {
        // This call has the kernel's lock on the node, so the last one has returned.
        pages.end_edit(u64::MAX);
        let (mut lease_use, mut caller) = (None, None);
        if let Some(thread) = zeroer.filter(|_| pages.look(|state| state.readers > 0 || state.is_used)) {
            caller = Some((thread, Syscall::of(thread, &self.proc).await));
            lease_use = Some(self.hold_or_take(pages, Holder::Call).await?);
        }
        let (epoch, _replaced) = pages.update(|state| {
            state.epoch += 1;
            (state.epoch, state.edit.replace(Edit { epoch: state.epoch, lease_use, hole }))
        });
        if let Some((thread, call)) = caller {
            let (this, pages) = (self.clone(), pages.clone());
            self.client.spawn(async move {
                select(
                    pin!(this.clone().await_edit(pages.clone(), epoch)),
                    pin!(this.watch_edit(&pages, epoch, thread, call)),
                )
                .await;
            });
        }
        Ok(epoch)
    }

    /// The kernel discards every reply until a truncation has cut its pages. So this finds its end without a lock, and for any caller.
    async fn watch_truncation(self: Arc<Self>, pages: Arc<Pages>, epoch: u64) {
        let is_over = |state: &State| {
            state.edit.as_ref().is_none_or(|edit| edit.epoch != epoch || edit.lease_use.is_none())
        };
        while !pages.look(is_over) {
            pages.until(|state| state.is_recalled || is_over(state)).await;
            self.client.sleep(LOOK_EVERY).await;
            if !pages.look(is_over) && self.has_truncation_returned(pages.node).await {
                pages.end_edit(epoch);
            }
        }
    }

    /// An edit's barrier may be behind a write, that behind a fault of the same process, and that behind another machine which is
    /// waiting for this lease. So `/proc` may end the edit too. Failing that, the lease ends as a silent holder's does.
    async fn watch_edit(&self, pages: &Pages, epoch: u64, thread: u32, call: Option<Syscall>) {
        let is_over = |state: &State| state.edit.as_ref().is_none_or(|edit| edit.epoch != epoch);
        let is_last = |state: &State| state.lease_uses == 1 && state.changes == 0 && state.served.is_empty();
        let mut alone_for = Duration::ZERO;
        while !pages.look(is_over) {
            pages.until(|state| state.is_recalled || is_over(state)).await;
            self.client.sleep(LOOK_EVERY).await;
            if let Some(call) = &call
                && call.has_returned(thread, &self.proc).await
            {
                return pages.end_edit(epoch);
            }
            let is_alone = pages.look(|state| state.is_recalled && is_last(state) && !is_over(state));
            alone_for = if is_alone { alone_for + LOOK_EVERY } else { Duration::ZERO };
            if alone_for >= EDIT_KEEPS_LEASE_FOR {
                pages.update(|state| state.exclusive.iter().for_each(|lease| lease.forfeit()));
            }
        }
    }

    /// Must come before an `open` that allows reading is answered. An edit has allowed only for the files that were open.
    ///
    /// The kernel itself opens a file to read for `FS_IOC_SETFLAGS`, and has the inode's lock meanwhile, which no barrier passes.
    /// So such an `open` goes on in the end, and leaves the wait to its page-ins.
    pub(super) async fn await_earlier_edit(self: &Arc<Self>, pages: &Arc<Pages>, mode: OpenAccMode) {
        let may_store = mode == OpenAccMode::O_RDWR;
        let matters = |edit: &&Edit| edit.lease_use.is_none() || may_store && !edit.hole.is_empty();
        let Some(epoch) = pages.look(|state| Some(state.edit.as_ref().filter(matters)?.epoch)) else {
            return;
        };
        self.client.spawn(self.clone().await_edit(pages.clone(), epoch));
        let is_over = |state: &State| state.edit.as_ref().is_none_or(|edit| edit.epoch != epoch);
        if may_store {
            Lock::Inode.is_awaited();
            pages.until(is_over).await;
        } else {
            self.await_return(pages, is_over).await;
        }
    }

    /// Must come before `data` is served at `offset`. The kernel must zero no store into a hole, nor what another machine
    /// has written there for lack of a lease. It waits for a locked page, and only a failure unlocks one without filling it.
    pub(super) async fn keep_clear_of_hole(&self, pages: &Pages, offset: u64, data: &[u8]) -> Result<()> {
        let is_clear = |state: &State| {
            let Some(Edit { lease_use, hole, .. }) = &state.edit else { return true };
            let within = |at: u64| data.len().min(at.saturating_sub(offset) as usize);
            let edited = &data[within(hole.start)..within(hole.end)];
            let is_leased = lease_use.as_ref().is_some_and(|lease_use| !lease_use.lease.is_lost());
            edited.is_empty() || state.mappers == 0 && (is_leased || edited.iter().all(|byte| *byte == 0))
        };
        if self.await_return(pages, is_clear).await { Ok(()) } else { Err(Errno::EINTR.into()) }
    }

    /// The same for a cut that neither a turn nor the lease has kept the file from outgrowing.
    pub(super) async fn keep_clear_of_cut(
        self: &Arc<Self>,
        node: INodeNo,
        offset: u64,
        data: &[u8],
    ) -> Result<()> {
        let overdue = pin!(async { self.client.sleep(EDIT_RETURNS_WITHIN).await });
        match select(pin!(self.until_cut_spares(node, offset, data)), overdue).await {
            Either::Left(_) => Ok(()),
            Either::Right(_) => Err(Errno::EINTR.into()),
        }
    }

    /// Gives false if the edit seems to be waiting for the caller.
    async fn await_return(&self, pages: &Pages, is_ready: impl Fn(&State) -> bool) -> bool {
        if !pages.look(&is_ready) {
            select(pin!(pages.until(&is_ready)), pin!(self.client.sleep(EDIT_RETURNS_WITHIN))).await;
        }
        pages.look(is_ready)
    }

    async fn await_edit(self: Arc<Self>, pages: Arc<Pages>, epoch: u64) {
        self.kernel.barrier(pages.node).await;
        self.await_cut(pages.node).await;
        pages.end_edit(epoch);
    }
}
