//! The **fd keeper**, a small process that acts for a mount which is paused, starved or dead.
//!
//! - It shuts the [turnstile](crate::turnstile) at the time that the mount has last set, and puts each [read that waits](readers) to the mount.
//! - It [drops the pages](sweep) that the mount has failed to drop in time, or [cannot drop any more](spares).
//! - It holds the device, so that the calls on a killed mount wait until nothing that the mount sent can take effect. A change
//!   that is on its way to a home outlives its client for a while. If its call failed at once, another machine could read the
//!   file, miss the change, and see the change appear later.
//!
//! One of the mount's own descriptors may never close. A thread that notifies the kernel waits for any page that is being
//! read, and cannot be killed meanwhile. Once the mount is dead nobody answers that read. So the keeper is told of the
//! death by a signal, which does not wait for every thread, and aborts the connection.
//!
//! This file is the mount's side.

mod census;
mod halt;
mod last_requests;
mod life;
mod mappers;
mod readers;
mod spares;
mod sweep;
mod watch;

use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};
use std::sync::atomic::Ordering;
use std::sync::mpsc::RecvTimeoutError;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use fuser::INodeNo;
use parking_lot::Mutex;
use procfs_core::FromRead;
use procfs_core::process::Stat;
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::{Pid, Signal, getpid, getppid, kill_process, set_parent_process_death_signal};
use sixfold_protocol::InodeId;

pub(crate) use self::census::IS_BLIND;
pub use self::life::{fail_calls_in_time, keep_device};
pub(crate) use self::readers::{MAY_PASS, Question};
pub(crate) use self::spares::Orders;
pub(crate) use self::sweep::WRITABLE_PAGES_MAX;
pub(crate) use self::watch::Watch;
use crate::mount_point::{MountPoint, control_file};
use crate::quirks::IS_PROC_OURS;
use crate::slots::Slots;

/// A program that mounts must call [`keep_device`] when it is run under this name.
pub const FD_KEEPER: &str = "fd-keeper";
/// Reads may wait for this long if the keeper is killed.
const REPLACED_WITHIN: Duration = Duration::from_millis(500);

/// The keeper takes the mount for dead when this is dropped.
pub(crate) struct FdKeeper {
    dismissal: mpsc::Sender<()>,
    /// The keeper's signal comes when the thread that started it ends, so that thread does nothing else.
    parent: JoinHandle<()>,
    estate: Arc<Estate>,
    erected: io::PipeReader,
}

/// What each keeper of a mount gets.
struct Estate {
    will: File,
    device: OwnedFd,
    abort: OwnedFd,
    watch: Arc<Watch>,
    spares: OwnedFd,
    /// A pipe that ends with the mount's descriptors.
    pulse: OwnedFd,
    _beat: io::PipeWriter,
}

/// The pages that the keeper may have to drop. The default has no keeper, and keeps nothing.
#[derive(Clone, Default)]
pub(crate) struct LastWill(Option<Arc<Mutex<Bequests>>>);

/// By node and first byte.
type Bequests = Slots<(INodeNo, u64), 4>;

/// A run of pages that have been served.
pub(crate) struct Bequest {
    pub(crate) node: INodeNo,
    pub(crate) inode: InodeId,
    pub(crate) bytes: Range<u64>,
    /// They are under a shared lease, and so have no stores.
    pub(crate) is_shared: bool,
}

impl LastWill {
    /// This replaces any run with the same start.
    pub(crate) fn add(&self, Bequest { node, inode, bytes: Range { start, end }, is_shared }: Bequest) {
        let Some(slots) = &self.0 else { return };
        if let Err(error) =
            slots.lock().set((node, start), [node.0, start, end, inode.0 << 1 | u64::from(is_shared)])
        {
            tracing::error!(%error, "cannot tell the fd keeper of a file's pages");
        }
    }

    pub(crate) fn remove(&self, node: INodeNo, start: u64) {
        self.0.iter().for_each(|slots| slots.lock().clear(&(node, start)));
    }
}

impl FdKeeper {
    pub(crate) fn start(
        device: OwnedFd,
        mount_point: &MountPoint,
        watch: Arc<Watch>,
        spares: OwnedFd,
        after_replacement: impl Fn() + Send + 'static,
    ) -> io::Result<(Self, LastWill)> {
        let abort = control_file(mount_point.device)?.ok_or(io::ErrorKind::NotConnected)?;
        let will = File::from(memfd_create("last-will", MemfdFlags::CLOEXEC)?);
        let (pulse, _beat) = io::pipe()?;
        let estate = Arc::new(Estate {
            will: will.try_clone()?,
            device,
            abort,
            watch,
            spares,
            pulse: pulse.into(),
            _beat,
        });
        let (own, (erected, report_erected)) = (estate.clone(), io::pipe()?);
        let first = vec![mount_point.open_top()?, report_erected.into()];
        let ((report, reported), (dismissal, dismissed)) = (mpsc::channel(), mpsc::channel());
        let parent =
            thread::Builder::new().name(FD_KEEPER.into()).spawn(move || match own.spawn_keeper(first) {
                Ok(keeper) => {
                    _ = report.send(Ok(()));
                    own.keep_a_keeper(keeper, &dismissed, after_replacement);
                }
                Err(error) => _ = report.send(Err(error)),
            })?;
        reported.recv().map_err(io::Error::other)??;
        Ok((Self { dismissal, parent, estate, erected }, LastWill(Some(Arc::new(Slots::new(will).into())))))
    }

