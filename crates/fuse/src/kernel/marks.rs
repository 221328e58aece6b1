//! The fanotify marks of which the [turnstile](crate::turnstile) is made.
//!
//! One mark on the whole file system makes every read of a file wait for an answer. A mark on one of its mounts exempts the
//! reads through that mount. The kernel removes all of the second kind in one call, which names no path. So shutting the
//! turnstile needs no answer from the mount, and no descriptor that would keep the volume from being unmounted.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};

use libc::{
    FAN_ACCESS_PERM, FAN_ALLOW, FAN_DENY, FAN_MARK_ADD, FAN_MARK_FILESYSTEM, FAN_MARK_FLUSH,
    FAN_MARK_IGNORED_MASK, FAN_MARK_IGNORED_SURV_MODIFY, FAN_MARK_MOUNT, fanotify_event_metadata,
};
use rustix::io::Errno;

const EVENT_BYTES: usize = size_of::<fanotify_event_metadata>();

/// A fanotify group. When its last descriptor is closed, every read goes on.
pub(crate) struct Marks(pub(crate) OwnedFd);

/// A read that waits for an answer.
pub(crate) struct Reader {
    pub(crate) thread: u32,
    /// Another open file of the same node, through the same mount. Its number stands for the read.
    pub(crate) file: OwnedFd,
}

impl Marks {
    /// If fewer [readers](Self::readers) are taken, none is left.
    pub(crate) const READERS_MAX: usize = 64;

    pub(crate) fn new() -> io::Result<Self> {
        // A full queue would let reads through, and an open that waited for a reader's own lease would hold up all others.
        let limits = libc::FAN_UNLIMITED_QUEUE | libc::FAN_UNLIMITED_MARKS;
        let flags =
            libc::FAN_CLASS_PRE_CONTENT | libc::FAN_REPORT_TID | libc::FAN_NONBLOCK | libc::FAN_CLOEXEC;
        // SAFETY: the call takes no pointer, and a descriptor that it returns has no other owner.
        let marks = unsafe {
            match libc::fanotify_init(flags | limits, (libc::O_RDONLY | libc::O_NONBLOCK) as u32) {
                -1 => return Err(io::Error::last_os_error()),
                group => Self(OwnedFd::from_raw_fd(group)),
            }
        };
        // A kernel without permission events refuses the mask before it looks at the descriptor.
        match marks.change(FAN_MARK_ADD | FAN_MARK_FILESYSTEM, -1, None) {
            Err(error) if error.raw_os_error() != Some(libc::EBADF) => Err(error),
            _ => Ok(marks),
        }
    }

    /// Marks the file system of this directory. A file that was opened earlier escapes.
    pub(crate) fn erect(&self, top: BorrowedFd) -> io::Result<()> {
        self.change(FAN_MARK_ADD | FAN_MARK_FILESYSTEM, top.as_raw_fd(), Some(c"."))
    }

    /// Exempts the mount through which a file was opened. The kernel first asks for the file's permissions.
    pub(crate) fn exempt(&self, file: BorrowedFd) -> io::Result<()> {
        let how = FAN_MARK_ADD | FAN_MARK_MOUNT | FAN_MARK_IGNORED_MASK | FAN_MARK_IGNORED_SURV_MODIFY;
        self.change(how, file.as_raw_fd(), None)
    }

    pub(crate) fn shut(&self) {
        // This can fail only for its arguments.
        _ = self.change(FAN_MARK_FLUSH | FAN_MARK_MOUNT, -1, None);
    }

    /// Takes some of the reads that wait. The kernel opens their files, and refuses any read whose file it cannot open.
    pub(crate) fn readers(&self) -> Vec<Reader> {
        let mut bytes = [0; Self::READERS_MAX * EVENT_BYTES];
        let length = rustix::io::read(&self.0, &mut bytes).unwrap_or(0);
        // SAFETY: this group's events have no further records, and each brings a descriptor of its own.
        let reader = |bytes: &[u8; EVENT_BYTES]| unsafe {
            let event = bytes.as_ptr().cast::<fanotify_event_metadata>().read_unaligned();
            (event.fd >= 0).then(|| Reader { thread: event.pid as u32, file: OwnedFd::from_raw_fd(event.fd) })
        };
        bytes[..length].as_chunks().0.iter().filter_map(reader).collect()
    }

    /// Lets the read with this number go on, or fails it. Before Linux 6.14 the error is always `EPERM`.
    pub(crate) fn answer(&self, number: RawFd, verdict: Result<(), Errno>) {
        let send = |word: u32| {
            rustix::io::write(self.0.as_fd(), [number.to_ne_bytes(), word.to_ne_bytes()].as_flattened())
        };
        _ = match verdict {
            Ok(()) => send(FAN_ALLOW),
            Err(errno) => send(FAN_DENY | (errno.raw_os_error() as u32) << 24).or_else(|_| send(FAN_DENY)),
        };
    }

    fn change(&self, how: u32, at: RawFd, path: Option<&std::ffi::CStr>) -> io::Result<()> {
        let path = path.map_or(std::ptr::null(), |path| path.as_ptr());
        // SAFETY: the path is null or a string.
        let result = unsafe { libc::fanotify_mark(self.0.as_raw_fd(), how, FAN_ACCESS_PERM, at, path) };
        if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
    }
}
