//! Handing calls on a hot inode to its executor, instead of queueing for the lock.
//!
//! Every client picks the same executor: the first server that answers, in the inode's own order. If
//! they do not, two executors share the lock like any other holders, which costs only time.

use std::collections::BTreeMap;
use std::time::Duration;

use sixfold_protocol::message::{Forward, Forwarded, InodeRequest, Mode};
use sixfold_protocol::{Instant, SET_SIZE, TermId};

use super::pace::Pace;
use super::term::{Follower, Term};
use super::{Context, Inode};
use crate::Locking;
use crate::StateMachine;
use crate::Timeout;
use crate::call::{Call, Way};

/// Larger calls are worth a lock of their own, rather than a second trip through the network.
const FORWARD_BYTES_MAX: usize = 256 << 10;
/// How long an executor may take to start a call. It outlasts a dead holder's lease, and with the time for
/// which a stat may overtake the call's log entry it makes the 2.5 s that a dead client's change may come late.
pub(crate) const START_WITHIN: Duration = Duration::from_millis(2400);
/// A forwarded request can no longer start this long after it was sent. The executor's clock has passed the
/// deadline, even if it runs slow.
pub const FORWARD_OVER_AFTER: Duration = Duration::from_millis(3000);
/// An executor that answers pings but not this call is given up on.
const ANSWER_WITHIN: Timeout = Timeout::new(7000, 10);
/// A client that has waited this long for a lock is in a queue where each commits one log entry in turn. It leaves
/// that for the executor, which would save them all in one, even if it was told that the inode is quiet.
const QUEUE_FOR: Timeout = Timeout::new(1000, 3);
/// A call that has waited this long stays with its executor until their session ends. If it then needs
/// another, it first pauses for up to as long again.
const CROWDED_AFTER: Duration = Duration::from_secs(1);
const DISPERSE_MAX: Duration = Duration::from_secs(10);
/// In a set with little lag the call has more likely waited for a dead holder, and the pause is no longer than this.
const DISPERSE_FOR: Timeout = Timeout::new(1000, 100);
/// How long an executor that has declined is passed over.
const SHUN_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Forwards<S: StateMachine> {
    hot: bool,
    /// The `seq` of the newest committed entry that an executor has told of.
    pub(super) seen: Option<u64>,
    /// An executor has called the inode quiet, so the next request for the lock does not prefer forwarding.
    pub(super) insist: bool,
    /// The waiting calls need a recovery, which a read-only client has to leave to an executor.
    pub(super) forced: bool,
    pace: Pace,
    /// The waiting calls are bound for an executor, and wait only for their portion.
    pub(super) paced: bool,
    /// By serial. Only the answer to a call's latest try is heeded.
    sent: BTreeMap<u64, Sent<S>>,
    shunned_until: [Instant; SET_SIZE],
}

struct Sent<S: StateMachine> {
    call: Call<S>,
    slot: usize,
    session: Option<u64>,
    at: Instant,
}

impl<S: StateMachine> Forwards<S> {
    pub(super) fn is_empty(&self) -> bool {
        self.sent.is_empty()
    }

    pub(super) fn calls(&self) -> impl Iterator<Item = &Call<S>> {
        self.sent.values().map(|sent| &sent.call)
    }

    pub(super) fn calls_at(&self, slot: usize) -> impl Iterator<Item = &Call<S>> {
        self.sent.values().filter(move |sent| sent.slot == slot).map(|sent| &sent.call)
    }
}

impl<S: StateMachine> Inode<S> {
    pub(crate) fn is_hot(&self) -> bool {
        self.forwards.hot
    }

    /// Whether the waiting calls could all go to an executor.
    fn can_forward(&self, cx: &Context) -> bool {
        let forwardable = |call: &Call<S>| {
            call.bytes() <= FORWARD_BYTES_MAX
                && call.properties.may_forward
                && cx.now + FORWARD_OVER_AFTER < self.failure_streak.deadline(call, cx.now)
        };
        cx.config.locking == Locking::Forward
            && !self.needs_recovery
            && cx.sessions.has_quorum(self.id.set(), Mode::Exclusive)
            && self.queue.iter().all(forwardable)
            && self.executor(cx).is_some()
    }

    pub(super) fn would_forward(&self, cx: &Context) -> bool {
        !self.forwards.insist && self.can_forward(cx)
    }

    pub(super) fn handle_hot(&mut self, cx: &mut Context, slot: usize, id: TermId) {
        let Some(term) = self.term.as_mut().filter(|term| term.lock.term == id) else { return };
        if term.is_asking() {
            self.leave_queue(cx);
        } else {
            term.followers[slot] = Follower::default();
        }
    }

    fn leave_queue(&mut self, cx: &mut Context) {
        (self.forwards.hot, self.forwards.insist, self.ticket) = (true, false, None);
        self.release(cx);
    }

    pub(crate) fn leave_to_executor(&mut self, cx: &mut Context) {
        if !self.is_busy() {
            self.leave_queue(cx);
        }
    }

