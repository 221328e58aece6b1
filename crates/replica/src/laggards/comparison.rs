//! What a server's probes have shown of its five peers, and which of them it reports.
//!
//! In an overloaded set the busiest server has by far the longest queue, and looks just like one that is starved. Its
//! work would only swamp the next. So a peer is judged only while most of the others have no queue at all.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use sixfold_protocol::query::Answer;
use sixfold_protocol::time::Peak;
use sixfold_protocol::timing::{IDLE_AFTER, LAG_MAX, PROBE_TICK, REPORTED_FOR, STANDING_QUEUE_MIN};
use sixfold_protocol::{BootId, Instant, SET_SIZE, ServerId};

/// A peer is late while a round trip or a sync takes this many times the longest that the median peer has lately taken.
const LATE_TIMES: u32 = 3;
/// Lag drains this many times slower than it builds up. So a peer that is late for a fifth of the time is never caught.
const DRAIN_DIVISOR: u32 = 4;
/// Each relapse makes a report last this many times as long. A starved server is quick whenever it has no work.
const RELAPSE_TIMES: u32 = 4;
/// How often a server that has work probes its peers.
const PROBE_EVERY: Duration = Duration::from_millis(50);
/// The same for a server that has none.
const PROBE_IDLE_EVERY: Duration = Duration::from_millis(200);
/// In an overloaded set the pause doubles with each round, up to this, so that the probes do not add to the load.
const PROBE_OVERLOADED_EVERY: Duration = Duration::from_secs(2);
/// A peer that is less than this behind the others is never late, however quick they are.
const LAG_MIN: Duration = Duration::from_millis(10);
/// No peer is reported if another has lagged within this time.
const LAG_ALONE_FOR: Duration = Duration::from_secs(1);
/// A peer has relapsed if it lags again this soon after a report has ended.
const RELAPSE_WITHIN: Duration = Duration::from_secs(30);

pub(super) struct Comparison {
    peers: BTreeMap<ServerId, Peer>,
    report: Option<Report>,
    /// By slot, the run in which each peer has last greeted this server.
    greeted: [Option<BootId>; SET_SIZE],
    /// The pause between two rounds of probes, if the set is overloaded.
    overloaded_pause: Option<Duration>,
    /// This server's count of its work, and when that last changed.
    work: (u64, Instant),
}

struct Report {
    peer: ServerId,
    since: Instant,
    /// Another peer began to lag as soon as this one had lost its work. Reporting that one would hand the work to and fro.
    has_moved_the_lag: bool,
}

#[derive(Default)]
struct Peer {
    /// The run that all this is about. A restart ends any report, or a rolling restart would lack two homes at once.
    boot: Option<BootId>,
    /// The session may be one with an earlier run that lost its power. Its silence says nothing about this run.
    may_have_dead_session: bool,
    /// When the probe went out that has not been answered.
    asked_at: Option<Instant>,
    /// Absent while there is no session. The peer's lag then stays as it is: a server that is down needs no report, and
    /// one whose connections keep failing must not be cleared by that.
    last: Option<Sample>,
    /// The shortest round trip of all, which measures the distance without any queue.
    shortest: Option<Duration>,
    /// The longest that two round trips in a row have lately taken.
    sustained: Peak,
    /// The time for which it has been late, less what has drained.
    lag: Duration,
    /// When `lag` was last at its limit.
    lagged_at: Option<Instant>,
    /// How long a report of it outlasts its lag, and when the last one ended.
    reported_for: Duration,
    cleared_at: Option<Instant>,
}

/// What a probe has shown.
#[derive(Clone, Copy, Default)]
struct Sample {
    round_trip: Duration,
    /// The time that both this probe and the one before it spent in queues. One hiccup does not show here.
    queue: Duration,
    disk_time: Duration,
    sync_age: Duration,
    /// What the peer's own probes have found.
    slowest: Option<(ServerId, Duration)>,
}

impl Comparison {
    pub(super) fn new(own: ServerId) -> Self {
        let peers = own.set().servers().filter(|&peer| peer != own).map(|peer| (peer, Peer::default()));
        Self {
            peers: peers.collect(),
            report: None,
            greeted: Default::default(),
            overloaded_pause: None,
            work: (0, Instant(0)),
        }
    }

    pub(super) fn reported(&self) -> Option<ServerId> {
        self.report.as_ref().map(|report| report.peer)
    }

