//! What the operating system gives a node: time, chance, files and descriptors.

use std::fs::{self, File};
use std::io::{self, Write};
use std::net::TcpStream;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::process::{Resource, getrlimit, setrlimit};
use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};
use sixfold_protocol::{Clock, Instant, WallTime};

const SECOND: u64 = 1_000_000_000;

/// This machine's clocks. The steady one counts through suspend, so a lease ends while a laptop sleeps.
#[derive(Clone, Copy, Debug, Default)]
pub struct SystemClock;

impl Clock for SystemClock {
    fn now(&self) -> Instant {
        Instant(nanoseconds(ClockId::Boottime) as u64)
    }

    fn wall(&self) -> WallTime {
        WallTime(nanoseconds(ClockId::Realtime))
    }
}

fn nanoseconds(clock: ClockId) -> i128 {
    let time = clock_gettime(clock);
    i128::from(time.tv_sec) * i128::from(SECOND) + i128::from(time.tv_nsec)
}

/// Has a lost packet sent again after 50 ms, where Linux would wait 200, and twice that if it is lost again.
/// With one server of a set down, every write waits for such a packet. Any sooner, and an acknowledgement
/// that is only delayed would pass for a loss. Kernels before 6.15 refuse, and keep their own time.
pub(crate) fn resend_sooner(socket: &TcpStream) {
    const TCP_RTO_MIN_US: libc::c_int = 45;
    let micros: libc::c_int = 50_000;
    let (value, length) = ((&raw const micros).cast(), size_of_val(&micros) as libc::socklen_t);
    // SAFETY: the socket is open, and the call only reads `length` bytes at `value`, which outlives it.
    unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, TCP_RTO_MIN_US, value, length) };
}

/// Whether a packet has timed out, and none has been acknowledged since.
pub(crate) fn is_resending(socket: &TcpStream) -> bool {
    // The start of `tcp_info`: two states, and the count of timeouts.
    let mut info = [0_u8; 3];
    let (value, mut length) = (info.as_mut_ptr().cast(), info.len() as libc::socklen_t);
    // SAFETY: the socket is open, and the call writes at most `length` bytes at `value`, which outlives it.
    unsafe {
        libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, value, &raw mut length)
    };
    info[2] > 0
}

/// Wakes the polling thread at a time that any thread can bring forward without waking it now.
pub(crate) struct Alarm {
    timer: OwnedFd,
    due: Option<Instant>,
}

impl Alarm {
    pub(crate) fn new(registry: &Registry, token: Token) -> io::Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        registry.register(&mut SourceFd(&timer.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Self { timer, due: None })
    }

    /// Rings at `time` or before. It is never put back: ringing early costs less than setting it often.
    pub(crate) fn ring_by(&mut self, time: Instant) {
        if self.due.is_some_and(|due| due <= time) {
            return;
        }
        self.due = Some(time);
        let time = time.0.max(1); // Zero would switch the timer off.
        let setting = Itimerspec {
            it_interval: Timespec::default(),
            it_value: Timespec { tv_sec: (time / SECOND) as _, tv_nsec: (time % SECOND) as _ },
        };
        timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &setting).expect("the time is valid");
    }

    pub(crate) fn handle_ring(&mut self) {
        self.due = None;
    }
}

/// A number from the kernel's generator, for ids that must never repeat.
pub fn random() -> u64 {
    getrandom::u64().expect("Linux always has random numbers")
}

/// Gives a file these contents and permissions. A power cut leaves the old file or the new.
pub fn replace_file(path: &Path, text: &str, mode: u32) -> io::Result<()> {
    let draft = std::path::absolute(path)?.with_extension(format!("{:x}.draft", random()));
    let mut file = File::options().write(true).create_new(true).mode(mode).open(&draft)?;
    let written = file.write_all(text.as_bytes()).and_then(|()| file.sync_all());
    written.and_then(|()| fs::rename(&draft, path)).inspect_err(|_| drop(fs::remove_file(&draft)))?;
    draft.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
}

/// Lifts the limit on open files as far as allowed: the usual 1,024 is less than a socket for each client.
pub(crate) fn raise_file_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    if let Err(error) = setrlimit(Resource::Nofile, limit) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}
