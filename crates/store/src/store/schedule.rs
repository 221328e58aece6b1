//! Which job a store hands out next, and what follows when one is done.

use std::sync::Arc;
use std::time::Duration;

use sixfold_proto::record::Fragment;
use sixfold_proto::{InodeId, Instant};

use super::Store;
use crate::checkpoint::{Checkpoint, Mark};
use crate::disk::BLOCK;
use crate::error::Result;
use crate::job::{Done, Job, Work};
use crate::layer::Layer;
use crate::{Entry, Patch};

/// How long a job that found the disk full waits before it tries again.
const RETRY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Schedule {
    now: Instant,
    /// The last serial that a tick has seen, and when it first did.
    serial: u64,
    quiet_since: Instant,
    /// When a tick first saw changes in the active layer.
    changed_since: Option<Instant>,
    /// A checkpoint that waits for its bulk cells to be synced.
    checkpoint: Option<Box<Checkpoint>>,
    compacting: bool,
    /// The layer of a checkpoint that no compaction has followed yet.
    uncompacted: Option<Arc<Layer>>,
    stalled: Vec<Work>,
    retry_at: Instant,
    /// Whether files that were set aside have been given up for room.
    discarded: bool,
}

impl Store {
    /// The next job. All that has been logged by now shares one sync, so call this after a batch.
    pub fn poll_job(&mut self) -> Option<Job> {
        let is_full = self.log.bytes() >= self.options.log_bytes
            || self.active.deltas.len() >= self.options.changed_inodes;
        if is_full {
            self.begin_checkpoint();
        }
        if let Some(pack) = self.heap.poll_pack(&mut self.active.dead) {
            self.log.release(&self.heap);
            self.ready.push_front(Work::Pack(pack));
        }
        let work = (self.log.poll_frame(&self.options).map(Work::Frame))
            .or_else(|| self.ready.pop_front_if(|work| matches!(work, Work::Pack(_))))
            .or_else(|| self.poll_background())?;
        Some(Job { storage: self.storage.clone(), work })
    }

    /// While this is on, no frame is begun, so that more entries share the next.
    pub fn hold_frames(&mut self, hold: bool) {
        self.log.holds_frames = hold;
    }

    /// From now on news of saved records is synced without waiting for other entries. Says whether all of it is.
    pub fn drain(&mut self) -> bool {
        self.log.drain()
    }

