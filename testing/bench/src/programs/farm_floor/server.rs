//! A server of the farm's floor: one thread for all its sockets, and one for its log.
//!
//! It answers a look at once. It gathers the writes of all its clients into a batch, sends the batch to its five
//! peers and its own log, and answers when five of the six have synced. A rename is two such writes side by side,
//! one of them at another server.

use std::collections::HashMap;
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{mem, thread};

use anyhow::{Context, Result};
use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token, Waker};
use rand::Rng;

use super::{ANSWER, APPEND, Header, LOOK, RENAME, SMALL_BYTES, WRITE};
use crate::harness::parts::dial;

pub(crate) const SET_SIZE: usize = 6;

const QUORUM: u8 = 5;
/// With no limit, a server would send each write as it came, and hardly batch at all.
const BATCHES_IN_FLIGHT: usize = 2;
/// What each of the six stores for one write: a quarter of a stripe of 4 KiB.
const FRAGMENT_BYTES: u32 = 1024;
const PAGE_BYTES: usize = 4096;
const LOG_BYTES: usize = 16 << 20;
const LISTENER: Token = Token(usize::MAX);
const WAKER: Token = Token(usize::MAX - 1);

/// The server stops when this is dropped.
pub(crate) struct Server {
    stop: Arc<AtomicBool>,
    waker: Arc<Waker>,
}

/// Names something that waits for syncs or answers.
type Ticket = u32;
/// Bytes to sync, and what waits for them.
type Appends = Vec<(u32, Ticket)>;

enum Waiter {
    Request { link: usize, header: Header },
    Batch(Vec<Ticket>),
}

struct Link {
    stream: TcpStream,
    received: Vec<u8>,
    unsent: Vec<u8>,
}

struct State {
    index: usize,
    servers: usize,
    poll: Poll,
    /// The first ones lead to the servers, in their order.
    links: Vec<Link>,
    unflushed: Vec<usize>,
    /// With the number of syncs or answers that each still needs.
    waiters: HashMap<Ticket, (u8, Waiter)>,
    last_ticket: Ticket,
    batch: Vec<Ticket>,
    batches_in_flight: usize,
    appends: Appends,
}

impl Server {
    /// Starts the server that has this `index` among `addresses`, with its log in `directory`.
    pub(crate) fn start(
        listener: std::net::TcpListener,
        (index, addresses): (usize, &[String]),
        directory: &Path,
        patience: Duration,
    ) -> Result<Self> {
        let poll = Poll::new()?;
        let (stop, waker) = (Arc::new(AtomicBool::new(false)), Arc::new(Waker::new(poll.registry(), WAKER)?));
        let log = start_log(directory, waker.clone())?;
        listener.set_nonblocking(true)?;
        let mut listener = TcpListener::from_std(listener);
        poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
        let mut state = State {
            index,
            servers: addresses.len(),
            poll,
            links: Vec::new(),
            unflushed: Vec::new(),
            waiters: HashMap::new(),
            last_ticket: 0,
            batch: Vec::new(),
            batches_in_flight: 0,
            appends: Vec::new(),
        };
        for address in addresses {
            let stream = dial(address, patience)?;
            stream.set_nonblocking(true)?;
            state.add_link(TcpStream::from_std(stream))?;
        }
        let stopped = stop.clone();
        thread::Builder::new().name("floor".into()).spawn(move || {
            // Its connections close with it, which fails the calls that wait on them.
            if let Err(error) = state.serve(&listener, &log, &stopped) {
                eprintln!("server {index} of the floor has failed: {error:#}");
            }
        })?;
        Ok(Self { stop, waker })
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.stop.store(true, Relaxed);
        drop(self.waker.wake());
    }
}

struct Log {
    to_sync: mpsc::Sender<Appends>,
    synced: mpsc::Receiver<io::Result<Appends>>,
}

/// Starts a thread that syncs together all that has arrived since its last sync began.
fn start_log(directory: &Path, waker: Arc<Waker>) -> Result<Log> {
    let file = tempfile::tempfile_in(directory)
        .with_context(|| format!("cannot make a log in {}", directory.display()))?;
    super::super::floor::fill_log(&file, LOG_BYTES)?;
    let ((to_sync, arrived), (report, synced)) = (mpsc::channel::<Appends>(), mpsc::channel());
    thread::Builder::new().name("floor-log".into()).spawn(move || {
        let (zeros, mut end) = (vec![0; LOG_BYTES], 0);
        while let Ok(mut appends) = arrived.recv() {
            appends.extend(arrived.try_iter().flatten());
            let length = appends.iter().map(|&(bytes, _)| bytes as usize).sum::<usize>().min(LOG_BYTES);
            let start = if end + length > LOG_BYTES { 0 } else { end };
            end = (start + length).next_multiple_of(PAGE_BYTES);
            let saved = file.write_all_at(&zeros[..length], start as u64).and_then(|()| file.sync_data());
            drop(report.send(saved.map(|()| appends)));
            drop(waker.wake());
        }
    })?;
    Ok(Log { to_sync, synced })
}

