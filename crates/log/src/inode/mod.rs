//! One inode as a client holds it: the calls that wait, the lock, the cache, and log entries in flight.
//!
//! Replies only note facts. [`Inode::advance`] then does whatever those facts allow, in the order in
//! which a write travels: `acquire` gets the lock, `serve` runs calls under it, `commit` sees their
//! log entry committed, and `turn` lets the lock go when somebody else asks. On a hot inode, `forward` hands the
//! calls to a server instead, where `forward` puts them in the queue of that server's executor.
//!
//! Off that path, `fetch` fills the cache, `recovery` settles what a dead holder left, and `fifth` brings in the
//! server that a write lacks. `pace` moves forwarded requests on from a lost executor, and `patience` says when to
//! give up. `defer` saves round trips, and `per_op` is the yardstick.

mod acquire;
mod commit;
mod defer;
mod execute;
mod fetch;
mod fifth;
mod forward;
mod pace;
mod patience;
mod per_op;
mod recovery;
mod serve;
mod term;
mod turn;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use sixfold_protocol::item::Key;
use sixfold_protocol::message::{InodeReply, InodeRequest};
use sixfold_protocol::metadata::Life;
use sixfold_protocol::{GrantId, InodeId, Instant, SET_SIZE, Ticket, Version, WallTime};

use self::commit::Pipeline;
use self::defer::Deferred;
use self::execute::Contention;
use self::fetch::Fetches;
pub use self::forward::FORWARD_OVER_AFTER;
use self::forward::Forwards;
pub(crate) use self::forward::START_WITHIN;
use self::patience::FailureStreak;
use self::per_op::PerOp;
use self::term::Term;
use crate::cache::Cache;
use crate::call::Call;
use crate::ids::Ids;
use crate::session::Sessions;
use crate::{Answer, StateMachine};
use crate::{Config, Locking, Stats, Timeout};

/// A call that has taken this long may be waiting for a server that has stopped.
const HELD_UP: Duration = Duration::from_millis(100);
/// About what an inode's queue and maps take once they have held anything at all.
const COLLECTIONS_BYTES: usize = 2048;

/// For each server, the grant under which it can accept a log entry.
type Members = [Option<GrantId>; SET_SIZE];

/// Calls that have run, with the answers that they get once their log entry is committed.
type Results<S> = Vec<(Call<S>, Answer<S>)>;

/// What an inode may use of the engine while it advances.
pub(crate) struct Context<'a> {
    pub(crate) now: Instant,
    pub(crate) wall: WallTime,
    pub(crate) config: &'a Config,
    pub(crate) sessions: &'a mut Sessions,
    pub(crate) ids: &'a mut Ids,
    pub(crate) stats: &'a mut Stats,
}

impl Context<'_> {
    /// Whether a wait for an inode's servers, which began `since`, has lasted its time.
    fn is_overdue(&self, timeout: Timeout, inode: InodeId, since: Instant) -> bool {
        self.sessions.is_overdue(timeout, inode.set(), since, self.now)
    }
}

pub(crate) struct Inode<S: StateMachine> {
    id: InodeId,
    /// When the engine last had a use for it.
    pub(crate) used_at: Instant,
    /// Calls that have not run yet, or must run again.
    queue: VecDeque<Call<S>>,
    term: Option<Box<Term>>,
    /// Our place in the lock's queue. A try that fails keeps it.
    ticket: Option<Ticket>,
    /// No new request for the lock, and no forwarded request, goes out before this.
    retry_at: Instant,
    /// The next lock term must begin with a recovery.
    needs_recovery: bool,
    failure_streak: FailureStreak,
    cache: Cache<S>,
    fetches: Fetches,
    deferred: Option<Box<Deferred<S>>>,
    pipeline: Pipeline<S>,
    forwards: Forwards<S>,
    contention: Contention,
    per_op: PerOp<S>,
}

impl<S: StateMachine> Inode<S> {
    pub(crate) fn new(id: InodeId) -> Self {
        Self {
            id,
            used_at: Instant(0),
            queue: VecDeque::new(),
            term: None,
            ticket: None,
            retry_at: Instant(0),
            needs_recovery: false,
            failure_streak: FailureStreak::default(),
            cache: Cache::default(),
            fetches: Fetches::default(),
            deferred: None,
            pipeline: Pipeline::default(),
            forwards: Forwards::default(),
            contention: Contention::default(),
            per_op: PerOp::default(),
        }
    }

