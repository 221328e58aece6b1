//! Which job a store hands out next, and what follows when one is done.

use std::sync::Arc;
use std::time::Duration;

use sixfold_proto::generation::Superblock;
use sixfold_proto::record::Fragment;
use sixfold_proto::{CELL, InodeId, Instant};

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
    /// The bulk cells that have been logged since the last checkpoint began.
    pub bulk_bytes: u64,
    /// A checkpoint that waits for its bulk cells to be synced.
    checkpoint: Option<Box<Checkpoint>>,
    compacting: bool,
    /// The layer of a checkpoint that no compaction has followed yet.
    uncompacted: Option<Arc<Layer>>,
    stalled: Vec<Work>,
    retry_at: Instant,
    /// Whether files that were set aside have been given up for room.
    discarded: bool,
    writing_superblock: bool,
}

impl Store {
    /// The next job. All that has been logged by now shares one sync, so call this after a batch.
    pub fn poll_job(&mut self) -> Option<Job> {
        // Bulk cells take next to no room in the log, and each may leave as many dead until a checkpoint.
        let is_full = self.log.bytes() >= self.options.log_bytes
            || self.schedule.bulk_bytes > self.free_bytes() / 4
            || self.active.deltas.len() >= self.options.changed_inodes
            || self.is_checkpoint_urgent() && !self.repacker.running;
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
        self.ready
            .extend(self.scrubber.poll_step(now, self.reclaimer.guard(), &self.options).map(Work::Scrub));
    }

    /// Begins to write a superblock, unless the disk has it already or another is on its way there.
    pub fn write_superblock(&mut self, superblock: &Superblock) {
        if *superblock != self.superblock.superblock && !self.schedule.writing_superblock {
            self.schedule.writing_superblock = true;
            self.ready.push_back(Work::Superblock(Box::new(self.superblock.next(superblock.clone()))));
        }
    }

    /// Deletes the damaged files that were set aside, for the sake of their room.
    pub fn discard_aside(&mut self) {
        if !std::mem::replace(&mut self.schedule.discarded, true) {
            self.ready.push_back(Work::Discard);
        }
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
        (self.ready.pop_front()).or_else(|| self.reclaimer.poll_punch().map(Work::Punch)).or_else(|| {
            self.is_repack_due().then(|| Work::Scrub(self.repacker.begin_step(self.reclaimer.guard())))
        })
    }

    /// Whether work that is under way or due may yet free space. None goes on while a write has found the disk full.
    pub(super) fn is_reclaiming(&self) -> bool {
        let may_free = self.active.may_free || self.frozen.as_ref().is_some_and(|layer| layer.may_free);
        let repacks = self.repacker.running || self.wants_repacking();
        self.reclaimer.has_backlog() || self.schedule.stalled.is_empty() && (may_free || repacks)
    }

    /// Repacking begins well before the room runs out, and may use half of the reserve for the cells that it moves.
    fn wants_repacking(&self) -> bool {
        self.free_bytes() < self.space.total_bytes / 16
            && self.unclaimed_bytes() > self.reserve_bytes() / 2
            && self.repacker.has_work(self.space.total_bytes)
    }

    /// A checkpoint that finishes during a step wastes the step, so the two take turns.
    fn is_repack_due(&self) -> bool {
        self.wants_repacking() && !self.repacker.running && self.frozen.is_none()
    }

    fn is_checkpoint_urgent(&self) -> bool {
        self.free_bytes() == 0 && self.active.may_free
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
                self.repacker.handle_checkpoint(checkpoint.stranded_bytes);
                self.stats.checkpoints += 1;
                self.stats.table_writes += checkpoint.changed.len() as u64;
                self.count_heap_bytes(checkpoint.written_bytes);
                self.reclaimer.handle_checkpoint(checkpoint.freed, checkpoint.mark.heap_end);
            }
            Work::Compact(_) => self.schedule.compacting = false,
            Work::Punch(_) => {
                self.reclaimer.handle_punched();
                self.measure_space();
            }
            Work::Scrub(step) => {
                let stragglers = match step.repacks {
                    true => self.repacker.handle_step(step),
                    false => self.scrubber.handle_step(step, &self.options),
                };
                for (inode, fragment) in stragglers {
                    self.rewrite(inode, fragment)?;
                }
            }
            Work::Superblock(written) => {
                (self.superblock, self.schedule.writing_superblock) = (*written, false)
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
        let now = self.schedule.now;
        let schedule = &mut self.schedule;
        if schedule.serial != self.log.serial {
            (schedule.serial, schedule.quiet_since) = (self.log.serial, now);
        }
        if self.active.deltas.is_empty() && self.replicas.tombstones.fresh.is_empty() {
            return false;
        }
        let age = now - *schedule.changed_since.get_or_insert(now);
        // Whoever deletes a large file looks for its space soon, also on a server that is never quiet.
        let frees_much = self.active.deleted_stripes >= self.options.log_bytes / CELL as u64;
        age >= if frees_much { self.options.idle } else { self.options.age }
            || now - schedule.quiet_since >= self.options.idle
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
            stranded_bytes: self.repacker.stranded_bytes,
            counts: self.replicas.counts,
            queued_tombstones: tombstones.rows.clone(),
            scrub_cursor: self.scrubber.cursor.clone(),
        };
        let changed = self.replicas.begin_checkpoint(layer.deltas.keys().copied());
        self.frozen = Some(layer.clone());
        (self.schedule.changed_since, self.schedule.bulk_bytes) = (None, 0);
        let (freed, written_bytes, stranded_bytes) = Default::default();
        self.schedule.checkpoint = Some(Box::new(Checkpoint {
            layer,
            changed,
            tombstones,
            room,
            mark,
            log_kept_bytes,
            freed,
            written_bytes,
            stranded_bytes,
        }));
    }
}
