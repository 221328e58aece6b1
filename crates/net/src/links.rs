//! All of one node's connections: it carries out a machine's actions and gives it events.
//!
//! Connections with something to read take turns, so a busy one cannot starve the others. Messages
//! pile up during a batch and leave in one write for each connection.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;

use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry, Token};
use rustc_hash::FxHashMap;
use serde::Serialize;
use sixfold_proto::ServerId;
use sixfold_proto::machine::{Action, Event, LinkId};
use socket2::SockRef;

use crate::stream::{Fault, Stream};
use crate::system::raise_file_limit;

/// Links count up from zero, so they never reach this.
const LISTENER: Token = Token(usize::MAX - 1);
/// A caller that sends no message for this many tidyings is dropped. The machine never knew of it.
const MUTE_TIDYINGS_MAX: u8 = 10;

/// Opens a server's port, with room for every client to call at the same moment.
pub fn listen(address: &str) -> io::Result<std::net::TcpListener> {
    raise_file_limit();
    // This sets SO_REUSEADDR, so a restarted server need not wait for its old connections to fade.
    let listener = std::net::TcpListener::bind(address)?;
    SockRef::from(&listener).listen(i32::MAX)?;
    Ok(listener)
}

#[derive(Clone, Copy)]
enum Peer {
    Server(ServerId),
    Client(SocketAddr),
}

struct Link {
    peer: Peer,
    stream: Stream,
    /// Tidyings since it was accepted, until its first message comes.
    mute_for: Option<u8>,
    in_readable: bool,
    in_unflushed: bool,
}

pub(crate) struct Links {
    registry: Registry,
    listener: Option<TcpListener>,
    links: FxHashMap<LinkId, Link>,
    next_id: u64,
    servers: FxHashMap<ServerId, LinkId>,
    /// Why each server was last lost, until it answers again.
    faults: FxHashMap<ServerId, String>,
    readable: VecDeque<LinkId>,
    unflushed: Vec<LinkId>,
    ended: Vec<Event>,
}

impl Links {
    pub(crate) fn new(registry: Registry, listener: Option<std::net::TcpListener>) -> io::Result<Self> {
        let mut listener = listener.map(TcpListener::from_std);
        if let Some(listener) = &mut listener {
            SockRef::from(&*listener).set_nonblocking(true)?;
            registry.register(listener, LISTENER, Interest::READABLE)?;
        }
        Ok(Self {
            registry,
            listener,
            links: FxHashMap::default(),
            next_id: 0,
            servers: FxHashMap::default(),
            faults: FxHashMap::default(),
            readable: VecDeque::new(),
            unflushed: Vec::new(),
            ended: Vec::new(),
        })
    }

    /// Takes note that a socket is ready.
    pub(crate) fn handle_ready(&mut self, event: &mio::event::Event) {
        if event.token() == LISTENER {
            return self.accept();
        }
        let id = LinkId(event.token().0 as u64);
        let Some(link) = self.links.get_mut(&id) else { return };
        if link.stream.handle_ready(event) && !std::mem::replace(&mut link.in_readable, true) {
            self.readable.push_back(id);
        }
        if link.stream.unsent_bytes() > 0 {
            self.flush_later(id);
        }
    }

    /// Gives each readable link one turn, and says whether any needs another.
    pub(crate) fn receive(&mut self, mut handle: impl FnMut(Event)) -> bool {
        for _ in 0..self.readable.len() {
            let Some(id) = self.readable.pop_front() else { break };
            let Some(link) = self.links.get_mut(&id) else { continue };
            let more = match link.peer {
                Peer::Server(server) => link.stream.receive(|reply| {
                    if self.faults.remove(&server).is_some() {
                        tracing::info!(%server, "server answers again");
                    }
                    handle(Event::Reply(server, reply));
                }),
                Peer::Client(_) => link.stream.receive(|request| {
                    link.mute_for = None;
                    handle(Event::Request(id, request));
                }),
            };
            match more {
                Ok(true) => self.readable.push_back(id),
                Ok(false) => link.in_readable = false,
                Err(fault) => self.fail(id, &fault),
            }
        }
        !self.readable.is_empty()
    }

    /// Carries out an action. After a `Connect`, messages wait until the link is given its address.
    pub(crate) fn act(&mut self, action: Action) {
        match action {
            Action::Connect(server) => {
                self.disconnect(server);
                let id = self.add(Peer::Server(server), None);
                self.servers.insert(server, id);
            }
            Action::Send(server, request) => {
                if let Some(&id) = self.servers.get(&server) {
                    self.push(id, &request);
                }
            }
            Action::Disconnect(server) => self.disconnect(server),
            Action::Reply(id, reply) => self.push(id, &reply),
            Action::Close(id) => {
                if let Some(mut link) = self.links.remove(&id) {
                    let _ = link.stream.flush(); // It ends now, however that went.
                }
            }
        }
    }

