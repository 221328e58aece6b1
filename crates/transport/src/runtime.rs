//! Drives a machine with real sockets and a real clock.
//!
//! One mutex guards the machine and its connections. One thread waits for sockets and timers. Any other
//! thread that has work for the machine takes the mutex, runs the machine and writes to the sockets
//! itself, so no message waits for a second thread to wake. If the mutex is taken it does not queue, but
//! leaves the work as a **queued task** for the first thread. So a busy machine stays on that one thread, in
//! ever larger batches, and never stands idle while the next in a queue wakes up.
//!
//! Slow work stays outside the mutex. Large messages are read first, through [`taps`](crate::intake), and a
//! call to a server has a thread of its own until its handshake is through.
//!
//! [`node`] is what the mutex guards, and [`server_io`] is what a server needs besides.

mod node;
mod server_io;

use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use mio::{Events, Poll, Token, Waker};
use parking_lot::{Mutex, MutexGuard};
use sixfold_protocol::machine::{LinkId, Machine};
use sixfold_protocol::{Clock, ServerId};

use self::node::Node;
pub use self::server_io::ServerIo;
use crate::intake::Taps;
use crate::io_threads::IoThreads;
use crate::links::Links;
use crate::system::Alarm;
use crate::{Access, SystemClock};

const ALARM: Token = Token(usize::MAX);
const QUEUED_TASKS: Token = Token(usize::MAX - 1);
/// With this many queued tasks left, a thread does queue for the mutex. That stops it reading more.
const QUEUED_TASKS_MAX: usize = 256;
/// A batch is what the machine does between two chances for others to have it.
const BATCH_EVENTS_MAX: usize = 64;
const TIDY_EVERY: Duration = Duration::from_secs(1);

/// A running machine. Clones share it, and it stops when the last of them is dropped.
pub struct Runtime<M>(Arc<Shared<M>>);

type QueuedTask<M> = Box<dyn FnOnce(&mut Node<M>) + Send>;

struct Shared<M> {
    node: Mutex<Node<M>>,
    queued_tasks: Mutex<Vec<QueuedTask<M>>>,
    /// Tells the polling thread of queued tasks, unless it has been told already.
    waker: Waker,
    is_woken: AtomicBool,
}

impl<M> Clone for Runtime<M> {
    fn clone(&self) -> Self {
        Self(Arc::clone(&self.0))
    }
}

