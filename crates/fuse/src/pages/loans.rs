//! Keeps the pages that the kernel has been **lent** within a limit, and tells the fd keeper where they are.
//!
//! A mount that is cut off, paused or killed must take all the shared ones back within
//! [`SWEEP_TIME`](sixfold_protocol::timing::SWEEP_TIME). journal/decisions/sweep-time.md has the measurements.
//!
//! A blind mount cannot count on a halt, so it also lends no more writable pages than its keeper can drop.

use std::collections::BTreeSet;
use std::ops::{Deref, Range};
use std::sync::Arc;

use fuser::INodeNo;
use futures::StreamExt;
use futures::channel::oneshot;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rangemap::RangeSet;
use sixfold_protocol::InodeId;

use super::Pages;
use super::sweep::{END, PIECE_BYTES};
use crate::fd_keeper::{Bequest, LastWill, WRITABLE_PAGES_MAX};
use crate::kernel::page_bytes;
use crate::mount::Mount;

/// The most that a mount's shared pages may weigh. A read-only credential gets no more time for `MANY_PAGES`, and so half of that.
const WEIGHT_MAX: u64 = 2 << 30;
/// A page's **weight** is its size. To begin on a file, a piece of a sweep or a run of pages takes as long as to drop so many bytes.
const FILE_WEIGHT: u64 = 512 << 10;
const PIECE_WEIGHT: u64 = 64 << 10;
const RUN_WEIGHT: u64 = 8 << 10;
/// So much is dropped at once to make room.
const ROOM_WEIGHT: u64 = 16 << 20;

/// No read ahead gets the last writable pages. So an instruction that needs several gets them together, at the latest on its second try.
const PAGES_FOR_FAULTS: u64 = 64;

/// Runs of pages, and how many bytes they have.
#[derive(Default)]
pub(super) struct Runs {
    runs: RangeSet<u64>,
    pub(super) bytes: u64,
    /// Where they have changed since their loan last followed.
    changes: Vec<Range<u64>>,
}

impl Deref for Runs {
    type Target = RangeSet<u64>;

    fn deref(&self) -> &RangeSet<u64> {
        &self.runs
    }
}

impl Runs {
    pub(super) fn insert(&mut self, run: Range<u64>) {
        self.bytes += self.missing_from(&run);
        self.runs.insert(run.clone());
        self.changes.push(run);
    }

    pub(super) fn remove(&mut self, run: Range<u64>) {
        self.bytes -= run.end - run.start - self.missing_from(&run);
        self.runs.remove(run.clone());
        self.changes.push(run);
    }

    fn missing_from(&self, run: &Range<u64>) -> u64 {
        self.runs.gaps(run).map(|gap| gap.end - gap.start).sum()
    }

    fn weight(&self) -> u64 {
        let Some(last) = self.last() else { return 0 };
        let runs = self.len() as u64;
        FILE_WEIGHT + PIECE_WEIGHT * runs.min(last.end / PIECE_BYTES) + RUN_WEIGHT * runs + self.bytes
    }

    /// Where the pages of this weight end that come next after an offset, if there are more.
    fn end_of_next(&self, from: u64, mut weight: u64) -> Option<u64> {
        self.overlapping(from..END).find_map(|run| {
            let start = run.start.max(from);
            let end = start + weight;
            weight = weight.saturating_sub(RUN_WEIGHT + (run.end - start));
            (end < run.end).then_some(end)
        })
    }
}

/// The nodes that have shared pages, and what all those weigh.
#[derive(Default)]
pub(super) struct Loans {
    nodes: BTreeSet<u64>,
    weight: u64,
    /// The node and the offset at which room is made next.
    hand: (u64, u64),
}

/// One node's part.
pub(super) struct Loan {
    all: Arc<Mutex<Loans>>,
    inode: InodeId,
    node: INodeNo,
    will: LastWill,
    /// The start of each run that the will has.
    bequeathed: BTreeSet<u64>,
    is_shared: bool,
    weight: u64,
}

impl Loan {
    pub(super) fn new(mount: &Mount, inode: InodeId, node: INodeNo) -> Self {
        let (all, will) = (mount.page_cache.loans.clone(), mount.will.clone());
        Self { all, inode, node, will, bequeathed: BTreeSet::new(), is_shared: true, weight: 0 }
    }

