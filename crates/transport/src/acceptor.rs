//! Where callers wait until they have proved who they are.
//!
//! The acceptor has a thread of its own, so that neither a flood of strangers nor a whole farm that connects
//! at once takes time from the server. What callers can use up here is bounded: sockets, memory, time and
//! lines of log. When the acceptor is crowded, the host with the most callers loses its oldest.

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

use crate::Credential;
use crate::channel::Channel;
use crate::fault::{Complaints, Fault};
use crate::handshake::{HANDSHAKE_MAX, Handshake};
use crate::system::raise_file_limit;

/// Callers count up from one.
const LISTENER: Token = Token(0);
const CALLERS_MAX: usize = 1024;
/// Those already at the acceptor get their turn after this many new callers.
const ACCEPTS_MAX: usize = 64;
const TIDY_EVERY: Duration = Duration::from_secs(1);

/// Opens a server's port, with room for every client to call at the same moment.
pub fn listen(address: &str) -> io::Result<TcpListener> {
    raise_file_limit();
    // This sets SO_REUSEADDR, so a restarted server need not wait for its old connections to fade.
    let listener = TcpListener::bind(address)?;
    SockRef::from(&listener).listen(i32::MAX)?;
    Ok(listener)
}

/// Keeps an acceptor open until it is dropped.
pub(crate) struct Doorstop {
    waker: Waker,
    is_open: Option<Arc<()>>,
}

impl Drop for Doorstop {
    fn drop(&mut self) {
        self.is_open = None;
        let _ = self.waker.wake(); // Failing that, it looks again within a second.
    }
}

/// Answers calls on `listener`, and hands each caller that proves itself to `admit`.
pub(crate) fn open(
    listener: TcpListener,
    credential: Credential,
    admit: impl FnMut(Channel, SocketAddr) + Send + 'static,
) -> io::Result<Doorstop> {
    let (poll, is_open) = (Poll::new()?, Arc::new(()));
    listener.set_nonblocking(true)?;
    poll.registry().register(&mut SourceFd(&listener.as_raw_fd()), LISTENER, Interest::READABLE)?;
    let (waker, watched) = (Waker::new(poll.registry(), LISTENER)?, Arc::downgrade(&is_open));
    let acceptor = Acceptor {
        poll,
        listener,
        credential,
        callers: BTreeMap::new(),
        last: LISTENER,
        complaints: Complaints::default(),
    };
    thread::Builder::new().name("door".into()).spawn(move || acceptor.run(&watched, admit))?;
    Ok(Doorstop { waker, is_open: Some(is_open) })
}

struct Acceptor {
    poll: Poll,
    listener: TcpListener,
    credential: Credential,
    /// The oldest first.
    callers: BTreeMap<Token, Caller>,
    last: Token,
    complaints: Complaints,
}

struct Caller {
    handshake: Handshake,
    address: SocketAddr,
    since: Instant,
}

impl Acceptor {
    fn run(mut self, is_open: &Weak<()>, mut admit: impl FnMut(Channel, SocketAddr)) {
        let (mut events, mut tidied) = (Events::with_capacity(CALLERS_MAX), Instant::now());
        while is_open.strong_count() > 0 {
            let patience = if self.accept() { Duration::ZERO } else { TIDY_EVERY };
            match self.poll.poll(&mut events, Some(patience)) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                polled => polled.expect("a valid epoll descriptor does not fail"),
            }
            for event in &events {
                self.advance(event.token()).into_iter().for_each(|(channel, from)| admit(channel, from));
            }
            if tidied.elapsed() >= TIDY_EVERY {
                tidied = Instant::now();
                self.tidy();
            }
        }
    }

    /// Says whether more callers may be waiting.
    fn accept(&mut self) -> bool {
        for _ in 0..ACCEPTS_MAX {
            match self.listener.accept() {
                Ok((socket, address)) => {
                    self.add(socket, address).unwrap_or_else(|fault| self.complaints.note(address, &fault));
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => return false,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                // Most likely there are no descriptors left.
                Err(error) if self.make_room() => tracing::debug!(%error, "dropped a caller for another"),
                Err(error) => {
                    if self.complaints.allow() {
                        tracing::error!(%error, "cannot accept connections");
                    }
                    return false;
                }
            }
        }
        true
    }

    fn add(&mut self, socket: TcpStream, address: SocketAddr) -> Result<(), Fault> {
        if self.callers.len() >= CALLERS_MAX {
            self.make_room();
        }
        self.last.0 += 1;
        socket.set_nonblocking(true)?;
        // A stranger that is dropped leaves nothing behind in the kernel either.
        SockRef::from(&socket).set_linger(Some(Duration::ZERO))?;
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.poll.registry().register(&mut SourceFd(&socket.as_raw_fd()), self.last, interest)?;
        let handshake = Handshake::answer(socket, &self.credential)?;
        self.callers.insert(self.last, Caller { handshake, address, since: Instant::now() });
        Ok(())
    }

    /// Says whether there was a caller to drop.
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
        let Caller { handshake, address, .. } = self.callers.remove(&token)?;
        let finished = advanced.and_then(|_| {
            self.poll.registry().deregister(&mut SourceFd(&handshake.socket.as_raw_fd()))?;
            SockRef::from(&handshake.socket).set_linger(None)?;
            handshake.finish()
        });
        finished
            .map(|channel| (channel, address))
            .inspect_err(|fault| self.complaints.note(address, fault))
            .ok()
    }

    fn tidy(&mut self) {
        self.complaints.tidy();
        while let Some(late) = self.callers.first_entry().filter(|oldest| oldest.get().is_late()) {
            let address = late.remove().address;
            self.complaints.note(address, &Fault::Mute);
        }
    }
}

impl Caller {
    fn is_late(&self) -> bool {
        self.since.elapsed() >= HANDSHAKE_MAX
    }
}
