//! Handing calls on a hot inode to its combiner, instead of queueing for the lock.
//!
//! Every client picks the same combiner: the first server that answers, in the inode's own order. If
//! they do not, two combiners share the lock like any other holders, which costs only time.

use std::collections::BTreeMap;
use std::time::Duration;

use sixfold_proto::message::{InodeRequest, Mode, Relay, Relayed};
use sixfold_proto::op::Update;
use sixfold_proto::{Instant, SET_SIZE, TenureId};

use super::pace::Pace;
use super::tenure::{Seat, Tenure};
use super::{Context, Inode};
use crate::Locking;
use crate::Timeout;
use crate::call::{Call, Way};

/// Larger calls are worth a lock of their own, rather than a second trip through the network.
const RELAY_BYTES_MAX: usize = 256 << 10;
/// How long a combiner may take to start a call. It outlasts a dead holder's lease, and with the time for
/// which a stat may overtake the call's record it makes the 2.5 s that a dead client's change may come late.
pub(crate) const START_WITHIN: Duration = Duration::from_millis(2400);
/// A relay can no longer start this long after it was sent. The combiner's clock has passed the deadline, even if it runs slow.
pub const RELAY_OVER_AFTER: Duration = Duration::from_millis(3000);
/// A combiner that answers pings but not this call is given up on.
const ANSWER_WITHIN: Timeout = Timeout::new(7000, 10);
/// A client that has waited this long for a lock is in a queue where each saves one record in turn. It leaves
/// that for the combiner, which would save them all in one, even if it was told that the inode is quiet.
const QUEUE_FOR: Timeout = Timeout::new(1000, 3);
/// A call that has waited this long stays with its combiner until their session ends. If it then needs
/// another, it first pauses for up to as long again.
const CROWDED_AFTER: Duration = Duration::from_secs(1);
const DISPERSE_MAX: Duration = Duration::from_secs(10);
/// In a set with little lag the call has more likely waited for a dead holder, and the pause is no longer than this.
const DISPERSE_FOR: Timeout = Timeout::new(1000, 100);
/// How long a combiner that has declined is passed over.
const SHUN_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Relays {
    hot: bool,
    /// The `seq` of the newest saved record that a combiner has told of.
    pub(super) seen: Option<u64>,
    /// A combiner has called the inode quiet, so the next request for the lock is not polite.
    pub(super) insist: bool,
    /// The waiting calls need a takeover, which a read-only client has to leave to a combiner.
    pub(super) forced: bool,
    pace: Pace,
    /// The waiting calls are bound for a combiner, and wait only for their portion.
    pub(super) paced: bool,
    /// By serial. Only the answer to a call's latest try is heeded.
    sent: BTreeMap<u64, Sent>,
    shunned_until: [Instant; SET_SIZE],
}

struct Sent {
    call: Call,
    slot: usize,
    session: Option<u64>,
    at: Instant,
}

impl Relays {
    pub(super) fn is_empty(&self) -> bool {
        self.sent.is_empty()
    }

    pub(super) fn calls(&self) -> impl Iterator<Item = &Call> {
        self.sent.values().map(|sent| &sent.call)
    }

    pub(super) fn calls_at(&self, slot: usize) -> impl Iterator<Item = &Call> {
        self.sent.values().filter(move |sent| sent.slot == slot).map(|sent| &sent.call)
    }
}

impl Inode {
    pub(crate) fn is_hot(&self) -> bool {
        self.relays.hot
    }

    /// Whether the waiting calls could all go to a combiner.
    fn can_relay(&self, cx: &Context) -> bool {
        let relayable = |call: &Call| {
            call.bytes() <= RELAY_BYTES_MAX
                && call.update() != Some(&Update::Settle)
                && cx.now + RELAY_OVER_AFTER < self.trouble.deadline(call, cx.now)
        };
        cx.config.locking == Locking::Combine
            && !(self.needs_takeover || self.id.is_side_lock())
            && cx.sessions.has_quorum(self.id.set(), Mode::Exclusive)
            && self.queue.iter().all(relayable)
            && self.combiner(cx).is_some()
    }

    pub(super) fn would_relay(&self, cx: &Context) -> bool {
        !self.relays.insist && self.can_relay(cx)
    }

    pub(super) fn handle_hot(&mut self, cx: &mut Context, slot: usize, id: TenureId) {
        let Some(tenure) = self.tenure.as_mut().filter(|tenure| tenure.lock.tenure == id) else { return };
        if tenure.is_asking() {
            self.leave_queue(cx);
        } else {
            tenure.seats[slot] = Seat::default();
        }
    }

    fn leave_queue(&mut self, cx: &mut Context) {
        (self.relays.hot, self.relays.insist, self.ticket) = (true, false, None);
        self.release(cx);
    }

    pub(crate) fn leave_to_combiner(&mut self, cx: &mut Context) {
        if !self.is_busy() {
            self.leave_queue(cx);
        }
    }

