//! One connection that carries packets and never blocks.

use std::io::{self, ErrorKind};
use std::net::Shutdown;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use sixfold_protocol::access::{Principal, Role};
use sixfold_protocol::wire::{MESSAGE_BYTES_MAX, READ_ONLY_BYTES_MAX};
use socket2::SockRef;

use crate::channel::Channel;
use crate::fault::Fault;
use crate::frame::{Outbox, Packet};
use crate::intake::Intake;
use crate::quota::Share;
use crate::system::is_resending;

/// A peer that leaves more than this unread is dropped, so that it cannot use up our memory.
const UNSENT_BYTES_MAX: usize = 2 * MESSAGE_BYTES_MAX;

#[derive(Default)]
pub(crate) struct Pipe {
    /// Absent until the handshake is over. Packets wait in the outbox meanwhile.
    intake: Option<Arc<Mutex<Intake>>>,
    outbox: Outbox,
    /// It had carried a large message at the last [`shrink`](Self::shrink).
    was_streaming: bool,
    /// A write would fail now, and the socket will say when that changes.
    full: bool,
    /// The peer has closed its end, so no later event will prompt another read.
    ending: bool,
    /// Why a write failed. Reading goes on to the end first: the peer may have said why it left.
    write_error: Option<io::Error>,
    /// A packet has been left out, for want of room.
    has_overflowed: bool,
    /// Its part in its credential's quota, if a client has called.
    pub(crate) share: Option<Share>,
}

impl Pipe {
    pub(crate) fn attach(&mut self, channel: Channel, registry: &Registry, token: Token) -> io::Result<()> {
        channel.socket.set_nonblocking(true)?;
        self.intake = Some(Arc::new(Mutex::new(Intake::new(channel))));
        self.register(registry, token)
    }

    /// The first event tells of all that the socket can do already.
    pub(crate) fn register(&self, registry: &Registry, token: Token) -> io::Result<()> {
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.descriptor().map_or(Ok(()), |socket| registry.register(&mut SourceFd(&socket), token, interest))
    }

    pub(crate) fn deregister(&self, registry: &Registry) -> io::Result<()> {
        self.descriptor().map_or(Ok(()), |socket| registry.deregister(&mut SourceFd(&socket)))
    }

    fn descriptor(&self) -> Option<RawFd> {
        self.intake.as_ref().map(|intake| intake.lock().channel.socket.as_raw_fd())
    }

    /// Who is at the other end, once that is known.
    pub(crate) fn peer(&self) -> Option<Principal> {
        self.intake.as_ref().map(|intake| intake.lock().channel.peer)
    }

    /// Whether the other machine has failed to acknowledge what was sent.
    pub(crate) fn is_resending(&self) -> bool {
        self.intake.as_ref().is_some_and(|intake| is_resending(&intake.lock().channel.socket))
    }

    /// Its intake, if that is worth a tap.
    pub(crate) fn streaming_intake(&self) -> Option<&Arc<Mutex<Intake>>> {
        self.intake.as_ref().filter(|intake| intake.lock().inbox.is_streaming())
    }

    /// Whether it has carried a large message since the [`shrink`](Self::shrink) before last.
    pub(crate) fn is_streaming(&self) -> bool {
        self.was_streaming || self.has_large_buffer()
    }

    fn has_large_buffer(&self) -> bool {
        self.outbox.is_streaming() || self.streaming_intake().is_some()
    }

    /// Takes note of what the socket can do, and says whether there is something to receive.
    pub(crate) fn handle_ready(&mut self, event: &mio::event::Event) -> bool {
        self.full &= !event.is_writable();
        self.ending |= event.is_read_closed() || event.is_error();
        self.ending || event.is_readable()
    }

    /// Delivers one turn's worth of packets, and says whether the pipe needs another turn.
    pub(crate) fn receive<M: DeserializeOwned>(
        &mut self,
        scratch: &mut [u8],
        mut deliver: impl FnMut(Principal, Packet<M>) -> Result<(), Fault>,
    ) -> Result<bool, Fault> {
        let Some(mut intake) = self.intake.as_deref().map(Mutex::lock) else { return Ok(false) };
        let more = match intake.take_turn(scratch) {
            Ok(more) => more || self.ending,
            Err(Fault::Io(error)) if error.kind() == ErrorKind::WouldBlock => false,
            Err(fault) => return Err(self.write_error.take().map_or(fault, Fault::Io)),
        };
        let peer = intake.channel.peer;
        let bytes_max = if peer.role == Role::ReadOnly { READ_ONLY_BYTES_MAX } else { MESSAGE_BYTES_MAX };
        let is_caller = self.share.is_some();
        while let Some(packet) =
            if is_caller { intake.inbox.pop_bounded(bytes_max) } else { intake.inbox.pop() }?
        {
            deliver(peer, packet)?;
        }
        if let Some(share) = &mut self.share {
            share.set_received(intake.inbox.waiting_bytes())?;
        }
        Ok(more)
    }

    /// Queues a packet for the next [`flush`](Self::flush).
    ///
    /// A few small requests can ask for gigabytes, so a batch that has passed the limit is not queued to its
    /// end. What was left out is never missed, because the next flush ends the connection.
    pub(crate) fn push(&mut self, packet: &Packet<impl Serialize>) {
        self.has_overflowed |= self.outbox.unsent_bytes() > 2 * UNSENT_BYTES_MAX;
        if !self.has_overflowed {
            self.outbox.push(packet);
        }
    }

    /// Sends all that the socket will take.
    pub(crate) fn flush(&mut self) -> Result<(), Fault> {
        if let Some(intake) = self.intake.as_ref().filter(|_| !self.full && self.write_error.is_none()) {
            let channel = &mut intake.lock().channel;
            match self.outbox.drain(&mut *channel) {
                Ok(()) => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.full = true,
                Err(error) => {
                    self.write_error = Some(error);
                    // This makes the reading side end. If it fails, that side has ended already.
                    let _ = channel.socket.shutdown(Shutdown::Both);
                }
            }
        }
        if self.has_overflowed || self.outbox.unsent_bytes() > UNSENT_BYTES_MAX {
            return Err(Fault::Backlog);
        }
        self.share.as_mut().map_or(Ok(()), |share| share.set_unsent(self.outbox.unsent_bytes()))
    }

    pub(crate) fn is_flushed(&self) -> bool {
        self.outbox.unsent_bytes() == 0
            && self.intake.as_ref().is_none_or(|intake| intake.lock().channel.is_flushed())
    }

    /// Gives back memory that has not been needed since the last call.
    pub(crate) fn shrink(&mut self) {
        self.was_streaming = self.has_large_buffer();
        self.intake.iter().for_each(|intake| intake.lock().inbox.shrink());
        self.outbox.shrink();
    }

    /// Closes the connection, and makes the kernel too discard what it has not yet sent.
    pub(crate) fn abort(self) {
        if let Some(intake) = &self.intake {
            // The network can deliver late in any case, so the protocol does not depend on this.
            let _ = SockRef::from(&intake.lock().channel.socket).set_linger(Some(Duration::ZERO));
        }
    }
}
