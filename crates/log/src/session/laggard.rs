//! Which server of a set is its **laggard**: so much slower than the rest that two of them report it.
//!
//! Every client hears the same reports at the same moment, so all turn to the same next homes. If each judged by its own
//! pings, two homes would fight over the locks for as long as the clients disagreed.

use std::cmp::Reverse;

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
        // A server that has recovered keeps the reports of the one that limps now, and of any that has missed its trouble.
        let count = |server: &ServerId| reports.iter().filter(|it| **it == Some(*server)).count();
        let accused = reports.into_iter().flatten().filter(|it| count(it) >= REPORTS_MIN);
        let laggard = accused.min_by_key(|it| (Reverse(count(it)), *it));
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
