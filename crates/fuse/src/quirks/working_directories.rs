//! Finds the programs' working directories on the volume, as far as `/proc` shows them.
//!
//! No request tells that a program is in a directory. This search looks at every process, so no task may call it.

use std::fs;

use fuser::INodeNo;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use crate::mount_point::Device;

/// Gives the kernel's number for each, which is that of its inode or of its node. This sends no request.
pub(super) fn on(device: Device) -> Vec<INodeNo> {
    let processes = fs::read_dir("/proc").into_iter().flatten().flatten();
    let look = |process: fs::DirEntry| {
        statx(CWD, process.path().join("cwd"), AtFlags::STATX_DONT_SYNC, StatxFlags::empty()).ok()
    };
    let ours = processes.filter_map(look).filter(|it| (it.stx_dev_major, it.stx_dev_minor) == device);
    ours.map(|it| INodeNo(it.stx_ino)).collect()
}
