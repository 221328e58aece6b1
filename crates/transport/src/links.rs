//! The connections, or **links**, that one station serves. They carry out a machine's actions, and give it events.
//!
//! Links with something to read take turns, so a busy link cannot starve the others. Messages are queued during a
//! batch, and leave in one write for each link.
//!
//! A caller's request reaches the machine only after [`Policy::decode_request`] has checked it. Links also spread the
//! cluster's membership: a node whose peers would listen to it announces its version when a link opens, and again
//! whenever it adopts a newer one.

mod bulk;
mod standby;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::{Registry, Token};
use sixfold_machine::hash::HashMap;
use sixfold_machine::{Action, Event, LinkId};

use self::bulk::Bulk;
use self::standby::Standbys;
use crate::channel::TURN_BYTES;
use crate::credit::Credit;
use crate::crew::admitted_by;
use crate::peer_limits::Share;
use crate::pipe::Pipe;
use crate::policy::{Reply, ServerId};
use crate::read_ahead::ReadAhead;
use crate::readiness::Readiness;
use crate::timing::{RECEIVING_EVERY, SILENT_TICKS_MAX};
use crate::{Channel, Fault, Incoming, Outgoing, Policy};

/// About what a decoded request takes in memory, besides the bytes of its frame.
const REQUEST_BYTES: usize = 256;
/// No further link has its turn in a batch whose requests take this much.
const BATCH_BYTES_MAX: usize = 8 << 20;

/// Starts to call a server without blocking, and later passes the outcome to [`Links::attach`] under the given id.
pub(crate) type Dial<'a, P> = &'a dyn Fn(LinkId, ServerId<P>, &Arc<P>) -> Result<(), Fault>;

/// A caller whose handshake is over.
pub(crate) struct Admitted<P: Policy> {
    pub(crate) channel: Channel,
    pub(crate) address: SocketAddr,
    pub(crate) validator: P::Validator,
    /// An error means that the caller is over its limits, and is only to be told so.
    pub(crate) share: Result<Share, Fault>,
}

enum Peer<P: Policy> {
    Server(ServerId<P>),
    Bulk(Bulk<P>),
    Caller(SocketAddr, P::Validator, Credit),
}

pub(crate) struct Link<P: Policy> {
    peer: Peer<P>,
    pipe: Pipe,
    /// The ticks since a caller was admitted, until its first request reaches the machine. Bulk requests only start the
    /// count again, because the machine keeps nothing for their link, and so would never close it. For the same reason,
    /// requests that presume a session do not count at all.
    silent_ticks: Option<u8>,
    /// Since when bytes have been coming from a caller without the machine hearing of it.
    untold_since: Option<Instant>,
    in_readable: bool,
    in_unflushed: bool,
}

impl<P: Policy> Link<P> {
    /// Notes a read that has brought no whole request. Returns whether to tell the machine that the caller is not silent.
    fn note_partial_request(&mut self) -> bool {
        let (now, is_known) = (Instant::now(), self.silent_ticks.is_none());
        let since = self.untold_since.get_or_insert(now);
        let is_due = is_known && now - *since >= RECEIVING_EVERY;
        if is_due {
            *since = now;
        }
        is_due
    }
}

pub(crate) struct Links<P: Policy> {
    registry: Registry,
    policy: Arc<P>,
    /// A newer membership that a peer has announced, and that is yet to be adopted.
    announced: Option<P>,
    scratch: Vec<u8>,
    links: HashMap<LinkId, Link<P>>,
    last_id: LinkId,
    servers: HashMap<ServerId<P>, LinkId>,
    /// A bulk link that has failed stays here until the next tick, so that it is not dialled again at once.
    bulk_links: HashMap<ServerId<P>, LinkId>,
    standbys: Standbys<ServerId<P>>,
    /// Why each server was last lost, until it answers again.
    faults: HashMap<ServerId<P>, (String, bool)>,
    readable: VecDeque<LinkId>,
    /// About what the requests of the last batch take in memory.
    batch_bytes: usize,
    unflushed: Vec<LinkId>,
    /// An event for each link that has failed, until the machine is given it.
    ended: Vec<Event<P::Messages>>,
    /// The callers' links that have failed, whether or not the machine had heard of them. Only an I/O station keeps this.
    failed: Vec<LinkId>,
}

