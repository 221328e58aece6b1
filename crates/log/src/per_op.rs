//! `--locking per-op`: locking for every operation, kept as the yardstick for eager locking.
//!
//! [`PerOp`] drives an [`Inode`] from outside, in place of [`Inode::advance`]. A write takes five round trips: lock, an
//! entry that marks the inode as being changed, the write, an entry that updates version and size, and unlock. The
//! answer is kept from the caller until then, and nothing is cached from one operation to the next.

use std::time::Duration;

use futures::channel::oneshot::{self, Receiver, Sender};
use sixfold_protocol::{InodeId, Instant, SET_SIZE, TermId, WRITE_QUORUM};

use crate::call::Call;
use crate::context::Context;
use crate::inode::Inode;
use crate::{Answer, Data, Growth, StateMachine};

/// The result is committed already, so a slow unlock is not worth a long wait.
const PER_OP_UNLOCK_MAX: Duration = Duration::from_millis(300);

/// Where the inode answers a call, and where the caller listens.
type Intercepted<T> = (Receiver<T>, Sender<T>);

#[derive(Default)]
pub(crate) struct PerOp<S: StateMachine> {
    next: Step,
    /// The lock term in which the last step was taken.
    term: Option<TermId>,
    answers: Vec<Intercepted<Answer<S>>>,
}

#[derive(Clone, Copy, Default)]
enum Step {
    #[default]
    Mark,
    Write,
    /// A fetch that the write has overtaken may finish during this step, and its call must still run before the unlock.
    Update {
        has_overtaken: bool,
    },
    /// An earlier call waits for data. An unlock would cancel its fetch, and later calls could overtake it for ever.
    Fetch,
    Unlock,
    Confirm {
        awaited: usize,
        since: Instant,
    },
}

impl<S: StateMachine> PerOp<S> {
    /// Takes a call's shortcuts away, and intercepts its `answer`. Returns where the caller is to listen instead.
    pub(crate) fn intercept(
        &mut self,
        call: &mut Call<S>,
        answer: Receiver<Answer<S>>,
    ) -> Receiver<Answer<S>> {
        (call.properties.data, call.properties.may_defer) = (Data::None, false);
        let (caller, delayed) = oneshot::channel();
        self.answers.push((answer, caller));
        delayed
    }

    pub(crate) fn handle_released(&mut self) {
        if let Step::Confirm { awaited, .. } = &mut self.next {
            *awaited = awaited.saturating_sub(1);
        }
    }

    pub(crate) fn is_busy(&self) -> bool {
        !self.answers.is_empty()
    }

    pub(crate) fn advance(&mut self, cx: &mut Context, id: InodeId, inode: &mut Inode<S>) {
        inode.settle(cx);
        inode.find_leader(cx);
        self.answer_if_unlocked(cx.now, inode);
        if inode.may_serve(cx) {
            self.term = inode.term();
            while !inode.has_entries_in_flight()
                && let Some(next) = self.step(cx, id, inode)
            {
                self.next = next;
            }
        }
        inode.hand_off(cx, matches!(self.next, Step::Update { .. } | Step::Fetch | Step::Unlock));
        self.answer_if_unlocked(cx.now, inode);
    }

    /// Takes the next step if it can, and returns the one after.
    fn step(&self, cx: &mut Context, id: InodeId, inode: &mut Inode<S>) -> Option<Step> {
        Some(match self.next {
            // An entry would move a deletion to a later era, and the snapshots in between would miss the inode.
            // On a full set it could make the stores keep a version for a write that is then refused.
            Step::Mark
                if !inode.is_deleted()
                    && !cx.sessions.is_full(id.set(), Growth::Slight)
                    && inode.next_write().is_some_and(|write| !write.is_step)
                    && inode.append_empty(cx) =>
            {
                Step::Write
            }
            Step::Mark if inode.run_batch(cx, 1) == 1 => Step::Unlock,
            Step::Write if inode.run_batch(cx, 1) == 1 => Step::Update { has_overtaken: inode.is_fetching() },
            Step::Update { has_overtaken } => {
                inode.append_empty(cx);
                if has_overtaken { Step::Fetch } else { Step::Unlock }
            }
            Step::Unlock if inode.is_fetching() => Step::Fetch,
            Step::Fetch if !inode.is_fetching() => {
                inode.run_batch(cx, 1);
                Step::Unlock
            }
            Step::Unlock => {
                inode.evict(cx, true);
                inode.note_turn_over(cx.now);
                let awaited = WRITE_QUORUM.min(SET_SIZE - cx.sessions.down(id.set()).len());
                Step::Confirm { awaited, since: cx.now }
            }
            Step::Mark | Step::Write | Step::Fetch | Step::Confirm { .. } => return None,
        })
    }

    /// A lock that was lost between two steps needs no unlock.
    fn answer_if_unlocked(&mut self, now: Instant, inode: &Inode<S>) {
        match self.next {
            Step::Confirm { awaited, since } if awaited > 0 && now - since < PER_OP_UNLOCK_MAX => return,
            Step::Update { .. } | Step::Fetch | Step::Unlock if inode.term() == self.term => return,
            // An answer at this step is the failure of a call that never ran.
            Step::Write if inode.term() == self.term => {}
            _ => self.next = Step::Mark,
        }
        for (mut answer, caller) in std::mem::take(&mut self.answers) {
            match answer.try_recv() {
                // A caller that has gone away needs no answer.
                Ok(Some(answer)) => _ = caller.send(answer),
                _ => self.answers.push((answer, caller)),
            }
        }
    }
}
