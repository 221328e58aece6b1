//! Threads that write replies to the kernel, so that the client's tasks need not wait for that.
//!
//! Tasks run one at a time, and most of what one costs is its reply: the kernel copies the data, and wakes the
//! caller's core. So a large reply goes to a replier, and so do small ones while many callers keep the reader busy.
//!
//! To the kernel, a reply that is written late is no different from one whose caller wakes late.

use std::collections::VecDeque;
use std::hint;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sixfold_transport::Pool;

/// Four can write replies as fast as one reader can make them.
const THREADS_MAX: usize = 4;
const CORES_PER_THREAD: usize = 4;

pub(crate) struct Repliers {
    /// Each job has a thread empty the queue, and then poll it for the given time.
    pool: Mutex<Pool<Duration>>,
    threads_max: usize,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    /// Lets a thread poll the queue without taking its mutex.
    has_replies: AtomicBool,
}

#[derive(Default)]
struct Queue {
    replies: VecDeque<Box<dyn FnOnce() + Send>>,
    /// Threads that will look at `replies` again before they sleep.
    awake: usize,
}

impl Repliers {
    pub(crate) fn new(cores: usize) -> Self {
        let (threads_max, shared) = ((cores / CORES_PER_THREAD).clamp(1, crate::busy_poll::knob("REPLIERS", THREADS_MAX as u64) as usize), Arc::<Shared>::default());
        let own = shared.clone();
        Self { pool: Pool::new("replier", threads_max, move |poll_for| own.serve(poll_for)).into(), threads_max, shared }
    }

    /// Has a replier call `reply`. If one must be woken, it stays awake until no reply has come for `poll_for`.
    pub(crate) fn submit(&self, reply: impl FnOnce() + Send + 'static, poll_for: Duration) {
        let mut queue = self.shared.queue.lock();
        queue.replies.push_back(Box::new(reply));
        self.shared.has_replies.store(true, Ordering::Relaxed);
        if queue.awake < self.threads_max.min(queue.replies.len()) {
            queue.awake += 1;
            drop(queue);
            self.pool.lock().submit(poll_for);
        }
    }
}

impl Shared {
    fn serve(&self, poll_for: Duration) {
        let mut until = Instant::now() + poll_for;
        loop {
            while !self.has_replies.load(Ordering::Relaxed) && Instant::now() < until {
                hint::spin_loop();
            }
            let mut queue = self.queue.lock();
            if let Some(reply) = queue.replies.pop_front() {
                self.has_replies.store(!queue.replies.is_empty(), Ordering::Relaxed);
                drop(queue);
                reply();
                until = Instant::now() + poll_for;
            } else if Instant::now() >= until {
                queue.awake -= 1;
                return;
            }
        }
    }
}
