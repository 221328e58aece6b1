//! Makes up for a clock that stands still while its virtual machine is paused.
//!
//! Every lease is counted on the client's clock, so such a client would go on as if none had run out. But a pong shows a
//! server's clock. If that has gained on ours, the client adds the difference to its own time from then on, and the stop
//! becomes an ordinary pause. So whoever cannot trust the clock waits for one pong before it answers from any cache.
//!
//! One server's clock also jumps when that server moves to another machine. So a stop counts only once a second shows it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use futures::channel::oneshot::{self, Receiver};
use sixfold_protocol::timing::{HEDGE_AFTER, OPEN_REF_LEASE};
use sixfold_protocol::{Instant, ServerId};

use super::Sessions;

/// A server's clock may gain one part in this many without being taken for a stop. Leases leave far more slack.
const DRIFT: i128 = 500;

#[derive(Default)]
pub(super) struct StoppedClock {
    is_possible: bool,
    /// Some server's clock is not this machine's own. Those that share it are paused together with this client.
    has_foreign_server: bool,
    /// What is added to the machine's clock.
    missed: Duration,
    /// What that was before the latest stops, and until when a time from before them may seem to lie ahead.
    missed_before: (Duration, Instant),
    anchors: BTreeMap<ServerId, Anchor>,
    /// The one server that has shown a stop so far, and when it first did.
    claim: Option<(ServerId, Instant)>,
    /// Every stop before this time has been made up for.
    checked_through: Instant,
    /// The checks that wait for a pong, each with the time at which it began.
    waiting: VecDeque<(Instant, oneshot::Sender<()>)>,
    /// When the last ping for them went out.
    asked_at: Instant,
    /// The server that has answered last.
    witness: Option<ServerId>,
}

#[derive(Clone, Copy)]
struct Anchor {
    /// The server's clock in its last pong.
    theirs: Instant,
    /// By how many nanoseconds that clock was then ahead of ours at most.
    lead: i128,
    /// Our time at that clock's first pong. It cannot show an earlier stop.
    since: Instant,
}

impl StoppedClock {
    pub(super) fn needs_checks(&self) -> bool {
        self.is_possible && self.has_foreign_server
    }

    /// A deadline on such a server's clock would be in time, although the permit that it rests on may have run out.
    pub(super) fn is_doubted_by(&self, server: ServerId) -> bool {
        self.claim.is_some_and(|(claimant, _)| claimant == server)
    }

    fn missed_long_before(&self, now: Instant) -> Duration {
        let (before, until) = self.missed_before;
        if now < until { before } else { self.missed }
    }

    /// Whether whatever rested on the time before an unnoticed stop has run out anyway.
    fn has_outlasted_leases(&self, now: Instant) -> bool {
        now - self.checked_through >= OPEN_REF_LEASE
    }
}

