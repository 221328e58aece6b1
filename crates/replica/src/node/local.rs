//! All that a healing task may do to its own server.
//!
//! A task can read the store, and can change it only by WAL records that go through the
//! [`invariants`](crate::invariants). It cannot grant a lock, accept a log entry, or answer a client.

use std::collections::BTreeSet;
use std::ops::Range;

use futures::channel::oneshot::Receiver;
use parking_lot::{Mutex, MutexGuard};
use sixfold_protocol::admission::{Admission, Leftover, Testimony};
use sixfold_protocol::audit::Bookmark;
use sixfold_protocol::generation::Greeting;
use sixfold_protocol::id::Era;
use sixfold_protocol::inventory;
use sixfold_protocol::item::{Key, Page};
use sixfold_protocol::ledger::LedgerPage;
use sixfold_protocol::machine::LinkId;
use sixfold_protocol::message::InodeReply;
use sixfold_protocol::metadata::AdvisoryLockId;
use sixfold_protocol::query::{Health, Inspected};
use sixfold_protocol::relay::{Finding, Offer, Question, Signed, Subject};
use sixfold_protocol::salvage::{Plan, Step};
use sixfold_protocol::snapshot::Eras;
use sixfold_protocol::warrant::{Leftovers, Warrant};
use sixfold_protocol::{BootId, ClientId, InodeId, Instant, OpId, SET_SIZE, ServerId, SetId, Version};
use sixfold_store::{At, Deferred, Extents, InventoryRows, Read, Replica, Store, TombstoneBatch, WalRecord};

use super::ServerState;
use crate::acceptor::Buffer;
use crate::audit::{Audit, Moment};
use crate::era_gate::EraGate;
use crate::heal::{Backlog, Chores};
use crate::laggards::Findings;
use crate::peering::Peering;
use crate::surrenders::Surrenders;
use crate::{Result, Stats, invariants, queries};

/// The local server, locked for one step of a healing task. It cannot be held across an `await`.
pub(crate) struct Local<'a>(MutexGuard<'a, ServerState>);

impl<'a> Local<'a> {
    pub(crate) fn lock(node: &'a Mutex<ServerState>) -> Self {
        Self(node.lock())
    }

    /// Runs `work` unless the store has failed. An error is left for the node, which stops when it next wakes.
    pub(crate) fn unless_failed<T>(&mut self, work: impl FnOnce(&mut Self) -> Result<T>) -> Option<T> {
        self.0.failure.is_none().then(|| work(self))?.map_err(|error| self.0.failure = Some(error)).ok()
    }

    pub(crate) fn now(&self) -> Instant {
        self.0.now
    }

    pub(crate) fn backlog(&mut self) -> &mut Backlog {
        &mut self.0.shard.backlog
    }

    pub(crate) fn stats(&mut self) -> &mut Stats {
        &mut self.0.stats
    }

    pub(crate) fn chores(&mut self) -> &mut Chores {
        &mut self.0.shard.acceptor.chores
    }

    pub(crate) fn gate(&self) -> &EraGate {
        &self.0.gate
    }

    /// Takes note of the era of a log entry that a peer has accepted.
    pub(crate) fn note_era(&mut self, era: Era) -> Result<()> {
        self.0.note_eras(&Eras { newest: era, ..Eras::default() })
    }

    // Reading.

    pub(crate) fn store(&self) -> &Store {
        &self.0.store
    }

    pub(crate) fn copy(&mut self, inode: InodeId) -> Result<&Replica> {
        self.0.store.replica(inode)
    }

    pub(crate) fn last_commit(&mut self, inode: InodeId) -> Result<u64> {
        self.0.store.last_commit(inode)
    }

    pub(crate) fn is_forgotten(&mut self, inode: InodeId) -> Result<bool> {
        self.0.store.is_forgotten(inode)
    }

    /// The first items in `keys`, at the copy's committed version.
    pub(crate) fn items(&mut self, inode: InodeId, keys: Range<Key>) -> Result<Option<Deferred<Page>>> {
        let committed = self.copy(inode)?.replica_state.committed;
        self.0.store.items(inode, committed, keys)
    }

