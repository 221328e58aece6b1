//! For how long a server is sure not to count this client as silent, and so not to let its advisory locks lapse.

use std::ops::Range;

use sixfold_protocol::timing::{OPEN_REF_LEASE, surely_within};
use sixfold_protocol::{Instant, SET_SIZE, SetId, WRITE_QUORUM};

use super::Sessions;

/// The latest unbroken time for which pongs show that. It spans sessions and restarts, as the server's own count does.
#[derive(Default)]
pub(super) struct Presence(Range<Instant>);

impl Presence {
    /// The server heard the ping at some moment between `pinged_at` and `now`.
    pub(super) fn note_pong(&mut self, pinged_at: Instant, now: Instant) {
        let since = if now < self.0.end { self.0.start } else { now };
        self.0 = since..self.0.end.max(pinged_at + surely_within(OPEN_REF_LEASE));
    }
}

impl Sessions {
    /// See [`Leader::present_until`](crate::Leader::present_until).
    pub(crate) fn present_until(&self, set: SetId, since: Instant) -> Instant {
        let mut ends = [Instant(0); SET_SIZE];
        for server in set.servers().filter(|&server| self[server].presence.0.start <= since) {
            ends[server.slot()] = self[server].presence.0.end;
        }
        ends.sort_unstable();
        ends[WRITE_QUORUM - 1]
    }
}
