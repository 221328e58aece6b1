//! Hides a mount point while its mount waits for the servers.
//!
//! Programs would otherwise take the volume's files for missing, and write to the local disk. A cover answers as a
//! [dead mount](crate::dead_mount) does, and so the volume takes its place in the same way.

use std::os::fd::AsFd;
use std::path::Path;
use std::{io, mem};

use fuser::{
    Config, Errno, FileHandle, Filesystem, INodeNo, MountOption, ReplyAttr, ReplyStatfs, Request, Session,
    SessionACL,
};

use crate::is_dead_mount;
use crate::mount_point::MountPoint;

/// Is taken off when it is dropped, unless a mount has replaced it.
pub struct Cover(MountPoint);

impl Cover {
    /// Covers the directory `at`, unless a dead mount does already.
    pub fn lay(at: &Path) -> io::Result<Option<Self>> {
        if is_dead_mount(at) || !at.is_dir() {
            return Ok(None);
        }
        let (at, mut config) = (at.canonicalize()?, Config::default());
        config.acl = if rustix::process::geteuid().is_root() { SessionACL::All } else { SessionACL::Owner };
        config.mount_options =
            vec![MountOption::FSName("waiting-for-servers".into()), MountOption::DefaultPermissions];
        let session = Session::new(NotConnected, &at, &config)?;
        let mount_point = MountPoint::new(at, session.as_fd().try_clone_to_owned()?)?;
        // The session's thread ends with the cover. To drop the session could unmount what has taken its place.
        mem::forget(session.spawn()?);
        Ok(Some(Self(mount_point)))
    }
}

impl Drop for Cover {
    fn drop(&mut self) {
        if let Err(error) = self.0.unmount() {
            tracing::warn!(%error, "cannot uncover {}", self.0.path.display());
        }
    }
}

/// The kernel asks for the top directory's attributes before it lets any path through.
struct NotConnected;

impl Filesystem for NotConnected {
    fn getattr(&self, _: &Request, _: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.error(Errno::ENOTCONN);
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        reply.error(Errno::ENOTCONN);
    }
}
