//! Telling clients whether there is room for new data, and if not, whether it is worth waiting for.
//!
//! The space of deleted data comes back seconds after the call that deleted it has returned. A program that deletes
//! one file to make room for the next must not be refused in between.

use std::time::Duration;

use sixfold_protocol::entry::LogEntry;
use sixfold_protocol::message::Space;
use sixfold_protocol::metadata::Life;

use crate::core::Core;

/// Long enough for an unlink to be resolved and its file collected as an orphan, or for news that a log entry is
/// committed to arrive. From then on the store knows that it has something to free.
const FREED_WITHIN: Duration = Duration::from_secs(6);

impl Core {
    pub(crate) fn space(&self) -> Space {
        let space = self.store.space();
        let is_expected = space.free_bytes == 0 && self.now < self.room_expected_by;
        Space { reclaiming: space.reclaiming || is_expected, ..space }
    }

    pub(crate) fn expect_room(&mut self) {
        self.room_expected_by = self.now + FREED_WITHIN;
    }
}

/// Whether a log entry deletes data, or is the intent to take a file's last name.
pub(crate) fn frees_space(entry: &LogEntry) -> bool {
    let metadata = &entry.change.metadata;
    match &metadata.life {
        Life::Gone => true,
        Life::Alive => !entry.change.holes.is_empty() || metadata.stripes > 0 && metadata.is_dying,
        Life::Unborn => false,
    }
}
