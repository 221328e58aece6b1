//! Which servers of a set can be counted on, and how long to wait for them. Nothing here sends a message.

use std::time::Duration;

use sixfold_protocol::admission::Admission;
use sixfold_protocol::message::Mode;
use sixfold_protocol::timing::{OUTAGE_GRACE, Timeout};
use sixfold_protocol::{
    BootId, InodeId, Instant, LogError, READ_QUORUM, SET_SIZE, ServerId, SetId, WRITE_QUORUM,
};

use super::latency::SetLatency;
use super::{QUORUMS, Session, Sessions, State};

/// How long a client that has just connected to a set waits for an inode's usual home, before it turns to the next.
const FIRST_PONG_WITHIN: Timeout = Timeout::new(100, 3);
/// A writer does not wait for the grant of a server that is slower than this, by the latency of the other five.
const LIMPS_FROM: Timeout = Timeout::new(5, 2);
/// A sync is stuck once it has taken this long, by the longest that any other in its set has lately taken.
const STUCK_FROM: Timeout = Timeout::new(150, 2);

/// What an operation needs room for.
#[derive(Clone, Copy)]
pub enum Growth {
    /// New data, or a new object.
    Data,
    /// So much new data that it can wait for a server's drives, and leave its flash to small writes.
    Stream,
    /// New data that is answered before it is saved, and so must still fit when others have gone on writing.
    Early,
    /// Something small that programs need in order to get on with other sets, or to clean up, or stores and writes that a
    /// mount has taken. It may use a part of the servers' reserve.
    Slight,
}

impl Sessions {
    /// Whether enough of a set's servers answer for a lock in this mode to be of use.
    pub(crate) fn has_quorum(&self, set: SetId, mode: Mode) -> bool {
        self.short_since.get(usize::from(set.0)).is_none_or(|since| since[mode as usize].is_none())
    }

    /// Whether so many servers refuse this client a lease that it cannot use a lock in this mode. They do that to the laggard's
    /// home, which cannot tell otherwise if it is cut off from the servers that report it.
    pub(crate) fn is_refused_leases(&self, set: SetId, mode: Mode) -> bool {
        self.answering(set).filter(|session| !session.is_lease_refused).count() < QUORUMS[mode as usize]
    }

    pub(crate) fn is_split(&self, set: SetId) -> bool {
        self.answering(set).count() >= WRITE_QUORUM
            && self.answering(set).filter(|session| !session.lacks_peers).count() < WRITE_QUORUM
    }

    pub(crate) fn is_home_overloaded(&self, inode: InodeId) -> bool {
        let home = inode.set().server(self.homes(inode)[0]);
        self.sessions.get(usize::from(home.0)).is_some_and(|home| home.latency.is_overloaded())
    }

    /// Whether too few of a set's servers answer for a write, although they have had time to connect.
    pub(crate) fn is_read_only(&self, set: SetId, now: Instant) -> bool {
        let since =
            self.short_since.get(usize::from(set.0)).and_then(|since| since[Mode::Exclusive as usize]);
        since.is_some_and(|since| since <= now)
    }

    /// The error for a call that began at `began`, if the set has been short of servers for too long since then.
    ///
    /// The length of the outage before the call counts for nothing. The servers may have come back a moment before the
    /// call, and this client not have reconnected yet. The same goes for the outage before a pause of this client's.
    pub(crate) fn outage(&self, set: SetId, mode: Mode, began: Instant, now: Instant) -> Option<LogError> {
        let since = self.short_since[usize::from(set.0)][mode as usize]?.max(began).max(self.resumed_at());
        let down = self.down(set);
        let mut rejections =
            set.servers().filter_map(|server| Some((server, self[server].rejected.clone()?)));
        if let (Some((server, reason)), Some(_)) = (rejections.next(), rejections.nth(1)) {
            return Some(LogError::Rejected { server, reason });
        }
        (self.is_hopeless(set, mode, now) && now - since >= OUTAGE_GRACE).then(|| {
            let is_readable = SET_SIZE - down.len() == READ_QUORUM;
            match Vec::from_iter(set.servers().filter(|&server| self[server].has_lost_data())) {
                servers if !servers.is_empty() => LogError::LostData { set, servers, is_readable },
                _ if self[set.server(0)].is_rolled_back => self.rollback(set),
                _ if set.servers().any(|server| self[server].admission == Admission::Disputed) => {
                    LogError::Disputed(set)
                }
                _ if set.servers().any(|server| self[server].keeps_us_out) => LogError::Mending(set),
                _ if is_readable => LogError::ReadOnly { set, down },
                _ => LogError::Unreachable { set, down },
            }
        })
    }

