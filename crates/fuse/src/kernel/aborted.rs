//! Drops the pages that an abort of the connection has left, as `umount -f` does.
//!
//! The kernel then takes no notification, and opens no file. But it empties a file's cache at every `mmap`, with no request
//! (`fuse_file_mmap`). So this borrows a descriptor from any program that still has one.

use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;
use std::ptr::null_mut;
use std::sync::Once;

use rustix::fs::{AtFlags, StatxFlags, statx};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use sixfold_protocol::hash::HashSet;

use crate::mount_point::Device;
use crate::quirks::searches;

/// No page can come after an abort, so later calls only wait for the first. No task may call this.
pub(crate) fn drop_pages_after_abort(device: Device) {
    static DROPPED: Once = Once::new();
    DROPPED.call_once(|| empty_open_files(device));
}

fn empty_open_files(device: Device) {
    let mut emptied = HashSet::default();
    for (link, number) in searches::descriptors(device) {
        if !emptied.contains(&number)
            && borrow(&link).is_some_and(|file| is_aborted(&file) && map_once(&file))
        {
            emptied.insert(number);
        }
    }
}

/// Copies the descriptor at `/proc/PID/fd/NUMBER`.
fn borrow(link: &Path) -> Option<OwnedFd> {
    let mut numbers = link.iter().filter_map(|name| name.to_str()?.parse().ok());
    let process = pidfd_open(Pid::from_raw(numbers.next()?)?, PidfdFlags::empty()).ok()?;
    pidfd_getfd(process, numbers.next()?, PidfdGetfdFlags::empty()).ok()
}

/// The number of the descriptor, or of the device, may have been given to another since.
fn is_aborted(file: &OwnedFd) -> bool {
    let how = AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC;
    statx(file, "", how, StatxFlags::SIZE).is_err_and(|errno| errno == Errno::NOTCONN)
}

fn map_once(file: &OwnedFd) -> bool {
    // SAFETY: the kernel chooses the address, and nothing uses the memory.
    unsafe {
        let at = libc::mmap(null_mut(), 1, libc::PROT_NONE, libc::MAP_PRIVATE, file.as_raw_fd(), 0);
        at != libc::MAP_FAILED && libc::munmap(at, 1) == 0
    }
}
