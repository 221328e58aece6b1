//! Lets a task wait for its servers for as long as they are away, where any other task's calls fail.
//!
//! The calls simply stay in their queues, with the ids that they have. So the reply cache keeps each from running twice.
//!
//! Whoever the task works for may lose interest. After an **interruption** that caller may begin the same work again, so the
//! task gives up only if none of its writes has run, or may have. After a **kill** it gives up in any case.
//!
//! A **soft** wait can be ended likewise, but its calls fail in an outage as those without a wait do.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{Either, select};
use parking_lot::Mutex;

thread_local!(static CURRENT: RefCell<Option<HardWait>> = const { RefCell::new(None) });

/// The wait of one task. Clones share it.
#[derive(Clone, Default)]
pub struct HardWait(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    is_soft: bool,
    is_harmless: bool,
    is_interrupted: bool,
    is_interrupted_by_outage: bool,
    is_killed: bool,
    ignores_interruptions: bool,
    retries_by_itself: bool,
    has_given_up: bool,
}

impl HardWait {
    /// A wait that is only there to be ended.
    pub fn soft() -> Self {
        Self(Arc::new(Mutex::new(State { is_soft: true, ..State::default() })))
    }

    /// Makes this the wait of `task`, but not of the tasks that it spawns.
    pub fn around<F: Future + Unpin>(self, mut task: F) -> impl Future<Output = F::Output> + Unpin {
        poll_fn(move |cx| {
            let outer = CURRENT.replace(Some(self.clone()));
            let polled = task.poll_unpin(cx);
            CURRENT.set(outer);
            polled
        })
    }

    /// Has the task give up, unless it may have changed something.
    pub fn interrupt(&self) {
        self.0.lock().is_interrupted = true;
    }

    /// The same, but only once the task is found to be waiting for servers that are away. No other wait is worth an error.
    pub fn interrupt_in_outage(&self) {
        self.0.lock().is_interrupted_by_outage = true;
    }

    /// Has the task give up. What it has begun is whole or absent.
    pub fn kill(&self) {
        self.0.lock().is_killed = true;
    }

    /// Whether the task has been told to stop waiting at any point.
    pub fn has_given_up(&self) -> bool {
        self.0.lock().has_given_up
    }

    /// Notes that the task that is running waits for servers that are away.
    pub fn meet_outage() {
        Self::current().inspect(|wait| wait.note_outage());
    }

    /// Whether the task that is running has a hard wait, and is to go on with it.
    pub fn goes_on() -> bool {
        Self::current().is_some_and(|wait| wait.is_hard() && !wait.gives_up())
    }

    /// Whether it has one, and must give it up.
    pub fn is_over() -> bool {
        Self::current().is_some_and(|wait| wait.gives_up())
    }

    /// From now on, only a kill ends the wait of the task that is running.
    pub fn ignore_interruptions() {
        Self::current().inspect(|wait| wait.note_change());
    }

    /// The same, for a task that needs to see its calls fail. It tries them again unless its wait [is over](Self::is_over).
    pub fn leave_retries_to_task() {
        Self::ignore_interruptions();
        Self::current().inspect(|wait| wait.0.lock().retries_by_itself = true);
    }

    /// Runs a part of the present task that an interruption ends, whatever has been written. Its writes must lapse by themselves.
    pub async fn interruptible<T>(part: impl Future<Output = T>) -> T {
        let note = |is_harmless| Self::current().inspect(|wait| wait.0.lock().is_harmless = is_harmless);
        note(true);
        part.inspect(|_| _ = note(false)).await
    }

    /// Runs a part of the present task, which is [killed](Self::kill) if the `end` comes first. It need have no wait.
    pub async fn killed_at<T>(end: impl Future<Output = ()>, part: impl Future<Output = T>) -> T {
        let wait = Self::current().unwrap_or_else(Self::soft);
        match select(wait.clone().around(pin!(part)), pin!(end)).await {
            Either::Left((output, _)) => output,
            Either::Right((_, part)) => {
                wait.kill();
                part.await
            }
        }
    }

    /// The wait for a call that is made now.
    pub(crate) fn for_call() -> Option<Self> {
        Self::current().filter(|wait| !wait.0.lock().retries_by_itself)
    }

    pub(crate) fn is_hard(&self) -> bool {
        !self.0.lock().is_soft
    }

    pub(crate) fn note_outage(&self) {
        let state = &mut *self.0.lock();
        state.is_interrupted |= state.is_interrupted_by_outage;
    }

    pub(crate) fn note_change(&self) {
        self.0.lock().ignores_interruptions = true;
    }

    pub(crate) fn gives_up(&self) -> bool {
        let state = &mut *self.0.lock();
        let gives_up =
            state.is_killed || state.is_interrupted && (state.is_harmless || !state.ignores_interruptions);
        state.has_given_up |= gives_up;
        gives_up
    }

    fn current() -> Option<Self> {
        CURRENT.with_borrow(Clone::clone)
    }
}
