//! A server's disk, and the jobs that are under way on it.

use std::time::Duration;

use fastrand::Rng;
use sixfold_disk::{MemoryBay, MemoryDisk, MemoryDrive, Snapshot};
use sixfold_server::{Done, Job, JobQueue};
use sixfold_store::{Disk, FileName, Format, Identity, Options};

use super::Stop;
use crate::agenda::Agenda;
use crate::dice::Dice;

/// A way to lose what was synced.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Damage {
    /// The disk is swapped for an old copy of itself.
    Rollback,
    /// The disk had lied about its last few syncs.
    LostSyncs,
    Empty,
    FlippedBits,
    /// The files of the extent store are gone.
    LostExtents,
    /// One of its drives is gone for good.
    LostDrive,
    /// The same, with a new one in its place.
    ReplacedDrive,
    /// One of its drives is swapped for an old copy of itself.
    OldDrive,
}

enum Stage {
    Queued(Job),
    /// It has reached the disk, and the server has yet to hear so.
    Finished(Done),
}

pub(crate) struct Drive {
    pub(crate) disk: MemoryDisk,
    /// What the server is told to make of it, if it is empty at the next start.
    pub(super) format: Format,
    /// What its store is next opened with.
    pub(crate) options: Options,
    rng: Rng,
    /// A job usually takes less than this.
    micros: u64,
    slowness: Duration,
    /// What a sync takes on top of that.
    sync_slowness: Duration,
    jobs: Agenda<Stage>,
    backup: Snapshot,
    /// Whose the drives are, the backup of each bay's, and those that are unmounted.
    owner: Option<Identity>,
    old_drives: Vec<Option<MemoryDrive>>,
    unmounted: Vec<(MemoryBay, MemoryDrive)>,
    /// What it has really synced, if it is one that lies.
    truth: Option<Snapshot>,
    /// To be done before the server next starts.
    pub(super) damage: Option<Damage>,
    /// It has given its server a reason to stop with an error.
    pub(super) has_misbehaved: bool,
    failing: bool,
}

impl Drive {
    pub(super) fn new(rng: Rng, micros: u64, lies: bool) -> Self {
        Self {
            disk: MemoryDisk::new(),
            format: Format::New,
            options: Options::tiny(),
            rng,
            micros,
            slowness: Duration::ZERO,
            sync_slowness: Duration::ZERO,
            jobs: Agenda::new(),
            backup: Snapshot::default(),
            owner: None,
            old_drives: Vec::new(),
            unmounted: Vec::new(),
            truth: lies.then(Snapshot::default),
            damage: None,
            has_misbehaved: false,
            failing: false,
        }
    }

    pub(super) fn add_drives(&mut self, owner: Identity, count: u64) {
        self.owner = Some(owner);
        // In other runs every first request about an inode waits for a job, as a cold one does.
        self.options.number_ranges = if count > 0 { 8 } else { 0 };
        (0..count).for_each(|_| drop(self.disk.add_bay().swap(self.new_drive())));
    }

    fn new_drive(&mut self) -> Option<MemoryDrive> {
        Some(MemoryDrive::new(self.owner?, self.rng.u64(..)))
    }

    pub(crate) fn any_bay(&mut self) -> MemoryBay {
        let mut bays = self.disk.memory_bays();
        bays.swap_remove(self.rng.usize(..bays.len()))
    }

    pub(crate) fn unmount_any(&mut self) {
        let bay = self.any_bay();
        self.unmounted.extend(bay.swap(None).map(|drive| (bay, drive)));
    }

    pub(crate) fn drain_any(&mut self) {
        self.any_bay().set_draining(true);
        self.disk.add_bay().swap(self.new_drive());
    }

    pub(crate) fn fix_drives(&mut self) {
        self.disk.memory_bays().iter().for_each(|bay| bay.set_fault(None));
        self.unmounted.drain(..).for_each(|(bay, drive)| drop(bay.swap(Some(drive))));
    }

    pub(crate) fn slow_down(&mut self, by: Duration) {
        self.slowness = by;
    }

    /// Reads stay quick, as they do when the page cache answers them.
    #[cfg(test)]
    pub(crate) fn slow_down_syncs(&mut self, by: Duration) {
        self.sync_slowness = by;
    }

