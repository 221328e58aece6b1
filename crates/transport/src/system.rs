//! What a node needs from the operating system: clocks, a timer, random numbers, and socket options.

use std::io;
use std::net::TcpStream;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::process::{Resource, getrlimit, setrlimit};
use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};
use sixfold_machine::{Clock, Instant, WallTime};

use crate::timing::RETRANSMIT_MIN;

const SECOND: u64 = 1_000_000_000;

/// The real clocks. The monotonic one runs during suspend, or a laptop would wake up still trusting its old leases.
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

/// Sets [`RETRANSMIT_MIN`]. Kernels before 6.15 refuse the option, and keep their own timeout.
pub(crate) fn retransmit_sooner(socket: &TcpStream) {
    const TCP_RTO_MIN_US: libc::c_int = 45;
    set_tcp_option(socket, TCP_RTO_MIN_US, RETRANSMIT_MIN.as_micros() as libc::c_int);
}

/// Has the kernel hold acknowledgements back for up to 40 ms, so that they can go with the next message. It stops doing that
/// whenever one has waited in vain, and then sends a packet for each small message that is read.
pub(crate) fn delay_acknowledgements(socket: &TcpStream) {
    set_tcp_option(socket, libc::TCP_QUICKACK, 0);
}

fn set_tcp_option(socket: &TcpStream, option: libc::c_int, setting: libc::c_int) {
    let (value, length) = ((&raw const setting).cast(), size_of_val(&setting) as libc::socklen_t);
    // SAFETY: the socket is open, and the call only reads `length` bytes at `value`, which outlives it.
    unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, option, value, length) };
}

/// Whether a packet has timed out, and none has been acknowledged since.
pub(crate) fn is_retransmitting(socket: &TcpStream) -> bool {
    // The count of timeouts follows two states.
    tcp_info::<3>(socket)[2] > 0
}

/// The shortest round trip of the last few minutes. It is over an hour if none has been timed.
pub(crate) fn least_round_trip(socket: &TcpStream) -> Duration {
    // These bytes are `tcpi_min_rtt`, which the C library's header lacks.
    let [.., a, b, c, d] = tcp_info::<152>(socket);
    Duration::from_micros(u32::from_ne_bytes([a, b, c, d]).into())
}

/// How many packets a connection has sent, with its bare acknowledgements.
#[cfg(test)]
pub(crate) fn count_segments_sent(socket: &TcpStream) -> u32 {
    // These bytes are `tcpi_segs_out`.
    let [.., a, b, c, d] = tcp_info::<140>(socket);
    u32::from_ne_bytes([a, b, c, d])
}

/// The start of the kernel's `tcp_info`, or zeros.
fn tcp_info<const BYTES: usize>(socket: &TcpStream) -> [u8; BYTES] {
    let mut info = [0; BYTES];
    let (value, mut length) = (info.as_mut_ptr().cast(), info.len() as libc::socklen_t);
    // SAFETY: the socket is open, and the call writes at most `length` bytes at `value`, which outlives it.
    unsafe {
        libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, value, &raw mut length)
    };
    info
}

/// A timer that wakes the network thread. Any thread can set it without waking the network thread to do so.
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

    /// Rings at `time` or before. The timer is never set later, since ringing early costs less than a system call.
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

/// Lifts the limit on open files as far as allowed: the usual 1,024 is less than a socket for each client.
pub fn raise_file_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    if let Err(error) = setrlimit(Resource::Nofile, limit) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

/// How many files this process may have open.
pub(crate) fn file_limit() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_new_connection_knows_its_round_trip() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        assert!((Duration::from_micros(1)..Duration::from_secs(10)).contains(&least_round_trip(&socket)));
    }
}
