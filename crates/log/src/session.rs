//! The client's sessions with servers: connections, leases, and which servers can be counted on.
//!
//! Grants belong to a session. They can be trusted only while that same session is open and its lease runs, and the
//! lease counts from when the client sent a ping, so it ends here before it ends at the server.

mod credits;
mod exhaustion;
mod gate;
mod laggard;
mod latency;
mod liveness;
mod overload;
mod presence;
mod rollbacks;
mod surrender;
mod window;
mod write_credit;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use sixfold_protocol::entry::Batch;
use sixfold_protocol::machine::{Action, LinkId};
use sixfold_protocol::message::{
    Hello, InodeReply, InodeRequest, Lease, Mode, Participation, Reply, Request, Space,
};
use sixfold_protocol::timing::{
    CLIENT_PAUSE_MIN, CLOSE_AFTER, CUT_OFF_AFTER, DRAINED_AFTER, FIRST_PONG_WITHIN, HANGS_AFTER,
    HOSTED_LEASE, LEASE_MAX, LIMPS_FROM, LINK_FULL_FOR, OUTAGE_GRACE, PROBE_AFTER, QUEUE_MAX, REAPPLY_AFTER,
    RECHECK_AFTER, RECONNECT_AFTER, SILENCE_MAX, SILENT_AFTER, SUSPECT_MORE_AFTER, SUSPECT_OVERLOADED_AFTER,
    Timeout, WITNESS_AFTER, surely_within,
};
use sixfold_protocol::validate::Invalid;
use sixfold_protocol::{
    BootId, DATA_FRAGMENTS, InodeId, Instant, LogError, READ_QUORUM, SET_SIZE, ServerId, SetId, Ticket,
    WRITE_QUORUM,
};

pub(crate) use self::credits::Class;
use self::credits::{Credit, Turns};
use self::gate::Gate;
pub(crate) use self::gate::{GateVerdict, Rest, Work};
use self::laggard::Verdict;
use self::latency::{Latency, SetLatency};
use self::liveness::Liveness;
use self::presence::Presence;
use self::rollbacks::Rollbacks;
use self::surrender::Releases;
use self::window::Window;
use self::write_credit::WriteCredit;
pub(crate) use self::write_credit::{FREE_WRITE_BYTES, Spent};
use crate::Config;
use crate::Growth;
use crate::outgoing::{Header, Outgoing};

/// The servers needed for each [`Mode`].
pub(crate) const QUORUMS: [usize; 2] = [READ_QUORUM, WRITE_QUORUM];

#[derive(Clone, Copy, Default, PartialEq)]
enum State {
    /// Nothing has needed this server yet.
    #[default]
    Unused,
    Closed {
        retry_at: Instant,
    },
    Opening,
    Open,
}

/// What is known of one server. Only [`Sessions`] changes it.
#[derive(Default)]
pub(crate) struct Session {
    state: State,
    /// Counts connections. Whatever was granted under an earlier number is void.
    serial: u64,
    connected_at: Instant,
    /// When the latest connection that was lost before it could open had been made.
    failed_call: Option<Instant>,
    lease_until: Instant,
    /// The last pong gave no lease.
    is_lease_refused: bool,
    releases: Releases,
    /// When the latest ping went out that has been answered. All that was sent before it has arrived.
    arrived_through: Instant,
    /// When the server last said that a large request was still arriving.
    receiving_at: Option<Instant>,
    /// When the server was last sent a request that is slow because of this client's own link.
    slow_request_at: Option<Instant>,
    /// The deadline of all the read leases from the server's home.
    read_leases_until: Instant,
    /// From then on, a use of one of those leases asks for a renewal. Absent while one has been asked for.
    renew_at: Option<Instant>,
    /// The server's steady clock in the pong that was least delayed, and ours when that pong arrived.
    clocks: Option<(Instant, Instant)>,
    /// The server's ticket clock when it last told us, and our steady clock when that arrived.
    ticket_clock: Option<(Ticket, Instant)>,
    latency: Latency,
    liveness: Liveness,
    presence: Presence,
    credit: Credit,
    window: Window,
    gate: Gate,
    /// When a pong last showed a queue at the server, or at most of its set.
    overloaded_at: Option<Instant>,
    /// When the latest ping went out.
    pinged_at: Instant,
    participation: Participation,
    /// The run of the server, once it has told this connection.
    boot: Option<BootId>,
    /// Too many stores of its set lack what this client has seen.
    is_rolled_back: bool,
    disk_hangs: bool,
    /// What a sync at this server takes with its round trip, as the last pong showed.
    delay: Duration,
    /// The peer that the server finds much slower than the rest.
    lagging: Option<ServerId>,
    /// Why the server last turned this client away.
    rejected: Option<String>,
    space: Option<Space>,
}

impl Session {
    /// The number of the session, if one is open.
    pub(crate) fn serial(&self) -> Option<u64> {
        (self.state == State::Open).then_some(self.serial)
    }

    /// Whether the server can be asked a question, even if it takes no part in quorums.
    pub(crate) fn is_reachable(&self) -> bool {
        self.state == State::Open && !self.liveness.is_suspect()
    }

    /// Whether the server can be counted on for a quorum.
    pub(crate) fn is_answering(&self) -> bool {
        self.is_reachable() && self.participation == Participation::Voting && !self.is_rolled_back
    }

    /// Whether the server says that it takes no part because its store has lost data.
    pub(crate) fn has_lost_data(&self) -> bool {
        self.is_reachable() && self.participation == Participation::LostData
    }

