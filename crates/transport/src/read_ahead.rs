//! Reading from a channel, which for a stream of large messages is done outside the machine's mutex.
//!
//! Receiving and decrypting are half of what a mount does for a reader. Under the mutex they would take
//! turns with answering that reader. So the network thread keeps a **tap** on each channel that brings
//! large messages, and fills its inbox first. Packets still leave an inbox only under the mutex, so the
//! machine never hears from a link that it has dropped.

use std::sync::{Arc, Weak};

use mio::{Events, Token};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::channel::{Channel, TURN_BYTES};
use crate::fault::Fault;
use crate::frame::Inbox;

/// A channel, and what has been read from it.
pub(crate) struct Intake {
    pub(crate) channel: Channel,
    pub(crate) inbox: Inbox,
    /// How a read went that was made ahead of its turn.
    ahead: Option<Result<bool, Fault>>,
    /// Whether the last turn left bytes in the socket, so that another follows without any event.
    has_more: bool,
}

/// The channels that are streaming.
pub(crate) struct Taps {
    intakes: FxHashMap<Token, Weak<Mutex<Intake>>>,
    scratch: Vec<u8>,
}

impl Intake {
    pub(crate) fn new(channel: Channel) -> Self {
        Self { channel, inbox: Inbox::default(), ahead: None, has_more: false }
    }

    /// Reads once, unless a tap has just done so. Says whether the socket may have more.
    pub(crate) fn take_turn(&mut self, scratch: &mut [u8]) -> Result<bool, Fault> {
        let read = self.ahead.take().unwrap_or_else(|| self.read(scratch));
        self.has_more = matches!(read, Ok(true));
        read
    }

    fn read(&mut self, scratch: &mut [u8]) -> Result<bool, Fault> {
        self.channel.read(scratch, |bytes| self.inbox.push(bytes))
    }

    /// Reads once, and says whether a packet still lacks bytes that the socket may have. So a fault
    /// never follows a whole packet in one turn.
    fn read_ahead(&mut self, scratch: &mut [u8]) -> bool {
        self.ahead = Some(self.read(scratch));
        matches!(self.ahead, Some(Ok(true))) && matches!(self.inbox.next_frame(), Ok(None))
    }
}

impl Taps {
    pub(crate) fn new() -> Self {
        Self { intakes: FxHashMap::default(), scratch: vec![0; TURN_BYTES] }
    }

    pub(crate) fn add(&mut self, token: Token, intake: &Arc<Mutex<Intake>>) {
        self.intakes.entry(token).or_insert_with(|| Arc::downgrade(intake));
    }

    /// Reads up to the end of a packet from each channel that is about to have a turn.
    pub(crate) fn read(&mut self, ready: &Events) {
        self.intakes.retain(|&token, intake| {
            let Some(intake) = intake.upgrade() else { return false };
            let is_ready = ready.iter().any(|event| event.token() == token && event.is_readable());
            if is_ready || intake.lock().has_more {
                // A sender needs the channel too, and can have it between two reads.
                while intake.lock().read_ahead(&mut self.scratch) {}
            }
            intake.lock().inbox.is_streaming()
        });
    }
}
