//! Connections that behave like TCP's.
//!
//! Each delivers in order, at its own pace. A partition holds messages back and loses none. A break
//! loses any suffix in each direction, and each end hears of it soon, late or never.
//!
//! A bulk fetch and its answer keep no order with other messages, as if they had a connection of their own.

use std::collections::VecDeque;
use std::time::Duration;

use fastrand::Rng;
use rustc_hash::{FxHashMap, FxHashSet};
use sixfold_fs::InodeState;
use sixfold_protocol::access::Principal;
use sixfold_protocol::machine::{Action, Event, LinkId};
use sixfold_protocol::message::{InodeReply, Reply, Request};
use sixfold_protocol::validate::{Validator, Verdict};
use sixfold_protocol::{ServerId, wire};

use super::NodeId;
use super::clock::TrueTime;
use super::node::node_of;
use crate::agenda::Agenda;
use crate::dice::Dice;

/// As in the transport.
const RECEIVING_EVERY: Duration = Duration::from_millis(100);

/// One end of a connection. The caller's has an even number, and the server's the next.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct SocketId(usize);

impl SocketId {
    fn peer(self) -> Self {
        Self(self.0 ^ 1)
    }
}

struct Socket {
    node: NodeId,
    /// The id by which the caller knows the server.
    called: ServerId,
    /// Its node has not closed it, nor heard of its end.
    open: bool,
    /// Nothing more that is sent to it will arrive.
    severed: bool,
    inbound: VecDeque<Packet>,
    /// Checks what the caller sends. Only the server's end uses it.
    validator: Validator,
    /// The serials of the bulk fetches that are on their way to it, or that it has yet to answer.
    bulk_fetches: FxHashSet<u64>,
}

struct Packet {
    sent: Duration,
    due: Duration,
    is_bulk: bool,
    event: Event,
    /// It does not fit one Ethernet frame. This is worked out only on a link that has a [`Flaw`].
    is_large: bool,
}

/// What may be wrong with a node's link to the network, in both directions.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Flaw {
    Delay(Duration),
    /// One packet in this many is lost.
    Loss(u32),
    /// No packet over 1,500 bytes gets through, nor anything behind it on its connection.
    NoLargePackets,
}

/// What one packet of 1,500 bytes carries.
const SEGMENT_BYTES: usize = 1448;
/// The transport's least retransmission timeout.
const RETRANSMIT_AFTER: Duration = Duration::from_millis(50);

/// How the end of a connection shows at the other end.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Notice {
    Soon,
    /// As when the power fails, or a firewall forgets.
    LateOrNever,
}

pub(crate) struct Network {
    time: TrueTime,
    rng: Rng,
    /// The usual one-way delay lies below this.
    delay_micros: u64,
    sockets: Vec<Socket>,
    calls: FxHashMap<(NodeId, ServerId), SocketId>,
    /// From whom to whom nothing gets through that was sent after this time.
    blocked: FxHashMap<(NodeId, NodeId), Duration>,
    /// The nodes that have a slow link: the bytes that it brings in a second, and when its one queue will be empty.
    downlinks: FxHashMap<NodeId, (u32, Duration)>,
    /// The nodes that send slowly: the bytes that each of their connections carries in a second.
    uplinks: FxHashMap<NodeId, u32>,
    flaws: FxHashMap<NodeId, Flaw>,
    arrivals: Agenda<SocketId>,
}

impl Network {
    pub(super) fn new(time: TrueTime, rng: Rng, delay_micros: u64) -> Self {
        let (calls, blocked, downlinks, uplinks, flaws) = Default::default();
        Self {
            time,
            rng,
            delay_micros,
            sockets: Vec::new(),
            calls,
            blocked,
            downlinks,
            uplinks,
            flaws,
            arrivals: Agenda::new(),
        }
    }

    /// Opens a connection. With a `refusal`, nobody is listening.
    pub(super) fn connect(
        &mut self,
        from: NodeId,
        principal: Principal,
        server: ServerId,
        refusal: Option<Notice>,
    ) {
        let caller = SocketId(self.sockets.len());
        for node in [from, node_of(server)] {
            self.sockets.push(Socket {
                node,
                called: server,
                open: true,
                severed: false,
                inbound: VecDeque::new(),
                validator: Validator::new(principal, ServerId(node_of(server) as u16).set()),
                bulk_fetches: FxHashSet::default(),
            });
        }
        self.calls.insert((from, server), caller);
        if let Some(notice) = refusal {
            self.close(caller.peer(), notice);
        }
    }