impl State {
    fn serve(&mut self, listener: &TcpListener, log: &Log, stop: &AtomicBool) -> Result<()> {
        let (mut events, mut scratch) = (Events::with_capacity(1024), vec![0; 256 << 10]);
        while !stop.load(Relaxed) {
            match self.poll.poll(&mut events, None) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                outcome => outcome?,
            }
            for event in &events {
                match event.token() {
                    LISTENER => self.accept(listener)?,
                    WAKER => {
                        for appends in log.synced.try_iter() {
                            appends?.into_iter().for_each(|(_, ticket)| self.count_down(ticket));
                        }
                    }
                    Token(link) => {
                        self.unflushed.push(link);
                        self.receive(link, &mut scratch);
                    }
                }
            }
            self.send_batch();
            if !self.appends.is_empty() {
                log.to_sync.send(mem::take(&mut self.appends))?;
            }
            self.flush();
        }
        Ok(())
    }

    fn accept(&mut self, listener: &TcpListener) -> io::Result<()> {
        loop {
            match listener.accept() {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                accepted => self.add_link(accepted?.0)?,
            }
        }
    }

    fn add_link(&mut self, mut stream: TcpStream) -> io::Result<()> {
        stream.set_nodelay(true)?;
        let (token, interests) = (Token(self.links.len()), Interest::READABLE | Interest::WRITABLE);
        self.poll.registry().register(&mut stream, token, interests)?;
        self.links.push(Link { stream, received: Vec::new(), unsent: Vec::new() });
        Ok(())
    }

    /// A broken connection is just silent from then on. The caller at its other end reports it.
    fn receive(&mut self, link: usize, scratch: &mut [u8]) {
        let mut received = mem::take(&mut self.links[link].received);
        while let Ok(length) = self.links[link].stream.read(scratch) {
            received.extend_from_slice(&scratch[..length]);
            if length < scratch.len() {
                break;
            }
        }
        let mut taken = 0;
        while let Some((header, length)) = Header::decode(&received[taken..]) {
            taken += length;
            self.handle(link, header);
        }
        received.drain(..taken);
        self.links[link].received = received;
    }

    fn handle(&mut self, link: usize, header: Header) {
        let request = Waiter::Request { link, header };
        match header.verb {
            ANSWER => self.count_down(header.ticket),
            LOOK => self.finish(request),
            APPEND => {
                let ticket = self.wait_for(1, request);
                self.appends.push((header.body_bytes, ticket));
            }
            RENAME => {
                let ticket = self.wait_for(2, request);
                self.batch.push(ticket);
                let other = (self.index + rand::rng().random_range(1..self.servers)) % self.servers;
                self.send(other, Header { verb: WRITE, ticket, body_bytes: SMALL_BYTES, answer_bytes: 0 });
            }
            _ => {
                let ticket = self.wait_for(1, request);
                self.batch.push(ticket);
            }
        }
    }

    fn send_batch(&mut self) {
        if self.batch.is_empty() || self.batches_in_flight == BATCHES_IN_FLIGHT {
            return;
        }
        self.batches_in_flight += 1;
        let (body_bytes, batch) = (self.batch.len() as u32 * FRAGMENT_BYTES, mem::take(&mut self.batch));
        let (ticket, me) = (self.wait_for(QUORUM, Waiter::Batch(batch)), self.index);
        self.appends.push((body_bytes, ticket));
        for peer in (me - me % SET_SIZE..).take(SET_SIZE).filter(|&peer| peer != me) {
            self.send(peer, Header { verb: APPEND, ticket, body_bytes, answer_bytes: 0 });
        }
    }

    fn wait_for(&mut self, count: u8, waiter: Waiter) -> Ticket {
        self.last_ticket = self.last_ticket.wrapping_add(1);
        self.waiters.insert(self.last_ticket, (count, waiter));
        self.last_ticket
    }

    /// The sixth sync of a batch finds nobody waiting.
    fn count_down(&mut self, ticket: Ticket) {
        match self.waiters.remove(&ticket) {
            Some((1, waiter)) => self.finish(waiter),
            Some((count, waiter)) => drop(self.waiters.insert(ticket, (count - 1, waiter))),
            None => {}
        }
    }

    fn finish(&mut self, waiter: Waiter) {
        match waiter {
            Waiter::Request { link, header: Header { ticket, answer_bytes, .. } } => {
                self.send(link, Header { verb: ANSWER, ticket, body_bytes: answer_bytes, answer_bytes: 0 });
            }
            Waiter::Batch(writes) => {
                self.batches_in_flight -= 1;
                writes.into_iter().for_each(|ticket| self.count_down(ticket));
            }
        }
    }

    fn send(&mut self, link: usize, header: Header) {
        header.encode(&mut self.links[link].unsent);
        self.unflushed.push(link);
    }

    /// What a full socket refuses is sent at its next event.
    fn flush(&mut self) {
        for link in self.unflushed.drain(..) {
            let Link { stream, unsent, .. } = &mut self.links[link];
            while !unsent.is_empty()
                && let Ok(length) = stream.write(unsent)
            {
                unsent.drain(..length);
            }
        }
    }
}
