//! Counts the pages that the kernel has been **lent**, and tells the fd keeper where they are.
//!
//! A mount that is cut off or killed must take the shared ones back before the servers stop waiting for it. So it asks them
//! for as much time as it would need. A read-only credential gets none, and lends fewer pages instead.

use std::ops::{Deref, Range};
use std::sync::Arc;
use std::time::Duration;

use fuser::INodeNo;
use parking_lot::Mutex;
use rangemap::RangeSet;
use sixfold_fs::Client;
use sixfold_protocol::hash::HashMap;
use sixfold_protocol::timing::{LEASE_MAX, SWEEP_TIME_MAX, VOUCH_MARGIN};

use crate::fd_keeper::{Bequest, LastWill};
use crate::mount::Mount;

/// What it takes to begin a sweep, and to drop pages. journal/decisions/sweep-time.md has the
/// measurements, on which these leave slack.
const TIME_PER_STEP: Duration = Duration::from_micros(100);
const TIME_PER_MIB: Duration = Duration::from_micros(500);
/// So many pages are dropped within the time that any notice waits.
const READ_ONLY_BYTES_MAX: u64 = 1 << 30;
/// The servers count a sweep from its start, so the time must not fall until the sweep that has lowered it is over.
const ASKED_FOR_AT_LEAST: Duration = SWEEP_TIME_MAX.saturating_add(LEASE_MAX);

/// Runs of pages, and how many bytes they have.
#[derive(Default)]
pub(super) struct Runs {
    runs: RangeSet<u64>,
    pub(super) bytes: u64,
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
        self.runs.insert(run);
    }

    pub(super) fn remove(&mut self, run: Range<u64>) {
        self.bytes -= run.end - run.start - self.missing_from(&run);
        self.runs.remove(run);
    }

    fn missing_from(&self, run: &Range<u64>) -> u64 {
        self.runs.gaps(run).map(|gap| gap.end - gap.start).sum()
    }
}

/// Those of all nodes.
#[derive(Default)]
pub(super) struct Loans {
    /// The bytes of shared pages, by node and in all.
    pages: HashMap<INodeNo, u64>,
    bytes: u64,
    asked: Duration,
    /// The most that has been needed since the last chance to ask for less.
    peak: Duration,
}

impl Loans {
    /// It doubles, so that the servers are seldom told.
    fn time_needed(&self) -> Duration {
        let time = TIME_PER_STEP * self.pages.len() as u32 + TIME_PER_MIB * (self.bytes >> 20) as u32;
        Duration::from_millis(if time > VOUCH_MARGIN {
            (time.as_millis() as u64).next_power_of_two()
        } else {
            0
        })
    }
}

/// One node's part.
pub(super) struct Loan {
    all: Arc<Mutex<Loans>>,
    client: Client,
    node: INodeNo,
    will: LastWill,
    pages: Option<Bequest>,
    bytes: u64,
}

impl Loan {
    pub(super) fn new(mount: &Mount, node: INodeNo) -> Self {
        let (all, client) = (mount.page_cache.loans.clone(), mount.client.clone());
        Self { all, client, node, will: mount.will.clone(), pages: None, bytes: 0 }
    }

    pub(super) fn set(&mut self, pages: Option<Bequest>, bytes: u64) {
        if std::mem::replace(&mut self.pages, pages) != pages {
            self.will.set(self.node, pages);
        }
        // An exclusive lease leaves time of its own for its pages.
        let bytes = if pages.is_some_and(|pages| pages.is_shared) { bytes } else { 0 };
        if bytes == self.bytes {
            return;
        }
        let mut all = self.all.lock();
        all.bytes = all.bytes + bytes - self.bytes;
        _ = if bytes == 0 { all.pages.remove(&self.node) } else { all.pages.insert(self.node, bytes) };
        self.bytes = bytes;
        all.peak = all.peak.max(all.time_needed());
        if all.peak > all.asked {
            all.asked = all.peak;
            self.client.set_sweep_time(all.asked);
        }
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.set(None, 0);
    }
}

impl Mount {
    pub(crate) async fn lower_sweep_time_for_ever(self: Arc<Self>) {
        loop {
            self.sleep_while_running(ASKED_FOR_AT_LEAST).await;
            let all = &mut *self.page_cache.loans.lock();
            (all.asked, all.peak) = (all.peak, all.time_needed());
            self.client.set_sweep_time(all.asked);
        }
    }

    /// Must come before a page-in. With a read-only credential, the node that has most pages loses them at the limit.
    pub(super) async fn make_room_for_pages(&self) {
        let largest = {
            let all = self.page_cache.loans.lock();
            let is_full = all.bytes >= READ_ONLY_BYTES_MAX && self.client.is_read_only();
            is_full.then(|| all.pages.iter().map(|(node, bytes)| (*bytes, node.0)).max()).flatten()
        };
        if let Some(pages) = largest.and_then(|(_, node)| self.pages(INodeNo(node))) {
            Box::pin(self.sweep_all(&pages)).await;
        }
    }
}