    /// Carries out any action but `Connect` and `Suspect`.
    pub(super) fn perform(&mut self, from: NodeId, action: Action) {
        match action {
            Action::Connect(_) | Action::Suspect { .. } => {
                unreachable!("only the world knows who is listening")
            }
            Action::Send(server, request) => {
                if let Some(&socket) = self.calls.get(&(from, server)) {
                    self.send(socket, Event::Request(LinkId(socket.peer().0 as u64), request));
                }
            }
            Action::Disconnect(server) => {
                if let Some(socket) = self.calls.remove(&(from, server)) {
                    self.close(socket, Notice::Soon);
                }
            }
            Action::Reply(link, reply) => {
                let socket = SocketId(link.0 as usize);
                self.send(socket, Event::Reply(self.sockets[socket.0].called, reply));
            }
            Action::Close(link) => self.close(SocketId(link.0 as usize), Notice::Soon),
        }
    }

    /// Tells a caller that its connection has broken, if it has and a new one would get through.
    pub(super) fn end_if_dead(&mut self, from: NodeId, server: ServerId) {
        let Some(&socket) = self.calls.get(&(from, server)) else { return };
        let to = node_of(server);
        let is_blocked = [(from, to), (to, from)].iter().any(|pair| self.blocked.contains_key(pair));
        if !is_blocked && std::mem::take(&mut self.sockets[socket.0].severed) {
            self.sockets[socket.0].inbound.clear();
            self.enqueue(socket, Duration::ZERO, Event::Lost(server));
            self.sockets[socket.0].severed = true;
        }
    }

    pub(super) fn close_all(&mut self, node: NodeId, notice: Notice) {
        for socket in self.open_sockets() {
            if self.sockets[socket.0].node == node {
                self.close(socket, notice);
            }
        }
    }

    pub(super) fn next_time(&self) -> Duration {
        self.arrivals.next_time()
    }

    /// The next socket at which something may have arrived, and its node.
    pub(super) fn pop_arrival(&mut self) -> Option<(SocketId, NodeId)> {
        self.arrivals.pop().map(|socket| (socket, self.sockets[socket.0].node))
    }

    /// The next event that has arrived at `socket`, and who it is from.
    pub(super) fn receive(&mut self, socket: SocketId) -> Option<(NodeId, Event)> {
        let from = self.sockets[socket.peer().0].node;
        let drops_large = self.flaw_between(socket, socket.peer()) == Some(Flaw::NoLargePackets);
        let Socket { node, inbound, .. } = &mut self.sockets[socket.0];
        let passes = |sent| self.blocked.get(&(from, *node)).is_none_or(|since| sent < *since);
        let Packet { event, .. } = inbound.pop_front_if(|packet| {
            packet.due <= self.time.get() && passes(packet.sent) && !(packet.is_large && drops_large)
        })?;
        if matches!(event, Event::Lost(_) | Event::Closed(_)) {
            self.close(socket, Notice::Soon);
        }
        Some((from, event))
    }

    /// Checks a request that has arrived on `link`, as a real server's network layer does.
    pub(super) fn judge(&mut self, link: LinkId, request: &Request) -> Verdict {
        self.sockets[link.0 as usize].validator.judge::<InodeState>(request)
    }

    /// Has `socket` looked at again after `wait`.
    pub(super) fn revisit(&mut self, socket: SocketId, wait: Duration) {
        self.arrivals.book(self.time.get() + wait, socket);
    }

    #[cfg(test)]
    pub(crate) fn limit_downlink(&mut self, node: NodeId, bytes_per_second: u32) {
        self.downlinks.insert(node, (bytes_per_second, Duration::ZERO));
    }

    /// Gives each of a node's connections to one set an equal share of a slow link.
    #[cfg(test)]
    pub(crate) fn limit_uplink(&mut self, node: NodeId, bytes_per_second: u32) {
        self.uplinks.insert(node, bytes_per_second / sixfold_protocol::SET_SIZE as u32);
    }

    /// The most bytes that wait on any one of a node's connections.
    #[cfg(test)]
    pub(crate) fn longest_queue(&self, node: NodeId) -> usize {
        let size = |packet: &Packet| match &packet.event {
            Event::Request(_, request) => wire::size(request),
            _ => 0,
        };
        let own = self.sockets.chunks(2).filter(|ends| ends[0].node == node);
        own.map(|ends| ends[1].inbound.iter().map(size).sum()).max().unwrap_or(0)
    }

    /// How many connections a node has ever opened.
    #[cfg(test)]
    pub(crate) fn count_calls(&self, node: NodeId) -> usize {
        self.sockets.iter().step_by(2).filter(|socket| socket.node == node).count()
    }

