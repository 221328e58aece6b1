//! Which server of a set is its **laggard**: so much slower than the rest that two of them report it.
//!
//! Every client hears the same reports at the same moment, so all turn to the same next homes. If each judged by its own
//! pings, two homes would fight over the locks for as long as the clients disagreed.

use sixfold_protocol::timing::LAGGARD_RETURNS_AFTER;
use sixfold_protocol::{Instant, SET_SIZE, ServerId, WRITE_QUORUM};

/// A home's writes can do without one slow link, but not without two. One report alone may be the reporter's own fault.
const REPORTS_MIN: usize = SET_SIZE - WRITE_QUORUM + 1;

/// The verdict on one set.
#[derive(Clone, Copy, Default)]
pub(super) struct Verdict {
    laggard: Option<ServerId>,
    /// The laggard before that, if there was one.
    former: Option<ServerId>,
    changed_at: Instant,
}

impl Verdict {
    /// Counts what each server of the set `reports`.
    pub(super) fn review(&mut self, reports: [Option<ServerId>; SET_SIZE], now: Instant) {
        let is_laggard = |report: &_| reports.iter().filter(|other| *other == report).count() >= REPORTS_MIN;
        let laggard = reports.into_iter().filter(is_laggard).flatten().min();
        if laggard != self.laggard {
            *self = Self { laggard, former: self.laggard, changed_at: now };
        }
    }

    /// The laggard, and since when it has been that.
    pub(super) fn laggard(&self) -> Option<(ServerId, Instant)> {
        Some((self.laggard?, self.changed_at))
    }

    /// Whether a server's home should get no calls. A former laggard's home needs a moment to get its leases back.
    pub(super) fn passes_over(&self, server: ServerId, now: Instant) -> bool {
        self.laggard == Some(server)
            || self.former == Some(server) && now - self.changed_at < LAGGARD_RETURNS_AFTER
    }
}
