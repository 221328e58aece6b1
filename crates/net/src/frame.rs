//! Messages as a row of bytes, and back.
//!
//! Each direction begins with a preamble: eight bytes of magic and the version. After that, every
//! message is a frame: its length in four bytes, then its encoding. Numbers are little-endian.
//!
//! Memory follows the bytes that have arrived, never a length that the peer claims.

use std::io::{self, Read, Write};

use serde::Serialize;
use serde::de::DeserializeOwned;
use sixfold_proto::wire::{self, MESSAGE_BYTES_MAX, Malformed, VERSION};

const MAGIC: &[u8; 8] = b"sixfold\n";
const PREAMBLE_BYTES: usize = MAGIC.len() + size_of::<u32>();
const LENGTH_BYTES: usize = size_of::<u32>();

/// The size of a quiet connection's buffers.
const QUIET_BYTES: usize = 4 << 10;
/// The most bytes of small messages that one connection delivers before the others have their turn.
const TURN_BYTES: usize = 64 << 10;

/// How a peer broke the rules.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Violation {
    #[error("the peer does not speak Sixfold's protocol")]
    Stranger,
    #[error("the peer speaks version {0} of the protocol, and this program version {VERSION}")]
    Version(u32),
    #[error("a message claims {0} bytes, and the limit is {MESSAGE_BYTES_MAX}")]
    Oversized(usize),
    #[error(transparent)]
    Malformed(#[from] Malformed),
}

/// Bytes that have arrived. Those in `start..end` are not yet decoded.
#[derive(Default)]
pub(crate) struct Inbox {
    buffer: Vec<u8>,
    start: usize,
    end: usize,
    greeted: bool,
    /// The most that it has held since the last [`shrink`](Self::shrink).
    peak: usize,
}

impl Inbox {
    /// Reads once, and says whether the source may have more. A short read shows that it has not, which
    /// saves the call that would only fail.
    pub(crate) fn fill(&mut self, mut source: impl Read) -> io::Result<bool> {
        if self.start > 0 {
            self.buffer.copy_within(self.start..self.end, 0);
            (self.start, self.end) = (0, self.end - self.start);
        }
        // Stopping just past a large frame leaves little to move to the front next time.
        let wanted = TURN_BYTES.max(self.claimed_length().unwrap_or(0).saturating_add(QUIET_BYTES));
        let size = wanted.min(2 * self.peak).max(QUIET_BYTES);
        if size > self.buffer.len() {
            self.buffer.resize(size, 0);
        }
        let limit = wanted.min(self.buffer.len());
        match source.read(&mut self.buffer[self.end..limit])? {
            0 => return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the peer closed the connection")),
            count => self.end += count,
        }
        self.peak = self.peak.max(self.end);
        Ok(self.end == limit)
    }

    /// The next message, if all of it is here. Take them all before the next [`fill`](Self::fill).
    pub(crate) fn pop<T: DeserializeOwned>(&mut self) -> Result<Option<T>, Violation> {
        if !self.greeted {
            self.check_preamble()?;
        }
        let Some(length) = self.claimed_length() else { return Ok(None) };
        if length > MESSAGE_BYTES_MAX {
            return Err(Violation::Oversized(length));
        }
        let Some(encoding) = self.unread()[LENGTH_BYTES..].get(..length) else { return Ok(None) };
        let message = wire::decode(encoding)?;
        self.start += LENGTH_BYTES + length;
        Ok(Some(message))
    }

    /// Gives back memory that has not been needed since the last call.
    pub(crate) fn shrink(&mut self) {
        self.buffer.truncate(QUIET_BYTES.max(2 * self.peak));
        self.buffer.shrink_to_fit();
        self.peak = self.end;
        if self.start == self.end {
            (self.start, self.end, self.peak) = (0, 0, 0);
        }
    }

    fn unread(&self) -> &[u8] {
        &self.buffer[self.start..self.end]
    }

    fn claimed_length(&self) -> Option<usize> {
        self.unread().first_chunk().filter(|_| self.greeted).map(|bytes| u32::from_le_bytes(*bytes) as usize)
    }

    fn check_preamble(&mut self) -> Result<(), Violation> {
        let unread = self.unread();
        if unread.iter().zip(MAGIC).any(|(got, expected)| got != expected) {
            return Err(Violation::Stranger);
        }
        let Some(version) = unread.get(MAGIC.len()..).and_then(<[u8]>::first_chunk) else { return Ok(()) };
        match u32::from_le_bytes(*version) {
            VERSION => (self.greeted, self.start) = (true, self.start + PREAMBLE_BYTES),
            other => return Err(Violation::Version(other)),
        }
        Ok(())
    }
}

/// Bytes to send. Those before `start` have gone.
pub(crate) struct Outbox {
    buffer: Vec<u8>,
    start: usize,
    /// The most that it has held since the last [`shrink`](Self::shrink).
    peak: usize,
}

impl Default for Outbox {
    fn default() -> Self {
        Self { buffer: [MAGIC.as_slice(), &VERSION.to_le_bytes()].concat(), start: 0, peak: 0 }
    }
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
        while self.unsent_bytes() > 0 {
            self.start += sink.write(&self.buffer[self.start..])?;
            // Moving no more than has been sent keeps the cost of a long queue linear.
            if self.start >= self.unsent_bytes() {
                self.buffer.drain(..self.start);
                self.start = 0;
            }
        }
        Ok(())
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

    fn decoded(inbox: &mut Inbox, mut bytes: &[u8]) -> Result<Vec<String>, Violation> {
        let mut messages = Vec::new();
        while !bytes.is_empty() {
            inbox.fill(&mut bytes).unwrap();
            while let Some(message) = inbox.pop()? {
                messages.push(message);
            }
        }
        Ok(messages)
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
        decoded(&mut inbox, &[encoded(&[]), (MESSAGE_BYTES_MAX as u32).to_le_bytes().into()].concat())
            .unwrap();
        decoded(&mut inbox, &[0; 100]).unwrap();
        assert_eq!(inbox.buffer.capacity(), QUIET_BYTES);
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
        let violation = |parts: &[&[u8]]| decoded(&mut Inbox::default(), &parts.concat()).unwrap_err();
        assert!(matches!(violation(&[b"GET"]), Violation::Stranger));
        assert!(matches!(violation(&[MAGIC, &[0; 4]]), Violation::Version(0)));
        assert!(matches!(violation(&[&encoded(&[]), &[255; 4]]), Violation::Oversized(_)));
        assert!(matches!(violation(&[&encoded(&[]), &[1, 0, 0, 0, 9]]), Violation::Malformed(_)));
    }
}
