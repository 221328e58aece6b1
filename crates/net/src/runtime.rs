//! Drives a machine with real sockets and a real clock.
//!
//! One mutex guards the machine and its connections. One thread waits for sockets and timers. Any other
//! thread that has work for the machine takes the mutex, runs the machine and writes to the sockets
//! itself, so no message waits for a second thread to wake. If the mutex is taken it does not queue, but
//! leaves the work as an **errand** for the first thread. So a busy machine stays on that one thread, in
//! ever larger batches, and never stands idle while the next in a queue wakes up.
//!
//! Slow work stays outside the mutex. Large messages are read first, through [`taps`](crate::intake), and a
//! call to a server has a thread of its own until its handshake is through.
//!
//! [`node`] is what the mutex guards, and [`station`] is what a server needs besides.

mod node;
mod station;

use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use mio::{Events, Poll, Token, Waker};
use parking_lot::{Mutex, MutexGuard};
use sixfold_proto::machine::{LinkId, Machine};
use sixfold_proto::{Clock, ServerId};

use self::node::Node;
pub use self::station::Station;
use crate::intake::Taps;
use crate::lanes::Lanes;
use crate::links::Links;
use crate::system::Alarm;
use crate::{Access, SystemClock};

const ALARM: Token = Token(usize::MAX);
const ERRANDS: Token = Token(usize::MAX - 1);
/// With this many errands left, a thread does queue for the mutex. That stops it reading more.
const ERRANDS_MAX: usize = 256;
/// A batch is what the machine does between two chances for others to have it.
const BATCH_EVENTS_MAX: usize = 64;
const TIDY_EVERY: Duration = Duration::from_secs(1);

/// A running machine. Clones share it, and it stops when the last of them is dropped.
pub struct Runtime<M>(Arc<Shared<M>>);

type Errand<M> = Box<dyn FnOnce(&mut Node<M>) + Send>;

struct Shared<M> {
    node: Mutex<Node<M>>,
    errands: Mutex<Vec<Errand<M>>>,
    /// Tells the polling thread of errands, unless it has been told already.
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

    /// Starts a machine that may reply through `lanes`.
    fn start_beside(machine: M, access: &Access, lanes: Arc<Lanes>) -> io::Result<Self> {
        let poll = Poll::new()?;
        let links = Links::new(poll.registry().try_clone()?, access.clone(), LinkId(0));
        let (alarm, waker) = (Alarm::new(poll.registry(), ALARM)?, Waker::new(poll.registry(), ERRANDS)?);
        let runtime = Self(Arc::new_cyclic(|this| {
            let node = Mutex::new(Node::new(machine, links, lanes, alarm, this.clone()));
            Shared { node, errands: Mutex::default(), waker, is_woken: AtomicBool::new(false) }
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

    /// Calls `work` and runs the machine. A lane's thread names its `own_lane`, whose mail it will deliver.
    fn visit<R>(&self, own_lane: Option<usize>, work: impl FnOnce(&mut Node<M>) -> R) -> R {
        self.run(self.lock(), own_lane, work)
    }

    fn visit_or_leave(&self, own_lane: Option<usize>, work: impl FnOnce(&mut Node<M>) + Send + 'static) {
        if let Some(node) = self.0.node.try_lock() {
            return self.run(node, own_lane, work);
        }
        let mut errands = self.0.errands.lock();
        if errands.len() >= ERRANDS_MAX {
            drop(errands);
            return self.visit(own_lane, work);
        }
        errands.push(Box::new(work));
        drop(errands);
        if !self.0.is_woken.swap(true, Ordering::AcqRel) {
            self.0.waker.wake().expect("a valid eventfd does not fail");
        }
    }

    /// Errands go first, so that each thread's work is done in order.
    fn run<R>(
        &self,
        mut node: MutexGuard<Node<M>>,
        own_lane: Option<usize>,
        work: impl FnOnce(&mut Node<M>) -> R,
    ) -> R {
        let errands = std::mem::take(&mut *self.0.errands.lock());
        errands.into_iter().for_each(|errand| errand(&mut node));
        let result = work(&mut node);
        node.run();
        let lanes = node.lanes.clone();
        // Under load this thread would be back before a waiter woke.
        MutexGuard::unlock_fair(node);
        lanes.dispatch_except(own_lane);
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
