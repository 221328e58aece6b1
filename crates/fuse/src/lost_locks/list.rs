//! Tells the volume's other mounts on this machine which files this one's programs have locked.
//!
//! A dead mount's descriptors fail, but a program may go on by path. So each lock is listed before its program hears of it. One
//! copy of the list lies in the directory that the mount covers, where a successor finds it from any container. Another lies
//! where a mount on any other directory finds it. A list is locked for as long as its mount lives.
//!
//! A list can stop a mount, so only those of root and of the mount's own user count.
//!
//! Each mount also locks one byte of the covered directory, whose offset is the time of its start. That tells a mount that has been
//! detached when to grant no more locks.

use std::ffi::CString;
use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;

use fuser::INodeNo;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, Dir, Mode, OFlags, fchmod, fstatfs, openat, unlinkat};
use rustix::process::geteuid;
use sixfold_fs::inode::FileLockOwner;
use sixfold_protocol::{Clock, InodeId};
use sixfold_transport::SystemClock;

use super::Fate;
use super::holders::{LockedFile, Origin, Sought, has_ended};
use super::local_locks::{is_locked, lock_range};
use crate::devices::Device;
use crate::handles::Opening;
use crate::mount_point::MountPoint;
use crate::mount_table::SOURCE_PREFIX;
use crate::slots::{Slots, read_rows};

/// The directories that all the machine's mounts share. Users cannot fill the first, nor write there.
const COMMON_PLACES: [&str; 2] = ["/run", "/dev/shm"];
const PREFIX: &str = ".sixfold-locks.";
/// The inode number of the PID namespace from which every process can be seen.
const FIRST_PID_NAMESPACE: u64 = 0xEFFF_FFFC;

type Lock = (InodeId, FileLockOwner);

pub(crate) struct LockList {
    mount_point: Arc<MountPoint>,
    covered: File,
    /// The directories in which lists may lie. The first of each group that can take a copy gets one.
    places: [Vec<File>; 2],
    own: ListName,
    /// The volume's name in the table of mounts.
    source: String,
    /// Empty until the first lock.
    copies: Mutex<Vec<ListCopy>>,
}

struct ListCopy {
    rows: Slots<Lock, 8>,
    place: File,
}

/// What a list's name says of its mount.
struct ListName {
    text: CString,
    /// Identifies the run of the machine.
    boot: String,
    volume: String,
    /// The device and the inode of the covered directory.
    directory: (u64, u64),
    started_at: i64,
    device: Device,
    /// Release 0.2.0 locks only its byte of the directory. Its names lack the random end that keeps others from taking them first.
    is_locked: bool,
    /// Releases before 0.3.0 name none of these three.
    machine: String,
    pid_namespace: Option<u64>,
    /// The mount's place in its [`Fate`].
    slot: Option<usize>,
}

/// An earlier mount that has left a list.
pub(super) struct Predecessor {
    file: File,
    name: ListName,
}

impl ListName {
    fn parse(text: &str) -> Option<Self> {
        let parts = Vec::from_iter(text.strip_prefix(PREFIX)?.split('.'));
        let [boot, volume, disk, inode, started_at, major, minor, ref rest @ ..] = parts[..] else {
            return None;
        };
        Some(Self {
            text: CString::new(text).ok()?,
            boot: boot.into(),
            volume: volume.into(),
            directory: (disk.parse().ok()?, inode.parse().ok()?),
            started_at: started_at.parse().ok()?,
            device: (major.parse().ok()?, minor.parse().ok()?),
            is_locked: !rest.is_empty(),
            machine: rest.get(1).copied().unwrap_or_default().into(),
            pid_namespace: rest.get(2).and_then(|it| it.parse().ok()),
            slot: rest.get(3).and_then(|it| it.parse().ok()),
        })
    }
}

