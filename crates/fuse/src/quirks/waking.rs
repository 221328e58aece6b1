//! Watches a thread that we have answered, to tell when it has finished with the answer.
//!
//! Such a thread may have gone on to `execve` or `exit`. Reading its `stat` in `/proc` can then wait for its files to be
//! closed, and so for the mount. So no task reads that file itself.

use std::pin::pin;

use futures::future::{Either, select};
use sixfold_protocol::timing::THREAD_WAIT_MAX;

use super::ProcReaders;
use super::syscall::MAY_READ_PROC;

/// A thread needs microseconds to finish with an answer. One tick may be charged to it for less than that.
const TICKS_MIN: u64 = 2;

/// What has been seen of one thread.
#[derive(Default)]
pub(crate) struct Waking {
    first_ticks: Option<u64>,
}

/// How far a thread has got.
#[derive(Debug, PartialEq)]
pub(crate) enum Progress {
    /// The thread is gone, or in a sleep that it can only have begun after its call.
    Finished,
    /// The thread has run for a while. It has set the size (`fuse_do_setattr`), but may still be freeing pages.
    Busy,
    /// Like `Busy`, but in a sleep that no signal ends, such as the wait for a locked page that it has yet to zero.
    Blocked,
    /// The thread has a processor or is waiting for one.
    Runnable,
    Unknown,
}

impl ProcReaders {
    pub(crate) async fn progress(&self, thread: u32, waking: &mut Waking) -> Progress {
        if !*MAY_READ_PROC || thread == 0 {
            return Progress::Unknown;
        }
        match select(self.kernel.thread_stat(thread), pin!(self.client.sleep(THREAD_WAIT_MAX))).await {
            Either::Left((Some(line), _)) => waking.judge(&String::from_utf8_lossy(&line)),
            Either::Left((None, _)) => Progress::Finished,
            Either::Right(_) => Progress::Unknown,
        }
    }
}

impl Waking {
    fn judge(&mut self, line: &str) -> Progress {
        match state_and_ticks(line) {
            Some(("R", ticks)) if ticks < *self.first_ticks.get_or_insert(ticks) + TICKS_MIN => {
                Progress::Runnable
            }
            Some(("R", _)) => Progress::Busy,
            Some(("D", _)) => Progress::Blocked,
            Some(_) => Progress::Finished,
            None => Progress::Unknown,
        }
    }
}

/// The ticks are those in the program's own code and those in the kernel's.
fn state_and_ticks(line: &str) -> Option<(&str, u64)> {
    let mut fields = line.rsplit_once(") ")?.1.split(' ');
    let (state, user, system) = (fields.next()?, fields.nth(10)?, fields.next()?);
    Some((state, user.parse::<u64>().ok()? + system.parse::<u64>().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn line(user_ticks: u64, system_ticks: u64) -> String {
        format!("7 (a) S b) R 1 7 7 0 -1 4194304 90 0 0 0 {user_ticks} {system_ticks} 0 0")
    }

    #[test]
    fn a_threads_name_cannot_pass_for_its_state() {
        assert_eq!(state_and_ticks(&line(12, 34)), Some(("R", 46)));
    }

    #[test]
    fn a_thread_that_works_only_in_the_kernel_is_seen_to_finish() {
        let mut waking = Waking::default();
        let seen = [34, 35, 36].map(|ticks| waking.judge(&line(12, ticks)));
        assert_eq!(seen, [Progress::Runnable, Progress::Runnable, Progress::Busy]);
    }
}