    /// Holds back everything from the first of each pair to the second.
    pub(crate) fn block(&mut self, pairs: &[(NodeId, NodeId)]) {
        self.time.set(self.time.get() + Duration::from_nanos(1));
        // What is on the wire already may be caught too.
        let since = if self.rng.one_in(4) { Duration::ZERO } else { self.time.get() };
        pairs.iter().for_each(|pair| _ = self.blocked.entry(*pair).or_insert(since));
    }

    pub(crate) fn unblock(&mut self, pairs: &[(NodeId, NodeId)]) {
        self.blocked.retain(|pair, _| !pairs.contains(pair));
        for socket in self.open_sockets() {
            // Each connection finds out at its next retransmission.
            let wait = self.rng.micros(10..200_000);
            self.revisit(socket, wait);
        }
    }

    /// Gives a node's link a flaw, or mends it.
    pub(crate) fn set_flaw(&mut self, node: NodeId, flaw: Option<Flaw>) {
        self.flaws.remove(&node);
        self.flaws.extend(flaw.map(|flaw| (node, flaw)));
        self.unblock(&[]);
    }

    fn flaw_between(&self, one: SocketId, other: SocketId) -> Option<Flaw> {
        let (one, other) = (self.sockets[one.0].node, self.sockets[other.0].node);
        self.flaws.get(&one).or(self.flaws.get(&other)).copied().filter(|_| one != other)
    }

    /// Breaks one in `odds` of the connections.
    pub(crate) fn break_some(&mut self, odds: u32) {
        for socket in self.open_sockets() {
            if self.rng.one_in(2 * odds) {
                self.break_both_ends(socket, false);
            }
        }
    }

    /// Breaks the connections on which `caller` has called any of these `servers`. Unless that `is_noticed`, each end
    /// may hear of it late or never.
    pub(crate) fn break_calls(&mut self, caller: NodeId, servers: &[NodeId], is_noticed: bool) {
        for socket in self.open_sockets().into_iter().filter(|socket| socket.0 % 2 == 0) {
            if self.sockets[socket.0].node == caller && servers.contains(&self.sockets[socket.peer().0].node)
            {
                self.break_both_ends(socket, is_noticed);
            }
        }
    }

    fn break_both_ends(&mut self, socket: SocketId, is_noticed: bool) {
        for end in [socket, socket.peer()] {
            let notice =
                if is_noticed { Notice::Soon } else { self.rng.pick(&[Notice::Soon, Notice::LateOrNever]) };
            self.sever(end, notice);
        }
    }

    /// Has one connection to one of these servers carry nothing more, and tells neither end.
    pub(crate) fn kill_one(&mut self, servers: &[NodeId]) {
        let mut ends = self.open_sockets();
        ends.retain(|end| end.0 % 2 == 1 && servers.contains(&self.sockets[end.0].node));
        if let Some(end) = self.rng.choice(ends) {
            [end, end.peer()].iter().for_each(|end| self.sockets[end.0].severed = true);
        }
    }

    /// Stalls one in `odds` of the connections in one direction, as a lost packet does.
    pub(crate) fn stall_some(&mut self, odds: u32) {
        for socket in self.open_sockets() {
            if self.rng.one_in(odds) && !self.sockets[socket.0].inbound.is_empty() {
                let wait = self.rng.millis(1..5_000);
                let inbound = &mut self.sockets[socket.0].inbound;
                inbound.iter_mut().for_each(|packet| packet.due = packet.due.max(self.time.get() + wait));
                self.revisit(socket, wait);
            }
        }
    }

    /// On most of a node's connections, what is on its way comes about `wait` late, and nothing follows it.
    pub(super) fn hold_up_last_words(&mut self, node: NodeId, wait: Duration) {
        for socket in self.open_sockets() {
            if self.sockets[socket.peer().0].node == node && !self.rng.one_in(8) {
                let wait = wait + self.rng.micros(10..200_000);
                let Socket { inbound, severed, .. } = &mut self.sockets[socket.0];
                *severed = true;
                for packet in inbound {
                    packet.due += wait;
                    self.arrivals.book(packet.due, socket);
                }
            }
        }
    }

    fn open_sockets(&self) -> Vec<SocketId> {
        (0..self.sockets.len()).filter(|index| self.sockets[*index].open).map(SocketId).collect()
    }