    /// The server that each peer finds slowest, and its lag there.
    pub(super) fn slowest_by_peers(&self) -> [Option<(ServerId, Duration)>; SET_SIZE - 1] {
        let mut peers = self.peers.values();
        std::array::from_fn(|_| peers.next()?.last?.slowest)
    }

    /// A peer's greeting tells of its restart seconds before a dead connection to it is given up.
    pub(super) fn note_runs(&mut self, runs: [Option<BootId>; SET_SIZE]) {
        let before = std::mem::replace(&mut self.greeted, runs);
        for (id, peer) in &mut self.peers {
            let boot = runs[id.slot()];
            if boot != before[id.slot()] && peer.boot.is_some() && peer.boot != boot {
                *peer = Peer { may_have_dead_session: true, ..Peer::default() };
            }
        }
    }

    /// The peers to probe now. Each has one probe under way at most.
    pub(super) fn begin_probes(
        &mut self,
        has_session: impl Fn(ServerId) -> bool,
        now: Instant,
    ) -> Vec<ServerId> {
        let free = self.peers.iter_mut().filter(|(_, peer)| peer.asked_at.is_none());
        let due = free.filter_map(|(&id, peer)| {
            peer.may_have_dead_session &= has_session(id);
            peer.last = has_session(id).then(|| peer.last.unwrap_or_default());
            peer.asked_at = peer.last.and(Some(now));
            peer.last.and(Some(id))
        });
        due.collect()
    }

    /// A probe gets no `answer` once its server is suspect, and then counts as having taken for ever.
    pub(super) fn end_probe(
        &mut self,
        id: ServerId,
        answer: Option<Answer>,
        has_session: bool,
        time: Range<Instant>,
    ) {
        let peer = self.peers.entry(id).or_default();
        let sample = match answer {
            Some(Answer::Probed { boot, disk_time, sync_age, slowest, padding: _ }) => {
                if peer.boot != Some(boot) {
                    *peer = Peer { boot: Some(boot), ..Peer::default() };
                }
                Sample { disk_time, sync_age, slowest, ..peer.note_round_trip(time) }
            }
            Some(_) => peer.note_round_trip(time),
            None => Sample { round_trip: Duration::MAX, ..Sample::default() },
        };
        (peer.asked_at, peer.last) = (None, has_session.then_some(sample));
    }

    /// Ends a round of probes. Returns the peer with the most lag, and that lag, if nothing is amiss with the others.
    pub(super) fn judge(&mut self, now: Instant) -> Option<(ServerId, Duration)> {
        let is_overloaded = self.median(|peer| Some(peer.last?.queue)) >= STANDING_QUEUE_MIN;
        let longer = self.overloaded_pause.map_or(PROBE_TICK, |pause| pause * 2).min(PROBE_OVERLOADED_EVERY);
        self.overloaded_pause = is_overloaded.then_some(longer);
        self.count_lag(is_overloaded, now);
        let is_over = |peer: &Peer| !peer.has_lagged_within(peer.reported_for, now);
        if self.reported().is_some_and(|id| is_over(&self.peers[&id])) {
            self.end_report(now);
        }
        self.note_moved_lag(now);
        let (slowest, lag) = self.slowest(now)?;
        let may_report = self.report.as_ref().is_none_or(|it| it.peer != slowest && !it.has_moved_the_lag);
        if lag == LAG_MAX && may_report {
            self.end_report(now);
            self.peers.entry(slowest).or_default().begin_report(now);
            self.report = Some(Report { peer: slowest, since: now, has_moved_the_lag: false });
        }
        (may_report || self.reported() == Some(slowest)).then_some((slowest, lag))
    }

    /// How long to wait before the next round. `work` is a count that goes up while the set is in use.
    pub(super) fn pause(&mut self, work: u64, now: Instant) -> Duration {
        if work != self.work.0 {
            self.work = (work, now);
        }
        let own = self.peers.iter().map(|(&id, peer)| (id, peer.lag));
        let mut lags = own.chain(self.slowest_by_peers().into_iter().flatten());
        let is_probed = |id| self.peers.get(&id).is_some_and(|peer| peer.last.is_some());
        let is_undecided = |(id, lag): (ServerId, Duration)| is_probed(id) && !lag.is_zero() && lag < LAG_MAX;
        match self.overloaded_pause {
            Some(pause) => pause,
            None if lags.any(is_undecided) => Duration::ZERO,
            None if now - self.work.1 < IDLE_AFTER => PROBE_EVERY - PROBE_TICK,
            None => PROBE_IDLE_EVERY - PROBE_TICK,
        }
    }