    /// Takes note of a finished job. A write that found the disk full is kept, and tried again later.
    pub fn handle_done(&mut self, Done { work, result }: Done) -> Result<()> {
        match result {
            Ok(()) => self.finish(work)?,
            Err(error) if error.is_full() => {
                tracing::warn!(%error, "the disk is full; a write waits for room");
                self.space.free_bytes = 0;
                self.schedule.retry_at = self.schedule.now + RETRY;
                self.schedule.stalled.push(work);
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Lets time pass. Call it about every 100 ms.
    pub fn tick(&mut self, now: Instant) {
        self.schedule.now = now;
        self.measure_space();
        if self.is_checkpoint_due() {
            self.begin_checkpoint();
        }
        if now >= self.schedule.retry_at && self.space.free_bytes > self.floor_bytes() {
            self.ready.extend(self.schedule.stalled.drain(..));
        }
        if self.space().free_bytes == 0 && !std::mem::replace(&mut self.schedule.discarded, true) {
            self.ready.push_back(Work::Discard);
        }
        self.ready
            .extend(self.scrubber.poll_step(now, self.reclaimer.guard(), &self.options).map(Work::Scrub));
    }

    /// Checkpoints on this thread, with no jobs out.
    pub(super) fn checkpoint_now(&mut self) -> Result<()> {
        self.begin_checkpoint();
        if let Some(mut checkpoint) = self.schedule.checkpoint.take() {
            checkpoint.run(&self.storage)?;
            self.finish(Work::Checkpoint(checkpoint))?;
        }
        Ok(())
    }

    fn poll_background(&mut self) -> Option<Work> {
        let schedule = &mut self.schedule;
        if let Some(checkpoint) =
            schedule.checkpoint.take_if(|next| self.heap.is_written_below(next.mark.heap_end))
        {
            return Some(Work::Checkpoint(checkpoint));
        }
        if !schedule.compacting && schedule.uncompacted.is_some() {
            schedule.compacting = true;
            return Some(Work::Compact(schedule.uncompacted.take()));
        }
        self.ready.pop_front().or_else(|| self.reclaimer.poll_punch().map(Work::Punch))
    }

    fn finish(&mut self, work: Work) -> Result<()> {
        match work {
            Work::Frame(frame) => {
                self.log.handle_synced();
                self.stats.syncs += 1;
                self.stats.log_bytes += frame.length;
            }
            Work::Pack(pack) => {
                self.heap.handle_written(&pack);
                self.log.release(&self.heap);
                self.count_heap_bytes(pack.bytes());
            }
            Work::Checkpoint(checkpoint) => {
                self.schedule.uncompacted = self.frozen.take();
                self.replicas.finish_checkpoint();
                self.scrubber.handle_checkpoint();
                self.stats.checkpoints += 1;
                self.stats.table_writes += checkpoint.changed.len() as u64;
                self.count_heap_bytes(checkpoint.written_bytes);
                self.reclaimer.handle_checkpoint(checkpoint.freed, checkpoint.mark.heap_end);
            }
            Work::Compact(_) => self.schedule.compacting = false,
            Work::Punch(_) => self.reclaimer.handle_punched(),
            Work::Scrub(step) => {
                for (inode, fragment) in self.scrubber.handle_step(step, &self.options) {
                    self.rewrite(inode, fragment)?;
                }
            }
            Work::Discard => {}
        }
        Ok(())
    }

    /// Writes again cells that the table has, but for those that a layer has changed since.
    fn rewrite(&mut self, inode: InodeId, mut fragment: Fragment) -> Result<()> {
        let layers = self.frozen.as_deref().into_iter().chain([&self.active]);
        for delta in layers.filter_map(|layer| layer.deltas.get(&inode)) {
            fragment.extents.retain(|extent| !delta.hides_any(extent.stripes.clone()));
        }
        if fragment.extents.is_empty() || !self.has_room() {
            return Ok(());
        }
        self.log(inode, Entry::Patch(Patch { fragment, ..Patch::default() }))
    }

    fn count_heap_bytes(&mut self, bytes: u64) {
        self.stats.heap_bytes += bytes;
        self.space.free_bytes = self.space.free_bytes.saturating_sub(bytes);
    }

    fn measure_space(&mut self) {
        match self.storage.disk.space() {
            Ok(space) => self.space = space,
            Err(error) => tracing::warn!(%error, "cannot measure the disk's free space"),
        }
    }

    fn is_checkpoint_due(&mut self) -> bool {
        let (is_short_of_room, now) = (self.space().free_bytes == 0, self.schedule.now);
        let schedule = &mut self.schedule;
        if schedule.serial != self.log.serial {
            (schedule.serial, schedule.quiet_since) = (self.log.serial, now);
        }
        if self.active.deltas.is_empty() && self.replicas.tombstones.fresh.is_empty() {
            return false;
        }
        let age = now - *schedule.changed_since.get_or_insert(now);
        is_short_of_room || age >= self.options.age || now - schedule.quiet_since >= self.options.idle
    }

    /// Freezes the active layer, unless the last checkpoint is still running. The log then grows meanwhile.
    fn begin_checkpoint(&mut self) {
        if self.frozen.is_some() {
            return;
        }
        let room = self.heap.reserve(self.active.heap_bytes, &mut self.active.dead);
        let layer = Arc::new(std::mem::take(&mut self.active));
        let log_kept_bytes =
            (self.options.log_bytes + 2 * self.options.log_growth_bytes).next_multiple_of(BLOCK);
        let tombstones = self.replicas.tombstones.begin_checkpoint();
        let mark = Mark {
            start: self.log.switch_files(log_kept_bytes),
            serial: self.log.serial,
            heap_end: room.end,
            freed: self.reclaimer.backlog(),
            counts: self.replicas.counts,
            queued_tombstones: tombstones.rows.clone(),
            scrub_cursor: self.scrubber.cursor.clone(),
        };
        let changed = self.replicas.begin_checkpoint(layer.deltas.keys().copied());
        self.frozen = Some(layer.clone());
        self.schedule.changed_since = None;
        let (freed, written_bytes) = Default::default();
        self.schedule.checkpoint = Some(Box::new(Checkpoint {
            layer,
            changed,
            tombstones,
            room,
            mark,
            log_kept_bytes,
            freed,
            written_bytes,
        }));
    }
}
