//! Finds out whether the kernel wants a directory's attributes only to check permissions.
//!
//! Its request is the same as for a program's `stat`, which must be told the present times. But
//! `/proc` shows which system call a waiting thread is in, and a rename, say, hands no attributes back. If
//! there is any doubt, or we may not look, the request is taken for a `stat`.

use std::io::Read;
use std::sync::LazyLock;
use std::time::Duration;
use std::{fs, process, thread};

use libc::c_long;

use crate::kernel;
use crate::mount::Mount;

/// A caller that we have overtaken needs a moment to fall asleep.
const TRIES: usize = 3;

const ON_NAMES: &[c_long] = &[
    libc::SYS_linkat,
    libc::SYS_mkdirat,
    libc::SYS_openat,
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

/// Before this version of Linux, a look at a thread that is starting a program waits for it, and so for us.
const LINUX_MIN: [u32; 2] = [5, 11];

/// A request names its thread as we would, which `/proc` does not if it belongs to another namespace.
pub(crate) static IS_PROC_OURS: LazyLock<bool> =
    LazyLock::new(|| fs::read_link("/proc/self").is_ok_and(|link| *link == *process::id().to_string()));

static MAY_LOOK: LazyLock<bool> = LazyLock::new(|| kernel::is_at_least(LINUX_MIN) && *IS_PROC_OURS);

/// What `/proc` shows of a thread that has sent us a request.
enum Activity {
    /// It is in this call: its number, its six arguments, the stack pointer and the program counter.
    Waiting(String),
    /// It has not fallen asleep yet.
    Running,
    Hidden,
}

pub(crate) fn is_permission_check(thread: u32) -> bool {
    system_call(thread).is_some_and(|line| shows_no_attrs(&line))
}

/// The flags of a call, if it is a rename.
pub(crate) fn rename_flags(call: &str) -> Option<u32> {
    let mut words = call.split(' ');
    match words.next()?.parse().ok()? {
        libc::SYS_renameat2 => Some(u64::from_str_radix(words.nth(4)?.strip_prefix("0x")?, 16).ok()? as u32),
        #[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
        libc::SYS_renameat => Some(0),
        #[cfg(target_arch = "x86_64")]
        libc::SYS_rename => Some(0),
        _ => None,
    }
}

pub(crate) fn is_link(call: &str) -> bool {
    match call.split(' ').next().and_then(|number| number.parse().ok()) {
        Some(libc::SYS_linkat) => true,
        #[cfg(target_arch = "x86_64")]
        Some(libc::SYS_link) => true,
        _ => false,
    }
}

impl Mount {
    /// The call that a thread is in, unless `/proc` hides it. This waits for the thread to fall asleep.
    pub(crate) async fn system_call(&self, thread: u32) -> Option<String> {
        /// A caller that we have overtaken is waiting for a processor, on which it will fall asleep at once.
        const POLL_EVERY: Duration = Duration::from_millis(1);
        const POLLS_MAX: usize = 1000;
        if let Some(call) = system_call(thread) {
            return Some(call);
        }
        for _ in 0..POLLS_MAX {
            match activity(thread) {
                Activity::Waiting(call) => return Some(call),
                Activity::Running => self.client.sleep(POLL_EVERY).await,
                Activity::Hidden => break,
            }
        }
        None
    }
}

/// Watches a thread that we have answered, to tell when it has finished with the answer.
#[derive(Default)]
pub(crate) struct Waking {
    first_ticks: Option<u64>,
}

/// How far such a thread has got.
pub(crate) enum Progress {
    /// It is gone, or asleep again, or has been back in its own code. It cannot sleep before it has
    /// set the size (`fuse_do_setattr`).
    Finished,
    /// It has a processor or is waiting for one.
    Runnable,
    Unknown,
}

impl Waking {
    pub(crate) fn progress(&mut self, thread: u32) -> Progress {
        /// The kernel's share-out of a thread's time between its own code and the program's is rough.
        const TICKS_MIN: u64 = 2;
        if !*MAY_LOOK || thread == 0 {
            return Progress::Unknown;
        }
        let Ok(line) = fs::read_to_string(format!("/proc/{thread}/stat")) else { return Progress::Finished };
        match state_and_user_ticks(&line) {
            Some((_, ticks)) if ticks >= *self.first_ticks.get_or_insert(ticks) + TICKS_MIN => {
                Progress::Finished
            }
            Some(("R", _)) => Progress::Runnable,
            None => Progress::Unknown,
            Some(_) => Progress::Finished,
        }
    }
}

fn state_and_user_ticks(line: &str) -> Option<(&str, u64)> {
    let mut fields = line.rsplit_once(") ")?.1.split(' ');
    Some((fields.next()?, fields.nth(10)?.parse().ok()?))
}

/// The call that a thread is waiting in, if that can be seen at once.
fn system_call(thread: u32) -> Option<String> {
    for _ in 0..TRIES {
        match activity(thread) {
            Activity::Waiting(call) => return Some(call),
            Activity::Running => thread::yield_now(),
            Activity::Hidden => break,
        }
    }
    None
}

fn activity(thread: u32) -> Activity {
    let read = || {
        let mut line = [0; 256];
        let length = fs::File::open(format!("/proc/{thread}/syscall")).ok()?.read(&mut line).ok()?;
        String::from_utf8(line[..length].into()).ok()
    };
    match MAY_LOOK.then(read).flatten() {
        Some(line) if line.starts_with("running") => Activity::Running,
        Some(line) if is_own_call(&line) => Activity::Waiting(line),
        _ => Activity::Hidden,
    }
}

/// An io_uring worker has no program counter, and shows whatever call it was started from.
fn is_own_call(line: &str) -> bool {
    line.split_whitespace().nth(8).is_some_and(|counter| counter != "0x0")
}

fn shows_no_attrs(line: &str) -> bool {
    line.split(' ')
        .next()
        .and_then(|number| number.parse().ok())
        .is_some_and(|number| ON_NAMES.contains(&number))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_calls_that_cannot_show_a_time_count_as_permission_checks() {
        let judge = |number: c_long, counter: u64| {
            let line = format!("{number} 0x1 0x2 0x3 0x4 0x5 0x6 0x7 {counter:#x}\n");
            is_own_call(&line) && shows_no_attrs(&line)
        };
        assert!(judge(libc::SYS_renameat2, 8));
        assert!(!judge(libc::SYS_statx, 8));
        assert!(!judge(libc::SYS_renameat2, 0));
        assert!(!is_own_call("-1 0x7 0x8\n"));
    }

    #[test]
    fn a_threads_name_cannot_pass_for_its_state() {
        assert_eq!(
            state_and_user_ticks("7 (a) S b) R 1 7 7 0 -1 4194304 90 0 0 0 12 34 0 0"),
            Some(("R", 12))
        );
    }
}
