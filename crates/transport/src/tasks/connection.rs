//! The task of one connection. It turns frames into batches of events, and commands into frames.

use std::cell::RefCell;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use parking_lot::Mutex;
use sixfold_machine::{Event, LinkId};
use tokio::io::unix::AsyncFd;
use tokio::io::{Interest, Ready};
use tokio::sync::{Notify, mpsc};

use super::{Inlet, Input, Wants};
use crate::channel::TURN_BYTES;
use crate::credit::Credit;
use crate::pipe::Pipe;
use crate::policy::ServerId;
use crate::quota::Share;
use crate::timing::SILENT_TICKS_MAX;
use crate::{Channel, Fault, Incoming, Outgoing, Policy};

thread_local! {
    static SCRATCH: RefCell<Vec<u8>> = RefCell::new(vec![0; TURN_BYTES]);
}

pub(super) enum Command<P: Policy> {
    Send(Outgoing<P::Messages>),
    Adopt(Arc<P>),
    Tick,
    Close,
    Abort,
}

/// The machines that get a connection's events.
pub(super) struct Receivers<P: Policy> {
    pub(super) main: Inlet<P>,
    pub(super) delegate: Option<(Inlet<P>, Wants<P>)>,
}

pub(super) struct Connection<P: Policy> {
    commands: mpsc::UnboundedSender<Command<P>>,
    woken: Notify,
    state: Mutex<State<P>>,
}

enum Peer<P: Policy> {
    Server(ServerId<P>),
    Caller(SocketAddr, P::Validator, Credit),
}

enum End {
    Closed,
    Aborted,
    Failed(Fault),
}

struct State<P: Policy> {
    commands: mpsc::UnboundedReceiver<Command<P>>,
    policy: Arc<P>,
    peer: Peer<P>,
    pipe: Pipe,
    /// The ticks since a caller was admitted, until its first request reaches a machine.
    silent_ticks: Option<u8>,
    has_read: bool,
    end: Option<End>,
}

impl<P: Policy> Connection<P> {
    pub(super) fn to_server(policy: Arc<P>, server: ServerId<P>) -> Arc<Self> {
        Self::new(policy, Peer::Server(server), None)
    }

    pub(super) fn of_caller(
        policy: Arc<P>,
        address: SocketAddr,
        validator: P::Validator,
        share: Result<Share, Fault>,
    ) -> Arc<Self> {
        let connection = Self::new(policy, Peer::Caller(address, validator, Credit::default()), Some(0));
        match share {
            Ok(share) => connection.state.lock().pipe.charge_to(share),
            Err(fault) => connection.state.lock().fail(fault),
        }
        connection
    }

    fn new(policy: Arc<P>, peer: Peer<P>, silent_ticks: Option<u8>) -> Arc<Self> {
        let (sender, commands) = mpsc::unbounded_channel();
        let pipe = Pipe::default();
        let state = State { commands, policy, peer, pipe, silent_ticks, has_read: false, end: None };
        Arc::new(Self { commands: sender, woken: Notify::new(), state: Mutex::new(state) })
    }

    /// Queues a command, which waits for [`prompt`](Self::prompt). So a whole run's messages leave in one write.
    pub(super) fn post(&self, command: Command<P>) {
        let _ = self.commands.send(command); // The receiver lives as long as `self`.
    }

    pub(super) fn prompt(&self, is_inline: bool) {
        if is_inline
            && let Some(mut state) = self.state.try_lock()
            && !state.pipe.is_streaming()
        {
            state.carry_out();
            if state.end.is_none() && !state.pipe.is_full() {
                return;
            }
        }
        self.woken.notify_one();
    }

    pub(super) fn is_attached(&self) -> bool {
        // Whoever has the state locked is reading or writing.
        self.state.try_lock().is_none_or(|state| state.pipe.is_attached())
    }

    pub(super) fn is_flushed(&self) -> bool {
        let state = self.state.lock();
        state.commands.is_empty() && state.pipe.is_flushed()
    }

