//! Explains slow calls in the log.
//!
//! Nothing is recorded on the commit path. At each tick, a busy inode works out what each of its calls is waiting for, and
//! a call that has outlived a tick or two adds that to its [`Trace`]. So a quick call costs nothing, and the times in a
//! trace are exact to one tick.

use std::fmt;
use std::time::Duration;

use sixfold_protocol::timing::{SLOW_REQUEST, STUCK_AFTER, TICK_GAP_MAX};
use sixfold_protocol::{ClientId, InodeId, Instant, OpId, SET_SIZE, ServerId};

/// A trace tells this many waits apart, and adds up the rest.
const WAITS_MAX: usize = 8;
/// An outage makes every call slow, so only this many are logged in each period.
const LINES_MAX: u32 = 10;
/// A client logs a limited number of slow calls in this time.
const SLOW_LINES_PERIOD: Duration = Duration::from_secs(10);

/// What a call is waiting for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Wait {
    /// Something within this client.
    Local(&'static str),
    /// A step of the protocol, and the servers that it waits for.
    Servers(&'static str, [Option<ServerId>; SET_SIZE]),
    /// An unfinished transaction, whose id names its client.
    Transaction(OpId),
}

impl Wait {
    /// A `step` that waits for those of an inode's servers whose slots are `awaited`.
    pub(crate) fn on(step: &'static str, inode: InodeId, awaited: impl Fn(usize) -> bool) -> Self {
        Self::Servers(step, std::array::from_fn(|slot| awaited(slot).then(|| inode.set().server(slot))))
    }
}

impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Local(step) => f.write_str(step),
            Self::Servers(step, servers) => {
                write!(f, "{step} servers {:?}", Vec::from_iter(servers.iter().flatten()))
            }
            Self::Transaction(tx) => {
                write!(f, "blocked by a transaction or the pages of client {}", tx.client)
            }
        }
    }
}

/// Where one call's time has gone.
pub(crate) struct Trace {
    inode: InodeId,
    op: &'static str,
    client: ClientId,
    began_at: Instant,
    recorded_to: Instant,
    stuck_at: Instant,
    /// In the order of their first occurrence: each wait, its total time, and how often the call has come to it.
    waits: Vec<(Wait, Duration, u32)>,
    latest: usize,
}

impl Trace {
    pub(crate) fn new(inode: InodeId, op: &'static str, client: ClientId, began_at: Instant) -> Self {
        let stuck_at = began_at + STUCK_AFTER;
        Self {
            inode,
            op,
            client,
            began_at,
            recorded_to: began_at,
            stuck_at,
            waits: Vec::new(),
            latest: usize::MAX,
        }
    }

    /// Puts the time since the last record down to `wait`.
    pub(crate) fn add(&mut self, wait: Wait, now: Instant) {
        let is_new = self.waits.iter().all(|(other, ..)| *other != wait);
        let wait = if is_new && self.waits.len() >= WAITS_MAX { Wait::Local("other waits") } else { wait };
        let index = self.waits.iter().position(|(other, ..)| *other == wait).unwrap_or_else(|| {
            self.waits.push((wait, Duration::ZERO, 0));
            self.waits.len() - 1
        });
        let (_, total, times) = &mut self.waits[index];
        *total += now - std::mem::replace(&mut self.recorded_to, now);
        *times += u32::from(std::mem::replace(&mut self.latest, index) != index);
    }

    /// Records what a tick has found, and logs the call if it is stuck.
    pub(crate) fn sample(&mut self, log: &mut SlowLog, wait: Wait, now: Instant) {
        let was_stopped = now - self.recorded_to > TICK_GAP_MAX;
        self.add(if was_stopped { Wait::Local("this process was not running") } else { wait }, now);
        if now >= self.stuck_at {
            self.stuck_at = now + (now - self.began_at);
            log.write(self, "still waiting", now);
        }
    }

