//! Drives a machine with real sockets and a real clock.
//!
//! One mutex guards the machine and its connections. One thread waits for sockets and timers. Any other
//! thread that has work for the machine takes the mutex, runs the machine and writes to the sockets
//! itself, so no message waits for a second thread to wake.
//!
//! Most connections of a server with many clients are apart from that, in [`lanes`](crate::lane).
//!
//! Handshakes cost far more than messages, and none is done under the mutex. A call has a thread of its
//! own until it is through, and callers are answered at the [`door`].

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use mio::{Events, Poll, Token};
use parking_lot::{Mutex, MutexGuard};
use sixfold_proto::access::Role;
use sixfold_proto::machine::{Action, Event, LinkId, Machine};
use sixfold_proto::{Clock, Instant, ServerId};

use crate::channel::Channel;
use crate::door::{self, Doorstop};
use crate::lane::{Arrivals, Lane, Mail, lane_of};
use crate::links::Links;
use crate::system::Alarm;
use crate::{Access, SystemClock, Volume, random};

const ALARM: Token = Token(usize::MAX);
/// A batch is what the machine does between two chances for others to have it.
const BATCH_EVENTS_MAX: usize = 64;
const LANES_MAX: usize = 3;
/// Lanes cost wake-ups, which a server with no more connections than this does better without.
const OWN_LINKS_MAX: usize = 80;
const TIDY_EVERY: Duration = Duration::from_secs(1);

/// A running machine. Clones share it, and it stops when the last of them is dropped.
pub struct Runtime<M>(Arc<Mutex<Node<M>>>);

/// What a server has and a client has not.
pub struct Post {
    /// Where it is called.
    pub listener: TcpListener,
    /// Where it keeps each newer description of the volume that it hears of.
    pub volume_file: Option<PathBuf>,
}

struct Node<M> {
    machine: M,
    volume_file: Option<PathBuf>,
    door: Option<Doorstop>,
    links: Links,
    lanes: Arc<[Lane]>,
    alarm: Alarm,
    tidy_at: Instant,
    /// Kept between runs for its capacity.
    actions: Vec<Action>,
    this: Weak<Mutex<Self>>,
}

impl<M> Clone for Runtime<M> {
    fn clone(&self) -> Self {
        Self(Arc::clone(&self.0))
    }
}

