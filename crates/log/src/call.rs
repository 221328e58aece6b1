//! An operation, from when it is submitted until it is answered.

use std::time::Duration;

use futures::channel::oneshot;
use sixfold_protocol::machine::LinkId;
use sixfold_protocol::message::{Forward, Forwarded, InodeReply, Mode, Reply};
use sixfold_protocol::{InodeId, Instant, OpId};

use crate::inode::{Context, START_WITHIN};
use crate::{Answer, Properties, StateMachine};

/// How long a call may wait with no sign that its queue moves. It ends a wait
/// that nothing explains.
const WAIT_MAX: Duration = Duration::from_secs(100);

pub(crate) struct Call<S: StateMachine> {
    pub(crate) id: OpId,
    pub(crate) op: S::Op,
    pub(crate) properties: Properties,
    /// Its place in the order of arrival.
    pub(crate) serial: u64,
    pub(crate) arrived_at: Instant,
    pub(crate) deadline: Instant,
    /// An earlier try may have taken effect, so only its cached reply can tell.
    pub(crate) in_doubt: bool,
    /// See [`Forward::seen`]. It must not move while the call is in doubt.
    pub(crate) seen: Option<u64>,
    /// What it has waited for in this lock term. It is then not worth keeping the lock for.
    pub(crate) blocked_by: Option<OpId>,
    /// Until this time an executor may still start it, so it must not be reported as failed.
    pub(crate) forwarded_until: Instant,
    pub(crate) way: Way,
    origin: Origin<S>,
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
    inode: InodeId,
    serial: u64,
    pub(crate) confirmed: u64,
    /// Whether to tell it that it may as well take the lock.
    quiet: bool,
}

impl RemoteCaller {
    pub(crate) fn tell(self, cx: &mut Context, forwarded: Forwarded) {
        let reply = Reply::Inode(self.inode, InodeReply::Forwarded(self.serial, forwarded));
        cx.sessions.reply(self.link, reply);
    }
}

impl<S: StateMachine> Call<S> {
    /// A call of this client's own, and where its answer will arrive.
    pub(crate) fn own(cx: &mut Context, inode: InodeId, op: S::Op) -> (Self, oneshot::Receiver<Answer<S>>) {
        let ((reply, answer), id) = (oneshot::channel(), cx.ids.op());
        (Self::new(id, inode, op, cx, Origin::Own(reply)), answer)
    }

    pub(crate) fn for_remote_caller(
        cx: &mut Context,
        link: LinkId,
        inode: InodeId,
        forward: Forward,
        op: S::Op,
        quiet: bool,
    ) -> Self {
        let Forward { serial, id, op: _, in_doubt, confirmed, seen, start_by } = forward;
        let origin = Origin::RemoteCaller(RemoteCaller { link, inode, serial, confirmed, quiet });
        // A read that runs late does no harm, and its client would only send it again.
        let is_write = S::properties(inode, &op).is_write;
        let deadline = if is_write { start_by.min(cx.now + START_WITHIN) } else { cx.now + START_WITHIN };
        Self { in_doubt, seen, deadline, ..Self::new(id, inode, op, cx, origin) }
    }

    fn new(id: OpId, inode: InodeId, op: S::Op, cx: &mut Context, origin: Origin<S>) -> Self {
        Self {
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
        }
    }

    /// It has been kept waiting by a queue that pings show too, and so not by a disk that hangs.
    pub(crate) fn renew_wait(&mut self, now: Instant) {
        self.deadline = now + WAIT_MAX;
    }

    /// Readies a call of this client's own for another try, by what is known of its inode now.
    pub(crate) fn note_seen(&mut self, seen: Option<u64>) {
        if !self.in_doubt {
            self.seen = seen;
        }
    }

    /// Whether trying it can change its inode.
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

    /// Roughly how many bytes it moves.
    pub(crate) fn bytes(&self) -> usize {
        self.properties.bytes.max(sixfold_protocol::STRIPE)
    }

    pub(crate) fn answer(self, cx: &mut Context, result: Answer<S>) {
        match self.origin {
            // A caller that has gone away needs no answer.
            Origin::Own(reply) => _ = reply.send(result),
            Origin::RemoteCaller(remote_caller) => remote_caller.tell(
                cx,
                Forwarded::Done {
                    result: S::encode_answer(&result),
                    quiet: remote_caller.quiet,
                    seen: self.seen,
                },
            ),
        }
    }
}
