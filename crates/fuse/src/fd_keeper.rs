//! Keeps the calls on a killed mount waiting until nothing that it sent can take effect any more, and then fails them.
//!
//! A change that is on its way to a home outlives its client for a while. If the call failed at once, another
//! machine could read the file, miss the change, and see the change appear later. The kernel fails a mount's calls
//! only when the last descriptor of its device is closed. So a small process, the fd keeper, holds one too.
//!
//! One of the mount's own descriptors may never close. A thread that notifies the kernel waits for any page that is being
//! read, and cannot be killed meanwhile. Once the mount is dead nobody answers that read. So the keeper is told of the
//! death by a signal, which does not wait for every thread, and ends by aborting the connection.
//!
//! Meanwhile the keeper makes the kernel ask about every file that it could otherwise answer for from old sizes or pages.

use std::fs::File;
use std::io::{self, Write};
use std::iter;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use fuser::INodeNo;
use parking_lot::Mutex;
use rustix::fs::{FileType, MemfdFlags, fstat, memfd_create};
use rustix::process::{Signal, getpid, getppid, set_parent_process_death_signal};
use sixfold_protocol::timing::{FORWARD_OVER_AFTER, SWEEP_TIME_MAX};

use crate::kernel::notifications;
use crate::mount_point::{CONTROL, Device, control_file};
use crate::slots::{Slots, read_rows};

/// A program that mounts must call [`keep_device`] when it is run under this name.
pub const FD_KEEPER: &str = "fd-keeper";
const NEXT_THREAD_AFTER: Duration = Duration::from_micros(100);

/// The wait begins when this is dropped, or when the mount dies.
pub(crate) struct FdKeeper {
    dismissal: mpsc::Sender<()>,
    /// The keeper's signal comes when the thread that started it ends, so that thread does nothing else.
    parent: JoinHandle<()>,
    /// The device, and the file that aborts its connection if there is one.
    kept: Vec<OwnedFd>,
}

/// The nodes that the keeper must deal with if the mount dies. The default has no keeper, and keeps nothing.
#[derive(Clone, Default)]
pub(crate) struct LastWill(Option<Arc<Mutex<Slots<INodeNo, 4>>>>);

impl LastWill {
    /// Has a node's pages dropped if it `has_pages`, and then its size raised.
    pub(crate) fn set(&self, node: INodeNo, raise_to: u64, has_pages: bool) {
        let row = [node.0, raise_to, has_pages.into(), 0];
        if let Some(Err(error)) = self.0.as_ref().map(|slots| slots.lock().set(node, row)) {
            tracing::error!(%error, "cannot tell the fd keeper of an open file");
        }
    }

    pub(crate) fn clear(&self, node: INodeNo) {
        if let Some(slots) = &self.0 {
            slots.lock().clear(&node);
        }
    }
}

impl FdKeeper {
    /// `number` is the device number of the mounted file system.
    pub(crate) fn start(device: OwnedFd, number: Device) -> io::Result<(Self, LastWill)> {
        let abort = control_file(number).unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot reach {CONTROL}; if this mount is killed, it may hang until `umount -f`");
            None
        });
        let will = File::from(memfd_create("last-will", MemfdFlags::CLOEXEC)?);
        let mut command = command();
        command.stdin(will.try_clone()?).stdout(device.try_clone()?);
        command
            .stderr(abort.as_ref().map(OwnedFd::try_clone).transpose()?.map_or(Stdio::null(), Stdio::from));
        let ((report, reported), (dismissal, dismissed)) = (mpsc::channel(), mpsc::channel());
        let parent =
            thread::Builder::new().name(FD_KEEPER.into()).spawn(move || match { command }.spawn() {
                Ok(mut keeper) => {
                    _ = report.send(Ok(()));
                    if dismissed.recv().is_ok() {
                        _ = keeper.kill().and_then(|()| keeper.wait());
                    }
                }
                Err(error) => _ = report.send(Err(error)),
            })?;
        reported.recv().map_err(io::Error::other)??;
        let keeper = Self { dismissal, parent, kept: [device].into_iter().chain(abort).collect() };
        Ok((keeper, LastWill(Some(Arc::new(Slots::new(will).into())))))
    }

    pub(crate) fn kept(&self) -> Vec<BorrowedFd<'_>> {
        self.kept.iter().map(AsFd::as_fd).collect()
    }

    /// For a mount that has ended with no call left to answer.
    pub(crate) fn dismiss(self) {
        _ = self.dismissal.send(());
        _ = self.parent.join();
    }
}

