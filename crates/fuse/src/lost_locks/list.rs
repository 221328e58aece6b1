//! Tells the next mount on the same directory which files this one's programs have locked.
//!
//! A dead mount's descriptors fail, but a program may go on by path. So each lock is listed before its program hears of it. The
//! list lies in the directory that the mount covers, where a successor finds it from any container and as any user.
//!
//! Each mount also locks one byte of that directory, whose offset is the time of its start. That tells a successor
//! whether a list is still being kept, and tells a mount that has been detached when to grant no more locks.

use std::ffi::CString;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;

use fuser::INodeNo;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, Dir, Mode, OFlags, fchmod, fstatfs, openat, unlinkat};
use rustix::process::geteuid;
use sixfold_fs::inode::FileLockOwner;
use sixfold_protocol::{Clock, InodeId};
use sixfold_transport::SystemClock;

use super::holders::{LockedFile, Origin, Sought};
use crate::handles::Opening;
use crate::mount_point::{Device, MountPoint};
use crate::slots::{Slots, read_rows};

/// Where the list lies if the covered directory cannot take it.
const ELSEWHERE: &str = "/dev/shm";
const PREFIX: &str = ".sixfold-locks.";

type Lock = (InodeId, FileLockOwner);

pub(crate) struct LockList {
    mount_point: Arc<MountPoint>,
    covered: File,
    /// The directories in which lists may lie, the better one first.
    places: Vec<File>,
    /// Identifies this run of the machine.
    boot: String,
    /// How the names of the lists begin that are of this run, this volume and this directory.
    stem: String,
    started_at: i64,
    /// Absent until the first lock.
    slots: Mutex<Option<Slots<Lock, 8>>>,
}

/// An earlier mount that has left a list.
pub(super) struct Predecessor {
    file: File,
    name: CString,
    started_at: i64,
    device: Device,
}

impl LockList {
    /// `covered` is the mount point's directory, as it was opened before mounting.
    pub(crate) fn new(mount_point: Arc<MountPoint>, covered: File, volume: &str) -> io::Result<Self> {
        let boot =
            fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default().trim().to_owned();
        let (directory, started_at) = (covered.metadata()?, SystemClock.now().0 as i64);
        let stem = format!("{PREFIX}{boot}.{volume}.{}.{}.", directory.dev(), directory.ino());
        lock_range(&covered, libc::F_OFD_SETLK, libc::F_RDLCK, started_at, 1)?;
        // Other machines could see the list there, and a write to it could wait for a network.
        let is_remote = [libc::FUSE_SUPER_MAGIC, libc::NFS_SUPER_MAGIC].contains(&fstatfs(&covered)?.f_type);
        let mut places = Vec::from_iter(File::open(ELSEWHERE));
        if !is_remote {
            places.insert(0, covered.try_clone()?);
        }
        Ok(Self { mount_point, covered, places, boot, stem, started_at, slots: Mutex::default() })
    }

    /// Must succeed before a program is told that it has a lock.
    pub(crate) fn add(&self, owner: FileLockOwner, file: LockedFile) -> io::Result<()> {
        let LockedFile { inode, node, user, taker, is_flock, opening } = file;
        let lock = (inode, owner);
        let slots = &mut *self.slots.lock();
        let slots = match slots {
            Some(slots) => slots,
            None => slots.insert(Slots::new(self.create()?)),
        };
        if slots.contains(&lock) {
            return Ok(());
        }
        // A successor takes its byte and then reads the list, so one of the two sees the other.
        let mut listed = slots.set(
            lock,
            [
                inode.0,
                node.0,
                user.into(),
                taker.into(),
                is_flock.into(),
                opening.thread.into(),
                opening.at,
                0,
            ],
        );
        if self.has_mount_among(self.started_at + 1, 0) && !self.mount_point.is_in_place() {
            listed = Err(io::Error::other("a newer mount has taken this one's place; open the file again"));
        }
        listed.inspect_err(|_| slots.clear(&lock))
    }

    pub(crate) fn remove(&self, lock: Lock) {
        if let Some(slots) = &mut *self.slots.lock() {
            slots.clear(&lock);
        }
    }

    /// Removes the list, unless there is a lock on it.
    pub(crate) fn tidy(&self) {
        let slots = &mut *self.slots.lock();
        if slots.take_if(|slots| slots.is_empty()).is_some() {
            self.unlink(&self.name());
        }
    }

    fn name(&self) -> CString {
        let (major, minor) = self.mount_point.device;
        CString::new(format!("{}{}.{major}.{minor}", self.stem, self.started_at)).unwrap_or_default()
    }