impl LockList {
    /// `covered` is the mount point's directory, as it was opened before mounting.
    pub(crate) fn new(
        mount_point: Arc<MountPoint>,
        covered: File,
        (volume, machine): (&str, &str),
        fate: &Fate,
    ) -> io::Result<Self> {
        let boot =
            fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default().trim().to_owned();
        let (directory, started_at) = (covered.metadata()?, SystemClock.now().0 as i64);
        let (disk, inode, (major, minor)) = (directory.dev(), directory.ino(), mount_point.device);
        let end = RandomState::new().hash_one(());
        let (namespace, slot) = (fs::metadata("/proc/self/ns/pid").map_or(0, |it| it.ino()), fate.slot);
        let name = format!(
            "{PREFIX}{boot}.{volume}.{disk}.{inode}.{started_at}.{major}.{minor}.{end:x}.{machine}.{namespace}.{slot}"
        );
        let own = ListName::parse(&name).ok_or(io::ErrorKind::InvalidFilename)?;
        lock_range(&covered, libc::F_OFD_SETLK, libc::F_RDLCK, started_at, 1)?;
        // Other machines could see the list there, and a write to it could wait for a network.
        let is_remote = [libc::FUSE_SUPER_MAGIC, libc::NFS_SUPER_MAGIC].contains(&fstatfs(&covered)?.f_type);
        let common = Vec::from_iter(COMMON_PLACES.into_iter().flat_map(File::open));
        let places = [if is_remote { Vec::new() } else { vec![covered.try_clone()?] }, common];
        let source = format!("{SOURCE_PREFIX}{volume}");
        Ok(Self { mount_point, covered, places, own, source, copies: Mutex::default() })
    }

    /// Must succeed before a program is told that it has a lock.
    pub(crate) fn add(&self, owner: FileLockOwner, file: LockedFile) -> io::Result<()> {
        let LockedFile { inode, node, user, taker, is_flock, opening } = file;
        let (lock, copies) = ((inode, owner), &mut *self.copies.lock());
        if copies.is_empty() {
            *copies = self.create()?;
        }
        if copies.iter().any(|copy| copy.rows.contains(&lock)) {
            return Ok(());
        }
        let [user, taker, thread] = [user, taker, opening.thread].map(u64::from);
        let access = opening.access.map_or(0, |mode| mode as u64 + 1);
        let row = [inode.0, node.0, user, taker, is_flock.into(), thread, opening.at, access << 32];
        // A successor takes its byte and then reads the list, so one of the two sees the other.
        let mut listed = self.set_in_all(copies, lock, row);
        if self.has_mount_among(self.own.started_at + 1, 0) && !self.mount_point.is_in_place() {
            listed = Err(io::Error::other("a newer mount has taken this one's place; open the file again"));
        }
        listed.inspect_err(|_| copies.iter_mut().for_each(|copy| copy.rows.clear(&lock)))
    }

    /// The copy under the mount point is removed if it has no room, since a successor would believe an incomplete one. The common
    /// copy comes last. No lock can do without that, or the running mounts would miss its holder.
    fn set_in_all(&self, copies: &mut Vec<ListCopy>, lock: Lock, row: [u64; 8]) -> io::Result<()> {
        for index in (0..copies.len()).rev() {
            if let Err(error) = copies[index].rows.set(lock, row) {
                if index + 1 == copies.len() {
                    return Err(error);
                }
                unlinkat(&copies[index].place, &self.own.text, AtFlags::empty())?;
                copies.remove(index);
            }
        }
        Ok(())
    }

    pub(crate) fn remove(&self, lock: Lock) {
        self.copies.lock().iter_mut().for_each(|copy| copy.rows.clear(&lock));
    }

    /// Removes the list, unless there is a lock on it.
    pub(crate) fn tidy(&self) {
        let copies = &mut *self.copies.lock();
        if copies.iter().all(|copy| copy.rows.is_empty()) {
            self.unlink(&self.own);
            copies.clear();
        }
    }

    fn create(&self) -> io::Result<Vec<ListCopy>> {
        let create_in = |place: &File| {
            let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
            let file = File::from(openat(place, &self.own.text, flags, Mode::RUSR)?);
            let prepare = || {
                lock_range(&file, libc::F_OFD_SETLK, libc::F_WRLCK, 0, 0)?;
                fchmod(&file, Mode::from(0o644))?;
                // A full disk must show now, while there is another place to try.
                file.write_all_at(&[0; 4096], 0)
            };
            prepare().inspect_err(|_| _ = unlinkat(place, &self.own.text, AtFlags::empty()))?;
            io::Result::Ok(ListCopy { rows: Slots::new(file), place: place.try_clone()? })
        };
        let create_among = |places: &Vec<File>| {
            let none = Err(io::ErrorKind::NotFound.into());
            places.iter().fold(none, |created, place| created.or_else(|_| create_in(place)))
        };
        match self.places.each_ref().map(create_among) {
            [_, Err(error)] => {
                self.unlink(&self.own);
                Err(io::Error::other(format!("cannot list it in {}: {error}", COMMON_PLACES.join(" or "))))
            }
            copies => Ok(copies.into_iter().flatten().collect()),
        }
    }

    fn unlink(&self, name: &ListName) {
        for place in self.places.iter().flatten() {
            _ = unlinkat(place, &name.text, AtFlags::empty());
        }
    }

