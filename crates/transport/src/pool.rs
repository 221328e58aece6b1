//! Threads for work that blocks, such as disk I/O.
//!
//! A job goes to an idle thread, or else to a new one. So a job never waits behind a stuck one, unless the pool has
//! reached its limit of threads. A thread that has long been idle ends.
//!
//! The thread that was busy last gets the next job. Its caches are warm, and if they took turns, none would ever be idle for long.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle, Thread};
use std::time::{Duration, Instant};

const IDLE_MAX: Duration = Duration::from_secs(10);

/// Threads that do one kind of job, and are started as they are needed.
pub struct Pool<J> {
    name: &'static str,
    threads: Vec<JoinHandle<()>>,
    threads_max: usize,
    shared: Arc<Shared<J>>,
}

struct Shared<J> {
    queue: Mutex<Queue<J>>,
    work: Box<dyn Fn(J) + Send + Sync>,
}

struct Queue<J> {
    jobs: VecDeque<J>,
    threads: usize,
    /// So many stay however idle they are.
    threads_min: usize,
    /// Those that wait for a job, and have not been woken.
    idle: Vec<Thread>,
    closed: bool,
}

impl<J: Send + 'static> Pool<J> {
    /// A pool whose threads are called `name`. The first starts now, so that jobs get done even if no other can start.
    pub fn new(name: &'static str, threads_max: usize, work: impl Fn(J) + Send + Sync + 'static) -> Self {
        let mut pool = Self::on_demand(name, threads_max, work);
        pool.shared.lock().threads_min = 1;
        pool.grow();
        pool
    }

    /// A pool that has no thread while it is idle. If none can start, a job waits for the next.
    pub fn on_demand(
        name: &'static str,
        threads_max: usize,
        work: impl Fn(J) + Send + Sync + 'static,
    ) -> Self {
        let queue =
            Queue { jobs: VecDeque::new(), threads: 0, threads_min: 0, idle: Vec::new(), closed: false };
        let shared = Shared { queue: Mutex::new(queue), work: Box::new(work) };
        Self { name, threads: Vec::new(), threads_max, shared: Arc::new(shared) }
    }

    /// Hands a job over, without waiting for it.
    pub fn submit(&mut self, job: J) {
        let mut queue = self.shared.lock();
        queue.jobs.push_back(job);
        let taker = queue.idle.pop();
        drop(queue);
        match taker {
            Some(thread) => thread.unpark(),
            None => self.grow(),
        }
    }

    fn grow(&mut self) {
        let mut queue = self.shared.lock();
        if queue.threads >= self.threads_max {
            return;
        }
        queue.threads += 1;
        drop(queue);
        self.threads.retain(|thread| !thread.is_finished());
        let shared = Arc::clone(&self.shared);
        match thread::Builder::new().name(self.name.into()).spawn(move || shared.serve()) {
            Ok(thread) => self.threads.push(thread),
            Err(error) => {
                self.shared.lock().threads -= 1;
                tracing::error!(%error, pool = self.name, "cannot start another thread");
            }
        }
    }
}

impl<J> Drop for Pool<J> {
    /// Finishes every job that was submitted.
    fn drop(&mut self) {
        self.shared.lock().closed = true;
        self.threads.iter().for_each(|thread| thread.thread().unpark());
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

impl<J> Shared<J> {
    fn lock(&self) -> MutexGuard<'_, Queue<J>> {
        self.queue.lock().expect("nothing panics under this lock")
    }

    fn serve(&self) {
        while let Some(job) = self.next_job() {
            (self.work)(job);
        }
    }

    fn next_job(&self) -> Option<J> {
        let (mut queue, mut idle_since) = (self.lock(), None);
        loop {
            if let Some(job) = queue.jobs.pop_front() {
                return Some(job);
            }
            let may_end = queue.threads > queue.threads_min;
            let left = IDLE_MAX.saturating_sub(idle_since.get_or_insert_with(Instant::now).elapsed());
            if queue.closed || may_end && left.is_zero() {
                queue.threads -= 1;
                return None;
            }
            let this = thread::current();
            queue.idle.push(this.clone());
            drop(queue);
            if may_end {
                thread::park_timeout(left)
            } else {
                thread::park()
            }
            queue = self.lock();
            queue.idle.retain(|other| other.id() != this.id());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{Receiver, Sender, channel};

    use super::*;

    /// By the time of the first job, the machine may have no thread to give.
    #[test]
    fn a_pool_has_a_thread_before_its_first_job() {
        assert_eq!([0, 4].map(|threads_max| Pool::new("test", threads_max, |()| {}).threads.len()), [0, 1]);
    }

    #[test]
    fn a_job_does_not_wait_for_a_stuck_one() {
        let mut pool = Pool::new("test", 2, |(gate, done): (Receiver<()>, Sender<()>)| {
            let _ = gate.recv();
            let _ = done.send(());
        });
        let ((_shut, gate), (done, finished)) = (channel(), channel());
        pool.submit((gate, channel().0));
        for _ in 0..1000 {
            pool.submit((channel().1, done.clone()));
            finished.recv_timeout(Duration::from_secs(30)).unwrap();
        }
        assert_eq!(pool.threads.len(), 2);
    }

    #[test]
    fn jobs_that_come_one_by_one_leave_the_other_threads_idle() {
        let (done, finished) = channel();
        let mut pool = Pool::new("test", 4, move |gate: Receiver<()>| {
            let _ = gate.recv();
            let _ = done.send(thread::current().id());
        });
        let (shut, gates): (Vec<Sender<()>>, Vec<_>) = (0..4).map(|_| channel()).unzip();
        gates.into_iter().for_each(|gate| pool.submit(gate));
        drop(shut);
        finished.iter().take(4).for_each(drop);
        let run_one = |_| {
            while pool.shared.lock().idle.len() < pool.threads.len() {
                thread::yield_now();
            }
            pool.submit(channel().1);
            finished.recv().unwrap()
        };
        let takers = Vec::from_iter((0..20).map(run_one));
        assert!(takers.iter().all(|taker| *taker == takers[0]), "{takers:?}");
    }
}
