//! Mounts as `fuseblk` on a kernel that passes a `syncfs` on to no other type.
//!
//! That type needs a block device, which it never reads. So each mount gets a loop device of one page, which the kernel
//! frees with the file system, however the mount ends.
//!
//! Whoever lets go of such a file system last waits, even after `SIGKILL`, until the mount has answered `FUSE_DESTROY`. That
//! would be an `umount` of a paused mount. Or it would be the mount itself, killed as the last process of its mount
//! namespace, which it leaves before it closes the device. So the mount keeps a **pin**, a detached copy of itself, for as
//! long as its namespace has the volume. A process that exits lets go of that after the device.

use std::ffi::CString;
use std::fs::{self, File};
use std::io::{self, Read, Seek};
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use fuser::InitFlags;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{CWD, FileType, MemfdFlags, Mode, makedev, memfd_create, mknodat, symlinkat};
use rustix::mount::{MountFlags, UnmountFlags, unmount};
use rustix::process::{fchdir, getegid, geteuid};
use rustix::thread::{UnshareFlags, unshare_unsafe};
use sixfold_protocol::IO_BYTES_MAX;

use crate::kernel::{behaviour, page_bytes};
use crate::mount_point::{MountPoint, device_of, mount_nowhere};
use crate::quirks::searches::mounts_in;
use crate::{DEVICE, Options};

const NAME: &str = "device";
const LOOP_MAJOR: u32 = 7;
const LOOP_CTL_GET_FREE: libc::Ioctl = 0x4C82;
const LOOP_CONFIGURE: libc::Ioctl = 0x4C0A;
const LO_FLAGS_AUTOCLEAR: u32 = 4;
const TURN_AWAITED_FOR: Duration = Duration::from_secs(5);
/// How often a mount looks at its path, if it cannot watch the table of mounts.
const LOOKS_EVERY: Duration = Duration::from_millis(200);

/// Older kernels have each `close` on a `fuseblk` mount wait for its `RELEASE`.
pub(crate) fn is_needed() -> bool {
    !behaviour().offers.contains(InitFlags::FUSE_HAS_SYNCFS) && behaviour().releases_in_background
}

/// While this is open, the device cannot pass to another mount.
pub(crate) struct LoopDevice {
    pub(crate) number: u32,
    _open: File,
}

impl LoopDevice {
    pub(crate) fn attach() -> io::Result<Self> {
        let control = File::open("/dev/loop-control")?;
        // Mounts that start together are all offered the same device, so they take turns. A paused one is not waited for.
        let began = Instant::now();
        while control.try_lock().is_err() && began.elapsed() < TURN_AWAITED_FOR {
            thread::sleep(TURN_AWAITED_FOR / 1000);
        }
        let backing = File::from(memfd_create("sixfold", MemfdFlags::CLOEXEC)?);
        backing.set_len(page_bytes())?;
        // The kernel's `loop_config`, with its descriptor and its flags.
        let mut config = [0_u32; 76];
        (config[0], config[15]) = (backing.as_raw_fd() as u32, LO_FLAGS_AUTOCLEAR);
        loop {
            // SAFETY: this takes no argument.
            let free = unsafe { libc::ioctl(control.as_raw_fd(), LOOP_CTL_GET_FREE) };
            let number = u32::try_from(free).map_err(|_| io::Error::last_os_error())?;
            let open = with_device(number, NAME, || File::options().read(true).write(true).open(NAME))?;
            // SAFETY: the kernel only reads, and no more than the array has.
            if unsafe { libc::ioctl(open.as_raw_fd(), LOOP_CONFIGURE, config.as_ptr()) } == 0 {
                return Ok(Self { number, _open: open });
            }
            // Another process may have been quicker.
            let error = io::Error::last_os_error();
            if error.raw_os_error() != Some(libc::EBUSY) {
                return Err(error);
            }
        }
    }

