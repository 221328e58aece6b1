//! A **sweep** drops the pages that have been served, which makes the kernel write back those with stores.
//!
//! A page-in keeps its pages locked, and may be waiting for this very sweep. So a sweep leaves those pages out, and
//! abandons a drop if the kernel asks for one of its pages meanwhile. That drop ends later, and does no harm.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use fuser::INodeNo;
use futures::future::{Either, select};
use futures::{StreamExt, stream};
use tokio::sync::Semaphore;

use super::{Pages, State};
use crate::kernel::page_bytes;
use crate::mount::Mount;
use crate::order::Lock;

/// A page stays for at least this long, or two machines could swap it for ever without using it.
const USED_WITHIN: Duration = Duration::from_millis(2);
/// `sendfile` takes its pages and only then reads the size (`filemap_splice_read`). Whoever has just taken the
/// last page gets this long to do that, before a larger size would show the zeroes in it.
const SPLICE_GRACE: Duration = Duration::from_millis(1);
/// A drop writes its pages back one at a time, and waits for each commit. After so many, a flush sends the rest together.
const SINGLE_WRITE_BACKS_MAX: u64 = 2;
/// A sweep drops several pieces side by side.
pub(super) const PIECE_BYTES: u64 = 1 << 20;
const HELPERS_MAX: usize = 7;
const DROPS_MAX: usize = 512;
pub(super) const END: u64 = 1 << 63;

/// The threads that all sweeps together may use.
pub(super) struct Threads {
    /// Besides one for each sweep.
    helpers: Semaphore,
    /// A drop of pages with stores waits for their set, and must keep no other set's pages from going in time.
    for_clean: Semaphore,
    for_stores: Semaphore,
}

impl Default for Threads {
    fn default() -> Self {
        let [helpers, for_clean, for_stores] = [HELPERS_MAX, DROPS_MAX / 8, DROPS_MAX].map(Semaphore::new);
        Self { helpers, for_clean, for_stores }
    }
}

impl State {
    /// Whether only a notice would drop the pages. One that was served for a cut has no lease of its own.
    pub(super) fn is_shared(&self) -> bool {
        self.shared.is_some() || self.exclusive.is_none() && !self.served.is_empty()
    }

    fn served_in(&self, bytes: &Range<u64>) -> impl Iterator<Item = Range<u64>> {
        self.served.overlapping(bytes).map(|run| run.start.max(bytes.start)..run.end.min(bytes.end))
    }
}

impl Mount {
    /// Ends a node's shared lease, because another machine has changed the file or may have.
    pub(crate) async fn recall_shared_pages(self: &Arc<Self>, node: INodeNo) {
        let Some(pages) = self.pages(node) else { return };
        pages.update(|state| state.epoch += 1);
        if pages.look(State::is_shared) {
            self.sweep_outdated(&pages).await;
            drop(pages.update(|state| state.shared.take()));
        }
    }

    /// Drops a page that was served before the kernel came to zero the end of it.
    pub(crate) async fn drop_cut_page(&self, node: INodeNo) {
        if let Some(pages) = self.pages(node) {
            pages.update(|state| state.tail = Some(0));
            self.sweep_all(&pages).await;
        }
    }

    /// Must come before the kernel's size may rise to `size`.
    pub(crate) async fn drop_tail(&self, node: INodeNo, size: u64) {
        if let Some(pages) =
            self.pages(node).filter(|pages| pages.look(|state| state.tail.is_some_and(|tail| tail < size)))
        {
            Box::pin(self.sweep(&pages, size - 1..size)).await;
        }
    }

    /// Must come before a program is told that it has a file lock. The mount may just have come back from a pause.
    pub(crate) async fn await_current_pages(&self) {
        let outdated = self.page_cache.outdated.lock().clone();
        for pages in outdated.into_iter().filter_map(|node| self.pages(node)) {
            pages.until(|_| !self.page_cache.outdated.lock().contains(&pages.node)).await;
        }
    }

    pub(super) async fn sweep_outdated(&self, pages: &Pages) {
        self.page_cache.outdated.lock().insert(pages.node);
        self.sweep_all(pages).await;
        pages.update(|_| self.page_cache.outdated.lock().remove(&pages.node));
    }

    pub(super) async fn sweep_all(&self, pages: &Pages) {
        let used_at = pages.look(|state| state.served_at) + USED_WITHIN;
        if self.client.now() < used_at {
            self.client.sleep(used_at - self.client.now()).await;
        }
        self.sweep(pages, 0..END).await;
    }

    /// Drops each page that has any of these bytes, and the last page if they reach beyond the end of the file.
    pub(super) async fn sweep(&self, pages: &Pages, bytes: Range<u64>) {
        let tail = pages.look(|state| state.tail).filter(|tail| *tail < bytes.end);
        let Range { start, end } = tail.map_or(bytes.clone(), |tail| tail.min(bytes.start)..END);
        let bytes = start - start % page_bytes()..end.min(END).next_multiple_of(page_bytes());
        let runs = pages.look(|state| Vec::from_iter(state.served_in(&bytes)));
        if runs.is_empty() && tail.is_none() {
            return;
        }
        if pages.look(State::may_be_dirty) {
            Lock::WriteBacks.is_awaited();
        }
        pages.update(|state| state.sweeps += 1);
        let mut numbers = Vec::from_iter(
            runs.iter().flat_map(|run| run.start / PIECE_BYTES..run.end.div_ceil(PIECE_BYTES)),
        );
        numbers.dedup();
        let pieces = numbers
            .into_iter()
            .map(|it| bytes.start.max(it * PIECE_BYTES)..bytes.end.min((it + 1) * PIECE_BYTES));
        let helpers = Vec::from_iter(
            (1..pieces.len()).map_while(|_| self.page_cache.threads.helpers.try_acquire().ok()),
        );
        let drops = stream::iter(pieces)
            .for_each_concurrent(1 + helpers.len(), |piece| self.drop_piece(pages, piece));
        select(pin!(drops), pin!(self.hasten_drops(pages))).await;
        if tail.is_some() {
            self.client.sleep(SPLICE_GRACE).await;
        }
        pages.update(|state| {
            state.tail.take_if(|_| tail.is_some());
            state.sweeps -= 1;
        });
    }

    /// Never returns.
    async fn hasten_drops(&self, pages: &Pages) {
        loop {
            let enough = pages.look(|state| state.arrived) + SINGLE_WRITE_BACKS_MAX;
            pages.until(|state| state.arrived >= enough && !state.is_doubted).await;
            Box::pin(self.flush(pages)).await;
        }
    }

    async fn drop_piece(&self, pages: &Pages, piece: Range<u64>) {
        loop {
            let runs = pages.look(|state| Vec::from_iter(state.served_in(&piece)));
            if runs.is_empty() {
                return;
            }
            let is_asked_for = pin!(pages.until(|state| !state.served_in(&piece).eq(runs.iter().cloned())));
            let dropped = async {
                let Threads { for_clean, for_stores, .. } = &self.page_cache.threads;
                let may_wait = pages.look(|state| state.may_be_dirty() && !state.is_doubted);
                let _thread = if may_wait { for_stores } else { for_clean }.acquire().await;
                self.kernel.drop_pages(pages.node, runs.clone()).await;
            };
            if let Either::Left(_) = select(pin!(dropped), is_asked_for).await {
                pages.update(|state| state.served.remove(piece.clone()));
            }
        }
    }
}
