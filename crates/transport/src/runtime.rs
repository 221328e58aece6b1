//! Drives a machine with real sockets and a real clock.
//!
//! One mutex guards the machine and its links, which together are a [`Node`]. The **network thread** waits for sockets
//! and timers. Any other thread that has work for the machine takes the mutex, runs the machine and writes to the
//! sockets itself, so no message waits for a second thread to wake. If the mutex is taken, that thread does not wait,
//! but leaves its work as a **queued task** for the network thread. So a busy machine stays on one thread, runs in ever
//! larger batches, and never stands idle while the next waiter wakes up.
//!
//! Slow work stays outside the mutex. Large messages are [read ahead](crate::read_ahead), and a call to a server has a
//! thread of its own until its handshake is over. [`ServerIo`] adds what only a server needs.

mod node;
mod server_io;

use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use mio::{Events, Poll, Token, Waker};
use parking_lot::{Mutex, MutexGuard};
use sixfold_machine::{Clock, LinkId, Machine};

use self::node::Node;
pub use self::server_io::ServerIo;
use crate::io_threads::IoThreads;
use crate::policy::ServerId;
use crate::read_ahead::ReadAhead;
use crate::timing::{RECHECK_EVERY, TICK};
use crate::{Fault, Policy, SystemClock};

const QUEUED_TASKS: Token = Token(usize::MAX - 1);
/// With this many tasks queued, a thread does wait for the mutex. That is the backpressure on its reading.
const QUEUED_TASKS_MAX: usize = 256;
/// The most sockets that a thread serves before other threads get a chance at the machine.
const BATCH_EVENTS_MAX: usize = 64;

/// A running machine. Clones share the machine, which stops when the last clone is dropped.
pub struct Runtime<M, P: Policy>(Arc<Shared<M, P>>);

type QueuedTask<M, P> = Box<dyn FnOnce(&mut Node<M, P>) + Send>;

struct Shared<M, P: Policy> {
    node: Mutex<Node<M, P>>,
    io_threads: Arc<IoThreads<P>>,
    queued_tasks: Mutex<Vec<QueuedTask<M, P>>>,
    waker: Waker,
    /// Whether the network thread has been woken for the queued tasks, so that it need not be woken again.
    is_woken: AtomicBool,
}

impl<M, P: Policy> Clone for Runtime<M, P> {
    fn clone(&self) -> Self {
        Self(Arc::clone(&self.0))
    }
}

