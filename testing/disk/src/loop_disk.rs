//! A real file system on a loop device, whose power can be cut.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::fs::FallocateFlags;
use rustix::thread::{UnshareFlags, unshare_unsafe};
use tempfile::TempDir;

/// `FS_IOC_SHUTDOWN`, and its flag that leaves the journal as it is.
const SHUTDOWN: libc::Ioctl = 0x8004_587d;
const NO_LOG_FLUSH: u32 = 2;

/// The smallest XFS has 300 MB.
const IMAGE_BYTES: u64 = 320 << 20;

/// A mounted file system. Only the thread that made it, and the threads that it starts, can see the mount.
pub struct LoopDisk(TempDir);

impl LoopDisk {
    /// An ext4, made with these options. Returns `None` unless this is root, with loop devices.
    pub fn ext4(options: &[&str]) -> Option<Self> {
        Self::new(Command::new("mkfs.ext4").args(["-q", "-b", "4096"]).args(options))
    }

    /// An XFS. Returns `None` also on a machine that has no support for that.
    pub fn xfs() -> Option<Self> {
        Self::new(Command::new("mkfs.xfs").arg("-q"))
    }

    fn new(mkfs: &mut Command) -> Option<Self> {
        let disk = Self::make(mkfs);
        if disk.is_none() {
            eprintln!("skipped: this test needs root, loop devices and {}", mkfs.get_program().display());
        }
        disk
    }

    fn make(mkfs: &mut Command) -> Option<Self> {
        if !rustix::process::geteuid().is_root() || !Path::new("/dev/loop-control").exists() {
            return None;
        }
        // SAFETY: the table of descriptors stays shared.
        unsafe { unshare_unsafe(UnshareFlags::NEWNS) }.ok()?;
        assert!(succeeds(Command::new("mount").args(["--make-rprivate", "/"])));
        let disk = Self(tempfile::tempdir().unwrap());
        File::create(disk.image()).unwrap().set_len(IMAGE_BYTES).unwrap();
        fs::create_dir(disk.top()).unwrap();
        (succeeds(mkfs.arg(disk.image())) && disk.mount()).then_some(disk)
    }

    /// Where it is mounted.
    pub fn top(&self) -> PathBuf {
        self.0.path().join("top")
    }

    /// Makes a file that takes all the room but `left_bytes`.
    pub fn fill(&self, file: &Path, left_bytes: u64) {
        let disk = rustix::fs::statvfs(self.top()).unwrap();
        let bytes = disk.f_bavail * disk.f_frsize - left_bytes;
        rustix::fs::fallocate(File::create(file).unwrap(), FallocateFlags::empty(), 0, bytes).unwrap();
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

    /// Makes its device fail every read and write for good, while the file system stays mounted.
    pub fn kill_device(&self) {
        let device = Command::new("findmnt").args(["-no", "SOURCE"]).arg(self.top()).output().unwrap().stdout;
        File::create(self.image()).unwrap();
        assert!(succeeds(Command::new("losetup").arg("-c").arg(String::from_utf8(device).unwrap().trim())));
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

impl Drop for LoopDisk {
    fn drop(&mut self) {
        self.unmount();
    }
}

fn succeeds(command: &mut Command) -> bool {
    command.output().is_ok_and(|output| output.status.success())
}
