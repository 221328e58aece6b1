//! Finds a program's descriptor of an inode, as far as `/proc` shows it. That leads to the inode when no path does, as after
//! `umount -l`.
//!
//! This search looks at every process, so no task may call it.

use std::fs;
use std::os::fd::OwnedFd;
use std::path::Path;

use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags, open, statx};

use crate::mount_point::Device;

/// Opens, as a path, the inode that shows one of these numbers. This sends no request.
/// The program may have put another file in its descriptor meanwhile.
pub(super) fn reopen(device: Device, numbers: [u64; 2]) -> Option<OwnedFd> {
    let list = |dir: &Path| fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    let is_it = |link: &Path| {
        statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::INO)
            .is_ok_and(|it| (it.stx_dev_major, it.stx_dev_minor) == device && numbers.contains(&it.stx_ino))
    };
    let links = list("/proc".as_ref()).flat_map(|process| list(&process.join("fd")));
    links
        .filter(|link| is_it(link))
        .find_map(|link| open(link, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok())
}
