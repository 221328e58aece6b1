//! The lock table: a fair queue for each inode, in memory.
//!
//! It guarantees that an exclusive grant excludes all others, that a grant is revoked only after its holder's lease has
//! run out, and that a grant shows nothing that a power cut could undo.
//!
//! Every server serves the oldest ticket first, so six tables that hear requests in different orders still come to
//! agree. A request only edits its inode's [`Queue`] and marks the inode as touched. [`LockTable::review`] then grants,
//! recalls and revokes, once for a whole batch of requests.

mod queue;
mod writers;

use std::collections::BTreeSet;
use std::time::Duration;

use sixfold_protocol::activity::Claim;
use sixfold_protocol::hash::{HashMap, HashSet};
use sixfold_protocol::machine::LinkId;
use sixfold_protocol::message::{InodeReply, Lock, Mode, Waiter};
use sixfold_protocol::{GrantId, InodeId, Instant, Ticket, unless_planted};

use self::queue::Queue;
use self::writers::RecentWriters;
use crate::Result;
use crate::context::{Context, Outbox};
use crate::stalls::{Stalls, Wait};

/// A session that has let go of its locks keeps room for no more than this.
const SPARE_LOCKS_MAX: usize = 256;
/// A tick looks at no more locks than this whose copies are not ready. A server that has just started may have tens of
/// thousands, and each is reviewed anyway when its copy has been read.
const UNREADY_PER_TICK: usize = 256;

pub(crate) struct LockTable {
    queues: HashMap<InodeId, Queue>,
    /// By session, the inodes whose locks it holds or waits for.
    by_session: HashMap<LinkId, HashSet<InodeId>>,
    /// Inodes whose locks have waiters.
    contended: BTreeSet<InodeId>,
    /// Inodes whose locks are to be reviewed.
    touched: BTreeSet<InodeId>,
    /// Inodes whose locks were last reviewed while their copies could not be shown.
    unready: BTreeSet<InodeId>,
    recent_writers: RecentWriters,
    /// What the ticket clock showed, and when.
    ticket_clock: (Ticket, Instant),
}

impl LockTable {
    pub(crate) fn new(now: Instant) -> Self {
        let (queues, by_session, contended, touched, unready, recent_writers) = Default::default();
        Self {
            queues,
            by_session,
            contended,
            touched,
            unready,
            recent_writers,
            ticket_clock: (Ticket(0), now),
        }
    }

    /// Queues a request, in place of whatever the session held or asked for before.
    pub(crate) fn request(&mut self, cx: &mut Context, link: LinkId, inode: InodeId, request: Lock) {
        self.release(link, inode, cx.outbox);
        if request.mode == Mode::Exclusive {
            self.recent_writers.note(inode);
        }
        let ticket_now = self.ticket_clock(cx.now);
        match self.queues.entry(inode).or_default().join(cx, link, request, ticket_now) {
            Ok(()) => _ = self.by_session.entry(link).or_default().insert(inode),
            Err(refusal) => cx.outbox.reply_about(link, inode, refusal),
        }
    }

    /// Takes a grant back. Its holder keeps its place in the queue only if it was told of an older ticket. Otherwise it
    /// could answer each recall with a yield, get the grant straight back, and keep the waiters out for ever.
    pub(crate) fn yield_grant(&mut self, cx: &mut Context, link: LinkId, inode: InodeId, grant: GrantId) {
        match self.queues.get_mut(&inode).and_then(|queue| queue.yield_grant(link, grant, cx.now)) {
            Some(Waiter::Older) => self.touch(inode),
            Some(Waiter::Younger) => self.release(link, inode, cx.outbox),
            None => {}
        }
    }

    pub(crate) fn release(&mut self, link: LinkId, inode: InodeId, outbox: &mut Outbox) {
        if self.queues.get(&inode).is_some_and(Queue::has_writer) {
            self.recent_writers.note(inode);
        }
        // A holder releases without waiting for its last log entries, so it must hear if one was never accepted.
        if let Some(grant) = self.queues.get_mut(&inode).and_then(|queue| queue.leave(link)) {
            outbox.reply_about(link, inode, InodeReply::Revoked(grant));
        }
        self.unlist(link, inode);
        self.touch(inode);
    }

