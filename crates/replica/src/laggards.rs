//! Finding the one peer that is much slower than the rest, so that the set can do without it.
//!
//! A server that limps still answers, so no timeout gets round it, and it is in no state to judge itself. So each server
//! times a probe to its five peers, and compares them with each other. That covers a slow or lossy link, a starved
//! process and a slow disk alike.
//!
//! A server **reports** at most one peer to its clients. A peer that two servers report is the set's **laggard**.
//! Nothing here bears on safety.

mod comparison;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sixfold_protocol::query::{Query, probe_padding};
use sixfold_protocol::timing::{LAG_MAX, PROBE_TICK};
use sixfold_protocol::{Instant, SET_SIZE, ServerId};

use self::comparison::Comparison;
use crate::Peers;
use crate::node::{Local, ServerState};

/// A late home's leases shrink by this many times its lag. On a lossy link, lag builds up only about half as fast as time passes.
const SHRINK_TIMES: u32 = 2;

/// What a server makes of its peers.
#[derive(Clone, Copy, Default)]
pub(crate) struct Findings {
    /// The peer with the most lag, and that lag, if nothing is amiss with the others.
    pub(crate) slowest: Option<(ServerId, Duration)>,
    /// The same, as each peer has found it.
    slowest_by_peers: [Option<(ServerId, Duration)>; SET_SIZE - 1],
    pub(crate) reported: Option<ServerId>,
    /// A server that any of the set reports.
    accused: Option<ServerId>,
    /// The server that two of the set report.
    laggard: Option<ServerId>,
}

impl Findings {
    /// The lease for a client inside `host` that has `asked` for one.
    ///
    /// The laggard's home gets none, because its pings may get through long before its releases. On the way there its
    /// leases shrink with its lag, so that the time taken to notice it does not add to the time for which it keeps its grants.
    /// A peer's word will do for that, since this server's own probes may have missed the packets that are lost.
    /// Its healer keeps its leases, since only that client can settle what no other server has.
    pub(crate) fn lease_for(&self, host: ServerId, is_healer: bool, asked: Duration) -> Duration {
        match Some(host) {
            _ if is_healer => asked,
            host if host == self.laggard => Duration::ZERO,
            host if host == self.accused => asked.saturating_sub(LAG_MAX),
            _ => asked.saturating_sub((self.lag_of(host) * SHRINK_TIMES).min(LAG_MAX)),
        }
    }

    /// The most that any of the set has found.
    fn lag_of(&self, server: ServerId) -> Duration {
        let found = self.slowest_by_peers.into_iter().flatten().chain(self.slowest);
        found.filter(|(slowest, _)| *slowest == server).map(|(_, lag)| lag).max().unwrap_or_default()
    }

    pub(crate) fn log_change_from(&self, before: Self) {
        match (before.laggard, self.laggard) {
            (before, Some(server)) if before != self.laggard => {
                tracing::warn!(%server, "a server is much slower than its peers, which take over its home's work")
            }
            (Some(server), None) => {
                tracing::info!(%server, "a server keeps up again, and gets its work back")
            }
            _ => {}
        }
    }
}

/// Probes the peers of one server, and tells that server the outcome.
#[derive(Clone)]
pub(crate) struct Prober {
    node: Arc<Mutex<ServerState>>,
    peers: Arc<dyn Peers>,
    comparison: Arc<Mutex<Comparison>>,
}

impl Prober {
    /// Starts the task that runs for as long as server `id` does.
    pub(crate) fn start(id: ServerId, node: Arc<Mutex<ServerState>>, peers: Arc<dyn Peers>) -> Self {
        let comparison = Arc::new(Mutex::new(Comparison::new(id)));
        let prober = Self { node, peers, comparison };
        prober.peers.spawn(Box::pin(prober.clone().run()));
        prober
    }

    /// Acts on a peer's report at once, as clients do. In an overloaded set the next round may be seconds away.
    pub(crate) fn follow_reports(&self) {
        let (accused, laggard) = (self.peers.accused(), self.peers.laggard());
        let mut local = self.local();
        let findings = Findings { accused, laggard, ..local.findings() };
        local.note_findings(findings);
    }

    async fn run(self) {
        loop {
            let now = self.local().now();
            let due = self.comparison.lock().begin_probes(|peer| self.peers.has_session(peer), now);
            due.into_iter().for_each(|peer| self.peers.spawn(Box::pin(self.clone().probe(peer, now))));
            self.peers.sleep(PROBE_TICK).await;
            self.peers.sleep(self.judge()).await;
        }
    }

    async fn probe(self, peer: ServerId, asked_at: Instant) {
        let answer = self.peers.ask(peer, Query::Probe(probe_padding())).await;
        let (now, has_session) = (self.local().now(), self.peers.has_session(peer));
        self.comparison.lock().end_probe(peer, answer, has_session, asked_at..now);
    }

    /// Returns the pause before the next probes.
    fn judge(&self) -> Duration {
        let (accused, laggard) = (self.peers.accused(), self.peers.laggard());
        let (mut local, mut comparison) = (self.local(), self.comparison.lock());
        comparison.note_runs(local.peering().runs());
        let slowest = comparison.judge(local.now());
        let (slowest_by_peers, reported) = (comparison.slowest_by_peers(), comparison.reported());
        local.note_findings(Findings { slowest, slowest_by_peers, reported, accused, laggard });
        comparison.pause(local.count_work(), local.now())
    }

    fn local(&self) -> Local<'_> {
        Local::lock(&self.node)
    }
}