fn token(id: LinkId) -> Token {
    Token(id.0 as usize)
}

impl<P: Policy> Links<P> {
    /// New links get the ids that follow `last_id`.
    pub(crate) fn new(registry: Registry, policy: P, last_id: LinkId) -> Self {
        Self {
            registry,
            policy: Arc::new(policy),
            announced: None,
            scratch: vec![0; TURN_BYTES],
            links: HashMap::default(),
            last_id,
            servers: HashMap::default(),
            bulk_links: HashMap::default(),
            standbys: Standbys::new(),
            faults: HashMap::default(),
            readable: VecDeque::new(),
            batch_bytes: 0,
            unflushed: Vec::new(),
            ended: Vec::new(),
            failed: Vec::new(),
        }
    }

    pub(crate) fn policy(&self) -> &P {
        &self.policy
    }

    /// Notes that a socket is ready.
    pub(crate) fn handle_ready(&mut self, token: Token, readiness: Readiness) {
        let id = LinkId(token.0 as u64);
        let Some(link) = self.links.get_mut(&id) else { return };
        let (is_readable, has_room_again) = link.pipe.handle_ready(readiness);
        if is_readable && !std::mem::replace(&mut link.in_readable, true) {
            self.readable.push_back(id);
        }
        if has_room_again {
            self.flush_later(id);
        }
    }

    /// Gives each readable link one turn, as far as the batch has room, and returns whether any needs another.
    pub(crate) fn receive(&mut self, handle: &mut dyn FnMut(Event<P::Messages>)) -> bool {
        self.batch_bytes = 0;
        for _ in 0..self.readable.len() {
            if self.batch_bytes >= BATCH_BYTES_MAX {
                break;
            }
            let Some(id) = self.readable.pop_front() else { break };
            let Some(link) = self.links.get_mut(&id) else { continue };
            let mut note_announced = |policy: P| {
                if policy.supersedes(self.announced.as_ref().unwrap_or(&self.policy)) {
                    self.announced = Some(policy);
                }
            };
            let (sent, mut has_frame) = (link.pipe.progress().start, false);
            let more = link.pipe.receive(&mut self.scratch, |frame| {
                (has_frame, link.untold_since) = (true, None);
                match &mut link.peer {
                    &mut Peer::Server(server) => match self.policy.decode_reply(server, frame)? {
                        Incoming::Message(reply) => {
                            if self.faults.remove(&server).is_some() {
                                tracing::info!(%server, "server answers again");
                            }
                            self.standbys.take(server);
                            handle(Event::Reply(server, reply));
                        }
                        Incoming::Membership(policy) => note_announced(policy),
                        Incoming::Ignored => {}
                    },
                    Peer::Bulk(bulk) => {
                        if let Incoming::Message(reply) = self.policy.decode_reply(bulk.server, frame)?
                            && bulk.take_reply(&reply)
                        {
                            handle(Event::Reply(bulk.server, reply));
                        }
                    }
                    Peer::Caller(_, validator, credit) => {
                        match self.policy.decode_request(validator, frame)? {
                            Incoming::Message(request) => {
                                if let Some(cost) = P::cost(&request) {
                                    credit.spend(cost, P::CREDIT_BYTES, sent)?;
                                }
                                if !P::presumes_session(&request) {
                                    link.silent_ticks =
                                        link.silent_ticks.and(P::is_bulk(&request).then_some(0));
                                }
                                self.batch_bytes += REQUEST_BYTES + frame.len();
                                handle(Event::Request(id, request));
                            }
                            Incoming::Membership(policy) => note_announced(policy),
                            Incoming::Ignored => {}
                        }
                    }
                }
                Ok(())
            });
            let more = more.and_then(|more| {
                match &mut link.peer {
                    Peer::Server(_) => {}
                    Peer::Bulk(bulk) => bulk.note_bytes(),
                    Peer::Caller(.., credit) => link.pipe.set_promised(credit.unanswered_bytes())?,
                }
                Ok(more)
            });
            if !has_frame
                && more.is_ok()
                && matches!(link.peer, Peer::Caller(..))
                && link.note_partial_request()
            {
                handle(Event::Receiving(id));
            }
            match more {
                Ok(true) => self.readable.push_back(id),
                Ok(false) => link.in_readable = false,
                Err(fault) => self.fail(id, &fault),
            }
        }
        !self.readable.is_empty()
    }

