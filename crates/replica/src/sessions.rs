//! The clients that a server knows, their leases, and the inodes that they have open.
//!
//! The guarantee is that a lease ends here only after it has ended for its client, across a restart too.
//!
//! A broken connection therefore frees nothing: the client may not know of the break, and may still trust its cache.
//! The session's grants go when its lease has run out, or when a client other than a home shows that it does know: by a
//! new session, or by surrendering the lease through another server.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use sixfold_protocol::access::CredentialPrefix;
use sixfold_protocol::activity::{ClientActivity, Usage};
use sixfold_protocol::hash::HashMap;
use sixfold_protocol::machine::LinkId;
use sixfold_protocol::message::{HeldAdvisoryLocks, Hello, Lease, Surrender};
use sixfold_protocol::metadata::AdvisoryLockId;
use sixfold_protocol::query::Answer;
use sixfold_protocol::reference::Flags;
use sixfold_protocol::timing::{
    ACTIVITY_REPORT_EVERY, CLIENT_PAUSE_MIN, FAILED_ATTEMPTS_MAX, HOSTED_LEASE, LEASE_MAX, MISSED_AFTER,
    OPEN_REF_LEASE, PING_GAP_MAX, REPLICA_TICK, SERVER_PAUSE_MIN, SILENCE_MAX, SLOW_HOLDER_MAX, outlasting,
};
use sixfold_protocol::{ClientId, InodeId, Instant, ServerId, VolumeId, WRITE_QUORUM, unless_planted};

use crate::audit::Moment;
use crate::references::References;

/// For this long after a server has lost touch with its set, it blames the network for its clients' silence.
const OUTAGE_EXCUSES_FOR: Duration = Duration::from_secs(3600);

/// Clients can tell a server that has restarted of their open files only once they are welcomed.
const OPEN_FILES_KNOWN_AFTER: Duration = OPEN_REF_LEASE.saturating_add(outlasting(LEASE_MAX));

/// The longest that a client whose pings lag can hold up an orphan's collection.
const REPORT_LAG_MAX: Duration = Duration::from_secs(60);

/// Garbage collection gets through this many inodes in a moment.
const BACKLOG_FROM: usize = 128;

/// The client of each open session. The server's home reads this from its own thread.
#[derive(Clone, Default)]
pub struct OpenSessions {
    /// Each with whether it [does upkeep](Hello::does_upkeep).
    clients: Arc<Mutex<HashMap<LinkId, (ClientId, bool)>>>,
    refuses_mounts: Arc<AtomicBool>,
    are_vetted: Arc<AtomicBool>,
}

impl OpenSessions {
    /// The client on a connection, if its session is open.
    pub fn client(&self, link: LinkId) -> Option<ClientId> {
        self.clients.lock().get(&link).map(|(client, _)| *client)
    }

    /// Whether the client on a connection must wait until the set has been mended.
    pub fn is_kept_out(&self, link: LinkId) -> bool {
        self.refuses_mounts.load(Ordering::Acquire)
            && self.clients.lock().get(&link).is_none_or(|(_, does_upkeep)| !does_upkeep)
    }

    /// Whether the server has heard from enough peers, and lately enough, to know which credentials are revoked.
    pub fn are_vetted(&self) -> bool {
        self.are_vetted.load(Ordering::Acquire)
    }
}

pub(crate) struct Sessions {
    volume: VolumeId,
    server: ServerId,
    started_at: Instant,
    is_first_run: bool,
    /// When the server last ran.
    ran_at: Instant,
    /// Its last stop that was too short to count as a pause.
    hiccup: Range<Instant>,
    /// When it last heard enough peers for a write, or else when it started.
    in_touch_at: Instant,
    /// Its start, and later by its pauses since.
    listens_since: Instant,
    /// Since when the clients from before a restart have been able to come back. An outage makes that begin anew.
    reachable_since: Instant,
    /// At the last tick, the earliest of the present clients' [`Session::reported_through`].
    reported_through: Instant,
    by_link: BTreeMap<LinkId, Session>,
    /// Without this, the hellos of a farm would take a time that grows with the square of its size.
    by_client: BTreeSet<(ClientId, LinkId)>,
    open: OpenSessions,
    pub(crate) references: References,
    /// Inodes whose close [`Sessions::await_close`] was waiting for.
    closed: VecDeque<InodeId>,
    /// See [`Sessions::take_lapsed`].
    lapsed: BTreeSet<ClientId>,
    /// How many inodes garbage collection is working on.
    inodes_in_round: usize,
    /// How many it will get if the clients that were being missed at the last tick stay away.
    inodes_of_silent_clients: usize,
}

