//! The client's sessions with servers: connections, leases, and which servers can be counted on.
//!
//! Grants belong to a session. They can be trusted only while that same session is open and its lease runs, and the
//! lease counts from when the client sent a ping, so it ends here before it ends at the server.

mod borrowed;
mod connection;
mod credits;
mod exhaustion;
mod flow;
mod gate;
mod health;
mod homes;
mod laggard;
mod latency;
mod leases;
mod liveness;
mod overload;
mod presence;
mod quotas;
mod receipts;
mod rollbacks;
mod silence;
mod stopped_clock;
mod surrender;
mod window;
mod write_credit;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use sixfold_protocol::admission::Admission;
use sixfold_protocol::id::Era;
use sixfold_protocol::level::{Level, Stage};
use sixfold_protocol::message::{Heirs, Participation, Space};
use sixfold_protocol::timing::{CLIENT_PAUSE_MIN, CUT_OFF_AFTER, surely_within};
use sixfold_protocol::{
    BootId, ClientId, Instant, READ_QUORUM, SET_SIZE, ServerId, SetId, Ticket, WRITE_QUORUM, unless_planted,
};

pub(crate) use self::credits::Class;
use self::credits::{Credit, Turns};
use self::gate::Gate;
pub(crate) use self::gate::{GateVerdict, Rest, Work};
pub use self::health::Growth;
use self::laggard::Verdict;
use self::latency::Latency;
use self::liveness::Liveness;
use self::presence::Presence;
use self::rollbacks::Rollbacks;
use self::stopped_clock::StoppedClock;
use self::surrender::Releases;
use self::window::Window;
use self::write_credit::WriteCredit;
pub(crate) use self::write_credit::{FREE_WRITE_BYTES, Spent};
use crate::Config;
use crate::outgoing::Outgoing;

