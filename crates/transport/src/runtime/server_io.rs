//! What a server needs besides a client's runtime: an acceptor, I/O threads, and perhaps a second machine.
//!
//! Callers prove who they are at the [`acceptor`]. Clients then go to the [I/O threads](crate::io_threads), which give
//! each request either to the server's main machine or to its **delegate**. The delegate has a runtime and a mutex of
//! its own, so its requests do not wait while the main machine is busy. Both reply on the same links, and both reach
//! the main machine [in memory](crate::loopback) when they call their own server.
//!
//! # The order of messages
//!
//! **A client gets the delegate's messages in the order in which the delegate sent them, with no gap,** until its
//! connection ends. So it does the main machine's, and each machine gets that client's requests in order. A machine
//! posts its replies to the link's I/O thread before its mutex is unlocked, so no later run can overtake them.
//! [`IoThreads::route`] keeps that order from there on.
//!
//! There is no order between the two machines. A request for the delegate may overtake an earlier one for the main machine.

use std::io;
use std::net::TcpListener;
use std::sync::Arc;

use sixfold_machine::{Instant, Machine};

use super::node::OnAdopt;
use super::{Receivers, Runtime, spawn_poller};
use crate::io_threads::IoThreads;
use crate::loopback::Loopback;
use crate::policy::{Action, Event};
use crate::{Policy, acceptor};

/// Starts a machine that others call.
pub struct ServerIo<P: Policy> {
    listener: TcpListener,
    delegate: Option<Delegate<P>>,
    is_for_delegate: fn(&Event<P>) -> bool,
    on_adopt: OnAdopt<P>,
}

struct Delegate<P: Policy>(Box<dyn Machine<P::Messages>>);

impl<P: Policy> ServerIo<P> {
    /// A server that answers on `listener`.
    pub fn new(listener: TcpListener) -> Self {
        Self { listener, delegate: None, is_for_delegate: |_| false, on_adopt: Box::new(|_| ()) }
    }

    /// Runs a second machine, which gets the clients' events that it `wants` in place of the main machine.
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
        let (io_threads, polls) = IoThreads::new(policy)?;
        let io_threads = Arc::new(io_threads);
        let [main_end, delegate_end] =
            policy.own_id().map_or([None, None], |id| Loopback::pair(id).map(Some));
        let receivers = Arc::<Receivers>::default();
        let runtime = Runtime::new(machine, policy, io_threads.clone(), main_end, receivers.clone())?;
        let new = |machine| Runtime::new(machine, policy, io_threads.clone(), delegate_end, receivers);
        let delegate = delegate.map(new).transpose()?;

        for (index, poll) in polls.into_iter().enumerate() {
            let (io_threads, main, delegate) =
                (io_threads.clone(), Arc::downgrade(&runtime.0), delegate.clone());
            spawn_poller("io", poll, move |ready| {
                let main = Runtime(main.upgrade()?);
                Some(io_threads.serve(index, ready, |mut events, bytes, announced| {
                    if let Some(delegate) = &delegate {
                        feed(
                            delegate,
                            index,
                            events.extract_if(.., |event| is_for_delegate(event)).collect(),
                            bytes,
                            None,
                        );
                    }
                    feed(&main, index, events, bytes, announced);
                }))
            })?;
        }

        let main = Arc::downgrade(&runtime.0);
        let admit = move |channel, address| {
            if let Some(main) = main.upgrade().map(Runtime) {
                main.visit(None, |node| node.admit(channel, address));
            }
        };
        // The node is locked before the acceptor starts, so that no caller is admitted until `on_adopt` is in place.
        let mut node = runtime.0.node.lock();
        node.serve(acceptor::start(listener, policy.endpoint().clone(), admit)?, on_adopt);
        drop(node);
        runtime.with(|_| ());
        delegate.inspect(|delegate| delegate.with(|_| ()));
        Ok(runtime)
    }
}

/// Gives a machine what the I/O thread `index` has received for it, which takes at most about `bytes`.
fn feed<M: Machine<P::Messages> + 'static, P: Policy>(
    runtime: &Runtime<M, P>,
    index: usize,
    events: Vec<Event<P>>,
    bytes: usize,
    announced: Option<P>,
) {
    if !events.is_empty() || announced.is_some() {
        runtime.visit_or_leave(Some(index), bytes, move |node| {
            events.into_iter().for_each(|event| node.machine().handle(event));
            announced.into_iter().for_each(|policy| node.adopt(policy));
        });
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