    /// Rounds are counted instead of time, so that a stall of this server's own adds nothing to a peer's lag.
    fn count_lag(&mut self, is_overloaded: bool, now: Instant) {
        let round_trip = self.median(|peer| Some(peer.sample(now)?.round_trip.max(peer.sustained.at(now))));
        // A server with a queue is slow to hear of its own syncs, so those are held to no less than the round trips.
        let disk_time = self.median(|peer| Some(peer.last?.disk_time)).max(round_trip);
        let is_late = |took, usual: Duration| took > usual.saturating_mul(LATE_TIMES).saturating_add(LAG_MIN);
        let reported = self.reported();
        for (&id, peer) in &mut self.peers {
            peer.lag = match peer.sample(now) {
                None => peer.lag,
                // The queues may be due to the very work that has been taken from the reported peer.
                Some(_) if is_overloaded && reported != Some(id) => peer.lag.saturating_sub(PROBE_TICK),
                Some(it) if is_late(it.round_trip, round_trip) || is_late(it.sync_age, disk_time) => {
                    (peer.lag + PROBE_TICK).min(LAG_MAX)
                }
                Some(_) => peer.lag.saturating_sub(PROBE_TICK / DRAIN_DIVISOR),
            };
            peer.lagged_at = peer.lagged_at.max((peer.lag == LAG_MAX).then_some(now));
        }
    }

    /// Work that brings a lag with it does so at once. After a second in which nobody has lagged, the trouble is a new one.
    fn note_moved_lag(&mut self, now: Instant) {
        let is_fresh = |report: &&mut Report| {
            now - report.since < REPORTED_FOR.start
                && self.peers[&report.peer].has_lagged_within(LAG_ALONE_FOR, now)
        };
        if let Some(report) = self.report.as_mut().filter(is_fresh) {
            report.has_moved_the_lag |=
                self.peers.iter().any(|(id, it)| *id != report.peer && it.lag == LAG_MAX);
        }
    }

    /// A set can do without only one server.
    fn slowest(&self, now: Instant) -> Option<(ServerId, Duration)> {
        let (&slowest, peer) = self.peers.iter().max_by_key(|(_, peer)| peer.lag)?;
        let is_amiss = |peer: &Peer| peer.last.is_none() || peer.has_lagged_within(LAG_ALONE_FOR, now);
        self.peers.iter().all(|(id, other)| *id == slowest || !is_amiss(other)).then_some((slowest, peer.lag))
    }

    fn end_report(&mut self, now: Instant) {
        if let Some(report) = self.report.take() {
            self.peers.entry(report.peer).or_default().cleared_at = Some(now);
        }
    }

    fn median(&self, measure: impl Fn(&Peer) -> Option<Duration>) -> Duration {
        let mut measures = Vec::from_iter(self.peers.values().filter_map(measure));
        measures.sort_unstable();
        measures.get(measures.len() / 2).copied().unwrap_or_default()
    }
}

impl Peer {
    fn note_round_trip(&mut self, time: Range<Instant>) -> Sample {
        let round_trip = time.end - time.start;
        let shortest = *self.shortest.insert(self.shortest.map_or(round_trip, |it| it.min(round_trip)));
        let sustained = round_trip.min(self.last.unwrap_or_default().round_trip);
        self.sustained.note(sustained, time.end);
        Sample { round_trip, queue: sustained.saturating_sub(shortest), ..Sample::default() }
    }

    /// The last sample, with the round trip that is under way if that is longer already.
    fn sample(&self, now: Instant) -> Option<Sample> {
        let under_way = self.asked_at.map_or(Duration::ZERO, |at| now - at);
        let last = self.last.filter(|_| !self.may_have_dead_session);
        last.map(|last| Sample { round_trip: last.round_trip.max(under_way), ..last })
    }

    fn has_lagged_within(&self, time: Duration, now: Instant) -> bool {
        self.lagged_at.is_some_and(|at| now - at <= time)
    }

    fn begin_report(&mut self, now: Instant) {
        let longer = (self.reported_for * RELAPSE_TIMES).clamp(REPORTED_FOR.start, REPORTED_FOR.end);
        let has_relapsed = self.cleared_at.is_some_and(|at| now - at < RELAPSE_WITHIN);
        self.reported_for = if has_relapsed { longer } else { REPORTED_FOR.start };
    }
}
