//! The lock table: a fair queue for each inode, in memory.
//!
//! Every server serves the oldest ticket first, so six tables that hear requests in different orders
//! still come to agree. Requests only edit the table; [`Core::review_lock`] then makes it right again.
//!
//! A client chooses its own ticket, so a server trusts a ticket only so far: it refuses one that would overtake a
//! request made [`OVERTAKE_FOR`] ago or more. The server never changes a ticket, for then the six tables would differ.

use std::collections::BTreeMap;
use std::time::Duration;

use sixfold_protocol::activity::Claim;
use sixfold_protocol::machine::LinkId;
use sixfold_protocol::message::{Grant, InodeReply, Lock, Mode, Needed, Waiter};
use sixfold_protocol::metadata::Life;
use sixfold_protocol::runs::stripes_of;
use sixfold_protocol::time::DEAF_MAX;
use sixfold_protocol::{ClientId, FILE_BYTES_MAX, GrantId, InodeId, Instant, Ticket};

use crate::core::{Core, Result};

/// A lock is hot after this many conflicts, each within [`COOL_AFTER`] of the one before.
const HOT_CONFLICTS: u8 = 3;
const COOL_AFTER: Duration = Duration::from_secs(1);
/// A request may go ahead of a waiter whose ticket is younger than this, as one that was slower on its way has to.
/// It is also the most that a false ticket can delay anybody.
const OVERTAKE_FOR: Duration = Duration::from_millis(100);
/// A holder may still be gathering its other grants for this long. A client that takes longer, and is recalled, lets go.
const GATHER_FOR: Duration = Duration::from_millis(250);

/// A request's place in the queue. It is the same on all six servers.
type Place = (Ticket, ClientId);

/// Who holds one inode's lock, and who waits for it.
#[derive(Default)]
pub(crate) struct Queue {
    /// Boxed, because a map makes room for eleven and most locks have one.
    holders: BTreeMap<LinkId, Box<Holder>>,
    waiters: BTreeMap<(Place, LinkId), Asked>,
    conflicts: u8,
    conflict_at: Instant,
    /// The inode has moved on without its holders' doing, and they have not been told.
    pub(crate) caught_up: bool,
}

struct Asked {
    request: Lock,
    client: ClientId,
    /// It comes from a client inside a server, which may be running others' operations.
    by_server: bool,
    /// Since when it has waited, or has held.
    since: Instant,
    /// When it was first recalled, if it has since yielded to nobody. Otherwise a holder could answer each recall
    /// with a yield, get the grant straight back, and never count as deaf.
    recalled_at: Option<Instant>,
}

struct Holder {
    asked: Asked,
    grant: GrantId,
    /// The oldest waiter that it has been told of, and when it was first told of any.
    recalled: Option<(Waiter, Instant)>,
    /// How many of the log entries sent under this grant have not been accepted.
    unaccepted: usize,
}

impl Asked {
    fn is_shared(&self) -> bool {
        self.request.mode == Mode::Shared
    }

    fn place(&self) -> Place {
        (self.request.ticket, self.client)
    }

    /// What this request's holder is told of a waiter.
    fn compare(&self, waiter: Place) -> Waiter {
        if waiter < self.place() { Waiter::Older } else { Waiter::Younger }
    }
}

impl Queue {
    /// The session that holds the lock exclusively under this very grant. This is the abort watermark.
    pub(crate) fn writer(&self, grant: GrantId) -> Option<LinkId> {
        let (link, holder) = self.holders.first_key_value()?;
        (holder.grant == grant && holder.asked.request.mode == Mode::Exclusive).then_some(*link)
    }

    /// Counts a log entry as sent under `grant` (1), or as accepted (-1).
    pub(crate) fn count_unaccepted(&mut self, grant: Option<GrantId>, change: isize) {
        if let Some(holder) = self.holders.values_mut().next().filter(|holder| Some(holder.grant) == grant) {
            holder.unaccepted = holder.unaccepted.saturating_add_signed(change);
        }
    }

