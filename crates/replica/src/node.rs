//! The owner of a server's state. It routes each request to the part that deals with it, and orders the parts' work.
//!
//! Handling a request does little more than take note of it. [`Node::run`] then acknowledges, grants and answers for a
//! whole batch of requests at once.

/// Lends a part its [`Context`](crate::context::Context). A method would borrow the whole node, and with it the part.
macro_rules! context {
    ($node:expr) => {
        $crate::context::Context {
            now: $node.now,
            peering: &$node.peering,
            sessions: &$node.sessions,
            signer: &*$node.signer,
            store: &mut $node.store,
            room: &mut $node.room,
            stats: &mut $node.stats,
            outbox: &mut $node.outbox,
        }
    };
}

mod local;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use sixfold_protocol::access::CredentialPrefix;
use sixfold_protocol::generation::{Greeting, Lineage};
use sixfold_protocol::inventory::Scope;
use sixfold_protocol::machine::{Action, LinkId};
use sixfold_protocol::message::{Hello, InodeReply, InodeRequest, Lease, Reply, Request, Surrender};
use sixfold_protocol::query::{Answer, Health, Query, probe_padding};
use sixfold_protocol::relay::Signer;
use sixfold_protocol::timing::{REPLICA_IDLE_TICK, REPLICA_TICK};
use sixfold_protocol::{ClientId, Clock, InodeId, Instant, ServerId, Ticket, Version};
use sixfold_store::{Store, StoreError};

pub(crate) use self::local::Local;
use crate::acceptor::Acceptor;
use crate::context::Outbox;
use crate::heal::Backlog;
use crate::jobs::{DiskJobs, Done, Job, Lister};
use crate::laggards::Findings;
use crate::locks::LockTable;
use crate::notices::Notices;
use crate::parked::{Parked, Waiting};
use crate::peering::Peering;
use crate::quota::{Footprint, Quotas, Resource};
use crate::reads::Reads;
use crate::relays::Relays;
use crate::roll_call::RollCall;
use crate::room::Room;
use crate::sessions::{OpenSessions, Sessions};
use crate::stalls::Stalls;
use crate::surrenders::Surrenders;
use crate::told::Told;
use crate::{Config, Result, Stats, operator, queries};

const NOT_OPEN: &str = "the session is not open";
const NO_HOME: &str = "a server's own clients use no home";

pub(crate) struct Node {
    clock: Arc<dyn Clock>,
    now: Instant,
    ticked_at: Instant,
    store: Store,
    peering: Peering,
    /// What clients were last told.
    lineage: Lineage,
    told: Told,
    sessions: Sessions,
    quotas: Quotas,
    locks: LockTable,
    acceptor: Acceptor,
    notices: Notices,
    parked: Parked,
    reads: Reads,
    jobs: DiskJobs,
    room: Room,
    backlog: Backlog,
    stalls: Stalls,
    findings: Findings,
    /// The queueing delay that pongs tell of.
    queue: Duration,
    surrenders: Surrenders,
    relays: Relays,
    roll_call: RollCall,
    signer: Arc<dyn Signer>,
    stats: Stats,
    outbox: Outbox,
    /// An error of the store that a healing task has met.
    failure: Option<StoreError>,
}

impl Node {
    pub(crate) fn new(config: Config, store: Store, clock: Arc<dyn Clock>) -> Self {
        let (Config { volume, id, boot, limits, signer }, now) = (config, clock.now());
        let peering = Peering::new(id, boot, store.superblock().clone()).begin_at(store.next_batch());
        Self {
            clock,
            now,
            ticked_at: now,
            lineage: peering.lineage(&store),
            told: Told::default(),
            peering,
            store,
            sessions: Sessions::new(volume, id, limits.evictions, now),
            quotas: Quotas::new(limits),
            locks: LockTable::new(now),
            acceptor: Acceptor::new(limits),
            notices: Notices::default(),
            parked: Parked::new(limits.parked_bytes),
            reads: Reads::new(limits),
            jobs: DiskJobs::default(),
            room: Room::default(),
            backlog: Backlog::new(limits.wanted_repairs, now),
            stalls: Stalls::default(),
            findings: Findings::default(),
            queue: Duration::ZERO,
            surrenders: Surrenders::default(),
            relays: Relays::default(),
            roll_call: RollCall::default(),
            signer,
            stats: Stats::default(),
            outbox: Outbox::default(),
            failure: None,
        }
    }

