//! What a server needs besides a client's runtime: an acceptor, I/O stations, and perhaps a second machine.
//!
//! Callers prove who they are at the [`acceptor`]. They then go to the [I/O stations](crate::io_stations), which give
//! each request either to the server's main machine or to its **delegate**. The delegate is a station of its own, so
//! its requests go on while the main machine is blocked. Both reply on the same links, and both reach
//! the main machine [in memory](crate::loopback) when they call their own server.
//!
//! One sweep of the [crew](crate::crew) reads the callers' sockets, runs the delegate, and runs the main machine. The next
//! begins by writing their replies, once to each socket.
//!
//! # The order of messages
//!
//! **A client gets the delegate's messages in the order in which the delegate sent them, with no gap,** until its
//! connection ends. So it does the main machine's, and each machine gets that client's requests in order. A machine
//! posts its replies to the link's I/O station before its mutex is unlocked, so no later run can overtake them.
//! [`IoStations::route`] keeps that order from there on.
//!
//! There is no order between the two machines. A request for the delegate may overtake an earlier one for the main machine.

use std::io;
use std::net::TcpListener;
use std::sync::Arc;

use sixfold_machine::{Instant, Machine};

use super::node::OnAdopt;
use super::{DELEGATES_REQUESTS_MAX, Runtime};
use crate::crew::FIRST_IO_STATION;
use crate::io_stations::IoStations;
use crate::loopback::{Loopback, Side};
use crate::policy::{Action, Event};
use crate::readiness::Ready;
use crate::{Policy, acceptor};

/// Starts a machine that others call.
pub struct ServerIo<P: Policy> {
    listener: TcpListener,
    delegate: Option<Delegate<P>>,
    is_for_delegate: fn(&Event<P>) -> bool,
    on_adopt: OnAdopt<P>,
}

pub(super) struct Delegate<P: Policy>(Box<dyn Machine<P::Messages>>);

impl<P: Policy> ServerIo<P> {
    /// A server that answers on `listener`.
    pub fn new(listener: TcpListener) -> Self {
        Self { listener, delegate: None, is_for_delegate: |_| false, on_adopt: Box::new(|_| ()) }
    }

    /// Runs a second machine, which gets the callers' events that it `wants` in place of the main machine.
    pub fn delegate(
        self,
        machine: impl Machine<P::Messages> + 'static,
        wants: fn(&Event<P>) -> bool,
    ) -> Self {
        Self { delegate: Some(Delegate(Box::new(machine))), is_for_delegate: wants, ..self }
    }

    /// Calls `on_adopt` with each newer membership, before any peer or the machine is told of it.
    pub fn on_adopt(self, on_adopt: impl Fn(&P) + Send + 'static) -> Self {
        Self { on_adopt: Box::new(on_adopt), ..self }
    }

    /// Like [`Runtime::start`].
    pub fn start<M: Machine<P::Messages> + 'static>(
        self,
        machine: M,
        policy: &P,
    ) -> io::Result<Runtime<M, P>> {
        let Self { listener, delegate, is_for_delegate, on_adopt } = self;
        let (io_stations, crew) = IoStations::new(policy)?;
        let stations = (crew, Arc::new(io_stations));
        let [main_end, delegate_end] =
            policy.own_id().map_or([None, None], |id| Loopback::pair(id).map(Some));
        let new =
            |machine| Runtime::new(machine, policy, stations.clone(), (Side::Delegate, delegate_end), None);
        let delegate = delegate.map(new).transpose()?;
        let runtime = Runtime::new(machine, policy, stations, (Side::Main, main_end), delegate)?;

        let main = Arc::downgrade(&runtime.0);
        runtime.0.crew.start("worker", move |station, ready| {
            main.upgrade().map(Runtime).is_some_and(|main| match station.checked_sub(FIRST_IO_STATION) {
                Some(index) => main.serve_callers(index, ready, is_for_delegate),
                None if station == Side::Main as usize => main.take_turn(ready),
                None => main.0.delegate.as_ref().is_some_and(|delegate| delegate.take_turn(ready)),
            })
        })?;
        for (index, crew) in runtime.0.io_stations.for_streams() {
            let main = Arc::downgrade(&runtime.0);
            crew.start("stream-io", move |_, ready| {
                let Some(main) = main.upgrade().map(Runtime) else { return false };
                let has_more = main.serve_callers(index, ready, is_for_delegate);
                main.0.crew.help();
                has_more
            })?;
        }

        let main = Arc::downgrade(&runtime.0);
        let admit = move |channel, address| {
            if let Some(main) = main.upgrade().map(Runtime) {
                main.visit(|node| node.admit(channel, address));
            }
        };
        // The node is locked before the acceptor starts, so that no caller is admitted until `on_adopt` is in place.
        let mut node = runtime.0.node.lock();
        node.serve(acceptor::start(listener, policy.endpoint().clone(), admit)?, on_adopt);
        drop(node);
        runtime.with(|_| ());
        runtime.0.delegate.iter().for_each(|delegate| delegate.with(|_| ()));
        Ok(runtime)
    }
}

impl<M: Machine<P::Messages> + 'static, P: Policy> Runtime<M, P> {
    /// Takes a turn at the I/O station `index`. Returns whether it needs another at once.
    fn serve_callers(&self, index: usize, ready: &Ready, is_for_delegate: fn(&Event<P>) -> bool) -> bool {
        self.0.io_stations.serve(index, ready, |mut events, bytes, announced| {
            if let Some(delegate) = &self.0.delegate {
                let parts = events.len().div_ceil(DELEGATES_REQUESTS_MAX);
                let mut wanted = events.extract_if(.., |event| is_for_delegate(event)).peekable();
                while wanted.peek().is_some() {
                    delegate.feed(
                        wanted.by_ref().take(DELEGATES_REQUESTS_MAX).collect(),
                        bytes / parts,
                        None,
                    );
                }
            }
            self.feed(events, bytes, announced);
        })
    }

    /// Leaves the machine what has been received for it, which takes at most about `bytes`.
    fn feed(&self, events: Vec<Event<P>>, bytes: usize, announced: Option<P>) {
        if !events.is_empty() || announced.is_some() {
            self.leave(bytes, move |node| {
                events.into_iter().for_each(|event| node.machine().handle(event));
                announced.into_iter().for_each(|policy| node.adopt(policy));
            });
        }
    }
}

impl<P: Policy> Machine<P::Messages> for Delegate<P> {
    fn handle(&mut self, event: Event<P>) {
        self.0.handle(event);
    }

    fn run(&mut self, actions: &mut Vec<Action<P>>) -> Instant {
        self.0.run(actions)
    }
}