struct Session {
    hello: Hello,
    state: State,
    /// For a mount, the moment after which the audits that it waits for must begin.
    awaits: Option<Moment>,
    /// The client is the one inside a server that heals and probes, and not that server's home.
    is_healer: bool,
    /// When anything last came from the client. Its pings may be queued behind its own log entries.
    heard_at: Instant,
    /// Its silence until then was not its own fault.
    excused_at: Instant,
    /// Whether the client was present at the last tick.
    was_present: bool,
    /// When the client sent its latest ping, by this server's clock.
    pinged_at: Instant,
    /// The same by the client's clock.
    ping_stamp: Option<Instant>,
    /// Since when its pings have come without a gap.
    pings_since: Instant,
    /// When the client sent the latest ping at which it was not in a slow search for a file to open.
    reported_through: Instant,
    /// By then every lease that the session has been given is over.
    expires_at: Instant,
    vouch: Vouch,
    /// The open inodes whose close garbage collection waits for.
    awaited: BTreeSet<InodeId>,
    /// For the awaited inodes on which the client holds advisory locks, those locks' serials.
    awaited_locks: BTreeMap<InodeId, BTreeSet<u64>>,
    advisory_locks: HeldAdvisoryLocks,
    /// The client's last report for `sixfold top`, and when that came.
    usage: Option<(Instant, Box<Usage>)>,
}

/// For how long a notice must wait for a session's client.
#[derive(Clone, Copy, Default)]
pub(crate) struct Vouch {
    /// By then the client counts on no pong that it has been sent.
    pub(crate) until: Instant,
    /// Pongs do not vouch, because the client has let a notice run out, or has said that it hears nothing.
    pub(crate) has_lapsed: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// The client has said hello, but the server has only just started, or has yet to hear the other sets.
    Waiting,
    Open,
    Closed,
}

impl Session {
    /// Whether the client's open references and advisory locks still count. They outlast its connection and its lease.
    fn is_present(&self, now: Instant) -> bool {
        !self.is_unheard(now, now)
    }

    fn is_unheard(&self, excuses_end: Instant, now: Instant) -> bool {
        now - self.heard_at.max(self.excused_at.min(excuses_end)) >= OPEN_REF_LEASE
    }

    /// A ping that arrives later after the last one than it was sent has been queued, and is news only as of its sending.
    fn note_ping(&mut self, stamp: Instant, now: Instant) {
        if now - self.pinged_at >= CLIENT_PAUSE_MIN {
            self.pings_since = now;
        }
        let gap = self.ping_stamp.replace(stamp).map(|last| outlasting(stamp - last));
        self.pinged_at = gap.map_or(now, |gap| self.pinged_at + gap.min(now - self.pinged_at));
    }

    fn stop_awaiting(&mut self) -> BTreeSet<InodeId> {
        self.awaited_locks.clear();
        std::mem::take(&mut self.awaited)
    }
}

impl Sessions {
    pub(crate) fn new(volume: VolumeId, server: ServerId, started_at: Instant) -> Self {
        let (by_link, by_client, open, references, closed, lapsed) = Default::default();
        Self {
            volume,
            server,
            started_at,
            is_first_run: false,
            ran_at: started_at,
            hiccup: Range::default(),
            in_touch_at: started_at,
            listens_since: started_at,
            reachable_since: started_at,
            reported_through: started_at,
            by_link,
            by_client,
            open,
            references,
            closed,
            lapsed,
            inodes_in_round: 0,
            inodes_of_silent_clients: 0,
        }
    }

    pub(crate) fn of_first_run(self, is_first_run: bool) -> Self {
        Self { is_first_run, ..self }
    }

    /// Whether a client that the last run knew may have been silent for too short a time to have lost its references.
    pub(crate) fn may_have_forgotten(&self, now: Instant) -> bool {
        !self.is_first_run && now - self.started_at < OPEN_REF_LEASE
    }