    /// Whether a mount lives that started within this range of times. A length of zero means all the rest.
    fn has_mount_among(&self, start: i64, length: i64) -> bool {
        is_locked(&self.covered, start, length)
    }

    /// The lists of the mounts that this one has replaced on its directory, and of its machine's dead ones.
    pub(super) fn predecessors(&self) -> io::Result<Vec<Predecessor>> {
        self.find(|old| {
            old.name.directory == self.own.directory
                || old.name.machine == self.own.machine && !self.lives(old)
        })
    }

    /// The lists of the neighbours that have had a slot. One that is dying may unlock its slot before its list.
    pub(super) fn left_in(&self, slot: usize) -> io::Result<Vec<Predecessor>> {
        self.find(|old| old.name.machine == self.own.machine && old.name.slot == Some(slot))
    }

    /// Chooses among the lists of the volume's other mounts. Removes those that no longer matter.
    fn find(&self, is_wanted: impl Fn(&Predecessor) -> bool) -> io::Result<Vec<Predecessor>> {
        let mut found = Vec::<Predecessor>::new();
        for place in self.places.iter().flatten() {
            for entry in Dir::read_from(place)? {
                let name = entry?
                    .file_name()
                    .to_str()
                    .ok()
                    .and_then(ListName::parse)
                    .filter(|it| it.text != self.own.text);
                let Some(old) = name.and_then(|name| Predecessor::open(place, name)) else { continue };
                let ListName { boot, volume, device, .. } = &old.name;
                // A device number is given out again only when its mount's last file has been closed.
                if *boot != self.own.boot
                    || *device == self.own.device
                    || !self.lives(&old) && has_ended(*device)
                {
                    self.unlink(&old.name);
                } else if *volume == self.own.volume
                    && is_wanted(&old)
                    && !found.iter().any(|other| other.is_same_as(&old))
                {
                    found.push(old);
                }
            }
        }
        Ok(found)
    }

    /// Only a list's owner can lock it to write, so nobody else can feign that.
    pub(super) fn lives(&self, old: &Predecessor) -> bool {
        match old.name.is_locked {
            true => lock_range(&old.file, libc::F_OFD_GETLK, libc::F_RDLCK, 0, 0)
                .is_ok_and(|it| it != libc::F_UNLCK),
            false => old.name.directory != self.own.directory || self.has_mount_among(old.name.started_at, 1),
        }
    }

    /// Whether a process may still count on a lock of that mount's. The `known` holders are looked at first.
    pub(super) fn is_held(&self, old: &Predecessor, known: &[u32]) -> bool {
        let ours = self.own.pid_namespace;
        let sees_its_programs =
            ours == Some(FIRST_PID_NAMESPACE) || old.name.pid_namespace.is_none_or(|it| Some(it) == ours);
        // One that is found dead here is still dead when its files are sought.
        let (lives, sought) = (self.lives(old), self.sought(old));
        !sought.is_void() && (lives || !sees_its_programs || sought.has_holder(known))
    }

    /// The files on an earlier mount's list.
    pub(super) fn sought(&self, old: &Predecessor) -> Sought<'_> {
        let origin = if self.lives(old) { Origin::Detached } else { Origin::Dead(&self.source) };
        let file = |[inode, node, user, taker, is_flock, thread, at, access]: [u64; 8]| LockedFile {
            inode: InodeId(inode),
            node: INodeNo(node),
            user: user as u32,
            taker: taker as u32,
            is_flock: is_flock != 0,
            opening: Opening {
                thread: thread as u32,
                at,
                access: (access >> 32).checked_sub(1).map(|it| it as i32),
            },
        };
        Sought::new(origin, old.name.device, old.rows().into_iter().map(file))
    }

    pub(super) fn dismiss(&self, old: &Predecessor) {
        if !self.lives(old) {
            self.unlink(&old.name);
        }
    }
}

impl Predecessor {
    /// Gives nothing for a file that another user could have made, linked or changed, or that its mount has yet to lock.
    fn open(place: &File, name: ListName) -> Option<Self> {
        let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let file = File::from(openat(place, &name.text, flags, Mode::empty()).ok()?);
        let list = file.metadata().ok()?;
        let is_ours = [0, geteuid().as_raw()].contains(&list.uid()) && list.mode() & 0o022 == 0;
        (list.is_file() && is_ours && list.nlink() == 1 && list.len() > 0).then_some(Self { file, name })
    }

    pub(super) fn is_same_as(&self, other: &Self) -> bool {
        self.name.text == other.name.text
    }

    fn rows(&self) -> Vec<[u64; 8]> {
        io::Seek::rewind(&mut &self.file).and_then(|()| read_rows(&self.file)).unwrap_or_default()
    }
}
