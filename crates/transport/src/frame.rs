//! Messages as a row of bytes, and back.
//!
//! Every packet is a frame: its length in four bytes, little-endian, then its encoding.
//!
//! Memory follows the bytes that have arrived, never a length that the peer claims.

use std::io::{self, Write};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sixfold_protocol::wire::{self, MESSAGE_BYTES_MAX};

use crate::Volume;
use crate::fault::Fault;

const LENGTH_BYTES: usize = size_of::<u32>();
/// The size of a quiet connection's buffers.
const QUIET_BYTES: usize = 4 << 10;
/// Encrypting and copying this much takes far longer than the machine does over any message.
const STREAMING_BYTES: usize = 128 << 10;

/// What travels in a frame.
#[derive(Serialize, Deserialize)]
pub(crate) enum Packet<M> {
    /// For the machine at the other end.
    Message(M),
    /// The newest description of the volume that the sender has.
    Volume(Volume),
}

/// Bytes that have arrived. Those before `start` have been decoded.
#[derive(Default)]
pub(crate) struct Inbox {
    buffer: Vec<u8>,
    start: usize,
    /// The most that it has held since the last [`shrink`](Self::shrink).
    peak: usize,
}

impl Inbox {
    pub(crate) fn push(&mut self, bytes: &[u8]) {
        self.buffer.drain(..std::mem::take(&mut self.start));
        self.buffer.extend_from_slice(bytes);
        self.peak = self.peak.max(self.buffer.len());
    }

    /// The next packet, if all of it is here.
    pub(crate) fn pop<T: DeserializeOwned>(&mut self) -> Result<Option<T>, Fault> {
        let Some(encoding) = self.next_frame()? else { return Ok(None) };
        let packet = wire::decode(encoding)?;
        self.start += LENGTH_BYTES + encoding.len();
        Ok(Some(packet))
    }

    /// Like [`pop`](Self::pop), from a caller that may send `bytes_max` in one packet.
    pub(crate) fn pop_bounded<T: DeserializeOwned>(&mut self, bytes_max: usize) -> Result<Option<T>, Fault> {
        let Some(encoding) = self.next_frame_within(bytes_max)? else { return Ok(None) };
        let packet = wire::decode_bounded(encoding)?;
        self.start += LENGTH_BYTES + encoding.len();
        Ok(Some(packet))
    }

    /// The next packet's encoding, if all of it is here.
    pub(crate) fn next_frame(&self) -> Result<Option<&[u8]>, Fault> {
        self.next_frame_within(MESSAGE_BYTES_MAX)
    }

    fn next_frame_within(&self, limit: usize) -> Result<Option<&[u8]>, Fault> {
        let Some((length, rest)) = self.buffer[self.start..].split_first_chunk() else { return Ok(None) };
        let length = u32::from_le_bytes(*length) as usize;
        if length > limit {
            return Err(Fault::Oversized { length, limit });
        }
        Ok(rest.get(..length))
    }

    /// The bytes that wait for the rest of their packet.
    pub(crate) fn waiting_bytes(&self) -> usize {
        self.buffer.len() - self.start
    }

    /// Whether it has lately held a large message.
    pub(crate) fn is_streaming(&self) -> bool {
        self.peak >= STREAMING_BYTES
    }

    /// Gives back memory that has not been needed since the last call.
    pub(crate) fn shrink(&mut self) {
        self.push(&[]);
        self.buffer.shrink_to(QUIET_BYTES.max(2 * self.peak));
        self.peak = 0;
    }
}

/// Bytes to send. Those before `start` have gone.
#[derive(Default)]
pub(crate) struct Outbox {
    buffer: Vec<u8>,
    start: usize,
    /// The most that it has held since the last [`shrink`](Self::shrink).
    peak: usize,
}

impl Outbox {
    pub(crate) fn push(&mut self, message: &impl Serialize) {
        let at = self.buffer.len();
        self.buffer.extend([0; LENGTH_BYTES]);
        wire::encode_into(message, &mut self.buffer);
        let length = (self.buffer.len() - at - LENGTH_BYTES) as u32;
        self.buffer[at..at + LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
        self.peak = self.peak.max(self.buffer.len());
    }

    /// Writes until all has gone or the sink fails.
    pub(crate) fn drain(&mut self, mut sink: impl Write) -> io::Result<()> {
        let mut outcome = Ok(());
        while self.unsent_bytes() > 0 && outcome.is_ok() {
            outcome = sink.write(&self.buffer[self.start..]).map(|count| self.start += count);
        }
        // Moving no more than has been sent keeps the cost of a long queue linear.
        if self.start >= self.unsent_bytes() {
            self.buffer.drain(..std::mem::take(&mut self.start));
        }
        outcome.and_then(|()| sink.flush())
    }

    /// Whether it has lately held a large message.
    pub(crate) fn is_streaming(&self) -> bool {
        self.peak >= STREAMING_BYTES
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

    fn encoded(messages: &[String]) -> Vec<u8> {
        let (mut outbox, mut bytes) = (Outbox::default(), Vec::new());
        messages.iter().for_each(|message| outbox.push(message));
        outbox.drain(&mut bytes).unwrap();
        bytes
    }

    fn decoded(inbox: &mut Inbox, bytes: &[u8]) -> Result<Vec<String>, Fault> {
        inbox.push(bytes);
        std::iter::from_fn(|| inbox.pop().transpose()).collect()
    }

    #[test]
    fn messages_survive_being_cut_anywhere() {
        let messages = [0, 1, 4090, 70_000, 3, 300_000, 300_000, 9].map(|length| "x".repeat(length));
        for piece in [1, 5, 4096, 65_537, usize::MAX] {
            let (mut inbox, mut seen) = (Inbox::default(), Vec::new());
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
        let mut inbox = Inbox::default();
        decoded(&mut inbox, &(MESSAGE_BYTES_MAX as u32).to_le_bytes()).unwrap();
        decoded(&mut inbox, &[0; 100]).unwrap();
        assert!(inbox.buffer.capacity() <= QUIET_BYTES);
    }

    #[test]
    fn quiet_buffers_give_their_memory_back() {
        let (mut inbox, mut outbox, mut bytes) = (Inbox::default(), Outbox::default(), Vec::new());
        outbox.push(&"x".repeat(1 << 20));
        outbox.drain(&mut bytes).unwrap();
        decoded(&mut inbox, &bytes).unwrap();
        for _ in 0..2 {
            inbox.shrink();
            outbox.shrink();
        }
        assert_eq!((inbox.buffer.capacity(), outbox.buffer.capacity()), (QUIET_BYTES, QUIET_BYTES));
    }

    #[test]
    fn each_violation_is_named() {
        let violation = |bytes: &[u8]| decoded(&mut Inbox::default(), bytes).unwrap_err();
        assert!(matches!(violation(&[255; 4]), Fault::Oversized { .. }));
        assert!(matches!(violation(&[1, 0, 0, 0, 9]), Fault::Malformed(_)));
    }
}
