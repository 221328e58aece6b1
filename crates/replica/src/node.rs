//! What belongs to a server as a whole: its store, sessions, peering and limits. It routes each request to the
//! part that deals with it, or to the [`Shard`], and orders their work.
//!
//! Handling a request does little more than take note of it. [`ServerState::run`] then acknowledges, grants and answers for a
//! whole batch of requests at once.

/// Lends a part its [`Context`](crate::context::Context). A method would borrow the whole node, and with it the part.
macro_rules! context {
    ($node:expr) => {
        $crate::context::Context {
            now: $node.now,
            peering: &$node.peering,
            gate: &$node.gate,
            sessions: &$node.sessions,
            signer: &*$node.signer,
            store: &mut $node.store,
            room: &mut $node.room,
            stats: &mut $node.stats,
            outbox: &mut $node.outbox,
        }
    };
}

mod answers;
mod clients;
mod eras;
mod local;
mod quotas;
mod voting;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use sixfold_protocol::admission::Admission;
use sixfold_protocol::generation::Lineage;
use sixfold_protocol::informed::Informed;
use sixfold_protocol::level::{Release, Stage};
use sixfold_protocol::machine::{Action, LinkId};
use sixfold_protocol::message::{InodeReply, InodeRequest, Reply, Request};
use sixfold_protocol::query::Health;
use sixfold_protocol::relay::Signer;
use sixfold_protocol::timing::{HANGS_AFTER, REPLICA_IDLE_TICK, REPLICA_TICK};
use sixfold_protocol::{Clock, InodeId, Instant, ServerId, Ticket};
use sixfold_store::{Store, StoreError};

pub(crate) use self::local::Local;
use crate::audit::Audit;
use crate::context::Outbox;
use crate::era_gate::EraGate;
use crate::evictions::Evictions;
use crate::jobs::{Done, Job};
use crate::laggards::Findings;
use crate::parked::Waiting;
use crate::peer_limits::{Footprint, PeerLimits, Resource};
use crate::peering::Peering;
use crate::readers::Readers;
use crate::roll_call::RollCall;
use crate::room::Room;
use crate::sessions::{OpenSessions, Sessions};
use crate::shard::Shard;
use crate::surrenders::Surrenders;
use crate::told::Told;
use crate::{Config, OfHome, Result, Stats, operator};

const NOT_OPEN: &str = "the session is not open";
const NO_HOME: &str = "a server's own clients use no home";

pub(crate) struct ServerState {
    clock: Arc<dyn Clock>,
    now: Instant,
    ticked_at: Instant,
    /// The disk is not tested again before then.
    disk_tested_until: Instant,
    store: Store,
    peering: Peering,
    gate: EraGate,
    /// What clients were last told.
    lineage: Lineage,
    admission: Admission,
    audit: Audit,
    told: Told,
    informed: Informed,
    sessions: Sessions,
    pub(crate) evictions: Evictions,
    stage: Stage,
    release: Release,
    limits: PeerLimits,
    shard: Shard,
    room: Room,
    readers: Readers,
    overdrawn: Option<Box<sixfold_protocol::project::Overdrawn>>,
    findings: Findings,
    /// The queueing delay that pongs tell of, and what they say for the home.
    queue: Duration,
    of_home: OfHome,
    surrenders: Surrenders,
    roll_call: RollCall,
    signer: Arc<dyn Signer>,
    stats: Stats,
    outbox: Outbox,
    /// An error of the store that a healing task has met.
    failure: Option<StoreError>,
}

