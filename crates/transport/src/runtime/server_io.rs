//! What a server needs besides a client's runtime: an acceptor, I/O threads and an executor.
//!
//! Callers prove who they are at the [`acceptor`]. Clients then go to [`io_threads`](crate::io_threads), whose
//! threads feed two machines, the server and its executor. Each of those has a runtime of its own.

use std::io;
use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::thread;

use mio::{Events, Poll};
use sixfold_protocol::machine::Machine;
use sixfold_server::Executor;

use super::{BATCH_EVENTS_MAX, Runtime, Shared, wait};
use crate::channel::Channel;
use crate::io_thread::Arrivals;
use crate::io_threads::IoThreads;
use crate::{Access, acceptor};

/// What a server has and a client has not.
pub struct ServerIo {
    /// Where it is called.
    pub listener: TcpListener,
    /// Where it keeps each newer description of the volume that it hears of.
    pub volume_file: Option<PathBuf>,
    /// What takes the forwarded requests.
    pub executor: Option<Executor>,
}

/// The thread of one I/O thread.
struct IoThreadHandle<M> {
    io_threads: Arc<IoThreads>,
    index: usize,
    server: Weak<Shared<M>>,
    executor: Option<Runtime<Executor>>,
}

impl<M: Machine + 'static> Runtime<M> {
    /// Like [`start`](Self::start), for a machine that others call.
    pub fn start_server(machine: M, access: &Access, server_io: ServerIo) -> io::Result<Self> {
        let ServerIo { listener, volume_file, executor } = server_io;
        let (io_threads, polls) = IoThreads::new(access)?;
        let io_threads = Arc::new(io_threads);
        let runtime = Self::start_beside(machine, access, io_threads.clone())?;
        let executor =
            executor.map(|it| Runtime::start_beside(it, access, io_threads.clone())).transpose()?;
        for (index, poll) in polls.into_iter().enumerate() {
            let server = Arc::downgrade(&runtime.0);
            let io_thread =
                IoThreadHandle { io_threads: io_threads.clone(), index, server, executor: executor.clone() };
            thread::Builder::new().name("io".into()).spawn(move || io_thread.poll_until_dropped(poll))?;
        }
        let this = Arc::downgrade(&runtime.0);
        let admit = move |channel: Channel, address| {
            let Some(runtime) = this.upgrade().map(Self) else { return };
            runtime.visit(None, |node| node.admit(channel, address));
        };
        let mut node = runtime.lock();
        node.acceptor = Some(acceptor::open(listener, access.credential.clone(), admit)?);
        node.volume_file = volume_file;
        drop(node);
        Ok(runtime)
    }
}

impl<M: Machine + 'static> IoThreadHandle<M> {
    fn poll_until_dropped(&self, mut poll: Poll) {
        let (io_thread, mut events) = (&self.io_threads[self.index], Events::with_capacity(BATCH_EVENTS_MAX));
        let mut more = false;
        loop {
            wait(&mut poll, &mut events, more);
            let Some(server) = self.server.upgrade().map(Runtime) else { return };
            let (mut arrivals, mut misplaced) = (Arrivals::default(), Vec::new());
            more = io_thread.receive(&events, &mut arrivals, &mut misplaced);
            self.io_threads.forget_closed(&arrivals);
            self.feed(&server, arrivals);
            misplaced.into_iter().for_each(|link| self.io_threads.move_on(link, self.index));
            more |= io_thread.deliver();
        }
    }

    /// Gives the forwarded requests to the executor, and the rest to the server.
    fn feed(&self, server: &Runtime<M>, mut arrivals: Arrivals) {
        if let Some(executor) = &self.executor
            && let forwards = Vec::from_iter(arrivals.events.extract_if(.., |event| Executor::wants(event)))
            && !forwards.is_empty()
        {
            executor.visit_or_leave(Some(self.index), |node| {
                forwards.into_iter().for_each(|forward| node.machine.handle(forward))
            });
        }
        if !arrivals.is_empty() {
            server.visit_or_leave(Some(self.index), move |node| {
                arrivals.events.into_iter().for_each(|event| node.machine.handle(event));
                arrivals.volume.into_iter().for_each(|volume| node.adopt(volume));
            });
        }
    }
}