    /// When the oldest ping went out that no message has followed.
    pub(crate) fn unanswered_since(&self) -> Option<Instant> {
        self.liveness.unanswered_since()
    }

    /// The number of the open session, and whether the server votes.
    pub(crate) fn standing(&self) -> Option<(u64, bool)> {
        Some((self.serial()?, self.participation == Participation::Voting))
    }

    pub(crate) fn is_opening(&self) -> bool {
        self.state == State::Opening && !self.liveness.is_suspect()
    }

    pub(crate) fn is_leased(&self, now: Instant) -> bool {
        self.state == State::Open && now < self.lease_until
    }

    /// A time that the server's clock has surely reached, even if it runs 3% slower than ours.
    pub(crate) fn their_time(&self, now: Instant) -> Option<Instant> {
        self.clocks.map(|(theirs, ours)| theirs + surely_within(now - ours))
    }

    pub(crate) fn latency(&self) -> &Latency {
        &self.latency
    }

    pub(crate) fn credit(&self) -> &Credit {
        &self.credit
    }

    pub(crate) fn rejection(&self) -> Option<String> {
        self.rejected.clone()
    }

    pub(crate) fn read_leases_until(&self) -> Instant {
        self.read_leases_until
    }

    pub(crate) fn awaits_renewal(&self) -> bool {
        self.renew_at.is_none()
    }

    pub(crate) fn is_receiving(&self, now: Instant) -> bool {
        self.receiving_at.is_some_and(|at| now - at < CUT_OFF_AFTER)
    }

    fn has_room(&self, growth: Growth) -> bool {
        self.space.is_none_or(|space| match growth {
            Growth::Data => space.free_bytes > 0,
            Growth::Slight => space.spare_bytes > 0,
        })
    }
}

/// All sessions, and the outbox through which every message of this client leaves.
pub(crate) struct Sessions {
    config: Config,
    sessions: Vec<Session>,
    /// By set, and for reading then writing: since when too few servers have been answering.
    short_since: Vec<[Option<Instant>; 2]>,
    /// By set: since when enough servers have been answering for a write, but too few of them have had any room.
    exhausted_since: Vec<Option<Instant>>,
    /// By set.
    rollbacks: Vec<Rollbacks>,
    /// By set.
    verdicts: Vec<Verdict>,
    /// From the first message since this client was last cut off, to the latest.
    in_touch: Range<Instant>,
    /// From the end of this client's last pause, to when it last ran.
    running: Range<Instant>,
    /// A server or a lease has come or gone since the last [`run`](Self::run).
    changed: bool,
    /// When `run` next has something to do.
    wake_at: Instant,
    turns: Turns,
    write_credit: BTreeMap<(SetId, Class), WriteCredit>,
    outbox: Vec<Outgoing>,
}

impl std::ops::Index<ServerId> for Sessions {
    type Output = Session;

    fn index(&self, server: ServerId) -> &Session {
        &self.sessions[usize::from(server.0)]
    }
}

impl Sessions {
    pub(crate) fn new(config: Config) -> Self {
        Self {
            sessions: (0..config.sets * SET_SIZE).map(|_| Session::default()).collect(),
            short_since: vec![[None; 2]; config.sets],
            exhausted_since: vec![None; config.sets],
            rollbacks: (0..config.sets).map(|_| Rollbacks::default()).collect(),
            verdicts: vec![Verdict::default(); config.sets],
            config,
            in_touch: Range::default(),
            running: Range::default(),
            changed: false,
            wake_at: Instant(u64::MAX),
            turns: Turns::default(),
            write_credit: BTreeMap::new(),
            outbox: Vec::new(),
        }
    }

    pub(crate) fn servers(&self) -> impl Iterator<Item = ServerId> + use<> {
        (0..self.sessions.len() as u16).map(ServerId)
    }

    pub(crate) fn grow(&mut self, sets: usize) {
        if sets > self.short_since.len() {
            self.sessions.resize_with(sets * SET_SIZE, Session::default);
            self.short_since.resize(sets, [None; 2]);
            self.exhausted_since.resize(sets, None);
            self.rollbacks.resize_with(sets, Rollbacks::default);
            self.verdicts.resize(sets, Verdict::default());
        }
    }

    /// Call this whenever the client has read the clock.
    pub(crate) fn note_running(&mut self, now: Instant) {
        let was_paused = now - self.running.end >= CLIENT_PAUSE_MIN;
        self.running = if was_paused { now } else { self.running.start }..now;
    }

    /// When the last pause of this client ended.
    pub(crate) fn resumed_at(&self) -> Instant {
        self.running.start
    }

    /// Connects to a set at its first use, so that a client pays only for the sets that it touches.
    ///
    /// An inode's id can name a new set before this client hears of the set, whose servers seem down until then.
    pub(crate) fn need(&mut self, set: SetId, now: Instant) {
        self.grow(usize::from(set.0) + 1);
        if self[set.server(0)].state == State::Unused {
            set.servers().for_each(|server| self.connect(server, now));
            // A first connection gets as long as an open one, before its server counts as down.
            self.short_since[usize::from(set.0)] = [Some(now + SUSPECT_MORE_AFTER.least()); 2];
            self.note_change(set, now);
        }
    }

    /// Sends a request if the session is open. A session that has ended has voided the request anyway.
    pub(crate) fn send(&mut self, server: ServerId, request: Request) {
        if self[server].state == State::Open {
            self.act(Action::Send(server, request));
        }
    }

