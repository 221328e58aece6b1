//! Keeping the lock for changes that the state machine has answered, and has yet to submit.
//!
//! Every other client's call needs the lock, so its recall or loss tells the holder to submit them. Only the state machine can keep
//! others from missing them once the lock is lost.

use futures::channel::oneshot;
use sixfold_protocol::ClientId;

use super::Inode;
use super::grants::Grants;
use crate::company::Company;
use crate::context::Context;
use crate::{Growth, Locking, StateMachine};

/// The sender is dropped once the lock is wanted back, or is lost.
pub(super) struct Keeper(Option<oneshot::Sender<()>>);

impl<S: StateMachine> Inode<S> {
    /// The state, if a change could be committed at once, and no other client could see the inode or needs a notice before that.
    pub(crate) fn private_state(&mut self, cx: &Context) -> Option<&S> {
        let is_private = self.is_private_to(cx.config.id)
            && cx.config.locking != Locking::PerOp
            && self.keeper.as_ref().is_none_or(|keeper| keeper.0.is_some())
            && cx.sessions.clock_checked_through(cx.now) >= cx.now
            && self.lock.is_undisturbed(cx);
        let may_commit = self.lock.write_quorum(cx, self.pipeline.committed()).is_some()
            && !cx.sessions.is_unadmitted(self.id.set())
            && cx.sessions.lack_of_room(self.id.set(), Growth::Early).is_none();
        (is_private && may_commit).then_some(&self.cache.state)
    }

    /// Whether a client would answer its writes early under the lock, as far as the state and the inode's other holders go.
    pub(super) fn is_private_to(&self, client: ClientId) -> bool {
        let company = |grants: &Grants| Company { visits: self.visits, audiences: grants.audiences() };
        self.cache.state.may_answer_early()
            && self.lock.grants().is_some_and(|it| company(it).of(client).is_none())
    }

    /// Keeps the lock until it is [let go](Self::let_lock_go), unless some call is unanswered. The channel closes when it should be.
    pub(crate) fn keep_lock(&mut self) -> Option<oneshot::Receiver<()>> {
        (self.queue.is_empty() && self.pipeline.calls().next().is_none() && self.forwards.is_empty())
            .then_some(())?;
        let (alarm, alarmed) = oneshot::channel();
        self.keeper = Some(Keeper(Some(alarm)));
        Some(alarmed)
    }

    pub(crate) fn let_lock_go(&mut self) {
        self.keeper = None;
    }

    pub(super) fn alarm_keeper(&mut self) {
        if let Some(keeper) = &mut self.keeper {
            keeper.0.take_if(|_| self.lock.is_recalled() || !self.lock.is_serving());
        }
    }
}
