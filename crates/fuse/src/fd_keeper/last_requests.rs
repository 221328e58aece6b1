//! Answers two kinds of request for a mount that has died. Every other is left to the abort.
//!
//! - The kernel drops a page with stores only once its write-back is answered. None can be saved any more, so each fails.
//! - The kernel opens a file for each read at the turnstile, and gives that read `EPERM` if it cannot. After one `ENOSYS` it opens
//!   files without asking. So a plain read can still be let through, to the error that a dead mount gives every call.

use std::io;

use rustix::io::Errno;

use super::Watch;

/// The kernel's `FUSE_OPEN`, `FUSE_WRITE` and `FUSE_WRITE_CACHE`.
const OPEN: u32 = 14;
const WRITE: u32 = 16;
const OF_CACHE: u32 = 1;
/// `FUSE_NOTIFY_RESEND`, and the bit in the number of each request that it brings back.
const RESEND: i32 = 7;
const RESENT: u64 = 1 << 63;
/// The kernel wants room for the longest write.
const REQUEST_BYTES_MAX: usize = 17 << 20;

pub(super) fn answer(watch: &Watch) {
    let mut request = vec![0; REQUEST_BYTES_MAX];
    // The mount may have taken an open with it, behind which the whole turnstile would wait.
    send(RESEND, 0);
    loop {
        match rustix::io::read(io::stdout(), &mut request[..]) {
            Ok(_) => {}
            Err(Errno::INTR | Errno::NOENT) => continue,
            Err(_) => return,
        }
        let [kind, thread, write_flags] =
            [4, 32, 60].map(|at| u32::from_ne_bytes(request.as_chunks().0[at / 4]));
        let number = u64::from_ne_bytes(request.as_chunks().0[1]);
        let errno = match kind {
            // What the mount has taken may still land.
            WRITE if write_flags & OF_CACHE != 0 && number & RESENT == 0 => libc::EIO,
            OPEN if watch.is_keeper(thread) => libc::ENOSYS,
            _ => continue,
        };
        send(-errno, number);
    }
}

fn send(code: i32, number: u64) {
    let header = [&16_u32.to_ne_bytes()[..], &code.to_ne_bytes(), &number.to_ne_bytes()].concat();
    _ = rustix::io::write(io::stdout(), &header);
}
