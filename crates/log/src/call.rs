//! An operation, from when it is submitted until it is answered.

use std::time::Duration;

use futures::channel::oneshot;
use sixfold_protocol::machine::LinkId;
use sixfold_protocol::message::{Forward, Forwarded, InodeReply, Mode, Reply};
use sixfold_protocol::timing::{START_WITHIN, TRACE_AFTER, WAIT_MAX};
use sixfold_protocol::{InodeId, Instant, OpId};

use crate::engine::Context;
use crate::slow::{Trace, Wait};
use crate::{Answer, Properties, StateMachine};

/// A call is owned by one part of its inode at a time: the queue, the pipeline, or the forwarded requests.
pub(crate) struct Call<S: StateMachine> {
    inode: InodeId,
    pub(crate) id: OpId,
    pub(crate) op: S::Op,
    pub(crate) properties: Properties,
    /// The call's place in the order of arrival.
    pub(crate) serial: u64,
    pub(crate) arrived_at: Instant,
    pub(crate) deadline: Instant,
    /// An earlier try may have taken effect, so only its cached reply can tell.
    pub(crate) in_doubt: bool,
    /// See [`Forward::seen`]. It must not move while the call is in doubt, or a retry whose cached reply has been
    /// pruned would pass for a first try, and run twice.
    pub(crate) seen: Option<u64>,
    /// The transaction that has blocked the call in this lock term.
    pub(crate) blocked_by: Option<OpId>,
    /// Until this time an executor may still start a copy, so the call must not be reported as failed.
    pub(crate) forwarded_until: Instant,
    pub(crate) way: Way,
    origin: Origin<S>,
    /// Absent unless the call has had to wait.
    trace: Option<Box<Trace>>,
}

/// Who should run a call.
#[derive(Clone, Copy, PartialEq)]
pub enum Way {
    /// This client, unless the inode is hot.
    Any,
    /// An executor, as if it were hot. The next call goes there too.
    Executor,
}

enum Origin<S: StateMachine> {
    Own(oneshot::Sender<Answer<S>>),
    RemoteCaller(RemoteCaller),
}

/// Another client, for which this one runs a call.
#[derive(Clone, Copy)]
pub(crate) struct RemoteCaller {
    link: LinkId,
    serial: u64,
    pub(crate) confirmed: u64,
    /// Whether to tell the caller that it may as well take the lock.
    quiet: bool,
}

impl<S: StateMachine> Call<S> {
    /// A call of this client's own, and where its answer will arrive.
    pub(crate) fn own(
        cx: &mut Context,
        inode: InodeId,
        op: S::Op,
        way: Way,
    ) -> (Self, oneshot::Receiver<Answer<S>>) {
        let ((reply, answer), id) = (oneshot::channel(), cx.ids.op());
        (Self { way, ..Self::new(id, inode, op, cx, Origin::Own(reply)) }, answer)
    }

    pub(crate) fn for_remote_caller(
        cx: &mut Context,
        link: LinkId,
        inode: InodeId,
        forward: Forward,
        op: S::Op,
    ) -> Self {
        let Forward { serial, id, op: _, in_doubt, confirmed, seen, start_by } = forward;
        let origin = Origin::RemoteCaller(RemoteCaller { link, serial, confirmed, quiet: false });
        let call = Self::new(id, inode, op, cx, origin);
        // A read that runs late does no harm, and its client would only send it again.
        let deadline =
            if call.is_write() { start_by.min(cx.now + START_WITHIN) } else { cx.now + START_WITHIN };
        Self { in_doubt, seen, deadline, ..call }
    }

    fn new(id: OpId, inode: InodeId, op: S::Op, cx: &mut Context, origin: Origin<S>) -> Self {
        Self {
            inode,
            id,
            properties: S::properties(inode, &op),
            op,
            serial: cx.ids.serial(),
            arrived_at: cx.now,
            deadline: cx.now + WAIT_MAX,
            in_doubt: false,
            seen: None,
            blocked_by: None,
            forwarded_until: Instant(0),
            way: Way::Any,
            origin,
            trace: None,
        }
    }