    /// Whether any server of a set is away or has a hung disk, and this client would use that server if it came back.
    pub(crate) fn misses_server(&self, set: SetId) -> bool {
        self.working(set) < SET_SIZE && !self[set.server(0)].is_rolled_back
    }

    pub(crate) fn is_mending(&self, set: SetId) -> bool {
        self.answering(set).any(|session| session.admission == Admission::Mending)
    }

    /// Whether half of a set's servers may be unable to tell yet if the set has gone back in time, and one says so.
    pub(crate) fn is_unadmitted(&self, set: SetId) -> bool {
        let decided = self.answering(set).filter(|session| session.admission.is_decided()).count();
        decided <= SET_SIZE / 2 && decided < self.answering(set).count()
    }

    /// Whether a set would be short of servers even with those that are expected to answer soon.
    pub(crate) fn is_hopeless(&self, set: SetId, mode: Mode, now: Instant) -> bool {
        // A server that answers pings but has not yet said welcome has just started, and soon will.
        let is_of_use =
            |it: &Session| it.is_answering() || it.is_opening() && it.lease_until > now || it.is_swamped(now);
        set.servers().filter(|&server| is_of_use(&self[server])).count() < QUORUMS[mode as usize]
    }

    /// If just four of a set's servers answer, the latest time since which a call to each of the others has failed.
    pub(crate) fn found_read_only_at(&self, set: SetId) -> Option<Instant> {
        let down = Some(self.down(set)).filter(|down| SET_SIZE - down.len() == READ_QUORUM)?;
        down.into_iter().map(|server| self[server].failed_call).min().flatten()
    }

    /// Whether the client has only just called a server for the first time, and has yet to hear its first pong or its welcome.
    pub(crate) fn is_expected(&self, server: ServerId, now: Instant) -> bool {
        let Session { state, serial, clocks, connected_at, .. } = self[server];
        let is_awaited = state == State::Opening || state == State::Open && clocks.is_none();
        serial == 1 && is_awaited && !self.is_overdue(FIRST_PONG_WITHIN, server.set(), connected_at, now)
    }

    pub(crate) fn has_lost(&self, server: ServerId, boot: BootId, now: Instant) -> bool {
        let Some(session) = self.sessions.get(usize::from(server.0)) else { return false };
        let is_silent =
            session.state != State::Unused && !session.is_answering() && !self.is_expected(server, now);
        is_silent || self.lags(server) || session.boot.is_some_and(|present| present != boot)
    }

    pub(crate) fn down(&self, set: SetId) -> Vec<ServerId> {
        set.servers().filter(|&server| !self[server].is_answering()).collect()
    }

    /// How many of a set's servers answer, and have a disk that is not hung.
    pub(crate) fn working(&self, set: SetId) -> usize {
        self.answering(set).filter(|session| !session.disk_hangs).count()
    }

    /// Whether just five of a set's servers answer, and one of those is full, is the laggard or has a hung disk. Every write
    /// of this client's then depends on that one, whereas a leader that reaches the sixth can do without it.
    pub(crate) fn needs_unsound_server(&self, set: SetId) -> bool {
        self.needs_any(set, |server| self.is_unsound(server) || self[server].disk_hangs)
    }

    /// The same, except for a laggard that may be only slow.
    pub(crate) fn needs_full_or_hung_server(&self, set: SetId) -> bool {
        self.needs_any(set, |server| self.is_stuck_or_full(server) || self[server].disk_hangs)
    }

    fn needs_any(&self, set: SetId, is_unsound: impl Fn(ServerId) -> bool) -> bool {
        self.answering(set).count() == WRITE_QUORUM
            && set.servers().any(|server| self[server].is_answering() && is_unsound(server))
    }

    /// Which of its peers each server of a set finds much slower than the rest.
    pub(crate) fn reports(&self, set: SetId) -> [Option<ServerId>; SET_SIZE] {
        std::array::from_fn(|slot| {
            let session = self.sessions.get(usize::from(set.server(slot).0))?;
            session.lagging.filter(|_| session.state == State::Open)
        })
    }

    /// The set's laggard, and since when it has been that.
    pub(crate) fn laggard(&self, set: SetId) -> Option<(ServerId, Instant)> {
        self.verdicts.get(usize::from(set.0))?.laggard()
    }