    /// How many sessions hold it or wait for it.
    pub(crate) fn count(&self) -> usize {
        self.holders.len() + self.waiters.len()
    }

    fn admits(&self, mode: Mode) -> bool {
        self.holders.values().next().is_none_or(|holder| holder.asked.request.mode.max(mode) == Mode::Shared)
    }

    /// Readers that have come in the same batch are waiters still, but are in nobody's way.
    fn would_keep_waiting(&self, mode: Mode) -> bool {
        !self.admits(mode) || self.waiters.values().any(|asked| mode == Mode::Exclusive || !asked.is_shared())
    }

    /// Whether a client inside a server holds the lock, or is on its way to that.
    fn is_with_a_server(&self) -> bool {
        let holder = self.holders.values().next().map(|holder| &holder.asked);
        holder.into_iter().chain(self.waiters.values()).any(|asked| asked.by_server)
    }

    fn oldest_waiter(&self) -> Option<Place> {
        self.waiters.keys().next().map(|(place, _)| *place)
    }

    /// Whether a request at `place` would go ahead of one that may no longer be overtaken. New holders count too,
    /// for one that is still gathering its other grants would yield this one to an older ticket.
    fn would_jump(&self, place: Place, ticket_now: Ticket, now: Instant) -> bool {
        let is_due = |ticket: Ticket| ticket + OVERTAKE_FOR <= ticket_now;
        let is_jumped = |asked: &Asked| place < asked.place() && is_due(asked.request.ticket);
        let next_waiter = self.waiters.range((place, LinkId(0))..).next().map(|(_, asked)| asked);
        let holders = self.holders.values().map(|holder| &holder.asked);
        let gathering = holders.filter(|asked| now - asked.since < GATHER_FOR);
        is_due(place.0) && next_waiter.into_iter().chain(gathering).any(is_jumped)
    }
}

impl Core {
    pub(crate) fn handle_lock(&mut self, link: LinkId, inode: InodeId, request: Lock) {
        self.release(link, inode);
        let ticket_now = self.ticket_now();
        let Some(session) = self.sessions.get_mut(link) else { return };
        let lock = self.locks.entry(inode).or_default();
        let conflicts = lock.would_keep_waiting(request.mode);
        // However many readers queue together, they take the lock from a writer only once.
        let joins_readers =
            request.mode == Mode::Shared && lock.waiters.values().next_back().is_some_and(Asked::is_shared);
        if conflicts && !joins_readers {
            let streak = if self.now - lock.conflict_at < COOL_AFTER { lock.conflicts } else { 0 };
            (lock.conflicts, lock.conflict_at) = (streak.saturating_add(1), self.now);
        }
        if conflicts
            && request.prefers_forwarding
            && (lock.conflicts >= HOT_CONFLICTS || lock.is_with_a_server())
        {
            self.stats.turned_away += 1;
            return self.reply_about(link, inode, InodeReply::Hot(request.term));
        }
        let (client, by_server) = (session.hello.client, session.hello.host.is_some());
        let asked = Asked { request, client, by_server, since: self.now, recalled_at: None };
        if conflicts && lock.would_jump(asked.place(), ticket_now, self.now) {
            self.stats.tickets_refused += 1;
            return self.reply_about(link, inode, InodeReply::TicketTooOld(asked.request.term, ticket_now));
        }
        session.inodes.insert(inode);
        lock.waiters.insert((asked.place(), link), asked);
    }

    /// What this server's ticket clock shows.
    pub(crate) fn ticket_now(&self) -> Ticket {
        let (ticket, at) = self.ticket_clock;
        ticket + (self.now - at)
    }

    /// Moves the ticket clock up to a peer's, so that all six agree and a restart loses nothing.
    pub(crate) fn follow_ticket_clock(&mut self, peers: Ticket) {
        self.ticket_clock = (self.ticket_now().max(peers), self.now);
    }

