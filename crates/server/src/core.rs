//! The one owner of a server's state, and the way from a request to the code that deals with it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use sixfold_protocol::machine::{Action, LinkId};
use sixfold_protocol::message::{InodeReply, InodeRequest, Reply, Request};
use sixfold_protocol::time::Peak;
use sixfold_protocol::{BootId, Clock, InodeId, Instant, ServerId, Ticket, VolumeId};
use sixfold_store::{Store, StoreError};

use crate::buffered::Buffered;
use crate::entries::Unsynced;
use crate::heal::Backlog;
use crate::jobs::Job;
use crate::locks::Queue;
use crate::peering::Peering;
use crate::queries::HeldAnswer;
use crate::quota::{Accounts, Limits, Resource};
use crate::reads::Asker;
use crate::sessions::Sessions;
use crate::{Config, Stats};

/// How often leases, buffered entries and the disk are looked at.
const TICK: Duration = Duration::from_millis(25);
/// The same when nothing is contended or buffered.
const IDLE_TICK: Duration = Duration::from_millis(100);

pub(crate) type Result<T> = std::result::Result<T, StoreError>;

pub(crate) struct Core {
    pub(crate) volume: VolumeId,
    pub(crate) id: ServerId,
    pub(crate) boot: BootId,
    pub(crate) clock: Arc<dyn Clock>,
    pub(crate) now: Instant,
    pub(crate) started_at: Instant,
    ticked_at: Instant,
    /// What the ticket clock showed, and when.
    pub(crate) ticket_clock: (Ticket, Instant),
    pub(crate) store: Store,
    pub(crate) peering: Peering,
    pub(crate) sessions: Sessions,
    pub(crate) limits: Limits,
    pub(crate) accounts: Accounts,
    pub(crate) locks: FxHashMap<InodeId, Queue>,
    /// Inodes whose locks have waiters.
    pub(crate) contended: BTreeSet<InodeId>,
    /// Inodes whose locks are to be looked at in the next run.
    pub(crate) touched: BTreeSet<InodeId>,
    pub(crate) buffered: BTreeMap<InodeId, Buffered>,
    /// How many bytes have been left buffered since they were last brought within their limit.
    pub(crate) newly_buffered_bytes: usize,
    /// Whether unsettled inodes were over their limit at the last tick, which has then been logged.
    pub(crate) was_over_unsettled: bool,
    pub(crate) unsynced: FxHashMap<InodeId, Unsynced>,
    pub(crate) held_answers: Vec<HeldAnswer>,
    /// Inodes with log entries that the store had no room for.
    pub(crate) starved: BTreeSet<InodeId>,
    /// Until then, data that clients have deleted may not have reached the store's reclaiming yet.
    pub(crate) room_expected_by: Instant,
    pub(crate) backlog: Backlog,
    pub(crate) jobs: VecDeque<Job>,
    /// How long syncs and reads take, with their time in any queue.
    pub(crate) disk_time: Peak,
    /// When each sync that writers wait for began, oldest first.
    pub(crate) syncs: Vec<Instant>,
    pub(crate) actions: Vec<Action>,
    pub(crate) stats: Stats,
    /// An error of the store that the healer met.
    pub(crate) failure: Option<StoreError>,
}

impl Core {
    pub(crate) fn new(config: &Config, store: Store, clock: Arc<dyn Clock>) -> Self {
        let (now, id) = (clock.now(), config.client.host.expect("a server's client names its host"));
        Self {
            volume: config.client.volume,
            id,
            boot: config.boot,
            clock,
            now,
            started_at: now,
            ticked_at: now,
            ticket_clock: (Ticket(0), now),
            peering: Peering::new(id, config.boot, store.superblock().clone()),
            store,
            sessions: Sessions::default(),
            limits: config.limits,
            accounts: Accounts::default(),
            locks: FxHashMap::default(),
            contended: BTreeSet::new(),
            touched: BTreeSet::new(),
            buffered: BTreeMap::new(),
            newly_buffered_bytes: 0,
            was_over_unsettled: false,
            unsynced: FxHashMap::default(),
            held_answers: Vec::new(),
            starved: BTreeSet::new(),
            room_expected_by: now,
            backlog: Backlog::default(),
            jobs: VecDeque::new(),
            disk_time: Peak::default(),
            syncs: Vec::new(),
            actions: Vec::new(),
            stats: Stats::default(),
            failure: None,
        }
    }

