//! Finding the one peer that is much slower than the rest, so that the set can do without it.
//!
//! A server that limps still answers, so no timeout gets round it, and it is in no state to judge itself. So each server
//! times a probe to its five peers, and compares them with each other. That covers a slow or lossy link, a starved
//! process and a slow disk alike, and it finds nobody in a set that is slow throughout.
//!
//! A server **reports** at most one peer to its clients. A peer that three servers report is the set's **laggard**.
//! Nothing here bears on safety.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sixfold_protocol::query::{Answer, Query, probe_padding};
use sixfold_protocol::time::Peak;
use sixfold_protocol::timing::{
    IDLE_AFTER, LAG_ALONE_FOR, LAG_MAX, LAG_MIN, OVERLOADED_AT, PROBE_EVERY, PROBE_IDLE_EVERY,
    PROBE_OVERLOADED_EVERY, PROBE_TICK, RELAPSE_WITHIN, REPORTED_FOR, WORK_AVERAGED_OVER,
};
use sixfold_protocol::{BootId, Instant, ServerId};

use crate::Peers;
use crate::node::{Local, Node};

/// A peer is late while a round trip or a sync takes this many times the longest that the median peer has lately taken.
const LATE_TIMES: u32 = 3;
/// In a set whose servers all have queues, a small excess of work makes a far longer queue. So there a peer whose home
/// handles more messages than the median peer's is late only at this many times.
const BUSY_TIMES: u32 = 16;
/// Lag drains this many times slower than it builds up. So a peer that is late for a fifth of the time is never caught.
const DRAIN_DIVISOR: u32 = 4;
/// Each relapse makes a report last this many times as long. A starved server is quick whenever it has no work.
const RELAPSE_TIMES: u32 = 4;

/// What a server makes of its peers.
#[derive(Clone, Copy, Default)]
pub(crate) struct Findings {
    /// The peer with the most lag, and that lag, if nothing is amiss with the others.
    slowest: Option<(ServerId, Duration)>,
    pub(crate) reported: Option<ServerId>,
    /// The server that three of the set report.
    pub(crate) laggard: Option<ServerId>,
}

impl Findings {
    /// The lease for a client inside `host` that has `asked` for one. The laggard gets none, because its pings may get
    /// through while its recalls and releases do not. On the way there its leases shrink by its lag, so that the time
    /// taken to notice it does not add to the time for which it keeps its grants.
    pub(crate) fn lease_for(&self, host: ServerId, asked: Duration) -> Duration {
        match self.slowest {
            _ if self.laggard == Some(host) => Duration::ZERO,
            Some((slowest, lag)) if slowest == host => asked.saturating_sub(lag),
            _ => asked,
        }
    }
}

/// What a probe has shown.
#[derive(Clone, Copy, Default)]
struct Sample {
    round_trip: Duration,
    disk_time: Duration,
    sync_age: Duration,
}

#[derive(Default)]
struct Peer {
    /// The run that all this is about. A restart ends any report, or a rolling restart would lack two homes at once.
    boot: Option<BootId>,
    /// When the probe went out that has not been answered.
    asked_at: Option<Instant>,
    /// Absent while there is no session. The peer's lag then stays as it is: a server that is down needs no report, and
    /// one whose connections keep failing must not be cleared by that.
    last: Option<Sample>,
    /// The longest that an answer has lately taken.
    round_trips: Peak,
    /// The messages that its home handles in a second, and the count and time from which the next average is taken.
    work: u64,
    work_from: Option<(u64, Instant)>,
    /// The time for which it has been late, less what has drained.
    lag: Duration,
    /// When `lag` was last at its limit.
    lagged_at: Option<Instant>,
    /// How long a report of it outlasts its lag, and when the last one ended.
    reported_for: Duration,
    cleared_at: Option<Instant>,
}

/// How a server's peers compare.
struct Comparison {
    peers: BTreeMap<ServerId, Peer>,
    reported: Option<ServerId>,
    /// An overload has lulls, in which one server still has its queue.
    overloaded_until: Instant,
}

