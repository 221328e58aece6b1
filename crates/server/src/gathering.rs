//! Spaces a busy server's syncs, so that each serves more records.
//!
//! Group commit batches only what arrives during a sync, and a fast disk leaves little time for that. Each
//! sync then costs more processor time than all the rest of its one or two records. So the more writers there
//! have just been, the longer a sync waits after the one before. A few writers never wait, because they would
//! mostly be waiting for themselves.

use std::time::Duration;

use rustc_hash::FxHashSet;
use sixfold_proto::Instant;
use sixfold_proto::machine::LinkId;

/// Writers are counted over this long.
const WINDOW: Duration = Duration::from_millis(50);
const WRITERS_FREE: usize = 8;
const GAP_FOR_EACH: Duration = Duration::from_micros(75);
const GAP_MAX: Duration = Duration::from_micros(1500);

#[derive(Default)]
pub(crate) struct Gathering {
    writers: FxHashSet<LinkId>,
    /// How many there were in the window before.
    writers_before: usize,
    window_ends_at: Instant,
    /// No sync begins before this.
    pub(crate) until: Instant,
}

impl Gathering {
    pub(crate) fn note_record(&mut self, writer: LinkId, now: Instant) {
        if now >= self.window_ends_at {
            self.writers_before = if now - self.window_ends_at < WINDOW { self.writers.len() } else { 0 };
            self.writers.clear();
            self.window_ends_at = now + WINDOW;
        }
        self.writers.insert(writer);
    }

    pub(crate) fn note_sync(&mut self, now: Instant) {
        let crowd = self.writers.len().max(self.writers_before).saturating_sub(WRITERS_FREE);
        self.until = now + GAP_MAX.min(GAP_FOR_EACH * crowd as u32);
    }
}