    pub(super) fn is_retransmitting(&self) -> bool {
        self.state.lock().pipe.is_retransmitting()
    }

    /// Whether bytes have arrived since the last call.
    pub(super) fn take_has_read(&self) -> bool {
        std::mem::take(&mut self.state.lock().has_read)
    }

    pub(super) async fn serve(
        self: Arc<Self>,
        id: LinkId,
        channel: impl Future<Output = Result<Channel, Fault>>,
        to: Receivers<P>,
    ) {
        if let Err(fault) = self.exchange(id, channel, &to).await {
            self.state.lock().fail(fault);
        }
        let (fault, is_known_caller) = self.state.lock().finish();
        if fault.is_some() && is_known_caller {
            to.deliver(id, vec![Event::Closed(id)]).await;
        }
        to.main.send(Input::Ended(id, fault)).await;
        if let Some((delegate, _)) = &to.delegate {
            delegate.send(Input::Ended(id, None)).await;
        }
    }

    async fn exchange(
        &self,
        id: LinkId,
        channel: impl Future<Output = Result<Channel, Fault>>,
        to: &Receivers<P>,
    ) -> Result<(), Fault> {
        let mut calling = std::pin::pin!(channel);
        let channel = loop {
            tokio::select! {
                channel = &mut calling => break channel?,
                () = self.woken.notified() => {
                    let mut state = self.state.lock();
                    state.carry_out();
                    if state.end.is_some() {
                        return Ok(());
                    }
                }
            }
        };
        let descriptor = channel.socket().as_raw_fd();
        self.state.lock().attach(channel)?;
        // SAFETY: the pipe keeps the socket open until `finish`, which is called after this function has returned.
        let socket = unsafe { AsyncFd::register(descriptor) }.map_err(std::io::Error::from)?;
        loop {
            let interest = {
                let mut state = self.state.lock();
                state.carry_out();
                match state.end {
                    Some(_) => return Ok(()),
                    None if state.pipe.is_full() => Interest::READABLE | Interest::WRITABLE,
                    None => Interest::READABLE,
                }
            };
            let mut guard = tokio::select! {
                biased;
                guard = socket.ready(interest) => guard?,
                () = self.woken.notified() => continue,
            };
            let ready = guard.ready();
            guard.clear_ready_matching(Ready::WRITABLE);
            let (mut events, mut announced) = (Vec::new(), Vec::new());
            let more = self.state.lock().receive(id, ready, &mut events, &mut announced);
            to.deliver(id, events).await;
            for policy in announced {
                to.main.send(Input::Announced(policy)).await;
            }
            if more? { tokio::task::yield_now().await } else { guard.clear_ready_matching(Ready::READABLE) }
        }
    }
}

impl<P: Policy> Receivers<P> {
    async fn deliver(&self, id: LinkId, mut events: Vec<Event<P::Messages>>) {
        if let Some((delegate, wants)) = &self.delegate {
            let wanted: Vec<_> = events.extract_if(.., |event| wants(event)).collect();
            if !wanted.is_empty() {
                delegate.send(Input::Events(id, wanted)).await;
            }
        }
        if !events.is_empty() {
            self.main.send(Input::Events(id, events)).await;
        }
    }
}

impl<P: Policy> State<P> {
    fn attach(&mut self, channel: Channel) -> Result<(), Fault> {
        self.pipe.attach_unregistered(channel)?;
        self.greet();
        Ok(())
    }

