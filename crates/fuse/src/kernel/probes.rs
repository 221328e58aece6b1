//! Finds out how this kernel behaves, on a scratch mount with one file. A version number would not tell, since
//! distributions take changes from later kernels.

use std::ffi::OsStr;
use std::fs::{self, DirBuilder, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Seek, Write};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{env, thread};

use fuser::*;
use io_uring::{IoUring, opcode, types};
use parking_lot::Mutex;
use rustix::fs::{AtFlags, StatxFlags, statx};
use sixfold_fs::inode::{Attrs, Kind};
use sixfold_protocol::{InodeId, WallTime};

use super::notifications;
use super::waiters::give_up_descriptors;
use crate::attrs::file_attr;
use crate::dead_mount::leave_mount_namespace;

const FILE: INodeNo = INodeNo(2);
const RAISED_TO: u64 = 100;
/// A barrier that does not wait returns well within this.
const BARRIER_WATCHED_FOR: Duration = Duration::from_millis(5);

static FOUND: OnceLock<Behaviour> = OnceLock::new();

/// What the kernel does that no flag of its announces, and what it offers.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Behaviour {
    pub(crate) offers: InitFlags,
    /// [`Kernel::raise`](super::Kernel::raise) works.
    pub(super) raises: bool,
    /// [`Kernel::barrier`](super::Kernel::barrier) works.
    pub(super) has_barrier: bool,
    /// `io_uring` moves on from where a read or a write has stopped.
    pub(crate) moves_position: bool,
    /// A name stays, with the mounts beneath it, when its lookup fails with `EIO`.
    /// Older kernels spare it only after `EINTR` or `ENOMEM` (`fuse_dentry_revalidate`).
    pub(crate) spares_mounts: bool,
    /// A `close` does not wait for its `RELEASE`, even on a `fuseblk` mount. That came with protocol 7.45.
    pub(crate) releases_in_background: bool,
}

impl Behaviour {
    /// What is taken for granted where nothing could be tried.
    const ASSUMED: Self = Self {
        offers: InitFlags::all(),
        raises: true,
        has_barrier: true,
        moves_position: false,
        spares_mounts: false,
        releases_in_background: false,
    };
}

pub(crate) fn behaviour() -> Behaviour {
    FOUND.get().copied().unwrap_or(Behaviour::ASSUMED)
}

/// Must come before the volume is mounted.
pub(crate) fn probe() -> io::Result<()> {
    let found = thread::spawn(|| {
        if leave_mount_namespace().is_ok() {
            return try_on(&env::temp_dir());
        }
        let scratch = env::temp_dir().join(format!("sixfold-probe-{:016x}", RandomState::new().hash_one(())));
        DirBuilder::new().mode(0o700).create(&scratch)?;
        let found = try_on(&scratch);
        _ = fs::remove_dir(scratch);
        found
    });
    _ = FOUND.set(found.join().expect("probing does not panic")?);
    Ok(())
}

fn try_on(at: &Path) -> io::Result<Behaviour> {
    let (seen, channel) = (Arc::new(Mutex::new(Behaviour::ASSUMED)), Arc::new(OnceLock::new()));
    let scratch = Scratch { seen: seen.clone(), channel: channel.clone(), lookups: Arc::default() };
    let lookups = scratch.lookups.clone();
    let session = Session::new(scratch, at, &Config::default())?;
    let own = session.as_fd().try_clone_to_owned()?;
    _ = channel.set(notifications::open_again(&own).unwrap_or(own));
    let (_mounted, path) = (session.spawn()?, at.join("file"));
    thread::spawn(move || {
        _ = give_up_descriptors(&[]);
        let mut file = File::options().write(true).open(&path)?;
        // Whoever owns a folder above `$TMPDIR` could have turned the path to a file of root's.
        if *lookups.lock() == 0 {
            return Err(io::Error::other("its path leads elsewhere"));
        }
        let moves_position = match write_through_ring(&file) {
            Ok(()) => file.stream_position()? == 1,
            Err(_) => file.write_all(b"x").map(|()| false)?,
        };
        let kept = statx(&file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::SIZE)?;
        let (raises, spares_mounts) = (kept.stx_size == RAISED_TO, File::open(path).is_err());
        Ok(Behaviour { raises, moves_position, spares_mounts, ..*seen.lock() })
    })
    .join()
    .expect("probing does not panic")
}

/// Writes one byte at the file's position.
fn write_through_ring(file: &File) -> io::Result<()> {
    let mut ring = IoUring::new(1)?;
    let write = opcode::Write::new(types::Fd(file.as_raw_fd()), b"x".as_ptr(), 1).offset(u64::MAX).build();
    // SAFETY: the byte is static, and the file outlives the wait.
    unsafe { ring.submission().push(&write) }.map_err(io::Error::other)?;
    while ring.completion().is_empty() {
        ring.submit_and_wait(1)?;
    }
    Ok(())
}

struct Scratch {
    seen: Arc<Mutex<Behaviour>>,
    channel: Arc<OnceLock<OwnedFd>>,
    lookups: Arc<Mutex<u32>>,
}

#[rustfmt::skip]
impl Filesystem for Scratch {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        self.seen.lock().offers = config.capabilities();
        self.seen.lock().releases_in_background = config.kernel_abi() >= Version(7, 45);
        config.remove_capabilities(InitFlags::FUSE_ASYNC_DIO);
        Ok(())
    }

    /// A kernel that drops the name after the second lookup goes on to send a third.
    fn lookup(&self, _: &Request, _: INodeNo, _: &OsStr, reply: ReplyEntry) {
        *self.lookups.lock() += 1;
        if *self.lookups.lock() == 2 {
            return reply.error(Errno::EIO);
        }
        let attr = file_attr(InodeId(FILE.0), &Attrs::new(Kind::File, 0o600, WallTime(0)));
        let (uid, gid) = (rustix::process::geteuid().as_raw(), rustix::process::getegid().as_raw());
        reply.entry(&Duration::ZERO, &FileAttr { uid, gid, ..attr }, Generation(0));
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.opened(FileHandle(0), super::OPEN_FLAGS);
    }

    fn write(
        &self, _: &Request, _: INodeNo, _: FileHandle, _: u64, _: &[u8], _: WriteFlags, _: OpenFlags,
        _: Option<LockOwner>, reply: ReplyWrite,
    ) {
        let channel = self.channel.wait().as_raw_fd();
        _ = notifications::raise(channel, FILE, RAISED_TO);
        let barrier = thread::spawn(move || {
            _ = give_up_descriptors(&[channel]);
            notifications::barrier(channel, FILE)
        });
        thread::sleep(BARRIER_WATCHED_FOR);
        self.seen.lock().has_barrier = !barrier.is_finished();
        reply.written(1);
        _ = barrier.join();
    }
}
