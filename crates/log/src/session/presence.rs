//! For how long the servers are sure not to count this client as silent, and so not to let its advisory locks lapse.
//!
//! A lapse takes three servers that find the client absent, and five that have missed it. So four servers that are sure not to
//! say the first rule it out, and so do two that are sure not to say the second. A server can miss a client sooner than it
//! finds it absent, by restarting.

use std::ops::Range;
use std::time::Duration;

use sixfold_protocol::query::ABSENCE_QUORUM;
use sixfold_protocol::timing::{MISSED_AFTER, OPEN_REF_LEASE, surely_within};
use sixfold_protocol::{Instant, SET_SIZE, SetId, WRITE_QUORUM};

use super::Sessions;

/// For each of the two findings, the silence that it needs at least, and how many servers a lapse needs it from.
const FINDINGS: [(Duration, usize); 2] = [(OPEN_REF_LEASE, ABSENCE_QUORUM), (MISSED_AFTER, WRITE_QUORUM)];

/// For each finding, the latest unbroken time for which one server's pongs rule it out. It spans sessions and restarts.
#[derive(Default)]
pub(super) struct Presence([Range<Instant>; FINDINGS.len()]);

impl Presence {
    /// The server heard the ping at some moment between `pinged_at` and `now`.
    pub(super) fn note_pong(&mut self, pinged_at: Instant, now: Instant) {
        for (span, (silence, _)) in self.0.iter_mut().zip(FINDINGS) {
            let since = if now < span.end { span.start } else { now };
            *span = since..span.end.max(pinged_at + surely_within(silence));
        }
    }
}

impl Sessions {
    /// See [`Leader::well_known_since`](crate::Leader::well_known_since).
    pub(crate) fn well_known_since(&self, set: SetId) -> Instant {
        let mut starts: [Instant; SET_SIZE] = std::array::from_fn(|slot| {
            let [_, not_missed] = &self[set.server(slot)].presence.0;
            not_missed.start
        });
        starts.sort_unstable();
        starts[SET_SIZE - ABSENCE_QUORUM]
    }

    /// See [`Leader::present_until`](crate::Leader::present_until).
    pub(crate) fn present_until(&self, set: SetId, since: Instant) -> Instant {
        self.heard_until(set, since).max(self.ruled_out_until(1, set, since))
    }

    /// Until when four servers do not find this client absent, as they have not `since` then.
    pub(crate) fn heard_until(&self, set: SetId, since: Instant) -> Instant {
        self.ruled_out_until(0, set, since)
    }

    fn ruled_out_until(&self, finding: usize, set: SetId, since: Instant) -> Instant {
        let (_, witnesses) = FINDINGS[finding];
        let mut ends: [Instant; SET_SIZE] = std::array::from_fn(|slot| {
            let span = &self[set.server(slot)].presence.0[finding];
            if span.start <= since { span.end } else { Instant(0) }
        });
        ends.sort_unstable();
        ends[witnesses - 1]
    }
}