    pub(crate) fn fail_syncs(&mut self) {
        (self.has_misbehaved, self.failing) = (true, true);
        self.disk.fail_syncs_after(self.rng.u32(..4));
    }

    /// Leaves little room or none, as if another program had taken it.
    pub(crate) fn fill(&mut self) {
        let bytes = self.rng.scale(1 << 10..256 << 10);
        self.leave_only(bytes);
    }

    pub(crate) fn leave_only(&mut self, free_bytes: u64) {
        self.has_misbehaved = true;
        self.disk.set_capacity(self.disk.used_bytes(|_| true) + free_bytes);
    }

    /// Fills the disk so far that nothing which its store can free gives it room again.
    #[cfg(test)]
    pub(crate) fn overfill(&mut self) {
        self.has_misbehaved = true;
        self.disk.set_capacity(self.disk.used_bytes(|_| true) / 2);
    }

    pub(crate) fn fix(&mut self) {
        (self.slowness, self.failing) = (Duration::ZERO, false);
        self.disk.fail_syncs(false);
        self.disk.set_capacity(1 << 40);
    }

    /// Takes the copy that a rollback will go back to.
    pub(crate) fn back_up(&mut self) {
        self.backup = self.disk.snapshot();
        self.old_drives = self.disk.memory_bays().iter().map(MemoryBay::copy).collect();
    }

    pub(super) fn submit(&mut self, job: Job, now: Duration) {
        let time = self.rng.micros(self.micros / 8..self.micros) + self.slowness;
        let sync = if job.queue() == JobQueue::Syncs { self.sync_slowness } else { Duration::ZERO };
        self.jobs.book(now + time + sync, Stage::Queued(job));
    }

    pub(super) fn next_time(&self) -> Duration {
        self.jobs.next_time()
    }

    pub(super) fn poll_done(&mut self, now: Duration) -> Option<Done> {
        while self.jobs.next_time() <= now {
            match self.jobs.pop()? {
                Stage::Queued(job) => {
                    if let Some(truth) =
                        self.truth.as_mut().filter(|_| job.queue() == JobQueue::Syncs && self.rng.bool())
                    {
                        *truth = self.disk.snapshot();
                    }
                    self.jobs.book(now + self.rng.micros(5..50), Stage::Finished(job.run()));
                }
                Stage::Finished(done) => return Some(done),
            }
        }
        None
    }

    /// The server is gone. Each of its jobs has not begun, or has got some of the way.
    pub(super) fn abandon_jobs(&mut self, how: Stop) {
        while let Some(stage) = self.jobs.pop() {
            if let (Stage::Queued(job), false) = (stage, self.rng.one_in(3)) {
                self.disk.fail_syncs_after(self.rng.pick(&[0, 0, 1, 2]));
                job.run();
            }
        }
        if how == Stop::PowerCut {
            self.disk.power_cut(self.rng.u64(..));
        }
        self.disk.fail_syncs(self.failing);
    }

    pub(super) fn do_damage(&mut self) {
        match self.damage.take() {
            Some(Damage::Rollback) => self.disk.restore(&self.backup),
            Some(Damage::LostSyncs) => self.truth.iter().for_each(|truth| self.disk.restore(truth)),
            Some(Damage::Empty) => self.disk.restore(&Snapshot::default()),
            Some(Damage::FlippedBits) => {
                self.has_misbehaved = true;
                self.disk.flip_bits(self.rng.u64(..));
            }
            Some(Damage::LostExtents) => {
                let files = self.disk.files().into_iter().flatten();
                files.filter(|it| matches!(it, FileName::Segment(_))).for_each(|it| _ = self.disk.remove(it));
            }
            Some(Damage::LostDrive) => drop(self.any_bay().swap(None)),
            Some(Damage::ReplacedDrive) => drop(self.any_bay().swap(self.new_drive())),
            Some(Damage::OldDrive) => {
                let number = self.rng.usize(..self.disk.memory_bays().len());
                self.disk.memory_bays()[number].swap(self.old_drives.get(number).cloned().flatten());
            }
            None => {}
        }
    }
}
