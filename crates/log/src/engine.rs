//! The one owner of a client's state. It routes events to inodes, and advances those that they touch.

mod forget;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use hashlink::LinkedHashMap;
use rustc_hash::FxBuildHasher;
use sixfold_protocol::machine::{Action, LinkId};
use sixfold_protocol::message::{Forward, Reply, Request};
use sixfold_protocol::{Clock, InodeId, Instant, ServerId, validate};

use self::forget::IDLE_AFTER;
use crate::call::{Call, Way};
use crate::held_locks::HeldLocks;
use crate::ids::Ids;
use crate::inode::{Context, Inode};
use crate::open_refs::OpenRefs;
use crate::queries::Queries;
use crate::session::Sessions;
use crate::{Answer, StateMachine};
use crate::{Config, Stats};

/// How often busy inodes look at the time. No healthy operation waits for it.
const TICK: Duration = Duration::from_millis(50);

pub(crate) struct Engine<S: StateMachine> {
    /// Everything but the inodes, so that one of them can borrow it.
    pub(crate) shared: Shared,
    /// The least recently used first.
    inodes: LinkedHashMap<InodeId, Box<Inode<S>>, FxBuildHasher>,
    /// Inodes that have had a call or a reply since they last advanced.
    touched: BTreeSet<InodeId>,
    busy: BTreeSet<InodeId>,
    /// Inodes that may owe the servers news of a committed entry.
    with_news: BTreeSet<InodeId>,
    cached_bytes: usize,
    /// When the client will count as idle, unless it does already.
    idle_at: Option<Instant>,
    /// It is idle, and is letting go of every inode.
    emptying: bool,
    /// Called when going idle has freed memory.
    pub(crate) on_idle: fn(),
    next_tick: Instant,
    next_ping: Instant,
    pub(crate) open_refs: OpenRefs,
    pub(crate) held_locks: HeldLocks,
    pub(crate) queries: Queries,
    sleepers: BTreeMap<(Instant, u64), oneshot::Sender<()>>,
    left: bool,
}

pub(crate) struct Shared {
    pub(crate) config: Config,
    pub(crate) clock: Arc<dyn Clock>,
    pub(crate) sessions: Sessions,
    pub(crate) ids: Ids,
    pub(crate) stats: Stats,
}

impl Shared {
    fn context(&mut self) -> Context<'_> {
        let Self { config, clock, sessions, ids, stats } = self;
        Context { now: clock.now(), wall: clock.wall(), config, sessions, ids, stats }
    }
}

impl<S: StateMachine> Engine<S> {
    pub(crate) fn new(config: Config, clock: Arc<dyn Clock>) -> Self {
        let (sessions, ids) = (Sessions::new(config.clone()), Ids::new(config.id));
        Self {
            shared: Shared { config, clock, sessions, ids, stats: Stats::default() },
            inodes: LinkedHashMap::default(),
            touched: BTreeSet::new(),
            busy: BTreeSet::new(),
            with_news: BTreeSet::new(),
            cached_bytes: 0,
            idle_at: None,
            emptying: false,
            on_idle: || (),
            next_tick: Instant(0),
            next_ping: Instant(0),
            open_refs: OpenRefs::default(),
            held_locks: HeldLocks::default(),
            queries: Queries::default(),
            sleepers: BTreeMap::new(),
            left: false,
        }
    }

    /// The longest that an operation should wait before it adds to an overload. One that ends a transaction
    /// does not, for others may be waiting for it. Nor does a read that the cache can probably answer.
    pub(crate) fn backpressure(&self, id: InodeId, op: &S::Op) -> Duration {
        let is_exempt = || match S::properties(id, op) {
            properties if properties.is_write => properties.skips_backpressure,
            _ => self.inodes.get(&id).is_some_and(|inode| inode.is_ours()),
        };
        let pause = self.shared.sessions.backpressure(id.set());
        if pause.is_zero() || is_exempt() { Duration::ZERO } else { pause }
    }

