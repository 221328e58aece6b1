//! Moves the position of a program's open file, between the end of a call and the program's next instruction.
//!
//! The kernel counts an append's position from its own size, and no answer can name another. So a **mover** thread attaches to
//! the waiting caller as a debugger would, which makes that stop on its way out of the call. It seeks through a copy of the
//! caller's descriptor, and lets go. If the mount dies meanwhile, the kernel lets go for it.

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::{fs, io};

use fuser::FileHandle;
use parking_lot::Mutex;
use rustix::fs::{SeekFrom, seek};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use sixfold_cluster::Connection;
use sixfold_protocol::hash::HashSet;

use super::waiters::{Waiters, own_thread};
use crate::mount_point::{Device, device_of};

pub(super) struct Movers {
    pool: Waiters,
    threads: Arc<Mutex<HashSet<u32>>>,
    device: Device,
}

/// A thread that stops before it runs its program again. Only the thread that has made this may use it.
struct Traced(i32);

impl Movers {
    /// A mover may wait for an append that needs another, so they have no limit. Each stands for a thread that is stopped.
    pub(super) fn new(device: Device, connection: Connection) -> Self {
        Self { pool: Waiters::new("mover", usize::MAX, None, connection), threads: Arc::default(), device }
    }

    pub(super) fn includes(&self, thread: u32) -> bool {
        self.threads.lock().contains(&thread)
    }

    pub(super) async fn seek_on_return(&self, thread: u32, descriptor: u32, handle: FileHandle) {
        let (threads, device) = (self.threads.clone(), self.device);
        let attach = move || {
            threads.lock().insert(own_thread());
            let file = borrow(thread, descriptor).filter(|file| device_of(file, "") == Ok(device))?;
            Some((file, Traced::new(thread)?))
        };
        let finish = move |(file, caller): (OwnedFd, Traced)| {
            // The copy is closed first, so that the program's own `close` is the last.
            caller.while_stopped(move || _ = seek(file, SeekFrom::Data(handle.0)));
        };
        self.pool.begin(move || ((), attach()), move |attached| _ = attached.map(finish)).await;
    }
}

impl Traced {
    /// Fails if the thread has a debugger already.
    fn new(thread: u32) -> Option<Self> {
        let traced = Some(Self(thread as i32)).filter(|it| it.ask(libc::PTRACE_SEIZE as _, 0))?;
        traced.ask(libc::PTRACE_INTERRUPT as _, 0);
        Some(traced)
    }

    fn while_stopped(self, work: impl FnOnce()) {
        let Some(signal) = self.await_stop() else { return };
        work();
        if !self.ask(libc::PTRACE_DETACH as _, signal) {
            // It has been killed, and its parent hears of that only after its tracer.
            self.await_stop();
        }
    }

    /// Gives the signal that the thread was about to take, or 0. Gives nothing if it has ended.
    fn await_stop(&self) -> Option<i32> {
        let mut status = 0;
        // SAFETY: the call writes only to `status`.
        while unsafe { libc::waitpid(self.0, &raw mut status, libc::__WALL | libc::__WNOTHREAD) } < 0 {
            (io::Error::last_os_error().kind() == io::ErrorKind::Interrupted).then_some(())?;
        }
        let is_for_signal = status >> 16 != libc::PTRACE_EVENT_STOP;
        libc::WIFSTOPPED(status).then(|| if is_for_signal { libc::WSTOPSIG(status) } else { 0 })
    }

    fn ask(&self, request: usize, data: i32) -> bool {
        // SAFETY: these requests take only numbers.
        unsafe { libc::syscall(libc::SYS_ptrace, request, self.0 as usize, 0_usize, data as usize) == 0 }
    }
}

/// Before Linux 6.9, only the descriptors of a process's first thread can be had.
fn borrow(thread: u32, descriptor: u32) -> Option<OwnedFd> {
    let open = |id, flags| pidfd_open(Pid::from_raw(id)?, PidfdFlags::from_bits_retain(flags)).ok();
    let owner = open(thread as i32, libc::PIDFD_THREAD).or_else(|| {
        let status = fs::read(format!("/proc/{thread}/status")).ok()?;
        let status = String::from_utf8_lossy(&status);
        open(status.lines().find_map(|line| line.strip_prefix("Tgid:"))?.trim().parse().ok()?, 0)
    })?;
    pidfd_getfd(owner, descriptor as i32, PidfdGetfdFlags::empty()).ok()
}