impl ServerState {
    pub(crate) fn new(config: Config, store: Store, clock: Arc<dyn Clock>) -> Self {
        let (Config { volume, stage, release, id, boot, limits, signer, predates_marks }, now) =
            (config, clock.now());
        let stage = stage.joined_with(Stage::at(store.level()));
        let mut peering = Peering::new(id, boot, store.superblock().clone())
            .begin_at(store.next_batch())
            .predating_marks(predates_marks)
            .of_backup(store.options().is_backup)
            .with_disputes_of(&store);
        peering.compare_with_drives(&store);
        Self {
            clock,
            now,
            ticked_at: now,
            disk_tested_until: now,
            lineage: peering.lineage(&store),
            admission: Admission::Admitted,
            audit: Audit::default(),
            told: Told::default(),
            informed: Informed::default(),
            sessions: Sessions::new(volume, id, now).of_first_run(peering.has_never_run()),
            peering,
            gate: EraGate::new(store.ledger().eras().newest),
            store,
            evictions: Evictions::new(limits.evictions),
            stage,
            release,
            limits: PeerLimits::new(limits),
            shard: Shard::new(limits, now),
            room: Room::default(),
            readers: Readers::new(now),
            overdrawn: None,
            findings: Findings::default(),
            queue: Duration::ZERO,
            of_home: OfHome::default(),
            surrenders: Surrenders::default(),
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

    /// Neither end may take the other for dead while the client's pings wait behind its data.
    pub(crate) fn handle_receiving(&mut self, link: LinkId) {
        if self.sessions.is_open(link) {
            self.sessions.note_receiving(link, self.now);
            self.outbox.reply(link, Reply::Receiving);
        }
    }

    pub(crate) fn handle_request(&mut self, link: LinkId, request: Request) -> Result<()> {
        self.sessions.note_heard(link, self.now);
        let Some((earlier, request)) = self.shard.parked.offer(&mut self.store, link, request) else {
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
            Request::BulkFetch(fetch) if self.evictions.has(fetch.client) => self.turn_out(link),
            Request::BulkFetch(fetch) => self.shard.reads.fetch_bulk(&mut context!(self), link, fetch)?,
            // Requests that were queued behind the one that ended a session do not each need a line in the log.
            _ if self.sessions.has_ended(link) => {}
            _ if !self.sessions.is_open(link) => self.reject(link, NOT_OPEN.into()),
            Request::Goodbye => self.forget(link),
            Request::References { serial, references } => self.handle_references(link, serial, references),
            Request::EndVouch => self.sessions.end_vouch(link, self.now),
            Request::HeldAdvisoryLocks(held) => {
                let added = held.serials.len().saturating_sub(self.sessions.count_advisory_locks(link));
                if self.charge(link, self.sessions.credential(link), Resource::OpenRefs, added) {
                    self.sessions.update_advisory_locks(link, held);
                }
            }
            // One such entry would keep the release before from ever opening this store again.
            Request::Inode(_, InodeRequest::Append { entry, .. })
                if entry.change.metadata.tag.level > self.stage.floor =>
            {
                self.reject(link, "a log entry has a level that the volume has not reached".into())
            }
            Request::Inode(inode, request) => self.handle_inode_request(link, inode, request)?,
            Request::RenewReadLeases(_) => self.reject(link, NO_HOME.into()),
            Request::Surrender(peer, surrender) => self.surrenders.add(peer, surrender),
            Request::Stints { slot, back_from } => {
                self.outbox
                    .reply(link, Reply::Stints(slot, self.peering.stints(&self.store, slot, back_from)));
            }
            Request::Query(serial, query) => self.handle_query(link, serial, query)?,
        }
        Ok(())
    }

    fn handle_inode_request(&mut self, link: LinkId, inode: InodeId, request: InodeRequest) -> Result<()> {
        match request {
            // Only a client that has not heard yet asks. Without a grant it can neither read nor write.
            InodeRequest::Lock(_)
                if !self.admission.serves(self.sessions.hello(link).is_some_and(|it| it.does_upkeep())) =>
            {
                self.close(link);
            }
            InodeRequest::Lock(lock) => {
                if self.charge(link, self.sessions.credential(link), Resource::Locks, 1) {
                    self.store.prefetch(inode);
                    self.shard.locks.request(&mut context!(self), link, inode, lock);
                }
            }
            InodeRequest::Yield(grant) => {
                self.shard.locks.yield_grant(&mut context!(self), link, inode, grant)
            }
            InodeRequest::Release { confirm } => {
                self.shard.locks.release(link, inode, &mut self.outbox);
                if confirm {
                    self.outbox.reply_about(link, inode, InodeReply::Released);
                }
            }
            // Until three intact peers have seen this store's superblock, this server ignores log entries. The other five
            // may be running on old disks, and entries committed on those must not overwrite this store's newer data.
            InodeRequest::Append { .. } | InodeRequest::Committed(_)
                if !self.peering.is_vouched_for() || self.peering.is_cut_off() => {}
            InodeRequest::Append { entry, committed } => {
                self.shard.append(&mut context!(self), link, inode, entry, committed)?;
            }
            InodeRequest::Committed(version) => {
                self.shard.note_committed(&mut context!(self), inode, version)?
            }
            InodeRequest::RequestPromise { grant, epoch } => {
                if self.shard.locks.writer(inode, Some(grant)) == Some(link) {
                    self.shard.acceptor.promise(&mut context!(self), link, inode, grant, epoch)?;
                }
            }
            InodeRequest::Fetch { serial, at, want } => {
                self.shard.reads.fetch(&mut context!(self), link, serial, inode, at, want)?;
            }
            InodeRequest::Notify(notice) => self.handle_notify(link, inode, *notice)?,
            InodeRequest::Unnoticed(version, change) => {
                self.sessions.references.note_unnoticed(inode, version, change)
            }
            InodeRequest::Heeding(id) => self.shard.notices.handle_heeding(&context!(self), link, id),
            InodeRequest::Heeded(id) => self.shard.notices.handle_heeded(&mut context!(self), link, id),
            InodeRequest::CatchUp => {
                self.catch_up(link, inode);
                self.shard.backlog.note_needed(inode);
            }
            InodeRequest::OfferRelay(offer) => {
                if self.shard.locks.writer(inode, Some(offer.grant)) == Some(link) {
                    self.shard.relays.add_offer(inode, link, offer, self.now);
                    self.catch_up(link, inode);
                }
            }
            InodeRequest::Attest(serial, question) => {
                self.shard.reads.attest(&mut context!(self), link, serial, inode, question)?;
            }
            InodeRequest::Relayed(serial, Some(signed)) if self.roll_call.awaits(serial) => {
                if let Some(heard) = self.roll_call.handle_answer(&context!(self), *signed) {
                    self.peering.note_heard_through_client(heard);
                }
            }
            InodeRequest::Relayed(serial, signed) => self.shard.relays.handle_relayed(link, serial, signed),
            InodeRequest::Forward(_) | InodeRequest::ReturnLease(..) | InodeRequest::SpareLease(_) => {
                self.reject(link, NO_HOME.into())
            }
        }
        Ok(())
    }

    fn catch_up(&mut self, link: LinkId, inode: InodeId) {
        self.shard.backlog.want_if_room(inode, true);
        if self.shard.backlog.is_getting_on(inode, self.now) {
            self.outbox.reply_about(link, inode, InodeReply::CatchingUp);
        }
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
        if self.room.may_have_changed() {
            self.review_room();
        }
        self.shard.answer_synced(&mut context!(self), &mut self.told)?;
        while let Some(inode) = self.store.poll_prefetched() {
            let waiting = self.shard.parked.take(inode);
            self.serve_all(waiting)?;
            self.shard.locks.note_ready(inode);
        }
        while let Some((link, query)) = self.shard.parked.poll_query(&self.store) {
            self.serve(link, query)?;
        }
        while let Some((inode, deaf)) = self.shard.review_next_lock(&mut context!(self))? {
            for link in deaf {
                // A rejection would fail the client's calls at once, and it may only have been unable to hear.
                let client = self.sessions.name(link);
                tracing::warn!(%inode, "ending the session of {client}, which has ignored a recall");
                self.close(link);
            }
        }
        self.flush(actions);
        Ok(self.next_tick())
    }

    fn review_room(&mut self) {
        // A full disk gives its quarantine up at the next poll. A writer must wait for that, and not fail.
        if crate::heal::has_copies_that_expire(&self.store, &self.peering)
            && self.peering.dispute().is_none()
            && self.peering.may_free_quarantine()
        {
            self.room.expect(self.now);
        }
        self.room.announce_change(&self.store, &self.sessions, &mut self.outbox, self.now);
    }

    fn tick(&mut self) -> Result<()> {
        self.ticked_at = self.now;
        self.store.tick(self.now);
        self.end_pause_if_due()?;
        self.announce_first_project();
        self.room.note_change();
        self.roll_call.tick(&mut context!(self));
        if self.peering.end_loss_if_synced(&self.store) {
            self.shard.locks.note_all_caught_up();
        }
        if self.peering.advance_salvage() {
            self.shard.backlog.request_pass();
        }
        if self.peering.compare_with_drives(&self.store) && self.peering.votes() {
            self.void_grants();
        }
        self.review_voting();
        self.peering.tick(&mut self.store, self.now);
        self.announce_lineage();
        self.welcome_all_that_are_ready();
        for link in self.sessions.tick(self.now) {
            self.forget(link);
        }
        self.drop_silent_holders();
        self.shard.tick(&mut context!(self))
    }

    fn next_tick(&self) -> Instant {
        self.ticked_at + if self.shard.is_busy() { REPLICA_TICK } else { REPLICA_IDLE_TICK }
    }

    pub(crate) fn poll_job(&mut self) -> Option<Job> {
        self.shard.jobs.poll(&mut self.store, &mut self.shard.reads, self.now)
    }

    pub(crate) fn handle_done(&mut self, done: Done) -> Result<()> {
        self.shard.handle_done(&mut context!(self), done)
    }

    pub(crate) fn handle_pong(&mut self, server: ServerId, sent: Instant, ticket: Ticket) {
        self.now = self.clock.now();
        self.peering.note_heard(server, sent.min(self.now));
        if server.set() == self.peering.id().set() {
            self.shard.locks.follow_ticket_clock(ticket, self.now);
        }
    }

    pub(crate) fn note_for_pongs(&mut self, queue: Duration, of_home: OfHome) {
        (self.queue, self.of_home) = (queue, of_home);
    }

    pub(crate) fn drain(&mut self) -> bool {
        self.shard.review_damage(&mut context!(self));
        self.store.drain() && !self.store.awaits_commits()
    }

    pub(crate) fn open_sessions(&self) -> OpenSessions {
        self.sessions.shared()
    }

    pub(crate) fn short_of_grants(&self) -> Arc<AtomicU64> {
        self.shard.backlog.short_of_grants().clone()
    }

    pub(crate) fn stats(&self) -> Stats {
        Stats { store: self.store.stats(), ..self.stats.clone() }
    }

    pub(crate) fn health(&mut self) -> Health {
        self.shard.review_damage(&mut context!(self));
        let sync_age = self.shard.jobs.any_sync_age(self.now);
        operator::health(
            &context!(self),
            &self.shard.backlog,
            sync_age,
            self.shard.acceptor.chores.has_to_sweep(),
        )
    }

    pub(crate) fn test_disk(&mut self) {
        if self.now >= self.disk_tested_until {
            self.disk_tested_until = self.now + HANGS_AFTER;
            let proven = self.shard.backlog.finished_pass();
            operator::probe_disk(&mut self.shard.backlog, &mut self.store, proven);
        }
    }

    pub(crate) fn footprint(&self) -> Footprint {
        Footprint {
            sessions: self.sessions.accounts().count(),
            locks: self.shard.locks.count(),
            open_refs: self.sessions.references.count(),
            buffered_bytes: self.shard.acceptor.buffered_bytes(),
            wanted_repairs: self.shard.backlog.count_wanted(),
            evictions: self.evictions.count(),
        }
    }
}
