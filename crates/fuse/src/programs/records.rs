//! Tells the next mount which processes have lost file locks with this one.
//!
//! A dead mount's descriptors fail, but a program may go on by path through a new mount. So before a lock is granted, it is
//! noted in a file in memory, which the mount keeps locked for as long as it lives. A new mount of the volume reads the files
//! that are left. A process that is named there, and still has the dead mount's file open, has lost its lock.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, FlockOperation, StatxFlags, flock, makedev, statx};
use rustix::io::Errno;
use rustix::process::{Pid, geteuid, test_kill_process};
use sixfold_fs::inode::FileLockOwner;
use sixfold_protocol::InodeId;
use sixfold_protocol::hash::HashMap;

use super::proc::{Status, field};
use crate::mount_point::Device;
use crate::quirks::IS_PROC_OURS;

/// The mount's device, the file's inode and node, the taker, and the opener of a file with a `flock`. Zeros name nobody.
type Slot = [u64; 5];

/// This mount's record of its locks.
#[derive(Default)]
pub(super) struct Record {
    /// The name to give the file, until the first lock.
    name: Option<String>,
    file: Option<File>,
    slots: HashMap<(InodeId, FileLockOwner), (usize, Slot)>,
    free: Vec<usize>,
}

impl Record {
    pub(super) fn new(volume: &str, client: &str) -> Self {
        Self { name: Some(format!("{volume}.{client}")), ..Self::default() }
    }

    pub(super) fn note(
        &mut self,
        lock: (InodeId, FileLockOwner),
        device: Device,
        node: u64,
        heads: [u32; 2],
    ) {
        let slot = [makedev(device.0, device.1), lock.0.0, node, heads[0].into(), heads[1].into()];
        let known = self.slots.get(&lock).map(|(index, _)| *index);
        let index = known.or_else(|| self.free.pop()).unwrap_or(self.slots.len());
        if self.slots.insert(lock, (index, slot)) != Some((index, slot)) {
            self.write(index, slot);
        }
    }

    /// Notes that a process has left a lock to others.
    pub(super) fn leave(&mut self, lock: (InodeId, FileLockOwner), process: u32) {
        if let Some((index, slot)) = self.slots.get_mut(&lock) {
            slot[3..].iter_mut().filter(|head| **head == u64::from(process)).for_each(|head| *head = 0);
            let (index, slot) = (*index, *slot);
            self.write(index, slot);
        }
    }

    pub(super) fn erase(&mut self, lock: (InodeId, FileLockOwner)) {
        if let Some((index, _)) = self.slots.remove(&lock) {
            self.free.push(index);
            self.write(index, Slot::default());
        }
    }

    /// After a failure there is no record, since an old one could name a process that has unlocked.
    fn write(&mut self, index: usize, slot: Slot) {
        let mut write = || {
            if let Some(name) = self.name.take() {
                self.file = Some(create(&name)?);
            }
            let offset = (index * size_of::<Slot>()) as u64;
            self.file
                .as_ref()
                .map_or(Ok(()), |file| file.write_all_at(slot.map(u64::to_le_bytes).as_flattened(), offset))
        };
        if let Err(error) = write() {
            tracing::warn!(%error, "cannot record file locks in {:?}; end their programs before mounting again", place());
            _ = self.file.take().map(|file| file.set_len(0));
        }
    }
}

fn place() -> PathBuf {
    match geteuid().as_raw() {
        0 => "/run/sixfold-locks".into(),
        user => format!("/dev/shm/sixfold-locks-{user}").into(),
    }
}

/// The directory for this user's records, and the start of their names. A process id means nothing in another namespace.
fn directory() -> io::Result<(PathBuf, String)> {
    let (path, namespace) = (place(), fs::metadata("/proc/self/ns/pid")?.ino());
    let found = fs::symlink_metadata(&path)?;
    let is_private = found.is_dir() && found.uid() == geteuid().as_raw() && found.mode() & 0o077 == 0;
    if is_private { Ok((path, format!("{namespace}."))) } else { Err(Errno::PERM.into()) }
}

/// The file is locked before it gets its name, or a new mount could take it for a dead one's.
fn create(name: &str) -> io::Result<File> {
    _ = DirBuilder::new().mode(0o700).create(place());
    let (directory, prefix) = directory()?;
    let draft = directory.join(format!("new.{name}"));
    let file = File::create_new(&draft)?;
    flock(&file, FlockOperation::NonBlockingLockExclusive)?;
    fs::rename(draft, directory.join(prefix + name)).map(|()| file)
}

/// The processes that have lost locks with earlier mounts. Each has the files by their mount ids and numbers in `/proc`.
#[derive(Default)]
pub(crate) struct Survivors(HashMap<u32, HashMap<(u32, u64), LostFile>>);