/// The servers needed for each [`Mode`](sixfold_protocol::message::Mode).
pub(crate) const QUORUMS: [usize; 2] = [READ_QUORUM, WRITE_QUORUM];
/// The room that a disk must have for [`Growth::Early`], from a small disk to a large one. The least takes all that one client can have unsaved.
const EARLY_MARGIN: Range<u64> = 64 << 20..1 << 30;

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
    /// The latest era that the server has announced.
    era: Era,
    /// The latest that it has as a snapshot, or that may become one.
    last_snapshot: Option<Era>,
    /// The run of the server, once it has told this connection.
    boot: Option<BootId>,
    /// Too many stores of its set lack what this client has seen.
    is_rolled_back: bool,
    /// It lacks a receipt, and no other server has yet shown that the set still has that write.
    is_doubted: bool,
    admission: Admission,
    /// See [`Hello::does_upkeep`](sixfold_protocol::message::Hello::does_upkeep).
    does_upkeep: bool,
    /// Its admission keeps this client out.
    keeps_us_out: bool,
    disk_hangs: bool,
    lacks_peers: bool,
    /// For how long its oldest sync had been under way, and the longest that one had lately taken, as the last pong showed.
    sync_age: Duration,
    disk_time: Duration,
    /// What a sync at this server takes with its round trip, as the last pong showed.
    delay: Duration,
    /// The peer that the server finds much slower than the rest.
    lagging: Option<ServerId>,
    /// The queue at its home by the last pong, and the groups that this home has handed over.
    home_queue: Option<Duration>,
    heirs: Heirs,
    /// Why the server last turned this client away.
    rejected: Option<String>,
    space: Option<Space>,
    overdrawn: Option<Box<sixfold_protocol::project::Overdrawn>>,
    /// When it began to say that a project may get no more data, unless it did so from the first.
    overdrawn_since: std::collections::BTreeMap<sixfold_protocol::id::ProjectId, Instant>,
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
        self.is_reachable()
            && self.participation == Participation::Voting
            && !(self.is_rolled_back || self.is_doubted || self.keeps_us_out)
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
        self.state == State::Open
            && unless_planted!(
                now < self.lease_until,
                "trust-the-cache-past-the-lease",
                self.lease_until > Instant(0)
            )
    }

    /// A time that the clock of the server's home has surely reached, even if it runs 3% slower than ours.
    pub(crate) fn their_time(&self, now: Instant) -> Option<Instant> {
        self.clocks.map(|(theirs, ours)| theirs + surely_within(now - ours))
    }

    /// What that clock will show when a request arrives that is sent now, and meets no queue.
    pub(crate) fn due_at(&self, now: Instant) -> Option<Instant> {
        self.clocks.map(|(theirs, ours)| theirs + (now - ours) + self.latency.distance())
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
            Growth::Stream => space.free_bytes > 0 && !space.holds_streams,
            Growth::Early => {
                let margin = (space.total_bytes / 64).clamp(EARLY_MARGIN.start, EARLY_MARGIN.end);
                space.free_bytes >= margin && space.spare_bytes >= EARLY_MARGIN.start && !space.holds_streams
            }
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
    /// The servers that have said that this client is evicted.
    evicted_by: BTreeSet<ServerId>,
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
    stopped_clock: StoppedClock,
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
            evicted_by: BTreeSet::new(),
            verdicts: vec![Verdict::default(); config.sets],
            config,
            in_touch: Range::default(),
            running: Range::default(),
            changed: false,
            wake_at: Instant(u64::MAX),
            stopped_clock: StoppedClock::default(),
            turns: Turns::default(),
            write_credit: BTreeMap::new(),
            outbox: Vec::new(),
        }
    }

    pub(crate) fn servers(&self) -> impl Iterator<Item = ServerId> + use<> {
        (0..self.sessions.len() as u16).map(ServerId)
    }

    pub(crate) fn client(&self) -> ClientId {
        self.config.id
    }

    pub(crate) fn note_stage(&mut self, stage: Stage) {
        self.config.stage = stage;
    }

    /// The level that says what this client may send and store.
    pub(crate) fn level(&self) -> Level {
        let newest = self.config.release.level;
        sixfold_protocol::unless_planted!(
            self.config.stage.level.min(newest),
            "upgrade-write-at-the-releases-level",
            newest
        )
    }

    /// The era of the entries that this client sends to a set. One server alone may be unable to tell the others of its era.
    pub(crate) fn era(&self, set: SetId) -> Era {
        let mut eras: [Era; SET_SIZE] = std::array::from_fn(|slot| self[set.server(slot)].era);
        eras.sort_unstable();
        eras[SET_SIZE - 2]
    }

    /// Whether a set may have a snapshot of this era or a later one. One server alone may have old news.
    pub(crate) fn has_snapshot_from(&self, set: SetId, era: Era) -> bool {
        self.answering(set).filter(|session| session.last_snapshot >= Some(era)).nth(1).is_some()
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

    /// Call this whenever the client has read the clock. Returns the length of any pause that this ends.
    pub(crate) fn note_running(&mut self, now: Instant) -> Option<Duration> {
        let pause = Some(now - self.running.end).filter(|gap| *gap >= CLIENT_PAUSE_MIN);
        let has_run = self.running.end > Instant(0);
        self.running = if pause.is_some() { now } else { self.running.start }..now;
        pause.filter(|_| has_run)
    }

    /// When the last pause of this client ended.
    pub(crate) fn resumed_at(&self) -> Instant {
        self.running.start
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

    /// Whether a server or a lease has come or gone since this was last asked, so that waiting calls should look again.
    pub(crate) fn take_changed(&mut self) -> bool {
        std::mem::take(&mut self.changed)
    }

    fn get(&mut self, server: ServerId) -> &mut Session {
        &mut self.sessions[usize::from(server.0)]
    }
}

#[cfg(test)]
mod tests {
    use sixfold_protocol::message::{Lease, Reply};
    use sixfold_protocol::timing::LEASE_MAX;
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
            Reply::Pong {
                lease,
                clock,
                ticket,
                disk_time,
                sync_age,
                batches,
                queue,
                vouches_for: Duration::ZERO,
                lacks_peers: false,
                progress: None,
                home_queue: None,
                missed: Duration::ZERO,
            }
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
