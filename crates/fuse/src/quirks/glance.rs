//! A **glance** reads the functions of the kernel in which a request's sender is waiting. They show what most requests are for.
//!
//! Unlike a look at the [system call](super::syscall), it never waits for the thread to leave its processor. It waits only for the
//! lock that an `execve` takes once its process has no other thread. So the sender itself would have to hold that, and under it
//! the kernel sends no `LOOKUP`, `GETATTR` or direct read. A task may therefore glance at the senders of those.

use std::fs::File;
use std::io::{Read, Seek};

use fuser::{OpenAccMode, OpenFlags};

use super::ProcReaders;
use super::syscall::{MAY_READ_PROC, is_whole};
use crate::kernel::Lane;

/// The stack of a thread that we have overtaken is empty, until it has left its processor.
const READS_MAX: usize = 8;

/// Each field is true only if it has been seen, since a kernel may lack the file or have other names.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Glance {
    /// The call is a `read` or a `pread`, and so no ring's.
    pub(crate) reads: bool,
    /// It is a `write` or a `pwrite`, which have one buffer and no flags.
    pub(crate) writes: bool,
    pub(crate) opens: bool,
    /// It is a `stat` or an `access`.
    pub(crate) examines: bool,
    /// The request is for a check of permissions, and its attributes go to no program.
    pub(crate) checks: bool,
    /// The call has the inode's lock during that check.
    pub(crate) has_lock: bool,
}

impl Glance {
    pub(crate) fn at(thread: u32) -> Self {
        let glance = || {
            let mut file = MAY_READ_PROC.then(|| File::open(format!("/proc/{thread}/stack")))?.ok()?;
            let mut bytes = [0; 2048];
            for _ in 0..READS_MAX {
                let length = file.read(&mut bytes).ok()?;
                if let Some(stack) = str::from_utf8(&bytes[..length]).ok().filter(|it| is_whole(it)) {
                    return Some(Self::of_stack(stack));
                }
                file.rewind().ok()?;
            }
            None
        };
        glance().unwrap_or_default()
    }

    /// An `execve` can close a file of a stacked file system under its lock, which then writes back through one that has `O_RDWR`.
    pub(crate) async fn at_writer(thread: u32, flags: OpenFlags, proc: &ProcReaders) -> Self {
        if flags.acc_mode() == OpenAccMode::O_WRONLY || flags.0 & libc::O_APPEND != 0 {
            return Self::at(thread);
        }
        proc.read(Lane::Caller, move || Self::at(thread)).await.unwrap_or_default()
    }

    /// A line is like `[<0>] vfs_read+0x287/0x320`. The compiler may add a dot and more to a name.
    pub(super) fn of_stack(stack: &str) -> Self {
        let mut seen = Self::default();
        for function in stack.lines().filter_map(|line| line.split([' ', '+', '.']).nth(1)) {
            match function {
                "vfs_read" => seen.reads = true,
                "vfs_write" => seen.writes = true,
                "path_openat" => seen.opens = true,
                "vfs_statx" | "vfs_fstatat" | "do_faccessat" => seen.examines = true,
                "fuse_permission" | "inode_permission" => seen.checks = true,
                "vfs_setxattr" | "vfs_removexattr" | "notify_change" => seen.has_lock = true,
                _ => {}
            }
        }
        seen
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_name_counts() {
        let glance =
            |function| Glance::of_stack(&format!("[<0>] {function}+0x1/0x2\n[<0>] entry_+0x1/0x2\n"));
        assert!(glance("vfs_read").reads && glance("vfs_read.part.0").reads);
        assert_eq!(["vfs_readv", "io_read", "vfs_writev"].map(glance), [Glance::default(); 3]);
    }
}
