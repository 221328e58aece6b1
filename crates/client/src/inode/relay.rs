//! Handing calls on a hot inode to its combiner, instead of queueing for the lock.
//!
//! Every client picks the same combiner: the first server that answers, in the inode's own order. If
//! they do not, two combiners share the lock like any other holders, which costs only time.

use std::collections::BTreeMap;
use std::time::Duration;

use sixfold_proto::message::{InodeRequest, Mode, Relay, Relayed};
use sixfold_proto::op::Update;
use sixfold_proto::{Instant, SET_SIZE, TenureId};

use super::tenure::Seat;
use super::{Context, Inode};
use crate::Locking;
use crate::call::Call;

/// Larger calls are worth a lock of their own, rather than a second trip through the network.
const RELAY_BYTES_MAX: usize = 256 << 10;
/// How long a combiner may take to start a call. It outlasts a dead holder's lease, and with the time for
/// which a stat may overtake the call's record it makes the 2.5 s that a dead client's change may come late.
const START_WITHIN: Duration = Duration::from_millis(2400);
/// By then the combiner's clock has passed the deadline, even if it runs slow.
const SURELY_OVER: Duration = Duration::from_millis(3000);
/// A combiner that answers pings but not this call is given up on.
const ANSWER_WITHIN: Duration = Duration::from_secs(7);
/// How long a combiner that has declined is passed over.
const SHUN_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Relays {
    hot: bool,
    /// A combiner has called the inode quiet, so the next request for the lock is not polite.
    pub(super) insist: bool,
    /// The waiting calls need a takeover, which a read-only client has to leave to a combiner.
    pub(super) forced: bool,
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
    pub(super) fn would_relay(&self, cx: &Context) -> bool {
        let relayable = |call: &Call| {
            call.bytes() <= RELAY_BYTES_MAX
                && call.update() != Some(&Update::Settle)
                && cx.now + SURELY_OVER < call.deadline
        };
        cx.config.locking == Locking::Combine
            && !(self.relays.insist || self.needs_takeover || self.id.is_side_lock())
            && cx.sessions.has_quorum(self.id.set(), Mode::Exclusive)
            && self.queue.iter().all(relayable)
            && self.combiner(cx).is_some()
    }

    pub(super) fn handle_hot(&mut self, cx: &mut Context, slot: usize, id: TenureId) {
        let Some(tenure) = self.tenure.as_mut().filter(|tenure| tenure.lock.tenure == id) else { return };
        if tenure.is_asking() {
            (self.relays.hot, self.ticket) = (true, None);
            self.release(cx);
        } else {
            tenure.seats[slot] = Seat::default();
        }
    }

    pub(crate) fn leave_to_combiner(&mut self, cx: &mut Context) {
        if !self.is_busy() {
            (self.relays.hot, self.relays.insist) = (true, false);
            self.release(cx);
        }
    }

    pub(super) fn relay(&mut self, cx: &mut Context) {
        let idle = self.tenure.is_none() && !self.queue.is_empty();
        let wanted = idle && (self.relays.forced || self.relays.hot && self.would_relay(cx));
        let Some(slot) = wanted.then(|| self.combiner(cx)).flatten() else { return };
        self.relays.forced = false;
        let combiner = &cx.sessions[self.id.set().server(slot)];
        let (session, start_by) = (combiner.serial(), combiner.their_time(cx.now) + START_WITHIN);
        let confirmed = self.own_caller().confirmed;
        for mut call in self.queue.drain(..) {
            cx.stats.relayed += 1;
            if call.is_update() {
                call.relayed_until = cx.now + SURELY_OVER;
            }
            let serial = cx.ids.serial();
            let relay = Relay {
                serial,
                id: call.id,
                op: call.op.clone(),
                in_doubt: call.in_doubt,
                confirmed,
                start_by,
            };
            cx.sessions.send_about(self.id, slot, InodeRequest::Relay(Box::new(relay)));
            self.relays.sent.insert(serial, Sent { call, slot, session, at: cx.now });
        }
    }

    pub(super) fn handle_relayed(&mut self, cx: &mut Context, serial: u64, relayed: Relayed) {
        let Some(Sent { mut call, slot, .. }) = self.relays.sent.remove(&serial) else { return };
        match relayed {
            Relayed::Done { result, quiet } => {
                (self.relays.hot, self.relays.insist) = (!quiet, quiet);
                call.answer(cx, result);
            }
            Relayed::BelowFloor(floor) if !call.in_doubt => {
                call.renumber_after(cx, floor);
                self.queue.push_front(call);
            }
            Relayed::BelowFloor(_) | Relayed::Declined => {
                self.relays.shunned_until[slot] = cx.now + SHUN_FOR;
                self.try_again(cx, call);
            }
        }
    }

    /// Takes back the calls whose combiner has stopped.
    pub(super) fn take_back_relays(&mut self, cx: &mut Context) {
        let lost = self.relays.sent.extract_if(.., |_, sent| {
            let combiner = &cx.sessions[self.id.set().server(sent.slot)];
            combiner.serial() != sent.session || !combiner.is_answering() || cx.now - sent.at >= ANSWER_WITHIN
        });
        for (_, Sent { call, .. }) in lost.collect::<Vec<_>>() {
            self.try_again(cx, call);
        }
    }

    fn try_again(&mut self, cx: &mut Context, mut call: Call) {
        cx.stats.relays_failed += 1;
        call.in_doubt |= call.is_update();
        self.submit(call);
    }

    /// A deadline on the combiner's clock needs a recent pong.
    fn combiner(&self, cx: &Context) -> Option<usize> {
        self.id.slots().into_iter().find(|&slot| {
            let server = &cx.sessions[self.id.set().server(slot)];
            server.is_answering() && server.is_leased(cx.now) && cx.now >= self.relays.shunned_until[slot]
        })
    }
}
