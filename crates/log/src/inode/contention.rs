//! What an executor knows of who has been using an inode, so that it can tell callers when the inode is quiet again.

use sixfold_protocol::timing::{QUIET_AFTER, START_WITHIN};
use sixfold_protocol::{ClientId, InodeId, Instant, STRIPE};

use crate::cache::Cache;
use crate::call::Call;
use crate::engine::Context;
use crate::{Data, StateMachine};

/// Of data that remote callers append to, an executor keeps this fraction of its cache's size. Readers follow the end.
const TAIL_DIVISOR: usize = 64;

#[derive(Default)]
pub(super) struct Contention {
    last_caller: ClientId,
    caller_changed_at: Instant,
    written_at: Option<Instant>,
    /// Callers whose calls were handed back as late will have sent them again by then.
    expects_until: Instant,
    /// If remote callers have appended, the stripe from which the cache may still have what they wrote.
    appended_from: Option<u64>,
}

impl Contention {
    /// Notes a remote caller's `call`, and marks it if its caller may as well take the lock.
    pub(super) fn note_call<'a, S: StateMachine>(
        &mut self,
        cx: &Context,
        inode: InodeId,
        call: &mut Call<S>,
        mut under_way: impl Iterator<Item = &'a Call<S>>,
    ) {
        if std::mem::replace(&mut self.last_caller, call.id.client) != call.id.client {
            self.caller_changed_at = cx.now;
        }
        // Writers that wait for a slow log entry send nothing, but have not gone away.
        if call.properties.keeps_hot || under_way.any(|call| call.properties.keeps_hot) {
            self.written_at = Some(cx.now);
        }
        if call.properties.data == Data::Append {
            self.appended_from.get_or_insert(0);
        }
        if self.written_at.is_none_or(|at| cx.is_overdue(QUIET_AFTER, inode, at.min(self.caller_changed_at)))
        {
            call.mark_quiet();
        }
    }

    pub(super) fn note_late_caller(&mut self, now: Instant) {
        self.expects_until = now + START_WITHIN;
    }

    /// Whether a place in the lock's queue is worth keeping even though no call waits.
    pub(super) fn expects_callers(&self, now: Instant) -> bool {
        now < self.expects_until
    }

    /// Forgets old appended data, so that a server's memory does not follow the length of a hot file.
    pub(super) fn shed_old_appends<S: StateMachine>(&mut self, cx: &Context, cache: &mut Cache<S>) {
        if let Some(from) = &mut self.appended_from {
            let tail = (cx.config.cache_bytes / TAIL_DIVISOR) as u64;
            let kept_from = cache.metadata.length.saturating_sub(tail) / STRIPE as u64;
            cache.forget_stripes(std::mem::replace(from, kept_from)..kept_from);
        }
    }
}