    /// Reads the clock, and returns any error that a healing task has met. Call it before each piece of work.
    pub(crate) fn wake(&mut self) -> Result<()> {
        self.now = self.clock.now();
        self.sessions.note_running(self.now);
        if !self.peering.is_cut_off() && self.peering.hears_too_few(self.now) {
            tracing::warn!(
                "this server hears too few peers to know which credentials are revoked, and serves nobody"
            );
            self.set_cut_off(true);
        }
        self.failure.take().map_or(Ok(()), Err)
    }

    fn set_cut_off(&mut self, is_cut_off: bool) {
        self.peering.set_cut_off(is_cut_off);
        self.sessions.set_vetted(self.peering.knows_revocations());
        self.review_voting();
    }

    /// Neither end may take the other for dead while the client's pings wait behind its data.
    pub(crate) fn handle_receiving(&mut self, link: LinkId) {
        if self.sessions.is_open(link) {
            self.sessions.note_receiving(link, self.now);
            self.outbox.reply(link, Reply::Receiving);
        }
    }

    pub(crate) fn handle_request(&mut self, link: LinkId, request: Request) -> Result<()> {
        self.sessions.note_heard(link, self.now);
        let Some((earlier, request)) = self.parked.offer(&mut self.store, link, request) else {
            return Ok(());
        };
        self.serve_all(earlier)?;
        self.serve(link, request)
    }

    fn serve_all(&mut self, requests: Vec<Waiting>) -> Result<()> {
        requests.into_iter().try_for_each(|(link, request)| self.serve(link, request))
    }

    fn serve(&mut self, link: LinkId, request: Request) -> Result<()> {
        match request {
            Request::Hello(hello) => self.handle_hello(link, hello),
            Request::Ping(lease) => self.handle_ping(link, lease),
            Request::BulkFetch(fetch) if self.sessions.is_evicted(fetch.client) => self.turn_out(link),
            Request::BulkFetch(fetch) => self.reads.fetch_bulk(&mut context!(self), link, fetch)?,
            // Requests that were queued behind the one that ended a session do not each need a line in the log.
            _ if self.sessions.has_ended(link) => {}
            _ if !self.sessions.is_open(link) => self.reject(link, NOT_OPEN.into()),
            Request::Goodbye => self.forget(link),
            Request::OpenRef { add, remove } => {
                if self.charge(link, self.sessions.credential(link), Resource::OpenRefs, add.len()) {
                    self.sessions.update_open_refs(link, add, remove);
                }
            }
            Request::HeldAdvisoryLocks(held) => {
                let added = held.serials.len().saturating_sub(self.sessions.count_advisory_locks(link));
                if self.charge(link, self.sessions.credential(link), Resource::OpenRefs, added) {
                    self.sessions.update_advisory_locks(link, held);
                }
            }
            Request::Inode(inode, request) => self.handle_inode_request(link, inode, request)?,
            Request::RenewReadLeases(_) => self.reject(link, NO_HOME.into()),
            Request::Surrender(peer, surrender) => self.surrenders.add(peer, surrender),
            Request::EndOfRun(boot) => {
                if let Some(end) = self.store.end_of_run(boot)?.filter(|_| self.peering.loss().is_none()) {
                    self.outbox.reply(link, Reply::EndOfRun(end));
                }
            }
            Request::Query(serial, query) => self.handle_query(link, serial, query)?,
        }
        Ok(())
    }

