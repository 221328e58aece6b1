//! Locks on local files, by which the mounts of one machine show each other that they live.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

/// Whether another open file has any lock on these bytes.
pub(super) fn is_locked(file: &File, start: i64, length: i64) -> bool {
    lock_range(file, libc::F_OFD_GETLK, libc::F_WRLCK, start, length).is_ok_and(|it| it != libc::F_UNLCK)
}

/// Makes an `fcntl` call about a lock, and gives the kind of lock in its answer.
pub(super) fn lock_range(file: &File, command: i32, kind: i32, start: i64, length: i64) -> io::Result<i32> {
    let mut lock = libc::flock { l_type: kind as _, l_whence: 0, l_start: start, l_len: length, l_pid: 0 };
    // SAFETY: the file is open, and `lock` is what these commands read and write.
    let result = unsafe { libc::fcntl(file.as_raw_fd(), command, &mut lock) };
    if result == 0 { Ok(lock.l_type.into()) } else { Err(io::Error::last_os_error()) }
}
