//! Drives a machine on tokio.
//!
//! Each [connection](connection) is a task that does its own reading, writing, encryption and encoding. Each machine is
//! a task that is fed by a channel. A [`Design`] says how many threads run those tasks, and whether a sender may do an
//! idle task's work itself.

mod connection;
mod links;

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::{Arc, OnceLock, Weak};
use std::thread;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use sixfold_machine::{Clock, Instant, LinkId, Machine};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::{Builder, Handle};
use tokio::sync::{Notify, mpsc, oneshot};

use self::connection::{Connection, Receivers};
use self::links::Links;
use crate::acceptor::{self, Accepting};
use crate::choice::Design;
use crate::loopback::{Loopback, Side};
use crate::policy::{Action, Event, ServerId};
use crate::quota::Quotas;
use crate::system::Alarm;
use crate::timing::{RECHECK_EVERY, TICK};
use crate::{Caller, Channel, Fault, Policy, SystemClock};

/// With this many inputs queued for a machine, connections stop reading.
const INPUTS_MAX: usize = 256;
/// An inline run writes to at most this many clients itself.
const INLINE_CLIENTS_MAX: usize = 2;

type Work<M> = Box<dyn FnOnce(&mut M) + Send>;
type OnAdopt<P> = Box<dyn Fn(&P) + Send>;
type Wants<P> = fn(&Event<P>) -> bool;

/// What a connection's task tells a machine's.
enum Input<P: Policy> {
    Events(LinkId, Vec<Event<P>>),
    Announced(P),
    Ended(LinkId, Option<Fault>),
    Standby(LinkId, Option<Channel>),
}

/// The way in to a machine of any type.
#[derive(Clone)]
struct Inlet<P: Policy> {
    inputs: mpsc::Sender<Input<P>>,
    machine: Weak<dyn Prompt>,
}

trait Prompt: Send + Sync {
    /// Makes sure that the machine runs.
    fn prompt(&self);
    fn wake(&self);
}

impl<P: Policy> Inlet<P> {
    async fn send(&self, input: Input<P>) {
        if self.inputs.send(input).await.is_ok()
            && let Some(machine) = self.machine.upgrade()
        {
            machine.prompt();
        }
    }
}

/// A tokio runtime, which shuts down when this is dropped.
struct Executor {
    handle: Handle,
    _stop: oneshot::Sender<()>,
}

impl Executor {
    fn new(workers: usize) -> io::Result<Arc<Self>> {
        let mut builder =
            if workers == 0 { Builder::new_current_thread() } else { Builder::new_multi_thread() };
        let runtime = builder.worker_threads(workers.max(1)).enable_io().build()?;
        let (handle, (_stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
        thread::Builder::new().name("network".into()).spawn(move || runtime.block_on(stopped))?;
        Ok(Arc::new(Self { handle, _stop }))
    }
}

pub(crate) struct Runtime<M, P: Policy>(Arc<Shared<M, P>>);

struct Shared<M, P: Policy> {
    node: Mutex<Node<M, P>>,
    work: mpsc::UnboundedSender<Work<M>>,
    inlet: Inlet<P>,
    woken: Arc<Notify>,
    is_inline: bool,
    /// A server's machines, by [`Side`].
    sides: Arc<[OnceLock<Weak<dyn Prompt>>; 2]>,
    executor: Arc<Executor>,
}

struct Node<M, P: Policy> {
    machine: M,
    links: Links<P>,
    inputs: mpsc::Receiver<Input<P>>,
    work: mpsc::UnboundedReceiver<Work<M>>,
    loopback: Option<Loopback<P>>,
    /// Present only in a server's main machine.
    serving: Option<(Accepting, OnAdopt<P>)>,
    /// Tokio's own timers are rounded up to milliseconds, and stand still during suspend.
    alarm: Alarm,
    tick_at: Instant,
    actions: Vec<Action<P>>,
}

impl<M, P: Policy> Clone for Runtime<M, P> {
    fn clone(&self) -> Self {
        Self(Arc::clone(&self.0))
    }
}

impl<M: Machine<P::Messages> + 'static, P: Policy> Runtime<M, P> {
    pub(crate) fn start(machine: M, policy: &P, design: Design) -> io::Result<Self> {
        let runtime =
            Self::new(machine, policy, design, Executor::new(design.workers)?, None, Arc::default())?;
        runtime.with(|_| ());
        Ok(runtime)
    }

    pub(crate) fn serve<D: Machine<P::Messages> + 'static>(
        (machine, policy, design): (M, &P, Design),
        listener: TcpListener,
        (delegate, wants): (Option<D>, Wants<P>),
        on_adopt: OnAdopt<P>,
    ) -> io::Result<Self> {
        let [main_end, delegate_end] =
            policy.own_id().map_or([None, None], |id| Loopback::pair(id).map(Some));
        let main =
            Self::new(machine, policy, design, Executor::new(design.workers)?, main_end, Arc::default())?;
        let new = |machine| {
            let executor = if design.workers == 0 { Executor::new(0)? } else { main.0.executor.clone() };
            Runtime::new(machine, policy, design, executor, delegate_end, main.0.sides.clone())
        };
        let delegate = delegate.map(new).transpose()?;

        let (weak, second) = (Arc::downgrade(&main.0), delegate.clone());
        let (mut quotas, mut last_id) = (Quotas::default(), LinkId(1 << 48));
        let admit = move |mut channel: Channel, address: SocketAddr| {
            let Some(main) = weak.upgrade() else { return };
            let mut node = main.node.lock();
            let policy = node.links.policy().clone();
            let Some(caller) = policy.admit(channel.peer()) else { return };
            let Caller { validator, account, is_server, frame_bytes_max } = caller;
            channel.inbox().limit_frames(frame_bytes_max);
            last_id.0 += 1;
            let connection = Connection::of_caller(policy, address, validator, quotas.admit(account));
            node.links.admit(last_id, connection.clone(), is_server);
            drop(node);
            // Most of a client's requests are for the delegate, so its connection shares the delegate's thread.
            let second = second.as_ref().filter(|_| !is_server).map(|second| &second.0);
            second.inspect(|second| second.node.lock().links.admit(last_id, connection.clone(), false));
            let delegate = second.map(|second| (second.inlet.clone(), wants));
            let receivers = Receivers { main: main.inlet.clone(), delegate };
            let executor = second.map_or(&main.executor, |second| &second.executor);
            executor.handle.spawn(connection.serve(last_id, async { Ok(channel) }, receivers));
        };
        let mut node = main.0.node.lock();
        node.serving = Some((acceptor::start(listener, policy.endpoint().clone(), admit)?, on_adopt));
        drop(node);
        main.with(|_| ());
        delegate.inspect(|delegate| delegate.with(|_| ()));
        Ok(main)
    }

