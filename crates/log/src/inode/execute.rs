//! Running other clients' calls. They join the queue like any others, so there is little to it.

use sixfold_protocol::machine::LinkId;
use sixfold_protocol::message::{Forward, Forwarded};
use sixfold_protocol::{ClientId, Instant, STRIPE};

use super::{Context, Inode, START_WITHIN};
use crate::StateMachine;
use crate::Timeout;
use crate::call::Call;

/// An inode is quiet once it has had only one user, or no write operation, for this long.
const QUIET_AFTER: Timeout = Timeout::new(1000, 6);
/// Of a log that remote callers append to, an executor keeps about this part of its cache. Followers read the end.
const LOG_TAIL_DIVISOR: usize = 64;

/// Who has been using an inode through this executor.
#[derive(Default)]
pub(super) struct Contention {
    last_remote_caller: ClientId,
    remote_caller_changed_at: Instant,
    updated_at: Option<Instant>,
    /// Remote callers that were too late will be back by then, so a place in the lock's queue is worth keeping.
    pub(super) expects_until: Instant,
    /// If remote callers have appended, the stripe from which the cache may still have what they wrote.
    appended_from: Option<u64>,
}

impl<S: StateMachine> Inode<S> {
    pub(crate) fn submit_for_remote_caller(
        &mut self,
        cx: &mut Context,
        link: LinkId,
        forward: Forward,
        op: S::Op,
    ) {
        let contention = &mut self.contention;
        if std::mem::replace(&mut contention.last_remote_caller, forward.id.client) != forward.id.client {
            contention.remote_caller_changed_at = cx.now;
        }
        let properties = S::properties(self.id, &op);
        // Writers that wait for a slow log entry send nothing, but have not gone away.
        if properties.keeps_hot
            || self.pipeline.calls().chain(self.queue.front()).any(|call| call.properties.keeps_hot)
        {
            contention.updated_at = Some(cx.now);
        }
        if properties.data == crate::Data::Append {
            contention.appended_from.get_or_insert(0);
        }
        let quiet = contention.updated_at.is_none_or(|at| {
            cx.is_overdue(QUIET_AFTER, self.id, at.min(contention.remote_caller_changed_at))
        });
        cx.stats.executed += 1;
        self.submit(Call::for_remote_caller(cx, link, self.id, forward, op, quiet));
    }

    /// Forgets the old lines of a hot log, so that a server's memory does not follow the log's length.
    pub(crate) fn shed_old_appends(&mut self, cx: &Context) {
        let Some(from) = &mut self.contention.appended_from else {
            return;
        };
        // A fetch or an unsent batch relies on the cache for what is newer than the servers' version.
        if !self.fetches.is_empty() || self.deferred.is_some() || !self.queue.is_empty() {
            return;
        }
        let tail = (cx.config.cache_bytes / LOG_TAIL_DIVISOR) as u64;
        let kept_from = self.cache.metadata.length.saturating_sub(tail) / STRIPE as u64;
        self.cache.forget_stripes(std::mem::replace(from, kept_from)..kept_from);
    }

    /// Hands back the calls whose time is up, or that this executor has too few servers for. Their own
    /// clients may reach more.
    pub(super) fn decline_remote_callers(&mut self, cx: &mut Context) {
        let (set, is_failing) = (self.id.set(), self.failure_streak.is_lasting(cx.now));
        self.queue.retain(|call| {
            let Some(remote_caller) = call.remote_caller() else { return true };
            let forwarded = match (cx.sessions.has_quorum(set, call.mode()), cx.now >= call.deadline) {
                (true, false) => return true,
                (true, true) if !is_failing => {
                    self.contention.expects_until = cx.now + START_WITHIN;
                    Forwarded::Late { in_doubt: call.in_doubt }
                }
                _ => Forwarded::Declined,
            };
            remote_caller.tell(cx, forwarded);
            false
        });
    }
}