    /// Takes a pause of this server out of its clients' silence. Call it whenever the server has read the clock.
    pub(crate) fn note_running(&mut self, now: Instant) {
        let ran_at = std::mem::replace(&mut self.ran_at, now);
        let pause = now - ran_at;
        if pause >= SERVER_PAUSE_MIN {
            let of_sessions = self.by_link.values_mut().flat_map(|it| [&mut it.heard_at, &mut it.excused_at]);
            for at in of_sessions.chain([&mut self.listens_since, &mut self.reachable_since]) {
                *at = *at + pause;
            }
        } else if pause >= HOSTED_LEASE.least() / 2 {
            self.hiccup = ran_at..now;
        }
    }

    /// Says why a hello must be refused, if it must.
    pub(crate) fn check(&self, hello: &Hello) -> Result<(), String> {
        if hello.volume != self.volume {
            Err(format!("it belongs to volume {}, not {}", self.volume, hello.volume))
        } else if hello.server != self.server {
            Err(format!(
                "it is server {}, not {}; check the addresses in the volume file",
                self.server, hello.server
            ))
        } else if self.of_client(hello.client).any(|session| session.hello.serial >= hello.serial) {
            Err("the client has a later session".into())
        } else {
            Ok(())
        }
    }

    /// Adds a session, which waits until [`open_if_ready`](Self::open_if_ready) opens it.
    pub(crate) fn add(&mut self, link: LinkId, hello: Hello, awaits: Option<Moment>, now: Instant) {
        let (vouch, awaited, awaited_locks, advisory_locks, usage) = Default::default();
        let (state, heard_at, expires_at) = (State::Waiting, now, now);
        self.by_client.insert((hello.client, link));
        let session = Session {
            hello,
            state,
            awaits,
            is_healer: false,
            heard_at,
            excused_at: now,
            was_present: true,
            pinged_at: now,
            ping_stamp: None,
            pings_since: now,
            reported_through: now,
            expires_at,
            vouch,
            awaited,
            awaited_locks,
            advisory_locks,
            usage,
        };
        self.by_link.insert(link, session);
    }

    pub(crate) fn awaited_audit(&self, link: LinkId) -> Option<Moment> {
        self.by_link.get(&link)?.awaits
    }

    /// A restart forgets the lock table, so nothing may be granted until every lease of the last run has ended.
    pub(crate) fn has_outlasted_old_leases(&self, now: Instant) -> bool {
        unless_planted!(
            unless_planted!(
                now - self.started_at >= outlasting(LEASE_MAX),
                "lease-08-grant-at-once-after-a-restart",
                true
            ),
            "grant-at-once-after-a-restart",
            true
        )
    }

    /// Opens a waiting session, and says whether it has. Servers get in at once, because they need a session to greet
    /// this one, and they are granted nothing until it votes.
    pub(crate) fn open_if_ready(&mut self, link: LinkId, now: Instant) -> bool {
        let has_waited = self.has_outlasted_old_leases(now);
        let is_ready = |session: &&mut Session| has_waited || session.hello.does_upkeep();
        let Some(session) = self.by_link.get_mut(&link).filter(is_ready) else { return false };
        session.state = State::Open;
        self.open.clients.lock().insert(link, (session.hello.client, session.hello.does_upkeep()));
        true
    }

    /// Notes a sign of life, which keeps the client's open references and advisory locks, but extends no lease.
    pub(crate) fn note_heard(&mut self, link: LinkId, now: Instant) {
        if let Some(session) = self.by_link.get_mut(&link).filter(|session| session.state != State::Closed) {
            session.heard_at = now;
        }
    }

    /// Keeps the grants of a client whose pings are stuck behind a log entry. If a waiter got them meanwhile, the entry
    /// would be refused, and so would every retry. The client is not told, and does not count on the extra time.
    pub(crate) fn note_receiving(&mut self, link: LinkId, now: Instant) {
        self.note_heard(link, now);
        if let Some(session) = self.by_link.get_mut(&link).filter(|session| session.hello.host.is_none()) {
            let until = (now + LEASE_MAX).min(session.pinged_at + SLOW_HOLDER_MAX);
            session.expires_at = session.expires_at.max(until);
        }
    }

    /// Extends a session's lease. Returns false if the session has ended.
    pub(crate) fn renew(&mut self, link: LinkId, lease: Lease, now: Instant) -> bool {
        let Some(session) = self.by_link.get_mut(&link).filter(|session| session.state != State::Closed)
        else {
            return false;
        };
        session.note_ping(lease.from, now);
        if self.references.flags(link, InodeId::counter(self.server.set())).is_empty() {
            session.reported_through = session.pinged_at;
        }
        session.expires_at = session.expires_at.max(
            now + unless_planted!(outlasting(lease.lasts), "revoke-before-the-lease-ends", lease.lasts / 2),
        );
        true
    }