    pub(crate) fn release_all(&mut self, link: LinkId, outbox: &mut Outbox) {
        for inode in self.by_session.remove(&link).unwrap_or_default() {
            self.release(link, inode, outbox);
        }
    }

    pub(crate) fn stop_waiting_for_all(&mut self, link: LinkId) {
        for inode in self.by_session.get(&link).into_iter().flatten() {
            if let Some(queue) = self.queues.get_mut(inode) {
                queue.stop_waiting(link);
                self.touched.insert(*inode);
            }
        }
    }

    fn unlist(&mut self, link: LinkId, inode: InodeId) {
        let Some(inodes) = self.by_session.get_mut(&link) else { return };
        inodes.remove(&inode);
        // The limit counts only the locks that a session has now.
        if inodes.capacity() > SPARE_LOCKS_MAX + 8 * inodes.len() {
            inodes.shrink_to(2 * inodes.len());
        }
    }

    /// The session that holds the lock exclusively under this very grant. A grant is thus a fencing token: once it has
    /// been revoked, no log entry that names it is accepted.
    pub(crate) fn writer(&self, inode: InodeId, grant: Option<GrantId>) -> Option<LinkId> {
        self.queues.get(&inode)?.writer(grant?)
    }

    /// Counts a log entry as sent under `grant` (1), or as accepted (-1).
    pub(crate) fn count_unaccepted(&mut self, inode: InodeId, grant: Option<GrantId>, change: isize) {
        if let Some((queue, grant)) = self.queues.get_mut(&inode).zip(grant) {
            queue.count_unaccepted(grant, change);
        }
    }

    /// Has the lock's holders told that this server's copy has moved on without their doing.
    pub(crate) fn note_caught_up(&mut self, inode: InodeId) {
        if let Some(queue) = self.queues.get_mut(&inode) {
            queue.note_caught_up();
            self.touch(inode);
        }
    }

    pub(crate) fn note_all_caught_up(&mut self) {
        self.queues.values_mut().for_each(Queue::note_caught_up);
        self.touch_all();
    }

    /// Has an inode's lock reviewed in the next run.
    fn touch(&mut self, inode: InodeId) {
        self.touched.insert(inode);
    }

    /// Has an inode's lock reviewed again, if its last review could grant nothing because the copy was not ready.
    pub(crate) fn note_ready(&mut self, inode: InodeId) {
        if self.unready.remove(&inode) {
            self.touch(inode);
        }
    }

    pub(crate) fn touch_all(&mut self) {
        self.touched.extend(self.queues.keys());
    }

    /// Touches the contended locks, since a holder's lease may have run out, and explains the waits that have grown long.
    pub(crate) fn tick(
        &mut self,
        cx: &mut Context,
        stalls: &mut Stalls,
        is_synced: impl Fn(InodeId) -> bool,
    ) {
        self.recent_writers.tick(cx.now);
        for inode in self.due_at_tick() {
            self.touch(inode);
            let Some(queue) = self.queues.get_mut(&inode) else { continue };
            queue.tell_progress(cx, inode);
            if let Some(link) = queue.poll_slow_waiter(cx.now) {
                stalls.report(Wait::Lock, cx.now, || queue.explain_wait(cx, inode, link, is_synced(inode)));
            }
        }
    }

    fn due_at_tick(&self) -> Vec<InodeId> {
        let unready = self.contended.intersection(&self.unready).take(UNREADY_PER_TICK);
        let mut due = Vec::from_iter(self.contended.difference(&self.unready).chain(unready).copied());
        due.sort();
        due
    }

    pub(crate) fn poll_touched(&mut self) -> Option<InodeId> {
        self.touched.pop_first()
    }

