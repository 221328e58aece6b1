//! The handle through which programs use a volume.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use parking_lot::{Mutex, MutexGuard};
use sixfold_protocol::identity::Identity;
use sixfold_protocol::machine::{Action, Event, LinkId, Machine, Sixfold};
use sixfold_protocol::message::Forward;
use sixfold_protocol::op::{Op, Outcome, ReadOp, WriteOp};
use sixfold_protocol::query::{Answer, Query};
use sixfold_protocol::{ClientId, Clock, Error, InodeId, Instant, Result, ServerId, SetId};

use crate::call::Way;
use crate::engine::Engine;
use crate::fs::Local;
use crate::tasks::Tasks;
use crate::{Config, Stats, Timeout};

/// How often a call that is held back looks whether the overload has passed.
const BACKPRESSURE_STEP: Duration = Duration::from_millis(100);

/// How much of its pause is left after each such step at least. If all came back in the first lull, they would end it.
const BACKPRESSURE_EASING: f32 = 0.99;

/// The pauses between the tries of a call that waits for the servers to free space, and how long it waits in all.
const ROOM_POLL: Range<Duration> = Duration::from_millis(5)..Duration::from_millis(200);
const ROOM_WAIT_MAX: Duration = Duration::from_secs(30);

/// A client of one volume. Clones share its locks and its cache.
///
/// Its async methods must be awaited inside tasks given to [`spawn`](Self::spawn). A change is durable by
/// the time that it returns, so there is nothing to flush. It acts as the superuser, unless it came from
/// [`acting_as`](Self::acting_as).
#[derive(Clone)]
pub struct Client(Arc<Inner>, Identity);

struct Inner {
    id: ClientId,
    engine: Mutex<Engine>,
    tasks: Tasks,
    local: Local,
}

impl Client {
    /// A client that has not yet spoken to any server.
    pub fn new(config: Config, clock: Arc<dyn Clock>) -> Self {
        let (id, engine) = (config.id, Mutex::new(Engine::new(config, clock)));
        Self(
            Arc::new(Inner { id, engine, tasks: Tasks::default(), local: Local::default() }),
            Identity::default(),
        )
    }

    /// A clone whose operations are checked against the permissions of a user.
    pub fn acting_as(&self, identity: Identity) -> Self {
        Self(self.0.clone(), identity)
    }

    pub(crate) fn identity(&self) -> &Identity {
        &self.1
    }

    /// The name under which the servers know this client.
    pub fn id(&self) -> ClientId {
        self.0.id
    }

    /// The time on the client's steady clock.
    pub fn now(&self) -> Instant {
        self.engine().shared.clock.now()
    }

    /// What it has done so far.
    pub fn stats(&self) -> Stats {
        self.engine().shared.stats.clone()
    }

    /// Sets what to call when the client has gone idle and freed most of its cache.
    pub fn on_idle(&self, call: fn()) {
        self.engine().on_idle = call;
    }

