//! The page of memory through which a volume's mounts on one machine are each other's [`Neighbours`].
//!
//! Each mount has a slot there, and locks the byte with that slot's number for as long as it lives. A dead mount's slot keeps the
//! others cut off until one of them clears it. A page can stop every mount, so it lies where only root has any right.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use memmap2::MmapRaw;
use rustix::fs::{FallocateFlags, fallocate};
use sixfold_fs::{Neighbours, WeakestLock};
use sixfold_protocol::{InodeId, Instant};

use super::local_locks::{is_locked, lock_range};

pub(crate) const PAGES: &str = "/run/sixfold-fates";
const SLOTS: usize = 1023;
/// Each mount has a shared lock on this byte. Whoever gets an exclusive one may remove the page.
const IN_USE: i64 = SLOTS as i64;

#[repr(C)]
struct Page {
    /// No later slot has ever been taken.
    slots_used: AtomicU64,
    slots: [Slot; SLOTS],
}

#[repr(C)]
struct Slot {
    /// Zero while the mount has no lock.
    sure_until: AtomicU64,
    /// It decides only which error a call gets, so the two need not change together.
    inode: AtomicU64,
}

pub(crate) struct Fate {
    file: File,
    page: MmapRaw,
    pub(super) slot: usize,
}

/// The slot of a mount that has died with locks.
pub(super) struct DeadSlot {
    pub(super) number: usize,
    sure_until: u64,
}

impl Fate {
    pub(crate) fn join(volume: &str, machine: &str) -> io::Result<Self> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(PAGES)?;
        let folder = fs::symlink_metadata(PAGES)?;
        if !folder.is_dir() || folder.uid() != 0 || folder.mode() & 0o077 != 0 {
            return Err(io::Error::other("it is not a directory of root's alone"));
        }
        fs::read_dir(PAGES)?.flatten().for_each(|page| _ = remove_if_unused(&page.path()));
        let (path, mut options) = (format!("{PAGES}/{volume}.{machine}"), File::options());
        options.read(true).write(true).create(true).mode(0o600);
        let file = loop {
            let file = options.open(&path)?;
            lock_range(&file, libc::F_OFD_SETLKW, libc::F_RDLCK, IN_USE, 1)?;
            if file.metadata()?.nlink() > 0 {
                break file;
            }
        };
        // A store into a hole would end the mount if the disk were full by then.
        fallocate(&file, FallocateFlags::empty(), 0, size_of::<Page>() as u64)?;
        let mut fate = Self { page: MmapRaw::map_raw(&file)?, file, slot: 0 };
        let slot = (0..SLOTS).find(|&slot| fate.take(slot));
        fate.slot = slot.ok_or_else(|| io::Error::other("the volume has too many mounts on this machine"))?;
        fate.page().slots_used.fetch_max(fate.slot as u64 + 1, SeqCst);
        Ok(fate)
    }

    /// Only under the lock is it sure that the last owner will publish nothing more.
    fn take(&self, slot: usize) -> bool {
        let lock = |kind| lock_range(&self.file, libc::F_OFD_SETLK, kind, slot as i64, 1).is_ok();
        let is_blank = || self.page().slots[slot].sure_until.load(SeqCst) == 0;
        let is_taken = is_blank() && lock(libc::F_WRLCK) && is_blank();
        if !is_taken {
            lock(libc::F_UNLCK);
        }
        is_taken
    }

    pub(super) fn dead_slots(&self) -> Vec<DeadSlot> {
        let all =
            self.others().map(|(number, it)| DeadSlot { number, sure_until: it.sure_until.load(SeqCst) });
        all.filter(|it| it.sure_until != 0 && !is_locked(&self.file, it.number as i64, 1)).collect()
    }

    /// Another mount may have been first, and a new one may have the slot by now.
    pub(super) fn clear(&self, dead: &DeadSlot) {
        _ = self.page().slots[dead.number].sure_until.compare_exchange(dead.sure_until, 0, SeqCst, SeqCst);
    }

    fn others(&self) -> impl Iterator<Item = (usize, &Slot)> {
        let Page { slots_used, slots } = self.page();
        slots.iter().enumerate().take(slots_used.load(SeqCst) as usize).filter(|(it, _)| *it != self.slot)
    }

    fn page(&self) -> &Page {
        // SAFETY: the mapping is aligned and long enough, any bytes are a `Page`, and all processes use it atomically.
        unsafe { &*self.page.as_ptr().cast() }
    }
}

impl Neighbours for Fate {
    fn publish(&self, own: Option<WeakestLock>) {
        let slot = &self.page().slots[self.slot];
        own.inspect(|lock| slot.inode.store(lock.inode.0, SeqCst));
        slot.sure_until.store(own.map_or(0, |lock| lock.sure_until.0.max(1)), SeqCst);
    }

    fn weakest_lock(&self) -> Option<WeakestLock> {
        let published = |(_, slot): (_, &Slot)| {
            let sure_until = Instant(Some(slot.sure_until.load(SeqCst)).filter(|it| *it != 0)?);
            Some(WeakestLock { sure_until, inode: InodeId(slot.inode.load(SeqCst)) })
        };
        self.others().filter_map(published).min()
    }

    /// A dead one's forwarded changes may still start, so every slot counts that has been used.
    fn exist(&self) -> bool {
        self.others().next().is_some()
    }
}

/// A page that no mount uses binds nobody. A new mount finds what the dead ones have left in their lists.
fn remove_if_unused(path: &Path) -> io::Result<()> {
    let file = File::options().write(true).open(path)?;
    lock_range(&file, libc::F_OFD_SETLK, libc::F_WRLCK, IN_USE, 1)?;
    if file.metadata()?.nlink() > 0 { fs::remove_file(path) } else { Ok(()) }
}