    /// Ends the leases that a client no longer trusts, except in a session in which it has asked for another since.
    pub(crate) fn surrender(&mut self, Surrender { client, before }: Surrender, now: Instant) {
        let is_meant = |session: &&mut Session| {
            session.hello.client == client
                && session.hello.host.is_none()
                && session.ping_stamp < Some(before)
        };
        self.by_link.values_mut().filter(is_meant).for_each(|session| session.expires_at = now);
    }

    pub(crate) fn note_healer(&mut self, link: LinkId) {
        self.by_link.entry(link).and_modify(|session| session.is_healer = true);
    }

    pub(crate) fn is_healer(&self, link: LinkId) -> bool {
        self.by_link.get(&link).is_some_and(|session| session.is_healer)
    }

    /// Whether the client can no longer trust any grant of this session.
    ///
    /// A home's lease is so short that a hiccup of this server outlasts it. Its pings then get a moment to be read.
    pub(crate) fn has_expired(&self, link: LinkId, now: Instant) -> bool {
        let Some(session) = self.by_link.get(&link) else { return true };
        let may_have_pinged = now < self.hiccup.end + REPLICA_TICK && session.expires_at > self.hiccup.start;
        now >= session.expires_at && !(may_have_pinged && self.host(link).is_some())
    }

    pub(crate) fn silence(&self, link: LinkId, now: Instant) -> Duration {
        self.by_link.get(&link).map_or(Duration::MAX, |session| now - session.heard_at)
    }

    /// Whether anything has lately come from the client. On a slow link its lease may have run out all the same.
    pub(crate) fn is_heard(&self, link: LinkId, now: Instant) -> bool {
        self.silence(link, now) < outlasting(LEASE_MAX)
    }

    /// The clients that have not been silent for so long that they count as gone.
    pub(crate) fn present_clients(&self, now: Instant) -> BTreeSet<ClientId> {
        self.by_link.values().filter(|it| it.is_present(now)).map(|it| it.hello.client).collect()
    }

    /// The clients that have been in touch for so long that they have had the answers to any calls from before a silence.
    pub(crate) fn steady_clients(&self, now: Instant) -> BTreeSet<ClientId> {
        let is_steady = |it: &&Session| {
            now - it.pinged_at < CLIENT_PAUSE_MIN && now - it.pings_since > FAILED_ATTEMPTS_MAX
        };
        self.by_link.values().filter(is_steady).map(|it| it.hello.client).collect()
    }

    /// Ends a session. Its lease and its open references run out by themselves.
    pub(crate) fn close(&mut self, link: LinkId) {
        self.open.clients.lock().remove(&link);
        self.by_link.entry(link).and_modify(|session| session.state = State::Closed);
    }

    /// Returns the sessions that have been silent so long that the caller must remove them.
    pub(crate) fn tick(&mut self, now: Instant) -> Vec<LinkId> {
        self.excuse_outage(now);
        for session in self.by_link.values_mut() {
            let is_present = session.is_present(now);
            if std::mem::replace(&mut session.was_present, is_present) && !is_present {
                // A client may leave very many locks. Only those on files that another has open can keep anybody waiting.
                for inode in session.stop_awaiting() {
                    match self.references.holders(inode, Flags::KEEPS).nth(1) {
                        Some(_) => self.closed.push_front(inode),
                        None => self.closed.push_back(inode),
                    }
                }
                self.lapsed.insert(session.hello.client);
            }
        }
        let missed = self.by_link.values().filter(|it| now - it.heard_at >= MISSED_AFTER);
        self.inodes_of_silent_clients = missed.map(|it| it.awaited.len()).sum();
        // The clients inside servers open no files.
        let openers = self.by_link.values().filter(|it| it.hello.host.is_none() && it.is_present(now));
        self.reported_through = openers.map(|session| session.reported_through).min().unwrap_or(now);
        self.links(|session| match session.state {
            State::Closed => !session.is_present(now),
            State::Waiting | State::Open => now - session.heard_at >= SILENCE_MAX && !session.is_present(now),
        })
    }