    pub(crate) fn send_about(&mut self, inode: InodeId, slot: usize, request: InodeRequest) {
        self.send(inode.set().server(slot), Request::Inode(inode, request));
    }

    pub(crate) fn send_to_all(&mut self, inode: InodeId, request: InodeRequest) {
        (0..SET_SIZE).for_each(|slot| self.send_about(inode, slot, request.clone()));
    }

    /// Sends each server its share of a log entry, as far as their sessions are open.
    pub(crate) fn send_entry(&mut self, header: Header, batch: Batch) {
        for share in Outgoing::shares(header, batch) {
            if share.server().is_some_and(|server| self[server].state == State::Open) {
                self.outbox.push(share);
            }
        }
    }

    /// Spends credit on a fetch, and returns whether there was enough. A session that is not open sends nothing anyway.
    pub(crate) fn spend_credit(&mut self, server: ServerId, serial: u64, bytes: usize) -> bool {
        self[server].state != State::Open || self.get(server).credit.spend(serial, bytes)
    }

    /// Whether a new fetch may go at once. If not, its inode must [wait for its turn](Self::await_turn).
    pub(crate) fn may_fetch(&self, set: SetId, class: Class) -> bool {
        self.turns.is_empty(set, class) && self.has_credit(set, class)
    }

    pub(crate) fn await_turn(&mut self, inode: InodeId, class: Class) {
        self.turns.push(inode, class);
    }

    /// An inode that may now send one fetch of this class.
    pub(crate) fn poll_turn(&mut self) -> Option<(InodeId, Class)> {
        let (set, class) = self.turns.queues().find(|&(set, class)| self.has_credit(set, class))?;
        Some((self.turns.pop(set, class)?, class))
    }

    /// Any four servers will do, so a server whose disk hangs keeps only its own credit. If fewer answer, a fetch goes
    /// all the same, and fails.
    fn has_credit(&self, set: SetId, class: Class) -> bool {
        let with_room = self.answering(set).filter(|session| session.credit.has_room(class));
        with_room.count() >= self.answering(set).count().min(DATA_FRAGMENTS)
    }

    /// Spends credit on one of this client's own writes. Without any, the inode is advanced when its turn comes.
    pub(crate) fn admit_write(&mut self, inode: InodeId, bytes: usize, now: Instant) -> Option<Spent> {
        self.write_credit.entry((inode.set(), Class::of_write(bytes))).or_default().spend(inode, bytes, now)
    }

    pub(crate) fn refund_write(&mut self, set: SetId, spent: Spent, now: Instant) {
        let sync_time = self.latency(set).sync_time();
        self.write_credit.entry((set, spent.class)).or_default().refund(spent, sync_time, now);
    }

    /// Tells the write credit how long the pings of `sent_at` were queued, if `server` is the fifth to have answered.
    fn measure_link(&mut self, server: ServerId, sent_at: Instant) {
        let (set, queue) = (server.set(), self[server].latency.last_queue());
        if self.answering(set).filter(|session| session.arrived_through >= sent_at).count() == WRITE_QUORUM {
            let credits = self.write_credit.range_mut((set, Class::Small)..=(set, Class::Stream));
            credits.for_each(|(_, credit)| credit.note_queue(queue));
        }
    }

    /// An inode whose turn it is to begin a write.
    pub(crate) fn poll_writing_turn(&mut self) -> Option<InodeId> {
        let mut credit = std::mem::take(&mut self.write_credit);
        let turn =
            credit.iter_mut().find_map(|(&(set, _), it)| it.poll_turn(|since| self.has_drained(set, since)));
        self.write_credit = credit;
        turn
    }

    /// Whether five servers have quickly answered a ping that went out well after a write began at `since`.
    fn has_drained(&self, set: SetId, since: Instant) -> bool {
        let after = since + self.allow(DRAINED_AFTER, set, since);
        let drained = self.answering(set).filter(|it| it.arrived_through >= after && it.latency.is_quick());
        drained.count() >= WRITE_QUORUM
    }

    /// The last moment at which what was sent at `sent_at` is known to have been on its way to a set, over a slow link.
    pub(crate) fn in_transit_at(&self, set: SetId, sent_at: Instant) -> Instant {
        let behind = self.answering(set).filter(|session| session.arrived_through <= sent_at);
        behind.filter_map(|session| session.receiving_at).fold(sent_at, Instant::max)
    }

    /// Whether several servers are receiving data from this client that has kept its pings waiting for a whole lease.
    pub(crate) fn is_link_slow(&self, set: SetId, now: Instant) -> bool {
        let is_behind = |it: &&Session| it.is_receiving(now) && now - it.arrived_through >= LEASE_MAX;
        self.answering(set).filter(is_behind).count() > 1
    }

    /// Notes a request to one server that will take long to arrive, by no fault of that server.
    pub(crate) fn note_slow_request(&mut self, server: ServerId, now: Instant) {
        self.get(server).slow_request_at = Some(now);
    }

    /// Spends credit at a home on as many of an inode's `calls` as may go now, and returns how many.
    pub(crate) fn admit_calls(&mut self, home: ServerId, inode: InodeId, calls: usize) -> usize {
        self.get(home).window.spend(inode, calls)
    }

    /// Gives back the credit of a call that was forwarded in `session`.
    pub(crate) fn refund_call(&mut self, home: ServerId, session: Option<u64>) {
        if session == Some(self[home].serial) {
            self.get(home).window.refund();
        }
    }

