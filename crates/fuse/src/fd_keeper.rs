//! Keeps the calls on a killed mount waiting until nothing that it sent can take effect any more, and then fails them.
//!
//! A change that is on its way to a home outlives its client for a while. If the call failed at once, another
//! machine could read the file, miss the change, and see the change appear later. The kernel fails a mount's calls
//! only when the last descriptor of its device is closed. So a small process, the fd keeper, holds one too.
//!
//! One of the mount's own descriptors may never close. A thread that notifies the kernel waits for any page that is being
//! read, and cannot be killed meanwhile. Once the mount is dead nobody answers that read. So the keeper is told of the
//! death by a signal, which does not wait for every thread, and ends by aborting the connection.

use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::process::{ChildStdin, Command, Stdio};
use std::sync::mpsc;
use std::thread::{self, JoinHandle};

use rustix::fs::{CWD, Mode, OFlags, openat};
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsmount, fsopen};
use rustix::process::{Signal, set_parent_process_death_signal};
use sixfold_protocol::timing::FORWARD_OVER_AFTER;

use crate::mount_point::Device;

/// Where the FUSE control file system is usually mounted.
const CONTROL: &str = "/sys/fs/fuse/connections";

/// The wait begins when this is dropped, or when the mount dies.
pub(crate) struct FdKeeper {
    orders: ChildStdin,
    /// The keeper's signal comes when the thread that started it ends, so that thread does nothing else.
    parent: JoinHandle<()>,
}

impl FdKeeper {
    /// `number` is the device number of the mounted file system.
    pub(crate) fn start(device: OwnedFd, number: Device) -> io::Result<Self> {
        let (mut command, (report, reported)) = (command(device, number), mpsc::channel());
        let parent = thread::Builder::new().name("fd-keeper".into()).spawn(move || {
            let started = command.spawn();
            drop(command);
            match started {
                Ok(mut keeper) => {
                    _ = report.send(keeper.stdin.take().ok_or(io::ErrorKind::BrokenPipe.into()));
                    _ = keeper.wait();
                }
                Err(error) => _ = report.send(Err(error)),
            }
        })?;
        Ok(Self { orders: reported.recv().map_err(io::Error::other)??, parent })
    }

    /// For a mount that has ended with no call left to answer.
    pub(crate) fn dismiss(mut self) {
        // A keeper that has been killed is gone already.
        _ = self.orders.write_all(b"\n");
        _ = self.parent.join();
    }
}

/// The keeper has the device as its standard output, and the file that aborts the connection as its standard error.
fn command(device: OwnedFd, number: Device) -> Command {
    let seconds = FORWARD_OVER_AFTER.as_secs_f32().ceil();
    // Any byte would abort the connection, so the shell's own complaints must go elsewhere.
    let script = format!(
        "trap '' HUP INT TERM; trap : USR1; exec 3>&2 2>/dev/null; read dismissal || {{ sleep {seconds}; echo >&3; }}"
    );
    let abort = open_abort_file(number).inspect_err(|error| {
        tracing::warn!(%error, "cannot reach {CONTROL}; if this mount is killed, it may hang until `umount -f`");
    });
    let mut shell = Command::new("/bin/sh");
    shell
        .args(["-c", &script])
        .current_dir("/")
        .stdin(Stdio::piped())
        .stdout(device)
        .stderr(abort.map_or(Stdio::null(), Stdio::from));
    // A signal for the mount's whole process group must spare the keeper.
    shell.process_group(0);
    // SAFETY: this is one system call, which neither allocates nor locks.
    unsafe { shell.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::USR1))?)) };
    shell
}

/// The descriptor stays with this connection, whichever mount gets its device number later.
fn open_abort_file((major, minor): Device) -> rustix::io::Result<OwnedFd> {
    let (name, flags) = (format!("{}/abort", major << 20 | minor), OFlags::WRONLY | OFlags::CLOEXEC);
    openat(CWD, format!("{CONTROL}/{name}"), flags, Mode::empty()).or_else(|_| {
        // Root can have the control file system without attaching it anywhere.
        let context = fsopen("fusectl", FsOpenFlags::FSOPEN_CLOEXEC)?;
        fsconfig_create(&context)?;
        let control = fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?;
        openat(control, &name, flags, Mode::empty())
    })
}
