//! How slowly a set's servers have been answering, and the timeouts that follow from it.
//!
//! A timeout is there to get round a server that has stopped. If it strikes work that is only queued, the work is
//! done again and the queue grows. So each timeout is as short as an idle set allows, but never shorter than a few
//! times the set's latency. That is the latency of the fifth quickest server, because a write does without the sixth.
//!
//! Leases and forwarded requests must still end in a fixed time. The [window](super::window) keeps queues that short.

use std::time::Duration;

use sixfold_protocol::time::Peak;
use sixfold_protocol::timing::{
    HANGS_AFTER, LATENCY_MAX, QUEUE_MAX, QUICK_PING, STANDING_QUEUE_MIN, Timeout,
};
use sixfold_protocol::{Instant, SET_SIZE, WRITE_QUORUM};

/// In a busy set, the home of the hottest inode may have a queue this many times as long as the other servers'.
/// A server that is further behind than that is treated as faulty.
const SKEW_MAX: u32 = 4;
/// A spike in latency begins when pings become this many times slower, and ends when they become as much quicker.
const SPIKE_TIMES: u32 = 8;
/// With this factor, a queue of twice [`QUEUE_MAX`] makes a client rest for 3 s after each call.
const REST_TIMES: u32 = 6;
/// A server's own pings may miss a part of the queue that a mount's meet. What is over this many times theirs is the link's.
const REPORTED_TIMES: u32 = 2;
/// A queue does not keep this many round trips in a row within a sixteenth of the first. Distance does.
const STEADY_PONGS: u32 = 8;
/// A shorter round trip never counts as a spike.
const SPIKE_MIN: Duration = Duration::from_millis(100);
/// Whatever a round trip takes beyond this is a queue, even if no pong has ever been quicker, unless it is steady.
const DISTANCE_MAX: Duration = Duration::from_millis(200);

/// What one server's pongs have shown.
#[derive(Default)]
pub(crate) struct Latency {
    round_trip: Peak,
    /// The same without hiccups: of two successive round trips that did not overlap, only the shorter counts.
    sustained: Peak,
    /// The round trip plus a wait for the server's disk.
    with_disk: Peak,
    /// The wait for the disk alone, as the latest pong gave it.
    disk: Duration,
    /// The latest round trip.
    last: Duration,
    /// The latest round trip that ended before the present run of overlapping pings, and when that run's first pong came.
    earlier: Duration,
    run_at: Instant,
    shortest: Option<Duration>,
    /// The first of the latest round trips that are all alike, and how many those are.
    alike: (Duration, u32),
    /// The round trip without any queue. It may be less than the shortest, since the session may have begun in one.
    distance: Duration,
    /// The most queueing delay that the servers can have caused, by this one's own word.
    at_servers_max: Duration,
}

impl Latency {
    /// Notes a pong. Returns whether it starts a spike, which one more ping will show to be a hiccup or a queue.
    pub(super) fn note(&mut self, round_trip: Duration, disk: Duration, now: Instant) -> bool {
        self.disk = disk.min(HANGS_AFTER);
        self.round_trip.note(round_trip, now);
        self.with_disk.note(round_trip.saturating_add(disk), now);
        if now - self.run_at >= round_trip {
            (self.earlier, self.run_at) = (self.last, now);
        }
        self.sustained.note(round_trip.min(self.earlier), now);
        self.measure_distance(round_trip);
        round_trip > SPIKE_MIN.max(std::mem::replace(&mut self.last, round_trip) * SPIKE_TIMES)
    }

    fn measure_distance(&mut self, round_trip: Duration) {
        let (first, count) = self.alike;
        let is_alike = round_trip.abs_diff(first) <= first / 16;
        self.alike = if is_alike { (first, count.saturating_add(1)) } else { (round_trip, 1) };
        let shortest = *self.shortest.insert(self.shortest.unwrap_or(round_trip).min(round_trip));
        self.distance =
            if self.is_steady() { shortest } else { shortest.min(self.distance.max(DISTANCE_MAX)) };
    }

    /// Notes the queue that a pong has told of.
    pub(super) fn note_reported(&mut self, queue: Duration) {
        self.at_servers_max = queue.saturating_mul(REPORTED_TIMES);
    }

    /// The longest that a ping has lately been queued, if another has been `unanswered_for` so long.
    pub(super) fn peak_queue(&self, unanswered_for: Duration, now: Instant) -> Duration {
        self.round_trip.at(now).max(unanswered_for).saturating_sub(self.distance)
    }

    /// Whether the round trips stay as they are, however long. To hold work back would then not shorten them.
    pub(super) fn is_steady(&self) -> bool {
        self.alike.1 >= STEADY_PONGS
    }

    pub(super) fn distance(&self) -> Duration {
        self.distance
    }

    /// How long the last pong took.
    pub(crate) fn round_trip(&self) -> Duration {
        self.last
    }

    /// Whether a queue stands at the server.
    pub(crate) fn is_overloaded(&self) -> bool {
        self.queue() > QUEUE_MAX
    }