/// Probes the peers of one server, and tells that server the outcome.
#[derive(Clone)]
pub(crate) struct Prober {
    node: Arc<Mutex<Node>>,
    peers: Arc<dyn Peers>,
    comparison: Arc<Mutex<Comparison>>,
}

impl Prober {
    /// Starts the task that runs for as long as server `id` does.
    pub(crate) fn start(id: ServerId, node: Arc<Mutex<Node>>, peers: Arc<dyn Peers>) {
        let others = id.set().servers().filter(|&peer| peer != id);
        let comparison = Comparison {
            peers: others.map(|peer| (peer, Peer::default())).collect(),
            reported: None,
            overloaded_until: Instant(0),
        };
        let prober = Self { node, peers: peers.clone(), comparison: Arc::new(Mutex::new(comparison)) };
        peers.spawn(Box::pin(prober.run()));
    }

    async fn run(self) {
        let (mut work_done, mut busy_until) = (0, Instant(0));
        loop {
            self.start_probes();
            self.peers.sleep(PROBE_TICK).await;
            let (now, laggard) = (self.local().now(), self.peers.laggard());
            let findings = self.comparison.lock().judge(laggard, now);
            self.local().note_findings(findings);

            let work = self.local().count_work();
            if std::mem::replace(&mut work_done, work) != work || laggard.is_some() {
                busy_until = now + IDLE_AFTER;
            }
            if now < self.comparison.lock().overloaded_until {
                self.peers.sleep(PROBE_OVERLOADED_EVERY).await;
            } else if !self.comparison.lock().is_undecided() {
                let every = if now < busy_until { PROBE_EVERY } else { PROBE_IDLE_EVERY };
                self.peers.sleep(every - PROBE_TICK).await;
            }
        }
    }

    fn start_probes(&self) {
        let now = self.local().now();
        for (&id, peer) in self.comparison.lock().peers.iter_mut().filter(|(_, peer)| peer.asked_at.is_none())
        {
            peer.last = self.peers.has_session(id).then(|| peer.last.unwrap_or_default());
            if peer.last.is_some() {
                peer.asked_at = Some(now);
                self.peers.spawn(Box::pin(self.clone().probe(id, now)));
            }
        }
    }

    /// A probe fails once its server is suspect, and then counts as having taken for ever.
    async fn probe(self, id: ServerId, asked_at: Instant) {
        let answer = self.peers.ask(id, Query::Probe(probe_padding())).await;
        let (round_trip, has_session) = (self.local().now() - asked_at, self.peers.has_session(id));
        let mut comparison = self.comparison.lock();
        let peer = comparison.peers.entry(id).or_default();
        let mut sample = Sample { round_trip: Duration::MAX, ..Sample::default() };
        if let Some(Answer::Probed { boot, disk_time, sync_age, home_messages, padding: _ }) = answer {
            sample = Sample { round_trip, disk_time, sync_age };
            if peer.boot != Some(boot) {
                *peer = Peer { boot: Some(boot), ..Peer::default() };
            }
            peer.round_trips.note(round_trip, asked_at + round_trip);
            peer.note_work(home_messages, asked_at + round_trip);
        }
        (peer.asked_at, peer.last) = (None, has_session.then_some(sample));
    }

    fn local(&self) -> Local<'_> {
        Local::lock(&self.node)
    }
}

impl Peer {
    /// The last sample, with the round trip that is under way if that is longer already.
    fn sample(&self, now: Instant) -> Option<Sample> {
        let under_way = self.asked_at.map_or(Duration::ZERO, |at| now - at);
        self.last.map(|last| Sample { round_trip: last.round_trip.max(under_way), ..last })
    }

    fn note_work(&mut self, messages: u64, now: Instant) {
        let (before, at) = *self.work_from.get_or_insert((messages, now));
        if now - at >= WORK_AVERAGED_OVER {
            self.work = (messages.saturating_sub(before) as f64 / (now - at).as_secs_f64()) as u64;
            self.work_from = Some((messages, now));
        }
    }

