//! Letting go when somebody else asks.
//!
//! A recalled holder runs the calls that it has at that moment, up to one batch, and releases right
//! behind their log entry. It does not wait for the log entry: the servers grant the lock on in the same
//! breath as they acknowledge it, so a handoff costs no round trip of its own.

use std::time::Duration;

use sixfold_protocol::message::Mode;
use sixfold_protocol::time::DEAF_MAX;
use sixfold_protocol::{READ_QUORUM, TermId, WRITE_QUORUM};

use super::serve::BATCH_BYTES;
use super::{Context, Inode};
use crate::StateMachine;
use crate::Timeout;
use crate::call::Call;

/// The longest that a recalled holder waits for what its calls need.
const TURN_MAX: Timeout = Timeout::new(300, 3);
/// Asking, taking over and serving each have their own time, and with a lag those add up to more than this.
const IN_THE_WAY_MAX: Duration = DEAF_MAX.saturating_sub(Duration::from_secs(1));

impl<S: StateMachine> Inode<S> {
    /// The present lock term, if it is a shared one that nobody has recalled and whose leases stand.
    pub(crate) fn shared_term(&self, cx: &Context) -> Option<TermId> {
        let term = self.term.as_deref()?;
        let is_leased = |(slot, _): &(usize, _)| {
            let session = &cx.sessions[term.set.server(*slot)];
            session.is_leased(cx.now) && session.serial() == term.followers[*slot].session
        };
        let is_calm = term.lock.mode == Mode::Shared && term.is_serving() && !term.is_recalled();
        (is_calm && term.held().filter(is_leased).count() >= READ_QUORUM).then_some(term.lock.term)
    }

    /// Once recalled, decides which calls still belong to this turn.
    pub(super) fn fix_cutoff(&mut self, cx: &mut Context) {
        let Some(term) = &mut self.term else { return };
        if !term.is_recalled() {
            // A recall dies with the server that sent it. The turn then goes on, for nothing would end it.
            (term.cutoff, term.recalled_at) = (None, None);
        } else if term.cutoff.is_none() {
            // A call that has come back from an executor is out of order, and must not cut off all the rest.
            let mut waiting: Vec<&Call<S>> =
                self.queue.iter().filter(|call| call.blocked_by.is_none()).collect();
            waiting.sort_by_key(|call| call.serial);
            let mut bytes = 0;
            let beyond = waiting.into_iter().skip_while(|call| {
                let fits = bytes < BATCH_BYTES;
                bytes += call.bytes();
                fits
            });
            term.cutoff = Some(beyond.map(|call| call.serial).next().unwrap_or_else(|| cx.ids.serial()));
        }
    }

    /// Lets go, whatever it is in the middle of, before the servers take this client for deaf.
    pub(super) fn heed_old_recall(&mut self, cx: &mut Context) {
        let Some(term) = &mut self.term else { return };
        term.in_the_way_since = term.is_recalled().then(|| term.in_the_way_since.unwrap_or(cx.now));
        if term.in_the_way_since.is_some_and(|since| cx.now - since >= IN_THE_WAY_MAX) {
            if term.is_asking() || term.is_serving() { self.release(cx) } else { self.give_up_try(cx) }
        }
    }

    pub(super) fn end_turn(&mut self, cx: &mut Context) {
        let Some(term) = self.term.as_mut().filter(|term| term.is_serving() && term.is_recalled()) else {
            return;
        };
        let overdue = cx.is_overdue(TURN_MAX, self.id, *term.recalled_at.get_or_insert(cx.now));
        let may_write = term.answering(cx).count() >= WRITE_QUORUM;
        let cutoff = term.cutoff.unwrap_or(u64::MAX);
        let owed = |call: &Call<S>| {
            call.serial < cutoff && call.blocked_by.is_none() && (may_write || !call.is_write())
        };
        let has_work =
            self.queue.iter().any(owed) || self.per_op.is_under_way() || may_write && self.deferred.is_some();
        if overdue || !has_work {
            cx.stats.handoffs += 1;
            self.release(cx);
        }
    }
}