/// The keeper is this very program. Its name and its process group are its own, so that signals for the mount spare it.
fn command() -> Command {
    let (mut command, mount) = (Command::new("/proc/self/exe"), getpid());
    command.arg0(FD_KEEPER).current_dir("/").process_group(0);
    let blocked = signals(&[libc::SIGHUP, libc::SIGINT, libc::SIGQUIT, libc::SIGTERM, libc::SIGUSR1]);
    let prepare = move || {
        // SAFETY: the set is valid, and the old one is not asked for.
        unsafe { libc::sigprocmask(libc::SIG_BLOCK, &blocked, std::ptr::null_mut()) };
        set_parent_process_death_signal(Some(Signal::USR1))?;
        if getppid() == Some(mount) { Ok(()) } else { Err(io::ErrorKind::BrokenPipe.into()) }
    };
    // SAFETY: these are three system calls, which neither allocate nor lock.
    unsafe { command.pre_exec(prepare) };
    command
}

fn signals(numbers: &[i32]) -> libc::sigset_t {
    let mut set = MaybeUninit::uninit();
    // SAFETY: the first call initialises the set.
    unsafe {
        libc::sigemptyset(set.as_mut_ptr());
        for &number in numbers {
            libc::sigaddset(set.as_mut_ptr(), number);
        }
        set.assume_init()
    }
}

/// The whole life of a keeper. Its standard input is the mount's last will, its standard output the device, and its
/// standard error the file that aborts the connection.
pub fn keep_device() {
    _ = rustix::thread::set_name(c"fd-keeper");
    // SAFETY: both pointers are valid.
    unsafe { libc::sigwait(&signals(&[libc::SIGUSR1]), &mut 0) };
    let (device, nodes) = (io::stdout().as_raw_fd(), read_rows::<4>(io::stdin()).unwrap_or_default());
    // A drop of pages may wait for the dead mount, and only an abort ends that wait.
    let can_abort = fstat(io::stderr()).is_ok_and(|it| FileType::from_raw_mode(it.st_mode).is_file());
    let nodes = Arc::new(Mutex::new(nodes));
    let take_back = move |[node, size, has_pages, _]: [u64; 4]| {
        let drop_pages = || notifications::drop_pages(device, INodeNo(node), 0..u64::MAX);
        // A larger size would show the zeroes that fill the last page.
        if has_pages == 0 || can_abort && drop_pages().is_ok() {
            _ = notifications::raise(device, INodeNo(node), size);
        }
    };
    // Any thread may be stuck for good, so more are started for as long as nodes are left.
    let began = Instant::now();
    while !nodes.lock().is_empty() && began.elapsed() < SWEEP_TIME_MAX {
        let nodes = nodes.clone();
        _ = thread::Builder::new().spawn(move || iter::from_fn(|| nodes.lock().pop()).for_each(take_back));
        thread::sleep(NEXT_THREAD_AFTER);
    }
    fail_calls_in_time(io::stderr());
}

/// Waits until nothing that a dead mount has sent can take effect, and then aborts its connection.
pub fn fail_calls_in_time(mut abort: impl Write) {
    thread::sleep(FORWARD_OVER_AFTER);
    // A connection that has ended needs no abort.
    _ = abort.write_all(b"1");
}