    pub(crate) fn batch_bytes(&self) -> usize {
        self.batch_bytes
    }

    /// Takes the newest membership that peers have announced, if it supersedes ours.
    pub(crate) fn take_announced(&mut self) -> Option<P> {
        self.announced.take()
    }

    /// Carries out an action. After a `Connect`, messages are queued until the link is given its channel.
    pub(crate) fn act(&mut self, action: Action<P::Messages>, dial: Dial<P>) {
        match action {
            Action::Connect(server) => {
                self.disconnect(server);
                let id = self.add(Peer::Server(server), None);
                self.servers.insert(server, id);
                match self.standbys.take(server) {
                    Some(channel) => self.attach(id, Ok(channel)),
                    None => dial(id, server, &self.policy).unwrap_or_else(|fault| self.fail(id, &fault)),
                }
            }
            Action::Suspect { server, may_end } => self.suspect(server, may_end, dial),
            Action::Send(server, request) => {
                if let Some(&main) = self.servers.get(&server) {
                    let id = self.bulk_link_for(server, &request, dial).unwrap_or(main);
                    self.push(id, Outgoing::Request(request));
                }
            }
            Action::Disconnect(server) => self.disconnect(server),
            Action::Reply(id, reply) => self.reply(id, reply),
            Action::Close(id) => {
                if let Some(mut link) = self.links.remove(&id) {
                    let _ = link.pipe.flush(); // The link ends now, whether or not this works.
                }
            }
        }
    }

    pub(crate) fn admit(&mut self, Admitted { channel, address, validator, share }: Admitted<P>) {
        let id = self.add(Peer::Caller(address, validator, Credit::default()), Some(0));
        self.attach(id, Ok(channel));
        match share {
            Ok(share) if let Some(link) = self.links.get_mut(&id) => link.pipe.charge_to(share),
            Ok(_) => {}
            Err(fault) => self.fail(id, &fault),
        }
    }

    /// Gives a link or a standby the outcome of its handshake, unless it has been dropped meanwhile.
    pub(crate) fn attach(&mut self, id: LinkId, channel: Result<Channel, Fault>) {
        let Some(link) = self.links.get_mut(&id) else { return self.standbys.attach(id, channel.ok()) };
        match channel.and_then(|channel| Ok(link.pipe.attach(channel, &self.registry, token(id))?)) {
            Ok(()) => self.greet(id),
            Err(fault) => self.fail(id, &fault),
        }
    }

    /// Goes by a newer membership from now on: ends the links that it no longer allows, and announces it on the rest.
    pub(crate) fn adopt(&mut self, policy: P) {
        let has_moved = |server: ServerId<P>| policy.address(server) != self.policy.address(server);
        let stale: Vec<_> =
            self.servers.iter().filter(|(server, _)| has_moved(**server)).map(|(_, id)| *id).collect();
        stale.into_iter().for_each(|id| self.fail(id, &Fault::Refused("it has a new address".into())));
        self.standbys = Standbys::new();
        self.policy = Arc::new(policy);
        self.links.keys().copied().collect::<Vec<_>>().into_iter().for_each(|id| self.greet(id));
    }

