//! Changes that nobody is waiting for ride on the next log entry, instead of costing one of their own.
//!
//! Resolving an intent or forgetting a commit only writes down what is decided already. Others may see
//! it at once, and if it is lost it can be done again. So the first write to a new file carries the
//! resolution of its birth, and the next create in a directory carries the forgetting of the last.

use std::time::Duration;

use sixfold_protocol::Instant;
use sixfold_protocol::entry::Batch;

use super::commit::STALL_MAX;
use super::{Context, Inode, Results};
use crate::StateMachine;
use crate::cache::Cache;
use crate::call::Call;

/// How long such a change waits for a log entry to ride on.
const DEFER_MAX: Duration = Duration::from_millis(30);

/// Changes that are in the cache, but in no log entry yet.
pub(super) struct Deferred<S: StateMachine> {
    pub(super) batch: Batch,
    /// The calls that made them, which are answered once they are committed.
    pub(super) results: Results<S>,
    pub(super) since: Instant,
}

pub(super) fn can_wait<S: StateMachine>(call: &Call<S>) -> bool {
    call.properties.may_defer
}

impl<S: StateMachine> Inode<S> {
    /// Runs such calls first. A lookup that their intents have held up can then overtake.
    pub(super) fn defer_at_once(&mut self, cx: &mut Context) {
        let count = self.queue.iter().take_while(|call| can_wait(call)).count();
        if count > 0
            && let members @ Some(_) = self.members(cx)
        {
            self.run_batch(cx, members, count);
        }
    }

    /// Sends what has waited long enough, or is in the way of a handoff.
    pub(super) fn send_deferred_if_due(&mut self, cx: &mut Context) {
        let recalled = self.term.as_ref().is_some_and(|term| term.is_recalled());
        let Some(since) = self.deferred.as_ref().map(|deferred| deferred.since) else { return };
        if cx.is_overdue(STALL_MAX, self.id, since) {
            // No log entry can be sent. Back in the queue, the calls will find out why.
            self.release(cx);
        } else if (recalled || cx.now - since >= DEFER_MAX)
            && let Some(members) = self.members(cx)
            && let Some(deferred) = self.deferred.take()
        {
            self.send_batch(cx, deferred.batch, members);
            self.answer_when_committed(cx, deferred.results);
        }
    }

    /// The lock term is over, so the calls must run again.
    pub(super) fn drop_deferred(&mut self) {
        if let Some(deferred) = self.deferred.take() {
            self.cache = Cache::default();
            self.requeue(deferred.results);
        }
    }
}
