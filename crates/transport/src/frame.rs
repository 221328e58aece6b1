//! The buffers that turn a stream of bytes into frames, and back.
//!
//! A frame is a length in four bytes, little-endian, and then that many bytes. The memory that a connection keeps
//! follows the bytes that have arrived, and never a length that the peer merely claims.

use std::io::{self, Write};

use bytes::{Buf, BytesMut};
use tokio_util::codec::{Decoder, LengthDelimitedCodec};

use crate::Fault;

/// The most bytes in one frame, from any peer.
pub const FRAME_BYTES_MAX: usize = 32 << 20;
const LENGTH_BYTES: usize = size_of::<u32>();
/// The size of a quiet connection's buffers.
const QUIET_BYTES: usize = 4 << 10;
/// A buffer that has held this much is **streaming**: its encryption takes far longer than the machine's own work.
const STREAMING_BYTES: usize = 128 << 10;

/// Bytes that have arrived, and have not yet been taken as frames.
pub(crate) struct Inbox {
    codec: LengthDelimitedCodec,
    buffer: BytesMut,
    /// The frame that [`has_frame`](Self::has_frame) has cut from the buffer.
    next: Option<BytesMut>,
    /// The most that the buffer has held since the last [`shrink`](Self::shrink), and in the period before that.
    peak: usize,
    previous_peak: usize,
}

impl Inbox {
    pub(crate) fn new() -> Self {
        let codec =
            LengthDelimitedCodec::builder().little_endian().max_frame_length(FRAME_BYTES_MAX).new_codec();
        Self { codec, buffer: BytesMut::new(), next: None, peak: 0, previous_peak: 0 }
    }

    pub(crate) fn limit_frames(&mut self, bytes_max: usize) {
        self.codec.set_max_frame_length(bytes_max.min(FRAME_BYTES_MAX));
    }

    pub(crate) fn push(&mut self, bytes: &[u8]) {
        // Without room for the next length, the codec would start a new buffer as it cuts a frame from this one.
        self.buffer.reserve(bytes.len() + LENGTH_BYTES);
        self.buffer.extend_from_slice(bytes);
        self.peak = self.peak.max(self.buffer.len());
    }

    /// Takes the next frame, if all of it has arrived.
    pub(crate) fn pop(&mut self) -> Result<Option<BytesMut>, Fault> {
        self.has_frame().map(|_| self.next.take())
    }

    pub(crate) fn has_frame(&mut self) -> Result<bool, Fault> {
        if self.next.is_none() {
            self.next = self.codec.decode(&mut self.buffer).map_err(|_| Fault::Oversized {
                length: (&self.buffer[..]).get_u32_le(),
                limit: self.codec.max_frame_length(),
            })?;
            // The codec reserves the length that a frame claims. If that were kept, four bytes could hold 32 MiB.
            self.release_excess();
        }
        Ok(self.next.is_some())
    }

    /// The bytes that wait for the rest of their frame.
    pub(crate) fn waiting_bytes(&self) -> usize {
        self.buffer.len()
    }

    pub(crate) fn is_streaming(&self) -> bool {
        self.peak >= STREAMING_BYTES
    }

    /// Gives back memory that has not been needed since the last call.
    pub(crate) fn shrink(&mut self) {
        self.previous_peak = std::mem::replace(&mut self.peak, self.buffer.len());
        self.release_excess();
    }

    /// A buffer that grows by doubling stays under four times its peak, so a steady stream is never copied here.
    fn release_excess(&mut self) {
        if self.buffer.try_reclaim(QUIET_BYTES + 4 * self.peak.max(self.previous_peak) + 1) {
            let waiting = std::mem::replace(&mut self.buffer, BytesMut::with_capacity(QUIET_BYTES));
            self.buffer.extend_from_slice(&waiting);
        }
    }
}

/// Frames that wait to be sent.
#[derive(Default)]
pub(crate) struct Outbox {
    buffer: Vec<u8>,
    /// The bytes of the buffer before this offset have been sent.
    start: usize,
    /// The most that the buffer has held since the last [`shrink`](Self::shrink).
    peak: usize,
    /// All the bytes that have ever been sent.
    sent: u64,
}