    /// Sends what the batch has queued.
    pub(crate) fn flush(&mut self) {
        // A bulk link that fails here adds its main link to the list.
        let mut next = 0;
        while let Some(&id) = self.unflushed.get(next) {
            next += 1;
            let Some(link) = self.links.get_mut(&id) else { continue };
            link.in_unflushed = false;
            if let Err(fault) = link.pipe.flush() {
                self.fail(id, &fault);
            }
        }
        self.unflushed.clear();
    }

    /// Whether a link has failed, and the machine has yet to hear of it.
    pub(crate) fn has_ended(&self) -> bool {
        !self.ended.is_empty()
    }

    pub(crate) fn drain_ended(&mut self) -> impl Iterator<Item = Event<P::Messages>> {
        self.ended.drain(..)
    }

    pub(crate) fn take_failed(&mut self) -> Vec<LinkId> {
        std::mem::take(&mut self.failed)
    }

    /// Shrinks quiet buffers, and drops silent callers and quiet bulk links.
    pub(crate) fn tick(&mut self) {
        let mut silent = Vec::new();
        self.bulk_links.retain(|_, id| self.links.contains_key(id));
        for (&id, link) in &mut self.links {
            link.pipe.shrink();
            link.silent_ticks = link.silent_ticks.map(|ticks| ticks + 1);
            let is_quiet = if let Peer::Bulk(bulk) = &mut link.peer { bulk.tick() } else { false };
            silent.extend((is_quiet || link.silent_ticks == Some(SILENT_TICKS_MAX)).then_some(id));
        }
        silent.into_iter().for_each(|id| self.fail(id, &Fault::Silent));
    }

    /// The round trip to the nearest server that is connected.
    pub(crate) fn least_round_trip(&self) -> Option<Duration> {
        self.servers.values().filter_map(|id| self.links.get(id)?.pipe.least_round_trip()).min()
    }

    pub(crate) fn count(&self) -> usize {
        self.links.len()
    }

    pub(crate) fn is_flushed(&self) -> bool {
        self.links.values().all(|link| link.pipe.is_flushed())
    }

    pub(crate) fn fault(&self, server: ServerId<P>) -> Option<(String, bool)> {
        self.faults.get(&server).cloned()
    }

    /// Has `read_ahead` take on the readable links that bring large messages.
    pub(crate) fn offer_streams(&self, read_ahead: &mut ReadAhead) {
        for id in &self.readable {
            if let Some(channel) = self.links.get(id).and_then(|link| link.pipe.streaming_channel()) {
                read_ahead.add(token(*id), channel);
            }
        }
    }

    /// The readable links that are streaming, or else those that are not.
    pub(crate) fn readable_if(&self, streaming: bool) -> Vec<LinkId> {
        let fits = |id: &LinkId| self.links.get(id).is_some_and(|link| link.pipe.is_streaming() == streaming);
        self.readable.iter().copied().filter(fits).collect()
    }

    /// Gives up a link to another station. This must come between its turns, because a whole frame that was left in
    /// its inbox would wait there until more bytes arrived.
    pub(crate) fn hand_over(&mut self, id: LinkId) -> Option<Link<P>> {
        self.links.get(&id)?.pipe.deregister(&self.registry).ok()?;
        self.readable.retain(|&other| other != id);
        self.links.remove(&id)
    }

    /// Takes on a link that another station has handed over.
    pub(crate) fn take_over(&mut self, id: LinkId, link: Link<P>) {
        let registered = link.pipe.register(&self.registry, token(id));
        self.links.insert(id, Link { in_readable: false, in_unflushed: false, ..link });
        match registered {
            // The membership may have changed while neither station had the link, and its peer may be revoked now.
            Ok(()) => self.greet(id),
            Err(error) => self.fail(id, &error.into()),
        }
    }

    /// Ends a link if its peer is no longer a member, and otherwise announces the membership on it.
    fn greet(&mut self, id: LinkId) {
        let Some(peer) = self.links.get(&id).and_then(|link| link.pipe.peer()) else { return };
        match self.policy.authorize(&peer, None) {
            Err(fault) => self.fail(id, &fault),
            Ok(()) if self.policy.announces_membership() => self.push(id, Outgoing::Membership),
            Ok(()) => self.flush_later(id),
        }
    }

