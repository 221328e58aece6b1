//! Keeps appends waiting while the kernel's size is about to fall, or may not be the file's.
//!
//! An append takes its position from that size, as soon as it has the inode's lock. So the mount takes the lock itself. A **hold**
//! is a refresher's `chown` that gets no answer until the size is true again. Its arrival shows that all earlier appends are over,
//! and so are the calls during which the kernel takes no smaller size.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use fuser::INodeNo;
use futures::FutureExt;
use futures::future::{Either, select};
use sixfold_fs::ops::{Phase, TurnId};
use sixfold_protocol::timing::OUTAGE_GRACE;

use super::NodeCopy;
use super::turns::MAPPINGS_WAIT_MAX;
use crate::kernel::Goal;
use crate::mount::Mount;

#[derive(Default)]
pub(super) struct Hold {
    /// A refresher is on its way to the lock, or has it.
    is_sought: bool,
    /// The turn in which the present hold has arrived. The next turn needs another, so that the appends in between get the lock.
    taken_in: Option<TurnId>,
    /// No hold is taken until this turn and every other reason are over. The node is out of reach, or calls must get the errors of an outage.
    given_up_in: Option<TurnId>,
}

impl Mount {
    pub(super) async fn seek_hold(self: Arc<Self>, node: INodeNo, goal: Goal) {
        let sought = pin!(async {
            // Such a mount makes no change, and could not end a turn.
            (!self.client.is_read_only()).then_some(())?;
            self.refresh_without_limit(self.nodes.inode(node), node, goal).await
        });
        let needless = pin!(self.until_copy(node, |copy| !copy.is_held() && !copy.wants_hold()));
        // The call ahead of the hold may wait for another set, or be in a fault that waits for a lease. A barrier behind a hold may be what keeps that.
        let may_be_in_circle = || {
            let waits_elsewhere = self.longest_page_in() >= MAPPINGS_WAIT_MAX
                || self.spanning_calls.load(Ordering::Relaxed) > 0;
            self.turn_of(node).phase() != Phase::Quiet
                && if self.is_held(node) { self.is_lease_recalled(node) } else { waits_elsewhere }
        };
        let stuck = pin!(async {
            self.until_lasting(may_be_in_circle).await;
            None
        });
        let sought = select(sought, stuck).map(|first| first.factor_first().0);
        let has_failed = matches!(select(sought, needless).await, Either::Left((None, _)));
        self.change_copy(node, |copy| {
            copy.hold.is_sought = false;
            has_failed.then(|| copy.give_hold_up())
        });
    }

    /// Whether a request comes from the refresher that seeks a hold.
    pub(crate) fn is_holder(&self, thread: u32) -> bool {
        matches!(self.kernel.goal_of(thread), Some(Goal::Hold { .. }))
    }

    pub(crate) fn is_held(&self, node: INodeNo) -> bool {
        self.with_copy(node, |copy| copy.is_held()) == Some(true)
    }

    /// Returns when the `chown` of a hold is to fail. An error sets no size.
    pub(crate) async fn keep_hold(self: &Arc<Self>, node: INodeNo) {
        let _locked = self.begin_locked_call(node);
        self.end_edits(node);
        self.change_copy(node, |copy| copy.hold.taken_in = Some(copy.turn.id));
        while !self.await_copy(node, OUTAGE_GRACE, |copy| !copy.wants_hold()).await {
            let is_writable = self.client.is_writable(self.nodes.inode(node).set());
            self.change_copy(node, |copy| {
                if !is_writable || copy.is_in_gap_with_appenders() {
                    copy.give_hold_up();
                }
            });
        }
        self.with_copy(node, |copy| copy.hold.taken_in = None);
    }

    /// Notes an append, which may have come through a file that was not opened for that.
    pub(crate) fn note_append(&self, node: INodeNo) {
        self.with_copy(node, |copy| copy.has_appended |= copy.opens.writers > 0);
    }
}

impl NodeCopy {
    /// Must follow every change. Gives the goal with which a hold is to be [sought](Mount::seek_hold), if one is.
    pub(super) fn follow_hold(&mut self) -> Option<Goal> {
        if self.hold.given_up_in != Some(self.turn.id) || !self.needs_hold() {
            self.hold.given_up_in = None;
        }
        if self.is_held() {
            // A barrier would be behind the hold, and only an asynchronous write can still be answered.
            self.size.note_unlocked(self.size.callers);
            self.size.ends.forget_before(std::time::Instant::now());
        }
        let seeks = !self.hold.is_sought && !self.is_held() && !self.size.is_being_set && self.wants_hold();
        self.hold.is_sought |= seeks;
        seeks.then(|| Goal::Hold { is_for_gap: self.is_in_gap_with_appenders() })
    }

    pub(super) fn give_hold_up(&mut self) {
        self.hold.given_up_in = Some(self.turn.id);
    }

    pub(super) fn is_held(&self) -> bool {
        self.hold.taken_in.is_some()
    }

    /// Whether a truncation that has its turn may commit, as far as this node goes.
    pub(super) fn is_ready_for_turn(&self) -> bool {
        let turn = Some(self.turn.id);
        self.opens.all == 0
            || self.turn.id.phase() != Phase::Holding
            || self.turn.is_awaited
            || [self.hold.taken_in, self.hold.given_up_in].contains(&turn)
    }

    fn wants_hold(&self) -> bool {
        self.hold.given_up_in.is_none() && self.needs_hold()
    }

    fn needs_hold(&self) -> bool {
        let is_in_turn = match self.hold.taken_in {
            // The leader would refuse each write until the cuts are over.
            Some(taken) => taken.phase() == Phase::Holding && self.turn.id < taken.next(Phase::Quiet),
            None => self.turn.id.phase() == Phase::Holding,
        };
        // An append that no hold has kept from a truncation takes the size back up to its own end, and so would the next.
        let is_overshot = self.size.most > self.goal()
            && !self.size.has_given_up()
            && (self.is_held() || self.size.writers_end() > Some(self.goal()));
        self.opens.all > 0 && (is_in_turn || is_overshot || self.is_in_gap_with_appenders())
    }

    fn is_in_gap_with_appenders(&self) -> bool {
        self.is_stopped_by_gap() && (self.opens.appenders > 0 || self.has_appended)
    }
}