    /// The first extents in `stripes`, at the copy's committed version, and the stripe where they end.
    pub(crate) fn extents(
        &mut self,
        inode: InodeId,
        stripes: Range<u64>,
    ) -> Result<Option<Deferred<Extents>>> {
        let committed = self.copy(inode)?.replica_state.committed;
        self.0.store.extents(inode, committed, stripes)
    }

    pub(crate) fn fragments(&mut self, inode: InodeId, at: At, stripes: Range<u64>) -> Result<Option<Read>> {
        self.0.store.fragments(inode, at, stripes)
    }

    pub(crate) fn inventory(&mut self, rows: InventoryRows) -> Result<inventory::Page> {
        self.0.store.inventory(rows)
    }

    /// Has a job do a read.
    pub(crate) fn start_read<T: Send + 'static>(&mut self, read: Deferred<T>) -> Receiver<Result<T>> {
        self.0.shard.jobs.add_for_task(read)
    }

    /// Has jobs bring the inodes' copies into memory.
    pub(crate) fn prefetch(&mut self, inodes: &[InodeId]) {
        inodes.iter().for_each(|&inode| self.0.store.prefetch(inode));
    }

    pub(crate) fn inspect(&mut self, inode: InodeId) -> Result<Inspected> {
        let node = &mut *self.0;
        queries::inspect(&mut context!(node), None, inode)
    }

    pub(crate) fn health(&mut self) -> Health {
        self.0.health()
    }

    // Writing.

    /// Logs a record that no grant has to wait for, because no client is shown what it changes.
    pub(crate) fn log(&mut self, inode: InodeId, record: WalRecord) -> Result<()> {
        invariants::append_checked(&mut self.0.store, inode, record)
    }

    /// Logs a record that changes where the copy stands. Grants wait until the record is synced, and the lock's holders
    /// are then told, unless the copy has only become partial.
    pub(crate) fn restate(&mut self, inode: InodeId, record: WalRecord) -> Result<()> {
        let node = &mut *self.0;
        if !matches!(record, WalRecord::Partial) {
            node.shard.locks.note_caught_up(inode);
        }
        node.shard.acceptor.log_before_reply(&mut context!(node), inode, record, None)
    }

    pub(crate) fn free_leftovers(&mut self, warrant: Warrant<Leftovers>) {
        self.0.store.free_leftovers(warrant);
    }

    pub(crate) fn requeue_tombstones(&mut self, batch: TombstoneBatch) {
        self.0.store.requeue_tombstones(batch);
    }

    // The log entries that arrived while the copy was behind.

    pub(crate) fn buffer(&self, inode: InodeId) -> Option<&Buffer> {
        self.0.shard.acceptor.buffer(inode)
    }

    pub(crate) fn note_committed(&mut self, inode: InodeId, version: Version) -> Result<()> {
        let node = &mut *self.0;
        node.shard.note_committed(&mut context!(node), inode, version)
    }

    pub(crate) fn take_buffered(&mut self, inode: InodeId) -> Result<()> {
        let node = &mut *self.0;
        node.shard.acceptor.take_buffered(&mut context!(node), &mut node.shard.locks, inode)
    }

    pub(crate) fn drop_buffer(&mut self, inode: InodeId) {
        self.0.shard.acceptor.drop_buffer(inode);
    }

    // Reading from peers through an inode's leader.

    pub(crate) fn relay_offer(&self, inode: InodeId) -> Option<Offer> {
        self.0.shard.relays.offer(inode)
    }

    pub(crate) fn relay_leaves_out(&self, inode: InodeId, peer: ServerId) -> bool {
        self.0.shard.relays.leaves_out(inode, peer)
    }

    pub(crate) fn take_relay_offer(&mut self, inode: InodeId) -> Option<(LinkId, Offer)> {
        self.0.shard.relays.take_offer(inode)
    }

    /// Has the leader on `link` put a question to `source`, unless its session has ended.
    pub(crate) fn ask_relay(
        &mut self,
        link: LinkId,
        inode: InodeId,
        source: ServerId,
        subject: Subject,
    ) -> Option<(Question, Receiver<Option<Box<Signed>>>)> {
        let ServerState { sessions, shard, outbox, peering, .. } = &mut *self.0;
        let (serial, answer) = sessions.is_open(link).then(|| shard.relays.add_question(link))?;
        let question = Question { boot: peering.boot(), serial, subject };
        outbox.reply_about(link, inode, InodeReply::Relay(source, Box::new(question.clone())));
        Some((question, answer))
    }

    /// What `source` has answered, unless the leader on `link` has brought back something else.
    pub(crate) fn verify_relayed(
        &self,
        link: LinkId,
        inode: InodeId,
        source: ServerId,
        (question, signed): (&Question, Signed),
    ) -> Option<Finding> {
        let finding = question.verify(inode, source, signed, &*self.0.signer);
        if finding.is_none() {
            tracing::warn!(%inode, "{} has relayed what server {source} did not sign", self.0.sessions.name(link));
        }
        finding
    }

    // Peering.

    pub(crate) fn peering(&self) -> &Peering {
        &self.0.peering
    }

    /// Whether the store has lost data, and has yet to compare this inode with its peers.
    pub(crate) fn is_unconfirmed(&self, inode: InodeId) -> bool {
        self.peering().loss().is_some() && !self.peering().votes_on(inode)
    }

    /// A peer that is due a greeting, and that greeting. Call [`note_greeted`](Self::note_greeted)
    /// when it has answered, or failed to.
    pub(crate) fn poll_greeting(&mut self) -> Option<(ServerId, Greeting)> {
        let node = &mut *self.0;
        Some((node.peering.poll_greeting(node.now, node.store.commits())?, node.greeting_for_peers()))
    }

    pub(crate) fn note_greeted(&mut self, peer: ServerId, answer: Option<&Greeting>) {
        let node = &mut *self.0;
        node.peering.note_greeted(peer, answer, node.now);
        answer.into_iter().for_each(|greeting| node.handle_greeting(peer, greeting));
    }

    /// Lets a store that has lost data vote on one inode.
    pub(crate) fn confirm(&mut self, inode: InodeId) {
        let node = &mut *self.0;
        if node.peering.confirm(inode, |other| node.shard.locks.is_in_use(other)) {
            node.stats.confirmed_inodes += 1;
            node.shard.locks.note_caught_up(inode);
        }
    }

    /// A store that had lost data then votes on every inode again, once its superblock is synced.
    pub(crate) fn note_pass(&mut self, witnesses: &[ServerId]) {
        self.0.peering.note_pass(witnesses);
    }

    pub(crate) fn note_matched(&mut self, witnesses: &[ServerId], runs: [Option<BootId>; SET_SIZE]) {
        self.0.peering.note_matched(witnesses, runs);
    }

    /// A salvage changes copies without log entries, so whatever was granted before its end shows too little.
    /// Keeps the commit of an inode that the peers lack, and stops the set.
    pub(crate) fn dispute(&mut self, inode: InodeId, committed: Version) {
        let now = self.now();
        self.backlog().note_dispute(inode, committed, now);
        if self.backlog().has_dispute() {
            self.review_holding();
        }
    }

    /// What was held before a restart is known only once a pass has been through all inodes.
    pub(crate) fn review_holding(&mut self) {
        let holds = self.backlog().has_dispute();
        self.0.peering.note_holding(holds);
        self.0.review_voting();
    }

    pub(crate) fn note_salvaged(&mut self) {
        self.0.peering.note_salvaged();
        self.0.void_grants();
    }

    pub(crate) fn take_step(&mut self, step: Step, plan: Plan) {
        self.0.peering.take_step(step, plan);
    }

    // Dealing with the other sets.

    /// Returns the other sets that the server did not know of.
    pub(crate) fn note_sets(&mut self, sets: usize) -> Vec<SetId> {
        let new = self.0.peering.note_sets(sets);
        new.iter().for_each(|set| self.0.audit.add_set(*set));
        new
    }

    pub(crate) fn audit(&mut self) -> &mut Audit {
        &mut self.0.audit
    }

    pub(crate) fn end_audit(
        &mut self,
        witness: ServerId,
        question: Moment,
        found: Option<(Bookmark, BTreeSet<OpId>)>,
    ) {
        let node = &mut *self.0;
        node.audit.end(witness, question, found, node.now);
        if node.audit.stops_mounts() {
            node.review_voting();
        }
        node.welcome_all_that_are_ready();
    }

    /// No name that was removed before this time was one that a set had back through a loss that is yet to be mended.
    pub(crate) fn removals_stand_through(&self) -> Instant {
        match self.0.audit.all_paid_through() {
            _ if self.store().options().is_backup || self.peering().dispute().is_some() => Instant(0),
            alone @ Instant(u64::MAX) => alone,
            time if self.peering().admission() == Admission::Admitted => time,
            _ => Instant(0),
        }
    }

    pub(crate) fn note_asked(&mut self, witness: ServerId) {
        self.0.store.ledger_mut().note_asked(witness);
    }

    pub(crate) fn handle_testimony(
        &mut self,
        witness: ServerId,
        said: &Testimony,
        asked_at: Instant,
    ) -> Result<()> {
        self.0.handle_testimony(witness, said, asked_at)
    }

    pub(crate) fn add_to_ledger(&mut self, page: LedgerPage) -> Result<()> {
        self.0.add_to_ledger(page)
    }

    pub(crate) fn begin_mend(&mut self) -> Vec<SetId> {
        self.0.stats.mends += 1;
        self.0.peering.begin_mend()
    }

    pub(crate) fn note_leftover(&mut self, leftover: Leftover) {
        self.0.peering.note_leftover(leftover);
    }

    pub(crate) fn end_mend(&mut self, mended: Option<u64>) {
        self.0.peering.end_mend(mended);
        self.0.review_voting();
    }

    // Getting round a peer that lags, or that a client cannot reach.

    /// A count that goes up whenever a client takes a lock or writes.
    pub(crate) fn count_work(&self) -> u64 {
        self.0.stats.grants + self.0.stats.entries_accepted
    }

    pub(crate) fn findings(&self) -> Findings {
        self.0.findings
    }

    pub(crate) fn note_findings(&mut self, findings: Findings) {
        self.0.handle_findings(findings);
    }

    pub(crate) fn surrenders(&mut self) -> &mut Surrenders {
        &mut self.0.surrenders
    }

    // Watching unsettled inodes.

    /// An inode that has changed, and whether it is unsettled now.
    pub(crate) fn poll_unsettled(&mut self) -> Option<(InodeId, bool)> {
        self.0.store.poll_unsettled()
    }

    pub(crate) fn is_unsettled(&mut self, inode: InodeId) -> Result<bool> {
        self.0.store.is_unsettled(inode)
    }

    /// Whether the writer of the last prepared entry still holds the lock here, and is still heard.
    pub(crate) fn has_live_writer(&mut self, inode: InodeId) -> Result<bool> {
        let slot = self.peering().id().slot();
        let grant = self.copy(inode)?.prepared.last().and_then(|entry| entry.members[slot]);
        let ServerState { shard, sessions, now, .. } = &*self.0;
        Ok(shard.locks.writer(inode, grant).is_some_and(|link| sessions.is_heard(link, *now)))
    }

    /// See [`Sessions::await_close`](crate::sessions::Sessions::await_close).
    pub(crate) fn await_close(&mut self, inode: InodeId, locks: &[AdvisoryLockId]) -> bool {
        let now = self.now();
        self.0.sessions.await_close(inode, locks, now)
    }

    pub(crate) fn poll_closed(&mut self) -> Option<InodeId> {
        self.0.sessions.poll_closed()
    }

    pub(crate) fn note_garbage_round(&mut self, inodes: usize) {
        self.0.sessions.note_garbage_round(inodes);
    }

    pub(crate) fn present_clients(&self) -> BTreeSet<ClientId> {
        self.0.sessions.present_clients(self.0.now)
    }

    pub(crate) fn steady_clients(&self) -> BTreeSet<ClientId> {
        self.0.sessions.steady_clients(self.0.now)
    }

    pub(crate) fn take_lapsed(&mut self) -> BTreeSet<ClientId> {
        self.0.sessions.take_lapsed()
    }

    pub(crate) fn expect_room(&mut self) {
        let now = self.now();
        self.0.room.expect(now);
    }
}