impl<M: Machine + 'static> Runtime<M> {
    /// Starts to drive `machine`, whose clock must be the [`SystemClock`].
    pub fn start(machine: M, access: &Access, post: Option<Post>) -> io::Result<Self> {
        let poll = Poll::new()?;
        let links = Links::new(poll.registry().try_clone()?, access.clone(), LinkId(0));
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let lane_count = if post.is_some() { (cores / 2).clamp(1, LANES_MAX) } else { 0 };
        let lane_polls: Vec<Poll> = (0..lane_count).map(|_| Poll::new()).collect::<io::Result<_>>()?;
        let lanes = lane_polls.iter().enumerate().map(|(index, poll)| Lane::new(index, poll, access.clone()));
        let lanes: Arc<[Lane]> = lanes.collect::<io::Result<_>>()?;
        let alarm = Alarm::new(poll.registry(), ALARM)?;
        let runtime = Self(Arc::new_cyclic(|this| {
            Mutex::new(Node {
                machine,
                volume_file: None,
                door: None,
                links,
                lanes: lanes.clone(),
                alarm,
                tidy_at: SystemClock.now() + TIDY_EVERY,
                actions: Vec::new(),
                this: this.clone(),
            })
        }));
        let node = Arc::downgrade(&runtime.0);
        thread::Builder::new().name("network".into()).spawn(move || Self::poll_until_dropped(poll, &node))?;
        for (index, poll) in lane_polls.into_iter().enumerate() {
            let (node, lanes) = (Arc::downgrade(&runtime.0), lanes.clone());
            thread::Builder::new()
                .name("lane".into())
                .spawn(move || Self::drive_lane(poll, &lanes, index, &node))?;
        }
        if let Some(Post { listener, volume_file }) = post {
            let (this, mut node) = (Arc::downgrade(&runtime.0), runtime.lock());

            let admit = move |channel: Channel, address| {
                let Some(runtime) = this.upgrade().map(Self) else { return };
                runtime.visit(None, |node| node.admit(channel, address));
            };
            node.door = Some(door::open(listener, access.credential.clone(), admit)?);
            node.volume_file = volume_file;
        }
        runtime.with(|_| ());
        Ok(runtime)
    }

    /// Calls `work`, runs the machine and sends its messages, all on this thread.
    ///
    /// The machine is locked meanwhile, so nothing that it runs may use the runtime.
    pub fn with<R>(&self, work: impl FnOnce(&mut M) -> R) -> R {
        self.visit(None, |node| work(&mut node.machine))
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
    fn with_links(node: &Weak<Mutex<Node<M>>>, work: impl FnOnce(&mut Links)) {
        if let Some(runtime) = node.upgrade().map(Self) {
            runtime.visit(None, |node| work(&mut node.links));
        }
    }

    /// Calls `work` and runs the machine. The lane `own` will deliver its mail by itself.
    fn visit<R>(&self, own: Option<usize>, work: impl FnOnce(&mut Node<M>) -> R) -> R {
        let mut node = self.lock();
        let result = work(&mut node);
        node.run();
        let lanes = node.lanes.clone();
        // Under load this thread would be back before a waiter woke, and a finished sync would starve.
        MutexGuard::unlock_fair(node);
        lanes
            .iter()
            .enumerate()
            .filter(|(index, _)| own != Some(*index))
            .for_each(|(_, lane)| lane.dispatch());
        result
    }

    fn lock(&self) -> MutexGuard<'_, Node<M>> {
        self.0.lock()
    }

    fn poll_until_dropped(mut poll: Poll, node: &Weak<Mutex<Node<M>>>) {
        let mut events = Events::with_capacity(BATCH_EVENTS_MAX);
        let mut more = false;
        loop {
            wait(&mut poll, &mut events, more);
            let Some(runtime) = node.upgrade().map(Self) else { return };
            more = runtime.visit(None, |node| node.handle_batch(&events));
        }
    }

    fn drive_lane(mut poll: Poll, lanes: &[Lane], index: usize, node: &Weak<Mutex<Node<M>>>) {
        let (mut events, mut arrivals) = (Events::with_capacity(BATCH_EVENTS_MAX), Arrivals::default());
        let mut more = false;
        loop {
            wait(&mut poll, &mut events, more);
            let Some(runtime) = node.upgrade().map(Self) else { return };
            more = lanes[index].receive(&events, &mut arrivals);
            if !arrivals.is_empty() {
                runtime.visit(Some(index), |node| {
                    arrivals.events.drain(..).for_each(|event| node.machine.handle(event));
                    arrivals.volume.take().into_iter().for_each(|volume| node.adopt(volume));
                });
            }
            more |= lanes[index].deliver();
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
    fn handle_batch(&mut self, events: &Events) -> bool {
        for event in events {
            match event.token() {
                ALARM => self.handle_alarm(),
                _ => self.links.handle_ready(event),
            }
        }
        let more = self.links.receive(|event| self.machine.handle(event));
        if let Some(volume) = self.links.news.take() {
            self.adopt(volume);
        }
        more
    }

    fn admit(&mut self, channel: Channel, address: SocketAddr) {
        if matches!(channel.peer.role, Role::Server(_)) || self.links.count() < OWN_LINKS_MAX {
            return self.links.admit(channel, address);
        }
        self.lanes[random() as usize % self.lanes.len()].post(Mail::Admit(Box::new(channel), address));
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
        self.lanes.iter().for_each(|lane| lane.post(Mail::Adopt(volume.clone())));
        self.links.adopt(volume);
    }

    fn handle_alarm(&mut self) {
        self.alarm.handle_ring();
        let now = SystemClock.now();
        if now >= self.tidy_at {
            self.tidy_at = now + TIDY_EVERY;
            self.links.tidy();
            self.lanes.iter().for_each(|lane| lane.post(Mail::Tidy));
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
        if let Action::Reply(link, _) | Action::Close(link) = action
            && let Some(lane) = lane_of(link)
        {
            return self.lanes[lane].post(Mail::Act(action));
        }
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