    fn create(&self) -> io::Result<File> {
        let create_in = |place| {
            let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
            let file = File::from(openat(place, self.name(), flags, Mode::RUSR)?);
            fchmod(&file, Mode::from(0o644))?;
            // A full disk must show now, while there is another place to try.
            file.write_all_at(&[0; 4096], 0).inspect_err(|_| self.unlink(&self.name())).map(|()| file)
        };
        let none = Err(io::ErrorKind::NotFound.into());
        self.places.iter().fold(none, |created, place| created.or_else(|_| create_in(place))).map_err(
            |error| {
                io::Error::other(format!("cannot list it under the mount point or in {ELSEWHERE}: {error}"))
            },
        )
    }

    fn unlink(&self, name: &CString) {
        for place in &self.places {
            _ = unlinkat(place, name, AtFlags::empty());
        }
    }

    /// Whether a mount lives that started within this range of times. A length of zero means all the rest.
    fn has_mount_among(&self, start: i64, length: i64) -> bool {
        lock_range(&self.covered, libc::F_OFD_GETLK, libc::F_WRLCK, start, length)
            .is_ok_and(|it| it != libc::F_UNLCK)
    }

    /// Finds the lists of earlier mounts, and removes those from before the machine's last start.
    pub(super) fn predecessors(&self) -> io::Result<Vec<Predecessor>> {
        let mut found = Vec::new();
        for place in &self.places {
            for entry in Dir::read_from(place)? {
                let name = entry?.file_name().to_owned();
                match name.to_bytes().strip_prefix(PREFIX.as_bytes()) {
                    Some(rest) if rest.starts_with(self.boot.as_bytes()) => {
                        found.extend(self.open(place, name))
                    }
                    Some(_) => self.unlink(&name),
                    None => {}
                }
            }
        }
        Ok(found)
    }

    fn open(&self, place: &File, name: CString) -> Option<Predecessor> {
        let mut parts = name.to_str().ok()?.strip_prefix(&self.stem)?.split('.');
        let started_at = parts.next()?.parse().ok()?;
        let device = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
        let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let file = File::from(openat(place, &name, flags, Mode::empty()).ok()?);
        // Only somebody who could have mounted here can have kept a list.
        let (list, covered) = (file.metadata().ok()?, self.covered.metadata().ok()?);
        let may_mount =
            [0, geteuid().as_raw(), covered.uid()].contains(&list.uid()) || covered.mode() & 0o022 != 0;
        (list.is_file() && may_mount).then_some(Predecessor { file, name, started_at, device })
    }

    pub(super) fn has_live_locks(&self, old: &Predecessor) -> bool {
        self.has_mount_among(old.started_at, 1) && !old.rows().is_empty()
    }

    /// The files on an earlier mount's list. It has none open if this mount has been given its device number.
    pub(super) fn sought(&self, old: &Predecessor, own: Device) -> Sought {
        let origin = if self.has_mount_among(old.started_at, 1) { Origin::Detached } else { Origin::Dead };
        let file = |[inode, node, user, taker, is_flock, thread, at, _]: [u64; 8]| LockedFile {
            inode: InodeId(inode),
            node: INodeNo(node),
            user: user as u32,
            taker: taker as u32,
            is_flock: is_flock != 0,
            opening: Opening { thread: thread as u32, at },
        };
        Sought::new(origin, old.device, old.rows().into_iter().filter(|_| old.device != own).map(file))
    }

    pub(super) fn dismiss(&self, old: &Predecessor) {
        if !self.has_mount_among(old.started_at, 1) {
            self.unlink(&old.name);
        }
    }
}

impl Predecessor {
    fn rows(&self) -> Vec<[u64; 8]> {
        io::Seek::rewind(&mut &self.file).and_then(|()| read_rows(&self.file)).unwrap_or_default()
    }
}

/// Makes an `fcntl` call about a lock, and gives the kind of lock in its answer.
fn lock_range(file: &File, command: i32, kind: i32, start: i64, length: i64) -> io::Result<i32> {
    let mut lock = libc::flock { l_type: kind as _, l_whence: 0, l_start: start, l_len: length, l_pid: 0 };
    // SAFETY: the file is open, and `lock` is what these commands read and write.
    let result = unsafe { libc::fcntl(file.as_raw_fd(), command, &mut lock) };
    if result == 0 { Ok(lock.l_type.into()) } else { Err(io::Error::last_os_error()) }
}
