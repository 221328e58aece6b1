//! How the mount's own threads reach its nodes.
//!
//! The mount point may be covered or unmounted while programs go on using the volume. The kernel then mounts the same file
//! system again, attached nowhere, for whoever shows it the connection. Such a **private mount** has no others on it, and
//! never makes the mount point busy. But it keeps the file system alive, so none is held while no program has a file open.
//!
//! To mount again waits until no `syncfs` is under way, and that call waits for stores. So while any file has pages, one
//! thread **lends** its private mount to the others.

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::path::PathBuf;

use fuser::INodeNo;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags, openat, statx};
use rustix::mount::{OpenTreeFlags, open_tree};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use rustix::thread::gettid;
use sixfold_protocol::InodeId;
use sixfold_protocol::hash::HashMap;

use super::Goal;
use super::waiters::own_thread;
use crate::block_mount;
use crate::devices::{Device, mount_nowhere};
use crate::mount_point::MountPoint;

pub(super) struct Door {
    path: PathBuf,
    top: InodeId,
    /// Something else may have been mounted at the path since.
    device: Device,
    loop_device: Option<u32>,
    /// A descriptor of the connection. A thread needs it to open the top.
    pub(super) channel: RawFd,
    /// The threads that are using the mount now.
    threads: Mutex<HashMap<u32, Goal>>,
    /// A thread, and the number of a private top in its table of descriptors.
    lent: Mutex<Option<(Pid, RawFd)>>,
}

impl Door {
    pub(super) fn new(
        MountPoint { path, device, loop_device, .. }: &MountPoint,
        top: InodeId,
        channel: RawFd,
    ) -> Self {
        let loop_device = loop_device.as_ref().map(|it| it.number);
        let (threads, lent) = Default::default();
        Self { path: path.clone(), top, device: *device, loop_device, channel, threads, lent }
    }

    /// Says what this thread's requests are for, until it [leaves](Self::leave).
    pub(super) fn pursue(&self, goal: Goal) {
        self.threads.lock().insert(own_thread(), goal);
    }

    pub(super) fn leave(&self) {
        self.threads.lock().remove(&own_thread());
    }

    pub(super) fn goal_of(&self, thread: u32) -> Option<Goal> {
        self.threads.lock().get(&thread).cloned()
    }

    /// The top directory as a path, by the quickest way.
    pub(super) fn open_top(&self) -> Option<OwnedFd> {
        self.open_mount_point().or_else(|| self.borrow_top()).or_else(|| self.mount_again())
    }

    /// The same on a private mount.
    pub(super) fn open_private_top(&self) -> Option<OwnedFd> {
        let how =
            OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC | OpenTreeFlags::AT_EMPTY_PATH;
        let copy = self.open_mount_point().and_then(|top| open_tree(top, "", how).ok());
        copy.or_else(|| self.borrow_top()).or_else(|| self.mount_again())
    }

    /// This thread must keep `top` open until it lends none.
    pub(super) fn lend_top(&self, top: Option<&OwnedFd>) {
        *self.lent.lock() = top.map(|top| (gettid(), top.as_raw_fd()));
    }

    fn borrow_top(&self) -> Option<OwnedFd> {
        const PIDFD_THREAD: PidfdFlags = PidfdFlags::from_bits_retain(libc::O_EXCL as u32);
        let lent = self.lent.lock();
        let (thread, number) = (*lent)?;
        pidfd_getfd(pidfd_open(thread, PIDFD_THREAD).ok()?, number, PidfdGetfdFlags::empty()).ok()
    }

    fn open_mount_point(&self) -> Option<OwnedFd> {
        let top = openat(CWD, &self.path, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty());
        top.ok().filter(|top| self.is_of(top, self.top, INodeNo::ROOT))
    }

    fn mount_again(&self) -> Option<OwnedFd> {
        match self.loop_device {
            Some(number) => block_mount::mount_again(number).ok(),
            None => mount_nowhere("fuse", &[("fd", &self.channel.to_string())]).ok(),
        }
    }

    /// This sends no request. After a lookup the kernel shows an alias's own number.
    pub(super) fn is_of(&self, file: &OwnedFd, inode: InodeId, node: INodeNo) -> bool {
        statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::INO).is_ok_and(|seen| {
            (seen.stx_dev_major, seen.stx_dev_minor) == self.device
                && [inode.0, node.0].contains(&seen.stx_ino)
        })
    }

    /// A path will not do for [`open_node`].
    pub(super) fn enter(&self, top: &OwnedFd) -> io::Result<OwnedFd> {
        self.pursue(Goal::Reach);
        Ok(openat(top, ".", OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())?)
    }
}

/// Opens one of the kernel's nodes, whatever names it has, on the mount of an open file.
pub(super) fn open_node(
    beside: &OwnedFd,
    node: INodeNo,
    generation: u32,
    how: OFlags,
) -> io::Result<OwnedFd> {
    /// The kernel's `file_handle`, with what `fuse_encode_fh` puts in it.
    #[repr(C)]
    struct Handle {
        bytes: u32,
        kind: i32,
        node: [u32; 2],
        generation: u32,
    }
    const FILEID_INO64_GEN: i32 = 0x81;
    let node = [(node.0 >> 32) as u32, node.0 as u32];
    let handle = Handle { bytes: 12, kind: FILEID_INO64_GEN, node, generation };
    let flags = (how | OFlags::CLOEXEC).bits();
    // SAFETY: the handle is as long as it says, and a descriptor that is returned has no other owner.
    unsafe {
        match libc::syscall(libc::SYS_open_by_handle_at, beside.as_raw_fd(), &raw const handle, flags) {
            -1 => Err(io::Error::last_os_error()),
            descriptor => Ok(OwnedFd::from_raw_fd(descriptor as i32)),
        }
    }
}