    /// While this server hears too few peers, the network may be down. Its clients get their whole time again afterwards,
    /// and so do those that have yet to come back after a restart.
    fn excuse_outage(&mut self, now: Instant) {
        let heard = self.by_link.values().filter(|it| now - it.heard_at < outlasting(LEASE_MAX));
        let is_peer = |host: &ServerId| host.set() == self.server.set() && *host != self.server;
        let peers = BTreeSet::from_iter(heard.filter_map(|it| it.hello.host).filter(is_peer));
        if peers.len() + 1 >= WRITE_QUORUM {
            self.in_touch_at = now;
        } else if now - self.in_touch_at < OUTAGE_EXCUSES_FOR {
            let knows_open_files = self.knows_open_files(now);
            if !knows_open_files {
                self.reachable_since = now;
            }
            for (link, session) in &mut self.by_link {
                if session.is_present(now) && (self.references.count_for(*link) > 0 || !knows_open_files) {
                    session.excused_at = now;
                }
            }
        }
    }

    /// Whether this server hears too few peers to collect garbage.
    pub(crate) fn lacks_peers(&self, now: Instant) -> bool {
        now - self.in_touch_at >= PING_GAP_MAX
    }

    /// Whether garbage collection has, or is about to have, so much to do that a silent client's lock may have to wait its turn.
    pub(crate) fn has_garbage_backlog(&self) -> bool {
        self.inodes_in_round + self.closed.len() + self.inodes_of_silent_clients > BACKLOG_FROM
    }

    pub(crate) fn note_garbage_round(&mut self, inodes: usize) {
        self.inodes_in_round = inodes;
    }

    /// Until when an outage can excuse a client's silence, in an answer to the client on `asker`. A mount that has been
    /// heard all along has shown that the network was not down.
    pub(crate) fn excuses_end(&self, asker: Option<LinkId>, now: Instant) -> Instant {
        let is_witness = |it: &&Session| it.hello.host.is_none() && now - it.pinged_at < CLIENT_PAUSE_MIN;
        asker.and_then(|link| self.by_link.get(&link)).filter(is_witness).map_or(now, |it| it.pings_since)
    }

    pub(crate) fn remove(&mut self, link: LinkId) {
        let Some(mut session) = self.by_link.remove(&link) else { return };
        self.by_client.remove(&(session.hello.client, link));
        self.closed.extend(session.stop_awaiting());
        self.references.keep_only_of_all(link, Flags::empty());
    }

    pub(crate) fn is_open(&self, link: LinkId) -> bool {
        self.by_link.get(&link).is_some_and(|session| session.state == State::Open)
    }

    pub(crate) fn has_ended(&self, link: LinkId) -> bool {
        self.by_link.get(&link).is_some_and(|session| session.state == State::Closed)
    }

    pub(crate) fn hello(&self, link: LinkId) -> Option<&Hello> {
        self.by_link.get(&link).map(|session| &session.hello)
    }

    /// The server inside which a session's client runs, if it does.
    pub(crate) fn host(&self, link: LinkId) -> Option<ServerId> {
        self.hello(link)?.host
    }

    pub(crate) fn client(&self, link: LinkId) -> ClientId {
        self.hello(link).map(|hello| hello.client).unwrap_or_default()
    }

    pub(crate) fn credential(&self, link: LinkId) -> CredentialPrefix {
        self.client(link).credential()
    }

    pub(crate) fn set_vetted(&self, are_vetted: bool) {
        self.open.are_vetted.store(are_vetted, Ordering::Release);
    }

    pub(crate) fn set_serves_mounts(&self, serves_mounts: bool) {
        self.open.refuses_mounts.store(!serves_mounts, Ordering::Release);
    }

    pub(crate) fn shared(&self) -> OpenSessions {
        self.open.clone()
    }

    pub(crate) fn open_links(&self) -> Vec<LinkId> {
        self.links(|session| session.state == State::Open)
    }

    pub(crate) fn waiting(&self) -> Vec<LinkId> {
        self.links(|session| session.state == State::Waiting)
    }

    pub(crate) fn links_of(&self, client: ClientId) -> Vec<LinkId> {
        self.by_client
            .range((client, LinkId(0))..=(client, LinkId(u64::MAX)))
            .map(|(_, link)| *link)
            .collect()
    }

    fn of_client(&self, client: ClientId) -> impl Iterator<Item = &Session> {
        self.links_of(client).into_iter().filter_map(|link| self.by_link.get(&link))
    }

    fn links(&self, chosen: impl Fn(&Session) -> bool) -> Vec<LinkId> {
        self.by_link.iter().filter(|(_, session)| chosen(session)).map(|(link, _)| *link).collect()
    }