    fn suspect(&mut self, server: ServerId<P>, may_end: bool, dial: Dial<P>) {
        let is_stuck = |id: &&LinkId| self.links.get(id).is_some_and(|link| link.pipe.is_retransmitting());
        let Some(&link) = self.servers.get(&server).filter(is_stuck) else { return };
        let id = self.new_id();
        if self.standbys.begin(server, id) {
            // If there can be no standby, the machine gives the link up after its own timeout.
            let _ = dial(id, server, &self.policy);
        } else if may_end && self.standbys.is_ready(server) {
            self.fail(link, &Fault::Dead);
        }
    }

    fn add(&mut self, peer: Peer<P>, silent_ticks: Option<u8>) -> LinkId {
        let id = self.new_id();
        let link = Link {
            peer,
            pipe: Pipe::default(),
            silent_ticks,
            untold_since: None,
            in_readable: false,
            in_unflushed: false,
        };
        self.links.insert(id, link);
        id
    }

    fn new_id(&mut self) -> LinkId {
        self.last_id.0 += 1;
        self.last_id
    }

    fn reply(&mut self, id: LinkId, reply: Reply<P>) {
        let serial = P::serial(&reply);
        self.push(id, Outgoing::Reply(reply));
        if let Some(serial) = serial
            && let Some(Link { peer: Peer::Caller(.., credit), pipe, .. }) = self.links.get_mut(&id)
        {
            credit.note_reply(serial, pipe.progress().end);
            let _ = pipe.set_promised(credit.unanswered_bytes()); // The flush weighs the pipe again.
        }
    }

    fn push(&mut self, id: LinkId, message: Outgoing<P::Messages>) {
        if let Some(link) = self.links.get_mut(&id) {
            link.pipe.push(|buffer| self.policy.encode(message, buffer));
            self.flush_later(id);
        }
    }

    fn flush_later(&mut self, id: LinkId) {
        if self.links.get_mut(&id).is_some_and(|link| !std::mem::replace(&mut link.in_unflushed, true)) {
            self.unflushed.push(id);
        }
    }

    fn disconnect(&mut self, server: ServerId<P>) {
        // The machine would take an undelivered `Lost` of the old link for the loss of its next link to that server.
        self.ended.retain(|event| !matches!(event, Event::Lost(lost) if *lost == server));
        self.end_bulk_link(server);
        if let Some(link) = self.servers.remove(&server).and_then(|id| self.links.remove(&id)) {
            link.pipe.abort();
        }
    }

    fn fail(&mut self, id: LinkId, fault: &Fault) {
        let Some(mut link) = self.links.remove(&id) else { return };
        match link.peer {
            Peer::Server(server) => {
                self.servers.remove(&server);
                self.end_bulk_link(server);
                // A server that is down is called again and again, so only a new cause is logged.
                let cause = fault.to_string();
                if self
                    .faults
                    .insert(server, (cause.clone(), fault.is_refusal()))
                    .is_none_or(|(last, _)| last != cause)
                {
                    tracing::warn!(%server, cause, "no connection to server");
                }
                self.ended.push(Event::Lost(server));
            }
            Peer::Bulk(bulk) => {
                tracing::debug!(server = %bulk.server, %fault, "a bulk connection ended");
                self.fall_back(bulk);
            }
            Peer::Caller(address, ..) => {
                fault.log(address);
                self.failed.extend(admitted_by(id).map(|_| id));
                self.ended.extend(link.silent_ticks.is_none().then_some(Event::Closed(id)));
                if let Fault::Refused(reason) = fault {
                    link.pipe.push(|buffer| self.policy.encode(Outgoing::Refusal(reason.clone()), buffer));
                    return drop(link.pipe.flush());
                }
            }
        }
        link.pipe.abort();
    }
}
