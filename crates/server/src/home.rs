//! The client inside a server that runs the operations forwarded to it.
//!
//! The home is a machine of its own, with its own connections, and all that it shares with its server is the list of
//! open sessions and two counts. So it can have a thread to itself, and a hot file does not wait even
//! for its home's server: its log entries need only the five quickest.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use sixfold_fs::{Client, ops};
use sixfold_protocol::access::CredentialPrefix;
use sixfold_protocol::hash::HashMap;
use sixfold_protocol::informed::Informed;
use sixfold_protocol::machine::{Action, Event, LinkId, Machine, Sixfold};
use sixfold_protocol::message::{Forward, Forwarded, InodeReply, InodeRequest, Reply, Request};
use sixfold_protocol::quota::Usage;
use sixfold_protocol::{InodeId, Instant, OpId, ServerId, unless_planted, wire};
use sixfold_replica::{Limits, OfHome, OpenSessions, ReplicaServer};

use crate::hand_overs::HandOvers;

/// Roughly the memory that the smallest forwarded request takes, if it is the first for its inode.
const FORWARD_BYTES: usize = 4096;
/// An operation that has come too late is kept from this size on. A smaller one costs little to send again.
const KEPT_BYTES_MIN: usize = 8 << 10;
/// The answer to a request that has not even been queued, and may be sent again.
const NOT_TAKEN: Forwarded = Forwarded::Late { in_doubt: false, has_moved: false };
/// How often a home forgets the clients whose sessions have ended.
const LESSEE_SWEEP_EVERY: Duration = Duration::from_secs(1);
/// How long a home keeps a large operation that has come too late. The next try may be behind other large ones.
const OPERATION_KEPT_FOR: Duration = Duration::from_secs(100);

/// The inode, credential and weight of a forwarded request.
type Unanswered = (InodeId, CredentialPrefix, usize);

/// Bytes by credential, and their sum.
#[derive(Default)]
struct Weights(HashMap<CredentialPrefix, usize>, usize);

impl Weights {
    fn with(&self, credential: CredentialPrefix, bytes: usize) -> Usage {
        Usage { own: self.0.get(&credential).unwrap_or(&0) + bytes, all: self.1 + bytes }
    }

    fn add(&mut self, credential: CredentialPrefix, bytes: usize) {
        *self.0.entry(credential).or_default() += bytes;
        self.1 += bytes;
    }

    fn remove(&mut self, credential: CredentialPrefix, bytes: usize) {
        *self.0.entry(credential).or_default() -= bytes;
        self.1 -= bytes;
    }
}

/// A server's home. Its replies go out on that server's links.
pub struct Home {
    client: Client,
    sessions: OpenSessions,
    short_of_grants: Arc<AtomicU64>,
    pub(crate) for_pongs: Arc<Mutex<OfHome>>,
    slot: usize,
    hand_overs: HandOvers,
    /// The renewals of read leases that wait for a check of the clock, each with its client's time and its arrival.
    renewals: BTreeMap<LinkId, (Instant, Instant)>,
    refusals: Vec<Action>,
    informed: Informed,
    /// The forwarded requests that have not been answered. A caller may repeat a serial, so each has a list.
    unanswered: HashMap<(LinkId, u64), Vec<Unanswered>>,
    /// The large operations that came too late, and until when each is kept. Over a slow link every copy would be as late.
    kept: HashMap<(LinkId, InodeId, OpId), (Forward, Instant)>,
    /// Those weights and the sizes of those operations, added up by credential.
    forward_bytes: Weights,
    forward_bytes_max: usize,
    sweep_at: Instant,
    is_retired: bool,
}

/// Roughly what a forwarded request, its inode's state and its result take in memory until it is answered.
fn weight(forward: &Forward, request: &ops::Request) -> usize {
    FORWARD_BYTES + 2 * wire::size(forward) + request.op.properties().reply_bytes
}