    /// Connects the link that is waiting for this server's address, unless it has been dropped meanwhile.
    pub(crate) fn dial(&mut self, server: ServerId, address: io::Result<SocketAddr>) {
        if let Some(&id) = self.servers.get(&server) {
            self.attach(id, address.and_then(TcpStream::connect));
        }
    }

    /// Sends what the batch has queued.
    pub(crate) fn flush(&mut self) {
        let mut unflushed = std::mem::take(&mut self.unflushed);
        for id in unflushed.drain(..) {
            let Some(link) = self.links.get_mut(&id) else { continue };
            link.in_unflushed = false;
            if let Err(fault) = link.stream.flush() {
                self.fail(id, &fault);
            }
        }
        self.unflushed = unflushed;
    }

    /// Whether a link has ended by itself, and the machine has yet to hear.
    pub(crate) fn has_ended(&self) -> bool {
        !self.ended.is_empty()
    }

    pub(crate) fn drain_ended(&mut self) -> impl Iterator<Item = Event> {
        self.ended.drain(..)
    }

    /// Shrinks quiet buffers, drops mute callers, and accepts any that a lack of descriptors held up.
    pub(crate) fn tidy(&mut self) {
        let mut mute = Vec::new();
        for (&id, link) in &mut self.links {
            link.stream.shrink();
            link.mute_for = link.mute_for.map(|tidyings| tidyings + 1);
            mute.extend((link.mute_for == Some(MUTE_TIDYINGS_MAX)).then_some(id));
        }
        mute.into_iter().for_each(|id| self.fail(id, &Fault::Mute));
        self.accept();
    }

    pub(crate) fn is_flushed(&self) -> bool {
        self.links.values().all(|link| link.stream.unsent_bytes() == 0)
    }

    pub(crate) fn fault(&self, server: ServerId) -> Option<String> {
        self.faults.get(&server).cloned()
    }

    fn accept(&mut self) {
        while let Some(listener) = &self.listener {
            match listener.accept() {
                Ok((socket, address)) => {
                    let id = self.add(Peer::Client(address), Some(0));
                    self.attach(id, Ok(socket));
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(error) => return tracing::error!(%error, "cannot accept connections"),
            }
        }
    }

    fn add(&mut self, peer: Peer, mute_for: Option<u8>) -> LinkId {
        self.next_id += 1;
        let link =
            Link { peer, stream: Stream::default(), mute_for, in_readable: false, in_unflushed: false };
        self.links.insert(LinkId(self.next_id), link);
        LinkId(self.next_id)
    }

    fn attach(&mut self, id: LinkId, socket: io::Result<TcpStream>) {
        let Some(link) = self.links.get_mut(&id) else { return };
        match socket.and_then(|socket| link.stream.attach(socket, &self.registry, Token(id.0 as usize))) {
            Ok(()) => self.flush_later(id),
            Err(error) => self.fail(id, &error.into()),
        }
    }

    fn push(&mut self, id: LinkId, message: &impl Serialize) {
        if let Some(link) = self.links.get_mut(&id) {
            link.stream.push(message);
            self.flush_later(id);
        }
    }

    fn flush_later(&mut self, id: LinkId) {
        if self.links.get_mut(&id).is_some_and(|link| !std::mem::replace(&mut link.in_unflushed, true)) {
            self.unflushed.push(id);
        }
    }

    fn disconnect(&mut self, server: ServerId) {
        self.ended.retain(|event| !matches!(event, Event::Lost(lost) if *lost == server));
        if let Some(link) = self.servers.remove(&server).and_then(|id| self.links.remove(&id)) {
            link.stream.abort();
        }
    }

    fn fail(&mut self, id: LinkId, fault: &Fault) {
        let Some(link) = self.links.remove(&id) else { return };
        match link.peer {
            Peer::Server(server) => {
                self.servers.remove(&server);
                // A server that is down is called again and again. One line is enough.
                let cause = fault.to_string();
                if self.faults.insert(server, cause.clone()).as_ref() != Some(&cause) {
                    tracing::warn!(%server, cause, "no connection to server");
                }
                self.ended.push(Event::Lost(server));
            }
            Peer::Client(address) => {
                match fault {
                    Fault::Io(cause) => tracing::debug!(%address, %cause, "connection ended"),
                    cause => tracing::warn!(%address, %cause, "dropped a connection"),
                }
                self.ended.extend(link.mute_for.is_none().then_some(Event::Closed(id)));
            }
        }
        link.stream.abort();
    }
}
