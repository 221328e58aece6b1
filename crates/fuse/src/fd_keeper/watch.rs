//! What a mount shares with its keeper: the turnstile's marks, and three alarms that the mount keeps putting off.

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

use rustix::fs::{Mode, OFlags, openat};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_gettime,
    timerfd_settime,
};
use sixfold_protocol::Instant;

use crate::devices::Device;
use crate::kernel::Marks;

pub(crate) struct Watch {
    pub(crate) marks: Marks,
    pub(crate) turnstile_alarm: Alarm,
    /// For the pages under each kind of lease.
    pub(crate) shared_alarm: Alarm,
    pub(crate) exclusive_alarm: Alarm,
    /// These two are known only to the mount.
    pub(crate) is_erected: AtomicBool,
    pub(super) keeper: AtomicU32,
}

pub(crate) struct Alarm(OwnedFd);

impl Watch {
    pub(crate) fn new(marks: Marks) -> io::Result<Self> {
        let alarm = || timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC);
        Ok(Self::of_files([marks.0, alarm()?, alarm()?, alarm()?]))
    }

    pub(super) fn of_files([marks, alarms @ ..]: [OwnedFd; 4]) -> Self {
        let (is_erected, keeper) = Default::default();
        let [turnstile_alarm, shared_alarm, exclusive_alarm] = alarms.map(Alarm);
        Self { marks: Marks(marks), turnstile_alarm, shared_alarm, exclusive_alarm, is_erected, keeper }
    }

    pub(super) fn files(&self) -> [&OwnedFd; 4] {
        [&self.marks.0, &self.turnstile_alarm.0, &self.shared_alarm.0, &self.exclusive_alarm.0]
    }

    pub(crate) fn is_keeper(&self, thread: u32) -> bool {
        // SAFETY: the call takes no pointer, and signal 0 is not sent.
        unsafe { libc::syscall(libc::SYS_tgkill, self.keeper.load(Ordering::Relaxed), thread, 0) == 0 }
    }

    pub(super) fn stands(&self, proc: Option<&File>) -> bool {
        self.marked_device(proc).is_some()
    }

    /// The file system's device, while the turnstile is known to stand. The kernel removes its mark once nothing uses the file system.
    pub(super) fn marked_device(&self, proc: Option<&File>) -> Option<Device> {
        let marks = read_proc(proc, &format!("self/fdinfo/{}", self.marks.0.as_raw_fd()))?;
        let number =
            u32::from_str_radix(marks.split_once("fanotify sdev:")?.1.split(' ').next()?, 16).ok()?;
        Some((number >> 20, number & 0xf_ffff))
    }
}

pub(super) fn read_proc(proc: Option<&File>, name: &str) -> Option<String> {
    try_read_proc(proc?, name).ok()
}

pub(super) fn try_read_proc(proc: &File, name: &str) -> io::Result<String> {
    let mut bytes = Vec::new();
    File::from(openat(proc, name, OFlags::CLOEXEC, Mode::empty())?).read_to_end(&mut bytes)?;
    // The name of a file or of a thread need not be text.
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

impl Alarm {
    pub(crate) fn set(&self, at: Instant) {
        // A time of zero would turn it off.
        let it_value = Timespec::try_from(at.max(Instant(1)) - Instant(0)).expect("an instant fits");
        let time = Itimerspec { it_value, it_interval: Timespec::default() };
        timerfd_settime(&self.0, TimerfdTimerFlags::ABSTIME, &time).expect("the time is valid");
    }

    pub(super) fn is_pending(&self) -> bool {
        timerfd_gettime(&self.0).is_ok_and(|left| left.it_value != Timespec::default())
    }

    pub(super) fn wait(&self) {
        _ = rustix::io::retry_on_intr(|| rustix::io::read(&self.0, &mut [0; 8]));
    }
}