    pub(super) fn forward(&mut self, cx: &mut Context) {
        let is_stuck = |term: &Term| term.is_asking() && cx.is_overdue(QUEUE_FOR, self.id, term.asked_at);
        if self.term.as_deref().is_some_and(is_stuck) && self.can_forward(cx) {
            self.leave_queue(cx);
        }
        let idle = self.term.is_none() && !self.queue.is_empty() && cx.now >= self.retry_at;
        let wanted = idle && (self.forwards.forced || self.is_hot() && self.would_forward(cx));
        self.forwards.paced = false;
        let Some(slot) = wanted.then(|| self.executor(cx)).flatten() else { return };
        let server = self.id.set().server(slot);
        let portion = self.forwards.pace.admit(cx, server, self.queue.len());
        self.send_forwards(cx, slot, portion);
        self.forwards.paced = !self.queue.is_empty();
        self.forwards.forced &= self.forwards.paced;
        if self.forwards.paced && portion > 0 {
            cx.sessions.ping(server, cx.now);
            if !cx.sessions[server].latency().backpressure().is_zero() {
                self.queue.iter_mut().for_each(|call| call.renew_wait(cx.now));
            }
        }
    }

    fn send_forwards(&mut self, cx: &mut Context, slot: usize, count: usize) {
        let executor = &cx.sessions[self.id.set().server(slot)];
        let (session, start_by) =
            (executor.serial(), executor.their_time(cx.now).unwrap_or_default() + START_WITHIN);
        let (confirmed, seen) = (self.own_caller().confirmed, self.seen());
        for mut call in self.queue.drain(..count) {
            cx.stats.forwarded += 1;
            call.note_seen(seen);
            if call.may_take_effect() {
                call.forwarded_until = cx.now + FORWARD_OVER_AFTER;
            }
            let serial = cx.ids.serial();
            let forward = Forward {
                serial,
                id: call.id,
                op: S::encode_op(&call.op),
                in_doubt: call.in_doubt,
                confirmed,
                seen: call.seen,
                start_by,
            };
            cx.sessions.send_about(self.id, slot, InodeRequest::Forward(Box::new(forward)));
            self.forwards.sent.insert(serial, Sent { call, slot, session, at: cx.now });
        }
    }

    pub(super) fn handle_forwarded(&mut self, cx: &mut Context, serial: u64, forwarded: Forwarded) {
        let Some(Sent { mut call, slot, at, .. }) = self.forwards.sent.remove(&serial) else { return };
        let pause = cx.sessions[self.id.set().server(slot)].latency().backpressure();
        match forwarded {
            Forwarded::Done { result, quiet, seen } => {
                let result = match S::decode_answer(&result) {
                    Ok(result) => result,
                    Err(invalid) => {
                        cx.sessions.handle_invalid(self.id.set().server(slot), &invalid, cx.now);
                        return self.try_again(cx, call);
                    }
                };
                self.forwards.seen = self.forwards.seen.max(seen);
                let quiet = quiet && call.way == Way::Any;
                (self.forwards.hot, self.forwards.insist) = (!quiet, quiet);
                call.answer(cx, result);
            }
            Forwarded::BelowLowWaterMark(seen) if !call.in_doubt => {
                self.forwards.seen = self.forwards.seen.max(Some(seen));
                self.queue.push_front(call);
            }
            Forwarded::Late { in_doubt } => {
                cx.stats.forwards_late += 1;
                call.in_doubt |= in_doubt;
                if !pause.is_zero() {
                    call.renew_wait(cx.now);
                }
                // Once is enough for all the calls that went out together.
                if at >= self.retry_at {
                    self.retry_at = cx.now + pause.mul_f32(cx.ids.chance());
                }
                self.submit(call);
            }
            Forwarded::BelowLowWaterMark(_) | Forwarded::Declined => {
                // A swamped executor may only have missed its peers' pongs.
                if pause.is_zero() {
                    self.failure_streak.note_failed_attempt(cx.now);
                }
                self.forwards.shunned_until[slot] = cx.now + SHUN_FOR;
                self.try_again(cx, call);
            }
        }
    }

    /// Takes back the calls whose executor has stopped.
    pub(super) fn take_back_forwards(&mut self, cx: &mut Context) {
        // The time for which this client was cut off is no sign of a crowd.
        let waiting_since =
            |cx: &Context, call: &Call<S>| call.arrived_at.max(cx.sessions.in_touch_since(cx.now));
        let lost = self.forwards.sent.extract_if(.., |_, sent| {
            let executor = &cx.sessions[self.id.set().server(sent.slot)];
            // Where a call has had to wait already, a silent executor is more likely swamped than stopped.
            let is_patient = sent.at - waiting_since(cx, &sent.call) >= CROWDED_AFTER;
            executor.serial() != sent.session
                || !(executor.is_answering() || is_patient)
                || cx.is_overdue(ANSWER_WITHIN, self.id, sent.at)
        });
        for (_, Sent { call, .. }) in lost.collect::<Vec<_>>() {
            self.forwards.pace = Pace::Wary;
            // A crowd of forwarded requests can itself be what silences one executor after another.
            let waited = cx.now - waiting_since(cx, &call);
            if waited >= CROWDED_AFTER && cx.now >= self.retry_at {
                let longest =
                    cx.sessions.allow(DISPERSE_FOR, self.id.set(), call.arrived_at).min(DISPERSE_MAX);
                self.retry_at = cx.now + waited.min(longest).mul_f32(cx.ids.chance());
            }
            self.try_again(cx, call);
        }
    }

    fn try_again(&mut self, cx: &mut Context, mut call: Call<S>) {
        cx.stats.forwards_failed += 1;
        call.in_doubt |= call.may_take_effect();
        self.submit(call);
    }

    /// A deadline on the executor's clock needs a pong.
    fn executor(&self, cx: &Context) -> Option<usize> {
        self.id.slots().into_iter().find(|&slot| {
            let server = &cx.sessions[self.id.set().server(slot)];
            server.is_answering()
                && server.their_time(cx.now).is_some()
                && cx.now >= self.forwards.shunned_until[slot]
        })
    }
}