    fn handle_inode_request(&mut self, link: LinkId, inode: InodeId, request: InodeRequest) -> Result<()> {
        match request {
            InodeRequest::Lock(lock) => {
                if self.charge(link, self.sessions.credential(link), Resource::Locks, 1) {
                    self.store.prefetch(inode);
                    self.locks.request(&mut context!(self), link, inode, lock);
                }
            }
            InodeRequest::Yield(grant) => self.locks.yield_grant(&mut context!(self), link, inode, grant),
            InodeRequest::Release { confirm } => {
                self.locks.release(link, inode, &mut self.outbox);
                if confirm {
                    self.outbox.reply_about(link, inode, InodeReply::Released);
                }
            }
            // Until three intact peers have seen this store's superblock, this server ignores log entries. The other five
            // may be running on old disks, and entries committed on those must not overwrite this store's newer data.
            InodeRequest::Append { .. } | InodeRequest::Committed(_)
                if !self.peering.is_vouched_for() || self.peering.is_cut_off() => {}
            InodeRequest::Append { entry, committed } => {
                self.acceptor.append(&mut context!(self), &mut self.locks, link, inode, entry, committed)?;
                self.trim_buffers_if_grown();
            }
            InodeRequest::Committed(version) => self.handle_committed(inode, version)?,
            InodeRequest::RequestPromise { grant, epoch } => {
                if self.locks.writer(inode, Some(grant)) == Some(link) {
                    self.acceptor.promise(&mut context!(self), link, inode, grant, epoch)?;
                }
            }
            InodeRequest::Fetch { serial, at, want } => {
                self.reads.fetch(&mut context!(self), link, serial, inode, at, want)?;
            }
            InodeRequest::Watch(serial, interest) => {
                if self.charge(link, self.sessions.credential(link), Resource::OpenRefs, 1) {
                    self.sessions.set_watch(link, inode, Some(interest));
                    self.outbox.reply_about(link, inode, InodeReply::Watching(serial));
                }
            }
            InodeRequest::Unwatch => self.sessions.set_watch(link, inode, None),
            InodeRequest::Notify(notify) => self.notices.send(&mut context!(self), link, inode, notify),
            InodeRequest::Heeded(id) => self.notices.handle_heeded(&mut context!(self), link, id),
            InodeRequest::CatchUp => self.backlog.want_if_room(inode, true),
            InodeRequest::OfferRelay(offer) => {
                if self.locks.writer(inode, Some(offer.grant)) == Some(link) {
                    self.relays.add_offer(inode, link, offer, self.now);
                    self.backlog.want_if_room(inode, true);
                }
            }
            InodeRequest::Attest(serial, question) => {
                self.reads.attest(&mut context!(self), link, serial, inode, question)?;
            }
            InodeRequest::Relayed(serial, Some(signed)) if self.roll_call.awaits(serial) => {
                if let Some(heard) = self.roll_call.handle_answer(&context!(self), *signed) {
                    self.peering.note_heard_through_client(heard);
                }
            }
            InodeRequest::Relayed(serial, signed) => self.relays.handle_relayed(link, serial, signed),
            InodeRequest::Forward(_) | InodeRequest::ReturnLease(..) => self.reject(link, NO_HOME.into()),
        }
        Ok(())
    }