    pub(super) fn follow(&mut self, served: &mut Runs, is_shared: bool) {
        let has_new_lease = std::mem::replace(&mut self.is_shared, is_shared) != is_shared;
        for change in
            std::mem::take(&mut served.changes).into_iter().chain(has_new_lease.then_some(0..u64::MAX))
        {
            self.bequeath(served, change.start.saturating_sub(1)..change.end.saturating_add(1));
        }
        // An exclusive lease leaves time of its own for its pages.
        let weight = if is_shared { served.weight() } else { 0 };
        if weight != self.weight {
            let mut all = self.all.lock();
            all.weight = all.weight + weight - std::mem::replace(&mut self.weight, weight);
            _ = if weight == 0 { all.nodes.remove(&self.node.0) } else { all.nodes.insert(self.node.0) };
        }
    }

    /// Rewrites the runs that have any of these bytes. The mount may stop at any moment, so no page that stays is ever left out.
    fn bequeath(&mut self, served: &Runs, bytes: Range<u64>) {
        let Self { inode, node, is_shared, .. } = *self;
        for run in served.overlapping(&bytes).collect::<Vec<_>>().into_iter().rev() {
            self.bequeathed.insert(run.start);
            self.will.add(Bequest { node, inode, bytes: run.clone(), is_shared });
        }
        let is_gone = |start: &u64| served.get(start).is_none_or(|run| run.start != *start);
        self.bequeathed.extract_if(bytes, is_gone).for_each(|start| self.will.remove(node, start));
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.follow(&mut Runs::default(), !self.is_shared);
    }
}

impl Mount {
    /// Whether the kernel may have a page of any file.
    pub(crate) fn has_lent_pages(&self) -> bool {
        let has_shared = self.page_cache.loans.lock().weight > 0;
        has_shared || !self.page_cache.leases.lock().is_empty()
    }

    /// Must come before a page-in. At the limit, all pages take turns to go. So an instruction that needs several gets them
    /// together, at the latest on its second try.
    pub(super) async fn make_room_for_pages(self: &Arc<Self>) {
        let most = if self.client.is_read_only() { WEIGHT_MAX / 2 } else { WEIGHT_MAX };
        let is_full = || self.page_cache.loans.lock().weight >= most;
        while is_full()
            && let Some((pages, bytes)) = self.move_hand()
        {
            self.sweep_apart(pages, bytes).await;
        }
    }

    /// Whether these pages fit beside those that could take a store already.
    pub(super) fn may_lend(&self, pages: &Pages, asked: &Range<u64>) -> bool {
        if !self.kernel.is_blind() || pages.look(|state| state.mappers == 0) {
            return true;
        }
        let lent: u64 = self.writable_nodes().iter().map(|it| it.look(|state| state.served.bytes)).sum();
        let kept_back = if asked.end - asked.start > page_bytes() { PAGES_FOR_FAULTS } else { 0 };
        lent + (asked.end - asked.start) <= (WRITABLE_PAGES_MAX - kept_back) * page_bytes()
    }

    /// Returns as soon as one file's are gone, since another's stores may be waiting for their set.
    pub(super) async fn drop_writable_pages(self: &Arc<Self>) {
        let nodes = self.writable_nodes().into_iter().filter(|it| it.look(|state| state.served.bytes > 0));
        FuturesUnordered::from_iter(nodes.map(|pages| self.sweep_apart(pages, 0..END))).next().await;
    }

    fn writable_nodes(&self) -> Vec<Arc<Pages>> {
        let mapped = self.page_cache.mapped.lock().clone();
        mapped.into_iter().filter_map(|node| self.pages(node)).collect()
    }

    /// A sweep must run to its end, even if the page-in that waits for it gives up.
    pub(super) async fn sweep_apart(self: &Arc<Self>, pages: Arc<Pages>, bytes: Range<u64>) {
        let (this, (report, swept)) = (self.clone(), oneshot::channel());
        self.client.spawn(async move {
            this.sweep(&pages, bytes).await;
            _ = report.send(());
        });
        _ = swept.await;
    }

    /// Gives what it has passed.
    fn move_hand(&self) -> Option<(Arc<Pages>, Range<u64>)> {
        let (node, start) = {
            let Loans { nodes, hand: (last, offset), .. } = &*self.page_cache.loans.lock();
            let node = nodes.range(last..).next().or(nodes.first())?;
            (*node, if node == last { *offset } else { 0 })
        };
        self.page_cache.loans.lock().hand = (node.wrapping_add(1), 0);
        let pages = self.pages(INodeNo(node))?;
        let end = pages.look(|state| state.served.end_of_next(start, ROOM_WEIGHT));
        if let Some(end) = end {
            self.page_cache.loans.lock().hand = (node, end);
        }
        Some((pages, start..end.unwrap_or(END)))
    }
}
