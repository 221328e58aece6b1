//! How long a lock term may go on once another client waits for it.
//!
//! A recalled holder runs the calls that it has at that moment, up to one batch, and sends its release right behind
//! their log entry. It does not wait for the entry to commit. Each server passes the lock on as it acknowledges the
//! entry, so a handoff costs no round trip of its own.

use sixfold_protocol::timing::{IN_THE_WAY_MAX, PARTIAL_LOCK_MAX, TURN_MAX};
use sixfold_protocol::{InodeId, Instant};

use super::batch::BATCH_BYTES;
use super::queue::Queue;
use crate::StateMachine;
use crate::context::Context;

#[derive(Default)]
pub(super) struct Handoff {
    /// Since when the term has been recalled. This starts again when the term begins to serve.
    recalled_at: Option<Instant>,
    /// The same through all phases, which is how the servers count.
    in_the_way_since: Option<Instant>,
    cutoff: Option<u64>,
}

impl Handoff {
    pub(super) fn has_held_part_too_long(&mut self, cx: &Context, inode: InodeId, is_recalled: bool) -> bool {
        self.recalled_at = is_recalled.then(|| self.recalled_at.unwrap_or(cx.now));
        self.recalled_at.is_some_and(|since| cx.is_overdue(PARTIAL_LOCK_MAX, inode, since))
    }

    pub(super) fn note_serving(&mut self) {
        self.recalled_at = None;
    }

    /// Decides, once for each recall, which of the waiting calls the term still runs.
    pub(super) fn fix_cutoff<S: StateMachine>(
        &mut self,
        cx: &mut Context,
        is_recalled: bool,
        queue: &Queue<S>,
    ) {
        if !is_recalled {
            // A recall dies with the server that sent it. The cutoff must go too, or newer calls would never run.
            (self.cutoff, self.recalled_at) = (None, None);
        } else if self.cutoff.is_none() {
            // The queue is not in order of arrival if a call has come back from a home.
            let mut calls = Vec::from_iter(queue.iter().filter(|call| call.blocked_by.is_none()));
            calls.sort_by_key(|call| call.serial);
            // A call that jumps the queue is always in the turn. Older calls that it is to unblock could otherwise fill
            // every turn, and never run.
            let last_jumper = calls.iter().rposition(|call| call.properties.jumps_queue);
            let mut bytes = 0;
            let beyond = calls.into_iter().skip(last_jumper.unwrap_or(0)).find(|call| {
                let is_full = bytes >= BATCH_BYTES;
                bytes += call.bytes();
                is_full
            });
            self.cutoff = Some(beyond.map_or_else(|| cx.ids.serial(), |call| call.serial));
        }
    }

    pub(super) fn cutoff(&self) -> u64 {
        self.cutoff.unwrap_or(u64::MAX)
    }

    /// Whether a call is worth keeping the lock for. A blocked one is not, because the waiter may be what unblocks it.
    pub(super) fn owes_any<S: StateMachine>(&self, queue: &Queue<S>, may_write: bool) -> bool {
        let mut owed = queue.iter().filter(|call| call.serial < self.cutoff() && call.blocked_by.is_none());
        owed.any(|call| may_write || !call.is_write())
    }

    pub(super) fn has_served_too_long(&mut self, cx: &Context, inode: InodeId) -> bool {
        cx.is_overdue(TURN_MAX, inode, *self.recalled_at.get_or_insert(cx.now))
    }

    /// Whether the servers will soon stop renewing this client's leases for ignoring a recall.
    pub(super) fn risks_revocation(&mut self, now: Instant, is_recalled: bool) -> bool {
        self.in_the_way_since = is_recalled.then(|| self.in_the_way_since.unwrap_or(now));
        self.in_the_way_since.is_some_and(|since| now - since >= IN_THE_WAY_MAX)
    }
}