    fn handle_query(&mut self, link: LinkId, serial: u64, query: Query) -> Result<()> {
        let is_allowed = self.peering.knows_revocations() || queries::is_harmless(&query);
        if !(is_allowed && self.reads.may_answer(self.sessions.credential(link))) {
            self.outbox.reply(link, Reply::Answer(serial, Answer::Unable));
            return Ok(());
        }
        let shown = queries::shown_by(&query, &self.store);
        let answer = match query {
            Query::Greet(greeting) => self.handle_greet(link, &greeting),
            Query::Compare(digests) => queries::compare(&context!(self), &digests),
            Query::Inventory(scope) => {
                return self.list(Lister { link, serial, with_quarantined: false }, scope);
            }
            Query::Inspect(inodes) => queries::inspect_all(&mut context!(self), inodes)?,
            Query::RecoveryEntry(inode) => queries::recovery_entry(&mut context!(self), inode)?,
            Query::Copy(inode, oldest, want) => {
                return self.reads.copy(&mut context!(self), link, serial, inode, oldest, want);
            }
            Query::Health => Answer::Health(self.health()),
            Query::Activity => {
                let health = self.health();
                operator::activity(&context!(self), health, &self.locks)
            }
            Query::Claims(inode) => Answer::Claims(self.locks.claims(inode, self.now)),
            Query::Report(usage) => self.sessions.keep_report(link, usage, self.now),
            Query::AntiEntropy => operator::request_pass(&mut self.backlog, &mut self.store),
            Query::Superblock => Answer::Greeting(Box::new(self.peering.greeting())),
            Query::Holdings(scope) => {
                return self.list(Lister { link, serial, with_quarantined: true }, scope);
            }
            Query::Salvage(step, plan) => {
                let answer = operator::salvage(step, plan, &mut self.peering, &mut self.backlog, &self.store);
                self.review_voting();
                answer
            }
            Query::Evict(client) => self.handle_evict(client),
            Query::Probe(_) => self.handle_probe(link),
            Query::Surrender(surrender) => self.handle_surrender(link, surrender),
        };
        self.reads.answer(&mut context!(self), link, serial, answer, shown);
        Ok(())
    }

    fn list(&mut self, lister: Lister, scope: Scope) -> Result<()> {
        if !self.jobs.add_inventory(lister, self.store.inventory_rows(scope)) {
            self.outbox.reply(lister.link, Reply::Answer(lister.serial, Answer::Unable));
        }
        Ok(())
    }

    /// Does all that can be done, and returns when it next needs to run.
    pub(crate) fn run(&mut self, actions: &mut Vec<Action>) -> Result<Instant> {
        if self.now >= self.next_tick() {
            self.tick()?;
        }
        // A description is adopted only after the batch that brought it, so this cannot be done with the greeting.
        if self.peering.is_cut_off() && !self.peering.hears_too_few(self.now) {
            self.set_cut_off(false);
        }
        self.sessions.set_vetted(self.peering.knows_revocations());
        // A full disk gives its quarantine up at the next poll. A writer must wait for that, and not fail.
        if self.store.stats().held.quarantined > 0 && self.peering.may_free_what_is_aside() {
            self.room.expect(self.now);
        }
        self.room.announce_change(&self.store, &self.sessions, &mut self.outbox, self.now);
        self.acceptor.retry_starved(&mut context!(self), &mut self.locks)?;
        // Acknowledgements go first, so that a holder hears of its last log entry before its successor gets a grant.
        self.acceptor.acknowledge_synced(&mut context!(self), &mut self.locks, &mut self.told);
        self.reads.send_synced_answers(&mut context!(self));
        self.backlog.forget_synced(&self.store);
        while let Some(inode) = self.store.poll_prefetched() {
            let waiting = self.parked.take(inode);
            self.serve_all(waiting)?;
            self.locks.note_ready(inode);
        }
        while let Some((link, query)) = self.parked.poll_query(&self.store) {
            self.serve(link, query)?;
        }
        while let Some(inode) = self.locks.poll_touched() {
            let is_ready = self.acceptor.is_synced(inode) && !self.store.is_prefetching(inode);
            for deaf in self.locks.review(&mut context!(self), inode, is_ready)? {
                // A rejection would fail the client's calls at once, and it may only have been unable to hear.
                let client = self.sessions.name(deaf);
                tracing::warn!(%inode, "ending the session of {client}, which has ignored a recall");
                self.close(deaf);
            }
        }
        while let Some((inode, stripes)) = self.store.poll_damaged() {
            self.backlog.note_damage(inode, stripes);
        }
        self.store.remember_damaged(self.backlog.all_damage());
        self.verify_fragments();
        self.outbox.move_to(actions);
        Ok(self.next_tick())
    }