impl Sessions {
    /// Takes a server's clock from the pong to a ping of `sent_at`. Returns the time, put forward by any stop.
    pub(crate) fn compare_clocks(
        &mut self,
        server: ServerId,
        sent_at: Instant,
        theirs: Instant,
        now: Instant,
    ) -> Instant {
        let clock = &mut self.stopped_clock;
        if !clock.is_possible {
            return now;
        }
        if !clock.has_foreign_server && !(sent_at..=now).contains(&theirs) {
            clock.has_foreign_server = true;
            tracing::warn!(
                "this is a virtual machine, whose clock may stand still while it is paused, so every call waits for a \
                 server; mount with --trust-clock if it is never paused, or its clock goes on meanwhile"
            );
        }
        let lead_over = |ours: Instant| i128::from(theirs.0) - i128::from(ours.0);
        // A clock that has gone back is that of a machine which has restarted.
        let anchor = clock.anchors.get(&server).copied().filter(|anchor| anchor.theirs <= theirs);
        let expected = anchor.map(|anchor| anchor.lead + lead_over(anchor.theirs) / DRIFT);
        let stop = expected.map_or(0, |lead| (lead_over(now) - lead).max(0));
        let is_fresh_start = clock.anchors.is_empty() || clock.has_outlasted_leases(now);
        let is_witness = anchor.is_some_and(|anchor| anchor.since <= clock.checked_through);
        if stop > 0 {
            if clock.claim.get_or_insert((server, now)).0 == server {
                return now;
            }
            clock.claim = None;
        } else if let Some((moved, _)) = clock.claim.take_if(|(_, at)| is_witness && *at <= sent_at) {
            clock.anchors.remove(&moved);
        }
        // Nothing that rests on the time lasts longer, so a longer stop need not count in full.
        let counted = Duration::from_nanos(stop.min(2 * OPEN_REF_LEASE.as_nanos() as i128) as u64);
        let allowed = expected.map_or(i128::MAX, |lead| lead + stop);
        let lead = lead_over(sent_at).min(allowed) - counted.as_nanos() as i128;
        let uncounted = stop - counted.as_nanos() as i128;
        for other in clock.anchors.values_mut() {
            other.lead += uncounted;
        }
        if is_witness || is_fresh_start {
            (clock.checked_through, clock.witness) =
                (clock.checked_through.max(sent_at.min(now)), Some(server));
        }
        let since = anchor.map_or(if is_fresh_start { clock.checked_through } else { now }, |it| it.since);
        clock.anchors.insert(server, Anchor { theirs, lead, since });
        let missed_before = clock.missed_long_before(now);
        clock.missed += counted;
        if stop > 0 {
            clock.missed_before = (missed_before, now + counted + OPEN_REF_LEASE);
            // A call's deadline is reckoned from these, and must not be late even if two servers have moved at once.
            for (_, ours) in self.sessions.iter_mut().filter_map(|session| session.clocks.as_mut()) {
                *ours = *ours + counted;
            }
        }
        self.note_running(now + counted);
        now + counted
    }

    pub(crate) fn doubt_clock(&mut self) {
        self.stopped_clock.is_possible = true;
    }

    pub(crate) fn missed_time(&self) -> Duration {
        self.stopped_clock.missed
    }

    /// See [`Leader::on_own_clock`](crate::Leader::on_own_clock).
    pub(crate) fn on_own_clock(&self, end: Instant, now: Instant) -> Instant {
        end + self.stopped_clock.missed_long_before(now)
    }

    /// Returns where to wait until every stop before `now` has been made up for, unless there is no need.
    pub(crate) fn check_clock(&mut self, now: Instant) -> Option<Receiver<()>> {
        if !self.stopped_clock.needs_checks() {
            return None;
        }
        let (done, checked) = oneshot::channel();
        self.stopped_clock.waiting.push_back((now, done));
        Some(checked)
    }

    /// Ends the checks that have passed, asks for a pong for the rest, and returns when to look again.
    pub(crate) fn run_clock_checks(&mut self, now: Instant) -> Option<Instant> {
        let clock = &mut self.stopped_clock;
        let through = if clock.has_outlasted_leases(now) { now } else { clock.checked_through };
        while let Some((_, done)) = clock.waiting.pop_front_if(|(began, _)| *began <= through) {
            // A caller that has gone away needs no answer.
            _ = done.send(());
        }
        let (_, witness) = clock.waiting.front().zip(clock.witness)?;
        let (asked_at, is_answered) = (clock.asked_at, clock.asked_at <= clock.checked_through);
        let patience = self.allow_ping(HEDGE_AFTER, witness, now);
        if is_answered {
            self.ping(witness, now);
        } else if now < asked_at + patience {
            return Some(asked_at + patience);
        } else {
            for server in self.servers() {
                if self[server].is_reachable() && self[server].unanswered_since().is_none() {
                    self.ping(server, now);
                }
            }
        }
        self.stopped_clock.asked_at = now;
        Some(now + patience)
    }
}