    fn new(
        machine: M,
        policy: &P,
        design: Design,
        executor: Arc<Executor>,
        loopback: Option<Loopback<P>>,
        sides: Arc<[OnceLock<Weak<dyn Prompt>>; 2]>,
    ) -> io::Result<Self> {
        let (alarm, side, handle) =
            (Alarm::unregistered()?, loopback.as_ref().map(Loopback::side), executor.handle.clone());
        let _entered = handle.enter();
        // SAFETY: the `AsyncFd` owns the descriptor.
        let timer = unsafe { AsyncFd::register_with_interest(alarm.duplicate()?, Interest::READABLE) }?;
        let ((to_inputs, inputs), (to_work, work)) = (mpsc::channel(INPUTS_MAX), mpsc::unbounded_channel());
        let shared = Arc::new_cyclic(|own: &Weak<Shared<M, P>>| {
            let inlet = Inlet { inputs: to_inputs, machine: own.clone() };
            let links = Links::new(policy.clone(), inlet.clone(), handle.clone());
            let (tick_at, actions) = (SystemClock.now() + TICK, Vec::new());
            let node =
                Node { machine, links, inputs, work, loopback, serving: None, alarm, tick_at, actions };
            let (node, is_inline) = (Mutex::new(node), design.is_inline);
            Shared { node, work: to_work, inlet, woken: Arc::default(), is_inline, sides, executor }
        });
        if let Some(side) = side {
            shared.sides[side as usize].get_or_init(|| Arc::downgrade(&shared) as _);
        }
        let (weak, woken) = (Arc::downgrade(&shared), shared.woken.clone());
        handle.spawn(async move {
            loop {
                let has_rung = tokio::select! {
                    () = woken.notified() => false,
                    Ok(mut ready) = timer.readable() => {
                        ready.clear_ready();
                        true
                    }
                };
                let Some(shared) = weak.upgrade() else { return };
                shared.run(shared.node.lock(), |node| has_rung.then(|| node.handle_alarm()));
            }
        });
        Ok(Self(shared))
    }

    pub(crate) fn with<R>(&self, work: impl FnOnce(&mut M) -> R) -> R {
        self.0.run(self.0.node.lock(), |node| work(&mut node.machine))
    }

    pub(crate) fn with_or_leave(&self, work: impl FnOnce(&mut M) + Send + 'static) {
        let _ = self.0.work.send(Box::new(work)); // The receiver lives as long as `self`.
        self.0.prompt();
    }

    pub(crate) fn wake(&self) {
        self.0.wake();
    }