    /// A home may have fallen silent only because too many calls came at once. If every client then sent them all to
    /// the next, two servers would be silent, which is an outage. So the windows of its set start again from the least.
    pub(crate) fn note_home_lost(&mut self, set: SetId) {
        set.servers().for_each(|server| self.get(server).window.close_down());
    }

    /// An inode whose turn it is to forward calls.
    pub(crate) fn poll_forwarding_turn(&mut self) -> Option<InodeId> {
        self.sessions.iter_mut().find_map(|session| session.window.poll_turn())
    }

    /// Sends a ping behind the calls at each home for which more are waiting. Its pong may widen the window.
    pub(crate) fn probe_windows(&mut self, now: Instant) {
        for server in self.servers() {
            let Session { window, latency, .. } = self.get(server);
            if window.begin_probe(latency) {
                self.ping(server, now);
            }
        }
    }

    /// Answers a remote caller.
    pub(crate) fn reply(&mut self, link: LinkId, reply: Reply) {
        self.act(Action::Reply(link, reply));
    }

    /// Empties the outbox into `outgoing`, and returns when [`run`](Self::run) is next due.
    pub(crate) fn flush(&mut self, outgoing: &mut Vec<Outgoing>) -> Instant {
        outgoing.append(&mut self.outbox);
        self.wake_at
    }

    pub(crate) fn is_flushed(&self) -> bool {
        self.outbox.is_empty()
    }

    /// Whether enough of a set's servers answer for a lock in this mode to be of use.
    pub(crate) fn has_quorum(&self, set: SetId, mode: Mode) -> bool {
        self.short_since.get(usize::from(set.0)).is_none_or(|since| since[mode as usize].is_none())
    }

    /// Whether so many servers refuse this client a lease that it cannot use a lock in this mode. They do that to the laggard's
    /// home, which cannot tell otherwise if it is cut off from the servers that report it.
    pub(crate) fn is_refused_leases(&self, set: SetId, mode: Mode) -> bool {
        self.answering(set).filter(|session| !session.is_lease_refused).count() < QUORUMS[mode as usize]
    }

