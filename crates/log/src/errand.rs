//! A forwarded write that its home carries out in several steps, on any objects.
//!
//! Only one step has any lasting effect, and that one runs in the caller's name: under its id, its deadline and its place in the
//! reply cache. So the whole is done at most once, like any write. A copy that is in doubt is never adopted. It runs as it is,
//! and either finds that step's answer or leaves its own, which keeps the step from running.

use futures::channel::oneshot;
use sixfold_protocol::machine::LinkId;
use sixfold_protocol::message::Forward;
use sixfold_protocol::{ClientId, InodeId, Instant, LogError, OpId};

use crate::call::{Call, StepEnding};
use crate::{Answer, Leader, StateMachine};

/// Another client's write, which waits for its answer. To drop this is to [hand it back](Self::hand_back).
pub struct Errand<S: StateMachine> {
    leader: Leader<S>,
    inode: InodeId,
    /// Absent only once it has been answered.
    call: Option<Box<Call<S>>>,
}

impl<S: StateMachine> Leader<S> {
    /// Like [`execute`](Self::execute), but leaves the work to the caller. It gives nothing, and does just as `execute` does, if
    /// the write may have run already or cannot be run here now.
    pub fn adopt(&self, link: LinkId, inode: InodeId, forward: Forward, op: S::Op) -> Option<Errand<S>> {
        let call = self.engine().adopt(link, inode, forward, op)?;
        Some(Errand { leader: self.clone(), inode, call: Some(Box::new(call)) })
    }
}

impl<S: StateMachine> Errand<S> {
    /// The client that waits.
    pub fn client(&self) -> ClientId {
        self.call().id.client
    }

    /// The receipt that a step leaves if it succeeds.
    pub fn receipt(&self) -> OpId {
        self.call().receipt
    }

    /// No step starts from then on.
    pub fn deadline(&self) -> Instant {
        self.call().deadline
    }

    /// Whether a step is under way, or has at some time been in doubt. Even its failure may then be cached, so no other can follow.
    pub fn is_in_doubt(&self) -> bool {
        self.call().in_doubt
    }

    /// Queues a step in the caller's name at once. If it cannot start here before `start_by` and the deadline, it fails as
    /// [stalled](LogError::Stalled), or as [unknown](LogError::Unknown) if it may have run.
    pub fn run(&mut self, op: S::Op, start_by: Instant) -> impl Future<Output = Answer<S>> + Send + '_ {
        let (inode, call) = (self.inode, self.call.as_mut().expect("an errand has its call until it ends"));
        let (reply, ending) = oneshot::channel();
        self.leader
            .engine()
            .with_inode(inode, |leader, cx| leader.submit(call.step(cx, op, start_by, reply)));
        call.in_doubt = true;
        async move {
            let StepEnding { answer, in_doubt } =
                ending.await.unwrap_or(StepEnding { answer: None, in_doubt: true });
            call.in_doubt = in_doubt;
            let error = if in_doubt {
                LogError::Unknown { inode, down: Vec::new() }
            } else {
                LogError::Stalled(inode)
            };
            answer.unwrap_or_else(|| Err(error.into()))
        }
    }

    /// Answers the caller as for any write. It also gets a lease on an object that has been `born` here for it.
    pub fn answer(mut self, answer: Answer<S>, born: Option<InodeId>) {
        let call = *self.call.take().expect("an errand has its call until it ends");
        self.leader.engine().end_errand(self.inode, call, answer, born);
    }

    /// Has the caller send the write again.
    pub fn hand_back(self) {}

    fn call(&self) -> &Call<S> {
        self.call.as_ref().expect("an errand has its call until it ends")
    }
}

impl<S: StateMachine> Drop for Errand<S> {
    /// The queue hands back a call whose time is up, and knows best what to tell its caller.
    fn drop(&mut self) {
        if let Some(mut call) = self.call.take() {
            call.deadline = Instant(0);
            self.leader.engine().with_inode(self.inode, |inode, _| inode.submit(*call));
        }
    }
}
