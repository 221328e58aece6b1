//! Tells a mount from whatever else may be at its path, so that it never unmounts anything but itself.
//!
//! After `umount -l` a mount lives on until its last file is closed, and a new one usually takes its place. If the old
//! one then unmounted its path, programs would go on to write to the local disk.

use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{CWD, Mode, OFlags, fstatfs, open, openat};
use rustix::io::{Errno, retry_on_intr};
use rustix::mount::{UnmountFlags, unmount};

use crate::block_mount::LoopDevice;
use crate::devices::{Device, device_of, mount_nowhere};
use crate::mount_table;

/// Where the FUSE control file system is usually mounted.
pub(crate) const CONTROL: &str = "/sys/fs/fuse/connections";
const CONTROL_MAGIC: rustix::fs::FsWord = 0x6573_5543;

/// Where a volume was mounted.
pub(crate) struct MountPoint {
    pub(crate) path: PathBuf,
    pub(crate) device: Device,
    /// The mount's descriptor of `/dev/fuse`.
    channel: OwnedFd,
    pub(crate) loop_device: Option<LoopDevice>,
}

/// Whether the kernel still sends requests on a channel, and takes notifications from it.
pub(crate) fn is_connected(channel: BorrowedFd) -> bool {
    let mut polled = [PollFd::new(&channel, PollFlags::empty())];
    poll(&mut polled, Some(&Timespec::default())).is_ok() && !polled[0].revents().contains(PollFlags::ERR)
}

impl MountPoint {
    /// `path` must be absolute, and the volume just mounted there.
    pub(crate) fn new(path: PathBuf, channel: OwnedFd, loop_device: Option<LoopDevice>) -> io::Result<Self> {
        Ok(Self { device: Top::at(&path)?.device()?, path, channel, loop_device })
    }

    /// Whether the kernel still sends this mount its requests.
    pub(crate) fn is_connected(&self) -> bool {
        is_connected(self.channel.as_fd())
    }

    /// Whether the connection ends within so many seconds.
    pub(crate) fn ends_within(&self, tv_sec: i64) -> bool {
        let mut polled = [PollFd::new(&self.channel, PollFlags::empty())];
        _ = retry_on_intr(|| poll(&mut polled, Some(&Timespec { tv_sec, tv_nsec: 0 })));
        !self.is_connected()
    }

    /// Its top directory as a path, unless something else has taken its place.
    pub(crate) fn open_top(&self) -> io::Result<OwnedFd> {
        let top = Top::at(&self.path)?;
        if top.device()? == self.device { Ok(top.root) } else { Err(Errno::BUSY.into()) }
    }

    /// Whether its path still leads to it.
    pub(crate) fn is_in_place(&self) -> bool {
        device_of(CWD, &self.path) == Ok(self.device)
    }

    /// Unmounts the volume, unless it has been taken off its path or covered. Gives false if it is in use, and so stays.
    pub(crate) fn unmount(&self) -> io::Result<bool> {
        // The connection is asked last, because the device number is used again once it has ended.
        if self.is_in_place() && self.is_connected() { unmount_unless_busy(&self.path) } else { Ok(true) }
    }
}

/// Whether the mount has gone. This must go by the path, since a descriptor would make the mount busy.
pub(crate) fn unmount_unless_busy(path: &Path) -> io::Result<bool> {
    match unmount(path, UnmountFlags::NOFOLLOW) {
        // Somebody else may have been quicker.
        Ok(()) | Err(Errno::INVAL) => Ok(true),
        Err(Errno::BUSY) => Ok(false),
        Err(error) => Err(error.into()),
    }
}

/// The mount that was uppermost at a path when it was looked at.
pub(crate) struct Top {
    path: PathBuf,
    root: OwnedFd,
}

impl Top {
    pub(crate) fn at(path: &Path) -> rustix::io::Result<Self> {
        Ok(Self { path: path.into(), root: open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())? })
    }

    /// What the table of mounts says that it was mounted from.
    pub(crate) fn source(&self) -> Option<String> {
        let ((major, minor), table) = (self.device().ok()?, fs::read("/proc/self/mountinfo").ok()?);
        let device = format!("{major}:{minor}");
        let row = mount_table::rows(&table).find(|row| row.device == device.as_bytes())?;
        Some(String::from_utf8_lossy(row.source).into())
    }

    /// Whether the process that served it is gone.
    pub(crate) fn is_dead(&self) -> bool {
        // The kernel may answer a stat from its cache, but never a statfs.
        matches!(fstatfs(&self.root), Err(Errno::NOTCONN | Errno::CONNABORTED))
    }

    pub(crate) fn device(&self) -> rustix::io::Result<Device> {
        device_of(&self.root, "")
    }

    /// Unmounts it lazily. Through the descriptor, that cannot hit a mount which has taken its place since.
    pub(crate) fn detach(self) -> io::Result<()> {
        match unmount(format!("/proc/self/fd/{}", self.root.as_raw_fd()), UnmountFlags::DETACH) {
            // Somebody else has been quicker.
            Err(Errno::INVAL) if Self::at(&self.path).and_then(|now| now.device()) != self.device() => Ok(()),
            // There is no `/proc`.
            Err(Errno::NOENT) => Ok(unmount(&self.path, UnmountFlags::DETACH)?),
            result => Ok(result?),
        }
    }
}

/// The file that aborts a connection, unless nothing uses that mount any more. The descriptor stays with this
/// connection, whichever mount gets its device number later.
pub(crate) fn control_file((major, minor): Device) -> rustix::io::Result<Option<OwnedFd>> {
    let control = match open(CONTROL, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()) {
        Ok(control) if fstatfs(&control)?.f_type == CONTROL_MAGIC => control,
        // Root can have the control file system without attaching it anywhere.
        _ => mount_nowhere("fusectl", &[])?,
    };
    let name = format!("{}/abort", major << 20 | minor);
    match openat(control, name, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty()) {
        Err(Errno::NOENT) => Ok(None),
        opened => opened.map(Some),
    }
}