    fn send(&mut self, from: SocketId, event: Event) {
        let slowness = if self.rng.one_in(100) { 10 } else { 1 };
        let delay = self.rng.micros(self.delay_micros / 8..self.delay_micros) * slowness;
        if self.sockets[from.0].open {
            let delay = self.transmit(from, &event).map_or(delay, |time| time.max(delay));
            self.enqueue(from.peer(), delay, event);
        }
    }

    /// How long from now a request takes over a slow uplink, if it has one. Its server is told meanwhile that it is arriving.
    fn transmit(&mut self, from: SocketId, event: &Event) -> Option<Duration> {
        let Event::Request(link, request) = event else { return None };
        let rate = *self.uplinks.get(&self.sockets[from.0].node)?;
        let ahead = self.sockets[from.peer().0].inbound.back();
        let start = ahead.map_or(Duration::ZERO, |packet| packet.due.saturating_sub(self.time.get()));
        let takes = Duration::from_secs(wire::size(request) as u64) / rate;
        for after in (1..).map(|count| count * RECEIVING_EVERY).take_while(|after| *after < takes) {
            self.enqueue(from.peer(), start + after, Event::Receiving(*link));
        }
        Some(start + takes)
    }

    /// How much later than usual a message of `bytes` arrives. Under steady loss TCP has only a few packets in flight,
    /// so each few can wait for a timeout of their own, which doubles whenever the retransmission is lost too.
    fn delay_by(&mut self, flaw: Flaw, bytes: usize) -> Duration {
        let mut delay = Duration::ZERO;
        match flaw {
            Flaw::Delay(added) => delay = added,
            Flaw::Loss(odds) => {
                for _ in 0..bytes.div_ceil(4 * SEGMENT_BYTES) {
                    let losses = (0..8).take_while(|_| self.rng.one_in(odds)).count();
                    delay += RETRANSMIT_AFTER * ((1 << losses) - 1);
                }
            }
            Flaw::NoLargePackets => {}
        }
        delay
    }

    fn enqueue(&mut self, to: SocketId, mut delay: Duration, event: Event) {
        let mut is_large = false;
        if let Some(flaw) = self.flaw_between(to, to.peer()) {
            let bytes = match &event {
                Event::Request(_, request) => wire::size(request),
                Event::Reply(_, reply) => wire::size(reply),
                _ => 0,
            };
            (is_large, delay) = (bytes > SEGMENT_BYTES, delay + self.delay_by(flaw, bytes));
        }
        let is_bulk = match &event {
            Event::Request(_, Request::BulkFetch(fetch)) => {
                self.sockets[to.0].bulk_fetches.insert(fetch.serial)
            }
            Event::Reply(_, Reply::Inode(_, InodeReply::Fetched(serial, _))) => {
                self.sockets[to.peer().0].bulk_fetches.remove(serial)
            }
            _ => false,
        };
        let Socket { node, open, severed, inbound, .. } = &mut self.sockets[to.0];
        if *open && !*severed {
            let sent = self.time.get();
            let ahead = inbound.iter().rfind(|packet| packet.is_bulk == is_bulk);
            let mut due = ahead.map_or(sent, |packet| packet.due).max(sent + delay);
            if let (Some((rate, free_at)), Event::Reply(_, reply)) = (self.downlinks.get_mut(node), &event) {
                *free_at = sent.max(*free_at) + Duration::from_secs(wire::size(reply) as u64) / *rate;
                due = due.max(*free_at + delay);
            }
            let place = inbound.partition_point(|packet| packet.due <= due);
            inbound.insert(place, Packet { sent, due, is_bulk, event, is_large });
            self.arrivals.book(due, to);
        }
    }

    fn close(&mut self, socket: SocketId, notice: Notice) {
        self.sockets[socket.0].open = false;
        self.sockets[socket.0].inbound = VecDeque::new();
        self.sever(socket.peer(), notice);
    }

    /// Ends what flows to `socket`.
    fn sever(&mut self, socket: SocketId, notice: Notice) {
        let Socket { severed: false, inbound, .. } = &mut self.sockets[socket.0] else { return };
        if self.rng.bool() {
            inbound.truncate(self.rng.usize(..=inbound.len()));
        }
        let end = match socket.0 % 2 {
            0 => Event::Lost(self.sockets[socket.0].called),
            _ => Event::Closed(LinkId(socket.0 as u64)),
        };
        let delay = match notice {
            Notice::Soon => Some(Duration::from_micros(self.delay_micros)),
            Notice::LateOrNever => self.rng.bool().then(|| self.rng.millis(10..8_000)),
        };
        if let Some(delay) = delay {
            self.enqueue(socket, delay, end);
        }
        self.sockets[socket.0].severed = true;
    }
}
