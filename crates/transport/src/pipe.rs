//! One connection that carries frames and never blocks. It queues what the socket cannot take yet, up to a limit.

use std::io::{self, ErrorKind};
use std::net::Shutdown;
use std::ops::Range;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use parking_lot::Mutex;
use socket2::SockRef;

use crate::frame::Outbox;
use crate::peer_limits::Share;
use crate::readiness::Readiness;
use crate::system::{is_retransmitting, least_round_trip};
use crate::{Channel, FRAME_BYTES_MAX, Fault};

/// A peer that leaves more than this unread is dropped, so that it cannot use up our memory.
pub(crate) const UNSENT_BYTES_MAX: usize = 2 * FRAME_BYTES_MAX;
/// The same for a caller. Callers are many, a buffer takes its size again while it grows, and credit bounds their streams.
const UNSENT_TO_CALLER_MAX: usize = FRAME_BYTES_MAX + FRAME_BYTES_MAX / 2;

static FRAMES_RECEIVED: AtomicU64 = AtomicU64::new(0);

/// How many messages this process has received, over all its connections.
pub fn messages_received() -> u64 {
    FRAMES_RECEIVED.load(Ordering::Relaxed)
}

#[derive(Default)]
pub(crate) struct Pipe {
    /// Absent until the handshake is over. Frames wait in the outbox meanwhile.
    channel: Option<Arc<Mutex<Channel>>>,
    outbox: Outbox,
    /// Whether a buffer was streaming at the last [`shrink`](Self::shrink).
    was_streaming: bool,
    /// A write would block now. An event from epoll will say when that changes.
    is_full: bool,
    /// The peer has closed its end, so no later event will prompt another read.
    is_ending: bool,
    /// Why a write failed. This is reported only after reading to the end, since the peer may have said why it left.
    write_error: Option<io::Error>,
    /// The outbox has been dropped for lack of room.
    has_overflowed: bool,
    /// The bytes of the replies that the peer has spent credit on, and that are not in the outbox yet.
    promised: usize,
    /// The part of a caller's limits that this connection uses. Connections that we made have none.
    share: Option<Share>,
}

impl Pipe {
    pub(crate) fn attach(&mut self, channel: Channel, registry: &Registry, token: Token) -> io::Result<()> {
        channel.socket().set_nonblocking(true)?;
        self.channel = Some(Arc::new(Mutex::new(channel)));
        self.register(registry, token)
    }

    /// Counts the bytes in this pipe's buffers against a limit from now on.
    pub(crate) fn charge_to(&mut self, share: Share) {
        self.share = Some(share);
    }

    /// The first event after this reports all that the socket is ready for already, so no readiness is missed.
    pub(crate) fn register(&self, registry: &Registry, token: Token) -> io::Result<()> {
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.descriptor().map_or(Ok(()), |socket| registry.register(&mut SourceFd(&socket), token, interest))
    }

    pub(crate) fn deregister(&self, registry: &Registry) -> io::Result<()> {
        self.descriptor().map_or(Ok(()), |socket| registry.deregister(&mut SourceFd(&socket)))
    }

    fn descriptor(&self) -> Option<RawFd> {
        self.channel.as_ref().map(|channel| channel.lock().socket().as_raw_fd())
    }

    pub(crate) fn is_attached(&self) -> bool {
        self.channel.is_some()
    }

    /// Who is at the other end, once the handshake is over.
    pub(crate) fn peer(&self) -> Option<String> {
        self.channel.as_ref().map(|channel| channel.lock().peer().into())
    }

    /// Whether the peer's kernel has failed to acknowledge what was sent.
    pub(crate) fn is_retransmitting(&self) -> bool {
        self.channel.as_ref().is_some_and(|channel| is_retransmitting(channel.lock().socket()))
    }

    pub(crate) fn least_round_trip(&self) -> Option<Duration> {
        self.channel.as_ref().map(|channel| least_round_trip(channel.lock().socket()))
    }

    /// The channel, if it has lately brought a large message.
    pub(crate) fn streaming_channel(&self) -> Option<&Arc<Mutex<Channel>>> {
        self.channel.as_ref().filter(|channel| channel.lock().inbox().is_streaming())
    }

    /// Whether a large message has passed in either direction since the [`shrink`](Self::shrink) before last.
    pub(crate) fn is_streaming(&self) -> bool {
        self.was_streaming || self.has_streaming_buffer()
    }

    fn has_streaming_buffer(&self) -> bool {
        self.outbox.is_streaming() || self.streaming_channel().is_some()
    }

    /// Notes what the socket is ready for. Returns whether there is something to receive, and whether a write can go on.
    pub(crate) fn handle_ready(&mut self, readiness: Readiness) -> (bool, bool) {
        let has_room_again = readiness.is_writable && std::mem::take(&mut self.is_full);
        self.is_ending |= readiness.is_ending;
        (self.is_ending || readiness.is_readable, has_room_again)
    }

