//! Reads and decrypts large messages before the network thread takes the machine's mutex.
//!
//! Receiving and decrypting are half of a mount's work for a program that streams a file. Under the mutex, that half
//! would alternate with answering the program instead of running beside it. Frames still leave a channel's inbox only
//! under the mutex, so the machine never hears from a connection that it has dropped.

use std::sync::{Arc, Weak};

use mio::Token;
use parking_lot::Mutex;
use sixfold_machine::hash::HashMap;

use crate::channel::{Channel, TURN_BYTES};
use crate::readiness::Ready;

/// The channels that have lately brought large messages.
pub(crate) struct ReadAhead {
    channels: HashMap<Token, Weak<Mutex<Channel>>>,
    scratch: Vec<u8>,
}

impl ReadAhead {
    pub(crate) fn new() -> Self {
        Self { channels: HashMap::default(), scratch: vec![0; TURN_BYTES] }
    }

    pub(crate) fn add(&mut self, token: Token, channel: &Arc<Mutex<Channel>>) {
        self.channels.entry(token).or_insert_with(|| Arc::downgrade(channel));
    }

    /// Reads up to the end of a frame from each channel that is about to have a turn.
    pub(crate) fn read(&mut self, ready: &Ready) {
        self.channels.retain(|&token, channel| {
            let Some(channel) = channel.upgrade() else { return false };
            let is_ready = ready.get(&token).is_some_and(|readiness| readiness.is_readable);
            if is_ready || channel.lock().has_more() {
                // The channel is unlocked between reads, so that a thread with something to send need not wait long.
                while channel.lock().read_ahead(&mut self.scratch) {}
            }
            channel.lock().inbox().is_streaming()
        });
    }
}