    /// Starts a task. It is polled inside [`Machine::run`], so it must never block.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.0.tasks.spawn(Box::pin(task));
    }

    /// Drops every task, and with them their clones of this client. A task must not call it.
    pub fn halt(&self) {
        self.0.tasks.clear();
    }

    /// At the next run, hands every lock back so that nobody waits for a lease. No call ends from now on.
    pub fn leave(&self) {
        self.engine().leave();
    }

    /// Calls a set's servers now, instead of at their first use.
    pub fn connect(&self, set: SetId) {
        let shared = &mut self.engine().shared;
        shared.sessions.need(set, shared.clock.now());
    }

    /// Waits on the client's clock.
    pub async fn sleep(&self, duration: Duration) {
        let woken = self.engine().sleep(duration);
        answered(woken).await;
    }

    /// How long a timeout lasts, as busy as a set is now.
    pub fn allow(&self, timeout: Timeout, set: SetId) -> Duration {
        let shared = &self.engine().shared;
        shared.sessions.allow(timeout, set, shared.clock.now())
    }

    /// The servers of a set that have no session with this client, or have stopped answering it.
    pub fn down(&self, set: SetId) -> Vec<ServerId> {
        let shared = &mut self.engine().shared;
        shared.sessions.need(set, shared.clock.now());
        set.servers().filter(|&server| !shared.sessions[server].is_reachable()).collect()
    }

    /// Asks one server a question.
    pub async fn ask(&self, server: ServerId, query: Query) -> Result<Answer> {
        let answer = {
            let engine = &mut *self.engine();
            if usize::from(server.set().0) >= SetId::COUNT_MAX {
                return Err(Error::Invalid);
            }
            let now = engine.shared.clock.now();
            engine.shared.sessions.need(server.set(), now);
            engine.queries.add(engine.shared.ids.serial(), server, query, now)
        };
        answered(answer).await
    }

    /// Runs a write operation on one inode. The servers tidy up with this; programs want the file system's
    /// methods.
    pub async fn write_op(&self, inode: InodeId, write_op: WriteOp) -> Result<Outcome> {
        self.call(inode, Op::Write(write_op, Vec::new())).await
    }

    /// Runs another client's operation. The answer goes out on `link`, as an action of this client.
    pub fn execute(&self, link: LinkId, inode: InodeId, forward: Forward) {
        self.engine().execute(link, inode, forward);
    }

    pub(crate) async fn read_op(&self, inode: InodeId, read_op: ReadOp) -> Result<Outcome> {
        let at_once = self.engine().read_at_once(inode, &read_op, self.identity());
        match at_once {
            Some(outcome) => Ok(outcome),
            // Boxed, so that a task is no larger than its usual path needs. It is copied whole when it starts.
            None => Box::pin(self.call(inode, Op::Read(read_op))).await,
        }
    }

    pub(crate) async fn call(&self, inode: InodeId, op: Op) -> Result<Outcome> {
        self.call_by(Way::Any, inode, op).await
    }

    /// Runs an operation, clearing away any abandoned transaction that blocks it, and waiting for room that is on
    /// its way. That wait is here and not in the inode's queue, so that it holds no lock and outlasts any
    /// forwarded request.
    pub(crate) async fn call_by(&self, way: Way, inode: InodeId, op: Op) -> Result<Outcome> {
        let mut waited = Duration::ZERO;
        loop {
            match self.call_once_by(way, inode, op.clone()).await {
                Ok(Outcome::Blocked(intent)) => {
                    if let Some(outcome) = Box::pin(self.get_past(inode, *intent, &op)).await? {
                        return Ok(outcome);
                    }
                }
                Err(Error::Reclaiming(set)) if waited >= ROOM_WAIT_MAX => return Err(Error::Full(set)),
                Err(Error::Reclaiming(_)) => {
                    self.engine().shared.stats.waits_for_room += u64::from(waited.is_zero());
                    let pause = (waited / 4).clamp(ROOM_POLL.start, ROOM_POLL.end);
                    self.sleep(pause).await;
                    waited += pause;
                }
                result => return result,
            }
        }
    }

    pub(crate) async fn call_once(&self, inode: InodeId, op: Op) -> Result<Outcome> {
        self.call_once_by(Way::Any, inode, op).await
    }

    async fn call_once_by(&self, way: Way, inode: InodeId, op: Op) -> Result<Outcome> {
        if !self.engine().backpressure(inode, &op).is_zero() {
            self.backpressure(inode, &op).await;
        }
        let answer = self.engine().submit(inode, op, self.identity().clone(), way);
        answered(answer).await
    }

    /// Each call waits for a share of its own, or all would come back together.
    async fn backpressure(&self, inode: InodeId, op: &Op) {
        let (share, mut waited) = (self.engine().shared.ids.chance(), Duration::ZERO);
        self.engine().shared.stats.throttled += 1;
        let mut pause = self.engine().backpressure(inode, op);
        while waited < pause.mul_f32(share) {
            self.sleep(BACKPRESSURE_STEP).await;
            waited += BACKPRESSURE_STEP;
            pause = self.engine().backpressure(inode, op).max(pause.mul_f32(BACKPRESSURE_EASING));
        }
    }

    pub(crate) fn engine(&self) -> MutexGuard<'_, Engine> {
        self.0.engine.lock()
    }

    pub(crate) fn local(&self) -> &Local {
        &self.0.local
    }
}

/// The engine answers everything, unless the client has left. Then there is never an answer.
async fn answered<T>(answer: oneshot::Receiver<T>) -> T {
    match answer.await {
        Ok(answer) => answer,
        Err(oneshot::Canceled) => std::future::pending().await,
    }
}

impl Machine<Sixfold> for Client {
    fn handle(&mut self, event: Event) {
        match event {
            Event::Reply(server, reply) => self.engine().handle_reply(server, reply),
            Event::Lost(server) => self.engine().handle_lost(server),
            Event::Reconfigured(sets) => self.engine().handle_grown(sets),
            Event::Request(..) | Event::Closed(_) => {}
        }
    }

    fn run(&mut self, actions: &mut Vec<Action>) -> Instant {
        self.0.tasks.run();
        loop {
            let wake_at = self.engine().run(actions);
            if !self.0.tasks.run() {
                return wake_at;
            }
        }
    }
}
