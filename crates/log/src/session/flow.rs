//! Flow control: the credit that fetches, writes and forwarded calls spend, and whose turn comes next.

use sixfold_protocol::timing::{LEASE_MAX, Timeout};
use sixfold_protocol::{DATA_FRAGMENTS, InodeId, Instant, ServerId, SetId, WRITE_QUORUM};

use super::{Class, Session, Sessions, Spent, State};

/// A write has usually sent its data this long after it began, unless it waits for something other than the link.
const DRAINED_AFTER: Timeout = Timeout::new(200, 1);

impl Sessions {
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
    pub(super) fn measure_link(&mut self, server: ServerId, sent_at: Instant) {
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
}