    pub(crate) fn handle_request(&mut self, link: LinkId, request: Request) -> Result<()> {
        match request {
            Request::Hello(hello) => self.handle_hello(link, hello),
            Request::Ping(lease) => self.handle_ping(link, lease),
            // What was sent behind the request that ended a session needs no line of log each.
            _ if self.sessions.has_ended(link) => {}
            _ if !self.sessions.is_open(link) => self.reject(link, "the session is not open".into()),
            Request::Goodbye => self.handle_goodbye(link),
            Request::OpenRef { add, remove } => {
                let credential = self.credential(link);
                if self.charge(link, credential, Resource::OpenRefs, add.len()) {
                    self.sessions.open_ref(link, add, remove);
                }
            }
            Request::HeldAdvisoryLocks(held) => self.sessions.hold_file_locks(link, held),
            Request::Inode(inode, request) => self.handle_inode_request(link, inode, request)?,
            Request::Query(serial, query) => self.handle_query(link, serial, query)?,
        }
        Ok(())
    }

    fn handle_inode_request(&mut self, link: LinkId, inode: InodeId, request: InodeRequest) -> Result<()> {
        match request {
            InodeRequest::Lock(lock) => {
                let credential = self.credential(link);
                if self.charge(link, credential, Resource::Locks, 1) {
                    self.handle_lock(link, inode, lock);
                }
            }
            InodeRequest::Yield(grant) => self.handle_yield(link, inode, grant),
            InodeRequest::Release { confirm } => {
                self.release(link, inode);
                if confirm {
                    self.reply_about(link, inode, InodeReply::Released);
                }
            }
            InodeRequest::RequestPromise { grant, epoch } => {
                self.handle_request_promise(link, inode, grant, epoch)?
            }
            // If the other five are old copies, what a writer has committed on them must not overwrite this store.
            InodeRequest::Append { .. } | InodeRequest::Committed(_) if !self.peering.is_vouched_for() => {}
            InodeRequest::Append { entry, committed } => self.handle_append(link, inode, entry, committed)?,
            InodeRequest::Forward(_) => self.reject(link, "a server's own clients do not forward".into()),
            InodeRequest::Committed(version) => self.handle_committed(inode, version)?,
            InodeRequest::CatchUp => self.backlog.want_if_room(inode, true, self.limits.wanted_repairs),
            InodeRequest::Fetch { serial, at, want } => {
                self.read(link, Asker::Fetch { inode, serial }, inode, at, want)?
            }
        }
        Ok(())
    }

    /// Does all that can be done, and returns when it next needs to run.
    pub(crate) fn run(&mut self, actions: &mut Vec<Action>) -> Result<Instant> {
        if self.now >= self.next_tick() {
            self.ticked_at = self.now;
            self.store.tick(self.now);
            self.tick_peering();
            self.tick_sessions();
            self.tick_buffered();
            self.touched.extend(&self.contended);
        }
        self.tell_if_room_changed();
        while self.store.has_room()
            && let Some(inode) = self.starved.pop_first()
        {
            self.take_buffered(inode)?;
        }
        // An acknowledgement goes out before the grant that follows it.
        while let Some(inode) = self.store.poll_synced() {
            self.handle_synced(inode);
        }
        self.send_synced_answers();
        self.backlog.forget_synced(&self.store);
        while let Some(inode) = self.touched.pop_first() {
            self.review_lock(inode)?;
        }
        while let Some((inode, stripes)) = self.store.poll_damaged() {
            self.backlog.note_damage(inode, stripes);
        }
        actions.append(&mut self.actions);
        self.accounts.values_mut().for_each(|account| account.answer_bytes = 0);
        Ok(self.next_tick())
    }

    fn next_tick(&self) -> Instant {
        self.ticked_at + if self.contended.is_empty() && self.buffered.is_empty() { IDLE_TICK } else { TICK }
    }

    pub(crate) fn reply(&mut self, link: LinkId, reply: Reply) {
        self.actions.push(Action::Reply(link, reply));
    }

    pub(crate) fn reply_about(&mut self, link: LinkId, inode: InodeId, reply: InodeReply) {
        self.reply(link, Reply::Inode(inode, reply));
    }
}
