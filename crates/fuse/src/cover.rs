//! Hides a mount point while its mount waits for the servers.
//!
//! Programs would otherwise take the volume's files for missing, and write to the local disk. A cover is a
//! [dead mount](crate::dead_mount), and so the volume takes its place in the same way.
//!
//! Several mounts may wait for one directory. Each keeps the cover busy, so only the last to give up can take it off.
//! They take turns at changing what is mounted there.

use std::fs::{self, File};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::{io, mem};

use fuser::{Config, Filesystem, MountOption, Session, SessionACL};
use xxhash_rust::xxh3::xxh3_64;

use crate::mount_point::{Top, unmount_unless_busy};
use crate::{MountError, is_dead_mount};

/// What the table of mounts shows as a cover's source.
const SOURCE: &str = "waiting-for-servers";
/// Has a lock file for each mount point. It is root's alone, so no user can hold a mount up.
const TURNS: &str = "/run/sixfold-mounts";

/// The directory on which a volume is about to be mounted.
pub struct Site {
    pub(crate) path: PathBuf,
    /// Whether a cover or another dead mount has been seen there.
    was_shut: bool,
    cover: Option<Top>,
    leaves_cover: bool,
}

impl Site {
    /// Joins the mounts that wait for `at`, if any do.
    pub fn new(at: &Path) -> Result<Self, MountError> {
        let refused = |cause| MountError::Refused { at: at.into(), cause };
        // A slash at the end would have a dead mount asked whether it is a directory.
        let path = at.components().as_path().canonicalize().map_err(refused)?;
        let mut site = Self { path, was_shut: false, cover: None, leaves_cover: false };
        site.look();
        if !site.was_shut && !at.metadata().map_err(refused)?.is_dir() {
            return Err(MountError::NotDirectory { at: at.into() });
        }
        Ok(site)
    }

    /// Keeps programs out until a mount is in place, or this and all others that wait are dropped.
    pub fn cover(&mut self) -> io::Result<()> {
        let _turn = self.take_turn();
        if !self.look() && !self.is_taken() {
            lay_cover(&self.path)?;
            self.look();
        }
        Ok(())
    }

    /// Has any cover outlast this, for the next mount to replace.
    pub fn leave_shut(&mut self) {
        self.leaves_cover = true;
    }

    /// Whether the directory is shut now.
    fn look(&mut self) -> bool {
        let dead = Top::at(&self.path).ok().filter(Top::is_dead);
        let is_shut = dead.is_some();
        self.cover = dead.filter(|it| it.source().is_some_and(|source| source == SOURCE));
        self.was_shut |= is_shut;
        is_shut
    }

    /// Whether another mount has replaced the dead one that this was to replace.
    pub(crate) fn is_taken(&self) -> bool {
        let is_volume = |top: Top| top.source().is_some_and(|it| it.starts_with(crate::SOURCE_PREFIX));
        self.was_shut && Top::at(&self.path).is_ok_and(is_volume) && !is_dead_mount(&self.path)
    }

    /// The turn lasts until the file is closed. Mounts that cannot write to `/run` go without.
    pub(crate) fn take_turn(&self) -> Option<File> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(TURNS).ok()?;
        let turn = File::create(format!("{TURNS}/{:016x}", xxh3_64(self.path.as_os_str().as_bytes())));
        turn.ok().filter(|turn| turn.lock().is_ok())
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        let Some(cover) = self.cover.take().filter(|_| !self.leaves_cover) else { return };
        let _turn = self.take_turn();
        let is_in_place = Top::at(&self.path).and_then(|top| top.device()) == cover.device();
        drop(cover);
        if is_in_place && let Err(error) = unmount_unless_busy(&self.path) {
            tracing::warn!(%error, "cannot uncover {}", self.path.display());
        }
    }
}

/// Mounts a file system, and closes its device at once.
fn lay_cover(at: &Path) -> io::Result<()> {
    struct Nothing;
    impl Filesystem for Nothing {}

    let (mut config, null) = (Config::default(), File::open("/dev/null")?);
    config.acl = SessionACL::All;
    config.mount_options = vec![MountOption::FSName(SOURCE.into()), MountOption::DefaultPermissions];
    // To drop the session would unmount it.
    let session = mem::ManuallyDrop::new(Session::new(Nothing, at, &config)?);
    // SAFETY: the session's descriptor stays open, and is never used again.
    match unsafe { libc::dup3(null.as_raw_fd(), session.as_fd().as_raw_fd(), libc::O_CLOEXEC) } {
        -1 => Err(io::Error::last_os_error()),
        _ => Ok(()),
    }
}
