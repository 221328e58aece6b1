//! All of one node's connections: it carries out a machine's actions and gives it events.
//!
//! Connections with something to read take turns, so a busy one cannot starve the others. Messages
//! pile up during a batch and leave in one write for each connection.
//!
//! A caller's requests reach the machine only through its [`Validator`]. Links also spread the volume's
//! description: servers and administrators send theirs when a link opens and when it changes.

mod standby;
mod streaming;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;

use mio::{Registry, Token};
use rustc_hash::FxHashMap;
use serde::Serialize;
use sixfold_protocol::ServerId;
use sixfold_protocol::access::{Principal, Role};
use sixfold_protocol::machine::{Action, Event, LinkId};
use sixfold_protocol::message::Reply;
use sixfold_protocol::validate::{Validator, Verdict};

use self::standby::Standby;
use crate::channel::{Channel, TURN_BYTES};
use crate::fault::{Complaints, Fault};
use crate::frame::Packet;
use crate::pipe::Pipe;
use crate::quota::Share;
use crate::{Access, Volume};

/// A caller that sends no message for this many tidyings is dropped. The machine never knew of it.
const MUTE_TIDYINGS_MAX: u8 = 10;

/// Starts to call a server, and later has the outcome [attached](Links::attach) under this id.
pub(crate) trait Dial: FnOnce(LinkId, ServerId, Arc<Access>) -> std::io::Result<()> {}

impl<F: FnOnce(LinkId, ServerId, Arc<Access>) -> std::io::Result<()>> Dial for F {}

enum Peer {
    Server(ServerId),
    Client(SocketAddr, Validator),
}

pub(crate) struct Link {
    peer: Peer,
    pipe: Pipe,
    /// Tidyings since it was accepted, until its first message comes.
    mute_for: Option<u8>,
    in_readable: bool,
    in_unflushed: bool,
}

pub(crate) struct Links {
    registry: Registry,
    pub(crate) access: Arc<Access>,
    /// A newer description of the volume, which has come and is yet to be adopted.
    pub(crate) news: Option<Volume>,
    scratch: Vec<u8>,
    links: FxHashMap<LinkId, Link>,
    next_id: u64,
    servers: FxHashMap<ServerId, LinkId>,
    standbys: FxHashMap<ServerId, Standby>,
    /// Why each server was last lost, until it answers again.
    faults: FxHashMap<ServerId, String>,
    readable: VecDeque<LinkId>,
    unflushed: Vec<LinkId>,
    ended: Vec<Event>,
    complaints: Complaints,
}

impl Links {
    /// Its links get the ids after `before_first`.
    pub(crate) fn new(registry: Registry, access: Access, before_first: LinkId) -> Self {
        Self {
            registry,
            access: Arc::new(access),
            news: None,
            scratch: vec![0; TURN_BYTES],
            links: FxHashMap::default(),
            next_id: before_first.0,
            servers: FxHashMap::default(),
            standbys: FxHashMap::default(),
            faults: FxHashMap::default(),
            readable: VecDeque::new(),
            unflushed: Vec::new(),
            ended: Vec::new(),
            complaints: Complaints::default(),
        }
    }

    /// Takes note that a socket is ready.
    pub(crate) fn handle_ready(&mut self, event: &mio::event::Event) {
        let id = LinkId(event.token().0 as u64);
        let Some(link) = self.links.get_mut(&id) else { return };
        if link.pipe.handle_ready(event) && !std::mem::replace(&mut link.in_readable, true) {
            self.readable.push_back(id);
        }
        if !link.pipe.is_flushed() {
            self.flush_later(id);
        }
    }