    /// Whether a server is its set's laggard, and so is waited for only if the others will not do.
    pub(crate) fn lags(&self, server: ServerId) -> bool {
        self.laggard(server.set()).is_some_and(|(laggard, _)| laggard == server)
    }

    /// Whether a server's disk may have begun to hang. One that is always slow does not count.
    pub(crate) fn is_stuck(&self, server: ServerId) -> bool {
        let age = self[server].sync_age;
        let usual = |other: ServerId| {
            let Session { disk_time, sync_age, .. } = self[other];
            if other == server { disk_time } else { disk_time.max(sync_age) }
        };
        age >= STUCK_FROM.least()
            && server
                .set()
                .servers()
                .filter(|&it| self[it].is_answering())
                .all(|it| age >= STUCK_FROM.under(usual(it)))
    }

    /// Whether a log entry is unlikely to get a server's acknowledgement soon.
    pub(crate) fn is_unsound(&self, server: ServerId) -> bool {
        self.lags(server) || self.is_stuck_or_full(server)
    }

    pub(crate) fn is_stuck_or_full(&self, server: ServerId) -> bool {
        self.is_stuck(server) || !self[server].has_room(Growth::Data)
    }

    /// Whether a server's home should get no calls, although it may be answering.
    pub(crate) fn passes_over(&self, server: ServerId, now: Instant) -> bool {
        self.verdicts[usize::from(server.set().0)].passes_over(server, now)
    }

    /// Whether a server is full, or far slower than all others of its set.
    pub(crate) fn is_limping(&self, server: ServerId) -> bool {
        let others = server.set().servers().filter(|&other| other != server);
        let slowest = others.map(|other| self[other].delay).max().unwrap_or_default();
        self.is_unsound(server) || self[server].delay > LIMPS_FROM.under(slowest)
    }

    /// How long a timeout lasts for work that may need a set's disks, by the worst latency `since` the work began.
    pub(crate) fn allow(&self, timeout: Timeout, set: SetId, since: Instant) -> Duration {
        self.latency(set).for_work(timeout, since)
    }

    /// Whether such a timeout has run out.
    pub(crate) fn is_overdue(&self, timeout: Timeout, set: SetId, since: Instant, now: Instant) -> bool {
        // The first test only spares most callers the cost of the second.
        now - since >= timeout.least() && now - since >= self.allow(timeout, set, since)
    }

    /// Whether full disks would keep such growth from reaching five servers.
    pub(crate) fn is_full(&self, set: SetId, growth: Growth) -> bool {
        let fit =
            set.servers().filter(|&server| self[server].is_answering() && self[server].has_room(growth));
        fit.count() < WRITE_QUORUM && set.servers().any(|server| !self[server].has_room(growth))
    }

    /// The error for such growth, if the set has no room for it.
    pub(crate) fn lack_of_room(&self, set: SetId, growth: Growth) -> Option<LogError> {
        let expects_room = |server: &ServerId| {
            let session = &self[*server];
            session.is_answering()
                && (session.has_room(growth)
                    || session.space.is_some_and(|space| space.reclaiming || space.holds_streams))
        };
        self.is_full(set, growth).then(|| match set.servers().filter(expects_room).count() {
            WRITE_QUORUM.. => LogError::Reclaiming(set),
            _ => LogError::Full(set),
        })
    }

    pub(super) fn allow_ping(&self, timeout: Timeout, server: ServerId, since: Instant) -> Duration {
        self.latency(server.set()).for_ping(timeout, &self[server].latency, since)
    }

    pub(super) fn latency(&self, set: SetId) -> SetLatency<'_> {
        SetLatency::of(self.answering(set).map(Session::latency))
    }

    /// The set may be one that this client has not used yet.
    pub(super) fn answering(&self, set: SetId) -> impl Iterator<Item = &Session> {
        let sessions = set.servers().filter_map(|server| self.sessions.get(usize::from(server.0)));
        sessions.filter(|session| session.is_answering())
    }

    pub(super) fn note_change(&mut self, set: SetId, now: Instant) {
        self.changed = true;
        let reports = self.reports(set);
        self.verdicts[usize::from(set.0)].review(reports, now);
        let answering = SET_SIZE - self.down(set).len();
        for (since, quorum) in self.short_since[usize::from(set.0)].iter_mut().zip(QUORUMS) {
            *since = (answering < quorum).then(|| since.unwrap_or(now));
        }
        self.review_exhaustion(set, now);
    }
}
