//! Counts what the kernel has been **lent**: the size of each file that is open to read, and shared pages.
//!
//! A mount that is cut off or killed must take all that back before the servers stop waiting for it. So it asks them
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

use crate::mount::Mount;

/// What it takes to raise a size or to begin a sweep, and to drop pages. journal/decisions/sweep-time.md has the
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
    sizes: u32,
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
        let time =
            TIME_PER_STEP * (self.sizes + self.pages.len() as u32) + TIME_PER_MIB * (self.bytes >> 20) as u32;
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
    has_size: bool,
    bytes: u64,
}

impl Loan {
    pub(super) fn new(mount: &Mount, node: INodeNo) -> Self {
        let (all, client) = (mount.page_cache.loans.clone(), mount.client.clone());
        Self { all, client, node, has_size: false, bytes: 0 }
    }

    pub(super) fn set(&mut self, has_size: bool, bytes: u64) {
        if (has_size, bytes) == (self.has_size, self.bytes) {
            return;
        }
        let mut all = self.all.lock();
        all.sizes = all.sizes + u32::from(has_size) - u32::from(self.has_size);
        all.bytes = all.bytes + bytes - self.bytes;
        _ = if bytes == 0 { all.pages.remove(&self.node) } else { all.pages.insert(self.node, bytes) };
        (self.has_size, self.bytes) = (has_size, bytes);
        all.peak = all.peak.max(all.time_needed());
        if all.peak > all.asked {
            all.asked = all.peak;
            self.client.set_sweep_time(all.asked);
        }
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.set(false, 0);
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