    fn has_lagged_within(&self, time: Duration, now: Instant) -> bool {
        self.lagged_at.is_some_and(|at| now - at <= time)
    }

    fn begin_report(&mut self, now: Instant) {
        self.reported_for = match self.cleared_at {
            Some(at) if now - at < RELAPSE_WITHIN => {
                (self.reported_for * RELAPSE_TIMES).min(REPORTED_FOR.end)
            }
            _ => REPORTED_FOR.start,
        };
    }
}

impl Comparison {
    /// Counts one tick. Ticks are counted instead of time, so that a stall of this
    /// server's own adds nothing to a peer's lag.
    fn judge(&mut self, laggard: Option<ServerId>, now: Instant) -> Findings {
        let round_trip = self.round_trip(now);
        if (OVERLOADED_AT..Duration::MAX).contains(&round_trip) {
            self.overloaded_until = now + LAG_ALONE_FOR;
        }
        // A server with a queue is slow to hear of its own syncs, so those are held to no less than the round trips.
        let disk_time = self.median(|peer| Some(peer.last?.disk_time)).max(round_trip);
        let work = self.median(|peer| peer.last.and(Some(peer.work)));
        for (&id, peer) in &mut self.peers {
            let times = if peer.work > work && round_trip > LAG_MIN { BUSY_TIMES } else { LATE_TIMES };
            // In an overloaded set, a server that is swamped cannot be told from one that is faulty.
            let is_judged = now >= self.overloaded_until || self.reported == Some(id);
            let is_late = |took, usual: Duration| took > usual.saturating_mul(times).saturating_add(LAG_MIN);
            peer.lag = match peer
                .sample(now)
                .map(|it| is_late(it.round_trip, round_trip) || is_late(it.sync_age, disk_time))
            {
                Some(_) if !is_judged => Duration::ZERO,
                Some(true) => (peer.lag + PROBE_TICK).min(LAG_MAX),
                Some(false) => peer.lag.saturating_sub(PROBE_TICK / DRAIN_DIVISOR),
                None => peer.lag,
            };
            peer.lagged_at = peer.lagged_at.max((peer.lag == LAG_MAX).then_some(now));
            if self.reported == Some(id) && !peer.has_lagged_within(peer.reported_for, now) {
                (self.reported, peer.cleared_at) = (None, Some(now));
            }
        }
        // A set can do without only one server. And lag that moves from server to server follows the work, so handing the
        // work on would only add to it.
        let (&id, _) = self.peers.iter().max_by_key(|(_, peer)| peer.lag).expect("a server has peers");
        let is_amiss = |peer: &Peer| peer.last.is_none() || peer.has_lagged_within(LAG_ALONE_FOR, now);
        let is_alone = self.peers.iter().all(|(other, peer)| *other == id || !is_amiss(peer));
        let peer = self.peers.entry(id).or_default();
        if is_alone && self.reported.is_none() && peer.lag == LAG_MAX {
            peer.begin_report(now);
            self.reported = Some(id);
        }
        Findings { slowest: is_alone.then_some((id, peer.lag)), reported: self.reported, laggard }
    }

    /// Whether a peer's lag is building up or draining, so that the next probes should go out at once.
    fn is_undecided(&self) -> bool {
        self.peers.values().any(|peer| peer.last.is_some() && !peer.lag.is_zero() && peer.lag < LAG_MAX)
    }

    /// The longest that the median peer has lately taken over a probe.
    fn round_trip(&self, now: Instant) -> Duration {
        self.median(|peer| Some(peer.sample(now)?.round_trip.max(peer.round_trips.at(now))))
    }

    fn median<T: Copy + Default + Ord>(&self, measure: impl Fn(&Peer) -> Option<T>) -> T {
        let mut measures = Vec::from_iter(self.peers.values().filter_map(measure));
        measures.sort_unstable();
        measures.get(measures.len() / 2).copied().unwrap_or_default()
    }
}
