//! Runs a client's async tasks, on whichever thread runs the client and in a repeatable order.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;

#[derive(Default)]
pub(crate) struct Tasks {
    running: Mutex<FuturesUnordered<BoxFuture<'static, ()>>>,
    /// Kept apart from `running`, so that a task can spawn another.
    spawned: Mutex<Vec<BoxFuture<'static, ()>>>,
    woken: Arc<Woken>,
}

#[derive(Default)]
struct Woken(AtomicBool);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.0.store(true, Ordering::Release);
    }
}

impl Tasks {
    pub(crate) fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.spawned.lock().push(task);
        self.woken.wake_by_ref();
    }

    /// Polls a new task once, ahead of the others, and keeps it if it has to wait.
    pub(crate) fn start(&self, mut task: BoxFuture<'static, ()>) {
        // The next run polls the task again, and so gives it a waker that works.
        if task.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
            self.spawn(task);
        }
    }

    pub(crate) fn is_woken(&self) -> bool {
        self.woken.0.load(Ordering::Acquire)
    }

    /// Polls until every task is waiting. Returns whether any had something to do.
    pub(crate) fn run(&self) -> bool {
        let mut ran = false;
        while self.woken.0.swap(false, Ordering::AcqRel) {
            let waker = Waker::from(self.woken.clone());
            let mut running = self.running.lock();
            running.extend(self.spawned.lock().drain(..));
            while running.poll_next_unpin(&mut Context::from_waker(&waker)) == Poll::Ready(Some(())) {}
            ran = true;
        }
        ran
    }

    pub(crate) fn clear(&self) {
        self.running.lock().clear();
        drop(std::mem::take(&mut *self.spawned.lock()));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures::channel::oneshot;

    use super::*;

    #[test]
    fn a_started_task_goes_to_its_first_wait_at_once_and_misses_no_wake_up() {
        for runs_before_waking in 0..2 {
            let (tasks, (wake, woken), (steps, seen)) =
                (Tasks::default(), oneshot::channel(), mpsc::channel());
            tasks.start(Box::pin(async move {
                steps.send("began").unwrap();
                steps.send(woken.await.unwrap()).unwrap();
            }));
            assert_eq!(seen.try_recv(), Ok("began"));
            (0..runs_before_waking).for_each(|_| _ = tasks.run());
            wake.send("ended").unwrap();
            tasks.run();
            assert_eq!(seen.try_recv(), Ok("ended"));
        }
    }
}