    /// Revokes, grants and recalls as an inode's queue now requires. Nothing is granted unless the copy `is_ready`:
    /// in memory, and synced.
    /// Returns the holders that have ignored a recall for too long, whose sessions the caller must close.
    pub(crate) fn review(&mut self, cx: &mut Context, inode: InodeId, is_ready: bool) -> Result<Vec<LinkId>> {
        let Some(queue) = self.queues.get_mut(&inode) else { return Ok(Vec::new()) };
        let is_for_writers = queue.has_writer() || self.recent_writers.contains(inode);
        let mut gone = if is_for_writers { queue.turn_away_read_only(cx, inode) } else { Vec::new() };
        gone.extend(queue.grant(cx, inode, is_ready)?);
        let deaf = queue.recall(cx, inode);
        if is_ready {
            self.unready.remove(&inode);
        } else {
            self.unready.insert(inode);
        }
        if queue.has_waiters() {
            self.contended.insert(inode);
        } else {
            self.contended.remove(&inode);
        }
        if queue.count() == 0 {
            self.queues.remove(&inode);
        }
        gone.into_iter().for_each(|link| self.unlist(link, inode));
        Ok(deaf)
    }

    /// What this server's ticket clock shows.
    pub(crate) fn ticket_clock(&self, now: Instant) -> Ticket {
        let (ticket, at) = self.ticket_clock;
        ticket + (now - at)
    }

    /// Moves the ticket clock up to a peer's, so that all six agree and a restart does not set it back.
    pub(crate) fn follow_ticket_clock(&mut self, peers: Ticket, now: Instant) {
        self.ticket_clock = (
            unless_planted!(
                self.ticket_clock(now).max(peers),
                "follow-no-peers-ticket-clock",
                self.ticket_clock(now)
            ),
            now,
        );
    }

    /// Whether anybody holds an inode's lock or waits for it.
    pub(crate) fn is_in_use(&self, inode: InodeId) -> bool {
        self.queues.contains_key(&inode)
    }

    pub(crate) fn has_waiters(&self) -> bool {
        !self.contended.is_empty()
    }

    /// How many locks one session holds or waits for.
    pub(crate) fn count_for(&self, link: LinkId) -> usize {
        self.by_session.get(&link).map_or(0, |inodes| inodes.len())
    }

    /// How many holders and waiters there are. An empty queue takes memory too, and counts as one.
    pub(crate) fn count(&self) -> usize {
        self.queues.values().map(|queue| queue.count().max(1)).sum()
    }

    /// An inode's holders, and then its waiters in their order.
    pub(crate) fn claims(&self, inode: InodeId, now: Instant) -> Vec<Claim> {
        self.queues.get(&inode).map_or_else(Vec::new, |queue| queue.claims(now))
    }

    /// How long each waiter has waited.
    pub(crate) fn waits(&self, now: Instant) -> Vec<Duration> {
        let claims = self.contended.iter().flat_map(|&inode| self.claims(inode, now));
        claims.filter(|claim| !claim.held).map(|claim| claim.time).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tick_looks_at_every_lock_that_waits_for_its_holder_but_at_few_that_wait_for_the_disk() {
        let (mut table, held) = (LockTable::new(Instant(0)), [7, 50_000, 99_999].map(InodeId));
        table.contended = (0..100_000).map(InodeId).collect();
        table.unready = table.contended.iter().copied().filter(|inode| !held.contains(inode)).collect();
        let due = table.due_at_tick();
        assert!(held.iter().all(|inode| due.contains(inode)));
        assert_eq!(due.len(), held.len() + UNREADY_PER_TICK);
    }

    #[test]
    fn locks_that_have_been_released_take_no_memory() {
        let (mut table, link, inodes) = (LockTable::new(Instant(0)), LinkId(1), (0..100_000).map(InodeId));
        table.by_session.insert(link, inodes.clone().collect());
        inodes.for_each(|inode| table.release(link, inode, &mut Outbox::default()));
        assert!(table.by_session[&link].capacity() <= SPARE_LOCKS_MAX);
    }
}