impl Home {
    pub(crate) fn new(client: Client, id: ServerId, replica: &ReplicaServer, limits: Limits) -> Self {
        client.connect(id.set());
        let (for_pongs, renewals, refusals, unanswered, kept, forward_bytes) = Default::default();
        Self {
            client,
            sessions: replica.open_sessions(),
            short_of_grants: replica.short_of_grants(),
            for_pongs,
            slot: id.slot(),
            hand_overs: HandOvers::default(),
            renewals,
            refusals,
            informed: Informed::default(),
            unanswered,
            kept,
            forward_bytes,
            forward_bytes_max: limits.forward_bytes,
            sweep_at: Instant(0),
            is_retired: false,
        }
    }

    /// Roughly the memory of the forwarded requests that it has taken and not yet answered, from all credentials.
    pub fn unanswered_bytes(&self) -> usize {
        self.unanswered.values().flatten().map(|(.., weight)| weight).sum()
    }

    fn note_answer(&mut self, link: LinkId, serial: u64) {
        let Entry::Occupied(mut forwards) = self.unanswered.entry((link, serial)) else { return };
        if let Some((_, credential, weight)) = forwards.get_mut().pop() {
            self.forward_bytes.remove(credential, weight);
        }
        if forwards.get().is_empty() {
            forwards.remove();
        }
    }

    /// Whether an event from one of the server's links is for its home instead.
    pub fn wants(event: &Event) -> bool {
        matches!(event, Event::Request(_, request) if request.is_for_home())
    }

    fn handle_forward(&mut self, link: LinkId, inode: InodeId, mut forward: Forward) {
        if self.sessions.client(link) != Some(forward.id.client) {
            return self
                .refusals
                .push(Action::Reply(link, Reply::Rejected("the session is not open".into())));
        }
        if self.is_retired {
            return self.refuse(link, inode, forward.serial, Forwarded::Declined { in_doubt: false });
        }
        if let Some(news) = self.hand_overs.redirect(link, inode.group()) {
            self.refusals.push(news);
            return self.refuse(link, inode, forward.serial, NOT_TAKEN);
        }
        // A large request may only have been slow on its client's link.
        if forward.op.len() < KEPT_BYTES_MIN {
            self.hand_overs.note_call(link, inode.group(), self.client.now() - forward.due_at);
        }
        if let Some((Forward { op, .. }, _)) = self.kept.remove(&(link, inode, forward.id)) {
            self.forward_bytes.remove(forward.id.client.credential(), op.len());
            forward.op = op;
        }
        if forward.op.is_empty() {
            return self.refuse(link, inode, forward.serial, NOT_TAKEN);
        }
        let request =
            ops::Request::decode(&forward.op).expect("a forwarded request is validated when it arrives");
        let (credential, weight) = (forward.id.client.credential(), weight(&forward, &request));
        // Reads that are parked must leave room for the very write that they wait for.
        let limit = self.forward_bytes_max / if request.op.properties().may_park { 2 } else { 1 };
        // A request would wait here for the very peers that know its sender to be revoked, and then run in this server's name.
        if !self.forward_bytes.with(credential, weight).fits(unless_planted!(
            limit,
            "take-forwards-without-limit",
            self.forward_bytes_max * 100
        )) || !self.sessions.are_vetted()
            || self.sessions.is_kept_out(link)
        {
            return self.refuse(link, inode, forward.serial, NOT_TAKEN);
        }
        if forward.op.len() >= KEPT_BYTES_MIN && self.client.now() >= forward.start_by {
            self.forward_bytes.add(credential, forward.op.len());
            self.refuse(link, inode, forward.serial, Forwarded::Kept);
            self.kept.insert((link, inode, forward.id), (forward, self.client.now() + OPERATION_KEPT_FOR));
            return;
        }
        self.forward_bytes.add(credential, weight);
        self.unanswered.entry((link, forward.serial)).or_default().push((inode, credential, weight));
        self.client.serve(link, inode, forward, request);
    }