    /// Waits until the keeper has put the turnstile up. The mount must be answering by then, but open no file.
    pub(crate) fn await_turnstile(&self) -> io::Result<()> {
        let mut errno = [0];
        (&self.erected).read_exact(&mut errno)?;
        if errno != [0] {
            return Err(io::Error::from_raw_os_error(errno[0].into()));
        }
        self.estate.watch.is_erected.store(true, Ordering::Relaxed);
        Ok(())
    }

    /// The device, and the file that aborts its connection.
    pub(crate) fn kept(&self) -> Vec<BorrowedFd<'_>> {
        vec![self.estate.device.as_fd(), self.estate.abort.as_fd()]
    }

    /// For a mount that has ended with no call left to answer.
    pub(crate) fn dismiss(self) {
        _ = self.dismissal.send(());
        _ = self.parent.join();
    }
}

impl Estate {
    fn keep_a_keeper(&self, mut keeper: Child, dismissed: &mpsc::Receiver<()>, after_replacement: impl Fn()) {
        let mut dead = Vec::<Child>::new();
        loop {
            match dismissed.recv_timeout(REPLACED_WITHIN) {
                // After `umount -f`, files can still be open.
                Ok(()) if self.turnstile_falls() => {
                    return drop(keeper.kill().and_then(|()| keeper.wait()));
                }
                Ok(()) | Err(RecvTimeoutError::Disconnected) => return,
                Err(RecvTimeoutError::Timeout) => {}
            }
            dead.retain_mut(|keeper| matches!(keeper.try_wait(), Ok(None)));
            if has_died(&mut keeper) {
                tracing::warn!("the fd keeper has ended; starting another");
                match self.spawn_keeper(Vec::new()) {
                    Ok(next) => {
                        dead.push(std::mem::replace(&mut keeper, next));
                        after_replacement();
                    }
                    Err(error) => {
                        tracing::error!(%error, "cannot start an fd keeper, and reads may wait for one")
                    }
                }
            } else {
                // A keeper that somebody has stopped would hold up reads, and keep programs halted.
                _ = kill_process(Pid::from_child(&keeper), Signal::CONT);
            }
        }
    }

    /// An unmount ends the connection just before it removes the marks.
    fn turnstile_falls(&self) -> bool {
        let proc = File::open("/proc").ok();
        (0..50).any(|_| {
            thread::sleep(Duration::from_millis(1));
            !self.watch.stands(proc.as_ref())
        })
    }

    /// The keeper is this very program. Its name and its process group are its own, so that signals for the mount spare it.
    fn spawn_keeper(&self, further: Vec<OwnedFd>) -> io::Result<Child> {
        let (mut command, mount) = (Command::new("/proc/self/exe"), getpid());
        let files = self.watch.files().into_iter().chain([&self.spares, &self.pulse]).chain(&further);
        let numbers = Vec::from_iter(files.map(AsRawFd::as_raw_fd));
        command.arg0(FD_KEEPER).args(numbers.iter().map(i32::to_string)).current_dir("/").process_group(0);
        command
            .stdin(self.will.try_clone()?)
            .stdout(self.device.try_clone()?)
            .stderr(self.abort.try_clone()?);
        let blocked =
            life::signals(&[libc::SIGHUP, libc::SIGINT, libc::SIGQUIT, libc::SIGTERM, libc::SIGUSR1]);
        let prepare = move || {
            // SAFETY: the set is valid, the old one is not asked for, and the descriptors are open.
            unsafe {
                libc::sigprocmask(libc::SIG_BLOCK, &blocked, std::ptr::null_mut());
                numbers.iter().for_each(|&number| _ = libc::fcntl(number, libc::F_SETFD, 0));
            }
            set_parent_process_death_signal(Some(Signal::USR1))?;
            if getppid() == Some(mount) { Ok(()) } else { Err(io::ErrorKind::BrokenPipe.into()) }
        };
        // SAFETY: these are only system calls, which neither allocate nor lock.
        let keeper = unsafe { command.pre_exec(prepare) }.spawn()?;
        self.watch.keeper.store(keeper.id(), Ordering::Relaxed);
        Ok(keeper)
    }
}

/// A keeper's threads that wait for the mount outlive a kill, and it has no exit status until they have ended.
fn has_died(keeper: &mut Child) -> bool {
    matches!(keeper.try_wait(), Ok(Some(_)))
        || *IS_PROC_OURS
            && Stat::from_file(format!("/proc/{}/stat", keeper.id())).is_ok_and(|it| it.state == 'Z')
}
