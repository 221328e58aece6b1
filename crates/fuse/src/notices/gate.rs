//! Keeps appends waiting while the kernel's size may not be the file's.
//!
//! An append takes its position from that size, as soon as it has the inode's lock. So the mount takes the lock
//! itself: a refresher calls `chown`, and gets no answer until the size is true again. A write that has the lock
//! already is kept waiting in its place. An append that gets by all the same is [refused](Mount::check_append).

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use fuser::INodeNo;
use futures::future::{join3, pending, select};
use sixfold_protocol::timing::OUTAGE_GRACE;

use super::NodeCopy;
use crate::kernel::{Goal, Route};
use crate::mount::Mount;

/// How long a raise waits for the lock, whose holder may be waiting for a page.
const SHUTS_WITHIN: Duration = Duration::from_millis(10);
/// A raise to a lookalike waits this many times as long. Only a notice waits for it, and the gate's thread may be late.
const LOOKALIKE_WAITS_MAX: u32 = 20;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Gate {
    Open,
    Closing,
    Shut,
    /// It has been opened, and stays so until the size has been true. In a long outage, calls must get their errors.
    Spent,
}

impl Mount {
    pub(super) async fn keep_gate(self: Arc<Self>, node: INodeNo) {
        let route = Route::Number(self.with_copy(node, |copy| copy.generation()).unwrap_or(0));
        let lock = self.kernel.refresh(self.nodes.inode(node), node, route, Goal::Lock);
        let shut = async {
            let may_wait = |copy: &mut NodeCopy| copy.disguise().is_some() && !copy.keeps_appends_out();
            for _ in 0..LOOKALIKE_WAITS_MAX {
                self.client.sleep(SHUTS_WITHIN).await;
                if self.with_copy(node, may_wait) != Some(true) {
                    break;
                }
            }
            self.change_copy(node, |copy| copy.gate = Gate::Shut);
        };
        let over =
            self.await_copy(node, OUTAGE_GRACE, |copy| copy.suits_appends() || copy.size.has_given_up());
        select(pin!(over), pin!(join3(lock, shut, pending::<()>()))).await;
        self.change_copy(node, |copy| copy.gate = Gate::Spent);
    }

    /// For a call that has the inode's lock, and has yet to be noted as a caller that moves the size.
    pub(super) async fn await_gate(self: &Arc<Self>, node: INodeNo) {
        self.await_copy(node, OUTAGE_GRACE, |copy| matches!(copy.gate, Gate::Open | Gate::Spent)).await;
    }

    /// Whether a request comes from the refresher that shuts a gate.
    pub(super) fn is_gatekeeper(&self, thread: u32) -> bool {
        self.kernel.goal_of(thread) == Some(Goal::Lock)
    }
}

impl NodeCopy {
    /// Returns whether the gate begins to close, and so must be [kept](Mount::keep_gate).
    pub(super) fn move_gate(&mut self) -> bool {
        if self.gate == Gate::Spent && self.suits_appends() {
            self.gate = Gate::Open;
        }
        let closes = self.gate == Gate::Open && self.has_appenders() && !self.suits_appends() && {
            // An append that has raced with a truncation takes the size back up to its own old end.
            let is_overshot = self.size.writers_end() > Some(self.goal());
            is_overshot || self.is_fenced_by_gap() || self.disguise().is_some()
        };
        if closes {
            self.gate = Gate::Closing;
        }
        closes
    }

    /// Whether the size may be raised far ahead now.
    pub(super) fn keeps_appends_out(&self) -> bool {
        match self.gate {
            Gate::Open => !self.has_appenders(),
            Gate::Closing => self.locked_calls > 0,
            Gate::Shut | Gate::Spent => true,
        }
    }

    pub(super) fn has_appenders(&self) -> bool {
        self.opens.appenders > 0 || self.has_appended
    }

    fn suits_appends(&self) -> bool {
        self.size.most <= self.goal() && !self.is_fenced_by_gap() || !self.has_appenders()
    }
}
