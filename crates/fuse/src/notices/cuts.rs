//! Fits the kernel's size to the pages that are served, and keeps those pages out of the way of its cuts.
//!
//! A cut waits for each locked page, a raise for the cut, the leader for the raise, and a page-in for the leader. A truncation's
//! [turn](super::turns) breaks that circle, since the file does not grow until its cuts are over. A cut that no notice
//! asks for, as after a gap, does not begin beside a page-in that has yet to get its bytes.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use fuser::INodeNo;

use super::NodeCopy;
use super::resize::FIT_MAX;
use crate::kernel::page_bytes;
use crate::mount::Mount;

impl Mount {
    /// Runs a page-in for these pages.
    pub(crate) async fn with_locked_pages<T>(
        self: &Arc<Self>,
        node: INodeNo,
        pages: &Range<u64>,
        page_in: impl Future<Output = T>,
    ) -> T {
        self.change_copy(node, |copy| copy.locked_pages.push(pages.clone()));
        let answer = page_in.await;
        self.change_copy(node, |copy| {
            copy.locked_pages.extract_if(.., |other| other == pages).next();
            copy.page_ins_answered += 1;
            copy.size.unblock_writer();
        });
        answer
    }

    pub(crate) fn is_cutting(&self, node: INodeNo) -> bool {
        self.with_copy(node, |copy| copy.size.is_cutting()) == Some(true)
    }

    /// Waits until the kernel has cut its pages down to the last smaller size that it was given.
    pub(crate) async fn await_cut(self: &Arc<Self>, node: INodeNo) {
        self.until_copy(node, |copy| !copy.size.is_cutting()).await;
    }

    /// Whether the kernel's size may be above this one.
    pub(crate) fn may_have_more(&self, node: INodeNo, size: u64) -> bool {
        self.with_copy(node, |copy| copy.size.most > size) == Some(true)
    }

    /// Must come before a page-in is answered with `data`. Returns whether it may be.
    ///
    /// The kernel fills the pages of a read that `is_short` up with zeroes, and shows those as far as its size
    /// goes. And a write-back zeroes a page beyond the kernel's size.
    pub(crate) async fn fit_size(self: &Arc<Self>, node: INodeNo, pages: &Range<u64>, data: &Bytes) -> bool {
        let (inode, end) = (self.nodes.inode(node), pages.start + data.len() as u64);
        let is_short = end < pages.end;
        if !self.check_program(node).await.unwrap_or(false) {
            return false;
        }
        // An exclusive lease can be taken before the mount has caught up with the notices that it has missed.
        let knows_end =
            || self.with_copy(node, |copy| data.is_empty() || copy.attrs.size >= end) != Some(false);
        if !knows_end() || self.with_copy(node, |copy| copy.lag.is_out_of_touch) == Some(true) {
            self.read_again(inode, node).await;
            if !knows_end() {
                return false;
            }
        }
        self.with_copy(node, |copy| {
            copy.page_ins += 1;
            copy.size.overtake_writer();
        });
        let is_outdated = |copy: &NodeCopy| is_short && copy.attrs.size > end;
        let fits = |copy @ NodeCopy { size, attrs, .. }: &NodeCopy| {
            (size.least >= end.min(attrs.size) || size.is_cutting())
                && (!is_short
                    || copy.most_beside(pages) <= end && !size.awaits_setter()
                    || size.has_given_up())
        };
        self.await_copy(node, FIT_MAX, |copy| fits(copy) || is_outdated(copy)).await;
        let finish = |copy: &mut NodeCopy| {
            copy.page_ins -= 1;
            copy.has_cut_page |= copy.size.is_cutting() && copy.size.least < end;
            fits(copy) && !is_outdated(copy)
        };
        self.change_copy(node, finish) != Some(false)
    }

    pub(super) async fn end_cut(self: &Arc<Self>, node: INodeNo) {
        while self.with_copy(node, |copy| std::mem::take(&mut copy.has_cut_page)) == Some(true) {
            self.drop_cut_page(node).await;
        }
        self.change_copy(node, |copy| copy.size.cuts = copy.size.cuts.saturating_sub(1));
    }
}

impl NodeCopy {
    /// A cut zeroes a cached page in place, also for a pipe that has been given that page. So the pages are dropped first.
    pub(super) fn may_cut(&self) -> bool {
        self.recalls == 0 && (self.page_ins > 0 || !self.is_cut_put_off())
    }

    fn is_cut_put_off(&self) -> bool {
        !self.heeds_truncation() && self.locked_pages.iter().any(|pages| pages.end > self.goal())
    }

    /// Whether the kernel has a notice's size, or a larger one that it cannot give up before that notice is confirmed. Without
    /// a hold, a rival truncation or an `unlink` here may have the inode's lock, and be waiting for the leader.
    pub(super) fn has_noticed_size(&self, leaves_doubts: bool) -> bool {
        let (size, goal) = (&self.size, self.goal());
        let is_locked =
            size.is_being_set || size.failures > 0 || self.has_barrier && !self.locked_pages.is_empty();
        let is_put_off = is_locked && !self.is_held() || self.is_cut_put_off() || size.has_given_up();
        self.opens.all == 0
            || size.least >= goal && is_put_off
            || size.is(goal) && (leaves_doubts || !self.has_old_ends())
    }

    /// The largest size that the kernel can have while it has these locked pages. A blocked writer has yet to reach
    /// the last locked page, and so drops that before it sets its size.
    fn most_beside(&self, pages: &Range<u64>) -> u64 {
        let is_last = pages.end - pages.start <= page_bytes()
            && self.locked_pages.iter().all(|other| other.end <= pages.end);
        self.size.most.max(self.size.blocked_writer.filter(|_| !is_last).unwrap_or(0))
    }
}