    pub(crate) fn submit(&mut self, call: Call<S>) {
        self.needs_recovery |= call.properties.needs_recovery;
        if call.properties.jumps_queue { self.queue.push_front(call) } else { self.queue.push_back(call) }
    }

    pub(crate) fn handle_reply(&mut self, cx: &mut Context, slot: usize, reply: InodeReply) {
        match reply {
            InodeReply::Fetched(serial, data) => self.fetches.handle_data(serial, slot, data),
            InodeReply::Forwarded(serial, forwarded) => self.handle_forwarded(cx, serial, forwarded),
            InodeReply::Hot(term) => self.handle_hot(cx, slot, term),
            InodeReply::TicketTooOld(term, ticket) => self.handle_ticket_too_old(cx, slot, term, ticket),
            InodeReply::Released => self.per_op.handle_released(),
            reply => {
                self.pipeline.handle_reply(slot, &reply);
                self.handle_lock_reply(cx, slot, reply);
            }
        }
    }

    pub(crate) fn advance(&mut self, cx: &mut Context) {
        self.commit(cx);
        self.take_back_forwards(cx);
        self.decline_remote_callers(cx);
        self.expire(cx);
        self.forward(cx);
        self.acquire(cx);
        self.collect_fetches(cx);
        self.serve(cx);
        self.end_turn(cx);
        self.heed_old_recall(cx);
        // Calls that missed this turn queue for the next at once.
        self.acquire(cx);
    }

    /// Like `advance`, for an inode that has been busy for a while.
    pub(crate) fn tick(&mut self, cx: &mut Context) {
        let own = self.queue.iter().chain(self.pipeline.calls()).chain(self.per_op.calls());
        let own = own.map(|call| call.arrived_at).min();
        for slot in 0..SET_SIZE {
            // A forwarded call waits only for its executor, which watches the other five itself.
            let oldest = self.forwards.calls_at(slot).map(|call| call.arrived_at).chain(own).min();
            if let Some(since) = oldest.filter(|&since| cx.now - since >= HELD_UP) {
                cx.sessions.probe(self.id.set().server(slot), since, cx.now);
            }
        }
        self.advance(cx);
    }

    /// Whether time alone can give it something to do.
    pub(crate) fn is_busy(&self) -> bool {
        let unsettled = self.term.as_ref().is_some_and(|term| !term.is_serving() || term.is_recalled());
        self.has_calls() || unsettled || self.deferred.is_some() || !self.fetches.is_empty()
    }

    pub(crate) fn is_ours(&self) -> bool {
        self.term.as_ref().is_some_and(|term| term.is_serving())
    }

    /// The `seq` of the newest log entry that we know to be committed, unless we know nothing of the inode.
    pub(crate) fn seen(&self) -> Option<u64> {
        let committed = self.pipeline.committed();
        (committed != Version::ZERO || self.is_ours()).then_some(committed.seq).max(self.forwards.seen)
    }

    /// Whether nothing is likely to want it again, because it is gone, or nameless and no longer ours.
    pub(crate) fn is_deleted(&self) -> bool {
        match self.cache.metadata.life {
            Life::Unborn => false,
            Life::Alive => self.cache.state.is_orphan() && self.term.is_none(),
            Life::Gone => true,
        }
    }

    /// Roughly the memory that it takes.
    pub(crate) fn bytes(&self) -> usize {
        size_of::<Self>() + size_of::<Term>() + COLLECTIONS_BYTES + self.cache.bytes
    }

    /// The values of the first few items among `keys` when last seen. They are good only for a guess.
    pub(crate) fn cached_items(&self, keys: Range<Key>, limit: usize) -> Vec<Bytes> {
        self.cache.items(&keys).0.take(limit).map(|(_, value)| value.clone()).collect()
    }

    fn has_calls(&self) -> bool {
        !self.queue.is_empty()
            || !self.pipeline.is_empty()
            || !self.forwards.is_empty()
            || self.per_op.has_calls()
    }

    /// Answers a call whose result is committed.
    fn finish(&mut self, cx: &mut Context, call: Call<S>, result: Answer<S>) {
        match cx.config.locking {
            Locking::PerOp => self.per_op.backpressure(call, result),
            _ => self.answer(cx, call, result),
        }
    }

    /// A remote caller is also told how far the log has come, for its next write operation or transaction to name.
    fn answer(&self, cx: &mut Context, mut call: Call<S>, result: Answer<S>) {
        call.seen = self.seen();
        call.answer(cx, result);
    }

    fn send_to_all(&self, cx: &mut Context, request: InodeRequest) {
        cx.sessions.send_to_all(self.id, request);
    }
}
