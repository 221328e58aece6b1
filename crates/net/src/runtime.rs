//! Drives a machine with real sockets and a real clock.
//!
//! One mutex guards the machine and its connections. One thread waits for sockets and timers. Any other
//! thread that has work for the machine takes the mutex, runs the machine and writes to the sockets
//! itself, so no message waits for a second thread to wake. If the mutex is taken it does not queue, but
//! leaves the work as an **errand** for the first thread. So a busy machine stays on that one thread, in
//! ever larger batches, and never stands idle while the next in a queue wakes up.
//!
//! A server's connections to its clients are apart from that, in [`lanes`](crate::lane). They feed two
//! machines, the server and its combiner, each with a runtime of its own. On other connections, large
//! messages are read before the mutex is taken, through [`taps`](crate::intake).
//!
//! Handshakes cost far more than messages, and none is done under the mutex. A call has a thread of its
//! own until it is through, and callers are answered at the [`door`].

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use mio::{Events, Poll, Token, Waker};
use parking_lot::{Mutex, MutexGuard};
use sixfold_proto::access::Role;
use sixfold_proto::machine::{Action, Event, LinkId, Machine};
use sixfold_proto::{Clock, Instant, ServerId};

use sixfold_server::Combiner;

use crate::channel::Channel;
use crate::door::{self, Doorstop};
use crate::intake::Taps;
use crate::lane::{Arrivals, Lane, Mail};
use crate::lanes::Lanes;
use crate::links::Links;
use crate::system::Alarm;
use crate::{Access, SystemClock, Volume};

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

/// What a server has and a client has not.
pub struct Post {
    /// Where it is called.
    pub listener: TcpListener,
    /// Where it keeps each newer description of the volume that it hears of.
    pub volume_file: Option<PathBuf>,
    /// What takes the relays.
    pub combiner: Option<Combiner>,
}

struct Node<M> {
    machine: M,
    volume_file: Option<PathBuf>,
    door: Option<Doorstop>,
    links: Links,
    lanes: Arc<Lanes>,
    alarm: Alarm,
    tidy_at: Instant,
    /// Kept between runs for its capacity.
    actions: Vec<Action>,
    this: Weak<Shared<M>>,
}

impl<M> Clone for Runtime<M> {
    fn clone(&self) -> Self {
        Self(Arc::clone(&self.0))
    }
}

