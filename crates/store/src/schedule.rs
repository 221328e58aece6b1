//! When a checkpoint is due, and in which order the jobs that wait are handed out.

use std::collections::VecDeque;
use std::time::Duration;

use sixfold_protocol::Instant;

use crate::Options;
use crate::checkpoint::Checkpoint;
use crate::extent_store::ExtentStore;
use crate::job::StoreWork;

/// How long a job that found the disk full waits before it is tried again.
const DISK_FULL_RETRY_AFTER: Duration = Duration::from_secs(1);

/// Says when the active memtable has been idle, or has held changes, for long enough to be checkpointed.
#[derive(Default)]
pub(crate) struct CheckpointTimer {
    /// The WAL's serial at the last tick, and when a tick first saw that serial.
    serial: u64,
    quiet_since: Instant,
    /// When a tick first saw changes in the active memtable.
    changed_since: Option<Instant>,
}

impl CheckpointTimer {
    /// `age_max` is how long the oldest change may wait, or `None` if nothing has changed.
    pub(crate) fn is_due(
        &mut self,
        now: Instant,
        serial: u64,
        age_max: Option<Duration>,
        options: &Options,
    ) -> bool {
        if self.serial != serial {
            (self.serial, self.quiet_since) = (serial, now);
        }
        age_max.is_some_and(|age_max| {
            now - *self.changed_since.get_or_insert(now) >= age_max || now - self.quiet_since >= options.idle
        })
    }

    pub(crate) fn handle_checkpoint_begun(&mut self) {
        self.changed_since = None;
    }
}

/// The jobs that have been decided on and not yet handed out. At most one compaction is out at a time.
#[derive(Default)]
pub(crate) struct JobQueue {
    now: Instant,
    ready: VecDeque<StoreWork>,
    /// A checkpoint that waits for syncs: of the bulk fragments that its rows will name, and of its number.
    checkpoint: Option<Box<Checkpoint>>,
    /// A checkpoint that no compaction has followed yet.
    uncompacted: Option<Box<Checkpoint>>,
    is_compacting: bool,
    /// Jobs that found the disk full, and when they may be tried again.
    stalled: Vec<StoreWork>,
    retry_at: Instant,
}

impl JobQueue {
    pub(crate) fn push(&mut self, work: StoreWork) {
        match work {
            StoreWork::Checkpoint(checkpoint) => assert!(self.checkpoint.replace(checkpoint).is_none()),
            StoreWork::Compact(finished) => {
                let earlier = std::mem::replace(&mut self.uncompacted, finished);
                self.ready.extend(earlier.is_some().then_some(StoreWork::Drop(earlier)));
            }
            // Writers are waiting for these fragments.
            StoreWork::Pack(_) => self.ready.push_front(work),
            _ => self.ready.push_back(work),
        }
    }

    pub(crate) fn pop(
        &mut self,
        extent_store: &ExtentStore,
        is_checkpoint_allowed: bool,
    ) -> Option<StoreWork> {
        if let Some(pack) = self.ready.pop_front_if(|work| matches!(work, StoreWork::Pack(_))) {
            return Some(pack);
        }
        let is_ready = |next: &mut Box<Checkpoint>| extent_store.is_written_below(next.extent_store_end());
        if is_checkpoint_allowed && let Some(checkpoint) = self.checkpoint.take_if(is_ready) {
            return Some(StoreWork::Checkpoint(checkpoint));
        }
        if !self.is_compacting && self.uncompacted.is_some() {
            self.is_compacting = true;
            return Some(StoreWork::Compact(self.uncompacted.take()));
        }
        self.ready.pop_front()
    }

    pub(crate) fn is_compacting(&self) -> bool {
        self.is_compacting
    }

    /// Whether a compaction is under way or due, and has not found the disk full.
    pub(crate) fn awaits_compaction(&self) -> bool {
        (self.is_compacting || self.uncompacted.is_some()) && !self.is_stalled()
    }

    pub(crate) fn handle_compacted(&mut self) {
        self.is_compacting = false;
    }

    /// Keeps a job that found the disk full until a tick finds room.
    pub(crate) fn stall(&mut self, work: StoreWork) {
        self.retry_at = self.now + DISK_FULL_RETRY_AFTER;
        self.stalled.push(work);
    }

    pub(crate) fn is_stalled(&self) -> bool {
        !self.stalled.is_empty()
    }

    pub(crate) fn tick(&mut self, now: Instant, has_room: bool) {
        self.now = now;
        if has_room && now >= self.retry_at {
            self.ready.extend(self.stalled.drain(..));
        }
    }
}
