//! Makes up for a clock that stands still while its virtual machine is paused.
//!
//! Every lease is counted on the client's clock, so such a client would go on as if none had run out. But a pong shows a
//! server's clock. If that has gained on ours, the client adds the difference to its own time from then on, and the stop
//! becomes an ordinary pause. So whoever cannot trust the clock waits for one pong before it answers from any cache.
//!
//! One server's clock also jumps when that server moves to another machine. So a stop counts only once a second shows it.
//! A server on the client's own machine is paused with it, so its pong counts only if no set can write without that machine.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use futures::channel::oneshot::{self, Receiver};
use sixfold_protocol::timing::{HEDGE_AFTER, OPEN_REF_LEASE};
use sixfold_protocol::{InodeId, Instant, READ_QUORUM, SET_SIZE, ServerId, WRITE_QUORUM};

use super::Sessions;

/// A server's clock may gain one part in this many without being taken for a stop. Leases leave far more slack.
const DRIFT: i128 = 500;

#[derive(Default)]
pub(super) struct StoppedClock {
    is_possible: bool,
    /// The servers whose clocks are not this machine's own.
    foreign: BTreeSet<ServerId>,
    /// What is added to the machine's clock.
    missed: Duration,
    /// The whole length of the stops that have not been [taken](Sessions::take_stops) yet.
    stops: Duration,
    /// What `missed` was before the latest stops, and until when a time from before them may seem to lie ahead.
    missed_before: (Duration, Instant),
    /// When that has last grown.
    made_up_at: Instant,
    anchors: BTreeMap<ServerId, Anchor>,
    /// The one server that has shown a stop so far, and when it first did.
    claim: Option<(ServerId, Instant)>,
    /// Every stop before this time has been made up for.
    checked_through: Instant,
    /// The checks that wait for a pong, each with the time at which it began.
    waiting: VecDeque<(Instant, oneshot::Sender<()>)>,
    /// In a server, the inodes whose calls wait for a pong.
    waiting_inodes: BTreeSet<InodeId>,
    /// When the last check began.
    wanted_through: Instant,
    /// When the last ping for them went out.
    asked_at: Instant,
    /// The server that was the first to answer the last pings.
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
        self.is_possible && !self.foreign.is_empty()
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

    /// Whether so many servers are paused with this client that no set could change meanwhile.
    fn stops_every_set(&self) -> bool {
        let is_here = |server: &ServerId| self.anchors.contains_key(server) && !self.foreign.contains(server);
        self.foreign
            .iter()
            .all(|server| server.set().servers().filter(is_here).count() > SET_SIZE - WRITE_QUORUM)
    }

    /// The checks that began up to this time have passed.
    fn passed_through(&self, now: Instant) -> Instant {
        if self.needs_checks() && !self.has_outlasted_leases(now) { self.checked_through } else { now }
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
        let was_alone = clock.foreign.is_empty();
        let is_new = !(sent_at..=now).contains(&(theirs + clock.missed)) && clock.foreign.insert(server);
        if is_new && was_alone {
            tracing::warn!(
                "this is a virtual machine, whose clock may stand still while it is paused, so every call waits for a \
                 server; give --trust-clock if it is never paused, or its clock goes on meanwhile"
            );
        }
        let can_tell = clock.foreign.contains(&server)
            || clock.foreign.is_empty()
            || Some(server) != self.config.host && clock.stops_every_set();
        let lead_over = |ours: Instant| i128::from(theirs.0) - i128::from(ours.0);
        // A clock that has gone back is that of a machine which has restarted.
        let anchor = clock.anchors.get(&server).copied().filter(|anchor| anchor.theirs <= theirs);
        let expected = anchor.map(|anchor| anchor.lead + lead_over(anchor.theirs) / DRIFT);
        let stop = expected.map_or(0, |lead| (lead_over(now) - lead).max(0));
        // A server has no lock that could rest on the time before it has heard from a quorum.
        let had_no_lock = is_new && self.config.host.is_some() && clock.foreign.len() < READ_QUORUM;
        let is_first = (was_alone || had_no_lock) && !clock.anchors.contains_key(&server);
        let is_fresh_start = can_tell && (is_first || clock.has_outlasted_leases(now));
        let is_witness = can_tell && anchor.is_some_and(|anchor| anchor.since <= clock.checked_through);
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
        if (is_witness || is_fresh_start) && sent_at.min(now) > clock.checked_through {
            (clock.checked_through, clock.witness) = (sent_at.min(now), Some(server));
        }
        let since = anchor.map_or(if is_fresh_start { clock.checked_through } else { now }, |it| it.since);
        clock.anchors.insert(server, Anchor { theirs, lead, since });
        let missed_before = clock.missed_long_before(now);
        clock.missed += counted;
        clock.stops += Duration::from_nanos(stop as u64);
        if stop > 0 {
            clock.missed_before = (missed_before, now + counted + OPEN_REF_LEASE);
            clock.made_up_at = now + counted;
            // A call's deadline is reckoned from these, and must not be late even if two servers have moved at once.
            for (_, ours) in self.sessions.iter_mut().filter_map(|session| session.clocks.as_mut()) {
                *ours = *ours + counted;
            }
        }
        self.note_running(now + counted);
        now + counted
    }

    /// For how long the clock has been found to have stood still, since this was last asked.
    pub(crate) fn take_stops(&mut self) -> Duration {
        std::mem::take(&mut self.stopped_clock.stops)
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
        self.begin_clock_check(now);
        Some(checked)
    }

    /// Asks for a pong that shows every stop before `time`.
    pub(crate) fn begin_clock_check(&mut self, time: Instant) {
        self.stopped_clock.wanted_through = self.stopped_clock.wanted_through.max(time);
    }

    /// The latest arrival of a call that may be answered from the cache. Only a server's clients are held back so, since a
    /// mount checks before each request.
    pub(crate) fn clock_checked_through(&self, now: Instant) -> Instant {
        if self.config.host.is_some() { self.stopped_clock.passed_through(now) } else { now }
    }

    /// Whether a read lease can be counted from this time. It would last too long from one that lacks a stop.
    pub(crate) fn may_lease_from(&self, time: Instant, now: Instant) -> bool {
        (self.stopped_clock.made_up_at..=self.clock_checked_through(now)).contains(&time)
    }

    /// Has an inode woken by the next pong, for a call that arrived at `time`.
    pub(crate) fn await_clock_check(&mut self, inode: InodeId, time: Instant) {
        self.stopped_clock.waiting_inodes.insert(inode);
        self.begin_clock_check(time);
    }

    pub(crate) fn take_inodes_awaiting_clock(&mut self) -> BTreeSet<InodeId> {
        std::mem::take(&mut self.stopped_clock.waiting_inodes)
    }

    /// Ends the checks that have passed, asks for a pong for the rest, and returns when to look again.
    pub(crate) fn run_clock_checks(&mut self, now: Instant) -> Option<Instant> {
        let clock = &mut self.stopped_clock;
        let through = clock.passed_through(now);
        while let Some((_, done)) = clock.waiting.pop_front_if(|(began, _)| *began <= through) {
            // A caller that has gone away needs no answer.
            _ = done.send(());
        }
        let witness = clock.witness.filter(|_| clock.wanted_through > through)?;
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
