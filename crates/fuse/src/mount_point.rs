//! Tells a mount from whatever else may be at its path, so that it never unmounts anything but itself.
//!
//! After `umount -l` a mount lives on until its last file is closed, and a new one usually takes its place. If the old
//! one then unmounted its path, programs would go on to write to the local disk.

use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags, fstatfs, open, openat, statx};
use rustix::io::Errno;
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, UnmountFlags, fsconfig_create, fsmount, fsopen, unmount,
};

/// Where the FUSE control file system is usually mounted.
pub(crate) const CONTROL: &str = "/sys/fs/fuse/connections";
const CONTROL_MAGIC: rustix::fs::FsWord = 0x6573_5543;

/// A file system's major and minor device numbers.
pub(crate) type Device = (u32, u32);

/// Where a volume was mounted.
pub(crate) struct MountPoint {
    pub(crate) path: PathBuf,
    pub(crate) device: Device,
    /// The mount's descriptor of `/dev/fuse`.
    channel: OwnedFd,
}

impl MountPoint {
    /// `path` must be absolute, and the volume just mounted there.
    pub(crate) fn new(path: PathBuf, channel: OwnedFd) -> io::Result<Self> {
        Ok(Self { device: Top::at(&path)?.device()?, path, channel })
    }

    /// Whether the kernel still sends this mount its requests.
    pub(crate) fn is_connected(&self) -> bool {
        let mut polled = [PollFd::new(&self.channel, PollFlags::empty())];
        poll(&mut polled, Some(&Timespec::default())).is_ok() && !polled[0].revents().contains(PollFlags::ERR)
    }

    /// Whether its path still leads to it.
    pub(crate) fn is_in_place(&self) -> bool {
        device_of(CWD, &self.path) == Ok(self.device)
    }

    /// Unmounts the volume, unless it has been taken off its path or covered.
    pub(crate) fn unmount(&self) -> io::Result<()> {
        let top = Top::at(&self.path).ok().filter(|top| top.device() == Ok(self.device));
        // This is asked last, because the device number is used again once the connection has ended.
        top.filter(|_| self.is_connected()).map_or(Ok(()), Top::detach)
    }
}

/// The mount that was uppermost at a path when it was looked at.
pub(crate) struct Top<'a> {
    path: &'a Path,
    root: OwnedFd,
}

impl<'a> Top<'a> {
    pub(crate) fn at(path: &'a Path) -> rustix::io::Result<Self> {
        Ok(Self { path, root: open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())? })
    }

    /// Whether the process that served it is gone.
    pub(crate) fn is_dead(&self) -> bool {
        // The kernel may answer a stat from its cache, but never a statfs.
        matches!(fstatfs(&self.root), Err(Errno::NOTCONN | Errno::CONNABORTED))
    }

    fn device(&self) -> rustix::io::Result<Device> {
        device_of(&self.root, "")
    }

    /// Unmounts it lazily. Through the descriptor, that cannot hit a mount which has taken its place since.
    pub(crate) fn detach(self) -> io::Result<()> {
        match unmount(format!("/proc/self/fd/{}", self.root.as_raw_fd()), UnmountFlags::DETACH) {
            // Somebody else has been quicker.
            Err(Errno::INVAL) if Self::at(self.path).and_then(|now| now.device()) != self.device() => Ok(()),
            // There is no `/proc`.
            Err(Errno::NOENT) => Ok(unmount(self.path, UnmountFlags::DETACH)?),
            Err(Errno::PERM) => match Command::new("fusermount3").arg("-uz").arg(self.path).status()? {
                status if status.success() => Ok(()),
                status => Err(io::Error::other(format!("fusermount3 failed ({status})"))),
            },
            result => Ok(result?),
        }
    }
}

/// With an empty mask the kernel sends no request, which there may be nobody to answer.
pub(crate) fn device_of(from: impl AsFd, path: impl AsRef<Path>) -> rustix::io::Result<Device> {
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    statx(from, path.as_ref(), flags, StatxFlags::empty()).map(|it| (it.stx_dev_major, it.stx_dev_minor))
}

/// The file that aborts a connection, unless nothing uses that mount any more. The descriptor stays with this
/// connection, whichever mount gets its device number later.
pub(crate) fn control_file((major, minor): Device) -> rustix::io::Result<Option<OwnedFd>> {
    let control = match open(CONTROL, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()) {
        Ok(control) if fstatfs(&control)?.f_type == CONTROL_MAGIC => control,
        // Root can have the control file system without attaching it anywhere.
        _ => {
            let context = fsopen("fusectl", FsOpenFlags::FSOPEN_CLOEXEC)?;
            fsconfig_create(&context)?;
            fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?
        }
    };
    let name = format!("{}/abort", major << 20 | minor);
    match openat(control, name, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty()) {
        Err(Errno::NOENT) => Ok(None),
        opened => opened.map(Some),
    }
}