    // Vouches.

    /// Gives for how long a pong that is about to be sent vouches, which is `wanted` or not at all.
    pub(crate) fn vouch_for(&mut self, link: LinkId, wanted: Duration, now: Instant) -> Duration {
        let Some(Session { vouch, .. }) =
            self.by_link.get_mut(&link).filter(|it| !it.vouch.has_lapsed && !wanted.is_zero())
        else {
            return Duration::ZERO;
        };
        vouch.until = vouch.until.max(now + outlasting(wanted));
        wanted
    }

    /// A closed connection ends no vouch, because the client may not know of it.
    pub(crate) fn vouch(&self, link: LinkId) -> Vouch {
        let vouch = self.by_link.get(&link).map(|session| session.vouch).unwrap_or_default();
        Vouch { has_lapsed: vouch.has_lapsed || !self.is_open(link), ..vouch }
    }

    /// The client has shown that it counts on none of this session's vouches.
    pub(crate) fn end_vouch(&mut self, link: LinkId, now: Instant) {
        self.by_link
            .entry(link)
            .and_modify(|it| it.vouch = Vouch { until: it.vouch.until.min(now), has_lapsed: true });
    }

    /// Stops telling a session of an inode, and vouching for it. Returns whether it was in good standing.
    pub(crate) fn drop_reference(&mut self, link: LinkId, inode: InodeId) -> bool {
        self.references.keep_only(link, inode, !Flags::FOLLOWS);
        self.by_link.get_mut(&link).is_some_and(|it| !std::mem::replace(&mut it.vouch.has_lapsed, true))
    }

    // References and advisory locks, which garbage collection must respect.

    /// A client that `wants_answer` is listening again.
    pub(crate) fn update_references(
        &mut self,
        link: LinkId,
        references: Vec<(InodeId, Flags)>,
        wants_answer: bool,
    ) {
        let Some(session) = self.by_link.get_mut(&link) else { return };
        session.vouch.has_lapsed &= !wants_answer;
        for (inode, flags) in references {
            self.references.set((link, session.hello.client), inode, flags);
            if !flags.contains(Flags::KEEPS) {
                self.closed.extend(session.awaited.take(&inode));
                session.awaited_locks.remove(&inode);
            }
        }
    }

    pub(crate) fn count_advisory_locks(&self, link: LinkId) -> usize {
        self.by_link.get(&link).map_or(0, |session| session.advisory_locks.serials.len())
    }

    pub(crate) fn update_advisory_locks(&mut self, link: LinkId, held: HeldAdvisoryLocks) {
        let Some(session) = self.by_link.get_mut(&link) else { return };
        // The client may have given up a lock on an inode that it keeps open.
        let given_up = session
            .awaited_locks
            .extract_if(.., |_, serials| serials.iter().any(|&it| held.has_given_up(it)));
        self.closed.extend(given_up.filter_map(|(inode, _)| session.awaited.take(&inode)));
        session.advisory_locks = held;
    }

    /// Clients that were here before a restart get as long to come back as they would have had without it.
    pub(crate) fn knows_all_clients(&self, excuses_end: Instant, now: Instant) -> bool {
        now - self.listens_since.max(self.reachable_since.min(excuses_end)) >= OPEN_REF_LEASE
    }

    fn knows_open_files(&self, now: Instant) -> bool {
        now - self.reachable_since >= OPEN_FILES_KNOWN_AFTER
    }

    /// Whether this server has been listening for [`MISSED_AFTER`].
    pub(crate) fn may_miss_clients(&self, now: Instant) -> bool {
        now - self.listens_since >= MISSED_AFTER
    }

    pub(crate) fn may_be_referenced(&self, inode: InodeId, now: Instant) -> bool {
        !self.knows_open_files(now) || self.openers(inode, now).next().is_some()
    }

    /// See [`Inspected::report_lag`](sixfold_protocol::query::Inspected::report_lag).
    pub(crate) fn report_lag(&self, now: Instant) -> Duration {
        (now - self.reported_through).clamp(PING_GAP_MAX, REPORT_LAG_MAX)
    }

    pub(crate) fn is_unheard(&self, client: ClientId, excuses_end: Instant, now: Instant) -> bool {
        self.of_client(client).all(|it| it.is_unheard(excuses_end, now))
    }