    /// Has a store that has lost data read all the fragments that it keeps, no faster than the bad ones are rebuilt.
    fn verify_fragments(&mut self) {
        if self.peering.loss().is_some() {
            self.store.distrust_fragments();
        } else if self.backlog.count_repairable() == 0 {
            self.store.handle_repaired();
        }
        if self.backlog.has_room_for_damage() {
            self.store.verify_more();
        }
    }

    fn tick(&mut self) -> Result<()> {
        self.ticked_at = self.now;
        self.store.tick(self.now);
        self.reads.tick();
        self.relays.tick(self.now);
        self.roll_call.tick(&mut context!(self));
        if self.peering.end_loss_if_synced(&self.store) {
            self.locks.note_all_caught_up();
        }
        self.review_voting();
        self.peering.tick(&mut self.store, self.now);
        self.announce_lineage();
        for link in self.sessions.waiting() {
            self.welcome_if_ready(link);
        }
        for link in self.sessions.tick(self.now) {
            self.forget(link);
        }
        for link in self.notices.take_overdue(&context!(self)) {
            tracing::warn!("{} has not heeded a change of a file that it has open", self.sessions.name(link));
            self.end_watches(link);
            self.outbox.reply(link, Reply::WatchesEnded);
        }
        self.acceptor.report_stalls(&mut context!(self), &self.locks, &mut self.stalls)?;
        self.acceptor.trim_buffers(&context!(self), &self.locks, &mut self.backlog);
        self.locks.tick(&mut context!(self), &mut self.stalls, |inode| self.acceptor.is_synced(inode));
        Ok(())
    }

    fn next_tick(&self) -> Instant {
        let is_busy =
            self.locks.has_waiters() || self.acceptor.buffered_inodes() > 0 || !self.notices.is_empty();
        self.ticked_at + if is_busy { REPLICA_TICK } else { REPLICA_IDLE_TICK }
    }

    fn handle_committed(&mut self, inode: InodeId, version: Version) -> Result<()> {
        self.acceptor.receive(&mut context!(self), &mut self.locks, inode, None, version)?;
        self.trim_buffers_if_grown();
        Ok(())
    }

    /// One batch of requests can hold far more than the buffers' limit, so this cannot wait for the tick.
    fn trim_buffers_if_grown(&mut self) {
        if self.acceptor.have_buffers_grown() {
            self.acceptor.trim_buffers(&context!(self), &self.locks, &mut self.backlog);
        }
    }

    pub(crate) fn poll_job(&mut self) -> Option<Job> {
        self.jobs.poll(&mut self.store, &mut self.reads, self.now)
    }

    pub(crate) fn handle_done(&mut self, done: Done) -> Result<()> {
        self.jobs.finish(&mut context!(self), &mut self.reads, &mut self.stalls, done)
    }

    // Sessions begin and end here, because that concerns the lock table and the quotas too.

    fn handle_hello(&mut self, link: LinkId, hello: Hello) {
        if let Err(reason) = self.sessions.check(&hello) {
            return self.reject(link, reason);
        }
        if self.sessions.is_evicted(hello.client) {
            return self.turn_out(link);
        }
        // A new session shows that the client has stopped trusting the grants of its earlier ones. But a home's clients
        // may still trust the read leases that it gave under those grants, so its grants stay until their lease ends.
        for earlier in self.sessions.links_of(hello.client) {
            self.close(earlier);
            if hello.host.is_none() {
                self.locks.release_all(earlier, &mut self.outbox);
            }
        }
        if self.charge(link, hello.client.credential(), Resource::Sessions, 1) {
            self.sessions.add(link, hello, self.now);
            self.welcome_if_ready(link);
        }
    }

    fn welcome_if_ready(&mut self, link: LinkId) {
        // The newcomer must be told the same as the others were last told, or it might miss the next change.
        self.room.announce_change(&self.store, &self.sessions, &mut self.outbox, self.now);
        if self.sessions.open_if_ready(link, self.now) {
            self.outbox.reply(link, Reply::Space(self.room.space(&self.store, self.now)));
            self.outbox.reply(link, Reply::Participation(self.peering.participation()));
            let told_max = Some(self.told.told_max(self.sessions.client(link)));
            let lineage = Lineage { told_max, ..self.lineage.clone() };
            self.outbox.reply(link, Reply::Lineage(Box::new(lineage)));
            if self.findings.reported.is_some() {
                self.outbox.reply(link, Reply::Lagging(self.findings.reported));
            }
            self.outbox.reply(link, Reply::Welcome);
        }
    }