    pub(crate) fn is_home_overloaded(&self, inode: InodeId) -> bool {
        let home = inode.set().server(inode.group().homes()[0]);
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
                _ if is_readable => LogError::ReadOnly { set, down },
                _ => LogError::Unreachable { set, down },
            }
        })
    }

    /// Whether a set would be short of servers even with those that are expected to answer soon.
    fn is_hopeless(&self, set: SetId, mode: Mode, now: Instant) -> bool {
        // A server that answers pings but has not yet said welcome has just started, and soon will.
        let starting =
            set.servers().filter(|&server| self[server].is_opening() && self[server].lease_until > now);
        self.answering(set).count() + starting.count() + self.count_swamped(set, now) < QUORUMS[mode as usize]
    }

    /// If just four of a set's servers answer, the latest time since which a call to each of the others has failed.
    pub(crate) fn found_read_only_at(&self, set: SetId) -> Option<Instant> {
        let down = Some(self.down(set)).filter(|down| SET_SIZE - down.len() == READ_QUORUM)?;
        down.into_iter().map(|server| self[server].failed_call).min().flatten()
    }

    /// Whether the client has only just called a server for the first time, and has yet to hear its first pong.
    pub(crate) fn is_expected(&self, server: ServerId, now: Instant) -> bool {
        let Session { state, serial, clocks, connected_at, .. } = self[server];
        let is_called = serial == 1 && matches!(state, State::Opening | State::Open);
        is_called && clocks.is_none() && !self.is_overdue(FIRST_PONG_WITHIN, server.set(), connected_at, now)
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
        self.needs_any(set, |server| self.lags_or_is_full(server) || self[server].disk_hangs)
    }

    /// The same, except for a laggard that may be only slow.
    pub(crate) fn needs_full_or_hung_server(&self, set: SetId) -> bool {
        self.needs_any(set, |server| !self[server].has_room(Growth::Data) || self[server].disk_hangs)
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

    pub(crate) fn lags_or_is_full(&self, server: ServerId) -> bool {
        self.lags(server) || !self[server].has_room(Growth::Data)
    }

    /// Whether a server's home should get no calls, although it may be answering.
    pub(crate) fn passes_over(&self, server: ServerId, now: Instant) -> bool {
        self.verdicts[usize::from(server.set().0)].passes_over(server, now)
    }

    /// Whether a server is full, or far slower than all others of its set.
    pub(crate) fn is_limping(&self, server: ServerId) -> bool {
        let others = server.set().servers().filter(|&other| other != server);
        let slowest = others.map(|other| self[other].delay).max().unwrap_or_default();
        self.lags_or_is_full(server) || self[server].delay > LIMPS_FROM.under(slowest)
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

    /// The lease to ask for. Clients outside the servers are many, and take the longest so that they ping seldom.
    pub(crate) fn lease(&self, now: Instant) -> Duration {
        // In an overload, one turn of a home can take longer than any round trip before it.
        let hosted = |host: ServerId| match self.has_overloaded_server(host.set(), now) {
            true => LEASE_MAX,
            false => self.latency(host.set()).for_lease(HOSTED_LEASE, &self[host].latency, now),
        };
        self.config.host.map_or(LEASE_MAX, hosted).min(LEASE_MAX)
    }

    /// On a home, when the fourth latest of its leases from its own set ends. Those four servers, the four that have
    /// granted any leased inode, and any writer's five have a server in common, so nobody else can write before then.
    pub(crate) fn own_leases_end(&self) -> Instant {
        let Some(host) = self.config.host else { return Instant(0) };
        let mut ends: [Instant; SET_SIZE] = std::array::from_fn(|slot| {
            let session = &self[host.set().server(slot)];
            if session.state == State::Open { session.lease_until } else { Instant(0) }
        });
        ends.sort_unstable();
        ends[SET_SIZE - READ_QUORUM]
    }

    /// On a home, the longest renewal of read leases, and so the longest that a lost reader holds a write up. It grows
    /// only while a queue stands, whereas the home's own leases stay longer for some seconds afterwards.
    pub(crate) fn renewal_max(&self) -> Duration {
        let of = |host: ServerId| self.latency(host.set()).for_queue(HOSTED_LEASE, &self[host].latency);
        self.config.host.map_or(Duration::ZERO, of)
    }

    /// Whether the read leases that a home gave in `session` may be trusted now. Asks for a renewal if half of their time
    /// has passed, so a client that does not use its leases sends nothing.
    pub(crate) fn use_read_leases(&mut self, home: ServerId, session: Option<u64>, now: Instant) -> bool {
        if session.is_none() || self[home].serial() != session {
            return false;
        }
        if self.get(home).renew_at.take_if(|at| now >= *at).is_some() {
            self.send(home, Request::RenewReadLeases(now));
        }
        now < self[home].read_leases_until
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
                && (session.has_room(growth) || session.space.is_some_and(|space| space.reclaiming))
        };
        self.is_full(set, growth).then(|| match set.servers().filter(expects_room).count() {
            WRITE_QUORUM.. => LogError::Reclaiming(set),
            _ => LogError::Full(set),
        })
    }

    /// Finds out soon whether a call that is held up is waiting for a server that has stopped.
    ///
    /// Each answer doubles the wait for the next ping. A server that answers is only busy, and the pings
    /// of a thousand waiting clients would keep it so.
    pub(crate) fn probe(&mut self, server: ServerId, waiting_since: Instant, now: Instant) {
        let liveness = self[server].liveness;
        let pause = self.allow_ping(PROBE_AFTER, server, now).max(liveness.heard_at() - waiting_since);
        match liveness.unanswered_since() {
            None if now - liveness.heard_at() >= pause => self.ping(server, now),
            Some(since) if now - since >= WITNESS_AFTER => {
                // Another server's answer shows that the silence is not this client's own deafness.
                let is_free = |&other: &ServerId| {
                    self[other].is_answering() && self[other].liveness.unanswered_since().is_none()
                };
                if self.last_heard_at() < since + WITNESS_AFTER
                    && let Some(witness) = server.set().servers().find(is_free)
                {
                    self.ping(witness, now);
                }
                // The latency may have fallen since `run` worked out how long to wait.
                self.wake_at = now;
            }
            _ => {}
        }
    }

    pub(crate) fn ping(&mut self, server: ServerId, now: Instant) {
        if matches!(self[server].state, State::Opening | State::Open) {
            let lease = Lease { from: now, lasts: self.lease_from(server, now) };
            self.act(Action::Send(server, Request::Ping(lease)));
            self.get(server).liveness.note_ping(now);
            self.get(server).pinged_at = now;
            self.wake_at = self.wake_at.min(now + self.allow_ping(SILENT_AFTER, server, now));
        }
    }

    /// The lease to ask of one server. A client that could not hear a recall asks for no more than it has asked for already.
    fn lease_from(&self, server: ServerId, now: Instant) -> Duration {
        let since = self[server].unanswered_since().filter(|_| self.is_host_deaf(now));
        self.lease(now).saturating_sub(now - since.unwrap_or(now))
    }

    /// Whether this client is inside a server that answers it, while all five peers are silent and no overload explains that.
    fn is_host_deaf(&self, now: Instant) -> bool {
        let is_silent = |server: ServerId| {
            self[server].unanswered_since().is_some_and(|since| now - since >= SILENT_AFTER.least())
        };
        let hears_only = |host: ServerId| host.set().servers().all(|it| is_silent(it) == (it != host));
        self.config.host.is_some_and(hears_only) && self.lease(now) == HOSTED_LEASE.least()
    }

    /// Since when this client has been hearing from some server or other.
    fn in_touch_since(&self, now: Instant) -> Instant {
        if self.is_cut_off(now) { now } else { self.in_touch.start }
    }

    /// Whether the silence of `server` may be this client's own deafness, because it has not heard any other either.
    pub(crate) fn may_be_deaf(&self, server: ServerId, now: Instant) -> bool {
        self.is_cut_off(now)
            || self[server]
                .liveness
                .unanswered_since()
                .is_some_and(|since| self.in_touch.end < since + WITNESS_AFTER)
    }

    fn is_cut_off(&self, now: Instant) -> bool {
        now - self.in_touch.end >= CUT_OFF_AFTER
    }

    /// Notes a message, which shows that the server is alive. Returns it if it concerns others too.
    pub(crate) fn handle_reply(&mut self, server: ServerId, reply: Reply, now: Instant) -> Option<Reply> {
        // A stream's fragments may have come on the bulk connection, while the session's own is dead.
        if let Reply::Inode(_, InodeReply::Fetched(serial, _) | InodeReply::Attested(serial, _)) = reply
            && self.get(server).credit.refund(serial) == Some(Class::Stream)
        {
            return Some(reply);
        }
        if reply != Reply::Receiving || !self.is_slow_alone(server, now) {
            self.handle_heard(server, now);
        }
        self.note_synced(server, &reply, now);
        let session = self.get(server);
        match reply {
            Reply::Receiving => session.receiving_at = Some(now),
            Reply::Lineage(lineage) => self.handle_lineage(server, &lineage, now),
            Reply::EndOfRun(end) => self.handle_end_of_run(server, end, now),
            Reply::Inode(_, InodeReply::Leased(ref lease)) => {
                self.handle_renewal(server, lease.renewal, now);
                return Some(reply);
            }
            Reply::Renewal(renewal) => self.handle_renewal(server, renewal, now),
            Reply::Inode(..) | Reply::Answer(..) | Reply::WatchesEnded => return Some(reply),
            Reply::Welcome => {
                (session.state, session.rejected) = (State::Open, None);
                self.note_change(server.set(), now);
                return Some(reply);
            }
            Reply::Pong { lease, clock, ticket, disk_time, sync_age, batches: _, queue } => {
                let was_leased = session.is_leased(now);
                session.arrived_through = lease.from.min(now);
                session.presence.note_pong(session.arrived_through, now);
                session.is_lease_refused = lease.lasts.is_zero();
                if session.releases.note_pong(session.arrived_through) {
                    session.lease_until = session.lease_until.max(session.arrived_through + lease.lasts);
                }
                (session.ticket_clock, session.disk_hangs) = (Some((ticket, now)), sync_age >= HANGS_AFTER);
                session.delay = (now - lease.from).saturating_add(disk_time.max(sync_age));
                if session.their_time(now) < Some(clock) {
                    session.clocks = Some((clock, now));
                }
                // The calls that have waited for this session would otherwise all go at once, with no queue measured yet.
                if session.latency.round_trip().is_zero() && now - lease.from > QUEUE_MAX {
                    session.window.close_down();
                }
                let is_spike = session.latency.note(now - lease.from, disk_time, now);
                session.window.adjust(&session.latency);
                self.note_load(server, queue, now);
                self.measure_link(server, lease.from);
                if is_spike {
                    self.ping(server, now);
                }
                self.changed |= !was_leased && self[server].is_leased(now);
            }
            Reply::Space(space) => {
                session.space = Some(space);
                self.review_exhaustion(server.set(), now);
            }
            Reply::Participation(participation) => {
                session.participation = participation;
                self.note_change(server.set(), now);
            }
            Reply::Lagging(peer) => {
                session.lagging = peer;
                self.note_change(server.set(), now);
            }
            Reply::Rejected(reason) => self.handle_rejected(server, reason, now),
            Reply::Evicted => {
                self.handle_rejected(
                    server,
                    "an administrator has evicted it; mount the volume again".into(),
                    now,
                );
                self.get(server).state = State::Closed { retry_at: Instant(u64::MAX) };
            }
        }
        None
    }

    /// Whether the rest of a server's set keeps up with this client. The slow link is then that server's, and the set is
    /// better off without it.
    fn is_slow_alone(&self, server: ServerId, now: Instant) -> bool {
        let keeps_up = |it: &Session| it.is_answering() && !it.is_receiving(now);
        let is_excused = self[server].slow_request_at.is_some_and(|at| at >= self[server].arrived_through);
        !is_excused && server.set().servers().all(|other| other == server || keeps_up(&self[other]))
    }

    /// A renewal replaces the deadline, even by an earlier one. The old deadline may rest on a session of the home's that
    /// has ended, and under which the home's newest lease was not given.
    fn handle_renewal(&mut self, home: ServerId, Lease { from, lasts }: Lease, now: Instant) {
        self.changed |= self[home].awaits_renewal() && now >= self[home].read_leases_until;
        let (session, from) = (self.get(home), from.min(now));
        session.read_leases_until = from + lasts;
        // A home that has refused a renewal is not asked again at once.
        session.renew_at = Some(now + ((from + lasts - now) / 2).max(RECHECK_AFTER));
    }

    fn handle_heard(&mut self, server: ServerId, now: Instant) {
        self.in_touch = self.in_touch_since(now)..now;
        if self.get(server).liveness.note_heard(now) {
            self.note_change(server.set(), now);
        }
    }

    pub(crate) fn note_ticket_clock(&mut self, server: ServerId, ticket: Ticket, now: Instant) {
        self.get(server).ticket_clock = Some((ticket, now));
    }

    /// What a set's ticket clock shows, by the server whose reading took the least time to reach us.
    pub(crate) fn ticket(&self, set: SetId, now: Instant) -> Ticket {
        let answering = set.servers().filter(|&server| self[server].is_answering());
        let readings = answering.filter_map(|server| self[server].ticket_clock);
        readings.map(|(ticket, at)| ticket + (now - at)).max().unwrap_or_default()
    }

    fn handle_rejected(&mut self, server: ServerId, reason: String, now: Instant) {
        self.act(Action::Disconnect(server));
        self.handle_lost(server, now);
        match self.get(server).rejected.replace(reason.clone()) {
            None => tracing::error!(%server, reason, "a server turned this client away"),
            Some(_) => self.get(server).state = State::Closed { retry_at: now + REAPPLY_AFTER },
        }
    }

    /// Ends the session, because later replies would make no sense without the one that is dropped.
    pub(crate) fn handle_invalid(&mut self, server: ServerId, invalid: &Invalid, now: Instant) {
        tracing::error!(%server, %invalid, "a server sent an invalid reply");
        self.act(Action::Disconnect(server));
        self.handle_lost(server, now);
    }

    pub(crate) fn handle_lost(&mut self, server: ServerId, now: Instant) {
        if self[server].state == State::Open {
            tracing::warn!(%server, "lost the session with a server");
        }
        let session = self.get(server);
        if session.state == State::Opening {
            session.failed_call = Some(session.connected_at);
        }
        // The time for which an open connection was being checked counts towards the pause.
        let checked_since = session.liveness.note_closed().filter(|_| session.state == State::Open);
        session.state = State::Closed { retry_at: checked_since.unwrap_or(now) + RECONNECT_AFTER };
        // What was queued for the old connection must not go out on a new one.
        self.outbox.retain(|outgoing| outgoing.server() != Some(server));
        // The set may now need a server that is silent.
        self.wake_at = now;
        self.note_change(server.set(), now);
    }

    /// Reconnects and acts on silence, as far as either is due.
    pub(crate) fn run(&mut self, now: Instant) {
        if now < self.wake_at {
            return;
        }
        self.wake_at = Instant(u64::MAX);
        let last_heard_at = self.last_heard_at();
        for server in self.servers() {
            self.follow_release(server, now);
            self.check_connection_if_needed(server, now);
            let due = match (self[server].state, self[server].liveness.unanswered_since()) {
                (State::Closed { retry_at }, _) => retry_at,
                (_, Some(_)) if self.is_excused(server, now) => now + RECHECK_AFTER,
                (_, Some(since)) => self.next_stage_at(server, since, last_heard_at, now),
                (_, None) => continue,
            };
            if now < due {
                self.wake_at = self.wake_at.min(due);
            } else if let State::Closed { .. } = self[server].state {
                self.connect(server, now);
            } else if self.get(server).liveness.suspect() {
                self.wake_at = self.wake_at.min(now + RECHECK_AFTER);
                self.note_change(server.set(), now);
            } else {
                self.act(Action::Disconnect(server));
                self.handle_lost(server, now);
            }
        }
    }

    /// Whether a server or a lease has come or gone since this was last asked, so that waiting calls should look again.
    pub(crate) fn take_changed(&mut self) -> bool {
        std::mem::take(&mut self.changed)
    }

    /// Has the transport check the connection to a silent server, if its set cannot write without it. Only the
    /// transport can tell a dead connection from a busy server, to whose load a new session would add.
    fn check_connection_if_needed(&mut self, server: ServerId, now: Instant) {
        let silent_at = |server: ServerId| {
            let since = self[server].liveness.unanswered_since()?;
            Some(since + self.allow_ping(SILENT_AFTER, server, since))
        };
        let is_heard =
            |&other: &ServerId| self[other].is_answering() && silent_at(other).is_none_or(|at| now < at);
        match silent_at(server) {
            Some(at) if now < at => self.wake_at = self.wake_at.min(at),
            Some(_) if self.may_be_crowded_out(server, now) => {}
            Some(_) if server.set().servers().filter(is_heard).count() < WRITE_QUORUM => {
                let may_end = self.get(server).liveness.note_check(now);
                self.act(Action::Suspect { server, may_end });
                self.wake_at = self.wake_at.min(now + RECHECK_AFTER);
            }
            _ => {}
        }
    }

    /// Whether a server's silence may be due to this client's own data, which the set is still receiving. On a full link,
    /// TCP can starve one connection for many seconds, and a new session would only send the data again.
    fn may_be_crowded_out(&self, server: ServerId, now: Instant) -> bool {
        let is_receiving =
            |other: ServerId| self[other].receiving_at.is_some_and(|at| now - at < LINK_FULL_FOR);
        self[server].unanswered_since().is_some_and(|since| now - since < SILENCE_MAX)
            && server.set().servers().any(|other| other != server && is_receiving(other))
    }

    /// Such a server keeps its session. It becomes suspect only if the set can write without it.
    fn is_excused(&self, server: ServerId, now: Instant) -> bool {
        self.may_be_crowded_out(server, now) && !self.down(server.set()).is_empty()
    }

    /// When a server that has left a ping unanswered `since` becomes suspect, or else loses its connection.
    fn next_stage_at(
        &self,
        server: ServerId,
        since: Instant,
        last_heard_at: Instant,
        now: Instant,
    ) -> Instant {
        let close_after = self.latency(server.set()).for_queue(CLOSE_AFTER, &self[server].latency);
        if self[server].liveness.is_suspect() {
            // A new session would cost a swamped server far more than the wait costs this client.
            return self[server].swamped_until().max(since + close_after);
        }
        // If its callers left an overloaded home, the next would take hundreds of locks from it, and so add to its load.
        if self[server].was_overloaded(since) {
            return since + close_after.min(SUSPECT_OVERLOADED_AFTER);
        }
        let expiry = |timeout| since + self.allow_ping(timeout, server, since).min(close_after);
        let rest_answer = server.set().servers().all(|other| other == server || self[other].is_answering());
        // Peers that fall silent together suggest that this home is cut off, and its callers are better off at the next.
        // If one was down before, the next home could not write without this one either.
        let is_recent = |other: ServerId| since - self[other].liveness.heard_at() < HOSTED_LEASE.least();
        let may_be_cut_off = self.config.host.is_some() && server.set().servers().all(is_recent);
        let more_after = if may_be_cut_off { HOSTED_LEASE } else { SUSPECT_MORE_AFTER };
        Liveness::suspect_at(expiry, rest_answer && last_heard_at - since >= WITNESS_AFTER, more_after, now)
    }

    fn allow_ping(&self, timeout: Timeout, server: ServerId, since: Instant) -> Duration {
        self.latency(server.set()).for_ping(timeout, &self[server].latency, since)
    }

    fn latency(&self, set: SetId) -> SetLatency<'_> {
        SetLatency::of(self.answering(set).map(Session::latency))
    }

    /// The set may be one that this client has not used yet.
    fn answering(&self, set: SetId) -> impl Iterator<Item = &Session> {
        let sessions = set.servers().filter_map(|server| self.sessions.get(usize::from(server.0)));
        sessions.filter(|session| session.is_answering())
    }

    fn last_heard_at(&self) -> Instant {
        self.sessions.iter().map(|session| session.liveness.heard_at()).max().unwrap_or_default()
    }

    fn connect(&mut self, server: ServerId, now: Instant) {
        let Session {
            serial,
            failed_call,
            rejected,
            space,
            window,
            gate,
            is_rolled_back,
            releases,
            presence,
            ..
        } = std::mem::take(self.get(server));
        let serial = serial + 1;
        *self.get(server) = Session {
            state: State::Opening,
            serial,
            connected_at: now,
            failed_call,
            rejected,
            space,
            is_rolled_back,
            releases,
            presence,
            window: window.for_next_session(),
            gate,
            ..Session::default()
        };
        let Config { volume, id: client, host, read_only, .. } = self.config;
        let hello = Hello { volume, server, client, serial, host, read_only, name: self.config.name.clone() };
        self.act(Action::Connect(server));
        self.act(Action::Send(server, Request::Hello(hello)));
        self.ping(server, now);
    }

    fn note_change(&mut self, set: SetId, now: Instant) {
        self.changed = true;
        let reports = self.reports(set);
        self.verdicts[usize::from(set.0)].review(reports, now);
        let answering = SET_SIZE - self.down(set).len();
        for (since, quorum) in self.short_since[usize::from(set.0)].iter_mut().zip(QUORUMS) {
            *since = (answering < quorum).then(|| since.unwrap_or(now));
        }
        self.review_exhaustion(set, now);
    }

    fn act(&mut self, action: Action) {
        self.outbox.push(Outgoing::Ready(action));
    }

    fn get(&mut self, server: ServerId) -> &mut Session {
        &mut self.sessions[usize::from(server.0)]
    }
}

