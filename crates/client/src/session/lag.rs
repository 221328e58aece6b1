//! How late a set's servers have been lately, and what a client does about it.
//!
//! A timeout is there to get round something that has stopped. If it strikes something that is only queued,
//! the work is done again, and the queue grows. So each is as short as an idle set allows, but never
//! shorter than a few times the set's **lag**. One slow server makes no lag, for the set can do without it.
//!
//! That is not enough, since a lease and a forwarded request must end in a fixed time. So while a queue stands at
//! the servers, new calls are **held back** in their clients, where waiting costs nothing.

use std::time::Duration;

use sixfold_protocol::time::{LEASE_MAX, Peak};
use sixfold_protocol::{Instant, SET_SIZE, ServerId, SetId, WRITE_QUORUM};

use super::{Session, Sessions};

/// No longer lag counts, so that a holder's turn ends before its servers take it for deaf.
const LAG_MAX: Duration = Duration::from_millis(1500);
/// Losing a server may hold others up for a second at most, so a client inside one has a short lease.
const HOSTED_LEASE: Timeout = Timeout::new(450, 3);
/// In a busy set, the server that executes for the hottest inode may have a queue this many times the others'.
/// One that is further behind them is not busy, but faulty.
const SKEW_MAX: u32 = 4;
/// A lag is over, as far as pings go, once they are this many times quicker.
const OVER_TIMES: u32 = 8;
const SUDDEN_MIN: Duration = Duration::from_millis(100);
/// A server is overloaded while its queue stays longer than this.
const QUEUE_MAX: Duration = Duration::from_millis(250);
/// Calls are then held back for up to this many times the excess.
const BACKPRESSURE_TIMES: u32 = 32;
const BACKPRESSURE_MAX: Duration = Duration::from_secs(30);
/// A disk that has been at one sync for this long is not busy. It hangs.
const HANGS_AFTER: Duration = Duration::from_secs(5);

/// A wait for servers that may be busy.
#[derive(Clone, Copy, Debug)]
pub struct Timeout {
    least: Duration,
    lags: u32,
}

impl Timeout {
    /// It lasts `millis`, or `lags` times the lag if that is longer.
    pub const fn new(millis: u64, lags: u32) -> Self {
        Self { least: Duration::from_millis(millis), lags }
    }

    fn under(self, lag: Duration) -> Duration {
        self.least.max(lag.min(LAG_MAX) * self.lags)
    }
}

/// What one server's pongs have shown.
#[derive(Default)]
pub(super) struct Lateness {
    round_trip: Peak,
    /// The same, and a wait for its disk.
    with_disk: Peak,
    /// Pings that are out together make a run. These are the last round trip, the last of the run before,
    /// and when the first pong of this run came.
    last: Duration,
    earlier: Duration,
    run_at: Instant,
    /// The shortest of all, which is the distance and no queue.
    shortest: Option<Duration>,
    disk_hangs: bool,
}

impl Lateness {
    pub(super) fn note(&mut self, round_trip: Duration, disk: Duration, now: Instant) {
        self.round_trip.note(round_trip, now);
        self.with_disk.note(round_trip.saturating_add(disk), now);
        if now - self.run_at >= round_trip {
            (self.earlier, self.run_at) = (self.last, now);
        }
        self.last = round_trip;
        self.shortest = Some(self.shortest.map_or(round_trip, |shortest| shortest.min(round_trip)));
    }

    /// Whether a round trip is much longer than the last, and long enough to stretch a timeout.
    pub(super) fn is_sudden(&self, round_trip: Duration) -> bool {
        round_trip > SUDDEN_MIN.max(self.last * OVER_TIMES)
    }

    /// How long a queue stands there. A single hiccup cannot have held up both round trips.
    fn queue(&self) -> Duration {
        self.last.min(self.earlier).saturating_sub(self.shortest.unwrap_or_default())
    }
}

fn backpressure_delay(queue: Duration) -> Duration {
    (queue.saturating_sub(QUEUE_MAX) * BACKPRESSURE_TIMES).min(BACKPRESSURE_MAX)
}

