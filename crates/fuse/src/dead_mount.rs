//! Removes or replaces the mount that a killed process has left behind.
//!
//! Calls on a dead mount fail with `ENOTCONN`, which is safe. The directory beneath it is not: programs there take the
//! volume's files for missing, and write to the local disk. So root puts a new mount in place before the dead one goes.

use std::mem::ManuallyDrop;
use std::path::Path;
use std::{io, thread};

use rustix::fs::CWD;
use rustix::io::Errno;
use rustix::mount::{
    MountPropagationFlags, MoveMountFlags, OpenTreeFlags, mount_change, move_mount, open_tree,
};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use crate::MountError;
use crate::mount_point::Top;

/// Whether the process that served the mount at `at` is gone.
pub fn is_dead_mount(at: &Path) -> bool {
    dead_mount_at(at).is_some()
}

fn dead_mount_at(at: &Path) -> Option<Top> {
    Top::at(at).ok().filter(Top::is_dead)
}

/// Removes every dead mount at `at`.
pub fn clear_dead_mount(at: &Path) -> Result<(), MountError> {
    while let Some(dead) = dead_mount_at(at) {
        dead.detach().map_err(|_| MountError::DeadMount { at: at.into() })?;
    }
    Ok(())
}

/// Whether [`replace`] would work. It does not in a `chroot`, for one.
pub(crate) fn may_replace() -> bool {
    thread::spawn(leave_mount_namespace).join().is_ok_and(|left| left.is_ok())
}

/// Runs `mount`, which needs the directory `at` bare, in a mount namespace of its own. Then puts the new mount in the
/// dead one's place. Only root can do this.
pub(crate) fn replace<T: Send>(at: &Path, mount: impl FnOnce() -> io::Result<T> + Send) -> io::Result<T> {
    let mount_apart = || {
        leave_mount_namespace()?;
        clear_dead_mount(at).map_err(io::Error::other)?;
        // If the rest fails, to drop the new mount would unmount whatever is at its path in the caller's namespace.
        let mounted = ManuallyDrop::new(mount()?);
        io::Result::Ok((
            mounted,
            open_tree(CWD, at, OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC)?,
        ))
    };
    let (mounted, copy) =
        thread::scope(|scope| scope.spawn(mount_apart).join().expect("mounting does not panic"))?;
    // Another process may have replaced the dead mount meanwhile.
    let dead = dead_mount_at(at).ok_or(Errno::BUSY)?;
    let attach = |how| move_mount(&copy, "", CWD, at, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH | how);
    match attach(MoveMountFlags::MOVE_MOUNT_BENEATH) {
        // Before Linux 6.5 a mount can only go on top, and the dead one stays under it.
        Err(Errno::INVAL) => attach(MoveMountFlags::empty())?,
        beneath => beneath.map_err(io::Error::from).and_then(|()| dead.detach())?,
    }
    Ok(ManuallyDrop::into_inner(mounted))
}

/// Gives this thread a mount namespace of its own. Only root can do this.
pub(crate) fn leave_mount_namespace() -> rustix::io::Result<()> {
    // SAFETY: the thread goes on sharing the process's descriptors.
    unsafe { unshare_unsafe(UnshareFlags::NEWNS) }?;
    mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)
}