    /// Gives the mount's descriptor of `/dev/fuse`. The table of mounts shows `source`, and `at` must be absolute.
    pub(crate) fn mount(&self, source: &str, at: &Path, options: &Options) -> io::Result<(OwnedFd, Pin)> {
        let channel = File::options().read(true).write(true).open(DEVICE)?;
        let mut flags = MountFlags::NOATIME;
        flags.set(MountFlags::RDONLY, options.read_only);
        flags.set(MountFlags::NOEXEC, options.no_exec);
        flags.set(MountFlags::NOSUID, !options.set_id);
        flags.set(MountFlags::NODEV, !options.devices);
        let (fd, user, group, page) =
            (channel.as_raw_fd(), geteuid().as_raw(), getegid().as_raw(), page_bytes());
        let terms = CString::new(format!(
            "fd={fd},rootmode=40000,user_id={user},group_id={group},subtype=sixfold,default_permissions,allow_other,\
             max_read={IO_BYTES_MAX},blksize={page}"
        ))?;
        with_device(self.number, source, || {
            Ok(rustix::mount::mount(source, at, "fuseblk", flags, &*terms)?)
        })?;
        let copy = mount_again(self.number)?;
        Ok((channel.into(), Pin { at: at.into(), copy: Some(copy) }))
    }
}

/// Mounts the file system that is on a loop device again, attached nowhere.
pub(crate) fn mount_again(number: u32) -> io::Result<OwnedFd> {
    // The kernel refuses whichever mode the file system does not have now.
    let mount = |mode| mount_nowhere("fuseblk", &[("source", NAME), (mode, "")]);
    with_device(number, NAME, || Ok(mount("rw").or_else(|_| mount("ro"))?))
}

/// Runs `work` in a directory where `name` is a loop device. The kernel takes a mount's source for the path of its device.
fn with_device<T: Send>(
    number: u32,
    name: &str,
    work: impl FnOnce() -> io::Result<T> + Send,
) -> io::Result<T> {
    let (folder, path) = (mount_nowhere("tmpfs", &[])?, format!("/dev/loop{number}"));
    if Path::new(&path).exists() {
        symlinkat(path, &folder, name)?;
    } else {
        // A container's `/dev` gets no new devices.
        let listed = fs::read_to_string(format!("/sys/block/loop{number}/dev"))?;
        let minor = listed.trim().split_once(':').and_then(|(_, minor)| minor.parse().ok());
        let device = makedev(LOOP_MAJOR, minor.ok_or(io::ErrorKind::InvalidData)?);
        mknodat(&folder, name, FileType::BlockDevice, Mode::RUSR | Mode::WUSR, device)?;
    }
    let work_there = || {
        // SAFETY: the thread goes on sharing its parent's descriptors.
        unsafe { unshare_unsafe(UnshareFlags::FS) }?;
        fchdir(&folder)?;
        work()
    };
    thread::scope(|scope| {
        thread::Builder::new().spawn_scoped(scope, work_there)?.join().expect("mounting does not panic")
    })
}

/// If this is dropped, the mount has failed to start, and is taken off its path.
pub(crate) struct Pin {
    at: PathBuf,
    copy: Option<OwnedFd>,
}

impl Pin {
    /// The mount must be answering requests from now on.
    pub(crate) fn keep_until_unmounted(mut self, mount_point: Arc<MountPoint>) -> io::Result<()> {
        let (copy, table) = (self.copy.take(), File::open("/proc/self/mountinfo").ok());
        let keep = move || {
            let is_listed = |table: &File| lists(table, &mount_point);
            while mount_point.is_in_place() || table.as_ref().is_some_and(is_listed) {
                match &table {
                    Some(table) => _ = poll(&mut [PollFd::new(table, PollFlags::PRI)], None),
                    None => thread::sleep(LOOKS_EVERY),
                }
            }
            drop(copy);
        };
        thread::Builder::new().name("pin".into()).spawn(keep).map(drop)
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        if self.copy.as_ref().is_some_and(|copy| device_of(copy, "") == device_of(CWD, &self.at)) {
            _ = unmount(&self.at, UnmountFlags::FORCE | UnmountFlags::DETACH);
        }
    }
}

/// Whether the volume is still mounted under another mount, or at another path.
fn lists(mut table: &File, mount_point: &MountPoint) -> bool {
    let mut rows = Vec::new();
    _ = table.rewind().and_then(|()| table.read_to_end(&mut rows));
    mounts_in(&rows, mount_point.device).any(|row| row.is_of_volume)
}
