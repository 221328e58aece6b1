//! Which job a store hands out next, and what follows when one is done.

use std::sync::Arc;
use std::time::Duration;

use sixfold_protocol::entry::FragmentRange;
use sixfold_protocol::generation::Superblock;
use sixfold_protocol::{FRAGMENT, InodeId, Instant};

use super::Store;
use crate::checkpoint::{Checkpoint, Mark};
use crate::disk::BLOCK;
use crate::error::Result;
use crate::job::{Done, Job, Work};
use crate::memtable::Memtable;
use crate::{Patch, WalRecord};

/// How long a job that found the disk full waits before it tries again.
const RETRY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Schedule {
    now: Instant,
    /// The last serial that a tick has seen, and when it first did.
    serial: u64,
    quiet_since: Instant,
    /// When a tick first saw changes in the active memtable.
    changed_since: Option<Instant>,
    /// The bulk fragments that have been logged since the last checkpoint began.
    pub bulk_bytes: u64,
    /// A checkpoint that waits for its bulk fragments to be synced.
    checkpoint: Option<Box<Checkpoint>>,
    compacting: bool,
    /// The memtable of a checkpoint that no compaction has followed yet.
    uncompacted: Option<Arc<Memtable>>,
    stalled: Vec<Work>,
    retry_at: Instant,
    /// Whether files that were set aside have been given up for room.
    discarded: bool,
    writing_superblock: bool,
}

impl Store {
    /// The next job. All that has been logged by now shares one sync, so call this after a batch.
    pub fn poll_job(&mut self) -> Option<Job> {
        // Bulk fragments take next to no room in the WAL, and each may leave as many dead until a checkpoint.
        let is_full = self.wal.bytes() >= self.options.wal_bytes
            || self.schedule.bulk_bytes > self.free_bytes() / 4
            || self.active.deltas.len() >= self.options.changed_inodes
            || self.is_checkpoint_urgent() && !self.repacker.running;
        if is_full {
            self.begin_checkpoint();
        }
        if let Some(pack) = self.extent_store.poll_pack(&mut self.active.dead) {
            self.wal.release(&self.extent_store);
            self.ready.push_front(Work::Pack(pack));
        }
        let work = (self.wal.poll_wal_batch(&self.options).map(Work::WalBatch))
            .or_else(|| self.ready.pop_front_if(|work| matches!(work, Work::Pack(_))))
            .or_else(|| self.poll_background())?;
        Some(Job { storage: self.storage.clone(), work })
    }

    /// From now on news of committed entries is synced without waiting for other WAL records. Says whether all of
    /// it is.
    pub fn drain(&mut self) -> bool {
        self.wal.drain()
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
            schedule.checkpoint.take_if(|next| self.extent_store.is_written_below(next.mark.extent_store_end))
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
        let may_free = self.active.may_free || self.frozen.as_ref().is_some_and(|memtable| memtable.may_free);
        let repacks = self.repacker.running || self.wants_repacking();
        self.reclaimer.has_backlog() || self.schedule.stalled.is_empty() && (may_free || repacks)
    }

    /// Repacking begins well before the room runs out, and may use half of the reserve for the fragments that it
    /// moves.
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
            Work::WalBatch(wal_batch) => {
                self.wal.handle_synced();
                self.stats.syncs += 1;
                self.stats.wal_bytes += wal_batch.length;
            }
            Work::Pack(pack) => {
                self.extent_store.handle_written(&pack);
                self.wal.release(&self.extent_store);
                self.count_extent_store_bytes(pack.bytes());
            }
            Work::Checkpoint(checkpoint) => {
                self.schedule.uncompacted = self.frozen.take();
                self.replicas.finish_checkpoint();
                self.scrubber.handle_checkpoint();
                self.repacker.handle_checkpoint(checkpoint.stranded_bytes);
                self.stats.checkpoints += 1;
                self.stats.index_writes += checkpoint.changed.len() as u64;
                self.count_extent_store_bytes(checkpoint.written_bytes);
                self.reclaimer.handle_checkpoint(checkpoint.freed, checkpoint.mark.extent_store_end);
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
                for (inode, fragment_range) in stragglers {
                    self.rewrite(inode, fragment_range)?;
                }
            }
            Work::Superblock(written) => {
                (self.superblock, self.schedule.writing_superblock) = (*written, false)
            }
            Work::Discard => {}
        }
        Ok(())
    }

    /// Writes again fragments that the index has, but for those that a memtable has changed since.
    fn rewrite(&mut self, inode: InodeId, mut fragment_range: FragmentRange) -> Result<()> {
        let memtables = self.frozen.as_deref().into_iter().chain([&self.active]);
        for delta in memtables.filter_map(|memtable| memtable.deltas.get(&inode)) {
            fragment_range.extents.retain(|extent| !delta.hides_any(extent.stripes.clone()));
        }
        if fragment_range.extents.is_empty() || !self.has_room() {
            return Ok(());
        }
        self.log(inode, WalRecord::Patch(Patch { fragment_range, ..Patch::default() }))
    }

    fn count_extent_store_bytes(&mut self, bytes: u64) {
        self.stats.extent_store_bytes += bytes;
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
        if schedule.serial != self.wal.serial {
            (schedule.serial, schedule.quiet_since) = (self.wal.serial, now);
        }
        if self.active.deltas.is_empty() && self.replicas.tombstones.fresh.is_empty() {
            return false;
        }
        let age = now - *schedule.changed_since.get_or_insert(now);
        // Whoever deletes a large file looks for its space soon, also on a server that is never quiet.
        let frees_much = self.active.deleted_stripes >= self.options.wal_bytes / FRAGMENT as u64;
        age >= if frees_much { self.options.idle } else { self.options.age }
            || now - schedule.quiet_since >= self.options.idle
    }

    /// Freezes the active memtable, unless the last checkpoint is still running. The WAL then grows meanwhile.
    fn begin_checkpoint(&mut self) {
        if self.frozen.is_some() {
            return;
        }
        let room = self.extent_store.reserve(self.active.extent_store_bytes, &mut self.active.dead);
        let memtable = Arc::new(std::mem::take(&mut self.active));
        let wal_kept_bytes =
            (self.options.wal_bytes + 2 * self.options.wal_growth_bytes).next_multiple_of(BLOCK);
        let tombstones = self.replicas.tombstones.begin_checkpoint();
        let mark = Mark {
            start: self.wal.switch_files(wal_kept_bytes),
            serial: self.wal.serial,
            extent_store_end: room.end,
            freed: self.reclaimer.backlog(),
            stranded_bytes: self.repacker.stranded_bytes,
            counts: self.replicas.counts,
            queued_tombstones: tombstones.rows.clone(),
            scrub_cursor: self.scrubber.cursor.clone(),
        };
        let changed = self.replicas.begin_checkpoint(memtable.deltas.keys().copied());
        self.frozen = Some(memtable.clone());
        (self.schedule.changed_since, self.schedule.bulk_bytes) = (None, 0);
        let (freed, written_bytes, stranded_bytes) = Default::default();
        self.schedule.checkpoint = Some(Box::new(Checkpoint {
            memtable,
            changed,
            tombstones,
            room,
            mark,
            wal_kept_bytes,
            freed,
            written_bytes,
            stranded_bytes,
        }));
    }
}