    pub(crate) fn read_at_once(&mut self, id: InodeId, op: &S::Op) -> Option<S::Output> {
        let (outcome, now) = self.with_held(id, |inode, cx| Some((inode.read_at_once(cx, op)?, cx.now)))?;
        (self.idle_at, self.emptying) = (Some(now + IDLE_AFTER), false);
        self.shared.stats.calls += 1;
        Some(outcome)
    }

    pub(crate) fn submit(&mut self, id: InodeId, op: S::Op, way: Way) -> oneshot::Receiver<Answer<S>> {
        let mut cx = self.shared.context();
        let (mut call, answer) = Call::own(&mut cx, id, op);
        cx.stats.calls += 1;
        call.way = way;
        let (inode, mut cx) = self.touch(id);
        if way == Way::Executor {
            inode.leave_to_executor(&mut cx);
        }
        inode.submit(call);
        answer
    }

    pub(crate) fn execute(&mut self, link: LinkId, id: InodeId, forward: Forward, op: S::Op) {
        let (inode, mut cx) = self.touch(id);
        inode.submit_for_remote_caller(&mut cx, link, forward, op);
    }

    /// The `seq` of the newest log entry of an inode that this client knows to be committed.
    pub(crate) fn seen(&self, id: InodeId) -> Option<u64> {
        self.inodes.get(&id)?.seen()
    }

    /// An inode that is about to be given a call.
    fn touch(&mut self, id: InodeId) -> (&mut Inode<S>, Context<'_>) {
        let cx = self.shared.context();
        cx.sessions.need(id.set(), cx.now);
        (self.idle_at, self.emptying) = (Some(cx.now + IDLE_AFTER), false);
        if self.inodes.to_back(&id).is_none() {
            let inode = Box::new(Inode::new(id));
            self.cached_bytes += inode.bytes();
            self.inodes.insert(id, inode);
        }
        self.touched.insert(id);
        let inode = &mut self.inodes[&id];
        inode.used_at = cx.now;
        (inode, cx)
    }

    /// Looks at an inode without giving it a call, if the engine has it.
    pub(crate) fn with_held<T>(
        &mut self,
        id: InodeId,
        work: impl FnOnce(&mut Inode<S>, &Context) -> Option<T>,
    ) -> Option<T> {
        let (inode, cx) = (self.inodes.to_back(&id)?, self.shared.context());
        inode.used_at = cx.now;
        work(inode, &cx)
    }

    pub(crate) fn sleep(&mut self, duration: Duration) -> oneshot::Receiver<()> {
        let (alarm, woken) = oneshot::channel();
        self.sleepers.insert((self.shared.clock.now() + duration, self.shared.ids.serial()), alarm);
        woken
    }

    /// Gives up every lock at once. The engine does nothing more afterwards.
    pub(crate) fn leave(&mut self) {
        let mut cx = self.shared.context();
        self.inodes.drain().for_each(|(_, mut inode)| inode.release(&mut cx));
        cx.sessions.servers().for_each(|server| cx.sessions.send(server, Request::Goodbye));
        self.left = true;
    }

    pub(crate) fn handle_reply(&mut self, server: ServerId, reply: Reply) {
        let mut cx = self.shared.context();
        if let Err(invalid) = validate::reply::<S>(server.set(), &reply) {
            return cx.sessions.handle_invalid(server, &invalid, cx.now);
        }
        cx.sessions.handle_heard(server, cx.now);
        match reply {
            Reply::Welcome => {
                cx.sessions.handle_welcome(server, cx.now);
                self.open_refs.tell_new_session(cx.sessions, server);
                self.held_locks.tell(cx.sessions, server);
            }
            Reply::Rejected(reason) => cx.sessions.handle_rejected(server, reason, cx.now),
            Reply::Evicted => cx.sessions.handle_evicted(server, cx.now),
            Reply::Pong { lease, clock, ticket, disk_time, sync_age } => {
                cx.sessions.note_ticket_clock(server, ticket, cx.now);
                cx.sessions.note_sync_age(server, sync_age);
                cx.sessions.handle_pong(server, lease, clock, disk_time, cx.now)
            }
            Reply::Participation(part) => cx.sessions.handle_participation(server, part, cx.now),
            Reply::Space(space) => cx.sessions.handle_space(server, space),
            Reply::Answer(serial, answer) => self.queries.handle_answer(serial, answer),
            Reply::Inode(id, reply) => {
                if let Some(inode) = self.inodes.get_mut(&id) {
                    inode.handle_reply(&mut cx, server.slot(), reply);
                    self.touched.insert(id);
                }
            }
        }
    }

