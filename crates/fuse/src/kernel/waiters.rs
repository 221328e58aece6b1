//! Threads for system calls that may wait for this very mount.
//!
//! Such a wait cannot be killed, and once the mount is dead nobody answers. The kernel fails the requests that were read from a
//! descriptor of `/dev/fuse` when that descriptor is closed. So these threads give up the process's descriptors, which then
//! close without them.

use std::cell::Cell;
use std::io;
use std::os::fd::RawFd;
use std::sync::Arc;

use futures::channel::oneshot;
use parking_lot::Mutex;
use sixfold_cluster::Connection;
use sixfold_transport::Pool;

/// The first descriptor after standard input, output and error.
const FIRST: u32 = 3;

type Job = Box<dyn FnOnce() + Send>;

pub(super) struct Waiters {
    pool: Mutex<Pool<Job>>,
    /// Wakes the tasks. That may run them, which takes the process's sockets.
    waker: Arc<Mutex<Pool<Job>>>,
    connection: Connection,
    kept: Option<RawFd>,
}

impl Waiters {
    /// Of the process's descriptors, the threads have only `kept` and the standard ones.
    pub(super) fn new(
        name: &'static str,
        threads_max: usize,
        kept: Option<RawFd>,
        connection: Connection,
    ) -> Self {
        let pool = |name, threads_max| Mutex::new(Pool::new(name, threads_max, |job: Job| job()));
        Self { pool: pool(name, threads_max), waker: pool("waker", 1).into(), connection, kept }
    }

    /// Runs `work`, unless the future is dropped before its turn.
    pub(super) async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let (report, reported) = oneshot::channel();
        let (waker, connection, kept) = (self.waker.clone(), self.connection.clone(), self.kept);
        self.pool.lock().submit(Box::new(move || {
            thread_local!(static HAS_DESCRIPTORS: Cell<bool> = const { Cell::new(true) });
            if HAS_DESCRIPTORS.replace(false) {
                // Where this fails, a mount that is killed depends on its fd keeper.
                _ = give_up_descriptors(kept);
            }
            let result = (!report.is_canceled()).then(work);
            // A task that is woken from outside the client would not be run.
            waker.lock().submit(Box::new(move || connection.spawn(async move { _ = report.send(result) })));
        }));
        reported.await.ok()?
    }
}

/// The number that this thread has in requests.
pub(super) fn own_thread() -> u32 {
    rustix::thread::gettid().as_raw_nonzero().get() as u32
}

/// Leaves this thread only `kept` and the standard descriptors. It needs Linux 5.9.
pub(super) fn give_up_descriptors(kept: Option<RawFd>) -> io::Result<()> {
    let close = |first: u32, last: u32| {
        // SAFETY: the descriptors are closed for this thread alone, which uses only `kept` and those that it opens itself.
        let result = unsafe { libc::syscall(libc::SYS_close_range, first, last, libc::CLOSE_RANGE_UNSHARE) };
        if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
    };
    close(kept.map_or(FIRST, |kept| kept as u32 + 1), u32::MAX)?;
    kept.map_or(Ok(()), |kept| close(FIRST, kept as u32 - 1))
}