impl<M: Machine<P::Messages> + 'static, P: Policy> Runtime<M, P> {
    /// Starts to drive `machine`, whose clock must be the [`SystemClock`].
    pub fn start(machine: M, policy: &P) -> io::Result<Self> {
        Self::start_with(machine, policy, Arc::new(IoThreads::none()))
    }

    fn start_with(machine: M, policy: &P, io_threads: Arc<IoThreads<P>>) -> io::Result<Self> {
        let poll = Poll::new()?;
        let node = Mutex::new(Node::new(machine, policy, poll.registry(), io_threads.clone())?);
        let (waker, (queued_tasks, is_woken)) =
            (Waker::new(poll.registry(), QUEUED_TASKS)?, Default::default());
        let runtime = Self(Arc::new(Shared { node, io_threads, queued_tasks, waker, is_woken }));
        let (shared, mut read_ahead) = (Arc::downgrade(&runtime.0), ReadAhead::new());
        spawn_poller("network", poll, move |events| {
            let runtime = Self(shared.upgrade()?);
            read_ahead.read(events);
            runtime.0.is_woken.store(false, Ordering::SeqCst);
            Some(runtime.visit(None, |node| node.handle_batch(events, &mut read_ahead)))
        })?;
        runtime.with(|_| ());
        Ok(runtime)
    }

    /// Calls `work`, runs the machine and sends its messages, all on this thread.
    ///
    /// The machine is locked meanwhile, so neither `work` nor the machine may use the runtime.
    pub fn with<R>(&self, work: impl FnOnce(&mut M) -> R) -> R {
        self.visit(None, |node| work(node.machine()))
    }

    /// Like [`with`](Self::with), but if the machine is busy, leaves `work` to the network thread and returns.
    pub fn with_or_leave(&self, work: impl FnOnce(&mut M) + Send + 'static) {
        self.visit_or_leave(None, |node| work(node.machine()));
    }

    /// Waits for all other clones to be dropped, and then closes every connection and drops the machine.
    pub fn stop(self) {
        let mut own = self.0;
        while let Err(shared) = Arc::try_unwrap(own) {
            own = shared;
            thread::sleep(RECHECK_EVERY);
        }
    }

    /// Waits until the kernel has taken every queued message, or until `timeout` has passed.
    pub fn flush(&self, timeout: Duration) {
        let deadline = SystemClock.now() + timeout;
        while !self.0.node.lock().links().is_flushed() && SystemClock.now() < deadline {
            thread::sleep(RECHECK_EVERY);
        }
    }

    /// Why the connection to a server failed, if that server has not answered since.
    pub fn fault(&self, server: ServerId<P>) -> Option<String> {
        self.0.node.lock().links().fault(server)
    }

    /// Calls `work` and runs the machine. An I/O thread passes its index, because it runs its own commands afterwards.
    fn visit<R>(&self, io_thread: Option<usize>, work: impl FnOnce(&mut Node<M, P>) -> R) -> R {
        self.run(self.0.node.lock(), io_thread, work)
    }

    fn visit_or_leave(&self, io_thread: Option<usize>, work: impl FnOnce(&mut Node<M, P>) + Send + 'static) {
        if let Some(node) = self.0.node.try_lock() {
            return self.run(node, io_thread, work);
        }
        let mut queued_tasks = self.0.queued_tasks.lock();
        if queued_tasks.len() >= QUEUED_TASKS_MAX {
            drop(queued_tasks);
            return self.visit(io_thread, work);
        }
        queued_tasks.push(Box::new(work));
        drop(queued_tasks);
        if !self.0.is_woken.swap(true, Ordering::AcqRel) {
            self.0.waker.wake().expect("a valid eventfd does not fail");
        }
    }

    fn run<R>(
        &self,
        mut node: MutexGuard<Node<M, P>>,
        io_thread: Option<usize>,
        work: impl FnOnce(&mut Node<M, P>) -> R,
    ) -> R {
        // Queued tasks go first, or `work` could overtake work that this same thread left earlier.
        let queued_tasks = std::mem::take(&mut *self.0.queued_tasks.lock());
        queued_tasks.into_iter().for_each(|task| task(&mut node));
        let result = work(&mut node);
        node.run(&|link, server, policy| self.dial(link, server, policy));
        // After an ordinary unlock, a busy thread would have the mutex again before any waiter had woken.
        MutexGuard::unlock_fair(node);
        self.0.io_threads.dispatch_except(io_thread);
        result
    }

    /// Calls a server on a thread of its own, which does not keep the machine alive.
    fn dial(&self, link: LinkId, server: ServerId<P>, policy: &Arc<P>) -> Result<(), Fault> {
        // A peer can make a machine call thousands of servers that do not exist, and those must not cost a thread each.
        policy.address(server).ok_or(Fault::NoSuchServer)?;
        let (shared, policy) = (Arc::downgrade(&self.0), policy.clone());
        let call = move || {
            let channel = policy.call(server);
            if let Some(runtime) = Weak::upgrade(&shared).map(Self) {
                runtime.visit(None, |node| node.links().attach(link, channel));
            }
        };
        Ok(thread::Builder::new().name("call".into()).spawn(call).map(drop)?)
    }
}

/// Starts a thread that calls `serve` whenever sockets are ready, until that returns `None`. `Some(true)` means that
/// there is more to do at once. `serve` is also called now and then without cause, to notice that its machine is gone.
fn spawn_poller(
    name: &str,
    mut poll: Poll,
    mut serve: impl FnMut(&Events) -> Option<bool> + Send + 'static,
) -> io::Result<()> {
    let run = move || {
        let (mut events, mut next) = (Events::with_capacity(BATCH_EVENTS_MAX), Some(false));
        while let Some(has_more) = next {
            match poll.poll(&mut events, Some(if has_more { Duration::ZERO } else { 2 * TICK })) {
                Err(error) if error.kind() == ErrorKind::Interrupted => events.clear(),
                polled => polled.expect("a valid epoll descriptor does not fail"),
            }
            next = serve(&events);
        }
    };
    thread::Builder::new().name(name.into()).spawn(run).map(drop)
}
