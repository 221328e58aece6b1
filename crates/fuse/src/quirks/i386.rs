//! Puts the system calls of 32-bit x86 programs in the terms of 64-bit ones. `/proc` does not say which numbering it shows.

use libc::*;

/// Stands for every call that the mount need not tell from others.
const ANOTHER: c_long = c_long::MAX;

/// Whether a thread with this stack in the kernel has entered it for a 32-bit call.
pub(super) fn has_entered(stack: &str) -> bool {
    ["ia32_", "int80", "syscall_32"].iter().any(|name| stack.contains(name))
}

/// The 64-bit call that does the same, and its arguments. What those point to keeps its own layout.
pub(super) fn widen(number: c_long, arguments: [u64; 6]) -> (c_long, [u64; 6]) {
    let mut arguments = arguments.map(|register| u64::from(register as u32));
    let number = equivalent(number, arguments[0]);
    if [SYS_pread64, SYS_preadv, SYS_preadv2, SYS_pwrite64, SYS_pwritev, SYS_pwritev2].contains(&number) {
        arguments[3] |= std::mem::take(&mut arguments[4]) << 32;
    }
    (number, arguments)
}

/// The numbers are those of Linux's `syscall_32.tbl`.
fn equivalent(number: c_long, first_argument: u64) -> c_long {
    match number {
        3 => SYS_read,
        4 => SYS_write,
        5 => SYS_open,
        8 => SYS_creat,
        9 => SYS_link,
        10 => SYS_unlink,
        12 => SYS_chdir,
        14 => SYS_mknod,
        15 => SYS_chmod,
        16 | 198 => SYS_lchown,
        21 => SYS_mount,
        33 => SYS_access,
        38 => SYS_rename,
        39 => SYS_mkdir,
        40 => SYS_rmdir,
        55 | 221 => SYS_fcntl,
        61 => SYS_chroot,
        83 => SYS_symlink,
        92 | 193 => SYS_truncate,
        93 | 194 => SYS_ftruncate,
        94 => SYS_fchmod,
        95 | 207 => SYS_fchown,
        // `socketcall`
        102 => match first_argument {
            2 => SYS_bind,
            3 => SYS_connect,
            11 => SYS_sendto,
            16 => SYS_sendmsg,
            20 => SYS_sendmmsg,
            _ => ANOTHER,
        },
        133 => SYS_fchdir,
        145 => SYS_readv,
        146 => SYS_writev,
        180 => SYS_pread64,
        181 => SYS_pwrite64,
        182 | 212 => SYS_chown,
        187 | 239 => SYS_sendfile,
        226 => SYS_setxattr,
        227 => SYS_lsetxattr,
        228 => SYS_fsetxattr,
        229 => SYS_getxattr,
        230 => SYS_lgetxattr,
        231 => SYS_fgetxattr,
        232 => SYS_listxattr,
        233 => SYS_llistxattr,
        234 => SYS_flistxattr,
        235 => SYS_removexattr,
        236 => SYS_lremovexattr,
        237 => SYS_fremovexattr,
        248 => SYS_io_submit,
        292 => SYS_inotify_add_watch,
        295 => SYS_openat,
        296 => SYS_mkdirat,
        297 => SYS_mknodat,
        298 => SYS_fchownat,
        300 => SYS_newfstatat,
        301 => SYS_unlinkat,
        302 => SYS_renameat,
        303 => SYS_linkat,
        304 => SYS_symlinkat,
        305 => SYS_readlinkat,
        306 => SYS_fchmodat,
        307 => SYS_faccessat,
        313 => SYS_splice,
        320 | 412 => SYS_utimensat,
        333 => SYS_preadv,
        334 => SYS_pwritev,
        342 => SYS_open_by_handle_at,
        345 => SYS_sendmmsg,
        353 => SYS_renameat2,
        361 => SYS_bind,
        362 => SYS_connect,
        369 => SYS_sendto,
        370 => SYS_sendmsg,
        377 => SYS_copy_file_range,
        378 => SYS_preadv2,
        379 => SYS_pwritev2,
        383 => SYS_statx,
        426 => SYS_io_uring_enter,
        431 => SYS_fsconfig,
        437 => SYS_openat2,
        439 => SYS_faccessat2,
        // Since Linux 5.1, a new call has one number everywhere.
        424.. => number,
        _ => ANOTHER,
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn calls_in(source: &str) -> BTreeSet<&str> {
        let words = source.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
        words.filter(|word| word.starts_with("SYS_")).collect()
    }

    #[test]
    fn every_call_that_the_mount_looks_for_has_its_32_bit_number() {
        let missing = &calls_in(include_str!("syscall.rs")) - &calls_in(include_str!("i386.rs"));
        assert_eq!(missing, BTreeSet::new());
    }

    #[test]
    fn an_offset_is_put_together_from_its_halves() {
        assert_eq!(widen(181, [1, 2, 3, 4, 5, 6]), (SYS_pwrite64, [1, 2, 3, 5 << 32 | 4, 0, 6]));
        assert_eq!(widen(379, [1, 2, 3, u32::MAX.into(), u64::MAX, 6]).1[3], u64::MAX);
    }
}
