//! Running other clients' calls. They join the queue like any others, so there is little to it.

use std::time::Duration;

use sixfold_proto::message::{Relay, Relayed};
use sixfold_proto::op::Op;
use sixfold_proto::{ClientId, Instant};

use super::{Context, Inode};
use crate::call::{Call, Route};

/// An inode is quiet once it has had only one user, or no update, for this long.
const QUIET_AFTER: Duration = Duration::from_secs(1);

/// Who has been using an inode through this combiner.
#[derive(Default)]
pub(super) struct Heat {
    last_guest: ClientId,
    guest_changed_at: Instant,
    updated_at: Option<Instant>,
    /// Until then this client counts as the combiner: it neither relays nor lends.
    hosting_until: Instant,
}

impl Heat {
    fn note(&mut self, now: Instant, client: ClientId, op: &Op) {
        if std::mem::replace(&mut self.last_guest, client) != client {
            self.guest_changed_at = now;
        }
        if let Op::Update(..) = op {
            self.updated_at = Some(now);
        }
    }

    pub(super) fn is_hosting(&self, now: Instant) -> bool {
        now < self.hosting_until
    }
}

impl Inode {
    pub(crate) fn submit_own(&mut self, cx: &Context, call: Call) {
        if self.heat.is_hosting(cx.now) {
            self.heat.note(cx.now, cx.config.id, &call.op);
        }
        self.submit(call);
    }

    pub(crate) fn submit_for_guest(&mut self, cx: &mut Context, route: Route, relay: Relay) {
        let heat = &mut self.heat;
        heat.note(cx.now, relay.id.client, &relay.op);
        heat.hosting_until = cx.now + QUIET_AFTER;
        let quiet = heat.updated_at.is_none_or(|at| cx.now - at.min(heat.guest_changed_at) >= QUIET_AFTER);
        cx.stats.combined += 1;
        self.submit(Call::for_guest(cx, route, self.id, relay, quiet));
    }

    /// Hands back the calls whose time is up, or that this combiner has too few servers for. Their own
    /// clients may reach more.
    pub(super) fn decline_guests(&mut self, cx: &mut Context) {
        let set = self.id.set();
        self.queue.retain(|call| match call.guest() {
            Some(guest) if cx.now >= call.deadline || !cx.sessions.has_quorum(set, call.mode()) => {
                guest.tell(cx, Relayed::Declined);
                false
            }
            _ => true,
        });
    }
}
