//! The connections from a server's two machines to that same server. They are queues in memory, so their messages are
//! not encoded, encrypted or copied.
//!
//! A machine cannot tell such a connection from any other. It is opened and closed by the same actions, it keeps the
//! order of messages, it ends if either side stops reading, and its requests are checked. Checking matters even here:
//! a server must not accept a log entry from its own machine that its five peers ignore.
//!
//! A machine touches a queue while it holds its own mutex, and nothing is locked while a queue is. The
//! receiver is only [marked](crate::crew) as due, and runs in a turn of its own. So no thread ever holds both
//! machines' mutexes, and neither machine waits for the other.

use std::sync::Arc;

use parking_lot::Mutex;
use sixfold_machine::{Action, Event, LinkId};

use crate::pipe::UNSENT_BYTES_MAX;
use crate::policy::{Reply, Request, ServerId};
use crate::{Fault, Policy};

/// Measuring a message costs a good part of encoding it. So this many may wait in a queue unmeasured, and only those
/// behind them count towards [`UNSENT_BYTES_MAX`].
const UNMEASURED_MAX: usize = 256;

/// One of a server's two machines. As a number, it is that machine's station.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Side {
    Main,
    Delegate,
}

impl Side {
    const BOTH: [Self; 2] = [Self::Main, Self::Delegate];

    /// The ids of this side's connections follow this one. They are above those of the main machine's sockets, and
    /// below those of the I/O stations.
    fn link_before_first(self) -> LinkId {
        LinkId((self as u64 + 1) << 46)
    }
}

/// The machines that have been sent something, and so must be run.
#[derive(Clone, Copy, Default)]
pub(crate) struct Due([bool; 2]);

impl Due {
    fn add(&mut self, side: Side) {
        self.0[side as usize] = true;
    }

    pub(crate) fn sides(self) -> impl Iterator<Item = Side> {
        Side::BOTH.into_iter().filter(move |&side| self.0[side as usize])
    }
}

struct Queue<T> {
    messages: Vec<T>,
    measured_bytes: usize,
}

impl<T> Queue<T> {
    const EMPTY: Self = Self { messages: Vec::new(), measured_bytes: 0 };

    fn push(&mut self, message: T, size: impl FnOnce(&T) -> usize) -> Result<(), Fault> {
        if self.messages.len() >= UNMEASURED_MAX {
            self.measured_bytes += size_of::<T>() + size(&message);
        }
        self.messages.push(message);
        if self.measured_bytes > UNSENT_BYTES_MAX { Err(Fault::Backlog) } else { Ok(()) }
    }

    fn take(&mut self) -> Vec<T> {
        std::mem::replace(self, Self::EMPTY).messages
    }
}

/// The latest connection from one side to the main machine.
struct Connection<P: Policy> {
    id: LinkId,
    is_open: bool,
    requests: Queue<Request<P>>,
    replies: Queue<Reply<P>>,
    /// A membership that the main machine has adopted. It outlasts the connection.
    announced: Option<P>,
}

impl<P: Policy> Connection<P> {
    /// Ends the connection, and drops what is on its way.
    fn abort(&mut self) {
        (self.is_open, self.requests, self.replies) = (false, Queue::EMPTY, Queue::EMPTY);
    }
}

/// What one machine knows of the connections in memory.
pub(crate) struct Loopback<P: Policy> {
    side: Side,
    server: ServerId<P>,
    /// By calling side.
    connections: Arc<[Mutex<Connection<P>>; 2]>,
    /// This machine's own connection, while the machine takes it to be open.
    own_link: Option<LinkId>,
    /// By calling side, the connection that the main machine has had a request from, and takes to be open.
    callers: [Option<(LinkId, P::Validator)>; 2],
    due: Due,
}

impl<P: Policy> Loopback<P> {
    /// The main machine's end and the delegate's.
    pub(crate) fn pair(server: ServerId<P>) -> [Self; 2] {
        let connections = Arc::new(Side::BOTH.map(|side| {
            let (requests, replies) = (Queue::EMPTY, Queue::EMPTY);
            Mutex::new(Connection {
                id: side.link_before_first(),
                is_open: false,
                requests,
                replies,
                announced: None,
            })
        }));
        Side::BOTH.map(|side| Self {
            side,
            server,
            connections: connections.clone(),
            own_link: None,
            callers: [None, None],
            due: Due::default(),
        })
    }