    /// Reads once, delivers every whole frame, and returns whether the pipe needs another turn.
    pub(crate) fn receive(
        &mut self,
        scratch: &mut [u8],
        mut deliver: impl FnMut(&[u8]) -> Result<(), Fault>,
    ) -> Result<bool, Fault> {
        let Some(mut channel) = self.channel.as_deref().map(Mutex::lock) else { return Ok(false) };
        let more = match channel.take_turn(scratch) {
            Ok(more) => more || self.is_ending,
            Err(Fault::Io(error)) if error.kind() == ErrorKind::WouldBlock => false,
            Err(fault) => return Err(self.write_error.take().map_or(fault, Fault::Io)),
        };
        let mut frames = 0;
        while let Some(frame) = channel.inbox().pop()? {
            deliver(&frame)?;
            frames += 1;
        }
        FRAMES_RECEIVED.fetch_add(frames, Ordering::Relaxed);
        if let Some(share) = &mut self.share {
            share.set_received(channel.inbox().waiting_bytes())?;
        }
        Ok(more)
    }

    /// Queues a frame for the next [`flush`](Self::flush).
    ///
    /// One batch of small requests can ask for gigabytes, so the queue is dropped as soon as a frame takes it past a
    /// limit. The peer never sees a gap, because nothing more is queued, and the next flush ends the connection.
    pub(crate) fn push(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        if self.has_overflowed {
            return;
        }
        self.outbox.push(encode);
        if self.weigh().is_err() {
            (self.has_overflowed, self.outbox, self.share) = (true, Outbox::default(), None);
        }
    }

    /// Counts replies that are yet to come as if they were queued.
    pub(crate) fn set_promised(&mut self, bytes: usize) -> Result<(), Fault> {
        self.promised = bytes;
        self.weigh()
    }

    fn weigh(&mut self) -> Result<(), Fault> {
        let unsent = self.outbox.unsent_bytes();
        let shared = self.share.as_mut().map_or(Ok(()), |share| share.set_unsent(unsent + self.promised));
        // A reason would be of no use to a peer that does not read, and could not follow half a frame.
        let most = if self.share.is_some() { UNSENT_TO_CALLER_MAX } else { UNSENT_BYTES_MAX };
        if shared.is_err() || unsent > most { Err(Fault::Backlog) } else { Ok(()) }
    }

    /// How much of all that was ever queued the socket has taken, and how much that is in all.
    pub(crate) fn progress(&self) -> Range<u64> {
        self.outbox.sent_bytes()..self.outbox.sent_bytes() + self.outbox.unsent_bytes() as u64
    }

    /// Sends all that the socket will take.
    pub(crate) fn flush(&mut self) -> Result<(), Fault> {
        if let Some(channel) = self.channel.as_ref().filter(|_| !self.is_full && self.write_error.is_none()) {
            let channel = &mut *channel.lock();
            match self.outbox.drain(&mut *channel) {
                Ok(()) => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_full = true,
                Err(error) => {
                    self.write_error = Some(error);
                    // Shutting down makes the reading side reach its end. If this fails, that side has ended already.
                    let _ = channel.socket().shutdown(Shutdown::Both);
                }
            }
        }
        if self.has_overflowed { Err(Fault::Backlog) } else { self.weigh() }
    }

    pub(crate) fn is_flushed(&self) -> bool {
        self.outbox.unsent_bytes() == 0
            && self.channel.as_ref().is_none_or(|channel| channel.lock().is_flushed())
    }

    /// Gives back memory that has not been needed since the last call.
    pub(crate) fn shrink(&mut self) {
        self.was_streaming = self.has_streaming_buffer();
        self.channel.iter().for_each(|channel| channel.lock().inbox().shrink());
        self.outbox.shrink();
    }

    /// Closes the connection with a reset, so that the kernel also discards what it has not yet sent.
    pub(crate) fn abort(self) {
        if let Some(channel) = &self.channel {
            // A failure is harmless: the network can deliver late in any case, and machines must allow for that.
            let _ = SockRef::from(channel.lock().socket()).set_linger(Some(Duration::ZERO));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::peer_limits::{BUFFERED_BYTES_MAX, PeerLimits};

    /// A server queues a whole batch of replies, on all its connections, before it flushes any.
    #[test]
    fn replies_count_against_their_credential_before_any_flush() {
        const ROOM: usize = 8 << 20;
        let mut limits = PeerLimits::new(usize::MAX, crate::Memory(u64::MAX));
        let mut pipes = [(); 9].map(|()| Pipe { share: limits.admit(1, false).ok(), ..Pipe::default() });
        pipes[0].set_promised(BUFFERED_BYTES_MAX - ROOM).unwrap();
        for pipe in &mut pipes[1..] {
            (0..6).for_each(|_| pipe.push(|buffer| buffer.resize(buffer.len() + (1 << 20), 7)));
        }
        assert!(pipes.iter().map(|pipe| pipe.outbox.unsent_bytes()).sum::<usize>() <= ROOM);
        assert!(pipes[1].flush().is_ok() && pipes[2].flush().is_err());
    }
}
