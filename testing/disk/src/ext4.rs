//! A real ext4 on a loop device, whose power can be cut.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::thread::{UnshareFlags, unshare_unsafe};
use tempfile::TempDir;

/// `FS_IOC_SHUTDOWN`, and its flag that leaves the journal as it is.
const SHUTDOWN: libc::Ioctl = 0x8004_587d;
const NO_LOG_FLUSH: u32 = 2;

/// A mounted file system. Only the thread that made it, and the threads that it starts, can see the mount.
pub struct Ext4(TempDir);

impl Ext4 {
    /// Formats 128 MiB with these options of `mkfs.ext4`. Returns `None` unless this is root, with loop devices.
    pub fn new(options: &[&str]) -> Option<Self> {
        if !rustix::process::geteuid().is_root() || !Path::new("/dev/loop-control").exists() {
            return None;
        }
        // SAFETY: the table of descriptors stays shared.
        unsafe { unshare_unsafe(UnshareFlags::NEWNS) }.ok()?;
        assert!(succeeds(Command::new("mount").args(["--make-rprivate", "/"])));
        let ext4 = Self(tempfile::tempdir().unwrap());
        File::create(ext4.image()).unwrap().set_len(128 << 20).unwrap();
        assert!(succeeds(
            Command::new("mkfs.ext4").args(["-q", "-b", "4096"]).args(options).arg(ext4.image())
        ));
        fs::create_dir(ext4.top()).unwrap();
        ext4.mount().then_some(ext4)
    }

    /// Where it is mounted.
    pub fn top(&self) -> PathBuf {
        self.0.path().join("top")
    }

    /// Commits the journal, as any program's sync would. That makes names and lengths durable, but not the data of
    /// other files.
    pub fn commit_journal(&self) {
        let file = File::create(self.top().join("bystander")).unwrap();
        file.set_len(1).and_then(|()| file.sync_all()).unwrap();
    }

    /// Drops all that is not synced. Every call fails from now on.
    pub fn cut_power(&self) {
        let top = File::open(self.top()).unwrap();
        // SAFETY: the call reads one `u32`.
        assert_eq!(unsafe { libc::ioctl(top.as_raw_fd(), SHUTDOWN, &NO_LOG_FLUSH) }, 0);
    }

    /// Mounts it again. No file may be open.
    pub fn reboot(&self) {
        // A child that another thread is starting holds copies of this process's descriptors for a moment.
        assert!((0..1000).any(|_| self.unmount()) && self.mount());
    }

    fn image(&self) -> PathBuf {
        self.0.path().join("image")
    }

    fn mount(&self) -> bool {
        succeeds(Command::new("mount").args(["-o", "loop"]).arg(self.image()).arg(self.top()))
    }

    fn unmount(&self) -> bool {
        succeeds(Command::new("umount").arg(self.top()))
    }
}

impl Drop for Ext4 {
    fn drop(&mut self) {
        self.unmount();
    }
}

fn succeeds(command: &mut Command) -> bool {
    command.output().is_ok_and(|output| output.status.success())
}