    /// Reads once, and returns whether the socket may have more.
    fn receive(
        &mut self,
        id: LinkId,
        ready: Ready,
        events: &mut Vec<Event<P::Messages>>,
        announced: &mut Vec<P>,
    ) -> Result<bool, Fault> {
        self.pipe.note_ready(ready.is_writable() || ready.is_write_closed(), ready.is_read_closed());
        if !ready.is_readable() {
            return Ok(false);
        }
        let sent = self.pipe.progress().start;
        let deliver = |frame: &[u8]| {
            match &mut self.peer {
                Peer::Server(server) => match self.policy.decode_reply(frame)? {
                    Incoming::Message(reply) => events.push(Event::Reply(*server, reply)),
                    Incoming::Membership(policy) => announced.push(policy),
                    Incoming::Ignored => {}
                },
                Peer::Caller(_, validator, credit) => match self.policy.decode_request(validator, frame)? {
                    Incoming::Message(request) => {
                        if let Some(cost) = P::cost(&request) {
                            credit.spend(cost, P::CREDIT_BYTES, sent)?;
                        }
                        self.silent_ticks = self.silent_ticks.and(P::is_bulk(&request).then_some(0));
                        events.push(Event::Request(id, request));
                    }
                    Incoming::Membership(policy) => announced.push(policy),
                    Incoming::Ignored => {}
                },
            }
            Ok(())
        };
        let more = SCRATCH.with_borrow_mut(|scratch| self.pipe.receive(scratch, deliver))?;
        self.has_read = true;
        if let Peer::Caller(.., credit) = &self.peer {
            self.pipe.set_promised(credit.unanswered_bytes())?;
        }
        Ok(more)
    }

    /// Carries out the queued commands, and sends all that the socket will take.
    fn carry_out(&mut self) {
        while self.end.is_none()
            && let Ok(command) = self.commands.try_recv()
        {
            match command {
                Command::Send(message) => self.push(message),
                Command::Adopt(policy) => {
                    self.policy = policy;
                    self.greet();
                }
                Command::Tick => {
                    self.pipe.shrink();
                    self.silent_ticks = self.silent_ticks.map(|ticks| ticks + 1);
                    if self.silent_ticks == Some(SILENT_TICKS_MAX) {
                        self.fail(Fault::Silent);
                    }
                }
                Command::Close => self.end = Some(End::Closed),
                Command::Abort => self.end = Some(End::Aborted),
            }
        }
        if self.end.is_none() {
            self.pipe.flush().unwrap_or_else(|fault| self.fail(fault));
        }
    }

    fn push(&mut self, message: Outgoing<P::Messages>) {
        let serial = if let Outgoing::Reply(reply) = &message { P::serial(reply) } else { None };
        self.pipe.push(|buffer| self.policy.encode(message, buffer));
        if let (Some(serial), Peer::Caller(.., credit)) = (serial, &mut self.peer) {
            credit.note_reply(serial, self.pipe.progress().end);
            let _ = self.pipe.set_promised(credit.unanswered_bytes()); // The flush weighs the pipe again.
        }
    }

    /// Ends the connection if its peer is no longer a member, and otherwise announces the membership on it.
    fn greet(&mut self) {
        let Some(peer) = self.pipe.peer() else { return };
        match self.policy.authorize(&peer, None) {
            Err(fault) => self.fail(fault),
            Ok(()) if self.policy.announces_membership() => self.push(Outgoing::Membership),
            Ok(()) => {}
        }
    }

    fn fail(&mut self, fault: Fault) {
        self.end.get_or_insert(End::Failed(fault));
    }

    /// Closes the socket. Returns why, unless a machine asked for that, and whether a machine has heard from the caller.
    fn finish(&mut self) -> (Option<Fault>, bool) {
        let (mut pipe, end) = (std::mem::take(&mut self.pipe), self.end.replace(End::Aborted));
        let caller = if let Peer::Caller(address, ..) = self.peer { Some(address) } else { None };
        match &end {
            Some(End::Closed) => drop(pipe.flush()),
            Some(End::Failed(Fault::Refused(reason))) if caller.is_some() => {
                pipe.push(|buffer| self.policy.encode(Outgoing::Refusal(reason.clone()), buffer));
                drop(pipe.flush());
            }
            _ => pipe.abort(),
        }
        let fault = if let Some(End::Failed(fault)) = end { Some(fault) } else { None };
        fault.iter().zip(caller).for_each(|(fault, address)| fault.log(address));
        (fault, caller.is_some() && self.silent_ticks.is_none())
    }
}