    pub(crate) fn handle_grown(&mut self, sets: usize) {
        self.shared.config.sets = sets;
        self.shared.sessions.grow(sets);
    }

    pub(crate) fn handle_lost(&mut self, server: ServerId) {
        self.shared.sessions.handle_lost(server, self.shared.clock.now());
    }

    /// Does all that can be done, and returns when it next needs to run.
    pub(crate) fn run(&mut self, actions: &mut Vec<Action>) -> Instant {
        if self.left {
            self.shared.sessions.flush(actions);
            return Instant(u64::MAX);
        }
        let now = self.shared.clock.now();
        self.keep_sessions(now);
        self.advance_inodes(now);
        self.forget_what_is_due(now);
        while let Some(sleeper) = self.sleepers.first_entry().filter(|sleeper| sleeper.key().0 <= now) {
            // A task that has gone away needs no waking.
            let _ = sleeper.remove().send(());
        }
        let sessions = &mut self.shared.sessions;
        let query_due = self.queries.run(sessions, now);
        let sessions_due = sessions.flush(actions);

        let tick = (!self.busy.is_empty()).then_some(self.next_tick);
        let alarm = self.sleepers.first_key_value().map(|((at, _), _)| *at);
        [tick, alarm, query_due, self.idle_at]
            .into_iter()
            .flatten()
            .fold(self.next_ping.min(sessions_due), Instant::min)
    }

    fn keep_sessions(&mut self, now: Instant) {
        let sessions = &mut self.shared.sessions;
        sessions.run(now);
        // All servers are pinged together, so that an idle client wakes once for the lot.
        if now >= self.next_ping {
            self.next_ping = now + sessions.lease(now) / 3;
            self.open_refs.tell_changes(sessions);
            self.held_locks.tell_changes(sessions);
            sessions.servers().for_each(|server| sessions.ping(server, now));
            let mut cx = self.shared.context();
            for id in std::mem::take(&mut self.with_news) {
                self.inodes.get_mut(&id).into_iter().for_each(|inode| inode.tell_committed(&mut cx));
            }
        }
        if self.shared.sessions.take_changed() {
            self.touched.extend(&self.busy);
        }
    }

    fn advance_inodes(&mut self, now: Instant) {
        let ticking = now >= self.next_tick && !self.busy.is_empty();
        if ticking {
            self.touched.extend(&self.busy);
        }
        if ticking || self.busy.is_empty() {
            self.next_tick = now + TICK;
        }
        // The clock is read after the calls arrived, so a lease that is good now was good for them.
        let (mut cx, mut deleted) = (self.shared.context(), Vec::new());
        while let Some(id) = self.touched.pop_first() {
            let Some(inode) = self.inodes.get_mut(&id) else { continue };
            self.cached_bytes -= inode.bytes();
            if ticking && self.busy.contains(&id) {
                inode.tick(&mut cx)
            } else {
                inode.advance(&mut cx)
            };
            if inode.has_news() {
                self.with_news.insert(id);
            }
            inode.shed_old_appends(&cx);
            inode.shed(cx.config.cache_bytes / 4);
            self.cached_bytes += inode.bytes();
            if inode.is_busy() {
                self.busy.insert(id)
            } else {
                deleted.extend(inode.is_deleted().then_some(id));
                self.busy.remove(&id)
            };
        }
        deleted.into_iter().for_each(|id| self.forget(id));
    }
}