impl<M: Machine + 'static> Runtime<M> {
    /// Starts to drive `machine`, whose clock must be the [`SystemClock`].
    pub fn start(machine: M, access: &Access, post: Option<Post>) -> io::Result<Self> {
        let Some(Post { listener, volume_file, combiner }) = post else {
            return Self::start_beside(machine, access, Arc::default());
        };
        let (lanes, polls) = Lanes::new(access)?;
        let lanes = Arc::new(lanes);
        let runtime = Self::start_beside(machine, access, lanes.clone())?;
        let combiner = combiner.map(|it| Runtime::start_beside(it, access, lanes.clone())).transpose()?;
        for (index, poll) in polls.into_iter().enumerate() {
            let (node, combiner, lanes) = (Arc::downgrade(&runtime.0), combiner.clone(), lanes.clone());
            let drive = move || Self::drive_lane(poll, (&lanes, index), &node, combiner.as_ref());
            thread::Builder::new().name("lane".into()).spawn(drive)?;
        }
        let this = Arc::downgrade(&runtime.0);
        let admit = move |channel: Channel, address| {
            let Some(runtime) = this.upgrade().map(Self) else { return };
            runtime.visit(None, |node| node.admit(channel, address));
        };
        let mut node = runtime.lock();
        (node.door, node.volume_file) =
            (Some(door::open(listener, access.credential.clone(), admit)?), volume_file);
        drop(node);
        Ok(runtime)
    }

    /// Starts a machine that may reply through `lanes`.
    fn start_beside(machine: M, access: &Access, lanes: Arc<Lanes>) -> io::Result<Self> {
        let poll = Poll::new()?;
        let links = Links::new(poll.registry().try_clone()?, access.clone(), LinkId(0));
        let (alarm, waker) = (Alarm::new(poll.registry(), ALARM)?, Waker::new(poll.registry(), ERRANDS)?);
        let runtime = Self(Arc::new_cyclic(|this| {
            let node = Mutex::new(Node {
                machine,
                volume_file: None,
                door: None,
                links,
                lanes,
                alarm,
                tidy_at: SystemClock.now() + TIDY_EVERY,
                actions: Vec::new(),
                this: this.clone(),
            });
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
    pub fn post(&self, work: impl FnOnce(&mut M) + Send + 'static) {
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

    /// Calls `work` and runs the machine. The lane `own` will deliver its mail by itself.
    fn visit<R>(&self, own: Option<usize>, work: impl FnOnce(&mut Node<M>) -> R) -> R {
        self.run(self.lock(), own, work)
    }

    fn visit_or_leave(&self, own: Option<usize>, work: impl FnOnce(&mut Node<M>) + Send + 'static) {
        if let Some(node) = self.0.node.try_lock() {
            return self.run(node, own, work);
        }
        let mut errands = self.0.errands.lock();
        if errands.len() >= ERRANDS_MAX {
            drop(errands);
            return self.visit(own, work);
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
        own: Option<usize>,
        work: impl FnOnce(&mut Node<M>) -> R,
    ) -> R {
        let errands = std::mem::take(&mut *self.0.errands.lock());
        errands.into_iter().for_each(|errand| errand(&mut node));
        let result = work(&mut node);
        node.run();
        let lanes = node.lanes.clone();
        // Under load this thread would be back before a waiter woke.
        MutexGuard::unlock_fair(node);
        lanes
            .iter()
            .enumerate()
            .filter(|(index, _)| own != Some(*index))
            .for_each(|(_, lane)| lane.dispatch());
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

    fn drive_lane(
        mut poll: Poll,
        (lanes, index): (&Lanes, usize),
        node: &Weak<Shared<M>>,
        combiner: Option<&Runtime<Combiner>>,
    ) {
        let mut events = Events::with_capacity(BATCH_EVENTS_MAX);
        let mut more = false;
        loop {
            wait(&mut poll, &mut events, more);
            let Some(runtime) = node.upgrade().map(Self) else { return };
            let (lane, mut arrivals, mut misplaced) = (&lanes[index], Arrivals::default(), Vec::new());
            more = lane.receive(&events, &mut arrivals, &mut misplaced);
            lanes.forget_closed(&arrivals);
            if let Some(combiner) = combiner
                && let relays = Vec::from_iter(arrivals.events.extract_if(.., |event| Combiner::wants(event)))
                && !relays.is_empty()
            {
                combiner.visit_or_leave(Some(index), |node| {
                    relays.into_iter().for_each(|relay| node.machine.handle(relay))
                });
            }
            if !arrivals.is_empty() {
                runtime.visit_or_leave(Some(index), move |node| {
                    arrivals.events.into_iter().for_each(|event| node.machine.handle(event));
                    arrivals.volume.into_iter().for_each(|volume| node.adopt(volume));
                });
            }
            misplaced.into_iter().for_each(|link| lanes.move_on(link, index));
            more |= lane.deliver();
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

impl<M> Drop for Node<M> {
    /// The lanes' connections close when their threads end.
    fn drop(&mut self) {
        self.lanes.iter().for_each(Lane::wake);
    }
}

impl<M: Machine + 'static> Node<M> {
    /// Says whether some connection has more to read already.
    fn handle_batch(&mut self, events: &Events, taps: &mut Taps) -> bool {
        for event in events {
            match event.token() {
                ALARM => self.handle_alarm(),
                ERRANDS => {}
                _ => self.links.handle_ready(event),
            }
        }
        self.links.tap(taps);
        let more = self.links.receive(|event| self.machine.handle(event));
        if let Some(volume) = self.links.news.take() {
            self.adopt(volume);
        }
        more
    }

    fn admit(&mut self, channel: Channel, address: SocketAddr) {
        if matches!(channel.peer.role, Role::Server(_)) {
            return self.links.admit(channel, address);
        }
        self.lanes.next_home().post(Mail::Admit(Box::new(channel), address));
    }

    /// A combiner only replies through its server's lanes. The server looks after them.
    fn post_to_lanes(&self, mail: impl Fn() -> Mail) {
        self.lanes.iter().filter(|_| self.door.is_some()).for_each(|lane| lane.post(mail()));
    }

    /// The file is synced on the spot: changes are rare, and whoever is told of one may rely on it.
    fn adopt(&mut self, volume: Volume) {
        // Two lanes may have heard the same news.
        if !volume.supersedes(&self.links.access.volume) {
            return;
        }
        tracing::info!(version = volume.version(), sets = volume.sets(), "the volume has changed");
        if let Some(Err(error)) = self.volume_file.as_ref().map(|path| volume.save(path)) {
            tracing::error!(%error, "after a restart, this server will have to hear of the change again");
        }
        self.machine.handle(Event::Grown(volume.open_sets()));
        self.post_to_lanes(|| Mail::Adopt(volume.clone()));
        self.links.adopt(volume);
    }

    fn handle_alarm(&mut self) {
        self.alarm.handle_ring();
        let now = SystemClock.now();
        if now >= self.tidy_at {
            self.tidy_at = now + TIDY_EVERY;
            self.links.tidy();
            self.post_to_lanes(|| Mail::Tidy);
        }
    }

    fn run(&mut self) {
        let mut actions = std::mem::take(&mut self.actions);
        loop {
            self.links.drain_ended().for_each(|event| self.machine.handle(event));
            let wake_at = self.machine.run(&mut actions);
            actions.drain(..).for_each(|action| self.act(action));
            self.links.flush();
            if !self.links.has_ended() {
                self.actions = actions;
                return self.alarm.ring_by(wake_at.min(self.tidy_at));
            }
        }
    }

    fn act(&mut self, action: Action) {
        let Some(action) = self.lanes.route(action) else { return };
        self.links.act(action, |id, server, access| {
            let node = self.this.clone();
            let call = move || {
                let channel = access.call(server);
                Runtime::with_links(&node, |links| links.attach(id, channel));
            };
            thread::Builder::new().name("call".into()).spawn(call).map(drop)
        });
    }
}