impl<M: Machine + 'static> Runtime<M> {
    /// Starts to drive `machine`, whose clock must be the [`SystemClock`].
    pub fn start(machine: M, access: &Access) -> io::Result<Self> {
        Self::start_beside(machine, access, Arc::default())
    }

    /// Starts a machine that may reply through `io_threads`.
    fn start_beside(machine: M, access: &Access, io_threads: Arc<IoThreads>) -> io::Result<Self> {
        let poll = Poll::new()?;
        let links = Links::new(poll.registry().try_clone()?, access.clone(), LinkId(0));
        let (alarm, waker) =
            (Alarm::new(poll.registry(), ALARM)?, Waker::new(poll.registry(), QUEUED_TASKS)?);
        let runtime = Self(Arc::new_cyclic(|this| {
            let node = Mutex::new(Node::new(machine, links, io_threads, alarm, this.clone()));
            Shared { node, queued_tasks: Mutex::default(), waker, is_woken: AtomicBool::new(false) }
        }));
        let node = Arc::downgrade(&runtime.0);
        thread::Builder::new().name("network".into()).spawn(move || Self::poll_until_dropped(poll, &node))?;
        runtime.with(|_| ());
        Ok(runtime)
    }

    /// Calls `work`, runs the machine and sends its messages, all on this thread.
    ///
    /// The machine is locked meanwhile, so nothing that it runs may use the runtime.
    pub fn with<R>(&self, work: impl FnOnce(&mut M) -> R) -> R {
        self.visit(None, |node| work(&mut node.machine))
    }

    /// Like [`with`](Self::with), but leaves `work` to another thread rather than wait for the machine.
    pub fn with_or_leave(&self, work: impl FnOnce(&mut M) + Send + 'static) {
        self.visit_or_leave(None, |node| work(&mut node.machine));
    }

    /// Closes every connection and drops the machine. Waits for the other clones to be dropped first.
    pub fn stop(self) {
        let mut node = self.0;
        while let Err(shared) = Arc::try_unwrap(node) {
            node = shared;
            thread::sleep(Duration::from_millis(1));
        }
    }

    /// Waits until the kernel has taken every queued message, or for `patience`.
    pub fn flush(&self, patience: Duration) {
        let deadline = SystemClock.now() + patience;
        while !self.lock().links.is_flushed() && SystemClock.now() < deadline {
            thread::sleep(Duration::from_millis(1));
        }
    }

    /// Why the connection to a server failed, if it has not answered since.
    pub fn fault(&self, server: ServerId) -> Option<String> {
        self.lock().links.fault(server)
    }

    /// For threads that must not keep the node alive.
    fn with_links(node: &Weak<Shared<M>>, work: impl FnOnce(&mut Links)) {
        if let Some(runtime) = node.upgrade().map(Self) {
            runtime.visit(None, |node| work(&mut node.links));
        }
    }

    /// Calls `work` and runs the machine. An I/O thread's thread names its `own_io_thread`, whose mail it will
    /// deliver.
    fn visit<R>(&self, own_io_thread: Option<usize>, work: impl FnOnce(&mut Node<M>) -> R) -> R {
        self.run(self.lock(), own_io_thread, work)
    }

    fn visit_or_leave(&self, own_io_thread: Option<usize>, work: impl FnOnce(&mut Node<M>) + Send + 'static) {
        if let Some(node) = self.0.node.try_lock() {
            return self.run(node, own_io_thread, work);
        }
        let mut queued_tasks = self.0.queued_tasks.lock();
        if queued_tasks.len() >= QUEUED_TASKS_MAX {
            drop(queued_tasks);
            return self.visit(own_io_thread, work);
        }
        queued_tasks.push(Box::new(work));
        drop(queued_tasks);
        if !self.0.is_woken.swap(true, Ordering::AcqRel) {
            self.0.waker.wake().expect("a valid eventfd does not fail");
        }
    }

    /// Queued tasks go first, so that each thread's work is done in order.
    fn run<R>(
        &self,
        mut node: MutexGuard<Node<M>>,
        own_io_thread: Option<usize>,
        work: impl FnOnce(&mut Node<M>) -> R,
    ) -> R {
        let queued_tasks = std::mem::take(&mut *self.0.queued_tasks.lock());
        queued_tasks.into_iter().for_each(|queued_task| queued_task(&mut node));
        let result = work(&mut node);
        node.run();
        let io_threads = node.io_threads.clone();
        // Under load this thread would be back before a waiter woke.
        MutexGuard::unlock_fair(node);
        io_threads.dispatch_except(own_io_thread);
        result
    }

    fn lock(&self) -> MutexGuard<'_, Node<M>> {
        self.0.node.lock()
    }

    fn poll_until_dropped(mut poll: Poll, node: &Weak<Shared<M>>) {
        let (mut events, mut taps) = (Events::with_capacity(BATCH_EVENTS_MAX), Taps::new());
        let mut more = false;
        loop {
            wait(&mut poll, &mut events, more);
            let Some(runtime) = node.upgrade().map(Self) else { return };
            taps.read(&events);
            runtime.0.is_woken.store(false, Ordering::SeqCst);
            more = runtime.visit(None, |node| node.handle_batch(&events, &mut taps));
        }
    }
}

/// Waits for sockets, unless there is `more` to do already. It also ends now and then by itself, so that
/// a thread notices when its node is gone.
fn wait(poll: &mut Poll, events: &mut Events, more: bool) {
    match poll.poll(events, Some(if more { Duration::ZERO } else { 2 * TIDY_EVERY })) {
        Err(error) if error.kind() == ErrorKind::Interrupted => events.clear(),
        polled => polled.expect("a valid epoll descriptor does not fail"),
    }
}