#[derive(Clone, Copy)]
struct LostFile {
    inode: InodeId,
    /// The id in `/proc` can go to another mount once the file has been closed. This one cannot.
    mount: Option<u64>,
}

impl Survivors {
    /// Reads the records of dead mounts, and removes those that name nobody any more. That must come before mounting, which may
    /// use such a mount's device number again.
    pub(crate) fn find(volume: &str) -> Self {
        let mut all = Self::default();
        let Some((directory, prefix)) = directory().ok().filter(|_| *IS_PROC_OURS) else { return all };
        for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
            let name = entry.file_name();
            let Some(name) = name.to_str().and_then(|name| name.strip_prefix(&prefix)) else { continue };
            let Ok(found) = Self::named_in(&entry.path()) else { continue };
            if found.0.is_empty() {
                _ = fs::remove_file(entry.path());
            }
            for (process, files) in found.0.into_iter().filter(|_| name.starts_with(volume)) {
                tracing::warn!(
                    process,
                    "a program has lost file locks with an earlier mount, and can change nothing until it closes those files"
                );
                all.0.entry(process).or_default().extend(files);
            }
        }
        all
    }

    /// Fails if the record's mount is alive.
    fn named_in(record: &Path) -> io::Result<Self> {
        let (mut file, mut bytes) = (File::open(record)?, Vec::new());
        flock(&file, FlockOperation::NonBlockingLockShared)?;
        file.read_to_end(&mut bytes)?;
        let (mut device, mut named) = (0, HashMap::<u32, HashMap<u64, InodeId>>::default());
        for slot in bytes.as_chunks::<8>().0.as_chunks::<5>().0 {
            let [on, inode, node, taker, opener] = slot.map(u64::from_le_bytes);
            device = device.max(on);
            for head in [taker, opener].into_iter().filter_map(|id| Status::of(id as u32)) {
                named.entry(head.process).or_default().extend([inode, node].map(|it| (it, InodeId(inode))));
            }
        }
        let mut found = Self::default();
        for (process, numbers) in named {
            for (link, file) in descriptors(process) {
                // With an empty mask the kernel sends no request.
                let is_on_device = || {
                    statx(CWD, &link, AtFlags::STATX_DONT_SYNC, StatxFlags::empty())
                        .is_ok_and(|it| makedev(it.stx_dev_major, it.stx_dev_minor) == device)
                };
                if let Some(&inode) = numbers.get(&file.1).filter(|_| is_on_device()) {
                    found
                        .0
                        .entry(process)
                        .or_default()
                        .insert(file, LostFile { inode, mount: unique_mount_id(&link) });
                }
            }
        }
        Ok(found)
    }

    /// Whether any is left.
    pub(super) fn remain(&mut self) -> bool {
        let has_exited =
            |id: u32| Pid::from_raw(id as i32).is_none_or(|id| test_kill_process(id) == Err(Errno::SRCH));
        self.0.retain(|&process, _| !has_exited(process));
        !self.0.is_empty()
    }

    /// A file that a process still has open from its lost lock. A descriptor that moves can be missed once.
    pub(super) fn lost_by(&mut self, process: u32) -> Option<InodeId> {
        let files = self.0.get(&process)?;
        let is_lost = |(link, file): (PathBuf, _)| {
            let LostFile { inode, mount } = *files.get(&file)?;
            mount.zip(unique_mount_id(&link)).is_none_or(|(then, now)| then == now).then_some(inode)
        };
        let look = || descriptors(process).find_map(is_lost);
        let lost = look().or_else(look);
        if lost.is_none() {
            self.0.remove(&process);
        }
        lost
    }
}

/// Linux has had these since 6.8. The kernel sends no request for one.
fn unique_mount_id(link: &Path) -> Option<u64> {
    let wanted = StatxFlags::from_bits_retain(libc::STATX_MNT_ID_UNIQUE);
    let found = statx(CWD, link, AtFlags::STATX_DONT_SYNC, wanted).ok()?;
    (found.stx_mask & wanted.bits() != 0).then_some(found.stx_mnt_id)
}

/// Each of a process's descriptors, with its mount's id and its file's number.
fn descriptors(process: u32) -> impl Iterator<Item = (PathBuf, (u32, u64))> {
    fs::read_dir(format!("/proc/{process}/fdinfo")).into_iter().flatten().flatten().filter_map(move |entry| {
        let info = fs::read_to_string(entry.path()).ok()?;
        let file = (field(&info, "mnt_id:")?.parse().ok()?, field(&info, "ino:")?.parse().ok()?);
        Some((Path::new(&format!("/proc/{process}/fd")).join(entry.file_name()), file))
    })
}