    pub(crate) fn stop(self) {
        let mut own = self.0;
        while let Err(shared) = Arc::try_unwrap(own) {
            own = shared;
            thread::sleep(RECHECK_EVERY);
        }
    }

    pub(crate) fn flush(&self, timeout: Duration) {
        let deadline = SystemClock.now() + timeout;
        while !self.0.node.lock().links.is_flushed() && SystemClock.now() < deadline {
            thread::sleep(RECHECK_EVERY);
        }
    }

    pub(crate) fn fault(&self, server: ServerId<P>) -> Option<String> {
        self.0.node.lock().links.fault(server)
    }

    pub(crate) fn spawn_blocking(&self, job: impl FnOnce() + Send + 'static) {
        self.0.executor.handle.spawn_blocking(job);
    }
}

impl<M: Machine<P::Messages> + 'static, P: Policy> Shared<M, P> {
    /// Gives the machine its inputs, calls `work`, runs the machine, and then has its messages sent.
    fn run<R>(&self, mut node: MutexGuard<Node<M, P>>, work: impl FnOnce(&mut Node<M, P>) -> R) -> R {
        node.take_inputs();
        let result = work(&mut node);
        node.run();
        let unsent = node.links.take_unsent();
        let own_side = node.loopback.as_ref().map(Loopback::side);
        let mut due = node.loopback.as_mut().map(Loopback::take_due).unwrap_or_default();
        MutexGuard::unlock_fair(node);

        let has_few_clients = unsent.iter().filter(|(_, is_client)| *is_client).count() <= INLINE_CLIENTS_MAX;
        for (connection, is_client) in unsent {
            connection.prompt(self.is_inline && (has_few_clients || !is_client));
        }
        while let Some(side) = due.pop() {
            let Some(receiver) = self.sides[side as usize].get().and_then(Weak::upgrade) else { continue };
            // Only the main machine runs the other, so the recursion ends.
            if own_side == Some(Side::Main) && side == Side::Delegate {
                receiver.prompt()
            } else {
                receiver.wake()
            }
        }
        result
    }
}

impl<M: Machine<P::Messages> + 'static, P: Policy> Prompt for Shared<M, P> {
    fn prompt(&self) {
        match self.is_inline.then(|| self.node.try_lock()).flatten() {
            Some(node) => self.run(node, |_| ()),
            None => self.wake(),
        }
    }

    fn wake(&self) {
        self.woken.notify_one();
    }
}

impl<M: Machine<P::Messages>, P: Policy> Node<M, P> {
    /// Takes only what is queued now. Whoever queues more prompts another run.
    fn take_inputs(&mut self) {
        for _ in 0..self.work.len() {
            self.work.try_recv().into_iter().for_each(|work| work(&mut self.machine));
        }
        for _ in 0..self.inputs.len() {
            match self.inputs.try_recv() {
                Ok(Input::Events(id, events)) => {
                    self.links.receive(id, events, |event| self.machine.handle(event));
                }
                Ok(Input::Announced(policy)) => self.adopt(policy),
                Ok(Input::Ended(id, fault)) => self.links.fail(id, &fault.unwrap_or_else(Fault::closed)),
                Ok(Input::Standby(id, channel)) => self.links.attach_standby(id, channel),
                Err(_) => break,
            }
        }
    }

    fn run(&mut self) {
        if let Some(loopback) = &mut self.loopback
            && let Some(policy) =
                loopback.receive(self.links.policy(), &mut |event| self.machine.handle(event))
        {
            self.adopt(policy);
        }
        loop {
            self.links.drain_lost().for_each(|event| self.machine.handle(event));
            let wake_at = self.machine.run(&mut self.actions);
            let rest = self.actions.drain(..).filter_map(|action| match &mut self.loopback {
                Some(loopback) => loopback.route(action),
                None => Some(action),
            });
            rest.for_each(|action| self.links.act(action));
            if !self.links.has_lost() {
                return self.alarm.ring_by(wake_at.min(self.tick_at));
            }
        }
    }

    fn adopt(&mut self, policy: P) {
        if !policy.supersedes(self.links.policy()) {
            return;
        }
        self.serving.iter().for_each(|(_, on_adopt)| on_adopt(&policy));
        self.loopback.iter_mut().for_each(|loopback| loopback.announce(&policy));
        self.machine.handle(sixfold_machine::Event::Reconfigured(policy.note_adopted()));
        self.links.adopt(policy, self.serving.is_some());
    }

    fn handle_alarm(&mut self) {
        self.alarm.handle_ring();
        let now = SystemClock.now();
        if now >= self.tick_at {
            self.tick_at = now + TICK;
            self.links.tick(self.serving.is_some());
        }
    }
}