    fn handle_ping(&mut self, link: LinkId, mut lease: Lease) {
        if let Some(host) = self.sessions.host(link) {
            lease.lasts = self.findings.lease_for(host, self.sessions.is_healer(link), lease.lasts);
        }
        if !self.sessions.renew(link, lease, self.now) {
            return self.reject(link, NOT_OPEN.into());
        }
        let (clock, ticket) = (self.now, self.locks.ticket_clock(self.now));
        let (disk_time, sync_age) = (self.jobs.disk_time(clock), self.jobs.sync_age(clock));
        let (batches, queue) = (self.store.synced_batches(), self.queue);
        self.told.note(self.sessions.client(link), batches);
        self.outbox.reply(link, Reply::Pong { lease, clock, ticket, disk_time, sync_age, batches, queue });
    }

    fn handle_probe(&mut self, link: LinkId) -> Answer {
        self.sessions.note_healer(link);
        let (disk_time, sync_age) = (self.jobs.disk_time(self.now), self.jobs.sync_age(self.now));
        let (boot, slowest) = (self.peering.boot(), self.findings.slowest);
        Answer::Probed { boot, disk_time, sync_age, slowest, padding: probe_padding() }
    }

    fn handle_findings(&mut self, findings: Findings) {
        let before = std::mem::replace(&mut self.findings, findings);
        findings.log_change_from(before);
        if findings.reported != before.reported {
            self.stats.lag_reports += u64::from(findings.reported.is_some());
            for link in self.sessions.open_links() {
                self.outbox.reply(link, Reply::Lagging(findings.reported));
            }
        }
    }

    /// A false surrender would let a writer past a client that still reads from its cache, so only a peer is believed.
    fn handle_surrender(&mut self, link: LinkId, surrender: Surrender) -> Answer {
        if self.peer_on(link).is_none() {
            return Answer::Unable;
        }
        self.stats.surrenders += 1;
        self.sessions.surrender(surrender, self.now);
        Answer::Done
    }

    fn peer_on(&self, link: LinkId) -> Option<ServerId> {
        self.sessions.host(link).filter(|host| self.peering.is_peer(*host))
    }

    /// Ends the session instead, and returns false, if its credential would pass a limit.
    fn charge(&mut self, link: LinkId, credential: CredentialPrefix, what: Resource, count: usize) -> bool {
        let charged = self.quotas.charge(credential, what, count, &self.sessions, &self.locks);
        charged.map_err(|reason| self.reject(link, reason)).is_ok()
    }

    /// The client may not hear of its eviction, and may still trust its cache, so its grants outlive the session.
    fn handle_evict(&mut self, client: ClientId) -> Answer {
        if !self.sessions.evict(client) {
            return Answer::Unable;
        }
        self.sessions.links_of(client).into_iter().for_each(|link| self.turn_out(link));
        Answer::Done
    }

    fn turn_out(&mut self, link: LinkId) {
        self.outbox.reply(link, Reply::Evicted);
        self.close(link);
    }

    fn reject(&mut self, link: LinkId, reason: String) {
        tracing::warn!(reason, "turned a client away");
        self.outbox.reply(link, Reply::Rejected(reason));
        self.close(link);
    }

    fn close(&mut self, link: LinkId) {
        self.outbox.close(link);
        self.handle_closed(link);
    }

    /// The session stops waiting for locks. It keeps those that it holds, which its client may still trust.
    pub(crate) fn handle_closed(&mut self, link: LinkId) {
        self.sessions.close(link);
        self.locks.stop_waiting_for_all(link);
        self.relays.handle_closed(link);
        self.end_watches(link);
    }