    /// Extends the call's deadline. This is for a call that is slow only because its server is overloaded, which the
    /// server's pings must confirm. A call that waits for a hung disk keeps its deadline, and fails.
    pub(crate) fn renew_wait(&mut self, now: Instant) {
        self.deadline = now + WAIT_MAX;
    }

    /// Records the newest log entry that this client has `seen` committed. Once a try may have run, the call keeps the
    /// older value, because its cached reply may be in any entry since then.
    pub(crate) fn note_seen(&mut self, seen: Option<u64>) {
        if !self.in_doubt {
            self.seen = seen;
        }
    }

    /// Whether a try can change the inode. If `seen` is unknown, an executor cannot rule out a pruned cached reply, so
    /// it hands the write back without running it.
    pub(crate) fn may_take_effect(&self) -> bool {
        self.is_write() && self.seen.is_some()
    }

    pub(crate) fn remote_caller(&self) -> Option<RemoteCaller> {
        if let Origin::RemoteCaller(remote_caller) = self.origin { Some(remote_caller) } else { None }
    }

    pub(crate) fn is_write(&self) -> bool {
        self.properties.is_write
    }

    pub(crate) fn mode(&self) -> Mode {
        if self.is_write() { Mode::Exclusive } else { Mode::Shared }
    }

    /// Roughly how many bytes the call moves.
    pub(crate) fn bytes(&self) -> usize {
        self.properties.bytes.max(sixfold_protocol::STRIPE)
    }

    /// Has the answer tell a remote caller that the inode is no longer contended.
    pub(crate) fn mark_quiet(&mut self) {
        if let Origin::RemoteCaller(remote_caller) = &mut self.origin {
            remote_caller.quiet = true;
        }
    }

    /// Ends the call. A remote caller is also told the newest committed entry, `seen`, for its next write to name.
    pub(crate) fn answer(self, cx: &mut Context, answer: Answer<S>, seen: Option<u64>) {
        self.end_trace(cx, if answer.is_ok() { "done" } else { "failed" });
        match self.origin {
            // A caller that has gone away needs no answer.
            Origin::Own(reply) => _ = reply.send(answer),
            Origin::RemoteCaller(RemoteCaller { quiet, .. }) => {
                self.tell(cx, Forwarded::Done { result: S::encode_answer(&answer), quiet, seen })
            }
        }
    }

    /// Ends a remote caller's call without running it.
    pub(crate) fn hand_back(&self, cx: &mut Context, reply: Forwarded) {
        self.end_trace(cx, "handed back");
        self.tell(cx, reply);
    }

    fn tell(&self, cx: &mut Context, reply: Forwarded) {
        let RemoteCaller { link, serial, .. } =
            self.remote_caller().expect("only forwarded calls have a link");
        cx.sessions.reply(link, Reply::Inode(self.inode, InodeReply::Forwarded(serial, reply)));
    }

    /// Records how long the call was kept from being submitted.
    pub(crate) fn record_backpressure(&mut self, delay: Duration) {
        if !delay.is_zero() {
            let now = self.arrived_at;
            self.trace(Instant(now.0.saturating_sub(delay.as_nanos() as u64)))
                .add(Wait::Local("backpressure"), now);
        }
    }

    /// Records what a tick has found the call waiting for.
    pub(crate) fn record_wait(&mut self, cx: &mut Context, wait: Wait) {
        if cx.now - self.arrived_at >= TRACE_AFTER {
            self.trace(self.arrived_at).sample(cx.slow_log, wait, cx.now);
        }
    }

    fn trace(&mut self, began_at: Instant) -> &mut Trace {
        let new = || Box::new(Trace::new(self.inode, self.properties.name, self.id.client, began_at));
        self.trace.get_or_insert_with(new)
    }

    fn end_trace(&self, cx: &mut Context, outcome: &str) {
        self.trace.iter().for_each(|trace| trace.end(cx.slow_log, outcome, cx.now));
    }
}