    /// Logs the call if it was slow.
    pub(crate) fn end(&self, log: &mut SlowLog, outcome: &str, now: Instant) {
        if now - self.began_at >= SLOW_REQUEST {
            log.write(self, outcome, now);
        }
    }
}

impl fmt::Display for Trace {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for (index, (wait, total, times)) in self.waits.iter().enumerate() {
            write!(f, "{}{:.2} s {wait}", if index == 0 { "" } else { "; " }, total.as_secs_f32())?;
            if *times > 1 {
                write!(f, " ({times} times)")?;
            }
        }
        Ok(())
    }
}

/// Writes traces to the log at a bounded rate.
#[derive(Default)]
pub(crate) struct SlowLog {
    period_ends_at: Instant,
    lines: u32,
    /// The slow calls that have gone unlogged since the last line.
    skipped: u64,
}

impl SlowLog {
    pub(crate) fn write(&mut self, trace: &Trace, outcome: &str, now: Instant) {
        if now >= self.period_ends_at {
            (self.period_ends_at, self.lines) = (now + SLOW_LINES_PERIOD, 0);
        }
        if self.lines == LINES_MAX {
            return self.skipped += 1;
        }
        self.lines += 1;
        let skipped = Some(std::mem::take(&mut self.skipped)).filter(|skipped| *skipped > 0);
        let (Trace { inode, op, client, .. }, took) = (trace, (now - trace.began_at).as_secs_f32());
        tracing::warn!(%inode, %op, %client, skipped, "slow request, {outcome} after {took:.2} s: {trace}");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(50);

    /// Samples one wait at each tick.
    fn trace(log: &mut SlowLog, waits: impl IntoIterator<Item = Wait>) -> Trace {
        let mut trace = Trace::new(InodeId::ROOT, "write", ClientId(1), Instant(0));
        waits.into_iter().for_each(|wait| trace.sample(log, wait, trace.recorded_to + TICK));
        trace
    }

    fn fetching_from(slot: usize) -> Wait {
        Wait::on("fetching from", InodeId::ROOT, |other| other == slot)
    }

    #[test]
    fn a_trace_adds_up_the_waits_that_come_again() {
        let (log, blocked) =
            (&mut SlowLog::default(), Wait::Transaction(OpId { client: ClientId(7), counter: 1 }));
        let mut trace = trace(log, [fetching_from(2), fetching_from(2), blocked, fetching_from(2)]);
        trace.sample(log, blocked, trace.recorded_to + Duration::from_secs(3));
        let expected = "0.15 s fetching from servers [2] (2 times); \
            0.05 s blocked by a transaction or the pages of client 0000000000000007; 3.00 s this process was not running";
        assert_eq!(trace.to_string(), expected);
    }

    #[test]
    fn a_trace_is_bounded() {
        let waits = (0..100).map(|counter| Wait::Transaction(OpId { client: ClientId(7), counter }));
        assert!(trace(&mut SlowLog::default(), waits).to_string().ends_with("; 4.60 s other waits"));
    }

    #[test]
    fn a_call_is_logged_only_if_it_is_slow_or_stuck() {
        for (ticks, lines_before_the_end, lines) in [(19, 0, 0), (20, 0, 1), (201, 1, 2)] {
            let log = &mut SlowLog::default();
            let trace = trace(log, vec![fetching_from(0); ticks]);
            assert_eq!(log.lines, lines_before_the_end);
            trace.end(log, "done", trace.recorded_to);
            assert_eq!(log.lines, lines);
        }
    }

    #[test]
    fn an_outage_does_not_flood_the_log() {
        let log = &mut SlowLog::default();
        let trace = trace(log, vec![fetching_from(0); 20]);
        (0..100).for_each(|_| trace.end(log, "failed", trace.recorded_to));
        assert_eq!((log.lines, log.skipped), (LINES_MAX, 90));
        trace.end(log, "failed", trace.recorded_to + SLOW_LINES_PERIOD);
        assert_eq!((log.lines, log.skipped), (1, 0));
    }
}