    fn end_watches(&mut self, link: LinkId) {
        self.sessions.end_watches(link);
        self.notices.forget_watcher(&mut self.outbox, link);
    }

    /// Drops all that is left of a session whose client has said goodbye, or has been silent for several leases.
    fn forget(&mut self, link: LinkId) {
        self.close(link);
        self.locks.release_all(link, &mut self.outbox);
        self.sessions.remove(link);
    }

    // `Peering` decides whether the server votes. The consequences for clients follow here.

    fn handle_greet(&mut self, link: LinkId, greeting: &Greeting) -> Answer {
        let Some(peer) = self.peer_on(link) else {
            return Answer::Unable;
        };
        self.handle_greeting(peer, greeting);
        Answer::Greeting(Box::new(self.peering.greeting()))
    }

    fn handle_greeting(&mut self, peer: ServerId, greeting: &Greeting) {
        self.peering.note_heard(peer, self.now);
        let is_found_old = self.peering.handle_greeting(peer, greeting);
        if is_found_old && self.peering.votes() {
            self.void_grants();
        }
        self.review_voting();
        self.announce_lineage();
    }

    /// A server's own clients only pass on how far each store has come, and need no news.
    fn announce_lineage(&mut self) {
        if self.backlog.finished_pass() > 0 {
            self.peering.note_compared();
        }
        let lineage = self.peering.lineage(&self.store);
        if lineage != self.lineage {
            for link in self.sessions.open_links().into_iter().filter(|&it| self.sessions.host(it).is_none())
            {
                self.outbox.reply(link, Reply::Lineage(Box::new(lineage.clone())));
            }
        }
        self.lineage = lineage;
    }

    fn review_voting(&mut self) {
        let (voted, before) = (self.peering.votes(), self.peering.participation());
        self.peering.review(self.sessions.has_outlasted_old_leases(self.now));
        let participation = self.peering.participation();
        if participation == before {
            return;
        }
        tracing::info!(?participation, "this server's part in its set has changed");
        if voted {
            self.void_grants();
        }
        for link in self.sessions.open_links() {
            self.outbox.reply(link, Reply::Participation(participation));
        }
        self.locks.touch_all();
    }

    /// A client trusts what a grant showed for as long as its session lasts, so only closing the session takes it back.
    fn void_grants(&mut self) {
        for link in self.sessions.open_links() {
            if self.locks.count_for(link) > 0 {
                self.close(link);
            }
        }
    }

    pub(crate) fn handle_ticket(&mut self, server: ServerId, ticket: Ticket) {
        self.now = self.clock.now();
        self.peering.note_heard(server, self.now);
        if server.set() == self.peering.id().set() {
            self.locks.follow_ticket_clock(ticket, self.now);
        }
    }

    pub(crate) fn note_queue(&mut self, queue: Duration) {
        self.queue = queue;
    }

    pub(crate) fn drain(&mut self) -> bool {
        self.store.drain() && !self.store.awaits_commits()
    }

    pub(crate) fn open_sessions(&self) -> OpenSessions {
        self.sessions.shared()
    }

    pub(crate) fn short_of_grants(&self) -> Arc<AtomicU64> {
        self.backlog.short_of_grants().clone()
    }

    pub(crate) fn stats(&self) -> Stats {
        Stats { store: self.store.stats(), ..self.stats.clone() }
    }

    pub(crate) fn health(&mut self) -> Health {
        let sync_age = self.jobs.any_sync_age(self.now);
        operator::health(&context!(self), &self.backlog, sync_age)
    }

    pub(crate) fn footprint(&self) -> Footprint {
        Footprint {
            sessions: self.sessions.accounts().count(),
            locks: self.locks.count(),
            open_refs: self.sessions.count_open_refs(),
            buffered_bytes: self.acceptor.buffered_bytes(),
            wanted_repairs: self.backlog.count_wanted(),
            evictions: self.sessions.count_evicted(),
        }
    }
}
