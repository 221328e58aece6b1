//! File systems by their device numbers, and the device through which FUSE is served.

use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;

use rustix::fs::{AtFlags, StatxFlags, statx};
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsconfig_set_flag, fsconfig_set_string,
    fsmount, fsopen,
};

pub(crate) const DEVICE: &str = "/dev/fuse";

/// A file system's major and minor device numbers.
pub(crate) type Device = (u32, u32);

/// With an empty mask the kernel sends no request, which there may be nobody to answer.
pub(crate) fn device_of(from: impl AsFd, path: impl AsRef<Path>) -> rustix::io::Result<Device> {
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    statx(from, path.as_ref(), flags, StatxFlags::empty()).map(|it| (it.stx_dev_major, it.stx_dev_minor))
}

/// The top of a mount that is attached nowhere, and goes with the descriptor. An option with no value is a flag.
pub(crate) fn mount_nowhere(kind: &str, options: &[(&str, &str)]) -> rustix::io::Result<OwnedFd> {
    let context = fsopen(kind, FsOpenFlags::FSOPEN_CLOEXEC)?;
    for &(key, value) in options {
        if value.is_empty() {
            fsconfig_set_flag(&context, key)
        } else {
            fsconfig_set_string(&context, key, value)
        }?;
    }
    fsconfig_create(&context)?;
    fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())
}
