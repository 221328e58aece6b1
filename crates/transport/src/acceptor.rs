//! Accepts a server's connections, and holds each until its handshake is over.
//!
//! The acceptor has a thread of its own, so that neither a flood of strangers nor a whole farm that connects at
//! once takes time from the server. What unauthenticated callers can use up is bounded: sockets, memory, time
//! and lines of log. When there are too many, the host with the most handshakes loses its oldest, so one host
//! cannot keep others out.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token, Waker};
use socket2::SockRef;

use crate::handshake::Handshake;
use crate::peer_limits::strangers_max;
use crate::system::{file_limit, raise_file_limit};
use crate::timing::{HANDSHAKE_MAX, TICK};
use crate::{Channel, Endpoint, Fault};

/// The tokens of callers count up from one.
const LISTENER: Token = Token(0);
/// The handshakes that are under way get a turn after this many new callers.
const ACCEPTS_MAX: usize = 64;

/// Opens a server's port, with a backlog long enough for every client to call at the same moment.
pub fn listen(address: &str) -> io::Result<TcpListener> {
    raise_file_limit();
    // `bind` sets SO_REUSEADDR, so a restarted server need not wait for its old connections to leave TIME_WAIT.
    let listener = TcpListener::bind(address)?;
    SockRef::from(&listener).listen(i32::MAX)?;
    Ok(listener)
}

/// Keeps the acceptor's thread running until this is dropped.
pub(crate) struct Accepting {
    waker: Waker,
    is_open: Option<Arc<()>>,
}

impl Drop for Accepting {
    fn drop(&mut self) {
        self.is_open = None;
        let _ = self.waker.wake(); // If this fails, the thread still wakes at its next tick.
    }
}

/// Answers calls on `listener`, and hands each caller that has proved who it is to `admit`.
pub(crate) fn start(
    listener: TcpListener,
    endpoint: Endpoint,
    admit: impl FnMut(Channel, SocketAddr) + Send + 'static,
) -> io::Result<Accepting> {
    let (poll, is_open) = (Poll::new()?, Arc::new(()));
    listener.set_nonblocking(true)?;
    poll.registry().register(&mut SourceFd(&listener.as_raw_fd()), LISTENER, Interest::READABLE)?;
    let (waker, watched) = (Waker::new(poll.registry(), LISTENER)?, Arc::downgrade(&is_open));
    let callers_max = strangers_max(file_limit());
    let acceptor =
        Acceptor { poll, listener, endpoint, callers: BTreeMap::new(), callers_max, last: LISTENER };
    thread::Builder::new().name("acceptor".into()).spawn(move || acceptor.run(&watched, admit))?;
    Ok(Accepting { waker, is_open: Some(is_open) })
}

struct Acceptor {
    poll: Poll,
    listener: TcpListener,
    endpoint: Endpoint,
    /// Tokens only rise, so the oldest caller comes first.
    callers: BTreeMap<Token, Stranger>,
    callers_max: usize,
    last: Token,
}

struct Stranger {
    handshake: Handshake,
    address: SocketAddr,
    since: Instant,
}

impl Acceptor {
    fn run(mut self, is_open: &Weak<()>, mut admit: impl FnMut(Channel, SocketAddr)) {
        let (mut events, mut ticked) = (Events::with_capacity(self.callers_max), Instant::now());
        while is_open.strong_count() > 0 {
            let timeout = if self.accept() { Duration::ZERO } else { TICK };
            match self.poll.poll(&mut events, Some(timeout)) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                polled => polled.expect("a valid epoll descriptor does not fail"),
            }
            for event in &events {
                self.advance(event.token()).into_iter().for_each(|(channel, from)| admit(channel, from));
            }
            if ticked.elapsed() >= TICK {
                ticked = Instant::now();
                self.tick();
            }
        }
    }

    /// Returns whether more callers may be waiting in the backlog.
    fn accept(&mut self) -> bool {
        for _ in 0..ACCEPTS_MAX {
            match self.listener.accept() {
                Ok((socket, address)) => {
                    self.add(socket, address).unwrap_or_else(|fault| fault.log(address));
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => return false,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                // Any other error most likely means that the process has no descriptors left.
                Err(error) if self.make_room() => tracing::debug!(%error, "dropped a caller for another"),
                Err(error) => {
                    tracing::error!(%error, "cannot accept connections");
                    return false;
                }
            }
        }
        true
    }

    fn add(&mut self, socket: TcpStream, address: SocketAddr) -> Result<(), Fault> {
        if self.callers.len() >= self.callers_max {
            self.make_room();
        }
        self.last.0 += 1;
        socket.set_nonblocking(true)?;
        // A caller that is dropped before it has proved itself gets a reset, and leaves no state in the kernel.
        SockRef::from(&socket).set_linger(Some(Duration::ZERO))?;
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.poll.registry().register(&mut SourceFd(&socket.as_raw_fd()), self.last, interest)?;
        let handshake = Handshake::answer(socket, &self.endpoint)?;
        self.callers.insert(self.last, Stranger { handshake, address, since: Instant::now() });
        Ok(())
    }

    /// Drops the oldest caller of the host that has the most. Returns whether there was a caller to drop.
    fn make_room(&mut self) -> bool {
        let mut hosts = HashMap::<IpAddr, (usize, Token)>::new();
        for (&token, caller) in &self.callers {
            hosts.entry(caller.address.ip()).or_insert((0, token)).0 += 1;
        }
        let busiest = hosts.into_values().max_by_key(|&(count, oldest)| (count, std::cmp::Reverse(oldest)));
        busiest.and_then(|(_, oldest)| self.callers.remove(&oldest)).is_some()
    }

    fn advance(&mut self, token: Token) -> Option<(Channel, SocketAddr)> {
        let advanced = self.callers.get_mut(&token)?.handshake.advance();
        if let Ok(false) = advanced {
            return None;
        }
        let Stranger { handshake, address, .. } = self.callers.remove(&token)?;
        let finished = advanced.and_then(|_| {
            self.poll.registry().deregister(&mut SourceFd(&handshake.socket().as_raw_fd()))?;
            SockRef::from(handshake.socket()).set_linger(None)?;
            handshake.finish()
        });
        finished.map(|channel| (channel, address)).inspect_err(|fault| fault.log(address)).ok()
    }

    /// Drops the callers whose handshakes have taken too long.
    fn tick(&mut self) {
        while let Some(oldest) = self.callers.first_entry()
            && oldest.get().since.elapsed() >= HANDSHAKE_MAX
        {
            Fault::Silent.log(oldest.remove().address);
        }
    }
}
