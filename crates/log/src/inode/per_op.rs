//! `--locking per-op`: the way that eager locking replaces, kept as the yardstick.
//!
//! Each write operation takes five round trips on the ordinary commit path: lock, a log entry that marks the
//! inode as being changed, the write operation, a log entry for version and size, and unlock. Nothing is cached
//! from one operation to the next.

use std::time::Duration;

use sixfold_protocol::entry::Batch;
use sixfold_protocol::{Instant, SET_SIZE, SetId, WRITE_QUORUM};

use super::{Context, Inode, Members, Results};
use crate::cache::Cache;
use crate::call::Call;
use crate::{Answer, StateMachine};

/// The result is committed already, so a slow unlock is not worth a long wait.
const UNLOCK_MAX: Duration = Duration::from_millis(300);

/// How far the present operation has come.
#[derive(Default)]
pub(super) struct PerOp<S: StateMachine> {
    step: Step,
    results: Results<S>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Step {
    #[default]
    Mark,
    Write,
    Update,
    Unlock,
    Unlocking {
        awaited: usize,
        since: Instant,
    },
}

impl<S: StateMachine> PerOp<S> {
    pub(super) fn has_calls(&self) -> bool {
        !self.results.is_empty()
    }

    /// Those that have run, and wait for the steps after that.
    pub(super) fn calls(&self) -> impl Iterator<Item = &Call<S>> {
        self.results.iter().map(|(call, _)| call)
    }

    pub(super) fn is_under_way(&self) -> bool {
        matches!(self.step, Step::Update | Step::Unlock)
    }

    pub(super) fn backpressure(&mut self, call: Call<S>, result: Answer<S>) {
        self.results.push((call, result));
    }

    /// Notes that the lock is being released. Returns whether the servers are to confirm it.
    pub(super) fn begin_unlock(&mut self, cx: &Context, set: SetId) -> bool {
        let awaited = WRITE_QUORUM.min(SET_SIZE - cx.sessions.down(set).len());
        self.step = if self.has_calls() { Step::Unlocking { awaited, since: cx.now } } else { Step::Mark };
        self.has_calls()
    }

    pub(super) fn handle_released(&mut self) {
        if let Step::Unlocking { awaited, .. } = &mut self.step {
            *awaited = awaited.saturating_sub(1);
        }
    }

    pub(super) fn answer_if_unlocked(&mut self, cx: &mut Context) {
        match self.step {
            Step::Unlocking { awaited, since } if awaited == 0 || cx.now - since >= UNLOCK_MAX => {
                self.step = Step::Mark
            }
            Step::Mark => {}
            _ => return,
        }
        self.results.drain(..).for_each(|(call, result)| call.answer(cx, result));
    }
}

impl<S: StateMachine> Inode<S> {
    /// Takes the next step, once the one before has been answered.
    pub(super) fn serve_one(&mut self, cx: &mut Context) {
        self.per_op.answer_if_unlocked(cx);
        while self.pipeline.is_empty() {
            let members = self.members(cx);
            self.per_op.step = match (self.per_op.step, members) {
                (Step::Mark, Some(members))
                    if self
                        .queue
                        .iter()
                        .find(|call| call.is_write())
                        .is_some_and(|call| !call.properties.is_step) =>
                {
                    self.send_mark(cx, members);
                    Step::Write
                }
                (Step::Mark, _) if self.run_batch(cx, members, 1) == 1 => Step::Unlock,
                (Step::Write, _) if self.run_batch(cx, members, 1) == 1 => Step::Update,
                (Step::Update, Some(members)) => {
                    self.send_mark(cx, members);
                    Step::Unlock
                }
                (Step::Update, None) => Step::Unlock,
                (Step::Unlock, _) => {
                    self.cache = Cache::default();
                    return self.release(cx);
                }
                _ => return,
            };
        }
    }

    /// A log entry that changes nothing. It must not start the history of a deleted inode again.
    fn send_mark(&mut self, cx: &mut Context, members: Members) {
        if !self.cache.is_blank() {
            self.send_batch(cx, Batch::default(), members);
        }
    }
}