    pub(crate) fn has_given_up(&self, lock: AdvisoryLockId) -> bool {
        self.of_client(lock.client).any(|session| session.advisory_locks.has_given_up(lock.serial))
    }

    fn openers(&self, inode: InodeId, now: Instant) -> impl Iterator<Item = LinkId> {
        self.references.holders(inode, Flags::KEEPS).filter(move |&link| self.is_present(link, now))
    }

    pub(crate) fn is_present(&self, link: LinkId, now: Instant) -> bool {
        self.by_link.get(&link).is_some_and(|session| session.is_present(now))
    }

    /// The same without the [excuses](Self::excuses_end) that the client on `asker` has disproved.
    pub(crate) fn is_present_for(&self, link: LinkId, asker: LinkId, now: Instant) -> bool {
        self.by_link.get(&link).is_some_and(|it| !it.is_unheard(self.excuses_end(Some(asker), now), now))
    }

    /// Has [`poll_closed`](Self::poll_closed) return an inode when a client closes it, gives up one of its advisory `locks`,
    /// or falls silent. That works only if the inode is open, by the client of each lock at least. Otherwise this
    /// returns false, and the caller must keep checking.
    pub(crate) fn await_close(&mut self, inode: InodeId, locks: &[AdvisoryLockId], now: Instant) -> bool {
        let links: Vec<LinkId> = self.openers(inode, now).collect();
        let openers: BTreeSet<ClientId> = links.iter().map(|link| self.by_link[link].hello.client).collect();
        let is_open = !openers.is_empty() && locks.iter().all(|lock| openers.contains(&lock.client));
        for link in links.into_iter().filter(|_| is_open) {
            let Some(session) = self.by_link.get_mut(&link) else { continue };
            let own = locks.iter().filter(|lock| lock.client == session.hello.client);
            let serials: BTreeSet<u64> = own.map(|lock| lock.serial).collect();
            session.awaited.insert(inode);
            session.awaited_locks.extend((!serials.is_empty()).then_some((inode, serials)));
        }
        is_open
    }

    pub(crate) fn poll_closed(&mut self) -> Option<InodeId> {
        self.closed.pop_front()
    }

    /// The clients of the sessions that have fallen silent for too long since this was last asked.
    pub(crate) fn take_lapsed(&mut self) -> BTreeSet<ClientId> {
        std::mem::take(&mut self.lapsed)
    }

    /// Each session, with its credential and its number of references and advisory locks.
    pub(crate) fn accounts(&self) -> impl Iterator<Item = (LinkId, CredentialPrefix, usize)> {
        let count = |link, it: &Session| self.references.count_for(link) + it.advisory_locks.serials.len();
        self.by_link.iter().map(move |(link, it)| (*link, it.hello.client.credential(), count(*link, it)))
    }

    // What operators are shown.

    pub(crate) fn keep_report(&mut self, link: LinkId, usage: Box<Usage>, now: Instant) -> Answer {
        let Some(session) = self.by_link.get_mut(&link) else { return Answer::Unable };
        session.usage = Some((now, usage));
        Answer::Done
    }

    pub(crate) fn callers(&self, now: Instant) -> impl Iterator<Item = ClientActivity> {
        self.by_link.values().map(move |Session { hello, heard_at, usage, .. }| ClientActivity {
            client: hello.client,
            name: hello.name.clone(),
            host: hello.host,
            release: hello.release,
            silent: now - *heard_at,
            usage: usage
                .as_ref()
                .filter(|(at, _)| now - *at < ACTIVITY_REPORT_EVERY * 3 / 2)
                .map(|(_, it)| it.clone()),
        })
    }

    /// What the log calls a session's client. The name is quoted and escaped, because the client chose it.
    pub(crate) fn name(&self, link: LinkId) -> String {
        let name = |Hello { name, client, .. }: &Hello| format!("{name:?} (client {client})");
        self.hello(link).map_or_else(|| "a client that has left".into(), name)
    }

    /// Says whether a session's client is still heard from.
    pub(crate) fn liveness(&self, link: LinkId, now: Instant) -> String {
        let Some(Session { state, heard_at, expires_at, .. }) = self.by_link.get(&link) else {
            return "is gone".into();
        };
        let connection = if *state == State::Closed { " on a connection that is now closed" } else { "" };
        let (silent, left) = (now - *heard_at, *expires_at.max(&now) - now);
        format!("was last heard {silent:.1?} ago{connection}, with {left:.1?} of its lease left")
    }
}
