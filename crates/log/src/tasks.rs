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

    /// Polls a new task once, ahead of the others. Returns whether any task now needs a [`run`](Self::run).
    pub(crate) fn start(&self, mut task: BoxFuture<'static, ()>) -> bool {
        // The next run polls the task again, and so gives it a waker that works.
        if task.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
            self.spawn(task);
        }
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
