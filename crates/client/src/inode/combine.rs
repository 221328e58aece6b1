//! Running other clients' calls. They join the queue like any others, so there is little to it.

use std::time::Duration;

use sixfold_proto::machine::LinkId;
use sixfold_proto::message::{Relay, Relayed};
use sixfold_proto::op::{Op, Update};
use sixfold_proto::{ClientId, Instant};

use super::{Context, Inode};
use crate::call::Call;

/// An inode is quiet once it has had only one user, or no update, for this long.
const QUIET_AFTER: Duration = Duration::from_secs(1);

/// Who has been using an inode through this combiner.
#[derive(Default)]
pub(super) struct Heat {
    last_guest: ClientId,
    guest_changed_at: Instant,
    updated_at: Option<Instant>,
}

impl Inode {
    pub(crate) fn submit_for_guest(&mut self, cx: &mut Context, link: LinkId, relay: Relay) {
        let heat = &mut self.heat;
        if std::mem::replace(&mut heat.last_guest, relay.id.client) != relay.id.client {
            heat.guest_changed_at = cx.now;
        }
        // Permits are asked for because a directory is hot, and must not keep it so.
        if matches!(&relay.op, Op::Update(update, _) if *update != Update::Permit) {
            heat.updated_at = Some(cx.now);
        }
        let quiet = heat.updated_at.is_none_or(|at| cx.now - at.min(heat.guest_changed_at) >= QUIET_AFTER);
        cx.stats.combined += 1;
        self.submit(Call::for_guest(cx, link, self.id, relay, quiet));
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