    /// Carries out an action that concerns a connection in memory, or else gives the action back.
    pub(crate) fn route(&mut self, action: Action<P::Messages>) -> Option<Action<P::Messages>> {
        match action {
            Action::Connect(server) if server == self.server => self.reset(true),
            Action::Disconnect(server) if server == self.server => self.reset(false),
            Action::Send(server, request)
                if server == self.server
                    && let Some(link) = self.own_link =>
            {
                self.send(link, self.side, Side::Main, |own| own.requests.push(request, P::request_bytes));
            }
            Action::Reply(link, reply) if let Some(caller) = self.caller_of(link) => {
                self.send(link, caller, caller, |theirs| theirs.replies.push(reply, P::reply_bytes));
            }
            Action::Close(link) if let Some(caller) = self.caller_of(link) => self.close(caller),
            other => return Some(other),
        }
        None
    }

    /// Gives the machine what has been sent to it. Returns any membership that the main machine has announced.
    pub(crate) fn receive(&mut self, policy: &P, handle: &mut dyn FnMut(Event<P::Messages>)) -> Option<P> {
        if self.side == Side::Main {
            Side::BOTH.into_iter().for_each(|caller| self.receive_requests(caller, policy, handle));
        }
        let mut own = self.connections[self.side as usize].lock();
        let (replies, is_open, announced) = (own.replies.take(), own.is_open, own.announced.take());
        drop(own);
        replies.into_iter().for_each(|reply| handle(Event::Reply(self.server, reply)));
        if !is_open && self.own_link.take().is_some() {
            handle(Event::Lost(self.server));
        }
        announced
    }

    /// Passes a membership on to the delegate, which could not hear of it from peers whose addresses have all changed.
    pub(crate) fn announce(&mut self, policy: &P) {
        if self.side == Side::Main {
            self.connections[Side::Delegate as usize].lock().announced = Some(policy.clone());
            self.due.add(Side::Delegate);
        }
    }

    pub(crate) fn take_due(&mut self) -> Due {
        std::mem::take(&mut self.due)
    }

    fn caller_of(&self, link: LinkId) -> Option<Side> {
        Side::BOTH.into_iter().find(|&side| self.link_of(side) == Some(link))
    }

    fn link_of(&self, caller: Side) -> Option<LinkId> {
        self.callers[caller as usize].as_ref().map(|(link, _)| *link)
    }

    /// Queues a message for `receiver` on a connection from `caller`, unless that connection has ended.
    fn send(
        &mut self,
        link: LinkId,
        caller: Side,
        receiver: Side,
        push: impl FnOnce(&mut Connection<P>) -> Result<(), Fault>,
    ) {
        let mut connection = self.connections[caller as usize].lock();
        if connection.id != link || !connection.is_open {
            return;
        }
        self.due.add(receiver);
        if let Err(cause) = push(&mut connection) {
            tracing::warn!(%cause, "dropped a connection within this server");
            connection.abort();
            self.due.add(self.side);
        }
    }

    /// Ends this machine's own connection, and perhaps opens the next.
    fn reset(&mut self, reopens: bool) {
        let mut own = self.connections[self.side as usize].lock();
        own.abort();
        own.id.0 += 1;
        (own.is_open, self.own_link) = (reopens, reopens.then_some(own.id));
        self.due.add(Side::Main);
    }

    /// Ends a caller's connection. The caller still gets the replies that are on their way.
    fn close(&mut self, caller: Side) {
        let link = self.callers[caller as usize].take().map(|(link, _)| link);
        let mut connection = self.connections[caller as usize].lock();
        if link == Some(connection.id) {
            (connection.is_open, connection.requests) = (false, Queue::EMPTY);
            self.due.add(caller);
        }
    }

    fn receive_requests(&mut self, caller: Side, policy: &P, handle: &mut dyn FnMut(Event<P::Messages>)) {
        let mut connection = self.connections[caller as usize].lock();
        let (link, is_open, requests) = (connection.id, connection.is_open, connection.requests.take());
        drop(connection);
        let known = &mut self.callers[caller as usize];
        if let Some((ended, _)) = known.take_if(|(known, _)| *known != link || !is_open) {
            handle(Event::Closed(ended));
        }
        for request in requests {
            let (_, validator) = known.get_or_insert_with(|| (link, policy.own_validator()));
            match policy.check_request(validator, request) {
                Ok(request) => request.into_iter().for_each(|request| handle(Event::Request(link, request))),
                Err(cause) => {
                    tracing::error!(%cause, "this server has refused a request of its own");
                    self.close(caller);
                    return handle(Event::Closed(link));
                }
            }
        }
    }
}
