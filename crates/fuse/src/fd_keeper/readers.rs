//! Puts each read that waits at the turnstile to the mount, as an `ioctl` on its file, and opens the turnstile when it may.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use sixfold_protocol::{Clock, Instant};
use sixfold_transport::{Pool, SystemClock};

use super::Watch;
use super::watch::read_proc;
use crate::kernel::{Marks, Reader};
use crate::quirks::Syscall;

/// The `ioctl`, whose argument is a [`Question`]. It returns when the read may go on.
pub(crate) const MAY_PASS: u32 = libc::_IOW::<[u64; 2]>(b'6' as u32, 0x80) as u32;
/// No more threads than this wait at once. Each gets one here, so that no read queues behind those of a set that is down.
const READERS_MAX: i32 = 1 << 16;

/// Which read waits.
#[derive(Clone, Copy)]
pub(crate) struct Question {
    pub(crate) thread: u32,
    /// It has not been waiting for longer.
    pub(crate) since: Instant,
}

impl Question {
    pub(crate) fn parse(bytes: &[u8]) -> Option<Self> {
        let &[thread, since] = bytes.as_chunks().0 else { return None };
        Some(Self { thread: u64::from_ne_bytes(thread) as u32, since: Instant(u64::from_ne_bytes(since)) })
    }
}

/// Nobody else would answer the reads that it had taken.
pub(super) fn fail_those_of_last_keeper(watch: &Watch) {
    (0..READERS_MAX).for_each(|number| watch.marks.answer(number, Err(Errno::PERM)));
}

pub(super) fn serve(watch: &'static Watch, proc: Option<&'static File>) -> ! {
    let mut askers =
        Pool::new("asker", READERS_MAX as usize, move |(reader, since)| ask(watch, proc, reader, since));
    let has_readers = |limit| poll(&mut [PollFd::new(&watch.marks.0, PollFlags::IN)], limit) == Ok(1);
    let (mut since, at_once) = (Instant(0), Timespec::default());
    loop {
        if !has_readers(Some(&at_once)) {
            has_readers(None);
            since = SystemClock.now();
        }
        let readers = watch.marks.readers();
        let next = if (1..Marks::READERS_MAX).contains(&readers.len()) { SystemClock.now() } else { since };
        readers.into_iter().for_each(|reader| askers.submit((reader, since)));
        since = next;
    }
}

fn ask(
    Watch { marks, turnstile_alarm, .. }: &Watch,
    proc: Option<&File>,
    Reader { thread, mut file }: Reader,
    since: Instant,
) {
    // SAFETY: the argument is as long as the command says, and is only read.
    let verdict = match unsafe { libc::ioctl(file.as_raw_fd(), MAY_PASS as _, &[u64::from(thread), since.0]) }
    {
        0 => Ok(()),
        _ => match Errno::from_io_error(&io::Error::last_os_error()) {
            Some(Errno::NOTCONN | Errno::CONNABORTED) if is_plain_read(proc, thread) => Ok(()),
            Some(Errno::AGAIN) => Err(Errno::AGAIN),
            // The kernel passes few errors on, and SQLite would take `EIO` for a corrupt database.
            Some(Errno::NOLCK) => Err(Errno::PERM),
            _ => Err(Errno::IO),
        },
    };
    if turnstile_alarm.is_pending() && marks.exempt(file.as_fd()).is_ok() && !turnstile_alarm.is_pending() {
        marks.shut();
    }
    // This closes the file before its reader can go on to unmount it, and keeps its number from the next one.
    _ = rustix::io::dup2(io::stdin(), &mut file);
    marks.answer(file.as_raw_fd(), verdict);
}

fn is_plain_read(proc: Option<&File>, thread: u32) -> bool {
    Syscall::once_asleep(|file| read_proc(proc, &format!("{thread}/{file}")))
        .is_some_and(|call| call.is_plain_read())
}
