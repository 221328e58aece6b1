//! Running other clients' calls. They join the queue like any others, so there is little to it.

use sixfold_proto::head::Life;
use sixfold_proto::machine::LinkId;
use sixfold_proto::message::{Relay, Relayed};
use sixfold_proto::op::{Op, Update};
use sixfold_proto::{ClientId, Instant, STRIPE};

use super::{Context, Inode, START_WITHIN};
use crate::Timeout;
use crate::call::Call;

/// An inode is quiet once it has had only one user, or no update, for this long.
const QUIET_AFTER: Timeout = Timeout::new(1000, 6);
/// Of a log that guests append to, a combiner keeps about this part of its cache. Followers read the end.
const LOG_TAIL_DIVISOR: usize = 64;

/// Who has been using an inode through this combiner.
#[derive(Default)]
pub(super) struct Heat {
    last_guest: ClientId,
    guest_changed_at: Instant,
    updated_at: Option<Instant>,
    /// Guests that were too late will be back by then, so a place in the lock's queue is worth keeping.
    pub(super) expects_until: Instant,
    /// If guests have appended, the stripe from which the cache may still have what they wrote.
    appended_from: Option<u64>,
}

impl Inode {
    pub(crate) fn submit_for_guest(&mut self, cx: &mut Context, link: LinkId, relay: Relay) {
        let heat = &mut self.heat;
        if std::mem::replace(&mut heat.last_guest, relay.id.client) != relay.id.client {
            heat.guest_changed_at = cx.now;
        }
        // Permits are asked for because a directory is hot, and must not keep it so.
        let is_change = |op: &Op| matches!(op, Op::Update(update, _) if *update != Update::Permit);
        // Writers that wait for a slow record send nothing, but have not gone away.
        if is_change(&relay.op)
            || self.pipeline.calls().chain(self.queue.front()).any(|call| is_change(&call.op))
        {
            heat.updated_at = Some(cx.now);
        }
        if matches!(relay.op, Op::Update(Update::Write { offset: None, .. }, _)) {
            heat.appended_from.get_or_insert(0);
        }
        let quiet = heat
            .updated_at
            .is_none_or(|at| cx.is_overdue(QUIET_AFTER, self.id, at.min(heat.guest_changed_at)));
        cx.stats.combined += 1;
        self.submit(Call::for_guest(cx, link, self.id, relay, quiet));
    }

    /// Forgets the old lines of a hot log, so that a server's memory does not follow the log's length.
    pub(crate) fn shed_old_appends(&mut self, cx: &Context) {
        let (Some(from), Life::Alive(attrs)) = (&mut self.heat.appended_from, &self.cache.head.life) else {
            return;
        };
        // A fetch or an unsent draft relies on the cache for what is newer than the servers' version.
        if !self.fetches.is_empty() || self.deferred.is_some() || !self.queue.is_empty() {
            return;
        }
        let tail = (cx.config.cache_bytes / LOG_TAIL_DIVISOR) as u64;
        let kept_from = attrs.size.saturating_sub(tail) / STRIPE as u64;
        self.cache.forget_stripes(std::mem::replace(from, kept_from)..kept_from);
    }

    /// Hands back the calls whose time is up, or that this combiner has too few servers for. Their own
    /// clients may reach more.
    pub(super) fn decline_guests(&mut self, cx: &mut Context) {
        let (set, is_troubled) = (self.id.set(), self.trouble.is_lasting(cx.now));
        self.queue.retain(|call| {
            let Some(guest) = call.guest() else { return true };
            let relayed = match (cx.sessions.has_quorum(set, call.mode()), cx.now >= call.deadline) {
                (true, false) => return true,
                (true, true) if !is_troubled => {
                    self.heat.expects_until = cx.now + START_WITHIN;
                    Relayed::Late { in_doubt: call.in_doubt }
                }
                _ => Relayed::Declined,
            };
            guest.tell(cx, relayed);
            false
        });
    }
}