#[cfg(test)]
mod tests {
    use sixfold_protocol::{ClientId, VolumeId};

    use super::*;

    const START: Instant = Instant(0);
    const WAITED_FOR: ServerId = ServerId(0);

    fn open_sessions() -> Sessions {
        let mut sessions = Sessions::new(Config::new(VolumeId(1), 1, ClientId(1)));
        sessions.need(WAITED_FOR.set(), START);
        for server in sessions.servers() {
            sessions.handle_reply(server, Reply::Welcome, START);
        }
        sessions.outbox.clear();
        sessions
    }

    /// Probes for a call that has waited `millis`, and returns the servers that were pinged and answered.
    fn probe(sessions: &mut Sessions, millis: u64, dead: Option<ServerId>) -> Vec<ServerId> {
        let now = START + Duration::from_millis(millis);
        sessions.probe(WAITED_FOR, START, now);
        let alive = |outgoing: Outgoing| outgoing.server().filter(|&server| Some(server) != dead);
        let answered: Vec<_> = sessions.outbox.drain(..).filter_map(alive).collect();
        answered.iter().for_each(|&server| sessions.handle_heard(server, now));
        sessions.wake_at = now;
        sessions.run(now);
        answered
    }

    #[test]
    fn a_server_that_answers_is_probed_less_and_less_often() {
        let mut sessions = open_sessions();
        let times: Vec<_> = (0..2000).filter(|&at| !probe(&mut sessions, at, None).is_empty()).collect();
        assert_eq!(times, [100, 200, 400, 800, 1600]);
    }