    pub(crate) fn handle_yield(&mut self, link: LinkId, inode: InodeId, grant: GrantId) {
        if let Some(lock) = self.locks.get_mut(&inode)
            && lock.holders.get(&link).is_some_and(|holder| holder.grant == grant)
            && let Some(Holder { asked, recalled, .. }) = lock.holders.remove(&link).map(|holder| *holder)
        {
            let is_first = lock.oldest_waiter().is_some_and(|waiter| asked.place() < waiter);
            let recalled_at = recalled.filter(|_| is_first).map(|(_, since)| since);
            lock.waiters.insert((asked.place(), link), Asked { since: self.now, recalled_at, ..asked });
            self.touched.insert(inode);
        }
    }

    pub(crate) fn release(&mut self, link: LinkId, inode: InodeId) {
        match self.locks.get_mut(&inode).and_then(|lock| lock.holders.remove(&link)).map(|holder| *holder) {
            // A holder lets go without waiting for its log entries, so it must hear if one has come to nothing.
            Some(Holder { grant, unaccepted: 1.., .. }) => {
                self.reply_about(link, inode, InodeReply::Revoked(grant))
            }
            Some(_) => {}
            None => self.stop_waiting(link, inode),
        }
        if let Some(session) = self.sessions.get_mut(link) {
            session.inodes.remove(&inode);
        }
        self.touched.insert(inode);
    }

    pub(crate) fn stop_waiting(&mut self, link: LinkId, inode: InodeId) {
        if let Some(lock) = self.locks.get_mut(&inode) {
            lock.waiters.retain(|(_, waiter), _| *waiter != link);
            self.touched.insert(inode);
        }
    }

    pub(crate) fn claims(&self, inode: InodeId) -> Vec<Claim> {
        let Some(lock) = self.locks.get(&inode) else { return Vec::new() };
        let holders = lock.holders.values().map(|holder| (&holder.asked, true));
        let claim = |(Asked { request, client, since, .. }, held): (&Asked, bool)| Claim {
            client: *client,
            mode: request.mode,
            held,
            time: self.now - *since,
        };
        holders.chain(lock.waiters.values().map(|asked| (asked, false))).map(claim).collect()
    }

    /// Revokes, grants and recalls as the queue now requires.
    pub(crate) fn review_lock(&mut self, inode: InodeId) -> Result<()> {
        let Some(mut lock) = self.locks.remove(&inode) else { return Ok(()) };
        // A grant shows the inode's replica state, and a server reports only what it has synced.
        let synced = !self.unsynced.contains_key(&inode);
        if synced && std::mem::take(&mut lock.caught_up) {
            for (&link, holder) in &lock.holders {
                let grant = self.describe(inode, holder.grant, holder.recalled.map(|(waiter, _)| waiter))?;
                self.reply_about(link, inode, InodeReply::CaughtUp(grant));
            }
        }
        let mut granted = Vec::new();
        while let Some((_, next)) = lock.waiters.first_key_value() {
            let mode = next.request.mode;
            if !lock.admits(mode) {
                self.send_grants(inode, &mut lock, &mut granted)?;
                self.revoke_expired(inode, &mut lock);
            }
            if !(synced && self.peering.votes() && lock.admits(mode)) {
                break;
            }
            let Some(((_, link), mut asked)) = lock.waiters.pop_first() else { break };
            self.stats.grants += 1;
            self.stats.lock_waits.add_time(self.now - std::mem::replace(&mut asked.since, self.now));
            let grant = GrantId { boot: self.boot, serial: self.stats.grants };
            lock.holders.insert(link, Box::new(Holder { asked, grant, recalled: None, unaccepted: 0 }));
            granted.push(link);
        }
        self.send_grants(inode, &mut lock, &mut granted)?;
        let deaf = self.recall(inode, &mut lock);

        if lock.waiters.is_empty() {
            // An emptied map keeps its room until it is cleared.
            lock.waiters.clear();
            self.contended.remove(&inode)
        } else {
            self.contended.insert(inode)
        };
        if !(lock.holders.is_empty() && lock.waiters.is_empty()) {
            self.locks.insert(inode, lock);
        }
        for link in deaf {
            // A rejection would fail the client's calls at once, and it may only have been unable to hear.
            tracing::warn!(%inode, "ending the session of a client that has ignored a recall");
            self.close(link);
        }
        Ok(())
    }

