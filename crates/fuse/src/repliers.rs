//! Threads that write replies to the kernel while several callers keep the reader busy, or when a reply is large.
//!
//! Most of what a step of a path costs the mount is the reply, in which the kernel wakes the caller's core. So one
//! reader can serve several times as many callers if other threads reply. A second reader would do as well, but
//! `quirks` must see requests in the kernel's order.
//!
//! A task that wrote a large reply itself would keep every other task waiting while the kernel copied the data.
//!
//! To the kernel, attributes that are written late are no different from those whose caller wakes late. Nor is the data
//! of a direct read. Only such replies come here. The reply to a `SETATTR` must not, because `quirks` watches that caller
//! wake from its reply. Nor must a read for the page cache, whose reply can itself lower the kernel's size.

use std::collections::VecDeque;
use std::hint;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use parking_lot::Mutex;
use sixfold_protocol::timing::BUSY_POLL_MAX;
use sixfold_transport::Pool;

use crate::busy_poll::Polled;

/// Four can write replies as fast as one reader can make them.
const THREADS_MAX: usize = 4;
/// A machine with fewer cores has no repliers.
const CORES_PER_THREAD: usize = 4;
/// Repliers take over once the reader has changed between callers this often without sleeping.
const CALLER_CHANGES_MIN: u32 = 32;

type Job = Box<dyn FnOnce() + Send>;

/// The reader's means to call on the repliers.
pub(crate) struct Repliers {
    queue: Arc<ReplyQueue>,
    last_caller: u32,
    /// Rises with each answer to another thread than the last, and falls with each to the same thread.
    caller_changes: u32,
}

/// Replies that wait for a replier.
pub(crate) struct ReplyQueue {
    /// Each job has a thread empty the queue.
    pool: Mutex<Pool<()>>,
    threads_max: usize,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    /// Lets a thread poll the queue without taking its mutex.
    has_replies: AtomicBool,
}

#[derive(Default)]
struct State {
    replies: VecDeque<Job>,
    /// Threads that will look at `replies` again before they sleep.
    awake: usize,
}

impl Repliers {
    /// `cores` is how many cores this process may use.
    pub(crate) fn new(cores: usize) -> Self {
        let (threads_max, shared) = (THREADS_MAX.min(cores / CORES_PER_THREAD), Arc::<Shared>::default());
        let own = shared.clone();
        let pool = Mutex::new(Pool::new("replier", threads_max, move |()| own.serve()));
        Self { queue: Arc::new(ReplyQueue { pool, threads_max, shared }), last_caller: 0, caller_changes: 0 }
    }

    /// Notes that the reader has answered the thread `caller`, and what it found when it then polled.
    pub(crate) fn note_answer(&mut self, caller: u32, next: Polled) {
        let is_change = std::mem::replace(&mut self.last_caller, caller) != caller;
        self.caller_changes = match next {
            Polled::Request if is_change => (2 * CALLER_CHANGES_MIN).min(self.caller_changes + 1),
            Polled::Request => self.caller_changes.saturating_sub(1),
            Polled::Nothing | Polled::Skipped => 0,
        };
    }

    /// Whether small replies should go to the repliers. One caller would only wait longer.
    pub(crate) fn has_many_callers(&self) -> bool {
        self.caller_changes >= CALLER_CHANGES_MIN
    }

    /// The way to the repliers, if this machine has any.
    pub(crate) fn queue(&self) -> Option<Arc<ReplyQueue>> {
        (self.queue.threads_max > 0).then(|| self.queue.clone())
    }
}

impl ReplyQueue {
    /// Has a replier call `reply`.
    pub(crate) fn submit(&self, reply: impl FnOnce() + Send + 'static) {
        let mut state = self.shared.state.lock();
        state.replies.push_back(Box::new(reply));
        self.shared.has_replies.store(true, Ordering::Relaxed);
        if state.awake < self.threads_max.min(state.replies.len()) {
            state.awake += 1;
            drop(state);
            self.pool.lock().submit(());
        }
    }
}

impl Shared {
    /// A replier polls as the reader does. To wake a replier for each reply would cost as much as the reply itself.
    fn serve(&self) {
        let mut until = Instant::now() + BUSY_POLL_MAX;
        loop {
            while !self.has_replies.load(Ordering::Relaxed) && Instant::now() < until {
                hint::spin_loop();
            }
            let mut state = self.state.lock();
            if let Some(reply) = state.replies.pop_front() {
                self.has_replies.store(!state.replies.is_empty(), Ordering::Relaxed);
                drop(state);
                reply();
                until = Instant::now() + BUSY_POLL_MAX;
            } else if Instant::now() >= until {
                state.awake -= 1;
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;
    use std::time::Duration;

    use super::*;

    fn after_answers(cores: usize, callers: u32) -> Repliers {
        let mut repliers = Repliers::new(cores);
        (0..1000).for_each(|answer| repliers.note_answer(1 + answer % callers, Polled::Request));
        repliers
    }

    #[test]
    fn repliers_serve_only_several_callers_on_spare_cores() {
        assert!(after_answers(8, 2).has_many_callers());
        assert!(!after_answers(8, 1).has_many_callers());
        assert!(after_answers(2, 2).queue().is_none());
        let mut on_busy_machine = after_answers(8, 2);
        on_busy_machine.note_answer(1, Polled::Skipped);
        assert!(!on_busy_machine.has_many_callers());
    }

    #[test]
    fn no_reply_is_left_behind_by_a_replier_that_goes_to_sleep() {
        let (queue, (sender, sent)) = (after_answers(16, 2).queue().unwrap(), mpsc::channel());
        for round in 0..2000 {
            let burst = 1 + round % 7;
            for sender in vec![sender.clone(); burst as usize] {
                queue.submit(move || sender.send(round).unwrap());
            }
            (0..burst).for_each(|_| assert_eq!(sent.recv_timeout(Duration::from_secs(60)), Ok(round)));
            // The next burst comes before, while or after the repliers give up.
            thread::sleep(BUSY_POLL_MAX * (round % 16) / 8);
        }
    }
}