    pub(super) fn relay(&mut self, cx: &mut Context) {
        let is_stuck =
            |tenure: &Tenure| tenure.is_asking() && cx.is_overdue(QUEUE_FOR, self.id, tenure.asked_at);
        if self.tenure.as_deref().is_some_and(is_stuck) && self.can_relay(cx) {
            self.leave_queue(cx);
        }
        let idle = self.tenure.is_none() && !self.queue.is_empty() && cx.now >= self.retry_at;
        let wanted = idle && (self.relays.forced || self.is_hot() && self.would_relay(cx));
        self.relays.paced = false;
        let Some(slot) = wanted.then(|| self.combiner(cx)).flatten() else { return };
        let server = self.id.set().server(slot);
        let portion = self.relays.pace.admit(cx, server, self.queue.len());
        self.send_relays(cx, slot, portion);
        self.relays.paced = !self.queue.is_empty();
        self.relays.forced &= self.relays.paced;
        if self.relays.paced && portion > 0 {
            cx.sessions.ping(server, cx.now);
            if !cx.sessions[server].hold_back().is_zero() {
                self.queue.iter_mut().for_each(|call| call.renew_wait(cx.now));
            }
        }
    }

    fn send_relays(&mut self, cx: &mut Context, slot: usize, count: usize) {
        let combiner = &cx.sessions[self.id.set().server(slot)];
        let (session, start_by) =
            (combiner.serial(), combiner.their_time(cx.now).unwrap_or_default() + START_WITHIN);
        let (confirmed, seen) = (self.own_caller().confirmed, self.seen());
        for mut call in self.queue.drain(..count) {
            cx.stats.relayed += 1;
            call.note_seen(seen);
            if call.may_take_effect() {
                call.relayed_until = cx.now + RELAY_OVER_AFTER;
            }
            let serial = cx.ids.serial();
            let relay = Relay {
                serial,
                id: call.id,
                op: call.op.clone(),
                identity: call.identity.clone(),
                in_doubt: call.in_doubt,
                confirmed,
                seen: call.seen,
                start_by,
            };
            cx.sessions.send_about(self.id, slot, InodeRequest::Relay(Box::new(relay)));
            self.relays.sent.insert(serial, Sent { call, slot, session, at: cx.now });
        }
    }

    pub(super) fn handle_relayed(&mut self, cx: &mut Context, serial: u64, relayed: Relayed) {
        let Some(Sent { mut call, slot, at, .. }) = self.relays.sent.remove(&serial) else { return };
        let pause = cx.sessions[self.id.set().server(slot)].hold_back();
        match relayed {
            Relayed::Done { result, quiet, seen } => {
                self.relays.seen = self.relays.seen.max(seen);
                let quiet = quiet && call.way == Way::Any;
                (self.relays.hot, self.relays.insist) = (!quiet, quiet);
                call.answer(cx, result);
            }
            Relayed::BelowFloor(seen) if !call.in_doubt => {
                self.relays.seen = self.relays.seen.max(Some(seen));
                self.queue.push_front(call);
            }
            Relayed::Late { in_doubt } => {
                cx.stats.relays_late += 1;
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
            Relayed::BelowFloor(_) | Relayed::Declined => {
                // A swamped combiner may only have missed its peers' pongs.
                if pause.is_zero() {
                    self.trouble.note_setback(cx.now);
                }
                self.relays.shunned_until[slot] = cx.now + SHUN_FOR;
                self.try_again(cx, call);
            }
        }
    }

    /// Takes back the calls whose combiner has stopped.
    pub(super) fn take_back_relays(&mut self, cx: &mut Context) {
        // The time for which this client was cut off is no sign of a crowd.
        let waiting_since =
            |cx: &Context, call: &Call| call.arrived_at.max(cx.sessions.in_touch_since(cx.now));
        let lost = self.relays.sent.extract_if(.., |_, sent| {
            let combiner = &cx.sessions[self.id.set().server(sent.slot)];
            // Where a call has had to wait already, a silent combiner is more likely swamped than stopped.
            let is_patient = sent.at - waiting_since(cx, &sent.call) >= CROWDED_AFTER;
            combiner.serial() != sent.session
                || !(combiner.is_answering() || is_patient)
                || cx.is_overdue(ANSWER_WITHIN, self.id, sent.at)
        });
        for (_, Sent { call, .. }) in lost.collect::<Vec<_>>() {
            self.relays.pace = Pace::Wary;
            // A crowd of relays can itself be what silences one combiner after another.
            let waited = cx.now - waiting_since(cx, &call);
            if waited >= CROWDED_AFTER && cx.now >= self.retry_at {
                let longest =
                    cx.sessions.allow(DISPERSE_FOR, self.id.set(), call.arrived_at).min(DISPERSE_MAX);
                self.retry_at = cx.now + waited.min(longest).mul_f32(cx.ids.chance());
            }
            self.try_again(cx, call);
        }
    }

    fn try_again(&mut self, cx: &mut Context, mut call: Call) {
        cx.stats.relays_failed += 1;
        call.in_doubt |= call.may_take_effect();
        self.submit(call);
    }

    /// A deadline on the combiner's clock needs a pong.
    fn combiner(&self, cx: &Context) -> Option<usize> {
        self.id.slots().into_iter().find(|&slot| {
            let server = &cx.sessions[self.id.set().server(slot)];
            server.is_answering()
                && server.their_time(cx.now).is_some()
                && cx.now >= self.relays.shunned_until[slot]
        })
    }
}
