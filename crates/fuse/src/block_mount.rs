//! Mounts as `fuseblk` on a kernel that passes a `syncfs` on to no other type.
//!
//! That type needs a block device, which it never reads. So each mount gets a loop device of one page, which the kernel
//! frees with the file system, however the mount ends.
//!
//! Whoever lets go of such a file system last waits, even after `SIGKILL`, until the mount has answered `FUSE_DESTROY`.
//!
//! - That must not be an `umount` of a paused mount. So the mount keeps a **pin,** a detached copy of itself, until it is unmounted.
//! - Nor may it be a thread of the mount that has yet to close the device. An exit leaves its mount namespace first, which may
//!   be the end of that. So each table of descriptors that has the device also holds the namespace.

use std::ffi::CString;
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::Barrier;
use std::thread;
use std::time::{Duration, Instant};

use fuser::InitFlags;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{
    AtFlags, CWD, FileType, MemfdFlags, Mode, StatxFlags, makedev, memfd_create, mknodat, statx, symlinkat,
};
use rustix::mount::{MountFlags, UnmountFlags, unmount};
use rustix::process::{fchdir, getegid, geteuid};
use rustix::thread::{UnshareFlags, unshare_unsafe};
use sixfold_protocol::IO_BYTES_MAX;

use crate::Options;
use crate::devices::{DEVICE, Device, device_of, mount_nowhere};
use crate::kernel::{behaviour, give_up_descriptors, hold_mount_namespace, page_bytes};

const NAME: &str = "device";
const LOOP_MAJOR: u32 = 7;
const LOOP_CTL_GET_FREE: libc::Ioctl = 0x4C82;
const LOOP_CONFIGURE: libc::Ioctl = 0x4C0A;
const LO_FLAGS_AUTOCLEAR: u32 = 4;
const TURN_AWAITED_FOR: Duration = Duration::from_secs(5);

/// Older kernels have each `close` on a `fuseblk` mount wait for its `RELEASE`.
pub(crate) fn is_needed() -> bool {
    !behaviour().offers.contains(InitFlags::FUSE_HAS_SYNCFS) && behaviour().releases_in_background
}

/// Whether a mount is known to get the request, as one type or the other.
pub(crate) fn hears_of_syncfs() -> bool {
    behaviour().releases_in_background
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
        hold_mount_namespace();
        with_device(self.number, source, || {
            Ok(rustix::mount::mount(source, at, "fuseblk", flags, &*terms)?)
        })?;
        let pin =
            Pin { at: at.into(), device: Some(device_of(CWD, at)?), copy: mount_again(self.number).ok() };
        Ok((channel.into(), pin))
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
    device: Option<Device>,
    copy: Option<OwnedFd>,
}

impl Pin {
    /// The mount must be answering requests from now on. Where it has got no copy or cannot see its unmount, it keeps no pin.
    pub(crate) fn keep_until_unmounted(mut self) -> io::Result<()> {
        const MNT_ID_UNIQUE: StatxFlags = StatxFlags::from_bits_retain(0x4000);
        let id = statx(CWD, &self.at, AtFlags::STATX_DONT_SYNC, MNT_ID_UNIQUE)?.stx_mnt_id;
        self.device = None;
        let (copy, table) = (self.copy.take(), File::open("/proc/self/mountinfo"));
        let keep = move || {
            while let Ok(table) = &table
                && is_mounted(id)
            {
                _ = poll(&mut [PollFd::new(table, PollFlags::PRI)], None);
            }
            copy.into_iter().for_each(close_apart);
        };
        thread::Builder::new().name("pin".into()).spawn(keep).map(drop)
    }
}

/// Lets go of a copy of the mount last on a thread that lacks the device, which a kill can therefore still close.
fn close_apart(copy: OwnedFd) {
    let (number, steps) = (copy.as_raw_fd(), Barrier::new(2));
    let keep = || {
        _ = give_up_descriptors(&[number]);
        steps.wait();
        steps.wait();
    };
    thread::scope(|scope| {
        if thread::Builder::new().name("pin".into()).spawn_scoped(scope, keep).is_ok() {
            steps.wait();
            drop(copy);
            steps.wait();
        }
    });
}

impl Drop for Pin {
    fn drop(&mut self) {
        if self.device.is_some_and(|own| device_of(CWD, &self.at) == Ok(own)) {
            _ = unmount(&self.at, UnmountFlags::FORCE | UnmountFlags::DETACH);
        }
    }
}

/// A look at the path would make the mount busy for a moment, and so could fail an `umount`.
fn is_mounted(id: u64) -> bool {
    const SYS_STATMOUNT: libc::c_long = libc::SYS_open_tree + 29;
    // The kernel's `mnt_id_req`, which asks for no field, and room for its `statmount`.
    let (request, mut answer) = (MountRequest { size: 24, spare: 0, id, fields: 0 }, [0_u64; 128]);
    // SAFETY: both are as long as they are said to be.
    unsafe {
        libc::syscall(SYS_STATMOUNT, &raw const request, answer.as_mut_ptr(), size_of_val(&answer), 0) == 0
    }
}

#[repr(C)]
struct MountRequest {
    size: u32,
    spare: u32,
    id: u64,
    fields: u64,
}
