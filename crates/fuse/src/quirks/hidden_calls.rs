//! Refuses the reads and writes whose calls `/proc` does not show, unless the mount has the option `io-uring`.
//!
//! A request lacks its call's flags, its further bytes and its buffer's place, and a right answer can need each of them.
//! A ring also joins two short reads into one result. A look at a caller costs more than a cached read, so the mount takes one only
//! if it needs those facts, or the request may be a ring's. A ring polls a file before it uses it, unless that has or had `O_NONBLOCK`.

use std::fs;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use fuser::{Errno, FileHandle, PollEvents};
use parking_lot::Mutex;
use procfs_core::FromRead;
use procfs_core::process::{Stat, StatFlags};
use sixfold_protocol::InodeId;

use super::syscall::{MAY_READ_PROC, Syscall, is_in_a_fault};
use crate::failure::Result;
use crate::kernel::Lane;
use crate::mount::Mount;

/// A ring sends a refused request again over a hundred times.
const LOGGED_EVERY: Duration = Duration::from_secs(10);

/// Whether the machine's settings let anybody make a ring. That the mount itself cannot would prove nothing.
pub(crate) static MAY_HAVE_RINGS: LazyLock<bool> =
    LazyLock::new(|| !fs::read("/proc/sys/kernel/io_uring_disabled").is_ok_and(|it| it.starts_with(b"2")));

/// What a thread is that makes no call of a program's.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Worker {
    /// It works for a loop device, say, dumps its process's core, or is in a page fault on a stacked file system.
    Kernels,
    Rings,
}

impl Worker {
    /// This reads `/proc`, so no task may call it.
    fn of(thread: u32) -> Option<Self> {
        let flags = Stat::from_file(format!("/proc/{thread}/task/{thread}/stat")).ok()?.flags;
        if flags & (StatFlags::PF_KTHREAD | StatFlags::PF_DUMPCORE).bits() != 0 || is_in_a_fault(thread) {
            return Some(Self::Kernels);
        }
        (flags & libc::PF_IO_WORKER as u32 != 0).then_some(Self::Rings)
    }
}

impl Mount {
    /// A file is always ready. The kernel assumes that after `ENOSYS`, and asks no more.
    pub(crate) fn poll(
        &self,
        handle: FileHandle,
        events: PollEvents,
    ) -> std::result::Result<PollEvents, Errno> {
        if self.serves_hidden_calls {
            return Err(Errno::ENOSYS);
        }
        // `poll`, `epoll` and `select` ask about more than a ring does.
        if events.intersects(PollEvents::POLLIN | PollEvents::POLLOUT)
            && !events.intersects(PollEvents::POLLHUP | PollEvents::POLLWRBAND)
        {
            self.handles.note_poll(handle);
        }
        Ok(PollEvents::POLLIN | PollEvents::POLLRDNORM | PollEvents::POLLOUT | PollEvents::POLLWRNORM)
    }

    /// The call behind a direct read or write, unless that is hidden.
    pub(crate) async fn call_behind(&self, thread: u32) -> Option<Syscall> {
        Syscall::of(thread, &self.proc).await.filter(|call| !call.enters_a_ring())
    }

    pub(crate) async fn worker(&self, thread: u32) -> Option<Worker> {
        MAY_READ_PROC.then_some(())?;
        self.proc.read(Lane::Caller, move || Worker::of(thread)).await?
    }

    /// Lets a hidden call pass only if it is the kernel's own, which means just what its request says.
    pub(crate) async fn admit_hidden(&self, inode: InodeId, thread: u32) -> Result<()> {
        static LOGGED_AT: Mutex<Option<Instant>> = Mutex::new(None);
        if self.serves_hidden_calls || self.worker(thread).await == Some(Worker::Kernels) {
            return Ok(());
        }
        let logged_at = &mut *LOGGED_AT.lock();
        if logged_at.is_none_or(|at| at.elapsed() >= LOGGED_EVERY) {
            *logged_at = Some(Instant::now());
            tracing::error!(
                thread,
                "refusing a call on {:?} that comes through io_uring or that /proc does not show; the mount option `io-uring` serves such calls, with weaker guarantees",
                self.handles.path(inode)
            );
        }
        Err(Errno::EOPNOTSUPP.into())
    }
}