    fn renew(&self, link: LinkId, from: Instant) {
        // A session that has ended may have been forgotten, and its leases with it.
        if self.sessions.client(link).is_some() {
            self.client.renew_read_leases(link, from);
        }
    }

    fn refuse(&mut self, link: LinkId, inode: InodeId, serial: u64, reply: Forwarded) {
        self.refusals.push(Action::Reply(link, Reply::Inode(inode, InodeReply::Forwarded(serial, reply))));
    }

    /// Sends the callers of a home that retires to the next, without waiting for this process to end.
    fn decline_all(&mut self) {
        for ((link, serial), forwards) in std::mem::take(&mut self.unanswered) {
            for (inode, ..) in forwards {
                self.refuse(link, inode, serial, Forwarded::Declined { in_doubt: true });
            }
        }
    }

    /// Drops the kept operations that no further try will ask for.
    fn sweep_kept(&mut self, now: Instant) {
        let is_open = |link| self.sessions.client(link).is_some();
        let unwanted = self.kept.extract_if(|(link, ..), (_, until)| now >= *until || !is_open(*link));
        for (_, (Forward { id, op, .. }, _)) in unwanted {
            self.forward_bytes.remove(id.client.credential(), op.len());
        }
    }
}

impl Machine<Sixfold> for Home {
    fn handle(&mut self, event: Event) {
        match event {
            Event::Request(link, Request::Inode(inode, InodeRequest::Forward(forward))) => {
                self.handle_forward(link, inode, *forward)
            }
            Event::Request(link, Request::Inode(inode, InodeRequest::ReturnLease(part, serial))) => {
                self.client.handle_returned_lease(link, inode, part, serial)
            }
            Event::Request(link, Request::Inode(inode, InodeRequest::SpareLease(serial))) => {
                self.client.spare_lease(link, inode, serial)
            }
            Event::Request(link, Request::RenewReadLeases(from)) => {
                let now = self.client.now();
                match self.client.has_checked_clock(now) {
                    true => self.renew(link, from),
                    false => _ = self.renewals.insert(link, (from, now)),
                }
            }
            event => self.client.handle(event),
        }
    }

    fn run(&mut self, actions: &mut Vec<Action>) -> Instant {
        if self.client.has_left() && !std::mem::replace(&mut self.is_retired, true) {
            self.decline_all();
        }
        actions.append(&mut self.refusals);
        let now = self.client.now();
        if now >= self.sweep_at {
            self.sweep_at = now + LESSEE_SWEEP_EVERY;
            self.client.forget_lessees(|link| self.sessions.client(link).is_some());
            self.informed.sweep(|link| self.sessions.client(link).is_some());
            self.hand_overs.sweep(|link| self.sessions.client(link).is_some());
            self.sweep_kept(now);
        }
        if self.hand_overs.is_round_over(now) {
            self.hand_overs.note_delay_of_links(self.client.delay_of_links());
            if self.hand_overs.end_round(self.slot, self.client.queues_of_peers(), now, actions) {
                self.client.note_heirs(self.hand_overs.heirs());
            }
        }
        let checked =
            self.renewals.extract_if(.., |_, (_, arrived_at)| self.client.has_checked_clock(*arrived_at));
        Vec::from_iter(checked).into_iter().for_each(|(link, (from, _))| self.renew(link, from));
        let of_home = OfHome { missed: self.client.missed_time(), queue: self.hand_overs.queue() };
        *self.for_pongs.lock() = of_home;
        let (first, mut outgoing) = (actions.len(), Vec::new());
        let due = self.client.run(&mut outgoing);
        let needs = |_, reply: &Reply| matches!(reply, Reply::Inode(..));
        self.informed.pass_on(self.client.progress(), needs, outgoing.into_iter(), actions);
        self.short_of_grants.store(self.client.count_short_of_grants() as u64, Ordering::Relaxed);
        for action in &actions[first..] {
            if let Action::Reply(link, Reply::Inode(_, InodeReply::Forwarded(serial, _))) = action {
                self.note_answer(*link, *serial);
            }
        }
        due
    }
}
