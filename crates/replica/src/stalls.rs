//! The log lines that explain a slow request.
//!
//! Each part of the server looks at its own waits on the tick, and reports a long one once, while its cause can still
//! be seen. So a quick request costs nothing, and a wait that its client gives up on is explained too.

use std::time::Duration;

use sixfold_protocol::Instant;
use sixfold_protocol::timing::SLOW_WAIT;

const LINES_MAX: u64 = 10;
/// A server logs a limited number of slow waits of each kind in this time.
const SLOW_WAITS_PERIOD: Duration = Duration::from_secs(10);

/// What has waited. Each kind has its own allowance, because one stuck sync delays thousands of requests, and their
/// lines must not crowd out the line about the sync.
#[derive(Clone, Copy)]
pub(crate) enum Wait {
    Lock,
    Entry,
    Sync,
    Read,
}

/// Logs long waits at a bounded rate.
#[derive(Default)]
pub(crate) struct Stalls {
    allowances: [Allowance; 4],
}

#[derive(Default)]
struct Allowance {
    ends_at: Instant,
    lines: u64,
    /// How many waits have gone unreported since the last line.
    skipped: u64,
}

pub(crate) fn is_slow(waited: Duration) -> bool {
    waited >= SLOW_WAIT
}

impl Stalls {
    /// Logs one line, if the allowance has room for it. Only then is `explain` called.
    pub(crate) fn report(&mut self, wait: Wait, now: Instant, explain: impl FnOnce() -> String) {
        let allowance = &mut self.allowances[wait as usize];
        if now >= allowance.ends_at {
            (allowance.ends_at, allowance.lines) = (now + SLOW_WAITS_PERIOD, 0);
        }
        allowance.lines += 1;
        if allowance.lines > LINES_MAX {
            allowance.skipped += 1;
        } else {
            let skipped = Some(std::mem::take(&mut allowance.skipped)).filter(|count| *count > 0);
            tracing::warn!(skipped, "{}", explain());
        }
    }
}