    /// Gives each readable link one turn, and says whether any needs another.
    pub(crate) fn receive(&mut self, mut handle: impl FnMut(Event)) -> bool {
        for _ in 0..self.readable.len() {
            let Some(id) = self.readable.pop_front() else { break };
            let Some(link) = self.links.get_mut(&id) else { continue };
            let mut hear = |peer: Principal, volume: Volume| {
                if peer.role >= Role::Admin
                    && volume.supersedes(self.news.as_ref().unwrap_or(&self.access.volume))
                {
                    self.news = Some(volume);
                }
            };
            let more = match &mut link.peer {
                &mut Peer::Server(server) => link.pipe.receive(&mut self.scratch, |peer, packet| {
                    match packet {
                        Packet::Volume(volume) => hear(peer, volume),
                        Packet::Message(reply) => {
                            if self.faults.remove(&server).is_some() {
                                tracing::info!(%server, "server answers again");
                            }
                            self.standbys.remove(&server);
                            handle(Event::Reply(server, reply));
                        }
                    }
                    Ok(())
                }),
                Peer::Client(_, validator) => link.pipe.receive(&mut self.scratch, |peer, packet| {
                    match packet {
                        Packet::Volume(volume) => hear(peer, volume),
                        Packet::Message(request) => match validator.judge(&request) {
                            Verdict::Allow => {
                                link.mute_for = None;
                                handle(Event::Request(id, request));
                            }
                            Verdict::Ignore => {}
                            Verdict::Refuse(invalid) => return Err(Fault::Refused(invalid.to_string())),
                        },
                    }
                    Ok(())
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

    /// Carries out an action. After a `Connect`, messages wait until the link is given its channel.
    pub(crate) fn act(&mut self, action: Action, dial: impl Dial) {
        match action {
            Action::Connect(server) => {
                self.disconnect(server);
                let id = self.add(Peer::Server(server), None);
                self.servers.insert(server, id);
                match self.standbys.remove(&server).and_then(|standby| standby.channel) {
                    Some(channel) => self.attach(id, Ok(channel)),
                    None => dial(id, server, self.access.clone())
                        .unwrap_or_else(|error| self.fail(id, &error.into())),
                }
            }
            Action::Doubt { server, may_end } => self.doubt(server, may_end, dial),
            Action::Send(server, request) => {
                if let Some(&id) = self.servers.get(&server) {
                    self.push(id, &Packet::Message(request));
                }
            }
            Action::Disconnect(server) => self.disconnect(server),
            Action::Reply(id, reply) => self.push(id, &Packet::Message(reply)),
            Action::Close(id) => {
                if let Some(mut link) = self.links.remove(&id) {
                    let _ = link.pipe.flush(); // It ends now, however that went.
                }
            }
        }
    }

    /// Takes in a caller that has come through the acceptor.
    pub(crate) fn admit(&mut self, channel: Channel, address: SocketAddr, share: Result<Share, Fault>) {
        let Role::Server(own) = self.access.principal().role else { return };
        let id = self.add(Peer::Client(address, Validator::new(channel.peer, own.set())), Some(0));
        self.attach(id, Ok(channel));
        match share {
            Ok(share) if let Some(link) = self.links.get_mut(&id) => link.pipe.share = Some(share),
            Ok(_) => {}
            Err(fault) => self.fail(id, &fault),
        }
    }

    /// Gives a link the outcome of its handshake, unless it has been dropped meanwhile.
    pub(crate) fn attach(&mut self, id: LinkId, channel: Result<Channel, Fault>) {
        let Some(link) = self.links.get_mut(&id) else { return self.attach_standby(id, channel.ok()) };
        let token = Token(id.0 as usize);
        match channel.and_then(|channel| Ok(link.pipe.attach(channel, &self.registry, token)?)) {
            Ok(()) => self.greet(id),
            Err(fault) => self.fail(id, &fault),
        }
    }

    /// Goes by a newer description from now on, and passes it on.
    pub(crate) fn adopt(&mut self, volume: Volume) {
        let moved = |server: ServerId| volume.address(server) != self.access.volume.address(server);
        let stale: Vec<_> =
            self.servers.iter().filter(|(server, _)| moved(**server)).map(|(_, id)| *id).collect();
        stale.into_iter().for_each(|id| self.fail(id, &Fault::Refused("it has a new address".into())));
        self.standbys.clear();
        Arc::make_mut(&mut self.access).volume = volume;
        self.links.keys().copied().collect::<Vec<_>>().into_iter().for_each(|id| self.greet(id));
    }

    /// Sends what the batch has queued.
    pub(crate) fn flush(&mut self) {
        let mut unflushed = std::mem::take(&mut self.unflushed);
        for id in unflushed.drain(..) {
            let Some(link) = self.links.get_mut(&id) else { continue };
            link.in_unflushed = false;
            if let Err(fault) = link.pipe.flush() {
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

    /// Shrinks quiet buffers, and drops mute callers.
    pub(crate) fn tidy(&mut self) {
        let mut mute = Vec::new();
        for (&id, link) in &mut self.links {
            link.pipe.shrink();
            link.mute_for = link.mute_for.map(|tidyings| tidyings + 1);
            mute.extend((link.mute_for == Some(MUTE_TIDYINGS_MAX)).then_some(id));
        }
        mute.into_iter().for_each(|id| self.fail(id, &Fault::Mute));
        self.complaints.tidy();
    }

    pub(crate) fn count(&self) -> usize {
        self.links.len()
    }

    pub(crate) fn is_flushed(&self) -> bool {
        self.links.values().all(|link| link.pipe.is_flushed())
    }

    pub(crate) fn fault(&self, server: ServerId) -> Option<String> {
        self.faults.get(&server).cloned()
    }

    /// Ends a link whose peer is revoked. Any other is told of the volume, if it would believe us.
    fn greet(&mut self, id: LinkId) {
        let Some(peer) = self.links.get(&id).and_then(|link| link.pipe.peer()) else { return };
        match self.access.check_not_revoked(peer) {
            Err(fault) => self.fail(id, &fault),
            Ok(()) if self.access.principal().role < Role::Admin => self.flush_later(id),
            Ok(()) => self.push(id, &Packet::<()>::Volume(self.access.volume.clone())),
        }
    }

    fn add(&mut self, peer: Peer, mute_for: Option<u8>) -> LinkId {
        let id = self.new_id();
        let link = Link { peer, pipe: Pipe::default(), mute_for, in_readable: false, in_unflushed: false };
        self.links.insert(id, link);
        id
    }

    fn new_id(&mut self) -> LinkId {
        self.next_id += 1;
        LinkId(self.next_id)
    }

    fn push(&mut self, id: LinkId, packet: &Packet<impl Serialize>) {
        if let Some(link) = self.links.get_mut(&id) {
            link.pipe.push(packet);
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
            link.pipe.abort();
        }
    }

    fn fail(&mut self, id: LinkId, fault: &Fault) {
        let Some(mut link) = self.links.remove(&id) else { return };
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
            Peer::Client(address, _) => {
                self.complaints.note(address, fault);
                self.ended.extend(link.mute_for.is_none().then_some(Event::Closed(id)));
                if let Fault::Refused(reason) = fault {
                    link.pipe.push(&Packet::Message(Reply::Rejected(reason.clone())));
                    return drop(link.pipe.flush());
                }
            }
        }
        link.pipe.abort();
    }
}