    /// The server may have revoked the grants since it sent that pong.
    #[test]
    fn a_late_pong_does_not_revive_a_surrendered_lease() {
        let pong = |from| {
            let (lease, (clock, ticket, disk_time, sync_age, batches, queue)) =
                (Lease { from, lasts: LEASE_MAX }, Default::default());
            Reply::Pong { lease, clock, ticket, disk_time, sync_age, batches, queue }
        };
        let (mut sessions, later) = (open_sessions(), START + Duration::from_millis(400));
        sessions.handle_reply(WAITED_FOR, pong(START), START);
        sessions.note_release(WAITED_FOR.set(), START);
        (0..400).for_each(|at| _ = probe(&mut sessions, at, Some(WAITED_FOR)));
        for (from, is_leased) in [(START, false), (later, true)] {
            sessions.handle_reply(WAITED_FOR, pong(from), later);
            assert_eq!(sessions[WAITED_FOR].is_leased(later), is_leased);
        }
    }

    #[test]
    fn a_silent_server_is_soon_suspected_on_the_word_of_one_other() {
        let mut sessions = open_sessions();
        let witnesses = (0..=350).flat_map(|at| probe(&mut sessions, at, Some(WAITED_FOR))).count();
        assert_eq!((witnesses, sessions.down(WAITED_FOR.set())), (1, vec![WAITED_FOR]));
    }
}