impl Outbox {
    /// Adds a frame, whose contents `encode` appends in place. The codec's encoder would copy all file data again.
    pub(crate) fn push(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        let at = self.buffer.len();
        self.buffer.extend([0; LENGTH_BYTES]);
        encode(&mut self.buffer);
        let length = (self.buffer.len() - at - LENGTH_BYTES) as u32;
        self.buffer[at..at + LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
        self.peak = self.peak.max(self.buffer.len());
    }

    /// Writes until everything has been sent or the sink fails.
    pub(crate) fn drain(&mut self, mut sink: impl Write) -> io::Result<()> {
        let mut outcome = Ok(());
        while self.unsent_bytes() > 0 && outcome.is_ok() {
            outcome = sink.write(&self.buffer[self.start..]).map(|count| {
                self.start += count;
                self.sent += count as u64;
            });
        }
        // Never moving more bytes than have been sent keeps the cost of a long queue linear.
        if self.start >= self.unsent_bytes() {
            self.buffer.drain(..std::mem::take(&mut self.start));
        }
        outcome.and_then(|()| sink.flush())
    }

    pub(crate) fn is_streaming(&self) -> bool {
        self.peak >= STREAMING_BYTES
    }

    pub(crate) fn sent_bytes(&self) -> u64 {
        self.sent
    }

    pub(crate) fn unsent_bytes(&self) -> usize {
        self.buffer.len() - self.start
    }

    /// Gives back memory that has not been needed since the last call.
    pub(crate) fn shrink(&mut self) {
        self.buffer.shrink_to(QUIET_BYTES.max(2 * self.peak));
        self.peak = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encoded(messages: &[Vec<u8>]) -> Vec<u8> {
        let (mut outbox, mut bytes) = (Outbox::default(), Vec::new());
        messages.iter().for_each(|message| outbox.push(|buffer| buffer.extend(message)));
        outbox.drain(&mut bytes).unwrap();
        bytes
    }

    fn decoded(inbox: &mut Inbox, bytes: &[u8]) -> Result<Vec<Vec<u8>>, Fault> {
        inbox.push(bytes);
        std::iter::from_fn(|| inbox.pop().transpose()).map(|frame| Ok(frame?.to_vec())).collect()
    }

    #[test]
    fn messages_survive_being_cut_anywhere() {
        let messages = [0, 1, 4090, 70_000, 3, 300_000, 300_000, 9].map(|length| vec![b'x'; length]);
        for piece in [1, 5, 4096, 65_537, usize::MAX] {
            let (mut inbox, mut seen) = (Inbox::new(), Vec::new());
            for (index, bytes) in encoded(&messages).chunks(piece).enumerate() {
                seen.extend(decoded(&mut inbox, bytes).unwrap());
                if index % 1000 < 3 {
                    inbox.shrink();
                }
            }
            assert!(seen == messages, "in pieces of {piece}");
        }
    }

    #[test]
    fn a_claimed_length_costs_no_memory() {
        let mut inbox = Inbox::new();
        decoded(&mut inbox, &(FRAME_BYTES_MAX as u32).to_le_bytes()).unwrap();
        decoded(&mut inbox, &[0; 100]).unwrap();
        assert!(inbox.buffer.capacity() <= QUIET_BYTES);
    }

    #[test]
    fn a_steady_stream_settles_on_one_buffer() {
        for (length, at_once) in
            [200, 5000, 100_000, 262_200, 1 << 20].into_iter().flat_map(|it| [(it, 1), (it, 5)])
        {
            let (mut inbox, bytes) = (Inbox::new(), encoded(&vec![vec![7; length]; at_once]));
            let buffer_ends = Vec::from_iter((0..20).map(|_| {
                bytes.chunks(100_000).for_each(|turn| drop(decoded(&mut inbox, turn).unwrap()));
                inbox.buffer.as_ptr().addr() + inbox.buffer.capacity()
            }));
            assert!(
                buffer_ends[10..].iter().all(|&end| end == buffer_ends[10]),
                "{at_once} of {length} bytes"
            );
        }
    }

    #[test]
    fn quiet_buffers_give_their_memory_back() {
        let (mut inbox, mut outbox, mut bytes) = (Inbox::new(), Outbox::default(), Vec::new());
        outbox.push(|buffer| buffer.resize(1 << 20, b'x'));
        outbox.drain(&mut bytes).unwrap();
        decoded(&mut inbox, &bytes).unwrap();
        for _ in 0..2 {
            inbox.shrink();
            outbox.shrink();
        }
        assert_eq!((inbox.buffer.capacity(), outbox.buffer.capacity()), (QUIET_BYTES, QUIET_BYTES));
    }

    #[test]
    fn an_oversized_frame_is_refused_by_its_length() {
        assert!(matches!(decoded(&mut Inbox::new(), &[255; 4]), Err(Fault::Oversized { .. })));
    }
}