    /// Sent last of all, so that each grant can say who waits behind it.
    fn send_grants(&mut self, inode: InodeId, lock: &mut Queue, granted: &mut Vec<LinkId>) -> Result<()> {
        let oldest = lock.oldest_waiter();
        for link in granted.drain(..) {
            let Some(holder) = lock.holders.get_mut(&link) else { continue };
            let waiter = oldest.map(|place| holder.asked.compare(place));
            let since = holder.asked.recalled_at.take().unwrap_or(self.now);
            holder.recalled = waiter.map(|waiter| (waiter, since));
            let mut grant = self.describe(inode, holder.grant, waiter)?;
            if let Some(needed) = holder.asked.request.fragments.clone() {
                self.add_fragments(inode, &mut grant, needed)?;
            }
            self.reply_about(link, inode, InodeReply::Granted(holder.asked.request.term, grant));
        }
        Ok(())
    }

    fn revoke_expired(&mut self, inode: InodeId, lock: &mut Queue) {
        let expired = lock.holders.extract_if(.., |link, _| self.sessions.has_expired(*link, self.now));
        for (link, holder) in expired.collect::<Vec<_>>() {
            self.stats.revocations += 1;
            self.reply_about(link, inode, InodeReply::Revoked(holder.grant));
            if let Some(session) = self.sessions.get_mut(link) {
                session.inodes.remove(&inode);
            }
        }
    }

    /// Tells each holder of the oldest waiter, and returns those that have ignored it for too long.
    fn recall(&mut self, inode: InodeId, lock: &mut Queue) -> Vec<LinkId> {
        let mut deaf = Vec::new();
        let Some(oldest) = lock.oldest_waiter() else { return deaf };
        for (&link, holder) in &mut lock.holders {
            let since = holder.recalled.map_or(self.now, |(_, since)| since);
            let waiter = holder.asked.compare(oldest);
            if holder.recalled.is_none_or(|(told, _)| waiter < told) {
                holder.recalled = Some((waiter, since));
                self.stats.recalls += 1;
                self.reply_about(link, inode, InodeReply::Recall(holder.grant, waiter));
            } else if self.now - since >= DEAF_MAX && self.sessions.is_open(link) {
                deaf.push(link);
            }
        }
        deaf
    }

    /// Spares the new holder a round trip, if that costs this server no wait for its disk.
    fn add_fragments(&mut self, inode: InodeId, grant: &mut Grant, needed: Needed) -> Result<()> {
        if grant.metadata.life != Life::Alive {
            return Ok(());
        }
        let stripes = match needed {
            // A read may ask for bytes beyond the end of any file.
            Needed::Stripes(stripes) => stripes.start..stripes.end.min(stripes_of(0..FILE_BYTES_MAX).end),
            Needed::Tail => stripes_of(grant.metadata.length.saturating_sub(1)..grant.metadata.length),
        };
        if !stripes.is_empty() {
            let read = self.store.fragments(inode, grant.replica_state.last, stripes.clone())?;
            grant.fragments = read.filter(|read| !read.needs_disk()).map(|read| (stripes, read.load()));
        }
        Ok(())
    }

    fn describe(&mut self, inode: InodeId, id: GrantId, waiter: Option<Waiter>) -> Result<Box<Grant>> {
        let (replica_state, replica) = (self.replica_state(inode)?, self.store.replica(inode)?);
        let metadata =
            replica.prepared.last().map_or(&replica.metadata, |entry| &entry.change.metadata).clone();
        Ok(Box::new(Grant { id, replica_state, metadata, waiter, fragments: None }))
    }
}
