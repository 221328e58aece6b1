//! Tells a mount from whatever else may be at its path, so that it never unmounts anything but itself.
//!
//! After `umount -l` a mount lives on until its last file is closed, and a new one usually takes its place. If the old
//! one then unmounted its path, programs would go on to write to the local disk.

use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags, open, statx};
use rustix::io::Errno;
use rustix::mount::{UnmountFlags, unmount};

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
        matches!(rustix::fs::fstatfs(&self.root), Err(Errno::NOTCONN | Errno::CONNABORTED))
    }

    /// With an empty mask the kernel sends no request, which there may be nobody to answer.
    fn device(&self) -> rustix::io::Result<Device> {
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        statx(self.root.as_fd(), "", flags, StatxFlags::empty())
            .map(|it| (it.stx_dev_major, it.stx_dev_minor))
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