impl Session {
    /// How long its last pong took.
    pub(crate) fn round_trip(&self) -> Duration {
        self.lateness.last
    }

    /// The longest that work for this very server should be held back.
    pub(crate) fn backpressure(&self) -> Duration {
        backpressure_delay(self.lateness.queue())
    }
}

impl Sessions {
    pub(crate) fn note_sync_age(&mut self, server: ServerId, age: Duration) {
        self.get(server).lateness.disk_hangs = age >= HANGS_AFTER;
    }

    /// How many of a set's servers answer, and have a disk that gets on with its work.
    pub(crate) fn working(&self, set: SetId) -> usize {
        self.answering(set).filter(|lateness| !lateness.disk_hangs).count()
    }

    /// How long a timeout lasts for work that may need a set's disks, by the worst lag `since` it began.
    pub(crate) fn allow(&self, timeout: Timeout, set: SetId, since: Instant) -> Duration {
        timeout.under(self.fifth(set, |lateness| lateness.with_disk.at(since)))
    }

    /// Whether such a timeout has run out.
    pub(crate) fn is_overdue(&self, timeout: Timeout, set: SetId, since: Instant, now: Instant) -> bool {
        // The first test only spares most callers the second.
        now - since >= timeout.least && now - since >= self.allow(timeout, set, since)
    }

    /// How long a timeout lasts for a ping, which waits for no disk. If the others answer quickly again, a
    /// second of lost packets a moment ago is no reason to wait for one that does not.
    pub(super) fn allow_ping(&self, timeout: Timeout, server: ServerId, since: Instant) -> Duration {
        self.allow_at(timeout, server, |lateness| {
            lateness.round_trip.at(since).min(lateness.last * OVER_TIMES)
        })
    }

    /// A timeout for one server, which may have a longer queue than the rest of its set.
    fn allow_at(
        &self,
        timeout: Timeout,
        server: ServerId,
        measure: impl Fn(&Lateness) -> Duration,
    ) -> Duration {
        let lag = self.fifth(server.set(), measure);
        timeout.under(self[server].lateness.queue().clamp(lag, lag * SKEW_MAX))
    }

    /// The same, but by replica state queues alone. Pongs that a partition held up say nothing about now.
    pub(super) fn allow_queue(&self, timeout: Timeout, server: ServerId) -> Duration {
        let lag = self.fifth(server.set(), Lateness::queue);
        timeout.under(self[server].lateness.queue().max(lag))
    }

    /// The lease to ask for. It counts from the ping, so one that is shorter than the lag never begins.
    /// Clients outside the servers are many, and always have the longest, so that they ping seldom.
    pub(crate) fn lease(&self, now: Instant) -> Duration {
        let hosted = |host| self.allow_at(HOSTED_LEASE, host, |lateness| lateness.round_trip.at(now));
        self.config.host.map_or(LEASE_MAX, hosted).min(LEASE_MAX)
    }

    /// The longest that new work for a set should be held back.
    pub(crate) fn backpressure(&self, set: SetId) -> Duration {
        let longest = self.answering(set).map(Lateness::queue).max().unwrap_or_default();
        if longest <= QUEUE_MAX {
            return Duration::ZERO;
        }
        backpressure_delay(longest.min(self.fifth(set, Lateness::queue) * SKEW_MAX))
    }

    /// The worst measure among the five best servers that answer.
    fn fifth(&self, set: SetId, measure: impl Fn(&Lateness) -> Duration) -> Duration {
        let mut measures = self.answering(set).map(measure);
        let mut all: [_; SET_SIZE] = std::array::from_fn(|_| measures.next());
        all.sort_unstable();
        all.into_iter().flatten().take(WRITE_QUORUM).last().unwrap_or_default()
    }

    /// An inode can name a set that the client has not used yet.
    fn answering(&self, set: SetId) -> impl Iterator<Item = &Lateness> {
        let sessions = set.servers().filter_map(|server| self.sessions.get(usize::from(server.0)));
        sessions.filter(|session| session.is_answering()).map(|session| &session.lateness)
    }
}
