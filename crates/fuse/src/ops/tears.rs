//! Keeps readers out while a stripe may have only a part of a write, which is a **tear**.
//!
//! The mount must commit a [piece](super::pieces) before it learns whether another follows. So it first takes a
//! **cover**: the file's exclusive page lease against other machines, and a lock against reads on this one.
//!
//! No request says that a call has ended, and a stream of calls looks like one long call. But a write sends all its
//! pieces under the kernel's lock on the node. So whenever anything else is seen to have that lock, the pieces so far
//! are whole calls. They form a **burst**, and share one cover. Readers get their turn between two bursts.

use std::sync::{Arc, Weak};
use std::time::Duration;

use fuser::INodeNo;
use parking_lot::Mutex;
use sixfold_protocol::timing::PERMISSION_REFRESH_MAX;
use tokio::sync::{OwnedRwLockWriteGuard, RwLock};

use super::Position;
use crate::failure::Result;
use crate::kernel::Goal;
use crate::mount::Mount;
use crate::pages::Hold;

/// How often a cover is checked for being a part of a circle of waits.
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// What the reads and writes that are under way on one node share.
#[derive(Default)]
pub(crate) struct Traffic {
    /// Reads share this, and a cover has it alone.
    pub(super) reads: Arc<RwLock<()>>,
    latest: Mutex<Latest>,
}

#[derive(Default)]
struct Latest {
    burst: Weak<Burst>,
    /// Counts the pieces that have arrived.
    pieces: u64,
}

pub(super) struct Burst {
    traffic: Arc<Traffic>,
    cover: tokio::sync::Mutex<Weak<Cover>>,
}

/// Nobody reads the file while this lives.
pub(super) struct Cover {
    lease: Hold,
    _reads: OwnedRwLockWriteGuard<()>,
}

impl Traffic {
    /// Counts a piece, and has it `join` its burst, which cannot end meanwhile.
    pub(super) fn arrive<T>(self: &Arc<Self>, join: impl FnOnce(Arc<Burst>) -> T) -> T {
        let mut latest = self.latest.lock();
        let new = || Arc::new(Burst { traffic: self.clone(), cover: Default::default() });
        let burst = latest.burst.upgrade().unwrap_or_else(new);
        *latest = Latest { burst: Arc::downgrade(&burst), pieces: latest.pieces + 1 };
        join(burst)
    }
}

impl Burst {
    /// The node's count of pieces, unless the burst has ended.
    fn pieces(self: &Arc<Self>) -> Option<u64> {
        let latest = self.traffic.latest.lock();
        (latest.burst.as_ptr() == Arc::as_ptr(self)).then_some(latest.pieces)
    }
}

impl Mount {
    pub(super) fn traffic(&self, node: INodeNo) -> Arc<Traffic> {
        let shared = self.nodes.with(node, |record| {
            let traffic = record.traffic.upgrade().unwrap_or_default();
            record.traffic = Arc::downgrade(&traffic);
            traffic
        });
        shared.unwrap_or_default()
    }

    pub(super) async fn cover(self: &Arc<Self>, file: Position, burst: &Arc<Burst>) -> Result<Arc<Cover>> {
        let mut shared = burst.cover.lock().await;
        if let Some(cover) = shared.upgrade() {
            return Ok(cover);
        }
        let _reads = burst.traffic.reads.clone().write_owned().await;
        let cover = Arc::new(Cover { lease: self.hold_page_lease(file.node).await?, _reads });
        *shared = Arc::downgrade(&cover);
        self.client.spawn(self.clone().find_end(file, burst.clone(), shared.clone()));
        self.client.spawn(self.clone().break_circles(file.node, Arc::downgrade(burst), shared.clone()));
        Ok(cover)
    }

    /// A write has the inode's lock while it faults on its buffer. That page-in may wait for another machine's cover, whose
    /// end waits in the same way for this one. So if all that seems to be so, the burst's calls end where they are.
    async fn break_circles(self: Arc<Self>, node: INodeNo, burst: Weak<Burst>, cover: Weak<Cover>) {
        let mut stuck_after = None;
        loop {
            self.client.sleep(LOOK_EVERY).await;
            let is_wanted = cover.upgrade().map(|cover| cover.lease.is_recalled());
            let (Some(burst), Some(is_wanted)) = (burst.upgrade(), is_wanted) else { return };
            let is_stuck =
                is_wanted && self.longest_page_in() >= LOOK_EVERY && self.long_writes.is_idle(&burst);
            let pieces = burst.pieces().filter(|_| is_stuck);
            if std::mem::replace(&mut stuck_after, pieces) == pieces && pieces.is_some() {
                let stopped = self.long_writes.stop(&burst);
                self.kernel.barrier(node).await;
                self.kernel.drain().await;
                self.long_writes.forget_series(&stopped);
            }
        }
    }

    /// A barrier shows the end only if no piece has come meanwhile, since nothing tells which side of it a piece was on.
    /// The refresher's `chown` costs more, but it has the lock while its request arrives among the pieces.
    async fn find_end(self: Arc<Self>, file: Position, burst: Arc<Burst>, cover: Weak<Cover>) {
        let pieces_if_covered = || burst.pieces().filter(|_| cover.strong_count() > 0);
        while let Some(before) = pieces_if_covered() {
            self.kernel.barrier(file.node).await;
            self.kernel.drain().await;
            self.end_burst_if(&burst.traffic, |pieces| pieces == before);
            if pieces_if_covered().is_some() {
                self.refresh_within(PERMISSION_REFRESH_MAX, file.inode, file.node, Goal::Links).await;
            }
        }
    }

    /// For a request whose call has the kernel's lock on the node to itself.
    pub(super) fn end_burst(&self, node: INodeNo) {
        self.end_burst_if(&self.traffic(node), |_| true);
    }

    /// The cover then lasts only until the pieces that have arrived are committed.
    fn end_burst_if(&self, traffic: &Traffic, is_over: impl FnOnce(u64) -> bool) {
        let mut latest = traffic.latest.lock();
        if is_over(latest.pieces)
            && let Some(burst) = std::mem::take(&mut latest.burst).upgrade()
        {
            self.long_writes.forget_burst(&burst);
        }
    }
}
