//! Threads for system calls that may wait for this very mount.
//!
//! Such a wait cannot be killed, and once the mount is dead nobody answers. The kernel fails the requests that were read from a
//! descriptor of `/dev/fuse` when that descriptor is closed. So these threads give up the process's descriptors, which then
//! close without them.

use std::cell::Cell;
use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;

use futures::channel::oneshot;
use parking_lot::Mutex;
use rustix::process::{PidfdFlags, getpid, pidfd_open};
use sixfold_cluster::Connection;
use sixfold_transport::Pool;

/// The first descriptor after standard input, output and error.
const FIRST: u32 = 3;

type Job = Box<dyn FnOnce() + Send>;

pub(super) struct Waiters {
    pool: Mutex<Pool<Job>>,
    waker: Arc<Waker>,
    /// Those of the process's descriptors that the threads have besides the standard ones, unless they have all.
    kept: Option<Arc<[RawFd]>>,
}

/// Wakes the tasks for the threads that have no sockets, since that may run the tasks.
pub(super) struct Waker {
    thread: Mutex<Pool<Job>>,
    connection: Connection,
}

impl Waker {
    pub(super) fn new(connection: Connection) -> Arc<Self> {
        Arc::new(Self { thread: Mutex::new(Pool::new("waker", 1, run)), connection })
    }
}

fn run(job: Job) {
    job();
}

impl Waiters {
    /// No thread runs while there is no work.
    pub(super) fn new(name: &'static str, threads_max: usize, kept: &[RawFd], waker: Arc<Waker>) -> Self {
        Self { pool: Mutex::new(Pool::on_demand(name, threads_max, run)), waker, kept: Some(kept.into()) }
    }

    /// One thread stays, so that the work goes on when the machine has none to give.
    pub(super) fn standing(
        name: &'static str,
        threads_max: usize,
        kept: &[RawFd],
        waker: Arc<Waker>,
    ) -> Self {
        Self { pool: Mutex::new(Pool::new(name, threads_max, run)), waker, kept: Some(kept.into()) }
    }

    /// For waits that end when the mount is killed. These threads keep all descriptors, and go on with the task themselves.
    pub(super) fn killable(name: &'static str, threads_max: usize, waker: Arc<Waker>) -> Self {
        Self { pool: Mutex::new(Pool::new(name, threads_max, run)), waker, kept: None }
    }

    /// Runs `work`, unless the future is dropped before its turn.
    pub(super) async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let (report, reported) = oneshot::channel();
        let (waker, has_sockets) = (self.waker.clone(), self.kept.is_none());
        self.submit(move || {
            let (result, connection) = ((!report.is_canceled()).then(work), waker.connection.clone());
            // A task that is woken from outside the client would not be run.
            let wake = move || connection.spawn(async move { _ = report.send(result) });
            if has_sockets { wake() } else { waker.thread.lock().submit(Box::new(wake)) }
        });
        reported.await.ok()?
    }

    pub(super) fn submit(&self, work: impl FnOnce() + Send + 'static) {
        let kept = self.kept.clone();
        self.pool.lock().submit(Box::new(move || {
            thread_local!(static HAS_DESCRIPTORS: Cell<bool> = const { Cell::new(true) });
            if let Some(kept) = kept.filter(|_| HAS_DESCRIPTORS.replace(false)) {
                // Where this fails, a mount that is killed depends on its fd keeper.
                _ = give_up_descriptors(&kept);
            }
            work();
        }));
    }
}

/// The number that this thread has in requests.
pub(super) fn own_thread() -> u32 {
    rustix::thread::gettid().as_raw_nonzero().get() as u32
}

/// Leaves this thread only `kept` and the standard descriptors. It needs Linux 5.9.
pub(crate) fn give_up_descriptors(kept: &[RawFd]) -> io::Result<()> {
    let close = |first: u32, last: u32| {
        // SAFETY: the descriptors are closed for this thread alone, which uses only `kept` and those that it opens itself.
        let result = unsafe { libc::syscall(libc::SYS_close_range, first, last, libc::CLOSE_RANGE_UNSHARE) };
        if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
    };
    // The highest come first, which spares the kernel a copy of them.
    let mut last = u32::MAX;
    while let Some(below) = kept.iter().map(|it| *it as u32).filter(|it| *it <= last).max() {
        if below < last {
            close(below + 1, last)?;
        }
        last = below - 1;
    }
    if FIRST <= last {
        close(FIRST, last)?;
    }
    if !kept.is_empty() {
        hold_mount_namespace();
    }
    Ok(())
}

/// Lasts as long as this thread's table of descriptors.
pub(crate) fn hold_mount_namespace() {
    const PIDFD_GET_MNT_NAMESPACE: libc::Ioctl = 0xFF03;
    if let Ok(process) = pidfd_open(getpid(), PidfdFlags::empty()) {
        // SAFETY: this takes no argument, and the descriptor that it gives is never closed.
        unsafe { libc::ioctl(process.as_raw_fd(), PIDFD_GET_MNT_NAMESPACE, 0) };
    }
}
