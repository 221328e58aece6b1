//! One TCP connection that carries messages and never blocks. Only this module reads or writes a socket.

use std::io::{self, ErrorKind};
use std::net::Shutdown;
use std::time::Duration;

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use serde::Serialize;
use serde::de::DeserializeOwned;
use sixfold_proto::wire::MESSAGE_BYTES_MAX;
use socket2::SockRef;

use crate::frame::{Inbox, Outbox, Violation};

/// A peer that leaves more than this unread is dropped, so that it cannot use up our memory.
const UNSENT_BYTES_MAX: usize = 2 * MESSAGE_BYTES_MAX;

/// Why a connection ended.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Fault {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Violation(#[from] Violation),
    #[error("the peer has left more than {UNSENT_BYTES_MAX} bytes unread")]
    Backlog,
    #[error("the peer connected and then said nothing")]
    Mute,
}

#[derive(Default)]
pub(crate) struct Stream {
    /// Absent while the peer's name is being looked up. Messages wait in the outbox meanwhile.
    socket: Option<TcpStream>,
    inbox: Inbox,
    outbox: Outbox,
    /// A write would fail now, and the socket will say when that changes.
    full: bool,
    /// The peer has closed its end, so no later event will prompt another read.
    ending: bool,
    /// Why a write failed. Reading goes on to the end first: the peer may have said why it left.
    write_error: Option<io::Error>,
}

impl Stream {
    /// Gives the stream its socket, which may still be connecting.
    pub(crate) fn attach(
        &mut self,
        mut socket: TcpStream,
        registry: &Registry,
        token: Token,
    ) -> io::Result<()> {
        socket.set_nodelay(true)?;
        registry.register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
        self.socket = Some(socket);
        Ok(())
    }

    /// Takes note of what the socket can do, and says whether there is something to receive.
    pub(crate) fn handle_ready(&mut self, event: &mio::event::Event) -> bool {
        self.full &= !event.is_writable();
        self.ending |= event.is_read_closed() || event.is_error();
        self.ending || event.is_readable()
    }

    /// Delivers one turn's worth of messages, and says whether the stream needs another turn.
    pub(crate) fn receive<T: DeserializeOwned>(&mut self, mut deliver: impl FnMut(T)) -> Result<bool, Fault> {
        let Some(socket) = &self.socket else { return Ok(false) };
        let more = match self.inbox.fill(socket) {
            Ok(more) => more || self.ending,
            Err(error) if error.kind() == ErrorKind::WouldBlock => false,
            Err(error) => return Err(self.write_error.take().unwrap_or(error).into()),
        };
        while let Some(message) = self.inbox.pop()? {
            deliver(message);
        }
        Ok(more)
    }

    /// Queues a message for the next [`flush`](Self::flush).
    pub(crate) fn push(&mut self, message: &impl Serialize) {
        self.outbox.push(message);
    }

    /// Sends all that the socket will take.
    pub(crate) fn flush(&mut self) -> Result<(), Fault> {
        if let Some(socket) = self.socket.as_ref().filter(|_| !self.full && self.write_error.is_none()) {
            match self.outbox.drain(socket) {
                Ok(()) => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.full = true,
                Err(error) => {
                    self.write_error = Some(error);
                    // This makes the reading side end. If it fails, that side has ended already.
                    let _ = socket.shutdown(Shutdown::Both);
                }
            }
        }
        if self.unsent_bytes() > UNSENT_BYTES_MAX { Err(Fault::Backlog) } else { Ok(()) }
    }

    pub(crate) fn unsent_bytes(&self) -> usize {
        self.outbox.unsent_bytes()
    }

    /// Gives back memory that has not been needed since the last call.
    pub(crate) fn shrink(&mut self) {
        self.inbox.shrink();
        self.outbox.shrink();
    }

    /// Closes the connection, and makes the kernel too discard what it has not yet sent.
    pub(crate) fn abort(self) {
        if let Some(socket) = &self.socket {
            // The network can deliver late in any case, so the protocol does not depend on this.
            let _ = SockRef::from(socket).set_linger(Some(Duration::ZERO));
        }
    }
}
