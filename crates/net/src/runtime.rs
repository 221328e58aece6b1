//! Drives a machine with real sockets and a real clock.
//!
//! One mutex guards the machine and its connections. One thread waits for sockets and timers. Any other
//! thread that has work for the machine takes the mutex, runs the machine and writes to the sockets
//! itself, so no message waits for a second thread to wake.

use std::collections::HashSet;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::thread;
use std::time::Duration;

use mio::{Events, Poll, Token};
use sixfold_proto::machine::{Action, Machine};
use sixfold_proto::{Clock, Instant, ServerId};

use crate::links::Links;
use crate::system::Alarm;
use crate::{SystemClock, Volume, random};

const ALARM: Token = Token(usize::MAX);
const BATCH_EVENTS_MAX: usize = 256;
const TIDY_EVERY: Duration = Duration::from_secs(1);

/// A running machine. Clones share it, and it stops when the last of them is dropped.
pub struct Runtime<M>(Arc<Mutex<Node<M>>>);

struct Node<M> {
    machine: M,
    volume: Volume,
    links: Links,
    alarm: Alarm,
    tidy_at: Instant,
    /// Kept between runs for its capacity.
    actions: Vec<Action>,
    /// Servers whose host names are being looked up.
    resolving: HashSet<ServerId>,
    this: Weak<Mutex<Self>>,
}

impl<M> Clone for Runtime<M> {
    fn clone(&self) -> Self {
        Self(Arc::clone(&self.0))
    }
}

impl<M: Machine + 'static> Runtime<M> {
    /// Starts to drive `machine`, whose clock must be the [`SystemClock`]. A server brings a listener.
    pub fn start(machine: M, volume: &Volume, listener: Option<TcpListener>) -> io::Result<Self> {
        let poll = Poll::new()?;
        let links = Links::new(poll.registry().try_clone()?, listener)?;
        let alarm = Alarm::new(poll.registry(), ALARM)?;
        let runtime = Self(Arc::new_cyclic(|this| {
            Mutex::new(Node {
                machine,
                volume: volume.clone(),
                links,
                alarm,
                tidy_at: SystemClock.now() + TIDY_EVERY,
                actions: Vec::new(),
                resolving: HashSet::new(),
                this: this.clone(),
            })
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
        let mut node = self.lock();
        let result = work(&mut node.machine);
        node.run();
        result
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

    fn lock(&self) -> MutexGuard<'_, Node<M>> {
        self.0.lock().expect("the machine has panicked")
    }

    fn poll_until_dropped(mut poll: Poll, node: &Weak<Mutex<Node<M>>>) {
        let mut events = Events::with_capacity(BATCH_EVENTS_MAX);
        let mut more = false;
        loop {
            // The alarm dies with the node, so only a timeout can end this thread.
            match poll.poll(&mut events, Some(if more { Duration::ZERO } else { 2 * TIDY_EVERY })) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                polled => polled.expect("a valid epoll descriptor does not fail"),
            }
            let Some(runtime) = node.upgrade().map(Self) else { return };
            more = runtime.lock().handle_batch(&events);
        }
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
        self.run();
        more
    }

    fn handle_alarm(&mut self) {
        self.alarm.handle_ring();
        let now = SystemClock.now();
        if now >= self.tidy_at {
            self.tidy_at = now + TIDY_EVERY;
            self.links.tidy();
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
        let called = if let Action::Connect(server) = action { Some(server) } else { None };
        self.links.act(action);
        let Some(server) = called else { return };
        let Some(address) = self.volume.address(server) else {
            return self.links.dial(server, Err(io::Error::other("the volume has no such server")));
        };
        match address.parse() {
            Ok(address) => self.links.dial(server, Ok(address)),
            Err(_) if self.resolving.contains(&server) => {}
            Err(_) => self.dial_by_name(server, address.to_owned()),
        }
    }

    /// A lookup can take seconds, so it has a thread of its own.
    fn dial_by_name(&mut self, server: ServerId, name: String) {
        let node = self.this.clone();
        let lookup = thread::Builder::new().name("resolve".into()).spawn(move || {
            let address = resolve(&name);
            let Some(runtime) = node.upgrade().map(Runtime) else { return };
            let mut node = runtime.lock();
            node.resolving.remove(&server);
            node.links.dial(server, address);
            node.run();
        });
        match lookup {
            Ok(_) => _ = self.resolving.insert(server),
            Err(error) => self.links.dial(server, Err(error)),
        }
    }
}

/// One of a name's addresses, at random, so that retries find the one on which the server listens.
fn resolve(name: &str) -> io::Result<SocketAddr> {
    let addresses: Vec<_> = name.to_socket_addrs()?.collect();
    let pick = (random() as usize).checked_rem(addresses.len());
    pick.map(|index| addresses[index]).ok_or_else(|| io::Error::other("the host has no address"))
}
