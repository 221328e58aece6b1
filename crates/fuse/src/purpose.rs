//! Finds out whether the kernel wants attributes only to check permissions.
//!
//! Its request is the same as for a program's `stat`, which must be told the present times and size. But
//! `/proc` shows which system call a waiting thread is in, and a rename, say, hands no attributes back. If
//! there is any doubt, or we may not look, the request is taken for a `stat`.

use std::io::Read;
use std::sync::LazyLock;
use std::{fs, process, thread};

use libc::c_long;
use sixfold_proto::InodeId;

/// A caller that we have overtaken needs a moment to fall asleep.
const TRIES: usize = 3;

const ON_NAMES: &[c_long] = &[
    libc::SYS_linkat,
    libc::SYS_mkdirat,
    libc::SYS_renameat2,
    libc::SYS_symlinkat,
    libc::SYS_unlinkat,
    #[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
    libc::SYS_renameat,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_rename,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_unlink,
];

/// A request names its thread as we would, which `/proc` does not if it belongs to another namespace.
static PROC_IS_OURS: LazyLock<bool> =
    LazyLock::new(|| fs::read_link("/proc/self").is_ok_and(|link| *link == *process::id().to_string()));

pub(crate) fn is_permission_check(thread: u32, inode: InodeId) -> bool {
    *PROC_IS_OURS && system_call(thread).and_then(|line| shows_no_attrs(&line, inode)).unwrap_or(false)
}

fn system_call(thread: u32) -> Option<String> {
    for _ in 0..TRIES {
        let mut line = [0; 256];
        let length = fs::File::open(format!("/proc/{thread}/syscall")).ok()?.read(&mut line).ok()?;
        if !line.starts_with(b"running") {
            return String::from_utf8(line[..length].into()).ok();
        }
        thread::yield_now();
    }
    None
}

/// The line has the call's number, its six arguments, the stack pointer and the program counter.
fn shows_no_attrs(line: &str, inode: InodeId) -> Option<bool> {
    let [number, _, _, flags, _, _, _, _, counter] = line.split_whitespace().collect::<Vec<_>>()[..] else {
        return None;
    };
    let number: c_long = number.parse().ok()?;
    let flags = u64::from_str_radix(flags.strip_prefix("0x")?, 16).ok()? as i32;
    // A file that is opened for reading may be mapped, which goes by the size that the kernel has.
    let opens_blindly =
        number == libc::SYS_openat && (inode.is_directory() || flags & libc::O_ACCMODE == libc::O_WRONLY);
    // An io_uring worker has no program counter, and shows whatever call it was started from.
    Some(counter != "0x0" && (ON_NAMES.contains(&number) || opens_blindly))
}

#[cfg(test)]
mod tests {
    use sixfold_proto::SetId;

    use super::*;

    #[test]
    fn only_calls_that_cannot_show_a_size_or_time_count_as_permission_checks() {
        let (file, dir) = (InodeId::new(9, SetId(0), false), InodeId::ROOT);
        let judge = |number: c_long, flags: i32, counter: u64, inode| {
            shows_no_attrs(&format!("{number} 0x1 0x2 {flags:#x} 0x4 0x5 0x6 0x7 {counter:#x}\n"), inode)
        };
        assert_eq!(judge(libc::SYS_renameat2, 0, 8, dir), Some(true));
        assert_eq!(judge(libc::SYS_openat, libc::O_RDONLY, 8, dir), Some(true));
        assert_eq!(judge(libc::SYS_openat, libc::O_WRONLY | libc::O_APPEND, 8, file), Some(true));
        assert_eq!(judge(libc::SYS_openat, libc::O_RDWR, 8, file), Some(false));
        assert_eq!(judge(libc::SYS_statx, libc::O_WRONLY, 8, dir), Some(false));
        assert_eq!(judge(libc::SYS_renameat2, 0, 0, dir), Some(false));
        assert_eq!(shows_no_attrs("-1 0x7 0x8\n", dir), None);
    }
}