    /// Whether the last pong showed that the server can take more.
    pub(super) fn is_quick(&self) -> bool {
        self.last_queue() < QUICK_PING
    }

    /// How long the last ping and its pong were queued.
    pub(super) fn last_queue(&self) -> Duration {
        self.last.saturating_sub(self.distance)
    }

    /// As much of that as was at the servers, and not on this client's link.
    pub(super) fn last_load(&self) -> Duration {
        self.last_queue().min(self.at_servers_max)
    }

    /// The same part of the standing queue.
    fn load(&self) -> Duration {
        self.queue().min(self.at_servers_max)
    }

    /// The queueing delay. It needs two slow round trips that did not overlap, which one hiccup cannot cause.
    fn queue(&self) -> Duration {
        self.last.min(self.earlier).saturating_sub(self.distance)
    }
}

/// The latencies of those servers of one set that are answering.
pub(super) struct SetLatency<'a>([Option<&'a Latency>; SET_SIZE]);

impl<'a> SetLatency<'a> {
    pub(super) fn of(mut answering: impl Iterator<Item = &'a Latency>) -> Self {
        Self(std::array::from_fn(|_| answering.next()))
    }

    /// A timeout for work that may need the disks, by the worst latency `since` the work began.
    pub(super) fn for_work(&self, timeout: Timeout, since: Instant) -> Duration {
        timeout.under(self.fifth(|latency| latency.with_disk.at(since)))
    }

    /// A timeout for a ping to `server`, which waits for no disk. It shrinks as soon as the others answer quickly again,
    /// so that a moment of lost packets does not delay the detection of a dead server.
    pub(super) fn for_ping(&self, timeout: Timeout, server: &Latency, since: Instant) -> Duration {
        self.for_server(timeout, server, |latency| {
            latency.round_trip.at(since).min(latency.last * SPIKE_TIMES)
        })
    }

    /// The lease for a client inside `host`. A lease counts from its ping, so it must outlast the round trip. A hiccup
    /// does not lengthen it, because a home that was lost next would keep the others out for all of that lease. Once a
    /// queue stands, the slowest round trips count too, since the next ping may be as late.
    pub(super) fn for_lease(&self, timeout: Timeout, host: &Latency, now: Instant) -> Duration {
        let lease = self.for_server(timeout, host, |latency| latency.sustained.at(now));
        if lease > timeout.least() {
            self.for_server(timeout, host, |latency| latency.round_trip.at(now))
        } else {
            lease
        }
    }

    /// A timeout that follows only standing queues, and ignores pongs that a partition held up.
    pub(super) fn for_queue(&self, timeout: Timeout, server: &Latency) -> Duration {
        timeout.under(server.queue().max(self.fifth(Latency::queue)))
    }

    /// Whether work at `home` meets a queue, there or at more servers than a write can do without. One that is slow while
    /// the rest have no queue at all is limping, and to hold work back for it would not help.
    pub(super) fn is_overloaded_at(&self, home: &Latency) -> bool {
        let of_set = self.fifth(Latency::load);
        (of_set > QUEUE_MAX || home.load() > QUEUE_MAX && of_set >= STANDING_QUEUE_MIN) && !home.is_steady()
    }

    /// Whether a queue stands on the way to `home` and to more servers than a write can do without, wherever that queue is.
    pub(super) fn is_congested_at(&self, home: &Latency) -> bool {
        home.is_overloaded() && self.fifth(Latency::queue) > QUEUE_MAX
    }

    /// Whether a write has lately had to wait long, for the servers or for their disks.
    pub(super) fn is_slow(&self, now: Instant) -> bool {
        self.fifth(|latency| latency.with_disk.at(now)) > QUEUE_MAX
    }

    /// The mean pause after each call to `home`. Even one call at a time is too much from a large enough crowd, so the
    /// pause grows with the square of the queue.
    pub(super) fn rest(&self, home: &Latency, now: Instant) -> Duration {
        let queue = |it: &Latency| it.sustained.at(now).saturating_sub(it.distance).min(it.at_servers_max);
        let queue = queue(home).max(self.fifth(queue)).min(LATENCY_MAX);
        queue.saturating_sub(QUEUE_MAX).mul_f64(queue.div_duration_f64(QUEUE_MAX)) * REST_TIMES
    }

    /// What a sync takes, with its round trip, if no message is queued ahead of it.
    pub(super) fn sync_time(&self) -> Duration {
        self.fifth(|latency| latency.disk + latency.distance)
    }

    fn for_server(
        &self,
        timeout: Timeout,
        server: &Latency,
        measure: impl Fn(&Latency) -> Duration,
    ) -> Duration {
        let of_set = self.fifth(measure);
        timeout.under(server.queue().clamp(of_set, of_set * SKEW_MAX))
    }

    /// The worst measure among the five best servers.
    fn fifth(&self, measure: impl Fn(&Latency) -> Duration) -> Duration {
        let mut measures = self.0.map(|latency| latency.map(&measure));
        measures.sort_unstable();
        measures.into_iter().flatten().take(WRITE_QUORUM).last().unwrap_or_default()
    }
}
